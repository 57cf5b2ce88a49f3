//! slotledger's own runs, through its simulator.

use anyhow::{Result, bail};
use slotledger_scenario::{Scenario, to_seconds};
use slotledger_sim::{Settings, simulate};

use crate::system::Signatures;

/// Returns each entry's time from submission to commit, refusals and retries included; infinite if it never committed.
pub fn measure_latencies(scenario: &Scenario, signatures: Signatures, seed: u64) -> Result<Vec<f64>> {
    let settings =
        Settings { seed, uses_stand_in_signatures: signatures == Signatures::StandIn, ..Settings::default() };
    let run = simulate(scenario, &settings)?;
    if let Some(violation) = run.violation {
        bail!("slotledger broke an invariant with seed {seed}: {violation}");
    }
    let entries = scenario.workload.iter().zip(&run.record.entries);
    Ok(entries.map(|(row, entry)| entry.commit_us.map_or(f64::INFINITY, |us| to_seconds(us - row.time_us))).collect())
}
