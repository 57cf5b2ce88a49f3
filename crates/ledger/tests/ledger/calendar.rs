//! How reports and officers move the date (rules D2, D3 and D7).

use serde_json::json;
use slotledger_ledger::{Boot, DateReport, Entry, Genesis, GenesisParameters, Operation, Update};

use crate::fixture::{Fixture, create_issue, create_parameters, parse_date};

impl Fixture {
    fn get_day(&self) -> u16 {
        self.ledger.date().count_days_since(self.get_date(0))
    }

    fn commit_reports(&mut self, depots: std::ops::Range<u16>, entry: Entry) {
        self.commit_entries(depots.map(|depot| (depot, entry.clone())));
    }

    fn list_due_reporters(&self, day_index: u16) -> Vec<u16> {
        (0..7).filter(|&depot| self.ledger.create_date_report(depot, self.get_date(day_index)).is_some()).collect()
    }
}

#[test]
fn date_needs_a_quorum_of_reports_and_never_falls() {
    let mut fixture = Fixture::new();
    fixture.report_date(0..4, "2027-04-01");
    fixture.report_date(0..4, "2027-04-02");
    assert_eq!(fixture.ledger.date(), parse_date("2027-03-01"));
    fixture.report_date(4..5, "2027-03-02");
    assert_eq!(fixture.ledger.date(), parse_date("2027-03-02"));
    fixture.advance_date("1970-01-01");
    assert_eq!(fixture.ledger.date(), parse_date("2027-03-02"));
}

#[test]
fn abstentions_complete_the_quorum_for_half_of_150_depots() {
    // The depots that report day 9, those that abstain, and the expected day.
    for (report_count, abstention_count, expected_day) in
        [(100, 0, 9), (99, 0, 0), (75, 25, 9), (75, 24, 0), (74, 76, 0), (49, 101, 0)]
    {
        let mut fixture = Fixture::with_depot_count(150);
        fixture.commit_reports(0..report_count, Entry::DateReport(DateReport::Calendar { date: fixture.get_date(9) }));
        fixture.commit_reports(150 - abstention_count..150, Entry::DateReport(DateReport::DateAbstention));
        assert_eq!(fixture.get_day(), expected_day, "{report_count} reports, {abstention_count} abstentions");
    }
}

#[test]
fn reports_advance_the_date_by_at_most_92_days() {
    let mut fixture = Fixture::new();
    fixture.report_day(93);
    assert_eq!((fixture.get_day(), fixture.ledger.get_date_status().disputing_date), (0, Some(fixture.get_date(93))));
    fixture.set_day(1);
    assert_eq!(fixture.get_day(), 93);
}

#[test]
fn more_than_f_elapsed_days_advance_the_date_once() {
    let mut fixture = Fixture::new();
    let report = fixture.ledger.create_elapsed_day_report(0).unwrap().decode();
    (0..3).for_each(|_| fixture.commit_reports(0..2, report.clone()));
    assert_eq!((fixture.get_day(), fixture.ledger.create_elapsed_day_report(0)), (0, None));
    fixture.commit_reports(2..3, report.clone());
    assert_eq!(fixture.get_day(), 1);
    fixture.commit_reports(0..7, report);
    assert_eq!(fixture.get_day(), 1);
}

#[test]
fn date_is_confirmed_by_half_and_disputed_by_more_than_f() {
    let mut fixture = Fixture::new();
    let get_status = |fixture: &Fixture| {
        let status = fixture.ledger.get_date_status();
        (status.is_confirmed, status.disputing_date)
    };
    fixture.report_date(0..3, "2027-03-01");
    fixture.report_date(5..7, "2030-01-01");
    assert_eq!(get_status(&fixture), (false, None));
    fixture.report_date(3..4, "2027-03-01");
    fixture.report_date(4..5, "2027-03-05");
    assert_eq!(get_status(&fixture), (true, Some(parse_date("2027-03-05"))));
    fixture.commit_reports(3..5, Entry::Boot(Boot { boot_id: 1 }));
    assert_eq!(get_status(&fixture), (false, None));
}

#[test]
fn depots_that_agree_with_the_ledger_report_only_until_another_has_its_confirmation() {
    let mut fixture = Fixture::new();
    fixture.restart_depots();
    assert_eq!(fixture.list_due_reporters(0), [0; 0]);
    fixture.commit_entries([(6, fixture.ledger.create_date_report(6, None).unwrap().decode())]);
    assert_eq!((fixture.list_due_reporters(0).len(), fixture.ledger.create_date_report(6, None)), (7, None));
    fixture.report_date(0..4, "2027-03-01");
    assert_eq!(fixture.list_due_reporters(0), [6]);
    assert_eq!(fixture.list_due_reporters(1).len(), 7);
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
fn officers_set_the_date_back_only_to_one_that_half_of_the_depots_report() {
    let mut fixture = Fixture::new();
    fixture.set_day(1000);
    fixture.correct_clocks(0..3, 29);
    assert!(fixture.propose_day(29).unwrap_err().contains("4 depots report, and 3 report 2027-03-30"));
    fixture.correct_clocks(3..4, 29);
    assert!(fixture.propose_day(28).is_err() && fixture.propose_day(30).is_err());
    assert_eq!((fixture.propose_day(29), fixture.get_day()), (Ok(()), 29));
}

#[test]
fn old_report_of_a_depot_that_is_off_confirms_no_set_back() {
    let mut fixture = Fixture::new();
    fixture.report_day(1);
    fixture.correct_clocks(2..7, 2);
    fixture.correct_clocks(5..7, 1);
    assert!(fixture.propose_day(1).unwrap_err().contains("and 2 report"));
}

#[test]
fn setting_the_date_back_by_a_period_grants_no_second_ration() {
    let mut fixture = Fixture::new();
    fixture.advance_date("2027-04-01");
    fixture.assert_applied(0, create_issue(1, 50));
    fixture.set_day(29);
    fixture.assert_rejected(0, create_issue(1, 1), "household_limit");
}

#[test]
fn half_of_the_clocks_grant_no_second_ration() {
    let mut fixture = Fixture::with_depot_count(4);
    fixture.assert_applied(0, create_issue(1, 50));
    fixture.report_date(2..4, "2027-03-31");
    fixture.assert_rejected(0, create_issue(1, 50), "household_limit");
}

#[test]
fn utc_offset_is_part_of_the_genesis_and_of_the_state() {
    let mut parameters = create_parameters();
    parameters.catalog.utc_offset = "+08:00".parse().unwrap();
    let mut fixture = Fixture::from_parameters(parameters.clone());
    assert_ne!(fixture.genesis.chain_id(), Fixture::new().genesis.chain_id());
    let genesis_json = json!(fixture.genesis);
    assert_eq!(genesis_json["utc_offset"], "+08:00");
    assert_eq!(serde_json::from_value::<Genesis>(genesis_json).unwrap(), fixture.genesis);
    assert!(Genesis::from_parameters(GenesisParameters { rule_version: 3, ..parameters }).is_err());

    let operation = Operation::Update(Update::SetUtcOffset { utc_offset: "-03:30".parse().unwrap() });
    assert!(Fixture::with_rule_version(3).submit_operation(operation.clone()).is_err());
    fixture.submit_operation(operation).unwrap();
    let stored_catalog = postcard::from_bytes(&postcard::to_stdvec(fixture.ledger.catalog()).unwrap());
    assert_eq!(stored_catalog.as_ref(), Ok(fixture.ledger.catalog()));
    assert_eq!(fixture.ledger.catalog().utc_offset.to_seconds(), -12_600);
}

#[test]
fn block_with_a_dated_entry_defers_a_change_of_the_date_to_the_next_block() {
    for is_set_by_officers in [false, true] {
        let mut fixture = Fixture::new();
        fixture.assert_applied(6, create_issue(1, 50));
        let (date, issue) = (fixture.get_date(30), fixture.resolve_request(create_issue(1, 50)).decode());
        let changes = match is_set_by_officers {
            true => {
                let proposal = fixture.sign_proposal(fixture.create_proposal(Operation::SetDate(date)), &[0, 2]);
                let requests = proposal.to_requests().unwrap();
                Vec::from_iter(requests.iter().map(|it| (0, fixture.ledger.resolve_request(it).unwrap().decode())))
            }
            false => Vec::from_iter((0..5).map(|depot| (depot, Entry::DateReport(DateReport::Calendar { date })))),
        };
        let execution = fixture.commit_entries(changes.into_iter().chain([(6, issue)]));
        assert!(!execution.outcomes.last().unwrap().is_applied());
        assert_eq!((fixture.get_day(), fixture.ledger.get_next_block_date()), (0, date));
        fixture.assert_applied(6, create_issue(1, 50));
        assert_eq!((fixture.get_day(), fixture.ledger.get_date_status().is_set_by_officers), (30, is_set_by_officers));
    }
}
