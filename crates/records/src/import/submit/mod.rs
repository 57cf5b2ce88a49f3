//! Completes the steps of a plan with what relates them to counts, and has the node predict them all.

pub mod order;
pub mod series;
