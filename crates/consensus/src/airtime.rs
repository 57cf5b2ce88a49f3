//! Keeps this node's transmissions within the band's duty limit (rules U1 to U3).
//!
//! A token bucket holds an eighth of an hour's airtime, and the other seven eighths refill it during that hour. Unlike
//! a log of the last hour, it never silences a node for long, and a restart needs only one bit of its state.

use slotledger_core_api::{AirtimeStatus, Write, WriteId};
use slotledger_link::LocalTime;
use slotledger_radio::RadioParameters;

use crate::outbox::Outbox;
use crate::schedule::Duty;

const HOUR_US: f64 = 3_600e6;
/// The frames of one hour are handed over within this time, which includes their lead and the clock's rate error.
const REFILL_PERIOD_US: f64 = HOUR_US + 5e6;
/// The bucket's capacity, as a share of the hourly airtime.
const CAPACITY_SHARE: f64 = 1.0 / 8.0;
/// The amplifier's ramps before and after a frame.
const RAMP_US: i64 = 100;

// The following are shares of the capacity.
/// A node without the airtime marker boots with this level, so it stays above it until the marker is on disk.
const BOOT_LEVEL: f64 = 0.5;
/// The node writes the marker below the first level, and deletes it above the second.
const MARKER_LEVELS: (f64, f64) = (BOOT_LEVEL + 0.05, BOOT_LEVEL + 0.15);
/// The plans of other leaders can lower the level by this much.
const FOLLOWER_CAPACITY: f64 = 0.25;
/// A node stands for the lead above this level.
const CANDIDATE_LEVEL: f64 = 0.3;
/// A leader releases the channel below this level.
pub const RELEASE_LEVEL: f64 = 0.1;

/// What a frame is for, in ascending order of priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AirtimeUse {
    /// Work for other nodes, in the plan of another leader.
    Relay,
    /// This depot's vote, status or batch, in the plan of another leader.
    Reply,
    /// A window of this node's own plan.
    OwnPlan,
    /// A frame that no leader controls.
    Unscheduled,
}

impl AirtimeUse {
    /// Returns the use of a lent window with `duty`.
    pub fn of_window(duty: Duty, is_own_plan: bool) -> Self {
        match duty {
            _ if is_own_plan => Self::OwnPlan,
            Duty::Vote | Duty::Status { .. } | Duty::Chunk(_) | Duty::Contention(_) | Duty::Open => Self::Reply,
            Duty::Reservation(_) => Self::Reply,
            _ => Self::Relay,
        }
    }

    /// Returns the airtime that such a frame must leave for those with a higher priority.
    fn get_reserve_us(self) -> f64 {
        match self {
            Self::Relay => 300_000.0,
            Self::Reply | Self::OwnPlan => 100_000.0,
            Self::Unscheduled => 0.0,
        }
    }
}

/// The state of the airtime marker, a file that says that the level may be below [`BOOT_LEVEL`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Marker {
    /// It is not on disk, or its deletion has been requested.
    Absent,
    Writing(WriteId),
    Durable,
}

/// The airtime that this node may still use.
#[derive(Debug)]
pub struct AirtimeBudget {
    limit_percent: u8,
    capacity_us: f64,
    /// The airtime per elapsed time by which both levels rise.
    refill_rate: f64,
    refill_time: LocalTime,
    level_us: f64,
    /// The level of a second, smaller bucket, which the frames in other leaders' plans need as well.
    follower_level_us: f64,
    marker: Marker,
}

impl AirtimeBudget {
    /// Returns the budget of a node that boots at `now`, or `None` if `radio` has no duty limit.
    pub fn new(radio: &RadioParameters, has_marker: bool, now: LocalTime) -> Option<Self> {
        let hourly_us = HOUR_US * f64::from(radio.duty_limit_percent) / 100.0;
        let capacity_us = CAPACITY_SHARE * hourly_us;
        radio.has_duty_limit().then_some(Self {
            limit_percent: radio.duty_limit_percent,
            capacity_us,
            refill_rate: (hourly_us - capacity_us) / REFILL_PERIOD_US,
            refill_time: now,
            level_us: if has_marker { 0.0 } else { BOOT_LEVEL * capacity_us },
            follower_level_us: FOLLOWER_CAPACITY * capacity_us,
            marker: if has_marker { Marker::Durable } else { Marker::Absent },
        })
    }

    /// Returns the level as a share of the capacity.
    pub fn get_level(&self) -> f64 {
        self.level_us / self.capacity_us
    }

    /// Returns whether the level suffices for a term as leader.
    pub fn allows_term(&self) -> bool {
        self.get_level() >= CANDIDATE_LEVEL
    }

    /// Refills the buckets up to `now`, and writes or deletes the marker if that is due.
    pub fn update_level(&mut self, now: LocalTime, outbox: &mut Outbox) {
        let refill_us = self.refill_rate * (now - std::mem::replace(&mut self.refill_time, now)) as f64;
        self.level_us = self.capacity_us.min(self.level_us + refill_us);
        self.follower_level_us = (FOLLOWER_CAPACITY * self.capacity_us).min(self.follower_level_us + refill_us);
        self.marker = match self.marker {
            Marker::Absent if self.get_level() < MARKER_LEVELS.0 => {
                Marker::Writing(outbox.request_write(Write::AirtimeMarker(true)))
            }
            Marker::Writing(write_id) if outbox.is_synced(write_id) => Marker::Durable,
            Marker::Durable if self.get_level() > MARKER_LEVELS.1 => {
                outbox.request_write(Write::AirtimeMarker(false));
                Marker::Absent
            }
            marker => marker,
        };
    }

    /// Deducts a frame of `airtime_us`. Returns `false` instead if the node must not transmit it.
    pub fn deduct_frame(&mut self, airtime_us: i64, airtime_use: AirtimeUse) -> bool {
        let cost_us = (airtime_us + RAMP_US) as f64;
        let required_us = cost_us + airtime_use.get_reserve_us();
        let is_follower = matches!(airtime_use, AirtimeUse::Relay | AirtimeUse::Reply);
        let is_allowed = self.level_us >= required_us
            && (self.marker == Marker::Durable || self.level_us - cost_us >= BOOT_LEVEL * self.capacity_us)
            && (!is_follower || self.follower_level_us >= required_us);
        if is_allowed {
            self.level_us -= cost_us;
            self.follower_level_us -= if is_follower { cost_us } else { 0.0 };
        }
        is_allowed
    }

    pub fn get_status(&self) -> AirtimeStatus {
        AirtimeStatus {
            limit_percent: self.limit_percent,
            available_us: self.level_us as u64,
            capacity_us: self.capacity_us as u64,
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use slotledger_core_api::Output;

    use super::*;

    const RADIO: RadioParameters = RadioParameters { duty_limit_percent: 10, ..RadioParameters::DEFAULT };
    const FRAME_US: i64 = 40_000;
    const HOUR_FRAME_COUNT: usize = 90_000;

    /// Tries a frame in each of the following intervals of [`FRAME_US`], on a disk that never completes a write.
    fn count_allowed_frames(budget: &mut AirtimeBudget, interval_count: usize, airtime_use: AirtimeUse) -> usize {
        let mut outbox = Outbox::default();
        let mut try_frame = || {
            budget.update_level(budget.refill_time + FRAME_US, &mut outbox);
            budget.deduct_frame(FRAME_US, airtime_use)
        };
        (0..interval_count).filter(|_| try_frame()).count()
    }

    #[test]
    fn no_hour_exceeds_the_limit_across_restarts_that_lose_unsynced_writes() {
        for seed in 0..8 {
            let rng = &mut ChaCha8Rng::seed_from_u64(seed);
            let (mut has_marker, mut frame_counts) = (false, vec![0]);
            while frame_counts.len() < 6 * HOUR_FRAME_COUNT {
                // The clock restarts at any value, and the restart takes no time.
                let mut now = LocalTime(rng.random_range(0..1 << 40));
                let (mut budget, mut outbox) =
                    (AirtimeBudget::new(&RADIO, has_marker, now).unwrap(), Outbox::default());
                let idle_count = if rng.random_bool(0.1) { 15_000 } else { 0 };
                let sync_probability = [0.0, 0.01, 0.5][rng.random_range(0..3)];
                for index in 0..idle_count + rng.random_range(1..3_000) {
                    now += FRAME_US;
                    budget.update_level(now, &mut outbox);
                    let is_sent = index >= idle_count && budget.deduct_frame(FRAME_US, AirtimeUse::Unscheduled);
                    frame_counts.push(frame_counts[frame_counts.len() - 1] + i64::from(is_sent));
                    if rng.random_bool(sync_probability)
                        && let Some(Output::Write { id, write: Write::AirtimeMarker(is_present) }) = outbox.pop_output()
                    {
                        has_marker = is_present;
                        outbox.record_sync(id);
                    }
                }
            }
            let counts = frame_counts.windows(HOUR_FRAME_COUNT + 1).map(|hour| hour[HOUR_FRAME_COUNT] - hour[0]);
            let max_airtime_us = counts.max().unwrap() * FRAME_US;
            assert!((300_000_000..=360_000_000).contains(&max_airtime_us), "seed {seed}: {max_airtime_us} us");
        }
    }

    #[test]
    fn full_bucket_and_an_hour_of_refill_are_just_below_the_limit() {
        let mut budget = AirtimeBudget::new(&RADIO, true, LocalTime(0)).unwrap();
        budget.level_us = budget.capacity_us;
        // The marker is deleted and written again, so this disk completes its writes.
        let (mut outbox, mut airtime_us) = (Outbox::default(), 0);
        for index in 0..HOUR_FRAME_COUNT as i64 {
            outbox.record_sync(outbox.get_next_write_id() - 1);
            budget.update_level(LocalTime(index * FRAME_US), &mut outbox);
            airtime_us += FRAME_US * i64::from(budget.deduct_frame(FRAME_US, AirtimeUse::Unscheduled));
        }
        assert!((358_000_000..360_000_000).contains(&airtime_us), "{airtime_us} us");
    }

    #[test]
    fn plans_of_others_leave_the_airtime_for_a_term_and_relaying_leaves_it_for_a_vote() {
        let mut budget = AirtimeBudget::new(&RADIO, false, LocalTime(0)).unwrap();
        budget.level_us = budget.capacity_us;
        assert!(count_allowed_frames(&mut budget, HOUR_FRAME_COUNT, AirtimeUse::Relay) > HOUR_FRAME_COUNT / 12);
        assert_eq!(count_allowed_frames(&mut budget, 4, AirtimeUse::Reply), 4);
        count_allowed_frames(&mut budget, HOUR_FRAME_COUNT, AirtimeUse::Reply);
        assert!(budget.get_level() > 0.7, "the level is {}", budget.get_level());
    }

    #[test]
    fn no_plan_takes_the_airtime_of_an_owner_window() {
        for airtime_use in [AirtimeUse::Relay, AirtimeUse::Reply, AirtimeUse::OwnPlan] {
            let mut budget = AirtimeBudget::new(&RADIO, true, LocalTime(0)).unwrap();
            assert!(count_allowed_frames(&mut budget, 1_000, airtime_use) > 0);
            assert_eq!(count_allowed_frames(&mut budget, 2, AirtimeUse::Unscheduled), 2);
        }
    }
}
