//! The interface between a driver and an adversary.

use slotledger_core_api::{Core, CoreKind, JobResult};
use slotledger_medium::Variant;
use slotledger_scenario::FaultKind;

use crate::Identity;
use crate::adversary::PolledAdversary;

/// A transmission of a hostile node.
#[derive(Clone, Debug)]
pub struct Transmission {
    /// The start on the node's clock.
    pub start_us: i64,
    /// The bytes, and who can receive them.
    pub variants: Vec<Variant>,
}

/// One hostile node. A driver calls these methods instead of the core's methods of the same names, passes the core's
/// frames to [`Adversary::handle_transmit`], and then drains [`Adversary::poll_transmission`]. The core's disk writes
/// are handled as for an honest node. All times are on the node's clock.
///
/// An adversary downcasts `core` to the type for which it was created.
pub trait Adversary: Send {
    /// Handles a received frame.
    fn handle_frame(&mut self, core: &mut dyn Core, now_us: i64, frame_start_us: i64, payload: &[u8]);

    /// Returns the time at which [`Adversary::handle_timer`] is next due.
    fn next_timer_us(&self, core: &dyn Core) -> i64;

    /// Does the work that is due at `now_us`.
    fn handle_timer(&mut self, core: &mut dyn Core, now_us: i64);

    /// Delivers the result of one of the core's jobs.
    fn handle_computed(&mut self, core: &mut dyn Core, now_us: i64, result: JobResult) {
        core.handle_computed(now_us, result);
    }

    /// Handles a frame that the core emitted for `start_us`.
    fn handle_transmit(&mut self, core: &dyn Core, now_us: i64, start_us: i64, payload: &[u8]);

    /// Returns the next frame for the radio.
    fn poll_transmission(&mut self) -> Option<Transmission>;
}

/// Returns the adversary around `core` for the node at `position` in the node list of a fault of `kind`, or `None` if
/// that kind is not hostile.
pub fn create_adversary(
    core: CoreKind,
    kind: &FaultKind,
    position: usize,
    identity: Identity,
    seed: u64,
) -> Option<Box<dyn Adversary>> {
    match core {
        CoreKind::Polled => Some(Box::new(PolledAdversary::new(kind, position, identity, seed)?)),
        CoreKind::Leased => Some(Box::new(crate::leased::LeasedAdversary::new(kind, position, identity, seed)?)),
    }
}
