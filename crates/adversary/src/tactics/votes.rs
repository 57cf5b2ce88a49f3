//! Votes that the rules forbid, and missing ones.

use slotledger_consensus::schedule::Duty;
use slotledger_consensus::wire::{Frame, Objection, Progress, Report};

use super::{Context, Tactic, Turn};

/// Votes for every valid proposal, whatever its lock. As relay of a hostile leader, adds the whole coalition's votes.
pub struct VoteAlways;

impl Tactic for VoteAlways {
    fn rewrite_turn(&mut self, context: &mut Context, turn: &mut Turn) {
        let Some((ballot, schedule)) = context.node.ballot().zip(context.node.schedule()) else { return };
        match (turn.duty, turn.get_frame()) {
            (Some(Duty::Vote), Some(&Frame::Status(report))) => {
                turn.set_frame(Frame::Vote(
                    Report { progress: Progress::READY, ..report },
                    context.coalition.sign(&ballot.message),
                ));
            }
            (
                Some(Duty::Status { .. }),
                Some(&Frame::Status(report @ Report { progress: Progress::Refusing(_), .. })),
            ) => {
                turn.set_frame(Frame::Status(Report { progress: Progress::READY, ..report }));
            }
            (Some(Duty::Aggregate), Some(&Frame::Aggregate(tag, votes)))
                if context.is_coalition_leading() && schedule.plan.has_proposal() =>
            {
                turn.set_frame(Frame::Aggregate(
                    tag,
                    context.coalition.add_votes(&ballot.message, Some(votes)).unwrap_or(votes),
                ));
            }
            _ => {}
        }
    }
}

/// Answers an honest leader's poll with a false excuse or objection instead of a vote.
pub struct Abstain {
    /// The coalition abstains together in one of this many periods.
    period_count: u32,
}

impl Abstain {
    pub const ALWAYS: Self = Self { period_count: 1 };
    /// Rarely enough to keep the reputation of a reliable voter.
    pub const PERIODICALLY: Self = Self { period_count: 4 };
}

impl Tactic for Abstain {
    fn rewrite_turn(&mut self, context: &mut Context, turn: &mut Turn) {
        let period = turn.start.slot() / context.node.timing().get_entry_timeout_slots();
        if context.is_coalition_leading() || !period.is_multiple_of(self.period_count) {
            return;
        }
        let objections =
            [Objection::Lease, Objection::OtherChild, Objection::StaleRound(u16::MAX)].map(Progress::Refusing);
        let excuses = [&objections[..], &[Progress::Busy, Progress::Incomplete(3), Progress::READY]].concat();
        let progress = excuses[(context.coalition.get_rank() + period as usize) % excuses.len()];
        match turn.get_frame() {
            Some(&Frame::Vote(report, _)) => turn.set_frame(Frame::Status(Report { progress, ..report })),
            // The core's sum includes its own vote.
            Some(Frame::Aggregate(..) | Frame::Attributed(..)) => turn.variants.clear(),
            _ => {}
        }
    }
}
