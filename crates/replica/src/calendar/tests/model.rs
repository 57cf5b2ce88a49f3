//! Seeded random histories, in which every issue must have the outcome that it has on the true date.
//!
//! The truth is the fixture's time and the integer arithmetic below. `f` members lie; honest hosts restart, lose power
//! together, are jammed, and may lack a clock chip or have wrong clocks; officers mistype dates. `FIRST_SEED` and
//! `SEED_COUNT` select other seeds.

use std::collections::BTreeSet;

use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use serde_json::json;
use slotledger_ledger::{Batch, Beneficiary, Boot, DateReport, Entry, Issue, RULE_VERSION};

use super::valley::{Commit, DAY_MS, HOUR_MS, Host, TICK_MS, Valley, create_ration, get_date};
use crate::calendar::DateRefusal;

const STEP_COUNT: usize = 120;
const TICKS_PER_STEP: i64 = 22;
/// The longest time for which a running ledger leaves a host's entries out.
const MAX_DELAY_TICKS: usize = 3;
/// The items with a ration, and their periods. The third item has lots.
const RATIONS: [(&str, i64); 2] = [("bread", 1), ("rice", 7)];
const EXPIRY_DAYS: [i64; 4] = [2, 9, 30, 90];

#[derive(Clone, Copy, Debug)]
struct Profile {
    has_liars: bool,
    /// Whether wrong clocks and liars are together just under half of the members; without liars, exactly half are ahead.
    has_wrong_clocks: bool,
    chip_probability: f64,
    mistypes_forward: bool,
}

const CHIPS: Profile =
    Profile { has_liars: true, has_wrong_clocks: false, chip_probability: 1.0, mistypes_forward: false };
const NO_CHIPS: Profile = Profile { chip_probability: 0.0, ..CHIPS };
const MIXED: Profile = Profile { has_wrong_clocks: true, chip_probability: 0.5, mistypes_forward: true, ..CHIPS };
const HALF_AHEAD: Profile = Profile { has_liars: false, has_wrong_clocks: true, ..CHIPS };

#[derive(Debug, Default)]
struct Totals {
    right_count: usize,
    /// The entries that waited in the queue across a midnight, and had the right outcome.
    held_count: usize,
    /// The entries under a false date that the depot's own wrong clock showed, or that officers have mistyped.
    excused_count: usize,
    /// The entries under yesterday's date in the first minutes of a day, which slow clocks have not reached.
    slow_midnight_count: usize,
    question_count: usize,
    /// The refusals after the ledger had had a minute to settle.
    late_refusal_count: usize,
    set_back_count: usize,
    failures: Vec<String>,
}

struct History<'a> {
    valley: Valley,
    rng: ChaCha8Rng,
    profile: Profile,
    totals: &'a mut Totals,
    /// By depot, the error of its clock chip and its devices.
    clock_errors_ms: Vec<i64>,
    delays: Vec<usize>,
    /// The card, item and true period of each ration that was handed over.
    collections: BTreeSet<(u64, u16, i64)>,
    /// The cards that have collected under an excused false date.
    excused_cards: BTreeSet<u64>,
    /// The time of the officers' mistyped later date, until they set the true one.
    mistake_ms: Option<i64>,
}

impl<'a> History<'a> {
    fn new(seed: u64, profile: Profile, rule_version: u32, totals: &'a mut Totals) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let member_count: usize = *[4, 7, 10].choose(&mut rng).unwrap();
        let (liar_count, half) = (if profile.has_liars { (member_count - 1) / 3 } else { 0 }, member_count.div_ceil(2));
        let mut valley = Valley::with_rule_version(member_count, liar_count, rule_version);
        let error_days = [1, 2, 40, 400, -1, -2, -40][rng.random_range(0..if profile.has_liars { 7 } else { 4 })];
        let wrong_count = usize::from(profile.has_wrong_clocks) * (half - liar_count - usize::from(profile.has_liars));
        let clock_errors_ms =
            Vec::from_iter((0..valley.hosts.len()).map(|it| i64::from(it < wrong_count) * error_days * DAY_MS));
        for (host, &error_ms) in valley.hosts.iter_mut().zip(&clock_errors_ms) {
            host.has_chip = rng.random_bool(profile.chip_probability);
            host.error_ms = if host.has_chip { error_ms } else { 0 };
        }
        let receipts = EXPIRY_DAYS.map(|day| {
            let (lot, expires_on) = (day.to_string(), get_date(day));
            valley.encode_entry(
                json!({"kind": "receive", "item": "vaccine", "quantity": 9999, "lot": lot, "expires_on": expires_on}),
            )
        });
        valley.commit_batches(
            (0..member_count as u16).map(|depot| Batch { depot, entries: receipts.to_vec() }).collect(),
        );
        let (delays, collections, excused_cards) = (vec![0; member_count], BTreeSet::new(), BTreeSet::new());
        Self { valley, rng, profile, totals, clock_errors_ms, delays, collections, excused_cards, mistake_ms: None }
    }

    fn get_true_day(&self) -> i64 {
        self.valley.now_ms / DAY_MS
    }

    /// Skips to 20 s before a later hour, often midnight, and plays two minutes.
    fn run_step(&mut self) {
        if self.rng.random_bool(0.15) {
            self.run_outage();
        } else {
            let (hour, hour_count) = (self.valley.now_ms / HOUR_MS + 1, self.rng.random_range(1..8));
            self.valley.now_ms = (hour + hour_count).min((hour / 24 + 1) * 24) * HOUR_MS - 4 * TICK_MS;
        }
        let (host_count, is_daytime) =
            (self.valley.hosts.len(), (7..17).contains(&(self.valley.now_ms / HOUR_MS % 24)));
        match self.rng.random_range(0..12) {
            0 => self.valley.restart_process(self.rng.random_range(0..host_count)),
            1 => self.valley.reboot_host(self.rng.random_range(0..host_count), 60_000),
            _ => {}
        }
        for depot in 0..host_count {
            if is_daytime && self.rng.random_bool(0.3) {
                self.valley.sign_in_device(depot, self.clock_errors_ms[depot]);
            }
        }
        let (strategy, mistyped_day) =
            (self.rng.random_range(0..6), self.get_true_day() - [1, 2, 40][self.rng.random_range(0..3)]);
        for tick in 0..TICKS_PER_STEP {
            self.valley.lies = self.create_lies(strategy, mistyped_day);
            if tick == 12 && is_daytime {
                self.run_officers(mistyped_day);
            }
            if tick < TICKS_PER_STEP - MAX_DELAY_TICKS as i64 - 1 {
                self.submit_issue(tick >= 16, is_daytime);
            }
            self.run_tick();
        }
    }

    /// Some entries are pending at the start of the outage, and more are submitted during a jam.
    fn run_outage(&mut self) {
        (0..3).for_each(|_| self.submit_issue(false, false));
        let duration_ms = *[0, 5, 10, 30, 7 * 24, 40 * 24].choose(&mut self.rng).unwrap() * HOUR_MS + 60_000;
        if self.rng.random_bool(0.7) {
            return self.valley.cut_power(duration_ms);
        }
        for _ in 0..4 {
            self.valley.now_ms += duration_ms / 4;
            self.valley.stall_tick();
            self.submit_issue(false, false);
        }
        self.valley.stall_tick();
    }

    fn create_lies(&self, strategy: u32, mistyped_day: i64) -> Vec<Entry> {
        let (ledger, report_day) =
            (&self.valley.ledger, |day| Entry::DateReport(DateReport::Calendar { date: get_date(day) }));
        let elapsed_day =
            Entry::DateReport(DateReport::ElapsedDay { change_count: ledger.get_date_status().change_count });
        match strategy {
            0 => vec![Entry::Boot(Boot { boot_id: 0 })],
            1 => vec![Entry::DateReport(DateReport::Calendar { date: ledger.date() })],
            2 => vec![Entry::DateReport(DateReport::Calendar { date: ledger.date().add_days(1) }), elapsed_day],
            3 => vec![report_day((self.valley.now_ms + self.clock_errors_ms[0]).div_euclid(DAY_MS))],
            4 => vec![report_day(mistyped_day)],
            _ => vec![Entry::DateReport(DateReport::DateAbstention)],
        }
    }

    fn run_officers(&mut self, mistyped_day: i64) {
        let (true_day, ledger_day) = (self.get_true_day(), self.valley.get_ledger_day());
        match self.rng.random_range(0..10) {
            0 if mistyped_day < ledger_day && self.valley.set_day(mistyped_day) => {
                self.totals.failures.push(format!("on day {true_day}, the ledger went back to day {mistyped_day}"));
            }
            1 if self.profile.mistypes_forward
                && self.valley.set_day(true_day + [1, 9, 365][self.rng.random_range(0..3)]) =>
            {
                self.mistake_ms = Some(self.valley.now_ms);
            }
            2..7 if true_day != ledger_day && self.valley.set_day(true_day) => {
                self.totals.set_back_count += usize::from(true_day < ledger_day);
                self.mistake_ms = None;
            }
            _ => {}
        }
    }

    /// By day, half of the questions get their true answer.
    fn submit_issue(&mut self, is_settled: bool, is_daytime: bool) {
        let (depot, card) = (self.rng.random_range(0..self.valley.hosts.len()), self.rng.random_range(1..20));
        let request = match RATIONS.get(self.rng.random_range(0..3)) {
            Some((item, _)) => create_ration(item, card),
            None => {
                let lot = EXPIRY_DAYS.choose(&mut self.rng).unwrap().to_string();
                json!({"kind": "issue", "item": "vaccine", "quantity": 1, "lot": lot, "household": card})
            }
        };
        let Err(refusal) = self.valley.submit_request(depot, request.clone(), None) else { return };
        self.totals.late_refusal_count += usize::from(is_settled);
        let DateRefusal::Question(question) = refusal else { return };
        self.totals.question_count += 1;
        if is_daytime && self.rng.random() {
            let true_date = get_date(self.get_true_day()).to_string();
            let mut values = question.answers.iter().map(|answer| answer.fields["current_date"].as_str().unwrap());
            match values.find(|value| value.starts_with(&true_date)) {
                Some(value) => _ = self.valley.submit_request(depot, request, Some(value)),
                None => self.valley.state_date(depot, true),
            }
        }
    }

    fn run_tick(&mut self) {
        let (previous_day, rng, delays) = (self.valley.get_ledger_day(), &mut self.rng, &mut self.delays);
        let commits = self.valley.run_tick(|depot| {
            delays[depot] = if delays[depot] < MAX_DELAY_TICKS && rng.random() { delays[depot] + 1 } else { 0 };
            delays[depot] == 0
        });
        let (true_day, ledger_day) = (self.get_true_day(), self.valley.get_ledger_day());
        if ledger_day > true_day && self.mistake_ms.is_none() {
            self.totals.failures.push(format!("on day {true_day}, the ledger is on day {ledger_day}"));
        }
        commits.iter().for_each(|commit| self.check_commit(commit, previous_day));
    }

    fn check_commit(&mut self, Commit { depot, entry, submitted_ms, outcome }: &Commit, previous_day: i64) {
        let Entry::Issue(Issue { beneficiary: Beneficiary::Household(card), lines }) = entry.decode() else {
            unreachable!()
        };
        let (now_ms, ledger_day, line) = (self.valley.now_ms, self.valley.get_ledger_day(), &lines[0]);
        let expiry_day = line.lot.as_ref().map(|lot| lot.to_string().parse::<i64>().unwrap());
        // What the result depends on: the ration period, or whether the lot is usable.
        let classify_day = |day: i64| match expiry_day {
            Some(expiry_day) => i64::from(day <= expiry_day),
            None => day / RATIONS[usize::from(line.item)].1,
        };
        // An entry of the minute before midnight may have either day.
        let is_prompt =
            now_ms - submitted_ms < 60_000 && classify_day(submitted_ms / DAY_MS) == classify_day(ledger_day);
        let true_day = if is_prompt { submitted_ms / DAY_MS } else { now_ms / DAY_MS };
        let is_same_result = classify_day(ledger_day) == classify_day(true_day);
        let is_due = match expiry_day {
            Some(expiry_day) => true_day <= expiry_day,
            None => self.collections.insert((card, line.item, classify_day(true_day))),
        };
        let error_ms = self.clock_errors_ms[*depot];
        let shows_false_date = [now_ms, *submitted_ms].iter().any(|time_ms| {
            let shown_class = classify_day(((time_ms + error_ms) / DAY_MS).max(0));
            error_ms != 0 && [ledger_day, previous_day].map(classify_day).contains(&shown_class)
        });
        // Restarts cost a clock without a chip some minutes, by which it and its reports pass midnight late.
        let is_slow =
            |host: &Host| (submitted_ms % DAY_MS - 30_000..=600_000).contains(&-host.error_ms) && host.error_ms < 0;
        if ledger_day + 1 == true_day && !is_same_result && self.valley.hosts.iter().any(is_slow) {
            self.totals.slow_midnight_count += 1;
            self.excused_cards.insert(card);
            return;
        }
        // A day after a mistyped date, the depots without a source advance it again, which may meet an entry on air.
        let is_overtaken = self.mistake_ms.is_some() && ledger_day != previous_day;
        let is_stated = (!self.valley.hosts[*depot].has_chip || error_ms != 0)
            && self.mistake_ms.is_some_and(|it| now_ms - it < HOUR_MS + 60_000);
        // Outside the minutes after midnight, even a result that is the same must not be booked under an earlier day.
        let is_backdated = error_ms == 0 && ledger_day < (submitted_ms - 660_000) / DAY_MS;
        if !is_same_result && (shows_false_date || is_stated || is_overtaken) {
            self.totals.excused_count += 1;
            self.excused_cards.insert(card);
        } else if !is_same_result
            || is_backdated
            || outcome.is_applied() != is_due && !self.excused_cards.contains(&card)
        {
            let (valley, time_s, age_s) = (&self.valley, now_ms % DAY_MS / 1000, (now_ms - submitted_ms) / 1000);
            let own_date = valley.hosts[*depot].calendar.get_own_date(&valley.ledger, valley.read_clock(*depot));
            self.totals.failures.push(format!(
                "on day {true_day} at {time_s} s, under day {ledger_day}, depot {depot} with {own_date:?}, \
                 after {age_s} s: {:?}, {entry:?}, {outcome:?}",
                valley.ledger.get_date_status()
            ));
        } else {
            self.totals.right_count += 1;
            self.totals.held_count += usize::from(submitted_ms / DAY_MS != true_day);
        }
    }
}

/// Returns the totals, with the first failure of each history.
fn run_profile(profile: Profile, rule_version: u32) -> Totals {
    let read_number = |name, default| std::env::var(name).map_or(default, |text| text.parse().unwrap());
    let (first_seed, mut totals) = (read_number("FIRST_SEED", 0), Totals::default());
    for seed in first_seed..first_seed + read_number("SEED_COUNT", 12) {
        let failure_count = totals.failures.len();
        let mut history = History::new(seed, profile, rule_version, &mut totals);
        (0..STEP_COUNT).for_each(|_| history.run_step());
        totals.failures.truncate(failure_count + 1);
        totals.failures[failure_count..]
            .iter_mut()
            .for_each(|failure| failure.insert_str(0, &format!("seed {seed}: ")));
    }
    println!("{profile:?}: {totals:#?}");
    totals
}

#[track_caller]
fn check_profile(profile: Profile) -> Totals {
    let totals = run_profile(profile, RULE_VERSION);
    assert_eq!(totals.failures, [""; 0]);
    assert!(totals.right_count > 1000 && totals.held_count > 0, "{totals:?}");
    totals
}

#[test]
fn liars_neither_move_the_date_nor_stop_depots_with_correct_clock_chips() {
    let Totals { question_count, late_refusal_count, excused_count, slow_midnight_count, .. } = check_profile(CHIPS);
    assert_eq!([question_count, late_refusal_count, excused_count, slow_midnight_count], [0; 4]);
}

#[test]
fn depots_without_clock_chips_ask_instead_of_issuing_under_an_old_date() {
    let totals = check_profile(NO_CHIPS);
    assert!(totals.question_count > 0 && totals.excused_count == 0, "{totals:?}");
}

#[test]
fn wrong_clocks_and_mistyped_dates_mislead_no_depot_with_a_correct_source() {
    assert!(check_profile(MIXED).set_back_count > 0);
}

#[test]
fn half_of_the_clocks_start_no_period_early() {
    assert_eq!(check_profile(HALF_AHEAD).excused_count, 0);
}

#[test]
fn model_finds_the_faults_of_rule_version_3() {
    for (profile, expected_text) in [(HALF_AHEAD, "the ledger is on day"), (CHIPS, "the ledger went back")] {
        assert!(run_profile(profile, 3).failures.iter().any(|failure| failure.contains(expected_text)), "{profile:?}");
    }
}
