//! Says whether entries commit at this node and, if not, why.

use slotledger_core_api::{LocalFault, State, Status, StepKind, SubmitError};
use slotledger_crypto::NodeSet;
use slotledger_link::{GridTime, LocalTime};

use crate::leader::NEAR_LAG_BLOCKS;
use crate::node::state::Node;
use crate::peers::{Peer, WEAK_LINK_QUALITY};
use crate::timing::{SLOT_US, Slot};
use crate::voting::ballot::Subject;

impl Node {
    /// Returns whether this node lacks committed blocks. A plan that publishes a certificate is one height ahead.
    pub(in crate::node) fn is_lagging(&self) -> bool {
        let is_publishing =
            self.schedule().is_some_and(|schedule| schedule.plan.certificate.is_some()) && self.ballot().is_some();
        self.network_height.estimate_height(self.now) > self.chain.height() + u64::from(is_publishing)
            || self.has_proof_of_lag()
    }

    /// A leader invites the nodes that it has not heard to the open windows of a poll (rule J1). That shows a dead
    /// transmitter if this node receives that leader well, and no relay passes on its vote.
    pub(in crate::node) fn compute_unheard_slots(&self) -> Option<(Slot, Slot)> {
        let vote_slot = self.grid.peers[self.signer.index].reputation.vote_slot();
        // A node that is not heard cannot ask for a block that it has missed, and then verifies no certificate.
        let has_progress = !self.is_stalled(self.now) || self.is_lagging();
        let slots = self.health.unheard_slots().filter(|&(first_slot, _)| vote_slot < first_slot && has_progress);
        let plan = self.grid.plan.as_ref().filter(|plan| plan.is_obeyed() || self.is_lagging() && plan.is_followed());
        let poll = plan.filter(|plan| plan.schedule().plan.has_proposal());
        let Some(schedule) = poll.map(|plan| plan.schedule()) else { return slots };
        let (invitees, leader, slot) =
            (schedule.get_invitees(), &self.grid.peers[schedule.plan.leader], schedule.start.slot());
        if invitees.contains(self.signer.index) {
            let is_link_good = leader.link.quality() > WEAK_LINK_QUALITY
                && leader.link.owner_slot() >= Some(slot.saturating_sub(self.timing.get_offline_slots()));
            return if is_link_good { Some((slots.map_or(slot, |(first_slot, _)| first_slot), slot)) } else { slots };
        }
        // Only a poll with new batches may omit the open windows although some node is not heard.
        let is_renewal = self.ballot().is_some_and(|ballot| matches!(ballot.subject, Subject::Renew));
        slots.filter(|_| invitees.is_empty() && !is_renewal)
    }

    pub(in crate::node) fn is_disk_blocked(&self, now: LocalTime) -> bool {
        self.health.is_sync_overdue(now) && !self.outbox.are_all_synced()
    }

    /// Returns why this node's own entries do not commit although those of others may.
    fn find_local_fault(&self, now: LocalTime) -> Option<LocalFault> {
        (self.is_disk_blocked(now).then_some(LocalFault::DiskBlocked))
            .or(self.health.is_left_out(now).then_some(LocalFault::LeftOut))
            .or(self.health.is_unheard(&self.timing).then_some(LocalFault::Unheard))
    }

    /// Returns whether the committee at this node's height has this node with its key, in a history that it trusts.
    pub(in crate::node) fn is_member(&self) -> bool {
        self.signer.is_member_of(self.chain.ledger().committee()) && !self.committee_trust.is_awaited()
    }

    /// Returns the members that were heard during the last two rotations, this node included. Four rotations count while
    /// an idle ledger has a lease, because polls are rare then.
    pub(in crate::node) fn get_heard_nodes(&self, now: LocalTime) -> NodeSet {
        let (slot, is_stalled) = (self.link.to_grid(now).unwrap_or_default().slot(), self.is_stalled(now));
        let rotation_slots = self.timing.node_count() as Slot;
        let recent_slot = slot.saturating_sub(self.timing.get_offline_slots() - rotation_slots);
        let earlier_slot = recent_slot.saturating_sub(2 * rotation_slots);
        let is_idle = self.grid.leadership.is_ledger_idle() && !is_stalled;
        let is_heard = |peer: &Peer| {
            // In a stall, the plans of rivals overlap, so a lent window can name the wrong sender.
            peer.link.heard_slot() >= Some(if is_idle { earlier_slot } else { recent_slot })
                && (!is_stalled || peer.link.owner_slot() >= Some(earlier_slot))
        };
        let members = self.chain.ledger().committee().members();
        members.iter().filter(|&node| node == self.signer.index || is_heard(&self.grid.peers[node])).collect()
    }

    /// Returns the members beyond this node's range whose votes are in the latest certificate, while the ledger runs.
    fn list_relayed_voters(&self, now: LocalTime) -> NodeSet {
        let (peers, members) = (&self.grid.peers, self.chain.ledger().committee().members());
        peers.filter_nodes(if self.is_stalled(now) { NodeSet::new() } else { members }, |peer| {
            peer.is_relayed_voter(self.timing.get_offline_slots())
                && peers.rounds().count_rounds_since(GridTime::of_slot(peer.reputation.vote_slot() + 1)) <= 1
        })
    }

    /// Refuses entries that could not go on air for an unknown time (rule R8). A node that has missed a few blocks refuses none.
    pub(in crate::node) fn check_admission(&self) -> Result<(), SubmitError> {
        match self.get_state(self.now) {
            _ if !self.mempool.is_recovered() => Err(SubmitError::NotRecovered),
            _ if self.is_disk_blocked(self.now) => Err(SubmitError::DiskBlocked),
            State::Synchronizing | State::CatchingUp | State::NotAMember | State::Joining => {
                Err(SubmitError::OutOfSync)
            }
            // In a short stall, lost frames can hide a few members of a bare quorum.
            State::NoQuorum if self.is_stall_long(self.now) && !self.has_paused(self.now) => Err(SubmitError::NoQuorum),
            _ => Ok(()),
        }
    }

    /// Returns whether the next certificate is overdue.
    pub(in crate::node) fn is_stalled(&self, now: LocalTime) -> bool {
        self.count_stall_slots(now) > 0
    }

    /// Returns whether this node has verified no certificate for three leases, which is nearly the deadline.
    fn is_stall_long(&self, now: LocalTime) -> bool {
        self.count_uncertified_slots(now) > (3 * self.timing.get_max_lease_slots()).into()
    }

    /// Returns for how long the ledger has been stalled, which is negative while it runs.
    pub(in crate::node) fn count_stall_slots(&self, now: LocalTime) -> i64 {
        let timeout_slots = self.timing.get_max_lease_slots() + self.timing.get_entry_timeout_slots();
        self.count_uncertified_slots(now) - i64::from(timeout_slots)
    }

    /// A node that has just booted expects a certificate only once it has a grid.
    fn count_uncertified_slots(&self, now: LocalTime) -> i64 {
        (now - if self.mempool.is_recovered() { self.health.certificate_time() } else { self.health.quorum_time() })
            / SLOT_US
    }

    /// Returns whether only a plan, which is one member's word, shows a lag, and heartbeats from the stall refute it.
    fn is_plan_height_refuted(&self, now: LocalTime) -> bool {
        // Earlier heartbeats may be from the time in which this node was still current.
        let age_slots = self.count_uncertified_slots(now) - i64::from(self.timing.get_entry_timeout_slots());
        let age_slots = age_slots.clamp(0, self.timing.get_offline_slots().into()) as Slot;
        self.network_height.confirmed_height() <= self.chain.height()
            && !self.has_proof_of_lag()
            && self.has_level_peers_since(self.link.to_grid(now).unwrap_or_default().slot().saturating_sub(age_slots))
    }

    fn get_state(&self, now: LocalTime) -> State {
        let is_stalled = self.is_stalled(now);
        let is_far_behind = self.network_height.estimate_height(now) > self.chain.height() + NEAR_LAG_BLOCKS;
        let is_long_behind = self.is_stall_long(now) || is_stalled && is_far_behind;
        let has_leader = self.link.to_grid(now).and_then(|time| self.grid.leadership.get_tenure_at(time)).is_some();
        let is_listed = self.signer.is_member_of(self.chain.ledger().committee());
        // After a rotation that it lacks, a laggard can read no plan for a while.
        let is_lagging = self.is_lagging()
            || self.get_claimed_rotation().min(self.network_height.last_plan_height()) > self.chain.height();
        if self.link.is_key_missing() && !is_listed && !self.is_joining() && !self.committee_trust.is_installed {
            State::NotAMember
        } else if self.is_disk_blocked(now) {
            State::Stalled
        } else if !self.link.is_synchronized() {
            State::Synchronizing
        } else if is_lagging && (!self.mempool.is_recovered() || is_long_behind && !self.is_plan_height_refuted(now))
            || self.committee_trust.is_awaited()
            || self.committee_trust.is_installed
        {
            State::CatchingUp
        } else if self.is_joining() {
            State::Joining
        } else if !is_listed {
            State::NotAMember
        } else if is_stalled && self.get_heard_nodes(now).len() < self.chain.ledger().committee().quorum() {
            State::NoQuorum
        } else if is_stalled && !has_leader {
            State::Electing
        } else if is_stalled || self.find_local_fault(now).is_some() {
            State::Stalled
        } else if !self.mempool.is_recovered() {
            State::Recovering
        } else {
            State::Ready
        }
    }

    /// Returns whether the next tick is so late that the process must have been paused.
    pub(in crate::node) fn has_paused(&self, now: LocalTime) -> bool {
        (now - self.next_tick) / SLOT_US > self.timing.get_max_lease_slots().into()
    }

    pub(in crate::node) fn build_status(&self, now: LocalTime) -> Status {
        let time = self.link.to_grid(now);
        let plan = self.grid.plan.as_ref().filter(|plan| time < Some(plan.schedule().end + SLOT_US));
        let step = plan.map(|plan| match self.ballot().map(|ballot| &ballot.subject) {
            _ if plan.schedule().plan.proposal.is_none() => StepKind::Idle,
            _ if !plan.schedule().plan.has_proposal() => StepKind::Collect,
            Some(Subject::Renew) => StepKind::Elect,
            Some(Subject::Notarize { .. }) => StepKind::Notarize,
            _ => StepKind::Finalize,
        });
        Status {
            state: self.get_state(now),
            local_fault: self.find_local_fault(now),
            is_recovered: self.mempool.is_recovered(),
            is_resuming: self.health.is_resuming() || self.has_paused(now),
            verified_height: self
                .network_height
                .get_verified_height(now)
                .max(self.proof_receiver.get_committed_height())
                .max(self.chain.height()),
            is_clock_synchronized: self.link.is_synchronized(),
            slot: time.map(|time| (time.slot(), self.link.get_owner(time.slot()))),
            leader: time
                .and_then(|time| self.grid.leadership.get_tenure_at(time))
                .map(|tenure| tenure.leader)
                .or(self.health.leader()),
            step,
            voters: plan.map(|plan| plan.get_heard_voters()).unwrap_or_default(),
            heard_nodes: self.get_heard_nodes(now).union(&self.list_relayed_voters(now)),
            ready_depots: self.list_ready_depots(now),
            lacks_trusted_committee: self.committee_trust.is_awaited(),
            commit_age_us: now - self.health.commit_time(),
            pending_count: self.mempool.count_pending(),
            // Without the link key, every frame is invalid.
            is_jamming_suspected: self.health.has_many_invalid_frames(now)
                && self.is_member()
                && !self.link.is_key_missing(),
            is_link_key_missing: self.link.is_key_missing(),
            suspects: self.grid.peers.suspects(),
            coordinators: self.list_coordinator_statuses(time.unwrap_or_default().slot()),
            download: self.state_sync.get_status(),
            is_disk_lost: self.mempool.recovery().is_disk_lost(self.chain.ledger()),
            awaited_depots: self.mempool.recovery().list_awaited_depots(self.chain.ledger()),
            voted_height: self.vote_log.get_voted_height(),
            peers: self.list_peer_statuses(now),
            airtime: self.airtime.as_ref().map(|budget| budget.get_status()),
            counters: self.counters,
        }
    }
}
