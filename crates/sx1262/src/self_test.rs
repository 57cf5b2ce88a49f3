//! Measures how fast this host drives the chip, and compares that with the `[radio]` table. It transmits nothing.
//!
//! Each trial runs the driver's own sequences with the longest payload. A reception with a short timeout stands in for the
//! transmission: its command has the same length, and it raises DIO1 after a known time.

use serde::Serialize;
use slotledger_radio::{MAX_PAYLOAD_BYTES, RadioError};

use crate::board::Board;
use crate::chip::{Chip, RECEIVE_DELAY_US, TIMER_STEPS_PER_MS, TRANSMIT_DELAY_US, create_chip_error, irq};
use crate::transceiver::{Calibration, wait_until};

const TRIAL_COUNT: usize = 500;
/// The driver drops a late frame, so the trials above this percentile add to the channel's loss.
const PERCENTILE: usize = 99;
/// Long enough that the thread sleeps before each trial, as it does before a frame.
const TRIAL_SPACING_US: i64 = 1_500;
/// A multiple of the timer's step. At 50 kbit/s no sync word, which would stop the timer, can arrive within it.
const TIMEOUT_US: i64 = 500;
/// Longer than any frame that stops the timer.
const MAX_EDGE_DELAY_US: i64 = 100_000;

/// One duration that the host needs, and the most that it may have.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Measurement {
    /// A key of the `[radio]` table, or `read_delay_us`: the time until a received frame is out of the chip's buffer.
    pub name: &'static str,
    /// The 99th percentile of the trials.
    pub measured_us: i64,
    /// The configured value.
    pub limit_us: i64,
}

/// The result of the self-test.
#[derive(Clone, Debug, Serialize)]
pub struct SelfTestReport {
    /// One element for each limit.
    pub measurements: [Measurement; 4],
    #[serde(skip)]
    pub(crate) calibration: Calibration,
}

impl SelfTestReport {
    /// Fails with [`RadioError::Unsuitable`] if a measurement exceeds its limit.
    pub fn check_limits(&self) -> Result<(), RadioError> {
        let misses = self.measurements.iter().filter(|measurement| measurement.measured_us > measurement.limit_us);
        let misses = Vec::from_iter(misses.map(|Measurement { name, measured_us, limit_us }| {
            format!("{name} is {limit_us}, but this host needs {measured_us}")
        }));
        if misses.is_empty() {
            return Ok(());
        }
        Err(RadioError::Unsuitable(format!(
            "the self-test refuses the [radio] table: {}. Give the driver real-time priority or a faster SPI clock, or \
             raise the table's values at every node",
            misses.join("; ")
        )))
    }
}

/// The durations of one trial.
struct Trial {
    /// From a deadline until the thread runs.
    lateness_us: i64,
    read_us: i64,
    load_us: i64,
    prepare_us: i64,
    command_us: i64,
    /// From the intended start of the command until the edge's timestamp, without the chip's own time.
    edge_delay_us: i64,
    /// From the edge's timestamp until the sleeping thread runs.
    wake_us: i64,
}

/// `chip` must be initialized, and is in standby afterwards.
pub fn run_self_test<B: Board>(chip: &mut Chip<B>) -> Result<SelfTestReport, RadioError> {
    let attempts = (0..4 * TRIAL_COUNT).filter_map(|_| run_trial(chip).transpose());
    let trials = attempts.take(TRIAL_COUNT).collect::<Result<Vec<Trial>, RadioError>>()?;
    if trials.len() < TRIAL_COUNT {
        return Err(create_chip_error("most edges on sx1262.dio1_line are not the chip's timeouts; check that wire"));
    }
    let find_percentile = |percentile: usize, get_value: &dyn Fn(&Trial) -> i64| {
        *Vec::from_iter(trials.iter().map(get_value)).select_nth_unstable((TRIAL_COUNT - 1) * percentile / 100).1
    };
    let command_us = find_percentile(50, &|trial| trial.command_us);
    let edge_delay_us = find_percentile(50, &|trial| trial.edge_delay_us);
    let get_start_us = |trial: &Trial| trial.load_us + trial.command_us + TRANSMIT_DELAY_US;
    // A frame can end at the last moment at which the chip listens, and is then read first.
    let get_before_us = |trial: &Trial| trial.lateness_us + trial.read_us + get_start_us(trial);
    // The thread learns of the end of a transmission from an edge.
    let get_notice_us = |trial: &Trial| trial.lateness_us + (trial.edge_delay_us - trial.command_us).max(0);
    let get_after_us = |trial: &Trial| get_notice_us(trial) + trial.prepare_us + trial.command_us + RECEIVE_DELAY_US;
    let measure_duration = |name, limit_us, get_value: &dyn Fn(&Trial) -> i64| Measurement {
        name,
        measured_us: find_percentile(PERCENTILE, get_value),
        limit_us,
    };
    let parameters = chip.parameters;
    let measurements = [
        measure_duration("turnaround_us", parameters.turnaround_us, &|trial| {
            get_before_us(trial).max(get_after_us(trial))
        }),
        // A trial has both errors: that of the command's start, and that of the timestamp.
        measure_duration("jitter_us", parameters.jitter_us, &|trial| (trial.edge_delay_us - edge_delay_us).abs()),
        measure_duration("frame_gap_us", parameters.frame_gap_us, &|trial| get_notice_us(trial) + get_start_us(trial)),
        measure_duration("read_delay_us", parameters.get_airtime_us(0), &|trial| trial.wake_us + trial.read_us),
    ];
    let calibration = Calibration { command_us, timestamp_latency_us: edge_delay_us - command_us };
    Ok(SelfTestReport { measurements, calibration })
}

/// Returns `None` if a frame has stopped the timer.
fn run_trial<B: Board>(chip: &mut Chip<B>) -> Result<Option<Trial>, RadioError> {
    let deadline_us = chip.board.read_clock_us() + TRIAL_SPACING_US;
    wait_until(&mut chip.board, deadline_us)?;
    let mut last_us = deadline_us;
    let mut take_duration_us = |chip: &Chip<B>| {
        let now_us = chip.board.read_clock_us();
        now_us - std::mem::replace(&mut last_us, now_us)
    };
    let lateness_us = take_duration_us(chip);
    chip.take_interrupts()?;
    chip.find_payload()?;
    chip.read_buffer(MAX_PAYLOAD_BYTES as u8, 0)?;
    let read_us = take_duration_us(chip);
    chip.load_frame(&[0; MAX_PAYLOAD_BYTES])?;
    let load_us = take_duration_us(chip);
    chip.prepare_reception()?;
    let prepare_us = take_duration_us(chip);
    let command_start_us = chip.board.read_clock_us() + TRIAL_SPACING_US;
    wait_until(&mut chip.board, command_start_us)?;
    take_duration_us(chip);
    chip.start_reception(TIMEOUT_US as u32 * TIMER_STEPS_PER_MS / 1_000)?;
    let command_us = take_duration_us(chip);
    let timeout_us = chip.board.read_clock_us() + MAX_EDGE_DELAY_US;
    let edge_us = loop {
        match chip.board.wait_for_edge(timeout_us)? {
            Some(edge_us) => break edge_us,
            None if chip.board.read_clock_us() >= timeout_us => {
                return Err(create_chip_error("the SX1262 raises no interrupt; check sx1262.dio1_line"));
            }
            None => {}
        }
    };
    let wake_us = chip.board.read_clock_us() - edge_us;
    let edge_delay_us = edge_us - command_start_us - RECEIVE_DELAY_US - TIMEOUT_US;
    let trial = Trial { lateness_us, read_us, load_us, prepare_us, command_us, edge_delay_us, wake_us };
    let is_timeout = chip.take_interrupts()? == irq::TIMEOUT;
    // A timeout may have stopped the oscillator, whose start would count toward the next trial.
    chip.enter_standby()?;
    chip.prepare_reception()?;
    Ok(is_timeout.then_some(trial))
}
