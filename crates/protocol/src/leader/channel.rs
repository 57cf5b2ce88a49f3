//! Estimates the channel's loss, and sizes redundancy by it.

use slotledger_crypto::NodeSet;

use crate::wire::{Justification, Poll, Step, Transfer};

/// The number of windows over which the estimates average.
const MEMORY_WINDOWS: f64 = 400.0;
/// The fraction of windows that relays fail to forward although each receiver loses frames independently.
const FORWARDING_RESIDUAL: f64 = 0.03;
/// Above this common loss, relays have mostly missed what the leader has missed.
const HIGH_COMMON_LOSS: f64 = 0.12;

pub struct Channel {
    /// The fraction of frames that the leader does not receive.
    loss: f64,
    /// The fraction of frames that no relay receives either.
    unforwarded: f64,
}

impl Default for Channel {
    fn default() -> Self {
        Self { loss: 0.3, unforwarded: FORWARDING_RESIDUAL }
    }
}

impl Channel {
    /// Adds the first windows of the `window_count` depots that answered in one collection.
    pub fn record_collection(&mut self, window_count: usize, missed_count: usize, unforwarded_count: usize) {
        let update = |estimate: f64, count: usize| {
            (estimate * MEMORY_WINDOWS + count as f64) / (MEMORY_WINDOWS + window_count as f64)
        };
        self.loss = update(self.loss, missed_count).clamp(0.05, 0.6);
        self.unforwarded = update(self.unforwarded, unforwarded_count);
    }

    /// Returns the fraction of short frames that reach nobody, as when they collide.
    pub fn get_common_loss(&self) -> f64 {
        (self.unforwarded - FORWARDING_RESIDUAL).clamp(0.0, 0.5)
    }

    pub fn has_high_common_loss(&self) -> bool {
        self.get_common_loss() > HIGH_COMMON_LOSS
    }

    pub fn get_copy_count(&self) -> u8 {
        2 + u8::from(self.get_common_loss() > 0.04) + u8::from(self.has_high_common_loss())
    }

    /// A node that misses a new body's directive misses all its symbols, so that directive gets one more echo.
    pub fn get_echo_count(&self, step: &Step) -> u8 {
        let count = count_tries(self.loss, 0.008).clamp(2, 7);
        match step {
            Step::Vote { proposal, transfer, .. }
                if transfer.has_sources && proposal.justification == Justification::None =>
            {
                count + 1
            }
            Step::Elect { .. } => count + 2,
            Step::Idle { .. } => count / 2,
            _ => count,
        }
    }

    pub fn get_announce_count(&self) -> u8 {
        count_tries(self.loss, 0.03).clamp(2, 6)
    }

    /// Returns how many relays should forward a chunk for the leader to get it almost surely.
    pub fn get_forward_count(&self) -> u8 {
        count_tries(1.0 - (1.0 - self.loss).powi(2), 0.004 / self.loss).min(8)
    }

    /// Returns the windows for `voters`. `is_retry` asks for more redundancy, which is cheap when they are few.
    pub fn build_poll(&self, voters: NodeSet, is_retry: bool) -> Poll {
        let repeat_limit = if self.has_high_common_loss() { 32 } else { 6 };
        let repeat_count = 1 + u8::from(is_retry && voters.len() <= repeat_limit);
        Poll { voters, repeat_count, open_count: 0, token_count: count_tries(self.loss, 0.03).clamp(2, 5) }
    }

    /// Adds to `transfer` the windows with which a node decodes it, except with probability `failure_probability`.
    pub fn add_all_symbols(&self, transfer: Transfer, failure_probability: f64) -> Transfer {
        let source_count = usize::from(transfer.symbol_count);
        // Symbols are longer than the chunks by which the loss is measured, so they collide more often.
        let loss = (self.loss + self.get_common_loss().min(0.1)).min(0.7);
        let mut total_count = source_count + 1;
        while compute_shortfall_probability(total_count, source_count, loss) > failure_probability
            && total_count < 4 * source_count + 8
        {
            total_count += 1;
        }
        // A relay's combination lacks the sources that it missed, which costs about one more symbol.
        self.add_coded_symbols(Transfer { has_sources: true, ..transfer }, total_count + 1 - source_count)
    }

    /// Adds `count` coded symbols. Relays cannot supply a source that all of them missed, so the origin sends some.
    pub fn add_coded_symbols(&self, transfer: Transfer, count: usize) -> Transfer {
        let count = count.min(usize::from(u8::MAX));
        let origin_count = ((count as f64 * self.get_common_loss() * 8.0).round() as usize)
            .clamp(usize::from(!transfer.has_sources), count);
        Transfer { origin_count: origin_count as u8, relay_count: (count - origin_count) as u8, ..transfer }
    }
}

/// Returns the fewest tries that all fail with at most `target_probability`.
fn count_tries(failure_probability: f64, target_probability: f64) -> u8 {
    (1..u8::MAX).find(|&count| failure_probability.powi(count.into()) <= target_probability * 1.05).unwrap_or(u8::MAX)
}

/// Returns the probability that fewer than `needed_count` of `sent_count` frames arrive.
fn compute_shortfall_probability(sent_count: usize, needed_count: usize, loss: f64) -> f64 {
    let mut probability = loss.powi(sent_count as i32);
    let mut sum = 0.0;
    for received_count in 0..needed_count {
        sum += probability;
        probability *= (sent_count - received_count) as f64 / (received_count + 1) as f64 * (1.0 - loss) / loss;
    }
    sum
}
