//! Counts the cost of each thread's cryptography, so that a simulator can charge time for it.
//!
//! The costs are ratios of BLS12-381 timings from `examples/measure_signatures.rs`. Cached and stand-in operations
//! count like real ones.

use std::cell::Cell;

/// One signature of one key.
pub(crate) const VERIFY_COST: u64 = 2_000;
/// Each further message of a sum of signatures.
pub(crate) const EXTRA_MESSAGE_COST: u64 = 600;
/// Each further key of a sum of signatures.
pub(crate) const EXTRA_KEY_COST: u64 = 3;
pub(crate) const SIGN_COST: u64 = 320;
/// Decompressing and adding one signature.
pub(crate) const ADD_COST: u64 = 32;
pub(crate) const SHARED_SECRET_COST: u64 = 500;

thread_local! {
    static TOTAL_COST: Cell<u64> = const { Cell::new(0) };
}

pub(crate) fn charge_cost(cost: u64) {
    TOTAL_COST.set(TOTAL_COST.get() + cost);
}

/// Runs `operation`. Returns its result, and the time that its cryptography takes on a host that needs `verify_us` for
/// one signature check.
pub fn measure_cost_us<T>(verify_us: i64, operation: impl FnOnce() -> T) -> (T, i64) {
    let initial_cost = TOTAL_COST.get();
    let result = operation();
    (result, (TOTAL_COST.get() - initial_cost) as i64 * verify_us / VERIFY_COST as i64)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Scheme, SecretKey};

    #[test]
    fn cached_and_stand_in_checks_cost_as_much_as_real_ones() {
        let key = SecretKey::from_seed(&[1; 32]);
        for scheme in [Scheme::bls(), Scheme::stand_in()] {
            let (signature, sign_us) = measure_cost_us(8_500, || scheme.sign(&key, b"message"));
            assert_eq!(sign_us, 1_360);
            for _ in 0..2 {
                let verify = || scheme.verify(&key.public_key(), b"message", &signature);
                assert_eq!(measure_cost_us(8_500, verify), (true, 8_500));
            }
        }
    }
}
