//! The two time scales, and the margins that follow from the radio's parameters.

use std::ops::{Add, AddAssign, Sub};

use slotledger_radio::RadioParameters;

/// The length of a slot. Slot `s` starts at grid time `s * SLOT_US`.
pub const SLOT_US: i64 = 100_000;
pub const SECOND_US: i64 = 1_000_000;

/// The propagation delay across a valley of 30 x 8 km.
const MAX_PROPAGATION_US: i64 = 104;
/// The largest difference between two synchronized nodes' grid times, without the part that jitter causes.
const BASE_CLOCK_SPREAD_US: i64 = 80;
const MIN_TOLERANCE_US: i64 = 1_250;

macro_rules! define_time {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub i64);

        impl Add<i64> for $name {
            type Output = Self;

            fn add(self, duration_us: i64) -> Self {
                Self(self.0 + duration_us)
            }
        }

        impl AddAssign<i64> for $name {
            fn add_assign(&mut self, duration_us: i64) {
                self.0 += duration_us;
            }
        }

        impl Sub<i64> for $name {
            type Output = Self;

            fn sub(self, duration_us: i64) -> Self {
                Self(self.0 - duration_us)
            }
        }

        impl Sub for $name {
            type Output = i64;

            fn sub(self, earlier: Self) -> i64 {
                self.0 - earlier.0
            }
        }
    };
}

define_time! {
    /// Microseconds on the node's radio clock, which restarts at an arbitrary value.
    LocalTime
}

define_time! {
    /// Microseconds on the time scale that the nodes agree on.
    GridTime
}

impl GridTime {
    /// Returns the start of `slot`.
    pub const fn of_slot(slot: u32) -> Self {
        Self(slot as i64 * SLOT_US)
    }

    /// Returns the slot that contains this time.
    pub const fn slot(self) -> u32 {
        self.0.div_euclid(SLOT_US) as u32
    }
}

/// Returns the silence needed between any two frames. They then overlap at no receiver, and one radio can send both.
pub fn get_guard_us(radio: &RadioParameters) -> i64 {
    radio.turnaround_us.max(radio.frame_gap_us).max(MAX_PROPAGATION_US) + BASE_CLOCK_SPREAD_US + radio.jitter_us
}

/// Returns the most by which a received frame's start may differ from the start of its window.
pub fn get_tolerance_us(radio: &RadioParameters) -> i64 {
    MIN_TOLERANCE_US.max(MAX_PROPAGATION_US + BASE_CLOCK_SPREAD_US + 2 * radio.jitter_us)
}
