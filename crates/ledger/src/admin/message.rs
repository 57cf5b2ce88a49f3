//! The messages that the fragments of `admin` entries concatenate to.

use slotledger_crypto::Aggregate;

use super::AdminError;
use crate::{
    EntryKind, EntryRequest, Fragment, MAX_FRAGMENT_BYTES,
    certificate::{take_aggregate, write_aggregate},
};

/// The largest encoded message.
pub const MAX_OPERATION_BYTES: usize = 256 * MAX_FRAGMENT_BYTES;

const TAG_SIGNED_PROPOSAL: u8 = 1;
const TAG_SIGNED_BUNDLE: u8 = 2;

/// A message whose `body` is not decoded yet. Decoding many keys is slow, so the ledger verifies signatures first.
pub(crate) enum AdminMessage<'a> {
    /// A [`super::Proposal`] with its officers' signatures.
    SignedProposal { aggregate: Aggregate, body: &'a [u8] },
    /// A [`super::Bundle`] with its officers' signatures.
    SignedBundle { aggregate: Aggregate, body: &'a [u8] },
}

impl<'a> AdminMessage<'a> {
    pub fn decode(bytes: &'a [u8]) -> Result<Self, AdminError> {
        let (&tag, mut body) = bytes.split_first().ok_or(AdminError::Malformed)?;
        let read_aggregate = |body: &mut &'a [u8]| take_aggregate(body).map_err(|_| AdminError::Malformed);
        Ok(match tag {
            TAG_SIGNED_PROPOSAL => Self::SignedProposal { aggregate: read_aggregate(&mut body)?, body },
            TAG_SIGNED_BUNDLE => Self::SignedBundle { aggregate: read_aggregate(&mut body)?, body },
            _ => return Err(AdminError::Malformed),
        })
    }

    /// Returns the `admin` requests to submit, in this order, at one depot.
    pub fn to_requests(&self) -> Result<Vec<EntryRequest>, AdminError> {
        let bytes = self.encode();
        let last_index =
            u8::try_from((bytes.len() - 1) / MAX_FRAGMENT_BYTES).map_err(|_| AdminError::TooLarge(bytes.len()))?;
        let create_request = |(data, index): (&[u8], u8)| EntryRequest {
            fragment: Some(Fragment { index, last_index, data: data.to_vec() }),
            ..EntryRequest::new(EntryKind::Admin)
        };
        Ok(bytes.chunks(MAX_FRAGMENT_BYTES).zip(0..=last_index).map(create_request).collect())
    }

    fn encode(&self) -> Vec<u8> {
        let encode_signed = |tag, aggregate, body| {
            let mut bytes = vec![tag];
            write_aggregate(aggregate, &mut bytes);
            bytes.extend_from_slice(body);
            bytes
        };
        match self {
            Self::SignedProposal { aggregate, body } => encode_signed(TAG_SIGNED_PROPOSAL, aggregate, body),
            Self::SignedBundle { aggregate, body } => encode_signed(TAG_SIGNED_BUNDLE, aggregate, body),
        }
    }
}
