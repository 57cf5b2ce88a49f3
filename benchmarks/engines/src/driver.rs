//! Plays a workload on virtual time: stations, a schedule and the medium's model.

use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

use anyhow::{Context, Result};
use slotledger_medium::Channel;
use slotledger_radio::{MIN_LEAD_US, RadioParameters};
use slotledger_scenario::to_seconds;

use crate::engine::{Engine, Message};
use crate::link::{Frame, Schedule, Station};
use crate::workload::Workload;

/// The result of one run.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Measurement {
    /// For each entry, the time from its submission to its commit at its depot; infinite if it never committed.
    pub latencies_s: Vec<f64>,
    /// The highest committed height.
    pub height: u64,
    /// The airtime of each kind of item, and of the frames' overhead.
    pub airtime_us: BTreeMap<&'static str, i64>,
}

impl Measurement {
    fn count_airtime<M: Message>(&mut self, frame: &Frame<M>) {
        let mut overhead_us = RadioParameters::DEFAULT.get_airtime_us(frame.get_byte_count());
        for (category, byte_count) in frame.get_item_sizes() {
            let item_us =
                RadioParameters::DEFAULT.get_airtime_us(byte_count) - RadioParameters::DEFAULT.get_airtime_us(0);
            *self.airtime_us.entry(category).or_default() += item_us;
            overhead_us -= item_us;
        }
        *self.airtime_us.entry("frame overhead").or_default() += overhead_us;
    }

    fn count_commits<E: Engine>(&mut self, station: &Station<E>, workload: &Workload) {
        self.height = self.height.max(station.committed_height);
        for (sequence, submit_us) in workload.get_queue(station.index).submit_times_us.iter().enumerate() {
            let commit_us = station.commit_times_us.get(sequence);
            self.latencies_s.push(commit_us.map_or(f64::INFINITY, |commit_us| to_seconds(commit_us - submit_us)));
        }
    }
}

/// Runs until every entry has committed, an engine times out or the workload's duration ends.
///
/// `stations` are the live nodes, by ascending index. `advance_to` lets asynchronous engines run up to a channel time.
pub async fn play_workload<E: Engine>(
    workload: &Rc<Workload>,
    mut stations: Vec<Station<E>>,
    mut schedule: impl Schedule<E>,
    seed: u64,
    advance_to: impl AsyncFn(i64),
) -> Result<Measurement> {
    let mut channel = Channel::new(&workload.channel, workload.node_count, seed)?;
    let mut frames_in_flight = VecDeque::new();
    let mut measurement = Measurement::default();
    let (mut now_us, mut window_start_us) = (0, MIN_LEAD_US);
    let has_pending_entries =
        |station: &Station<E>| station.commit_times_us.len() < workload.get_queue(station.index).submit_times_us.len();
    while now_us < workload.duration_us
        && stations.iter().any(has_pending_entries)
        && !stations.iter().any(|station| station.has_timed_out)
    {
        advance_to(now_us).await;
        while let Some(delivery) = channel.poll_delivery(now_us) {
            let frame = frames_in_flight.pop_front().context("the medium delivered an unknown frame")?;
            for reception in &delivery.receptions {
                if let Ok(index) = stations.binary_search_by_key(&reception.receiver, |station| station.index) {
                    stations[index].handle_frame(&frame)?;
                    schedule.handle_frame(&stations[index], &frame, now_us);
                }
            }
        }
        advance_to(now_us + 1).await;
        stations.iter_mut().try_for_each(|station| station.poll_engine(now_us))?;
        if now_us == window_start_us - MIN_LEAD_US {
            let window = schedule.fill_window(&mut stations, now_us, window_start_us)?;
            if let Some(frame) = window.frame {
                channel.transmit(now_us, frame.sender, window_start_us, vec![0; frame.get_byte_count()])?;
                measurement.count_airtime(&frame);
                frames_in_flight.push_back(frame);
            }
            window_start_us += window.duration_us + RadioParameters::DEFAULT.turnaround_us;
        }
        now_us = channel.next_delivery_us().unwrap_or(i64::MAX).min(window_start_us - MIN_LEAD_US);
    }
    stations.iter().for_each(|station| measurement.count_commits(station, workload));
    Ok(measurement)
}
