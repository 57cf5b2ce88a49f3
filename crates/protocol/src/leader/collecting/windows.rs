//! Which of a collection's chunk windows have reached the leader, directly or through relays.

use std::collections::BTreeMap;

use slotledger_crypto::{MAX_NODE_COUNT, NodeIndex, NodeSet};

use crate::leader::channel::PassSummary;
use crate::leader::roster::Roster;
use crate::plan::{Plan, Purpose};
use crate::wire::{CHUNK_OVERHEAD_BYTES, Chunk, SMALL_CHUNK_BYTES};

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
    next_number: u16,
    /// The windows that relays were last asked for.
    requested: NodeSet,
    /// The copies that they have forwarded since, by window number.
    copies: BTreeMap<u16, Vec<(NodeIndex, Vec<u8>)>>,

    request_count: usize,
}

impl Windows {
    pub fn pass_count(&self) -> usize {
        self.pass_count
    }

    pub fn next_number(&self) -> u16 {
        self.next_number
    }

    pub fn start_pass(&mut self, plan: &Plan) {
        self.pass_count += 1;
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

    pub fn record_direct(&mut self, number: u16) {
        self.windows.entry(number).and_modify(|window| window.reception = Reception::Direct);
    }

    /// Returns the missed windows that a set can name.
    pub fn request_missed(&mut self) -> NodeSet {
        let nameable = self.windows.range(..MAX_NODE_COUNT as u16);
        self.requested = nameable.filter(|(_, window)| window.is_missed()).map(|(&number, _)| number).collect();
        self.request_count += 1;
        self.requested
    }

    pub fn record_forward(&mut self, relay: NodeIndex, chunks: &[Vec<u8>], roster: &mut Roster) {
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
            self.copies.entry(number).or_default().push((relay, bytes.clone()));
        }
    }

    /// Returns for each forwarded window the copy that the most trusted relays agree on, and dismisses the others.
    pub fn resolve_forwards(&mut self, roster: &mut Roster, height: u64) -> Vec<(NodeIndex, u16, Chunk)> {
        let mut chunks = Vec::new();
        for (number, copies) in std::mem::take(&mut self.copies) {
            let get_trust = |bytes: &Vec<u8>| -> u64 {
                let relays: NodeSet =
                    copies.iter().filter(|(_, other)| other == bytes).map(|(relay, _)| *relay).collect();
                relays.iter().map(|relay| roster.get_relay_trust(relay, height)).sum()
            };
            let Some((_, bytes)) = copies.iter().max_by_key(|(_, bytes)| get_trust(bytes)) else { continue };
            let chunk = Chunk::from_bytes(bytes).ok();
            for (relay, _) in copies.iter().filter(|(_, other)| other != bytes || chunk.is_none()) {
                roster.dismiss_relay(*relay, height);
            }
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
        let missed = || windows().filter(|(_, window)| window.reception != Reception::Direct);
        PassSummary {
            window_count: windows().count(),
            missed_count: missed().count(),
            unforwarded_count: (self.request_count > 0)
                .then(|| missed().filter(|(_, window)| window.reception != Reception::Forwarded).count()),
        }
    }
}
