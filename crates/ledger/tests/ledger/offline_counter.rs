//! The rules of the offline counter. `offline_search` in `slotledger-sim` combines them with faults.

use serde_json::{Value, json};
use slotledger_ledger::{
    Acknowledgement, Batch, Block, EncodedEntry, Entry, EntryRequest, Execution, Item, MovementKind, OfflinePreview,
    Operation, Outcome, Rejection,
};

use crate::fixture::{Fixture, create_issue, create_lot_receive};

const HOME_DEPOT: u16 = 1;
const OTHER_DEPOT: u16 = 2;
const CARD: u64 = 123_456;

/// Registers `CARD` with two persons, who may collect 100 kg of rice in 30 days.
fn create_fixture(policy: &str) -> Fixture {
    let mut fixture = Fixture::new();
    fixture.apply_operation(json!({"update": {"set_collection": {"policy": policy}}}));
    fixture.apply_operation(json!({"update": {"set_offline_counter": {"is_enabled": true}}}));
    fixture.update_household(json!({"size": 2, "home_depot": HOME_DEPOT}));
    fixture
}

impl Fixture {
    fn update_household(&mut self, mut fields: Value) {
        fields["card"] = CARD.into();
        self.apply_operation(json!({"update": {"register_households": fields}}));
    }

    /// Returns the entry that the home depot's offline counter accepts from the present state.
    fn accept_offline(&self, day_index: u16, request: Value) -> EncodedEntry {
        let request = EntryRequest { is_offline: true, ..serde_json::from_value(request).unwrap() };
        let mut preview = OfflinePreview::new(&self.ledger, HOME_DEPOT, self.get_date(day_index));
        preview.prepare_entry(&request, &[][..]).unwrap().unwrap()
    }

    fn commit_at_home(&mut self, entry: &EncodedEntry) -> Execution {
        let batches = vec![Batch { depot: HOME_DEPOT, entries: vec![entry.clone()] }];
        self.commit_block(&Block { height: self.ledger.height() + 1, batches })
    }
}

fn list_markers(execution: &Execution) -> Vec<MovementKind> {
    assert_eq!(execution.outcomes, [Outcome::Applied]);
    execution.movements.iter().map(|movement| movement.kind).filter(|kind| kind.is_marker()).collect()
}

#[test]
fn an_offline_issue_adds_eight_bytes_and_an_ordinary_one_none() {
    let fixture = create_fixture("home_depot");
    let lines = json!([{"item": "rice", "quantity": 50}, {"item": "beans", "quantity": 6000}, {"item": "oil", "quantity": 1500}]);
    let requests = [create_issue(CARD, 50), json!({"kind": "basket", "household": CARD, "lines": lines})];
    let measure_entries = |request: Value| {
        [fixture.resolve_request(request.clone()), fixture.accept_offline(1, request)]
            .map(|entry| entry.as_bytes().len())
    };
    assert_eq!(requests.map(measure_entries), [[4, 12], [9, 17]]);
}

#[test]
fn a_handover_is_booked_once_and_in_the_period_of_its_own_date() {
    let mut fixture = create_fixture("home_depot");
    fixture.set_day(28);
    let entry = fixture.accept_offline(29, create_issue(CARD, 100));
    fixture.set_day(31);
    assert_eq!(list_markers(&fixture.commit_at_home(&entry)), []);
    assert_eq!(fixture.commit_at_home(&entry).outcomes, [Outcome::Rejected(Rejection::AlreadyBooked)]);
    assert_eq!((fixture.get_stock(HOME_DEPOT, "rice"), fixture.get_rice_allowance(CARD).remaining), (99_900, 100));
}

#[test]
fn a_moved_household_waits_for_an_acknowledgement_of_a_state_that_has_the_move() {
    let mut fixture = create_fixture("home_depot");
    fixture.assert_rejected(OTHER_DEPOT, create_issue(CARD, 1), "away_from_home");
    let (entry, height) = (fixture.accept_offline(0, create_issue(CARD, 60)), fixture.ledger.height() as u32);
    fixture.update_household(json!({"home_depot": OTHER_DEPOT}));
    fixture.commit_entries([
        (HOME_DEPOT, Entry::Acknowledgement(Acknowledgement { height })),
        (3, Entry::Acknowledgement(Acknowledgement { height: u32::MAX })),
    ]);
    fixture.assert_rejected(OTHER_DEPOT, create_issue(CARD, 1), "awaits_acknowledgement");
    fixture.commit_at_home(&entry);
    fixture.commit_at_home(&fixture.ledger.create_acknowledgement(HOME_DEPOT).unwrap());
    assert_eq!(fixture.ledger.create_acknowledgement(HOME_DEPOT), None);
    assert_eq!(fixture.get_rice_allowance(CARD).remaining, 40);
    fixture.assert_applied(OTHER_DEPOT, create_issue(CARD, 40));
}

#[test]
fn without_an_acknowledgement_the_wait_ends_with_the_first_period_after_14_days() {
    for (move_day, free_day) in [(15, 30), (16, 60)] {
        for is_policy_lifted in [false, true] {
            let mut fixture = create_fixture("home_depot");
            fixture.set_day(move_day);
            match is_policy_lifted {
                true => fixture.apply_operation(json!({"update": {"set_collection": {"policy": "any_depot"}}})),
                false => fixture.update_household(json!({"home_depot": OTHER_DEPOT})),
            }
            fixture.set_day(free_day - 1);
            fixture.assert_rejected(OTHER_DEPOT, create_issue(CARD, 1), "awaits_acknowledgement");
            fixture.set_day(free_day);
            fixture.assert_applied(OTHER_DEPOT, create_issue(CARD, 100));
        }
    }
}

#[test]
fn a_handover_follows_the_persons_whom_another_depot_has_split_off() {
    // A ration per household is 50 kg, and counts in full for both.
    for (is_per_household, quantity, expected_remainder) in [(false, 60, 20), (true, 50, 0)] {
        let mut fixture = create_fixture("home_depot");
        fixture.apply_operation(json!({"update": {"set_registration": {"is_enabled": true}}}));
        let item = Item { is_limit_per_household: is_per_household, ..fixture.ledger.catalog().items[0].clone() };
        fixture.submit_operation(Operation::SetItem(item)).unwrap();
        let entry = fixture.accept_offline(0, create_issue(CARD, quantity));
        fixture.assert_applied(
            OTHER_DEPOT,
            json!({"kind": "split_household", "household": CARD, "new_card": 7, "size": 1}),
        );
        fixture.assert_rejected(OTHER_DEPOT, create_issue(7, 1), "awaits_acknowledgement");
        assert_eq!(list_markers(&fixture.commit_at_home(&entry)), []);
        assert_eq!([CARD, 7].map(|card| fixture.get_rice_allowance(card).remaining), [expected_remainder; 2]);
    }
}

#[test]
fn a_ration_per_household_that_those_who_left_have_collected_too_is_marked() {
    let mut fixture = create_fixture("any_depot");
    fixture.apply_operation(json!({"update": {"set_registration": {"is_enabled": true}}}));
    let item = Item { is_limit_per_household: true, ..fixture.ledger.catalog().items[0].clone() };
    fixture.submit_operation(Operation::SetItem(item)).unwrap();
    let entry = fixture.accept_offline(0, create_issue(CARD, 50));
    fixture
        .assert_applied(OTHER_DEPOT, json!({"kind": "split_household", "household": CARD, "new_card": 7, "size": 1}));
    fixture.assert_applied(OTHER_DEPOT, create_issue(7, 50));
    assert_eq!(list_markers(&fixture.commit_at_home(&entry)), [MovementKind::OverAllowance]);
}

#[test]
fn a_waiting_scan_cannot_spend_the_share_of_persons_who_have_come_back() {
    let mut fixture = create_fixture("home_depot");
    fixture.apply_operation(json!({"update": {"set_registration": {"is_enabled": true}}}));
    fixture.assert_applied(HOME_DEPOT, json!({"kind": "split_household", "household": CARD, "new_card": 7, "size": 1}));
    fixture.assert_applied(HOME_DEPOT, create_issue(CARD, 50));
    let entry = fixture.accept_offline(0, create_issue(7, 50));
    let change = fixture.ledger.iter_provisional_changes(None).next().unwrap().change;
    fixture.apply_operation(json!({"revoke_households": [change]}));
    fixture.assert_rejected(HOME_DEPOT, create_issue(CARD, 50), "awaits_acknowledgement");
    assert_eq!(list_markers(&fixture.commit_at_home(&entry)), [MovementKind::BlockedCard]);
    assert_eq!(fixture.get_rice_allowance(CARD).remaining, 0);
}

#[test]
fn persons_who_have_joined_and_left_since_bear_no_part_of_a_handover() {
    let mut fixture = create_fixture("home_depot");
    fixture.apply_operation(json!({"update": {"set_registration": {"is_enabled": true}}}));
    fixture.assert_applied(3, json!({"kind": "register", "household": 7, "size": 2}));
    let entry = fixture.accept_offline(0, create_issue(CARD, 100));
    fixture.update_household(json!({"home_depot": OTHER_DEPOT}));
    let merge = json!({"kind": "merge_household", "household": 7, "new_card": CARD, "size": 1});
    let sequence = fixture.assert_applied(OTHER_DEPOT, merge);
    fixture.assert_applied(OTHER_DEPOT, crate::fixture::create_reverse(sequence));
    fixture.commit_at_home(&entry);
    assert_eq!([CARD, 7].map(|card| fixture.get_rice_allowance(card).remaining), [0, 100]);
}

#[test]
fn an_overdraw_is_marked_and_counts_against_the_next_period_until_it_is_reversed() {
    let mut fixture = create_fixture("any_depot");
    let entry = fixture.accept_offline(0, create_issue(CARD, 100));
    fixture.assert_applied(OTHER_DEPOT, create_issue(CARD, 30));
    let execution = fixture.commit_at_home(&entry);
    assert_eq!(list_markers(&execution), [MovementKind::OverAllowance]);
    fixture.set_day(30);
    assert_eq!(fixture.get_rice_allowance(CARD).remaining, 70);
    fixture.assert_applied(HOME_DEPOT, crate::fixture::create_reverse(execution.sequences[0]));
    assert_eq!(fixture.get_rice_allowance(CARD).remaining, 100);
}

#[test]
fn a_suspension_a_recall_and_a_shortage_that_the_depot_has_not_seen_are_marked() {
    let mut fixture = create_fixture("home_depot");
    fixture.assert_applied(HOME_DEPOT, create_lot_receive("A", Some("2030-01-31")));
    let entry =
        fixture.accept_offline(0, json!({"kind": "issue", "item": "amoxicillin", "quantity": 10, "household": CARD}));
    fixture.assert_applied(HOME_DEPOT, json!({"kind": "write_off", "item": "amoxicillin", "quantity": 4, "lot": "A"}));
    fixture.update_household(json!({"size": 0}));
    fixture.apply_operation(json!({"recall_lot": {"item": "amoxicillin", "lot": "A"}}));
    let expected_markers = [MovementKind::Shortage, MovementKind::RecalledLot, MovementKind::BlockedCard];
    assert_eq!(list_markers(&fixture.commit_at_home(&entry)), expected_markers);
    assert_eq!(fixture.get_stock(HOME_DEPOT, "amoxicillin"), 0);
}

#[test]
fn a_tag_exempts_no_other_household_and_nothing_after_the_counter_is_disabled() {
    let mut fixture = create_fixture("home_depot");
    let entry = fixture.accept_offline(0, create_issue(CARD, 100));
    let block = Block {
        height: fixture.ledger.height() + 1,
        batches: vec![Batch { depot: OTHER_DEPOT, entries: vec![entry.clone()] }],
    };
    assert_eq!(fixture.commit_block(&block).outcomes, [Outcome::Rejected(Rejection::NotHomeHousehold(CARD.into()))]);
    fixture.apply_operation(json!({"update": {"set_offline_counter": {"is_enabled": false}}}));
    fixture.commit_at_home(&fixture.ledger.create_acknowledgement(HOME_DEPOT).unwrap());
    let later_entry = fixture.accept_offline(0, create_issue(CARD, 100));
    assert_eq!(fixture.commit_at_home(&later_entry).outcomes, [Outcome::Rejected(Rejection::OfflineCounterDisabled)]);
}

fn set_rice_limit(fixture: &mut Fixture, limit: u64) {
    let item = Item { household_limit: Some(limit), ..fixture.ledger.catalog().items[0].clone() };
    fixture.submit_operation(Operation::SetItem(item)).unwrap();
}

#[test]
fn a_limit_that_is_lowered_after_a_handover_makes_it_no_overdraw() {
    for change_day in [29, 30] {
        let mut fixture = create_fixture("home_depot");
        fixture.set_day(28);
        let entry = fixture.accept_offline(28, create_issue(CARD, 100));
        fixture.set_day(change_day);
        set_rice_limit(&mut fixture, 30);
        fixture.set_day(31);
        assert_eq!(list_markers(&fixture.commit_at_home(&entry)), []);
        assert_eq!(fixture.get_rice_allowance(CARD).remaining, 60);
    }
}

#[test]
fn a_greater_limit_or_size_covers_an_overdraw_only_within_its_period() {
    let changes: [fn(&mut Fixture); 2] =
        [|fixture| set_rice_limit(fixture, 100), |fixture| fixture.update_household(json!({"size": 4}))];
    for apply_change in changes {
        for (change_day, expected_markers, expected_remainder) in
            [(29, vec![], 200), (30, vec![MovementKind::OverAllowance], 100)]
        {
            let mut fixture = create_fixture("any_depot");
            fixture.set_day(28);
            let entry = fixture.accept_offline(28, create_issue(CARD, 100));
            fixture.assert_applied(OTHER_DEPOT, create_issue(CARD, 100));
            fixture.set_day(change_day);
            apply_change(&mut fixture);
            fixture.set_day(31);
            assert_eq!(list_markers(&fixture.commit_at_home(&entry)), expected_markers);
            assert_eq!(fixture.get_rice_allowance(CARD).remaining, expected_remainder);
        }
    }
}

#[test]
fn a_size_that_was_lowered_and_restored_hides_no_overdraw() {
    let mut fixture = create_fixture("any_depot");
    let entry = fixture.accept_offline(0, create_issue(CARD, 100));
    fixture.update_household(json!({"size": 1}));
    fixture.update_household(json!({"size": 2}));
    fixture.assert_applied(OTHER_DEPOT, create_issue(CARD, 50));
    assert_eq!(list_markers(&fixture.commit_at_home(&entry)), [MovementKind::OverAllowance]);
}

#[test]
fn a_handover_that_commits_after_its_periods_collections_have_expired_is_marked() {
    for (day_count, expected_marker) in [(43, MovementKind::OverAllowance), (44, MovementKind::UncheckedAllowance)] {
        let mut fixture = create_fixture("any_depot");
        let entry = fixture.accept_offline(0, create_issue(CARD, 100));
        fixture.assert_applied(OTHER_DEPOT, create_issue(CARD, 100));
        fixture.advance_days(day_count);
        fixture.assert_applied(OTHER_DEPOT, create_issue(CARD, 100));
        assert_eq!(list_markers(&fixture.commit_at_home(&entry)), [expected_marker]);
    }
}

#[test]
fn a_handover_is_charged_to_the_holder_whom_the_depot_knew_of_a_reassigned_card() {
    const NEW_CARD: u64 = 7;
    let mut fixture = create_fixture("home_depot");
    fixture.assert_applied(HOME_DEPOT, json!({"kind": "replace_card", "household": CARD, "new_card": NEW_CARD}));
    let entry = fixture.accept_offline(1, create_issue(NEW_CARD, 100));
    fixture.submit_operation(Operation::RestoreCard { card: CARD.into() }).unwrap();
    let registration = json!({"card": NEW_CARD, "size": 2, "home_depot": HOME_DEPOT});
    fixture.apply_operation(json!({"update": {"register_households": registration}}));
    fixture.set_day(2);
    assert_eq!(list_markers(&fixture.commit_at_home(&entry)), []);
    assert_eq!([CARD, NEW_CARD].map(|card| fixture.get_rice_allowance(card).remaining), [0, 100]);
}

#[test]
fn a_merge_that_was_reversed_without_the_depots_knowledge_moves_no_part_of_a_handover() {
    const OTHER_CARD: u64 = 7;
    for (is_per_household, ration) in [(false, 100), (true, 50)] {
        for [source, target] in [[CARD, OTHER_CARD], [OTHER_CARD, CARD]] {
            let mut fixture = create_fixture("home_depot");
            fixture.apply_operation(json!({"update": {"set_registration": {"is_enabled": true}}}));
            let registration = json!({"card": OTHER_CARD, "size": 2, "home_depot": OTHER_DEPOT});
            fixture.apply_operation(json!({"update": {"register_households": registration}}));
            let item = Item { is_limit_per_household: is_per_household, ..fixture.ledger.catalog().items[0].clone() };
            fixture.submit_operation(Operation::SetItem(item)).unwrap();
            let entry = fixture.accept_offline(0, create_issue(CARD, ration));
            // Only the target's home depot may merge.
            fixture.update_household(json!({"home_depot": OTHER_DEPOT}));
            let merge = json!({"kind": "merge_household", "household": source, "new_card": target, "size": 1});
            let sequence = fixture.assert_applied(OTHER_DEPOT, merge);
            fixture.assert_applied(OTHER_DEPOT, crate::fixture::create_reverse(sequence));
            assert_eq!(list_markers(&fixture.commit_at_home(&entry)), []);
            let remainders = [CARD, OTHER_CARD].map(|card| fixture.get_rice_allowance(card).remaining);
            assert_eq!(remainders, [0, ration], "is_per_household {is_per_household}, source {source}");
        }
    }
}

#[test]
fn the_last_collection_keeps_its_date_after_an_unseen_split() {
    let mut fixture = create_fixture("home_depot");
    fixture.apply_operation(json!({"update": {"set_registration": {"is_enabled": true}}}));
    let entry = fixture.accept_offline(0, create_issue(CARD, 100));
    fixture.set_day(1);
    fixture
        .assert_applied(OTHER_DEPOT, json!({"kind": "split_household", "household": CARD, "new_card": 7, "size": 1}));
    assert_eq!(list_markers(&fixture.commit_at_home(&entry)), []);
    let date = fixture.get_rice_allowance(CARD).last_collection.unwrap().date;
    assert_eq!(date, fixture.get_date(0));
}

#[test]
fn an_overdraw_follows_a_household_that_merges() {
    let mut fixture = create_fixture("any_depot");
    fixture.apply_operation(json!({"update": {"set_registration": {"is_enabled": true}}}));
    fixture.assert_applied(OTHER_DEPOT, json!({"kind": "register", "household": 7, "size": 1}));
    let entry = fixture.accept_offline(0, create_issue(CARD, 100));
    fixture.assert_applied(OTHER_DEPOT, create_issue(CARD, 30));
    assert_eq!(list_markers(&fixture.commit_at_home(&entry)), [MovementKind::OverAllowance]);
    fixture.assert_applied(OTHER_DEPOT, json!({"kind": "merge_household", "household": CARD, "new_card": 7}));
    fixture.set_day(30);
    assert_eq!(fixture.get_rice_allowance(7).remaining, 120);
}

#[test]
fn a_greater_size_delays_no_issue() {
    let mut fixture = create_fixture("home_depot");
    fixture.update_household(json!({"size": 3}));
    fixture.assert_applied(HOME_DEPOT, create_issue(CARD, 150));
}
