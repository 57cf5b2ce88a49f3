//! JSON replies with a list whose length only the ledger's limits bound. It is never in memory as a whole.

use std::io;

use async_stream::try_stream;
use axum::Extension;
use axum::body::Body;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use futures_util::{Stream, StreamExt};
use serde::Serialize;

use super::problem::{HEIGHT_HEADER, Problem};
use super::reading::ReadReply;
use super::reply_budget::{LargeReply, TOKEN_BUDGET_BYTES};

const CHUNK_BYTES: usize = 32 << 10;

/// Returns `head` with `rows` in place of its empty list `field_name`. A reply that fits a token's budget is sent with its
/// length; a longer one is serialized as the client reads it.
pub(super) async fn stream_rows<Row: Serialize + Send + 'static>(
    ReadReply(head): ReadReply<impl Serialize>,
    field_name: &str,
    rows: impl Stream<Item = Result<Row, Problem>> + Send + 'static,
) -> Result<Response, Problem> {
    let headers = ([(HEIGHT_HEADER, head.height)], [(CONTENT_TYPE, "application/json")]);
    let mut bytes = serde_json::to_vec(&head).expect("a reply is serializable");
    // A quotation mark inside a string is escaped, so only a field can match.
    let list_start = format!("\"{field_name}\":[");
    let field_index = bytes.windows(list_start.len()).position(|window| window == list_start.as_bytes());
    let tail = bytes.split_off(field_index.expect("head has the list field_name") + list_start.len());
    let mut chunks = Box::pin(serialize_rows(rows, tail));
    while bytes.len() < TOKEN_BUDGET_BYTES {
        match chunks.next().await {
            Some(chunk) => bytes.extend(chunk?),
            None => return Ok((headers, bytes).into_response()),
        }
    }
    bytes.shrink_to_fit();
    let chunks = futures_util::stream::iter([Ok(bytes)]).chain(chunks);
    let body =
        Body::from_stream(chunks.map(|chunk| chunk.map_err(|problem| io::Error::other(problem.document.detail))));
    Ok((headers, Extension(LargeReply), body).into_response())
}

/// Yields `rows`, separated by commas, and then `tail`.
fn serialize_rows<Row: Serialize>(
    rows: impl Stream<Item = Result<Row, Problem>>,
    tail: Vec<u8>,
) -> impl Stream<Item = Result<Vec<u8>, Problem>> {
    try_stream! {
        let mut chunk = Vec::new();
        for await (index, row) in rows.enumerate() {
            chunk.extend((index > 0).then_some(b','));
            serde_json::to_writer(&mut chunk, &row?).expect("a row is serializable");
            if chunk.len() >= CHUNK_BYTES {
                yield std::mem::take(&mut chunk);
            }
        }
        yield [chunk, tail].concat();
    }
}

/// Turns an iterator that borrows from a [`ReadSnapshot`](super::reading::ReadSnapshot) into the `rows` of [`stream_rows`], which own
/// that reading.
macro_rules! own_rows {
    ($rows:expr) => {
        async_stream::stream! {
            for row in $rows {
                yield Ok(row);
            }
        }
    };
}
pub(super) use own_rows;
