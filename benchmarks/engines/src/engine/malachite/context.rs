//! The application types that Malachite is generic over.

use std::array::TryFromSliceError;
use std::fmt;
use std::sync::Arc;

use derive_more::Display;
use malachite_types::{self as types, LinearTimeouts, NilOrVal, Round, SignedExtension, VoteType};
use slotledger_crypto::{Digest, NodeIndex, Signature};

/// Selects the same proposer for every height and round.
#[derive(Clone, Debug)]
pub struct Context {
    pub leader: NodeIndex,
}

#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, PartialOrd, Ord)]
pub struct Address(pub NodeIndex);

#[derive(Clone, Copy, Debug, Default, Display, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Height(pub u64);

/// A block digest. The block itself travels in the link layer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Value(pub Digest);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Validator(pub Address);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ValidatorSet(pub Arc<[Validator]>);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Proposal {
    pub height: Height,
    pub round: Round,
    pub value: Value,
    pub pol_round: Round,
    pub address: Address,
}

/// Never constructed: the adapter hands the engine whole values.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ProposalPart {}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Vote {
    pub vote_type: VoteType,
    pub height: Height,
    pub round: Round,
    pub value: NilOrVal<Value>,
    pub address: Address,
}

/// BLS12-381 with 48-byte signatures. A key is represented by its index in the keyring.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Bls;

impl types::Context for Context {
    type Address = Address;
    type Height = Height;
    type ProposalPart = ProposalPart;
    type Proposal = Proposal;
    type Validator = Validator;
    type ValidatorSet = ValidatorSet;
    type Timeouts = LinearTimeouts;
    type Value = Value;
    type Vote = Vote;
    type Extension = ();
    type SigningScheme = Bls;

    fn select_proposer<'a>(&self, validators: &'a ValidatorSet, _height: Height, _round: Round) -> &'a Validator {
        &validators.0[usize::from(self.leader)]
    }

    fn new_proposal(&self, height: Height, round: Round, value: Value, pol_round: Round, address: Address) -> Proposal {
        Proposal { height, round, value, pol_round, address }
    }

    fn new_prevote(&self, height: Height, round: Round, value: NilOrVal<Value>, address: Address) -> Vote {
        Vote { vote_type: VoteType::Prevote, height, round, value, address }
    }

    fn new_precommit(&self, height: Height, round: Round, value: NilOrVal<Value>, address: Address) -> Vote {
        Vote { vote_type: VoteType::Precommit, height, round, value, address }
    }
}

impl types::Address for Address {}

impl types::Height for Height {
    const ZERO: Self = Self(0);
    const INITIAL: Self = Self(1);

    fn increment_by(&self, count: u64) -> Self {
        Self(self.0 + count)
    }

    fn decrement_by(&self, count: u64) -> Option<Self> {
        self.0.checked_sub(count).map(Self)
    }

    fn as_u64(&self) -> u64 {
        self.0
    }
}

impl fmt::Display for Value {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        blake3::Hash::from(self.0).fmt(formatter)
    }
}

impl types::Value for Value {
    type Id = Self;

    fn id(&self) -> Self {
        *self
    }
}

impl types::Validator<Context> for Validator {
    fn address(&self) -> &Address {
        &self.0
    }

    fn public_key(&self) -> &NodeIndex {
        &self.0.0
    }

    fn voting_power(&self) -> u64 {
        1
    }
}

impl types::ValidatorSet<Context> for ValidatorSet {
    fn count(&self) -> usize {
        self.0.len()
    }

    fn total_voting_power(&self) -> u64 {
        self.0.len() as u64
    }

    fn get_by_address(&self, address: &Address) -> Option<&Validator> {
        self.0.get(usize::from(address.0))
    }

    fn get_by_index(&self, index: usize) -> Option<&Validator> {
        self.0.get(index)
    }
}

impl types::Proposal<Context> for Proposal {
    fn height(&self) -> Height {
        self.height
    }

    fn round(&self) -> Round {
        self.round
    }

    fn value(&self) -> &Value {
        &self.value
    }

    fn take_value(self) -> Value {
        self.value
    }

    fn pol_round(&self) -> Round {
        self.pol_round
    }

    fn validator_address(&self) -> &Address {
        &self.address
    }
}

impl types::ProposalPart<Context> for ProposalPart {
    fn is_first(&self) -> bool {
        match *self {}
    }

    fn is_last(&self) -> bool {
        match *self {}
    }
}

impl types::Vote<Context> for Vote {
    fn height(&self) -> Height {
        self.height
    }

    fn round(&self) -> Round {
        self.round
    }

    fn value(&self) -> &NilOrVal<Value> {
        &self.value
    }

    fn take_value(self) -> NilOrVal<Value> {
        self.value
    }

    fn vote_type(&self) -> VoteType {
        self.vote_type
    }

    fn validator_address(&self) -> &Address {
        &self.address
    }

    fn extension(&self) -> Option<&SignedExtension<Context>> {
        None
    }

    fn take_extension(&mut self) -> Option<SignedExtension<Context>> {
        None
    }

    fn extend(self, _extension: SignedExtension<Context>) -> Self {
        self
    }
}

impl types::SigningScheme for Bls {
    type DecodingError = TryFromSliceError;
    type Signature = [u8; Signature::BYTES];
    type PublicKey = NodeIndex;
    type PrivateKey = NodeIndex;

    fn decode_signature(bytes: &[u8]) -> Result<Self::Signature, TryFromSliceError> {
        bytes.try_into()
    }

    fn encode_signature(signature: &Self::Signature) -> Vec<u8> {
        signature.to_vec()
    }

    fn decode_public_key(bytes: &[u8]) -> Result<NodeIndex, TryFromSliceError> {
        bytes.try_into().map(NodeIndex::from_be_bytes)
    }

    fn encode_public_key(public_key: &NodeIndex) -> Vec<u8> {
        public_key.to_be_bytes().to_vec()
    }
}
