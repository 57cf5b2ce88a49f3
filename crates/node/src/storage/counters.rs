//! The counters that show at startup whether the database still has every transaction that the node confirmed.
//!
//! SQLite applies any log to any file, and takes a deleted, truncated or damaged log for a short one. So:
//!
//! - The first transaction after each complete checkpoint increments a *generation*. The file's own is then at most one
//!   behind the log's.
//! - Each transaction increments the *transaction count*, which is then copied to a file beside the database.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;
use std::path::Path;

use rusqlite::Connection;

use super::error::StorageFault;
use super::files::{COUNT_FILE, DATABASE_FILE, WAL_FILE, get_file_bytes, open_read_only};
use super::rows::{append_checksum, select_unchecked_variable, store_variable, strip_checksum};

const GENERATION: &str = "wal_generation";
const TRANSACTION_COUNT: &str = "transaction_count";
const HEIGHT: &str = "height";
/// The first format version whose counters have a fixed width, so that their rows stay at one offset in their page.
const FIXED_WIDTH_VERSION: u32 = 5;

#[derive(Clone, Copy, Default)]
pub(super) struct Counters {
    pub generation: u64,
    pub transaction_count: u64,
}

impl Counters {
    /// Returns 0 for each counter that the database's format version lacks.
    pub fn select(connection: &Connection) -> Result<Self, StorageFault> {
        if !connection.table_exists(None, "variables")? {
            return Ok(Self::default());
        }
        if connection.pragma_query_value(None, "user_version", |row| row.get::<_, u32>(0))? < FIXED_WIDTH_VERSION {
            return Ok(Self {
                generation: select_unchecked_variable(connection, GENERATION)?.unwrap_or(0),
                transaction_count: 0,
            });
        }
        let select_counter = |name| {
            let value = select_unchecked_variable(connection, name)?.map(u64::from_le_bytes);
            value.ok_or_else(|| StorageFault::Corrupt(format!("the variable {name} is missing")))
        };
        Ok(Self { generation: select_counter(GENERATION)?, transaction_count: select_counter(TRANSACTION_COUNT)? })
    }

    pub fn store(&self, connection: &Connection) -> Result<(), StorageFault> {
        store_variable(connection, GENERATION, &self.generation.to_le_bytes())?;
        store_variable(connection, TRANSACTION_COUNT, &self.transaction_count.to_le_bytes())
    }
}

/// Stores a copy of the height, which `restore` needs if the table of the blocks is damaged.
pub(super) fn store_height(connection: &Connection, height: u64) -> Result<(), StorageFault> {
    store_variable(connection, HEIGHT, &height.to_le_bytes())
}

pub(super) fn select_height(connection: &Connection) -> Result<Option<u64>, StorageFault> {
    Ok(select_unchecked_variable(connection, HEIGHT)?.map(u64::from_le_bytes))
}

/// The copy of the transaction count. It is written after the transaction's sync, so it never exceeds the database's.
pub(super) struct CountFile(pub File);

impl CountFile {
    pub fn open(directory: &Path) -> Result<Self, StorageFault> {
        Ok(Self(File::options().write(true).create(true).truncate(false).open(directory.join(COUNT_FILE))?))
    }

    pub fn write_count(&self, transaction_count: u64) -> Result<(), StorageFault> {
        Ok(self.0.write_all_at(&append_checksum(&[], transaction_count.to_le_bytes().into()), 0)?)
    }

    pub fn sync_count(&self) -> Result<(), StorageFault> {
        Ok(self.0.sync_data()?)
    }
}

/// Returns no bytes for a missing file.
pub(super) fn read_count_file(directory: &Path) -> Result<Vec<u8>, StorageFault> {
    match fs::read(directory.join(COUNT_FILE)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        result => Ok(result?),
    }
}

/// Returns 0 if the copy is missing or damaged, as after a power cut during its creation.
fn read_confirmed_count(directory: &Path) -> Result<u64, StorageFault> {
    let bytes = read_count_file(directory)?;
    let count_bytes = bytes.get(..size_of::<u64>() + size_of::<u32>()).and_then(|bytes| strip_checksum(&[], bytes));
    Ok(count_bytes.and_then(|bytes| bytes.try_into().ok()).map_or(0, u64::from_le_bytes))
}

/// Call it before the writer opens the database: that connection would move a mismatched log into the file.
pub(super) fn check_counters(directory: &Path) -> Result<(), StorageFault> {
    let confirmed_count = read_confirmed_count(directory)?;
    let has_file = get_file_bytes(&directory.join(DATABASE_FILE))? > 0;
    let stored_count = match (has_file, get_file_bytes(&directory.join(WAL_FILE))? > 0) {
        (true, true) => compare_file_with_log(directory)?.transaction_count,
        // SQLite would delete the log.
        (false, true) => return Err(StorageFault::MismatchedLog("missing or empty beside")),
        (true, false) if confirmed_count > 0 => Counters::select(&open_read_only(directory, true)?)?.transaction_count,
        (_, false) => 0,
    };
    if stored_count < confirmed_count {
        return Err(StorageFault::Corrupt(format!(
            "{DATABASE_FILE} and {WAL_FILE} have {stored_count} of the {confirmed_count} transactions that the node \
             confirmed, so one of them is damaged, missing or an older copy"
        )));
    }
    Ok(())
}

/// Returns the counters of the file with its log applied.
fn compare_file_with_log(directory: &Path) -> Result<Counters, StorageFault> {
    let log = Counters::select(&open_read_only(directory, false)?)?;
    // After a power cut during a checkpoint, the file alone need not be readable. The log repairs its torn pages.
    let file = match Counters::select(&open_read_only(directory, true)?) {
        Err(fault) if fault.describe_damage().is_some() => return Ok(log),
        result => result?,
    };
    // Up to format version 4 the generation is a varint. Where it grows, its row moves, and a torn page can hide it.
    let is_row_hidden = file.generation == 0 && log.generation.is_multiple_of(128);
    if file.generation + 1 < log.generation && !is_row_hidden {
        Err(StorageFault::MismatchedLog("an older copy than"))
    } else if file.generation > log.generation || file.transaction_count > log.transaction_count {
        Err(StorageFault::MismatchedLog("newer than the intact part of"))
    } else {
        Ok(log)
    }
}
