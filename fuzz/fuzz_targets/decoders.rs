#![no_main]

use slotledger_fuzz::properties::decoders::check_decoders;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| check_decoders(bytes));
