//! The body of every error reply.

use serde::{Deserialize, Serialize};
use slotledger_ledger::Question;
use utoipa::ToSchema;

use crate::entries::EntryReply;

/// An RFC 9457 problem document.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[schema(as = Problem)]
pub struct ProblemDocument {
    /// Always `about:blank`: `status` identifies the class of the problem.
    pub r#type: String,
    /// The reason phrase of `status`.
    pub title: String,
    /// The HTTP status code.
    pub status: u16,
    /// The cause.
    pub detail: String,
    /// In a 422: a fact that the node needs. Nothing is recorded; send the request again with one answer's `fields`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub question: Option<Question>,
    /// With the question `repetition`: the latest entry that it names, if it names any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub repeated_entry: Option<EntryReply>,
}
