//! Adds new submissions and blocks to the index.

use rusqlite::Connection;
use slotledger_core_api::{Commit, SubmissionNumber};
use slotledger_ledger::Card;
use slotledger_replica::{Position, Submission, SubmissionState};

use super::effects::{Effects, UNMATCHED_TICKET, insert_effects, insert_reversal, select_movements};
use super::keys::{
    NO_CARD_KEY, get_card_key, get_decision_key, get_household_key, get_objection_key, has_goods_without_card,
    list_search_keys,
};
use super::unmatched_entries::{self, list_target_keys};
use crate::storage::error::StorageFault;
use crate::storage::rows::{decode_submission, store_variable};

/// The variable that is set once a stored block may have changed the meaning of an item name, a unit or a pack.
pub const HAS_CHANGED_SPELLINGS: &str = "has_changed_spellings";

/// Makes a new submission searchable.
pub fn index_submission(connection: &Connection, submission: &Submission) -> Result<(), StorageFault> {
    insert_keys(connection, list_all_keys(connection, submission)?, submission.ticket)
}

/// Records the effects and the reversals of this depot's entries in `commit`.
pub fn index_commit(connection: &Connection, commit: &Commit) -> Result<(), StorageFault> {
    if commit.has_changed_spellings {
        store_variable(connection, HAS_CHANGED_SPELLINGS, &true)?;
    }
    for own in &commit.own_entries {
        let sequence = commit.sequences[own.index];
        let movements = commit.movements.iter().filter(|movement| movement.entry_index == own.index);
        let effects = Effects { date: commit.date, movements: movements.cloned().collect() };
        let entry = own.entry.decode().resolve_target(&effects.movements);
        insert_reversal(connection, &entry, &commit.outcomes[own.index], sequence, commit.header.height)?;
        if let Some(ticket) = own.ticket {
            insert_effects(connection, sequence, ticket, Some(effects))?;
            // The target may have committed after the submission.
            insert_keys(connection, list_target_keys(connection, &entry)?, ticket)?;
        } else if !entry.is_system() {
            insert_effects(connection, sequence, UNMATCHED_TICKET, Some(effects))?;
            let position = Position { height: commit.header.height, index: own.index, sequence };
            let state = SubmissionState::Committed(position, commit.outcomes[own.index].clone());
            let unix_ms = u64::from(commit.date.to_epoch_days()) * 86_400_000;
            let ticket = unmatched_entries::insert_entry(connection, own.entry.clone(), state, unix_ms)?;
            unmatched_entries::index_sequence(connection, ticket, sequence, &entry)?;
        }
    }
    Ok(())
}

/// Gives each submission the keys of the entry that it reverses or flags.
pub fn index_targets(connection: &Connection) -> Result<(), StorageFault> {
    let mut statement = connection.prepare("SELECT ticket, id, data FROM submissions")?;
    let mut rows = statement.query([])?;
    while let Some(row) = rows.next()? {
        let submission = decode_submission(row.get(0)?, row.get(1)?, &row.get::<_, Vec<u8>>(2)?)?;
        insert_keys(connection, list_known_target_keys(connection, &submission)?, submission.ticket)?;
    }
    Ok(())
}

fn list_known_target_keys(connection: &Connection, submission: &Submission) -> Result<Vec<i64>, StorageFault> {
    let awaits_target = submission.is_withdrawal() && submission.get_sequence().is_none();
    if awaits_target { Ok(Vec::new()) } else { list_target_keys(connection, &submission.entry.decode()) }
}

pub fn list_all_keys(connection: &Connection, submission: &Submission) -> Result<Vec<i64>, StorageFault> {
    let entry = &submission.entry.decode();
    let mut keys = list_search_keys(entry);
    keys.extend(has_goods_without_card(&keys).then_some(NO_CARD_KEY));
    let household = submission.context.household.filter(|&number| !keys.contains(&get_card_key(Card::Number(number))));
    keys.extend(household.map(get_household_key));
    keys.extend(list_known_target_keys(connection, submission)?);
    keys.extend(submission.decision.as_ref().map(|decision| get_decision_key(&decision.target_id)));
    keys.extend(submission.get_objected_sequence().map(get_objection_key));
    // Only the commit of a withdrawal tells its true target.
    if let Some(sequence) = submission.get_sequence().filter(|_| submission.entry.get_offline_tag().is_some()) {
        let movements = select_movements(connection, sequence)?.unwrap_or_default();
        keys.extend(list_target_keys(connection, &entry.clone().resolve_target(&movements))?);
    }
    Ok(keys)
}

pub fn insert_keys(connection: &Connection, keys: Vec<i64>, ticket: SubmissionNumber) -> Result<(), StorageFault> {
    let mut statement = connection.prepare_cached("INSERT OR IGNORE INTO search_keys VALUES (?1, ?2)")?;
    Ok(keys.into_iter().try_for_each(|key| statement.execute((key, ticket)).map(drop))?)
}
