//! A committee's keys and genesis, and the statements that its members can sign.

use slotledger_crypto::{Aggregate, LinkKey, NodeIndex, NodeSet, Scheme, SecretKey, Signature};
use slotledger_ledger::{Batch, Catalog, EncodedEntry, Entry, Genesis, GenesisParameters, Ledger, Line};
use slotledger_protocol::ring::BYTE_US;
use slotledger_protocol::statement::get_directive_message;
use slotledger_protocol::wire::{Batches, Body, Directive, SignedDirective};

pub const LINK_KEY: LinkKey = LinkKey([7; 16]);

#[derive(Clone)]
pub struct Fixture {
    pub scheme: Scheme,
    pub secret_keys: Vec<SecretKey>,
    pub genesis_ledger: Ledger,
}

impl Fixture {
    pub fn new(node_count: u8, scheme: Scheme) -> Self {
        let secret_keys: Vec<_> = (0..node_count).map(|index| SecretKey::from_seed(&[index; 32])).collect();
        let parameters = GenesisParameters {
            catalog: Catalog::create_sample(),
            ..GenesisParameters::new(Vec::new(), secret_keys.iter().map(SecretKey::public_key))
        };
        Self { scheme, secret_keys, genesis_ledger: Ledger::new(&Genesis::from_parameters(parameters).unwrap()) }
    }

    /// Signs with the key of `signer`. An index outside the committee wraps around.
    pub fn sign(&self, signer: NodeIndex, message: &[u8]) -> Signature {
        self.scheme.sign(&self.secret_keys[usize::from(signer) % self.secret_keys.len()], message)
    }

    pub fn sign_aggregate(&self, signers: NodeSet, message: &[u8]) -> Aggregate {
        let signatures: Vec<_> = signers.iter().map(|signer| self.sign(signer, message)).collect();
        Aggregate { signers, signature: self.scheme.add(&signatures).unwrap_or(Signature([0; Signature::BYTES])) }
    }

    /// Signs `directive` as its leader, for a plan that starts at `start_us`, which is a multiple of the byte time.
    pub fn sign_directive(&self, directive: Directive, start_us: i64) -> SignedDirective {
        let message = get_directive_message(&self.genesis_ledger.chain_id(), &directive, start_us);
        let signature = self.sign(directive.leader, &message);
        SignedDirective { start_tick: (start_us / BYTE_US) as u16, directive, signature }
    }
}

pub fn create_entry(quantity: u64) -> EncodedEntry {
    Entry::Receive { line: Line { item: 0, quantity, lot: None }, expires_on: None }.encode().unwrap()
}

/// Returns a body with one unsigned batch of `depot`.
pub fn create_body(depot: NodeIndex, entries: &[EncodedEntry]) -> Body {
    Body { batches: Batches::new(vec![Batch { depot, entries: entries.to_vec() }]), signatures: None }
}
