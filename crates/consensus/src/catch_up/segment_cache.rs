//! The segment that a node is serving, and the limit on how often plans can make it build one (rule S1).

use slotledger_link::LocalTime;

use crate::dissemination::erasure::Encoder;
use crate::wire::{ObjectKind, Position, Segment, encode};

/// The least mean time between two builds. An honest leader gives a segment longer than this on average.
const BUILD_INTERVAL_US: i64 = 200_000;
/// The builds that may follow each other at once.
const BUILD_BURST_COUNT: i64 = 20;

/// Identifies the symbols of one segment.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct SegmentKey {
    pub position: Position,
    pub block_count: u8,
    pub symbol_bytes: usize,
}

#[derive(Default)]
pub struct SegmentCache {
    /// The last requested segment. `None` inside means that the node lacks it, or that it exceeds an object's size.
    entry: Option<(SegmentKey, Option<Encoder>)>,
    /// A leaky bucket of the builds, as the time at which it is empty.
    builds_end: Option<LocalTime>,
}

impl SegmentCache {
    /// Forgets the segment, whose tip may have changed.
    pub fn clear(&mut self) {
        self.entry = None;
    }

    /// Returns the segment with `key`. Calls `build_segment` if it is not the last one and the rate limit allows.
    pub fn get_or_build(
        &mut self,
        key: SegmentKey,
        now: LocalTime,
        build_segment: impl FnOnce() -> Option<Segment>,
    ) -> Option<&Encoder> {
        if self.entry.as_ref().is_none_or(|(known, _)| *known != key) {
            let builds_end = self.builds_end.unwrap_or(now).max(now) + BUILD_INTERVAL_US;
            if builds_end - now > BUILD_BURST_COUNT * BUILD_INTERVAL_US {
                return None;
            }
            let encoder = build_segment()
                .and_then(|segment| Encoder::new(ObjectKind::Segment, &encode(&segment), key.symbol_bytes));
            (self.entry, self.builds_end) = (Some((key, encoder)), Some(builds_end));
        }
        self.entry.as_ref()?.1.as_ref()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the builds for 10 s of windows that ask in turn for `position_count` segments, none of which exists.
    fn count_builds(position_count: i64) -> i64 {
        let (mut cache, mut build_count) = (SegmentCache::default(), 0);
        for index in 0..500 {
            let position = Position::Chain((index % position_count) as u64);
            cache.get_or_build(
                SegmentKey { position, block_count: 255, symbol_bytes: 80 },
                LocalTime(index * 20_000),
                || {
                    build_count += 1;
                    None
                },
            );
        }
        build_count
    }

    #[test]
    fn failed_build_is_not_repeated() {
        assert_eq!(count_builds(1), 1);
    }

    #[test]
    fn alternating_positions_are_built_at_a_bounded_rate() {
        assert!((50..=70).contains(&count_builds(2)), "{} builds", count_builds(2));
    }
}
