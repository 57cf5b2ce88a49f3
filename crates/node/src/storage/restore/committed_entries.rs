//! The positions of the old database's committed submissions during a `restore`. A year's would not fit in memory.

use std::path::{Path, PathBuf};

use rusqlite::{Connection, OptionalExtension};
use slotledger_core_api::SubmissionNumber;
use slotledger_ledger::EncodedEntry;
use slotledger_replica::Position;

use crate::storage::error::{StorageError, run_in_directory};

/// A scratch database, which is never synced.
pub(crate) struct CommittedEntries {
    directory: PathBuf,
    connection: Connection,
}

/// A submission that the old database has as committed.
pub(crate) struct CommittedEntry {
    pub sequence: u64,
    pub ticket: SubmissionNumber,
    pub height: u64,
    pub entry_bytes: Vec<u8>,
}

impl CommittedEntries {
    pub(super) fn create(directory: &Path) -> Result<Self, StorageError> {
        run_in_directory(directory, || {
            let connection = Connection::open(directory.join("committed.db"))?;
            connection.execute_batch(
                "PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; BEGIN;
                 CREATE TABLE entries (sequence INTEGER PRIMARY KEY, ticket INTEGER, height INTEGER, entry BLOB)",
            )?;
            Ok(Self { directory: directory.into(), connection })
        })
    }

    pub fn insert_entry(
        &self,
        ticket: SubmissionNumber,
        position: Position,
        entry: &EncodedEntry,
    ) -> Result<(), StorageError> {
        run_in_directory(&self.directory, || {
            let mut statement = self.connection.prepare_cached("INSERT INTO entries VALUES (?1, ?2, ?3, ?4)")?;
            Ok(statement.execute((position.sequence, ticket, position.height, entry.as_bytes())).map(drop)?)
        })
    }

    /// Returns the entry with `sequence`, or else the next one.
    pub fn find_entry_from(&self, sequence: u64) -> Result<Option<CommittedEntry>, StorageError> {
        run_in_directory(&self.directory, || {
            let query = "SELECT * FROM entries WHERE sequence >= ?1 ORDER BY sequence LIMIT 1";
            let row = self.connection.prepare_cached(query)?.query_row([sequence], |row| row.try_into()).optional()?;
            Ok(row.map(|(sequence, ticket, height, entry_bytes)| CommittedEntry {
                sequence,
                ticket,
                height,
                entry_bytes,
            }))
        })
    }
}
