//! Turns statistics into probabilities, and codes fields with them.

use std::{cmp::Reverse, ops::RangeInclusive};

use foldhash::HashMap;

use crate::{
    coder::{PRECISION, SymbolCoder, count_bits},
    exclusion::{Distribution, Exclusion},
    field::{Field, FieldCoder, NumberField, TableKey},
    statistics::{ObservedRange, RowStatistics},
};

/// A table keeps this many of its most frequent values.
const MAX_TABLE_VALUE_COUNT: usize = 512;
/// Bounds the cost of an escape at 10 bits, whatever traffic trained the table.
const MIN_ESCAPE_PROBABILITY: u64 = 1 << (PRECISION - 10);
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
        Self { value_tables: value_tables.collect(), ranges: ranges.collect() }
    }
}

/// Codes fields as symbols with the probabilities of `tables`.
pub struct ModelCoder<'a, Symbols> {
    tables: &'a Tables,
    pub symbols: Symbols,
}

impl<'a, Symbols> ModelCoder<'a, Symbols> {
    pub fn new(tables: &'a Tables, symbols: Symbols) -> Self {
        Self { tables, symbols }
    }
}

impl<Symbols: SymbolCoder> FieldCoder for ModelCoder<'_, Symbols> {
    fn code_other_value(&mut self, field: Field, context: u32, value: u64, excluded: Option<u64>) -> u64 {
        for key in field.get_table_keys(context) {
            let Some(ValueTable { values, distribution }) = self.tables.value_tables.get(&key) else { continue };
            let symbol = values.binary_search(&value).unwrap_or(values.len());
            let symbol = match excluded.and_then(|excluded| values.binary_search(&excluded).ok()) {
                Some(excluded) => self.symbols.code_symbol(Exclusion::new(distribution, excluded), symbol),
                None => self.symbols.code_symbol(distribution, symbol),
            };
            if let Some(&value) = values.get(symbol) {
                return value;
            }
        }
        field.code_literal(&mut self.symbols, value)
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
