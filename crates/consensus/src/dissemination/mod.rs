//! Spreads objects as erasure-coded symbols, and forwards chunks (rules D1, D3 and E1).

pub mod erasure;
pub(crate) mod forwarding;
pub(crate) mod objects;
