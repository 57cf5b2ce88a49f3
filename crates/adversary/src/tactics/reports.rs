//! False statements of a follower about its own needs.

use rand::Rng;
use rand::seq::IteratorRandom;
use slotledger_consensus::schedule::Duty;
use slotledger_consensus::wire::{
    DETAIL_COUNT, Frame, Heartbeat, MAX_HEIGHT, Objection, Position, Progress, Reception, Report, SizeClass,
    truncate_detail,
};

use super::{Content, Context, Tactic, Turn};

/// Answers in a status window that the core leaves unused.
pub fn fill_status_window(turn: &mut Turn) {
    if matches!(turn.duty, Some(Duty::Status { .. })) && turn.variants.is_empty() {
        turn.set_frame(Frame::Status(Report::default()));
    }
}

/// Complains about every honest leader, so that its term is short, and never about a hostile one.
pub struct Complain;

impl Tactic for Complain {
    fn rewrite_turn(&mut self, context: &mut Context, turn: &mut Turn) {
        turn.iter_reports().for_each(|report| report.has_complaint = !context.is_coalition_leading());
    }
}

/// Under an honest leader, requests nothing and sends unscheduled batches as a laggard. The leader receives none of its unscheduled batches.
pub struct FalseAppeals;

impl Tactic for FalseAppeals {
    fn rewrite_turn(&mut self, context: &mut Context, turn: &mut Turn) {
        if context.is_coalition_leading() {
            return;
        }
        turn.iter_reports().for_each(|report| report.request = SizeClass::default());
        if matches!(turn.duty, Some(Duty::Chunk(_))) {
            turn.variants.clear();
        } else if turn.is_owner_window() && turn.get_frame().is_some() {
            let progress = Progress::Behind(truncate_detail(context.node.chain().height()));
            let unscheduled_batch =
                super::entries::create_unscheduled_batch(context, Report { progress, ..Report::default() }, 1);
            turn.variants = vec![(Content::Frame(unscheduled_batch), context.get_honest_followers())];
        }
    }
}

/// Asks in its owner window for blocks that it has, which diverts the owners from the real laggards.
pub struct FalseLag;

impl Tactic for FalseLag {
    fn rewrite_turn(&mut self, context: &mut Context, turn: &mut Turn) {
        for frame in turn.iter_frames() {
            if let Frame::Heartbeat(report, heartbeat) = frame {
                let height = context.node.chain().height().saturating_sub(context.coalition.rng.random_range(2..16));
                (report.progress, heartbeat.position) =
                    (Progress::Behind(truncate_detail(height)), Position::Chain(height));
                heartbeat.relay = context.coalition.members.iter().choose(&mut context.coalition.rng);
            }
        }
    }
}

/// Every second member never votes, follows the chain at a constant lag and has a bad link. It names a member as its best
/// relay, which votes well and leaves the windows for serving empty.
pub struct FalseLaggards;

impl FalseLaggards {
    const LAG_BLOCKS: u64 = 300;
    const DROP_PROBABILITY: f64 = 0.4;
}

impl Tactic for FalseLaggards {
    fn rewrite_turn(&mut self, context: &mut Context, turn: &mut Turn) {
        if context.is_coalition_leading() {
            return;
        }
        let (height, rank) = (context.node.chain().height(), context.coalition.get_rank());
        if rank % 2 == 0 {
            return turn.variants.retain(|_| !matches!(turn.duty, Some(Duty::Serve(..))));
        }
        let height = height.saturating_sub(Self::LAG_BLOCKS).max(height / 2);
        let report = Report { progress: Progress::Behind(truncate_detail(height)), ..Report::default() };
        match (turn.duty, turn.get_frame()) {
            (Some(Duty::Vote | Duty::Status { .. }), _)
                if !context.coalition.rng.random_bool(Self::DROP_PROBABILITY) =>
            {
                turn.set_frame(Frame::Status(report))
            }
            (None, Some(Frame::Heartbeat(_, heartbeat))) => {
                let (position, relay) = (Position::Chain(height), context.coalition.members.iter().nth(rank - 1));
                turn.set_frame(Frame::Heartbeat(report, Heartbeat { position, relay, ..heartbeat.clone() }));
            }
            (None, None) => {}
            _ => turn.variants.clear(),
        }
    }
}

/// Reports requests that it never uses, false lags and leads, and summaries in which half of the requests are invented.
pub struct FalseReports;

fn invent_report(context: &mut Context) -> Report {
    let (height, rng) = (context.node.chain().height(), &mut context.coalition.rng);
    let progress = match rng.random_range(0..8) {
        0 => Progress::Ready(context.coalition.members.iter().choose(rng).map_or(Reception::Direct, Reception::Weak)),
        1 if height.is_multiple_of(2) => Progress::from_parity_deficit(usize::MAX, height.is_multiple_of(4)),
        1 => Progress::Incomplete(DETAIL_COUNT - 1),
        2 => Progress::Behind(truncate_detail(height.saturating_sub(1))),
        3 => Progress::Behind(truncate_detail(rng.random_range(0..=height))),
        4 => Progress::FarBehind(0),
        5 => Progress::Downloading(rng.random_range(0..4)),
        6 => Progress::Ahead(DETAIL_COUNT - 1),
        _ => Progress::Refusing(
            [Objection::Lease, Objection::OtherChild, Objection::StaleRound(u16::MAX)][rng.random_range(0..3)],
        ),
    };
    Report { request: SizeClass::round_up(rng.random_range(0..2_000)), progress, ..Report::default() }
}

impl Tactic for FalseReports {
    fn rewrite_turn(&mut self, context: &mut Context, turn: &mut Turn) {
        fill_status_window(turn);
        turn.iter_reports().for_each(|report| *report = invent_report(context));
        for frame in turn.iter_frames() {
            match frame {
                Frame::Heartbeat(report, heartbeat) => {
                    let checkpoint = context.node.chain().store().get_checkpoints().pop();
                    heartbeat.position = match (report.progress, checkpoint) {
                        (Progress::Downloading(index), Some(checkpoint)) => {
                            Position::Checkpoint(checkpoint.height(), index.into())
                        }
                        (Progress::Ahead(_), _) => Position::Chain(MAX_HEIGHT),
                        _ => Position::Chain(0),
                    };
                }
                Frame::Summary(summary) => {
                    summary.requests.iter_mut().step_by(2).for_each(|request| *request = SizeClass::MAX);
                    summary.reports.iter_mut().for_each(|(_, report)| *report = invent_report(context));
                }
                _ => {}
            }
        }
    }
}
