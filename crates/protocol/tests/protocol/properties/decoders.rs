//! No decoder of radio bytes panics, and whatever one accepts survives encoding and decoding.

use std::fmt::Debug;

use serde::Serialize;
use serde::de::DeserializeOwned;
use slotledger_ledger::EncodedEntry;
use slotledger_protocol::plan::Plan;
use slotledger_protocol::ring::{
    GUARD_US, MAX_PAYLOAD_BYTES, Ring, SLOT_US, get_airtime_us, get_owner_window_us, get_slot,
};
use slotledger_protocol::wire::{Body, Frame, FrameKind, Served, SignedDirective, WIRE_VERSION, decode, encode};

use crate::harness::fixture::LINK_KEY;

pub fn iter_frame_kinds() -> impl Iterator<Item = FrameKind> {
    (0..16).filter_map(|number: u16| FrameKind::of(&(WIRE_VERSION << 13 | number << 9).to_be_bytes()))
}

/// Gives `bytes` to every decoder.
pub fn check_decoders(bytes: &[u8]) {
    if let Ok((sender, frame)) = Frame::open(&LINK_KEY, 0, bytes) {
        check_frame(sender, frame);
    }
    for frame in iter_frame_kinds().filter_map(|kind| Frame::decode_body(kind, bytes).ok()) {
        check_frame(0, frame);
    }
    check_object::<Body>(bytes);
    check_object::<Served>(bytes);
    if let Ok((entry, rest)) = EncodedEntry::split_first(bytes) {
        assert_eq!([entry.as_bytes(), rest].concat(), bytes);
        assert_eq!(entry.decode().encode().unwrap().decode(), entry.decode());
    }
}

fn check_frame(sender: u16, frame: Frame) {
    assert_eq!(Frame::open(&LINK_KEY, 9, &frame.seal(&LINK_KEY, sender, 9)).unwrap(), (sender, frame.clone()));
    if let Frame::Directive(signed) = frame {
        check_plan(*signed);
    }
}

fn check_object<T: Serialize + DeserializeOwned + PartialEq + Debug>(bytes: &[u8]) {
    if let Ok(object) = decode::<T>(bytes) {
        assert_eq!(decode::<T>(&encode(&object)).unwrap(), object);
    }
}

/// No directive makes windows overlap, or gives an owner's window to another node.
fn check_plan(signed: SignedDirective) {
    let start_us = signed.get_start_us(1000 * SLOT_US);
    let node_count = usize::from(signed.directive.node_count);
    let (owner_window_us, mut ring) = (get_owner_window_us(node_count), Ring::new([7; 32]));
    let Some(plan) = Plan::new(&[7; 32], signed, start_us) else { return };
    let mut previous_end_us = start_us;
    for window in &plan.windows {
        let duration_us = get_airtime_us(window.payload_bytes) + GUARD_US;
        assert!(window.start_us >= previous_end_us && window.payload_bytes <= MAX_PAYLOAD_BYTES);
        let is_owners = window.sender == Some(ring.get_owner(get_slot(window.start_us), node_count));
        match window.start_us % SLOT_US {
            0 => assert!(is_owners && duration_us <= owner_window_us, "{window:?}"),
            offset_us => assert!((owner_window_us..=SLOT_US - duration_us).contains(&offset_us), "{window:?}"),
        }
        previous_end_us = window.start_us + duration_us;
    }
    assert!(previous_end_us <= plan.end_us);
}
