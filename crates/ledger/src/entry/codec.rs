//! The bit layout of each entry kind, as tabulated in `docs/ledger-formats.md`.

use super::{
    Beneficiary, DecodeError, EncodeError, Entry, Fragment, Line, MAX_BASKET_LINES, MAX_FRAGMENT_BYTES, MAX_QUANTITY,
    bits::{FieldReader, FieldWriter},
};

/// The short form of an issue holds card numbers of this width, enough for 262,144 households.
const SHORT_CARD_BITS: u32 = 18;
const TAG_BITS: u32 = 4;
const LINE_COUNT_BITS: u32 = MAX_BASKET_LINES.ilog2();
const FRAGMENT_LENGTH_BITS: u32 = 7;

// Orders of the exponential-Golomb codes.
const ITEM_ORDER: u32 = 2;
const DEPOT_ORDER: u32 = 7;
const RECIPIENT_ORDER: u32 = 5;
const CARD_ORDER: u32 = 20;
const SEQUENCE_ORDER: u32 = 14;

// Tags 11 to 15 are reserved for later versions.
const TAG_RECEIVE: u64 = 0;
const TAG_ISSUE: u64 = 1;
const TAG_TRANSFER: u64 = 2;
const TAG_CONFIRM: u64 = 3;
const TAG_WRITE_OFF: u64 = 4;
const TAG_COUNT: u64 = 5;
const TAG_REVERSE: u64 = 6;
const TAG_REPLACE_CARD: u64 = 7;
const TAG_CALENDAR: u64 = 8;
const TAG_BOOT: u64 = 9;
const TAG_ADMIN: u64 = 10;

/// Checks the constraints that the field types do not express.
pub(super) fn validate_entry(entry: &Entry) -> Result<(), EncodeError> {
    let check_quantity = |quantity: u64, minimum: u64| match (minimum..=MAX_QUANTITY).contains(&quantity) {
        true => Ok(()),
        false => Err(EncodeError::QuantityOutOfRange { quantity, minimum }),
    };
    match entry {
        Entry::Receive { line, .. } | Entry::Transfer { line, .. } | Entry::WriteOff { line, .. } => {
            check_quantity(line.quantity, 1)
        }
        Entry::Issue { lines, .. } if !(1..=MAX_BASKET_LINES).contains(&lines.len()) => {
            Err(EncodeError::LineCountOutOfRange(lines.len()))
        }
        Entry::Issue { lines, .. } => lines.iter().try_for_each(|line| check_quantity(line.quantity, 1)),
        Entry::Confirm { waybill: None, loss_reason: Some(_), .. } => Err(EncodeError::LossWithoutWaybill),
        Entry::Confirm { line, loss_reason, .. } => check_quantity(line.quantity, loss_reason.is_none().into()),
        Entry::Count { line, book_quantity, .. } => {
            check_quantity(line.quantity, 0).and(check_quantity(book_quantity.unwrap_or(0), 0))
        }
        Entry::Admin(fragment) if fragment.data.len() > MAX_FRAGMENT_BYTES || fragment.index > fragment.last_index => {
            Err(EncodeError::InvalidFragment)
        }
        Entry::Admin(_)
        | Entry::Reverse { .. }
        | Entry::ReplaceCard { .. }
        | Entry::Calendar { .. }
        | Entry::Boot { .. } => Ok(()),
    }
}

/// Encodes an entry that passed [`validate_entry`].
pub(super) fn encode_entry(entry: &Entry) -> Vec<u8> {
    let mut writer = FieldWriter::new();
    if let Entry::Issue { beneficiary: Beneficiary::Household(card), lines } = entry
        && let [Line { item, quantity, lot: None }] = lines[..]
        && card >> SHORT_CARD_BITS == 0
    {
        writer.write_flag(false);
        writer.write_fixed(SHORT_CARD_BITS, (*card).into());
        writer.write_golomb(ITEM_ORDER, item.into());
        writer.write_quantity(quantity);
    } else {
        writer.write_flag(true);
        write_tagged_entry(&mut writer, entry);
    }
    writer.into_bytes()
}

fn write_tagged_entry(writer: &mut FieldWriter, entry: &Entry) {
    match entry {
        Entry::Receive { line, expires_on } => {
            writer.write_fixed(TAG_BITS, TAG_RECEIVE);
            write_line(writer, line);
            writer.write_option(*expires_on, FieldWriter::write_date);
        }
        Entry::Issue { beneficiary, lines } => {
            writer.write_fixed(TAG_BITS, TAG_ISSUE);
            writer.write_flag(matches!(beneficiary, Beneficiary::Recipient(_)));
            match *beneficiary {
                Beneficiary::Household(card) => writer.write_golomb(CARD_ORDER, card.into()),
                Beneficiary::Recipient(index) => writer.write_golomb(RECIPIENT_ORDER, index.into()),
            }
            writer.write_fixed(LINE_COUNT_BITS, lines.len() as u64 - 1);
            lines.iter().for_each(|line| write_line(writer, line));
        }
        Entry::Transfer { line, counterparty } => {
            writer.write_fixed(TAG_BITS, TAG_TRANSFER);
            write_line(writer, line);
            writer.write_golomb(DEPOT_ORDER, (*counterparty).into());
        }
        Entry::Confirm { line, counterparty, waybill, loss_reason } => {
            writer.write_fixed(TAG_BITS, TAG_CONFIRM);
            write_line(writer, line);
            writer.write_golomb(DEPOT_ORDER, (*counterparty).into());
            writer.write_option(*waybill, |writer, waybill| writer.write_golomb(SEQUENCE_ORDER, waybill));
            writer.write_option(*loss_reason, FieldWriter::write_reason);
        }
        Entry::WriteOff { line, reason } => {
            writer.write_fixed(TAG_BITS, TAG_WRITE_OFF);
            write_line(writer, line);
            writer.write_option(*reason, FieldWriter::write_reason);
        }
        Entry::Count { line, book_quantity, expires_on, reason } => {
            writer.write_fixed(TAG_BITS, TAG_COUNT);
            write_line(writer, line);
            writer.write_option(*book_quantity, FieldWriter::write_quantity_or_zero);
            writer.write_option(*expires_on, FieldWriter::write_date);
            writer.write_option(*reason, FieldWriter::write_reason);
        }
        Entry::Reverse { sequence, reason } => {
            writer.write_fixed(TAG_BITS, TAG_REVERSE);
            writer.write_golomb(SEQUENCE_ORDER, *sequence);
            writer.write_option(*reason, FieldWriter::write_reason);
        }
        Entry::ReplaceCard { old_card, new_card } => {
            writer.write_fixed(TAG_BITS, TAG_REPLACE_CARD);
            writer.write_golomb(CARD_ORDER, (*old_card).into());
            writer.write_golomb(CARD_ORDER, (*new_card).into());
        }
        Entry::Calendar { date } => {
            writer.write_fixed(TAG_BITS, TAG_CALENDAR);
            writer.write_date(*date);
        }
        Entry::Boot { boot_id } => {
            writer.write_fixed(TAG_BITS, TAG_BOOT);
            writer.write_fixed(u64::BITS, *boot_id);
        }
        Entry::Admin(fragment) => {
            writer.write_fixed(TAG_BITS, TAG_ADMIN);
            writer.write_fixed(u8::BITS, fragment.index.into());
            writer.write_fixed(u8::BITS, fragment.last_index.into());
            writer.write_fixed(FRAGMENT_LENGTH_BITS, fragment.data.len() as u64);
            fragment.data.iter().for_each(|&byte| writer.write_fixed(u8::BITS, byte.into()));
        }
    }
}

fn write_line(writer: &mut FieldWriter, line: &Line) {
    writer.write_golomb(ITEM_ORDER, line.item.into());
    writer.write_quantity_or_zero(line.quantity);
    writer.write_option(line.lot.as_ref(), FieldWriter::write_lot);
}

/// Decodes the entry at the start of `bytes` and returns the bytes after it. Accepts non-canonical encodings.
pub(super) fn decode_entry(bytes: &[u8]) -> Result<(Entry, &[u8]), DecodeError> {
    let mut reader = FieldReader::new(bytes);
    let entry = if reader.read_flag()? {
        read_tagged_entry(&mut reader)?
    } else {
        let beneficiary = Beneficiary::Household(reader.read_fixed(SHORT_CARD_BITS)? as u32);
        let line = Line { item: reader.read_golomb(ITEM_ORDER, "item")?, quantity: reader.read_quantity()?, lot: None };
        Entry::Issue { beneficiary, lines: vec![line] }
    };
    Ok((entry, reader.into_remainder()))
}

fn read_tagged_entry(reader: &mut FieldReader) -> Result<Entry, DecodeError> {
    Ok(match reader.read_fixed(TAG_BITS)? {
        TAG_RECEIVE => {
            Entry::Receive { line: read_line(reader)?, expires_on: reader.read_option(FieldReader::read_date)? }
        }
        TAG_ISSUE => Entry::Issue {
            beneficiary: match reader.read_flag()? {
                false => Beneficiary::Household(reader.read_golomb(CARD_ORDER, "household")?),
                true => Beneficiary::Recipient(reader.read_golomb(RECIPIENT_ORDER, "recipient")?),
            },
            lines: (0..=reader.read_fixed(LINE_COUNT_BITS)?).map(|_| read_line(reader)).collect::<Result<_, _>>()?,
        },
        TAG_TRANSFER => {
            Entry::Transfer { line: read_line(reader)?, counterparty: reader.read_golomb(DEPOT_ORDER, "counterparty")? }
        }
        TAG_CONFIRM => Entry::Confirm {
            line: read_line(reader)?,
            counterparty: reader.read_golomb(DEPOT_ORDER, "counterparty")?,
            waybill: reader.read_option(|reader| reader.read_golomb(SEQUENCE_ORDER, "waybill"))?,
            loss_reason: reader.read_option(FieldReader::read_reason)?,
        },
        TAG_WRITE_OFF => {
            Entry::WriteOff { line: read_line(reader)?, reason: reader.read_option(FieldReader::read_reason)? }
        }
        TAG_COUNT => Entry::Count {
            line: read_line(reader)?,
            book_quantity: reader.read_option(FieldReader::read_quantity_or_zero)?,
            expires_on: reader.read_option(FieldReader::read_date)?,
            reason: reader.read_option(FieldReader::read_reason)?,
        },
        TAG_REVERSE => Entry::Reverse {
            sequence: reader.read_golomb(SEQUENCE_ORDER, "sequence")?,
            reason: reader.read_option(FieldReader::read_reason)?,
        },
        TAG_REPLACE_CARD => Entry::ReplaceCard {
            old_card: reader.read_golomb(CARD_ORDER, "household")?,
            new_card: reader.read_golomb(CARD_ORDER, "new_card")?,
        },
        TAG_CALENDAR => Entry::Calendar { date: reader.read_date()? },
        TAG_BOOT => Entry::Boot { boot_id: reader.read_fixed(u64::BITS)? },
        TAG_ADMIN => Entry::Admin(Fragment {
            index: reader.read_fixed(u8::BITS)? as u8,
            last_index: reader.read_fixed(u8::BITS)? as u8,
            data: (0..reader.read_fixed(FRAGMENT_LENGTH_BITS)?)
                .map(|_| reader.read_fixed(u8::BITS).map(|byte| byte as u8))
                .collect::<Result<_, _>>()?,
        }),
        _ => return Err(DecodeError::OutOfRange("kind")),
    })
}

fn read_line(reader: &mut FieldReader) -> Result<Line, DecodeError> {
    Ok(Line {
        item: reader.read_golomb(ITEM_ORDER, "item")?,
        quantity: reader.read_quantity_or_zero()?,
        lot: reader.read_option(FieldReader::read_lot)?,
    })
}
