//! The salted Merkle tree of a block's entries.

use slotledger_ledger::{
    Batch, Beneficiary, Block, EncodedEntry, Entry, Execution, Genesis, GenesisParameters, Header, Issue, Ledger, Line,
    Outcome,
};

use crate::workload::{create_items, create_key};

fn create_genesis(rule_version: u32) -> Genesis {
    let parameters = GenesisParameters::new(create_items(5), [create_key(0).public_key()]);
    Genesis::from_parameters(GenesisParameters { rule_version, ..parameters }).unwrap()
}

fn create_issue(card: u64) -> EncodedEntry {
    let lines = vec![Line { item: 0, quantity: 1, lot: None }];
    Entry::Issue(Issue { beneficiary: Beneficiary::Household(card), lines }).encode().unwrap()
}

fn commit_entries(ledger: &mut Ledger, entries: Vec<EncodedEntry>) -> (Block, Execution) {
    let block = Block { height: ledger.height() + 1, batches: vec![Batch { depot: 0, entries }] };
    let execution = ledger.execute(&block).unwrap();
    ledger.apply(execution.clone());
    (block, execution)
}

#[test]
fn each_entry_has_a_proof_that_binds_its_index_depot_and_outcome() {
    for entry_count in 1..=20 {
        let mut ledger = Ledger::new(&create_genesis(2));
        let (block, execution) = commit_entries(&mut ledger, (0..entry_count).map(create_issue).collect());
        let applied_flags = Vec::from_iter(execution.outcomes.iter().map(Outcome::is_applied));
        let prove_entry = |index| execution.salt.unwrap().prove_entry(&block, &applied_flags, index);
        assert_eq!(prove_entry(applied_flags.len()), None);
        for index in 0..applied_flags.len() {
            let proof = prove_entry(index).unwrap();
            assert_eq!(proof.compute_root(), execution.header.entries_hash);
            let mut altered = [(); 4].map(|()| proof.clone());
            altered[0].index ^= 1;
            altered[1].depot += 1;
            altered[2].is_applied ^= true;
            altered[3].entry = create_issue(99);
            assert!(altered.iter().all(|proof| proof.compute_root() != execution.header.entries_hash));
        }
    }
}

/// The holder of a receipt has the genesis and guesses every client's entry correctly, but not the boot identifier.
#[test]
fn no_hash_in_a_header_confirms_a_guess_of_the_entries() {
    let count_confirming_hashes = |rule_version| {
        let [actual, guessed] = [0x5eed_0123_4567_89ab, 0].map(|boot_id| {
            let mut ledger = Ledger::new(&create_genesis(rule_version));
            commit_entries(&mut ledger, vec![EncodedEntry::boot(boot_id)]);
            commit_entries(&mut ledger, vec![create_issue(17), create_issue(18)]);
            let &Header { entries_hash, outcomes_hash, effects_hash, state_root, .. } = ledger.header();
            [entries_hash, outcomes_hash, effects_hash, state_root]
        });
        actual.iter().filter(|hash| guessed.contains(hash)).count()
    };
    assert_eq!((count_confirming_hashes(1), count_confirming_hashes(2)), (4, 0));
}

#[test]
fn a_snapshot_continues_with_the_same_salts() {
    let genesis = create_genesis(2);
    let mut ledger = Ledger::new(&genesis);
    let (_, first) = commit_entries(&mut ledger, vec![create_issue(1)]);
    let mut restored = Ledger::from_snapshot(&genesis, &ledger.to_snapshot()).unwrap();
    let (_, second) = commit_entries(&mut ledger, vec![create_issue(1)]);
    assert_ne!(first.salt, second.salt);
    assert_eq!(commit_entries(&mut restored, vec![create_issue(1)]).1.header, second.header);
}
