//! The grids that a node hears, and the grid on which it last heard each sender (rule T4).

use std::collections::BTreeMap;

use crate::tracker::{Sample, Tracker};
use crate::{SECOND_US, SLOT_US};

const CLAIM_LIFETIME_ROTATIONS: i64 = 8;
const MIN_CLAIM_LIFETIME_US: i64 = 10 * SECOND_US;
const SPENT_ROTATIONS: i64 = 20;

pub type GridId = u64;

#[derive(Clone, Debug)]
pub struct Grid {
    pub tracker: Tracker,
    /// The number of other nodes that were last heard on this grid.
    pub support: usize,
}

#[derive(Clone, Copy, Debug)]
struct Claim {
    grid_id: GridId,
    local_us: i64,
    is_established: bool,
}

#[derive(Clone, Copy, Debug)]
struct Peer {
    claim: Option<Claim>,
    /// Until then the peer cannot attract this node to a grid again.
    spent_until_us: i64,
}

const UNHEARD_PEER: Peer = Peer { claim: None, spent_until_us: i64::MIN };

/// The part of a grid's support that is not spent.
#[derive(Clone, Copy, Debug, Default)]
pub struct Attraction {
    /// The senders that report that the grid is established.
    pub established_count: usize,
    pub unestablished_count: usize,
}

/// Each sender supports one grid, so there are at most `node_count` grids.
#[derive(Clone, Debug)]
pub struct GridTable {
    pub grids: BTreeMap<GridId, Grid>,
    peers: Vec<Peer>,
    next_grid_id: GridId,
}

impl GridTable {
    pub fn new(node_count: usize) -> Self {
        Self { grids: BTreeMap::new(), peers: vec![UNHEARD_PEER; node_count], next_grid_id: 0 }
    }

    pub fn grow_node_count(&mut self, node_count: usize) {
        self.peers.resize(node_count.max(self.peers.len()), UNHEARD_PEER);
    }

    pub fn node_count(&self) -> usize {
        self.peers.len()
    }

    pub fn get_rotation_us(&self) -> i64 {
        self.node_count() as i64 * SLOT_US
    }

    pub fn get_grid_mut(&mut self, grid_id: GridId) -> &mut Grid {
        self.grids.get_mut(&grid_id).expect("a grid stays in the table while it is claimed or joined")
    }

    pub fn create_grid(&mut self, sample: Sample) -> GridId {
        self.next_grid_id += 1;
        self.grids.insert(self.next_grid_id, Grid { tracker: Tracker::new(sample), support: 0 });
        self.next_grid_id
    }

    /// Returns the best supported grid that `sample` matches.
    pub fn find_grid(&self, sample: &Sample) -> Option<GridId> {
        let matching_grids = self.grids.iter().filter(|(_, grid)| grid.tracker.matches_sample(sample));
        matching_grids.max_by_key(|(_, grid)| grid.support).map(|(grid_id, _)| *grid_id)
    }

    /// Adds `sample` to the grid, and moves its sender's support there. `is_established` is `None` if the frame did not say.
    pub fn add_claim(&mut self, grid_id: GridId, sample: Sample, is_established: Option<bool>) {
        let grid = self.get_grid_mut(grid_id);
        grid.tracker.add_sample(sample, grid.support);
        grid.support += 1;
        let previous_claim = self.remove_claim(usize::from(sample.sender));
        let was_established = previous_claim.is_some_and(|claim| claim.grid_id == grid_id && claim.is_established);
        let is_established = is_established.unwrap_or(was_established);
        let claim = Claim { grid_id, local_us: sample.local_us, is_established };
        self.peers[usize::from(sample.sender)].claim = Some(claim);
    }

    pub fn remove_expired_claims(&mut self, now_us: i64) {
        let lifetime_us = (CLAIM_LIFETIME_ROTATIONS * self.get_rotation_us()).max(MIN_CLAIM_LIFETIME_US);
        self.remove_claims_before(now_us - lifetime_us);
    }

    pub fn remove_claims_before(&mut self, start_us: i64) {
        for sender in 0..self.node_count() {
            if self.peers[sender].claim.is_some_and(|claim| claim.local_us < start_us) {
                self.remove_claim(sender);
            }
        }
    }

    pub fn remove_unsupported_grids(&mut self, own_grid_id: Option<GridId>) {
        self.grids.retain(|grid_id, grid| grid.support > 0 || Some(*grid_id) == own_grid_id);
    }

    /// Marks the grid's present supporters as spent.
    pub fn spend_supporters(&mut self, now_us: i64, grid_id: GridId) {
        self.spend_peers(now_us, |claim| claim.grid_id == grid_id);
    }

    /// Marks the supporters that report the grid as established as spent.
    pub fn spend_established_supporters(&mut self, now_us: i64, grid_id: GridId) {
        self.spend_peers(now_us, |claim| claim.grid_id == grid_id && claim.is_established);
    }

    fn spend_peers(&mut self, now_us: i64, is_selected: impl Fn(Claim) -> bool) {
        let spent_until_us = now_us + SPENT_ROTATIONS * self.get_rotation_us();
        for peer in self.peers.iter_mut().filter(|peer| peer.claim.is_some_and(&is_selected)) {
            peer.spent_until_us = spent_until_us;
        }
    }

    pub fn remove_foreign_claims(&mut self, own_grid_id: GridId) {
        for sender in 0..self.node_count() {
            if self.peers[sender].claim.is_some_and(|claim| claim.grid_id != own_grid_id) {
                self.remove_claim(sender);
            }
        }
    }

    pub fn clear_spent_marks(&mut self) {
        self.peers.iter_mut().for_each(|peer| peer.spent_until_us = i64::MIN);
    }

    /// Returns the attraction of each grid that has any, except `own_grid_id`.
    pub fn get_attractions(&self, now_us: i64, own_grid_id: Option<GridId>) -> BTreeMap<GridId, Attraction> {
        let mut attractions = BTreeMap::<GridId, Attraction>::new();
        let claims = self.peers.iter().filter(|peer| peer.spent_until_us <= now_us).filter_map(|peer| peer.claim);
        for claim in claims.filter(|claim| Some(claim.grid_id) != own_grid_id) {
            let attraction = attractions.entry(claim.grid_id).or_default();
            attraction.unestablished_count += usize::from(!claim.is_established);
            attraction.established_count += usize::from(claim.is_established);
        }
        attractions
    }

    /// Returns the grid of each sender that was heard at or after `start_us`.
    pub fn list_claimed_grids(&self, start_us: i64) -> Vec<GridId> {
        let claims = self.peers.iter().filter_map(|peer| peer.claim);
        claims.filter(|claim| claim.local_us >= start_us).map(|claim| claim.grid_id).collect()
    }

    pub fn count_unestablished_supporters(&self, grid_id: GridId) -> usize {
        let claims = self.peers.iter().filter_map(|peer| peer.claim);
        claims.filter(|claim| claim.grid_id == grid_id && !claim.is_established).count()
    }

    fn remove_claim(&mut self, sender: usize) -> Option<Claim> {
        let claim = self.peers[sender].claim.take()?;
        self.get_grid_mut(claim.grid_id).support -= 1;
        Some(claim)
    }
}
