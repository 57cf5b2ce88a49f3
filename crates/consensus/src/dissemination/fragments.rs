//! Combinations that are shorter than a symbol, which fit in the spare bytes of an owner's vote (rule D12).
//!
//! Each source symbol is cut into pieces of the fragment's size, and a fragment combines all pieces of the object. A
//! symbol is one equation for each of its pieces, so a few fragments replace one symbol.

use reed_solomon_erasure::galois_8::mul_slice_xor;

use super::elimination::{derive_coefficients, solve_equations};
use crate::wire::{Fragment, Symbol};

/// The most pieces of an object with fragments. It bounds the work of a decoding.
pub const MAX_PIECE_COUNT: usize = 128;
/// The most fragments that a decoder keeps.
const MAX_FRAGMENT_COUNT: usize = 32;

/// Returns the pieces of `symbol`. The last is padded with zeros to `piece_bytes`.
fn list_pieces(symbol: &[u8], piece_bytes: usize) -> impl Iterator<Item = Vec<u8>> {
    symbol.chunks(piece_bytes).map(move |piece| [piece, &vec![0; piece_bytes - piece.len()]].concat())
}

/// Returns the combination with `index` of the pieces of `sources`, or `None` if they exceed [`MAX_PIECE_COUNT`].
pub(super) fn combine_pieces(sources: &[u8], symbol_bytes: usize, piece_bytes: usize, index: u16) -> Option<Vec<u8>> {
    let pieces = Vec::from_iter(sources.chunks(symbol_bytes).flat_map(|source| list_pieces(source, piece_bytes)));
    let mut data = vec![0; piece_bytes];
    for (piece, coefficient) in pieces.iter().zip(derive_coefficients(index, pieces.len())) {
        mul_slice_xor(coefficient, piece, &mut data);
    }
    (pieces.len() <= MAX_PIECE_COUNT).then_some(data)
}

/// The fragments of one object that a node has received, each with its index, the newest first.
#[derive(Clone, Debug, Default)]
pub(super) struct Fragments(Vec<(u16, Fragment)>);

impl Fragments {
    pub fn add_fragment(&mut self, index: u16, fragment: Fragment) {
        self.0.truncate(MAX_FRAGMENT_COUNT - 1);
        self.0.insert(0, (index, fragment));
    }

    /// Returns the concatenated sources that `symbols` and the newest fragments determine. A wrong fragment therefore
    /// spoils only the attempts that need it.
    pub fn solve_sources(&self, symbols: &[&Symbol]) -> Option<Vec<u8>> {
        let (first, piece_bytes) = (symbols.first()?, self.0.first()?.1.data.len());
        let (source_count, symbol_bytes) = (usize::from(first.source_count), first.data.len());
        let pieces_per_symbol = symbol_bytes.checked_next_multiple_of(piece_bytes)? / piece_bytes;
        let piece_count =
            Some(source_count * pieces_per_symbol).filter(|count| (1..=MAX_PIECE_COUNT).contains(count))?;
        let symbol_rows = symbols.iter().take(source_count).flat_map(|symbol| {
            let coefficients = derive_coefficients(symbol.index, source_count);
            list_pieces(&symbol.data, piece_bytes).enumerate().map(move |(offset, piece)| {
                let mut row = [vec![0; piece_count], piece].concat();
                let columns = row[offset..piece_count].iter_mut().step_by(pieces_per_symbol);
                columns.zip(&coefficients).for_each(|(column, &coefficient)| *column = coefficient);
                row
            })
        });
        let fragment_rows = (self.0.iter().filter(|(_, fragment)| fragment.data.len() == piece_bytes))
            .map(|(index, fragment)| [&derive_coefficients(*index, piece_count)[..], &fragment.data].concat());
        let pieces = solve_equations(symbol_rows.chain(fragment_rows), piece_count)?;
        Some(
            pieces
                .chunks(pieces_per_symbol * piece_bytes)
                .flat_map(|source| &source[..symbol_bytes])
                .copied()
                .collect(),
        )
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;
    use slotledger_crypto::NodeSet;

    use crate::dissemination::erasure::{Decoder, Encoder};
    use crate::wire::{Fragment, ObjectKind};

    /// Returns an object of five symbols of three pieces each, and a decoder that lacks one symbol.
    fn create_incomplete_decoder() -> (Encoder, Decoder) {
        let encoder = Encoder::new(ObjectKind::Plan, &Vec::from_iter(0..=255), 56).unwrap();
        let (mut decoder, mut rng) = (Decoder::default(), ChaCha8Rng::seed_from_u64(1));
        for index in [0, 3, 7, 9] {
            assert!(decoder.add_symbol(None, encoder.encode_symbol(index), &NodeSet::new(), &mut rng).is_none());
        }
        (encoder, decoder)
    }

    #[test]
    fn three_fragments_in_a_row_replace_a_symbol_even_after_a_wrong_one() {
        for (wrong_index, expected_index) in [(0, 602), (601, 604)] {
            let (encoder, mut decoder) = create_incomplete_decoder();
            let (index, object) = (600..610)
                .find_map(|index| {
                    let mut fragment = encoder.encode_fragment(index, 24).unwrap();
                    fragment.data[0] ^= u8::from(index == wrong_index);
                    Some((index, decoder.add_fragment(index, fragment)?))
                })
                .unwrap();
            assert_eq!((index, object.object()), (expected_index, encoder.object()));
        }
    }

    proptest! {
        #[test]
        fn arbitrary_fragments_yield_no_other_object(fragments in vec((any::<u16>(), vec(any::<u8>(), 0..40)), 1..50)) {
            let (encoder, mut decoder) = create_incomplete_decoder();
            for (index, data) in fragments {
                let object = decoder.add_fragment(index, Fragment { object_tag: [0; 2], data });
                prop_assert!(object.is_none_or(|object| object.id() == encoder.id()));
            }
        }
    }
}
