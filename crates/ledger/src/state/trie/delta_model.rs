//! Codes a record against the one before it, as consecutive undo records repeat the card and the date of a visit.

use super::coder::{BitCoder, Model, combine_contexts};

/// A varint of this many bytes has too many values for a context, so it is coded as a difference.
const MIN_LONG_FIELD_BYTES: usize = 3;

#[derive(Clone)]
pub struct DeltaModel {
    model: Model,
    previous_value: Vec<u8>,
}

impl DeltaModel {
    pub fn new() -> Self {
        Self { model: Model::new(), previous_value: Vec::new() }
    }

    /// Codes `value`, which a decoder ignores, and returns the coded `length` bytes. Every byte string has one code.
    pub fn code_value(&mut self, coder: &mut impl BitCoder, length: usize, value: &[u8]) -> Vec<u8> {
        let mut previous_fields = self.previous_value.split_inclusive(|&byte| byte < 0x80);
        let mut coded_value = Vec::with_capacity(length);
        // The last bytes of short fields, and one bit for each long field that repeats.
        let (mut history, mut repetitions) = (0_u32, 1_u32);
        let mut field = 0_u8;
        while coded_value.len() < length {
            let previous_field = previous_fields.next().unwrap_or_default();
            let (is_long, mut is_repeated) = (previous_field.len() >= MIN_LONG_FIELD_BYTES, true);
            for index in 0..length - coded_value.len() {
                let previous_byte = previous_field.get(index).copied().unwrap_or(0);
                let (state, remaining_bytes) =
                    ((index as u32) << 1 | u32::from(is_repeated), length - coded_value.len());
                let contexts = match is_long {
                    true => [0, repetitions, if is_repeated { self.previous_value.len() as u32 } else { 0 }],
                    false => [
                        history,
                        combine_contexts(history, remaining_bytes as u32),
                        repetitions << 8 | u32::from(previous_byte),
                    ],
                };
                let mask = if is_long && is_repeated { previous_byte } else { 0 };
                let byte = value.get(coded_value.len()).copied().unwrap_or(0);
                let contexts = contexts.map(|context| combine_contexts(context, state));
                let byte = self.model.code_byte(coder, field, contexts, byte ^ mask) ^ mask;
                coded_value.push(byte);
                is_repeated &= byte == previous_byte;
                history = if is_long { history } else { history << 8 | u32::from(byte) };
                if byte < 0x80 {
                    break;
                }
            }
            repetitions = if is_long { repetitions << 1 | u32::from(is_repeated) } else { repetitions };
            field = field.saturating_add(1);
        }
        self.previous_value.clone_from(&coded_value);
        coded_value
    }
}
