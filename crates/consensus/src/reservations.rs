//! The reservation windows of one plan, by which a depot gets a contention window for itself alone (rule E9).
//!
//! A frame that any node has heard was alone in its window. So the window's index identifies its sender.

use crate::wire::Plan;

#[derive(Default)]
pub struct Reservations {
    window_count: u8,
    /// The windows in which this node or a relay has heard a frame.
    heard_bitmap: u16,
    /// Whether this node's report in the plan has asked for a grant.
    has_request: bool,
    /// The window in which this node has transmitted.
    own_index: Option<u8>,
    own_rank: Option<usize>,
}

impl Reservations {
    /// Returns the state at the start of `plan`, which follows the plan of `previous`.
    pub fn new(plan: &Plan, previous: Option<(&Plan, &Self)>) -> Self {
        let previous =
            previous.filter(|(previous, _)| (previous.leader, previous.proposal) == (plan.leader, plan.proposal));
        let bitmap = plan.get_reserved_bitmap();
        let own_index = previous.and_then(|(_, previous)| previous.own_index).filter(|index| bitmap >> index & 1 == 1);
        let own_rank = own_index.map(|index| (bitmap & !(u16::MAX << index)).count_ones() as usize);
        Self { window_count: plan.count_reservation_windows(), own_rank, ..Self::default() }
    }

    pub fn heard_bitmap(&self) -> u16 {
        self.heard_bitmap
    }

    /// Returns which of the plan's contention windows this node has reserved.
    pub fn own_rank(&self) -> Option<usize> {
        self.own_rank
    }

    /// Records the windows in `bitmap` as used, as far as the plan has them.
    pub fn record_windows(&mut self, bitmap: u16) {
        self.heard_bitmap |= bitmap & !(u32::MAX << self.window_count) as u16;
    }

    /// Records whether a report that this node sends `has_request`.
    pub fn record_report(&mut self, has_request: bool) {
        self.has_request |= has_request;
    }

    /// Takes the window with `index` for this node, unless it has asked for a grant. Returns whether it does.
    pub fn take_window(&mut self, index: u8) -> bool {
        self.own_index = Some(index).filter(|_| !self.has_request);
        self.own_index.is_some()
    }
}
