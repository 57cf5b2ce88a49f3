//! Lets a hostile leader or candidate issue its own plans instead of the core's.

use slotledger_crypto::NodeSet;
use slotledger_protocol::erasure::{Assembler, compute_checksum};
use slotledger_protocol::plan::{Plan, Purpose};
use slotledger_protocol::ring::{BYTE_US, LEAD_US};
use slotledger_protocol::statement::get_directive_message;
use slotledger_protocol::wire::{
    Body, ChannelHint, Collect, Directive, Frame, Justification, Poll, Proposal, SignedDirective, SizeClass, Step,
    Token, Transfer, encode,
};

use crate::context::{Context, Turn};

/// The copies of a directive, and the fewest spare symbols of a body, that a leader sends when it uses no relays.
const COPY_COUNT: u8 = 4;

/// A plan as one set of nodes receives it.
pub struct PlanVersion {
    pub directive: Directive,
    /// The object that fills the leader's symbol windows.
    pub object: Vec<u8>,
    /// The aggregate that fills the leader's token windows.
    pub token: Option<Token>,
    pub receivers: NodeSet,
}

impl PlanVersion {
    /// Returns a plan for `step` without relays, which would reveal it to other nodes than `receivers`.
    pub fn new(context: &Context, step: Step, receivers: NodeSet) -> Option<Self> {
        let directive = Directive {
            height: context.get_next_height(),
            relays: Vec::new(),
            helpers: NodeSet::new(),
            copy_count: COPY_COUNT,
            echo_count: 0,
            announce_count: 0,
            step,
            ..context.get_directive()?.clone()
        };
        Some(Self { directive, object: Vec::new(), token: None, receivers })
    }

    /// Returns a plan that transfers `body` and polls for votes on `proposal`.
    pub fn for_vote(
        context: &Context,
        body: &Body,
        proposal: Proposal,
        poll: Poll,
        receivers: NodeSet,
    ) -> Option<Self> {
        let object = encode(body);
        let transfer = size_transfer(context, &object);
        Some(Self { object, ..Self::new(context, Step::Vote { proposal, transfer, poll }, receivers)? })
    }

    /// Returns a collection without windows whose hint describes the worst channel, so that the next leader wastes airtime
    /// and resigns. It announces the largest share, so that no depot refuses entries because of it.
    pub fn for_false_hint(context: &Context) -> Option<Self> {
        let hint = ChannelHint {
            common_loss_percent: u8::MAX,
            extra_symbol_percent: u8::MAX,
            is_loss_independent: false,
            has_poor_links: true,
            resignation_count: 0,
        };
        let collect = Collect { hint, share: SizeClass::covering(usize::MAX).to_nibble(), ..Collect::default() };
        Self::new(context, Step::Collect(collect), context.get_honest_nodes())
    }

    fn build_frame(&self, context: &Context, plan: &Plan, turn: &Turn) -> Option<Frame> {
        let source_index = match turn.purpose()? {
            Purpose::Directive => return Some(Frame::Directive(Box::new(plan.signed.clone()))),
            Purpose::Token => return self.token.clone().map(Frame::Token),
            Purpose::SourceSymbol(index) => Some(index),
            Purpose::CodedSymbol => None,
            _ => return None,
        };
        let (Step::Vote { transfer, .. } | Step::Serve { transfer, .. }) = plan.step() else { return None };
        let mut assembler = Assembler::new(context.index, transfer, None);
        assembler.set_object(self.object.clone());
        assembler.encode_symbol(turn.start_us, source_index).map(Frame::Symbol)
    }
}

/// Returns the transfer with which a leader sends `object` without relays.
pub fn size_transfer(context: &Context, object: &[u8]) -> Transfer {
    let shape = Transfer::sized_for(object.len(), context.node.ledger().committee().node_count());
    Transfer { has_sources: true, origin_count: shape.symbol_count * 2 / 3 + COPY_COUNT, ..shape }
}

/// Returns the proposal of `body` in `round`.
pub fn build_proposal(body: &Body, round: u64, justification: Justification) -> Proposal {
    Proposal { round, body_checksum: compute_checksum(&encode(body)), justification }
}

/// Signs `versions` with one start time, queues the leader's frames in the windows of the first, and suspends the core
/// until that plan ends. Returns `None` if a version is not a valid plan.
pub fn issue_plan(context: &mut Context, versions: &[PlanVersion]) -> Option<()> {
    let start_tick = (context.get_grid_us()? + LEAD_US).div_euclid(BYTE_US);
    let start_us = start_tick * BYTE_US;
    let sign_version = |PlanVersion { directive, .. }: &PlanVersion| {
        let signature = context.sign(&get_directive_message(&context.node.ledger().chain_id(), directive, start_us));
        Plan::new(
            &context.node.ledger().chain_id(),
            SignedDirective { start_tick: start_tick as u16, directive: directive.clone(), signature },
            start_us,
        )
    };
    let plans: Vec<_> = versions.iter().map(sign_version).collect::<Option<_>>()?;
    let index = context.index;
    for &window in plans.first()?.windows.iter().filter(|window| window.sender == Some(index)) {
        let turn = Turn::from_window(window);
        let frames: Vec<_> = (versions.iter().zip(&plans))
            .filter_map(|(version, plan)| Some((version.build_frame(context, plan, &turn)?, version.receivers)))
            .collect();
        context.send_frames(&turn, &frames);
    }
    context.resources.own_plan_end_us = context.node.clock().to_local_us(plans[0].end_us);
    Some(())
}
