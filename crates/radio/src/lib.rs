//! What a node needs from its radio. Times are microseconds on the radio's own clock.
//!
//! A driver implements [`RadioConnector`] and [`Radio`]; [`RadioParameters`] describe its hardware. It must keep
//! these tolerances:
//!
//! - Its clock never decreases or wraps, and its rate error is within ±40 ppm. It may restart at any value with the node.
//! - It transmits each frame that it gets between [`MIN_LEAD_US`] and [`MAX_LEAD_US`] ahead, in any order, without carrier
//!   sense, acknowledgement or retry.
//! - The errors of a frame's start and of its receive timestamp are together within `jitter_us`.
//! - It returns a frame within 5 ms of that frame's end, and drops one with a wrong checksum.
//! - A frame lasts at most (`overhead_bytes` + payload bytes) x 8 / `bit_rate` seconds.
//! - It switches between transmission and reception within `turnaround_us`.

mod driver;
mod parameters;
mod scheduling;

pub use driver::{Radio, RadioConnector, RadioError, RadioStatus, ReceivedFrame};
pub use parameters::{RadioParameters, RangeError, check_range};
pub use scheduling::{ThreadClass, set_thread_class};

/// The largest payload of one frame.
pub const MAX_PAYLOAD_BYTES: usize = 255;
/// A frame must be handed to the radio at least this long before its start.
pub const MIN_LEAD_US: i64 = 15_000;
/// A frame may be handed to the radio at most this long before its start.
pub const MAX_LEAD_US: i64 = 60_000_000;
