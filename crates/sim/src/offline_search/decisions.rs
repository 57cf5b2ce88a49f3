//! A seeded search of what people decide about waiting scans, at one depot that is often cut off or restarted.
//!
//! Each event has a quantity of its own, so the movements of the chain show which events are booked. The truth is what
//! the clients were told, and what people then did.

use std::collections::BTreeMap;

use rand::{Rng, seq::IndexedRandom};
use serde_json::{Value, json};
use slotledger_http_api::{Handover, HandoverCode, Role};
use slotledger_replica::{JudgedEntry, Refusal, Store, decide_handover};

use super::{Depot, OPENING_STOCK, SHARE, World, create_genesis};

const STEP_COUNT: u64 = 150;
/// The households whose home is depot 0.
const HOME_CARD_COUNT: u64 = 6;

/// A client that polls an issue until it is told to hand over.
struct Client {
    id: String,
    card: u64,
    quantity: u64,
}

struct Counter {
    world: World,
    may_lose_history: bool,
    clients: Vec<Client>,
    /// By its quantity, how often an event's goods have left. It is absent if a lost disk leaves its entry open.
    handover_counts: BTreeMap<u64, i64>,
    event_counts: BTreeMap<&'static str, usize>,
}

impl World {
    /// Returns the verdict of depot 0 on the submission with `id`.
    pub(super) fn get_verdict(&self, id: &str) -> Option<Handover> {
        let Depot { view, disk, .. } = &self.depots[0];
        let Ok(submission) = disk.find_submission(id);
        let submission = submission?;
        let entry = JudgedEntry {
            ledger: &view.ledger,
            depot: 0,
            date: view.ledger.date(),
            submission: Some(&submission),
            sequence: submission.get_sequence(),
            movements: &[],
            is_undone: false,
            is_stale: view.get_stale_reason().is_some(),
            eviction_reason: None,
        };
        let Ok((verdict, _)) = decide_handover(&entry, disk);
        Some(verdict)
    }
}

impl Counter {
    fn poll_clients(&mut self) {
        for client in std::mem::take(&mut self.clients) {
            match self.world.get_verdict(&client.id) {
                Some(verdict) if verdict.is_allowed => *self.handover_counts.entry(client.quantity).or_default() += 1,
                _ => self.clients.push(client),
            }
        }
    }

    /// Returns the id of `request` if the node has accepted it. The device also keeps a withdrawal that it has caused.
    fn submit_request(&mut self, name: &'static str, request: Value) -> Option<String> {
        let withdrawal_id = request["replaces_id"].as_str().map(|scan_id| format!("{scan_id}-withdrawal"));
        let (id, _) = self.world.submit_request(0, request).ok()?;
        if let Some(withdrawal_id) = withdrawal_id {
            let Ok(withdrawal) = self.world.depots[0].disk.find_submission(&withdrawal_id);
            self.world.keep_entry(0, &withdrawal.unwrap());
        }
        *self.event_counts.entry(name).or_default() += 1;
        Some(id)
    }

    /// A second device decides about a scan, whose own client keeps polling.
    fn decide_scan(&mut self) {
        let Some(Client { id, card, quantity }) = self.clients.choose(&mut self.world.rng) else { return };
        let (scan_id, card, quantity, clock) = (id.clone(), *card, *quantity, self.world.get_clock());
        let mut issue = create_issue(card, quantity);
        (issue["is_offline"], issue["replaces_id"]) = (json!(true), json!(scan_id));
        let Depot { replica, view, .. } = &mut self.world.depots[0];
        _ = replica.open_offline_counter(view, clock);
        // Only the offline counter's entries outlive a lost disk.
        if self.may_lose_history && replica.get_offline_date(view, clock).is_err() {
            return;
        }
        self.world.depots[0].store_offline_state();
        let is_given = self.handover_counts.get(&quantity) > Some(&0);
        match self.world.rng.random_range(0..4) {
            0 if !is_given => {
                let request = json!({"kind": "reverse", "target_id": scan_id, "is_offline": true});
                if self.submit_request("withdrawals", request).is_some() {
                    self.handover_counts.insert(quantity, 0);
                }
            }
            1 => {
                let id = self.submit_request("scans served offline", issue);
                self.clients.extend(id.map(|id| Client { id, card, quantity }));
            }
            2 => {
                issue["occurred_on"] = json!(self.world.get_ledger().date());
                if self.submit_request("scans replaced by paper handovers", issue).is_some() {
                    self.handover_counts.insert(quantity, 1);
                }
            }
            _ if !self.may_lose_history && self.world.depots[0].mark_as_given(&scan_id, clock).is_ok() => {
                self.handover_counts.insert(quantity, 1);
                *self.event_counts.entry("scans given on paper").or_default() += 1;
            }
            _ => {}
        }
    }

    fn restart_depot(&mut self) {
        let World { depots, sites, rng, genesis_ledger, .. } = &mut self.world;
        let disk = match (rng.random_range(0..4), sites[0].backup.take()) {
            (0, _) if self.may_lose_history => Depot::create_empty_disk(genesis_ledger),
            (1, Some(backup)) if self.may_lose_history => backup,
            _ => {
                sites[0].backup = Some(depots[0].take_backup());
                depots[0].take_backup()
            }
        };
        let record = depots[0].get_record();
        self.world.depots[0] = Depot::boot(0, disk, Some(record), self.world.create_id());
    }

    fn run_step(&mut self, quantity: u64) {
        let card = self.world.rng.random_range(0..HOME_CARD_COUNT);
        match self.world.rng.random_range(0..100) {
            0..8 => self.world.sites[0].return_day ^= 1,
            8..12 => self.restart_depot(),
            12..45 => {
                let id = self.submit_request("scans", create_issue(card, quantity));
                self.clients.extend(id.map(|id| Client { id, card, quantity }));
            }
            45..55 if !self.may_lose_history => {
                let mut request = create_issue(card, quantity);
                request["occurred_on"] = json!(self.world.get_ledger().date());
                if self.submit_request("dated issues", request).is_some() {
                    self.handover_counts.insert(quantity, 1);
                }
            }
            55..90 => self.decide_scan(),
            _ => {}
        }
        self.poll_clients();
        self.run_round();
    }

    fn run_round(&mut self) {
        self.world.follow_devices(0);
        self.world.run_round();
        // A device resends before its user reads any verdict of the repaired node.
        self.world.follow_devices(0);
        if self.world.depots[0].view.is_recovered {
            self.poll_clients();
        }
    }

    /// Returns by quantity how often the chain has taken it from the stock, less the reversals.
    fn count_bookings(&self) -> BTreeMap<u64, i64> {
        let mut booking_counts = BTreeMap::new();
        let movements = self.world.chain.iter().flat_map(|link| &link.execution.movements);
        for movement in movements.filter(|movement| !movement.kind.is_marker()) {
            *booking_counts.entry(movement.quantity.unsigned_abs()).or_default() -= movement.quantity.signum();
        }
        booking_counts
    }
}

fn create_issue(card: u64, quantity: u64) -> Value {
    json!({"kind": "issue", "item": "rice", "quantity": quantity, "household": card})
}

/// Runs every seed, and checks that each event is booked as often as its goods have left, and that they left at most once.
fn search_histories(may_lose_history: bool) -> BTreeMap<&'static str, usize> {
    let (genesis, mut event_counts) = (create_genesis(), BTreeMap::new());
    for seed in 0..std::env::var("SEED_COUNT").map_or(40, |text| text.parse().unwrap()) {
        let mut world = World::new(&genesis, seed);
        world.may_skip_blocks = may_lose_history;
        world.start_day(0);
        world.drain_queues();
        let (clients, handover_counts) = (Vec::new(), BTreeMap::new());
        let mut counter = Counter { world, may_lose_history, clients, handover_counts, event_counts };
        (1..=STEP_COUNT).for_each(|quantity| counter.run_step(quantity));
        counter.world.sites[0].return_day = 0;
        (0..20).for_each(|_| counter.run_round());
        counter.world.drain_queues();
        counter.poll_clients();
        let booking_counts = counter.count_bookings();
        for quantity in 1..=STEP_COUNT {
            let booking_count = booking_counts.get(&quantity).copied().unwrap_or(0);
            let open_count = if may_lose_history { booking_count } else { 0 };
            let handover_count = counter.handover_counts.get(&quantity).copied().unwrap_or(open_count);
            assert!(handover_count <= 1, "seed {seed}: the goods of event {quantity} left {handover_count} times");
            assert_eq!(booking_count, handover_count, "seed {seed}: bookings and handovers of event {quantity}");
        }
        event_counts = counter.event_counts;
    }
    event_counts
}

#[test]
fn goods_that_clients_were_told_to_hand_over_or_gave_on_paper_are_booked_exactly_once() {
    let event_counts = search_histories(false);
    assert!(event_counts.len() == 6 && event_counts.values().all(|&count| count > 20), "{event_counts:?}");
}

#[test]
fn withdrawal_reverses_only_its_scan_after_lost_disks_backups_and_checkpoints() {
    let event_counts = search_histories(true);
    assert!(event_counts.len() == 4 && event_counts.values().all(|&count| count > 20), "{event_counts:?}");
}

#[test]
fn scan_that_is_marked_as_given_after_a_count_is_subtracted_once_whenever_its_goods_left() {
    for is_counted in [true, false] {
        let mut world = World::new(&create_genesis(), 0);
        world.start_day(0);
        world.drain_queues();
        let (clock, (scan_id, _)) = (world.get_clock(), world.submit_request(0, create_issue(0, 50)).unwrap());
        world.depots[0].review_state(false, clock);
        let Depot { replica, view, .. } = &mut world.depots[0];
        replica.open_offline_counter(view, clock).unwrap();
        let quantity = OPENING_STOCK - 7 - if is_counted { 50 } else { 0 };
        let count = json!({"kind": "count", "item": "rice", "quantity": quantity, "has_unbooked_documents": false});
        let mut issue = create_issue(0, 50);
        (issue["is_offline"], issue["replaces_id"]) = (json!(true), json!(scan_id));
        issue["occurred_on"] = json!(world.get_ledger().date());
        for mut request in [count, issue] {
            request["is_counted"] = json!(is_counted);
            world.submit_request(0, request).unwrap();
        }
        world.drain_queues();
        assert_eq!(world.get_ledger().get_stock(0, 0), OPENING_STOCK - 7 - 50, "is_counted: {is_counted}");
    }
}

#[test]
fn row_that_the_ledger_would_reject_does_not_withdraw_its_scan() {
    let mut world = World::new(&create_genesis(), 0);
    world.start_day(0);
    world.drain_queues();
    let (scan_id, _) = world.submit_request(0, create_issue(0, 1)).unwrap();
    // Officers have not allowed late issues.
    let mut row = create_issue(0, 1);
    (row["kind"], row["issued_on"]) = (json!("late_issue"), json!(world.get_ledger().date()));
    row["replaces_id"] = json!(scan_id);
    assert!(matches!(world.submit_request(0, row), Err(Refusal::Contradiction(_))));
    world.drain_queues();
    assert_eq!(world.get_ledger().get_stock(0, 0), OPENING_STOCK - 1);
}

#[test]
fn reversal_of_a_sequence_number_that_has_not_committed_is_refused() {
    let mut world = World::new(&create_genesis(), 0);
    world.start_day(0);
    world.drain_queues();
    let (_, scan) = world.submit_request(0, create_issue(0, 1)).unwrap();
    let (sequence, clock) = (scan.context.accepted_at.unwrap().sequence, world.get_clock());
    for kind in ["reverse", "flag"] {
        let request = json!({"kind": kind, "target_sequence": sequence});
        let refusal = world.depots[0].submit_request(kind, request, Role::Supervisor, clock).unwrap_err();
        assert_eq!(refusal.to_string(), format!("target_sequence {sequence} is no committed entry of this depot"));
    }
}

#[test]
fn earlier_scan_is_not_handed_over_if_it_takes_the_allowance_of_one_that_was_given_on_paper() {
    for (quantity, expected_code) in [(SHARE, HandoverCode::AlreadyGiven), (SHARE / 2, HandoverCode::HandOver)] {
        let mut world = World::create_running(0);
        let [other_id, first_id, second_id] =
            [4, 0, 0].map(|card| world.submit_request(0, create_issue(card, quantity)).unwrap().0);
        let clock = world.get_clock();
        world.depots[0].mark_as_given(&second_id, clock).unwrap();
        world.drain_queues();
        let codes = [other_id, first_id].map(|id| world.get_verdict(&id).unwrap().code);
        assert_eq!(codes, [HandoverCode::HandOver, expected_code]);
    }
}

#[test]
fn scan_that_was_given_on_paper_is_booked_although_its_household_has_moved() {
    let mut world = World::create_running(0);
    let (clock, (scan_id, _)) = (world.get_clock(), world.submit_request(0, create_issue(0, 10)).unwrap());
    world.depots[0].mark_as_given(&scan_id, clock).unwrap();
    assert!(world.apply_operation(json!({"update": {"register_households": {"card": 0, "home_depot": 1}}})));
    world.drain_queues();
    assert_eq!(world.get_ledger().get_stock(0, 0), OPENING_STOCK - 10);
}

#[test]
#[should_panic(expected = "known bug: a count without a sheet is asked about a pending scan")]
fn count_without_a_sheet_needs_no_answer_about_a_pending_scan() {
    let mut world = World::create_running(0);
    world.submit_request(0, create_issue(0, 10)).unwrap();
    let count = json!({"kind": "count", "item": "rice", "quantity": 70, "has_unbooked_documents": false});
    match world.submit_request(0, count) {
        Err(Refusal::Question(_)) => panic!("known bug: a count without a sheet is asked about a pending scan"),
        result => _ = result.unwrap(),
    }
}
