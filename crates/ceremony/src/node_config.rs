//! Changes to an existing `node.toml`. They keep its other settings, its comments and its owner.

use std::fs::File;
use std::path::Path;

use anyhow::{Context, ensure};
use slotledger_node::{Config, Role, Token};
use toml_edit::{ArrayOfTables, DocumentMut, Item};

use crate::files::{Access, lock_file, read_text, replace_file};

/// Returns a token with a new random secret.
pub(crate) fn generate_token(name: &str, role: Role) -> Token {
    Token { name: name.to_owned(), role, token: hex::encode(rand::random::<[u8; 16]>()) }
}

/// Adds a token for `name` to the configuration file at `path`, and returns it.
pub fn add_token(path: &Path, name: &str, role: Role) -> anyhow::Result<Token> {
    let name = name.trim();
    ensure!(!name.is_empty() && !name.contains(char::is_control), "name {name:?} is empty or has a control character");
    let token = generate_token(name, role);
    edit_config(path, |config, document| {
        let is_used = config.tokens.iter().any(|token| is_same_name(&token.name, name));
        ensure!(!is_used, "{name:?} has a token already; revoke it first, or choose another name");
        get_token_tables(document)
            .push(toml::to_string(&token)?.parse::<DocumentMut>()?.into_table().into_iter().collect());
        Ok(())
    })?;
    Ok(token)
}

/// Removes every token of `name` from the configuration file at `path`.
pub fn revoke_token(path: &Path, name: &str) -> anyhow::Result<()> {
    edit_config(path, |config, document| {
        let names = Vec::from_iter(config.tokens.iter().map(|token| &token.name));
        ensure!(
            names.iter().any(|other| is_same_name(other, name)),
            "{name:?} has no token; the holders are {names:?}"
        );
        let tables = get_token_tables(document);
        tables.retain(|table| !table["name"].as_str().is_some_and(|other| is_same_name(other, name)));
        Ok(())
    })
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
pub(crate) fn edit_config(
    path: &Path,
    edit: impl FnOnce(&Config, &mut DocumentMut) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let _lock =
        lock_file(path, File::options().read(true)).with_context(|| format!("cannot read {}", path.display()))?;
    let config = Config::load(path)?;
    let mut document: DocumentMut = read_text(path)?.parse()?;
    edit(&config, &mut document)?;
    replace_file(path, &document.to_string(), Access::Secret)
}
