//! A chain of ledgers in which each block rotates the link key.

use slotledger_crypto::{LinkKey, NodeIndex, Scheme, SecretKey};
use slotledger_ledger::{
    Batch, Block, Category, Committee, EncodedEntry, Genesis, GenesisParameters, Item, Ledger, LinkKeyRotation,
    Officers, Operation, Proposal, ProvenKey, RULE_VERSION,
};

const OFFICER_SEED: u16 = 1000;

pub fn create_secret_key(seed: u16) -> SecretKey {
    SecretKey::from_seed(blake3::hash(&seed.to_le_bytes()).as_bytes())
}

/// Returns the link key that the ledger at `height` prescribes.
pub fn get_link_key(height: usize) -> LinkKey {
    LinkKey([height as u8; 16])
}

pub struct History {
    /// By height.
    pub ledgers: Vec<Ledger>,
}

impl History {
    pub fn new(node_count: usize) -> Self {
        let public_keys = (0..node_count as NodeIndex).map(|index| create_secret_key(index).public_key());
        let parameters = GenesisParameters {
            // The released rules fix the chain identifier, and with it the ring.
            rule_version: 1,
            officers: Officers { threshold: 1, public_keys: vec![create_secret_key(OFFICER_SEED).public_key()] },
            ..GenesisParameters::new(vec![Item::new("rice", Category::Ration, "g", 0)], public_keys)
        };
        Self { ledgers: vec![Ledger::new(&Genesis::from_parameters(parameters).unwrap())] }
    }

    pub fn height(&self) -> usize {
        self.ledgers.len() - 1
    }

    pub fn committee(&self) -> &Committee {
        self.ledgers[self.height()].committee()
    }

    pub fn rotate_key(&mut self) {
        self.append_operation(Operation::RotateLinkKey { rotation: self.create_rotation(self.committee()) });
    }

    pub fn remove_depot(&mut self, depot: NodeIndex) {
        let rotation = self.create_rotation(&self.committee().remove_depot(depot).unwrap());
        self.append_operation(Operation::RemoveDepot { depot, rotation });
    }

    pub fn add_depot(&mut self) -> NodeIndex {
        let index = self.committee().node_count() as NodeIndex;
        let key = ProvenKey::new(&create_secret_key(index));
        let rotation = self.create_rotation(&self.committee().add_depot(key.public_key).unwrap());
        self.append_operation(Operation::AddDepot { key, rotation });
        index
    }

    pub fn replace_key(&mut self, depot: NodeIndex, secret_key: &SecretKey) {
        let key = ProvenKey::new(secret_key);
        let rotation = self.create_rotation(&self.committee().replace_key(depot, key.public_key).unwrap());
        self.append_operation(Operation::ReplaceKey { depot, key, rotation });
    }

    /// Appends a rotation back to `link_key`, which only a liar's private ledger would have.
    pub fn rotate_to_key(&mut self, link_key: &LinkKey) {
        let rotation = LinkKeyRotation::seal(link_key, self.committee(), self.ledgers[self.height()].rule_version());
        self.append_operation(Operation::RotateLinkKey { rotation });
    }

    /// Starts the latest rules, and appends a rotation in which the first `false_count` envelopes hold other keys.
    pub fn rotate_key_falsely(&mut self, false_count: usize) {
        let mut ledger = self.ledgers[self.height()].clone();
        let create_batch =
            |depot| Batch { depot, entries: vec![EncodedEntry::announce_rule_version(RULE_VERSION as u8)] };
        let batches = ledger.committee().members().iter().map(create_batch).collect();
        ledger.apply(ledger.execute(&Block { height: ledger.height() + 1, batches }).unwrap());
        self.ledgers.push(ledger);
        let mut bytes = postcard::to_stdvec(&self.create_rotation(self.committee())).unwrap();
        let start = bytes.len() - 16 * self.committee().node_count();
        bytes[start..][..16 * false_count].iter_mut().zip(1..).for_each(|(byte, mask)| *byte ^= mask);
        self.append_operation(Operation::RotateLinkKey { rotation: postcard::from_bytes(&bytes).unwrap() });
    }

    fn create_rotation(&self, committee: &Committee) -> LinkKeyRotation {
        let height = self.height() + 1;
        LinkKeyRotation::seal(&get_link_key(height), committee, self.ledgers[self.height()].rule_version())
    }

    fn append_operation(&mut self, operation: Operation) {
        let mut ledger = self.ledgers[self.height()].clone();
        let (view, chain_id) = (ledger.get_admin_view(), ledger.chain_id());
        let proposal = Proposal { nonce: view.next_nonce, effective_height: 0, operation };
        let officer_key = create_secret_key(OFFICER_SEED);
        let signature = (officer_key.public_key(), Scheme::bls().sign(&officer_key, &proposal.get_message(&chain_id)));
        let requests =
            proposal.attach_signatures(&chain_id, &view.officers, &[signature]).unwrap().to_requests().unwrap();
        let entries = requests.iter().map(|request| request.resolve(ledger.catalog()).unwrap()).collect();
        let block = Block { height: ledger.height() + 1, batches: vec![Batch { depot: 0, entries }] };
        ledger.apply(ledger.execute(&block).unwrap());
        assert_eq!(ledger.get_link_key_envelope(0).unwrap().0, ledger.height(), "the operation was rejected");
        self.ledgers.push(ledger);
    }
}
