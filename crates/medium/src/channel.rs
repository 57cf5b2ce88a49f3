//! The shared channel: transmit queue, collisions, deafness, power and partitions.

use std::collections::{BTreeMap, BTreeSet};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::local_clock::LocalClock;
use crate::loss::LossProcess;
use crate::measured_links::{MeasuredLink, set_delivery};
use crate::terrain::generate_links;
use crate::{
    ChannelConfig, ConfigError, Delivery, FrameRecord, Link, MAX_LEAD_US, MAX_PAYLOAD_BYTES, MAX_QUEUED_FRAMES,
    MIN_LEAD_US, NodeIndex, RadioParameters, Reception, Topology, TransmitError, Variant,
};

/// 6 dB as a power ratio.
const CAPTURE_RATIO: f64 = 3.981_071_705_534_972;
/// After a power cut, a clock restarts at a value that is uniform below this.
const RESTART_CLOCK_RANGE_US: i64 = 24 * 3_600 * 1_000_000;

/// The true start time and a serial number.
type FrameKey = (i64, u64);

#[derive(Clone, Copy, Debug)]
struct Signal {
    sender: NodeIndex,
    start_us: i64,
    end_us: i64,
}

impl Signal {
    fn overlaps(&self, start_us: i64, end_us: i64) -> bool {
        self.start_us < end_us && start_us < self.end_us
    }
}

#[derive(Clone, Debug)]
struct PendingFrame {
    signal: Signal,
    payload_bytes: u8,
    variants: Vec<Variant>,
}

#[derive(Clone, Debug)]
struct Station {
    clock: LocalClock,
    /// `None` while powered off.
    powered_since_us: Option<i64>,
    /// Stations hear each other only if these are equal.
    partition_side: usize,
    queued_frame_count: usize,
    late_frame_count: u64,
}

/// The channel model. The same seed and the same calls give the same results.
///
/// Call [`transmit`](Self::transmit) with the current true time, and [`poll_delivery`](Self::poll_delivery) when true
/// time reaches [`next_delivery_us`](Self::next_delivery_us). `now_us` must not decrease between calls. All nodes have
/// power at time 0. A node index of `node_count` or more panics.
#[derive(Clone, Debug)]
pub struct Channel {
    topology: Topology,
    radio: RadioParameters,
    stations: Vec<Station>,
    links: Vec<Link>,
    max_delay_us: i64,
    loss_process: LossProcess,
    rng: ChaCha8Rng,
    /// Queued and recent transmissions.
    signals: BTreeMap<FrameKey, Signal>,
    /// Undelivered transmissions, by delivery time.
    pending_frames: BTreeMap<(i64, FrameKey), PendingFrame>,
    next_serial_number: u64,
}

impl Channel {
    /// Draws the terrain and the clocks from `seed`.
    pub fn new(config: &ChannelConfig, node_count: usize, seed: u64) -> Result<Self, ConfigError> {
        config.validate(node_count)?;
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let stations = (0..node_count)
            .map(|_| Station {
                clock: LocalClock::new(
                    rng.random_range(0..=(config.clock_offset_ms * 1e3) as i64),
                    config.clock_drift_ppm * rng.random_range(-1.0..=1.0),
                ),
                powered_since_us: Some(0),
                partition_side: 0,
                queued_frame_count: 0,
                late_frame_count: 0,
            })
            .collect();
        let links = generate_links(config, node_count, &mut rng);
        Ok(Self {
            topology: config.topology,
            radio: RadioParameters::DEFAULT,
            stations,
            max_delay_us: links.iter().map(|link| link.delay_us).max().unwrap_or(0),
            loss_process: LossProcess::new(config, &links, node_count, &mut rng),
            links,
            rng,
            signals: BTreeMap::new(),
            pending_frames: BTreeMap::new(),
            next_serial_number: 0,
        })
    }

    /// Replaces the default radio parameters. Call it before the first transmission.
    pub fn with_radio(self, radio: RadioParameters) -> Result<Self, ConfigError> {
        radio.validate()?;
        Ok(Self { radio, ..self })
    }

    /// Replaces the loss and the power of every link. The topology still gives the delays and decides collisions. Call it
    /// before the first transmission, with the `config` of [`Self::new`], whose `loss_model` must not be `Common`.
    pub fn set_measured_links(&mut self, config: &ChannelConfig, measured_links: &[MeasuredLink]) {
        self.links.iter_mut().for_each(|link| set_delivery(link, 0.0));
        for &MeasuredLink { first_depot, second_depot, delivery_percent } in measured_links {
            for index in
                [self.get_link_index(first_depot, second_depot), self.get_link_index(second_depot, first_depot)]
            {
                set_delivery(&mut self.links[index], delivery_percent);
            }
        }
        self.loss_process = LossProcess::new(config, &self.links, self.stations.len(), &mut self.rng);
    }

    /// Returns the number of nodes.
    pub fn node_count(&self) -> usize {
        self.stations.len()
    }

    /// Returns the fixed properties of the link from `sender` to `receiver`.
    pub fn get_link(&self, sender: NodeIndex, receiver: NodeIndex) -> Link {
        self.links[self.get_link_index(sender, receiver)]
    }

    /// Returns the value of `node`'s clock at `true_us`.
    pub fn to_local_us(&self, node: NodeIndex, true_us: i64) -> i64 {
        self.stations[usize::from(node)].clock.to_local_us(true_us)
    }

    /// Returns the first true time at which `node`'s clock shows at least `local_us`, which must be within 2^52 of 0.
    pub fn to_true_us(&self, node: NodeIndex, local_us: i64) -> i64 {
        self.stations[usize::from(node)].clock.to_true_us(local_us)
    }

    /// Returns whether `node` has power.
    pub fn is_powered(&self, node: NodeIndex) -> bool {
        self.stations[usize::from(node)].powered_since_us.is_some()
    }

    /// Returns how many of `node`'s frames were dropped with [`TransmitError::Late`], or started within
    /// `frame_gap_us` of its previous frame.
    pub fn get_late_frame_count(&self, node: NodeIndex) -> u64 {
        self.stations[usize::from(node)].late_frame_count
    }

    /// Queues `payload` to start at `local_start_us` on the sender's clock, and returns the true start time.
    pub fn transmit(
        &mut self,
        now_us: i64,
        sender: NodeIndex,
        local_start_us: i64,
        payload: Vec<u8>,
    ) -> Result<i64, TransmitError> {
        self.transmit_variants(now_us, sender, local_start_us, vec![Variant { payload, receivers: None }])
    }

    /// Like [`transmit`](Self::transmit), for a hostile sender that chooses the receivers and their bytes.
    pub fn transmit_variants(
        &mut self,
        now_us: i64,
        sender: NodeIndex,
        local_start_us: i64,
        variants: Vec<Variant>,
    ) -> Result<i64, TransmitError> {
        let station = &mut self.stations[usize::from(sender)];
        station.powered_since_us.ok_or(TransmitError::PoweredOff)?;
        let payload_length = variants.iter().map(|variant| variant.payload.len()).max().unwrap_or(0);
        let payload_bytes = u8::try_from(payload_length).map_err(|_| TransmitError::PayloadTooLong(payload_length))?;
        let lead_us = local_start_us.saturating_sub(station.clock.to_local_us(now_us));
        if lead_us < MIN_LEAD_US {
            station.late_frame_count += 1;
            return Err(TransmitError::Late(lead_us));
        }
        if lead_us > MAX_LEAD_US {
            return Err(TransmitError::Early(lead_us));
        }
        if station.queued_frame_count == MAX_QUEUED_FRAMES {
            return Err(TransmitError::QueueFull);
        }
        station.queued_frame_count += 1;
        let start_us = station.clock.to_true_us(local_start_us);
        let signal = Signal { sender, start_us, end_us: start_us + self.radio.get_airtime_us(payload_length) };
        let key = (start_us, self.next_serial_number);
        self.next_serial_number += 1;
        self.signals.insert(key, signal);
        let frame = PendingFrame { signal, payload_bytes, variants };
        self.pending_frames.insert((signal.end_us + self.max_delay_us, key), frame);
        Ok(start_us)
    }

    /// Returns the true time at which the next transmission will have ended at every receiver.
    pub fn next_delivery_us(&self) -> Option<i64> {
        self.pending_frames.first_key_value().map(|((time_us, _), _)| *time_us)
    }

    /// Returns the outcome of the next transmission that has ended by `now_us`, even if nobody received it.
    pub fn poll_delivery(&mut self, now_us: i64) -> Option<Delivery> {
        let entry = self.pending_frames.first_entry().filter(|entry| entry.key().0 <= now_us)?;
        let ((time_us, key), PendingFrame { signal, payload_bytes, variants }) = entry.remove_entry();
        self.stations[usize::from(signal.sender)].queued_frame_count -= 1;
        let margin_us = self.radio.turnaround_us.max(self.radio.frame_gap_us) + self.max_delay_us;
        // Frames whose starts are further apart than this cannot affect each other.
        let interaction_range_us = self.radio.get_airtime_us(MAX_PAYLOAD_BYTES) + margin_us;
        while let Some(oldest) = self.signals.first_entry()
            && oldest.key().0 < time_us - 2 * interaction_range_us
        {
            oldest.remove();
        }
        let nearby_signals: Vec<Signal> = (self.signals)
            .range((signal.start_us - interaction_range_us, 0)..(signal.end_us + margin_us, 0))
            .filter(|(other_key, other)| **other_key != key && other.end_us > signal.start_us - margin_us)
            .map(|(_, other)| *other)
            .collect();
        // Such a frame still occupies the channel, so that a gap never weakens a hostile sender's interference.
        let is_in_frame_gap = nearby_signals.iter().any(|other| {
            other.sender == signal.sender && (0..self.radio.frame_gap_us).contains(&(signal.start_us - other.end_us))
        });
        self.stations[usize::from(signal.sender)].late_frame_count += u64::from(is_in_frame_gap);
        let receptions =
            if is_in_frame_gap { Vec::new() } else { self.draw_receptions(&signal, &variants, &nearby_signals) };
        let record = FrameRecord {
            start_us: signal.start_us,
            sender: signal.sender,
            payload_bytes,
            receiver_count: receptions.len() as u16,
        };
        Some(Delivery { time_us, record, variants, receptions })
    }

    /// Cuts `node`'s power. Its queued frames are cancelled, and a frame that it is transmitting reaches nobody.
    pub fn power_off(&mut self, now_us: i64, node: NodeIndex) {
        let station = &mut self.stations[usize::from(node)];
        station.powered_since_us = None;
        let is_kept = |signal: &Signal| signal.sender != node || signal.start_us < now_us;
        self.signals.retain(|_, signal| is_kept(signal));
        self.pending_frames.retain(|_, frame| {
            if frame.signal.sender == node && frame.signal.end_us > now_us {
                frame.variants.clear();
            }
            station.queued_frame_count -= usize::from(!is_kept(&frame.signal));
            is_kept(&frame.signal)
        });
    }

    /// Boots `node`, after a power cut if it still has power. Its clock restarts at an arbitrary value.
    pub fn power_on(&mut self, now_us: i64, node: NodeIndex) {
        self.power_off(now_us, node);
        self.start_listening(now_us, node);
        self.stations[usize::from(node)].clock.restart(now_us, self.rng.random_range(0..RESTART_CLOCK_RANGE_US));
    }

    /// Gives `node` power without restarting its clock.
    pub(crate) fn start_listening(&mut self, now_us: i64, node: NodeIndex) {
        self.stations[usize::from(node)].powered_since_us = Some(now_us);
    }

    /// Replaces the partitions. Each element lists nodes that are cut from the rest; an empty slice heals the channel.
    /// Frames still collide across a partition.
    pub fn set_partitions(&mut self, partitions: &[Vec<NodeIndex>]) {
        let get_membership =
            |node: usize| partitions.iter().map(|nodes| nodes.contains(&(node as NodeIndex))).collect::<Vec<bool>>();
        let sides: BTreeSet<Vec<bool>> = (0..self.node_count()).map(get_membership).collect();
        for (node, station) in self.stations.iter_mut().enumerate() {
            station.partition_side = sides.range(..get_membership(node)).count();
        }
    }

    fn get_link_index(&self, sender: NodeIndex, receiver: NodeIndex) -> usize {
        usize::from(sender) * self.node_count() + usize::from(receiver)
    }

    fn draw_receptions(&mut self, signal: &Signal, variants: &[Variant], nearby_signals: &[Signal]) -> Vec<Reception> {
        let is_destroyed = self.topology == Topology::Full
            && nearby_signals.iter().any(|other| other.overlaps(signal.start_us, signal.end_us));
        if is_destroyed || self.loss_process.draw_common_loss(&mut self.rng) {
            return Vec::new();
        }
        let sender_side = self.stations[usize::from(signal.sender)].partition_side;
        let mut receptions = Vec::with_capacity(self.node_count());
        for (receiver, station) in (0..).zip(&self.stations) {
            let is_listening = receiver != signal.sender
                && station.partition_side == sender_side
                && station.powered_since_us.is_some_and(|since_us| since_us <= signal.start_us);
            let link_index = self.get_link_index(signal.sender, receiver);
            let link = self.links[link_index];
            if !is_listening
                || self.loss_process.draw_link_loss(link_index, link.loss, signal.end_us, &mut self.rng)
                || self.is_obstructed(signal, receiver, nearby_signals)
            {
                continue;
            }
            let includes_receiver =
                |variant: &Variant| variant.receivers.as_ref().is_none_or(|nodes| nodes.contains(&receiver));
            if let Some(variant_index) = variants.iter().position(includes_receiver) {
                let jitter_us = self.rng.random_range(-self.radio.jitter_us as i32..=self.radio.jitter_us as i32);
                let timestamp_us = station.clock.to_local_us(signal.start_us + link.delay_us) + i64::from(jitter_us);
                receptions.push(Reception { receiver, timestamp_us, variant_index });
            }
        }
        receptions
    }

    /// Returns whether `receiver` is deaf during `signal`, or `signal` is under 6 dB above the interference there.
    fn is_obstructed(&self, signal: &Signal, receiver: NodeIndex, nearby_signals: &[Signal]) -> bool {
        let link = self.get_link(signal.sender, receiver);
        let (start_us, end_us) = (signal.start_us + link.delay_us, signal.end_us + link.delay_us);
        let mut interference = 0.0;
        for other in nearby_signals {
            if other.sender == receiver {
                if other.overlaps(start_us - self.radio.turnaround_us, end_us + self.radio.turnaround_us) {
                    return true;
                }
            } else {
                let other_link = self.get_link(other.sender, receiver);
                if other.overlaps(start_us - other_link.delay_us, end_us - other_link.delay_us) {
                    interference += other_link.power;
                }
            }
        }
        link.power < CAPTURE_RATIO * interference
    }
}
