//! `issue` and `basket`: goods are handed over now. `rules/offline/issue.rs` books those of the offline counter, and
//! `rules/handovers/dated_issue.rs` those with a date.

use super::{
    Class, Kind, Properties,
    tags::{TAG_INDEXED_ISSUE, TAG_ISSUE, write_tag},
};
use crate::{
    Beneficiary, Card, CardNumber, Catalog, Date, DecodeError, EncodeError, EntryKind, EntryRequest, Line,
    MAX_BASKET_LINES, MovementKind, REGISTER_INDEX_BASE, Rejection, Remainder, RequestError,
    fields::{
        CARD_ORDER, FieldReader, FieldWriter, ITEM_ORDER, SHORT_CARD_BITS, check_card, check_lines, read_lines,
        read_register_index, write_line,
    },
    request::{FindCard, resolve_lines, take_field},
    rules::{Executor, get_first_card, iter_distinct_items, sum_requested},
    state::{Charge, Handover, Household, IssuedLine, ReversedChange, UndoRecord},
};

const LINE_COUNT_BITS: u32 = MAX_BASKET_LINES.ilog2();
/// The order of the exponential-Golomb code of a recipient.
const RECIPIENT_ORDER: u32 = 5;

/// Stock is handed over. With several lines it is a basket, which applies completely or not at all.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Issue {
    /// Who receives the goods.
    pub beneficiary: Beneficiary,
    /// 1 to [`MAX_BASKET_LINES`] lines.
    pub lines: Vec<Line>,
}

impl Issue {
    pub(super) fn read_short_form(reader: &mut FieldReader) -> Result<Self, DecodeError> {
        let beneficiary = Beneficiary::Household(reader.read_fixed(SHORT_CARD_BITS)?);
        let line = Line { item: reader.read_golomb(ITEM_ORDER, "item")?, quantity: reader.read_quantity()?, lot: None };
        Ok(Self { beneficiary, lines: vec![line] })
    }

    pub(super) fn read_indexed_form(reader: &mut FieldReader) -> Result<Self, DecodeError> {
        let beneficiary = Beneficiary::Household(read_register_index(reader)?);
        let line_count = u64::from(reader.read_golomb::<u8>(0, "lines")?) + 1;
        Ok(Self { beneficiary, lines: read_lines(reader, line_count)? })
    }

    pub(super) fn read_fields(reader: &mut FieldReader) -> Result<Self, DecodeError> {
        let (beneficiary, lines) = read_basket(reader, |reader| reader.read_golomb(CARD_ORDER, "household"))?;
        Ok(Self { beneficiary, lines })
    }

    pub(super) fn take_fields(
        request: &mut EntryRequest,
        catalog: &Catalog,
        find_card: FindCard,
    ) -> Result<Self, RequestError> {
        let lines = match request.kind == EntryKind::Basket {
            true => resolve_lines(take_field(&mut request.lines, request.kind, "lines")?, catalog)?,
            false => vec![request.take_line(catalog)?],
        };
        Ok(Self { lines, beneficiary: request.take_beneficiary(catalog, find_card)? })
    }
}

impl Kind for Issue {
    fn get_properties(&self) -> Properties<'_> {
        let card = self.beneficiary.get_card();
        let rule_version = if card.is_none_or(|card| Card::Number(card).is_legacy()) { 1 } else { 2 };
        Properties { rule_version, class: Class::Handover(self.beneficiary), lines: &self.lines, card }
    }

    fn validate(&self) -> Result<(), EncodeError> {
        check_basket(self.beneficiary, &self.lines)
    }

    fn write_fields(&self, writer: &mut FieldWriter) {
        match (self.beneficiary, &self.lines[..]) {
            (Beneficiary::Household(card), &[Line { item, quantity, lot: None }]) if card >> SHORT_CARD_BITS == 0 => {
                // The most frequent entry has a zero bit instead of a tag.
                writer.write_flag(false);
                writer.write_fixed(SHORT_CARD_BITS, card);
                writer.write_golomb(ITEM_ORDER, item.into());
                writer.write_quantity(quantity);
            }
            (Beneficiary::Household(card @ REGISTER_INDEX_BASE..), lines) => {
                write_tag(writer, TAG_INDEXED_ISSUE);
                writer.write_golomb(SHORT_CARD_BITS, card - REGISTER_INDEX_BASE);
                writer.write_golomb(0, lines.len() as u64 - 1);
                lines.iter().for_each(|line| write_line(writer, line));
            }
            (beneficiary, lines) => {
                write_tag(writer, TAG_ISSUE);
                write_basket(writer, beneficiary, lines, |writer, card| writer.write_golomb(CARD_ORDER, card));
            }
        }
    }

    fn into_request(self, catalog: &Catalog) -> EntryRequest {
        let kind = if self.lines.len() == 1 { EntryKind::Issue } else { EntryKind::Basket };
        EntryRequest::from_line_or_lines(kind, self.lines, catalog).with_beneficiary(self.beneficiary, catalog)
    }

    fn execute(self, executor: &mut Executor, _: Option<String>) -> Result<(), Rejection> {
        executor.execute_issue(self.beneficiary, &self.lines)
    }
}

pub(super) fn check_basket(beneficiary: Beneficiary, lines: &[Line]) -> Result<(), EncodeError> {
    if !(1..=MAX_BASKET_LINES).contains(&lines.len()) {
        return Err(EncodeError::LineCountOutOfRange(lines.len()));
    }
    beneficiary.get_card().map_or(Ok(()), check_card)?;
    check_lines(lines, 1)
}

pub(super) fn write_basket(
    writer: &mut FieldWriter,
    beneficiary: Beneficiary,
    lines: &[Line],
    write_card: fn(&mut FieldWriter, CardNumber),
) {
    writer.write_flag(matches!(beneficiary, Beneficiary::Recipient(_)));
    match beneficiary {
        Beneficiary::Household(card) => write_card(writer, card),
        Beneficiary::Recipient(index) => writer.write_golomb(RECIPIENT_ORDER, index.into()),
    }
    writer.write_fixed(LINE_COUNT_BITS, lines.len() as u64 - 1);
    lines.iter().for_each(|line| write_line(writer, line));
}

pub(super) fn read_basket(
    reader: &mut FieldReader,
    read_card: fn(&mut FieldReader) -> Result<CardNumber, DecodeError>,
) -> Result<(Beneficiary, Vec<Line>), DecodeError> {
    let beneficiary = match reader.read_flag()? {
        false => Beneficiary::Household(read_card(reader)?),
        true => Beneficiary::Recipient(reader.read_golomb(RECIPIENT_ORDER, "recipient")?),
    };
    let line_count = reader.read_fixed(LINE_COUNT_BITS)? + 1;
    Ok((beneficiary, read_lines(reader, line_count)?))
}

impl Executor<'_> {
    fn execute_issue(&mut self, beneficiary: Beneficiary, lines: &[Line]) -> Result<(), Rejection> {
        let card = self.resolve_beneficiary(beneficiary)?;
        let result = match self.document.timing.occurred_on.to_date().filter(|_| self.has_version_5_rules()) {
            // A withdrawn card passes to a new household.
            Some(date) if card.is_none_or(|card| self.get_withdrawal(card).is_none()) => {
                self.book_dated_issue(card, lines, date)
            }
            _ => self.hand_over(card, lines),
        };
        result.map_err(|cause| self.add_remainders(cause, card, lines))
    }

    fn hand_over(&mut self, card: Option<CardNumber>, lines: &[Line]) -> Result<(), Rejection> {
        let mut first_card = None;
        let mut charges = vec![Charge::None; lines.len()];
        if let Some(card) = card {
            let record = self.get_active_household(card)?;
            self.check_registered(card, record.as_ref())?;
            self.check_same_period(lines)?;
            self.check_collection(
                card,
                record.as_ref().unwrap_or(&Household::create_unregistered(self.depot)),
                lines,
                Date::MAX,
            )?;
            first_card = Some(get_first_card(card, record.as_ref()));
            charges = self.charge_household(card, record, lines, None)?;
        }
        let mut issued_lines = Vec::with_capacity(lines.len());
        for (line, charge) in lines.iter().zip(charges) {
            let parcels = self.remove_stock(line, MovementKind::Issue.into())?;
            parcels.iter().try_for_each(|parcel| self.check_usable(line.item, parcel))?;
            issued_lines.push(IssuedLine { item: line.item, parcels, charge });
        }
        let create_record =
            if self.has_version_3_rules() && lines.len() > 1 { UndoRecord::Basket } else { UndoRecord::Issue };
        self.append_undo_record(&create_record(Handover {
            card: first_card,
            date: self.globals.date,
            lines: issued_lines,
        }));
        Ok(())
    }

    /// Rejects an issue of an earlier ration period, which would use up today's allowance.
    pub fn check_same_period(&self, lines: &[Line]) -> Result<(), Rejection> {
        let Some(date) = self.document.timing.occurred_on.to_date() else { return Ok(()) };
        let is_earlier =
            |line: &&Line| self.get_period(line.item, date) != self.get_period(line.item, self.globals.date);
        let Some(line) = lines.iter().filter(|line| self.has_limit(line.item)).find(is_earlier) else { return Ok(()) };
        Err(Rejection::EarlierPeriod { item: self.get_item(line.item)?.code.clone(), date })
    }

    /// Adds what remains of each item to a rejection for lack of allowance or of usable stock.
    fn add_remainders(&mut self, mut cause: Rejection, card: Option<CardNumber>, lines: &[Line]) -> Rejection {
        use Rejection::{ExpiredLot, HeldLot, HouseholdLimit, InsufficientStock, RecalledLot};
        if self.has_legacy_rules()
            || !matches!(
                cause,
                HouseholdLimit { .. } | InsufficientStock(_) | ExpiredLot { .. } | RecalledLot(_) | HeldLot { .. }
            )
        {
            return cause;
        }
        self.transaction.roll_back();
        let household = card.map(|card| self.get_household(card).unwrap_or(Household::create_unregistered(self.depot)));
        let mut remainders = Vec::new();
        for line in iter_distinct_items(lines) {
            let item = match self.get_item(line.item) {
                Ok(item) => item,
                Err(rejection) => return rejection,
            };
            let usable_parcels = self.get_stock(line.item).parcels.into_iter().filter(|parcel| {
                let allows_parcel = |other: &Line| other.item == line.item && other.allows_parcel(parcel);
                lines.iter().any(allows_parcel) && self.check_usable(line.item, parcel).is_ok()
            });
            let (requested, stock) = (sum_requested(lines, line), usable_parcels.map(|parcel| parcel.quantity).sum());
            let allowance = household.as_ref().and_then(|household| self.get_allowance(household, line.item));
            let allowance = allowance.map(|allowance| allowance.get_remaining());
            let obtainable =
                if self.has_version_3_rules() { self.sum_obtainable(lines, line.item, true) } else { stock };
            // The failing line saw the stock after the basket's earlier lines, which were not issued.
            if let InsufficientStock(amount) = &mut cause
                && amount.item == item.code
                && obtainable < requested
            {
                amount.quantity = obtainable;
            }
            let available = requested.min(obtainable).min(allowance.unwrap_or(u64::MAX));
            remainders.push(Remainder {
                item: item.code.clone(),
                unit: item.unit.clone(),
                requested,
                allowance,
                stock,
                available,
            });
        }
        Rejection::WithRemainders { cause: Box::new(self.name_unusable_lot(cause, lines)), remainders }
    }

    pub(super) fn undo_handover(
        &mut self,
        sequence: u64,
        handover: &Handover,
        kind: MovementKind,
    ) -> Result<(), Rejection> {
        handover.lines.iter().try_for_each(|line| self.restore_stock(sequence, line.item, &line.parcels, kind))?;
        let refund = self.refund_handover(sequence, handover);
        self.record_reversal(sequence, refund);
        Ok(())
    }

    /// Returns what it has refunded of items with a limit.
    pub(crate) fn refund_handover(
        &mut self,
        sequence: u64,
        Handover { card, date, lines }: &Handover,
    ) -> Option<ReversedChange> {
        let (card, mut household) = self.find_former_holder((*card)?)?;
        let (was_served, old_usages) = (self.is_served_today(&household), household.usages.clone());
        let first_card = household.first_card.unwrap_or(card);
        for line in lines.iter().rev() {
            // A correction of the date must not charge a reversed collection again.
            self.update_cleared_usages(first_card..=first_card, |it, cleared| it.refund_line(cleared, line, *date));
            if !self.is_refunded(&household, sequence, line, *date) {
                let old_household = household.clone();
                self.refund_line(&mut household, line, *date);
                self.refund_overdraws([&old_household, &household], line.item, *date);
            }
        }
        if self.has_version_3_rules() && was_served && !self.is_served_today(&household) {
            let mut activity = self.roll_activity();
            activity.household_count = activity.household_count.saturating_sub(1);
            self.transaction.put(self.depot, &activity);
        }
        self.put_household(card, household.clone());
        lines.iter().for_each(|line| self.release_later_overdraws(&household, line.item, *date));
        self.describe_refund((first_card, *date), &old_usages, &household)
    }
}
