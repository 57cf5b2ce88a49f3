//! Reading and durably writing files, with the path in every error.

use std::fs::{self, File, OpenOptions, Permissions};
use std::io::ErrorKind::{InvalidInput, PermissionDenied, ReadOnlyFilesystem, Unsupported};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt as _, OpenOptionsExt as _, PermissionsExt as _};
use std::path::Path;

use anyhow::Context;
use atomic_write_file::AtomicWriteFile;
use atomic_write_file::unix::OpenOptionsExt as _;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Who may read a file.
#[derive(Clone, Copy)]
pub enum Access {
    /// Mode 0644, less the umask.
    Public,
    /// Mode 0600.
    Secret,
}

/// Reads the text file at `path`, without the byte order mark that some editors add.
pub fn read_text(path: &Path) -> anyhow::Result<String> {
    let mut text = fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    text.drain(..text.len() - text.trim_start_matches('\u{feff}').len());
    Ok(text)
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

/// Fails if `path` exists. A command that creates several files checks them all before it writes the first.
pub fn check_absent(path: &Path) -> anyhow::Result<()> {
    anyhow::ensure!(path.symlink_metadata().is_err(), "cannot create {}: it exists already", path.display());
    Ok(())
}

/// Atomically and durably creates the file at `path` and its directory. Fails if the file exists.
pub fn create_file(path: &Path, text: &str, access: Access) -> anyhow::Result<()> {
    // The lock keeps a concurrent command from creating the file between the check and the rename.
    let lock_path = path.with_added_extension("lock");
    let lock =
        create_parent_directory(path).and_then(|_| lock_file(&lock_path, File::options().append(true).create(true)));
    let _lock = lock.with_context(|| format!("cannot create {}", path.display()))?;
    let result = check_absent(path).and_then(|()| replace_file(path, text, access));
    fs::remove_file(&lock_path).with_context(|| format!("cannot remove {}", lock_path.display()))?;
    result
}

/// Opens and locks the file at `path`. Its directory may be a data directory, which a running node keeps locked.
pub fn lock_file(path: &Path, options: &OpenOptions) -> io::Result<File> {
    loop {
        let file = options.open(path)?;
        file.lock()?;
        // The previous holder may have replaced or removed the file.
        let inode = file.metadata()?.ino();
        if fs::metadata(path).is_ok_and(|metadata| metadata.ino() == inode) {
            return Ok(file);
        }
    }
}

/// Atomically and durably creates or replaces the file at `path`, or the target of a symbolic link there. A replaced
/// file keeps its owner.
pub fn replace_file(path: &Path, text: &str, access: Access) -> anyhow::Result<()> {
    let mode = match access {
        Access::Public => 0o644,
        Access::Secret => 0o600,
    };
    let write_file = || {
        create_parent_directory(path)?;
        let target_path = if path.is_symlink() { fs::canonicalize(path)? } else { path.into() };
        let mut file = AtomicWriteFile::options().preserve_mode(false).mode(mode).open(target_path)?;
        file.write_all(text.as_bytes())?;
        file.commit()
    };
    write_file().with_context(|| format!("cannot write {}", path.display()))
}

/// Creates `directory` and syncs its ancestors, so that a power cut keeps it. An interrupted command may have created any
/// of them without a sync.
pub fn create_durable_directory(directory: &Path) -> io::Result<()> {
    fs::create_dir_all(directory)?;
    for ancestor in fs::canonicalize(directory)?.ancestors().skip(1) {
        match File::open(ancestor).and_then(|ancestor| ancestor.sync_all()) {
            // This program has created nothing in a directory that it may not read, or whose file system has no sync.
            Err(error) if matches!(error.kind(), PermissionDenied | InvalidInput | ReadOnlyFilesystem) => {}
            result => result?,
        }
    }
    Ok(())
}

/// Removes the permissions of the group and of others from `path`. It has no effect on another user's file, or on a file
/// system without permissions.
pub fn restrict_to_owner(path: &Path) -> io::Result<()> {
    let mode = fs::metadata(path)?.mode();
    if mode & 0o077 == 0 {
        return Ok(());
    }
    match fs::set_permissions(path, Permissions::from_mode(mode & !0o077)) {
        Err(error) if matches!(error.kind(), PermissionDenied | ReadOnlyFilesystem | Unsupported) => Ok(()),
        result => result,
    }
}

/// Durably creates and opens the directory of `path`.
fn create_parent_directory(path: &Path) -> io::Result<File> {
    let directory = std::path::absolute(path)?.with_file_name("");
    create_durable_directory(&directory)?;
    File::open(directory)
}
