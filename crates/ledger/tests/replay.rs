//! Blocks that releases 0.3.0 and 0.4.0 executed under rule versions 1 to 4 give the same outcomes and roots.
//! The `README.md` of each directory in `testdata` describes the files.

use std::fs;
use std::path::Path;

use serde::Deserialize;
use slotledger_ledger::{Block, Genesis, Ledger};

/// The replay continues from a decoded snapshot at each multiple of this height, as a restarted node does.
const SNAPSHOT_INTERVAL_BLOCKS: u64 = 64;

#[derive(Deserialize)]
struct History {
    name: String,
    genesis_index: usize,
    /// A tree in depth-first order: a block's parent is the latest block of the previous height.
    blocks: Vec<RecordedBlock>,
}

#[derive(Deserialize)]
struct RecordedBlock {
    bytes: Vec<u8>,
    /// The block hash covers the state root, the movements, the date and which entries were applied.
    block_hash_prefix: [u8; 4],
    outcomes_hash_prefix: [u8; 4],
}

/// Returns a description of the first block of `history` whose result differs from the recorded one.
fn find_difference(genesis: &Genesis, history: &History) -> Option<String> {
    let mut ancestors = vec![Ledger::new(genesis)];
    for recorded_block in &history.blocks {
        let (block, _) = Block::split_first(&recorded_block.bytes).unwrap();
        ancestors.truncate(block.height as usize);
        let mut ledger = ancestors.last().unwrap().clone();
        let execution = ledger.execute(&block).unwrap();
        let outcomes_hash = blake3::hash(&postcard::to_stdvec(&execution.outcomes).unwrap());
        let has_same_outcomes = outcomes_hash.as_bytes().starts_with(&recorded_block.outcomes_hash_prefix);
        if !has_same_outcomes || !execution.block_hash.starts_with(&recorded_block.block_hash_prefix) {
            let entries = block.iter_entries().map(|(depot, entry)| (depot, entry.decode()));
            return Some(format!(
                "{}: the {} of block {} changed under rule version {}; first entries: {:?}; movements: {:?}",
                history.name,
                if has_same_outcomes { "state root or movements" } else { "outcomes" },
                block.height,
                ledger.rule_version(),
                Vec::from_iter(entries.zip(&execution.outcomes).take(3)),
                Vec::from_iter(execution.movements.iter().take(3)),
            ));
        }
        ledger.apply(execution);
        if block.height % SNAPSHOT_INTERVAL_BLOCKS == 0 {
            ledger = Ledger::from_snapshot(genesis, &ledger.to_snapshot()).unwrap();
        }
        ancestors.push(ledger);
    }
    None
}

fn replay_release(directory_name: &str, expected_block_count: usize) {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("testdata").join(directory_name);
    let geneses: Vec<Genesis> = serde_json::from_slice(&fs::read(directory.join("geneses.json")).unwrap()).unwrap();
    let (mut block_count, mut differences) = (0, Vec::new());
    for file in fs::read_dir(directory.join("histories")).unwrap().map(Result::unwrap) {
        for history in postcard::from_bytes::<Vec<History>>(&fs::read(file.path()).unwrap()).unwrap() {
            block_count += history.blocks.len();
            let difference = find_difference(&geneses[history.genesis_index], &history);
            differences.extend(difference.map(|text| format!("{}, {text}", file.file_name().display())));
        }
    }
    assert!(differences.is_empty(), "{} histories differ:\n{}", differences.len(), differences.join("\n"));
    assert_eq!(block_count, expected_block_count);
}

#[test]
fn every_block_of_release_0_3_0_gives_its_recorded_outcomes_and_root() {
    replay_release("release-0.3.0", 44_393);
}

#[test]
fn every_block_of_release_0_4_0_gives_its_recorded_outcomes_and_root() {
    replay_release("release-0.4.0", 78_657);
}
