//! The order of a batch's fields and the context of each. One function per part serves encoding, decoding and counting.
//!
//! A *visit* is a run of issues with the same shape, beneficiary and prefix, which only its first row states.

use std::mem;

use slotledger_ledger::{MAX_BASKET_LINES, MAX_ENTRY_BYTES};
use strum::VariantArray;

use crate::{
    field::{Field, FieldCoder, NumberField, compute_lot_id},
    row::{Kind, Row, RowLine},
    step::{apply_step, find_step},
};

/// Later rows of a batch train no model, which bounds the influence of one depot. From this many rows on, the end of a
/// batch therefore has a fixed probability, which falls with the row count.
pub const MAX_RECORDED_ROW_COUNT: usize = 16;
/// Longer visits share one context, as do first items with a higher index.
const MAX_SMALL_CONTEXT: u32 = 8;
/// The size of the direct-mapped cache of each item's latest line in the batch.
const LINE_CACHE_SIZE: usize = 16;

/// The values of [`Field::FactsChange`] that are no step.
const SAME_FACTS: u64 = 0;
const OTHER_FACTS: u64 = 1;

/// Determines which fields a row has.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Shape {
    kind: Kind,
    is_basket: bool,
    has_lots: bool,
}

impl Shape {
    fn from_row(row: &Row) -> Self {
        let has_lots = row.lines.iter().any(|line| !line.lot.is_empty());
        Self { kind: row.kind, is_basket: row.lines.len() > 1, has_lots }
    }

    fn from_code(code: u64) -> Self {
        Self { kind: Kind::VARIANTS[code as usize & 7], is_basket: code & 8 != 0, has_lots: code & 16 != 0 }
    }

    fn to_code(self) -> u32 {
        self.kind as u32 | u32::from(self.is_basket) << 3 | u32::from(self.has_lots) << 4
    }
}

/// What follows a row.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Transition {
    SameVisit,
    NewVisit,
    End,
}

/// The context of a [`Transition`].
#[derive(Clone, Copy, Default)]
pub struct Position {
    row_count: usize,
    /// 0 unless the last row is an issue.
    visit_row_count: u32,
}

impl Position {
    /// Ends a batch that has at least one row.
    pub fn code_end(self, coder: &mut impl FieldCoder) {
        self.code_transition(coder, Transition::End);
    }

    fn code_transition(self, coder: &mut impl FieldCoder, transition: Transition) -> Transition {
        let Self { row_count, visit_row_count } = self;
        let (is_same_visit, is_end) = (transition == Transition::SameVisit, transition == Transition::End);
        if visit_row_count > 0 && coder.code_flag(Field::ContinuesVisit, visit_row_count, is_same_visit) {
            return Transition::SameVisit;
        }
        let is_end = match row_count {
            0 => false,
            1..MAX_RECORDED_ROW_COUNT => coder.code_flag(Field::EndsBatch, row_count.ilog2() / 2, is_end),
            _ => coder.code_rare_flag(row_count as u64 / 2, is_end),
        };
        if is_end { Transition::End } else { Transition::NewVisit }
    }
}

/// What the earlier rows of a batch predict about the next.
#[derive(Default)]
pub struct BatchState {
    position: Position,
    previous_row: Row,
    previous_shape: Shape,
    /// The first and the latest item of the visit.
    visit_items: Option<(u16, u16)>,
    /// The identifier of the visit's latest lot. Depots differ in their lots, so it predicts the next one.
    lot_id: u64,
    line_cache: [Option<RowLine>; LINE_CACHE_SIZE],
}

impl BatchState {
    pub fn position(&self) -> Position {
        self.position
    }

    /// Codes the next row, or with `None` the end of the batch.
    pub fn code_row(&mut self, coder: &mut impl FieldCoder, row: Option<Row>) -> Option<&Row> {
        let transition = row.as_ref().map_or(Transition::End, |row| self.get_transition(row));
        let mut row = row.unwrap_or_default();
        match self.position.code_transition(coder, transition) {
            Transition::End => return None,
            Transition::NewVisit => self.code_visit_fields(coder, &mut row),
            Transition::SameVisit => {
                row.party = self.previous_row.party;
                self.repeat_prefix(&mut row);
            }
        }
        row.kind = self.previous_shape.kind;
        if row.kind == Kind::Raw {
            code_length(coder, Field::RawLength, MAX_ENTRY_BYTES, &mut row.raw_bytes);
            row.raw_bytes.iter_mut().for_each(|byte| *byte = coder.code_raw_byte(*byte));
        } else {
            self.code_lines(coder, &mut row.lines);
            code_optional_fields(coder, &mut row);
        }
        self.position.row_count += 1;
        if row.kind.is_issue() {
            self.position.visit_row_count = MAX_SMALL_CONTEXT.min(self.position.visit_row_count + 1);
        }
        self.previous_row = row;
        Some(&self.previous_row)
    }

    fn get_transition(&self, row: &Row) -> Transition {
        let is_same_visit = self.position.visit_row_count > 0
            && (Shape::from_row(row), row.party) == (self.previous_shape, self.previous_row.party)
            && self.has_same_prefix(row);
        if is_same_visit { Transition::SameVisit } else { Transition::NewVisit }
    }

    fn has_same_prefix(&self, row: &Row) -> bool {
        is_same_text(&row.submitter, &self.previous_row.submitter) && is_same_text(&row.facts, &self.previous_row.facts)
    }

    fn repeat_prefix(&mut self, row: &mut Row) {
        (row.submitter, row.facts) =
            (mem::take(&mut self.previous_row.submitter), mem::take(&mut self.previous_row.facts));
    }

    fn code_prefix(&mut self, coder: &mut impl FieldCoder, row: &mut Row) {
        code_text(coder, Field::SubmitterLength, Field::SubmitterByte, &mut row.submitter);
        let previous_facts = mem::take(&mut self.previous_row.facts);
        let change = match is_same_text(&row.facts, &previous_facts) {
            true => SAME_FACTS,
            false => find_step(&previous_facts, &row.facts).unwrap_or(OTHER_FACTS),
        };
        match coder.code_value(Field::FactsChange, previous_facts.is_empty().into(), change) {
            OTHER_FACTS => code_text(coder, Field::FactsLength, Field::FactsByte, &mut row.facts),
            // `SAME_FACTS` is the step that adds nothing.
            step => {
                row.facts = previous_facts;
                apply_step(&mut row.facts, step);
            }
        }
    }

    fn code_visit_fields(&mut self, coder: &mut impl FieldCoder, row: &mut Row) {
        let is_first = self.position.row_count == 0;
        let context = if is_first { 0 } else { self.previous_shape.to_code() + 1 };
        let shape = Shape::from_code(coder.code_value(Field::Shape, context, Shape::from_row(row).to_code().into()));
        let may_continue = self.position.visit_row_count > 0 && shape == self.previous_shape;
        (self.previous_shape, self.position.visit_row_count) = (shape, 0);

        if coder.code_flag(Field::RepeatsPrefix, is_first.into(), self.has_same_prefix(row)) {
            self.repeat_prefix(row);
        } else {
            self.code_prefix(coder, row);
            // Each offline issue of one visit has its own tag.
            if may_continue && coder.code_flag(Field::RepeatsParty, 0, row.party == self.previous_row.party) {
                row.party = self.previous_row.party;
                return;
            }
        }
        (self.visit_items, self.lot_id) = (None, 0);
        let party_field = match shape.kind {
            Kind::CardIssue => NumberField::Card,
            Kind::RegisterIssue => NumberField::RegisterIndex,
            Kind::RecipientIssue => NumberField::Recipient,
            Kind::Transfer | Kind::Confirm => NumberField::Depot,
            Kind::Receive | Kind::WriteOff | Kind::Raw => return,
        };
        row.party = coder.code_number(party_field, row.party);
    }

    fn code_lines(&mut self, coder: &mut impl FieldCoder, lines: &mut Vec<RowLine>) {
        if self.previous_shape.is_basket {
            code_length(coder, Field::LineCount, MAX_BASKET_LINES, lines);
        } else {
            lines.resize_with(1, RowLine::default);
        }
        lines.iter_mut().for_each(|line| self.code_line(coder, line));
    }

    fn code_line(&mut self, coder: &mut impl FieldCoder, line: &mut RowLine) {
        let Shape { kind, has_lots, .. } = self.previous_shape;
        let item_context = self
            .visit_items
            .map_or(0, |(first, latest)| (MAX_SMALL_CONTEXT.min(first.into()) + 1) << 16 | u32::from(latest));
        line.item = coder.code_value(Field::Item, item_context, line.item);
        let item = line.item as u16;
        self.visit_items = Some((self.visit_items.map_or(item, |(first, _)| first), item));

        let cache_entry = &mut self.line_cache[usize::from(item) % LINE_CACHE_SIZE];
        let cached = cache_entry.take().filter(|cached| cached.item == line.item);
        let quantity_field = if kind.is_issue() { Field::IssuedQuantity } else { Field::OtherQuantity };
        line.quantity = match cached.as_ref().map(|cached| cached.quantity) {
            Some(quantity) if coder.code_flag(Field::RepeatsQuantity, 0, quantity == line.quantity) => quantity,
            excluded => coder.code_other_value(quantity_field, item.into(), line.quantity, excluded),
        };
        if has_lots {
            match cached.filter(|cached| coder.code_flag(Field::RepeatsLot, 0, is_same_text(&cached.lot, &line.lot))) {
                Some(cached) => line.lot = cached.lot,
                None => match coder.code_known_lot((self.lot_id >> 32) as u32 ^ u32::from(item), &line.lot) {
                    Some(lot) => line.lot = lot,
                    None => code_text(coder, Field::LotLength, Field::LotByte, &mut line.lot),
                },
            }
            self.lot_id = compute_lot_id(&line.lot);
        }
        *cache_entry = Some(line.clone());
    }
}

/// Equals `left == right`. That calls `memcmp`, whose AVX-512 version is slow on the dangling pointer of an empty vector.
fn is_same_text(left: &[u8], right: &[u8]) -> bool {
    left.len() == right.len() && (left.is_empty() || left == right)
}

fn code_optional_fields(coder: &mut impl FieldCoder, row: &mut Row) {
    if matches!(row.kind, Kind::Confirm | Kind::Receive) {
        let field = if row.kind == Kind::Confirm { NumberField::Waybill } else { NumberField::ExpiryDate };
        let has_detail = coder.code_flag(Field::HasDetail, row.kind as u32, row.detail.is_some());
        row.detail = has_detail.then(|| coder.code_number(field, row.detail.unwrap_or_default()));
    }
    if matches!(row.kind, Kind::Confirm | Kind::WriteOff) {
        row.reason = coder.code_value(Field::Reason, row.kind as u32, row.reason);
    }
}

/// Codes the length of `elements`, which is at most `max_length`. A decoder fills them with default values.
fn code_length<T: Default>(coder: &mut impl FieldCoder, field: Field, max_length: usize, elements: &mut Vec<T>) {
    let length = coder.code_value(field, 0, elements.len() as u64).min(max_length as u64);
    elements.resize_with(length as usize, T::default);
}

/// Codes each byte of `text` in the context of the one before it.
fn code_text(coder: &mut impl FieldCoder, length_field: Field, byte_field: Field, text: &mut Vec<u8>) {
    code_length(coder, length_field, MAX_ENTRY_BYTES, text);
    let mut previous_byte = 0;
    for byte in text {
        *byte = coder.code_value(byte_field, previous_byte, (*byte).into()) as u8;
        previous_byte = (*byte).into();
    }
}
