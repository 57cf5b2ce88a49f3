//! The migration from format version 1.

use rusqlite::Connection;
use slotledger_replica::{Submission, SubmissionState};

use crate::storage::error::StorageFault;
use crate::storage::index::effects::{insert_effects, insert_reversal};
use crate::storage::index::keys::list_search_keys;
use crate::storage::rows::{IS_LAST_SENDER, decode_submission, store_variable};

/// Creates the tables, and fills them from the submissions that the database has.
pub(super) fn migrate(connection: &Connection) -> Result<(), StorageFault> {
    connection.execute_batch(include_str!("version_2.sql"))?;
    store_variable(connection, IS_LAST_SENDER, &true)?;
    // Sorting the keys once is much faster than inserting them in random order through the small page cache.
    connection.execute_batch("CREATE TABLE unsorted_keys (key INTEGER, ticket INTEGER)")?;
    let mut statement = connection.prepare("SELECT ticket, id, data FROM submissions")?;
    let mut rows = statement.query([])?;
    while let Some(row) = rows.next()? {
        let Submission { ticket, entry, state, .. } =
            decode_submission(row.get(0)?, row.get(1)?, &row.get::<_, Vec<u8>>(2)?)?;
        let entry = entry.decode();
        for key in list_search_keys(&entry) {
            connection.prepare_cached("INSERT INTO unsorted_keys VALUES (?1, ?2)")?.execute((key, ticket))?;
        }
        if let SubmissionState::Committed(position, outcome) = state {
            insert_effects(connection, position.sequence, ticket, None)?;
            insert_reversal(connection, &entry, &outcome, position.sequence, position.height)?;
        }
    }
    Ok(connection.execute_batch(
        "INSERT OR IGNORE INTO search_keys SELECT * FROM unsorted_keys ORDER BY key, ticket; DROP TABLE unsorted_keys",
    )?)
}

#[cfg(test)]
mod tests {
    use slotledger_ledger::{Entry, Outcome, Rejection, Reverse};
    use slotledger_replica::Position;

    use super::*;
    use crate::storage::index::effects::select_reversal;
    use crate::storage::rows::encode_submission;

    const COPY_INDEX: &str = "CREATE INDEX reversals_copy ON reversals (sequence)";

    #[test]
    fn migration_finds_the_applied_reversals_of_format_version_1() {
        let connection = Connection::open_in_memory().unwrap();
        connection.execute_batch(include_str!("version_1.sql")).unwrap();
        for (ticket, outcome) in [(1, Outcome::Applied), (2, Outcome::Rejected(Rejection::NotReversible(2)))] {
            let submission = Submission {
                ticket,
                id: Some(ticket.to_string()),
                request_hash: None,
                source: None,
                context: Default::default(),
                decision: None,
                entry: Entry::Reverse(Reverse { sequence: ticket, reason: None, ignores_later_counts: false })
                    .encode()
                    .unwrap(),
                submitted_by: String::new(),
                submitted_unix_ms: 0,
                state: SubmissionState::Committed(Position { height: 7, index: 0, sequence: 10 + ticket }, outcome),
            };
            let row = (ticket, &submission.id, encode_submission(&submission));
            connection.execute("INSERT INTO submissions VALUES (?1, ?2, 0, ?3)", row).unwrap();
        }
        migrate(&connection).unwrap();
        connection.execute_batch(COPY_INDEX).unwrap();
        let get_reversal =
            |target| select_reversal(&connection, target).unwrap().map(|reversal| (reversal.sequence, reversal.height));
        assert_eq!([1, 2].map(get_reversal), [Some((11, 7)), None]);
    }
}
