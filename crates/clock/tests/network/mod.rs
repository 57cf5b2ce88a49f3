//! Grid clocks on the medium model, with the frames that the protocol would transmit for them.

mod liar;

use std::ops::RangeInclusive;

pub use liar::Attack;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use slotledger_clock::{Beacon, GridClock, SLOT_US};
use slotledger_medium::{Channel, ChannelConfig, Delivery, NodeIndex, Variant};

pub const SECOND_US: i64 = 1_000_000;
const POLL_PHASE_COUNT: usize = 4;
const LEAD_US: i64 = 20_000;
const MIN_LEAD_US: i64 = 15_500;
/// 15 ms of airtime.
const FRAME_BYTES: usize = 83;
/// A commit needs a quorum of honest nodes this close to each other for `COMMIT_INTERVAL_US`.
const COMMIT_SPREAD_US: i64 = 400;
const COMMIT_INTERVAL_US: i64 = 9 * SECOND_US;
/// The offsets from the slot's start at which the protocol takes an owner frame as a sample.
const SAMPLE_WINDOW_US: RangeInclusive<i64> = -1_200..=2_400;

/// An owner frame or an extra beacon.
#[derive(Clone, Copy)]
struct Frame {
    beacon: Beacon,
    is_beacon: bool,
}

impl Frame {
    fn encode(&self, receivers: Option<Vec<NodeIndex>>) -> Variant {
        let Beacon { sender, slot, is_established } = self.beacon;
        let flags = [u8::from(is_established), u8::from(self.is_beacon)];
        let mut payload = [&sender.to_le_bytes()[..], &slot.to_le_bytes(), &flags].concat();
        payload.resize(FRAME_BYTES, 0);
        Variant { payload, receivers }
    }

    fn decode(payload: &[u8]) -> Self {
        let sender = NodeIndex::from_le_bytes([payload[0], payload[1]]);
        let slot = u32::from_le_bytes([payload[2], payload[3], payload[4], payload[5]]);
        Self { beacon: Beacon { sender, slot, is_established: payload[6] == 1 }, is_beacon: payload[7] == 1 }
    }
}

struct Node {
    clock: GridClock,
    /// The generation and slot of the last owner frame.
    last_turn: (u64, u32),
    is_paused: bool,
    /// The sum of the steps of the node's local clock, which the medium's clock model does not have.
    step_us: i64,
}

/// The nodes from `honest_count` on are liars, and never vote.
pub struct Network {
    pub channel: Channel,
    pub now_us: i64,
    pub honest_count: usize,
    pub attack: Attack,
    /// Whether a quorum on one grid commits.
    pub can_commit: bool,
    nodes: Vec<Node>,
    quorum_since_us: i64,
    recorded_beacons: Vec<Frame>,
    /// The slots' owners in a few rotations, which repeat.
    schedule: Vec<NodeIndex>,
    rng: ChaCha8Rng,
}

impl Network {
    /// Powers on all nodes with clocks up to ten hours apart and 100 ppm of drift. Unless `attack` is `None`, f are liars.
    pub fn new(node_count: usize, config: ChannelConfig, attack: Attack, seed: u64) -> Self {
        let config = ChannelConfig { clock_offset_ms: 36e6, clock_drift_ppm: 100.0, ..config };
        let channel = Channel::new(&config, node_count, seed).unwrap();
        let mut rng = ChaCha8Rng::seed_from_u64(!seed);
        let mut schedule: Vec<NodeIndex> = (0..61).flat_map(|_| 0..node_count as NodeIndex).collect();
        schedule.chunks_mut(node_count).for_each(|rotation| rotation.shuffle(&mut rng));
        let nodes = (0..node_count as NodeIndex).map(|index| create_node(&channel, 0, index, seed)).collect();
        Self {
            channel,
            now_us: 0,
            honest_count: if attack == Attack::None { node_count } else { node_count - (node_count - 1) / 3 },
            attack,
            can_commit: true,
            nodes,
            quorum_since_us: 0,
            recorded_beacons: Vec::new(),
            schedule,
            rng,
        }
    }

    pub fn reboot_node(&mut self, index: NodeIndex) {
        self.channel.power_on(self.now_us, index);
        self.nodes[usize::from(index)] = create_node(&self.channel, self.now_us, index, self.rng.random());
    }

    pub fn set_paused(&mut self, index: NodeIndex, is_paused: bool) {
        self.nodes[usize::from(index)].is_paused = is_paused;
    }

    /// Steps node 0's local clock and cuts it off for `cut_off_s`. Returns the seconds until the spread is within 200 us.
    pub fn measure_step_recovery_s(&mut self, step_us: i64, cut_off_s: i64) -> f64 {
        self.nodes[0].step_us += step_us;
        self.channel.set_partitions(&[vec![0]]);
        self.run_for(cut_off_s * SECOND_US);
        self.channel.set_partitions(&[]);
        self.measure_settling_s(60, 200)
    }

    /// Returns the difference between the latest and the earliest honest grid time; `i64::MAX` if a node is unsynchronized.
    pub fn get_spread_us(&self) -> i64 {
        let times_us = self.list_grid_times_us();
        if times_us.len() < self.honest_count { i64::MAX } else { times_us[times_us.len() - 1].0 - times_us[0].0 }
    }

    /// Runs for `duration_s`, and returns the largest spread and the mean rate of the grid against true time, in ppm.
    pub fn measure_tracking(&mut self, duration_s: i64) -> (i64, i64) {
        let get_median_us = |network: &Self| network.list_grid_times_us()[network.honest_count / 2].0;
        let start_us = get_median_us(self);
        let spreads_us = (0..duration_s).map(|_| {
            self.run_for(SECOND_US);
            self.get_spread_us()
        });
        let max_spread_us = spreads_us.max().unwrap();
        (max_spread_us, (get_median_us(self) - start_us) / duration_s - SECOND_US)
    }

    /// Runs for `duration_s`, and returns the time after which the spread stayed within the 400 us guard, in seconds.
    pub fn measure_convergence_s(&mut self, duration_s: i64) -> f64 {
        self.measure_settling_s(duration_s, COMMIT_SPREAD_US)
    }

    /// Runs for `duration_s`, and returns the time after which the spread stayed within `max_spread_us`, in seconds.
    fn measure_settling_s(&mut self, duration_s: i64, max_spread_us: i64) -> f64 {
        let mut last_step = 0;
        for step in 1..=duration_s * 10 {
            self.run_for(SLOT_US);
            if self.get_spread_us() > max_spread_us {
                last_step = step;
            }
        }
        last_step as f64 / 10.0
    }

    pub fn run_for(&mut self, duration_us: i64) {
        let step_us = SLOT_US / POLL_PHASE_COUNT as i64;
        for _ in 0..duration_us / step_us {
            self.now_us += step_us;
            while let Some(delivery) = self.channel.poll_delivery(self.now_us) {
                self.handle_delivery(&delivery);
            }
            let phase = (self.now_us / step_us) as usize % POLL_PHASE_COUNT;
            for index in (phase..self.nodes.len()).step_by(POLL_PHASE_COUNT) {
                self.poll_node(index as NodeIndex);
            }
            if phase == 1 {
                self.transmit_coalition_beacon();
            }
            if self.now_us % SECOND_US == 0 {
                self.update_commits();
            }
        }
    }

    /// Returns the grid time and index of each synchronized honest node, in ascending order.
    fn list_grid_times_us(&self) -> Vec<(i64, NodeIndex)> {
        let mut times_us: Vec<_> = ((0..).zip(&self.nodes[..self.honest_count]))
            .filter(|(_, node)| node.clock.is_synchronized())
            .filter_map(|(index, node)| Some((node.clock.to_grid_us(self.get_local_us(index))?, index)))
            .collect();
        times_us.sort_unstable();
        times_us
    }

    fn get_local_us(&self, index: NodeIndex) -> i64 {
        self.channel.to_local_us(index, self.now_us) + self.nodes[usize::from(index)].step_us
    }

    fn update_commits(&mut self) {
        let quorum = (self.nodes.len() + (self.nodes.len() - 1) / 3) / 2 + 1;
        let times_us = self.list_grid_times_us();
        let voters = times_us.windows(quorum).find(|voters| voters[quorum - 1].0 - voters[0].0 <= COMMIT_SPREAD_US);
        match voters.filter(|_| self.can_commit) {
            None => self.quorum_since_us = self.now_us,
            Some(voters) if self.now_us - self.quorum_since_us >= COMMIT_INTERVAL_US => {
                self.quorum_since_us = self.now_us;
                for index in 0..self.nodes.len() {
                    let local_us = self.get_local_us(index as NodeIndex);
                    let Node { clock, is_paused, .. } = &mut self.nodes[index];
                    // A node decrypts frames, and so sees commits, only while they arrive near their windows.
                    let error_us = clock.to_grid_us(local_us).map(|grid_us| grid_us - voters[0].0);
                    if !*is_paused && error_us.is_some_and(|error_us| SAMPLE_WINDOW_US.contains(&error_us)) {
                        clock.handle_commit(local_us);
                    }
                }
            }
            Some(_) => {}
        }
    }

    fn handle_delivery(&mut self, delivery: &Delivery) {
        for reception in &delivery.receptions {
            let Frame { beacon, is_beacon } = Frame::decode(delivery.get_payload(reception));
            let Node { clock, is_paused: false, step_us, .. } = &mut self.nodes[usize::from(reception.receiver)] else {
                continue;
            };
            let is_liar = |index| usize::from(index) >= self.honest_count;
            let timestamp_us = reception.timestamp_us + *step_us;
            // Liars get the widest window that the slot number allows.
            let window_us = if is_liar(delivery.record.sender) { -SLOT_US / 2..=SLOT_US / 2 } else { SAMPLE_WINDOW_US };
            let offset_us = clock.to_grid_us(timestamp_us).map(|grid_us| grid_us - i64::from(beacon.slot) * SLOT_US);
            if is_liar(reception.receiver) && is_liar(delivery.record.sender) {
                // Liars follow the honest nodes' grid.
            } else if is_beacon {
                clock.handle_beacon(beacon, timestamp_us, || true);
            } else if offset_us.is_some_and(|offset_us| window_us.contains(&offset_us)) {
                clock.handle_sample(beacon.sender, beacon.slot, timestamp_us);
            }
        }
    }

    fn poll_node(&mut self, index: NodeIndex) {
        let local_us = self.get_local_us(index);
        let node = &mut self.nodes[usize::from(index)];
        if node.is_paused {
            return;
        }
        let extra_slot = node.clock.poll(local_us);
        let next_slot = node.clock.to_grid_us(local_us + LEAD_US).map(|grid_us| (grid_us / SLOT_US + 1) as u32);
        let owned_slot = next_slot.filter(|slot| {
            node.clock.is_synchronized()
                && self.schedule[*slot as usize % self.schedule.len()] == index
                && (node.clock.generation(), *slot) > node.last_turn
        });
        let Some(slot) = extra_slot.or(owned_slot) else { return };
        node.last_turn = (node.clock.generation(), slot);
        let is_established = node.clock.is_established(local_us);
        let is_beacon = !is_established || self.rng.random_ratio(1, 5);
        let frame = Frame { beacon: Beacon { sender: index, slot, is_established }, is_beacon };
        let start_us = node.clock.to_local_us(i64::from(slot) * SLOT_US).unwrap() - node.step_us;
        if start_us - self.channel.to_local_us(index, self.now_us) < MIN_LEAD_US {
            // The line moved after the slot was chosen, and the radio would drop the frame.
        } else if usize::from(index) >= self.honest_count {
            self.transmit_lie(frame, start_us);
        } else {
            if is_beacon && self.attack == Attack::Replay {
                self.recorded_beacons.push(frame);
            }
            self.channel.transmit_variants(self.now_us, index, start_us, vec![frame.encode(None)]).unwrap();
        }
    }
}

fn create_node(channel: &Channel, now_us: i64, index: NodeIndex, seed: u64) -> Node {
    let clock = GridClock::new(channel.to_local_us(index, now_us), index, channel.node_count(), seed);
    Node { clock, last_turn: (0, 0), is_paused: false, step_us: 0 }
}
