//! What this depot's entries did, and the search for them. `activity.sql` has the tables.

use rusqlite::{Connection, OptionalExtension, named_params};
use serde::{Deserialize, Serialize};
use slotledger_core_api::{Commit, Ticket};
use slotledger_ledger::{
    Beneficiary, BookSearch, Card, Date, Entry, FlagTarget, ItemIndex, Ledger, Line, Movement, MovementKind, Outcome,
    ReasonCode,
};
use slotledger_replica::{Position, Submission, SubmissionState};

use super::copies::select_twice;
use super::error::StorageFault;
use super::orphan_entries;
use super::rows::{decode_submission, decode_value, encode_value, select_submissions, store_variable};

/// The search key of an entry that has goods and no card.
pub(super) const NO_CARD_KEY: i64 = i64::MIN;
/// The variable that is set once a stored block may have changed the meaning of an item name, a unit or a pack.
pub(super) const HAS_CHANGED_SPELLINGS: &str = "has_changed_spellings";
/// The ticket in `effects` of an entry that no submission explains.
const ORPHAN_TICKET: Ticket = 0;
const REVERSED_SUBMISSIONS: &str =
    "{reversal_heights} CROSS JOIN {effects} USING (sequence) WHERE height > :reversed_after";

/// What only the execution of a committed entry could tell.
#[derive(Serialize, Deserialize)]
pub(crate) struct Effects {
    /// The ledger's date after the entry's block.
    pub date: Date,
    pub movements: Vec<Movement>,
}

/// The applied `reverse` entry that undid another.
#[derive(Serialize, Deserialize)]
pub(crate) struct Reversal {
    pub sequence: u64,
    pub height: u64,
    pub reason: Option<ReasonCode>,
}

/// The conditions that each result of a search meets.
pub(crate) struct SubmissionFilter {
    /// Searches the entries that no submission explains instead.
    pub is_without_id: bool,
    pub is_pending_only: bool,
    /// The card as printed and by its register index. Entries have both forms.
    pub card: Option<[Card; 2]>,
    pub is_without_card: bool,
    pub item: Option<ItemIndex>,
    pub sequence: Option<u64>,
    pub id_prefix: Option<String>,
    /// The entry was reversed in a block above this height.
    pub reversed_after_height: Option<u64>,
    pub before_ticket: Ticket,
    pub limit: u32,
}

impl SubmissionFilter {
    /// Returns the filter for every submission that names `card`, or that names an item and no card if `card` is `None`.
    pub fn for_card(ledger: &Ledger, card: Option<Card>) -> Self {
        Self {
            is_without_id: false,
            is_pending_only: false,
            card: card.map(|card| Self::list_card_forms(ledger, card)),
            is_without_card: card.is_none(),
            item: None,
            sequence: None,
            id_prefix: None,
            reversed_after_height: None,
            before_ticket: Ticket::MAX,
            limit: u32::MAX,
        }
    }

    /// Returns the value of the field `card`.
    pub fn list_card_forms(ledger: &Ledger, card: Card) -> [Card; 2] {
        [card, ledger.find_card(card).map_or(card, Card::Number)]
    }
}

/// Creates the tables, and fills them from the submissions that the database has.
pub(super) fn create_tables(connection: &Connection) -> Result<(), StorageFault> {
    connection.execute_batch(include_str!("activity.sql"))?;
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

/// Adds the keys that format version 2 lacks.
pub(super) fn index_entries_without_card(connection: &Connection) -> Result<(), StorageFault> {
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

/// Adds what format version 4 lacks.
pub(super) fn migrate_to_version_5(connection: &Connection) -> Result<(), StorageFault> {
    connection.execute_batch(include_str!("activity_version_5.sql"))?;
    if connection.prepare("SELECT 1 FROM blocks")?.exists([])? {
        store_variable(connection, HAS_CHANGED_SPELLINGS, &true)?;
    }
    orphan_entries::index_sequences(connection)?;
    index_targets(connection)
}

/// Gives each submission the keys of the entry that it reverses or flags.
pub(super) fn index_targets(connection: &Connection) -> Result<(), StorageFault> {
    let mut statement = connection.prepare("SELECT ticket, id, data FROM submissions")?;
    let mut rows = statement.query([])?;
    while let Some(row) = rows.next()? {
        let submission = decode_submission(row.get(0)?, row.get(1)?, &row.get::<_, Vec<u8>>(2)?)?;
        insert_keys(connection, list_target_keys(connection, &submission.entry.decode())?, submission.ticket)?;
    }
    Ok(())
}

/// Records an orphan of a format version below 4, whose effects are unknown.
pub(super) fn index_old_orphan(
    connection: &Connection,
    entry: &Entry,
    position: Position,
    outcome: &Outcome,
) -> Result<(), StorageFault> {
    let statement = "INSERT OR IGNORE INTO effects (sequence, ticket) VALUES (?1, ?2)";
    connection.prepare_cached(statement)?.execute((position.sequence, ORPHAN_TICKET))?;
    insert_reversal(connection, entry, outcome, position.sequence, position.height)
}

/// Makes a new submission searchable.
pub(super) fn index_submission(connection: &Connection, submission: &Submission) -> Result<(), StorageFault> {
    insert_keys(connection, list_all_keys(connection, &submission.entry.decode())?, submission.ticket)
}

/// Records the effects and the reversals of this depot's entries in `commit`.
pub(super) fn index_commit(connection: &Connection, commit: &Commit) -> Result<(), StorageFault> {
    if commit.has_changed_spellings {
        store_variable(connection, HAS_CHANGED_SPELLINGS, &true)?;
    }
    for own in &commit.own_entries {
        let sequence = commit.sequences[own.index];
        let entry = own.entry.decode();
        insert_reversal(connection, &entry, &commit.outcomes[own.index], sequence, commit.header.height)?;
        let movements = commit.movements.iter().filter(|movement| movement.entry_index == own.index);
        let effects = Effects { date: commit.date, movements: movements.cloned().collect() };
        if let Some(ticket) = own.ticket {
            insert_effects(connection, sequence, ticket, Some(effects))?;
            // The target may have committed after the submission.
            insert_keys(connection, list_target_keys(connection, &entry)?, ticket)?;
        } else if !entry.is_system() {
            insert_effects(connection, sequence, ORPHAN_TICKET, Some(effects))?;
            let position = Position { height: commit.header.height, index: own.index, sequence };
            let state = SubmissionState::Committed(position, commit.outcomes[own.index].clone());
            let unix_ms = u64::from(commit.date.to_epoch_days()) * 86_400_000;
            let ticket = orphan_entries::insert_entry(connection, own.entry.clone(), state, unix_ms)?;
            orphan_entries::index_sequence(connection, ticket, sequence, &entry)?;
        }
    }
    Ok(())
}

/// Selects imported entries by their `source` and the date of their booking.
pub type SourceFilter<'a> = &'a dyn Fn(&str, Date) -> bool;

/// Adds this depot's entries below `end_sequence` to `search`, newest first, until it is finished or the history ends.
/// A missing sequence number is that of a boot entry, unless it may lie in a gap that ends at `gap_height` or earlier.
pub(super) fn run_book_search(
    connection: &Connection,
    search: &mut BookSearch,
    mut end_sequence: u64,
    gap_height: Option<u64>,
    is_backdated: Option<SourceFilter>,
) -> Result<(), StorageFault> {
    let select_submission = |sequence: u64| {
        let condition = "ticket = (SELECT ticket FROM effects WHERE sequence = ?1)";
        Ok::<_, StorageFault>(select_submissions(connection, condition, [sequence])?.pop())
    };
    let is_after_gaps = |sequence: u64| -> Result<bool, StorageFault> {
        let Some(gap_height) = gap_height else { return Ok(true) };
        Ok(select_submission(sequence)?.is_some_and(
            |submission| matches!(&submission.state, SubmissionState::Committed(position, _) if position.height > gap_height),
        ))
    };
    let query = "SELECT sequence, effects.data, reversals.data FROM effects LEFT JOIN reversals USING (sequence)
         WHERE sequence < ?1 ORDER BY sequence DESC";
    let mut statement = connection.prepare_cached(query)?;
    let (mut rows, start_sequence) = (statement.query([end_sequence])?, end_sequence);
    while !search.is_finished()
        && let Some(row) = rows.next()?
    {
        let (sequence, data, reversal_data): (u64, Option<Vec<u8>>, Option<Vec<u8>>) = row.try_into()?;
        let is_contiguous = sequence + 1 == end_sequence || is_after_gaps(sequence)?;
        let Some(data) = data.filter(|_| is_contiguous) else {
            search.stop_at_gap();
            break;
        };
        let key = sequence.to_le_bytes();
        let Effects { date, mut movements } = decode_value("effects", &key, &data)?;
        if let Some(is_backdated) = is_backdated
            && select_submission(sequence)?.and_then(|it| it.source).is_some_and(|source| is_backdated(&source, date))
        {
            // The search takes a late issue for a change that a count may have seen. Confirmations have their own rule.
            use MovementKind::{Issue, LateIssue, Receive, TransferOut, WriteOff};
            let is_plain = |movement: &Movement| {
                !movement.is_reversal && matches!(movement.kind, Issue | Receive | TransferOut | WriteOff)
            };
            if movements.iter().all(is_plain) {
                movements.iter_mut().for_each(|movement| movement.kind = LateIssue);
            }
        }
        let reversal: Option<Reversal> =
            reversal_data.map(|data| decode_value("reversals", &key, &data)).transpose()?;
        search.add_entry(sequence, date, &movements, reversal.map(|reversal| reversal.sequence));
        end_sequence = sequence;
    }
    // A hidden row would pass for a boot entry, or for the end of the history.
    let range = (if search.is_finished() { end_sequence } else { 0 }, start_sequence);
    for table in ["{effects}", "{reversals}"] {
        let query =
            format!("SELECT sequence FROM {table} WHERE sequence >= ?1 AND sequence < ?2 ORDER BY sequence DESC");
        select_twice(connection, &query, range)?;
    }
    if gap_height.is_some() && end_sequence > 0 {
        search.stop_at_gap();
    }
    Ok(())
}

/// Returns the effects of `submission`, unless it is not committed or format version 1 stored it.
pub(super) fn select_effects(
    connection: &Connection,
    submission: &Submission,
) -> Result<Option<Effects>, StorageFault> {
    let Some(sequence) = submission.get_sequence() else { return Ok(None) };
    let mut statement = connection.prepare_cached("SELECT 1 FROM effects WHERE sequence = ?1 AND ticket = ?2")?;
    if submission.id.is_some() && !statement.exists((sequence, submission.ticket))? {
        return Err(StorageFault::Corrupt(format!("submission {} has no row in effects", submission.ticket)));
    }
    select_by_sequence(connection, "effects", sequence)
}

pub(super) fn select_movements(connection: &Connection, sequence: u64) -> Result<Option<Vec<Movement>>, StorageFault> {
    Ok(select_by_sequence(connection, "effects", sequence)?.map(|effects: Effects| effects.movements))
}

pub(super) fn select_reversal(connection: &Connection, sequence: u64) -> Result<Option<Reversal>, StorageFault> {
    select_by_sequence(connection, "reversals", sequence)
}

/// Returns the clients' submissions that match `filter`, newest first.
pub(super) fn search_submissions(
    connection: &Connection,
    filter: &SubmissionFilter,
) -> Result<Vec<Submission>, StorageFault> {
    let search = if filter.is_without_id { orphan_entries::search_entries } else { select_matching_submissions };
    let submissions = search(connection, filter)?;
    // The indexes have no checksums, and the submissions do.
    for submission in &submissions {
        if !is_match(connection, submission, filter)? {
            return Err(StorageFault::Corrupt(format!(
                "submission {} differs from its search index",
                submission.ticket
            )));
        }
    }
    Ok(submissions)
}

/// Returns whether `submission` meets the conditions of `filter` that a search takes from an index.
fn is_match(connection: &Connection, submission: &Submission, filter: &SubmissionFilter) -> Result<bool, StorageFault> {
    let keys = list_all_keys(connection, &submission.entry.decode())?;
    let sequence = submission.get_sequence();
    let is_reversed_after = |height| {
        let reversal = sequence.map(|sequence| select_reversal(connection, sequence)).transpose()?.flatten();
        Ok::<_, StorageFault>(reversal.is_some_and(|reversal| reversal.height > height))
    };
    Ok(filter.card.is_none_or(|cards| cards.iter().any(|&card| keys.contains(&get_card_key(card))))
        && filter.item.is_none_or(|item| keys.contains(&get_item_key(item)))
        && (!filter.is_without_card || keys.contains(&NO_CARD_KEY))
        && (!filter.is_pending_only || matches!(submission.state, SubmissionState::Pending))
        && (filter.sequence.is_none() || filter.sequence == sequence)
        && filter.reversed_after_height.map_or(Ok(true), is_reversed_after)?)
}

fn select_matching_submissions(
    connection: &Connection,
    filter: &SubmissionFilter,
) -> Result<Vec<Submission>, StorageFault> {
    // The most selective condition yields the candidates through its index. Every condition then checks them.
    let candidates = match filter {
        SubmissionFilter { sequence: Some(_), .. } => "{effects} WHERE sequence = :sequence",
        SubmissionFilter { is_pending_only: true, .. } => "{pending} WHERE is_pending",
        SubmissionFilter { card: Some(_), .. } => "{search_keys} WHERE key IN (:card, :card_index)",
        SubmissionFilter { reversed_after_height: Some(_), .. } => REVERSED_SUBMISSIONS,
        // The index on `id` has the tickets, so limiting them here avoids reading the row of every match.
        SubmissionFilter { id_prefix: Some(_), .. } => {
            "(SELECT ticket FROM {ids} WHERE id >= :prefix AND id < :prefix || x'ff' AND +ticket < :before
              ORDER BY +ticket DESC LIMIT iif(:item IS NULL AND :no_card IS NULL, :limit, -1))"
        }
        SubmissionFilter { is_without_card: true, .. } => "{search_keys} WHERE key = :no_card",
        SubmissionFilter { item: Some(_), .. } => "{search_keys} WHERE key = :item",
        _ => "{submissions} WHERE id NOT NULL",
    };
    // Both runs would read the id from the same row.
    let prefix_condition =
        if candidates.contains("{ids}") { "true" } else { "+id >= :prefix AND +id < :prefix || x'ff'" };
    let query = format!(
        "SELECT ticket FROM (SELECT ticket FROM {candidates}) AS candidate CROSS JOIN {{submissions}} USING (ticket)
         WHERE candidate.ticket < :before AND id NOT NULL
             AND (NOT :is_pending_only OR candidate.ticket IN (SELECT ticket FROM {{pending}} WHERE is_pending))
             AND (:prefix IS NULL OR {prefix_condition})
             AND (:card IS NULL OR EXISTS (
                 SELECT 1 FROM {{search_keys}} WHERE key IN (:card, :card_index) AND ticket = candidate.ticket))
             AND (:item IS NULL OR EXISTS (
                 SELECT 1 FROM {{search_keys}} WHERE key = :item AND ticket = candidate.ticket))
             AND (:no_card IS NULL OR EXISTS (
                 SELECT 1 FROM {{search_keys}} WHERE key = :no_card AND ticket = candidate.ticket))
             AND (:reversed_after IS NULL OR candidate.ticket IN (SELECT ticket FROM {REVERSED_SUBMISSIONS}))
         ORDER BY candidate.ticket DESC LIMIT :limit"
    );
    let to_key = |number: u64| i64::try_from(number).unwrap_or(i64::MAX);
    let parameters = named_params! {
        ":before": to_key(filter.before_ticket),
        ":is_pending_only": filter.is_pending_only,
        ":prefix": filter.id_prefix,
        ":card": filter.card.map(|[card, _]| get_card_key(card)),
        ":card_index": filter.card.map(|[_, card]| get_card_key(card)),
        ":no_card": filter.is_without_card.then_some(NO_CARD_KEY),
        ":item": filter.item.map(get_item_key),
        ":reversed_after": filter.reversed_after_height.map(to_key),
        ":limit": filter.limit,
    };
    let sequence = filter.sequence.map(to_key);
    let parameters = [parameters, &named_params! {":sequence": sequence}[..usize::from(sequence.is_some())]].concat();
    let mut tickets = select_twice(connection, &query, &*parameters)?;
    tickets.dedup();
    let select_submission = |ticket| {
        let submission = select_submissions(connection, "ticket = ?1", [ticket])?.pop();
        submission.ok_or_else(|| StorageFault::Corrupt(format!("submission {ticket} differs from its search index")))
    };
    tickets.into_iter().map(select_submission).collect()
}

pub(super) fn get_card_key(card: Card) -> i64 {
    match card {
        Card::Number(number) => number as i64,
        Card::Printed(_) => {
            let hash = blake3::hash(card.to_string().as_bytes());
            i64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes")) & i64::MAX | 1 << 62
        }
    }
}

pub(super) fn get_item_key(item: ItemIndex) -> i64 {
    -1 - i64::from(item)
}

pub(super) fn list_search_keys(entry: &Entry) -> Vec<i64> {
    let (lines, cards): (&[Line], Vec<Card>) = match entry {
        Entry::Issue { beneficiary, lines } | Entry::LateIssue { beneficiary, lines, .. } => match *beneficiary {
            Beneficiary::Household(card) => (lines, vec![card.into()]),
            Beneficiary::Recipient(_) => (lines, Vec::new()),
        },
        Entry::Convoy { lines, .. } | Entry::ConfirmLines { lines, .. } => (lines, Vec::new()),
        Entry::Receive { line, .. }
        | Entry::Transfer { line, .. }
        | Entry::Confirm { line, .. }
        | Entry::WriteOff { line, .. }
        | Entry::Count { line, .. } => (std::slice::from_ref(line), Vec::new()),
        &Entry::ReplaceCard { old_card, new_card } => (&[], vec![old_card.into(), new_card]),
        &Entry::Flag(FlagTarget::Card(card)) => (&[], vec![card.into()]),
        &Entry::CorrectExpiry { item, .. } => return vec![get_item_key(item)],
        _ => return Vec::new(),
    };
    lines.iter().map(|line| get_item_key(line.item)).chain(cards.into_iter().map(get_card_key)).collect()
}

pub(super) fn has_goods_without_card(search_keys: &[i64]) -> bool {
    // The keys of items are negative, and those of cards are not.
    search_keys.iter().max().is_some_and(|&key| key < 0)
}

/// Returns the search keys of the entry that `entry` reverses or flags, if this node has it.
pub(super) fn list_target_keys(connection: &Connection, entry: &Entry) -> Result<Vec<i64>, StorageFault> {
    let (Entry::Reverse { sequence, .. } | Entry::Flag(FlagTarget::Entry(sequence))) = *entry else {
        return Ok(Vec::new());
    };
    let sequence = sequence.min(i64::MAX as u64);
    let condition = "ticket = (SELECT ticket FROM effects WHERE sequence = ?1)";
    let target = match select_submissions(connection, condition, [sequence])?.pop() {
        None => orphan_entries::select_entry(connection, sequence)?,
        submission => submission,
    };
    Ok(target.map_or_else(Vec::new, |target| list_search_keys(&target.entry.decode())))
}

fn list_all_keys(connection: &Connection, entry: &Entry) -> Result<Vec<i64>, StorageFault> {
    let mut keys = list_search_keys(entry);
    keys.extend(has_goods_without_card(&keys).then_some(NO_CARD_KEY));
    keys.extend(list_target_keys(connection, entry)?);
    Ok(keys)
}

fn insert_keys(connection: &Connection, keys: Vec<i64>, ticket: Ticket) -> Result<(), StorageFault> {
    let mut statement = connection.prepare_cached("INSERT OR IGNORE INTO search_keys VALUES (?1, ?2)")?;
    Ok(keys.into_iter().try_for_each(|key| statement.execute((key, ticket)).map(drop))?)
}

fn insert_effects(
    connection: &Connection,
    sequence: u64,
    ticket: Ticket,
    effects: Option<Effects>,
) -> Result<(), StorageFault> {
    let data = effects.map(|effects| encode_value(&sequence.to_le_bytes(), &effects));
    connection.prepare_cached("INSERT INTO effects VALUES (?1, ?2, ?3)")?.execute((sequence, ticket, data))?;
    Ok(())
}

/// Does nothing unless `entry` is an applied reversal. The first one stays: under rule version 2, a transfer can be
/// reversed again once its receiver has reversed a confirmation.
fn insert_reversal(
    connection: &Connection,
    entry: &Entry,
    outcome: &Outcome,
    sequence: u64,
    height: u64,
) -> Result<(), StorageFault> {
    if let (&Entry::Reverse { sequence: target, reason, .. }, Outcome::Applied) = (entry, outcome) {
        let data = encode_value(&target.to_le_bytes(), &Reversal { sequence, height, reason });
        let statement = "INSERT INTO reversals VALUES (?1, ?2, ?3)
             ON CONFLICT DO UPDATE SET height = ?2, data = ?3 WHERE ?2 < height";
        connection.prepare_cached(statement)?.execute((target, height, data))?;
    }
    Ok(())
}

fn select_by_sequence<T: serde::de::DeserializeOwned>(
    connection: &Connection,
    table: &str,
    sequence: u64,
) -> Result<Option<T>, StorageFault> {
    if select_twice(connection, &format!("SELECT sequence FROM {{{table}}} WHERE sequence = ?1"), [sequence])?
        .is_empty()
    {
        return Ok(None);
    }
    let mut statement = connection.prepare_cached(&format!("SELECT data FROM {table} WHERE sequence = ?1"))?;
    let data: Option<Vec<u8>> = statement.query_row([sequence], |row| row.get(0)).optional()?.flatten();
    data.map(|data| decode_value(table, &sequence.to_le_bytes(), &data)).transpose()
}

#[cfg(test)]
mod tests {
    use slotledger_ledger::Rejection;

    use super::*;
    use crate::storage::rows::encode_submission;

    const COPY_INDEX: &str = "CREATE INDEX reversals_copy ON reversals (sequence)";

    #[test]
    fn migration_finds_the_applied_reversals_of_format_version_1() {
        let connection = Connection::open_in_memory().unwrap();
        connection.execute_batch(include_str!("schema.sql")).unwrap();
        for (ticket, outcome) in [(1, Outcome::Applied), (2, Outcome::Rejected(Rejection::NotReversible(2)))] {
            let submission = Submission {
                ticket,
                id: Some(ticket.to_string()),
                request_hash: None,
                source: None,
                entry: Entry::Reverse { sequence: ticket, reason: None, ignores_later_counts: false }.encode().unwrap(),
                submitted_by: String::new(),
                submitted_unix_ms: 0,
                state: SubmissionState::Committed(Position { height: 7, index: 0, sequence: 10 + ticket }, outcome),
            };
            let row = (ticket, &submission.id, encode_submission(&submission));
            connection.execute("INSERT INTO submissions VALUES (?1, ?2, 0, ?3)", row).unwrap();
        }
        create_tables(&connection).unwrap();
        connection.execute_batch(COPY_INDEX).unwrap();
        let get_reversal =
            |target| select_reversal(&connection, target).unwrap().map(|reversal| (reversal.sequence, reversal.height));
        assert_eq!([1, 2].map(get_reversal), [Some((11, 7)), None]);
    }

    #[test]
    fn second_applied_reversal_of_one_entry_leaves_the_first() {
        let connection = Connection::open_in_memory().unwrap();
        connection.execute_batch(include_str!("activity.sql")).unwrap();
        connection.execute_batch(COPY_INDEX).unwrap();
        for (sequence, height) in [(20, 8), (10, 5), (30, 9)] {
            let entry = Entry::Reverse { sequence: 1, reason: None, ignores_later_counts: false };
            insert_reversal(&connection, &entry, &Outcome::Applied, sequence, height).unwrap();
        }
        let Reversal { sequence, height, .. } = select_reversal(&connection, 1).unwrap().unwrap();
        assert_eq!((sequence, height), (10, 5));
    }
}
