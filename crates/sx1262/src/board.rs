//! The two interfaces between the driver and its host: Linux devices, or the model.

use std::time::Duration;

use slotledger_radio::{RadioError, RadioStatus};

/// The chip's pins. Only the driver's thread uses them. Times are on the clock of [`Host`].
pub trait Board {
    fn read_clock_us(&self) -> i64;

    /// Sends `bytes` with NSS low, and replaces them with the chip's answer.
    fn transfer_bytes(&mut self, bytes: &mut [u8]) -> Result<(), RadioError>;

    fn read_busy_line(&mut self) -> Result<bool, RadioError>;

    /// Holds NRESET low while `is_active`.
    fn set_reset_line(&mut self, is_active: bool) -> Result<(), RadioError>;

    /// Returns the time of a rising edge of DIO1, or `None` at `deadline_us` or after [`Host::wake_driver`]. It does not
    /// sleep if the deadline has passed.
    fn wait_for_edge(&mut self, deadline_us: i64) -> Result<Option<i64>, RadioError>;
}

/// What the other threads use.
pub trait Host: Send + Sync {
    fn read_clock_us(&self) -> i64;

    fn get_wall_time_until(&self, deadline_us: i64) -> Duration;

    /// Ends the current or the next [`Board::wait_for_edge`].
    fn wake_driver(&self);

    /// Returns the health of what is behind the chip's antenna.
    fn get_status(&self) -> RadioStatus;
}
