//! This depot's committed entries that no submission explains, for search. `version_4.sql` has the tables.

use rusqlite::{Connection, named_params};
use slotledger_ledger::EncodedEntry;
use slotledger_replica::{Submission, SubmissionState};

use super::activity::{
    NO_CARD_KEY, SubmissionFilter, get_card_key, get_item_key, has_goods_without_card, list_search_keys,
};
use super::error::StorageFault;
use super::rows::{decode_submission, encode_submission};

/// Creates the tables, and adds the orphans that an earlier format version stored without their positions and outcomes.
pub(super) fn create_tables(connection: &Connection, unix_ms: u64) -> Result<(), StorageFault> {
    connection.execute_batch(include_str!("version_4.sql"))?;
    let mut statement = connection.prepare("SELECT entry FROM orphans ORDER BY height")?;
    let mut rows = statement.query([])?;
    while let Some(row) = rows.next()? {
        let entry = EncodedEntry::from_bytes(&row.get::<_, Vec<u8>>(0)?)
            .map_err(|_| StorageFault::Corrupt("a row of orphans is not an entry".into()))?;
        insert_entry(connection, entry, SubmissionState::Unknown, unix_ms)?;
    }
    Ok(())
}

/// `unix_ms` stands for the time of submission, which is lost.
pub(super) fn insert_entry(
    connection: &Connection,
    entry: EncodedEntry,
    state: SubmissionState,
    unix_ms: u64,
) -> Result<(), StorageFault> {
    let mut statement = connection.prepare_cached("SELECT coalesce(max(ticket), 0) + 1 FROM orphan_entries")?;
    let ticket = statement.query_row([], |row| row.get(0))?;
    let mut keys = list_search_keys(&entry.decode());
    keys.extend(has_goods_without_card(&keys).then_some(NO_CARD_KEY));
    let submission = Submission {
        ticket,
        id: None,
        request_hash: None,
        entry,
        submitted_by: String::new(),
        submitted_unix_ms: unix_ms,
        state,
    };
    let row = (ticket, encode_submission(&submission));
    connection.prepare_cached("INSERT INTO orphan_entries VALUES (?1, ?2)")?.execute(row)?;
    let mut statement = connection.prepare_cached("INSERT OR IGNORE INTO orphan_keys VALUES (?1, ?2)")?;
    Ok(keys.into_iter().try_for_each(|key| statement.execute((key, ticket)).map(drop))?)
}

/// Returns the entries that match the cards, items and sequence number of `filter`, by descending ticket.
pub(super) fn search_entries(
    connection: &Connection,
    filter: &SubmissionFilter,
) -> Result<Vec<Submission>, StorageFault> {
    let candidates = match filter {
        SubmissionFilter { card: Some(_), .. } => "orphan_keys WHERE key IN (:card, :card_index)",
        SubmissionFilter { is_without_card: true, .. } => "orphan_keys WHERE key = :no_card",
        SubmissionFilter { item: Some(_), .. } => "orphan_keys WHERE key = :item",
        _ => "orphan_entries",
    };
    let query = format!(
        "SELECT ticket, data FROM orphan_entries WHERE ticket IN (
             SELECT ticket FROM (SELECT ticket FROM {candidates}) AS candidate
             WHERE ticket < :before
                 AND (:card IS NULL OR EXISTS (
                     SELECT 1 FROM orphan_keys WHERE key IN (:card, :card_index) AND ticket = candidate.ticket))
                 AND (:item IS NULL OR EXISTS (SELECT 1 FROM orphan_keys WHERE key = :item AND ticket = candidate.ticket))
                 AND (:no_card IS NULL OR EXISTS (
                     SELECT 1 FROM orphan_keys WHERE key = :no_card AND ticket = candidate.ticket))
             ORDER BY ticket DESC LIMIT :limit)
         ORDER BY ticket DESC"
    );
    let parameters = named_params! {
        ":before": filter.before_ticket.min(i64::MAX as u64),
        ":card": filter.card.map(|[card, _]| get_card_key(card)),
        ":card_index": filter.card.map(|[_, card]| get_card_key(card)),
        ":no_card": filter.is_without_card.then_some(NO_CARD_KEY),
        ":item": filter.item.map(get_item_key),
        // No index has the sequence number, so it is compared after decoding.
        ":limit": if filter.sequence.is_some() { -1 } else { i64::from(filter.limit) },
    };
    connection
        .prepare_cached(&query)?
        .query_and_then(parameters, |row| decode_submission(row.get(0)?, None, &row.get::<_, Vec<u8>>(1)?))?
        .filter(|result| match (result, filter.sequence) {
            (Ok(Submission { state: SubmissionState::Committed(position, _), .. }), Some(sequence)) => {
                position.sequence == sequence
            }
            (result, sequence) => result.is_err() || sequence.is_none(),
        })
        .take(filter.limit as usize)
        .collect()
}
