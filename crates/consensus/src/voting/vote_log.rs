//! This node's votes, and their way to the disk (rules V6 and R3).

use slotledger_core_api::{DiskState, RESUME_HEIGHT_COUNT, Recovery, Write, WriteId};
use slotledger_crypto::{Digest, NodeIndex};
use slotledger_ledger::{Certificate, Committee};
use slotledger_voting::{ChainedVoter, Vote};

use super::ballot::{Ballot, Subject};
use super::stored_state::{VoteRecord, VotingState};
use super::vote_record::VoteRecorder;
use super::voter::{Abstention, Voter};
use crate::chain::{AttestedBlock, Chain};
use crate::outbox::Outbox;
use crate::signer::Signer;
use crate::timing::Slot;

/// Stands for any child in a stored vote. No block has this hash, so after a restart the node names none at that height.
const UNKNOWN_CHILD: Digest = [0xff; 32];

/// The voting rules' state with its two stored copies.
pub struct VoteLog {
    voter: Voter,
    recorder: VoteRecorder,
    /// The last write of the latest voting state and its vote record; 0 before the first.
    write_id: WriteId,
    /// The finalize vote that is stored ahead of its proposal. It binds the node only after a restart.
    reservation: Option<Vote<Digest>>,
}

impl VoteLog {
    /// Returns the log at the boot, with the `stored_votes` at `height`.
    pub fn new(recorder: VoteRecorder, height: u64, stored_votes: ChainedVoter<Digest>) -> Self {
        Self { voter: Voter::new(recorder.get_votes(height, stored_votes)), recorder, write_id: 0, reservation: None }
    }

    pub fn voter(&self) -> &Voter {
        &self.voter
    }

    /// Returns the write after which every vote so far is on disk.
    pub fn write_id(&self) -> WriteId {
        self.write_id
    }

    /// Returns the latest height at which the key is known to have voted.
    pub fn get_voted_height(&self) -> u64 {
        self.recorder.get_latest_record().height
    }

    /// Moves on to the votes at `height`.
    pub fn start_height(&mut self, height: u64) {
        self.voter = Voter::new(self.recorder.get_votes(height, Default::default()));
        self.reservation = None;
    }

    /// Returns the votes for the disk: those of this node, and its reservation unless it has voted in a later round.
    fn get_stored_votes(&self) -> ChainedVoter<Digest> {
        let mut votes = self.voter.record();
        self.reservation.into_iter().for_each(|vote| votes.reserve_finalize(vote, UNKNOWN_CHILD));
        votes
    }

    /// Reserves a finalize vote on `tip` with any child, so that the vote itself needs no sync. Returns whether the
    /// reservation is new, and so must be saved.
    pub fn reserve_vote(&mut self, tip: &AttestedBlock) -> bool {
        let previous_votes = self.get_stored_votes();
        self.reservation = Some(Vote { round: tip.attestation.get_round(), value: tip.candidate.hash() });
        self.get_stored_votes() != previous_votes
    }

    /// Returns whether the stored votes cover the next finalize vote at this height.
    pub fn has_reservation(&self) -> bool {
        self.reservation.is_some() && self.get_stored_votes().lock() == self.reservation
    }

    /// Applies the voting rules to `ballot` in `slot`. Returns whether the stored votes lack the vote, and so must be saved.
    pub fn record_vote(
        &mut self,
        ballot: &Ballot,
        tip: Option<&AttestedBlock>,
        slot: Slot,
    ) -> Result<bool, Abstention> {
        if let Subject::Notarize { round, .. } = ballot.subject {
            self.voter.record_proposal(ballot.lease.leader, round, ballot.base.committee().max_faulty());
        }
        let previous_votes = self.get_stored_votes();
        self.voter.record_vote(&ballot.subject, tip, slot).map(|()| self.get_stored_votes() != previous_votes)
    }

    /// Returns whether a voting state of this boot is on disk once `synced_id` is.
    pub fn record_sync(&mut self, synced_id: WriteId) -> bool {
        self.recorder.record_sync(synced_id);
        (1..=synced_id).contains(&self.write_id)
    }

    pub fn create_record(&self, chain: &Chain, recovery: &Recovery) -> VoteRecord {
        let is_incomplete = matches!(recovery.disk_state(), DiskState::Lost(_));
        VoteRecord { height: chain.height() + 1, votes: self.get_stored_votes(), is_incomplete }
    }

    /// Returns this node's votes, if the vote record lacks one of them.
    pub fn find_unrecorded_votes(&self, chain: &Chain, recovery: &Recovery) -> Option<VoteRecord> {
        let record = self.create_record(chain, recovery);
        // The votes of an old copy must not replace the record of later ones.
        let is_outdated = !recovery.is_recovered() && record.height < self.get_voted_height();
        (self.recorder.is_new_record(&record) && !is_outdated).then_some(record)
    }

    /// Requests the writes of the voting state in `slot`, and then of `vote_record`.
    pub fn save_state(
        &mut self,
        vote_record: Option<VoteRecord>,
        chain: &Chain,
        recovery: &Recovery,
        slot: Slot,
        outbox: &mut Outbox,
    ) {
        let (tip, disk_state) = (chain.view().tip(), recovery.disk_state());
        let state = VotingState {
            height: chain.height() + 1,
            record: self.get_stored_votes(),
            boot_ids: disk_state.boot_ids().to_vec(),
            slot,
            attestation: tip.map(|tip| tip.attestation),
            block: tip.map(|tip| tip.candidate.block.clone()),
            binding: Some(self.recorder.create_binding(vote_record, disk_state)),
            is_legacy: false,
        };
        self.write_id = outbox.request_write(Write::VotingState(state.to_bytes()));
        if let Some(record) = vote_record {
            let bytes = self.recorder.push_record(record, outbox.get_next_write_id());
            self.write_id = outbox.request_write(Write::VoteRecord(bytes));
        }
    }

    /// Tells `recovery` if the `certificate` of `committee` at `height` has a vote of `signer` that is later than its
    /// record. Returns whether the voting state must then be saved.
    ///
    /// Such a vote exposes an image of the whole machine, and a `resume_height` that is too low. Any two quorums of a
    /// committee share more than f members, so the nodes that one such certificate leaves unexposed have no quorum.
    #[must_use]
    pub fn check_certificate(
        &self,
        height: u64,
        certificate: &Certificate,
        committee: &Committee,
        signer: &Signer,
        recovery: &mut Recovery,
    ) -> bool {
        let is_forgotten = !recovery.is_recovered()
            && height > self.recorder.get_known_height(recovery.disk_state())
            && certificate.aggregate.signers.contains(signer.index)
            && signer.is_member_of(committee);
        is_forgotten && recovery.record_forgotten_vote(height)
    }

    /// Checks the last blocks of `chain` at a boot, since `restore` may have added them.
    pub fn check_stored_certificates(&self, chain: &Chain, signer: &Signer, recovery: &mut Recovery) {
        let known_height = self.recorder.get_known_height(recovery.disk_state());
        for height in (known_height.max(chain.height().saturating_sub(RESUME_HEIGHT_COUNT)) + 1..=chain.height()).rev()
        {
            let block = chain.get_block(height).filter(|_| !self.may_have_got_key_since(height, chain, signer.index));
            let Some(block) = block else { return };
            // The first tick stores the state of a lost disk.
            let _ = self.check_certificate(height, &block.certificate, chain.ledger().committee(), signer, recovery);
        }
    }

    /// Returns whether block `height` may have replaced another key of `depot`, whose votes are not this node's.
    fn may_have_got_key_since(&self, height: u64, chain: &Chain, depot: NodeIndex) -> bool {
        // A change does not say whether the key or the weight differs, but a new key also rotates the link key.
        self.get_voted_height() == 0
            && chain.ledger().get_link_key_envelope(depot).is_some_and(|(rotation_height, _)| rotation_height >= height)
            && chain.store().get_committee_change(height - 1).is_some_and(|change| change.changes_depot(depot))
    }
}
