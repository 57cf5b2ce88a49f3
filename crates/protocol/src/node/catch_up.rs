//! Sends and receives committed blocks, checkpoints and locks in serve steps (rule S1).

use slotledger_crypto::{Aggregate, NodeIndex, NodeSet};
use slotledger_ledger::{Certificate, get_finalize_message};
use slotledger_voting::Round;

use super::Node;
use crate::erasure::Assembler;
use crate::position::Position;
use crate::proposal::Candidate;
use crate::wire::{
    Batches, Body, Justification, NotarizedBody, Proposal, Served, ServedBlock, Symbol, Transfer, decode, encode,
};

/// The size up to which a node offers several blocks to a leader that lags.
pub(super) const MAX_FETCH_BYTES: usize = 4_000;
/// The bytes that a list of blocks needs beside the blocks, and the longest list for which that holds.
const BLOCK_LIST_HEADER_BYTES: usize = 2;
const MAX_SERVED_BLOCKS: usize = 127;

/// The most blocks that a lagging node keeps from overhearing, and the most certificates that it keeps for each.
const MAX_OVERHEARD_BLOCKS: usize = 128;
const MAX_OVERHEARD_CERTIFICATES: usize = 4;

/// A block above the node's height, with aggregates that claim to finalize it. It is checked when its turn comes.
pub struct OverheardBlock {
    /// The encoded [`Batches`]. Decoded, the shortest entries take 20 times as much memory.
    batches: Vec<u8>,
    round: Round,
    aggregates: Vec<Aggregate>,
}

/// A served object on its way in or out.
pub struct ServeTransfer {
    first_height: u64,
    capacity_bytes: usize,
    assembler: Assembler,
}

impl Node {
    pub(super) fn follow_serve(
        &mut self,
        leader_height: u64,
        origin: NodeIndex,
        first_height: u64,
        transfer: &Transfer,
    ) {
        let is_continued = !transfer.has_sources
            && self.serve_transfer.as_ref().is_some_and(|served| {
                (served.assembler.origin(), served.first_height) == (origin, first_height)
                    && served.assembler.has_shape(transfer)
            });
        if !is_continued {
            let needs_object = self.get_next_height() < leader_height || self.get_next_height() == first_height;
            self.serve_transfer = (needs_object || !self.own_windows.is_empty()).then(|| ServeTransfer {
                first_height,
                capacity_bytes: transfer.get_capacity_bytes(),
                assembler: Assembler::new(origin, transfer, None),
            });
        }
    }

    /// Returns the assembler of the served object. An origin fills it as late as possible, since the certificate of the
    /// last block may arrive after the directive.
    pub(super) fn prepare_served_object(&mut self) -> Option<&Assembler> {
        let served = self.serve_transfer.as_ref()?;
        if served.assembler.origin() == self.index && served.assembler.object().is_none() {
            let (object, _) = self.build_served_object(served.first_height, served.capacity_bytes)?;
            self.serve_transfer.as_mut()?.assembler.set_object(object);
        }
        self.serve_transfer.as_ref().map(|served| &served.assembler)
    }

    /// Encodes the object of a serve step with `first_height`, of about `max_bytes` at most. Also returns the amount by
    /// which it advances a laggard's position.
    pub(super) fn build_served_object(&self, first_height: u64, max_bytes: usize) -> Option<(Vec<u8>, u64)> {
        let (served, count) = match get_served_position(first_height)? {
            Position::Blocks(height) if height == self.ledger.height() => {
                (Served::Notarized(Box::new(self.height_state.durable.notarized.clone()?)), 0)
            }
            Position::Blocks(_) => {
                let blocks = self.collect_blocks(first_height, MAX_SERVED_BLOCKS, max_bytes);
                let block_count = blocks.len() as u64;
                (block_count > 0).then_some((Served::Blocks(blocks), block_count))?
            }
            Position::Offer(height) => (self.build_offer(height, max_bytes)?, 1),
            Position::Page { tag, index } => self.build_pages(tag, index, max_bytes)?,
        };
        Some((encode(&served), count))
    }

    /// Returns the block at `first_height`, if the node has it, and later ones up to `max_count` and `max_bytes`.
    pub(super) fn collect_blocks(&self, first_height: u64, max_count: usize, max_bytes: usize) -> Vec<ServedBlock> {
        let (mut blocks, mut total_bytes) = (Vec::new(), BLOCK_LIST_HEADER_BYTES);
        for height in (first_height..=self.ledger.height()).take(max_count) {
            let last_block = self.last_commit.block.as_ref().filter(|certified| certified.block.height == height);
            let Some(block) = last_block.cloned().or_else(|| self.block_store.get_block(height)).map(ServedBlock::from)
            else {
                break;
            };
            total_bytes += encode(&block).len();
            if total_bytes > max_bytes && !blocks.is_empty() {
                break;
            }
            blocks.push(block);
        }
        blocks
    }

    pub(super) fn handle_served_symbol(&mut self, sender: NodeIndex, symbol: &Symbol, window_start_us: i64) {
        let Some(served) = self.serve_transfer.as_mut().filter(|served| served.assembler.object().is_none()) else {
            return;
        };
        // An origin that is not the leader could frame the relays, so wrong symbols here make nobody a suspect.
        served.assembler.add_symbol(sender, window_start_us, symbol, &self.peers.suspects());
        let first_height = served.first_height;
        let Some(Ok(object)) = served.assembler.object().map(decode) else { return };
        // The position is signed by the leader, so an origin cannot answer a request for blocks with a checkpoint.
        match (get_served_position(first_height), object) {
            (Some(Position::Blocks(_)), Served::Blocks(blocks)) => self.commit_served_blocks(first_height, blocks),
            (_, Served::Notarized(notarized)) if first_height == self.get_next_height() => {
                self.adopt_notarized(*notarized)
            }
            (Some(Position::Offer(height)), Served::CheckpointOffer(offer)) => self.handle_offer(height, *offer),
            (Some(Position::Page { tag, index }), Served::Pages(pages)) => drop(self.handle_pages(tag, index, &pages)),
            _ => {}
        }
    }

    /// Commits those of `blocks`, which start at `first_height`, that continue the node's chain.
    pub(super) fn commit_served_blocks(&mut self, first_height: u64, blocks: Vec<ServedBlock>) {
        let known_count = self.get_next_height().checked_sub(first_height).map_or(usize::MAX, |count| count as usize);
        blocks.into_iter().skip(known_count).try_for_each(|block| self.commit_served_block(block));
        self.commit_overheard_blocks();
    }

    /// Keeps the current proposal if it is ahead of this node and `aggregate` may be its certificate. Catching up then
    /// needs only the blocks from before the node returned.
    pub(super) fn overhear_certificate(&mut self, aggregate: Aggregate) -> Option<()> {
        let body_transfer =
            self.height_state.body_transfer.as_ref().filter(|body| body.height > self.get_next_height())?;
        let (height, proposal) = (body_transfer.height, &body_transfer.proposal);
        if self.overheard_blocks.get(&height).is_none_or(|block| block.round != proposal.round) {
            let body: Body = decode(body_transfer.assembler.object()?).ok()?;
            let batches = Batches::new(body.batches.to_block(height, &proposal.get_excluded_depots(&body)).batches);
            self.overheard_blocks.insert(
                height,
                OverheardBlock { batches: encode(&batches), round: proposal.round, aggregates: Vec::new() },
            );
        }
        let aggregates = &mut self.overheard_blocks.get_mut(&height)?.aggregates;
        if aggregates.len() < MAX_OVERHEARD_CERTIFICATES && !aggregates.contains(&aggregate) {
            aggregates.push(aggregate);
        }
        // Evicting the farthest block also removes those that a hostile leader invented.
        let farthest_height = self.overheard_blocks.keys().copied().max_by_key(|other| other.abs_diff(height))?;
        (self.overheard_blocks.len() > MAX_OVERHEARD_BLOCKS)
            .then(|| drop(self.overheard_blocks.remove(&farthest_height)))
    }

    pub(super) fn commit_overheard_blocks(&mut self) {
        self.overheard_blocks = self.overheard_blocks.split_off(&self.get_next_height());
        while let Some(OverheardBlock { batches, round, aggregates }) =
            self.overheard_blocks.remove(&self.get_next_height())
        {
            aggregates.into_iter().find_map(|aggregate| {
                self.commit_served_block(ServedBlock { batches: decode(&batches).ok()?, round, aggregate })
            });
        }
    }

    /// Commits `served` as the next block. Returns `None` if it is not, or its certificate is invalid.
    fn commit_served_block(&mut self, served: ServedBlock) -> Option<()> {
        let ServedBlock { batches, round, aggregate } = served;
        let block = batches.to_block(self.get_next_height(), &NodeSet::new());
        let execution = self.ledger.execute(&block).ok()?;
        let message = get_finalize_message(
            &self.ledger.chain_id(),
            block.height,
            round,
            &execution.block_hash,
            &execution.state_root,
        );
        let is_certified = aggregate.signers.len() >= self.ledger.committee().quorum()
            && self.get_verifier().verify_aggregate(&message, &aggregate);
        is_certified.then(|| self.commit_block(block, execution, Certificate { round, child_hash: None, aggregate }))
    }

    fn adopt_notarized(&mut self, notarized: NotarizedBody) {
        let justification = Justification::Notarized(notarized.notarization.clone());
        let proposal = Proposal { round: notarized.notarization.round, body_checksum: [0; 8], justification };
        if Candidate::evaluate(&self.ledger, &self.scheme, notarized.body.clone(), &proposal).is_ok() {
            self.height_state.keep_if_latest(notarized);
        }
    }
}

fn get_served_position(first_height: u64) -> Option<Position> {
    Position::from_integer(first_height.checked_sub(1)?)
}
