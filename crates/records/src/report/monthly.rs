//! The opening-to-closing report of one month.

use std::{
    collections::{BTreeMap, HashMap},
    io::{Read, Seek},
};

use serde::Serialize;
use slotledger_crypto::NodeIndex;
use slotledger_ledger::{Catalog, Date, Entry, Item, ItemIndex, Movement, MovementKind};

use super::{
    movement_dates::MovementDates,
    period::{Month, MonthReport, Period},
    scan::{CommittedEntry, EntryKey, Scanner},
};
use crate::archive::{Archive, ArchiveError, Totals};

/// One item at one depot, in base units and net of reversals:
/// `opening + received + transfer_in - transfer_out - issued - written_off + count_adjustment = closing`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[allow(missing_docs, reason = "docs/records.md defines the columns")]
pub struct MonthlyRow {
    pub month: Month,
    /// `None` in the row that sums all depots.
    pub depot: Option<NodeIndex>,
    pub item: String,
    pub unit: String,
    pub opening: i128,
    pub received: i128,
    pub transfer_in: i128,
    pub transfer_out: i128,
    pub issued: i128,
    pub written_off: i128,
    pub count_adjustment: i128,
    pub closing: i128,
    pub transit_loss: i128,
    pub in_transit: i128,
    pub reversal_count: i128,
    pub last_counted_on: Option<Date>,
    pub closing_height: u64,
    pub issued_late: i128,
    pub depot_name: Option<String>,
    pub item_name: String,
}

impl MonthlyRow {
    /// The CSV header.
    pub const COLUMNS: &str = "month,depot,item,unit,opening,received,transfer_in,transfer_out,issued,written_off,\
                               count_adjustment,closing,transit_loss,in_transit,reversal_count,last_counted_on,\
                               closing_height,issued_late,depot_name,item_name";
}

/// Returns the report of `month` for `depot`, or for all depots and then their sum.
pub fn build_monthly_report(
    archive: &Archive<impl Read + Seek>,
    month: Month,
    depot: Option<NodeIndex>,
) -> Result<MonthReport<MonthlyRow>, ArchiveError> {
    let builder = RowBuilder::read(archive, month)?;
    builder.period.check_depot(depot.filter(|&depot| depot >= builder.depot_count))?;
    let mut selections = Vec::from_iter((0..builder.depot_count).map(Some).chain([None]));
    selections.retain(|selection| depot.is_none() || *selection == depot);
    let items = (0..=ItemIndex::MAX).zip(&archive.get_catalog().items);
    let rows = items.flat_map(|(index, item)| selections.iter().map(move |&depot| (index, item, depot)));
    let rows = rows.map(|(index, item, depot)| builder.build_row(index, item, depot)).collect();
    Ok(MonthReport { is_complete: builder.period.is_complete, rows })
}

/// What an entry says about a month beyond the totals of the segments.
enum Record {
    /// A movement with the month of its booking, and the earlier one in which it happened.
    EarlierMovement(Movement, Month, Month),
    Count(EntryKey, ItemIndex, Date),
    Reversal(EntryKey),
}

/// `entry` is booked in `month` or later.
fn list_records(entry: &CommittedEntry, dates: &MovementDates, month: Month, records: &mut Vec<Record>) {
    let booking_date = dates.get_booking_time(entry).date;
    for movement in entry.movements {
        let date = dates.get_time(entry, movement).date;
        if date != booking_date && dates.get_month(date) <= month && dates.get_month(date) < booking_date.into() {
            records.push(Record::EarlierMovement(movement.clone(), booking_date.into(), dates.get_month(date)));
        }
        if matches!(entry.entry, Entry::Count(_)) && dates.get_month(date) == month {
            records.push(Record::Count((entry.depot, (entry.get_sequence)()), movement.item, date));
        }
    }
    let target_key = entry.get_target_key().filter(|_| dates.get_month(dates.get_stated_time(entry).date) <= month);
    records.extend(target_key.map(Record::Reversal));
}

struct RowBuilder<'a> {
    month: Month,
    /// Its `earlier_totals` include what was booked later for earlier months.
    period: Period<'a>,
    /// It includes a depot that joined later and has booked movements of this month.
    depot_count: NodeIndex,
    totals: Totals,
    /// By depot and item, the date of the month's last count that the month does not reverse.
    count_dates: HashMap<(NodeIndex, ItemIndex), Date>,
    catalog: &'a Catalog,
}

impl<'a> RowBuilder<'a> {
    /// Sums the segments of `month`, and then moves each movement that was booked late to its own month.
    fn read(archive: &'a Archive<impl Read + Seek>, month: Month) -> Result<Self, ArchiveError> {
        let (scanner, mut period) = (Scanner::new(archive)?, Period::select(archive, Some(month))?);
        let mut totals = Totals::sum(period.segments.iter().map(|segment| &segment.summary.totals));
        let (segment_indexes, mut depot_count) = (period.get_booking_indexes(archive), period.count_depots());
        let dates = MovementDates::read(&scanner, segment_indexes.clone(), |_| true)?;
        let mut counts = BTreeMap::new();
        for record in
            scanner.collect(segment_indexes, None, |entry, records| list_records(entry, &dates, month, records))?
        {
            match record {
                Record::EarlierMovement(movement, booking_month, true_month) => {
                    if booking_month == month {
                        totals.add_movement(&movement, -1);
                    }
                    (if true_month == month { &mut totals } else { &mut period.earlier_totals })
                        .add_movement(&movement, 1);
                    let last_depot = movement.depot.max(movement.counterparty.unwrap_or(0));
                    depot_count = depot_count.max(last_depot.saturating_add(1));
                }
                Record::Count(key, item, date) => _ = counts.insert(key, (item, date)),
                Record::Reversal(key) => _ = counts.remove(&key),
            }
        }
        let mut count_dates = HashMap::new();
        for ((depot, _), (item, date)) in counts {
            count_dates.entry((depot, item)).and_modify(|last: &mut Date| *last = date.max(*last)).or_insert(date);
        }
        let depot_count = depot_count.min(scanner.ledger.committee().node_count() as NodeIndex);
        Ok(Self { month, period, depot_count, totals, count_dates, catalog: archive.get_catalog() })
    }

    fn build_row(&self, index: ItemIndex, item: &Item, depot: Option<NodeIndex>) -> MonthlyRow {
        use MovementKind::*;
        let Self { month, period, depot_count, totals, count_dates, catalog } = self;
        let depots = depot.map_or(0..*depot_count, |depot| depot..depot + 1);
        let sum_depots = |get_value: &dyn Fn(NodeIndex) -> Option<i128>| sum(depots.clone().filter_map(get_value));
        let sum_movements =
            |totals: &Totals, kind| sum_depots(&|depot| totals.movements.get(&(depot, index, kind)).copied());
        let get_increase = |kind| sum_movements(totals, kind);
        let get_decrease = |kind| get_increase(kind).saturating_neg();
        let get_transit_change = |totals: &Totals| {
            let dispatched = sum_depots(&|depot| totals.dispatches.get(&(depot, index)).copied());
            sum([dispatched, sum_movements(totals, TransferIn).saturating_neg(), sum_movements(totals, TransitLoss)])
        };
        let opening = sum_depots(&|depot| Some(period.get_opening_stock(depot, index)));
        let changes = [Receive, TransferIn, TransferOut, Issue, LateIssue, WriteOff, CountAdjustment].map(get_increase);
        MonthlyRow {
            month: *month,
            depot,
            item: item.code.clone(),
            unit: item.unit.clone(),
            opening,
            received: get_increase(Receive),
            transfer_in: get_increase(TransferIn),
            transfer_out: get_decrease(TransferOut),
            issued: sum([Issue, LateIssue].map(get_decrease)),
            written_off: get_decrease(WriteOff),
            count_adjustment: get_increase(CountAdjustment),
            closing: sum(changes).saturating_add(opening),
            transit_loss: get_decrease(TransitLoss),
            in_transit: sum([&period.earlier_totals, totals].map(get_transit_change)),
            reversal_count: sum_depots(&|depot| totals.reversal_counts.get(&(depot, index)).map(|&count| count.into())),
            last_counted_on: depot.and_then(|depot| count_dates.get(&(depot, index)).copied()),
            closing_height: period.get_closing_height(),
            issued_late: get_decrease(LateIssue),
            depot_name: depot.map(|depot| catalog.get_depot_name(depot)),
            item_name: item.get_name().to_owned(),
        }
    }
}

fn sum(values: impl IntoIterator<Item = i128>) -> i128 {
    values.into_iter().fold(0, i128::saturating_add)
}
