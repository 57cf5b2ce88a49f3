//! Plays a load, and stops at each plan that a leader issues.

use std::ops::Range;

use slotledger_consensus::schedule::{Duty, Schedule};
use slotledger_scenario::{NodeIndex, SECOND_US, Scenario};
use slotledger_sim::Simulation;

use crate::common::create_settings;

pub struct PlanObserver<'a> {
    pub simulation: Simulation<'a>,
    node_count: NodeIndex,
    time_us: i64,
    end_us: i64,
}

impl<'a> PlanObserver<'a> {
    pub const STEP_US: i64 = 5_000;

    /// Plays `scenario` until the start of `period_s`. The observer panics at its end.
    pub fn new(scenario: &'a Scenario, period_s: Range<i64>) -> Self {
        let (simulation, node_count) =
            (Simulation::new(scenario, &create_settings(1)).unwrap(), scenario.node_count as _);
        let mut observer = Self { simulation, node_count, time_us: 0, end_us: period_s.end * SECOND_US };
        observer.advance_time(period_s.start * SECOND_US);
        observer
    }

    pub fn advance_time(&mut self, duration_us: i64) {
        self.time_us += duration_us;
        assert!(self.time_us < self.end_us, "the period has ended without the expected plan");
        self.simulation.run_until(self.time_us);
    }

    fn find_latest_plan(&self) -> Option<&Schedule> {
        (0..self.node_count).filter_map(|node| self.simulation.get_schedule(node)).max_by_key(|schedule| schedule.start)
    }

    pub fn wait_for_plan(&mut self) -> Schedule {
        let previous_start = self.find_latest_plan().map(|schedule| schedule.start);
        while self.find_latest_plan().map(|schedule| schedule.start) == previous_start {
            self.advance_time(Self::STEP_US);
        }
        self.find_latest_plan().unwrap().clone()
    }

    /// Makes the node that `select_node` derives from the leader miss the relays' parity in the next plan that `is_selected`.
    pub fn drop_parity(
        &mut self,
        is_selected: fn(&Schedule) -> bool,
        select_node: fn(NodeIndex) -> NodeIndex,
    ) -> NodeIndex {
        let schedule = std::iter::repeat_with(|| self.wait_for_plan()).find(is_selected).unwrap();
        let parity_start = schedule.windows.iter().find(|window| window.duty == Duty::Parity).unwrap().start;
        let node = select_node(schedule.plan.leader);
        self.advance_time(parity_start - schedule.start);
        self.simulation.set_deaf(node, true);
        // A small block has so few frames that the last 50 ms would hold enough.
        let margin_us = if count_windows(&schedule, |duty| duty == Duty::Parity) > 20 { 4 * Self::STEP_US } else { 0 };
        self.advance_time(schedule.end - parity_start - margin_us);
        self.simulation.set_deaf(node, false);
        node
    }
}

pub fn count_windows(schedule: &Schedule, predicate: fn(Duty) -> bool) -> usize {
    schedule.windows.iter().filter(|window| predicate(window.duty)).count()
}
