//! The conversions between the fields of a request and those of an entry, which several kinds share.

use super::{EntryKind, EntryRequest, LineRequest, RequestError};
use crate::{Beneficiary, Card, CardNumber, Catalog, ItemIndex, Line, LotCode};

/// Returns the number by which entries name a card.
pub(crate) type FindCard<'a> = &'a dyn Fn(Card) -> Option<CardNumber>;

impl EntryRequest {
    pub(crate) fn take_line(&mut self, catalog: &Catalog) -> Result<Line, RequestError> {
        let item = take_field(&mut self.item, self.kind, "item")?;
        let quantity = take_field(&mut self.quantity, self.kind, "quantity")?;
        resolve_line(LineRequest { item, quantity, lot: self.lot.take() }, catalog)
    }

    /// Takes `lines`, or else the fields of a single line.
    pub(crate) fn take_lines(&mut self, catalog: &Catalog) -> Result<Vec<Line>, RequestError> {
        match self.lines.take() {
            Some(lines) => resolve_lines(lines, catalog),
            None => Ok(vec![self.take_line(catalog)?]),
        }
    }

    pub(crate) fn take_card(
        &mut self,
        find_card: FindCard,
        field_name: &'static str,
    ) -> Result<CardNumber, RequestError> {
        let card = take_field(&mut self.household, self.kind, field_name)?;
        find_card(card).ok_or(RequestError::UnregisteredCard(card))
    }

    pub(crate) fn take_beneficiary(
        &mut self,
        catalog: &Catalog,
        find_card: FindCard,
    ) -> Result<Beneficiary, RequestError> {
        match self.recipient.take() {
            None => self.take_card(find_card, "household or recipient").map(Beneficiary::Household),
            Some(_) if self.household.is_some() => Err(RequestError::AmbiguousBeneficiary),
            Some(code) => {
                catalog.find_recipient(&code).map(Beneficiary::Recipient).ok_or(RequestError::UnknownRecipient(code))
            }
        }
    }

    pub(crate) fn take_item(&mut self, catalog: &Catalog) -> Result<ItemIndex, RequestError> {
        let code = take_field(&mut self.item, self.kind, "item")?;
        catalog.find_item(&code).ok_or(RequestError::UnknownItem(code))
    }

    /// Returns a request of `kind` with `item`, `quantity` and `lot`.
    pub(crate) fn from_line(kind: EntryKind, line: Line, catalog: &Catalog) -> Self {
        let LineRequest { item, quantity, lot } = describe_line(line, catalog);
        Self { item: Some(item), quantity: Some(quantity), lot, ..Self::new(kind) }
    }

    /// Returns a request of `kind` with `item` and `lot`.
    pub(crate) fn from_lot(kind: EntryKind, item: ItemIndex, lot: LotCode, catalog: &Catalog) -> Self {
        Self { quantity: None, ..Self::from_line(kind, Line { item, quantity: 0, lot: Some(lot) }, catalog) }
    }

    /// Returns a request of `kind` with `lines`.
    pub(crate) fn from_lines(kind: EntryKind, lines: Vec<Line>, catalog: &Catalog) -> Self {
        Self { lines: Some(lines.into_iter().map(|line| describe_line(line, catalog)).collect()), ..Self::new(kind) }
    }

    /// As [`Self::from_line`] if `lines` has exactly one, and otherwise as [`Self::from_lines`].
    pub(crate) fn from_line_or_lines(kind: EntryKind, lines: Vec<Line>, catalog: &Catalog) -> Self {
        match <[Line; 1]>::try_from(lines) {
            Ok([line]) => Self::from_line(kind, line, catalog),
            Err(lines) => Self::from_lines(kind, lines, catalog),
        }
    }

    pub(crate) fn with_beneficiary(self, beneficiary: Beneficiary, catalog: &Catalog) -> Self {
        match beneficiary {
            Beneficiary::Household(card) => Self { household: Some(card.into()), ..self },
            Beneficiary::Recipient(index) => {
                let code = catalog.recipients.get(usize::from(index)).map(|recipient| &recipient.code);
                Self { recipient: Some(format_code(code, index)), ..self }
            }
        }
    }
}

/// Takes the value of the required `field` out of a request of `kind`.
pub(crate) fn take_field<T>(field: &mut Option<T>, kind: EntryKind, name: &'static str) -> Result<T, RequestError> {
    field.take().ok_or(RequestError::MissingField(kind, name))
}

pub(crate) fn resolve_lines(lines: Vec<LineRequest>, catalog: &Catalog) -> Result<Vec<Line>, RequestError> {
    lines.into_iter().map(|line| resolve_line(line, catalog)).collect()
}

fn resolve_line(line: LineRequest, catalog: &Catalog) -> Result<Line, RequestError> {
    let item = catalog.find_item(&line.item).ok_or(RequestError::UnknownItem(line.item))?;
    Ok(Line { item, quantity: line.quantity.to_base_units(&catalog.items[usize::from(item)])?, lot: line.lot })
}

fn describe_line(line: Line, catalog: &Catalog) -> LineRequest {
    let code = catalog.get_item(line.item).map(|item| &item.code);
    LineRequest { item: format_code(code, line.item), quantity: line.quantity.into(), lot: line.lot }
}

fn format_code(code: Option<&String>, index: u16) -> String {
    code.cloned().unwrap_or_else(|| format!("#{index}"))
}
