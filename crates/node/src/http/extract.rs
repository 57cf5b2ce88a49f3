//! Extractors whose rejections are problem documents.

use std::time::Duration;

use axum::body::Body;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::StatusCode;
use futures_util::StreamExt;
use serde::de::DeserializeOwned;
use serde_json::{Map, Value};

use super::problem::Problem;
use crate::shared::Shared;

/// The largest request body, except for a series. The largest entry is under 1 KiB of JSON.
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

    async fn from_request(request: Request, _: &State) -> Result<Self, Problem> {
        Self::from_slice(&read_body(request.into_body(), MAX_BODY_BYTES).await?)
    }
}

/// Reads a body of at most `max_bytes`.
pub(super) async fn read_body(body: Body, max_bytes: usize) -> Result<Vec<u8>, Problem> {
    let result = tokio::time::timeout(BODY_TIMEOUT, collect_frames(body, max_bytes)).await;
    result.map_err(|_| Problem::new(StatusCode::REQUEST_TIMEOUT, format!("the body took over {BODY_TIMEOUT:?}")))?
}

/// Copies and drops each frame as it arrives, because a frame of one byte holds a whole read buffer.
async fn collect_frames(body: Body, max_bytes: usize) -> Result<Vec<u8>, Problem> {
    let (mut frames, mut bytes) = (body.into_data_stream(), Vec::new());
    while let Some(frame) = frames.next().await {
        let frame =
            frame.map_err(|error| Problem::new(StatusCode::BAD_REQUEST, format!("cannot read the body: {error}")))?;
        if bytes.len() + frame.len() > max_bytes {
            return Err(Problem::new(StatusCode::PAYLOAD_TOO_LARGE, format!("the body exceeds {max_bytes} bytes")));
        }
        bytes.extend_from_slice(&frame);
    }
    Ok(bytes)
}

impl JsonObject {
    pub fn from_slice(bytes: &[u8]) -> Result<Self, Problem> {
        serde_json::from_slice(bytes)
            .map(Self)
            .map_err(|error| Problem::new(StatusCode::BAD_REQUEST, format!("the body is not a JSON object: {error}")))
    }

    /// Moves the fields called `names` into a new object.
    pub fn split_fields(&mut self, names: &[&str]) -> Self {
        Self(names.iter().filter_map(|name| self.0.remove_entry(*name)).collect())
    }

    /// Deserializes the object. An error names the field.
    pub fn parse_fields<T: DeserializeOwned>(self) -> Result<T, Problem> {
        serde_path_to_error::deserialize(Value::Object(self.0)).map_err(Problem::unprocessable)
    }
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;
    use std::sync::Arc;

    use axum::body::Bytes;
    use futures_util::stream;

    use super::*;

    #[tokio::test]
    async fn body_holds_none_of_its_earlier_frames() {
        let read_buffer: Arc<[u8]> = Arc::new(*b" ");
        let spaces = (0..1000).map(move |_| {
            assert_eq!(Arc::strong_count(&read_buffer), 1);
            Bytes::from_owner(Arc::clone(&read_buffer))
        });
        let frames = stream::iter(spaces.chain([Bytes::from("{}")]).map(Ok::<_, Infallible>));
        assert!(JsonObject::from_request(Request::new(Body::from_stream(frames)), &()).await.unwrap().0.is_empty());
    }
}
