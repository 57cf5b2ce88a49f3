//! Decides whether a node moves to another grid (rules T6 to T9).

use crate::SLOT_US;
use crate::grid_table::{Attraction, GridId, GridTable};

/// Liars could otherwise lead everyone to the end of the slot numbers. From here 3.4 years remain.
const MAX_UNCONFIRMED_GRID_US: i64 = (3 << 30) * SLOT_US;
const MIN_PROBE_SENDER_COUNT: usize = 2;

/// The node's relation to its own grid.
#[derive(Clone, Copy, Debug)]
pub struct Membership {
    pub grid_id: GridId,
    pub is_synchronized: bool,
    pub is_established: bool,
    pub is_probe_due: bool,
    /// Whether f + 1 nodes have been on other grids for long, without a commit.
    pub is_split_overdue: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct Move {
    pub grid_id: GridId,
    /// Whether the node leaves for lack of commits, and not because the other grid ranks higher.
    pub is_abandoning: bool,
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
    let create_move = |candidate: &Candidate, is_abandoning| Move { grid_id: candidate.grid_id, is_abandoning };
    let Some(own) = membership else { return Some(create_move(best, false)) };
    let own_grid = &table.grids[&own.grid_id];
    let confirmation_count = get_confirmation_count(table.node_count());

    // T7
    if own.is_established {
        let largest = candidates.iter().max_by_key(|candidate| candidate.support)?;
        return (largest.support >= confirmation_count.max(own_grid.support + 1)).then(|| create_move(largest, true));
    }
    // T6. A node's own vote breaks ties but does not confirm a grid: f liars and their victim would suffice.
    let own_count = if own_grid.support >= confirmation_count {
        confirmation_count
    } else {
        (own_grid.support + usize::from(own.is_synchronized)).min(confirmation_count - 1)
    };
    let own_grid_us = own_grid.tracker.to_grid_us(now_us);
    if best.rank.0 > 0 && best.rank > (own_count, own_grid_us) {
        return Some(create_move(best, false));
    }
    // T8
    let probe_target = candidates.iter().max_by_key(|candidate| candidate.attraction.established_count)?;
    if own.is_probe_due
        && !is_majority(own_grid.support, table.node_count())
        && table.count_unestablished_supporters(own.grid_id) < confirmation_count
        && probe_target.attraction.established_count >= MIN_PROBE_SENDER_COUNT
    {
        return Some(create_move(probe_target, true));
    }
    // T9
    if !own.is_split_overdue {
        return None;
    }
    let is_eligible = |candidate: &&Candidate| {
        let required_count = if candidate.rank.1 > own_grid_us { 1 } else { confirmation_count };
        candidate.attraction.sender_count >= required_count
    };
    candidates.iter().filter(is_eligible).max_by_key(|candidate| candidate.rank).map(|target| create_move(target, true))
}

fn list_candidates(table: &GridTable, now_us: i64, own_grid_id: Option<GridId>) -> Vec<Candidate> {
    let confirmation_count = get_confirmation_count(table.node_count());
    let attractions = table.get_attractions(now_us, own_grid_id);
    (table.grids.iter())
        .filter(|(grid_id, _)| Some(**grid_id) != own_grid_id)
        .filter_map(|(grid_id, grid)| {
            let attraction = attractions.get(grid_id).copied().unwrap_or_default();
            let is_confirmed = grid.support >= confirmation_count;
            let is_abandoned = now_us < grid.abandoned_until_us;
            let sender_count = if is_confirmed && !is_abandoned { grid.support } else { attraction.sender_count };
            let grid_us = grid.tracker.to_grid_us(now_us);
            let rank = (sender_count.min(confirmation_count), grid_us);
            let candidate = Candidate { grid_id: *grid_id, support: grid.support, attraction, rank };
            (is_confirmed || grid_us < MAX_UNCONFIRMED_GRID_US).then_some(candidate)
        })
        .collect()
}
