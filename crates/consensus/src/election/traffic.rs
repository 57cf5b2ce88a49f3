//! How busy the lent time is. A candidate must not start while another leader's plan runs.

use slotledger_link::GridTime;

use crate::timing::{SLOT_US, Slot};

/// Traffic is dense if its received frames fill one part in this many of the time.
const DENSE_TRAFFIC_DIVISOR: i64 = 5;
/// Dense traffic counts as going on for at most this long after it has ended.
const TRAFFIC_MEMORY_US: i64 = 6 * SLOT_US;

#[derive(Clone, Copy, Debug)]
pub struct Traffic {
    /// A leaky bucket of the airtime of the frames in lent time, as the time at which it is empty.
    bucket_end: GridTime,
    /// The last time at which the traffic was dense.
    dense_time: GridTime,
}

impl Traffic {
    pub fn new(now: GridTime) -> Self {
        Self { bucket_end: now, dense_time: GridTime::default() }
    }

    pub fn is_dense(&self, now: GridTime) -> bool {
        self.bucket_end - now > TRAFFIC_MEMORY_US / 2
    }

    /// Returns the last slot in which the traffic was dense.
    pub fn get_dense_slot(&self) -> Slot {
        self.dense_time.slot()
    }

    /// Records a frame at `time`. `airtime_us` is `None` if the frame does not count.
    pub fn record_frame(&mut self, time: GridTime, airtime_us: Option<i64>) {
        if let Some(airtime_us) = airtime_us {
            let end = self.bucket_end.max(time) + DENSE_TRAFFIC_DIVISOR * airtime_us;
            self.bucket_end = end.min(time + TRAFFIC_MEMORY_US * 3 / 2);
        }
        if self.is_dense(time) {
            self.dense_time = time;
        }
    }

    /// Forgets the frames so far.
    pub fn clear(&mut self) {
        self.bucket_end = GridTime::default();
    }
}
