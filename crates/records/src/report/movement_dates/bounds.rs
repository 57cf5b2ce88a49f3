//! Upper bounds on the time of an undated movement. It precedes each count that includes it, and goods leave before they
//! arrive.

use std::{
    collections::BTreeMap,
    io::{Read, Seek},
    ops::Range,
};

use rustc_hash::{FxHashMap, FxHashSet};
use slotledger_crypto::NodeIndex;
use slotledger_ledger::{
    Confirm, ConfirmLines, Entry, EntryTime, ItemIndex, LotCode, Movement, MovementKind, Return, Reverse,
};

use super::{MovementDates, MovementTime, is_included};
use crate::archive::ArchiveError;
use crate::report::scan::{CommittedEntry, EntryKey, Scanner};

/// The movements of one item and lot in one entry.
pub(super) type MovementKey = (EntryTime, ItemIndex, Option<LotCode>);
/// A sender, a receiver and an item.
type Route = (NodeIndex, NodeIndex, ItemIndex);

pub(super) fn get_movement_key(entry: &CommittedEntry, movement: &Movement) -> MovementKey {
    ((entry.position.height, entry.position.index), movement.item, movement.lot.clone())
}

/// Returns a bound for each movement that a backdated count includes, and that was booked after the date of that count.
pub(super) fn list_count_bounds(
    scanner: &Scanner<impl Read + Seek>,
    dates: &MovementDates,
    segment_indexes: Range<usize>,
    is_relevant: &(impl Fn(&Movement) -> bool + Sync),
) -> Result<Vec<(MovementKey, MovementTime)>, ArchiveError> {
    let is_count = |it: &Movement| it.kind == MovementKind::CountAdjustment && is_relevant(it);
    let has_count = |_: &[bool], movements: &[Movement]| movements.iter().any(is_count);
    let counts = scanner.collect(segment_indexes.clone(), Some(&has_count), |entry, counts| {
        let time = dates.get_stated_time(entry);
        if matches!(entry.entry, Entry::Count(_)) && time < dates.get_booking_time(entry) {
            let key = (entry.depot, (entry.get_sequence)());
            let movement = entry.movements.iter().find(|it| is_count(it));
            counts.extend(movement.map(|it| ((it.depot, it.item, it.lot.clone()), (key, time, entry.to_encoded()))));
        }
    })?;
    let Some(first_date) = counts.iter().map(|(_, (_, time, _))| time.date).min() else { return Ok(Vec::new()) };
    let mut counts_by_goods = FxHashMap::<_, Vec<_>>::default();
    counts.into_iter().for_each(|(goods, count)| counts_by_goods.entry(goods).or_default().push(count));
    // Each record has an entry, whether its node generated it, its target, and the counts that may include it.
    let segment_indexes = segment_indexes.filter(|&index| dates.get_segment_date(index) > first_date);
    let records = scanner.collect(segment_indexes, None, |entry, records| {
        let mut candidates = Vec::new();
        let is_undated = !matches!(entry.entry, Entry::Count(_)) && entry.get_stated_date().is_none();
        for movement in entry.movements.iter().filter(|_| is_undated) {
            let counts = counts_by_goods.get(&(movement.depot, movement.item, movement.lot.clone()));
            for count in counts.into_iter().flatten().filter(|count| count.0.0 == entry.depot) {
                if count.1 < dates.get_stated_time(entry) && (entry.get_sequence)() < count.0.1 {
                    candidates.push((get_movement_key(entry, movement), count));
                }
            }
        }
        let (is_generated, target_key) = (entry.is_generated(), entry.get_target_key());
        if is_generated || target_key.is_some() || !candidates.is_empty() {
            records.push(((entry.depot, (entry.get_sequence)()), is_generated, target_key, candidates));
        }
    })?;
    let reversed_keys = FxHashSet::from_iter(records.iter().filter_map(|record| record.2));
    let mut generated_keys = Vec::from_iter(records.iter().filter(|record| record.1).map(|record| record.0));
    generated_keys.sort_unstable();
    let mut bounds = Vec::new();
    for (key, _, _, candidates) in records {
        for (movement_key, (count_key, time, count)) in candidates {
            if !reversed_keys.contains(count_key) && is_included(count, key, &generated_keys) {
                bounds.push((movement_key, time.get_predecessor()));
            }
        }
    }
    Ok(bounds)
}

/// A change of the goods that are in transit on one route.
struct TransitChange {
    route: Route,
    entry_key: EntryKey,
    movement_key: MovementKey,
    kind: TransitChangeKind,
    quantity: u64,
}

enum TransitChangeKind {
    Dispatch,
    /// The goods leave the waybill with this number, or else the oldest waybills, at this time.
    Removal(Option<u64>, MovementTime),
    Reversal(EntryKey),
}

fn get_route(movement: &Movement) -> Option<Route> {
    match movement.kind {
        MovementKind::TransferOut => Some((movement.depot, movement.counterparty?, movement.item)),
        MovementKind::TransferIn | MovementKind::TransitLoss => {
            Some((movement.counterparty?, movement.depot, movement.item))
        }
        _ => None,
    }
}

/// Returns a bound for each dispatch on a route where goods arrived, or came back, before the date of their booking.
pub(super) fn list_arrival_bounds(
    scanner: &Scanner<impl Read + Seek>,
    dates: &MovementDates,
    segment_indexes: Range<usize>,
    is_relevant: &(impl Fn(&Movement) -> bool + Sync),
) -> Result<Vec<(MovementKey, MovementTime)>, ArchiveError> {
    let is_transit = |it: &Movement| get_route(it).is_some() && is_relevant(it);
    let has_transit = |_: &[bool], movements: &[Movement]| movements.iter().any(is_transit);
    let routes =
        FxHashSet::from_iter(scanner.collect(segment_indexes.clone(), Some(&has_transit), |entry, routes| {
            let is_backdated =
                |it: &&Movement| is_transit(it) && dates.get_time(entry, it) < dates.get_booking_time(entry);
            routes.extend(entry.movements.iter().filter(is_backdated).filter_map(get_route));
        })?);
    if routes.is_empty() {
        return Ok(Vec::new());
    }
    let find_route = |it: &Movement| get_route(it).filter(|route| routes.contains(route));
    let has_route = |_: &[bool], movements: &[Movement]| movements.iter().any(|it| find_route(it).is_some());
    // A confirmation without a waybill takes the oldest open ones, so this replays each route from the genesis.
    let changes = scanner.collect(0..segment_indexes.end, Some(&has_route), |entry, changes| {
        for (movement, route) in entry.movements.iter().filter_map(|it| Some((it, find_route(it)?))) {
            let create_removal = |waybill| TransitChangeKind::Removal(waybill, dates.get_time(entry, movement));
            let kind = match entry.entry {
                Entry::Reverse(Reverse { sequence, .. }) => TransitChangeKind::Reversal((entry.depot, sequence)),
                Entry::Admin(_) => continue,
                _ if movement.kind == MovementKind::TransferOut && movement.quantity < 0 => TransitChangeKind::Dispatch,
                Entry::Confirm(Confirm { waybill, .. }) => create_removal(waybill),
                Entry::ConfirmLines(ConfirmLines { waybill, .. }) | Entry::Return(Return { waybill, .. }) => {
                    create_removal(Some(waybill))
                }
                Entry::Transfer(_)
                | Entry::Convoy(_)
                | Entry::Receive(_)
                | Entry::Issue(_)
                | Entry::LateIssue(_)
                | Entry::WriteOff(_)
                | Entry::Count(_)
                | Entry::CorrectExpiry(_)
                | Entry::LotHold(_)
                | Entry::ReplaceCard(_)
                | Entry::Household(_)
                | Entry::Flag(_)
                | Entry::StockRequest(_)
                | Entry::Message(_)
                | Entry::DateReport(_)
                | Entry::Boot(_)
                | Entry::Acknowledgement(_) => continue,
            };
            let (entry_key, movement_key) = ((entry.depot, (entry.get_sequence)()), get_movement_key(entry, movement));
            changes.push(TransitChange {
                route,
                entry_key,
                movement_key,
                kind,
                quantity: movement.quantity.unsigned_abs(),
            });
        }
    })?;
    Ok(match_arrivals(changes))
}

/// Returns each dispatch with the time of each standing entry that took goods off its waybill.
fn match_arrivals(changes: Vec<TransitChange>) -> Vec<(MovementKey, MovementTime)> {
    // By route and lot, and then by waybill, the dispatch and its open quantity.
    let mut loads = FxHashMap::<_, BTreeMap<u64, (MovementKey, u64)>>::default();
    let mut removals = FxHashMap::<_, Vec<(u64, MovementKey, u64, MovementTime)>>::default();
    for TransitChange { route, entry_key, movement_key, kind, mut quantity } in changes {
        let goods = (route, movement_key.2.clone());
        let waybills = loads.entry(goods.clone()).or_default();
        let mut add_load = |waybill, movement_key, quantity| {
            let load = waybills.entry(waybill).or_insert((movement_key, 0));
            load.1 = load.1.saturating_add(quantity);
        };
        match kind {
            TransitChangeKind::Dispatch => add_load(entry_key.1, movement_key, quantity),
            TransitChangeKind::Reversal(target_key) => match removals.remove(&(target_key, goods)) {
                Some(parts) => parts.into_iter().for_each(|(waybill, key, part, _)| add_load(waybill, key, part)),
                None => _ = (target_key.0 == route.0).then(|| waybills.remove(&target_key.1)),
            },
            TransitChangeKind::Removal(waybill, time) => {
                let parts = removals.entry((entry_key, goods)).or_default();
                let range = waybill.unwrap_or(0)..=waybill.unwrap_or(u64::MAX);
                while quantity > 0
                    && let Some((&waybill, (key, open_quantity))) = waybills.range_mut(range.clone()).next()
                {
                    let part = quantity.min(*open_quantity);
                    (quantity, *open_quantity) = (quantity - part, *open_quantity - part);
                    parts.push((waybill, key.clone(), part, time));
                    if *open_quantity == 0 {
                        waybills.remove(&waybill);
                    }
                }
            }
        }
    }
    removals.into_values().flatten().map(|(_, key, _, time)| (key, time.get_predecessor())).collect()
}
