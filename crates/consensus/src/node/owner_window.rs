//! Fills this node's owner window, which no leader controls (rules G2, C1, C3 and S2).

use rand::Rng;
use slotledger_link::{Demand, GridTime, SlotUse};

use super::Node;
use crate::timing::Slot;
use crate::wire::{Bulletin, Frame, Position, Report};

impl Node {
    pub(super) fn fill_owner_window(&mut self, slot: Slot) {
        let start = GridTime::of_slot(slot);
        let frame = (self.link.get_owner(slot) == self.signer.index).then(|| self.build_owner_frame(slot));
        let demand = match &frame {
            Some(Frame::Appeal(..) | Frame::Vote(..)) => Demand::Urgent,
            Some(Frame::Bulletin(report, _)) if report.has_complaint || report.progress.is_lagging() => Demand::Urgent,
            _ => Demand::Normal,
        };
        match (self.link.poll_slot(self.now, slot, demand), frame) {
            (SlotUse::Link(payload), _) => self.transmit_payload(start, payload),
            (SlotUse::Free, Some(frame)) => {
                self.transmit_payload(start, self.link.seal_owner(slot, &frame.to_bytes()));
                if let Frame::Vote(_, signature) = frame {
                    self.handle_vote(self.signer.index, signature);
                }
            }
            _ => {}
        }
    }

    /// Returns whether this node has gone without service for too long within the current term.
    fn has_complaint(&self, report: &Report, slot: Slot) -> bool {
        let Some(term_slots) = self.grid.leadership.tenure().and_then(|tenure| slot.checked_sub(tenure.start)) else {
            return false;
        };
        let (committed, complaint_slots) = (self.chain.ledger(), self.timing.get_complaint_slots());
        let has_waited = |ledger, min_slots| {
            let oldest_time = self.mempool.get_oldest_time(committed, ledger);
            oldest_time.is_some_and(|time| self.count_slots_since(time).min(term_slots) >= min_slots)
        };
        let is_unserved = self.count_slots_since(self.health.commit_time).min(term_slots) >= complaint_slots;
        match report.progress.is_lagging() {
            true if is_unserved || self.has_missed_plans() && has_waited(committed, complaint_slots / 2) => true,
            true if !self.mempool.is_recovered() => false,
            _ => has_waited(self.get_latest_ledger(), complaint_slots) || has_waited(committed, 2 * complaint_slots),
        }
    }

    fn build_owner_frame(&mut self, slot: Slot) -> Frame {
        let (start, report) = (GridTime::of_slot(slot), self.build_report());
        let report = Report { has_complaint: self.has_complaint(&report, slot), ..report };
        // In a long stall every depot has an appeal, which would leave no room for what ends a disagreement.
        let is_stalled = self.count_slots_since(self.health.quorum_time) > self.timing.get_max_lease_slots();
        let yields_window = is_stalled && !self.is_lagging() && self.rng.random_bool(0.5);
        if let Some(heard) = self.get_own_appeal().filter(|_| !yields_window) {
            return Frame::Appeal(report, heard.appeal.clone());
        }
        if !report.has_complaint && !report.progress.is_lagging() || yields_window {
            let repeats_certificate = slot <= self.grid.repetition_end || is_stalled && self.rng.random_bool(0.3);
            let served_height = self.catch_up.get_served_height(slot, self.chain.height());
            let window = self.schedule().and_then(|schedule| schedule.find_window(start, 0)).copied();
            let is_required = self.ballot().is_some_and(|ballot| ballot.required.contains(self.signer.index));
            let frame = (window
                .filter(|_| is_required || served_height.is_none())
                .and_then(|window| self.build_frame(&window)))
            .or_else(|| {
                self.build_segment_symbol(Position::Chain(served_height?), 1, start, self.timing.get_owner_body_bytes())
            })
            .or_else(|| {
                let (id, votes) = self.proposals.get_latest_certificate().filter(|_| repeats_certificate)?;
                Some(Frame::Aggregate(id[0], votes))
            });
            if let Some(frame) = frame {
                return frame;
            }
        }
        let relay = if report.progress.is_lagging() { self.sample_neighbor() } else { None };
        Frame::Bulletin(report, Bulletin { position: self.get_position(), relay, profile: Some(self.get_profile()) })
    }
}
