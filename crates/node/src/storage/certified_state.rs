//! Reads a data directory as untrusted input: only the genesis and the committees' signatures count.

use std::path::Path;

use slotledger_crypto::{NodeIndex, Scheme};
use slotledger_ledger::{CommitteeChain, Genesis, Ledger};
use slotledger_replica::Store;

use super::checkpoints::read_base_state;
use super::database::read_version;
use super::error::{StorageError, StorageFault, run_in_directory};
use super::files::{DATABASE_FILE, open_read_only};
use super::reader::Reader;
use super::snapshot::read_snapshot;

/// Returns the last state in `directory`, after verifying its certificate and each change of the committee since `genesis`.
///
/// It changes no data and holds no transaction open, so a node of any release may be running in `directory`.
pub fn read_certified_state(directory: &Path, genesis: &Genesis, depot: NodeIndex) -> Result<Ledger, StorageError> {
    let genesis_ledger = Ledger::new(genesis);
    let get_version = || match directory.join(DATABASE_FILE).try_exists()? {
        true => read_version(&open_read_only(directory, false)?, genesis, depot),
        false => Ok(0),
    };
    if run_in_directory(directory, get_version)? == 0 {
        return Ok(genesis_ledger);
    }
    let reader = Reader::open(directory)?;
    let snapshot = read_snapshot(directory, &reader, genesis)?;
    let (height, base_height) = (reader.get_height()?, reader.get_gaps()?.last().map(|gap| gap.last_height));
    // The snapshot has no certificate, so it needs a stored block.
    let (mut ledger, base_certificate) = match (snapshot.filter(|it| Some(it.height()) > base_height), base_height) {
        (Some(ledger), _) => (ledger, None),
        (None, None) => (genesis_ledger.clone(), None),
        (None, Some(base_height)) => {
            let (ledger, proof) = read_base_state(directory, base_height, &genesis_ledger)?;
            (ledger, Some(proof.certificate))
        }
    };
    let base_certificate = base_certificate.filter(|_| ledger.height() == height);
    while ledger.height() < height {
        let block = reader.get_existing_block(ledger.height() + 1)?.block.block;
        let execute_block = || ledger.execute(&block).map_err(|_| StorageFault::ReplayMismatch(block.height));
        let execution = run_in_directory(directory, execute_block)?;
        ledger.apply(execution);
    }
    if height == 0 {
        return Ok(genesis_ledger);
    }
    let certificate = match base_certificate {
        Some(certificate) => certificate,
        None => reader.get_existing_block(height)?.block.certificate,
    };
    let changes = reader.get_committee_changes(1..=height - 1, u32::MAX)?;
    run_in_directory(directory, || {
        let create_fault = |cause: String| StorageFault::Corrupt(format!("block {height} is not certified: {cause}"));
        let (mut chain, scheme) = (CommitteeChain::new(&genesis_ledger), Scheme::bls());
        for (change, _) in changes {
            chain.append_change(&scheme, change).map_err(|error| create_fault(error.to_string()))?;
        }
        let (chain_id, block_hash, state_root) = (genesis.chain_id(), ledger.block_hash(), ledger.state_root());
        let result = certificate.verify(&scheme, chain.committee(), &chain_id, height, &block_hash, &state_root);
        result.map_err(|error| create_fault(error.to_string()))
    })?;
    Ok(ledger)
}
