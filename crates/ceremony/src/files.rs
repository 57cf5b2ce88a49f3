//! Reading and durably writing files, with the path in every error.

use std::fs;
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::Context;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tempfile::NamedTempFile;

/// Who may read a file.
#[derive(Clone, Copy)]
pub enum Access {
    /// Mode 0644.
    Public,
    /// Mode 0600.
    Secret,
}

/// Reads the text file at `path`.
pub fn read_text(path: &Path) -> anyhow::Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}

/// Reads the JSON file at `path`.
pub fn read_json<T: DeserializeOwned>(path: &Path) -> anyhow::Result<T> {
    serde_json::from_str(&read_text(path)?).with_context(|| format!("{} is invalid", path.display()))
}

/// Reads the TOML file at `path`.
pub fn read_toml<T: DeserializeOwned>(path: &Path) -> anyhow::Result<T> {
    toml::from_str(&read_text(path)?).with_context(|| format!("{} is invalid", path.display()))
}

/// Returns `value` as the text of a JSON file.
pub fn format_json(value: &impl Serialize) -> anyhow::Result<String> {
    Ok(serde_json::to_string_pretty(value)? + "\n")
}

/// Atomically creates the file at `path` and its directory. Fails if the file exists.
pub fn create_file(path: &Path, text: &str, access: Access) -> anyhow::Result<()> {
    let result = stage_file(path, text, access).and_then(|file| Ok(file.persist_noclobber(path)?));
    result.map(drop).with_context(|| format!("cannot create {}", path.display()))
}

/// Atomically creates or replaces the file at `path`.
pub fn replace_file(path: &Path, text: &str, access: Access) -> anyhow::Result<()> {
    let result = stage_file(path, text, access).and_then(|file| Ok(file.persist(path)?));
    result.map(drop).with_context(|| format!("cannot write {}", path.display()))
}

fn stage_file(path: &Path, text: &str, access: Access) -> std::io::Result<NamedTempFile> {
    let directory = std::path::absolute(path)?.with_file_name("");
    fs::create_dir_all(&directory)?;
    // The file starts with mode 0600, so a secret is never readable by others.
    let mut file = NamedTempFile::new_in(directory)?;
    if let Access::Public = access {
        file.as_file().set_permissions(fs::Permissions::from_mode(0o644))?;
    }
    file.write_all(text.as_bytes())?;
    file.as_file().sync_all()?;
    Ok(file)
}
