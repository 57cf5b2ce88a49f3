#![no_main]

use slotledger_fuzz::properties::assembler::{Input, check_assembler};

libfuzzer_sys::fuzz_target!(|input: Input| check_assembler(&input));
