//! The signed bytes and the encodings of certificates with and without `child_hash`.

use slotledger_crypto::{Aggregate, NodeSet, Scheme, SecretKey};
use slotledger_ledger::{Certificate, CertificateError, Committee};

fn create_chained_certificate() -> (Certificate, Committee) {
    let key = SecretKey::from_seed(&[1; 32]);
    let fields: [&[u8]; 7] =
        [b"slotledger/2/finalize", &[1; 32], &[0, 0, 0, 0, 0, 0, 0, 9], &[0; 8], &[2; 32], &[3; 32], &[4; 32]];
    let aggregate = Aggregate { signers: NodeSet::full(1), signature: Scheme::bls().sign(&key, &fields.concat()) };
    let committee = Committee::new(vec![key.public_key()], vec![1]).unwrap();
    (Certificate { round: 0, child_hash: Some([4; 32]), aggregate }, committee)
}

#[test]
fn the_signature_covers_child_hash() {
    let (certificate, committee) = create_chained_certificate();
    let verify_with = |child_hash| {
        Certificate { child_hash, ..certificate }.verify(&Scheme::bls(), &committee, &[1; 32], 9, &[2; 32], &[3; 32])
    };
    assert_eq!(verify_with(Some([4; 32])), Ok(()));
    assert_eq!(verify_with(Some([5; 32])), Err(CertificateError::InvalidSignature));
    assert_eq!(verify_with(None), Err(CertificateError::InvalidSignature));
}

#[test]
fn every_encoding_round_trips_and_is_self_delimiting() {
    let aggregate = create_chained_certificate().0.aggregate;
    for round in [0, 1, 300, u64::MAX] {
        for child_hash in [None, Some([0xff; 32])] {
            let expected = Certificate { round, child_hash, aggregate };
            let mut bytes = Vec::new();
            expected.write_to(&mut bytes);
            bytes.push(7);
            assert_eq!(Certificate::split_first(&bytes), Ok((expected, &[7][..])));
            assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&(expected, 7_u8)).unwrap()), Ok((expected, 7_u8)));
            let json = serde_json::to_value(expected).unwrap();
            assert_eq!(json.get("child_hash"), child_hash.map(|_| "ff".repeat(32).into()).as_ref());
            assert_eq!(serde_json::from_value::<Certificate>(json).unwrap(), expected);
        }
    }
}

#[test]
fn a_certificate_without_child_hash_has_the_postcard_bytes_of_version_1() {
    let aggregate = create_chained_certificate().0.aggregate;
    let certificate = Certificate { round: 300, child_hash: None, aggregate };
    assert_eq!(postcard::to_stdvec(&certificate), postcard::to_stdvec(&(300_u64, aggregate)));
}
