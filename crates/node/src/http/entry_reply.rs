//! Describes a submission, with what it did and what reversed it.

use slotledger_crypto::NodeIndex;
use slotledger_http_api::{EntryMovement, EntryReply, EntryStatus, Handover, OfflineOutcome, ReversedBy, Verdict};
use slotledger_ledger::{
    DepotStatus, EncodedEntry, EntryKind, EntryRequest, Ledger, Movement, MovementKind, Rejection,
};
use slotledger_replica::{JudgedEntry, Submission, SubmissionState, decide_handover};

use super::reading::ReadSnapshot;
use crate::storage::{Reader, StorageError, SubmissionFilter};

const MAX_COMPARED_ENTRY_COUNT: u32 = 200;
const MAX_EQUAL_ENTRY_COUNT: usize = 8;
const REMOVAL_REASON: &str = "officers removed this depot before the entry committed, so it is not in the ledger";
const KEY_REPLACEMENT_REASON: &str = "officers replaced this node's key before the entry committed; repeat it with the \
    same id at the node with the depot's new key, which applies it once and has its outcome; send this reply's \
    Slotledger-Height as first_tried_height";

/// Returns why the node of `depot` will learn the outcome of none of its pending entries.
pub(super) fn find_eviction_reason(reading: &ReadSnapshot, depot: NodeIndex) -> Option<&'static str> {
    let ledger = &reading.ledger;
    let is_removed = !ledger.committee().members().contains(depot)
        && ledger.get_depots().get(usize::from(depot)).is_some_and(|view| view.status == DepotStatus::Removed);
    is_removed.then_some(REMOVAL_REASON).or(reading.is_key_replaced.then_some(KEY_REPLACEMENT_REASON))
}

/// Returns the reply for a pending `entry` that has neither a ticket nor a time.
pub(super) fn create_reply(
    id: String,
    entry: EntryRequest,
    submitted_by: String,
    reading: &ReadSnapshot,
) -> EntryReply {
    EntryReply {
        id,
        source: None,
        status: EntryStatus::Pending,
        handover: Handover::default(),
        decision: None,
        offline_outcome: None,
        is_provisional: false,
        equal_sequences: Vec::new(),
        verdict: Verdict::default(),
        height: None,
        index: None,
        sequence: None,
        accepted_sequence: None,
        accepted_date: None,
        date: None,
        movements: None,
        predicted_movements: None,
        reversed_by: None,
        expired_lot: None,
        ticket: 0,
        submitted_by,
        submitted_unix_ms: 0,
        committed_unix_ms: None,
        created_unix_ms: None,
        clock_step_s: None,
        stale: reading.stale_reason.is_some(),
        counterparty_name: entry.counterparty.map(|depot| reading.ledger.catalog().get_depot_name(depot)),
        entry,
    }
}

/// Describes `submission`. `reader` and `reading` must be at the same height.
pub(super) fn describe_submission(
    reader: &Reader,
    depot: NodeIndex,
    submission: Submission,
    reading: &ReadSnapshot,
) -> Result<EntryReply, StorageError> {
    let ledger = &reading.ledger;
    let effects = reader.get_effects(&submission)?;
    let movements = effects.as_ref().map_or(&[][..], |effects| &effects.movements);
    let entry = submission.describe_entry(ledger, movements);
    let submitted_by = match submission.id {
        Some(_) => submission.submitted_by.clone(),
        None => ledger.get_submitter(depot, &submission.entry).unwrap_or_default(),
    };
    let mut reply = EntryReply {
        source: submission.source.clone(),
        accepted_sequence: submission.context.accepted_at.map(|accepted_at| accepted_at.sequence),
        accepted_date: submission.context.accepted_at.map(|accepted_at| accepted_at.date),
        ticket: submission.ticket,
        submitted_unix_ms: submission.submitted_unix_ms,
        committed_unix_ms: submission.context.committed_unix_ms,
        created_unix_ms: submission.context.created_unix_ms,
        ..create_reply(submission.id.clone().unwrap_or_default(), entry, submitted_by, reading)
    };
    match &submission.state {
        SubmissionState::Committed(position, outcome) => {
            (reply.status, reply.verdict) = (EntryStatus::Committed, Verdict::new(outcome, ledger.catalog()));
            (reply.height, reply.index) = (Some(position.height), Some(position.index as u64));
            reply.sequence = Some(position.sequence);
            if submission.is_cancelled_scan() {
                reply.verdict.reason = Some("the scan was withdrawn, so the node has cancelled it".into());
            }
            if let Some(effects) = &effects {
                reply.verdict = reply.verdict.with_movements(&effects.movements, ledger.catalog());
                (reply.date, reply.movements) =
                    (Some(effects.date), Some(describe_movements(movements.to_vec(), ledger)));
            }
            reply.expired_lot = ledger.find_expired_lot(depot, position.sequence, reading.date);
            reply.reversed_by = find_reversal(reader, ledger, depot, position.sequence)?;
            if outcome.is_applied() && is_change_undone(reader, ledger, depot, &reply)? {
                reply.reversed_by.get_or_insert(ReversedBy { sequence: None, height: None, reason_code: None });
            }
            // Only the state's bounded log can show that no reversal is in a later gap.
            reply.stale |= outcome.is_applied()
                && reply.reversed_by.is_none()
                && !matches!(reply.entry.kind, EntryKind::Reverse | EntryKind::Admin)
                && reading.find_gap_with_own_entries().is_some_and(|gap| gap.last_height > position.height)
                && !ledger.has_undo_record(depot, position.sequence);
        }
        SubmissionState::Unknown => {
            reply.status = EntryStatus::Unknown;
            if !reply.id.is_empty() {
                reply.equal_sequences = list_equal_sequences(reader, reading, &submission.entry, &reply.entry)?;
            }
        }
        SubmissionState::Pending => {
            if let Some(reason) = find_eviction_reason(reading, depot) {
                (reply.status, reply.verdict.reason) = (EntryStatus::Unknown, Some(reason.into()));
                reply.is_provisional = reason == KEY_REPLACEMENT_REASON;
            }
        }
    }
    let judged_entry = JudgedEntry {
        ledger,
        depot,
        date: reading.date,
        submission: Some(&submission),
        sequence: reply.sequence,
        movements,
        is_undone: reply.reversed_by.is_some(),
        is_stale: reply.stale,
        eviction_reason: find_eviction_reason(reading, depot),
    };
    (reply.handover, reply.decision) = decide_handover(&judged_entry, reader)?;
    // A program that does not read `handover` must not hand over these goods either.
    reply.stale |= reply.decision.is_some() && reply.is_applied() && reply.reversed_by.is_none();
    if reply.entry.is_offline {
        reply.offline_outcome = match reply.status {
            EntryStatus::Pending => {
                Some(if reply.handover.is_allowed { OfflineOutcome::HandOver } else { OfflineOutcome::Stored })
            }
            _ if reply.verdict.rejection_code.as_deref() == Some(Rejection::NothingToWithdraw.code()) => None,
            _ if reply.is_applied() || ledger.is_offline_entry_booked(depot, &submission.entry) => {
                Some(OfflineOutcome::Booked)
            }
            _ => None,
        };
    }
    Ok(reply)
}

/// Returns the numbers of the latest unmatched entries that equal `entry`, unless a gap may hide a later one.
fn list_equal_sequences(
    reader: &Reader,
    reading: &ReadSnapshot,
    entry: &EncodedEntry,
    request: &EntryRequest,
) -> Result<Vec<u64>, StorageError> {
    let gap_height = reading.find_gap_with_own_entries().map_or(0, |gap| gap.last_height);
    let filter = SubmissionFilter {
        is_without_id: true,
        is_without_card: request.household.is_none() && SubmissionFilter::has_goods(entry),
        limit: MAX_COMPARED_ENTRY_COUNT,
        ..SubmissionFilter::for_card(&reading.ledger, request.household)
    };
    let content = entry.to_content();
    let equal_entries = reader.search_submissions(&filter)?.into_iter().filter(|it| it.entry.to_content() == content);
    let positions = equal_entries.filter_map(|equal_entry| match equal_entry.state {
        SubmissionState::Committed(position, _) if position.height > gap_height => Some(position.sequence),
        _ => None,
    });
    Ok(positions.take(MAX_EQUAL_ENTRY_COUNT).collect())
}

fn find_reversal(
    reader: &Reader,
    ledger: &Ledger,
    depot: NodeIndex,
    target: u64,
) -> Result<Option<ReversedBy>, StorageError> {
    Ok(match reader.get_reversal(target)? {
        Some(reversal) => Some(ReversedBy {
            sequence: Some(reversal.sequence),
            height: Some(reversal.height),
            reason_code: reversal.reason,
        }),
        // The state also has the recent reversals in a gap of the history.
        None => ledger.get_reversing_sequence(depot, target).map(|sequence| ReversedBy {
            sequence: Some(sequence),
            height: None,
            reason_code: None,
        }),
    })
}

/// Returns whether the applied entry of `reply` changed a card or a household, and that change no longer stands.
fn is_change_undone(
    reader: &Reader,
    ledger: &Ledger,
    depot: NodeIndex,
    reply: &EntryReply,
) -> Result<bool, StorageError> {
    if reply.entry.kind != EntryKind::ReplaceCard {
        let is_change =
            matches!(reply.entry.kind, EntryKind::Register | EntryKind::SplitHousehold | EntryKind::MergeHousehold);
        let change = reply.sequence.zip(reply.entry.new_card.or(reply.entry.household)).filter(|_| is_change);
        return Ok(change.is_some_and(|(sequence, card)| ledger.is_change_undone(depot, sequence, card)));
    }
    let Some((old_card, new_card)) = reply.entry.household.zip(reply.entry.new_card) else { return Ok(false) };
    if ledger.get_replacement(old_card) != Some((new_card, depot)) {
        return Ok(true);
    }
    // A card is replaced again only after its earlier replacement was undone.
    let is_later_replacement = |submission: Submission| {
        let entry = ledger.describe_entry(&submission.entry);
        matches!(&submission.state, SubmissionState::Committed(_, outcome) if outcome.is_applied())
            && submission.get_sequence() > reply.sequence
            && (entry.household, entry.new_card) == (Some(old_card), Some(new_card))
    };
    for is_without_id in [false, true] {
        let filter = SubmissionFilter { is_without_id, ..SubmissionFilter::for_card(ledger, Some(old_card)) };
        if reader.search_submissions(&filter)?.into_iter().any(is_later_replacement) {
            return Ok(true);
        }
    }
    Ok(false)
}

pub(super) fn describe_movements(movements: Vec<Movement>, ledger: &Ledger) -> Vec<EntryMovement> {
    // A count adjustment with a counterparty is what a return takes from the stock of a departed receiver.
    let is_own =
        |movement: &Movement| movement.kind != MovementKind::CountAdjustment || movement.counterparty.is_none();
    let changes = movements.into_iter().filter(|movement| !movement.kind.is_marker()).filter(is_own);
    changes.map(|movement| describe_movement(movement, ledger)).collect()
}

pub(super) fn describe_movement(movement: Movement, ledger: &Ledger) -> EntryMovement {
    let Movement { item, kind, is_reversal, quantity, lot, counterparty, .. } = movement;
    let item = &ledger.catalog().items[usize::from(item)];
    EntryMovement {
        kind,
        item: item.code.clone(),
        item_name: item.get_name().into(),
        quantity,
        lot,
        counterparty,
        is_reversal,
    }
}
