//! An operation has the effect that the officers signed, whenever it applies.

use serde_json::{Value, json};
use slotledger_ledger::{CardStatus, Catalog, Operation, Proposal, ProvenKey, Update};

use crate::fixture::{Fixture, create_issue, create_lot_receive, create_officer_key, create_reverse, seal_link_key};

fn get_settings(fixture: &Fixture) -> Value {
    let (ledger, view) = (&fixture.ledger, fixture.ledger.get_admin_view());
    json!({
        "catalog": Catalog { depots: Vec::new(), ..ledger.catalog().clone() },
        "depot": [json!(ledger.catalog().get_depot_name(2)), json!(ledger.committee().get_weight(2))],
        "household": [json!(ledger.get_household(1).size), json!(ledger.get_household(1).home_depot)],
        "limits": view.depot_limits,
        "lots": ledger.get_lots(None),
        "is_register_required": view.is_register_required,
    })
}

fn create_fixture() -> Fixture {
    let mut fixture = Fixture::new();
    fixture.apply_operation(json!({"register_households": [{"card": 1, "size": 2}]}));
    fixture.assert_applied(0, create_lot_receive("A", Some("2029-01-01")));
    fixture
}

/// Returns pairs of updates that name different fields of one object.
fn list_updates() -> [[Value; 2]; 7] {
    [
        ("set_ration", json!({"item": "rice", "period_months": 1}), json!({"item": "rice", "household_limit": 20})),
        ("set_ration", json!({"item": "rice", "period_days": 15}), json!({"item": "rice", "household_limit": 20})),
        ("set_item", json!({"code": "rice", "packs": {"sack": 50}}), json!({"code": "rice", "category": "fuel"})),
        ("register_households", json!({"card": 1, "home_depot": 2}), json!({"card": 1, "size": 0})),
        ("set_late_issues", json!({"max_age_days": 10}), json!({"max_monthly_count": 7})),
        ("set_depot_limits", json!({"daily_household_count": 9}), json!({"daily_replacement_count": 3})),
        (
            "set_recipient",
            json!({"code": "clinic-1", "kind": "vehicle"}),
            json!({"code": "clinic-1", "kind": "clinic", "is_suspended": true}),
        ),
    ]
    .map(|(name, first, second)| [first, second].map(|fields| json!({"update": {name: fields}})))
}

#[test]
fn scheduled_update_keeps_the_fields_that_changed_meanwhile() {
    let mut fixture = create_fixture();
    for [scheduled_update, immediate_update] in list_updates() {
        fixture.schedule_operation(1, scheduled_update);
        fixture.apply_operation(immediate_update);
    }
    fixture.report_day(1);
    let settings = get_settings(&fixture);
    for (pointer, expected) in [
        ("/catalog/items/0/household_limit", json!(20)),
        ("/catalog/items/0/period_days", json!(15)),
        ("/catalog/items/0/category", json!("fuel")),
        ("/catalog/items/0/packs", json!({"bag": 25, "sack": 50})),
        ("/catalog/recipients/0", json!({"code": "clinic-1", "kind": "vehicle", "is_suspended": true})),
        ("/catalog/late_issues", json!({"max_age_days": 10, "max_monthly_count": 7, "is_home_depot_only": false})),
        ("/household", json!([0, 2])),
        ("/limits", json!({"daily_household_count": 9, "daily_replacement_count": 3})),
    ] {
        assert_eq!(settings.pointer(pointer), Some(&expected), "{pointer}");
    }
}

#[test]
fn rule_version_2_rejects_an_update_as_its_software_does() {
    let [[update, _], ..] = list_updates();
    let error = Fixture::with_rule_version(2).submit_operation(serde_json::from_value(update).unwrap()).unwrap_err();
    assert_eq!(error, "the fragments do not form an operation of a supported version");
}

#[test]
fn corrected_date_takes_back_the_operations_that_it_applied() {
    let other_operations = [
        json!({"recall_lot": {"item": "amoxicillin", "lot": "A"}}),
        json!({"set_late_issues": null}),
        json!({"set_register_required": false}),
        json!({"set_ration": {"item": "rice"}}),
        json!({"update": {"set_item": {"code": "rice", "name": "Long grain"}}}),
        json!({"set_weight": {"depot": 2, "weight": 5}}),
        json!({"set_depot_name": {"depot": 2, "name": "Hillside"}}),
    ];
    for operation in list_updates().into_iter().flatten().chain(other_operations) {
        let mut fixture = create_fixture();
        fixture.schedule_operation(30, operation.clone());
        let (old_settings, old_view) = (get_settings(&fixture), fixture.ledger.get_admin_view());
        fixture.report_day(30);
        let new_settings = get_settings(&fixture);
        assert_ne!(new_settings, old_settings, "{operation}");
        fixture.set_day(0);
        assert_eq!(get_settings(&fixture), old_settings, "{operation}");
        assert_eq!(fixture.ledger.get_admin_view().scheduled, old_view.scheduled, "{operation}");
        fixture.advance_days(30);
        assert_eq!(get_settings(&fixture), new_settings, "{operation}");
    }
}

#[test]
fn corrected_date_schedules_again_what_it_has_dropped() {
    let (mut fixture, lot) = (create_fixture(), json!({"item": "amoxicillin", "lot": "A"}));
    fixture.schedule_operation(30, json!({"release_lot": lot}));
    fixture.set_day(31);
    fixture.set_day(0);
    fixture.apply_operation(json!({"recall_lot": lot}));
    fixture.advance_days(30);
    assert!(!fixture.ledger.get_lots(None)[0].is_recalled);
}

#[test]
fn mistaken_set_back_applies_no_operation_again() {
    let (mut fixture, lot) = (create_fixture(), json!({"item": "amoxicillin", "lot": "A"}));
    fixture.schedule_operation(5, json!({"release_lot": lot}));
    fixture.schedule_operation(5, json!({"update": {"register_households": {"card": 1, "size": 6, "home_depot": 2}}}));
    fixture.report_day(10);
    fixture.apply_operation(json!({"recall_lot": lot}));
    fixture.apply_operation(json!({"update": {"register_households": {"card": 1, "size": 3}}}));
    let (expected_settings, expected_results) = (get_settings(&fixture), fixture.ledger.get_admin_view().results);
    fixture.assert_set_back_rejected(0);
    fixture.report_day(10);
    assert_eq!(get_settings(&fixture), expected_settings);
    assert!(fixture.ledger.get_admin_view().results.starts_with(&expected_results));
}

#[test]
fn mistaken_set_back_repeats_no_first_registration() {
    let mut fixture = Fixture::new();
    let households = [7, 8].map(|card| json!({"card": card, "size": 9, "home_depot": 0}));
    fixture.schedule_operation(1, json!({"register_households": households}));
    fixture.report_day(1);
    fixture.apply_operation(json!({"update": {"register_households": {"card": 7, "size": 2}}}));
    fixture.assert_set_back_rejected(0);
    fixture.report_day(1);
    let households = [7, 8].map(|card| fixture.ledger.get_household(card));
    assert_eq!(households.map(|household| (household.size, household.home_depot)), [(2, Some(0)), (9, Some(0))]);
}

#[test]
fn mistaken_set_back_keeps_the_later_kind_of_a_new_recipient() {
    let mut fixture = Fixture::new();
    let create_recipient = |kind| json!({"update": {"set_recipient": {"code": "unit-9", "kind": kind}}});
    fixture.schedule_operation(1, create_recipient("generator"));
    fixture.report_day(1);
    fixture.apply_operation(create_recipient("vehicle"));
    let expected_catalog = fixture.ledger.catalog().clone();
    fixture.assert_set_back_rejected(0);
    fixture.report_day(1);
    assert_eq!(*fixture.ledger.catalog(), expected_catalog);
}

#[test]
fn suspension_that_was_taken_back_outlasts_no_earlier_end() {
    let create_size =
        |size: u8| json!({"update": {"register_households": {"card": 1, "size": size, "ends_suspension": size > 0}}});
    let mut fixture = create_fixture();
    fixture.apply_operation(create_size(0));
    fixture.schedule_operation(1, create_size(4));
    fixture.schedule_operation(60, create_size(0));
    [365, 0, 1].into_iter().for_each(|day_index| fixture.set_day(day_index));
    assert_eq!(fixture.ledger.get_household(1).size, 4);
}

#[test]
fn corrected_date_keeps_what_officers_have_set_since() {
    let suspension = json!({"register_households": [{"card": 1, "size": 0}]});
    for [dated_update, immediate_update] in list_updates().into_iter().chain([[suspension.clone(), suspension]]) {
        let (mut fixture, mut expected_fixture) = (create_fixture(), create_fixture());
        expected_fixture.apply_operation(immediate_update.clone());
        fixture.schedule_operation(30, dated_update.clone());
        fixture.set_day(31);
        fixture.apply_operation(immediate_update);
        fixture.set_day(0);
        assert_eq!(get_settings(&fixture), get_settings(&expected_fixture), "{dated_update}");
    }
}

#[test]
fn correction_that_overshoots_takes_back_the_size_of_a_replaced_card() {
    let mut fixture = create_fixture();
    fixture.advance_days(2);
    fixture.schedule_operation(30, json!({"update": {"register_households": {"card": 1, "size": 4}}}));
    fixture.set_day(31);
    fixture.assert_applied(0, json!({"kind": "replace_card", "household": 1, "new_card": 2}));
    fixture.set_day(0);
    assert_eq!((fixture.ledger.get_household(2).size, fixture.ledger.get_admin_view().scheduled.len()), (2, 1));
}

#[test]
fn shorter_period_is_taken_back_with_the_collections_of_the_longer_one() {
    let mut fixture = Fixture::new();
    let create_ration = |period_days| json!({"update": {"set_ration": {"item": "rice", "period_days": period_days}}});
    fixture.apply_operation(create_ration(90));
    fixture.schedule_operation(90, create_ration(30));
    fixture.assert_applied(0, create_issue(1, 50));
    fixture.advance_days(45);
    fixture.set_day(90);
    fixture.assert_applied(0, json!({"kind": "issue", "item": "oil", "quantity": 1, "household": 1}));
    fixture.set_day(45);
    fixture.assert_rejected(0, create_issue(1, 1), "household_limit");
}

#[test]
fn mistyped_past_date_ends_no_suspension() {
    let mut fixture = create_fixture();
    fixture.schedule_operation(5, json!({"register_households": [{"card": 1, "size": 0}]}));
    fixture.advance_days(10);
    fixture.assert_set_back_rejected(1);
    fixture.assert_rejected(0, create_issue(1, 1), "suspended_card");
}

#[test]
fn first_entry_under_a_deferred_date_follows_the_operations_that_it_makes_due() {
    let mut fixture = create_fixture();
    fixture.schedule_operation(5, json!({"register_households": [{"card": 1, "size": 0}]}));
    let proposal = fixture.sign_proposal(fixture.create_proposal(Operation::SetDate(fixture.get_date(10))), &[0, 1]);
    let mut requests = proposal.to_requests().unwrap();
    requests.push(serde_json::from_value(create_issue(1, 1)).unwrap());
    let execution = fixture.commit_requests(0, &requests);
    assert_eq!((execution.outcomes.last().unwrap().is_applied(), fixture.ledger.date()), (true, fixture.get_date(0)));
    fixture.assert_rejected(0, create_issue(1, 1), "suspended_card");
}

#[test]
fn register_ends_no_suspension() {
    let mut fixture = create_fixture();
    fixture.apply_operation(json!({"register_households": [{"card": 1, "size": 0}]}));
    fixture.apply_operation(json!({"register_households": [{"card": 1, "size": 4}, {"card": 2, "size": 3}]}));
    let operation = serde_json::from_value(json!({"register_households": [{"card": 1, "size": 4}]})).unwrap();
    assert!(fixture.submit_operation(operation).unwrap_err().starts_with("card 1 is suspended"));
    assert_eq!([1, 2].map(|card| fixture.ledger.get_household(card).size), [0, 3]);
    fixture.schedule_operation(1, json!({"update": {"register_households": {"card": 1, "size": 4}}}));
    fixture.report_day(1);
    fixture.assert_rejected(0, create_issue(1, 1), "suspended_card");
    fixture
        .apply_operation(json!({"update": {"register_households": {"card": 1, "size": 4, "ends_suspension": true}}}));
    fixture.assert_applied(0, create_issue(1, 200));
}

#[test]
fn late_issues_keep_their_caps_while_disabled() {
    let mut fixture = Fixture::new();
    fixture.apply_operation(json!({"update": {"set_late_issues": {"max_age_days": 3, "is_home_depot_only": true}}}));
    let expected_policy = fixture.ledger.catalog().late_issues;
    (0..2).for_each(|_| fixture.apply_operation(json!({"set_late_issues": null})));
    fixture.apply_operation(json!({"update": {"set_late_issues": {}}}));
    assert_eq!(fixture.ledger.catalog().late_issues, expected_policy);
}

#[test]
fn unit_cannot_change_under_a_pending_receipt() {
    let mut fixture = Fixture::new();
    let create_item = |unit| json!({"set_item": {"code": "sugar", "category": "ration", "unit": unit}});
    fixture.apply_operation(create_item("g"));
    let error = fixture.submit_operation(serde_json::from_value(create_item("kg")).unwrap()).unwrap_err();
    assert!(error.starts_with("unit of sugar cannot change"), "{error}");
}

#[test]
fn operations_scheduled_under_rule_version_1_keep_their_meaning_under_version_3() {
    let mut fixture = Fixture::with_legacy_rules();
    fixture.apply_operation(json!({"register_households": [{"card": 1, "size": 2, "home_depot": 3}]}));
    for operation in [
        json!({"set_item": {"code": "rice", "category": "ration", "unit": "kg", "packs": {"sack": 50}}}),
        json!({"register_households": [{"card": 1, "size": 3}]}),
    ] {
        let proposal = fixture.create_proposal(serde_json::from_value(operation).unwrap());
        fixture.submit_proposal(&fixture.sign_proposal(Proposal { effective_height: 6, ..proposal }, &[0, 1])).unwrap();
    }
    fixture.announce_rules(3);
    fixture.commit_entries([]);
    let settings = get_settings(&fixture);
    let item = &settings["catalog"]["items"][0];
    assert_eq!(
        json!([item["household_limit"], item["packs"], settings["household"]]),
        json!([null, {"sack": 50}, [3, null]])
    );
}

#[test]
fn undone_replacement_falls_with_the_replacement_that_followed_it() {
    for is_reversed in [false, true] {
        let mut fixture = create_fixture();
        let create_undo = |depot| json!({"undo_depots": {"depots": [depot], "since": "2027-03-01"}});
        fixture.assert_applied(2, json!({"kind": "replace_card", "household": 1, "new_card": 900}));
        let sequence = fixture.assert_applied(3, json!({"kind": "replace_card", "household": 900, "new_card": 901}));
        fixture.apply_operation(create_undo(2));
        assert_eq!(fixture.ledger.get_household(901).status, CardStatus::Registered);
        if is_reversed {
            fixture.assert_applied(3, create_reverse(sequence));
        } else {
            fixture.apply_operation(create_undo(3));
        }
        let statuses = [1, 900, 901].map(|card| fixture.ledger.get_household(card).status);
        assert_eq!(statuses, [CardStatus::Registered, CardStatus::Unknown, CardStatus::Unknown]);
    }
}

#[test]
fn reversal_undoes_no_later_replacement_with_the_same_card() {
    for depot in [2, 3] {
        let mut fixture = create_fixture();
        let replacement = json!({"kind": "replace_card", "household": 1, "new_card": 900});
        let sequence = fixture.assert_applied(2, replacement.clone());
        fixture.apply_operation(json!({"restore_card": {"card": 1}}));
        fixture.assert_applied(depot, replacement);
        fixture.assert_rejected(2, create_reverse(sequence), "card_changed");
    }
}

#[test]
fn corrected_date_takes_back_a_first_registration() {
    for card in [json!(7), json!("SV-7")] {
        let mut fixture = create_fixture();
        fixture.schedule_operation(20, json!({"register_households": [{"card": card, "size": 3, "home_depot": 0}]}));
        fixture.report_day(20);
        fixture.assert_applied(0, create_issue(card.clone(), 100));
        fixture.assert_applied(0, json!({"kind": "replace_card", "household": card, "new_card": 8}));
        fixture.set_day(0);
        fixture.assert_rejected(0, create_issue(8, 1), "unregistered_card");
        assert_eq!(fixture.ledger.get_admin_view().registered_count, 1);
        fixture.advance_days(20);
        assert_eq!(fixture.get_rice_allowance(8).remaining, 50);
    }
}

#[test]
fn corrected_date_lifts_the_register_that_only_it_has_required() {
    let later_operations = [
        (None, CardStatus::Unregistered, false),
        (Some(json!({"register_households": [{"card": 8, "size": 0}]})), CardStatus::Unregistered, false),
        (Some(json!({"register_households": [{"card": 8, "size": 1}]})), CardStatus::Unknown, true),
        (Some(json!({"update": {"register_households": {"card": 7, "home_depot": 1}}})), CardStatus::Registered, true),
    ];
    for (later_operation, expected_status, is_required) in later_operations {
        let mut fixture = Fixture::new();
        fixture.schedule_operation(20, json!({"register_households": [{"card": 7, "size": 3}]}));
        fixture.report_day(20);
        later_operation.into_iter().for_each(|operation| fixture.apply_operation(operation));
        fixture.set_day(0);
        assert_eq!(fixture.ledger.get_household(7).status, expected_status);
        assert_eq!(fixture.ledger.get_admin_view().is_register_required, is_required);
        fixture.advance_days(20);
        assert_eq!([7, 9].map(|card| fixture.ledger.get_household(card).size), [3, 0]);
    }
}

#[test]
fn corrected_date_stops_issues_of_a_new_item_and_to_a_new_recipient() {
    let mut fixture = create_fixture();
    let soap = json!({"code": "soap", "category": "ration", "unit": "bar", "household_limit": 2, "period_days": 30});
    fixture.schedule_operation(20, json!({"set_item": soap}));
    fixture.schedule_operation(20, json!({"update": {"set_recipient": {"code": "truck-1", "kind": "vehicle"}}}));
    fixture.report_day(20);
    fixture.assert_applied(0, json!({"kind": "receive", "item": "soap", "quantity": 10}));
    fixture.set_day(0);
    let household_issue = json!({"kind": "issue", "item": "soap", "quantity": 4, "household": 1});
    let recipient_issue = json!({"kind": "issue", "item": "diesel", "quantity": 4, "recipient": "truck-1"});
    fixture.assert_rejected(0, household_issue.clone(), "household_limit");
    fixture.assert_rejected(0, recipient_issue.clone(), "suspended_recipient");
    fixture.advance_days(20);
    fixture.assert_applied(0, household_issue);
    fixture.assert_applied(0, recipient_issue);
}

#[test]
fn corrected_date_orders_two_changes_by_their_dates() {
    let mut fixture = Fixture::new();
    let create_ration = |limit| json!({"update": {"set_ration": {"item": "rice", "household_limit": limit}}});
    fixture.schedule_operation(60, create_ration(10));
    fixture.set_day(365);
    fixture.schedule_operation(30, create_ration(30));
    let limits = [0, 30, 60].map(|day_index| {
        fixture.set_day(day_index);
        fixture.get_rice_allowance(1).limit
    });
    assert_eq!(limits, [50, 30, 10]);
}

#[test]
fn corrected_date_keeps_a_first_limit_of_which_officers_have_set_one_field() {
    for (fields, expected) in [(json!({"household_limit": 10}), (10, 30)), (json!({"period_days": 7}), (20, 7))] {
        let (mut fixture, mut update) = (Fixture::new(), fields);
        fixture.schedule_operation(
            10,
            json!({"set_ration": {"item": "diesel", "household_limit": 20, "period_days": 30}}),
        );
        fixture.set_day(20);
        update["item"] = "diesel".into();
        fixture.apply_operation(json!({"update": {"set_ration": update}}));
        fixture.set_day(0);
        let item = &fixture.ledger.catalog().items[4];
        assert_eq!(item.household_limit.zip(item.period_days), Some(expected));
    }
}

#[test]
fn period_of_the_upgrade_from_rule_version_1_is_taken_back() {
    let mut fixture = Fixture::with_legacy_rules();
    fixture.set_day(3);
    fixture.assert_applied(0, create_issue(1, 50));
    fixture.announce_latest_rules();
    fixture.set_day(15);
    fixture.schedule_operation(30, json!({"set_ration": {"item": "rice", "household_limit": 25, "period_days": 15}}));
    fixture.set_day(380);
    fixture.set_day(15);
    fixture.assert_rejected(0, create_issue(1, 25), "household_limit");
}

#[test]
fn scheduled_size_ends_only_a_suspension_that_was_proposed_before_it() {
    let create_size =
        |size: u8| json!({"update": {"register_households": {"card": 1, "size": size, "ends_suspension": size > 0}}});
    for (is_suspended_again, expected_size) in [(false, 5), (true, 0)] {
        let mut fixture = create_fixture();
        fixture.schedule_operation(1, create_size(0));
        fixture.schedule_operation(2, create_size(5));
        if is_suspended_again {
            fixture.apply_operation(create_size(0));
        }
        fixture.advance_days(2);
        assert_eq!(fixture.ledger.get_household(1).size, expected_size);
    }
}

#[test]
fn wrong_date_removes_no_depot() {
    let mut fixture = create_fixture();
    let rotation = seal_link_key(&fixture.ledger.committee().remove_depot(6).unwrap());
    fixture.schedule_operation(30, json!(Operation::RemoveDepot { depot: 6, rotation }));
    fixture.correct_clocks(0..4, 30);
    let error = fixture.propose_day(30).unwrap_err();
    assert!(error.contains("would apply remove_depot (nonce 1)") && error.ends_with("--apply-scheduled"), "{error}");
    fixture.set_day(29);
    assert!(fixture.ledger.committee().members().contains(6));

    fixture
        .submit_operation(Operation::Update(Update::SetDateApplyingScheduled { date: fixture.get_date(30) }))
        .unwrap();
    fixture.confirm_liveness(0..7);
    assert!(!fixture.ledger.committee().members().contains(6));
    assert_eq!(fixture.ledger.get_admin_view().results.last().unwrap().operation, "set_date");
}

#[test]
fn each_irreversible_operation_needs_the_officers_consent() {
    let key = ProvenKey::new(&create_officer_key(0));
    let rotation = seal_link_key(create_fixture().ledger.committee());
    for operation in [
        json!(Operation::SetOfficers { threshold: 1, keys: vec![key] }),
        json!(Operation::RotateLinkKey { rotation }),
        json!({"set_item": {"code": "soap", "category": "ration", "unit": "bar"}}),
        json!({"update": {"set_utc_offset": {"utc_offset": "+08:00"}}}),
        json!({"set_date": "2027-06-01"}),
    ] {
        let mut fixture = create_fixture();
        fixture.schedule_operation(30, operation.clone());
        assert!(fixture.propose_day(365).is_err_and(|error| error.contains("cannot be taken back")), "{operation}");
        assert_eq!(fixture.ledger.get_admin_view().scheduled.len(), 1);
    }
}

#[test]
fn scheduled_utc_offset_does_not_return_to_the_previous_date() {
    const HOUR_MS: u64 = 3_600_000;
    let mut fixture = Fixture::new();
    let midnight_ms = fixture.ledger.catalog().utc_offset.get_midnight_unix_ms(fixture.get_date(1));
    fixture.schedule_operation(1, json!({"update": {"set_utc_offset": {"utc_offset": "-01:00"}}}));
    fixture.advance_days(1);
    let times_ms = [midnight_ms - 1, midnight_ms, midnight_ms + 25 * HOUR_MS - 1, midnight_ms + 25 * HOUR_MS];
    let expected_dates = [0, 1, 1, 2].map(|day_index| fixture.get_date(day_index));
    assert_eq!(times_ms.map(|unix_ms| fixture.ledger.get_local_date(unix_ms)), expected_dates);
}
