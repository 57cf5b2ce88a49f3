//! The committed entries of a period as flat rows.

use std::io::{Read, Seek};

use serde::Serialize;
use slotledger_crypto::NodeIndex;
use slotledger_ledger::{EntryRequest, Movement, MovementKind, Quantity};

use super::{
    fields::EntryPosition,
    period::{Month, Period},
    scan::{CommittedEntry, Scanner},
};
use crate::archive::{Archive, ArchiveError};

/// One entry, or one line and lot of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[allow(missing_docs, reason = "docs/records.md defines the columns")]
pub struct EntryRow {
    #[serde(flatten)]
    pub position: EntryPosition,
    pub depot: NodeIndex,
    pub sequence: u64,
    pub outcome: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unit: Option<String>,
    #[serde(flatten)]
    pub request: EntryRequest,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub submitted_by: Option<String>,
    pub depot_name: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub item_name: Option<String>,
}

impl EntryRow {
    /// The CSV header.
    pub const COLUMNS: &str = "date,height,index,depot,sequence,outcome,kind,item,quantity,unit,household,counterparty,\
                               recipient,lot,expires_on,waybill,loss_reason,reason_code,book_quantity,target_sequence,\
                               new_card,issued_on,reference,submitted_by,depot_name,item_name,occurred_on,counted_on,\
                               supplier,has_unbooked_documents,size,text";
}

/// Calls `write_rows` with consecutive entries of `month` and `depot`, or of all. It omits operations and nodes' own entries.
pub fn for_each_entry_chunk<E: From<ArchiveError>>(
    archive: &Archive<impl Read + Seek>,
    month: Option<Month>,
    depot: Option<NodeIndex>,
    write_rows: impl FnMut(Vec<EntryRow>) -> Result<(), E>,
) -> Result<(), E> {
    let (scanner, period) = (Scanner::new(archive)?, Period::select(archive, month)?);
    period.check_depot(depot)?;
    let (ledger, catalog) = (&scanner.ledger, archive.get_catalog());
    let add_rows = |entry: &CommittedEntry, rows: &mut Vec<EntryRow>| {
        if !entry.entry.is_dated() || depot.is_some_and(|depot| depot != entry.depot) {
            return;
        }
        let (request, submitter) = entry.describe(ledger);
        for request in split_lots(split_lines(request), entry.movements) {
            let item = request.item.as_ref().and_then(|code| catalog.get_item(catalog.find_item(code)?));
            rows.push(EntryRow {
                position: entry.position,
                depot: entry.depot,
                sequence: (entry.get_sequence)(),
                outcome: if entry.is_applied { "applied" } else { "rejected" },
                unit: item.map(|item| item.unit.clone()),
                request,
                submitted_by: submitter.clone(),
                depot_name: catalog.get_depot_name(entry.depot),
                item_name: item.map(|item| item.get_name().to_owned()),
            });
        }
    };
    scanner.for_each_chunk(period.get_segment_indexes(), None, add_rows, write_rows)
}

fn split_lines(mut request: EntryRequest) -> Vec<EntryRequest> {
    let Some(lines) = request.lines.take().filter(|lines| !lines.is_empty()) else { return vec![request] };
    let requests = lines.into_iter().map(|line| EntryRequest {
        item: Some(line.item),
        quantity: Some(line.quantity),
        lot: line.lot,
        ..request.clone()
    });
    requests.collect()
}

/// Replaces each of `lines` with one for each lot that the ledger picked. `movements` follow the order of the lines.
fn split_lots(lines: Vec<EntryRequest>, movements: &[Movement]) -> Vec<EntryRequest> {
    if movements.iter().all(|movement| movement.lot.is_none()) {
        return lines;
    }
    let mut movements = movements.iter().filter(|movement| {
        !matches!(movement.kind, MovementKind::TransitLoss | MovementKind::CountAdjustment)
            && !movement.kind.is_marker()
    });
    let mut parts = Vec::new();
    for line in lines {
        let mut remaining_quantity = if let Some(Quantity::BaseUnits(quantity)) = line.quantity { quantity } else { 0 };
        let first_part_index = parts.len();
        while remaining_quantity > 0
            && let Some(Movement { quantity, lot, .. }) = movements.next()
        {
            remaining_quantity = remaining_quantity.saturating_sub(quantity.unsigned_abs());
            parts.push(EntryRequest {
                quantity: Some(quantity.unsigned_abs().into()),
                lot: lot.clone(),
                ..line.clone()
            });
        }
        if parts.len() == first_part_index {
            parts.push(line);
        }
    }
    parts
}
