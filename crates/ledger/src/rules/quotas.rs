//! The limits on the records that a depot creates and on the households that it affects.

use slotledger_crypto::NodeIndex;

use super::Executor;
use crate::{
    CardNumber, Rejection,
    state::{CardRecord, DepotActivity, FormerActivity, Household, HouseholdStatus, QuotaUsage},
};

/// Any depot may create card records while all depots together have created fewer than this.
const SHARED_CARD_QUOTA: u32 = 250_000;
/// Beyond the shared quota, each depot is still guaranteed an even share of this many.
const GUARANTEED_CARD_QUOTA: u32 = 300_000;
/// The number of cards that garbage collection examines for each entry. An entry creates at most one record.
const COLLECTED_CARDS_PER_ENTRY: usize = 2;

impl Executor<'_> {
    /// Changes `depot`'s quota usage and returns the new value.
    pub(super) fn update_quota_usage(&mut self, depot: NodeIndex, change: impl FnOnce(&mut QuotaUsage)) -> QuotaUsage {
        let mut usage = self.transaction.get(depot).unwrap_or_default();
        change(&mut usage);
        self.transaction.put(depot, &usage);
        usage
    }

    pub fn has_card_quota(&self) -> bool {
        let guaranteed_count = GUARANTEED_CARD_QUOTA / self.committee.node_count() as u32;
        self.globals.quota_card_count < SHARED_CARD_QUOTA
            || self.transaction.get::<QuotaUsage>(self.depot).unwrap_or_default().card_count < guaranteed_count
    }

    pub fn acquire_card_quota(&mut self) -> Result<(), Rejection> {
        if !self.has_card_quota() {
            return Err(Rejection::CardQuotaExceeded);
        }
        self.charge_card_quota();
        Ok(())
    }

    pub fn charge_card_quota(&mut self) {
        self.charge_card_quota_of(self.depot);
    }

    pub(super) fn charge_card_quota_of(&mut self, depot: NodeIndex) {
        self.globals.quota_card_count += 1;
        self.update_quota_usage(depot, |usage| usage.card_count += 1);
    }

    pub fn release_card_quota(&mut self, sponsor: NodeIndex) {
        self.globals.quota_card_count -= 1;
        self.update_quota_usage(sponsor, |usage| usage.card_count -= 1);
    }

    /// Increments one of the depot's counters of the current day or month, and returns its new value.
    pub fn increment_activity(&mut self, select_count: fn(&mut DepotActivity) -> &mut u32) -> u32 {
        let mut activity = self.roll_activity();
        let count = select_count(&mut activity).saturating_add(1);
        *select_count(&mut activity) = count;
        self.transaction.put(self.depot, &activity);
        count
    }

    /// Returns the depot's counters for the ledger's date. The caller must store them.
    pub fn roll_activity(&mut self) -> DepotActivity {
        let date = self.globals.date;
        let select_current = |activity: DepotActivity| {
            if activity.date == date {
                return activity;
            }
            let is_same_month = activity.date.to_month_index() == date.to_month_index();
            let monthly_late_issue_count = if is_same_month { activity.monthly_late_issue_count } else { 0 };
            DepotActivity { date, monthly_late_issue_count, ..DepotActivity::default() }
        };
        let activity: DepotActivity = self.transaction.get(self.depot).unwrap_or_default();
        if !self.has_version_3_rules() || activity.date <= date {
            if self.has_version_3_rules() && activity.date.add_days(1) < date {
                self.transaction.put(self.depot, &FormerActivity(activity));
            }
            return select_current(activity);
        }
        // The date was set back, so what the depot did under the wrong date adds to what it had done before.
        let former = self.transaction.get(self.depot).map(|FormerActivity(former)| former).unwrap_or_default();
        self.transaction.delete::<FormerActivity>(self.depot);
        let has_carried_count = former.date.to_month_index() == activity.date.to_month_index();
        let former = select_current(former);
        DepotActivity {
            date,
            household_count: activity.household_count.saturating_add(former.household_count),
            replacement_count: activity.replacement_count.saturating_add(former.replacement_count),
            monthly_late_issue_count: activity.monthly_late_issue_count.saturating_add(if has_carried_count {
                0
            } else {
                former.monthly_late_issue_count
            }),
        }
    }

    /// Deletes unregistered households whose collections no longer matter, examining a few cards per entry.
    pub fn collect_expired_households(&mut self, entry_count: usize) {
        if entry_count == 0 || self.globals.quota_card_count == 0 {
            return;
        }
        let (parent, cursor) = (self.parent, self.globals.collection_cursor);
        let wrapped_cards = parent.scan::<CardRecord>(0..=cursor).take_while(|(card, _)| *card < cursor);
        let mut cards = parent.scan::<CardRecord>(cursor..=CardNumber::MAX).chain(wrapped_cards);
        for (card, record) in cards.by_ref().take(entry_count * COLLECTED_CARDS_PER_ENTRY) {
            if let Some(household) = self.read_household(record)
                && !household.is_registered()
                && !self.was_recently_registered(card)
            {
                self.delete_if_expired(card, household);
            }
        }
        self.globals.collection_cursor = cards.next().map_or(0, |(card, _)| card);
    }

    /// Deletes `household` of `card` if it is unregistered and its collections no longer matter.
    pub fn delete_if_expired(&mut self, card: CardNumber, household: Household) {
        if let HouseholdStatus::Unregistered { sponsor } = household.status
            && self.is_expired(card, household)
        {
            self.transaction.delete::<CardRecord>(card);
            self.delete_household_history(card);
            self.release_card_quota(sponsor);
        }
    }

    fn is_expired(&self, card: CardNumber, mut household: Household) -> bool {
        if self.has_legacy_rules() {
            let mut allowances = household.usages.iter().filter_map(|usage| self.get_allowance(&household, usage.item));
            return allowances.all(|allowance| allowance.used == 0);
        }
        self.delete_expired_usages(card, &mut household);
        // A replaced card still leads to this record, which must not pass to another household.
        household.usages.is_empty() && household.first_card.is_none()
    }
}
