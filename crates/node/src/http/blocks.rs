//! Reads of committed blocks and of what is needed to verify them.

use async_stream::try_stream;
use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use slotledger_http_api::{AtHeight, BlockEntry, BlockReply, CommitteeChangeReply, CommitteeChanges, Verdict};
use slotledger_ledger::CommitProof;
use utoipa::IntoParams;

use super::extract::{PathParameter, QueryParameters, SharedState};
use super::problem::{Problem, query_storage};
use super::reading::{ReadParameters, ReadSnapshot, Readable, describe_gap};
use super::row_stream::stream_rows;
use crate::status::to_history_gap;

const MAX_HISTORY_BLOCKS: u64 = 10_000;
/// A reply ends with the block that reaches this size.
const MAX_HISTORY_BYTES: usize = 1 << 20;

/// Get a block with its certificate
///
/// Each of `entries` also has the fields of an `EntryRequest`.
#[utoipa::path(get, path = "/v1/blocks/{height}", params(("height" = u64, Path), ReadParameters), responses(
    (status = 200, description = "The block", body = BlockReply),
    (status = 404, description = "The node has no block at this height"),
    (status = 410, description = "The height is in a gap of this node's history"),
))]
pub(super) async fn get_block(
    State(shared): SharedState,
    PathParameter(height): PathParameter<u64>,
    _: Readable,
) -> Result<impl IntoResponse, Problem> {
    let reading = ReadSnapshot::from(&*shared.view.borrow());
    let ledger = &reading.ledger;
    if !(1..=ledger.height()).contains(&height) {
        return Err(Problem::not_found(format!("no block {height}; the node has heights 1 to {}", ledger.height())));
    }
    check_gaps(&reading, height)?;
    let stored = query_storage(&shared, |reader| reader.get_existing_block(height))?;
    let entries = stored.block.block.iter_entries().enumerate().map(|(index, (depot, entry))| BlockEntry {
        index,
        depot,
        encoded: entry.clone(),
        entry: ledger.describe_executed_entry(entry, stored.get_movements(index)),
        verdict: Verdict::new(stored.get_outcome(index), ledger.catalog()),
        depot_name: ledger.catalog().get_depot_name(depot),
        submitted_by: ledger.get_submitter(depot, entry),
    });
    let reply = BlockReply {
        height,
        block_hash: hex::encode(stored.block.block_hash),
        state_root: hex::encode(stored.block.state_root),
        stale: reading.stale_reason.is_some(),
        header: query_storage(&shared, |reader| reader.get_header(&stored, &ledger.chain_id()))?,
        entries: entries.collect(),
        salt: stored.salt,
        certificate: stored.block.certificate,
    };
    Ok((reading.get_height_header(), Json(reply)))
}

/// Refuses a `height` that the node skipped by installing a checkpoint.
fn check_gaps(reading: &ReadSnapshot, height: u64) -> Result<(), Problem> {
    let gap = reading.gaps.iter().find(|gap| gap.contains(height));
    gap.map_or(Ok(()), |gap| Err(Problem::new(StatusCode::GONE, describe_gap(gap))))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct HistoryParameters {
    /// The first height: 1 by default.
    from_height: Option<u64>,
    /// The largest number of blocks. The default and the maximum are 10,000.
    limit: Option<u64>,
}

/// Export consecutive blocks
///
/// For each block the body has a 32-bit big-endian length and the block's binary encoding. It ends at `limit`, at
/// about 1 MiB, before a gap or at the node's height, which is in the header `Slotledger-Height`. A block can have
/// several valid certificates, so compare blocks by their hashes.
#[utoipa::path(get, path = "/v1/history", params(HistoryParameters, ReadParameters), responses(
    (status = 200, description = "The blocks", content_type = "application/octet-stream"),
    (status = 410, description = "`from_height` is in a gap of this node's history"),
))]
pub(super) async fn get_history(
    State(shared): SharedState,
    QueryParameters(HistoryParameters { from_height, limit }): QueryParameters<HistoryParameters>,
    _: Readable,
) -> Result<impl IntoResponse, Problem> {
    let reading = ReadSnapshot::from(&*shared.view.borrow());
    let from_height = from_height.unwrap_or(1).max(1);
    check_gaps(&reading, from_height)?;
    let heights = (from_height..=reading.ledger.height()).take_while(|&height| check_gaps(&reading, height).is_ok());
    // Without an await in this loop, only one body at a time is outside the reply budget.
    let mut body = Vec::new();
    for height in heights.take(limit.unwrap_or(u64::MAX).min(MAX_HISTORY_BLOCKS) as usize) {
        let bytes = query_storage(&shared, |reader| reader.get_existing_block(height))?.block.to_bytes();
        body.extend((bytes.len() as u32).to_be_bytes());
        body.extend(bytes);
        if body.len() >= MAX_HISTORY_BYTES {
            break;
        }
    }
    Ok((reading.get_height_header(), body))
}

/// List every change of the committee since the genesis
#[utoipa::path(get, path = "/v1/committee/changes", params(ReadParameters), responses(
    (status = 200, description = "The changes by ascending height", body = AtHeight<CommitteeChanges>),
))]
pub(super) async fn get_committee_changes(
    State(shared): SharedState,
    reading: ReadSnapshot,
) -> Result<Response, Problem> {
    let unproven_gaps = reading.gaps.iter().filter(|gap| !gap.has_all_changes).map(to_history_gap).collect();
    let head = reading.create_reply(CommitteeChanges { changes: Vec::new(), unproven_gaps });
    let last_height = reading.ledger.height();
    let changes = try_stream! {
        let mut height = 0;
        while let Some((change, committee)) =
            query_storage(&shared, |reader| reader.get_committee_changes(height + 1..=last_height, 1))?.pop()
        {
            let CommitProof { header, certificate, .. } = change.proof;
            height = header.height;
            yield CommitteeChangeReply { height, header, certificate, committee: serde_json::json!(committee) };
        }
    };
    stream_rows(head, "changes", changes).await
}
