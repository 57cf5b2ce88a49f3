//! Checks `property` on random actions. `PROPTEST_CASES` lengthens a run, and `fuzz/` runs it under libFuzzer.

mod cluster;
mod edit;
mod extreme_values;
mod property;

use arbitrary::Unstructured;
use proptest::collection::vec;
use proptest::prelude::*;

proptest! {
    #[test]
    fn a_cluster_survives_rewritten_frames(inputs in vec(vec(any::<u8>(), 60).no_shrink(), 1..40)) {
        let actions: Vec<_> = inputs.iter().map(|bytes| Unstructured::new(bytes).arbitrary().unwrap()).collect();
        property::check_tampered_cluster(&actions);
    }
}
