//! Allowances and cards after officers have corrected the date.

use serde_json::json;

use crate::fixture::{Fixture, create_issue, create_lot_receive};

#[test]
fn midnight_does_not_undo_a_confirmed_correction() {
    for is_collected_before_correction in [false, true] {
        let mut fixture = Fixture::new();
        fixture.advance_days(30);
        if is_collected_before_correction {
            fixture.assert_applied(0, create_issue(1, 50));
        }
        fixture.set_day(29);
        fixture.report_day(29);
        assert_eq!(fixture.ledger.create_date_report(0, fixture.get_date(29)), None);
        assert_eq!(
            fixture.submit_request(0, create_issue(1, 50)).outcomes[0].is_applied(),
            !is_collected_before_correction
        );
        fixture.report_day(30);
        fixture.assert_applied(0, create_issue(1, 50));
    }
}

#[test]
fn minority_of_depots_cannot_confirm_a_mistaken_correction() {
    let mut fixture = Fixture::new();
    fixture.advance_days(30);
    fixture.assert_applied(0, create_issue(1, 50));
    fixture.report_date(0..3, "2027-03-30");
    fixture.assert_set_back_rejected(29);
    fixture.report_date(3..7, "2027-03-31");
    fixture.assert_rejected(0, create_issue(1, 1), "household_limit");
}

#[test]
fn second_wrong_jump_does_not_undo_the_first_correction() {
    let mut fixture = Fixture::new();
    for day_index in [20, 32] {
        fixture.report_day(day_index);
        fixture.report_day(day_index + 30);
        fixture.set_day(day_index);
        fixture.assert_applied(0, create_issue(1, 50));
    }
}

#[test]
fn mistyped_correction_moves_no_collection_into_an_earlier_period() {
    for wrong_day in [2, 29] {
        let mut fixture = Fixture::new();
        fixture.advance_days(30);
        fixture.assert_applied(0, create_issue(1, 50));
        fixture.set_day(70);
        fixture.assert_applied(0, create_issue(2, 50));
        fixture.report_day(30);
        fixture.assert_set_back_rejected(wrong_day);
        fixture.assert_applied(0, create_issue(3, 50));
        fixture.set_day(30);
        assert_eq!([1, 2, 3].map(|card| fixture.get_rice_allowance(card).used), [50; 3]);
        fixture.advance_days(30);
        assert_eq!([1, 2, 3].map(|card| fixture.get_rice_allowance(card).used), [0; 3]);
    }
}

#[test]
fn advance_is_measured_against_the_previous_period_limit() {
    // The quantities before and under the wrong date, the next period's limit, and the expected advance.
    for (quantities, new_limit, expected_usage) in [([1, 49], 20, 0), ([25, 25], 20, 0), ([50, 50], 120, 50)] {
        let mut fixture = Fixture::new();
        fixture.assert_applied(0, create_issue(1, quantities[0]));
        fixture.set_day(365);
        fixture.assert_applied(0, create_issue(1, quantities[1]));
        fixture.set_day(0);
        fixture.schedule_operation(30, json!({"set_ration": {"item": "rice", "household_limit": new_limit}}));
        fixture.advance_days(30);
        assert_eq!(fixture.get_rice_allowance(1).used, expected_usage, "{quantities:?}");
    }
}

#[test]
fn smaller_household_is_charged_no_advance_for_its_only_ration() {
    let mut fixture = Fixture::new();
    fixture.apply_operation(json!({"register_households": [{"card": 1, "size": 3}]}));
    fixture.set_day(365);
    fixture.assert_applied(0, create_issue(1, 150));
    fixture.set_day(0);
    fixture.advance_days(30);
    fixture.apply_operation(json!({"register_households": [{"card": 1, "size": 1}]}));
    fixture.assert_applied(0, create_issue(1, 50));
}

#[test]
fn lasting_wrong_date_deletes_no_current_collection() {
    let mut fixture = Fixture::new();
    fixture.assert_applied(0, create_issue(1, 50));
    fixture.report_day(60);
    fixture.advance_days(25);
    fixture.assert_applied(0, json!({"kind": "issue", "item": "oil", "quantity": 1, "household": 1}));
    fixture.set_day(25);
    fixture.assert_rejected(0, create_issue(1, 1), "household_limit");
}

#[test]
fn undo_depots_uses_the_corrected_dates() {
    let mut fixture = Fixture::new();
    fixture.apply_operation(json!({"register_households": [{"card": 1, "size": 1}, {"card": 3, "size": 1}]}));
    fixture.set_day(30);
    fixture.assert_applied(3, json!({"kind": "replace_card", "household": 1, "new_card": 2}));
    fixture.assert_applied(
        3,
        json!({"kind": "late_issue", "item": "rice", "quantity": 50, "household": 2, "issued_on": "2027-03-01"}),
    );
    fixture.set_day(0);
    fixture.advance_days(10);
    fixture.assert_applied(3, create_issue(3, 50));
    fixture.apply_operation(json!({"undo_depots": {"depots": [3], "since": fixture.get_date(9)}}));
    fixture.assert_rejected(0, create_issue(1, 1), "replaced_card");
    assert_eq!([2, 3].map(|card| fixture.get_rice_allowance(card).used), [50, 0]);
}

#[test]
fn deleted_collections_stay_missing_after_another_period_or_date() {
    let changes: [fn(&mut Fixture); 2] = [
        |fixture| {
            fixture
                .apply_operation(json!({"set_ration": {"item": "kerosene", "household_limit": 10, "period_days": 30}}))
        },
        |fixture| [1, 40].into_iter().for_each(|day_index| fixture.set_day(day_index)),
    ];
    for change_ledger in changes {
        let mut fixture = Fixture::new();
        fixture.advance_days(40);
        change_ledger(&mut fixture);
        let operation = json!({"set_ration": {"item": "kerosene", "household_limit": 10, "period_days": 60}});
        let error = fixture.submit_operation(serde_json::from_value(operation).unwrap()).unwrap_err();
        assert!(error.contains("recorded only from 2027-03-10"), "{error}");
    }
}

#[test]
fn collection_under_a_mistyped_year_of_rule_version_1_counts_in_no_later_period() {
    let mut fixture = Fixture::with_legacy_rules();
    fixture.apply_operation(json!({"register_households": [{"card": 1, "size": 1}]}));
    fixture.set_day(365);
    fixture.assert_applied(0, create_issue(1, 50));
    fixture.set_day(1);
    fixture.announce_latest_rules();
    for day_index in [1, 30, 365] {
        fixture.set_day(day_index);
        assert_eq!(fixture.get_rice_allowance(1).used, 0);
    }
}

#[test]
fn only_entries_whose_result_changes_depend_on_the_date() {
    let mut fixture = Fixture::new();
    fixture.assert_applied(0, create_lot_receive("A", Some("2027-03-03")));
    fixture.schedule_operation(20, json!({"set_register_required": true}));
    let find_first_dependent_day = |request| {
        let entry = fixture.resolve_request(request);
        (0..40).find(|&day_index| fixture.ledger.is_date_dependent(0, &entry, fixture.get_date(day_index)))
    };
    let requests = [
        json!({"kind": "count", "item": "rice", "quantity": 5}),
        json!({"kind": "issue", "item": "amoxicillin", "quantity": 1, "recipient": "clinic-1"}),
        json!({"kind": "issue", "item": "kerosene", "quantity": 1, "household": 1}),
        create_issue(1, 1),
        json!({"kind": "transfer", "item": "rice", "quantity": 5, "counterparty": 1}),
        json!({"kind": "receive", "item": "rice", "quantity": 5}),
    ];
    assert_eq!(requests.map(find_first_dependent_day), [Some(1), Some(3), Some(7), Some(20), Some(20), None]);
}

#[test]
fn entry_depends_on_an_earlier_date_if_its_period_lot_or_an_operation_lies_between() {
    let mut fixture = Fixture::new();
    fixture.assert_applied(0, create_lot_receive("A", Some("2027-04-03")));
    fixture.schedule_operation(20, json!({"set_register_required": false}));
    fixture.set_day(40);
    let find_last_dependent_day = |request| {
        let entry = fixture.resolve_request(request);
        (0..=40).rfind(|&day_index| fixture.ledger.is_date_dependent(0, &entry, fixture.get_date(day_index)))
    };
    let requests = [
        json!({"kind": "late_issue", "item": "rice", "quantity": 1, "household": 1, "issued_on": fixture.get_date(38)}),
        json!({"kind": "issue", "item": "amoxicillin", "quantity": 1, "recipient": "clinic-1"}),
        create_issue(1, 1),
        json!({"kind": "issue", "item": "diesel", "quantity": 1, "recipient": "generator-1"}),
        json!({"kind": "receive", "item": "rice", "quantity": 5}),
    ];
    assert_eq!(requests.map(find_last_dependent_day), [Some(37), Some(33), Some(29), Some(19), None]);
}

#[test]
fn reversal_or_return_depends_on_the_date_only_if_it_restores_an_expiring_lot() {
    for (kind, remainder, expected_day) in [("issue", 1, None), ("issue", 0, Some(3)), ("transfer", 0, Some(3))] {
        let mut fixture = Fixture::new();
        fixture.assert_applied(0, create_lot_receive("A", Some("2027-03-03")));
        let stock = fixture.ledger.iter_lots(Some(0)).next().unwrap().quantity;
        let (mut request, sequence) =
            (json!({"kind": kind, "item": "amoxicillin"}), fixture.ledger.get_next_sequence(0));
        request["quantity"] = json!(stock - remainder);
        let restoration = if kind == "issue" {
            request["recipient"] = json!("clinic-1");
            json!({"kind": "reverse", "target_sequence": sequence})
        } else {
            request["counterparty"] = json!(1);
            json!({"kind": "return", "waybill": sequence})
        };
        fixture.assert_applied(0, request);
        let entry = fixture.resolve_request(restoration);
        let day = (0..40).find(|&day_index| fixture.ledger.is_date_dependent(0, &entry, fixture.get_date(day_index)));
        assert_eq!(day, expected_day, "{kind} of all but {remainder}");
    }
}

#[test]
fn issued_lot_expires_on_its_corrected_date() {
    for (first_date, corrected_date, expected_day) in [("2027-03-03", "2027-03-09", 9), ("2027-03-09", "2027-03-03", 3)]
    {
        let mut fixture = Fixture::new();
        fixture.assert_applied(0, create_lot_receive("A", Some(first_date)));
        let sequence = fixture.ledger.get_next_sequence(0);
        fixture
            .assert_applied(0, json!({"kind": "issue", "item": "amoxicillin", "quantity": 1, "recipient": "clinic-1"}));
        fixture.assert_applied(
            0,
            json!({"kind": "correct_expiry", "item": "amoxicillin", "lot": "A", "expires_on": corrected_date}),
        );
        let day = (0..40)
            .find(|&day_index| fixture.ledger.find_expired_lot(0, sequence, fixture.get_date(day_index)).is_some());
        assert_eq!(day, Some(expected_day));
    }
}

#[test]
fn late_issue_of_the_date_of_a_lasting_mistaken_set_back_keeps_its_date() {
    let mut fixture = Fixture::new();
    fixture.advance_days(31);
    fixture.assert_set_back_rejected(29);
    let issued_on = fixture.get_date(29);
    fixture.assert_applied(
        0,
        json!({"kind": "late_issue", "item": "rice", "quantity": 50, "household": 1, "issued_on": issued_on}),
    );
    fixture.set_day(31);
    assert_eq!(fixture.get_rice_allowance(1).used, 0);
}

#[test]
fn mistaken_set_back_frees_no_ration_by_any_way_back() {
    // The dates that officers set after the mistake. The last is the true one.
    for day_indexes in [&[100, 130][..], &[129, 130], &[119, 120], &[60, 30, 130]] {
        let (mut fixture, (&today, wrong_days)) = (Fixture::new(), day_indexes.split_last().unwrap());
        fixture.advance_days(today);
        fixture.assert_applied(0, create_issue(1, 50));
        [5].iter().chain(wrong_days).for_each(|&day_index| fixture.assert_set_back_rejected(day_index));
        fixture.set_day(today);
        assert_eq!(fixture.get_rice_allowance(1).used, 50, "{day_indexes:?}");
        fixture.advance_days(30);
        fixture.assert_applied(0, create_issue(1, 50));
    }
}

#[test]
fn confirmed_set_back_of_three_days_stands_when_officers_set_the_day_before_the_wrong_date() {
    let mut fixture = Fixture::new();
    fixture.advance_days(32);
    fixture.set_day(29);
    fixture.report_day(29);
    fixture.assert_applied(0, create_issue(1, 50));
    fixture.set_day(31);
    fixture.assert_applied(0, create_issue(1, 50));
}

#[test]
fn depot_caps_hold_across_a_corrected_date() {
    let mut fixture = Fixture::new();
    fixture.apply_operation(json!({"set_late_issues": {"max_monthly_count": 1}}));
    fixture.apply_operation(json!({"set_depot_limits": {"daily_household_count": 2, "daily_replacement_count": 1}}));
    let late_issue = json!({"kind": "late_issue", "item": "diesel", "quantity": 5, "recipient": "generator-1", "issued_on": "2027-03-01"});
    fixture.assert_applied(0, late_issue.clone());
    fixture.assert_applied(0, create_issue(1, 1));
    fixture.set_day(365);
    fixture.assert_applied(0, create_issue(2, 1));
    fixture.set_day(0);
    fixture.assert_rejected(0, late_issue, "late_issue_limit");
    fixture.assert_rejected(0, create_issue(3, 1), "daily_household_limit");
    fixture.assert_applied(0, create_issue(2, 1));
}

#[test]
fn mistaken_set_back_leaves_the_correction_before_it() {
    let mut fixture = Fixture::new();
    fixture.advance_days(31);
    fixture.set_day(30);
    fixture.report_day(30);
    let issued_on = fixture.get_date(28);
    fixture.assert_applied(
        0,
        json!({"kind": "late_issue", "item": "rice", "quantity": 50, "household": 1, "issued_on": issued_on}),
    );
    fixture.assert_set_back_rejected(25);
    assert_eq!(fixture.get_rice_allowance(1).used, 0);
}

#[test]
fn set_back_to_the_start_of_an_outage_is_rejected_from_a_day_too_late() {
    let mut fixture = Fixture::new();
    fixture.advance_days(27);
    fixture.report_day(30);
    fixture.assert_applied(0, create_issue(1, 50));
    fixture.report_day(31);
    fixture.report_day(30);
    fixture.assert_set_back_rejected(28);
    fixture.set_day(30);
    assert_eq!(fixture.get_rice_allowance(1).used, 50);
}

#[test]
fn return_to_the_wrong_date_leaves_the_correction_with_or_without_an_outage() {
    // The days after the set-back to day 28, whether the depots then restart, and the day that officers then set.
    let histories = [(0, false, 30, 0), (0, true, 30, 0), (0, true, 29, 50), (0, true, 35, 0), (1, true, 30, 0)];
    for (wrong_day, (day_count, has_restarted, day_index, expected_usage)) in
        [29, 30].into_iter().flat_map(|wrong_day| histories.map(|history| (wrong_day, history)))
    {
        let mut fixture = Fixture::new();
        fixture.advance_days(28);
        [wrong_day, 28].into_iter().for_each(|day_index| fixture.set_day(day_index));
        fixture.assert_applied(0, create_issue(1, 50));
        fixture.advance_days(day_count);
        if has_restarted {
            fixture.restart_depots();
        }
        fixture.set_day(day_index);
        assert_eq!(fixture.get_rice_allowance(1).used, expected_usage, "day {day_index}");
    }
}

#[test]
fn stall_leaves_the_correction_of_a_second_wrong_date() {
    let mut fixture = Fixture::new();
    fixture.advance_days(28);
    for wrong_day in [29, 30] {
        fixture.set_day(wrong_day);
        fixture.set_day(28);
        fixture.report_day(28);
    }
    fixture.assert_applied(0, create_issue(1, 50));
    fixture.report_day(30);
    assert_eq!(fixture.get_rice_allowance(1).used, 0);
}

#[test]
fn stall_that_ends_on_a_wrong_date_that_was_reached_without_a_jump_leaves_the_correction() {
    // The clocks gain two days, one at a time.
    let mut fixture = Fixture::new();
    fixture.advance_days(30);
    fixture.set_day(28);
    fixture.report_day(28);
    fixture.assert_applied(0, create_issue(1, 50));
    fixture.report_day(30);
    assert_eq!(fixture.get_rice_allowance(1).used, 0);
}

#[test]
fn midnight_leaves_a_set_back_of_two_days_that_half_of_the_depots_have_confirmed() {
    let mut fixture = Fixture::with_depot_count(4);
    (1..=29).for_each(|day_index| fixture.report_day(day_index));
    fixture.report_day(31);
    fixture.set_day(29);
    fixture.report_date(0..2, "2027-03-30");
    fixture.assert_applied(0, create_issue(1, 50));
    fixture.report_day(30);
    fixture.assert_applied(0, create_issue(1, 50));
}

#[test]
fn set_back_of_rule_version_3_is_not_undone_after_the_upgrade() {
    let mut fixture = Fixture::with_rule_version(3);
    fixture.advance_days(30);
    fixture.set_day(28);
    fixture.assert_applied(0, create_issue(1, 50));
    fixture.announce_latest_rules();
    fixture.report_day(30);
    assert_eq!((fixture.ledger.date(), fixture.get_rice_allowance(1).used), (fixture.get_date(30), 0));
}
