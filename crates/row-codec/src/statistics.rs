//! Counts the field values of committed batches.

use foldhash::HashMap;
use slotledger_ledger::EncodedEntry;

use crate::{
    coder::count_bits,
    field::{Field, FieldCoder, NumberField, TableKey, compute_lot_id},
    layout::{BatchState, MAX_RECORDED_ROW_COUNT},
    row::Row,
};

/// With more distinct values than this, all counts are halved and the rarest values are dropped.
const MAX_VALUE_COUNT: usize = 16_384;
/// Later lots are coded by their characters.
const MAX_LOT_COUNT: usize = 4096;

/// The values of one field and bit count that were recorded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ObservedRange {
    pub min: u64,
    pub max: u64,
    pub count: u64,
}

/// What a [`crate::RowModel`] is derived from. Its size is bounded, however many batches it records.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RowStatistics {
    pub(crate) value_counts: HashMap<(TableKey, u64), u32>,
    pub(crate) ranges: HashMap<(NumberField, u32), ObservedRange>,
    /// By identifier.
    pub(crate) lots: HashMap<u64, Vec<u8>>,
}

impl RowStatistics {
    /// Returns empty statistics.
    pub fn new() -> Self {
        Self::default()
    }

    /// Records one depot's batch, up to [`MAX_RECORDED_ROW_COUNT`] entries. A caller may drop the later ones.
    pub fn record_batch(&mut self, entries: &[EncodedEntry]) {
        let mut state = BatchState::default();
        for entry in entries.iter().take(MAX_RECORDED_ROW_COUNT) {
            state.code_row(self, Some(Row::from_entry(entry)));
        }
        if (1..MAX_RECORDED_ROW_COUNT).contains(&entries.len()) {
            state.position().code_end(self);
        }
        while self.value_counts.len() > MAX_VALUE_COUNT {
            self.value_counts.retain(|_, count| {
                *count /= 2;
                *count > 0
            });
        }
    }
}

impl FieldCoder for RowStatistics {
    fn code_other_value(&mut self, field: Field, context: u32, value: u64, _excluded: Option<u64>) -> u64 {
        for key in field.get_table_keys(context) {
            let count = self.value_counts.entry((key, value)).or_default();
            *count = count.saturating_add(1);
            // The fallback table codes only values that are new in their context, so it counts only those.
            if *count > 1 {
                break;
            }
        }
        value
    }

    fn code_known_lot(&mut self, context: u32, lot: &[u8]) -> Option<Vec<u8>> {
        let id = compute_lot_id(lot);
        let known_lot = self.lots.get(&id).filter(|known| *known == lot).cloned();
        if known_lot.is_some() || self.lots.len() < MAX_LOT_COUNT {
            self.lots.entry(id).or_insert_with(|| lot.to_vec());
            self.code_value(Field::LotId, context, id);
        }
        known_lot
    }

    fn code_number(&mut self, field: NumberField, value: u64) -> u64 {
        let bit_count = count_bits(value);
        self.code_value(Field::BitCount, field as u32, bit_count.into());
        let range = self.ranges.entry((field, bit_count)).or_insert(ObservedRange { min: value, max: value, count: 0 });
        *range = ObservedRange { min: range.min.min(value), max: range.max.max(value), count: range.count + 1 };
        value
    }

    fn code_rare_flag(&mut self, _odds: u64, flag: bool) -> bool {
        flag
    }

    fn code_raw_byte(&mut self, byte: u8) -> u8 {
        byte
    }
}
