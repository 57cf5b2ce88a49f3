//! Signs and seals this depot's batches ahead of the windows that need them (rules B1, B3, C1 and E1).

use std::collections::VecDeque;
use std::sync::Arc;

use slotledger_crypto::{Digest, NodeIndex};
use slotledger_ledger::{Batch, Committee, Ledger};
use slotledger_row_codec::RowModel;

use super::pair_keys::PairKeys;
use super::queue::Mempool;
use crate::batch::{CONTENTION_ROW_BYTES, Envelope, OfferedBatch};
use crate::chain::{Candidate, Chain};
use crate::schedule::Schedule;
use crate::signer::Signer;
use crate::statement::{BatchScope, get_batch_message};
use crate::wire::{HashPrefix, Plan, SizeClass, UNSCHEDULED_BATCH_HEADER_BYTES, UnscheduledBatch};

/// The first sequence number of an unscheduled batch, and the scope of its signature.
type UnscheduledKey = (u64, BatchScope);

/// Identifies a grant and how this depot answers it. A repeated grant gets the same bytes, so that chunks add up.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct BatchKey {
    leader: NodeIndex,
    parent: HashPrefix,
    size: SizeClass,
    is_signed: bool,
    scope: BatchScope,
    is_empty: bool,
}

/// The result of a job of the [`Sealer`].
pub enum Sealed {
    Batch(BatchKey, Vec<u8>),
    /// A confirmation, with the leader that asked and the parent of its batch.
    Confirmation((NodeIndex, HashPrefix), Vec<u8>),
    Unscheduled(UnscheduledKey, UnscheduledBatch),
}

/// Read access to what a batch is made from.
pub struct SealContext<'a> {
    pub signer: &'a Arc<Signer>,
    pub chain: &'a Chain,
    /// The committee whose plans the node accepts.
    pub committee: &'a Committee,
    pub mempool: &'a Mempool,
    pub pair_keys: &'a PairKeys,
}

impl SealContext<'_> {
    /// Returns the job that seals `rows` for `leader`, with a signature on `offer` if `is_signed`.
    fn create_seal_job(
        &self,
        leader: NodeIndex,
        offer: OfferedBatch,
        is_signed: bool,
        scope: BatchScope,
        rows: Vec<u8>,
    ) -> impl FnOnce() -> Vec<u8> + use<> {
        let (chain_id, leader_key) =
            (self.chain.ledger().chain_id(), self.committee.public_keys()[usize::from(leader)]);
        let (signer, pair_key) = (self.signer.clone(), self.pair_keys.find_key(leader).copied());
        move || {
            let signature = is_signed
                .then(|| signer.sign(&get_batch_message(&chain_id, &offer.batch, offer.first_sequence, scope)));
            let pair_key = pair_key.unwrap_or_else(|| signer.derive_pair_key(&leader_key));
            Envelope { signature, follows_parent: matches!(scope, BatchScope::Parent(_)), rows }
                .seal(&pair_key, offer.first_sequence)
        }
    }

    /// Returns what the signature of an unscheduled batch after `parent` covers.
    fn get_unscheduled_key(&self, parent: &Ledger) -> UnscheduledKey {
        let is_committed = parent.height() == self.chain.height();
        (parent.get_next_sequence(self.signer.index), BatchScope::new(parent, !is_committed))
    }

    /// Returns the job that signs an unscheduled batch after `parent`, for a frame body of `body_bytes`.
    pub fn prepare_unscheduled_batch(
        &self,
        parent: &Ledger,
        body_bytes: usize,
    ) -> Option<impl FnOnce() -> Sealed + use<>> {
        let (key, max_bytes) = (self.get_unscheduled_key(parent), body_bytes - UNSCHEDULED_BATCH_HEADER_BYTES);
        let (offer, rows) = match key.1 {
            BatchScope::Parent(_) => {
                self.mempool.create_offer(parent, self.chain.view().get_model(parent.height() + 1)?, max_bytes)
            }
            _ => self.mempool.create_offer(parent, &RowModel::new(), max_bytes),
        }?;
        let (signer, chain_id) = (self.signer.clone(), parent.chain_id());
        Some(move || {
            let signature = signer.sign(&get_batch_message(&chain_id, &offer.batch, offer.first_sequence, key.1));
            Sealed::Unscheduled(key, UnscheduledBatch { sequence: offer.first_sequence as u8, signature, rows })
        })
    }
}

/// The frames of this depot that are ready to be sent.
#[derive(Default)]
pub struct Sealer {
    /// The answer to the latest grant. `None` inside stands for a running job.
    batch: Option<(BatchKey, Option<Vec<u8>>)>,
    /// Whether a chunk of it has gone to the radio.
    is_batch_sent: bool,
    /// The last unsigned batches, the newest first, each with its parent's hash.
    unsigned_offers: VecDeque<(Digest, OfferedBatch)>,
    /// The sealed signature on one of them.
    confirmation: Option<((NodeIndex, HashPrefix), Vec<u8>)>,
    unscheduled_batch: Option<(UnscheduledKey, UnscheduledBatch)>,
}

impl Sealer {
    /// Returns the job that seals the batch that `plan` grants to this depot, or a small one if the depot
    /// `is_contending`, unless that batch is known.
    pub fn prepare_batch(
        &mut self,
        context: &SealContext,
        plan: &Plan,
        is_contending: bool,
    ) -> Option<impl FnOnce() -> Sealed + use<>> {
        let (index, committed, view) = (context.signer.index, context.chain.ledger(), context.chain.view());
        let grants = plan.find_grants()?;
        let contended_size = is_contending.then(|| SizeClass::round_up(CONTENTION_ROW_BYTES));
        let size = grants.find_size(index).or(contended_size)?;
        let parent =
            view.find_ledger(&grants.parent).and_then(|parent| Some((parent, view.get_model(parent.height() + 1)?)));
        let (is_signed, follows_parent) = (grants.signers.contains(index), parent.is_some());
        let (base, offer) = match parent {
            Some((parent, model)) => (parent, context.mempool.create_offer(parent, model, size.to_bytes())),
            None if is_signed => {
                (committed, context.mempool.create_offer(committed, &RowModel::new(), size.to_bytes()))
            }
            None => return None,
        };
        let (leader, scope, is_empty) = (plan.leader, BatchScope::new(base, follows_parent), offer.is_none());
        let key = BatchKey { leader, parent: grants.parent, size, is_signed, scope, is_empty };
        if self.batch.as_ref().is_some_and(|(known, _)| *known == key) {
            return None;
        }
        let first_sequence = base.get_next_sequence(index);
        let (offer, rows) = offer.unwrap_or_else(|| {
            let batch = Batch { depot: index, entries: Vec::new() };
            (OfferedBatch { batch, first_sequence, signature: None }, Vec::new())
        });
        if !is_signed {
            self.unsigned_offers.truncate(1);
            self.unsigned_offers.push_front((base.block_hash(), offer.clone()));
        }
        (self.batch, self.is_batch_sent) = (Some((key, None)), false);
        let seal = context.create_seal_job(leader, offer, is_signed, scope, rows);
        Some(move || Sealed::Batch(key, seal()))
    }

    /// Returns the job that signs the unsigned batch for which `plan` asks this depot for a confirmation (rule B3).
    /// `polled_block` is the new block of the plan's proposal.
    pub fn prepare_confirmation(
        &self,
        context: &SealContext,
        plan: &Plan,
        polled_block: Option<&Candidate>,
    ) -> Option<impl FnOnce() -> Sealed + use<>> {
        let (index, mempool) = (context.signer.index, context.mempool);
        let request = plan.find_grants()?.confirmations.filter(|request| request.depots.contains(index))?;
        // After an amendment, the batch follows another block than the one for which it was sent.
        let parent = context.chain.view().find_ledger(&request.parent);
        let sent = self.unsigned_offers.iter().find_map(|(parent_hash, offer)| match parent {
            Some(parent) => (offer.continues(parent) && mempool.is_own_batch(parent, &offer.batch.entries))
                .then(|| (parent.block_hash(), offer.clone())),
            None => parent_hash.starts_with(&request.parent).then(|| (*parent_hash, offer.clone())),
        });
        // The block may have an earlier batch than the last.
        let proposed = polled_block.and_then(|candidate| {
            let (parent, batch) = (&candidate.parent, candidate.block.find_batch(index)?.clone());
            let is_own =
                parent.block_hash().starts_with(&request.parent) && mempool.is_own_batch(parent, &batch.entries);
            let offer = OfferedBatch { first_sequence: parent.get_next_sequence(index), batch, signature: None };
            is_own.then(|| (parent.block_hash(), offer))
        });
        let ((parent_hash, offer), key) = (proposed.or(sent)?, (plan.leader, request.parent));
        let seal = context.create_seal_job(plan.leader, offer, true, BatchScope::Parent(parent_hash), Vec::new());
        Some(move || Sealed::Confirmation(key, seal()))
    }

    pub fn add_sealed(&mut self, sealed: Sealed) {
        match sealed {
            Sealed::Batch(key, bytes) => {
                if let Some((_, prepared)) = self.batch.as_mut().filter(|(expected, _)| *expected == key) {
                    *prepared = Some(bytes);
                }
            }
            Sealed::Confirmation(key, bytes) => self.confirmation = Some((key, bytes)),
            Sealed::Unscheduled(key, batch) => self.unscheduled_batch = Some((key, batch)),
        }
    }

    /// Drops the batches, since the queue has changed.
    pub fn discard_batches(&mut self) {
        (self.batch, self.unscheduled_batch, self.unsigned_offers) = Default::default();
    }

    /// Drops the answer to the latest grant if it is unsigned, sealed and not sent yet, so that the next has more entries.
    pub fn discard_unsent_batch(&mut self) {
        if self.batch.take_if(|(key, bytes)| !key.is_signed && bytes.is_some() && !self.is_batch_sent).is_some() {
            self.unsigned_offers.pop_front();
        }
    }

    /// Returns this depot's chunk with `chunk_index` in `schedule`.
    pub fn take_chunk(&mut self, schedule: &Schedule, chunk_index: u16) -> Option<Vec<u8>> {
        let (chunk, grants) = (&schedule.chunks[usize::from(chunk_index)], schedule.plan.find_grants()?);
        if chunk.is_confirmation {
            let (key, bytes) = self.confirmation.as_ref()?;
            return (*key == (schedule.plan.leader, grants.confirmations?.parent)).then(|| bytes.clone());
        }
        let is_current = |key: &BatchKey| (key.leader, key.parent) == (schedule.plan.leader, grants.parent);
        let bytes = self.batch.as_ref().filter(|(key, _)| is_current(key))?.1.as_ref()?;
        self.is_batch_sent = true;
        let data = bytes.get(chunk.range.start..chunk.range.end.min(bytes.len()))?;
        (!data.is_empty()).then(|| data.to_vec())
    }

    /// Returns the chunk of this `depot` for a contention window of `plan`.
    pub fn take_contended_chunk(&mut self, plan: &Plan, depot: NodeIndex) -> Option<Vec<u8>> {
        let parent = plan.find_grants()?.parent;
        let is_current = |key: &BatchKey| (key.leader, key.parent) == (plan.leader, parent) && !key.is_empty;
        let bytes = self.batch.as_ref().filter(|(key, _)| is_current(key))?.1.as_ref()?;
        self.is_batch_sent = true;
        Some([&[depot as u8], &bytes[..]].concat())
    }

    /// Returns the signed unscheduled batch, if it follows `parent`.
    pub fn find_unscheduled_batch(&self, context: &SealContext, parent: &Ledger) -> Option<&UnscheduledBatch> {
        let (key, batch) = self.unscheduled_batch.as_ref()?;
        (*key == context.get_unscheduled_key(parent)).then_some(batch)
    }
}
