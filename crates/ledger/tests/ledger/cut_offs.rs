//! A count that is submitted after other entries. Each depot starts with 100,000 kg of rice on 1 March.

use serde_json::{Value, json};
use slotledger_ledger::{AfterSequence, Boot, Entry};

use crate::{
    fixture::{create_issue, create_reverse, create_transfer},
    valley::{Valley, create_count, create_late_issue, create_movement, create_open_count, merge_fields},
};

fn create_book_count(quantity: u64, book_quantity: u64) -> Value {
    merge_fields(create_count(quantity), json!({"book_quantity": book_quantity}))
}

fn create_live_movement(change: i64) -> Value {
    merge_fields(create_movement(change), json!({"occurred_on": "now"}))
}

/// Returns a valley in which each depot has one entry, as on real nodes.
fn create_started_valley() -> Valley {
    let mut valley = Valley::new();
    valley.fixture.commit_entries((0..7).map(|depot| (depot, Entry::Boot(Boot { boot_id: 1 }))));
    valley
}

/// Returns the cut-off of depot 0's present state, as a sheet gives it and as the ledger's figure.
fn list_cut_offs(valley: &Valley) -> [Value; 2] {
    [valley.open_sheet(0), json!({"book_quantity": valley.get_rice(0)})]
}

#[test]
fn movements_after_the_cut_off_are_kept() {
    let mut valley = create_started_valley();
    let [sheet, figure] = list_cut_offs(&valley).map(|cut_off| merge_fields(create_count(100_200), cut_off));
    valley.apply_request(0, create_movement(-150));
    valley.apply_request(0, create_live_movement(30));
    valley.fixture.advance_days(400);
    valley.apply_request(0, create_issue(1, 5));
    valley.queue_request(0, create_issue(2, 5));
    assert_eq!(valley.compute_stock(0, sheet), 100_070);
    assert_eq!(valley.list_answered_stocks(0, &figure, "counted_entries"), [100_200, 100_070]);
    assert_eq!(valley.list_answered_stocks(0, &create_count(100_200), "counted_entries"), [100_200, 100_195]);
}

#[test]
fn later_count_with_the_same_cut_off_holds() {
    for (first_quantity, second_quantity) in [(99_990, 99_990), (9_999, 99_990), (100_060, 99_000), (99_990, 100_000)] {
        for (cut_off, is_pending) in
            list_cut_offs(&create_started_valley()).into_iter().flat_map(|it| [(it.clone(), false), (it, true)])
        {
            let mut valley = create_started_valley();
            valley.queue_request(0, merge_fields(create_count(first_quantity), cut_off.clone()));
            (0..100).for_each(|card| valley.queue_request(0, create_issue(card, 7)));
            if !is_pending {
                valley.commit_queue(0);
            }
            let mut count = merge_fields(create_count(second_quantity), cut_off);
            if count.get("book_quantity").is_some() {
                count = valley.add_answer(0, count, "counted_entries", 1);
            }
            assert_eq!(valley.compute_stock(0, count), second_quantity - 700);
        }
    }
}

#[test]
fn count_that_a_newer_one_has_superseded_is_refused_at_any_age() {
    for age_days in [0, 8, 36, 400] {
        let mut valley = create_started_valley();
        let [early_sheet, early_figure] = list_cut_offs(&valley);
        valley.apply_request(0, create_movement(-50));
        let [late_sheet, late_figure] = list_cut_offs(&valley);
        let mut other_order = valley.clone();
        valley.apply_request(0, create_book_count(99_940, 99_950));
        valley.fixture.advance_days(age_days);
        valley.apply_request(0, create_movement(-10));
        let [sheet_count, figure_count] = [early_sheet, early_figure].map(|it| merge_fields(create_count(99_990), it));
        for count in [sheet_count, valley.add_answer(0, figure_count.clone(), "newer_count", 1)] {
            assert_eq!(valley.get_refusal(0, &count), "superseded_count");
        }
        other_order.apply_request(0, other_order.add_answer(0, figure_count, "counted_entries", 1));
        let count = merge_fields(create_count(99_940), late_sheet);
        assert_eq!([&valley, &other_order].map(|it| it.compute_stock(0, count.clone())), [99_930, 99_940]);
        let count = merge_fields(create_count(99_940), late_figure);
        assert_eq!(valley.list_answered_stocks(0, &count, "counted_entries"), [99_940, 99_930]);
        assert_eq!(other_order.compute_stock(0, count), 99_940);
    }
}

#[test]
fn figure_that_the_ledger_has_shown_twice_asks_at_any_age() {
    for age_days in [0, 8, 400] {
        let mut valley = create_started_valley();
        valley.apply_request(0, create_movement(-50));
        valley.apply_request(0, create_count(99_850));
        valley.apply_request(0, create_movement(150));
        valley.fixture.advance_days(age_days);
        let count = create_book_count(99_900, 100_000);
        assert_eq!(valley.list_answered_stocks(0, &count, "count_cut_off"), [99_900]);
        assert_eq!(valley.get_refusal(0, &valley.add_answer(0, count.clone(), "count_cut_off", 1)), "superseded_count");
        assert_eq!(valley.compute_stock(0, merge_fields(count, json!({"ignore_later_counts": true}))), 99_900);
    }
    let mut valley = create_started_valley();
    [20, -20, -7].into_iter().for_each(|change| _ = valley.apply_request(0, create_movement(change)));
    let count = create_book_count(100_015, 100_000);
    assert_eq!(valley.list_answered_stocks(0, &count, "count_cut_off"), [100_015, 100_008, 100_008]);
}

#[test]
fn figure_that_the_ledger_has_never_shown_asks() {
    let mut valley = create_started_valley();
    for _ in 0..100 {
        valley.apply_request(0, create_movement(-7));
    }
    assert_eq!(valley.list_answered_stocks(0, &create_book_count(99_920, 99_930), "counted_entries"), [99_920, 99_290]);
    for book_quantity in [99_931, 100] {
        assert_eq!(
            valley.list_answered_stocks(0, &create_book_count(99_290, book_quantity), "count_cut_off"),
            [99_290]
        );
    }
}

#[test]
fn count_on_a_date_asks_about_the_entries_of_that_date() {
    let mut valley = create_started_valley();
    valley.apply_request(0, create_issue(1, 1));
    valley.fixture.advance_days(2);
    let count = merge_fields(create_count(99_000), json!({"counted_on": "2027-03-02"}));
    valley.apply_request(0, create_issue(2, 2));
    valley.apply_request(0, create_late_issue(4, "2027-03-01"));
    assert_eq!(valley.compute_stock(0, count), 98_998);

    valley.apply_request(0, create_issue(3, 8));
    let count = merge_fields(create_count(99_000), json!({"counted_on": "2027-03-03"}));
    assert_eq!(valley.list_answered_stocks(0, &count, "counted_entries"), [99_000, 98_990]);
    let first_before = valley.add_answer(0, count.clone(), "counted_entries", 2);
    assert_eq!(valley.list_answered_stocks(0, &first_before, "counted_entries"), [99_000, 98_992]);
    let sequences = first_before["counted_sequences"].clone();
    assert_eq!(valley.compute_stock(0, merge_fields(count, json!({"counted_sequences": sequences}))), 98_992);
}

#[test]
fn count_on_a_date_is_ordered_against_the_last_count() {
    let mut valley = create_started_valley();
    valley.fixture.advance_days(1);
    valley.apply_request(0, create_count(99_900));
    valley.fixture.advance_days(1);
    let create_dated_count = |date: &str| merge_fields(create_count(99_000), json!({"counted_on": date}));
    assert_eq!(valley.get_refusal(0, &create_dated_count("2027-03-01")), "superseded_count");
    assert_eq!(valley.compute_stock(0, create_dated_count("2027-03-03")), 99_000);
    let count = create_dated_count("2027-03-02");
    assert_eq!(valley.list_answered_stocks(0, &count, "newer_count"), [99_000]);
    assert_eq!(valley.get_refusal(0, &valley.add_answer(0, count, "newer_count", 1)), "superseded_count");
}

#[test]
fn newer_count_does_not_ask_about_the_entries_before_the_last_one() {
    let mut valley = create_started_valley();
    valley.apply_request(0, create_movement(700));
    valley.apply_request(0, create_count(100_700));
    valley.apply_request(0, create_issue(1, 15));
    let count = merge_fields(create_count(100_690), json!({"counted_on": "2027-03-01"}));
    let count = valley.add_answer(0, count, "newer_count", 0);
    assert_eq!(valley.list_answered_stocks(0, &count, "counted_entries"), [100_690, 100_675]);
}

#[test]
fn late_document_between_a_cut_off_and_its_count_is_ordered_like_a_later_one() {
    let confirmation = json!({"kind": "confirm", "item": "rice", "quantity": 500, "counterparty": 1});
    for is_pending in [false, true] {
        for (request, change) in
            [(confirmation.clone(), 500), (create_movement(-20), -20), (create_late_issue(20, "2027-03-01"), -20)]
        {
            let mut valley = create_started_valley();
            valley.apply_request(1, create_transfer(500, 0));
            let cut_offs = list_cut_offs(&valley);
            valley.queue_request(0, request);
            if !is_pending {
                valley.commit_queue(0);
            }
            // The count may also have found a loss, or match.
            for (cut_off, quantity) in
                cut_offs.into_iter().flat_map(|it| [100_200, 100_000].map(|quantity| (it.clone(), quantity)))
            {
                let stocks = valley.list_answered_stocks(
                    0,
                    &merge_fields(create_open_count(quantity), cut_off),
                    "counted_entries",
                );
                assert_eq!(stocks, [quantity, quantity.strict_add_signed(change)]);
            }
        }
    }
}

#[test]
fn reversal_between_a_cut_off_and_its_count_asks_unless_its_target_follows_the_count() {
    let mut valley = create_started_valley();
    let mistake = valley.apply_request(0, create_movement(500));
    let count = merge_fields(create_count(100_000), valley.open_sheet(0));
    let issue = valley.apply_request(0, create_issue(1, 7));
    valley.apply_request(0, create_reverse(issue));
    assert_eq!(valley.compute_stock(0, count.clone()), 100_000);
    valley.apply_request(0, create_reverse(mistake));
    assert_eq!(valley.list_answered_stocks(0, &count, "counted_entries"), [100_000, 99_500]);
}

#[test]
fn reversal_after_a_count_asks_for_exactly_the_entries_that_it_has_seen() {
    let mut valley = create_started_valley();
    let sheet = valley.open_sheet(0);
    let [counted_sequence, later_sequence] = [-10, -20].map(|change| valley.apply_request(0, create_movement(change)));
    let statement = json!({"counted_sequences": [counted_sequence]});
    valley.apply_request(0, merge_fields(merge_fields(create_open_count(99_990), sheet), statement));
    assert_eq!(valley.compute_stock(0, create_reverse(later_sequence)), 99_990);
    assert_eq!(valley.list_answered_stocks(0, &create_reverse(counted_sequence), "counted_reversal"), [99_970, 99_980]);
}

#[test]
#[should_panic(expected = "known bug: a needless question after many ranges")]
fn reversal_after_a_count_of_many_ranges_asks_for_no_entry_that_it_has_not_seen() {
    let mut valley = create_started_valley();
    let sheet = valley.open_sheet(0);
    let sequences = Vec::from_iter((0..40).map(|_| valley.apply_request(0, create_movement(-1))));
    let statement = json!({"counted_sequences": Vec::from_iter(sequences.iter().step_by(2))});
    valley.apply_request(0, merge_fields(merge_fields(create_open_count(99_980), sheet), statement));
    let is_asked = |&sequence: &u64| valley.prepare_entry(0, &create_reverse(sequence)).is_err();
    assert!(!sequences.iter().skip(1).step_by(2).any(is_asked), "known bug: a needless question after many ranges");
}

#[test]
fn recount_omits_an_entry_whose_reversal_the_last_count_has_reflected() {
    let mut valley = create_started_valley();
    let sheet = valley.open_sheet(0);
    let sequence = valley.apply_request(0, create_movement(5000));
    let count = merge_fields(create_count(100_000), sheet);
    valley.apply_request(0, merge_fields(count.clone(), json!({"counted_sequences": [sequence]})));
    valley.apply_request(0, merge_fields(create_reverse(sequence), json!({"is_counted": true})));
    valley.apply_request(0, create_live_movement(5000));
    assert_eq!(valley.get_rice(0), 105_000);
    for statement in [json!({}), json!({"is_counted": false}), json!({"uncounted_sequences": [sequence]})] {
        assert_eq!(valley.compute_stock(0, merge_fields(count.clone(), &statement)), 105_000, "{statement}");
    }
}

#[test]
fn recount_includes_the_entries_that_were_stated_to_precede_the_last_count() {
    let mut valley = create_started_valley();
    let sheet = valley.open_sheet(0);
    let [sequence, _] = [5000, -20].map(|change| valley.apply_request(0, create_live_movement(change)));
    let create_sheet_count = |quantity| merge_fields(create_count(quantity), &sheet);
    valley.apply_request(0, merge_fields(create_sheet_count(150_000), json!({"counted_sequences": [sequence]})));
    valley.apply_request(0, create_sheet_count(105_001));
    assert_eq!(valley.compute_stock(0, create_sheet_count(105_000)), 104_980);
    let correction = merge_fields(create_sheet_count(100_000), json!({"uncounted_sequences": [sequence]}));
    assert_eq!(valley.compute_stock(0, correction), 104_980);
}

#[test]
fn receipt_that_is_pending_during_a_count_is_not_added_again() {
    let mut valley = create_started_valley();
    let committed_cut_offs = list_cut_offs(&valley);
    valley.queue_request(0, create_live_movement(650));
    for cut_off in committed_cut_offs {
        let count = merge_fields(create_count(100_650), cut_off);
        if count.get("after_sequence").is_some() {
            // The sheet was opened before the receipt was submitted.
            assert_eq!(valley.compute_stock(0, count), 101_300);
        } else {
            assert_eq!(valley.list_answered_stocks(0, &count, "counted_entries"), [100_650, 101_300]);
        }
    }
    let count = merge_fields(create_count(100_650), json!({"book_quantity": 7}));
    assert_eq!(valley.list_answered_stocks(0, &count, "count_cut_off"), [100_650, 101_300]);
    let count = merge_fields(create_count(100_650), valley.open_sheet(0));
    assert_eq!(valley.compute_stock(0, count.clone()), 100_650);
    // The node restarts, and its boot entry takes the receipt's number.
    valley.restart_node(0);
    valley.commit_queue(0);
    assert_eq!(valley.compute_stock(0, count), 100_650);
}

#[test]
fn count_covers_its_pending_entries_although_a_restart_changes_their_numbers() {
    let mut valley = create_started_valley();
    valley.queue_request(0, create_live_movement(650));
    let count = merge_fields(create_count(100_000), valley.open_sheet(0));
    valley.queue_request(0, create_issue(1, 5));
    valley.queue_request(0, count);
    valley.restart_node(0);
    let sequences = valley.commit_queue(0).sequences;
    assert_eq!(valley.list_answered_stocks(0, &create_reverse(sequences[0]), "counted_reversal"), [99_995, 99_345]);
    assert_eq!(valley.compute_stock(0, create_reverse(sequences[1])), 100_000);
}

#[test]
fn count_does_not_depend_on_the_predicted_outcome_of_pending_entries() {
    // Another depot serves the household first, so the pending issue is rejected.
    let create_valley = |is_receipt_pending: bool| {
        let mut valley = create_started_valley();
        if is_receipt_pending {
            valley.queue_request(0, create_live_movement(650));
        }
        let sheet = valley.open_sheet(0);
        valley.queue_request(0, create_issue(1, 5));
        valley.queue_request(0, merge_fields(create_count(99_000), sheet));
        valley.apply_request(1, create_issue(1, valley.fixture.get_rice_allowance(1).limit));
        valley
    };
    let mut valley = create_valley(false);
    assert_eq!((valley.commit_last_entry(0), valley.get_rice(0)), ("applied", 99_000));
    assert_eq!(create_valley(true).commit_last_entry(0), "answer_required");

    // The waybill is still pending at its sender.
    let mut valley = create_started_valley();
    let count = merge_fields(create_open_count(100_500), valley.open_sheet(0));
    valley.queue_request(0, json!({"kind": "confirm", "item": "rice", "quantity": 500, "counterparty": 1}));
    for (answer_index, expected_stock) in [(0, 100_500), (1, 101_000)] {
        let mut valley = valley.clone();
        valley.queue_request(0, valley.add_answer(0, count.clone(), "counted_entries", answer_index));
        valley.apply_request(1, create_transfer(500, 0));
        assert_eq!((valley.commit_last_entry(0), valley.get_rice(0)), ("applied", expected_stock));
    }
}

#[test]
fn node_without_its_history_takes_only_a_cut_off_that_it_can_follow() {
    let mut valley = create_started_valley();
    let old_sheet = valley.open_sheet(0);
    let mistake = valley.apply_request(0, create_movement(500));
    valley.apply_request(0, create_reverse(mistake));
    valley.apply_request(0, create_movement(500));
    valley.lose_history(0);
    let sheet = valley.open_sheet(0);
    for cut_off in [old_sheet, json!({"counted_on": "2027-03-01"})] {
        assert_eq!(valley.get_refusal(0, &merge_fields(create_count(100_000), cut_off)), "cut_off_unknown");
    }
    assert_eq!(valley.list_answered_stocks(0, &create_book_count(100_000, 100_500), "count_cut_off"), [100_000]);
    valley.apply_request(0, create_issue(1, 5));
    assert_eq!(valley.compute_stock(0, merge_fields(create_count(100_000), sheet)), 99_995);
    assert_eq!(valley.get_refusal(0, &merge_fields(create_count(1), json!({"after_sequence": 99}))), "unknown_entry");
}

#[test]
fn search_finds_a_recent_figure_behind_any_number_of_entries() {
    let mut valley = create_started_valley();
    let write_off = valley.fixture.resolve_request(create_movement(-1));
    for count_total in [55_000, 5_000] {
        valley.apply_request(0, create_count(valley.get_rice(0) - 10));
        (0..count_total).for_each(|_| valley.queue_entry(0, write_off.clone()));
        valley.commit_queue(0);
    }
    // The node never showed the figure, since one block has all of the last write-offs.
    assert_eq!(valley.list_answered_stocks(0, &create_book_count(40_000, 40_005), "counted_entries"), [40_000, 39_975]);
}

#[test]
fn book_quantity_asks_about_an_entry_that_was_pending_when_it_was_read() {
    let count = create_book_count(100_333, 100_000);
    for is_restarted in [false, true] {
        let mut valley = create_started_valley();
        valley.queue_request(0, create_live_movement(340));
        valley.queue_request(0, create_issue(1, 5));
        if is_restarted {
            valley.restart_node(0);
        }
        valley.commit_queue(0);
        let sequence = valley.apply_request(0, create_live_movement(-20));
        let count = merge_fields(count.clone(), json!({"uncounted_sequences": [sequence]}));
        assert_eq!(valley.list_answered_stocks(0, &count, "counted_entries"), [100_313, 100_648]);
    }
}

/// The node sees the same requests as when the receipt follows the count.
#[test]
fn book_quantity_from_another_node_asks_although_this_one_has_shown_it_earlier() {
    let mut valley = create_started_valley();
    let count = create_book_count(100_333, valley.get_rice(0));
    valley.queue_request(0, create_live_movement(340));
    assert_eq!(count["book_quantity"], valley.get_rice(0));
    valley.commit_queue(0);
    assert_eq!(valley.list_answered_stocks(0, &count, "counted_entries"), [100_333, 100_673]);
}

#[test]
fn book_quantity_from_a_lagging_node_asks_about_every_entry_that_it_lacked() {
    let mut valley = create_started_valley();
    valley.apply_request(0, create_live_movement(340));
    valley.fixture.advance_days(2);
    valley.apply_request(0, merge_fields(create_movement(-40), json!({"occurred_on": "2027-03-02"})));
    valley.apply_request(0, create_issue(1, 5));
    let count = create_book_count(100_290, 100_000);
    assert_eq!(valley.list_answered_stocks(0, &count, "counted_entries"), [100_290, 100_585]);
}

#[test]
fn sheet_asks_about_the_entries_that_take_the_numbers_of_its_lost_ones() {
    let mut valley = create_started_valley();
    (0..3).for_each(|_| valley.queue_request(0, create_live_movement(7)));
    let count = merge_fields(create_count(900), valley.open_sheet(0));
    valley.lose_queue(0);
    assert_eq!(valley.compute_stock(0, count.clone()), 900);
    for receipt_count in 1..5 {
        valley.queue_request(0, create_live_movement(7));
        for _ in ["pending", "committed"] {
            assert_eq!(valley.list_answered_stocks(0, &count, "counted_entries"), [900, 900 + 7 * receipt_count]);
            if valley.count_queued_entries(0) > 0 {
                valley.commit_queue(0);
            }
        }
    }
}

#[test]
fn only_the_sheet_that_was_opened_before_the_verdict_of_an_issue_asks() {
    let mut valley = create_started_valley();
    valley.queue_request(0, create_issue(1, 5));
    let early_count = merge_fields(create_count(900), valley.open_sheet(0));
    valley.restart_node(0);
    valley.commit_queue(0);
    assert_eq!(valley.compute_stock(0, merge_fields(create_count(900), valley.open_sheet(0))), 900);
    assert_eq!(valley.list_answered_stocks(0, &early_count, "counted_entries"), [900, 895]);
}

#[test]
fn after_sequence_is_read_as_people_type_it() {
    let position = AfterSequence::new(812, [1, 2, 0xAB7F_2A1C]).unwrap();
    assert_eq!(json!([position, AfterSequence::new(812, [])]), json!(["814-P3-7F2A1C", 811]));
    assert_eq!([" 814-p3-7f2a1c ", "811"].map(|text| text.parse()), [Ok(position), Ok(811.into())]);
    for text in ["", "-1", "814-P3", "814-P0-7F2A1C", "1-P3-7F2A1C", "814-P3-7F2A1", "814-3-7F2A1C"] {
        assert!(text.parse::<AfterSequence>().is_err(), "{text}");
    }
}

#[test]
fn awaited_issue_that_follows_the_count_is_reversed_like_any_later_entry() {
    // The issue is reversed before the sheet is opened, before the count is submitted, or after that.
    for (reversal_step, is_committed) in (0..3).flat_map(|step| [(step, false), (step, true)]) {
        let mut valley = create_started_valley();
        let reverse_at = |valley: &mut Valley, step| {
            if step == reversal_step {
                valley.queue_request(0, create_reverse(1));
            }
        };
        valley.queue_request(0, create_issue(1, 5));
        valley.queue_request(0, create_live_movement(30));
        reverse_at(&mut valley, 0);
        let count = merge_fields(create_count(900), valley.open_sheet(0));
        reverse_at(&mut valley, 1);
        if is_committed {
            valley.commit_queue(0);
        }
        valley.queue_request(0, merge_fields(count, json!({"counted_sequences": [], "uncounted_sequences": [1]})));
        reverse_at(&mut valley, 2);
        assert_eq!((valley.commit_last_entry(0), valley.get_rice(0)), ("applied", 900), "step {reversal_step}");
        assert_eq!(valley.list_answered_stocks(0, &create_reverse(2), "counted_reversal"), [900, 870]);
    }
}

#[test]
fn answer_covers_no_entry_that_is_booked_after_its_question() {
    for issue_count in [1, 2, 100] {
        for (answer_index, issued_quantity) in [(0, 0), (1, issue_count)] {
            let mut valley = create_started_valley();
            (0..issue_count).for_each(|card| valley.queue_request(0, create_issue(card, 1)));
            let count = merge_fields(create_count(900), json!({"counted_on": "2027-03-01"}));
            let count = valley.add_answer(0, count, "counted_entries", answer_index);
            valley.apply_request(0, create_issue(500, 7));
            let expected = [900 - issued_quantity, 893 - issued_quantity];
            assert_eq!(valley.list_answered_stocks(0, &count, "counted_entries"), expected);
        }
    }
}

#[test]
fn answer_about_a_pending_entry_holds_when_a_boot_entry_takes_its_number() {
    for is_committed in [false, true] {
        let mut valley = create_started_valley();
        let count = merge_fields(create_open_count(900), valley.open_sheet(0));
        [10, 200].into_iter().for_each(|change| valley.queue_request(0, create_movement(change)));
        let count = valley.add_answer(0, valley.add_answer(0, count, "counted_entries", 3), "counted_entries", 0);
        valley.restart_node(0);
        if is_committed {
            valley.commit_queue(0);
        }
        assert_eq!(valley.compute_stock(0, count), 910);
    }
}

#[test]
fn figure_that_includes_a_pending_entry_asks_for_its_cut_off() {
    let mut valley = create_started_valley();
    valley.queue_request(0, create_live_movement(50));
    let count = create_book_count(100_030, 100_050);
    assert_eq!(valley.list_answered_stocks(0, &count, "count_cut_off"), [100_030, 100_080]);
}

#[test]
fn figure_that_recurs_across_a_reversal_asks_under_a_wrong_date_too() {
    let mut valley = create_started_valley();
    let mistake = valley.apply_request(0, create_movement(500));
    valley.apply_request(0, create_reverse(mistake));
    valley.apply_request(0, create_movement(500));
    for day_index in [365, 0] {
        valley.fixture.set_day(day_index);
        valley.get_question(0, &create_book_count(100_000, 100_500), "count_cut_off");
    }
}

#[test]
fn count_asks_about_the_confirmation_that_has_replaced_a_reversed_surplus() {
    let mut valley = create_started_valley();
    valley.apply_request(1, create_transfer(500, 0));
    let surplus = valley.apply_request(0, create_open_count(100_500));
    let count = merge_fields(create_open_count(100_500), json!({"book_quantity": valley.get_rice(0)}));
    let write_off = valley.apply_request(0, create_live_movement(-7));
    let count = merge_fields(count, json!({"uncounted_sequences": [write_off]}));
    valley.apply_request(0, create_reverse(surplus));
    valley.apply_request(0, json!({"kind": "confirm", "item": "rice", "quantity": 500, "counterparty": 1}));
    assert_eq!(valley.list_answered_stocks(0, &count, "counted_entries"), [100_493, 100_993]);
}

#[test]
fn figure_that_was_read_while_a_count_was_pending_may_be_newer_than_that() {
    let mut valley = create_started_valley();
    valley.queue_request(0, create_live_movement(-7));
    valley.queue_request(0, create_count(99_000));
    let count = create_book_count(98_000, valley.get_rice(0));
    assert_eq!(valley.list_answered_stocks(0, &count, "newer_count"), [98_000]);
    valley.commit_queue(0);
    assert_eq!(valley.list_answered_stocks(0, &count, "newer_count"), [98_000]);
}
