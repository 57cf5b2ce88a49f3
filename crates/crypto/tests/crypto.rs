//! Signatures, signer sets and link encryption through the public interface.

use slotledger_crypto::*;

fn make_keys(count: u8) -> (Vec<SecretKey>, Vec<PublicKey>) {
    (0..count).map(|seed| SecretKey::from_seed(&[seed; 32])).map(|key| (key.clone(), key.public_key())).unzip()
}

/// The index of the byte of a compressed point that holds its flags, the identity's value there, and the sign flag.
fn get_flag_layout(point_bytes: usize) -> (usize, u8, u8) {
    if cfg!(feature = "bn254") { (point_bytes - 1, 0x40, 0x80) } else { (0, 0xc0, 0x20) }
}

fn encode_identity<const POINT_BYTES: usize>() -> [u8; POINT_BYTES] {
    let (flag_index, identity_flags, _) = get_flag_layout(POINT_BYTES);
    std::array::from_fn(|index| if index == flag_index { identity_flags } else { 0 })
}

#[test]
fn aggregate_verifies_only_with_its_message_and_signers() {
    let (secret_keys, public_keys) = make_keys(5);
    for scheme in [Scheme::bls(), Scheme::stand_in()] {
        let signatures = [0, 2, 3].map(|index| scheme.sign(&secret_keys[index], b"block"));
        let signature = scheme.add(&signatures).unwrap();
        let verify = |message: &[u8], signers: &[u16]| {
            scheme.verify_aggregate(
                &public_keys,
                message,
                &Aggregate { signers: signers.iter().copied().collect(), signature },
            )
        };
        assert!(verify(b"block", &[0, 2, 3]));
        assert!(!verify(b"other", &[0, 2, 3]));
        for signers in [&[0, 2][..], &[0, 2, 4], &[0, 2, 3, 9], &[]] {
            assert!(!verify(b"block", signers), "{signers:?}");
        }
    }
}

#[test]
fn sum_over_distinct_messages_binds_each_message_to_its_key() {
    let (secret_keys, keys) = make_keys(2);
    for scheme in [Scheme::bls(), Scheme::stand_in()] {
        let sum = scheme.add(&[scheme.sign(&secret_keys[0], b"a"), scheme.sign(&secret_keys[1], b"b")]).unwrap();
        assert!(scheme.verify_sum(&[(&keys[0], b"a"), (&keys[1], b"b")], &sum));
        assert!(!scheme.verify_sum(&[(&keys[0], b"b"), (&keys[1], b"a")], &sum));
    }
}

#[test]
fn identity_points_and_foreign_proofs_are_refused() {
    let (secret_keys, keys) = make_keys(2);
    assert_eq!(PublicKey::from_bytes(&encode_identity::<{ PublicKey::BYTES }>()), Err(KeyError::PublicKey));
    let identity = Signature(encode_identity());
    assert_eq!(Scheme::bls().add([&identity, &identity]), Some(identity));
    assert!(!Scheme::bls().verify(&keys[0], b"a", &identity));
    assert!(keys[0].verify_possession(&secret_keys[0].prove_possession()));
    assert!(!keys[0].verify_possession(&secret_keys[1].prove_possession()));
    assert!(!keys[0].verify_possession(&Scheme::bls().sign(&secret_keys[0], &keys[0].to_bytes())));
}

#[test]
fn keys_that_sum_to_the_identity_verify_nothing() {
    let (secret_keys, keys) = make_keys(2);
    let (flag_index, _, sign_flag) = get_flag_layout(PublicKey::BYTES);
    let mut negated_bytes = keys[0].to_bytes();
    negated_bytes[flag_index] ^= sign_flag;
    let negated_key = PublicKey::from_bytes(&negated_bytes).unwrap();
    let scheme = Scheme::bls();
    let terms: [(_, &[u8]); 3] = [(&keys[0], b"a"), (&negated_key, b"a"), (&keys[1], b"b")];
    assert!(!scheme.verify_sum(&terms[..2], &Signature(encode_identity())));
    assert!(!scheme.verify_sum(&terms, &scheme.sign(&secret_keys[1], b"b")));
}

/// The flips produce coordinates above the modulus, points off the curve and points outside the subgroup.
#[test]
fn single_bit_flips_invalidate_keys_and_signatures() {
    let (secret_keys, keys) = make_keys(1);
    let scheme = Scheme::bls();
    let accepted_key_count = (0..PublicKey::BYTES * 8)
        .filter(|bit_index| {
            let mut bytes = keys[0].to_bytes();
            bytes[bit_index / 8] ^= 1 << (bit_index % 8);
            PublicKey::from_bytes(&bytes).is_ok()
        })
        .count();
    assert_eq!(accepted_key_count, 1, "only the sign flag yields another key");
    let signature = scheme.sign(&secret_keys[0], b"a");
    for bit_index in 0..Signature::BYTES * 8 {
        let mut altered = signature;
        altered.0[bit_index / 8] ^= 1 << (bit_index % 8);
        assert!(!scheme.verify(&keys[0], b"a", &altered), "bit {bit_index}");
    }
    assert_eq!(scheme.add([&signature, &Signature([0xff; Signature::BYTES])]), None);
    assert_eq!(scheme.add([]), None);
}

#[test]
fn secret_key_round_trips_and_rejects_invalid_scalars() {
    let (secret_keys, keys) = make_keys(1);
    assert_eq!(SecretKey::from_bytes(&secret_keys[0].to_bytes()).unwrap().public_key(), keys[0]);
    for bytes in [&[0; 32][..], &[0xff; 32], &[1; 31]] {
        assert_eq!(SecretKey::from_bytes(bytes).unwrap_err(), KeyError::SecretKey);
    }
}

#[test]
fn public_key_of_the_other_curve_is_refused_by_name() {
    let other_key_bytes = if cfg!(feature = "bn254") { 96 } else { 64 };
    let message = PublicKey::from_bytes(&vec![1; other_key_bytes]).unwrap_err().to_string();
    assert!(message.contains(&format!("has {other_key_bytes} bytes, but this build uses {CURVE_NAME}")), "{message}");
}

#[test]
fn signature_has_its_pinned_bytes() {
    let secret_key = SecretKey::from_bytes(&[1; 32]).unwrap();
    let expected_hex = if cfg!(feature = "bn254") {
        "31df4a8d6b266109207d4d54a165d2dc6f482be9190c0c31de72ed60fc1cac24"
    } else {
        "ab31b4244ca0f05e5140435f1a003e0a456f40be60057da74906e3e24618e6c5a19db2764382a10c4a8a53d65e004499"
    };
    assert_eq!(hex::encode(Scheme::bls().sign(&secret_key, b"block").0), expected_hex);
}

#[test]
fn sealed_frame_opens_only_unchanged_with_its_key_and_context() {
    let (key, plaintext) = (LinkKey([1; 16]), b"issue 5 kg of rice");
    let sealed = key.seal(b"slot 7", plaintext, 4);
    assert_ne!(&sealed[..plaintext.len()], plaintext);
    assert_eq!(key.open(b"slot 7", &sealed, 4).unwrap(), plaintext);
    assert_eq!(key.open(b"slot 8", &sealed, 4), None);
    assert_eq!(LinkKey([2; 16]).open(b"slot 7", &sealed, 4), None);
    assert_eq!(key.open(b"slot 7", &sealed[..3], 4), None);
    for index in 0..sealed.len() {
        let mut altered = sealed.clone();
        altered[index] ^= 1;
        assert_eq!(key.open(b"slot 7", &altered, 4), None);
    }
}

#[test]
fn envelope_opens_only_for_its_recipient() {
    let (secret_keys, keys) = make_keys(3);
    let link_key = LinkKey([9; 16]);
    let envelope = seal_link_key(&link_key, &secret_keys[0], &keys[1]);
    assert_eq!(open_link_key(&envelope, &secret_keys[1]), link_key);
    assert_ne!(open_link_key(&envelope, &secret_keys[2]), link_key);
}

#[test]
fn node_set_round_trips_through_its_bitmap() {
    let set: NodeSet = [0, 9, 63, 64, 149].into_iter().collect();
    let bitmap = set.to_bitmap(150);
    assert_eq!((bitmap.len(), &bitmap[..2]), (19, &[1, 2][..]));
    assert_eq!(NodeSet::from_bitmap(&bitmap).unwrap().iter().collect::<Vec<_>>(), [0, 9, 63, 64, 149]);
    assert_eq!(NodeSet::from_bitmap(&[0; 41]), None);
}
