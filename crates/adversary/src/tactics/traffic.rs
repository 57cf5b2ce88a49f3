//! Dense traffic without a plan, which honest nodes take for a running leader. The coalition does not receive it.

use slotledger_consensus::timing::{LEAD_US, Slot};
use slotledger_consensus::wire::{Frame, KIND_BYTES};
use slotledger_link::GridTime;

use super::{Context, Tactic, Turn};

const FRAMES_PER_SLOT: usize = 5;
/// The length of a burst, which is dense despite 30% loss.
const BURST_SLOTS: Slot = 4;
/// At the start of a vacancy the traffic lasts for this long. Later bursts fill 9% of the airtime.
const FIRST_BURST_SLOTS: Slot = 30;
const BURST_INTERVAL_SLOTS: Slot = 34;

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
