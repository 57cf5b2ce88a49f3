//! Reads the voting state of release 0.1, so that its votes and its lock stay in force.

use bitstream_io::{BigEndian, BitRead, BitReader};
use serde::Deserialize;
use slotledger_crypto::{Digest, NodeSet};
use slotledger_ledger::{Batch, Block, EncodedEntry};
use slotledger_voting::{Round, Voter};

use super::state::{DecodeResult, VotingState};
use crate::wire::fields::node_set;
use crate::wire::{Attestation, Lease, Origin, Votes, decode};

#[derive(Deserialize)]
struct NotarizedBody<'a> {
    #[serde(with = "node_set")]
    depots: NodeSet,
    /// A byte with the number of low bits, and then each batch's entry count less one as a Rice code.
    entry_counts: &'a [u8],
    entries: &'a [u8],
    signatures: Option<Votes>,
    round: Round,
    needs_owners: bool,
    #[serde(with = "node_set")]
    excluded_depots: NodeSet,
    votes: Votes,
}

impl NotarizedBody<'_> {
    fn decode_block(&self, height: u64) -> DecodeResult<Block> {
        let (&low_bits, codes) =
            self.entry_counts.split_first().filter(|(low_bits, _)| **low_bits <= 8).ok_or("invalid entry counts")?;
        let (mut reader, mut bytes, mut batches) = (BitReader::endian(codes, BigEndian), self.entries, Vec::new());
        for depot in self.depots.iter() {
            let mut entries = Vec::new();
            for _ in 0..=(reader.read_unary::<0>()? << low_bits | reader.read_var::<u32>(low_bits.into())?) {
                let entry;
                (entry, bytes) = EncodedEntry::split_first(bytes)?;
                entries.push(entry);
            }
            batches.extend((!self.excluded_depots.contains(depot)).then_some(Batch { depot, entries }));
        }
        Ok(Block { height, batches })
    }

    fn to_attestation(&self) -> Attestation {
        let Self { round, needs_owners, signatures, .. } = *self;
        let authentic_depots = self.excluded_depots.union(&signatures.map(|votes| votes.0.signers).unwrap_or_default());
        Attestation {
            origin: Origin::Legacy { round, needs_owners, signatures },
            required: if needs_owners { self.depots.difference(&authentic_depots) } else { NodeSet::new() },
            lease: Lease::default(),
            votes: self.votes.0,
            confirmations: None,
        }
    }
}

/// Decodes the bytes after the version.
pub fn decode_state(bytes: &[u8]) -> DecodeResult<VotingState> {
    let ((height, voter, body), rest): ((u64, Voter<Digest>, Option<NotarizedBody>), _) =
        postcard::take_from_bytes(bytes)?;
    Ok(VotingState {
        height,
        record: voter.into(),
        boot_ids: if rest.is_empty() { Vec::new() } else { decode(rest)? },
        slot: 0,
        binding: None,
        is_legacy: true,
        attestation: body.as_ref().map(NotarizedBody::to_attestation),
        block: body.map(|body| body.decode_block(height)).transpose()?,
    })
}
