//! Queries. In WAL mode they neither wait for the writer nor see a transaction before its sync.

use std::ops::{ControlFlow, RangeInclusive};
use std::path::{Path, PathBuf};

use rusqlite::{Connection, OpenFlags, OptionalExtension, Params, Statement, Transaction};
use serde_json::value::RawValue;
use slotledger_core_api::SubmissionNumber;
use slotledger_crypto::Digest;
use slotledger_ledger::{
    Card, CommitteeChange, Date, EncodedEntry, Header, ItemHistory, ItemIndex, Ledger, Movement, PastEntry,
};
use slotledger_replica::{Candidate, Gap, Store, Submission, SubmissionState};

use super::copies::{compare_keys, run_twice, select_twice};
use super::daily_issues::{IssueTotals, select_issue_totals};
use super::error::{StorageError, StorageFault, run_in_directory};
use super::files::DATABASE_FILE;
use super::gaps::select_gaps;
use super::index::candidates;
use super::index::effects::{self, Effects, Reversal};
use super::index::history;
use super::index::keys::{get_decision_key, get_objection_key};
use super::index::search::{self, SubmissionFilter};
use super::index::updates::HAS_CHANGED_SPELLINGS;
use super::rows::{
    HEIGHT_WITHOUT_MOVEMENTS, IS_LAST_SENDER, StoredBlock, select_submissions, select_variable, strip_checksum,
};
use super::running_time::select_untimed_entry_time;

/// The number of unmatched entries that one request is compared with, while other requests wait.
const MAX_COMPARED_ENTRIES: usize = 5000;

/// A read-only connection.
pub(crate) struct Reader {
    directory: PathBuf,
    connection: Connection,
}

impl Reader {
    pub fn open(directory: &Path) -> Result<Self, StorageError> {
        run_in_directory(directory, || {
            let flags = OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_NO_MUTEX;
            let connection = Connection::open_with_flags(directory.join(DATABASE_FILE), flags)?;
            connection.execute_batch("PRAGMA cell_size_check = ON; PRAGMA cache_size = -512;")?;
            connection.set_prepared_statement_cache_capacity(64);
            Ok(Self { directory: directory.into(), connection })
        })
    }

    /// Makes all queries see the same transactions until the result is dropped. Calls may nest.
    pub fn start_snapshot(&self) -> Result<Option<Transaction<'_>>, StorageError> {
        run_in_directory(&self.directory, || {
            Ok(self.connection.is_autocommit().then(|| self.connection.unchecked_transaction()).transpose()?)
        })
    }

    pub fn get_height(&self) -> Result<u64, StorageError> {
        let _snapshot = self.start_snapshot()?;
        let block_height = self.query_value("SELECT height FROM blocks ORDER BY height DESC LIMIT 1", [])?;
        Ok(block_height.max(self.get_gaps()?.last().map(|gap| gap.last_height)).unwrap_or(0))
    }

    /// Returns the hash of the block at `height`, if the block is stored or ends a gap.
    pub fn get_block_hash(&self, height: u64) -> Result<Option<Digest>, StorageError> {
        match self.get_block(height)? {
            Some(stored) => Ok(Some(stored.block.block_hash)),
            None => Ok(self.get_gaps()?.iter().find(|gap| gap.last_height == height).map(|gap| gap.block_hash)),
        }
    }

    pub fn get_block(&self, height: u64) -> Result<Option<StoredBlock>, StorageError> {
        let Ok(key) = i64::try_from(height) else { return Ok(None) };
        let data = self.query_value::<Vec<u8>>("SELECT data FROM blocks WHERE height = ?1", [key])?;
        run_in_directory(&self.directory, || data.map(|data| StoredBlock::decode_row(height, &data)).transpose())
    }

    /// Returns the block at a `height` that is known to be committed.
    pub fn get_existing_block(&self, height: u64) -> Result<StoredBlock, StorageError> {
        let block = self.get_block(height)?;
        run_in_directory(&self.directory, || {
            block.ok_or_else(|| StorageFault::Corrupt(format!("block {height} is missing")))
        })
    }

    /// Returns the last height whose block was stored without its movements, or 0.
    pub fn get_height_without_movements(&self) -> Result<u64, StorageError> {
        let select = || select_variable(&self.connection, HEIGHT_WITHOUT_MOVEMENTS);
        Ok(run_in_directory(&self.directory, select)?.unwrap_or(0))
    }

    /// Rebuilds the header of `stored` and checks it against the block hash.
    pub fn get_header(&self, stored: &StoredBlock, chain_id: &Digest) -> Result<Header, StorageError> {
        let block = &stored.block.block;
        let height = block.height;
        let committee_query = "SELECT hash FROM committees WHERE height <= ?1 ORDER BY height DESC LIMIT 1";
        let applied_flags =
            Vec::from_iter((0..block.count_entries()).map(|index| stored.get_outcome(index).is_applied()));
        let (entries_hash, outcomes_hash) = block.hash_entries_and_outcomes(&applied_flags, stored.salt);
        let header = Header {
            height,
            parent_hash: if height == 1 { *chain_id } else { self.get_block_hash(height - 1)?.unwrap_or_default() },
            entries_hash,
            outcomes_hash,
            effects_hash: stored.effects_hash,
            state_root: stored.block.state_root,
            next_committee_hash: self.query_value(committee_query, [height])?.unwrap_or_default(),
        };
        run_in_directory(&self.directory, || {
            (header.compute_block_hash(chain_id) == stored.block.block_hash)
                .then_some(header)
                .ok_or_else(|| StorageFault::Corrupt(format!("the header of block {height} does not yield its hash")))
        })
    }

    /// Returns the changes of the committee at `heights`, at most `limit`, each with the new committee's JSON.
    pub fn get_committee_changes(
        &self,
        heights: RangeInclusive<u64>,
        limit: u32,
    ) -> Result<Vec<(CommitteeChange, Box<RawValue>)>, StorageError> {
        let query =
            "SELECT height, proof, data FROM committees WHERE height BETWEEN ?1 AND ?2 ORDER BY height LIMIT ?3";
        let [first_key, last_key] = [*heights.start(), *heights.end()].map(|key| key.min(i64::MAX as u64));
        run_in_directory(&self.directory, || {
            let key_query = "SELECT height FROM {committees} WHERE height BETWEEN ?1 AND ?2 ORDER BY height LIMIT ?3";
            compare_keys(&self.connection, key_query, (first_key, last_key, limit))?;
            self.connection
                .prepare_cached(query)?
                .query_and_then((first_key, last_key, limit), |row| {
                    let (height, proof, data): (u64, Vec<u8>, Vec<u8>) = row.try_into()?;
                    let key = height.to_le_bytes();
                    let change = strip_checksum(&key, &proof).and_then(|bytes| postcard::from_bytes(bytes).ok());
                    change
                        .zip(strip_checksum(&key, &data).and_then(|json| serde_json::from_slice(json).ok()))
                        .ok_or_else(|| StorageFault::Corrupt(format!("committee {height} fails its checksum")))
                })?
                .collect()
        })
    }

    /// Returns the clients' submissions that match `filter`, newest first.
    pub fn search_submissions(&self, filter: &SubmissionFilter) -> Result<Vec<Submission>, StorageError> {
        let _snapshot = self.start_snapshot()?;
        run_in_directory(&self.directory, || search::search_submissions(&self.connection, filter))
    }

    /// Returns the ticket of the oldest pending submission.
    pub fn find_first_pending_ticket(&self) -> Result<Option<SubmissionNumber>, StorageError> {
        Ok(self.query_twice("SELECT ticket FROM {pending} WHERE is_pending ORDER BY ticket LIMIT 1", [])?.pop())
    }

    /// Returns the movements of this depot's entry with `sequence`, if they are stored.
    pub fn get_movements(&self, sequence: u64) -> Result<Option<Vec<Movement>>, StorageError> {
        run_in_directory(&self.directory, || effects::select_movements(&self.connection, sequence))
    }

    /// Returns the effects of `submission`, if they are stored.
    pub fn get_effects(&self, submission: &Submission) -> Result<Option<Effects>, StorageError> {
        run_in_directory(&self.directory, || effects::select_effects(&self.connection, submission))
    }

    /// Returns the date of the first entry that the node generated and that committed above `height`.
    fn find_date_after(&self, height: u64) -> Result<Option<Date>, StorageError> {
        let select = || select_submissions(&self.connection, "id IS NULL ORDER BY ticket", []);
        let is_later =
            |it: &Submission| matches!(&it.state, SubmissionState::Committed(position, _) if position.height > height);
        let Some(submission) = run_in_directory(&self.directory, select)?.into_iter().find(is_later) else {
            return Ok(None);
        };
        Ok(self.get_effects(&submission)?.map(|effects| effects.date))
    }

    /// Returns what reversed this depot's entry with `sequence`.
    pub fn get_reversal(&self, sequence: u64) -> Result<Option<Reversal>, StorageError> {
        run_in_directory(&self.directory, || effects::select_reversal(&self.connection, sequence))
    }

    /// Returns all depots' issues of at most `max_day_count` dates that end with that of `ledger`, which is at this height.
    pub fn get_issue_totals(&self, ledger: &Ledger, max_day_count: u16) -> Result<IssueTotals, StorageError> {
        run_in_directory(&self.directory, || select_issue_totals(&self.connection, ledger, max_day_count))
    }

    fn query_twice(&self, query: &str, parameters: impl Params + Copy) -> Result<Vec<u64>, StorageError> {
        run_in_directory(&self.directory, || select_twice(&self.connection, query, parameters))
    }

    /// Returns the submission with `ticket`, which an index yielded, and checks that it `is_expected`.
    fn get_indexed_submission(
        &self,
        ticket: SubmissionNumber,
        is_expected: impl Fn(&Submission) -> bool,
    ) -> Result<Submission, StorageError> {
        run_in_directory(&self.directory, || {
            let submission = select_submissions(&self.connection, "ticket = ?1", [ticket])?.pop().filter(is_expected);
            submission.ok_or_else(|| StorageFault::Corrupt(format!("submission {ticket} differs from its index entry")))
        })
    }

    /// Returns the submissions with the search `key`, in ticket order. Unlike a search, it includes those without an id.
    fn list_keyed_submissions(&self, key: i64) -> Result<Vec<Submission>, StorageError> {
        let _snapshot = self.start_snapshot()?;
        let tickets = self.query_twice("SELECT ticket FROM {search_keys} WHERE key = ?1 ORDER BY ticket", [key])?;
        tickets.into_iter().map(|ticket| self.get_indexed_submission(ticket, |_| true)).collect()
    }

    fn query_value<T: rusqlite::types::FromSql>(
        &self,
        query: &str,
        parameters: impl Params,
    ) -> Result<Option<T>, StorageError> {
        run_in_directory(&self.directory, || {
            Ok(self.connection.prepare_cached(query)?.query_row(parameters, |row| row.get(0)).optional()?)
        })
    }
}

impl Store for Reader {
    type Error = StorageError;

    fn get_gaps(&self) -> Result<Vec<Gap>, StorageError> {
        run_in_directory(&self.directory, || {
            compare_keys(&self.connection, "SELECT height FROM {gaps} ORDER BY height", [])?;
            select_gaps(&self.connection)
        })
    }

    /// The download needs no checksum, because the core verifies it again.
    fn get_download(&self) -> Result<Vec<u8>, StorageError> {
        run_in_directory(&self.directory, || {
            let mut statement = self.connection.prepare("SELECT data FROM download ORDER BY number")?;
            let (mut rows, mut bytes) = (statement.query([])?, Vec::new());
            while let Some(row) = rows.next()? {
                bytes.extend(row.get::<_, Vec<u8>>(0)?);
            }
            Ok(bytes)
        })
    }

    fn get_last_ticket(&self) -> Result<SubmissionNumber, StorageError> {
        Ok(self.query_value("SELECT ticket FROM submissions ORDER BY ticket DESC LIMIT 1", [])?.unwrap_or(0))
    }

    fn get_voting_state(&self) -> Result<Option<Vec<u8>>, StorageError> {
        let Some(data) = self.query_value::<Vec<u8>>("SELECT data FROM voting_state", [])? else { return Ok(None) };
        run_in_directory(&self.directory, || {
            let bytes = strip_checksum(&[], &data);
            Ok(Some(bytes.ok_or(StorageFault::Corrupt("the voting state fails its checksum".into()))?.to_vec()))
        })
    }

    fn get_pending_submissions(&self) -> Result<Vec<Submission>, StorageError> {
        let _snapshot = self.start_snapshot()?;
        let tickets = self.query_twice("SELECT ticket FROM {pending} WHERE is_pending ORDER BY ticket", [])?;
        let is_pending = |submission: &Submission| matches!(submission.state, SubmissionState::Pending);
        tickets.into_iter().map(|ticket| self.get_indexed_submission(ticket, is_pending)).collect()
    }

    fn find_submission(&self, id: &str) -> Result<Option<Submission>, StorageError> {
        let _snapshot = self.start_snapshot()?;
        let ticket = self.query_twice("SELECT ticket FROM {ids} WHERE id = ?1", [id])?.pop();
        ticket.map(|ticket| self.get_indexed_submission(ticket, |found| found.id.as_deref() == Some(id))).transpose()
    }

    fn has_submission(&self, sequence: u64) -> Result<bool, StorageError> {
        let tickets = self.query_twice("SELECT ticket FROM {effects} WHERE sequence = ?1", [sequence])?;
        Ok(tickets.iter().any(|&ticket| ticket != effects::UNMATCHED_TICKET))
    }

    fn list_decisions(&self, target_id: &str) -> Result<Vec<Submission>, StorageError> {
        let mut submissions = self.list_keyed_submissions(get_decision_key(target_id))?;
        submissions.retain(|it| it.decision.as_ref().is_some_and(|decision| decision.target_id == target_id));
        Ok(submissions)
    }

    fn list_pending_objections(&self, sequence: u64) -> Result<Vec<EncodedEntry>, StorageError> {
        let mut submissions = self.list_keyed_submissions(get_objection_key(sequence))?;
        submissions.retain(|it| it.state == SubmissionState::Pending && it.get_objected_sequence() == Some(sequence));
        Ok(submissions.into_iter().map(|submission| submission.entry).collect())
    }

    fn find_commit_height(&self, sequence: u64) -> Result<Option<u64>, StorageError> {
        run_in_directory(&self.directory, || history::find_commit_height(&self.connection, sequence))
    }

    fn has_source_after(&self, mut ticket: SubmissionNumber) -> Result<bool, StorageError> {
        loop {
            let select_page =
                || select_submissions(&self.connection, "ticket > ?1 ORDER BY ticket LIMIT 256", [ticket]);
            let submissions = run_in_directory(&self.directory, select_page)?;
            match submissions.last() {
                Some(last) if submissions.iter().all(|it| it.source.is_none()) => ticket = last.ticket,
                last => return Ok(last.is_some()),
            }
        }
    }

    fn find_unmatched_entry(&self, content: &EncodedEntry) -> Result<Option<u64>, StorageError> {
        Ok(self.query_twice("SELECT height FROM {orphans} WHERE entry = ?1", [content.as_bytes()])?.pop())
    }

    fn may_have_changed_spellings(&self) -> Result<bool, StorageError> {
        let has_changed =
            run_in_directory(&self.directory, || select_variable(&self.connection, HAS_CHANGED_SPELLINGS))?;
        Ok(has_changed == Some(true) || !self.get_gaps()?.is_empty())
    }

    fn search_unmatched_entries(
        &self,
        min_height: u64,
        is_match: impl Fn(&EncodedEntry) -> bool,
    ) -> Result<Option<u64>, StorageError> {
        let find_height = |statement: &mut Statement| {
            for (index, row) in
                statement.query_map([min_height.min(i64::MAX as u64)], |row| row.try_into())?.enumerate()
            {
                let (bytes, height): (Vec<u8>, u64) = row?;
                let entry = EncodedEntry::from_bytes(&bytes)
                    .map_err(|_| StorageFault::Corrupt("a row of orphans is not an entry".into()))?;
                if index == MAX_COMPARED_ENTRIES || is_match(&entry) {
                    return Ok(Some(height));
                }
            }
            Ok(None)
        };
        let query = "SELECT entry, height FROM {orphan_heights} WHERE height > ?1 ORDER BY height DESC";
        run_in_directory(&self.directory, || run_twice(&self.connection, query, find_height))
    }

    fn find_last_ticket(
        &self,
        ledger: &Ledger,
        card: Option<Card>,
        item: Option<ItemIndex>,
    ) -> Result<Option<SubmissionNumber>, StorageError> {
        let filter = SubmissionFilter { item, limit: 1, ..SubmissionFilter::for_card(ledger, card) };
        Ok(self.search_submissions(&filter)?.first().map(|submission| submission.ticket))
    }

    fn visit_candidates(
        &self,
        ledger: &Ledger,
        card: Option<Card>,
        visit: &mut dyn FnMut(Candidate) -> ControlFlow<()>,
    ) -> Result<(), StorageError> {
        let _snapshot = self.start_snapshot()?;
        run_in_directory(&self.directory, || candidates::visit_candidates(&self.connection, ledger, card, visit))
    }

    fn find_gap_end_date(&self, ledger: &Ledger) -> Result<Option<Date>, StorageError> {
        let Some(gap) = self.get_gaps()?.into_iter().rfind(|gap| gap.has_own_entries) else { return Ok(None) };
        let date = if gap.date.is_some() { gap.date } else { self.find_date_after(gap.last_height)? };
        Ok(date.or(Some(ledger.date())))
    }

    fn get_untimed_entry_time_ms(&self) -> Result<u64, StorageError> {
        run_in_directory(&self.directory, || select_untimed_entry_time(&self.connection))
    }

    fn add_next_block(&self, history: &mut ItemHistory) -> Result<(), StorageError> {
        let stored = self.get_existing_block(history.height() + 1)?;
        history.add_block(&stored.block.block, stored.salt.is_some(), |index| stored.get_outcome(index).is_applied());
        Ok(())
    }

    fn visit_entries(
        &self,
        end_sequence: u64,
        visit: &mut dyn FnMut(PastEntry) -> ControlFlow<()>,
    ) -> Result<bool, StorageError> {
        let gap_height = self.get_gaps()?.iter().filter(|gap| gap.has_own_entries).map(|gap| gap.last_height).max();
        run_in_directory(&self.directory, || history::visit_entries(&self.connection, end_sequence, gap_height, visit))
    }

    fn is_last_sender(&self) -> Result<bool, StorageError> {
        run_in_directory(&self.directory, || Ok(select_variable(&self.connection, IS_LAST_SENDER)? == Some(true)))
    }
}
