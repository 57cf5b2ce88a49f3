//! Which entries proceed, wait or are asked about (rules D3 and D4).

use serde_json::json;
use slotledger_ledger::{DateReport, Entry, Outcome};

use super::valley::{DAY_MS, HOUR_MS, Valley, create_ration, get_date};
use crate::calendar::{DateRefusal, LedgerState};

impl Valley {
    /// Submits a daily ration, and describes the reply.
    fn submit_ration(&mut self, depot: usize, answer: Option<&str>) -> &'static str {
        match self.submit_request(depot, create_ration("bread", self.now_ms as u64), answer) {
            Ok(()) => "accepted",
            Err(DateRefusal::Unsettled(_)) => "waits",
            Err(DateRefusal::Question(_)) => "asks",
            Err(refusal) => panic!("{refusal}"),
        }
    }

    /// Returns the value of the answer that starts with `prefix`.
    fn find_answer(&mut self, depot: usize, prefix: impl ToString) -> String {
        let Err(DateRefusal::Question(question)) = self.submit_request(depot, create_ration("bread", 1), None) else {
            panic!("depot {depot} asks nothing");
        };
        let mut values = question.answers.iter().map(|answer| answer.fields["current_date"].as_str().unwrap());
        values.find(|value| value.starts_with(&prefix.to_string())).unwrap().to_owned()
    }
}

#[test]
fn ration_waits_from_midnight_until_the_ledger_has_the_new_date_and_other_entries_do_not() {
    let mut valley = Valley::new(7, 0);
    valley.now_ms = DAY_MS - 120_000;
    valley.run_for(115);
    valley.now_ms += 5_000;
    assert_eq!(valley.submit_ration(0, None), "waits");
    for request in [create_ration("rice", 1), json!({"kind": "receive", "item": "bread", "quantity": 1})] {
        assert_eq!(valley.submit_request(0, request, None), Ok(()));
    }
    valley.run_tick(|depot| depot < 4);
    assert_eq!(valley.submit_ration(0, None), "waits");
    valley.run_tick(|depot| depot == 4);
    assert_eq!(valley.submit_ration(0, None), "accepted");
}

#[test]
fn no_timeout_admits_an_entry_after_a_long_outage() {
    let mut valley = Valley::after_outage(0, 7);
    valley.sign_in_device(0, 0);
    valley.run_for(45);
    assert_eq!([0, 1].map(|depot| valley.submit_ration(depot, None)), ["waits"; 2]);
    for duration_s in [10, 3600] {
        valley.run_for(duration_s);
        assert_eq!([0, 1].map(|depot| valley.submit_ration(depot, None)), ["asks"; 2]);
    }
    let answer = valley.find_answer(0, get_date(7));
    assert_eq!([Some(&*answer), None].map(|answer| valley.submit_ration(0, answer)), ["waits"; 2]);
    assert!(valley.set_day(7));
    valley.run_for(5);
    assert_eq!([0, 1].map(|depot| valley.submit_ration(depot, None)), ["accepted"; 2]);
    valley.run_for(3600);
    assert_eq!([0, 1].map(|depot| valley.submit_ration(depot, None)), ["accepted", "waits"]);
}

#[test]
fn pending_entry_is_held_for_the_date_of_one_device_until_the_ledger_has_it() {
    let mut valley = Valley::new(7, 0);
    valley.run_for(10);
    for request in [json!({"kind": "flag", "household": 1}), create_ration("rice", 1)] {
        valley.submit_request(0, request, None).unwrap();
    }
    valley.hosts.iter_mut().for_each(|host| host.has_chip = false);
    valley.cut_power(40 * DAY_MS);
    valley.sign_in_device(0, 0);
    valley.review_host(0, LedgerState::Stale);
    assert_eq!(valley.hosts[0].review.as_ref().unwrap().hold.as_ref().and_then(|hold| hold.first_ticket), Some(2));
    assert_eq!(valley.run_for(3600), [Outcome::Applied]);
    assert!(valley.submit_request(0, json!({"kind": "flag", "household": 2}), None).is_err());
    (1..4).for_each(|depot| valley.state_date(depot, true));
    assert_eq!((valley.run_for(10), valley.get_ledger_day()), (vec![Outcome::Applied], 40));
}

#[test]
fn date_that_is_too_far_ahead_for_reports_counts_from_the_first_request() {
    let mut valley = Valley::new(7, 0);
    valley.cut_power(120 * DAY_MS);
    assert_eq!(valley.submit_ration(0, None), "waits");
    valley.run_for(60);
    assert_eq!((valley.get_ledger_day(), valley.submit_ration(0, None)), (0, "asks"));
}

#[test]
fn depot_with_a_clock_ahead_issues_once_the_others_have_confirmed_the_date_for_45_s() {
    let mut valley = Valley::new(7, 0);
    valley.hosts[0].error_ms = 40 * DAY_MS;
    for _ in 0..2 {
        valley.run_for(45);
        assert_eq!((valley.ledger.get_date_status().is_confirmed, valley.submit_ration(0, None)), (true, "waits"));
        valley.run_for(10);
        assert_eq!(valley.submit_ration(0, None), "accepted");
        valley.stall_tick();
    }
    valley.run_for(60);
    // The process is paused.
    valley.now_ms += 20_000;
    assert_eq!(valley.submit_ration(0, None), "waits");
}

#[test]
fn true_answer_ends_the_wait_of_a_depot_whose_clock_is_behind() {
    let mut valley = Valley::new(7, 0);
    valley.cut_power(9 * DAY_MS);
    valley.hosts[0].error_ms = -2 * DAY_MS;
    valley.run_for(60);
    let (other_answer, answer) = (valley.find_answer(0, "other"), valley.find_answer(0, get_date(9)));
    assert_eq!([Some(&*other_answer), None].map(|answer| valley.submit_ration(0, answer)), ["waits", "asks"]);
    assert_eq!(valley.submit_ration(0, Some(&answer)), "accepted");
    // The clock stays disqualified, so the other depots' confirmation suffices from now on.
    valley.now_ms += DAY_MS;
    valley.run_for(60);
    assert_eq!((valley.get_ledger_day(), valley.submit_ration(0, None)), (10, "accepted"));
}

#[test]
fn retried_answer_states_nothing_on_the_next_day() {
    let mut valley = Valley::after_outage(0, 0);
    valley.run_for(60);
    let answer = valley.find_answer(0, get_date(0));
    assert_eq!(valley.submit_ration(0, Some(&answer)), "accepted");
    valley.run_for(5);
    valley.cut_power(DAY_MS);
    valley.run_for(60);
    assert_eq!(valley.submit_ration(0, Some(&answer)), "asks");
}

#[test]
fn later_statement_or_a_dispute_outweighs_a_confirmation() {
    // The number of depots whose clocks lack a day, and the replies before and after depot 6 states the true date.
    for (lagging_count, expected) in [(6, ["accepted", "waits"]), (4, ["asks", "waits"])] {
        let mut valley = Valley::new(7, 0);
        valley.cut_power(DAY_MS);
        valley.hosts[..lagging_count].iter_mut().for_each(|host| host.error_ms = -DAY_MS);
        valley.run_for(60);
        let first_reply = valley.submit_ration(6, None);
        valley.state_date(6, true);
        valley.run_for(60);
        assert_eq!([first_reply, valley.submit_ration(6, None)], expected);
    }
}

#[test]
fn statement_of_the_ledgers_date_outweighs_a_dispute() {
    let mut valley = Valley::new(7, 2);
    valley.lies = vec![Entry::DateReport(DateReport::Calendar { date: get_date(40) })];
    valley.hosts[3..].iter_mut().for_each(|host| host.error_ms = 40 * DAY_MS);
    valley.run_for(60);
    let answer = valley.find_answer(0, get_date(0));
    assert_eq!((valley.get_ledger_day(), valley.submit_ration(0, Some(&answer))), (0, "accepted"));
}

#[test]
fn depot_with_a_correct_clock_holds_its_queue_while_the_date_is_ahead_and_then_gives_each_true_periods_ration() {
    let mut valley = Valley::new(7, 0);
    valley.submit_request(0, create_ration("rice", 1), None).unwrap();
    assert_eq!(valley.run_for(10), [Outcome::Applied]);
    valley.submit_request(0, create_ration("rice", 1), None).unwrap();
    assert_eq!(valley.hosts[0].review.as_ref().unwrap().reviewed_dates, get_date(0)..=get_date(0));
    valley.hosts[2..].iter_mut().for_each(|host| host.error_ms = 40 * DAY_MS);
    valley.run_tick(|depot| depot > 0);
    assert_eq!((valley.run_for(60), valley.get_ledger_day(), valley.submit_ration(0, None)), (vec![], 40, "asks"));
    assert!(!valley.set_day(0));

    valley.hosts.iter_mut().for_each(|host| host.error_ms = 0);
    valley.run_for(10);
    assert!(valley.set_day(0));
    assert_eq!(valley.run_for(10)[0].rejection().unwrap().code(), "household_limit");
    valley.now_ms += 7 * DAY_MS + HOUR_MS;
    valley.run_for(10);
    valley.submit_request(0, create_ration("rice", 1), None).unwrap();
    assert_eq!(valley.run_for(10), [Outcome::Applied]);
}

#[test]
fn slow_clocks_confirm_nothing_to_a_depot_that_has_just_passed_midnight() {
    let mut valley = Valley::new(7, 2);
    valley.lies = vec![Entry::DateReport(DateReport::Calendar { date: get_date(0) })];
    valley.hosts[2..].iter_mut().for_each(|host| host.error_ms = -300_000);
    valley.now_ms = DAY_MS;
    valley.run_for(120);
    assert!(valley.ledger.get_date_status().is_confirmed);
    assert_ne!(valley.submit_ration(0, None), "accepted");
    valley.run_for(190);
    assert_eq!((valley.get_ledger_day(), valley.submit_ration(0, None)), (1, "accepted"));
}

#[test]
fn depot_with_a_correct_clock_asks_nothing_in_a_stall_across_midnight() {
    let mut valley = Valley::new(7, 0);
    valley.run_for(10);
    valley.now_ms = DAY_MS;
    (0..100).for_each(|_| valley.stall_tick());
    assert_eq!(valley.submit_ration(0, None), "waits");
}

#[test]
fn no_movement_or_stocktake_gets_a_lagging_date() {
    let mut valley = Valley::after_outage(0, 3);
    valley.sign_in_device(0, 0);
    valley.run_for(60);
    for depot in [0, 1] {
        assert!(valley.submit_request(depot, json!({"kind": "receive", "item": "rice", "quantity": 1}), None).is_err());
        assert!(valley.submit_request(depot, create_ration("rice", 1), None).is_err());
        assert_eq!(valley.submit_request(depot, json!({"kind": "flag", "household": 1}), None), Ok(()));
    }
    let dates =
        [0, 1].map(|depot| valley.hosts[depot].calendar.get_today(&valley.ledger, valley.read_clock(depot)).ok());
    assert_eq!(dates, [Some(get_date(3)), None]);
}

#[test]
fn document_of_the_new_day_waits_for_the_ledger_instead_of_being_refused_as_a_future_one() {
    let mut valley = Valley::new(7, 0);
    valley.now_ms = DAY_MS;
    let results = [0, 1].map(|day| {
        let receipt = json!({"kind": "receive", "item": "rice", "quantity": 1, "occurred_on": get_date(day)});
        valley.submit_request(0, receipt, None).is_ok()
    });
    assert_eq!(results, [true, false]);
}

#[test]
fn answer_states_nothing_unless_a_question_has_offered_its_date() {
    let mut valley = Valley::new(7, 0);
    valley.run_for(60);
    let answer = format!("{}@{}", get_date(40), 1000 * valley.now_ms);
    assert_eq!(valley.submit_ration(0, Some(&answer)), "accepted");
    assert!(get_date(40).to_string().parse::<crate::DateAnswer>().is_err());
}
