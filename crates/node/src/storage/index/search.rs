//! Finds this depot's entries by card, item, id or sequence number.

use rusqlite::{Connection, named_params};
use slotledger_core_api::SubmissionNumber;
use slotledger_ledger::{Card, EncodedEntry, ItemIndex, Ledger};
use slotledger_replica::{Submission, SubmissionState};

use super::effects::select_reversal;
use super::keys::{NO_CARD_KEY, get_card_key, get_household_key, get_item_key, is_item_key, list_search_keys};
use super::unmatched_entries::decode_row;
use super::updates::list_all_keys;
use crate::storage::copies::select_twice;
use crate::storage::error::StorageFault;
use crate::storage::rows::select_submissions;

const REVERSED_SUBMISSIONS: &str =
    "{reversal_heights} CROSS JOIN {effects} USING (sequence) WHERE height > :reversed_after";

/// The conditions that each result of a search meets.
pub struct SubmissionFilter {
    /// Searches the entries that no submission explains instead.
    pub is_without_id: bool,
    pub is_pending_only: bool,
    /// The entry has one of these search keys.
    pub card_keys: Option<Vec<i64>>,
    pub is_without_card: bool,
    pub item: Option<ItemIndex>,
    pub sequence: Option<u64>,
    pub id_prefix: Option<String>,
    /// The entry was reversed in a block above this height.
    pub reversed_after_height: Option<u64>,
    pub before_ticket: SubmissionNumber,
    pub limit: u32,
}

impl SubmissionFilter {
    /// Returns the filter for every submission that names `card`, or that names an item and no card if `card` is `None`.
    pub fn for_card(ledger: &Ledger, card: Option<Card>) -> Self {
        Self {
            is_without_id: false,
            is_pending_only: false,
            card_keys: card.map(|card| Self::list_card_keys(ledger, card)),
            is_without_card: card.is_none(),
            item: None,
            sequence: None,
            id_prefix: None,
            reversed_after_height: None,
            before_ticket: SubmissionNumber::MAX,
            limit: u32::MAX,
        }
    }

    /// Returns the keys of `card` as printed and by its register index. Entries have both forms.
    pub fn list_card_keys(ledger: &Ledger, card: Card) -> Vec<i64> {
        [card].into_iter().chain(ledger.find_card(card).map(Card::Number)).map(get_card_key).collect()
    }

    /// Returns the keys of `card`, of its household, and of that household's other cards.
    pub fn list_household_keys(ledger: &Ledger, card: Card) -> Vec<i64> {
        let number = ledger.find_household_number(card, None);
        let cards = number.into_iter().flat_map(|number| ledger.list_household_cards(number)).chain([card]);
        cards.flat_map(|card| Self::list_card_keys(ledger, card)).chain(number.map(get_household_key)).collect()
    }

    /// Returns whether a search by item can find `entry`.
    pub fn has_goods(entry: &EncodedEntry) -> bool {
        list_search_keys(&entry.decode()).into_iter().any(is_item_key)
    }

    fn encode_card_keys(&self) -> Option<String> {
        self.card_keys.as_ref().map(|keys| serde_json::json!(keys).to_string())
    }
}

/// Returns the clients' submissions that match `filter`, newest first.
pub fn search_submissions(connection: &Connection, filter: &SubmissionFilter) -> Result<Vec<Submission>, StorageFault> {
    let search = if filter.is_without_id { select_unmatched_entries } else { select_matching_submissions };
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
    let keys = list_all_keys(connection, submission)?;
    let sequence = submission.get_sequence();
    let is_reversed_after = |height| {
        let reversal = sequence.map(|sequence| select_reversal(connection, sequence)).transpose()?.flatten();
        Ok::<_, StorageFault>(reversal.is_some_and(|reversal| reversal.height > height))
    };
    Ok(filter.card_keys.as_ref().is_none_or(|card_keys| card_keys.iter().any(|key| keys.contains(key)))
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
        SubmissionFilter { card_keys: Some(_), .. } => {
            "{search_keys} WHERE key IN (SELECT value FROM json_each(:cards))"
        }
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
        "SELECT DISTINCT ticket FROM (SELECT ticket FROM {candidates}) AS candidate CROSS JOIN {{submissions}} USING (ticket)
         WHERE candidate.ticket < :before AND id NOT NULL
             AND (NOT :is_pending_only OR candidate.ticket IN (SELECT ticket FROM {{pending}} WHERE is_pending))
             AND (:prefix IS NULL OR {prefix_condition})
             AND (:cards IS NULL OR EXISTS (
                 SELECT 1 FROM {{search_keys}} WHERE key IN (SELECT value FROM json_each(:cards))
                 AND ticket = candidate.ticket))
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
        ":cards": filter.encode_card_keys(),
        ":no_card": filter.is_without_card.then_some(NO_CARD_KEY),
        ":item": filter.item.map(get_item_key),
        ":reversed_after": filter.reversed_after_height.map(to_key),
        ":limit": filter.limit,
    };
    let sequence = filter.sequence.map(to_key);
    let parameters = [parameters, &named_params! {":sequence": sequence}[..usize::from(sequence.is_some())]].concat();
    let tickets = select_twice(connection, &query, &*parameters)?;
    let select_submission = |ticket| {
        let submission = select_submissions(connection, "ticket = ?1", [ticket])?.pop();
        submission.ok_or_else(|| StorageFault::Corrupt(format!("submission {ticket} differs from its search index")))
    };
    tickets.into_iter().map(select_submission).collect()
}

/// Returns the entries that match the cards, items and sequence number of `filter`, by descending ticket.
fn select_unmatched_entries(
    connection: &Connection,
    filter: &SubmissionFilter,
) -> Result<Vec<Submission>, StorageFault> {
    let candidates = match filter {
        SubmissionFilter { sequence: Some(_), .. } => "{orphan_sequences} WHERE sequence = :sequence",
        SubmissionFilter { card_keys: Some(_), .. } => {
            "{orphan_keys} WHERE key IN (SELECT value FROM json_each(:cards))"
        }
        SubmissionFilter { is_without_card: true, .. } => "{orphan_keys} WHERE key = :no_card",
        SubmissionFilter { item: Some(_), .. } => "{orphan_keys} WHERE key = :item",
        _ => "{orphan_entries}",
    };
    let query = format!(
        "SELECT DISTINCT ticket FROM (SELECT ticket FROM {candidates}) AS candidate
         WHERE ticket < :before
             AND (:sequence IS NULL OR ticket IN (SELECT ticket FROM {{orphan_sequences}} WHERE sequence = :sequence))
             AND (:cards IS NULL OR EXISTS (
                 SELECT 1 FROM {{orphan_keys}} WHERE key IN (SELECT value FROM json_each(:cards))
                 AND ticket = candidate.ticket))
             AND (:item IS NULL OR EXISTS (
                 SELECT 1 FROM {{orphan_keys}} WHERE key = :item AND ticket = candidate.ticket))
             AND (:no_card IS NULL OR EXISTS (
                 SELECT 1 FROM {{orphan_keys}} WHERE key = :no_card AND ticket = candidate.ticket))
         ORDER BY ticket DESC LIMIT :limit"
    );
    let parameters = named_params! {
        ":before": filter.before_ticket.min(i64::MAX as u64),
        ":cards": filter.encode_card_keys(),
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
