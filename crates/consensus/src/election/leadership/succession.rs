//! When the channel is vacant, and who may fill the vacancy (rules L3, L4, L6, O1 and O7).

use slotledger_crypto::{Digest, NodeIndex};
use slotledger_link::GridTime;

use super::Leadership;
use crate::election::lottery::{Bids, LOTTERY_SLOTS, Lottery, PERIOD_SLOTS};
use crate::election::standby::{Ending, is_promotion_due};
use crate::election::term::{Term, is_recall};
use crate::election::vacancy::{FIRST_PLAN_SLOTS, Vacancy, VacancyCause};
use crate::timing::Slot;
use crate::wire::{Bid, Claim, Draw, Lease};

const HOUR_SLOTS: Slot = 36_000;
/// A silence timeout ends on a multiple of this, so that nodes agree on it although they heard different last frames.
const SILENCE_QUANTUM_SLOTS: Slot = 6;
/// The share of the longest term after which owners bid for the next. A busy leader's airtime ends its term early.
const ADVANCE_TERM_PERCENT: Slot = 50;

impl Leadership {
    /// Opens a vacancy if one is due in `slot`.
    pub fn update(&mut self, slot: Slot) {
        let Some(vacancy) = self.get_vacancy(slot).filter(|_| self.vacancy.is_none()) else { return };
        self.vacancy = Some(vacancy);
        if vacancy.follows_lease {
            // A coordinator may hide a whole turn from this node, and the order would then disturb the next one's trial.
            let hidden_slots =
                if vacancy.reserved_slots > 0 { self.get_pace(0).get_turn_slots(&self.timing) } else { 0 };
            self.fallback.set_deadline(Some(vacancy.get_open_slot() + hidden_slots + self.timing.get_service_slots()));
        }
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
            // Only some nodes may have followed a failed trial, so nothing of the next election depends on it.
            let last_term = self.lease.map_or(tenure.term, |(lease, _)| lease.term);
            let (term, reserved_slots) = (Some(last_term.wrapping_add(1)), self.get_reserved_slots());
            Some(Vacancy { start, cause, term, follows_lease: self.is_certified(), standby, reserved_slots })
        };
        self.vacancy.or_else(predict_vacancy).filter(|vacancy| vacancy.start <= slot)
    }

    /// Returns why the channel was vacant before the current term.
    pub fn get_vacancy_cause(&self) -> Option<VacancyCause> {
        self.previous_cause
    }

    /// Returns whether the last leader has released the channel, and no successor is known yet.
    pub fn is_handover_due(&self) -> bool {
        self.vacancy.is_some_and(|vacancy| vacancy.cause == VacancyCause::Release)
    }

    /// Returns the coordinators' turns for the vacancy after the current term. Once an hour, a contested
    /// term is followed by an election instead, for the entries that are too large to prove censorship (rule O7).
    fn list_reserved_turns(&self) -> (Vec<(NodeIndex, Slot)>, Slot) {
        let is_election_due = self.is_contested()
            && self.tenure().is_some_and(|tenure| {
                self.roster.contains(tenure.leader)
                    && HOUR_SLOTS - tenure.start % HOUR_SLOTS <= self.timing.get_short_term_slots()
            });
        match is_election_due {
            true => Default::default(),
            false => self.roster.list_turns(self.tenure().map(|tenure| tenure.leader)),
        }
    }

    /// Returns the delay after which `candidate` may fill the next vacancy, if it is a coordinator.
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

    /// Returns whether the turn of `candidate`, as a coordinator, has come by `slot`.
    fn has_reserved_turn(&self, candidate: NodeIndex, slot: Slot) -> bool {
        self.vacancy.zip(self.find_reserved_delay(candidate)).is_some_and(|(vacancy, delay_slots)| {
            delay_slots == 0 || slot + PERIOD_SLOTS / 2 >= vacancy.get_first_slot() + delay_slots
        })
    }

    /// Returns the lowest verified bids.
    pub fn bids(&self) -> &Bids {
        &self.bids
    }

    /// Keeps the verified `bid` if it is the lowest of its draw.
    pub fn add_bid(&mut self, bid: Bid) {
        self.bids.add_bid(bid);
    }

    /// Counts an owner frame with `bid`, if that is the lowest of its draw.
    pub fn record_advance_frame(&mut self, bid: &Bid) {
        self.bids.record_advance_frame(bid);
    }

    /// Returns the draw of the next term, if the current one is long by `slot` and no coordinator follows it (rule L12).
    pub fn find_advance_draw(&self, slot: Slot) -> Option<Draw> {
        let tenure = self.get_tenure_at(GridTime::of_slot(slot)).filter(|_| self.is_certified())?;
        let is_due = slot >= tenure.start + self.timing.get_max_term_slots() * ADVANCE_TERM_PERCENT / 100;
        (is_due && self.get_reserved_slots() == 0).then_some(Draw::Term(tenure.term.wrapping_add(1)))
    }

    /// Returns whether bids in advance have decided `lottery`, so that its winner starts at once.
    pub fn is_decided_in_advance(&self, lottery: Lottery) -> bool {
        self.is_handover_due() && self.bids.count_advance_frames(lottery.draw) > 0
    }

    /// Loads the key of the fallback order from the block at `key_height`, if that has changed (rule L6).
    pub fn update_order_key(&mut self, key_height: u64, load_key: impl FnOnce(u64) -> Digest) {
        self.fallback.update_key(key_height, load_key);
    }

    /// Returns whether the fallback order has replaced the lottery in `slot`.
    pub fn is_ordered(&self, slot: Slot) -> bool {
        slot >= self.fallback.get_start()
    }

    /// Returns the rank of `candidate` in the fallback order of `slot`, and the slot from which it may start.
    pub fn find_turn(&self, candidate: NodeIndex, slot: Slot) -> Option<(Slot, Slot)> {
        self.fallback.find_turn(candidate, slot, self.vacancy?.get_open_slot(), &self.members)
    }

    /// Returns the claim by which `candidate` may lead from `slot`, as seen in `current_slot`: as the standby, as a
    /// lottery's winner, or by the fallback order.
    pub fn find_claim(&self, candidate: NodeIndex, slot: Slot, current_slot: Slot) -> Option<Claim> {
        let create_claim = |term| Claim { term, start: slot, pace: self.get_pace(slot).to_wire() };
        let vacancy = self.vacancy?;
        // The standby waits until the last leader's traffic has ended, so it may start at any time.
        let recall = Some(vacancy).filter(|vacancy| {
            vacancy.standby == Some(candidate) && current_slot + PERIOD_SLOTS >= vacancy.start + vacancy.reserved_slots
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
        let get_delay = |lottery: Lottery| if self.is_decided_in_advance(lottery) { 0 } else { LOTTERY_SLOTS };
        let lottery = vacancy.get_lottery(slot).filter(|&lottery| slot == lottery.start + get_delay(lottery))?;
        let (Draw::Term(term) | Draw::Period(term)) = lottery.draw;
        (self.bids.find_lowest(lottery.draw)?.candidate == candidate).then(|| create_claim(term))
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
            self.has_reserved_turn(leader, now.slot())
                || self.find_claim(leader, claim.start, now.slot()).is_some_and(|own| own.term == claim.term)
        };
        let claim = claim.filter(|claim| claim.start <= start.slot()).filter(is_entitled);
        let trial = claim.map(|claim| self.get_trial(leader, claim)).filter(|trial| now.slot() < trial.end);
        trial.inspect(|&trial| self.start_term(trial, now)).is_some()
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
            follows_lease: false,
            standby,
            reserved_slots: if retry.is_some() { 0 } else { self.get_reserved_slots() },
        });
    }

    /// Returns whether the lent time is so busy at `now` that some leader's plan must be running.
    pub fn is_busy(&self, now: GridTime) -> bool {
        self.traffic.is_dense(now)
    }

    /// Returns whether a lottery at `now` might disturb a leader or the standby.
    pub fn is_traffic_dense(&self, now: GridTime) -> bool {
        // A node that has missed a whole term also stays out of the next election, on whose start it would disagree,
        // and of the coordinators' turns before it.
        let dense_slot = self.traffic.get_dense_slot();
        self.is_busy(now)
            || self.vacancy.is_some_and(|vacancy| {
                dense_slot > vacancy.start + 2 * PERIOD_SLOTS
                    && now.slot() < dense_slot + vacancy.reserved_slots + 3 * PERIOD_SLOTS
            })
    }

    /// Returns whether the lent time was busy within a period before `slot`.
    pub fn was_busy_lately(&self, slot: Slot) -> bool {
        slot < self.traffic.get_dense_slot() + PERIOD_SLOTS
    }
}
