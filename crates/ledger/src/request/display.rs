//! Conversion of an entry to a request, for display and export.

use super::{EntryKind, EntryRequest, LineRequest};
use crate::{
    Beneficiary, Card, Catalog, EncodedEntry, Entry, FlagTarget, Genesis, Ledger, Line, LotHold, StockRequest,
    card::get_register_index,
};

impl Ledger {
    /// Returns the request for an entry of this or an earlier height, with its card as printed.
    pub fn describe_entry(&self, entry: &EncodedEntry) -> EntryRequest {
        let mut request = EntryRequest::from_entry(entry, self.catalog());
        if let Some(Card::Number(number)) = request.household {
            request.household = Some(self.get_card(number));
        }
        request
    }
}

impl Genesis {
    /// Returns the request for `entry`, with its card as printed if the genesis registers it.
    pub fn describe_entry(&self, entry: &EncodedEntry, catalog: &Catalog) -> EntryRequest {
        let mut request = EntryRequest::from_entry(entry, catalog);
        if let Some(Card::Number(number)) = request.household
            && let Some(index) = get_register_index(number)
            && let Some(registration) = self.parameters().households.get(index as usize)
        {
            request.household = Some(registration.card);
        }
        request
    }
}

impl EntryRequest {
    /// Returns the request for `entry`, with quantities in base units.
    ///
    /// Catalogs only grow, so the latest one serves for every height. An index outside `catalog` appears as `#index`.
    /// A card that the entry names by register index needs [`Ledger::describe_entry`].
    pub fn from_entry(entry: &EncodedEntry, catalog: &Catalog) -> Self {
        let with_line = |kind, line| {
            let LineRequest { item, quantity, lot } = describe_line(line, catalog);
            Self { item: Some(item), quantity: Some(quantity), lot, ..Self::new(kind) }
        };
        let with_lines = |kind, lines: Vec<Line>| Self {
            lines: Some(lines.into_iter().map(|line| describe_line(line, catalog)).collect()),
            ..Self::new(kind)
        };
        let with_line_or_lines = |kind, lines: Vec<Line>| match <[Line; 1]>::try_from(lines) {
            Ok([line]) => with_line(kind, line),
            Err(lines) => with_lines(kind, lines),
        };
        let with_beneficiary = |request, beneficiary| match beneficiary {
            Beneficiary::Household(card) => Self { household: Some(card.into()), ..request },
            Beneficiary::Recipient(index) => {
                let code = catalog.recipients.get(usize::from(index)).map(|recipient| &recipient.code);
                Self { recipient: Some(format_code(code, index)), ..request }
            }
        };
        let request = match entry.decode() {
            Entry::Receive { line, expires_on } => Self { expires_on, ..with_line(EntryKind::Receive, line) },
            Entry::Issue { beneficiary, lines } => {
                let kind = if lines.len() == 1 { EntryKind::Issue } else { EntryKind::Basket };
                with_beneficiary(with_line_or_lines(kind, lines), beneficiary)
            }
            Entry::LateIssue { beneficiary, lines, issued_on } => Self {
                issued_on: Some(issued_on),
                ..with_beneficiary(with_line_or_lines(EntryKind::LateIssue, lines), beneficiary)
            },
            Entry::Convoy { lines, counterparty, reference } => {
                Self { counterparty: Some(counterparty), reference, ..with_line_or_lines(EntryKind::Transfer, lines) }
            }
            Entry::ConfirmLines { lines, counterparty, waybill, loss_reason } => Self {
                counterparty: Some(counterparty),
                waybill: Some(waybill),
                loss_reason,
                ..with_lines(EntryKind::Confirm, lines)
            },
            Entry::Return { counterparty, waybill, reason, ignores_later_counts } => Self {
                counterparty,
                waybill: Some(waybill),
                reason_code: reason,
                ignore_later_counts: ignores_later_counts,
                ..Self::new(EntryKind::Return)
            },
            Entry::Flag(FlagTarget::Entry(sequence)) => {
                Self { target_sequence: Some(sequence), ..Self::new(EntryKind::Flag) }
            }
            Entry::Flag(FlagTarget::Card(card)) => Self { household: Some(card.into()), ..Self::new(EntryKind::Flag) },
            Entry::CorrectExpiry { item, lot, expires_on } => Self {
                quantity: None,
                expires_on: Some(expires_on),
                ..with_line(EntryKind::CorrectExpiry, Line { item, quantity: 0, lot: Some(lot) })
            },
            Entry::Transfer { line, counterparty } => {
                Self { counterparty: Some(counterparty), ..with_line(EntryKind::Transfer, line) }
            }
            Entry::Confirm { line, counterparty, waybill, loss_reason } => {
                Self { counterparty: Some(counterparty), waybill, loss_reason, ..with_line(EntryKind::Confirm, line) }
            }
            Entry::WriteOff { line, reason } => Self { reason_code: reason, ..with_line(EntryKind::WriteOff, line) },
            Entry::Count { line, book_quantity, expires_on, reason, ignores_later_counts } => Self {
                book_quantity: book_quantity.map(Into::into),
                ignore_later_counts: ignores_later_counts,
                expires_on,
                reason_code: reason,
                ..with_line(EntryKind::Count, line)
            },
            Entry::Reverse { sequence, reason, ignores_later_counts } => Self {
                target_sequence: Some(sequence),
                reason_code: reason,
                ignore_later_counts: ignores_later_counts,
                ..Self::new(EntryKind::Reverse)
            },
            Entry::ReplaceCard { old_card, new_card } => {
                Self { household: Some(old_card.into()), new_card: Some(new_card), ..Self::new(EntryKind::ReplaceCard) }
            }
            Entry::StockRequest(StockRequest { lines, counterparty }) => {
                Self { counterparty, ..with_lines(EntryKind::RequestStock, lines) }
            }
            Entry::Message(message) => message.into_request(),
            Entry::LotHold(LotHold { item, lot }) => {
                Self { quantity: None, ..with_line(EntryKind::HoldLot, Line { item, quantity: 0, lot: Some(lot) }) }
            }
            Entry::Household(entry) => entry.to_request(),
            Entry::Calendar { date } | Entry::CorrectedCalendar { date } => {
                Self { date: Some(date), ..Self::new(EntryKind::Calendar) }
            }
            Entry::DateAbstention | Entry::ElapsedDay { .. } => Self::new(EntryKind::Calendar),
            Entry::Acknowledgement { .. } => Self::new(EntryKind::Acknowledgement),
            Entry::Boot { .. } => Self::new(EntryKind::Boot),
            Entry::Admin(fragment) if fragment.get_announced_rule_version().is_some() => Self::new(EntryKind::Boot),
            Entry::Admin(fragment) => Self { fragment: Some(fragment), ..Self::new(EntryKind::Admin) },
        };
        request.add_facts(entry.get_facts())
    }
}

fn describe_line(line: Line, catalog: &Catalog) -> LineRequest {
    let code = catalog.get_item(line.item).map(|item| &item.code);
    LineRequest { item: format_code(code, line.item), quantity: line.quantity.into(), lot: line.lot }
}

fn format_code(code: Option<&String>, index: u16) -> String {
    code.cloned().unwrap_or_else(|| format!("#{index}"))
}
