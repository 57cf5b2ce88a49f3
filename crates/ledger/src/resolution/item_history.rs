//! The items' names and packs at earlier heights, from the officers' operations in the blocks.
//!
//! Releases up to 0.2.0 stored a submission only in base units, so its retry must be resolved as its first try was.

use std::collections::BTreeMap;

use slotledger_crypto::NodeIndex;

use crate::{Block, Catalog, Entry, Fragment, Item, Ledger, Operation, SignedProposal, request::EntryRequest};

/// Whether a request is the one that became a recorded entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RepeatMatch {
    /// It had that content when the entry committed.
    Same,
    /// It had that content at no height up to the commit.
    Different,
    /// It had that content only earlier, when the entry may have been admitted, or the history is incomplete.
    Unknown,
}

/// An authorized [`Operation::SetItem`]. No other operation of rule versions 1 and 2 changes a name or a pack.
struct ItemChange {
    height: u64,
    nonce: u64,
    is_scheduled: bool,
    /// Whether an omitted field keeps its value.
    is_partial: bool,
    item: Item,
}

/// The changes of items in the blocks from height 1.
pub struct ItemHistory {
    genesis_catalog: Catalog,
    height: u64,
    /// By depot, the data of its incomplete operation.
    fragments: BTreeMap<NodeIndex, Vec<u8>>,
    changes: Vec<ItemChange>,
}

impl ItemHistory {
    /// Returns the history at height 0.
    pub fn new(genesis_catalog: Catalog) -> Self {
        Self { genesis_catalog, height: 0, fragments: BTreeMap::new(), changes: Vec::new() }
    }

    /// Returns the height of the last added block.
    pub fn height(&self) -> u64 {
        self.height
    }

    /// Returns the number of items at height 0.
    pub fn get_genesis_item_count(&self) -> usize {
        self.genesis_catalog.items.len()
    }

    /// Adds the next `block`. `has_salt` is false under the first rule version, and `is_applied` takes an entry index.
    pub fn add_block(&mut self, block: &Block, has_salt: bool, is_applied: impl Fn(usize) -> bool) {
        self.height = block.height;
        for (_, (depot, entry)) in block.iter_entries().enumerate().filter(|(index, _)| is_applied(*index)) {
            let Entry::Admin(Fragment { index, last_index, data }) = entry.decode() else { continue };
            let mut bytes = self.fragments.remove(&depot).filter(|_| index > 0).unwrap_or_default();
            bytes.extend(data);
            if index < last_index {
                self.fragments.insert(depot, bytes);
            } else if let Ok(SignedProposal { proposal, .. }) = SignedProposal::from_bytes(&bytes)
                && let Operation::SetItem(item) = proposal.operation
            {
                let (height, is_scheduled) = (block.height, proposal.effective_height > block.height);
                self.changes.push(ItemChange {
                    height,
                    nonce: proposal.nonce,
                    is_scheduled,
                    is_partial: has_salt,
                    item,
                });
            }
        }
    }

    /// Compares `request` with `recorded`, which was admitted at or below `height`. `ledger` is the present state.
    pub fn match_request(
        &self,
        request: &EntryRequest,
        recorded: &EntryRequest,
        height: u64,
        ledger: &Ledger,
    ) -> RepeatMatch {
        let Some(changes) = self.list_applied_changes(height, ledger) else { return RepeatMatch::Unknown };
        let mut catalog = Catalog { items: self.genesis_catalog.items.clone(), ..ledger.catalog().clone() };
        let mut has_matched_earlier = false;
        for ItemChange { is_partial, item, .. } in changes {
            has_matched_earlier |= request.has_same_content(recorded, &catalog);
            let item = if *is_partial { catalog.complete_item(item) } else { item.clone() };
            match catalog.find_operation_item(&item.code).map(|index| &mut catalog.items[usize::from(index)]) {
                Some(old_item) => *old_item = Item { code: old_item.code.clone(), ..item },
                None => catalog.items.push(item),
            }
        }
        match (request.has_same_content(recorded, &catalog), has_matched_earlier) {
            (true, _) => RepeatMatch::Same,
            (false, true) => RepeatMatch::Unknown,
            (false, false) => RepeatMatch::Different,
        }
    }

    /// Returns the changes that took effect up to `height` in that order, unless the evidence for one is missing.
    fn list_applied_changes(&self, height: u64, ledger: &Ledger) -> Option<Vec<&ItemChange>> {
        if self.height < height {
            return None;
        }
        let (admin, mut changes) = (ledger.get_admin_view(), Vec::new());
        for change in self.changes.iter().filter(|change| change.height <= height) {
            if !change.is_scheduled {
                changes.push((change.height, change));
            } else if admin.scheduled.iter().all(|proposal| proposal.nonce != change.nonce) {
                let result = admin.results.iter().find(|result| result.nonce == change.nonce)?;
                changes.extend((result.error.is_none() && result.height <= height).then_some((result.height, change)));
            }
        }
        changes.sort_by_key(|(height, _)| *height);
        Some(changes.into_iter().map(|(_, change)| change).collect())
    }
}
