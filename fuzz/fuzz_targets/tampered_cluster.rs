#![no_main]

use slotledger_fuzz::tampering::property::{Action, check_tampered_cluster};

libfuzzer_sys::fuzz_target!(|actions: Vec<Action>| check_tampered_cluster(&actions));
