//! Selects the segments of a calendar month.

use std::{
    collections::BTreeSet,
    fmt,
    io::{Read, Seek},
    ops::Range,
    str::FromStr,
};

use chrono::{Datelike, NaiveDate};
use serde::{Serialize, Serializer};
use slotledger_crypto::NodeIndex;
use slotledger_ledger::{Catalog, Date, Entry, Genesis, ItemIndex, MovementKind};

use super::scan::{Scanner, may_have_event};
use crate::archive::{Archive, ArchiveError, Segment, Totals};

/// A calendar month. Its text form is `YYYY-MM`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Month {
    year: i32,
    month: u32,
}

/// The rows of one month.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct MonthReport<Row> {
    /// Whether the archive continues into a later month.
    pub is_complete: bool,
    /// The rows.
    pub rows: Vec<Row>,
}

impl Month {
    pub(super) fn get_first_date(self) -> Date {
        format!("{self}-01").parse().expect("a Month is made from a Date")
    }
}

impl From<Date> for Month {
    fn from(date: Date) -> Self {
        let date =
            NaiveDate::from_epoch_days(date.to_epoch_days().into()).expect("every Date is within chrono's range");
        Self { year: date.year(), month: date.month() }
    }
}

impl FromStr for Month {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        format!("{text}-01").parse::<Date>().map(Self::from).map_err(|_| "expected YYYY-MM, such as 2027-03")
    }
}

impl fmt::Display for Month {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{:02}", self.year, self.month)
    }
}

impl Serialize for Month {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

/// Consecutive segments, with the sums over all earlier ones.
pub(super) struct Period<'a> {
    genesis: &'a Genesis,
    pub segments: &'a [Segment],
    pub earlier_segments: &'a [Segment],
    pub earlier_totals: Totals,
    /// Whether the archive continues after the period.
    pub is_complete: bool,
}

impl<'a> Period<'a> {
    /// Selects `month`, or the whole archive.
    ///
    /// Months partition the heights even if officers set the date back: see [`list_corrected_dates`].
    pub fn select(archive: &'a Archive<impl Read + Seek>, month: Option<Month>) -> Result<Self, ArchiveError> {
        let (segments, dates) = (archive.segments(), list_corrected_dates(archive)?);
        let (start_index, end_index) = match month {
            Some(month) => (
                dates.partition_point(|&date| Month::from(date) < month),
                dates.partition_point(|&date| Month::from(date) <= month),
            ),
            None => (0, segments.len()),
        };
        let first_month = Month::from(archive.genesis().parameters().start_date);
        let last_month = segments.last().map_or(first_month, |segment| segment.summary.date.into());
        if let Some(month) = month.filter(|month| !(first_month..=last_month).contains(month)) {
            return Err(ArchiveError::NotFound(format!("month {month}; it covers {first_month} to {last_month}")));
        }
        let earlier_segments = &segments[..start_index];
        Ok(Self {
            genesis: archive.genesis(),
            segments: &segments[start_index..end_index],
            earlier_segments,
            earlier_totals: Totals::sum(earlier_segments.iter().map(|segment| &segment.summary.totals)),
            is_complete: end_index < segments.len(),
        })
    }

    /// Returns the period before the first block.
    pub fn select_before_genesis(archive: &'a Archive<impl Read + Seek>) -> Self {
        let (genesis, earlier_totals) = (archive.genesis(), Totals::default());
        Self { genesis, segments: &[], earlier_segments: &[], earlier_totals, is_complete: true }
    }

    pub fn get_segment_indexes(&self) -> Range<usize> {
        self.earlier_segments.len()..self.earlier_segments.len() + self.segments.len()
    }

    /// Returns the segments that may have movements of the period: its own, and all later ones.
    pub fn get_booking_indexes(&self, archive: &Archive<impl Read + Seek>) -> Range<usize> {
        self.earlier_segments.len()..archive.segments().len()
    }

    /// Returns the last height of the period.
    pub fn get_closing_height(&self) -> u64 {
        self.segments.last().or(self.earlier_segments.last()).map_or(0, Segment::get_last_height)
    }

    /// Returns the number of depots that exist at the end of the period, removed ones included.
    pub fn count_depots(&self) -> NodeIndex {
        let segments = self.earlier_segments.iter().chain(self.segments);
        let committee = segments.rev().find_map(|segment| segment.summary.new_committee.as_ref());
        committee.unwrap_or(self.genesis.committee()).node_count() as NodeIndex
    }

    /// Returns the stock before the period.
    pub fn get_opening_stock(&self, depot: NodeIndex, item: ItemIndex) -> i128 {
        let genesis_item = self.genesis.catalog().get_item(item);
        let genesis_item = genesis_item.filter(|_| self.genesis.committee().members().contains(depot));
        let genesis_stock = genesis_item.map_or(0, |item| item.opening_stock.into());
        let movements = self.earlier_totals.movements.range((depot, item, MovementKind::Receive)..);
        movements
            .take_while(|((other_depot, other_item, _), _)| (*other_depot, *other_item) == (depot, item))
            .filter(|((_, _, kind), _)| *kind != MovementKind::TransitLoss)
            .fold(genesis_stock, |stock: i128, (_, &quantity)| stock.saturating_add(quantity))
    }

    pub fn check_depot(&self, depot: Option<NodeIndex>) -> Result<(), ArchiveError> {
        match depot.filter(|&depot| depot >= self.count_depots()) {
            Some(depot) => Err(ArchiveError::NotFound(format!("depot {depot} in that period"))),
            None => Ok(()),
        }
    }
}

/// Returns the date under which each segment counts. A date that was too late becomes that of its correction, and one that
/// officers set by mistake becomes the date that ended the mistake.
pub(super) fn list_corrected_dates(archive: &Archive<impl Read + Seek>) -> Result<Vec<Date>, ArchiveError> {
    let segment_dates = archive.segments().iter().map(|segment| segment.summary.date);
    let mut dates = Vec::from_iter([archive.genesis().parameters().start_date].into_iter().chain(segment_dates));
    if !dates.is_sorted() {
        let scanner = Scanner::new(archive)?;
        let mistaken_ranges = list_mistaken_ranges(&scanner, &dates)?;
        scanner.ledger.correct_block_dates(&mut dates, &mistaken_ranges);
    }
    Ok(dates.split_off(1))
}

/// Returns the ranges of `dates`, which start with that of the genesis, in which officers tried several dates before the
/// old one returned. The ledger judges each change alone, so it may take one of them for a correction.
fn list_mistaken_ranges(
    scanner: &Scanner<impl Read + Seek>,
    dates: &[Date],
) -> Result<Vec<Range<usize>>, ArchiveError> {
    let change_indexes = Vec::from_iter((1..dates.len()).filter(|&index| dates[index] != dates[index - 1]));
    // Time passes in steps of one day.
    let step_indexes = change_indexes.iter().filter(|&&index| dates[index] != dates[index - 1].add_days(1));
    let segments = scanner.archive.segments();
    let segment_indexes = BTreeSet::from_iter(step_indexes.clone().flat_map(|index| index.saturating_sub(2)..*index));
    let entries = scanner.collect(segment_indexes, Some(&may_have_event), |committed, entries| {
        let is_operation = matches!(committed.entry, Entry::Admin(_));
        entries
            .extend((is_operation || committed.entry.is_dated()).then_some((committed.position.height, is_operation)));
    })?;
    // A block with a dated entry defers the officers' change to the next block.
    let blocks = entries.chunk_by(|left, right| left.0 == right.0).filter(|block| block.iter().any(|it| it.1));
    let effective_heights = BTreeSet::from_iter(
        blocks.flat_map(|block| block.iter().map(|&(height, is_operation)| height + u64::from(!is_operation))),
    );
    let officer_indexes = BTreeSet::from_iter(
        step_indexes.filter(|&&index| effective_heights.contains(&segments[index - 1].first_height)),
    );
    let is_by_officers = |index: usize| officer_indexes.contains(&index);
    let mut ranges = Vec::new();
    for (position, &start_index) in change_indexes.iter().enumerate() {
        let old_date = dates[start_index - 1];
        let (mut is_set_back, mut has_advance) = (false, false);
        for (earlier_count, &index) in change_indexes[position..].iter().enumerate() {
            has_advance |= is_set_back && dates[index - 1] < dates[index] && is_by_officers(index);
            is_set_back |= dates[index] < old_date;
            // Officers tell the ledger whether a return from one date follows a mistake or an outage.
            if has_advance && earlier_count > 1 && (old_date..=old_date.add_days(1)).contains(&dates[index]) {
                ranges.push(start_index..index);
            }
            if !is_by_officers(index) {
                break;
            }
        }
    }
    Ok(ranges)
}

pub(super) fn find_item(catalog: &Catalog, code: &str) -> Result<ItemIndex, ArchiveError> {
    catalog.find_item(code).ok_or_else(|| ArchiveError::NotFound(format!("item {code:?}")))
}
