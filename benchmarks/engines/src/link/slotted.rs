//! A fixed time-division schedule: every node owns one window per rotation, which is wasted if it has nothing to send.
//!
//! Extra windows for the leader and for busy depots are spread evenly through the rotation. A node fills the spare
//! bytes of its window with other nodes' votes and batches that the leader's acknowledgements lack.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use serde::Deserialize;
use slotledger_crypto::NodeIndex;
use slotledger_radio::{MAX_PAYLOAD_BYTES, RadioParameters};

use super::frame::{Batch, Frame, Item, TAG_BYTES};
use super::retransmission::Unacknowledged;
use super::{Schedule, Station, Window};
use crate::engine::{Engine, Message, Stage};
use crate::workload::Workload;

/// Windows stop growing with the entry rate once a rotation lasts this long.
const MAX_ROTATION_US: i64 = 15_000_000;

/// The parameters of the fixed schedule.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SlottedSettings {
    /// The payload of an idle depot's window.
    pub window_bytes: usize,
    /// The leader gets one full-size window per this many nodes' windows.
    pub leader_interval: usize,
    /// The leader's further window bytes, per byte of all entries.
    pub leader_share: f64,
    /// A depot's further window bytes, per byte of its entries. Beyond a full frame, it gets several windows.
    pub depot_share: f64,
    /// Whether the rotation omits silent nodes.
    pub skips_silent_nodes: bool,
    /// Whether the leader acknowledges votes and other nodes relay the missing ones.
    pub relays_votes: bool,
    /// Whether the leader proposes as soon as the engine asks, even if the previous block is not final. Simplex
    /// then commits a quarter to a third more blocks. Off: every window needs room for two votes, which costs more
    /// latency (journal/outside-engines.md). It would pay where windows are large anyway.
    pub is_pipelined: bool,
}

#[derive(Clone, Copy)]
struct Slot {
    owner: NodeIndex,
    capacity: usize,
}

struct NodeState<M> {
    /// The first own sequence number that the leader has not acknowledged.
    next_sequence: usize,
    overheard_votes: BTreeMap<(Stage, NodeIndex), Unacknowledged<M>>,
    overheard_batches: BTreeMap<NodeIndex, Unacknowledged<Batch>>,
}

/// The rotation and each node's transmit state.
pub struct SlottedSchedule<M> {
    settings: SlottedSettings,
    rotation: Vec<Slot>,
    next_slot_index: usize,
    nodes: Vec<NodeState<M>>,
}

/// Returns the windows of each owner for a rotation that lasts `rotation_us`.
fn size_windows(settings: &SlottedSettings, workload: &Workload, rotation_us: i64) -> Vec<(Slot, usize)> {
    let is_scheduled = |node: &NodeIndex| !(settings.skips_silent_nodes && workload.silent_nodes.contains(*node));
    let owners: Vec<_> = (0..workload.node_count as NodeIndex).filter(is_scheduled).collect();
    let get_entry_bytes = |depot: &NodeIndex| workload.get_bytes_per_us(*depot) * rotation_us as f64;
    let leader_bytes = (owners.iter().map(get_entry_bytes).sum::<f64>() * settings.leader_share) as usize;
    let leader_count = owners.len().div_ceil(settings.leader_interval) + leader_bytes / MAX_PAYLOAD_BYTES;
    let depot_windows = owners.iter().map(|owner| {
        let extra_bytes = (get_entry_bytes(owner) * settings.depot_share) as usize;
        let count = 1 + extra_bytes / (MAX_PAYLOAD_BYTES + 1 - settings.window_bytes);
        (Slot { owner: *owner, capacity: settings.window_bytes + extra_bytes / count }, count)
    });
    depot_windows.chain([(Slot { owner: workload.get_leader(), capacity: MAX_PAYLOAD_BYTES }, leader_count)]).collect()
}

/// Sizes the windows from the workload's mean rates, which a deployment would have to estimate, and spreads each
/// owner's windows evenly.
fn build_rotation(settings: &SlottedSettings, workload: &Workload) -> Vec<Slot> {
    // Longer windows lengthen the rotation, which collects more entries per window: iterate to the fixed point.
    let mut rotation_us = 0;
    let windows = loop {
        let windows = size_windows(settings, workload, rotation_us);
        let duration_us = windows
            .iter()
            .map(|(slot, count)| RadioParameters::DEFAULT.get_airtime_us(slot.capacity) * *count as i64)
            .sum();
        if duration_us <= rotation_us || duration_us > MAX_ROTATION_US {
            break windows;
        }
        rotation_us = duration_us;
    };
    let mut slots = Vec::new();
    for (owner_index, &(slot, count)) in windows.iter().enumerate() {
        let offset = owner_index as f64 / windows.len() as f64;
        slots.extend((0..count).map(|index| ((offset + index as f64 / count as f64).fract(), slot)));
    }
    slots.sort_by(|left, right| left.0.total_cmp(&right.0));
    slots.into_iter().map(|(_, slot)| slot).collect()
}

impl<M> SlottedSchedule<M> {
    /// Creates the schedule for the nodes of `workload`.
    pub fn new(settings: SlottedSettings, workload: &Workload) -> Result<Self> {
        let window_bytes = settings.window_bytes;
        ensure!(
            window_bytes <= MAX_PAYLOAD_BYTES,
            "window_bytes is {window_bytes}, expected at most {MAX_PAYLOAD_BYTES}"
        );
        ensure!(settings.leader_interval > 0, "leader_interval is 0, expected at least 1");
        let create_node =
            |_| NodeState { next_sequence: 0, overheard_votes: BTreeMap::new(), overheard_batches: BTreeMap::new() };
        let nodes = (0..workload.node_count).map(create_node).collect();
        Ok(Self { settings, rotation: build_rotation(&settings, workload), next_slot_index: 0, nodes })
    }
}

fn fill_leader_frame<E: Engine>(
    settings: &SlottedSettings,
    leader: &mut Station<E>,
    frame: &mut Frame<E::Message>,
    start_us: i64,
) {
    if leader.is_block_due() {
        return leader.push_block_fragment(frame, start_us);
    }
    for status in leader.get_vote_statuses().filter(|_| settings.relays_votes) {
        frame.push_item(status);
    }
    frame.push_item(Item::Acknowledgements(leader.entries.get_acknowledgements()));
    leader.certificates.push_latest(frame);
}

impl<M: Message> NodeState<M> {
    fn fill_depot_frame<E: Engine<Message = M>>(&mut self, station: &Station<E>, frame: &mut Frame<M>, end_us: i64) {
        let first_sequence = self.next_sequence.max(station.entries.get_next_sequence());
        let free_byte_count = frame.get_free_byte_count().saturating_sub(TAG_BYTES);
        if let Some(batch) = station.entries.build_batch(first_sequence, frame.composed_us, free_byte_count) {
            frame.push_item(Item::Batch(batch));
        }
        self.overheard_votes.retain(|(stage, _), _| !station.certificates.is_complete(*stage));
        for (&(stage, signer), vote) in self.overheard_votes.iter_mut().filter(|(_, vote)| vote.is_due) {
            if frame.push_item(Item::Vote { stage, signer, message: vote.message.clone() }) {
                vote.mark_transmitted(end_us);
            }
        }
        for batch in self.overheard_batches.values_mut().filter(|batch| batch.is_due) {
            if frame.push_item(Item::Batch(batch.message.clone())) {
                batch.mark_transmitted(end_us);
            }
        }
    }
}

impl<E: Engine> Schedule<E> for SlottedSchedule<E::Message> {
    fn fill_window(&mut self, stations: &mut [Station<E>], now_us: i64, start_us: i64) -> Result<Window<E::Message>> {
        let Slot { owner, capacity } = self.rotation[self.next_slot_index];
        self.next_slot_index = (self.next_slot_index + 1) % self.rotation.len();
        let duration_us = RadioParameters::DEFAULT.get_airtime_us(capacity);
        let Some(station) = stations.iter_mut().find(|station| station.index == owner) else {
            return Ok(Window { frame: None, duration_us });
        };
        if self.settings.is_pipelined || station.requested_height == Some(station.committed_height + 1) {
            station.propose_block(now_us)?;
            station.poll_engine(now_us)?;
        }
        let mut frame = station.create_frame(now_us, capacity);
        frame.items.extend(station.get_requests());
        station.certificates.push_due(&mut frame);
        // The leader has many windows, so it transmits each of its votes only once.
        for (&stage, vote) in station.votes.iter_mut().filter(|(_, vote)| vote.is_due || !station.is_leader) {
            if frame.push_item(Item::Vote { stage, signer: owner, message: vote.message.clone() }) {
                vote.mark_transmitted(start_us + duration_us);
            }
        }
        if station.is_leader {
            fill_leader_frame(&self.settings, station, &mut frame, start_us);
        } else {
            self.nodes[usize::from(owner)].fill_depot_frame(station, &mut frame, start_us + duration_us);
        }
        Ok(Window { frame: Some(frame).filter(|frame| !frame.items.is_empty()), duration_us })
    }

    fn handle_frame(&mut self, station: &Station<E>, frame: &Frame<E::Message>, now_us: i64) {
        let node = &mut self.nodes[usize::from(station.index)];
        for item in frame.items.iter().filter(|_| !station.is_leader) {
            match item {
                Item::Vote { stage, signer, message } if self.settings.relays_votes => {
                    node.overheard_votes.insert((*stage, *signer), Unacknowledged::new(message.clone(), now_us));
                }
                Item::Batch(batch) => {
                    node.overheard_batches.insert(batch.depot, Unacknowledged::new(batch.clone(), now_us));
                }
                Item::Status { stage, received } => node.overheard_votes.retain(|(vote_stage, signer), vote| {
                    if vote_stage == stage {
                        vote.handle_negative_acknowledgement(frame.composed_us);
                    }
                    vote_stage != stage || !received.contains(*signer)
                }),
                Item::Acknowledgements(next_sequences) => {
                    node.next_sequence = next_sequences[usize::from(station.index)];
                    node.overheard_batches.retain(|depot, batch| {
                        batch.handle_negative_acknowledgement(frame.composed_us);
                        batch.message.sequences.end > next_sequences[usize::from(*depot)]
                    });
                }
                _ => {}
            }
        }
    }
}
