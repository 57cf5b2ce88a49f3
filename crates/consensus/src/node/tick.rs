//! What the node does once per slot: its timeouts, its part in elections, and the cleartext proofs.

use rand::Rng;
use slotledger_link::GridTime;

use super::jobs::Computed;
use super::state::{GridState, Node};
use crate::airtime::AirtimeBudget;
use crate::catch_up::change_proofs::{Proof, ProofFrame};
use crate::catch_up::divergence::ResultRequests;
use crate::election::candidacy::Action;
use crate::election::fallback::get_key_height;
use crate::election::lottery::Lottery;
use crate::election::vacancy::Vacancy;
use crate::statement::{compute_content_hash, get_ticket_message};
use crate::timing::{LEAD_US, SLOT_US, Slot};
use crate::wire::{Frame, encode};

/// The interval at which a node reads the link layer's estimates.
const LINK_UPDATE_SLOTS: Slot = 20;
/// The interval at which it estimates the share of dead links.
const TERRAIN_UPDATE_SLOTS: Slot = 100;
/// The nodes that repeat a rotation's certificate together send one symbol in this many slots.
const CERTIFICATE_INTERVAL_SLOTS: u32 = 10;
/// A quorum that awaits a proof sends one frame of lent time in this many slots, and so do its servers in a stall.
const LENT_INTERVAL_SLOTS: u32 = 2;
/// A node that awaits a proof leaves this share of its owner windows unused, since each of its frames can destroy one of another grid.
const UNUSED_WINDOW_SHARE: f64 = 0.8;

impl Node {
    /// Adapts to a new grid or ring of the link layer.
    pub(super) fn follow_link(&mut self) {
        if self.timing.node_count() != self.link.ring_size() {
            self.timing = self.timing.resize_ring(self.link.ring_size());
            self.grid.leadership.set_timing(self.timing);
        }
        if self.grid.generation != self.link.generation() {
            self.grid = GridState::new(self.signer.index, self.link.generation(), self.timing, self.get_grid_time());
            self.health.record_new_grid(self.now);
            self.network_height.record_current(self.now);
            self.early_vote.record_new_grid(self.now);
            self.candidacy.record_new_grid();
            self.result_requests = ResultRequests::default();
            tracing::debug!(slot = self.get_slot(), "changed the grid");
            self.next_tick = self.now;
        }
    }

    /// Runs once per slot, one lead time before the slot starts.
    pub(super) fn handle_tick(&mut self) {
        self.detect_pause();
        self.airtime.iter_mut().for_each(|budget| budget.update_level(self.now, &mut self.outbox));
        self.link.advance(self.now);
        self.follow_link();
        let Some(time) = self.link.to_grid(self.now) else {
            self.next_tick = self.now + SLOT_US;
            return;
        };
        let slot = (time + LEAD_US + SLOT_US / 10).slot();
        self.next_tick = self.now + (GridTime::of_slot(slot + 1) - time) - LEAD_US;

        self.update_recovery();
        self.update_service();
        self.commit_proven_tip();
        self.grid.leadership.set_commit_age(self.count_slots_since(self.health.commit_time()));
        self.candidacy.update_absence(&self.grid.leadership, self.is_deaf(slot), slot);
        if self.is_deaf(slot) || !self.is_lagging() && !self.has_missed_plans() {
            self.network_height.record_current(self.now);
        }
        if self.grid.ticked_slot.replace(slot) != Some(slot) && GridTime::of_slot(slot) > time {
            if !self.await_proof(slot) {
                self.update_own_links(slot);
                self.fill_owner_window(slot);
            }
            self.run_election(slot);
            self.repeat_rotation_certificate(slot);
            self.inform_laggards(slot);
        }
        self.prepare_unscheduled_batch(slot);
    }

    pub(super) fn detect_pause(&mut self) {
        // A node that has missed a key rotation can read no plan, and so sees no lag.
        let is_current = !self.is_lagging() && !self.is_stalled(self.now);
        self.health.update_pause(self.has_paused(self.now), is_current, &self.timing, self.now);
    }

    /// Restarts the timeouts of the own entries and of the disk while nothing waits for them.
    fn update_service(&mut self) {
        if !self.mempool.has_unheld_entry() || !self.mempool.is_recovered() || self.is_stalled(self.now) {
            self.health.record_service(self.now);
        }
        if self.outbox.are_all_synced() {
            self.health.record_sync(self.now);
        }
        self.health.set_unheard_slots(self.compute_unheard_slots());
    }

    fn update_own_links(&mut self, slot: Slot) {
        self.grid.survey.advance(self.timing.node_count(), slot);
        if slot.is_multiple_of(LINK_UPDATE_SLOTS) {
            self.grid.peers.record_own_links(self.link.list_links(self.now), slot, self.timing.get_offline_slots());
            self.renew_neighbor_list(slot);
        }
        if slot.is_multiple_of(TERRAIN_UPDATE_SLOTS) {
            self.grid.peers.update_dead_share(self.chain.ledger().committee());
            self.grid.leadership.set_rugged(self.grid.peers.matrix().is_rugged());
        }
    }

    /// Does this node's part in the succession in `slot`, which is about to start.
    fn run_election(&mut self, slot: Slot) {
        self.grid.leadership.set_members(self.chain.ledger().committee().members());
        self.review_coordinators(slot);
        self.candidacy.set_has_airtime(self.airtime.as_ref().is_none_or(AirtimeBudget::allows_term));
        self.grid.leadership.update(slot);
        let load_key = |height| self.chain.get_block(height).map(|block| compute_content_hash(&block.block));
        let key_height = get_key_height(self.chain.height(), self.chain.ledger().rule_version(), &self.options);
        self.grid.leadership.update_order_key(key_height, |height| load_key(height).unwrap_or_default());
        let leadership = &self.grid.leadership;
        if let Some(draw) = self.candidacy.start_ticket(leadership, slot + 2) {
            let (signer, message) = (self.signer.clone(), get_ticket_message(&self.chain.ledger().chain_id(), draw));
            self.outbox
                .request_job(self.now + SLOT_US, move || Computed::SubmissionNumber(draw, signer.sign(&message)));
        }
        let Some(vacancy) = leadership.get_vacancy(slot) else { return };
        self.candidacy.record_traffic(leadership, slot);
        if !self.link.is_synchronized() || !self.hears_owners(slot) {
            return;
        }
        match self.candidacy.select_action(leadership, &vacancy, slot, || self.may_stand(&vacancy, slot)) {
            Some(Action::Claim(claim)) => self.start_trial(claim),
            Some(Action::Bid(lottery)) => self.transmit_bids(&vacancy, lottery, slot),
            None => {}
        }
    }

    fn transmit_bids(&mut self, vacancy: &Vacancy, lottery: Lottery, slot: Slot) {
        let member_count = self.chain.ledger().committee().members().len();
        let own_bid = self.candidacy.find_own_bid(lottery.draw, member_count).filter(|_| self.may_stand(vacancy, slot));
        let leadership = &self.grid.leadership;
        for (time, bid) in
            self.candidacy.list_bid_frames(lottery, own_bid, leadership, slot, &self.timing, &mut self.rng)
        {
            self.transmit_payload(time, self.link.seal_lent(time, &Frame::Bid(bid).to_bytes()));
        }
    }

    /// Signs an unscheduled batch, if one is due and this node has an owner window or an open window soon after `slot`.
    fn prepare_unscheduled_batch(&mut self, slot: Slot) {
        let has_open_window = self.grid.plan.as_ref().is_some_and(|plan| plan.count_own_open_windows() > 0);
        let is_needed = self.link.get_owner(slot + 1) == self.signer.index
            || has_open_window && self.get_own_unscheduled_batch(true).is_none();
        if is_needed
            && let Some(parent) = self.find_unscheduled_batch_parent(has_open_window)
            && let Some(sign) =
                self.get_seal_context().prepare_unscheduled_batch(parent, self.timing.get_owner_body_bytes())
        {
            self.outbox.request_job(self.now + SLOT_US / 2, move || Computed::Sealed(sign()));
        }
    }

    /// Asks for proofs in the lent time of `slot`, while an unproven rotation withholds an early vote
    /// (rule R2). The owner windows may coincide with those of a running ledger's grid, so the request has a
    /// random offset. Returns whether the node leaves the owner window unused, to hear the reply.
    fn await_proof(&mut self, slot: Slot) -> bool {
        if !self.is_vote_withheld_by_rotation() || self.link.is_key_missing() {
            return false;
        }
        if self.rng.random_ratio(1, LENT_INTERVAL_SLOTS * self.chain.ledger().committee().quorum() as u32) {
            let request = ProofFrame::VoterRequest(self.signer.index, self.get_proven_height());
            self.transmit_at_random_offset(slot, &request);
        }
        self.rng.random_bool(UNUSED_WINDOW_SHARE)
    }

    /// Announces the last rotation, or sends a requested proof, in the lent time of `slot`, if a member lacks it
    /// and this node hears no quorum (rule K8). Old images would vote before the few owner windows had reached them.
    fn inform_laggards(&mut self, slot: Slot) {
        let (ledger, committee) = (self.chain.ledger(), self.chain.ledger().committee());
        if self.may_be_deaf() || self.mempool.is_recovered() && !self.is_stalled(self.now) {
            return;
        }
        if self.must_yield_lent_time(slot) {
            return;
        }
        let is_lagging = |node| self.link.has_lagging_beacon(self.now, node);
        let sender_count = self.get_heard_nodes(self.now).iter().filter(|&node| !is_lagging(node)).count();
        if sender_count >= committee.quorum() {
            return;
        }
        let symbol = self.proof_server.build_frame(&self.chain, slot);
        if let Some((epoch, _)) = ledger.get_link_key_envelope(self.signer.index)
            && (symbol.is_some() || committee.members().iter().any(is_lagging))
            && self.proof_server.update_burst(self.now)
            && self.rng.random_ratio(1, LENT_INTERVAL_SLOTS * sender_count.max(1) as u32)
        {
            let symbol = symbol.filter(|_| self.rng.random_ratio(7, 8));
            self.transmit_at_random_offset(slot, &symbol.unwrap_or(ProofFrame::Rotation(epoch)));
        }
    }

    fn transmit_at_random_offset(&mut self, slot: Slot, frame: &ProofFrame) {
        let start = GridTime::of_slot(slot) + self.rng.random_range(SLOT_US / 4..SLOT_US * 4 / 5);
        self.transmit_payload(start, self.link.encode_cleartext(&encode(frame)));
    }

    /// Repeats the certificate of the last block in the lent time of `slot`, if that block has rotated the link key and
    /// the ledger has stalled since (rule K9). The members that lack it cannot read this node's other frames.
    fn repeat_rotation_certificate(&mut self, slot: Slot) {
        let (ledger, height) = (self.chain.ledger(), self.chain.height());
        let is_due = self.count_slots_since(self.health.quorum_time()) > self.timing.get_entry_timeout_slots()
            && self.link.is_synchronized()
            && !self.may_be_deaf()
            && !self.must_yield_lent_time(slot)
            && ledger.get_link_key_envelope(self.signer.index).is_some_and(|(epoch, _)| epoch == height)
            && ledger.committee().members().iter().any(|member| self.link.has_lagging_beacon(self.now, member));
        if is_due
            && self.rng.random_ratio(1, CERTIFICATE_INTERVAL_SLOTS * (self.count_peers_at_height() as u32 + 1))
            && let Some(block) = self.chain.get_block(height)
            && let Some(frame) = Proof::Commit(height, block.certificate).build_frame(slot)
        {
            self.transmit_payload(GridTime::of_slot(slot) + SLOT_US / 2, self.link.encode_cleartext(&encode(&frame)));
        }
    }
}
