//! When a depot's lots arrived and left. A late issue that names no lot needs that, because the order of expiry
//! selects the lot of its handover only if the depot held the same lots then.

use crate::rules::Executor;
use crate::{
    Date, ItemIndex, LotCode, Rejection,
    state::{Lot, LotArrival, LotHistory, LotHistoryStart, Parcel, RecallDates, RecalledLots, RecordedDate, Stock},
};

const MAX_LOT_EVENTS: usize = 64;
/// The release of a lot is forgotten after this.
const MAX_RELEASE_AGE_DAYS: u16 = 366;

fn iter_lots(parcels: &[Parcel]) -> impl Iterator<Item = &Lot> {
    parcels.iter().filter_map(|parcel| parcel.lot.as_ref())
}

impl Executor<'_> {
    /// Records the start of the history in the first block of rule version 3.
    pub fn start_lot_history(&mut self) {
        if self.has_version_3_rules() && self.transaction.get_size::<LotHistoryStart>(()) == 0 {
            self.transaction.put((), &self.get_lot_history_start());
        }
    }

    /// Records that `parcels` are added to `stock`. Goods that come back by a reversal may have been away too.
    pub(in crate::rules) fn record_lot_arrivals(&mut self, item: ItemIndex, parcels: &[Parcel], stock: &Stock) {
        self.update_lot_history(item, parcels, |executor, history, lot, mut quantity| {
            let (code, date) = (lot.code.clone(), executor.get_depot_date());
            let is_first = stock.get_lot_quantity(Some(&code)) == 0;
            let is_same_day =
                |other: &mut LotArrival| !is_first && !other.is_first && (&other.code, other.date) == (&code, date);
            quantity += history.arrivals.extract_if(.., is_same_day).map(|other| other.quantity).sum::<u64>();
            history.arrivals.push(LotArrival { code, date, quantity, is_first });
            true
        });
    }

    /// Forgets the arrival of `parcels`, which a reversal has removed.
    pub(in crate::rules) fn cancel_lot_arrivals(&mut self, item: ItemIndex, parcels: &[Parcel]) {
        self.update_lot_history(item, parcels, |_, history, lot, quantity| {
            let index =
                history.arrivals.iter().rposition(|other| (&other.code, other.quantity) == (&lot.code, quantity));
            index.map(|index| history.arrivals.remove(index)).is_some()
        });
    }

    /// Records that `parcels` have left the stock now, or in a late issue of `issued_on`.
    pub(in crate::rules) fn record_lot_withdrawals(
        &mut self,
        item: ItemIndex,
        parcels: &[Parcel],
        issued_on: Option<Date>,
    ) {
        self.update_lot_history(item, parcels, |executor, history, lot, _| {
            // The late issues of one date are taken to be booked in the order of their handovers.
            let date = issued_on.map_or_else(
                || executor.get_depot_date(),
                |date| RecordedDate::new(date.subtract_days(1), executor.settings.get_epoch()),
            );
            let covers_date = |(other, other_date): &(Lot, RecordedDate)| {
                other == lot && (*other_date == date || executor.resolve_date(*other_date) > date.date)
            };
            if history.withdrawals.iter().any(covers_date) {
                return false;
            }
            history.withdrawals.retain(|(other, _)| other != lot);
            history.withdrawals.push((lot.clone(), date));
            true
        });
    }

    /// Records that `lot` has been recalled or released.
    pub(in crate::rules) fn record_recall_date(
        &mut self,
        item: ItemIndex,
        lot: &LotCode,
        recalled_lots: &RecalledLots,
    ) {
        if self.has_version_3_rules() {
            let RecallDates(mut dates) = self.transaction.get(item).unwrap_or_default();
            dates.retain(|code, date| {
                recalled_lots.0.contains(code) || self.get_age_days(*date) <= MAX_RELEASE_AGE_DAYS
            });
            dates.insert(lot.clone(), self.get_operation_date());
            self.transaction.put(item, &RecallDates(dates));
        }
    }

    /// Rejects a late issue of `date` that has taken `parcels` without naming their lot, if another lot may have been
    /// the first usable one on that date.
    pub(in crate::rules) fn check_lot_order(
        &self,
        item: ItemIndex,
        parcels: &[Parcel],
        date: Date,
    ) -> Result<(), Rejection> {
        if !self.has_version_3_rules() || iter_lots(parcels).next().is_none() {
            return Ok(());
        }
        let LotHistory { mut arrivals, mut withdrawals, horizon } =
            self.transaction.get((self.depot, item)).unwrap_or_default();
        let is_since_handover = |other_date: RecordedDate| self.resolve_date(other_date) >= date;
        arrivals.retain(|arrival| is_since_handover(arrival.date));
        withdrawals.retain(|(_, other_date)| is_since_handover(*other_date));
        let stock = self.get_stock(item);
        // These two return indexes of `arrivals`. `None`, which sorts first, stands for goods from before `date`.
        let find_first_arrival =
            |lot: &Lot| arrivals.iter().position(|it| it.code == lot.code).filter(|&index| arrivals[index].is_first);
        let find_needed_arrival = |lot: &Lot| {
            let mut remainder = i128::from(stock.get_lot_quantity(Some(&lot.code)));
            arrivals.iter().rposition(|arrival| {
                remainder -= if arrival.code == lot.code { i128::from(arrival.quantity) } else { 0 };
                remainder < 0
            })
        };
        let RecalledLots(recalled_codes) = self.transaction.get(item).unwrap_or_default();
        let RecallDates(recall_dates) = self.transaction.get(item).unwrap_or_default();
        let is_changed_since = |lot: &Lot| recall_dates.get(&lot.code).copied().map(is_since_handover);
        let is_before_history = self.get_lot_history_start().0.is_some_and(is_since_handover);
        // A lot that this issue has used up was larger on `date` if it has been drawn from since.
        let is_drawn_since = |lot: &Lot| withdrawals.iter().any(|(other, _)| other.code == lot.code);
        let has_early_spill =
            iter_lots(parcels).any(|lot| is_drawn_since(lot) && iter_lots(parcels).any(|next| lot < next));
        let mut other_lots = iter_lots(&stock.parcels)
            .chain(iter_lots(parcels))
            .chain(withdrawals.iter().map(|(lot, _)| lot))
            .filter(|other| {
                other.expires_on >= date
                    && (!recalled_codes.contains(&other.code) || is_changed_since(other).unwrap_or(is_before_history))
            });
        let may_precede = |other: &Lot, lot: &Lot| {
            let was_usable = lot.expires_on >= date && !recalled_codes.contains(&lot.code);
            let is_skipped = other < lot && iter_lots(parcels).all(|taken| taken.code != other.code);
            other.code != lot.code
                && (is_before_history
                    || !was_usable
                    || is_changed_since(lot) == Some(true)
                    || is_skipped
                    || find_first_arrival(other) < find_needed_arrival(lot) && other > lot)
        };
        let is_uncertain = horizon.is_some_and(is_since_handover)
            || has_early_spill
            || is_before_history && self.may_have_held_other_lot(item, parcels, date)
            || other_lots.any(|other| iter_lots(parcels).any(|lot| may_precede(other, lot)));
        if is_uncertain { Err(Rejection::LotUncertain(self.get_item(item)?.code.clone())) } else { Ok(()) }
    }

    /// Returns whether the depot may have held a lot beside those of `parcels` that had not expired on `date`. Before the
    /// history starts, only a complete undo log tells that.
    fn may_have_held_other_lot(&self, item: ItemIndex, parcels: &[Parcel], date: Date) -> bool {
        let is_other_lot = |lot: &Lot| lot.expires_on >= date && iter_lots(parcels).all(|taken| taken.code != lot.code);
        self.depot_record.undo_log_start > 0
            || self.scan_undo_log(self.depot).any(|(_, record)| iter_lots(&record.into_parcels(item)).any(is_other_lot))
    }

    fn get_lot_history_start(&self) -> LotHistoryStart {
        self.transaction.get(()).unwrap_or(LotHistoryStart((self.height > 1).then(|| self.get_ledger_date())))
    }

    /// Calls `update` with each lot and quantity of `parcels`. It returns whether it has changed the history.
    fn update_lot_history(
        &mut self,
        item: ItemIndex,
        parcels: &[Parcel],
        update: impl Fn(&Self, &mut LotHistory, &Lot, u64) -> bool,
    ) {
        for parcel in parcels {
            let Some(lot) = parcel.lot.as_ref().filter(|_| self.has_version_3_rules()) else { continue };
            let mut history: LotHistory = self.transaction.get((self.depot, item)).unwrap_or_default();
            if update(self, &mut history, lot, parcel.quantity) {
                let LotHistory { arrivals, withdrawals, horizon } = &mut history;
                let evicted_dates = [
                    (arrivals.len() > MAX_LOT_EVENTS).then(|| arrivals.remove(0).date),
                    (withdrawals.len() > MAX_LOT_EVENTS).then(|| withdrawals.remove(0).1),
                    *horizon,
                ];
                *horizon = evicted_dates.into_iter().flatten().max_by_key(|date| self.resolve_date(*date));
                self.transaction.put((self.depot, item), &history);
            }
        }
    }
}
