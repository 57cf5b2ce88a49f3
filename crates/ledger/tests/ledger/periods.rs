//! A household gets its due, whatever happens to the date and to the ration.

use serde_json::json;
use slotledger_ledger::{Boot, DateReport, Entry, Operation, Proposal};

use crate::fixture::{Fixture, create_issue, create_lot_receive, parse_date};

/// Returns whether card 1 gets a whole ration of rice.
fn issue_ration(fixture: &mut Fixture) -> bool {
    fixture.submit_request(0, create_issue(1, 50)).outcomes[0].is_applied()
}

fn set_ration(fixture: &mut Fixture, household_limit: Option<u64>, period_days: Option<u16>) -> Result<(), String> {
    fixture.submit_operation(Operation::SetRation { item: "rice".to_owned(), household_limit, period_days })
}

#[test]
fn mistyped_and_corrected_date_gives_one_ration_per_period() {
    // Each step sets the date, in days since the genesis, and may expect a ration to be given or refused. Every depot
    // reports the date of a set-back, so that date is the true one.
    let histories: [&[(u16, Option<bool>)]; 7] = [
        &[(0, Some(true)), (365, None), (1, Some(false)), (30, Some(true))],
        &[(32, Some(true)), (2, Some(false)), (30, Some(true)), (33, Some(false))],
        &[(365, Some(true)), (1, Some(false)), (30, Some(true)), (360, Some(true))],
        &[(0, Some(true)), (365, Some(true)), (1, Some(false)), (30, Some(false)), (60, Some(true))],
        &[(35, Some(true)), (5, Some(false)), (35, Some(true)), (60, Some(true))],
        &[(35, None), (5, Some(true)), (35, Some(true)), (36, Some(false))],
        &[(400, Some(true)), (35, None), (3, Some(false)), (400, Some(true)), (420, Some(true))],
    ];
    for history in histories {
        let mut fixture = Fixture::new();
        for &(elapsed_days, expected_result) in history {
            fixture.set_day(elapsed_days);
            assert_eq!(
                expected_result.map(|_| issue_ration(&mut fixture)),
                expected_result,
                "day {elapsed_days} of {history:?}"
            );
        }
    }
}

#[test]
fn set_back_that_no_depot_reports_moves_no_collection() {
    for wrong_day in [29, 2] {
        let mut fixture = Fixture::new();
        fixture.advance_days(30);
        assert!(issue_ration(&mut fixture));
        fixture.assert_set_back_rejected(wrong_day);
        fixture.advance_date("2027-03-31");
        assert!(!issue_ration(&mut fixture));
    }
}

#[test]
fn report_of_a_corrected_clock_no_longer_counts() {
    let mut fixture = Fixture::new();
    let today = fixture.ledger.date();
    for depot in 0..7 {
        fixture.report_date(depot..depot + 1, "2027-04-10");
        let withdrawal = fixture.ledger.create_date_report(depot, today).unwrap().decode();
        fixture.commit_entries([(depot, if depot % 2 == 0 { Entry::Boot(Boot { boot_id: 1 }) } else { withdrawal })]);
        assert_eq!((fixture.ledger.date(), fixture.ledger.create_date_report(depot, today)), (today, None));
    }
}

#[test]
fn reports_beside_an_issue_keep_the_next_block_from_an_expired_lot() {
    let mut fixture = Fixture::new();
    fixture.assert_applied(0, create_lot_receive("A", Some("2027-03-01")));
    let issue = fixture
        .resolve_request(json!({"kind": "issue", "item": "amoxicillin", "quantity": 1, "lot": "A", "household": 1}));
    let reports =
        (2..7).map(|depot| (depot, Entry::DateReport(DateReport::Calendar { date: parse_date("2027-03-02") })));
    let execution = fixture.commit_entries([(0, issue.decode())].into_iter().chain(reports));
    assert_eq!((execution.outcomes[0].is_applied(), fixture.ledger.date()), (true, parse_date("2027-03-01")));
    let execution = fixture.commit_entries([(0, issue.decode())]);
    assert_eq!(execution.outcomes[0].rejection().unwrap().code(), "expired_lot");
}

#[test]
fn smaller_committee_counts_the_existing_reports() {
    let mut fixture = Fixture::new();
    fixture.report_date(0..4, "2027-03-02");
    assert_eq!(fixture.ledger.date(), parse_date("2027-03-01"));
    fixture.suspend_depots(&[5, 6]).unwrap();
    assert_eq!(fixture.ledger.date(), parse_date("2027-03-02"));
}

#[test]
fn changed_period_counts_exactly_the_collections_within_it() {
    let mut fixture = Fixture::new();
    set_ration(&mut fixture, None, None).unwrap();
    for quantity in [10, 20, 5] {
        fixture.advance_days(7);
        fixture.assert_applied(0, create_issue(1, quantity));
    }
    for (period_days, expected_usage) in [(30, 35), (7, 5), (14, 25), (30, 35)] {
        set_ration(&mut fixture, Some(50), Some(period_days)).unwrap();
        assert_eq!(fixture.get_rice_allowance(1).used, expected_usage);
    }
    fixture.advance_days(100);
    assert!(
        set_ration(&mut fixture, Some(50), Some(180)).unwrap_err().ends_with("make the change effective on 2027-08-28")
    );
}

#[test]
fn period_can_be_a_calendar_month_and_a_change_can_wait_for_a_date() {
    let mut fixture = Fixture::new();
    fixture
        .apply_operation(json!({"set_item": {"code": "rice", "category": "ration", "unit": "kg", "period_months": 1}}));
    assert_eq!(fixture.ledger.catalog().items[0].packs["bag"], 25);
    let operation = Operation::SetRation { item: "rice".to_owned(), household_limit: Some(40), period_days: None };
    let effective_height = Proposal::encode_effective_date(parse_date("2027-04-01"));
    let proposal = Proposal { effective_height, ..fixture.create_proposal(operation) };
    fixture.submit_proposal(&fixture.sign_proposal(proposal, &[0, 1])).unwrap();
    assert!(issue_ration(&mut fixture));
    for (date, expected_remainder, expected_renewal) in
        [("2027-03-31", 0, "2027-04-01"), ("2027-04-01", 40, "2027-05-01"), ("2028-02-29", 40, "2028-03-01")]
    {
        fixture.advance_days(parse_date(date).count_days_since(fixture.ledger.date()));
        let allowance = fixture.get_rice_allowance(1);
        assert_eq!((allowance.remaining, allowance.renews_on), (expected_remainder, parse_date(expected_renewal)));
    }
}
