//! A withdrawal: the reversal of an issue whose goods never left under that entry.
//!
//! Its issue may still be pending, and then has no sequence number. So the node keeps a withdrawal off the air until it
//! knows that number, and sends it with [`EncodedEntry::with_target`].

use slotledger_crypto::NodeIndex;

use crate::{
    EncodedEntry, Entry, EntryRequest, FACTS_RULE_VERSION, Ledger, Movement, OfflineTag, Reverse, Withdrawal,
    fields::{Answers, Facts},
};

/// The target of a withdrawal whose issue is not in the ledger. No depot reaches this sequence number.
pub const NO_TARGET: u64 = 1 << 40;
/// The target of a withdrawal without an offline tag, until its node knows the true one.
const UNRESOLVED_TARGET: u64 = NO_TARGET + 1;
const CANCELLATION_TARGET: u64 = NO_TARGET + 2;

impl Ledger {
    /// Returns the withdrawal that a depot queues if its offline counter does not take it.
    pub fn create_withdrawal(&self) -> EncodedEntry {
        let answers = if self.rule_version() < FACTS_RULE_VERSION { Answers::None } else { Answers::All(true) };
        encode_withdrawal(UNRESOLVED_TARGET, &Facts { answers, ..Facts::default() })
    }

    /// Describes `entry`, which had `movements`. A withdrawal names only a target that it has reversed.
    pub fn describe_executed_entry(&self, entry: &EncodedEntry, movements: &[Movement]) -> EntryRequest {
        let mut request = self.describe_entry(entry);
        if entry.is_withdrawal() || entry.is_cancellation() || request.target_sequence == Some(NO_TARGET) {
            let sequence = entry.resolve_target(movements).get_reversed_sequence();
            request.target_sequence = sequence.filter(|_| !movements.is_empty());
        }
        request
    }

    /// Returns the sequence number that `depot`'s offline `withdrawal` predicts, after the generated entries so far.
    pub fn predict_withdrawn_sequence(&self, depot: NodeIndex, withdrawal: &EncodedEntry) -> Option<u64> {
        let (sequence, position) = (withdrawal.get_reversed_sequence()?, withdrawal.get_offline_tag()?.withdrawal?);
        Some(self.create_executor().shift_withdrawn_sequence(depot, sequence, position))
    }
}

impl EncodedEntry {
    /// Returns the entry that goes on air instead of a withdrawn scan. It keeps the numbers of the later entries, and is rejected.
    pub fn create_cancellation() -> Self {
        encode_withdrawal(CANCELLATION_TARGET, &Facts::default())
    }

    /// Returns whether the entry is the result of [`Self::create_cancellation`].
    pub fn is_cancellation(&self) -> bool {
        self.get_reversed_sequence() == Some(CANCELLATION_TARGET)
    }

    /// Returns the target that the entry states, if it is a reversal.
    pub fn get_reversed_sequence(&self) -> Option<u64> {
        if let Entry::Reverse(Reverse { sequence, .. }) = self.decode() { Some(sequence) } else { None }
    }

    /// Returns whether the entry, if it is pending, must wait until its node has checked its target.
    pub fn is_withdrawal(&self) -> bool {
        self.get_reversed_sequence().is_some_and(|it| it == UNRESOLVED_TARGET || self.get_offline_tag().is_some())
    }

    /// Returns the withdrawal of exactly the entry `sequence`.
    pub fn with_target(&self, sequence: u64) -> Self {
        let mut facts = self.get_facts();
        if let Some(OfflineTag { withdrawal: Some(Withdrawal { queue_index, .. }), .. }) = &mut facts.offline_tag {
            *queue_index = 0;
        }
        let bytes = [self.split_submitter().0, encode_withdrawal(sequence, &facts).as_bytes()].concat();
        Self::from_bytes(&bytes).expect("a withdrawal has room for its submitter")
    }

    /// Returns the entry with the true number of its target, if it is a reversal that had these `movements`.
    pub fn resolve_target(&self, movements: &[Movement]) -> Self {
        match self.decode().resolve_target(movements) {
            Entry::Reverse(Reverse { sequence, .. }) if Some(sequence) != self.get_reversed_sequence() => {
                self.with_target(sequence)
            }
            _ => self.clone(),
        }
    }

    /// Returns whether `committed_entry` is a form in which this pending entry may have gone on air.
    pub fn is_same_submission(&self, committed_entry: &Self) -> bool {
        self == committed_entry
            || committed_entry.is_cancellation() && self.is_scan()
            || self.is_withdrawal()
                && committed_entry.get_reversed_sequence().is_some_and(|it| self.with_target(it) == *committed_entry)
    }
}

pub(crate) fn encode_withdrawal(sequence: u64, facts: &Facts) -> EncodedEntry {
    let entry = Entry::Reverse(Reverse { sequence, reason: None, ignores_later_counts: false });
    entry.encode_with_facts(facts).expect("a withdrawal is valid")
}
