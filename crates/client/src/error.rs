//! The reasons why a request fails.

use std::io;
use std::path::PathBuf;
use std::time::Duration;

use slotledger_ledger::Question;

/// The delay before a retry when the node gave no `Retry-After`.
const DEFAULT_RETRY_DELAY: Duration = Duration::from_secs(1);

/// The reason why a request failed.
#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// The base URL is malformed or its scheme is neither `http` nor `https`.
    #[error("url {0:?} is not of the form http://HOST:PORT or https://HOST:PORT")]
    InvalidUrl(String),
    /// The token cannot be sent in an HTTP header.
    #[error("token must consist of visible ASCII characters")]
    InvalidToken,
    /// The trusted certificates are missing or malformed.
    #[error("expected at least one certificate in PEM format")]
    InvalidCertificates,
    /// No complete reply arrived. The node may or may not have processed the request.
    #[error("no reply from {url}")]
    Transport {
        /// The request's URL.
        url: String,
        /// The cause.
        source: ureq::Error,
    },
    /// The node answered with an HTTP error status.
    #[error("the node answered HTTP {status}: {detail}")]
    Refused {
        /// The HTTP status code.
        status: u16,
        /// The problem document's `detail`, or else the status code's reason phrase.
        detail: String,
        /// The `Retry-After` header.
        retry_after: Option<Duration>,
    },
    /// The node recorded nothing, and needs the request again with the fields of one answer.
    #[error("the node asks: {0}")]
    Question(Box<Question>),
    /// A request or reply body does not have the expected JSON structure.
    #[error("unexpected JSON structure")]
    Json(#[from] serde_json::Error),
    /// The node ignored `min_height`.
    #[error("the node answered at height {height}, below min_height {min_height}")]
    StaleReply {
        /// The reply's height.
        height: u64,
        /// The height that the request demanded.
        min_height: u64,
    },
    /// The node has stopped following the ledger for this reason.
    #[error("the node's data may be out of date: {0}")]
    StaleNode(String),
    /// The entry was tried at another depot's node. Each node has its own ids, so both would apply it.
    #[error(
        "entry {id:?} was first sent to depot {first_depot}, where it may have applied, and depot {depot} would apply it \
         again; ask depot {first_depot}'s node for its outcome, or use a new id for a separate entry"
    )]
    OtherDepot {
        /// The entry's id.
        id: String,
        /// The depot of the first try.
        first_depot: u16,
        /// The depot of this client's node.
        depot: u16,
    },
    /// Release 0.1.0 tried the id and did not record the depot, and this depot's node does not know the id.
    #[error(
        "entry {0:?} was first sent by release 0.1.0, possibly to another depot, and this node does not know it; ask \
         the node of the first try for its outcome, and use a new id if it is not in the ledger"
    )]
    UnknownDepot(String),
    /// The node recorded nothing, because the entry may be a retry of one whose id it lost.
    #[error("the node lost its disk, and an equal entry up to height {height} may have had this id")]
    PossibleRetry {
        /// The node's height.
        height: u64,
    },
    /// The history file cannot be read or written.
    #[error("cannot use the client history file {}", path.display())]
    History {
        /// The file.
        path: PathBuf,
        /// The cause.
        source: rusqlite::Error,
    },
}

impl ClientError {
    /// Returns the HTTP status code, if the node answered with an error.
    pub fn get_http_status(&self) -> Option<u16> {
        match self {
            Self::Refused { status, .. } => Some(*status),
            Self::Question(_) => Some(422),
            _ => None,
        }
    }

    /// Returns the question, if the node answered with one.
    pub fn get_question(&self) -> Option<&Question> {
        match self {
            Self::Question(question) => Some(question),
            _ => None,
        }
    }

    /// Returns whether a submission that failed with this error is settled without this node recording its entry. After
    /// any other error, the entry may apply.
    pub fn is_final_refusal(&self) -> bool {
        matches!(
            self,
            Self::Refused { status: 400 | 403 | 409 | 413 | 422, .. }
                | Self::Question(_)
                | Self::OtherDepot { .. }
                | Self::UnknownDepot(_)
                | Self::PossibleRetry { .. }
        )
    }

    /// Returns whether no process listens at the node's address.
    pub(crate) fn is_connection_refused(&self) -> bool {
        matches!(self, Self::Transport { source: ureq::Error::Io(error), .. } if error.kind() == io::ErrorKind::ConnectionRefused)
    }

    /// Returns how long to wait before repeating the request, or `None` if the failure is permanent.
    pub fn get_retry_delay(&self) -> Option<Duration> {
        match self {
            Self::Refused { status: 408 | 429 | 500.., retry_after, .. } => {
                Some(retry_after.unwrap_or(DEFAULT_RETRY_DELAY))
            }
            // TLS reports a certificate that it does not trust, or a peer without TLS, as invalid data.
            Self::Transport { source: ureq::Error::Io(error), .. } if error.kind() == io::ErrorKind::InvalidData => {
                None
            }
            Self::Transport { .. } => Some(DEFAULT_RETRY_DELAY),
            Self::History { source, .. } => {
                (source.sqlite_error_code() == Some(rusqlite::ErrorCode::DatabaseBusy)).then_some(DEFAULT_RETRY_DELAY)
            }
            _ => None,
        }
    }
}
