//! A trie as a stream of compressed units, each of which a receiver verifies against the root when it arrives.
//!
//! The stream lists the nodes in preorder. A unit ends with the leaf that exhausts its budget, and then has the hashes
//! of the children that it has not reached. The receiver keeps those hashes, and checks later units against them. No
//! rule leaves the sender a choice, so all valid streams of one trie have their units at the same offsets.

use std::io;

use slotledger_crypto::Digest;

use super::coder::{BitCoder, Decoder, Encoder, Model};
use super::delta_model::DeltaModel;
use super::household_model::{HouseholdCoder, is_card_key, parse_household, serialize_household};
use super::{
    Body, CHILD_COUNT, DIGIT_BITS, Key, MAX_LEAF_RECORDS, Node, Records, Trie, Write, fits_in_leaf, hash_children,
    write_records,
};
use crate::state::Household;

/// The uncompressed bytes of leaves after which a unit ends. Larger units need fewer hashes, and lose more to one wrong
/// byte.
const UNIT_BUDGET_BYTES: usize = 8 * 1024;
/// These bound the memory and the time that a unit can cost before it is verified. The largest record is a catalog at
/// all its limits.
const MAX_UNIT_BYTES: usize = 768 * 1024;
const MAX_VALUE_BYTES: usize = 768 * 1024;
const MAX_DEPTH: u32 = Key::BITS / DIGIT_BITS;
/// A unit starts with its length, little-endian.
const LENGTH_BYTES: usize = 3;

/// A unit of the stream is refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum UnitError {
    #[error("a unit of the state stream exceeds the size limit")]
    Oversized,
    #[error("a unit of the state stream does not match the state root")]
    Invalid,
}

/// The kinds of value that the model predicts separately.
#[derive(Clone, Copy)]
#[repr(u8)]
enum Field {
    ChildMask,
    RecordCount,
    SkippedKeys,
    ValueLength,
    /// The first integer of a value. The following ones have the following numbers.
    Value,
}

/// The compression state that an encoder and a decoder share.
#[derive(Clone)]
struct RecordModel {
    model: Model,
    /// `None` in format version 1, which codes the record of a household like any other.
    household_model: Option<Model>,
    /// Codes the other values after the first household, which keeps the streams of rule version 1 as released.
    delta_model: Option<DeltaModel>,
    next_key: Key,
    /// The last bytes of each field, the latest in the lowest bits.
    field_histories: [u32; 1 << u8::BITS],
}

impl RecordModel {
    fn new() -> Self {
        Self {
            model: Model::new(),
            household_model: Some(Model::new()),
            delta_model: None,
            next_key: 0,
            field_histories: [0; _],
        }
    }

    /// `index` is the byte's index in its field, and `history` holds the preceding bytes.
    fn code_byte(&mut self, coder: &mut impl BitCoder, field: u8, index: u8, history: u32, byte: u8) -> u8 {
        let field_history = &mut self.field_histories[usize::from(field)];
        let contexts = [0, *field_history & 0xffff, history & 0xff_ffff].map(|bytes| bytes << 8 | u32::from(index));
        let byte = self.model.code_byte(coder, field, contexts, byte);
        *field_history = *field_history << 8 | u32::from(byte);
        byte
    }

    /// Codes the number of significant bytes, then those bytes. Returns `None` if the decoded form is not the shortest.
    fn code_integer(&mut self, coder: &mut impl BitCoder, field: Field, value: u128) -> Option<u128> {
        let count_bytes = |value: u128| (u128::BITS - value.leading_zeros()).div_ceil(8) as u8;
        let byte_count = self.code_byte(coder, field as u8, 0, 0, count_bytes(value));
        let mut coded_value = 0;
        for index in (0..byte_count.min(size_of::<u128>() as u8)).rev() {
            let history = (coded_value as u32) << 8 | u32::from(byte_count);
            let byte = self.code_byte(coder, field as u8, index + 1, history, (value >> (8 * index)) as u8);
            coded_value = coded_value << 8 | u128::from(byte);
        }
        (count_bytes(coded_value) == byte_count).then_some(coded_value)
    }

    /// Codes a record, whose arguments a decoder ignores. Returns `None` if its key or its length is out of range, or if
    /// an encoder would have coded it otherwise.
    fn code_record(&mut self, coder: &mut impl BitCoder, key: Key, value: &[u8]) -> Option<(Key, Vec<u8>)> {
        let skipped_count = self.code_integer(coder, Field::SkippedKeys, key.wrapping_sub(self.next_key))?;
        let key = self.next_key.checked_add(skipped_count)?;
        self.next_key = key.checked_add(1)?;
        let may_be_household = self.household_model.is_some() && is_card_key(key);
        let household = may_be_household.then(|| parse_household(value)).flatten();
        // No card has an empty record, so length 0 announces a household.
        let length = if household.is_some() { 0 } else { value.len() };
        let length = self.code_integer(coder, Field::ValueLength, length as u128)?;
        let length = usize::try_from(length).ok().filter(|&length| length <= MAX_VALUE_BYTES)?;
        let value = match self.household_model.as_mut().filter(|_| may_be_household && length == 0) {
            Some(model) => {
                self.delta_model.get_or_insert_with(DeltaModel::new);
                let household = household.unwrap_or_else(|| Household::create_unregistered(0));
                let household = HouseholdCoder { model, coder }.code_household(&household)?;
                let value = serialize_household(household.clone()).filter(|value| value.len() <= MAX_VALUE_BYTES)?;
                (parse_household(&value)? == household).then_some(value)?
            }
            None => Some(self.code_value(coder, length, value))
                .filter(|value| !may_be_household || parse_household(value).is_none())?,
        };
        Some((key, value))
    }

    fn code_value(&mut self, coder: &mut impl BitCoder, length: usize, value: &[u8]) -> Vec<u8> {
        if let Some(model) = &mut self.delta_model {
            return model.code_value(coder, length, value);
        }
        // Values consist mostly of varints, so a byte without the continuation bit ends a field.
        let (mut field, mut index, mut history) = (Field::Value as u8, 0_u8, length as u32);
        let code_value_byte = |offset| {
            let byte = self.code_byte(coder, field, index, history, value.get(offset).copied().unwrap_or(0));
            (field, index) = if byte < 0x80 { (field.saturating_add(1), 0) } else { (field, index.saturating_add(1)) };
            history = history << 8 | u32::from(byte);
            byte
        };
        (0..length).map(code_value_byte).collect()
    }

    /// Codes the set of a branch's children, which is empty for a leaf.
    fn code_child_mask(&mut self, coder: &mut impl BitCoder, mask: u8) -> u8 {
        self.code_byte(coder, Field::ChildMask as u8, 0, 0, mask)
    }

    fn code_record_count(&mut self, coder: &mut impl BitCoder, count: usize) -> usize {
        self.code_byte(coder, Field::RecordCount as u8, 0, 0, count as u8).into()
    }
}

impl Trie {
    /// Writes the stream that a [`StreamDecoder`] reads. It fails if a record is too large for a unit.
    pub fn write_stream(&self, output: &mut impl io::Write) -> io::Result<()> {
        let (mut model, mut frontier) = (RecordModel::new(), Vec::from_iter(self.0.as_deref()));
        while !frontier.is_empty() {
            let mut unit = UnitEncoder {
                model: &mut model,
                coder: Encoder::new(),
                budget_bytes: UNIT_BUDGET_BYTES,
                deferred_nodes: Vec::new(),
            };
            let create_size_error = || io::Error::new(io::ErrorKind::InvalidData, UnitError::Oversized);
            while let Some(node) = frontier.pop_if(|_| unit.budget_bytes > 0) {
                unit.encode_node(node).ok_or_else(create_size_error)?;
            }
            frontier.extend(unit.deferred_nodes.into_iter().rev());
            let bytes = unit.coder.into_bytes();
            if bytes.len() > MAX_UNIT_BYTES {
                return Err(create_size_error());
            }
            output.write_all(&[&bytes.len().to_le_bytes()[..LENGTH_BYTES], &bytes].concat())?;
        }
        Ok(())
    }
}

struct UnitEncoder<'a, 'trie> {
    model: &'a mut RecordModel,
    coder: Encoder,
    budget_bytes: usize,
    deferred_nodes: Vec<&'trie Node>,
}

impl<'trie> UnitEncoder<'_, 'trie> {
    fn encode_node(&mut self, node: &'trie Node) -> Option<()> {
        if self.budget_bytes == 0 {
            for byte in node.hash {
                self.coder.code_uniform_byte(byte);
            }
            self.deferred_nodes.push(node);
            return Some(());
        }
        match &node.body {
            Body::Leaf(bytes) => {
                self.model.code_child_mask(&mut self.coder, 0);
                self.model.code_record_count(&mut self.coder, node.record_count);
                self.budget_bytes = self.budget_bytes.saturating_sub(bytes.len());
                Records::new(bytes)
                    .try_for_each(|(key, value)| self.model.code_record(&mut self.coder, key, value).map(drop))
            }
            Body::Branch { children, .. } => {
                let mask = children.iter().rfold(0, |mask, child| mask << 1 | u8::from(child.is_some()));
                self.model.code_child_mask(&mut self.coder, mask);
                children.iter().flatten().try_for_each(|child| self.encode_node(child))
            }
        }
    }
}

/// Rebuilds the trie with a trusted root from an untrusted stream.
pub(crate) struct StreamDecoder {
    /// The records of the verified units.
    trie: Trie,
    /// An earlier trie that stays in memory anyway. Its equal subtrees are not stored again.
    pub base: Trie,
    model: RecordModel,
    /// The hashes of the subtrees that are still to come, the next one last.
    frontier: Vec<Digest>,
}

impl StreamDecoder {
    pub fn new(root: Digest) -> Self {
        Self { trie: Trie::default(), base: Trie::default(), model: RecordModel::new(), frontier: vec![root] }
    }

    /// Returns a decoder for streams of format version 1.
    pub fn for_version_1(root: Digest) -> Self {
        Self { model: RecordModel { household_model: None, ..RecordModel::new() }, ..Self::new(root) }
    }

    /// Returns the trie once all its units are verified.
    pub fn get_complete_trie(&self) -> Option<&Trie> {
        self.frontier.is_empty().then_some(&self.trie)
    }

    /// Verifies and adds the unit at the start of `bytes`, and returns its size, or `None` if `bytes` end within it or
    /// the trie is complete. An error changes nothing.
    pub fn decode_unit(&mut self, bytes: &[u8]) -> Result<Option<usize>, UnitError> {
        let Some((&[low, middle, high], bytes)) =
            bytes.split_first_chunk::<LENGTH_BYTES>().filter(|_| !self.frontier.is_empty())
        else {
            return Ok(None);
        };
        let length = u32::from_le_bytes([low, middle, high, 0]) as usize;
        if length > MAX_UNIT_BYTES {
            return Err(UnitError::Oversized);
        }
        let Some(bytes) = bytes.get(..length) else { return Ok(None) };
        let mut unit = UnitDecoder {
            model: self.model.clone(),
            coder: Decoder::new(bytes),
            budget_bytes: UNIT_BUDGET_BYTES,
            deferred_hashes: Vec::new(),
            records: Vec::new(),
        };
        let mut remaining_hashes = &self.frontier[..];
        while let (Some((expected_hash, rest)), 1..) = (remaining_hashes.split_last(), unit.budget_bytes) {
            if unit.decode_node(0).as_ref() != Some(expected_hash) {
                return Err(UnitError::Invalid);
            }
            remaining_hashes = rest;
        }
        if !unit.coder.is_at_end() {
            return Err(UnitError::Invalid);
        }
        self.frontier.truncate(remaining_hashes.len());
        self.frontier.extend(unit.deferred_hashes.iter().rev());
        let writes: Vec<Write> = unit.records.iter().map(|(key, value)| (*key, Some(&value[..]))).collect();
        let start = writes.first().map_or(0, |&(key, _)| key);
        (self.trie, self.model) = (self.trie.update(&writes).share_subtrees(&self.base, start), unit.model);
        Ok(Some(LENGTH_BYTES + length))
    }
}

struct UnitDecoder<'a> {
    model: RecordModel,
    coder: Decoder<'a>,
    budget_bytes: usize,
    deferred_hashes: Vec<Digest>,
    records: Vec<(Key, Vec<u8>)>,
}

impl UnitDecoder<'_> {
    /// Returns the node's hash, or `None` if no trie has such a node.
    fn decode_node(&mut self, depth: u32) -> Option<Digest> {
        if self.budget_bytes == 0 {
            let hash = std::array::from_fn(|_| self.coder.code_uniform_byte(0));
            self.deferred_hashes.push(hash);
            // Zeros would hash like an absent child, and so give the branch a second encoding.
            return (hash != Digest::default()).then_some(hash);
        }
        let mask = self.model.code_child_mask(&mut self.coder, 0);
        if mask == 0 {
            return self.decode_leaf();
        }
        if mask >> CHILD_COUNT != 0 || mask.count_ones() < 2 || depth == MAX_DEPTH {
            return None;
        }
        let mut hashes = [Digest::default(); CHILD_COUNT];
        for (_, hash) in hashes.iter_mut().enumerate().filter(|(digit, _)| mask >> digit & 1 == 1) {
            *hash = self.decode_node(depth + 1)?;
        }
        Some(hash_children(&hashes))
    }

    fn decode_leaf(&mut self) -> Option<Digest> {
        let record_count = self.model.code_record_count(&mut self.coder, 0);
        if !(1..=MAX_LEAF_RECORDS).contains(&record_count) {
            return None;
        }
        let (first_index, mut value_bytes) = (self.records.len(), 0);
        for _ in 0..record_count {
            let (key, value) = self.model.code_record(&mut self.coder, 0, &[])?;
            value_bytes += value.len();
            fits_in_leaf(record_count, value_bytes).then(|| self.records.push((key, value)))?;
        }
        let mut bytes = Vec::new();
        write_records(self.records[first_index..].iter().map(|(key, value)| (*key, &value[..])), &mut bytes).ok()?;
        self.budget_bytes = self.budget_bytes.saturating_sub(bytes.len());
        Some(blake3::hash(&bytes).into())
    }
}
