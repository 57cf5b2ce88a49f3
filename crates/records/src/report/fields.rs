//! The groups of columns that several reports have.

use serde::Serialize;
use serde_json::Number;
use slotledger_crypto::NodeIndex;
use slotledger_ledger::{Card, Catalog, Date, EntryRequest, ItemIndex};

/// The position of a committed entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct EntryPosition {
    /// The ledger's date after the entry's block.
    pub date: Date,
    /// The block's height.
    pub height: u64,
    /// The entry's index in the block.
    pub index: usize,
}

/// A quantity of one item in its display unit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[allow(missing_docs, reason = "docs/records.md defines the columns")]
pub struct Goods {
    pub item: String,
    pub item_name: String,
    pub quantity: Number,
    pub unit: String,
}

/// The depots and the beneficiary of an entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[allow(missing_docs, reason = "docs/records.md defines the columns")]
pub struct Parties {
    pub depot: NodeIndex,
    pub depot_name: String,
    pub household: Option<Card>,
    pub recipient: Option<String>,
    pub counterparty: Option<NodeIndex>,
    pub counterparty_name: Option<String>,
}

impl Goods {
    pub(super) fn new(catalog: &Catalog, index: ItemIndex, base_units: impl Into<i128>) -> Self {
        // Only an unverified archive can name an item that its catalog lacks.
        let item = catalog.get_item(index);
        Self {
            item: item.map_or_else(|| format!("#{index}"), |item| item.code.clone()),
            item_name: item.map_or("", |item| item.get_name()).to_owned(),
            quantity: convert_quantity(catalog, index, base_units.into()),
            unit: item.map_or("", |item| item.get_display_unit()).to_owned(),
        }
    }
}

/// Converts `base_units` of the item at `index` to its display unit.
pub(super) fn convert_quantity(catalog: &Catalog, index: ItemIndex, base_units: i128) -> Number {
    let text =
        catalog.get_item(index).map_or_else(|| base_units.to_string(), |item| item.to_display_units(base_units).0);
    text.parse().expect("a quantity is a decimal number")
}

impl Parties {
    pub(super) fn new(catalog: &Catalog, depot: NodeIndex, counterparty: Option<NodeIndex>) -> Self {
        let counterparty_name = counterparty.map(|depot| catalog.get_depot_name(depot));
        Self {
            depot,
            depot_name: catalog.get_depot_name(depot),
            household: None,
            recipient: None,
            counterparty,
            counterparty_name,
        }
    }

    pub(super) fn set_beneficiary(&mut self, request: &EntryRequest) {
        (self.household, self.recipient) = (request.household, request.recipient.clone());
    }
}
