//! Commits a block and moves to the next height (rule V6).

use slotledger_crypto::Aggregate;
use slotledger_ledger::{Block, Certificate, CertifiedBlock, EncodedEntry, Execution};

use super::Node;
use crate::queue::count_block_bytes;
use crate::wire::{ShortHeight, Token};
use crate::{Commit, OwnEntry, Write};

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
        let (block_hash, state_root, outcomes) =
            (execution.block_hash, execution.state_root, execution.outcomes.clone());
        let (header, next_committee) = (execution.header, execution.next_committee().clone());
        let is_committee_changed = next_committee != *self.ledger.committee();
        let parent_header = *self.ledger.header();
        let (sequences, movements, date) = (execution.sequences.clone(), execution.movements.clone(), execution.date());
        self.ledger.apply(execution);
        if is_committee_changed {
            self.follow_committee();
        }
        self.link_keys.follow_ledger(&self.ledger, self.index, &self.secret_key);
        block.batches.iter().for_each(|batch| self.appeals.remove(batch.depot));

        let own_batch = block.find_batch(self.index).map_or_else(Vec::new, |batch| batch.entries.clone());
        let own_entries = self.resolve_own_entries(&block, &own_batch);
        self.record_inclusion(!own_batch.is_empty());
        self.pacemaker.record_commit(self.now_us, count_block_bytes(&block));
        self.load.record_block(&block, self.now_us - self.last_commit.time_us);
        self.review_block_for_complaints(&block);
        self.clock.handle_commit(self.now_us);
        self.peers.expire_suspects(self.now_us);

        let block = CertifiedBlock { block, block_hash, state_root, certificate };
        self.last_commit = LastCommit { time_us: self.now_us, block: Some(block.clone()), token: None };
        let commit = Box::new(Commit {
            block,
            header,
            parent_header,
            next_committee,
            outcomes,
            sequences,
            movements,
            date,
            own_entries,
        });
        let proof = commit.get_proof();
        self.request_write(Write::Commit(commit));
        self.save_due_checkpoint(proof);
        self.drop_overtaken_download();
        self.height_state.advance_past(self.ledger.height());
        self.advance_recovery(&own_batch);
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

    /// Matches `entries`, this depot's batch in `block`, with its queue.
    fn resolve_own_entries(&mut self, block: &Block, entries: &[EncodedEntry]) -> Vec<OwnEntry> {
        let first_index = block.get_first_entry_index(self.index);
        let tickets = self.queue.resolve_batch(entries);
        (first_index..)
            .zip(entries.iter().zip(tickets))
            .filter(|(_, (entry, _))| Some(*entry) != self.recovery.boot_entry())
            .map(|(index, (entry, ticket))| OwnEntry { index, entry: entry.clone(), ticket })
            .collect()
    }
}
