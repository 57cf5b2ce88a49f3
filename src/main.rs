//! The `slotledger` command.

fn main() {}
