//! This depot's committed entries that no submission explains, for search. `version_4.sql` has the tables.

use rusqlite::{Connection, Row, named_params};
use slotledger_core_api::Ticket;
use slotledger_ledger::{EncodedEntry, Entry};
use slotledger_replica::{Submission, SubmissionState};

use super::activity::{
    NO_CARD_KEY, SubmissionFilter, get_card_key, get_item_key, has_goods_without_card, list_search_keys,
    list_target_keys,
};
use super::copies::select_twice;
use super::error::StorageFault;
use super::rows::{decode_submission, encode_submission};

/// `unix_ms` stands for the time of submission, which is lost. Returns the ticket in `orphan_entries`.
pub(super) fn insert_entry(
    connection: &Connection,
    entry: EncodedEntry,
    state: SubmissionState,
    unix_ms: u64,
) -> Result<Ticket, StorageFault> {
    let mut statement = connection.prepare_cached("SELECT coalesce(max(ticket), 0) + 1 FROM orphan_entries")?;
    let ticket = statement.query_row([], |row| row.get(0))?;
    let mut keys = list_search_keys(&entry.decode());
    keys.extend(has_goods_without_card(&keys).then_some(NO_CARD_KEY));
    let submission = Submission {
        ticket,
        id: None,
        request_hash: None,
        source: None,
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
pub(super) fn index_sequence(
    connection: &Connection,
    ticket: Ticket,
    sequence: u64,
    entry: &Entry,
) -> Result<(), StorageFault> {
    connection.prepare_cached("REPLACE INTO orphan_sequences VALUES (?1, ?2)")?.execute((sequence, ticket))?;
    insert_keys(connection, list_target_keys(connection, entry)?, ticket)
}

/// Calls [`index_sequence`] for the entries that format version 4 stored.
pub(super) fn index_sequences(connection: &Connection) -> Result<(), StorageFault> {
    // A filled gap puts a target after its reversal, which only the second pass finds.
    for _ in 0..2 {
        let mut statement = connection.prepare("SELECT ticket, data FROM orphan_entries")?;
        for submission in statement.query_and_then([], decode_row)? {
            let submission = submission?;
            if let Some(sequence) = submission.get_sequence() {
                index_sequence(connection, submission.ticket, sequence, &submission.entry.decode())?;
            }
        }
    }
    Ok(())
}

pub(super) fn select_entry(connection: &Connection, sequence: u64) -> Result<Option<Submission>, StorageFault> {
    let query =
        "SELECT ticket, data FROM orphan_sequences CROSS JOIN orphan_entries USING (ticket) WHERE sequence = ?1";
    connection.prepare_cached(query)?.query_and_then([sequence], decode_row)?.next().transpose()
}

fn decode_row(row: &Row) -> Result<Submission, StorageFault> {
    decode_submission(row.get(0)?, None, &row.get::<_, Vec<u8>>(1)?)
}

fn insert_keys(connection: &Connection, keys: Vec<i64>, ticket: Ticket) -> Result<(), StorageFault> {
    let mut statement = connection.prepare_cached("INSERT OR IGNORE INTO orphan_keys VALUES (?1, ?2)")?;
    Ok(keys.into_iter().try_for_each(|key| statement.execute((key, ticket)).map(drop))?)
}

/// Returns the entries that match the cards, items and sequence number of `filter`, by descending ticket.
pub(super) fn search_entries(
    connection: &Connection,
    filter: &SubmissionFilter,
) -> Result<Vec<Submission>, StorageFault> {
    let candidates = match filter {
        SubmissionFilter { sequence: Some(_), .. } => "{orphan_sequences} WHERE sequence = :sequence",
        SubmissionFilter { card: Some(_), .. } => "{orphan_keys} WHERE key IN (:card, :card_index)",
        SubmissionFilter { is_without_card: true, .. } => "{orphan_keys} WHERE key = :no_card",
        SubmissionFilter { item: Some(_), .. } => "{orphan_keys} WHERE key = :item",
        _ => "{orphan_entries}",
    };
    let query = format!(
        "SELECT DISTINCT ticket FROM (SELECT ticket FROM {candidates}) AS candidate
         WHERE ticket < :before
             AND (:sequence IS NULL OR ticket IN (SELECT ticket FROM {{orphan_sequences}} WHERE sequence = :sequence))
             AND (:card IS NULL OR EXISTS (
                 SELECT 1 FROM {{orphan_keys}} WHERE key IN (:card, :card_index) AND ticket = candidate.ticket))
             AND (:item IS NULL OR EXISTS (
                 SELECT 1 FROM {{orphan_keys}} WHERE key = :item AND ticket = candidate.ticket))
             AND (:no_card IS NULL OR EXISTS (
                 SELECT 1 FROM {{orphan_keys}} WHERE key = :no_card AND ticket = candidate.ticket))
         ORDER BY ticket DESC LIMIT :limit"
    );
    let parameters = named_params! {
        ":before": filter.before_ticket.min(i64::MAX as u64),
        ":card": filter.card.map(|[card, _]| get_card_key(card)),
        ":card_index": filter.card.map(|[_, card]| get_card_key(card)),
        ":no_card": filter.is_without_card.then_some(NO_CARD_KEY),
        ":item": filter.item.map(get_item_key),
        ":sequence": filter.sequence.map(|sequence| sequence.min(i64::MAX as u64)),
        ":limit": filter.limit,
    };
    let mut statement = connection.prepare_cached("SELECT ticket, data FROM orphan_entries WHERE ticket = ?1")?;
    let select_entry = |ticket| {
        let entry = statement.query_and_then([ticket], decode_row)?.next();
        entry.unwrap_or_else(|| Err(StorageFault::Corrupt(format!("orphan {ticket} differs from its search index"))))
    };
    select_twice(connection, &query, parameters)?.into_iter().map(select_entry).collect()
}
