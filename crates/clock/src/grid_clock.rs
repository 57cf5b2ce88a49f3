//! One node's view of grid time: its inputs, timers and extra beacons.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use slotledger_crypto::NodeIndex;

use crate::contradiction::Contradiction;
use crate::grid_table::{Grid, GridId, GridTable};
use crate::selection::{Membership, Move, Reason, get_confirmation_count, is_majority, select_grid};
use crate::tracker::Sample;
use crate::{Beacon, SECOND_US, SLOT_US};

const MIN_LISTEN_US: i64 = 1_500_000;
const LISTEN_RANGE_US: f64 = 3e6;
const MIN_LISTEN_RANK: f64 = 0.25;
/// A node that has heard a grid listens longer. At high loss it would otherwise found a line with the wrong rate.
const JOINED_LISTEN_FACTOR: i64 = 2;
const COMMIT_TIMEOUT_US: i64 = 40 * SECOND_US;
/// Longer than the interval between commits, so that a node on a working grid does not probe.
const INITIAL_PROBE_TIMEOUT_US: i64 = 12 * SECOND_US;
const MAX_PROBE_TIMEOUT_US: i64 = 16 * INITIAL_PROBE_TIMEOUT_US;
/// Longer than the first election and commit take on a new grid.
const NEW_GRID_MERGE_TIMEOUT_US: i64 = 22 * SECOND_US;
/// Longer than most outages, during which liars could otherwise split a working grid.
const COMMITTED_GRID_MERGE_TIMEOUT_US: i64 = 90 * SECOND_US;
/// After a longer interval between polls, the node was paused and its line may be stale.
const MAX_POLL_INTERVAL_US: i64 = 30 * SECOND_US;
/// The node adds an own sample only for a slot that started this long ago, and whose owner's frame was therefore lost.
const OWN_SAMPLE_DELAY_US: i64 = SLOT_US / 2;
const BEACON_LEAD_US: i64 = 25_000;
/// A founder beacons in half of the slots for this long, and then at a rate inversely proportional to its grid's age.
const BEACON_BURST_US: f64 = 2e6;
/// With this many other nodes on its grid, a founder leaves the beacons to the slots' owners.
const MAX_FOUNDER_SUPPORT: usize = 8;
/// Beacons are verified at most once in this time on average, in bursts of `VERIFICATION_BURST_COUNT`.
const VERIFICATION_INTERVAL_US: i64 = 50_000;
const VERIFICATION_BURST_COUNT: i64 = 20;
/// A contradiction needs this many distinct senders, or f + 1 if that is fewer.
const CONTRADICTING_SENDER_COUNT: usize = 6;
/// The node leaves a grid at this slot, a day before the slot numbers end.
const LAST_SLOT: i64 = u32::MAX as i64 - 864_000;

/// The node's state on its own grid.
#[derive(Clone, Copy, Debug)]
struct OwnGrid {
    id: GridId,
    is_synchronized: bool,
    /// When the node declared its own line to be the grid, if it did.
    founded_us: Option<i64>,
    last_commit_us: Option<i64>,
    /// The time of the last commit, or else of joining.
    progress_us: i64,
    next_own_sample_us: i64,
    contradiction: Option<Contradiction>,
}

impl OwnGrid {
    fn get_merge_timeout_us(&self) -> i64 {
        if self.last_commit_us.is_some() { COMMITTED_GRID_MERGE_TIMEOUT_US } else { NEW_GRID_MERGE_TIMEOUT_US }
    }
}

/// One node's estimate of grid time. Deterministic, without I/O. All `_us` arguments are local time unless named grid time.
///
/// Each sample moves the estimate by a few microseconds, in either direction. It jumps by more than the gate of
/// rule T1 only when [`generation`](Self::generation) changes.
#[derive(Clone, Debug)]
pub struct GridClock {
    own_index: NodeIndex,
    table: GridTable,
    own_grid: Option<OwnGrid>,
    generation: u64,
    start_us: i64,
    /// When the node founds a grid, unless it is synchronized by then.
    listen_until_us: i64,
    /// The expected number of earlier deadlines, if all nodes started to listen together.
    listen_rank: f64,
    probe_timeout_us: i64,
    last_poll_us: i64,
    last_beacon_slot: Option<u32>,
    /// When the verification budget is full again.
    verification_backlog_us: i64,
    rng: ChaCha8Rng,
}

impl GridClock {
    /// Starts without a grid. `seed` and `own_index` determine the random timers.
    pub fn new(now_us: i64, own_index: NodeIndex, node_count: usize, seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        rng.set_stream(own_index.into());
        let mut clock = Self {
            own_index,
            table: GridTable::new(node_count),
            own_grid: None,
            generation: 0,
            start_us: now_us,
            listen_until_us: now_us,
            listen_rank: 1.0,
            probe_timeout_us: INITIAL_PROBE_TIMEOUT_US,
            last_poll_us: now_us,
            last_beacon_slot: None,
            verification_backlog_us: now_us,
            rng,
        };
        clock.restart_listen_timer(now_us);
        clock
    }

    /// Raises the number of nodes after one was added, and keeps the grid.
    pub fn grow_node_count(&mut self, node_count: usize) {
        self.table.grow_node_count(node_count);
    }

    /// Converts local time to grid time; `None` without a grid.
    pub fn to_grid_us(&self, local_us: i64) -> Option<i64> {
        self.get_grid().map(|grid| grid.tracker.to_grid_us(local_us))
    }

    /// Converts grid time to local time; `None` without a grid.
    pub fn to_local_us(&self, grid_us: i64) -> Option<i64> {
        self.get_grid().map(|grid| grid.tracker.to_local_us(grid_us))
    }

    /// Returns whether the estimate is accurate enough to transmit on schedule.
    pub fn is_synchronized(&self) -> bool {
        self.own_grid.is_some_and(|own| own.is_synchronized)
    }

    /// Returns a number that changes whenever the node joins, founds or leaves a grid.
    pub fn generation(&self) -> u64 {
        self.generation
    }

    /// Returns whether the node saw a commit on its grid within the last 40 s.
    pub fn is_established(&self, now_us: i64) -> bool {
        self.own_grid.and_then(|own| own.last_commit_us).is_some_and(|commit_us| now_us - commit_us < COMMIT_TIMEOUT_US)
    }

    /// Takes a link-authenticated frame that the owner of `slot` transmitted at the start of that slot.
    pub fn handle_sample(&mut self, sender: NodeIndex, slot: u32, frame_start_us: i64) {
        self.handle_claim(Sample { sender, slot, local_us: frame_start_us }, None, |_| true);
    }

    /// Takes a beacon of any grid. Calls `verify` only if the beacon is of use, and at most 20 times a second on average.
    pub fn handle_beacon(&mut self, beacon: Beacon, frame_start_us: i64, verify: impl FnOnce() -> bool) {
        let sample = Sample { sender: beacon.sender, slot: beacon.slot, local_us: frame_start_us };
        self.handle_claim(sample, Some(beacon.is_established), |clock| {
            clock.consume_verification_budget(frame_start_us) && verify()
        });
    }

    /// Records that a fresh commit was seen on the own grid.
    pub fn handle_commit(&mut self, now_us: i64) {
        if let Some(own) = &mut self.own_grid {
            own.last_commit_us = Some(now_us);
            own.progress_us = now_us;
            self.probe_timeout_us = INITIAL_PROBE_TIMEOUT_US;
        }
    }

    /// Runs the timers; call it every 100 ms. `Some(slot)` asks for an extra beacon at the start of `slot`, whoever owns
    /// it, which is at least 25 ms ahead.
    pub fn poll(&mut self, now_us: i64) -> Option<u32> {
        if now_us - self.last_poll_us > MAX_POLL_INTERVAL_US {
            self.lose_synchronization(now_us);
        }
        if now_us / SECOND_US != self.last_poll_us / SECOND_US {
            self.table.remove_expired_claims(now_us);
            self.update_membership(now_us);
        }
        self.last_poll_us = now_us;
        if self.to_grid_us(now_us).is_some_and(|grid_us| grid_us >= LAST_SLOT * SLOT_US) {
            self.own_grid = None;
            self.generation += 1;
            self.restart_listen_timer(now_us);
        }
        if !self.is_synchronized() && now_us >= self.listen_until_us {
            self.found_grid(now_us);
        }
        let beacon_slot = self.draw_beacon_slot(now_us);
        self.add_own_sample(now_us, beacon_slot.is_some());
        beacon_slot
    }

    fn get_grid(&self) -> Option<&Grid> {
        self.own_grid.map(|own| &self.table.grids[&own.id])
    }

    fn handle_claim(&mut self, sample: Sample, is_established: Option<bool>, verify: impl FnOnce(&mut Self) -> bool) {
        let now_us = sample.local_us;
        let is_peer = sample.sender != self.own_index && usize::from(sample.sender) < self.table.node_count();
        if !is_peer || i64::from(sample.slot) >= LAST_SLOT {
            return;
        }
        let own_id = self.own_grid.map(|own| own.id);
        let is_on_own_grid = self.get_grid().is_some_and(|grid| grid.tracker.matches_sample(&sample));
        let contradiction = self.update_contradiction(&sample);
        // T7
        let is_beacon = is_established.is_some();
        let ignores_foreign_beacons = self.is_established(now_us)
            && !contradiction.is_some_and(|run| run.is_suspicious())
            && self.get_grid().is_some_and(|grid| is_majority(grid.support, self.table.node_count()));
        if !is_on_own_grid && is_beacon && ignores_foreign_beacons {
            return;
        }
        let grid_id = if is_on_own_grid { own_id } else { self.table.find_grid(&sample) };
        if grid_id.is_some_and(|id| !self.table.grids[&id].tracker.is_new_slot(sample.slot)) || !verify(self) {
            return;
        }
        let grid_id = grid_id.unwrap_or_else(|| self.table.create_grid(sample));
        self.table.add_claim(grid_id, sample, is_established);
        if let Some(run) = contradiction.filter(Contradiction::is_conclusive) {
            self.discard_contradicted_line(run.start_us);
        }
        if !is_on_own_grid {
            self.update_membership(now_us);
        } else if !self.is_synchronized() {
            self.update_synchronization(now_us);
        }
    }

    /// Extends the run of frames that disagree with the own line by `sample`, or ends it. `sample` may be unverified:
    /// a forged one that agrees only delays rule T10, and one that disagrees is not counted as a sender.
    fn update_contradiction(&mut self, sample: &Sample) -> Option<Contradiction> {
        let own = self.own_grid.as_mut().filter(|own| own.last_commit_us.is_some())?;
        let tracker = &self.table.grids[&own.id].tracker;
        if tracker.agrees_with_sample(sample) {
            own.contradiction = None;
        } else {
            let start_run = || Contradiction::new(sample.local_us, tracker.get_sample_interval_us());
            own.contradiction.get_or_insert_with(start_run).add_frame(sample.local_us);
        }
        own.contradiction
    }

    /// Forgets what the node learned before `start_us`, if enough senders were heard since then (T10).
    fn discard_contradicted_line(&mut self, start_us: i64) {
        let grid_ids = self.table.list_claimed_grids(start_us);
        let required_count = CONTRADICTING_SENDER_COUNT.min(get_confirmation_count(self.table.node_count()));
        let Some(own) = self.own_grid.as_mut().filter(|_| grid_ids.len() >= required_count) else { return };
        own.contradiction = None;
        if 2 * grid_ids.iter().filter(|grid_id| **grid_id == own.id).count() >= grid_ids.len() {
            // The error is within the gate, so the node keeps its grid and only corrects the line.
            self.table.get_grid_mut(own.id).tracker.remove_samples_before(start_us);
        } else {
            own.last_commit_us = None;
            self.table.remove_claims_before(start_us);
            self.table.clear_spent_marks();
        }
    }

    fn consume_verification_budget(&mut self, now_us: i64) -> bool {
        let backlog_us = self.verification_backlog_us.max(now_us) + VERIFICATION_INTERVAL_US;
        let is_available = backlog_us - now_us <= VERIFICATION_BURST_COUNT * VERIFICATION_INTERVAL_US;
        if is_available {
            self.verification_backlog_us = backlog_us;
        }
        is_available
    }

    fn update_membership(&mut self, now_us: i64) {
        self.table.remove_unsupported_grids(self.own_grid.map(|own| own.id));
        let membership = self.own_grid.map(|own| Membership {
            grid_id: own.id,
            is_synchronized: own.is_synchronized,
            is_established: self.is_established(now_us),
            has_committed: own.last_commit_us.is_some(),
            is_probe_due: now_us - own.progress_us >= self.probe_timeout_us,
            is_merge_due: now_us - own.progress_us >= own.get_merge_timeout_us(),
        });
        let Some(Move { grid_id, reason }) = select_grid(&self.table, now_us, membership) else { return };
        if let Some(own) = self.own_grid.filter(|_| reason == Reason::Probe) {
            self.table.spend_supporters(now_us, own.id);
            self.probe_timeout_us = (2 * self.probe_timeout_us).min(MAX_PROBE_TIMEOUT_US);
        }
        if let Some(own) = self.own_grid.filter(|own| reason == Reason::Merge && own.last_commit_us.is_none()) {
            // No commit came, so these senders must not attract a probe back.
            self.table.spend_established_supporters(now_us, own.id);
        }
        self.table.spend_supporters(now_us, grid_id);
        if reason != Reason::Rank {
            // Other nodes time out too, so the claims are stale, and would outrank the new grid at once.
            self.table.remove_foreign_claims(grid_id);
        }
        self.join_grid(now_us, grid_id);
        self.update_synchronization(now_us);
    }

    fn join_grid(&mut self, now_us: i64, id: GridId) {
        self.own_grid = Some(OwnGrid {
            id,
            is_synchronized: false,
            founded_us: None,
            last_commit_us: None,
            progress_us: now_us,
            next_own_sample_us: now_us,
            contradiction: None,
        });
        self.generation += 1;
        self.last_beacon_slot = None;
    }

    fn update_synchronization(&mut self, now_us: i64) {
        if let Some(own) = &mut self.own_grid {
            own.is_synchronized = self.table.grids[&own.id].tracker.is_accurate();
        }
        self.restart_listen_timer(now_us);
    }

    fn lose_synchronization(&mut self, now_us: i64) {
        if let Some(own) = self.own_grid {
            self.table.get_grid_mut(own.id).tracker.remove_samples_before(now_us);
        }
        self.update_synchronization(now_us);
    }

    /// The density of the deadline rises exponentially, so that of many listeners only one or two expire first (T5).
    fn restart_listen_timer(&mut self, now_us: i64) {
        let max_rank = self.table.node_count() as f64;
        self.listen_rank = self.rng.random_range(MIN_LISTEN_RANK..max_rank);
        let fraction = (self.listen_rank / MIN_LISTEN_RANK).ln() / (max_rank / MIN_LISTEN_RANK).ln();
        // Competing founders can yield to each other, and leave a grid on which nobody beacons.
        let has_competing_founders = now_us - self.start_us < MIN_LISTEN_US + LISTEN_RANGE_US as i64
            && self.table.list_claimed_grids(self.start_us).len() > 1;
        let factor = if self.own_grid.is_some() && !has_competing_founders { JOINED_LISTEN_FACTOR } else { 1 };
        self.listen_until_us = now_us + factor * (MIN_LISTEN_US + (fraction * LISTEN_RANGE_US) as i64);
    }

    /// Declares the own line, or else the own clock, to be the grid (T5).
    fn found_grid(&mut self, now_us: i64) {
        if self.own_grid.is_none() {
            let id = self.table.create_grid(Sample { sender: self.own_index, slot: 0, local_us: now_us - SLOT_US / 2 });
            self.join_grid(now_us, id);
        }
        if let Some(own) = &mut self.own_grid {
            own.is_synchronized = true;
            own.founded_us = Some(now_us);
        }
    }

    fn draw_beacon_slot(&mut self, now_us: i64) -> Option<u32> {
        let age_us = now_us - self.own_grid.filter(|own| own.is_synchronized)?.founded_us?;
        let support = self.get_grid()?.support;
        let max_support = MAX_FOUNDER_SUPPORT.min(get_confirmation_count(self.table.node_count()));
        // A late founder may have heard nothing because the earlier founders' beacons collide, so it beacons less.
        let contender_count = (self.listen_rank / 2.0).max(1.0) + support as f64;
        let probability = 0.5 * (BEACON_BURST_US / age_us as f64).min(1.0) / contender_count;
        let slot = u32::try_from(self.to_grid_us(now_us + BEACON_LEAD_US)? / SLOT_US + 1).ok()?;
        let is_needed = support < max_support && !self.is_established(now_us) && Some(slot) > self.last_beacon_slot;
        if !is_needed || self.rng.random::<f64>() >= probability {
            return None;
        }
        self.last_beacon_slot = Some(slot);
        Some(slot)
    }

    /// Counts the node's own transmissions as samples, so that one liar among four nodes has a quarter of them and not a
    /// third. A node that hears nobody adds none: the rate leak would erode its holdover.
    fn add_own_sample(&mut self, now_us: i64, is_beaconing: bool) {
        let rotation_us = self.table.get_rotation_us();
        let Some(own) = self.own_grid.as_mut().filter(|own| own.is_synchronized) else { return };
        let Grid { tracker, support, .. } = self.table.get_grid_mut(own.id);
        let has_heard_peer = tracker.get_last_sample().is_some_and(|sample| sample.sender != self.own_index);
        if (is_beaconing || (has_heard_peer && now_us >= own.next_own_sample_us))
            && let Ok(slot) = u32::try_from(tracker.to_grid_us(now_us - OWN_SAMPLE_DELAY_US) / SLOT_US)
            && tracker.is_new_slot(slot)
        {
            own.next_own_sample_us = now_us + rotation_us;
            let local_us = tracker.to_local_us(i64::from(slot) * SLOT_US);
            tracker.add_sample(Sample { sender: self.own_index, slot, local_us }, *support);
        }
    }
}
