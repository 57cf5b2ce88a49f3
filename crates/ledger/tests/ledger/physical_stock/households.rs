//! The steps that change what households have collected.

use rand::{Rng, seq::IndexedRandom};
use serde_json::{Value, json};
use slotledger_ledger::PrepareError;

use super::{Intent, Model, merge_fields};
use crate::collections::{CARDS, Handover, ITEMS};

/// Only kerosene has a limit that households reach.
pub const HOUSEHOLD_LIMITS: [u64; 4] = [1_000_000, 1_000_000, 1_000_000, 12];
const KEROSENE_INDEX: usize = 3;

impl Model {
    /// A ration under a date that lags is a known issue, so only the clinic is served then.
    pub(super) fn choose_beneficiary(&mut self) -> Value {
        match *CARDS.choose(&mut self.rng).unwrap() {
            card if !self.is_lagging && self.rng.random_bool(0.8) => json!({"household": card}),
            _ => json!({"recipient": "clinic-1"}),
        }
    }

    /// Commits an entry of depot 0, and records the rice that it hands to a household or takes back.
    pub(super) fn commit_request(&mut self, request: Value) -> Result<u64, &'static str> {
        let result = match self.depot.prepare_entry(0, &request) {
            Ok(entry) => {
                self.depot.queue_entry(0, entry);
                let execution = self.depot.commit_queue(0);
                execution.outcomes[0].rejection().map_or(Ok(execution.sequences[0]), |rejection| Err(rejection.code()))
            }
            Err(PrepareError::Question(question)) if question.code == "lot" => Err("lot"),
            Err(error) => panic!("{request}: {error}"),
        };
        self.record_event(format!("{} {}", request["kind"].as_str().unwrap(), result.err().unwrap_or("applied")));
        let dates = (self.format_day(self.day), self.depot.fixture.ledger.date());
        self.trace.push(format!("on {}, dated {}: {request}: {result:?}", dates.0, dates.1));
        let (sequence, booking_day) = (result?, self.booking_day.unwrap_or(self.day));
        let target = request["target_sequence"].as_u64();
        let handovers = self.collections.handovers.extract_if(.., |it| (it.depot, Some(it.sequence)) == (0, target));
        self.collections.reversed_handovers.extend(handovers.map(|handover| (handover, booking_day)));
        if let Some(card) = request["household"].as_u64().filter(|_| request["item"] == "rice") {
            let issue_day = (0..=self.day).find(|&day| request["issued_on"] == self.format_day(day));
            let (quantities, day) =
                ([request["quantity"].as_u64().unwrap(), 0, 0, 0], issue_day.unwrap_or(booking_day));
            let true_day = issue_day.unwrap_or(self.day);
            assert_eq!(self.collections.get_period_start(0, day), self.collections.get_period_start(0, true_day));
            self.collections.handovers.push(Handover { depot: 0, sequence, card, quantities, day, booking_day });
        }
        Ok(sequence)
    }

    /// Submits an issue that leaves the lot to the ledger. The clerk hands over the usable one that expires first.
    pub(super) fn issue_next_goods(&mut self) {
        let is_rice = self.rng.random();
        let goods = self.find_next_goods(is_rice);
        let request = json!({"kind": "issue", "item": self.goods[goods].fields["item"], "quantity": 100});
        let request = merge_fields(request, self.choose_beneficiary());
        self.admit_request(request, Intent::Issue { is_rice: goods == 0, quantity: 100 });
    }

    /// Issues a basket at another depot. It must be applied exactly if the household has its kerosene left.
    pub(super) fn issue_rations(&mut self) -> Result<(), String> {
        let (depot, card) = (self.rng.random_range(1..3), *CARDS.choose(&mut self.rng).unwrap());
        let mut quantities = ITEMS.map(|_| self.rng.random_range(1..5));
        // A wrong date allows an advance on the next period, which the tests in `date_corrections.rs` cover.
        if self.depot.fixture.ledger.date() != self.depot.fixture.get_date(self.day) || self.rng.random() {
            quantities[KEROSENE_INDEX] = 0;
        }
        let lines = ITEMS.iter().zip(quantities).filter(|(_, quantity)| *quantity > 0);
        let lines = Vec::from_iter(lines.map(|(item, quantity)| json!({"item": item, "quantity": quantity})));
        let execution =
            self.depot.fixture.submit_request(depot, json!({"kind": "basket", "lines": lines, "household": card}));
        let code = execution.outcomes[0].rejection().map_or("applied", |rejection| rejection.code());
        let usage = self.collections.sum_usage(card, KEROSENE_INDEX, self.day) + quantities[KEROSENE_INDEX];
        let is_due = quantities[KEROSENE_INDEX] == 0 || usage <= HOUSEHOLD_LIMITS[KEROSENE_INDEX];
        if code != if is_due { "applied" } else { "household_limit" } {
            return Err(format!("a basket for card {card} is {code} at a true usage of {usage}"));
        }
        self.record_event(format!("basket {code}"));
        let date = self.depot.fixture.ledger.date();
        self.trace.push(format!(
            "on day {}, dated {date}: {quantities:?} for card {card} at depot {depot}: {code}",
            self.day
        ));
        let (sequence, day) = (execution.sequences[0], self.day);
        self.collections.handovers.extend(is_due.then_some(Handover {
            depot,
            sequence,
            card,
            quantities,
            day,
            booking_day: day,
        }));
        Ok(())
    }

    pub(super) fn reverse_rations(&mut self) {
        let handovers = &self.collections.handovers;
        let indexes = Vec::from_iter((0..handovers.len()).filter(|&index| handovers[index].depot > 0));
        if let Some(&index) = indexes.choose(&mut self.rng) {
            self.collections.reverse_handover(&mut self.depot.fixture, index, self.day);
        }
    }

    pub(super) fn change_allowances(&mut self) {
        let (fixture, rng, collections) = (&mut self.depot.fixture, &mut self.rng, &mut self.collections);
        let (item, applied_count) = (rng.random_range(0..ITEMS.len()), collections.operation_counts[0]);
        let name = *["set_ration", "set_ration", "undo_depots", "restore_allowance"].choose(rng).unwrap();
        match name {
            "set_ration" => collections.change_period(fixture, rng, item),
            "undo_depots" => collections.undo_depot(fixture, rng, self.day),
            _ => collections.restore_allowance(fixture, rng, item, self.day),
        }
        let is_applied = collections.operation_counts[0] > applied_count;
        self.trace.push(format!("on day {}, {name} with item {item}: {is_applied}", self.day));
        self.record_event(format!("{name} {is_applied}"));
    }
}
