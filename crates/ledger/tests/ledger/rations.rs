//! Seeded random histories, in which the ledger's allowances must equal what each household has really collected.
//!
//! The model is a list of handovers by their true day. It shares no code with the ledger, and knows neither its date nor
//! its limits on history: what the ledger rejects, the model omits.

use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use crate::fixture::{Fixture, create_reverse};

const ITEMS: [&str; 4] = ["rice", "beans", "oil", "kerosene"];
const CARDS: [u64; 2] = [1, 2];
/// So high that no issue is rejected, and no wrong date allows an advance.
const HOUSEHOLD_LIMIT: u64 = 10_000;
const STEP_COUNT: usize = 500;

struct Handover {
    depot: u16,
    sequence: u64,
    card: u64,
    quantities: [u64; 4],
    day: u16,
    booking_day: u16,
}

struct Simulation {
    fixture: Fixture,
    rng: ChaCha8Rng,
    today: u16,
    period_days: [u16; 4],
    handovers: Vec<Handover>,
    /// The numbers of applied and of rejected operations that need past collections.
    operation_counts: [usize; 2],
}

impl Simulation {
    fn new(seed: u64, rule_version: u32) -> Self {
        let (fixture, rng) = (Fixture::with_rule_version(rule_version), ChaCha8Rng::seed_from_u64(seed));
        let mut simulation =
            Self { fixture, rng, today: 0, period_days: [0; 4], handovers: Vec::new(), operation_counts: [0; 2] };
        (0..ITEMS.len()).for_each(|item| simulation.change_period(item, 30));
        simulation
    }

    fn run_step(&mut self) {
        let item = self.rng.random_range(0..ITEMS.len());
        match self.rng.random_range(0..40) {
            0..8 => self.pass_days(1),
            8 if self.rng.random_bool(0.2) => {
                let outage_days = self.rng.random_range(2..10);
                self.pass_days(outage_days);
            }
            9 => self.run_wrong_date(),
            10 => {
                let period_days = *[3, 7, 14, 30, 45, 60].choose(&mut self.rng).unwrap();
                self.change_period(item, period_days);
            }
            11 if self.rng.random_bool(0.5) => self.undo_depot(),
            12 if self.rng.random_bool(0.5) => self.restore_allowance(item),
            13..16 if !self.handovers.is_empty() => {
                let Handover { depot, sequence, .. } =
                    self.handovers.remove(self.rng.random_range(0..self.handovers.len()));
                self.fixture.assert_applied(depot, create_reverse(sequence));
            }
            16 => {
                let day = self.today.saturating_sub(self.rng.random_range(0..10));
                self.issue_basket(Some(day));
            }
            _ => self.issue_basket(None),
        }
    }

    fn pass_days(&mut self, day_count: u16) {
        self.today += day_count;
        self.fixture.report_day(self.today);
    }

    fn issue_basket(&mut self, late_day: Option<u16>) {
        let (depot, card) = (*[0, 0, 0, 1, 2].choose(&mut self.rng).unwrap(), *CARDS.choose(&mut self.rng).unwrap());
        let quantities = ITEMS.map(|_| self.rng.random_range(1..10));
        let lines = Vec::from_iter(
            ITEMS.iter().zip(quantities).map(|(item, quantity)| json!({"item": item, "quantity": quantity})),
        );
        let (kind, issued_on) =
            (late_day.map_or("basket", |_| "late_issue"), late_day.map(|day| self.fixture.get_date(day)));
        let request = json!({"kind": kind, "lines": lines, "household": card, "issued_on": issued_on});
        let sequence = self.fixture.assert_applied(depot, request);
        let (day, booking_day) = (late_day.unwrap_or(self.today), self.today);
        self.handovers.push(Handover { depot, sequence, card, quantities, day, booking_day });
    }

    /// Makes the date wrong once or twice, with issues under it, and puts it right on the same day.
    fn run_wrong_date(&mut self) {
        let mut wrong_day = self.today;
        if self.rng.random_bool(0.7) {
            wrong_day += *[1, 2, 30, 365].choose(&mut self.rng).unwrap();
            if self.rng.random() {
                self.fixture.report_day(wrong_day)
            } else {
                self.fixture.set_day(wrong_day)
            }
            self.issue_basket(None);
        }
        if self.rng.random_bool(0.4) {
            wrong_day = self.today.saturating_sub(self.rng.random_range(1..40));
            self.fixture.set_day(wrong_day);
            self.issue_basket(None);
        }
        // The depots' clocks cannot set the date back. Left alone, they overrule a date in the past within seconds.
        if wrong_day > self.today {
            self.fixture.set_day(self.today);
        }
        self.fixture.report_day(self.today);
    }

    fn submit_operation(&mut self, operation: Value) -> bool {
        let is_applied = self.fixture.submit_operation(serde_json::from_value(operation).unwrap()).is_ok();
        self.operation_counts[usize::from(!is_applied)] += 1;
        is_applied
    }

    fn change_period(&mut self, item: usize, period_days: u16) {
        let ration = json!({"item": ITEMS[item], "household_limit": HOUSEHOLD_LIMIT, "period_days": period_days});
        if self.submit_operation(json!({"set_ration": ration})) {
            self.period_days[item] = period_days;
        }
    }

    fn undo_depot(&mut self) {
        let (depot, since) = (self.rng.random_range(0..3), self.today.saturating_sub(self.rng.random_range(0..20)));
        if self.submit_operation(json!({"undo_depots": {"depots": [depot], "since": self.fixture.get_date(since)}})) {
            let handovers = self.handovers.iter_mut().filter(|it| it.depot == depot && it.booking_day >= since);
            handovers.for_each(|handover| handover.quantities = [0; 4]);
        }
    }

    fn restore_allowance(&mut self, item: usize) {
        let (card, first_day) = (*CARDS.choose(&mut self.rng).unwrap(), self.get_period_start(item));
        if self.submit_operation(json!({"restore_allowance": {"card": card, "item": ITEMS[item]}})) {
            let handovers = self.handovers.iter_mut().filter(|it| it.card == card && it.day >= first_day);
            handovers.for_each(|handover| handover.quantities[item] = 0);
        }
    }

    fn get_period_start(&self, item: usize) -> u16 {
        self.today - self.today % self.period_days[item]
    }

    fn is_ledger_true(&self) -> bool {
        CARDS.iter().all(|&card| {
            let expected_usages = (0..ITEMS.len()).map(|item| {
                let handovers =
                    self.handovers.iter().filter(|it| it.card == card && it.day >= self.get_period_start(item));
                handovers.map(|handover| handover.quantities[item]).sum::<u64>()
            });
            self.fixture
                .ledger
                .get_household(card)
                .allowances
                .iter()
                .map(|allowance| allowance.used)
                .eq(expected_usages)
        })
    }

    /// Returns the first step after which the ledger differs from the model.
    fn find_wrong_step(&mut self) -> Option<usize> {
        (0..STEP_COUNT).find(|_| {
            self.run_step();
            !self.is_ledger_true()
        })
    }
}

/// `SEED_COUNT` in the environment runs more seeds.
#[test]
fn allowances_equal_the_true_collections() {
    let (mut applied_count, mut rejected_count) = (0, 0);
    for seed in 0..std::env::var("SEED_COUNT").map_or(16, |count| count.parse().unwrap()) {
        let mut simulation = Simulation::new(seed, slotledger_ledger::RULE_VERSION);
        assert_eq!(simulation.find_wrong_step(), None, "seed {seed}");
        applied_count += simulation.operation_counts[0];
        rejected_count += simulation.operation_counts[1];
    }
    assert!(applied_count > rejected_count, "{applied_count} operations applied, and {rejected_count} were rejected");
}

#[test]
fn model_finds_the_wrong_allowances_of_rule_version_2() {
    assert!((0..4).all(|seed| Simulation::new(seed, 2).find_wrong_step().is_some()));
}

/// The hash is from release 0.2.0. These histories merge collections and undo corrections of the date.
#[test]
fn histories_under_rule_version_2_give_their_recorded_hash() {
    let mut hasher = blake3::Hasher::new();
    for seed in 0..2 {
        let mut simulation = Simulation::new(seed, 2);
        (0..STEP_COUNT).for_each(|_| simulation.run_step());
        hasher.update(&simulation.fixture.ledger.block_hash());
    }
    assert_eq!(hasher.finalize().to_string(), "780dce05def9f10035f89bd723353a4c33ebca9fe4fd4ca65a88f2886e4a8e54");
}
