//! Measures this node's links, and spreads every node's measurements (rule G5). Only operators read the result.
//!
//! Each node transmits once per rotation in its owner window, whoever leads and even if nobody does. So the share of the
//! rotations in which a node was heard is the share of the frames that its link delivers.

use std::collections::BTreeMap;

use slotledger_core_api::LinkMeasurement;
use slotledger_crypto::NodeIndex;

use crate::timing::{SLOT_US, Slot};
use crate::wire::{LinkLevel, SurveyPart};

/// A measurement covers at least and at most this many whole rotations.
const MIN_ROTATION_COUNT: u32 = 10;
const MAX_ROTATION_COUNT: u32 = u64::BITS - 1;
/// The intervals between a node's measurements start at the first value, and double up to the second.
const RENEWAL_ROTATIONS: (u32, u32) = (64, 256);
/// A node first measures after this many rotations. Then it checks as often whether a link has changed.
const CHECK_ROTATIONS: u32 = 16;
const LIFETIME_ROTATIONS: u32 = 4 * RENEWAL_ROTATIONS.1;
/// A node's own part precedes all others until it has sent that this often.
const OWN_COPY_COUNT: u8 = 2;
/// A node repeats a part until it has sent or heard that this often: the first value if its receiver hears every node,
/// and more in proportion if it hears fewer, since few nodes then get each copy.
const MAX_COPY_COUNTS: (usize, usize) = (4, 24);

/// The rotations in which one sender was heard.
#[derive(Clone, Copy, Debug, Default)]
struct History {
    /// The lowest bit is `last_rotation`.
    bits: u64,
    last_rotation: u32,
    /// The first rotation since the bits were last empty, so that a depot's time without power does not count as loss.
    first_rotation: u32,
}

impl History {
    fn get_bits(&self, rotation: u32) -> u64 {
        self.bits.checked_shl(rotation.saturating_sub(self.last_rotation)).unwrap_or(0)
    }

    fn record_frame(&mut self, rotation: u32) {
        let bits = self.get_bits(rotation);
        let first_rotation = if bits == 0 { rotation } else { self.first_rotation };
        *self = Self { bits: bits | 1, last_rotation: rotation.max(self.last_rotation), first_rotation };
    }

    /// Returns the level over the rotations before `rotation`. The first frame only starts the count.
    fn compute_level(&self, rotation: u32) -> LinkLevel {
        if self.get_bits(rotation) == 0 {
            return LinkLevel::default();
        }
        match rotation.saturating_sub(self.first_rotation + 1).min(MAX_ROTATION_COUNT) {
            ..MIN_ROTATION_COUNT => LinkLevel::UNKNOWN,
            count => LinkLevel::from_counts((self.get_bits(rotation) >> 1 & ((1 << count) - 1)).count_ones(), count),
        }
    }

    /// Returns whether the link differs from its `published` level by more than chance explains.
    fn has_changed(&self, published: LinkLevel, rotation: u32) -> bool {
        match (published.to_percent(), self.compute_level(rotation).to_percent()) {
            (Some(1..), _) if self.get_bits(rotation) == 0 => true,
            (None | Some(0), Some(percent)) => percent >= 40,
            (Some(published_percent), Some(percent)) => published_percent.abs_diff(percent) >= 50,
            (_, None) => false,
        }
    }
}

#[derive(Clone, Debug)]
struct StoredPart {
    part: SurveyPart,
    /// Whether it came in the owner window of another node than its receiver.
    is_relayed: bool,
    copy_count: u8,
    /// The number of its links that are not dead.
    link_count: u32,
}

impl StoredPart {
    fn new(part: SurveyPart, is_relayed: bool, copy_count: u8) -> Self {
        let link_count = part.iter_levels().filter(|&(_, level)| level != LinkLevel::default()).count() as u32;
        Self { part, is_relayed, copy_count, link_count }
    }
}

/// The survey on one grid and one ring.
#[derive(Clone, Debug)]
pub struct Survey {
    own_index: NodeIndex,
    histories: Vec<History>,
    /// The first rotation in which this node has listened throughout.
    start_rotation: u32,
    next_check_rotation: u32,
    next_renewal_rotation: u32,
    /// Whether the last window that was offered has carried a part.
    was_window_used: bool,
    /// The latest part for each receiver and index.
    parts: BTreeMap<(NodeIndex, u8), StoredPart>,
}

impl Survey {
    /// Starts to measure in `slot`, on a ring of `node_count` slots.
    pub fn new(own_index: NodeIndex, node_count: usize, slot: Slot) -> Self {
        let start_rotation = slot / node_count as Slot + 1;
        Self {
            own_index,
            histories: vec![History::default(); node_count],
            start_rotation,
            next_check_rotation: start_rotation + CHECK_ROTATIONS,
            next_renewal_rotation: 0,
            was_window_used: false,
            parts: BTreeMap::new(),
        }
    }

    /// Records a frame of `sender` in its owner window in `slot`.
    pub fn record_owner_frame(&mut self, sender: NodeIndex, slot: Slot) {
        let rotation = self.get_rotation(slot);
        if let Some(history) = self.histories.get_mut(usize::from(sender)).filter(|_| rotation >= self.start_rotation) {
            history.record_frame(rotation);
        }
    }

    /// Takes `part` from the owner window of `owner` in `slot`. What its receiver has sent itself precedes any repetition,
    /// as long as this node hears that receiver well.
    pub fn record_part(&mut self, owner: NodeIndex, part: SurveyPart, slot: Slot) {
        let node_count = self.histories.len();
        let is_valid = usize::from(part.receiver) < node_count
            && usize::from(part.index) * SurveyPart::SENDER_COUNT < node_count
            && part.iter_levels().count() <= SurveyPart::SENDER_COUNT
            && part.slot <= slot;
        if !is_valid || part.receiver == self.own_index {
            return;
        }
        let (key, is_relayed) = ((part.receiver, part.index), owner != part.receiver);
        let level = self.histories[usize::from(part.receiver)].compute_level(self.get_rotation(slot));
        let is_better = |stored: &StoredPart| match (stored.is_relayed, is_relayed) {
            (true, false) => true,
            (false, true) if level.to_percent() >= Some(50) => false,
            _ => part.slot > stored.part.slot,
        };
        match self.parts.get_mut(&key) {
            Some(stored) if stored.part == part => {
                stored.is_relayed &= is_relayed;
                stored.copy_count = stored.copy_count.saturating_add(1);
            }
            Some(stored) if !is_better(stored) => {}
            _ => drop(self.parts.insert(key, StoredPart::new(part, is_relayed, 1))),
        }
    }

    /// Renews this node's measurement if that is due in `slot`, and drops the expired parts. Starts anew if the ring no
    /// longer has `node_count` slots.
    pub fn advance(&mut self, node_count: usize, slot: Slot) {
        if node_count != self.histories.len() {
            *self = Self::new(self.own_index, node_count, slot);
        }
        let rotation = self.get_rotation(slot);
        if rotation < self.next_check_rotation {
            return;
        }
        self.next_check_rotation = rotation + CHECK_ROTATIONS;
        let min_slot = slot.saturating_sub(LIFETIME_ROTATIONS * node_count as Slot);
        self.parts.retain(|_, stored| stored.part.slot >= min_slot);
        let levels = Vec::from_iter(self.histories.iter().map(|history| history.compute_level(rotation)));
        let own_parts = self.parts.range((self.own_index, 0)..=(self.own_index, u8::MAX));
        let has_changed = (own_parts.flat_map(|(_, stored)| stored.part.iter_levels()).zip(&self.histories))
            .any(|((_, level), history)| history.has_changed(level, rotation));
        if rotation < self.next_renewal_rotation && !has_changed {
            return;
        }
        // After a change, the measurement is not final until the whole history follows it.
        let interval = if has_changed { 0 } else { rotation - self.start_rotation };
        self.next_renewal_rotation = rotation + interval.clamp(RENEWAL_ROTATIONS.0, RENEWAL_ROTATIONS.1);
        for (index, levels) in (0..).zip(levels.chunks(SurveyPart::SENDER_COUNT)) {
            let part = SurveyPart::new(self.own_index, index, slot, levels);
            self.parts.insert((self.own_index, index), StoredPart::new(part, false, 0));
        }
    }

    /// Returns the part for a window in `slot`, if any is due and the previous window had none. The node's own come first,
    /// so that no flood of false parts displaces them. Then come those with few links, which few nodes can repeat.
    pub fn take_due_part(&mut self, slot: Slot) -> Option<SurveyPart> {
        if std::mem::take(&mut self.was_window_used) {
            return None;
        }
        let get_rank = |stored: &StoredPart| {
            let SurveyPart { receiver, index, .. } = stored.part;
            // Neighbours must not all choose the same part.
            let noise = (slot ^ u32::from(receiver) << 20 ^ u32::from(index) << 16).wrapping_mul(0x9e37_79b9) >> 28;
            let is_urgent = receiver == self.own_index && stored.copy_count < OWN_COPY_COUNT;
            (!is_urgent, u32::from(stored.copy_count) * (1 + stored.link_count) * (16 + noise))
        };
        let sender_count = self.histories.len().min(SurveyPart::SENDER_COUNT);
        let due_parts = self.parts.values_mut().filter(|stored| {
            let max_count = MAX_COPY_COUNTS.0 * sender_count / (1 + stored.link_count as usize);
            usize::from(stored.copy_count) < max_count.min(MAX_COPY_COUNTS.1)
        });
        let stored = due_parts.min_by_key(|stored| get_rank(stored))?;
        stored.copy_count += 1;
        self.was_window_used = true;
        Some(stored.part.clone())
    }

    /// Returns what is known in `slot` of each node's measurement.
    pub fn list_measurements(&self, slot: Slot) -> Vec<LinkMeasurement> {
        let mut measurements = BTreeMap::new();
        for StoredPart { part, is_relayed, .. } in self.parts.values() {
            let measurement = measurements.entry(part.receiver).or_insert_with(|| LinkMeasurement {
                receiver: part.receiver,
                delivery_percents: vec![None; self.histories.len()],
                age_us: 0,
                is_relayed: false,
            });
            measurement.age_us = measurement.age_us.max(i64::from(slot.saturating_sub(part.slot)) * SLOT_US);
            measurement.is_relayed |= is_relayed;
            for (sender, level) in part.iter_levels().filter(|&(sender, _)| sender < self.histories.len()) {
                measurement.delivery_percents[sender] = level.to_percent();
            }
        }
        measurements.into_values().collect()
    }

    fn get_rotation(&self, slot: Slot) -> u32 {
        slot / self.histories.len() as Slot
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NODE_COUNT: usize = 10;
    const START_SLOT: Slot = 36_000;

    fn get_slot(rotation: u32) -> Slot {
        START_SLOT + (rotation + 1) * NODE_COUNT as Slot
    }

    fn find_percent(survey: &Survey, receiver: NodeIndex, sender: usize) -> Option<u8> {
        survey.list_measurements(0).iter().find(|row| row.receiver == receiver)?.delivery_percents[sender]
    }

    fn create_part(receiver: NodeIndex, index: u8, slot: Slot, heard_count: u32, length: usize) -> SurveyPart {
        SurveyPart::new(receiver, index, slot, &vec![LinkLevel::from_counts(heard_count, 10); length])
    }

    #[test]
    fn level_is_the_share_of_the_rotations_since_the_sender_started() {
        let mut survey = Survey::new(0, NODE_COUNT, START_SLOT);
        for rotation in 0..=112 {
            survey.advance(NODE_COUNT, get_slot(rotation));
            assert_eq!(find_percent(&survey, 0, 1).is_some(), rotation >= CHECK_ROTATIONS);
            let are_heard = [true, rotation % 5 < 2, rotation == 100, rotation >= 96, rotation < 40, rotation >= 105];
            for (sender, _) in (1..).zip(are_heard).filter(|&(_, is_heard)| is_heard) {
                survey.record_owner_frame(sender, get_slot(rotation) + Slot::from(sender));
            }
        }
        let expected_percents = [Some(97), Some(40), Some(0), Some(97), Some(0), None, Some(0)];
        assert_eq!([1, 2, 3, 4, 5, 6, 7].map(|sender| find_percent(&survey, 0, sender)), expected_percents);
    }

    #[test]
    fn weak_link_that_dies_is_published_before_the_next_renewal() {
        let mut survey = Survey::new(0, NODE_COUNT, START_SLOT);
        for rotation in 0..=400 {
            survey.advance(NODE_COUNT, get_slot(rotation));
            if rotation < 320 && rotation % 3 == 0 {
                survey.record_owner_frame(1, get_slot(rotation));
            }
            assert!(rotation != 320 || find_percent(&survey, 0, 1) == Some(40));
        }
        assert_eq!(find_percent(&survey, 0, 1), Some(0));
    }

    #[test]
    fn repetition_does_not_replace_the_part_of_a_receiver_that_is_heard_well() {
        let mut survey = Survey::new(0, NODE_COUNT, START_SLOT);
        (0..50).for_each(|rotation| survey.record_owner_frame(1, get_slot(rotation)));
        let mut record_part = |owner, rotation, heard_count, current_rotation| {
            let part = create_part(1, 0, get_slot(rotation), heard_count, NODE_COUNT);
            survey.record_part(owner, part, get_slot(current_rotation));
            find_percent(&survey, 1, 5)
        };
        assert_eq!(record_part(2, 51, 2, 50), None, "the part is from the future");
        assert_eq!(record_part(2, 30, 2, 50), Some(22));
        assert_eq!(record_part(1, 20, 10, 50), Some(97));
        assert_eq!(record_part(2, 50, 0, 50), Some(97));
        assert_eq!(record_part(2, 50, 0, 100), Some(0), "the receiver is no longer heard well");
    }

    #[test]
    fn own_part_precedes_others_and_each_takes_a_bounded_number_of_every_second_window() {
        let (mut survey, slot) = (Survey::new(0, NODE_COUNT, START_SLOT), get_slot(CHECK_ROTATIONS));
        (1..10).for_each(|sender| survey.record_owner_frame(sender, slot - 1));
        survey.advance(NODE_COUNT, slot);
        for (receiver, index, length) in [(1, 0, 4), (0, 0, 10), (10, 0, 10), (2, 1, 10), (3, 0, 200)] {
            survey.record_part(1, create_part(receiver, index, slot, 5, length), slot);
        }
        let parts = Vec::from_iter((0..40).map(|_| survey.take_due_part(slot)));
        assert!(parts.iter().skip(1).step_by(2).all(Option::is_none));
        let receivers = Vec::from_iter(parts.iter().flatten().map(|part| part.receiver));
        assert_eq!(receivers[..3], [0, 0, 1]);
        assert_eq!((receivers.len(), receivers.iter().filter(|&&receiver| receiver == 1).count()), (4 + 7, 7));
        survey.advance(NODE_COUNT, get_slot(CHECK_ROTATIONS + LIFETIME_ROTATIONS + 1));
        assert_eq!(find_percent(&survey, 1, 5), None);
    }
}
