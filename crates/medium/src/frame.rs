//! The values that enter and leave the channel.

use serde::{Deserialize, Serialize};

use crate::{MAX_LEAD_US, MAX_PAYLOAD_BYTES, MAX_QUEUED_FRAMES, MIN_LEAD_US, NodeIndex};

/// One version of a hostile transmission.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Variant {
    /// The bytes that `receivers` get, subject to loss and collisions.
    pub payload: Vec<u8>,
    /// The nodes that can receive this version; `None` for all. A node gets the first variant that includes it.
    pub receivers: Option<Vec<NodeIndex>>,
}

/// Why the channel dropped a frame instead of transmitting it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TransmitError {
    /// The frame was handed over too late. The channel counts these.
    #[error("the frame's lead is {0} us, expected at least {MIN_LEAD_US}")]
    Late(i64),
    /// The frame was handed over too early.
    #[error("the frame's lead is {0} us, expected at most {MAX_LEAD_US}")]
    Early(i64),
    /// The payload does not fit in a frame.
    #[error("the payload has {0} bytes, expected at most {MAX_PAYLOAD_BYTES}")]
    PayloadTooLong(usize),
    /// The sender's transmit queue is full.
    #[error("the transmit queue already holds {MAX_QUEUED_FRAMES} frames")]
    QueueFull,
    /// The sender has no power.
    #[error("the sender is powered off")]
    PoweredOff,
}

/// One row of `frames.csv`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FrameRecord {
    /// The true time at which the transmission started.
    pub start_us: i64,
    /// The transmitting node.
    pub sender: NodeIndex,
    /// The length of the longest variant, which determines the airtime.
    pub payload_bytes: u8,
    /// The number of nodes that received the frame.
    pub receiver_count: u16,
}

/// One node's reception of a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reception {
    /// The receiving node.
    pub receiver: NodeIndex,
    /// The start of the frame on the receiver's clock, with propagation delay and jitter.
    pub timestamp_us: i64,
    /// The index into [`Delivery::variants`] of the received bytes.
    pub variant_index: usize,
}

/// The outcome of one transmission.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Delivery {
    /// The true time at which the frame had ended at every receiver.
    pub time_us: i64,
    /// The frame's row of the frame log.
    pub record: FrameRecord,
    /// The transmitted bytes; one variant for an honest sender.
    pub variants: Vec<Variant>,
    /// The successful receptions, by ascending receiver.
    pub receptions: Vec<Reception>,
}

impl Delivery {
    /// Returns the bytes that `reception`, an element of `receptions`, carried.
    pub fn get_payload(&self, reception: &Reception) -> &[u8] {
        &self.variants[reception.variant_index].payload
    }
}
