//! What a household has collected, and what it may still collect.

use std::{collections::BTreeMap, ops::Range};

use super::{Executor, compaction::MAX_USAGE_COUNT};
use crate::{
    CardNumber, Collection, Date, ItemIndex,
    state::{Charge, Household, IssuedLine, Usage, sum_quantities},
};

/// Collections are kept at least this long, so that a longer ration period can count them.
const RETENTION_DAYS: u16 = 31;
/// A period's collections are kept this long after its end, in case officers set the date back into it.
pub(super) const CORRECTION_DAYS: u16 = 14;

/// A household's entitlement to one limited item in the current period.
pub(crate) struct Allowance {
    pub limit: u64,
    pub used: u64,
    /// The part of `used` that the household has collected in the previous period, under a wrong date.
    pub advance: u64,
    /// Whether the previous period has a collection under a wrong date.
    pub has_redated_usage: bool,
    pub period: Range<Date>,
    pub last_collection: Option<Collection>,
}

impl Allowance {
    pub fn get_remaining(&self) -> u64 {
        self.limit.saturating_sub(self.used)
    }
}

impl Executor<'_> {
    /// Returns `None` if `item` has no household limit.
    pub fn get_allowance(&self, household: &Household, item: ItemIndex) -> Option<Allowance> {
        self.get_allowance_on(household, item, self.globals.date)
    }

    /// Returns the allowance in the period of `date`, against which all later collections count too.
    pub fn get_allowance_on(&self, household: &Household, item: ItemIndex, date: Date) -> Option<Allowance> {
        Some(self.carry_over(household, item, self.get_own_allowance(household, item, date, Date::MAX)?))
    }

    /// As [`Executor::get_allowance_on`], but as if no persons had left or joined `household`. It ignores the
    /// collections from `end_date` on.
    pub(super) fn get_own_allowance(
        &self,
        household: &Household,
        item: ItemIndex,
        date: Date,
        end_date: Date,
    ) -> Option<Allowance> {
        let limit = self.catalog.get_item(item)?.get_limit(household.get_size().into())?;
        let period = self.get_period(item, date)?;
        if self.has_legacy_rules() {
            return Some(Allowance::compute_legacy(household, item, limit, period));
        }
        let previous_start = self.get_period(item, period.start.subtract_days(1))?.start;
        let (mut used, mut previously_used, mut redated) = (0_u64, 0_u64, 0_u64);
        let mut last_collection: Option<Collection> = None;
        for usage in household.usages.iter().filter(|usage| usage.item == item && usage.quantity > 0) {
            let date = self.settings.correct_date(usage);
            if date >= end_date {
                continue;
            } else if date >= period.start {
                used = used.saturating_add(usage.quantity);
            } else if date >= previous_start {
                previously_used = previously_used.saturating_add(usage.quantity);
                if usage.collection.date >= period.start || usage.collection.date < previous_start {
                    redated = redated.saturating_add(usage.quantity);
                }
            }
            if last_collection.is_none_or(|last| last.date <= date) {
                last_collection = Some(Collection { date, ..usage.collection });
            }
        }
        // A second ration that a wrong date allowed in the previous period was an advance on this one.
        let previous_limit = match redated > 0 && self.has_version_3_rules() {
            true => self.get_previous_limit(household, item, previous_start..period.start).unwrap_or(u64::MAX),
            false => limit,
        };
        let overdraws = self.list_overdraws(household, item);
        let sum_overdraws = |period: &Range<Date>| overdraws.iter().map(|it| it.get_charge(period)).sum::<i128>();
        if self.has_version_5_rules() {
            let deferred_quantity = sum_overdraws(&(previous_start..period.start)).min(0);
            previously_used = clamp_quantity(i128::from(previously_used) + deferred_quantity);
        }
        let advance = redated.min(previously_used.saturating_sub(previous_limit));
        used = used.saturating_add(advance);
        let last_collection = last_collection.filter(|_| used > 0);
        let used = clamp_quantity(sum_overdraws(&period) + i128::from(used));
        Some(Allowance { limit, used, advance, has_redated_usage: redated > 0, period, last_collection })
    }

    /// Returns the household's limit in `previous_period`. Its size then is unknown, but the limit was at least what it
    /// collected under any one date.
    fn get_previous_limit(&self, household: &Household, item: ItemIndex, previous_period: Range<Date>) -> Option<u64> {
        let mut former_item = self.catalog.get_item(item)?.clone();
        if let Some(former_limit) = self.find_former_limit(item, previous_period.end) {
            former_item.household_limit = former_limit.household_limit;
        }
        let mut sums = BTreeMap::<_, u64>::new();
        for usage in household.usages.iter().filter(|usage| usage.item == item) {
            if previous_period.contains(&self.settings.correct_date(usage)) {
                let start = self.get_period(item, usage.collection.date)?.start;
                let sum = sums.entry((start != previous_period.start).then_some((start, usage.epoch))).or_default();
                *sum = sum.saturating_add(usage.quantity);
            }
        }
        Some(sums.into_values().fold(former_item.get_limit(household.get_size().into())?, u64::max))
    }

    pub fn get_period(&self, item: ItemIndex, date: Date) -> Option<Range<Date>> {
        self.catalog.get_item(item)?.get_period(self.globals.start_date, date)
    }

    /// Returns the date from which collections of `item` are kept.
    pub(super) fn get_retention_start(&self, item: ItemIndex) -> Date {
        let date = self.settings.retention_date;
        let period = self.get_period(item, date.subtract_days(CORRECTION_DAYS));
        let start = period.map_or(date, |period| period.start).min(date.subtract_days(RETENTION_DAYS));
        let former_retention = self.get_item_history(item).former_retention.filter(|range| date < range.end);
        former_retention.map_or(start, |range| range.start.min(start))
    }

    pub(super) fn delete_expired_usages(&self, card: CardNumber, household: &mut Household) {
        let is_recent = |usage: &Usage, date: Date| {
            date.add_days(RETENTION_DAYS) >= self.settings.retention_date
                || date >= self.get_retention_start(usage.item)
        };
        let has_old_usage = household.usages.iter().any(|usage| !is_recent(usage, usage.collection.date));
        let absence_dates = if has_old_usage { self.list_absence_dates(card, household) } else { Vec::new() };
        let usages = &mut household.usages;
        let has_corrected_usage = usages.iter().any(|usage| self.settings.correct_date(usage) != usage.collection.date);
        usages.retain(|usage| {
            let date = self.settings.correct_date(usage);
            // The recorded date counts too, because a correction can be undone. A period with a corrected collection
            // may have an excess, which counts in the following period.
            is_recent(usage, date.max(usage.collection.date))
                || self.is_period_awaited(usage.item, date, &absence_dates)
                || has_corrected_usage
                    && self.get_period(usage.item, date).is_some_and(|period| is_recent(usage, period.end))
        });
    }

    /// Records that the depot handed `quantity` of `item` to `household`, now or on `late_date`. See
    /// [`Usage::position`].
    pub(super) fn add_usage(
        &self,
        household: &mut Household,
        item: ItemIndex,
        quantity: u64,
        late_date: Option<Date>,
        position: Option<u32>,
    ) -> Charge {
        let date = late_date.unwrap_or(self.globals.date);
        let (collection, epoch) = (Collection { depot: self.depot, date }, self.settings.get_epoch());
        let delay_days = self.globals.date.count_days_since(date);
        let is_same_collection =
            |usage: &Usage| (usage.item, usage.collection, usage.epoch) == (item, collection, epoch);
        let new_usage = Usage { item, quantity, collection, delay_days, epoch, ordinal: None, position };
        // An ordinal tells whether a collection precedes a move on the same day, as a late issue does.
        let first_ordinal = self.get_first_ordinal(household).filter(|_| delay_days == 0);
        if first_ordinal.is_some() && late_date.is_some() {
            match household.usages.iter_mut().find(|usage| is_same_collection(usage) && usage.ordinal == Some(0)) {
                Some(usage) => usage.quantity = usage.quantity.saturating_add(quantity),
                None => household.usages.push(Usage { ordinal: Some(0), ..new_usage }),
            }
            return Charge::Usage { epoch, ordinal: 0 };
        }
        let first_ordinal = u32::from(first_ordinal.unwrap_or(0));
        // Depots that take turns must not grow a full record without bound.
        if self.has_version_3_rules()
            && household.usages.len() >= MAX_USAGE_COUNT
            && let Some(index) = household.usages.iter().rposition(|usage| {
                is_same_collection(usage)
                    && (usage.delay_days, usage.position) == (delay_days, position)
                    && usage.ordinal.unwrap_or(0) >= first_ordinal
            })
        {
            household.usages[index..].rotate_left(1);
        }
        if let Some(usage) = household.usages.iter_mut().rfind(|usage| usage.item == item)
            && is_same_collection(usage)
            && usage.quantity > 0
            && (usage.delay_days, usage.position) == (delay_days, position)
            && usage.get_span_days() == 0
            && !usage.is_mixed_sum()
            && let Some(ordinal) = usage.ordinal
            && ordinal >= first_ordinal
        {
            usage.quantity = usage.quantity.saturating_add(quantity);
            return Charge::Usage { epoch, ordinal };
        }
        let usages = household.usages.iter().filter(|usage| usage.covers_collection(&new_usage));
        let ordinals = usages.filter_map(Usage::get_last_ordinal);
        let ordinal = u32::from(if self.has_version_3_rules() {
            // The upper byte keeps collections of one date apart by their booking date, also after they are merged.
            let [delay_byte, _] = delay_days.to_le_bytes();
            let serials = ordinals.map(u16::to_be_bytes).filter(|&[other_byte, _]| other_byte == delay_byte);
            u16::from_be_bytes([
                delay_byte,
                serials.map(|[_, serial]| serial.saturating_add(1)).max().unwrap_or(0).min(0xfe),
            ])
        } else {
            ordinals.max().map_or(0, |last| last.saturating_add(1))
        })
        .max(first_ordinal);
        household.usages.push(Usage { ordinal: Some(ordinal), ..new_usage });
        Charge::Usage { epoch, ordinal }
    }

    /// Returns the allowance that the depot's `line` of `date` used.
    pub fn refund_line(&self, household: &mut Household, line: &IssuedLine, date: Date) {
        if !matches!(line.charge, Charge::Usage { .. }) {
            return self.refund_legacy_line(household, line, date);
        }
        let mut quantity = sum_quantities(&line.parcels);
        // A usage that officers cleared stays, with quantity 0, so that no other one is refunded instead.
        while let Some(index) = self.find_charged_usage(household, line, date)
            && let usage @ Usage { quantity: 1.., .. } = &mut household.usages[index]
        {
            (usage.quantity, quantity) =
                (usage.quantity.saturating_sub(quantity), quantity.saturating_sub(usage.quantity));
            // The dates of two sums may overlap, so the line may be in the other.
            let may_continue = self.has_version_3_rules() && usage.is_mixed_sum() && quantity > 0;
            if usage.quantity == 0 {
                household.usages.remove(index);
            }
            if !may_continue {
                break;
            }
        }
    }

    /// Returns whether the depot's `line` of `date` counts in a sum over several depots.
    pub(super) fn is_in_mixed_sum(&self, household: &Household, line: &IssuedLine, date: Date) -> bool {
        matches!(line.charge, Charge::FirstInPeriod | Charge::After(_))
            || self
                .find_charged_usage(household, line, date)
                .is_some_and(|index| household.usages[index].is_mixed_sum())
    }

    /// Returns the index of the usage that has the depot's `line` of `date`: its own, or else a sum.
    fn find_charged_usage(&self, household: &Household, line: &IssuedLine, date: Date) -> Option<usize> {
        let Charge::Usage { epoch, ordinal } = line.charge else { return None };
        let collection = Collection { depot: self.depot, date };
        let charged = Usage { item: line.item, collection, epoch, ordinal: Some(ordinal), ..Usage::default() };
        let usages = &household.usages;
        let find_depot_sum = || {
            let ordinals = ordinal as u16..=ordinal as u16 | 0xff;
            let sums = usages.iter().enumerate().filter(|(_, usage)| {
                usage.get_span_days() > 0
                    && usage.covers_collection(&charged)
                    && usage.get_last_ordinal().is_some_and(|last| ordinals.contains(&last))
            });
            sums.min_by_key(|(_, usage)| usage.get_last_ordinal())
        };
        let own_index =
            usages.iter().position(|usage| usage.ordinal == charged.ordinal && usage.covers_collection(&charged));
        own_index
            .or_else(|| Some(find_depot_sum()?.0))
            .or_else(|| {
                usages.iter().position(|usage| {
                    usage.ordinal.is_some() && usage.is_mixed_sum() && usage.covers_collection(&charged)
                })
            })
            .or_else(|| usages.iter().position(|usage| usage.ordinal.is_none() && self.is_same_period(usage, &charged)))
    }

    /// Returns whether a collection of `household` under a wrong date may count against its allowance of `item`, although
    /// `own_allowance` does not show that.
    pub(super) fn may_bear_advance(&self, household: &Household, item: ItemIndex, own_allowance: &Allowance) -> bool {
        self.has_version_5_rules()
            && own_allowance.has_redated_usage
            && self.get_allowance(household, item).is_some_and(|allowance| allowance.used > 0)
    }

    /// Clears what counts against the current allowance of `item`.
    pub(super) fn clear_usage(&self, household: &mut Household, item: ItemIndex, period_start: Date) {
        let clear_usages = |household: &mut Household, is_cleared: &dyn Fn(&Usage, Date) -> bool| {
            let usages = household.usages.iter_mut().filter(|usage| usage.item == item);
            usages
                .filter(|usage| is_cleared(usage, self.settings.correct_date(usage)))
                .for_each(|usage| usage.quantity = 0);
        };
        clear_usages(household, &|_, date| date >= period_start);
        // What still counts is an advance, which stems from collections under a wrong date.
        if !self.has_version_3_rules()
            || self
                .get_own_allowance(household, item, self.globals.date, Date::MAX)
                .is_some_and(|allowance| allowance.used > 0 || self.may_bear_advance(household, item, &allowance))
        {
            clear_usages(household, &|usage, date| date != usage.collection.date);
        }
    }
}

pub(super) fn clamp_quantity(quantity: i128) -> u64 {
    quantity.clamp(0, u64::MAX.into()) as u64
}
