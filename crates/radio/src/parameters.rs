//! The `[radio]` table of a scenario and of the node's and the medium's configuration files.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

/// The timing of the radios. All nodes of one channel must use the same values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RadioParameters {
    /// Bits per second on air.
    pub bit_rate: u32,
    /// The preamble, length and checksum that the radio adds to a payload.
    pub overhead_bytes: usize,
    /// A radio receives nothing for this long before and after each of its transmissions.
    pub turnaround_us: i64,
    /// The largest error of a receive timestamp, in either direction.
    pub jitter_us: i64,
    /// The shortest time from the end of a radio's frame to the start of its next one. A closer frame is lost.
    pub frame_gap_us: i64,
    /// The share of any hour in which one node may transmit. 100 means that the band has no limit.
    pub duty_limit_percent: u8,
}

impl Default for RadioParameters {
    fn default() -> Self {
        Self::DEFAULT
    }
}

impl RadioParameters {
    /// A typical sub-GHz FSK radio.
    pub const DEFAULT: Self = Self {
        bit_rate: 50_000,
        overhead_bytes: 11,
        turnaround_us: 200,
        jitter_us: 20,
        frame_gap_us: 0,
        duty_limit_percent: 100,
    };

    /// Returns the duration of a frame that carries `payload_bytes`, rounded up.
    pub const fn get_airtime_us(&self, payload_bytes: usize) -> i64 {
        ((self.overhead_bytes + payload_bytes) as u64 * 8_000_000).div_ceil(self.bit_rate as u64) as i64
    }

    /// Returns whether the band limits a node's airtime.
    pub const fn has_duty_limit(&self) -> bool {
        self.duty_limit_percent < 100
    }

    /// Returns whether all values are those of [`Self::DEFAULT`].
    pub fn is_default(&self) -> bool {
        *self == Self::DEFAULT
    }

    /// Checks that each value is in its supported range.
    pub fn validate(&self) -> Result<(), RangeError> {
        check_range("radio.bit_rate", self.bit_rate.into(), 38_400.0..=1e6)?;
        check_range("radio.overhead_bytes", self.overhead_bytes as f64, 0.0..=32.0)?;
        check_range("radio.turnaround_us", self.turnaround_us as f64, 0.0..=2_000.0)?;
        check_range("radio.jitter_us", self.jitter_us as f64, 0.0..=1_000.0)?;
        check_range("radio.frame_gap_us", self.frame_gap_us as f64, 0.0..=3_000.0)?;
        check_range("radio.duty_limit_percent", self.duty_limit_percent.into(), 10.0..=100.0)
    }
}

/// A parameter that is outside its range.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[error("{name} is {value}, expected {} to {}", range.start(), range.end())]
pub struct RangeError {
    name: &'static str,
    value: f64,
    range: RangeInclusive<f64>,
}

/// Checks that `range` contains the `value` of the parameter `name`.
pub fn check_range(name: &'static str, value: f64, range: RangeInclusive<f64>) -> Result<(), RangeError> {
    if range.contains(&value) { Ok(()) } else { Err(RangeError { name, value, range }) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn airtime_follows_bit_rate_and_overhead() {
        assert_eq!([0, 255].map(|length| RadioParameters::DEFAULT.get_airtime_us(length)), [1_760, 42_560]);
        let radio = RadioParameters { bit_rate: 48_000, overhead_bytes: 14, ..RadioParameters::DEFAULT };
        assert_eq!([0, 255].map(|length| radio.get_airtime_us(length)), [2_334, 44_834]);
    }

    #[test]
    fn validation_names_the_parameter() {
        let error = RadioParameters { bit_rate: 0, ..RadioParameters::DEFAULT }.validate().unwrap_err();
        assert_eq!(error.to_string(), "radio.bit_rate is 0, expected 38400 to 1000000");
    }
}
