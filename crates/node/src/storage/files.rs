//! The files of the data directory: locking it, replacing one, and noticing that one was removed.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{self, Path};

use super::error::{StorageError, StorageFault, run_in_directory};

pub(super) const DATABASE_FILE: &str = "ledger.db";
pub(super) const WAL_FILE: &str = "ledger.db-wal";
const BUFFER_BYTES: usize = 64 * 1024;

/// Replaces the file `name` atomically and durably with the output of `write_content`.
pub(super) fn replace_file<T>(
    directory: &Path,
    name: &str,
    write_content: impl FnOnce(&mut BufWriter<File>) -> io::Result<T>,
) -> Result<T, StorageError> {
    run_in_directory(directory, || {
        let temporary_path = directory.join(format!("{name}.tmp"));
        let mut output = BufWriter::with_capacity(BUFFER_BYTES, File::create(&temporary_path)?);
        let result = write_content(&mut output).inspect_err(|_| drop(fs::remove_file(&temporary_path)))?;
        output.flush()?;
        output.get_ref().sync_all()?;
        fs::rename(temporary_path, directory.join(name))?;
        File::open(directory)?.sync_all()?;
        Ok(result)
    })
}

pub(super) fn lock_directory(directory: &Path) -> Result<File, StorageFault> {
    let absolute_path = path::absolute(directory)?;
    let missing_count = absolute_path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
    DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
    // Unless the parent of each new directory is synced, a power cut could drop it together with the votes in it.
    for parent in absolute_path.ancestors().skip(1).take(missing_count) {
        File::open(parent)?.sync_all()?;
    }
    let lock = File::open(directory)?;
    match lock.try_lock() {
        Ok(()) => Ok(lock),
        Err(TryLockError::WouldBlock) => Err(StorageFault::InUse),
        Err(TryLockError::Error(error)) => Err(error.into()),
    }
}

/// The device and inode numbers of the database and of its write-ahead log.
#[derive(PartialEq)]
pub(super) struct DatabaseInodes([(u64, u64); 2]);

impl DatabaseInodes {
    pub fn read(directory: &Path) -> Result<Self, StorageFault> {
        let read_inode = |name| match fs::metadata(directory.join(name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Err(StorageFault::Removed),
            result => Ok(result.map(|metadata| (metadata.dev(), metadata.ino()))?),
        };
        Ok(Self([read_inode(DATABASE_FILE)?, read_inode(WAL_FILE)?]))
    }
}
