//! Links on the medium model.

mod history;
mod liar;
mod node;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use slotledger_crypto::{NodeIndex, NodeSet, Scheme, SecretKey};
use slotledger_link::{Demand, GridTime, Link, LocalTime, SLOT_US, SlotUse};
use slotledger_medium::{Channel, ChannelConfig, Topology, Variant};
use slotledger_radio::{MIN_LEAD_US, RadioParameters};

pub use history::{History, create_secret_key, get_link_key};
pub use liar::Attack;
use node::Node;

pub const SECOND_US: i64 = 1_000_000;
const STEP_US: i64 = 25_000;
const LEASE_INTERVAL_US: i64 = 10 * SECOND_US;
const LEAD_US: i64 = 20_000;
/// The channel has room for this many depots to be added.
const SPARE_NODE_COUNT: usize = 2;
const BUSY_OWNER_BODY_BYTES: usize = 76;
const LENT_OFFSETS_US: [i64; 2] = [15_000, 57_000];
const LENT_BODY_BYTES: usize = 200;

#[derive(Clone, Copy, Debug)]
pub struct Conditions {
    pub node_count: usize,
    pub topology: Topology,
    pub hilltop_count: usize,
    pub loss: f64,
    pub jitter_us: i64,
    /// The greatest rate error of a crystal, in either direction.
    pub drift_ppm: f64,
    /// Unless it is `None`, f nodes are liars.
    pub attack: Attack,
    /// Unless it is `Idle`, owner frames have their full size and the lent time is in use.
    pub demand: Demand,
}

impl Conditions {
    pub const DEFAULT: Self = Self {
        node_count: 150,
        topology: Topology::Full,
        hilltop_count: 0,
        loss: 0.3,
        jitter_us: 20,
        drift_ppm: 100.0,
        attack: Attack::None,
        demand: Demand::Normal,
    };
}

pub struct Network {
    pub channel: Channel,
    pub history: History,
    pub now_us: i64,
    pub attack: Attack,
    pub demand: Demand,
    /// Whether a quorum on one grid renews a lease. Only rotations are ever committed.
    pub can_form_quorum: bool,
    pub liars: NodeSet,
    /// The true time at which the liars' slots start, modulo the slot length.
    pub false_grid_phase_us: i64,
    pub secret_keys: Vec<SecretKey>,
    pub rng: ChaCha8Rng,
    pub radio: RadioParameters,
    seed: u64,
    /// `None` for a node without power.
    nodes: Vec<Option<Node>>,
}

impl Network {
    /// Powers on all nodes, with clocks up to ten hours apart.
    pub fn new(conditions: Conditions, seed: u64) -> Self {
        let Conditions { node_count, topology, hilltop_count, loss, jitter_us, drift_ppm, attack, demand } = conditions;
        let config = ChannelConfig {
            clock_offset_ms: 36e6,
            clock_drift_ppm: drift_ppm,
            topology,
            hilltop_count,
            loss,
            ..ChannelConfig::default()
        };
        let radio = RadioParameters { jitter_us, ..RadioParameters::DEFAULT };
        let capacity = node_count + SPARE_NODE_COUNT;
        let liar_count = if attack == Attack::None { 0 } else { (node_count - 1) / 3 };
        let mut network = Self {
            channel: Channel::new(&config, capacity, seed).unwrap().with_radio(radio).unwrap(),
            history: History::new(node_count),
            now_us: 0,
            attack,
            demand,
            can_form_quorum: true,
            false_grid_phase_us: 0,
            liars: (node_count - liar_count..node_count).map(|index| index as NodeIndex).collect(),
            secret_keys: (0..capacity as NodeIndex).map(create_secret_key).collect(),
            rng: ChaCha8Rng::seed_from_u64(!seed),
            radio,
            seed,
            nodes: (0..capacity).map(|_| None).collect(),
        };
        (0..node_count as NodeIndex).for_each(|index| network.start_node(index, 0, 0));
        network
    }

    /// Returns a network that has converged.
    #[track_caller]
    pub fn start(conditions: Conditions, seed: u64) -> Self {
        let mut network = Self::new(conditions, seed);
        network.wait_until_converged(40);
        network
    }

    #[track_caller]
    pub fn wait_until_converged(&mut self, timeout_s: i64) {
        assert!(self.measure_time_s(timeout_s, Self::is_converged).is_finite(), "{}", self.describe_grids());
    }

    /// Boots a node with the ledger of `height`, and with the link key of `installed_height` in its key file.
    pub fn start_node(&mut self, index: NodeIndex, height: usize, installed_height: usize) {
        self.channel.power_on(self.now_us, index);
        let (now, secret_key) = (self.get_local_time(index), self.secret_keys[usize::from(index)].clone());
        let (link_key, ledger) = (get_link_key(installed_height), &self.history.ledgers[height]);
        let link =
            Link::new(index, secret_key, link_key, Scheme::stand_in(), ledger, self.radio, self.rng.random(), now);
        self.nodes[usize::from(index)] = Some(Node::new(link, height, now));
    }

    /// Cuts a node's power, and returns the height on its disk.
    pub fn stop_node(&mut self, index: NodeIndex) -> usize {
        self.channel.power_off(self.now_us, index);
        self.nodes[usize::from(index)].take().unwrap().height
    }

    pub fn get_node(&self, index: NodeIndex) -> &Node {
        self.nodes[usize::from(index)].as_ref().unwrap()
    }

    pub fn get_node_mut(&mut self, index: NodeIndex) -> &mut Node {
        self.nodes[usize::from(index)].as_mut().unwrap()
    }

    /// Commits the blocks that node `index` lacks. The others learn of them by radio.
    pub fn commit_history(&mut self, index: NodeIndex) {
        let now = self.get_local_time(index);
        let node = self.nodes[usize::from(index)].as_mut().unwrap();
        while node.height < self.history.height() {
            node.commit_block(now, &self.history);
        }
    }

    /// Commits the whole history at 70% of the honest nodes, as one broadcast certificate would.
    pub fn broadcast_history(&mut self) {
        for (rank, index) in self.list_honest_nodes().into_iter().enumerate() {
            if rank == 0 || self.rng.random_bool(0.7) {
                self.commit_history(index);
            }
        }
    }

    /// Returns the honest members that have power and their depot's key.
    pub fn list_honest_nodes(&self) -> Vec<NodeIndex> {
        let committee = self.history.committee();
        let is_running = |index: &NodeIndex| {
            let index = usize::from(*index);
            self.nodes[index].is_some()
                && self.secret_keys[index].public_key().to_bytes() == committee.public_keys()[index].to_bytes()
        };
        committee.members().difference(&self.liars).iter().filter(is_running).collect()
    }

    pub fn get_local_time(&self, index: NodeIndex) -> LocalTime {
        LocalTime(self.channel.to_local_us(index, self.now_us))
    }

    pub fn get_grid_time(&self, index: NodeIndex, true_us: i64) -> Option<GridTime> {
        self.get_node(index).link.to_grid(LocalTime(self.channel.to_local_us(index, true_us)))
    }

    /// Returns the difference between the latest and the earliest honest grid time; `i64::MAX` if a node is unsynchronized.
    pub fn get_spread_us(&self) -> i64 {
        let get_time =
            |index| self.get_grid_time(index, self.now_us).filter(|_| self.get_node(index).link.is_synchronized());
        let times: Option<Vec<_>> = self.list_honest_nodes().into_iter().map(get_time).collect();
        times.map_or(i64::MAX, |times| *times.iter().max().unwrap() - *times.iter().min().unwrap())
    }

    /// Returns whether all honest nodes are synchronized to one grid.
    pub fn is_converged(&self) -> bool {
        self.get_spread_us() <= 360 + 2 * self.radio.jitter_us
    }

    /// Lists the honest nodes' grids: the offset from true time, and the numbers of nodes and of synchronized nodes.
    pub fn describe_grids(&self) -> String {
        let get_state = |index| {
            Some((self.get_grid_time(index, self.now_us)?.0 - self.now_us, self.get_node(index).link.is_synchronized()))
        };
        let mut states: Vec<_> = self.list_honest_nodes().into_iter().filter_map(get_state).collect();
        states.sort_unstable();
        let describe_grid = |grid: &[(i64, bool)]| {
            let (offset_us, spread_us) = (grid[0].0, grid[grid.len() - 1].0 - grid[0].0);
            format!("[{offset_us}+{spread_us} us: {}/{}] ", grid.iter().filter(|state| state.1).count(), grid.len())
        };
        let grids: String = states.chunk_by(|left, right| right.0 - left.0 < 200).map(describe_grid).collect();
        format!("seed {}, grids {grids}", self.seed)
    }

    pub fn measure_max_spread_us(&mut self, duration_s: i64) -> i64 {
        let measure_second = |_| {
            self.run_for(SECOND_US);
            self.get_spread_us()
        };
        (0..duration_s).map(measure_second).max().unwrap()
    }

    /// Runs until `condition` has held for 5 s, and returns the seconds until it began to; infinity after `timeout_s`.
    pub fn measure_time_s(&mut self, timeout_s: i64, condition: impl Fn(&Self) -> bool) -> f64 {
        let (start_us, mut last_failure_us) = (self.now_us, self.now_us);
        while self.now_us - last_failure_us < 5 * SECOND_US {
            self.run_for(SLOT_US);
            if !condition(self) {
                last_failure_us = self.now_us;
            }
            if last_failure_us - start_us > timeout_s * SECOND_US {
                return f64::INFINITY;
            }
        }
        (last_failure_us - start_us) as f64 / 1e6
    }

    pub fn run_for(&mut self, duration_us: i64) {
        for _ in 0..duration_us / STEP_US {
            self.now_us += STEP_US;
            while let Some(delivery) = self.channel.poll_delivery(self.now_us) {
                for reception in &delivery.receptions {
                    let now = LocalTime(self.channel.to_local_us(reception.receiver, delivery.time_us));
                    if let Some(node) =
                        self.nodes[usize::from(reception.receiver)].as_mut().filter(|node| !node.is_paused)
                    {
                        node.handle_frame(
                            now,
                            LocalTime(reception.timestamp_us),
                            delivery.get_payload(reception),
                            &self.history,
                        );
                    }
                }
            }
            (0..self.nodes.len() as NodeIndex).for_each(|index| self.poll_node(index));
            if self.now_us % SECOND_US == 0 && std::env::var_os("LINK_TRACE").is_some() {
                eprintln!("{} s: {}", self.now_us / SECOND_US, self.describe_grids());
            }
            if self.now_us % LEASE_INTERVAL_US == 0 {
                self.commit_by_quorum();
            }
            if self.now_us % SLOT_US == STEP_US {
                self.transmit_coalition_frame();
            }
        }
    }

    /// A quorum on one grid renews its lease, and commits again a block that all of it missed.
    fn commit_by_quorum(&mut self) {
        let get_time = |index| {
            Some((
                self.get_grid_time(index, self.now_us).filter(|_| self.get_node(index).link.is_synchronized())?,
                index,
            ))
        };
        let mut times: Vec<_> = self.list_honest_nodes().into_iter().filter_map(get_time).collect();
        times.sort_unstable();
        let quorum = self.history.committee().quorum();
        let quorums =
            times.windows(quorum).filter(|voters| voters[quorum - 1].0 - voters[0].0 < 1_000 && self.can_form_quorum);
        let voters: NodeSet = quorums.flatten().map(|(_, index)| *index).collect();
        let heights = Vec::from_iter(voters.iter().map(|index| self.get_node(index).height));
        for index in voters.iter() {
            let now = self.get_local_time(index);
            let node = self.nodes[usize::from(index)].as_mut().unwrap();
            if node.height < self.history.height()
                && heights.iter().filter(|height| **height == node.height).count() >= quorum
            {
                node.commit_block(now, &self.history);
            }
            if !node.is_paused {
                node.link.record_quorum(now);
            }
        }
    }

    fn poll_node(&mut self, index: NodeIndex) {
        let now = self.get_local_time(index);
        let Some(node) = self.nodes[usize::from(index)].as_mut().filter(|node| !node.is_paused) else { return };
        node.link.advance(now);
        node.run_jobs(now);
        let Some(slot) = node.link.to_grid(now + LEAD_US + STEP_US).map(GridTime::slot) else { return };
        let start = node.link.to_local(GridTime::of_slot(slot)).unwrap();
        if start - now < MIN_LEAD_US + 1_000 || node.last_polled_slot == Some((node.link.generation(), slot)) {
            return;
        }
        node.last_polled_slot = Some((node.link.generation(), slot));
        let is_busy = self.demand != Demand::Idle;
        let payload = match node.link.poll_slot(now, slot, self.demand) {
            SlotUse::Foreign => return,
            SlotUse::Link(payload) => {
                node.link_frame_count += 1;
                payload
            }
            SlotUse::Free => {
                let mut body = node.create_body(now).to_vec();
                body.resize(if is_busy { BUSY_OWNER_BODY_BYTES } else { body.len() }, 0);
                node.link.seal_owner(slot, &body)
            }
        };
        node.owner_window_count += 1;
        if self.liars.contains(index) {
            return self.transmit_lie(index, start.0, payload);
        }
        let seal_lent =
            |offset_us| (offset_us, node.link.seal_lent(GridTime::of_slot(slot) + offset_us, &[0; LENT_BODY_BYTES]));
        let lent_frames = (is_busy && node.hears_quorum(now)).then(|| LENT_OFFSETS_US.map(seal_lent));
        self.replay_frame(self.channel.to_true_us(index, start.0), &payload);
        for (offset_us, payload) in lent_frames.into_iter().flatten().chain([(0, payload)]) {
            self.transmit_frame(index, start.0 + offset_us, payload, None);
        }
    }

    fn transmit_frame(
        &mut self,
        sender: NodeIndex,
        start_us: i64,
        payload: Vec<u8>,
        receivers: Option<Vec<NodeIndex>>,
    ) {
        self.channel.transmit_variants(self.now_us, sender, start_us, vec![Variant { payload, receivers }]).unwrap();
    }
}
