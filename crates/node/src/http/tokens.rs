//! A supervisor's management of this node's tokens. The configuration file stays their only store.

use std::path::{Path, PathBuf};

use axum::extract::State;
use axum::http::StatusCode;
use axum::{Extension, Json};
use slotledger_http_api::{NewToken, Role, TokenHolder, TokenHolders};

use super::auth::Principal;
use super::extract::{JsonObject, PathParameter, SharedState};
use super::problem::Problem;
use crate::config::{Config, Token};
use crate::config_edits::{self, TokenError};
use crate::shared::Shared;

/// List the holders of this node's tokens
#[utoipa::path(get, path = "/v1/tokens", responses(
    (status = 200, description = "The holders, without their secrets", body = TokenHolders),
    (status = 403, description = "The token is not a supervisor's"),
))]
pub(super) async fn list_tokens(
    State(shared): SharedState,
    Extension(principal): Extension<Principal>,
) -> Result<Json<TokenHolders>, Problem> {
    access_config(&shared, &principal, list_holders).await
}

/// Create a token
///
/// The reply is the only one that has the secret.
#[utoipa::path(post, path = "/v1/tokens", request_body = TokenHolder, responses(
    (status = 200, description = "The token", body = NewToken),
    (status = 403, description = "The token is not a supervisor's"),
    (status = 409, description = "The name has a token already, or the node has too many"),
))]
pub(super) async fn add_token(
    State(shared): SharedState,
    Extension(principal): Extension<Principal>,
    body: JsonObject,
) -> Result<Json<NewToken>, Problem> {
    let TokenHolder { name, role } = body.parse_fields()?;
    let edit = move |path: &Path| config_edits::add_token(path, &name, role);
    let Json(Token { name, role, token }) = access_config(&shared, &principal, edit).await?;
    tracing::info!(supervisor = principal.name, name, %role, "token added");
    Ok(Json(NewToken { name, role, token }))
}

/// Revoke a holder's token
#[utoipa::path(delete, path = "/v1/tokens/{name}", params(("name" = String, Path)), responses(
    (status = 200, description = "The remaining holders", body = TokenHolders),
    (status = 403, description = "The token is not a supervisor's"),
    (status = 404, description = "The name has no token"),
    (status = 409, description = "No supervisor would be left"),
))]
pub(super) async fn revoke_token(
    State(shared): SharedState,
    Extension(principal): Extension<Principal>,
    PathParameter(name): PathParameter<String>,
) -> Result<Json<TokenHolders>, Problem> {
    let revoked_name = name.clone();
    let edit =
        move |path: &Path| config_edits::revoke_token(path, &revoked_name, true).and_then(|()| list_holders(path));
    let holders = access_config(&shared, &principal, edit).await?;
    tracing::info!(supervisor = principal.name, name, "token revoked");
    Ok(holders)
}

fn list_holders(path: &Path) -> Result<TokenHolders, TokenError> {
    let tokens = Config::load(path).map_err(anyhow::Error::from)?.tokens.into_iter();
    Ok(TokenHolders { tokens: tokens.map(|Token { name, role, .. }| TokenHolder { name, role }).collect() })
}

/// Runs `access` on the configuration file, off the HTTP thread, if `principal` is a supervisor.
async fn access_config<T: Send + 'static>(
    shared: &Shared,
    principal: &Principal,
    access: impl FnOnce(&Path) -> Result<T, TokenError> + Send + 'static,
) -> Result<Json<T>, Problem> {
    if principal.role < Role::Supervisor {
        return Err(Problem::new(StatusCode::FORBIDDEN, "managing tokens requires a supervisor token"));
    }
    let path: Option<PathBuf> = shared.config.source_path.clone();
    let path = path.ok_or_else(|| Problem::unavailable("this node was started without a configuration file"))?;
    let result = tokio::task::spawn_blocking(move || access(&path)).await.expect("an edit does not panic");
    result.map(Json).map_err(|error| match error {
        TokenError::InvalidName(_) => Problem::unprocessable(error),
        TokenError::UnknownName { .. } => Problem::not_found(error),
        TokenError::NameInUse(_) | TokenError::TooManyTokens | TokenError::LastSupervisor(_) => {
            Problem::new(StatusCode::CONFLICT, error)
        }
        TokenError::File(error) => Problem::new(StatusCode::CONFLICT, format!("{error:#}")),
    })
}
