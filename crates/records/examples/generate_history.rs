//! Writes `genesis.json`, `ledger.archive` and the final `balances.json` for timing `verify` and `report`.
//!
//! Usage: `cargo run --release -p slotledger-records --example generate_history -- DIRECTORY [DAY_COUNT]`
//!
//! The history has 150 depots, 200,000 printed cards, and about 60,700 entries in 10,800 blocks a day, with most of the
//! load on a few depots. Each entry names its submitter, 3% of the issues are away from home, and a new lot of medicine
//! arrives every 90 days. Only checkpoints are signed, because signing every block of a year would take a day.

#[path = "../tests/chain/mod.rs"]
mod chain;

use std::{error::Error, fs, io::BufWriter, path::PathBuf};

use chain::{Chain, create_genesis};
use rand::{Rng, SeedableRng, distr::weighted::WeightedIndex};
use rand_chacha::ChaCha8Rng;
use slotledger_crypto::NodeIndex;
use slotledger_ledger::{
    Beneficiary, CardNumber, Confirm, Date, Entry, Issue, LateIssue, Ledger, Line, LotCode, REGISTER_INDEX_BASE,
    Receive, Registration, ReplaceCard, Reverse, Transfer, WriteOff,
};
use slotledger_records::archive::MAX_SEGMENT_BLOCKS;

const DEPOT_COUNT: NodeIndex = 150;
const HOUSEHOLD_COUNT: u64 = 200_000;
const BLOCKS_PER_DAY: u64 = 10_800;
/// The indexes of the sample catalog's items that are not tracked by lot. The next one is.
const ITEMS: std::ops::Range<u16> = 0..6;

fn main() -> Result<(), Box<dyn Error>> {
    let directory = PathBuf::from(std::env::args().nth(1).ok_or("usage: generate_history DIRECTORY [DAY_COUNT]")?);
    let day_count: u16 = std::env::args().nth(2).map_or(Ok(365), |text| text.parse())?;
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let depot_distribution = WeightedIndex::new((1..=DEPOT_COUNT).map(|rank| 1.0 / f64::from(rank)))?;
    let households = (0..HOUSEHOLD_COUNT).map(|index| Registration {
        card: format!("SV-{:04}-{index:06}", index % 977).parse().expect("the text is a card"),
        size: rng.random_range(1..10),
        home_depot: Some(rng.sample(&depot_distribution) as NodeIndex),
    });
    let genesis = create_genesis(DEPOT_COUNT, households.collect());
    fs::create_dir_all(&directory)?;
    fs::write(directory.join("genesis.json"), serde_json::to_vec(&genesis)?)?;

    let mut chain = Chain::new(BufWriter::new(fs::File::create(directory.join("ledger.archive"))?), &genesis);
    for day in 0..day_count {
        chain.append_date(genesis.parameters().start_date.add_days(day));
        let lot = format!("LOT-{}", day / 90).parse()?;
        for block_number in 2..=BLOCKS_PER_DAY {
            let mut entries = Vec::new();
            // A busy hour of 450 blocks with 100 entries each, and 1.5 entries per block on average otherwise.
            for _ in 0..if block_number / 450 == 9 { 100 } else { rng.random_range(0..=3) } {
                let (ledger, household_index) = (chain.ledger(), rng.random_range(0..HOUSEHOLD_COUNT));
                let home_depot = genesis.parameters().households.get(household_index as usize).unwrap().home_depot;
                let depot = home_depot.filter(|_| rng.random_bool(0.97)).unwrap_or(rng.random_range(0..DEPOT_COUNT));
                let entry =
                    draw_entry(&mut rng, ledger, depot, REGISTER_INDEX_BASE + household_index, &lot).encode()?;
                entries.push((depot, ledger.attribute_entry(depot, &entry, "amina")));
            }
            chain.append_entries(entries, block_number % MAX_SEGMENT_BLOCKS == 0 || block_number == BLOCKS_PER_DAY);
        }
    }
    fs::write(directory.join("balances.json"), serde_json::to_vec(&chain.ledger().get_balances(None))?)?;
    chain.writer.finish()?;
    Ok(())
}

fn draw_entry(rng: &mut impl Rng, ledger: &Ledger, depot: NodeIndex, card: CardNumber, lot: &LotCode) -> Entry {
    let line = Line { item: rng.random_range(ITEMS), quantity: rng.random_range(1..=10), lot: None };
    let (beneficiary, date) = (Beneficiary::Household(card), ledger.date());
    match rng.random_range(0..100) {
        0..2 => Entry::Receive(Receive { line: Line { quantity: line.quantity * 50, ..line }, expires_on: None }),
        2 => Entry::Transfer(Transfer { line, counterparty: (depot + 1) % DEPOT_COUNT }),
        3 => {
            let counterparty = (depot + DEPOT_COUNT - 1) % DEPOT_COUNT;
            Entry::Confirm(Confirm { line, counterparty, waybill: None, loss_reason: None })
        }
        4 => match rng.random_range(0..100) {
            0 => Entry::ReplaceCard(ReplaceCard { old_card: card, new_card: rng.random_range(0..1 << 32).into() }),
            1..10 => Entry::Reverse(Reverse {
                sequence: ledger.get_next_sequence(depot).saturating_sub(3),
                reason: None,
                ignores_later_counts: false,
            }),
            10..30 => Entry::LateIssue(LateIssue { beneficiary, lines: vec![line], issued_on: date }),
            30..60 => Entry::WriteOff(WriteOff { line, reason: None }),
            _ => Entry::Receive(Receive {
                line: Line { item: ITEMS.end, quantity: 70, lot: Some(lot.clone()) },
                expires_on: Some(Date::from_epoch_days(u16::MAX)),
            }),
        },
        5..10 => Entry::Issue(Issue { beneficiary, lines: vec![Line { item: ITEMS.end, ..line }] }),
        _ => Entry::Issue(Issue { beneficiary, lines: vec![line] }),
    }
}
