//! Signatures, signer sets and link encryption through the public interface.

use slotledger_crypto::*;

fn make_keys(count: u8) -> (Vec<SecretKey>, Vec<PublicKey>) {
    (0..count).map(|seed| SecretKey::from_seed(&[seed; 32])).map(|key| (key.clone(), key.public_key())).unzip()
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
    let mut identity = [0; 96];
    identity[0] = 0xc0;
    assert!(PublicKey::from_bytes(&identity).is_err());
    assert!(!Scheme::bls().verify(&keys[0], b"a", &Signature(identity[..48].try_into().unwrap())));
    assert!(keys[0].verify_possession(&secret_keys[0].prove_possession()));
    assert!(!keys[0].verify_possession(&secret_keys[1].prove_possession()));
    assert!(!keys[0].verify_possession(&Scheme::bls().sign(&secret_keys[0], &keys[0].to_bytes())));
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
