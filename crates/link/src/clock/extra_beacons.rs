//! Decides how often a node on a small grid sends beacons in slots that it does not own (rule T5).

use crate::time::SECOND_US;

/// A burst has beacons in this share of the slots, from all nodes of the grid together.
const BURST_SHARE: f64 = 0.5;
const BURST_US: i64 = 4 * SECOND_US;
/// After jamming, every node has a small grid for a moment. One reply must not be followed by another for long.
const REPLY_INTERVAL_US: i64 = 15 * SECOND_US;
const SURVIVOR_SHARE: f64 = 0.2;

#[derive(Clone, Copy, Default)]
pub struct ExtraBeacons {
    /// When the node founded the grid, and the expected number of earlier founders.
    founding: Option<(i64, f64)>,
    reply_start_us: Option<i64>,
    /// Since when the node hears a few members. One that hears none may be deaf, and must not disturb the others.
    survivor_start_us: Option<i64>,
}

impl ExtraBeacons {
    pub fn record_founding(&mut self, now_us: i64, rank: f64) {
        self.founding = Some((now_us, rank));
    }

    pub fn record_foreign_beacon(&mut self, now_us: i64) {
        if self.reply_start_us.is_none_or(|start_us| now_us - start_us > REPLY_INTERVAL_US) {
            self.reply_start_us = Some(now_us);
        }
    }

    pub fn record_support(&mut self, now_us: i64, is_survivor: bool) {
        self.survivor_start_us = is_survivor.then(|| self.survivor_start_us.unwrap_or(now_us));
    }

    /// Returns the probability of a beacon in the next slot, for a node that hears `support` other members.
    pub fn get_probability(&self, now_us: i64, support: usize) -> f64 {
        // A late founder may have heard nothing because the earlier founders' beacons collide, so it beacons less.
        let founder_probability = self.founding.map_or(0.0, |(start_us, rank)| {
            BURST_SHARE * (BURST_US as f64 / (now_us - start_us) as f64).min(1.0)
                / ((rank / 2.0).max(1.0) + support as f64)
        });
        let share = if self.reply_start_us.is_some_and(|start_us| now_us - start_us < BURST_US) {
            BURST_SHARE
        } else if self.survivor_start_us.is_some_and(|start_us| now_us - start_us > BURST_US) {
            SURVIVOR_SHARE
        } else {
            0.0
        };
        founder_probability.max(share / (support + 1) as f64)
    }
}
