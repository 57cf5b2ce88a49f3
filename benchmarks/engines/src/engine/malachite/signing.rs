//! BLS signatures and aggregate certificates for Malachite, which delegates all verification to the application.

use anyhow::{Context as _, Result};
use malachite_consensus::ConsensusMsg;
use malachite_types::{NilOrVal, Round, VoteType};
use slotledger_crypto::{Aggregate, NodeIndex, NodeSet, PublicKey, Scheme, SecretKey, Signature};

use super::context::{Address, Context, Height, Value};
use crate::engine::get_quorum;

type SignatureBytes = [u8; Signature::BYTES];

/// What a round-0 vote signs. It omits the voter, so that the signatures of a quorum can be added.
#[derive(Clone, Copy)]
pub struct Statement {
    pub vote_type: VoteType,
    pub height: Height,
    pub value: Value,
}

impl Statement {
    fn encode(&self) -> Vec<u8> {
        encode_vote(self.vote_type, self.height, Round::new(0), NilOrVal::Val(self.value))
    }
}

fn encode_fields(tag: u8, height: Height, round: Round, value: NilOrVal<Value>) -> Vec<u8> {
    let digest = value.map(|value| value.0.to_vec()).value_or_default();
    [&[tag][..], &height.0.to_be_bytes(), &round.as_i64().to_be_bytes(), &digest].concat()
}

fn encode_vote(vote_type: VoteType, height: Height, round: Round, value: NilOrVal<Value>) -> Vec<u8> {
    encode_fields(vote_type as u8, height, round, value)
}

fn encode_message(message: &ConsensusMsg<Context>) -> Vec<u8> {
    match message {
        ConsensusMsg::Vote(vote) => encode_vote(vote.vote_type, vote.height, vote.round, vote.value),
        ConsensusMsg::Proposal(proposal) => {
            let fields = encode_fields(u8::MAX, proposal.height, proposal.round, NilOrVal::Val(proposal.value));
            [fields, proposal.pol_round.as_i64().to_be_bytes().to_vec()].concat()
        }
    }
}

/// The keys of all nodes.
pub struct Keyring {
    scheme: Scheme,
    secret_keys: Vec<SecretKey>,
    public_keys: Vec<PublicKey>,
}

impl Keyring {
    /// Derives the keys of `node_count` nodes.
    pub fn new(scheme: Scheme, node_count: usize) -> Self {
        let derive_key = |index: u64| SecretKey::from_seed(blake3::hash(&index.to_be_bytes()).as_bytes());
        let secret_keys: Vec<_> = (0..node_count as u64).map(derive_key).collect();
        Self { scheme, public_keys: secret_keys.iter().map(SecretKey::public_key).collect(), secret_keys }
    }

    pub(super) fn get_node_count(&self) -> usize {
        self.public_keys.len()
    }

    pub(super) fn sign_message(&self, signer: NodeIndex, message: &ConsensusMsg<Context>) -> SignatureBytes {
        self.scheme.sign(&self.secret_keys[usize::from(signer)], &encode_message(message)).0
    }

    pub(super) fn verify_message(
        &self,
        signer: NodeIndex,
        message: &ConsensusMsg<Context>,
        signature: SignatureBytes,
    ) -> bool {
        self.scheme.verify(&self.public_keys[usize::from(signer)], &encode_message(message), &Signature(signature))
    }

    /// Adds the individual signatures of a certificate that the engine assembled.
    pub(super) fn aggregate_votes(&self, votes: impl Iterator<Item = (Address, SignatureBytes)>) -> Result<Aggregate> {
        let (signers, signatures): (Vec<_>, Vec<_>) = votes.map(|(signer, bytes)| (signer.0, Signature(bytes))).unzip();
        let signature = self.scheme.add(&signatures).context("a certificate holds a malformed signature")?;
        Ok(Aggregate { signers: NodeSet::from_iter(signers), signature })
    }

    pub(super) fn verify_certificate(&self, statement: &Statement, aggregate: &Aggregate) -> bool {
        aggregate.signers.len() >= get_quorum(self.get_node_count())
            && self.scheme.verify_aggregate(&self.public_keys, &statement.encode(), aggregate)
    }
}
