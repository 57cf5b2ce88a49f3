//! `count`: a physical count corrects the stock. `rules/frozen/counts.rs` has the rules before version 4.

use super::{
    Class, Kind, Properties,
    tags::{SUBTAG_UNCHECKED_COUNT, TAG_COUNT, write_subtag, write_tag},
};
use crate::{
    Catalog, Date, DecodeError, EncodeError, EntryKind, EntryRequest, ItemIndex, Line, MAX_STOCK, MovementKind,
    OccurredOn, ReasonCode, Rejection, RequestError,
    fields::{CountFacts, CutOff, FieldReader, FieldWriter, check_quantity, read_line, write_line},
    rules::{Cause, Executor, Order},
    state::{
        CountEffects, CountOrigin, ExternalChangeKind, LastCount, Lot, Parcel, SystemEntries, UndoRecord,
        sum_quantities,
    },
};

/// A physical count corrects the stock.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Count {
    /// The counted goods.
    pub line: Line,
    /// The ledger's stock when the count was taken. Without it, the stock when the entry is executed.
    pub book_quantity: Option<u64>,
    /// The expiry date of a lot that the depot does not hold yet.
    pub expires_on: Option<Date>,
    /// The cause of the difference.
    pub reason: Option<ReasonCode>,
    /// Whether the submitter states that its surplus is neither moved stock nor a cancelled waybill's goods.
    pub ignores_later_counts: bool,
}

impl Count {
    pub(super) fn read_fields(reader: &mut FieldReader, ignores_later_counts: bool) -> Result<Self, DecodeError> {
        Ok(Self {
            line: read_line(reader)?,
            book_quantity: reader.read_option(FieldReader::read_quantity_or_zero)?,
            expires_on: reader.read_option(FieldReader::read_date)?,
            reason: reader.read_option(FieldReader::read_reason)?,
            ignores_later_counts,
        })
    }

    pub(super) fn take_fields(request: &mut EntryRequest, catalog: &Catalog) -> Result<Self, RequestError> {
        let line = request.take_line(catalog)?;
        let item = &catalog.items[usize::from(line.item)];
        Ok(Self {
            line,
            book_quantity: request.book_quantity.take().map(|quantity| quantity.to_base_units(item)).transpose()?,
            expires_on: request.expires_on.take(),
            reason: request.reason_code.take(),
            ignores_later_counts: std::mem::take(&mut request.ignore_later_counts),
        })
    }
}

impl Kind for Count {
    fn get_properties(&self) -> Properties<'_> {
        let rule_version = if self.ignores_later_counts { 3 } else { 1 };
        Properties { rule_version, class: Class::Stock, lines: std::slice::from_ref(&self.line), card: None }
    }

    fn validate(&self) -> Result<(), EncodeError> {
        check_quantity(self.line.quantity, 0).and(check_quantity(self.book_quantity.unwrap_or(0), 0))
    }

    fn write_fields(&self, writer: &mut FieldWriter) {
        match self.ignores_later_counts {
            false => write_tag(writer, TAG_COUNT),
            true => write_subtag(writer, SUBTAG_UNCHECKED_COUNT),
        }
        write_line(writer, &self.line);
        writer.write_option(self.book_quantity, FieldWriter::write_quantity_or_zero);
        writer.write_option(self.expires_on, FieldWriter::write_date);
        writer.write_option(self.reason, FieldWriter::write_reason);
    }

    fn into_request(self, catalog: &Catalog) -> EntryRequest {
        EntryRequest {
            book_quantity: self.book_quantity.map(Into::into),
            ignore_later_counts: self.ignores_later_counts,
            expires_on: self.expires_on,
            reason_code: self.reason,
            ..EntryRequest::from_line(EntryKind::Count, self.line, catalog)
        }
    }

    fn execute(self, executor: &mut Executor, _: Option<String>) -> Result<(), Rejection> {
        match executor.has_frozen_rules() {
            true => executor.execute_frozen_count(&self.line, self.book_quantity, self.expires_on, self.reason),
            false => executor.execute_count(&self.line, self.book_quantity, self.expires_on),
        }
    }
}

impl Executor<'_> {
    /// Sets the stock to the counted quantity plus the movements that physically follow the count.
    fn execute_count(
        &mut self,
        line: &Line,
        book_quantity: Option<u64>,
        expires_on: Option<Date>,
    ) -> Result<(), Rejection> {
        let (item, lot, stock) = (line.item, line.lot.as_ref(), self.get_stock(line.item));
        self.require_lot_if_tracked(line)?;
        if expires_on.is_some() {
            self.resolve_lot(line, expires_on)?;
        }
        if let Some(code) = lot.filter(|_| expires_on.is_some())
            && stock.parcels.iter().filter(|parcel| line.allows_parcel(parcel)).count() > 1
        {
            return Err(Rejection::SeveralExpiryDates(code.clone()));
        }
        // The count of an earlier release states nothing, so any document may be unbooked.
        let facts = self.document.facts.count.clone();
        let facts = facts.unwrap_or(CountFacts { has_unbooked_documents: true, ..CountFacts::default() });
        let difference = self.compute_difference(line, book_quantity, &facts)?;
        let count = self.create_last_count(item, facts);
        if self.has_version_5_rules() && count.has_unbooked_documents && self.document.facts.count.is_some() {
            self.record_incomplete_count(item, lot, &count);
        }
        self.document.effects.replaced_count = Some((lot.cloned(), self.replace_last_count(item, lot, Some(count))));

        let (quantity, cause) = (difference.unsigned_abs(), MovementKind::CountAdjustment.into());
        let mut parcels = Vec::new();
        if difference > 0 {
            let former_lot =
                lot.filter(|_| stock.get_lot_quantity(lot) == 0).and_then(|it| self.find_standing_lot(item, it));
            let expires_on = expires_on.or(former_lot.map(|lot| lot.expires_on));
            parcels.push(Parcel { lot: self.resolve_lot(line, expires_on)?, quantity });
            self.add_stock(item, &parcels, cause)?;
        } else if difference < 0 {
            parcels = self.remove_stock(&Line { quantity, ..line.clone() }, cause)?;
        } else {
            self.record_movement(item, lot, 0, cause);
            let lot = lot.cloned().zip(expires_on).map(|(code, expires_on)| Lot { code, expires_on });
            self.record_emptied_lots(item, &[Parcel { lot, quantity }], &stock);
        }
        self.append_undo_record(&UndoRecord::Count { item, parcels, is_surplus: difference >= 0 });
        Ok(())
    }

    /// Returns the change of the stock by the count of `line`.
    fn compute_difference(
        &self,
        line: &Line,
        book_quantity: Option<u64>,
        facts: &CountFacts,
    ) -> Result<i64, Rejection> {
        let stock = self.get_stock(line.item).get_lot_quantity(line.lot.as_ref());
        let answer_required = Rejection::AnswerRequired(self.get_item(line.item)?.code.clone());
        let moved_quantity = self.sum_unseen_arrivals(line, facts)?.ok_or(answer_required.clone())?;
        let compute_difference = |later_change: i64| {
            let new_stock = i128::from(line.quantity) + i128::from(later_change) + moved_quantity;
            let difference = new_stock - i128::from(stock);
            (difference.unsigned_abs() <= MAX_STOCK.into()).then_some(difference as i64).ok_or(Rejection::StockOverflow)
        };
        let Some(CutOff { difference, later_change, .. }) = facts.cut_off else {
            // No node has resolved the cut-off of an earlier time that such a count names.
            let is_earlier = self.get_counted_on().is_some_and(|date| date < self.globals.date);
            let is_current = !is_earlier && book_quantity.is_none_or(|quantity| quantity == stock);
            return if is_current { compute_difference(0) } else { Err(answer_required) };
        };
        match (difference, later_change.map(compute_difference).transpose()?) {
            (Some(stated), Some(computed)) if stated != computed => Err(answer_required),
            (stated, computed) => stated.or(computed).ok_or(answer_required),
        }
    }

    /// Sums the stock that officers have moved here since the count of `line` was admitted. Returns `None` if the count may
    /// include those goods, or a load that its sender has taken back since.
    fn sum_unseen_arrivals(&self, line: &Line, facts: &CountFacts) -> Result<Option<i128>, Rejection> {
        let (lot, changes) = (line.lot.as_ref(), self.get_external_changes(self.depot, line.item));
        let first_index = facts.external_change_count.unwrap_or_else(|| {
            self.find_last_count(self.depot, line.item, lot).map_or(0, |count| count.external_change_count)
        });
        let is_admitted = facts.external_change_count.is_some();
        let has_evicted_load = changes.evicted_load.is_some_and(|(index, _)| index >= first_index);
        let mut sum = (!has_evicted_load || !facts.has_unbooked_documents).then_some(0);
        for (_, change) in changes.iter_changes(lot).filter(|&(index, _)| index >= first_index) {
            match change.kind {
                ExternalChangeKind::Departure => {
                    return Err(Rejection::SupersededCount {
                        item: self.get_item(line.item)?.code.clone(),
                        sequence: None,
                    });
                }
                ExternalChangeKind::NoEffect => {}
                ExternalChangeKind::RemovedLoad => sum = None,
                ExternalChangeKind::Arrival | ExternalChangeKind::CancelledLoad { .. }
                    if facts.has_unbooked_documents =>
                {
                    sum = None;
                }
                ExternalChangeKind::Arrival => {
                    sum = sum.filter(|_| is_admitted).map(|sum| sum + i128::from(change.quantity));
                }
                ExternalChangeKind::CancelledLoad { .. } => {}
            }
        }
        Ok(sum)
    }

    fn get_counted_on(&self) -> Option<Date> {
        self.document.facts.occurred_on.and_then(OccurredOn::to_date)
    }

    fn create_last_count(&self, item: ItemIndex, facts: CountFacts) -> LastCount {
        let (sequence, today) = (self.depot_record.next_sequence, self.globals.date);
        let dates = match (self.get_counted_on(), facts.dates) {
            (Some(date), _) => (date, date),
            (None, Some((first_date, last_date))) if facts.cut_off.is_some() => (first_date, last_date),
            // The node's copy of the ledger may have had an old date when it admitted the count.
            (None, dates) => (dates.map_or(today, |(first_date, _)| first_date), today),
        };
        let cut_off = facts.cut_off.unwrap_or(CutOff { end_sequence: sequence, ..CutOff::default() });
        let SystemEntries(mut system_sequences) = self.transaction.get(self.depot).unwrap_or_default();
        system_sequences.retain(|&other| cut_off.first_pending_sequence.is_some_and(|first| other >= first));
        let resolve_bound = |bound: u64| {
            system_sequences
                .iter()
                .fold(bound.min(sequence), |bound, &other| bound + u64::from(other < bound))
                .min(sequence)
        };
        let counted_ranges = cut_off.counted_ranges.iter().map(|it| resolve_bound(it.start)..resolve_bound(it.end));
        let end_sequence = resolve_bound(cut_off.end_sequence);
        LastCount {
            origin: CountOrigin::Count,
            sequence,
            end_sequence,
            uncertain_entry_count: resolve_bound(cut_off.end_sequence.saturating_add(cut_off.uncertain_entry_count))
                - end_sequence,
            counted_ranges: counted_ranges.collect(),
            dates: (dates.0.min(today), dates.1.min(today)),
            epoch: self.settings.get_epoch(),
            has_unbooked_documents: facts.has_unbooked_documents,
            external_change_count: self.get_external_changes(self.depot, item).change_count,
            is_reversible: true,
            has_retracted_entry: false,
        }
    }

    /// Takes back the count `sequence`, which added `parcels` if `is_surplus` and otherwise removed them. If a later count
    /// stands, the difference becomes part of that one.
    pub(super) fn undo_count(
        &mut self,
        sequence: u64,
        item: ItemIndex,
        parcels: &[Parcel],
        is_surplus: bool,
    ) -> Result<(), Rejection> {
        self.delete_incomplete_count(item, sequence);
        let replaced_count =
            self.transaction.get((self.depot, sequence)).and_then(|it: CountEffects| it.replaced_count);
        let lot = match (&replaced_count, parcels.first()) {
            (Some((lot, _)), _) => lot.clone(),
            (None, Some(parcel)) => parcel.lot_code().cloned(),
            (None, None) => return Ok(()),
        };
        let (lot, sign) = (lot.as_ref(), if is_surplus { -1 } else { 1 });
        let is_replaced = match self.find_last_count(self.depot, item, lot) {
            None => false,
            Some(count)
                if count.sequence == sequence && !count.is_reversible || count.origin == CountOrigin::Evicted =>
            {
                return Err(Rejection::IrreversibleCount(sequence));
            }
            Some(count) if count.get_open_order(Some(sequence)) == Order::Possible => {
                self.decide_last_count(item, lot, sign * sum_quantities(parcels) as i64)
            }
            Some(count) => count.sequence != sequence,
        };
        let cause = Cause::create_reversal(MovementKind::CountAdjustment);
        if is_replaced {
            parcels.iter().for_each(|parcel| self.reclassify_parcel(item, parcel, sign, cause));
            // The later count would otherwise restore this one when it is reversed.
            self.make_count_irreversible(item, lot);
            return Ok(());
        }
        if let Some((_, count)) = replaced_count {
            self.replace_last_count(item, lot, count);
        }
        if is_surplus { self.remove_parcels(item, parcels, cause) } else { self.add_stock(item, parcels, cause) }
    }
}
