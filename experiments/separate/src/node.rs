//! Node state machine. `Store` holds immutable object contents; a node reads an object only after a received frame delivered it.
use crate::{config::Config, Random};
use std::{collections::VecDeque, rc::Rc};

pub const NODE_COUNT: usize = 150;
const QUORUM: usize = 100;
const COMPLAINT_QUORUM: usize = 75;
const BATCH_OVERHEAD: usize = 51;
const ENTRY_BYTES: usize = 7;
const VOTE_BYTES: usize = 51;
const SIGNATURE_SYMBOLS: usize = 7;
const PROOF_SYMBOLS: usize = 17;
/// Batch position, version tag, symbol count and coefficient seed.
const RELAY_OVERHEAD: usize = 4;
const HEADER: usize = 0;
const BODY: usize = 1;
const BATCH_LIFETIME: usize = 400;

#[derive(Clone, Copy, Default, PartialEq)]
pub struct NodeSet([u64; 3]);
impl NodeSet {
    pub fn insert(&mut self, id: usize) {
        self.0[id / 64] |= 1 << (id % 64);
    }
    pub fn contains(&self, id: usize) -> bool {
        self.0[id / 64] >> (id % 64) & 1 == 1
    }
    pub fn len(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }
}
#[derive(Clone, Copy, PartialEq)]
pub enum Role {
    Honest,
    Silent,
    Suspended,
    NonVoting,
    Spam,
    Equivocate,
    Pollute,
    FalseRequest,
    Censor,
    Withhold,
}
impl Role {
    /// True if the role builds its frames with the protocol's own rules.
    pub fn runs_protocol(self) -> bool {
        matches!(self, Role::Honest | Role::Censor | Role::Withhold)
    }
}
/// `conflict` is the other version of an equivocated batch; `blocks` lists the blocks that contain either version.
#[derive(Default)]
pub struct Batch {
    pub depot: usize,
    pub slot: usize,
    pub entry_count: usize,
    pub entries: Vec<usize>,
    pub backlog: usize,
    pub conflict: Option<usize>,
    pub blocks: Vec<usize>,
}
impl Batch {
    fn count_bytes(&self) -> usize {
        BATCH_OVERHEAD + ENTRY_BYTES * self.entry_count
    }
    /// The 2 B position is carried in the relay overhead.
    fn count_symbols(&self) -> usize {
        (self.count_bytes() - 2).div_ceil(ENTRY_BYTES)
    }
}
/// `grants` holds (slot, window index, depot). `banned`, `voter_set`, `fair_rate` and `accounts` are chain state after this block.
#[derive(Default)]
pub struct Block {
    pub term: usize,
    pub height: usize,
    pub parent: usize,
    pub slot: usize,
    pub header_bytes: usize,
    pub batches: Vec<usize>,
    pub proof_count: usize,
    pub grants: Vec<(usize, usize, usize)>,
    pub banned: NodeSet,
    pub voter_set: usize,
    pub fair_rate: f64,
    pub accounts: Vec<Account>,
}
/// `usage` is an exponential moving average in entries/s; `debt` is a leaky bucket in entries.
#[derive(Clone, Default)]
pub struct Account {
    usage: f64,
    debt: f64,
}
impl Block {
    fn compute_weight(&self, config: &Config, depot: usize) -> f64 {
        if config.weighted {
            (config.headroom * self.accounts[depot].usage).clamp(config.guaranteed_rate, self.fair_rate)
        } else {
            self.fair_rate
        }
    }
    /// Weighted fair queueing key: seconds until the depot's debt plus `entry_count` entries drains.
    fn compute_drain_seconds(&self, config: &Config, depot: usize, entry_count: usize) -> f64 {
        (self.accounts[depot].debt + entry_count as f64) / self.compute_weight(config, depot)
    }
}
pub struct VoterSet {
    pub members: Vec<usize>,
    pub slot: usize,
    pub previous: usize,
}
/// Notarizes `tip` and its ancestors, finalizes `finalize` and its ancestors above `finalize_floor`, and supports every term up to `term`.
#[derive(Clone, Copy)]
pub struct Vote {
    pub signer: usize,
    pub slot: usize,
    pub window: usize,
    pub tip: usize,
    pub finalize: usize,
    pub finalize_floor: usize,
    pub term: usize,
    pub in_static_frame: bool,
}
#[derive(Default)]
pub struct Store {
    pub batches: Vec<Batch>,
    pub blocks: Vec<Block>,
    pub voter_sets: Vec<VoterSet>,
    pub leaders: Vec<usize>,
    pub victims: NodeSet,
    pub commit_times: Vec<f64>,
    pub now_ms: f64,
    pub slot: usize,
    pub vote_window: usize,
    pub decode_ages: Vec<usize>,
    pub inclusion_ages: Vec<usize>,
}
impl Store {
    fn is_ancestor(&self, ancestor: usize, mut block: usize) -> bool {
        while self.blocks[block].height > self.blocks[ancestor].height {
            block = self.blocks[block].parent;
        }
        block == ancestor
    }
    fn is_included(&self, batch: usize, head: usize) -> bool {
        self.batches[batch].blocks.iter().any(|&block| self.is_ancestor(block, head))
    }
    fn list_recent_batches(&self, span: usize) -> std::ops::Range<usize> {
        self.batches.partition_point(|batch| batch.slot + span <= self.slot)..self.batches.len()
    }
    pub fn get_leader(&self, term: usize) -> usize {
        self.leaders[term % NODE_COUNT]
    }
    fn count_header_symbols(&self, block: usize) -> usize {
        self.blocks[block].header_bytes.div_ceil(ENTRY_BYTES)
    }
    fn count_body_symbols(&self, block: usize, is_missing: impl Fn(usize) -> bool) -> usize {
        let block = &self.blocks[block];
        block.proof_count * PROOF_SYMBOLS
            + SIGNATURE_SYMBOLS
            + block
                .batches
                .iter()
                .filter(|&&batch| is_missing(batch))
                .map(|&batch| self.batches[batch].entry_count)
                .sum::<usize>()
    }
    /// Derives `accounts` and `fair_rate` of `block` from its parent and its batches.
    fn update_accounts(&mut self, config: &Config, block: usize) {
        let parent = &self.blocks[self.blocks[block].parent];
        let slot_seconds = config.compute_slot_ms() / 1000.0;
        let elapsed_slots = (self.blocks[block].slot - parent.slot) as f64;
        let mut accounts = parent.accounts.clone();
        for &batch in &self.blocks[block].batches {
            let (account, entry_count) =
                (&mut accounts[self.batches[batch].depot], self.batches[batch].entry_count as f64);
            account.usage += entry_count / (config.usage_span as f64 * slot_seconds);
            account.debt += entry_count;
        }
        for (depot, account) in accounts.iter_mut().enumerate() {
            let weight = parent.compute_weight(config, depot);
            account.usage *= (-elapsed_slots / config.usage_span as f64).exp();
            account.debt = (account.debt - weight * elapsed_slots * slot_seconds).max(0.0);
        }
        self.blocks[block].fair_rate = compute_fair_rate(config, &accounts);
        self.blocks[block].accounts = accounts;
    }
}
/// Largest rate in [guaranteed_rate, maximum_rate] for which the sum of min(headroom * usage, rate) is at most target_rate.
fn compute_fair_rate(config: &Config, accounts: &[Account]) -> f64 {
    let mut demands: Vec<f64> = accounts.iter().map(|account| config.headroom * account.usage).collect();
    demands.sort_by(f64::total_cmp);
    let mut remaining_rate = config.target_rate;
    for (index, demand) in demands.into_iter().enumerate() {
        let equal_share = remaining_rate / (NODE_COUNT - index) as f64;
        if demand > equal_share {
            return equal_share.clamp(config.guaranteed_rate, config.maximum_rate);
        }
        remaining_rate -= demand;
    }
    config.maximum_rate
}
/// `symbol_count` random linear combinations of the 7-byte symbols of one `section` (HEADER or BODY) of a block.
#[derive(Clone, Copy)]
pub struct Parity {
    block: usize,
    section: usize,
    symbol_count: usize,
    polluted: bool,
    sender: usize,
}
#[derive(Default)]
pub struct Frame {
    pub sender: usize,
    pub end_ms: f64,
    pub byte_count: usize,
    pub batch: Option<usize>,
    pub alternate_batch: Option<usize>,
    pub header: Option<usize>,
    pub vote: Option<Vote>,
    pub aggregate: Option<Rc<Vec<Vote>>>,
    pub parities: Vec<Parity>,
    pub holes: Option<Vec<(usize, usize)>>,
    pub relays: Vec<(usize, usize)>,
    pub need: Option<(usize, bool)>,
    pub window_request: bool,
    aggregate_bytes: usize,
}
impl Frame {
    /// Bytes used by the batch, header, aggregate, relays and body parity, in that order.
    pub fn list_section_bytes(&self, store: &Store) -> [usize; 5] {
        let count_parity_bytes = |section: usize| {
            self.parities
                .iter()
                .filter(|parity| parity.section == section)
                .map(|parity| 2 + ENTRY_BYTES * parity.symbol_count)
                .sum::<usize>()
        };
        [
            self.batch.map_or(0, |batch| store.batches[batch].count_bytes()),
            self.header.map_or(0, |block| store.blocks[block].header_bytes) + count_parity_bytes(HEADER),
            self.aggregate_bytes,
            self.relays.iter().map(|relay| RELAY_OVERHEAD + ENTRY_BYTES * relay.1).sum(),
            count_parity_bytes(BODY),
        ]
    }
}
#[derive(Clone, Default)]
struct BlockState {
    has_header: bool,
    decoded: bool,
    validated: bool,
    notarize_signers: NodeSet,
    finalize_signers: NodeSet,
    sections: [SectionState; 2],
}
/// `owed_symbols` is the parity still to be sent by any node before `expiry_slot`.
#[derive(Clone, Default)]
struct SectionState {
    parities: Vec<Parity>,
    attempted_frame_count: usize,
    owed_symbols: usize,
    expiry_slot: usize,
}
#[derive(Clone, Copy, Default)]
struct BatchState {
    held: bool,
    symbol_count: u16,
}
struct RelayRequest {
    batch: usize,
    owed_symbols: usize,
    expiry_slot: usize,
}

pub struct Node {
    pub id: usize,
    pub role: Role,
    pub queue: VecDeque<usize>,
    random: Random,
    batches: Vec<BatchState>,
    blocks: Vec<BlockState>,
    sent_batches: Vec<usize>,
    relay_requests: Vec<RelayRequest>,
    blacklist: NodeSet,
    proofs: NodeSet,
    headers: Vec<usize>,
    best_header: usize,
    referenced_block: usize,
    tip: usize,
    notarized: usize,
    finalized: usize,
    pub committed: usize,
    voted_blocks: Vec<usize>,
    conflict_height: usize,
    pub term: usize,
    term_slot: usize,
    leader_timer_slot: usize,
    supported_terms: Vec<usize>,
    vote_slots: Vec<usize>,
    heard_votes: VecDeque<Vote>,
    pending_votes: Vec<(usize, Rc<Vec<Vote>>)>,
    aggregate_slot: usize,
    hole_slot: usize,
    backlogs: Vec<usize>,
    grant_slots: Vec<usize>,
    needs_update: bool,
}

impl Node {
    pub fn new(config: &Config, id: usize, seed: u64, slot_count: usize) -> Self {
        let block_capacity = slot_count / config.cycle_slots * 2 + 10;
        let mut blocks = vec![BlockState::default(); block_capacity];
        blocks[0] = BlockState { has_header: true, decoded: true, validated: true, ..Default::default() };
        Self {
            id,
            role: Role::Honest,
            queue: VecDeque::new(),
            random: Random(seed),
            batches: vec![BatchState::default(); slot_count * (2 + config.batch_windows) * 2],
            blocks,
            sent_batches: vec![],
            relay_requests: vec![],
            blacklist: NodeSet::default(),
            proofs: NodeSet::default(),
            headers: vec![],
            best_header: 0,
            referenced_block: 0,
            tip: 0,
            notarized: 0,
            finalized: 0,
            committed: 0,
            voted_blocks: vec![0; block_capacity],
            conflict_height: 0,
            term: 0,
            term_slot: 0,
            leader_timer_slot: 0,
            supported_terms: vec![0; NODE_COUNT],
            vote_slots: vec![0; NODE_COUNT],
            heard_votes: VecDeque::new(),
            pending_votes: vec![],
            aggregate_slot: 0,
            hole_slot: 0,
            backlogs: vec![0; NODE_COUNT],
            grant_slots: vec![0; NODE_COUNT],
            needs_update: false,
        }
    }

    // Admission.

    /// Entries that the depot can add before its backlog exceeds `delay_seconds` at its weight.
    fn count_admissible_entries(&self, config: &Config, store: &Store, delay_seconds: f64) -> usize {
        let tip = &store.blocks[self.tip];
        let pending_count: usize = self
            .sent_batches
            .iter()
            .filter(|&&batch| !store.is_included(batch, self.tip))
            .map(|&batch| store.batches[batch].entry_count)
            .sum();
        (tip.compute_weight(config, self.id) * delay_seconds
            - tip.accounts[self.id].debt
            - (pending_count + self.queue.len()) as f64) as usize
    }
    /// Returns false if the entry is refused.
    pub fn submit_entry(&mut self, config: &Config, store: &Store, entry: usize) -> bool {
        let is_accepted = self.count_admissible_entries(config, store, config.admission_delay) > 0;
        if is_accepted {
            self.queue.push_back(entry);
        }
        is_accepted
    }

    // Reception.

    fn store_batch(&mut self, config: &Config, store: &Store, batch: usize) {
        self.batches[batch].held = true;
        if config.ban && store.batches[batch].conflict.is_some_and(|other| self.batches[other].held) {
            self.proofs.insert(store.batches[batch].depot);
        }
    }
    fn store_header(&mut self, config: &Config, store: &Store, block: usize) {
        if std::mem::replace(&mut self.blocks[block].has_header, true) {
            return;
        }
        let section = &mut self.blocks[block].sections[HEADER];
        let heard_symbols: usize =
            section.parities.iter().filter(|parity| !parity.polluted).map(|parity| parity.symbol_count).sum();
        section.owed_symbols =
            (store.count_header_symbols(block) * config.header_share / 100).saturating_sub(heard_symbols);
        section.expiry_slot = store.blocks[block].slot + config.request_timeout;
        self.headers.push(block);
        self.needs_update = true;
    }
    fn try_decode_section(&mut self, config: &Config, block: usize, section: usize, missing_symbols: usize) -> bool {
        let state = &mut self.blocks[block].sections[section];
        let (mut symbol_count, mut required_frames, mut correct_count) = (0, 0, 0);
        for parity in state.parities.iter().filter(|parity| !parity.polluted) {
            required_frames += (symbol_count < missing_symbols) as usize;
            symbol_count += parity.symbol_count;
            correct_count += 1;
        }
        if symbol_count < missing_symbols {
            return false;
        }
        // Each trial decodes a random subset of required_frames parity frames and checks the signature or block hash.
        let polluted_count =
            state.parities.iter().filter(|parity| parity.polluted && !self.blacklist.contains(parity.sender)).count();
        if polluted_count > 0 {
            if std::mem::replace(&mut state.attempted_frame_count, correct_count) == correct_count {
                return false;
            }
            let probability: f64 = (0..required_frames)
                .map(|index| (correct_count - index) as f64 / (correct_count + polluted_count - index) as f64)
                .product();
            if self.random.sample_uniform() < (1.0 - probability).powf(config.trial_limit) {
                return false;
            }
        }
        for parity in state.parities.iter().filter(|parity| parity.polluted && config.blacklist) {
            self.blacklist.insert(parity.sender);
        }
        true
    }
    fn try_decode_block(&mut self, config: &Config, store: &Store, block: usize) {
        if !self.blocks[block].has_header
            && self.try_decode_section(config, block, HEADER, store.count_header_symbols(block))
        {
            self.store_header(config, store, block);
        }
        if self.blocks[block].decoded || !self.blocks[block].has_header {
            return;
        }
        if !self.try_decode_section(
            config,
            block,
            BODY,
            store.count_body_symbols(block, |batch| !self.batches[batch].held),
        ) {
            return;
        }
        for section in &mut self.blocks[block].sections {
            section.parities = vec![];
        }
        self.blocks[block].decoded = true;
        self.needs_update = true;
    }
    fn holds_section(&self, block: usize, section: usize) -> bool {
        if section == HEADER {
            self.blocks[block].has_header
        } else {
            self.blocks[block].decoded
        }
    }
    fn apply_vote(&mut self, config: &Config, store: &Store, vote: &Vote) {
        if self.vote_slots[vote.signer] >= vote.slot {
            return;
        }
        self.vote_slots[vote.signer] = vote.slot;
        self.supported_terms[vote.signer] = vote.term;
        while vote.term > self.term
            && self.supported_terms.iter().filter(|&&term| term > self.term).count() >= COMPLAINT_QUORUM
        {
            self.term += 1;
            self.term_slot = store.slot;
            if self.is_responsive(config, store, self.term) {
                self.leader_timer_slot = store.slot;
            }
            self.needs_update = true;
        }
        let mut block = vote.tip;
        while block != 0 && !self.blocks[block].notarize_signers.contains(vote.signer) {
            self.blocks[block].notarize_signers.insert(vote.signer);
            if self.blocks[block].notarize_signers.len() >= QUORUM
                && store.blocks[block].height > store.blocks[self.notarized].height
            {
                self.notarized = block;
                self.needs_update = true;
            }
            block = store.blocks[block].parent;
        }
        block = vote.finalize;
        while store.blocks[block].height > vote.finalize_floor
            && !self.blocks[block].finalize_signers.contains(vote.signer)
        {
            self.blocks[block].finalize_signers.insert(vote.signer);
            if self.blocks[block].finalize_signers.len() >= QUORUM
                && store.blocks[block].height > store.blocks[self.finalized].height
            {
                self.finalized = block;
                self.needs_update = true;
            }
            block = store.blocks[block].parent;
        }
    }
    /// A signature is verifiable only if the node holds the header of every statement in it.
    fn try_apply_votes(&mut self, config: &Config, store: &Store, votes: &[Vote]) -> bool {
        let mut verifiable = true;
        for block in
            votes.iter().flat_map(|vote| [vote.tip, vote.finalize]).filter(|&block| !self.blocks[block].has_header)
        {
            self.referenced_block = self.referenced_block.max(block);
            verifiable = false;
        }
        if verifiable {
            for vote in votes {
                self.apply_vote(config, store, vote);
            }
        }
        verifiable
    }
    pub fn receive_frame(&mut self, config: &Config, store: &mut Store, frame: &Frame) {
        if let Some(batch) = frame.alternate_batch.filter(|_| self.random.sample_uniform() < 0.5).or(frame.batch) {
            self.store_batch(config, store, batch);
            self.backlogs[frame.sender] = if config.backlog_field { store.batches[batch].backlog } else { 0 };
        }
        if frame.window_request {
            self.backlogs[frame.sender] = self.backlogs[frame.sender].max(1);
        }
        if let Some(block) = frame.header {
            self.store_header(config, store, block);
            self.try_decode_block(config, store, block);
        }
        if let Some(holes) = frame.holes.as_ref().filter(|_| frame.sender == store.get_leader(self.term)) {
            self.relay_requests.clear();
            for &(batch, received_count) in holes.iter().filter(|hole| self.batches[hole.0].held) {
                let owed_symbols = store.batches[batch].count_symbols() - received_count;
                self.relay_requests.push(RelayRequest {
                    batch,
                    owed_symbols,
                    expiry_slot: store.slot + config.relay_timeout,
                });
            }
        }
        for &(batch, symbol_count) in &frame.relays {
            for request in self.relay_requests.iter_mut().filter(|request| request.batch == batch) {
                request.owed_symbols = request.owed_symbols.saturating_sub(symbol_count);
            }
            self.batches[batch].symbol_count += symbol_count as u16;
            if self.batches[batch].symbol_count as usize >= store.batches[batch].count_symbols() {
                self.store_batch(config, store, batch);
            }
        }
        if let Some((block, lacks_header)) = frame.need {
            let section = &mut self.blocks[block].sections[if lacks_header { HEADER } else { BODY }];
            section.owed_symbols = if lacks_header {
                store.count_header_symbols(block) * config.header_reply_share / 100
            } else {
                config.reply_symbols
            };
            section.expiry_slot = store.slot + config.request_timeout;
        }
        for parity in &frame.parities {
            self.referenced_block = self.referenced_block.max(parity.block);
            let is_held = self.holds_section(parity.block, parity.section);
            let section = &mut self.blocks[parity.block].sections[parity.section];
            if !parity.polluted {
                section.owed_symbols = section.owed_symbols.saturating_sub(parity.symbol_count);
            }
            if !is_held {
                section.parities.push(*parity);
                self.try_decode_block(config, store, parity.block);
            } else if parity.polluted && config.blacklist {
                self.blacklist.insert(parity.sender);
            }
        }
        if let Some(vote) = frame.vote {
            self.heard_votes.push_back(vote);
            while self.heard_votes[0].window + config.aggregate_span <= vote.window {
                self.heard_votes.pop_front();
            }
            if !self.try_apply_votes(config, store, &[vote]) {
                self.pending_votes.push((store.slot, Rc::new(vec![vote])));
            }
        }
        if let Some(votes) = &frame.aggregate {
            self.aggregate_slot = store.slot;
            if !self.try_apply_votes(config, store, votes) {
                self.pending_votes.push((store.slot, votes.clone()));
            }
        }
        if self.needs_update {
            self.update_chain(config, store);
        }
    }
    fn update_chain(&mut self, config: &Config, store: &mut Store) {
        let mut pending_votes = std::mem::take(&mut self.pending_votes);
        pending_votes.retain(|(slot, votes)| slot + 100 > store.slot && !self.try_apply_votes(config, store, votes));
        self.pending_votes = pending_votes;
        self.needs_update = false;
        let committed_height = store.blocks[self.committed].height;
        self.headers.retain(|&block| store.blocks[block].height >= committed_height);
        self.headers.sort_unstable();
        let notarized = self.notarized;
        let get_priority = |store: &Store, block: usize| {
            (store.is_ancestor(notarized, block), store.blocks[block].term, store.blocks[block].slot)
        };
        for &block in &self.headers {
            if !self.blocks[block].validated
                && self.blocks[block].decoded
                && self.blocks[store.blocks[block].parent].validated
            {
                self.blocks[block].validated = true;
                if self.role == Role::Honest {
                    store.decode_ages.push(store.slot - store.blocks[block].slot);
                }
            }
            if store.blocks[block].term != self.term && block != notarized {
                continue;
            }
            if get_priority(store, block) > get_priority(store, self.best_header) {
                self.best_header = block;
            }
            if self.blocks[block].validated && get_priority(store, block) > get_priority(store, self.tip) {
                self.tip = block;
            }
        }
        let mut target = self.finalized;
        while !self.blocks[target].validated {
            target = store.blocks[target].parent;
        }
        if store.blocks[target].height <= committed_height {
            return;
        }
        assert!(
            store.is_ancestor(self.committed, target),
            "finalized block {target} conflicts with committed block {}",
            self.committed
        );
        let mut block = target;
        while block != self.committed {
            for batch in store.blocks[block]
                .batches
                .iter()
                .map(|&batch| &store.batches[batch])
                .filter(|batch| batch.depot == self.id)
            {
                for &entry in &batch.entries {
                    store.commit_times[entry] = store.commit_times[entry].min(store.now_ms);
                }
            }
            block = store.blocks[block].parent;
        }
        self.committed = target;
    }

    // Votes and complaints.

    /// Returns the voter set of the notarized chain that is active in the current slot.
    fn get_voters<'a>(&self, config: &Config, store: &'a Store) -> &'a [usize] {
        let mut index = store.blocks[if config.committed_voters { self.committed } else { self.notarized }].voter_set;
        while index != 0 && store.voter_sets[index].slot + config.voter_set_delay > store.slot {
            index = store.voter_sets[index].previous;
        }
        &store.voter_sets[index].members
    }
    /// Returns the oldest block that the node cannot decode, and whether its header is missing.
    fn find_need(&self, config: &Config, store: &Store) -> Option<(usize, bool)> {
        let mut needs = vec![];
        for mut block in [self.notarized, self.best_header, self.referenced_block] {
            while !self.blocks[block].validated {
                let lacks_header = !self.blocks[block].has_header;
                if !self.blocks[block].decoded && store.blocks[block].slot + config.need_age <= store.slot {
                    needs.push((block, lacks_header));
                }
                if lacks_header {
                    break;
                }
                block = store.blocks[block].parent;
            }
        }
        needs.into_iter().min()
    }
    fn censors_depot(&self, store: &Store, depot: usize) -> bool {
        self.role == Role::Censor && store.victims.contains(depot)
    }
    fn holds_position(&self, store: &Store, batch: usize) -> bool {
        self.batches[batch].held || store.batches[batch].conflict.is_some_and(|other| self.batches[other].held)
    }
    /// Per depot, seconds until its debt and all its held batches outside the tip's chain drain at its weight.
    fn compute_backlog_seconds(&self, config: &Config, store: &Store) -> Vec<f64> {
        let mut pending_counts = [0; NODE_COUNT];
        for batch in store
            .list_recent_batches(BATCH_LIFETIME)
            .filter(|&batch| self.batches[batch].held && !store.is_included(batch, self.tip))
        {
            pending_counts[store.batches[batch].depot] += store.batches[batch].entry_count;
        }
        (0..NODE_COUNT)
            .map(|depot| store.blocks[self.tip].compute_drain_seconds(config, depot, pending_counts[depot]))
            .collect()
    }
    /// True if the leader of `term` is not banned and one of its votes from the last leader_timeout slots was received.
    fn is_responsive(&self, config: &Config, store: &Store, term: usize) -> bool {
        let leader = store.get_leader(term);
        !config.skip_successors
            || (self.vote_slots[leader] + config.leader_timeout > store.slot
                && !store.blocks[self.tip].banned.contains(leader))
    }
    /// Returns the highest term that the node supports: its own term, or a later one while it complains.
    fn select_term(&self, config: &Config, store: &Store) -> usize {
        let tip = &store.blocks[self.tip];
        let backlog_seconds = std::cell::OnceCell::new();
        let has_omission = store.list_recent_batches(BATCH_LIFETIME - 50).any(|index| {
            let batch = &store.batches[index];
            self.batches[index].held
                && batch.slot.max(self.term_slot) + config.omission_timeout <= tip.slot
                && !tip.banned.contains(batch.depot)
                && !self.proofs.contains(batch.depot)
                && !store.is_included(index, self.tip)
                && backlog_seconds.get_or_init(|| self.compute_backlog_seconds(config, store))[batch.depot]
                    <= config.omission_backlog
        });
        let lacks_block = tip.slot.max(self.leader_timer_slot) + config.leader_timeout <= store.slot;
        let lacks_commit = store.blocks[self.committed].slot.max(self.term_slot) + config.commit_timeout <= store.slot;
        if !has_omission && !lacks_block && !lacks_commit {
            return self.term;
        }
        (self.term + 1..self.term + 16).find(|&term| self.is_responsive(config, store, term)).unwrap_or(self.term + 1)
    }
    fn create_vote(&mut self, config: &Config, store: &Store, in_static_frame: bool) -> Vote {
        let mut block = self.tip;
        while block != 0 && self.voted_blocks[store.blocks[block].height] != block {
            let height = store.blocks[block].height;
            if self.voted_blocks[height] != 0 {
                self.conflict_height = self.conflict_height.max(height);
            }
            self.voted_blocks[height] = block;
            block = store.blocks[block].parent;
        }
        let mut finalize = self.notarized;
        while !store.is_ancestor(finalize, self.tip) {
            finalize = store.blocks[finalize].parent;
        }
        let finalize_floor = self.conflict_height;
        Vote {
            signer: self.id,
            slot: store.slot,
            window: store.vote_window,
            tip: self.tip,
            finalize,
            finalize_floor,
            term: self.select_term(config, store),
            in_static_frame,
        }
    }
    pub fn build_vote_frame(&mut self, config: &Config, store: &Store) -> Option<Frame> {
        let voters = self.get_voters(config, store);
        if voters[voters.len() - 1 - store.vote_window % voters.len()] != self.id {
            return None;
        }
        let mut frame = Frame { sender: self.id, byte_count: VOTE_BYTES - 4, ..Default::default() };
        if self.role.runs_protocol() {
            frame.vote = Some(self.create_vote(config, store, false));
            frame.need = self.find_need(config, store);
            frame.window_request = config.request_threshold > 0 && self.queue.len() >= config.request_threshold;
        } else if matches!(self.role, Role::Spam | Role::Equivocate | Role::FalseRequest) {
            // Fault model: a valid vote for a committed block retains the vote window, adds nothing to a quorum, and always complains.
            frame.vote = Some(Vote {
                signer: self.id,
                slot: store.slot,
                window: store.vote_window,
                tip: self.committed,
                finalize: self.committed,
                finalize_floor: store.blocks[self.committed].height,
                term: self.term + 1,
                in_static_frame: false,
            });
            frame.window_request = config.request_threshold > 0;
            frame.need = self.create_false_need(store);
        } else {
            return None;
        }
        Some(frame)
    }

    // Data frames.

    fn add_batch(&mut self, config: &Config, store: &mut Store, frame: &mut Frame, capacity: usize) {
        for batch in std::mem::take(&mut self.sent_batches)
            .into_iter()
            .rev()
            .filter(|&batch| !store.is_included(batch, self.committed))
        {
            // Entries are signed again only after a committed block shows that their batch has expired.
            if store.blocks[self.committed].slot >= store.batches[batch].slot + BATCH_LIFETIME {
                for &entry in store.batches[batch].entries.iter().rev() {
                    self.queue.push_front(entry);
                }
            } else {
                self.sent_batches.insert(0, batch);
            }
        }
        self.add_resend(config, store, frame, capacity);
        let entry_count =
            self.queue.len().min(capacity.saturating_sub(frame.byte_count + BATCH_OVERHEAD) / ENTRY_BYTES);
        if entry_count == 0 {
            return;
        }
        let entries = self.queue.drain(..entry_count).collect();
        frame.batch = Some(store.batches.len());
        self.sent_batches.push(store.batches.len());
        store.batches.push(Batch {
            depot: self.id,
            slot: store.slot,
            entry_count,
            entries,
            backlog: self.queue.len(),
            ..Default::default()
        });
        frame.byte_count += BATCH_OVERHEAD + ENTRY_BYTES * entry_count;
    }
    /// Adds up to `symbol_limit` random linear combinations of the 7-byte symbols of `batch`.
    fn add_relay(frame: &mut Frame, batch: usize, symbol_limit: usize, capacity: usize) {
        let symbol_count = symbol_limit.min(capacity.saturating_sub(frame.byte_count + RELAY_OVERHEAD) / ENTRY_BYTES);
        if symbol_count > 0 && frame.relays.iter().all(|relay| relay.0 != batch) {
            frame.relays.push((batch, symbol_count));
            frame.byte_count += RELAY_OVERHEAD + ENTRY_BYTES * symbol_count;
        }
    }
    fn add_resend(&self, config: &Config, store: &Store, frame: &mut Frame, capacity: usize) {
        for &batch in self.sent_batches.iter().filter(|&&batch| {
            store.blocks[self.tip].slot >= store.batches[batch].slot + config.resend_age
                && !store.is_included(batch, self.tip)
        }) {
            Self::add_relay(frame, batch, store.batches[batch].count_symbols(), capacity);
        }
    }
    fn select_voter_set(&self, config: &Config, store: &mut Store, banned: NodeSet) -> usize {
        let current = store.blocks[self.tip].voter_set;
        if !config.skip_voters || store.voter_sets[current].slot + config.voter_set_delay > store.slot {
            return current;
        }
        let mut members: Vec<usize> = (0..NODE_COUNT)
            .filter(|&id| self.vote_slots[id] + config.silence_limit > store.slot && !banned.contains(id))
            .collect();
        if members.len() < QUORUM {
            members = (0..NODE_COUNT).collect();
        }
        if members == store.voter_sets[current].members {
            return current;
        }
        store.voter_sets.push(VoterSet { members, slot: store.slot, previous: current });
        store.voter_sets.len() - 1
    }
    fn select_grants(&mut self, config: &Config, store: &Store, banned: NodeSet) -> Vec<(usize, usize, usize)> {
        let mut windows: Vec<(usize, usize, usize)> = (store.slot..store.slot + config.cycle_slots)
            .filter(|&slot| config.has_shared_window(slot))
            .skip(config.shared_count - config.grant_limit)
            .map(|slot| (slot, 1 + config.batch_windows + config.shared_slot_votes, config.compute_shared_bytes()))
            .collect();
        if config.granted_batch_windows {
            for offset in 4..=config.cycle_slots + 3 {
                for index in 1..=config.batch_windows {
                    windows.push((store.slot + offset, index, config.batch_window_bytes));
                }
            }
        }
        let backlog_seconds = self.compute_backlog_seconds(config, store);
        windows
            .into_iter()
            .filter_map(|(slot, index, capacity)| {
                let depot = (0..NODE_COUNT)
                    .filter(|&depot| {
                        self.backlogs[depot] > 0
                            && !banned.contains(depot)
                            && backlog_seconds[depot] <= config.protected_delay
                    })
                    .min_by_key(|&depot| {
                        let drain_ms = if index > config.batch_windows {
                            (1000.0 * store.blocks[self.tip].compute_drain_seconds(config, depot, 28)) as usize
                        } else {
                            0
                        };
                        (drain_ms, self.grant_slots[depot])
                    })?;
                self.backlogs[depot] =
                    self.backlogs[depot].saturating_sub((capacity - 1 - BATCH_OVERHEAD) / ENTRY_BYTES);
                self.grant_slots[depot] = slot;
                Some((slot, index, depot))
            })
            .collect()
    }
    fn add_proposal(&mut self, config: &Config, store: &mut Store, frame: &mut Frame, capacity: usize) {
        let parent = self.tip;
        let mut banned = store.blocks[parent].banned;
        let accused: Vec<usize> = (0..NODE_COUNT)
            .filter(|&id| self.proofs.contains(id) && !banned.contains(id))
            .take(config.proof_limit)
            .collect();
        for &id in &accused {
            banned.insert(id);
        }
        let mut batches: Vec<usize> = store
            .list_recent_batches(BATCH_LIFETIME)
            .filter(|&index| {
                let depot = store.batches[index].depot;
                self.batches[index].held
                    && !banned.contains(depot)
                    && !store.is_included(index, parent)
                    && !self.censors_depot(store, depot)
            })
            .collect();
        batches.dedup_by(|later, earlier| store.batches[*later].conflict == Some(*earlier));
        // Batches of depots within protected_delay go first, oldest first, up to block_rate; others follow by backlog, up to spare_entries.
        let backlog_seconds = self.compute_backlog_seconds(config, store);
        let get_backlog = |batch: usize| backlog_seconds[store.batches[batch].depot].max(config.protected_delay);
        batches.sort_by(|&first, &second| get_backlog(first).total_cmp(&get_backlog(second)));
        let mut symbol_count = accused.len() * PROOF_SYMBOLS;
        let mut spare_count = 0;
        let mut batches: Vec<usize> = batches
            .into_iter()
            .take_while(|&batch| {
                symbol_count += store.batches[batch].entry_count;
                if get_backlog(batch) > config.protected_delay {
                    spare_count += store.batches[batch].entry_count;
                }
                spare_count <= config.spare_entries
                    && symbol_count as f64
                        <= config.block_rate * config.cycle_slots as f64 * config.compute_slot_ms() / 1000.0
            })
            .collect();
        let voter_set = self.select_voter_set(config, store, banned);
        let grants = self.select_grants(config, store, banned);
        // Size: signature, hash, 6 B of fields, grants, the voter bitmap if changed, 12-bit positions or a position bitmap, and 2 B per batch for tag and length.
        let fixed_bytes = 86 + grants.len() + 19 * (voter_set != store.blocks[parent].voter_set) as usize;
        let compute_bytes = |batches: &[usize]| {
            let mut slots: Vec<usize> = batches.iter().map(|&batch| store.batches[batch].slot).collect();
            slots.sort_unstable();
            fixed_bytes
                + 2 * slots.len()
                + (0..slots.len())
                    .map(|split| {
                        (split * 3).div_ceil(2) + config.compute_bitmap_bytes(slots[slots.len() - 1] - slots[split] + 1)
                    })
                    .min()
                    .unwrap_or(0)
        };
        batches.truncate(80);
        while !batches.is_empty() && compute_bytes(&batches) + 1 > capacity {
            batches.pop();
        }
        let header_bytes = compute_bytes(&batches);
        let block = store.blocks.len();
        for &batch in &batches {
            if !store.batches[batch].entries.is_empty() {
                store.inclusion_ages.push(store.slot - store.batches[batch].slot);
            }
            store.batches[batch].blocks.push(block);
            if let Some(other) = store.batches[batch].conflict {
                store.batches[other].blocks.push(block);
            }
        }
        store.blocks.push(Block {
            term: self.term,
            height: store.blocks[parent].height + 1,
            parent,
            slot: store.slot,
            header_bytes,
            batches,
            proof_count: accused.len(),
            grants,
            banned,
            voter_set,
            ..Default::default()
        });
        store.update_accounts(config, block);
        self.blocks[block].decoded = true;
        frame.header = Some(block);
        frame.byte_count += header_bytes;
    }
    fn add_holes(&mut self, config: &Config, store: &Store, frame: &mut Frame, capacity: usize) {
        let mut byte_count = config.compute_bitmap_bytes(config.hole_span);
        if self.hole_slot + config.hole_interval > store.slot || frame.byte_count + byte_count > capacity {
            return;
        }
        self.hole_slot = store.slot;
        let banned = store.blocks[self.tip].banned;
        let backlog_seconds = self.compute_backlog_seconds(config, store);
        frame.holes = Some(
            store
                .list_recent_batches(config.hole_span)
                .filter(|&batch| {
                    let depot = store.batches[batch].depot;
                    !self.holds_position(store, batch)
                        && backlog_seconds[depot] <= config.protected_delay
                        && !store.is_included(batch, self.tip)
                        && !banned.contains(depot)
                        && !self.proofs.contains(depot)
                        && !self.censors_depot(store, depot)
                })
                .map(|batch| {
                    // A partially received batch costs 2 B for its position and symbol count.
                    let is_partial =
                        self.batches[batch].symbol_count > 0 && frame.byte_count + byte_count + 2 <= capacity;
                    byte_count += 2 * is_partial as usize;
                    (batch, if is_partial { self.batches[batch].symbol_count as usize } else { 0 })
                })
                .collect(),
        );
        frame.byte_count += byte_count;
    }
    fn add_aggregate(&self, config: &Config, store: &Store, frame: &mut Frame, capacity: usize) {
        if store.slot < self.aggregate_slot + config.aggregate_interval || frame.byte_count + 60 > capacity {
            return;
        }
        let votes: Vec<Vote> = self
            .heard_votes
            .iter()
            .filter(|vote| {
                vote.window + config.aggregate_span > store.vote_window
                    && self.blocks[vote.tip].has_header
                    && self.blocks[vote.finalize].has_header
            })
            .copied()
            .collect();
        let mut statements: Vec<_> =
            votes.iter().map(|vote| (vote.tip, vote.finalize, vote.finalize_floor, vote.term)).collect();
        statements.sort_unstable();
        statements.dedup();
        let index_bits = (statements.len() + 1).next_power_of_two().trailing_zeros() as usize;
        let byte_count = 50
            + 3 * statements.len()
            + (config.aggregate_span * index_bits).div_ceil(8)
            + 2 * votes.iter().filter(|vote| vote.in_static_frame).count();
        if votes.is_empty() || frame.byte_count + byte_count > capacity {
            return;
        }
        frame.aggregate = Some(Rc::new(votes));
        frame.aggregate_bytes = byte_count;
        frame.byte_count += byte_count;
    }
    fn add_parity(
        &self,
        store: &Store,
        frame: &mut Frame,
        block: usize,
        section: usize,
        symbol_limit: usize,
        capacity: usize,
    ) {
        let symbol_count =
            (capacity.saturating_sub(frame.byte_count + 2) / ENTRY_BYTES).min(symbol_limit).min(if section == HEADER {
                store.count_header_symbols(block)
            } else {
                store.count_body_symbols(block, |_| true)
            });
        if symbol_count == 0 || !self.holds_section(block, section) || (self.role == Role::Withhold && section == BODY)
        {
            return;
        }
        frame.byte_count += 2 + ENTRY_BYTES * symbol_count;
        frame.parities.push(Parity { block, section, symbol_count, polluted: false, sender: self.id });
    }
    /// Adds owed parity for the sections of recent blocks other than `excluded_block`, newest first.
    fn add_owed_parity(&self, store: &Store, frame: &mut Frame, excluded_block: usize, capacity: usize) {
        for block in (store.blocks.len().saturating_sub(60).max(1)..store.blocks.len())
            .rev()
            .filter(|&block| block != excluded_block)
        {
            for section in [BODY, HEADER] {
                self.add_parity(store, frame, block, section, self.count_owed_symbols(store, block, section), capacity);
            }
        }
    }
    fn count_owed_symbols(&self, store: &Store, block: usize, section: usize) -> usize {
        let state = &self.blocks[block].sections[section];
        if state.expiry_slot > store.slot {
            state.owed_symbols
        } else {
            0
        }
    }
    fn fill_frame(&mut self, config: &Config, store: &Store, frame: &mut Frame, capacity: usize) {
        frame.need = self.find_need(config, store);
        let is_leader = store.get_leader(self.term) == self.id;
        if is_leader {
            self.add_holes(config, store, frame, capacity);
        } else {
            self.add_aggregate(config, store, frame, capacity);
        }
        let compute_limit =
            |frame: &Frame, share: usize| frame.byte_count + (capacity - frame.byte_count) * share / 100;
        self.add_parity(
            store,
            frame,
            self.best_header,
            HEADER,
            self.count_owed_symbols(store, self.best_header, HEADER),
            compute_limit(frame, if is_leader { config.leader_header_share } else { 100 }),
        );
        for request in self
            .relay_requests
            .iter()
            .filter(|request| request.expiry_slot >= store.slot && !store.is_included(request.batch, self.best_header))
        {
            Self::add_relay(frame, request.batch, request.owed_symbols, capacity);
        }
        let newest = if self.blocks[self.best_header].decoded { self.best_header } else { self.tip };
        self.add_owed_parity(store, frame, self.best_header, compute_limit(frame, config.needed_share));
        self.add_parity(store, frame, newest, BODY, usize::MAX, capacity);
    }
    /// Builds the frame of an owner window, a batch window or a granted window.
    pub fn build_data_frame(
        &mut self,
        config: &Config,
        store: &mut Store,
        capacity: usize,
        is_static: bool,
    ) -> Option<Frame> {
        if !self.role.runs_protocol() {
            return self.build_faulty_frame(config, store, capacity);
        }
        let mut frame = Frame { sender: self.id, byte_count: 1, ..Default::default() };
        if is_static && config.static_frame_votes && !self.get_voters(config, store).contains(&self.id) {
            frame.vote = Some(self.create_vote(config, store, true));
            frame.byte_count += VOTE_BYTES;
        }
        self.add_batch(config, store, &mut frame, capacity);
        self.fill_frame(config, store, &mut frame, capacity);
        Some(frame)
    }
    /// Builds the frame of a batch window. The window of a node outside the voter set belongs to a substitute.
    pub fn build_batch_window_frame(&mut self, config: &Config, store: &mut Store, holder: usize) -> Option<Frame> {
        let voters = self.get_voters(config, store);
        let sender = if !config.substitute || voters.binary_search(&holder).is_ok() {
            holder
        } else {
            voters[(store.slot * 37) % voters.len()]
        };
        if sender == self.id {
            self.build_data_frame(config, store, config.batch_window_bytes, true)
        } else {
            None
        }
    }
    /// Builds the frame of a window that belongs to the leader unless a block grants it to a depot.
    pub fn build_granted_frame(
        &mut self,
        config: &Config,
        store: &mut Store,
        window_index: usize,
        capacity: usize,
    ) -> Option<Frame> {
        let head = &store.blocks[self.best_header];
        let grant = head
            .grants
            .iter()
            .chain(&store.blocks[head.parent].grants)
            .find(|grant| (grant.0, grant.1) == (store.slot, window_index));
        if let Some(&(_, _, depot)) = grant {
            return if depot == self.id { self.build_data_frame(config, store, capacity, false) } else { None };
        }
        if store.get_leader(self.term) != self.id || !self.role.runs_protocol() {
            return None;
        }
        let mut frame = Frame { sender: self.id, byte_count: 1, ..Default::default() };
        if window_index > config.batch_windows && store.slot.is_multiple_of(config.cycle_slots) {
            self.add_proposal(config, store, &mut frame, capacity);
            self.add_holes(config, store, &mut frame, capacity);
            self.add_parity(store, &mut frame, store.blocks.len() - 1, BODY, usize::MAX, capacity);
        } else {
            self.fill_frame(config, store, &mut frame, capacity);
        }
        Some(frame)
    }

    // Fault models.

    fn create_false_need(&mut self, store: &Store) -> Option<(usize, bool)> {
        (self.role == Role::FalseRequest).then(|| {
            (
                (store.blocks.len() - 1).saturating_sub((self.random.sample_uniform() * 8.0) as usize),
                self.random.sample_uniform() < 0.5,
            )
        })
    }
    fn build_faulty_frame(&mut self, config: &Config, store: &mut Store, capacity: usize) -> Option<Frame> {
        let mut frame =
            Frame { sender: self.id, byte_count: capacity, need: self.create_false_need(store), ..Default::default() };
        match self.role {
            Role::Silent | Role::Suspended => return None,
            Role::Pollute => {
                for block in store.blocks.len().saturating_sub(2).max(1)..store.blocks.len() {
                    for section in [HEADER, BODY] {
                        frame.parities.push(Parity {
                            block,
                            section,
                            symbol_count: capacity / 32,
                            polluted: true,
                            sender: self.id,
                        });
                    }
                }
            }
            Role::Spam | Role::Equivocate => {
                // A conforming sender uses its whole protected quota; any other sender fills every window. Both always claim a backlog.
                self.sent_batches.retain(|&batch| store.batches[batch].slot + BATCH_LIFETIME > store.slot);
                let quota = if config.conforming {
                    self.count_admissible_entries(config, store, config.protected_delay)
                } else {
                    usize::MAX
                };
                let entry_count = quota.min((capacity - 1 - BATCH_OVERHEAD) / ENTRY_BYTES);
                self.sent_batches.push(store.batches.len());
                let index = store.batches.len();
                let create_batch = |slot, conflict| Batch {
                    depot: self.id,
                    slot,
                    entry_count,
                    backlog: 100,
                    conflict,
                    ..Default::default()
                };
                frame.batch = Some(index);
                frame.alternate_batch = (self.role == Role::Equivocate).then_some(index + 1);
                store.batches.push(create_batch(store.slot, frame.alternate_batch));
                if self.role == Role::Equivocate {
                    store.batches.push(create_batch(store.slot, Some(index)));
                }
            }
            _ => {}
        }
        Some(frame)
    }
}
