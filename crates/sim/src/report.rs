//! Building the run record at the end of a run.

use std::cmp::Reverse;

use serde_json::json;
use slotledger_ledger::EntryRequest;
use slotledger_link::SLOT_US;
use slotledger_scenario::{BalanceRow, EntryRow, Figures, LedgerRow, Mode, RunMetadata, RunRecord, Selection};

use crate::Simulation;
use crate::profile::to_usage;

impl Simulation<'_> {
    pub(crate) fn create_record(&mut self) -> RunRecord {
        let mut entries = vec![EntryRow::default(); self.scenario.workload.len()];
        self.hosts.iter().for_each(|host| host.client.fill_entries(&mut entries));
        let (ledger, balances) = self.export_ledger();
        let metadata = RunMetadata {
            mode: Mode::Sim,
            seed: self.settings.seed,
            node_count: self.scenario.node_count,
            quorum: self.world.genesis_ledger.committee().quorum(),
            slot_us: SLOT_US,
            fault_nodes: self.faults.iter().map(|fault| fault.nodes.clone()).collect(),
            extra: serde_json::Map::new(),
        };
        let (commits, frames) = (std::mem::take(&mut self.world.commits), std::mem::take(&mut self.frames));
        let mut record = RunRecord { metadata, entries, ledger, balances, commits, frames };
        record.metadata.extra = self.compute_figures(&record);
        record
    }

    /// Replays the disk of the honest node whose complete history is the longest.
    fn export_ledger(&self) -> (Vec<LedgerRow>, Vec<BalanceRow>) {
        let honest_chains = self.hosts.iter().filter(|host| host.is_honest).map(|host| host.disk.chain.lock());
        let chain = honest_chains.min_by_key(|chain| Reverse(chain.iter_blocks(1).count()));
        let (mut ledger, mut rows) = (self.world.genesis_ledger.clone(), Vec::new());
        for block in chain.iter().flat_map(|chain| chain.iter_blocks(1)).map(|certified| &certified.block) {
            let Ok(execution) = ledger.execute(block) else { break };
            for (index, ((depot, entry), outcome)) in (0..).zip(block.iter_entries().zip(&execution.outcomes)) {
                let request = EntryRequest::from_entry(entry, ledger.catalog());
                rows.extend(LedgerRow::from_request(block.height, index, depot, request, outcome.into()));
            }
            ledger.apply(execution);
        }
        (rows, ledger.get_balances(None).into_iter().map(BalanceRow::from).collect())
    }

    fn compute_figures(&self, record: &RunRecord) -> serde_json::Map<String, serde_json::Value> {
        let (profile, duration_us) = (&self.world.profile, self.scenario.duration_us);
        let figures = Figures::compute(self.scenario, record, &Selection::default());
        let late_frame_counts = (0..).zip(&self.hosts).filter(|(_, host)| host.is_honest);
        let late_frame_count: u64 =
            late_frame_counts.map(|(node, _)| self.world.channel.get_late_frame_count(node)).sum();
        [
            ("signatures", json!(if self.settings.uses_stand_in_signatures { "stand_in" } else { "bls" })),
            ("options", json!(self.settings.options)),
            ("height", json!(self.world.safety.get_height())),
            ("latency_signature_windows", json!(profile.count_signature_windows(self.scenario, &record.entries))),
            ("figures", json!(figures)),
            ("wait_s_by_stage", json!(profile.compute_waits(self.scenario, &record.entries))),
            ("airtime_by_frame_kind", json!(to_usage(&profile.frames, duration_us))),
            ("planned_time_by_step", json!(to_usage(&profile.steps, duration_us))),
            ("leader_change_count", json!(profile.leader_change_count)),
            ("installed_checkpoint_count", json!(profile.installation_count)),
            ("refusal_count", json!(profile.refusal_count)),
            ("unknown_count", json!(profile.unknown_rows.len())),
            ("late_frame_count", json!(late_frame_count)),
        ]
        .into_iter()
        .map(|(key, value)| (key.to_owned(), value))
        .collect()
    }
}
