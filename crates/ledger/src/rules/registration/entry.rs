//! The entries by which a supervisor changes the register: their fields, bits, bounds and requests.

use crate::{
    Card, CardNumber, DecodeError, EncodeError, EntryKind, EntryRequest, MAX_CARD_NUMBER, RequestError,
    entry::{CARD_ORDER, FieldReader, FieldWriter, check_card, read_card, write_card},
};

const FORM_BITS: u32 = 2;
const FORM_REGISTER: u64 = 0;
const FORM_SPLIT: u64 = 1;
const FORM_MERGE: u64 = 2;
/// The order of the exponential-Golomb code of a number of persons.
const SIZE_ORDER: u32 = 3;

/// A provisional change of the register. It needs rule version 4.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HouseholdEntry {
    /// Persons who are in no household get a card.
    Register {
        /// The unused card.
        card: Card,
        /// The number of persons.
        size: u8,
    },
    /// Some members of a household get a card of their own.
    Split {
        /// The household that they leave.
        source: CardNumber,
        /// The unused card.
        new_card: Card,
        /// The number of persons.
        size: u8,
    },
    /// Members of a household join another.
    Merge {
        /// The household that they leave.
        source: CardNumber,
        /// The card of the household that they join.
        new_card: Card,
        /// The number of persons, or `None` for all.
        size: Option<u8>,
    },
}

impl HouseholdEntry {
    /// Returns the card of the household that persons leave.
    pub fn get_source(&self) -> Option<CardNumber> {
        match *self {
            Self::Register { .. } => None,
            Self::Split { source, .. } | Self::Merge { source, .. } => Some(source),
        }
    }

    /// Returns the card on which the persons collect afterwards.
    pub fn get_target(&self) -> Card {
        match *self {
            Self::Register { card, .. } | Self::Split { new_card: card, .. } | Self::Merge { new_card: card, .. } => {
                card
            }
        }
    }

    fn get_size(&self) -> Option<u8> {
        match *self {
            Self::Register { size, .. } | Self::Split { size, .. } => Some(size),
            Self::Merge { size, .. } => size,
        }
    }

    fn get_kind(&self) -> EntryKind {
        match self {
            Self::Register { .. } => EntryKind::Register,
            Self::Split { .. } => EntryKind::SplitHousehold,
            Self::Merge { .. } => EntryKind::MergeHousehold,
        }
    }

    pub(crate) fn validate(&self) -> Result<(), EncodeError> {
        match self.get_target() {
            Card::Number(number) if number > MAX_CARD_NUMBER => Err(EncodeError::CardOutOfRange(number)),
            _ if self.get_size() == Some(0) => Err(EncodeError::ZeroSize),
            _ => self.get_source().map_or(Ok(()), check_card),
        }
    }

    pub(crate) fn write_fields(&self, writer: &mut FieldWriter) {
        let form = match self {
            Self::Register { .. } => FORM_REGISTER,
            Self::Split { .. } => FORM_SPLIT,
            Self::Merge { .. } => FORM_MERGE,
        };
        writer.write_fixed(FORM_BITS, form);
        let card = self.get_target();
        writer.write_flag(matches!(card, Card::Printed(_)));
        match card {
            Card::Number(number) => writer.write_golomb(CARD_ORDER, number),
            Card::Printed(_) => writer.write_text(&card.to_string()),
        }
        writer.write_golomb(SIZE_ORDER, self.get_size().unwrap_or(0).into());
        self.get_source().into_iter().for_each(|source| write_card(writer, source));
    }

    pub(crate) fn read_fields(reader: &mut FieldReader) -> Result<Self, DecodeError> {
        let form = reader.read_fixed(FORM_BITS)?;
        let card = match reader.read_flag()? {
            false => Card::Number(reader.read_golomb(CARD_ORDER, "card")?),
            true => Card::parse_stored(&reader.read_text("card")?).map_err(|_| DecodeError::OutOfRange("card"))?,
        };
        let size = reader.read_golomb(SIZE_ORDER, "size")?;
        Ok(match form {
            FORM_REGISTER => Self::Register { card, size },
            FORM_SPLIT => Self::Split { source: read_card(reader)?, new_card: card, size },
            FORM_MERGE => Self::Merge { source: read_card(reader)?, new_card: card, size: (size > 0).then_some(size) },
            _ => return Err(DecodeError::OutOfRange("kind")),
        })
    }

    /// Takes the fields out of `request`, which has one of this type's kinds.
    pub(crate) fn take_fields(
        request: &mut EntryRequest,
        find_card: &dyn Fn(Card) -> Option<CardNumber>,
    ) -> Result<Self, RequestError> {
        let (kind, size) = (request.kind, request.size.take());
        let card = request.household.take().ok_or(RequestError::MissingField(kind, "household"))?;
        let required_size = size.ok_or(RequestError::MissingField(kind, "size"));
        if kind == EntryKind::Register {
            return Ok(Self::Register { card, size: required_size? });
        }
        let source = find_card(card).ok_or(RequestError::UnregisteredCard(card))?;
        let new_card = request.new_card.take().ok_or(RequestError::MissingField(kind, "new_card"))?;
        Ok(match kind == EntryKind::SplitHousehold {
            true => Self::Split { source, new_card, size: required_size? },
            false => Self::Merge { source, new_card, size },
        })
    }

    pub(crate) fn to_request(self) -> EntryRequest {
        let (source, target) = (self.get_source(), self.get_target());
        EntryRequest {
            household: Some(source.map_or(target, Card::Number)),
            new_card: source.map(|_| target),
            size: self.get_size(),
            ..EntryRequest::new(self.get_kind())
        }
    }
}
