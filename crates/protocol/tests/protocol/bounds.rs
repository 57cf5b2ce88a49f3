//! Hostile frames cost bounded memory and work.
//!
//! Allocated bytes stand in for CPU time, since they do not depend on the machine. `--nocapture` prints the figures.

use allocation_counter::measure;
use arbitrary::{Arbitrary, Unstructured};
use proptest::collection::vec;
use proptest::prelude::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use slotledger_crypto::NodeSet;
use slotledger_ledger::EncodedEntry;
use slotledger_protocol::erasure::{Assembler, MAX_OBJECT_BYTES};
use slotledger_protocol::proposal::MAX_BODY_BYTES;
use slotledger_protocol::statement::Phase;
use slotledger_protocol::wire::{Body, Directive, Frame, Justification, Served, Transfer, decode};

use crate::harness::fixture::create_body;
use crate::harness::script::LEADER;
use crate::properties::decoders::iter_frame_kinds;
use crate::properties::scripted_node::{Action, ScriptedNode};

/// Returns the heap memory that `value` holds alone.
fn measure_held_bytes<T>(value: T) -> i64 {
    -measure(|| drop(value)).bytes_current
}

proptest! {
    /// The bytes 0xfe and 0xff make huge length prefixes.
    #[test]
    fn decoders_allocate_in_proportion_to_their_input(
        bytes in vec(prop_oneof![any::<u8>(), 0..4u8, 0xfe..=0xffu8], 0..300),
    ) {
        let allocations = measure(|| {
            iter_frame_kinds().for_each(|kind| drop(Frame::decode_body(kind, &bytes)));
            drop(decode::<Body>(&bytes));
            drop(decode::<Served>(&bytes));
        });
        prop_assert!(allocations.bytes_max <= 2_000 + 200 * bytes.len() as u64, "{allocations:?}");
    }
}

#[test]
fn endless_pollution_costs_bounded_memory_and_work_per_symbol() {
    let transfer = Transfer::sized_for(MAX_OBJECT_BYTES, 150);
    let (mut origin, mut receiver) = (Assembler::new(0, &transfer, None), Assembler::new(0, &transfer, None));
    origin.set_object(vec![1; MAX_OBJECT_BYTES]);
    let mut pollute = |window_range: std::ops::Range<i64>| {
        let allocations = measure(|| {
            for window_start_us in window_range.clone() {
                let mut symbol = origin.encode_symbol(window_start_us, None).unwrap();
                symbol.0[transfer.get_coded_symbol_bytes() / 2..].fill(window_start_us as u8);
                symbol.0[10] ^= 1;
                receiver.add_symbol(1 + (window_start_us % 49) as u16, window_start_us, &symbol, &NodeSet::new());
            }
        });
        allocations.bytes_total / window_range.count() as u64
    };
    let (early_bytes, late_bytes) = (pollute(0..200), pollute(200..1200));
    let held_bytes = measure_held_bytes(receiver);
    println!("allocated per symbol: {early_bytes} B, later {late_bytes} B; held: {held_bytes} B");
    assert!(early_bytes < 200_000 && late_bytes < 200_000 && held_bytes < 100_000);
}

#[test]
fn an_hour_of_hostile_frames_costs_bounded_memory_and_work() {
    let (mut node, mut rng) = (ScriptedNode::boot(), ChaCha8Rng::seed_from_u64(0));
    let (end_us, mut max_bytes_per_s) = (node.script.now_us + 3_600_000_000, 0);
    while node.script.now_us < end_us {
        let action = Action::arbitrary(&mut Unstructured::new(&rng.random::<[u8; 150]>())).unwrap();
        if !matches!(action, Action::Submit { .. } | Action::Wait { .. } | Action::Restart { .. }) {
            let start_us = node.script.now_us;
            let allocated_bytes = measure(|| node.apply_action(&action)).bytes_total;
            max_bytes_per_s = max_bytes_per_s.max(allocated_bytes * 1_000_000 / (node.script.now_us - start_us) as u64);
        }
    }
    // The rest of the script keeps the disk and the ledger's state, which grow with committed blocks, alive.
    let height = node.script.ledger.height();
    let held_bytes = measure_held_bytes(node.script.host.node);
    println!("height {height}; most allocated per second: {max_bytes_per_s} B; held: {held_bytes} B");
    assert!(height > 100 && max_bytes_per_s < 20_000_000 && held_bytes < 1_000_000);
}

/// A lagging node keeps unverified blocks from above its height, so a hostile leader can fill that store.
#[test]
fn overheard_blocks_cost_bounded_memory() {
    let mut script = ScriptedNode::boot().script;
    let decode_entry = |bytes: [u8; 2]| EncodedEntry::split_first(&bytes).ok().map(|(entry, _)| entry);
    let entries = (0..=u16::MAX).map(u16::to_be_bytes).filter_map(decode_entry);
    let entry = entries.min_by_key(|entry| entry.as_bytes().len()).unwrap();
    let body = create_body(LEADER, &vec![entry.clone(); (MAX_BODY_BYTES - 10) / entry.as_bytes().len()]);
    let token = Frame::Token(script.create_token(&Body::default(), 1, Phase::Finalize, script.get_quorum()));
    for height in 10..300 {
        script.renew_term();
        let (step, upload) = script.create_vote_step(&body, 1, Justification::None);
        let directive = Directive { height, ..script.create_directive(step) };
        let signed = script.fixture.sign_directive(directive, script.get_next_start_us());
        script.run_plan(signed, |window| upload.fill_window(window));
        script.send_owner_frame(&token);
    }
    let held_bytes = measure_held_bytes(script.host.node);
    println!("entry: {} B; held: {held_bytes} B", entry.as_bytes().len());
    assert!((100_000..4_000_000).contains(&held_bytes));
}
