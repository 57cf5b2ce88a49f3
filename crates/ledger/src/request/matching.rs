//! Whether a request repeats a recorded one, although officers may have changed the catalog between the two.

use super::{
    EntryRequest, Quantity, matches_unit,
    quantity::{get_unit_ratio, split_unit},
};
use crate::{Catalog, Item};

impl Catalog {
    /// Returns whether each item name, unit and pack of `former_catalog` still has its meaning.
    pub(crate) fn keeps_spellings(&self, former_catalog: &Self) -> bool {
        former_catalog.items.iter().zip(&self.items).all(|(former_item, item)| {
            former_item.unit == item.unit
                && (former_item.name.is_none() || former_item.name == item.name)
                && former_item.packs.iter().all(|(name, size)| item.packs.get(name) == Some(size))
                // A pack takes precedence over a metric unit.
                && item.packs.keys().all(|name| former_item.packs.contains_key(name) || get_unit_ratio(name, former_item).is_none())
        })
    }

    /// Returns the item whose code is `text`.
    fn find_item_by_code(&self, text: &str) -> Option<&Item> {
        self.items.iter().find(|item| item.code.eq_ignore_ascii_case(text))
    }

    /// Returns the items of which `text` may have been the name. A code takes precedence over a name from the addition of
    /// its item, so it may only have named an older item, and never did if it is in the genesis.
    fn list_possibly_named_items(&self, text: &str, genesis_item_count: usize) -> &[Item] {
        match self.items.iter().position(|item| item.code.eq_ignore_ascii_case(text)) {
            Some(index) if index < genesis_item_count => &[],
            Some(index) => &self.items[..index],
            None => &self.items,
        }
    }
}

impl EntryRequest {
    /// Returns the request without its answers to questions, which a repeat may change.
    pub fn to_content(&self) -> Self {
        let mut content = Self {
            occurred_on: self.occurred_on.filter(|time| time.to_date().is_some()),
            is_counted_by_receiver: None,
            earlier_move_count: None,
            has_unbooked_documents: None,
            expected_lots: None,
            is_offline: false,
            ..self.clone()
        };
        content.remove_general_answers();
        content
    }

    /// Returns whether the request and `other` are the same entry under `catalog`.
    pub fn has_same_content(&self, other: &Self, catalog: &Catalog) -> bool {
        let normalize = |request: &Self| request.to_content().normalize(catalog).ok();
        self.household == other.household && normalize(self).is_some_and(|content| Some(content) == normalize(other))
    }

    /// Returns whether the request has a pack or a possible item name, which another catalog may resolve differently.
    /// `genesis_item_count` is at most the number of items in the genesis.
    pub fn has_changeable_spelling(&self, catalog: &Catalog, genesis_item_count: usize) -> bool {
        self.clone().list_amounts().into_iter().any(|(item, quantities)| {
            !catalog.list_possibly_named_items(item, genesis_item_count).is_empty()
                || quantities.iter().any(|quantity| !is_fixed(quantity, catalog.find_item_by_code(item)))
        })
    }

    /// Returns whether `catalog`, or one with other item names and packs, resolves the request to `recorded`. This
    /// does not prove a repeat. `genesis_item_count` is as in [`Self::has_changeable_spelling`].
    pub fn may_resolve_to(&self, recorded: &Self, catalog: &Catalog, genesis_item_count: usize) -> bool {
        if self.household != recorded.household {
            return false;
        }
        let (mut request, mut recorded_copy) = (self.clone(), recorded.clone());
        for ((item, quantities), (recorded_item, recorded_quantities)) in
            request.list_amounts().into_iter().zip(recorded_copy.list_amounts())
        {
            let named_items = catalog.list_possibly_named_items(item, genesis_item_count);
            if catalog.find_item(recorded_item).is_some_and(|index| usize::from(index) < named_items.len()) {
                item.clone_from(recorded_item);
            }
            for (quantity, recorded_quantity) in quantities.into_iter().zip(recorded_quantities) {
                if !is_fixed(quantity, catalog.find_item_by_code(item))
                    && matches!(recorded_quantity, Quantity::BaseUnits(_))
                {
                    quantity.clone_from(recorded_quantity);
                }
            }
        }
        request.has_same_content(recorded, catalog)
    }

    /// Returns each item of the request with its quantities.
    fn list_amounts(&mut self) -> Vec<(&mut String, Vec<&mut Quantity>)> {
        let quantities = self.quantity.iter_mut().chain(&mut self.book_quantity).collect();
        let lines = self.lines.iter_mut().flatten().map(|line| (&mut line.item, vec![&mut line.quantity]));
        self.item.as_mut().map(|item| (item, quantities)).into_iter().chain(lines).collect()
    }
}

/// Returns whether `quantity` of `item` is in its base unit. Any other unit may have been the name of a pack.
fn is_fixed(quantity: &Quantity, item: Option<&Item>) -> bool {
    let Quantity::Text(text) = quantity else { return true };
    let (_, unit) = split_unit(text);
    item.is_some_and(|item| quantity.to_base_units(item).is_ok() && (unit.is_empty() || matches_unit(unit, &item.unit)))
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    fn parse_request(request: Value) -> EntryRequest {
        serde_json::from_value(request).unwrap()
    }

    #[test]
    fn only_names_and_packs_may_have_had_another_meaning() {
        let catalog = Catalog::create_sample();
        let recorded = parse_request(json!({"kind": "issue", "item": "rice", "quantity": 90, "household": 17}));
        for (item, quantity, household, is_changeable, may_resolve) in [
            ("RICE", "90 kg", 17, false, true),
            ("rice", "91", 17, false, false),
            ("rice", "0.5 t", 17, true, true),
            ("rice", "2 bags", 17, true, true),
            ("rice", "2 sacks", 17, true, true),
            ("rice", "2 bags", 18, true, false),
            ("beans", "2 bags", 17, true, false),
            ("Former name", "90", 17, true, true),
            ("Former name", "91", 17, true, false),
        ] {
            let line = json!({"item": item, "quantity": quantity});
            for request in [
                json!({"kind": "issue", "item": item, "quantity": quantity, "household": household}),
                json!({"kind": "basket", "lines": [line], "household": household}),
            ] {
                let request = parse_request(request);
                assert_eq!(
                    request.has_changeable_spelling(&catalog, catalog.items.len()),
                    is_changeable,
                    "{request:?}"
                );
                assert_eq!(
                    request.may_resolve_to(&recorded, &catalog, catalog.items.len()),
                    may_resolve,
                    "{request:?}"
                );
            }
        }
    }

    #[test]
    fn code_of_an_added_item_may_have_named_an_older_item() {
        let mut catalog = Catalog::create_sample();
        let genesis_item_count = catalog.items.len();
        for code in ["basmati", "jasmine"] {
            catalog.items.push(Item { code: code.into(), name: None, ..catalog.items[0].clone() });
        }
        let create_receipt = |item| parse_request(json!({"kind": "receive", "item": item, "quantity": 90}));
        let request = create_receipt("Basmati");
        assert!(request.has_changeable_spelling(&catalog, genesis_item_count));
        let may_resolve = |item| request.may_resolve_to(&create_receipt(item), &catalog, genesis_item_count);
        assert_eq!(["rice", "basmati", "jasmine"].map(may_resolve), [true, true, false]);
    }

    #[test]
    fn additions_to_a_catalog_keep_its_spellings() {
        let catalog = Catalog::create_sample();
        let mut extended_catalog = catalog.clone();
        extended_catalog.items[0].packs.insert("pallet".into(), 1000);
        assert!(extended_catalog.keeps_spellings(&catalog));
        assert!(!catalog.keeps_spellings(&extended_catalog));
        extended_catalog.items[0].packs.insert("t".into(), 25);
        assert!(!extended_catalog.keeps_spellings(&catalog));
    }
}
