//! Measures execution time, memory and snapshot loading at 150 depots. Linux only.
//!
//! Usage: `measure_state [DAY_COUNT] [open|registered|printed|hostile]`. Each day has 60,000 entries in blocks of 300.
//! `hostile` is `open` with as many further entries from 49 depots that try to grow the state.

#[path = "../tests/ledger/workload.rs"]
mod workload;

use std::time::{Duration, Instant};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use slotledger_ledger::{
    Beneficiary, Block, DateReport, Entry, Fragment, Genesis, GenesisParameters, Issue, Ledger, Line,
    MAX_FRAGMENT_BYTES, REGISTER_INDEX_BASE, Registration, Transfer,
};
use workload::{HOUSEHOLD_COUNT, Workload, create_block, create_items, create_key};

const DEPOT_COUNT: u16 = 150;
const HONEST_COUNT: u16 = 101;
const BLOCK_ENTRY_COUNT: usize = 300;
const BLOCKS_PER_DAY: usize = 200;

fn read_resident_mib() -> f64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find(|line| line.starts_with("RssAnon:")).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<f64>().unwrap() / 1024.0
}

/// Returns an entry that leaves as much state behind as its kind can.
fn generate_hostile_entry(rng: &mut impl Rng, height: u64) -> (u16, Entry) {
    let create_line = |item, quantity| Line { item, quantity, lot: None };
    let entry = match rng.random_range(0..4) {
        0 => Entry::Transfer(Transfer {
            line: create_line(rng.random_range(0..44), 1),
            counterparty: rng.random_range(0..DEPOT_COUNT),
        }),
        1 => Entry::Admin(Fragment {
            index: (height / 8 % 255) as u8,
            last_index: 255,
            data: vec![0; MAX_FRAGMENT_BYTES],
        }),
        _ => Entry::Issue(Issue {
            beneficiary: Beneficiary::Household(rng.random::<u32>().into()),
            lines: [(0, 60), (1, 9_000), (2, 4_500), (3, 10)]
                .map(|(item, quantity)| create_line(item, quantity))
                .into(),
        }),
    };
    (rng.random_range(HONEST_COUNT..DEPOT_COUNT), entry)
}

/// Executes and applies `block`, and returns the time taken and the number of applied entries.
fn time_block(ledger: &mut Ledger, block: &Block) -> (Duration, usize) {
    let start = Instant::now();
    let execution = ledger.execute(block).unwrap();
    let applied_count = execution.outcomes.iter().filter(|outcome| outcome.is_applied()).count();
    ledger.apply(execution);
    (start.elapsed(), applied_count)
}

fn main() {
    let day_count: u16 = std::env::args().nth(1).map_or(365, |text| text.parse().expect("DAY_COUNT must be a number"));
    let mode = std::env::args().nth(2).unwrap_or("open".to_owned());
    assert!(["open", "registered", "printed", "hostile"].contains(&mode.as_str()), "unknown mode {mode:?}");
    let mut parameters =
        GenesisParameters::new(create_items(10_000), (0..DEPOT_COUNT).map(|index| create_key(index).public_key()));
    if ["registered", "printed"].contains(&mode.as_str()) {
        let format_card = |card: u32| {
            if mode == "printed" { format!("SV-{:04}-{card:06}", 400 + card % 150) } else { card.to_string() }
        };
        let create_registration = |card| Registration {
            card: format_card(card).parse().unwrap(),
            size: (1 + card % 8) as u8,
            home_depot: Some((card % 150) as u16),
        };
        parameters.households = (0..HOUSEHOLD_COUNT).map(create_registration).collect();
    }
    let genesis = Genesis::from_parameters(parameters).unwrap();
    let baseline_mib = read_resident_mib();
    let mut ledger = Ledger::new(&genesis);
    let mut workload =
        Workload::new(if mode == "hostile" { HONEST_COUNT } else { DEPOT_COUNT }, 1).map(|(depot, mut entry)| {
            if let (Entry::Issue(Issue { beneficiary: Beneficiary::Household(card), .. }), "printed") =
                (&mut entry, mode.as_str())
            {
                *card += REGISTER_INDEX_BASE;
            }
            (depot, entry)
        });
    let (mut rng, hostile_count) =
        (ChaCha8Rng::seed_from_u64(2), if mode == "hostile" { BLOCK_ENTRY_COUNT } else { 0 });
    let (mut total_time, mut entry_count, mut applied_count, mut peak_mib) = (Duration::ZERO, 0, 0, 0.0_f64);
    for day in 0..day_count {
        let date = GenesisParameters::DEFAULT_START_DATE.add_days(day);
        let block = create_block(
            ledger.height() + 1,
            (0..DEPOT_COUNT).map(|depot| (depot, Entry::DateReport(DateReport::Calendar { date }))),
        );
        time_block(&mut ledger, &block);
        for _ in 0..BLOCKS_PER_DAY {
            let hostile_entries = (0..hostile_count).map(|_| generate_hostile_entry(&mut rng, ledger.height()));
            let block =
                create_block(ledger.height() + 1, workload.by_ref().take(BLOCK_ENTRY_COUNT).chain(hostile_entries));
            let (block_time, block_applied_count) = time_block(&mut ledger, &block);
            total_time += block_time;
            entry_count += block.count_entries();
            applied_count += block_applied_count;
        }
        peak_mib = peak_mib.max(read_resident_mib() - baseline_mib);
    }
    let empty_time: Duration = (0..1000)
        .map(|_| create_block(ledger.height() + 1, []))
        .map(|block| time_block(&mut ledger.clone(), &block).0)
        .sum();
    let start = Instant::now();
    let snapshot = ledger.to_snapshot();
    let (save_time, start) = (start.elapsed(), Instant::now());
    assert_eq!(Ledger::from_snapshot(&genesis, &snapshot).unwrap().state_root(), ledger.state_root());
    println!(
        "{mode}, {day_count} days: {entry_count} entries ({applied_count} applied), {:.2} us per entry, {:.1?} per empty block, \
         {peak_mib:.1} MiB resident at most; snapshot {:.1} MiB, saved in {save_time:.0?}, loaded in {:.0?}",
        total_time.as_secs_f64() * 1e6 / entry_count as f64,
        empty_time / 1000,
        snapshot.len() as f64 / f64::from(1 << 20),
        start.elapsed(),
    );
}
