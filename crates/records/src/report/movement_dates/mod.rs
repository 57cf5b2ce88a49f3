//! The date on which each movement physically happened.
//!
//! | Movement | Date |
//! |---|---|
//! | Its entry has `occurred_on`, `issued_on` or `counted_on` | That date |
//! | It reverses an entry | That entry's date, or that of a later count that saw the goods before they went back |
//! | It has no date, and the last count already reflects it | That count's date |
//! | It has no date, and a count that was booked later includes it | At most that count's `counted_on` |
//! | It is a transfer, even with a date | At most the date on which its first goods arrived or came back |
//! | It is the departure of stock that officers move | The date of its arrival |
//! | Any other | The day of its booking |
//!
//! The `count_adjustment` that offsets a reclassified movement has the date of the first count after that movement.

mod bounds;

use std::{
    collections::HashMap,
    io::{Read, Seek},
    ops::Range,
};

use rustc_hash::{FxHashMap, FxHashSet};
use slotledger_crypto::NodeIndex;
use slotledger_ledger::{Date, EncodedEntry, Entry, EntryTime, ItemIndex, LotCode, Movement, MovementKind};

use self::bounds::{MovementKey, get_movement_key, list_arrival_bounds, list_count_bounds};
use super::{
    period::{Month, list_corrected_dates},
    scan::{CommittedEntry, EntryKey, Scanner, may_have_event},
};
use crate::archive::ArchiveError;

/// The position of a movement in the physical order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct MovementTime {
    pub date: Date,
    /// The movement's own entry, or the count that has already reflected it.
    entry_time: EntryTime,
    /// Negative before that entry, and positive after it.
    offset: i8,
}

impl MovementTime {
    /// Returns the time of a movement that directly precedes this one.
    pub fn get_predecessor(self) -> Self {
        Self { offset: self.offset.saturating_sub(1), ..self }
    }
}

/// A count of one item and lot.
pub(super) struct Count {
    pub sequence: u64,
    time: MovementTime,
    reversal_time: Option<EntryTime>,
    entry: EncodedEntry,
}

/// An entry that was reversed.
struct Target {
    /// By its stated date, or else by its booking.
    time: MovementTime,
    has_stated_date: bool,
    /// The goods that an earlier count had already reflected.
    reclassified_goods: Vec<(ItemIndex, Option<LotCode>)>,
    /// For each of those, whether they moved after the counts of their date.
    post_count_flags: Vec<bool>,
}

impl Target {
    fn is_reclassified(&self, movement: &Movement) -> bool {
        self.find_reclassification_index(movement).is_some()
    }

    fn find_reclassification_index(&self, movement: &Movement) -> Option<usize> {
        self.reclassified_goods.iter().position(|(item, lot)| (*item, lot) == (movement.item, &movement.lot))
    }
}

/// Dates the movements of some segments.
pub(super) struct MovementDates {
    first_month: Month,
    /// For each segment, its last height and its corrected date.
    booking_dates: Vec<(u64, Date)>,
    /// The targets of reversals.
    targets: HashMap<EntryKey, Target>,
    /// By depot, item and lot, the counts in ledger order. It has only the items whose movements depend on a count.
    counts: FxHashMap<(NodeIndex, ItemIndex, Option<LotCode>), Vec<Count>>,
    /// In order, the entries that the nodes of those depots have generated, if a count's cut-off depends on them.
    generated_keys: Vec<EntryKey>,
    /// The latest time at which a movement can have happened, by the dates of later entries.
    bounds: FxHashMap<MovementKey, MovementTime>,
}

/// Returns whether `movement` of `entry` corrects the difference of an earlier count, which has already reflected the entry.
pub(super) fn is_reclassification(entry: &CommittedEntry, movement: &Movement) -> bool {
    movement.kind == MovementKind::CountAdjustment && !movement.is_reversal && !matches!(entry.entry, Entry::Count(_))
}

/// A sender's return undoes a transfer, so the reversal of that return looks like a transfer.
pub(super) fn may_be_reversal(movement: &Movement) -> bool {
    movement.is_reversal || movement.kind == MovementKind::TransferOut
}

/// Returns whether `count` includes the earlier entry with this key. `generated_keys` are sorted.
fn is_included(count: &EncodedEntry, (depot, sequence): EntryKey, generated_keys: &[EntryKey]) -> bool {
    let count_generated_before = |sequence| generated_keys.partition_point(|&key| key < (depot, sequence)) as u64;
    count.includes_entry(sequence, |range| count_generated_before(range.end) - count_generated_before(range.start))
}

impl MovementDates {
    /// Reads what it needs to date the movements in `segment_indexes` that pass `is_relevant`.
    pub fn read(
        scanner: &Scanner<impl Read + Seek>,
        segment_indexes: Range<usize>,
        is_relevant: impl Fn(&Movement) -> bool + Sync,
    ) -> Result<Self, ArchiveError> {
        let is_dependent =
            |it: &Movement| is_relevant(it) && (may_be_reversal(it) || it.kind == MovementKind::CountAdjustment);
        let dependents = scanner.collect(
            segment_indexes.clone(),
            Some(&|_, movements| movements.iter().any(is_dependent)),
            |entry, dependents| {
                // Both halves of a stock move depend on the receiver's count.
                let is_move = matches!(entry.entry, Entry::Admin(_)) && entry.movements.iter().any(is_dependent);
                for movement in entry.movements.iter().filter(|movement| is_move || is_dependent(movement)) {
                    if is_reclassification(entry, movement) || entry.get_target_key().is_some() {
                        dependents.push(((movement.depot, movement.item), entry.get_target_key()));
                    }
                }
            },
        )?;
        let last_heights = scanner.archive.segments().iter().map(|segment| segment.get_last_height());
        let mut dates = Self {
            first_month: scanner.archive.genesis().parameters().start_date.into(),
            booking_dates: last_heights.zip(list_corrected_dates(scanner.archive)?).collect(),
            targets: HashMap::new(),
            counts: FxHashMap::default(),
            generated_keys: Vec::new(),
            bounds: FxHashMap::default(),
        };
        dates.targets =
            scanner.find_entries(dependents.iter().filter_map(|it| it.1), |entry| dates.create_target(entry))?;
        let items = FxHashSet::from_iter(dependents.iter().map(|it| it.0));
        if !items.is_empty() {
            dates.read_counts(scanner, segment_indexes.end, &items)?;
        }
        // A count can date an arrival, which then dates its dispatch.
        dates.add_bounds(list_count_bounds(scanner, &dates, segment_indexes.clone(), &is_relevant)?);
        dates.add_bounds(list_arrival_bounds(scanner, &dates, segment_indexes, &is_relevant)?);
        Ok(dates)
    }

    fn create_target(&self, entry: &CommittedEntry) -> Target {
        Target {
            time: self.get_stated_time(entry),
            has_stated_date: entry.get_stated_date().is_some(),
            reclassified_goods: (entry.movements.iter().filter(|it| is_reclassification(entry, it)))
                .map(|it| (it.item, it.lot.clone()))
                .collect(),
            post_count_flags: entry.to_encoded().get_post_count_flags(),
        }
    }

    fn add_bounds(&mut self, bounds: Vec<(MovementKey, MovementTime)>) {
        for (key, time) in bounds {
            self.bounds.entry(key).and_modify(|bound| *bound = time.min(*bound)).or_insert(time);
        }
    }

    /// Returns the bound of `movement` if `entry` has a later date than that bound. A reversal has the bound of its target.
    fn find_bound(&self, entry: &CommittedEntry, movement: &Movement) -> Option<MovementTime> {
        let (key, time) = (get_movement_key(entry, movement), self.get_stated_time(entry));
        let bound = match self.find_target(entry) {
            None => self.bounds.get(&key).copied(),
            Some(target) if target.has_stated_date => None,
            Some(target) => {
                let mut counts = self.iter_counts(entry, movement).filter(|_| target.is_reclassified(movement));
                let count = counts.rfind(|count| count.time.entry_time < target.time.entry_time);
                let bound = self.bounds.get(&(target.time.entry_time, key.1, key.2));
                bound
                    .into_iter()
                    .chain(count.map(|count| &count.time))
                    .min()
                    .map(|it| MovementTime { date: it.date, ..time })
            }
        };
        bound.filter(|bound| bound.date < time.date)
    }

    fn find_target(&self, entry: &CommittedEntry) -> Option<&Target> {
        self.targets.get(&entry.get_target_key()?)
    }

    /// Returns the corrected date of the segment with `index`.
    pub fn get_segment_date(&self, index: usize) -> Date {
        self.booking_dates[index].1
    }

    fn read_counts(
        &mut self,
        scanner: &Scanner<impl Read + Seek>,
        end_index: usize,
        items: &FxHashSet<(NodeIndex, ItemIndex)>,
    ) -> Result<(), ArchiveError> {
        let is_count = |it: &Movement| it.kind == MovementKind::CountAdjustment && items.contains(&(it.depot, it.item));
        // The reversal of a count that found no difference has no movement.
        let may_concern_count = |applied_flags: &[bool], movements: &[Movement]| {
            movements.iter().any(is_count) || may_have_event(applied_flags, movements)
        };
        let records = scanner.collect(0..end_index, Some(&may_concern_count), |entry, records| {
            if let Some(target_key) = entry.get_target_key() {
                records.push((target_key, self.get_booking_time(entry), None));
            } else if matches!(entry.entry, Entry::Count(_)) {
                records.extend(entry.movements.iter().find(|it| is_count(it)).map(|it| {
                    let goods = (it.depot, it.item, it.lot.clone());
                    (
                        (entry.depot, (entry.get_sequence)()),
                        self.get_stated_time(entry),
                        Some((goods, entry.to_encoded())),
                    )
                }));
            }
        })?;
        let depots = FxHashSet::from_iter(items.iter().map(|(depot, _)| *depot));
        // Only a count that was prepared behind pending entries numbers them without the generated ones.
        if records.iter().filter_map(|record| record.2.as_ref()).any(|(_, count)| count.has_pending_cut_off()) {
            self.generated_keys = scanner.collect(0..end_index, Some(&may_have_event), |entry, keys| {
                if depots.contains(&entry.depot) && entry.is_generated() {
                    keys.push((entry.depot, (entry.get_sequence)()));
                }
            })?;
            self.generated_keys.sort_unstable();
        }
        let reversals = records.iter().filter(|record| record.2.is_none());
        let reversal_times = FxHashMap::from_iter(reversals.map(|(key, time, _)| (*key, time.entry_time)));
        for (key, time, goods) in records {
            if let Some((goods, entry)) = goods {
                let reversal_time = reversal_times.get(&key).copied();
                let count = Count { sequence: key.1, time, reversal_time, entry };
                self.counts.entry(goods).or_default().push(count);
            }
        }
        Ok(())
    }

    /// Returns the month in which a movement of `date` counts. One before the genesis counts in the first month.
    pub fn get_month(&self, date: Date) -> Month {
        self.first_month.max(date.into())
    }

    /// Returns the time of `entry` by the corrected date of its block.
    pub fn get_booking_time(&self, entry: &CommittedEntry) -> MovementTime {
        let index = self.booking_dates.partition_point(|&(last_height, _)| last_height < entry.position.height);
        MovementTime {
            date: self.booking_dates[index].1,
            entry_time: (entry.position.height, entry.position.index),
            offset: 0,
        }
    }

    /// Returns the date that `entry` states, or that of the entry that it reverses.
    fn find_stated_date(&self, entry: &CommittedEntry) -> Option<Date> {
        self.find_target(entry).map_or_else(|| entry.get_stated_date(), |target| Some(target.time.date))
    }

    /// Returns the time of `entry` by its stated date, or else by its booking.
    pub fn get_stated_time(&self, entry: &CommittedEntry) -> MovementTime {
        let time = self.get_booking_time(entry);
        // Goods move before their booking, so a later date is one that officers have set back.
        MovementTime { date: self.find_stated_date(entry).map_or(time.date, |date| date.min(time.date)), ..time }
    }

    /// Returns the date of a row at `time`. One on the day of its booking keeps the date of its block, even a wrong one.
    pub fn get_shown_date(&self, entry: &CommittedEntry, time: MovementTime) -> Date {
        if time.date == self.get_booking_time(entry).date { entry.position.date } else { time.date }
    }

    /// Returns the counts of the goods of `movement` that stood when `entry` was booked, in ledger order.
    fn iter_counts(&self, entry: &CommittedEntry, movement: &Movement) -> impl DoubleEndedIterator<Item = &Count> {
        let time = (entry.position.height, entry.position.index);
        let counts = self.counts.get(&(movement.depot, movement.item, movement.lot.clone())).into_iter().flatten();
        counts.filter(move |count| count.time.entry_time < time && count.reversal_time.is_none_or(|it| it >= time))
    }

    /// Returns the count that `entry` reverses, if it is one of the goods of `movement`.
    fn find_reversed_count(&self, entry: &CommittedEntry, movement: &Movement) -> Option<&Count> {
        let (_, sequence) = entry.get_target_key()?;
        self.iter_counts(entry, movement).rfind(|count| count.sequence == sequence)
    }

    /// Returns the count whose difference the reclassified `movement` explains: the first one after its date. Without a
    /// date, only the last count is known to follow it.
    pub fn find_corrected_count(&self, entry: &CommittedEntry, movement: &Movement) -> Option<&Count> {
        let counts = || self.iter_counts(entry, movement);
        let date = self.find_bound(entry, movement).map(|bound| bound.date).or(self.find_stated_date(entry));
        // Of the counts of that date, one that found every document booked precedes a document that was booked after it.
        let may_include = |count: &Count, document: &Target| {
            let index = document.find_reclassification_index(movement);
            !count.entry.denies_unbooked_documents()
                && index.and_then(|index| document.post_count_flags.get(index)) != Some(&true)
        };
        let may_follow = |count: &Count| match self.find_target(entry) {
            Some(target) if target.time.entry_time < count.time.entry_time => {
                target.is_reclassified(movement)
                    || entry.get_target_key().is_some_and(|key| is_included(&count.entry, key, &self.generated_keys))
            }
            // A reversal corrects the count that its target has corrected, which by default was then the last.
            Some(target) => {
                let last_count = counts().rfind(|count| count.time.entry_time < target.time.entry_time);
                target.is_reclassified(movement)
                    && (may_include(count, target) || last_count.is_some_and(|it| it.sequence == count.sequence))
            }
            None => may_include(count, &self.create_target(entry)),
        };
        let next_count = match self.find_reversed_count(entry, movement) {
            Some(reversed_count) => counts().find(|count| count.sequence > reversed_count.sequence),
            None => date.and_then(|date| {
                counts()
                    .rfind(|count| count.time.date == date && may_follow(count))
                    .or_else(|| counts().find(|it| it.time.date > date))
            }),
        };
        next_count.or_else(|| counts().next_back())
    }

    pub fn get_time(&self, entry: &CommittedEntry, movement: &Movement) -> MovementTime {
        let time = self.find_bound(entry, movement).unwrap_or_else(|| self.get_stated_time(entry));
        if is_reclassification(entry, movement) {
            let count = self.find_corrected_count(entry, movement);
            return count.map_or(time, |count| MovementTime { offset: 1, ..count.time });
        }
        let is_arrival = |other: &&Movement| {
            (other.kind, Some(other.depot), other.item, &other.lot)
                == (MovementKind::TransferIn, movement.counterparty, movement.item, &movement.lot)
        };
        if matches!((&entry.entry, movement.kind), (Entry::Admin(_), MovementKind::TransferOut))
            && let Some(arrival) = entry.movements.iter().find(is_arrival)
        {
            return self.get_time(entry, arrival);
        }
        let is_opposite = |other: &Movement| {
            (other.depot, other.item, &other.lot) == (movement.depot, movement.item, &movement.lot)
                && (other.quantity < 0) != (movement.quantity < 0)
        };
        if entry.movements.iter().any(|other| is_reclassification(entry, other) && is_opposite(other)) {
            let reversed_count = self.find_reversed_count(entry, movement);
            return match (reversed_count, self.find_corrected_count(entry, movement)) {
                (Some(count), _) => MovementTime { offset: 1, ..count.time },
                (None, Some(count)) => time.min(MovementTime { offset: -1, ..count.time }),
                (None, None) => time,
            };
        }
        // A count that does not reflect a reversal has seen its target's goods, so they went back after that count.
        let last_count = entry.get_target_key().and_then(|_| self.iter_counts(entry, movement).next_back());
        MovementTime { date: last_count.map_or(time.date, |count| count.time.date.max(time.date)), ..time }
    }
}
