//! Keeps a size that officers chose before persons moved from counting those persons twice.

use crate::{
    AdminError, Card, Operation, Proposal, Update,
    rules::Executor,
    state::{LastMove, ProvisionalChange},
};

impl Executor<'_> {
    /// Fails if `operation`, which was proposed when `first_nonce` was the next nonce, sets the size of a household that
    /// persons may have left or joined since.
    pub(in crate::rules) fn check_sizes_current(
        &self,
        operation: &Operation,
        first_nonce: u64,
    ) -> Result<(), AdminError> {
        let (cards, change_count) = match *operation {
            Operation::Update(Update::ResizeHousehold { card, change_count, .. }) => (vec![card], Some(change_count)),
            Operation::Update(Update::RegisterHouseholds { card, size: Some(1..), .. }) => (vec![card], None),
            Operation::RegisterHouseholds(ref lines) => {
                // A longer register leaves such households as they are.
                let lines = lines.iter().filter(|it| lines.len() == 1 || !self.has_provisional_change(it.card));
                (lines.filter(|line| line.size > 0).map(|line| line.card).collect(), None)
            }
            _ => return Ok(()),
        };
        let is_outdated = |&card: &Card| {
            let Some((first_card, _)) = self.find_first_card(card) else { return false };
            let Some(LastMove { id, confirming_nonce }) = self.transaction.get(first_card) else { return false };
            let mut changes = self.iter_provisional_changes(first_card);
            match change_count {
                Some(change_count) => id >= change_count,
                None => confirming_nonce >= Some(first_nonce) || changes.any(|(_, it)| it.departure.is_some()),
            }
        };
        cards.into_iter().find(is_outdated).map_or(Ok(()), |card| {
            Err(AdminError::Invalid(format!(
                "persons have left or joined card {card} since its size was proposed; propose it again if it is needed"
            )))
        })
    }

    /// Records the nonce of `proposal` with the households whose splits and merges it confirms.
    pub(in crate::rules) fn record_confirmations(&mut self, proposal: &Proposal) {
        let Operation::ConfirmHouseholds(references) = &proposal.operation else { return };
        let changes = references.iter().filter_map(|reference| self.transaction.get::<ProvisionalChange>(reference.id));
        let changes = changes.filter(|ProvisionalChange(change)| change.departure.is_some());
        for card in Vec::from_iter(changes.flat_map(|ProvisionalChange(change)| change.iter_households())) {
            let LastMove { id, confirming_nonce } = self.transaction.get(card).unwrap_or_default();
            self.transaction.put(card, &LastMove { id, confirming_nonce: confirming_nonce.max(Some(proposal.nonce)) });
        }
    }
}
