//! Changes to an existing `node.toml`. They keep its other settings, its comments and its owner.

use std::fs::File;
use std::path::Path;

use anyhow::Context;
use slotledger_files::{Access, lock_file, read_text, replace_file};
use slotledger_http_api::Role;
use toml_edit::{ArrayOfTables, DocumentMut, Item};

use crate::config::{Config, Token};
use crate::vote_record::sync_parent_directory;

const MAX_NAME_BYTES: usize = 200;
/// Each request is compared with every token.
const MAX_TOKEN_COUNT: usize = 500;

/// Why the tokens were not changed.
#[derive(Debug, thiserror::Error)]
pub enum TokenError {
    /// The name is malformed. A browser would resolve one of dots as a path.
    #[error("name {0:?} is empty or has a control character, only dots, or over {MAX_NAME_BYTES} bytes")]
    InvalidName(String),
    /// The name has a token.
    #[error("{0:?} has a token already; revoke it first, or choose another name")]
    NameInUse(String),
    /// The file has the largest number of tokens.
    #[error("the node has {MAX_TOKEN_COUNT} tokens; revoke one first")]
    TooManyTokens,
    /// The name has no token.
    #[error("{name:?} has no token; the holders are {holders:?}")]
    UnknownName {
        /// The name.
        name: String,
        /// The names that have one.
        holders: Vec<String>,
    },
    /// Nobody could manage the tokens over HTTP afterwards.
    #[error("{0:?} is the last supervisor; add another one first")]
    LastSupervisor(String),
    /// The file cannot be read or written.
    #[error(transparent)]
    File(#[from] anyhow::Error),
}

/// Returns a token with a new random secret.
pub fn generate_token(name: &str, role: Role) -> Token {
    Token { name: name.to_owned(), role, token: hex::encode(rand::random::<[u8; 16]>()) }
}

/// Adds a token for `name` to the configuration file at `path`, and returns it.
pub fn add_token(path: &Path, name: &str, role: Role) -> Result<Token, TokenError> {
    let name = name.trim();
    if name.trim_matches('.').is_empty() || name.len() > MAX_NAME_BYTES || name.contains(char::is_control) {
        return Err(TokenError::InvalidName(name.into()));
    }
    let token = generate_token(name, role);
    edit_config(path, |config, document| {
        if config.tokens.iter().any(|token| is_same_name(&token.name, name)) {
            return Err(TokenError::NameInUse(name.into()));
        }
        if config.tokens.len() >= MAX_TOKEN_COUNT {
            return Err(TokenError::TooManyTokens);
        }
        let fields = [("name", name), ("role", &role.to_string()), ("token", &token.token)];
        get_token_tables(document).push(fields.into_iter().collect());
        Ok(())
    })?;
    Ok(token)
}

/// Removes every token of `name` from the configuration file at `path`, and marks it as revoked outside that file.
/// With `keeps_supervisor`, a supervisor must be left.
pub fn revoke_token(path: &Path, name: &str, keeps_supervisor: bool) -> Result<(), TokenError> {
    let mut marker_paths = Vec::new();
    edit_config(path, |config, document| {
        let (revoked, others): (Vec<_>, Vec<_>) =
            config.tokens.iter().partition(|token| is_same_name(&token.name, name));
        if revoked.is_empty() {
            let holders = others.iter().map(|token| token.name.clone()).collect();
            return Err(TokenError::UnknownName { name: name.into(), holders });
        }
        if keeps_supervisor && others.iter().all(|token| token.role != Role::Supervisor) {
            return Err(TokenError::LastSupervisor(name.into()));
        }
        let tables = get_token_tables(document);
        tables.retain(|table| !table["name"].as_str().is_some_and(|other| is_same_name(other, name)));
        let paths =
            revoked.iter().flat_map(|token| token.list_revocation_paths(&config.data_dir, &config.secret_key_file));
        marker_paths.extend(paths.filter(|path| path.with_file_name(".").is_dir()));
        Ok(())
    })?;
    for marker_path in marker_paths.into_iter().filter(|path| !path.exists()) {
        File::create_new(&marker_path).and_then(|_| sync_parent_directory(&marker_path)).with_context(|| {
            format!("the token is revoked, but a backup could restore it: cannot create {}", marker_path.display())
        })?;
    }
    Ok(())
}

fn is_same_name(left: &str, right: &str) -> bool {
    left.trim().to_lowercase() == right.trim().to_lowercase()
}

/// Returns `tokens` as `[[tokens]]` tables, also if the file has an inline array or none.
fn get_token_tables(document: &mut DocumentMut) -> &mut ArrayOfTables {
    let tables = document.remove("tokens").and_then(|item| item.into_array_of_tables().ok()).unwrap_or_default();
    document.insert("tokens", Item::ArrayOfTables(tables));
    document["tokens"].as_array_of_tables_mut().expect("the item was just inserted")
}

/// Applies `edit` to the file at `path`. A lock on its directory keeps concurrent edits from undoing each other.
pub fn edit_config<E: From<anyhow::Error>>(
    path: &Path,
    edit: impl FnOnce(&Config, &mut DocumentMut) -> Result<(), E>,
) -> Result<(), E> {
    let _lock =
        lock_file(path, File::options().read(true)).with_context(|| format!("cannot read {}", path.display()))?;
    let config = Config::load(path).map_err(anyhow::Error::from)?;
    let mut document: DocumentMut = read_text(path)?.parse().map_err(anyhow::Error::from)?;
    edit(&config, &mut document)?;
    Ok(replace_file(path, &document.to_string(), Access::Secret)?)
}
