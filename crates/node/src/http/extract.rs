//! Extractors whose rejections are problem documents.

use std::time::Duration;

use axum::body::Bytes;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::StatusCode;
use serde::de::DeserializeOwned;
use serde_json::{Map, Value};

use super::problem::Problem;
use crate::shared::Shared;

/// The largest request body. The largest entry is under 1 KiB of JSON.
pub(super) const MAX_BODY_BYTES: usize = 16 * 1024;

pub(super) type SharedState = axum::extract::State<std::sync::Arc<Shared>>;

const BODY_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(FromRequestParts)]
#[from_request(via(axum::extract::Query), rejection(Problem))]
pub(super) struct QueryParameters<T>(pub T);

#[derive(FromRequestParts)]
#[from_request(via(axum::extract::Path), rejection(Problem))]
pub(super) struct PathParameter<T>(pub T);

impl From<QueryRejection> for Problem {
    fn from(rejection: QueryRejection) -> Self {
        Self::new(rejection.status(), rejection.body_text())
    }
}

impl From<PathRejection> for Problem {
    fn from(rejection: PathRejection) -> Self {
        Self::new(rejection.status(), rejection.body_text())
    }
}

/// A body that is a JSON object, whatever its `Content-Type` says.
pub(super) struct JsonObject(pub Map<String, Value>);

impl<State: Send + Sync> FromRequest<State> for JsonObject {
    type Rejection = Problem;

    async fn from_request(request: Request, state: &State) -> Result<Self, Problem> {
        let bytes = tokio::time::timeout(BODY_TIMEOUT, Bytes::from_request(request, state))
            .await
            .map_err(|_| Problem::new(StatusCode::REQUEST_TIMEOUT, format!("the body took over {BODY_TIMEOUT:?}")))?
            .map_err(|rejection| match rejection.status() {
                status @ StatusCode::PAYLOAD_TOO_LARGE => {
                    Problem::new(status, format!("the body exceeds {MAX_BODY_BYTES} bytes"))
                }
                status => Problem::new(status, rejection.body_text()),
            })?;
        serde_json::from_slice(&bytes)
            .map(Self)
            .map_err(|error| Problem::new(StatusCode::BAD_REQUEST, format!("the body is not a JSON object: {error}")))
    }
}

impl JsonObject {
    /// Moves the fields called `names` into a new object.
    pub fn split_fields(&mut self, names: &[&str]) -> Self {
        Self(names.iter().filter_map(|name| self.0.remove_entry(*name)).collect())
    }

    /// Deserializes the object. An error names the field.
    pub fn parse_fields<T: DeserializeOwned>(self) -> Result<T, Problem> {
        serde_path_to_error::deserialize(Value::Object(self.0)).map_err(Problem::unprocessable)
    }
}
