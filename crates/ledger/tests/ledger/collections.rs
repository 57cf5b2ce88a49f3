//! A model of what each household has really collected: a list of handovers by their true day.
//!
//! It shares no code with the ledger, and knows neither its date nor its limits on history.

use rand::{Rng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use crate::fixture::{Fixture, create_reverse};

pub const ITEMS: [&str; 4] = ["rice", "beans", "oil", "kerosene"];
pub const CARDS: [u64; 2] = [1, 2];

pub struct Handover {
    pub depot: u16,
    pub sequence: u64,
    pub card: u64,
    pub quantities: [u64; 4],
    pub day: u16,
    pub booking_day: u16,
}

impl Handover {
    /// Stands for the sequence number of a handover whose reversal officers have undone.
    pub const IRREVERSIBLE_SEQUENCE: u64 = u64::MAX;
}

pub struct Collections {
    household_limits: [u64; 4],
    period_days: [u16; 4],
    /// Those that are booked and not reversed.
    pub handovers: Vec<Handover>,
    /// Each with the day of its reversal.
    pub reversed_handovers: Vec<(Handover, u16)>,
    /// The numbers of applied and of rejected operations that need past collections.
    pub operation_counts: [usize; 2],
}

impl Collections {
    pub fn new(fixture: &mut Fixture, household_limits: [u64; 4]) -> Self {
        let mut collections = Self {
            household_limits,
            period_days: [0; 4],
            handovers: Vec::new(),
            reversed_handovers: Vec::new(),
            operation_counts: [0; 2],
        };
        (0..ITEMS.len()).for_each(|item| collections.set_period(fixture, item, 30));
        collections
    }

    fn submit_operation(&mut self, fixture: &mut Fixture, operation: Value) -> bool {
        let is_applied = fixture.submit_operation(serde_json::from_value(operation).unwrap()).is_ok();
        self.operation_counts[usize::from(!is_applied)] += 1;
        is_applied
    }

    fn set_period(&mut self, fixture: &mut Fixture, item: usize, period_days: u16) {
        let ration =
            json!({"item": ITEMS[item], "household_limit": self.household_limits[item], "period_days": period_days});
        if self.submit_operation(fixture, json!({"set_ration": ration})) {
            self.period_days[item] = period_days;
        }
    }

    pub fn change_period(&mut self, fixture: &mut Fixture, rng: &mut ChaCha8Rng, item: usize) {
        self.set_period(fixture, item, *[3, 7, 14, 30, 45, 60].choose(rng).unwrap());
    }

    pub fn undo_depot(&mut self, fixture: &mut Fixture, rng: &mut ChaCha8Rng, today: u16) {
        let (depot, since) = (rng.random_range(0..3), today.saturating_sub(rng.random_range(0..20)));
        let operation = json!({"undo_depots": {"depots": [depot], "since": fixture.get_date(since)}});
        if self.submit_operation(fixture, operation) {
            let restored_handovers =
                self.reversed_handovers.extract_if(.., |(it, day)| it.depot == depot && *day >= since);
            let sequence = Handover::IRREVERSIBLE_SEQUENCE;
            self.handovers.extend(restored_handovers.map(|(handover, _)| Handover { sequence, ..handover }));
            let handovers = self.handovers.iter_mut().filter(|it| it.depot == depot && it.booking_day >= since);
            handovers.for_each(|handover| handover.quantities = [0; 4]);
        }
    }

    pub fn reverse_handover(&mut self, fixture: &mut Fixture, index: usize, today: u16) {
        let Handover { depot, sequence, .. } = self.handovers[index];
        if sequence != Handover::IRREVERSIBLE_SEQUENCE {
            fixture.assert_applied(depot, create_reverse(sequence));
            let handover = self.handovers.remove(index);
            self.reversed_handovers.extend((fixture.ledger.rule_version() >= 5).then_some((handover, today)));
        }
    }

    pub fn restore_allowance(&mut self, fixture: &mut Fixture, rng: &mut ChaCha8Rng, item: usize, today: u16) {
        let (card, first_day) = (*CARDS.choose(rng).unwrap(), self.get_period_start(item, today));
        if self.submit_operation(fixture, json!({"restore_allowance": {"card": card, "item": ITEMS[item]}})) {
            let handovers = self.handovers.iter_mut().filter(|it| it.card == card && it.day >= first_day);
            handovers.for_each(|handover| handover.quantities[item] = 0);
        }
    }

    pub fn get_period_start(&self, item: usize, day: u16) -> u16 {
        day - day % self.period_days[item]
    }

    pub fn sum_usage(&self, card: u64, item: usize, today: u16) -> u64 {
        let handovers =
            self.handovers.iter().filter(|it| it.card == card && it.day >= self.get_period_start(item, today));
        handovers.map(|handover| handover.quantities[item]).sum()
    }

    pub fn check_allowances(&self, fixture: &Fixture, today: u16) -> Result<(), String> {
        for card in CARDS {
            let usages = Vec::from_iter(fixture.ledger.get_household(card).allowances.iter().map(|it| it.used));
            let expected = Vec::from_iter((0..ITEMS.len()).map(|item| self.sum_usage(card, item, today)));
            if usages != expected {
                return Err(format!("card {card} has used {usages:?}, expected {expected:?}"));
            }
        }
        Ok(())
    }
}
