//! Tests of the ledger through its public API.

mod administration;
mod blocks;
mod bounds;
mod calendar;
mod certificates;
mod checkpoints;
mod encoding;
mod fixture;
mod households;
mod invariants;
mod requests;
mod stock;
mod versions;
mod workload;
