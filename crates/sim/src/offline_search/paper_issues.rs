//! Histories in which the ledger rejects a scan whose goods were given on paper.

use serde_json::{Value, json};
use slotledger_http_api::HandoverCode;
use slotledger_replica::Store;

use super::{Depot, OPENING_STOCK, SHARE, World};

fn create_scan() -> Value {
    json!({"kind": "issue", "item": "rice", "quantity": SHARE, "household": 0})
}

impl World {
    fn create_with_late_issues() -> Self {
        let mut world = Self::create_running(0);
        assert!(world.apply_operation(json!({"update": {"set_late_issues": {}}})));
        assert!(world.apply_operation(json!({"update": {"set_collection": {"policy": "any_depot"}}})));
        world.drain_queues();
        world
    }

    /// Returns the id of a new scan at depot 0, which is marked as given on paper.
    fn submit_marked_scan(&mut self) -> String {
        let (clock, (scan_id, _)) = (self.get_clock(), self.submit_request(0, create_scan()).unwrap());
        self.depots[0].mark_as_given(&scan_id, clock).unwrap();
        scan_id
    }

    fn suspend_card(&mut self) {
        assert!(self.apply_operation(json!({"update": {"register_households": {"card": 0, "size": 0}}})));
    }

    fn collect_at_other_depot(&mut self) {
        self.submit_request(1, create_scan()).unwrap();
        assert!(self.commit_block(vec![(1, self.depots[1].list_sendable_entries(self.get_ledger()))]));
    }

    fn create_row(&self) -> Value {
        let mut row = create_scan();
        (row["kind"], row["issued_on"]) = (json!("late_issue"), json!(self.get_ledger().date()));
        row
    }

    /// Returns the quantity that depot 0 has issued once its queue stays empty.
    fn get_final_issued_quantity(&mut self) -> u64 {
        (0..10).for_each(|_| self.run_round());
        self.drain_queues();
        OPENING_STOCK - self.get_ledger().get_stock(0, 0)
    }
}

#[test]
fn scan_that_was_given_on_paper_is_booked_once_although_its_card_was_suspended_since() {
    for (scan_count, is_restarted) in [(1, false), (1, true), (2, false)] {
        let mut world = World::create_with_late_issues();
        let scan_ids = Vec::from_iter((0..scan_count).map(|_| world.submit_marked_scan()));
        world.suspend_card();
        if is_restarted {
            world.restart_with_intact_disk();
        }
        assert_eq!(world.get_final_issued_quantity(), SHARE, "{scan_count} scans, is_restarted: {is_restarted}");
        assert_eq!(world.get_verdict(&scan_ids[0]).unwrap().code, HandoverCode::AlreadyGiven);
        let paper_issue_id = format!("{}-paper-issue", scan_ids[0]);
        assert_eq!(world.get_verdict(&paper_issue_id).unwrap().code, HandoverCode::Recorded);
        let mut row = world.create_row();
        row["replaces_id"] = json!(scan_ids[0]);
        for request in [row.clone(), json!({"kind": "reverse", "target_id": scan_ids[0]})] {
            assert!(world.submit_request(0, request).unwrap_err().to_string().contains(&paper_issue_id));
        }
        (row["replaces_id"], row["quantity"]) = (json!(paper_issue_id), json!(3));
        world.submit_request(0, row).unwrap();
        assert_eq!(world.get_final_issued_quantity(), 3);
    }
}

#[test]
fn correction_of_a_marked_scan_must_name_the_earlier_scan_that_books_its_goods() {
    for (is_suspended, is_withdrawn) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut world = World::create_with_late_issues();
        let (first_id, _) = world.submit_request(0, create_scan()).unwrap();
        let marked_id = world.submit_marked_scan();
        let create_correction = |world: &World, id: &str| match is_withdrawn {
            true => json!({"kind": "reverse", "target_id": id}),
            false => {
                let mut row = world.create_row();
                row["replaces_id"] = json!(id);
                row
            }
        };
        let refusal = world.submit_request(0, create_correction(&world, &marked_id)).unwrap_err();
        assert!(refusal.to_string().contains(&first_id), "{refusal}");
        world.submit_request(0, create_correction(&world, &first_id)).unwrap();
        if is_suspended {
            world.suspend_card();
        }
        let expected_quantity = if is_withdrawn { 0 } else { SHARE };
        assert_eq!(world.get_final_issued_quantity(), expected_quantity, "{is_suspended}, {is_withdrawn}");
        assert_eq!(world.get_verdict(&marked_id).unwrap().code, HandoverCode::AlreadyGiven);
    }
}

#[test]
fn scan_that_was_given_on_paper_is_booked_although_its_household_has_collected_elsewhere() {
    let mut world = World::create_with_late_issues();
    world.submit_marked_scan();
    world.collect_at_other_depot();
    assert_eq!(world.get_final_issued_quantity(), SHARE);
}

#[test]
fn paper_mark_books_no_scan_that_the_node_knew_to_be_invalid() {
    let mut world = World::create_with_late_issues();
    world.suspend_card();
    world.get_final_issued_quantity();
    let scan_id = world.submit_marked_scan();
    assert_eq!(world.get_final_issued_quantity(), 0);
    assert!(world.get_verdict(&scan_id).unwrap().reason.contains("book its tally row"));
}

#[test]
fn rejected_scan_gets_no_paper_issue_beside_its_tally_row_or_its_withdrawal() {
    for (decision, expected_quantity) in [("row", SHARE), ("replacing row", SHARE), ("withdrawal", 0)] {
        let mut world = World::create_with_late_issues();
        let (scan_id, mut request) = (world.submit_marked_scan(), world.create_row());
        match decision {
            "row" => {}
            "replacing row" => request["replaces_id"] = json!(scan_id),
            _ => request = json!({"kind": "reverse", "target_id": scan_id}),
        }
        world.submit_request(0, request).unwrap();
        world.suspend_card();
        assert_eq!(world.get_final_issued_quantity(), expected_quantity, "{decision}");
    }
}

#[test]
fn rejected_scan_gets_no_paper_issue_after_a_count_of_its_goods() {
    let mut world = World::create_with_late_issues();
    let scan_id = world.submit_marked_scan();
    let count = json!({
        "kind": "count", "item": "rice", "quantity": OPENING_STOCK - SHARE, "has_unbooked_documents": false, "is_counted": true,
    });
    world.submit_request(0, count).unwrap();
    world.suspend_card();
    world.get_final_issued_quantity();
    assert_eq!(world.depots[0].disk.find_submission(&format!("{scan_id}-paper-issue")), Ok(None));
}

#[test]
fn restored_backup_does_not_repeat_a_paper_issue() {
    let mut world = World::create_with_late_issues();
    world.submit_marked_scan();
    let backup = world.depots[0].take_backup();
    world.suspend_card();
    assert_eq!(world.get_final_issued_quantity(), SHARE);
    world.depots[0] = Depot::boot(0, backup, Some(world.depots[0].get_record()), world.create_id());
    assert_eq!(world.get_final_issued_quantity(), SHARE);
}

#[test]
fn scan_whose_withdrawal_may_be_lost_with_a_disk_gets_no_paper_issue() {
    let mut world = World::create_with_late_issues();
    world.submit_marked_scan();
    world.suspend_card();
    world.depots[0].replica.decision_loss_height = Some(world.get_ledger().height() + 100);
    assert_eq!(world.get_final_issued_quantity(), 0);
}

#[test]
#[should_panic(expected = "known bug: a rejected scan does not book its paper handover")]
fn scan_that_was_given_on_paper_is_booked_after_a_collection_elsewhere_without_late_issues() {
    let mut world = World::create_running(0);
    assert!(world.apply_operation(json!({"update": {"set_collection": {"policy": "any_depot"}}})));
    world.drain_queues();
    world.submit_marked_scan();
    world.collect_at_other_depot();
    assert_eq!(world.get_final_issued_quantity(), SHARE, "known bug: a rejected scan does not book its paper handover");
}
