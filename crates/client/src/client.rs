//! Requests and retries.

use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use slotledger_http_api::{
    AtHeight, Balances, DateReply, DateStatement, EntryReply, EntryStatus, NodeStatus, Prediction, Predictions,
    ProblemDocument, Session, create_bound_id, get_bound_depot,
};
use ureq::http::{Response, StatusCode, Uri};
use ureq::{Agent, Body, RequestBuilder};

use crate::ClientError;
use crate::history::History;

/// The time that a node has for the head of its reply, in addition to the request's `wait_s`.
const REPLY_TIMEOUT: Duration = Duration::from_secs(30);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const BODY_TIMEOUT: Duration = Duration::from_secs(600);
/// The time for which a request may outlast a deadline or its `wait_s`.
const DEADLINE_SLACK: Duration = Duration::from_secs(5);
/// The longest `wait_s` that [`Client::commit_entry`] sends.
const MAX_WAIT_S: u64 = 30;
const MAX_JSON_REPLY_BYTES: u64 = 256 << 20;

/// A connection pool to one node. Clones share the pool and the history.
#[derive(Clone)]
pub struct Client {
    agent: Agent,
    url: String,
    authorization: String,
    history: Arc<History>,
    /// The depot of the node, once it has answered.
    depot: Arc<OnceLock<u16>>,
    earlier_tries: EarlierTries,
    /// The query parameters of each `POST`.
    parameters: Vec<(&'static str, String)>,
    deadline: Option<Instant>,
}

/// What a client knows about tries of an id that its history lacks.
#[derive(Clone, Copy, PartialEq)]
enum EarlierTries {
    Excluded,
    Possible,
    /// The caller has compared the entry with all of the depot's up to this height.
    ExcludedUpTo(u64),
}

#[derive(Serialize)]
struct Submission<'a, E> {
    id: &'a str,
    #[serde(skip_serializing_if = "Option::is_none")]
    first_tried_height: Option<u64>,
    #[serde(flatten)]
    entry: &'a E,
}

/// Escapes `text` for use as one segment of a URL's path.
pub fn encode_path_segment(text: &str) -> String {
    utf8_percent_encode(text, NON_ALPHANUMERIC).to_string()
}

impl Client {
    /// Creates a client whose history lasts as long as it and its clones do. Sends no request.
    pub fn new(url: &str, token: &str) -> Result<Self, ClientError> {
        if !url.parse::<Uri>().is_ok_and(|uri| uri.scheme_str() == Some("http") && uri.query().is_none()) {
            return Err(ClientError::InvalidUrl(url.to_owned()));
        }
        if !token.bytes().all(|byte| byte.is_ascii_graphic()) {
            return Err(ClientError::InvalidToken);
        }
        // The API is plain HTTP on a local network, so the token must not reach a proxy.
        let config = Agent::config_builder()
            .http_status_as_error(false)
            .proxy(None)
            .max_redirects(0)
            .timeout_connect(Some(CONNECT_TIMEOUT))
            .timeout_recv_body(Some(BODY_TIMEOUT));
        Ok(Self {
            agent: config.build().new_agent(),
            url: url.trim_end_matches('/').to_owned(),
            authorization: format!("Bearer {token}"),
            history: Arc::new(History::open(Path::new(History::IN_MEMORY_PATH), String::new())?),
            depot: Arc::default(),
            earlier_tries: EarlierTries::Excluded,
            parameters: Vec::new(),
            deadline: None,
        })
    }

    /// Creates a client whose history is in the file `history_path`. Asks the node for its chain's identifier.
    pub fn connect(url: &str, token: &str, history_path: &Path) -> Result<Self, ClientError> {
        Self::new(url, token)?.attach_history(history_path)
    }

    /// Like [`Client::connect`] and [`Client::with_deadline`], and retries while the node is busy. An address without a
    /// listener fails at once.
    pub fn connect_until(url: &str, token: &str, history_path: &Path, deadline: Instant) -> Result<Self, ClientError> {
        Self::new(url, token)?.with_deadline(deadline).retry_until(deadline, |client| {
            match client.attach_history(history_path) {
                Err(error) if error.is_connection_refused() => Ok(Err(error)),
                result => result.map(Ok),
            }
        })?
    }

    fn attach_history(&self, history_path: &Path) -> Result<Self, ClientError> {
        let status = self.get_status()?;
        let history = History::open(history_path, status.chain_id)?;
        history.raise_height(status.height)?;
        Ok(Self { history: Arc::new(history), ..self.clone() })
    }

    /// Returns a client whose requests end at most 5 s after `deadline` or their `wait_s`, even within a reply.
    pub fn with_deadline(&self, deadline: Instant) -> Self {
        Self { deadline: Some(deadline), ..self.clone() }
    }

    /// Returns a client for another node of the same chain that shares this client's history.
    pub fn switch_node(&self, url: &str, token: &str) -> Result<Self, ClientError> {
        Ok(Self { history: Arc::clone(&self.history), ..Self::new(url, token)? })
    }

    /// Returns a client that submits an entry with `source` and `previous_id`. The caller has compared it with all of the
    /// depot's entries up to `height`, and found it new.
    pub fn continue_series(&self, source: &str, previous_id: &str, height: u64) -> Self {
        let parameters = vec![("source", source.to_owned()), ("previous_id", previous_id.to_owned())];
        Self { earlier_tries: EarlierTries::ExcludedUpTo(height), parameters, ..self.clone() }
    }

    /// Returns a client for ids that another client may have tried. If a node that lost its disk cannot rule that out, it
    /// fails with [`ClientError::PossibleRetry`] instead of vouching for a first try.
    pub fn allow_for_earlier_tries(&self) -> Self {
        Self { earlier_tries: EarlierTries::Possible, ..self.clone() }
    }

    /// Returns the highest height that this client has seen.
    pub fn get_highest_height(&self) -> Result<u64, ClientError> {
        self.history.get_height()
    }

    /// Makes all later reads reflect at least `height`.
    pub fn raise_height(&self, height: u64) -> Result<(), ClientError> {
        self.history.raise_height(height)
    }

    /// Returns the node's status. A node always answers this, and sets `stale` below the highest height seen.
    pub fn get_status(&self) -> Result<NodeStatus, ClientError> {
        let status: NodeStatus = self.parse_reply(self.send_read("/v1/status", &[], 0)?, 0)?;
        self.depot.get_or_init(|| status.depot);
        Ok(status)
    }

    /// Returns the stock at `depot`, or at all depots.
    pub fn get_balances(&self, depot: Option<u16>) -> Result<AtHeight<Balances>, ClientError> {
        let query = Vec::from_iter(depot.map(|depot| ("depot", depot.to_string())));
        self.read("/v1/balances", &query)
    }

    /// Returns the block at `height`.
    pub fn get_block<T: DeserializeOwned>(&self, height: u64) -> Result<T, ClientError> {
        self.parse_reply(self.send_read(&format!("/v1/blocks/{height}"), &[], 0)?, 0)
    }

    /// Reads JSON whose `height` is the height that it reflects, and checks that against `min_height`. Refuses a stale
    /// reply unless `query` has `allow_stale`.
    pub fn read<T: DeserializeOwned>(&self, path: &str, query: &[(&str, String)]) -> Result<T, ClientError> {
        let min_height = self.history.get_height()?;
        let reply: Value = self.parse_reply(self.send_read(path, query, 0)?, min_height)?;
        match reply["stale_reason"].as_str() {
            Some(reason) if query.iter().all(|(name, _)| *name != "allow_stale") => {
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
        let result = request.content_type("application/json").send(serde_json::to_vec(body)?);
        self.parse_reply(self.check_response(result)?, 0)
    }

    /// Returns the ledger's date and the depot's, in every state of the node.
    pub fn get_date(&self) -> Result<DateReply, ClientError> {
        self.parse_reply(self.send_get("/v1/date", &[], 0)?, 0)
    }

    /// States today's date at the depot.
    pub fn state_date(&self, statement: &DateStatement) -> Result<DateReply, ClientError> {
        let request = self.configure_request(self.agent.put(format!("{}/v1/date", self.url)), 0);
        let result = request.content_type("application/json").send(serde_json::to_vec(statement)?);
        self.parse_reply(self.check_response(result)?, 0)
    }

    /// Tries once to submit `entry`, a JSON object without `id`, and waits up to `wait_s` for its commit.
    pub fn submit_entry(&self, id: &str, entry: &impl Serialize, wait_s: u64) -> Result<EntryReply, ClientError> {
        self.check_depot(id, entry)?;
        let post_entry =
            |first_tried_height| self.post("/v1/entries", &Submission { id, first_tried_height, entry }, wait_s);
        if let EarlierTries::ExcludedUpTo(height) = self.earlier_tries {
            return post_entry(Some(height));
        }
        let recorded_height = self.history.record_try(id)?;
        // Another client's try may have preceded the recorded height.
        let is_own_id = self.earlier_tries == EarlierTries::Excluded || self.history.is_generated_id(id)?;
        match post_entry(recorded_height.map(|height| if is_own_id { height } else { 0 })) {
            Err(ClientError::PossibleRetry { height }) => {
                // The node recorded nothing, so the next try is the first.
                self.history.forget_try(id)?;
                if !is_own_id {
                    return Err(ClientError::PossibleRetry { height });
                }
                self.history.raise_height(height)?;
                post_entry(self.history.record_try(id)?.or(Some(height)))
            }
            result => result,
        }
    }

    /// Predicts each of `entries` after the node's pending entries and the earlier ones of the series.
    pub fn predict_series(&self, entries: &[impl Serialize]) -> Result<Vec<Prediction>, ClientError> {
        let parameters = vec![("min_height", self.history.get_height()?.to_string())];
        let body = std::collections::BTreeMap::from([("entries", entries)]);
        let reply: Predictions = Self { parameters, ..self.clone() }.post("/v1/predictions/series", &body, 0)?;
        Ok(reply.predictions)
    }

    /// Returns the entry named `id` after waiting up to `wait_s` for its commit, or `None` if the node has no such id.
    pub fn get_entry(&self, id: &str, wait_s: u64) -> Result<Option<EntryReply>, ClientError> {
        match self.send_read(&format!("/v1/entries/{}", encode_path_segment(id)), &[], wait_s) {
            Err(error) if error.get_http_status() == Some(404) => Ok(None),
            result => self.parse_reply(result?, 0),
        }
    }

    /// Submits `entry` until it is committed or `unknown`. At `deadline`, returns the last try's result instead.
    pub fn commit_entry(&self, id: &str, entry: &impl Serialize, deadline: Instant) -> Result<EntryReply, ClientError> {
        let client = self.with_deadline(deadline);
        loop {
            let get_wait_s = || deadline.saturating_duration_since(Instant::now()).as_secs().clamp(1, MAX_WAIT_S);
            let reply = client.retry_until(deadline, |client| client.submit_entry(id, entry, get_wait_s()))?;
            if reply.status != EntryStatus::Pending || Instant::now() >= deadline {
                return Ok(reply);
            }
        }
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

    /// Returns an id with `name` that the nodes of other depots refuse, whichever client repeats it.
    pub fn create_id(&self, name: &str) -> Result<String, ClientError> {
        Ok(create_bound_id(self.get_depot()?, name))
    }

    /// Records that the caller has drawn `id` at random, so that no other client's try precedes the history's first.
    pub fn record_generated_id(&self, id: &str) -> Result<(), ClientError> {
        self.history.record_generated_id(id)
    }

    /// Returns whether the history has a try of `id`.
    pub fn has_tried(&self, id: &str) -> Result<bool, ClientError> {
        self.history.has_try(id)
    }

    /// Returns the depot that `name` denoted at the first try of `id`. At the first try, that is `depot`.
    pub fn bind_counterparty(&self, id: &str, name: &str, depot: Option<u16>) -> Result<Option<u16>, ClientError> {
        self.history.bind_counterparty(id, name, depot)
    }

    /// Records that `id` is tried under the catalog with `hash`. Returns whether all its earlier tries were too.
    pub fn bind_catalog(&self, id: &str, hash: &[u8]) -> Result<bool, ClientError> {
        self.history.bind_catalog(id, hash)
    }

    /// Fails if `id` was tried at another depot with an entry that `may_be_equal` to the caller's. Every submission
    /// makes this check for identical JSON.
    pub fn check_other_depots<T: DeserializeOwned>(
        &self,
        id: &str,
        may_be_equal: impl Fn(&T) -> bool,
    ) -> Result<(), ClientError> {
        let depot = self.get_depot()?;
        for (content, first_depot) in self.history.list_bound_entries(id)? {
            if first_depot != depot && serde_json::from_str(&content).is_ok_and(|entry| may_be_equal(&entry)) {
                return Err(ClientError::OtherDepot { id: id.into(), first_depot, depot });
            }
        }
        Ok(())
    }

    /// Records in one transaction that `entries` are sent to this node's depot, as each submission does for itself. Fails if
    /// one was tried with the same id and content at another depot.
    pub fn bind_entries<'a>(
        &self,
        entries: impl IntoIterator<Item = (&'a str, impl Serialize)>,
    ) -> Result<(), ClientError> {
        let mut contents = Vec::new();
        for (id, entry) in entries {
            let mut content = serde_json::to_value(entry)?;
            for field in ["ignore_later_counts", "after_sequence"] {
                content.as_object_mut().map(|fields| fields.remove(field));
            }
            content.sort_all_objects();
            contents.push((id, content.to_string()));
        }
        let depot = self.get_depot()?;
        let conflict = self.history.bind_entries(&contents, depot)?;
        conflict.map_or(Ok(()), |(id, first_depot)| Err(ClientError::OtherDepot { id: id.into(), first_depot, depot }))
    }

    /// Refuses an entry that was tried with the same `id` and content at another depot.
    fn check_depot(&self, id: &str, entry: &impl Serialize) -> Result<(), ClientError> {
        // An officers' operation has a nonce, so it applies once wherever it is submitted.
        if serde_json::to_value(entry)?["kind"] == "admin" {
            return Ok(());
        }
        // Binding the entry to this depot would prevent its repeat at the right one.
        if let Some(first_depot) = get_bound_depot(id)
            && let depot = self.get_depot()?
            && first_depot != depot
            && self.get_entry(id, 0)?.is_none()
        {
            return Err(ClientError::OtherDepot { id: id.into(), first_depot, depot });
        }
        // Only release 0.1.0 records a try without binding its entry first.
        if !matches!(self.earlier_tries, EarlierTries::ExcludedUpTo(_))
            && self.history.has_try(id)?
            && self.history.list_bound_entries(id)?.is_empty()
            && self.get_entry(id, 0)?.is_none()
        {
            return Err(ClientError::UnknownDepot(id.into()));
        }
        self.bind_entries([(id, entry)])
    }

    fn get_depot(&self) -> Result<u16, ClientError> {
        if let Some(&depot) = self.depot.get() {
            return Ok(depot);
        }
        let session: Session = self.parse_reply(self.send_get("/v1/session", &[], 0)?, 0)?;
        Ok(*self.depot.get_or_init(|| session.depot))
    }

    fn send_read(&self, path: &str, query: &[(&str, String)], wait_s: u64) -> Result<Response<Body>, ClientError> {
        let query = [query, &[("min_height", self.history.get_height()?.to_string())]].concat();
        self.send_get(path, &query, wait_s)
    }

    fn send_get(&self, path: &str, query: &[(&str, String)], wait_s: u64) -> Result<Response<Body>, ClientError> {
        let request = self.configure_request(self.agent.get(format!("{}{path}", self.url)), wait_s);
        self.check_response(request.query_pairs(query.iter().map(|(name, value)| (name, value))).call())
    }

    fn configure_request<B>(&self, request: RequestBuilder<B>, wait_s: u64) -> RequestBuilder<B> {
        let request = if wait_s > 0 { request.query("wait_s", wait_s.to_string()) } else { request };
        let wait_time = Duration::from_secs(wait_s.min(u32::MAX.into()));
        let get_timeout =
            |deadline: Instant| deadline.saturating_duration_since(Instant::now()).max(wait_time) + DEADLINE_SLACK;
        (request.header("Authorization", &self.authorization).config())
            .timeout_recv_response(Some(REPLY_TIMEOUT + wait_time))
            .timeout_global(self.deadline.map(get_timeout))
            .build()
    }

    fn check_response(&self, result: Result<Response<Body>, ureq::Error>) -> Result<Response<Body>, ClientError> {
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

    fn parse_reply<T: DeserializeOwned>(&self, response: Response<Body>, min_height: u64) -> Result<T, ClientError> {
        let body = response.into_body().into_with_config().limit(MAX_JSON_REPLY_BYTES).read_to_vec();
        let reply: Value = serde_json::from_slice(&body.map_err(|source| self.wrap_transport_error(source))?)?;
        match reply["height"].as_u64() {
            Some(height) if height < min_height => return Err(ClientError::StaleReply { height, min_height }),
            Some(height) => self.history.raise_height(height)?,
            None => {}
        }
        Ok(serde_json::from_value(reply)?)
    }

    fn wrap_transport_error(&self, source: ureq::Error) -> ClientError {
        ClientError::Transport { url: self.url.clone(), source }
    }
}
