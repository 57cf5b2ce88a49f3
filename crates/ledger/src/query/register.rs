//! The whole register, and its provisional changes.

use serde::{Deserialize, Serialize};
use slotledger_crypto::NodeIndex;

use crate::{
    Card, CardNumber, ChangeReference, Date, EntryKind, Ledger,
    state::{CardRecord, ChangeId, ProvisionalChange, UndoRecord},
};

/// One registered household.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct RegisterRow {
    /// Its present card.
    pub household: Card,
    /// The number of persons; 0 if the card is suspended.
    pub size: u8,
    /// Its home depot.
    #[schema(value_type = Option<u16>)]
    pub home_depot: Option<NodeIndex>,
    /// Whether it has persons whom officers have not confirmed.
    pub is_provisional: bool,
}

/// A supervisor's change of the register that officers have neither confirmed nor revoked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct ProvisionalView {
    /// What officers sign.
    #[serde(flatten)]
    pub change: ChangeReference,
    /// `register`, `split_household` or `merge_household`.
    pub kind: EntryKind,
    /// The card that `household` holds now.
    pub present_card: Card,
    /// The card that `source` holds now.
    pub present_source: Option<Card>,
    /// The depot that made the change.
    #[schema(value_type = u16)]
    pub depot: NodeIndex,
    /// That depot's name.
    pub depot_name: String,
    /// The date of the change.
    pub date: Date,
}

impl Ledger {
    /// Iterates over the registered households, or those whose home is `depot`. A merged household is left out.
    pub fn iter_register(&self, depot: Option<NodeIndex>) -> impl Iterator<Item = RegisterRow> {
        self.state.scan::<CardRecord>(0..=CardNumber::MAX).filter_map(move |(card, record)| {
            let household = record.into_household().filter(|household| household.is_registered())?;
            let (executor, home_depot) = (self.create_executor(), household.get_home_depot());
            let is_listed =
                (depot.is_none() || depot == home_depot) && executor.find_merge_target(&household).is_none();
            is_listed.then(|| RegisterRow {
                household: executor.get_card(card),
                size: household.get_size(),
                home_depot,
                is_provisional: executor.is_provisional(household.first_card.unwrap_or(card)),
            })
        })
    }

    /// Returns whether officers have undone `depot`'s entry `sequence`, which put persons on `card`. For an entry that has
    /// left the reversal log, that is known only if the card is no longer registered.
    pub fn is_change_undone(&self, depot: NodeIndex, sequence: u64, card: Card) -> bool {
        match self.state.get((depot, sequence)) {
            Some(UndoRecord::MemberChange { is_undone, .. }) => is_undone,
            _ => self.create_executor().find_first_card(card).is_none_or(|(_, household)| !household.is_registered()),
        }
    }

    /// Iterates over the provisional changes of `depot` or of all depots, oldest first.
    pub fn iter_provisional_changes(&self, depot: Option<NodeIndex>) -> impl Iterator<Item = ProvisionalView> {
        let changes = self.state.scan::<ProvisionalChange>(0..=ChangeId::MAX);
        changes.filter(move |(_, it)| depot.is_none_or(|depot| depot == it.0.depot)).map(
            |(id, ProvisionalChange(change))| {
                let executor = self.create_executor();
                let find_present_card =
                    |card| executor.get_card(executor.find_former_holder(card).map_or(card, |(card, _)| card));
                ProvisionalView {
                    change: executor.create_change_reference(id, &change),
                    kind: match (change.departure, change.is_new_card) {
                        (None, _) => EntryKind::Register,
                        (Some(_), true) => EntryKind::SplitHousehold,
                        (Some(_), false) => EntryKind::MergeHousehold,
                    },
                    present_card: find_present_card(change.target),
                    present_source: change.get_source().map(find_present_card),
                    depot: change.depot,
                    depot_name: self.catalog().get_depot_name(change.depot),
                    date: executor.get_change_date(&change),
                }
            },
        )
    }
}
