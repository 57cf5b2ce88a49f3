//! Follows a household through the replacements of its card, and takes those back.

use slotledger_crypto::NodeIndex;

use super::Executor;
use crate::{
    AdminError, Card, CardNumber, Date, Rejection,
    state::{CardRecord, Household, HouseholdStatus, Reassignment, ReplacementOrigin},
};

impl Executor<'_> {
    /// Returns the home depot of `household`, if that is another active depot.
    pub fn find_other_home_depot(&self, household: &Household) -> Option<NodeIndex> {
        household.get_home_depot().filter(|&depot| depot != self.depot && self.committee.members().contains(depot))
    }

    pub(super) fn restore_card(&mut self, card: Card) -> Result<(), AdminError> {
        let id = self.find_card_id(card).filter(|&id| self.find_current_card(id) != id);
        let id = id.ok_or_else(|| AdminError::Invalid(format!("card {card} is not replaced")))?;
        self.withdraw_replacements(id);
        for card in self.list_replaced_cards(id) {
            if let origin @ ReplacementOrigin { is_undone: true, .. } = self.get_replacement_origin(card) {
                self.transaction.put(card, &ReplacementOrigin { is_undone: false, ..origin });
            }
        }
        Ok(())
    }

    /// Returns an earlier card of the household from which `card` was withdrawn.
    pub fn get_withdrawal(&self, card: CardNumber) -> Option<CardNumber> {
        if let CardRecord::Withdrawn { old_card } = self.transaction.get(card)? { Some(old_card) } else { None }
    }

    /// Records who held `card`, if it is withdrawn, before it passes to a household again.
    pub fn record_reassignment(&mut self, card: CardNumber) {
        if let Some(old_card) = self.get_withdrawal(card).filter(|_| self.has_version_3_rules()) {
            self.transaction
                .put(card, &Reassignment { old_card, date: self.globals.date, epoch: self.settings.get_epoch() });
            self.record_reassignment_height(card);
        }
    }

    /// Returns the present card of the household that held `card` on `date`.
    pub fn find_holder_on(&self, card: CardNumber, date: Date) -> CardNumber {
        if !self.has_version_3_rules() {
            return self.find_current_card(card);
        }
        let reassignment = self
            .transaction
            .get::<Reassignment>(card)
            .filter(|it| date < self.settings.correct_recorded_date(it.date, it.epoch));
        self.find_former_holder(reassignment.map_or(card, |it| it.old_card)).map_or(card, |(card, _)| card)
    }

    pub fn get_replacement_origin(&self, old_card: CardNumber) -> ReplacementOrigin {
        self.transaction.get(old_card).unwrap_or_else(|| ReplacementOrigin {
            sequence: None,
            epoch: self.get_version_2_epoch(),
            is_undone: false,
        })
    }

    /// Returns the earliest card of `card`'s household from which on officers have undone every replacement.
    pub fn find_first_undone_card(&self, card: CardNumber) -> Option<CardNumber> {
        let cards = self.list_replaced_cards(card).into_iter().rev();
        cards.take_while(|&card| self.get_replacement_origin(card).is_undone).last()
    }

    /// Returns the earlier cards of the household that holds `card`, oldest first.
    pub fn list_replaced_cards(&self, card: CardNumber) -> Vec<CardNumber> {
        let Some(first_card) = self.get_household(card).and_then(|household| household.first_card) else {
            return Vec::new();
        };
        let cards = [first_card].into_iter().chain(self.iter_replacements(first_card).map(|(card, ..)| card));
        cards.take_while(|&other| other != card).collect()
    }

    /// Returns the household of `card`, or `None` if it has no record. Rejects a replaced, suspended or merged card.
    pub fn get_active_household(&self, card: CardNumber) -> Result<Option<Household>, Rejection> {
        let record = self.transaction.get(card);
        if let Some(CardRecord::Replaced { depot, date, .. }) = record {
            return Err(Rejection::ReplacedCard { card: self.get_card(card), depot, date });
        }
        match record.and_then(|record| self.read_household(record)) {
            Some(household) if household.get_size() == 0 => {
                let (card, target) = (self.get_card(card), self.find_merge_target(&household));
                Err(target.map_or(Rejection::SuspendedCard(card), |target| Rejection::MergedCard { card, target }))
            }
            household => Ok(household),
        }
    }

    /// Returns the last card that replaced `card`, or else `card`.
    pub fn find_current_card(&self, card: CardNumber) -> CardNumber {
        self.iter_replacements(card).last().map_or(card, |(card, ..)| card)
    }

    /// Returns the household that held `card` at the time of an earlier entry, with its present card.
    pub fn find_former_holder(&self, mut card: CardNumber) -> Option<(CardNumber, Household)> {
        // Every link was written when its target held a household, so the latest link of a cycle could not exist.
        loop {
            match self.transaction.get(card)? {
                CardRecord::Replaced { new_card: next_card, .. } | CardRecord::Withdrawn { old_card: next_card } => {
                    card = next_card
                }
                record => return Some((card, self.read_household(record)?)),
            }
        }
    }

    /// Iterates over the cards that replaced `card` one after another, each with the depot and date.
    pub fn iter_replacements(&self, mut card: CardNumber) -> impl Iterator<Item = (CardNumber, NodeIndex, Date)> {
        std::iter::from_fn(move || {
            let CardRecord::Replaced { new_card, depot, date } = self.transaction.get(card)? else { return None };
            card = new_card;
            Some((new_card, depot, date))
        })
    }

    /// Moves the household back to `old_card`, if that is replaced. The withdrawn cards' records keep their quota.
    pub fn withdraw_replacements(&mut self, old_card: CardNumber) {
        let cards = Vec::from_iter(self.iter_replacements(old_card).map(|(card, ..)| card));
        let Some(mut household) = cards.last().and_then(|&card| self.get_household(card)) else { return };
        // `old_card` may be withdrawn too, and pass to another household. The first card cannot.
        let precedes_cards =
            |&card: &CardNumber| !cards.contains(&card) && Some(&self.find_current_card(card)) == cards.last();
        let first_card = household.first_card.filter(|_| self.has_version_3_rules()).filter(precedes_cards);
        for &card in &cards {
            self.transaction.put(card, &CardRecord::Withdrawn { old_card: first_card.unwrap_or(old_card) });
            if let HouseholdStatus::Registered { replacement_count, .. } = &mut household.status {
                *replacement_count = replacement_count.saturating_sub(1);
            }
        }
        household.first_card.take_if(|first_card| cards.contains(first_card));
        self.put_household(old_card, household);
    }
}
