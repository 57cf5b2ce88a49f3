//! The defence against a leader that leaves depots out (rules C1 to C3).
//!
//! An omitted depot sends a signed batch in its own slot, and other owners repeat it in theirs. After enough copies an
//! honest leader has almost surely heard it, so a node may then blame the leader for omitting it.

use std::collections::BTreeMap;

use slotledger_crypto::NodeIndex;

use crate::proposal::Candidate;
use crate::wire::SignedBatch;

/// The copies that a node hears before it holds the leader responsible. With a third of them from hostile owners and
/// hidden from the leader, an honest leader misses all the others less than once in 100,000 times at 30% loss.
const MATURE_COPY_COUNT: usize = 14;
/// An appeal that has spread this far is relayed before older ones, so that hostile copies cannot mature it alone.
const SPREADING_COPY_COUNT: usize = 5;

#[derive(Clone, Debug)]
struct HeldAppeal {
    signed: SignedBatch,
    first_heard_us: i64,
    copy_count: usize,
    matured_us: Option<i64>,
    /// Whether a block has already dropped the depot's unsigned batch for lack of its vote.
    was_excluded: bool,
}

/// The valid appeals that no committed block has answered, at most one for each depot.
#[derive(Clone, Debug, Default)]
pub struct Appeals(BTreeMap<NodeIndex, HeldAppeal>);

impl Appeals {
    /// Counts `signed` as a copy of its depot's appeal, if it is the held batch or `is_valid` accepts it. A depot's
    /// batch grows between its appeals, so nodes may hold different ones, and the leader may answer with any.
    pub fn add_copy(&mut self, signed: SignedBatch, now_us: i64, is_valid: impl FnOnce(&SignedBatch) -> bool) {
        if self.get(signed.batch.depot) != Some(&signed) && !is_valid(&signed) {
            return;
        }
        let held = self.0.entry(signed.batch.depot).or_insert(HeldAppeal {
            signed,
            first_heard_us: now_us,
            copy_count: 0,
            matured_us: None,
            was_excluded: false,
        });
        held.copy_count += 1;
        if held.copy_count == MATURE_COPY_COUNT {
            held.matured_us = Some(now_us);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn get(&self, depot: NodeIndex) -> Option<&SignedBatch> {
        self.0.get(&depot).map(|held| &held.signed)
    }

    /// Returns the appeal that most needs another copy. Those that `candidate` answers need none.
    pub fn select_for_relay(&self, candidate: Option<&Candidate>) -> Option<&SignedBatch> {
        let is_answered = |depot| candidate.is_some_and(|candidate| candidate.includes(depot));
        let immature =
            self.0.values().filter(|held| held.matured_us.is_none() && !is_answered(held.signed.batch.depot));
        immature
            .min_by_key(|held| (held.copy_count < SPREADING_COPY_COUNT, held.first_heard_us))
            .map(|held| &held.signed)
    }

    /// Returns whether the leader, which proposed the committed `candidate` at `proposed_us`, ignored an appeal.
    ///
    /// An honest leader may prefer the depot's longer unsigned batch and then lose its vote, but only once.
    pub fn judge_block(&mut self, candidate: &Candidate, proposed_us: i64) -> bool {
        let mut is_ignored = false;
        for (&depot, held) in &mut self.0 {
            if !candidate.includes(depot) && held.matured_us.is_some_and(|matured_us| matured_us < proposed_us) {
                is_ignored |= !candidate.excluded_depots.contains(depot) || held.was_excluded;
                held.was_excluded = true;
            }
        }
        is_ignored
    }

    /// Drops the appeal of `depot`, whose sequence number has moved on.
    pub fn remove(&mut self, depot: NodeIndex) {
        self.0.remove(&depot);
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }
}

#[cfg(test)]
mod tests {
    use slotledger_crypto::Signature;
    use slotledger_ledger::{Batch, EncodedEntry};

    use super::*;

    fn create_appeal(entry_count: u64) -> SignedBatch {
        let batch = Batch { depot: 3, entries: (0..entry_count).map(EncodedEntry::boot).collect() };
        SignedBatch { batch, signature: Signature([0; Signature::BYTES]) }
    }

    #[test]
    fn only_valid_copies_of_another_batch_mature_an_appeal() {
        let mut appeals = Appeals::default();
        appeals.add_copy(create_appeal(1), 0, |_| true);
        for is_valid in [false, true] {
            (1..MATURE_COPY_COUNT).for_each(|_| appeals.add_copy(create_appeal(2), 0, |_| is_valid));
            assert_eq!(appeals.select_for_relay(None).is_none(), is_valid);
        }
    }
}
