//! Bearer tokens and their limits. A change of the configuration file's tokens governs the next request.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::Next;
use axum::response::Response;
use governor::{DefaultDirectRateLimiter, Quota, RateLimiter};
use parking_lot::Mutex;

use super::problem::Problem;
use super::reply_budget::{NodeBudget, ReplyBudget};
use crate::config::{Config, ConfigError, Token};

/// The holder of a request's token.
#[derive(Clone)]
pub(super) struct Principal {
    pub name: String,
    pub role: slotledger_http_api::Role,
    /// Held by the one request of this token that may have a large body.
    pub body_lock: Arc<tokio::sync::Mutex<()>>,
}

struct Account {
    token: Token,
    rate_limiter: DefaultDirectRateLimiter,
    reply_budget: ReplyBudget,
    body_lock: Arc<tokio::sync::Mutex<()>>,
}

#[derive(Default)]
struct Accounts {
    accounts: Vec<Arc<Account>>,
    /// The inode, length and change time of the configuration file when it was last read.
    file_version: Option<(u64, u64, i64, i64)>,
}

pub(super) struct Authenticator {
    config: Config,
    accounts: Mutex<Accounts>,
    node_reply_budget: Arc<NodeBudget>,
}

impl Authenticator {
    pub fn new(config: &Config) -> Self {
        let authenticator =
            Self { config: config.clone(), accounts: Mutex::default(), node_reply_budget: NodeBudget::new().into() };
        authenticator.replace_tokens(&mut authenticator.accounts.lock().accounts, &config.tokens);
        authenticator
    }

    /// Keeps the account, and so the used limits, of each token that is unchanged.
    fn replace_tokens(&self, accounts: &mut Vec<Arc<Account>>, tokens: &[Token]) {
        let get_account = |token: &Token| {
            accounts.iter().find(|account| account.token == *token).cloned().unwrap_or_else(|| {
                Arc::new(Account {
                    token: token.clone(),
                    rate_limiter: RateLimiter::direct(Quota::per_second(self.config.limits.requests_per_s)),
                    reply_budget: ReplyBudget::new(Arc::clone(&self.node_reply_budget)),
                    body_lock: Arc::default(),
                })
            })
        };
        *accounts = tokens.iter().map(get_account).collect();
    }

    /// Fails while the file cannot be read, because any token may have been revoked.
    fn reload_changed_tokens(&self, state: &mut Accounts) -> Result<(), ConfigError> {
        let Some(path) = &self.config.source_path else { return Ok(()) };
        let to_read_error = |cause| ConfigError::Read { path: path.clone(), cause };
        let file = fs::metadata(path).map_err(to_read_error)?;
        let file_version = Some((file.ino(), file.len(), file.ctime(), file.ctime_nsec()));
        if state.file_version == file_version {
            return Ok(());
        }
        match Config::load(path) {
            Ok(config) => self.replace_tokens(&mut state.accounts, &config.tokens),
            Err(error @ ConfigError::Read { .. }) => return Err(error),
            Err(error) => {
                let text = fs::read_to_string(path).map_err(to_read_error)?;
                tracing::error!(%error, "the configuration is unusable; the previous tokens that it still has stay valid");
                let document = parse_valid_lines(text);
                state.accounts.retain(|account| has_token(&document, &account.token));
            }
        }
        state.file_version = file_version;
        Ok(())
    }

    fn find_account(&self, request: &Request) -> Result<Option<Arc<Account>>, ConfigError> {
        let Some(secret) = get_bearer_token(request) else { return Ok(None) };
        let mut state = self.accounts.lock();
        self.reload_changed_tokens(&mut state)?;
        let mut accounts = state.accounts.iter();
        Ok(accounts.find(|account| constant_time_eq::constant_time_eq(account.token.token.as_bytes(), secret)).cloned())
    }
}

/// Parses `text` without the lines that have a syntax error. The parser's own recovery ends at a key without a value.
fn parse_valid_lines(mut text: String) -> toml::Table {
    loop {
        let error_offset = match text.parse::<toml::Table>() {
            Ok(document) => return document,
            Err(error) => error.span().map_or(text.len(), |span| span.start),
        };
        let mut lines = Vec::from_iter(text.lines());
        let line_index = text.bytes().take(error_offset).filter(|&byte| byte == b'\n').count();
        // An empty text is valid, so there is a line.
        lines.remove(line_index.min(lines.len() - 1));
        text = lines.join("\n");
    }
}

/// Returns whether `document` still gives the secret of `token` its role.
fn has_token(document: &toml::Table, token: &Token) -> bool {
    let tables = document.get("tokens").and_then(toml::Value::as_array);
    tables.into_iter().flatten().any(|table| {
        let get_text = |key: &str| table.get(key)?.as_str();
        get_text("token") == Some(&token.token) && get_text("role") == serde_json::json!(token.role).as_str()
    })
}

fn get_bearer_token(request: &Request) -> Option<&[u8]> {
    let (scheme, secret) = request.headers().get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("Bearer").then_some(secret.trim().as_bytes())
}

/// Attaches the [`Principal`] to the request, or refuses it.
pub(super) async fn authenticate_request(
    State(authenticator): State<Arc<Authenticator>>,
    mut request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let account = authenticator.find_account(&request);
    let account = account.map_err(|error| Problem::unavailable(format!("the node cannot check the token: {error}")))?;
    let account = account.ok_or_else(|| {
        Problem::new(StatusCode::UNAUTHORIZED, "expected `Authorization: Bearer TOKEN` with a token of this node")
    })?;
    account.rate_limiter.check().map_err(|_| {
        let requests_per_s = authenticator.config.limits.requests_per_s;
        Problem::too_many_requests(format!("the token exceeds {requests_per_s} requests per second"), 1)
    })?;
    let (name, role, body_lock) = (account.token.name.clone(), account.token.role, Arc::clone(&account.body_lock));
    request.extensions_mut().insert(Principal { name, role, body_lock });
    account.reply_budget.charge_response(next.run(request).await).await
}
