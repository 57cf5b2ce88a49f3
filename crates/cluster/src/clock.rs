//! Channel time, for threads that do not hold the medium.

use std::time::{Duration, Instant, SystemTime};

use crate::Cluster;

/// Converts between the medium's clock and the host's clocks.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ChannelClock {
    start_instant: Instant,
    start_unix_us: i64,
    time_scale: f64,
}

impl ChannelClock {
    pub(crate) fn new(cluster: &Cluster) -> anyhow::Result<Self> {
        let start_instant = cluster.medium().get_instant(0);
        let start_unix_time = SystemTime::UNIX_EPOCH.elapsed()? - start_instant.elapsed();
        Ok(Self { start_instant, start_unix_us: start_unix_time.as_micros() as i64, time_scale: cluster.time_scale() })
    }

    pub(crate) fn get_time_us(&self) -> i64 {
        self.to_channel_us(self.start_instant.elapsed())
    }

    pub(crate) fn get_instant(&self, time_us: i64) -> Instant {
        self.start_instant + self.to_wall_duration(time_us)
    }

    pub(crate) fn to_channel_us(self, wall_duration: Duration) -> i64 {
        (wall_duration.as_micros() as f64 * self.time_scale) as i64
    }

    pub(crate) fn to_wall_duration(self, duration_us: i64) -> Duration {
        Duration::from_micros((duration_us as f64 / self.time_scale).ceil() as u64)
    }

    pub(crate) fn convert_unix_us(&self, unix_us: i64) -> i64 {
        ((unix_us - self.start_unix_us) as f64 * self.time_scale) as i64
    }
}
