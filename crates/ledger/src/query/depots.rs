//! Depots, their open flags and their reversed entries.

use serde::{Deserialize, Serialize};
use slotledger_crypto::NodeIndex;

use crate::{
    Card, Date, Ledger,
    state::{DepotRecord, Flag, SuspendedDepot, UndoRecord},
};

/// Whether a depot takes part in the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DepotStatus {
    /// It signs and submits.
    Active,
    /// Officers added it, and it waits for its wave to enter.
    Joining,
    /// Officers suspended it, and can resume it.
    Suspended,
    /// Officers removed it permanently.
    Removed,
}

/// What the ledger records about a depot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct DepotView {
    /// The depot.
    #[schema(value_type = u16)]
    pub depot: NodeIndex,
    /// Its name, or text such as "depot 17".
    pub name: String,
    /// Whether it takes part.
    pub status: DepotStatus,
    /// Its share of spare airtime; 0 unless it is active.
    pub weight: u16,
    /// Its own date, if it has reported another one than the ledger's.
    pub reported_date: Option<Date>,
    /// The rule version that it has announced, or else the ledger's.
    pub rule_version: u32,
}

/// A clerk's open request that a supervisor look at an entry or a card.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct FlagView {
    /// The depot.
    #[schema(value_type = u16)]
    pub depot: NodeIndex,
    /// The flag's own sequence number. Reversing it dismisses the flag.
    pub sequence: u64,
    /// The ledger's date when it was raised.
    pub date: Date,
    /// The flagged entry. Reversing that closes the flag.
    pub target_sequence: Option<u64>,
    /// The flagged card, or that of the flagged issue.
    pub household: Option<Card>,
    /// Who raised it.
    pub submitted_by: Option<String>,
    /// The depot's name.
    #[serde(default)]
    pub depot_name: String,
}

impl Ledger {
    /// Returns every depot that has ever been added, by index.
    pub fn get_depots(&self) -> Vec<DepotView> {
        let reports = self.get_date_status().reports;
        let describe_depot = |depot| DepotView {
            depot,
            name: self.catalog().get_depot_name(depot),
            status: match self.state.get::<SuspendedDepot>(depot) {
                Some(_) => DepotStatus::Suspended,
                None if self.committee().members().contains(depot) => DepotStatus::Active,
                None if self.committee().joining_depots().contains(depot) => DepotStatus::Joining,
                None => DepotStatus::Removed,
            },
            weight: self.committee().get_weight(depot),
            reported_date: reports.get(&depot).copied().flatten().filter(|&date| date != self.date()),
            rule_version: self.get_announced_rule_version(depot).unwrap_or(self.rule_version()),
        };
        (0..self.committee().node_count() as NodeIndex).map(describe_depot).collect()
    }

    /// Returns the open flags of `depot`, or of all depots, by depot and age.
    pub fn get_flags(&self, depot: Option<NodeIndex>) -> Vec<FlagView> {
        self.iter_flags(depot).collect()
    }

    /// Iterates over the rows of [`Ledger::get_flags`].
    pub fn iter_flags(&self, depot: Option<NodeIndex>) -> impl Iterator<Item = FlagView> {
        let ids = (depot.unwrap_or(0), 0)..=(depot.unwrap_or(NodeIndex::MAX), u64::MAX);
        let describe_flag = |((depot, sequence), Flag { date, target_sequence, card, submitter })| {
            let household = card.map(|card| self.get_card(card));
            FlagView {
                depot,
                depot_name: self.catalog().get_depot_name(depot),
                sequence,
                date,
                target_sequence,
                household,
                submitted_by: submitter,
            }
        };
        self.state.scan(ids).map(describe_flag)
    }

    /// Returns whether the state still records how to undo `depot`'s entry `sequence`, or what reversed it.
    pub fn has_undo_record(&self, depot: NodeIndex, sequence: u64) -> bool {
        self.state.get::<UndoRecord>((depot, sequence)).is_some()
    }

    /// Returns whether `depot`'s entry `sequence` precedes every record of its undo log, so that nothing can reverse it.
    pub fn is_undo_record_evicted(&self, depot: NodeIndex, sequence: u64) -> bool {
        let log_start = self.state.get::<DepotRecord>(depot).map_or(0, |record| record.undo_log_start);
        log_start > 0 && sequence <= log_start && !self.has_undo_record(depot, sequence)
    }

    /// Returns the entry that reversed `depot`'s entry `sequence`, while that is among the depot's last 2,000 or so.
    pub fn get_reversing_sequence(&self, depot: NodeIndex, sequence: u64) -> Option<u64> {
        let UndoRecord::Reversed { reversed_by } = self.state.get((depot, sequence))? else { return None };
        Some(reversed_by)
    }
}
