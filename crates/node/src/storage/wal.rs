//! Checkpoints of the write-ahead log, and what the node does with the log before SQLite may use it.
//!
//! <https://sqlite.org/fileformat2.html#walformat> describes the file.

use std::fs::File;
use std::io::{BufReader, ErrorKind, Read};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use rusqlite::Connection;

use super::error::StorageFault;
use super::files::{BUFFER_BYTES, DATABASE_FILE, WAL_FILE};

const HEADER_BYTES: usize = 32;
const FRAME_HEADER_BYTES: usize = 24;
/// The page size of a new database. The log stores each changed page whole, and a transaction changes a few bytes in each
/// of several pages, so this sets the wear of the disk.
pub(crate) const PAGE_BYTES: usize = 1024;
/// The page size of a database that a release up to 0.3.0 has created.
pub(super) const LEGACY_PAGE_BYTES: usize = 4096;
/// The position of the page size in the database file.
const PAGE_SIZE_OFFSET: u64 = 16;
/// The unit that a disk writes atomically.
const SECTOR_BYTES: usize = 512;

/// Runs a checkpoint in `mode`, and returns whether the file now has all of the log.
pub(super) fn run_checkpoint(connection: &Connection, mode: &str) -> Result<bool, StorageFault> {
    let (_, frame_count, moved_count): (bool, i64, i64) =
        connection.query_row(&format!("PRAGMA wal_checkpoint({mode})"), [], |row| row.try_into())?;
    Ok(frame_count >= 0 && moved_count == frame_count)
}

/// Moves the whole log into the database file and empties it durably.
pub(super) fn truncate_log(directory: &Path, connection: &Connection) -> Result<(), StorageFault> {
    if !run_checkpoint(connection, "TRUNCATE")? {
        return Err(StorageFault::InUse);
    }
    Ok(open_log(directory)?.map_or(Ok(()), |log| log.sync_all())?)
}

/// Makes the log durable as it reads now.
///
/// After a failed sync, Linux keeps the unwritten pages readable but marks them clean, so a second sync skips them.
/// SQLite would copy their transaction into the database file, and replay the shorter log over it after a power cut.
pub(super) fn rewrite_log(directory: &Path) -> Result<(), StorageFault> {
    let Some(mut log) = open_log(directory)? else { return Ok(()) };
    let (mut buffer, mut offset) = (vec![0; BUFFER_BYTES], 0);
    while let length @ 1.. = log.read(&mut buffer)? {
        log.write_all_at(&buffer[..length], offset)?;
        offset += length as u64;
    }
    Ok(log.sync_all()?)
}

/// Returns the bytes of `log` that have the last transaction of `connection`.
pub(super) fn find_last_transaction(connection: &Connection, log: &File) -> Result<Range<u64>, StorageFault> {
    let frame_count: u64 = connection.query_row("PRAGMA wal_checkpoint(NOOP)", [], |row| row.get(1))?;
    let page_bytes: usize = connection.pragma_query_value(None, "page_size", |row| row.get(0))?;
    let get_offset = |index: u64| HEADER_BYTES as u64 + index * (FRAME_HEADER_BYTES + page_bytes) as u64;
    // Only the last frame of a transaction has a commit mark.
    let (mut first_index, mut commit_mark) = (frame_count.saturating_sub(1), [0; 4]);
    while first_index > 0 {
        log.read_exact_at(&mut commit_mark, get_offset(first_index - 1) + 4)?;
        if commit_mark != [0; 4] {
            break;
        }
        first_index -= 1;
    }
    Ok(get_offset(first_index)..get_offset(frame_count))
}

/// Durably writes the committed `frames` at `offset`, if they are of this log and it has other bytes there.
///
/// A committed frame changes only when the log restarts, which changes the salt.
pub(super) fn restore_frames(directory: &Path, offset: u64, frames: &[u8]) -> Result<(), StorageFault> {
    let Some(log) = open_log(directory)? else { return Ok(()) };
    let Some(stored_bytes) = log.metadata()?.len().checked_sub(offset) else { return Ok(()) };
    let (mut salt, mut stored_frames) = ([0; 8], vec![0; stored_bytes.min(frames.len() as u64) as usize]);
    log.read_exact_at(&mut salt, 16)?;
    log.read_exact_at(&mut stored_frames, offset)?;
    if frames.get(8..16) == Some(&salt) && stored_frames != frames {
        tracing::warn!("repairing a damaged transaction of {WAL_FILE} from its copy; check the disk");
        log.write_all_at(frames, offset)?;
        log.sync_all()?;
    }
    Ok(())
}

/// Fails if a synced transaction in the log is damaged. SQLite would silently take that frame for the end of the log.
///
/// A power cut can leave invalid frames only in the last transaction, since the next one starts after the sync.
pub(super) fn check_frames(directory: &Path) -> Result<(), StorageFault> {
    let Some(log) = open_log(directory)? else { return Ok(()) };
    let content_bytes = (log.metadata()?.len() as usize).saturating_sub(HEADER_BYTES);
    if content_bytes == 0 {
        return Ok(());
    }
    let frame_bytes = FRAME_HEADER_BYTES + read_page_bytes(directory)?;
    let mut input = BufReader::with_capacity(BUFFER_BYTES, log);
    let (mut header, mut frame) = ([0; HEADER_BYTES], vec![0; frame_bytes]);
    input.read_exact(&mut header)?;
    let mut checksum = Checksum { is_big_endian: header[3] & 1 == 1, sums: [0, 0] };
    let is_header_valid = checksum.add_bytes(&header[..24]) == header[24..];
    let mut salt = is_header_valid.then(|| header[16..24].to_vec());
    let (mut invalid_number, mut has_later_commit) = ((!is_header_valid).then_some(1), false);
    let mut has_invalid_tail = false;
    for index in 0..content_bytes / frame_bytes {
        input.read_exact(&mut frame)?;
        // Frames with another salt remain from before the last restart of the log.
        let is_current = frame[8..16] == *salt.get_or_insert_with(|| frame[8..16].to_vec());
        checksum.add_bytes(&frame[..8]);
        if !is_current || checksum.add_bytes(&frame[FRAME_HEADER_BYTES..]) != frame[16..FRAME_HEADER_BYTES] {
            invalid_number.get_or_insert(index + 1);
        }
        let Some(number) = invalid_number.filter(|_| is_current) else { continue };
        if has_later_commit {
            return Err(StorageFault::Corrupt(format!(
                "frame {number} of {WAL_FILE} is damaged, and synced transactions follow it"
            )));
        }
        // If a sector ends before the salt, the commit mark may be that of an overwritten frame.
        let is_split = (HEADER_BYTES + index * frame.len() + 8).is_multiple_of(SECTOR_BYTES);
        has_later_commit = frame[4..8] != [0; 4] && !is_split;
        has_invalid_tail = true;
    }
    if has_invalid_tail {
        tracing::warn!("dropping the last transaction of {WAL_FILE}, which a power cut has torn or which is damaged");
    }
    Ok(())
}

/// Returns the page size from the database file, since the log's own header may be damaged.
fn read_page_bytes(directory: &Path) -> Result<usize, StorageFault> {
    let mut bytes = [0; 2];
    File::open(directory.join(DATABASE_FILE))?.read_at(&mut bytes, PAGE_SIZE_OFFSET)?;
    match usize::from(u16::from_be_bytes(bytes)) {
        page_bytes @ (PAGE_BYTES | LEGACY_PAGE_BYTES) => Ok(page_bytes),
        page_bytes => Err(StorageFault::Corrupt(format!("the page size of {DATABASE_FILE} is {page_bytes}"))),
    }
}

fn open_log(directory: &Path) -> Result<Option<File>, StorageFault> {
    match File::options().read(true).write(true).open(directory.join(WAL_FILE)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => Ok(Some(result?)),
    }
}

/// The running checksum of the log's header and frames.
struct Checksum {
    is_big_endian: bool,
    sums: [u32; 2],
}

impl Checksum {
    /// Returns the checksum after `bytes`, as the log stores it.
    fn add_bytes(&mut self, bytes: &[u8]) -> [u8; 8] {
        for (index, &word) in bytes.as_chunks().0.iter().enumerate() {
            let word = if self.is_big_endian { u32::from_be_bytes(word) } else { u32::from_le_bytes(word) };
            self.sums[index % 2] = self.sums[0].wrapping_add(self.sums[1]).wrapping_add(word);
        }
        (u64::from(self.sums[0]) << 32 | u64::from(self.sums[1])).to_be_bytes()
    }
}
