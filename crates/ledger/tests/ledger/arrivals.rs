//! Goods that a count has seen before their receipt or confirmation is booked.

use serde_json::{Value, json};
use slotledger_ledger::{CountConflict, DepotWeight, Operation};

use crate::{
    counts::find_conflict,
    depot::Depot,
    fixture::{Fixture, create_lot_receive, create_reverse, create_transfer, seal_link_key},
};

fn create_count(quantity: u64) -> Value {
    json!({"kind": "count", "item": "rice", "quantity": quantity})
}

/// Returns the two forms of a confirmation of 500 kg, which depot 1 has sent on waybill 0.
fn list_arrivals() -> [Value; 2] {
    [
        json!({"kind": "confirm", "item": "rice", "quantity": 500, "counterparty": 1}),
        json!({"kind": "confirm", "lines": [{"item": "rice", "quantity": 500}], "counterparty": 1, "waybill": 0}),
    ]
}

fn create_fixture() -> Fixture {
    let mut fixture = Fixture::new();
    fixture.assert_applied(1, create_transfer(500, 0));
    fixture
}

#[test]
fn arrival_conflicts_with_a_surplus_that_may_be_its_goods() {
    for mut arrival in list_arrivals() {
        for (quantity, expected) in [
            (100_500, Some(0)),
            (100_480, Some(0)),
            (101_000, Some(0)),
            (150_000, Some(0)),
            (100_002, None),
            (99_500, None),
        ] {
            let (mut fixture, count) = (create_fixture(), create_count(quantity));
            arrival["after_sequence"] = Value::Null;
            assert_eq!(find_conflict(&fixture, std::slice::from_ref(&count), arrival.clone()), expected, "{arrival}");
            fixture.assert_applied(0, count);
            assert_eq!(find_conflict(&fixture, &[], arrival.clone()), expected, "{arrival}");
            arrival["after_sequence"] = 0.into();
            assert_eq!(find_conflict(&fixture, &[], arrival.clone()), None, "{arrival}");
        }
    }
}

#[test]
fn arrival_conflicts_with_an_evicted_surplus_of_any_age_since_its_waybill() {
    let mut fixture = create_fixture();
    (0..12).for_each(|_| _ = fixture.assert_applied(0, create_count(100_500)));
    fixture.advance_days(8);
    assert_eq!(list_arrivals().map(|arrival| find_conflict(&fixture, &[], arrival)), [Some(0); 2]);
}

#[test]
fn opening_count_reversed_count_and_old_count_before_the_transfer_block_no_arrival() {
    let mut fixture = Fixture::new();
    fixture.assert_applied(0, json!({"kind": "count", "item": "rice", "quantity": 100_500, "reason_code": "opening"}));
    let mistake = fixture.assert_applied(0, create_count(101_000));
    fixture.assert_applied(0, json!({"kind": "reverse", "target_sequence": mistake}));
    let ledger = fixture.ledger.clone();
    fixture.assert_applied(1, create_transfer(500, 0));
    assert_eq!(list_arrivals().map(|arrival| find_conflict(&fixture, &[], arrival)), [None; 2]);
    fixture.ledger = ledger;
    fixture.assert_applied(0, create_count(101_000));
    let ledger = fixture.ledger.clone();
    for (day_index, expected) in [(1, Some(3)), (2, None)] {
        fixture.ledger = ledger.clone();
        fixture.set_day(day_index);
        fixture.assert_applied(1, create_transfer(500, 0));
        assert_eq!(list_arrivals().map(|arrival| find_conflict(&fixture, &[], arrival)), [expected; 2]);
    }
}

#[test]
fn confirmation_is_compared_by_lot() {
    let mut fixture = Fixture::new();
    let count =
        |lot| json!({"kind": "count", "item": "amoxicillin", "quantity": 10, "lot": lot, "expires_on": "2029-01-01"});
    for lot in ["A", "B"] {
        fixture.assert_applied(1, create_lot_receive(lot, Some("2029-01-01")));
    }
    fixture.assert_applied(1, json!({"kind": "transfer", "item": "amoxicillin", "quantity": 20, "counterparty": 0}));
    let confirmation = json!({"kind": "confirm", "item": "amoxicillin", "quantity": 20, "counterparty": 1});
    assert_eq!(["A", "C"].map(|lot| find_conflict(&fixture, &[count(lot)], confirmation.clone())), [Some(0), None]);
}

#[test]
fn confirmation_of_one_waybill_or_of_a_part_conflicts_with_the_surplus_of_all() {
    for (count_total, quantity) in [(1, 500), (1, 100), (50, 500)] {
        let (mut fixture, [mut confirmation, _]) = (create_fixture(), list_arrivals());
        (0..2).for_each(|_| _ = fixture.assert_applied(1, create_transfer(500, 0)));
        (0..count_total).for_each(|_| _ = fixture.assert_applied(0, create_count(101_500)));
        confirmation["quantity"] = quantity.into();
        assert_eq!(find_conflict(&fixture, &[], confirmation), Some(0), "{quantity} behind {count_total} counts");
    }
}

#[test]
fn large_surplus_blocks_no_confirmation_of_a_later_waybill() {
    for has_earlier_waybill in [false, true] {
        let (mut fixture, [confirmation, _]) = (Fixture::new(), list_arrivals());
        if has_earlier_waybill {
            fixture.assert_applied(2, create_transfer(500, 0));
        }
        fixture.assert_applied(0, create_count(150_000));
        fixture.advance_days(has_earlier_waybill.into());
        fixture.assert_applied(1, create_transfer(500, 0));
        assert_eq!(find_conflict(&fixture, &[], confirmation), None);
    }
}

#[test]
fn opening_count_during_transit_blocks_no_confirmation() {
    let mut fixture = create_fixture();
    fixture.assert_applied(0, json!({"kind": "count", "item": "rice", "quantity": 150_000, "reason_code": "opening"}));
    assert_eq!(list_arrivals().map(|arrival| find_conflict(&fixture, &[], arrival)), [None; 2]);
}

fn create_opening_count(quantity: u64) -> Value {
    json!({"kind": "count", "item": "rice", "quantity": quantity, "reason_code": "opening"})
}

#[test]
fn confirmation_conflicts_with_an_opening_count_of_about_the_goods_in_transit() {
    for (quantity, expected) in [(100_500, Some(0)), (101_500, Some(0)), (100_200, None), (104_000, None)] {
        let (mut fixture, count) = (create_fixture(), create_opening_count(quantity));
        fixture.assert_applied(2, create_transfer(1000, 0));
        let pending_counts = std::slice::from_ref(&count);
        assert_eq!(list_arrivals().map(|arrival| find_conflict(&fixture, pending_counts, arrival)), [expected; 2]);
        fixture.assert_applied(0, count);
        assert_eq!(list_arrivals().map(|arrival| find_conflict(&fixture, &[], arrival)), [expected; 2], "{quantity}");
    }
}

#[test]
fn return_conflicts_with_an_opening_count_of_about_the_goods_in_transit() {
    let check_return = |fixture: &Fixture, depot| {
        let request = json!({"kind": "return", "waybill": 0, "counterparty": (depot == 0).then_some(1)});
        fixture
            .ledger
            .check_later_counts::<CountConflict>(depot, &[], &fixture.resolve_request(request), None, |_| Ok(()))
    };
    for (quantity, has_conflict) in [(100_500, true), (100_200, false), (104_000, false)] {
        let mut fixture = create_fixture();
        fixture.assert_applied(0, create_opening_count(quantity));
        assert_eq!([0, 1].map(|depot| check_return(&fixture, depot).is_err()), [has_conflict; 2], "{quantity}");
        let ledger = fixture.ledger.clone();
        fixture.assert_applied(0, create_count(100_000));
        assert_eq!(check_return(&fixture, 1), Ok(()), "{quantity} and a recount");
        fixture.ledger = ledger;
        fixture.assert_applied(0, create_reverse(0));
        assert_eq!([0, 1].map(|depot| check_return(&fixture, depot)), [Ok(()); 2]);
    }
    let mut fixture = Fixture::new();
    fixture.assert_applied(0, create_opening_count(100_500));
    fixture.assert_applied(1, create_transfer(500, 0));
    assert_eq!([0, 1].map(|depot| check_return(&fixture, depot)), [Ok(()); 2]);
}

fn has_conflict_behind_opening_count(quantity: u64, later_count_total: usize) -> bool {
    let (mut fixture, [confirmation, _]) = (create_fixture(), list_arrivals());
    fixture.assert_applied(0, create_opening_count(quantity));
    (0..later_count_total).for_each(|_| _ = fixture.assert_applied(0, create_count(quantity)));
    find_conflict(&fixture, &[], confirmation).is_some()
}

#[test]
#[should_panic(expected = "known bug: a confirmation repeats a large opening count")]
fn confirmation_conflicts_with_a_large_opening_count_that_has_seen_its_goods() {
    assert!(has_conflict_behind_opening_count(104_500, 0), "known bug: a confirmation repeats a large opening count");
}

#[test]
#[should_panic(expected = "known bug: a confirmation repeats an evicted opening count")]
fn confirmation_conflicts_with_an_evicted_opening_count_that_has_seen_its_goods() {
    assert!(has_conflict_behind_opening_count(100_500, 7));
    assert!(
        has_conflict_behind_opening_count(100_500, 8),
        "known bug: a confirmation repeats an evicted opening count"
    );
}

#[test]
#[should_panic(expected = "known bug: a partial shortage releases a return")]
fn return_conflicts_with_an_opening_count_of_which_a_later_shortage_leaves_a_part() {
    let mut fixture = create_fixture();
    fixture.assert_applied(0, create_opening_count(100_500));
    fixture.assert_applied(0, create_count(100_200));
    let entry = fixture.resolve_request(json!({"kind": "return", "waybill": 0}));
    let result = fixture.ledger.check_later_counts::<CountConflict>(1, &[], &entry, None, |_| Ok(()));
    assert!(result.is_err(), "known bug: a partial shortage releases a return");
}

#[test]
#[should_panic(expected = "known bug: a reversal repeats an opening count")]
fn reversal_of_a_transfer_conflicts_with_an_opening_count_that_has_seen_its_goods() {
    let mut fixture = create_fixture();
    fixture.assert_applied(0, create_opening_count(100_500));
    let execution = fixture.submit_request(1, create_reverse(0));
    assert!(!execution.outcomes[0].is_applied(), "known bug: a reversal repeats an opening count");
}

#[test]
#[should_panic(expected = "known bug: an opening count repeats a return")]
fn opening_count_that_has_seen_the_goods_of_an_earlier_return_is_rejected() {
    let mut fixture = create_fixture();
    fixture.assert_applied(1, json!({"kind": "return", "waybill": 0}));
    let execution = fixture.submit_request(0, create_opening_count(100_500));
    assert!(!execution.outcomes[0].is_applied(), "known bug: an opening count repeats a return");
}

#[test]
fn waybill_follows_only_the_corrections_of_the_date_after_it() {
    for is_sent_under_wrong_date in [true, false] {
        let mut fixture = Fixture::new();
        fixture.set_day(365);
        if is_sent_under_wrong_date {
            fixture.assert_applied(1, create_transfer(500, 0));
        }
        fixture.set_day(0);
        let count = fixture.assert_applied(0, create_count(100_500));
        fixture.advance_days(5);
        if is_sent_under_wrong_date {
            [370, 5].into_iter().for_each(|day_index| fixture.set_day(day_index));
        } else {
            fixture.assert_applied(1, create_transfer(500, 0));
        }
        let [confirmation, _] = list_arrivals();
        assert_eq!(find_conflict(&fixture, &[], confirmation), is_sent_under_wrong_date.then_some(count));
    }
}

#[test]
fn lines_of_one_item_are_compared_as_their_sum() {
    let (mut fixture, lines) = (Fixture::new(), vec![json!({"item": "rice", "quantity": 200}); 3]);
    fixture.assert_applied(0, create_count(100_600));
    fixture.assert_applied(1, json!({"kind": "transfer", "lines": lines, "counterparty": 0}));
    let confirmation = json!({"kind": "confirm", "lines": lines, "counterparty": 1, "waybill": 0});
    assert_eq!(find_conflict(&fixture, &[], confirmation), Some(0));
}

#[test]
fn confirmation_is_checked_while_its_waybill_is_pending_at_the_sender() {
    for (quantity, expected) in [(100_500, Some(0)), (100_002, None)] {
        let conflicts =
            list_arrivals().map(|arrival| find_conflict(&Fixture::new(), &[create_count(quantity)], arrival));
        assert_eq!(conflicts, [expected; 2]);
    }
}

#[test]
fn count_conflicts_with_a_pending_confirmation_whose_waybill_is_pending_at_the_sender() {
    for arrival in list_arrivals() {
        let depot = Depot::new();
        let conflict = Err(CountConflict::BackdatedEntry { sequence: 0, date: depot.fixture.ledger.date() });
        for (quantity, expected) in [(100_500, conflict), (100_002, Ok(())), (99_500, Ok(()))] {
            let count = json!({"kind": "count", "item": "rice", "quantity": quantity, "book_quantity": 100_000});
            assert_eq!(depot.check_request(std::slice::from_ref(&arrival), &count, 0), expected);
        }
    }
}

#[test]
fn confirmation_conflicts_with_a_surplus_of_rule_version_1_that_may_follow_its_waybill() {
    // The days from the count and the next issue to the waybill, and whether that is booked before the upgrade.
    for (quantity, day_count, is_released, expected) in
        [(100_500, 0, true, true), (99_500, 0, true, false), (100_500, 1, true, false), (100_500, 0, false, false)]
    {
        let (mut fixture, [mut confirmation, _]) = (Fixture::with_released_rules(), list_arrivals());
        let count = fixture.assert_applied(0, create_count(quantity));
        fixture
            .assert_applied(0, json!({"kind": "issue", "item": "diesel", "quantity": 1, "recipient": "generator-1"}));
        fixture.advance_days(day_count);
        if !is_released {
            fixture.announce_latest_rules();
        }
        confirmation["waybill"] = fixture.assert_applied(1, create_transfer(500, 0)).into();
        for _ in 0..2 {
            assert_eq!(find_conflict(&fixture, &[], confirmation.clone()), expected.then_some(count));
            fixture.announce_latest_rules();
        }
    }
}

#[test]
fn confirmation_conflicts_with_a_surplus_that_rule_version_2_has_evicted() {
    let mut fixture = Fixture::with_rule_version(2);
    fixture.assert_applied(1, create_transfer(500, 0));
    (0..9).for_each(|index| _ = fixture.assert_applied(0, create_count(100_500 - index)));
    fixture.announce_latest_rules();
    assert_eq!(list_arrivals().map(|arrival| find_conflict(&fixture, &[], arrival)), [Some(1); 2]);
}

#[test]
fn book_quantity_that_recurs_across_an_arrival_conflicts_only_if_that_may_be_its_surplus() {
    let mut depot = Depot::from(create_fixture());
    let sequence = depot.apply_request(json!({"kind": "confirm", "item": "rice", "quantity": 20, "counterparty": 1}));
    depot.apply_request(create_transfer(20, 1));
    let conflict = Err(CountConflict::AmbiguousBookQuantity { sequence, date: depot.fixture.ledger.date() });
    for (quantity, after_sequence, expected) in
        [(100_015, None, conflict), (100_015, Some(sequence), Ok(())), (100_010, None, Ok(())), (99_985, None, Ok(()))]
    {
        let mut count = create_count(quantity);
        (count["book_quantity"], count["after_sequence"]) = (100_000.into(), after_sequence.into());
        for lost_count in 0..=depot.history.len() {
            assert_eq!(depot.check_request(&[], &count, lost_count), expected, "{count}, {lost_count} entries lost");
        }
    }
}

#[test]
fn count_conflicts_with_an_arrival_since_its_book_quantity_that_may_be_its_surplus() {
    for arrival in list_arrivals() {
        let mut depot = Depot::from(create_fixture());
        let (sequence, date) = (depot.apply_request(arrival), depot.fixture.ledger.date());
        let conflict = Err(CountConflict::BackdatedEntry { sequence, date });
        for (quantity, expected) in [(100_500, conflict), (101_500, conflict), (100_002, Ok(()))] {
            let count = json!({"kind": "count", "item": "rice", "quantity": quantity, "book_quantity": 100_000});
            assert_eq!(depot.check_request(&[], &count, 0), expected);
        }
    }
}

#[test]
fn matching_count_conflicts_with_the_confirmation_that_has_replaced_a_reversed_surplus() {
    let (mut depot, [confirmation, _]) = (Depot::from(create_fixture()), list_arrivals());
    let surplus = depot.apply_request(create_count(100_500));
    depot.apply_request(json!({"kind": "write_off", "item": "rice", "quantity": 7}));
    depot.apply_request(json!({"kind": "reverse", "target_sequence": surplus}));
    let (sequence, date) = (depot.apply_request(confirmation), depot.fixture.ledger.date());
    let count = json!({"kind": "count", "item": "rice", "quantity": 100_500, "book_quantity": 100_500});
    assert_eq!(depot.check_request(&[], &count, 0), Err(CountConflict::BackdatedEntry { sequence, date }));
}

#[test]
fn return_by_the_receiver_conflicts_with_a_count_that_has_seen_its_goods_in_either_order() {
    let mut request = json!({"kind": "return", "waybill": 0, "counterparty": 1});
    for (quantity, has_conflict) in [(100_500, true), (100_002, false), (99_500, false)] {
        let mut depot = Depot::from(create_fixture());
        depot.apply_request(request.clone());
        let count = json!({"kind": "count", "item": "rice", "quantity": quantity, "book_quantity": 100_000});
        assert_eq!(depot.check_request(&[], &count, 0).is_err(), has_conflict, "{quantity}");
        let mut depot = Depot::from(create_fixture());
        depot.apply_request(count);
        assert_eq!(depot.commit_request(request.clone()).err(), has_conflict.then_some("corrected_by_count"));
    }
    let mut fixture = create_fixture();
    fixture.assert_applied(0, create_count(100_500));
    request["ignore_later_counts"] = true.into();
    fixture.assert_applied(0, request);
}

#[test]
fn stock_move_conflicts_with_a_count_that_has_seen_its_goods_in_either_order() {
    let move_stock = |fixture: &mut Fixture| fixture.submit_operation(Operation::MoveStock { from: 6, to: 0 });
    for (quantity, has_conflict) in [(199_000, true), (100_002, false), (50_000, false)] {
        let count = json!({"kind": "count", "item": "rice", "quantity": quantity, "book_quantity": 100_000});
        let mut depot = Depot::new();
        depot.fixture.suspend_depots(&[6]).unwrap();
        let ledger = depot.fixture.ledger.clone();
        move_stock(&mut depot.fixture).unwrap();
        assert_eq!(depot.check_request(&[], &count, 0).is_err(), has_conflict, "{quantity}");
        // A count that was pending during the move has passed that check.
        assert_eq!(depot.commit_request(count.clone()).err(), has_conflict.then_some("stock_moved"));
        depot.fixture.ledger = ledger;
        let sequence = depot.apply_request(count);
        assert_eq!(move_stock(&mut depot.fixture).is_err(), has_conflict, "{quantity}");
        if has_conflict {
            depot.fixture.report_day(7);
            assert!(move_stock(&mut depot.fixture).is_err());
            depot.apply_request(json!({"kind": "reverse", "target_sequence": sequence}));
            assert_eq!(move_stock(&mut depot.fixture), Ok(()));
        }
    }
}

#[test]
fn count_before_the_suspension_blocks_a_stock_move_for_7_days_unless_it_is_an_opening_count() {
    for (reason_code, day_index, has_conflict) in [("found", 7, true), ("found", 8, false), ("opening", 0, false)] {
        let (mut fixture, mut count) = (Fixture::new(), create_count(200_000));
        count["reason_code"] = reason_code.into();
        fixture.assert_applied(0, count);
        fixture.suspend_depots(&[6]).unwrap();
        fixture.report_day(day_index);
        let result = fixture.submit_operation(Operation::MoveStock { from: 6, to: 0 });
        assert_eq!(result.is_err(), has_conflict, "{reason_code}, day {day_index}");
    }
}

#[test]
fn opening_count_during_another_depots_suspension_blocks_no_stock_move_after_7_days() {
    let mut fixture = Fixture::new();
    fixture.suspend_depots(&[5]).unwrap();
    fixture.assert_applied(0, json!({"kind": "count", "item": "rice", "quantity": 175_000, "reason_code": "opening"}));
    fixture.report_day(8);
    fixture.suspend_depots(&[6]).unwrap();
    fixture.apply_operation(json!({"move_stock": {"from": 6, "to": 0}}));
}

#[test]
#[should_panic(expected = "known bug: a stock move repeats a count after 7 days")]
fn stock_move_conflicts_with_a_count_that_has_seen_its_goods_8_days_earlier() {
    let mut fixture = Fixture::new();
    fixture.suspend_depots(&[6]).unwrap();
    fixture.assert_applied(0, create_count(200_000));
    fixture.report_day(8);
    let result = fixture.submit_operation(Operation::MoveStock { from: 6, to: 0 });
    assert!(result.is_err(), "known bug: a stock move repeats a count after 7 days");
}

#[test]
fn count_between_two_stock_moves_blocks_no_reversal_of_a_later_entry() {
    let move_stock = |fixture: &mut Fixture| {
        fixture.suspend_depots(&[6]).unwrap();
        fixture.apply_operation(json!({"move_stock": {"from": 6, "to": 0}}));
        fixture.resume_depots(&[DepotWeight { depot: 6, weight: 1 }]).unwrap();
    };
    let mut fixture = Fixture::new();
    move_stock(&mut fixture);
    fixture.assert_applied(0, create_count(199_997));
    fixture.assert_applied(6, json!({"kind": "receive", "item": "rice", "quantity": 900}));
    let sequence = fixture.assert_applied(6, json!({"kind": "write_off", "item": "rice", "quantity": 100}));
    move_stock(&mut fixture);
    fixture.assert_applied(6, create_reverse(sequence));
}

/// Returns depot 0's rice after it has counted a surplus of 5 kg, and officers have moved depot 6's last 5 kg to it.
fn move_remnant_behind_count() -> u64 {
    let mut fixture = Fixture::new();
    fixture.assert_applied(6, json!({"kind": "write_off", "item": "rice", "quantity": 99_995}));
    fixture.suspend_depots(&[6]).unwrap();
    fixture.assert_applied(0, create_count(100_005));
    _ = fixture.submit_operation(Operation::MoveStock { from: 6, to: 0 });
    fixture.get_stock(0, "rice")
}

#[test]
fn count_from_a_book_quantity_after_a_stock_move_applies_despite_entries_during_it() {
    for (moved_quantity, change, surplus) in [(5, 50, 4), (5000, 1, 2000), (5000, 4000, 20_000)] {
        let mut fixture = Fixture::new();
        fixture.assert_applied(6, json!({"kind": "write_off", "item": "rice", "quantity": 100_000 - moved_quantity}));
        fixture.suspend_depots(&[6]).unwrap();
        fixture.apply_operation(json!({"move_stock": {"from": 6, "to": 0}}));
        let mut count = create_count(100_000 + moved_quantity + surplus);
        count["book_quantity"] = fixture.get_stock(0, "rice").into();
        fixture.assert_applied(0, create_transfer(change, 1));
        fixture.assert_applied(0, count);
    }
}

#[test]
fn count_that_was_pending_during_a_stock_move_is_rejected_whatever_entries_surround_the_move() {
    // What the depot sends away after it has read book_quantity: before the move, and pending during it.
    for quantities in [[1, 1], [1, 4000], [1, 4999], [4999, 1], [2500, 2500]] {
        let mut fixture = Fixture::new();
        fixture.assert_applied(6, json!({"kind": "write_off", "item": "rice", "quantity": 95_000}));
        fixture.suspend_depots(&[6]).unwrap();
        fixture.assert_applied(0, create_transfer(quantities[0], 1));
        fixture.apply_operation(json!({"move_stock": {"from": 6, "to": 0}}));
        fixture.assert_applied(0, create_transfer(quantities[1], 1));
        let mut count = json!({"kind": "count", "item": "rice", "quantity": 105_000, "book_quantity": 100_000});
        fixture.assert_rejected(0, count.clone(), "stock_moved");

        let stock = fixture.get_stock(0, "rice");
        (count["quantity"], count["book_quantity"]) = ((stock + 4000).into(), stock.into());
        count["ignore_later_counts"] = true.into();
        fixture.assert_applied(0, create_transfer(1, 1));
        fixture.assert_applied(0, count);
        assert_eq!(fixture.get_stock(0, "rice"), stock + 3999);
    }
}

#[test]
fn stock_move_conflicts_with_an_opening_count_and_with_a_count_of_several_depots_goods() {
    let move_stock = |fixture: &mut Fixture, from| fixture.submit_operation(Operation::MoveStock { from, to: 0 });
    for (depots, quantity, reason_code, has_conflict) in [
        (&[6][..], 200_000, "opening", true),
        (&[6], 400_000, "opening", false),
        (&[6], 130_000, "opening", false),
        (&[4, 5, 6], 400_000, "found", true),
        (&[4, 5, 6], 800_000, "found", false),
    ] {
        let mut count = create_count(quantity);
        (count["book_quantity"], count["reason_code"]) = (100_000.into(), reason_code.into());
        let mut fixture = Fixture::new();
        fixture.suspend_depots(depots).unwrap();
        let ledger = fixture.ledger.clone();
        fixture.assert_applied(0, count.clone());
        for &depot in depots {
            assert_eq!(move_stock(&mut fixture, depot).is_err(), has_conflict, "{count}");
        }
        // The count is pending during the first moves.
        fixture.ledger = ledger;
        for &depot in depots {
            move_stock(&mut fixture, depot).unwrap();
            let ledger = fixture.ledger.clone();
            assert_eq!(fixture.submit_request(0, count.clone()).outcomes[0].is_applied(), !has_conflict, "{count}");
            fixture.ledger = ledger;
        }
    }
}

#[test]
fn pending_count_that_agrees_with_a_stock_move_passes_no_later_one_that_repeats_it() {
    let mut fixture = Fixture::new();
    fixture.suspend_depots(&[6]).unwrap();
    fixture.apply_operation(json!({"move_stock": {"from": 6, "to": 0}}));
    fixture.assert_applied(0, create_count(200_000));
    let mut count = json!({"kind": "count", "item": "rice", "quantity": 200_000, "book_quantity": 100_000});
    fixture.assert_rejected(0, count.clone(), "stock_moved");
    fixture.report_day(8);
    (count["quantity"], count["book_quantity"]) = (300_000.into(), 200_000.into());
    fixture.assert_applied(0, count);
}

#[test]
fn entry_about_moved_stock_conflicts_with_a_count_difference_at_its_destination() {
    for (quantity, has_conflict) in [(200_000, true), (199_900, true), (199_950, false)] {
        let mut fixture = Fixture::new();
        let write_off = json!({"kind": "write_off", "item": "rice", "quantity": 50});
        let old_sequence = fixture.assert_applied(0, write_off.clone());
        fixture.suspend_depots(&[0]).unwrap();
        let depots = vec![DepotWeight { depot: 0, weight: 1 }];
        let rotation = seal_link_key(&fixture.ledger.committee().resume_depots(&depots).unwrap());
        for operation in [Operation::MoveStock { from: 0, to: 1 }, Operation::ResumeDepots { depots, rotation }] {
            let requests = fixture.sign_proposal(fixture.create_proposal(operation), &[0, 1]).to_requests().unwrap();
            fixture.commit_requests(2, &requests);
        }
        fixture.assert_applied(1, create_count(quantity));
        fixture.advance_days(1);
        fixture.assert_applied(0, json!({"kind": "receive", "item": "rice", "quantity": 500}));
        for (issued_on, expected) in [("2027-03-01", has_conflict), ("2027-03-02", false)] {
            let late_issue =
                json!({"kind": "late_issue", "item": "rice", "quantity": 50, "household": 1, "issued_on": issued_on});
            let depot = Depot::from(Fixture { genesis: fixture.genesis.clone(), ledger: fixture.ledger.clone() });
            assert_eq!(depot.check_request(&[], &late_issue, 0).is_err(), expected, "{issued_on}");
        }
        let new_sequence = fixture.assert_applied(0, write_off);
        fixture.assert_applied(0, create_reverse(new_sequence));
        let mut reversal = create_reverse(old_sequence);
        if has_conflict {
            fixture.assert_rejected(0, reversal.clone(), "counted_at_destination");
            reversal["ignore_later_counts"] = true.into();
        }
        fixture.assert_applied(0, reversal);
    }
}

#[test]
fn ordinary_surplus_blocks_no_stock_move() {
    assert_eq!(move_remnant_behind_count(), 100_010);
}

#[test]
#[should_panic(expected = "known bug: a small stock move repeats a count")]
fn small_stock_move_does_not_repeat_a_count_that_has_seen_its_goods() {
    assert_eq!(move_remnant_behind_count(), 100_005, "known bug: a small stock move repeats a count");
}

#[test]
#[should_panic(expected = "known bug: a receipt repeats a count")]
fn receipt_conflicts_with_a_count_that_has_seen_its_goods() {
    let (mut fixture, receipt) = (Fixture::new(), json!({"kind": "receive", "item": "rice", "quantity": 500}));
    fixture.assert_applied(0, create_count(100_500));
    assert!(find_conflict(&fixture, &[], receipt).is_some(), "known bug: a receipt repeats a count");
}

#[test]
#[should_panic(expected = "known bug: confirmation behind a surplus of another size")]
fn confirmation_conflicts_with_every_count_that_has_seen_its_goods() {
    // The count has seen the 500 kg, and a loss of 300 kg.
    let (mut fixture, [confirmation, _]) = (create_fixture(), list_arrivals());
    fixture.assert_applied(0, create_count(100_200));
    let conflict = find_conflict(&fixture, &[], confirmation);
    assert!(conflict.is_some(), "known bug: confirmation behind a surplus of another size");
}

#[test]
#[should_panic(expected = "known bug: waybill booked two days after its count")]
fn confirmation_conflicts_with_a_count_that_has_seen_its_goods_two_days_before_the_waybill() {
    let (mut fixture, [confirmation, _]) = (Fixture::new(), list_arrivals());
    fixture.assert_applied(0, create_count(100_500));
    fixture.advance_days(2);
    fixture.assert_applied(1, create_transfer(500, 0));
    let conflict = find_conflict(&fixture, &[], confirmation);
    assert!(conflict.is_some(), "known bug: waybill booked two days after its count");
}
