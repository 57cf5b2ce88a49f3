//! The ledger at one height.

use std::{
    collections::VecDeque,
    ops::Range,
    sync::{Arc, Mutex, PoisonError},
};

use slotledger_crypto::{Digest, LinkKey, LinkKeyEnvelope, NodeIndex, Scheme, SecretKey};

use crate::{
    Block, BlockError, BlockSalt, Catalog, Committee, Date, EncodedEntry, Execution, FalseEnvelopes, Genesis, Header,
    Outcome, RULE_VERSION, apply_salt,
    execution::BlockResult,
    hash_effects,
    rules::{self, Executor},
    state::{Coordinators, DepotRecord, NextRegisterIndex, State},
};

const SHARED_EXECUTION_COUNT: usize = 16;
const CARD_TREE_RULE_VERSION: u32 = 3;

/// A result of [`Ledger::run_block`], after the parent's hash, [`Block::hash_entries`] and `is_limited`.
type SharedExecution = ((Digest, Digest, bool), Result<Execution, Vec<usize>>);

/// The state after a chain of blocks. A clone takes constant time and shares all unchanged memory.
#[derive(Clone, Debug)]
pub struct Ledger {
    pub(crate) chain_id: Digest,
    pub(crate) header: Header,
    pub(crate) state: State,
    block_hash: Digest,
    /// The length of the genesis register.
    genesis_card_count: u32,
    scheme: Scheme,
    shared_executions: Option<Arc<Mutex<VecDeque<SharedExecution>>>>,
}

impl Ledger {
    /// Returns the ledger at height 0.
    pub fn new(genesis: &Genesis) -> Self {
        let state = rules::create_genesis_state(genesis);
        let header =
            Header { state_root: state.trie.root(), next_committee_hash: state.committee.hash(), ..Header::default() };
        Self::from_parts(genesis, header, state)
    }

    pub(crate) fn from_parts(genesis: &Genesis, header: Header, state: State) -> Self {
        let (chain_id, genesis_card_count) = (genesis.chain_id(), genesis.parameters().households.len() as u32);
        let block_hash = header.compute_block_hash(&chain_id);
        Self { chain_id, header, state, block_hash, genesis_card_count, scheme: Scheme::bls(), shared_executions: None }
    }

    /// Returns the ledger of the same chain with `header` and `state`.
    pub(crate) fn replace_state(&self, header: Header, state: State) -> Self {
        Self { block_hash: header.compute_block_hash(&self.chain_id), header, state, ..self.clone() }
    }

    /// Returns the ledger with `state`, which no block has led to.
    pub(crate) fn replace_unhashed_state(&self, state: State) -> Self {
        Self { state, shared_executions: None, ..self.clone() }
    }

    /// Makes all clones of this ledger share their recent executions, so that a block is executed once for all of
    /// them and their states share memory. It is off by default, because it gains nothing with one node per process;
    /// turn it on in simulations. See `journal/state-root.md`.
    pub fn with_shared_executions(self) -> Self {
        Self { shared_executions: Some(Arc::default()), ..self }
    }

    /// Returns the hash of the genesis.
    pub fn chain_id(&self) -> Digest {
        self.chain_id
    }

    /// Returns the height of the last applied block.
    pub fn height(&self) -> u64 {
        self.header.height
    }

    /// Returns the hash of the last applied block, or the chain id at height 0.
    pub fn block_hash(&self) -> Digest {
        self.block_hash
    }

    /// Returns the root of the state.
    pub fn state_root(&self) -> Digest {
        self.header.state_root
    }

    /// Returns the header of the last applied block.
    pub fn header(&self) -> &Header {
        &self.header
    }

    /// Returns the signers of the next height.
    pub fn committee(&self) -> &Committee {
        &self.state.committee
    }

    /// Returns the depots that lead in turn from the next height, or none for an open election. A suspended
    /// coordinator is absent until it is resumed, and one whose key was replaced stays.
    pub fn list_coordinators(&self) -> Vec<NodeIndex> {
        let Coordinators(mut depots) = self.state.get(()).unwrap_or_default();
        depots.retain(|&depot| self.committee().members().contains(depot));
        depots
    }

    /// Returns the items and recipients.
    pub fn catalog(&self) -> &Catalog {
        &self.state.catalog
    }

    /// Returns the date on which the depots agree.
    pub fn date(&self) -> Date {
        self.state.globals.date
    }

    /// Returns the first date, which the genesis states.
    pub fn start_date(&self) -> Date {
        self.state.globals.start_date
    }

    /// Returns the number of `depot`'s committed entries, of every kind and outcome.
    pub fn get_next_sequence(&self, depot: NodeIndex) -> u64 {
        self.state.get::<DepotRecord>(depot).map_or(0, |record| record.next_sequence)
    }

    /// Returns `depot`'s envelope of the latest link key rotation, with the height of the block that applied it or,
    /// since then, has admitted a wave.
    pub fn get_link_key_envelope(&self, depot: NodeIndex) -> Option<(u64, LinkKeyEnvelope)> {
        let record = self.state.link_key.as_ref()?;
        // Every change of membership rotates the key, so the ciphertexts are in the order of the current recipients.
        let member_rank = self.committee().get_link_depots().iter().position(|member| member == depot)?;
        Some((record.height, record.rotation.get_envelope(member_rank)?))
    }

    /// Opens the latest link key rotation, as [`crate::LinkKeyRotation::open`] does.
    pub fn open_link_key(&self, secret_key: &SecretKey) -> Option<Result<LinkKey, FalseEnvelopes>> {
        self.state.link_key.as_ref()?.rotation.open(self.committee(), secret_key)
    }

    /// Executes all of `block` as the next block, without changing the ledger. Its work has no bound, so a block from the
    /// radio goes to [`Ledger::execute_within_shares`].
    pub fn execute(&self, block: &Block) -> Result<Execution, BlockError> {
        self.validate_block(block)?;
        Ok(self.run_block(block, false).expect("no entry is skipped without a limit"))
    }

    /// Cuts each batch of `block` where its depot's share of work ends, and executes the rest as the next block. All
    /// nodes cut alike, and a second call cuts nothing. A block of an earlier rule version than 5 stays whole.
    pub fn execute_within_shares(&self, block: &mut Block) -> Result<Execution, BlockError> {
        self.validate_block(block)?;
        let depots = block.batches.iter().map(|batch| batch.depot).collect();
        if let Some(depot) = self.select_deferred_depots(depots).iter().next() {
            return Err(BlockError::DeferredBatch(depot));
        }
        // The start of a block depends on all its entries, so one that was cut is executed again.
        loop {
            match self.run_block(block, true) {
                Ok(execution) => return Ok(execution),
                Err(entry_counts) => {
                    block.batches.iter_mut().zip(entry_counts).for_each(|(batch, count)| batch.entries.truncate(count));
                }
            }
        }
    }

    /// Fails with the number of entries that each batch may have, if `block` `is_limited` and has more.
    fn run_block(&self, block: &Block, is_limited: bool) -> Result<Execution, Vec<usize>> {
        let entries_hash = block.hash_entries();
        let Some(shared_executions) = &self.shared_executions else {
            return self.compute_execution(block, entries_hash, is_limited);
        };
        let mut executions = shared_executions.lock().unwrap_or_else(PoisonError::into_inner);
        let key = (self.block_hash, entries_hash, is_limited);
        if let Some((_, result)) = executions.iter().find(|(other, _)| *other == key) {
            return result.clone();
        }
        let result = self.compute_execution(block, entries_hash, is_limited);
        executions.truncate(SHARED_EXECUTION_COUNT - 1);
        executions.push_front((key, result.clone()));
        result
    }

    /// Advances the ledger by the block that `execution` came from.
    ///
    /// # Panics
    /// If `execution` was computed on another parent block.
    pub fn apply(&mut self, execution: Execution) {
        assert_eq!(execution.header.parent_hash, self.block_hash, "execution does not extend this ledger");
        self.header = execution.header;
        self.block_hash = execution.block_hash;
        self.state = execution.state;
    }

    /// Returns the outcome that `entry` would have as the first entry of the next block. Other depots' entries may
    /// commit first, so only a committed outcome is final.
    pub fn predict_outcome(&self, depot: NodeIndex, entry: &EncodedEntry) -> Outcome {
        self.create_executor().predict_outcome(depot, entry)
    }

    fn validate_block(&self, block: &Block) -> Result<(), BlockError> {
        if self.rule_version() > RULE_VERSION {
            return Err(BlockError::UnsupportedRuleVersion { active: self.rule_version(), supported: RULE_VERSION });
        }
        if block.height != self.height() + 1 {
            return Err(BlockError::WrongHeight { expected: self.height() + 1, actual: block.height });
        }
        let mut previous_depot = None;
        for batch in &block.batches {
            if batch.entries.is_empty() {
                return Err(BlockError::EmptyBatch(batch.depot));
            }
            if previous_depot.replace(batch.depot) >= Some(batch.depot) {
                return Err(BlockError::UnorderedBatch(batch.depot));
            }
            if !self.committee().members().contains(batch.depot) {
                return Err(BlockError::NotMember(batch.depot));
            }
        }
        Ok(())
    }

    pub(crate) fn create_executor(&self) -> Executor<'_> {
        Executor::new(&self.state, self.chain_id, self.height() + 1, &self.scheme)
    }

    /// Returns the register indexes whose cards the header of the next block proves.
    fn list_proven_register_indexes(&self) -> Range<u32> {
        let next_index = self.state.get(()).filter(|_| self.rule_version() >= CARD_TREE_RULE_VERSION);
        self.genesis_card_count..next_index.map_or(0, |NextRegisterIndex(index)| index)
    }

    fn compute_execution(
        &self,
        block: &Block,
        unsalted_entries_hash: Digest,
        is_limited: bool,
    ) -> Result<Execution, Vec<usize>> {
        let BlockResult { mut state, outcomes, sequences, movements, entry_counts } =
            self.create_executor().execute_block(block, is_limited);
        if outcomes.len() < block.count_entries() {
            return Err(entry_counts);
        }
        let salt = (self.rule_version() > crate::FIRST_RULE_VERSION && !block.batches.is_empty())
            .then(|| BlockSalt::derive(&mut state, &self.header, &unsalted_entries_hash))
            .map(|salt| salt.add_cards(block, self.list_proven_register_indexes(), |number| self.get_card(number)));
        let applied_flags = Vec::from_iter(outcomes.iter().map(Outcome::is_applied));
        let (entries_hash, outcomes_hash) = block.hash_entries_and_outcomes(&applied_flags, salt);
        let is_catalog_unchanged =
            Arc::ptr_eq(&state.catalog, &self.state.catalog) || state.catalog == self.state.catalog;
        let new_catalog = (!is_catalog_unchanged).then_some(&*state.catalog);
        let has_changed_spellings = new_catalog.is_some_and(|catalog| !catalog.keeps_spellings(&self.state.catalog));
        let header = Header {
            height: block.height,
            parent_hash: self.block_hash,
            entries_hash,
            outcomes_hash,
            effects_hash: apply_salt(hash_effects(state.globals.date, &movements, new_catalog), salt),
            state_root: state.trie.root(),
            next_committee_hash: state.committee.hash(),
        };
        let block_hash = header.compute_block_hash(&self.chain_id);
        Ok(Execution {
            block_hash,
            state_root: header.state_root,
            header,
            salt,
            outcomes,
            sequences,
            movements,
            has_changed_spellings,
            state,
        })
    }
}
