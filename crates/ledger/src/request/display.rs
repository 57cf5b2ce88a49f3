//! Conversion of an entry to a request, for display and export.

use super::{EntryKind, EntryRequest, LineRequest};
use crate::{Beneficiary, Catalog, EncodedEntry, Entry, Line};

impl EntryRequest {
    /// Returns the request for `entry`, with quantities in base units.
    ///
    /// Catalogs only grow, so the latest one serves for every height. An index outside `catalog` appears as `#index`.
    pub fn from_entry(entry: &EncodedEntry, catalog: &Catalog) -> Self {
        let with_line = |kind, line| {
            let LineRequest { item, quantity, lot } = describe_line(line, catalog);
            Self { item: Some(item), quantity: Some(quantity), lot, ..Self::new(kind) }
        };
        match entry.decode() {
            Entry::Receive { line, expires_on } => Self { expires_on, ..with_line(EntryKind::Receive, line) },
            Entry::Issue { beneficiary, lines } => {
                let request = match <[Line; 1]>::try_from(lines) {
                    Ok([line]) => with_line(EntryKind::Issue, line),
                    Err(lines) => Self {
                        lines: Some(lines.into_iter().map(|line| describe_line(line, catalog)).collect()),
                        ..Self::new(EntryKind::Basket)
                    },
                };
                match beneficiary {
                    Beneficiary::Household(card) => Self { household: Some(card), ..request },
                    Beneficiary::Recipient(index) => {
                        let code = catalog.recipients.get(usize::from(index)).map(|recipient| &recipient.code);
                        Self { recipient: Some(format_code(code, index)), ..request }
                    }
                }
            }
            Entry::Transfer { line, counterparty } => {
                Self { counterparty: Some(counterparty), ..with_line(EntryKind::Transfer, line) }
            }
            Entry::Confirm { line, counterparty, waybill, loss_reason } => {
                Self { counterparty: Some(counterparty), waybill, loss_reason, ..with_line(EntryKind::Confirm, line) }
            }
            Entry::WriteOff { line, reason } => Self { reason_code: reason, ..with_line(EntryKind::WriteOff, line) },
            Entry::Count { line, book_quantity, expires_on, reason } => Self {
                book_quantity: book_quantity.map(Into::into),
                expires_on,
                reason_code: reason,
                ..with_line(EntryKind::Count, line)
            },
            Entry::Reverse { sequence, reason } => {
                Self { target_sequence: Some(sequence), reason_code: reason, ..Self::new(EntryKind::Reverse) }
            }
            Entry::ReplaceCard { old_card, new_card } => {
                Self { household: Some(old_card), new_card: Some(new_card), ..Self::new(EntryKind::ReplaceCard) }
            }
            Entry::Calendar { date } => Self { date: Some(date), ..Self::new(EntryKind::Calendar) },
            Entry::Boot { .. } => Self::new(EntryKind::Boot),
            Entry::Admin(fragment) if fragment.get_announced_rule_version().is_some() => Self::new(EntryKind::Boot),
            Entry::Admin(fragment) => Self { fragment: Some(fragment), ..Self::new(EntryKind::Admin) },
        }
    }
}

fn describe_line(line: Line, catalog: &Catalog) -> LineRequest {
    let code = catalog.get_item(line.item).map(|item| &item.code);
    LineRequest { item: format_code(code, line.item), quantity: line.quantity.into(), lot: line.lot }
}

fn format_code(code: Option<&String>, index: u16) -> String {
    code.cloned().unwrap_or_else(|| format!("#{index}"))
}
