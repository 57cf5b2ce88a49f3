//! Decides whether a node moves to another grid (rules T6 to T9).

use crate::SLOT_US;
use crate::grid_table::{Attraction, GridId, GridTable};

/// Liars could otherwise lead everyone to the end of the slot numbers. From here 3.4 years remain.
const MAX_UNCONFIRMED_GRID_US: i64 = (3 << 30) * SLOT_US;
const MIN_PROBE_SENDER_COUNT: usize = 2;
/// Later grids need the own grid's support divided by this. A side of 50 honest nodes then outweighs 51 and 49 liars,
/// and 49 liars can outweigh 101 honest nodes only once before they are spent.
const MERGE_SUPPORT_DIVISOR: usize = 3;

/// The node's relation to its own grid.
#[derive(Clone, Copy, Debug)]
pub struct Membership {
    pub grid_id: GridId,
    pub is_synchronized: bool,
    pub is_established: bool,
    /// Whether the node has seen a commit since it joined the grid.
    pub has_committed: bool,
    pub is_probe_due: bool,
    pub is_merge_due: bool,
}

/// Why a node moves to another grid.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    /// T6 and T7
    Rank,
    /// T8
    Probe,
    /// T9
    Merge,
}

#[derive(Clone, Copy, Debug)]
pub struct Move {
    pub grid_id: GridId,
    pub reason: Reason,
}

#[derive(Clone, Copy, Debug)]
struct Candidate {
    grid_id: GridId,
    support: usize,
    attraction: Attraction,
    /// The sender count up to f + 1, then the grid time.
    rank: (usize, i64),
}

/// Returns the number of distinct senders of which at least one is honest.
pub fn get_confirmation_count(node_count: usize) -> usize {
    ((node_count - 1) / 3).max(1) + 1
}

pub fn is_majority(support: usize, node_count: usize) -> bool {
    2 * support >= node_count
}

pub fn select_grid(table: &GridTable, now_us: i64, membership: Option<Membership>) -> Option<Move> {
    let candidates = list_candidates(table, now_us, membership.map(|own| own.grid_id));
    let best = candidates.iter().max_by_key(|candidate| candidate.rank)?;
    let create_move = |candidate: &Candidate, reason| Move { grid_id: candidate.grid_id, reason };
    let Some(own) = membership else { return Some(create_move(best, Reason::Rank)) };
    let own_grid = &table.grids[&own.grid_id];
    let confirmation_count = get_confirmation_count(table.node_count());

    // T7
    if own.is_established {
        let largest = candidates.iter().max_by_key(|candidate| candidate.support)?;
        return (largest.support >= confirmation_count.max(own_grid.support + 1))
            .then(|| create_move(largest, Reason::Rank));
    }
    // T6. A node's own vote breaks ties but does not confirm a grid: f liars and their victim would suffice.
    let own_count = if own_grid.support >= confirmation_count {
        confirmation_count
    } else {
        (own_grid.support + usize::from(own.is_synchronized)).min(confirmation_count - 1)
    };
    let own_grid_us = own_grid.tracker.to_grid_us(now_us);
    if best.rank.0 > 0 && best.rank > (own_count, own_grid_us) {
        return Some(create_move(best, Reason::Rank));
    }
    let probe = find_probe_target(table, &candidates, own).map(|target| create_move(target, Reason::Probe));
    // A grid that is reported as established needs no time for an election, so a commit on it is overdue sooner.
    let is_commit_overdue = !own.has_committed && own.is_probe_due && is_reported_established(table, own.grid_id);
    if probe.is_some() || !(own.is_merge_due || is_commit_overdue) {
        return probe;
    }
    // T9. Liars can support every side of a split, so the own grid's support must not be enough to hold the node.
    let later = || candidates.iter().filter(|candidate| candidate.rank.1 > own_grid_us);
    let later_count: usize = later().map(|candidate| candidate.attraction.unestablished_count).sum();
    let target = if MERGE_SUPPORT_DIVISOR * later_count > own_grid.support.max(confirmation_count) {
        later()
            .filter(|candidate| candidate.attraction.unestablished_count > 0)
            .max_by_key(|candidate| candidate.rank.1)
    } else {
        Some(best).filter(|best| best.rank.0 == confirmation_count)
    };
    target.map(|target| create_move(target, Reason::Merge))
}

/// Returns whether at least half of the grid's supporters report it as established.
fn is_reported_established(table: &GridTable, grid_id: GridId) -> bool {
    2 * table.count_unestablished_supporters(grid_id) <= table.grids[&grid_id].support
}

/// Returns the grid that claims to be established, if the node should test that claim (T8).
fn find_probe_target<'a>(table: &GridTable, candidates: &'a [Candidate], own: Membership) -> Option<&'a Candidate> {
    let support = table.grids[&own.grid_id].support;
    let unestablished_count = table.count_unestablished_supporters(own.grid_id);
    // A grid that does not claim to be established needs time to elect its first leader.
    let is_due = own.is_probe_due && (own.is_merge_due || is_reported_established(table, own.grid_id));
    let target = candidates.iter().max_by_key(|candidate| candidate.attraction.established_count)?;
    let tolerated_count = if unestablished_count >= get_confirmation_count(table.node_count()) {
        // Honest nodes are on this grid, and may be merging into it.
        unestablished_count
    } else if own.has_committed {
        // The node is on the small side of a partition.
        0
    } else if own.is_merge_due {
        unestablished_count / 2
    } else {
        unestablished_count
    };
    let is_supported = target.attraction.established_count >= MIN_PROBE_SENDER_COUNT.max(tolerated_count + 1);
    (is_due && is_supported && !is_majority(support, table.node_count())).then_some(target)
}

fn list_candidates(table: &GridTable, now_us: i64, own_grid_id: Option<GridId>) -> Vec<Candidate> {
    let confirmation_count = get_confirmation_count(table.node_count());
    let attractions = table.get_attractions(now_us, own_grid_id);
    (table.grids.iter())
        .filter(|(grid_id, _)| Some(**grid_id) != own_grid_id)
        .filter_map(|(grid_id, grid)| {
            let attraction = attractions.get(grid_id).copied().unwrap_or_default();
            let is_confirmed = grid.support >= confirmation_count;
            let unspent_count = attraction.established_count + attraction.unestablished_count;
            let sender_count = if is_confirmed { grid.support } else { unspent_count };
            let grid_us = grid.tracker.to_grid_us(now_us);
            let rank = (sender_count.min(confirmation_count), grid_us);
            let candidate = Candidate { grid_id: *grid_id, support: grid.support, attraction, rank };
            (is_confirmed || grid_us < MAX_UNCONFIRMED_GRID_US).then_some(candidate)
        })
        .collect()
}
