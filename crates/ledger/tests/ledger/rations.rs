//! Seeded random histories, in which the ledger's allowances must equal what each household has really collected.

use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use serde_json::json;

use crate::{
    collections::{CARDS, Collections, Handover, ITEMS},
    fixture::{Fixture, list_seeds},
};

/// So high that no issue is rejected, and no wrong date allows an advance.
const HOUSEHOLD_LIMIT: u64 = 10_000;
const STEP_COUNT: usize = 500;

struct Simulation {
    fixture: Fixture,
    rng: ChaCha8Rng,
    today: u16,
    collections: Collections,
}

impl Simulation {
    fn new(seed: u64, rule_version: u32) -> Self {
        let (mut fixture, rng) = (Fixture::with_rule_version(rule_version), ChaCha8Rng::seed_from_u64(seed));
        Self { collections: Collections::new(&mut fixture, [HOUSEHOLD_LIMIT; 4]), fixture, rng, today: 0 }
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
            10 => self.collections.change_period(&mut self.fixture, &mut self.rng, item),
            11 if self.rng.random_bool(0.5) => {
                self.collections.undo_depot(&mut self.fixture, &mut self.rng, self.today)
            }
            12 if self.rng.random_bool(0.5) => {
                self.collections.restore_allowance(&mut self.fixture, &mut self.rng, item, self.today)
            }
            13..16 if !self.collections.handovers.is_empty() => {
                let index = self.rng.random_range(0..self.collections.handovers.len());
                self.collections.reverse_handover(&mut self.fixture, index, self.today);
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
        self.collections.handovers.push(Handover { depot, sequence, card, quantities, day, booking_day });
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
            // Rule version 4 rejects this set-back, because no depot reports its date.
            _ = self.fixture.propose_day(wrong_day);
            self.issue_basket(None);
        }
        // The depots' clocks cannot set the date back. Left alone, they overrule a date in the past within seconds.
        if self.fixture.ledger.date() > self.fixture.get_date(self.today) {
            self.fixture.set_day(self.today);
        }
        self.fixture.report_day(self.today);
    }

    /// Returns the first step after which the ledger differs from the model.
    fn find_wrong_step(&mut self) -> Option<usize> {
        (0..STEP_COUNT).find(|_| {
            self.run_step();
            self.collections.check_allowances(&self.fixture, self.today).is_err()
        })
    }
}

#[test]
fn allowances_equal_the_true_collections() {
    let (mut applied_count, mut rejected_count) = (0, 0);
    for seed in list_seeds(16) {
        let mut simulation = Simulation::new(seed, slotledger_ledger::RULE_VERSION);
        assert_eq!(simulation.find_wrong_step(), None, "seed {seed}");
        applied_count += simulation.collections.operation_counts[0];
        rejected_count += simulation.collections.operation_counts[1];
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
