//! The total time for which nodes have run on a database. Each transaction stores it.

use rusqlite::Connection;
use rustix::time::{ClockId, clock_gettime};
use slotledger_replica::RunningTime;

use super::error::StorageFault;
use super::rows::{select_variable, store_variable};

const RUNNING_TIME: &str = "running_time_ms";
const UNTIMED_ENTRY_TIME: &str = "untimed_entry_running_time_ms";

/// Continues the stored running time. It counts while the host is suspended, and ignores the wall clock.
#[derive(Clone, Copy)]
pub(crate) struct RunningClock {
    start_ms: u64,
    start_uptime_ms: u64,
}

impl RunningClock {
    pub(super) fn start(connection: &Connection) -> Result<Self, StorageFault> {
        Ok(Self { start_ms: select_running_time(connection)? + 1, start_uptime_ms: read_uptime_ms() })
    }

    pub fn read_time(&self) -> RunningTime {
        let elapsed_ms = read_uptime_ms().saturating_sub(self.start_uptime_ms);
        RunningTime { start_ms: self.start_ms, now_ms: self.start_ms + elapsed_ms }
    }
}

fn read_uptime_ms() -> u64 {
    let uptime = clock_gettime(ClockId::Boottime);
    uptime.tv_sec as u64 * 1000 + uptime.tv_nsec as u64 / 1_000_000
}

pub(super) fn select_running_time(connection: &Connection) -> Result<u64, StorageFault> {
    Ok(select_variable(connection, RUNNING_TIME)?.map_or(0, u64::from_le_bytes))
}

/// Stores `time_ms` unless the stored time is later. Its width is fixed, so that the row stays where it is.
pub(super) fn raise_running_time(connection: &Connection, time_ms: u64) -> Result<(), StorageFault> {
    store_variable(connection, RUNNING_TIME, &time_ms.max(select_running_time(connection)?).to_le_bytes())
}

/// Returns the running time of the last call of [`record_untimed_entry`], or 0.
pub(super) fn select_untimed_entry_time(connection: &Connection) -> Result<u64, StorageFault> {
    Ok(select_variable(connection, UNTIMED_ENTRY_TIME)?.unwrap_or(0))
}

/// Records that an entry of this depot has committed at an unknown time up to now.
pub(super) fn record_untimed_entry(connection: &Connection) -> Result<(), StorageFault> {
    store_variable(connection, UNTIMED_ENTRY_TIME, &select_running_time(connection)?)
}
