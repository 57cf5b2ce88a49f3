//! Per-node protocol state. `Store` holds immutable objects; a node reads only those that it received or decoded.
use crate::config::Config;
use std::{collections::VecDeque, rc::Rc};

pub const NODE_COUNT: usize = 150;
const QUORUM: usize = 100;
const SYMBOL_BYTES: usize = 8;
pub const RECORD_OVERHEAD_BYTES: usize = 52;
/// Aggregate 48 B, base height and range start 4 B, content hash 4 B.
const TOKEN_OVERHEAD_BYTES: usize = 56;
const COMPLAINT_QUORUM: usize = 75;
pub const GRANT_BYTES: usize = 3;
const KNOWN: u8 = 1;
const VERIFIED: u8 = 2;

/// A signed record. Its id is `2 * position + version`; version 1 exists only under equivocation.
#[derive(Clone, Default)]
pub struct Record {
    pub sender: usize,
    pub slot: usize,
    pub entries: Vec<usize>,
    pub symbol_count: usize,
    pub tip_height: usize,
    pub notarize_height: usize,
    pub finalize_height: usize,
    pub backlog_count: usize,
    pub is_granted: bool,
    pub block: Option<usize>,
    pub term: usize,
}
#[derive(Clone, Copy, Default, PartialEq)]
pub struct NodeSet([u64; 3]);
impl NodeSet {
    pub fn contains(&self, id: usize) -> bool {
        self.0[id / 64] >> (id % 64) & 1 == 1
    }
    fn insert(&mut self, id: usize) {
        self.0[id / 64] |= 1 << (id % 64);
    }
}
#[derive(Clone, Copy, PartialEq)]
pub enum Role {
    Honest,
    Silent,
    Equivocate,
    Collude,
    Unheard,
    Spam,
    Pollute,
    FalseBacklog,
    NonVoting,
}
/// `records` includes the proposal record. `bans` holds the senders with two versions of one position in the chain.
#[derive(Default)]
pub struct Block {
    pub height: usize,
    pub parent: usize,
    pub term: usize,
    pub slot: usize,
    pub records: Vec<usize>,
    pub proposal_record: usize,
    pub total_count: usize,
    pub total_symbols: usize,
    pub bans: NodeSet,
}
#[derive(Clone, Default)]
pub struct Token {
    pub tip: usize,
    pub unsealed: Vec<usize>,
}
pub struct TokenFrame {
    pub token: Rc<Token>,
    pub base_height: usize,
    pub descriptor_height: usize,
    pub parity_count: usize,
    pub slot: usize,
    pub is_polluted: bool,
    pub has_tags: bool,
    pub repeated_block: usize,
}
#[derive(Default)]
pub struct Frame {
    pub sender: usize,
    pub end_ms: f64,
    pub byte_count: usize,
    pub record: Option<usize>,
    pub is_equivocated: bool,
    pub has_chain_aggregate: bool,
    pub token: Option<Rc<TokenFrame>>,
    pub grants: Vec<(usize, usize)>,
}
#[derive(Default)]
pub struct Store {
    pub records: Vec<Record>,
    pub blocks: Vec<Block>,
    pub commit_times: Vec<f64>,
    pub slot: usize,
    pub now_ms: f64,
    pub grant_limits: Vec<usize>,
    pub resync_count: usize,
    pub token_reception_count: usize,
    pub decode_count: usize,
    stamps: Vec<usize>,
    stamp: usize,
}
impl Store {
    pub fn new(position_count: usize) -> Self {
        Store {
            grant_limits: vec![0; position_count],
            records: vec![Record::default(); 2 * position_count],
            stamps: vec![0; 2 * position_count],
            blocks: vec![Block::default()],
            ..Default::default()
        }
    }
    fn get_weight(&self, token: &Token) -> (usize, usize, usize) {
        let tip = &self.blocks[token.tip];
        (tip.term, tip.height, tip.total_count + token.unsealed.len())
    }
    /// Adds to the bans of block `tip` every sender of a record in `ids` whose other version is in `ids` or in the chain.
    fn compute_bans(&self, tip: usize, ids: &[usize]) -> NodeSet {
        let mut bans = self.blocks[tip].bans;
        for &id in ids {
            if self.records[id ^ 1].symbol_count > 0
                && (ids.contains(&(id ^ 1)) || self.contains_record(&Token { tip, unsealed: vec![] }, id ^ 1))
            {
                bans.insert(self.records[id].sender);
            }
        }
        bans
    }
    fn contains_record(&self, token: &Token, id: usize) -> bool {
        let mut block = token.tip;
        while block != 0 && self.blocks[block].slot >= self.records[id].slot {
            if self.blocks[block].records.contains(&id) {
                return true;
            }
            block = self.blocks[block].parent;
        }
        token.unsealed.contains(&id)
    }
}
fn build_full_schedule() -> Vec<usize> {
    (0..NODE_COUNT).map(|index| index * 67 % NODE_COUNT).collect()
}
fn has_tag_collision(config: &Config, id: usize, slot: usize) -> bool {
    crate::mix_hash((id / 2 * 100_000 + slot) as u64).is_multiple_of(1 << config.tag_bits)
}
/// Cumulative vote counter: a vote for a height also counts for every lower height.
struct Tally {
    heights: Vec<usize>,
    counts: Vec<u8>,
    quorum_height: usize,
    quorum: usize,
}
impl Tally {
    fn new(quorum: usize) -> Self {
        Tally { quorum, heights: vec![0; NODE_COUNT], counts: vec![], quorum_height: 0 }
    }
    fn add_vote(&mut self, voter: usize, height: usize) {
        if self.counts.len() <= height {
            self.counts.resize(height + 1, 0);
        }
        while self.heights[voter] < height {
            self.heights[voter] += 1;
            self.counts[self.heights[voter]] += 1;
            if self.counts[self.heights[voter]] as usize >= self.quorum {
                self.quorum_height = self.quorum_height.max(self.heights[voter]);
            }
        }
    }
}
pub struct Node {
    id: usize,
    pub queue: VecDeque<usize>,
    flags: Vec<u8>,
    held_blocks: Vec<bool>,
    described_blocks: Vec<bool>,
    tagged: Vec<bool>,
    usage: Vec<f64>,
    individuals: VecDeque<usize>,
    tokens: Vec<Rc<Token>>,
    pool: VecDeque<(usize, Rc<TokenFrame>)>,
    outstanding: Vec<usize>,
    banned: Vec<bool>,
    notarize_tally: Tally,
    finalize_tally: Tally,
    commit_height: usize,
    pub last_decode_slot: usize,
    pending_block: Option<usize>,
    backlog: Vec<(usize, usize)>,
    last_grant_slots: Vec<usize>,
    pub grants: Vec<(usize, usize)>,
    pub is_colluder: bool,
    term_tally: Tally,
    complaint_term: usize,
    progress_slot: usize,
    complaint_deadline: usize,
    heard_slots: Vec<usize>,
    signed_records: VecDeque<usize>,
    alarm_deadline: usize,
    pub schedule: Vec<usize>,
    resolved: Vec<bool>,
    pending_proposal: Option<usize>,
    tip_slot: usize,
    mean_grant_limit: f64,
}
impl Node {
    pub fn new(id: usize, position_count: usize) -> Self {
        let mut held_blocks = vec![false; position_count];
        held_blocks[0] = true;
        Node {
            id,
            queue: VecDeque::new(),
            flags: vec![0; 2 * position_count],
            described_blocks: held_blocks.clone(),
            tagged: vec![false; 2 * position_count],
            held_blocks,
            usage: vec![0.0; NODE_COUNT],
            individuals: VecDeque::new(),
            tokens: vec![Rc::default()],
            pool: VecDeque::new(),
            outstanding: vec![],
            banned: vec![false; NODE_COUNT],
            notarize_tally: Tally::new(QUORUM),
            finalize_tally: Tally::new(QUORUM),
            commit_height: 0,
            last_decode_slot: 0,
            pending_block: None,
            backlog: vec![(0, 0); NODE_COUNT],
            last_grant_slots: vec![0; NODE_COUNT],
            grants: vec![],
            is_colluder: false,
            term_tally: Tally::new(COMPLAINT_QUORUM),
            complaint_term: 0,
            progress_slot: 0,
            complaint_deadline: 40,
            heard_slots: vec![0; NODE_COUNT],
            signed_records: VecDeque::new(),
            alarm_deadline: 0,
            schedule: build_full_schedule(),
            resolved: vec![false; 2 * position_count],
            pending_proposal: None,
            tip_slot: 0,
            mean_grant_limit: 9.0,
        }
    }
    fn learn_record(&mut self, config: &Config, store: &Store, id: usize, flags: u8) {
        let is_new = self.flags[id] & KNOWN == 0;
        // Exponentially weighted symbol count per sender; the weight grows with time in place of decay.
        if flags & VERIFIED > self.flags[id] & VERIFIED {
            self.usage[store.records[id].sender] +=
                store.records[id].symbol_count as f64 * (store.slot as f64 / 300.0).exp();
        }
        self.flags[id] |= flags;
        if !is_new {
            return;
        }
        let record = &store.records[id];
        if self.flags[id ^ 1] != 0 && !self.is_colluder && !self.banned[record.sender] {
            self.banned[record.sender] |= config.ban;
            self.alarm_deadline = store.slot + config.alarm_slots;
        }
        self.heard_slots[record.sender] = self.heard_slots[record.sender].max(record.slot);
        let previous_term = self.term_tally.quorum_height;
        self.term_tally.add_vote(record.sender, record.term);
        if self.term_tally.quorum_height > previous_term {
            self.progress_slot = store.slot;
            self.complaint_deadline = store.slot + config.term_timeout_slots;
        }
        if record.block.is_some() {
            self.note_leader_activity(config, record.term, record.slot);
        }
        self.notarize_tally.add_vote(record.sender, record.notarize_height);
        self.finalize_tally.add_vote(record.sender, record.finalize_height);
        if record.block.is_none() && id >= self.backlog[record.sender].0 {
            let is_fresh = record.tip_height + config.vote_lag_blocks >= store.blocks[self.tokens[0].tip].height;
            self.backlog[record.sender] = (id, if is_fresh { record.backlog_count } else { 0 });
        }
        if record.is_granted {
            self.last_grant_slots[record.sender] = self.last_grant_slots[record.sender].max(record.slot);
        }
    }
    fn note_leader_activity(&mut self, config: &Config, term: usize, slot: usize) {
        if term < self.term_tally.quorum_height {
            return;
        }
        self.progress_slot = self.progress_slot.max(slot);
        self.complaint_deadline = self.complaint_deadline.max(slot + config.leader_timeout_slots);
    }
    /// Returns the term for the next record: the current term, or after a timeout the first later term whose leader was heard since.
    fn compute_record_term(&mut self, config: &Config, slot: usize) -> usize {
        let term = self.term_tally.quorum_height;
        if slot > self.complaint_deadline {
            self.complaint_term = (term + 1..term + NODE_COUNT)
                .find(|later| {
                    !config.skip_dead_successors
                        || self.heard_slots[later % NODE_COUNT] > self.progress_slot + 4
                            && !self.banned[later % NODE_COUNT]
                })
                .unwrap_or(term + 1);
            return self.complaint_term;
        }
        term
    }
    fn is_congested(&self, config: &Config, store: &Store) -> bool {
        let mut block = self.tokens[0].tip;
        while store.blocks[block].height > self.notarize_tally.quorum_height {
            if store.blocks[block].slot + config.congestion_slots < store.slot {
                return true;
            }
            block = store.blocks[block].parent;
        }
        false
    }
    fn count_saturated_nodes(&self, config: &Config) -> usize {
        (0..NODE_COUNT)
            .filter(|&id| self.backlog[id].1 >= config.backlog_cap && !self.banned[id] && id != self.id)
            .count()
    }
    /// Admission: the queue limit is `queue_base` plus `queue_grants` times the mean grant limit, divided by the number of nodes whose last record reported a full backlog.
    pub fn is_accepting(&self, config: &Config) -> bool {
        self.queue.len()
            < config.queue_base
                + (config.queue_grants * self.mean_grant_limit / self.count_saturated_nodes(config).max(1) as f64)
                    as usize
    }
    /// Computes the window holders for the rotation that starts now from this node's own chain.
    /// Without a block newer than the cutoff the schedule is unchanged; with fewer than QUORUM senders all nodes hold windows.
    pub fn update_schedule(&mut self, config: &Config, store: &Store) {
        let cutoff_slot = store.slot.saturating_sub(config.schedule_delay_slots);
        let mut block = self.tokens[0].tip;
        if !config.skip_silent || store.slot < 300 || store.blocks[block].slot < cutoff_slot {
            return;
        }
        while store.blocks[block].slot >= cutoff_slot {
            block = store.blocks[block].parent;
        }
        let (bans, mut senders) = (store.blocks[block].bans, NodeSet::default());
        while block != 0 && store.blocks[block].slot + config.schedule_history_slots >= cutoff_slot {
            for &id in &store.blocks[block].records {
                senders.insert(store.records[id].sender);
            }
            block = store.blocks[block].parent;
        }
        let holders: Vec<usize> =
            build_full_schedule().into_iter().filter(|&id| senders.contains(id) && !bans.contains(id)).collect();
        self.schedule = if holders.len() >= QUORUM { holders } else { build_full_schedule() };
    }
    pub fn format_state(&self, store: &Store) -> String {
        let tip = &store.blocks[self.tokens[0].tip];
        format!(
            "term={} height={} notarized={} committed={} unsealed={} symbols={} bans={} local_bans={} resyncs={}",
            self.term_tally.quorum_height,
            tip.height,
            self.notarize_tally.quorum_height,
            self.commit_height,
            self.tokens[0].unsealed.len(),
            tip.total_symbols,
            self.count_bans(store),
            self.banned.iter().filter(|&&is_banned| is_banned).count(),
            store.resync_count
        )
    }
    pub fn count_bans(&self, store: &Store) -> usize {
        (0..NODE_COUNT).filter(|&id| store.blocks[self.tokens[0].tip].bans.contains(id)).count()
    }
    /// Gives a colluding owner a signed record over a side channel.
    pub fn inject_record(&mut self, config: &Config, store: &Store, id: usize) {
        self.individuals.push_back(id);
        self.learn_record(config, store, id, KNOWN);
    }
    fn accept_token(&mut self, config: &Config, store: &Store, token: Rc<Token>) {
        let mut block = token.tip;
        while !self.held_blocks[block] {
            self.tip_slot = self.tip_slot.max(store.blocks[block].slot);
            self.held_blocks[block] = true;
            for &id in &store.blocks[block].records {
                self.learn_record(config, store, id, KNOWN | VERIFIED);
            }
            block = store.blocks[block].parent;
        }
        for &id in &token.unsealed {
            self.learn_record(config, store, id, KNOWN | VERIFIED);
        }
        self.tokens.insert(0, token);
        self.tokens.sort_by_key(|token| std::cmp::Reverse(store.get_weight(token)));
        self.tokens.truncate(config.candidate_count);
        self.last_decode_slot = store.slot;
    }
    /// Returns the erased record ids of `frame` and those among them whose wrong local copy no tag reveals.
    /// Level 0 trusts every local copy, level 1 only copies that a tag or an aggregate confirmed, level 2 only those that a tag confirmed.
    fn find_erasures(
        &self,
        config: &Config,
        store: &Store,
        frame: &TokenFrame,
        trust_level: usize,
    ) -> Option<(Vec<usize>, Vec<usize>)> {
        let (mut erasures, mut errors) = (vec![], vec![]);
        let mut block = frame.token.tip;
        let (mut ids, mut seal_slot) = (&frame.token.unsealed, frame.slot);
        loop {
            let is_sealed = !std::ptr::eq(ids, &frame.token.unsealed);
            let has_tag = frame.has_tags && seal_slot + config.tag_slots >= frame.slot;
            for &id in ids {
                let (own_flags, other_flags) = (self.flags[id], self.flags[id ^ 1]);
                if own_flags | other_flags == 0 {
                    erasures.push(id);
                    continue;
                }
                if is_sealed && self.resolved[id] {
                    if own_flags == 0 {
                        erasures.push(id);
                    }
                    continue;
                }
                // A position is suspect if the node holds two versions or saw a tag that its copy does not match.
                let held_id = if own_flags != 0 { id } else { id ^ 1 };
                let is_suspect = own_flags != 0 && other_flags != 0
                    || self.tagged[held_id ^ 1]
                    || self.banned[store.records[id].sender];
                if has_tag && !(other_flags != 0 && has_tag_collision(config, id, frame.slot)) {
                    if own_flags == 0 {
                        erasures.push(id);
                    }
                    continue;
                }
                if is_suspect && (other_flags != 0 || !has_tag)
                    || trust_level == 2
                    || trust_level == 1 && self.flags[held_id] & VERIFIED == 0
                {
                    erasures.push(id);
                    continue;
                }
                if own_flags == 0 {
                    erasures.push(id);
                    errors.push(id);
                }
            }
            if self.held_blocks[block] || store.blocks[block].height <= frame.base_height {
                return Some((erasures, errors));
            }
            if !self.described_blocks[block] {
                return None;
            }
            (ids, seal_slot) = (
                &store.blocks[block].records,
                if block == frame.token.tip { frame.slot } else { store.blocks[block].slot },
            );
            block = store.blocks[block].parent;
        }
    }
    fn holds_base(&self, store: &Store, frame: &TokenFrame) -> bool {
        let mut block = frame.token.tip;
        while !self.held_blocks[block] {
            block = store.blocks[block].parent;
        }
        store.blocks[block].height >= frame.base_height
    }
    /// Counting model of an MDS code with a subset search over the last `pool_size` undecoded frames.
    fn receive_token(&mut self, config: &Config, store: &mut Store, sender: usize, frame: &Rc<TokenFrame>) {
        if !frame.is_polluted {
            store.token_reception_count += 1;
        }
        self.pool.push_front((sender, frame.clone()));
        self.pool.truncate(config.pool_size);
        if frame.is_polluted {
            return;
        }
        let mut block = frame.token.tip;
        let mut mark_tags = |ids: &[usize], seal_slot: usize, is_sealed: bool| {
            if frame.has_tags && seal_slot + config.tag_slots >= frame.slot {
                for &id in ids {
                    if self.flags[id] != 0 || self.flags[id ^ 1] != 0 && !has_tag_collision(config, id, frame.slot) {
                        self.tagged[id] = true;
                        self.resolved[id] |= is_sealed;
                    }
                }
            }
        };
        mark_tags(&frame.token.unsealed, frame.slot, false);
        mark_tags(&store.blocks[frame.repeated_block].records, frame.slot, true);
        self.described_blocks[frame.repeated_block] = true;
        while store.blocks[block].height > frame.descriptor_height {
            self.described_blocks[block] = true;
            mark_tags(
                &store.blocks[block].records,
                if block == frame.token.tip { frame.slot } else { store.blocks[block].slot },
                true,
            );
            block = store.blocks[block].parent;
        }
        while !self.held_blocks[block] && self.described_blocks[block] {
            block = store.blocks[block].parent;
        }
        if !(self.held_blocks[block] && self.holds_base(store, frame))
            && store.slot >= self.tip_slot + config.resync_slots
        {
            store.resync_count += 1;
            self.accept_token(config, store, frame.token.clone());
            return;
        }
        // Without a wrong local copy, higher trust levels only add erasures and cannot succeed.
        let mut has_errors = false;
        for trust_level in 0..3 {
            if trust_level > 0 && !has_errors {
                break;
            }
            let mut all_errors: Vec<usize> = vec![];
            // Each system is (erased symbol count, erased records, parity count, pool index).
            let mut systems: Vec<(usize, Vec<usize>, usize, usize)> = vec![];
            for (index, (_, pooled)) in self.pool.iter().enumerate() {
                // The subset search excludes at most `exclusion_limit` polluted or inconsistent frames.
                if index - systems.len() > config.exclusion_limit {
                    break;
                }
                if pooled.is_polluted {
                    continue;
                }
                let Some((erasures, mut errors)) = self.find_erasures(config, store, pooled, trust_level) else {
                    if index == 0 {
                        break;
                    } else {
                        continue;
                    }
                };
                has_errors |= !errors.is_empty();
                errors.retain(|id| !all_errors.contains(id));
                if all_errors.len() + errors.len() > config.search_depth {
                    continue;
                }
                // The decoder assumes one unknown version per position unless a descriptor lists both; other frames are inconsistent.
                let ambiguous: Vec<usize> = erasures
                    .iter()
                    .copied()
                    .filter(|&id| {
                        store.records[id ^ 1].symbol_count > 0
                            && self.flags[id] | self.flags[id ^ 1] == 0
                            && !erasures.contains(&(id ^ 1))
                    })
                    .collect();
                if systems
                    .iter()
                    .any(|system| ambiguous.iter().any(|id| system.1.contains(&(id ^ 1)) && !system.1.contains(id)))
                {
                    continue;
                }
                all_errors.extend(errors);
                systems.push((
                    erasures.iter().map(|&id| store.records[id].symbol_count).sum(),
                    erasures,
                    pooled.parity_count,
                    index,
                ));
                systems.sort_by_key(|system| system.0);
                let (mut symbol_count, mut rank) = (0, 0);
                store.stamp += 1;
                for system in &systems {
                    for &id in &system.1 {
                        if store.stamps[id] != store.stamp {
                            store.stamps[id] = store.stamp;
                            symbol_count += store.records[id].symbol_count;
                        }
                    }
                    rank = symbol_count.min(rank + system.2.min(system.0));
                }
                if rank < symbol_count {
                    continue;
                }
                let decoded: Vec<Rc<TokenFrame>> = systems.iter().map(|system| self.pool[system.3].1.clone()).collect();
                if !decoded.iter().any(|frame| self.holds_base(store, frame)) {
                    continue;
                }
                store.decode_count += 1;
                for frame in decoded.iter().rev().chain(&decoded) {
                    if self.holds_base(store, frame) && !self.tokens.iter().any(|token| Rc::ptr_eq(token, &frame.token))
                    {
                        self.accept_token(config, store, frame.token.clone());
                    }
                }
                let weight = store.get_weight(&self.tokens[0]);
                self.pool.retain(|(_, pooled)| pooled.is_polluted || store.get_weight(&pooled.token) > weight);
                if self.pool.iter().all(|(_, pooled)| pooled.is_polluted) {
                    for (sender, _) in self.pool.drain(..) {
                        if config.ban {
                            self.banned[sender] = true;
                        }
                    }
                }
                return;
            }
        }
    }
    pub fn receive_frame(&mut self, config: &Config, store: &mut Store, frame: &Frame) {
        if self.banned[frame.sender] {
            return;
        }
        if let Some(id) = frame.record {
            let id = id
                + (frame.is_equivocated
                    && ((crate::mix_hash((id * 256 + self.id) as u64) % 1000) as f64) < 1000.0 * config.version_share)
                    as usize;
            if !frame.has_chain_aggregate && !self.individuals.contains(&id) {
                self.individuals.push_back(id);
            }
            // Only positions with two versions can ever yield a proof, so the model stores no others.
            if config.conflict_records && !self.is_colluder && store.records[id ^ 1].symbol_count > 0 {
                self.signed_records.push_back(id);
            }
            if store.records[id].block.is_some() && store.slot < store.records[id].slot + config.progress_timeout_slots
            {
                self.note_leader_activity(config, store.records[id].term, store.slot);
            }
            if frame.has_chain_aggregate {
                self.pending_proposal = store.records[id].block;
            }
            self.learn_record(config, store, id, KNOWN);
            while self.individuals.front().is_some_and(|&id| store.records[id].slot + config.expiry_slots < store.slot)
            {
                self.individuals.pop_front();
            }
        }
        if let Some(token) = &frame.token {
            self.receive_token(config, store, frame.sender, token);
        }
        if let Some(grant) = frame.grants.first() {
            self.grants = frame.grants.clone();
            self.mean_grant_limit += (store.grant_limits[grant.1] as f64 - self.mean_grant_limit) / 32.0;
        }
        if let Some(tip) = self.pending_proposal.take_if(|block| {
            let block = &store.blocks[*block];
            self.held_blocks[block.parent]
                && block.term <= self.term_tally.quorum_height
                && block.records.iter().all(|&id| self.flags[id] != 0)
        }) {
            if !self.held_blocks[tip] {
                self.accept_token(config, store, Rc::new(Token { tip, unsealed: vec![] }));
            }
        }
        let commit_height = self.finalize_tally.quorum_height.min(store.blocks[self.tokens[0].tip].height);
        if commit_height > self.commit_height {
            let mut block = self.tokens[0].tip;
            while store.blocks[block].height > self.commit_height {
                if store.blocks[block].height <= commit_height {
                    for &id in store.blocks[block].records.iter().filter(|&&id| store.records[id].sender == self.id) {
                        for &entry in &store.records[id].entries {
                            store.commit_times[entry] = store.commit_times[entry].min(frame.end_ms);
                        }
                        self.outstanding.retain(|&other| other != id);
                    }
                }
                block = store.blocks[block].parent;
            }
            self.commit_height = commit_height;
        }
    }
    /// Adds to `token` the individually received proposals and, until `addition_limit` symbols are reached, records that it lacks.
    fn extend_token(&self, config: &Config, store: &mut Store, token: &Token, addition_limit: usize) -> Token {
        let mut token = token.clone();
        store.stamp += 1;
        let mut block = token.tip;
        while block != 0 && store.blocks[block].slot + config.expiry_slots >= store.slot {
            for &id in &store.blocks[block].records {
                store.stamps[id / 2] = store.stamp;
            }
            block = store.blocks[block].parent;
        }
        for &id in &token.unsealed {
            store.stamps[id / 2] = store.stamp;
        }
        for &id in &self.individuals {
            let Some(block) = store.records[id].block else { continue };
            let records = &store.blocks[block].records;
            if store.blocks[block].parent == token.tip
                && store.blocks[block].term <= self.term_tally.quorum_height
                && records.iter().all(|id| {
                    token.unsealed.contains(id) || store.stamps[id / 2] != store.stamp && self.individuals.contains(id)
                })
            {
                token.unsealed.retain(|id| !records.contains(id));
                for &id in records {
                    store.stamps[id / 2] = store.stamp;
                }
                token.tip = block;
            }
        }
        let tip_height = store.blocks[token.tip].height;
        if addition_limit == 0 {
            return token;
        }
        let mut bans = store.compute_bans(token.tip, &token.unsealed);
        // Apart from second versions, unsealed records must fit the proposal bitmap.
        let is_conflict = |id: usize| {
            store.records[id ^ 1].symbol_count > 0
                && store.contains_record(&Token { tip: token.tip, unsealed: vec![] }, id ^ 1)
        };
        let mut span = token
            .unsealed
            .iter()
            .filter(|&&id| !is_conflict(id))
            .fold((usize::MAX, 0), |span, id| (span.0.min(id / 2), span.1.max(id / 2)));
        let mut symbol_count = 0;
        for &id in &self.signed_records {
            let record = &store.records[id];
            if symbol_count < addition_limit
                && self.flags[id ^ 1] != 0
                && !bans.contains(record.sender)
                && store.contains_record(&token, id ^ 1)
            {
                bans.insert(record.sender);
                symbol_count += record.symbol_count;
                token.unsealed.push(id);
            }
        }
        let unsealed_count: usize = token.unsealed.iter().map(|&id| store.records[id].symbol_count).sum();
        let addition_limit = addition_limit.min(config.unsealed_symbols.saturating_sub(unsealed_count - symbol_count));
        let is_congested = self.is_congested(config, store);
        let mut additions: Vec<usize> = self
            .individuals
            .iter()
            .copied()
            .filter(|&id| {
                let record = &store.records[id];
                record.block.is_none()
                    && !(is_congested && record.symbol_count > 1)
                    && !bans.contains(record.sender)
                    && store.stamps[id / 2] != store.stamp
                    && record.slot + config.expiry_slots >= store.slot
                    && record.tip_height <= tip_height
                    && record.tip_height + config.vote_lag_blocks >= tip_height
                    && !self.banned[record.sender]
            })
            .collect();
        let get_priority = |id: usize| {
            if !config.small_records_first || store.records[id].symbol_count <= config.window_entries {
                0.0
            } else {
                1.0 + self.usage[store.records[id].sender]
            }
        };
        additions.sort_by(|&left, &right| get_priority(left).total_cmp(&get_priority(right)));
        for id in additions {
            if symbol_count >= addition_limit {
                break;
            }
            let extended_span = (span.0.min(id / 2), span.1.max(id / 2));
            if extended_span.1 - extended_span.0 >= config.proposal_positions {
                continue;
            }
            span = extended_span;
            if std::mem::replace(&mut store.stamps[id / 2], store.stamp) == store.stamp {
                continue;
            }
            symbol_count += store.records[id].symbol_count;
            token.unsealed.push(id);
        }
        token
    }
    fn build_best_token(&self, config: &Config, store: &mut Store, addition_limit: usize) -> Token {
        let candidates: Vec<Token> =
            self.tokens.iter().rev().map(|token| self.extend_token(config, store, token, addition_limit)).collect();
        candidates.into_iter().max_by_key(|token| store.get_weight(token)).unwrap()
    }
    fn requeue_missing_entries(&mut self, config: &Config, store: &Store) {
        for id in std::mem::take(&mut self.outstanding).into_iter().rev() {
            if store.records[id].slot + config.echo_slots > store.slot || store.contains_record(&self.tokens[0], id) {
                self.outstanding.insert(0, id);
                continue;
            }
            for &entry in store.records[id].entries.iter().rev() {
                if store.commit_times[entry].is_infinite() {
                    self.queue.push_front(entry);
                }
            }
        }
    }
    pub fn build_record_frame(
        &mut self,
        config: &Config,
        store: &mut Store,
        position: usize,
        entry_limit: usize,
        is_granted: bool,
    ) -> Frame {
        if config.repeat {
            self.requeue_missing_entries(config, store);
        }
        let mut tip = self.build_best_token(config, store, 0).tip;
        while store.blocks[tip].term > self.term_tally.quorum_height {
            tip = store.blocks[tip].parent;
        }
        let term = self.compute_record_term(config, store.slot);
        let tip = &store.blocks[tip];
        let entry_limit = if self.is_congested(config, store) { 1 } else { entry_limit };
        let entries: Vec<usize> = self.queue.drain(..entry_limit.min(self.queue.len())).collect();
        let (id, byte_count) = (2 * position, RECORD_OVERHEAD_BYTES + 7 * entries.len());
        if !entries.is_empty() {
            self.outstanding.push(id);
        }
        let notarize_height = tip.height;
        store.records[id] = Record {
            sender: self.id,
            slot: store.slot,
            symbol_count: entries.len().max(1),
            entries,
            tip_height: notarize_height,
            notarize_height,
            finalize_height: self.notarize_tally.quorum_height.min(notarize_height),
            backlog_count: self.queue.len(),
            is_granted,
            block: None,
            term,
        };
        self.individuals.push_back(id);
        self.learn_record(config, store, id, KNOWN);
        Frame { sender: self.id, byte_count, record: Some(id), ..Default::default() }
    }
    /// Selects the node with the highest product of its capped backlog and the slots since its last grant.
    fn select_grantee(&mut self, config: &Config, slot: usize, entry_limit: usize) -> usize {
        let grantee = (0..NODE_COUNT)
            .filter(|&id| !self.banned[id])
            .max_by_key(|&id| {
                (
                    self.backlog[id].1.min(config.backlog_cap)
                        * (slot - self.last_grant_slots[id].min(slot)).min(config.grant_age_cap),
                    usize::MAX
                        - if self.backlog[id].1 > 0 {
                            self.last_grant_slots[id]
                        } else {
                            1_000_000 - self.last_grant_slots[id]
                        },
                )
            })
            .unwrap();
        self.backlog[grantee].1 = self.backlog[grantee].1.saturating_sub(entry_limit);
        self.last_grant_slots[grantee] = slot;
        grantee
    }
    pub fn is_proposer(&self) -> bool {
        self.term_tally.quorum_height % NODE_COUNT == self.id
    }
    pub fn build_proposal_frame(
        &mut self,
        config: &Config,
        store: &mut Store,
        position: usize,
        grant_slots: &[usize],
    ) -> Frame {
        let (token, term) = (self.tokens[0].clone(), self.term_tally.quorum_height);
        let parent = &store.blocks[token.tip];
        let count_symbols = |ids: &[usize]| ids.iter().map(|&id| store.records[id].symbol_count).sum::<usize>();
        let mut earlier = parent;
        while earlier.height > 0 && earlier.slot + 24 > store.slot {
            earlier = &store.blocks[earlier.parent];
        }
        let symbol_rate = (parent.total_symbols + count_symbols(&token.unsealed) - earlier.total_symbols) as f64
            / (store.slot - earlier.slot + 4) as f64;
        if !self
            .pending_block
            .is_some_and(|block| store.blocks[block].parent == token.tip && store.blocks[block].term == term)
        {
            let mut records = token.unsealed.clone();
            let bans = store.compute_bans(token.tip, &records);
            let total_symbols = parent.total_symbols + count_symbols(&records) + 2;
            records.push(2 * position);
            let block = Block {
                height: parent.height + 1,
                parent: token.tip,
                term,
                slot: store.slot,
                total_count: parent.total_count + records.len(),
                total_symbols,
                records,
                proposal_record: 2 * position,
                bans,
            };
            self.pending_block = Some(store.blocks.len());
            store.records[2 * position] = Record {
                sender: self.id,
                slot: store.slot,
                symbol_count: 2,
                block: self.pending_block,
                term,
                ..Default::default()
            };
            store.blocks.push(block);
            self.individuals.push_back(2 * position);
            self.learn_record(config, store, 2 * position, KNOWN);
        }
        let block = self.pending_block.unwrap();
        self.note_leader_activity(config, term, store.slot);
        let entry_limit =
            if symbol_rate > config.grant_budget || self.count_saturated_nodes(config) >= config.saturation_threshold {
                config.reduced_grant_entries
            } else {
                config.grant_entries
            };
        for &slot in grant_slots {
            store.grant_limits[slot] = entry_limit;
        }
        self.grants = if store.blocks[block].slot + config.leader_parity_slots <= store.slot {
            grant_slots.iter().map(|&slot| (self.id, slot)).collect()
        } else if self.is_congested(config, store) || entry_limit == 0 {
            vec![]
        } else {
            grant_slots.iter().map(|&slot| (self.select_grantee(config, slot, entry_limit), slot)).collect()
        };
        Frame {
            sender: self.id,
            byte_count: config.get_proposal_bytes(),
            has_chain_aggregate: config.proposal_aggregate && (store.slot - store.blocks[block].slot) / 4 % 2 == 1,
            record: Some(store.blocks[block].proposal_record),
            grants: self.grants.clone(),
            ..Default::default()
        }
    }
    /// Returns a token frame for the leader's pending block if that block is overdue.
    pub fn build_leader_parity_frame(&self, config: &Config, store: &Store, capacity: usize) -> Option<Frame> {
        let tip = self.pending_block.filter(|&block| {
            self.is_proposer()
                && store.blocks[block].parent == self.tokens[0].tip
                && store.blocks[block].slot + config.leader_parity_slots <= store.slot
        })?;
        let token_frame = Self::fit_token(config, store, Token { tip, unsealed: vec![] }, capacity, true, 0)?;
        Some(Frame { sender: self.id, byte_count: capacity, token: Some(Rc::new(token_frame)), ..Default::default() })
    }
    pub fn format_lag(&self, config: &Config, store: &Store) -> String {
        let erasure_counts: Vec<_> = self
            .pool
            .iter()
            .take(6)
            .map(|(_, frame)| self.find_erasures(config, store, frame, 0).map(|pair| (pair.0.len(), pair.1.len())))
            .collect();
        format!(
            "node={} height={} scheduled={} pool={} erasures={erasure_counts:?}",
            self.id,
            self.get_height(store),
            self.schedule.contains(&self.id),
            self.pool.len()
        )
    }
    pub fn get_height(&self, store: &Store) -> usize {
        store.blocks[self.tokens[0].tip].height
    }
    /// Descriptor: a presence bit per position (16 bits for an isolated position), a symbol count (unary up to 3, otherwise 8 bits),
    /// and with `has_tags` a tag of `tag_bits` per record that is unsealed or was sealed in the last `tag_slots`.
    fn fit_token(
        config: &Config,
        store: &Store,
        token: Token,
        capacity: usize,
        has_tags: bool,
        history_slots: usize,
    ) -> Option<TokenFrame> {
        let (mut bit_count, mut block, mut ids, mut seal_slot) = (0, token.tip, &token.unsealed, store.slot);
        let (mut positions, mut layout) = (vec![], None);
        let mut repeated_block = if history_slots > 0 && config.repeat_blocks > 0 { token.tip } else { 0 };
        while repeated_block != 0 && store.blocks[repeated_block].slot + history_slots >= store.slot {
            repeated_block = store.blocks[repeated_block].parent;
        }
        for _ in 0..store.slot % config.repeat_blocks.max(1) {
            repeated_block = store.blocks[repeated_block].parent;
        }
        if repeated_block != 0 {
            bit_count += 16
                + store.blocks[repeated_block]
                    .records
                    .iter()
                    .map(|&id| 2 + store.records[id].symbol_count.min(8) + if has_tags { config.tag_bits } else { 0 })
                    .sum::<usize>();
        }
        loop {
            for &id in ids {
                positions.push(id / 2);
                bit_count += if store.records[id].symbol_count <= 3 { store.records[id].symbol_count } else { 8 }
                    + if has_tags && seal_slot + config.tag_slots >= store.slot { config.tag_bits } else { 0 };
            }
            positions.sort_unstable();
            let position_bits: usize = positions
                .windows(2)
                .map(|pair| if pair[0] == pair[1] { 16 } else { (pair[1] - pair[0]).min(16) })
                .sum();
            let parity_count =
                capacity.saturating_sub(TOKEN_OVERHEAD_BYTES + (bit_count + position_bits).div_ceil(8)) / SYMBOL_BYTES;
            if parity_count < if layout.is_none() { 1 } else { config.minimum_parity } {
                break;
            }
            layout = Some((store.blocks[block].height, parity_count));
            if block == 0 || block != token.tip && store.blocks[block].slot + history_slots < store.slot {
                break;
            }
            (ids, seal_slot) =
                (&store.blocks[block].records, if block == token.tip { store.slot } else { store.blocks[block].slot });
            block = store.blocks[block].parent;
        }
        while block != 0 && store.blocks[block].slot + config.coverage_slots >= store.slot {
            block = store.blocks[block].parent;
        }
        layout.map(|(descriptor_height, parity_count)| TokenFrame {
            token: Rc::new(token),
            base_height: store.blocks[block].height.min(descriptor_height),
            descriptor_height,
            parity_count,
            slot: store.slot,
            is_polluted: false,
            has_tags,
            repeated_block,
        })
    }
    pub fn build_owner_frame(&mut self, config: &Config, store: &mut Store, position: usize, capacity: usize) -> Frame {
        self.requeue_missing_entries(config, store);
        let bans = store.blocks[self.tokens[0].tip].bans;
        self.signed_records.retain(|&id| {
            !bans.contains(store.records[id].sender)
                && store.records[id].slot + config.conflict_expiry_slots >= store.slot
        });
        // A node that holds no window rejoins the schedule with a record in its owner frame.
        let mut frame = if self.schedule.contains(&self.id) {
            Frame { sender: self.id, ..Default::default() }
        } else {
            self.build_record_frame(config, store, position, config.window_entries, false)
        };
        frame.byte_count += GRANT_BYTES;
        self.grants.retain(|grant| grant.1 >= store.slot);
        frame.grants = self.grants.clone();
        let is_alarmed = config.alarm_slots > 0 && store.slot < self.alarm_deadline;
        let has_tags = config.tag_bits > 0
            && (config.alarm_slots == 0 || is_alarmed)
            && !(self.is_colluder && config.alarm_slots > 0);
        for addition_limit in [config.addition_symbols, 0] {
            let mut token = self.build_best_token(config, store, addition_limit);
            if self.is_colluder {
                // Replaces every unsealed accomplice record by the version that was never broadcast.
                let original = token.clone();
                for id in &mut token.unsealed {
                    if store.records[*id | 1].symbol_count > 0 && !store.contains_record(&original, *id ^ 1) {
                        *id |= 1;
                    }
                }
            }
            let Some(token_frame) =
                Self::fit_token(config, store, token, capacity - frame.byte_count, has_tags, config.history_slots)
            else {
                continue;
            };
            if addition_limit > 0 && token_frame.parity_count < config.minimum_parity {
                continue;
            }
            self.accept_token(config, store, token_frame.token.clone());
            frame.token = Some(Rc::new(token_frame));
            frame.byte_count = capacity;
            break;
        }
        frame
    }
}
/// Builds the frame of a faulty node with `role` for a window of `kind` that holds at most `entry_limit` entries.
pub fn build_faulty_frame(
    config: &Config,
    store: &mut Store,
    role: Role,
    sender: usize,
    kind: char,
    position: usize,
    entry_limit: usize,
) -> Option<Frame> {
    if (role == Role::Pollute || config.pollute_owner_frames) && kind == 'O' {
        let token = TokenFrame {
            token: Rc::default(),
            base_height: 0,
            descriptor_height: 0,
            parity_count: 0,
            slot: store.slot,
            is_polluted: true,
            has_tags: false,
            repeated_block: 0,
        };
        return Some(Frame { sender, byte_count: 100, token: Some(Rc::new(token)), ..Default::default() });
    }
    if kind == 'O' || role == Role::Silent || role == Role::Pollute {
        return None;
    }
    let entry_count =
        if role == Role::FalseBacklog || role == Role::NonVoting { 0 } else { entry_limit.min(config.attack_entries) };
    // The attacker names an old but admissible height; its vote is not counted toward any quorum.
    let tip_height = store.blocks.last().unwrap().height.saturating_sub(6);
    let record = Record {
        sender,
        tip_height,
        slot: store.slot,
        symbol_count: entry_count.max(1),
        backlog_count: if role == Role::NonVoting { 0 } else { 1000 },
        is_granted: kind == 'G',
        ..Default::default()
    };
    if role == Role::Equivocate || role == Role::Collude {
        store.records[2 * position + 1] = record.clone();
    }
    store.records[2 * position] = record;
    Some(Frame {
        sender,
        byte_count: RECORD_OVERHEAD_BYTES + 7 * entry_count,
        record: Some(2 * position),
        is_equivocated: role == Role::Equivocate,
        ..Default::default()
    })
}
