//! Reads what is intact in a database that `restore` will replace. Only the tables of format version 1 are needed.

use std::fs::File;
use std::path::{Path, PathBuf};

use rusqlite::{Connection, OptionalExtension};
use slotledger_core_api::SubmissionNumber;
use slotledger_crypto::NodeIndex;
use slotledger_ledger::{CertifiedBlock, Genesis};
use slotledger_replica::{Gap, Submission};

use super::swap::finish_replacement;
use crate::storage::copies::check_table;
use crate::storage::counters::{check_counters, select_height};
use crate::storage::database::{find_committed_pending_ticket, read_version};
use crate::storage::error::{StorageError, StorageFault, run_in_directory};
use crate::storage::files::{DATABASE_FILE, WAL_FILE, get_file_bytes, lock_directory, open_read_only};
use crate::storage::gaps::select_gaps;
use crate::storage::migrations::VERSION_1_SCHEMA;
use crate::storage::rows::{IS_LAST_SENDER, StoredBlock, decode_submission, select_unchecked_variable, strip_checksum};
use crate::storage::{frame_copy, wal};

/// The greatest number of damaged submissions that are named one by one.
const MAX_NAMED_SUBMISSIONS: usize = 20;

/// The locked data directory of a stopped node. No transaction of its database is changed.
pub(crate) struct OldDatabase {
    directory: PathBuf,
    connection: Connection,
    /// `None` if the database is absent, or damage hides its identity.
    version: Option<u32>,
    /// The damage found so far that no archive can repair.
    pub losses: Vec<String>,
    /// Whether confirmed transactions may be missing, so that the votes may be old.
    is_rolled_back: bool,
    lock: File,
}

impl OldDatabase {
    pub fn open(directory: &Path, genesis: &Genesis, depot: NodeIndex) -> Result<Self, StorageError> {
        run_in_directory(directory, || {
            let lock = lock_directory(directory)?;
            finish_replacement(directory)?;
            frame_copy::repair_log(directory)?;
            let mut losses = Vec::new();
            let check = check_counters(directory).and_then(|()| wal::check_frames(directory));
            let is_log_empty = get_file_bytes(&directory.join(WAL_FILE))? == 0;
            let ignores_log = is_log_empty || matches!(check, Err(StorageFault::MismatchedLog(_)));
            record_damage(check, &mut losses)?;
            // An interrupted first start can leave one page, which has no table, and a rollback journal.
            let is_empty =
                ignores_log && get_file_bytes(&directory.join(DATABASE_FILE))? <= wal::LEGACY_PAGE_BYTES as u64;
            let file = if is_empty { None } else { skip_damage(open_file(directory, ignores_log))? };
            if file.is_none() && !is_empty {
                losses.push(format!("{DATABASE_FILE} cannot be opened, so all its submissions and ids are lost"));
            }
            let read_file_version = |connection| record_damage(read_version(connection, genesis, depot), &mut losses);
            let version = file.as_ref().map(read_file_version).transpose()?.flatten();
            let connection = match file.filter(|_| version != Some(0)) {
                Some(connection) => connection,
                None => {
                    let connection = Connection::open_in_memory()?;
                    connection.execute_batch(VERSION_1_SCHEMA)?;
                    connection
                }
            };
            // Only that finding counts: the table `effects` is rebuilt, so its own damage does not matter.
            let ticket = skip_damage(find_committed_pending_ticket(&connection))?.flatten();
            losses.extend(ticket.map(|ticket| format!("submission {ticket} is both pending and in a block")));
            losses.dedup();
            let is_rolled_back = !losses.is_empty();
            Ok(Self { directory: directory.into(), connection, version, losses, is_rolled_back, lock })
        })
    }

    /// Closes the database, and returns the directory's lock.
    pub(super) fn close_database(self) -> (PathBuf, File) {
        (self.directory, self.lock)
    }

    /// Returns `None` if the block is missing or damaged.
    pub fn get_block(&self, height: u64) -> Result<Option<CertifiedBlock>, StorageError> {
        let select_block = || {
            let mut statement = self.connection.prepare_cached("SELECT data FROM blocks WHERE height = ?1")?;
            let data: Option<Vec<u8>> = statement.query_row([height], |row| row.get(0)).optional()?;
            data.map(|data| StoredBlock::decode_row(height, &data)).transpose()
        };
        Ok(run_in_directory(&self.directory, || skip_damage(select_block()))?.flatten().map(|stored| stored.block))
    }

    /// Returns no gaps if their table is damaged.
    pub fn get_gaps(&self) -> Result<Vec<Gap>, StorageError> {
        Ok(run_in_directory(&self.directory, || skip_damage(select_gaps(&self.connection)))?.unwrap_or_default())
    }

    /// Returns the node's height. If damage hides it, the result is 0 and the database counts as rolled back.
    pub fn read_height(&mut self) -> Result<u64, StorageError> {
        let derive_height = || {
            let gaps = select_gaps(&self.connection)?;
            // The key of a damaged row may be wrong too, so such rows are counted.
            let mut statement = self.connection.prepare("SELECT height, data FROM blocks ORDER BY height DESC")?;
            let (mut rows, mut block_height) = (statement.query([])?, 0);
            while let Some(row) = rows.next()? {
                if let Ok((height, data)) = <(u64, Vec<u8>)>::try_from(row)
                    && StoredBlock::decode_row(height, &data).is_ok()
                {
                    block_height += height;
                    break;
                }
                block_height += 1;
            }
            Ok::<_, StorageFault>(block_height.max(gaps.last().map_or(0, |gap| gap.last_height)))
        };
        let height =
            run_in_directory(&self.directory, || match skip_damage(select_height(&self.connection))?.flatten() {
                None => skip_damage(derive_height()),
                height => Ok(height),
            })?;
        if height.is_none() {
            self.losses.push("the node's height is unreadable, so its votes cannot be kept".into());
            self.is_rolled_back = true;
        }
        Ok(height.unwrap_or(0))
    }

    /// Returns `None` if the votes are absent, damaged or possibly old. The node then starts as after a lost disk.
    pub fn read_voting_state(&mut self) -> Result<Option<Vec<u8>>, StorageError> {
        let select_votes = || {
            let query = "SELECT data FROM voting_state";
            let Some(data): Option<Vec<u8>> = self.connection.query_row(query, [], |row| row.get(0)).optional()? else {
                return check_table(&self.connection, "voting_state").map(|()| None);
            };
            let bytes = strip_checksum(&[], &data);
            Ok(Some(bytes.ok_or(StorageFault::Corrupt("the voting state fails its checksum".into()))?.to_vec()))
        };
        let votes = run_in_directory(&self.directory, || record_damage(select_votes(), &mut self.losses))?;
        Ok(votes.flatten().filter(|_| !self.is_rolled_back))
    }

    /// See [`Store::is_last_sender`](slotledger_replica::Store::is_last_sender). `false` is always safe.
    pub fn is_last_sender(&self) -> Result<bool, StorageError> {
        let value = run_in_directory(&self.directory, || {
            skip_damage(select_unchecked_variable(&self.connection, IS_LAST_SENDER))
        });
        Ok(self.version == Some(1) || value?.flatten() == Some(true))
    }

    /// Calls `visit` once for each intact submission, and adds the others to `losses`.
    pub fn read_submissions(
        &mut self,
        mut visit: impl FnMut(Submission) -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        let Self { directory, connection, losses, .. } = self;
        let (mut row_count, mut damaged_ids) = (0, Vec::new());
        // A damaged page ends a scan, so a second one approaches it from the other end.
        let mut unread_tickets = 1..SubmissionNumber::MAX;
        for is_ascending in [true, false] {
            let order = if is_ascending { "ASC" } else { "DESC" };
            let mut scan_rows = || {
                let query = format!("SELECT ticket, id, data FROM submissions ORDER BY ticket {order}");
                let mut statement = connection.prepare(&query)?;
                let mut rows = statement.query([])?;
                while let Some(row) = rows.next()? {
                    let columns = <(SubmissionNumber, Option<String>, Vec<u8>)>::try_from(row).ok();
                    match columns.and_then(|(ticket, id, data)| decode_submission(ticket, id, &data).ok()) {
                        Some(submission) if !unread_tickets.contains(&submission.ticket) => continue,
                        Some(submission) => {
                            if is_ascending {
                                unread_tickets.start = submission.ticket + 1;
                            } else {
                                unread_tickets.end = submission.ticket;
                            }
                            if let Err(error) = visit(submission) {
                                return Ok(Err(error));
                            }
                        }
                        None => damaged_ids.push(row.get::<_, String>(1).unwrap_or_else(|_| "without id".into())),
                    }
                    row_count += 1;
                }
                Ok::<_, StorageFault>(Ok(()))
            };
            if let Some(result) = run_in_directory(directory, || skip_damage(scan_rows()))? {
                result?;
                break;
            } else if !is_ascending {
                losses.push(format!(
                    "the table of the submissions is damaged, and only {row_count} of them are readable"
                ));
            }
        }
        losses.extend(damaged_ids.iter().take(MAX_NAMED_SUBMISSIONS).map(|id| format!("submission {id} is damaged")));
        if damaged_ids.len() > MAX_NAMED_SUBMISSIONS {
            losses.push(format!("{} more submissions are damaged", damaged_ids.len() - MAX_NAMED_SUBMISSIONS));
        }
        // A damaged page can also hide rows without an error. Each index of the ids has one entry for each row.
        let mut indexed_counts = Vec::new();
        for index in ["sqlite_autoindex_submissions_1", "submission_ids_copy"] {
            let query = format!("SELECT count(ticket) FROM submissions INDEXED BY {index}");
            let select_count = || connection.query_row(&query, [], |row| row.get::<_, u64>(0));
            indexed_counts.extend(run_in_directory(directory, || skip_damage(select_count()))?);
        }
        if let Some(indexed_count) = indexed_counts.into_iter().min().filter(|&count| count > row_count) {
            losses.push(format!("{} of {indexed_count} submissions are unreadable", indexed_count - row_count));
        }
        Ok(())
    }
}

/// Opens the database and reads its schema.
fn open_file(directory: &Path, ignores_log: bool) -> Result<Connection, StorageFault> {
    let connection = open_read_only(directory, ignores_log)?;
    // With this setting SQLite skips a damaged definition, so that the other tables stay readable.
    connection.execute_batch("PRAGMA writable_schema = ON; SELECT 1 FROM sqlite_schema WHERE false")?;
    Ok(connection)
}

/// Returns `None` after damage, which it adds to `losses`. A failed disk operation remains an error.
fn record_damage<T>(result: Result<T, StorageFault>, losses: &mut Vec<String>) -> Result<Option<T>, StorageFault> {
    result.map(Some).or_else(|fault| {
        losses.push(fault.describe_damage().ok_or(fault)?);
        Ok(None)
    })
}

/// Like [`record_damage`], for data that can be rebuilt.
fn skip_damage<T>(result: Result<T, impl Into<StorageFault>>) -> Result<Option<T>, StorageFault> {
    record_damage(result.map_err(Into::into), &mut Vec::new())
}
