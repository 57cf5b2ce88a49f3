//! The bits of the fields that several entry kinds have.

use slotledger_crypto::NodeIndex;

use super::{DecodeError, FieldReader, FieldWriter, Line};
use crate::{CardNumber, REGISTER_INDEX_BASE};

/// The short form of an issue holds card numbers of this width, enough for 262,144 households.
pub(crate) const SHORT_CARD_BITS: u32 = 18;

// Orders of the exponential-Golomb codes.
pub(crate) const ITEM_ORDER: u32 = 2;
pub(crate) const DEPOT_ORDER: u32 = 7;
pub(crate) const CARD_ORDER: u32 = 20;
pub(crate) const SEQUENCE_ORDER: u32 = 14;
const LINE_COUNT_ORDER: u32 = 2;

pub(crate) fn write_card(writer: &mut FieldWriter, card: CardNumber) {
    writer.write_flag(card >= REGISTER_INDEX_BASE);
    match card.checked_sub(REGISTER_INDEX_BASE) {
        Some(index) => writer.write_golomb(SHORT_CARD_BITS, index),
        None => writer.write_golomb(CARD_ORDER, card),
    }
}

pub(crate) fn read_card(reader: &mut FieldReader) -> Result<CardNumber, DecodeError> {
    if reader.read_flag()? { read_register_index(reader) } else { reader.read_golomb(CARD_ORDER, "household") }
}

pub(crate) fn read_register_index(reader: &mut FieldReader) -> Result<CardNumber, DecodeError> {
    Ok(REGISTER_INDEX_BASE + u64::from(reader.read_golomb::<u32>(SHORT_CARD_BITS, "household")?))
}

pub(crate) fn write_line(writer: &mut FieldWriter, line: &Line) {
    writer.write_golomb(ITEM_ORDER, line.item.into());
    writer.write_quantity_or_zero(line.quantity);
    writer.write_option(line.lot.as_ref(), FieldWriter::write_lot);
}

pub(crate) fn read_line(reader: &mut FieldReader) -> Result<Line, DecodeError> {
    Ok(Line {
        item: reader.read_golomb(ITEM_ORDER, "item")?,
        quantity: reader.read_quantity_or_zero()?,
        lot: reader.read_option(FieldReader::read_lot)?,
    })
}

pub(crate) fn read_lines(reader: &mut FieldReader, line_count: u64) -> Result<Vec<Line>, DecodeError> {
    (0..line_count).map(|_| read_line(reader)).collect()
}

/// Writes the number of `lines`, and each.
pub(crate) fn write_line_list(writer: &mut FieldWriter, lines: &[Line]) {
    writer.write_golomb(LINE_COUNT_ORDER, lines.len() as u64);
    lines.iter().for_each(|line| write_line(writer, line));
}

pub(crate) fn read_line_list(reader: &mut FieldReader) -> Result<Vec<Line>, DecodeError> {
    let line_count: u8 = reader.read_golomb(LINE_COUNT_ORDER, "lines")?;
    read_lines(reader, line_count.into())
}

pub(crate) fn write_depot(writer: &mut FieldWriter, depot: NodeIndex) {
    writer.write_golomb(DEPOT_ORDER, depot.into());
}

pub(crate) fn read_depot(reader: &mut FieldReader) -> Result<NodeIndex, DecodeError> {
    reader.read_golomb(DEPOT_ORDER, "counterparty")
}
