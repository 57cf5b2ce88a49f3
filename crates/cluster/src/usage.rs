//! The CPU time and memory that node processes use.

use serde::Serialize;
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};

use crate::Cluster;

/// The resources used by the node processes that run now. CPU time counts from each process's start.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct NodeUsage {
    /// The mean CPU time of a node per channel time; 1 is a whole core.
    pub mean_core_share: f64,
    /// The same for the busiest node.
    pub max_core_share: f64,
    /// The largest resident set.
    pub max_resident_bytes: u64,
}

impl NodeUsage {
    /// Measures the nodes of `cluster`.
    pub fn measure(cluster: &Cluster) -> Self {
        let process_ids: Vec<_> =
            cluster.manifest().nodes.iter().filter_map(|node| node.pid).map(Pid::from_u32).collect();
        let mut system = System::new();
        let refresh_kind = ProcessRefreshKind::nothing().with_cpu().with_memory().without_tasks();
        system.refresh_processes_specifics(ProcessesToUpdate::Some(&process_ids), true, refresh_kind);
        let processes = system.processes();
        let core_shares = processes.values().map(|process| {
            process.accumulated_cpu_time() as f64 / 1e3 / (process.run_time().max(1) as f64 * cluster.time_scale())
        });
        Self {
            mean_core_share: core_shares.clone().sum::<f64>() / processes.len().max(1) as f64,
            max_core_share: core_shares.fold(0.0, f64::max),
            max_resident_bytes: processes.values().map(sysinfo::Process::memory).max().unwrap_or(0),
        }
    }
}
