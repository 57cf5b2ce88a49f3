//! A [`Board`] without hardware: the model of the chip and of a host's latencies, on a virtual clock.
//!
//! Each call of the driver advances that clock by its modelled duration, so the load of the real host does not change the
//! result.

mod chip;
mod medium;

use std::sync::Arc;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use slotledger_radio::{Radio, RadioError, RadioParameters};

pub use self::chip::ChipModel;
use self::chip::Mode;
use self::medium::{Event, MediumPort};
use crate::board::{Board, Host};
use crate::{ModelConfig, Sx1262Config};

/// The duration of a system call that reads or sets a line.
const LINE_ACCESS_US: i64 = 3;
/// The virtual clock starts this far behind the medium's, so that the self-test need not wait for it.
const INITIAL_LAG_US: i64 = 60_000_000;

pub struct ModelBoard {
    pub chip: ChipModel,
    pub now_us: i64,
    timing: ModelConfig,
    spi_speed_hz: u32,
    medium: Option<MediumPort>,
    rng: ChaCha8Rng,
}

impl ModelBoard {
    /// The modelled module has a TCXO if `config` says so.
    pub fn new(config: &Sx1262Config, timing: ModelConfig, parameters: RadioParameters, seed: u64) -> Self {
        Self {
            chip: ChipModel::new(parameters, config.tcxo_voltage.is_some()),
            now_us: 0,
            timing,
            spi_speed_hz: config.spi_speed_hz,
            medium: None,
            rng: ChaCha8Rng::seed_from_u64(seed),
        }
    }

    /// Connects the chip's antenna to `medium`, whose clock becomes the host's.
    pub fn attach_medium(self, medium: Arc<dyn Radio>) -> Result<(Self, Arc<dyn Host>), RadioError> {
        let now_us = medium.read_clock_us() - INITIAL_LAG_US;
        let (port, host) = MediumPort::start(medium)?;
        Ok((Self { now_us, medium: Some(port), ..self }, host))
    }

    /// Advances to the next edge or to `deadline_us`. Returns `false` if [`Host::wake_driver`] has ended the sleep.
    fn sleep_until(&mut self, deadline_us: i64) -> Result<bool, RadioError> {
        while self.chip.edges_us.is_empty() {
            if let Some(time_us) = self.chip.find_next_event_us().filter(|&time_us| time_us <= deadline_us) {
                // For an overdue frame of the medium, this sets the clock back.
                (self.now_us, self.chip.busy_until_us) = (time_us, self.chip.busy_until_us.min(time_us));
                self.chip.advance(time_us);
                continue;
            }
            let medium = self.medium.as_ref().filter(|_| self.chip.mode() == Mode::Receive);
            match medium.and_then(|medium| medium.wait_for_event(deadline_us)) {
                Some(Event::Frame(frame)) => self.chip.incoming_frames.push_back(frame),
                Some(Event::WakeUp) => return Ok(false),
                Some(Event::Failure(error)) => return Err(error),
                None => {
                    self.now_us = deadline_us;
                    break;
                }
            }
        }
        Ok(true)
    }
}

impl Board for ModelBoard {
    fn read_clock_us(&self) -> i64 {
        self.now_us
    }

    fn transfer_bytes(&mut self, bytes: &mut [u8]) -> Result<(), RadioError> {
        let start_us = self.now_us + i64::from(self.timing.transfer_overhead_us);
        self.now_us = start_us + (bytes.len() as u64 * 8_000_000).div_ceil(self.spi_speed_hz.into()) as i64;
        (self.chip.execute_command(start_us..self.now_us, bytes))
            .map_err(|rule| RadioError::Unsuitable(format!("the model of the SX1262 refuses the driver: {rule}")))?;
        self.medium.iter().try_for_each(|medium| {
            self.chip.outgoing_frames.drain(..).try_for_each(|frame| medium.transmit_frame(&frame))
        })
    }

    fn read_busy_line(&mut self) -> Result<bool, RadioError> {
        self.now_us += LINE_ACCESS_US;
        Ok(self.now_us < self.chip.busy_until_us)
    }

    fn set_reset_line(&mut self, _is_active: bool) -> Result<(), RadioError> {
        self.now_us += LINE_ACCESS_US;
        self.chip.reset(self.now_us);
        Ok(())
    }

    fn wait_for_edge(&mut self, deadline_us: i64) -> Result<Option<i64>, RadioError> {
        self.now_us += LINE_ACCESS_US;
        self.chip.advance(self.now_us);
        if self.chip.edges_us.is_empty() && self.now_us < deadline_us && self.sleep_until(deadline_us)? {
            self.now_us += i64::from(self.rng.random_range(0..=self.timing.max_wake_latency_us));
            self.chip.advance(self.now_us);
        }
        let Some(edge_us) = self.chip.edges_us.pop_front() else { return Ok(None) };
        let timestamp_us = edge_us + i64::from(self.rng.random_range(0..=self.timing.max_timestamp_latency_us));
        self.now_us = self.now_us.max(timestamp_us);
        Ok(Some(timestamp_us))
    }
}
