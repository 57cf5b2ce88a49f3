//! A distribution without one symbol that is known not to occur.

use std::{borrow::Borrow, num::NonZeroU32};

use constriction::stream::model::{ContiguousCategoricalEntropyModel, DecoderModel, EncoderModel, EntropyModel};

use crate::coder::PRECISION;

pub type Distribution = ContiguousCategoricalEntropyModel<u32, Vec<u32>, PRECISION>;

const TOTAL: u64 = 1 << PRECISION;

/// Shares the probability of the excluded symbol among the others. That symbol keeps the least probability, so that
/// the result is a valid model even if only one other symbol remains.
pub struct Exclusion<'a> {
    distribution: &'a Distribution,
    /// The left cumulative of the excluded symbol, and the probability that it loses.
    start: u64,
    removed: u64,
}

impl<'a> Exclusion<'a> {
    pub fn new(distribution: &'a Distribution, excluded_symbol: usize) -> Self {
        let (start, probability) =
            distribution.left_cumulative_and_probability(excluded_symbol).expect("excluded_symbol is in the alphabet");
        Self { distribution, start: start.into(), removed: u64::from(probability.get()) - 1 }
    }

    /// Maps a `cumulative` at a boundary between two symbols of the distribution. It is strictly increasing.
    fn scale_cumulative(&self, cumulative: u64) -> u32 {
        let cumulative = if cumulative > self.start { cumulative - self.removed } else { cumulative };
        (cumulative * TOTAL).div_ceil(TOTAL - self.removed) as u32
    }

    fn scale_interval(&self, start: u32, probability: NonZeroU32) -> (u32, NonZeroU32) {
        let [start, end] = [start, start + probability.get()].map(|bound| self.scale_cumulative(bound.into()));
        (start, NonZeroU32::new(end - start).expect("scale_cumulative is strictly increasing"))
    }
}

impl EntropyModel<PRECISION> for Exclusion<'_> {
    type Symbol = usize;
    type Probability = u32;
}

impl EncoderModel<PRECISION> for Exclusion<'_> {
    fn left_cumulative_and_probability(&self, symbol: impl Borrow<usize>) -> Option<(u32, NonZeroU32)> {
        let (start, probability) = self.distribution.left_cumulative_and_probability(symbol)?;
        Some(self.scale_interval(start, probability))
    }
}

impl DecoderModel<PRECISION> for Exclusion<'_> {
    fn quantile_function(&self, quantile: u32) -> (usize, u32, NonZeroU32) {
        let quantile = u64::from(quantile) * (TOTAL - self.removed) / TOTAL;
        let quantile = if quantile > self.start { quantile + self.removed } else { quantile };
        let (symbol, start, probability) = self.distribution.quantile_function(quantile as u32);
        let (start, probability) = self.scale_interval(start, probability);
        (symbol, start, probability)
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    proptest! {
        #[test]
        fn intervals_partition_the_range_and_decode_to_their_symbols(
            probabilities in vec(prop_oneof![1..4_u32, 1..1_u32 << 21], 1..8),
            index: prop::sample::Index,
        ) {
            let distribution = Distribution::from_nonzero_fixed_point_probabilities(&probabilities, true).unwrap();
            let exclusion = Exclusion::new(&distribution, index.index(probabilities.len() + 1));
            let mut expected_start = 0;
            for symbol in 0..=probabilities.len() {
                let (start, probability) = exclusion.left_cumulative_and_probability(symbol).unwrap();
                prop_assert_eq!(start, expected_start);
                expected_start += probability.get();
                for quantile in [start, expected_start - 1] {
                    prop_assert_eq!(exclusion.quantile_function(quantile), (symbol, start, probability));
                }
            }
            prop_assert_eq!(u64::from(expected_start), TOTAL);
        }
    }
}
