//! The fields that have their own statistics, and the code of a value that the statistics lack.

use crate::coder::SymbolCoder;

/// The most trailing decimal zeros that the literal code of a quantity omits.
const MAX_DECIMAL_EXPONENT: u32 = 3;

/// The identifier of every lot that the statistics lack.
pub const UNKNOWN_LOT_ID: u64 = 0;

/// Returns an odd hash of `lot`. Of two lots with one identifier, only the first is known.
pub fn compute_lot_id(lot: &[u8]) -> u64 {
    lot.iter().fold(0, |hash: u64, &byte| (hash ^ u64::from(byte)).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29))
        | 1
}

/// A field whose values recur.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Field {
    ContinuesVisit,
    EndsBatch,
    Shape,
    RepeatsPrefix,
    SubmitterLength,
    SubmitterByte,
    /// How the facts differ from the previous row's.
    FactsChange,
    FactsLength,
    FactsByte,
    RepeatsParty,
    LineCount,
    Item,
    RepeatsQuantity,
    IssuedQuantity,
    OtherQuantity,
    RepeatsLot,
    /// The result of [`compute_lot_id`].
    LotId,
    LotLength,
    LotByte,
    HasDetail,
    Reason,
    RawLength,
    /// The bit count of a [`NumberField`].
    BitCount,
}

/// A field whose values rarely recur, but lie in narrow ranges.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum NumberField {
    Card,
    RegisterIndex,
    Recipient,
    Depot,
    Waybill,
    ExpiryDate,
}

/// Selects a frequency table: that of a field in one context, or without `context` the field's fallback table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TableKey {
    pub field: Field,
    pub context: Option<u32>,
}

/// Encodes, decodes or counts fields. Arguments and results follow the convention of [`SymbolCoder`].
pub trait FieldCoder {
    /// Codes `value` with the statistics of `field` in `context`. It differs from `excluded`.
    fn code_other_value(&mut self, field: Field, context: u32, value: u64, excluded: Option<u64>) -> u64;
    /// Codes a `flag` that is false `odds` times as often as it is true.
    fn code_rare_flag(&mut self, odds: u64, flag: bool) -> bool;
    /// Codes whether the statistics have the whole `lot`, and returns it if so.
    fn code_known_lot(&mut self, context: u32, lot: &[u8]) -> Option<Vec<u8>>;
    fn code_number(&mut self, field: NumberField, value: u64) -> u64;
    /// Codes an incompressible byte.
    fn code_raw_byte(&mut self, byte: u8) -> u8;

    fn code_value(&mut self, field: Field, context: u32, value: u64) -> u64 {
        self.code_other_value(field, context, value, None)
    }

    fn code_flag(&mut self, field: Field, context: u32, flag: bool) -> bool {
        self.code_value(field, context, flag.into()) != 0
    }
}

impl Field {
    /// Returns the tables that are tried in turn for a value in `context`.
    pub fn get_table_keys(self, context: u32) -> [TableKey; 2] {
        [Some(context), None].map(|context| TableKey { field: self, context })
    }

    /// Codes a value that no table has.
    pub fn code_literal(self, coder: &mut impl SymbolCoder, value: u64) -> u64 {
        match self {
            Self::ContinuesVisit
            | Self::EndsBatch
            | Self::RepeatsPrefix
            | Self::RepeatsParty
            | Self::RepeatsQuantity
            | Self::RepeatsLot
            | Self::HasDetail => coder.code_low_bits(1, value),
            Self::Shape | Self::SubmitterLength | Self::FactsChange | Self::FactsLength | Self::Reason => {
                coder.code_golomb(0, value)
            }
            Self::LotId => UNKNOWN_LOT_ID,
            Self::LineCount | Self::Item | Self::LotLength | Self::RawLength => coder.code_golomb(2, value),
            Self::BitCount => coder.code_uniform(u64::BITS.into(), value),
            Self::LotByte => coder.code_low_bits(7, value),
            Self::SubmitterByte | Self::FactsByte => coder.code_low_bits(8, value),
            Self::IssuedQuantity | Self::OtherQuantity => {
                let zero_count =
                    (1..=MAX_DECIMAL_EXPONENT).filter(|&count| value.is_multiple_of(10_u64.pow(count))).count();
                let factor = 10_u64.pow(coder.code_uniform(MAX_DECIMAL_EXPONENT.into(), zero_count as u64) as u32);
                coder.code_golomb(4, value / factor).saturating_mul(factor)
            }
        }
    }
}
