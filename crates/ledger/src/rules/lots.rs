//! The lots that a depot has held. The order of expiry selects a lot only for goods that leave now.

use std::collections::BTreeSet;

use super::{Executor, Order, stock::Cause};
use crate::{
    Date, ItemIndex, Line, LotCode, MovementKind, OccurredOn, Rejection,
    state::{EmptiedLots, Lot, LotHistory, Parcel, RetractedLots, Stock},
};

const MAX_EMPTIED_LOTS: usize = 64;

fn list_distinct_codes(lots: Vec<Lot>) -> Vec<LotCode> {
    let mut known_codes = BTreeSet::new();
    lots.into_iter().map(|lot| lot.code).filter(|code| known_codes.insert(code.clone())).collect()
}

impl Executor<'_> {
    /// Records the lots of `parcels` of which `stock` has nothing.
    pub fn record_emptied_lots(&mut self, item: ItemIndex, parcels: &[Parcel], stock: &Stock) {
        let lots = parcels.iter().filter_map(|parcel| parcel.lot.as_ref());
        for lot in lots.filter(|lot| stock.get_lot_quantity(Some(&lot.code)) == 0) {
            let date = self.get_ledger_date();
            let record = self.transaction.edit::<EmptiedLots>((self.depot, item));
            record.lots.retain(|(other, _)| other.code != lot.code);
            record.lots.push((lot.clone(), date));
            if record.lots.len() > MAX_EMPTIED_LOTS {
                record.horizon = Some(record.lots.remove(0).1);
            }
            if self.transaction.inspect((self.depot, item), |RetractedLots(codes)| codes.contains(&lot.code)) {
                self.transaction.edit::<RetractedLots>((self.depot, item)).0.retain(|code| *code != lot.code);
            }
        }
    }

    /// Returns the lot `code` with its expiry date, if the depot holds it or has held it.
    pub fn find_lot(&self, item: ItemIndex, code: &LotCode) -> Option<Lot> {
        self.list_lots_since(item, Date::default()).0.into_iter().find(|lot| lot.code == *code)
    }

    /// Returns the lot of `item` that expires last, of those that the depot holds or has held.
    pub fn find_last_lot(&self, item: ItemIndex) -> Option<Lot> {
        self.list_lots_since(item, Date::default()).0.into_iter().max_by_key(|lot| lot.expires_on)
    }

    /// Records that a reversal has taken the last of the lots of `parcels` out of `stock`, so their dates may be mistyped.
    pub(super) fn record_retracted_lots(&mut self, item: ItemIndex, parcels: &[Parcel], stock: &Stock) {
        for code in parcels.iter().filter_map(Parcel::lot_code).filter(|code| stock.get_lot_quantity(Some(code)) == 0) {
            let RetractedLots(mut codes) = self.transaction.get((self.depot, item)).unwrap_or_default();
            codes.push(code.clone());
            codes.drain(..codes.len().saturating_sub(MAX_EMPTIED_LOTS));
            self.transaction.put((self.depot, item), &RetractedLots(codes));
        }
    }

    /// As [`Self::find_lot`], unless the lot's date stems from an entry that was reversed.
    pub fn find_standing_lot(&self, item: ItemIndex, code: &LotCode) -> Option<Lot> {
        let RetractedLots(codes) = self.transaction.get((self.depot, item)).unwrap_or_default();
        self.find_lot(item, code).filter(|_| !codes.contains(code))
    }

    /// Returns the lots of `item` that the depot may have held since `date`, and whether there can be no other.
    fn list_lots_since(&self, item: ItemIndex, date: Date) -> (Vec<Lot>, bool) {
        let EmptiedLots { lots: emptied_lots, horizon } = self.transaction.get((self.depot, item)).unwrap_or_default();
        let is_since_date = |recorded_date| self.resolve_date(recorded_date) >= date;
        let mut lots = Vec::from_iter(self.get_stock(item).parcels.into_iter().filter_map(|parcel| parcel.lot));
        lots.extend(emptied_lots.into_iter().rev().filter(|&(_, date)| is_since_date(date)).map(|(lot, _)| lot));
        let precedes_upgrade = self.get_count_rules_start().date.is_some_and(is_since_date);
        if precedes_upgrade {
            let history: LotHistory = self.transaction.get((self.depot, item)).unwrap_or_default();
            lots.extend(history.withdrawals.into_iter().rev().map(|(lot, _)| lot));
            let parcels = self.scan_undo_log(self.depot).flat_map(|(_, record)| record.into_parcels(item));
            lots.extend(BTreeSet::from_iter(parcels.filter_map(|parcel| parcel.lot)));
        }
        // Every lot arrives in an entry that has an undo record, unless officers move it.
        let has_earlier_gap = precedes_upgrade && self.depot_record.undo_log_start > 0;
        (lots, !has_earlier_gap && !horizon.is_some_and(is_since_date))
    }

    /// Returns `line` with its lot, if its goods left earlier and the depot has held only that lot since.
    pub(super) fn complete_lot(&mut self, line: &Line, cause: Cause) -> Result<Line, Rejection> {
        if line.lot.is_some() || !self.get_item(line.item)?.is_lot_tracked || !self.needs_lot(line, cause) {
            return Ok(line.clone());
        }
        let (lots, is_complete) =
            self.list_lots_since(line.item, self.document.timing.occurred_on.to_date().unwrap_or_default());
        let mut codes = list_distinct_codes(lots);
        if codes.is_empty() || codes.len() == 1 && is_complete {
            return Ok(Line { lot: codes.pop(), ..line.clone() });
        }
        self.document.missing_lot = Some((line.item, codes));
        Err(Rejection::LotUncertain(self.get_item(line.item)?.code.clone()))
    }

    /// Lets a node ask which lot `line` is, if it names none and its goods left on a stated date.
    pub fn record_missing_lot(&mut self, line: &Line) {
        let Some(date) = self.document.timing.occurred_on.to_date().filter(|_| line.lot.is_none()) else { return };
        let codes = list_distinct_codes(self.list_lots_since(line.item, date).0);
        self.document.missing_lot = (!codes.is_empty()).then_some((line.item, codes));
    }

    /// Returns whether the goods of `line` may have left when the depot had other lots than now.
    fn needs_lot(&self, line: &Line, cause: Cause) -> bool {
        let may_be_counted = |lot: Lot| {
            let (count, goods) =
                (self.find_last_count(self.depot, line.item, Some(&lot.code)), (line.item, Some(lot.code)));
            count.is_some_and(|count| self.get_order(&count, &goods) == Order::Open)
        };
        match self.document.timing.occurred_on {
            OccurredOn::Now => false,
            // The counter has drawn from the same stock, in the same order.
            _ if self.document.facts.offline_tag.is_some() && self.has_version_5_rules() => false,
            OccurredOn::Date(date) if date < self.globals.date || cause.kind == MovementKind::LateIssue => true,
            OccurredOn::Date(_) | OccurredOn::Unknown => {
                self.document.facts.answers.has_counted_goods()
                    || self.sum_obtainable(std::slice::from_ref(line), line.item, false) < line.quantity
                        && self.list_lots_since(line.item, Date::default()).0.into_iter().any(may_be_counted)
            }
        }
    }
}
