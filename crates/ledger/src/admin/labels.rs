//! The units and names with which officers read operations.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use slotledger_crypto::NodeIndex;

use super::{Operation, Update};
use crate::{Catalog, binary::encode_value};

/// The hash of [`Labels`]. A forger needs a second preimage of the ledger's own.
pub type LabelsHash = [u8; 16];

/// Everything that a description adds to the bytes of its operations. Officers sign the hash, and the ledger compares
/// it with that of its own catalog.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Labels {
    /// The existing items, by the text that names them in an operation.
    pub items: BTreeMap<String, ItemLabel>,
    /// The depots' names by index.
    pub depots: BTreeMap<NodeIndex, String>,
}

/// What a description shows of an item.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ItemLabel {
    /// The item's name, or its code if it has none.
    pub name: String,
    /// The base unit.
    pub unit: String,
    /// Whether its limit is per household.
    #[serde(default)]
    pub is_limit_per_household: bool,
}

impl Labels {
    /// Returns what `catalog` says about the items and depots that `operations` name.
    pub fn collect<'a>(operations: impl IntoIterator<Item = &'a Operation>, catalog: &Catalog) -> Self {
        let mut labels = Self::default();
        for operation in operations {
            for code in operation.list_items() {
                if let Some(item) = catalog.find_operation_item(code).and_then(|index| catalog.get_item(index)) {
                    labels.items.insert(
                        code.into(),
                        ItemLabel {
                            name: item.get_name().into(),
                            unit: item.unit.clone(),
                            is_limit_per_household: item.is_limit_per_household,
                        },
                    );
                }
            }
            let depots = operation.list_depots().into_iter();
            labels.depots.extend(depots.map(|depot| (depot, catalog.get_depot_name(depot))));
        }
        labels
    }

    /// Returns the hash that officers sign.
    pub fn compute_hash(&self) -> LabelsHash {
        let digest = blake3::derive_key("slotledger/4/labels", &encode_value(self));
        *digest.first_chunk().expect("a hash has 32 bytes")
    }
}

impl Operation {
    /// Returns the codes of the items that the operation names.
    pub(crate) fn list_items(&self) -> Vec<&str> {
        match self {
            Self::SetItem(item) => vec![&item.code],
            Self::Update(Update::SetItem(update)) => vec![&update.code],
            Self::SetRation { item, .. }
            | Self::Update(Update::SetRation { item, .. } | Update::SetRationBasis { item, .. })
            | Self::RestoreAllowance { item, .. }
            | Self::RestoreDatedAllowance { item, .. }
            | Self::RecallLot { item, .. }
            | Self::ReleaseLot { item, .. } => vec![item],
            _ => Vec::new(),
        }
    }

    /// Returns the depots that the operation's description names.
    fn list_depots(&self) -> Vec<NodeIndex> {
        match self {
            Self::RegisterHouseholds(lines) if lines.len() == 1 => Vec::from_iter(lines[0].home_depot),
            Self::Update(
                Update::RegisterHouseholds { home_depot, .. } | Update::ResizeHousehold { home_depot, .. },
            ) => Vec::from_iter(*home_depot),
            Self::SetWeight { depot, .. }
            | Self::ReplaceKey { depot, .. }
            | Self::RemoveDepot { depot, .. }
            | Self::UndoEntries { depot, .. }
            | Self::SetDepotName { depot, .. } => vec![*depot],
            Self::SuspendDepots { depots, .. } | Self::UndoDepots { depots, .. } | Self::SetCoordinators { depots } => {
                depots.clone()
            }
            Self::ResumeDepots { depots, .. } => depots.iter().map(|it| it.depot).collect(),
            Self::MoveStock { from, to } | Self::MoveStatedStock { from, to, .. } => vec![*from, *to],
            _ => Vec::new(),
        }
    }
}
