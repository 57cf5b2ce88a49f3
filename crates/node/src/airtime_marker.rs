//! The empty file that carries the airtime budget across a restart (rule U2). It is beside the secret key, so that it
//! outlives the data directory.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use crate::error::NodeError;
use crate::vote_record::sync_parent_directory;

/// Returns whether the marker of the key in `secret_key_file` exists.
pub(crate) fn has_airtime_marker(secret_key_file: &Path) -> Result<bool, NodeError> {
    run_with_marker(secret_key_file, |path| {
        // A process that was killed before its sync leaves a file that a power cut would still remove.
        sync_parent_directory(path)?;
        path.try_exists()
    })
}

/// Durably creates or deletes that marker.
pub(crate) fn set_airtime_marker(secret_key_file: &Path, is_present: bool) -> Result<(), NodeError> {
    run_with_marker(secret_key_file, |path| {
        if is_present {
            File::create(path)?.sync_all()?;
        } else if path.try_exists()? {
            fs::remove_file(path)?;
        }
        sync_parent_directory(path)
    })
}

fn run_with_marker<T>(secret_key_file: &Path, operation: impl FnOnce(&Path) -> io::Result<T>) -> Result<T, NodeError> {
    let path: PathBuf = secret_key_file.with_extension("airtime");
    operation(&path).map_err(|cause| NodeError::AirtimeMarker { path, cause })
}
