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

/// Units and multiples that a catalog may lack. Such a word raises a question or an error, and never permits anything.
const OTHER_UNITS: &str = "tons dozens hundreds thousand thousands 000s million millions bags sacks cartons boxes cases \
                           crates tins cans jerrycans drums barrels bales pallets packs packets gallons lbs";

/// Returns the symbol of `unit` if it is metric.
fn find_metric_symbol(unit: &str) -> Option<&'static str> {
    let is_match = |(symbol, names): &&(&str, &str)| names.split(' ').chain([*symbol]).any(|it| is_form_of(unit, it));
    METRIC_SPELLINGS.iter().find(is_match).map(|(symbol, _)| *symbol)
}

/// Returns whether `unit` is `name` or its plural.
fn is_form_of(unit: &str, name: &str) -> bool {
    let parts = unit.trim_end_matches('.').split_at_checked(name.len());
    parts.is_some_and(|(stem, suffix)| {
        stem.eq_ignore_ascii_case(name)
            && (suffix.is_empty() || is_among(suffix, "s") || is_among(suffix, "es") && name.len() > 2)
    })
}

pub(super) fn is_same_unit(left: &str, right: &str) -> bool {
    let [left, right] = [left, right].map(|unit| find_metric_symbol(unit).unwrap_or(unit.trim_end_matches('.')));
    is_form_of(left, right) || is_form_of(right, left)
}

/// Returns whether `text` is a metric unit, or a unit of an item in `catalog`.
pub(super) fn is_unit(text: &str, catalog: Option<&Catalog>) -> bool {
    let items = catalog.into_iter().flat_map(|catalog| &catalog.items);
    find_metric_symbol(text).is_some()
        || (items.flat_map(|item| item.packs.keys().chain([&item.unit])))
            .any(|name| is_form_of(text, name) || is_form_of(name, text))
}

/// As [`is_unit`], but also true for a common unit that `catalog` lacks.
pub(super) fn may_be_unit(text: &str, catalog: Option<&Catalog>) -> bool {
    is_foreign_unit(text) || is_unit(text, catalog)
}

pub(super) fn is_foreign_unit(word: &str) -> bool {
    is_among(word, OTHER_UNITS)
}

/// Returns whether a quantity of `item` can be written in `unit`.
pub(super) fn is_item_unit(unit: &str, item: &Item) -> bool {
    build_quantity("0", Some(unit), Some(item)).is_ok_and(|quantity| quantity.to_base_units(item).is_ok())
}

pub(super) fn is_base_unit(unit: &str, item: &Item) -> bool {
    is_same_unit(unit, &item.unit)
}

/// Returns whether people write `item` in a larger unit than its base unit, which makes a bare number doubtful.
pub(super) fn has_small_base_unit(item: &Item) -> bool {
    ["mg", "g", "ml"].iter().any(|unit| is_same_unit(unit, &item.unit))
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
    let unit = find_metric_symbol(unit).filter(|_| !is_item_unit).unwrap_or(unit).to_ascii_lowercase();
    Ok(Quantity::Text(format!("{number} {unit}")))
}
