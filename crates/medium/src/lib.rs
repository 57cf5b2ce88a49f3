//! The simulated radio channel.
//!
//! [`Channel`] is the deterministic model, without I/O. Times are microseconds. *True time* is the medium's clock, which
//! starts at 0; *local time* is one node's clock.
//!
//! [`MediumServer`] runs the model in real time behind a UDP socket. A node reaches it through [`UdpRadio`], which
//! implements [`Radio`], the interface that a driver for real hardware would implement too.

mod channel;
mod config;
mod frame;
mod local_clock;
mod loss;
mod radio;
mod terrain;
mod udp;

pub use channel::Channel;
pub use config::{ChannelConfig, ConfigError, LossModel, Topology};
pub use frame::{Delivery, FrameRecord, Reception, TransmitError, Variant};
pub use radio::{Radio, RadioError, RadioStatus, ReceivedFrame};
pub use terrain::Link;
pub use udp::{MediumConfig, MediumError, MediumServer, MediumStatistics, UdpRadio};

/// A node's index on the channel.
pub type NodeIndex = u16;

/// The largest supported `node_count`.
pub const MAX_NODE_COUNT: usize = 320;
/// The largest payload of one frame.
pub const MAX_PAYLOAD_BYTES: usize = 255;
/// A frame must be handed over at least this long before its start.
pub const MIN_LEAD_US: i64 = 15_000;
/// A frame may be handed over at most this long before its start.
pub const MAX_LEAD_US: i64 = 60_000_000;
/// The capacity of one node's transmit queue.
pub const MAX_QUEUED_FRAMES: usize = 4_096;
/// A node is deaf for this long before and after each of its transmissions.
pub const TURNAROUND_US: i64 = 200;
/// The error of a receive timestamp is uniform within plus or minus this.
pub const MAX_JITTER_US: i64 = 20;

const FRAME_OVERHEAD_BYTES: usize = 11;
const BIT_RATE: i64 = 50_000;

/// Returns the duration of a frame that carries `payload_bytes`.
pub const fn get_airtime_us(payload_bytes: usize) -> i64 {
    (FRAME_OVERHEAD_BYTES + payload_bytes) as i64 * 8 * 1_000_000 / BIT_RATE
}
