//! Transmits each queued frame at its time, and receives in between.

use std::collections::BTreeMap;

use slotledger_radio::{MAX_PAYLOAD_BYTES, RadioError, ReceivedFrame};

use crate::board::Board;
use crate::chip::{CONTINUOUS_RECEPTION, Chip, TRANSMIT_DELAY_US, create_chip_error, irq};

/// The thread stops sleeping this long before a deadline, so that the kernel's wake-up latency does not delay it.
const SPIN_US: i64 = 500;
/// The longest time between two checks that the chip still receives.
const HEALTH_CHECK_INTERVAL_US: i64 = 1_000_000;
/// A transmission that has not ended this long after its expected end has failed.
const TRANSMIT_GRACE_US: i64 = 5_000;
pub const MAX_QUEUED_FRAME_COUNT: usize = 4_096;

/// The host's constant delays, which the self-test measures.
#[derive(Clone, Copy, Debug, Default)]
pub struct Calibration {
    /// The duration of the command that starts a transmission.
    pub command_us: i64,
    /// The time from an edge of DIO1 to its timestamp.
    pub timestamp_latency_us: i64,
}

/// Like [`Board::wait_for_edge`], but never sleeps close to `deadline_us`. Call it until the deadline has passed.
pub fn poll_edge(board: &mut impl Board, deadline_us: i64) -> Result<Option<i64>, RadioError> {
    board.wait_for_edge(deadline_us - SPIN_US)
}

/// Returns right after `deadline_us`, and discards the edges until then.
pub fn wait_until(board: &mut impl Board, deadline_us: i64) -> Result<(), RadioError> {
    while board.read_clock_us() < deadline_us {
        poll_edge(board, deadline_us)?;
    }
    Ok(())
}

pub struct Transceiver<B> {
    pub chip: Chip<B>,
    calibration: Calibration,
    /// The payloads by their start.
    queue: BTreeMap<i64, Vec<u8>>,
    is_receiving: bool,
    /// The scheduled end of the last transmission.
    last_end_us: i64,
    next_health_check_us: i64,
    /// The number of frames that were dropped, or transmitted outside `jitter_us`.
    pub late_frame_count: u64,
}

impl<B: Board> Transceiver<B> {
    /// `chip` must be initialized.
    pub fn new(chip: Chip<B>, calibration: Calibration) -> Self {
        Self {
            chip,
            calibration,
            queue: BTreeMap::new(),
            is_receiving: false,
            last_end_us: i64::MIN,
            next_health_check_us: i64::MIN,
            late_frame_count: 0,
        }
    }

    pub fn queue_frame(&mut self, start_us: i64, payload: Vec<u8>) {
        if self.queue.len() < MAX_QUEUED_FRAME_COUNT && !self.queue.contains_key(&start_us) {
            self.queue.insert(start_us, payload);
        } else {
            self.late_frame_count += 1;
        }
    }

    /// Resets the chip after an error of [`Self::run_step`].
    pub fn restart_chip(&mut self) -> Result<(), RadioError> {
        self.is_receiving = false;
        self.chip.initialize()
    }

    /// Transmits a frame, or waits for an event. Returns the frame that it has received, if any.
    pub fn run_step(&mut self) -> Result<Option<ReceivedFrame>, RadioError> {
        let (now_us, parameters) = (self.chip.board.read_clock_us(), self.chip.parameters);
        let next_start_us = self.queue.first_key_value().map_or(i64::MAX, |(&start_us, _)| start_us);
        let reception_end_us = next_start_us - parameters.turnaround_us;
        let is_too_short = !self.is_receiving && reception_end_us < now_us + parameters.get_airtime_us(0);
        if now_us >= reception_end_us || is_too_short {
            return self.transmit_next_frame().map(|()| None);
        }
        if !self.is_receiving {
            self.chip.prepare_reception()?;
            self.chip.start_reception(CONTINUOUS_RECEPTION)?;
            self.is_receiving = true;
        } else if now_us >= self.next_health_check_us {
            self.next_health_check_us = now_us + HEALTH_CHECK_INTERVAL_US;
            if !self.chip.is_receiving()? {
                return Err(create_chip_error("the SX1262 has stopped receiving; check its power supply"));
            }
        }
        let deadline_us = reception_end_us.min(self.next_health_check_us.saturating_add(SPIN_US));
        poll_edge(&mut self.chip.board, deadline_us)?.map_or(Ok(None), |edge_us| self.read_frame(edge_us))
    }

    fn read_frame(&mut self, edge_us: i64) -> Result<Option<ReceivedFrame>, RadioError> {
        if self.chip.take_interrupts()? != irq::RX_DONE {
            return Ok(None);
        }
        let (length, offset) = self.chip.find_payload()?;
        let payload = self.chip.read_buffer(length, offset)?;
        let (parameters, end_us) = (self.chip.parameters, edge_us - self.calibration.timestamp_latency_us);
        // After a stall of the host, the buffer may hold a later frame than the edge belongs to, or the next frame may
        // have wrapped around in it. The next payload arrives before its checksum, which is a part of the overhead.
        let free_bytes = MAX_PAYLOAD_BYTES + 1 - payload.len();
        let max_age_us = parameters.get_airtime_us(payload.len().min(free_bytes.saturating_sub(2)));
        let is_current = self.chip.board.read_clock_us() - end_us < max_age_us;
        Ok(is_current.then(|| ReceivedFrame { start_us: end_us - parameters.get_airtime_us(payload.len()), payload }))
    }

    fn transmit_next_frame(&mut self) -> Result<(), RadioError> {
        let Some((start_us, payload)) = self.queue.pop_first() else { return Ok(()) };
        let is_on_time = self.transmit_frame(start_us, &payload);
        self.late_frame_count += u64::from(!matches!(is_on_time, Ok(true)));
        is_on_time.map(drop)
    }

    /// Returns whether the frame was transmitted on time. A late one is dropped, since it would destroy the next window.
    fn transmit_frame(&mut self, start_us: i64, payload: &[u8]) -> Result<bool, RadioError> {
        let parameters = self.chip.parameters;
        let command_us = start_us - TRANSMIT_DELAY_US - self.calibration.command_us;
        // The other half of `jitter_us` is for the receiver's timestamp.
        let is_late = |board: &B| board.read_clock_us() > command_us + parameters.jitter_us / 2;
        if is_late(&self.chip.board) || start_us < self.last_end_us + parameters.frame_gap_us {
            return Ok(false);
        }
        self.is_receiving = false;
        self.chip.load_frame(payload)?;
        wait_until(&mut self.chip.board, command_us)?;
        if is_late(&self.chip.board) {
            return Ok(false);
        }
        self.chip.start_transmission()?;
        self.last_end_us = start_us + parameters.get_airtime_us(payload.len());
        let timeout_us = self.chip.board.read_clock_us() + (self.last_end_us - start_us) + TRANSMIT_GRACE_US;
        loop {
            let is_overdue = self.chip.board.read_clock_us() > timeout_us;
            match poll_edge(&mut self.chip.board, self.last_end_us)? {
                // An earlier edge is that of a frame which ended just before the chip stopped receiving.
                Some(edge_us) if edge_us > start_us => {
                    let error_us = edge_us - self.calibration.timestamp_latency_us - self.last_end_us;
                    return Ok(error_us.abs() <= parameters.jitter_us);
                }
                None if is_overdue => return Err(create_chip_error("the SX1262 has not ended a transmission")),
                _ => {}
            }
        }
    }
}
