//! The proofs that reach a laggard without the link key, and the requests for them (rules K8 and K9).
//!
//! A node trusts only the keys of its own committee. Once those are out of use, it can verify no beacon, key grant or
//! plan, and so cannot get the blocks that would tell it the present keys.

use std::sync::Arc;

use rand::Rng;
use serde::{Deserialize, Serialize};
use slotledger_crypto::{Digest, NodeIndex, NodeSet, Scheme};
use slotledger_ledger::{Certificate, CertifiedBlock, CommitProof, CommitteeChain, CommitteeChange};
use slotledger_link::{GridTime, LocalTime, MAX_CLEARTEXT_BODY_BYTES};

use crate::chain::{Candidate, Chain};
use crate::dissemination::erasure::{Encoder, get_repair_index};
use crate::dissemination::objects::Dissemination;
use crate::timing::Slot;
use crate::wire::{Frame, ObjectKind, SYMBOL_HEADER_BYTES, decode, encode};

/// Owners serve each proof for this long, in which it decodes at 30% loss even if a third of them are silent.
const SLOTS_PER_PROOF: Slot = 60;
/// One request yields this many proofs. They last longer than a laggard waits for its next request.
const PROOFS_PER_REQUEST: Slot = 16;
/// Nodes without a quorum use lent time for this long in each [`BURST_INTERVAL_US`]. Their frames may collide so often
/// that they hear no quorum, so a liar must not be able to prolong that.
const BURST_US: i64 = 25_000_000;
const BURST_INTERVAL_US: i64 = 100_000_000;
/// The variant and the length of [`ProofFrame::Symbol`].
const FRAME_HEADER_BYTES: usize = 2;

/// The body of a cleartext frame.
#[derive(Debug, Serialize, Deserialize)]
pub enum ProofFrame {
    /// The sender knows the committee after this height.
    Request(NodeIndex, u64),
    /// An encoded [`Frame::Symbol`] of a [`Proof`].
    Symbol(Vec<u8>),
    /// The sender's ledger has a rotation at this height, which a member's beacon lacks.
    Rotation(u64),
    /// Like [`Self::Request`], from a node that will vote at the next height unless any later block is proven.
    VoterRequest(NodeIndex, u64),
}

/// What a laggard lacks next.
#[derive(Debug, Serialize, Deserialize)]
pub enum Proof {
    /// A change of the committee.
    Change(Box<CommitteeChange>),
    /// The certificate of the block at this height, which the laggard probably holds.
    Commit(u64, Certificate),
    /// The height, hash, state root and certificate of a block. Its honest signers have committed the block before it.
    Height(u64, Digest, Digest, Certificate),
}

impl Proof {
    /// Returns the frame with this proof's symbol for `slot`.
    pub fn build_frame(&self, slot: Slot) -> Option<ProofFrame> {
        let symbol_bytes = MAX_CLEARTEXT_BODY_BYTES - FRAME_HEADER_BYTES - SYMBOL_HEADER_BYTES;
        let encoder = Encoder::new(ObjectKind::Segment, &encode(self), symbol_bytes)?;
        let symbol = encoder.encode_symbol(get_repair_index(GridTime::of_slot(slot)));
        Some(ProofFrame::Symbol(Frame::Symbol(symbol).to_bytes()))
    }
}

#[derive(Clone, Copy)]
struct Request {
    sender: NodeIndex,
    /// Since when the requests of `sender` are served.
    turn_slot: Slot,
    slot: Slot,
    height: u64,
}

/// Chooses the proof that the owners transmit.
#[derive(Default)]
pub struct ProofServer {
    request: Option<Request>,
    /// The height and the slot of the last [`ProofFrame::VoterRequest`].
    voter_request: Option<(u64, Slot)>,
    /// When the node last began to use lent time.
    burst_start: Option<LocalTime>,
}

impl ProofServer {
    /// Serves `sender` from `slot` on, unless another node has not had one proof yet.
    pub fn record_request(&mut self, sender: NodeIndex, height: u64, slot: Slot) {
        let turn_slot = match self.request {
            Some(request) if request.sender == sender => request.turn_slot,
            Some(request) if slot.wrapping_sub(request.turn_slot) < SLOTS_PER_PROOF => return,
            _ => slot,
        };
        self.request = Some(Request { sender, turn_slot, slot, height });
    }

    /// Records a [`ProofFrame::VoterRequest`] for `height` in `slot`.
    pub fn record_voter_request(&mut self, height: u64, slot: Slot) {
        self.voter_request = Some((height, slot));
    }

    /// Returns whether the node may use lent time at `now`, and starts a burst if one is due.
    pub fn update_burst(&mut self, now: LocalTime) -> bool {
        self.burst_start.take_if(|start| now - *start > BURST_INTERVAL_US);
        now - *self.burst_start.get_or_insert(now) < BURST_US
    }

    /// Returns the frame for the owner window of `slot`, if a proof is due.
    pub fn build_frame(&self, chain: &Chain, slot: Slot) -> Option<ProofFrame> {
        self.find_change(chain, slot).or_else(|| self.find_later_block(chain, slot))?.build_frame(slot)
    }

    fn find_later_block(&self, chain: &Chain, slot: Slot) -> Option<Proof> {
        let (height, _) = self.voter_request.filter(|(_, start)| slot.wrapping_sub(*start) < SLOTS_PER_PROOF)?;
        let height = height.checked_add(2).filter(|&height| height <= chain.height())?;
        // A gap may hide that block, and no change of the committee follows it.
        let certified = chain.get_block(height).or_else(|| chain.get_block(chain.height()))?;
        let CertifiedBlock { block, block_hash, state_root, certificate } = certified;
        Some(Proof::Height(block.height, block_hash, state_root, certificate))
    }

    fn find_change(&self, chain: &Chain, slot: Slot) -> Option<Proof> {
        let request = self.request?;
        let proof_index =
            Some(slot.checked_sub(request.slot)? / SLOTS_PER_PROOF).filter(|&n| n < PROOFS_PER_REQUEST)?;
        let get_next = |change: &CommitteeChange| chain.store().get_committee_change(change.proof.header.height);
        let mut changes = std::iter::successors(chain.store().get_committee_change(request.height), get_next);
        Some(Proof::Change(changes.nth(proof_index as usize)?.into()))
    }
}

/// A [`Proof`] after its check.
pub enum VerifiedProof {
    Change(Box<CommitteeChain>),
    Commit(Arc<Candidate>, Certificate),
    Height(u64),
    Invalid,
}

/// The changes of the committee that a laggard has verified beyond its ledger.
#[derive(Default)]
pub struct ProofReceiver {
    /// Anybody can send these symbols, so they are kept apart from those under the link key.
    dissemination: Dissemination,
    committee_chain: Option<CommitteeChain>,
    is_verifying: bool,
    frame_time: Option<LocalTime>,
    claimed_height: u64,
    /// The greatest height of a verified [`Proof::Height`].
    certified_height: u64,
}

impl ProofReceiver {
    /// Returns the time of the last [`ProofFrame`] of any kind.
    pub fn frame_time(&self) -> Option<LocalTime> {
        self.frame_time
    }

    /// Returns the greatest height in a [`ProofFrame::Rotation`].
    pub fn claimed_height(&self) -> u64 {
        self.claimed_height
    }

    /// Returns the height of the last verified change, or 0.
    pub fn get_proven_height(&self) -> u64 {
        self.committee_chain.as_ref().map_or(0, CommitteeChain::height)
    }

    /// Returns the greatest height that any verified proof shows to be committed.
    pub fn get_committed_height(&self) -> u64 {
        self.get_proven_height().max(self.certified_height.saturating_sub(1))
    }

    /// Returns the proof of the last verified change.
    pub fn get_last_proof(&self) -> Option<&CommitProof> {
        Some(&self.committee_chain.as_ref()?.changes().last()?.proof)
    }

    pub fn record_frame(&mut self, now: LocalTime) {
        self.frame_time = Some(now);
    }

    pub fn record_rotation_claim(&mut self, height: u64) {
        self.claimed_height = self.claimed_height.max(height);
    }

    /// Returns the proof that the encoded symbol completes. One proof is verified at a time.
    pub fn handle_symbol(&mut self, bytes: &[u8], rng: &mut impl Rng) -> Option<Proof> {
        let Some(Frame::Symbol(symbol)) = Frame::from_bytes(bytes).ok().filter(|_| !self.is_verifying) else {
            return None;
        };
        let object = self.dissemination.handle_symbol(None, symbol, &NodeSet::new(), rng).object?;
        self.dissemination.discard_segments();
        decode(object.object()).ok()
    }

    /// Returns the job that verifies `proof` against `chain`, unless the proof concerns a block that `chain` lacks.
    pub fn start_verification(
        &mut self,
        proof: Proof,
        chain: &Chain,
        scheme: Scheme,
    ) -> Option<Box<dyn FnOnce() -> VerifiedProof + Send>> {
        let verify: Box<dyn FnOnce() -> Option<VerifiedProof> + Send> = match proof {
            Proof::Change(change) => {
                let known = self.committee_chain.as_ref().filter(|known| known.height() > chain.height());
                let mut committees = known.cloned().unwrap_or_else(|| CommitteeChain::new(chain.ledger()));
                Box::new(move || {
                    committees.append_change(&scheme, *change).is_ok().then(|| VerifiedProof::Change(committees.into()))
                })
            }
            Proof::Commit(height, certificate) => {
                let candidate =
                    chain.view().tip().filter(|tip| tip.candidate.block.height == height)?.candidate.clone();
                Box::new(move || {
                    let (block_hash, state_root) = (candidate.hash(), candidate.ledger.state_root());
                    let certified =
                        CertifiedBlock { block: candidate.block.clone(), block_hash, state_root, certificate };
                    let (committee, chain_id) = (candidate.parent.committee(), candidate.parent.chain_id());
                    let is_valid = certified.verify_certificate(&scheme, committee, &chain_id).is_ok();
                    is_valid.then_some(VerifiedProof::Commit(candidate, certificate))
                })
            }
            Proof::Height(height, block_hash, state_root, certificate) => {
                let ledger = chain.ledger().clone();
                Box::new(move || {
                    let (committee, chain_id) = (ledger.committee(), ledger.chain_id());
                    let result = certificate.verify(&scheme, committee, &chain_id, height, &block_hash, &state_root);
                    result.is_ok().then_some(VerifiedProof::Height(height))
                })
            }
        };
        self.is_verifying = true;
        Some(Box::new(|| verify().unwrap_or(VerifiedProof::Invalid)))
    }

    pub fn finish_verification(&mut self) {
        self.is_verifying = false;
    }

    pub fn record_certified_height(&mut self, height: u64) {
        self.certified_height = self.certified_height.max(height);
    }

    pub fn set_committee_chain(&mut self, chain: CommitteeChain) {
        self.committee_chain = Some(chain);
    }
}
