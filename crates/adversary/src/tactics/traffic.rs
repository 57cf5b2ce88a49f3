//! Dense traffic, which honest nodes take for that of a running leader.

use slotledger_consensus::schedule::{Duty, Schedule};
use slotledger_consensus::timing::{LEAD_US, SLOT_US, Slot};
use slotledger_consensus::wire::{Frame, KIND_BYTES, Plan, STATUS_BYTES, Section};
use slotledger_link::GridTime;

use super::plans::{create_plan, send_hidden_plan, send_status};
use super::{Coalition, Context, Tactic, Turn};

const FRAMES_PER_SLOT: usize = 5;
/// The length of a burst, which is dense despite 30% loss.
const BURST_SLOTS: Slot = 4;
/// At the start of a vacancy the traffic lasts for this long. Later bursts fill 9% of the airtime.
const FIRST_BURST_SLOTS: Slot = 30;
const BURST_INTERVAL_SLOTS: Slot = 34;

/// Sends bursts of frames, which the coalition does not receive.
pub struct FakeTraffic {
    /// Whether the node transmits in vacancies, and thus out of turn.
    uses_vacancies: bool,
    last_slot: Slot,
}

impl FakeTraffic {
    /// The coalition's first member sends bursts while the channel is vacant.
    pub fn during_vacancies() -> Self {
        Self { uses_vacancies: true, last_slot: 0 }
    }

    /// A leader fills the last slots of its own lease or trial.
    pub fn before_expiry() -> Self {
        Self { uses_vacancies: false, last_slot: 0 }
    }

    fn is_due(&self, context: &Context, slot: Slot) -> bool {
        let leadership = context.node.leadership();
        if !self.uses_vacancies {
            let tenure = leadership.get_tenure_at(GridTime::of_slot(slot));
            return tenure.is_some_and(|tenure| tenure.leader == context.index && slot + BURST_SLOTS >= tenure.end);
        }
        let age_slots = leadership.get_vacancy(slot).map(|vacancy| slot - vacancy.start);
        context.coalition.get_rank() == 0
            && age_slots.is_some_and(|age| age < FIRST_BURST_SLOTS || age % BURST_INTERVAL_SLOTS < BURST_SLOTS)
    }
}

impl Tactic for FakeTraffic {
    fn rewrite_turn(&mut self, context: &mut Context, turn: &mut Turn) {
        let is_candidacy = self.uses_vacancies && (context.is_leading() || context.get_tenure().is_none());
        if !turn.is_owner_window() && (is_candidacy || self.is_due(context, turn.start.slot())) {
            turn.variants.clear();
        }
    }

    fn handle_timer(&mut self, context: &mut Context) {
        let (slot, timing) = ((context.time + 2 * LEAD_US).slot(), *context.node.timing());
        if std::mem::replace(&mut self.last_slot, slot) == slot || !self.is_due(context, slot) {
            return;
        }
        let body_bytes = timing.get_fitting_body_bytes(FRAMES_PER_SLOT);
        for index in 0..FRAMES_PER_SLOT as i64 {
            let offset_us = timing.get_owner_window_us() + index * timing.get_window_us(body_bytes);
            let mut turn = Turn::new(GridTime::of_slot(slot) + offset_us, None, body_bytes);
            turn.set_frame(Frame::Chunk(vec![0; body_bytes - KIND_BYTES]));
            turn.hide_from(context.coalition.members);
            context.send_turn(turn);
        }
    }
}

/// The first member that leads goes on with plans in another member's name, which no node obeys. It fakes the first
/// answers, and the honest nodes fill the other windows themselves. That takes 3% of the airtime.
#[derive(Default)]
pub struct SolicitAnswers {
    /// The committed height at its first plan and the end of its last, while this node runs the attack.
    progress: Option<(u64, GridTime)>,
}

impl SolicitAnswers {
    /// The time for which each plan asks for statuses.
    const PLAN_US: i64 = 11_000_000;

    fn send_plan(context: &mut Context) -> Option<Schedule> {
        let (timing, Coalition { members, honest_nodes, .. }) = (context.node.timing(), &*context.coalition);
        let (members, reporters) = (*members, *honest_nodes);
        let pass_us = reporters.len() as i64 * SLOT_US / timing.count_lent_windows(STATUS_BYTES) as i64;
        let reports =
            Section::Reports { reporters, aggregate_count: 1, spacing_ms: 0, summary_count: 0, summary_bytes: 0 };
        let mut sections = vec![Section::Pause(40), Section::Probe(members), Section::Probe(members)];
        sections.extend(std::iter::repeat_n(reports, (Self::PLAN_US / pass_us).min(32) as usize));
        let (leader, (plan, start)) = (members.iter().find(|&member| member != context.index)?, create_plan(context));
        let plan = Plan { leader, relays: vec![leader], sections, ..plan };
        let schedule = send_hidden_plan(context, plan, start, None, members)?;
        for window in schedule.windows.iter().filter(|window| window.duty == Duty::Probe && window.sender != leader) {
            send_status(context, window.start);
        }
        Some(schedule)
    }
}

impl Tactic for SolicitAnswers {
    fn rewrite_turn(&mut self, _: &mut Context, turn: &mut Turn) {
        if self.progress.is_some() && !turn.is_owner_window() {
            turn.variants.clear();
        }
    }

    fn handle_timer(&mut self, context: &mut Context) {
        let height = context.node.chain().height();
        // A further commit shows that an honest node leads again.
        self.progress.take_if(|(first_height, _)| height > *first_height + 1);
        if self.progress.is_none() && context.has_published_lease() {
            self.progress = Some((height, context.time));
        }
        if let Some((_, end)) = self.progress.as_mut().filter(|(_, end)| context.time >= *end) {
            *end = Self::send_plan(context).map_or(context.time + Self::PLAN_US, |schedule| schedule.end);
        }
    }
}
