use slotledger_crypto::SecretKey;
use slotledger_ledger::{Batch, Block, Catalog, Entry, Genesis, GenesisParameters, Ledger};

use super::*;

const NODE_COUNT: NodeIndex = 7;
const DAY_MS: u64 = 86_400_000;

/// Seven calendars that hear each other, and their ledger.
struct Cluster {
    ledger: Ledger,
    start_date: Date,
    calendars: Vec<Calendar>,
    /// The depots that are off, and in whose windows a member forges bulletins with the liars' date.
    forged_depots: Vec<NodeIndex>,
    /// The depots that witness and report this many days after the ledger's date, whatever that is.
    liars: (Vec<NodeIndex>, u16),
}

impl Cluster {
    fn new() -> Self {
        let public_keys = (0..NODE_COUNT).map(|index| SecretKey::from_seed(&[index as u8; 32]).public_key());
        let parameters =
            GenesisParameters { catalog: Catalog::create_sample(), ..GenesisParameters::new(Vec::new(), public_keys) };
        let ledger = Ledger::new(&Genesis::from_parameters(parameters).unwrap());
        Self {
            start_date: ledger.date(),
            ledger,
            calendars: Vec::new(),
            forged_depots: Vec::new(),
            liars: (Vec::new(), 1),
        }
    }

    fn to_unix_ms(&self, day: u64) -> u64 {
        (u64::from(self.start_date.to_epoch_days()) + day) * DAY_MS + DAY_MS / 3
    }

    /// Boots all nodes and runs them for five minutes. Depots from 0 have continuous clocks at `continuous_days`, the
    /// others show `stopped_day`, and depots from 6 downwards have devices at `device_days`. Returns the ledger's day.
    fn run_morning(&mut self, continuous_days: &[u64], stopped_day: u64, device_days: &[u64]) -> u64 {
        self.calendars = (0..NODE_COUNT).map(|_| Calendar::new(&self.ledger)).collect();
        for (depot, &day) in (0..usize::from(NODE_COUNT)).rev().zip(device_days) {
            let unix_ms = self.to_unix_ms(day);
            self.calendars[depot].record_device_time("amina", unix_ms, 0);
        }
        let mut peers = Vec::from_iter((0..NODE_COUNT).map(|depot| PeerStatus { depot, ..PeerStatus::default() }));
        for (minute, depot) in (0..5).flat_map(|minute| (0..NODE_COUNT).map(move |depot| (minute, depot))) {
            let (index, ledger) = (usize::from(depot), &self.ledger);
            let continuous_day = continuous_days.get(index).copied();
            let unix_ms = self.to_unix_ms(continuous_day.unwrap_or(stopped_day));
            let clock =
                HostClock { unix_ms, monotonic_us: minute * 60_000_000, is_continuous: continuous_day.is_some() };
            peers[index].date = None;
            let false_date = ledger.date().add_days(self.liars.1);
            let dates = if self.forged_depots.contains(&depot) {
                Dates { own: ledger.date(), witnessed: Some(false_date) }
            } else if self.liars.0.contains(&depot) {
                Dates { own: false_date, witnessed: Some(false_date) }
            } else {
                self.calendars[index].estimate_dates(ledger, &peers, clock)
            };
            peers[index].date = dates.witnessed;
            if let Some(entry) = ledger.create_date_report(depot, dates.own) {
                let block = Block { height: ledger.height() + 1, batches: vec![Batch { depot, entries: vec![entry] }] };
                self.ledger.apply(ledger.execute(&block).unwrap());
            }
        }
        self.ledger.date().count_days_since(self.start_date).into()
    }

    fn count_alarms(&self) -> usize {
        self.calendars.iter().filter_map(Calendar::alarm).count()
    }
}

#[test]
fn depots_that_are_off_every_night_learn_the_date_from_more_than_f_witnesses() {
    let mut cluster = Cluster::new();
    for day in 0..=30 {
        assert_eq!((cluster.run_morning(&[day], day / 2, &[day, day]), cluster.count_alarms()), (day, 0));
    }
}

#[test]
fn long_outage_raises_the_alarm_until_half_of_the_depots_witness_the_date() {
    let mut cluster = Cluster::new();
    assert_eq!((cluster.run_morning(&[15], 0, &[15]), cluster.count_alarms()), (0, 7));
    assert_eq!((cluster.run_morning(&[15], 0, &[15, 15]), cluster.count_alarms()), (0, 7));
    assert_eq!((cluster.run_morning(&[15], 0, &[15, 15, 15]), cluster.count_alarms()), (15, 0));
    assert_eq!(cluster.run_morning(&[], 0, &[40, 40, 40, 40]), 40);
}

#[test]
#[should_panic(expected = "known bug: the date lags after a long outage")]
fn one_correct_device_ends_the_lag_after_a_long_outage() {
    assert_eq!(Cluster::new().run_morning(&[], 0, &[7]), 7, "known bug: the date lags after a long outage");
}

#[test]
fn later_date_is_claimed_after_a_restart_until_a_witness_shows_the_ledgers() {
    for (device_days, liars, expected_depots) in [
        (&[7][..], vec![], &[6][..]),
        (&[7, 7, 7], vec![], &[0, 1, 2, 3, 4, 5, 6]),
        (&[7, 7, 7, 0], vec![], &[]),
        (&[7, 7, 7, 7], vec![], &[]),
        (&[], vec![0, 1], &[]),
    ] {
        let mut cluster = Cluster { liars: (liars, 7), ..Cluster::new() };
        cluster.ledger.apply(cluster.ledger.execute(&Block { height: 1, batches: Vec::new() }).unwrap());
        cluster.run_morning(&[], 0, device_days);
        let depots = (0..7).filter(|&depot| cluster.calendars[depot].claimed_date().is_some());
        assert_eq!(Vec::from_iter(depots), expected_depots, "{device_days:?}");
    }
}

#[test]
fn jump_overtakes_only_a_clock_that_agreed_with_a_ledger_that_did_not_lag() {
    // The ledger's height at the boot, whether the clock is continuous, the jump, and the wall clock and elapsed time after it.
    for (boot_height, is_continuous, jump_day, wall_day, elapsed_days, expected_day) in [
        (0, false, 30, 0, 0, Some(0)),
        (1, true, 30, 0, 0, Some(0)),
        (1, true, 30, 0, 3, Some(3)),
        // The host may have been off for 30 days.
        (1, false, 30, 0, 0, None),
        // Its clock is late at midnight, is corrected, or is reset while the days pass.
        (1, true, 1, 0, 0, None),
        (1, true, 30, 30, 0, None),
        (1, true, 30, 0, 30, None),
    ] {
        let mut cluster = Cluster::new();
        if boot_height > 0 {
            cluster.ledger.apply(cluster.ledger.execute(&Block { height: 1, batches: Vec::new() }).unwrap());
        }
        let mut calendar = Calendar::new(&cluster.ledger);
        let clock = HostClock { unix_ms: cluster.to_unix_ms(0), monotonic_us: 0, is_continuous };
        calendar.estimate_dates(&cluster.ledger, &[], clock);
        assert_eq!(cluster.run_morning(&[jump_day; 4], 0, &[]), jump_day);
        let monotonic_us = elapsed_days * DAY_MS as i64 * 1000;
        let clock = HostClock { unix_ms: cluster.to_unix_ms(wall_day), monotonic_us, is_continuous };
        calendar.estimate_dates(&cluster.ledger, &[], clock);
        let date = calendar.find_overtaken_date(&cluster.ledger, clock);
        assert_eq!(date.map(|date| date.count_days_since(cluster.start_date)), expected_day, "{clock:?} {jump_day}");
    }
}

#[test]
fn only_a_device_that_shows_the_new_date_confirms_a_jump_for_good() {
    let confirming_cases = [&[30][..], &[29], &[31], &[30, 70]].map(|device_days| (device_days, false));
    let other_cases = [&[0][..], &[32], &[70], &[122], &[30, 0]].map(|device_days| (device_days, true));
    for (device_days, is_overtaken) in confirming_cases.into_iter().chain(other_cases) {
        let mut cluster = Cluster::new();
        let mut calendar = Calendar::new(&cluster.ledger);
        let clock = HostClock { unix_ms: cluster.to_unix_ms(0), monotonic_us: 0, is_continuous: true };
        calendar.estimate_dates(&cluster.ledger, &[], clock);
        cluster.run_morning(&[30; 4], 0, &[]);
        for (holder, &day) in ["amina", "carl"].into_iter().zip(device_days) {
            calendar.record_device_time(holder, cluster.to_unix_ms(day), 0);
        }
        calendar.estimate_dates(&cluster.ledger, &[], clock);
        for monotonic_us in [0, 2 * WITNESS_TIMEOUT_US] {
            let date = calendar.find_overtaken_date(&cluster.ledger, HostClock { monotonic_us, ..clock });
            assert_eq!(date.is_some(), is_overtaken, "days {device_days:?}, at {monotonic_us} us");
        }
    }
}

#[test]
fn f_liars_do_not_move_the_date_by_restarts_or_by_forged_bulletins() {
    for (lead_days, forged_depots) in [1, 92].into_iter().flat_map(|days| [(days, vec![]), (days, vec![2])]) {
        let mut cluster = Cluster { forged_depots, liars: (vec![0, 1], lead_days), ..Cluster::new() };
        assert_eq!([(); 3].map(|()| cluster.run_morning(&[], 0, &[])), [0; 3], "{lead_days} days ahead");
    }
}

#[test]
fn f_liars_do_not_move_the_date_beside_any_correct_clocks_devices_and_forged_bulletins() {
    let forged_sets = [&[][..], &[2], &[2, 3], &[2, 3, 4, 5]];
    for (lead_days, forged_depots) in
        [1, 2, 40, 92, 93, 3650].into_iter().flat_map(|days| forged_sets.map(|set| (days, set)))
    {
        for (clock_count, device_count) in [0, 3, 7].into_iter().flat_map(|count| [(count, 0), (count, 1)]) {
            let liars = (vec![0, 1], lead_days);
            let mut cluster = Cluster { forged_depots: forged_depots.into(), liars, ..Cluster::new() };
            let days = [(); 3].map(|()| cluster.run_morning(&[0; 7][..clock_count], 0, &[0][..device_count]));
            assert_eq!(
                days, [0; 3],
                "{lead_days} days, {forged_depots:?}, {clock_count} clocks, {device_count} devices"
            );
        }
    }
}

#[test]
fn f_wrong_clocks_or_devices_do_not_move_the_date() {
    let errors = [1, 2, 40, 92, 93, 3650];
    for wrong_days in errors.into_iter().flat_map(|first| errors.map(|second| [first, second])) {
        for (clock_count, device_days) in [(2, &[][..]), (1, &wrong_days[1..]), (0, &wrong_days)] {
            let mut cluster = Cluster::new();
            let days = [(); 3].map(|()| cluster.run_morning(&wrong_days[..clock_count], 0, device_days));
            assert_eq!(days, [0; 3], "{wrong_days:?}, {clock_count} of them clocks");
        }
    }
}

#[test]
fn minority_of_devices_moves_the_date_by_at_most_one_uncontradicted_day() {
    for device_days in [&[40, 40, 60, 0][..], &[40, 40, 40], &[1, 1, 1, 0]] {
        assert_eq!(Cluster::new().run_morning(&[], 0, device_days), 0, "{device_days:?}");
    }
    let mut cluster = Cluster { liars: (vec![0, 1], 1), ..Cluster::new() };
    assert_eq!(cluster.run_morning(&[], 0, &[2, 1]), 1);
}

#[test]
fn f_wrong_witnesses_cannot_advance_the_date_past_a_correct_one_or_by_several_days() {
    let mut cluster = Cluster::new();
    assert_eq!(cluster.run_morning(&[0, 1, 1], 0, &[]), 0);
    assert_eq!(cluster.run_morning(&[1, 1], 0, &[0]), 0);
    assert_eq!((cluster.run_morning(&[2, 40], 0, &[]), cluster.count_alarms()), (0, 7));
}

#[test]
fn one_wrong_device_causes_an_alarm_and_no_report() {
    let mut cluster = Cluster::new();
    assert_eq!(cluster.run_morning(&[], 0, &[40]), 0);
    assert_eq!(cluster.ledger.get_date_report(6), None);
    let alarm = cluster.calendars[0].alarm().unwrap().to_string();
    assert!(alarm.contains(&format!("{} at depots [6]", cluster.start_date.add_days(40))), "{alarm}");
}

#[test]
fn report_tells_a_correction_of_the_clock_from_a_midnight() {
    const HOUR_MS: u64 = DAY_MS / 24;
    // The hours since the first estimate, at 08:00, on the monotonic clock, the wall clock and a device.
    for (elapsed_hours, wall_hours, device_hours, expected) in [
        (1, 24, None, true),
        (1, 1, Some(24), true),
        (16, 16, None, false),
        (16, 16, Some(16), false),
        (15, 16, None, false),
        (24, 24, None, false),
    ] {
        let cluster = Cluster::new();
        let (ledger, start_ms, date) = (&cluster.ledger, cluster.to_unix_ms(0), cluster.start_date.add_days(1));
        let mut calendar = Calendar::new(ledger);
        calendar.estimate_dates(ledger, &[], HostClock { unix_ms: start_ms, monotonic_us: 0, is_continuous: false });
        let (unix_ms, monotonic_us) = (start_ms + wall_hours * HOUR_MS, elapsed_hours * 3_600_000_000);
        if let Some(hours) = device_hours {
            calendar.record_device_time("amina", start_ms + hours * HOUR_MS, monotonic_us);
        }
        let peers = [PeerStatus { depot: 1, date: Some(date), ..PeerStatus::default() }];
        for _ in 0..2 {
            let dates =
                calendar.estimate_dates(ledger, &peers, HostClock { unix_ms, monotonic_us, is_continuous: false });
            let expected = if expected { Entry::CorrectedCalendar { date } } else { Entry::Calendar { date } };
            let report = calendar.create_report(ledger, 0, dates.own).map(|entry| entry.decode());
            assert_eq!(report, Some(expected), "{elapsed_hours}, {wall_hours}, {device_hours:?}");
        }
    }
}

#[test]
fn clock_that_is_too_far_ahead_to_be_trusted_raises_the_alarm_without_a_clock_chip() {
    let mut cluster = Cluster::new();
    assert_eq!((cluster.run_morning(&[], 120, &[]), cluster.count_alarms()), (0, 7));
}

#[test]
fn distant_date_needs_half_of_the_depots_and_no_witness_of_the_ledgers() {
    // The continuous clocks, the other clocks, the devices, and the depots that have a distant date.
    for (continuous_days, stopped_day, device_days, expected_depots) in [
        (&[][..], 120, &[][..], &[0, 1, 2, 3, 4, 5, 6][..]),
        (&[120; 4], 0, &[], &[0, 1, 2, 3]),
        (&[], 0, &[120; 4], &[3, 4, 5, 6]),
        (&[3650; 3], 0, &[], &[]),
        (&[0], 3650, &[], &[]),
        (&[], 3650, &[0], &[]),
        (&[], 92, &[], &[]),
    ] {
        let mut cluster = Cluster::new();
        cluster.ledger.apply(cluster.ledger.execute(&Block { height: 1, batches: Vec::new() }).unwrap());
        let day = cluster.run_morning(continuous_days, stopped_day, device_days);
        assert_eq!(day, if stopped_day == 92 { 92 } else { 0 });
        let depots = (0..7).filter(|&depot| cluster.calendars[depot].distant_date().is_some());
        assert_eq!(Vec::from_iter(depots), expected_depots, "{continuous_days:?}, {stopped_day}, {device_days:?}");
    }
}

/// Before the other members' bulletins, the node has the inputs of one whose clock alone is wrong.
#[test]
#[should_panic(expected = "known bug: a distant date counts only after the bulletins")]
fn distant_date_counts_from_the_first_estimate() {
    let cluster = Cluster::new();
    let (mut calendar, date) = (Calendar::new(&cluster.ledger), cluster.start_date.add_days(120));
    let clock = HostClock { unix_ms: cluster.to_unix_ms(120), monotonic_us: 0, is_continuous: true };
    assert_eq!(calendar.estimate_dates(&cluster.ledger, &[], clock).witnessed, Some(date));
    assert_eq!(calendar.distant_date(), Some(date), "known bug: a distant date counts only after the bulletins");
}
