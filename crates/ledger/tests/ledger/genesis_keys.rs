//! Keys with which fewer signers could pass for a quorum are refused.

use serde_json::{Value, json};
use slotledger_crypto::{LinkKey, SecretKey};
use slotledger_ledger::{Catalog, Category, Genesis, GenesisParameters, Item, LinkKeyRotation, Operation, ProvenKey};

use crate::{fixture::Fixture, workload::create_key};

/// Returns the negation of key `index`, with a valid proof of possession.
fn create_negated_key(index: u16) -> ProvenKey {
    const GROUP_ORDER: [u128; 2] = [0x73eda753299d7d483339d80809a1d805, 0x53bda402fffe5bfeffffffff00000001];
    let bytes = create_key(index).to_bytes();
    let [high, low] = [0, 1].map(|half| u128::from_be_bytes(bytes.as_chunks().0[half]));
    let (low, has_borrow) = GROUP_ORDER[1].overflowing_sub(low);
    let halves = [GROUP_ORDER[0] - high - u128::from(has_borrow), low].map(u128::to_be_bytes);
    ProvenKey::new(&SecretKey::from_bytes(halves.as_flattened()).unwrap())
}

fn create_proven_key(index: u16) -> ProvenKey {
    ProvenKey::new(&create_key(index))
}

fn create_parameters() -> GenesisParameters {
    let keys = [0, 1, 2, 3, 4, 5].map(create_proven_key);
    let parameters = GenesisParameters::from_proven_keys(&keys[..4], &keys[4..], 2);
    GenesisParameters {
        catalog: Catalog { items: vec![Item::new("rice", Category::Ration, "kg", 1000)], ..Catalog::default() },
        ..parameters
    }
}

fn write_file(parameters: GenesisParameters) -> Value {
    json!(Genesis::from_parameters(parameters).unwrap())
}

fn get_parse_error(parameters: GenesisParameters) -> String {
    serde_json::from_value::<Genesis>(write_file(parameters)).unwrap_err().to_string()
}

#[test]
fn a_genesis_of_any_version_with_a_key_and_its_negation_is_refused() {
    for rule_version in [1, 2] {
        for (pointer, negated_index, expected) in [
            ("/nodes/2/public_key", 1, "the public key of depot 2 is the negation of another depot's"),
            ("/officers/public_keys/1", 4, "the public key of officer 1 is the negation of another officer's"),
        ] {
            let mut file = write_file(GenesisParameters { rule_version, ..create_parameters() });
            *file.pointer_mut(pointer).unwrap() = json!(create_negated_key(negated_index).public_key);
            assert_eq!(serde_json::from_value::<Genesis>(file).unwrap_err().to_string(), expected);
        }
    }
}

#[test]
fn a_new_genesis_file_needs_a_valid_proof_for_each_key() {
    let genesis: Genesis = serde_json::from_value(write_file(create_parameters())).unwrap();
    assert_eq!(*genesis.parameters(), create_parameters());

    let mut parameters = create_parameters();
    parameters.officers.public_keys[1] = create_key(9).public_key();
    assert_eq!(get_parse_error(parameters.clone()), "the proof of possession of officer 1 is invalid");
    parameters.nodes[3].public_key = create_key(8).public_key();
    assert_eq!(get_parse_error(parameters.clone()), "the proof of possession of depot 3 is invalid");
    parameters.proofs_of_possession.clear();
    assert!(get_parse_error(parameters).starts_with("proofs_of_possession has 0 proofs; expected 6"));
}

#[test]
fn a_genesis_file_of_version_1_needs_no_proofs() {
    let parameters = GenesisParameters { rule_version: 1, proofs_of_possession: Vec::new(), ..create_parameters() };
    let file = write_file(parameters.clone());
    assert_eq!(file.get("proofs_of_possession"), None);
    assert_eq!(*serde_json::from_value::<Genesis>(file).unwrap().parameters(), parameters);
}

#[test]
fn officers_cannot_introduce_the_negation_of_a_key() {
    let mut fixture = Fixture::new();
    let key = create_negated_key(0);
    let committee = fixture.ledger.committee().add_depot(key.public_key).unwrap();
    let rotation = LinkKeyRotation::seal(&LinkKey([1; 16]), &committee, fixture.ledger.rule_version());
    for operation in [
        Operation::AddDepot { key, rotation },
        Operation::SetOfficers { threshold: 2, keys: vec![create_proven_key(0), key] },
    ] {
        let result = format!("{:?}", fixture.submit_operation(operation));
        assert!(result.contains("is the negation of another"), "{result}");
    }
}
