//! What restarts, checkpoints, lost disks and backlogs may cost a depot's accepted entries.

use rand::{Rng, seq::SliceRandom};
use serde_json::{Value, json};
use slotledger_http_api::Role;
use slotledger_ledger::OfflineRefusal;
use slotledger_replica::{Attempt, ClosedReason, Draft, Refusal, SubmissionState};

use super::{Depot, World, create_genesis};

impl World {
    pub(super) fn create_running(seed: u64) -> Self {
        let mut world = Self::new(&create_genesis(), seed);
        world.start_day(0);
        world.drain_queues();
        world
    }

    /// Cuts depot 0 off and opens its counter.
    pub(super) fn start_outage(&mut self) {
        let clock = self.get_clock();
        self.sites[0].return_day = u16::MAX;
        self.depots[0].review_state(false, clock);
        let Depot { replica, view, .. } = &mut self.depots[0];
        replica.open_offline_counter(view, clock).unwrap();
        self.depots[0].store_offline_state();
    }

    pub(super) fn restart_with_intact_disk(&mut self) {
        self.depots[0] =
            Depot::boot(0, self.depots[0].take_backup(), Some(self.depots[0].get_record()), self.create_id());
    }

    /// Replaces the disk of depot 0, and lets the node catch up.
    pub(super) fn lose_disk(&mut self) {
        self.depots[0] = Depot::boot(0, Depot::create_empty_disk(&self.genesis_ledger), None, self.create_id());
        self.wait_for_recovery();
    }

    /// Writes off the rice of depot 0 but for `quantity`.
    pub(super) fn reduce_stock(&mut self, quantity: u64) {
        let quantity = self.get_ledger().get_stock(0, 0) - quantity;
        self.submit_request(
            0,
            json!({"kind": "write_off", "item": "rice", "quantity": quantity, "occurred_on": "now"}),
        )
        .unwrap();
        self.drain_queues();
    }

    /// Commits the first `count` entries that depot 0 can send, in a block that it does not receive.
    fn commit_unseen_entries(&mut self, count: usize) -> Vec<String> {
        let mut entries = self.depots[0].list_sendable_entries(self.get_ledger());
        entries.truncate(count);
        let ids = entries.iter().filter_map(|(_, id)| id.clone()).collect();
        self.commit_block(vec![(0, entries)]);
        ids
    }

    pub(super) fn wait_for_recovery(&mut self) {
        self.sites[0].return_day = 0;
        while !self.depots[0].view.is_recovered {
            self.run_round();
        }
        self.run_round();
    }
}

fn create_receipt(quantity: u64) -> Value {
    json!({"kind": "receive", "item": "rice", "quantity": quantity, "occurred_on": "now"})
}

fn create_offline_issue(card: u64, quantity: u64) -> Value {
    json!({"kind": "issue", "item": "rice", "quantity": quantity, "household": card, "is_offline": true})
}

#[test]
fn intact_disk_gives_up_only_the_entries_that_a_gap_holds() {
    for seed in 0..40 {
        let mut world = World::create_running(seed);
        let mut stock = world.get_ledger().get_stock(0, 0);
        let mut ids = Vec::new();
        for _ in 0..20 {
            let quantity = world.rng.random_range(1..4);
            ids.push(world.submit_request(0, create_receipt(quantity)).unwrap().0);
            stock += quantity;
            // The node queues its acknowledgement of a move between the clients' entries.
            if world.rng.random_bool(0.1) {
                let card = world.rng.random_range(0..6);
                world.apply_operation(json!({"update": {"register_households": {"card": card, "home_depot": 1}}}));
                let clock = world.get_clock();
                world.depots[0].receive_blocks(&world.chain, world.chain.len() as u64);
                world.depots[0].review_state(true, clock);
            }
        }
        let mut skipped_ids = Vec::new();
        for _ in 0..3 {
            let count = world.rng.random_range(0..4);
            skipped_ids.extend(world.commit_unseen_entries(count));
            for _ in 0..world.rng.random_range(0..3) {
                world.restart_with_intact_disk();
                world.commit_unseen_entries(1);
            }
            world.commit_block(Vec::new());
            world.depots[0].install_checkpoint(&world.chain);
            if world.rng.random_bool(0.3) {
                world.restart_with_intact_disk();
            }
            if world.rng.random_bool(0.5) {
                world.commit_unseen_entries(1 - usize::from(world.depots[0].view.is_recovered));
                world.depots[0].receive_blocks(&world.chain, world.chain.len() as u64);
            }
        }
        world.drain_queues();
        ids.retain(|id| world.depots[0].find_state(id) == Some(SubmissionState::Unknown));
        assert_eq!((ids, world.get_ledger().get_stock(0, 0)), (skipped_ids, stock), "seed {seed}");
    }
}

#[test]
fn counter_serves_until_its_backlog_has_drained() {
    let mut world = World::create_running(0);
    world.start_outage();
    (0..200).for_each(|_| _ = world.submit_request(0, create_offline_issue(0, 1)).unwrap());
    world.submit_request(0, create_offline_issue(4, super::SHARE)).unwrap();
    world.wait_for_recovery();
    world.submit_request(0, create_offline_issue(1, 1)).unwrap();
    let result = world.submit_request(0, create_offline_issue(4, 1));
    assert!(matches!(result, Err(Refusal::OfflineRejection(..))), "{result:?}");
    world.drain_queues();
    let result = world.submit_request(0, create_offline_issue(1, 1));
    assert_eq!(result.unwrap_err(), Refusal::Closed(ClosedReason::Committing));
}

#[test]
fn tally_row_waits_for_the_resent_handovers() {
    let mut world = World::create_running(0);
    world.lose_disk();
    let row = json!({"kind": "late_issue", "item": "rice", "quantity": 1, "household": 0, "issued_on": "2027-03-01"});
    assert_eq!(world.submit_request(0, row.clone()).unwrap_err(), Refusal::Closed(ClosedReason::AwaitsResend));
    world.follow_devices(0);
    world.submit_request(0, row).unwrap();
}

#[test]
fn image_whose_later_entries_have_committed_awaits_a_resend() {
    let mut world = World::create_running(0);
    let (image, record) = (world.depots[0].take_backup(), world.depots[0].get_record());
    world.submit_request(0, create_receipt(1)).unwrap();
    world.drain_queues();
    world.depots[0] = Depot::boot(0, image, Some(record), world.create_id());
    let clock = world.get_clock();
    world.depots[0].review_state(false, clock);
    world.depots[0].receive_blocks(&world.chain, world.chain.len() as u64);
    world.wait_for_recovery();
    let scan = json!({"kind": "issue", "item": "rice", "quantity": 1, "household": 0});
    let result = world.depots[0].submit_request("scan", scan, Role::Clerk, clock);
    assert_eq!(result.unwrap_err(), Refusal::Closed(ClosedReason::AwaitsResend));
}

#[test]
fn every_order_of_resends_gives_the_physical_stock() {
    for seed in 0..60 {
        let mut world = World::create_running(seed);
        let mut stock = world.rng.random_range(0..30);
        world.reduce_stock(stock);
        world.start_outage();
        for _ in 0..world.rng.random_range(2..80) {
            let (quantity, card) = (world.rng.random_range(1..20), world.rng.random_range(0..6));
            if world.rng.random_bool(0.35) {
                world
                    .submit_request(
                        0,
                        json!({"kind": "receive", "item": "rice", "quantity": quantity, "is_offline": true}),
                    )
                    .unwrap();
                stock += quantity;
            } else if world.submit_request(0, create_offline_issue(card, quantity)).is_ok() {
                stock -= quantity;
            }
        }
        let count = world.rng.random_range(0..5);
        world.commit_unseen_entries(count);
        let mut entries = std::mem::take(&mut world.sites[0].kept_entries);
        entries.shuffle(&mut world.rng);
        world.lose_disk();
        for (id, entry) in entries {
            let clock = world.get_clock();
            world.depots[0].submit_request(&id, entry, Role::Supervisor, clock).unwrap();
            // Some devices turn up after the supervisor's statement.
            if world.rng.random_bool(0.1) {
                world.drain_queues();
            }
        }
        world.drain_queues();
        assert_eq!(world.get_ledger().get_stock(0, 0), stock, "seed {seed}");
    }
}

#[test]
fn handover_is_booked_although_an_image_has_reused_its_tag() {
    for is_committed in [false, true] {
        let mut world = World::create_running(0);
        let stock = world.get_ledger().get_stock(0, 0);
        world.start_outage();
        let (image, record) = (world.depots[0].take_backup(), world.depots[0].get_record());
        world.submit_request(0, create_offline_issue(0, 50)).unwrap();
        let (id, entry) = world.sites[0].kept_entries.pop().unwrap();
        world.depots[0] = Depot::boot(0, image, Some(record), world.create_id());
        world.submit_request(0, create_offline_issue(1, 20)).unwrap();
        world.commit_unseen_entries(1);
        world.depots[0].receive_blocks(&world.chain, world.chain.len() as u64);
        if is_committed {
            world.drain_queues();
        }
        let clock = world.get_clock();
        world.depots[0].submit_request(&id, entry, Role::Supervisor, clock).unwrap();
        world.drain_queues();
        assert_eq!(world.get_ledger().get_stock(0, 0), stock - 70);
    }
}

/// Serves card 0 its whole ration in an outage, and starts depot 0 from an image that precedes this.
fn create_world_with_image() -> World {
    let mut world = World::create_running(0);
    world.start_outage();
    let (image, record, clock) = (world.depots[0].take_backup(), world.depots[0].get_record(), world.get_clock());
    world.submit_request(0, create_offline_issue(0, super::SHARE)).unwrap();
    world.depots[0] = Depot::boot(0, image, Some(record), world.create_id());
    world.depots[0].review_state(false, clock);
    world
}

#[test]
fn image_serves_nobody_once_a_device_has_shown_an_entry_that_it_lacks() {
    let mut world = create_world_with_image();
    let ((id, entry), clock) = (world.sites[0].kept_entries[0].clone(), world.get_clock());
    world.depots[0].submit_request(&id, entry, Role::Clerk, clock).unwrap_err();
    let result = world.submit_request(0, create_offline_issue(0, super::SHARE));
    assert_eq!(result.unwrap_err(), Refusal::Closed(ClosedReason::DiskLost));
}

#[test]
#[should_panic(expected = "known bug: an image serves a household again before any device has resent")]
fn image_serves_no_household_twice() {
    let result = create_world_with_image().submit_request(0, create_offline_issue(0, super::SHARE));
    assert!(result.is_err(), "known bug: an image serves a household again before any device has resent");
}

/// Loses the disk of a depot without rice that has a pending delivery of 500, of which its counter has handed over 200.
/// Also returns the height of the delivery's first try.
fn create_world_with_lost_delivery() -> (World, u64) {
    let mut world = World::create_running(0);
    world.reduce_stock(0);
    let first_tried_height = world.depots[0].view.ledger.height();
    world.submit_request(0, create_receipt(500)).unwrap();
    world.start_outage();
    world.submit_request(0, create_offline_issue(0, 200)).unwrap();
    world.lose_disk();
    (world, first_tried_height)
}

/// Returns whether depot 0 accepts a delivery of `quantity` that was first tried at `height`.
fn submit_delivery(world: &mut World, quantity: u64, height: u64, precedes_shortage: Option<bool>) -> bool {
    let mut request = create_receipt(quantity);
    request["precedes_shortage"] = json!(precedes_shortage);
    let draft = Draft::new(serde_json::from_value(request).unwrap(), "amina".into(), Role::Clerk);
    let (attempt, clock) = (Attempt::new(quantity.to_string(), Some(height), draft), world.get_clock());
    world.depots[0].submit_attempt(&attempt, clock).is_ok()
}

#[test]
fn retried_delivery_that_denies_preceding_the_shortage_takes_nothing_back() {
    let (mut world, first_tried_height) = create_world_with_lost_delivery();
    world.drain_queues();
    assert!(submit_delivery(&mut world, 70, first_tried_height, Some(false)));
    world.drain_queues();
    assert_eq!(world.get_ledger().get_stock(0, 0), 70);
}

#[test]
fn pending_delivery_that_is_retried_after_its_handovers_gives_the_physical_stock() {
    for is_handover_committed in [false, true] {
        let (mut world, first_tried_height) = create_world_with_lost_delivery();
        let (recovered_height, clock) = (world.depots[0].view.ledger.height(), world.get_clock());
        for (id, entry) in std::mem::take(&mut world.sites[0].kept_entries) {
            world.depots[0].submit_request(&id, entry, Role::Clerk, clock).unwrap();
        }
        // The first two deliveries have supplied no handover.
        for (quantity, height, stock) in [(30, recovered_height, 30), (40, 0, 70), (500, first_tried_height, 370)] {
            if is_handover_committed {
                world.drain_queues();
            }
            let mut is_accepted = |answer| submit_delivery(&mut world, quantity, height, answer);
            assert_eq!(is_accepted(None), quantity == 500, "only the retry needs no answer");
            assert!(quantity == 500 || is_accepted(Some(false)));
            if is_handover_committed || quantity == 500 {
                world.drain_queues();
                assert_eq!(world.get_ledger().get_stock(0, 0), stock);
            }
        }
    }
}

#[test]
fn lost_delivery_that_is_entered_anew_after_its_handovers_gives_the_physical_stock() {
    for (answer_index, expected_stock) in [(0, 300), (1, 500)] {
        let (mut world, _) = create_world_with_lost_delivery();
        world.drain_queues();
        let mut request = create_receipt(500);
        let Err(Refusal::Question(question)) = world.submit_request(0, request.clone()) else {
            panic!("expected the question shortage");
        };
        request.as_object_mut().unwrap().extend(question.answers[answer_index].fields.clone());
        world.submit_request(0, request).unwrap();
        world.drain_queues();
        assert_eq!(world.get_ledger().get_stock(0, 0), expected_stock);
    }
}

#[test]
fn lost_delivery_that_is_entered_anew_at_the_open_counter_gives_the_physical_stock() {
    for (answer_index, is_resent) in [(0, false), (0, true), (1, false), (1, true)] {
        let (mut world, _) = create_world_with_lost_delivery();
        world.drain_queues();
        world.start_outage();
        let mut request = create_receipt(500);
        request["is_offline"] = true.into();
        let Err(Refusal::Question(question)) = world.submit_request(0, request.clone()) else {
            panic!("expected the question shortage");
        };
        request.as_object_mut().unwrap().extend(question.answers[answer_index].fields.clone());
        world.submit_request(0, request).unwrap();
        if is_resent {
            world.lose_disk();
        }
        world.drain_queues();
        assert_eq!(world.get_ledger().get_stock(0, 0), [300, 500][answer_index], "is_resent: {is_resent}");
    }
}

#[test]
#[should_panic(expected = "known bug: a premature confirmation of the resend serves a household again")]
fn premature_confirmation_of_the_resend_serves_no_household_twice() {
    let mut world = World::create_running(0);
    world.start_outage();
    world.submit_request(0, create_offline_issue(0, super::SHARE)).unwrap();
    // The device is absent.
    world.sites[0].kept_entries.clear();
    world.lose_disk();
    world.drain_queues();
    world.start_outage();
    let result = world.submit_request(0, create_offline_issue(0, super::SHARE));
    assert!(result.is_err(), "known bug: a premature confirmation of the resend serves a household again");
}

#[test]
#[should_panic(expected = "known bug: a lost disk stops the service until the resend is confirmed")]
fn depot_that_has_served_nobody_offline_serves_after_a_lost_disk() {
    let mut world = World::create_running(0);
    let record = Some(world.depots[0].get_record());
    world.depots[0] = Depot::boot(0, Depot::create_empty_disk(&world.genesis_ledger), record, world.create_id());
    world.wait_for_recovery();
    let result = world.submit_request(0, json!({"kind": "issue", "item": "rice", "quantity": 1, "household": 0}));
    assert!(result.is_ok(), "known bug: a lost disk stops the service until the resend is confirmed");
}

#[test]
#[should_panic(expected = "known bug: the offline counter refuses a load that was sent during the outage")]
fn load_that_was_sent_during_the_outage_is_confirmed_at_the_counter() {
    let mut world = World::create_running(0);
    world.start_outage();
    let transfer = json!({"kind": "transfer", "item": "rice", "quantity": 5, "counterparty": 0, "occurred_on": "now"});
    let (id, _) = world.submit_request(1, transfer).unwrap();
    (0..20).for_each(|_| world.run_round());
    let Some(SubmissionState::Committed(position, _)) = world.depots[1].find_state(&id) else {
        panic!("expected the transfer to commit");
    };
    let mut request = create_receipt(5);
    (request["kind"], request["is_offline"]) = (json!("confirm"), json!(true));
    (request["counterparty"], request["waybill"]) = (json!(1), json!(position.sequence));
    match world.submit_request(0, request) {
        Err(Refusal::Offline(OfflineRefusal::UnknownLoad)) => {
            panic!("known bug: the offline counter refuses a load that was sent during the outage")
        }
        result => _ = result.unwrap(),
    }
}

#[test]
fn household_of_another_depot_is_served_while_resends_are_awaited() {
    let mut world = World::create_running(0);
    world.apply_operation(json!({"update": {"set_collection": {"policy": "any_depot"}}}));
    world.lose_disk();
    // Card 1 has moved away while the depot may have served it.
    world.apply_operation(json!({"update": {"register_households": {"card": 1, "home_depot": 1}}}));
    world.run_round();
    let is_accepted = |card| {
        world.submit_request(0, json!({"kind": "issue", "item": "rice", "quantity": 1, "household": card})).is_ok()
    };
    assert_eq!([23, 0, 1, 99].map(is_accepted), [true, false, false, false]);
}

#[test]
fn restart_keeps_the_scan_of_a_visitor_while_resends_are_awaited() {
    let mut world = World::create_running(0);
    world.apply_operation(json!({"update": {"set_collection": {"policy": "any_depot"}}}));
    world.lose_disk();
    let stock = world.get_ledger().get_stock(0, 0);
    world.submit_request(0, json!({"kind": "issue", "item": "rice", "quantity": 1, "household": 23})).unwrap();
    world.restart_with_intact_disk();
    assert!(world.depots[0].replica.offline.awaits_resend);
    world.drain_queues();
    assert_eq!(world.get_ledger().get_stock(0, 0), stock - 1);
}

#[test]
fn count_that_was_first_tried_after_a_gap_is_not_compared_with_the_entries_of_that_gap() {
    let mut world = World::create_running(0);
    world.submit_request(0, create_receipt(5)).unwrap();
    world.commit_unseen_entries(1);
    world.commit_block(Vec::new());
    world.depots[0].install_checkpoint(&world.chain);
    let first_tried_height = world.depots[0].view.ledger.height();
    world.commit_block(Vec::new());
    world.depots[0].receive_blocks(&world.chain, world.chain.len() as u64);
    let count = json!({"kind": "count", "item": "rice", "quantity": 70, "has_unbooked_documents": false});
    let draft = Draft::new(serde_json::from_value(count).unwrap(), "amina".into(), Role::Supervisor);
    let (attempt, clock) = (Attempt::new("count".into(), Some(first_tried_height), draft), world.get_clock());
    world.depots[0].submit_attempt(&attempt, clock).unwrap();
    world.drain_queues();
    assert_eq!(world.get_ledger().get_stock(0, 0), 70);
}

#[test]
fn handover_from_blocks_that_were_given_up_is_booked_and_so_is_a_later_one_at_its_height() {
    let [mut former_world, mut world] = [(); 2].map(|()| World::create_running(0));
    let stock = world.get_ledger().get_stock(0, 0);
    let height = former_world.chain.len() + 100;
    let advance_to_height = |world: &mut World| {
        (world.chain.len()..height).for_each(|_| _ = world.commit_block(Vec::new()));
        world.depots[0].receive_blocks(&world.chain, height as u64);
        world.start_outage();
    };
    advance_to_height(&mut former_world);
    former_world.submit_request(0, create_offline_issue(0, 50)).unwrap();
    let (_, entry) = former_world.sites[0].kept_entries.pop().unwrap();
    world.sites[0].kept_entries.push(("resent".into(), entry));
    world.lose_disk();
    world.drain_queues();
    assert!(world.chain.len() < height);
    advance_to_height(&mut world);
    world.submit_request(0, create_offline_issue(1, 20)).unwrap();
    world.drain_queues();
    assert_eq!(world.get_ledger().get_stock(0, 0), stock - 70);
}
