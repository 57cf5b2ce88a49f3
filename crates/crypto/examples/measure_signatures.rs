//! Prints the median time of each signature operation on this build's curve.

use std::hint::black_box;
use std::time::Instant;

use slotledger_crypto::{Aggregate, CURVE_NAME, NodeSet, PublicKey, Scheme, SecretKey, Signature};

const SAMPLE_COUNT: usize = 301;
const SIGNER_COUNT: u8 = 100;
const MESSAGE: &[u8] = &[7; 131];

fn print_median_time<T>(operation_name: &str, operation: impl Fn() -> T) {
    let measure_once = |_| {
        let start = Instant::now();
        black_box(operation());
        start.elapsed()
    };
    let mut durations: Vec<_> = (0..SAMPLE_COUNT).map(measure_once).collect();
    durations.sort();
    println!("{operation_name}: {} us", durations[SAMPLE_COUNT / 2].as_micros());
}

fn main() {
    let secret_keys: Vec<_> = (0..SIGNER_COUNT).map(|seed| SecretKey::from_seed(&[seed; 32])).collect();
    let public_keys: Vec<_> = secret_keys.iter().map(SecretKey::public_key).collect();
    let signatures: Vec<_> = secret_keys.iter().map(|key| Scheme::bls().sign(key, MESSAGE)).collect();
    let signature = Scheme::bls().add(&signatures).expect("the signatures are curve points");
    let aggregate = Aggregate { signers: NodeSet::full(SIGNER_COUNT.into()), signature };
    println!("{CURVE_NAME}, {}-byte signatures", Signature::BYTES);
    // Each call creates a scheme, so that no verification result comes from the cache.
    print_median_time("sign", || Scheme::bls().sign(&secret_keys[0], MESSAGE));
    print_median_time("verify", || assert!(Scheme::bls().verify(&public_keys[0], MESSAGE, &signatures[0])));
    print_median_time("add 100 signatures", || Scheme::bls().add(&signatures));
    print_median_time("verify 100 signers", || {
        assert!(Scheme::bls().verify_aggregate(&public_keys, MESSAGE, &aggregate));
    });
    let messages: Vec<_> = (0..11).map(|index| [index; 32]).collect();
    let own_signatures =
        Vec::from_iter(secret_keys.iter().zip(&messages).map(|(key, message)| Scheme::bls().sign(key, message)));
    let sum = Scheme::bls().add(&own_signatures).expect("the signatures are curve points");
    let terms: Vec<_> = public_keys.iter().zip(messages.iter().map(|message| &message[..])).collect();
    print_median_time("verify 11 messages", || assert!(Scheme::bls().verify_sum(&terms, &sum)));
    print_median_time("derive a shared secret", || secret_keys[0].derive_shared_secret(&public_keys[1], "example"));
    print_median_time("parse a public key", || PublicKey::from_bytes(&public_keys[0].to_bytes()));
}
