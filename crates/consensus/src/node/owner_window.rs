//! Fills this node's owner window, which no leader controls (rules G2, C1, C2 and S2).

use rand::Rng;
use slotledger_link::{Demand, GridTime, SlotUse};

use super::Node;
use crate::timing::Slot;
use crate::wire::{Bulletin, DivergenceState, Frame, Position, Progress, Report, SizeClass};

impl Node {
    pub(super) fn fill_owner_window(&mut self, slot: Slot) {
        let start = GridTime::of_slot(slot);
        let frame = (self.link.get_owner(slot) == self.signer.index).then(|| self.build_owner_frame(slot));
        let demand = match &frame {
            Some(Frame::Appeal(..) | Frame::Vote(..)) => Demand::Urgent,
            Some(Frame::Bulletin(report, _)) if report.has_complaint || report.progress.is_lagging() => Demand::Urgent,
            _ => Demand::Normal,
        };
        let may_transmit = frame.is_some() || self.link.is_guest_slot(self.now, slot);
        let proof_body = may_transmit.then(|| self.build_proof_body(slot, demand)).flatten();
        let demand = if proof_body.is_some() { Demand::Cleartext } else { demand };
        match (self.link.poll_slot(self.now, slot, demand), frame) {
            (SlotUse::Free, _) if let Some(body) = proof_body => {
                self.transmit_payload(start, self.link.encode_cleartext(&body))
            }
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

    fn build_owner_frame(&mut self, slot: Slot) -> Frame {
        let (start, report) = (GridTime::of_slot(slot), self.build_report());
        // The proposal may still be on its way.
        let is_transient = matches!(report.progress, Progress::Busy | Progress::Incomplete(_));
        let report = if is_transient {
            Report { progress: Progress::READY, request: SizeClass::default(), ..report }
        } else {
            report
        };
        // In a long stall every depot has an appeal, which would leave no room for what ends a disagreement.
        let is_stalled = self.count_slots_since(self.health.quorum_time) > self.timing.get_max_lease_slots();
        let yields_window = is_stalled && !self.is_lagging() && self.rng.random_bool(0.5);
        // Only a bulletin carries the state.
        let reports_divergence = self.get_divergence_state() != DivergenceState::None && self.rng.random_bool(0.5);
        // Before the first plan no leader hears an appeal, and the candidates wait for the heights in the bulletins.
        let needs_bulletin = reports_divergence || self.chain.height() == 0 && self.schedule().is_none();
        if let Some(appeal) = self.get_own_appeal(false).filter(|_| !yields_window && !needs_bulletin) {
            return Frame::Appeal(report, appeal.clone());
        }
        let is_free = !report.has_complaint && !report.progress.is_lagging() || yields_window;
        // The poll counts on a scheduled vote, which carries the complaint too.
        let is_voter = self.get_vote().is_some()
            && self.schedule().is_some_and(|schedule| schedule.find_window(start, 0).is_some());
        let is_repeater = slot <= self.grid.repetition_end && !report.progress.is_lagging();
        if is_free || is_voter || is_repeater {
            let repeats_certificate = slot <= self.grid.repetition_end || is_stalled && self.rng.random_bool(0.3);
            let served_height = self.catch_up.get_served_height(slot, self.chain.height()).filter(|_| is_free);
            let window = self.schedule().and_then(|schedule| schedule.find_window(start, 0)).copied();
            let is_required = self.ballot().is_some_and(|ballot| ballot.required.contains(self.signer.index));
            let frame = (window
                .filter(|_| is_required || served_height.is_none())
                .and_then(|window| self.build_frame(&window)))
            .or_else(|| self.build_result_frame(slot))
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
        let relay = self.sample_neighbor();
        Frame::Bulletin(
            report,
            Bulletin {
                position: self.get_position(),
                relay,
                weak_link_count: self.count_weak_links(slot),
                profile: Some(self.get_profile()),
            },
        )
    }
}
