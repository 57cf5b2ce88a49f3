#![no_main]

use slotledger_fuzz::properties::scripted_node::{Action, check_scripted_node};

libfuzzer_sys::fuzz_target!(|actions: Vec<Action>| check_scripted_node(&actions));
