//! Receives frames: checks that each one is in its sender's window, and passes it to the duty that it concerns.

use slotledger_clock::Beacon;
use slotledger_crypto::{NodeIndex, Scheme};
use slotledger_ledger::Ledger;

use super::Node;
use super::transmit::MIN_LEAD_US;
use crate::plan::{Plan, Purpose, Window};
use crate::ring::{SLOT_US, WINDOW_TOLERANCE_US, get_owner_window_us, get_slot};
use crate::statement::{Phase, get_beacon_message, get_directive_message};
use crate::tally::Verifier;
use crate::wire::{
    BeaconFrame, CHUNK_OVERHEAD_BYTES, Claim, Directive, Frame, SignedDirective, Step, Token, VoteFrame,
};

/// The most by which an owner's frame may be late and still count as being on this node's grid.
const OWNER_FRAME_TOLERANCE_US: i64 = 2 * WINDOW_TOLERANCE_US;
/// The most by which a directive's copy may be later than the start of its plan.
const MAX_DIRECTIVE_AGE_US: i64 = 2_000_000;

impl Node {
    /// Handles a frame whose reception started at `frame_start_us`.
    pub fn handle_frame(&mut self, now_us: i64, frame_start_us: i64, payload: &[u8]) {
        self.now_us = now_us;
        let slot = self.clock.to_grid_us(frame_start_us).map_or(0, get_slot);
        let (sender, frame) = match self.link_keys.open_frame(slot, payload) {
            Ok(opened) => opened,
            Err(error) => {
                if self.clock.is_synchronized() {
                    tracing::trace!(%error, "dropped a frame");
                    self.counters.invalid_frames += 1;
                    self.peers.record_invalid_frame(now_us);
                }
                return;
            }
        };
        self.counters.received_frames += 1;
        if let Frame::Beacon(beacon) = &frame {
            self.handle_beacon(sender, beacon, frame_start_us);
        }
        let Some(grid_us) = self.clock.to_grid_us(frame_start_us) else { return };
        if (grid_us + WINDOW_TOLERANCE_US).rem_euclid(SLOT_US) <= WINDOW_TOLERANCE_US + OWNER_FRAME_TOLERANCE_US {
            self.handle_owner_frame(sender, frame, grid_us, frame_start_us);
        } else if !matches!(frame, Frame::Beacon(_)) {
            self.handle_lent_frame(sender, frame, grid_us);
        }
    }

    fn handle_beacon(&mut self, sender: NodeIndex, beacon: &BeaconFrame, frame_start_us: i64) {
        let &BeaconFrame { slot, is_established, .. } = beacon;
        let verify = || verify_beacon(&self.ledger, &self.scheme, sender, beacon);
        self.clock.handle_beacon(Beacon { sender, slot, is_established }, frame_start_us, verify);
        self.check_grid_generation();
    }

    fn handle_owner_frame(&mut self, sender: NodeIndex, frame: Frame, grid_us: i64, frame_start_us: i64) {
        let slot = get_slot(grid_us);
        if matches!(&frame, Frame::Beacon(beacon) if beacon.slot != slot) {
            return;
        }
        if self.ring.get_owner(slot, self.get_ring_size()) != sender {
            self.counters.unscheduled_frames += 1;
            // A node that has missed a depot's admission has the wrong ring, and must still learn that it lags.
            // Outside its own window only the signature shows who the sender is.
            match frame {
                Frame::Beacon(beacon)
                    if beacon.height.is_above(self.ledger.height())
                        && self.pacemaker.has_failed(self.now_us)
                        && verify_beacon(&self.ledger, &self.scheme, sender, &beacon) =>
                {
                    self.peers.record_height(sender, beacon.height);
                }
                Frame::Term(term) => self.handle_term(term),
                _ => {}
            }
            return;
        }
        self.clock.handle_sample(sender, slot, frame_start_us);
        self.peers.record_reception(sender);
        self.peers.record_frame(sender, self.now_us);
        match frame {
            Frame::Beacon(beacon) => self.peers.record_height(sender, beacon.height),
            Frame::Token(token) => {
                self.peers.record_height(sender, token.height);
                self.handle_token(sender, token);
            }
            Frame::Term(term) => self.handle_term(term),

            Frame::Appeal(appeal) => self.handle_appeal(appeal),
            Frame::Complaint(complaint) => self.handle_complaint(sender, complaint),
            frame => match self.find_planned_window(sender, &frame, grid_us) {
                Some(window) => self.handle_planned_frame(sender, frame, window),
                None => self.counters.unscheduled_frames += 1,
            },
        }
    }

    fn find_planned_window(&self, sender: NodeIndex, frame: &Frame, grid_us: i64) -> Option<Window> {
        self.plan.as_ref()?.find_window(sender, grid_us).filter(|window| window.accepts(frame))
    }

    /// Returns the number of slots per rotation. A node that lags takes it from the leader, since depots may have joined.
    /// Recent reports do not suffice for that, since a leader could choose rings in which liars own most slots.
    pub(super) fn get_ring_size(&self) -> usize {
        let own_size = self.ledger.committee().node_count();
        let directive = self.plan.as_ref().map(|plan| &plan.signed.directive);
        let later_directive = directive.filter(|directive| {
            directive.height > self.get_next_height()
                && usize::from(directive.node_count) > own_size
                && self.peers.count_nodes_ahead(self.ledger.height()) > self.ledger.committee().max_faulty()
        });
        later_directive.map_or(own_size, |directive| usize::from(directive.node_count))
    }

    fn handle_lent_frame(&mut self, sender: NodeIndex, frame: Frame, grid_us: i64) {
        if let Frame::Directive(signed) = &frame {
            self.handle_directive(signed, grid_us);
        }
        match (self.find_planned_window(sender, &frame, grid_us), frame) {
            (Some(window), frame) => self.handle_planned_frame(sender, frame, window),
            (None, Frame::Term(term)) => self.handle_term(term),
            (None, Frame::Token(token)) if self.pacemaker.has_failed(self.now_us) => self.use_if_decisive(&token),
            (None, frame) => {
                self.counters.unscheduled_frames += 1;
                // This node has probably missed a directive of a leader that is alive.
                let is_leaders_plan = !matches!(frame, Frame::Directive(_))
                    && grid_us > self.declined_election_end_us
                    && !matches!(frame, Frame::Vote(VoteFrame { statement_tag, .. }) | Frame::Token(Token { statement_tag, .. }) if Phase::of_tag(statement_tag) == Phase::Endorse)
                    && grid_us.rem_euclid(SLOT_US) + WINDOW_TOLERANCE_US >= get_owner_window_us(self.get_ring_size())
                    && self.plan.as_ref().is_none_or(|plan| grid_us > plan.end_us);
                if is_leaders_plan {
                    self.pacemaker.record_follower(sender, self.now_us);
                    if !self.pacemaker.has_failed(self.now_us) {
                        self.pacemaker.record_activity(self.now_us);
                    }
                }
            }
        }
    }

    /// Handles a frame in its window. A node passes its own frames here as well.
    pub(super) fn handle_planned_frame(&mut self, sender: NodeIndex, frame: Frame, window: Window) {
        if window.sender.is_some() {
            self.peers.record_frame(sender, self.now_us);
        }
        if let Some(leader) = &mut self.leader {
            leader.record_frame(sender, &frame, &window);
        }
        match (frame, window.purpose) {
            (Frame::Token(token), _) => self.handle_token(sender, token),
            (Frame::Term(term), _) => self.handle_term(term),
            (Frame::Vote(vote), _) => self.handle_vote(sender, vote, window.sender.is_none()),
            (Frame::Chunk(chunk), Purpose::Chunk { number }) => {
                self.store_chunk(number, &chunk);
                if window.sender.is_some() {
                    if self.plan.as_ref().is_some_and(
                        |plan| matches!(plan.step(), Step::Collect(collect) if collect.first_window_number == 0),
                    ) {
                        self.peers.record_reception(sender);
                    }
                    // A laggard would compare these offers with an earlier block.
                    if self.plan.as_ref().is_some_and(|plan| plan.signed.directive.height == self.get_next_height()) {
                        self.complaints.record_chunk(sender, &chunk, window.payload_bytes - CHUNK_OVERHEAD_BYTES);
                    }
                }
            }
            (Frame::Missed(missed), _) => self.collection.missed_windows = Some((missed.0, window.start_us)),
            (Frame::Symbol(symbol), _) if sender != self.index => match self.plan.as_ref().map(Plan::step) {
                Some(Step::Serve { .. }) => self.handle_served_symbol(sender, &symbol, window.start_us),
                _ => self.handle_body_symbol(sender, &symbol, window.start_us),
            },
            _ => {}
        }
    }

    fn handle_directive(&mut self, signed: &SignedDirective, grid_us: i64) {
        let (directive, start_us) = (&signed.directive, signed.get_start_us(grid_us));
        let is_known = self.plan.as_ref().is_some_and(|plan| plan.signed == *signed || plan.start_us > start_us);
        let is_timely = (-WINDOW_TOLERANCE_US..MAX_DIRECTIVE_AGE_US).contains(&(grid_us - start_us));
        let is_election = matches!(directive.step, Step::Elect { .. });
        let is_obeyed = is_election || self.obeys(directive.leader, grid_us);
        if is_known || !is_timely || !(is_obeyed || self.may_overhear(directive, grid_us)) {
            return;
        }
        let message = get_directive_message(&self.ledger.chain_id(), directive, start_us);
        if !self.get_verifier().verify(directive.leader, &message, &signed.signature) {
            return;
        }
        if self
            .plan
            .as_ref()
            .is_some_and(|plan| plan.start_us == start_us && plan.signed.directive.leader == directive.leader)
        {
            tracing::warn!(leader = directive.leader, "the leader signed two directives with one start time");
            self.offenders.insert(directive.leader);
            self.condemn_if_leader(directive.leader);
            return;
        }
        let Some(plan) = Plan::new(&self.ledger.chain_id(), signed.clone(), start_us) else {
            self.condemn_if_leader(directive.leader);
            return;
        };
        if let Step::Elect { claim_slot, poll } = plan.step()
            && !self.join_election(Claim { candidate: directive.leader, slot: *claim_slot }, poll, plan.end_us)
        {
            self.declined_election_end_us = plan.end_us;
            return;
        }
        self.install_plan(plan);
    }

    pub(super) fn condemn_if_leader(&mut self, signer: NodeIndex) {
        if self.pacemaker.leader() == Some(signer) {
            self.pacemaker.condemn_leader(self.now_us);
        }
    }

    /// Returns whether this node follows the plans of `leader`. A lagging node cannot judge a leader, and may be unable
    /// to verify its term, so it follows any member while no other plan runs.
    fn obeys(&self, leader: NodeIndex, grid_us: i64) -> bool {
        if self.pacemaker.leader() == Some(leader) {
            return !self.pacemaker.is_deposed(self.now_us) || self.is_left_behind();
        }
        let has_no_leader = self.pacemaker.leader().is_none() || self.pacemaker.has_failed(self.now_us);
        has_no_leader && self.is_lagging() && self.plan.as_ref().is_none_or(|plan| grid_us >= plan.end_us)
    }

    /// Returns whether this node listens to a plan of a leader that it has given up on. A node that misses a commit soon sees
    /// the deadline pass, and the plan may serve the very block.
    fn may_overhear(&self, directive: &Directive, grid_us: i64) -> bool {
        let is_useful =
            matches!(directive.step, Step::Serve { first_height, .. } if first_height <= self.get_next_height());
        is_useful
            && self.pacemaker.leader() == Some(directive.leader)
            && self.leader.is_none()
            && self.election.is_none()
            && self.plan.as_ref().is_none_or(|plan| grid_us >= plan.end_us)
    }

    /// Starts to follow `plan`, whose signature and leader are checked.
    pub(super) fn install_plan(&mut self, plan: Plan) {
        let (Some(end_us), Some(grid_us)) = (self.clock.to_local_us(plan.end_us), self.clock.to_grid_us(self.now_us))
        else {
            return;
        };
        let directive = plan.signed.directive.clone();

        self.own_windows = plan.windows.iter().filter(|window| window.sender == Some(self.index)).copied().collect();
        self.plan = Some(plan);
        self.leader.take_if(|_| directive.leader != self.index);
        let is_from_leader = self.pacemaker.leader() == Some(directive.leader);
        if is_from_leader && !matches!(directive.step, Step::Elect { .. }) {
            self.election = None;
            self.pacemaker.record_activity(end_us);
            self.allow_voting_at_genesis(directive.height);
        }
        match &directive.step {
            Step::Elect { claim_slot, .. } => self.follow_election(directive.leader, *claim_slot, end_us),
            Step::Collect(collect) => self.follow_collect(&directive, collect),
            Step::Vote { proposal, transfer, .. } => self.follow_vote(&directive, proposal, transfer),
            Step::Serve { origin, first_height, transfer } => {
                self.follow_serve(directive.height, *origin, *first_height, transfer)
            }
            Step::Idle { .. } => {}
        }
        self.pick_open_windows();
        self.own_windows.retain(|window| window.start_us >= grid_us + MIN_LEAD_US);
    }
}

fn verify_beacon(ledger: &Ledger, scheme: &Scheme, sender: NodeIndex, beacon: &BeaconFrame) -> bool {
    let message = get_beacon_message(&ledger.chain_id(), sender, beacon.slot, beacon.is_established);
    Verifier::new(ledger, scheme).verify(sender, &message, &beacon.signature)
}
