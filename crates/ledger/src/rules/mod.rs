//! The working state of a block, and the rules that operations and several entry kinds share: one file for each group.

mod activation;
mod allowances;
mod authorization;
mod bundles;
mod calendar;
mod cards;
mod compaction;
mod date_corrections;
mod dated_operations;
mod decisions;
mod expiry;
mod frozen;
mod handovers;
mod history;
mod household_changes;
mod issues;
mod last_counts;
mod legacy;
mod liveness_check;
mod loads;
mod lots;
mod membership;
mod offline;
mod operations;
mod publications;
mod quotas;
mod reclassification;
mod register;
mod registration;
mod reversal_log;
mod settings;
mod stock;
mod submitters;
mod system_entries;
mod transfers;
mod undo_depots;
mod undo_log;
mod version;
mod waves;
mod waybills;

use std::sync::Arc;

use slotledger_crypto::{Digest, NodeIndex, NodeSet, Scheme};

pub(crate) use self::{
    allowances::Allowance,
    handovers::{HandoverCharges, LaterChanges, Position},
    issues::{get_first_card, iter_distinct_items, sum_requested},
    reclassification::{Document, Order, Timing, UndecidedGoods},
    stock::{Cause, take_parcels},
    transfers::{check_complete, create_cause},
};
use crate::{
    Catalog, Committee, Date, FIRST_RULE_VERSION, Genesis, Item, ItemIndex, Movement, OperationResult, Proposal,
    Rejection,
    state::{
        ChangeId, Coordinators, Decision, DepotRecord, Globals, LinkKeyRecord, OfficerNames, Parcel, RuleVersion,
        Settings, State, Stock, Transaction, Trie,
    },
};

/// The working state of one block.
///
/// A rule may write to the transactions, `globals`, `settings` and `movements` before it rejects, because those are
/// rolled back. It changes any other field only after its last check.
pub(crate) struct Executor<'a> {
    pub parent: &'a State,
    chain_id: Digest,
    pub height: u64,
    /// The rules of the following block.
    pub rule_version: u32,
    scheme: &'a Scheme,
    pub transaction: Transaction<'a>,
    card_hashes: Transaction<'a>,
    pub globals: Globals,
    pub settings: Arc<Settings>,
    pub catalog: Arc<Catalog>,
    pub committee: Arc<Committee>,
    link_key: Option<Arc<LinkKeyRecord>>,
    pub movements: Vec<Movement>,
    pub entry_index: usize,
    /// The depot whose batch is executing.
    pub depot: NodeIndex,
    /// That depot's record, whose `next_sequence` is the sequence number of the executing entry.
    pub depot_record: DepotRecord,
    /// Before rule version 4, the date that the depot has reported, if it is after the ledger's.
    pub reported_date: Date,
    /// From rule version 4, whether the block has a dated entry, and so defers a change of the date to the next block.
    pub is_date_fixed: bool,
    /// Under rule version 3, whether the executing entry has `ignore_later_counts`.
    pub ignores_later_counts: bool,
    /// From rule version 4, the facts of the executing entry.
    pub document: Document,
    /// Whether the executing operation gives a setting back a value that it has had.
    is_restoring_setting: bool,
    /// Whether an operation in the executing batch has failed authorization.
    pub has_failed_authorization: bool,
    /// Whether an entry of the block has announced a rule version.
    pub has_announcement: bool,
    /// The result of the executing entry's operation, if that was authorized and rejected. It survives the rollback.
    rejected_operation: Option<(OperationResult, Decision)>,
    /// The depots whose node a bundle of this block has evicted, and whose later entries it thus could not undo.
    pub evicted_depots: NodeSet,
    /// In a [`crate::RegisterHistory`], the operations that the executing entry is known to have authorized.
    pub replayed_proposals: Option<Vec<Proposal>>,
    /// The changes of members that officers have undone, for a [`crate::RegisterHistory`].
    pub undone_changes: Vec<ChangeId>,
}

/// Returns the state at height 0.
pub(crate) fn create_genesis_state(genesis: &Genesis) -> State {
    // Bounds the memory of the uncommitted writes for a large register.
    const REGISTRATIONS_PER_COMMIT: usize = 4096;
    let parameters = genesis.parameters();
    let globals = Globals { start_date: parameters.start_date, date: parameters.start_date, ..Globals::default() };
    let empty_trie = Trie::default();
    let mut transaction = Transaction::new(&empty_trie);
    let rule_version = genesis.rule_version();
    let mut settings = Settings::default();
    if rule_version > FIRST_RULE_VERSION {
        settings = Settings::new(&globals);
        transaction.put((), &settings);
        transaction.put((), &RuleVersion(rule_version));
    }
    transaction.put((), &globals);
    transaction.put((), genesis.catalog());
    transaction.put((), genesis.committee());
    transaction.put((), &parameters.officers);
    if !parameters.officer_names.is_empty() {
        transaction.put((), &OfficerNames(parameters.officer_names.clone()));
    }
    if !parameters.coordinators.is_empty() {
        transaction.put((), &Coordinators(parameters.coordinators.clone()));
    }
    for (index, item) in (0..).zip(&genesis.catalog().items).filter(|(_, item)| item.opening_stock > 0) {
        let stock = Stock { parcels: vec![Parcel { lot: None, quantity: item.opening_stock }], ..Stock::default() };
        for depot in genesis.committee().members().iter() {
            transaction.put((depot, index), &stock);
        }
    }
    let (catalog, committee) = (Arc::new(genesis.catalog().clone()), Arc::new(genesis.committee().clone()));
    let state = State {
        trie: transaction.commit(),
        card_hashes: Trie::default(),
        settings: Arc::new(settings),
        rule_version,
        globals,
        catalog,
        committee,
        link_key: None,
    };
    let scheme = Scheme::bls();
    let mut registrations = parameters.households.iter();
    (0..parameters.households.len().div_ceil(REGISTRATIONS_PER_COMMIT)).fold(state, |state, _| {
        let mut executor = Executor::new(&state, genesis.chain_id(), 0, &scheme);
        for registration in registrations.by_ref().take(REGISTRATIONS_PER_COMMIT) {
            let id = match executor.has_legacy_rules() {
                true => executor.ensure_card_id(registration.card),
                false => executor.assign_register_index(registration.card),
            };
            executor.register_household(id, &registration);
        }
        executor.commit_state()
    })
}

impl<'a> Executor<'a> {
    pub fn new(parent: &'a State, chain_id: Digest, height: u64, scheme: &'a Scheme) -> Self {
        Self {
            parent,
            chain_id,
            height,
            rule_version: parent.rule_version,
            scheme,
            transaction: Transaction::new(&parent.trie),
            card_hashes: Transaction::new(&parent.card_hashes),
            globals: parent.globals,
            settings: parent.settings.clone(),
            catalog: parent.catalog.clone(),
            committee: parent.committee.clone(),
            link_key: parent.link_key.clone(),
            movements: Vec::new(),
            entry_index: 0,
            depot: 0,
            depot_record: DepotRecord::default(),
            reported_date: Date::default(),
            is_date_fixed: false,
            ignores_later_counts: false,
            document: Document::default(),
            is_restoring_setting: false,
            has_failed_authorization: false,
            has_announcement: false,
            rejected_operation: None,
            evicted_depots: NodeSet::new(),
            replayed_proposals: None,
            undone_changes: Vec::new(),
        }
    }

    /// Runs `rule` and discards its writes if it fails.
    pub fn run_atomically<E>(&mut self, rule: impl FnOnce(&mut Self) -> Result<(), E>) -> Result<(), E> {
        self.transaction.set_savepoint();
        self.card_hashes.set_savepoint();
        let (globals, settings, movement_count) = (self.globals, self.settings.clone(), self.movements.len());
        rule(self).inspect_err(|_| {
            self.transaction.roll_back();
            self.card_hashes.roll_back();
            (self.globals, self.settings) = (globals, settings);
            self.movements.truncate(movement_count);
        })
    }

    /// Returns the work of all accesses to records so far.
    pub fn count_work_units(&self) -> u64 {
        self.transaction.work_units() + self.card_hashes.work_units()
    }

    pub fn commit_state(mut self) -> State {
        if self.globals != self.parent.globals {
            self.transaction.put((), &self.globals);
        }
        if !Arc::ptr_eq(&self.settings, &self.parent.settings) {
            self.transaction.put((), &*self.settings);
        }
        let Self { transaction, card_hashes, settings, rule_version, globals, catalog, committee, link_key, .. } = self;
        State {
            trie: transaction.commit(),
            card_hashes: card_hashes.commit(),
            settings,
            rule_version,
            globals,
            catalog,
            committee,
            link_key,
        }
    }

    pub fn get_item(&self, index: ItemIndex) -> Result<&Item, Rejection> {
        self.catalog.get_item(index).ok_or(Rejection::UnknownItem(index))
    }

    /// Returns whether the block has the rules of release 0.1.0, whose results must never change.
    pub fn has_legacy_rules(&self) -> bool {
        self.parent.rule_version == FIRST_RULE_VERSION
    }

    /// Returns whether the block has rule version 3 or later. The results of earlier versions must never change.
    pub fn has_version_3_rules(&self) -> bool {
        self.parent.rule_version >= 3
    }

    /// Returns whether the block has rule version 4 or later.
    pub fn has_version_4_rules(&self) -> bool {
        self.parent.rule_version >= 4
    }

    /// Returns whether the block has rule version 5 or later. The results of earlier versions must never change.
    pub fn has_version_5_rules(&self) -> bool {
        self.parent.rule_version >= 5
    }

    /// Returns whether the block has one of the rule versions 1 to 3, for which alone [`frozen`] is called.
    pub fn has_frozen_rules(&self) -> bool {
        !self.has_version_4_rules()
    }
}
