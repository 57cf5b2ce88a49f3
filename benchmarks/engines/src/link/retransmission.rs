//! Messages that are retransmitted until the leader acknowledges them.

/// A message that the leader may lack.
pub struct Unacknowledged<T> {
    pub message: T,
    /// The end of its latest known transmission, by any node.
    pub transmitted_us: i64,
    /// Whether it should be transmitted.
    pub is_due: bool,
}

impl<T> Unacknowledged<T> {
    /// Creates a message whose transmission ends at `transmitted_us`.
    pub fn new(message: T, transmitted_us: i64) -> Self {
        Self { message, transmitted_us, is_due: false }
    }

    pub fn mark_transmitted(&mut self, transmitted_us: i64) {
        self.transmitted_us = transmitted_us;
        self.is_due = false;
    }

    /// Handles the leader's report that it lacked the message at `composed_us`, unless the message was still in flight.
    pub fn handle_negative_acknowledgement(&mut self, composed_us: i64) {
        self.is_due |= self.transmitted_us <= composed_us;
    }
}
