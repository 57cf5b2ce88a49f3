//! A systematic random linear code over GF(256) that relays can recode (rules D1 to D3).
//!
//! The origin sends each source symbol once. A relay sends combinations of the source symbols that it heard from the
//! origin, without having decoded the object. Fountain and Reed-Solomon libraries offer no such recoding, and without
//! it the origin would transmit half as much again. A symbol names its sources in a bitmap; the coefficients follow
//! from the start time of its window.

use reed_solomon_erasure::galois_8::{div, mul, mul_slice_xor};
use slotledger_crypto::{NodeIndex, NodeSet};

use crate::ring::get_lent_payload_bytes;
use crate::wire::{FRAME_OVERHEAD_BYTES, Symbol, Transfer};

/// The most source symbols of one object.
pub const MAX_SYMBOL_COUNT: usize = 48;
/// The symbols that fill the lent part of a slot. Many small frames make the number that a node loses more predictable;
/// large ones waste less on headers.
const SMALL_SYMBOLS_PER_SLOT: usize = 4;
const LARGE_SYMBOLS_PER_SLOT: usize = 2;
const MAX_SYMBOL_BYTES: usize = 240;
const MAX_SMALL_SYMBOL_COUNT: usize = 16;
/// An object starts with its checksum and its length.
const OBJECT_HEADER_BYTES: usize = 10;
/// The largest object.
pub const MAX_OBJECT_BYTES: usize = MAX_SYMBOL_COUNT * MAX_SYMBOL_BYTES - OBJECT_HEADER_BYTES;
/// The most decoding attempts for one object, which bounds the CPU time that wrong symbols can cost.
const MAX_DECODE_ATTEMPTS: usize = 400;
/// The most senders among which an assembler searches for those whose symbols are wrong.
const MAX_SEARCHED_SENDERS: usize = 8;

/// Returns the checksum that identifies `object`.
pub fn compute_checksum(object: &[u8]) -> [u8; 8] {
    *blake3::hash(object).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

impl Transfer {
    /// Returns a transfer without windows whose symbols hold an object of `object_bytes`, up to [`MAX_OBJECT_BYTES`],
    /// and fit the slots of a ring of `node_count`.
    pub fn sized_for(object_bytes: usize, node_count: usize) -> Self {
        let total_bytes = OBJECT_HEADER_BYTES + object_bytes.min(MAX_OBJECT_BYTES);
        let count_symbols = |frames_per_slot, max_count: usize| {
            let overhead_bytes = FRAME_OVERHEAD_BYTES + max_count.div_ceil(8);
            total_bytes
                .div_ceil((get_lent_payload_bytes(node_count, frames_per_slot) - overhead_bytes).min(MAX_SYMBOL_BYTES))
        };
        let symbol_count = match count_symbols(SMALL_SYMBOLS_PER_SLOT, MAX_SMALL_SYMBOL_COUNT) {
            count if count <= MAX_SMALL_SYMBOL_COUNT => count,
            _ => count_symbols(LARGE_SYMBOLS_PER_SLOT, MAX_SYMBOL_COUNT).min(MAX_SYMBOL_COUNT),
        };
        Self {
            symbol_count: symbol_count as u8,
            symbol_bytes: total_bytes.div_ceil(symbol_count) as u8,
            ..Self::default()
        }
    }

    /// Returns the size of the largest object that fits.
    pub fn get_capacity_bytes(&self) -> usize {
        (usize::from(self.symbol_count) * usize::from(self.symbol_bytes)).saturating_sub(OBJECT_HEADER_BYTES)
    }

    /// Returns the size of a symbol with its bitmap.
    pub fn get_coded_symbol_bytes(&self) -> usize {
        usize::from(self.symbol_count).div_ceil(8) + usize::from(self.symbol_bytes)
    }
}

impl Symbol {
    /// Returns the sources that the symbol combines, and its data.
    pub fn split(&self, source_count: usize) -> Option<(NodeSet, &[u8])> {
        let (bitmap, data) = self.0.split_at_checked(source_count.div_ceil(8))?;
        Some((NodeSet::from_bitmap(bitmap)?, data))
    }
}

/// A received symbol: its coefficients, then its data.
#[derive(Clone, Debug)]
struct Equation {
    sender: NodeIndex,
    row: Vec<u8>,
}

/// One node's state of one object: the symbols that it heard, and the object once they suffice.
#[derive(Clone, Debug)]
pub struct Assembler {
    origin: NodeIndex,
    symbol_bytes: usize,
    /// The source symbols that came from the origin itself, or all of them once the object is known.
    sources: Vec<Option<Vec<u8>>>,
    equations: Vec<Equation>,
    expected_checksum: Option<[u8; 8]>,
    attempt_count: usize,
    object: Option<Vec<u8>>,
}

impl Assembler {
    /// Starts an object of `origin`. Without `expected_checksum`, any object that matches its own checksum is accepted.
    pub fn new(origin: NodeIndex, transfer: &Transfer, expected_checksum: Option<[u8; 8]>) -> Self {
        Self {
            origin,
            symbol_bytes: usize::from(transfer.symbol_bytes).max(1),
            sources: vec![None; usize::from(transfer.symbol_count).clamp(1, MAX_SYMBOL_COUNT)],
            equations: Vec::new(),
            expected_checksum,
            attempt_count: 0,
            object: None,
        }
    }

    /// Returns the node that sends the source symbols.
    pub fn origin(&self) -> NodeIndex {
        self.origin
    }

    /// Returns whether `transfer` splits its object as this assembler does.
    pub fn has_shape(&self, transfer: &Transfer) -> bool {
        (self.sources.len(), self.symbol_bytes)
            == (usize::from(transfer.symbol_count), usize::from(transfer.symbol_bytes))
    }

    /// Supplies an object that this node already has. It is ignored if it does not fit.
    pub fn set_object(&mut self, object: Vec<u8>) {
        let mut padded = [&compute_checksum(&object)[..], &(object.len() as u16).to_le_bytes(), &object].concat();
        if padded.len() <= self.sources.len() * self.symbol_bytes {
            padded.resize(self.sources.len() * self.symbol_bytes, 0);
            self.sources = padded.chunks(self.symbol_bytes).map(|source| Some(source.to_vec())).collect();
            self.object = Some(object);
        }
    }

    /// Returns the object, if it is known.
    pub fn object(&self) -> Option<&[u8]> {
        self.object.as_deref()
    }

    /// Returns the symbol for the window at `window_start_us`: the source `source_index` alone, or else a combination
    /// of all known sources. Returns `None` if the node has none of them.
    pub fn encode_symbol(&self, window_start_us: i64, source_index: Option<u8>) -> Option<Symbol> {
        let is_used = |index: &u16| {
            self.sources[usize::from(*index)].is_some() && source_index.is_none_or(|only| u16::from(only) == *index)
        };
        let used_sources: NodeSet = (0..self.sources.len() as u16).filter(is_used).collect();
        let data = self.combine_sources(&self.derive_coefficients(&used_sources, window_start_us));
        (!used_sources.is_empty()).then(|| Symbol([used_sources.to_bitmap(self.sources.len()), data].concat()))
    }

    /// Adds a received symbol and decodes if possible, first without the symbols of `suspects`.
    /// Returns the senders whose symbols contradict the object, as soon as that is known.
    pub fn add_symbol(
        &mut self,
        sender: NodeIndex,
        window_start_us: i64,
        symbol: &Symbol,
        suspects: &NodeSet,
    ) -> NodeSet {
        let source_count = self.sources.len();
        let Some((used_sources, data)) = symbol.split(source_count).filter(|(_, data)| data.len() == self.symbol_bytes)
        else {
            return NodeSet::new();
        };
        if self.equations.len() >= 3 * source_count + 32 {
            // The oldest symbol of a relay makes room, so that wrong symbols cannot block later ones.
            let index = self.equations.iter().position(|equation| equation.sender != self.origin).unwrap_or(0);
            self.equations.remove(index);
        }
        self.equations
            .push(Equation { sender, row: [&self.derive_coefficients(&used_sources, window_start_us), data].concat() });
        if self.object.is_none() {
            if let (true, [index]) = (sender == self.origin, &used_sources.iter().collect::<Vec<_>>()[..])
                && let Some(source) = self.sources.get_mut(usize::from(*index))
            {
                *source = Some(data.to_vec());
            }
            match self.search_object(sender, suspects) {
                Some(object) => self.set_object(object),
                None => return NodeSet::new(),
            }
        }
        let equations = std::mem::take(&mut self.equations);
        let is_wrong =
            |equation: &&Equation| self.combine_sources(&equation.row[..source_count]) != equation.row[source_count..];
        equations.iter().filter(is_wrong).map(|equation| equation.sender).collect()
    }

    /// A lone source has coefficient 1, so that source symbols are transmitted unchanged.
    fn derive_coefficients(&self, used_sources: &NodeSet, window_start_us: i64) -> Vec<u8> {
        let mut coefficients = vec![0; self.sources.len()];
        if used_sources.len() > 1 {
            blake3::Hasher::new().update(&window_start_us.to_le_bytes()).finalize_xof().fill(&mut coefficients);
        }
        let select =
            |(index, coefficient): (u16, u8)| if used_sources.contains(index) { coefficient.max(1) } else { 0 };
        (0..).zip(coefficients).map(select).collect()
    }

    fn combine_sources(&self, coefficients: &[u8]) -> Vec<u8> {
        let mut data = vec![0; self.symbol_bytes];
        for (source, &coefficient) in self.sources.iter().zip(coefficients) {
            if let (Some(source), 1..) = (source, coefficient) {
                mul_slice_xor(coefficient, source, &mut data);
            }
        }
        data
    }

    /// Decodes with ever more senders left out, until the checksum holds. Sets without `newest_sender` have been tried.
    fn search_object(&mut self, newest_sender: NodeIndex, suspects: &NodeSet) -> Option<Vec<u8>> {
        // The search below is limited, so without this attempt enough polluters would block the object for good.
        let origin_rows: Vec<_> = self.equations.iter().filter(|equation| equation.sender == self.origin).collect();
        if newest_sender == self.origin && origin_rows.len() >= self.sources.len() {
            let rows = origin_rows.into_iter().map(|equation| equation.row.clone()).collect();
            if let Some(object) =
                solve_equations(rows, self.sources.len()).and_then(|padded| self.unwrap_object(&padded))
            {
                return Some(object);
            }
        }
        let senders: NodeSet = self.equations.iter().map(|equation| equation.sender).collect();
        let mut optional_senders: Vec<_> =
            senders.iter().filter(|&sender| sender != self.origin && sender != newest_sender).collect();
        optional_senders.sort_by_key(|&sender| !suspects.contains(sender));
        optional_senders.truncate(MAX_SEARCHED_SENDERS);
        let suspect_mask = (1u32 << optional_senders.iter().filter(|&&sender| suspects.contains(sender)).count()) - 1;
        let mut masks: Vec<u32> = (0..1 << optional_senders.len()).collect();
        masks.sort_by_key(|mask| (mask ^ suspect_mask).count_ones());
        for mask in masks {
            let omitted: NodeSet = (0..)
                .zip(&optional_senders)
                .filter(|(bit, _)| mask >> bit & 1 == 1)
                .map(|(_, &sender)| sender)
                .collect();
            let rows: Vec<_> = self.equations.iter().filter(|equation| !omitted.contains(equation.sender)).collect();
            if rows.len() < self.sources.len() {
                continue;
            }
            if self.attempt_count >= MAX_DECODE_ATTEMPTS && mask != suspect_mask {
                return None;
            }
            self.attempt_count += 1;
            match solve_equations(rows.iter().map(|equation| equation.row.clone()).collect(), self.sources.len()) {
                // No subset has a greater rank than all equations together.
                None if mask == 0 && suspect_mask == 0 => return None,
                None => {}
                Some(padded) => {
                    if let Some(object) = self.unwrap_object(&padded) {
                        return Some(object);
                    }
                }
            }
        }
        None
    }

    fn unwrap_object(&self, padded: &[u8]) -> Option<Vec<u8>> {
        let (checksum, rest) = padded.split_first_chunk::<8>()?;
        let (length, rest) = rest.split_first_chunk()?;
        let object = rest.get(..usize::from(u16::from_le_bytes(*length)))?;
        (compute_checksum(object) == self.expected_checksum.unwrap_or(*checksum)).then(|| object.to_vec())
    }
}

/// Gauss-Jordan elimination. Returns the concatenated sources, or `None` if the rank is below `source_count`.
fn solve_equations(mut rows: Vec<Vec<u8>>, source_count: usize) -> Option<Vec<u8>> {
    for column in 0..source_count {
        let pivot_index = (column..rows.len()).find(|&index| rows[index][column] != 0)?;
        rows.swap(column, pivot_index);
        let mut pivot = std::mem::take(&mut rows[column]);
        if pivot[column] != 1 {
            let inverse = div(1, pivot[column]);
            pivot.iter_mut().for_each(|value| *value = mul(*value, inverse));
        }
        for row in rows.iter_mut().filter(|row| row.get(column).is_some_and(|&value| value != 0)) {
            mul_slice_xor(row[column], &pivot, row);
        }
        rows[column] = pivot;
    }
    Some(rows[..source_count].iter().flat_map(|row| &row[source_count..]).copied().collect())
}
