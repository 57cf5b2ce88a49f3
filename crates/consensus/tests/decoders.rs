//! No decoder panics, and whatever one accepts survives another round trip.

use std::fmt::Debug;

use proptest::{collection::vec, prelude::*};
use serde::{Serialize, de::DeserializeOwned};
use slotledger_consensus::wire::{Frame, Proposal, Segment, SignedPlan, Votes, decode, encode};
use slotledger_crypto::{Aggregate, MAX_NODE_COUNT, NodeIndex, NodeSet, Signature};

/// Small bytes are valid tags and lengths, so decoders get far into the input.
fn generate_bytes() -> impl Strategy<Value = Vec<u8>> {
    vec(prop_oneof![12 => 0..2_u8, 4 => 0..12_u8, 2 => any::<u8>(), 1 => Just(0xff)], 0..256)
}

fn check_object<T: Serialize + DeserializeOwned + PartialEq + Debug>(bytes: &[u8]) {
    if let Ok((object, _)) = postcard::take_from_bytes::<T>(bytes) {
        let encoded = encode(&object);
        assert_eq!(decode::<T>(&encoded).unwrap(), object);
        assert!(decode::<T>(&encoded[..encoded.len() - 1]).is_err());
        assert!(decode::<T>(&[&encoded[..], &[0]].concat()).is_err());
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5_000))]

    #[test]
    fn a_decoded_object_round_trips_at_exactly_its_length(bytes in generate_bytes()) {
        check_object::<SignedPlan>(&bytes);
        check_object::<Proposal>(&bytes);
        check_object::<Segment>(&bytes);
    }

    #[test]
    fn a_decoded_frame_round_trips(first_byte: u8, mut bytes in generate_bytes()) {
        bytes.insert(0, first_byte);
        for frame in (0..=bytes.len()).filter_map(|length| Frame::from_bytes(&bytes[..length]).ok()) {
            prop_assert_eq!(Frame::from_bytes(&frame.to_bytes()).unwrap(), frame);
        }
    }

    #[test]
    fn a_signer_set_round_trips_in_at_most_a_bitmap(
        indexes in vec(0..MAX_NODE_COUNT as NodeIndex, 0..100),
        is_complement: bool,
    ) {
        let listed: NodeSet = indexes.into_iter().collect();
        let signers = if is_complement { NodeSet::full(MAX_NODE_COUNT).difference(&listed) } else { listed };
        let votes = Votes(Aggregate { signers, signature: Signature([1; Signature::BYTES]) });
        let bytes = encode(&votes);
        prop_assert!(bytes.len() <= 1 + MAX_NODE_COUNT.div_ceil(8) + Signature::BYTES);
        prop_assert_eq!(decode::<Votes>(&bytes).unwrap(), votes);
    }
}
