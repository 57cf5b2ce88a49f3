//! Gives each withdrawal the sequence number of the scan that it names by id.

use std::collections::BTreeMap;

use slotledger_core_api::SubmissionNumber;
use slotledger_crypto::NodeIndex;
use slotledger_http_api::DecisionKind;
use slotledger_ledger::{EncodedEntry, Ledger, NO_TARGET};

use crate::records::{ScanDecision, Submission, SubmissionState};
use crate::store::Store;
use crate::view::View;

/// Returns the final entry of each withdrawal in `pending_submissions` whose scan has a result.
pub(crate) fn resolve_withdrawals<S: Store>(
    view: &View,
    store: &S,
    pending_submissions: &[Submission],
) -> Result<Vec<(SubmissionNumber, EncodedEntry)>, S::Error> {
    let mut entries = Vec::new();
    for withdrawal in pending_submissions.iter().filter(|it| view.is_recovered && it.entry.is_withdrawal()) {
        let target = find_target(view, store, withdrawal)?;
        entries.extend(target.map(|sequence| (withdrawal.ticket, withdrawal.entry.with_target(sequence))));
    }
    Ok(entries)
}

/// Gives the withdrawals in the whole queue `submissions` the targets that they have if that queue commits next.
pub(crate) fn predict_targets<S: Store>(
    view: &View,
    store: &S,
    submissions: &mut [Submission],
) -> Result<(), S::Error> {
    for index in 0..submissions.len() {
        let withdrawal = &submissions[index];
        let Some(target_id) = withdrawal.get_withdrawn_id() else { continue };
        let sequence = match submissions[..index].iter().position(|it| it.id.as_deref() == Some(target_id)) {
            Some(scan_index) => view.ledger.get_next_sequence(view.depot) + scan_index as u64,
            None => find_target(view, store, withdrawal)?.unwrap_or(NO_TARGET),
        };
        submissions[index].entry = withdrawal.entry.with_target(sequence);
    }
    Ok(())
}

/// Returns the sequence number of the scan of `withdrawal`, or [`NO_TARGET`]. It is `None` while that scan is pending.
fn find_target<S: Store>(view: &View, store: &S, withdrawal: &Submission) -> Result<Option<u64>, S::Error> {
    let scan = withdrawal.get_withdrawn_id().map_or(Ok(None), |id| store.find_submission(id))?;
    match scan.filter(|scan| scan.ticket < withdrawal.ticket).map(|scan| scan.state) {
        Some(SubmissionState::Pending) => return Ok(None),
        Some(SubmissionState::Committed(position, _)) => return Ok(Some(position.sequence)),
        Some(SubmissionState::Unknown) | None => {}
    }
    // A device of release 0.4.0 resends no id, and the scan may have committed from a lost disk or in a skipped block.
    // It is then no other submission of this disk.
    let next_sequence = view.ledger.get_next_sequence(view.depot);
    Ok(Some(match view.ledger.predict_withdrawn_sequence(view.depot, &withdrawal.entry) {
        Some(sequence) if sequence < next_sequence && !store.has_submission(sequence)? => sequence,
        _ => NO_TARGET,
    }))
}

/// Returns the withdrawals in `pending_submissions` that name their scan only by its position, each with that scan's id.
/// `find_committed` returns the submission with a sequence number.
pub fn link_withdrawals<E>(
    ledger: &Ledger,
    depot: NodeIndex,
    pending_submissions: &[Submission],
    find_committed: impl Fn(u64) -> Result<Option<Submission>, E>,
) -> Result<Vec<Submission>, E> {
    let client_submissions = pending_submissions.iter().filter(|it| !it.entry.decode().is_system());
    let queued_submissions = BTreeMap::from_iter((ledger.get_next_sequence(depot)..).zip(client_submissions));
    let mut withdrawals = Vec::new();
    for withdrawal in pending_submissions.iter().filter(|it| it.decision.is_none()) {
        let Some(sequence) = ledger.predict_withdrawn_sequence(depot, &withdrawal.entry) else { continue };
        let scan =
            queued_submissions.get(&sequence).map_or_else(|| find_committed(sequence), |&it| Ok(Some(it.clone())))?;
        let target_id = scan.filter(|scan| scan.entry.is_scan()).and_then(|scan| scan.id);
        withdrawals.extend(target_id.map(|target_id| Submission {
            decision: Some(ScanDecision::new(&target_id, DecisionKind::Withdrawn)),
            ..withdrawal.clone()
        }));
    }
    Ok(withdrawals)
}
