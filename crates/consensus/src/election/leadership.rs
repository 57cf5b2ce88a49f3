//! Who may schedule the lent time: leases, complaints, and the succession after a vacancy (rules L1 to L7).

use slotledger_crypto::{Digest, NodeIndex, NodeSet};
use slotledger_link::GridTime;

use super::fallback::FallbackOrder;
use super::lottery::{Bids, LOTTERY_SLOTS, PERIOD_SLOTS};
use super::pace::Pace;
use super::roster::Roster;
use super::standby::{Ending, is_choice_plausible, is_promotion_due, select_standby};
use super::term::{Term, is_recall};
use super::traffic::Traffic;
use super::vacancy::{FIRST_PLAN_SLOTS, Vacancy, VacancyCause};
use crate::timing::{Slot, Timing};
use crate::wire::{Bid, Claim, Draw, Lease, Standby};

/// A ledger is idle after this long without a block (rule E4).
pub const IDLE_LEDGER_SLOTS: Slot = 300;
/// A voter allows this many steps of the pace at once, since it may have missed a certificate.
const MAX_PACE_STEP_COUNT: Slot = 2;
const MAX_STARVATION_TERM_COUNT: u8 = 3;
/// A silence timeout ends on a multiple of this, so that nodes agree on it although they heard different last frames.
const SILENCE_QUANTUM_SLOTS: Slot = 6;

/// Verified votes of more than `f` nodes, which are too few for a certificate.
#[derive(Clone, Copy, Debug)]
pub struct Support {
    /// The lease or trial under which they were cast.
    pub tenure: Lease,
    /// The lease that they grant, if they lack at most `f / 4` votes. Liars can hardly get those without a quorum's.
    pub endorsed_lease: Option<Lease>,
}

/// One node's view of who leads.
#[derive(Clone, Debug)]
pub struct Leadership {
    timing: Timing,
    /// The latest lease with a certificate, and how its term ended.
    lease: Option<(Lease, Ending)>,
    term: Option<Term>,
    /// The standby of the next term.
    next_standby: Option<Standby>,
    /// The length of a small round.
    round_slots: Slot,
    /// The extension for the size of the latest proposal.
    extension_slots: Slot,
    /// The last term in which this node, as the standby, has started a second trial.
    retried_term: Option<u32>,
    fallback: FallbackOrder,
    members: NodeSet,
    roster: Roster,
    /// The slot from which every term has been a coordinator's, and has ended early.
    dispute_start: Slot,
    /// The number of consecutive terms that this node has ended as a censorship observer.
    starvation_term_count: u8,
    vacancy: Option<Vacancy>,
    /// The cause of the vacancy before the current term.
    previous_cause: Option<VacancyCause>,
    bids: Bids,
    /// The time of the latest frame in lent time, other than a bid.
    frame_time: GridTime,
    traffic: Traffic,
    /// The start of the last term that this node joined for its votes.
    joined_start: Slot,
    /// The last lease that nearly a quorum has granted. This node grants it too, however it has seen the earlier terms.
    endorsed_lease: Option<Lease>,
    /// The end of the last plan that this node obeyed.
    plan_end: GridTime,
    /// The time since this node's last commit.
    commit_age_slots: Slot,
    is_rugged: bool,
}

impl Leadership {
    /// Returns the view of a node that joins a grid at `now`.
    pub fn new(timing: Timing, now: GridTime) -> Self {
        Self {
            timing,
            lease: None,
            term: None,
            next_standby: None,
            round_slots: Pace::get_ordinary_limit(&timing).to_slots(),
            extension_slots: 0,
            retried_term: None,
            fallback: FallbackOrder::new(now.slot()),
            members: NodeSet::full(timing.node_count()),
            roster: Roster::default(),
            dispute_start: now.slot(),
            starvation_term_count: 0,
            vacancy: Some(Vacancy {
                start: now.slot(),
                cause: VacancyCause::Expiry,
                term: None,
                standby: None,
                reserved_slots: 0,
            }),
            previous_cause: None,
            bids: Bids::default(),
            frame_time: now,
            traffic: Traffic::new(now),
            joined_start: 0,
            endorsed_lease: None,
            plan_end: now,
            commit_age_slots: 0,
            is_rugged: false,
        }
    }

    /// Adapts to another ring.
    pub fn set_timing(&mut self, timing: Timing) {
        self.timing = timing;
    }

    /// Loads the key of the fallback order from the block at `key_height`, if that has changed (rule L6).
    pub fn update_order_key(&mut self, key_height: u64, load_key: impl FnOnce(u64) -> Digest) {
        self.fallback.update_key(key_height, load_key);
    }

    /// Returns the nodes that may lead.
    pub fn members(&self) -> &NodeSet {
        &self.members
    }

    /// Sets the nodes that may lead.
    pub fn set_members(&mut self, members: NodeSet) {
        self.members = members;
    }

    /// Returns this node's view of the coordinators.
    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    /// Sets the ledger's `coordinators`, of which `online_nodes` were heard lately.
    pub fn update_roster(&mut self, coordinators: Vec<NodeIndex>, online_nodes: NodeSet) {
        self.roster.update(coordinators, online_nodes);
    }

    /// Returns the node that leads before the next coordinator, since the terms have been short for minutes (rule O5).
    fn find_guest(&self) -> Option<NodeIndex> {
        let tenure = self.tenure().filter(|tenure| self.roster.contains(tenure.leader))?;
        let is_due = tenure.start > self.dispute_start + self.timing.get_guest_interval_slots();
        let mut candidates = (0..8).map(|index| self.fallback.get_candidate(tenure.start, index, &self.members));
        candidates.find(|&node| is_due && !self.roster.contains(node))
    }

    /// Returns the result of [`Roster::list_turns`] for the vacancy after the current term.
    fn list_reserved_turns(&self) -> (Vec<(NodeIndex, Slot)>, Slot) {
        self.roster.list_turns(self.find_guest(), self.tenure().map(|tenure| tenure.leader))
    }

    /// Returns the delay after which `candidate` may fill the next vacancy, if it is a coordinator or the guest.
    pub fn find_reserved_delay(&self, candidate: NodeIndex) -> Option<Slot> {
        let (turns, _) = self.list_reserved_turns();
        turns.into_iter().find(|&(node, _)| node == candidate).map(|(_, delay_slots)| delay_slots)
    }

    /// Returns the first of those candidates.
    pub fn find_next_leader(&self) -> Option<NodeIndex> {
        let (turns, _) = self.list_reserved_turns();
        turns.into_iter().rfind(|&(_, delay_slots)| delay_slots == 0).map(|(node, _)| node)
    }

    /// Returns the time of that vacancy in which no election starts.
    fn get_reserved_slots(&self) -> Slot {
        self.list_reserved_turns().1
    }

    /// Returns whether the last leader has released the channel, and no successor is known yet.
    pub fn is_handover_due(&self) -> bool {
        self.vacancy.is_some_and(|vacancy| vacancy.cause == VacancyCause::Release)
    }

    /// Returns whether the current leader is a coordinator or the standby.
    pub fn is_leader_named(&self) -> bool {
        self.tenure().is_some_and(|tenure| is_recall(&tenure) || self.roster.contains(tenure.leader))
    }

    /// Returns whether the fallback order has replaced the lottery in `slot`.
    pub fn is_ordered(&self, slot: Slot) -> bool {
        slot >= self.fallback.get_start()
    }

    /// Returns the rank of `candidate` in the fallback order of `slot`, and the slot from which it may start.
    pub fn find_turn(&self, candidate: NodeIndex, slot: Slot) -> Option<(Slot, Slot)> {
        self.fallback.find_turn(candidate, slot, self.vacancy?.get_open_slot(), &self.members)
    }

    /// Returns the lease or trial that this node follows or last followed.
    pub fn tenure(&self) -> Option<Lease> {
        self.term.map(|term| term.tenure)
    }

    /// Returns the lease or trial that is in force at `time`, cut off at the end of its term.
    pub fn get_tenure_at(&self, time: GridTime) -> Option<Lease> {
        let term = self.term?;
        let end = term.tenure.end.min(self.get_term_end());
        (time.slot() < term.release_slot.unwrap_or(Slot::MAX).min(end)).then_some(Lease { end, ..term.tenure })
    }

    /// Returns the pace in `slot`: that of the latest lease, which rises once the lease has ended.
    pub fn get_pace(&self, slot: Slot) -> Pace {
        let Some((lease, _)) = self.lease else { return Pace::get_ordinary_limit(&self.timing) };
        Pace::new(lease.pace, &self.timing).add_stall(slot.saturating_sub(lease.end), &self.timing)
    }

    /// Sets whether this node finds the terrain rugged, so that a leader may raise the pace above the ordinary limit.
    pub fn set_rugged(&mut self, is_rugged: bool) {
        self.is_rugged = is_rugged;
    }

    /// Returns the highest pace that the terrain allows (rule L9). A leader may always keep the pace that a quorum has granted.
    fn get_pace_limit(&self) -> Pace {
        match self.is_rugged {
            true => Pace::new(u16::MAX, &self.timing),
            false => Pace::get_ordinary_limit(&self.timing).max(self.get_pace(0)),
        }
    }

    /// Returns the pace closest to `pace` that this node accepts in `slot`.
    pub fn limit_pace(&self, pace: u16, slot: Slot) -> Pace {
        let pace = Pace::new(pace, &self.timing).min(self.get_pace_limit());
        let Some((lease, _)) = self.lease else { return pace };
        let min_pace =
            Pace::new(lease.pace, &self.timing).approach(Pace::new(0_u16, &self.timing), MAX_PACE_STEP_COUNT);
        // A node that has missed whole terms cannot tell how far the pace has fallen.
        let min_pace = if slot > lease.end + self.timing.get_short_term_slots() { pace } else { min_pace };
        pace.min(self.get_pace(slot).approach(pace, MAX_PACE_STEP_COUNT)).max(min_pace.min(self.get_pace(slot)))
    }

    /// Returns the time of the latest frame in lent time, other than a bid.
    pub fn last_frame_time(&self) -> GridTime {
        self.frame_time
    }

    /// Returns whether the lent time is so busy at `now` that some leader's plan must be running.
    pub fn is_busy(&self, now: GridTime) -> bool {
        self.traffic.is_dense(now)
    }

    /// Returns whether a lottery at `now` might disturb a leader or the standby.
    pub fn is_traffic_dense(&self, now: GridTime) -> bool {
        // A node that has missed a whole election also stays out of the next, on whose start it would disagree.
        let has_missed_term =
            self.vacancy.is_some_and(|vacancy| self.traffic.get_dense_slot() > vacancy.start + 2 * PERIOD_SLOTS);
        self.is_busy(now) || has_missed_term && now.slot() < self.traffic.get_dense_slot() + 3 * PERIOD_SLOTS
    }

    /// Returns whether the lent time was busy within a period before `slot`.
    pub fn was_busy_lately(&self, slot: Slot) -> bool {
        slot < self.traffic.get_dense_slot() + PERIOD_SLOTS
    }

    /// Returns whether a certificate confirms the current term.
    pub fn is_certified(&self) -> bool {
        self.lease.zip(self.tenure()).is_some_and(|((lease, _), tenure)| lease.is_same_term(&tenure))
    }

    /// Returns whether the last certified lease has ended less than a contested term before `slot`.
    pub fn has_recent_lease(&self, slot: Slot) -> bool {
        self.lease.is_some_and(|(lease, _)| slot < lease.end + self.timing.get_contested_term_slots())
    }

    /// Returns why the channel was vacant before the current term.
    pub fn get_vacancy_cause(&self) -> Option<VacancyCause> {
        self.previous_cause
    }

    /// Returns the lowest verified bids.
    pub fn bids(&self) -> &Bids {
        &self.bids
    }

    /// Keeps the verified `bid` if it is the lowest of its draw.
    pub fn add_bid(&mut self, bid: Bid) {
        self.bids.add_bid(bid);
    }

    /// Records a complaint in `slot`, which ends the term after a notice (rule C3). Early in a term, it can only be
    /// about the previous leader. Anybody can complain, so unless this node `is_censorship_observer`, the term keeps a least length.
    pub fn record_complaint(&mut self, slot: Slot, is_censorship_observer: bool) {
        let Some(term) = &mut self.term else { return };
        term.has_unserved_depots |= is_censorship_observer;
        // Liars can stage starvation under every leader, so after a few such terms the next has its least length.
        let is_censorship_observer = is_censorship_observer
            && self.starvation_term_count < MAX_STARVATION_TERM_COUNT
            && !self.roster.is_active();
        let min_term_slots = match self.roster.is_active() {
            true => term.first_pace.get_turn_slots(&self.timing),
            false => self.timing.get_contested_term_slots(),
        };
        term.start_notice(slot, is_censorship_observer, min_term_slots, self.extension_slots, &self.timing);
    }

    /// Returns whether a node has complained in the current term.
    pub fn is_contested(&self) -> bool {
        self.term.is_some_and(|term| term.notice_end.is_some())
    }

    /// Returns whether this node may have ended the current term alone, for a complaint that nobody else has heard.
    pub fn may_have_left_early(&self) -> bool {
        self.term.is_some_and(|term| term.notice_end.is_some() && !term.has_starved_depots)
    }

    /// Returns until when the current term may last, whatever its leases say (rules L2 and C3).
    pub fn get_term_end(&self) -> Slot {
        self.term.map_or(0, |term| {
            (term.tenure.start + self.timing.get_max_term_slots()).min(term.notice_end.unwrap_or(Slot::MAX))
        })
    }

    /// Returns whether the current leader has an established term.
    fn is_established(&self, slot: Slot) -> bool {
        self.tenure().is_some_and(|tenure| slot > tenure.start + self.timing.get_short_term_slots())
    }

    /// Returns the highest pace that the current leader may state in `slot`. A new one can add only one step.
    pub fn get_max_pace(&self, slot: Slot) -> Pace {
        self.get_max_pace_from(Pace::new(u16::MAX, &self.timing), slot)
    }

    /// Like [`Self::get_max_pace`], for a node that may have joined the term at the lower `pace`.
    pub fn get_max_pace_from(&self, pace: Pace, slot: Slot) -> Pace {
        let (max_pace, term) = (Pace::new(u16::MAX, &self.timing), self.term.filter(|_| !self.is_established(slot)));
        term.map_or(max_pace, |term| term.first_pace.min(pace).approach(max_pace, 1))
    }

    /// Returns the latest end of a lease with `pace` that a proposal in `slot` may ask for (rule L1).
    pub fn get_max_lease_end(&self, slot: Slot, pace: Pace, proposal_bytes: usize) -> Slot {
        self.tenure().map_or(0, |tenure| tenure.end).max(self.get_common_lease_end(slot, pace, proposal_bytes))
    }

    /// Like [`Self::get_max_lease_end`], without the rest of the trial, on whose length the voters may disagree.
    pub fn get_common_lease_end(&self, slot: Slot, pace: Pace, proposal_bytes: usize) -> Slot {
        let Some(tenure) = self.tenure() else { return 0 };
        let extension_slots = self.timing.get_extension_slots(proposal_bytes);
        let lease_slots = match self.is_established(slot) || self.is_leader_named() {
            true => pace.get_long_lease_slots(&self.timing) + extension_slots,
            false => pace.get_short_lease_slots() + 2 * extension_slots / 3,
        };
        let lease = self.lease.map(|(lease, _)| lease).filter(|lease| lease.is_same_term(&tenure));
        lease.map_or(0, |lease| lease.end).max(slot + lease_slots)
    }

    /// Returns the time since this node's last commit.
    pub fn commit_age_slots(&self) -> Slot {
        self.commit_age_slots
    }

    /// Sets the time since this node's last commit.
    pub fn set_commit_age(&mut self, commit_age_slots: Slot) {
        self.commit_age_slots = commit_age_slots;
    }

    /// Returns whether this node has committed no block for [`IDLE_LEDGER_SLOTS`].
    pub fn is_ledger_idle(&self) -> bool {
        self.commit_age_slots > IDLE_LEDGER_SLOTS
    }

    /// Returns the end of the longer lease that an established leader may ask for in `slot` on an idle ledger (rule E4).
    pub fn get_idle_lease_end(&self, slot: Slot, pace: Pace) -> Option<Slot> {
        (self.is_ledger_idle() && self.is_established(slot))
            .then(|| slot + pace.get_long_lease_slots(&self.timing) + self.timing.get_idle_extension_slots())
    }

    /// Returns whether this node grants `lease` with a vote in `slot`.
    pub fn allows_lease(&self, lease: &Lease, slot: Slot, proposal_bytes: usize) -> bool {
        let pace = self.limit_pace(lease.pace, slot).min(self.get_max_pace(slot + 1));
        let is_earned = pace.to_wire() == lease.pace
            && (lease.end <= self.get_max_lease_end(slot + 1, pace, proposal_bytes)
                || Some(lease.end) <= self.get_idle_lease_end(slot + 1, pace))
            && self.is_standby_valid(lease.standby);
        self.tenure().is_some_and(|tenure| lease.is_same_term(&tenure))
            && (is_earned || self.endorsed_lease == Some(*lease))
    }

    /// Adopts a lease that a quorum granted. Returns whether it is new.
    pub fn adopt_lease(&mut self, lease: Lease, now: GridTime) -> bool {
        // A lease from an earlier grid may lie in the future of this one.
        let long_slots = Pace::new(lease.pace, &self.timing).get_long_lease_slots(&self.timing);
        let max_slots = long_slots + self.timing.get_max_lease_slots();
        let is_plausible = lease.start <= now.slot() && lease.end <= now.slot() + max_slots;
        if !is_plausible || self.lease.is_some_and(|(known, _)| (known.start, known.end) >= (lease.start, lease.end)) {
            return false;
        }
        let is_coordinator = self.roster.contains(lease.leader);
        if is_coordinator || lease.end > lease.start + self.timing.get_contested_term_slots() - PERIOD_SLOTS {
            self.fallback.record_service(lease.end);
        }
        if !is_coordinator || now.slot() > lease.start + self.timing.get_contested_term_slots() {
            self.dispute_start = self.dispute_start.max(lease.end);
        }
        let ending = self.lease.filter(|(known, _)| known.is_same_term(&lease)).map(|(_, ending)| ending);
        self.lease = Some((lease, ending.unwrap_or(Ending::Unproven)));
        let is_led = !self.is_leader_gone(now);
        match &mut self.term {
            Some(term) if term.tenure.is_same_term(&lease) => {
                // A slow poll must leave time for the next round. A later proposal would have got a later end.
                let is_in_force = now.slot() < term.tenure.end.min(lease.end);
                let min_slots = Pace::new(lease.pace, &self.timing).get_min_remaining_slots();
                let min_end = if is_in_force { now.slot() + min_slots } else { 0 };
                term.tenure = Lease { end: lease.end.max(term.tenure.end).max(min_end), ..lease };
                self.roster.record_tenure(&lease);
                term.work.1 += self.round_slots + self.extension_slots * 3 / 4;
                if term.notice_end.is_none() && now.slot() > term.work.0 + self.timing.get_short_term_slots() {
                    term.work = (now.slot(), PERIOD_SLOTS);
                }
                // A quorum has not seen what this node has. The leader may only have held a certificate back, so once is enough.
                // A lease that no voter allowed before the notice ended is proof.
                let is_refuted = |end: Slot| {
                    !term.was_resumed && now.slot() > end + 2 * PERIOD_SLOTS
                        || now.slot() > end && lease.end > end + long_slots + self.extension_slots
                };
                if term.has_starved_depots && term.notice_end.is_some_and(is_refuted) {
                    (term.has_starved_depots, term.was_resumed, term.notice_end) = (false, true, None);
                }
                if self.get_tenure_at(now).is_some() {
                    self.resume_term(now);
                }
            }
            // Only an expiry can have been an error. After any other end, the lease's holder is gone. A node that has missed
            // that end and joined the next term finds the lease in its first proposal.
            Some(term)
                if term.tenure.start > lease.start
                    && self.previous_cause.map_or(is_led, |cause| cause != VacancyCause::Expiry) => {}
            _ if lease.end > now.slot() => {
                self.joined_start = self.joined_start.min(lease.start);
                self.start_term(lease, now);
            }
            _ => {}
        }
        true
    }

    /// Records the size of the leader's latest proposal, and the `round_slots` that an honest leader needs for a small one.
    pub fn record_proposal(&mut self, proposal_bytes: usize, round_slots: Slot) {
        self.round_slots = round_slots;
        self.extension_slots = self.timing.get_extension_slots(proposal_bytes);
    }

    /// Records that the leader waits until `slot` because no entry does.
    pub fn record_idle_time(&mut self, slot: Slot) {
        self.term.iter_mut().for_each(|term| (term.work, term.idle_end) = ((slot, PERIOD_SLOTS), slot));
    }

    /// Records that other nodes send segments until `slot`. They may be out of range or hostile while the leader runs.
    pub fn record_service_end(&mut self, slot: Slot) {
        self.term.iter_mut().for_each(|term| term.idle_end = term.idle_end.max(slot));
    }

    /// Returns by how much a block like the last lengthens a round.
    pub fn extension_slots(&self) -> Slot {
        self.extension_slots
    }

    /// Starts to follow `tenure`.
    pub fn start_term(&mut self, tenure: Lease, now: GridTime) {
        self.previous_cause = self.get_vacancy(now.slot() + 1).map(|vacancy| vacancy.cause);
        self.fallback.record_term(tenure.leader, tenure.start);
        if self.find_guest().is_some() {
            self.dispute_start = tenure.start;
        }
        self.roster.record_tenure(&tenure);
        let had_starved_depots = self.term.is_some_and(|term| term.has_starved_depots);
        if self.is_certified_before(&tenure) {
            self.starvation_term_count =
                if had_starved_depots { self.starvation_term_count.saturating_add(1) } else { 0 };
        }
        self.term = Some(Term::new(tenure, &self.timing));
        self.resume_term(now);
    }

    /// Returns whether the term before `tenure` had a certificate.
    fn is_certified_before(&self, tenure: &Lease) -> bool {
        self.is_certified() || self.lease.is_some_and(|(lease, _)| lease.is_same_term(tenure))
    }

    fn resume_term(&mut self, now: GridTime) {
        (self.vacancy, self.frame_time) = (None, self.frame_time.max(now));
        self.record_ending(self.judge_term());
    }

    /// Records how the current term has ended, or will have if nothing else is heard, and chooses the next standby.
    fn record_ending(&mut self, ending: Ending) {
        let Some(term) = self.term else { return };
        let ending = match ending {
            _ if term.has_starved_depots => Ending::Starvation,
            ending if self.is_certified() => ending,
            ending => ending.min(Ending::Unproven),
        };
        self.next_standby = select_standby(&term.tenure, ending).filter(|_| !self.roster.contains(term.tenure.leader));
        if let Some((_, known)) = self.lease.as_mut().filter(|(lease, _)| lease.is_same_term(&term.tenure)) {
            *known = ending;
        }
    }

    /// Returns whether this node follows the plan of `leader` that starts at `start`.
    pub fn accept_plan(&mut self, leader: NodeIndex, claim: Option<&Claim>, start: GridTime, now: GridTime) -> bool {
        let is_current =
            |tenure: &Lease| tenure.leader == leader && claim.is_none_or(|claim| claim.start == tenure.start);
        if self.get_tenure_at(start).filter(is_current).is_some() {
            self.resume_term(now);
            return true;
        }
        let is_entitled = |claim: &&Claim| {
            self.has_reserved_turn(leader, claim.start, now.slot())
                || self.find_claim(leader, claim.start, now.slot()).is_some_and(|own| own.term == claim.term)
        };
        let claim = claim.filter(|claim| claim.start <= start.slot()).filter(is_entitled);
        claim.inspect(|claim| self.start_term(self.get_trial(leader, claim), now)).is_some()
    }

    /// Returns whether the turn of `candidate`, as a coordinator or the guest, has come in `current_slot`, for a term from `slot`.
    fn has_reserved_turn(&self, candidate: NodeIndex, slot: Slot, current_slot: Slot) -> bool {
        self.vacancy.zip(self.find_reserved_delay(candidate)).is_some_and(|(vacancy, delay_slots)| {
            slot + PERIOD_SLOTS >= vacancy.start
                && (delay_slots == 0 || current_slot + PERIOD_SLOTS / 2 >= vacancy.get_first_slot() + delay_slots)
        })
    }

    /// Returns the claim by which `candidate` may lead from `slot`, as seen in `current_slot`: as the standby, as a
    /// lottery's winner, or by the fallback order.
    pub fn find_claim(&self, candidate: NodeIndex, slot: Slot, current_slot: Slot) -> Option<Claim> {
        let create_claim = |term| Claim { term, start: slot, pace: self.get_pace(slot).to_wire() };
        let vacancy = self.vacancy?;
        // The standby waits until the last leader's traffic has ended, so it may start at any time.
        let recall = Some(vacancy).filter(|vacancy| {
            vacancy.standby == Some(candidate) && slot + PERIOD_SLOTS >= vacancy.start + vacancy.reserved_slots
        });
        if let Some(vacancy) = recall {
            return vacancy.term.map(create_claim);
        }
        if self.is_ordered(current_slot) {
            // Nodes may disagree on the vacancy's start by half a period.
            let turn = self.find_turn(candidate, slot).filter(|(_, start)| current_slot + PERIOD_SLOTS / 2 >= *start);
            if turn.is_some() || self.is_ordered(slot) {
                return turn.map(|_| create_claim(slot / PERIOD_SLOTS));
            }
        }
        let lottery = vacancy.get_lottery(slot).filter(|lottery| slot == lottery.start + LOTTERY_SLOTS)?;
        let (Draw::Term(term) | Draw::Period(term)) = lottery.draw;
        (self.bids.find_lowest(lottery.draw)?.candidate == candidate).then(|| create_claim(term))
    }

    /// Returns whether a lease of the current term may name `standby`.
    fn is_standby_valid(&self, standby: Option<Standby>) -> bool {
        let Some(((lease, ending), tenure)) = self.lease.zip(self.tenure()) else { return true };
        let short_term_slots = self.timing.get_short_term_slots();
        standby == tenure.standby
            // `Roster::list_turns` ignores a successor that a coordinator may not name.
            || self.roster.contains(tenure.leader)
            || standby.is_none() && self.roster.contains(lease.leader)
            || !self.is_certified()
                && (tenure.start > lease.end + short_term_slots
                    || is_choice_plausible(
                        &lease,
                        ending,
                        lease.end > lease.start + short_term_slots,
                        &tenure,
                        standby,
                    ))
    }

    /// Returns the trial that `claim` gives `candidate`.
    pub fn get_trial(&self, candidate: NodeIndex, claim: &Claim) -> Lease {
        let count_recall = |standby: Standby| Standby {
            recall_count: standby.recall_count.saturating_add((standby.node == candidate).into()),
            ..standby
        };
        let own_pace = self.get_pace(claim.start);
        let pace = self.limit_pace(claim.pace, claim.start);
        let pace = pace.min(own_pace.approach(pace, 1));
        let trial = Lease {
            standby: self.next_standby.map(count_recall),
            term: claim.term,
            leader: candidate,
            start: claim.start,
            end: 0,
            pace: pace.to_wire(),
        };
        // The standby follows a failure, after which it may first have to fetch a block and serve it.
        let is_standby =
            self.roster.contains(candidate) || self.vacancy.is_some_and(|vacancy| vacancy.standby == Some(candidate));
        let trial_slots = pace.get_trial_slots() + if is_standby { 2 * pace.to_slots() } else { 0 };
        Lease { end: claim.start.saturating_add(trial_slots), ..trial }
    }

    /// Records that the leader gives up the channel in `slot`.
    /// `has_unserved_depots` tells whether several laggards still wait for it.
    pub fn record_release(&mut self, slot: Slot, is_contested: bool, has_unserved_depots: bool) {
        let is_in_time = self.get_tenure_at(GridTime::of_slot(slot.saturating_sub(1))).is_some();
        let Some(term) = self.term.as_mut().filter(|term| is_in_time && term.release_slot.is_none()) else { return };
        term.release_slot = Some(slot);
        self.traffic.clear();
        term.has_unserved_depots |= has_unserved_depots;
        term.notice_end = term.notice_end.or(is_contested.then_some(slot));
        self.record_ending(self.judge_term());
    }

    fn judge_term(&self) -> Ending {
        self.term.map_or(Ending::Unproven, |term| term.judge_ending(&self.timing))
    }

    /// Ends this node's own trial, which too few nodes follow. The standby may have been too early, so it tries once more.
    pub fn resign(&mut self, now: GridTime) {
        let Some(term) = &mut self.term else { return };
        term.release_slot = Some(now.slot());
        let retry = Some(term.tenure)
            .filter(|tenure| is_recall(tenure) && self.retried_term.replace(tenure.term) != Some(tenure.term));
        self.next_standby = retry.map_or(self.next_standby, |tenure| tenure.standby);
        let (term, standby) = retry.map(|tenure| (tenure.term, tenure.leader)).unzip();
        self.vacancy = Some(Vacancy {
            start: now.slot() + retry.map_or(0, |_| FIRST_PLAN_SLOTS),
            cause: VacancyCause::Silence,
            term,
            standby,
            reserved_slots: if retry.is_some() { 0 } else { self.get_reserved_slots() },
        });
    }

    /// Records a frame of `airtime_us` in lent time, other than a bid.
    pub fn record_frame(&mut self, time: GridTime, airtime_us: i64) {
        self.frame_time = time;
        // The frames of a released term's last plan must not keep its successor from starting.
        let is_counted = self.term.and_then(|term| term.release_slot).is_none_or(|slot| time.slot() >= slot);
        self.traffic.record_frame(time, is_counted.then_some(airtime_us));
    }

    /// Follows a term in which an honest node has voted, for at most a lease's length (rule L7). It does so once per
    /// term, so that votes without a certificate never extend a lease.
    pub fn join_term(&mut self, Support { tenure, endorsed_lease }: Support, now: GridTime) {
        self.endorsed_lease = endorsed_lease.or(self.endorsed_lease);
        let min_start = (self.joined_start + 1).max(self.lease.map_or(0, |(lease, _)| lease.start));
        let is_known = self.tenure().is_some_and(|own| own.is_same_term(&tenure));
        // Liars need only one honest vote to seem supported, which must not let them pass the channel on for ever.
        let is_open =
            !self.roster.is_active() || self.vacancy.is_some_and(|vacancy| now.slot() >= vacancy.get_recall_slot());
        let is_in_turn = if self.roster.contains(tenure.leader) || self.find_guest() == Some(tenure.leader) {
            is_open
                || self.find_next_leader() == Some(tenure.leader)
                || self.is_leader_gone(now) && self.tenure().is_none_or(|own| own.leader != tenure.leader)
        } else {
            is_open
                && (!self.is_ordered(tenure.start)
                    || self.fallback.may_lead(tenure.leader, tenure.start, &self.members))
        };
        if !is_known
            && (is_in_turn || endorsed_lease.is_some())
            && tenure.start >= min_start
            && (tenure.start..tenure.end).contains(&now.slot())
        {
            self.start_term(
                Lease { end: tenure.end.min(now.slot() + self.timing.get_max_lease_slots()), ..tenure },
                now,
            );
            self.joined_start = tenure.start;
        }
    }

    /// Returns whether the last plan that this node obeyed has had no successor for longer than a silence timeout.
    fn is_leader_gone(&self, now: GridTime) -> bool {
        now.slot() > self.plan_end.slot() + self.timing.get_silence_slots() + FIRST_PLAN_SLOTS
    }

    /// Records the end of a plan that this node obeys.
    pub fn record_plan_end(&mut self, end: GridTime) {
        self.plan_end = end;
    }

    /// Opens a vacancy if one is due in `slot`.
    pub fn update(&mut self, slot: Slot) {
        let Some(vacancy) = self.get_vacancy(slot).filter(|_| self.vacancy.is_none()) else { return };
        self.vacancy = Some(vacancy);
        if matches!(vacancy.cause, VacancyCause::Expiry | VacancyCause::Complaint) {
            self.record_ending(Ending::Overrun);
        }
        // Otherwise the leader may have a later lease, or may have heard a complaint later than this node.
        if vacancy.cause == VacancyCause::Release {
            self.traffic.clear();
        }
    }

    /// Returns the vacancy that has opened by `slot`, or will unless the leader acts.
    pub fn get_vacancy(&self, slot: Slot) -> Option<Vacancy> {
        let predict_vacancy = || {
            let Term { tenure, release_slot, idle_end, .. } = self.term?;
            let timeout_slot = self.frame_time.slot().max(idle_end) + self.timing.get_silence_slots();
            let ends = [
                (release_slot.unwrap_or(Slot::MAX), VacancyCause::Release),
                (tenure.end, VacancyCause::Expiry),
                (self.get_term_end(), VacancyCause::Complaint),
                (timeout_slot.next_multiple_of(SILENCE_QUANTUM_SLOTS), VacancyCause::Silence),
            ];
            let (start, cause) = ends.into_iter().min_by_key(|(slot, _)| *slot)?;
            // Nodes may judge the rounds' pace differently, so only the length of a released term counts here.
            let is_replaced = release_slot.is_some()
                && self.lease.is_some_and(|(lease, ending)| {
                    lease.is_same_term(&tenure)
                        && ending >= Ending::Adequate
                        && is_promotion_due(&lease, ending.max(Ending::Good))
                });
            let is_replaced = is_replaced || self.roster.contains(tenure.leader);
            let standby =
                tenure.standby.map(|standby| standby.node).filter(|&node| node != tenure.leader && !is_replaced);
            let (term, reserved_slots) = (Some(tenure.term.wrapping_add(1)), self.get_reserved_slots());
            Some(Vacancy { start, cause, term, standby, reserved_slots })
        };
        self.vacancy.or_else(predict_vacancy).filter(|vacancy| vacancy.start <= slot)
    }
}
