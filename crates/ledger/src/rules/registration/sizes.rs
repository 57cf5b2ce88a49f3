//! Keeps a size that officers chose before persons moved from counting those persons twice.

use crate::{
    AdminError, Card, CardNumber, Operation, Proposal, Update,
    rules::Executor,
    state::{LastMove, ProvisionalChange},
};

fn create_outdated_error(card: Card) -> AdminError {
    AdminError::Invalid(format!(
        "persons have left or joined card {card} since its size was proposed; propose it again if it is needed"
    ))
}

impl Executor<'_> {
    /// Fails if `proposal` sets a size that may count persons who have moved.
    pub(in crate::rules) fn check_sizes_current(&self, proposal: &Proposal) -> Result<(), AdminError> {
        let has_provisional_move = |card, is_selected: &dyn Fn(CardNumber) -> bool| {
            self.iter_provisional_changes(card).any(|(_, change)| change.get_source().is_some_and(is_selected))
        };
        if let Operation::Update(Update::ResizeHousehold { card, size, change_count, .. }) = proposal.operation
            && let Some((first_card, household)) = self.find_first_card(card)
        {
            if self.transaction.get(first_card).is_some_and(|LastMove { id, .. }| id >= change_count) {
                return Err(create_outdated_error(card));
            }
            // Only officers know whether the size includes the persons that undoing the change would add to it.
            if size.get() > household.get_size() && has_provisional_move(first_card, &|source| source == first_card) {
                return Err(AdminError::Invalid(format!(
                    "persons have left card {card} by a provisional change; confirm or revoke that before its size rises"
                )));
            }
        }
        let mut cards = self.list_resized_households(&proposal.operation).into_iter();
        if let Some(card) = cards.find(|&card| has_provisional_move(card, &|_| true)) {
            return Err(create_outdated_error(self.get_card(card)));
        }
        self.check_no_move_confirmed(&proposal.operation, proposal.nonce)
    }

    /// Fails if `operation` sets the size of a household whose split or merge was confirmed with `first_nonce` or later.
    pub(in crate::rules) fn check_no_move_confirmed(
        &self,
        operation: &Operation,
        first_nonce: u64,
    ) -> Result<(), AdminError> {
        let is_outdated = |&card: &CardNumber| {
            self.transaction
                .get(card)
                .is_some_and(|LastMove { confirming_nonce, .. }| confirming_nonce >= Some(first_nonce))
        };
        let outdated_card = self.list_resized_households(operation).into_iter().find(is_outdated);
        outdated_card.map_or(Ok(()), |card| Err(create_outdated_error(self.get_card(card))))
    }

    /// Returns the first cards of the households to which `operation` gives a size without a `change_count`.
    fn list_resized_households(&self, operation: &Operation) -> Vec<CardNumber> {
        let is_withdrawn = |card| self.find_card_id(card).is_some_and(|id| self.get_withdrawal(id).is_some());
        let cards = match *operation {
            // A withdrawn card passes to a new household.
            Operation::Update(Update::RegisterHouseholds { card, size: Some(1..), is_existing, .. }) => {
                Vec::from_iter((is_existing || !is_withdrawn(card)).then_some(card))
            }
            Operation::RegisterHouseholds(ref lines) => {
                // A longer register leaves such households as they are.
                let lines = lines.iter().filter(|it| lines.len() == 1 || !self.has_provisional_change(it.card));
                lines.filter(|line| line.size > 0 && !is_withdrawn(line.card)).map(|line| line.card).collect()
            }
            _ => Vec::new(),
        };
        cards.into_iter().filter_map(|card| Some(self.find_first_card(card)?.0)).collect()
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
