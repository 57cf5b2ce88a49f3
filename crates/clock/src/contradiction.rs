//! Detects that no frame agrees with the node's line any more, as after a step of its local clock (rule T10).

/// The unit of the durations below is the line's mean sample interval, which accounts for loss and for silent nodes.
/// A correct line has no agreeing sample for this long with a probability below e^-24.
const CONCLUSIVE_INTERVAL_COUNT: f64 = 24.0;
const SUSPICIOUS_INTERVAL_COUNT: f64 = 6.0;
/// A frame shows that the channel worked for at most this long before it, so that an outage does not count.
const MAX_INTERVALS_PER_FRAME: f64 = 6.0;

/// A run of frames that all disagree with the node's line.
#[derive(Clone, Copy, Debug)]
pub struct Contradiction {
    pub start_us: i64,
    last_frame_us: i64,
    /// The line's mean sample interval at `start_us`.
    interval_us: f64,
    interval_count: f64,
}

impl Contradiction {
    pub fn new(start_us: i64, interval_us: f64) -> Self {
        Self { start_us, last_frame_us: start_us, interval_us, interval_count: 0.0 }
    }

    pub fn add_frame(&mut self, frame_start_us: i64) {
        let interval_count = (frame_start_us - self.last_frame_us) as f64 / self.interval_us;
        self.interval_count += interval_count.clamp(0.0, MAX_INTERVALS_PER_FRAME);
        self.last_frame_us = frame_start_us;
    }

    /// Returns whether the run is long enough to justify verifying foreign beacons.
    pub fn is_suspicious(&self) -> bool {
        self.interval_count >= SUSPICIOUS_INTERVAL_COUNT
    }

    /// Returns whether the run is too long to be explained by loss.
    pub fn is_conclusive(&self) -> bool {
        self.interval_count >= CONCLUSIVE_INTERVAL_COUNT
    }
}
