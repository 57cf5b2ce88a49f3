//! Abuses of the rules for large blocks and for a ledger under load (rules D10, F1, F2, F4, F5, L11 and S11).

use slotledger_consensus::schedule::Duty;
use slotledger_consensus::wire::{Frame, Plan, Position, Progress, Report, Section, SizeClass, truncate_detail};

use super::batches::request_bytes;
use super::entries::{
    BatchSource, create_large_receipts, create_offline_issues, create_random_receipts, create_receipt,
};
use super::reports::fill_status_window;
use super::{Coalition, Context, LeaderContext, Tactic, Turn};

/// Claims the largest backlog, and fills every grant with entries that have the tag of an offline counter.
#[derive(Default)]
pub struct OfflineSpam(BatchSource);

impl Tactic for OfflineSpam {
    fn rewrite_turn(&mut self, context: &mut Context, turn: &mut Turn) {
        fill_status_window(turn);
        request_bytes(turn, usize::MAX);
        let chunk = self.0.build_chunk(context, turn, |context, row_bytes| {
            create_offline_issues(context.node.chain().ledger(), row_bytes, &mut context.coalition.rng)
        });
        chunk.into_iter().for_each(|chunk| turn.set_frame(chunk));
    }
}

/// Requests the largest size that stands for a finite backlog, and fills every grant. All members do so together, and
/// then request nothing for as long, so that every burst starts with a first full block.
#[derive(Default)]
pub struct FiniteSpam(BatchSource);

impl FiniteSpam {
    const PERIOD_BLOCKS: u64 = 4;
}

impl Tactic for FiniteSpam {
    fn rewrite_turn(&mut self, context: &mut Context, turn: &mut Turn) {
        fill_status_window(turn);
        let is_active = (context.node.chain().height() / Self::PERIOD_BLOCKS).is_multiple_of(2);
        request_bytes(turn, if is_active { SizeClass::MAX_FINITE.to_bytes() } else { 0 });
        let chunk = (self.0)
            .build_chunk(context, turn, |context, bytes| create_random_receipts(bytes, &mut context.coalition.rng));
        chunk.into_iter().for_each(|chunk| turn.set_frame(chunk));
    }
}

/// Requests `request_bytes` in every round, and fills every grant with entries that count as large.
pub struct LargeEntries {
    request_bytes: usize,
    source: BatchSource,
}

impl LargeEntries {
    /// A request whose batch is just large enough to count.
    pub const MIN_REQUEST_BYTES: usize = 56;

    pub fn new(request_bytes: usize) -> Self {
        Self { request_bytes, source: BatchSource::default() }
    }
}

impl Tactic for LargeEntries {
    fn rewrite_turn(&mut self, context: &mut Context, turn: &mut Turn) {
        fill_status_window(turn);
        request_bytes(turn, self.request_bytes);
        let chunk = (self.source).build_chunk(context, turn, |context, bytes| {
            create_large_receipts(context.node.chain().ledger(), bytes, &mut context.coalition.rng)
        });
        chunk.into_iter().for_each(|chunk| turn.set_frame(chunk));
    }
}

/// As leader, gives members the largest grants in some blocks, so that the block seems to confirm the stated share.
pub struct FalseGrants;

impl FalseGrants {
    const GRANT_COUNT: usize = 4;
    const PERIOD_BLOCKS: u64 = 4;
}

impl Tactic for FalseGrants {
    fn edit_plan(&mut self, context: &LeaderContext, coalition: &mut Coalition, plan: &mut Plan) {
        for section in plan.sections.iter_mut().filter(|_| context.chain.height().is_multiple_of(Self::PERIOD_BLOCKS)) {
            let Section::Batches(grants) = section else { continue };
            let mut sizes = std::collections::BTreeMap::from_iter(grants.depots.iter().zip(grants.sizes.clone()));
            let members = coalition.members.iter().filter(|&member| member != context.index);
            let members = members.filter(|member| !grants.depots.contains(*member));
            sizes.extend(members.take(Self::GRANT_COUNT).map(|member| (member, SizeClass::MAX)));
            (grants.depots, grants.sizes) = (sizes.keys().copied().collect(), sizes.into_values().collect());
        }
    }
}

/// Answers the polls of an honest leader with the largest deficit of parity. The members take turns, so that each stays
/// credible, and every second turn claims that the parity was wrong.
pub struct FalseDeficits;

impl FalseDeficits {
    const PERIOD_BLOCKS: usize = 12;
}

impl Tactic for FalseDeficits {
    fn rewrite_turn(&mut self, context: &mut Context, turn: &mut Turn) {
        turn.iter_reports().for_each(|report| report.request = SizeClass::default());
        let turn_number = context.node.chain().height() as usize + context.coalition.get_rank() / 2;
        let is_due = turn_number.is_multiple_of(Self::PERIOD_BLOCKS) && !context.is_coalition_leading();
        if is_due && matches!(turn.duty, Some(Duty::Vote | Duty::Status { .. })) {
            let has_wrong_parity = turn_number.is_multiple_of(2 * Self::PERIOD_BLOCKS);
            let progress = Progress::from_parity_deficit(usize::MAX, has_wrong_parity);
            turn.set_frame(Frame::Status(Report { progress, ..Report::default() }));
        }
    }
}

/// Never votes under an honest leader, and claims a constant lag, so that it seems to advance with each block.
pub struct TrailingLag {
    /// The claimed lag.
    pub lag_blocks: u64,
}

impl Tactic for TrailingLag {
    fn rewrite_turn(&mut self, context: &mut Context, turn: &mut Turn) {
        let height = context.node.chain().height().saturating_sub(self.lag_blocks);
        let report = Report { progress: Progress::Behind(truncate_detail(height)), ..Report::default() };
        match (turn.duty, turn.get_frame().cloned()) {
            _ if context.is_coalition_leading() => {}
            (Some(Duty::Vote | Duty::Status { .. }), _) => turn.set_frame(Frame::Status(report)),
            (None, Some(Frame::Heartbeat(_, mut heartbeat))) => {
                heartbeat.position = Position::Chain(height);
                turn.set_frame(Frame::Heartbeat(report, heartbeat));
            }
            (None, None) => {}
            _ => turn.variants.clear(),
        }
    }
}

/// Sends a whole batch in its first chunk, and then a chunk with which a longer batch has the same MAC.
#[derive(Default)]
pub struct CollideMacs(BatchSource);

impl CollideMacs {
    /// A request whose grant has two chunks.
    const REQUEST_BYTES: usize = 100;
}

impl Tactic for CollideMacs {
    fn rewrite_turn(&mut self, context: &mut Context, turn: &mut Turn) {
        request_bytes(turn, Self::REQUEST_BYTES);
        let chunk = self.0.build_chunk(context, turn, |_, _| vec![create_receipt(1)]);
        match chunk.or_else(|| self.0.build_colliding_chunk(context, turn)) {
            Some(chunk) => turn.set_frame(chunk),
            None => turn.variants.retain(|_| !matches!(turn.duty, Some(Duty::Chunk(_)))),
        }
    }
}
