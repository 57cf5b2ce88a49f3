//! What the depots report, and how the ledger's date follows (rules D1 and D2).

use slotledger_ledger::{Boot, DateReport, Entry, Operation, Update};

use super::valley::{DAY_MS, HOUR_MS, Valley, create_ration, get_date};
use crate::calendar::DateSource;

impl Valley {
    /// Returns seven depots without clock chips, which have been off for `off_days` since 08:00 on day 0.
    pub fn after_outage(liar_count: usize, off_days: i64) -> Self {
        let mut valley = Self::new(7, liar_count);
        valley.hosts.iter_mut().for_each(|host| host.has_chip = false);
        valley.cut_power(off_days * DAY_MS);
        valley
    }

    fn get_source(&self, depot: usize) -> Option<DateSource> {
        self.hosts[depot].calendar.get_own_date(&self.ledger, self.read_clock(depot)).map(|(_, source)| source)
    }

    fn count_alarms(&self) -> usize {
        self.hosts.iter().filter_map(|host| host.calendar.alarm()).count()
    }
}

#[test]
fn correct_clocks_report_once_a_day_and_not_after_a_start_or_a_power_cut() {
    let mut valley = Valley::new(150, 0);
    assert_eq!(valley.submit_request(0, create_ration("bread", 1), None), Ok(()));
    valley.run_for(60);
    valley.cut_power(HOUR_MS);
    valley.run_for(60);
    assert_eq!(valley.report_count, 0);
    for day in 1..4 {
        valley.now_ms = day * DAY_MS - 30_000;
        valley.run_for(25);
        assert_eq!(valley.get_ledger_day(), day - 1);
        valley.run_for(60);
        assert_eq!((valley.get_ledger_day(), valley.report_count, valley.count_alarms()), (day, 150 * day as usize, 0));
    }
}

#[test]
fn lies_of_49_depots_move_no_date_stop_no_issue_and_cost_each_other_depot_one_report() {
    let mut valley = Valley::new(150, 49);
    valley.run_for(10);
    let date_lies = [-1, 0, 1, 92, 3650].map(|day| Entry::DateReport(DateReport::Calendar { date: get_date(day) }));
    let other_lies = [
        Entry::DateReport(DateReport::DateAbstention),
        Entry::Boot(Boot { boot_id: 1 }),
        Entry::DateReport(DateReport::ElapsedDay { change_count: 0 }),
    ];
    for (card, lie) in (1..).zip(date_lies.into_iter().chain(other_lies)) {
        valley.lies = vec![lie];
        valley.run_for(10);
        assert_eq!(valley.submit_request(0, create_ration("bread", card), None), Ok(()));
        assert!(valley.run_for(5)[0].is_applied());
    }
    assert_eq!((valley.get_ledger_day(), valley.report_count), (0, 101));
    valley.now_ms = DAY_MS;
    valley.run_for(5);
    assert_eq!(valley.get_ledger_day(), 1);
}

#[test]
fn liars_and_wrong_devices_below_half_do_not_move_the_date_of_hosts_without_a_source() {
    for (lead_days, liar_count) in [1, 2, 40, 92, 93, 3650].into_iter().flat_map(|days| [(days, 0), (days, 2)]) {
        let mut valley = Valley::after_outage(liar_count, 0);
        valley.lies = vec![
            Entry::DateReport(DateReport::Calendar { date: get_date(lead_days) }),
            Entry::DateReport(DateReport::ElapsedDay { change_count: 0 }),
        ];
        for _ in 0..3 {
            valley.cut_power(0);
            (0..3 - liar_count).for_each(|depot| valley.sign_in_device(depot, lead_days * DAY_MS));
            valley.run_for(300);
        }
        assert_eq!(valley.get_ledger_day(), 0, "{lead_days} days ahead, {liar_count} liars");
    }
}

#[test]
fn long_outage_raises_the_alarm_until_half_of_the_depots_have_a_source() {
    let mut valley = Valley::after_outage(0, 15);
    for depot in 0..3 {
        valley.sign_in_device(depot, 0);
        valley.run_for(60);
        assert_eq!((valley.get_ledger_day(), valley.count_alarms()), (0, 7));
    }
    let alarm = valley.hosts[6].calendar.alarm().unwrap();
    assert!(alarm.contains(&format!("{} at depots [0, 1, 2]", get_date(15))), "{alarm}");
    valley.state_date(3, false);
    valley.run_for(60);
    assert_eq!((valley.get_ledger_day(), valley.count_alarms()), (15, 0));
}

#[test]
fn depots_that_are_off_every_night_follow_half_of_them() {
    let mut valley = Valley::after_outage(0, 0);
    for day in 1..=30 {
        valley.cut_power(day * DAY_MS + 8 * HOUR_MS - valley.now_ms);
        (0..4).for_each(|depot| valley.sign_in_device(depot, 0));
        valley.run_for(60);
        assert_eq!((valley.get_ledger_day(), valley.submit_request(6, create_ration("bread", 1), None)), (day, Ok(())));
        assert!(valley.run_for(5)[0].is_applied());
    }
}

#[test]
fn days_keep_counting_after_every_clock_is_reset() {
    for error_days in [-20_000, 20_000] {
        let mut valley = Valley::new(7, 0);
        valley.hosts.iter_mut().for_each(|host| host.error_ms = error_days * DAY_MS);
        valley.run_for(60);
        for day in 1..=10 {
            valley.now_ms += 23 * HOUR_MS;
            valley.run_for(60);
            assert_eq!(valley.get_ledger_day(), day - 1);
            valley.now_ms += HOUR_MS + 600_000;
            valley.run_for(60);
            assert_eq!((valley.get_ledger_day(), valley.count_alarms()), (day, 7));
        }
    }
}

#[test]
fn date_that_is_ahead_of_the_clocks_waits_for_them() {
    let mut valley = Valley::new(7, 0);
    valley.set_day(2);
    for _ in 0..2 {
        valley.run_for(60);
        valley.now_ms += 25 * HOUR_MS;
    }
    valley.run_for(60);
    assert_eq!(valley.get_ledger_day(), 2);
}

#[test]
fn statement_overrules_a_device_which_overrules_the_host() {
    let mut valley = Valley::new(7, 0);
    assert_eq!(valley.get_source(0), Some(DateSource::HostClock));
    valley.sign_in_device(0, 5 * DAY_MS);
    assert_eq!(valley.get_source(0), Some(DateSource::Device));
    valley.state_date(0, false);
    assert_eq!(valley.get_source(0), Some(DateSource::HostClock));
    valley.hosts[0].error_ms = 3 * DAY_MS;
    assert_eq!(valley.get_source(0), Some(DateSource::Statement));
    valley.now_ms += HOUR_MS;
    valley.sign_in_device(0, 5 * DAY_MS);
    assert_eq!(valley.get_source(0), None);
    valley.state_date(0, true);
    valley.now_ms += 3 * DAY_MS + 15 * HOUR_MS;
    let own_date = valley.hosts[0].calendar.get_own_date(&valley.ledger, valley.read_clock(0));
    assert_eq!(own_date, Some((get_date(4), DateSource::Statement)));
}

#[test]
fn host_without_a_chip_is_a_source_again_only_if_its_clock_lacks_no_hours() {
    let confirmations: [fn(&mut Valley); 3] = [
        |valley| valley.sign_in_device(0, 0),
        |valley| valley.state_date(0, true),
        |valley| _ = valley.run_for(25 * 3600),
    ];
    for (confirm_clock, off_ms) in confirmations.into_iter().flat_map(|it| [(it, 60_000), (it, 5 * HOUR_MS)]) {
        let mut valley = Valley::new(4, 0);
        valley.hosts[0].has_chip = false;
        valley.reboot_host(0, off_ms);
        valley.run_for(120);
        assert_eq!((valley.ledger.get_date_status().is_confirmed, valley.get_source(0)), (true, None));
        confirm_clock(&mut valley);
        valley.run_for(5);
        valley.restart_process(0);
        assert_eq!(valley.get_source(0), (off_ms < HOUR_MS).then_some(DateSource::HostClock));
    }
}

#[test]
fn stated_time_does_not_shift_when_officers_correct_the_utc_offset() {
    let mut valley = Valley::new(7, 0);
    let create_operation = |text: &str| Operation::Update(Update::SetUtcOffset { utc_offset: text.parse().unwrap() });
    valley.now_ms = 17 * HOUR_MS;
    assert!(valley.commit_operation(create_operation("0")));
    (0..7).for_each(|depot| valley.state_date(depot, true));
    assert!(valley.commit_operation(create_operation("+08:00")));
    valley.run_for(60);
    assert_eq!((valley.get_ledger_day(), valley.get_source(0)), (0, Some(DateSource::HostClock)));
}
