//! Exact conversion of quantities such as "12.5 kg" to base units.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, de};

use crate::{Item, MAX_QUANTITY};

/// Metric units by dimension, each with its size in the dimension's smallest unit.
const METRIC_UNITS: [&[(&str, u128)]; 2] = [
    &[("mg", 1), ("g", 1_000), ("kg", 1_000_000), ("t", 1_000_000_000)],
    &[("ml", 1), ("cl", 10), ("dl", 100), ("l", 1_000)],
];
/// With this many digits, the product with any unit size fits in 128 bits.
const MAX_DIGIT_COUNT: usize = 24;

/// A quantity in a request: a JSON integer in base units, or a string with a decimal number and an optional unit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, utoipa::ToSchema)]
#[serde(untagged)]
pub enum Quantity {
    /// A number of base units.
    BaseUnits(u64),
    /// Text such as "12.5 kg", "3 bags" or "40".
    Text(String),
}

/// A quantity cannot be converted exactly.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum QuantityError {
    /// The text is not a number with an optional unit.
    #[error("invalid quantity {0:?}: expected a non-negative number with an optional unit, such as \"12.5 kg\"")]
    InvalidSyntax(String),
    /// A comma can be a decimal mark or a thousands separator.
    #[error("quantity {0:?} is ambiguous: use '.' as the decimal mark and no thousands separator")]
    AmbiguousComma(String),
    /// The unit does not convert to the item's base unit.
    #[error("unit {unit:?} is not valid for {item}, whose base unit is {base_unit}")]
    UnknownUnit {
        /// The unit in the request.
        unit: String,
        /// The item's code.
        item: String,
        /// The item's base unit.
        base_unit: String,
    },
    /// A pack has the name of a metric unit of another size.
    #[error(
        "unit {unit:?} is both a metric unit and a pack of {item}; use another unit, and have officers rename the pack"
    )]
    AmbiguousUnit {
        /// The unit in the request.
        unit: String,
        /// The item's code.
        item: String,
    },
    /// The quantity is not a whole number of base units.
    #[error("quantity {text:?} has excess precision: it is not a whole number of {base_unit}")]
    ExcessPrecision {
        /// The quantity in the request.
        text: String,
        /// The item's base unit.
        base_unit: String,
    },
    /// The quantity is too large.
    #[error("quantity {0:?} exceeds {MAX_QUANTITY} base units or {MAX_DIGIT_COUNT} digits")]
    TooLarge(String),
}

impl Quantity {
    /// Converts the quantity to `item`'s base unit without rounding.
    pub fn to_base_units(&self, item: &Item) -> Result<u64, QuantityError> {
        match self {
            Self::BaseUnits(quantity) => Ok(*quantity),
            Self::Text(text) => parse_quantity(text.trim(), item),
        }
    }
}

impl Item {
    /// Returns the unit in which people read the item: kg for g, l for ml, and otherwise the base unit.
    pub fn get_display_unit(&self) -> &str {
        match self.unit.as_str() {
            "g" | "G" => "kg",
            unit if unit.eq_ignore_ascii_case("ml") => "l",
            unit => unit,
        }
    }

    /// Converts `quantity` from base units to an exact decimal number and [`Item::get_display_unit`].
    pub fn to_display_units(&self, quantity: impl Into<i128>) -> (String, &str) {
        let (quantity, unit) = (quantity.into(), self.get_display_unit());
        if unit == self.unit {
            return (quantity.to_string(), unit);
        }
        let (sign, magnitude) = (if quantity < 0 { "-" } else { "" }, quantity.unsigned_abs());
        let number = format!("{sign}{}.{:03}", magnitude / 1000, magnitude % 1000);
        (number.trim_end_matches('0').trim_end_matches('.').to_owned(), unit)
    }

    /// Formats `quantity`, in base units, as in "12.5 kg".
    pub fn format_quantity(&self, quantity: impl Into<i128>) -> String {
        let (number, unit) = self.to_display_units(quantity);
        format!("{number} {unit}")
    }
}

/// Returns the number and the unit of `text`.
pub(super) fn split_unit(text: &str) -> (&str, &str) {
    text.split_at(text.find(char::is_alphabetic).unwrap_or(text.len()))
}

fn parse_quantity(text: &str, item: &Item) -> Result<u64, QuantityError> {
    let (number, unit) = split_unit(text);
    let number = number.trim_end();
    if number.contains(',') {
        return Err(QuantityError::AmbiguousComma(text.to_owned()));
    }
    let (integer_part, fraction_part) = number.split_once('.').unwrap_or((number, ""));
    let digits = [integer_part, fraction_part].concat();
    if digits.is_empty() || !digits.bytes().all(|byte| byte.is_ascii_digit()) {
        return Err(QuantityError::InvalidSyntax(text.to_owned()));
    }
    if digits.len() > MAX_DIGIT_COUNT {
        return Err(QuantityError::TooLarge(text.to_owned()));
    }
    let (unit_numerator, unit_denominator) = get_unit_ratio(unit, item).ok_or_else(|| QuantityError::UnknownUnit {
        unit: unit.to_owned(),
        item: item.code.clone(),
        base_unit: item.unit.clone(),
    })?;
    if get_metric_ratio(unit, item)
        .is_some_and(|(size, base_size)| size * unit_denominator != unit_numerator * base_size)
    {
        return Err(QuantityError::AmbiguousUnit { unit: unit.to_owned(), item: item.code.clone() });
    }
    let numerator = digits.parse::<u128>().expect("digits holds 1 to MAX_DIGIT_COUNT ASCII digits") * unit_numerator;
    let denominator = 10_u128.pow(fraction_part.len() as u32) * unit_denominator;
    if numerator % denominator != 0 {
        return Err(QuantityError::ExcessPrecision { text: text.to_owned(), base_unit: item.unit.clone() });
    }
    let quantity = u64::try_from(numerator / denominator).ok().filter(|&quantity| quantity <= MAX_QUANTITY);
    quantity.ok_or_else(|| QuantityError::TooLarge(text.to_owned()))
}

/// Returns whether `unit` is `name` or its plural, in any letter case.
pub(crate) fn matches_unit(unit: &str, name: &str) -> bool {
    let suffix = unit.split_at_checked(name.len()).filter(|(stem, _)| stem.eq_ignore_ascii_case(name));
    suffix.is_some_and(|(_, suffix)| ["", "s", "es"].iter().any(|plural| suffix.eq_ignore_ascii_case(plural)))
}

/// Returns the size of `unit` in `item`'s base unit, as a numerator and a denominator.
pub(super) fn get_unit_ratio(unit: &str, item: &Item) -> Option<(u128, u128)> {
    let matches_name = |name: &str| matches_unit(unit, name);
    if unit.is_empty() || matches_name(&item.unit) {
        return Some((1, 1));
    }
    // Of the packs `bag` and `bags`, the longer name is the closer match.
    let pack = item.packs.iter().filter(|(name, _)| matches_name(name)).max_by_key(|(name, _)| name.len());
    pack.map(|(_, &size)| (size.into(), 1)).or_else(|| get_metric_ratio(unit, item))
}

/// As [`get_unit_ratio`], without the item's packs.
fn get_metric_ratio(unit: &str, item: &Item) -> Option<(u128, u128)> {
    METRIC_UNITS.iter().find_map(|units| {
        let (_, size) = units.iter().find(|(name, _)| matches_unit(unit, name))?;
        let (_, base_size) = units.iter().find(|(name, _)| name.eq_ignore_ascii_case(&item.unit))?;
        Some((*size, *base_size))
    })
}

impl From<u64> for Quantity {
    fn from(quantity: u64) -> Self {
        Self::BaseUnits(quantity)
    }
}

impl From<&str> for Quantity {
    fn from(text: &str) -> Self {
        text.parse().map_or_else(|_| Self::Text(text.to_owned()), Self::BaseUnits)
    }
}

impl fmt::Display for Quantity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::BaseUnits(quantity) => quantity.fmt(formatter),
            Self::Text(text) => text.fmt(formatter),
        }
    }
}

impl<'de> Deserialize<'de> for Quantity {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct QuantityVisitor;

        impl de::Visitor<'_> for QuantityVisitor {
            type Value = Quantity;

            fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
                formatter.write_str("a quantity: a non-negative integer in base units or a string such as \"12.5 kg\"")
            }

            fn visit_u64<E: de::Error>(self, quantity: u64) -> Result<Quantity, E> {
                Ok(quantity.into())
            }

            fn visit_str<E: de::Error>(self, text: &str) -> Result<Quantity, E> {
                Ok(text.into())
            }
        }

        deserializer.deserialize_any(QuantityVisitor)
    }
}
