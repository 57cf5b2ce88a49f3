//! Measures a node's heap against its uptime, over a long scenario whose record it then checks.
//!
//! `cargo run --release -p slotledger-sim --example node_memory -- scenarios/long/day.toml`
//!
//! Each sample crashes a node that has run since the start, and counts the bytes that this frees, separately for the
//! protocol core and the ledger state. The simulator's disks and run record are not counted.

use std::alloc::System;
use std::error::Error;
use std::path::PathBuf;

use cap::Cap;
use clap::Parser;
use slotledger_scenario::{Fault, FaultKind, FaultNodes, Level, NodeIndex, SECOND_US, Scenario, Template, to_seconds};
use slotledger_sim::{Settings, Simulation};

const SAMPLE_COUNT: i64 = 12;
/// The last sampled node needs time to recover before the run ends.
const END_MARGIN_US: i64 = 300 * SECOND_US;

#[global_allocator]
static ALLOCATOR: Cap<System> = Cap::new(System, usize::MAX);

#[derive(Parser)]
struct Arguments {
    /// The scenario template.
    template: PathBuf,
    /// The seed of the scenario and the run.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Replace BLS with the stand-in scheme.
    #[arg(long)]
    stand_in_signatures: bool,
}

/// Returns the time and node of each sample.
fn choose_samples(scenario: &Scenario) -> Vec<(i64, NodeIndex)> {
    let is_restarted = |node: &NodeIndex| {
        let restarts = scenario.faults.iter().filter(|fault| fault.kind == FaultKind::Crash || fault.kind.loses_disk());
        restarts.into_iter().any(|fault| matches!(&fault.nodes, FaultNodes::Listed(nodes) if nodes.contains(node)))
    };
    let times_us = (1..=SAMPLE_COUNT).map(|number| (scenario.duration_us - END_MARGIN_US) * number / SAMPLE_COUNT);
    times_us.zip((0..scenario.node_count as NodeIndex).filter(|node| !is_restarted(node))).collect()
}

fn main() -> Result<(), Box<dyn Error>> {
    let Arguments { template, seed, stand_in_signatures } = Arguments::parse();
    let (mut scenario, limits) = Template::load(&template)?.generate(seed)?;
    let samples = choose_samples(&scenario);
    for &(at_us, node) in &samples {
        let nodes = FaultNodes::Listed(vec![node]);
        scenario.faults.push(Fault { at_us, until_us: Some(at_us + SECOND_US), kind: FaultKind::Crash, nodes });
    }
    let settings =
        Settings { seed, uses_stand_in_signatures: stand_in_signatures, isolates_ledgers: true, ..Settings::default() };
    let mut simulation = Simulation::new(&scenario, &settings)?;
    println!("time_h,node,height,core_kib,ledger_kib");
    for (at_us, node) in samples {
        simulation.run_until(at_us - 1);
        let bytes_before_crash = ALLOCATOR.allocated();
        let ledger = simulation.get_ledger(node).ok_or(format!("node {node} is off at {at_us} us"))?.clone();
        let height = ledger.height();
        simulation.run_until(at_us);
        let bytes_with_ledger = ALLOCATOR.allocated();
        drop(ledger);
        let ledger_bytes = bytes_with_ledger - ALLOCATOR.allocated();
        let core_bytes = bytes_before_crash.saturating_sub(bytes_with_ledger);
        println!("{:.1},{node},{height},{},{}", to_seconds(at_us) / 3600.0, core_bytes / 1024, ledger_bytes / 1024);
    }
    let run = simulation.finish();
    if let Some(violation) = run.violation {
        return Err(violation.into());
    }
    println!("{}", serde_json::to_string(&run.record.metadata.extra)?);
    let committed_count = run.record.entries.iter().filter(|entry| entry.commit_us.is_some()).count();
    println!("{committed_count} of {} rows committed", scenario.workload.len());
    let (_, failures) = limits.check(&scenario, &run.record, Level::Promise);
    if failures.is_empty() { Ok(()) } else { Err(failures.join("; ").into()) }
}
