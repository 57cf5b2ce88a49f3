//! The offline counter admits what the ledger would, and a retry of what it has admitted applies once.

use rand::{Rng, seq::IndexedRandom};
use serde_json::{Value, json};
use slotledger_http_api::Role;
use slotledger_ledger::{Category, Item, Operation};
use slotledger_replica::{Attempt, ClosedReason, Draft, Refusal, SubmissionState};

use super::{OPENING_STOCK, World, create_genesis_with};

const ITEM_CODES: [&str; 4] = ["a", "b", "c", "d"];

/// Returns a world whose depot 0 has a few units in each of several lots.
fn create_world(seed: u64) -> World {
    let create_item = |code| Item { is_lot_tracked: true, ..Item::new(code, Category::Ration, "g", 0) };
    let mut world = World::new(&create_genesis_with(ITEM_CODES.map(create_item).into()), seed);
    world.start_day(0);
    world.drain_queues();
    for item in ITEM_CODES {
        for lot in 1..=6 {
            let (quantity, expires_on) = (world.rng.random_range(1..4), format!("2028-01-0{lot}"));
            let receipt = json!({"kind": "receive", "item": item, "quantity": quantity, "lot": format!("L{lot}"), "expires_on": expires_on});
            world.submit_request(0, receipt).unwrap();
        }
    }
    world.drain_queues();
    world
}

fn create_request(world: &mut World) -> Value {
    let rng = &mut world.rng;
    let item_count = rng.random_range(1..=ITEM_CODES.len());
    let items = Vec::from_iter(ITEM_CODES.choose_multiple(rng, item_count));
    let lines = Vec::from_iter(items.iter().map(|item| json!({"item": item, "quantity": rng.random_range(1..9)})));
    match rng.random_range(0..8) {
        0 => json!({"kind": "confirm", "item": "rice", "quantity": 5, "counterparty": 1}),
        _ => json!({"kind": "basket", "lines": lines, "household": rng.random_range(0..6)}),
    }
}

fn list_lots(world: &World) -> Value {
    json!(world.get_ledger().get_lots(Some(0)))
}

#[test]
fn online_and_offline_admission_agree_and_a_retry_after_a_lost_disk_applies_once() {
    for seed in 0..25 {
        let (mut online_world, mut world) = (create_world(seed), create_world(seed));
        let (mut requests, height) = (Vec::new(), world.chain.len() as u64 - 1);
        world.start_outage();
        for _ in 0..5 {
            let mut request = create_request(&mut world);
            let (id, _) = online_world.submit_request(0, request.clone()).unwrap();
            online_world.drain_queues();
            let state = online_world.depots[0].find_state(&id);
            let is_applied = matches!(state, Some(SubmissionState::Committed(_, outcome)) if outcome.is_applied());
            request["is_offline"] = true.into();
            let result = world.submit_request(0, request.clone());
            assert_eq!(result.is_ok(), is_applied, "seed {seed}: {request} {result:?}");
            requests.extend(result.map(|(id, _)| (id, request)));
        }
        world.start_day(1);
        world.drain_queues();
        assert_eq!(list_lots(&world), list_lots(&online_world), "seed {seed}");
        world.lose_disk();
        world.drain_queues();
        world.start_outage();
        for (id, mut request) in requests {
            request["is_offline"] = world.rng.random::<bool>().into();
            let draft = Draft::new(serde_json::from_value(request).unwrap(), "amina".into(), Role::Clerk);
            let clock = world.get_clock();
            let submission = world.depots[0].submit_attempt(&Attempt::new(id, Some(height), draft), clock).unwrap();
            assert!(submission.is_none_or(|it| it.state == SubmissionState::Unknown), "seed {seed}");
        }
    }
}

#[test]
fn repeat_after_a_lost_disk_leaves_its_id_to_the_resent_entry() {
    let mut world = World::create_running(0);
    let (stock, mut request) =
        (world.get_ledger().get_stock(0, 0), json!({"kind": "issue", "item": "rice", "quantity": 25, "household": 0}));
    world.submit_request(0, request.clone()).unwrap();
    world.drain_queues();
    world.start_outage();
    request["is_offline"] = true.into();
    let (id, _) = world.submit_request(0, request.clone()).unwrap();
    world.lose_disk();
    let (draft, clock) =
        (Draft::new(serde_json::from_value(request).unwrap(), "amina".into(), Role::Clerk), world.get_clock());
    world.depots[0].submit_attempt(&Attempt::new(id, Some(0), draft), clock).unwrap();
    world.drain_queues();
    assert_eq!(world.get_ledger().get_stock(0, 0), stock - 50);
}

#[test]
fn counter_is_closed_while_one_device_is_ahead_until_the_date_is_stated() {
    let mut world = World::create_running(0);
    world.start_outage();
    let request =
        json!({"kind": "issue", "item": "rice", "quantity": super::SHARE, "household": 0, "is_offline": true});
    world.submit_request(0, request.clone()).unwrap();
    let (clock, ledger) = (world.get_clock(), world.get_ledger().clone());
    world.depots[0].replica.calendar.record_device_time("ben", clock.unix_ms + 10 * 86_400_000, clock.monotonic_us);
    let refusal = world.submit_request(0, request.clone()).unwrap_err();
    assert_eq!(refusal, Refusal::Closed(ClosedReason::DatesDiffer(ledger.date(), ledger.date().add_days(10))));
    world.depots[0].replica.calendar.state_date(&ledger, ledger.date(), None, clock).unwrap();
    let refusal = world.submit_request(0, request).unwrap_err();
    assert!(matches!(refusal, Refusal::OfflineRejection(..)), "{refusal:?}");
}

#[test]
fn clerk_cannot_reverse_or_exceed_an_allowance_with_an_invented_tag() {
    let mut world = World::create_running(0);
    world.start_outage();
    let issue = json!({"kind": "issue", "item": "rice", "quantity": 1, "household": 0, "is_offline": true});
    world.submit_request(0, issue).unwrap();
    let mut issue = world.sites[0].kept_entries[0].1.clone();
    issue["quantity"] = super::SHARE.into();
    world.drain_queues();
    let submit_as_clerk = |world: &mut World, request: Value| {
        let draft = Draft::new(serde_json::from_value(request).unwrap(), "amina".into(), Role::Clerk);
        let clock = world.get_clock();
        world.depots[0].submit_attempt(&Attempt::new("invented".into(), None, draft), clock).unwrap_err()
    };
    assert_eq!(submit_as_clerk(&mut world, issue), Refusal::UnprovenResend);
    world.lose_disk();
    let reversal = json!({"kind": "reverse", "target_sequence": 1, "is_offline": true, "offline_tag": "1-999-0-0"});
    assert_eq!(submit_as_clerk(&mut world, reversal), Refusal::UnprovenResend);
}

#[test]
fn withdrawal_that_the_undo_log_can_reach_reverses_its_scan_instead_of_cancelling_it() {
    let mut world = World::create_running(0);
    let create_scan = |card: u64| json!({"kind": "issue", "item": "rice", "quantity": 1, "household": card});
    let (scan_id, _) = world.submit_request(0, create_scan(0)).unwrap();
    for _ in 0..500 {
        world.submit_request(0, json!({"kind": "receive", "item": "rice", "quantity": 1})).unwrap();
    }
    let (withdrawal_id, _) = world.submit_request(0, json!({"kind": "reverse", "target_id": scan_id})).unwrap();
    world.drain_queues();
    for id in [scan_id, withdrawal_id] {
        let state = world.depots[0].find_state(&id);
        assert!(matches!(&state, Some(SubmissionState::Committed(_, it)) if it.is_applied()), "entry {id}: {state:?}");
    }
    assert_eq!(world.get_ledger().get_stock(0, 0), OPENING_STOCK + 500);
}

#[test]
fn correction_of_the_date_overtakes_a_scan_that_no_review_has_held_yet() {
    let mut world = World::create_running(0);
    world.submit_request(0, json!({"kind": "issue", "item": "rice", "quantity": 1, "household": 0})).unwrap();
    world.day = 100;
    let operation = Operation::SetDate(world.get_ledger().date().add_days(world.day));
    let [request] = &world.sign_operation(json!(operation))[..] else { panic!("expected one fragment") };
    let (_, submission) = world.submit_request(0, json!(request)).unwrap();
    assert!(submission.entry.is_overtaking(), "{submission:?}");
}
