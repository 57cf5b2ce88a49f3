//! Builds archives of real, signed blocks without running consensus.

// Each executable uses a different part of this module.
#![allow(dead_code)]

use std::io::Write;

use serde_json::Value;
use slotledger_crypto::{Aggregate, LinkKey, NodeIndex, NodeSet, Scheme, SecretKey, Signature};
use slotledger_ledger::{
    Batch, Block, Catalog, Certificate, CertifiedBlock, Committee, DateReport, DepotWeight, EncodedEntry, Entry,
    EntryRequest, Execution, Genesis, GenesisParameters, Ledger, LinkKeyRotation, Operation, PastEntry, Proposal,
    ProvenKey, QueuePreview, Registration, get_finalize_message,
};
use slotledger_records::archive::ArchiveWriter;

const OFFICER_SEED: u16 = 1000;

pub fn create_key(seed: u16) -> SecretKey {
    SecretKey::from_seed(blake3::hash(&seed.to_le_bytes()).as_bytes())
}

/// Returns a genesis that starts on 2025-01-01, with the sample catalog and one officer.
pub fn create_genesis(node_count: NodeIndex, households: Vec<Registration>) -> Genesis {
    let node_keys = Vec::from_iter((0..node_count).map(|index| ProvenKey::new(&create_key(index))));
    let parameters = GenesisParameters {
        catalog: Catalog::create_sample(),
        households: households.into(),
        ..GenesisParameters::from_proven_keys(&node_keys, &[ProvenKey::new(&create_key(OFFICER_SEED))], 1)
    };
    Genesis::from_parameters(parameters).unwrap()
}

pub struct Chain<W> {
    pub writer: ArchiveWriter<W>,
    /// The keys with which depots sign, by index.
    pub secret_keys: Vec<SecretKey>,
    /// The entries of depot 0, if a test has set it before the first block.
    pub history: Option<Vec<PastEntry>>,
}

impl<W: Write> Chain<W> {
    pub fn new(output: W, genesis: &Genesis) -> Self {
        let secret_keys = genesis.committee().members().iter().map(create_key).collect();
        Self { writer: ArchiveWriter::create(output, genesis).unwrap(), secret_keys, history: None }
    }

    pub fn ledger(&self) -> &Ledger {
        self.writer.ledger()
    }

    /// Appends a block of `entries`. With `is_signed`, the first quorum of depots signs it; otherwise its certificate
    /// has the same size and an invalid signature.
    pub fn append_entries(&mut self, mut entries: Vec<(NodeIndex, EncodedEntry)>, is_signed: bool) -> CertifiedBlock {
        entries.sort_by_key(|(depot, _)| *depot);
        let batches = entries.chunk_by(|left, right| left.0 == right.0).map(|entries| Batch {
            depot: entries[0].0,
            entries: entries.iter().map(|(_, entry)| entry.clone()).collect(),
        });
        let block = Block { height: self.ledger().height() + 1, batches: batches.collect() };
        let execution = self.ledger().execute(&block).unwrap();
        if let Some(history) = &mut self.history {
            history.extend(PastEntry::list_entries(&block, &execution, 0));
        }
        let signers = NodeSet::full(self.ledger().committee().quorum());
        let signature =
            if is_signed { self.sign_execution(&execution, signers) } else { Signature([0; Signature::BYTES]) };
        let certificate = Certificate { round: 0, child_hash: None, aggregate: Aggregate { signers, signature } };
        let certified =
            CertifiedBlock { block, block_hash: execution.block_hash, state_root: execution.state_root, certificate };
        self.writer.append_executed_block(certified.clone(), execution).unwrap();
        certified
    }

    /// Appends a signed block with one entry of `depot`.
    pub fn append_request(&mut self, depot: NodeIndex, request: Value) -> CertifiedBlock {
        let entry = serde_json::from_value::<EntryRequest>(request).unwrap().resolve(self.ledger().catalog()).unwrap();
        self.append_entries(vec![(depot, entry)], true)
    }

    /// Appends a signed block with an entry of `submitter`, which must apply, and returns its sequence number.
    pub fn apply_request(&mut self, depot: NodeIndex, submitter: &str, request: Value) -> u64 {
        let entry = self.ledger().resolve_request(&serde_json::from_value(request).unwrap()).unwrap();
        assert_eq!(self.ledger().predict_outcome(depot, &entry).rejection(), None);
        self.append_entries(vec![(depot, self.ledger().attribute_entry(depot, &entry, submitter))], true);
        self.ledger().get_next_sequence(depot) - 1
    }

    /// As [`Chain::apply_request`] at depot 0, but prepares the entry from `history`, as a node does.
    pub fn apply_prepared_request(&mut self, request: Value) -> u64 {
        let (request, history) = (serde_json::from_value(request).unwrap(), self.history.as_ref().unwrap());
        let entry = QueuePreview::new(self.ledger(), 0).prepare_entry(&request, &history[..]).unwrap();
        assert_eq!(self.ledger().predict_outcome(0, &entry).rejection(), None);
        self.append_entries(vec![(0, entry)], true);
        self.ledger().get_next_sequence(0) - 1
    }

    /// Appends a signed block in which every depot reports `date`.
    pub fn append_date(&mut self, date: slotledger_ledger::Date) {
        let entry = Entry::DateReport(DateReport::Calendar { date }).encode().unwrap();
        self.append_entries(
            self.ledger().committee().members().iter().map(|depot| (depot, entry.clone())).collect(),
            true,
        );
    }

    /// Appends the officers' change to `date`, which every depot reports first if it is a set-back.
    pub fn append_true_date(&mut self, date: slotledger_ledger::Date) {
        if date < self.ledger().date() {
            self.append_date(date);
        }
        self.append_operation(Operation::SetDate(date));
    }

    /// Appends a signed block in which depot 0 submits `operation`.
    pub fn append_operation(&mut self, operation: Operation) {
        self.append_proposal(operation, 0);
    }

    pub fn append_depot_removal(&mut self, depot: NodeIndex) {
        let rotation = create_rotation(&self.ledger().committee().remove_depot(depot).unwrap());
        self.append_operation(Operation::RemoveDepot { depot, rotation });
    }

    /// Suspends `from`, moves its stock to `to` unless it has none, and resumes it.
    pub fn append_stock_move(&mut self, from: NodeIndex, to: NodeIndex) {
        self.append_while_suspended(from, Operation::MoveStock { from, to });
    }

    /// Suspends the depot `from`, submits `operation`, and resumes the depot.
    pub fn append_while_suspended(&mut self, from: NodeIndex, operation: Operation) {
        let rotation = create_rotation(&self.ledger().committee().suspend_depots(&[from]).unwrap());
        self.append_operation(Operation::SuspendDepots { depots: vec![from], rotation });
        self.submit_proposal(operation, 0);
        let depots = vec![DepotWeight { depot: from, weight: 1 }];
        let rotation = create_rotation(&self.ledger().committee().resume_depots(&depots).unwrap());
        self.append_operation(Operation::ResumeDepots { depots, rotation });
    }

    pub fn append_proposal(&mut self, operation: Operation, effective_height: u64) {
        let nonce = self.ledger().get_admin_view().next_nonce;
        self.submit_proposal(operation, effective_height);
        assert_eq!(self.ledger().get_admin_view().next_nonce, nonce + 1, "the operation was rejected");
    }

    /// As [`Chain::append_proposal`], but the ledger may reject it.
    pub fn submit_proposal(&mut self, operation: Operation, effective_height: u64) {
        self.append_entries(self.sign_proposal(operation, effective_height), true);
    }

    /// Returns the entries with which depot 0 submits `operation`.
    pub fn sign_proposal(&self, operation: Operation, effective_height: u64) -> Vec<(NodeIndex, EncodedEntry)> {
        let (view, chain_id) = (self.ledger().get_admin_view(), self.ledger().chain_id());
        let proposal = Proposal { nonce: view.next_nonce, effective_height, operation };
        let officer_key = create_key(OFFICER_SEED);
        let signature = (officer_key.public_key(), Scheme::bls().sign(&officer_key, &proposal.get_message(&chain_id)));
        let requests =
            proposal.attach_signatures(&chain_id, &view.officers, &[signature]).unwrap().to_requests().unwrap();
        requests.iter().map(|request| (0, request.resolve(self.ledger().catalog()).unwrap())).collect()
    }

    /// Appends a block in which `depot` publishes `operations`, and returns the entries of their approval.
    pub fn publish_operations(
        &mut self,
        depot: NodeIndex,
        operations: Vec<Operation>,
    ) -> Vec<(NodeIndex, EncodedEntry)> {
        let ledger = self.ledger().clone();
        let resolve_requests = |requests: Vec<EntryRequest>| {
            Vec::from_iter(requests.iter().map(|request| (depot, request.resolve(ledger.catalog()).unwrap())))
        };
        let bundle =
            slotledger_ledger::Bundle::new(ledger.get_admin_view().next_nonce, 0, operations, ledger.catalog());
        self.append_entries(resolve_requests(bundle.to_publication_requests().unwrap()), true);
        let publication = self.ledger().list_pending_proposals(depot, "").pop().unwrap().publication;
        let signature = Scheme::bls().sign(&create_key(OFFICER_SEED), &publication.get_message(&ledger.chain_id()));
        resolve_requests(publication.to_approval_requests(0, signature))
    }

    /// Replaces `depot`'s key in the ledger, but not in `secret_keys`.
    pub fn append_key_replacement(&mut self, depot: NodeIndex, secret_key: &SecretKey) {
        let rotation = create_rotation(&self.ledger().committee().replace_key(depot, secret_key.public_key()).unwrap());
        self.append_operation(Operation::ReplaceKey { depot, key: ProvenKey::new(secret_key), rotation });
    }

    /// Adds a depot to the ledger and to `secret_keys`.
    pub fn append_new_depot(&mut self, secret_key: SecretKey) {
        let rotation = create_rotation(&self.ledger().committee().add_depot(secret_key.public_key()).unwrap());
        self.append_operation(Operation::AddDepot { key: ProvenKey::new(&secret_key), rotation });
        self.secret_keys.push(secret_key);
    }

    /// Adds a joining depot to the ledger and to `secret_keys`, and appends the reports that admit it.
    pub fn append_wave(&mut self, secret_key: SecretKey) {
        let committee = self.ledger().committee().add_joining_depots(&[secret_key.public_key()]).unwrap();
        let depots = vec![slotledger_ledger::NewDepot { key: ProvenKey::new(&secret_key), name: String::new() }];
        self.append_operation(Operation::AddDepots { depots, rotation: create_rotation(&committee) });
        self.secret_keys.push(secret_key);
        let report = self.ledger().create_readiness_report(0, committee.get_link_depots()).unwrap();
        self.append_entries(committee.members().iter().map(|depot| (depot, report.clone())).collect(), true);
    }

    fn sign_execution(&self, execution: &Execution, signers: NodeSet) -> Signature {
        let Execution { header, block_hash, state_root, .. } = execution;
        let message = get_finalize_message(&self.ledger().chain_id(), header.height, 0, block_hash, state_root);
        let scheme = Scheme::bls();
        let signatures: Vec<_> =
            signers.iter().map(|signer| scheme.sign(&self.secret_keys[usize::from(signer)], &message)).collect();
        scheme.add(&signatures).unwrap()
    }
}

fn create_rotation(committee: &Committee) -> LinkKeyRotation {
    LinkKeyRotation::seal(&LinkKey([7; 16]), committee, slotledger_ledger::RULE_VERSION)
}
