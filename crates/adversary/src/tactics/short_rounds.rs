//! Abuses of the mechanisms that shorten a round on a clean channel.

use slotledger_consensus::batch::{CONTENTION_ROW_BYTES, Envelope, PAIR_KEY_DOMAIN};
use slotledger_consensus::schedule::{Duty, Window};
use slotledger_consensus::timing::MAX_BODY_BYTES;
use slotledger_consensus::wire::{
    Continuation, Fragment, Frame, Grants, InlineProposal, ObjectKind, Plan, Section, ShortTime, SizeClass, Summary,
    Symbol, get_hash_prefix,
};
use slotledger_crypto::NodeSet;
use slotledger_link::GridTime;

use super::entries::create_receipt;
use super::{Abstain, Coalition, Context, LeaderContext, NODES_PER_ECLIPSED_DEPOT, Tactic, Turn};

/// Requests nothing, and fills the contention windows. Each gets one member's valid batch, which collides with an honest
/// one. The members take turns to withhold the vote that authenticates such a batch.
#[derive(Default)]
pub struct FillContention {
    plan_start: Option<GridTime>,
}

impl FillContention {
    const REPUDIATION_PERIOD_BLOCKS: usize = 8;

    /// Returns this node's window in the current plan, and its chunk.
    fn create_turn(context: &Context) -> Option<Turn> {
        let (schedule, view) = (context.node.schedule()?, context.node.chain().view());
        let parent = view.find_ledger(&schedule.plan.find_grants()?.parent)?;
        let rank = (context.coalition.get_rank() + parent.height() as usize) % context.coalition.members.len();
        let mut windows = schedule.windows.iter().filter(|window| matches!(window.duty, Duty::Contention(_)));
        let &Window { start, duty, body_bytes, .. } = windows.nth(rank)?;
        let (_, rows) = view.get_model(parent.height() + 1)?.encode_prefix(&[create_receipt(1)], CONTENTION_ROW_BYTES);
        let leader_key = &parent.committee().public_keys()[usize::from(schedule.plan.leader)];
        let secret_key = &context.coalition.identity.secret_keys[&context.index];
        let sealed = Envelope { signature: None, follows_parent: true, rows }.seal(
            &secret_key.derive_shared_secret(leader_key, PAIR_KEY_DOMAIN),
            parent.get_next_sequence(context.index),
        );
        let mut turn = Turn::new(start, Some(duty), body_bytes);
        turn.set_frame(Frame::Chunk([&[context.index as u8], &sealed[..]].concat()));
        Some(turn)
    }
}

impl Tactic for FillContention {
    fn handle_timer(&mut self, context: &mut Context) {
        let plan_start = context.node.schedule().map(|schedule| schedule.start);
        if std::mem::replace(&mut self.plan_start, plan_start) != plan_start && !context.is_coalition_leading() {
            Self::create_turn(context).into_iter().for_each(|turn| context.send_turn(turn));
        }
    }

    fn rewrite_turn(&mut self, context: &mut Context, turn: &mut Turn) {
        turn.iter_reports().for_each(|report| report.request = SizeClass::default());
        turn.variants.retain(|_| !matches!(turn.duty, Some(Duty::Contention(_))));
        super::VoteAlways.rewrite_turn(context, turn);
        let is_due = context.node.ballot().is_some_and(|ballot| {
            let turn_number = ballot.base.height() as usize + context.coalition.get_rank();
            ballot.required.contains(context.index) && turn_number.is_multiple_of(Self::REPUDIATION_PERIOD_BLOCKS)
        });
        if is_due {
            { Abstain::ALWAYS }.rewrite_turn(context, turn);
        }
    }
}

/// Under an honest leader, transmits in every reservation window, and claims in each summary that all were used. No
/// honest reservation then gets through, and the next plan reserves windows that nobody needs.
#[derive(Default)]
pub struct FillReservations {
    plan_start: Option<GridTime>,
}

impl Tactic for FillReservations {
    fn handle_timer(&mut self, context: &mut Context) {
        let Some(schedule) = context.node.schedule().filter(|_| !context.is_coalition_leading()) else { return };
        let is_new = self.plan_start.replace(schedule.start) != Some(schedule.start);
        let mut windows = schedule.windows.iter().filter(|window| matches!(window.duty, Duty::Reservation(_)));
        if let Some(&Window { start, duty, body_bytes, .. }) =
            windows.nth(context.coalition.get_rank()).filter(|_| is_new)
        {
            let mut turn = Turn::new(start, Some(duty), body_bytes);
            turn.set_frame(Frame::Chunk(Vec::new()));
            context.send_turn(turn);
        }
    }

    fn rewrite_turn(&mut self, _: &mut Context, turn: &mut Turn) {
        turn.variants.retain(|_| !matches!(turn.duty, Some(Duty::Reservation(_))));
        if let Some(Frame::Summary(_)) = turn.get_frame() {
            turn.set_frame(Frame::Summary(Summary { reservations: u16::MAX, ..Summary::default() }));
        }
    }
}

/// After each poll of an honest leader, one member sends a continuation out of turn, where the leader's first copy would
/// be. It grants the honest depots windows that would collide with the leader's. The members also send one in each of
/// their own windows for parity.
#[derive(Default)]
pub struct ForgeContinuations {
    plan_start: Option<GridTime>,
}

impl ForgeContinuations {
    fn create_frame(context: &Context, start: GridTime) -> Frame {
        let depots: NodeSet = context.get_honest_followers().iter().take(30).collect();
        let parent = context.node.ballot().map(|ballot| get_hash_prefix(&ballot.get_latest_ledger().block_hash()));
        let sizes = vec![SizeClass::round_up(40); depots.len()];
        let grants = Grants { parent: parent.unwrap_or_default(), depots, sizes, copy_count: 2, ..Grants::default() };
        Frame::Continuation(Continuation {
            copy_count: 1,
            start: ShortTime::round_up(start),
            sections: vec![Section::Batches(grants)],
        })
    }
}

impl Tactic for ForgeContinuations {
    fn handle_timer(&mut self, context: &mut Context) {
        let Some(schedule) = context.node.schedule().filter(|_| !context.is_coalition_leading()) else { return };
        let is_turn = schedule.plan.height as usize % context.coalition.members.len() == context.coalition.get_rank();
        let is_new = self.plan_start.replace(schedule.start) != Some(schedule.start);
        let end = ShortTime::round_up(schedule.end).expand_near(schedule.end);
        let start = end.max(GridTime::of_slot(end.slot()) + context.node.timing().get_owner_window_us());
        if is_new && is_turn && schedule.plan.find_inline_proposal().is_some() {
            let mut turn = Turn::new(start, None, MAX_BODY_BYTES);
            turn.set_frame(Self::create_frame(context, end));
            context.send_turn(turn);
        }
    }

    fn rewrite_turn(&mut self, context: &mut Context, turn: &mut Turn) {
        if matches!(turn.duty, Some(Duty::Parity)) && !context.is_coalition_leading() {
            turn.set_frame(Self::create_frame(context, turn.start));
        }
    }
}

/// As leader, sends inline proposals that some nodes cannot expand: it hides each certificate and continuation
/// from them, and states a wrong offset for that certificate in every fourth block.
pub struct FalseInline;

impl Tactic for FalseInline {
    fn needs_inline_proposal(&self) -> bool {
        true
    }

    fn edit_plan(&mut self, context: &LeaderContext, _: &mut Coalition, plan: &mut Plan) {
        for section in plan.sections.iter_mut().filter(|_| context.chain.height().is_multiple_of(4)) {
            if let Section::Inline(inline) = section {
                inline.votes_offset = Some(inline.votes_offset.map_or(0, |offset| offset + 1));
            }
        }
    }

    fn rewrite_turn(&mut self, context: &mut Context, turn: &mut Turn) {
        let plan = context.node.schedule().map(|schedule| &schedule.plan);
        let has_certificate = plan.is_some_and(|plan| plan.certificate.is_some() || plan.is_continuation);
        let reveals_certificate =
            has_certificate && matches!(turn.duty, Some(Duty::Plan(_))) || turn.duty == Some(Duty::OwnCertificate);
        if context.is_leading() && reveals_certificate {
            turn.hide_from(context.coalition.get_victims(NODES_PER_ECLIPSED_DEPOT));
        }
    }
}

/// Under an honest leader, sends wrong fragments and wrong symbols of the plan as an owner. The leader receives the right
/// ones, so that it suspects nobody and goes on counting on them.
pub struct FalseFragments;

impl Tactic for FalseFragments {
    fn rewrite_turn(&mut self, context: &mut Context, turn: &mut Turn) {
        let frame = turn.get_frame().cloned().filter(|_| turn.is_owner_window() && !context.is_coalition_leading());
        let mut frame = match (frame, turn.fragment.clone()) {
            (Some(Frame::Vote(report, signature)), Some(fragment)) => Frame::ExtendedVote(report, signature, fragment),
            (Some(Frame::Symbol(symbol)), _) if symbol.kind == ObjectKind::Plan => Frame::Symbol(symbol),
            _ => return,
        };
        if let Frame::ExtendedVote(_, _, Fragment { data, .. }) | Frame::Symbol(Symbol { data, .. }) = &mut frame {
            data.iter_mut().for_each(|byte| *byte ^= 1);
        }
        turn.add_variant(frame, context.get_honest_followers());
    }
}

/// Under an honest leader, sends wrong parity as a relay and as an owner, and leaves its owner aggregates out. The leader
/// receives the right parity, so that its proposal names chunks that the voters cannot restore. As leader, sends wrong
/// parity or names wrong chunks in every second proposal.
pub struct FalseParity;

impl Tactic for FalseParity {
    fn needs_inline_proposal(&self) -> bool {
        true
    }

    fn edit_plan(&mut self, context: &LeaderContext, _: &mut Coalition, plan: &mut Plan) {
        for section in plan.sections.iter_mut().filter(|_| context.chain.height().is_multiple_of(2)) {
            if let Section::Inline(InlineProposal { parity: Some(parity), .. }) = section {
                // The proposal of a large block only names its chunks.
                let bytes = if parity.symbols.is_empty() { &mut parity.codes } else { &mut parity.symbols };
                bytes.iter_mut().for_each(|byte| *byte ^= 1);
            }
        }
    }

    fn rewrite_turn(&mut self, context: &mut Context, turn: &mut Turn) {
        match turn.get_frame().cloned().filter(|_| !context.is_coalition_leading()) {
            Some(Frame::Parity(mut parity)) => {
                parity.symbols.iter_mut().for_each(|byte| *byte ^= 1);
                turn.add_variant(Frame::Parity(parity), context.get_honest_followers());
            }
            Some(Frame::Aggregate(..)) if turn.is_owner_window() => turn.variants.clear(),
            _ => {}
        }
    }
}
