//! The feed of all depots' movements. A page has whole blocks, so a cursor is a height and that block's hash.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use axum::response::Response;
use serde::Deserialize;
use slotledger_http_api::{AtHeight, FeedMovement, MovementPage};
use slotledger_ledger::Ledger;
use tokio::time::{Instant, timeout_at};
use utoipa::IntoParams;

use super::entries::WaitParameters;
use super::entry_reply::describe_movement;
use super::extract::{QueryParameters, SharedState};
use super::problem::{Problem, query_storage};
use super::reading::{ReadParameters, ReadSnapshot, Readable};
use super::row_stream::{own_rows, stream_rows};
use crate::shared::Shared;
use crate::status::check_min_height;
use crate::storage::StoredBlock;

/// A page ends with the block that reaches this many movements.
const PAGE_MOVEMENT_COUNT: usize = 1000;
/// Other requests run between two chunks of this many blocks. A page ends with the first chunk that has a movement, so that
/// no waiting request holds decoded blocks.
const CHUNK_BLOCK_COUNT: u64 = 1024;
/// The longest search through blocks without movements, unless `wait_s` is longer.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(2);

/// The position after a block.
#[derive(Clone, Copy)]
struct Cursor {
    height: u64,
    /// The start of the block's hash, or at height 0 of the chain's identifier.
    hash_prefix: [u8; 8],
}

impl FromStr for Cursor {
    type Err = Problem;

    fn from_str(text: &str) -> Result<Self, Problem> {
        let cursor = text.split_once('-').and_then(|(height, hash)| {
            Some(Self { height: height.parse().ok()?, hash_prefix: hex::FromHex::from_hex(hash).ok()? })
        });
        cursor.ok_or_else(|| Problem::unprocessable(format!("after is {text:?}, expected a page's cursor")))
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}-{}", self.height, hex::encode(self.hash_prefix))
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct FeedParameters {
    /// The `cursor` of the previous page. Without it, the feed starts at the genesis.
    after: Option<String>,
    /// Starts after this height instead, such as that of a reply of `/v1/balances`.
    after_height: Option<u64>,
}

/// Follow the stock movements of all depots
///
/// With `wait_s`, the node waits for the next movement if there is none.
#[utoipa::path(get, path = "/v1/movements", params(FeedParameters, WaitParameters, ReadParameters), responses(
    (status = 200, description = "The next page", body = AtHeight<MovementPage>),
    (status = 409, description = "The cursor is from another ledger or another history"),
    (status = 410, description = "The node lacks the movements that come next"),
    (status = 422, description = "`after` is no cursor, or is given with `after_height`"),
))]
pub(super) async fn get_movements(
    State(shared): SharedState,
    QueryParameters(FeedParameters { after, after_height }): QueryParameters<FeedParameters>,
    QueryParameters(wait): QueryParameters<WaitParameters>,
    readable: Readable,
) -> Result<Response, Problem> {
    if after.is_some() && after_height.is_some() {
        return Err(Problem::unprocessable("after and after_height are mutually exclusive"));
    }
    let cursor = after.filter(|text| !text.is_empty()).map(|text| text.parse::<Cursor>()).transpose()?;
    let mut height = cursor.map(|cursor| cursor.height).or(after_height).unwrap_or(0);
    let wait_deadline = wait.get_deadline()?;
    let search_deadline = wait_deadline.max(Instant::now() + SEARCH_TIMEOUT);
    ReadParameters::with_min_height(height).wait_for_height(&shared).await;
    check_min_height(shared.view.borrow().ledger.height(), height).map_err(Problem::unavailable)?;
    find_last_height(&shared, height)?;
    if let Some(cursor) = cursor
        && create_cursor(&shared, height)?.hash_prefix != cursor.hash_prefix
    {
        let detail = format!("cursor {cursor} is from another ledger, or from a history that this node does not have");
        return Err(Problem::new(StatusCode::CONFLICT, detail));
    }
    let (mut blocks, mut movement_count) = (Vec::new(), 0);
    loop {
        let last_height = find_last_height(&shared, height)?;
        let chunk_end = last_height.min(height + CHUNK_BLOCK_COUNT);
        while height < chunk_end && movement_count < PAGE_MOVEMENT_COUNT {
            height += 1;
            let block = query_storage(&shared, |reader| reader.get_existing_block(height))?;
            if let Some(effects) = &block.effects {
                movement_count += effects.movements.len();
                blocks.push(block);
            }
        }
        if movement_count > 0 || Instant::now() >= search_deadline {
            break;
        }
        let mut views = shared.view.subscribe();
        if timeout_at(wait_deadline, views.wait_for(|view| view.ledger.height() > height)).await.is_err() {
            break;
        }
        tokio::task::yield_now().await;
    }
    let reading = readable.read_shared_state(&shared, &shared.view.borrow().clone())?;
    let (cursor, has_more) = (create_cursor(&shared, height)?.to_string(), height < reading.ledger.height());
    let head = reading.create_reply(MovementPage { movements: Vec::new(), cursor, has_more });
    let ReadSnapshot { ledger, .. } = reading;
    stream_rows(head, "movements", own_rows!(blocks.iter().flat_map(|block| iter_movements(block, &ledger)))).await
}

/// Returns the last height of the run after `height` whose movements the node has. Fails if it lacks the next block's.
fn find_last_height(shared: &Shared, height: u64) -> Result<u64, Problem> {
    let view = shared.view.borrow().clone();
    let migration_height = query_storage(shared, |reader| reader.get_height_without_movements())?;
    let gaps = view.gaps.iter().map(|gap| (gap.first_height, gap.last_height)).chain([(1, migration_height)]);
    let next_gap = gaps.filter(|&(_, last_height)| last_height > height).min();
    match next_gap {
        None => Ok(view.ledger.height()),
        Some((first_height, _)) if first_height > height + 1 => Ok(first_height - 1),
        Some((first_height, last_height)) => {
            let detail = format!(
                "this node lacks the movements of blocks {first_height} to {last_height}; ask another node, fill them in \
                 with `slotledger restore`, or skip them with after_height={last_height}"
            );
            Err(Problem::new(StatusCode::GONE, detail))
        }
    }
}

/// `height` must be stored, end a gap or be 0.
fn create_cursor(shared: &Shared, height: u64) -> Result<Cursor, Problem> {
    let hash = query_storage(shared, |reader| match reader.get_block_hash(height)? {
        None if height > 0 => Ok(Some(reader.get_existing_block(height)?.block.block_hash)),
        hash => Ok(hash),
    })?;
    let hash = hash.unwrap_or_else(|| shared.view.borrow().ledger.chain_id());
    Ok(Cursor { height, hash_prefix: *hash.first_chunk().expect("a hash has 32 bytes") })
}

fn iter_movements(stored: &StoredBlock, ledger: &Ledger) -> impl Iterator<Item = FeedMovement> {
    let block = &stored.block.block;
    stored.effects.iter().flat_map(move |effects| {
        let entries = Vec::from_iter(block.batches.iter().zip(&effects.first_sequences).flat_map(|(batch, &first)| {
            (first..).zip(&batch.entries).map(|(sequence, entry)| (batch.depot, sequence, entry))
        }));
        let movements = effects.movements.iter().filter(|movement| !movement.kind.is_marker());
        movements.map(move |movement| {
            let (entry_depot, sequence, entry) = entries[movement.entry_index];
            let request = ledger.describe_executed_entry(entry, stored.get_movements(movement.entry_index));
            FeedMovement {
                height: block.height,
                index: movement.entry_index,
                date: effects.date,
                occurred_on: entry.get_occurred_on(),
                depot: movement.depot,
                depot_name: ledger.catalog().get_depot_name(movement.depot),
                movement: describe_movement(movement.clone(), ledger),
                entry_kind: request.kind,
                entry_depot,
                sequence,
                household: request.household,
                recipient: request.recipient,
                waybill: request.waybill,
                target_sequence: request.target_sequence,
                supplier: request.supplier,
                reference: request.reference,
            }
        })
    })
}
