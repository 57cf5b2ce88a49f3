//! A client's connection, history and settings.

use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use ureq::Agent;
use ureq::http::Uri;
use ureq::tls::{PemItem, RootCerts, TlsConfig, parse_pem};

use crate::error::ClientError;
use crate::history::History;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const BODY_TIMEOUT: Duration = Duration::from_secs(600);

/// A connection pool to one node. Clones share the pool and the history.
#[derive(Clone)]
pub struct Client {
    pub(crate) agent: Agent,
    pub(crate) url: String,
    pub(crate) authorization: String,
    pub(crate) history: Arc<History>,
    /// The depot of the node, once it has answered.
    pub(crate) depot: Arc<OnceLock<u16>>,
    pub(crate) earlier_tries: EarlierTries,
    /// The query parameters of each `POST`.
    pub(crate) parameters: Vec<(&'static str, String)>,
    pub(crate) deadline: Option<Instant>,
    pub(crate) allows_stale: bool,
}

/// What a client knows about tries of an id that its history lacks.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum EarlierTries {
    Excluded,
    Possible,
    /// The caller has compared the entry with all of the depot's up to this height.
    ExcludedUpTo(u64),
}

impl Client {
    /// Creates a client whose history lasts as long as it and its clones do. Sends no request.
    pub fn new(url: &str, token: &str) -> Result<Self, ClientError> {
        if !url
            .parse::<Uri>()
            .is_ok_and(|uri| matches!(uri.scheme_str(), Some("http" | "https")) && uri.query().is_none())
        {
            return Err(ClientError::InvalidUrl(url.to_owned()));
        }
        if !token.bytes().all(|byte| byte.is_ascii_graphic()) {
            return Err(ClientError::InvalidToken);
        }
        Ok(Self {
            agent: create_agent(RootCerts::WebPki),
            url: url.trim_end_matches('/').to_owned(),
            authorization: format!("Bearer {token}"),
            history: Arc::new(History::open(Path::new(History::IN_MEMORY_PATH), String::new())?),
            depot: Arc::default(),
            earlier_tries: EarlierTries::Excluded,
            parameters: Vec::new(),
            deadline: None,
            allows_stale: false,
        })
    }

    /// [`Client::new`] and [`Client::attach_history`].
    pub fn connect(url: &str, token: &str, history_path: &Path) -> Result<Self, ClientError> {
        Self::new(url, token)?.attach_history(history_path)
    }

    /// Returns a client that trusts only the certificates in `pem`, instead of the public authorities.
    pub fn with_trusted_certificates(&self, pem: &[u8]) -> Result<Self, ClientError> {
        let certificates = Vec::from_iter(parse_pem(pem).filter_map(|item| match item {
            Ok(PemItem::Certificate(certificate)) => Some(certificate),
            _ => None,
        }));
        if certificates.is_empty() {
            return Err(ClientError::InvalidCertificates);
        }
        Ok(Self { agent: create_agent(certificates.into()), ..self.clone() })
    }

    /// Like [`Client::attach_history`] and [`Client::with_deadline`], and retries while the node is busy. An address without
    /// a listener fails at once.
    pub fn attach_history_until(&self, history_path: &Path, deadline: Instant) -> Result<Self, ClientError> {
        self.with_deadline(deadline).retry_until(deadline, |client| match client.attach_history(history_path) {
            Err(error) if error.is_connection_refused() => Ok(Err(error)),
            result => result.map(Ok),
        })?
    }

    /// Returns a client whose history is in the file `history_path`. Asks the node for its chain's identifier.
    pub fn attach_history(&self, history_path: &Path) -> Result<Self, ClientError> {
        let status = self.get_status()?;
        let history = History::open(history_path, status.chain_id)?;
        history.raise_height(status.height)?;
        Ok(Self { history: Arc::new(history), ..self.clone() })
    }

    /// Returns a client whose requests end at most 5 s after `deadline` or their `wait_s`, even within a reply.
    pub fn with_deadline(&self, deadline: Instant) -> Self {
        Self { deadline: Some(deadline), ..self.clone() }
    }

    /// Returns a client that, if `allows_stale`, accepts the stored data of a node that has not caught up or is cut off.
    pub fn with_stale_reads(&self, allows_stale: bool) -> Self {
        Self { allows_stale, ..self.clone() }
    }

    /// Returns a client for another node of the same chain that shares this client's history.
    pub fn switch_node(&self, url: &str, token: &str) -> Result<Self, ClientError> {
        Ok(Self { agent: self.agent.clone(), history: Arc::clone(&self.history), ..Self::new(url, token)? })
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

    /// Forgets that this client has seen blocks above `height`, after the ledger has given them up. It keeps its tried ids
    /// and offline entries.
    pub fn lower_height(&self, height: u64) -> Result<(), ClientError> {
        self.history.lower_height(height)
    }
}

fn create_agent(root_certificates: RootCerts) -> Agent {
    // The API may be plain HTTP on a local network, so the token must not reach a proxy.
    let config = Agent::config_builder()
        .http_status_as_error(false)
        .proxy(None)
        .max_redirects(0)
        .tls_config(TlsConfig::builder().root_certs(root_certificates).build())
        .timeout_connect(Some(CONNECT_TIMEOUT))
        .timeout_recv_body(Some(BODY_TIMEOUT));
    config.build().new_agent()
}
