//! Where the airtime and an entry's wait go, from the core's events.

use std::collections::BTreeMap;

use serde::Serialize;
use slotledger_core_api::{Event, StepKind, SubmissionNumber};
use slotledger_crypto::NodeIndex;
use slotledger_link::SLOT_US;
use slotledger_radio::RadioParameters;
use slotledger_scenario::{Distribution, EntryRow, Scenario, to_seconds};

/// The consecutive parts of an entry's wait.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// Until the entry is on its node's disk, refusals included.
    Admission,
    /// Until its depot first sends it.
    Queue,
    /// Until its depot first sends it for the block that commits it.
    Resend,
    /// Until that block is proposed.
    Collect,
    /// Until its finalize votes are requested.
    Notarize,
    /// Until the first node commits it.
    Finalize,
    /// Until the commit is on the disk of the entry's node.
    Delivery,
}

/// A count of frames or steps, and their share of the run's duration.
#[derive(Serialize)]
pub struct Usage {
    count: u64,
    time_share: f64,
}

#[derive(Clone, Copy, Default)]
pub struct Total {
    count: u64,
    duration_us: i64,
}

impl Total {
    fn add(&mut self, duration_us: i64) {
        self.count += 1;
        self.duration_us += duration_us;
    }
}

#[derive(Clone, Copy)]
struct Sending {
    first_us: i64,
    last_height: u64,
    /// When the entry was first sent for `last_height`.
    last_height_us: i64,
}

#[derive(Default)]
pub struct Profile {
    /// The frames of nodes that follow the protocol.
    pub frames: BTreeMap<&'static str, Total>,
    /// The channel time that the leaders' plans assigned.
    pub steps: BTreeMap<StepKind, Total>,
    /// How often a plan came from another node than the one before.
    pub leader_change_count: u64,
    last_leader: Option<NodeIndex>,
    /// The number of checkpoints that nodes have installed.
    pub installation_count: u64,
    pub refusal_count: u64,
    pub sync_count: u64,
    pub unknown_rows: Vec<usize>,
    sendings: BTreeMap<usize, Sending>,
    first_step_times_us: BTreeMap<(u64, StepKind), i64>,
    /// The planned vote windows, used or not, spread evenly over their plan's duration.
    vote_window_times_us: Vec<i64>,
    first_commit_times_us: BTreeMap<u64, i64>,
}

/// Returns each total's share of a run of `duration_us`.
pub fn to_usage<Key: Copy + Ord>(totals: &BTreeMap<Key, Total>, duration_us: i64) -> BTreeMap<Key, Usage> {
    let to_usage =
        |total: &Total| Usage { count: total.count, time_share: total.duration_us as f64 / duration_us as f64 };
    totals.iter().map(|(&key, total)| (key, to_usage(total))).collect()
}

impl Profile {
    pub fn record_frame(&mut self, kind: &'static str, payload_bytes: usize) {
        self.frames.entry(kind).or_default().add(RadioParameters::DEFAULT.get_airtime_us(payload_bytes));
    }

    /// Records `event` of `node`, whose queue holds `queued_rows`.
    pub fn record_event(
        &mut self,
        now_us: i64,
        node: NodeIndex,
        event: &Event,
        queued_rows: &BTreeMap<SubmissionNumber, Option<usize>>,
    ) {
        match *event {
            Event::EntriesSent { height, entry_count } => {
                let first_sending = Sending { first_us: now_us, last_height: height, last_height_us: now_us };
                for &row_index in queued_rows.values().take(entry_count).flatten() {
                    let sending = self.sendings.entry(row_index).or_insert(first_sending);
                    if sending.last_height != height {
                        *sending = Sending { first_us: sending.first_us, ..first_sending };
                    }
                }
            }
            Event::StepStarted { height, step, duration_us, window_count } => {
                self.vote_window_times_us
                    .extend((0..window_count as i64).map(|index| now_us + duration_us * index / window_count as i64));
                self.leader_change_count += u64::from(self.last_leader.replace(node).is_some_and(|last| last != node));
                self.steps.entry(step).or_default().add(duration_us);
                self.first_step_times_us.entry((height, step)).or_insert(now_us);
            }
            _ => {}
        }
    }

    pub fn record_commit(&mut self, now_us: i64, height: u64) {
        self.first_commit_times_us.entry(height).or_insert(now_us);
    }

    /// Returns how many signature windows passed during each committed entry's wait: the vote windows that leaders
    /// planned, and the owner's window of every slot.
    pub fn count_signature_windows(&self, scenario: &Scenario, entries: &[EntryRow]) -> Distribution {
        let mut times_us = self.vote_window_times_us.clone();
        times_us.sort_unstable();
        let count_before =
            |end_us: i64| times_us.partition_point(|&time_us| time_us < end_us) as i64 + end_us / SLOT_US;
        let counts = (scenario.workload.iter().zip(entries))
            .filter_map(|(row, entry)| Some((count_before(entry.commit_us?) - count_before(row.time_us)) as f64));
        Distribution::new(counts.collect())
    }

    /// Returns the seconds that committed entries spent in each stage. The means add up to their mean latency.
    pub fn compute_waits(&self, scenario: &Scenario, entries: &[EntryRow]) -> BTreeMap<Stage, Distribution> {
        let mut waits_s = BTreeMap::<Stage, Vec<f64>>::new();
        for (row_index, (row, entry)) in (0..).zip(scenario.workload.iter().zip(entries)) {
            let Some((commit_us, height)) = entry.commit_us.zip(entry.height) else { continue };
            let sending = self.sendings.get(&row_index);
            let mut start_us = row.time_us;
            for (stage, end_us) in [
                (Stage::Admission, entry.accepted_us),
                (Stage::Queue, sending.map(|sending| sending.first_us)),
                (Stage::Resend, sending.map(|sending| sending.last_height_us)),
                (Stage::Collect, self.first_step_times_us.get(&(height, StepKind::Notarize)).copied()),
                (Stage::Notarize, self.first_step_times_us.get(&(height, StepKind::Finalize)).copied()),
                (Stage::Finalize, self.first_commit_times_us.get(&height).copied()),
                (Stage::Delivery, Some(commit_us)),
            ] {
                let end_us = end_us.map_or(start_us, |end_us| end_us.clamp(start_us, commit_us));
                waits_s.entry(stage).or_default().push(to_seconds(end_us - start_us));
                start_us = end_us;
            }
        }
        waits_s.into_iter().map(|(stage, waits_s)| (stage, Distribution::new(waits_s))).collect()
    }
}
