//! Commit certificates.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use slotledger_crypto::{Aggregate, Digest, NodeIndex, Scheme};

use crate::{
    Block, Committee, DecodeError, Entry,
    binary::{append_value, take_aggregate, take_value, write_aggregate},
};

const FINALIZE_DOMAIN: &[u8] = b"slotledger/1/finalize";
const CHAINED_FINALIZE_DOMAIN: &[u8] = b"slotledger/2/finalize";
const FORMAT_VERSION: u8 = 1;
/// Precedes `child_hash` in the compact form. No aggregate starts with it, because no signer bitmap is that long.
const CHILD_HASH_TAG: u8 = 0xff;
/// Replaces the round in postcard, where `round` and `child_hash` then follow it. No vote reaches this round.
const ESCAPE_ROUND: u64 = u64::MAX;

/// The finalize votes of a quorum for one block. Without `child_hash`, each of its encodings is that of version 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Certificate {
    /// The consensus round of the votes. In round 0, the parent's certificate notarized the block.
    pub round: u64,
    /// The signers' commitment to what follows the block. It is opaque outside the consensus protocol.
    #[serde(default, skip_serializing_if = "Option::is_none", with = "crate::compact::optional")]
    pub child_hash: Option<Digest>,
    /// The signatures over [`Certificate::get_message`].
    pub aggregate: Aggregate,
}

/// A committed block with its proof.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CertifiedBlock {
    /// The entries.
    pub block: Block,
    /// The hash of the block's header.
    #[serde(with = "crate::compact")]
    pub block_hash: Digest,
    /// The root of the state after the block.
    #[serde(with = "crate::compact")]
    pub state_root: Digest,
    /// The proof that `block_hash` and `state_root` are committed.
    pub certificate: Certificate,
}

/// A certificate does not prove a commit.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CertificateError {
    /// A signer is not in the committee.
    #[error("signer {0} is not a committee member")]
    NotMember(NodeIndex),
    /// There are too few signers.
    #[error("the certificate has {signer_count} signers; the quorum is {quorum}")]
    NoQuorum {
        /// The number of signers.
        signer_count: usize,
        /// The number required.
        quorum: usize,
    },
    /// The signature does not match the message and the signers' keys.
    #[error("the certificate's aggregate signature is invalid")]
    InvalidSignature,
}

/// Returns the bytes that a finalize vote without a `child_hash` signs.
pub fn get_finalize_message(
    chain_id: &Digest,
    height: u64,
    round: u64,
    block_hash: &Digest,
    state_root: &Digest,
) -> Vec<u8> {
    [FINALIZE_DOMAIN, chain_id, &height.to_be_bytes(), &round.to_be_bytes(), block_hash, state_root].concat()
}

/// Returns the bytes that a finalize vote with `child_hash` signs.
pub fn get_chained_finalize_message(
    chain_id: &Digest,
    height: u64,
    round: u64,
    block_hash: &Digest,
    state_root: &Digest,
    child_hash: &Digest,
) -> Vec<u8> {
    let (height, round) = (height.to_be_bytes(), round.to_be_bytes());
    [CHAINED_FINALIZE_DOMAIN, chain_id, &height, &round, block_hash, state_root, child_hash].concat()
}

impl Certificate {
    /// Returns the bytes that the aggregate must sign to prove `block_hash` and `state_root` at `height`.
    pub fn get_message(&self, chain_id: &Digest, height: u64, block_hash: &Digest, state_root: &Digest) -> Vec<u8> {
        match &self.child_hash {
            Some(hash) => get_chained_finalize_message(chain_id, height, self.round, block_hash, state_root, hash),
            None => get_finalize_message(chain_id, height, self.round, block_hash, state_root),
        }
    }

    /// Checks that a quorum of `committee`, the signers of `height`, signed `block_hash` and `state_root`.
    pub fn verify(
        &self,
        scheme: &Scheme,
        committee: &Committee,
        chain_id: &Digest,
        height: u64,
        block_hash: &Digest,
        state_root: &Digest,
    ) -> Result<(), CertificateError> {
        let signers = self.aggregate.signers;
        if let Some(signer) = signers.difference(&committee.members()).iter().next() {
            return Err(CertificateError::NotMember(signer));
        }
        if signers.len() < committee.quorum() {
            return Err(CertificateError::NoQuorum { signer_count: signers.len(), quorum: committee.quorum() });
        }
        let message = self.get_message(chain_id, height, block_hash, state_root);
        let is_valid = scheme.verify_aggregate(committee.public_keys(), &message, &self.aggregate);
        is_valid.then_some(()).ok_or(CertificateError::InvalidSignature)
    }

    /// Appends the compact, self-delimiting form of the certificate to `output`.
    pub fn write_to(&self, output: &mut Vec<u8>) {
        append_value(&self.round, output);
        if let Some(child_hash) = self.child_hash {
            output.push(CHILD_HASH_TAG);
            output.extend(child_hash);
        }
        write_aggregate(&self.aggregate, output);
    }

    /// Splits the output of [`Certificate::write_to`] at the start of `bytes` from the bytes after it.
    pub fn split_first(mut bytes: &[u8]) -> Result<(Self, &[u8]), DecodeError> {
        let round = take_value(&mut bytes, "round")?;
        let mut child_hash = None;
        if let [CHILD_HASH_TAG, remainder @ ..] = bytes {
            bytes = remainder;
            child_hash = Some(take_value(&mut bytes, "child_hash")?);
        }
        Ok((Self { round, child_hash, aggregate: take_aggregate(&mut bytes)? }, bytes))
    }
}

impl Serialize for Certificate {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            Self::serialize(self, serializer)
        } else if self.child_hash.is_none() && self.round != ESCAPE_ROUND {
            (self.round, self.aggregate).serialize(serializer)
        } else {
            (ESCAPE_ROUND, (self.round, self.child_hash), self.aggregate).serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for Certificate {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            Self::deserialize(deserializer)
        } else {
            deserializer.deserialize_tuple(3, BinaryCertificateVisitor)
        }
    }
}

struct BinaryCertificateVisitor;

impl<'de> de::Visitor<'de> for BinaryCertificateVisitor {
    type Value = Certificate;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a certificate")
    }

    fn visit_seq<A: de::SeqAccess<'de>>(self, mut fields: A) -> Result<Certificate, A::Error> {
        let (round, child_hash) = match fields.next_element()?.ok_or_else(|| de::Error::missing_field("round"))? {
            ESCAPE_ROUND => fields.next_element()?.ok_or_else(|| de::Error::missing_field("child_hash"))?,
            round => (round, None),
        };
        let aggregate = fields.next_element()?.ok_or_else(|| de::Error::missing_field("aggregate"))?;
        Ok(Certificate { round, child_hash, aggregate })
    }
}

fn take_format_version(bytes: &mut &[u8]) -> Result<(), DecodeError> {
    match take_value(bytes, "version")? {
        FORMAT_VERSION => Ok(()),
        version => Err(DecodeError::UnsupportedVersion(version)),
    }
}

impl CertifiedBlock {
    /// Calls `visit` with the depot, the fields and the bytes of each entry in the output of [`Self::to_bytes`]. It is
    /// several times faster than [`Self::from_bytes`], because it does not check that the entries are canonical.
    pub fn visit_entries(mut bytes: &[u8], mut visit: impl FnMut(NodeIndex, Entry, &[u8])) -> Result<(), DecodeError> {
        take_format_version(&mut bytes)?;
        let (_, batch_count): (u64, usize) = take_value(&mut bytes, "block height and batch count")?;
        for _ in 0..batch_count {
            let (depot, entry_count): (_, usize) = take_value(&mut bytes, "batch depot and entry count")?;
            for _ in 0..entry_count {
                let (entry, remainder) = Entry::split_first_unchecked(bytes)?;
                visit(depot, entry, &bytes[..bytes.len() - remainder.len()]);
                bytes = remainder;
            }
        }
        Ok(())
    }

    /// Checks the certificate against `committee`, the signers of the block's height. Executing the block, or
    /// rebuilding its header, then shows whether the entries match `block_hash`.
    pub fn verify_certificate(
        &self,
        scheme: &Scheme,
        committee: &Committee,
        chain_id: &Digest,
    ) -> Result<(), CertificateError> {
        self.certificate.verify(scheme, committee, chain_id, self.block.height, &self.block_hash, &self.state_root)
    }

    /// Returns the versioned form for disks and archives.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut output = vec![FORMAT_VERSION];
        self.block.write_to(&mut output);
        append_value(&(self.block_hash, self.state_root), &mut output);
        self.certificate.write_to(&mut output);
        output
    }

    /// Decodes the output of [`CertifiedBlock::to_bytes`]. It does not verify the certificate.
    pub fn from_bytes(mut bytes: &[u8]) -> Result<Self, DecodeError> {
        take_format_version(&mut bytes)?;
        let (block, mut bytes) = Block::split_first(bytes)?;
        let (block_hash, state_root) = take_value(&mut bytes, "block_hash and state_root")?;
        match Certificate::split_first(bytes)? {
            (certificate, []) => Ok(Self { block, block_hash, state_root, certificate }),
            (_, remainder) => Err(DecodeError::TrailingBytes(remainder.len())),
        }
    }
}
