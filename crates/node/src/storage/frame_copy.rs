//! A second copy of the log's frames of the last transaction with a client's entry.
//!
//! Damage to the last transaction looks like a torn write, and no other disk has a new entry. The copy follows the count in
//! the count file, so the sync that the client waits for anyway makes it durable.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use rusqlite::Connection;

use super::counters::read_count_file;
use super::error::StorageFault;
use super::files::BUFFER_BYTES;
use super::rows::strip_checksum;
use super::wal;

/// The position of the copy in the count file. It shares no disk block with the count.
const COPY_OFFSET: usize = 4096;

/// Copies the last transaction of `log` into `count_file`: its offset, its length, its frames and a CRC-32.
pub(super) fn copy_last_transaction(
    connection: &Connection,
    log: &File,
    count_file: &File,
) -> Result<(), StorageFault> {
    let range = wal::find_last_transaction(connection, log)?;
    let (mut hasher, mut position) = (crc32fast::Hasher::new(), COPY_OFFSET as u64);
    let mut buffer = [range.start, range.end - range.start].map(u64::to_le_bytes).concat();
    for offset in range.clone().step_by(BUFFER_BYTES) {
        let (start, length) = (buffer.len(), BUFFER_BYTES.min((range.end - offset) as usize));
        buffer.resize(start + length, 0);
        log.read_exact_at(&mut buffer[start..], offset)?;
        hasher.update(&buffer);
        count_file.write_all_at(&buffer, position)?;
        position += buffer.len() as u64;
        buffer.clear();
    }
    Ok(count_file.write_all_at(&hasher.finalize().to_le_bytes(), position)?)
}

/// Writes the copied frames back if the log has lost them. Call it before anything reads the log.
pub(super) fn repair_log(directory: &Path) -> Result<(), StorageFault> {
    let bytes = read_count_file(directory)?;
    parse_copy(&bytes).map_or(Ok(()), |(offset, frames)| wal::restore_frames(directory, offset, frames))
}

/// Returns the offset and the frames, unless the copy is absent or torn.
fn parse_copy(count_file_bytes: &[u8]) -> Option<(u64, &[u8])> {
    let copy = count_file_bytes.get(COPY_OFFSET..)?;
    let (offset, rest) = copy.split_first_chunk()?;
    let (length, rest) = rest.split_first_chunk()?;
    let frames = rest.get(..usize::try_from(u64::from_le_bytes(*length)).ok()?)?;
    strip_checksum(&[], copy.get(..offset.len() + length.len() + frames.len() + size_of::<u32>())?)?;
    Some((u64::from_le_bytes(*offset), frames))
}
