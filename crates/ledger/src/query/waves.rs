//! The wave of joining depots.

use serde::{Deserialize, Serialize};
use slotledger_crypto::{NodeIndex, NodeSet};

use crate::{
    EncodedEntry, Entry, Fragment, Ledger,
    admin::AdminMessage,
    state::{LivenessCheck, ReadinessReport},
};

/// The depots that become members together.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct WaveView {
    /// The joining depots.
    #[schema(value_type = Vec<u16>)]
    pub joining_depots: NodeSet,
    /// The members and joining depots whose nodes run and have the blocks, according to more than f members.
    #[schema(value_type = Vec<u16>)]
    pub ready_depots: NodeSet,
    /// The number of ready depots at which the wave enters.
    pub required_count: usize,
}

impl Ledger {
    /// Returns the wave, while one is joining.
    pub fn get_wave(&self) -> Option<WaveView> {
        let joining_depots = Some(self.committee().joining_depots()).filter(|depots| !depots.is_empty())?;
        let executor = self.create_executor();
        Some(WaveView {
            joining_depots,
            ready_depots: executor.list_ready_depots(),
            required_count: executor.count_required_ready(),
        })
    }

    /// Returns the entry by which `depot` reports `ready_depots`, if a joining wave lacks those, or a scheduled change of the
    /// members waits for a report of `depot`.
    pub fn create_readiness_report(&self, depot: NodeIndex, ready_depots: NodeSet) -> Option<EncodedEntry> {
        let is_reported = self.state.get(depot).is_some_and(|ReadinessReport(depots)| depots == ready_depots);
        let fragment = Fragment { index: 0, last_index: 0, data: AdminMessage::Readiness(ready_depots).encode() };
        let is_needed = !self.committee().joining_depots().is_empty() && !is_reported
            || self.state.get(()).is_some_and(|check: LivenessCheck| !check.reporters.contains(depot));
        is_needed.then(|| Entry::Admin(fragment).encode().expect("a set of depots fits in a fragment"))
    }
}
