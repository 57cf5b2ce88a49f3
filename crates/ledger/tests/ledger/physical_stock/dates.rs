//! The steps in which the ledger's date is not the true one. Each ends with the right date.

use rand::{Rng, seq::IndexedRandom};
use serde_json::Value;
use slotledger_ledger::Operation;

use super::{Intent, Model};
use crate::fixture::DEPOT_COUNT;

impl Model {
    fn run_stock_steps(&mut self) -> Result<(), String> {
        (0..self.rng.random_range(0..8)).try_for_each(|_| {
            self.run_stock_step();
            self.check_stock()
        })
    }

    /// Wrong clocks or a typo move the date once or twice, and it is put right on the same day.
    pub(super) fn run_wrong_date(&mut self) -> Result<(), String> {
        if self.rng.random_bool(0.7) {
            let wrong_day = self.day + *[1, 2, 30, 365].choose(&mut self.rng).unwrap();
            match self.rng.random() {
                true => self.depot.fixture.report_day(wrong_day),
                false => self.depot.fixture.set_day(wrong_day),
            }
            self.issue_rations()?;
            self.run_stock_steps()?;
        }
        if self.rng.random_bool(0.4) {
            let mistyped_day = self.day.saturating_sub(self.rng.random_range(1..40));
            // Rule version 4 rejects this set-back, because no depot reports its date.
            _ = self.depot.fixture.propose_day(mistyped_day);
            self.issue_rations()?;
            self.run_stock_steps()?;
        }
        // The depots' clocks cannot set the date back.
        if self.depot.fixture.ledger.date() > self.depot.fixture.get_date(self.day) {
            self.depot.fixture.set_day(self.day);
        }
        self.depot.fixture.report_day(self.day);
        Ok(())
    }

    /// Nothing commits across one or more midnights. The node's queue may then commit before the date reports, unless
    /// its result depends on the date.
    pub(super) fn run_stall(&mut self) -> Result<(), String> {
        let first_day = self.day;
        self.is_stalled = true;
        (0..self.rng.random_range(0..3)).for_each(|_| self.submit_correction());
        for _ in 0..self.rng.random_range(1..4) {
            self.day += 1;
            for _ in 0..self.rng.random_range(0..6) {
                let is_rice = self.rng.random();
                match self.rng.random_range(0..4) {
                    0 => self.issue_on_paper(is_rice),
                    1 => self.issue_next_goods(),
                    _ => self.submit_correction(),
                }
            }
        }
        self.is_stalled = false;
        let fixture = &self.depot.fixture;
        let waits_for_date = |(request, _): &(Value, Intent)| {
            fixture.ledger.is_date_dependent(0, &fixture.resolve_request(request.clone()), fixture.get_date(self.day))
        };
        if !self.pending_entries.iter().any(waits_for_date) && self.rng.random_bool(0.8) {
            self.booking_day = Some(first_day);
            self.commit_pending_entries();
            self.booking_day = None;
        }
        self.depot.fixture.report_day(self.day);
        self.commit_pending_entries();
        self.check_stock()
    }

    /// All hosts are off for days, during which goods leave on paper. Their clocks then lag until they are corrected.
    pub(super) fn run_power_cut(&mut self) -> Result<(), String> {
        let ledger_day = self.day;
        for _ in 0..self.rng.random_range(1..5) {
            self.day += 1;
            let is_rice = self.rng.random();
            self.issue_on_paper(is_rice);
        }
        self.depot.fixture.restart_depots();
        (self.is_lagging, self.booking_day) = (true, Some(ledger_day));
        // Under rule version 4 a node admits nothing that depends on a date which it cannot confirm.
        if self.depot.fixture.ledger.rule_version() < 4 {
            self.run_stock_steps()?;
        }
        (self.is_lagging, self.booking_day) = (false, None);
        let (date, fixture) = (self.depot.fixture.get_date(self.day), &mut self.depot.fixture);
        if self.rng.random() {
            fixture.correct_clocks(0..DEPOT_COUNT, self.day);
        } else {
            fixture.submit_operation(Operation::SetDate(date)).unwrap();
        }
        Ok(())
    }
}
