//! A linear code over one plan's chunks, by which relays complete them for all nodes at once (rule D10).
//!
//! The next proposal then names the chunks instead of repeating them. Nothing here is trusted: the leader checks each
//! chunk's MAC, and a voter the proposal's identifier.

use std::ops::Range;

use reed_solomon_erasure::galois_8::mul_slice_xor;
use slotledger_crypto::{NodeIndex, NodeSet};

use super::band::{MAX_CHUNK_COUNT, decode_band, encode_band};
use super::elimination::Elimination;
use crate::batch::{CONTENTION_CHUNK_BYTES, ChunkSpec, MAC_BYTES, MAX_CHUNK_BYTES, count_sealed_bytes};
use crate::wire::{PARITY_HEADER_BYTES, Parity, Rows};

/// The sizes of a source or parity symbol, each with the most source symbols of a code. A code has the first that fits.
/// Larger symbols waste airtime on padding, and smaller ones take longer to decode.
const SYMBOL_SIZES: [(usize, usize); 6] =
    [(4, 900), (8, 1600), (11, 2000), (15, 2000), (22, 2000), (MAX_CHUNK_BYTES / 2, 2000)];
/// The most chunks, and source symbols of granted chunks, of a small block.
const MAX_SMALL_CHUNK_COUNT: usize = 96;
const MAX_SMALL_SOURCE_COUNT: usize = 300;
/// The most parity frames that a node keeps, symbols of each, and unknown symbols. They bound the work of a decoding.
const MAX_PARITY_COUNT: usize = 256;
const MAX_PARITY_SYMBOL_COUNT: usize = 64;
const MAX_UNKNOWN_COUNT: usize = 900;
/// A decoding takes the latest frames, until it has this many more equations than unknowns.
const SPARE_EQUATION_COUNT: usize = 192;
/// The seed of the parity in a proposal. The seed of a frame is its repair index, which is never 0.
const PROPOSAL_SEED: u16 = 0;
/// The band of a large block's parity frame takes one part in this many of the frame, and what the symbols leave.
const BAND_SHARE_DIVISOR: usize = 11;
/// The size of a frame that repairs a large block's proposal.
pub const REPAIR_FRAME_BYTES: usize = PARITY_HEADER_BYTES + 66;

/// A chunk with zeros appended, up to whole symbols of its window's size.
pub type Vector = Vec<u8>;

#[derive(Clone)]
struct Source {
    /// The sender. In a contention window, the chunk's first byte names it.
    depot: Option<NodeIndex>,
    /// The bytes before the rows, or 0 if the chunk continues the batch of the source before it.
    header_bytes: usize,
    byte_count: usize,
    /// The indexes of its symbols among those of all sources.
    symbols: Range<usize>,
    vector: Option<Vector>,
    /// Whether `vector` is from parity.
    is_recovered: bool,
}

/// A parity frame that a node has heard.
#[derive(Clone)]
struct Combination {
    seed: u16,
    /// For each chunk, how many of its symbols the frame covers.
    covered_counts: Vec<u8>,
    symbols: Vec<u8>,
}

/// The reason why the chunks that a proposal names are unknown.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RestoreError {
    /// This many more symbols of parity over those chunks would determine them.
    MissingSymbols(usize),
    /// The parity contradicts itself, the chunks or the proposal, or too many chunks are unknown.
    Unsolvable,
}

/// Returns the depot and the rows of the batch in `chunks`, if those rows end with no zero.
fn parse_batch(chunks: &[(&Source, &Vector)]) -> Option<(NodeIndex, Vec<u8>)> {
    let &(first, vector) = chunks.first()?;
    let bytes = Vec::from_iter(chunks.iter().flat_map(|(source, vector)| &vector[..source.byte_count]).copied());
    Some((first.depot.unwrap_or(vector[0].into()), strip_zeros(bytes.get(first.header_bytes..)?).to_vec()))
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
    parities: Vec<Combination>,
}

impl ChunkCode {
    /// Returns the code over `chunks` and `contention_count` contention windows, or `None` if they are too many. The
    /// batches of `signers` start with a signature.
    pub fn new(tag: u8, chunks: &[ChunkSpec], signers: NodeSet, contention_count: usize) -> Option<Self> {
        let granted = chunks.iter().map(|chunk| {
            let is_signed = chunk.is_confirmation || signers.contains(chunk.depot);
            let header_bytes = if chunk.range.start == 0 { count_sealed_bytes(0, is_signed) } else { 0 };
            (Some(chunk.depot), header_bytes, chunk.range.len())
        });
        let contended = std::iter::repeat_n((None, 1 + MAC_BYTES, CONTENTION_CHUNK_BYTES), contention_count);
        let sizes = Vec::from_iter(granted.chain(contended).take(MAX_CHUNK_COUNT + 1));
        let count_symbols = |sizes: &[(_, _, usize)], symbol_bytes| -> usize {
            sizes.iter().map(|(.., byte_count)| byte_count.div_ceil(symbol_bytes)).sum()
        };
        let is_bounded = |&(symbol_bytes, max_count): &(usize, usize)| {
            sizes.len() <= MAX_CHUNK_COUNT && (1..=max_count).contains(&count_symbols(&sizes, symbol_bytes))
        };
        let (symbol_bytes, _) = SYMBOL_SIZES.into_iter().find(is_bounded)?;
        let is_small = sizes.len() <= MAX_SMALL_CHUNK_COUNT
            && count_symbols(&sizes[..chunks.len()], SYMBOL_SIZES[0].0) <= MAX_SMALL_SOURCE_COUNT;
        let mut source_symbol_count = 0;
        let sources = Vec::from_iter(sizes.into_iter().map(|(depot, header_bytes, byte_count)| {
            let symbols = source_symbol_count..source_symbol_count + byte_count.div_ceil(symbol_bytes);
            source_symbol_count = symbols.end;
            Source { depot, header_bytes, byte_count, symbols, vector: None, is_recovered: false }
        }));
        Some(Self { tag, sources, source_symbol_count, symbol_bytes, is_small, parities: Vec::new() })
    }

    /// Returns whether the proposal adds to the parity. Otherwise every node decodes the chunks before the proposal.
    pub fn is_small(&self) -> bool {
        self.is_small
    }

    /// Returns the size of a small block's parity frame with `symbol_count` symbols.
    pub fn count_frame_bytes(&self, symbol_count: usize) -> usize {
        PARITY_HEADER_BYTES + self.sources.len().div_ceil(4) + symbol_count * self.symbol_bytes
    }

    /// Returns the symbols of a frame of `body_bytes`, from a sender that has lost some chunks.
    pub fn count_fitting_symbols(&self, body_bytes: usize) -> Option<usize> {
        let code_bytes = match self.is_small {
            true => self.sources.len().div_ceil(4),
            false => (1 + self.sources.len().div_ceil(8)).min(body_bytes / BAND_SHARE_DIVISOR),
        };
        self.count_frame_symbols(body_bytes, code_bytes)
    }

    fn count_frame_symbols(&self, body_bytes: usize, code_bytes: usize) -> Option<usize> {
        let symbol_count = body_bytes.checked_sub(PARITY_HEADER_BYTES + code_bytes)? / self.symbol_bytes;
        Some(symbol_count.min(MAX_PARITY_SYMBOL_COUNT))
    }

    /// Returns how many frames of [`Self::create_repair`] hold `symbol_count` symbols.
    pub fn count_repair_frames(&self, symbol_count: usize) -> usize {
        symbol_count.div_ceil((REPAIR_FRAME_BYTES - PARITY_HEADER_BYTES) / self.symbol_bytes)
    }

    /// Returns the number of source symbols of each chunk.
    pub fn list_symbol_counts(&self) -> impl Iterator<Item = usize> {
        self.sources.iter().map(|source| source.symbols.len())
    }

    /// Returns whether the parity covers unknown symbols, and has one more than those, which exposes a wrong frame.
    pub fn may_be_solvable(&self) -> bool {
        let unknown_count: usize = self.count_unknown_symbols(&Vec::from_iter(&self.parities)).iter().sum();
        (1..self.count_parity_symbols()).contains(&unknown_count)
    }

    /// Returns the number of source symbols of the granted chunks.
    pub fn count_granted_symbols(&self) -> usize {
        self.sources.iter().filter(|source| source.depot.is_some()).map(|source| source.symbols.len()).sum()
    }

    /// Returns the number of parity symbols that were heard.
    pub fn count_parity_symbols(&self) -> usize {
        self.list_parity_counts().sum()
    }

    /// Returns by how many symbols the parity exceeds the covered chunks that this node has not heard itself.
    pub fn count_surplus_symbols(&self) -> isize {
        let count_symbols = |index: usize| self.parities.iter().map(|parity| parity.covered_counts[index]).max();
        let is_unheard = |&index: &usize| self.sources[index].vector.is_none() || self.sources[index].is_recovered;
        let unheard_counts = (0..self.sources.len()).filter(is_unheard).filter_map(count_symbols);
        self.count_parity_symbols() as isize - unheard_counts.map(isize::from).sum::<isize>()
    }

    /// Returns the number of symbols of each parity frame that was heard.
    pub fn list_parity_counts(&self) -> impl Iterator<Item = usize> {
        self.parities.iter().map(|parity| parity.symbols.len() / self.symbol_bytes)
    }

    /// Returns whether some parity covers a chunk that is unknown.
    pub fn lacks_covered_chunk(&self) -> bool {
        self.count_unknown_symbols(&Vec::from_iter(&self.parities)).iter().any(|&count| count > 0)
    }

    /// Adds the `data` of the chunk with `index`, unless it exceeds its window. It `is_recovered` if it is from parity.
    pub fn add_chunk(&mut self, index: u16, data: &[u8], is_recovered: bool) {
        if let Some(source) = self.sources.get_mut(usize::from(index)).filter(|source| data.len() <= source.byte_count)
        {
            let mut vector = data.to_vec();
            vector.resize(source.symbols.len() * self.symbol_bytes, 0);
            (source.vector, source.is_recovered) = (Some(vector), is_recovered);
        }
    }

    /// Adds `parity` with the coefficients of `seed`.
    pub fn add_parity(&mut self, seed: u16, parity: Parity) {
        if parity.tag == self.tag && self.parities.len() < MAX_PARITY_COUNT {
            self.parities.push(self.parse_parity(seed, parity));
        }
    }

    /// Drops the parity and the chunks that it has given.
    pub fn discard_parity(&mut self) {
        self.parities.clear();
        self.sources.iter_mut().filter(|source| source.is_recovered).for_each(|source| source.vector = None);
    }

    /// Returns parity over chunks that this node has, for a frame of `body_bytes`. While only the chunks before
    /// `next_index` have been sent, the frame of a large block covers the latest, and afterwards a band that `seed` selects.
    pub fn create_parity(&self, seed: u16, body_bytes: usize, next_index: Option<u16>) -> Option<Parity> {
        let flags = Vec::from_iter(self.sources.iter().map(|source| source.vector.is_some()));
        // A small block's frame has no codes after the last chunk that was heard.
        let chunk_count = flags.iter().rposition(|&flag| flag)? + 1;
        let (codes, symbol_count) = if self.is_small {
            (self.encode_codes(&flags[..chunk_count]), self.count_frame_symbols(body_bytes, chunk_count.div_ceil(4))?)
        } else {
            let drawn_index = (usize::from(seed.wrapping_mul(0x9e37)) * flags.len()) >> u16::BITS;
            let first_index = next_index.map_or(drawn_index, |index| usize::from(index).saturating_sub(1));
            let code_bytes = encode_band(&flags, first_index, usize::MAX).len().min(body_bytes / BAND_SHARE_DIVISOR);
            let symbol_count = self.count_frame_symbols(body_bytes, code_bytes)?;
            let max_bytes = body_bytes - PARITY_HEADER_BYTES - symbol_count * self.symbol_bytes;
            (encode_band(&flags, first_index, max_bytes), symbol_count)
        };
        (symbol_count > 0).then(|| self.combine_chunks(codes, seed, symbol_count))
    }

    /// Returns a frame of parity over the chunks that the proposal names with `codes`. It does not repeat those.
    pub fn create_repair(&self, seed: u16, codes: &[u8]) -> Option<Parity> {
        let parity = self.combine_chunks(codes.to_vec(), seed, self.count_frame_symbols(REPAIR_FRAME_BYTES, 0)?);
        Some(Parity { codes: Vec::new(), ..parity })
    }

    /// Returns the chunks that the parity adds, each with its index and without its last zeros, or `None` if it is wrong.
    pub fn recover_chunks(&self) -> Option<Vec<(u16, Vec<u8>)>> {
        let (vectors, _) = self.solve_vectors(&Vec::from_iter(&self.parities))?;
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

    /// Removes from `rows` the batches that equal their chunks. Returns `symbol_count` symbols of parity over those chunks.
    pub fn remove_batches(&self, rows: &mut Rows, symbol_count: usize) -> Parity {
        let mut batches: Vec<_> = rows.depots.iter().zip(std::mem::take(&mut rows.batches)).collect();
        let mut flags = Vec::new();
        for sources in self.sources.chunk_by(|_, next| next.header_bytes == 0) {
            // A batch may end before its grant.
            let chunks = Vec::from_iter(sources.iter().map_while(|source| Some((source, source.vector.as_ref()?))));
            let index = parse_batch(&chunks).and_then(|parsed| batches.iter().position(|batch| *batch == parsed));
            let is_named = index.map(|index| batches.remove(index)).is_some();
            flags.extend((0..sources.len()).map(|index| is_named && index < chunks.len()));
        }
        rows.depots = batches.iter().map(|(depot, _)| *depot).collect();
        rows.batches = batches.into_iter().map(|(_, rows)| rows).collect();
        let codes = if self.is_small { self.encode_codes(&flags) } else { encode_band(&flags, 0, usize::MAX) };
        self.combine_chunks(codes, PROPOSAL_SEED, symbol_count)
    }

    /// Reverses [`Self::remove_batches`].
    pub fn restore_batches(&self, rows: &Rows, parity: &Parity) -> Result<Rows, RestoreError> {
        let own_parity = self.parse_parity(PROPOSAL_SEED, parity.clone());
        let parities = Vec::from_iter(self.parities.iter().chain([&own_parity]));
        let is_bounded = self.count_unknown_symbols(&parities).iter().sum::<usize>() <= MAX_UNKNOWN_COUNT;
        let solution = (parity.tag == self.tag && is_bounded).then(|| self.solve_vectors(&parities)).flatten();
        let (vectors, missing_count) = solution.ok_or(RestoreError::Unsolvable)?;
        let named = self.sources.iter().zip(&vectors).zip(&own_parity.covered_counts).filter(|&(_, &count)| count > 0);
        let chunks: Option<Vec<_>> = named.map(|((source, vector), _)| Some((source, vector.as_ref()?))).collect();
        let chunks = chunks.ok_or(RestoreError::MissingSymbols(missing_count))?;
        let batches: Option<Vec<_>> = chunks.chunk_by(|_, (next, _)| next.header_bytes == 0).map(parse_batch).collect();
        let mut batches = batches.ok_or(RestoreError::Unsolvable)?;
        batches.extend(rows.depots.iter().zip(rows.batches.iter().cloned()));
        batches.sort_unstable();
        let depots = batches.iter().map(|(depot, _)| *depot).collect();
        Ok(Rows { depots, batches: batches.into_iter().map(|(_, rows)| rows).collect() })
    }

    /// Returns two bits for each of `flags`. Code 0 leaves the chunk out, and codes 1 to 3 leave out its last 0 to 2
    /// symbols, which are zero. The chunks of a large block seldom end with unused symbols, and have a band instead.
    fn encode_codes(&self, flags: &[bool]) -> Vec<u8> {
        let codes = Vec::from_iter(self.sources.iter().zip(flags).map(|(source, &flag)| {
            let count_zeros = |vector: &Vector| (vector.len() - strip_zeros(vector).len().max(1)) / self.symbol_bytes;
            source.vector.as_ref().filter(|_| flag).map_or(0, |vector| (1 + count_zeros(vector)).min(3) as u8)
        }));
        codes.chunks(4).map(|group| (0..).zip(group).map(|(index, code)| code << (2 * index)).sum()).collect()
    }

    /// Returns for each chunk how many of its symbols a frame with `codes` covers.
    fn decode_codes(&self, codes: &[u8]) -> Vec<u8> {
        let band = if self.is_small { Vec::new() } else { decode_band(codes, self.sources.len()) };
        let count_symbols = |(index, source): (usize, &Source)| {
            let get_code = || codes.get(index / 4).map_or(0, |byte| byte >> (2 * (index % 4)) & 3);
            let zero_count = band.get(index).map_or_else(get_code, |&flag| flag.into()).checked_sub(1);
            zero_count.map_or(0, |count| (source.symbols.len() as u8).saturating_sub(count))
        };
        self.sources.iter().enumerate().map(count_symbols).collect()
    }

    fn parse_parity(&self, seed: u16, parity: Parity) -> Combination {
        Combination { seed, covered_counts: self.decode_codes(&parity.codes), symbols: parity.symbols }
    }

    /// Returns the coefficients of all source symbols, for each of `symbol_count` parity symbols.
    fn derive_coefficients(&self, seed: u16, symbol_count: usize) -> Vec<u8> {
        let mut coefficients = vec![0; symbol_count.min(MAX_PARITY_SYMBOL_COUNT) * self.source_symbol_count];
        blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut coefficients);
        coefficients
    }

    /// Returns `symbol_count` combinations of the known chunks that `codes` cover.
    fn combine_chunks(&self, codes: Vec<u8>, seed: u16, symbol_count: usize) -> Parity {
        let (coefficients, covered_counts) = (self.derive_coefficients(seed, symbol_count), self.decode_codes(&codes));
        let symbols = coefficients.chunks(self.source_symbol_count).flat_map(|row| {
            let mut sum = vec![0; self.symbol_bytes];
            for (source, &count) in self.sources.iter().zip(&covered_counts) {
                let coefficients = &row[source.symbols.start..][..count.into()];
                source.vector.iter().for_each(|vector| add_products(coefficients, vector, &mut sum));
            }
            sum
        });
        Parity { tag: self.tag, symbols: symbols.collect(), codes }
    }

    /// Returns for each chunk how many of its symbols are unknown and in some of `parities`.
    fn count_unknown_symbols(&self, parities: &[&Combination]) -> Vec<usize> {
        let count_unknowns = |(index, source): (usize, &Source)| match source.vector {
            Some(_) => 0,
            None => parities.iter().map(|parity| parity.covered_counts[index].into()).max().unwrap_or(0),
        };
        self.sources.iter().enumerate().map(count_unknowns).collect()
    }

    /// Returns the chunks that were heard, or that `parities` determine, and the number of equations that the others
    /// lack. Returns `None` if the parity of a large block contradicts itself or the chunks.
    fn solve_vectors(&self, parities: &[&Combination]) -> Option<(Vec<Option<Vector>>, usize)> {
        let unknown_counts = self.count_unknown_symbols(parities);
        let width = unknown_counts.iter().sum::<usize>();
        let mut rows = Vec::new();
        for Combination { seed, covered_counts, symbols } in parities.iter().rev() {
            let is_useful =
                covered_counts.iter().zip(&unknown_counts).any(|(&covered, &unknown)| covered > 0 && unknown > 0);
            if !is_useful || rows.len() >= width + SPARE_EQUATION_COUNT || width > MAX_UNKNOWN_COUNT {
                continue;
            }
            let coefficients = self.derive_coefficients(*seed, symbols.len() / self.symbol_bytes);
            let symbols = symbols.chunks(self.symbol_bytes);
            for (symbol, coefficients) in symbols.zip(coefficients.chunks(self.source_symbol_count)) {
                let (mut row, mut column) = ([&vec![0; width], symbol].concat(), 0);
                for (index, source) in self.sources.iter().enumerate() {
                    let coefficients = &coefficients[source.symbols.start..][..covered_counts[index].into()];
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
        let vectors = self.sources.iter().zip(&unknown_counts).map(find_vector).collect();
        (is_consistent || self.is_small).then(|| (vectors, elimination.count_missing_rows()))
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use rand::{Rng as _, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::batch::list_chunks;
    use crate::wire::{Frame, Grants, SizeClass};

    /// The chunk with index 10 is one of depot 77 in a contention window.
    fn create_chunk(index: u16) -> Vec<u8> {
        if index == 10 { vec![77, 1, 2, 3] } else { vec![index as u8 + 1; 5 + usize::from(index)] }
    }

    /// Returns the code of a node that has heard the chunks for which `is_heard` holds.
    fn create_code(is_heard: fn(u16) -> bool) -> ChunkCode {
        let create_spec = |depot| ChunkSpec { depot, range: 0..16, is_confirmation: false };
        let mut code = ChunkCode::new(7, &Vec::from_iter((0..10).map(create_spec)), NodeSet::new(), 2).unwrap();
        (0..=10).filter(|&index| is_heard(index)).for_each(|index| code.add_chunk(index, &create_chunk(index), false));
        code
    }

    #[test]
    fn parity_of_two_relays_recovers_the_chunks_that_either_has_heard() {
        let mut leader = create_code(|index| (4..10).contains(&index));
        leader.add_parity(600, create_code(|index| index % 2 == 0).create_parity(600, 40, None).unwrap());
        leader.add_parity(601, create_code(|index| index != 0).create_parity(601, 40, None).unwrap());
        assert_eq!(leader.recover_chunks().unwrap(), [0, 1, 2, 3, 10].map(|index| (index, create_chunk(index))));
    }

    #[test]
    fn voter_restores_the_rows_once_it_has_enough_parity() {
        let granted = (0..10).map(|index| create_chunk(index)[MAC_BYTES..].to_vec());
        let batches = granted.chain([vec![99], vec![3]]).collect();
        let expected = Rows { depots: (0..=10).chain([77]).collect(), batches };
        let (leader, mut voter, mut rows) = (create_code(|_| true), create_code(|index| index > 2), expected.clone());
        let parity = leader.remove_batches(&mut rows, 2);
        assert_eq!((rows.batches.len(), voter.restore_batches(&rows, &parity).ok()), (1, None));
        voter.add_parity(601, Parity { tag: 8, ..leader.create_parity(601, 60, None).unwrap() });
        assert_eq!(voter.restore_batches(&rows, &parity).ok(), None, "the parity is of another plan");
        voter.add_parity(601, leader.create_parity(601, 60, None).unwrap());
        assert_eq!(voter.restore_batches(&rows, &parity), Ok(expected));
    }

    /// Returns the rows of 150 depots with about 19,000 bytes.
    fn create_large_rows() -> Rows {
        let create_batch =
            |depot: usize| Vec::from_iter((0..3 + depot * 37 % 250).map(|index| (index * depot) as u8 | 1));
        Rows { depots: NodeSet::full(150), batches: (0..150).map(create_batch).collect() }
    }

    /// Returns the code over those rows at a node that loses `loss` of the chunks. Every seventh depot signs.
    fn create_large_code(seed: u64, loss: f64) -> ChunkCode {
        let (Rows { depots, batches }, mut rng) = (create_large_rows(), ChaCha8Rng::seed_from_u64(seed));
        let (sizes, signers) =
            (batches.iter().map(|rows| SizeClass::round_up(rows.len())).collect(), (0..150).step_by(7).collect());
        let chunks = list_chunks(&Grants { depots, sizes, signers, ..Grants::default() }).unwrap();
        let mut code = ChunkCode::new(7, &chunks, signers, 0).unwrap();
        for (index, ChunkSpec { depot, range, .. }) in (0..).zip(chunks) {
            let header = vec![9; count_sealed_bytes(0, signers.contains(depot))];
            let sealed = [header, batches[usize::from(depot)].clone()].concat();
            if range.start < sealed.len() && !rng.random_bool(loss) {
                code.add_chunk(index, &sealed[range.start..range.end.min(sealed.len())], false);
            }
        }
        code
    }

    #[test]
    fn node_completes_a_large_block_from_the_bands_of_relays_that_each_lack_a_third() {
        let (mut node, leader) = (create_large_code(0, 0.3), create_large_code(0, 0.0));
        let relays = Vec::from_iter((1..=16).map(|seed| create_large_code(seed, 0.3)));
        for (seed, relay) in (600..).step_by(7).zip(relays.iter().cycle()) {
            let parity = relay.create_parity(seed, 162, None).unwrap();
            assert!(parity.symbols.len() >= 135 && Frame::Parity(parity.clone()).to_bytes().len() <= 162);
            node.add_parity(seed, parity);
            assert_eq!(node.may_be_solvable(), node.count_surplus_symbols() > 0);
            if node.count_surplus_symbols() > 60 {
                break;
            }
        }
        let mut completed = node.clone();
        node.recover_chunks().unwrap().iter().for_each(|(index, data)| completed.add_chunk(*index, data, true));
        assert!(completed.sources.iter().zip(&leader.sources).all(|(own, expected)| own.vector == expected.vector));
        node.parities[20].symbols[0] ^= 1;
        assert_eq!(node.recover_chunks(), None);
    }

    #[test]
    fn repair_restores_a_large_block_with_the_frames_that_the_node_asks_for() {
        let (leader, relay, mut rows) = (create_large_code(0, 0.0), create_large_code(1, 0.3), create_large_rows());
        let naming = leader.remove_batches(&mut rows, 0);
        assert!(rows.batches.is_empty() && naming.symbols.is_empty() && naming.codes.len() < 20);
        for has_wrong_parity in [false, true] {
            let mut node = create_large_code(2, 0.3);
            (600..630).for_each(|seed| node.add_parity(seed, relay.create_parity(seed, 162, None).unwrap()));
            if has_wrong_parity {
                node.parities[0].symbols[0] ^= 1;
                (700..740).for_each(|seed| node.add_parity(seed, leader.create_parity(seed, 162, None).unwrap()));
                node.parities[50].symbols[0] ^= 1;
                assert_eq!(node.restore_batches(&rows, &naming), Err(RestoreError::Unsolvable));
                node.discard_parity();
            }
            let Err(RestoreError::MissingSymbols(count)) = node.restore_batches(&rows, &naming) else { panic!() };
            for seed in (800..).take(node.count_repair_frames(count)) {
                let repair = leader.create_repair(seed, &naming.codes).unwrap();
                assert!(Frame::Parity(repair.clone()).to_bytes().len() <= REPAIR_FRAME_BYTES);
                node.add_parity(seed, Parity { codes: naming.codes.clone(), ..repair });
            }
            assert_eq!(node.restore_batches(&rows, &naming), Ok(create_large_rows()));
        }
    }

    #[test]
    fn node_with_too_many_unknown_chunks_asks_for_no_parity() {
        let mut rows = create_large_rows();
        let naming = create_large_code(0, 0.0).remove_batches(&mut rows, 0);
        assert_eq!(create_large_code(1, 0.8).restore_batches(&rows, &naming), Err(RestoreError::Unsolvable));
    }

    proptest! {
        #[test]
        fn arbitrary_band_causes_no_panic(codes in vec(any::<u8>(), 0..40), symbols in vec(any::<u8>(), 0..100)) {
            let (mut code, parity) = (create_large_code(0, 0.02), Parity { tag: 7, codes, symbols });
            code.add_parity(600, parity.clone());
            prop_assert_ne!(code.restore_batches(&Rows::default(), &parity), Ok(create_large_rows()));
        }

        #[test]
        fn arbitrary_parity_causes_no_panic(frames in vec((vec(any::<u8>(), 0..6), vec(any::<u8>(), 0..250)), 1..20)) {
            let mut code = create_code(|index| index % 3 == 0);
            for (seed, (codes, symbols)) in (600..).zip(frames) {
                let parity = Parity { tag: 7, codes, symbols };
                code.restore_batches(&Rows::default(), &parity).ok();
                code.add_parity(seed, parity);
                prop_assert!(code.recover_chunks().unwrap().iter().all(|(_, data)| data.len() <= 16));
            }
        }
    }
}
