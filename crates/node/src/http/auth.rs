//! Bearer tokens and their request rates.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::Next;
use axum::response::Response;
use governor::{DefaultDirectRateLimiter, Quota, RateLimiter};
use slotledger_http_api::Session;

use super::problem::Problem;
use crate::Config;

struct Account {
    token: String,
    session: Session,
    rate_limiter: DefaultDirectRateLimiter,
}

pub(super) struct Authenticator {
    accounts: Vec<Account>,
    requests_per_s: u32,
}

impl Authenticator {
    pub fn new(config: &Config) -> Self {
        let accounts = config.tokens.iter().map(|token| Account {
            token: token.token.clone(),
            session: Session { name: token.name.clone(), role: token.role, depot: config.index },
            rate_limiter: RateLimiter::direct(Quota::per_second(config.limits.requests_per_s)),
        });
        Self { accounts: accounts.collect(), requests_per_s: config.limits.requests_per_s.get() }
    }

    fn find_account(&self, request: &Request) -> Option<&Account> {
        let (scheme, token) = request.headers().get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
        let token = scheme.eq_ignore_ascii_case("Bearer").then_some(token.trim())?;
        self.accounts
            .iter()
            .find(|account| constant_time_eq::constant_time_eq(account.token.as_bytes(), token.as_bytes()))
    }
}

/// Attaches the [`Session`] to the request, or refuses it.
pub(super) async fn authenticate_request(
    State(authenticator): State<Arc<Authenticator>>,
    mut request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let account = authenticator.find_account(&request).ok_or_else(|| {
        Problem::new(StatusCode::UNAUTHORIZED, "expected `Authorization: Bearer TOKEN` with a token of this node")
    })?;
    account.rate_limiter.check().map_err(|_| {
        Problem::too_many_requests(format!("the token exceeds {} requests per second", authenticator.requests_per_s), 1)
    })?;
    request.extensions_mut().insert(account.session.clone());
    Ok(next.run(request).await)
}
