//! Registration at the depot: supervisors register, split and merge households, and officers review that.

mod carry_over;
mod changes;
mod entry;
mod family;
mod review;
mod shared_collections;
mod sizes;

use serde::{Deserialize, Serialize};

pub(super) use self::family::{Family, Stage, clamp_quantity};
pub use self::{entry::HouseholdEntry, review::ChangeReference};
use super::Executor;
use crate::{
    Card, CardNumber, Rejection,
    state::{
        CardRecord, DailyChangeCount, Household, HouseholdStatus, MemberChange, MergedHousehold, ProvisionalChange,
        UndoRecord,
    },
};

/// The most changes among connected households that are provisional or recent. It bounds the time of an issue.
const MAX_FAMILY_CHANGES: usize = 32;

/// What officers let each depot do to the register.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RegistrationPolicy {
    /// Whether supervisors may register, split and merge households.
    pub is_enabled: bool,
    /// The most such entries of one depot in a day.
    pub daily_count: u32,
    /// The most persons in one `register` entry.
    pub max_size: u8,
}

impl Default for RegistrationPolicy {
    fn default() -> Self {
        Self { is_enabled: false, daily_count: 100, max_size: 15 }
    }
}

impl Executor<'_> {
    pub(super) fn execute_household_entry(&mut self, entry: HouseholdEntry) -> Result<(), Rejection> {
        let policy = self.get_registration_policy();
        if !policy.is_enabled {
            return Err(Rejection::RegistrationDisabled);
        }
        let (source, target, size, is_new_card) = match entry {
            HouseholdEntry::Register { size, .. } if size > policy.max_size => {
                return Err(Rejection::RegistrationSizeLimit(policy.max_size));
            }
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
        let (depot, date, epoch) = (self.depot, self.globals.date, self.settings.get_epoch());
        let departure = source.and_then(|card| self.remove_members(card, size, target));
        let (sequence, height) = (self.depot_record.next_sequence, self.height);
        let change = MemberChange { depot, sequence, height, date, epoch, target, size, is_new_card, departure };
        let id = self.link_change(&change);
        self.transaction.put(id, &ProvisionalChange(change));
        if self.list_family_changes(target, self.get_change_retention_start(), true).len() > MAX_FAMILY_CHANGES {
            return Err(Rejection::TooManyHouseholdChanges(MAX_FAMILY_CHANGES));
        }
        if !self.has_card_quota() {
            return Err(Rejection::CardQuotaExceeded);
        }
        if self.increment_daily_change_count() > policy.daily_count {
            return Err(Rejection::DailyRegistrationLimit(policy.daily_count));
        }
        self.append_undo_record(&UndoRecord::MemberChange { id, is_undone: false });
        Ok(())
    }

    pub fn get_registration_policy(&self) -> RegistrationPolicy {
        self.transaction.get(()).unwrap_or_default()
    }

    /// Returns the present card of the household that all members of `household` have joined.
    pub fn find_merge_target(&self, household: &Household) -> Option<Card> {
        let MergedHousehold { target } =
            self.transaction.get(household.first_card.filter(|_| household.get_size() == 0)?)?;
        self.find_former_holder(target).map(|(card, _)| self.get_card(card))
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
}
