//! Ration cards as they are printed.

use std::{fmt, str::FromStr};

use arrayvec::ArrayString;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use unicode_normalization::UnicodeNormalization;
use utoipa::openapi::{ObjectBuilder, OneOfBuilder, RefOr, Schema, Type};

use crate::{
    layout::Layout,
    unicode::{is_alphanumeric, is_whitespace, to_uppercase},
};

/// A card in an entry: its number, or [`REGISTER_INDEX_BASE`] plus its index in the register.
pub type CardNumber = u64;

/// The largest number on a card: the largest integer that every JSON parser reads exactly.
pub const MAX_CARD_NUMBER: CardNumber = (1 << 53) - 1;
/// The [`CardNumber`] of register index 0.
pub const REGISTER_INDEX_BASE: CardNumber = MAX_CARD_NUMBER + 1;
const MAX_PRINTED_CARD_BYTES: usize = 28;
/// Release 0.1.0 has no card from this number on. In postcard it precedes a printed card, and numbers skip it.
const PRINTED_CARD_MARKER: u64 = 1 << 32;

/// A card as people and programs name it. In JSON it is an integer or a string.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Card {
    /// A card of digits alone. From [`REGISTER_INDEX_BASE`] on, a card whose text the reader lacks, shown as `index#17`.
    Number(CardNumber),
    /// Any other card. It must be registered.
    Printed(PrintedCard),
}

/// The text of a card that is not a number, in upper case.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PrintedCard(pub(crate) ArrayString<MAX_PRINTED_CARD_BYTES>);

/// The text is not a card.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "invalid card {0:?}: expected a number of up to 15 digits, or up to {MAX_PRINTED_CARD_BYTES} letters \
     and digits with '-', '/', '.', '_' or spaces between them"
)]
pub struct CardError(String);

/// Returns the register index that `number` stands for.
pub(crate) fn get_register_index(number: CardNumber) -> Option<u32> {
    number.checked_sub(REGISTER_INDEX_BASE)?.try_into().ok()
}

impl Card {
    /// Returns the number on a card of digits alone.
    pub fn to_number(self) -> Option<CardNumber> {
        match self {
            Self::Number(number @ ..=MAX_CARD_NUMBER) => Some(number),
            _ => None,
        }
    }

    /// Returns whether the first rule version has this card.
    pub(crate) fn is_legacy(self) -> bool {
        matches!(self, Self::Number(..PRINTED_CARD_MARKER))
    }
}

impl From<CardNumber> for Card {
    fn from(number: CardNumber) -> Self {
        Self::Number(number)
    }
}

impl FromStr for Card {
    type Err = CardError;

    /// Also reads a letter that is typed with a combining accent. Text that is a card as it stands keeps its meaning.
    fn from_str(input: &str) -> Result<Self, CardError> {
        Self::parse_stored(input).or_else(|error| Self::parse_stored(&String::from_iter(input.nfc())).or(Err(error)))
    }
}

impl Card {
    /// Parses a card in an entry or an operation. All nodes must agree on which texts those may hold.
    pub(crate) fn parse_stored(input: &str) -> Result<Self, CardError> {
        let text = to_uppercase(&Vec::from_iter(input.split(is_whitespace).filter(|word| !word.is_empty())).join(" "));
        let is_digits = |text: &str| text.bytes().all(|byte| byte.is_ascii_digit());
        let card = if is_digits(&text) {
            text.parse().ok().filter(|&number| number <= MAX_CARD_NUMBER).map(Self::Number)
        } else {
            // "123.0" is a number that a spreadsheet has reformatted, and must not become a second card.
            let is_valid = text.starts_with(is_alphanumeric)
                && text.ends_with(is_alphanumeric)
                && text.chars().all(|character| is_alphanumeric(character) || "-/._ ".contains(character))
                && !text.split_once('.').is_some_and(|(whole, fraction)| is_digits(whole) && is_digits(fraction));
            ArrayString::from(&text).ok().filter(|_| is_valid).map(|text| Self::Printed(PrintedCard(text)))
        };
        card.ok_or_else(|| CardError(input.to_owned()))
    }
}

impl fmt::Display for Card {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Number(number @ ..=MAX_CARD_NUMBER) => number.fmt(formatter),
            Self::Number(number) => write!(formatter, "index#{}", number - REGISTER_INDEX_BASE),
            Self::Printed(PrintedCard(text)) => text.fmt(formatter),
        }
    }
}

impl Serialize for Card {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return match self.to_number() {
                Some(number) => serializer.serialize_u64(number),
                None => serializer.collect_str(self),
            };
        }
        let layout = match self {
            Self::Number(number) => Layout::Legacy(number.saturating_add((!self.is_legacy()).into())),
            Self::Printed(PrintedCard(text)) => Layout::Extended(text.as_str()),
        };
        layout.serialize(PRINTED_CARD_MARKER, serializer)
    }
}

impl<'de> Deserialize<'de> for Card {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return deserializer.deserialize_any(CardVisitor);
        }
        match Layout::<u64, String>::deserialize(PRINTED_CARD_MARKER, deserializer)? {
            Layout::Legacy(value) => Ok(Self::Number(value - u64::from(value > PRINTED_CARD_MARKER))),
            Layout::Extended(text) => Self::parse_stored(&text).map_err(de::Error::custom),
        }
    }
}

struct CardVisitor;

impl de::Visitor<'_> for CardVisitor {
    type Value = Card;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "a card: an integer from 0 to {MAX_CARD_NUMBER} or a string")
    }

    fn visit_u64<E: de::Error>(self, number: u64) -> Result<Card, E> {
        Card::Number(number).to_number().map(Card::Number).ok_or_else(|| E::custom(CardError(number.to_string())))
    }

    fn visit_i64<E: de::Error>(self, number: i64) -> Result<Card, E> {
        self.visit_u64(number.try_into().map_err(|_| E::invalid_value(de::Unexpected::Signed(number), &Self))?)
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Card, E> {
        // A reply may describe an entry with an unknown index. No request or registration accepts the result.
        match text.strip_prefix("index#").and_then(|index| index.parse::<u32>().ok()) {
            Some(index) => Ok(Card::Number(REGISTER_INDEX_BASE + u64::from(index))),
            None => text.parse().map_err(E::custom),
        }
    }
}

impl utoipa::PartialSchema for Card {
    fn schema() -> RefOr<Schema> {
        OneOfBuilder::new()
            .item(ObjectBuilder::new().schema_type(Type::Integer).minimum(Some(0)).maximum(Some(MAX_CARD_NUMBER)))
            .item(ObjectBuilder::new().schema_type(Type::String))
            .description(Some("A card's number, or the card as printed, in any letter case."))
            .into()
    }
}

impl utoipa::ToSchema for Card {}
