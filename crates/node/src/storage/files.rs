//! The files of the data directory: locking it, replacing one, and noticing that another process changed one.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, BufWriter, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{self, Path};
use std::time::SystemTime;

use rusqlite::{Connection, OpenFlags};

use super::error::{StorageError, StorageFault, run_in_directory};

pub(super) const DATABASE_FILE: &str = "ledger.db";
pub(super) const WAL_FILE: &str = "ledger.db-wal";
pub(super) const COUNT_FILE: &str = "ledger.db-count";
pub(super) const BUFFER_BYTES: usize = 64 * 1024;

/// Replaces the file `name` atomically and durably with the output of `write_content`.
pub(super) fn replace_file<T>(
    directory: &Path,
    name: &str,
    write_content: impl FnOnce(&mut BufWriter<File>) -> io::Result<T>,
) -> Result<T, StorageError> {
    let temporary_path = directory.join(format!("{name}.tmp"));
    run_in_directory(directory, || {
        let mut output = BufWriter::with_capacity(BUFFER_BYTES, File::create(&temporary_path)?);
        let result = write_content(&mut output)?;
        output.flush()?;
        output.get_ref().sync_all()?;
        fs::rename(&temporary_path, directory.join(name))?;
        sync_directory(directory)?;
        Ok(result)
    })
    .inspect_err(|_| drop(fs::remove_file(&temporary_path)))
}

pub(super) fn sync_directory(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
}

/// Takes a missing file for success.
pub(super) fn ignore_not_found(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

/// Returns 0 for a missing file.
pub(super) fn get_file_bytes(path: &Path) -> io::Result<u64> {
    fs::metadata(path).map(|metadata| metadata.len()).or_else(|error| ignore_not_found(Err(error)).map(|()| 0))
}

/// Creates `directory` if it is missing, locks it, and makes its path and its entries durable.
pub(super) fn lock_directory(directory: &Path) -> Result<File, StorageFault> {
    DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
    let lock = File::open(directory)?;
    lock.try_lock().map_err(|error| match error {
        TryLockError::WouldBlock => StorageFault::InUse,
        TryLockError::Error(error) => error.into(),
    })?;
    // The operator may have created the directory, and its files have cards.
    slotledger_files::restrict_to_owner(directory)?;
    // An interrupted start may have created any ancestor on this file system, which a power cut would then drop.
    let device = lock.metadata()?.dev();
    for ancestor in fs::canonicalize(directory)?.ancestors() {
        match File::open(ancestor) {
            Ok(file) if file.metadata()?.dev() == device => file.sync_all()?,
            Err(error) if error.kind() != ErrorKind::PermissionDenied => return Err(error.into()),
            _ => break,
        }
    }
    Ok(lock)
}

/// Opens the database without changing it. With `ignores_log`, the connection reads the database file alone.
pub(super) fn open_read_only(directory: &Path, ignores_log: bool) -> Result<Connection, StorageFault> {
    let path = path::absolute(directory.join(DATABASE_FILE))?;
    let escaped_path =
        percent_encoding::percent_encode(path.as_os_str().as_encoded_bytes(), percent_encoding::NON_ALPHANUMERIC);
    let uri = format!("file:{escaped_path}?immutable={ignores_log}");
    let connection = Connection::open_with_flags(uri, OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_URI)?;
    connection.execute_batch("PRAGMA cell_size_check = ON")?;
    Ok(connection)
}

/// What changes when a file is written or replaced.
#[derive(PartialEq)]
pub(super) struct FileStamp {
    /// The device and inode numbers.
    inode: (u64, u64),
    byte_count: u64,
    modification_time: SystemTime,
}

impl FileStamp {
    pub fn read(directory: &Path, name: &str) -> Result<Self, StorageFault> {
        let metadata = match fs::metadata(directory.join(name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Err(StorageFault::Removed),
            result => result?,
        };
        let inode = (metadata.dev(), metadata.ino());
        Ok(Self { inode, byte_count: metadata.len(), modification_time: metadata.modified()? })
    }

    /// Follows this process's own write to the file. Fails if `name` is another file by now.
    pub fn record_write(&mut self, directory: &Path, name: &str) -> Result<(), StorageFault> {
        let stamp = Self::read(directory, name)?;
        (stamp.inode == self.inode).then(|| *self = stamp).ok_or(StorageFault::Removed)
    }
}
