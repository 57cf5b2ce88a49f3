//! Passes the core's inputs, frames and leader's choices through a strategy's tactics.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use slotledger_consensus::Node;
use slotledger_consensus::batch::OfferedBatch;
use slotledger_consensus::leader::{Context as LeaderContext, LeaderPolicy};
use slotledger_consensus::schedule::{Duty, Window};
use slotledger_consensus::timing::{LEAD_US, MAX_BODY_BYTES};
use slotledger_consensus::wire::{Frame, Plan, Proposal};
use slotledger_core_api::{Core, JobResult};
use slotledger_ledger::Ledger;
use slotledger_link::{GridTime, LocalTime};
use slotledger_scenario::FaultKind;

use super::coalition::Coalition;
use super::context::Context;
use super::strategies::create_tactics;
use super::tactics::Tactic;
use super::turn::{Content, Turn};
use crate::{Adversary, Identity, Transmission};

/// A window that the core has not filled this long before its start is offered to the tactics.
const UNUSED_WINDOW_LEAD_US: i64 = LEAD_US - 3_000;

/// The state that the core's leader policy shares. It is never locked during a call to the core.
struct Strategy {
    tactics: Vec<Box<dyn Tactic>>,
    coalition: Coalition,
}

pub struct LeasedAdversary {
    strategy: Arc<Mutex<Strategy>>,
    is_attached: bool,
    /// The start of the plan that `unused_windows` belong to.
    plan_start: Option<GridTime>,
    unused_windows: VecDeque<Window>,
    outbox: VecDeque<Transmission>,
}

fn get_node(core: &dyn Core) -> &Node {
    core.downcast_ref().expect("the adversary was created for this core")
}

impl LeasedAdversary {
    pub fn new(kind: &FaultKind, position: usize, identity: Identity, seed: u64) -> Option<Self> {
        let (tactics, coalition) =
            (create_tactics(kind, position)?, Coalition::new(identity, ChaCha8Rng::seed_from_u64(seed)));
        let strategy = Arc::new(Mutex::new(Strategy { tactics, coalition }));
        Some(Self {
            strategy,
            is_attached: false,
            plan_start: None,
            unused_windows: VecDeque::new(),
            outbox: VecDeque::new(),
        })
    }

    fn attach_to(&mut self, core: &mut dyn Core) {
        if !std::mem::replace(&mut self.is_attached, true) {
            self.strategy.lock().coalition.select_targets(core.ledger());
            let node: &mut Node = core.downcast_mut().expect("the adversary was created for this core");
            node.set_policy(Box::new(HostilePolicy(Arc::downgrade(&self.strategy))));
        }
    }

    fn call_tactics(&mut self, node: &Node, now_us: i64, action: impl FnOnce(&mut [Box<dyn Tactic>], &mut Context)) {
        let Strategy { tactics, coalition } = &mut *self.strategy.lock();
        let (index, now) = (coalition.identity.index, LocalTime(now_us));
        let time = node.link().to_grid(now).unwrap_or_default();
        if let Some(schedule) = node.schedule().filter(|schedule| self.plan_start != Some(schedule.start)) {
            let is_own =
                |window: &&Window| window.sender == index && window.duty != Duty::Open && !window.is_owner_window();
            self.unused_windows = schedule.windows.iter().filter(is_own).copied().collect();
            self.plan_start = Some(schedule.start);
        }
        action(tactics, &mut Context { node, index, now, time, coalition, outbox: &mut self.outbox });
    }

    fn use_turn(&mut self, node: &Node, now_us: i64, mut turn: Turn) {
        let start = turn.start;
        self.call_tactics(node, now_us, |tactics, context| {
            tactics.iter_mut().for_each(|tactic| tactic.rewrite_turn(context, &mut turn));
            context.send_turn(turn);
        });
        self.unused_windows.retain(|window| window.start != start);
    }

    fn get_unused_window_us(&self, node: &Node) -> Option<i64> {
        Some(node.link().to_local(self.unused_windows.front()?.start - UNUSED_WINDOW_LEAD_US)?.0)
    }
}

/// Returns the turn that starts at about `start`, with `payload` as its content.
fn decode_turn(node: &Node, start: LocalTime, payload: &[u8]) -> Option<Turn> {
    let (time, tolerance_us) = (node.link().to_grid(start)?, node.timing().get_tolerance_us());
    let window = node.schedule().and_then(|schedule| schedule.find_window(time, tolerance_us));
    let slot_start = GridTime::of_slot((time + tolerance_us).slot());
    let (start, body_bytes) = match window {
        _ if (time - slot_start).abs() <= tolerance_us => (slot_start, node.timing().get_owner_body_bytes()),
        Some(window) => (window.start, window.body_bytes),
        None => (time, MAX_BODY_BYTES),
    };
    let mut turn = Turn::new(start, window.map(|window| window.duty), body_bytes);
    turn.set_content(match node.link().peek_body(start, payload) {
        Some(body) => Frame::from_bytes(&body).map_or(Content::Body(body), Content::Frame),
        None => Content::Payload(payload.to_vec()),
    });
    Some(turn)
}

impl Adversary for LeasedAdversary {
    fn handle_frame(&mut self, core: &mut dyn Core, now_us: i64, frame_start_us: i64, payload: &[u8]) {
        self.attach_to(core);
        self.call_tactics(get_node(core), now_us, |tactics, context| {
            let node = context.node;
            let decode = || decode_turn(node, LocalTime(frame_start_us), payload);
            tactics.iter_mut().for_each(|tactic| tactic.observe_frame(context, &decode));
        });
        core.handle_frame(now_us, frame_start_us, payload);
    }

    fn next_timer_us(&self, core: &dyn Core) -> i64 {
        let tactic_time = self.strategy.lock().tactics.iter().filter_map(|tactic| tactic.get_next_time()).min();
        let times_us = [tactic_time.map(|time| time.0), self.get_unused_window_us(get_node(core))];
        times_us.into_iter().flatten().fold(core.next_timer_us(), i64::min)
    }

    fn handle_timer(&mut self, core: &mut dyn Core, now_us: i64) {
        self.attach_to(core);
        let is_core_due = now_us >= core.next_timer_us();
        if is_core_due {
            core.handle_timer(now_us);
        }
        let node = get_node(core);
        self.call_tactics(node, now_us, |tactics, context| {
            tactics.iter_mut().for_each(|tactic| tactic.handle_timer(context))
        });
        // After the core's timer, its frames for these windows are still to be passed to `handle_transmit`.
        while !is_core_due
            && self.get_unused_window_us(node).is_some_and(|time_us| time_us <= now_us)
            && let Some(window) = self.unused_windows.pop_front()
        {
            let leader = node.leadership().get_tenure_at(window.start).map(|tenure| tenure.leader);
            if node.schedule().is_some_and(|schedule| Some(schedule.plan.leader) == leader) {
                self.use_turn(node, now_us, Turn::new(window.start, Some(window.duty), window.body_bytes));
            }
        }
    }

    fn handle_computed(&mut self, core: &mut dyn Core, now_us: i64, result: JobResult) {
        self.attach_to(core);
        core.handle_computed(now_us, result);
        // The result may be a plan, which changes the tactics' timers.
        self.call_tactics(get_node(core), now_us, |tactics, context| {
            tactics.iter_mut().for_each(|tactic| tactic.handle_timer(context))
        });
    }

    fn handle_transmit(&mut self, core: &dyn Core, now_us: i64, start_us: i64, payload: &[u8]) {
        let node = get_node(core);
        if let Some(turn) = decode_turn(node, LocalTime(start_us), payload) {
            self.use_turn(node, now_us, turn);
        }
    }

    fn poll_transmission(&mut self) -> Option<Transmission> {
        self.outbox.pop_front()
    }
}

/// Acts like an honest policy once the adversary is dropped.
struct HostilePolicy(Weak<Mutex<Strategy>>);

impl HostilePolicy {
    fn call_tactics(&self, mut action: impl FnMut(&mut dyn Tactic, &mut Coalition)) {
        if let Some(strategy) = self.0.upgrade() {
            let Strategy { tactics, coalition } = &mut *strategy.lock();
            tactics.iter_mut().for_each(|tactic| action(&mut **tactic, coalition));
        }
    }
}

impl LeaderPolicy for HostilePolicy {
    fn edit_batches(&mut self, context: &LeaderContext, parent: &Ledger, batches: &mut Vec<OfferedBatch>) {
        self.call_tactics(|tactic, coalition| tactic.edit_batches(context, coalition, parent, batches));
    }

    fn edit_proposal(&mut self, context: &LeaderContext, proposal: &mut Proposal) {
        self.call_tactics(|tactic, coalition| tactic.edit_proposal(context, coalition, proposal));
    }

    fn edit_plan(&mut self, context: &LeaderContext, plan: &mut Plan) {
        self.call_tactics(|tactic, coalition| tactic.edit_plan(context, coalition, plan));
    }

    fn allows_release(&mut self, context: &LeaderContext) -> bool {
        let mut is_allowed = true;
        self.call_tactics(|tactic, _| is_allowed &= tactic.allows_release(context));
        is_allowed
    }
}
