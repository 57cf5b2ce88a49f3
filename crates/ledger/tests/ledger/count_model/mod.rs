//! Random histories of two depots, whose users book documents promptly or late and answer each question truthfully.
//!
//! Whenever every document is booked, each book must equal its shelf plus the losses since its last count.

mod events;
mod truth;
mod user;

use std::collections::BTreeMap;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use self::{
    events::Task,
    truth::{Event, GOODS, OPENING_STOCK, STEPS_PER_DAY, Shelf, create_line, get_day},
};
use crate::{
    fixture::list_seeds,
    valley::{Valley, merge_fields},
};

const ROUND_COUNT: u64 = 4;
const STEPS_PER_ROUND: u64 = 60;
/// Officers submit their operations at depot 0, which the model leaves alone.
const DEPOTS: [u16; 2] = [1, 2];

#[derive(Clone, Copy)]
struct Profile {
    rule_version: u32,
    /// The probability that a request has `occurred_on`, as those of the console do.
    dated_probability: f64,
    late_probability: f64,
    /// Whether there are paper issues, reversals, returns, stock moves, outages and counts without a sheet.
    has_exceptions: bool,
    /// Whether there are trucks and sheets, which the nodes of rule version 3 checked at admission.
    has_trucks_and_sheets: bool,
}

const ORDINARY: Profile = Profile {
    rule_version: slotledger_ledger::RULE_VERSION,
    dated_probability: 1.0,
    late_probability: 0.0,
    has_exceptions: false,
    has_trucks_and_sheets: true,
};

struct History {
    rng: ChaCha8Rng,
    profile: Profile,
    valley: Valley,
    time: u64,
    /// By depot and goods.
    shelves: BTreeMap<(u16, usize), Shelf>,
    tasks: Vec<(u64, Task)>,
    /// Nothing commits before this time.
    outage_end: u64,
    /// By depot, the accepted entries that have not committed.
    pending_entries: BTreeMap<u16, Vec<user::Booking>>,
    /// By depot and sequence number, what each committed entry describes.
    entry_events: BTreeMap<(u16, u64), Event>,
    /// By depot and goods, the stock moves and the loads that senders took back, in the order of their commits.
    external_events: BTreeMap<(u16, &'static str), Vec<Event>>,
    /// By document, its sequence number once it has committed.
    sequences: Vec<Option<u64>>,
    /// The depots whose stock officers can still move.
    spare_depots: Vec<u16>,
    totals: BTreeMap<String, u32>,
    trace: Vec<String>,
}

impl History {
    fn new(seed: u64, profile: Profile) -> Self {
        let (mut valley, mut entry_events) = (Valley::with_rule_version(profile.rule_version), BTreeMap::new());
        for (depot, goods) in DEPOTS.into_iter().flat_map(|depot| [(depot, 1), (depot, 2)]) {
            let receipt = json!({"kind": "receive", "expires_on": "2029-01-01"});
            let sequence = valley.apply_request(depot, merge_fields(receipt, create_line(goods, OPENING_STOCK)));
            entry_events.insert((depot, sequence), Event::Movement(0));
        }
        let shelf_ids = DEPOTS.into_iter().flat_map(|depot| (0..GOODS.len()).map(move |goods| (depot, goods)));
        Self {
            rng: ChaCha8Rng::seed_from_u64(seed),
            profile,
            valley,
            time: 0,
            shelves: shelf_ids.map(|id| (id, Shelf::OPENING)).collect(),
            tasks: Vec::new(),
            outage_end: 0,
            pending_entries: BTreeMap::new(),
            entry_events,
            external_events: BTreeMap::new(),
            sequences: Vec::new(),
            spare_depots: vec![5, 6],
            totals: BTreeMap::new(),
            trace: Vec::new(),
        }
    }

    fn record_total(&mut self, name: &str) {
        *self.totals.entry(name.to_owned()).or_default() += 1;
    }

    fn format_day(&self, time: u64) -> Value {
        json!(self.valley.fixture.get_date(get_day(time)))
    }

    /// Returns whether the ledger has the true date. Until then, a node holds back whatever has a date.
    fn is_date_current(&self) -> bool {
        self.valley.fixture.ledger.date() == self.valley.fixture.get_date(get_day(self.time))
    }

    fn get_book_quantity(&self, depot: u16, goods: usize) -> i64 {
        let (ledger, (item, lot)) = (&self.valley.fixture.ledger, GOODS[goods]);
        let lot = lot.map(|lot| lot.parse().unwrap());
        ledger.get_lot_stock(depot, ledger.catalog().find_item(item).unwrap(), lot.as_ref()) as i64
    }

    /// Lets one thing happen, so that no two events share a time.
    fn run_step(&mut self, has_new_events: bool) -> Result<(), String> {
        self.time += 1;
        if self.time >= self.outage_end {
            // The date reports overtake the entries that have waited.
            self.valley.fixture.report_day(get_day(self.time));
            self.commit_queues()?;
        }
        if !self.run_due_task()? && has_new_events {
            self.start_event()?;
        }
        // A block does not always follow at once.
        if self.time >= self.outage_end && !(self.time + 1).is_multiple_of(STEPS_PER_DAY) && self.rng.random_bool(0.3) {
            self.outage_end = self.time + 2;
        }
        Ok(())
    }

    fn check_stocks(&self) -> Result<(), String> {
        for (&(depot, goods), shelf) in &self.shelves {
            let (stock, expected_stock) = (self.get_book_quantity(depot, goods), shelf.get_expected_stock());
            if stock != expected_stock {
                return Err(format!(
                    "wrong stock: depot {depot} has {stock} of {:?}, expected {expected_stock}",
                    GOODS[goods]
                ));
            }
        }
        let transfers = self.valley.fixture.ledger.get_transfers(None);
        if transfers.is_empty() { Ok(()) } else { Err(format!("still in transit: {transfers:?}")) }
    }

    fn run_rounds(&mut self) -> Result<(), String> {
        for _ in 0..ROUND_COUNT {
            (0..STEPS_PER_ROUND).try_for_each(|_| self.run_step(true))?;
            let end_time = self.time + 1000;
            while !self.tasks.is_empty() || self.pending_entries.values().any(|entries| !entries.is_empty()) {
                self.run_step(false)?;
                if self.time > end_time {
                    return Err("some documents cannot be booked".to_owned());
                }
            }
            self.check_stocks()?;
        }
        Ok(())
    }
}

/// Returns the numbers of entries and questions of each kind.
fn run_histories(profile: Profile, seed_count: u64) -> BTreeMap<String, u32> {
    let mut totals = BTreeMap::new();
    for seed in list_seeds(seed_count) {
        let mut history = History::new(seed, profile);
        history.run_rounds().unwrap_or_else(|error| panic!("{}\nseed {seed}: {error}", history.trace.join("\n")));
        history.totals.into_iter().for_each(|(name, count)| *totals.entry(name).or_default() += count);
    }
    println!("{totals:?}");
    totals
}

#[test]
fn stock_is_right_after_any_mix_of_late_documents_and_corrections() {
    let mut names =
        vec!["superseded_count", "load_counted", "answer_required", "stock move", "stock move with a statement"];
    names.extend(["counted_goods", "counted_reversal", "counted_load", "counted_by_receiver", "counted_entries"]);
    names.extend(["count_cut_off", "newer_count", "lot"]);
    for dated_probability in [0.0, 0.5, 1.0] {
        let profile = Profile { dated_probability, late_probability: 0.4, has_exceptions: true, ..ORDINARY };
        let totals = run_histories(profile, 150);
        assert_eq!(Vec::from_iter(names.iter().filter(|&&name| !totals.contains_key(name))), [&""; 0], "{totals:?}");
    }
}

#[test]
fn ordinary_history_meets_no_question() {
    let totals = run_histories(ORDINARY, 100);
    assert_eq!(Vec::from_iter(totals.keys()), ["count", "entry"], "{totals:?}");
}

#[test]
fn rule_version_3_gives_a_wrong_stock_after_late_receipts_and_write_offs() {
    let profile = Profile { rule_version: 3, late_probability: 0.4, has_trucks_and_sheets: false, ..ORDINARY };
    let is_wrong =
        |profile, seed| History::new(seed, profile).run_rounds().is_err_and(|it| it.starts_with("wrong stock"));
    let wrong_count = (0..50).filter(|&seed| is_wrong(profile, seed)).count();
    println!("{wrong_count} of 50 histories are wrong");
    assert!(wrong_count > 25, "{wrong_count}");
    for profile in
        [Profile { late_probability: 0.0, ..profile }, Profile { rule_version: ORDINARY.rule_version, ..profile }]
    {
        assert_eq!((0..50).filter(|&seed| History::new(seed, profile).run_rounds().is_err()).count(), 0);
    }
}
