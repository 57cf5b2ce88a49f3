//! Passes the core's inputs, frames and leader's choices through a strategy's tactics.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use slotledger_consensus::Node;
use slotledger_consensus::batch::OfferedBatch;
use slotledger_consensus::leader::{Context as LeaderContext, LeaderPolicy};
use slotledger_consensus::schedule::Window;
use slotledger_consensus::timing::{LEAD_US, MAX_BODY_BYTES};
use slotledger_consensus::wire::{Frame, Plan, Proposal};
use slotledger_core_api::{Core, JobResult};
use slotledger_ledger::Ledger;
use slotledger_link::{GridTime, LocalTime};
use slotledger_scenario::FaultKind;

use crate::coalition::Coalition;
use crate::context::Context;
use crate::strategies::create_tactics;
use crate::tactics::Tactic;
use crate::turn::{Content, Turn};
use crate::{Identity, Transmission};

/// A window that the core has not filled this long before its start is offered to the tactics.
const UNUSED_WINDOW_LEAD_US: i64 = LEAD_US - 3_000;

/// The state that the core's leader policy shares. It is never locked during a call to the core.
struct Strategy {
    tactics: Vec<Box<dyn Tactic>>,
    coalition: Coalition,
}

/// One hostile node. A driver calls these methods instead of the core's methods of the same names, passes the core's
/// frames to [`Adversary::handle_transmit`], and then drains [`Adversary::poll_transmission`]. The core's disk writes
/// are handled as for an honest node. All times are on the node's clock.
pub struct Adversary {
    strategy: Arc<Mutex<Strategy>>,
    is_attached: bool,
    /// The start of the plan that `unused_windows` belong to.
    plan_start: Option<GridTime>,
    unused_windows: VecDeque<Window>,
    outbox: VecDeque<Transmission>,
}

impl Adversary {
    /// Returns the adversary of the node at `position` in the node list of a fault of `kind`, or `None` if that kind
    /// is not hostile.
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

    fn attach_to(&mut self, node: &mut Node) {
        if !std::mem::replace(&mut self.is_attached, true) {
            self.strategy.lock().coalition.select_targets(node.ledger());
            node.remove_duty_limit();
            node.stop_sending_survey();
            node.set_policy(Box::new(HostilePolicy(Arc::downgrade(&self.strategy))));
        }
    }

    fn call_tactics(&mut self, node: &Node, now_us: i64, action: impl FnOnce(&mut [Box<dyn Tactic>], &mut Context)) {
        let Strategy { tactics, coalition } = &mut *self.strategy.lock();
        let (index, now) = (coalition.identity.index, LocalTime(now_us));
        let time = node.link().to_grid(now).unwrap_or_default();
        if let Some(schedule) = node.schedule().filter(|schedule| self.plan_start != Some(schedule.start)) {
            let is_own =
                |window: &&Window| window.sender == index && !window.duty.is_shared() && !window.is_owner_window();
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

    /// Handles a received frame.
    pub fn handle_frame(&mut self, node: &mut Node, now_us: i64, frame_start_us: i64, payload: &[u8]) {
        self.attach_to(node);
        self.call_tactics(node, now_us, |tactics, context| {
            let node = context.node;
            let decode = || decode_turn(node, LocalTime(frame_start_us), payload);
            tactics.iter_mut().for_each(|tactic| tactic.observe_frame(context, &decode));
        });
        node.handle_frame(now_us, frame_start_us, payload);
    }

    /// Returns the time at which [`Adversary::handle_timer`] is next due.
    pub fn next_timer_us(&self, node: &Node) -> i64 {
        let tactic_time = self.strategy.lock().tactics.iter().filter_map(|tactic| tactic.get_next_time()).min();
        let times_us = [tactic_time.map(|time| time.0), self.get_unused_window_us(node)];
        times_us.into_iter().flatten().fold(node.next_timer_us(), i64::min)
    }

    /// Does the work that is due at `now_us`.
    pub fn handle_timer(&mut self, node: &mut Node, now_us: i64) {
        self.attach_to(node);
        let is_core_due = now_us >= node.next_timer_us();
        if is_core_due {
            node.handle_timer(now_us);
        }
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

    /// Delivers the result of one of the core's jobs.
    pub fn handle_computed(&mut self, node: &mut Node, now_us: i64, result: JobResult) {
        self.attach_to(node);
        node.handle_computed(now_us, result);
        // The result may be a plan, which changes the tactics' timers.
        self.call_tactics(node, now_us, |tactics, context| {
            tactics.iter_mut().for_each(|tactic| tactic.handle_timer(context))
        });
    }

    /// Handles a frame that the core emitted for `start_us`.
    pub fn handle_transmit(&mut self, node: &Node, now_us: i64, start_us: i64, payload: &[u8]) {
        if let Some(turn) = decode_turn(node, LocalTime(start_us), payload) {
            self.use_turn(node, now_us, turn);
        }
    }

    /// Returns the next frame for the radio.
    pub fn poll_transmission(&mut self) -> Option<Transmission> {
        self.outbox.pop_front()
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
    let content = match node.link().peek_body(start, payload) {
        Some(body) => Frame::from_bytes(&body).map_or(Content::Body(body), Content::Frame),
        None => Content::Payload(payload.to_vec()),
    };
    if let Content::Frame(Frame::ExtendedVote(report, signature, fragment)) = content {
        turn.fragment = Some(fragment);
        turn.set_frame(Frame::Vote(report, signature));
    } else {
        turn.set_content(content);
    }
    Some(turn)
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

    fn allows_inline_proposal(&mut self) -> bool {
        let mut is_allowed = self.0.strong_count() == 0;
        self.call_tactics(|tactic, _| is_allowed |= tactic.needs_inline_proposal());
        is_allowed
    }

    fn allows_release(&mut self, context: &LeaderContext) -> bool {
        let mut is_allowed = true;
        self.call_tactics(|tactic, _| is_allowed &= tactic.allows_release(context));
        is_allowed
    }
}
