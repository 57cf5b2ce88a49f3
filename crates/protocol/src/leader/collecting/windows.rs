//! Which of a collection's chunk windows have reached the leader, directly or through relays.

use std::collections::BTreeMap;

use slotledger_crypto::{MAX_NODE_COUNT, NodeIndex, NodeSet};

use crate::leader::channel::PassSummary;
use crate::leader::roster::Roster;
use crate::plan::{Plan, Purpose};
use crate::wire::{CHUNK_OVERHEAD_BYTES, Chunk, SMALL_CHUNK_BYTES};

const TEST_CHUNK_COUNT: usize = 4;
const MAX_TEST_CHUNK_BYTES: usize = 24;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Reception {
    Missed,
    Direct,
    Forwarded,
    /// Missed, and the depot has been asked for the same entries again.
    Superseded,
}

#[derive(Clone, Copy)]
pub struct ChunkWindow {
    depot: NodeIndex,
    pub capacity_bytes: usize,
    is_in_first_pass: bool,
    reception: Reception,
}

impl ChunkWindow {
    pub fn is_missed(&self) -> bool {
        self.reception == Reception::Missed
    }
}

#[derive(Default)]
pub struct Windows {
    windows: BTreeMap<u16, ChunkWindow>,
    pass_count: usize,
    pass_first_number: u16,
    next_number: u16,
    /// The windows that relays were last asked for.
    requested: NodeSet,
    /// The copies that they have forwarded since, by window number.
    copies: BTreeMap<u16, Vec<(NodeIndex, Vec<u8>)>>,

    request_count: usize,
    /// A secret that chooses the test chunks.
    test_offset: u16,
    /// A few small chunks that the leader heard itself. It asks for them anyway, to catch relays that forge.
    test_chunks: BTreeMap<u16, Vec<u8>>,
}

impl Windows {
    pub fn new(test_offset: u16) -> Self {
        Self { test_offset, ..Self::default() }
    }

    pub fn get_capacity_bytes(&self, number: u16) -> usize {
        self.windows.get(&number).map_or(0, |window| window.capacity_bytes)
    }

    pub fn pass_count(&self) -> usize {
        self.pass_count
    }

    pub fn next_number(&self) -> u16 {
        self.next_number
    }

    pub fn start_pass(&mut self, plan: &Plan) {
        (self.pass_count, self.pass_first_number) = (self.pass_count + 1, self.next_number);
        for window in &plan.windows {
            let Purpose::Chunk { number } = window.purpose else { continue };
            self.next_number = self.next_number.max(number + 1);
            if let Some(depot) = window.sender {
                let capacity_bytes = window.payload_bytes - CHUNK_OVERHEAD_BYTES;
                self.windows.insert(
                    number,
                    ChunkWindow {
                        depot,
                        capacity_bytes,
                        is_in_first_pass: self.pass_count == 1,
                        reception: Reception::Missed,
                    },
                );
            }
        }
    }

    pub fn record_direct(&mut self, number: u16, chunk: &Chunk, roster: &Roster) {
        let Some(window) = self.windows.get_mut(&number) else { return };
        window.reception = Reception::Direct;
        let bytes = chunk.to_bytes();
        // Tests are spread over the windows and have entries, since a relay may forge only such chunks.
        let stride = self.next_number.div_ceil(TEST_CHUNK_COUNT as u16).max(1);
        let lacks_test = bytes.len() > Chunk::HEADER_BYTES
            && number % stride >= self.test_offset % stride.div_ceil(2)
            && self.test_chunks.keys().all(|other| other / stride != number / stride);
        let is_suitable =
            self.request_count == 0 && usize::from(number) < MAX_NODE_COUNT && bytes.len() <= MAX_TEST_CHUNK_BYTES;
        if lacks_test && is_suitable && roster.is_undisputed(window.depot) {
            self.test_chunks.insert(number, bytes);
        }
    }

    /// Returns the missed windows that a set can name: those of this pass, and earlier ones that leave a gap in a batch.
    /// Each takes a byte of every forward frame, so the windows of silent nodes would leave no room for a large chunk.
    pub fn request_missed(&mut self) -> NodeSet {
        let nameable = self.windows.range(..MAX_NODE_COUNT as u16);
        let has_successor =
            |number: u16, depot| self.windows.range(number + 1..).any(|(_, later)| later.depot == depot);
        let is_needed = |&(&number, window): &(&u16, &ChunkWindow)| {
            window.is_missed() && (number >= self.pass_first_number || has_successor(number, window.depot))
        };
        self.requested = nameable.filter(is_needed).map(|(&number, _)| number).collect();
        if !self.requested.is_empty() {
            let test_count = if self.request_count == 0 { TEST_CHUNK_COUNT } else { 2 };
            self.requested = self.requested.union(&self.test_chunks.keys().rev().take(test_count).copied().collect());
        }
        self.request_count += 1;
        self.requested
    }

    pub fn record_forward(&mut self, relay: NodeIndex, chunks: &[Vec<u8>], roster: &mut Roster, height: u64) {
        if chunks.len() != self.requested.len() {
            return;
        }
        let fits = |(number, bytes): &(u16, &Vec<u8>)| {
            (1..=self.windows[number].capacity_bytes + Chunk::HEADER_BYTES).contains(&bytes.len())
        };
        let copies: Vec<_> = self.requested.iter().zip(chunks).filter(fits).collect();
        if self.request_count == 1 {
            let expected =
                self.requested.iter().filter(|number| roster.responsive_nodes().contains(self.windows[number].depot));
            roster.record_coverage(relay, copies.len(), expected.count());
        }
        for (number, bytes) in copies {
            let depot = self.windows[&number].depot;
            if self.test_chunks.get(&number).is_some_and(|heard_bytes| heard_bytes != bytes)
                && roster.is_undisputed(depot)
            {
                roster.record_dispute(depot);
                roster.dismiss_relay(relay, height);
            }
            self.copies.entry(number).or_default().push((relay, bytes.clone()));
        }
    }

    /// Returns the forwarded chunks. A window whose copies differ stays missed, since the depot or a relay may have lied.
    pub fn resolve_forwards(&mut self, roster: &Roster) -> Vec<(NodeIndex, u16, Chunk)> {
        let mut chunks = Vec::new();
        for (number, mut copies) in std::mem::take(&mut self.copies) {
            copies.retain(|(relay, _)| !roster.is_dismissed(*relay));
            copies.dedup_by(|left, right| left.1 == right.1);
            let chunk = if let [(_, bytes)] = &copies[..] { Chunk::from_bytes(bytes).ok() } else { None };
            if let (Some(chunk), Some(window)) =
                (chunk, self.windows.get_mut(&number).filter(|window| window.is_missed()))
            {
                window.reception = Reception::Forwarded;
                chunks.push((window.depot, number, chunk));
            }
        }
        chunks
    }

    pub fn get_last_windows(&self) -> BTreeMap<NodeIndex, ChunkWindow> {
        self.windows.values().map(|window| (window.depot, *window)).collect()
    }

    pub fn supersede_last_windows(&mut self, depots: &NodeSet) {
        let mut remaining = *depots;
        for window in self.windows.values_mut().rev() {
            if remaining.contains(window.depot) {
                remaining.remove(window.depot);
                window.reception = Reception::Superseded;
            }
        }
    }

    /// Returns the capacity of the missed windows that are not their depot's last. Only a relay can supply those.
    pub fn count_gap_bytes(&self) -> usize {
        let mut seen_depots = NodeSet::new();
        let earlier_windows = self.windows.values().rev().filter(|window| !seen_depots.insert(window.depot));
        earlier_windows.filter(|window| window.is_missed()).map(|window| window.capacity_bytes).sum()
    }

    pub fn has_gaps(&self) -> bool {
        self.count_gap_bytes() > 0
    }

    /// Summarizes the first pass's small windows for the `heard_depots`. Other depots may have been silent, and larger
    /// chunks may have found no room in forward frames, so neither says anything of the channel.
    pub fn summarize_first_pass(&self, heard_depots: &NodeSet) -> PassSummary {
        let windows = || {
            self.windows.iter().filter(|(_, window)| {
                window.is_in_first_pass
                    && window.capacity_bytes < SMALL_CHUNK_BYTES
                    && heard_depots.contains(window.depot)
            })
        };
        let missed = windows().filter(|(_, window)| window.reception != Reception::Direct);
        PassSummary {
            depots: windows().map(|(_, window)| window.depot).collect(),
            missed_depots: missed.map(|(_, window)| window.depot).collect(),
        }
    }
}
