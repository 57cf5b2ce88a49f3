//! The heights that the node skipped by installing a checkpoint, and the transactions that open and fill such a gap.

use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use slotledger_core_api::{Commit, Installation};
use slotledger_crypto::Digest;

use super::rows::{append_checksum, strip_checksum};
use super::writer::{insert_block, insert_committee, insert_orphan, resolve_submission};
use super::{StorageFault, SubmissionState, activity, daily_issues};

/// Consecutive heights whose blocks the node lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Gap {
    pub first_height: u64,
    pub last_height: u64,
    /// The hash of the block at `last_height`.
    pub block_hash: Digest,
    /// Whether the blocks may have entries of this depot, which are then missing from the `orphans` table.
    pub has_own_entries: bool,
}

impl Gap {
    pub fn contains(&self, height: u64) -> bool {
        (self.first_height..=self.last_height).contains(&height)
    }
}

impl From<&Installation> for Gap {
    fn from(&Installation { ref state, first_height, has_own_entries, .. }: &Installation) -> Self {
        Self {
            first_height,
            last_height: state.ledger.height(),
            block_hash: state.ledger.block_hash(),
            has_own_entries,
        }
    }
}

/// Returns the gaps by ascending height.
pub(super) fn select_gaps(connection: &Connection) -> Result<Vec<Gap>, StorageFault> {
    connection
        .prepare_cached("SELECT height, data FROM gaps ORDER BY height")?
        .query_and_then([], |row| {
            let (height, data): (u64, Vec<u8>) = row.try_into()?;
            strip_checksum(&height.to_le_bytes(), &data)
                .and_then(|bytes| postcard::from_bytes(bytes).ok())
                .ok_or_else(|| StorageFault::Corrupt(format!("gap {height} fails its checksum")))
        })?
        .collect()
}

/// Replaces the row of `gap`, or deletes it if no height is left.
fn store_gap(connection: &Connection, gap: &Gap) -> Result<(), StorageFault> {
    let data =
        append_checksum(&gap.last_height.to_le_bytes(), postcard::to_stdvec(gap).expect("a gap is serializable"));
    if gap.first_height > gap.last_height {
        connection.execute("DELETE FROM gaps WHERE height = ?1", [gap.last_height])?;
    } else {
        connection.execute("REPLACE INTO gaps VALUES (?1, ?2)", (gap.last_height, data))?;
    }
    Ok(())
}

/// Records the skipped heights with their committee changes, and the submissions whose outcome they hide.
pub(super) fn insert_installation(connection: &Connection, installation: &Installation) -> Result<(), StorageFault> {
    store_gap(connection, &installation.into())?;
    daily_issues::delete_issues(connection)?;
    for (change, committee) in &installation.committee_changes {
        insert_committee(connection, Some(change), committee)?;
    }
    installation
        .unknown_tickets
        .iter()
        .try_for_each(|&ticket| resolve_submission(connection, ticket, SubmissionState::Unknown))
}

/// Stores `commits`, which are the lowest missing blocks in ascending order, and shortens their gaps.
pub(super) fn insert_missing_blocks(connection: &Connection, commits: &[Commit]) -> Result<(), StorageFault> {
    if commits.is_empty() {
        return Ok(());
    }
    for mut gap in select_gaps(connection)? {
        let heights = gap.first_height..=gap.last_height;
        for commit in commits.iter().filter(|commit| heights.contains(&commit.header.height)) {
            let height = commit.header.height;
            if height == gap.last_height && commit.block.block_hash != gap.block_hash {
                return Err(StorageFault::Corrupt(format!("block {height} differs from the installed checkpoint")));
            }
            insert_block(connection, commit)?;
            activity::index_commit(connection, commit)?;
            commit.own_entries.iter().try_for_each(|own| insert_orphan(connection, &own.entry, height))?;
            gap.first_height = height + 1;
        }
        store_gap(connection, &gap)?;
    }
    Ok(())
}
