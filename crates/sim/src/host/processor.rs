//! The time that cryptography takes: on the core's thread, where it delays everything, and on the worker.

use slotledger_core_api::{Job, JobQueue, JobResult};
use slotledger_crypto::measure_cost_us;

/// The two threads of one process. Times are channel times.
#[derive(Default)]
pub struct Processor {
    /// The duration of one signature check.
    pub verify_us: i64,
    /// The end of the latest call into the core. Its outputs and all further inputs wait until then.
    pub busy_until_us: i64,
    jobs: JobQueue,
    /// The end and the result of the job on the worker.
    running_job: Option<(i64, JobResult)>,
}

impl Processor {
    /// Runs `call` on the core's thread.
    pub fn run_inline<T>(&mut self, now_us: i64, call: impl FnOnce() -> T) -> T {
        let (result, cost_us) = measure_cost_us(self.verify_us, call);
        self.busy_until_us = self.busy_until_us.max(now_us) + cost_us;
        result
    }

    pub fn push_job(&mut self, job: Job) {
        self.jobs.push(job);
    }

    /// Starts the next job if the worker is idle, and returns the result of a job that has ended by `now_us`.
    pub fn poll_result(&mut self, now_us: i64) -> Option<JobResult> {
        if self.running_job.is_none() {
            let (result, cost_us) = measure_cost_us(self.verify_us, self.jobs.pop()?.work);
            self.running_job = Some((now_us + cost_us, result));
        }
        self.running_job.take_if(|(end_us, _)| *end_us <= now_us).map(|(_, result)| result)
    }

    pub fn get_job_end_us(&self) -> Option<i64> {
        self.running_job.as_ref().map(|(end_us, _)| *end_us)
    }
}

#[cfg(test)]
mod tests {
    use slotledger_crypto::{Scheme, SecretKey, Signature};

    use super::*;

    fn check_signature() -> JobResult {
        let public_key = SecretKey::from_seed(&[1; 32]).public_key();
        Box::new(Scheme::stand_in().verify(&public_key, b"message", &Signature([0; Signature::BYTES])))
    }

    #[test]
    fn jobs_occupy_only_the_worker_and_inline_checks_only_the_core() {
        let mut processor = Processor { verify_us: 8_500, ..Processor::default() };
        (0..2).for_each(|_| processor.push_job(Job { deadline_us: 0, work: Box::new(check_signature) }));
        assert!(processor.poll_result(0).is_none());
        assert_eq!((processor.get_job_end_us(), processor.busy_until_us), (Some(8_500), 0));
        processor.run_inline(1_000, check_signature);
        assert!(processor.poll_result(8_500).is_some());
        assert!(processor.poll_result(8_500).is_none());
        assert_eq!((processor.get_job_end_us(), processor.busy_until_us), (Some(17_000), 9_500));
    }
}
