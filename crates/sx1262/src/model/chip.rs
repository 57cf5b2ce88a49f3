//! The SX1262 as a state machine with the data sheet's timings. No I/O.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use slotledger_radio::{RadioParameters, ReceivedFrame};

use crate::chip::{CONTINUOUS_RECEPTION, CRYSTAL_HZ, irq, opcode, register};

/// BUSY after a reset or a calibration (table 8-2 and section 13.1.12).
const CALIBRATION_US: i64 = 3_500;
/// BUSY after a write that changes no mode. The data sheet gives no figure.
const WRITE_US: i64 = 10;
/// Table 13-41.
const RAMP_TIMES_US: [i64; 8] = [10, 20, 40, 80, 200, 800, 1_700, 3_400];
const XOSC_START_ERROR: u16 = 1 << 5;
/// More than a node's transmissions within the time by which a frame of the medium can be overdue.
const MAX_RECEPTION_PERIOD_COUNT: usize = 64;
/// The chip transmits or receives only after these commands.
const REQUIRED_COMMANDS: [u8; 7] = [
    opcode::SET_PACKET_TYPE,
    opcode::SET_RF_FREQUENCY,
    opcode::CALIBRATE_IMAGE,
    opcode::SET_PA_CONFIG,
    opcode::SET_TX_PARAMS,
    opcode::SET_MODULATION_PARAMS,
    opcode::SET_PACKET_PARAMS,
];

/// The values are those of the status byte.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Mode {
    #[default]
    StandbyRc = 2,
    StandbyXosc = 3,
    Receive = 5,
    Transmit = 6,
}

/// What a reset clears.
#[derive(Default)]
struct State {
    mode: Mode,
    fallback_mode: Mode,
    executed_opcodes: BTreeSet<u8>,
    registers: BTreeMap<u16, u8>,
    buffer: Vec<u8>,
    /// The base addresses for transmission and for reception.
    base_addresses: [u8; 2],
    /// The length and the offset of the last received payload.
    received_payload: (u8, u8),
    receive_offset: u8,
    max_payload_length: u8,
    overhead_bytes: usize,
    bit_rate: u32,
    ramp_us: i64,
    tcxo_startup_us: Option<i64>,
    irq_mask: u16,
    dio1_mask: u16,
    irq_status: u16,
    device_errors: u16,
    /// The time at which a transmission or a reception ends by itself, and the interrupt that it then raises.
    mode_end: Option<(i64, u16)>,
}

pub struct ChipModel {
    state: State,
    /// The channel, on which a chip with another bit rate or overhead would be useless.
    parameters: RadioParameters,
    has_tcxo: bool,
    pub busy_until_us: i64,
    /// The last periods of reception. The current one has no end.
    reception_periods: VecDeque<Range<i64>>,
    /// The frames that reach the antenna, by ascending end.
    pub incoming_frames: VecDeque<ReceivedFrame>,
    /// The frames that have left the antenna.
    pub outgoing_frames: Vec<ReceivedFrame>,
    /// The times of the rising edges of DIO1.
    pub edges_us: VecDeque<i64>,
}

impl ChipModel {
    pub fn new(parameters: RadioParameters, has_tcxo: bool) -> Self {
        let mut chip = Self {
            state: State::default(),
            parameters,
            has_tcxo,
            busy_until_us: i64::MIN,
            reception_periods: VecDeque::new(),
            incoming_frames: VecDeque::new(),
            outgoing_frames: Vec::new(),
            edges_us: VecDeque::new(),
        };
        chip.reset(0);
        chip
    }

    pub fn mode(&self) -> Mode {
        self.state.mode
    }

    pub fn reset(&mut self, now_us: i64) {
        self.set_mode(now_us, Mode::StandbyRc);
        self.state = State {
            registers: [(register::WHITENING_SEED, 0x01), (register::TX_MODULATION, 0x01), (register::TX_CLAMP, 0xc8)]
                .into(),
            buffer: vec![0; 256],
            device_errors: if self.has_tcxo { XOSC_START_ERROR } else { 0 },
            ..State::default()
        };
        self.busy_until_us = now_us + CALIBRATION_US;
    }

    /// Returns the time of the next event that needs no command.
    pub fn find_next_event_us(&self) -> Option<i64> {
        let frame_end_us = self.incoming_frames.front().map(|frame| self.get_end_us(frame));
        frame_end_us.into_iter().chain(self.state.mode_end.map(|(time_us, _)| time_us)).min()
    }

    /// Runs the events up to `now_us`.
    pub fn advance(&mut self, now_us: i64) {
        while let Some(time_us) = self.find_next_event_us().filter(|&time_us| time_us <= now_us) {
            if let Some((_, flag)) = self.state.mode_end.take_if(|(end_us, _)| *end_us == time_us) {
                self.set_mode(time_us, self.state.fallback_mode);
                self.raise_interrupt(time_us, flag);
            } else if let Some(frame) = self.incoming_frames.pop_front() {
                self.receive_frame(&frame);
            }
        }
    }

    /// Executes the transfer that lasts for `period_us`, and writes the answer into `bytes`. An error names a rule of the
    /// data sheet that the host has broken.
    pub fn execute_command(&mut self, period_us: Range<i64>, bytes: &mut [u8]) -> Result<(), String> {
        if period_us.start < self.busy_until_us {
            return Err(format!("the command {:#04x} starts while BUSY is high", bytes[0]));
        }
        self.advance(period_us.end);
        let state = &self.state;
        let (answer_index, answer) = match *bytes {
            [opcode::GET_STATUS, _] => (1, vec![(state.mode as u8) << 4]),
            [opcode::GET_IRQ_STATUS, _, _, _] => (2, state.irq_status.to_be_bytes().into()),
            [opcode::GET_DEVICE_ERRORS, _, _, _] => (2, state.device_errors.to_be_bytes().into()),
            [opcode::GET_RX_BUFFER_STATUS, _, _, _] => (2, vec![state.received_payload.0, state.received_payload.1]),
            [opcode::READ_BUFFER, offset, _, ref rest @ ..] => (3, self.read_buffer(offset, rest.len())),
            [opcode::READ_REGISTER, high, low, _, ref rest @ ..] => {
                let addresses = (u16::from_be_bytes([high, low])..).take(rest.len());
                (4, addresses.map(|address| state.registers.get(&address).copied().unwrap_or(0)).collect())
            }
            _ => {
                self.busy_until_us = period_us.end + self.execute_write(period_us.end, bytes)?;
                self.state.executed_opcodes.insert(bytes[0]);
                return Ok(());
            }
        };
        bytes[answer_index..].copy_from_slice(&answer);
        Ok(())
    }

    /// Returns how long BUSY stays high.
    fn execute_write(&mut self, now_us: i64, bytes: &[u8]) -> Result<i64, String> {
        let state = &mut self.state;
        let is_standby = matches!(state.mode, Mode::StandbyRc | Mode::StandbyXosc);
        let is_standby_rc = state.mode == Mode::StandbyRc;
        match *bytes {
            [opcode::SET_STANDBY, 1] => return Ok(self.switch_mode(now_us, Mode::StandbyXosc)),
            [opcode @ (opcode::SET_RX | opcode::SET_TX), high, middle, low] if is_standby => {
                return self.start_radio(now_us, opcode, u32::from_be_bytes([0, high, middle, low]));
            }
            [opcode::CALIBRATE, _] | [opcode::CALIBRATE_IMAGE, _, _] if is_standby_rc => {
                return Ok(CALIBRATION_US + self.start_oscillator());
            }
            [opcode::CLEAR_IRQ_STATUS, high, low] => state.irq_status &= !u16::from_be_bytes([high, low]),
            [opcode::CLEAR_DEVICE_ERRORS, 0, 0] => state.device_errors = 0,
            [opcode::SET_DIO_IRQ_PARAMS, irq_high, irq_low, dio1_high, dio1_low, 0, 0, 0, 0] => {
                state.irq_mask = u16::from_be_bytes([irq_high, irq_low]);
                state.dio1_mask = u16::from_be_bytes([dio1_high, dio1_low]);
            }
            [opcode::WRITE_REGISTER, high, low, ref values @ ..] => {
                state.registers.extend((u16::from_be_bytes([high, low])..).zip(values.iter().copied()));
            }
            [opcode::WRITE_BUFFER, offset, ref values @ ..] if is_standby => self.write_buffer(offset, values),
            [opcode::SET_BUFFER_BASE_ADDRESS, transmit, receive] => state.base_addresses = [transmit, receive],
            [opcode::SET_FALLBACK_MODE, 0x30] => state.fallback_mode = Mode::StandbyXosc,
            [opcode::SET_DIO3_AS_TCXO_CONTROL, 0..8, high, middle, low] if is_standby_rc => {
                state.tcxo_startup_us = Some(convert_timer_steps(u32::from_be_bytes([0, high, middle, low])));
            }
            [opcode::SET_TX_PARAMS, _, ramp @ 0..8] => state.ramp_us = RAMP_TIMES_US[usize::from(ramp)],
            [opcode::SET_MODULATION_PARAMS, high, middle, low, _, _, _, _, _] if is_standby => {
                let bit_period = u64::from_be_bytes([0, 0, 0, 0, 0, high, middle, low]);
                state.bit_rate = (32 * CRYSTAL_HZ).checked_div(bit_period).unwrap_or(0) as u32;
            }
            // Only a variable length, no address and a checksum of two bytes are modelled.
            [opcode::SET_PACKET_PARAMS, high, low, _, sync_bits, 0, 1, length, 2 | 6, _] if is_standby => {
                state.overhead_bytes = usize::from(u16::from_be_bytes([high, low]) + u16::from(sync_bits)) / 8 + 1 + 2;
                state.max_payload_length = length;
            }
            [opcode::SET_PACKET_TYPE, 0] | [opcode::SET_REGULATOR_MODE, 0 | 1] if is_standby_rc => {}
            [opcode::SET_RF_FREQUENCY, _, _, _, _] | [opcode::SET_PA_CONFIG, 0..=4, 0..=7, 0, 1] if is_standby => {}
            [opcode::SET_DIO2_AS_RF_SWITCH | opcode::STOP_TIMER_ON_PREAMBLE, 0 | 1] => {}
            _ => return Err(format!("the command {bytes:02x?} is invalid in the mode {:?}", state.mode)),
        }
        Ok(WRITE_US)
    }

    /// Executes `SetRx` or `SetTx`, and returns how long BUSY stays high.
    fn start_radio(&mut self, now_us: i64, opcode: u8, timeout_steps: u32) -> Result<i64, String> {
        let State { bit_rate, overhead_bytes, ref executed_opcodes, .. } = self.state;
        if let Some(missing) = REQUIRED_COMMANDS.iter().find(|opcode| !executed_opcodes.contains(opcode)) {
            return Err(format!("the command {opcode:#04x} precedes {missing:#04x}"));
        }
        // The rate's register has a resolution of 0.01% or better.
        let has_channel_rate = bit_rate.abs_diff(self.parameters.bit_rate) <= bit_rate / 10_000;
        if !has_channel_rate || overhead_bytes != self.parameters.overhead_bytes {
            return Err(format!(
                "bit_rate {bit_rate} and overhead_bytes {overhead_bytes} are not those of the channel"
            ));
        }
        let is_transmission = opcode == opcode::SET_TX;
        let busy_us = self.switch_mode(now_us, if is_transmission { Mode::Transmit } else { Mode::Receive });
        let start_us = now_us + busy_us;
        let has_timeout = ![0, CONTINUOUS_RECEPTION].contains(&timeout_steps);
        self.state.mode_end = has_timeout.then(|| (start_us + convert_timer_steps(timeout_steps), irq::TIMEOUT));
        if is_transmission {
            let payload = self.read_buffer(self.state.base_addresses[0], self.state.max_payload_length.into());
            let frame = ReceivedFrame { start_us, payload };
            if self.state.mode_end.is_none_or(|(timeout_us, _)| timeout_us > self.get_end_us(&frame)) {
                self.state.mode_end = Some((self.get_end_us(&frame), irq::TX_DONE));
                self.outgoing_frames.push(frame);
            }
        } else {
            self.state.receive_offset = self.state.base_addresses[1];
            self.reception_periods.truncate(MAX_RECEPTION_PERIOD_COUNT);
            self.reception_periods.push_front(start_us..i64::MAX);
        }
        Ok(busy_us)
    }

    /// Returns the duration of the switch (table 8-2).
    fn switch_mode(&mut self, now_us: i64, mode: Mode) -> i64 {
        let switch_us = match (self.state.mode, mode) {
            (Mode::StandbyRc, Mode::StandbyXosc) => 31 + self.start_oscillator(),
            (Mode::StandbyRc, Mode::Receive) => 83 + self.start_oscillator(),
            (Mode::StandbyRc, Mode::Transmit) => 126 + self.start_oscillator(),
            (Mode::StandbyXosc, Mode::Receive) => 62,
            (Mode::StandbyXosc, Mode::Transmit) => 105,
            // The table has this figure only for the switch to the synthesizer mode.
            (Mode::Receive, _) => 15,
            _ => WRITE_US,
        };
        self.set_mode(now_us, mode);
        switch_us + if mode == Mode::Transmit { self.state.ramp_us } else { 0 }
    }

    fn set_mode(&mut self, now_us: i64, mode: Mode) {
        if let Some(period) = self.reception_periods.front_mut() {
            period.end = period.end.min(now_us);
        }
        (self.state.mode, self.state.mode_end) = (mode, None);
    }

    /// Returns the oscillator's startup time.
    fn start_oscillator(&mut self) -> i64 {
        if self.has_tcxo != self.state.tcxo_startup_us.is_some() {
            self.state.device_errors |= XOSC_START_ERROR;
        }
        self.state.tcxo_startup_us.unwrap_or(0)
    }

    fn receive_frame(&mut self, frame: &ReceivedFrame) {
        let (end_us, length) = (self.get_end_us(frame), frame.payload.len() as u8);
        let is_heard =
            self.reception_periods.iter().any(|period| period.start <= frame.start_us && end_us <= period.end);
        if is_heard && self.state.mode == Mode::Receive && length <= self.state.max_payload_length {
            // In continuous reception, each payload follows the previous one in the buffer (section 7.2).
            let offset = self.state.receive_offset;
            self.write_buffer(offset, &frame.payload);
            (self.state.received_payload, self.state.receive_offset) = ((length, offset), offset.wrapping_add(length));
            self.raise_interrupt(end_us, irq::RX_DONE);
        }
    }

    fn raise_interrupt(&mut self, time_us: i64, flag: u16) {
        let state = &mut self.state;
        let was_high = state.irq_status & state.dio1_mask != 0;
        state.irq_status |= flag & state.irq_mask;
        if !was_high && state.irq_status & state.dio1_mask != 0 {
            self.edges_us.push_back(time_us);
        }
    }

    fn read_buffer(&self, offset: u8, length: usize) -> Vec<u8> {
        self.state.buffer.iter().cycle().skip(offset.into()).take(length).copied().collect()
    }

    fn write_buffer(&mut self, offset: u8, values: &[u8]) {
        for (index, &value) in (usize::from(offset)..).zip(values) {
            self.state.buffer[index % 256] = value;
        }
    }

    fn get_end_us(&self, frame: &ReceivedFrame) -> i64 {
        frame.start_us + self.parameters.get_airtime_us(frame.payload.len())
    }
}

fn convert_timer_steps(step_count: u32) -> i64 {
    i64::from(step_count) * 15_625 / 1_000
}
