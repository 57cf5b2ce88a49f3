//! Checkpoints of the write-ahead log, and the check that the log belongs to the database file.
//!
//! SQLite applies any log to any file, and an older file under a newer log silently lacks the transactions between
//! them. So the first transaction after each complete checkpoint increments a *generation*: the file's own is then at
//! most one behind the log's.

use std::path::Path;

use rusqlite::{Connection, OpenFlags};

use super::error::StorageFault;
use super::files::{DATABASE_FILE, WAL_FILE};
use super::rows::{select_variable, store_variable};

const GENERATION: &str = "wal_generation";

/// Runs a checkpoint in `mode`, and returns whether the file now has all of the log.
pub(super) fn run_checkpoint(connection: &Connection, mode: &str) -> Result<bool, StorageFault> {
    let (_, frame_count, moved_count): (bool, i64, i64) =
        connection.query_row(&format!("PRAGMA wal_checkpoint({mode})"), [], |row| row.try_into())?;
    Ok(frame_count >= 0 && moved_count == frame_count)
}

pub(super) fn increment_generation(connection: &Connection) -> Result<(), StorageFault> {
    store_variable(connection, GENERATION, &(select_generation(connection)? + 1))
}

/// Call it before the writer opens the database: that connection would move a mismatched log into the file.
pub(super) fn check_generations(directory: &Path) -> Result<(), StorageFault> {
    let path = std::path::absolute(directory.join(DATABASE_FILE))?;
    if !path.exists() || !directory.join(WAL_FILE).exists() {
        return Ok(());
    }
    let escaped_path =
        percent_encoding::percent_encode(path.as_os_str().as_encoded_bytes(), percent_encoding::NON_ALPHANUMERIC)
            .to_string();
    let read_generation = |ignores_log: bool| {
        let uri = format!("file:{escaped_path}?immutable={ignores_log}");
        select_generation(&Connection::open_with_flags(
            uri,
            OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_URI,
        )?)
    };
    // After a power cut during a checkpoint, the file alone need not be readable.
    match (read_generation(true), read_generation(false)?) {
        (Ok(file_generation), log_generation) if file_generation + 1 < log_generation => {
            Err(StorageFault::MismatchedLog)
        }
        (Ok(file_generation), log_generation) if file_generation > log_generation => {
            Err(StorageFault::Corrupt(format!("{WAL_FILE} is older than {DATABASE_FILE}")))
        }
        _ => Ok(()),
    }
}

fn select_generation(connection: &Connection) -> Result<u64, StorageFault> {
    if !connection.prepare("SELECT 1 FROM sqlite_schema WHERE name = 'variables'")?.exists([])? {
        return Ok(0);
    }
    Ok(select_variable(connection, GENERATION)?.unwrap_or(0))
}
