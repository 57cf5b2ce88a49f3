//! What officers sign from rule version 4: operations, with the units and names that they read.

use serde::{Deserialize, Serialize};
use slotledger_crypto::{Aggregate, Digest};

use super::{
    AdminError, Labels, LabelsHash, Operation, Proposal,
    message::{AdminMessage, decode_body},
};
use crate::{Catalog, EntryRequest, binary::encode_value};

/// The first rule version with [`Bundle`].
pub const BUNDLE_RULE_VERSION: u32 = 4;
/// The most operations in one [`Bundle`].
pub const MAX_BUNDLE_OPERATIONS: usize = 16;
const SIGNATURE_DOMAIN: &[u8] = b"slotledger/4/bundle";

/// Operations that officers authorize with one signature each. If the first is rejected, so are all. Each further one
/// then applies or is dropped by itself, so that a depot cannot avert its suspension by making a later one fail.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bundle {
    /// The number of nonces that the ledger had used when the bundle was proposed.
    pub nonce: u64,
    /// As in [`Proposal`].
    pub effective_height: u64,
    /// The hash of the [`Labels`] of `operations`.
    pub labels_hash: LabelsHash,
    /// The changes, in the order in which they apply.
    pub operations: Vec<Operation>,
}

impl Bundle {
    /// Returns the bundle that officers read with the units and names of `catalog`.
    pub fn new(nonce: u64, effective_height: u64, operations: Vec<Operation>, catalog: &Catalog) -> Self {
        let labels_hash = Labels::collect(&operations, catalog).compute_hash();
        Self { nonce, effective_height, labels_hash, operations }
    }

    /// Returns the bundle of `proposals`, which must have consecutive nonces and one effective height.
    pub fn from_proposals(proposals: &[Proposal], labels: &Labels) -> Result<Self, AdminError> {
        let &Proposal { nonce, effective_height, .. } = proposals.first().ok_or(AdminError::Malformed)?;
        let operations = proposals.iter().map(|proposal| proposal.operation.clone()).collect();
        let bundle = Self { nonce, effective_height, labels_hash: labels.compute_hash(), operations };
        bundle.validate()?;
        match bundle.to_proposals(nonce) == proposals {
            true => Ok(bundle),
            false => Err(AdminError::Invalid("the operations need consecutive nonces and one effective_height".into())),
        }
    }

    /// Returns the operations with consecutive nonces from `first_nonce`.
    pub fn to_proposals(&self, first_nonce: u64) -> Vec<Proposal> {
        let create_proposal = |(index, operation): (u64, &Operation)| Proposal {
            nonce: first_nonce.saturating_add(index),
            effective_height: self.effective_height,
            operation: operation.clone(),
        };
        (0..).zip(&self.operations).map(create_proposal).collect()
    }

    /// Returns the labels of the operations in `catalog`, if they are the ones that officers sign.
    pub fn verify_labels(&self, catalog: &Catalog) -> Result<Labels, AdminError> {
        let labels = Labels::collect(&self.operations, catalog);
        (labels.compute_hash() == self.labels_hash).then_some(labels).ok_or(AdminError::OtherLabels)
    }

    /// Returns the bytes that officers sign in a file, always with [`slotledger_crypto::Scheme::bls`].
    pub fn get_message(&self, chain_id: &Digest) -> Vec<u8> {
        Self::create_message(chain_id, &encode_value(self))
    }

    /// Returns the `admin` requests to submit, in this order, at one depot. The last one's outcome is the bundle's.
    pub fn to_signed_requests(&self, aggregate: Aggregate) -> Result<Vec<EntryRequest>, AdminError> {
        AdminMessage::SignedBundle { aggregate, body: &encode_value(self) }.to_operation_requests(&self.operations)
    }

    pub(crate) fn create_message(chain_id: &Digest, body: &[u8]) -> Vec<u8> {
        [SIGNATURE_DOMAIN, chain_id, body].concat()
    }

    /// Decodes and validates the postcard form `body`.
    pub(crate) fn from_body(body: &[u8]) -> Result<Self, AdminError> {
        let bundle: Self = decode_body(body)?;
        bundle.validate().map(|()| bundle)
    }

    fn validate(&self) -> Result<(), AdminError> {
        if !(1..=MAX_BUNDLE_OPERATIONS).contains(&self.operations.len()) {
            return Err(AdminError::Invalid(format!("a proposal has 1 to {MAX_BUNDLE_OPERATIONS} operations")));
        }
        // The records of a move are identified by the sequence number of its entry.
        if self.operations.iter().filter(|operation| operation.is_stock_move()).count() > 1 {
            return Err(AdminError::Invalid("a proposal has at most one move_stock".to_owned()));
        }
        Ok(())
    }
}
