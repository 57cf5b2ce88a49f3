//! Names the chunks that a parity frame of a large block covers (rule D10).
//!
//! A *band* runs downward from one chunk, and wraps around. Its first byte is half of that chunk's index. The
//! Rice-coded lengths of the runs of covered chunks follow, and one chunk is left out between two runs. That takes 0.9
//! bits per chunk at 30% loss, and three bytes in all if the sender has every chunk.

use crate::wire::packed::{pack_numbers, unpack_numbers};

/// The most chunks that a band can address.
pub const MAX_CHUNK_COUNT: usize = 512;

fn iter_indexes(first_byte: u8, chunk_count: usize) -> impl Iterator<Item = usize> {
    let end = chunk_count.min(2 * usize::from(first_byte) + 2);
    (0..end).rev().chain((end..chunk_count).rev())
}

/// Returns the longest band of at most `max_bytes`, but of one run at least, that covers the chunks with `flags` from
/// about `first_index` downward.
pub fn encode_band(flags: &[bool], first_index: usize, max_bytes: usize) -> Vec<u8> {
    let first_byte = (first_index / 2) as u8;
    let flags = Vec::from_iter(iter_indexes(first_byte, flags.len()).map(|index| flags[index]));
    let mut runs = Vec::from_iter(flags.split(|&flag| !flag).map(<[bool]>::len));
    runs.truncate(runs.iter().rposition(|&run| run > 0).map_or(0, |index| index + 1));
    let run_counts = Vec::from_iter(2..=runs.len());
    let run_count = 1 + run_counts.partition_point(|&count| pack_numbers(&runs[..count]).len() < max_bytes);
    [vec![first_byte], pack_numbers(&runs[..run_count.min(runs.len())])].concat()
}

/// Returns for each of `chunk_count` chunks whether the band in `codes` covers it.
pub fn decode_band(codes: &[u8], chunk_count: usize) -> Vec<bool> {
    let mut flags = vec![false; chunk_count];
    if let Some((&first_byte, runs)) = codes.split_first() {
        let band = unpack_numbers(runs).flat_map(|run| std::iter::repeat_n(true, run).chain([false]));
        iter_indexes(first_byte, chunk_count).zip(band).for_each(|(index, flag)| flags[index] = flag);
    }
    flags
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn band_of_all_chunks_takes_three_bytes() {
        assert_eq!(encode_band(&[true; 300], 77, usize::MAX).len(), 3);
    }

    proptest! {
        #[test]
        fn band_covers_only_flagged_chunks_and_all_of_them_if_it_has_room(
            flags in vec(prop::bool::weighted(0.7), 1..=MAX_CHUNK_COUNT),
            index: prop::sample::Index,
            max_bytes in 3..30_usize,
        ) {
            let [full, short] = [usize::MAX, max_bytes].map(|bytes| encode_band(&flags, index.index(flags.len()), bytes));
            prop_assert_eq!(&decode_band(&full, flags.len()), &flags);
            prop_assert!(short.len() <= max_bytes);
            prop_assert!(decode_band(&short, flags.len()).iter().zip(&flags).all(|(covered, flag)| covered <= flag));
        }
    }
}
