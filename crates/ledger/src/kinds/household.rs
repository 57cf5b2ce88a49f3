//! `register`, `split_household` and `merge_household`: a supervisor changes the register, until officers review that.

use super::{
    Class, Kind, Properties,
    tags::{SUBTAG_HOUSEHOLD, write_subtag},
};
use crate::{
    Card, CardNumber, Catalog, Date, DecodeError, EncodeError, EntryKind, EntryRequest, MAX_CARD_NUMBER, Rejection,
    RequestError,
    fields::{CARD_ORDER, FieldReader, FieldWriter, check_card, read_card, write_card},
    request::FindCard,
    rules::Executor,
    state::{
        CardRecord, ChangeId, DailyChangeCount, Household, HouseholdStatus, MemberChange, NextChangeId, Overdraws,
        ProvisionalChange, ReopenedCard, RestoredChange, ReversedChange, SizeChanges, UndoRecord,
    },
};

/// The most changes among connected households that are provisional or recent. It bounds the time of an issue.
const MAX_FAMILY_CHANGES: usize = 32;
const FORM_BITS: u32 = 2;
const FORM_REGISTER: u64 = 0;
const FORM_SPLIT: u64 = 1;
const FORM_MERGE: u64 = 2;
/// The order of the exponential-Golomb code of a number of persons.
const SIZE_ORDER: u32 = 3;

/// A provisional change of the register. It needs rule version 4.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HouseholdEntry {
    /// Persons who are in no household get a card.
    Register {
        /// The unused card.
        card: Card,
        /// The number of persons.
        size: u8,
    },
    /// Some members of a household get a card of their own.
    Split {
        /// The household that they leave.
        source: CardNumber,
        /// The unused card.
        new_card: Card,
        /// The number of persons.
        size: u8,
    },
    /// Members of a household join another.
    Merge {
        /// The household that they leave.
        source: CardNumber,
        /// The card of the household that they join.
        new_card: Card,
        /// The number of persons, or `None` for all.
        size: Option<u8>,
    },
}

impl HouseholdEntry {
    /// Returns the card of the household that persons leave.
    pub fn get_source(&self) -> Option<CardNumber> {
        match *self {
            Self::Register { .. } => None,
            Self::Split { source, .. } | Self::Merge { source, .. } => Some(source),
        }
    }

    /// Returns the card on which the persons collect afterwards.
    pub fn get_target(&self) -> Card {
        match *self {
            Self::Register { card, .. } | Self::Split { new_card: card, .. } | Self::Merge { new_card: card, .. } => {
                card
            }
        }
    }

    fn get_size(&self) -> Option<u8> {
        match *self {
            Self::Register { size, .. } | Self::Split { size, .. } => Some(size),
            Self::Merge { size, .. } => size,
        }
    }

    fn get_kind(&self) -> EntryKind {
        match self {
            Self::Register { .. } => EntryKind::Register,
            Self::Split { .. } => EntryKind::SplitHousehold,
            Self::Merge { .. } => EntryKind::MergeHousehold,
        }
    }

    pub(super) fn read_fields(reader: &mut FieldReader) -> Result<Self, DecodeError> {
        let form = reader.read_fixed(FORM_BITS)?;
        let card = match reader.read_flag()? {
            false => Card::Number(reader.read_golomb(CARD_ORDER, "card")?),
            true => Card::parse_stored(&reader.read_text("card")?).map_err(|_| DecodeError::OutOfRange("card"))?,
        };
        let size = reader.read_golomb(SIZE_ORDER, "size")?;
        Ok(match form {
            FORM_REGISTER => Self::Register { card, size },
            FORM_SPLIT => Self::Split { source: read_card(reader)?, new_card: card, size },
            FORM_MERGE => Self::Merge { source: read_card(reader)?, new_card: card, size: (size > 0).then_some(size) },
            _ => return Err(DecodeError::OutOfRange("kind")),
        })
    }

    /// Takes the fields out of `request`, which has one of this type's kinds.
    pub(super) fn take_fields(request: &mut EntryRequest, find_card: FindCard) -> Result<Self, RequestError> {
        let (kind, size) = (request.kind, request.size.take());
        let card = request.household.take().ok_or(RequestError::MissingField(kind, "household"))?;
        let required_size = size.ok_or(RequestError::MissingField(kind, "size"));
        if kind == EntryKind::Register {
            return Ok(Self::Register { card, size: required_size? });
        }
        let source = find_card(card).ok_or(RequestError::UnregisteredCard(card))?;
        let new_card = request.new_card.take().ok_or(RequestError::MissingField(kind, "new_card"))?;
        Ok(match kind == EntryKind::SplitHousehold {
            true => Self::Split { source, new_card, size: required_size? },
            false => Self::Merge { source, new_card, size },
        })
    }
}

impl Kind for HouseholdEntry {
    fn get_properties(&self) -> Properties<'_> {
        Properties { rule_version: 4, class: Class::Register, lines: &[], card: self.get_source() }
    }

    fn validate(&self) -> Result<(), EncodeError> {
        match self.get_target() {
            Card::Number(number) if number > MAX_CARD_NUMBER => Err(EncodeError::CardOutOfRange(number)),
            _ if self.get_size() == Some(0) => Err(EncodeError::ZeroSize),
            _ => self.get_source().map_or(Ok(()), check_card),
        }
    }

    fn write_fields(&self, writer: &mut FieldWriter) {
        write_subtag(writer, SUBTAG_HOUSEHOLD);
        let form = match self {
            Self::Register { .. } => FORM_REGISTER,
            Self::Split { .. } => FORM_SPLIT,
            Self::Merge { .. } => FORM_MERGE,
        };
        writer.write_fixed(FORM_BITS, form);
        let card = self.get_target();
        writer.write_flag(matches!(card, Card::Printed(_)));
        match card {
            Card::Number(number) => writer.write_golomb(CARD_ORDER, number),
            Card::Printed(_) => writer.write_text(&card.to_string()),
        }
        writer.write_golomb(SIZE_ORDER, self.get_size().unwrap_or(0).into());
        self.get_source().into_iter().for_each(|source| write_card(writer, source));
    }

    fn into_request(self, _: &Catalog) -> EntryRequest {
        let (source, target) = (self.get_source(), self.get_target());
        EntryRequest {
            household: Some(source.map_or(target, Card::Number)),
            new_card: source.map(|_| target),
            size: self.get_size(),
            ..EntryRequest::new(self.get_kind())
        }
    }

    fn execute(self, executor: &mut Executor, _: Option<String>) -> Result<(), Rejection> {
        executor.execute_household_entry(self)
    }
}

impl Executor<'_> {
    fn execute_household_entry(&mut self, entry: HouseholdEntry) -> Result<(), Rejection> {
        let policy = self.get_registration_policy();
        if !policy.is_enabled {
            return Err(Rejection::RegistrationDisabled);
        }
        if matches!(entry, HouseholdEntry::Register { size, .. } if size > policy.max_size) {
            return Err(Rejection::RegistrationSizeLimit(policy.max_size));
        }
        let (id, change) = self.change_members(entry, self.depot_record.next_sequence)?;
        if self.list_family_changes(change.target, self.get_change_retention_start(), true).len() > MAX_FAMILY_CHANGES {
            return Err(Rejection::TooManyHouseholdChanges(MAX_FAMILY_CHANGES));
        }
        if !self.has_card_quota() {
            return Err(Rejection::CardQuotaExceeded);
        }
        if self.increment_daily_change_count() > policy.daily_count {
            return Err(Rejection::DailyRegistrationLimit(policy.daily_count));
        }
        self.release_card_overdraws(&change);
        self.append_undo_record(&UndoRecord::MemberChange { id, is_undone: false });
        Ok(())
    }

    /// Makes the provisional change of the depot's entry `sequence`, without the limits of the registration policy.
    fn change_members(&mut self, entry: HouseholdEntry, sequence: u64) -> Result<(ChangeId, MemberChange), Rejection> {
        let (source, target, size, is_new_card) = match entry {
            HouseholdEntry::Register { card, size } => (None, self.open_card(card, size)?, size, true),
            HouseholdEntry::Split { source, new_card, size } => {
                let card = self.resolve_card(source)?;
                let member_count = self.get_registered_household(card)?.get_size();
                if size >= member_count {
                    return Err(Rejection::TooFewMembers { card: self.get_card(card), member_count });
                }
                (Some(card), self.open_card(new_card, size)?, size, true)
            }
            HouseholdEntry::Merge { source, new_card, size } => {
                let card = self.resolve_card(source)?;
                let member_count = self.get_registered_household(card)?.get_size();
                let size = size.unwrap_or(member_count);
                if size > member_count {
                    return Err(Rejection::TooFewMembers { card: self.get_card(card), member_count });
                }
                (Some(card), self.join_household(card, new_card, size)?, size, false)
            }
        };
        let (depot, height, date, epoch) = (self.depot, self.height, self.globals.date, self.settings.get_epoch());
        let departure = source.and_then(|card| self.remove_members(card, size, target));
        let change = MemberChange { depot, sequence, height, date, epoch, target, size, is_new_card, departure };
        let id = self.link_change(&change);
        self.transaction.put(id, &ProvisionalChange(change));
        Ok((id, change))
    }

    fn release_card_overdraws(&mut self, change: &MemberChange) {
        if change.is_new_card && self.transaction.get_size::<Overdraws>(change.target) > 0 {
            self.release_overdraws(change.target, None, Date::default());
        }
    }

    /// Makes the reversed `change` again, unless its households no longer allow it or another depot has changed one of them
    /// from `next_id` on. That depot has seen the persons.
    pub(crate) fn restore_change(&mut self, change: &MemberChange, next_id: ChangeId) {
        let mut other_changes = change.iter_households().flat_map(|card| self.iter_changes(card));
        if other_changes.any(|(id, other, _)| {
            id >= next_id && other.depot != change.depot && !other.is_undoing() && !self.is_change_withdrawn(id, &other)
        }) {
            return;
        }
        drop(other_changes);
        let find_card = |first_card| self.find_former_holder(first_card).map_or(first_card, |(card, _)| card);
        let (new_card, size) = (self.get_card(find_card(change.target)), change.size);
        let entry = match change.get_source().map(find_card) {
            None => HouseholdEntry::Register { card: new_card, size },
            Some(source) if change.is_new_card => HouseholdEntry::Split { source, new_card, size },
            Some(source) => HouseholdEntry::Merge { source, new_card, size: Some(size) },
        };
        let submitting_depot = std::mem::replace(&mut self.depot, change.depot);
        // For known cards, it fails before its first write.
        if let Ok((id, new_change)) = self.change_members(entry, change.sequence) {
            self.transaction.put(id, &RestoredChange(change.date, change.epoch));
            self.release_card_overdraws(&new_change);
        }
        self.depot = submitting_depot;
    }

    /// Returns whether the move `change` with `id` has been undone.
    fn is_change_withdrawn(&self, id: ChangeId, change: &MemberChange) -> bool {
        self.iter_changes(change.target).any(|(_, other, _)| other.departure.is_some_and(|it| it.undone_id == Some(id)))
    }

    fn get_registered_household(&self, card: CardNumber) -> Result<Household, Rejection> {
        let household = self.get_active_household(card)?.filter(Household::is_registered);
        household.ok_or_else(|| Rejection::UnregisteredCard(self.get_card(card)))
    }

    /// Registers `size` persons on the unused `card`, and returns that household. What the card has collected stays.
    fn open_card(&mut self, card: Card, size: u8) -> Result<CardNumber, Rejection> {
        // A register index is never deleted, so it keeps its share of the quota.
        if self.find_card_id(card).is_none() {
            self.charge_card_quota();
        }
        let id = self.ensure_card_id(card);
        let household = match self.transaction.get(id) {
            None | Some(CardRecord::Withdrawn { .. }) => Household::create_unregistered(self.depot),
            Some(record) => match self.read_household(record) {
                Some(household @ Household { status: HouseholdStatus::Unregistered { sponsor }, .. }) => {
                    self.release_card_quota(sponsor);
                    household
                }
                _ => return Err(Rejection::CardInUse(card)),
            },
        };
        self.charge_card_quota();
        self.record_reassignment(id);
        self.globals.registered_count += 1;
        let first_card = household.first_card.unwrap_or(id);
        if self.has_version_5_rules()
            && let Some((last_id, ..)) = self.iter_changes(first_card).last()
        {
            self.transaction.put(first_card, &ReopenedCard(last_id + 1));
        }
        if self.has_version_5_rules() {
            self.transaction.delete::<SizeChanges>(first_card);
        }
        let status = HouseholdStatus::Registered { size, home_depot: Some(self.depot), replacement_count: 0 };
        self.put_household(id, Household { status, ..household });
        Ok(first_card)
    }

    /// Adds `size` persons from the household of `source` to that of `card`, and returns the latter.
    fn join_household(&mut self, source: CardNumber, card: Card, size: u8) -> Result<CardNumber, Rejection> {
        let id = self.find_card_id(card).ok_or(Rejection::UnregisteredCard(card))?;
        let household = self.get_registered_household(id)?;
        if id == source {
            return Err(Rejection::SameHousehold(card));
        }
        if let Some(home_depot) = self.find_other_home_depot(&household) {
            return Err(Rejection::MergeAwayFromHome(home_depot));
        }
        let new_size = household.get_size().checked_add(size).ok_or(Rejection::HouseholdTooLarge(card))?;
        Ok(self.resize_household(id, household, new_size))
    }

    /// A set-back of the date starts no new day.
    fn increment_daily_change_count(&mut self) -> u32 {
        let DailyChangeCount { date, count } = self.transaction.get(self.depot).unwrap_or_default();
        let count = if date < self.globals.date { 1 } else { count.saturating_add(1) };
        self.transaction.put(self.depot, &DailyChangeCount { date: self.globals.date, count });
        count
    }

    pub(super) fn reverse_change(&mut self, sequence: u64, id: ChangeId) -> Result<(), Rejection> {
        let ProvisionalChange(change) = self.transaction.get(id).ok_or(Rejection::NotProvisional(sequence))?;
        let (card, household) = self.find_former_holder(change.target).ok_or(Rejection::NotProvisional(sequence))?;
        if self.iter_dependents(id, change).next().is_some() {
            return Err(Rejection::HouseholdChanged(self.get_card(card)));
        }
        // A reversal must not end the officers' suspension.
        if household.get_size() == 0 {
            return Err(Rejection::SuspendedCard(self.get_card(card)));
        }
        // The same persons could otherwise be registered on another card, and collect again.
        let mut allowances =
            (0..).zip(&self.catalog.items).filter_map(|(item, _)| self.get_allowance(&household, item));
        if change.departure.is_none() && allowances.any(|allowance| allowance.used > 0) {
            return Err(Rejection::HouseholdHasCollected(self.get_card(card)));
        }
        self.undo_change(id, &change, false);
        let NextChangeId(next_id) = self.transaction.get(()).unwrap_or_default();
        self.record_reversal(sequence, Some(ReversedChange::Members { change, next_id }));
        Ok(())
    }
}
