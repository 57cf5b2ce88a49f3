//! An adaptive binary arithmetic coder for the records of a state stream.
//!
//! Nodes resume a stream at a byte offset from any other node, so a state must have exactly one encoded length. A
//! general compressor does not give that: its output varies between releases, and its decoder accepts many encodings.
//! Here the number of bytes that a decoder consumes depends only on the values that it decodes.

/// The number of predictions that are mixed for each bit.
pub const CONTEXT_COUNT: usize = 3;
/// The facts on which each prediction depends.
pub type Contexts = [u32; CONTEXT_COUNT];

const TABLE_BITS: u32 = 17;
/// Mixing works on probabilities of this precision.
const PROBABILITY_BITS: u32 = 12;
/// The largest magnitude of a logit, in units of 1/256.
const MAX_LOGIT: i32 = 2047;
/// `4096 / (1 + exp(-x))` for `x` from -8 to 8 in steps of 0.5.
const LOGISTIC: [i32; 33] = [
    1, 2, 3, 6, 10, 16, 27, 45, 73, 120, 194, 310, 488, 747, 1101, 1546, 2047, 2549, 2994, 3348, 3607, 3785, 3901,
    3975, 4022, 4050, 4068, 4079, 4085, 4089, 4092, 4093, 4094,
];
/// The inverse of [`to_probability`].
static LOGITS: [i16; 1 << PROBABILITY_BITS] = {
    let (mut logits, mut probability, mut logit) = ([0; 1 << PROBABILITY_BITS], 0, -MAX_LOGIT);
    while probability < logits.len() {
        while logit < MAX_LOGIT && to_probability(logit) < probability as i32 {
            logit += 1;
        }
        logits[probability] = logit as i16;
        probability += 1;
    }
    logits
};
/// Each counter moves by `2^-ADAPTATION_SHIFT` of its error.
const ADAPTATION_SHIFT: u32 = 5;
const WEIGHT_BITS: u32 = 16;
const MAX_WEIGHT: i32 = 4 << WEIGHT_BITS;
const LEARNING_SHIFT: u32 = 12;
const WEIGHT_SET_COUNT: usize = 64;

const fn to_probability(logit: i32) -> i32 {
    let (index, fraction) = (((logit + 2048) >> 7) as usize, logit & 127);
    (LOGISTIC[index] * (128 - fraction) + LOGISTIC[index + 1] * fraction + 64) >> 7
}

/// Returns a hash of two contexts.
pub fn combine_contexts(left: u32, right: u32) -> u32 {
    (left.wrapping_mul(0x9e37_79b1).rotate_left(13) ^ right).wrapping_mul(0x85eb_ca6b)
}

/// What the coder has learned from the stream so far.
#[derive(Clone)]
pub struct Model {
    /// 16-bit probabilities of a one, by the hash of a context and of the byte's earlier bits.
    counters: Vec<u16>,
    weights: [[i32; CONTEXT_COUNT]; WEIGHT_SET_COUNT],
}

impl Model {
    pub fn new() -> Self {
        let weight = (1 << WEIGHT_BITS) / CONTEXT_COUNT as i32;
        Self { counters: vec![1 << 15; 1 << TABLE_BITS], weights: [[weight; CONTEXT_COUNT]; WEIGHT_SET_COUNT] }
    }

    /// Codes `byte`, which a decoder ignores, and returns the coded value. `field` selects the mixing weights.
    pub fn code_byte(&mut self, coder: &mut impl BitCoder, field: u8, contexts: Contexts, byte: u8) -> u8 {
        let weights = &mut self.weights[usize::from(field) % WEIGHT_SET_COUNT];
        let offsets: [usize; CONTEXT_COUNT] = std::array::from_fn(|index| {
            let key = u64::from(contexts[index]) << 16 | u64::from(field) << 8 | index as u64;
            (key.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - TABLE_BITS)) as usize
        });
        let mut prefix = 1;
        for shift in (0..u8::BITS).rev() {
            let indexes = offsets.map(|offset| offset ^ prefix);
            let logits = indexes.map(|index| i32::from(LOGITS[usize::from(self.counters[index] >> 4)]));
            let sum: i32 = logits.iter().zip(&*weights).map(|(logit, weight)| logit * weight).sum();
            let probability = to_probability((sum >> WEIGHT_BITS).clamp(-MAX_LOGIT, MAX_LOGIT));
            let bit = coder.code_bit(probability as u32, byte >> shift & 1 == 1);
            let error = (i32::from(bit) << PROBABILITY_BITS) - probability;
            for ((weight, logit), index) in weights.iter_mut().zip(logits).zip(indexes) {
                *weight = (*weight + ((logit * error) >> LEARNING_SHIFT)).clamp(-MAX_WEIGHT, MAX_WEIGHT);
                let counter = &mut self.counters[index];
                *counter = if bit {
                    *counter + (!*counter >> ADAPTATION_SHIFT)
                } else {
                    *counter - (*counter >> ADAPTATION_SHIFT)
                };
            }
            prefix = prefix << 1 | usize::from(bit);
        }
        prefix as u8
    }
}

/// An encoder or a decoder. Code that is generic over it describes both directions at once.
pub trait BitCoder {
    /// Codes `bit`, which a decoder ignores, and returns the coded value. `probability` is that of a one, from 1 to 4095.
    fn code_bit(&mut self, probability: u32, bit: bool) -> bool;

    /// Codes a byte that no model can predict.
    fn code_uniform_byte(&mut self, byte: u8) -> u8 {
        let half = 1 << (PROBABILITY_BITS - 1);
        (0..u8::BITS).rev().fold(0, |prefix, shift| prefix << 1 | u8::from(self.code_bit(half, byte >> shift & 1 == 1)))
    }
}

/// The inclusive range of code values that the coded bits leave possible.
struct Interval {
    low: u32,
    high: u32,
}

impl Interval {
    const FULL: Self = Self { low: 0, high: u32::MAX };

    /// Returns the highest code value that means a one.
    fn get_boundary(&self, probability: u32) -> u32 {
        self.low + ((u64::from(self.high - self.low) * u64::from(probability)) >> PROBABILITY_BITS) as u32
    }

    /// Narrows the interval to `bit`, and calls `handle_byte` with each leading byte that this determines.
    fn narrow(&mut self, probability: u32, bit: bool, mut handle_byte: impl FnMut(u8)) {
        let boundary = self.get_boundary(probability);
        (self.low, self.high) = if bit { (self.low, boundary) } else { (boundary + 1, self.high) };
        while self.low >> 24 == self.high >> 24 {
            handle_byte((self.low >> 24) as u8);
            (self.low, self.high) = (self.low << 8, self.high << 8 | 0xff);
        }
    }
}

pub struct Encoder {
    interval: Interval,
    output: Vec<u8>,
}

impl Encoder {
    pub fn new() -> Self {
        Self { interval: Interval::FULL, output: Vec::new() }
    }

    pub fn into_bytes(mut self) -> Vec<u8> {
        self.output.extend(self.interval.low.to_be_bytes());
        self.output
    }
}

impl BitCoder for Encoder {
    fn code_bit(&mut self, probability: u32, bit: bool) -> bool {
        self.interval.narrow(probability, bit, |byte| self.output.push(byte));
        bit
    }
}

/// Reads zeros past the end of its input; [`Decoder::is_at_end`] is then false.
pub struct Decoder<'a> {
    interval: Interval,
    code: u32,
    input: &'a [u8],
    offset: usize,
}

impl<'a> Decoder<'a> {
    pub fn new(input: &'a [u8]) -> Self {
        let code = input.first_chunk().map_or(0, |bytes| u32::from_be_bytes(*bytes));
        Self { interval: Interval::FULL, code, input, offset: size_of::<u32>() }
    }

    /// Returns whether the input has exactly the length that an encoder gives the decoded values.
    pub fn is_at_end(&self) -> bool {
        self.offset == self.input.len()
    }
}

impl BitCoder for Decoder<'_> {
    fn code_bit(&mut self, probability: u32, _: bool) -> bool {
        let bit = self.code <= self.interval.get_boundary(probability);
        self.interval.narrow(probability, bit, |_| {
            self.code = self.code << 8 | u32::from(self.input.get(self.offset).copied().unwrap_or(0));
            self.offset += 1;
        });
        bit
    }
}
