//! The agreed date and ration periods.

use serde_json::json;
use slotledger_ledger::DepotCalendar;

use crate::fixture::{DEPOT_COUNT, Fixture, create_issue, parse_date};

const HOUR_US: i64 = 3_600_000_000;

/// Polls every depot's calendar hourly for `day_count` days after a restart with the wall clock at `wall_date`.
fn run_calendars(fixture: &mut Fixture, wall_date: &str, day_count: i64) {
    let mut calendars = vec![DepotCalendar::default(); DEPOT_COUNT.into()];
    for hour in 0..=24 * day_count {
        let unix_seconds = i64::from(parse_date(wall_date).to_epoch_days()) * 86_400 + hour * 3600;
        let entries: Vec<_> = (0..)
            .zip(&mut calendars)
            .filter_map(|(depot, calendar)| {
                let date = calendar.estimate_date(fixture.ledger.date(), unix_seconds, hour * HOUR_US);
                Some((depot, fixture.ledger.create_date_report(depot, date)?.decode()))
            })
            .collect();
        fixture.commit_entries(entries);
    }
}

#[test]
fn date_needs_half_of_the_depots_and_never_falls() {
    let mut fixture = Fixture::new();
    fixture.report_date(0..3, "2100-01-01");
    fixture.report_date(0..3, "2100-01-02");
    assert_eq!(fixture.ledger.date(), parse_date("2027-03-01"));
    fixture.report_date(3..4, "2027-03-02");
    assert_eq!(fixture.ledger.date(), parse_date("2027-03-02"));
    fixture.advance_date("1970-01-01");
    assert_eq!(fixture.ledger.date(), parse_date("2027-03-02"));
}

#[test]
fn allowance_renews_on_the_first_day_of_a_period() {
    let mut fixture = Fixture::new();
    fixture.assert_applied(0, create_issue(1, 50));
    fixture.advance_date("2027-03-30");
    fixture.assert_rejected(0, create_issue(1, 1), "household_limit");
    fixture.advance_date("2027-03-31");
    fixture.assert_applied(0, create_issue(1, 50));
}

#[test]
fn days_keep_counting_after_every_clock_is_reset() {
    for reset_date in ["1970-01-01", "2099-12-01"] {
        let mut fixture = Fixture::new();
        run_calendars(&mut fixture, "2027-03-01", 10);
        assert_eq!(fixture.ledger.date(), parse_date("2027-03-11"));
        assert_eq!(fixture.ledger.get_next_sequence(0), 10);
        fixture.assert_applied(0, create_issue(1, 50));
        run_calendars(&mut fixture, reset_date, 19);
        assert_eq!(fixture.ledger.date(), parse_date("2027-03-30"));
        fixture.assert_rejected(0, create_issue(1, 1), "household_limit");
        run_calendars(&mut fixture, "2027-04-04", 0);
        assert_eq!(fixture.ledger.date(), parse_date("2027-04-04"));
    }
}

#[test]
fn officers_set_the_date_in_both_directions() {
    let mut fixture = Fixture::new();
    fixture.apply_operation(json!({"set_date": "2027-04-01"}));
    fixture.assert_applied(0, create_issue(1, 50));
    fixture.apply_operation(json!({"set_date": "2030-01-01"}));
    fixture.report_date(0..3, "2030-01-02");
    fixture.apply_operation(json!({"set_date": "2027-03-30"}));
    fixture.report_date(3..4, "2027-03-31");
    assert_eq!(fixture.ledger.date(), parse_date("2027-03-30"));
}

#[test]
fn setting_the_date_back_by_a_period_grants_no_second_ration() {
    let mut fixture = Fixture::new();
    fixture.advance_date("2027-04-01");
    fixture.assert_applied(0, create_issue(1, 50));
    fixture.apply_operation(json!({"set_date": "2027-03-30"}));
    fixture.assert_rejected(0, create_issue(1, 1), "household_limit");
}

#[test]
#[should_panic(expected = "known bug: half of the clocks start a period early")]
fn half_of_the_clocks_grant_no_second_ration() {
    let mut fixture = Fixture::with_depot_count(4);
    fixture.assert_applied(0, create_issue(1, 50));
    fixture.report_date(2..4, "2027-03-31");
    let execution = fixture.submit_request(0, create_issue(1, 50));
    assert!(!execution.outcomes[0].is_applied(), "known bug: half of the clocks start a period early");
}
