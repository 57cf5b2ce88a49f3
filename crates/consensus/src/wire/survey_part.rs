//! A part of the links that one node has measured for the operators' survey (rule G5).

use serde::{Deserialize, Serialize};
use slotledger_crypto::{NodeIndex, Signature};

use super::bounds::{Slot, decode_nodes, decode_slot};

/// The least percentage of each level from 1 on. The protocol makes no use of a link below the first.
const LEVEL_THRESHOLDS: [u32; 6] = [15, 30, 50, 65, 78, 90];
/// The typical percentage of each level but [`LinkLevel::UNKNOWN`].
const LEVEL_PERCENTS: [u8; 7] = [0, 22, 40, 57, 71, 84, 97];
const LEVEL_BITS: usize = 3;

/// The share of a sender's frames that arrive, in three bits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LinkLevel(u8);

impl LinkLevel {
    /// The sender has been heard too briefly.
    pub const UNKNOWN: Self = Self(7);

    /// Returns the level of a link that has delivered `heard_count` of `sent_count` frames, which is positive.
    pub fn from_counts(heard_count: u32, sent_count: u32) -> Self {
        Self(LEVEL_THRESHOLDS.partition_point(|threshold| threshold * sent_count <= 100 * heard_count) as u8)
    }

    /// Returns the typical percentage of this level, if it is known.
    pub fn to_percent(self) -> Option<u8> {
        LEVEL_PERCENTS.get(usize::from(self.0)).copied()
    }
}

/// The levels of the links from consecutive nodes to `receiver`. Any node may repeat it, and nothing proves it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SurveyPart {
    /// The node that has measured the links.
    #[serde(deserialize_with = "decode_nodes")]
    pub receiver: NodeIndex,
    /// The part starts at the sender `index * SENDER_COUNT`.
    pub index: u8,
    /// The end of the measurement.
    #[serde(deserialize_with = "decode_slot")]
    pub slot: Slot,
    /// Three bytes for eight levels, the first in the low bits.
    packed_levels: Vec<[u8; LEVEL_BITS]>,
}

impl SurveyPart {
    /// The senders of a part, which then fits in the smallest owner window: 160 with BLS12-381.
    pub const SENDER_COUNT: usize = 8 * ((Signature::BYTES + 12) / LEVEL_BITS);

    /// Returns the part with these `levels`, padded with dead links to a multiple of eight.
    pub fn new(receiver: NodeIndex, index: u8, slot: Slot, levels: &[LinkLevel]) -> Self {
        let pack_levels = |levels: &[LinkLevel]| {
            let word = levels.iter().rev().fold(0, |word, level| word << LEVEL_BITS | u32::from(level.0));
            let [bytes @ .., _] = word.to_le_bytes();
            bytes
        };
        Self { receiver, index, slot, packed_levels: levels.chunks(8).map(pack_levels).collect() }
    }

    /// Returns each sender's index with the level of its link.
    pub fn iter_levels(&self) -> impl Iterator<Item = (usize, LinkLevel)> {
        let unpack_levels = |&[low, middle, high]: &[u8; LEVEL_BITS]| {
            let word = u32::from_le_bytes([low, middle, high, 0]);
            (0..8).map(move |index| LinkLevel((word >> (LEVEL_BITS * index) & 7) as u8))
        };
        (usize::from(self.index) * Self::SENDER_COUNT..).zip(self.packed_levels.iter().flat_map(unpack_levels))
    }
}

#[cfg(test)]
mod tests {
    use slotledger_radio::RadioParameters;

    use super::*;
    use crate::timing::Timing;
    use crate::wire::{Frame, MAX_SLOT};

    #[test]
    fn full_part_fits_in_an_owner_window_and_keeps_its_levels() {
        let levels =
            Vec::from_iter((0..SurveyPart::SENDER_COUNT as u32).map(|count| LinkLevel::from_counts(count % 21, 20)));
        let bytes = Frame::Survey(SurveyPart::new(319, 1, MAX_SLOT, &levels)).to_bytes();
        assert!(
            bytes.len() <= Timing::new(RadioParameters::DEFAULT, 4).get_owner_body_bytes(),
            "{} bytes",
            bytes.len()
        );
        let Ok(Frame::Survey(part)) = Frame::from_bytes(&bytes) else { panic!("the frame does not decode") };
        assert!(part.iter_levels().eq((SurveyPart::SENDER_COUNT..).zip(levels)));
    }

    #[test]
    fn level_is_close_to_the_share_and_on_its_side_of_one_half() {
        for heard_count in 0..=100 {
            let percent = u32::from(LinkLevel::from_counts(heard_count, 100).to_percent().unwrap());
            assert!(percent.abs_diff(heard_count) <= 14, "{heard_count}% has the level of {percent}%");
            assert_eq!((percent >= 50, percent == 0), (heard_count >= 50, heard_count < 15));
        }
    }
}
