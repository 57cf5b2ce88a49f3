//! The changes that officers can make.

use serde::{Deserialize, Serialize};
use slotledger_crypto::NodeIndex;

use super::{
    AdminError, DepotLimits, KeptCollections, LinkKeyRotation, MAX_OPERATION_BYTES, ProvenKey, Registration, Update,
};
use crate::{
    Card, Catalog, ChangeReference, Collection, Committee, Date, DepotWeight, FIRST_RULE_VERSION, Item,
    LateIssuePolicy, LotCode, Recipient, binary::encode_value,
};

/// More than the version, the signatures and the other fields of a proposal take.
const PROPOSAL_OVERHEAD_BYTES: usize = 128;
const MAX_REGISTRATIONS_PER_OPERATION: usize = 3000;

/// A depot that officers add.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewDepot {
    /// Its node's key.
    pub key: ProvenKey,
    /// Its name, or an empty string for none.
    pub name: String,
}

/// An administrative change. New variants are appended, because signed bytes refer to them by position.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, strum::IntoStaticStr, strum::VariantNames)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
#[strum(serialize_all = "snake_case")]
pub enum Operation {
    /// Adds an item without stock, or changes the item with the same code. That item keeps its name, limit, period and
    /// packs where this one has none. A pack of size 0 is removed.
    SetItem(Item),
    /// Changes an item's ration. What households have collected in the current period still counts.
    SetRation {
        /// The item's code.
        item: String,
        /// The allowance per person and period, or none for no limit.
        household_limit: Option<u64>,
        /// The length of a period. Without it, an item that keeps a limit keeps its period.
        period_days: Option<u16>,
    },
    /// Adds a recipient, or changes the one with the same code.
    SetRecipient(Recipient),
    /// Adds or updates households, and leaves suspended ones as they are. The ledger's first registration makes the register required.
    RegisterHouseholds(Vec<Registration>),
    /// Sets whether issues to unregistered cards are rejected.
    SetRegisterRequired(bool),
    /// Clears what a household has collected of an item, after a depot charged it wrongly.
    RestoreAllowance {
        /// The household's card.
        card: Card,
        /// The item's code.
        item: String,
    },
    /// Blocks issues of a lot at every depot.
    RecallLot {
        /// The item's code.
        item: String,
        /// The lot.
        lot: LotCode,
    },
    /// Ends a recall.
    ReleaseLot {
        /// The item's code.
        item: String,
        /// The lot.
        lot: LotCode,
    },
    /// Sets the agreed date: forwards, or back to one that half of the depots report.
    SetDate(Date),
    /// Replaces all officers.
    SetOfficers {
        /// The number of signatures that an operation needs.
        threshold: usize,
        /// The new officers.
        keys: Vec<ProvenKey>,
    },
    /// Drops an operation that is not effective yet.
    CancelScheduled {
        /// That proposal's nonce.
        nonce: u64,
        /// That proposal's effective height.
        effective_height: u64,
    },
    /// Sets a depot's share of spare airtime.
    SetWeight {
        /// The depot.
        depot: NodeIndex,
        /// 1 to [`crate::MAX_WEIGHT`].
        weight: u16,
    },
    /// Replaces a node's key. The depot keeps its index, stock and sequence numbers.
    ReplaceKey {
        /// The depot.
        depot: NodeIndex,
        /// The new key.
        key: ProvenKey,
        /// The link key, sealed to [`Committee::replace_key`].
        rotation: LinkKeyRotation,
    },
    /// Adds a depot with the next index, weight 1 and no stock.
    AddDepot {
        /// The new node's key.
        key: ProvenKey,
        /// The link key, sealed to [`Committee::add_depot`].
        rotation: LinkKeyRotation,
    },
    /// Removes a depot permanently. Its stock stays on record until [`Operation::MoveStock`].
    RemoveDepot {
        /// The depot.
        depot: NodeIndex,
        /// The link key, sealed to [`Committee::remove_depot`].
        rotation: LinkKeyRotation,
    },
    /// Replaces only the link key.
    RotateLinkKey {
        /// The link key, sealed to the current committee.
        rotation: LinkKeyRotation,
    },
    /// Takes depots out of the committee and the quorum until they are resumed. They keep their stock.
    SuspendDepots {
        /// The depots.
        depots: Vec<NodeIndex>,
        /// The link key, sealed to [`Committee::suspend_depots`].
        rotation: LinkKeyRotation,
    },
    /// Returns suspended depots to the committee.
    ResumeDepots {
        /// The depots.
        depots: Vec<DepotWeight>,
        /// The link key, sealed to [`Committee::resume_depots`].
        rotation: LinkKeyRotation,
    },
    /// Moves the stock of a suspended or removed depot to an active one.
    MoveStock {
        /// The suspended or removed depot.
        from: NodeIndex,
        /// The active depot.
        to: NodeIndex,
    },
    /// Undoes the card replacements of depots and returns the allowances that they charged.
    UndoDepots {
        /// The depots.
        depots: Vec<NodeIndex>,
        /// The first date to undo.
        since: Date,
    },
    /// Returns a household to a card that was replaced, and withdraws the later cards.
    RestoreCard {
        /// The replaced card.
        card: Card,
    },
    /// Removes a household's home depot.
    ClearHomeDepot {
        /// The household's card.
        card: Card,
    },
    /// Names a depot.
    SetDepotName {
        /// The depot.
        depot: NodeIndex,
        /// The name, or an empty string for none.
        name: String,
    },
    /// Sets the conditions for late issues, or disables them.
    SetLateIssues(Option<LateIssuePolicy>),
    /// Sets the daily limits of every depot.
    SetDepotLimits(DepotLimits),
    /// Changes only the fields that it names. It needs rule version 3.
    Update(Update),
    /// An [`Operation::MoveStock`] that states whether the destination has counted the goods. It needs rule version 4.
    MoveStatedStock {
        /// The suspended or removed depot.
        from: NodeIndex,
        /// The active depot.
        to: NodeIndex,
        /// Whether the last counts at `to` include the moved goods.
        is_counted: bool,
        /// The codes of the counted items, unless all are counted.
        #[serde(default)]
        items: Vec<String>,
        /// The number of entries that `to` had committed at the proposal. The statement covers no later count.
        end_sequence: u64,
    },
    /// Names the depots that lead in turn. It needs rule version 4.
    SetCoordinators {
        /// The depots in order, or none for an open election.
        depots: Vec<NodeIndex>,
    },
    /// An [`Operation::SetOfficers`] with names. It needs rule version 4.
    #[strum(serialize = "set_officers")]
    SetNamedOfficers {
        /// The number of signatures that an operation needs.
        threshold: usize,
        /// The new officers.
        keys: Vec<ProvenKey>,
        /// Their names, in the same order.
        names: Vec<String>,
    },
    /// Adds joining depots with the next indexes and no stock. It needs rule version 4.
    AddDepots {
        /// The depots.
        depots: Vec<NewDepot>,
        /// The link key, sealed to [`Committee::add_joining_depots`].
        rotation: LinkKeyRotation,
    },
    /// Makes provisional changes of the register final. It needs rule version 4.
    ConfirmHouseholds(Vec<ChangeReference>),
    /// Undoes provisional changes of the register, and suspends the cards that they registered. It needs rule version 4.
    RevokeHouseholds(Vec<ChangeReference>),
    /// An [`Operation::RestoreAllowance`] that is rejected in any ration period but that of `date`. It needs rule version 5.
    #[strum(serialize = "restore_allowance")]
    RestoreDatedAllowance {
        /// The household's card.
        card: Card,
        /// The item's code.
        item: String,
        /// A date in the period.
        date: Date,
        /// The quantity used and the last collection at the proposal. It is also rejected if they have changed.
        #[serde(default)]
        charge: Option<(u64, Collection)>,
    },
    /// Suspends the household that holds `card`, and is rejected if a supervisor has replaced that card, which may have
    /// been the officers' purpose, or has moved persons from or to it. It needs rule version 5.
    #[strum(serialize = "register_households")]
    SuspendCard {
        /// The household's present card.
        card: Card,
        /// [`crate::AdminView::change_count`] at the proposal.
        change_count: u64,
    },
    /// An [`Operation::UndoDepots`] of one depot's entries from `first_sequence` on. It needs rule version 5.
    #[strum(serialize = "undo_depots")]
    UndoEntries {
        /// The depot.
        depot: NodeIndex,
        /// The number of the first entry to undo.
        first_sequence: u64,
        /// It is needed if the depot's undo log no longer has that entry.
        #[serde(default)]
        kept_collections: Option<KeptCollections>,
    },
}

impl Operation {
    /// Returns the name of the variant, or of its [`Update`], as in JSON.
    pub fn name(&self) -> &'static str {
        if let Self::Update(update) = self { update.into() } else { self.into() }
    }

    /// Returns operations that register `registrations`, each of which fits in one proposal.
    pub fn split_registrations(mut registrations: &[Registration]) -> Vec<Self> {
        let mut operations = Vec::new();
        while !registrations.is_empty() {
            let mut byte_count = PROPOSAL_OVERHEAD_BYTES;
            let chunk = registrations.iter().take(MAX_REGISTRATIONS_PER_OPERATION).take_while(|registration| {
                byte_count += encode_value(registration).len();
                byte_count <= MAX_OPERATION_BYTES
            });
            let chunk: Vec<_> = chunk.copied().collect();
            registrations = &registrations[chunk.len()..];
            operations.push(Self::RegisterHouseholds(chunk));
        }
        operations
    }

    /// Returns the earliest rule version that has this operation.
    pub fn get_rule_version(&self) -> u32 {
        match self {
            Self::Update(update) => update.get_rule_version(),
            Self::MoveStatedStock { .. }
            | Self::SetCoordinators { .. }
            | Self::SetNamedOfficers { .. }
            | Self::AddDepots { .. } => 4,
            Self::ConfirmHouseholds(_) | Self::RevokeHouseholds(_) => 4,
            Self::RestoreDatedAllowance { .. } | Self::SuspendCard { .. } | Self::UndoEntries { .. } => 5,
            Self::SetItem(item) if item.is_limit_per_household => 4,
            _ if self.is_legacy() => FIRST_RULE_VERSION,
            _ => 2,
        }
    }

    /// Returns whether the operation moves a depot's stock.
    pub fn is_stock_move(&self) -> bool {
        matches!(self, Self::MoveStock { .. } | Self::MoveStatedStock { .. })
    }

    /// Returns whether the first rule version has this operation.
    pub fn is_legacy(&self) -> bool {
        match self {
            Self::SetItem(item) => item.is_legacy(),
            Self::RegisterHouseholds(households) => households.iter().all(|household| household.card.is_legacy()),
            Self::RestoreAllowance { card, .. } => card.is_legacy(),
            Self::SuspendDepots { .. }
            | Self::ResumeDepots { .. }
            | Self::MoveStock { .. }
            | Self::MoveStatedStock { .. }
            | Self::UndoDepots { .. }
            | Self::RestoreCard { .. }
            | Self::ClearHomeDepot { .. }
            | Self::SetDepotName { .. }
            | Self::SetLateIssues(_)
            | Self::SetDepotLimits(_)
            | Self::SetCoordinators { .. }
            | Self::AddDepots { .. }
            | Self::SetNamedOfficers { .. }
            | Self::ConfirmHouseholds(_)
            | Self::RevokeHouseholds(_)
            | Self::RestoreDatedAllowance { .. }
            | Self::SuspendCard { .. }
            | Self::UndoEntries { .. }
            | Self::Update(_) => false,
            _ => true,
        }
    }

    /// Returns whether a set-back of the date takes the operation back, if it has applied to `catalog`.
    pub fn is_reversible(&self, catalog: &Catalog) -> bool {
        match self {
            // A new item stays in the catalog, and only a limit of 0 can keep it from being issued.
            Self::SetItem(item) => item.household_limit.is_some() || catalog.find_operation_item(&item.code).is_some(),
            Self::Update(update) => !matches!(
                update,
                Update::SetDate { .. } | Update::SetDateApplyingScheduled { .. } | Update::SetUtcOffset { .. }
            ),
            Self::SetOfficers { .. } | Self::SetNamedOfficers { .. } | Self::SetDate(_) => false,
            Self::ConfirmHouseholds(_) | Self::RevokeHouseholds(_) => false,
            _ => self.rotation().is_none(),
        }
    }

    /// Returns the operation with the same effect that has no condition on the period or on the card.
    pub fn to_unconditional(&self) -> Self {
        match self.clone() {
            Self::RestoreDatedAllowance { card, item, .. } => Self::RestoreAllowance { card, item },
            Self::SuspendCard { card, .. } => Self::Update(Update::RegisterHouseholds {
                card,
                size: Some(0),
                home_depot: None,
                is_existing: true,
                ends_suspension: false,
            }),
            operation => operation,
        }
    }

    /// Returns whether the operation replaces the officers.
    pub(crate) fn is_officer_change(&self) -> bool {
        matches!(self, Self::SetOfficers { .. } | Self::SetNamedOfficers { .. })
    }

    /// Returns the depots whose entries the operation undoes.
    pub(crate) fn list_undone_depots(&self) -> &[NodeIndex] {
        match self {
            Self::UndoDepots { depots, .. } => depots,
            Self::UndoEntries { depot, .. } => std::slice::from_ref(depot),
            _ => &[],
        }
    }

    /// Returns the depots whose present node the operation evicts.
    pub fn list_evicted_depots(&self) -> &[NodeIndex] {
        match self {
            Self::ReplaceKey { depot, .. } | Self::RemoveDepot { depot, .. } => std::slice::from_ref(depot),
            Self::SuspendDepots { depots, .. } => depots,
            _ => &[],
        }
    }

    /// Returns the cards to which the operation gives size 0.
    pub fn list_suspended_cards(&self) -> Vec<Card> {
        match self {
            Self::RegisterHouseholds(lines) => lines.iter().filter(|it| it.size == 0).map(|it| it.card).collect(),
            Self::Update(Update::RegisterHouseholds { card, size: Some(0), .. }) | Self::SuspendCard { card, .. } => {
                vec![*card]
            }
            _ => Vec::new(),
        }
    }

    /// Returns the link key rotation that the operation carries.
    pub fn rotation(&self) -> Option<&LinkKeyRotation> {
        match self {
            Self::ReplaceKey { rotation, .. }
            | Self::AddDepot { rotation, .. }
            | Self::AddDepots { rotation, .. }
            | Self::RemoveDepot { rotation, .. }
            | Self::SuspendDepots { rotation, .. }
            | Self::ResumeDepots { rotation, .. }
            | Self::RotateLinkKey { rotation } => Some(rotation),
            _ => None,
        }
    }

    /// Returns the committee that follows `committee` if the operation is applied.
    pub fn derive_committee(&self, committee: &Committee) -> Result<Committee, AdminError> {
        Ok(match self {
            Self::SetWeight { depot, weight } => committee.set_weight(*depot, *weight)?,
            Self::ReplaceKey { depot, key, .. } => committee.replace_key(*depot, key.verify()?)?,
            Self::AddDepot { key, .. } => committee.add_depot(key.verify()?)?,
            Self::AddDepots { depots, .. } => {
                let public_keys = depots.iter().map(|depot| depot.key.verify()).collect::<Result<Vec<_>, _>>()?;
                committee.add_joining_depots(&public_keys)?
            }
            Self::RemoveDepot { depot, .. } => committee.remove_depot(*depot)?,
            Self::SuspendDepots { depots, .. } => committee.suspend_depots(depots)?,
            Self::ResumeDepots { depots, .. } => committee.resume_depots(depots)?,
            _ => committee.clone(),
        })
    }
}
