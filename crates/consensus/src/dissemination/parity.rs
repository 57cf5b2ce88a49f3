//! A linear code over one plan's chunks, by which relays complete them for all nodes at once (rule D10).
//!
//! The next proposal then names the chunks of a small block, and a manifest those of a large one. Nothing here is trusted: the leader checks
//! each chunk's MAC, and a voter the proposal's identifier.

use std::ops::Range;

use reed_solomon_erasure::galois_8::mul_slice_xor;
use slotledger_crypto::NodeIndex;

use super::elimination::Elimination;
use crate::batch::{CONTENTION_CHUNK_BYTES, ChunkSpec, MAC_BYTES, MAX_CHUNK_BYTES};
use crate::wire::{PARITY_HEADER_BYTES, Parity, Rows};

/// The sizes of a source or parity symbol. Each pads a full chunk by at most 5%. A code has the first size with which
/// it has at most [`MAX_SOURCE_COUNT`] source symbols.
const SYMBOL_SIZES: [usize; 6] = [4, 8, 11, 15, 22, MAX_CHUNK_BYTES / 2];
const MAX_SOURCE_COUNT: usize = 1200;
/// The most chunks of a plan with parity.
const MAX_CHUNK_COUNT: usize = 480;
/// The most chunks, and source symbols of granted chunks, of a small block.
const MAX_SMALL_CHUNK_COUNT: usize = 96;
const MAX_SMALL_SOURCE_COUNT: usize = 300;
/// The most parity frames that a node keeps, symbols of each, and unknown symbols. They bound the work of a decoding.
const MAX_PARITY_COUNT: usize = 160;
const MAX_PARITY_SYMBOL_COUNT: usize = 64;
const MAX_UNKNOWN_COUNT: usize = 600;
/// A decoding takes the latest frames, until it has this many more equations than unknowns.
const SPARE_EQUATION_COUNT: usize = 96;
/// The seed of the parity in a proposal. The seed of a frame is its repair index, which is never 0.
const PROPOSAL_SEED: u16 = 0;

/// A chunk with zeros appended, up to whole symbols of its window's size.
pub type Vector = Vec<u8>;

#[derive(Clone)]
struct Source {
    /// The sender. In a contention window, the chunk's first byte names it.
    depot: Option<NodeIndex>,
    byte_count: usize,
    /// The indexes of its symbols among those of all sources.
    symbols: Range<usize>,
    vector: Option<Vector>,
}

impl Source {
    /// Returns the depot and the rows of `vector`, if that is a whole unsigned batch whose rows end with no zero.
    fn parse_batch<'a>(&self, vector: &'a [u8]) -> Option<(NodeIndex, &'a [u8])> {
        let (depot, sealed) = match self.depot {
            Some(depot) => (depot, vector),
            None => vector.split_first().map(|(&low_byte, sealed)| (low_byte.into(), sealed))?,
        };
        Some((depot, strip_zeros(sealed.get(MAC_BYTES..)?)))
    }
}

fn strip_zeros(bytes: &[u8]) -> &[u8] {
    &bytes[..bytes.iter().rposition(|&byte| byte != 0).map_or(0, |index| index + 1)]
}

/// Adds the products of `coefficients` and the symbols of `vector` to `sum`.
fn add_products(coefficients: &[u8], vector: &[u8], sum: &mut [u8]) {
    for (&coefficient, symbol) in coefficients.iter().zip(vector.chunks(sum.len())) {
        mul_slice_xor(coefficient, symbol, sum);
    }
}

/// The chunks and the parity that a node has heard of one plan.
#[derive(Clone)]
pub struct ChunkCode {
    /// Tells the plan from the one before, for parity in owner windows.
    tag: u8,
    sources: Vec<Source>,
    source_symbol_count: usize,
    symbol_bytes: usize,
    is_small: bool,
    parities: Vec<(u16, Parity)>,
}

impl ChunkCode {
    /// Returns the code over `chunks` and `contention_count` contention windows, or `None` if they are too many.
    pub fn new(tag: u8, chunks: &[ChunkSpec], contention_count: usize) -> Option<Self> {
        let granted = chunks.iter().map(|chunk| (Some(chunk.depot), chunk.range.len()));
        let contended = std::iter::repeat_n((None, CONTENTION_CHUNK_BYTES), contention_count);
        let sizes = Vec::from_iter(granted.chain(contended).take(MAX_CHUNK_COUNT + 1));
        let count_symbols = |sizes: &[(_, usize)], symbol_bytes| -> usize {
            sizes.iter().map(|(_, byte_count)| byte_count.div_ceil(symbol_bytes)).sum()
        };
        let is_bounded = |&symbol_bytes: &usize| {
            sizes.len() <= MAX_CHUNK_COUNT && (1..=MAX_SOURCE_COUNT).contains(&count_symbols(&sizes, symbol_bytes))
        };
        let symbol_bytes = SYMBOL_SIZES.into_iter().find(is_bounded)?;
        let is_small = sizes.len() <= MAX_SMALL_CHUNK_COUNT
            && count_symbols(&sizes[..chunks.len()], SYMBOL_SIZES[0]) <= MAX_SMALL_SOURCE_COUNT;
        let mut source_symbol_count = 0;
        let sources = Vec::from_iter(sizes.into_iter().map(|(depot, byte_count)| {
            let symbols = source_symbol_count..source_symbol_count + byte_count.div_ceil(symbol_bytes);
            source_symbol_count = symbols.end;
            Source { depot, byte_count, symbols, vector: None }
        }));
        Some(Self { tag, sources, source_symbol_count, symbol_bytes, is_small, parities: Vec::new() })
    }

    /// Returns whether the proposal may name the chunks. Otherwise every node decodes them before the proposal.
    pub fn is_small(&self) -> bool {
        self.is_small
    }

    /// Returns the bits per chunk in a parity frame. The chunks of a large block seldom end with unused symbols.
    fn get_code_bits(&self) -> usize {
        if self.is_small { 2 } else { 1 }
    }

    /// Returns the size of a parity frame with `symbol_count` symbols.
    pub fn count_frame_bytes(&self, symbol_count: usize) -> usize {
        PARITY_HEADER_BYTES + (self.sources.len() * self.get_code_bits()).div_ceil(8) + symbol_count * self.symbol_bytes
    }

    /// Reverses [`Self::count_frame_bytes`].
    pub fn count_fitting_symbols(&self, body_bytes: usize) -> Option<usize> {
        Some((body_bytes.checked_sub(self.count_frame_bytes(0))? / self.symbol_bytes).min(MAX_PARITY_SYMBOL_COUNT))
    }

    /// Returns the number of source symbols of each chunk.
    pub fn list_symbol_counts(&self) -> impl Iterator<Item = usize> {
        self.sources.iter().map(|source| source.symbols.len())
    }

    /// Returns whether the parity covers unknown symbols, and has one more than those, which exposes a wrong frame.
    pub fn may_be_solvable(&self) -> bool {
        let unknown_count: usize = self.count_unknown_symbols(&Vec::from_iter(&self.parities)).iter().sum();
        let byte_count: usize = self.parities.iter().map(|(_, parity)| parity.symbols.len()).sum();
        (1..byte_count / self.symbol_bytes).contains(&unknown_count)
    }

    /// Returns the number of source symbols of the granted chunks.
    pub fn count_granted_symbols(&self) -> usize {
        self.sources.iter().filter(|source| source.depot.is_some()).map(|source| source.symbols.len()).sum()
    }

    /// Returns the number of parity frames that were heard.
    pub fn count_parities(&self) -> usize {
        self.parities.len()
    }

    /// Returns whether some parity covers a chunk that is unknown.
    pub fn lacks_covered_chunk(&self) -> bool {
        let is_covered = |index| self.parities.iter().any(|(_, parity)| self.count_covered_symbols(parity, index) > 0);
        self.sources.iter().enumerate().any(|(index, source)| source.vector.is_none() && is_covered(index))
    }

    /// Adds the `data` of the chunk with `index`, unless it exceeds its window.
    pub fn add_chunk(&mut self, index: u16, data: &[u8]) {
        if let Some(source) = self.sources.get_mut(usize::from(index)).filter(|source| data.len() <= source.byte_count)
        {
            let mut vector = data.to_vec();
            vector.resize(source.symbols.len() * self.symbol_bytes, 0);
            source.vector = Some(vector);
        }
    }

    /// Adds `parity` with the coefficients of `seed`.
    pub fn add_parity(&mut self, seed: u16, parity: Parity) {
        if parity.tag == self.tag && self.parities.len() < MAX_PARITY_COUNT {
            self.parities.push((seed, parity));
        }
    }

    /// Returns parity over the chunks that this node has, for a frame of `body_bytes`.
    pub fn create_parity(&self, seed: u16, body_bytes: usize) -> Option<Parity> {
        // The frame has no codes after the last chunk that was heard.
        let chunk_count = self.sources.iter().rposition(|source| source.vector.is_some())? + 1;
        let vectors = Vec::from_iter(self.sources[..chunk_count].iter().map(|source| source.vector.as_ref()));
        let header_bytes = PARITY_HEADER_BYTES + (chunk_count * self.get_code_bits()).div_ceil(8);
        let symbol_count = body_bytes.checked_sub(header_bytes)? / self.symbol_bytes;
        (symbol_count > 0).then(|| self.encode_vectors(&vectors, seed, symbol_count))
    }

    /// Returns the chunks that the parity adds, each with its index and without its last zeros, or `None` if it is wrong.
    pub fn recover_chunks(&self) -> Option<Vec<(u16, Vec<u8>)>> {
        let vectors = self.solve_vectors(&Vec::from_iter(&self.parities))?;
        let new_vectors = (0..).zip(&self.sources).zip(vectors).filter(|((_, source), _)| source.vector.is_none());
        Some(new_vectors.filter_map(|((index, _), vector)| Some((index, strip_zeros(&vector?).to_vec()))).collect())
    }

    /// Returns the mean and the variance of the number of symbols that a node lacks, if it loses a share `loss` of the chunks.
    pub fn estimate_unknown_symbols(&self, loss: f32) -> (f32, f32) {
        let count_symbols = |source: &Source| match &source.vector {
            Some(vector) => {
                strip_zeros(vector).len().div_ceil(self.symbol_bytes).max(source.symbols.len().saturating_sub(2))
            }
            None => 0,
        };
        self.sources.iter().map(|source| count_symbols(source) as f32).fold((0.0, 0.0), |(mean, variance), count| {
            (mean + loss * count, variance + loss * (1.0 - loss) * count * count)
        })
    }

    /// Removes from `rows` the batches that equal a chunk. Returns `symbol_count` symbols of parity over those chunks.
    pub fn remove_batches(&self, rows: &mut Rows, symbol_count: usize) -> Parity {
        let mut batches: Vec<_> = rows.depots.iter().zip(std::mem::take(&mut rows.batches)).collect();
        let vectors = Vec::from_iter(self.sources.iter().map(|source| {
            let batch = source.parse_batch(source.vector.as_ref()?)?;
            batches.remove(batches.iter().position(|(depot, rows)| batch == (*depot, rows))?);
            source.vector.as_ref()
        }));
        rows.depots = batches.iter().map(|(depot, _)| *depot).collect();
        rows.batches = batches.into_iter().map(|(_, rows)| rows).collect();
        self.encode_vectors(&vectors, PROPOSAL_SEED, symbol_count)
    }

    /// Reverses [`Self::remove_batches`]. Returns `None` while a chunk is unknown.
    pub fn restore_batches(&self, rows: &Rows, parity: &Parity) -> Option<Rows> {
        let own_parity = (PROPOSAL_SEED, parity.clone());
        let vectors = self.solve_vectors(&Vec::from_iter(self.parities.iter().chain([&own_parity])))?;
        let mut batches: Vec<_> = rows.depots.iter().zip(rows.batches.iter().map(Vec::as_slice)).collect();
        for (index, (source, vector)) in self.sources.iter().zip(&vectors).enumerate() {
            if self.count_covered_symbols(parity, index) > 0 {
                batches.push(source.parse_batch(vector.as_ref()?)?);
            }
        }
        batches.sort_unstable();
        let depots = batches.iter().map(|(depot, _)| *depot).collect();
        Some(Rows { depots, batches: batches.into_iter().map(|(_, rows)| rows.to_vec()).collect() })
    }

    /// Returns how many symbols of the chunk with `index` are in `parity`. Code 0 leaves the chunk out, and codes 1 to 3
    /// leave out its last 0 to 2 symbols, which are zero.
    fn count_covered_symbols(&self, parity: &Parity, index: usize) -> usize {
        let (code_bits, first_bit) = (self.get_code_bits(), index * self.get_code_bits());
        match parity.codes.get(first_bit / 8).map_or(0, |&byte| usize::from(byte >> (first_bit % 8)) % (1 << code_bits))
        {
            0 => 0,
            code => self.sources[index].symbols.len().saturating_sub(code - 1),
        }
    }

    /// Returns the coefficients of all source symbols, for each of `symbol_count` parity symbols.
    fn derive_coefficients(&self, seed: u16, symbol_count: usize) -> Vec<u8> {
        let mut coefficients = vec![0; symbol_count.min(MAX_PARITY_SYMBOL_COUNT) * self.source_symbol_count];
        blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut coefficients);
        coefficients
    }

    fn encode_vectors(&self, vectors: &[Option<&Vector>], seed: u16, symbol_count: usize) -> Parity {
        let (code_bits, symbol_bytes) = (self.get_code_bits(), self.symbol_bytes);
        let get_code = |vector: &Option<&Vector>| {
            let count_zero_symbols = |vector: &Vector| (vector.len() - strip_zeros(vector).len().max(1)) / symbol_bytes;
            vector.map_or(0, |vector| (1 + count_zero_symbols(vector)).min((1 << code_bits) - 1) as u8)
        };
        let pack_codes =
            |group: &[_]| (0..).zip(group).map(|(index, vector)| get_code(vector) << (code_bits * index)).sum();
        let coefficients = self.derive_coefficients(seed, symbol_count);
        let symbols = coefficients.chunks(self.source_symbol_count).flat_map(|row| {
            let mut sum = vec![0; symbol_bytes];
            for (source, vector) in self.sources.iter().zip(vectors) {
                vector.iter().for_each(|vector| add_products(&row[source.symbols.clone()], vector, &mut sum));
            }
            sum
        });
        let codes = vectors.chunks(8 / code_bits).map(pack_codes).collect();
        Parity { tag: self.tag, codes, symbols: symbols.collect() }
    }

    /// Returns for each chunk how many of its symbols are unknown and in some of `parities`.
    fn count_unknown_symbols(&self, parities: &[&(u16, Parity)]) -> Vec<usize> {
        let count_unknowns = |(index, source): (usize, &Source)| match source.vector {
            Some(_) => 0,
            None => parities.iter().map(|(_, parity)| self.count_covered_symbols(parity, index)).max().unwrap_or(0),
        };
        self.sources.iter().enumerate().map(count_unknowns).collect()
    }

    /// Returns the chunks that were heard, or that `parities` determine. Returns `None` if the parity of a large block
    /// contradicts itself or the chunks. A wrong chunk would make a node need the whole proposal.
    fn solve_vectors(&self, parities: &[&(u16, Parity)]) -> Option<Vec<Option<Vector>>> {
        let unknown_counts = self.count_unknown_symbols(parities);
        let width = unknown_counts.iter().sum::<usize>();
        let mut rows = Vec::new();
        for (seed, parity) in parities.iter().rev() {
            let covered_counts =
                Vec::from_iter((0..self.sources.len()).map(|index| self.count_covered_symbols(parity, index)));
            let is_useful = covered_counts.iter().zip(&unknown_counts).any(|(covered, unknown)| covered * unknown > 0);
            if !is_useful || rows.len() >= width + SPARE_EQUATION_COUNT || width > MAX_UNKNOWN_COUNT {
                continue;
            }
            let coefficients = self.derive_coefficients(*seed, parity.symbols.len() / self.symbol_bytes);
            let symbols = parity.symbols.chunks(self.symbol_bytes);
            for (symbol, coefficients) in symbols.zip(coefficients.chunks(self.source_symbol_count)) {
                let (mut row, mut column) = ([&vec![0; width], symbol].concat(), 0);
                for (index, source) in self.sources.iter().enumerate() {
                    let coefficients = &coefficients[source.symbols.start..][..covered_counts[index]];
                    match &source.vector {
                        Some(vector) => add_products(coefficients, vector, &mut row[width..]),
                        None => row[column..][..coefficients.len()].copy_from_slice(coefficients),
                    }
                    column += unknown_counts[index];
                }
                rows.push(row);
            }
        }
        let (elimination, is_consistent) = Elimination::from_rows(rows, width);
        let mut columns = 0..0;
        let find_vector = |(source, &unknown_count): (&Source, &usize)| {
            columns = columns.end..columns.end + unknown_count;
            if unknown_count == 0 {
                return source.vector.clone();
            }
            let symbols: Option<Vec<_>> = columns.clone().map(|column| elimination.find_solution(column)).collect();
            let mut vector = symbols?.concat();
            vector.resize(source.symbols.len() * self.symbol_bytes, 0);
            Some(vector)
        };
        (is_consistent || self.is_small).then(|| self.sources.iter().zip(&unknown_counts).map(find_vector).collect())
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    /// The chunk with index 10 is one of depot 77 in a contention window.
    fn create_chunk(index: u16) -> Vec<u8> {
        if index == 10 { vec![77, 1, 2, 3] } else { vec![index as u8 + 1; 5 + usize::from(index)] }
    }

    /// Returns the code of a node that has heard the chunks for which `is_heard` holds.
    fn create_code(is_heard: fn(u16) -> bool) -> ChunkCode {
        let create_spec = |depot| ChunkSpec { depot, range: 0..16, is_confirmation: false };
        let mut code = ChunkCode::new(7, &Vec::from_iter((0..10).map(create_spec)), 2).unwrap();
        (0..=10).filter(|&index| is_heard(index)).for_each(|index| code.add_chunk(index, &create_chunk(index)));
        code
    }

    #[test]
    fn parity_of_two_relays_recovers_the_chunks_that_either_has_heard() {
        let mut leader = create_code(|index| (4..10).contains(&index));
        leader.add_parity(600, create_code(|index| index % 2 == 0).create_parity(600, 40).unwrap());
        leader.add_parity(601, create_code(|index| index != 0).create_parity(601, 40).unwrap());
        assert_eq!(leader.recover_chunks().unwrap(), [0, 1, 2, 3, 10].map(|index| (index, create_chunk(index))));
    }

    #[test]
    fn voter_restores_the_rows_once_it_has_enough_parity() {
        let granted = (0..10).map(|index| create_chunk(index)[MAC_BYTES..].to_vec());
        let batches = granted.chain([vec![99], vec![3]]).collect();
        let expected = Rows { depots: (0..=10).chain([77]).collect(), batches };
        let (leader, mut voter, mut rows) = (create_code(|_| true), create_code(|index| index > 2), expected.clone());
        let parity = leader.remove_batches(&mut rows, 2);
        assert_eq!((rows.batches.len(), voter.restore_batches(&rows, &parity)), (1, None));
        voter.add_parity(601, Parity { tag: 8, ..leader.create_parity(601, 60).unwrap() });
        assert_eq!(voter.restore_batches(&rows, &parity), None, "the parity is of another plan");
        voter.add_parity(601, leader.create_parity(601, 60).unwrap());
        assert_eq!(voter.restore_batches(&rows, &parity), Some(expected));
    }

    #[test]
    fn node_completes_a_large_block_from_the_parity_of_relays_that_each_lack_a_third() {
        let create_chunk = |index: u16| Vec::from_iter((0..1 + index % 86).map(|offset| (index + offset) as u8 | 1));
        let create_spec =
            |index| ChunkSpec { depot: index, range: 0..create_chunk(index).len(), is_confirmation: false };
        let create_code = |seed: u16| {
            let mut code = ChunkCode::new(7, &Vec::from_iter((0..250).map(create_spec)), 0).unwrap();
            let is_heard = |index: &u16| blake3::hash(&(seed * 250 + index).to_le_bytes()).as_bytes()[0] > 85;
            (0..250).filter(is_heard).for_each(|index| code.add_chunk(index, &create_chunk(index)));
            code
        };
        let (mut node, relays) = (create_code(0), Vec::from_iter((1..9).map(create_code)));
        let missing_indexes = (0..250).filter(|&index| node.sources[usize::from(index)].vector.is_none());
        let expected = Vec::from_iter(missing_indexes.map(|index| (index, create_chunk(index))));
        assert!(!node.is_small());
        for (seed, relay) in (600..622).zip(relays.iter().cycle()) {
            assert!(seed > 612 || !node.may_be_solvable(), "seed {seed}");
            let parity = relay.create_parity(seed, 250).unwrap();
            assert!(crate::wire::Frame::Parity(parity.clone()).to_bytes().len() <= 250);
            node.add_parity(seed, parity);
        }
        assert!(node.may_be_solvable());
        assert_eq!(node.recover_chunks(), Some(expected));
        node.parities[20].1.symbols[0] ^= 1;
        assert_eq!(node.recover_chunks(), None);
    }

    proptest! {
        #[test]
        fn arbitrary_parity_causes_no_panic(frames in vec((vec(any::<u8>(), 0..6), vec(any::<u8>(), 0..250)), 1..20)) {
            let mut code = create_code(|index| index % 3 == 0);
            for (seed, (codes, symbols)) in (600..).zip(frames) {
                let parity = Parity { tag: 7, codes, symbols };
                code.restore_batches(&Rows::default(), &parity);
                code.add_parity(seed, parity);
                prop_assert!(code.recover_chunks().unwrap().iter().all(|(_, data)| data.len() <= 16));
            }
        }
    }
}
