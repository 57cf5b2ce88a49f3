//! Puts a short frame on each transmission of its victims that an insider can predict: their slots, their windows in
//! the leader's plan and, if one of them leads, the copies of its next directive.

use std::collections::{BTreeMap, BTreeSet};

use slotledger_crypto::{Digest, NodeIndex, NodeSet};
use slotledger_protocol::StepKind;
use slotledger_protocol::plan::{Plan, Purpose};
use slotledger_protocol::ring::{LEAD_US, Ring, SLOT_US, get_slot};
use slotledger_protocol::wire::Frame;
use slotledger_radio::{MIN_LEAD_US, RadioParameters};

use super::Strategy;
use super::babble::send_noise;
use crate::context::{Context, Turn};

const PAYLOAD_BYTES: usize = 16;
/// Unused airtime is saved for at most this long.
const MAX_SAVING_US: f64 = 15e6;
/// A directive's size is not known in advance, so the noise starts this far into its predicted window.
const DIRECTIVE_OFFSET_US: i64 = 8_000;

pub struct AimedBabble {
    airtime_share: f64,
    victims: NodeSet,
    ring: Option<Ring>,
    /// The latest plan that was heard. The core cannot ask for missed blocks, so it may have stopped following plans.
    plan: Option<Plan>,
    /// The last observed time between the end of a plan of each kind and the start of the next. A leader decides before
    /// the end of a complete poll, and after the end of any other plan.
    plan_intervals_us: BTreeMap<StepKind, i64>,
    /// The predicted transmissions, by start on the grid.
    targets_us: BTreeSet<i64>,
    /// The last slot whose owner was looked up.
    last_slot: u32,
    credit_us: f64,
    credited_until_us: Option<i64>,
    timer_us: Option<i64>,
}

impl AimedBabble {
    pub fn new(airtime_share: f64, victims: NodeSet) -> Self {
        Self {
            airtime_share,
            victims,
            ring: None,
            plan: None,
            plan_intervals_us: BTreeMap::new(),
            targets_us: BTreeSet::new(),
            last_slot: 0,
            credit_us: 0.0,
            credited_until_us: None,
            timer_us: None,
        }
    }

    fn predict_windows(&mut self, chain_id: &Digest, plan: Plan) {
        let observed = self.plan.as_ref().map(|previous| (previous.step().kind(), plan.start_us - previous.end_us));
        self.plan_intervals_us
            .extend(observed.filter(|(_, interval_us)| (-LEAD_US..SLOT_US / 2).contains(interval_us)));
        let interval_us = self.plan_intervals_us.get(&plan.step().kind()).copied().unwrap_or(LEAD_US);
        let windows = plan.windows.iter().filter(|window| window.sender.is_some_and(|it| self.victims.contains(it)));
        self.targets_us.extend(windows.map(|window| window.start_us));
        let leader = plan.signed.directive.leader;
        if self.victims.contains(leader)
            && let Some(next_plan) = Plan::new(chain_id, plan.signed.clone(), plan.end_us + interval_us)
        {
            let copies =
                next_plan.windows.iter().filter(|it| (it.sender, it.purpose) == (Some(leader), Purpose::Directive));
            self.targets_us.extend(copies.map(|window| window.start_us + DIRECTIVE_OFFSET_US));
        }
        self.plan = Some(plan);
    }

    fn predict_slot(&mut self, context: &Context, slot: u32) {
        let ledger = context.node.ledger();
        let ring = self.ring.get_or_insert_with(|| Ring::new(ledger.chain_id()));
        if std::mem::replace(&mut self.last_slot, slot) != slot
            && self.victims.contains(ring.get_owner(slot, ledger.committee().node_count()))
        {
            self.targets_us.insert(i64::from(slot) * SLOT_US);
        }
    }
}

impl Strategy for AimedBabble {
    fn filter_frame(&mut self, context: &mut Context, _: NodeIndex, grid_us: i64, frame: Frame) -> Option<Frame> {
        if let Frame::Directive(signed) = &frame
            && self.plan.as_ref().is_none_or(|plan| plan.signed != **signed)
            && let Some(plan) =
                Plan::new(&context.node.ledger().chain_id(), (**signed).clone(), signed.get_start_us(grid_us))
        {
            self.predict_windows(&context.node.ledger().chain_id(), plan);
            self.handle_timer(context);
        }
        Some(frame)
    }

    fn use_turn(&mut self, _: &mut Context, _: &Turn, _: Frame) {}

    fn next_timer_us(&self) -> Option<i64> {
        self.timer_us
    }

    fn handle_timer(&mut self, context: &mut Context) {
        let (now_us, clock) = (context.now_us, context.node.clock());
        let elapsed_us = (now_us - self.credited_until_us.replace(now_us).unwrap_or(now_us)).max(0);
        self.credit_us =
            (self.credit_us + elapsed_us as f64 * self.airtime_share).min(MAX_SAVING_US * self.airtime_share);
        self.timer_us = None;
        let Some(grid_us) = context.get_grid_us() else { return self.targets_us.clear() };
        self.predict_slot(context, get_slot(grid_us) + 2);
        while let Some(start_us) = self.targets_us.first().and_then(|&target_us| clock.to_local_us(target_us)) {
            if start_us - LEAD_US > now_us {
                self.timer_us = Some(start_us - LEAD_US);
                break;
            }
            self.targets_us.pop_first();
            let airtime_us = RadioParameters::DEFAULT.get_airtime_us(PAYLOAD_BYTES) as f64;
            if start_us - now_us >= MIN_LEAD_US && self.credit_us >= airtime_us {
                self.credit_us -= airtime_us;
                send_noise(context, start_us, PAYLOAD_BYTES);
            }
        }
    }
}
