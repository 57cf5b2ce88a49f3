//! Follows the ledger's coordinators, and judges their terms (rules O3 to O6).

use slotledger_core_api::CoordinatorStatus;
use slotledger_crypto::NodeIndex;
use slotledger_link::GridTime;

use super::jobs::Computed;
use super::state::Node;
use crate::batch::OfferedBatch;
use crate::election::censorship::{CensorshipMonitor, OverheardBatch};
use crate::election::suspicion::TermId;
use crate::schedule::Duty;
use crate::timing::{SLOT_US, Slot};
use crate::wire::{Frame, Progress, UnscheduledBatch};

impl Node {
    /// Reads the coordinators from the ledger, and judges the one that leads in `slot`.
    pub(super) fn review_coordinators(&mut self, slot: Slot) {
        let coordinators = self.chain.ledger().list_coordinators();
        let online_nodes =
            coordinators.iter().copied().filter(|&node| self.is_coordinator_online(node, slot)).collect();
        self.review_censorship(&coordinators, slot);
        self.grid.leadership.update_roster(coordinators, online_nodes, self.grid.censorship.is_suspended(slot));
        let term = self.find_coordinator_term(slot);
        let is_failing = term.is_some_and(|(_, start)| self.is_term_failing(start, slot));
        if let Some((leader, _)) = term.filter(|_| self.grid.leadership.roster().contains(self.signer.index)) {
            let time = GridTime::of_slot(slot.saturating_sub(2 * self.get_pace_slots()));
            self.grid.suspicions.record_backlog(leader, self.grid.peers.count_waiting_depots(time, 0), slot);
        }
        let is_lagging = term.is_some() && self.is_lagging();
        self.grid.suspicions.review_term(term, is_lagging, is_failing, slot, &self.timing);
    }

    /// Judges the forwarded batch in `slot`. A new list of `coordinators` starts without evidence against it.
    fn review_censorship(&mut self, coordinators: &[NodeIndex], slot: Slot) {
        let (roster, is_current) = (self.grid.leadership.roster(), !self.is_lagging() && self.hears_owners(slot));
        if roster.coordinators() != coordinators {
            self.grid.censorship = CensorshipMonitor::default();
        }
        let ledger = self.chain.ledger();
        self.grid.censorship.retain_batches(|offer| {
            roster.is_active() && offer.continues(ledger) && !ledger.has_work_debt(offer.batch.depot)
        });
        if self.grid.censorship.list_offers().next().is_some() && !self.is_quorum_running(slot) {
            self.grid.censorship.postpone_batches();
        } else if is_current {
            self.grid.censorship.review_batch(slot, &self.timing);
        }
    }

    /// Returns whether a quorum has signed a certificate lately, or has used its owner windows since the ledger stalled.
    fn is_quorum_running(&self, slot: Slot) -> bool {
        let stall_slots = self.count_stall_slots(self.now);
        if stall_slots <= 0 {
            return true;
        }
        let (committee, min_slot) = (self.chain.ledger().committee(), slot.saturating_sub(stall_slots as Slot));
        let mut nodes =
            self.grid.peers.filter_nodes(committee.members(), |peer| peer.link.owner_slot() >= Some(min_slot));
        nodes.insert(self.signer.index);
        nodes.len() >= committee.quorum()
    }

    /// Verifies the overheard `batch` of `depot`, to forward it from `due_slot` on unless it commits (rule O5).
    pub(super) fn monitor_batch(&mut self, depot: NodeIndex, batch: &UnscheduledBatch, due_slot: Slot) {
        if self.grid.leadership.roster().is_active()
            && let Some(offer) = OfferedBatch::decode_unscheduled(depot, batch, self.chain.ledger(), None)
            && !self.grid.censorship.advance_batch(depot, due_slot)
        {
            let batch = Box::new(OverheardBatch { offer, encoded: batch.clone(), due_slot });
            let (ledger, signer) = (self.chain.ledger().clone(), self.signer.clone());
            self.outbox.request_job(self.now + 10 * SLOT_US, move || {
                Computed::OverheardBatch(batch.offer.verify_signature(&ledger, &signer.scheme).then_some(batch))
            });
        }
    }

    /// Returns the batch that this node forwards in its owner window in `slot`. A laggard's batches may have committed.
    pub(super) fn build_forwarded_batch(&mut self, slot: Slot) -> Option<Frame> {
        let (may_repeat, latest) =
            (self.get_own_unscheduled_batch(false).is_none(), self.chain.view().get_tip_ledger());
        let is_unproposed = |offer: &OfferedBatch| offer.continues(latest);
        let (depot, batch) =
            self.grid.censorship.select_batch(slot, may_repeat, is_unproposed, &self.timing, &mut self.rng)?;
        let window = self.schedule().and_then(|schedule| schedule.find_window(GridTime::of_slot(slot), 0));
        let is_voter = window.is_some_and(|window| window.duty == Duty::Vote);
        (!is_voter && !self.is_lagging()).then_some(Frame::ForwardedBatch(depot, batch))
    }

    /// Returns whether `node` was heard lately, and does not need minutes to catch up.
    fn is_coordinator_online(&self, node: NodeIndex, slot: Slot) -> bool {
        let peer = &self.grid.peers[node];
        node == self.signer.index
            || slot < peer.link.active_slot().max(self.grid.start_slot) + self.timing.get_offline_slots()
                && !matches!(peer.progress.state(), Progress::FarBehind(_) | Progress::Downloading(_))
    }

    /// Returns the term of another coordinator that runs in `slot`. Traffic without plans in the place of the next term
    /// shows that its leader hides from this node.
    fn find_coordinator_term(&self, slot: Slot) -> Option<TermId> {
        let leadership = &self.grid.leadership;
        let term = match leadership.get_vacancy(slot) {
            None => leadership.tenure().map(|tenure| (tenure.leader, tenure.start)),
            Some(vacancy) => {
                let is_first_term = leadership.is_handover_due()
                    && slot < vacancy.start + leadership.get_pace(0).get_turn_slots(&self.timing);
                leadership.find_next_leader().filter(|_| is_first_term).map(|node| (node, vacancy.start))
            }
        };
        term.filter(|&(leader, _)| leader != self.signer.index && leadership.roster().contains(leader))
    }

    /// Returns whether an honest depot has waited for four rounds of the term from `start`: this one, or one of more
    /// than `f`. Fewer may all be liars. A leader that hides its plans from this node for as long fails too.
    fn is_term_failing(&self, start: Slot, slot: Slot) -> bool {
        let wait_slots = 4 * self.get_pace_slots() + 2 * self.grid.leadership.extension_slots();
        let Some(min_slot) = slot.checked_sub(wait_slots).filter(|&min_slot| min_slot >= start) else { return false };
        let committed = self.chain.ledger();
        let is_own_entry_late = self.mempool.is_recovered()
            && self
                .get_neglect_start(self.get_latest_ledger())
                .is_some_and(|time| self.count_slots_since(time) >= wait_slots);
        let waiting_count = self.grid.peers.count_waiting_depots(GridTime::of_slot(min_slot), 0);
        (is_own_entry_late
            || self.count_unplanned_slots() >= wait_slots
            || waiting_count > committed.committee().max_faulty())
            && self.hears_owners(slot)
    }

    /// Returns whether this node asks for the next coordinator's turn in `slot`: it suspects the leader, or it is a
    /// coordinator that could replace an elected one.
    pub(super) fn is_turn_contested(&self, slot: Slot) -> bool {
        let (leadership, roster) = (&self.grid.leadership, self.grid.leadership.roster());
        self.find_coordinator_term(slot)
            .is_some_and(|(leader, _)| self.grid.suspicions.count_failures(leader, slot) > 0)
            || roster.is_active()
                && roster.contains(self.signer.index)
                && leadership.tenure().is_some_and(|tenure| !roster.contains(tenure.leader))
                && self.mempool.is_recovered()
                && !self.is_lagging()
                && self.candidacy.has_airtime()
    }

    pub(super) fn list_coordinator_statuses(&self, slot: Slot) -> Vec<CoordinatorStatus> {
        let describe_coordinator = |&depot: &NodeIndex| CoordinatorStatus {
            depot,
            is_online: self.is_coordinator_online(depot, slot),
            failed_term_count: self.grid.suspicions.count_failures(depot, slot),
        };
        self.grid.leadership.roster().coordinators().iter().map(describe_coordinator).collect()
    }
}
