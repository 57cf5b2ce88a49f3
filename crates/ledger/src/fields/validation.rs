//! The constraints on fields that their types do not express.

use super::{EncodeError, Line, MAX_QUANTITY, MAX_WAYBILL_LINES};
use crate::{CardNumber, MAX_CARD_NUMBER, card::get_register_index, unicode::is_whitespace};

/// Returns whether `text` has 1 to `max_bytes` bytes, no control character and no space at either end.
pub(crate) fn is_valid_text(text: &str, max_bytes: usize) -> bool {
    (1..=max_bytes).contains(&text.len())
        && text.trim_matches(is_whitespace) == text
        && !text.contains(char::is_control)
}

pub(crate) fn check_quantity(quantity: u64, minimum: u64) -> Result<(), EncodeError> {
    match (minimum..=MAX_QUANTITY).contains(&quantity) {
        true => Ok(()),
        false => Err(EncodeError::QuantityOutOfRange { quantity, minimum }),
    }
}

/// `minimum` bounds both the number of lines and each quantity.
pub(crate) fn check_lines(lines: &[Line], minimum: u8) -> Result<(), EncodeError> {
    if !(minimum.into()..=MAX_WAYBILL_LINES).contains(&lines.len()) {
        return Err(EncodeError::WaybillLineCountOutOfRange(lines.len()));
    }
    lines.iter().try_for_each(|line| check_quantity(line.quantity, minimum.into()))
}

pub(crate) fn check_card(number: CardNumber) -> Result<(), EncodeError> {
    let is_valid = number <= MAX_CARD_NUMBER || get_register_index(number).is_some();
    is_valid.then_some(()).ok_or(EncodeError::CardOutOfRange(number))
}
