//! The chip on `spidev` and the GPIO character device. The clock is `CLOCK_MONOTONIC`, as in the edges' timestamps.

use std::fmt::Display;
use std::os::fd::OwnedFd;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use gpiocdev::Request;
use gpiocdev::line::{EdgeDetection, Value};
use rustix::event::{EventfdFlags, PollFd, PollFlags, eventfd, poll};
use rustix::io::Errno;
use rustix::time::{ClockId, Timespec, clock_gettime};
use slotledger_radio::{RadioError, RadioStatus};
use spidev::{SpiModeFlags, Spidev, SpidevOptions, SpidevTransfer};

use crate::Sx1262Config;
use crate::board::{Board, Host};
use crate::chip::create_chip_error;

pub struct LinuxHost {
    wake_event: OwnedFd,
}

impl LinuxHost {
    fn new() -> Result<Self, RadioError> {
        Ok(Self { wake_event: eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK).map_err(convert_errno)? })
    }

    /// Returns whether `source` is readable. Waits for that until `deadline_us` or [`Host::wake_driver`].
    fn wait_until_readable(&self, source: &impl std::os::fd::AsFd, deadline_us: i64) -> Result<bool, RadioError> {
        let timeout = Timespec::try_from(self.get_wall_time_until(deadline_us)).ok();
        let mut descriptors = [PollFd::new(source, PollFlags::IN), PollFd::new(&self.wake_event, PollFlags::IN)];
        match poll(&mut descriptors, timeout.as_ref()) {
            Err(Errno::INTR) => return Ok(false),
            result => result.map_err(convert_errno)?,
        };
        if !descriptors[1].revents().is_empty() {
            rustix::io::read(&self.wake_event, &mut [0; 8]).map_err(convert_errno)?;
        }
        Ok(!descriptors[0].revents().is_empty())
    }
}

impl Host for LinuxHost {
    fn read_clock_us(&self) -> i64 {
        let time = clock_gettime(ClockId::Monotonic);
        time.tv_sec * 1_000_000 + time.tv_nsec / 1_000
    }

    fn get_wall_time_until(&self, deadline_us: i64) -> Duration {
        Duration::from_micros(deadline_us.saturating_sub(self.read_clock_us()).max(0) as u64)
    }

    fn wake_driver(&self) {
        // The write fails only if the counter is full, and the driver then wakes anyway.
        let _ = rustix::io::write(&self.wake_event, &1_u64.to_ne_bytes());
    }

    fn get_status(&self) -> RadioStatus {
        RadioStatus { is_connected: true, late_frame_count: 0, clock_error_us: 0 }
    }
}

pub struct LinuxBoard {
    host: Arc<LinuxHost>,
    spi: Spidev,
    lines: Request,
    reset_line: u32,
    busy_line: u32,
}

/// Opens the devices of `config`. The lines come first: they are exclusive, so a second process cannot disturb the chip.
pub fn open_board(config: &Sx1262Config) -> Result<(LinuxBoard, Arc<dyn Host>), RadioError> {
    let create_open_error = |key: &str, path: &Path, cause: &dyn Display| {
        create_chip_error(format!("cannot use sx1262.{key} {}: {cause}", path.display()))
    };
    let mut builder = Request::builder();
    builder.on_chip(&config.gpio_device).with_consumer("slotledger");
    builder.with_line(config.reset_line).as_output(Value::Active);
    builder.with_line(config.busy_line).as_input();
    builder.with_line(config.dio1_line).as_input().with_edge_detection(EdgeDetection::RisingEdge);
    let lines = builder.request().map_err(|error| create_open_error("gpio_device", &config.gpio_device, &error))?;
    let options =
        SpidevOptions::new().bits_per_word(8).max_speed_hz(config.spi_speed_hz).mode(SpiModeFlags::SPI_MODE_0).build();
    let spi = Spidev::open(&config.spi_device)
        .and_then(|mut spi| spi.configure(&options).map(|()| spi))
        .map_err(|error| create_open_error("spi_device", &config.spi_device, &error))?;
    let host = Arc::new(LinuxHost::new()?);
    let board =
        LinuxBoard { host: host.clone(), spi, lines, reset_line: config.reset_line, busy_line: config.busy_line };
    Ok((board, host))
}

impl Board for LinuxBoard {
    fn read_clock_us(&self) -> i64 {
        self.host.read_clock_us()
    }

    fn transfer_bytes(&mut self, bytes: &mut [u8]) -> Result<(), RadioError> {
        Ok(self.spi.transfer(&mut SpidevTransfer::read_write_in_place(bytes))?)
    }

    fn read_busy_line(&mut self) -> Result<bool, RadioError> {
        Ok(self.lines.value(self.busy_line).map_err(convert_gpio_error)? == Value::Active)
    }

    fn set_reset_line(&mut self, is_active: bool) -> Result<(), RadioError> {
        let level = if is_active { Value::Inactive } else { Value::Active };
        self.lines.set_value(self.reset_line, level).map_err(convert_gpio_error)
    }

    fn wait_for_edge(&mut self, deadline_us: i64) -> Result<Option<i64>, RadioError> {
        if !self.host.wait_until_readable(&self.lines, deadline_us)? {
            return Ok(None);
        }
        Ok(Some((self.lines.read_edge_event().map_err(convert_gpio_error)?.timestamp_ns / 1_000) as i64))
    }
}

fn convert_gpio_error(error: gpiocdev::Error) -> RadioError {
    std::io::Error::other(error).into()
}

fn convert_errno(errno: Errno) -> RadioError {
    RadioError::Io(errno.into())
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::unix::net::UnixStream;

    use super::*;

    #[test]
    fn wait_ends_at_a_wake_up_at_its_deadline_or_with_input() {
        let (host, (source, mut writer)) = (LinuxHost::new().unwrap(), UnixStream::pair().unwrap());
        host.wake_driver();
        assert!(!host.wait_until_readable(&source, i64::MAX).unwrap());
        let deadline_us = host.read_clock_us() + 20_000;
        assert!(!host.wait_until_readable(&source, deadline_us).unwrap());
        assert!(host.read_clock_us() >= deadline_us, "one wake-up ends one wait");
        writer.write_all(&[1]).unwrap();
        assert!(host.wait_until_readable(&source, i64::MIN).unwrap());
    }

    #[test]
    fn missing_device_is_named() {
        let directory = tempfile::tempdir().unwrap();
        let (gpio_device, spi_device) = (directory.path().join("gpio"), directory.path().join("spi"));
        let config = Sx1262Config { gpio_device, spi_device, ..Sx1262Config::default() };
        let message = open_board(&config).err().unwrap().to_string();
        assert!(
            message.contains(&format!("cannot use sx1262.gpio_device {}", config.gpio_device.display())),
            "{message}"
        );
    }
}
