//! The radio driver for the Semtech SX1262 in GFSK mode. It has not run on hardware; `docs/radio.md` says what was checked.
//!
//! The chip has no timer for transmissions, no timestamps and one buffer for both directions. So one thread owns it, starts
//! each frame from a busy wait, and derives a received frame's start from the kernel's timestamp of the DIO1 edge.
//! Section numbers are those of the data sheet DS.SX1261-2.

mod board;
mod chip;
mod config;
#[cfg(target_os = "linux")]
mod linux;
mod model;
mod radio;
mod self_test;
#[cfg(test)]
mod tests;
mod transceiver;

pub use config::{ModelConfig, RECOMMENDED_PARAMETERS, Sx1262Config};
pub use radio::{Sx1262Connector, measure_host};
pub use self_test::{Measurement, SelfTestReport};
