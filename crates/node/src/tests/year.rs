//! Generates the data directory that `scripts/measure_node.py` measures.

use std::path::PathBuf;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use slotledger_core_api::{Commit, OwnEntry, Resolution};
use slotledger_crypto::{Aggregate, NodeIndex, NodeSet, Signature};
use slotledger_ledger::{
    Batch, Beneficiary, Block, Certificate, CertifiedBlock, Confirm, DateReport, EncodedEntry, Entry, Genesis,
    GenesisParameters, Issue, Ledger, Line, MAX_MESSAGE_BYTES, Message, REGISTER_INDEX_BASE, Receive, Registration,
    Reverse, StockRequest, Transfer,
};
use slotledger_replica::{ChainStep, Submission, SubmissionState, WriteBatch};

use super::fixture::{create_config, create_parameters};
use crate::storage::{Storage, write_snapshot};

const DEPOT_COUNT: NodeIndex = 150;
const HOUSEHOLD_COUNT: u64 = 200_000;
const DAY_COUNT: u16 = 366;
const BLOCKS_PER_DAY: usize = 11_000;
/// The first blocks of each day have entries, 60,000 in all; the others are empty.
const BUSY_BLOCKS_PER_DAY: usize = 5_000;
const ENTRIES_PER_BLOCK: usize = 12;
/// The share of depot 0, whose node owns the directory: that of the busiest depot.
const OWN_SHARE: f64 = 0.18;

/// Returns an issue of one of four limited items, a receipt, or a transfer with its confirmation.
fn generate_entries(rng: &mut ChaCha8Rng) -> Vec<(NodeIndex, Entry)> {
    let depot = if rng.random_bool(OWN_SHARE) { 0 } else { rng.random_range(1..DEPOT_COUNT) };
    let item = rng.random_range(0..4);
    let unit = [1, 300, 100, 1][usize::from(item)];
    let line = Line { item, quantity: unit * rng.random_range(1..=10), lot: None };
    match rng.random_range(0..100) {
        0..5 => {
            vec![(depot, Entry::Receive(Receive { line: Line { quantity: unit * 200, ..line }, expires_on: None }))]
        }
        5..7 if depot < DEPOT_COUNT - 1 => vec![
            (depot, Entry::Transfer(Transfer { line: line.clone(), counterparty: depot + 1 })),
            (depot + 1, Entry::Confirm(Confirm { line, counterparty: depot, waybill: None, loss_reason: None })),
        ],
        _ => {
            let beneficiary = Beneficiary::Household(REGISTER_INDEX_BASE + rng.random_range(0..HOUSEHOLD_COUNT));
            vec![(depot, Entry::Issue(Issue { beneficiary, lines: vec![line] }))]
        }
    }
}

fn generate_block(ledger: &Ledger, block_index: usize, rng: &mut ChaCha8Rng) -> Block {
    let mut entries = Vec::new();
    if block_index == BLOCKS_PER_DAY - 1 {
        entries.extend(
            (0..DEPOT_COUNT)
                .map(|depot| (depot, Entry::DateReport(DateReport::Calendar { date: ledger.date().add_days(1) }))),
        );
    }
    if block_index == BUSY_BLOCKS_PER_DAY && ledger.date().to_epoch_days().is_multiple_of(30) {
        let lot = format!("L{}", ledger.date().to_epoch_days()).parse().unwrap();
        let item = ledger.catalog().find_item("amoxicillin").unwrap();
        let (line, expires_on) = (Line { item, quantity: 100, lot: Some(lot) }, Some(ledger.date().add_days(300)));
        entries
            .extend((0..DEPOT_COUNT).map(|depot| (depot, Entry::Receive(Receive { line: line.clone(), expires_on }))));
    }
    if block_index < BUSY_BLOCKS_PER_DAY && block_index % 100 == 99 {
        entries.push((
            0,
            Entry::Reverse(Reverse {
                sequence: ledger.get_next_sequence(0) - 1,
                reason: None,
                ignores_later_counts: false,
            }),
        ));
    }
    if block_index == BUSY_BLOCKS_PER_DAY + 1 {
        let (text, lines) = ("x".repeat(MAX_MESSAGE_BYTES), vec![Line { item: 5, quantity: 100, lot: None }]);
        let (message, request) = (Message { text, counterparty: None }, StockRequest { lines, counterparty: None });
        let daily_entries = [Entry::Message(message), Entry::StockRequest(request)];
        entries.extend((0..DEPOT_COUNT).flat_map(|depot| daily_entries.clone().map(|entry| (depot, entry))));
    }
    while block_index < BUSY_BLOCKS_PER_DAY && entries.len() < ENTRIES_PER_BLOCK {
        entries.extend(generate_entries(rng));
    }
    entries.sort_by_key(|(depot, _)| *depot);
    let batches = entries.chunk_by(|left, right| left.0 == right.0).map(|chunk| Batch {
        depot: chunk[0].0,
        entries: chunk.iter().map(|(_, entry)| entry.encode().unwrap()).collect(),
    });
    Block { height: ledger.height() + 1, batches: batches.collect() }
}

fn create_submission(ticket: u64, entry: &EncodedEntry, rng: &mut ChaCha8Rng) -> Submission {
    Submission {
        request_hash: Some([0; 16]),
        source: None,
        context: Default::default(),
        decision: None,
        ticket,
        // As long as a UUID, and as badly ordered.
        id: Some(hex::encode(rng.random::<[u8; 18]>())),
        entry: entry.clone(),
        submitted_by: "counter-1".into(),
        submitted_unix_ms: 1_800_000_000_000 + ticket,
        state: SubmissionState::Pending,
    }
}

/// The certificates have their real size but random signatures, which a restart does not check.
/// `SLOTLEDGER_DAY_COUNT` shortens the history.
#[test]
#[ignore = "writes over 1 GB to the directory in SLOTLEDGER_YEAR_DIRECTORY and takes several minutes"]
fn generate_year_of_history() {
    let directory = PathBuf::from(std::env::var_os("SLOTLEDGER_YEAR_DIRECTORY").expect("set the output directory"));
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let households = (0..HOUSEHOLD_COUNT)
        .map(|card| Registration {
            card: format!("SV-{:04}-{card:06}", card % 1000).parse().unwrap(),
            size: rng.random_range(1..=9),
            home_depot: Some(card as u16 % DEPOT_COUNT),
        })
        .collect();
    let genesis = Genesis::from_parameters(GenesisParameters { households, ..create_parameters(DEPOT_COUNT) }).unwrap();
    // The measuring script supplies `medium_address`.
    let config = create_config(&directory, &genesis, 0, ([127, 0, 0, 1], 0).into());
    let Storage { mut writer, mut ledger, mut snapshot_schedule, .. } =
        Storage::open(&config.data_dir, &genesis, 0).unwrap();
    assert_eq!(ledger.height(), 0, "the directory already has history");
    let (mut last_ticket, mut entry_count, mut rejection_count) = (0, 0, 0);
    let mut snapshot_ledgers = Vec::new();
    let day_count = std::env::var("SLOTLEDGER_DAY_COUNT").map_or(DAY_COUNT, |text| text.parse().unwrap());
    for _ in 0..day_count {
        let mut batch = WriteBatch::default();
        for block_index in 0..BLOCKS_PER_DAY {
            let block = generate_block(&ledger, block_index, &mut rng);
            let execution = ledger.execute(&block).unwrap();
            let mut own_entries = Vec::new();
            for (index, (_, entry)) in block.iter_entries().take_while(|(depot, _)| *depot == 0).enumerate() {
                last_ticket += 1;
                batch.submissions.push(create_submission(last_ticket, entry, &mut rng));
                own_entries.push(OwnEntry { index, entry: entry.clone(), ticket: Some(last_ticket) });
            }
            entry_count += block.count_entries();
            rejection_count += execution.outcomes.iter().filter(|outcome| !outcome.is_applied()).count();
            snapshot_schedule.record_block(&block);
            let aggregate =
                Aggregate { signers: NodeSet::full(DEPOT_COUNT.into()), signature: Signature(rng.random()) };
            let certificate = Certificate { round: rng.random_range(0..1 << 30), child_hash: None, aggregate };
            let block = CertifiedBlock {
                block,
                block_hash: execution.block_hash,
                state_root: execution.state_root,
                certificate,
            };
            let resolution = Resolution { own_entries, unknown_tickets: Vec::new(), is_last_sender: true };
            batch
                .chain_steps
                .push(ChainStep::Commit(Commit::new(block, *ledger.header(), &execution, resolution).into()));
            ledger.apply(execution);
            if snapshot_schedule.take_due_snapshot() {
                snapshot_ledgers.insert(0, ledger.clone());
                snapshot_ledgers.truncate(2);
            }
        }
        writer.write_batch(&batch).unwrap();
        writer.run_due_wal_checkpoint().unwrap();
    }
    // The older snapshot makes the restart replay more than a full interval, which exceeds the worst case.
    write_snapshot(&config.data_dir, &snapshot_ledgers[1]).unwrap();
    println!("{} blocks, {entry_count} entries, {rejection_count} rejected, {last_ticket} own", ledger.height());
    drop(writer);
    assert_eq!(Storage::open(&config.data_dir, &genesis, 0).unwrap().ledger.block_hash(), ledger.block_hash());
}
