//! The committed entries of a period as flat rows.

use std::io::{Read, Seek};

use serde::Serialize;
use slotledger_crypto::NodeIndex;
use slotledger_ledger::{Catalog, Date, EncodedEntry, EntryKind, EntryRequest, Movement};

use super::period::{Month, Period};
use crate::archive::{Archive, ArchiveError};

/// The position of a committed entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct EntryPosition {
    /// The ledger's date after the entry's block.
    pub date: Date,
    /// The block's height.
    pub height: u64,
    /// The entry's index in the block.
    pub index: usize,
    /// The submitting depot.
    pub depot: NodeIndex,
    /// The entry's number at that depot: the target of a reversal, and the waybill number of a transfer.
    pub sequence: u64,
}

/// One entry, or one line of a basket.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct EntryRow {
    /// Where the entry is.
    #[serde(flatten)]
    pub position: EntryPosition,
    /// `applied` or `rejected`.
    pub outcome: &'static str,
    /// The base unit of `quantity`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unit: Option<String>,
    /// The entry's fields.
    #[serde(flatten)]
    pub request: EntryRequest,
}

impl EntryRow {
    /// The CSV header.
    pub const COLUMNS: &[&str] = &[
        "date",
        "height",
        "index",
        "depot",
        "sequence",
        "outcome",
        "kind",
        "item",
        "quantity",
        "unit",
        "household",
        "counterparty",
        "recipient",
        "lot",
        "expires_on",
        "waybill",
        "loss_reason",
        "reason_code",
        "book_quantity",
        "target_sequence",
        "new_card",
    ];
}

/// A committed entry with its results.
pub(super) struct CommittedEntry<'a> {
    pub position: EntryPosition,
    pub entry: &'a EncodedEntry,
    pub is_applied: bool,
    pub movements: &'a [Movement],
}

/// Calls `visit` in ledger order for the entries of `period` that `depot`, or any depot, submitted.
pub(super) fn for_each_entry<E: From<ArchiveError>>(
    archive: &Archive<impl Read + Seek>,
    period: &Period,
    depot: Option<NodeIndex>,
    mut visit: impl FnMut(CommittedEntry) -> Result<(), E>,
) -> Result<(), E> {
    period.check_depot(depot)?;
    let mut next_sequences = period.earlier_totals.entry_counts.clone();
    for segment in period.segments {
        for block in archive.read_blocks(segment)? {
            let mut movements = &block.movements[..];
            let entries = block.certified.block.iter_entries().zip(&block.applied_flags);
            for (index, ((entry_depot, entry), &is_applied)) in entries.enumerate() {
                let movement_count = movements.iter().take_while(|movement| movement.entry_index == index).count();
                let entry_movements;
                (entry_movements, movements) = movements.split_at(movement_count);
                if depot.is_some_and(|depot| depot != entry_depot) {
                    continue;
                }
                let next_sequence = next_sequences.entry(entry_depot).or_default();
                let sequence = std::mem::replace(next_sequence, next_sequence.saturating_add(1));
                let (date, height) = (segment.summary.date, block.height());
                let position = EntryPosition { date, height, index, depot: entry_depot, sequence };
                visit(CommittedEntry { position, entry, is_applied, movements: entry_movements })?;
            }
        }
    }
    Ok(())
}

/// Calls `write_row` for the entries of `month` and `depot`, or of all. It omits boot, calendar and admin entries.
pub fn for_each_entry_row<E: From<ArchiveError>>(
    archive: &Archive<impl Read + Seek>,
    month: Option<Month>,
    depot: Option<NodeIndex>,
    mut write_row: impl FnMut(EntryRow) -> Result<(), E>,
) -> Result<(), E> {
    let catalog = archive.get_catalog();
    for_each_entry(archive, &Period::select(archive, month)?, depot, |entry| {
        let outcome = if entry.is_applied { "applied" } else { "rejected" };
        split_lines(EntryRequest::from_entry(entry.entry, catalog)).into_iter().try_for_each(|request| {
            write_row(EntryRow { position: entry.position, outcome, unit: get_unit(&request, catalog), request })
        })
    })
}

fn split_lines(mut request: EntryRequest) -> Vec<EntryRequest> {
    if matches!(request.kind, EntryKind::Boot | EntryKind::Calendar | EntryKind::Admin) {
        return Vec::new();
    }
    let Some(lines) = request.lines.take() else { return vec![request] };
    let requests = lines.into_iter().map(|line| EntryRequest {
        item: Some(line.item),
        quantity: Some(line.quantity),
        lot: line.lot,
        ..request.clone()
    });
    requests.collect()
}

fn get_unit(request: &EntryRequest, catalog: &Catalog) -> Option<String> {
    Some(catalog.get_item(catalog.find_item(request.item.as_ref()?)?)?.unit.clone())
}
