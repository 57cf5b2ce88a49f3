//! Shares a block's bytes among the depots (rule F1).

/// What the depots that ask for more than they get may always take together, if they are few.
const MIN_SATURATED_BYTES: usize = 1400;
/// Each such depot lowers that by this much, since each also has its guaranteed rate.
const BYTES_PER_SATURATED_DEPOT: usize = 60;
/// The least share of a depot of weight 1.
pub const MIN_SHARE_BYTES: usize = 6;

/// Returns the max-min fair bytes per unit of weight for all depots' `requests` of (bytes, weight), or `None` if every
/// request is met.
///
/// The depots above the share may always take `min_tail_bytes`. Beyond that, the share rises until the block reaches `max_bytes`, or the depots above it take `tail_ratio` times as much as those below.
/// Real demand has a thin tail and stays under a ratio of 1.5, so a busy valley gets large blocks. Spammers are a third of
/// the depots with an endless backlog, so they reach it while the block is still small.
pub fn compute_fair_share(
    requests: &[(usize, usize)],
    max_bytes: usize,
    tail_ratio: f32,
    min_tail_bytes: usize,
) -> Option<usize> {
    let mut requests = requests.to_vec();
    requests.sort_by_key(|&(bytes, weight)| bytes.div_ceil(weight));
    let (mut met_bytes, mut total_weight) = (0_usize, requests.iter().map(|(_, weight)| weight).sum::<usize>());
    let mut met_share_bytes = MIN_SHARE_BYTES;
    for (met_count, &(bytes, weight)) in requests.iter().enumerate() {
        let saturated_count = requests.len() - met_count;
        let tail_bytes = match 5 * saturated_count > 2 * requests.len() {
            true => usize::MAX,
            false => MIN_SATURATED_BYTES
                .saturating_sub(saturated_count * BYTES_PER_SATURATED_DEPOT)
                .max(MIN_SATURATED_BYTES * 2 / 5)
                .max(min_tail_bytes)
                .max((met_bytes as f32 * tail_ratio) as usize),
        };
        let share_bytes = tail_bytes.min(max_bytes.saturating_sub(met_bytes)) / total_weight;
        if bytes.div_ceil(weight) > share_bytes.max(met_share_bytes) {
            return Some(share_bytes.max(met_share_bytes));
        }
        (met_bytes, total_weight) = (met_bytes + bytes, total_weight - weight);
        met_share_bytes = met_share_bytes.max(bytes.div_ceil(weight));
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spammers_take_a_bounded_multiple_of_the_honest_bytes() {
        assert_eq!(compute_fair_share(&[vec![(4, 1); 101], vec![(3000, 1); 49]].concat(), 9000, 1.5, 0), Some(12));
    }

    #[test]
    fn skewed_honest_demand_is_met_in_full() {
        let requests: Vec<_> = (1..=150).map(|rank| (1200 / rank, 1)).collect();
        assert_eq!(compute_fair_share(&requests, 9000, 1.5, 0), None);
    }

    #[test]
    fn large_requests_share_a_full_block_by_weight() {
        assert_eq!(compute_fair_share(&[(100, 1), (900, 1)], 1000, 1.5, 0), None);
        assert_eq!(compute_fair_share(&[(100, 1), (900, 1), (900, 2)], 1000, 1.5, 0), Some(300));
    }
}
