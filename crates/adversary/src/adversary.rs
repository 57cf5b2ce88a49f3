//! The calls that a driver makes, and their dispatch to a strategy.

use std::collections::VecDeque;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use slotledger_core_api::Core;
use slotledger_crypto::NodeIndex;
use slotledger_protocol::ring::{SLOT_US, get_owner_payload_bytes, get_slot};
use slotledger_protocol::wire::{Frame, Step};
use slotledger_protocol::{EARLY_DECISION_US, Node};
use slotledger_scenario::FaultKind;

use crate::context::{Context, Resources, Turn};
use crate::strategies::{Strategy, create_strategy};
use crate::{Adversary, Identity, Transmission};

/// Covers the rounding between the grid and the node's clock.
const TIMER_MARGIN_US: i64 = 100;
const WRONG_CORE: &str = "the adversary was created for CoreKind::Polled";

/// The [`Adversary`] around a [`Node`].
pub struct PolledAdversary {
    strategy: Box<dyn Strategy>,
    resources: Resources,
    /// The start on the grid of the last plan that the strategy was told of.
    plan_start_us: Option<i64>,
}

impl PolledAdversary {
    /// Returns the adversary for the node at `position` in the node list of a fault of `kind`, or `None` if that kind is
    /// not hostile.
    pub fn new(kind: &FaultKind, position: usize, identity: Identity, seed: u64) -> Option<Self> {
        let rng = ChaCha8Rng::seed_from_u64(seed);
        let resources = Resources { identity, rng, outbox: VecDeque::new(), own_plan_end_us: None };
        Some(Self { strategy: create_strategy(kind, position)?, resources, plan_start_us: None })
    }

    fn report_new_plan(&mut self, node: &Node, now_us: i64) {
        if let Some(plan) = node.plan()
            && self.plan_start_us.replace(plan.start_us) != Some(plan.start_us)
        {
            self.resources.own_plan_end_us.take_if(|_| plan.signed.directive.leader != self.resources.identity.index);
            self.strategy.handle_plan(&mut Context::new(node, now_us, &mut self.resources), plan);
        }
    }
}

impl Adversary for PolledAdversary {
    fn handle_frame(&mut self, core: &mut dyn Core, now_us: i64, frame_start_us: i64, payload: &[u8]) {
        let node: &mut Node = core.downcast_mut().expect(WRONG_CORE);
        let grid_us = node.clock().to_grid_us(frame_start_us).unwrap_or(0);
        let (link_key, slot) = (self.resources.identity.link_key.clone(), get_slot(grid_us));
        let Ok((sender, frame)) = Frame::open(&link_key, slot, payload) else {
            return node.handle_frame(now_us, frame_start_us, payload);
        };
        let context = &mut Context::new(node, now_us, &mut self.resources);
        if let Some(frame) = self.strategy.filter_frame(context, sender, grid_us, frame) {
            node.handle_frame(now_us, frame_start_us, &frame.seal(&link_key, sender, slot));
        }
        self.report_new_plan(node, now_us);
    }

    fn next_timer_us(&self, core: &dyn Core) -> i64 {
        let node: &Node = core.downcast_ref().expect(WRONG_CORE);
        let timer_us =
            self.resources.own_plan_end_us.unwrap_or_else(|| get_core_timer_us(node, self.resources.identity.index));
        timer_us.min(self.strategy.next_timer_us().unwrap_or(i64::MAX))
    }

    /// The core's timer is suspended while a plan of the strategy runs.
    fn handle_timer(&mut self, core: &mut dyn Core, now_us: i64) {
        let node: &mut Node = core.downcast_mut().expect(WRONG_CORE);
        let is_own_plan_over = self.resources.own_plan_end_us.take_if(|end_us| now_us >= *end_us).is_some();
        let context = &mut Context::new(node, now_us, &mut self.resources);
        self.strategy.handle_timer(context);
        if context.resources.own_plan_end_us.is_none() && is_directive_due(context, is_own_plan_over) {
            self.strategy.lead_step(context);
        }
        if self.resources.own_plan_end_us.is_none() && now_us >= get_core_timer_us(node, self.resources.identity.index)
        {
            node.handle_timer(now_us);
            self.report_new_plan(node, now_us);
        }
    }

    fn handle_transmit(&mut self, core: &dyn Core, now_us: i64, start_us: i64, payload: &[u8]) {
        let node: &Node = core.downcast_ref().expect(WRONG_CORE);
        let Some(grid_us) = node.clock().to_grid_us(start_us) else { return };
        let Ok((index, frame)) = Frame::open(&self.resources.identity.link_key, get_slot(grid_us), payload) else {
            return;
        };
        let window = node.plan().and_then(|plan| plan.find_window(index, grid_us));
        // An appeal, a complaint or a term displaces a window of the plan at the start of the node's own slot.
        let window = window.filter(|window| window.accepts(&frame));
        let owner_payload_bytes = get_owner_payload_bytes(node.ledger().committee().node_count());
        let turn = Turn {
            start_us: window.map_or(grid_us, |window| window.start_us),
            window,
            payload_bytes: window.map_or(owner_payload_bytes, |window| window.payload_bytes),
        };
        self.strategy.use_turn(&mut Context::new(node, now_us, &mut self.resources), &turn, frame);
    }

    fn poll_transmission(&mut self) -> Option<Transmission> {
        self.resources.outbox.pop_front()
    }
}

/// Returns the core's next timer. As leader it is kept from deciding before its plan ends, when the strategy has its turn.
fn get_core_timer_us(node: &Node, index: NodeIndex) -> i64 {
    let timer_us = node.next_timer_us();
    let own_plan =
        node.plan().filter(|plan| plan.signed.directive.leader == index && matches!(plan.step(), Step::Vote { .. }));
    let end_us = own_plan.and_then(|plan| node.clock().to_local_us(plan.end_us + TIMER_MARGIN_US));
    end_us
        .filter(|end_us| timer_us >= end_us - EARLY_DECISION_US - 2 * TIMER_MARGIN_US)
        .map_or(timer_us, |end_us| end_us.max(timer_us))
}

/// Returns whether the node is the elected leader and its last plan, the core's or the strategy's, has just ended.
fn is_directive_due(context: &Context, is_own_plan_over: bool) -> bool {
    let (Some(plan), Some(grid_us)) = (context.node.plan(), context.get_grid_us()) else { return false };
    let is_over = is_own_plan_over || (plan.end_us..plan.end_us + SLOT_US).contains(&grid_us);
    let is_obeyed = context.now_us < context.node.leader_deadline_us();
    is_over && is_obeyed && context.is_leading() && !matches!(plan.step(), Step::Elect { .. })
}
