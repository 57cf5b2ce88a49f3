//! The depot's accepted entries, and which committed entry belongs to which of them (rules R4 and R5).
//!
//! An entry carries no id on air, and equal entries are common, so content alone identifies nothing. Position does: a
//! process sends its queue in order after its boot entry, and each batch is bound to its sequence number. So up to the
//! next boot entry, the depot's committed entries are the head of that queue. After the boot entry of a process that
//! this disk does not know, an equal entry may be a pending one or another client's.

use std::collections::VecDeque;

use slotledger_crypto::NodeIndex;
use slotledger_ledger::{Block, EncodedEntry, Entry, Ledger};

use crate::{SubmissionNumber, WriteId};

/// An accepted entry that is not committed.
#[derive(Clone, Debug)]
pub struct PendingEntry {
    /// The driver's name for it.
    pub ticket: SubmissionNumber,
    /// The entry.
    pub entry: EncodedEntry,
    /// The time on the node's clock at which it was accepted, or `None` if that was before this boot.
    pub accepted_us: Option<i64>,
    /// The write that must be synced before the entry goes on air.
    write_id: WriteId,
    /// Whether it is a withdrawal for which no [`Hold`] has had the final entry. All later entries wait behind it.
    awaits_target: bool,
    /// The scan that `entry` replaces, if that is a cancellation. The scan may have gone on air before.
    cancelled_scan: Option<EncodedEntry>,
}

impl PendingEntry {
    fn new(ticket: SubmissionNumber, entry: EncodedEntry, accepted_us: Option<i64>, write_id: WriteId) -> Self {
        Self { ticket, awaits_target: entry.is_withdrawal(), entry, accepted_us, write_id, cancelled_scan: None }
    }

    fn get_submitted_entry(&self) -> &EncodedEntry {
        self.cancelled_scan.as_ref().unwrap_or(&self.entry)
    }
}

/// Keeps pending entries off the air while they could execute under an earlier date than the depot's own (rule R4), and
/// releases the withdrawals whose targets are known.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Hold {
    /// The first entry that must wait. All later ones wait behind it.
    pub first_ticket: Option<SubmissionNumber>,
    /// The depot's due date report, or else its due announcement of a rule version. It overtakes the queue.
    pub date_report: Option<EncodedEntry>,
    /// The final entry of each such withdrawal, and the cancellation of each withdrawn scan that must not execute.
    pub withdrawals: Vec<(SubmissionNumber, EncodedEntry)>,
}

/// One of this depot's entries in a committed block.
#[derive(Clone, Debug)]
pub struct OwnEntry {
    /// The entry's index in the block.
    pub index: usize,
    /// The entry.
    pub entry: EncodedEntry,
    /// The pending entry that this resolves. `None` means that the disk which knew the entry is lost: a retry with
    /// equal bytes and a `first_tried_height` below this block's height must then be answered `unknown`.
    pub ticket: Option<SubmissionNumber>,
}

/// What a committed block means for the pending entries.
#[derive(Clone, Debug, Default)]
pub struct Resolution {
    /// This depot's entries in the block, without this boot's own boot entry and the report of a [`Hold`].
    pub own_entries: Vec<OwnEntry>,
    /// The pending entries that one of `own_entries` may or may not be. They are dropped and answered `unknown`.
    pub unknown_tickets: Vec<SubmissionNumber>,
    /// The value for [`PendingQueue::new`] once the block is on disk.
    pub is_last_sender: bool,
}

/// Accepted entries in submission order. The first has the depot's next sequence number.
#[derive(Clone, Debug)]
pub struct PendingQueue {
    depot: NodeIndex,
    entries: VecDeque<PendingEntry>,
    total_bytes: usize,
    first_sequence: u64,
    synced_id: WriteId,
    is_last_sender: bool,
    first_held_ticket: Option<SubmissionNumber>,
    /// The report of a [`Hold`]. Until it commits, nothing else goes on air, even after the hold: an uncommitted block
    /// may have it, and a sequence number then no longer gives a position in `entries`.
    date_report: Option<PendingEntry>,
    /// The entries that [overtake](EncodedEntry::is_overtaking) `entries`. Each goes on air alone, as `date_report` does.
    overtaking_entries: Vec<PendingEntry>,
}

impl PendingQueue {
    /// Restores the queue of a disk whose state is `ledger`. `is_last_sender` says whether the depot's last boot entry
    /// in `ledger` is from a process that used this disk.
    pub fn new(
        depot: NodeIndex,
        ledger: &Ledger,
        stored_entries: impl IntoIterator<Item = (SubmissionNumber, EncodedEntry)>,
        is_last_sender: bool,
    ) -> Self {
        let first_sequence = ledger.get_next_sequence(depot);
        let mut queue = Self {
            depot,
            entries: VecDeque::new(),
            total_bytes: 0,
            first_sequence,
            synced_id: 0,
            is_last_sender,
            first_held_ticket: None,
            date_report: None,
            overtaking_entries: Vec::new(),
        };
        for (ticket, entry) in stored_entries {
            queue.push_pending(PendingEntry::new(ticket, entry, None, WriteId::MAX));
        }
        queue
    }

    /// Returns the number of entries.
    pub fn len(&self) -> usize {
        self.entries.len() + self.overtaking_entries.len()
    }

    /// Returns whether no entry is pending.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Returns the encoded size of all entries.
    pub fn total_bytes(&self) -> usize {
        self.total_bytes
    }

    /// Returns the sequence number of the first entry: the depot's next in the committed ledger.
    pub fn first_sequence(&self) -> u64 {
        self.first_sequence
    }

    /// Appends `entry`, which the write `write_id` puts on disk.
    pub fn push(&mut self, ticket: SubmissionNumber, entry: EncodedEntry, write_id: WriteId, now_us: i64) {
        self.push_pending(PendingEntry::new(ticket, entry, Some(now_us), write_id));
    }

    /// Records that the write `id` and all earlier ones are on disk.
    pub fn record_sync(&mut self, id: WriteId) {
        self.synced_id = self.synced_id.max(id);
    }

    /// Iterates over the entries from the one with `sequence`. It is empty if that sequence number is committed.
    pub fn iter_from(&self, sequence: u64) -> impl Iterator<Item = &PendingEntry> {
        self.entries.iter().skip(sequence.checked_sub(self.first_sequence).map_or(usize::MAX, |count| count as usize))
    }

    /// Replaces the hold. Returns whether that changes which entries may go on air.
    pub fn set_hold(&mut self, hold: Option<Hold>, now_us: i64) -> bool {
        let Hold { first_ticket, date_report, withdrawals } = hold.unwrap_or_default();
        let previous_ticket = std::mem::replace(&mut self.first_held_ticket, first_ticket);
        let released_ticket =
            withdrawals.into_iter().filter_map(|(ticket, entry)| self.set_target(ticket, entry)).min();
        let waited_ticket = previous_ticket.into_iter().chain(released_ticket).min();
        // The time of a hold is no neglect by the leader.
        for pending in self.entries.iter_mut().filter(|it| waited_ticket.is_some_and(|ticket| it.ticket >= ticket)) {
            pending.accepted_us = Some(now_us);
        }
        match date_report.filter(|entry| self.date_report.as_ref().is_none_or(|report| report.entry != *entry)) {
            Some(entry) => self.date_report = Some(PendingEntry::new(0, entry, Some(now_us), 0)),
            None => return previous_ticket != first_ticket || released_ticket.is_some(),
        }
        true
    }

    /// Iterates over the entries that wait only for the disk and the leader, from the one that would get `sequence`.
    pub fn iter_unheld(&self, sequence: u64) -> impl Iterator<Item = &PendingEntry> {
        let overtaking_entry = self.date_report.as_ref().or(self.overtaking_entries.first());
        let is_unheld = move |pending: &&PendingEntry| {
            overtaking_entry.is_none()
                && !pending.awaits_target
                && self.first_held_ticket.is_none_or(|ticket| pending.ticket < ticket)
        };
        let first_entry = overtaking_entry.filter(|_| sequence == self.first_sequence);
        first_entry.into_iter().chain(self.iter_from(sequence).take_while(is_unheld))
    }

    /// Like [`PendingQueue::iter_unheld`], but ends before the first entry that is not on disk yet (rule R4).
    pub fn iter_sendable(&self, sequence: u64) -> impl Iterator<Item = &EncodedEntry> {
        self.iter_unheld(sequence)
            .take_while(|pending| pending.write_id <= self.synced_id)
            .map(|pending| &pending.entry)
    }

    /// Removes the entries that the next committed `block` resolves. `boot_entry` is this boot's, unless it committed
    /// earlier. `write_id` is that of the write which will store the block.
    pub fn resolve_block(&mut self, block: &Block, boot_entry: Option<&EncodedEntry>, write_id: WriteId) -> Resolution {
        let mut resolution = Resolution::default();
        if let Some(batch) = block.find_batch(self.depot) {
            self.first_sequence += batch.entries.len() as u64;
            for (index, entry) in (block.get_first_entry_index(self.depot)..).zip(&batch.entries) {
                if Some(entry) == boot_entry {
                    // Sent before the disk knows this boot, the entries would look like another disk's after a crash.
                    let entries = self.entries.iter_mut().chain(&mut self.overtaking_entries);
                    entries.for_each(|pending| pending.write_id = write_id);
                    self.is_last_sender = true;
                } else if self.is_date_report(entry) {
                    self.date_report = None;
                } else {
                    let ticket = self.resolve_entry(entry, &mut resolution.unknown_tickets);
                    resolution.own_entries.push(OwnEntry { index, entry: entry.clone(), ticket });
                }
            }
        }
        Resolution { is_last_sender: self.is_last_sender, ..resolution }
    }

    /// Returns the value for [`PendingQueue::new`] once the last block or installation is on disk.
    pub fn is_last_sender(&self) -> bool {
        self.is_last_sender
    }

    /// Skips to the installed state `ledger`. Removes the entries that the skipped blocks may hold, and returns their
    /// tickets.
    ///
    /// Up to their first boot entry, those blocks hold the head of this queue. Any later entry is another disk's, and may
    /// be any pending one. There is no such entry if this process `is_sole_sender`: it has passed its recovery point, and
    /// the depot has kept its key. The state shows whether it has an offline entry.
    pub fn resolve_gap(&mut self, ledger: &Ledger, is_sole_sender: bool) -> Vec<SubmissionNumber> {
        let (depot, first_sequence) = (self.depot, self.first_sequence);
        self.first_sequence = ledger.get_next_sequence(depot);
        let skipped_count = self.first_sequence - first_sequence;
        if skipped_count == 0 {
            return Vec::new();
        }
        // A date report that has overtaken the queue stands for no client's entry.
        let generated_count = ledger.count_generated_entries(depot, first_sequence);
        let head_count = ledger.count_entries_before_boot(depot, first_sequence);
        // More entries than this queue holds are from another process, or from a later state of a restored disk.
        let fits_queue = skipped_count - generated_count <= self.entries.len() as u64;
        let is_only_sender = self.is_last_sender && is_sole_sender && fits_queue;
        let has_only_head = is_only_sender
            || generated_count == skipped_count
            || self.is_last_sender
                && ledger.count_generated_entries(depot, first_sequence + head_count) == skipped_count - head_count;
        self.is_last_sender = is_only_sender || self.is_last_sender && fits_queue && head_count == skipped_count;
        let (mut indexes, mut client_indexes) = (0..skipped_count, generated_count..skipped_count);
        let mut tickets = self.remove_entries(|entry| {
            let content = entry.decode();
            let is_skipped = indexes.next().is_some() && (content.is_system() || client_indexes.next().is_some());
            let is_unbooked = entry.get_offline_tag().is_some() && !ledger.is_offline_entry_booked(depot, entry);
            // Sent again, an entry that was rejected would shift the targets of the withdrawals behind it.
            let is_rejected = is_only_sender && !matches!(content, Entry::Issue(_));
            (is_skipped || !has_only_head) && (is_rejected || !is_unbooked)
        });
        tickets.extend(self.overtaking_entries.drain(..).map(|pending| pending.ticket));
        tickets
    }

    /// Returns whether the committed `entry` is the report of a hold, or one that it has replaced.
    fn is_date_report(&self, entry: &EncodedEntry) -> bool {
        let may_overtake = |entry: Entry| match entry {
            Entry::Admin(fragment) => fragment.get_announced_rule_version().is_some(),
            entry => entry.is_date_report(),
        };
        self.date_report.is_some()
            && may_overtake(entry.decode())
            && self.entries.front().is_none_or(|head| head.entry != *entry)
    }

    /// Replaces the withdrawal with `ticket` by `entry`, and returns that ticket, if it still awaits its target. It does
    /// the same for a scan and its cancellation.
    fn set_target(&mut self, ticket: SubmissionNumber, entry: EncodedEntry) -> Option<SubmissionNumber> {
        let index = self.entries.binary_search_by_key(&ticket, |pending| pending.ticket).ok()?;
        let pending = self.entries.get_mut(index).filter(|pending| pending.awaits_target || pending.entry.is_scan())?;
        pending.cancelled_scan = entry.is_cancellation().then(|| pending.entry.clone());
        self.total_bytes = self.total_bytes + entry.as_bytes().len() - pending.entry.as_bytes().len();
        (pending.entry, pending.awaits_target) = (entry, false);
        Some(ticket)
    }

    fn push_pending(&mut self, pending: PendingEntry) {
        if pending.entry.is_overtaking() {
            return self.overtaking_entries.push(pending);
        }
        self.total_bytes += pending.entry.as_bytes().len();
        self.entries.push_back(pending);
    }

    fn resolve_entry(
        &mut self,
        entry: &EncodedEntry,
        unknown_tickets: &mut Vec<SubmissionNumber>,
    ) -> Option<SubmissionNumber> {
        // The ledger applies a message of officers once, so an equal one from another disk has done the same.
        if let Some(index) = self.overtaking_entries.iter().position(|pending| pending.entry == *entry) {
            return Some(self.overtaking_entries.remove(index).ticket);
        }
        if self.is_last_sender
            && self.entries.front().is_some_and(|head| head.get_submitted_entry().is_same_submission(entry))
        {
            let head = self.entries.pop_front()?;
            self.total_bytes -= head.entry.as_bytes().len();
            return Some(head.ticket);
        }
        self.is_last_sender &= !matches!(entry.decode(), Entry::Boot(_));
        let (content, tag) = (entry.to_content(), entry.get_offline_tag());
        let may_be_equal = |pending: &EncodedEntry| pending.get_offline_tag() == tag && pending.to_content() == content;
        unknown_tickets.extend(self.remove_entries(may_be_equal));
        None
    }

    fn remove_entries(&mut self, mut is_removed: impl FnMut(&EncodedEntry) -> bool) -> Vec<SubmissionNumber> {
        let (removed, kept): (VecDeque<_>, _) =
            self.entries.drain(..).partition(|pending| is_removed(pending.get_submitted_entry()));
        self.entries = kept;
        self.total_bytes -= removed.iter().map(|pending| pending.entry.as_bytes().len()).sum::<usize>();
        removed.into_iter().map(|pending| pending.ticket).collect()
    }
}
