//! The choice of a time scale that the machine sustains. `journal/cluster-runner.md` has the measurements.

use std::hint::black_box;
use std::thread;
use std::time::{Duration, Instant};

use slotledger_crypto::SecretKey;

/// The CPU time to reserve for a node in each second of channel time, in signature verifications. A node uses about a
/// quarter of it on average, but all nodes verify each plan at the same moment, and some must answer within 10 ms.
const VERIFICATIONS_PER_NODE_S: f64 = 40.0;
const SAMPLE_COUNT: usize = 100;

/// Returns the median time of one signature verification, which dominates a node's CPU time.
///
/// It loads `core_count` threads at once, because two hardware threads of one core slow each other down.
pub fn measure_verification_time(core_count: usize) -> Duration {
    let secret_key = SecretKey::from_seed(&[0; 32]);
    let proof = secret_key.prove_possession();
    let time_verification = |()| {
        let start = Instant::now();
        black_box(secret_key.public_key().verify_possession(&proof));
        start.elapsed()
    };
    let mut durations: Vec<_> = thread::scope(|scope| {
        let threads: Vec<_> =
            (0..core_count).map(|_| scope.spawn(|| [(); SAMPLE_COUNT].map(time_verification))).collect();
        threads.into_iter().flat_map(|thread| thread.join().expect("a verification does not panic")).collect()
    });
    durations.sort_unstable();
    durations[durations.len() / 2]
}

/// Returns the time scale, rounded down to two decimals, at which `node_count` nodes fit on `core_count` cores.
pub fn choose_time_scale(core_count: usize, node_count: usize, verification_time: Duration) -> f64 {
    let needed_core_count = node_count as f64 * VERIFICATIONS_PER_NODE_S * verification_time.as_secs_f64();
    ((core_count as f64 / needed_core_count * 100.0).floor() / 100.0).clamp(0.01, 1.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_scale_follows_cores_and_speed_within_its_bounds() {
        let [fast, slow] = [1_250, 5_000].map(Duration::from_micros);
        assert_eq!(choose_time_scale(2, 150, fast), 0.26);
        assert_eq!(choose_time_scale(4, 150, slow), 0.13);
        assert_eq!(choose_time_scale(32, 150, fast), 1.0);
        assert_eq!(choose_time_scale(1, 320, 10 * slow), 0.01);
    }
}
