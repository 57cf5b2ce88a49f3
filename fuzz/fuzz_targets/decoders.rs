//! No decoder of radio bytes panics, and no plan makes windows overlap.

#![no_main]

use slotledger_consensus::schedule::Schedule;
use slotledger_consensus::timing::Timing;
use slotledger_consensus::wire::{Frame, Plan, Proposal, Segment, decode, encode};
use slotledger_link::GridTime;
use slotledger_radio::RadioParameters;
use slotledger_row_codec::RowModel;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Ok(frame) = Frame::from_bytes(bytes) {
        assert_eq!(Frame::from_bytes(&frame.to_bytes()).unwrap(), frame);
    }
    if let Ok(proposal) = postcard::from_bytes::<Proposal>(bytes) {
        assert_eq!(decode::<Proposal>(&encode(&proposal)).unwrap(), proposal);
    }
    if let Ok(segment) = postcard::from_bytes::<Segment>(bytes) {
        assert_eq!(decode::<Segment>(&encode(&segment)).unwrap(), segment);
    }
    let model = RowModel::new();
    if let Ok(entries) = model.decode(bytes) {
        assert_eq!(model.decode(&model.encode(&entries)).unwrap(), entries);
    }
    let timing = Timing::new(RadioParameters::DEFAULT, 150);
    if let Ok(plan) = postcard::from_bytes::<Plan>(bytes)
        && let Some(schedule) = Schedule::new(plan, GridTime(1_234_500), &timing, &mut |slot| (slot % 150) as u16)
    {
        for pair in schedule.windows.windows(2) {
            assert!(pair[0].start + timing.get_window_us(pair[0].body_bytes) <= pair[1].start, "{pair:?}");
        }
    }
});
