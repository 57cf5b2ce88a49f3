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
use tokio::sync::Semaphore;

use super::problem::Problem;
use super::reply_budget::{ReplyBudget, create_node_budget};
use crate::config::{Config, Token};

/// The holder of a request's token.
#[derive(Clone)]
pub(super) struct Holder {
    pub name: String,
    pub role: slotledger_http_api::Role,
}

struct Account {
    token: Token,
    rate_limiter: DefaultDirectRateLimiter,
    reply_budget: ReplyBudget,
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
    node_reply_budget: Arc<Semaphore>,
}

impl Authenticator {
    pub fn new(config: &Config) -> Self {
        let authenticator =
            Self { config: config.clone(), accounts: Mutex::default(), node_reply_budget: create_node_budget() };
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
                })
            })
        };
        *accounts = tokens.iter().map(get_account).collect();
    }

    fn reload_changed_tokens(&self, state: &mut Accounts) {
        let Some(path) = &self.config.source_path else { return };
        let file_version =
            fs::metadata(path).ok().map(|file| (file.ino(), file.len(), file.ctime(), file.ctime_nsec()));
        if std::mem::replace(&mut state.file_version, file_version) != file_version {
            match Config::load(path) {
                Ok(config) => self.replace_tokens(&mut state.accounts, &config.tokens),
                Err(error) => tracing::error!(%error, "the configuration is unusable; the previous tokens stay valid"),
            }
        }
    }

    fn find_account(&self, request: &Request) -> Option<Arc<Account>> {
        let (scheme, secret) = request.headers().get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
        let secret = scheme.eq_ignore_ascii_case("Bearer").then_some(secret.trim().as_bytes())?;
        let mut state = self.accounts.lock();
        self.reload_changed_tokens(&mut state);
        let mut accounts = state.accounts.iter();
        accounts.find(|account| constant_time_eq::constant_time_eq(account.token.token.as_bytes(), secret)).cloned()
    }
}

/// Attaches the [`Holder`] to the request, or refuses it.
pub(super) async fn authenticate_request(
    State(authenticator): State<Arc<Authenticator>>,
    mut request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let account = authenticator.find_account(&request).ok_or_else(|| {
        Problem::new(StatusCode::UNAUTHORIZED, "expected `Authorization: Bearer TOKEN` with a token of this node")
    })?;
    account.rate_limiter.check().map_err(|_| {
        let requests_per_s = authenticator.config.limits.requests_per_s;
        Problem::too_many_requests(format!("the token exceeds {requests_per_s} requests per second"), 1)
    })?;
    request.extensions_mut().insert(Holder { name: account.token.name.clone(), role: account.token.role });
    account.reply_budget.charge_response(next.run(request).await).await
}
