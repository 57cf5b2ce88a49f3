//! Conversion of an entry to a request, for display and export.

use crate::{Card, Catalog, EncodedEntry, Genesis, Ledger, card::get_register_index, request::EntryRequest};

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
        entry.decode().into_request(catalog).add_facts(entry.get_facts())
    }
}
