//! Reports this depot's date to the ledger, which starts ration periods from the reports of many depots.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use slotledger_ledger::{DepotCalendar, RuleAnnouncer};

use crate::admission::{AdmissionError, NewSubmission};
use crate::runtime::{Shared, get_unix_time};
use crate::storage::StorageError;

const CHECK_INTERVAL: Duration = Duration::from_secs(60);

/// Submits a calendar entry whenever the depot's date is ahead of its committed report. Returns only on a failure.
pub(crate) async fn report_dates(shared: &Shared) -> Result<Infallible, StorageError> {
    let start = Instant::now();
    let mut calendar = DepotCalendar::default();
    let mut announcer = RuleAnnouncer::default();
    let _ = shared.view.subscribe().wait_for(|view| view.is_recovered).await;
    loop {
        let ledger = shared.view.borrow().ledger.clone();
        let unix_seconds = get_unix_time().as_secs() as i64;
        let monotonic_us = start.elapsed().as_micros() as i64;
        if let Some(entry) = calendar
            .poll_entry(&ledger, shared.config.index, unix_seconds, monotonic_us)
            .or_else(|| announcer.poll_entry(&ledger, shared.config.index, monotonic_us))
            && !shared.reader.lock().get_pending_submissions()?.iter().any(|submission| submission.id.is_none())
        {
            let new_submission =
                NewSubmission { id: None, entry, submitted_by: String::new(), first_tried_height: None };
            match shared.admission.admit_entry(shared, new_submission) {
                Ok(ticket) => tracing::info!(ticket, "calendar entry submitted"),
                Err(AdmissionError::Refused(error)) => tracing::debug!(%error, "calendar entry deferred"),
                Err(AdmissionError::Storage(error)) => return Err(error),
            }
        }
        drop(ledger);
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
}
