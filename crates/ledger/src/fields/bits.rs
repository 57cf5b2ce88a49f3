//! Variable-length codes for the fields of an entry.

use bitstream_io::{BigEndian, BitRead, BitReader, BitWrite, BitWriter};
use strum::VariantArray;

use super::{
    DecodeError, LotCode, MAX_QUANTITY, ReasonCode,
    lot_code::{ALPHABET, MAX_LOT_CODE_BYTES},
};
use crate::Date;

/// A quantity is `mantissa * 10^exponent` with the largest exponent up to this one, because people use round numbers.
const MAX_DECIMAL_EXPONENT: u32 = 3;
const EXPONENT_BITS: u32 = 2;
const MANTISSA_ORDER: u32 = 5;
const REASON_BITS: u32 = 4;
const TEXT_LENGTH_BITS: u32 = 6;
const LOT_LENGTH_BITS: u32 = 5;
const LOT_CHARACTER_BITS: u32 = 6;

/// Writes fields, most significant bit first.
pub(crate) struct FieldWriter(BitWriter<Vec<u8>, BigEndian>);

impl FieldWriter {
    pub fn new() -> Self {
        Self(BitWriter::new(Vec::with_capacity(16)))
    }

    /// Pads with zero bits to a byte boundary and returns the bytes.
    pub fn into_bytes(mut self) -> Vec<u8> {
        self.0.byte_align().expect("writing to a Vec cannot fail");
        self.0.into_writer()
    }

    pub fn write_fixed(&mut self, bit_count: u32, value: u64) {
        self.0.write_var(bit_count, value).expect("value fits in bit_count bits");
    }

    pub fn write_flag(&mut self, flag: bool) {
        self.write_fixed(1, flag.into());
    }

    /// Writes the exponential-Golomb code of `order`: each leading 1 bit doubles the range of the value that follows.
    pub fn write_golomb(&mut self, order: u32, mut value: u64) {
        let mut bit_count = order;
        while bit_count < u64::BITS && value >> bit_count > 0 {
            self.write_flag(true);
            value -= 1 << bit_count;
            bit_count += 1;
        }
        self.write_flag(false);
        self.write_fixed(bit_count, value);
    }

    /// Writes a positive quantity.
    pub fn write_quantity(&mut self, quantity: u64) {
        let (mut mantissa, mut exponent) = (quantity, 0);
        while exponent < MAX_DECIMAL_EXPONENT && mantissa % 10 == 0 {
            mantissa /= 10;
            exponent += 1;
        }
        // Below the largest exponent a mantissa is never a multiple of 10, so those values get no code.
        let skipped_count = if exponent < MAX_DECIMAL_EXPONENT { mantissa / 10 } else { 0 };
        self.write_fixed(EXPONENT_BITS, exponent.into());
        self.write_golomb(MANTISSA_ORDER, mantissa - 1 - skipped_count);
    }

    pub fn write_quantity_or_zero(&mut self, quantity: u64) {
        self.write_option((quantity > 0).then_some(quantity), Self::write_quantity);
    }

    pub fn write_option<T>(&mut self, value: Option<T>, write_value: impl FnOnce(&mut Self, T)) {
        self.write_flag(value.is_some());
        if let Some(value) = value {
            write_value(self, value);
        }
    }

    pub fn write_date(&mut self, date: Date) {
        self.write_fixed(u16::BITS, date.to_epoch_days().into());
    }

    pub fn write_reason(&mut self, reason: ReasonCode) {
        self.write_fixed(REASON_BITS, reason as u64);
    }

    pub fn write_bytes(&mut self, length_bits: u32, bytes: &[u8]) {
        self.write_fixed(length_bits, bytes.len() as u64);
        self.0.write_bytes(bytes).expect("writing to a Vec cannot fail");
    }

    pub fn write_text(&mut self, text: &str) {
        self.write_bytes(TEXT_LENGTH_BITS, text.as_bytes());
    }

    pub fn write_lot(&mut self, lot: &LotCode) {
        self.write_fixed(LOT_LENGTH_BITS, lot.as_str().len() as u64);
        for byte in lot.as_str().bytes() {
            let index = ALPHABET.iter().position(|&character| character == byte).expect("LotCode is validated");
            self.write_fixed(LOT_CHARACTER_BITS, index as u64);
        }
    }
}

/// Reads what [`FieldWriter`] writes.
pub(crate) struct FieldReader<'a>(BitReader<&'a [u8], BigEndian>);

impl<'a> FieldReader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self(BitReader::new(bytes))
    }

    /// Returns the bytes after the last one that was read from.
    pub fn into_remainder(self) -> &'a [u8] {
        self.0.into_reader()
    }

    pub fn read_fixed(&mut self, bit_count: u32) -> Result<u64, DecodeError> {
        self.0.read_var(bit_count).map_err(|_| DecodeError::Truncated)
    }

    pub fn read_flag(&mut self) -> Result<bool, DecodeError> {
        self.0.read_bit().map_err(|_| DecodeError::Truncated)
    }

    pub fn read_golomb<T: TryFrom<u128>>(&mut self, order: u32, field: &'static str) -> Result<T, DecodeError> {
        let mut bit_count = order;
        while self.read_flag()? {
            bit_count += 1;
            if bit_count > u64::BITS {
                return Err(DecodeError::OutOfRange(field));
            }
        }
        let value = (1 << bit_count) - (1 << order) + u128::from(self.read_fixed(bit_count)?);
        value.try_into().map_err(|_| DecodeError::OutOfRange(field))
    }

    pub fn read_quantity(&mut self) -> Result<u64, DecodeError> {
        let exponent = self.read_fixed(EXPONENT_BITS)? as u32;
        let rank: u128 = self.read_golomb(MANTISSA_ORDER, "quantity")?;
        let skipped_count = if exponent < MAX_DECIMAL_EXPONENT { rank / 9 } else { 0 };
        let quantity = (rank + 1 + skipped_count) * 10_u128.pow(exponent);
        if quantity > MAX_QUANTITY.into() { Err(DecodeError::OutOfRange("quantity")) } else { Ok(quantity as u64) }
    }

    pub fn read_quantity_or_zero(&mut self) -> Result<u64, DecodeError> {
        Ok(self.read_option(Self::read_quantity)?.unwrap_or(0))
    }

    pub fn read_option<T>(
        &mut self,
        read_value: impl FnOnce(&mut Self) -> Result<T, DecodeError>,
    ) -> Result<Option<T>, DecodeError> {
        self.read_flag()?.then(|| read_value(self)).transpose()
    }

    pub fn read_date(&mut self) -> Result<Date, DecodeError> {
        Ok(Date::from_epoch_days(self.read_fixed(u16::BITS)? as u16))
    }

    pub fn read_reason(&mut self) -> Result<ReasonCode, DecodeError> {
        let index = self.read_fixed(REASON_BITS)? as usize;
        ReasonCode::VARIANTS.get(index).copied().ok_or(DecodeError::OutOfRange("reason"))
    }

    pub fn read_bytes(&mut self, length_bits: u32) -> Result<Vec<u8>, DecodeError> {
        let length = self.read_fixed(length_bits)? as usize;
        self.0.read_to_vec(length).map_err(|_| DecodeError::Truncated)
    }

    pub fn read_text(&mut self, field: &'static str) -> Result<String, DecodeError> {
        String::from_utf8(self.read_bytes(TEXT_LENGTH_BITS)?).map_err(|_| DecodeError::OutOfRange(field))
    }

    pub fn read_lot(&mut self) -> Result<LotCode, DecodeError> {
        let mut text = String::with_capacity(MAX_LOT_CODE_BYTES);
        for _ in 0..self.read_fixed(LOT_LENGTH_BITS)? {
            let index = self.read_fixed(LOT_CHARACTER_BITS)? as usize;
            text.push(char::from(*ALPHABET.get(index).ok_or(DecodeError::OutOfRange("lot"))?));
        }
        text.try_into().map_err(|_| DecodeError::OutOfRange("lot"))
    }
}
