//! Takes back an issue that was still pending when its clerk withdrew it, and so had no sequence number.

use slotledger_crypto::NodeIndex;

use crate::{
    MovementKind, Rejection, Withdrawal,
    rules::Executor,
    state::{EvictedScans, SystemEntries, UndoRecord},
};

impl Executor<'_> {
    /// Returns `predicted_sequence` plus the number of `depot`'s generated entries that have overtaken that issue.
    pub fn shift_withdrawn_sequence(&self, depot: NodeIndex, predicted_sequence: u64, withdrawal: Withdrawal) -> u64 {
        let SystemEntries(system_sequences) = self.transaction.get(depot).unwrap_or_default();
        let first_pending_sequence = predicted_sequence.saturating_sub(withdrawal.queue_index.into());
        (system_sequences.into_iter().filter(|&other| other >= first_pending_sequence))
            .fold(predicted_sequence, |sequence, other| sequence.saturating_add((other <= sequence).into()))
    }

    /// Reverses the issue that would have had `predicted_sequence` if no generated entry had overtaken it.
    pub fn execute_withdrawal(&mut self, predicted_sequence: u64, withdrawal: Withdrawal) -> Result<(), Rejection> {
        let sequence = self.shift_withdrawn_sequence(self.depot, predicted_sequence, withdrawal);
        let handover = match self.transaction.get((self.depot, sequence)) {
            Some(UndoRecord::Issue(handover) | UndoRecord::Basket(handover)) => Some(handover),
            // Only an exact number names an offline issue.
            Some(UndoRecord::OfflineIssue(handover)) if self.has_version_5_rules() && withdrawal.queue_index == 0 => {
                Some(handover)
            }
            None => (self.transaction.get(self.depot)).and_then(|EvictedScans(scans)| {
                scans.into_iter().find_map(|(other, handover)| (other == sequence).then_some(handover))
            }),
            _ => None,
        };
        let Some(handover) = handover else {
            let is_evicted = sequence < self.depot_record.undo_log_start;
            return Err(if is_evicted { Rejection::NotReversible(sequence) } else { Rejection::NothingToWithdraw });
        };
        let find_holder = |card| self.find_former_holder(card).map_or(card, |(card, _)| card);
        if handover.card.map(find_holder) != Some(find_holder(self.resolve_card(withdrawal.card)?)) {
            return Err(Rejection::NothingToWithdraw);
        }
        self.document.timing.target_sequence = Some(sequence);
        self.execute_reverse(sequence)?;
        for _ in predicted_sequence..sequence {
            self.record_movement(handover.lines[0].item, None, 0, MovementKind::TargetShift.into());
        }
        Ok(())
    }
}
