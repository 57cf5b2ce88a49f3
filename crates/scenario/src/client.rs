//! The retry rules of a depot's client, without I/O.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Commit, EntryRow, NodeIndex, SECOND_US, WorkloadRow};

/// The wait before a retry when the node gave no `Retry-After`.
pub const RETRY_INTERVAL_US: i64 = SECOND_US;

/// A request to submit one workload row. The row's index serves as the entry's id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Submission {
    /// The row's index in the workload.
    pub row_index: usize,
    /// On a retry, the highest height that the client knew before its first try.
    pub first_tried_height: Option<u64>,
}

/// A node's answer about one row, to a submission or to a later query.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reply {
    /// The entry is on the node's disk.
    Pending,
    /// The entry is committed. Final.
    Committed(Commit),
    /// The node lost the disk that could tell whether an earlier try was recorded. Final.
    Unknown,
    /// The submission was refused (429, 503) or got no answer.
    Failed {
        /// The node's `Retry-After`, if any.
        retry_after_us: Option<i64>,
    },
    /// The node does not know an id that it had accepted (404).
    NotFound,
}

#[derive(Clone, Debug)]
struct RowState {
    time_us: i64,
    first_tried_height: Option<u64>,
    is_final: bool,
    entry: EntryRow,
}

/// Submits one depot's rows in order, one at a time, and retries each until the node accepts it.
///
/// The runner calls [`poll_submission`](Self::poll_submission) at [`next_submission_us`](Self::next_submission_us),
/// answers every submission through [`handle_reply`](Self::handle_reply), and keeps querying each accepted row until
/// its reply is final or `NotFound`.
#[derive(Clone, Debug)]
pub struct DepotClient {
    rows: BTreeMap<usize, RowState>,
    unaccepted_rows: BTreeSet<usize>,
    in_flight_row: Option<usize>,
    retry_at_us: i64,
    known_height: u64,
}

impl DepotClient {
    /// Creates the client of `depot`, for its rows of `workload`.
    pub fn new(depot: NodeIndex, workload: &[WorkloadRow]) -> Self {
        let create_state =
            |time_us| RowState { time_us, first_tried_height: None, is_final: false, entry: EntryRow::default() };
        let rows: BTreeMap<_, _> = (workload.iter().enumerate())
            .filter(|(_, row)| row.depot == depot)
            .map(|(row_index, row)| (row_index, create_state(row.time_us)))
            .collect();
        let unaccepted_rows = rows.keys().copied().collect();
        Self { rows, unaccepted_rows, in_flight_row: None, retry_at_us: 0, known_height: 0 }
    }

    /// Returns when the next submission is due; `None` while one awaits its reply or none is left.
    pub fn next_submission_us(&self) -> Option<i64> {
        let row_index = self.unaccepted_rows.first().filter(|_| self.in_flight_row.is_none())?;
        Some(self.rows[row_index].time_us.max(self.retry_at_us))
    }

    /// Returns the submission that is due at `now_us`, if any.
    pub fn poll_submission(&mut self, now_us: i64) -> Option<Submission> {
        self.next_submission_us().filter(|&due_us| due_us <= now_us)?;
        let row_index = *self.unaccepted_rows.first()?;
        let row = self.rows.get_mut(&row_index)?;
        let first_tried_height = row.first_tried_height;
        row.first_tried_height.get_or_insert(self.known_height);
        self.in_flight_row = Some(row_index);
        Some(Submission { row_index, first_tried_height })
    }

    /// Records `reply` about the row at `row_index`. Replies after a final one are ignored.
    pub fn handle_reply(&mut self, now_us: i64, row_index: usize, reply: Reply) {
        self.in_flight_row.take_if(|in_flight_row| *in_flight_row == row_index);
        let Some(row) = self.rows.get_mut(&row_index).filter(|row| !row.is_final) else { return };
        match reply {
            Reply::Pending => {
                row.entry.accepted_us.get_or_insert(now_us);
            }
            Reply::Committed(Commit { height, index, outcome }) => {
                row.is_final = true;
                row.entry = EntryRow {
                    accepted_us: row.entry.accepted_us.or(Some(now_us)),
                    commit_us: Some(now_us),
                    height: Some(height),
                    index: Some(index),
                    outcome: Some(outcome),
                };
                self.observe_height(height);
            }
            Reply::Unknown => row.is_final = true,
            Reply::Failed { retry_after_us } => self.retry_at_us = now_us + retry_after_us.unwrap_or(RETRY_INTERVAL_US),
            Reply::NotFound => {}
        }
        if matches!(reply, Reply::Failed { .. } | Reply::NotFound) {
            self.unaccepted_rows.insert(row_index);
        } else {
            self.unaccepted_rows.remove(&row_index);
        }
    }

    /// Records a height that the node reported.
    pub fn observe_height(&mut self, height: u64) {
        self.known_height = self.known_height.max(height);
    }

    /// Returns the highest height seen, which reads send as `min_height`.
    pub fn get_known_height(&self) -> u64 {
        self.known_height
    }

    /// Returns the rows that were accepted and have no final reply yet, in order.
    pub fn get_pending_rows(&self) -> impl Iterator<Item = usize> {
        (self.rows.iter())
            .filter(|(row_index, row)| !row.is_final && !self.unaccepted_rows.contains(row_index))
            .map(|(&row_index, _)| row_index)
    }

    /// Copies this depot's results into `entries`, which has one element per workload row.
    pub fn fill_entries(&self, entries: &mut [EntryRow]) {
        for (&row_index, row) in &self.rows {
            entries[row_index] = row.entry;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{EntryKind, Outcome};

    const COMMIT: Commit = Commit { height: 7, index: 2, outcome: Outcome::Applied };

    fn create_client(row_count: usize) -> DepotClient {
        let row = WorkloadRow {
            time_us: 100,
            depot: 0,
            kind: EntryKind::Receive,
            item: "rice".into(),
            quantity: 1,
            household: None,
            counterparty: None,
        };
        DepotClient::new(0, &vec![row; row_count])
    }

    fn create_submission(row_index: usize, first_tried_height: Option<u64>) -> Option<Submission> {
        Some(Submission { row_index, first_tried_height })
    }

    #[test]
    fn refused_row_blocks_later_rows_and_keeps_its_first_tried_height() {
        let mut client = create_client(2);
        client.observe_height(3);
        assert_eq!(client.poll_submission(99), None);
        assert_eq!(client.poll_submission(100), create_submission(0, None));
        assert_eq!(client.poll_submission(100), None);
        client.handle_reply(110, 0, Reply::Failed { retry_after_us: Some(500) });
        client.observe_height(5);
        assert_eq!(client.next_submission_us(), Some(610));
        assert_eq!(client.poll_submission(610), create_submission(0, Some(3)));
        client.handle_reply(620, 0, Reply::Pending);
        assert_eq!(client.poll_submission(620), create_submission(1, None));
    }

    #[test]
    fn lost_row_is_resubmitted_before_new_rows_and_keeps_its_acceptance_time() {
        let mut client = create_client(2);
        client.poll_submission(100);
        client.handle_reply(110, 0, Reply::Pending);
        assert_eq!(client.get_pending_rows().collect::<Vec<_>>(), [0]);
        client.handle_reply(200, 0, Reply::NotFound);
        assert_eq!(client.poll_submission(200), create_submission(0, Some(0)));
        client.handle_reply(300, 0, Reply::Committed(COMMIT));
        let mut entries = [EntryRow::default(); 2];
        client.fill_entries(&mut entries);
        assert_eq!((entries[0].accepted_us, entries[0].commit_us, entries[0].height), (Some(110), Some(300), Some(7)));
        assert_eq!(client.get_known_height(), 7);
    }

    #[test]
    fn unknown_is_final() {
        let mut client = create_client(1);
        client.poll_submission(100);
        client.handle_reply(110, 0, Reply::Unknown);
        client.handle_reply(120, 0, Reply::Committed(COMMIT));
        let mut entries = [EntryRow::default()];
        client.fill_entries(&mut entries);
        assert_eq!((client.next_submission_us(), entries[0].commit_us), (None, None));
    }
}
