//! Tests of the ledger through its public API.

mod administration;
mod blocks;
mod book_quantities;
mod bounds;
mod calendar;
mod cards;
mod certificates;
mod checkpoints;
mod convoys;
mod counter;
mod counts;
mod encoding;
mod expiry;
mod fixture;
mod genesis_keys;
mod households;
mod invariants;
mod periods;
mod reference;
mod requests;
mod salts;
mod stock;
mod versions;
mod workload;
