//! The bytes that nodes sign. Each statement has its own domain and covers the chain identifier.
//!
//! The finalize statement is part of the ledger's certificate format: see [`slotledger_ledger::get_finalize_message`].

use serde::Serialize;
use slotledger_crypto::{Digest, NodeSet};
use slotledger_ledger::{Batch, Block, Date, EncodedEntry, Ledger};
use slotledger_link::GridTime;
use slotledger_voting::Round;

use crate::wire::{ChallengeId, Draw, HashPrefix, Lease, NeighborList, Plan, encode};

fn build_message(domain: &str, chain_id: &Digest, content: impl Serialize) -> Vec<u8> {
    [b"slotledger/", domain.as_bytes(), b"\0", chain_id, &encode(&content)].concat()
}

/// Omits a pace of 0, which only the leases in a voting state of version 2 have, since their votes covered no pace.
/// No lease with a pace has the same bytes: its tail after `end` differs in length or has an invalid option tag.
fn encode_lease(lease: &Lease) -> Vec<u8> {
    match *lease {
        Lease { term, leader, start, end, pace: 0, standby } => encode(&(term, leader, start, end, standby)),
        _ => encode(lease),
    }
}

/// Returns the hash by which a vote says: "The block with `block_hash` is valid. Its batches are authentic, except
/// those of `required`, and mine is too. I grant `lease`." A finalize vote signs it as the certificate's `child_hash`.
pub fn compute_commitment(block_hash: Option<Digest>, required: &NodeSet, lease: &Lease) -> Digest {
    blake3::derive_key("slotledger 2 commitment", &[encode(&(block_hash, required)), encode_lease(lease)].concat())
}

/// "I notarize the block of `commitment` in `round`."
pub fn get_notarize_message(chain_id: &Digest, height: u64, round: Round, commitment: &Digest) -> Vec<u8> {
    build_message("2/notarize", chain_id, (height, round, commitment))
}

/// The notarize statement of release 0.1, which a lock from that release rests on.
pub fn get_legacy_notarize_message(
    chain_id: &Digest,
    height: u64,
    round: Round,
    block_hash: &Digest,
    needs_owners: bool,
) -> Vec<u8> {
    build_message("1/notarize", chain_id, (height, round, block_hash, needs_owners))
}

/// "I know of no block after the one with `block_hash`, and I grant `lease`."
pub fn get_renew_message(chain_id: &Digest, block_hash: &Digest, lease: &Lease) -> Vec<u8> {
    [build_message("2/renew", chain_id, block_hash), encode_lease(lease)].concat()
}

/// The blocks for which a batch's signature is valid (rule B1).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BatchScope {
    /// The children of the block with this hash.
    Parent(Digest),
    /// The blocks with this date. If the batch has no dated entry, all blocks.
    Date(Date),
    /// All blocks, as in a lock that release 0.1 stored.
    Legacy,
}

impl BatchScope {
    /// Returns the scope of a batch after `parent`, which covers the parent's hash if `is_bound`.
    pub fn new(parent: &Ledger, is_bound: bool) -> Self {
        if is_bound { Self::Parent(parent.block_hash()) } else { Self::Date(parent.get_next_block_date()) }
    }

    /// Returns whether the signature on `batch` is valid in a child of `parent`.
    pub fn includes_child(self, parent: &Ledger, batch: &Batch) -> bool {
        match self {
            Self::Parent(parent_hash) => parent_hash == parent.block_hash(),
            Self::Date(date) => !has_dated_entry(batch) || date == parent.get_next_block_date(),
            Self::Legacy => true,
        }
    }
}

fn has_dated_entry(batch: &Batch) -> bool {
    batch.entries.iter().any(EncodedEntry::is_dated)
}

/// "These are my entries, from `first_sequence` on, for a block in `scope`."
pub fn get_batch_message(chain_id: &Digest, batch: &Batch, first_sequence: u64, scope: BatchScope) -> Vec<u8> {
    let entries: Vec<_> = batch.entries.iter().map(|entry| entry.as_bytes()).collect();
    let content = (batch.depot, first_sequence, entries);
    match scope {
        BatchScope::Parent(parent_hash) => build_message("2/batch", chain_id, (content, parent_hash)),
        BatchScope::Date(date) if has_dated_entry(batch) => {
            build_message("4/batch", chain_id, (content, date.to_epoch_days()))
        }
        BatchScope::Date(_) | BatchScope::Legacy => build_message("1/batch", chain_id, content),
    }
}

/// Returns a hash of the height and the batches of `block`. Unlike the block hash, it depends on no execution.
pub fn compute_content_hash(block: &Block) -> Digest {
    let mut bytes = Vec::new();
    block.write_to(&mut bytes);
    blake3::derive_key("slotledger 2 block content", &bytes)
}

/// "I have committed the block with `content_hash`, and its block hash starts with `hash_prefix`."
pub fn get_result_message(chain_id: &Digest, content_hash: &Digest, hash_prefix: HashPrefix) -> Vec<u8> {
    build_message("2/result", chain_id, (content_hash, hash_prefix))
}

/// "The ledger has stalled, and I have committed no block after `height`." It postdates the challenge's nonces.
pub fn get_last_block_message(chain_id: &Digest, height: u64, challenge_id: &ChallengeId) -> Vec<u8> {
    build_message("4/last block", chain_id, (height, challenge_id))
}

/// "I am shadowed, and receive these nodes."
pub fn get_neighbor_list_message(chain_id: &Digest, list: &NeighborList) -> Vec<u8> {
    build_message("4/neighbors", chain_id, list)
}

/// "The plan that starts at `start` is this."
pub fn get_plan_message(chain_id: &Digest, plan: &Plan, start: GridTime) -> Vec<u8> {
    build_message("2/plan", chain_id, (start.0, plan))
}

/// The message whose signature is a node's ticket in `draw`.
pub fn get_ticket_message(chain_id: &Digest, draw: Draw) -> Vec<u8> {
    build_message("2/ticket", chain_id, draw)
}
