//! Shares a block's bytes among the depots (rule F1).

/// The least budget. With 49 spammers it still gives an honest depot several times the guaranteed rate.
pub const MIN_BUDGET_BYTES: usize = 1500;
/// A larger block would not fit in a lease.
pub const MAX_BUDGET_BYTES: usize = 9000;
/// The least share of a depot of weight 1: the guaranteed rate for the longest round.
pub const MIN_SHARE_BYTES: usize = 16;

/// Returns the row bytes of the next block. They follow the median depot's demand, which a third of the depots cannot
/// raise above an honest depot's.
pub fn compute_budget(mut demands_bytes: Vec<usize>) -> usize {
    let depot_count = demands_bytes.len();
    demands_bytes.sort_unstable();
    let median_bytes = demands_bytes.get(depot_count / 2).copied().unwrap_or(0);
    (2 * depot_count * median_bytes).clamp(MIN_BUDGET_BYTES, MAX_BUDGET_BYTES)
}

/// Returns the max-min fair bytes per unit of weight for `requests` of (bytes, weight), or `None` if they all fit.
pub fn compute_fair_share(requests: &[(usize, usize)], budget_bytes: usize) -> Option<usize> {
    let mut requests = requests.to_vec();
    requests.sort_by_key(|&(bytes, weight)| bytes.div_ceil(weight));
    let (mut free_bytes, mut total_weight) = (budget_bytes, requests.iter().map(|(_, weight)| weight).sum::<usize>());
    for (bytes, weight) in requests {
        if bytes.div_ceil(weight) > free_bytes / total_weight {
            return Some((free_bytes / total_weight).max(MIN_SHARE_BYTES));
        }
        (free_bytes, total_weight) = (free_bytes - bytes, total_weight - weight);
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_third_of_the_depots_cannot_raise_the_budget() {
        assert_eq!(compute_budget([vec![2; 101], vec![3000; 49]].concat()), MIN_BUDGET_BYTES);
        assert_eq!(compute_budget(vec![20; 150]), 6000);
    }

    #[test]
    fn small_requests_are_met_and_large_ones_share_the_rest_by_weight() {
        assert_eq!(compute_fair_share(&[(100, 1), (900, 1)], 1000), None);
        assert_eq!(compute_fair_share(&[(100, 1), (900, 1), (900, 2)], 1000), Some(300));
    }
}
