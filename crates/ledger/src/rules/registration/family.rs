//! Replays the collections and the moves of related households, to derive which household bears each collection.
//!
//! A collection stays in the record of the household that made it, at a position among that household's moves. So a
//! reversal, a late issue, an offline issue, `undo-depots` and a correction of the date reach the persons who have left,
//! without knowing of them.

use std::{collections::BTreeMap, ops::Range};

use crate::{
    CardNumber, Collection, Date, ItemIndex,
    rules::{Allowance, Executor, allowances::clamp_quantity},
    state::{ChangeId, Departure, Household, MemberChange, Overdraw, Usage},
};

/// A change by which persons have passed from one household to another.
pub(in crate::rules) struct Move {
    pub id: ChangeId,
    pub change: MemberChange,
    pub departure: Departure,
}

/// For each usage of a household in the period, its index and the end indexes of the stages by whose end it was collected.
type UsageStages = Vec<(usize, Vec<usize>)>;

/// What one household has collected itself.
pub(in crate::rules) struct Account {
    pub household: Household,
    pub own: Allowance,
    pub overdraws: Vec<Overdraw>,
    usage_stages: UsageStages,
    /// By the end index of each of its stages, the sum of those usages.
    usage_sums: BTreeMap<usize, i128>,
}

/// What persons have brought to one household and taken from it.
#[derive(Clone, Copy, Default)]
pub(super) struct Carried {
    pub quantity_in: u64,
    pub quantity_out: u64,
    /// Of a ration per household, the last collection in `quantity_in`.
    pub shared_collection: Option<Collection>,
}

/// The households that moves connect, with their collections of one item in one period.
pub(in crate::rules) struct Family {
    pub item: ItemIndex,
    pub period: Range<Date>,
    /// By first card.
    pub accounts: BTreeMap<CardNumber, Account>,
    /// In order of execution.
    pub moves: Vec<Move>,
}

/// The interval between two moves of one household, in which its members are constant.
#[derive(Clone, Copy)]
pub(in crate::rules) struct Stage {
    pub first_card: CardNumber,
    /// The index in [`Family::moves`] of the move that ends it, or their number.
    pub end_index: usize,
}

impl Family {
    /// Returns the stages of all households, in the order of their ends.
    pub fn list_stages(&self) -> Vec<Stage> {
        let ends = self.moves.iter().enumerate().flat_map(|(index, it)| it.change.iter_households().zip([index; 2]));
        let ends = ends.chain(self.accounts.keys().map(|&card| (card, self.moves.len())));
        let stages = ends.map(|(first_card, end_index)| Stage { first_card, end_index });
        stages.filter(|stage| self.accounts.contains_key(&stage.first_card)).collect()
    }

    /// Returns the household's stage before `stage`.
    pub fn find_previous_stage(&self, stage: Stage) -> Option<Stage> {
        let has_household = |it: &Move| it.change.iter_households().any(|card| card == stage.first_card);
        Some(Stage { end_index: self.moves[..stage.end_index].iter().rposition(has_household)?, ..stage })
    }

    /// Returns the numbers that follow the move which starts `stage`, up to that of the move which ends it.
    pub fn get_change_ids(&self, stage: Stage) -> std::ops::RangeInclusive<ChangeId> {
        let first_id = self.find_previous_stage(stage).map_or(0, |previous| self.moves[previous.end_index].id + 1);
        first_id..=self.moves.get(stage.end_index).map_or(ChangeId::MAX, |it| it.id)
    }

    /// Returns the size that the target of the move with `index` had before it, if a later move undoes that one.
    fn find_size_before_undone_arrival(&self, index: usize) -> Option<i64> {
        let Move { id, change: MemberChange { target, .. }, .. } = self.moves[index];
        let last_index = self.moves.iter().rposition(|it| it.departure.undone_id == Some(id))?;
        let departures = self.moves[index..=last_index].iter().map(|it| {
            i64::from(it.change.size)
                * (i64::from(it.departure.source == target) - i64::from(it.change.target == target))
        });
        Some((i64::from(self.moves[last_index].departure.remaining_size) + departures.sum::<i64>()).max(0))
    }

    /// Iterates over the household's usages in the period up to the end of `stage`, with their indexes.
    pub(super) fn iter_preceding_usages(&self, stage: Stage) -> impl Iterator<Item = (usize, &Usage)> {
        self.accounts.get(&stage.first_card).into_iter().flat_map(move |account| {
            let usages = account.usage_stages.iter().filter(move |(_, it)| it.binary_search(&stage.end_index).is_ok());
            usages.map(|&(index, _)| (index, &account.household.usages[index]))
        })
    }

    pub fn get_last_stage(&self, first_card: CardNumber) -> Stage {
        Stage { first_card, end_index: self.moves.len() }
    }
}

impl Executor<'_> {
    /// Returns the family of `household`, which replaces the stored one with `first_card`, in the period of `date`. It is
    /// `None` if `item` has no limit.
    pub(in crate::rules) fn load_family(
        &self,
        (first_card, household): (CardNumber, &Household),
        item: ItemIndex,
        date: Date,
        end_date: Date,
    ) -> Option<Family> {
        let mut family = self.load_accounts((first_card, household), item, date, end_date)?;
        if self.has_version_5_rules() && family.accounts.values().any(|account| account.own.has_redated_usage) {
            self.assign_advances((first_card, household), &mut family);
        }
        Some(family)
    }

    /// As [`Self::load_family`], but with the advances that each household's own collections imply.
    pub(super) fn load_accounts(
        &self,
        (first_card, household): (CardNumber, &Household),
        item: ItemIndex,
        date: Date,
        end_date: Date,
    ) -> Option<Family> {
        let period = self.get_period(item, date)?;
        let start_date = self.find_offline_change_start(item).map_or(period.start, |date| date.min(period.start));
        let changes = self.list_family_changes(first_card, start_date, false).into_iter();
        let changes = changes.filter(|(_, change)| self.get_change_date(change) < end_date);
        let moves =
            Vec::from_iter(changes.filter_map(|(id, change)| Some(Move { id, change, departure: change.departure? })));
        let mut accounts = BTreeMap::new();
        for card in moves.iter().flat_map(|it| it.change.iter_households()).chain([first_card]) {
            let find_stored = || self.find_former_holder(card).map(|(_, household)| household);
            if !accounts.contains_key(&card)
                && let Some(household) = (card == first_card).then(|| household.clone()).or_else(find_stored)
            {
                let own = self.get_own_allowance(&household, item, date, end_date)?;
                let overdraws = self.list_overdraws(&household, item);
                let (usage_stages, usage_sums) =
                    self.order_usages((card, &household), &moves, item, period.start..end_date);
                accounts.insert(card, Account { household, own, overdraws, usage_stages, usage_sums });
            }
        }
        Some(Family { item, period, accounts, moves })
    }

    /// Returns the fields of an [`Account`] that order the household's usages of `item` within `dates` against `moves`.
    fn order_usages(
        &self,
        (first_card, household): (CardNumber, &Household),
        moves: &[Move],
        item: ItemIndex,
        dates: Range<Date>,
    ) -> (UsageStages, BTreeMap<usize, i128>) {
        let is_own = |&index: &usize| moves[index].change.iter_households().any(|card| card == first_card);
        let end_indexes = Vec::from_iter((0..moves.len()).filter(is_own).chain([moves.len()]));
        let (mut usage_stages, mut sums) = (Vec::new(), vec![0; moves.len() + 1]);
        for (usage_index, usage) in household.usages.iter().enumerate() {
            if usage.item == item && dates.contains(&self.settings.correct_date(usage)) {
                let precedes_end = |&index: &usize| {
                    moves.get(index).is_none_or(|end| self.precedes_change(first_card, usage, (end.id, &end.change)))
                };
                let indexes = Vec::from_iter(end_indexes.iter().copied().filter(precedes_end));
                indexes.iter().for_each(|&index| sums[index] += i128::from(usage.quantity));
                usage_stages.push((usage_index, indexes));
            }
        }
        (usage_stages, end_indexes.into_iter().map(|index| (index, sums[index])).collect())
    }

    /// Returns what counts against the members of the household at the end of `stage`. It is negative only between the
    /// refund of a collection and that of its overdraw.
    pub(in crate::rules) fn compute_used(&self, family: &Family, stage: Stage) -> i128 {
        let carried = self.replay_moves(family, stage.end_index).remove(&stage.first_card).unwrap_or_default();
        self.add_own_charges(family, stage, carried)
    }

    /// Returns what the household has been charged itself during `stage`.
    pub(in crate::rules) fn sum_stage_charges(&self, family: &Family, stage: Stage) -> i128 {
        let sum_charges = |stage| self.add_own_charges(family, stage, Carried::default());
        sum_charges(stage) - family.find_previous_stage(stage).map_or(0, sum_charges)
    }

    /// Returns by first card what the first `move_count` moves of `family` have carried.
    pub(super) fn replay_moves(&self, family: &Family, move_count: usize) -> BTreeMap<CardNumber, Carried> {
        if self.is_limit_per_household(family.item) {
            return self.share_collections(family, move_count);
        }
        let share = self.catalog.get_item(family.item).and_then(|item| item.household_limit).unwrap_or(0);
        let (mut totals, mut quantities) = (BTreeMap::<_, Carried>::new(), BTreeMap::<ChangeId, u64>::new());
        let mut excesses = BTreeMap::<ChangeId, u64>::new();
        for (end_index, Move { id, change, departure }) in family.moves[..move_count].iter().enumerate() {
            let source = totals.entry(departure.source).or_default();
            let stage = Stage { first_card: departure.source, end_index };
            let used = clamp_quantity(self.add_own_charges(family, stage, *source));
            let quantity = match departure.undone_id {
                // Persons take their even share, rounded up.
                None => {
                    let old_size = u128::from(change.size) + u128::from(departure.remaining_size);
                    (u128::from(used) * u128::from(change.size)).div_ceil(old_size) as u64
                }
                // Persons who go back take what they had brought, or more if those who stay could not bear the rest.
                Some(undone_id) => {
                    let brought_quantity = quantities.get(&undone_id).copied().unwrap_or(0);
                    let excess = excesses.get(&undone_id).filter(|_| departure.remaining_size > 0);
                    let kept_quantity =
                        (share * u64::from(departure.remaining_size)).saturating_add(*excess.unwrap_or(&0));
                    brought_quantity.min(used).max(used.saturating_sub(kept_quantity))
                }
            };
            source.quantity_out = source.quantity_out.saturating_add(quantity);
            let target = totals.entry(change.target).or_default();
            // An excess that a household has before an arrival stays with it if that is undone.
            if self.has_version_5_rules()
                && let Some(size) = family.find_size_before_undone_arrival(end_index)
            {
                let used = self.add_own_charges(family, Stage { first_card: change.target, end_index }, *target);
                excesses.insert(*id, clamp_quantity(used - i128::from(share) * i128::from(size)));
            }
            target.quantity_in = target.quantity_in.saturating_add(quantity);
            quantities.insert(*id, quantity);
        }
        totals
    }

    /// Returns the balance of `carried` plus the household's own charges up to the end of `stage`.
    pub(super) fn add_own_charges(&self, family: &Family, stage: Stage, carried: Carried) -> i128 {
        let Some(account) = family.accounts.get(&stage.first_card) else { return 0 };
        let end = family.moves.get(stage.end_index);
        let overdraws = account.overdraws.iter().filter(|it| end.is_none_or(|end| it.first_change_id <= end.id));
        let is_in_period = end.is_none_or(|end| self.get_latest_date(&end.change) >= family.period.start);
        account.usage_sums[&stage.end_index]
            + overdraws.map(|overdraw| overdraw.get_charge(&family.period)).sum::<i128>()
            + i128::from(if is_in_period { account.own.advance } else { 0 })
            + (i128::from(carried.quantity_in) - i128::from(carried.quantity_out))
    }
}
