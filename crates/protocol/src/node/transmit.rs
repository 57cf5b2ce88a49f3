//! Decides what to send in each of the node's windows.

use rand::Rng;
use rand::seq::IndexedRandom;

use super::Node;
use crate::Output;
use crate::plan::{Plan, Purpose, Window};
use crate::ring::{LEAD_US, SLOT_US, get_airtime_us, get_owner_payload_bytes, get_slot};
use crate::statement::get_beacon_message;
use crate::wire::{BeaconFrame, Frame, ShortHeight, Step};

/// The radio drops a frame that it gets less than 15 ms ahead.
pub(super) const MIN_LEAD_US: i64 = 15_500;
/// For this long after a commit, owners pass on its certificate.
const COMMIT_RELAY_US: i64 = 700_000;
/// For this long after a term starts, half of the owners pass it on, whatever else there is to send.
const TERM_RELAY_US: i64 = 4_000_000;
/// One in this many owners with no token to pass on sends the term instead of a beacon, and half as many the last
/// certificate.
const TERM_RELAY_PERIOD: u32 = 3;
/// After this long without a commit, half of the owners' frames are beacons whatever else there is to send. The nodes
/// may be split between grids, and only beacons are readable from another grid.
const STALL_BEACON_DELAY_US: i64 = 20_000_000;
/// The number of open windows in which a node sends the same frame.
const OPEN_WINDOW_PICKS: usize = 2;

impl Node {
    /// Sends the owner's frame if this node owns `slot`, or an extra beacon if the clock asked for one.
    pub(super) fn transmit_in_owner_window(&mut self, slot: u32, slot_start_us: i64) {
        let ring_size = self.get_ring_size();
        let frame = if self.extra_beacon_slot.take_if(|beacon_slot| *beacon_slot == slot).is_some() {
            self.build_beacon(slot)
        } else if self.clock.is_synchronized() && self.owns_slot(slot) {
            let Some(frame) = self.build_owner_frame(slot, slot_start_us) else { return };
            frame
        } else {
            return;
        };
        self.own_windows.retain(|window| window.start_us != slot_start_us);
        self.transmit(&frame, slot_start_us, get_owner_payload_bytes(ring_size));
    }

    fn owns_slot(&mut self, slot: u32) -> bool {
        self.ring.get_owner(slot, self.get_ring_size()) == self.index
    }

    /// Chooses the most useful content for the owner's window (rule G2). Returns `None` if that is what the plan asks for.
    fn build_owner_frame(&mut self, slot: u32, slot_start_us: i64) -> Option<Frame> {
        if self.now_us - self.last_commit.time_us > STALL_BEACON_DELAY_US && self.rng.random_bool(0.5) {
            return Some(self.build_beacon(slot));
        }
        if let Some(term) = self
            .pacemaker
            .get_recent_term(self.now_us, TERM_RELAY_US)
            .filter(|_| (self.election.is_none() || self.is_election_won()) && slot.is_multiple_of(2))
        {
            return Some(Frame::Term(term));
        }
        if let Some(frame) = self.build_complaint().or_else(|| self.build_own_appeal()) {
            return Some(frame);
        }
        let is_polling =
            self.plan.as_ref().is_some_and(|plan| plan.step().poll().is_some() && get_slot(plan.end_us) + 1 >= slot);
        let has_token = is_polling
            || self.now_us - self.last_commit.time_us < COMMIT_RELAY_US
            || slot % (2 * TERM_RELAY_PERIOD) == 1;

        let relays_appeal = !has_token || self.rng.random_bool(0.5);
        let appeal = relays_appeal.then(|| self.build_relayed_appeal()).flatten();
        // A deposed leader must not displace the reports of heights, or liars could make every node believe that it lags.
        let is_planned = self.own_windows.iter().any(|window| window.start_us == slot_start_us);
        if appeal.is_none() && is_planned && !self.pacemaker.is_deposed(self.now_us) {
            return None;
        }
        let frame = appeal.or_else(|| match (is_polling, has_token) {
            (true, _) => self.build_token(),
            (false, true) => self.last_commit.token.clone().map(Frame::Token),
            _ => None,
        });
        let has_live_term = slot.is_multiple_of(TERM_RELAY_PERIOD) && !self.pacemaker.has_failed(self.now_us);
        let term = self.pacemaker.term().filter(|_| has_live_term).map(|term| Frame::Term(*term));
        Some(frame.or(term).unwrap_or_else(|| self.build_beacon(slot)))
    }

    fn build_beacon(&self, slot: u32) -> Frame {
        let is_established = self.clock.is_established(self.now_us);
        let signature = self.sign(&get_beacon_message(&self.ledger.chain_id(), self.index, slot, is_established));
        Frame::Beacon(BeaconFrame { slot, is_established, height: ShortHeight::new(self.ledger.height()), signature })
    }

    /// Returns the aggregate that the current step needs: its running token, or else the last commit's certificate.
    fn build_token(&mut self) -> Option<Frame> {
        let directive = &self.plan.as_ref()?.signed.directive;
        match directive.step {
            Step::Elect { .. } => self.build_election_token(),
            Step::Vote { .. } if directive.height >= self.get_next_height() => self.build_vote_token(),
            _ => self.last_commit.token.clone().map(Frame::Token),
        }
    }

    /// Picks some of the plan's open windows with the node's secret randomness, so that no jammer can aim at them.
    pub(super) fn pick_open_windows(&mut self) {
        let Some(plan) = &self.plan else { return };
        let is_invited =
            plan.step().poll().map_or_else(|| self.needs_open_chunk_window(), |poll| poll.voters.contains(self.index));
        if is_invited {
            let open_windows: Vec<_> = plan.windows.iter().filter(|window| window.sender.is_none()).copied().collect();
            self.own_windows.extend(open_windows.choose_multiple(&mut self.rng, OPEN_WINDOW_PICKS));
            self.own_windows.make_contiguous().sort_by_key(|window| window.start_us);
        }
    }

    /// Returns the node's next window, if it is time to hand its frame to the radio.
    pub(super) fn get_due_window(&self) -> Option<Window> {
        let grid_us = self.clock.to_grid_us(self.now_us)?;
        // The margin covers rounding between the two time scales.
        self.own_windows.front().copied().filter(|window| window.start_us - LEAD_US <= grid_us + 50)
    }

    pub(super) fn transmit_due_windows(&mut self) {
        // The rest of a deposed leader's plan would collide with the election of its successor.
        let is_leader_deposed =
            |plan: &Plan| !matches!(plan.step(), Step::Elect { .. }) && self.pacemaker.is_deposed(self.now_us);
        if !self.own_windows.is_empty() && self.plan.as_ref().is_some_and(is_leader_deposed) && !self.is_left_behind() {
            self.own_windows.clear();
        }
        while let Some(window) = self.get_due_window() {
            self.own_windows.pop_front();
            // A directive with a false `node_count` assigns the windows of other owners.
            if window.start_us % SLOT_US == 0 && !self.owns_slot(get_slot(window.start_us)) {
                continue;
            }
            if let Some(frame) = self.build_window_frame(&window).filter(|_| self.clock.is_synchronized()) {
                self.transmit(&frame, window.start_us, window.payload_bytes);
                if window.purpose != Purpose::Token {
                    self.handle_planned_frame(self.index, frame, window);
                }
            }
        }
    }

    fn build_window_frame(&mut self, window: &Window) -> Option<Frame> {
        let plan = self.plan.as_ref()?;
        match window.purpose {
            Purpose::Directive => Some(Frame::Directive(Box::new(plan.signed.clone()))),
            Purpose::Token => self.build_token(),
            Purpose::Vote if matches!(plan.step(), Step::Elect { .. }) => self.build_endorsement(),
            Purpose::Vote => {
                self.build_vote().filter(|frame| window.sender.is_some() || matches!(frame, Frame::Vote(_)))
            }
            Purpose::Chunk { number } => self.build_chunk(number, window).map(Frame::Chunk),
            Purpose::Missed => self.build_missed_windows(window),
            Purpose::Forward => self.build_forward(window),
            Purpose::SourceSymbol(index) => self.build_symbol(window, Some(index)),
            Purpose::CodedSymbol => self.build_symbol(window, None),
        }
    }

    fn build_symbol(&mut self, window: &Window, source_index: Option<u8>) -> Option<Frame> {
        let assembler = match self.plan.as_ref()?.step() {
            Step::Serve { .. } => self.prepare_served_object()?,
            _ => &self.height_state.body_transfer.as_ref()?.assembler,
        };
        assembler.encode_symbol(window.start_us, source_index).map(Frame::Symbol)
    }

    /// Hands `frame` to the radio, unless it would overrun its window or is too late for it.
    fn transmit(&mut self, frame: &Frame, start_grid_us: i64, max_payload_bytes: usize) {
        let payload = frame.seal(self.link_keys.current(), self.index, get_slot(start_grid_us));
        match self.clock.to_local_us(start_grid_us) {
            Some(start_us) if start_us - self.now_us >= MIN_LEAD_US && payload.len() <= max_payload_bytes => {
                self.counters.transmitted_frames += 1;
                self.counters.transmitted_us += get_airtime_us(payload.len()) as u64;
                self.outputs.push_back(Output::Transmit { start_us, payload });
            }
            _ => {
                tracing::debug!(kind = ?frame.kind(), payload_bytes = payload.len(), max_payload_bytes, "missed a window");
                self.counters.missed_windows += 1;
            }
        }
    }
}
