//! The host's wall clock, and whether it can have lost time in a power cut (rule D1).

use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};

use slotledger_replica::HostClock;

use crate::config::Config;
use crate::error::NodeError;
use crate::unix_time::get_unix_time;

const CLOCK_CHIP_PATH: &str = "/sys/class/rtc/rtc0";
/// The kernel's random identifier of the host's present boot.
const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";

/// Reads the host's clocks, and remembers across restarts of the node in which boot of the host they were right.
pub(crate) struct WallClock {
    /// The file with the identifier of that boot. It is beside the secret key, so that it outlasts a lost data directory.
    record_path: PathBuf,
    is_continuous: bool,
    /// Whether the record needs no update in this process.
    is_recorded: AtomicBool,
}

impl WallClock {
    /// Without a record the node has just been installed or upgraded, and the installer has checked the clock.
    pub fn open(config: &Config) -> Result<Self, NodeError> {
        let has_clock_chip = config.has_clock_chip.unwrap_or_else(|| Path::new(CLOCK_CHIP_PATH).exists());
        let record_path = config.secret_key_file.with_extension("clock");
        let is_confirmed = match fs::read(&record_path) {
            Ok(boot_id) => Ok(read_boot_id() == Some(boot_id)),
            Err(error) if error.kind() == io::ErrorKind::NotFound => write_record(&record_path).map(|()| true),
            Err(error) => Err(error),
        };
        let is_continuous = is_confirmed
            .map_err(|cause| NodeError::ClockRecord { path: record_path.clone(), cause })?
            || has_clock_chip;
        Ok(Self { record_path, is_continuous, is_recorded: is_continuous.into() })
    }

    /// Reads the wall clock at the uptime `monotonic_us`.
    pub fn read_clock(&self, monotonic_us: i64) -> HostClock {
        HostClock { unix_ms: get_unix_time().as_millis() as u64, monotonic_us, is_continuous: self.is_continuous }
    }

    /// Records, for later processes in this boot of the host, that the clock has shown a confirmed date. If that fails,
    /// they only wait for another confirmation.
    pub fn record_confirmation(&self) {
        if !self.is_recorded.swap(true, Ordering::Relaxed)
            && let Err(error) = write_record(&self.record_path)
        {
            tracing::warn!(%error, path = %self.record_path.display(), "cannot record that the clock is confirmed");
        }
    }
}

/// Without `/proc` the boot is unknown, so no record matches it.
fn read_boot_id() -> Option<Vec<u8>> {
    fs::read(BOOT_ID_PATH).ok()
}

/// A torn record matches no boot. A missing one would look like a new installation, so the directory is synced too.
fn write_record(path: &Path) -> io::Result<()> {
    let mut file = fs::File::create(path)?;
    file.write_all(&read_boot_id().unwrap_or_default())?;
    file.sync_all()?;
    fs::File::open(path.with_file_name("."))?.sync_all()
}
