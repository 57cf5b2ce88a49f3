//! Transmits only random bytes, at Poisson times.

use rand::Rng;
use rand_distr::Exp1;
use slotledger_medium::Variant;

use slotledger_protocol::ring::LEAD_US;
use slotledger_protocol::wire::Frame;

use super::Strategy;
use crate::Transmission;
use crate::context::{Context, Turn};

const PAYLOAD_BYTES: usize = 64;

pub struct Babble {
    airtime_share: f64,
    period_us: Option<i64>,
    /// When the next frame is handed to the radio.
    handover_us: Option<i64>,
}

impl Babble {
    pub fn new(airtime_share: f64, period_us: Option<i64>) -> Self {
        Self { airtime_share, period_us, handover_us: None }
    }
}

/// Sends `payload_bytes` random bytes at `start_us` on the node's clock, whatever the schedule says.
pub fn send_noise(context: &mut Context, start_us: i64, payload_bytes: usize) {
    let payload = context.rng().random_iter().take(payload_bytes).collect();
    context.resources.outbox.push_back(Transmission { start_us, variants: vec![Variant { payload, receivers: None }] });
}

impl Strategy for Babble {
    fn use_turn(&mut self, _: &mut Context, _: &Turn, _: Frame) {}

    fn next_timer_us(&self) -> Option<i64> {
        self.handover_us
    }

    fn handle_timer(&mut self, context: &mut Context) {
        if self.handover_us.is_none_or(|handover_us| context.now_us >= handover_us) {
            let radio = context.resources.identity.radio;
            let (payload_bytes, interval_us) = match self.period_us {
                Some(period_us) => {
                    let fits =
                        |length: &usize| radio.get_airtime_us(*length) as f64 <= self.airtime_share * period_us as f64;
                    ((0..=255).rfind(fits).unwrap_or(0), period_us)
                }
                None => {
                    let mean_us = radio.get_airtime_us(PAYLOAD_BYTES) as f64 / self.airtime_share;
                    (PAYLOAD_BYTES, (context.rng().sample::<f64, _>(Exp1) * mean_us) as i64)
                }
            };
            let handover_us = self.handover_us.unwrap_or(context.now_us);
            self.handover_us = Some(handover_us.saturating_add(interval_us));
            send_noise(context, handover_us + LEAD_US, payload_bytes);
        }
    }
}
