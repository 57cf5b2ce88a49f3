//! The entry points through which a driver runs the node.

use std::ops::RangeInclusive;

use slotledger_core_api::{
    Core, Hold, JobResult, LinkMeasurement, Output, Status, SubmissionNumber, SubmitError, Write, WriteId,
};
use slotledger_ledger::{Date, EncodedEntry, Ledger};
use slotledger_link::LocalTime;

use super::jobs::Computed;
use super::state::Node;
use crate::active_plan::ActivePlan;
use crate::mempool::QueueLimits;
use crate::timing::SLOT_US;

impl Core for Node {
    fn handle_frame(&mut self, now_us: i64, frame_start_us: i64, payload: &[u8]) {
        self.now = LocalTime(now_us);
        self.health.record_reception(self.now);
        self.receive_frame(LocalTime(frame_start_us), payload);
    }

    fn handle_timer(&mut self, now_us: i64) {
        self.now = LocalTime(now_us);
        if self.now >= self.next_tick {
            self.handle_tick();
        }
        self.request_sum();
        self.run_leader();
        self.transmit_due_windows();
    }

    fn next_timer_us(&self) -> i64 {
        let window_time = self.grid.plan.as_ref().and_then(ActivePlan::get_next_time);
        let grid_time = window_time.into_iter().chain(self.get_leader_time()).min();
        let time =
            grid_time.and_then(|time| self.link.to_local(time)).map_or(self.next_tick, |time| time.min(self.next_tick));
        time.max(self.now + 1).0
    }

    fn submit(&mut self, now_us: i64, ticket: SubmissionNumber, entry: EncodedEntry) -> Result<(), SubmitError> {
        self.now = LocalTime(now_us);
        if entry.get_offline_tag().is_none() {
            self.check_admission()?;
            self.detect_pause();
            if self.health.is_resuming() {
                return Err(SubmitError::OutOfSync);
            }
            let model = self.chain.load_model(self.chain.height() + 1);
            if !entry.is_overtaking() {
                let is_loaded = self.grid.leadership.is_loaded(self.get_slot());
                let max_age_us = is_loaded.then(|| i64::from(self.timing.get_max_queue_slots()) * SLOT_US);
                let (committed, latest) = (self.chain.ledger(), self.get_latest_ledger());
                let large_entry_factor = self.grid.peers.compute_large_entry_factor(committed);
                let limits = QueueLimits { max_age_us, large_entry_factor };
                self.mempool.check_room(&entry, committed, latest, &model, limits, self.now)?;
            }
        }
        let write_id = self.outbox.request_write(Write::Pending(ticket, entry.clone()));
        self.mempool.push_entry(ticket, entry, write_id, self.now);
        Ok(())
    }

    fn handle_synced(&mut self, now_us: i64, id: WriteId) {
        self.now = LocalTime(now_us);
        let had_vote = self.get_vote().is_some();
        self.outbox.record_sync(id);
        self.health.record_sync(self.now);
        let sendable_count = self.mempool.count_sendable(self.chain.ledger());
        self.mempool.record_sync(id);
        if self.mempool.count_sendable(self.chain.ledger()) > sendable_count {
            self.offer_late_entries();
        }
        if self.vote_log.record_sync(id) {
            self.mempool.release_boot_entry();
            self.host_speed.finish_sync(self.now);
        }
        if !had_vote {
            self.release_vote();
        }
    }

    fn handle_computed(&mut self, now_us: i64, result: JobResult) {
        self.now = LocalTime(now_us);
        let result = self.link.handle_computed(self.now, result);
        self.follow_link();
        let Some(result) = result else { return };
        match *result.downcast().expect("every job is the link's or the node's") {
            Computed::Plan(plan, request_time) => {
                self.host_speed.record_verification(self.now - request_time);
                if let Some((plan, start, object)) = plan {
                    let inline = plan.proposal.zip(plan.find_inline_proposal().cloned());
                    let certificate = plan.certificate;
                    self.handle_plan(*plan, start, object);
                    inline.into_iter().for_each(|(id, inline)| self.handle_inline_proposal(id, inline));
                    self.grid.published_votes = certificate.or(self.grid.published_votes);
                }
            }
            Computed::Ballot(result, request_time) => self.open_ballot(result, request_time),
            Computed::Certificate(Some((ballot, votes))) => self.apply_certificate(&ballot, votes),
            Computed::Sum(plan_id, summation) => self.apply_sum(plan_id, &summation),
            Computed::Download(downloader, outcome) => self.apply_download(downloader, *outcome),
            Computed::Segment(segment) => self.apply_segment(*segment),
            Computed::Proof(proof) => self.apply_proof(proof),
            Computed::HeightProof(proof) => {
                proof.into_iter().for_each(|(statement, aggregate)| self.apply_height_proof(statement, aggregate))
            }
            Computed::NeighborList(list) => {
                list.into_iter().for_each(|(owner, signed)| self.apply_neighbor_list(owner, *signed))
            }
            Computed::OtherResult(result) => self.apply_other_result(result),
            Computed::Bid(Some(bid)) => self.add_verified_bid(bid),
            Computed::SubmissionNumber(draw, ticket) => self.candidacy.set_ticket(draw, ticket),
            Computed::Attestation(block) => block.iter().for_each(|block| self.apply_attestation(block)),
            Computed::Offer(offer) => {
                if let Some(term) = &mut self.grid.own_term {
                    term.finish_verification(offer);
                }
            }
            Computed::OverheardBatch(batch) => {
                batch.into_iter().for_each(|batch| self.grid.censorship.add_batch(*batch))
            }
            Computed::Decoded(decoded) => self.apply_decoded(decoded),
            Computed::Sealed(sealed) => self.sealer.add_sealed(sealed),
            Computed::PairKey(peer, key) => self.pair_keys.finish_derivation(peer, key),
            Computed::Support(Some(support)) => {
                self.grid.leadership.join_term(support, self.link.to_grid(self.now).unwrap_or_default());
                self.review_obedience();
                self.decide_vote();
            }
            Computed::Support(None) | Computed::Certificate(None) | Computed::Bid(None) => {}
        }
    }

    fn set_hold(&mut self, now_us: i64, hold: Option<Hold>, reviewed_dates: RangeInclusive<Date>) {
        if self.mempool.set_hold(hold, reviewed_dates, LocalTime(now_us)) {
            self.sealer.discard_batches();
        }
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.outbox.pop_output().or_else(|| self.link.poll_job().map(Output::Compute))
    }

    fn ledger(&self) -> &Ledger {
        self.chain.ledger()
    }

    fn get_status(&self, now_us: i64) -> Status {
        self.build_status(LocalTime(now_us))
    }

    fn list_link_measurements(&self) -> Vec<LinkMeasurement> {
        self.grid.survey.list_measurements(self.grid.ticked_slot.unwrap_or_default())
    }
}
