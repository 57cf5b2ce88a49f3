//! This depot's committed entries that no submission explains, for search.
//!
//! Their tables have the prefix `orphan`.

use rusqlite::{Connection, Row};
use slotledger_core_api::SubmissionNumber;
use slotledger_ledger::{EncodedEntry, Entry, FlagTarget, Reverse};
use slotledger_replica::{Submission, SubmissionState};

use super::keys::{NO_CARD_KEY, has_goods_without_card, list_search_keys};
use crate::storage::error::StorageFault;
use crate::storage::rows::{decode_submission, encode_submission, select_submissions};

/// `unix_ms` stands for the time of submission, which is lost. Returns the ticket in `orphan_entries`.
pub fn insert_entry(
    connection: &Connection,
    entry: EncodedEntry,
    state: SubmissionState,
    unix_ms: u64,
) -> Result<SubmissionNumber, StorageFault> {
    let mut statement = connection.prepare_cached("SELECT coalesce(max(ticket), 0) + 1 FROM orphan_entries")?;
    let ticket = statement.query_row([], |row| row.get(0))?;
    let mut keys = list_search_keys(&entry.decode());
    keys.extend(has_goods_without_card(&keys).then_some(NO_CARD_KEY));
    let submission = Submission {
        ticket,
        id: None,
        request_hash: None,
        source: None,
        context: Default::default(),
        decision: None,
        entry,
        submitted_by: String::new(),
        submitted_unix_ms: unix_ms,
        state,
    };
    let row = (ticket, encode_submission(&submission));
    connection.prepare_cached("INSERT INTO orphan_entries VALUES (?1, ?2)")?.execute(row)?;
    insert_keys(connection, keys, ticket).map(|()| ticket)
}

/// Makes the `entry` with `ticket` searchable by its `sequence`, and by the keys of the entry that it reverses or flags.
pub fn index_sequence(
    connection: &Connection,
    ticket: SubmissionNumber,
    sequence: u64,
    entry: &Entry,
) -> Result<(), StorageFault> {
    connection.prepare_cached("REPLACE INTO orphan_sequences VALUES (?1, ?2)")?.execute((sequence, ticket))?;
    insert_keys(connection, list_target_keys(connection, entry)?, ticket)
}

pub fn select_entry(connection: &Connection, sequence: u64) -> Result<Option<Submission>, StorageFault> {
    let query =
        "SELECT ticket, data FROM orphan_sequences CROSS JOIN orphan_entries USING (ticket) WHERE sequence = ?1";
    connection.prepare_cached(query)?.query_and_then([sequence], decode_row)?.next().transpose()
}

pub fn decode_row(row: &Row) -> Result<Submission, StorageFault> {
    decode_submission(row.get(0)?, None, &row.get::<_, Vec<u8>>(1)?)
}

fn insert_keys(connection: &Connection, keys: Vec<i64>, ticket: SubmissionNumber) -> Result<(), StorageFault> {
    let mut statement = connection.prepare_cached("INSERT OR IGNORE INTO orphan_keys VALUES (?1, ?2)")?;
    Ok(keys.into_iter().try_for_each(|key| statement.execute((key, ticket)).map(drop))?)
}

/// Returns the search keys of the entry that `entry` reverses or flags, if this node has it.
pub fn list_target_keys(connection: &Connection, entry: &Entry) -> Result<Vec<i64>, StorageFault> {
    let (Entry::Reverse(Reverse { sequence, .. }) | Entry::Flag(FlagTarget::Entry(sequence))) = *entry else {
        return Ok(Vec::new());
    };
    let sequence = sequence.min(i64::MAX as u64);
    let condition = "ticket = (SELECT ticket FROM effects WHERE sequence = ?1)";
    let target = match select_submissions(connection, condition, [sequence])?.pop() {
        None => select_entry(connection, sequence)?,
        submission => submission,
    };
    Ok(target.map_or_else(Vec::new, |target| list_search_keys(&target.entry.decode())))
}
