//! Goods that a depot may have counted although none of its own entries has booked them: the load of an open waybill,
//! and stock that officers move.

use slotledger_crypto::NodeIndex;

use super::{
    Executor,
    reclassification::{Document, Order, Timing, UndecidedGoods},
    stock::Cause,
    transfers::create_cause,
};
use crate::{
    AdminError, ItemIndex, LotCode, MovementKind, OccurredOn, Rejection,
    fields::{Answers, Facts},
    state::{
        CancelledArrivals, Cargo, CountEffects, CountHistory, CountOrigin, DepotRecord, ExternalChange,
        ExternalChangeKind, ExternalChanges, LastCount, Parcel, WaybillFacts,
    },
};

/// What officers state about a stock move.
#[derive(Clone, Copy)]
pub(super) struct MoveStatement<'a> {
    pub is_counted: bool,
    /// If not empty, `is_counted` holds for these items, and no count includes the others.
    pub items: &'a [ItemIndex],
    /// The statement says nothing about the destination's counts from this sequence number on.
    pub end_sequence: u64,
}

impl Executor<'_> {
    /// Records the position of the executing entry's waybill among the entries of its `receiver`.
    pub(super) fn record_waybill_facts(&mut self, receiver: NodeIndex) {
        let facts = WaybillFacts {
            receiver_end_sequence: self.get_stored_end_sequence(receiver),
            counted_goods: std::mem::take(&mut self.document.effects.counted_goods),
        };
        self.transaction.put((self.depot, self.depot_record.next_sequence), &facts);
    }

    fn get_stored_end_sequence(&self, depot: NodeIndex) -> u64 {
        self.transaction.get::<DepotRecord>(depot).map_or(0, |record| record.next_sequence)
    }

    /// Returns what is known about whether `receiver`'s last count included `parcel` of `cargo` from `sender`.
    fn find_load_order(
        &self,
        (sender, receiver): (NodeIndex, NodeIndex),
        cargo: &Cargo,
        parcel: &Parcel,
    ) -> Option<(LastCount, Order)> {
        let count = self.find_last_count(receiver, cargo.item, parcel.lot_code())?;
        let facts: Option<WaybillFacts> = self.transaction.get((sender, cargo.waybill));
        let is_earlier_count = matches!(count.origin, CountOrigin::EarlierRules { .. });
        let order = if self.document.timing.precedes_count(count.dates) == Some(true) {
            // The load had left again.
            Order::Decided { is_counted: false }
        } else if facts
            .map_or(count.get_load_end() > 0, |it| !is_earlier_count && it.receiver_end_sequence < count.get_load_end())
        {
            count.get_open_order(None)
        } else {
            Order::Presumed
        };
        Some((count, order))
    }

    /// Takes those of `cargos` from the stock that the depot has counted, and now returns to `sender`.
    pub fn remove_counted_loads(&mut self, sender: NodeIndex, cargos: &[Cargo]) -> Result<(), Rejection> {
        for cargo @ &Cargo { waybill, item, ref parcels } in cargos {
            let mut counted_parcels = Vec::new();
            for parcel in parcels {
                let Some((count, order)) = self.find_load_order((sender, self.depot), cargo, parcel) else { continue };
                let goods = (item, parcel.lot_code().cloned());
                // An unanswered question must not fail for lack of stock.
                if self.document.decide_order(goods, -(parcel.quantity as i64), count, order)
                    && self.document.facts.answers != Answers::None
                {
                    self.make_count_irreversible(item, parcel.lot_code());
                    counted_parcels.push(parcel.clone());
                }
            }
            if !counted_parcels.is_empty() {
                self.remove_parcels(item, &counted_parcels, MovementKind::CountAdjustment.into())?;
                self.document.effects.removed_loads.push(Cargo { waybill, item, parcels: counted_parcels });
            }
        }
        Ok(())
    }

    /// Gives back what the return `sequence` took from the stock, unless a later count reflects that.
    pub fn restore_counted_loads(&mut self, sequence: u64) -> Result<(), Rejection> {
        let effects: CountEffects = self.transaction.get((self.depot, sequence)).unwrap_or_default();
        for Cargo { item, parcels, .. } in effects.removed_loads {
            for parcel in self.apply_expiry_changes(sequence, item, &parcels)? {
                if !self.decide_last_count(item, parcel.lot_code(), parcel.quantity as i64) {
                    self.add_stock(item, &[parcel], Cause::create_reversal(MovementKind::CountAdjustment))?;
                }
            }
        }
        Ok(())
    }

    /// Records at `receiver` that the depot takes `cargos` back, and which of them a count there may include.
    pub fn cancel_loads(&mut self, receiver: NodeIndex, cargos: &[Cargo]) -> Result<(), Rejection> {
        for cargo in cargos {
            for parcel in &cargo.parcels {
                if let Some((count, order @ (Order::Open | Order::Possible))) =
                    self.find_load_order((self.depot, receiver), cargo, parcel)
                {
                    if self.document.facts.counted_loads.get(self.document.undecided_loads.len()) == Some(&true) {
                        // A member books the return itself, so that no other depot's statement changes its stock.
                        if self.committee.members().contains(receiver) {
                            return Err(Rejection::AnswerRequired(self.get_item(cargo.item)?.code.clone()));
                        }
                        self.check_moved_load(&count, cargo.item, parcel.lot_code())?;
                        self.remove_departed_load(receiver, cargo, parcel)?;
                    }
                    let (goods, quantity) = ((cargo.item, parcel.lot_code().cloned()), parcel.quantity as i64);
                    self.document.undecided_loads.push(UndecidedGoods { goods, quantity, count, order });
                }
                let kind = ExternalChangeKind::CancelledLoad { waybill: cargo.waybill };
                let change =
                    self.create_external_change(kind, self.depot, parcel, self.get_stored_end_sequence(receiver));
                self.record_external_change(receiver, cargo.item, change);
            }
        }
        Ok(())
    }

    /// Fails if `count` is a stock move whose destination has not counted `item` and `lot` since. That depot's stock
    /// then still includes the load.
    pub fn check_moved_load(&self, count: &LastCount, item: ItemIndex, lot: Option<&LotCode>) -> Result<(), Rejection> {
        let CountOrigin::StockMove { destination: (destination, end_sequence), .. } = count.origin else {
            return Ok(());
        };
        match self.find_last_count(destination, item, lot) {
            Some(count) if count.origin == CountOrigin::Count && count.end_sequence >= end_sequence => Ok(()),
            _ => Err(Rejection::LoadMoved { destination, item: self.get_item(item)?.code.clone() }),
        }
    }

    /// Takes `parcel` of `cargo` from the stock of the departed `receiver`, as far as that still holds it. From rule version
    /// 5 it fails instead, so that no depot's statement lowers another's stock.
    fn remove_departed_load(&mut self, receiver: NodeIndex, cargo: &Cargo, parcel: &Parcel) -> Result<(), Rejection> {
        let (&Cargo { waybill, item, .. }, sender) = (cargo, std::mem::replace(&mut self.depot, receiver));
        let quantity = parcel.quantity.min(self.get_stock(item).get_lot_quantity(parcel.lot_code()));
        if quantity > 0 && self.has_version_5_rules() {
            self.depot = sender;
            return Err(Rejection::LoadAtDepartedDepot(receiver));
        }
        let parcels = vec![Parcel { quantity, ..parcel.clone() }];
        self.make_count_irreversible(item, parcel.lot_code());
        let result = self.remove_parcels(item, &parcels, create_cause(MovementKind::CountAdjustment, sender, false));
        self.depot = sender;
        let end_sequence = self.get_stored_end_sequence(receiver);
        let change = self.create_external_change(ExternalChangeKind::RemovedLoad, sender, &parcels[0], end_sequence);
        self.record_external_change(receiver, item, change);
        self.document.effects.removed_loads.push(Cargo { waybill, item, parcels });
        result
    }

    /// Records that the depot's `cargos` are in transit to `receiver` again.
    pub fn reopen_loads(&mut self, receiver: NodeIndex, cargos: &[Cargo]) {
        for &Cargo { waybill, item, .. } in cargos {
            let mut record = self.get_external_changes(receiver, item);
            record.reopen_load(self.depot, waybill);
            self.transaction.put((receiver, item), &record);
        }
    }

    /// Moves `stocks`, which `from` no longer holds, to `to`. They are a count of zero at `from`, and an undated arrival.
    pub(super) fn move_parcels(
        &mut self,
        (from, to): (NodeIndex, NodeIndex),
        stocks: &[(ItemIndex, Vec<Parcel>)],
        statement: Option<MoveStatement>,
    ) -> Result<(), AdminError> {
        let stored_end_sequence = self.get_stored_end_sequence(to);
        let end_sequence = if self.depot == to { self.depot_record.next_sequence } else { stored_end_sequence };
        let submitting_depot = std::mem::replace(&mut self.depot, to);
        let result = self.list_counted_goods(stocks, statement).and_then(|counted_goods| {
            for &(item, ref parcels) in stocks {
                self.depot = from;
                self.record_parcels(item, parcels, -1, create_cause(MovementKind::TransferOut, to, false));
                parcels.iter().for_each(|parcel| self.record_departure(item, parcel, (to, end_sequence)));
                self.depot = to;
                for parcel in parcels {
                    let is_counted = counted_goods.contains(&(item, parcel.lot_code().cloned()));
                    self.record_arrival(item, parcel, is_counted, (from, end_sequence))?;
                }
            }
            Ok(())
        });
        (self.depot, self.document) = (submitting_depot, Document::default());
        result
    }

    /// Returns the goods of `stocks` that the depot's last counts include.
    fn list_counted_goods(
        &mut self,
        stocks: &[(ItemIndex, Vec<Parcel>)],
        statement: Option<MoveStatement>,
    ) -> Result<Vec<(ItemIndex, Option<LotCode>)>, AdminError> {
        let timing = Timing { occurred_on: OccurredOn::Unknown, target_sequence: None };
        self.document = Document { timing, facts: Facts::default(), ..Document::default() };
        for (item, parcels) in stocks {
            parcels.iter().for_each(|parcel| _ = self.decide_last_count(*item, parcel.lot_code(), 0));
        }
        let mut undecided_goods = std::mem::take(&mut self.document).undecided_goods;
        // A statement is about the counts that may have preceded documents, or else about all.
        let open_goods = undecided_goods.iter().filter(|undecided| undecided.order == Order::Open);
        let last_open_goods = open_goods.max_by_key(|it| it.count.get_next_sequence()).cloned();
        let min_end_sequence = last_open_goods.as_ref().map_or(0, |it| it.count.get_next_sequence());
        match (statement.filter(|it| it.end_sequence >= min_end_sequence), last_open_goods) {
            (Some(MoveStatement { is_counted: false, .. }), _) | (None, None) => undecided_goods.clear(),
            (Some(MoveStatement { items: items @ [_, ..], .. }), _) => {
                undecided_goods.retain(|undecided| items.contains(&undecided.goods.0));
            }
            (Some(_), Some(_)) => undecided_goods.retain(|undecided| undecided.order == Order::Open),
            (Some(_), None) => {
                undecided_goods.retain(|it| it.count.origin != CountOrigin::EarlierRules { is_logged: false });
            }
            (None, Some(UndecidedGoods { goods: (item, _), count, .. })) => {
                return Err(AdminError::Invalid(format!(
                    "{} counted {} in entry {} while documents were unbooked; propose the move again with --is-counted \
                     true if that count included the moved goods, or else with --is-counted false",
                    self.catalog.get_depot_name(self.depot),
                    self.catalog.items[usize::from(item)].get_name(),
                    count.sequence
                )));
            }
        }
        Ok(undecided_goods.into_iter().map(|undecided| undecided.goods).collect())
    }

    fn record_departure(&mut self, item: ItemIndex, parcel: &Parcel, destination: (NodeIndex, u64)) {
        let (end_sequence, today) = (self.get_stored_end_sequence(self.depot), self.globals.date);
        let change = self.create_external_change(ExternalChangeKind::Departure, destination.0, parcel, end_sequence);
        self.record_external_change(self.depot, item, change);
        self.record_emptied_lots(item, std::slice::from_ref(parcel), &self.get_stock(item));
        let load_end = self.find_last_count(self.depot, item, parcel.lot_code()).map_or(0, |it| it.get_load_end());
        let count = LastCount {
            origin: CountOrigin::StockMove { load_end, destination },
            sequence: end_sequence,
            end_sequence,
            uncertain_entry_count: 0,
            counted_ranges: Vec::new(),
            dates: (today, today),
            epoch: self.settings.get_epoch(),
            has_unbooked_documents: true,
            external_change_count: self.get_external_changes(self.depot, item).change_count,
            is_reversible: true,
            has_retracted_entry: false,
        };
        self.replace_last_count(item, parcel.lot_code(), Some(count));
    }

    fn record_arrival(
        &mut self,
        item: ItemIndex,
        parcel: &Parcel,
        is_counted: bool,
        (source, end_sequence): (NodeIndex, u64),
    ) -> Result<(), AdminError> {
        let cause = create_cause(MovementKind::TransferIn, source, false);
        if is_counted {
            self.reclassify_parcel(item, parcel, 1, cause);
        } else {
            self.add_stock_within(item, std::slice::from_ref(parcel), cause, usize::MAX)
                .map_err(|rejection| AdminError::Invalid(rejection.to_string()))?;
        }
        let kind = if is_counted { ExternalChangeKind::NoEffect } else { ExternalChangeKind::Arrival };
        self.record_external_change(self.depot, item, self.create_external_change(kind, source, parcel, end_sequence));
        Ok(())
    }

    fn create_external_change(
        &self,
        kind: ExternalChangeKind,
        other_depot: NodeIndex,
        parcel: &Parcel,
        end_sequence: u64,
    ) -> ExternalChange {
        let (lot, quantity, date) = (parcel.lot_code().cloned(), parcel.quantity, self.get_ledger_date());
        ExternalChange { kind, other_depot, lot, quantity, end_sequence, date }
    }

    fn record_external_change(&mut self, depot: NodeIndex, item: ItemIndex, change: ExternalChange) {
        let mut record = self.get_external_changes(depot, item);
        record.add_change(change);
        self.transaction.put((depot, item), &record);
    }

    /// Returns the record of `depot` and `item`, or else what rule version 3 has recorded.
    pub fn get_external_changes(&self, depot: NodeIndex, item: ItemIndex) -> ExternalChanges {
        self.transaction.get((depot, item)).unwrap_or_else(|| {
            let history: CountHistory = self.transaction.get((depot, item)).unwrap_or_default();
            let CancelledArrivals(arrivals) = self.transaction.get((depot, item)).unwrap_or_default();
            let loads = arrivals.into_iter().map(|arrival| ExternalChange {
                kind: ExternalChangeKind::CancelledLoad { waybill: arrival.waybill },
                other_depot: arrival.sender,
                lot: arrival.lot,
                quantity: arrival.quantity,
                end_sequence: 0,
                date: arrival.date,
            });
            let moves = history.stock_moves.into_iter().map(|stock_move| ExternalChange {
                kind: if stock_move.quantity > 0 { ExternalChangeKind::Arrival } else { ExternalChangeKind::Departure },
                other_depot: stock_move.from,
                lot: stock_move.lot,
                quantity: stock_move.quantity.unsigned_abs(),
                end_sequence: stock_move.sequence,
                date: stock_move.date,
            });
            let mut record = ExternalChanges::default();
            loads.chain(moves).for_each(|change| record.add_change(change));
            record
        })
    }
}
