//! Model-checks chained voting for safety and progress. Honest nodes run [`slotledger_voting::ChainedVoter`], inside
//! an abstract node whose rules are in [`rules`].
//!
//! The cargo feature `large-models` selects larger bounds.

mod block;
mod config;
mod configs;
mod counterexamples;
mod exhaustive;
mod model;
mod node;
mod progress;
mod random;
mod rules;
mod search;
mod statement_set;
