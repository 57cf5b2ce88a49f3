//! Background work, such as a signature check, that must not delay the core's frames.

use std::any::Any;
use std::collections::BTreeMap;
use std::fmt;

/// The value that a [`Job`] returns to [`Core::handle_computed`](crate::Core::handle_computed).
pub type JobResult = Box<dyn Any + Send>;

/// Deterministic work for the node's one worker. A job is never preempted, and runs even after its deadline.
pub struct Job {
    /// The time on the node's clock at which the core needs the result. It only orders the jobs.
    pub deadline_us: i64,
    /// The work.
    pub work: Box<dyn FnOnce() -> JobResult + Send>,
}

impl fmt::Debug for Job {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Job").field("deadline_us", &self.deadline_us).finish_non_exhaustive()
    }
}

/// The jobs that wait for the worker: earliest deadline first, and in order of arrival among equal deadlines.
#[derive(Default)]
pub struct JobQueue {
    jobs: BTreeMap<(i64, u64), Job>,
    pushed_count: u64,
}

impl JobQueue {
    /// Adds `job`.
    pub fn push(&mut self, job: Job) {
        self.pushed_count += 1;
        self.jobs.insert((job.deadline_us, self.pushed_count), job);
    }

    /// Removes the job that runs next.
    pub fn pop(&mut self) -> Option<Job> {
        self.jobs.pop_first().map(|(_, job)| job)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn jobs_run_by_deadline_then_by_arrival() {
        let mut queue = JobQueue::default();
        for (deadline_us, name) in [(20, 'a'), (10, 'b'), (20, 'c'), (10, 'd')] {
            queue.push(Job { deadline_us, work: Box::new(move || Box::new(name)) });
        }
        let results = std::iter::from_fn(|| queue.pop()).map(|job| *(job.work)().downcast::<char>().unwrap());
        assert_eq!(String::from_iter(results), "bdac");
    }
}
