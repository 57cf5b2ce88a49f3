//! The `[host]` table of a scenario.

use serde::{Deserialize, Serialize};
use slotledger_radio::{RangeError, check_range};

/// The speed of a simulated node's processor and disk.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct HostParameters {
    /// The core is busy this long per signature check, cached or not, and in proportion for other cryptography.
    pub verify_ms: f64,
    /// The duration of a disk sync.
    pub sync_ms: f64,
}

impl Default for HostParameters {
    fn default() -> Self {
        Self { verify_ms: 0.0, sync_ms: 10.0 }
    }
}

impl HostParameters {
    /// Returns `verify_ms` in microseconds.
    pub fn get_verify_us(&self) -> i64 {
        (self.verify_ms * 1e3).round() as i64
    }

    /// Returns `sync_ms` in microseconds.
    pub fn get_sync_us(&self) -> i64 {
        (self.sync_ms * 1e3).round() as i64
    }

    /// Returns whether all values are the defaults.
    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }

    pub(crate) fn validate(&self) -> Result<(), RangeError> {
        check_range("host.verify_ms", self.verify_ms, 0.0..=1_000.0)?;
        check_range("host.sync_ms", self.sync_ms, 0.0..=60_000.0)
    }
}
