//! Checks on the frame log that the medium and the faults were as harsh as the scenario states.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use slotledger_medium::Topology;

use super::{Checker, require};
use crate::{FaultKind, FrameRow, NodeIndex, SECOND_US, Strategy, to_seconds};

const MAX_PAYLOAD_BYTES: usize = 255;
/// The sampling error allowed in the measured loss.
const LOSS_TOLERANCE: f64 = 0.02;
/// A fault may take this long to act on a real process.
const FAULT_DELAY_US: i64 = SECOND_US;
const HOUR_US: i64 = 3_600 * SECOND_US;
const MIN_BABBLE_RATIO: f64 = 0.8;
const MIN_SPAM_PER_S: f64 = 0.25;
const CAUSALITY_SAMPLE_STEP: usize = 20;

impl<'a> Checker<'a> {
    fn get_sorted_frames(&self) -> Vec<&'a FrameRow> {
        let mut frames: Vec<_> = self.record.frames.iter().collect();
        frames.sort_by_key(|frame| frame.start_us);
        frames
    }

    /// Returns the depot, submission time and commit time of each committed row.
    fn get_committed_rows(&self) -> impl Iterator<Item = (NodeIndex, i64, i64)> + use<'a> {
        (self.scenario.workload.iter().zip(&self.record.entries))
            .filter_map(|(row, entry)| Some((row.depot, row.time_us, entry.commit_us?)))
    }

    /// Overlapping frames are lost, and the others reach no more nodes than `loss` allows.
    pub(super) fn check_medium(&mut self) {
        let frames = self.get_sorted_frames();
        let mut busy_until_us = i64::MIN;
        // For each sender, the number of its frames that overlap no other, and of their receptions.
        let mut clear_counts = BTreeMap::<NodeIndex, (usize, usize)>::new();
        for (index, frame) in frames.iter().enumerate() {
            let (start_us, end_us) = (frame.start_us, frame.start_us + frame.get_airtime_us(&self.scenario.radio));
            require!(self, frame.payload_bytes <= MAX_PAYLOAD_BYTES, "the frame at start_us {start_us} is too long");
            if start_us + 1 >= busy_until_us && frames.get(index + 1).is_none_or(|next| end_us <= next.start_us + 1) {
                let (frame_count, reception_count) = clear_counts.entry(frame.sender).or_default();
                *frame_count += 1;
                *reception_count += frame.receiver_count;
            } else {
                require!(
                    self,
                    frame.receiver_count == 0 || self.scenario.medium.topology != Topology::Full,
                    "the frame at start_us {start_us} overlaps another frame but was received"
                );
            }
            busy_until_us = busy_until_us.max(end_us);
        }
        let sender_means = clear_counts.values().map(|&(frames, receptions)| receptions as f64 / frames as f64);
        let ratio = sender_means.sum::<f64>() / (clear_counts.len().max(1) * (self.scenario.node_count - 1)) as f64;
        let loss = self.scenario.medium.loss;
        require!(self, !frames.is_empty(), "frames.csv is empty");
        require!(self, ratio <= 1.0 - loss + LOSS_TOLERANCE, "delivery ratio {ratio:.3} is too high for loss {loss}");
    }

    /// No honest node transmits for more than `duty_limit_percent` of any hour.
    pub(super) fn check_duty_limit(&mut self) {
        let radio = self.scenario.radio;
        if !radio.has_duty_limit() {
            return;
        }
        // For each sender, its frames that overlap the last hour, their airtime, and the maximum of that.
        let mut windows = BTreeMap::<NodeIndex, (VecDeque<&FrameRow>, i64, i64)>::new();
        for frame in self.get_sorted_frames().into_iter().filter(|frame| !self.hostile_nodes.contains(&frame.sender)) {
            let (frames, airtime_us, max_airtime_us) = windows.entry(frame.sender).or_default();
            frames.push_back(frame);
            *airtime_us += frame.get_airtime_us(&radio);
            while frames[0].start_us + frames[0].get_airtime_us(&radio) <= frame.start_us - HOUR_US {
                *airtime_us -= frames.pop_front().map_or(0, |frame| frame.get_airtime_us(&radio));
            }
            *max_airtime_us = (*max_airtime_us).max(*airtime_us);
        }
        for (node, (_, _, max_airtime_us)) in windows {
            require!(
                self,
                max_airtime_us <= HOUR_US * i64::from(radio.duty_limit_percent) / 100,
                "node {node} transmitted for {} s of one hour, above duty_limit_percent {}",
                to_seconds(max_airtime_us),
                radio.duty_limit_percent
            );
        }
    }

    /// On a sample of entries, the depot and a quorum were heard between submission and commit.
    pub(super) fn check_causality(&mut self) {
        let mut heard_frames = self.get_sorted_frames();
        heard_frames.retain(|frame| frame.receiver_count > 0);
        let colluding_nodes = self.record.get_fault_nodes(
            self.scenario,
            |fault| matches!(fault.kind, FaultKind::Byzantine(strategy) if strategy != Strategy::Silent),
        );
        for (depot, submit_us, commit_us) in self.get_committed_rows().step_by(CAUSALITY_SAMPLE_STEP) {
            let later_frames = &heard_frames[heard_frames.partition_point(|frame| frame.start_us < submit_us)..];
            let mut senders = BTreeSet::new();
            senders
                .extend(later_frames.iter().take_while(|frame| frame.start_us < commit_us).map(|frame| frame.sender));
            require!(
                self,
                senders.contains(&depot) && senders.union(&colluding_nodes).count() >= self.record.metadata.quorum,
                "an entry of depot {depot} committed at {} s without its depot and a quorum being heard",
                to_seconds(commit_us)
            );
        }
    }

    /// Each fault took effect.
    pub(super) fn check_faults(&mut self) {
        let frames = self.get_sorted_frames();
        for (index, (fault, nodes)) in self.record.get_faults(self.scenario).enumerate() {
            let (from_us, until_us) =
                (fault.at_us + FAULT_DELAY_US, fault.until_us.unwrap_or(self.scenario.duration_us));
            let airtime_us: i64 = (frames[frames.partition_point(|frame| frame.start_us <= from_us)..].iter())
                .take_while(|frame| frame.start_us < until_us)
                .filter(|frame| nodes.contains(&frame.sender))
                .map(|frame| frame.get_airtime_us(&self.scenario.radio))
                .sum();
            if fault.kind.is_outage() || fault.kind == FaultKind::Byzantine(Strategy::Silent) {
                require!(self, airtime_us == 0, "fault {index}: a node transmitted while it was down");
            } else if matches!(fault.kind, FaultKind::Byzantine(_)) && nodes.len() > 1 {
                require!(self, airtime_us > 0, "fault {index}: the hostile nodes never transmitted");
            }
            let duration_s = to_seconds(until_us - from_us);
            match &fault.kind {
                FaultKind::Babble { airtime_share, victims, .. } if victims.is_empty() => {
                    let is_busy = to_seconds(airtime_us) >= MIN_BABBLE_RATIO * airtime_share * duration_s;
                    require!(self, is_busy, "fault {index}: the babbler used less than its airtime_share");
                }
                FaultKind::Byzantine(Strategy::Spam) => {
                    let spam_count = self.record.ledger.iter().filter(|row| nodes.contains(&row.depot)).count();
                    require!(
                        self,
                        spam_count as f64 >= MIN_SPAM_PER_S * nodes.len() as f64 * duration_s,
                        "fault {index}: the spammers committed under {MIN_SPAM_PER_S} entries/s each"
                    );
                }
                FaultKind::Partition => self.check_partition(index, nodes, from_us, until_us),
                _ => {}
            }
        }
    }

    fn check_partition(&mut self, index: usize, nodes: &[NodeIndex], from_us: i64, until_us: i64) {
        for (depot, submit_us, commit_us) in self.get_committed_rows() {
            let side_size = if nodes.contains(&depot) { nodes.len() } else { self.scenario.node_count - nodes.len() };
            require!(
                self,
                side_size >= self.record.metadata.quorum || submit_us <= from_us || commit_us >= until_us,
                "fault {index}: depot {depot} committed on a side of {side_size} nodes"
            );
        }
    }
}
