//! What a node needs from its radio. Times are microseconds on the radio's own clock.
//!
//! A driver implements [`RadioConnector`] and [`Radio`]; [`RadioParameters`] describe its hardware. `docs/development.md`
//! lists the tolerances.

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
