//! Measures how long wiped nodes take to catch up with a long history, at 150 nodes and 30% loss.
//!
//! Usage: `measure_catch_up DAY_COUNT checkpoint|blocks [WIPED_COUNT] [ENTRIES_PER_S] [SEED]`. Each day of the
//! history has 11,000 blocks and 60,000 generated entries. The depots that are not wiped go on submitting, by default
//! 0.7 entries/s, and 40 more for ten minutes.

use std::num::NonZeroU64;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use slotledger_ledger::{Batch, Block, DateReport, Entry, Ledger};
use slotledger_scenario::{
    Fault, FaultKind, FaultNodes, LoadPhase, NodeIndex, SECOND_US, Scenario, TrafficShape, WorkloadRow, create_catalog,
    generate_workload,
};
use slotledger_sim::{Settings, Simulation};

const NODE_COUNT: usize = 150;
const BLOCKS_PER_DAY: u64 = 11_000;
const DAY_S: u32 = 86_400;
const ENTRIES_PER_DAY: f64 = 60_000.0;
const BOOT_S: i64 = 60;
const MAX_DURATION_S: u32 = 12 * 3600;
/// The size of a served block's round and certificate at 150 nodes.
const CERTIFICATE_BYTES: usize = 70;

fn parse_argument<T: std::str::FromStr>(index: usize, name: &str) -> Option<T> {
    std::env::args().nth(index).map(|text| text.parse().unwrap_or_else(|_| panic!("{name} {text:?} is not a number")))
}

/// Returns the next block. `rows` holds the rest of its day's entries in descending order of time.
fn generate_block(ledger: &Ledger, rows: &mut Vec<WorkloadRow>) -> Block {
    let block_number = ledger.height() % BLOCKS_PER_DAY + 1;
    let end_us = i64::from(DAY_S) * SECOND_US * block_number as i64 / BLOCKS_PER_DAY as i64;
    let due_rows = std::iter::from_fn(|| rows.pop_if(|row| row.time_us <= end_us));
    let mut entries =
        Vec::from_iter(due_rows.map(|row| (row.depot, row.to_request().resolve(ledger.catalog()).unwrap())));
    if block_number == BLOCKS_PER_DAY {
        let report = Entry::DateReport(DateReport::Calendar { date: ledger.date().add_days(1) }).encode().unwrap();
        entries.extend((0..NODE_COUNT as NodeIndex).map(|depot| (depot, report.clone())));
    }
    entries.sort_by_key(|(depot, _)| *depot);
    let batches = entries
        .chunk_by(|left, right| left.0 == right.0)
        .map(|chunk| Batch { depot: chunk[0].0, entries: chunk.iter().map(|(_, entry)| entry.clone()).collect() });
    Block { height: ledger.height() + 1, batches: batches.collect() }
}

fn main() {
    let day_count: u64 = parse_argument(1, "DAY_COUNT").expect("DAY_COUNT is required");
    let mode = std::env::args().nth(2).filter(|mode| ["checkpoint", "blocks"].contains(&mode.as_str()));
    let mode = mode.expect("the second argument must be checkpoint or blocks");
    let wiped_nodes = Vec::from_iter(0..parse_argument::<NodeIndex>(3, "WIPED_COUNT").unwrap_or(1));
    let rate_per_s = parse_argument(4, "ENTRIES_PER_S").unwrap_or(0.7);
    let seed = parse_argument(5, "SEED").unwrap_or(1);
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let empty_scenario = Scenario {
        node_count: NODE_COUNT,
        duration_us: i64::from(MAX_DURATION_S) * SECOND_US,
        coordinators: Vec::new(),
        items: create_catalog(),
        medium: Default::default(),
        radio: Default::default(),
        host: Default::default(),
        faults: Vec::new(),
        workload: Vec::new(),
    };
    let load = LoadPhase { from_s: 30, until_s: MAX_DURATION_S, rate_per_s };
    let peak_load = LoadPhase { from_s: 360, until_s: 960, rate_per_s: 40.0 };
    let mut workload = generate_workload(&empty_scenario, &[load, peak_load], TrafficShape::COUNTER, rng);
    workload.retain(|row| !wiped_nodes.contains(&row.depot));
    let nodes = FaultNodes::Listed(wiped_nodes.clone());
    let wipe = Fault { at_us: SECOND_US, until_us: Some(BOOT_S * SECOND_US), kind: FaultKind::Wipe, nodes };
    let scenario = Scenario { faults: vec![wipe], workload, ..empty_scenario.clone() };
    let mut settings = Settings { seed, uses_stand_in_signatures: true, ..Settings::default() };
    settings.options.checkpoint_interval_blocks = (mode == "blocks").then_some(NonZeroU64::MAX);

    let (mut rows, mut block_bytes) = (Vec::new(), 0);
    let generate_history = |ledger: &Ledger| {
        if ledger.height() == day_count * BLOCKS_PER_DAY {
            let mut stream = Vec::new();
            ledger.write_state_stream(&mut stream).unwrap();
            let (state_bytes, stream_bytes) = (ledger.to_snapshot().len(), stream.len());
            println!("{day_count} days: blocks {block_bytes} B, state {state_bytes} B, state stream {stream_bytes} B");
            return None;
        }
        if ledger.height().is_multiple_of(BLOCKS_PER_DAY) {
            let load = LoadPhase { from_s: 0, until_s: DAY_S, rate_per_s: ENTRIES_PER_DAY / f64::from(DAY_S) };
            rows = generate_workload(&empty_scenario, &[load], TrafficShape::COUNTER, rng);
            rows.reverse();
        }
        let block = generate_block(ledger, &mut rows);
        block_bytes += block.iter_entries().map(|(_, entry)| entry.as_bytes().len()).sum::<usize>() + CERTIFICATE_BYTES;
        Some(block)
    };
    let mut simulation = Simulation::with_history(&scenario, &settings, generate_history).unwrap();

    for time_s in (BOOT_S..i64::from(MAX_DURATION_S)).step_by(10) {
        simulation.run_until(time_s * SECOND_US);
        let statuses = Vec::from_iter(wiped_nodes.iter().map(|&node| simulation.get_status(node).unwrap()));
        if statuses.iter().all(|(status, _)| status.is_recovered) {
            return println!("{mode}: {} wiped nodes recovered after {} s", wiped_nodes.len(), time_s - BOOT_S);
        }
        if (time_s - BOOT_S) % 300 == 0 {
            let positions = statuses.iter().map(|(status, height)| match status.download {
                Some(download) => format!("{} kB", download.received_bytes / 1000),
                None => format!("{:?} at {height}", status.state),
            });
            println!("after {} s: {}", time_s - BOOT_S, Vec::from_iter(positions).join(", "));
        }
    }
    println!("{mode}: not recovered within {MAX_DURATION_S} s");
}
