//! The erasure-coded pieces of objects and chunks.

use serde::{Deserialize, Serialize};

/// The size of a [`Frame::Symbol`] without its data.
pub const SYMBOL_HEADER_BYTES: usize = 5;
/// The size of a [`Frame::Parity`] without its codes and symbols.
pub const PARITY_HEADER_BYTES: usize = 3;
/// The number of distinct symbols of one object.
pub const SYMBOL_INDEX_COUNT: u16 = 4096;

/// What an erasure-coded object holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ObjectKind {
    /// A [`SignedPlan`](super::SignedPlan).
    Plan,
    /// A [`Proposal`](super::Proposal).
    Proposal,
    /// A [`Segment`](super::Segment).
    Segment,
}

/// One symbol of an object. It names its object, so a receiver needs no plan to use it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Symbol {
    /// The object's kind.
    pub kind: ObjectKind,
    /// The start of the object's identifier.
    pub object_tag: [u8; 2],
    /// The number of symbols that decode the object.
    pub source_count: u8,
    /// Selects the source symbol or, from `source_count` on, the combination.
    pub index: u16,
    /// The symbol.
    pub data: Vec<u8>,
}

/// A combination of a plan that is shorter than a symbol (rule D12). Its time selects the coefficients.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fragment {
    /// The start of the plan's identifier.
    pub object_tag: [u8; 2],
    /// The combination.
    pub data: Vec<u8>,
}

/// Linear combinations of a plan's chunks (rule D10).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parity {
    /// The first byte of the plan's identifier.
    pub tag: u8,
    /// Which chunks the combinations cover: two bits per chunk of a small block, or a band of a large one.
    pub codes: Vec<u8>,
    /// The combinations.
    pub symbols: Vec<u8>,
}
