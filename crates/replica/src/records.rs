//! The records that a store holds beside the blocks. Their serialized forms are part of the database format.

use serde::{Deserialize, Serialize};
use slotledger_core_api::{Installation, SubmissionNumber};
use slotledger_crypto::Digest;
use slotledger_http_api::DecisionKind;
use slotledger_ledger::{
    Acceptance, Beneficiary, CardNumber, Date, EncodedEntry, Entry, EntryRequest, FlagTarget, Issue, Ledger, Movement,
    Outcome, Rejection,
};

/// Identifies a request as its client wrote it.
pub type RequestHash = [u8; 16];

/// An entry that this node accepted, and what became of it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Submission {
    /// Its number in order of acceptance, from 1.
    #[serde(skip)]
    pub ticket: SubmissionNumber,
    /// The client's name for the entry; `None` if the node generated it.
    #[serde(skip)]
    pub id: Option<String>,
    /// The hash of the client's request, before the catalog resolved it. Database format versions below 5 lack it.
    #[serde(skip)]
    pub request_hash: Option<RequestHash>,
    /// The client's note on where the entry came from. Only a submission with a `request_hash` has one.
    #[serde(skip)]
    pub source: Option<String>,
    /// What later entries are compared with. Only a submission with a `request_hash` has it stored.
    #[serde(skip)]
    pub context: SubmissionContext,
    /// What it decides about a scan. Only a submission with a `request_hash` has one. If it has no `id`, it only records
    /// that decision, and its state is [`SubmissionState::Unknown`] because it is never sent. Its `entry` is then the scan,
    /// or the dated issue that books the goods if the ledger rejects the scan.
    #[serde(skip)]
    pub decision: Option<ScanDecision>,
    /// The entry. A withdrawal has its true target once it is committed.
    pub entry: EncodedEntry,
    /// The name of the token's holder.
    pub submitted_by: String,
    /// The host's wall clock at the acceptance.
    pub submitted_unix_ms: u64,
    /// What became of it.
    pub state: SubmissionState,
}

impl Submission {
    /// Returns the entry's index among all entries of this depot, if it is committed.
    pub fn get_sequence(&self) -> Option<u64> {
        let SubmissionState::Committed(position, _) = &self.state else { return None };
        Some(position.sequence)
    }

    /// Returns whether the offline counter accepted the entry above `height`, whose catalog and register may lack its names.
    /// A node has such an entry from its second copy until it has caught up after a lost disk.
    pub fn is_accepted_above(&self, height: u64) -> bool {
        self.entry.get_offline_tag().is_some_and(|tag| u64::from(tag.base_height) > height)
    }

    /// Returns whether the entry is an issue to a household, other than a late issue.
    pub fn is_household_issue(&self) -> bool {
        matches!(self.entry.decode(), Entry::Issue(Issue { beneficiary: Beneficiary::Household(_), .. }))
    }

    /// Returns whether the entry is a scan for which a [cancellation](EncodedEntry::create_cancellation) has committed.
    pub fn is_cancelled_scan(&self) -> bool {
        let SubmissionState::Committed(_, Outcome::Rejected(rejection)) = &self.state else { return false };
        // Only a reversal gets this rejection.
        matches!(rejection, Rejection::NotReversible(_)) && self.entry.is_scan()
    }

    /// Returns the id of the scan that the entry reverses, if it is a withdrawal that names one.
    pub fn get_withdrawn_id(&self) -> Option<&str> {
        let decision = self.decision.as_ref().filter(|_| self.entry.get_reversed_sequence().is_some());
        decision.map(|decision| &*decision.target_id)
    }

    /// Returns whether [`Self::get_withdrawn_id`] has a result.
    pub fn is_withdrawal(&self) -> bool {
        self.get_withdrawn_id().is_some()
    }

    /// Returns the committed entry that this one reverses or flags, unless it is a withdrawal.
    pub fn get_objected_sequence(&self) -> Option<u64> {
        match self.entry.decode() {
            Entry::Flag(FlagTarget::Entry(sequence)) => Some(sequence),
            _ => self.entry.get_reversed_sequence().filter(|_| !self.entry.is_withdrawal() && self.decision.is_none()),
        }
    }

    /// Describes the entry, which had `movements`, in the form in which a client can send it again.
    pub fn describe_entry(&self, ledger: &Ledger, movements: &[Movement]) -> EntryRequest {
        let Some(target_id) = self.get_withdrawn_id() else {
            return ledger.describe_entry(&self.entry.resolve_target(movements));
        };
        let request = ledger.describe_executed_entry(&self.entry, movements);
        let needs_position = request.offline_tag.is_some() && request.target_sequence.is_none();
        let predicted_sequence = self.entry.get_reversed_sequence().filter(|_| needs_position);
        EntryRequest { target_id: Some(target_id.into()), predicted_sequence, ..request }
    }

    /// Returns what orders the entry against a count.
    pub fn get_acceptance(&self) -> Acceptance {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&self.submitted_unix_ms.to_le_bytes()).update(self.id.as_deref().unwrap_or("").as_bytes());
        let checksum = u32::from_le_bytes(*hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes"));
        Acceptance { ticket: self.ticket, checksum, date: self.context.accepted_at.map(|it| it.date) }
    }
}

/// What a person has decided about a scan. Database format versions below 7 lack it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ScanDecision {
    /// The scan's id, which no restart, restore or replacement of the node changes.
    pub target_id: String,
    /// What was decided.
    pub kind: DecisionKind,
    /// The id of the entry that books the goods instead.
    pub replacement_id: Option<String>,
    /// If a withdrawal has found the scan pending, the sequence numbers of the first pending entry and of the scan. Both
    /// omit the generated entries that have committed since.
    pub queue_position: Option<(u64, u64)>,
}

impl ScanDecision {
    /// Returns the decision without a replacement.
    pub fn new(target_id: &str, kind: DecisionKind) -> Self {
        Self { target_id: target_id.into(), kind, replacement_id: None, queue_position: None }
    }
}

/// The facts with which later entries are compared: repetitions and counts. Database format versions below 6 lack them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SubmissionContext {
    /// The household of the entry's card, as [`Ledger::find_household_number`]
    /// named it at the acceptance.
    pub household: Option<CardNumber>,
    /// The device's time when a person made the entry, if the client sent it.
    pub created_unix_ms: Option<u64>,
    /// The node's [`RunningTime`] when it stored the outcome.
    pub commit_running_time_ms: Option<u64>,
    /// The position at its acceptance.
    pub accepted_at: Option<AcceptedAt>,
    /// The host's wall clock when the node stored the outcome. Database format versions below 7 lack it.
    #[serde(skip)]
    pub committed_unix_ms: Option<u64>,
}

/// The state of the ledger and the queue when a submission was accepted.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct AcceptedAt {
    /// The sequence number that the entry gets if only the clients' pending entries commit before it.
    pub sequence: u64,
    /// The ledger's date.
    pub date: Date,
}

impl SubmissionContext {
    /// Returns the context of `request`, which a node at `ledger` accepts.
    pub fn new(ledger: &Ledger, request: &EntryRequest, created_unix_ms: Option<u64>) -> Self {
        let household = request.household.and_then(|card| ledger.find_household_number(card, request.issued_on));
        Self { household, created_unix_ms, ..Self::default() }
    }
}

/// The total time for which nodes have run on one database. Setting a clock does not change it.
#[derive(Clone, Copy, Debug, Default)]
pub struct RunningTime {
    /// Its value when this process started, which exceeds that of every earlier commit.
    pub start_ms: u64,
    /// Its present value.
    pub now_ms: u64,
}

/// A submission that may be an earlier record of an event.
pub struct Candidate {
    /// The submission. It has no id if the node has lost that.
    pub submission: Submission,
    /// The ledger's date at its commit, if it has committed and the date is stored.
    pub date: Option<Date>,
    /// Its stored movements.
    pub movements: Vec<Movement>,
    /// Whether an entry has undone it.
    pub is_reversed: bool,
}

/// The progress of a submission.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SubmissionState {
    /// It is on this disk and not committed.
    Pending,
    /// An earlier try may have committed from a disk that is lost.
    Unknown,
    /// It is in the ledger.
    Committed(Position, Outcome),
}

/// The location of a committed entry.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Position {
    /// The block's height.
    pub height: u64,
    /// The index in the block.
    pub index: usize,
    /// The index among all entries of this depot.
    pub sequence: u64,
}

/// Consecutive heights whose blocks the node lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    /// The first missing height.
    pub first_height: u64,
    /// The last missing height.
    pub last_height: u64,
    /// The hash of the block at `last_height`.
    pub block_hash: Digest,
    /// Whether the blocks may have entries of this depot, which are then missing from the unmatched entries.
    pub has_own_entries: bool,
    /// The ledger's date at `last_height`. Database format versions below 5 lack it.
    #[serde(skip)]
    pub date: Option<Date>,
    /// See [`Installation::has_all_changes`]. It is `false` in database format versions below 5.
    #[serde(skip)]
    pub has_all_changes: bool,
}

impl Gap {
    /// Returns whether the block at `height` is missing.
    pub fn contains(&self, height: u64) -> bool {
        (self.first_height..=self.last_height).contains(&height)
    }
}

impl From<&Installation> for Gap {
    fn from(&Installation { ref state, first_height, has_own_entries, has_all_changes, .. }: &Installation) -> Self {
        Self {
            first_height,
            last_height: state.ledger.height(),
            block_hash: state.ledger.block_hash(),
            has_own_entries,
            date: Some(state.ledger.date()),
            has_all_changes,
        }
    }
}
