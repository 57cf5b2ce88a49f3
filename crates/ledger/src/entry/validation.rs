//! The constraints on an entry that its field types do not express.

use super::{
    Beneficiary, EncodeError, Entry, FlagTarget, Line, MAX_BASKET_LINES, MAX_FRAGMENT_BYTES, MAX_QUANTITY,
    MAX_REFERENCE_BYTES, MAX_WAYBILL_LINES,
};
use crate::{Card, CardNumber, MAX_CARD_NUMBER, card::get_register_index};

/// Returns whether `text` has 1 to `max_bytes` bytes, no control character and no space at either end.
pub(crate) fn is_valid_text(text: &str, max_bytes: usize) -> bool {
    (1..=max_bytes).contains(&text.len()) && text.trim() == text && !text.contains(char::is_control)
}

pub(super) fn validate_entry(entry: &Entry) -> Result<(), EncodeError> {
    match entry {
        Entry::Receive { line, .. } | Entry::Transfer { line, .. } | Entry::WriteOff { line, .. } => {
            check_quantity(line.quantity, 1)
        }
        Entry::Issue { beneficiary, lines } | Entry::LateIssue { beneficiary, lines, .. } => {
            if !(1..=MAX_BASKET_LINES).contains(&lines.len()) {
                return Err(EncodeError::LineCountOutOfRange(lines.len()));
            }
            if let Beneficiary::Household(card) = *beneficiary {
                check_card(card)?;
            }
            check_lines(lines, 1)
        }
        Entry::Convoy { reference: Some(reference), .. } if !is_valid_text(reference, MAX_REFERENCE_BYTES) => {
            Err(EncodeError::InvalidReference(reference.clone()))
        }
        Entry::Convoy { lines, .. } => check_lines(lines, 1),
        Entry::ConfirmLines { lines, loss_reason, .. } => check_lines(lines, loss_reason.is_none().into()),
        Entry::Confirm { waybill: None, loss_reason: Some(_), .. } => Err(EncodeError::LossWithoutWaybill),
        Entry::Confirm { line, loss_reason, .. } => check_quantity(line.quantity, loss_reason.is_none().into()),
        Entry::Count { line, book_quantity, .. } => {
            check_quantity(line.quantity, 0).and(check_quantity(book_quantity.unwrap_or(0), 0))
        }
        Entry::Admin(fragment) if fragment.data.len() > MAX_FRAGMENT_BYTES || fragment.index > fragment.last_index => {
            Err(EncodeError::InvalidFragment)
        }
        Entry::ReplaceCard { new_card: Card::Number(number), .. } if *number > MAX_CARD_NUMBER => {
            Err(EncodeError::CardOutOfRange(*number))
        }
        Entry::ReplaceCard { old_card: card, .. } | Entry::Flag(FlagTarget::Card(card)) => check_card(*card),
        Entry::Household(entry) => entry.validate(),
        Entry::StockRequest(request) => request.validate(),
        Entry::Message(message) => message.validate(),
        Entry::Admin(_)
        | Entry::LotHold(_)
        | Entry::Reverse { .. }
        | Entry::Return { .. }
        | Entry::Flag(FlagTarget::Entry(_))
        | Entry::CorrectExpiry { .. }
        | Entry::Calendar { .. }
        | Entry::DateAbstention
        | Entry::Acknowledgement { .. }
        | Entry::ElapsedDay { .. }
        | Entry::CorrectedCalendar { .. }
        | Entry::Boot { .. } => Ok(()),
    }
}

fn check_quantity(quantity: u64, minimum: u64) -> Result<(), EncodeError> {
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
