//! Sizes copies, echoes, forwarding, tokens and coded symbols by the channel's estimates.

use slotledger_crypto::NodeSet;

use super::Channel;
use crate::wire::{Justification, Poll, Step, Transfer};

/// The margin for the error of the loss estimate, to which a transfer's success is very sensitive.
const LOSS_MARGIN: f64 = 0.01;

impl Channel {
    pub fn get_copy_count(&self) -> u8 {
        count_tries(2.0 * self.get_common_loss().min(0.18), 0.017).max(2)
    }

    /// Returns the echoes for `step`. `is_for_all` says that the step needs nearly every node that it invites.
    pub fn get_echo_count(&self, step: &Step, is_for_all: bool) -> u8 {
        let count = count_tries(self.loss, 0.008).clamp(2, 6);
        let count = match step {
            // A node that misses a new body's directive misses all its symbols.
            Step::Vote { proposal, transfer, .. }
                if transfer.has_sources && proposal.justification == Justification::None =>
            {
                count + 3
            }
            Step::Elect { .. } => count + 2,
            _ if is_for_all || self.has_poor_links => count,
            _ => count - count / 2,
        };
        (count + self.count_extra_relays().max(u8::from(self.has_poor_links))).min(9)
    }

    /// A node that misses a new term disturbs its first plans, so a term is announced more often than a commit.
    pub fn get_announce_count(&self, step: &Step) -> u8 {
        count_tries(self.loss, if matches!(step, Step::Elect { .. }) { 0.0005 } else { 0.03 }).clamp(2, 7)
            + self.count_extra_relays()
    }

    /// Returns, for each round of forwarding, the fraction of windows missing before it and the copies of each chunk.
    pub fn get_forwarding_rounds(&self) -> Vec<(f64, u8)> {
        let failure_probability = 1.0 - (1.0 - self.loss).powi(2);
        let copy_count = count_tries(failure_probability, if self.is_uneven() { 0.004 } else { 0.015 } / self.loss)
            .min(8)
            + self.count_extra_relays();
        match copy_count / 2 {
            0 | 1 => vec![(self.loss, copy_count)],
            first_count => {
                let missed_fraction =
                    self.loss * failure_probability.powi(first_count.into()) * 1.5 + self.get_common_loss();
                vec![(self.loss, first_count), (missed_fraction, copy_count - first_count)]
            }
        }
    }

    /// Returns the windows for `voters`. A retry for a few of them repeats their windows. `needs_all` adds tokens, which
    /// pick up the last votes.
    pub fn build_poll(&self, voters: NodeSet, is_retry: bool, needs_all: bool) -> Poll {
        let is_few = voters.len() <= if self.has_common_loss() { 40 } else { 6 };
        let repeat_count =
            1 + u8::from(is_retry && is_few) + u8::from(is_retry && self.has_common_loss() && voters.len() <= 10);
        let token_count = count_tries(self.loss, if needs_all && !is_few { 0.025 } else { 0.09 }).clamp(2, 5)
            + self.count_extra_relays() / 2
            + u8::from(self.has_common_loss());
        Poll { voters, repeat_count, open_count: 0, token_count, owner_slot_count: 0 }
    }

    /// Adds to `transfer` the windows with which a node decodes it, except with probability `failure_probability`.
    pub fn add_all_symbols(&self, transfer: Transfer, failure_probability: f64) -> Transfer {
        let source_count = usize::from(transfer.symbol_count);
        // Symbols are longer than the chunks by which the loss is measured, so they collide more often.
        let loss =
            (self.loss + LOSS_MARGIN + (self.get_significant_source_loss() - self.get_common_loss()).max(0.0)).min(0.7);
        let is_enough =
            |&count: &usize| compute_shortfall_probability(count, source_count, loss) <= failure_probability;
        let total_count = (source_count + 1..4 * source_count + 8).find(is_enough).unwrap_or(4 * source_count + 8);
        self.add_coded_symbols(Transfer { has_sources: true, ..transfer }, total_count - source_count)
    }

    /// Adds `count` coded symbols, or more where links are uneven. Relays cannot supply a source that nearly all of
    /// them missed, so the origin sends some, and under common loss most.
    pub fn add_coded_symbols(&self, transfer: Transfer, count: usize) -> Transfer {
        let count = ((count as f64 * self.symbol_factor) as usize).min(count.max(48));
        let origin_count = ((count as f64 * self.get_significant_source_loss() * 6.0) as usize)
            .max(if transfer.has_sources { 2 } else { 1 })
            .min(count);
        // A few symbols of relays are needed to see the source loss fall.
        let count = if transfer.has_sources { count.max(origin_count + 4) } else { count };
        Transfer { origin_count: origin_count as u8, relay_count: (count - origin_count) as u8, ..transfer }
    }
}

/// Returns the fewest tries that all fail with at most about `target_probability`.
fn count_tries(failure_probability: f64, target_probability: f64) -> u8 {
    ((target_probability.ln() / failure_probability.ln()).round() as u8).max(1)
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
