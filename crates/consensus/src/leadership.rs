//! Who may schedule the lent time: leases, complaints, and the succession after a vacancy (rules L1 to L7).

use slotledger_crypto::NodeIndex;
use slotledger_link::GridTime;

use crate::election::{Bids, LOTTERY_SLOTS, Lottery, PERIOD_SLOTS, select_by_period};
use crate::timing::{SLOT_US, Slot, Timing};
use crate::wire::{Bid, Claim, Draw, Lease, Standby};

/// The head start of the standby, in which its first plan arrives.
const RECALL_SLOTS: Slot = 4;
/// A standby is recalled at most this often without an uncontested term, since it may be hostile itself.
const MAX_RECALL_COUNT: u8 = 16;
/// A complaint takes effect after this long, in which it spreads to the leader.
const WARNING_SLOTS: Slot = 25;
/// Traffic is dense if its received frames fill one part in this many of the time.
const DENSE_TRAFFIC_DIVISOR: i64 = 5;
/// Dense traffic counts as going on for at most this long after it has ended.
const TRAFFIC_MEMORY_US: i64 = 6 * SLOT_US;
/// A silence timeout ends on a multiple of this, so that nodes agree on it although they heard different last frames.
const SILENCE_QUANTUM_SLOTS: Slot = 6;

/// The reason why the channel has no leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VacancyCause {
    /// The leader gave it up.
    Release,
    /// The lent time was silent.
    Silence,
    /// The lease or the trial ended, or this node knows of none.
    Expiry,
}

/// A time without a leader.
#[derive(Clone, Copy, Debug)]
pub struct Vacancy {
    /// The first slot.
    pub start: Slot,
    /// The reason.
    pub cause: VacancyCause,
    /// The next term, if this node knows the last.
    pub term: Option<u32>,
    /// The node that may take the channel without a lottery.
    pub standby: Option<NodeIndex>,
}

impl Vacancy {
    /// Returns the latest lottery that has started by `slot`. The tickets of the first depend on the term's number, which
    /// a leader cannot influence by the time at which it stops. The later ones follow from the grid's time alone.
    pub fn get_lottery(&self, slot: Slot) -> Option<Lottery> {
        let first_start = self.start + self.standby.map_or(0, |_| RECALL_SLOTS);
        let period = slot / PERIOD_SLOTS;
        if period * PERIOD_SLOTS >= first_start + LOTTERY_SLOTS + RECALL_SLOTS {
            return Some(Lottery { draw: Draw::Period(period), start: period * PERIOD_SLOTS });
        }
        Some(Lottery { draw: Draw::Term(self.term?), start: first_start }).filter(|_| slot >= first_start)
    }
}

/// Returns whether the holder of `lease` becomes the standby even after a contested term.
fn is_replacement_due(lease: &Lease) -> bool {
    lease.standby.is_none_or(|standby| standby.recall_count >= MAX_RECALL_COUNT && standby.node != lease.leader)
}

/// One node's view of who leads.
#[derive(Clone, Debug)]
pub struct Leadership {
    timing: Timing,
    /// The latest lease with a certificate.
    lease: Option<Lease>,
    /// The lease or trial that this node follows or last followed.
    tenure: Option<Lease>,
    release_slot: Option<Slot>,
    /// The slot of the first complaint in the current term.
    complaint_slot: Option<Slot>,
    /// The standby of the next lease, and whether this node has seen how the term of `lease` ended.
    next_standby: (Option<Standby>, bool),
    vacancy: Option<Vacancy>,
    /// The cause of the vacancy before the current term.
    previous_cause: Option<VacancyCause>,
    bids: Bids,
    /// The time of the latest frame in lent time, other than a bid.
    frame_time: GridTime,
    /// A leaky bucket of the airtime of those frames, as the time at which it is empty.
    traffic_end: GridTime,
    /// The last time at which the traffic was dense.
    dense_time: GridTime,
    /// The start of the last term that this node joined for its votes.
    joined_start: Slot,
    /// The end of the last plan that this node obeyed.
    plan_end: GridTime,
    /// Whether this node joined the current term without a verified bid or vote.
    is_joined_on_trust: bool,
}

impl Leadership {
    /// Returns the view of a node that joins a grid at `now`.
    pub fn new(timing: Timing, now: GridTime) -> Self {
        Self {
            timing,
            lease: None,
            tenure: None,
            release_slot: None,
            complaint_slot: None,
            next_standby: (None, false),
            vacancy: Some(Vacancy { start: now.slot(), cause: VacancyCause::Expiry, term: None, standby: None }),
            previous_cause: None,
            bids: Bids::default(),
            frame_time: now,
            traffic_end: now,
            dense_time: GridTime::default(),
            joined_start: 0,
            plan_end: now,
            is_joined_on_trust: false,
        }
    }

    /// Adapts to another ring.
    pub fn set_timing(&mut self, timing: Timing) {
        self.timing = timing;
    }

    /// Returns the lease or trial that this node follows or last followed.
    pub fn tenure(&self) -> Option<Lease> {
        self.tenure
    }

    /// Returns the lease or trial that is in force at `time`.
    pub fn get_tenure_at(&self, time: GridTime) -> Option<Lease> {
        self.tenure.filter(|tenure| time.slot() < self.release_slot.unwrap_or(Slot::MAX).min(tenure.end))
    }

    /// Returns the time of the latest frame in lent time, other than a bid.
    pub fn last_frame_time(&self) -> GridTime {
        self.frame_time
    }

    /// Returns whether the lent time is so busy at `now` that some leader's plan must be running.
    pub fn is_traffic_dense(&self, now: GridTime) -> bool {
        // A node that has missed a whole election also stays out of the next, on whose start it would disagree.
        let has_missed_term =
            self.vacancy.is_some_and(|vacancy| self.dense_time.slot() > vacancy.start + 2 * PERIOD_SLOTS);
        self.traffic_end - now > TRAFFIC_MEMORY_US / 2
            || has_missed_term && now.slot() < self.dense_time.slot() + 3 * PERIOD_SLOTS
    }

    /// Returns whether a certificate confirms the current term.
    pub fn is_certified(&self) -> bool {
        self.lease.zip(self.tenure).is_some_and(|(lease, tenure)| lease.is_same_term(&tenure))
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

    /// Records a complaint in `slot`. Early in a term, it can only be about the previous leader.
    pub fn record_complaint(&mut self, slot: Slot) {
        if self.tenure.is_some_and(|tenure| slot >= tenure.start + self.timing.get_service_slots()) {
            self.complaint_slot.get_or_insert(slot);
            self.apply_probation();
        }
    }

    /// Ends a term that drew an early complaint at a time on which all nodes agree, whatever its lease says (rule C3).
    fn apply_probation(&mut self) {
        if let Some((tenure, complaint_slot)) = self.tenure.as_mut().zip(self.complaint_slot) {
            let probation_end = tenure.start + self.timing.get_short_term_slots();
            if complaint_slot + 2 * WARNING_SLOTS <= probation_end {
                tenure.end = tenure.end.min(probation_end);
            }
        }
    }

    /// Returns whether a node has complained in the current term.
    pub fn is_contested(&self) -> bool {
        self.complaint_slot.is_some()
    }

    /// Returns until when the current term may last, judged in `slot` (rules L2 and C2).
    pub fn get_term_end(&self, slot: Slot) -> Slot {
        let term_slots = match self.complaint_slot {
            Some(complaint_slot) if slot >= complaint_slot + WARNING_SLOTS => self.timing.get_short_term_slots(),
            _ => self.timing.get_max_term_slots(),
        };
        self.tenure.map_or(0, |tenure| tenure.end.max(tenure.start + term_slots))
    }

    /// Returns the latest end of a lease that a proposal of `proposal_bytes` in `slot` may ask for in a term of any length.
    pub fn get_max_lease_end(&self, slot: Slot, proposal_bytes: usize) -> Slot {
        let end = slot + self.timing.get_max_lease_slots() + self.timing.get_extension_slots(proposal_bytes);
        self.tenure.map_or(0, |tenure| tenure.end.max(end))
    }

    /// Adopts a lease that a quorum granted. Returns whether it is new.
    pub fn adopt_lease(&mut self, lease: Lease, now: GridTime) -> bool {
        // A lease from an earlier grid may lie in the future of this one.
        let is_plausible = lease.start <= now.slot() && lease.end <= now.slot() + 2 * self.timing.get_max_lease_slots();
        if !is_plausible || self.lease.is_some_and(|known| (known.start, known.end) >= (lease.start, lease.end)) {
            return false;
        }
        if self.release_slot.is_none()
            || !self.is_certified()
            || self.lease.is_none_or(|known| !known.is_same_term(&lease))
        {
            // A recalled standby stays the standby if it has worked until the end of a short term.
            let short_term_slots = self.timing.get_short_term_slots();
            let has_served = (short_term_slots + WARNING_SLOTS..2 * short_term_slots)
                .contains(&lease.end.saturating_sub(lease.start));
            self.next_standby = (lease.standby.filter(|standby| standby.node != lease.leader || has_served), false);
        }
        self.lease = Some(lease);
        match self.tenure {
            Some(tenure) if tenure.is_same_term(&lease) => {
                self.tenure = Some(Lease { end: lease.end.max(tenure.end), ..lease });
                self.apply_probation();
                if self.get_tenure_at(now).is_some() {
                    self.resume_term(now);
                }
            }
            _ if lease.end > now.slot() => self.start_term(lease, now),
            _ => {}
        }
        true
    }

    /// Starts to follow `tenure`.
    pub fn start_term(&mut self, tenure: Lease, now: GridTime) {
        let vacancy = self.get_vacancy(now.slot() + 1);
        self.previous_cause = vacancy.map(|vacancy| vacancy.cause);
        self.next_standby.1 |= self.is_certified() && self.is_contested();
        (self.tenure, self.release_slot, self.complaint_slot, self.is_joined_on_trust) =
            (Some(tenure), None, None, false);
        self.resume_term(now);
    }

    fn resume_term(&mut self, now: GridTime) {
        (self.vacancy, self.frame_time) = (None, self.frame_time.max(now));
    }

    /// Returns whether this node follows the plan of `leader` that starts at `start`.
    pub fn accept_plan(&mut self, leader: NodeIndex, claim: Option<&Claim>, start: GridTime, now: GridTime) -> bool {
        let is_current =
            |tenure: &Lease| tenure.leader == leader && claim.is_none_or(|claim| claim.start == tenure.start);
        if self.get_tenure_at(start).filter(is_current).is_some() {
            self.resume_term(now);
            return true;
        }
        let claim =
            claim.filter(|claim| claim.start <= start.slot() && self.find_claim(leader, claim.start) == Some(**claim));
        claim.inspect(|claim| self.start_term(self.get_trial(leader, claim), now)).is_some()
    }

    /// Returns the claim by which `candidate` may start a trial in `slot`: as the standby, or as a lottery's winner.
    pub fn find_claim(&self, candidate: NodeIndex, slot: Slot) -> Option<Claim> {
        // Nodes may disagree by one quantum on when a silence began.
        let recall = self.get_vacancy(slot + SILENCE_QUANTUM_SLOTS).filter(|vacancy| {
            let tolerance_slots = if vacancy.cause == VacancyCause::Silence { SILENCE_QUANTUM_SLOTS } else { 0 };
            vacancy.standby == Some(candidate)
                && vacancy.start.abs_diff(slot) <= tolerance_slots
                && self.vacancy.is_some()
        });
        if let Some(vacancy) = recall {
            return Some(Claim { term: vacancy.term?, start: slot });
        }
        let lottery = self.vacancy?.get_lottery(slot).filter(|lottery| slot == lottery.start + LOTTERY_SLOTS)?;
        let (Draw::Term(term) | Draw::Period(term)) = lottery.draw;
        // A jammer can destroy every bid at little cost, so in a long vacancy the grid's time alone names a candidate.
        let is_long = term % 2 == 0
            && (slot > self.vacancy?.start + self.timing.get_appeal_slots()
                || self.lease.is_some_and(|lease| slot > lease.end + self.timing.get_short_term_slots()));
        let winner = if is_long {
            select_by_period(slot / PERIOD_SLOTS, self.timing.node_count())
        } else {
            self.bids.find_lowest(lottery.draw)?.candidate
        };
        (winner == candidate).then_some(Claim { term, start: slot })
    }

    /// Returns whether a lease of the current term may name `standby`. A node that does not know how the last term ended
    /// also accepts that term's leader.
    pub fn is_standby_valid(&self, standby: Option<Standby>) -> bool {
        let Some((lease, tenure)) = self.lease.zip(self.tenure) else { return true };
        standby == tenure.standby
            || !self.is_certified()
                && standby.map_or(tenure.term > lease.term.saturating_add(1), |standby| {
                    lease
                        .standby
                        .is_some_and(|known| known.node == standby.node && known.recall_count <= standby.recall_count)
                        || standby.node == lease.leader && (!self.next_standby.1 || is_replacement_due(&lease))
                        || tenure.start > lease.end + self.timing.get_short_term_slots()
                })
    }

    /// Returns the trial that `claim` gives `candidate`.
    pub fn get_trial(&self, candidate: NodeIndex, claim: &Claim) -> Lease {
        let count_recall = |standby: Standby| Standby {
            recall_count: standby.recall_count.saturating_add((standby.node == candidate).into()),
            ..standby
        };
        let has_failed = |standby: &Standby| {
            !self.is_certified()
                && self.tenure.is_some_and(|tenure| tenure.leader == standby.node && tenure.start != claim.start)
        };
        Lease {
            standby: self.next_standby.0.filter(|standby| !has_failed(standby)).map(count_recall),
            term: claim.term,
            leader: candidate,
            start: claim.start,
            end: claim.start.saturating_add(self.timing.get_max_lease_slots()),
        }
    }

    /// Records that the leader gives up the channel in `slot`.
    pub fn record_release(&mut self, slot: Slot, is_contested: bool) {
        let Some(tenure) = self.tenure.filter(|tenure| slot <= tenure.end && self.release_slot.is_none()) else {
            return;
        };
        (self.release_slot, self.traffic_end) = (Some(slot), GridTime::default());
        let Some(lease) = self.lease.filter(|lease| lease.is_same_term(&tenure)) else { return };
        let is_proven =
            slot > lease.start + self.timing.get_short_term_slots() && !is_contested && !self.is_contested();
        let leader = Standby { node: lease.leader, recall_count: 0 };
        self.next_standby = (if is_proven || is_replacement_due(&lease) { Some(leader) } else { lease.standby }, true);
    }

    /// Ends this node's own trial, which too few nodes follow.
    pub fn resign(&mut self, now: GridTime) {
        self.release_slot = Some(now.slot());
        self.vacancy = Some(Vacancy { start: now.slot(), cause: VacancyCause::Silence, term: None, standby: None });
    }

    /// Records a frame of `airtime_us` in lent time, other than a bid.
    pub fn record_frame(&mut self, time: GridTime, airtime_us: i64) {
        self.frame_time = time;
        if self.release_slot.is_none_or(|slot| time.slot() >= slot) {
            self.traffic_end =
                (self.traffic_end.max(time) + DENSE_TRAFFIC_DIVISOR * airtime_us).min(time + TRAFFIC_MEMORY_US * 3 / 2);
        }
        if self.traffic_end - time > TRAFFIC_MEMORY_US / 2 {
            self.dense_time = time;
        }
    }

    /// Follows a term in which an honest node has voted, for at most a lease's length (rule L7). It does so once per
    /// term, so that votes without a certificate never extend a lease.
    pub fn join_term(&mut self, tenure: Lease, now: GridTime) {
        let min_start = (self.joined_start + 1).max(self.lease.map_or(0, |lease| lease.start));
        let is_known = self.tenure.is_some_and(|own| own.is_same_term(&tenure));
        if !is_known && tenure.start >= min_start && (tenure.start..tenure.end).contains(&now.slot()) {
            self.start_term(
                Lease { end: tenure.end.min(now.slot() + self.timing.get_max_lease_slots()), ..tenure },
                now,
            );
            self.joined_start = tenure.start;
        }
    }

    /// Records the end of a plan that this node obeys.
    pub fn record_plan_end(&mut self, end: GridTime) {
        self.plan_end = end;
    }

    /// Follows a trial that many nodes seem to answer, if this node's own leader has stopped. Answers can be forged, so it
    /// never does so for two terms in a row.
    pub fn join_trial(&mut self, candidate: NodeIndex, claim: &Claim, now: GridTime) {
        let trial = self.get_trial(candidate, claim);
        let is_leader_gone = now.slot() > self.plan_end.slot() + self.timing.get_silence_slots() + RECALL_SLOTS;
        if is_leader_gone && !self.is_joined_on_trust && self.tenure.is_none_or(|tenure| tenure.leader != candidate) {
            self.join_term(trial, now);
            self.is_joined_on_trust = self.tenure.is_some_and(|tenure| tenure.is_same_term(&trial));
        }
    }

    /// Opens a vacancy if one is due in `slot`.
    pub fn update(&mut self, slot: Slot) {
        if self.vacancy.is_none() {
            self.vacancy = self.get_vacancy(slot);
            if self.vacancy.is_some() {
                self.traffic_end = GridTime::default();
            }
        }
    }

    /// Returns the vacancy that has opened by `slot`, or will unless the leader acts.
    pub fn get_vacancy(&self, slot: Slot) -> Option<Vacancy> {
        let predict_vacancy = || {
            let tenure = self.tenure?;
            let timeout_slot = self.frame_time.slot() + self.timing.get_silence_slots();
            let ends = [
                (self.release_slot.unwrap_or(Slot::MAX), VacancyCause::Release),
                (tenure.end, VacancyCause::Expiry),
                (timeout_slot.next_multiple_of(SILENCE_QUANTUM_SLOTS), VacancyCause::Silence),
            ];
            let (start, cause) = ends.into_iter().min_by_key(|(slot, _)| *slot)?;
            let standby = self.next_standby.0.map(|standby| standby.node).filter(|&standby| standby != tenure.leader);
            Some(Vacancy { start, cause, term: Some(tenure.term.wrapping_add(1)), standby })
        };
        self.vacancy.or_else(predict_vacancy).filter(|vacancy| vacancy.start <= slot)
    }
}

#[cfg(test)]
mod tests {
    use slotledger_crypto::Signature;
    use slotledger_radio::RadioParameters;

    use super::*;

    const LEASE: Lease = Lease { term: 7, leader: 1, start: 100, end: 500, standby: None };

    fn create_follower() -> Leadership {
        let mut leadership = Leadership::new(Timing::new(RadioParameters::DEFAULT, 4), GridTime::of_slot(400));
        assert!(leadership.adopt_lease(LEASE, GridTime::of_slot(400)));
        leadership
    }

    fn add_bid(leadership: &mut Leadership, candidate: NodeIndex, term: u32) {
        leadership.add_bid(Bid { candidate, draw: Draw::Term(term), ticket: Signature([1; Signature::BYTES]) });
    }

    fn offer_claim(leadership: &mut Leadership, candidate: NodeIndex, term: u32, slot: Slot) -> bool {
        leadership.update(slot);
        leadership.accept_plan(
            candidate,
            Some(&Claim { term, start: slot }),
            GridTime::of_slot(slot),
            GridTime::of_slot(slot),
        )
    }

    #[test]
    fn only_the_lottery_winner_succeeds_and_only_after_the_lease() {
        let mut leadership = create_follower();
        add_bid(&mut leadership, 2, 8);
        for slot in 400..LEASE.end + LOTTERY_SLOTS {
            leadership.record_frame(GridTime::of_slot(slot), 0);
            assert!(!offer_claim(&mut leadership, 2, 8, slot));
        }
        assert!(!offer_claim(&mut leadership, 3, 8, LEASE.end + LOTTERY_SLOTS));
        assert!(offer_claim(&mut leadership, 2, 8, LEASE.end + LOTTERY_SLOTS));
    }

    #[test]
    fn silence_opens_a_vacancy_before_the_lease_ends() {
        assert_eq!(create_follower().get_vacancy(420).map(|vacancy| vacancy.cause), Some(VacancyCause::Silence));
    }

    #[test]
    fn uncontested_leader_is_recalled_after_its_successor_but_never_succeeds_itself() {
        let mut leadership = create_follower();
        leadership.record_release(402, false);
        assert!(!offer_claim(&mut leadership, 1, 8, 402));
        add_bid(&mut leadership, 2, 8);
        assert!(offer_claim(&mut leadership, 2, 8, 402 + LOTTERY_SLOTS));
        leadership.record_release(412, false);
        assert!(offer_claim(&mut leadership, 1, 9, 412));
        assert_eq!(leadership.get_vacancy(Slot::MAX).unwrap().standby, None);
    }

    #[test]
    fn complaint_stops_renewals_after_a_warning() {
        let mut leadership = create_follower();
        leadership.record_complaint(410);
        assert!(leadership.get_term_end(410) > LEASE.end);
        assert_eq!(leadership.get_term_end(410 + WARNING_SLOTS), LEASE.end);
    }

    #[test]
    fn votes_without_a_certificate_neither_extend_a_lease_nor_revive_an_older_term() {
        let mut leadership = create_follower();
        leadership.join_term(Lease { end: 600, ..LEASE }, GridTime::of_slot(499));
        leadership.join_term(Lease { leader: 2, start: 50, end: 600, ..LEASE }, GridTime::of_slot(499));
        assert_eq!(leadership.get_tenure_at(GridTime::of_slot(500)), None);
    }
}
