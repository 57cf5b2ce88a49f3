//! This node's own part in the succession: its ticket, its bids, its rest and its absence (rules L2, L4 and L6).

use std::sync::Arc;

use rand::Rng;
use rand::seq::IteratorRandom;
use slotledger_crypto::{NodeIndex, Signature};
use slotledger_ledger::Ledger;
use slotledger_link::{GridTime, LocalTime};

use super::absence::Absence;
use super::leadership::Leadership;
use super::lottery::{BID_SLOTS, LOTTERY_SLOTS, Lottery, PERIOD_SLOTS, is_ticket_low, list_bid_windows, select_member};
use super::vacancy::{FIRST_PLAN_SLOTS, HEAD_START_SLOTS, Vacancy, VacancyCause};
use crate::signer::Signer;
use crate::statement::get_ticket_message;
use crate::timing::{Slot, Timing};
use crate::wire::{Bid, Claim, Draw};

/// After a term, a node rests until the airtime of that term is this share of the time.
const MAX_DUTY_PERCENT: i64 = 1;
/// On a busy channel, each turn of the fallback order is this much longer, so that a jammed plan can be repeated.
const TRAFFIC_DELAY_SLOTS: Slot = 3 * PERIOD_SLOTS;

/// What a node does in one slot of a vacancy.
pub enum Action {
    /// It may start this trial.
    Claim(Claim),
    /// It bids or repeats bids in this lottery.
    Bid(Lottery),
}

pub struct Candidacy {
    index: NodeIndex,
    /// The draw with this node's ticket. `None` inside stands for a running job.
    ticket: Option<(Draw, Option<Signature>)>,
    /// Until when this node leaves the lead to others, to limit its duty cycle.
    rest_end: LocalTime,
    /// Whether the airtime budget suffices for a term.
    has_airtime: bool,
    absence: Absence,
    /// The last slot of a vacancy in which traffic kept the candidates from starting.
    traffic_slot: Slot,
    /// The slot before which this node leaves its turn as a coordinator unused.
    backoff_end: Slot,
}

impl Candidacy {
    pub fn new(index: NodeIndex, now: LocalTime) -> Self {
        Self {
            index,
            ticket: None,
            rest_end: now,
            has_airtime: true,
            absence: Absence::None,
            traffic_slot: 0,
            backoff_end: 0,
        }
    }

    /// Forgets the slots of the previous grid.
    pub fn record_new_grid(&mut self) {
        (self.absence, self.traffic_slot, self.backoff_end) = (Absence::None, 0, 0);
    }

    pub fn absence(&self) -> Absence {
        self.absence
    }

    /// Starts or ends an absence in `slot`.
    pub fn update_absence(&mut self, leadership: &Leadership, is_deaf: bool, slot: Slot) {
        if !is_deaf && leadership.is_certified() && leadership.get_tenure_at(GridTime::of_slot(slot)).is_some() {
            self.absence = Absence::None;
        } else if !is_deaf || leadership.tenure().is_some() {
            self.absence.record_reception(is_deaf, slot);
        }
    }

    pub fn is_resting(&self, now: LocalTime) -> bool {
        now < self.rest_end
    }

    pub fn has_airtime(&self) -> bool {
        self.has_airtime
    }

    pub fn set_has_airtime(&mut self, has_airtime: bool) {
        self.has_airtime = has_airtime;
    }

    /// Makes this node rest after a term with `airtime_us`, as long as enough others are left to lead meanwhile.
    pub fn start_rest(&mut self, airtime_us: i64, timing: &Timing, now: LocalTime) {
        self.rest_end = now + airtime_us * (100 / MAX_DUTY_PERCENT).min(timing.node_count() as i64);
    }

    /// Returns the draw of the lottery that may run in `slot`, if its ticket is yet to be signed.
    pub fn start_ticket(&mut self, leadership: &Leadership, slot: Slot) -> Option<Draw> {
        let vacancy = leadership.get_vacancy(Slot::MAX)?;
        let lottery = vacancy.get_lottery(slot.max(vacancy.start + BID_SLOTS));
        let draw = leadership.find_advance_draw(slot).or(lottery.map(|lottery| lottery.draw))?;
        let is_new = self.ticket.is_none_or(|(known, _)| known != draw);
        is_new.then(|| self.ticket.insert((draw, None)).0)
    }

    pub fn set_ticket(&mut self, draw: Draw, ticket: Signature) {
        self.ticket = Some((draw, Some(ticket)));
    }

    /// Records whether traffic keeps the candidates from starting in `slot` of a vacancy.
    pub fn record_traffic(&mut self, leadership: &Leadership, slot: Slot) {
        if leadership.is_traffic_dense(GridTime::of_slot(slot)) {
            self.traffic_slot = slot;
        }
    }

    /// Returns whether this node starts in `slot` of `vacancy` as a coordinator. It has one chance, since
    /// the nodes disagree on the start of an older vacancy.
    fn is_turn_due(&self, leadership: &Leadership, vacancy: &Vacancy, slot: Slot) -> bool {
        // After a certified term's release, no leader can be hiding from this node.
        let is_ready = slot >= self.backoff_end || vacancy.follows_lease && vacancy.cause == VacancyCause::Release;
        let Some(delay_slots) = leadership.find_reserved_delay(self.index).filter(|_| is_ready && self.has_airtime())
        else {
            return false;
        };
        match (slot.checked_sub(vacancy.get_first_slot() + delay_slots), delay_slots, vacancy.cause) {
            // The last term has certainly ended, so any traffic is hostile.
            (Some(0), 0, VacancyCause::Release) | (Some(PERIOD_SLOTS), 0, VacancyCause::Complaint) => true,
            (Some(0..HEAD_START_SLOTS), 0, _) => !leadership.is_busy(GridTime::of_slot(slot)),
            (Some(0..FIRST_PLAN_SLOTS), _, _) => !leadership.was_busy_lately(slot),
            _ => false,
        }
    }

    /// Records that too few nodes have followed this node's trial in `slot`. A leader may hide from it for a whole turn.
    pub fn record_failed_trial(&mut self, slot: Slot, timing: &Timing) {
        self.backoff_end = slot + timing.get_max_lease_slots();
    }

    /// Returns this node's action in `slot` of `vacancy`. `may_stand` tells whether it is fit to lead.
    pub fn select_action(
        &self,
        leadership: &Leadership,
        vacancy: &Vacancy,
        slot: Slot,
        may_stand: impl FnOnce() -> bool,
    ) -> Option<Action> {
        if self.is_turn_due(leadership, vacancy, slot) {
            let claim =
                Claim { term: vacancy.term.unwrap_or(0), start: slot, pace: leadership.get_pace(slot).to_wire() };
            return may_stand().then_some(Action::Claim(claim));
        }
        let (time, is_standby) = (GridTime::of_slot(slot), vacancy.standby == Some(self.index));
        let is_ordered = leadership.is_ordered(slot);
        let turn =
            is_ordered.then(|| leadership.find_turn(self.index, slot)).flatten().filter(|(_, start)| slot >= *start);
        let is_disturbing = match turn {
            // Other nodes may not have ended the last term early, but its lease bounds the wait.
            Some((0, _)) => leadership.is_busy(time) && leadership.tenure().is_some_and(|tenure| slot < tenure.end),
            _ if is_standby => leadership.is_busy(time),
            _ => leadership.is_traffic_dense(time),
        };
        // Candidates whose turns have passed during the traffic start one after another.
        let is_early = !is_standby && turn.is_some_and(|(rank, _)| slot < self.traffic_slot + rank * FIRST_PLAN_SLOTS);
        // Traffic can be faked, so it only delays a turn.
        let is_forced = turn.is_some_and(|(rank, start)| {
            let forced_slot = start + rank * TRAFFIC_DELAY_SLOTS;
            rank > 0 && (forced_slot..forced_slot + FIRST_PLAN_SLOTS).contains(&slot)
        }) && leadership.tenure().is_none_or(|tenure| slot >= tenure.end);
        if (is_disturbing || is_early) && !is_forced {
            return None;
        }
        let is_due = if is_standby { slot >= vacancy.get_recall_slot() } else { !is_ordered || turn.is_some() };
        let claim = leadership.find_claim(self.index, slot, slot).filter(|_| is_due && may_stand());
        let lottery =
            vacancy.get_lottery(slot).filter(|&lottery| !is_ordered && !leadership.is_decided_in_advance(lottery));
        claim.map(Action::Claim).or(lottery.map(Action::Bid))
    }

    /// Returns this node's bid in `draw`, if its ticket is low enough among `member_count` nodes.
    pub fn find_own_bid(&self, draw: Draw, member_count: usize) -> Option<Bid> {
        let ticket = self.ticket.filter(|(known, _)| *known == draw)?.1?;
        is_ticket_low(&ticket, member_count).then_some(Bid { candidate: self.index, draw, ticket })
    }

    /// Returns this node's frames in `slot` of `lottery`: at first its `own_bid`, and then the lowest that it has heard.
    pub fn list_bid_frames(
        &self,
        lottery: Lottery,
        own_bid: Option<Bid>,
        leadership: &Leadership,
        slot: Slot,
        timing: &Timing,
        rng: &mut impl Rng,
    ) -> Vec<(GridTime, Bid)> {
        let windows = list_bid_windows(timing, slot);
        let (bid, windows) = if slot < lottery.start + BID_SLOTS {
            let window_count = usize::from(rng.random_bool(0.8));
            (own_bid, windows.choose_multiple(rng, window_count))
        } else {
            let bid = leadership.bids().find_lowest(lottery.draw).filter(|_| slot < lottery.start + LOTTERY_SLOTS);
            (
                bid.copied(),
                windows
                    .filter(|&(_, number)| select_member(leadership.members(), number.into()) == self.index)
                    .collect(),
            )
        };
        windows.into_iter().filter_map(|(time, _)| Some((time, bid?))).collect()
    }
}

/// Returns the job that verifies `bid` from `slot`, if it would be the lowest of the running lottery.
pub fn create_bid_check(
    bid: Bid,
    slot: Slot,
    leadership: &Leadership,
    ledger: &Ledger,
    signer: &Arc<Signer>,
) -> Option<impl FnOnce() -> Option<Bid> + use<>> {
    let draw =
        leadership.find_advance_draw(slot).or_else(|| Some(leadership.get_vacancy(slot)?.get_lottery(slot)?.draw))?;
    let members = ledger.committee().members();
    let is_relevant = draw == bid.draw
        && members.contains(bid.candidate)
        && leadership.bids().is_lowest(&bid)
        && is_ticket_low(&bid.ticket, members.len());
    is_relevant.then(|| {
        let (signer, public_key) = (signer.clone(), ledger.committee().public_keys()[usize::from(bid.candidate)]);
        let message = get_ticket_message(&ledger.chain_id(), bid.draw);
        move || signer.scheme.verify(&public_key, &message, &bid.ticket).then_some(bid)
    })
}
