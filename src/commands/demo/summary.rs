//! The demo's closing figures.

use std::time::{Duration, Instant};

use anyhow::ensure;
use slotledger_client::Client;
use slotledger_cluster::{Cluster, NodeUsage};
use slotledger_http_api::BlockReply;
use slotledger_scenario::{Distribution, EntryRow, Outcome, WorkloadRow, to_seconds};

use crate::output::{print_line, print_table};

/// The channel time that lagging nodes get to commit the last block.
const CATCH_UP_TIMEOUT_S: f64 = 30.0;

/// Prints what the clients were told, and compares the nodes' state roots at the height of the last entry.
pub fn print_summary(cluster: &Cluster, workload: &[WorkloadRow], entries: &[EntryRow]) -> anyhow::Result<()> {
    let Some(last_height) = entries.iter().filter_map(|entry| entry.height).max() else {
        return print_line("\nNo entry has committed.");
    };
    let count_entries = |outcome| entries.iter().filter(|entry| entry.outcome == outcome).count();
    let [applied_count, rejected_count, unconfirmed_count] =
        [Some(Outcome::Applied), Some(Outcome::Rejected), None].map(count_entries);
    let get_latency_s = |(row, entry): (&WorkloadRow, &EntryRow)| Some(to_seconds(entry.commit_us? - row.time_us));
    let latency_s = Distribution::new(workload.iter().zip(entries).filter_map(get_latency_s).collect());
    let state_roots = fetch_state_roots(cluster, last_height)?;
    ensure!(
        state_roots.windows(2).all(|pair| pair[0] == pair[1]),
        "the nodes' state roots differ at height {last_height}"
    );
    let (statistics, usage) = (cluster.medium().get_statistics(), NodeUsage::measure(cluster));
    let rows = [
        (
            "entries",
            format!(
                "{applied_count} applied, {rejected_count} rejected by a ledger rule, {unconfirmed_count} unconfirmed"
            ),
        ),
        ("latency", format!("p50 {:.1} s, p99 {:.1} s, max {:.1} s", latency_s.p50, latency_s.p99, latency_s.max)),
        (
            "agreement",
            format!(
                "{} of {} nodes report the same state root at height {last_height}",
                state_roots.len(),
                cluster.get_node_indexes().len()
            ),
        ),
        ("frames", format!("{} transmitted, {} dropped as late", statistics.frame_count, statistics.late_frame_count)),
        (
            "per node",
            format!("{:.1}% of a core, at most {} MiB", usage.mean_core_share * 100.0, usage.max_resident_bytes >> 20),
        ),
    ];
    print_line("")?;
    print_table(rows.map(|(name, value)| [name.to_owned(), value]))
}

/// Returns the state root at `height` from each running node that reaches it in time.
fn fetch_state_roots(cluster: &Cluster, height: u64) -> anyhow::Result<Vec<String>> {
    let deadline = Instant::now() + Duration::from_secs_f64(CATCH_UP_TIMEOUT_S / cluster.time_scale());
    let mut state_roots = Vec::new();
    for index in cluster.get_node_indexes().filter(|&index| cluster.is_node_running(index)) {
        let client = cluster.create_client(index)?;
        client.raise_height(height)?;
        let block = client.retry_until(deadline, |client: &Client| client.get_block::<BlockReply>(height));
        state_roots.extend(block.ok().map(|block| block.state_root));
    }
    Ok(state_roots)
}
