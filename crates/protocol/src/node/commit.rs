//! Commits a block and moves to the next height (rule V6).

use slotledger_crypto::Aggregate;
use slotledger_ledger::{Block, Certificate, CertifiedBlock, Execution};

use super::Node;
use crate::queue::count_block_bytes;
use crate::wire::{ShortHeight, Token};
use crate::{Commit, Event, Write};

pub struct LastCommit {
    /// The time of the last commit, or of the boot.
    pub time_us: i64,
    /// The block, which may not be on disk yet.
    pub block: Option<CertifiedBlock>,
    /// Its certificate as a token, if this node took part in its round.
    pub token: Option<Token>,
}

impl LastCommit {
    pub fn new(boot_us: i64) -> Self {
        Self { time_us: boot_us, block: None, token: None }
    }
}

impl Node {
    /// Commits the ballot's block. The caller has verified that `aggregate` is a quorum's finalize votes on it.
    pub(super) fn commit_ballot(&mut self, aggregate: Aggregate) {
        let Some(ballot) = self.height_state.ballot.take() else { return };
        let height = ballot.candidate.block.height;
        let proposed_us = self
            .height_state
            .body_transfer
            .as_ref()
            .filter(|body| body.height == height)
            .and_then(|body| body.proposed_us);
        if proposed_us.is_some_and(|proposed_us| self.appeals.judge_block(&ballot.candidate, proposed_us)) {
            tracing::warn!(height, "the leader ignored an appeal");
            self.pacemaker.condemn_leader(self.now_us);
        }
        let certificate = Certificate { round: ballot.proposal.round, child_hash: None, aggregate };
        self.commit_block(ballot.candidate.block, ballot.candidate.execution, certificate);
        self.last_commit.token =
            Some(Token { statement_tag: ballot.finalize_tally.tag(), height: ShortHeight::new(height), aggregate });
    }

    /// Applies `block`, whose certificate the caller has verified, and asks for it to be stored.
    pub(super) fn commit_block(&mut self, block: Block, execution: Execution, certificate: Certificate) {
        let is_committee_changed = execution.next_committee() != self.ledger.committee();
        let (queued_bytes, was_recovered) = (self.queue.total_bytes(), self.is_recovered());
        let resolution = self.queue.resolve_block(&block, self.recovery.boot_entry(), self.last_write_id + 1);
        self.queue_limit.record_commit(queued_bytes - self.queue.total_bytes());
        let Execution { block_hash, state_root, .. } = execution;
        let certified = CertifiedBlock { block: block.clone(), block_hash, state_root, certificate };
        let commit = Box::new(Commit::new(certified, *self.ledger.header(), &execution, resolution));
        self.ledger.apply(execution);
        if is_committee_changed {
            self.follow_committee();
        }
        self.link_keys.follow_ledger(&self.ledger, self.index, &self.secret_key);
        block.batches.iter().for_each(|batch| self.appeals.remove(batch.depot));

        self.record_inclusion(block.find_batch(self.index).is_some());
        self.pacemaker.record_commit(self.now_us, count_block_bytes(&block));
        self.load.record_block(&block, self.now_us - self.last_commit.time_us);
        self.review_block_for_complaints(&block);
        self.clock.handle_commit(self.now_us);
        self.peers.expire_suspects(self.now_us);

        self.last_commit = LastCommit { time_us: self.now_us, block: Some(commit.block.clone()), token: None };
        let proof = commit.get_proof();
        self.request_write(Write::Commit(commit));
        self.save_due_checkpoint(proof);
        self.drop_overtaken_download();
        self.height_state.advance_past(self.ledger.height());
        if self.recovery.record_block(&block) {
            self.save_voting_state();
        }
        if self.is_recovered() && !was_recovered {
            self.emit_event(Event::Recovered);
        }
        self.collection.expects_inclusion = !self.get_sendable_entries().is_empty();
        self.update_ballot();
    }

    /// Adapts to a new committee in the ledger.
    pub(super) fn follow_committee(&mut self) {
        let node_count = self.ledger.committee().node_count();
        // Appeals may be signed with keys that no longer count.
        self.appeals.clear();
        self.clock.grow_node_count(node_count);
        self.pacemaker.set_node_count(&self.ledger.chain_id(), node_count);
    }
}
