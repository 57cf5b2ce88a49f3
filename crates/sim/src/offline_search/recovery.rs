//! What restarts, checkpoints, lost disks and backlogs may cost a depot's accepted entries.

use rand::Rng;
use serde_json::{Value, json};
use slotledger_http_api::Role;
use slotledger_replica::{ClosedReason, Refusal, SubmissionState};

use super::{Depot, World, create_genesis};

impl World {
    fn create_running(seed: u64) -> Self {
        let mut world = Self::new(&create_genesis(), seed);
        world.start_day(0);
        world.drain_queues();
        world
    }

    /// Cuts depot 0 off and opens its counter.
    fn start_outage(&mut self) {
        let clock = self.get_clock();
        self.sites[0].return_day = u16::MAX;
        self.depots[0].review_state(false, clock);
        let Depot { replica, view, .. } = &mut self.depots[0];
        replica.open_offline_counter(view, clock).unwrap();
        self.depots[0].store_offline_state();
    }

    fn restart_with_intact_disk(&mut self) {
        self.depots[0] =
            Depot::boot(0, self.depots[0].take_backup(), Some(self.depots[0].get_record()), self.create_id());
    }

    /// Commits the first `count` entries that depot 0 can send, in a block that it does not receive.
    fn commit_unseen_entries(&mut self, count: usize) -> Vec<String> {
        let mut entries = self.depots[0].list_sendable_entries(self.get_ledger());
        entries.truncate(count);
        let ids = entries.iter().filter_map(|(_, id)| id.clone()).collect();
        self.commit_block(vec![(0, entries)]);
        ids
    }

    fn wait_for_recovery(&mut self) {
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
    world.depots[0] = Depot::boot(0, Depot::create_empty_disk(&world.genesis_ledger), None, world.create_id());
    world.wait_for_recovery();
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
