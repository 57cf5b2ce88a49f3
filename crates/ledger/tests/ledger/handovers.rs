//! Single cases of goods that are booked after they have left. `handover_model` has the property.

use serde_json::{Value, json};
use slotledger_ledger::{Execution, MovementKind, OfflinePreview, Outcome, Rejection};

use crate::{
    fixture::{Fixture, create_issue, create_reverse},
    valley::{Valley, merge_fields},
};

const HOME_DEPOT: u16 = 0;
const OTHER_DEPOT: u16 = 1;

/// Card 1 has six persons and card 2 has two. A person's share is 50 kg of rice in 30 days, and 10 l of kerosene in 7.
fn create_valley() -> Valley {
    let mut fixture = Fixture::new();
    let households = [(1, 6), (2, 2)].map(|(card, size)| json!({"card": card, "size": size, "home_depot": HOME_DEPOT}));
    fixture.apply_operation(json!({"register_households": households}));
    fixture.apply_operation(json!({"update": {"set_registration": {"is_enabled": true}}}));
    fixture.into()
}

fn create_split(card: u64, new_card: u64, size: u8) -> Value {
    json!({"kind": "split_household", "household": card, "new_card": new_card, "size": size})
}

fn create_merge(card: u64, new_card: u64) -> Value {
    json!({"kind": "merge_household", "household": card, "new_card": new_card})
}

fn use_kerosene(request: Value) -> Value {
    merge_fields(request, json!({"item": "kerosene"}))
}

fn list_markers(execution: &Execution) -> Vec<MovementKind> {
    assert!(execution.outcomes.iter().all(Outcome::is_applied), "{:?}", execution.outcomes);
    execution.movements.iter().map(|movement| movement.kind).filter(|kind| kind.is_marker()).collect()
}

impl Valley {
    fn create_paper_issue(&self, card: u64, quantity: u64, day_index: u16) -> Value {
        let fields = json!({"kind": "late_issue", "issued_on": self.fixture.get_date(day_index)});
        merge_fields(create_issue(card, quantity), fields)
    }

    fn create_dated_issue(&self, card: u64, quantity: u64, day_index: u16) -> Value {
        merge_fields(create_issue(card, quantity), json!({"occurred_on": self.fixture.get_date(day_index)}))
    }

    fn list_remaining<const N: usize>(&self, item: &str, cards: [u64; N]) -> [u64; N] {
        cards.map(|card| {
            let allowances = self.fixture.ledger.get_household(card).allowances;
            allowances.into_iter().find(|allowance| allowance.item == item).unwrap().remaining
        })
    }

    fn update_card(&mut self, card: u64, fields: Value) {
        self.fixture
            .apply_operation(json!({"update": {"register_households": merge_fields(fields, json!({"card": card}))}}));
    }

    /// Queues a handover of the home depot's offline counter on `day_index`.
    fn queue_offline_issue(&mut self, day_index: u16, request: Value) {
        let request = serde_json::from_value(merge_fields(request, json!({"is_offline": true}))).unwrap();
        let mut preview = OfflinePreview::new(&self.fixture.ledger, HOME_DEPOT, self.fixture.get_date(day_index));
        self.queue_entry(HOME_DEPOT, preview.prepare_entry(&request, &[][..]).unwrap().unwrap());
    }

    fn enable_offline_counter(&mut self, policy: &str) {
        self.fixture.apply_operation(json!({"update": {"set_collection": {"policy": policy}}}));
        self.fixture.apply_operation(json!({"update": {"set_offline_counter": {"is_enabled": true}}}));
    }
}

#[test]
fn handover_on_the_day_of_a_split_asks_which_came_first() {
    for (answer_index, expected_remaining) in [(0, [70, 140]), (1, [10, 200])] {
        let mut valley = create_valley();
        valley.apply_request(HOME_DEPOT, create_split(1, 3, 4));
        valley.fixture.advance_days(1);
        for request in [valley.create_paper_issue(1, 90, 0), valley.create_dated_issue(1, 90, 0)] {
            let question = valley.get_question(HOME_DEPOT, &request, "household_change");
            let expected_labels =
                ["Before", "After"].map(|word| format!("{word} 4 persons moved from card 1 to card 3"));
            assert_eq!(Vec::from_iter(question.answers.into_iter().map(|answer| answer.label)), expected_labels);
            let mut valley = valley.clone();
            valley.apply_request(HOME_DEPOT, valley.add_answer(HOME_DEPOT, request, "household_change", answer_index));
            assert_eq!(valley.list_remaining("rice", [1, 3]), expected_remaining);
        }
        // Neither the new card nor another day leaves the order open.
        valley.apply_request(HOME_DEPOT, valley.create_paper_issue(3, 200, 0));
        valley.apply_request(HOME_DEPOT, valley.create_paper_issue(1, 40, 1));
        assert_eq!(valley.list_remaining("rice", [1, 3]), [60, 0]);
    }
}

#[test]
fn split_that_waits_in_an_outage_precedes_the_paper_of_later_days() {
    let mut valley = create_valley();
    valley.queue_request(HOME_DEPOT, create_split(1, 3, 4));
    valley.fixture.advance_days(3);
    valley.commit_queue(HOME_DEPOT);
    valley.get_question(OTHER_DEPOT, &valley.create_paper_issue(1, 100, 1), "household_change");
    valley.apply_request(HOME_DEPOT, valley.create_paper_issue(1, 100, 1));
    assert_eq!(valley.list_remaining("rice", [1, 3]), [0, 200]);
}

#[test]
fn paper_on_a_card_whose_merge_has_expired_charges_its_persons() {
    let mut valley = create_valley();
    valley.apply_request(HOME_DEPOT, create_merge(2, 1));
    let changes = Vec::from_iter(valley.fixture.ledger.iter_provisional_changes(None).map(|view| view.change));
    valley.fixture.apply_operation(json!({"confirm_households": changes}));
    valley.fixture.set_day(200);
    valley.fixture.advance_days(50);
    valley.apply_request(HOME_DEPOT, valley.create_paper_issue(2, 100, 250));
    assert_eq!(valley.list_remaining("rice", [1]), [300]);
}

#[test]
fn paper_on_the_card_of_an_undone_split_or_registration_is_booked() {
    let mut valley = create_valley();
    let requests = [create_split(1, 3, 4), json!({"kind": "register", "household": 4, "size": 2})];
    let sequences = requests.map(|request| valley.apply_request(HOME_DEPOT, request));
    valley.fixture.advance_days(1);
    sequences.into_iter().for_each(|sequence| _ = valley.apply_request(HOME_DEPOT, create_reverse(sequence)));
    valley.fixture.advance_days(1);
    valley.queue_request(HOME_DEPOT, valley.create_paper_issue(3, 200, 0));
    valley.queue_request(HOME_DEPOT, valley.create_paper_issue(4, 100, 0));
    assert_eq!(list_markers(&valley.commit_queue(HOME_DEPOT)), []);
    assert_eq!(valley.list_remaining("rice", [1]), [100]);
    valley.fixture.assert_rejected(HOME_DEPOT, valley.create_paper_issue(4, 100, 2), "unregistered_card");
}

#[test]
fn second_ration_on_paper_is_marked_and_deducted_whenever_it_is_booked() {
    for booking_day in [6, 7] {
        let mut valley = create_valley();
        valley.apply_request(HOME_DEPOT, use_kerosene(create_issue(1, 60)));
        valley.apply_request(HOME_DEPOT, create_split(1, 3, 4));
        valley.fixture.advance_days(booking_day);
        valley.queue_request(HOME_DEPOT, use_kerosene(valley.create_paper_issue(3, 40, 1)));
        assert_eq!(list_markers(&valley.commit_queue(HOME_DEPOT)), [MovementKind::OverAllowance]);
        valley.fixture.advance_days(7 - booking_day);
        assert_eq!(valley.list_remaining("kerosene", [1, 3]), [20, 0]);
    }
}

#[test]
fn excess_that_officers_then_allow_stays_in_its_period() {
    let raises = [
        json!({"update": {"register_households": {"card": 2, "size": 3}}}),
        json!({"set_ration": {"item": "rice", "household_limit": 75, "period_days": 30}}),
    ];
    for raise in raises {
        let mut valley = create_valley();
        valley.apply_request(HOME_DEPOT, valley.create_paper_issue(2, 140, 0));
        assert_eq!(valley.fixture.get_rice_allowance(2).used, 140);
        valley.fixture.apply_operation(raise);
        assert_eq!(valley.list_remaining("rice", [2]), [10]);
        valley.fixture.advance_days(30);
        assert_eq!(valley.list_remaining("rice", [2]), [150]);
    }
}

/// Asserts that the `cards` have `expected_remaining` kg of rice, now and in the next period, whether `paper` is booked before
/// or after `change`.
fn assert_booking_order_is_irrelevant<const N: usize>(
    valley: &Valley,
    paper: Value,
    change: impl Fn(&mut Valley),
    cards: [u64; N],
    expected_remaining: [[u64; N]; 2],
) {
    for is_paper_first in [false, true] {
        let mut valley = valley.clone();
        for is_paper in [is_paper_first, !is_paper_first] {
            if is_paper { _ = valley.apply_request(HOME_DEPOT, paper.clone()) } else { change(&mut valley) }
        }
        let remaining = valley.list_remaining("rice", cards);
        valley.fixture.advance_days(30);
        assert_eq!([remaining, valley.list_remaining("rice", cards)], expected_remaining, "{is_paper_first}");
    }
}

#[test]
fn paper_of_an_unregistered_card_counts_for_the_persons_who_then_get_it() {
    let registration = json!({"kind": "register", "household": 3, "size": 4});
    let cases = [(&registration, 0, 0), (&create_split(1, 3, 4), 0, 0), (&registration, 30, 200)];
    for (request, day_count, expected_remaining) in cases {
        let mut valley = create_valley();
        valley.fixture.apply_operation(json!({"set_register_required": false}));
        valley.fixture.advance_days(day_count);
        let paper = valley.create_paper_issue(3, 200, day_count.saturating_sub(1));
        let open_card = |valley: &mut Valley| _ = valley.apply_request(HOME_DEPOT, request.clone());
        assert_booking_order_is_irrelevant(&valley, paper.clone(), open_card, [3], [[expected_remaining], [200]]);
        open_card(&mut valley);
        valley.queue_request(HOME_DEPOT, paper);
        assert_eq!(list_markers(&valley.commit_queue(HOME_DEPOT)), []);
    }
}

#[test]
fn higher_limit_after_a_split_releases_an_excess_from_before_it() {
    let mut valley = create_valley();
    valley.fixture.advance_days(1);
    let raise_limit = |valley: &mut Valley| {
        valley.apply_request(HOME_DEPOT, create_split(1, 3, 4));
        valley
            .fixture
            .apply_operation(json!({"set_ration": {"item": "rice", "household_limit": 100, "period_days": 30}}));
    };
    let paper = valley.create_paper_issue(1, 600, 0);
    assert_booking_order_is_irrelevant(&valley, paper, raise_limit, [1, 3], [[0, 0], [200, 400]]);
}

#[test]
fn restored_allowance_releases_the_excess_of_persons_who_have_left() {
    let mut valley = create_valley();
    valley.apply_request(HOME_DEPOT, create_issue(1, 300));
    valley.apply_request(HOME_DEPOT, create_split(1, 3, 4));
    let restore_allowance =
        |valley: &mut Valley| valley.fixture.apply_operation(json!({"restore_allowance": {"card": 1, "item": "rice"}}));
    let paper = valley.create_paper_issue(3, 200, 0);
    assert_booking_order_is_irrelevant(&valley, paper, restore_allowance, [1, 3], [[100, 0], [100, 200]]);
}

#[test]
fn refund_of_an_excess_releases_the_one_that_it_caused_in_the_next_period() {
    for is_reversal in [true, false] {
        let mut valley = create_valley();
        valley.apply_request(HOME_DEPOT, create_issue(2, 100));
        let sequence = valley.apply_request(OTHER_DEPOT, valley.create_paper_issue(2, 100, 0));
        valley.fixture.advance_days(30);
        let undoing = json!({"undo_depots": {"depots": [OTHER_DEPOT], "since": valley.fixture.get_date(0)}});
        let refund_duplicate = |valley: &mut Valley| match is_reversal {
            true => _ = valley.apply_request(OTHER_DEPOT, create_reverse(sequence)),
            false => valley.fixture.apply_operation(undoing.clone()),
        };
        let paper = valley.create_paper_issue(2, 100, 30);
        assert_booking_order_is_irrelevant(&valley, paper, refund_duplicate, [2], [[0], [100]]);
    }
}

#[test]
fn excess_counts_once_after_a_change_of_the_period() {
    let mut valley = create_valley();
    valley.fixture.advance_days(31);
    let change_period = |valley: &mut Valley| {
        valley
            .fixture
            .apply_operation(json!({"set_ration": {"item": "rice", "household_limit": 100, "period_days": 31}}));
    };
    assert_booking_order_is_irrelevant(
        &valley,
        valley.create_paper_issue(2, 150, 31),
        change_period,
        [2],
        [[50], [50]],
    );
}

#[test]
fn scheduled_size_or_limit_governs_the_paper_of_its_first_date() {
    let changes = [
        json!({"update": {"register_households": {"card": 2, "size": 1}}}),
        json!({"set_ration": {"item": "rice", "household_limit": 25, "period_days": 30}}),
    ];
    for change in changes {
        let mut valley = create_valley();
        valley.fixture.schedule_operation(30, change);
        valley.fixture.advance_days(30);
        valley.apply_request(OTHER_DEPOT, create_issue(2, 50));
        for (quantity, day_index, expected_markers) in [(100, 29, vec![]), (50, 30, vec![MovementKind::OverAllowance])]
        {
            valley.queue_request(HOME_DEPOT, valley.create_paper_issue(2, quantity, day_index));
            assert_eq!(list_markers(&valley.commit_queue(HOME_DEPOT)), expected_markers);
        }
        valley.fixture.advance_days(30);
        assert_eq!(valley.list_remaining("rice", [2]), [0]);
    }
}

#[test]
fn corrected_date_leaves_no_trace_in_how_paper_is_judged() {
    let mut valley = create_valley();
    let sequence = valley.apply_request(HOME_DEPOT, json!({"kind": "register", "household": 3, "size": 1}));
    valley.apply_request(HOME_DEPOT, create_reverse(sequence));
    let changes = [
        json!({"update": {"register_households": {"card": 2, "size": 4}}}),
        json!({"set_ration": {"item": "rice", "household_limit": 100, "period_days": 30}}),
        json!({"set_register_required": false}),
    ];
    changes.into_iter().for_each(|change| valley.fixture.schedule_operation(60, change));
    valley.fixture.advance_days(1);
    valley.fixture.set_day(200);
    valley.apply_request(OTHER_DEPOT, json!({"kind": "receive", "item": "rice", "quantity": 1}));
    valley.fixture.set_day(1);
    valley.queue_request(HOME_DEPOT, valley.create_paper_issue(2, 101, 0));
    assert_eq!(list_markers(&valley.commit_queue(HOME_DEPOT)), [MovementKind::OverAllowance]);
    valley.apply_request(HOME_DEPOT, valley.create_paper_issue(3, 50, 0));
    valley.fixture.assert_rejected(HOME_DEPOT, valley.create_paper_issue(4, 50, 0), "unregistered_card");
}

#[test]
fn later_changes_by_officers_neither_reject_nor_mark_a_handover() {
    let changes = [
        json!({"update": {"register_households": {"card": 2, "home_depot": OTHER_DEPOT}}}),
        json!({"update": {"register_households": {"card": 2, "size": 1}}}),
        json!({"update": {"register_households": {"card": 2, "size": 0}}}),
        json!({"set_ration": {"item": "rice", "household_limit": 20, "period_days": 30}}),
    ];
    for change in changes {
        let mut valley = create_valley();
        valley.enable_offline_counter("home_depot");
        valley.fixture.apply_operation(json!({"update": {"set_late_issues": {"is_home_depot_only": true}}}));
        valley.fixture.advance_days(1);
        valley.apply_request(HOME_DEPOT, json!({"kind": "replace_card", "household": 2, "new_card": 5}));
        valley.fixture.apply_operation(change);
        for request in [valley.create_paper_issue(2, 100, 0), valley.create_dated_issue(2, 100, 0)] {
            let mut valley = valley.clone();
            valley.queue_request(HOME_DEPOT, request);
            assert_eq!(list_markers(&valley.commit_queue(HOME_DEPOT)), []);
        }
        valley.fixture.assert_rejected(2, valley.create_paper_issue(2, 100, 0), "late_issue_away_from_home");
        valley.fixture.assert_rejected(2, valley.create_dated_issue(2, 10, 0), "away_from_home");
        valley.fixture.assert_rejected(HOME_DEPOT, valley.create_dated_issue(2, 10, 1), "replaced_card");
    }
}

#[test]
fn accepted_paper_outlasts_its_age_limit_and_its_policy() {
    let mut valley = create_valley();
    valley.fixture.apply_operation(json!({"update": {"set_late_issues": {"max_age_days": 3}}}));
    valley.queue_request(HOME_DEPOT, valley.create_paper_issue(2, 100, 0));
    valley.fixture.advance_days(4);
    valley.queue_request(OTHER_DEPOT, valley.create_paper_issue(1, 100, 0));
    assert_eq!(valley.commit_last_entry(OTHER_DEPOT), "late_issue_date");
    valley.fixture.apply_operation(json!({"set_late_issues": null}));
    valley.queue_request(OTHER_DEPOT, valley.create_paper_issue(1, 100, 4));
    assert_eq!(valley.commit_last_entry(OTHER_DEPOT), "late_issues_disabled");
    assert_eq!((valley.commit_last_entry(HOME_DEPOT), valley.list_remaining("rice", [2])), ("applied", [0]));
}

#[test]
fn dated_issue_exceeds_an_allowance_only_by_what_happens_after_its_acceptance() {
    let mut valley = create_valley();
    valley.queue_request(HOME_DEPOT, valley.create_dated_issue(2, 100, 0));
    valley.fixture.advance_days(1);
    valley.apply_request(OTHER_DEPOT, create_issue(2, 100));
    valley.queue_request(OTHER_DEPOT, valley.create_dated_issue(2, 1, 0));
    assert_eq!(valley.commit_last_entry(OTHER_DEPOT), "household_limit");
    valley.fixture.advance_days(29);
    let mut strict_valley = valley.clone();
    assert_eq!(list_markers(&valley.commit_queue(HOME_DEPOT)), [MovementKind::OverAllowance]);
    assert_eq!(valley.list_remaining("rice", [2]), [0]);

    // A node's statement is worth no more than a late issue.
    strict_valley.fixture.apply_operation(json!({"set_late_issues": null}));
    strict_valley.fixture.advance_days(15);
    assert_eq!(strict_valley.commit_last_entry(HOME_DEPOT), "earlier_period");
}

#[test]
fn late_device_books_its_handover_after_the_move_is_acknowledged() {
    let mut valley = create_valley();
    valley.enable_offline_counter("home_depot");
    valley.queue_offline_issue(0, create_issue(2, 100));
    valley.update_card(2, json!({"home_depot": OTHER_DEPOT}));
    valley.fixture.apply_operation(json!({"update": {"set_offline_counter": {"is_enabled": false}}}));
    let acknowledgement = valley.fixture.ledger.create_acknowledgement(HOME_DEPOT).unwrap();
    valley.fixture.commit_entries([(HOME_DEPOT, acknowledgement.decode())]);
    assert_eq!(list_markers(&valley.commit_queue(HOME_DEPOT)), []);
    valley.fixture.assert_rejected(OTHER_DEPOT, create_issue(2, 1), "household_limit");
}

#[test]
fn collections_wait_for_a_home_depot_that_is_silent_for_months() {
    let mut valley = create_valley();
    valley.enable_offline_counter("any_depot");
    valley.queue_offline_issue(0, create_issue(2, 100));
    valley.apply_request(OTHER_DEPOT, create_issue(2, 100));
    for day_index in 1..=200 {
        valley.fixture.report_date(1..7, &valley.fixture.get_date(day_index).to_string());
    }
    valley.apply_request(OTHER_DEPOT, create_issue(2, 30));
    // The depot's date report overtakes its queue.
    valley.fixture.advance_days(1);
    valley.apply_request(OTHER_DEPOT, create_issue(2, 10));
    assert_eq!(list_markers(&valley.commit_queue(HOME_DEPOT)), [MovementKind::OverAllowance]);
    valley.fixture.advance_days(9);
    assert_eq!(valley.list_remaining("rice", [2]), [60]);
}

/// Advances the date over `day_indexes` without any entry of the home depot.
fn advance_days_without_home(valley: &mut Valley, day_indexes: std::ops::RangeInclusive<u16>) {
    day_indexes.for_each(|index| valley.fixture.report_date(1..7, &valley.fixture.get_date(index).to_string()));
}

/// After `prepare`, card 2 collects twice on `day_index`, once offline. That entry commits 200 days later, after `interfere`.
fn assert_late_excess_deducted(day_index: u16, prepare: impl FnOnce(&mut Valley), interfere: impl FnOnce(&mut Valley)) {
    let mut valley = create_valley();
    valley.enable_offline_counter("any_depot");
    prepare(&mut valley);
    valley.queue_offline_issue(day_index, create_issue(2, 100));
    valley.apply_request(OTHER_DEPOT, create_issue(2, 100));
    advance_days_without_home(&mut valley, day_index + 1..=day_index + 200);
    valley.apply_request(OTHER_DEPOT, create_issue(2, 10));
    interfere(&mut valley);
    assert_eq!(list_markers(&valley.commit_queue(HOME_DEPOT)), [MovementKind::OverAllowance]);
}

#[test]
fn handover_of_a_depot_that_had_no_entry_for_months_before_its_outage_is_checked() {
    assert_late_excess_deducted(70, |valley| advance_days_without_home(valley, 1..=70), |_| ());
}

#[test]
fn handover_that_is_booked_months_after_a_change_of_the_limit_is_checked() {
    let operation = json!({"update": {"set_ration": {"item": "rice", "household_limit": 60}}});
    assert_late_excess_deducted(0, |_| (), |valley| valley.fixture.apply_operation(operation));
}

#[test]
fn late_handover_to_a_household_that_was_split_in_an_earlier_period_is_checked() {
    let prepare = |valley: &mut Valley| {
        valley.update_card(2, json!({"size": 3}));
        valley.apply_request(HOME_DEPOT, create_split(2, 3, 1));
        let changes = [json!({"id": 0, "household": 3, "size": 1, "source": 2})];
        valley.fixture.apply_operation(json!({"confirm_households": changes}));
        (0..40).for_each(|_| valley.fixture.advance_days(1));
    };
    assert_late_excess_deducted(40, prepare, |_| ());
}

#[test]
fn offline_counter_serves_a_household_whose_scheduled_size_is_smaller() {
    let mut valley = create_valley();
    valley.enable_offline_counter("home_depot");
    valley.fixture.schedule_operation(1, json!({"update": {"register_households": {"card": 1, "size": 3}}}));
    valley.queue_offline_issue(1, create_issue(1, 150));
    valley.fixture.advance_days(1);
    assert_eq!(list_markers(&valley.commit_queue(HOME_DEPOT)), []);
}

#[test]
fn offline_counter_refuses_to_confirm_a_waybill_that_its_node_lacks() {
    let mut valley = create_valley();
    valley.enable_offline_counter("home_depot");
    let request = json!({"kind": "confirm", "item": "rice", "quantity": 500, "counterparty": 1, "is_offline": true});
    let prepare_confirm = |valley: &Valley| {
        let mut preview = OfflinePreview::new(&valley.fixture.ledger, HOME_DEPOT, valley.fixture.get_date(0));
        preview.prepare_entry(&serde_json::from_value(request.clone()).unwrap(), &[][..]).unwrap()
    };
    assert!(prepare_confirm(&valley).unwrap_err().to_string().contains("when the radio returns"));
    valley.apply_request(OTHER_DEPOT, crate::fixture::create_transfer(500, HOME_DEPOT));
    valley.queue_entry(HOME_DEPOT, prepare_confirm(&valley).unwrap());
    assert_eq!(valley.commit_last_entry(HOME_DEPOT), "applied");
}

#[test]
fn receiving_household_of_a_held_merge_collects_its_own_shares() {
    let mut valley = create_valley();
    valley.enable_offline_counter("home_depot");
    valley.update_card(1, json!({"home_depot": OTHER_DEPOT}));
    let acknowledgement = valley.fixture.ledger.create_acknowledgement(HOME_DEPOT).unwrap();
    valley.fixture.commit_entries([(HOME_DEPOT, acknowledgement.decode())]);
    valley.queue_offline_issue(0, create_issue(2, 100));
    valley.apply_request(OTHER_DEPOT, create_merge(2, 1));
    valley.fixture.assert_rejected(OTHER_DEPOT, create_issue(1, 301), "awaits_acknowledgement");
    valley.apply_request(OTHER_DEPOT, create_issue(1, 300));
    assert_eq!(list_markers(&valley.commit_queue(HOME_DEPOT)), []);
    assert_eq!(valley.list_remaining("rice", [1]), [0]);
}

#[test]
fn second_ration_under_a_wrong_date_is_deducted_after_a_split() {
    let mut valley = create_valley();
    valley.apply_request(HOME_DEPOT, use_kerosene(create_issue(1, 60)));
    valley.apply_request(HOME_DEPOT, create_split(1, 3, 4));
    valley.fixture.set_day(7);
    valley.apply_request(HOME_DEPOT, use_kerosene(create_issue(3, 40)));
    valley.fixture.set_day(1);
    valley.fixture.advance_days(1);
    valley.apply_request(HOME_DEPOT, create_split(3, 4, 1));
    valley.fixture.advance_days(5);
    assert_eq!(valley.list_remaining("kerosene", [1, 3, 4]), [20, 0, 0]);
    valley.fixture.apply_operation(json!({"restore_allowance": {"card": 3, "item": "kerosene"}}));
    assert_eq!(valley.list_remaining("kerosene", [1, 3, 4]), [20, 30, 10]);
}

#[test]
fn ration_per_household_leaves_the_card_of_an_undone_split() {
    let mut valley = create_valley();
    let mut item = valley.fixture.ledger.catalog().items[3].clone();
    item.is_limit_per_household = true;
    valley.fixture.submit_operation(slotledger_ledger::Operation::SetItem(item)).unwrap();
    let sequences = [create_split(1, 3, 3), create_split(3, 4, 1)].map(|it| valley.apply_request(HOME_DEPOT, it));
    valley.apply_request(HOME_DEPOT, use_kerosene(create_issue(4, 10)));
    sequences.into_iter().rev().for_each(|sequence| _ = valley.apply_request(HOME_DEPOT, create_reverse(sequence)));
    for card in [3, 4] {
        valley.apply_request(HOME_DEPOT, json!({"kind": "register", "household": card, "size": 1}));
    }
    assert_eq!(valley.list_remaining("kerosene", [1, 3, 4]), [0, 10, 10]);
}

#[test]
fn undoing_a_merge_leaves_an_earlier_excess_with_those_who_stay() {
    for is_paper in [true, false] {
        let mut valley = create_valley();
        if is_paper {
            valley.apply_request(HOME_DEPOT, valley.create_paper_issue(1, 400, 0));
        } else {
            valley.apply_request(HOME_DEPOT, create_issue(1, 300));
            valley.update_card(1, json!({"size": 4}));
        }
        let sequence = valley.apply_request(HOME_DEPOT, create_merge(2, 1));
        valley.apply_request(HOME_DEPOT, create_reverse(sequence));
        assert_eq!(valley.list_remaining("rice", [1, 2]), [0, 100]);
    }
}

#[test]
fn confirmed_registration_makes_the_register_required_from_its_date() {
    let mut valley = Valley::new();
    valley.fixture.apply_operation(json!({"update": {"set_registration": {"is_enabled": true}}}));
    valley.apply_request(HOME_DEPOT, json!({"kind": "register", "household": 1234, "size": 4}));
    valley.fixture.advance_days(1);
    let changes = Vec::from_iter(valley.fixture.ledger.iter_provisional_changes(None).map(|view| view.change));
    valley.fixture.apply_operation(json!({"confirm_households": changes}));
    valley.fixture.assert_rejected(HOME_DEPOT, create_issue(1243, 50), "unregistered_card");
    valley.fixture.assert_rejected(HOME_DEPOT, valley.create_paper_issue(1243, 50, 1), "unregistered_card");
    valley.apply_request(HOME_DEPOT, valley.create_paper_issue(1243, 50, 0));
}

#[test]
fn facts_of_rule_version_5_are_short_and_rejected_before_it() {
    let valley = create_valley();
    let requests = [valley.create_paper_issue(2, 100, 0), valley.create_dated_issue(2, 100, 0), create_split(1, 3, 4)];
    for request in requests {
        let entry = valley.prepare_entry(HOME_DEPOT, &request).unwrap();
        assert_eq!(entry.as_bytes().len(), valley.fixture.resolve_request(request).as_bytes().len() + 4);
        assert_eq!(slotledger_ledger::EncodedEntry::from_bytes(entry.as_bytes()), Ok(entry.clone()));
        let outcome = Fixture::with_rule_version(4).ledger.predict_outcome(HOME_DEPOT, &entry);
        assert_eq!(outcome, Outcome::Rejected(Rejection::NewerRulesRequired));
    }
}

#[test]
fn persons_bring_along_the_collections_from_before_their_move() {
    let mut valley = create_valley();
    valley.apply_request(HOME_DEPOT, create_issue(1, 60));
    valley.apply_request(HOME_DEPOT, create_split(1, 3, 3));
    valley.apply_request(HOME_DEPOT, use_kerosene(create_issue(1, 10)));
    let sequence = valley.apply_request(HOME_DEPOT, create_merge(3, 2));
    let list_brought = |valley: &Valley, card: u64| {
        let collections = valley.fixture.ledger.list_brought_collections(card.into());
        Vec::from_iter(collections.into_iter().map(|(card, item, _)| (card.to_number().unwrap(), item)))
    };
    assert_eq!([1, 2].map(|card| list_brought(&valley, card)), [vec![], vec![(1, 0)]]);
    valley.apply_request(HOME_DEPOT, create_reverse(sequence));
    assert_eq!([2, 3].map(|card| list_brought(&valley, card)), [vec![], vec![(1, 0)]]);
}

#[test]
fn offline_issue_without_lots_is_booked_in_a_shortage() {
    let mut valley = create_valley();
    valley.enable_offline_counter("home_depot");
    valley.apply_request(HOME_DEPOT, crate::fixture::create_lot_receive("A", Some("2030-01-31")));
    let fields = json!({"item": "amoxicillin", "occurred_on": valley.fixture.get_date(0), "offline_tag": "1-0"});
    valley.queue_entry(HOME_DEPOT, valley.fixture.resolve_request(merge_fields(create_issue(2, 14), fields)));
    assert_eq!(list_markers(&valley.commit_queue(HOME_DEPOT)), [MovementKind::Shortage]);
}

#[test]
#[should_panic(expected = "known bug: a moved household waits for its silent former home")]
fn moved_household_collects_while_its_former_home_is_silent() {
    let mut valley = create_valley();
    valley.enable_offline_counter("home_depot");
    valley.update_card(2, json!({"home_depot": OTHER_DEPOT}));
    valley.queue_request(OTHER_DEPOT, create_issue(2, 100));
    let code = valley.commit_last_entry(OTHER_DEPOT);
    assert_eq!(code, "applied", "known bug: a moved household waits for its silent former home");
}

#[test]
fn paper_is_rejected_on_a_card_that_only_a_wrong_date_has_registered() {
    let mut valley = create_valley();
    let households = [json!({"card": 3, "size": 2, "home_depot": HOME_DEPOT})];
    valley.fixture.schedule_operation(60, json!({"register_households": households}));
    valley.fixture.advance_days(1);
    valley.fixture.set_day(200);
    valley.fixture.set_day(1);
    valley.queue_request(HOME_DEPOT, valley.create_paper_issue(3, 50, 0));
    assert_eq!(valley.commit_last_entry(HOME_DEPOT), "unregistered_card");
}

#[test]
fn depot_that_keeps_committing_cannot_backdate_the_acceptance_of_a_late_issue() {
    for (is_absent, expected_outcome) in [(false, "late_issue_date"), (true, "applied")] {
        let mut valley = create_valley();
        // A hostile depot can write any date of acceptance, which equals sending an old entry late.
        valley.queue_request(HOME_DEPOT, valley.create_paper_issue(1, 10, 0));
        valley.fixture.advance_days(1);
        match is_absent {
            true => advance_days_without_home(&mut valley, 2..=90),
            false => valley.fixture.advance_days(89),
        }
        assert_eq!(valley.commit_last_entry(HOME_DEPOT), expected_outcome);
    }
}

#[test]
#[should_panic(expected = "known bug: a handover is not checked after a change of the period")]
fn handover_that_is_booked_months_after_a_change_of_the_period_is_checked() {
    let mut valley = create_valley();
    valley.enable_offline_counter("any_depot");
    valley.queue_offline_issue(0, create_issue(2, 100));
    valley.apply_request(OTHER_DEPOT, create_issue(2, 100));
    advance_days_without_home(&mut valley, 1..=200);
    valley.fixture.apply_operation(json!({"update": {"set_ration": {"item": "rice", "period_days": 15}}}));
    let markers = list_markers(&valley.commit_queue(HOME_DEPOT));
    assert!(
        !markers.contains(&MovementKind::UncheckedAllowance),
        "known bug: a handover is not checked after a change of the period"
    );
}

#[test]
fn handover_within_its_former_period_is_not_deducted_after_the_period_has_doubled() {
    let mut valley = create_valley();
    valley.enable_offline_counter("any_depot");
    (0..29).for_each(|_| valley.fixture.advance_days(1));
    valley.queue_offline_issue(30, create_issue(2, 100));
    valley.apply_request(OTHER_DEPOT, create_issue(2, 100));
    advance_days_without_home(&mut valley, 30..=240);
    let update = json!({"item": "rice", "household_limit": 100, "period_days": 60});
    valley.fixture.apply_operation(json!({"update": {"set_ration": update}}));
    valley.commit_queue(HOME_DEPOT);
    assert_eq!(valley.fixture.get_rice_allowance(2).remaining, 200);
}
