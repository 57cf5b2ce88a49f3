//! When a depot's lots arrived and ran out. A late issue that names no lot needs that, because the order of expiry
//! selects the lot of its handover only if the depot held the same lots then.

use super::{Executor, stock::Cause};
use crate::{
    Date, ItemIndex, LotCode, MovementKind, Rejection,
    state::{Lot, LotEvent, LotHistory, Parcel, RecallDates, RecalledLots, RecordedDate},
};

const MAX_LOT_EVENTS: usize = 64;
/// The release of a lot is forgotten after this.
const MAX_RELEASE_AGE_DAYS: u16 = 366;

fn iter_lots(parcels: &[Parcel]) -> impl Iterator<Item = &Lot> {
    parcels.iter().filter_map(|parcel| parcel.lot.as_ref())
}

impl Executor<'_> {
    /// Records the arrival or the departure of each lot of `moved_parcels` whose code `other_parcels` lack. Those are
    /// the stock before an arrival, and after a departure.
    pub(super) fn record_lot_events(
        &mut self,
        item: ItemIndex,
        moved_parcels: &[Parcel],
        other_parcels: &[Parcel],
        is_arrival: bool,
        cause: Cause,
    ) {
        // A lot that late issues have used up cannot have supplied further ones.
        if !self.has_version_3_rules() || cause.kind == MovementKind::LateIssue && !cause.is_reversal {
            return;
        }
        for lot in iter_lots(moved_parcels).filter(|lot| iter_lots(other_parcels).all(|other| other.code != lot.code)) {
            let mut history: LotHistory = self.transaction.get((self.depot, item)).unwrap_or_default();
            let last_index = history.events.iter().rposition(|event| event.lot.code == lot.code);
            if !cause.is_reversal {
                history.events.push(LotEvent { lot: lot.clone(), date: self.get_depot_date(), is_arrival });
            } else if let Some(index) = last_index.filter(|&index| history.events[index].is_arrival != is_arrival) {
                history.events.remove(index);
            }
            if history.events.len() > MAX_LOT_EVENTS {
                history.horizon = Some(history.events.remove(0).date);
            }
            self.transaction.put((self.depot, item), &history);
        }
    }

    /// Records that `lot` has been recalled or released.
    pub(super) fn record_recall_date(&mut self, item: ItemIndex, lot: &LotCode, recalled_lots: &RecalledLots) {
        if self.has_version_3_rules() {
            let RecallDates(mut dates) = self.transaction.get(item).unwrap_or_default();
            dates.retain(|code, date| {
                recalled_lots.0.contains(code) || self.get_age_days(*date) <= MAX_RELEASE_AGE_DAYS
            });
            dates.insert(lot.clone(), RecordedDate { date: self.globals.date, epoch: self.settings.get_epoch() });
            self.transaction.put(item, &RecallDates(dates));
        }
    }

    /// Rejects a late issue of `date` that has taken `parcels` without naming their lot, if another lot may have been
    /// the first usable one on that date.
    pub(super) fn check_lot_order(&self, item: ItemIndex, parcels: &[Parcel], date: Date) -> Result<(), Rejection> {
        if !self.has_version_3_rules() || iter_lots(parcels).next().is_none() {
            return Ok(());
        }
        let LotHistory { mut events, horizon } = self.transaction.get((self.depot, item)).unwrap_or_default();
        events.retain(|event| self.resolve_date(event.date) >= date);
        // `None`, which sorts first, stands for a lot that the depot held before `date`.
        let find_arrival = |lot: &Lot| {
            events.iter().position(|event| event.lot.code == lot.code).filter(|&index| events[index].is_arrival)
        };
        let RecalledLots(recalled_codes) = self.transaction.get(item).unwrap_or_default();
        let RecallDates(recall_dates) = self.transaction.get(item).unwrap_or_default();
        let is_changed_since = |lot: &Lot| recall_dates.get(&lot.code).map(|it| self.resolve_date(*it) >= date);
        let stock = self.get_stock(item);
        let departed_lots = events.iter().filter(|event| !event.is_arrival).map(|event| &event.lot);
        let mut other_lots = iter_lots(&stock.parcels).chain(departed_lots).filter(|other| {
            other.expires_on >= date
                && !(recalled_codes.contains(&other.code) && is_changed_since(other) == Some(false))
                && iter_lots(parcels).all(|lot| lot.code != other.code)
        });
        let may_precede = |other: &Lot, lot: &Lot| {
            let was_usable = lot.expires_on >= date && !recalled_codes.contains(&lot.code);
            !was_usable || is_changed_since(lot) == Some(true) || other < lot || find_arrival(other) < find_arrival(lot)
        };
        let is_uncertain = horizon.is_some_and(|horizon| self.resolve_date(horizon) >= date)
            || other_lots.any(|other| iter_lots(parcels).any(|lot| may_precede(other, lot)));
        if is_uncertain { Err(Rejection::LotUncertain(self.get_item(item)?.code.clone())) } else { Ok(()) }
    }
}
