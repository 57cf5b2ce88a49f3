//! One node's crystal: an offset and a constant rate error.

#[derive(Clone, Copy, Debug)]
pub(crate) struct LocalClock {
    /// The clock's value at true time 0.
    offset_us: i64,
    rate_error: f64,
}

impl LocalClock {
    pub fn new(offset_us: i64, drift_ppm: f64) -> Self {
        Self { offset_us, rate_error: drift_ppm * 1e-6 }
    }

    /// Sets the offset so that the clock shows `local_us` at `true_us`. The rate error stays: it is the same crystal.
    pub fn restart(&mut self, true_us: i64, local_us: i64) {
        self.offset_us += local_us - self.to_local_us(true_us);
    }

    pub fn to_local_us(self, true_us: i64) -> i64 {
        self.offset_us + true_us + (true_us as f64 * self.rate_error) as i64
    }

    /// Returns the first true time at which the clock shows at least `local_us`.
    pub fn to_true_us(self, local_us: i64) -> i64 {
        let mut true_us = ((local_us - self.offset_us) as f64 / (1.0 + self.rate_error)) as i64 - 3;
        while self.to_local_us(true_us) < local_us {
            true_us += 1;
        }
        true_us
    }
}
