//! A linear code over one plan's chunks, by which relays complete them for all nodes at once (rule D10).
//!
//! The next proposal then names the chunks instead of repeating their rows. Nothing here is trusted: the leader checks
//! each chunk's MAC, and a voter the proposal's identifier.

use reed_solomon_erasure::galois_8::mul;
use slotledger_crypto::NodeIndex;

use super::elimination::Elimination;
use crate::batch::{CONTENTION_CHUNK_BYTES, ChunkSpec, MAC_BYTES};
use crate::wire::{PARITY_HEADER_BYTES, Parity, Rows};

/// The size of a source or parity symbol.
const SYMBOL_BYTES: usize = 4;
/// The most chunks and source symbols of a plan with parity.
const MAX_CHUNK_COUNT: usize = 96;
const MAX_SOURCE_COUNT: usize = 480;
/// The most parity frames that a node keeps, symbols of each, and unknown symbols. They bound the work of a decoding.
const MAX_PARITY_COUNT: usize = 16;
const MAX_PARITY_SYMBOL_COUNT: usize = 48;
const MAX_UNKNOWN_COUNT: usize = 160;
/// The seed of the parity in a proposal. The seed of a frame is its repair index, which is never 0.
const PROPOSAL_SEED: u16 = 0;

/// A chunk with zeros appended, up to whole symbols of its window's size.
pub type Vector = Vec<u8>;

#[derive(Clone)]
struct Source {
    /// The sender. In a contention window, the chunk's first byte names it.
    depot: Option<NodeIndex>,
    byte_count: usize,
    /// The index of its first symbol among those of all sources.
    first_symbol: usize,
    vector: Option<Vector>,
}

impl Source {
    fn count_symbols(&self) -> usize {
        self.byte_count.div_ceil(SYMBOL_BYTES)
    }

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
    for (&coefficient, symbol) in coefficients.iter().zip(vector.chunks(SYMBOL_BYTES)) {
        sum.iter_mut().zip(symbol).for_each(|(sum, &byte)| *sum ^= mul(coefficient, byte));
    }
}

/// The chunks and the parity that a node has heard of one plan.
#[derive(Clone)]
pub struct ChunkCode {
    /// Tells the plan from the one before, for parity in owner windows.
    tag: u8,
    sources: Vec<Source>,
    source_symbol_count: usize,
    parities: Vec<(u16, Parity)>,
}

impl ChunkCode {
    /// Returns the code over `chunks` and `contention_count` contention windows, or `None` if they are too many.
    pub fn new(tag: u8, chunks: &[ChunkSpec], contention_count: usize) -> Option<Self> {
        let granted = chunks.iter().map(|chunk| (Some(chunk.depot), chunk.range.len()));
        let contended = std::iter::repeat_n((None, CONTENTION_CHUNK_BYTES), contention_count);
        let mut source_symbol_count = 0;
        let sources = Vec::from_iter(granted.chain(contended).take(MAX_CHUNK_COUNT + 1).map(|(depot, byte_count)| {
            let source = Source { depot, byte_count, first_symbol: source_symbol_count, vector: None };
            source_symbol_count += source.count_symbols();
            source
        }));
        let is_bounded = sources.len() <= MAX_CHUNK_COUNT && (1..=MAX_SOURCE_COUNT).contains(&source_symbol_count);
        is_bounded.then_some(Self { tag, sources, source_symbol_count, parities: Vec::new() })
    }

    /// Returns the size of a parity frame with `symbol_count` symbols.
    pub fn count_frame_bytes(&self, symbol_count: usize) -> usize {
        PARITY_HEADER_BYTES + self.sources.len().div_ceil(4) + symbol_count * SYMBOL_BYTES
    }

    /// Reverses [`Self::count_frame_bytes`].
    pub fn count_fitting_symbols(&self, body_bytes: usize) -> Option<usize> {
        Some(body_bytes.checked_sub(self.count_frame_bytes(0))? / SYMBOL_BYTES)
    }

    /// Returns the number of source symbols of the granted chunks.
    pub fn count_granted_symbols(&self) -> usize {
        self.sources.iter().filter(|source| source.depot.is_some()).map(Source::count_symbols).sum()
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
            vector.resize(source.count_symbols() * SYMBOL_BYTES, 0);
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
        let symbol_count = self.count_fitting_symbols(body_bytes)?;
        let vectors = Vec::from_iter(self.sources.iter().map(|source| source.vector.as_ref()));
        vectors.iter().any(Option::is_some).then(|| self.encode_vectors(&vectors, seed, symbol_count))
    }

    /// Returns the chunks that the parity adds, each with its index and without its last zeros.
    pub fn recover_chunks(&self) -> Vec<(u16, Vec<u8>)> {
        let vectors = self.solve_vectors(&Vec::from_iter(&self.parities));
        let new_vectors = (0..).zip(&self.sources).zip(vectors).filter(|((_, source), _)| source.vector.is_none());
        new_vectors.filter_map(|((index, _), vector)| Some((index, strip_zeros(&vector?).to_vec()))).collect()
    }

    /// Returns the mean and the variance of the number of symbols that a node lacks, if it loses a share `loss` of the chunks.
    pub fn estimate_unknown_symbols(&self, loss: f32) -> (f32, f32) {
        let count_symbols = |source: &Source| match &source.vector {
            Some(vector) => {
                strip_zeros(vector).len().div_ceil(SYMBOL_BYTES).max(source.count_symbols().saturating_sub(2))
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
        let vectors = self.solve_vectors(&Vec::from_iter(std::iter::once(&own_parity).chain(&self.parities)));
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
        match parity.codes.get(index / 4).map_or(0, |byte| usize::from(byte >> (index % 4 * 2) & 3)) {
            0 => 0,
            code => self.sources[index].count_symbols().saturating_sub(code - 1),
        }
    }

    /// Returns the coefficients of all source symbols, for each of `symbol_count` parity symbols.
    fn derive_coefficients(&self, seed: u16, symbol_count: usize) -> Vec<u8> {
        let mut coefficients = vec![0; symbol_count.min(MAX_PARITY_SYMBOL_COUNT) * self.source_symbol_count];
        blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut coefficients);
        coefficients
    }

    fn encode_vectors(&self, vectors: &[Option<&Vector>], seed: u16, symbol_count: usize) -> Parity {
        let get_code = |vector: &Option<&Vector>| {
            let count_zero_symbols = |vector: &Vector| (vector.len() - strip_zeros(vector).len().max(1)) / SYMBOL_BYTES;
            vector.map_or(0, |vector| 1 + count_zero_symbols(vector).min(2) as u8)
        };
        let pack_codes = |group: &[_]| (0..).zip(group).map(|(index, vector)| get_code(vector) << (2 * index)).sum();
        let coefficients = self.derive_coefficients(seed, symbol_count);
        let symbols = coefficients.chunks(self.source_symbol_count).flat_map(|row| {
            let mut sum = [0; SYMBOL_BYTES];
            for (source, vector) in self.sources.iter().zip(vectors) {
                vector.iter().for_each(|vector| add_products(&row[source.first_symbol..], vector, &mut sum));
            }
            sum
        });
        Parity { tag: self.tag, codes: vectors.chunks(4).map(pack_codes).collect(), symbols: symbols.collect() }
    }

    /// Returns the chunks that were heard, or that `parities` determine.
    fn solve_vectors(&self, parities: &[&(u16, Parity)]) -> Vec<Option<Vector>> {
        let count_unknowns = |(index, source): (usize, &Source)| match source.vector {
            Some(_) => 0,
            None => parities.iter().map(|(_, parity)| self.count_covered_symbols(parity, index)).max().unwrap_or(0),
        };
        let unknown_counts = Vec::from_iter(self.sources.iter().enumerate().map(count_unknowns));
        let width = unknown_counts.iter().sum::<usize>();
        let mut elimination = Elimination::new(width);
        for (seed, parity) in parities {
            if elimination.is_complete() || width > MAX_UNKNOWN_COUNT {
                break;
            }
            let coefficients = self.derive_coefficients(*seed, parity.symbols.len() / SYMBOL_BYTES);
            let rows = coefficients.chunks(self.source_symbol_count);
            for (symbol, coefficients) in parity.symbols.chunks(SYMBOL_BYTES).zip(rows) {
                let (mut row, mut column) = ([&vec![0; width], symbol].concat(), 0);
                for (index, source) in self.sources.iter().enumerate() {
                    let coefficients =
                        &coefficients[source.first_symbol..][..self.count_covered_symbols(parity, index)];
                    match &source.vector {
                        Some(vector) => add_products(coefficients, vector, &mut row[width..]),
                        None => row[column..][..coefficients.len()].copy_from_slice(coefficients),
                    }
                    column += unknown_counts[index];
                }
                elimination.add_row(row);
            }
        }
        let mut columns = 0..0;
        let find_vector = |(source, &unknown_count): (&Source, &usize)| {
            columns = columns.end..columns.end + unknown_count;
            if unknown_count == 0 {
                return source.vector.clone();
            }
            let symbols: Option<Vec<_>> = columns.clone().map(|column| elimination.find_solution(column)).collect();
            let mut vector = symbols?.concat();
            vector.resize(source.count_symbols() * SYMBOL_BYTES, 0);
            Some(vector)
        };
        self.sources.iter().zip(&unknown_counts).map(find_vector).collect()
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
        assert_eq!(leader.recover_chunks(), [0, 1, 2, 3, 10].map(|index| (index, create_chunk(index))));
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

    proptest! {
        #[test]
        fn arbitrary_parity_causes_no_panic(frames in vec((vec(any::<u8>(), 0..6), vec(any::<u8>(), 0..250)), 1..20)) {
            let mut code = create_code(|index| index % 3 == 0);
            for (seed, (codes, symbols)) in (600..).zip(frames) {
                let parity = Parity { tag: 7, codes, symbols };
                code.restore_batches(&Rows::default(), &parity);
                code.add_parity(seed, parity);
                prop_assert!(code.recover_chunks().iter().all(|(_, data)| data.len() <= 16));
            }
        }
    }
}
