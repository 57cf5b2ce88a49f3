//! The place of a hostile strategy: between an unmodified core and its radio.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Exp1;
use slotledger_medium::{MIN_LEAD_US, Variant, get_airtime_us};
use slotledger_protocol::Node;
use slotledger_scenario::{FaultKind, Strategy};

const BABBLE_PAYLOAD_BYTES: usize = 64;

/// A transmission of a hostile node.
pub struct Transmission {
    /// The start on the node's clock.
    pub start_us: i64,
    /// The bytes, and who can receive them.
    pub variants: Vec<Variant>,
}

/// Sees everything that passes between a hostile node's core and its radio. Times are on that node's clock.
/// The core's disk writes are handled as for an honest node.
pub trait Interceptor {
    /// Handles a received frame.
    fn handle_frame(&mut self, node: &mut Node, now_us: i64, frame_start_us: i64, payload: &[u8]) {
        node.handle_frame(now_us, frame_start_us, payload);
    }

    /// Handles a frame that the core wants to transmit. It goes on air only if `poll_transmission` returns it.
    fn handle_transmit(&mut self, node: &mut Node, now_us: i64, start_us: i64, payload: Vec<u8>);

    /// Returns when `poll_transmission` must be called, if no input arrives earlier.
    fn next_timer_us(&self) -> Option<i64> {
        None
    }

    /// Returns the next frame for the radio. Called after every input until it returns `None`.
    fn poll_transmission(&mut self, node: &mut Node, now_us: i64) -> Option<Transmission>;
}

/// Returns the interceptor for the node at `position` in the node list of a hostile fault of `kind`, or `None` if
/// that behaviour is not implemented.
pub fn create_interceptor(kind: &FaultKind, position: usize, seed: u64) -> Option<Box<dyn Interceptor>> {
    match kind {
        FaultKind::Byzantine(strategy) if strategy.resolve(position) == Strategy::Silent => Some(Box::new(Silent)),
        FaultKind::Babble { airtime_share, victims } if victims.is_empty() => Some(Box::new(Babbler {
            mean_gap_us: get_airtime_us(BABBLE_PAYLOAD_BYTES) as f64 / airtime_share,
            next_handover_us: None,
            rng: ChaCha8Rng::seed_from_u64(seed),
        })),
        _ => None,
    }
}

/// Returns whether [`create_interceptor`] implements `kind` for every position.
pub fn is_implemented(kind: &FaultKind) -> bool {
    (0..Strategy::BASIC.len()).all(|position| create_interceptor(kind, position, 0).is_some())
}

/// Transmits nothing.
struct Silent;

impl Interceptor for Silent {
    fn handle_transmit(&mut self, _: &mut Node, _: i64, _: i64, _: Vec<u8>) {}

    fn poll_transmission(&mut self, _: &mut Node, _: i64) -> Option<Transmission> {
        None
    }
}

/// Transmits only random bytes, at Poisson times.
struct Babbler {
    mean_gap_us: f64,
    next_handover_us: Option<i64>,
    rng: ChaCha8Rng,
}

impl Interceptor for Babbler {
    fn handle_transmit(&mut self, _: &mut Node, _: i64, _: i64, _: Vec<u8>) {}

    fn next_timer_us(&self) -> Option<i64> {
        self.next_handover_us
    }

    fn poll_transmission(&mut self, _: &mut Node, now_us: i64) -> Option<Transmission> {
        if self.next_handover_us.is_some_and(|handover_us| now_us < handover_us) {
            return None;
        }
        self.next_handover_us = Some(now_us + (self.rng.sample::<f64, _>(Exp1) * self.mean_gap_us) as i64);
        let payload = self.rng.random::<[u8; BABBLE_PAYLOAD_BYTES]>().to_vec();
        Some(Transmission { start_us: now_us + MIN_LEAD_US, variants: vec![Variant { payload, receivers: None }] })
    }
}
