//! The boundary between the core and the radio.

use slotledger_consensus::Node;
use slotledger_core_api::{Core, JobResult};
use slotledger_radio::{Radio, RadioError};

/// Carries frames between the core and the radio. Times are on the radio's clock.
///
/// The provided methods pass every frame unchanged. Fault injection overrides them.
pub trait FrameInterceptor: Send {
    /// Delivers a received frame to `core`.
    fn deliver_frame(&mut self, core: &mut Node, now_us: i64, frame_start_us: i64, payload: &[u8]) {
        core.handle_frame(now_us, frame_start_us, payload);
    }

    /// Does the work that is due at `now_us`.
    fn fire_timer(&mut self, core: &mut Node, now_us: i64) {
        if now_us >= core.next_timer_us() {
            core.handle_timer(now_us);
        }
    }

    /// Delivers the result of a job to `core`.
    fn deliver_result(&mut self, core: &mut Node, now_us: i64, result: JobResult) {
        core.handle_computed(now_us, result);
    }

    /// Returns the time at which [`FrameInterceptor::fire_timer`] is next due.
    fn next_timer_us(&self, core: &Node) -> i64 {
        core.next_timer_us()
    }

    /// Sends a frame that the core emitted.
    fn send_frame(&mut self, _core: &Node, radio: &dyn Radio, start_us: i64, payload: &[u8]) -> Result<(), RadioError> {
        radio.transmit(start_us, payload)
    }

    /// Sends the interceptor's own frames. It runs after every input.
    fn flush_frames(&mut self, _radio: &dyn Radio) -> Result<(), RadioError> {
        Ok(())
    }
}

/// The interceptor of an honest node.
pub struct NullInterceptor;

impl FrameInterceptor for NullInterceptor {}
