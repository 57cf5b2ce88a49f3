//! The traits that a radio driver implements.

use std::sync::Arc;
use std::time::Duration;

use crate::MAX_PAYLOAD_BYTES;

/// A received frame. It says nothing about its sender or about true time.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReceivedFrame {
    /// The start of the frame on the radio's clock.
    pub start_us: i64,
    /// The frame's bytes.
    pub payload: Vec<u8>,
}

/// The health of a radio.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RadioStatus {
    /// Whether the radio answered recently. While it does not, all frames are lost.
    pub is_connected: bool,
    /// The number of frames that the radio dropped because they were handed over too late, or too close to another.
    pub late_frame_count: u64,
    /// A bound on the error of [`Radio::read_clock_us`].
    pub clock_error_us: i64,
}

/// Why a radio operation failed. The loss of a frame is not an error.
#[derive(Debug, thiserror::Error)]
pub enum RadioError {
    /// The operating system refused an operation.
    #[error("radio I/O failed: {0}")]
    Io(#[from] std::io::Error),
    /// The payload does not fit in a frame.
    #[error("the payload has {0} bytes, expected at most {MAX_PAYLOAD_BYTES}")]
    PayloadTooLong(usize),
    /// The medium did not answer while connecting.
    #[error("the medium did not answer within {0:?}; check its address and that it is running")]
    Timeout(Duration),
    /// The medium has no such node.
    #[error("the node index is {node}, but the medium's node_count is {node_count}")]
    UnknownNode {
        /// The index that this radio claimed.
        node: u16,
        /// The medium's number of nodes.
        node_count: u16,
    },
    /// The medium speaks another version of the protocol.
    #[error("the medium uses protocol version {0}, which this program does not support")]
    UnsupportedVersion(u8),
    /// The radio is permanently unusable.
    #[error("the medium detached this radio: its power was cut, or another process attached with its node index")]
    Detached,
    /// The host or the radio cannot keep the contract.
    #[error("{0}")]
    Unsuitable(String),
}

/// Powers on a radio.
pub trait RadioConnector: Send + Sync {
    /// Waits up to `timeout` of wall time for the radio to answer; a self-test may take longer. The node calls this
    /// again after [`RadioError::Timeout`] or [`RadioError::Io`], and never after a success.
    fn connect(&self, timeout: Duration) -> Result<Arc<dyn Radio>, RadioError>;
}

/// A half-duplex packet radio with its own clock. One thread calls [`receive`](Self::receive) continually; any thread
/// may call the other methods, which do not block.
pub trait Radio: Send + Sync {
    /// Returns the radio's clock, which never decreases.
    fn read_clock_us(&self) -> i64;

    /// Returns the wall time until the radio's clock shows `deadline_us`; zero if it has passed.
    fn get_wall_time_until(&self, deadline_us: i64) -> Duration;

    /// Queues `payload` to start at `start_us` on the radio's clock. The frame is dropped and counted unless it reaches
    /// the radio at least [`MIN_LEAD_US`](crate::MIN_LEAD_US) earlier, and starts at least
    /// [`frame_gap_us`](crate::RadioParameters::frame_gap_us) after the end of the radio's previous frame.
    fn transmit(&self, start_us: i64, payload: &[u8]) -> Result<(), RadioError>;

    /// Waits for the next frame, or returns `None` after `timeout` of wall time.
    fn receive(&self, timeout: Duration) -> Result<Option<ReceivedFrame>, RadioError>;

    /// Returns the radio's health.
    fn get_status(&self) -> RadioStatus;
}
