//! Ideal on-demand access: a zero-cost arbiter gives the channel to the most urgent queued frame of any node.
//!
//! The arbiter sees the senders' queues but no reception, so every acknowledgement and request costs airtime. Unlike
//! in a real schedule, a silent or idle node costs nothing, no window is padded and no grant is transmitted.

use anyhow::Result;
use serde::Deserialize;
use slotledger_radio::{MAX_PAYLOAD_BYTES, RadioParameters};

use super::frame::{Batch, FRAGMENT_HEADER_BYTES, Frame, Item, MAX_FRAGMENT_BYTES};
use super::retransmission::Unacknowledged;
use super::{Schedule, Station, Window};
use crate::engine::{Engine, Phase, Stage};
use crate::workload::Workload;

/// How long the arbiter waits when no node has a frame.
const IDLE_US: i64 = 500;

/// The parameters of on-demand access.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DemandSettings {
    /// How many acknowledgement bitmaps the leader transmits before it stops collecting batches and proposes.
    pub collection_statuses: usize,
    /// Whether a depot transmits its batch in the frame of its second vote, which saves that batch's frame overhead.
    /// Off: the entries are then sampled a pass earlier, which costs more latency (journal/outside-engines.md). It
    /// would pay on a radio with a long preamble.
    pub piggybacks_batches: bool,
    /// Coded bytes in the first transmission of a batch that spans frames, per byte of the batch.
    pub batch_redundancy: f64,
    /// Coded bytes in each retransmission of such a batch, per byte of the batch.
    pub batch_repair_share: f64,
    /// The least time between a node's requests, and between a block fragment and a request.
    pub request_interval_us: i64,
}

/// The kinds of queued frames, most urgent first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Priority {
    Certificate,
    Block,
    Request,
    Vote,
    Batch,
    Status,
}

/// A depot's batch for one height.
#[derive(Default)]
struct Upload {
    height: u64,
    /// `None` until the first transmission.
    batch: Option<Unacknowledged<Batch>>,
    /// The coded bytes that remain in the current transmission.
    remaining_byte_count: usize,
}

#[derive(Default)]
struct NodeState {
    /// The arbiter's tie-break: the busiest depots go last, so that most entries are collected late.
    entry_count: usize,
    upload: Upload,
    next_request_us: i64,
}

/// The arbiter and each node's transmit state.
pub struct DemandSchedule {
    settings: DemandSettings,
    nodes: Vec<NodeState>,
    /// The acknowledgement bitmaps that the leader has transmitted in the current collection.
    collection_status_count: usize,
}

impl DemandSchedule {
    /// Creates the schedule for the nodes of `workload`.
    pub fn new(settings: DemandSettings, workload: &Workload) -> Self {
        let create_node = |entry_count| NodeState { entry_count, ..NodeState::default() };
        let nodes = workload.queues.iter().map(|queue| create_node(queue.submit_times_us.len())).collect();
        Self { settings, nodes, collection_status_count: 0 }
    }
}

fn build_batch<E: Engine>(station: &Station<E>, now_us: i64) -> Option<Batch> {
    station.entries.build_batch(station.entries.get_next_sequence(), now_us, usize::MAX)
}

/// Returns the height whose batches the leader is collecting, as far as `station` knows.
fn get_collection_height<E: Engine>(station: &Station<E>) -> Option<u64> {
    let finalized_height = station.certificates.progress.finalized_height;
    (station.proposed_height <= finalized_height).then_some(finalized_height + 1)
}

impl NodeState {
    fn is_batch_due<E: Engine>(&self, station: &Station<E>, now_us: i64) -> bool {
        let Upload { height, batch, remaining_byte_count } = &self.upload;
        let is_due = get_collection_height(station).is_some_and(|collection_height| {
            collection_height > *height || *remaining_byte_count > 0 || batch.as_ref().is_none_or(|batch| batch.is_due)
        });
        is_due && !station.is_leader && build_batch(station, now_us).is_some()
    }

    fn get_priority<E: Engine>(&self, station: &Station<E>, now_us: i64) -> Option<Priority> {
        if station.certificates.is_due() {
            Some(Priority::Certificate)
        } else if station.is_block_due() {
            Some(Priority::Block)
        } else if now_us >= self.next_request_us && station.get_requests().next().is_some() {
            Some(Priority::Request)
        } else if station.votes.values().any(|vote| vote.is_due) {
            Some(Priority::Vote)
        } else if self.is_batch_due(station, now_us) {
            Some(Priority::Batch)
        } else {
            station.is_leader.then_some(Priority::Status)
        }
    }

    /// Appends the depot's batch for `height` to `frame`, or the next fragment of it.
    fn push_batch<E: Engine>(
        &mut self,
        settings: &DemandSettings,
        station: &Station<E>,
        height: u64,
        frame: &mut Frame<E::Message>,
        start_us: i64,
    ) {
        if self.upload.height < height {
            self.upload = Upload { height, ..Upload::default() };
        }
        let upload = &mut self.upload;
        let Some(latest_batch) = build_batch(station, frame.composed_us) else { return };
        // A retransmission that fits in a frame is signed again with the entries submitted since.
        let batch = if upload.remaining_byte_count == 0 && frame.push_item(Item::Batch(latest_batch.clone())) {
            latest_batch
        } else {
            let (batch, share) = match upload.batch.take() {
                Some(earlier) => (earlier.message, settings.batch_repair_share),
                None => (latest_batch, settings.batch_redundancy),
            };
            if upload.remaining_byte_count == 0 {
                let least_byte_count = batch.byte_count.min(MAX_FRAGMENT_BYTES);
                upload.remaining_byte_count = least_byte_count.max((batch.byte_count as f64 * share) as usize);
            }
            let byte_count = upload.remaining_byte_count.min(frame.get_free_byte_count() - FRAGMENT_HEADER_BYTES);
            frame.push_item(Item::BatchFragment { batch: batch.clone(), byte_count });
            upload.remaining_byte_count -= byte_count;
            batch
        };
        upload.batch = Some(Unacknowledged::new(
            batch,
            start_us + RadioParameters::DEFAULT.get_airtime_us(frame.get_byte_count()),
        ));
    }

    fn push_vote<E: Engine>(
        &mut self,
        settings: &DemandSettings,
        station: &mut Station<E>,
        frame: &mut Frame<E::Message>,
        start_us: i64,
    ) {
        let Some((&stage, vote)) = station.votes.iter().find(|(_, vote)| vote.is_due) else { return };
        frame.push_item(Item::Vote { stage, signer: station.index, message: vote.message.clone() });
        let is_first_upload = stage.phase == Phase::Finalize && self.upload.height <= stage.height;
        if settings.piggybacks_batches && is_first_upload && !station.is_leader {
            self.push_batch(settings, station, stage.height + 1, frame, start_us);
        }
        let end_us = start_us + RadioParameters::DEFAULT.get_airtime_us(frame.get_byte_count());
        station.votes.entry(stage).and_modify(|vote| vote.mark_transmitted(end_us));
    }
}

impl DemandSchedule {
    /// Appends the leader's acknowledgement bitmap for its current stage, or ends the collection.
    fn push_status<E: Engine>(&mut self, leader: &mut Station<E>, frame: &mut Frame<E::Message>) -> Result<()> {
        let vote_status = leader.get_vote_statuses().next();
        if let Some(status) = vote_status {
            frame.push_item(status);
        } else if let Some(height) = leader.requested_height {
            if self.collection_status_count == self.settings.collection_statuses {
                self.collection_status_count = 0;
                return leader.propose_block(frame.composed_us);
            }
            self.collection_status_count += 1;
            let (stage, received) = (Stage::new(height, Phase::Collect), leader.entries.get_collected_depots());
            frame.push_item(Item::Status { stage, received });
        }
        Ok(())
    }
}

impl<E: Engine> Schedule<E> for DemandSchedule {
    fn fill_window(&mut self, stations: &mut [Station<E>], now_us: i64, start_us: i64) -> Result<Window<E::Message>> {
        let candidates = stations.iter_mut().filter_map(|station| {
            let node = &self.nodes[usize::from(station.index)];
            Some(((node.get_priority(station, now_us)?, node.entry_count), station))
        });
        let ((priority, _), station) = candidates.min_by_key(|(rank, _)| *rank).expect("the leader is a candidate");
        let node = &mut self.nodes[usize::from(station.index)];
        let mut frame = station.create_frame(now_us, MAX_PAYLOAD_BYTES);
        match priority {
            Priority::Certificate => station.certificates.push_due(&mut frame),
            Priority::Block => station.push_block_fragment(&mut frame, start_us),
            Priority::Request => {
                frame.items.extend(station.get_requests());
                node.next_request_us = start_us + self.settings.request_interval_us;
            }
            Priority::Vote => node.push_vote(&self.settings, station, &mut frame, start_us),
            Priority::Batch => {
                let height = station.certificates.progress.finalized_height + 1;
                node.push_batch(&self.settings, station, height, &mut frame, start_us);
            }
            Priority::Status => self.push_status(station, &mut frame)?,
        }
        if frame.items.is_empty() {
            return Ok(Window { frame: None, duration_us: IDLE_US });
        }
        Ok(Window { duration_us: RadioParameters::DEFAULT.get_airtime_us(frame.get_byte_count()), frame: Some(frame) })
    }

    fn handle_frame(&mut self, station: &Station<E>, frame: &Frame<E::Message>, now_us: i64) {
        let node = &mut self.nodes[usize::from(station.index)];
        for item in &frame.items {
            match item {
                Item::Status { stage, received } if *stage == Stage::new(node.upload.height, Phase::Collect) => {
                    let Some(batch) = &mut node.upload.batch else { continue };
                    if received.contains(station.index) {
                        (batch.is_due, node.upload.remaining_byte_count) = (false, 0);
                    } else {
                        batch.handle_negative_acknowledgement(frame.composed_us);
                    }
                }
                Item::BlockFragment { .. } => node.next_request_us = now_us + self.settings.request_interval_us,
                _ => {}
            }
        }
    }
}
