//! The unit of a quantity, which may stand in its cell, in a column of units or in the header.

use slotledger_ledger::{Catalog, Item, Quantity};

use super::columns::split_annotation;
use crate::import::read::words::is_among;

/// The ledger's metric units, each with its other spellings in the singular.
const METRIC_SPELLINGS: [(&str, &str); 5] = [
    ("kg", "kilo kilogram kilogramme"),
    ("g", "gr gram gramme"),
    ("t", "mt tonne"),
    ("l", "lt ltr litre liter"),
    ("ml", "millilitre milliliter"),
];

/// Returns the spelling of `unit` by which two units are compared.
pub(super) fn normalize_unit(unit: &str) -> String {
    let unit = unit.trim_end_matches('.').to_lowercase();
    let is_sibilant = |stem: &&str| stem.ends_with(['x', 'h', 's']);
    let singular = unit.strip_suffix("es").filter(is_sibilant).or(unit.strip_suffix('s')).unwrap_or(&unit);
    let metric_unit = METRIC_SPELLINGS.iter().find(|(_, spellings)| is_among(singular, spellings));
    metric_unit.map_or(singular, |(symbol, _)| symbol).to_owned()
}

/// Returns whether `text` is a metric unit, or a unit of an item in `catalog`.
pub(super) fn is_unit(text: &str, catalog: Option<&Catalog>) -> bool {
    let unit = normalize_unit(text);
    let items = catalog.into_iter().flat_map(|catalog| &catalog.items);
    METRIC_SPELLINGS.iter().any(|(symbol, _)| *symbol == unit)
        || items.flat_map(|item| item.packs.keys().chain([&item.unit])).any(|name| name.eq_ignore_ascii_case(&unit))
}

/// Returns whether a quantity of `item` can be written in `unit`.
pub(super) fn is_item_unit(unit: &str, item: &Item) -> bool {
    build_quantity("0", Some(unit), Some(item)).is_ok_and(|quantity| quantity.to_base_units(item).is_ok())
}

pub(super) fn is_base_unit(unit: &str, item: &Item) -> bool {
    normalize_unit(unit) == normalize_unit(&item.unit)
}

/// Returns whether people write `item` in a larger unit than its base unit, which makes a bare number doubtful.
pub(super) fn has_small_base_unit(item: &Item) -> bool {
    is_among(&normalize_unit(&item.unit), "mg g ml")
}

/// Returns whether `text` is a dash, which stands for no goods.
pub(super) fn is_dash(text: &str) -> bool {
    ["-", "–", "—"].contains(&text)
}

/// Splits a header cell such as `Rice (kg)`, `Quantity in kg` or `qty_kg` into the name and the unit.
pub(super) fn split_unit<'a>(name: &'a str, catalog: Option<&Catalog>) -> (&'a str, Option<&'a str>) {
    if let (stem, Some(annotation)) = split_annotation(name) {
        return (stem, Some(annotation.strip_prefix("in ").unwrap_or(annotation)));
    }
    match name.rsplit_once([' ', '_', '+']).filter(|(_, unit)| is_unit(unit, catalog)) {
        Some((stem, unit)) => (stem.strip_suffix(" in").unwrap_or(stem).trim_end_matches([' ', ',']), Some(unit)),
        None => (name, None),
    }
}

/// Returns the quantity with the normalized `number`. `unit` is respelled unless `item` has a unit of that name.
pub(super) fn build_quantity(number: &str, unit: Option<&str>, item: Option<&Item>) -> Result<Quantity, String> {
    let Some(unit) = unit else {
        if number.contains('.') {
            return Err("expected a whole number of base units, or a unit as in 12.5 kg".to_owned());
        }
        return number.parse().map(Quantity::BaseUnits).map_err(|_| "the number is too large".to_owned());
    };
    let is_word = unit.starts_with(char::is_alphabetic)
        && unit.chars().all(|character| character.is_alphanumeric() || "_-.".contains(character));
    if !is_word {
        return Err(format!("expected a number and at most one word for its unit, not {unit:?}"));
    }
    let is_item_unit = item.is_some_and(|item| Quantity::Text(format!("0 {unit}")).to_base_units(item).is_ok());
    let unit = if !is_item_unit && is_unit(unit, None) { normalize_unit(unit) } else { unit.to_ascii_lowercase() };
    Ok(Quantity::Text(format!("{number} {unit}")))
}
