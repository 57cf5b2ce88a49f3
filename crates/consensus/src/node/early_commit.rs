//! Commits this depot's entries from the overheard votes, before the leader publishes their certificate (rule A5).

use slotledger_core_api::Write;
use slotledger_crypto::Aggregate;
use slotledger_ledger::Certificate;

use super::jobs::Computed;
use super::state::Node;
use crate::chain::Candidate;
use crate::timing::SLOT_US;
use crate::voting::ballot::{Ballot, Subject};

impl Node {
    /// Returns whether a clerk of this depot waits for `candidate`, and the node stores its certificate only once. A
    /// checkpoint and a change of the committee each have a copy, which is never replaced. A node with a new link key
    /// would be cut off if the poll then failed.
    fn may_commit_early(&self, candidate: &Candidate) -> bool {
        let envelope = candidate.ledger.get_link_key_envelope(self.signer.index);
        self.grid.own_term.is_none()
            && envelope.is_none_or(|(epoch, _)| epoch < candidate.block.height)
            && self.mempool.is_recovered()
            && self.chain.is_next(candidate)
            && candidate.block.find_batch(self.signer.index).is_some()
            && candidate.allows_child()
            && !self.options.is_checkpoint_height(candidate.block.height)
    }

    /// Starts to verify the current plan's votes and aggregates, if they claim a quorum. It does not search for invalid
    /// ones, so a liar can waste only one signature check per plan.
    pub(super) fn request_early_commit(&mut self) {
        let is_awaited = |ballot: &Ballot| matches!(&ballot.subject, Subject::Finalize { block, .. } if self.may_commit_early(&block.candidate));
        let Some(ballot) = self.ballot().filter(|ballot| is_awaited(ballot)).cloned() else { return };
        let quorum = ballot.base.committee().quorum();
        let Some(tally) = self.grid.plan.as_mut().and_then(|plan| plan.start_early_commit(quorum)) else { return };
        let signer = self.signer.clone();
        self.outbox.request_job(self.now + SLOT_US / 10, move || {
            let votes = tally.compute_claimed_sum(&signer.scheme);
            let votes = votes.filter(|votes| ballot.verify_certificate(&signer.scheme, votes));
            Computed::EarlyCertificate(votes.map(|votes| (ballot, votes)))
        });
    }

    /// Commits the block of `ballot` with a quorum's verified `votes`. The lease and the child await the leader's certificate.
    pub(super) fn commit_early(&mut self, ballot: &Ballot, votes: Aggregate) {
        if let Some((candidate, certificate)) = ballot.get_commit(votes)
            && self.may_commit_early(candidate)
        {
            self.commit_block(candidate, certificate);
            self.early_commit_hash = Some(candidate.hash());
        }
    }

    /// Stores the published `certificate` of `candidate`, if this node has committed that block early. Nodes can serve a
    /// segment together only if they have the same bytes (rule S1).
    pub(super) fn replace_early_certificate(&mut self, candidate: &Candidate, certificate: Certificate) {
        if self.early_commit_hash.take_if(|hash| *hash == candidate.hash()).is_some()
            && self.chain.replace_certificate(candidate, certificate)
        {
            self.outbox.request_write(Write::Certificate(candidate.block.height, Box::new(certificate)));
        }
    }
}
