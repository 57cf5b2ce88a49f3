//! The interface to a node's disk. The node implements it with SQLite, and the simulator in memory.

use std::ops::ControlFlow;

use slotledger_core_api::{Commit, SubmissionNumber};
use slotledger_ledger::{
    Card, Committee, CommitteeChange, Date, EncodedEntry, ItemHistory, ItemIndex, Ledger, PastEntry,
};

use crate::records::{Candidate, Gap, Submission, SubmissionState};

/// Reads what is durable.
pub trait Store {
    /// A failure of the disk, which stops the node.
    type Error;

    /// Returns the gaps in the history by ascending height.
    fn get_gaps(&self) -> Result<Vec<Gap>, Self::Error>;
    /// Returns the highest ticket, or 0 if there is no submission.
    fn get_last_ticket(&self) -> Result<SubmissionNumber, Self::Error>;
    /// Returns every pending submission in ticket order.
    fn get_pending_submissions(&self) -> Result<Vec<Submission>, Self::Error>;
    /// Returns the submission with `id`.
    fn find_submission(&self, id: &str) -> Result<Option<Submission>, Self::Error>;
    /// Returns the height of this depot's first committed entry from `sequence` on whose height is stored.
    fn find_commit_height(&self, sequence: u64) -> Result<Option<u64>, Self::Error>;
    /// Returns whether a submission with a source has a higher ticket than `ticket`.
    fn has_source_after(&self, ticket: SubmissionNumber) -> Result<bool, Self::Error>;
    /// Returns whether the committed entry with `sequence` is a submission on this disk.
    fn has_submission(&self, sequence: u64) -> Result<bool, Self::Error>;
    /// Returns the submissions with a decision about the scan `target_id`, in ticket order.
    fn list_decisions(&self, target_id: &str) -> Result<Vec<Submission>, Self::Error>;
    /// Returns the pending reversals and flags that name the committed entry `sequence` by that number.
    fn list_pending_objections(&self, sequence: u64) -> Result<Vec<EncodedEntry>, Self::Error>;
    /// Returns the greatest height with which `content` was passed to [`Transaction::insert_unmatched_entry`].
    fn find_unmatched_entry(&self, content: &EncodedEntry) -> Result<Option<u64>, Self::Error>;
    /// Returns the last height above `min_height` of an unmatched entry that `is_match`, or that is too old to be compared.
    fn search_unmatched_entries(
        &self,
        min_height: u64,
        is_match: impl Fn(&EncodedEntry) -> bool,
    ) -> Result<Option<u64>, Self::Error>;
    /// Returns the highest ticket of a client's submission with `card`, or with goods and no card if that is `None`.
    /// With `item`, the submission must also have that.
    fn find_last_ticket(
        &self,
        ledger: &Ledger,
        card: Option<Card>,
        item: Option<ItemIndex>,
    ) -> Result<Option<SubmissionNumber>, Self::Error>;
    /// Visits the clients' submissions for the household of `card`, or else those with goods and no card, newest first and
    /// until `visit` breaks. It then does the same with the unmatched entries.
    fn visit_candidates(
        &self,
        ledger: &Ledger,
        card: Option<Card>,
        visit: &mut dyn FnMut(Candidate) -> ControlFlow<()>,
    ) -> Result<(), Self::Error>;
    /// Returns the last date on which entries of this depot may have committed in a gap. `ledger` is the stored state.
    fn find_gap_end_date(&self, ledger: &Ledger) -> Result<Option<Date>, Self::Error>;
    /// Returns the running time at which the store last learned of an entry of this depot whose time it lacks: an
    /// unmatched entry or one in a gap. It is 0 if there are only those from before the running time was counted.
    fn get_untimed_entry_time_ms(&self) -> Result<u64, Self::Error>;
    /// Returns whether an item name, a unit or a pack may have had another meaning at a lower height.
    fn may_have_changed_spellings(&self) -> Result<bool, Self::Error>;
    /// Adds the block after those of `history` to it. That block must be stored.
    fn add_next_block(&self, history: &mut ItemHistory) -> Result<(), Self::Error>;
    /// As [`slotledger_ledger::DepotHistory::visit_entries`], for this depot.
    fn visit_entries(
        &self,
        end_sequence: u64,
        visit: &mut dyn FnMut(PastEntry) -> ControlFlow<()>,
    ) -> Result<bool, Self::Error>;
    /// Returns the last value of [`Transaction::set_last_sender`].
    fn is_last_sender(&self) -> Result<bool, Self::Error>;
    /// Returns the core's votes.
    fn get_voting_state(&self) -> Result<Option<Vec<u8>>, Self::Error>;
    /// Returns the downloaded part of a checkpoint.
    fn get_download(&self) -> Result<Vec<u8>, Self::Error>;

    /// Returns the last height at which this depot may have committed `entry` without a submission on this disk.
    fn get_unmatched_height(&self, entry: &EncodedEntry) -> Result<Option<u64>, Self::Error> {
        let gap_height = self.get_gaps()?.iter().rfind(|gap| gap.has_own_entries).map(|gap| gap.last_height);
        Ok(gap_height.max(self.find_unmatched_entry(&entry.to_content())?))
    }
}

/// Writes that become durable together or not at all.
pub trait Transaction {
    /// A failure of the disk, which stops the node.
    type Error;

    /// Adds `submission`. It fails if the ticket or the id exists.
    fn insert_submission(&mut self, submission: &Submission) -> Result<(), Self::Error>;
    /// Gives the submission with `ticket` its final `state`, and the form `committed_entry` that its block has. It fails
    /// unless that submission is pending.
    fn resolve_submission(
        &mut self,
        ticket: SubmissionNumber,
        state: SubmissionState,
        committed_entry: Option<&EncodedEntry>,
    ) -> Result<(), Self::Error>;
    /// Records an *unmatched entry*: an entry of this depot at `height` that no submission on this disk explains.
    fn insert_unmatched_entry(&mut self, content: &EncodedEntry, height: u64) -> Result<(), Self::Error>;
    /// Appends the next block.
    fn insert_block(&mut self, commit: &Commit) -> Result<(), Self::Error>;
    /// Appends a gap.
    fn insert_gap(&mut self, gap: &Gap) -> Result<(), Self::Error>;
    /// Records `change` and its result `committee`.
    fn insert_committee_change(&mut self, change: &CommitteeChange, committee: &Committee) -> Result<(), Self::Error>;
    /// Stores [`Setup::is_last_sender`](slotledger_core_api::Setup::is_last_sender).
    fn set_last_sender(&mut self, is_last_sender: bool) -> Result<(), Self::Error>;
    /// Replaces the core's votes.
    fn set_voting_state(&mut self, bytes: &[u8]) -> Result<(), Self::Error>;
    /// Deletes the download.
    fn clear_download(&mut self) -> Result<(), Self::Error>;
    /// Appends to the download.
    fn extend_download(&mut self, bytes: &[u8]) -> Result<(), Self::Error>;

    /// Records those of this depot's entries in `commit` that a client may retry, and that no ticket explains.
    fn insert_unmatched_entries(&mut self, commit: &Commit) -> Result<(), Self::Error> {
        for own in commit.own_entries.iter().filter(|own| own.ticket.is_none() && !own.entry.decode().is_system()) {
            let (content, unanswered_content) = (own.entry.to_content(), own.entry.to_unanswered_content());
            self.insert_unmatched_entry(&content, commit.header.height)?;
            // A retry may lack the answers that the entry has.
            if unanswered_content != content {
                self.insert_unmatched_entry(&unanswered_content, commit.header.height)?;
            }
        }
        Ok(())
    }
}
