//! Prepares this depot's batches and appeals, and receives those of others (rules E1, B1 and C1).

use slotledger_crypto::{Digest, NodeIndex};
use slotledger_ledger::{Batch, Ledger};
use slotledger_row_codec::RowModel;

use super::Node;
use super::outbox::Computed;

use crate::batch::{Envelope, OfferedBatch, PAIR_KEY_DOMAIN};
use crate::schedule::Duty;
use crate::statement::get_batch_message;
use crate::timing::{SLOT_US, Slot};
use crate::wire::{APPEAL_HEADER_BYTES, Appeal, HashPrefix, Progress, SizeClass};

/// The first sequence number of an appeal, and its parent's hash if that is not committed.
pub type AppealKey = (u64, Option<Digest>);

/// Identifies a grant and how this depot answers it. A repeated grant gets the same bytes, so that chunks add up.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct BatchKey {
    leader: NodeIndex,
    parent: HashPrefix,
    size: SizeClass,
    is_signed: bool,
    follows_parent: bool,
    is_empty: bool,
}

impl Node {
    pub(super) fn prepare_pair_key(&mut self, peer: NodeIndex) {
        self.request_pair_key(peer, 10 * SLOT_US);
    }

    /// Derives the key that this node shares with `peer` within `timeout_us`, unless it is known or on its way.
    pub(super) fn request_pair_key(&mut self, peer: NodeIndex, timeout_us: i64) {
        let is_needed = self.prepared.pair_keys.get(&peer).is_none_or(|key| key.is_none() && timeout_us == 0);
        if let Some(&public_key) = self.link.committee().public_keys().get(usize::from(peer)).filter(|_| is_needed) {
            self.prepared.pair_keys.insert(peer, None);
            let signer = self.signer.clone();
            self.outbox.request_job(self.now + timeout_us, move || {
                Computed::PairKey(peer, signer.secret_key.derive_shared_secret(&public_key, PAIR_KEY_DOMAIN))
            });
        }
    }

    /// Starts to seal the batch that the current plan grants to this depot.
    pub(super) fn prepare_batch(&mut self) {
        let (index, committed) = (self.signer.index, self.chain.ledger());
        let Some(plan) = self.schedule().map(|schedule| &schedule.plan).filter(|_| self.is_member()) else { return };
        let Some(grants) = plan.find_grants().filter(|grants| grants.depots.contains(index)) else { return };
        let Some((_, &size)) = grants.depots.iter().zip(&grants.sizes).find(|(depot, _)| *depot == index) else {
            return;
        };
        let view = self.chain.view();
        let parent =
            view.find_ledger(&grants.parent).and_then(|parent| Some((parent, view.get_model(parent.height() + 1)?)));
        let (is_signed, follows_parent) = (grants.signers.contains(index), parent.is_some());
        let (base, offer) = match parent {
            Some((parent, model)) => (parent, self.mempool.create_offer(parent, model, size.to_bytes())),
            None if is_signed => (committed, self.mempool.create_offer(committed, &RowModel::new(), size.to_bytes())),
            None => return,
        };
        let key = BatchKey {
            leader: plan.leader,
            parent: grants.parent,
            size,
            is_signed,
            follows_parent,
            is_empty: offer.is_none(),
        };
        if self.prepared.batch.as_ref().is_some_and(|(prepared_key, _)| *prepared_key == key) {
            return;
        }
        let (first_sequence, parent_hash) = (base.get_next_sequence(index), follows_parent.then(|| base.block_hash()));
        let empty_offer = || {
            (
                OfferedBatch { batch: Batch { depot: index, entries: Vec::new() }, first_sequence, signature: None },
                Vec::new(),
            )
        };
        let (offer, rows) = offer.unwrap_or_else(empty_offer);
        if let Some(parent_hash) = parent_hash.filter(|_| !is_signed) {
            self.prepared.unsigned_offers.truncate(1);
            self.prepared.unsigned_offers.push_front((parent_hash, offer.clone()));
        }
        self.prepared.batch = Some((key, None));
        let seal = self.create_sealer(key.leader, offer, is_signed, parent_hash, rows);
        self.outbox.request_job(self.now, move || Computed::OwnBatch(key, seal()));
    }

    /// Starts to sign the unsigned batch for which the current plan asks this depot for a confirmation (rule B3).
    pub(super) fn prepare_confirmation(&mut self) {
        let Some(plan) = self.schedule().map(|schedule| &schedule.plan) else { return };
        let request = plan.find_grants().and_then(|grants| grants.confirmations);
        let Some(request) = request.filter(|request| request.depots.contains(self.signer.index)) else { return };
        // After an amendment, the batch follows another block than the one for which it was sent.
        let parent = self.chain.view().find_ledger(&request.parent);
        let sent = self.prepared.unsigned_offers.iter().find_map(|(parent_hash, offer)| match parent {
            Some(parent) => (offer.continues(parent) && self.mempool.is_own_batch(parent, &offer.batch.entries))
                .then(|| (parent.block_hash(), offer.clone())),
            None => parent_hash.starts_with(&request.parent).then(|| (*parent_hash, offer.clone())),
        });
        // The block may have an earlier batch than the last.
        let proposed = self.ballot().and_then(|ballot| ballot.get_new_block()).and_then(|candidate| {
            let (parent, batch) = (&candidate.parent, candidate.block.find_batch(self.signer.index)?.clone());
            let is_own =
                parent.block_hash().starts_with(&request.parent) && self.mempool.is_own_batch(parent, &batch.entries);
            let offer = OfferedBatch { first_sequence: parent.get_next_sequence(batch.depot), batch, signature: None };
            is_own.then(|| (parent.block_hash(), offer))
        });
        if let Some((parent_hash, offer)) = proposed.or(sent) {
            let key = (plan.leader, request.parent);
            let seal = self.create_sealer(plan.leader, offer, true, Some(parent_hash), Vec::new());
            self.outbox.request_job(self.now, move || Computed::OwnConfirmation(key, seal()));
        }
    }

    /// Returns the job that seals `rows` for `leader`, with a signature on `offer` if `is_signed`.
    fn create_sealer(
        &self,
        leader: NodeIndex,
        offer: OfferedBatch,
        is_signed: bool,
        parent_hash: Option<Digest>,
        rows: Vec<u8>,
    ) -> impl FnOnce() -> Vec<u8> + use<> {
        let (chain_id, leader_key) =
            (self.chain.ledger().chain_id(), self.link.committee().public_keys()[usize::from(leader)]);
        let (signer, pair_key) = (self.signer.clone(), self.prepared.pair_keys.get(&leader).copied().flatten());
        move || {
            let signature = is_signed
                .then(|| signer.sign(&get_batch_message(&chain_id, &offer.batch, offer.first_sequence, parent_hash)));
            let pair_key =
                pair_key.unwrap_or_else(|| signer.secret_key.derive_shared_secret(&leader_key, PAIR_KEY_DOMAIN));
            Envelope { signature, follows_parent: parent_hash.is_some(), rows }.seal(&pair_key, offer.first_sequence)
        }
    }

    /// Returns this depot's chunk with `chunk_index` in the current plan.
    pub(super) fn get_own_chunk(&self, chunk_index: u16) -> Option<Vec<u8>> {
        let schedule = self.schedule()?;
        let chunk = &schedule.chunks[usize::from(chunk_index)];
        if chunk.is_confirmation {
            let (key, bytes) = self.prepared.confirmation.as_ref()?;
            return (*key == (schedule.plan.leader, schedule.plan.find_grants()?.confirmations?.parent))
                .then(|| bytes.clone());
        }
        let (key, bytes) = self.prepared.batch.as_ref()?;
        let (bytes, range) = (bytes.as_ref()?, &chunk.range);
        let is_current = (key.leader, key.parent) == (schedule.plan.leader, schedule.plan.find_grants()?.parent);
        bytes
            .get(range.start..range.end.min(bytes.len()))
            .filter(|data| is_current && !data.is_empty())
            .map(<[u8]>::to_vec)
    }

    /// Handles a chunk from its depot or from a relay.
    pub(super) fn handle_chunk(&mut self, chunk_index: u16, data: &[u8], is_direct: bool) {
        let Some(plan) = &mut self.grid.plan else { return };
        match &mut plan.forwarder {
            Some(forwarder) if is_direct => forwarder.add_chunk(chunk_index, data),
            Some(forwarder) => forwarder.record_forward(chunk_index, data),
            None => {}
        }
        let Some((term, chunk)) = self.grid.own_term.as_mut().zip(plan.schedule.chunks.get(usize::from(chunk_index)))
        else {
            return;
        };
        let Some(Some(key)) = self.prepared.pair_keys.get(&chunk.depot) else { return };
        match term.leader.add_chunk(chunk, data, is_direct, key) {
            Some(offer) if offer.signature.is_some() => {
                term.unverified_count += 1;
                self.request_offer_check(offer);
            }
            Some(offer) => term.leader.collector.add_batch(offer),
            None => {}
        }
    }

    pub(super) fn add_verified_offer(&mut self, offer: Option<OfferedBatch>) {
        if let Some(term) = &mut self.grid.own_term {
            term.unverified_count = term.unverified_count.saturating_sub(1);
            offer.into_iter().for_each(|offer| term.leader.add_verified_offer(offer));
        }
    }

    /// Returns the state that this depot's appeal follows, if its next entry is overdue. In an open window, that may be the
    /// parent of the plan's grants, so that a depot whose granted windows are jammed gets into every block (rule J1).
    fn find_appeal_parent(&self, is_open_window: bool) -> Option<&Ledger> {
        let (committed, latest) = (self.chain.ledger(), self.get_latest_ledger());
        let oldest_time = self.mempool.get_oldest_time(committed, latest);
        // An entry is requested in one round and proposed in the next, however long the rounds are.
        let is_overdue = |time| {
            let is_skipped = self.count_rounds_since(time) > 1 || self.is_lagging() || self.has_missed_plans();
            self.count_slots_since(time)
                >= if is_skipped { self.timing.get_appeal_slots() } else { self.timing.get_short_term_slots() }
        };
        let is_due = oldest_time.is_some_and(is_overdue)
            && self.is_member()
            && (self.mempool.is_recovered() || !self.is_lagging())
            && !matches!(self.describe_lag(), Progress::FarBehind(_) | Progress::Downloading(_));
        if latest.get_next_sequence(self.signer.index) == committed.get_next_sequence(self.signer.index) {
            return is_due.then_some(committed);
        }
        let grants = self.schedule()?.plan.find_grants().filter(|_| is_due && is_open_window)?;
        latest.block_hash().starts_with(&grants.parent).then_some(latest)
    }

    /// Returns what the signature of an appeal after `parent` covers.
    fn get_appeal_key(&self, parent: &Ledger) -> AppealKey {
        let is_committed = parent.height() == self.chain.height();
        (parent.get_next_sequence(self.signer.index), (!is_committed).then(|| parent.block_hash()))
    }

    /// Signs an appeal, if one is due and this node has an owner window or an open window soon after `slot`.
    pub(super) fn prepare_appeal(&mut self, slot: Slot) {
        let has_open_window =
            (self.grid.plan.iter()).any(|plan| plan.own_windows.iter().any(|window| window.duty == Duty::Open));
        let is_needed = self.link.get_owner(slot + 1) == self.signer.index
            || has_open_window && self.get_own_appeal(true).is_none();
        let Some(parent) = is_needed.then(|| self.find_appeal_parent(has_open_window)).flatten() else { return };
        let (key, max_bytes) = (self.get_appeal_key(parent), self.timing.get_owner_body_bytes() - APPEAL_HEADER_BYTES);
        let offer = match key.1 {
            Some(_) => (self.chain.view().get_model(parent.height() + 1))
                .and_then(|model| self.mempool.create_offer(parent, model, max_bytes)),
            None => self.mempool.create_offer(parent, &RowModel::new(), max_bytes),
        };
        let Some((offer, rows)) = offer else { return };
        let (signer, chain_id) = (self.signer.clone(), parent.chain_id());
        self.outbox.request_job(self.now + SLOT_US / 2, move || {
            let signature = signer.sign(&get_batch_message(&chain_id, &offer.batch, offer.first_sequence, key.1));
            Computed::OwnAppeal(key, Appeal { sequence: offer.first_sequence as u8, signature, rows })
        });
    }

    pub(super) fn get_own_appeal(&self, is_open_window: bool) -> Option<&Appeal> {
        let (key, appeal) = self.prepared.appeal.as_ref()?;
        (*key == self.get_appeal_key(self.find_appeal_parent(is_open_window)?)).then_some(appeal)
    }

    /// Passes `appeal` to this node's collector, if it leads.
    pub(super) fn handle_appeal(&mut self, depot: NodeIndex, appeal: Appeal) {
        let Some(term) = &mut self.grid.own_term else { return };
        if let Some(offer) = term.leader.collector.decode_appeal(depot, &appeal, self.chain.ledger()) {
            term.unverified_count += 1;
            self.request_offer_check(offer);
        }
    }

    fn request_offer_check(&mut self, offer: OfferedBatch) {
        let (ledger, signer) = (self.chain.ledger().clone(), self.signer.clone());
        self.outbox.request_job(self.now + SLOT_US, move || {
            Computed::Offer(offer.verify_signature(&ledger, &signer.scheme).then_some(offer))
        });
    }
}
