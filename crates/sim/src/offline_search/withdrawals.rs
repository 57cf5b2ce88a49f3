//! Histories in which a withdrawal outlives the disk that had its scan, and another issue may get the scan's position.

use serde_json::{Value, json};
use slotledger_http_api::{HandoverCode, Role};
use slotledger_ledger::{DateReport, Entry, Outcome};
use slotledger_replica::{Attempt, Draft, Refusal, Store, Submission, SubmissionState, Transaction};

use super::{Backup, Depot, HOUSEHOLD_COUNT, OPENING_STOCK, QueuedEntry, SHARE, World, create_genesis};

/// More than the ledger's undo log holds for one depot.
const DISTANT_ENTRY_COUNT: u64 = 3000;

/// The request of a household whose home is not depot 0.
fn create_issue() -> Value {
    json!({"kind": "issue", "item": "rice", "quantity": 1, "household": HOUSEHOLD_COUNT - 1})
}

impl World {
    /// Returns a world in which depot 0 has lost `receipt_count` receipts, a scan and its withdrawal, which a device keeps.
    fn create_with_lost_withdrawal(receipt_count: u64) -> Self {
        let (mut world, _) = Self::create_with_withdrawal(receipt_count);
        world.replace_disk();
        world
    }

    /// Returns a world in which depot 0 has queued those entries, and its disk from before the withdrawal.
    fn create_with_withdrawal(receipt_count: u64) -> (Self, Backup) {
        let mut world = Self::new(&create_genesis(), 0);
        world.start_day(0);
        world.apply_operation(json!({"update": {"set_collection": {"policy": "any_depot"}}}));
        world.drain_queues();
        for quantity in 1..=receipt_count {
            let receipt = json!({"kind": "receive", "item": "rice", "quantity": quantity, "occurred_on": "now"});
            world.submit_request(0, receipt).unwrap();
        }
        let (clock, (scan_id, _)) = (world.get_clock(), world.submit_request(0, create_issue()).unwrap());
        let backup = world.depots[0].take_backup();
        world.depots[0].review_state(false, clock);
        let Depot { replica, view, .. } = &mut world.depots[0];
        replica.open_offline_counter(view, clock).unwrap();
        world.submit_request(0, json!({"kind": "reverse", "target_id": scan_id, "is_offline": true})).unwrap();
        (world, backup)
    }

    /// Returns a world that allows late issues, and the row of [`create_issue`].
    fn create_with_tally_row() -> (Self, Value) {
        let (mut world, mut row) = (Self::new(&create_genesis(), 0), create_issue());
        world.start_day(0);
        assert!(world.apply_operation(json!({"update": {"set_late_issues": {}}})));
        assert!(world.apply_operation(json!({"update": {"set_collection": {"policy": "any_depot"}}})));
        world.drain_queues();
        (row["kind"], row["issued_on"]) = (json!("late_issue"), json!(world.get_ledger().date()));
        (world, row)
    }

    fn replace_disk(&mut self) {
        self.depots[0] = Depot::boot(0, Depot::create_empty_disk(&self.genesis_ledger), None, self.create_id());
        while !self.depots[0].view.is_recovered {
            self.run_round();
        }
    }
}

#[test]
fn resent_withdrawal_reverses_no_later_issue() {
    // Release 0.4.0 gave its devices no `target_id`.
    for (has_target_id, is_committed) in [(true, false), (true, true), (false, false), (false, true)] {
        let mut world = World::create_with_lost_withdrawal(0);
        if !has_target_id {
            let entry = world.sites[0].kept_entries[0].1.as_object_mut().unwrap();
            entry.remove("target_id").unwrap();
            let sequence = entry.remove("predicted_sequence").or_else(|| entry.remove("target_sequence"));
            entry.insert("target_sequence".into(), sequence.unwrap());
        }
        world.submit_request(0, create_issue()).unwrap();
        (0..5 * u8::from(is_committed)).for_each(|_| world.run_round());
        world.drain_queues();
        assert_eq!(world.get_ledger().get_stock(0, 0), OPENING_STOCK - 1);
    }
}

#[test]
fn withdrawal_that_is_resent_after_the_supervisors_statement_reverses_no_later_issue() {
    let mut world = World::create_with_lost_withdrawal(0);
    let (id, entry) = world.sites[0].kept_entries.pop().unwrap();
    world.follow_devices(0);
    world.submit_request(0, create_issue()).unwrap();
    let clock = world.get_clock();
    world.depots[0].submit_request(&id, entry, Role::Supervisor, clock).unwrap();
    world.drain_queues();
    assert_eq!(world.get_ledger().get_stock(0, 0), OPENING_STOCK - 1);
}

#[test]
fn withdrawal_that_is_resent_after_the_supervisors_statement_reverses_its_committed_scan() {
    let (mut world, _) = World::create_with_withdrawal(0);
    let (id, entry) = world.sites[0].kept_entries.pop().unwrap();
    world.commit_block(vec![(0, world.depots[0].list_sendable_entries(world.get_ledger()))]);
    assert_eq!(world.get_ledger().get_stock(0, 0), OPENING_STOCK - 1);
    world.replace_disk();
    world.follow_devices(0);
    let clock = world.get_clock();
    world.depots[0].submit_request(&id, entry, Role::Supervisor, clock).unwrap();
    world.drain_queues();
    assert_eq!(world.get_ledger().get_stock(0, 0), OPENING_STOCK);
}

#[test]
fn withdrawal_that_is_resent_after_two_lost_disks_reverses_no_later_issue() {
    // The first copy gets the position of the receipt, and the new issue that of the scan.
    let mut world = World::create_with_lost_withdrawal(1);
    let kept_entries = world.sites[0].kept_entries.clone();
    world.follow_devices(0);
    world.submit_request(0, create_issue()).unwrap();
    world.drain_queues();
    world.replace_disk();
    world.sites[0].kept_entries = kept_entries;
    world.drain_queues();
    assert_eq!(world.get_ledger().get_stock(0, 0), OPENING_STOCK - 1);
}

#[test]
fn restored_backup_does_not_commit_a_withdrawn_scan() {
    let (mut world, backup) = World::create_with_withdrawal(0);
    world.replace_disk();
    world.drain_queues();
    world.depots[0] = Depot::boot(0, backup, None, world.create_id());
    world.drain_queues();
    assert_eq!(world.get_ledger().get_stock(0, 0), OPENING_STOCK);
}

/// Withdraws a scan after [`DISTANT_ENTRY_COUNT`] offline issues of 1 g, and calls `end_outage` with the scan's batch.
/// Returns the quantity that stays booked for the scan, and whether a cancellation has committed in its position.
fn withdraw_distant_scan(end_outage: impl FnOnce(&mut World, Vec<QueuedEntry>)) -> (u64, bool) {
    let mut world = World::create_running(0);
    let scan = json!({"kind": "issue", "item": "rice", "quantity": 1, "household": 0});
    let (clock, (scan_id, _)) = (world.get_clock(), world.submit_request(0, scan.clone()).unwrap());
    let scan_batch = world.depots[0].list_sendable_entries(world.get_ledger());
    world.depots[0].review_state(false, clock);
    let Depot { replica, view, .. } = &mut world.depots[0];
    replica.open_offline_counter(view, clock).unwrap();
    for _ in 0..DISTANT_ENTRY_COUNT {
        let issue = json!({"kind": "issue", "item": "rice", "quantity": 1, "household": 3, "is_offline": true});
        world.submit_request(0, issue).unwrap();
    }
    world.submit_request(0, json!({"kind": "reverse", "target_id": scan_id, "is_offline": true})).unwrap();
    world.depots[0].review_state(false, clock);
    end_outage(&mut world, scan_batch);
    while !world.depots[0].is_idle() {
        world.depots[0].receive_blocks(&world.chain, world.chain.len() as u64);
        world.depots[0].review_state(true, clock);
        let mut entries = world.depots[0].list_sendable_entries(world.get_ledger());
        entries.truncate(100);
        world.commit_block(vec![(0, entries)]);
    }
    let submission = world.depots[0].submit_request(&scan_id, scan, Role::Clerk, clock).unwrap();
    assert!(submission.entry.is_scan() && submission.get_sequence().is_some(), "{submission:?}");
    let booked_quantity = OPENING_STOCK - DISTANT_ENTRY_COUNT - world.get_ledger().get_stock(0, 0);
    (booked_quantity, submission.is_cancelled_scan())
}

#[test]
fn withdrawal_reverses_its_scan_after_thousands_of_other_entries() {
    assert_eq!(withdraw_distant_scan(|_, _| {}), (0, true));
}

#[test]
fn distant_withdrawal_takes_effect_across_a_restart_with_its_scan_on_air() {
    let result = withdraw_distant_scan(|world, _| {
        let entries = world.depots[0].list_sendable_entries(world.get_ledger())[..5].to_vec();
        world.commit_block(vec![(0, entries)]);
        let (backup, record) = (world.depots[0].take_backup(), world.depots[0].get_record());
        world.depots[0] = Depot::boot(0, backup, Some(record), world.create_id());
    });
    assert_eq!(result, (0, true));
}

#[test]
fn distant_withdrawal_reverses_a_scan_that_committed_as_the_outage_began() {
    let result = withdraw_distant_scan(|world, scan_batch| _ = world.commit_block(vec![(0, scan_batch)]));
    assert_eq!(result, (0, false));
}

#[test]
fn withdrawal_with_the_counter_closed_reverses_only_its_scan_in_a_gap() {
    for (withdrawn_index, has_report) in [(0, false), (0, true), (1, false), (1, true)] {
        let (mut world, quantities) = (World::create_running(0), [1, 10]);
        let scan_ids = quantities.map(|quantity| {
            let scan = json!({"kind": "issue", "item": "rice", "quantity": quantity, "household": 0});
            world.submit_request(0, scan).unwrap().0
        });
        world.submit_request(0, json!({"kind": "reverse", "target_id": scan_ids[withdrawn_index]})).unwrap();
        let mut entries = world.depots[0].list_sendable_entries(world.get_ledger());
        if has_report {
            let report = Entry::DateReport(DateReport::Calendar { date: world.get_ledger().date() });
            entries.insert(1, (report.encode().unwrap(), None));
        }
        world.commit_block(vec![(0, entries)]);
        world.depots[0].install_checkpoint(&world.chain);
        assert_eq!(world.depots[0].find_state(&scan_ids[withdrawn_index]), Some(SubmissionState::Unknown));
        world.drain_queues();
        let expected_stock = OPENING_STOCK - quantities[1 - withdrawn_index];
        assert_eq!(world.get_ledger().get_stock(0, 0), expected_stock, "scan {withdrawn_index}, report: {has_report}");
    }
}

#[test]
fn row_does_not_replace_a_scan_that_is_too_old_to_be_reversed() {
    let (mut world, mut row) = World::create_with_tally_row();
    let (old_id, _) = world.submit_request(0, create_issue()).unwrap();
    for index in 0..DISTANT_ENTRY_COUNT {
        world.submit_request(0, json!({"kind": "issue", "item": "rice", "quantity": 1, "household": 3})).unwrap();
        if index % 100 == 0 {
            world.drain_queues();
        }
    }
    let (recent_id, _) = world.submit_request(0, create_issue()).unwrap();
    world.drain_queues();
    let stock = world.get_ledger().get_stock(0, 0);
    row["replaces_id"] = json!(old_id);
    let result = world.submit_request(0, row.clone());
    assert!(matches!(&result, Err(Refusal::Contradiction(text)) if text.contains("too old")), "{result:?}");
    row["replaces_id"] = json!(recent_id);
    world.submit_request(0, row).unwrap();
    world.drain_queues();
    assert_eq!(world.get_ledger().get_stock(0, 0), stock);
}

#[test]
fn withdrawal_is_exempt_from_the_admission_of_the_core_only_if_its_replacement_is() {
    let (mut world, mut row) = World::create_with_tally_row();
    let (scan_id, _) = world.submit_request(0, create_issue()).unwrap();
    world.start_outage();
    row["replaces_id"] = json!(scan_id);
    let (row_id, _) = world.submit_request(0, row).unwrap();
    for id in [format!("{scan_id}-withdrawal"), row_id] {
        let Ok(submission) = world.depots[0].disk.find_submission(&id);
        assert_eq!(submission.unwrap().entry.get_offline_tag(), None, "{id}");
    }
}

#[test]
fn second_scan_is_rejected_although_a_distant_row_replaces_the_first() {
    let (mut world, mut row) = World::create_with_tally_row();
    let (mut scan, limit) = (create_issue(), SHARE * (1 + (HOUSEHOLD_COUNT - 1) % 4));
    (scan["quantity"], row["quantity"]) = (json!(limit), json!(limit));
    let [first_id, second_id] = [(); 2].map(|()| world.submit_request(0, scan.clone()).unwrap().0);
    for _ in 0..1100 {
        world.submit_request(0, json!({"kind": "receive", "item": "rice", "quantity": 1})).unwrap();
    }
    row["replaces_id"] = json!(first_id);
    world.submit_request(0, row).unwrap();
    let clock = world.get_clock();
    world.depots[0].review_state(true, clock);
    world.drain_queues();
    let state = world.depots[0].find_state(&second_id);
    assert!(matches!(state, Some(SubmissionState::Committed(_, Outcome::Rejected(_)))), "{state:?}");
    assert_eq!(world.get_ledger().get_stock(0, 0), OPENING_STOCK + 1100 - limit);
}

#[test]
fn retry_of_a_replacing_row_that_committed_from_a_lost_disk_is_unknown() {
    let (mut world, mut row) = World::create_with_tally_row();
    let (scan_id, _) = world.submit_request(0, create_issue()).unwrap();
    let (first_tried_height, request) = (world.get_ledger().height(), serde_json::from_value(row.clone()).unwrap());
    row["replaces_id"] = json!(scan_id);
    let (id, _) = world.submit_request(0, row).unwrap();
    world.drain_queues();
    world.replace_disk();
    let draft = Draft { replaces_id: Some(scan_id), ..Draft::new(request, "amina".into(), Role::Supervisor) };
    let (attempt, clock) = (Attempt::new(id, Some(first_tried_height), draft), world.get_clock());
    assert_eq!(world.depots[0].submit_attempt(&attempt, clock).unwrap().unwrap().state, SubmissionState::Unknown);
}

#[test]
fn row_replaces_a_scan_that_a_clerk_has_withdrawn_after_its_commit() {
    let (mut world, mut row) = World::create_with_tally_row();
    let (clock, (scan_id, _)) = (world.get_clock(), world.submit_request(0, create_issue()).unwrap());
    world.drain_queues();
    let withdrawal = json!({"kind": "reverse", "target_id": scan_id});
    world.depots[0].submit_request("withdrawal", withdrawal, Role::Clerk, clock).unwrap();
    (row["quantity"], row["replaces_id"]) = (json!(3), json!(scan_id));
    world.submit_request(0, row).unwrap();
    world.drain_queues();
    assert_eq!(world.get_ledger().get_stock(0, 0), OPENING_STOCK - 3);
    assert_eq!(world.get_verdict(&scan_id).unwrap().code, HandoverCode::AlreadyGiven);
}

#[test]
fn withdrawal_of_a_backup_that_has_committed_since_is_not_rejected() {
    for (is_scan_committed, is_counter_open) in [(false, false), (true, false), (false, true)] {
        let (mut world, _) = World::create_with_tally_row();
        let (scan_id, _) = world.submit_request(0, create_issue()).unwrap();
        if is_scan_committed {
            world.drain_queues();
        }
        if is_counter_open {
            world.start_outage();
        }
        let (id, _) = world.submit_request(0, json!({"kind": "reverse", "target_id": scan_id})).unwrap();
        let backup = world.depots[0].take_backup();
        world.restart_with_intact_disk();
        world.drain_queues();
        world.depots[0] = Depot::boot(0, backup, Some(world.depots[0].get_record()), world.create_id());
        world.drain_queues();
        assert_eq!(world.get_ledger().get_stock(0, 0), OPENING_STOCK);
        let verdict = world.get_verdict(&id).unwrap();
        let is_true = matches!(verdict.code, HandoverCode::Recorded | HandoverCode::Unknown);
        assert!(is_true, "is_scan_committed: {is_scan_committed}, is_counter_open: {is_counter_open}: {verdict:?}");
    }
}

#[test]
fn withdrawal_reverses_its_offline_handover_after_two_lost_disks() {
    let mut world = World::create_running(0);
    world.submit_request(0, json!({"kind": "issue", "item": "rice", "quantity": 7, "household": 1})).unwrap();
    world.start_outage();
    let issue = json!({"kind": "issue", "item": "rice", "quantity": 1, "household": 0, "is_offline": true});
    let (issue_id, _) = world.submit_request(0, issue).unwrap();
    world.submit_request(0, json!({"kind": "reverse", "target_id": issue_id})).unwrap();
    let Ok(mut submissions) = world.depots[0].disk.get_pending_submissions();
    submissions.retain(|submission| submission.entry.get_offline_tag().is_some());
    world.sites[0].kept_entries.clear();
    // The first loss takes the waiting scan, so the handover commits at another position than its withdrawal predicts.
    let replace_disk = |world: &mut World| {
        let Backup(mut disk, ledger) = Depot::create_empty_disk(&world.genesis_ledger);
        submissions.iter().zip(1..).for_each(|(submission, ticket)| {
            disk.insert_submission(&Submission { ticket, ..submission.clone() }).unwrap();
        });
        world.depots[0] = Depot::boot(0, Backup(disk, ledger), None, world.create_id());
        world.depots[0].receive_blocks(&world.chain, world.chain.len() as u64);
    };
    replace_disk(&mut world);
    while world.get_ledger().get_stock(0, 0) == OPENING_STOCK {
        world.commit_block(vec![(0, world.depots[0].list_sendable_entries(world.get_ledger()))]);
        world.depots[0].receive_blocks(&world.chain, world.chain.len() as u64);
    }
    replace_disk(&mut world);
    world.drain_queues();
    assert_eq!(world.get_ledger().get_stock(0, 0), OPENING_STOCK);
}

#[test]
fn scan_is_refused_behind_three_pauses_and_each_pause_ends_with_the_commit_of_its_scan() {
    let (mut world, _) = World::create_with_tally_row();
    for _ in 0..3 {
        let (scan_id, _) = world.submit_request(0, create_issue()).unwrap();
        let Depot { replica, view, .. } = &world.depots[0];
        let is_review_due = replica.create_review_trigger(view);
        world.submit_request(0, json!({"kind": "reverse", "target_id": scan_id})).unwrap();
        assert!(is_review_due(&world.depots[0].view));
    }
    assert!(matches!(world.submit_request(0, create_issue()), Err(Refusal::Core(_))));
    let clock = world.get_clock();
    world.depots[0].review_state(true, clock);
    let is_review_due = world.depots[0].replica.create_review_trigger(&world.depots[0].view);
    assert!(!is_review_due(&world.depots[0].view));
    world.commit_block(vec![(0, world.depots[0].list_sendable_entries(world.get_ledger()))]);
    world.depots[0].receive_blocks(&world.chain, world.chain.len() as u64);
    assert!(is_review_due(&world.depots[0].view));
    world.submit_request(0, create_issue()).unwrap();
}

#[test]
fn decision_about_a_scan_whose_block_was_skipped_is_refused() {
    let (mut world, mut row) = World::create_with_tally_row();
    let (clock, (scan_id, _)) = (world.get_clock(), world.submit_request(0, create_issue()).unwrap());
    world.commit_block(vec![(0, world.depots[0].list_sendable_entries(world.get_ledger()))]);
    world.commit_block(Vec::new());
    world.depots[0].install_checkpoint(&world.chain);
    row["replaces_id"] = json!(scan_id);
    let mut submit_request = |request| world.submit_request(0, request).map(drop);
    let results = [submit_request(row), submit_request(json!({"kind": "reverse", "target_id": scan_id}))];
    for result in results.into_iter().chain([world.depots[0].mark_as_given(&scan_id, clock)]) {
        assert!(result.unwrap_err().to_string().contains("cannot tell whether this scan is in the ledger"));
    }
}
