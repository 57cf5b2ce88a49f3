//! Spreads objects as erasure-coded symbols, and forwards or completes chunks (rules D1, D3, D10 and E1).

mod band;
pub(crate) mod coded_round;
mod elimination;
pub mod erasure;
pub(crate) mod forwarding;
pub(crate) mod fragments;
pub(crate) mod objects;
pub(crate) mod overheard;
pub(crate) mod parity;
