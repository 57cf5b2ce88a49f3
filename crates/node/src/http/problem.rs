//! Error replies as RFC 9457 problem documents.

use axum::Json;
use axum::http::{HeaderName, HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use slotledger_http_api::ProblemDocument;
use slotledger_ledger::Question;
use slotledger_replica::{StaleReason, View};

use crate::shared::Shared;
use crate::status::collect_status;
use crate::storage::{Reader, StorageError};

pub(super) const HEIGHT_HEADER: HeaderName = HeaderName::from_static("slotledger-height");
pub(super) const PROBLEM_MEDIA_TYPE: &str = "application/problem+json";

/// An error reply.
#[derive(Debug)]
pub(crate) struct Problem {
    pub document: Box<ProblemDocument>,
    retry_after_s: Option<u32>,
    height: Option<u64>,
}

impl Problem {
    pub fn new(status: StatusCode, detail: impl ToString) -> Self {
        let title = status.canonical_reason().unwrap_or_default().into();
        let document = ProblemDocument {
            r#type: "about:blank".into(),
            title,
            status: status.as_u16(),
            detail: detail.to_string(),
            question: None,
            repeated_entry: None,
        };
        Self { document: document.into(), retry_after_s: None, height: None }
    }

    /// Adds the header `Slotledger-Height`.
    pub fn with_height(self, height: u64) -> Self {
        Self { height: Some(height), ..self }
    }

    pub fn not_found(detail: impl ToString) -> Self {
        Self::new(StatusCode::NOT_FOUND, detail)
    }

    pub fn unprocessable(detail: impl ToString) -> Self {
        Self::new(StatusCode::UNPROCESSABLE_ENTITY, detail)
    }

    pub fn too_many_requests(detail: impl ToString, retry_after_s: u32) -> Self {
        Self { retry_after_s: Some(retry_after_s), ..Self::new(StatusCode::TOO_MANY_REQUESTS, detail) }
    }

    pub fn unavailable(detail: impl ToString) -> Self {
        Self { retry_after_s: Some(1), ..Self::new(StatusCode::SERVICE_UNAVAILABLE, detail) }
    }

    pub fn not_recovered(shared: &Shared) -> Self {
        let explanation = collect_status(shared, 0).explanation;
        Self::unavailable(format!("the node has not caught up since it started. {explanation}"))
    }

    /// Turns a failure that followed the admission of an entry into one that no client takes for a refusal.
    pub fn into_unconfirmed(self) -> Self {
        let detail = format!("{}. The entry may still commit; repeat it with the same id", self.document.detail);
        Self::new(StatusCode::GATEWAY_TIMEOUT, detail)
    }

    /// Stops the node, since its disk can no longer be trusted.
    pub fn from_storage_failure(shared: &Shared, error: StorageError) -> Self {
        let problem = Self::unavailable(format!("the node is stopping: {}", error.cause));
        shared.failures.report_failure(error);
        problem
    }
}

impl From<Question> for Problem {
    fn from(question: Question) -> Self {
        let mut problem = Self::unprocessable(&question.text);
        problem.document.question = Some(question);
        problem
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let status = StatusCode::from_u16(self.document.status).expect("status came from a StatusCode");
        let mut response = (status, [(header::CONTENT_TYPE, PROBLEM_MEDIA_TYPE)], Json(&self.document)).into_response();
        if let Some(retry_after_s) = self.retry_after_s {
            response.headers_mut().insert(header::RETRY_AFTER, retry_after_s.into());
        }
        if let Some(height) = self.height {
            response.headers_mut().insert(HEIGHT_HEADER, height.into());
        }
        if status == StatusCode::UNAUTHORIZED {
            response.headers_mut().insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response
    }
}

/// Why a query gave no result.
#[derive(Debug)]
pub(crate) enum QueryError {
    Refused(Problem),
    Storage(StorageError),
}

impl From<Problem> for QueryError {
    fn from(problem: Problem) -> Self {
        Self::Refused(problem)
    }
}

impl From<StorageError> for QueryError {
    fn from(error: StorageError) -> Self {
        Self::Storage(error)
    }
}

/// See [`Shared::query_snapshot`]. A failure of the database stops the node.
pub(super) async fn query_snapshot<T>(
    shared: &Shared,
    query: impl FnOnce(&View, &Reader) -> Result<T, QueryError>,
) -> Result<T, Problem> {
    let mut views = shared.view.subscribe();
    let result = tokio::select! {
        biased;
        result = shared.query_snapshot(query) => result,
        _ = views.wait_for(|view| view.is_disk_blocked) => return Err(Problem::unavailable(StaleReason::DiskBlocked)),
    };
    match result {
        Ok(Ok(value)) => Ok(value),
        Ok(Err(QueryError::Refused(problem))) => Err(problem),
        Ok(Err(QueryError::Storage(error))) | Err(error) => Err(Problem::from_storage_failure(shared, error)),
    }
}

/// Runs `query`, which must read only rows that no later block changes. A failure stops the node.
pub(super) fn query_storage<T>(
    shared: &Shared,
    query: impl FnOnce(&Reader) -> Result<T, StorageError>,
) -> Result<T, Problem> {
    query(&shared.reader.lock()).map_err(|error| Problem::from_storage_failure(shared, error))
}
