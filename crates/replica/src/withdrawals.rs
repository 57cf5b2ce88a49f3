//! Gives each withdrawal the sequence number of the scan that it names by id.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use slotledger_core_api::SubmissionNumber;
use slotledger_crypto::NodeIndex;
use slotledger_http_api::DecisionKind;
use slotledger_ledger::{EncodedEntry, Entry, Ledger, Line, NO_TARGET, Outcome, QueuePreview};

use crate::records::{Candidate, ScanDecision, Submission, SubmissionState};
use crate::store::Store;
use crate::view::View;

/// The undo log has room for the records of entries of this total size, which are up to a few times as large. A withdrawal
/// further behind its scan may come too late.
const MAX_WITHDRAWAL_DISTANCE_BYTES: usize = 16 * 1024;
/// A smaller entry counts as this large, since the log is also bounded in entries.
const MIN_ENTRY_BYTES: usize = 16;

/// Returns the final entry of each withdrawal in `pending_submissions` whose scan has a result, and of each cancelled scan.
pub(crate) fn resolve_withdrawals<S: Store>(
    view: &View,
    store: &S,
    pending_submissions: &[Submission],
) -> Result<Vec<(SubmissionNumber, EncodedEntry)>, S::Error> {
    let cancelled_scans = list_cancelled_scans(pending_submissions).into_iter().map(|it| &pending_submissions[it]);
    let mut entries = Vec::from_iter(cancelled_scans.map(|scan| (scan.ticket, EncodedEntry::create_cancellation())));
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
    let cancelled_indexes = list_cancelled_scans(submissions);
    for &index in &cancelled_indexes {
        submissions[index].entry = EncodedEntry::create_cancellation();
    }
    for index in 0..submissions.len() {
        let withdrawal = &submissions[index];
        let Some(target_id) = withdrawal.get_withdrawn_id() else { continue };
        let sequence = match submissions[..index].iter().position(|it| it.id.as_deref() == Some(target_id)) {
            Some(scan_index) if cancelled_indexes.contains(&scan_index) => NO_TARGET,
            Some(scan_index) => view.ledger.get_next_sequence(view.depot) + scan_index as u64,
            None => find_target(view, store, withdrawal)?.unwrap_or(NO_TARGET),
        };
        submissions[index].entry = withdrawal.entry.with_target(sequence);
    }
    Ok(())
}

/// Returns the indexes of the scans in `queue` that are replaced on air, because their withdrawals could come too late.
fn list_cancelled_scans(queue: &[Submission]) -> Vec<usize> {
    let find_scan = |(index, withdrawal): (usize, &Submission)| {
        // The goods of such a scan have left, so it must keep the allowance from later scans. Its replacement was admitted
        // only if the withdrawal comes in time.
        let is_given = withdrawal.decision.as_ref()?.kind == DecisionKind::Given;
        let target_id = withdrawal.get_withdrawn_id().filter(|_| !is_given)?;
        let scan_index = queue[..index].iter().position(|it| it.id.as_deref() == Some(target_id))?;
        let scan = Some(&queue[scan_index])
            .filter(|scan| scan.entry.is_scan() && exceeds_undo_log(&queue[scan_index..index]))?;
        // A count that was ordered against the scan is rejected if that scan gets another outcome.
        let scan_entry = scan.entry.decode();
        let is_count_of_goods = |submission: &Submission| {
            let entry = submission.entry.decode();
            let has_item = |line: &Line| scan_entry.get_lines().iter().any(|it| it.item == line.item);
            matches!(entry, Entry::Count(_)) && entry.get_lines().iter().any(has_item)
        };
        (!queue[scan_index..index].iter().any(is_count_of_goods)).then_some(scan_index)
    };
    queue.iter().enumerate().filter_map(find_scan).collect()
}

fn exceeds_undo_log(submissions: &[Submission]) -> bool {
    let sizes = submissions.iter().map(|submission| submission.entry.as_bytes().len().max(MIN_ENTRY_BYTES));
    sizes.sum::<usize>() > MAX_WITHDRAWAL_DISTANCE_BYTES
}

/// Returns the sequence number of the scan of `withdrawal`, or [`NO_TARGET`]. It is `None` while that scan is pending.
fn find_target<S: Store>(view: &View, store: &S, withdrawal: &Submission) -> Result<Option<u64>, S::Error> {
    let scan = withdrawal.get_withdrawn_id().map_or(Ok(None), |id| store.find_submission(id))?;
    let scan = scan.filter(|scan| scan.ticket < withdrawal.ticket);
    let skipped_sequence = match scan.as_ref().map(|scan| (scan, &scan.state)) {
        Some((_, SubmissionState::Pending)) => return Ok(None),
        Some((scan, _)) if scan.is_cancelled_scan() => return Ok(Some(NO_TARGET)),
        Some((_, SubmissionState::Committed(position, _))) => return Ok(Some(position.sequence)),
        Some((scan, SubmissionState::Unknown)) => match find_offline_handover(view, store, &scan.entry)? {
            None => find_skipped_scan(view, scan, withdrawal),
            sequence => return Ok(sequence),
        },
        None => None,
    };
    // A device of release 0.4.0 resends no id, and the scan may have committed from a lost disk or in a skipped block.
    // It is then no other submission of this disk.
    let next_sequence = view.ledger.get_next_sequence(view.depot);
    Ok(Some(match view.ledger.predict_withdrawn_sequence(view.depot, &withdrawal.entry).or(skipped_sequence) {
        Some(sequence) if sequence < next_sequence && !store.has_submission(sequence)? => sequence,
        _ => NO_TARGET,
    }))
}

/// Returns the sequence number of the unmatched entry that has booked `handover`, if that is an offline one.
fn find_offline_handover<S: Store>(view: &View, store: &S, handover: &EncodedEntry) -> Result<Option<u64>, S::Error> {
    let (ledger, mut sequence) = (&view.ledger, None);
    let mut visit = |Candidate { submission: Submission { id, entry, state, .. }, .. }| match state {
        // A node from an image may have given the tag to other content.
        SubmissionState::Committed(position, Outcome::Applied)
            if id.is_none()
                && entry.get_offline_tag() == handover.get_offline_tag()
                && entry.to_content() == handover.to_content() =>
        {
            sequence = Some(position.sequence);
            ControlFlow::Break(())
        }
        _ => ControlFlow::Continue(()),
    };
    if ledger.is_offline_entry_booked(view.depot, handover) {
        store.visit_candidates(ledger, ledger.describe_entry(handover).household, &mut visit)?;
    }
    Ok(sequence)
}

/// Returns how often the entries of `preview` pause for a commit, because a withdrawal needs the number of its scan.
pub(crate) fn count_pauses(view: &View, preview: &QueuePreview) -> usize {
    let first_sequence = view.ledger.get_next_sequence(view.depot);
    let (mut batch_sequence, mut pause_count) = (first_sequence, 0);
    for (sequence, entry) in (first_sequence..).zip(preview.iter_entries()) {
        if entry.get_reversed_sequence().is_some_and(|target| (batch_sequence..sequence).contains(&target)) {
            (batch_sequence, pause_count) = (sequence, pause_count + 1);
        }
    }
    pause_count
}

/// Returns the sequence number that `scan` had in the queue of `withdrawal`, if that entry is an issue to its household
/// or is reversed already.
fn find_skipped_scan(View { ledger, depot, .. }: &View, scan: &Submission, withdrawal: &Submission) -> Option<u64> {
    let (first_sequence, predicted_sequence) = withdrawal.decision.as_ref()?.queue_position?;
    let count_generated = |sequence| ledger.count_generated_entries(*depot, sequence);
    let is_position = |&it: &u64| it == predicted_sequence + count_generated(first_sequence) - count_generated(it + 1);
    let sequence = (predicted_sequence..).find(is_position)?;
    // The withdrawal is from a backup, and has committed since. The ledger rejects this copy and names that cause.
    if ledger.get_reversing_sequence(*depot, sequence).is_some() {
        return Some(sequence);
    }
    let find_household = |card: Option<_>| ledger.find_household_number(card?, None);
    let household = find_household(ledger.find_issued_goods(*depot, sequence)?.card)?;
    (find_household(ledger.describe_entry(&scan.entry).household) == Some(household)).then_some(sequence)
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
