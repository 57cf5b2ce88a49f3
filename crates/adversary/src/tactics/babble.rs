//! Silence, and noise within a share of the airtime.

use rand::Rng;
use rand_distr::Exp1;
use slotledger_consensus::schedule::Duty;
use slotledger_consensus::timing::LEAD_US;
use slotledger_crypto::NodeSet;
use slotledger_link::{GridTime, LocalTime};
use slotledger_radio::{MAX_PAYLOAD_BYTES, MIN_LEAD_US};

use super::{Context, Tactic, Turn};

const RANDOM_PAYLOAD_BYTES: usize = 64;
const AIMED_PAYLOAD_BYTES: usize = 16;
/// Noise is handed to the radio this early, so that a late timer of a real process does not break the period.
const NOISE_LEAD_US: i64 = 200_000;
/// An aiming babbler saves unused airtime for this long.
const MAX_SAVING_US: f64 = 15e6;

/// Leaves every turn unused.
pub struct Silence;

impl Tactic for Silence {
    fn rewrite_turn(&mut self, _: &mut Context, turn: &mut Turn) {
        turn.variants.clear();
    }
}

/// Sends noise at Poisson times, or the longest frame that fits the share once per period.
pub struct Babble {
    airtime_share: f64,
    period_us: Option<i64>,
    handover_time: Option<LocalTime>,
}

impl Babble {
    pub fn new(airtime_share: f64, period_us: Option<i64>) -> Self {
        Self { airtime_share, period_us, handover_time: None }
    }
}

impl Tactic for Babble {
    fn get_next_time(&self) -> Option<LocalTime> {
        self.handover_time
    }

    fn handle_timer(&mut self, context: &mut Context) {
        let time = self.handover_time.filter(|&time| context.now - time < NOISE_LEAD_US).unwrap_or(context.now);
        if context.now < time {
            return;
        }
        let radio = context.coalition.identity.radio;
        let get_interval_us = |payload_bytes| radio.get_airtime_us(payload_bytes) as f64 / self.airtime_share;
        let (payload_bytes, interval_us) = match self.period_us {
            Some(period_us) => (
                (0..=MAX_PAYLOAD_BYTES).rfind(|&bytes| get_interval_us(bytes) <= period_us as f64).unwrap_or(0),
                period_us,
            ),
            None => (
                RANDOM_PAYLOAD_BYTES,
                (context.coalition.rng.sample::<f64, _>(Exp1) * get_interval_us(RANDOM_PAYLOAD_BYTES)) as i64,
            ),
        };
        self.handover_time = Some(LocalTime(time.0.saturating_add(interval_us)));
        context.send_noise(time + NOISE_LEAD_US, payload_bytes);
    }
}

/// Sends noise on each of the victims' frames that an insider can predict.
pub struct AimedBabble {
    airtime_share: f64,
    victims: NodeSet,
    /// The unused airtime, and when it was computed.
    credit: Option<(f64, LocalTime)>,
    /// The end of the last noise.
    busy_until: LocalTime,
    next_time: Option<LocalTime>,
}

impl AimedBabble {
    pub fn new(airtime_share: f64, victims: NodeSet) -> Self {
        Self { airtime_share, victims, credit: None, busy_until: LocalTime(i64::MIN), next_time: None }
    }

    /// Returns the first start after `min_time` of a victim's owner window, planned window or next plan.
    fn find_target(&self, context: &Context, min_time: LocalTime) -> Option<LocalTime> {
        let (link, schedule) = (context.node.link(), context.node.schedule());
        let min_start = link.to_grid(min_time)?;
        let slot = Some(min_start.slot() + 1).filter(|&slot| self.victims.contains(link.get_owner(slot)));
        let windows = schedule.iter().flat_map(|schedule| &schedule.windows);
        let windows = windows.filter(|window| self.victims.contains(window.sender) && window.duty != Duty::Open);
        let next_plan = schedule
            .filter(|schedule| self.victims.contains(schedule.plan.leader))
            .map(|schedule| schedule.end + LEAD_US + 3_000);
        let starts = windows.map(|window| window.start).chain(slot.map(GridTime::of_slot)).chain(next_plan);
        link.to_local(starts.filter(|&start| start > min_start).min()?)
    }
}

impl Tactic for AimedBabble {
    fn get_next_time(&self) -> Option<LocalTime> {
        self.next_time
    }

    fn handle_timer(&mut self, context: &mut Context) {
        let (now, airtime_us) = (context.now, context.coalition.identity.radio.get_airtime_us(AIMED_PAYLOAD_BYTES));
        let credit_us =
            self.credit.map_or(0.0, |(credit_us, time)| credit_us + (now - time) as f64 * self.airtime_share);
        let mut credit_us = credit_us.min((MAX_SAVING_US * self.airtime_share).max(airtime_us as f64));
        self.next_time = None;
        while let Some(start) = self.find_target(context, self.busy_until.max(now + MIN_LEAD_US + 100)) {
            if start - LEAD_US > now {
                self.next_time = Some(start - LEAD_US);
                break;
            }
            self.busy_until = start + airtime_us;
            if credit_us >= airtime_us as f64 {
                credit_us -= airtime_us as f64;
                context.send_noise(start, AIMED_PAYLOAD_BYTES);
            }
        }
        self.credit = Some((credit_us, now));
    }
}
