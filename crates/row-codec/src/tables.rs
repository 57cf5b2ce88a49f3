//! Turns statistics into probabilities, and codes fields with them.

use std::{cmp::Reverse, ops::RangeInclusive};

use constriction::stream::model::EncoderModel;
use foldhash::HashMap;

use crate::{
    batch_tables::{BatchTable, BatchTables},
    coder::{PRECISION, SymbolCoder, count_bits},
    exclusion::{Distribution, Exclusion},
    field::{Field, FieldCoder, NumberField, TableKey, UNKNOWN_LOT_ID, compute_lot_id},
    statistics::{ObservedRange, RowStatistics},
};

/// A table keeps this many of its most frequent values.
const MAX_TABLE_VALUE_COUNT: usize = 512;
/// Bounds the cost of an escape at 10 bits, whatever traffic trained the table.
const MIN_ESCAPE_PROBABILITY: u64 = 1 << (PRECISION - 10);
/// The tables of a batch learn the values with a lower probability.
const MIN_EXPECTED_PROBABILITY: u32 = 1 << (PRECISION - 6);
/// Fewer values do not predict a range.
const MIN_RANGE_SAMPLE_COUNT: u64 = 4;

/// Returns a distribution with one symbol for each of `weights`, and an escape symbol with the rest of `total_weight`.
fn create_distribution(weights: impl ExactSizeIterator<Item = u64>, total_weight: u64) -> Distribution {
    let scale = (1 << PRECISION) - MIN_ESCAPE_PROBABILITY - weights.len() as u64;
    let probabilities = weights.map(|weight| (weight * scale / total_weight) as u32 + 1);
    Distribution::from_nonzero_fixed_point_probabilities(probabilities, true).expect("the probabilities sum to under 1")
}

#[derive(Clone, Debug)]
struct ValueTable {
    /// Ascending. A value's index is its symbol, and the symbol after the last is the escape.
    values: Vec<u64>,
    distribution: Distribution,
}

impl ValueTable {
    /// Estimates as method D of prediction by partial matching does: each value gives half a count to the escape.
    fn new(mut value_counts: Vec<(u64, u64)>) -> Self {
        let total_weight = value_counts.iter().map(|(_, count)| 2 * count).sum();
        if value_counts.len() > MAX_TABLE_VALUE_COUNT {
            value_counts.sort_unstable_by_key(|&(value, count)| (Reverse(count), value));
            value_counts.truncate(MAX_TABLE_VALUE_COUNT);
        }
        value_counts.sort_unstable();
        let distribution = create_distribution(value_counts.iter().map(|(_, count)| 2 * count - 1), total_weight);
        Self { values: value_counts.into_iter().map(|(value, _)| value).collect(), distribution }
    }
}

#[derive(Clone, Debug)]
struct PredictedRange {
    values: RangeInclusive<u64>,
    /// Symbol 0 means that the number is in `values`.
    distribution: Distribution,
}

impl PredictedRange {
    /// Widens `observed` by two mean gaps on each side, within the numbers that have `bit_count` bits.
    fn new(bit_count: u32, ObservedRange { min, max, count }: ObservedRange) -> Option<Self> {
        if bit_count == 0 || count < MIN_RANGE_SAMPLE_COUNT {
            return None;
        }
        let (lowest, highest) = (1 << (bit_count - 1), u64::MAX >> (u64::BITS - bit_count));
        let margin = 2 * (max - min) / (count - 1);
        let values = min.saturating_sub(margin).max(lowest)..=max.saturating_add(margin).min(highest);
        let weight = 2 * count.min(u32::MAX.into());
        (values != (lowest..=highest))
            .then(|| Self { values, distribution: create_distribution([weight].into_iter(), weight + 1) })
    }
}

#[derive(Clone, Debug, Default)]
pub struct Tables {
    value_tables: HashMap<TableKey, ValueTable>,
    ranges: HashMap<(NumberField, u32), PredictedRange>,
    lots: HashMap<u64, Vec<u8>>,
}

impl Tables {
    /// The result does not depend on the iteration order of the hash maps in `statistics`.
    pub fn new(statistics: &RowStatistics) -> Self {
        let mut counts_by_table: HashMap<TableKey, Vec<(u64, u64)>> = HashMap::default();
        for (&(key, value), &count) in &statistics.value_counts {
            counts_by_table.entry(key).or_default().push((value, count.into()));
        }
        let ranges = statistics.ranges.iter().filter_map(|(&(field, bit_count), &observed)| {
            Some(((field, bit_count), PredictedRange::new(bit_count, observed)?))
        });
        let value_tables = counts_by_table.into_iter().map(|(key, counts)| (key, ValueTable::new(counts)));
        Self { value_tables: value_tables.collect(), ranges: ranges.collect(), lots: statistics.lots.clone() }
    }
}

/// Codes fields as symbols with the probabilities of `tables`.
pub struct ModelCoder<'a, Symbols> {
    tables: &'a Tables,
    pub batch_tables: BatchTables,
    pub symbols: Symbols,
}

impl<'a, Symbols: SymbolCoder> ModelCoder<'a, Symbols> {
    pub fn new(tables: &'a Tables, symbols: Symbols) -> Self {
        Self { tables, batch_tables: BatchTables::default(), symbols }
    }

    /// Codes `value` with the batch's table of `key`. Returns `None` if that lacks it.
    fn code_batch_value(&mut self, key: TableKey, value: u64, excluded: Option<u64>) -> Option<u64> {
        let BatchTable { value_counts, total_count } = self.batch_tables.find_table(key)?;
        let candidates = || value_counts.iter().filter(|(value, _)| Some(*value) != excluded);
        let weights = Vec::from_iter(candidates().map(|(_, count)| 2 * count - 1));
        let symbol = candidates().position(|&(known, _)| known == value).unwrap_or(weights.len());
        let distribution = (!weights.is_empty()).then(|| create_distribution(weights.into_iter(), 2 * total_count))?;
        candidates().nth(self.symbols.code_symbol(distribution, symbol)).map(|&(value, _)| value)
    }

    /// Codes `value` with the trained tables of `field`. Also returns whether they do not expect it in `context`.
    fn code_trained_value(&mut self, field: Field, context: u32, value: u64, excluded: Option<u64>) -> (u64, bool) {
        for key in field.get_table_keys(context) {
            let Some(ValueTable { values, distribution }) = self.tables.value_tables.get(&key) else { continue };
            let symbol = values.binary_search(&value).unwrap_or(values.len());
            let symbol = match excluded.and_then(|excluded| values.binary_search(&excluded).ok()) {
                Some(excluded) => self.symbols.code_symbol(Exclusion::new(distribution, excluded), symbol),
                None => self.symbols.code_symbol(distribution, symbol),
            };
            if let Some((&value, (_, probability))) =
                values.get(symbol).zip(distribution.left_cumulative_and_probability(symbol))
            {
                return (value, key.context.is_none() || probability.get() < MIN_EXPECTED_PROBABILITY);
            }
        }
        (field.code_literal(&mut self.symbols, value), true)
    }
}

impl<Symbols: SymbolCoder> FieldCoder for ModelCoder<'_, Symbols> {
    fn code_other_value(&mut self, field: Field, context: u32, value: u64, excluded: Option<u64>) -> u64 {
        let [key, _] = field.get_table_keys(context);
        let (value, is_unexpected) = match self.code_batch_value(key, value, excluded) {
            Some(value) => (value, true),
            None => self.code_trained_value(field, context, value, excluded),
        };
        self.batch_tables.record_value(key, value, is_unexpected);
        value
    }

    fn code_known_lot(&mut self, context: u32, lot: &[u8]) -> Option<Vec<u8>> {
        let id = Some(compute_lot_id(lot)).filter(|id| self.tables.lots.get(id).is_some_and(|known| known == lot));
        let id = self.code_value(Field::LotId, context, id.unwrap_or(UNKNOWN_LOT_ID));
        self.tables.lots.get(&id).cloned()
    }

    fn code_number(&mut self, field: NumberField, value: u64) -> u64 {
        let bit_count = self.code_value(Field::BitCount, field as u32, count_bits(value).into()) as u32;
        if let Some(PredictedRange { values, distribution }) = self.tables.ranges.get(&(field, bit_count))
            && self.symbols.code_symbol(distribution, (!values.contains(&value)).into()) == 0
        {
            let start = *values.start();
            return start.saturating_add(self.symbols.code_uniform(values.end() - start, value.saturating_sub(start)));
        }
        bit_count.checked_sub(1).map_or(0, |shift| 1 << shift | self.symbols.code_low_bits(shift, value))
    }

    fn code_rare_flag(&mut self, odds: u64, flag: bool) -> bool {
        self.symbols.code_symbol(create_distribution([odds].into_iter(), odds + 1), flag.into()) != 0
    }

    fn code_raw_byte(&mut self, byte: u8) -> u8 {
        self.symbols.code_low_bits(u8::BITS, byte.into()) as u8
    }
}
