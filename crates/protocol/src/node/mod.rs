//! One node: its state and the calls that a driver makes. The submodules each add one of its duties.

mod aggregation;
mod catch_up;
mod checkpoint_serving;
mod collection;
mod commit;
mod complaint;
mod download;
mod election;
mod leading;
mod link;
mod receive;
mod recovery;
mod status;
mod transmit;
mod voting;

use std::collections::{BTreeMap, VecDeque};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use slotledger_clock::GridClock;
use slotledger_crypto::{NodeIndex, NodeSet, Scheme, SecretKey, Signature};
use slotledger_ledger::{EncodedEntry, Ledger};

use crate::appeals::Appeals;
use crate::leader::Leader;
use crate::load::Load;
use crate::pacemaker::Pacemaker;
use crate::peers::Peers;
use crate::plan::{Plan, Window};
use crate::proposal::Candidate;
use crate::queue::QueueLimit;
use crate::ring::{LEAD_US, Ring, SLOT_US, get_slot};
use crate::tally::Verifier;
use crate::wire::Proposal;
use crate::{
    BlockStore, Core, Counters, Event, JobResult, Options, Output, PendingQueue, Recovery, Setup, SetupError, Status,
    SubmitError, Ticket, Write, WriteId,
};
use catch_up::{OverheardBlock, ServeTransfer};
use collection::Collection;
use commit::LastCommit;
use complaint::Complaints;
use download::Download;
use election::Election;
pub use leading::EARLY_DECISION_US;
use link::LinkKeys;
use voting::HeightState;
pub use voting::encode_idle_voting_state;

impl From<crate::wire::WireError> for SetupError {
    fn from(error: crate::wire::WireError) -> Self {
        Self::CorruptVotingState(error.into())
    }
}

/// The deterministic core of one depot's node. All `_us` arguments are times on the node's own clock.
pub struct Node {
    index: NodeIndex,
    secret_key: SecretKey,
    scheme: Scheme,
    options: Options,
    rng: ChaCha8Rng,
    ledger: Ledger,
    block_store: Box<dyn BlockStore>,
    link_keys: LinkKeys,

    /// The time of the latest call.
    now_us: i64,
    clock: GridClock,
    /// The clock's generation when the state that depends on the grid was last reset.
    grid_generation: u64,
    grid_joined_us: i64,
    ring: Ring,
    /// The time of the next wake-up, which comes once per slot.
    next_tick_us: i64,
    /// The last slot whose owner's window this node has decided on.
    last_ticked_slot: Option<u32>,
    extra_beacon_slot: Option<u32>,

    plan: Option<Plan>,
    /// This node's windows in `plan` that are still to come.
    own_windows: VecDeque<Window>,
    pacemaker: Pacemaker,
    election: Option<Election>,
    /// The end on the grid of the last election that this node did not join. Its frames are no sign of a live leader.
    declined_election_end_us: i64,
    /// Present while this node leads or asks to.
    leader: Option<Box<Leader>>,
    peers: Peers,
    offenders: NodeSet,

    recovery: Recovery,
    /// The result of [`Node::is_catching_up`] at the last tick.
    was_catching_up: bool,
    queue: PendingQueue,
    queue_limit: QueueLimit,
    collection: Collection,
    appeals: Appeals,
    complaints: Complaints,
    height_state: HeightState,
    last_commit: LastCommit,
    load: Load,
    serve_transfer: Option<ServeTransfer>,
    overheard_blocks: BTreeMap<u64, OverheardBlock>,
    download: Option<Download>,

    outputs: VecDeque<Output>,
    last_write_id: WriteId,
    synced_id: WriteId,
    counters: Counters,
}

impl Node {
    /// Boots a node.
    pub fn new(setup: Setup, now_us: i64) -> Result<Self, SetupError> {
        let Setup {
            index,
            secret_key,
            link_key,
            scheme,
            ledger,
            voting_state,
            pending_entries,
            is_last_sender,
            download,
            block_store,
            seed,
            options,
            radio: _,
        } = setup;
        let mut rng = ChaCha8Rng::from_seed(seed);
        let node_count = ledger.committee().node_count();
        let clock = GridClock::new(now_us, index, node_count, rng.random());
        let restored = voting_state.map(|stored| HeightState::restore(&stored, ledger.height())).transpose()?;
        let (height_state, stored_boot_ids) = restored.unzip();
        let mut node = Self {
            height_state: height_state.unwrap_or_default(),
            recovery: Recovery::new(index, rng.random(), stored_boot_ids, options.resume_height),
            was_catching_up: false,
            link_keys: LinkKeys::new(link_key, &ledger, index, &secret_key),
            grid_generation: clock.generation(),
            grid_joined_us: now_us,
            ring: Ring::new(ledger.chain_id()),
            pacemaker: Pacemaker::new(&ledger.chain_id(), node_count, now_us),
            queue: PendingQueue::new(index, &ledger, pending_entries, is_last_sender),
            queue_limit: QueueLimit::new(),
            last_commit: LastCommit::new(now_us),
            load: Load::new(),
            index,
            secret_key,
            scheme,
            options,
            rng,
            ledger,
            block_store,
            now_us,
            clock,
            next_tick_us: now_us,
            last_ticked_slot: None,
            extra_beacon_slot: None,
            plan: None,
            own_windows: VecDeque::new(),
            election: None,
            declined_election_end_us: i64::MIN,
            leader: None,
            peers: Peers::new(),
            offenders: NodeSet::new(),
            collection: Collection::default(),
            appeals: Appeals::default(),
            complaints: Complaints::default(),
            serve_transfer: None,
            overheard_blocks: BTreeMap::new(),
            download: None,
            outputs: VecDeque::new(),
            last_write_id: 0,
            synced_id: 0,
            counters: Counters::default(),
        };
        node.resume_download(&download);
        Ok(node)
    }

    /// Returns the time at which [`Node::handle_timer`] is next due. Any call may change it.
    pub fn next_timer_us(&self) -> i64 {
        let window_us = self.own_windows.front().and_then(|window| self.clock.to_local_us(window.start_us - LEAD_US));
        [window_us, self.get_leader_decision_us()]
            .into_iter()
            .flatten()
            .fold(self.next_tick_us, i64::min)
            .max(self.now_us + 1)
    }

    /// Does the work that is due at `now_us`. An early call is harmless.
    pub fn handle_timer(&mut self, now_us: i64) {
        self.now_us = now_us;
        // The tick decides what the owner's window carries, so it must come before a window of the plan at that time.
        if now_us >= self.next_tick_us || self.get_due_window().is_some_and(|window| window.start_us % SLOT_US == 0) {
            self.handle_tick();
        }
        if self.get_leader_decision_us().is_some_and(|decision_us| now_us >= decision_us) {
            self.lead_next_step();
        }
        self.transmit_due_windows();
    }

    /// Accepts an entry of this depot. The node emits [`Write::Pending`] for it at once.
    pub fn submit(&mut self, ticket: Ticket, entry: EncodedEntry) -> Result<(), SubmitError> {
        if !self.is_recovered() {
            return Err(SubmitError::NotRecovered);
        }
        if self.is_out_of_sync() {
            return Err(SubmitError::OutOfSync);
        }
        self.queue_limit.check_room(&self.queue, &entry)?;
        let write_id = self.request_write(Write::Pending(ticket, entry.clone()));
        self.queue.push(ticket, entry, write_id, self.now_us);
        Ok(())
    }

    /// Reports that the write `id` and all earlier ones are on disk.
    pub fn handle_synced(&mut self, id: WriteId) {
        self.synced_id = self.synced_id.max(id);
        self.queue.record_sync(id);
        self.release_synced_vote();
    }

    /// Returns the next request to the driver.
    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// Returns the committed state. It is ahead of the disk by the commits that are not synced yet.
    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    /// Returns the node's view of the slot grid.
    pub fn clock(&self) -> &GridClock {
        &self.clock
    }

    /// Returns the latest plan that the node follows.
    pub fn plan(&self) -> Option<&Plan> {
        self.plan.as_ref()
    }

    /// Returns the time at which the node stops following its leader unless a block commits.
    pub fn leader_deadline_us(&self) -> i64 {
        self.pacemaker.get_deadline_us()
    }

    /// Returns the latest valid proposal at the node's height, with its block.
    pub fn ballot(&self) -> Option<(&Proposal, &Candidate)> {
        self.height_state.ballot.as_ref().map(|ballot| (&ballot.proposal, &ballot.candidate))
    }

    /// Runs once per slot, one lead time before the slot starts.
    fn handle_tick(&mut self) {
        self.extra_beacon_slot = self.clock.poll(self.now_us).or(self.extra_beacon_slot);
        self.check_grid_generation();
        let Some(grid_us) = self.clock.to_grid_us(self.now_us) else {
            self.next_tick_us = self.now_us + SLOT_US;
            return;
        };
        let slot_start_us = (grid_us + LEAD_US + SLOT_US / 10).div_euclid(SLOT_US) * SLOT_US;
        self.next_tick_us = self.now_us + slot_start_us + SLOT_US - LEAD_US - grid_us;
        let slot = get_slot(slot_start_us);
        if self.last_ticked_slot.replace(slot) != Some(slot) && slot_start_us > grid_us {
            self.transmit_in_owner_window(slot, slot_start_us);
        }
        self.peers.update_confirmed_height(self.ledger.height(), self.ledger.committee().max_faulty(), self.now_us);
        self.update_recovery();
        self.was_catching_up = self.is_catching_up(self.now_us);
        self.start_candidacy_if_due(slot);
    }

    /// Plans and terms are times on one grid, so they mean nothing on another.
    fn check_grid_generation(&mut self) {
        if self.grid_generation != self.clock.generation() {
            (self.grid_generation, self.grid_joined_us) = (self.clock.generation(), self.now_us);
            self.pacemaker = Pacemaker::new(&self.ledger.chain_id(), self.ledger.committee().node_count(), self.now_us);
            (self.plan, self.election, self.leader) = (None, None, None);
            self.own_windows.clear();
            self.declined_election_end_us = i64::MIN;
            self.next_tick_us = self.now_us;
        }
    }

    fn request_write(&mut self, write: Write) -> WriteId {
        self.last_write_id += 1;
        self.outputs.push_back(Output::Write { id: self.last_write_id, write });
        self.last_write_id
    }

    fn emit_event(&mut self, event: Event) {
        self.outputs.push_back(Output::Event(event));
    }

    fn sign(&self, message: &[u8]) -> Signature {
        self.scheme.sign(&self.secret_key, message)
    }

    fn get_verifier(&self) -> Verifier<'_> {
        Verifier::new(&self.ledger, &self.scheme)
    }

    /// Returns the height that the node is working on.
    fn get_next_height(&self) -> u64 {
        self.ledger.height() + 1
    }

    fn get_current_slot(&self) -> Option<u32> {
        self.clock.to_grid_us(self.now_us).map(get_slot)
    }

    fn is_lagging(&self) -> bool {
        let is_leader_ahead =
            self.plan.as_ref().is_some_and(|plan| plan.signed.directive.height > self.get_next_height());
        self.peers.is_ahead_of(self.ledger.height(), self.ledger.committee().max_faulty(), is_leader_ahead)
    }

    /// Returns whether the node cannot judge its leader, because blocks commit that it does not see.
    fn is_left_behind(&self) -> bool {
        self.is_lagging() && self.peers.is_ledger_advancing(self.ledger.height(), self.now_us)
    }

    /// Returns whether the committee at this node's height has this node with its key.
    fn is_member(&self) -> bool {
        let committee = self.ledger.committee();
        committee.members().contains(self.index)
            && committee.public_keys()[usize::from(self.index)] == self.secret_key.public_key()
    }

    /// Returns the members that were heard during the last two rotations, this node included.
    fn get_heard_nodes(&self, now_us: i64) -> NodeSet {
        let mut heard_nodes = self.peers.get_heard_nodes(now_us - self.get_hearing_period_us());
        heard_nodes.insert(self.index);
        heard_nodes.intersection(&self.ledger.committee().members())
    }

    fn get_hearing_period_us(&self) -> i64 {
        (2 * self.ledger.committee().node_count() as i64 + 50) * SLOT_US
    }
}

impl Core for Node {
    fn handle_frame(&mut self, now_us: i64, frame_start_us: i64, payload: &[u8]) {
        self.handle_frame(now_us, frame_start_us, payload);
    }

    fn handle_timer(&mut self, now_us: i64) {
        self.handle_timer(now_us);
    }

    fn next_timer_us(&self) -> i64 {
        self.next_timer_us()
    }

    fn submit(&mut self, _now_us: i64, ticket: Ticket, entry: EncodedEntry) -> Result<(), SubmitError> {
        self.submit(ticket, entry)
    }

    fn handle_synced(&mut self, _now_us: i64, id: WriteId) {
        self.handle_synced(id);
    }

    /// This core emits no jobs.
    fn handle_computed(&mut self, _now_us: i64, _result: JobResult) {}

    fn poll_output(&mut self) -> Option<Output> {
        self.poll_output()
    }

    fn ledger(&self) -> &Ledger {
        self.ledger()
    }

    fn get_status(&self, now_us: i64) -> Status {
        self.get_status(now_us)
    }
}
