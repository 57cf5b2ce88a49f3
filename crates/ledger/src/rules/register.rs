//! The household register, and the indexes by which entries name long cards.

use std::collections::BTreeSet;

use super::{Executor, authorization::MAX_SCHEDULED_OPERATIONS};
use crate::{
    AdminError, Card, CardNumber, Date, ItemIndex, Operation, Proposal, REGISTER_INDEX_BASE, Registration, Rejection,
    Update,
    card::get_register_index,
    fields::SHORT_CARD_BITS,
    state::{
        CardHash, CardRecord, Household, HouseholdStatus, IndexedCard, MergedHousehold, NextRegisterIndex,
        RegisterRequirement, Setting, SettingValue, SuspensionNonces,
    },
};

impl Executor<'_> {
    /// Returns the number by which entries name `card`. It never changes once it exists, so a retry has the same bytes.
    pub fn find_card(&self, card: Card) -> Option<CardNumber> {
        let text = card.to_string();
        let hash = CardHash::compute(&text);
        let mut indexes = self.card_hashes.scan::<CardHash>((hash, 0)..=(hash, u32::MAX)).map(|((_, index), _)| index);
        let index = indexes.find(|&index| self.transaction.get(index).is_some_and(|IndexedCard(other)| other == text));
        index.map(|index| REGISTER_INDEX_BASE + u64::from(index)).or(card.to_number())
    }

    /// Returns the card that an entry names by `number`.
    pub fn get_card(&self, number: CardNumber) -> Card {
        let record = get_register_index(number).and_then(|index| self.transaction.get(index));
        record.and_then(|IndexedCard(text)| text.parse().ok()).unwrap_or(Card::Number(number))
    }

    /// Returns the identifier of the [`CardRecord`] of the card that an entry names by `number`.
    pub fn resolve_card(&self, number: CardNumber) -> Result<CardNumber, Rejection> {
        match self.get_card(number) {
            Card::Printed(_) => Ok(number),
            card => card.to_number().ok_or(Rejection::UnregisteredCard(card)),
        }
    }

    /// Returns the identifier of the [`CardRecord`] of `card`, or `None` for a printed card without an index.
    pub fn find_card_id(&self, card: Card) -> Option<CardNumber> {
        card.to_number().or_else(|| self.find_card(card))
    }

    /// As [`Executor::find_card_id`], but gives a new printed card the next register index.
    pub fn ensure_card_id(&mut self, card: Card) -> CardNumber {
        self.find_card_id(card).unwrap_or_else(|| self.assign_register_index(card))
    }

    /// Gives `card` the next index. A number that is no longer than an index only skips it.
    pub(super) fn assign_register_index(&mut self, card: Card) -> CardNumber {
        let NextRegisterIndex(index) = self.transaction.get(()).unwrap_or_default();
        self.transaction.put((), &NextRegisterIndex(index + 1));
        if card.to_number().is_none_or(|number| number >> SHORT_CARD_BITS > 0) {
            let text = card.to_string();
            self.card_hashes.put((CardHash::compute(&text), index), &CardHash);
            self.transaction.put(index, &IndexedCard(text));
        }
        card.to_number().unwrap_or(REGISTER_INDEX_BASE + u64::from(index))
    }

    /// Rejects a card that is not registered if the register is required. A printed card always requires it.
    pub fn check_registered(&self, card: CardNumber, record: Option<&Household>) -> Result<(), Rejection> {
        let is_required = self.globals.is_register_required || card >= REGISTER_INDEX_BASE;
        if is_required && !record.is_some_and(Household::is_registered) {
            return Err(Rejection::UnregisteredCard(self.get_card(card)));
        }
        Ok(())
    }

    /// Applies the lines of a register. One that was written before a suspension must not end it.
    pub(super) fn apply_register(&mut self, registrations: &[Registration]) -> Result<(), AdminError> {
        for registration @ Registration { card, size, .. } in registrations {
            if self.has_version_3_rules()
                && self.find_card_id(*card).is_some_and(|id| self.get_withdrawal(id).is_some())
            {
                return Err(AdminError::Invalid(format!(
                    "card {card} was withdrawn from its household; name that household's present card, or give the card \
                     to a new household with `set-household`"
                )));
            }
            let is_skipped = self.has_version_3_rules()
                && *size > 0
                && self.find_registered_household(*card).is_some_and(|household| household.get_size() == 0);
            // The register may be older than a supervisor's change, whose persons it would count twice.
            if *size > 0 && registrations.len() > 1 && self.has_provisional_change(*card) {
                continue;
            }
            if !is_skipped {
                self.apply_registration(registration)?;
            } else if registrations.len() == 1 {
                return Err(AdminError::create_suspension_error(*card, *size));
            }
        }
        Ok(())
    }

    pub(super) fn apply_registration(&mut self, registration: &Registration) -> Result<(), AdminError> {
        registration.validate(&self.committee)?;
        let id = self.ensure_card_id(registration.card);
        self.record_reassignment(id);
        self.register_household(id, registration);
        Ok(())
    }

    /// Rejects a scheduled size that would end a suspension which officers proposed after it.
    pub(super) fn check_suspension_order(&self, proposal: &Proposal) -> Result<(), AdminError> {
        if let Operation::Update(update) = &proposal.operation
            && let Update::RegisterHouseholds { card, size: Some(size @ 1..), .. } = update.to_unconditional()
            && let Some((first_card, household)) = self.find_first_card(card)
            && let Some(SuspensionNonces(nonces)) = self.transaction.get(first_card)
            && household.get_size() == 0
            && nonces.last() > Some(&proposal.nonce)
        {
            return Err(AdminError::create_suspension_error(card, size));
        }
        Ok(())
    }

    /// Records the suspensions in the applied `proposal`, whose settings had `old_values`.
    pub(super) fn record_suspensions(&mut self, proposal: &Proposal, old_values: &[SettingValue]) {
        self.update_suspension_nonces(proposal, |nonces, size| {
            // The household was not suspended before.
            if !old_values.contains(size) {
                nonces.clear();
            }
            nonces.insert(proposal.nonce);
        });
    }

    /// Calls `update` with the nonces and the present size of each household that `proposal` suspends.
    pub(super) fn update_suspension_nonces(
        &mut self,
        proposal: &Proposal,
        update: impl Fn(&mut BTreeSet<u64>, &SettingValue),
    ) {
        let cards = proposal.operation.list_suspended_cards();
        for (first_card, _) in Vec::from_iter(cards.into_iter().filter_map(|card| self.find_first_card(card))) {
            let SuspensionNonces(mut nonces) = self.transaction.get(first_card).unwrap_or_default();
            let setting = Setting::Size(first_card);
            update(&mut nonces, &(setting.clone(), self.describe_setting(&setting)));
            if nonces.len() > MAX_SCHEDULED_OPERATIONS + 1 {
                nonces.pop_first();
            }
            self.transaction.put(first_card, &SuspensionNonces(nonces));
        }
    }

    /// Returns the household that holds or held `card`, with the identifier of its first card.
    pub fn find_first_card(&self, card: Card) -> Option<(CardNumber, Household)> {
        let (id, household) = self.find_former_holder(self.find_card_id(card)?)?;
        Some((household.first_card.unwrap_or(id), household))
    }

    pub(super) fn find_registered_household(&self, card: Card) -> Option<Household> {
        self.find_household(card).ok().map(|(_, household)| household).filter(Household::is_registered)
    }

    /// Adds a household with the record identifier `card`, or updates the one that holds or held that card.
    pub(super) fn register_household(&mut self, card: CardNumber, registration: &Registration) {
        let Registration { size, mut home_depot, .. } = *registration;
        let current_card = self.find_current_card(card);
        if self.has_legacy_rules() && current_card != card {
            return;
        }
        let record = self.get_household(current_card);
        match record.as_ref().map(|household| household.status) {
            Some(HouseholdStatus::Registered { home_depot: previous_depot, .. }) => {
                home_depot = home_depot.or(previous_depot.filter(|_| !self.has_legacy_rules()));
            }
            previous_status => {
                if let Some(HouseholdStatus::Unregistered { sponsor }) = previous_status {
                    self.release_card_quota(sponsor);
                }
                self.globals.is_register_required |= self.has_legacy_rules() && self.globals.registered_count == 0;
                self.globals.registered_count += 1;
            }
        }
        // Suspending one card must not lock out all others, and officers' own choice stands.
        if !self.has_legacy_rules() && size > 0 && !self.settings.is_register_choice_made {
            self.set_register_required(true);
        }
        let status = HouseholdStatus::Registered { size, home_depot, replacement_count: 0 };
        let household = record.unwrap_or(Household::create_unregistered(self.depot));
        // A suspension is no merge, but a size that a wrong date applied early goes back to one.
        if let Some(first_card) =
            household.first_card.filter(|&card| self.transaction.get_size::<MergedHousehold>(card) > 0)
            && size == 0
            && household.get_size() > 0
            && !self.is_restoring_setting
        {
            self.transaction.delete::<MergedHousehold>(first_card);
        }
        self.set_household_status(current_card, household, status);
    }

    /// Takes the household that holds or held `card` out of the register. It keeps its collections.
    pub(super) fn unregister_household(&mut self, card: CardNumber) {
        if let Some((card, household)) = self.find_former_holder(card).filter(|(_, it)| it.is_registered()) {
            self.globals.registered_count -= 1;
            self.charge_card_quota();
            let status = HouseholdStatus::Unregistered { sponsor: self.depot };
            self.set_household_status(card, household, status);
        }
    }

    pub(super) fn set_register_required(&mut self, is_required: bool) {
        // A register that only a wrong date has made optional was required all along.
        let was_optional = !self.globals.is_register_required && !self.is_restoring_setting;
        if is_required && was_optional && self.has_version_5_rules() && self.height > 0 {
            self.transaction
                .put((), &RegisterRequirement { date: self.globals.date, epoch: self.settings.get_epoch() });
        }
        self.globals.is_register_required = is_required;
        if !self.has_legacy_rules() {
            std::sync::Arc::make_mut(&mut self.settings).is_register_choice_made = true;
        }
    }

    pub(super) fn clear_home_depot(&mut self, card: Card) -> Result<(), AdminError> {
        let (id, household) = self.find_household(card)?;
        let mut status = household.status;
        let HouseholdStatus::Registered { home_depot: home_depot @ Some(_), .. } = &mut status else {
            return Err(AdminError::Invalid(format!("card {card} has no home depot")));
        };
        *home_depot = None;
        self.set_household_status(id, household, status);
        Ok(())
    }

    pub(super) fn restore_allowance(&mut self, card: Card, item: ItemIndex) -> Result<(), AdminError> {
        let (id, mut household) = self.find_household(card)?;
        if self.has_legacy_rules() {
            household.usages.retain(|usage| usage.item != item);
        } else {
            let own_allowance = self.get_own_allowance(&household, item, self.globals.date, Date::MAX);
            let is_overdrawn = self.list_overdraws(&household, item).iter().any(|it| it.due_date > self.globals.date);
            let Some(allowance) =
                own_allowance.filter(|it| it.used > 0 || is_overdrawn || self.may_bear_advance(&household, item, it))
            else {
                let code = &self.catalog.items[usize::from(item)].code;
                let is_carried = self.get_allowance(&household, item).is_some_and(|allowance| allowance.used > 0);
                return Err(AdminError::Invalid(match is_carried {
                    false => format!("card {card} has used no allowance of {code} in this period"),
                    true => format!(
                        "the persons of card {card} collected {code} on their former card; restore that card's allowance"
                    ),
                }));
            };
            self.delete_overdraws(&household, item);
            self.clear_usage(&mut household, item, allowance.period.start);
        }
        let first_card = household.first_card;
        self.put_household(id, household);
        first_card.into_iter().for_each(|card| self.release_overdraws(card, Some(item), self.globals.date));
        Ok(())
    }

    /// Returns the household that an operation names by its present or, after the first rule version, a replaced card.
    fn find_household(&self, card: Card) -> Result<(CardNumber, Household), AdminError> {
        let id =
            self.find_card_id(card).map(|id| if self.has_legacy_rules() { id } else { self.find_current_card(id) });
        let record = id.and_then(|id| Some((id, self.get_household(id)?)));
        record.ok_or_else(|| AdminError::Invalid(format!("card {card} has no active household record")))
    }

    pub fn get_household(&self, card: CardNumber) -> Option<Household> {
        self.read_household(self.transaction.get(card)?)
    }

    /// Returns the household of `record`, with the dates of the first rule version corrected.
    pub fn read_household(&self, record: CardRecord) -> Option<Household> {
        let is_legacy = matches!(record, CardRecord::Legacy(_));
        let mut household = record.into_household()?;
        household.usages.retain_mut(|usage| {
            // In a converted record, only a usage of that version can have a date in the future.
            let is_future =
                || (usage.ordinal, usage.epoch) == (None, 0) && self.settings.correct_date(usage) > self.globals.date;
            !(is_legacy || is_future())
                || self
                    .correct_legacy_date(usage.item, usage.collection.date)
                    .map(|date| usage.collection.date = date)
                    .is_some()
        });
        Some(household)
    }

    pub fn put_household(&mut self, card: CardNumber, mut household: Household) {
        if self.has_legacy_rules() {
            self.transaction.put(card, &CardRecord::Legacy(household));
        } else {
            self.compact_usages(card, &mut household);
            self.transaction.put(card, &CardRecord::Active(household));
        }
    }
}
