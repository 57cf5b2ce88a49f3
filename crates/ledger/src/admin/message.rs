//! The messages that the fragments of `admin` entries concatenate to.

use serde::{Deserialize, Serialize};
use slotledger_crypto::{Aggregate, NodeIndex, NodeSet, Signature};

use super::AdminError;
use crate::{
    EntryKind, EntryRequest, Fragment, MAX_FRAGMENT_BYTES, Operation,
    binary::{encode_value, take_aggregate, write_aggregate},
};

/// A fragment of this size fits in its depot's own slot, so coordinators that leave it out are proven to censor.
const OWNER_WINDOW_FRAGMENT_BYTES: usize = 14;

const KIND_SIGNED_PROPOSAL: u8 = 1;
const KIND_SIGNED_BUNDLE: u8 = 2;
const KIND_PUBLICATION: u8 = 3;
const KIND_APPROVAL: u8 = 4;
const KIND_WITHDRAWAL: u8 = 5;
const KIND_READINESS: u8 = 6;
/// From rule version 5, it precedes a message of another kind that has overtaken its depot's pending entries.
pub(crate) const KIND_OVERTAKING: u8 = 7;

/// A message whose `body` is not decoded yet. Decoding many keys is slow, so the ledger verifies signatures first.
pub(crate) enum AdminMessage<'a> {
    /// A [`super::Proposal`] with its officers' signatures.
    SignedProposal {
        aggregate: Aggregate,
        body: &'a [u8],
    },
    /// A [`super::Bundle`] with its officers' signatures.
    SignedBundle {
        aggregate: Aggregate,
        body: &'a [u8],
    },
    /// A [`super::Bundle`] that waits for approvals. `tag` exposes a mixture of two clients' fragments.
    Publication {
        tag: u64,
        body: &'a [u8],
    },
    Approval(Approval),
    /// The end of one of the submitting depot's publications.
    Withdrawal {
        tag: u64,
    },
    /// The members and joining depots that the submitting depot finds ready. Its node generates it.
    Readiness(NodeSet),
}

/// One officer's signature on a [`super::Publication`].
#[derive(Serialize, Deserialize)]
pub(crate) struct Approval {
    pub publisher: NodeIndex,
    #[serde(with = "postcard::fixint::be")]
    pub tag: u64,
    pub officer: NodeIndex,
    #[serde(with = "crate::compact")]
    pub signature: Signature,
}

impl Fragment {
    /// Returns whether the fragment is a node's report of the depots that are ready.
    pub(crate) fn is_readiness_report(&self) -> bool {
        self.last_index == 0 && self.data.first() == Some(&KIND_READINESS)
    }

    /// Returns whether the fragment is a whole message that overtakes its depot's pending entries.
    pub fn is_overtaking(&self) -> bool {
        self.last_index == 0 && self.data.first() == Some(&KIND_OVERTAKING)
    }
}

impl<'a> AdminMessage<'a> {
    pub fn decode(bytes: &'a [u8]) -> Result<Self, AdminError> {
        let bytes = bytes.strip_prefix(&[KIND_OVERTAKING]).unwrap_or(bytes);
        let (&kind, mut body) = bytes.split_first().ok_or(AdminError::Malformed)?;
        let read_aggregate = |body: &mut &'a [u8]| take_aggregate(body).map_err(|_| AdminError::Malformed);
        Ok(match kind {
            KIND_SIGNED_PROPOSAL => Self::SignedProposal { aggregate: read_aggregate(&mut body)?, body },
            KIND_SIGNED_BUNDLE => Self::SignedBundle { aggregate: read_aggregate(&mut body)?, body },
            KIND_PUBLICATION => {
                let (tag, body) = body.split_first_chunk().ok_or(AdminError::Malformed)?;
                Self::Publication { tag: u64::from_be_bytes(*tag), body }
            }
            KIND_APPROVAL => Self::Approval(decode_body(body)?),
            KIND_WITHDRAWAL => {
                Self::Withdrawal { tag: u64::from_be_bytes(body.try_into().map_err(|_| AdminError::Malformed)?) }
            }
            KIND_READINESS => Self::Readiness(NodeSet::from_bitmap(body).ok_or(AdminError::Malformed)?),
            _ => return Err(AdminError::Malformed),
        })
    }

    /// Returns the `admin` requests to submit, in this order, at one depot.
    pub fn to_requests(&self) -> Result<Vec<EntryRequest>, AdminError> {
        self.split_into_requests(MAX_FRAGMENT_BYTES)
    }

    /// Like [`Self::to_requests`], for a message that authorizes `operations`.
    pub fn to_operation_requests(&self, operations: &[Operation]) -> Result<Vec<EntryRequest>, AdminError> {
        match operations {
            [Operation::SetCoordinators { .. }] => self.split_into_requests(OWNER_WINDOW_FRAGMENT_BYTES),
            _ => self.to_requests(),
        }
    }

    fn split_into_requests(&self, fragment_bytes: usize) -> Result<Vec<EntryRequest>, AdminError> {
        let bytes = self.encode();
        let last_index =
            u8::try_from((bytes.len() - 1) / fragment_bytes).map_err(|_| AdminError::TooLarge(bytes.len()))?;
        let create_request = |(data, index): (&[u8], u8)| EntryRequest {
            fragment: Some(Fragment { index, last_index, data: data.to_vec() }),
            ..EntryRequest::new(EntryKind::Admin)
        };
        Ok(bytes.chunks(fragment_bytes).zip(0..=last_index).map(create_request).collect())
    }

    pub fn encode(&self) -> Vec<u8> {
        let encode_signed = |kind, aggregate, body| {
            let mut bytes = vec![kind];
            write_aggregate(aggregate, &mut bytes);
            bytes.extend_from_slice(body);
            bytes
        };
        match self {
            Self::SignedProposal { aggregate, body } => encode_signed(KIND_SIGNED_PROPOSAL, aggregate, body),
            Self::SignedBundle { aggregate, body } => encode_signed(KIND_SIGNED_BUNDLE, aggregate, body),
            Self::Publication { tag, body } => [&[KIND_PUBLICATION], &tag.to_be_bytes()[..], body].concat(),
            Self::Readiness(depots) => {
                let bit_count = depots.iter().last().map_or(0, |depot| usize::from(depot) + 1);
                [vec![KIND_READINESS], depots.to_bitmap(bit_count)].concat()
            }
            Self::Approval(approval) => [vec![KIND_APPROVAL], encode_value(approval)].concat(),
            Self::Withdrawal { tag } => [&[KIND_WITHDRAWAL], &tag.to_be_bytes()[..]].concat(),
        }
    }
}

/// Decodes the postcard form `body`, which must have no further bytes.
pub(super) fn decode_body<T: serde::de::DeserializeOwned>(body: &[u8]) -> Result<T, AdminError> {
    match postcard::take_from_bytes(body) {
        Ok((value, [])) => Ok(value),
        _ => Err(AdminError::Malformed),
    }
}
