//! Draws the traffic, the medium and the faults of a template that has `random = true`.

use rand::Rng;
use slotledger_medium::{ChannelConfig, LossModel, Topology};

use super::{BUSY_RATE_PER_S, FaultTemplate, Template};
use crate::{Figure, Skew, Strategy};

/// A returning node may take this much longer to catch up than the history that it lacks spans.
const CATCH_UP_MARGIN_S: u32 = 30;

fn choose<T: Copy, const N: usize>(values: [T; N], rng: &mut impl Rng) -> T {
    values[rng.random_range(0..N)]
}

impl Template {
    /// Returns a template with the same size, periods and limits, and everything else drawn from `rng`.
    pub(super) fn randomize(&self, rng: &mut impl Rng) -> Self {
        let loss_models = [LossModel::Independent, LossModel::Independent, LossModel::Burst, LossModel::Common];
        let mut template = Self {
            skew: choose([Skew::Lognormal, Skew::Zipf], rng),
            max_visit_rows: Some(rng.random_range(1..=8)),
            card_number_limit: choose([None, Some(10_000_000), Some(1 << 32)], rng),
            reshuffle_interval_s: choose([None, Some(60), Some(150)], rng),
            medium: ChannelConfig {
                topology: choose([Topology::Full, Topology::Full, Topology::Valley], rng),
                loss_model: choose(loss_models, rng),
                loss: choose([0.1, 0.2, 0.25, 0.3], rng),
                clock_drift_ppm: choose([20.0, 40.0, 100.0], rng),
                ..self.medium
            },
            ..self.clone()
        };
        let rate_share = choose([0.125, 0.5, 1.0, 1.0], rng);
        template.load.iter_mut().for_each(|phase| phase.rate_per_s *= rate_share);
        let max_count = (self.node_count.saturating_sub(1) / 3).max(1);
        let mut remaining_count = choose([max_count, rng.random_range(1..=max_count)], rng);
        while remaining_count > 0 {
            let node_count = rng.random_range(1..=remaining_count);
            remaining_count -= node_count;
            template.add_random_fault(node_count, rng);
        }
        template
    }

    fn add_random_fault(&mut self, node_count: usize, rng: &mut impl Rng) {
        let at_s: u32 = rng.random_range(70..260);
        let table = if rng.random_ratio(5, 9) {
            let strategy = choose(Strategy::BASIC, rng);
            if strategy == Strategy::Spam {
                let load_s: u32 = self.load.iter().map(|phase| phase.until_s.saturating_sub(phase.from_s)).sum();
                self.limits.max_depot_row_count = Some((BUSY_RATE_PER_S * f64::from(load_s)) as usize);
            }
            let strategy = toml::Value::try_from(strategy).expect("a strategy serializes as a string");
            toml::toml! { at_s = at_s
                kind = "byzantine"
                strategy = strategy
            }
        } else {
            let kind = choose(["crash", "pause", "wipe", "rollback"], rng);
            let until_s = at_s + rng.random_range(2..60);
            let mut table = toml::toml! { at_s = at_s
                until_s = until_s
                kind = kind
            };
            let mut history_end_s = if kind == "wipe" { 0 } else { at_s };
            if kind == "rollback" {
                history_end_s -= rng.random_range(5..60);
                table.insert("snapshot_at_s".into(), history_end_s.into());
            }
            let lag_limit_s = self.limits.promise.entry(Figure::MaxLagS).or_default();
            *lag_limit_s = lag_limit_s.max((until_s - history_end_s + CATCH_UP_MARGIN_S).into());
            table
        };
        self.faults.push(FaultTemplate { node_count: Some(node_count), victim_count: None, repeat: None, table });
    }
}
