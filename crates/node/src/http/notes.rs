//! The notes in which an import records the decisions that no submission shows, for the depot's other hosts.

use std::path::Path;

use axum::extract::State;
use axum::http::StatusCode;
use axum::{Extension, Json};
use serde::Deserialize;
use slotledger_http_api::{NewNote, Note, Notes, Role};
use utoipa::IntoParams;

use super::auth::Principal;
use super::extract::{JsonObject, QueryParameters, SharedState};
use super::problem::Problem;
use crate::shared::{MAX_NOTE_REQUEST_COUNT, Shared};
use crate::storage::{self, MAX_NOTES_BYTES, NOTES_FILE, StorageError, StorageFault};

#[derive(Default, Deserialize, IntoParams)]
#[serde(default)]
#[into_params(parameter_in = Query)]
pub(super) struct PageParameters {
    /// The `number` of the last note of the previous page.
    after: u32,
}

/// Store a note
#[utoipa::path(post, path = "/v1/notes", request_body = NewNote, responses(
    (status = 200, description = "The note is on this node's disk", body = Note),
    (status = 403, description = "The token's role is auditor"),
    (status = 409, description = "The file of notes is damaged or full"),
))]
pub(super) async fn append_note(
    State(shared): SharedState,
    Extension(principal): Extension<Principal>,
    body: JsonObject,
) -> Result<Json<Note>, Problem> {
    if principal.role < Role::Clerk {
        return Err(Problem::new(StatusCode::FORBIDDEN, "a note requires a clerk or supervisor token"));
    }
    let NewNote { text } = body.parse_fields()?;
    let note = access_notes(&shared, move |directory| storage::append_note(directory, text)).await?;
    note.map(Json).ok_or_else(|| describe_unusable_file(format!("has reached its limit of {MAX_NOTES_BYTES} bytes")))
}

/// List the notes
#[utoipa::path(get, path = "/v1/notes", params(PageParameters), responses(
    (status = 200, description = "A page of notes", body = Notes),
    (status = 409, description = "The file of notes is damaged"),
))]
pub(super) async fn list_notes(
    State(shared): SharedState,
    QueryParameters(PageParameters { after }): QueryParameters<PageParameters>,
) -> Result<Json<Notes>, Problem> {
    Ok(Json(Notes { notes: access_notes(&shared, move |directory| storage::list_notes(directory, after)).await? }))
}

/// Runs `operation` outside the HTTP thread. Its failure does not stop the node, since the ledger needs no note.
async fn access_notes<T: Send + 'static>(
    shared: &Shared,
    operation: impl FnOnce(&Path) -> Result<T, StorageError> + Send + 'static,
) -> Result<T, Problem> {
    // A body or page that waits for another thread is outside the reply budget.
    let _permit = (shared.notes_permits.try_acquire())
        .map_err(|_| Problem::unavailable(format!("{MAX_NOTE_REQUEST_COUNT} requests for notes are waiting")))?;
    let directory = shared.config.data_dir.clone();
    tokio::task::spawn_blocking(move || operation(&directory)).await.map_err(Problem::unavailable)?.map_err(|error| {
        match error.cause {
            StorageFault::Corrupt(cause) | StorageFault::Statement(cause) => {
                describe_unusable_file(format!("is damaged ({cause})"))
            }
            cause => Problem::unavailable(format!("cannot use {NOTES_FILE}: {cause}")),
        }
    })
}

fn describe_unusable_file(condition: String) -> Problem {
    let detail = format!(
        "{NOTES_FILE} in the node's data directory {condition}; delete that file, and then import each file from the \
         machine that imported it before"
    );
    Problem::new(StatusCode::CONFLICT, detail)
}
