//! Replacement of cards, and its undoing.

use slotledger_crypto::NodeIndex;

use super::Executor;
use crate::{
    AdminError, Card, CardNumber, Date, Rejection,
    state::{CardRecord, Household, HouseholdStatus, Settings, UndoRecord, Usage},
};

const MAX_REPLACEMENT_COUNT: u8 = 5;

impl Executor<'_> {
    pub(super) fn execute_replace_card(&mut self, number: CardNumber, new_card: Card) -> Result<(), Rejection> {
        let old_card = self.resolve_card(number)?;
        let mut household = self.get_active_household(old_card)?.unwrap_or(Household::create_unregistered(self.depot));
        let HouseholdStatus::Registered { home_depot, replacement_count, .. } = &mut household.status else {
            return Err(Rejection::UnregisteredCard(self.get_card(old_card)));
        };
        if let Some(home_depot) =
            home_depot.filter(|&depot| depot != self.depot && self.committee.members().contains(depot))
        {
            return Err(Rejection::NotHomeDepot(home_depot));
        }
        if *replacement_count >= MAX_REPLACEMENT_COUNT {
            return Err(Rejection::TooManyReplacements(*replacement_count));
        }
        let new_id = self.ensure_card_id(new_card);
        if !matches!(self.transaction.get(new_id), None | Some(CardRecord::Withdrawn { .. })) {
            return Err(Rejection::CardInUse(new_card));
        }
        *replacement_count += 1;
        household.first_card.get_or_insert(old_card);
        self.acquire_card_quota()?;
        self.transaction
            .put(old_card, &CardRecord::Replaced { new_card: new_id, depot: self.depot, date: self.globals.date });
        self.put_household(new_id, household);
        if !self.has_released_rules() {
            let limit = self.settings.depot_limits.daily_replacement_count;
            if self.increment_activity(|activity| &mut activity.replacement_count) > limit {
                return Err(Rejection::DailyReplacementLimit(limit));
            }
            self.append_undo_record(&UndoRecord::ReplaceCard { old_card, new_card: new_id });
        }
        Ok(())
    }

    pub(super) fn undo_replace_card(&mut self, old_card: CardNumber, new_card: CardNumber) -> Result<(), Rejection> {
        if !self.iter_replacements(old_card).map(|(card, ..)| card).eq([new_card]) {
            return Err(Rejection::CardChanged(self.get_card(new_card)));
        }
        self.withdraw_replacements(old_card);
        Ok(())
    }

    pub(super) fn restore_card(&mut self, card: Card) -> Result<(), AdminError> {
        let id = self.find_card_id(card).filter(|&id| self.find_current_card(id) != id);
        self.withdraw_replacements(id.ok_or_else(|| AdminError::Invalid(format!("card {card} is not replaced")))?);
        Ok(())
    }

    /// Clears the collections that `depots` booked from `since` on, and returns each household to the card that it had before
    /// them. A replacement stands if another depot has replaced the new card since, because that depot saw the household.
    pub(super) fn undo_depots(&mut self, depots: &[NodeIndex], since: Date) -> Result<(), AdminError> {
        let is_undone = |depot, date| depots.contains(&depot) && date >= since;
        let is_undone_usage = |settings: &Settings, usage: &Usage| {
            usage.quantity > 0
                && is_undone(usage.collection.depot, settings.correct_date(usage).add_days(usage.delay_days))
        };
        let records = self.transaction.scan::<CardRecord>(0..=CardNumber::MAX);
        let cards = Vec::from_iter(records.filter_map(|(card, record)| {
            let is_affected = match record {
                CardRecord::Replaced { .. } => {
                    self.iter_replacements(card).all(|(_, depot, date)| is_undone(depot, date))
                }
                record => record.into_household()?.usages.iter().any(|usage| is_undone_usage(&self.settings, usage)),
            };
            is_affected.then_some(card)
        }));
        if cards.is_empty() {
            return Err(AdminError::Invalid(format!("depots {depots:?} have changed no household since {since}")));
        }
        for &card in &cards {
            if let Some(mut household) = self.get_household(card) {
                let usages = household.usages.iter_mut().filter(|usage| is_undone_usage(&self.settings, usage));
                usages.for_each(|usage| usage.quantity = 0);
                self.put_household(card, household);
            }
        }
        cards.into_iter().for_each(|card| self.withdraw_replacements(card));
        Ok(())
    }

    /// Returns the household of `card`, or `None` if it has no record. Rejects a replaced or suspended card.
    pub(super) fn get_active_household(&self, card: CardNumber) -> Result<Option<Household>, Rejection> {
        let record = self.transaction.get(card);
        if let Some(CardRecord::Replaced { depot, date, .. }) = record {
            return Err(Rejection::ReplacedCard { card: self.get_card(card), depot, date });
        }
        match record.and_then(CardRecord::into_household) {
            Some(household) if household.get_size() == 0 => Err(Rejection::SuspendedCard(self.get_card(card))),
            household => Ok(household),
        }
    }

    /// Returns the last card that replaced `card`, or else `card`.
    pub(super) fn find_current_card(&self, card: CardNumber) -> CardNumber {
        self.iter_replacements(card).last().map_or(card, |(card, ..)| card)
    }

    /// Returns the household that held `card` at the time of an earlier entry, with its present card.
    pub(super) fn find_former_holder(&self, mut card: CardNumber) -> Option<(CardNumber, Household)> {
        // Every link was written when its target held a household, so the latest link of a cycle could not exist.
        loop {
            match self.transaction.get(card)? {
                CardRecord::Replaced { new_card: next_card, .. } | CardRecord::Withdrawn { old_card: next_card } => {
                    card = next_card
                }
                record => return Some((card, record.into_household()?)),
            }
        }
    }

    /// Iterates over the cards that replaced `card` one after another, each with the depot and date.
    fn iter_replacements(&self, mut card: CardNumber) -> impl Iterator<Item = (CardNumber, NodeIndex, Date)> {
        std::iter::from_fn(move || {
            let CardRecord::Replaced { new_card, depot, date } = self.transaction.get(card)? else { return None };
            card = new_card;
            Some((new_card, depot, date))
        })
    }

    /// Moves the household back to `old_card`, if that is replaced. The withdrawn cards' records keep their quota.
    fn withdraw_replacements(&mut self, old_card: CardNumber) {
        let cards = Vec::from_iter(self.iter_replacements(old_card).map(|(card, ..)| card));
        let Some(mut household) = cards.last().and_then(|&card| self.get_household(card)) else { return };
        for &card in &cards {
            self.transaction.put(card, &CardRecord::Withdrawn { old_card });
            if let HouseholdStatus::Registered { replacement_count, .. } = &mut household.status {
                *replacement_count = replacement_count.saturating_sub(1);
            }
        }
        household.first_card.take_if(|first_card| cards.contains(first_card));
        self.put_household(old_card, household);
    }
}
