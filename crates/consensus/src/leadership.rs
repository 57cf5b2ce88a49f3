//! Who may schedule the lent time: leases, and the lottery that fills a vacancy (rules L1 to L7).

use slotledger_crypto::{NodeIndex, Signature};
use slotledger_link::GridTime;

use crate::timing::{SLOT_US, Slot, Timing};
use crate::wire::{Claim, Draw, Lease};

/// The mean time between two tickets. A longer one means fewer collisions and a longer vacancy.
const TICKET_INTERVAL_US: i64 = 300_000;
/// The head start of the standby, in which its first frames stop the other candidates.
const STANDBY_LEAD_US: i64 = 150_000;
/// The most by which nodes that heard the same frames disagree on the start of a vacancy.
const START_TOLERANCE_US: i64 = 5_000;
/// A frame in lent time stops a candidate's countdown for this long.
const BACKOFF_US: i64 = 300_000;
/// After so much backoff in one draw, only dense traffic stops the countdown, which a babbler cannot sustain.
const MAX_SPARSE_BACKOFF_US: i64 = 1_500_000;
/// Traffic is dense if its received frames fill one part in this many of the time.
const DENSE_TRAFFIC_DIVISOR: i64 = 5;
/// A silence timeout ends on a multiple of this, so that nodes agree on it although they heard different last frames.
const SILENCE_QUANTUM_SLOTS: Slot = 6;
/// After this many trials without a lease, the draws follow from the grid's time alone.
const MAX_TERM_DRAW_COUNT: Slot = 4;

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

#[derive(Clone, Copy, Debug)]
struct Vacancy {
    start: GridTime,
    cause: VacancyCause,
    /// The term of the first draw.
    term: u32,
    /// Whether frames of a plan that this node lacks were heard. That plan may have used up a term.
    has_activity: bool,
    /// Whether the standby has filled it.
    is_recall: bool,
}

/// The lottery in progress.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Lottery {
    draw: Draw,
    start: GridTime,
    standby: Option<NodeIndex>,
}

/// One node's view of who leads.
#[derive(Clone, Debug)]
pub struct Leadership {
    timing: Timing,
    /// The latest lease with a certificate.
    lease: Option<Lease>,
    /// Whether notarize votes granted `lease`.
    is_lease_provisional: bool,
    /// The lease or trial that this node follows or last followed.
    tenure: Option<Lease>,
    /// The claim that started `tenure`.
    claim: Option<Claim>,
    release_time: Option<GridTime>,
    /// The last leader that served a term and then released the channel, until it has been recalled once.
    standby: Option<NodeIndex>,
    vacancy: Option<Vacancy>,
    /// The vacancy that the current trial filled.
    filled_vacancy: Option<Vacancy>,
    /// The time of the latest frame in lent time.
    frame_time: GridTime,
    /// A leaky bucket of the airtime in lent time, as the time at which it is empty.
    traffic_end: GridTime,
    /// The draw whose countdown was stopped, for how long in all, and until when.
    backoff: Option<(Draw, i64, GridTime)>,
    /// The draw in which this node last stood.
    own_draw: Option<Draw>,
    /// The start of the last term that this node joined for its votes.
    joined_start: Slot,
}

impl Leadership {
    /// Returns the view of a node that joins a grid at `now`.
    pub fn new(timing: Timing, now: GridTime) -> Self {
        let start = now + i64::from(timing.get_silence_slots()) * SLOT_US;
        Self {
            timing,
            lease: None,
            is_lease_provisional: false,
            tenure: None,
            claim: None,
            release_time: None,
            standby: None,
            vacancy: Some(Vacancy {
                start,
                cause: VacancyCause::Expiry,
                term: 0,
                has_activity: false,
                is_recall: false,
            }),
            filled_vacancy: None,
            frame_time: now,
            traffic_end: now,
            backoff: None,
            own_draw: None,
            joined_start: 0,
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
        let is_released = self.release_time.is_some_and(|release_time| time >= release_time);
        self.tenure.filter(|tenure| time < GridTime::of_slot(tenure.end) && !is_released)
    }

    /// Returns the time of the latest frame in lent time.
    pub fn last_frame_time(&self) -> GridTime {
        self.frame_time
    }

    /// Returns whether a certificate confirms the current term.
    pub fn is_certified(&self) -> bool {
        self.lease.zip(self.tenure).is_some_and(|(lease, tenure)| lease.is_same_term(&tenure))
    }

    /// Returns why the channel is vacant, or else why it was before the current term.
    pub fn get_vacancy_cause(&self) -> Option<VacancyCause> {
        self.vacancy.or(self.filled_vacancy).map(|vacancy| vacancy.cause)
    }

    /// Returns the latest end of a lease that this node grants in `slot`, given that the term may last until `term_end`.
    /// Notarize votes do not extend a lease twice in a row, so that a leader must commit to go on.
    pub fn get_max_lease_end(&self, slot: Slot, term_end: Slot, is_notarize_vote: bool) -> Slot {
        let Some(tenure) = self.tenure else { return 0 };
        let max_lease_slots = self.timing.get_max_lease_slots();
        let is_repeated = is_notarize_vote && self.is_lease_provisional && self.is_certified();
        let term_end = if is_repeated { term_end.min(tenure.start + max_lease_slots) } else { term_end };
        term_end.min(slot + max_lease_slots).max(tenure.end)
    }

    /// Adopts a lease that a quorum granted. Returns whether it is new.
    pub fn adopt_lease(&mut self, lease: Lease, is_provisional: bool, now: GridTime) -> bool {
        // A lease from an earlier grid may lie in the future of this one.
        let is_plausible = lease.start <= now.slot() && lease.end <= now.slot() + self.timing.get_max_lease_slots() * 2;
        if !is_plausible || self.lease.is_some_and(|known| (known.start, known.end) >= (lease.start, lease.end)) {
            return false;
        }
        (self.lease, self.is_lease_provisional) = (Some(lease), is_provisional);
        match self.tenure {
            Some(tenure) if tenure.is_same_term(&lease) => {
                self.tenure = Some(Lease { end: lease.end.max(tenure.end), ..lease });
                if self.release_time.is_none() {
                    self.resume_term(now);
                }
            }
            _ if lease.end > now.slot() => self.start_term(lease, now),
            _ => {}
        }
        true
    }

    fn start_term(&mut self, tenure: Lease, now: GridTime) {
        let is_recall = self.standby.take_if(|standby| *standby == tenure.leader).is_some();
        self.filled_vacancy = self.vacancy.map(|vacancy| Vacancy { is_recall, ..vacancy }).or(self.filled_vacancy);
        (self.tenure, self.claim, self.release_time) = (Some(tenure), None, None);
        self.resume_term(now);
    }

    fn resume_term(&mut self, now: GridTime) {
        self.vacancy = None;
        self.frame_time = self.frame_time.max(now);
    }

    /// Returns whether this node follows the plan of `leader` that starts at `start`. The caller has verified `claim`.
    pub fn accept_plan(&mut self, leader: NodeIndex, claim: Option<&Claim>, start: GridTime, now: GridTime) -> bool {
        self.update(now);
        let is_current =
            |tenure: &Lease| tenure.leader == leader && claim.is_none_or(|claim| claim.start == tenure.start);
        if self.get_tenure_at(start).filter(is_current).is_some() {
            self.resume_term(now);
            return true;
        }
        let Some(claim) = claim else { return false };
        let is_valid = self.vacancy.is_some_and(|vacancy| self.is_claim_due(&vacancy, leader, claim, start))
            || self.is_better_claim(claim);
        if is_valid {
            self.start_term(self.get_trial(leader, claim), now);
            self.claim = Some(*claim);
        }
        is_valid
    }

    /// Returns whether `claim` beats that of the current trial. In terrain, two candidates that start together can
    /// each win some followers, who then all move to the better ticket.
    fn is_better_claim(&self, claim: &Claim) -> bool {
        let is_recall = self.filled_vacancy.is_some_and(|vacancy| vacancy.is_recall);
        !self.is_certified()
            && !is_recall
            && self.claim.is_some_and(|current| {
                current.draw == claim.draw
                    && current.start.abs_diff(claim.start) <= self.timing.get_silence_slots()
                    && self.get_ticket_us(&claim.ticket) < self.get_ticket_us(&current.ticket)
            })
    }

    fn is_claim_due(&self, vacancy: &Vacancy, candidate: NodeIndex, claim: &Claim, start: GridTime) -> bool {
        let lottery = self.get_lottery(vacancy, start);
        let is_current = match (claim.draw, lottery.draw) {
            (Draw::Term(term), Draw::Term(expected)) => term.wrapping_sub(expected) <= u32::from(vacancy.has_activity),
            _ => claim.draw == lottery.draw,
        };
        let is_repeated = self
            .tenure
            .is_some_and(|tenure| tenure.leader == candidate && tenure.term == self.get_trial(candidate, claim).term);
        // A node that has just joined does not know when the vacancy began.
        let is_early = self.tenure.is_some()
            && start + START_TOLERANCE_US < lottery.start + self.get_delay_us(&lottery, candidate, &claim.ticket);
        is_current && !is_repeated && !is_early && claim.start <= start.slot()
    }

    /// Returns the trial that `claim` gives `candidate`.
    pub fn get_trial(&self, candidate: NodeIndex, claim: &Claim) -> Lease {
        let trial_slots = self.timing.get_trial_slots();
        let (term, slot_count) = match claim.draw {
            Draw::Term(term) => (term, trial_slots),
            // Some trials are long, so that a slow channel cannot halt the ledger.
            Draw::Period(period) => (period, if period % 2 == 0 { trial_slots } else { 2 * trial_slots }),
        };
        Lease { term, leader: candidate, start: claim.start, end: claim.start.saturating_add(slot_count) }
    }

    fn get_lottery(&self, vacancy: &Vacancy, time: GridTime) -> Lottery {
        let trial_slots = self.timing.get_trial_slots();
        if self.lease.is_none_or(|lease| time.slot() >= lease.end + MAX_TERM_DRAW_COUNT * trial_slots)
            || self.tenure.is_none()
        {
            let period = time.slot() / trial_slots;
            let start = vacancy.start.max(GridTime::of_slot(period * trial_slots));
            return Lottery { draw: Draw::Period(period), start, standby: None };
        }
        let trial_us = i64::from(trial_slots) * SLOT_US;
        let draw_index = (time - vacancy.start).max(0) / trial_us;
        Lottery {
            draw: Draw::Term(vacancy.term.wrapping_add(draw_index as u32)),
            start: vacancy.start + draw_index * trial_us,
            standby: self.standby.filter(|_| vacancy.cause != VacancyCause::Release || !self.is_standby_releasing()),
        }
    }

    /// Returns whether the latest lease is the standby's own, which it cannot succeed.
    fn is_standby_releasing(&self) -> bool {
        self.lease.map(|lease| lease.leader) == self.standby
    }

    fn get_delay_us(&self, lottery: &Lottery, candidate: NodeIndex, ticket: &Signature) -> i64 {
        if lottery.standby == Some(candidate) {
            return 0;
        }
        lottery.standby.map_or(0, |_| STANDBY_LEAD_US) + self.get_ticket_us(ticket)
    }

    fn get_ticket_us(&self, ticket: &Signature) -> i64 {
        let hash = u64::from_le_bytes(*blake3::hash(&ticket.0).as_bytes().first_chunk().expect("a hash has 32 bytes"));
        (hash % (TICKET_INTERVAL_US as u64 * self.timing.node_count() as u64)) as i64
    }

    /// Records that the leader gives up the channel at `time`.
    pub fn record_release(&mut self, time: GridTime) {
        self.release_time = Some(time);
        if let Some(tenure) = self.tenure
            && time.slot() > tenure.start + self.timing.get_max_lease_slots()
        {
            self.standby = Some(tenure.leader);
        }
    }

    /// Ends this node's own trial, which too few nodes follow.
    pub fn resign(&mut self, now: GridTime) {
        self.release_time = Some(now);
        self.vacancy = self.filled_vacancy.map(|vacancy| Vacancy { has_activity: true, ..vacancy });
    }

    /// Records a frame in lent time.
    pub fn record_frame(&mut self, time: GridTime, airtime_us: i64) {
        self.update(time);
        self.traffic_end = (self.traffic_end.max(time) + DENSE_TRAFFIC_DIVISOR * airtime_us).min(time + 4 * BACKOFF_US);
        self.frame_time = time;
        let Some(vacancy) = self.vacancy.as_mut().filter(|vacancy| time >= vacancy.start) else { return };
        vacancy.has_activity = true;
        let vacancy = *vacancy;
        let draw = self.get_lottery(&vacancy, time).draw;
        let (_, total_us, until) = self.backoff.filter(|backoff| backoff.0 == draw).unwrap_or((draw, 0, time));
        if total_us < MAX_SPARSE_BACKOFF_US || self.traffic_end - time > 2 * BACKOFF_US {
            self.backoff = Some((draw, total_us + (time + BACKOFF_US - until.max(time)), time + BACKOFF_US));
        }
    }

    /// Follows a term in which an honest node has voted, for at most a trial's length (rule L7). It does so once per
    /// term, so that votes without a certificate never extend a lease.
    pub fn join_term(&mut self, tenure: Lease, now: GridTime) {
        let is_known = self.tenure.is_some_and(|own| own.is_same_term(&tenure));
        if !is_known && (self.joined_start + 1..=now.slot()).contains(&tenure.start) {
            self.start_term(Lease { end: tenure.end.min(now.slot() + self.timing.get_trial_slots()), ..tenure }, now);
            (self.filled_vacancy, self.joined_start) = (None, tenure.start);
        }
    }

    /// Opens a vacancy if one is due at `now`.
    pub fn update(&mut self, now: GridTime) {
        if self.vacancy.is_none() {
            self.vacancy = self.predict_vacancy().filter(|vacancy| vacancy.start <= now);
        }
    }

    /// Returns the current vacancy, or the one that opens unless the leader acts.
    fn predict_vacancy(&self) -> Option<Vacancy> {
        if self.vacancy.is_some() {
            return self.vacancy;
        }
        let tenure = self.tenure?;
        let timeout_slot = self.frame_time.slot() + self.timing.get_silence_slots();
        let ends = [
            self.release_time.map(|time| (time, VacancyCause::Release)),
            Some((GridTime::of_slot(tenure.end), VacancyCause::Expiry)),
            Some((GridTime::of_slot(timeout_slot.next_multiple_of(SILENCE_QUANTUM_SLOTS)), VacancyCause::Silence)),
        ];
        let (start, cause) = ends.into_iter().flatten().min_by_key(|(time, _)| *time)?;
        Some(Vacancy { start, cause, term: tenure.term.wrapping_add(1), has_activity: false, is_recall: false })
    }

    /// Returns the current or next draw, unless this node has stood in it.
    pub fn get_next_draw(&self, now: GridTime) -> Option<Draw> {
        let vacancy = self.predict_vacancy()?;
        Some(self.get_lottery(&vacancy, now.max(vacancy.start)).draw).filter(|&draw| Some(draw) != self.own_draw)
    }

    /// Returns when `candidate` may claim the channel with its `ticket` for `draw`.
    pub fn get_claim_time(
        &self,
        candidate: NodeIndex,
        draw: Draw,
        ticket: &Signature,
        now: GridTime,
    ) -> Option<GridTime> {
        let vacancy = self.predict_vacancy().filter(|vacancy| vacancy.start <= now + SLOT_US)?;
        let lottery = self.get_lottery(&vacancy, now.max(vacancy.start));
        let (_, backoff_us, until) = self.backoff.filter(|backoff| backoff.0 == draw).unwrap_or((draw, 0, now));
        let time = (lottery.start + self.get_delay_us(&lottery, candidate, ticket) + backoff_us).max(until);
        (lottery.draw == draw && Some(draw) != self.own_draw).then_some(time)
    }

    /// Records that this node does not stand in `draw`.
    pub fn skip_draw(&mut self, draw: Draw) {
        self.own_draw = Some(draw);
    }

    /// Starts this node's own trial.
    pub fn start_trial(&mut self, candidate: NodeIndex, claim: &Claim, now: GridTime) {
        self.update(now);
        self.own_draw = Some(claim.draw);
        self.start_term(self.get_trial(candidate, claim), now);
        self.claim = Some(*claim);
    }
}

#[cfg(test)]
mod tests {
    use slotledger_radio::RadioParameters;

    use super::*;

    const LEASE: Lease = Lease { term: 7, leader: 1, start: 100, end: 500 };
    const TICKET: Signature = Signature([1; Signature::BYTES]);

    fn create_follower() -> Leadership {
        let mut leadership = Leadership::new(Timing::new(RadioParameters::DEFAULT, 4), GridTime::of_slot(400));
        assert!(leadership.adopt_lease(LEASE, false, GridTime::of_slot(400)));
        leadership
    }

    fn offer_claim(leadership: &mut Leadership, candidate: NodeIndex, term: u32, time: GridTime) -> bool {
        let claim = Claim { draw: Draw::Term(term), start: time.slot(), ticket: TICKET };
        leadership.accept_plan(candidate, Some(&claim), time, time)
    }

    #[test]
    fn active_lease_excludes_candidates_until_it_ends() {
        let mut leadership = create_follower();
        for slot in 400..500 {
            leadership.record_frame(GridTime::of_slot(slot), 0);
            assert!(!offer_claim(&mut leadership, 2, 8, GridTime::of_slot(slot)));
        }
        let end = GridTime::of_slot(500);
        assert!(!leadership.accept_plan(1, None, end, end));
        let claim_time = leadership.get_claim_time(2, Draw::Term(8), &TICKET, end).unwrap();
        assert!(!offer_claim(&mut leadership, 2, 8, claim_time - 2 * START_TOLERANCE_US));
        assert!(!offer_claim(&mut leadership, 2, 9, claim_time));
        assert!(offer_claim(&mut leadership, 2, 8, claim_time));
    }

    #[test]
    fn silence_opens_a_vacancy_before_the_lease_ends() {
        let mut leadership = create_follower();
        assert!(offer_claim(&mut leadership, 2, 8, GridTime::of_slot(430)));
        assert_eq!(leadership.get_vacancy_cause(), Some(VacancyCause::Silence));
    }

    #[test]
    fn released_leader_is_recalled_once_after_its_successor_fails() {
        let mut leadership = create_follower();
        let release_time = GridTime::of_slot(405);
        leadership.record_release(release_time);
        assert!(!offer_claim(&mut leadership, 1, 8, release_time));
        assert!(offer_claim(&mut leadership, 2, 8, GridTime::of_slot(415)));
        assert!(offer_claim(&mut leadership, 1, 9, GridTime::of_slot(432)));
        assert!(!offer_claim(&mut leadership, 1, 10, GridTime::of_slot(444)));
    }

    #[test]
    fn votes_without_a_certificate_do_not_extend_a_lease() {
        let mut leadership = create_follower();
        leadership.join_term(Lease { end: 640, ..LEASE }, GridTime::of_slot(499));
        assert_eq!(leadership.get_tenure_at(GridTime::of_slot(500)), None);
    }
}
