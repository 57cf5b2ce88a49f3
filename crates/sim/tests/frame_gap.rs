//! The schedule leaves a radio its `frame_gap_us` between two of its own frames.

#[allow(dead_code)]
mod common;

use std::collections::BTreeMap;

use common::{create_scenario, play_checked};
use slotledger_scenario::*;

#[test]
fn no_node_transmits_within_its_frame_gap_and_every_entry_commits() {
    for frame_gap_us in [500, 3_000] {
        let radio = RadioParameters { frame_gap_us, ..RadioParameters::DEFAULT };
        let run = play_checked(&Scenario { radio, ..create_scenario(Vec::new()) });
        let mut last_ends_us = BTreeMap::new();
        let gaps_us = run.record.frames.iter().filter_map(|frame| {
            let end_us = frame.start_us + radio.get_airtime_us(frame.payload_bytes);
            last_ends_us.insert(frame.sender, end_us).map(|last_end_us| frame.start_us - last_end_us)
        });
        let min_gap_us = gaps_us.min().unwrap();
        assert!((frame_gap_us..frame_gap_us + 200).contains(&min_gap_us), "min_gap_us is {min_gap_us}");
        assert!(run.record.entries.iter().all(|entry| entry.commit_us.is_some()), "frame_gap_us is {frame_gap_us}");
    }
}
