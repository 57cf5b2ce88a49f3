//! Operations that were signed for earlier rules: how version 3 treats them, and how version 4 ends them (rule U1).

use serde_json::{Value, json};
use slotledger_ledger::{Proposal, SignedProposal};

use crate::fixture::{Fixture, create_issue};

fn sign_operation(fixture: &Fixture, operation: Value) -> SignedProposal {
    fixture.sign_proposal(fixture.create_proposal(serde_json::from_value(operation).unwrap()), &[0, 1])
}

fn create_ration(household_limit: u64, period_days: u16) -> Value {
    json!({"set_ration": {"item": "rice", "household_limit": household_limit, "period_days": period_days}})
}

fn get_ration(fixture: &Fixture) -> (u64, u16) {
    let item = &fixture.ledger.catalog().items[0];
    (item.household_limit.unwrap(), item.period_days.unwrap())
}

#[test]
fn operation_that_rule_version_2_rejected_never_applies_later() {
    let lot = json!({"item": "amoxicillin", "lot": "A"});
    for operation in [json!({"release_lot": lot}), json!({"restore_allowance": {"card": 1, "item": "rice"}})] {
        let mut fixture = Fixture::with_rule_version(2);
        fixture.schedule_operation(1, json!({"recall_lot": lot}));
        let proposal = sign_operation(&fixture, operation.clone());
        fixture.submit_proposal(&proposal).unwrap_err();
        fixture.announce_rules(3);
        let new_proposal = sign_operation(&fixture, operation);
        fixture.report_day(1);
        fixture.assert_applied(0, create_issue(1, 50));
        let ledger = fixture.ledger.clone();
        assert!(fixture.submit_proposal(&proposal).unwrap_err().ends_with("propose it again"));
        fixture.ledger = ledger;
        assert_eq!(fixture.submit_proposal(&new_proposal), Ok(()));
        assert_eq!(fixture.ledger.get_admin_view().min_effective_height, 0);
    }
}

#[test]
fn operation_that_no_state_rejects_may_be_signed_before_the_upgrade() {
    for operation in [create_ration(20, 30), json!({"register_households": [{"card": 1, "size": 2}]})] {
        let mut fixture = Fixture::with_rule_version(2);
        let proposal = sign_operation(&fixture, operation);
        fixture.announce_rules(3);
        assert_eq!(fixture.submit_proposal(&proposal), Ok(()));
    }
}

#[test]
fn operation_that_rule_version_2_scheduled_keeps_a_later_change_of_a_copied_field() {
    // The ration is 50 kg in 30 days at the proposal.
    for (scheduled_ration, later_ration, expected) in
        [((50, 15), (20, 30), (20, 15)), ((80, 30), (50, 10), (80, 10)), ((50, 30), (20, 10), (50, 30))]
    {
        let mut fixture = Fixture::with_rule_version(2);
        fixture.schedule_operation(1, create_ration(scheduled_ration.0, scheduled_ration.1));
        fixture.announce_rules(3);
        fixture.apply_operation(create_ration(later_ration.0, later_ration.1));
        fixture.report_day(1);
        assert_eq!(get_ration(&fixture), expected);
    }
}

#[test]
fn home_depot_that_rule_version_2_scheduled_keeps_a_later_size() {
    let mut fixture = Fixture::with_rule_version(2);
    fixture.apply_operation(json!({"register_households": [{"card": 1, "size": 6}]}));
    fixture.schedule_operation(1, json!({"register_households": [{"card": 1, "size": 6, "home_depot": 2}]}));
    fixture.announce_rules(3);
    fixture.apply_operation(json!({"update": {"register_households": {"card": 1, "size": 3}}}));
    fixture.report_day(1);
    let household = fixture.ledger.get_household(1);
    assert_eq!((household.size, household.home_depot), (3, Some(2)));
}

#[test]
fn operation_is_dropped_if_it_may_undo_a_change_from_before_the_upgrade() {
    for has_later_change in [false, true] {
        let mut fixture = Fixture::with_rule_version(2);
        fixture.apply_operation(create_ration(if has_later_change { 50 } else { 20 }, 30));
        fixture.schedule_operation(1, create_ration(50, 15));
        if has_later_change {
            fixture.apply_operation(create_ration(20, 30));
        }
        fixture.announce_rules(3);
        fixture.commit_entries([]);
        assert_eq!(
            (fixture.ledger.get_admin_view().scheduled.is_empty(), get_ration(&fixture)),
            (has_later_change, (20, 30))
        );
        fixture.report_day(1);
        assert_eq!(get_ration(&fixture), if has_later_change { (20, 30) } else { (50, 15) });
        assert_eq!(fixture.ledger.get_admin_view().results[1].error.is_some(), has_later_change);
    }
}

#[test]
fn operation_that_was_rejected_as_too_new_never_applies_later() {
    let update = json!({"update": {"set_ration": {"item": "rice", "household_limit": 20}}});
    for (mut fixture, operation) in [
        (Fixture::with_legacy_rules(), json!({"set_late_issues": {"max_monthly_count": 1}})),
        (Fixture::with_legacy_rules(), json!({"register_households": [{"card": "SV-1", "size": 2}]})),
        (Fixture::with_rule_version(2), update),
    ] {
        let proposal = sign_operation(&fixture, operation.clone());
        fixture.submit_proposal(&proposal).unwrap_err();
        fixture.announce_rules(3);
        let (ledger, new_proposal) = (fixture.ledger.clone(), sign_operation(&fixture, operation));
        assert!(fixture.submit_proposal(&proposal).is_err_and(|error| error.ends_with("propose it again")));
        fixture.ledger = ledger;
        assert_eq!(fixture.submit_proposal(&new_proposal), Ok(()));
    }
}

#[test]
fn operation_that_its_rule_version_accepts_may_be_signed_before_the_upgrade() {
    for (mut fixture, operation) in [
        (Fixture::with_legacy_rules(), json!({"register_households": [{"card": 1, "size": 2}]})),
        (Fixture::with_rule_version(2), json!({"register_households": [{"card": "SV-1", "size": 2}]})),
        (Fixture::with_rule_version(2), json!({"set_late_issues": {"max_monthly_count": 1}})),
    ] {
        let proposal = sign_operation(&fixture, operation);
        fixture.announce_rules(3);
        assert_eq!(fixture.submit_proposal(&proposal), Ok(()));
    }
}

#[test]
fn operation_that_earlier_rules_rejected_never_applies_under_version_4() {
    for rule_versions in [&[4][..], &[3, 4]] {
        for effective_day in [None, Some(30)] {
            let mut fixture = Fixture::with_legacy_rules();
            let Proposal { nonce, operation, .. } = sign_operation(&fixture, json!({"set_late_issues": {}})).proposal;
            let effective_height =
                effective_day.map_or(0, |day| Proposal::encode_effective_date(fixture.get_date(day)));
            let proposal = fixture.sign_proposal(Proposal { nonce, effective_height, operation }, &[0, 1]);
            fixture.submit_proposal(&proposal).unwrap_err();
            rule_versions.iter().for_each(|&rule_version| fixture.announce_rules(rule_version));
            // It is signed before the first block of version 4.
            let new_proposal = sign_operation(&fixture, json!({"set_late_issues": {}}));
            assert_eq!(fixture.submit_proposal(&proposal).unwrap_err(), "the operation has nonce 0; expected 1");
            assert_eq!(fixture.submit_proposal(&new_proposal), Ok(()));
        }
    }
}

#[test]
fn new_ledger_uses_no_nonce() {
    let mut fixture = Fixture::new();
    (0..2).for_each(|_| _ = fixture.commit_entries([]));
    assert_eq!(fixture.ledger.get_admin_view().next_nonce, 0);
}

/// Returns the nonces whose operations the upgrade has dropped.
fn list_dropped_nonces(fixture: &Fixture) -> Vec<u64> {
    let results = fixture.ledger.get_admin_view().results.into_iter();
    results
        .filter(|it| it.error.as_ref().is_some_and(|error| error.contains("version 4 drops")))
        .map(|it| it.nonce)
        .collect()
}

#[test]
fn copied_field_of_rule_version_2_undoes_no_operation_with_a_lower_nonce() {
    for rule_versions in [&[4][..], &[3, 4]] {
        let mut fixture = Fixture::with_rule_version(2);
        fixture.schedule_operation(1, create_ration(20, 30));
        // The officers name only the period, and the proposal copies the limit of 50 kg.
        fixture.schedule_operation(2, create_ration(50, 15));
        fixture.report_day(1);
        rule_versions.iter().for_each(|&rule_version| fixture.announce_rules(rule_version));
        assert_eq!((list_dropped_nonces(&fixture), fixture.ledger.get_admin_view().scheduled), (vec![1], vec![]));
        fixture.report_day(2);
        assert_eq!((get_ration(&fixture), list_dropped_nonces(&fixture)), ((20, 30), vec![1]));
    }
}

#[test]
fn dropped_operation_of_rule_version_2_is_listed_and_can_be_proposed_again() {
    let mut fixture = Fixture::with_rule_version(2);
    fixture.schedule_operation(1, create_ration(80, 15));
    fixture.apply_operation(json!({"set_ration": {"item": "kerosene", "household_limit": 3, "period_days": 7}}));
    fixture.announce_latest_rules();
    let error = fixture.ledger.get_admin_view().results.remove(0).error.unwrap();
    assert!(error.contains("scheduled for 2027-03-02") && error.ends_with("propose it again"), "{error}");
    fixture.schedule_operation(1, create_ration(80, 15));
    fixture.report_day(1);
    assert_eq!(get_ration(&fixture), (80, 15));
}

#[test]
fn set_back_schedules_again_only_the_operations_of_rule_version_3_and_later() {
    let mut fixture = Fixture::with_rule_version(2);
    fixture.schedule_operation(5, create_ration(80, 30));
    fixture.announce_rules(3);
    fixture.schedule_operation(5, json!({"set_register_required": true}));
    fixture.schedule_operation(9, json!({"set_late_issues": null}));
    fixture.set_day(5);
    fixture.announce_latest_rules();
    fixture.set_day(0);
    let scheduled_nonces = Vec::from_iter(fixture.ledger.get_admin_view().scheduled.iter().map(|it| it.nonce));
    assert_eq!(
        (scheduled_nonces, list_dropped_nonces(&fixture), get_ration(&fixture)),
        (vec![1, 2], vec![0], (50, 30))
    );
}
