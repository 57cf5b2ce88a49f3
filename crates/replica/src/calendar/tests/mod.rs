//! Real calendars and a real ledger, with simulated clocks in place of hosts and without consensus.

mod gate;
mod model;
mod reports;
mod valley;
