//! Sends requests, turns replies into values and errors, and retries.

use std::thread;
use std::time::{Duration, Instant};

use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use slotledger_http_api::{DEPOT_HEADER, ProblemDocument};
use ureq::http::{Response, StatusCode};
use ureq::{Body, RequestBuilder};

use crate::client::Client;
use crate::error::ClientError;

/// The time that a node has for the head of its reply, in addition to the request's `wait_s`.
const REPLY_TIMEOUT: Duration = Duration::from_secs(30);
/// The time for which a request may outlast a deadline or its `wait_s`.
const DEADLINE_SLACK: Duration = Duration::from_secs(5);
const MAX_JSON_REPLY_BYTES: u64 = 256 << 20;

/// Escapes `text` for use as one segment of a URL's path.
pub fn encode_path_segment(text: &str) -> String {
    utf8_percent_encode(text, NON_ALPHANUMERIC).to_string()
}

impl Client {
    /// Reads JSON whose `height` is the height that it reflects, and checks that against `min_height`. Refuses a stale
    /// reply unless the client or `query` allows that.
    pub fn read<T: DeserializeOwned>(&self, path: &str, query: &[(&str, String)]) -> Result<T, ClientError> {
        self.read_after_wait(path, query, 0)
    }

    pub(crate) fn read_after_wait<T: DeserializeOwned>(
        &self,
        path: &str,
        query: &[(&str, String)],
        wait_s: u64,
    ) -> Result<T, ClientError> {
        let min_height = self.history.get_height()?;
        let reply: Value = self.parse_reply(self.send_read(path, query, wait_s)?, min_height)?;
        match reply["stale_reason"].as_str() {
            Some(reason) if !self.allows_stale && query.iter().all(|(name, _)| *name != "allow_stale") => {
                Err(ClientError::StaleNode(reason.into()))
            }
            _ => Ok(serde_json::from_value(reply)?),
        }
    }

    /// Sends a read with `min_height` and returns the successful response, for bodies that are not JSON.
    pub fn read_raw(&self, path: &str, query: &[(&str, String)]) -> Result<Response<Body>, ClientError> {
        self.send_read(path, query, 0)
    }

    /// Posts `body` as JSON. Use [`Client::submit_entry`] for entries.
    pub fn post<T: DeserializeOwned>(&self, path: &str, body: &impl Serialize, wait_s: u64) -> Result<T, ClientError> {
        let request = self.configure_request(self.agent.post(format!("{}{path}", self.url)), wait_s);
        let request = request.query_pairs(self.parameters.iter().map(|(name, value)| (name, value)));
        // A submission has read the depot when it bound its entry in the history.
        let request = self.depot.get().into_iter().fold(request, |request, &depot| request.header(DEPOT_HEADER, depot));
        let result = request.content_type("application/json").send(serde_json::to_vec(body)?);
        self.parse_reply(self.check_response(result)?, 0)
    }

    /// Repeats `request` after transient failures, honouring `Retry-After`, while a try can start before `deadline`.
    pub fn retry_until<T>(
        &self,
        deadline: Instant,
        mut request: impl FnMut(&Self) -> Result<T, ClientError>,
    ) -> Result<T, ClientError> {
        loop {
            let result = request(self);
            match result.as_ref().err().and_then(ClientError::get_retry_delay) {
                Some(delay) if delay < deadline.saturating_duration_since(Instant::now()) => thread::sleep(delay),
                _ => return result,
            }
        }
    }

    pub(crate) fn send_read(
        &self,
        path: &str,
        query: &[(&str, String)],
        wait_s: u64,
    ) -> Result<Response<Body>, ClientError> {
        let mut query = [query, &[("min_height", self.history.get_height()?.to_string())]].concat();
        query.extend(self.allows_stale.then(|| ("allow_stale", true.to_string())));
        self.send_get(path, &query, wait_s)
    }

    pub(crate) fn send_get(
        &self,
        path: &str,
        query: &[(&str, String)],
        wait_s: u64,
    ) -> Result<Response<Body>, ClientError> {
        let request = self.configure_request(self.agent.get(format!("{}{path}", self.url)), wait_s);
        self.check_response(request.query_pairs(query.iter().map(|(name, value)| (name, value))).call())
    }

    pub(crate) fn configure_request<B>(&self, request: RequestBuilder<B>, wait_s: u64) -> RequestBuilder<B> {
        let request = if wait_s > 0 { request.query("wait_s", wait_s.to_string()) } else { request };
        let wait_time = Duration::from_secs(wait_s.min(u32::MAX.into()));
        let get_timeout =
            |deadline: Instant| deadline.saturating_duration_since(Instant::now()).max(wait_time) + DEADLINE_SLACK;
        (request.header("Authorization", &self.authorization).config())
            .timeout_recv_response(Some(REPLY_TIMEOUT + wait_time))
            .timeout_global(self.deadline.map(get_timeout))
            .build()
    }

    pub(crate) fn check_response(
        &self,
        result: Result<Response<Body>, ureq::Error>,
    ) -> Result<Response<Body>, ClientError> {
        let mut response = result.map_err(|source| self.wrap_transport_error(source))?;
        let status = response.status();
        if status.is_success() {
            return Ok(response);
        }
        let get_number = |name| response.headers().get(name).and_then(|value| value.to_str().ok()?.parse::<u64>().ok());
        if let (StatusCode::PRECONDITION_REQUIRED, Some(height)) = (status, get_number("Slotledger-Height")) {
            return Err(ClientError::PossibleRetry { height });
        }
        let retry_after_s = get_number("Retry-After");
        let detail = match response.body_mut().read_json() {
            Ok(ProblemDocument { question: Some(question), .. }) => return Err(ClientError::Question(question.into())),
            Ok(ProblemDocument { detail, .. }) => detail,
            Err(_) => status.canonical_reason().unwrap_or_default().to_owned(),
        };
        Err(ClientError::Refused {
            status: status.as_u16(),
            detail,
            retry_after: retry_after_s.map(Duration::from_secs),
        })
    }

    pub(crate) fn parse_reply<T: DeserializeOwned>(
        &self,
        response: Response<Body>,
        min_height: u64,
    ) -> Result<T, ClientError> {
        let body = response.into_body().into_with_config().limit(MAX_JSON_REPLY_BYTES).read_to_vec();
        let reply: Value = serde_json::from_slice(&body.map_err(|source| self.wrap_transport_error(source))?)?;
        match reply["height"].as_u64() {
            Some(height) if height < min_height => return Err(ClientError::StaleReply { height, min_height }),
            Some(height) => self.history.raise_height(height)?,
            None => {}
        }
        Ok(serde_json::from_value(reply)?)
    }

    pub(crate) fn wrap_transport_error(&self, source: ureq::Error) -> ClientError {
        ClientError::Transport { url: self.url.clone(), source }
    }
}
