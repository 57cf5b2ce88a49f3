//! The state transition: one file for each group of rules.

mod activation;
mod allowances;
mod authorization;
mod bundles;
mod calendar;
mod cards;
mod compaction;
mod counts;
mod date_corrections;
mod dated_operations;
mod decisions;
mod expected_lots;
mod expiry;
mod flags;
mod frozen;
mod history;
mod household_changes;
mod issues;
mod last_counts;
mod legacy;
mod loads;
mod lot_holds;
mod lots;
mod membership;
mod messages;
mod offline;
mod operations;
mod preview;
mod proposal_prediction;
mod publications;
mod quotas;
mod reclassification;
mod register;
mod register_history;
mod registration;
mod reversal;
mod settings;
mod stock;
mod stock_requests;
mod transfers;
mod undo_depots;
mod version;
mod waves;
mod waybills;

use std::sync::Arc;

use slotledger_crypto::{Digest, NodeIndex, NodeSet, Scheme};

pub(crate) use self::{
    allowances::Allowance,
    lot_holds::LotHolds,
    messages::MessageRecord,
    preview::Preview,
    reclassification::{Document, Order, Timing, UndecidedGoods},
    stock_requests::{RequestLine, RequestRecord},
};
pub use self::{
    expected_lots::{ExpectedLot, UnexpectedExpiry},
    lot_holds::LotHold,
    messages::{MAX_DAILY_MESSAGES, MAX_MESSAGE_BYTES, Message},
    offline::{CollectionPolicy, MAX_OFFLINE_DAYS},
    register_history::{EntryTime, HouseholdState, MemberMove, RegisterEntry, RegisterHistory},
    registration::{ChangeReference, HouseholdEntry, RegistrationPolicy},
    stock_requests::{MAX_REQUEST_LINES, StockRequest},
};
use crate::{
    Block, Catalog, Committee, Date, EncodedEntry, Entry, FIRST_RULE_VERSION, Genesis, Item, ItemIndex, Movement,
    OccurredOn, OperationResult, Outcome, Proposal, Rejection,
    state::{
        CalendarRecord, ChangeId, Coordinators, Decision, DepotRecord, Globals, LinkKeyRecord, OfficerNames, Parcel,
        RuleVersion, Settings, State, Stock, Transaction, Trie,
    },
};

/// The part of an execution that the rules determine.
pub(crate) struct BlockResult {
    pub state: State,
    pub outcomes: Vec<Outcome>,
    pub sequences: Vec<u64>,
    pub movements: Vec<Movement>,
}

/// The working state of one block.
///
/// A rule may write to the transactions, `globals`, `settings` and `movements` before it rejects, because those are
/// rolled back. It changes any other field only after its last check.
pub(crate) struct Executor<'a> {
    parent: &'a State,
    chain_id: Digest,
    height: u64,
    /// The rules of the following block.
    rule_version: u32,
    scheme: &'a Scheme,
    transaction: Transaction<'a>,
    card_hashes: Transaction<'a>,
    globals: Globals,
    settings: Arc<Settings>,
    catalog: Arc<Catalog>,
    committee: Arc<Committee>,
    link_key: Option<Arc<LinkKeyRecord>>,
    movements: Vec<Movement>,
    entry_index: usize,
    /// The depot whose batch is executing.
    depot: NodeIndex,
    /// That depot's record, whose `next_sequence` is the sequence number of the executing entry.
    depot_record: DepotRecord,
    /// Before rule version 4, the date that the depot has reported, if it is after the ledger's.
    reported_date: Date,
    /// From rule version 4, whether the block has a dated entry, and so defers a change of the date to the next block.
    is_date_fixed: bool,
    /// Under rule version 3, whether the executing entry has `ignore_later_counts`.
    ignores_later_counts: bool,
    /// From rule version 4, the facts of the executing entry.
    document: Document,
    /// Whether the executing operation gives a setting back a value that it has had.
    is_restoring_setting: bool,
    /// Whether an operation in the executing batch has failed authorization.
    has_failed_authorization: bool,
    /// Whether an entry of the block has announced a rule version.
    has_announcement: bool,
    /// The result of the executing entry's operation, if that was authorized and rejected. It survives the rollback.
    rejected_operation: Option<(OperationResult, Decision)>,
    /// The depots whose node a bundle of this block has evicted, and whose later entries it thus could not undo.
    evicted_depots: NodeSet,
    /// In a [`RegisterHistory`], the operations that the executing entry is known to have authorized.
    replayed_proposals: Option<Vec<Proposal>>,
    /// The changes of members that officers have undone, for a [`RegisterHistory`].
    undone_changes: Vec<ChangeId>,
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

    /// Executes a block whose structure is valid.
    pub fn execute_block(self, block: &Block) -> BlockResult {
        self.execute_observed_block(block, |_, _| ())
    }

    /// Calls `observe` with a rising index: before each entry, after the last, and after the operations that are due.
    fn execute_observed_block(mut self, block: &Block, mut observe: impl FnMut(&mut Self, usize)) -> BlockResult {
        let entry_count = block.count_entries();
        let (mut outcomes, mut sequences) = (Vec::with_capacity(entry_count), Vec::with_capacity(entry_count));
        self.start_count_rules();
        match self.has_version_4_rules() {
            true => self.start_version_4_rules(),
            false => self.record_upgrade(),
        }
        self.collect_expired_households(entry_count);
        self.delete_expired_changes(entry_count);
        if !self.has_legacy_rules() {
            match self.has_version_4_rules() {
                true => self.start_block_date(block),
                false => self.record_legacy_date_reports(block),
            }
            self.apply_dated_operations();
        }
        if self.has_frozen_rules() {
            self.start_lot_history();
        }
        for batch in &block.batches {
            self.start_batch(batch.depot);
            for entry in &batch.entries {
                observe(&mut self, outcomes.len());
                sequences.push(self.depot_record.next_sequence);
                outcomes.push(self.execute_entry(entry));
            }
            self.transaction.put(batch.depot, &self.depot_record);
        }
        observe(&mut self, entry_count);
        self.apply_scheduled_operations();
        self.admit_ready_wave();
        let is_committee_changed = !Arc::ptr_eq(&self.committee, &self.parent.committee);
        if !self.has_legacy_rules() {
            if is_committee_changed && self.has_version_4_rules() {
                self.advance_date(self.get_date_record());
            } else if is_committee_changed {
                self.advance_legacy_date(self.transaction.get(()).unwrap_or_default());
            }
            self.apply_dated_operations();
        }
        self.count_committee_change();
        self.delete_outdated_publications();
        if self.has_announcement || is_committee_changed {
            self.activate_announced_rules();
        }
        observe(&mut self, entry_count + 1);
        let movements = std::mem::take(&mut self.movements);
        BlockResult { state: self.commit_state(), outcomes, sequences, movements }
    }

    pub fn predict_outcome(mut self, depot: NodeIndex, entry: &EncodedEntry) -> Outcome {
        self.start_version_4_rules();
        self.start_batch(depot);
        self.execute_entry(entry)
    }

    fn start_batch(&mut self, depot: NodeIndex) {
        self.depot = depot;
        self.depot_record = self.transaction.get(depot).unwrap_or_default();
        self.has_failed_authorization = false;
        if !self.has_legacy_rules() {
            let CalendarRecord { reports } = self.transaction.get(()).unwrap_or_default();
            self.reported_date = reports.get(&depot).copied().unwrap_or_default();
        }
    }

    fn execute_entry(&mut self, entry: &EncodedEntry) -> Outcome {
        let date = self.globals.date;
        let result = self.run_atomically(|executor| executor.dispatch_entry(entry));
        self.consume_rejected_nonce();
        if result == Err(Rejection::NothingToWithdraw) {
            self.consume_withdrawal_tag(entry);
        }
        if self.has_version_3_rules() && self.globals.date > date {
            self.apply_dated_operations();
        }
        self.entry_index += 1;
        self.depot_record.next_sequence += 1;
        result.map_or_else(Outcome::Rejected, |()| Outcome::Applied)
    }

    fn dispatch_entry(&mut self, encoded_entry: &EncodedEntry) -> Result<(), Rejection> {
        let (entry, submitter) = (encoded_entry.decode(), encoded_entry.get_submitter());
        if self.has_legacy_rules() && submitter.is_some()
            || self.has_frozen_rules() && encoded_entry.has_facts()
            || entry.get_rule_version() > self.parent.rule_version
        {
            return Err(Rejection::NewerRulesRequired);
        }
        self.check_not_evicted(&entry)?;
        let submitter_name = submitter.map(|submitter| self.record_submitter(submitter)).transpose()?;
        if self.has_frozen_rules() {
            self.ignores_later_counts = entry.ignores_later_counts();
            return self.execute_kind(entry, submitter_name);
        }
        if entry.is_system() {
            self.record_system_entry();
        }
        let mut facts = encoded_entry.get_facts();
        let execute_kind = |executor: &mut Self, entry| executor.execute_kind(entry, submitter_name);
        let Some(tag) = facts.offline_tag else {
            return self.execute_document(Document::new(&entry, facts), |executor| execute_kind(executor, entry));
        };
        // The goods have moved even if the depot's clock was ahead.
        facts.occurred_on = facts.occurred_on.and_then(OccurredOn::to_date).map(|it| it.min(self.globals.date).into());
        self.execute_document(Document::new(&entry, facts), |it| it.execute_offline_entry(entry, tag, execute_kind))
    }

    fn execute_kind(&mut self, entry: Entry, submitter_name: Option<String>) -> Result<(), Rejection> {
        match entry {
            Entry::Receive { line, expires_on } => self.execute_receive(&line, expires_on),
            Entry::Issue { beneficiary, lines } => self.execute_issue(beneficiary, &lines),
            Entry::LateIssue { beneficiary, lines, issued_on } => {
                self.execute_late_issue(beneficiary, &lines, issued_on)
            }
            Entry::Transfer { line, counterparty } => self.execute_transfer(&[line], counterparty, None),
            Entry::Convoy { lines, counterparty, reference } => self.execute_transfer(&lines, counterparty, reference),
            Entry::Confirm { line, counterparty, waybill, loss_reason } => {
                self.execute_confirm(&line, counterparty, waybill, loss_reason)
            }
            Entry::ConfirmLines { lines, counterparty, waybill, loss_reason } => {
                self.execute_confirm_lines(&lines, counterparty, waybill, loss_reason)
            }
            Entry::Return { counterparty, waybill, .. } => self.execute_return(counterparty, waybill),
            Entry::Flag(target) => self.execute_flag(target, submitter_name),
            Entry::CorrectExpiry { item, lot, expires_on } => self.execute_correct_expiry(item, lot, expires_on),
            Entry::StockRequest(request) => self.execute_stock_request(request, submitter_name),
            Entry::Message(message) => self.record_message(message, submitter_name),
            Entry::LotHold(hold) => self.execute_lot_hold(hold),
            Entry::WriteOff { line, .. } => self.execute_write_off(&line),
            Entry::Count { line, book_quantity, expires_on, reason, .. } if self.has_frozen_rules() => {
                self.execute_frozen_count(&line, book_quantity, expires_on, reason)
            }
            Entry::Count { line, book_quantity, expires_on, .. } => {
                self.execute_count(&line, book_quantity, expires_on)
            }
            Entry::Reverse { sequence, .. } => self.execute_reverse(sequence),
            Entry::ReplaceCard { old_card, new_card } => self.execute_replace_card(old_card, new_card),
            Entry::Household(entry) => self.execute_household_entry(entry),
            Entry::Acknowledgement { height } => {
                self.execute_acknowledgement(height);
                Ok(())
            }
            Entry::Admin(fragment) => Ok(self.execute_fragment(fragment)?),
            Entry::Calendar { date } if self.has_legacy_rules() => {
                self.record_legacy_date_report(self.depot, date);
                Ok(())
            }
            Entry::Boot { .. } if !self.has_version_4_rules() => {
                self.record_restart();
                Ok(())
            }
            Entry::Boot { .. } => {
                self.delete_own_readiness_report();
                Ok(())
            }
            Entry::Calendar { .. }
            | Entry::CorrectedCalendar { .. }
            | Entry::DateAbstention
            | Entry::ElapsedDay { .. } => Ok(()),
        }
    }

    /// Runs `rule` and discards its writes if it fails.
    fn run_atomically<E>(&mut self, rule: impl FnOnce(&mut Self) -> Result<(), E>) -> Result<(), E> {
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

    fn commit_state(mut self) -> State {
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

    fn get_item(&self, index: ItemIndex) -> Result<&Item, Rejection> {
        self.catalog.get_item(index).ok_or(Rejection::UnknownItem(index))
    }

    /// Returns whether the block has the rules of release 0.1.0, whose results must never change.
    fn has_legacy_rules(&self) -> bool {
        self.parent.rule_version == FIRST_RULE_VERSION
    }

    /// Returns whether the block has rule version 3 or later. The results of earlier versions must never change.
    fn has_version_3_rules(&self) -> bool {
        self.parent.rule_version >= 3
    }

    /// Returns whether the block has rule version 4 or later.
    fn has_version_4_rules(&self) -> bool {
        self.parent.rule_version >= 4
    }

    /// Returns whether the block has one of the rule versions 1 to 3, for which alone [`frozen`] is called.
    fn has_frozen_rules(&self) -> bool {
        !self.has_version_4_rules()
    }
}
