//! The bytes that nodes sign. Each statement has its own domain and covers the chain identifier.
//!
//! The finalize statement is part of the ledger's certificate format: see [`slotledger_ledger::get_finalize_message`].

use serde::Serialize;
use slotledger_crypto::{Digest, NodeIndex};
use slotledger_ledger::Batch;
use slotledger_voting::Round;

use crate::wire::{Claim, Directive, encode};

fn build_message(domain: &str, chain_id: &Digest, content: impl Serialize) -> Vec<u8> {
    [b"slotledger/1/", domain.as_bytes(), b"\0", chain_id, &encode(&content)].concat()
}

/// "This block is valid, and any unsigned batch of mine in it is mine." With `needs_owners`, the signer has seen no
/// proof that the other unsigned batches are authentic, so a notarization must include all their depots (rule B2).
pub fn get_notarize_message(
    chain_id: &Digest,
    height: u64,
    round: Round,
    block_hash: &Digest,
    needs_owners: bool,
) -> Vec<u8> {
    build_message("notarize", chain_id, (height, round, block_hash, needs_owners))
}

/// "My leader has failed, and I accept this candidate."
pub fn get_endorse_message(chain_id: &Digest, claim: &Claim) -> Vec<u8> {
    build_message("endorse", chain_id, claim)
}

/// "The leader of this term admits too few of my entries, and should be replaced after this height."
pub fn get_complaint_message(chain_id: &Digest, claim: &Claim, height: u64) -> Vec<u8> {
    build_message("complaint", chain_id, (claim, height))
}

/// "These are my entries, from sequence number `first_sequence` on."
pub fn get_batch_message(chain_id: &Digest, batch: &Batch, first_sequence: u64) -> Vec<u8> {
    let entries: Vec<_> = batch.entries.iter().map(|entry| entry.as_bytes()).collect();
    build_message("batch", chain_id, (batch.depot, first_sequence, entries))
}

/// "The plan that starts at `start_us` on the grid is this."
pub fn get_directive_message(chain_id: &Digest, directive: &Directive, start_us: i64) -> Vec<u8> {
    build_message("directive", chain_id, (start_us, directive))
}

/// "This frame starts with `slot` on my grid."
pub fn get_beacon_message(chain_id: &Digest, sender: NodeIndex, slot: u32, is_established: bool) -> Vec<u8> {
    build_message("beacon", chain_id, (sender, slot, is_established))
}

/// Returns the byte by which votes and tokens name the statement `message`. The two low bits are `phase`, so that the
/// statements which are in use at one time never share a tag.
pub fn get_statement_tag(message: &[u8], phase: Phase) -> u8 {
    blake3::hash(message).as_bytes()[0] & !3 | phase as u8
}

/// The kinds of statement that are aggregated.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// See [`get_endorse_message`].
    Endorse,
    /// See [`get_notarize_message`].
    Notarize,
    /// See [`slotledger_ledger::get_finalize_message`].
    Finalize,
}

impl Phase {
    /// Returns the phase in a tag from [`get_statement_tag`].
    pub fn of_tag(statement_tag: u8) -> Self {
        match statement_tag & 3 {
            0 => Self::Endorse,
            1 => Self::Notarize,
            _ => Self::Finalize,
        }
    }
}
