//! The simulator's event queue.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use slotledger_crypto::NodeIndex;

/// Something that is due at a time. Frame deliveries are not here: the channel queues them.
///
/// A node's events are only wake-ups: the handler checks what is due, so a stale one does nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Event {
    /// Finds the node that the fault at this index names as `"proposer"`.
    ResolveProposer(usize),
    /// Copies the disks for the rollback at this index.
    SnapshotDisks(usize),
    StartFault(usize),
    EndFault(usize),
    Wake(NodeIndex),
    Submit(NodeIndex),
}

/// Orders events by time, then by the order of [`Event`]'s variants, which makes every run reproducible.
#[derive(Default)]
pub struct EventQueue(BinaryHeap<Reverse<(i64, Event)>>);

impl EventQueue {
    pub fn push(&mut self, time_us: i64, event: Event) {
        self.0.push(Reverse((time_us, event)));
    }

    pub fn next_time_us(&self) -> Option<i64> {
        self.0.peek().map(|Reverse((time_us, _))| *time_us)
    }

    pub fn pop(&mut self) -> Option<Event> {
        self.0.pop().map(|Reverse((_, event))| event)
    }
}
