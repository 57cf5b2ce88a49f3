//! Checks `properties` on random inputs. `PROPTEST_CASES` lengthens a run.

use arbitrary::{Arbitrary, Unstructured};
use proptest::collection::vec;
use proptest::prelude::*;

use crate::properties::assembler::check_assembler;
use crate::properties::decoders::check_decoders;
use crate::properties::scripted_node::check_scripted_node;
use crate::properties::tampered_cluster::check_tampered_cluster;

/// Returns values that are built from `byte_count` random bytes, as libFuzzer builds them.
fn generate_value<T: for<'a> Arbitrary<'a> + std::fmt::Debug>(byte_count: usize) -> impl Strategy<Value = T> {
    vec(any::<u8>(), byte_count).no_shrink().prop_map(|bytes| T::arbitrary(&mut Unstructured::new(&bytes)).unwrap())
}

proptest! {
    #[test]
    fn decoders_accept_any_bytes(bytes in vec(prop_oneof![any::<u8>(), 0..4u8], 0..300)) {
        check_decoders(&bytes);
    }

    #[test]
    fn pollution_never_corrupts_or_blocks_an_object(input in generate_value(2000)) {
        check_assembler(&input);
    }

    #[test]
    fn a_node_survives_arbitrary_signed_frames(actions in vec(generate_value(150), 1..40)) {
        check_scripted_node(&actions);
    }

    #[test]
    fn a_cluster_survives_rewritten_frames(actions in vec(generate_value(60), 1..40)) {
        check_tampered_cluster(&actions);
    }
}
