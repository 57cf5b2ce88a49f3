//! The `[sx1262]` table of the node's configuration file.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use slotledger_radio::{RadioParameters, RangeError, check_range};

/// The `[radio]` table for a Raspberry Pi with a stock kernel, in the default band.
pub const RECOMMENDED_PARAMETERS: RadioParameters = RadioParameters {
    turnaround_us: 1_000,
    jitter_us: 400,
    frame_gap_us: 700,
    duty_limit_percent: EUROPEAN_DUTY_LIMIT_PERCENT,
    ..RadioParameters::DEFAULT
};

/// No part of this European band permits a higher duty cycle without carrier sense.
const EUROPEAN_BAND_HZ: std::ops::Range<u32> = 863_000_000..870_000_000;
const EUROPEAN_DUTY_LIMIT_PERCENT: u8 = 10;

/// The voltages that DIO3 can supply, by their code (section 13.3.6).
const TCXO_VOLTAGES: [f64; 8] = [1.6, 1.7, 1.8, 2.2, 2.4, 2.7, 3.0, 3.3];

/// The wiring and the carrier. The defaults are those of `docs/radio.md`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Sx1262Config {
    /// The SPI device whose chip select is wired to NSS.
    pub spi_device: PathBuf,
    /// The SPI clock.
    pub spi_speed_hz: u32,
    /// The GPIO device of the three lines.
    pub gpio_device: PathBuf,
    /// The line that drives NRESET.
    pub reset_line: u32,
    /// The line that reads BUSY.
    pub busy_line: u32,
    /// The line that reads DIO1.
    pub dio1_line: u32,
    /// The voltage that DIO3 supplies to the module's TCXO. A module with a crystal has none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tcxo_voltage: Option<f64>,
    /// The carrier frequency, which must be the same at every node.
    pub frequency_hz: u32,
    /// The power at the chip's output.
    pub power_dbm: i8,
    /// If present, a model of the chip replaces the devices.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub model: Option<ModelConfig>,
}

impl Default for Sx1262Config {
    fn default() -> Self {
        Self {
            spi_device: "/dev/spidev0.0".into(),
            spi_speed_hz: 10_000_000,
            gpio_device: "/dev/gpiochip0".into(),
            reset_line: 18,
            busy_line: 20,
            dio1_line: 16,
            tcxo_voltage: None,
            frequency_hz: 869_525_000,
            power_dbm: 22,
            model: None,
        }
    }
}

/// The `[sx1262.model]` table: the timing of a modelled host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ModelConfig {
    /// A sleeping thread runs again after a delay that is uniform up to this.
    pub max_wake_latency_us: u16,
    /// The kernel reads its clock after a delay from the DIO1 edge that is uniform up to this.
    pub max_timestamp_latency_us: u16,
    /// The duration of an SPI transfer without its bytes.
    pub transfer_overhead_us: u16,
}

impl Default for ModelConfig {
    fn default() -> Self {
        Self { max_wake_latency_us: 390, max_timestamp_latency_us: 100, transfer_overhead_us: 25 }
    }
}

impl Sx1262Config {
    /// Checks that the chip supports these values and `parameters`.
    pub fn validate(&self, parameters: &RadioParameters) -> Result<(), String> {
        self.check_ranges(parameters).map_err(|error| error.to_string())?;
        if EUROPEAN_BAND_HZ.contains(&self.frequency_hz) && parameters.duty_limit_percent > EUROPEAN_DUTY_LIMIT_PERCENT
        {
            return Err(format!(
                "radio.duty_limit_percent is {}, expected {EUROPEAN_DUTY_LIMIT_PERCENT} with sx1262.frequency_hz {}",
                parameters.duty_limit_percent, self.frequency_hz
            ));
        }
        let lines = [self.reset_line, self.busy_line, self.dio1_line];
        if lines[0] == lines[1] || lines[..2].contains(&lines[2]) {
            return Err(format!("sx1262.reset_line, busy_line and dio1_line are {lines:?}, expected three lines"));
        }
        match self.tcxo_voltage {
            Some(voltage) if self.find_tcxo_code().is_none() => {
                Err(format!("sx1262.tcxo_voltage is {voltage}, expected one of {TCXO_VOLTAGES:?}"))
            }
            _ => Ok(()),
        }
    }

    pub(crate) fn find_tcxo_code(&self) -> Option<u8> {
        TCXO_VOLTAGES.iter().position(|&voltage| Some(voltage) == self.tcxo_voltage).map(|code| code as u8)
    }

    fn check_ranges(&self, parameters: &RadioParameters) -> Result<(), RangeError> {
        check_range("sx1262.spi_speed_hz", self.spi_speed_hz.into(), 1e5..=16e6)?;
        check_range("sx1262.frequency_hz", self.frequency_hz.into(), 150e6..=960e6)?;
        check_range("sx1262.power_dbm", self.power_dbm.into(), -9.0..=22.0)?;
        // A faster signal is wider than the band of 250 kHz.
        check_range("radio.bit_rate with an SX1262", parameters.bit_rate.into(), 38_400.0..=100_000.0)?;
        // That leaves four bytes of preamble, of which the detector needs two.
        check_range("radio.overhead_bytes with an SX1262", parameters.overhead_bytes as f64, 10.0..=32.0)
    }
}
