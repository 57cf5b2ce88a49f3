//! The rows of the heights that the node skipped by installing a checkpoint.

use rusqlite::Connection;
use slotledger_replica::Gap;

use super::error::StorageFault;
use super::rows::{append_checksum, strip_checksum};

/// Returns the gaps by ascending height.
pub(super) fn select_gaps(connection: &Connection) -> Result<Vec<Gap>, StorageFault> {
    connection
        .prepare_cached("SELECT height, data FROM gaps ORDER BY height")?
        .query_and_then([], |row| {
            let (height, data): (u64, Vec<u8>) = row.try_into()?;
            strip_checksum(&height.to_le_bytes(), &data)
                .and_then(|bytes| postcard::take_from_bytes(bytes).ok())
                .map(|(gap, extension)| {
                    let (date, has_all_changes) = postcard::from_bytes(extension).unwrap_or_default();
                    Gap { date, has_all_changes, ..gap }
                })
                .ok_or_else(|| StorageFault::Corrupt(format!("gap {height} fails its checksum")))
        })?
        .collect()
}

pub(super) fn store_gap(connection: &Connection, gap: &Gap) -> Result<(), StorageFault> {
    let bytes = postcard::to_stdvec(&(gap, gap.date, gap.has_all_changes)).expect("a gap is serializable");
    let data = append_checksum(&gap.last_height.to_le_bytes(), bytes);
    connection.execute("INSERT INTO gaps VALUES (?1, ?2)", (gap.last_height, data))?;
    Ok(())
}
