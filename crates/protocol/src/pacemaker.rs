//! Who leads, when a leader has failed, and whose turn it is to succeed it (rules L1 to L4).
//!
//! Leadership only decides who may schedule lent time. Safety holds whatever this module does.

use slotledger_crypto::{Digest, NodeIndex, NodeSet};

use crate::leader::BLOCK_BUDGET_BYTES;
use crate::ring::{SLOT_US, shuffle_nodes};
use crate::wire::{Claim, Term};

/// A leader whose plan ended this long ago has failed.
const SILENCE_TIMEOUT_US: i64 = 1_500_000;
/// The least time for which a node treats a leader that misbehaved as failed, without and with an election. After that it
/// follows the leader again as soon as it sees that many others do.
const CONDEMNATION_US: i64 = 1_500_000;
const CONTESTED_CONDEMNATION_US: i64 = 5_000_000;
/// The time in which one successor may start its election before the next one's turn.
const TURN_SLOTS: u32 = 4;
const TURN_US: i64 = TURN_SLOTS as i64 * SLOT_US;
/// The pause after an election's plan, in which its candidate may continue and the others may not start.
const ELECTION_PAUSE_US: i64 = 700_000;
/// How much earlier than this node's own timers another node's may fire.
const TIMER_SLACK_US: i64 = 900_000;
/// After this long without a leader, nodes no longer agree on whose turn it is, and take it from the grid instead.
const SUCCESSION_TIMEOUT_US: i64 = 20_000_000;
/// A failed leader's term gives way to any term whose claim is at most this old.
const RECENT_CLAIM_SLOTS: u32 = 300;
/// The time that a leader earns for each byte of a block's entries.
const ALLOWANCE_PER_BYTE_US: i64 = 1_000;
const MAX_TRIES_PER_CANDIDATE: usize = 2;
const MAX_STRESS: i64 = 8;
const COMMITS_PER_STRESS_STEP: u32 = 100;

/// Returns the number of endorsements that start a term. Hostile nodes and a few unlucky honest ones are too few.
pub fn get_election_threshold(member_count: usize) -> usize {
    member_count / 2 + 1
}

#[derive(Clone, Debug)]
pub struct Pacemaker {
    /// The order of succession.
    order: Vec<NodeIndex>,
    term: Option<Term>,
    term_started_us: i64,
    /// The end of the last activity in lent time.
    active_until_us: i64,
    /// The leader has failed if no block commits before this time.
    deadline_us: i64,
    /// The end of the time to finalize the first block that was notarized at this height, which may outlast the deadline.
    grace_end_us: Option<i64>,
    /// The time at which this node condemned the leader, and the nodes that it has seen follow the leader since.
    condemnation: Option<(i64, NodeSet)>,
    /// The number of recent leaders that missed their deadline. Each lengthens the allowance by an eighth, since the
    /// channel and not the leader may be at fault.
    stress: i64,
    commit_count: u32,
    /// The number of successors whose turn has passed since the leader failed.
    passed_turn_count: usize,
    /// The candidates whose elections this node has joined since the leader failed.
    tried_candidates: Vec<NodeIndex>,
    election_end_us: i64,
}

impl Pacemaker {
    pub fn new(chain_id: &Digest, node_count: usize, now_us: i64) -> Self {
        let mut pacemaker = Self {
            order: Vec::new(),
            term: None,
            term_started_us: now_us,
            active_until_us: now_us,
            deadline_us: now_us,
            grace_end_us: None,

            condemnation: None,
            stress: 0,
            commit_count: 0,
            passed_turn_count: 0,
            tried_candidates: Vec::new(),
            election_end_us: i64::MIN / 2,
        };
        pacemaker.set_node_count(chain_id, node_count);
        pacemaker.deadline_us += pacemaker.get_max_allowance_us();
        pacemaker
    }

    pub fn set_node_count(&mut self, chain_id: &Digest, node_count: usize) {
        if self.order.len() != node_count {
            self.order = shuffle_nodes(chain_id, u64::MAX, node_count);
        }
    }

    pub fn term(&self) -> Option<&Term> {
        self.term.as_ref()
    }

    /// Returns the term if it started less than `max_age_us` ago.
    pub fn get_recent_term(&self, now_us: i64, max_age_us: i64) -> Option<Term> {
        self.term.filter(|_| now_us - self.term_started_us < max_age_us)
    }

    pub fn leader(&self) -> Option<NodeIndex> {
        self.term.map(|term| term.claim.candidate)
    }

    pub fn is_term_of(&self, claim: &Claim) -> bool {
        self.term.is_some_and(|term| term.claim == *claim)
    }

    /// Returns the time that a block without entries may take on an unstressed channel.
    fn get_base_allowance_us(&self) -> i64 {
        1_500_000 + 33_000 * self.order.len().max(75) as i64
    }

    /// Returns the most time that a leader can save up.
    fn get_max_allowance_us(&self) -> i64 {
        self.get_base_allowance_us() * (10 + (self.stress - 1).max(0)) / 4
    }

    pub fn get_deadline_us(&self) -> i64 {
        self.deadline_us.max(self.grace_end_us.unwrap_or(i64::MIN))
    }

    /// Lets the leader finish a notarized block, which takes less time than electing another.
    pub fn record_notarization(&mut self, now_us: i64) {
        self.grace_end_us.get_or_insert(now_us + self.get_grace_us());
    }

    fn get_grace_us(&self) -> i64 {
        self.get_base_allowance_us() * 2 / 3
    }

    /// Records that `sender` has transmitted in a plan that this node does not follow.
    pub fn record_follower(&mut self, sender: NodeIndex, now_us: i64) {
        let Some((at_us, followers)) = &mut self.condemnation else { return };
        followers.insert(sender);
        let min_us = if self.election_end_us > *at_us { CONTESTED_CONDEMNATION_US } else { CONDEMNATION_US };
        if now_us >= *at_us + min_us && 3 * followers.len() > self.order.len() {
            (self.condemnation, self.active_until_us) = (None, self.active_until_us.max(now_us));
        }
    }

    /// Returns the time at which the leader failed, or will fail unless it makes progress.
    fn get_failure_us(&self) -> i64 {
        let condemned_at_us = self.condemnation.map(|(at_us, _)| at_us);
        (self.active_until_us + SILENCE_TIMEOUT_US).min(self.get_deadline_us()).min(condemned_at_us.unwrap_or(i64::MAX))
    }

    /// Returns whether the leader, if there is one, has failed for any reason.
    pub fn has_failed(&self, now_us: i64) -> bool {
        now_us >= self.get_failure_us()
    }

    /// Returns whether lent time has been unused for so long that no leader can be working anywhere.
    pub fn is_long_silent(&self, now_us: i64) -> bool {
        now_us > self.active_until_us.max(self.election_end_us) + 4 * SILENCE_TIMEOUT_US
    }

    /// Returns whether the leader has lost the right to be obeyed. One that was merely silent has not.
    pub fn is_deposed(&self, now_us: i64) -> bool {
        now_us >= self.get_deadline_us() || self.condemnation.is_some()
    }

    /// Records that the leader's plan, or some plan that this node missed, runs until `until_us`.
    pub fn record_activity(&mut self, until_us: i64) {
        self.active_until_us = self.active_until_us.max(until_us);
    }

    /// Moves the deadline by what a block of `entry_bytes` may take, so a leader that is steadily slow runs out of time.
    /// The leader repays what it took of the time to finalize. A node that has missed commits grants a whole block.
    pub fn record_commit(&mut self, now_us: i64, entry_bytes: usize) {
        let body_us = ALLOWANCE_PER_BYTE_US * entry_bytes.min(BLOCK_BUDGET_BYTES) as i64;
        let earned_us = (self.get_base_allowance_us() * 13 / 8 + body_us) * (8 + self.stress) / 8;
        let max_debt_us = self.grace_end_us.map_or(0, |_| self.get_grace_us());
        self.deadline_us =
            (self.deadline_us.max(now_us - max_debt_us) + earned_us).min(now_us + self.get_max_allowance_us());
        self.tried_candidates.clear();
        self.record_activity(now_us);
        (self.grace_end_us, self.passed_turn_count) = (None, 0);
        self.commit_count = (self.commit_count + 1) % COMMITS_PER_STRESS_STEP;
        if self.commit_count == 0 {
            self.stress = (self.stress - 1).max(0);
        }
    }

    pub fn condemn_leader(&mut self, now_us: i64) {
        self.condemnation.get_or_insert((now_us, NodeSet::new()));
    }

    /// Returns whether a valid term with `claim` would replace the current one.
    pub fn is_newer(&self, claim: &Claim, now_us: i64, slot: u32) -> bool {
        let age_slots = slot.wrapping_sub(claim.slot);
        let Some(term) = self.term else { return age_slots < 1 << 31 };
        let current_age_slots = slot.wrapping_sub(term.claim.slot);
        let is_clock_reset = current_age_slots >= 1 << 31 && age_slots < RECENT_CLAIM_SLOTS && self.has_failed(now_us);
        age_slots < current_age_slots && (current_age_slots < 1 << 31 || is_clock_reset)
    }

    pub fn start_term(&mut self, term: Term, now_us: i64) {
        if self.term.is_some()
            && self.deadline_us <= self.active_until_us + SILENCE_TIMEOUT_US
            && now_us >= self.deadline_us
        {
            self.stress = (self.stress + 1).min(MAX_STRESS);
        }
        (self.term, self.term_started_us) = (Some(term), now_us);
        self.tried_candidates.clear();
        self.record_activity(now_us);
        // A new leader inherits a backlog, and knows little of the nodes.
        self.deadline_us = now_us + self.get_max_allowance_us() + self.get_base_allowance_us() / 2;
        (self.grace_end_us, self.condemnation, self.passed_turn_count) = (None, None, 0);
    }

    /// Returns the successor whose turn is `turn_index` turns after the leader's failure.
    fn get_successor(&self, turn_index: usize) -> NodeIndex {
        let leader_position = self.order.iter().position(|&node| Some(node) == self.leader()).unwrap_or(0);
        self.order[(leader_position + 1 + turn_index) % self.order.len()]
    }

    fn get_grid_candidate(&self, slot: u32) -> NodeIndex {
        self.order[(slot / TURN_SLOTS) as usize % self.order.len()]
    }

    /// Returns the index of the turn that runs at `time_us`, if the leader has failed and no election runs.
    fn get_turn_index(&self, time_us: i64) -> Option<usize> {
        // A condemned leader can jam all elections until its deadline. The turns then start anew, as for the nodes that did
        // not condemn it.
        let is_restarted =
            self.condemnation.is_some() && (self.election_end_us..=time_us).contains(&self.get_deadline_us());
        let (failure_us, passed_count) =
            if is_restarted { (self.get_deadline_us(), 0) } else { (self.get_failure_us(), self.passed_turn_count) };
        let turns_start_us = failure_us.max(self.election_end_us + ELECTION_PAUSE_US);
        (time_us >= turns_start_us).then(|| passed_count + ((time_us - turns_start_us) / TURN_US) as usize)
    }

    fn uses_grid_turns(&self, time_us: i64) -> bool {
        let failure_us = if self.condemnation.is_some() { self.get_deadline_us() } else { self.get_failure_us() };
        self.term.is_none() || time_us - failure_us > SUCCESSION_TIMEOUT_US
    }

    /// Returns the node that may start an election now.
    pub fn get_due_candidate(&self, now_us: i64, slot: u32) -> Option<NodeIndex> {
        let turn_index = self.get_turn_index(now_us)?;
        Some(if self.uses_grid_turns(now_us) { self.get_grid_candidate(slot) } else { self.get_successor(turn_index) })
    }

    /// Returns whether this node takes part in the new election for `claim` and, if so, records that its turn has passed.
    pub fn accept_claim(&mut self, claim: &Claim, now_us: i64, slot: u32) -> bool {
        let latest_us = now_us + TIMER_SLACK_US;
        let Some(turn_index) = self.get_turn_index(latest_us).filter(|_| now_us >= self.election_end_us) else {
            return false;
        };
        if !self.may_continue(claim, slot) {
            return false;
        }
        if self.uses_grid_turns(latest_us) && self.get_grid_candidate(claim.slot) == claim.candidate {
            return true;
        }
        // Nodes may have seen the leader fail at different times, so a successor whose turn has passed gets another.
        let try_count = self.tried_candidates.iter().filter(|&&candidate| candidate == claim.candidate).count();
        let first_turn = if try_count < MAX_TRIES_PER_CANDIDATE { 0 } else { self.passed_turn_count };
        let mut open_turns = (first_turn..=turn_index).rev().take(self.order.len());
        let turn = open_turns.find(|&turn| self.get_successor(turn) == claim.candidate);
        let is_accepted = turn.is_some() && self.term.is_some() && !self.uses_grid_turns(now_us - 4 * TIMER_SLACK_US);
        if let (true, Some(turn)) = (is_accepted, turn) {
            self.passed_turn_count = turn + 1;
            self.tried_candidates.push(claim.candidate);
        }
        is_accepted
    }

    /// Returns whether the election for `claim` may still run in `slot`. The limit stops a hostile candidate from
    /// holding the channel.
    pub fn may_continue(&self, claim: &Claim, slot: u32) -> bool {
        i64::from(slot.wrapping_sub(claim.slot)) * SLOT_US <= self.get_base_allowance_us() * 3 / 4
    }

    /// Records that an election's plan runs until `end_us`.
    pub fn record_election(&mut self, end_us: i64) {
        self.election_end_us = end_us;
    }
}
