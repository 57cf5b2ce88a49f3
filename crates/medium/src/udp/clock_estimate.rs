//! Extrapolates the radio's clock from request round trips, on the host's monotonic clock. No I/O.

use super::wire::ClockResponse;

/// How fast an estimate's error bound grows: the radio's drift plus that between two hosts.
const RATE_ERROR_BOUND: f64 = 200e-6;

/// The radio's clock as of one round trip. `host_us` is wall time on the host's monotonic clock.
#[derive(Clone, Copy, Debug)]
pub struct ClockEstimate {
    pub clock_id: u32,
    pub time_scale: f64,
    /// Added to the medium's timestamps. It keeps the reported clock continuous when the medium restarts.
    pub shift_us: i64,
    host_us: i64,
    clock_us: i64,
    error_us: i64,
}

impl ClockEstimate {
    /// `response.tag` is the host time at which the request was sent.
    pub fn new(response: &ClockResponse, host_us: i64) -> Self {
        let half_round_trip_us = (host_us - response.tag as i64) / 2;
        Self {
            clock_id: response.clock_id,
            time_scale: response.time_scale,
            shift_us: 0,
            host_us: host_us - half_round_trip_us,
            clock_us: response.clock_us,
            error_us: (half_round_trip_us as f64 * response.time_scale) as i64 + 1,
        }
    }

    pub fn get_clock_us(&self, host_us: i64) -> i64 {
        self.clock_us + self.shift_us + self.get_age_us(host_us) as i64
    }

    pub fn get_error_us(&self, host_us: i64) -> i64 {
        self.error_us + (self.get_age_us(host_us).abs() * RATE_ERROR_BOUND) as i64
    }

    /// Adopts `sample` if it has the smaller error bound, or if it proves this estimate wrong, as after a suspend.
    pub fn merge_sample(&mut self, mut sample: Self) {
        let (own_clock_us, own_error_us) = (self.get_clock_us(sample.host_us), self.get_error_us(sample.host_us));
        let is_same_clock = sample.clock_id == self.clock_id;
        sample.shift_us = if is_same_clock { self.shift_us } else { own_clock_us - sample.clock_us };
        let difference_us = sample.get_clock_us(sample.host_us) - own_clock_us;
        if !is_same_clock || sample.error_us <= own_error_us || difference_us.abs() > sample.error_us + own_error_us {
            *self = sample;
        }
    }

    fn get_age_us(&self, host_us: i64) -> f64 {
        (host_us - self.host_us) as f64 * self.time_scale
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_sample(clock_id: u32, clock_us: i64, request_us: u64, response_us: i64) -> ClockEstimate {
        let response = ClockResponse { tag: request_us, clock_id, clock_us, time_scale: 0.5, late_frame_count: 0 };
        ClockEstimate::new(&response, response_us)
    }

    #[test]
    fn estimate_extrapolates_from_the_midpoint_at_the_time_scale() {
        let estimate = create_sample(1, 7_000, 0, 400);
        assert_eq!(estimate.get_clock_us(1_000_200), 507_000);
        assert_eq!(estimate.get_error_us(1_000_200), 101 + 100);
    }

    #[test]
    fn delayed_response_is_ignored() {
        let mut estimate = create_sample(1, 7_000, 0, 400);
        estimate.merge_sample(create_sample(1, 507_000, 1_000_000, 1_050_000));
        assert_eq!(estimate.get_clock_us(2_000_200), 1_007_000);
    }

    #[test]
    fn contradicting_sample_is_adopted_despite_its_larger_error() {
        let mut estimate = create_sample(1, 7_000, 0, 400);
        estimate.merge_sample(create_sample(1, 9_000_000, 1_000_000, 1_004_000));
        assert_eq!(estimate.get_clock_us(1_002_000), 9_000_000);
    }

    #[test]
    fn clock_is_continuous_across_a_medium_restart() {
        let mut estimate = create_sample(1, 7_000, 0, 400);
        estimate.merge_sample(create_sample(2, 30, 1_000_000, 1_000_400));
        assert_eq!((estimate.clock_id, estimate.get_clock_us(1_000_200)), (2, 507_000));
    }
}
