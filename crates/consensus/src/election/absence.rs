//! A node's absence from the channel since the last certified term that it followed (rule L6).

use crate::timing::Slot;

/// Only the first absence counts. A jammer can cause any number of further ones, and must not postpone elections by them.
#[derive(Clone, Copy, Debug, Default)]
pub enum Absence {
    #[default]
    None,
    Ongoing,
    /// The node has heard owners again from this slot.
    Ended(Slot),
}

impl Absence {
    /// Records whether the node hears any owner in `slot`.
    pub fn record_reception(&mut self, is_deaf: bool, slot: Slot) {
        match (*self, is_deaf) {
            (Self::None, true) => *self = Self::Ongoing,
            (Self::Ongoing, false) => *self = Self::Ended(slot),
            _ => {}
        }
    }

    /// Returns the slot in which the absence has ended.
    pub fn get_end(self) -> Option<Slot> {
        if let Self::Ended(end_slot) = self { Some(end_slot) } else { None }
    }

    /// Returns whether the absence lasts, or has ended fewer than `timeout_slots` before `slot`.
    pub fn is_recent(self, slot: Slot, timeout_slots: Slot) -> bool {
        match self {
            Self::None => false,
            Self::Ongoing => true,
            Self::Ended(end_slot) => slot < end_slot + timeout_slots,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_jamming_does_not_extend_the_timeout() {
        let mut absence = Absence::default();
        absence.record_reception(false, 0);
        assert!(!absence.is_recent(0, 100));
        for slot in 1..400 {
            absence.record_reception(slot < 150 || slot % 40 == 39, slot);
            assert_eq!(absence.is_recent(slot, 100), slot < 250, "slot {slot}");
        }
    }
}
