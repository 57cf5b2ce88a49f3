//! The households, persons and quantities that depots served in one month.

use std::{
    collections::BTreeMap,
    io::{Read, Seek},
};

use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::Serialize;
use serde_json::Number;
use slotledger_crypto::NodeIndex;
use slotledger_ledger::{
    Beneficiary, Entry, EntryTime, HouseholdState, ItemIndex, Line, MemberMove, Movement, MovementKind,
};

use super::{
    fields::{Goods, convert_quantity},
    movement_dates::MovementDates,
    operations::History,
    period::{Month, MonthReport, Period},
    scan::{CommittedEntry, EntryKey, Scanner},
};
use crate::archive::{Archive, ArchiveError};

/// One item at one depot, or in the whole valley.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[allow(missing_docs, reason = "docs/records.md defines the columns")]
pub struct DistributionRow {
    pub month: Month,
    pub depot: Option<NodeIndex>,
    pub depot_name: Option<String>,
    #[serde(flatten)]
    pub goods: Goods,
    pub households: u64,
    pub persons: u64,
    pub late_quantity: Number,
    pub recipient_quantity: Number,
}

impl DistributionRow {
    /// The CSV header.
    pub const COLUMNS: &str =
        "month,depot,depot_name,item,item_name,households,persons,quantity,unit,late_quantity,recipient_quantity";
}

/// One line of an applied issue.
struct Handover {
    key: EntryKey,
    time: EntryTime,
    item: ItemIndex,
    quantity: u64,
    household: Option<HouseholdState>,
    is_late: bool,
}

enum Record {
    Handover(Handover),
    /// The target, and whether officers have undone the reversal.
    Reversal(EntryKey, bool),
}

#[derive(Default)]
struct Sums {
    last_household_id: Option<u64>,
    household_count: u64,
    person_count: u64,
    /// The first handover to each household that persons have ever left or entered.
    first_handovers: Vec<(EntryTime, HouseholdState)>,
    quantity: i128,
    late_quantity: i128,
    recipient_quantity: i128,
}

/// Returns the goods that `depot`, or each depot, handed over in `month` by entries that were never reversed or undone.
pub fn build_distribution_report(
    archive: &Archive<impl Read + Seek>,
    month: Month,
    depot: Option<NodeIndex>,
) -> Result<MonthReport<DistributionRow>, ArchiveError> {
    // Goods may have been handed out on paper before the ledger began.
    let is_before_genesis = month < archive.genesis().parameters().start_date.into();
    let period =
        if is_before_genesis { Period::select_before_genesis(archive) } else { Period::select(archive, Some(month))? };
    period.check_depot(depot)?;
    let scanner = Scanner::new(archive)?;
    let history = History::read(&scanner)?;
    let (mut handovers, moves) = (list_handovers(&scanner, &history, &period, month)?, history.register.list_moves());
    let moved_ids = FxHashSet::from_iter(moves.iter().flat_map(|it| [it.source, it.target]));
    if is_before_genesis && handovers.is_empty() {
        return Err(ArchiveError::NotFound(format!("handover in {month}, which is before its genesis")));
    }
    // Each sum takes a household's size from its first handover.
    handovers.par_sort_by_key(|handover| (handover.household.map(|household| household.id), handover.time));
    // The valley's row, with the depot `NodeIndex::MAX`, follows those of its item.
    let mut sums = FxHashMap::<(ItemIndex, NodeIndex), Sums>::default();
    for handover in &handovers {
        for row_depot in [handover.key.0, NodeIndex::MAX] {
            sums.entry((handover.item, row_depot)).or_default().add_handover(handover, &moved_ids);
        }
    }
    sums.retain(|&(_, row_depot), _| depot.is_none_or(|depot| depot == row_depot));
    let catalog = archive.get_catalog();
    let rows = BTreeMap::from_iter(sums).into_iter().map(|((item, depot), sums)| {
        let depot = Some(depot).filter(|&depot| depot != NodeIndex::MAX);
        DistributionRow {
            month,
            depot,
            depot_name: depot.map(|depot| catalog.get_depot_name(depot)),
            goods: Goods::new(catalog, item, sums.quantity),
            households: sums.household_count,
            persons: sums.person_count - count_repeated_persons(sums.first_handovers, &moves),
            late_quantity: convert_quantity(catalog, item, sums.late_quantity),
            recipient_quantity: convert_quantity(catalog, item, sums.recipient_quantity),
        }
    });
    Ok(MonthReport { is_complete: period.is_complete, rows: rows.collect() })
}

fn list_handovers(
    scanner: &Scanner<impl Read + Seek>,
    history: &History,
    period: &Period,
    month: Month,
) -> Result<Vec<Handover>, ArchiveError> {
    let segment_indexes = period.get_booking_indexes(scanner.archive);
    let is_adjustment = |movement: &Movement| movement.kind == MovementKind::CountAdjustment;
    let dates = MovementDates::read(scanner, segment_indexes.clone(), is_adjustment)?;
    let read_records = |entry: &CommittedEntry, records: &mut Vec<Record>| {
        if entry.movements.is_empty() {
            return;
        }
        records.extend(
            entry.get_target_key().map(|key| Record::Reversal(key, history.find_covering_nonce(entry).is_some())),
        );
        let Some(beneficiary) = entry.entry.get_beneficiary().filter(|_| history.find_undoing_nonce(entry).is_none())
        else {
            return;
        };
        let (lines, is_late) = (entry.entry.get_lines(), matches!(entry.entry, Entry::LateIssue(_)));
        let is_in_month = |line: &&Line| {
            let movement =
                entry.movements.iter().find(|movement| movement.item == line.item && !is_adjustment(movement));
            movement.is_some_and(|movement| Month::from(dates.get_time(entry, movement).date) == month)
        };
        if !lines.iter().any(|line| is_in_month(&line)) {
            return;
        }
        let household = match beneficiary {
            Beneficiary::Household(number) => Some(history.get_household(number, entry)),
            Beneficiary::Recipient(_) => None,
        };
        let (key, time) = ((entry.depot, (entry.get_sequence)()), history.get_handover_time(entry));
        let handovers = lines.iter().filter(is_in_month).map(|line| Handover {
            key,
            time,
            item: line.item,
            quantity: line.quantity,
            household,
            is_late,
        });
        records.extend(handovers.map(Record::Handover));
    };
    let (mut handovers, mut reversals) = (Vec::new(), FxHashMap::default());
    let add_records = |records: Vec<Record>| {
        for record in records {
            match record {
                Record::Handover(handover) => handovers.push(handover),
                Record::Reversal(key, is_undone) => reversals.extend([(key, is_undone)]),
            }
        }
        Ok::<_, ArchiveError>(())
    };
    scanner.for_each_chunk(segment_indexes, None, read_records, add_records)?;
    handovers.retain(|it| reversals.get(&it.key).is_none_or(|&is_undone| is_undone && it.household.is_some()));
    Ok(handovers)
}

/// Returns how many persons of `first_handovers` an earlier one includes too. Those who move take their even share of a
/// household's counted persons along.
fn count_repeated_persons(mut first_handovers: Vec<(EntryTime, HouseholdState)>, moves: &[MemberMove]) -> u64 {
    first_handovers.sort_by_key(|&(time, _)| time);
    let Some(&(first_time, _)) = first_handovers.first() else { return 0 };
    let mut moves = moves[moves.partition_point(|it| it.time <= first_time)..].iter().peekable();
    let (mut counted_sizes, mut repeated_count) = (FxHashMap::<u64, u64>::default(), 0);
    for (time, household) in first_handovers {
        while let Some(&MemberMove { source, target, size, remaining_size, .. }) = moves.next_if(|it| it.time <= time) {
            let Some(counted_size) = counted_sizes.get_mut(&source) else { continue };
            let (size, old_size) = (u64::from(size), u64::from(size) + u64::from(remaining_size));
            let moved_size = (*counted_size * size).div_ceil(old_size.max(1)).min(size);
            *counted_size -= moved_size;
            *counted_sizes.entry(target).or_default() += moved_size;
        }
        let size = u64::from(household.size);
        repeated_count += counted_sizes.insert(household.id, size).map_or(0, |counted_size| counted_size.min(size));
    }
    repeated_count
}

impl Sums {
    /// The handovers of one household must be consecutive.
    fn add_handover(&mut self, handover: &Handover, moved_ids: &FxHashSet<u64>) {
        let quantity = i128::from(handover.quantity);
        self.quantity += quantity;
        if handover.is_late {
            self.late_quantity += quantity;
        }
        let Some(household) = handover.household else { return self.recipient_quantity += quantity };
        if self.last_household_id.replace(household.id) != Some(household.id) {
            self.household_count += 1;
            self.person_count += u64::from(household.size);
            self.first_handovers.extend(moved_ids.contains(&household.id).then_some((handover.time, household)));
        }
    }
}
