//! The chip's SPI commands, in the sequences that the driver uses.

use std::io;

use slotledger_radio::{MAX_PAYLOAD_BYTES, RadioError, RadioParameters};

use crate::Sx1262Config;
use crate::board::Board;

/// Section 11.
pub mod opcode {
    pub const CLEAR_IRQ_STATUS: u8 = 0x02;
    pub const CLEAR_DEVICE_ERRORS: u8 = 0x07;
    pub const SET_DIO_IRQ_PARAMS: u8 = 0x08;
    pub const WRITE_REGISTER: u8 = 0x0d;
    pub const WRITE_BUFFER: u8 = 0x0e;
    pub const GET_IRQ_STATUS: u8 = 0x12;
    pub const GET_RX_BUFFER_STATUS: u8 = 0x13;
    pub const GET_DEVICE_ERRORS: u8 = 0x17;
    pub const READ_REGISTER: u8 = 0x1d;
    pub const READ_BUFFER: u8 = 0x1e;
    pub const SET_STANDBY: u8 = 0x80;
    pub const SET_RX: u8 = 0x82;
    pub const SET_TX: u8 = 0x83;
    pub const SET_RF_FREQUENCY: u8 = 0x86;
    pub const CALIBRATE: u8 = 0x89;
    pub const SET_PACKET_TYPE: u8 = 0x8a;
    pub const SET_MODULATION_PARAMS: u8 = 0x8b;
    pub const SET_PACKET_PARAMS: u8 = 0x8c;
    pub const SET_TX_PARAMS: u8 = 0x8e;
    pub const SET_BUFFER_BASE_ADDRESS: u8 = 0x8f;
    pub const SET_FALLBACK_MODE: u8 = 0x93;
    pub const SET_PA_CONFIG: u8 = 0x95;
    pub const SET_REGULATOR_MODE: u8 = 0x96;
    pub const SET_DIO3_AS_TCXO_CONTROL: u8 = 0x97;
    pub const CALIBRATE_IMAGE: u8 = 0x98;
    pub const SET_DIO2_AS_RF_SWITCH: u8 = 0x9d;
    pub const STOP_TIMER_ON_PREAMBLE: u8 = 0x9f;
    pub const GET_STATUS: u8 = 0xc0;
}

/// Section 12.1.
pub mod register {
    pub const WHITENING_SEED: u16 = 0x06b8;
    pub const CRC_SEED: u16 = 0x06bc;
    pub const CRC_POLYNOMIAL: u16 = 0x06be;
    pub const SYNC_WORD: u16 = 0x06c0;
    pub const TX_MODULATION: u16 = 0x0889;
    pub const RX_GAIN: u16 = 0x08ac;
    pub const TX_CLAMP: u16 = 0x08d8;
}

/// Section 13.3.2.
pub mod irq {
    pub const TX_DONE: u16 = 1 << 0;
    pub const RX_DONE: u16 = 1 << 1;
    pub const CRC_ERROR: u16 = 1 << 6;
    pub const TIMEOUT: u16 = 1 << 9;
    pub const USED: u16 = TX_DONE | RX_DONE | CRC_ERROR | TIMEOUT;
}

/// The time from the end of `SetTx` to the preamble: the switch from `STDBY_XOSC` (table 8-2), and the amplifier's ramp.
pub const TRANSMIT_DELAY_US: i64 = 105 + 40;
/// The time from the end of `SetRx` to reception, from `STDBY_XOSC` (table 8-2).
pub const RECEIVE_DELAY_US: i64 = 62;
/// The chip's timers count at this rate.
pub const TIMER_STEPS_PER_MS: u32 = 64;
/// The timeout of `SetRx` that keeps the chip receiving.
pub const CONTINUOUS_RECEPTION: u32 = 0xff_ffff;
pub const CRYSTAL_HZ: u64 = 32_000_000;

/// The sync word, the length and the checksum. The rest of `overhead_bytes` is preamble.
const FRAMING_BYTES: usize = 3 + 1 + 2;
const SYNC_WORD: [u8; 8] = [0xc1, 0x94, 0xc1, 0, 0, 0, 0, 0];
/// The receive filters that a supported bit rate can need, with their codes (table 13-45).
const BANDWIDTHS_HZ: [(u32, u8); 5] =
    [(93_800, 0x13), (117_300, 0x0b), (156_200, 0x1a), (187_200, 0x12), (234_300, 0x0a)];
/// The difference of two carriers that are each within 10 ppm, at 850 MHz.
const FREQUENCY_MARGIN_HZ: u32 = 17_000;
const TCXO_STARTUP_MS: u32 = 5;
/// The chip ends a transmission after this long by itself. No frame is that long.
const TRANSMIT_TIMEOUT_MS: u32 = 100;
const RESET_PULSE_US: i64 = 1_000;
/// The chip may need this long after a reset before BUSY is valid and low.
const STARTUP_US: i64 = 10_000;
/// Longer than a calibration and the start of a TCXO together.
const BUSY_TIMEOUT_US: i64 = 50_000;
const MODE_RX: u8 = 5;

pub fn create_chip_error(message: impl Into<String>) -> RadioError {
    io::Error::other(message.into()).into()
}

/// An SX1262. Between two frames it is in `STDBY_XOSC`, so that a TCXO keeps running.
pub struct Chip<B> {
    pub board: B,
    config: Sx1262Config,
    pub parameters: RadioParameters,
}

impl<B: Board> Chip<B> {
    /// `config` and `parameters` must have passed [`Sx1262Config::validate`].
    pub fn new(board: B, config: Sx1262Config, parameters: RadioParameters) -> Self {
        Self { board, config, parameters }
    }

    /// Resets and configures the chip, and leaves it in standby.
    pub fn initialize(&mut self) -> Result<(), RadioError> {
        for (is_active, duration_us) in [(true, RESET_PULSE_US), (false, STARTUP_US)] {
            self.board.set_reset_line(is_active)?;
            let deadline_us = self.board.read_clock_us() + duration_us;
            while self.board.read_clock_us() < deadline_us {
                self.board.wait_for_edge(deadline_us)?;
            }
        }
        self.configure_module()?;
        self.configure_modem()?;
        let [mask_high, mask_low] = irq::USED.to_be_bytes();
        self.write_command(&[opcode::SET_DIO_IRQ_PARAMS, mask_high, mask_low, mask_high, mask_low, 0, 0, 0, 0])?;
        self.write_command(&[opcode::SET_BUFFER_BASE_ADDRESS, 0, 0])?;
        self.write_command(&[opcode::SET_FALLBACK_MODE, 0x30])?;
        self.enter_standby()?;
        if self.read_registers(register::SYNC_WORD)? != SYNC_WORD {
            return Err(create_chip_error(
                "the SX1262 does not return what was written; check its power and SPI wires",
            ));
        }
        let [_, _, errors @ ..] = self.read_command::<4>(&[opcode::GET_DEVICE_ERRORS])?;
        match u16::from_be_bytes(errors) {
            0 => Ok(()),
            errors => Err(create_chip_error(format!(
                "the SX1262 reports the device errors {errors:#06x}; check sx1262.tcxo_voltage against the module"
            ))),
        }
    }

    /// Ends reception, and prepares `payload` for [`Self::start_transmission`].
    pub fn load_frame(&mut self, payload: &[u8]) -> Result<(), RadioError> {
        self.enter_standby()?;
        self.clear_interrupts()?;
        self.set_payload_length(payload.len())?;
        self.write_command(&[&[opcode::WRITE_BUFFER, 0], payload].concat())?;
        self.wait_until_idle()
    }

    pub fn start_transmission(&mut self) -> Result<(), RadioError> {
        self.start_mode(opcode::SET_TX, TRANSMIT_TIMEOUT_MS * TIMER_STEPS_PER_MS)
    }

    /// Makes the chip in standby accept frames of any length: the length of its last transmission is also its limit.
    pub fn prepare_reception(&mut self) -> Result<(), RadioError> {
        self.clear_interrupts()?;
        self.set_payload_length(MAX_PAYLOAD_BYTES)?;
        self.wait_until_idle()
    }

    pub fn start_reception(&mut self, timeout_steps: u32) -> Result<(), RadioError> {
        self.start_mode(opcode::SET_RX, timeout_steps)
    }

    /// Returns the pending interrupts, and clears all. One that remained would hold DIO1 high, and hide every later edge.
    pub fn take_interrupts(&mut self) -> Result<u16, RadioError> {
        let [_, _, flags @ ..] = self.read_command::<4>(&[opcode::GET_IRQ_STATUS])?;
        self.clear_interrupts()?;
        Ok(u16::from_be_bytes(flags))
    }

    /// Returns the length and the offset of the last received payload.
    pub fn find_payload(&mut self) -> Result<(u8, u8), RadioError> {
        let [_, _, length, offset] = self.read_command(&[opcode::GET_RX_BUFFER_STATUS])?;
        Ok((length, offset))
    }

    pub fn read_buffer(&mut self, length: u8, offset: u8) -> Result<Vec<u8>, RadioError> {
        let mut bytes = vec![0; 3 + usize::from(length)];
        bytes[..2].copy_from_slice(&[opcode::READ_BUFFER, offset]);
        self.transfer_bytes(&mut bytes)?;
        bytes.drain(..3);
        Ok(bytes)
    }

    pub fn is_receiving(&mut self) -> Result<bool, RadioError> {
        let [_, status] = self.read_command(&[opcode::GET_STATUS])?;
        Ok(status >> 4 & 7 == MODE_RX)
    }

    /// Configures the regulator, the antenna switch, the oscillator and the receiver's calibration.
    fn configure_module(&mut self) -> Result<(), RadioError> {
        // DC-DC, since the linear regulator doubles the current of reception.
        self.write_command(&[opcode::SET_REGULATOR_MODE, 1])?;
        self.write_command(&[opcode::SET_DIO2_AS_RF_SWITCH, 1])?;
        if let Some(code) = self.config.find_tcxo_code() {
            let [_, delay @ ..] = (TCXO_STARTUP_MS * TIMER_STEPS_PER_MS).to_be_bytes();
            self.write_command(&[&[opcode::SET_DIO3_AS_TCXO_CONTROL, code], &delay[..]].concat())?;
            // The calibration at power-on had no clock, and has left an error (section 13.3.6).
            self.write_command(&[opcode::CLEAR_DEVICE_ERRORS, 0, 0])?;
            self.write_command(&[opcode::CALIBRATE, 0x7f])?;
        }
        // The boosted gain.
        self.write_registers(register::RX_GAIN, &[0x96])?;
        // The band's edges, in steps of 4 MHz.
        let band_start = (self.config.frequency_hz / 4_000_000) as u8;
        self.write_command(&[opcode::CALIBRATE_IMAGE, band_start, band_start + 1])
    }

    /// Selects GFSK with a modulation index of 1 and BT = 0.5, whitening, and the CCITT checksum.
    fn configure_modem(&mut self) -> Result<(), RadioError> {
        let to_pll_steps = |frequency_hz: u32| (((u64::from(frequency_hz) << 25) + CRYSTAL_HZ / 2) / CRYSTAL_HZ) as u32;
        self.write_command(&[opcode::STOP_TIMER_ON_PREAMBLE, 0])?;
        self.write_command(&[opcode::SET_PACKET_TYPE, 0])?;
        let frequency = to_pll_steps(self.config.frequency_hz).to_be_bytes();
        self.write_command(&[&[opcode::SET_RF_FREQUENCY], &frequency[..]].concat())?;
        // The workaround for a mismatched antenna (section 15.2).
        self.set_register_bits(register::TX_CLAMP, 0x1e)?;
        // The amplifier's setting for 22 dBm (table 13-21), and a ramp of 40 us.
        self.write_command(&[opcode::SET_PA_CONFIG, 4, 7, 0, 1])?;
        self.write_command(&[opcode::SET_TX_PARAMS, self.config.power_dbm as u8, 2])?;
        let bit_rate = self.parameters.bit_rate;
        let [_, bit_period @ ..] = ((32 * CRYSTAL_HZ / u64::from(bit_rate)) as u32).to_be_bytes();
        let [_, deviation @ ..] = to_pll_steps(bit_rate / 2).to_be_bytes();
        let (_, bandwidth) = (BANDWIDTHS_HZ.into_iter())
            .find(|&(bandwidth_hz, _)| bandwidth_hz >= 2 * bit_rate + FREQUENCY_MARGIN_HZ)
            .expect("validation bounds bit_rate");
        self.write_command(&[&[opcode::SET_MODULATION_PARAMS], &bit_period[..], &[9, bandwidth], &deviation].concat())?;
        // The workaround for the modulation's quality (section 15.1).
        self.set_register_bits(register::TX_MODULATION, 0x04)?;
        self.set_payload_length(MAX_PAYLOAD_BYTES)?;
        self.write_registers(register::CRC_SEED, &[0x1d, 0x0f])?;
        self.write_registers(register::CRC_POLYNOMIAL, &[0x10, 0x21])?;
        self.write_registers(register::SYNC_WORD, &SYNC_WORD)?;
        // The seed is 0x1ff. The other bits of its first register must keep their values.
        self.set_register_bits(register::WHITENING_SEED, 0x01)?;
        self.write_registers(register::WHITENING_SEED + 1, &[0xff])
    }

    fn set_payload_length(&mut self, length: usize) -> Result<(), RadioError> {
        let [high, low] = (8 * (self.parameters.overhead_bytes - FRAMING_BYTES) as u16).to_be_bytes();
        // A detector of 16 bits, a sync word of 24, no address, a variable length, two inverted checksum bytes, whitening.
        self.write_command(&[opcode::SET_PACKET_PARAMS, high, low, 5, 24, 0, 1, length as u8, 6, 1])
    }

    pub fn enter_standby(&mut self) -> Result<(), RadioError> {
        self.write_command(&[opcode::SET_STANDBY, 1])
    }

    fn start_mode(&mut self, opcode: u8, timeout_steps: u32) -> Result<(), RadioError> {
        let [_, high, middle, low] = timeout_steps.to_be_bytes();
        self.transfer_bytes(&mut [opcode, high, middle, low])
    }

    fn clear_interrupts(&mut self) -> Result<(), RadioError> {
        let [high, low] = irq::USED.to_be_bytes();
        self.write_command(&[opcode::CLEAR_IRQ_STATUS, high, low])
    }

    fn set_register_bits(&mut self, address: u16, bits: u8) -> Result<(), RadioError> {
        let [value] = self.read_registers(address)?;
        self.write_registers(address, &[value | bits])
    }

    fn write_registers(&mut self, address: u16, values: &[u8]) -> Result<(), RadioError> {
        self.write_command(&[&[opcode::WRITE_REGISTER], &address.to_be_bytes()[..], values].concat())
    }

    fn read_registers<const COUNT: usize>(&mut self, address: u16) -> Result<[u8; COUNT], RadioError> {
        let mut bytes = [&[opcode::READ_REGISTER], &address.to_be_bytes()[..], &[0], &[0; COUNT]].concat();
        self.transfer_bytes(&mut bytes)?;
        Ok(std::array::from_fn(|index| bytes[4 + index]))
    }

    /// Sends `command`, padded with zeros to `BYTES`, and returns the chip's bytes.
    fn read_command<const BYTES: usize>(&mut self, command: &[u8]) -> Result<[u8; BYTES], RadioError> {
        let mut bytes = [0; BYTES];
        bytes[..command.len()].copy_from_slice(command);
        self.transfer_bytes(&mut bytes).map(|()| bytes)
    }

    fn write_command(&mut self, command: &[u8]) -> Result<(), RadioError> {
        self.transfer_bytes(&mut command.to_vec())
    }

    fn transfer_bytes(&mut self, bytes: &mut [u8]) -> Result<(), RadioError> {
        self.wait_until_idle()?;
        self.board.transfer_bytes(bytes)
    }

    fn wait_until_idle(&mut self) -> Result<(), RadioError> {
        let deadline_us = self.board.read_clock_us() + BUSY_TIMEOUT_US;
        loop {
            // The clock is read first, so that a preempted thread does not blame the chip.
            let is_overdue = self.board.read_clock_us() > deadline_us;
            match self.board.read_busy_line()? {
                false => return Ok(()),
                true if is_overdue => {
                    return Err(create_chip_error("the SX1262 holds BUSY high; check its power and sx1262.busy_line"));
                }
                true => {}
            }
        }
    }
}
