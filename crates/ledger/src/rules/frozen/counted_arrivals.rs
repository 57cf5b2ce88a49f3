//! Finds a count that may have seen the goods of a confirmation, a return or a stock move before that was booked.

use slotledger_crypto::NodeIndex;

use crate::rules::Executor;
use crate::{
    AdminError, Date, ItemIndex, Line, LotCode,
    state::{Cargo, CountHistory, CountHorizon, Parcel, Stock, UndoRecord, WaybillEpochs},
};

/// Officers are taken to sign a stock move within this time after its goods have arrived.
pub(super) const MAX_MOVE_DELAY_DAYS: u16 = 7;
/// A surplus of up to the stock divided by this is an ordinary weighing difference, and blocks no stock move.
const ORDINARY_SURPLUS_DIVISOR: u64 = 100;

/// Returns whether a count's `surplus` may be an arrival of `quantity`.
pub(super) fn may_include_arrival(surplus: u64, quantity: u64) -> bool {
    surplus > quantity / 2
}

/// Returns whether the `surplus` of a count of `stock` may include a stock move of `quantity`, if all moves of those
/// goods can have `total`.
pub(in crate::rules) fn may_include_move(surplus: u64, quantity: u64, total: u64, stock: u64) -> bool {
    may_include_arrival(surplus, quantity)
        && surplus <= total.saturating_mul(2)
        && surplus > stock / ORDINARY_SURPLUS_DIVISOR
}

/// The goods of one lot that a line of a confirmation may take out of transit.
pub(super) struct Arrival {
    line: Line,
    /// The date of their oldest waybill.
    sent_on: Date,
    /// Whether that may have been booked under the first rule version.
    is_legacy: bool,
}

impl Executor<'_> {
    /// Returns the sequence number of a count that may have taken `cargos` of `sender`'s waybill of `sent_on` into
    /// stock, unless the executing entry denies that. `allows_recount` is as in [`Self::find_counted_arrival`].
    pub fn find_counted_cargo(
        &self,
        sender: NodeIndex,
        sent_on: Date,
        cargos: &[Cargo],
        allows_recount: bool,
    ) -> Option<u64> {
        if !self.has_version_3_rules() || self.ignores_later_counts {
            return None;
        }
        let arrivals = Vec::from_iter(cargos.iter().flat_map(|Cargo { waybill, item, parcels }| {
            let (sent_on, is_legacy) = self.resolve_waybill_date(sender, *waybill, sent_on);
            let lines =
                parcels.iter().map(|it| Line { item: *item, quantity: it.quantity, lot: it.lot_code().cloned() });
            lines.map(move |line| Arrival { line, sent_on, is_legacy })
        }));
        self.find_counted_arrival(&arrivals, allows_recount).map(|(sequence, _)| sequence)
    }

    /// Rejects the move of `parcels` to this depot if a recent count has found a surplus of about their quantity.
    pub(in crate::rules) fn check_moved_parcels(&self, item: ItemIndex, parcels: &[Parcel]) -> Result<(), AdminError> {
        let (history, stock) = (self.get_count_history(item), self.get_stock(item));
        for parcel in parcels.iter().filter(|_| self.has_version_3_rules()) {
            let same_parcels = parcels.iter().filter(|other| other.lot_code() == parcel.lot_code());
            let unmoved_quantity =
                same_parcels.map(|it| it.quantity).sum::<u64>() + self.sum_departed_stock(item, parcel.lot_code());
            let may_include_parcel = |count: &CountHorizon| {
                let moves = history
                    .stock_moves
                    .iter()
                    .filter(|it| it.sequence > count.sequence && it.lot.as_ref() == parcel.lot_code());
                let total = unmoved_quantity + moves.map(|it| it.quantity.max(0) as u64).sum::<u64>();
                let is_match = |surplus| {
                    may_include_move(surplus, parcel.quantity, total, stock.get_lot_quantity(parcel.lot_code()))
                };
                self.get_age_days(count.date) <= MAX_MOVE_DELAY_DAYS
                    && (is_match(count.surplus) || is_match(count.increase))
            };
            if let Some(count) = history.iter_as_horizons(parcel.lot_code()).find(may_include_parcel) {
                return Err(AdminError::Invalid(format!(
                    "the count in entry {} of depot {} found a surplus that may be the moved goods; reverse it, propose \
                     the move again and then count, or wait until it is over {MAX_MOVE_DELAY_DAYS} days old",
                    count.sequence, self.depot
                )));
            }
        }
        Ok(())
    }

    /// Returns what the suspended and removed depots hold of `lot`, which a count may have seen together with moved goods.
    pub(in crate::rules) fn sum_departed_stock(&self, item: ItemIndex, lot: Option<&LotCode>) -> u64 {
        let depots = (0..self.committee.node_count() as NodeIndex).filter(|&it| !self.committee.members().contains(it));
        depots.filter_map(|depot| self.transaction.get::<Stock>((depot, item))).map(|it| it.get_lot_quantity(lot)).sum()
    }

    /// Returns the sequence number and date of the last count whose surplus may include one of `arrivals`. If
    /// `allows_recount`, one later count may have removed that surplus.
    fn find_counted_arrival(&self, arrivals: &[Arrival], allows_recount: bool) -> Option<(u64, Date)> {
        let find_count = |arrival @ Arrival { line, sent_on, .. }: &Arrival| {
            let lines = arrivals.iter().map(|other| &other.line);
            let total: u64 =
                lines.filter(|it| (it.item, &it.lot) == (line.item, &line.lot)).map(|it| it.quantity).sum();
            let history = self.get_count_history(line.item);
            let may_include_line = |count: &CountHorizon| {
                let date = self.resolve_date(count.date);
                let may_follow_waybill = count.has_transit && date >= *sent_on;
                // A waybill may be booked on the day after its goods left. A larger surplus before it is a first count.
                let may_precede_waybill = date >= sent_on.subtract_days(1) && count.surplus <= 2 * total;
                may_include_arrival(count.surplus, line.quantity)
                    && (may_follow_waybill || may_precede_waybill)
                    && !(allows_recount && self.is_surplus_removed(&history, count, line))
            };
            let counts = history.iter_as_horizons(line.lot.as_ref()).filter(may_include_line);
            counts
                .map(|count| (count.sequence, self.resolve_date(count.date)))
                .max()
                .max(self.find_legacy_surplus(arrival))
        };
        arrivals.iter().filter_map(find_count).max()
    }

    /// Returns whether one count after `count` has found a shortage that takes `line` out of its surplus again.
    fn is_surplus_removed(&self, history: &CountHistory, count: &CountHorizon, line: &Line) -> bool {
        let logged_counts =
            history.iter_counts(line.lot.as_ref()).filter(|it| it.sequence > count.sequence && !it.is_reversed);
        let records = self.transaction.scan((self.depot, count.sequence + 1)..=(self.depot, u64::MAX));
        // The undo log may still have an evicted count.
        let undoable_shortages = records.filter_map(|(_, record)| match record {
            UndoRecord::Count { item, parcels, is_surplus: false } if item == line.item => {
                Some(parcels.iter().filter(|parcel| line.allows_parcel(parcel)).map(|parcel| parcel.quantity).sum())
            }
            _ => None,
        });
        logged_counts.map(|it| it.difference.min(0).unsigned_abs()).chain(undoable_shortages).any(|shortage| {
            may_include_arrival(shortage, line.quantity)
                && !may_include_arrival(count.surplus.saturating_sub(shortage), line.quantity)
        })
    }

    /// Returns what is in transit to the depot of `lot`.
    pub(in crate::rules) fn sum_inbound_quantity(&self, item: ItemIndex, lot: Option<&LotCode>) -> u64 {
        let parcels = self.iter_inbound_waybills(item).flat_map(|waybill| waybill.parcels);
        parcels.filter(|parcel| parcel.lot_code() == lot).map(|parcel| parcel.quantity).fold(0, u64::saturating_add)
    }

    /// Records the number of date corrections before the waybill that the executing entry books.
    pub(in crate::rules) fn record_waybill_epoch(&mut self) {
        let (WaybillEpochs(mut epochs), epoch) =
            (self.transaction.get(self.depot).unwrap_or_default(), self.settings.get_epoch());
        if self.has_version_3_rules() && epochs.last().is_none_or(|&(_, last_epoch)| last_epoch != epoch) {
            epochs.push((self.depot_record.next_sequence, epoch));
            self.transaction.put(self.depot, &WaybillEpochs(epochs));
        }
    }

    /// Returns the corrected date of a waybill, and whether it may have been booked under the first rule version.
    fn resolve_waybill_date(&self, sender: NodeIndex, number: u64, sent_on: Date) -> (Date, bool) {
        let WaybillEpochs(epochs) = self.transaction.get(sender).unwrap_or_default();
        let epoch = epochs.iter().rfind(|&&(first_number, _)| first_number <= number).map(|&(_, epoch)| epoch);
        let is_legacy = epoch.is_none() && (self.has_legacy_rules() || sent_on <= self.settings.history_start);
        let epoch = epoch.or_else(|| self.settings.find_set_back(sent_on)).unwrap_or(self.settings.get_epoch());
        (self.settings.correct_recorded_date(sent_on, epoch), is_legacy)
    }

    /// Returns the last count that found a surplus under the first rule version, if `arrival` may have been in transit
    /// then. That version recorded neither its size nor its date, which is at most that of the depot's next issue.
    fn find_legacy_surplus(&self, arrival: &Arrival) -> Option<(u64, Date)> {
        let sequence = self.get_stock(arrival.line.item).surplus_sequence.filter(|_| arrival.is_legacy)?;
        let mut records = self.transaction.scan((self.depot, sequence)..=(self.depot, u64::MAX));
        let issue_date = records.find_map(|(_, record)| match record {
            UndoRecord::Issue(handover) | UndoRecord::Basket(handover) => Some(handover.date),
            _ => None,
        });
        let date = issue_date.unwrap_or(self.globals.date);
        (date >= arrival.sent_on).then_some((sequence, date))
    }
}
