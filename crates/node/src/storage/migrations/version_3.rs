//! The migration from format version 2.

use rusqlite::Connection;

use crate::storage::error::StorageFault;
use crate::storage::index::keys::{NO_CARD_KEY, has_goods_without_card, list_search_keys};
use crate::storage::index::updates::insert_keys;
use crate::storage::rows::decode_submission;

/// Adds the search key of each entry without a card.
pub(super) fn migrate(connection: &Connection) -> Result<(), StorageFault> {
    let mut statement = connection.prepare("SELECT ticket, id, data FROM submissions")?;
    let mut rows = statement.query([])?;
    while let Some(row) = rows.next()? {
        let submission = decode_submission(row.get(0)?, row.get(1)?, &row.get::<_, Vec<u8>>(2)?)?;
        if has_goods_without_card(&list_search_keys(&submission.entry.decode())) {
            insert_keys(connection, vec![NO_CARD_KEY], submission.ticket)?;
        }
    }
    Ok(())
}
