//! Range coding with the shortest termination: the decoder reads zeros after the last byte.

use std::mem;

use constriction::{
    UnwrapInfallible,
    stream::{
        Decode, Encode,
        model::{DecoderModel, EncoderModel, UniformModel},
        queue::{DefaultRangeDecoder, DefaultRangeEncoder, EncoderSituation, RangeCoderState},
    },
};

/// Probabilities are multiples of `2^-PRECISION`.
pub const PRECISION: usize = 24;
/// A wider uniform value is split, so that rounding its probability wastes under 0.01 bits.
const MAX_UNIFORM_BITS: u32 = 16;
const WORD_BYTES: usize = size_of::<u32>();

/// One direction of a range code. An encoder writes each value argument and returns it. A decoder ignores the
/// argument and returns the value that it reads. Each layout is thus written once, for both directions.
pub trait SymbolCoder {
    fn code_symbol<M>(&mut self, model: M, symbol: usize) -> usize
    where
        M: EncoderModel<PRECISION, Symbol = usize, Probability = u32> + DecoderModel<PRECISION>;

    /// Codes `value` uniformly in `0..=max_value`. Invalid bytes may decode to slightly more than a wide `max_value`.
    fn code_uniform(&mut self, max_value: u64, value: u64) -> u64 {
        match count_bits(max_value) {
            0 => 0,
            1..=MAX_UNIFORM_BITS => {
                self.code_symbol(UniformModel::<u32, PRECISION>::new(max_value as usize + 1), value as usize) as u64
            }
            bit_count => {
                let shift = bit_count - MAX_UNIFORM_BITS;
                self.code_uniform(max_value >> shift, value >> shift) << shift | self.code_low_bits(shift, value)
            }
        }
    }

    /// Codes the lowest `bit_count` bits of `value`. `bit_count` is below 64.
    fn code_low_bits(&mut self, bit_count: u32, value: u64) -> u64 {
        let mask = (1 << bit_count) - 1;
        self.code_uniform(mask, value & mask)
    }

    /// Codes `value`, which is below 2^62, with the exponential-Golomb code of `order`.
    fn code_golomb(&mut self, order: u32, value: u64) -> u64 {
        let shifted_value = value + (1 << order);
        let mut bit_count = order;
        while bit_count < 62 && self.code_uniform(1, (shifted_value.ilog2() > bit_count).into()) == 1 {
            bit_count += 1;
        }
        (1 << bit_count | self.code_low_bits(bit_count, shifted_value)) - (1 << order)
    }
}

/// Returns the number of significant bits of `value`.
pub fn count_bits(value: u64) -> u32 {
    u64::BITS - value.leading_zeros()
}

#[derive(Default)]
pub struct Encoder(DefaultRangeEncoder);

/// An earlier state of an [`Encoder`].
pub struct Snapshot {
    word_count: usize,
    state: RangeCoderState<u32, u64>,
    situation: EncoderSituation<u32>,
}

impl Encoder {
    pub fn take_snapshot(&mut self) -> Snapshot {
        let (words, state, situation) = mem::take(&mut self.0).into_raw_parts();
        let snapshot = Snapshot { word_count: words.len(), state, situation };
        self.0 = DefaultRangeEncoder::from_raw_parts(words, state, situation);
        snapshot
    }

    pub fn restore_snapshot(&mut self, snapshot: Snapshot) {
        let (mut words, ..) = mem::take(&mut self.0).into_raw_parts();
        words.truncate(snapshot.word_count);
        self.0 = DefaultRangeEncoder::from_raw_parts(words, snapshot.state, snapshot.situation);
    }

    /// Returns a lower bound on the length of the output, whichever symbols follow.
    pub fn get_min_bytes(&self) -> usize {
        self.0.bulk().iter().rposition(|&word| word != 0).map_or(0, |index| index * WORD_BYTES + 1)
    }

    /// Returns the point with the most trailing zeros in the coder's interval, without its trailing zero bytes.
    pub fn to_bytes(&self) -> Vec<u8> {
        let (words, state, situation) = self.0.clone().into_raw_parts();
        let (lower, range) = (state.lower(), state.range().get());
        let mut offsets = (0..u64::BITS).map(|shift| lower.wrapping_neg() & u64::MAX >> shift);
        let offset = offsets.find(|&offset| offset < range).unwrap_or(0);
        // Sealing rounds the lower bound up to a whole word. From just below the point, it also propagates the carry.
        let state = RangeCoderState::new(lower + offset.saturating_sub(1), range).expect("the range is unchanged");
        let sealed = DefaultRangeEncoder::from_raw_parts(words, state, situation).into_compressed();
        let mut bytes: Vec<u8> = sealed.unwrap_infallible().into_iter().flat_map(u32::to_be_bytes).collect();
        bytes.truncate(bytes.iter().rposition(|&byte| byte != 0).map_or(0, |index| index + 1));
        bytes
    }
}

impl SymbolCoder for Encoder {
    fn code_symbol<M>(&mut self, model: M, symbol: usize) -> usize
    where
        M: EncoderModel<PRECISION, Symbol = usize, Probability = u32>,
    {
        self.0.encode_symbol(symbol, model).expect("the symbol is within the model's alphabet");
        symbol
    }
}

pub struct Decoder {
    range_decoder: DefaultRangeDecoder,
    has_failed: bool,
}

impl Decoder {
    pub fn new(bytes: &[u8]) -> Self {
        let words = bytes
            .chunks(WORD_BYTES)
            .map(|chunk| u32::from_be_bytes(std::array::from_fn(|index| chunk.get(index).copied().unwrap_or(0))));
        let range_decoder = DefaultRangeDecoder::from_compressed(words.collect::<Vec<_>>()).unwrap_infallible();
        Self { range_decoder, has_failed: false }
    }

    /// Returns whether a symbol could not be decoded, and was returned as 0.
    pub fn has_failed(&self) -> bool {
        self.has_failed
    }
}

impl SymbolCoder for Decoder {
    fn code_symbol<M>(&mut self, model: M, _symbol: usize) -> usize
    where
        M: DecoderModel<PRECISION, Symbol = usize, Probability = u32>,
    {
        self.range_decoder.decode_symbol(model).inspect_err(|_| self.has_failed = true).unwrap_or(0)
    }
}
