//! Chooses the voters of a poll's retry, and how often each of them votes (rule A3).

use slotledger_crypto::{NodeIndex, NodeSet};

/// The most vote windows of one node in one plan.
const MAX_COPY_COUNT: usize = 4;
/// A window that adds fewer expected votes is never worth its airtime.
const MIN_WINDOW_GAIN: f32 = 0.012;

/// Returns the probability that at least `needed_count` of independent events with `probabilities` occur.
fn compute_success_rate(probabilities: &[f32], needed_count: usize) -> f32 {
    // The probability of each count of events below `needed_count`.
    let mut distribution = vec![0.0; needed_count];
    distribution.iter_mut().take(1).for_each(|value| *value = 1.0);
    for &probability in probabilities.iter().filter(|&&probability| probability > 0.0) {
        for count in (0..needed_count).rev() {
            let lower = count.checked_sub(1).map_or(0.0, |count| distribution[count]);
            distribution[count] += (lower - distribution[count]) * probability;
        }
    }
    1.0 - distribution.iter().sum::<f32>()
}

/// Returns the voters of each copy. `candidates` holds each node with the probability that it answers the plan with a
/// vote, `delivery_rate` is the share of the vote frames that arrive, and a further plan takes as long as `pass_windows`.
///
/// Windows are added by descending gain, up to the number that minimizes the expected time to `missing_count` votes, and
/// at most `max_window_count`.
pub fn allocate_votes(
    candidates: &[(NodeIndex, f32)],
    missing_count: usize,
    delivery_rate: f32,
    pass_windows: f32,
    max_window_count: usize,
) -> Vec<NodeSet> {
    let list_windows = |(index, &(_, probability)): (usize, &(NodeIndex, f32))| {
        let get_gain = move |copy: usize| probability * delivery_rate * (1.0 - delivery_rate).powi(copy as i32);
        (0..MAX_COPY_COUNT).map(move |copy| (get_gain(copy), index, copy))
    };
    let mut windows: Vec<_> = candidates.iter().enumerate().flat_map(list_windows).collect();
    windows.retain(|window| window.0 > MIN_WINDOW_GAIN);
    windows.sort_by(|left, right| right.0.total_cmp(&left.0));
    windows.truncate(max_window_count);
    let (mut probabilities, mut best) = (vec![0.0; candidates.len()], (f32::MAX, 0));
    for (count, &(gain, index, _)) in (1..).zip(&windows) {
        probabilities[index] += gain;
        if count >= missing_count.min(windows.len()) && (count as f32) < best.0 {
            let shortfall = (missing_count as f32 - probabilities.iter().sum::<f32>()).max(0.0);
            // A large shortfall takes a second retry too.
            let later_windows = (1.0 - compute_success_rate(&probabilities, missing_count)) * pass_windows
                + shortfall * (2.0 / delivery_rate + pass_windows / 12.0);
            if count as f32 + later_windows < best.0 {
                best = (count as f32 + later_windows, count);
            }
        }
    }
    let mut copies = vec![NodeSet::new(); MAX_COPY_COUNT];
    windows[..best.1].iter().for_each(|&(_, index, copy)| _ = copies[copy].insert(candidates[index].0));
    copies.retain(|voters| !voters.is_empty());
    copies
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn running_nodes_vote_repeatedly_and_absent_ones_get_no_window() {
        let candidates = Vec::from_iter((0..52).map(|node| (node, if node < 3 { 0.95 } else { 0.01 })));
        let copies = allocate_votes(&candidates, 2, 0.7, 50.0, usize::MAX);
        assert!(copies.len() >= 2 && copies.iter().all(|voters| voters.is_subset(&NodeSet::full(3))), "{copies:?}");
    }

    #[test]
    fn limit_on_the_windows_drops_those_of_the_least_probable_voters() {
        let candidates = Vec::from_iter((0..65).map(|node| (node, if node < 16 { 0.9 } else { 0.05 })));
        let count_windows = |copies: &[NodeSet]| copies.iter().map(NodeSet::len).sum::<usize>();
        assert!(count_windows(&allocate_votes(&candidates, 15, 0.7, 400.0, usize::MAX)) > 48);
        assert_eq!(allocate_votes(&candidates, 15, 0.7, 400.0, 48), [NodeSet::full(16); 3]);
    }

    #[test]
    fn success_rate_is_that_of_the_binomial_distribution() {
        assert!((compute_success_rate(&[0.5; 3], 2) - 0.5).abs() < 1e-6);
    }
}
