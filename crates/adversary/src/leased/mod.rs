//! The adversary of the leased core.

mod adversary;
mod coalition;
mod context;
mod entries;
mod plans;
mod strategies;
mod tactics;
mod turn;

pub use adversary::LeasedAdversary;
