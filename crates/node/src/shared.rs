//! The state that the threads share, and the HTTP thread's calls into the replica.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use slotledger_core_api::Status;
use slotledger_crypto::Digest;
use slotledger_ledger::Committee;
use slotledger_replica::{HostClock, OfflineState, REVIEW_INTERVAL_US, Replica, StaleReason, View};
use tokio::sync::{Semaphore, watch};

use crate::clock_steps::ClockSteps;
use crate::config::Config;
use crate::driver::Driver;
use crate::error::{FailureSender, NodeError};
use crate::host_clock::WallClock;
use crate::metrics::Metrics;
use crate::offline_record::{DecisionLoss, OfflineRecord, OfflineRecordError};
use crate::storage::{Checkpoints, Reader, RunningClock, StorageError};
use crate::trusted_committee::write_trusted_committee;
use crate::vote_record::find_key_height;
use crate::write_queue::WriteQueue;

const BOOT_CHECK_INTERVAL: Duration = Duration::from_millis(100);
const LINK_KEY_CHECK_INTERVAL: Duration = Duration::from_millis(500);
const DISK_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// The number of checks that one write must outlast for the disk to count as blocked. Unlike a duration, it ignores a
/// pause of the whole process.
const BLOCKED_DISK_CHECK_COUNT: u32 = 20;
/// Each may hold a page of 512 KiB.
pub(crate) const MAX_NOTE_REQUEST_COUNT: usize = 8;

/// The state that the threads share.
pub(crate) struct Shared {
    pub config: Config,
    /// Opens the envelopes of a proposed link key.
    pub secret_key: slotledger_crypto::SecretKey,
    pub genesis_committee: Committee,
    pub view: watch::Sender<View>,
    /// The HTTP thread's connection.
    pub reader: Mutex<Reader>,
    pub checkpoints: Arc<Checkpoints>,
    /// Only the HTTP thread locks it.
    pub replica: Mutex<Replica>,
    pub offline_record: Arc<Mutex<OfflineRecord>>,
    /// The state in `offline_record`. It is locked while that is written, so that writes keep their order.
    pub stored_offline_state: tokio::sync::Mutex<OfflineState>,
    pub offline_proof_key: crate::http::OfflineProofKey,
    pub wall_clock: WallClock,
    pub running_clock: RunningClock,
    pub clock_steps: Mutex<ClockSteps>,
    /// One for each running request for notes.
    pub notes_permits: Semaphore,
    /// Held by the running prediction of a series, which needs several MiB.
    pub series_permit: Arc<Semaphore>,
    /// Held while an overview is planned, which reads every household.
    pub planning_permit: Arc<Semaphore>,
    pub driver: Driver,
    pub write_queue: Arc<WriteQueue>,
    pub metrics: Metrics,
    pub failures: FailureSender,
}

impl Shared {
    /// Runs `query` on one snapshot of the database and on the view of the same height. No other request runs meanwhile.
    pub async fn query_snapshot<T>(&self, query: impl FnOnce(&View, &Reader) -> T) -> Result<T, StorageError> {
        let mut views = self.view.subscribe();
        loop {
            let height = {
                let view = views.borrow().clone();
                let reader = self.reader.lock();
                let _snapshot = reader.start_snapshot()?;
                // The database is ahead of the view while the storage thread publishes a block.
                match reader.get_height()? {
                    height if height > view.ledger.height() => height,
                    _ => return Ok(query(&view, &reader)),
                }
            };
            let _ = views.wait_for(|view| view.ledger.height() >= height).await;
        }
    }

    /// Returns [`Replica::find_lag_reason`] for the core's present `status`.
    pub fn find_lag_reason(&self, view: &View, status: &Status) -> Option<StaleReason> {
        self.replica.lock().find_lag_reason(view, status, self.driver.read_uptime_us())
    }

    /// Like [`Self::find_lag_reason`], and asks the core for its status.
    pub fn read_lag_reason(&self, view: &View) -> Option<StaleReason> {
        self.driver.get_status().and_then(|(status, _)| self.find_lag_reason(view, &status))
    }

    /// Makes the replica's state of the offline counter durable.
    pub async fn store_offline_state(&self) -> Result<(), OfflineRecordError> {
        let mut stored_state = self.stored_offline_state.lock().await;
        let (state, record) = (self.replica.lock().offline, Arc::clone(&self.offline_record));
        if state != *stored_state {
            let height = self.view.borrow().ledger.height();
            tokio::task::spawn_blocking(move || record.lock().write_state(state, height))
                .await
                .expect("the write does not panic")?;
            *stored_state = state;
        }
        Ok(())
    }

    /// Keeps the replica and the view up to date with the core. Returns only on a failure.
    pub async fn run_reviews(&self) -> Result<Infallible, NodeError> {
        tokio::select! {
            result = self.run_state_reviews() => result,
            never = self.follow_link_key() => Ok(never),
            never = self.follow_disk() => Ok(never),
        }
    }

    async fn follow_disk(&self) -> Infallible {
        let (mut previous_id, mut check_count) = (None, 0);
        loop {
            let batch_id = self.write_queue.get_active_batch_id();
            check_count = if batch_id.is_some() && batch_id == previous_id { check_count + 1 } else { 0 };
            previous_id = batch_id;
            if check_count == BLOCKED_DISK_CHECK_COUNT {
                tracing::error!("a write to the disk does not return");
            }
            let is_blocked = check_count >= BLOCKED_DISK_CHECK_COUNT;
            self.view.send_if_modified(|view| std::mem::replace(&mut view.is_disk_blocked, is_blocked) != is_blocked);
            tokio::time::sleep(DISK_CHECK_INTERVAL).await;
        }
    }

    async fn follow_link_key(&self) -> Infallible {
        loop {
            let status = self.driver.get_status().map(|(status, _)| status);
            // The replica remembers a lag for the reads after it.
            _ = status.as_ref().and_then(|status| self.find_lag_reason(&self.view.borrow().clone(), status));
            let is_missing = status.is_some_and(|status| status.is_link_key_missing);
            self.view
                .send_if_modified(|view| std::mem::replace(&mut view.is_link_key_missing, is_missing) != is_missing);
            tokio::time::sleep(LINK_KEY_CHECK_INTERVAL).await;
        }
    }

    /// Calls [`Replica::review_state`] whenever it is due.
    async fn run_state_reviews(&self) -> Result<Infallible, NodeError> {
        while self.driver.get_status().is_none() {
            tokio::time::sleep(BOOT_CHECK_INTERVAL).await;
        }
        let (mut views, mut trusted_committee) = (self.view.subscribe(), None);
        loop {
            self.update_trusted_committee(&mut trusted_committee);
            let view = views.borrow().clone();
            self.resolve_decision_loss().await?;
            self.review_state()?;
            if self.replica.lock().has_marked_scans() {
                self.query_snapshot(|view, reader| self.submit_paper_issues(view, reader)).await??;
            }
            let is_review_due = self.replica.lock().create_review_trigger(&view);
            // The wait must not keep an old state in memory.
            drop(view);
            self.store_offline_state().await?;
            let change = views.wait_for(is_review_due);
            let timeout = self.driver.get_wall_duration(REVIEW_INTERVAL_US).unwrap_or(BOOT_CHECK_INTERVAL);
            let _ = tokio::time::timeout(timeout, change).await;
        }
    }

    /// Gives the replica its `decision_loss_height`, if it lacks that and the node has recovered.
    async fn resolve_decision_loss(&self) -> Result<(), NodeError> {
        let recovery_height =
            Some(self.view.borrow()).filter(|view| view.is_recovered).map(|view| view.ledger.height());
        let Some(mut height) = recovery_height.filter(|_| self.replica.lock().decision_loss_height.is_none()) else {
            return Ok(());
        };
        if self.offline_record.lock().get_decision_loss() == DecisionLoss::BelowKeyChange {
            // The former key's node has accepted no entry since. A failed read leaves the recovery point, which is later.
            let get_change =
                |height| Some(self.reader.lock().get_committee_changes(height + 1..=u64::MAX, 1).ok()?.pop()?.0);
            let key = (self.config.index, &self.secret_key.public_key());
            height = find_key_height(&self.genesis_committee, get_change, key).ok().flatten().unwrap_or(height);
        }
        let record = Arc::clone(&self.offline_record);
        let write = tokio::task::spawn_blocking(move || record.lock().write_decision_loss(height));
        write.await.expect("the write does not panic")?;
        self.replica.lock().decision_loss_height = Some(height);
        Ok(())
    }

    /// Starts to store the view's trusted committee, unless it has `stored_hash`. After a failure, an earlier one stays trusted.
    fn update_trusted_committee(&self, stored_hash: &mut Option<Digest>) {
        let view = self.view.borrow();
        if let Some(trusted) = view.get_trusted_committee()
            && stored_hash.replace(trusted.history_hash) != Some(trusted.history_hash)
        {
            let (path, chain_id) = (self.config.secret_key_file.clone(), view.ledger.chain_id());
            tokio::task::spawn_blocking(move || {
                write_trusted_committee(&path, chain_id, trusted).unwrap_or_else(|error| tracing::warn!(%error))
            });
        }
    }

    pub fn read_clock(&self) -> HostClock {
        self.wall_clock.read_clock(self.driver.read_uptime_us())
    }

    fn submit_paper_issues(&self, view: &View, reader: &Reader) -> Result<(), StorageError> {
        let submit = |submissions: &mut Vec<_>| self.driver.submit_together(submissions);
        self.replica.lock().submit_paper_issues(view, reader, self.read_clock(), submit)
    }

    fn review_state(&self) -> Result<(), StorageError> {
        let Some((status, _)) = self.driver.get_status() else { return Ok(()) };
        let mut replica = self.replica.lock();
        let (view, clock) = (self.view.borrow().clone(), self.read_clock());
        let submit = |submission| self.driver.submit(submission);
        let review = replica.review_state(&view, &*self.reader.lock(), &status, clock, submit)?;
        let date = review.local_date;
        self.view.send_if_modified(|view| std::mem::replace(&mut view.local_date, date) != date);
        self.driver.apply_review(review);
        if replica.calendar.is_host_clock_confirmed() {
            self.wall_clock.record_confirmation();
        }
        Ok(())
    }
}
