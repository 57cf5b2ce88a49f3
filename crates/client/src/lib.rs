//! A blocking client for a node's HTTP API.
//!
//! The client upholds the caller's half of two guarantees. It sends the highest height that it has seen as
//! `min_height` with every read, so that heights never fall. It sends `first_tried_height` with every retry of a
//! submission, so that a node that lost its disk never applies the entry twice. It refuses to repeat an entry at another
//! depot, whose node cannot recognize the id.

mod client;
mod endpoints;
mod error;
mod history;
mod offline;
mod submission;
mod transport;

pub use client::Client;
pub use endpoints::FeedPosition;
pub use error::ClientError;
pub use slotledger_http_api::{AtHeight, Balances, EntryReply, EntryStatus, NodeStatus};
pub use transport::encode_path_segment;
