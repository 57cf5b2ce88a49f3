//! This node's own trial or term: when it plans next, and when it gives up (rules L5, C5 and C6).

use slotledger_crypto::{NodeIndex, NodeSet};
use slotledger_ledger::Ledger;
use slotledger_link::GridTime;

use super::context::Context;
use super::state::Leader;
use crate::active_plan::ActivePlan;
use crate::batch::{ChunkSpec, OfferedBatch, PairKey};
use crate::schedule::{Duty, Schedule};
use crate::timing::{LEAD_US, SLOT_US, Timing};
use crate::wire::{Claim, Lease, Plan, Progress, UnscheduledBatch};

/// The time that the last frame of a plan needs to reach the core.
const RECEPTION_DELAY_US: i64 = 2_000;
/// The longest that a leader waits for its background jobs before it plans.
const MAX_JOB_WAIT_US: i64 = 6 * SLOT_US;
/// If this many nodes in a row leave their windows unused, nobody has received the plan.
const SILENT_WINDOW_COUNT: usize = 24;
/// Fewer statuses are too often all lost.
const MIN_PROBE_COUNT: usize = 3;
/// After this many plans without an answer, the leader is cut off and only disturbs its successor.
const MAX_UNANSWERED_COUNT: usize = 3;
/// A trial with a rival resigns after this many polls that leave it with the votes of exactly half of the members.
const MAX_TIED_POLL_COUNT: usize = 3;
/// This many frames outside the windows of a plan show that another leader's plan runs.
const MIN_FOREIGN_FRAME_COUNT: usize = 12;
/// This many show a jammer in a trial's short plans. Most of its frames collide with the answers.
const MIN_JAMMING_FRAME_COUNT: usize = 3;

/// Returns the time by which some node has almost surely answered, unless nobody has received the plan.
fn find_abort_time(schedule: &Schedule) -> Option<GridTime> {
    let list_starts = |predicate: fn(Duty) -> bool| {
        let windows = schedule.windows.iter().filter(|window| window.sender != schedule.plan.leader);
        windows.filter(move |window| predicate(window.duty)).map(|window| window.start)
    };
    let probe_start = list_starts(|duty| duty == Duty::Probe).skip(MIN_PROBE_COUNT - 1).last();
    let probe_end = probe_start.map(|start| start + 2 * RECEPTION_DELAY_US);
    probe_end.or_else(|| list_starts(|duty| matches!(duty, Duty::Proposal(_) | Duty::Vote)).nth(SILENT_WINDOW_COUNT))
}

/// Returns whether `schedule` has polled most nodes, as the retry of an aborted first pass also does, and few support its leader.
fn is_poll_ignored(schedule: &Schedule, supporter_count: usize, member_count: usize) -> bool {
    let voter_count = schedule.get_senders(|duty| duty == Duty::Vote).len();
    (schedule.plan.has_proposal() || 2 * voter_count > member_count) && 4 * supporter_count < member_count
}

/// What a leader does after one of its plans.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Continue,
    /// It starts its trial again once the channel is quiet.
    Defer,
    /// It ends its trial, which has collided with another or has too few followers.
    Resign,
    /// It stops, since it is cut off or the others follow its successor.
    Stop,
}

pub struct OwnTerm {
    leader: Leader,
    /// The signed batches whose check is running.
    unverified_count: usize,
    /// Whether a plan of a leader with a lease or an earlier claim has arrived.
    has_rival: bool,
    /// The frames in lent time that fitted no window of the current plan.
    foreign_frame_count: usize,
    timer: GridTime,
    unanswered_count: usize,
    /// The consecutive polls beside a rival after which exactly half of the members had voted.
    tied_poll_count: usize,
    /// Whether the trial waits for a quiet channel, and whether it has done so before.
    is_deferred: bool,
    was_deferred: bool,
}

impl OwnTerm {
    pub fn new(leader: Leader, start: GridTime) -> Self {
        Self {
            leader,
            unverified_count: 0,
            has_rival: false,
            foreign_frame_count: 0,
            timer: start,
            unanswered_count: 0,
            tied_poll_count: 0,
            is_deferred: false,
            was_deferred: false,
        }
    }

    pub fn leader(&self) -> &Leader {
        &self.leader
    }

    pub fn leader_mut(&mut self) -> &mut Leader {
        &mut self.leader
    }

    /// Returns when the leader next acts.
    pub fn timer(&self) -> GridTime {
        self.timer
    }

    /// Returns whether the trial waits for a quiet channel.
    pub fn is_deferred(&self) -> bool {
        self.is_deferred
    }

    /// Makes the trial wait until `time`.
    pub fn defer(&mut self, time: GridTime) {
        (self.is_deferred, self.timer) = (true, time);
    }

    /// Returns the trial that replaces this deferred one, unless a rival has been heard.
    pub fn restart(&self, create_leader: impl FnOnce(Claim) -> Leader, start: GridTime) -> Option<Self> {
        (!self.has_rival).then(|| Self { was_deferred: true, ..Self::new(create_leader(self.leader.claim), start) })
    }

    /// Records another node's `plan` during this node's `tenure`.
    pub fn record_foreign_plan(&mut self, plan: &Plan, tenure: &Lease) {
        self.has_rival |= plan.claim.is_none_or(|claim| (claim.start, plan.leader) < (tenure.start, tenure.leader));
    }

    /// Records a frame in lent time, and whether it `is_scheduled` in the current plan.
    pub fn record_frame(&mut self, is_scheduled: bool) {
        self.foreign_frame_count += usize::from(!is_scheduled);
    }

    /// Adds a copy of `chunk`. Returns the signed batch that it completes, for [`Self::finish_verification`].
    pub fn add_chunk(
        &mut self,
        chunk: &ChunkSpec,
        data: &[u8],
        is_direct: bool,
        key: &PairKey,
    ) -> Option<OfferedBatch> {
        let offer = self.leader.add_chunk(chunk, data, is_direct, key)?;
        if offer.signature.is_none() {
            self.leader.collector.add_batch(offer);
            return None;
        }
        self.unverified_count += 1;
        Some(offer)
    }

    /// Like [`Self::add_chunk`], for an unscheduled `batch` of `depot`.
    pub fn add_unscheduled_batch(
        &mut self,
        depot: NodeIndex,
        batch: &UnscheduledBatch,
        committed: &Ledger,
    ) -> Option<OfferedBatch> {
        self.leader.collector.decode_unscheduled_batch(depot, batch, committed).inspect(|_| self.unverified_count += 1)
    }

    /// Ends the check of a signed batch. `offer` is `None` if its signature is invalid.
    pub fn finish_verification(&mut self, offer: Option<OfferedBatch>) {
        self.unverified_count = self.unverified_count.saturating_sub(1);
        offer.into_iter().for_each(|offer| self.leader.add_verified_offer(offer));
    }

    /// Drops the collected batches, since their keys may no longer count.
    pub fn discard_batches(&mut self) {
        self.leader.collector.discard_batches();
    }

    /// Sets the timer to the end of `schedule`, or to the time at which it is aborted unless a node has answered.
    pub fn start_plan(&mut self, schedule: &Schedule) {
        let abort_time = find_abort_time(schedule).map(|time| time + RECEPTION_DELAY_US);
        self.timer = abort_time.or(find_early_review_time(schedule)).unwrap_or(get_review_time(schedule));
    }

    /// Returns whether the leader needs none of the frames of `plan` that are still to arrive after `time`.
    pub fn is_plan_complete(&self, plan: &ActivePlan, timing: &Timing, time: GridTime) -> bool {
        let schedule = plan.schedule();
        let has_chunks = || (0..schedule.chunks.len()).all(|index| !self.leader.is_missing(schedule, index));
        let mut open_windows = schedule
            .windows
            .iter()
            .filter(|window| time < window.start + timing.get_window_us(window.body_bytes) + RECEPTION_DELAY_US);
        find_early_review_time(schedule).is_some_and(|review_time| time >= review_time)
            && !plan.is_summing()
            && self.unverified_count == 0
            && open_windows
                .all(|window| window.duty == Duty::OwnCertificate || window.duty == Duty::Parity && has_chunks())
    }

    /// Returns whether the leader still waits at `time` for `plan` or for its jobs, and then sets the timer again.
    /// `has_jobs` tells whether the node verifies a proposal or a segment.
    pub fn extend_wait(&mut self, plan: &ActivePlan, has_jobs: bool, time: GridTime) -> bool {
        let is_busy = plan.is_summing() || self.unverified_count > 0 || has_jobs;
        let is_waiting = match is_aborted(plan.schedule(), time) {
            true => {
                !get_answering_nodes(plan).is_empty()
                    || find_abort_time(plan.schedule()).is_none_or(|abort_time| time < abort_time)
            }
            false => is_busy && time < plan.schedule().end + RECEPTION_DELAY_US + MAX_JOB_WAIT_US,
        };
        if is_waiting {
            let early_time = find_early_review_time(plan.schedule()).filter(|&review_time| time < review_time);
            self.timer = early_time.unwrap_or(plan.schedule().end.max(time) + RECEPTION_DELAY_US);
        }
        is_waiting
    }

    /// Judges `plan` at its end or its abort at `time`. `is_deaf` tells whether the node hears no owner.
    pub fn review_plan(&mut self, context: &Context, plan: &ActivePlan, is_deaf: bool, time: GridTime) -> Verdict {
        let (schedule, leadership, committee) = (plan.schedule(), context.leadership, context.ledger().committee());
        let (answering_nodes, is_aborted) = (get_answering_nodes(plan), is_aborted(schedule, time));
        // The plans of a small committee are too short to be aborted, and two trials in lockstep never hear each other.
        let is_trial_poll = !leadership.is_certified() && !schedule.get_senders(|duty| duty == Duty::Vote).is_empty();
        self.unanswered_count = if answering_nodes.is_empty() {
            self.unanswered_count + usize::from(is_aborted || is_trial_poll)
        } else {
            0
        };
        if answering_nodes.is_empty() && (is_aborted || !schedule.chunks.is_empty()) {
            self.leader.record_unanswered_plan();
        }
        let known_nodes = answering_nodes.union(&plan.tally().get_signers());
        let supporter_count = known_nodes.union(&self.leader.get_signers()).len();
        let is_ignored = !is_aborted && is_poll_ignored(schedule, supporter_count, committee.members().len());
        let vote_count = self.leader.get_signers().union(&plan.tally().get_signers()).len();
        let is_coordinator = leadership.roster().contains(context.index);
        let may_defer = is_coordinator && !leadership.is_certified();
        let min_frame_count = if may_defer { MIN_JAMMING_FRAME_COUNT } else { MIN_FOREIGN_FRAME_COUNT };
        let frame_count = std::mem::take(&mut self.foreign_frame_count);
        let is_overlapped = frame_count >= min_frame_count;
        self.leader.is_jammed = frame_count >= MIN_FOREIGN_FRAME_COUNT || self.leader.is_jammed && frame_count > 0;
        let asked_count = schedule.get_senders(|duty| matches!(duty, Duty::Vote | Duty::Chunk(_))).len();
        let is_disturbed = is_overlapped
            && 2 * known_nodes.len() < asked_count
            && (!schedule.chunks.is_empty() || vote_count < committee.quorum());
        if is_disturbed && self.leader.is_jammed {
            self.leader.record_unanswered_plan();
        }
        if is_disturbed && may_defer {
            // One burst of a jammer must not pass over a coordinator.
            return if self.was_deferred || !context.is_handover() { Verdict::Resign } else { Verdict::Defer };
        }
        // Censorship observers have ended the term without this node, whose plans would collide with its successor's.
        let is_deposed = is_disturbed && leadership.is_contested() && !is_coordinator;
        let is_rival_poll = self.has_rival && schedule.plan.proposal.is_some();
        let is_tied = is_rival_poll && 2 * vote_count == committee.members().len();
        self.tied_poll_count = if is_tied { self.tied_poll_count + 1 } else { 0 };
        let is_outvoted =
            is_rival_poll && 2 * vote_count < committee.members().len() || self.tied_poll_count >= MAX_TIED_POLL_COUNT;
        let has_collided = is_aborted
            && schedule.start.slot() == context.tenure.start
            && !leadership.is_leader_named()
            && !leadership.is_ordered(context.tenure.start)
            || (is_ignored || is_outvoted) && !leadership.is_certified();
        let list_unready = || {
            let states = answering_nodes.iter().map(|node| context.peers[node].progress.state());
            Vec::from_iter(states.filter(|state| !matches!(state, Progress::Ready(_))))
        };
        tracing::debug!(
            answer_count = answering_nodes.len(),
            vote_count = plan.tally().get_signers().len(),
            remaining_slots = context.tenure.end - time.slot(),
            unready = ?list_unready(),
            "reviewed a plan"
        );
        // One of two such trials should go on.
        let max_unanswered_count =
            MAX_UNANSWERED_COUNT + if is_aborted { 0 } else { 2 * usize::from(context.index % 4) };
        let is_cut_off = is_deaf && answering_nodes.is_empty() || self.unanswered_count >= max_unanswered_count;
        match has_collided {
            true => Verdict::Resign,
            false if is_deposed || is_cut_off => Verdict::Stop,
            false => Verdict::Continue,
        }
    }
}

/// Returns whether a review of `schedule` at `time` precedes its end.
pub fn is_aborted(schedule: &Schedule, time: GridTime) -> bool {
    time < get_review_time(schedule)
}

/// Returns the time by which all frames of `schedule` have arrived.
pub fn get_review_time(schedule: &Schedule) -> GridTime {
    schedule.end + RECEPTION_DELAY_US
}

/// Returns when the leader would have to start on a plan that follows `schedule` without a gap, if it may not need the
/// last frames of `schedule`.
fn find_early_review_time(schedule: &Schedule) -> Option<GridTime> {
    let last_window = schedule.windows.last()?;
    matches!(last_window.duty, Duty::Parity | Duty::OwnCertificate).then(|| schedule.end - LEAD_US)
}

fn get_answering_nodes(plan: &ActivePlan) -> NodeSet {
    let mut nodes = plan.heard_nodes();
    nodes.remove(plan.schedule().plan.leader);
    nodes
}

#[cfg(test)]
mod tests {
    use slotledger_crypto::NodeSet;
    use slotledger_radio::RadioParameters;

    use super::*;
    use crate::wire::{Plan, Section};

    #[test]
    fn retry_that_polls_most_nodes_needs_a_quarter_of_them() {
        let timing = Timing::new(RadioParameters::DEFAULT, 150);
        for (voter_count, supporter_count, is_ignored) in [(149, 37, true), (149, 38, false), (30, 5, false)] {
            let sections = vec![Section::Votes { voters: NodeSet::full(voter_count), uses_owner_windows: false }];
            let plan = Plan { leader: 149, node_count: 150, proposal: Some([1; 8]), sections, ..Plan::default() };
            let schedule = Schedule::new(plan, GridTime::of_slot(100), &timing, &mut |_| 0).unwrap();
            assert_eq!(
                is_poll_ignored(&schedule, supporter_count, 150),
                is_ignored,
                "{supporter_count} of {voter_count}"
            );
        }
    }
}
