//! One depot's real replica, queue and ledger, with a disk in memory and no radio. The search decides which entries reach a
//! block, and which blocks reach the depot.

use serde_json::Value;
use slotledger_core_api::{CertifiedState, Commit, Installation, PendingQueue, State, Status, WriteId};
use slotledger_crypto::{NodeIndex, PublicKey};
use slotledger_http_api::Role;
use slotledger_ledger::{CertifiedBlock, CommitProof, Date, EncodedEntry, Execution, Ledger};
use slotledger_replica::{
    AdmissionError, Admitted, Attempt, BootState, ChainStep, DiskPosition, Draft, HostClock, OfflineState, Refusal,
    Replica, Store, Submission, SubmissionState, View, WriteBatch,
};

use crate::disk::Disk;

/// A committed block, and the ledger after it.
pub struct ChainLink {
    pub block: CertifiedBlock,
    pub execution: Execution,
    pub ledger: Ledger,
}

/// An entry, and its id unless the node has generated it.
pub type QueuedEntry = (EncodedEntry, Option<String>);

/// A data directory.
pub struct Backup(pub Disk, pub Ledger);

pub struct Depot {
    pub index: NodeIndex,
    pub replica: Replica,
    pub view: View,
    pub disk: Disk,
    public_key: PublicKey,
    queue: PendingQueue,
    /// This boot's entry, until it has committed.
    boot_entry: Option<EncodedEntry>,
    /// The content of the file beside the key.
    record: (OfflineState, DiskPosition),
    /// The dates under which the queue's dated entries may commit.
    reviewed_dates: std::ops::RangeInclusive<Date>,
}

impl Depot {
    /// `record` is the content of the file beside the key, unless that is lost.
    pub fn boot(
        index: NodeIndex,
        Backup(mut disk, ledger): Backup,
        record: Option<(OfflineState, DiskPosition)>,
        boot_id: u64,
    ) -> Self {
        let (Ok(mut boot_state), Ok(last_ticket)) = (BootState::load(&disk), disk.get_last_ticket());
        let position = DiskPosition { last_ticket, height: ledger.height() };
        let offline = OfflineState::restore(record, position);
        let is_disk_current = record.is_some_and(|(_, recorded_position)| position.covers(recorded_position));
        boot_state.abandon_restored_scans(&ledger, index, offline, is_disk_current);
        let BootState { pending_entries, is_last_sender, abandoned_tickets, .. } = boot_state;
        WriteBatch { abandoned_tickets, ..WriteBatch::default() }
            .write_to(&mut disk, &mut ledger.committee().clone())
            .unwrap();
        let (queue, mut replica) =
            (PendingQueue::new(index, &ledger, pending_entries, is_last_sender), Replica::new(ledger.catalog()));
        let (public_key, reviewed_dates) =
            (ledger.committee().public_keys()[usize::from(index)], ledger.date()..=ledger.date());
        let Ok(view) = View::load(&disk, ledger, index, public_key);
        replica.offline = offline;
        let (boot_entry, record) = (Some(EncodedEntry::boot(boot_id)), (offline, position));
        Self { index, replica, view, disk, public_key, queue, boot_entry, record, reviewed_dates }
    }

    pub fn create_empty_disk(genesis_ledger: &Ledger) -> Backup {
        Backup(Disk::default(), genesis_ledger.clone())
    }

    pub fn take_backup(&self) -> Backup {
        Backup(self.disk.take_snapshot(), Ledger::clone(&self.view.ledger))
    }

    pub fn get_record(&self) -> (OfflineState, DiskPosition) {
        self.record
    }

    /// Records the replica's state of the offline counter, if that has changed.
    pub fn store_offline_state(&mut self) {
        if self.record.0 != self.replica.offline {
            (self.record.0, self.record.1.height) = (self.replica.offline, self.view.ledger.height());
        }
    }

    pub fn review_state(&mut self, is_connected: bool, clock: HostClock) {
        let status = Status { state: if is_connected { State::Ready } else { State::NoQuorum }, ..Status::default() };
        let mut submissions = Vec::new();
        let submit = |submission| {
            submissions.push(submission);
            Ok(())
        };
        let Ok(review) = self.replica.review_state(&self.view, &self.disk, &status, clock, submit);
        self.store_submissions(submissions);
        let mut submissions = Vec::new();
        let Ok(()) = self.replica.submit_paper_issues(&self.view, &self.disk, clock, |new_submissions| {
            submissions.append(new_submissions);
            Ok(())
        });
        self.store_submissions(submissions);
        self.store_offline_state();
        self.queue.set_hold(review.hold, clock.monotonic_us);
        self.reviewed_dates = review.reviewed_dates;
    }

    /// Returns the submission with `id`, after a first try of `request` with `role`.
    pub fn submit_request(
        &mut self,
        id: &str,
        mut request: Value,
        role: Role,
        clock: HostClock,
    ) -> Result<Submission, Refusal> {
        let replaces_id = request.as_object_mut().unwrap().remove("replaces_id").map(|id| id.as_str().unwrap().into());
        let draft =
            Draft { replaces_id, ..Draft::new(serde_json::from_value(request).unwrap(), "amina".to_owned(), role) };
        // A device keeps the entry of the node's reply, which has its proof.
        let draft = Draft { has_offline_proof: draft.request.offline_tag.is_some(), ..draft };
        let attempt = Attempt::new(id.to_owned(), Some(self.view.ledger.height()), draft);
        self.submit_attempt(&attempt, clock).map(|submission| submission.expect("a first try is recorded"))
    }

    /// Returns the submission of `attempt`, or `None` if the node answers `unknown` and records nothing.
    pub fn submit_attempt(&mut self, attempt: &Attempt, clock: HostClock) -> Result<Option<Submission>, Refusal> {
        let mut submissions = Vec::new();
        let submit = |new_submissions: &mut Vec<_>| {
            submissions.append(new_submissions);
            Ok(())
        };
        let result = self.replica.admit_submissions(&self.view, &self.disk, attempt, clock, submit);
        self.store_submissions(submissions);
        match result {
            Ok(Admitted::Submission(ticket)) => Ok(self.disk.get_submission(ticket).cloned()),
            Ok(Admitted::Unknown(_)) => Ok(None),
            Ok(Admitted::Deferred) => panic!("{} was deferred", attempt.id),
            Err(AdmissionError::Refused(refusal)) => Err(refusal),
        }
    }

    pub fn mark_as_given(&mut self, scan_id: &str, clock: HostClock) -> Result<(), Refusal> {
        let mut submissions = Vec::new();
        let submit = |submission| {
            submissions.push(submission);
            Ok(())
        };
        let result = self.replica.mark_as_given(&self.view, &self.disk, (scan_id, "amina"), clock, submit);
        self.store_submissions(submissions);
        result.map(drop).map_err(|AdmissionError::Refused(refusal)| refusal)
    }

    /// Returns the entries that the depot has authenticated for the child of `parent`.
    pub fn list_sendable_entries(&self, parent: &Ledger) -> Vec<QueuedEntry> {
        let sequence = parent.get_next_sequence(self.index);
        if let Some(entry) = &self.boot_entry {
            return Vec::from_iter((sequence == self.queue.first_sequence()).then(|| (entry.clone(), None)));
        }
        let date = parent.get_next_block_date();
        let is_date_signed = self.view.ledger.get_next_block_date() == date && self.reviewed_dates.contains(&date);
        let entries =
            self.queue.iter_unheld(sequence).take_while(|pending| is_date_signed || !pending.entry.is_dated());
        let get_id = |ticket| self.disk.get_submission(ticket)?.id.clone();
        entries.map(|pending| (pending.entry.clone(), get_id(pending.ticket))).collect()
    }

    /// Executes the blocks of `chain` up to `height`.
    pub fn receive_blocks(&mut self, chain: &[ChainLink], height: u64) {
        for link in &chain[self.view.ledger.height() as usize..height as usize] {
            let block = &link.block.block;
            let resolution = self.queue.resolve_block(block, self.boot_entry.as_ref(), 0);
            let has_boot_entry = |entry: &mut EncodedEntry| block.iter_entries().any(|(_, other)| other == entry);
            let is_recovered = self.boot_entry.take_if(has_boot_entry).is_some();
            let commit = Commit::new(link.block.clone(), *self.view.ledger.header(), &link.execution, resolution);
            self.store_step(ChainStep::Commit(commit.into()), &link.ledger, is_recovered);
        }
    }

    /// Skips to the state after the last block of `chain`. A boot entry in the gap is sent again.
    pub fn install_checkpoint(&mut self, chain: &[ChainLink]) {
        let [.., parent, ChainLink { block, ledger, .. }] = chain else { return };
        let has_own_entries = ledger.get_next_sequence(self.index) > self.queue.first_sequence();
        let proof =
            CommitProof { parent: *parent.ledger.header(), header: *ledger.header(), certificate: block.certificate };
        let installation = Installation {
            state: CertifiedState { ledger: ledger.clone(), proof },
            first_height: self.view.ledger.height() + 1,
            committee_changes: Vec::new(),
            has_all_changes: true,
            has_own_entries,
            unknown_tickets: self.queue.resolve_gap(ledger, self.view.is_recovered),
            is_last_sender: self.queue.is_last_sender(),
        };
        self.store_step(ChainStep::Install(installation.into()), ledger, false);
    }

    pub fn find_state(&self, id: &str) -> Option<SubmissionState> {
        let Ok(submission) = self.disk.find_submission(id);
        submission.map(|submission| submission.state)
    }

    pub fn is_idle(&self) -> bool {
        self.queue.is_empty() && self.view.is_recovered
    }

    fn store_step(&mut self, step: ChainStep, ledger: &Ledger, is_recovered: bool) {
        assert_eq!(ledger.committee().public_keys()[usize::from(self.index)], self.public_key);
        let ledger = Some(ledger.clone().into());
        self.store_batch(WriteBatch { chain_steps: vec![step], ledger, is_recovered, ..WriteBatch::default() });
    }

    fn store_submissions(&mut self, submissions: Vec<Submission>) {
        for submission in submissions.iter().filter(|it| it.state == SubmissionState::Pending) {
            self.queue.push(submission.ticket, submission.entry.clone(), WriteId::default(), 0);
        }
        if let Some(last) = submissions.last().filter(|_| self.view.ledger.may_serve_offline(self.index)) {
            self.record.1 = DiskPosition { last_ticket: last.ticket, height: self.view.ledger.height() };
        }
        self.store_batch(WriteBatch { submissions, ..WriteBatch::default() });
    }

    fn store_batch(&mut self, batch: WriteBatch) {
        batch.write_to(&mut self.disk, &mut self.view.ledger.committee().clone()).unwrap();
        self.view.apply_batch(batch);
    }
}
