//! Proves that the coordinators censor a depot, by evidence that liars cannot make (rules O5 and O6).
//!
//! A liar can hide its signed batch from the coordinators, but not the copies that honest owners forward. Any honest
//! coordinator commits such a batch while a quorum runs. One that stays uncommitted therefore shows that none of them leads.

use std::collections::BTreeMap;

use rand::Rng;
use rand::seq::IteratorRandom;
use slotledger_crypto::NodeIndex;

use crate::batch::OfferedBatch;
use crate::timing::{Slot, Timing};
use crate::wire::UnscheduledBatch;

/// A node forwards at most one batch in this many rotations, so that liars cannot occupy the owner windows.
const FORWARD_INTERVAL_ROTATIONS: Slot = 3;

/// An overheard unscheduled batch with a valid signature.
pub struct OverheardBatch {
    pub offer: OfferedBatch,
    /// The same batch as it goes on air.
    pub encoded: UnscheduledBatch,
    /// The slot from which owners forward it.
    pub due_slot: Slot,
}

/// The uncommitted batches that one node has overheard, and its verdict on the coordinators.
#[derive(Default)]
pub struct CensorshipMonitor {
    batches: BTreeMap<NodeIndex, OverheardBatch>,
    /// The depot whose batch this node has forwarded, and the slot in which that batch proves censorship.
    forwarded: Option<(NodeIndex, Slot)>,
    next_forward_slot: Slot,
    suspension_end: Slot,
}

impl CensorshipMonitor {
    /// Returns whether the coordinators have no turns in `slot`.
    pub fn is_suspended(&self, slot: Slot) -> bool {
        slot < self.suspension_end
    }

    /// Returns whether a batch of `depot` is known, and if so makes it due by `due_slot`.
    pub fn advance_batch(&mut self, depot: NodeIndex, due_slot: Slot) -> bool {
        self.batches.get_mut(&depot).map(|batch| batch.due_slot = batch.due_slot.min(due_slot)).is_some()
    }

    /// Keeps `batch`, unless its depot has one.
    pub fn add_batch(&mut self, batch: OverheardBatch) {
        self.batches.entry(batch.offer.batch.depot).or_insert(batch);
    }

    /// Drops the batches for which `is_pending` fails.
    pub fn retain_batches(&mut self, is_pending: impl Fn(&OfferedBatch) -> bool) {
        self.batches.retain(|_, batch| is_pending(&batch.offer));
        self.forwarded.take_if(|(depot, _)| !self.batches.contains_key(depot));
    }

    /// Returns the uncommitted batches. A leader proposes them, whoever led when they were sent.
    pub fn list_offers(&self) -> impl Iterator<Item = &OfferedBatch> {
        self.batches.values().map(|batch| &batch.offer)
    }

    /// Returns the batch to forward in `slot`. The choice among the older ones is random, so that hostile coordinators
    /// cannot escape by committing only the oldest.
    ///
    /// Liars can sign batches faster than owners forward them at the limited rate. So if the node `may_repeat`, that limit
    /// does not apply to a batch that `is_unproposed` after a third of its time to the proof.
    pub fn select_batch(
        &self,
        slot: Slot,
        may_repeat: bool,
        is_unproposed: impl Fn(&OfferedBatch) -> bool,
        timing: &Timing,
        rng: &mut impl Rng,
    ) -> Option<(NodeIndex, UnscheduledBatch)> {
        let is_limited = self.forwarded.is_some() || slot < self.next_forward_slot;
        if is_limited && !may_repeat {
            return None;
        }
        let batches = self.batches.iter().filter(|(_, batch)| !is_limited || is_unproposed(&batch.offer));
        let max_age_slots = slot.checked_sub(batches.clone().map(|(_, batch)| batch.due_slot).min()?)?;
        let min_age_slots = (max_age_slots / 2).max(if is_limited { timing.get_censorship_slots() / 3 } else { 0 });
        let old_batches = batches.filter(|(_, batch)| batch.due_slot + min_age_slots <= slot);
        old_batches.choose(rng).map(|(&depot, batch)| (depot, batch.encoded.clone()))
    }

    /// Records that this node forwards the batch of `depot` in `slot`.
    pub fn record_forward(&mut self, depot: NodeIndex, slot: Slot, timing: &Timing) {
        let Some(batch) = self.batches.get(&depot) else { return };
        let proof_slot = (batch.due_slot + timing.get_censorship_slots()).max(slot + timing.get_short_term_slots());
        self.forwarded.get_or_insert((depot, proof_slot));
        self.next_forward_slot = slot + FORWARD_INTERVAL_ROTATIONS * timing.node_count() as Slot;
    }

    /// Leaves one slot out of every batch's age, since no leader could have committed it in that slot.
    pub fn postpone_batches(&mut self) {
        self.batches.values_mut().for_each(|batch| batch.due_slot += 1);
        self.forwarded.iter_mut().for_each(|(_, proof_slot)| *proof_slot += 1);
    }

    /// Suspends the coordinators if the forwarded batch is overdue in `slot`. The caller must have the latest block.
    pub fn review_batch(&mut self, slot: Slot, timing: &Timing) {
        if let Some((depot, _)) = self.forwarded.filter(|&(_, proof_slot)| slot >= proof_slot) {
            tracing::debug!(depot, "suspends the coordinators");
            *self = Self { suspension_end: slot + timing.get_max_term_slots(), ..Self::default() };
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;
    use slotledger_crypto::Signature;
    use slotledger_ledger::Batch;
    use slotledger_radio::RadioParameters;

    use super::*;

    fn create_monitor(due_slots: &[Slot]) -> (CensorshipMonitor, Timing) {
        let mut monitor = CensorshipMonitor::default();
        for (depot, &due_slot) in (0..).zip(due_slots) {
            let offer =
                OfferedBatch { batch: Batch { depot, entries: Vec::new() }, first_sequence: 0, signature: None };
            let encoded = UnscheduledBatch { sequence: 0, signature: Signature([1; _]), rows: Vec::new() };
            monitor.add_batch(OverheardBatch { offer, encoded, due_slot });
        }
        (monitor, Timing::new(RadioParameters::DEFAULT, 150))
    }

    /// Returns the depots whose batches a node forwards in 40 attempts in `slot`, if those of `proposed_depots` are in a block.
    fn list_selected_depots(
        monitor: &CensorshipMonitor,
        slot: Slot,
        may_repeat: bool,
        proposed_depots: &[NodeIndex],
    ) -> Vec<NodeIndex> {
        let (timing, mut rng) = (Timing::new(RadioParameters::DEFAULT, 150), ChaCha8Rng::seed_from_u64(1));
        let is_unproposed = |offer: &OfferedBatch| !proposed_depots.contains(&offer.batch.depot);
        let batches = (0..40).filter_map(|_| monitor.select_batch(slot, may_repeat, is_unproposed, &timing, &mut rng));
        Vec::from_iter(std::collections::BTreeSet::from_iter(batches.map(|(depot, _)| depot)))
    }

    #[test]
    fn batch_proves_censorship_only_after_this_node_has_forwarded_it() {
        let (mut monitor, timing) = create_monitor(&[100]);
        monitor.review_batch(5_000, &timing);
        monitor.record_forward(0, 5_000, &timing);
        monitor.review_batch(5_215, &timing);
        assert!(!monitor.is_suspended(5_215));
        monitor.review_batch(5_216, &timing);
        assert_eq!([8_215, 8_216].map(|slot| monitor.is_suspended(slot)), [true, false]);
    }

    #[test]
    fn committed_batch_proves_nothing_and_the_next_forward_waits_for_three_rotations() {
        let (mut monitor, timing) = create_monitor(&[100, 100]);
        monitor.record_forward(0, 100, &timing);
        monitor.retain_batches(|offer| offer.batch.depot != 0);
        assert_eq!([549, 550].map(|slot| list_selected_depots(&monitor, slot, false, &[])), [vec![], vec![1]]);
        monitor.review_batch(5_000, &timing);
        assert!(!monitor.is_suspended(5_000));
    }

    #[test]
    fn only_the_older_due_batches_are_forwarded() {
        let (monitor, _) = create_monitor(&[100, 140, 160, 300]);
        assert_eq!([99, 200].map(|slot| list_selected_depots(&monitor, slot, true, &[])), [vec![], vec![0, 1]]);
    }

    #[test]
    fn old_batch_is_forwarded_in_every_window_until_a_block_has_it() {
        let (mut monitor, timing) = create_monitor(&[100, 150]);
        assert_eq!(list_selected_depots(&monitor, 100, true, &[0]), [0]);
        monitor.record_forward(0, 100, &timing);
        assert_eq!([299, 300].map(|slot| list_selected_depots(&monitor, slot, true, &[])), [vec![], vec![0]]);
        assert_eq!(list_selected_depots(&monitor, 350, true, &[0]), [1]);
        assert!(list_selected_depots(&monitor, 350, false, &[]).is_empty());
        monitor.record_forward(1, 650, &timing);
        monitor.review_batch(700, &timing);
        assert!(monitor.is_suspended(700));
    }

    #[test]
    fn slots_without_a_quorum_do_not_count_toward_the_proof() {
        let (mut monitor, timing) = create_monitor(&[100]);
        monitor.record_forward(0, 100, &timing);
        (0..1_000).for_each(|_| monitor.postpone_batches());
        monitor.review_batch(1_699, &timing);
        assert!(!monitor.is_suspended(1_699));
        monitor.review_batch(1_700, &timing);
        assert!(monitor.is_suspended(1_700));
    }
}
