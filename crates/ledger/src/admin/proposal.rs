//! Signing an operation and splitting it into entries.

use serde::{Deserialize, Serialize};
use slotledger_crypto::{Aggregate, Digest, PublicKey, Signature};

use super::{
    AdminError, Officers, Operation,
    message::{AdminMessage, decode_body},
};
use crate::{Date, EntryRequest, binary::encode_value};

/// An `effective_height` from this value on, which no ledger reaches, is this value plus the days since 1970.
const EFFECTIVE_DATE_BASE: u64 = 1_000_000_000_000_000;
const SIGNATURE_DOMAIN: &[u8] = b"slotledger/1/admin";

/// An operation with the fields that prevent its replay.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Proposal {
    /// The number of operations that the ledger authorized before this one.
    pub nonce: u64,
    /// The first height that the operation governs. If that height is reached when it commits, it applies at once.
    /// [`Proposal::encode_effective_date`] gives a value that stands for a date instead.
    #[serde(default)]
    pub effective_height: u64,
    /// The change.
    pub operation: Operation,
}

/// A proposal with the sum of its officers' signatures.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedProposal {
    /// What was signed.
    pub proposal: Proposal,
    /// The signatures, with officer indexes as signers.
    pub aggregate: Aggregate,
}

impl Proposal {
    /// Returns the `effective_height` of an operation that applies once the ledger's date reaches `date`.
    pub fn encode_effective_date(date: Date) -> u64 {
        EFFECTIVE_DATE_BASE + u64::from(date.to_epoch_days())
    }

    /// Returns the date that `effective_height` stands for, or `None` if it is a height.
    pub fn get_effective_date(&self) -> Option<Date> {
        self.effective_height.checked_sub(EFFECTIVE_DATE_BASE)?.try_into().ok().map(Date::from_epoch_days)
    }

    /// Fails if setting the ledger's date to `date` would apply this scheduled proposal for good (rule D6).
    pub(crate) fn check_reversible_on(
        &self,
        date: Date,
        is_reversible: impl Fn(&Operation) -> bool,
    ) -> Result<(), AdminError> {
        match self.get_effective_date() {
            Some(effective_date) if effective_date <= date && !is_reversible(&self.operation) => {
                Err(AdminError::Invalid(format!(
                    "{date} would apply {} (nonce {}), which is scheduled for {effective_date} and cannot be taken \
                     back; if that date is right, propose set-date with --apply-scheduled",
                    self.operation.name(),
                    self.nonce
                )))
            }
            _ => Ok(()),
        }
    }

    /// Returns the bytes that officers sign, always with [`slotledger_crypto::Scheme::bls`]. They cover no
    /// [`super::Labels`], so officers must read the proposal without any.
    pub fn get_message(&self, chain_id: &Digest) -> Vec<u8> {
        Self::create_message(chain_id, &encode_value(self))
    }

    pub(crate) fn create_message(chain_id: &Digest, body: &[u8]) -> Vec<u8> {
        [SIGNATURE_DOMAIN, chain_id, body].concat()
    }

    /// Checks `signatures` against `officers` and sums them. A second signature of one officer is ignored.
    pub fn attach_signatures(
        self,
        chain_id: &Digest,
        officers: &Officers,
        signatures: &[(PublicKey, Signature)],
    ) -> Result<SignedProposal, AdminError> {
        let aggregate = officers.sum_signatures(&self.get_message(chain_id), signatures)?;
        Ok(SignedProposal { proposal: self, aggregate })
    }

    /// Decodes the postcard form `body`.
    pub(crate) fn from_body(body: &[u8]) -> Result<Self, AdminError> {
        decode_body(body)
    }
}

impl SignedProposal {
    /// Returns the `admin` requests to submit, in this order, at one depot. The last one's outcome is the operation's.
    pub fn to_requests(&self) -> Result<Vec<EntryRequest>, AdminError> {
        let message = AdminMessage::SignedProposal { aggregate: self.aggregate, body: &encode_value(&self.proposal) };
        message.to_operation_requests(std::slice::from_ref(&self.proposal.operation))
    }

    /// Decodes the concatenated data of all fragments. It does not verify the signatures.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, AdminError> {
        let AdminMessage::SignedProposal { aggregate, body } = AdminMessage::decode(bytes)? else {
            return Err(AdminError::Malformed);
        };
        Ok(Self { proposal: Proposal::from_body(body)?, aggregate })
    }
}
