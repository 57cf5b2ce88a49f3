//! The file that carries the airtime budget across a restart (rule U2). It is beside the secret key, so that it outlives
//! the data directory.
//!
//! The marker counts as present, and the budget as spent, unless the file holds its own [`FileId`]. So deleting the file or
//! restoring a copy of it gains no airtime.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use crate::error::NodeError;
use crate::file_id::FileId;
use crate::vote_record::sync_parent_directory;

/// Returns whether the key in `secret_key_file` may have spent its initial budget.
pub(crate) fn has_airtime_marker(secret_key_file: &Path) -> Result<bool, NodeError> {
    run_with_marker(secret_key_file, |path| {
        let file = match File::open(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(true),
            result => result?,
        };
        // A process that was killed before its syncs leaves a content that a power cut would still undo.
        file.sync_all()?;
        sync_parent_directory(path)?;
        let file_id = FileId::read(&file)?;
        Ok(!postcard::from_bytes::<FileId>(&fs::read(path)?).is_ok_and(|it| it.is_same_file(&file_id)))
    })
}

/// Grants the initial budget unless the file exists. It is for a key that has never run, and for the first start after a
/// release whose file existed only while the budget was spent.
pub(crate) fn create_first_airtime_file(secret_key_file: &Path) -> Result<(), NodeError> {
    let is_present = run_with_marker(secret_key_file, Path::try_exists)?;
    if is_present { Ok(()) } else { set_airtime_marker(secret_key_file, false) }
}

/// Durably sets or clears that marker.
pub(crate) fn set_airtime_marker(secret_key_file: &Path, is_present: bool) -> Result<(), NodeError> {
    run_with_marker(secret_key_file, |path| {
        // Another hard link keeps the old file, so it is emptied. The new one has another id, which no backup holds.
        File::create(path)?.sync_all()?;
        let temporary_path = path.with_extension("airtime-new");
        let mut file = File::create(&temporary_path)?;
        if !is_present {
            let bytes = postcard::to_stdvec(&FileId::read(&file)?).map_err(io::Error::other)?;
            // On a full disk the marker stays, which costs only the budget of the next boot.
            if let Err(cause) = file.write_all(&bytes) {
                tracing::warn!(%cause, "cannot clear the airtime marker");
            }
        }
        file.sync_all()?;
        fs::rename(temporary_path, path)?;
        sync_parent_directory(path)
    })
}

fn run_with_marker<T>(secret_key_file: &Path, operation: impl FnOnce(&Path) -> io::Result<T>) -> Result<T, NodeError> {
    let path: PathBuf = secret_key_file.with_extension("airtime");
    operation(&path).map_err(|cause| NodeError::AirtimeMarker { path, cause })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn deleted_or_restored_file_grants_no_airtime() {
        type Transfer = fn(&Path, &Path) -> io::Result<()>;
        let [copy_file, link_file, move_file, delete_file]: [Transfer; 4] = [
            |from, to| fs::copy(from, to).map(drop),
            |from, to| fs::hard_link(from, to),
            |from, to| fs::rename(from, to),
            |_, to| fs::remove_file(to),
        ];
        for (back_up, restore) in [copy_file, link_file]
            .into_iter()
            .flat_map(|back_up| [copy_file, move_file, delete_file].map(|restore| (back_up, restore)))
        {
            let directory = tempfile::tempdir().unwrap();
            let [key_path, path, backup_path] =
                ["node.key", "node.airtime", "backup"].map(|it| directory.path().join(it));
            create_first_airtime_file(&key_path).unwrap();
            assert!(!has_airtime_marker(&key_path).unwrap());
            // The open file keeps its inode number in use, as the time until a restore changes the creation time.
            let _original = File::open(&path).unwrap();
            back_up(&path, &backup_path).unwrap();
            set_airtime_marker(&key_path, true).unwrap();
            create_first_airtime_file(&key_path).unwrap();
            restore(&backup_path, &path).unwrap();
            assert!(has_airtime_marker(&key_path).unwrap());
            set_airtime_marker(&key_path, false).unwrap();
            assert!(!has_airtime_marker(&key_path).unwrap());
        }
    }
}
