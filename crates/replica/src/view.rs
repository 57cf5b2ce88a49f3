//! What is durable on a node's disk, and whether it may be presented as current.

use std::sync::Arc;

use slotledger_core_api::SubmissionNumber;
use slotledger_crypto::{NodeIndex, PublicKey};
use slotledger_ledger::{Date, Ledger, RULE_VERSION};

use crate::batch::{ChainStep, WriteBatch};
use crate::records::{Gap, SubmissionState};
use crate::store::Store;

/// Why a node's ledger may be arbitrarily far behind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StaleReason {
    /// The ledger has moved to rules that this software lacks.
    #[error(
        "block {height} follows rule version {rule_version}, but this software has only versions up to {RULE_VERSION}"
    )]
    UnsupportedRules {
        /// The first height under those rules.
        height: u64,
        /// Their version.
        rule_version: u32,
    },
    /// This software executes the block at this height differently from a quorum.
    #[error("this node computes another state root for block {0} than the one that a quorum signed")]
    StateRootMismatch(u64),
    /// The depot was removed or suspended, has another key, or is not added yet.
    #[error("this node's key is not in the committee at its height")]
    NotAMember,
    /// The depot missed a rotation, which may have evicted it.
    #[error("the other depots use a link key that this node lacks, so it receives no blocks")]
    LinkKeyMissing,
    /// The storage thread cannot finish a write.
    #[error("a write to this node's disk has not returned for 10 s, so it stores no blocks; check the disk")]
    DiskBlocked,
    /// The node has not passed its recovery point.
    #[error("the node has not caught up since it started")]
    NotRecovered,
    /// The members that the node does not hear at its height could form a quorum.
    #[error("this node is cut off from so many depots that they may have committed later blocks")]
    CutOff,
    /// The core knows of later blocks, or has been paused.
    #[error("this node is catching up with the other depots")]
    Lagging,
}

/// Clients are answered from the view, never from the core's newer state.
#[derive(Clone)]
pub struct View {
    /// The state after the last durable block.
    pub ledger: Arc<Ledger>,
    /// The heights up to that of `ledger` whose blocks the node lacks.
    pub gaps: Vec<Gap>,
    /// Whether `ledger` includes this boot's recovery point.
    pub is_recovered: bool,
    /// The highest ticket of a submission on disk.
    pub last_ticket: SubmissionNumber,
    /// The number of submissions on disk that have no result at the height of `ledger`.
    pub pending_count: usize,
    /// The highest ticket of a withdrawal that has reached the disk since the boot.
    pub last_withdrawal_ticket: Option<SubmissionNumber>,
    /// Whether another process with this depot's key has booted since the recovery point.
    pub is_superseded: bool,
    /// Whether the core lacks the link key that the other depots use. Unlike the other fields, it is not on disk.
    pub is_link_key_missing: bool,
    /// Whether the view stands still because a write does not return. It is not on disk either.
    pub is_disk_blocked: bool,
    /// Whether a committee up to that of `ledger` has had the node's key. [`View::load`] examines only the last one.
    pub has_held_key: bool,
    /// The last [`Review::local_date`](crate::Review::local_date). It is not on disk.
    pub local_date: Option<Date>,
    pub(crate) depot: NodeIndex,
    public_key: PublicKey,
    diverged_height: Option<u64>,
}

impl View {
    /// Returns the view at the boot of the node with `depot` and `public_key`, whose `store` holds the state `ledger`.
    pub fn load<S: Store>(
        store: &S,
        ledger: Ledger,
        depot: NodeIndex,
        public_key: PublicKey,
    ) -> Result<Self, S::Error> {
        Ok(Self {
            has_held_key: has_key(&ledger, depot, &public_key),
            local_date: None,
            ledger: ledger.into(),
            gaps: store.get_gaps()?,
            is_recovered: false,
            last_ticket: store.get_last_ticket()?,
            pending_count: store.get_pending_submissions()?.len(),
            last_withdrawal_ticket: None,
            is_superseded: false,
            is_link_key_missing: false,
            is_disk_blocked: false,
            depot,
            public_key,
            diverged_height: None,
        })
    }

    /// Returns whether `batch` changes anything that a client can see.
    pub fn is_changed_by(batch: &WriteBatch) -> bool {
        batch.ledger.is_some()
            || batch.is_recovered
            || !batch.abandoned_tickets.is_empty()
            || !batch.submissions.is_empty()
            || batch.diverged_height.is_some()
    }

    /// Follows `batch`, which must be durable.
    pub fn apply_batch(&mut self, batch: WriteBatch) {
        self.is_recovered |= batch.is_recovered;
        let new_count = batch.submissions.iter().filter(|it| it.state == SubmissionState::Pending).count();
        self.pending_count = (self.pending_count + new_count).saturating_sub(batch.count_resolved_submissions());
        for step in &batch.chain_steps {
            match step {
                ChainStep::Commit(commit) => self.is_superseded = self.is_recovered && !commit.is_last_sender,
                ChainStep::Install(installation) => self.gaps.push((&**installation).into()),
            }
        }
        if let Some(ledger) = batch.ledger {
            self.has_held_key |= has_key(&ledger, self.depot, &self.public_key);
            self.ledger = ledger.into();
        }
        self.last_ticket = batch.submissions.last().map_or(self.last_ticket, |submission| submission.ticket);
        let withdrawal = batch.submissions.iter().rfind(|submission| submission.entry.is_withdrawal());
        self.last_withdrawal_ticket = withdrawal.map(|submission| submission.ticket).or(self.last_withdrawal_ticket);
        self.diverged_height =
            batch.diverged_height.or(self.diverged_height).filter(|&height| height > self.ledger.height());
    }

    /// Returns why reads must be marked stale, and new entries refused.
    pub fn get_stale_reason(&self) -> Option<StaleReason> {
        let (committee, rule_version) = (self.ledger.committee(), self.ledger.rule_version());
        if rule_version > RULE_VERSION {
            Some(StaleReason::UnsupportedRules { height: self.ledger.height() + 1, rule_version })
        } else if let Some(height) = self.diverged_height {
            Some(StaleReason::StateRootMismatch(height))
        } else if !committee.members().contains(self.depot) || !has_key(&self.ledger, self.depot, &self.public_key) {
            Some(StaleReason::NotAMember)
        } else if self.is_disk_blocked {
            Some(StaleReason::DiskBlocked)
        } else if !self.is_recovered {
            Some(StaleReason::NotRecovered)
        } else {
            self.is_link_key_missing.then_some(StaleReason::LinkKeyMissing)
        }
    }

    /// Returns the next [`Setup::trusted_committee`](slotledger_core_api::Setup::trusted_committee), once a block has
    /// confirmed this boot and thereby the history.
    pub fn get_trusted_committee(&self) -> Option<slotledger_core_api::TrustedCommittee> {
        self.is_recovered.then(|| self.ledger.committee().into())
    }

    /// Returns whether officers have given the depot another key since it had the node's.
    pub fn is_key_replaced(&self) -> bool {
        self.has_held_key && !has_key(&self.ledger, self.depot, &self.public_key)
    }
}

fn has_key(ledger: &Ledger, depot: NodeIndex, public_key: &PublicKey) -> bool {
    ledger.committee().public_keys().get(usize::from(depot)) == Some(public_key)
}
