//! Checks the voting rules by example, by exhaustive model checking and with real signatures.

mod model;
mod model_checking;
mod quorum;
mod rules;

use slotledger_crypto::SecretKey;
use slotledger_ledger::Committee;

fn create_committee(node_count: u8) -> (Committee, Vec<SecretKey>) {
    let secret_keys: Vec<_> = (0..node_count).map(|index| SecretKey::from_seed(&[index; 32])).collect();
    let public_keys = secret_keys.iter().map(SecretKey::public_key).collect();
    (Committee::new(public_keys, vec![1; secret_keys.len()]).unwrap(), secret_keys)
}
