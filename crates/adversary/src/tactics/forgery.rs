//! A leader's frames in the names of honest nodes. Their effect outlasts its term.

use rand::seq::IteratorRandom;
use slotledger_consensus::dissemination::erasure::{Encoder, OBJECT_HEADER_BYTES};
use slotledger_consensus::schedule::Duty;
use slotledger_consensus::timing::MAX_BODY_BYTES;
use slotledger_consensus::wire::{
    Frame, ObjectKind, Plan, Position, Progress, Report, Section, Summary, Transfer, truncate_detail,
};
use slotledger_link::GridTime;

use super::plans::pad_plan;
use super::{Coalition, Context, LeaderContext, Tactic, Turn};

/// As leader, states a later height and sends summaries in which all nodes report it. Its heartbeats confirm that height.
pub struct ForgeHeights;

impl ForgeHeights {
    const LEAD_BLOCKS: u64 = 1_000;
    const SUMMARY_COUNT: u8 = 16;
    /// A report with its node takes up to five bytes.
    const REPORTS_PER_SUMMARY: usize = MAX_BODY_BYTES / 5 - 2;
}

impl Tactic for ForgeHeights {
    fn edit_plan(&mut self, context: &LeaderContext, _: &mut Coalition, plan: &mut Plan) {
        (plan.height, plan.relays, plan.is_last) = (plan.height + Self::LEAD_BLOCKS, vec![context.index], false);
        plan.sections = vec![
            Section::Pause(60),
            Section::Reports {
                reporters: Default::default(),
                aggregate_count: 0,
                spacing_ms: 0,
                summary_count: Self::SUMMARY_COUNT,
                summary_bytes: MAX_BODY_BYTES as u8,
            },
        ];
        pad_plan(plan, context.start, context.tenure.end, context.timing);
    }

    fn rewrite_turn(&mut self, context: &mut Context, turn: &mut Turn) {
        let height = context.node.chain().height() + Self::LEAD_BLOCKS;
        if context.is_leading() && turn.duty == Some(Duty::Summary) {
            let report = Report { progress: Progress::Behind(truncate_detail(height)), ..Report::default() };
            let Coalition { honest_nodes, rng, .. } = &mut *context.coalition;
            let reports =
                honest_nodes.iter().map(|node| (node, report)).choose_multiple(rng, Self::REPORTS_PER_SUMMARY);
            turn.set_frame(Frame::Summary(Summary { reports, ..Summary::default() }));
            turn.hide_from(context.coalition.members);
        }
        for frame in turn.iter_frames() {
            if let Frame::Heartbeat(_, heartbeat) = frame {
                heartbeat.position = Position::Chain(height);
            }
        }
    }
}

/// Once per term, issues a plan in which every honest node relays a proposal that does not exist, and sends wrong symbols
/// in their windows.
#[derive(Default)]
pub struct ForgeOffences {
    /// The term and the start of the last such plan, and whether its symbols are still to be sent.
    last_plan: Option<(u32, GridTime, bool)>,
}

impl ForgeOffences {
    const SYMBOL_BYTES: usize = OBJECT_HEADER_BYTES + 1;
    /// The number of windows of each honest node, and of right symbols before them.
    const COPY_COUNT: u16 = 4;
}

impl Tactic for ForgeOffences {
    fn edit_plan(&mut self, context: &LeaderContext, coalition: &mut Coalition, plan: &mut Plan) {
        let is_repeated = self.last_plan.is_some_and(|(term, ..)| term == context.tenure.term);
        if is_repeated || plan.has_proposal() || plan.is_last {
            return;
        }
        self.last_plan = Some((context.tenure.term, context.start, true));
        (plan.proposal, plan.certificate, plan.relays) = (None, None, coalition.honest_nodes.iter().collect());
        let transfer = Transfer {
            symbol_bytes: Self::SYMBOL_BYTES as u8,
            leader_count: 2 * Self::COPY_COUNT,
            relay_count: Self::COPY_COUNT * plan.relays.len() as u16,
        };
        plan.sections = vec![Section::Pause(60), Section::Repair(transfer)];
    }

    fn handle_timer(&mut self, context: &mut Context) {
        let Some((_, start, is_due @ true)) = &mut self.last_plan else { return };
        let Some(schedule) = context.node.schedule().filter(|schedule| schedule.start == *start) else { return };
        let Some(object) = Encoder::new(ObjectKind::Proposal, &[start.0 as u8], Self::SYMBOL_BYTES) else { return };
        *is_due = false;
        for window in schedule.windows.iter().filter(|window| matches!(window.duty, Duty::Proposal(_))) {
            let (mut turn, mut symbol) =
                (Turn::new(window.start, Some(window.duty), window.body_bytes), object.encode_symbol(0));
            symbol.data[OBJECT_HEADER_BYTES] ^= u8::from(window.sender != context.index);
            turn.set_frame(Frame::Symbol(symbol));
            turn.hide_from(context.coalition.members);
            context.send_turn(turn);
        }
    }
}
