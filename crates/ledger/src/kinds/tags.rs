//! The bits that start each form of an entry, as tabulated in `docs/ledger-formats.md`. A value is never used again.

use crate::fields::FieldWriter;

pub const TAG_BITS: u32 = 4;

// Tag 14 starts the prefix of the facts, and tag 15 that of the submitter.
pub const TAG_RECEIVE: u64 = 0;
pub const TAG_ISSUE: u64 = 1;
pub const TAG_TRANSFER: u64 = 2;
pub const TAG_CONFIRM: u64 = 3;
pub const TAG_WRITE_OFF: u64 = 4;
pub const TAG_COUNT: u64 = 5;
pub const TAG_REVERSE: u64 = 6;
pub const TAG_REPLACE_CARD: u64 = 7;
pub const TAG_CALENDAR: u64 = 8;
pub const TAG_BOOT: u64 = 9;
pub const TAG_ADMIN: u64 = 10;
pub const TAG_INDEXED_ISSUE: u64 = 11;
pub const TAG_EXTENDED: u64 = 12;
pub const TAG_CORRECTED_CALENDAR: u64 = 13;

// The rare kinds of rule version 2, which follow `TAG_EXTENDED`.
pub const SUBTAG_LATE_ISSUE: u64 = 0;
pub const SUBTAG_CONVOY: u64 = 1;
pub const SUBTAG_CONFIRM_LINES: u64 = 2;
pub const SUBTAG_RETURN: u64 = 3;
pub const SUBTAG_FLAG: u64 = 4;
pub const SUBTAG_CORRECT_EXPIRY: u64 = 5;
pub const SUBTAG_REPLACE_CARD: u64 = 6;
// The forms with `ignores_later_counts`, of rule version 3.
pub const SUBTAG_UNCHECKED_REVERSE: u64 = 7;
pub const SUBTAG_UNCHECKED_RETURN: u64 = 8;
pub const SUBTAG_UNCHECKED_COUNT: u64 = 9;
// The kinds of rule version 4.
pub const SUBTAG_HOUSEHOLD: u64 = 10;
pub const SUBTAG_ACKNOWLEDGEMENT: u64 = 11;
pub const SUBTAG_STOCK_REQUEST: u64 = 12;
pub const SUBTAG_MESSAGE: u64 = 13;
pub const SUBTAG_LOT_HOLD: u64 = 14;

/// Writes the bit that distinguishes the entry from the short form of an issue, and `tag`.
pub fn write_tag(writer: &mut FieldWriter, tag: u64) {
    writer.write_flag(true);
    writer.write_fixed(TAG_BITS, tag);
}

pub fn write_subtag(writer: &mut FieldWriter, subtag: u64) {
    write_tag(writer, TAG_EXTENDED);
    writer.write_fixed(TAG_BITS, subtag);
}

pub fn is_calendar_or_boot(first_byte: u8) -> bool {
    matches!(
        u64::from(first_byte >> 3).checked_sub(1 << TAG_BITS),
        Some(TAG_CALENDAR | TAG_CORRECTED_CALENDAR | TAG_BOOT)
    )
}
