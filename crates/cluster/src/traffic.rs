//! Plays a workload through HTTP. Each depot has one thread that submits rows and one that waits for their commits.

use std::sync::Arc;
use std::thread;

use parking_lot::{Condvar, Mutex, MutexGuard};
use slotledger_client::{Client, ClientError, EntryReply, EntryStatus};
use slotledger_scenario::{Commit, DepotClient, EntryRow, Outcome, RETRY_INTERVAL_US, Reply, WorkloadRow};

use crate::Cluster;
use crate::clock::ChannelClock;

/// The node answers such a request as soon as the entry commits, so polling adds nothing to the measured latency.
const COMMIT_WAIT_S: u64 = 30;

/// The depots' clients. Dropping the value stops them; a thread in a request ends when that request does.
pub struct Traffic {
    depots: Vec<Arc<Depot>>,
    row_count: usize,
}

struct Depot {
    client: Client,
    clock: ChannelClock,
    workload: Arc<[WorkloadRow]>,
    state: Mutex<DepotState>,
    state_changed: Condvar,
}

struct DepotState {
    rules: DepotClient,
    is_stopped: bool,
    /// A reply that no retry can fix, and that a node must never give to a valid workload.
    failure: Option<String>,
}

impl Traffic {
    /// Starts submitting each row of `workload` at its time on the medium's clock.
    pub fn start(cluster: &Cluster, workload: &[WorkloadRow]) -> anyhow::Result<Self> {
        let (clock, shared_workload) = (ChannelClock::new(cluster)?, Arc::from(workload));
        let mut traffic = Self { depots: Vec::new(), row_count: workload.len() };
        for index in cluster.get_node_indexes() {
            let state = DepotState { rules: DepotClient::new(index, workload), is_stopped: false, failure: None };
            let depot = Arc::new(Depot {
                client: cluster.create_client(index)?,
                clock,
                workload: Arc::clone(&shared_workload),
                state: Mutex::new(state),
                state_changed: Condvar::new(),
            });
            traffic.depots.push(Arc::clone(&depot));
            for run_loop in [Depot::submit_rows, Depot::await_commits] {
                let depot = Arc::clone(&depot);
                thread::Builder::new().name(format!("depot-{index}")).spawn(move || run_loop(&depot))?;
            }
        }
        Ok(traffic)
    }

    /// Returns what the clients have been told so far, one element per workload row.
    pub fn get_entries(&self) -> anyhow::Result<Vec<EntryRow>> {
        let mut entries = vec![EntryRow::default(); self.row_count];
        for (index, depot) in self.depots.iter().enumerate() {
            let state = depot.state.lock();
            if let Some(failure) = &state.failure {
                anyhow::bail!("depot {index}: {failure}");
            }
            state.rules.fill_entries(&mut entries);
        }
        Ok(entries)
    }
}

impl Drop for Traffic {
    fn drop(&mut self) {
        for depot in &self.depots {
            depot.state.lock().is_stopped = true;
            depot.state_changed.notify_all();
        }
    }
}

impl Depot {
    fn submit_rows(&self) {
        let mut state = self.state.lock();
        while !state.is_stopped {
            if let Some(submission) = state.rules.poll_submission(self.clock.get_time_us()) {
                let row_index = submission.row_index;
                let request = self.workload[row_index].to_request();
                // The HTTP client adds `first_tried_height` by itself.
                let reply =
                    self.send_request(&mut state, row_index, |id| self.client.submit_entry(id, &request, 0).map(Some));
                self.handle_reply(&mut state, row_index, reply);
            } else if let Some(due_us) = state.rules.next_submission_us() {
                self.state_changed.wait_until(&mut state, self.clock.get_instant(due_us));
            } else {
                self.state_changed.wait(&mut state);
            }
        }
    }

    /// A depot's entries commit in the order of acceptance, so waiting for the oldest delays none of the others.
    fn await_commits(&self) {
        let mut state = self.state.lock();
        while !state.is_stopped {
            let Some(row_index) = state.rules.get_pending_rows().next() else {
                self.state_changed.wait(&mut state);
                continue;
            };
            match self.send_request(&mut state, row_index, |id| self.client.get_entry(id, COMMIT_WAIT_S)) {
                // The row stays accepted; only the query is repeated.
                Reply::Failed { retry_after_us } => {
                    let delay = self.clock.to_wall_duration(retry_after_us.unwrap_or(RETRY_INTERVAL_US));
                    MutexGuard::unlocked(&mut state, || thread::sleep(delay));
                }
                reply => self.handle_reply(&mut state, row_index, reply),
            }
        }
    }

    /// Calls `send` with the row's id and without the lock.
    fn send_request(
        &self,
        state: &mut MutexGuard<DepotState>,
        row_index: usize,
        send: impl FnOnce(&str) -> Result<Option<EntryReply>, ClientError>,
    ) -> Reply {
        let result = MutexGuard::unlocked(state, || send(&format!("row-{row_index}")));
        self.classify_result(result).unwrap_or_else(|error| {
            state.failure.get_or_insert(format!("row {row_index}: {error:#}"));
            Reply::Failed { retry_after_us: None }
        })
    }

    fn classify_result(&self, result: Result<Option<EntryReply>, ClientError>) -> anyhow::Result<Reply> {
        Ok(match result {
            Ok(None) => Reply::NotFound,
            Ok(Some(EntryReply { status: EntryStatus::Pending, .. })) => Reply::Pending,
            Ok(Some(EntryReply { status: EntryStatus::Unknown, .. })) => Reply::Unknown,
            Ok(Some(ref reply @ EntryReply { height: Some(height), index: Some(index), .. })) => {
                let outcome = if reply.is_applied() { Outcome::Applied } else { Outcome::Rejected };
                Reply::Committed(Commit { height, index: index.try_into()?, outcome })
            }
            Ok(Some(reply)) => anyhow::bail!("a committed entry has no height or index: {reply:?}"),
            Err(error) if error.get_retry_delay().is_none() => return Err(error.into()),
            Err(ClientError::Refused { retry_after, .. }) => {
                Reply::Failed { retry_after_us: retry_after.map(|delay| self.clock.to_channel_us(delay)) }
            }
            Err(_) => Reply::Failed { retry_after_us: None },
        })
    }

    fn handle_reply(&self, state: &mut DepotState, row_index: usize, reply: Reply) {
        state.rules.handle_reply(self.clock.get_time_us(), row_index, reply);
        self.state_changed.notify_all();
    }
}
