//! The writes that wait for the storage thread. All that accumulate during one sync share the next.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use slotledger_replica::WriteBatch;

/// Hands batches to the storage thread without blocking the caller.
pub(crate) struct WriteQueue {
    /// `None` once the queue is closed.
    batch: Mutex<Option<WriteBatch>>,
    changed: Condvar,
    /// Advances before and after each wait of the storage thread, so it is even while that thread uses the disk.
    progress: AtomicU64,
}

impl WriteQueue {
    pub fn new() -> Self {
        Self { batch: Mutex::new(Some(WriteBatch::default())), changed: Condvar::new(), progress: AtomicU64::new(0) }
    }

    pub fn push_batch(&self, later: WriteBatch) {
        if let Some(batch) = &mut *self.batch.lock() {
            batch.append_batch(later);
            self.changed.notify_one();
        }
    }

    /// Waits up to `timeout` for writes and takes all of them. Returns `None` once the queue is closed.
    pub fn take_batch(&self, timeout: Duration) -> Option<WriteBatch> {
        let mut batch = self.batch.lock();
        self.progress.fetch_add(1, Ordering::Relaxed);
        self.changed.wait_while_for(&mut batch, |batch| batch.as_ref().is_some_and(WriteBatch::is_empty), timeout);
        self.progress.fetch_add(1, Ordering::Relaxed);
        batch.as_mut().map(std::mem::take)
    }

    /// Returns a number that identifies the batch which the storage thread is writing, or `None` while it waits.
    pub fn get_active_batch_id(&self) -> Option<u64> {
        Some(self.progress.load(Ordering::Relaxed)).filter(|progress| progress.is_multiple_of(2))
    }

    pub fn is_closed(&self) -> bool {
        self.batch.lock().is_none()
    }

    /// Drops the waiting writes, as a power cut would. Nobody was told that they are durable.
    pub fn close_queue(&self) {
        *self.batch.lock() = None;
        self.changed.notify_one();
    }
}
