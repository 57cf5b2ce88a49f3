//! The policies of the offline counter, and the acknowledgement that a depot owes.

use serde::{Deserialize, Serialize};
use slotledger_crypto::NodeIndex;

use crate::{
    Acknowledgement, CollectionPolicy, Date, EncodedEntry, Entry, Ledger, MAX_OFFLINE_DAYS,
    state::{BootEntries, SystemEntries},
};

/// What officers have decided about serving households without a commit.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct OfflinePolicy {
    /// Where a household collects.
    pub collection: CollectionPolicy,
    /// Whether supervisors may open the offline counter.
    pub is_enabled: bool,
}

impl Ledger {
    /// Returns the officers' policies.
    pub fn get_offline_policy(&self) -> OfflinePolicy {
        let settings = self.create_executor().get_offline_settings();
        OfflinePolicy { collection: settings.collection, is_enabled: settings.is_enabled }
    }

    /// Returns whether officers have ever enabled the offline counter.
    pub fn has_had_offline_counter(&self) -> bool {
        self.create_executor().get_offline_settings().has_ever_been_enabled()
    }

    /// Returns the last date on which a node with this state may serve offline.
    pub fn get_last_offline_date(&self) -> Date {
        self.date().add_days(MAX_OFFLINE_DAYS)
    }

    /// Returns whether `depot` may have offline entries that are not committed, or accept more.
    pub fn may_serve_offline(&self, depot: NodeIndex) -> bool {
        self.create_executor().may_serve_offline(depot)
    }

    /// Returns whether `depot`'s offline counter may have served persons of `card`. A card that is not registered may be the
    /// new one of a queued replacement or split.
    pub fn may_have_served_offline(&self, depot: NodeIndex, card: crate::Card) -> bool {
        let executor = self.create_executor();
        let holder = executor.find_card_id(card).and_then(|card| executor.find_former_holder(card));
        holder.is_none_or(|(card, household)| {
            !household.is_registered()
                || household.get_size() == 0
                || executor.is_served_offline_by(card, Some(&household), depot)
        })
    }

    /// Returns whether `entry` is an offline entry of which `depot` has committed a copy that was applied.
    pub fn is_offline_entry_booked(&self, depot: NodeIndex, entry: &EncodedEntry) -> bool {
        entry.get_offline_tag().is_some_and(|tag| self.is_offline_tag_booked(depot, tag))
    }

    /// Returns whether an entry of `depot` with `tag` was applied, or was a withdrawal that found no scan.
    pub fn is_offline_tag_booked(&self, depot: NodeIndex, tag: crate::OfflineTag) -> bool {
        self.create_executor().is_tag_booked(depot, tag)
    }

    /// Returns a lower bound of the number of entries from `first_sequence` on that `depot`'s node has generated.
    pub fn count_generated_entries(&self, depot: NodeIndex, first_sequence: u64) -> u64 {
        let SystemEntries(sequences) = self.state.get(depot).unwrap_or_default();
        sequences.into_iter().filter(|&sequence| sequence >= first_sequence).count() as u64
    }

    /// Returns a lower bound of the number of `depot`'s entries from `first_sequence` up to its next boot entry.
    pub fn count_entries_before_boot(&self, depot: NodeIndex, first_sequence: u64) -> u64 {
        let boots = self.state.get::<BootEntries>(depot).filter(|boots| boots.first_sequence <= first_sequence);
        let sequences = match (boots, self.state.get(depot).unwrap_or_default()) {
            (Some(boots), _) => boots.sequences,
            // Any generated entry may be a boot entry. Their list is bounded, and earlier rules have none.
            (None, SystemEntries(sequences)) if sequences.first().is_some_and(|&it| it < first_sequence) => sequences,
            _ => return 0,
        };
        let boot_sequence = sequences.into_iter().find(|&sequence| sequence >= first_sequence);
        boot_sequence.unwrap_or(self.get_next_sequence(depot)) - first_sequence
    }

    /// Returns the depots for whose acknowledgement a change waits.
    pub fn list_unacknowledged_depots(&self) -> Vec<NodeIndex> {
        let executor = self.create_executor();
        self.committee().members().iter().filter(|&depot| executor.is_acknowledgement_due(depot)).collect()
    }

    /// Returns `depot`'s acknowledgement of this state, if a change waits for it. It must follow the depot's offline entries.
    pub fn create_acknowledgement(&self, depot: NodeIndex) -> Option<EncodedEntry> {
        let entry = Entry::Acknowledgement(Acknowledgement { height: self.height().try_into().ok()? });
        self.create_executor().is_acknowledgement_due(depot).then(|| entry.encode().expect("every height is valid"))
    }
}
