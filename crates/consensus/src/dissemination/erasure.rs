//! A systematic random linear code over GF(256), with a decoder that leaves out wrong symbols (rules D1 and D3).
//!
//! Any holder of an object can make any of its symbols, and a receiver can check each symbol once it has the object.

use rand::Rng;
use reed_solomon_erasure::galois_8::mul_slice_xor;
use slotledger_crypto::{NodeIndex, NodeSet};
use slotledger_link::GridTime;

use super::elimination::{derive_coefficients, solve_equations};
use super::fragments::{Fragments, combine_pieces};
use crate::wire::{Fragment, ObjectId, ObjectKind, SYMBOL_INDEX_COUNT, Symbol};

/// The bytes that precede an object in its source symbols: its length and four bytes of its identifier.
pub const OBJECT_HEADER_BYTES: usize = 6;
/// The most source symbols of one object.
pub const MAX_SOURCE_COUNT: usize = 255;
/// The symbols from this index on are combinations in any object.
pub const FIRST_CODED_INDEX: u16 = MAX_SOURCE_COUNT as u16;
/// Lower indexes are those of an object's first transmission by its origin.
pub const FIRST_REPAIR_INDEX: u16 = 512;
/// The field multiplications that the search for wrong symbols may spend per received symbol: about a millisecond.
const SEARCH_BUDGET: usize = 1_000_000;
/// The field multiplications that a decoder earns per byte on air. They take under a tenth of that byte's airtime.
const CREDIT_PER_BYTE: usize = 40_000;
/// The airtime of a symbol's frame without its data, in bytes.
const SYMBOL_OVERHEAD_BYTES: usize = 16;
/// The most field multiplications of one attempt with known bytes: as many as the largest object takes without them.
const MAX_COLUMN_COST: usize = 1 << 25;
/// The attempts with known bytes. The first can fail because its equations are dependent.
const MAX_COLUMN_ATTEMPT_COUNT: usize = 3;
const MIN_ATTEMPTS_PER_SYMBOL: usize = 2;
const MAX_ATTEMPTS_PER_SYMBOL: usize = 48;

/// Returns the identifier of `object`.
pub fn compute_object_id(object: &[u8]) -> ObjectId {
    *blake3::hash(object).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

/// Returns the index of a symbol that is sent at `time`. Symbols within about 14 s have different ones.
pub fn get_repair_index(time: GridTime) -> u16 {
    FIRST_REPAIR_INDEX + (time.0 / 3900).rem_euclid((SYMBOL_INDEX_COUNT - FIRST_REPAIR_INDEX).into()) as u16
}

/// A whole object, cut into source symbols.
#[derive(Clone, Debug)]
pub struct Encoder {
    kind: ObjectKind,
    id: ObjectId,
    object_bytes: usize,
    symbol_bytes: usize,
    sources: Vec<u8>,
}

impl Encoder {
    /// Returns `None` if `object` needs more than [`MAX_SOURCE_COUNT`] symbols of `symbol_bytes`.
    pub fn new(kind: ObjectKind, object: &[u8], symbol_bytes: usize) -> Option<Self> {
        let id = compute_object_id(object);
        let mut sources = [&u16::try_from(object.len()).ok()?.to_le_bytes(), &id[2..6], object].concat();
        sources.resize(sources.len().checked_next_multiple_of(symbol_bytes)?, 0);
        let encoder = Self { kind, id, object_bytes: object.len(), symbol_bytes, sources };
        (encoder.get_source_count() <= MAX_SOURCE_COUNT).then_some(encoder)
    }

    /// Returns the object's kind.
    pub fn kind(&self) -> ObjectKind {
        self.kind
    }

    /// Returns the object's identifier.
    pub fn id(&self) -> ObjectId {
        self.id
    }

    /// Returns the object.
    pub fn object(&self) -> &[u8] {
        &self.sources[OBJECT_HEADER_BYTES..][..self.object_bytes]
    }

    /// Returns the size of each symbol.
    pub fn symbol_bytes(&self) -> usize {
        self.symbol_bytes
    }

    /// Returns the number of symbols that decode the object.
    pub fn get_source_count(&self) -> usize {
        self.sources.len() / self.symbol_bytes
    }

    /// Returns whether `symbol` claims to be one of this object's.
    pub fn is_named_by(&self, symbol: &Symbol) -> bool {
        (symbol.kind, &symbol.object_tag[..], symbol.data.len()) == (self.kind, &self.id[..2], self.symbol_bytes)
            && usize::from(symbol.source_count) == self.get_source_count()
    }

    /// Returns the symbol with `index`.
    pub fn encode_symbol(&self, index: u16) -> Symbol {
        let source_count = self.get_source_count();
        let mut data = vec![0; self.symbol_bytes];
        for (source, coefficient) in
            self.sources.chunks(self.symbol_bytes).zip(derive_coefficients(index, source_count))
        {
            if coefficient != 0 {
                mul_slice_xor(coefficient, source, &mut data);
            }
        }
        Symbol { kind: self.kind, object_tag: [self.id[0], self.id[1]], source_count: source_count as u8, index, data }
    }

    /// Returns the fragment with `index` and `data_bytes` above 0, unless the object is too large for fragments.
    pub fn encode_fragment(&self, index: u16, data_bytes: usize) -> Option<Fragment> {
        let data = combine_pieces(&self.sources, self.symbol_bytes, data_bytes, index)?;
        Some(Fragment { object_tag: [self.id[0], self.id[1]], data })
    }

    /// Returns whether `symbol` is a true symbol of the object.
    pub fn verify_symbol(&self, symbol: &Symbol) -> bool {
        self.encode_symbol(symbol.index) == *symbol
    }
}

#[derive(Clone, Debug)]
struct Equation {
    sender: Option<NodeIndex>,
    symbol: Symbol,
    coefficients: Vec<u8>,
}

/// Some of the source bytes of a proposal (rule D11). The code treats each byte position of a symbol, a *column*, by
/// itself, so a node needs only as many symbols as its worst column has unknown bytes.
#[derive(Clone, Debug)]
pub struct KnownBytes {
    /// The object.
    pub id: ObjectId,
    /// The size of its symbols, above 0.
    pub symbol_bytes: usize,
    /// The start of its concatenated source symbols. The bytes after it are unknown.
    pub sources: Vec<Option<u8>>,
}

impl KnownBytes {
    /// Returns whether `symbol` claims to be one of the object's.
    pub fn is_named_by(&self, symbol: &Symbol) -> bool {
        (symbol.kind, &symbol.object_tag[..], symbol.data.len())
            == (ObjectKind::Proposal, &self.id[..2], self.symbol_bytes)
    }

    fn get_byte(&self, row: usize, column: usize) -> Option<u8> {
        *self.sources.get(row * self.symbol_bytes + column)?
    }

    /// Returns the number of symbols that determine the other bytes of `source_count` source symbols. If so many
    /// would take too long to solve, it is `source_count`.
    pub fn count_needed_symbols(&self, source_count: usize) -> usize {
        let count_unknowns = |column| (0..source_count).filter(|&row| self.get_byte(row, column).is_none()).count();
        let needed_count = (0..self.symbol_bytes).map(count_unknowns).max().unwrap_or(0);
        if needed_count.pow(3) * self.symbol_bytes <= MAX_COLUMN_COST { needed_count } else { source_count }
    }

    /// Returns the concatenated sources, if `equations` determine the unknown bytes.
    fn solve_columns(&self, equations: &[Equation], source_count: usize) -> Option<Vec<u8>> {
        let mut sources = Vec::from_iter(self.sources.iter().map(|byte| byte.unwrap_or(0)));
        sources.resize(source_count * self.symbol_bytes, 0);
        let subtract_sources = |equation: &Equation| {
            let mut residual = equation.symbol.data.clone();
            let terms = sources.chunks(self.symbol_bytes).zip(&equation.coefficients);
            terms.for_each(|(source, &coefficient)| mul_slice_xor(coefficient, source, &mut residual));
            residual
        };
        let residuals: Vec<_> = equations.iter().map(subtract_sources).collect();
        for column in 0..self.symbol_bytes {
            let unknown_rows = Vec::from_iter((0..source_count).filter(|&row| self.get_byte(row, column).is_none()));
            let rows = equations.iter().zip(&residuals).map(|(equation, residual)| {
                unknown_rows.iter().map(|&row| equation.coefficients[row]).chain([residual[column]]).collect()
            });
            for (row, byte) in unknown_rows.iter().zip(solve_equations(rows, unknown_rows.len())?) {
                sources[row * self.symbol_bytes + column] = byte;
            }
        }
        Some(sources)
    }
}

/// The symbols of one object that a node has received so far.
#[derive(Clone, Debug, Default)]
pub struct Decoder {
    equations: Vec<Equation>,
    /// The field multiplications that its symbols have earned and its attempts have not spent.
    credit: usize,
    /// The object's known bytes with the number of symbols that they need, until they prove wrong.
    known_bytes: Option<(KnownBytes, usize)>,
    fragments: Fragments,
}

impl Decoder {
    /// Returns whether `symbol` belongs to the same object as the earlier ones.
    pub fn accepts_symbol(&self, symbol: &Symbol) -> bool {
        self.equations.first().is_some_and(|Equation { symbol: first, .. }| {
            (first.kind, first.object_tag, first.source_count, first.data.len())
                == (symbol.kind, symbol.object_tag, symbol.source_count, symbol.data.len())
        })
    }

    /// Returns how many more symbols the object with `id` needs at least, if this decoder collects it.
    pub fn count_missing_symbols(&self, id: &ObjectId) -> Option<usize> {
        let first = self.equations.first().filter(|first| first.symbol.object_tag == id[..2])?;
        let needed_count = self.known_bytes.as_ref().map_or(first.symbol.source_count.into(), |(_, count)| *count);
        Some(needed_count.saturating_sub(self.equations.len()).max(1))
    }

    /// Adds `known_bytes` of the object of which `symbol` is the next, unless they are too few to be worth the work.
    pub fn set_known_bytes(&mut self, known_bytes: KnownBytes, symbol: &Symbol) {
        let needed_count = known_bytes.count_needed_symbols(symbol.source_count.into());
        let is_useful = needed_count < symbol.source_count.into();
        self.known_bytes = is_useful.then_some((known_bytes, needed_count.max(self.equations.len() + 1)));
    }

    /// Returns the number of symbols received from the object's first transmission.
    pub fn count_first_symbols(&self) -> usize {
        self.equations.iter().filter(|equation| equation.symbol.index < FIRST_REPAIR_INDEX).count()
    }

    /// Returns the number of symbols received.
    pub fn get_symbol_count(&self) -> usize {
        self.equations.len()
    }

    /// Adds `symbol`. Once the object is known, returns it with the senders whose symbols contradict it.
    pub fn add_symbol(
        &mut self,
        sender: Option<NodeIndex>,
        symbol: Symbol,
        suspects: &NodeSet,
        rng: &mut impl Rng,
    ) -> Option<(Encoder, NodeSet)> {
        let source_count = usize::from(symbol.source_count);
        if self.equations.len() >= 4 * source_count + 32 {
            self.equations.remove(rng.random_range(0..self.equations.len()));
        }
        let attempt_cost = source_count.pow(2) * (source_count + symbol.data.len());
        self.credit = self.credit.saturating_add(CREDIT_PER_BYTE * (SYMBOL_OVERHEAD_BYTES + symbol.data.len()));
        self.equations.push(Equation { sender, coefficients: derive_coefficients(symbol.index, source_count), symbol });
        let encoder = self.decode_columns().or_else(|| self.search_subsets(attempt_cost, suspects, rng))?;
        let is_wrong = |equation: &&Equation| equation.sender.is_some() && !encoder.verify_symbol(&equation.symbol);
        let polluters = self.equations.iter().filter(is_wrong).filter_map(|equation| equation.sender).collect();
        Some((encoder, polluters))
    }

    /// Returns whether this decoder collects the plan that `fragment` names.
    pub fn accepts_fragment(&self, fragment: &Fragment) -> bool {
        let first = self.equations.first().map(|equation| &equation.symbol);
        first.is_some_and(|first| (first.kind, first.object_tag) == (ObjectKind::Plan, fragment.object_tag))
    }

    /// Adds the `fragment` with `index`. Returns the object once it is known.
    pub fn add_fragment(&mut self, index: u16, fragment: Fragment) -> Option<Encoder> {
        self.fragments.add_fragment(index, fragment);
        let symbols = Vec::from_iter(self.equations.iter().map(|equation| &equation.symbol));
        parse_sources(symbols.first()?, &self.fragments.solve_sources(&symbols)?)
    }

    /// Decodes with the known bytes, and drops them after the last attempt.
    fn decode_columns(&mut self) -> Option<Encoder> {
        let (known_bytes, needed_count) = self.known_bytes.as_ref()?;
        let attempt_count = (self.equations.len() + 1).checked_sub(*needed_count).filter(|&count| count > 0)?;
        let first = &self.equations.first()?.symbol;
        let sources = known_bytes.solve_columns(&self.equations, first.source_count.into());
        self.known_bytes.take_if(|_| attempt_count >= MAX_COLUMN_ATTEMPT_COUNT);
        parse_sources(first, &sources?)
    }

    fn search_subsets(&mut self, attempt_cost: usize, suspects: &NodeSet, rng: &mut impl Rng) -> Option<Encoder> {
        let source_count = usize::from(self.equations.first()?.symbol.source_count);
        let spare_count = self.equations.len().checked_sub(source_count)?;
        let subset_count = (source_count + 1).saturating_pow(spare_count as u32).saturating_mul(2) - 1;
        let attempt_count = (SEARCH_BUDGET / attempt_cost.max(1))
            .clamp(MIN_ATTEMPTS_PER_SYMBOL, MAX_ATTEMPTS_PER_SYMBOL)
            .min(subset_count);
        // An invented object never decodes, and its short symbols must not each cost two attempts.
        self.credit = self.credit.checked_sub(attempt_count * attempt_cost)?;
        (0..attempt_count).find_map(|attempt| self.decode_subset(attempt, suspects, rng))
    }

    /// Decodes from the symbols of the first senders in some order. Attempt 0 takes the order of arrival. The others
    /// draw it at random, and every eighth ignores reputation, which hostile nodes can influence.
    fn decode_subset(&self, attempt: usize, suspects: &NodeSet, rng: &mut impl Rng) -> Option<Encoder> {
        let (multiplier, salt) = if attempt == 0 { (0, 0) } else { (rng.random::<u64>() | 1, rng.random::<u64>()) };
        let mut equations: Vec<_> = self.equations.iter().collect();
        equations.sort_by_key(|Equation { sender, symbol, .. }| {
            let group = sender.map_or(u64::from(symbol.index) << 16, u64::from);
            let reputation =
                (sender.is_some_and(|sender| suspects.contains(sender)), symbol.index >= FIRST_REPAIR_INDEX);
            let rank = (group ^ salt).wrapping_mul(multiplier).rotate_left(29).wrapping_mul(multiplier);
            ((attempt % 8 != 7).then_some(reputation), rank)
        });
        let first = &equations.first()?.symbol;
        let source_count = usize::from(first.source_count);
        // The spare equations are used only if the others are dependent.
        let rows = equations.iter().take(source_count + 4);
        let sources = solve_equations(
            rows.map(|equation| [&equation.coefficients[..], &equation.symbol.data].concat()),
            source_count,
        )?;
        parse_sources(first, &sources)
    }
}

/// Returns the object in the concatenated `sources`, if its checksum holds and `symbol` names it.
fn parse_sources(symbol: &Symbol, sources: &[u8]) -> Option<Encoder> {
    let (length, rest) = sources.split_first_chunk()?;
    let object = rest.get(OBJECT_HEADER_BYTES - length.len()..)?.get(..u16::from_le_bytes(*length).into())?;
    Encoder::new(symbol.kind, object, symbol.data.len())
        .filter(|encoder| encoder.is_named_by(symbol) && encoder.sources == sources)
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// Returns the number of symbols after which the object decodes, if a third of the senders change their symbols.
    fn count_needed_symbols(seed: u64, is_polluted: bool) -> usize {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let object: Vec<u8> = (0..474).map(|_| rng.random()).collect();
        let encoder = Encoder::new(ObjectKind::Segment, &object, 60).unwrap();
        let mut decoder = Decoder::default();
        for sender in 0..100 {
            let mut symbol = encoder.encode_symbol(FIRST_REPAIR_INDEX + 100 * seed as u16 + sender);
            symbol.data[0] ^= u8::from(is_polluted && sender % 3 == 0);
            if let Some((decoded, polluters)) = decoder.add_symbol(Some(sender), symbol, &NodeSet::new(), &mut rng) {
                assert_eq!(decoded.object(), object);
                assert_eq!(polluters, (0..=sender).filter(|sender| is_polluted && sender % 3 == 0).collect());
                return usize::from(sender) + 1;
            }
        }
        panic!("the object of seed {seed} did not decode");
    }

    #[test]
    fn any_symbols_decode_with_almost_no_overhead() {
        assert!((0..30).map(|seed| count_needed_symbols(seed, false)).sum::<usize>() <= 30 * 8 + 2);
    }

    #[test]
    fn polluters_are_left_out_and_named() {
        assert!((0..30).map(|seed| count_needed_symbols(seed, true)).sum::<usize>() <= 30 * 20);
    }

    /// Each search draws from `rng`, so its position tells whether one ran.
    #[test]
    fn short_symbols_of_an_invented_object_rarely_start_a_search() {
        let (mut rng, mut decoder, mut search_count) = (ChaCha8Rng::seed_from_u64(1), Decoder::default(), 0);
        for index in FIRST_REPAIR_INDEX..FIRST_REPAIR_INDEX + 1000 {
            let (kind, data) = (ObjectKind::Plan, vec![rng.random()]);
            let (symbol, position) =
                (Symbol { kind, object_tag: [1, 2], source_count: 255, index, data }, rng.get_word_pos());
            assert!(decoder.add_symbol(None, symbol, &NodeSet::new(), &mut rng).is_none());
            search_count += usize::from(rng.get_word_pos() != position);
        }
        assert!((10..25).contains(&search_count), "{search_count} searches");
    }

    #[test]
    fn oversized_objects_and_empty_symbols_are_refused() {
        assert!(Encoder::new(ObjectKind::Plan, &[0; 600], 2).is_none());
        assert!(Encoder::new(ObjectKind::Plan, &[0; 6], 0).is_none());
    }
}
