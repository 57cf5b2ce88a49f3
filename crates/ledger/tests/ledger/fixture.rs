//! A seven-depot ledger with the sample catalog and two-of-three officers.

use serde_json::{Value, json};
use slotledger_crypto::{LinkKey, NodeIndex, Scheme, SecretKey};
use slotledger_ledger::{
    AllowanceView, Batch, Block, Boot, Bundle, Catalog, Committee, Date, DateReport, DepotWeight, EncodedEntry, Entry,
    EntryRequest, Execution, Genesis, GenesisParameters, Ledger, LinkKeyRotation, Operation, Outcome, Proposal,
    ProvenKey, Publication, RULE_VERSION, Rejection, SignedProposal,
};

use crate::workload::{create_block, create_key};

pub const DEPOT_COUNT: u16 = 7;

pub fn parse_date(text: &str) -> Date {
    text.parse().unwrap()
}

/// Returns the seeds of a property test. `FIRST_SEED` and `SEED_COUNT` in the environment select others.
pub fn list_seeds(default_count: u64) -> std::ops::Range<u64> {
    let read_number = |name, default| std::env::var(name).map_or(default, |text| text.parse().unwrap());
    let first_seed = read_number("FIRST_SEED", 0);
    first_seed..first_seed + read_number("SEED_COUNT", default_count)
}

pub fn create_officer_key(index: u16) -> SecretKey {
    create_key(1000 + index)
}

pub fn create_parameters() -> GenesisParameters {
    create_parameters_for(DEPOT_COUNT)
}

fn create_parameters_for(depot_count: u16) -> GenesisParameters {
    let depot_keys = Vec::from_iter((0..depot_count).map(|index| ProvenKey::new(&create_key(index))));
    let officer_keys = [0, 1, 2].map(|index| ProvenKey::new(&create_officer_key(index)));
    GenesisParameters {
        start_date: parse_date("2027-03-01"),
        catalog: Catalog::create_sample(),
        ..GenesisParameters::from_proven_keys(&depot_keys, &officer_keys, 2)
    }
}

pub fn create_issue(card: impl Into<Value>, quantity: u64) -> Value {
    json!({"kind": "issue", "item": "rice", "quantity": quantity, "household": card.into()})
}

pub fn create_reverse(sequence: u64) -> Value {
    json!({"kind": "reverse", "target_sequence": sequence})
}

pub fn create_transfer(quantity: u64, counterparty: u16) -> Value {
    json!({"kind": "transfer", "item": "rice", "quantity": quantity, "counterparty": counterparty})
}

pub fn create_lot_receive(lot: &str, expires_on: Option<&str>) -> Value {
    json!({"kind": "receive", "item": "amoxicillin", "quantity": 10, "lot": lot, "expires_on": expires_on})
}

pub fn count_applied(execution: &Execution) -> u64 {
    execution.outcomes.iter().filter(|outcome| outcome.is_applied()).count() as u64
}

pub fn seal_link_key(committee: &Committee) -> LinkKeyRotation {
    LinkKeyRotation::seal(&LinkKey([7; 16]), committee, RULE_VERSION)
}

#[derive(Clone)]
pub struct Fixture {
    pub genesis: Genesis,
    pub ledger: Ledger,
}

impl Fixture {
    pub fn new() -> Self {
        Self::from_parameters(create_parameters())
    }

    pub fn with_depot_count(depot_count: u16) -> Self {
        Self::from_parameters(create_parameters_for(depot_count))
    }

    pub fn with_legacy_rules() -> Self {
        let genesis: Genesis = serde_json::from_str(include_str!("../../testdata/release-0.1.0/genesis.json")).unwrap();
        Self::from_parameters(GenesisParameters { households: Vec::new().into(), ..genesis.parameters().clone() })
    }

    pub fn with_rule_version(rule_version: u32) -> Self {
        Self::from_parameters(GenesisParameters { rule_version, ..create_parameters() })
    }

    pub fn announce_latest_rules(&mut self) {
        self.announce_rules(RULE_VERSION);
    }

    pub fn announce_rules(&mut self, rule_version: u32) {
        let announcement = EncodedEntry::announce_rule_version(rule_version as u8).decode();
        self.commit_entries(self.ledger.committee().members().iter().map(|depot| (depot, announcement.clone())));
    }

    pub fn from_parameters(parameters: GenesisParameters) -> Self {
        let genesis = Genesis::from_parameters(parameters).unwrap();
        Self { ledger: Ledger::new(&genesis), genesis }
    }

    pub fn commit_block(&mut self, block: &Block) -> Execution {
        let execution = self.ledger.execute(block).unwrap();
        self.ledger.apply(execution.clone());
        execution
    }

    pub fn commit_entries(&mut self, entries: impl IntoIterator<Item = (NodeIndex, Entry)>) -> Execution {
        self.commit_block(&create_block(self.ledger.height() + 1, entries))
    }

    pub fn commit_requests(&mut self, depot: NodeIndex, requests: &[EntryRequest]) -> Execution {
        let entries = requests.iter().map(|request| self.ledger.resolve_request(request).unwrap()).collect();
        self.commit_block(&Block { height: self.ledger.height() + 1, batches: vec![Batch { depot, entries }] })
    }

    pub fn resolve_request(&self, request: Value) -> EncodedEntry {
        self.ledger.resolve_request(&serde_json::from_value(request).unwrap()).unwrap()
    }

    pub fn submit_request(&mut self, depot: NodeIndex, request: Value) -> Execution {
        self.commit_requests(depot, &[serde_json::from_value(request).unwrap()])
    }

    /// Returns the entry's sequence number.
    #[track_caller]
    pub fn assert_applied(&mut self, depot: NodeIndex, request: Value) -> u64 {
        let execution = self.submit_request(depot, request);
        assert_eq!(execution.outcomes, [Outcome::Applied]);
        execution.sequences[0]
    }

    /// Also checks that no stock moved.
    #[track_caller]
    pub fn assert_rejected(&mut self, depot: NodeIndex, request: Value, expected_code: &str) -> String {
        let (balances, transfers) = (self.ledger.get_balances(None), self.ledger.get_transfers(None));
        let execution = self.submit_request(depot, request);
        assert_eq!(execution.outcomes[0].rejection().map(Rejection::code), Some(expected_code));
        assert_eq!((self.ledger.get_balances(None), self.ledger.get_transfers(None)), (balances, transfers));
        assert_eq!(execution.movements, []);
        execution.outcomes[0].rejection().unwrap().to_string()
    }

    pub fn get_stock(&self, depot: NodeIndex, code: &str) -> u64 {
        self.ledger.get_stock(depot, self.ledger.catalog().find_item(code).unwrap())
    }

    pub fn list_lots(&self, depot: NodeIndex) -> Vec<String> {
        self.ledger.get_lots(Some(depot)).iter().map(|lot| format!("{} {}", lot.lot, lot.quantity)).collect()
    }

    pub fn get_rice_allowance(&self, card: u64) -> AllowanceView {
        self.ledger.get_household(card).allowances.remove(0)
    }

    pub fn seal_link_key(&self, committee: &Committee) -> LinkKeyRotation {
        LinkKeyRotation::seal(&LinkKey([7; 16]), committee, self.ledger.rule_version())
    }

    pub fn suspend_depots(&mut self, depots: &[NodeIndex]) -> Result<(), String> {
        let rotation = self.seal_link_key(&self.ledger.committee().suspend_depots(depots).unwrap());
        self.submit_operation(Operation::SuspendDepots { depots: depots.into(), rotation })
    }

    pub fn resume_depots(&mut self, depots: &[DepotWeight]) -> Result<(), String> {
        let rotation = self.seal_link_key(&self.ledger.committee().resume_depots(depots).unwrap());
        self.submit_operation(Operation::ResumeDepots { depots: depots.into(), rotation })
    }

    /// Signs with the given officers, whether or not they reach the threshold.
    pub fn sign_proposal(&self, proposal: Proposal, officer_indexes: &[u16]) -> SignedProposal {
        let aggregate = self.sign_message(&proposal.get_message(&self.ledger.chain_id()), officer_indexes);
        SignedProposal { proposal, aggregate }
    }

    pub fn sign_message(&self, message: &[u8], officer_indexes: &[u16]) -> slotledger_crypto::Aggregate {
        let scheme = Scheme::bls();
        let signatures: Vec<_> =
            officer_indexes.iter().map(|&index| scheme.sign(&create_officer_key(index), message)).collect();
        let signature = scheme.add(&signatures).unwrap();
        slotledger_crypto::Aggregate { signers: officer_indexes.iter().copied().collect(), signature }
    }

    pub fn create_proposal(&self, operation: Operation) -> Proposal {
        let view = self.ledger.get_admin_view();
        Proposal { nonce: view.next_nonce, effective_height: view.min_effective_height, operation }
    }

    /// Returns the reason if the operation is rejected.
    pub fn submit_proposal(&mut self, signed_proposal: &SignedProposal) -> Result<(), String> {
        let depot = self.ledger.committee().members().iter().next().unwrap();
        self.submit_message(depot, &signed_proposal.to_requests().unwrap())
    }

    pub fn create_bundle(&self, operations: Value) -> Bundle {
        let nonce = self.ledger.get_admin_view().next_nonce;
        Bundle::new(nonce, 0, serde_json::from_value(operations).unwrap(), self.ledger.catalog())
    }

    /// Returns the requests of `bundle` with the signatures of two officers.
    pub fn sign_bundle(&self, bundle: &Bundle) -> Vec<EntryRequest> {
        bundle.to_signed_requests(self.sign_message(&bundle.get_message(&self.ledger.chain_id()), &[0, 1])).unwrap()
    }

    /// Commits `requests` at `depot`, and returns the reason if the last one is rejected.
    pub fn submit_message(&mut self, depot: NodeIndex, requests: &[EntryRequest]) -> Result<(), String> {
        let execution = self.commit_requests(depot, requests);
        execution.outcomes.last().unwrap().rejection().map_or(Ok(()), |rejection| Err(rejection.to_string()))
    }

    /// Publishes `bundle` at `depot`.
    pub fn publish_bundle(&mut self, depot: NodeIndex, bundle: &Bundle) -> Result<Publication, String> {
        self.submit_message(depot, &bundle.to_publication_requests().unwrap())?;
        Ok(self.ledger.list_pending_proposals(depot, "").pop().unwrap().publication)
    }

    pub fn sign_approval(&self, publication: &Publication, officer: u16) -> Vec<EntryRequest> {
        let signature = self.sign_message(&publication.get_message(&self.ledger.chain_id()), &[officer]).signature;
        publication.to_approval_requests(officer, signature)
    }

    pub fn submit_operation(&mut self, operation: Operation) -> Result<(), String> {
        self.submit_proposal(&self.sign_proposal(self.create_proposal(operation), &[0, 2]))
    }

    #[track_caller]
    pub fn apply_operation(&mut self, operation: Value) {
        self.submit_operation(serde_json::from_value(operation).unwrap()).unwrap();
    }

    /// Schedules `operation` for `day_index` days after the genesis.
    #[track_caller]
    pub fn schedule_operation(&mut self, day_index: u16, operation: Value) {
        let effective_height = Proposal::encode_effective_date(self.get_date(day_index));
        let proposal =
            Proposal { effective_height, ..self.create_proposal(serde_json::from_value(operation).unwrap()) };
        self.submit_proposal(&self.sign_proposal(proposal, &[0, 1])).unwrap();
    }

    /// Returns the date `day_index` days after the genesis.
    pub fn get_date(&self, day_index: u16) -> Date {
        self.genesis.parameters().start_date.add_days(day_index)
    }

    /// Officers set the date. Before a set-back, every depot reports that date.
    #[track_caller]
    pub fn set_day(&mut self, day_index: u16) {
        if self.get_date(day_index) < self.ledger.date() && self.ledger.rule_version() >= 4 {
            self.report_day(day_index);
        }
        self.propose_day(day_index).unwrap();
    }

    /// Officers set the date, whatever the depots report. Returns the reason if the ledger rejects that.
    pub fn propose_day(&mut self, day_index: u16) -> Result<(), String> {
        self.submit_operation(Operation::SetDate(self.get_date(day_index)))
    }

    /// Officers mistype an earlier date that no depot reports, which the ledger must reject.
    #[track_caller]
    pub fn assert_set_back_rejected(&mut self, day_index: u16) {
        let date = self.ledger.date();
        assert!(self.propose_day(day_index).unwrap_err().starts_with("the date can be set back only"));
        assert_eq!(self.ledger.date(), date);
    }

    /// Commits the calendar entries of depots whose own date is `day_index` days after the genesis.
    pub fn report_day(&mut self, day_index: u16) {
        let create_report =
            |depot| Some((depot, self.ledger.create_date_report(depot, self.get_date(day_index))?.decode()));
        self.commit_entries(Vec::from_iter(self.ledger.committee().members().iter().filter_map(create_report)));
    }

    /// Commits the reports of `depots`, whose clocks have been corrected to `day_index` days after the genesis.
    pub fn correct_clocks(&mut self, depots: std::ops::Range<NodeIndex>, day_index: u16) {
        self.report_date(depots, &self.get_date(day_index).to_string());
    }

    /// Commits the readiness reports that the nodes of `depots` would generate, if there are any.
    pub fn report_liveness(&mut self, depots: impl IntoIterator<Item = NodeIndex>) {
        let members = depots.into_iter().filter(|&depot| self.ledger.committee().members().contains(depot));
        let create_report =
            |depot| Some((depot, self.ledger.create_readiness_report(depot, Default::default())?.decode()));
        let entries = Vec::from_iter(members.filter_map(create_report));
        if !entries.is_empty() {
            self.commit_entries(entries);
        }
    }

    /// As [`Self::report_liveness`], for the first request and for its repetition.
    pub fn confirm_liveness(&mut self, depots: impl IntoIterator<Item = NodeIndex> + Clone) {
        (0..2).for_each(|_| self.report_liveness(depots.clone()));
    }

    /// Commits two boot entries of each depot, because its first one is no restart.
    pub fn restart_depots(&mut self) {
        self.commit_entries(
            (0..DEPOT_COUNT).flat_map(|depot| [1, 2].map(|boot_id| (depot, Entry::Boot(Boot { boot_id })))),
        );
    }

    pub fn report_date(&mut self, depots: std::ops::Range<NodeIndex>, date: &str) {
        self.commit_entries(
            depots.map(|depot| (depot, Entry::DateReport(DateReport::Calendar { date: parse_date(date) }))),
        );
    }

    /// Advances the date one day at a time, as time does.
    pub fn advance_days(&mut self, day_count: u16) {
        (0..day_count).for_each(|_| self.advance_date(&self.ledger.date().add_days(1).to_string()));
    }

    pub fn advance_date(&mut self, date: &str) {
        let members = self.ledger.committee().members();
        let report = Entry::DateReport(DateReport::Calendar { date: parse_date(date) });
        self.commit_entries(
            (0..DEPOT_COUNT).filter(|&depot| members.contains(depot)).map(|depot| (depot, report.clone())),
        );
    }
}
