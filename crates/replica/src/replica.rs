//! A node's dealings with its clients, and the entries that it submits by itself.

use slotledger_core_api::{PeerProblem, State, Status, SubmissionNumber, SubmitError};
use slotledger_crypto::NodeIndex;
use slotledger_http_api::DateJump;
use slotledger_ledger::{Catalog, EncodedEntry, ItemHistory, Ledger, Outcome, RuleAnnouncer};

use crate::calendar::{Calendar, HostClock, LedgerState, PendingEntry, Review};
use crate::lag::LagMonitor;
use crate::offline_state::{OfflineReview, OfflineState};
use crate::queue::{NewSubmission, SubmissionQueue};
use crate::records::Submission;
use crate::store::Store;
use crate::view::{StaleReason, View};
use crate::withdrawals::resolve_withdrawals;

/// The time between two calls of [`Replica::review_state`].
pub const REVIEW_INTERVAL_US: i64 = 5_000_000;
/// Lost disks are reported once they have prevented a quorum for this long, which is twice the memory of heard nodes.
const MIN_DISK_LACK_US: i64 = 60_000_000;

/// The least time between two of a depot's reports of the ready depots.
const READINESS_INTERVAL_US: i64 = 20_000_000;

/// The fields of the core's [`Setup`](slotledger_core_api::Setup) that come from the store.
pub struct BootState {
    /// The core's votes.
    pub voting_state: Option<Vec<u8>>,
    /// The clients' pending entries.
    pub pending_entries: Vec<(SubmissionNumber, EncodedEntry)>,
    /// Whether the depot's last boot entry is from this disk.
    pub is_last_sender: bool,
    /// The downloaded part of a checkpoint.
    pub download: Vec<u8>,
    /// The pending entries that an earlier boot generated. Its clock or software may have been replaced since.
    pub abandoned_tickets: Vec<SubmissionNumber>,
}

impl BootState {
    /// Reads `store`.
    pub fn load<S: Store>(store: &S) -> Result<Self, S::Error> {
        let (from_clients, generated): (Vec<_>, _) =
            store.get_pending_submissions()?.into_iter().partition(|pending| pending.id.is_some());
        Ok(Self {
            voting_state: store.get_voting_state()?,
            pending_entries: from_clients.into_iter().map(|pending| (pending.ticket, pending.entry)).collect(),
            is_last_sender: store.is_last_sender()?,
            download: store.get_download()?,
            abandoned_tickets: generated.iter().map(|pending| pending.ticket).collect(),
        })
    }

    /// Gives up the pending scans if the disk, whose state is `ledger`, may be a restored one. A scan may have been withdrawn
    /// since, and its withdrawal would not find it at another position.
    ///
    /// If `is_disk_current`, an earlier boot has started the wait, and the scans that `depot` accepts during it stay.
    pub fn abandon_restored_scans(
        &mut self,
        ledger: &Ledger,
        depot: NodeIndex,
        offline: OfflineState,
        is_disk_current: bool,
    ) {
        if offline.awaits_resend && ledger.has_had_offline_counter() {
            let may_be_restored = |card| !is_disk_current || ledger.may_have_served_offline(depot, card);
            let scans = self.pending_entries.extract_if(.., |(_, entry)| {
                entry.is_scan() && ledger.describe_entry(entry).household.is_some_and(may_be_restored)
            });
            self.abandoned_tickets.extend(scans.map(|(ticket, _)| ticket));
        }
    }

    /// Gives up the pending scans about which `store` has no decision. Call it if `store` is a backup that may lack one.
    pub fn abandon_undecided_scans<S: Store>(&mut self, store: &S) -> Result<(), S::Error> {
        for scan in store.get_pending_submissions()?.into_iter().filter(|it| it.entry.is_scan()) {
            if store.list_decisions(scan.id.as_deref().unwrap_or_default())?.is_empty() {
                let entries = self.pending_entries.extract_if(.., |(ticket, _)| *ticket == scan.ticket);
                self.abandoned_tickets.extend(entries.map(|(ticket, _)| ticket));
            }
        }
        Ok(())
    }
}

/// The state of one boot that is neither in the core nor on disk.
///
/// The `view` of each call must be at least as recent as that of the call before. `submit` must pass its argument to
/// [`BatchingCore::submit`](crate::BatchingCore::submit).
pub struct Replica {
    pub(crate) queue: SubmissionQueue,
    /// It is read from the blocks when the retry of a submission without a request hash needs it.
    pub(crate) item_history: ItemHistory,
    /// The depot's date, and its sources.
    pub calendar: Calendar,
    /// The state of the offline counter, which the driver loads and stores.
    pub offline: OfflineState,
    pub(crate) offline_review: OfflineReview,
    /// A lost disk may have had a decision about any scan whose first try was below this height. The driver sets it, and
    /// it is `None` while the driver cannot tell yet.
    pub decision_loss_height: Option<u64>,
    /// The answer to the question `downtime` about this boot.
    pub(crate) is_downtime_overnight: Option<bool>,
    /// The last answer to the question `date_jump`.
    pub(crate) date_jump: Option<DateJump>,
    /// Whether the last review has found a pending withdrawal.
    has_pending_withdrawal: bool,
    /// The scans whose marks may have a paper issue, until they have a result. It is `None` until they are read from the store.
    pub(crate) marked_scan_ids: Option<Vec<String>>,
    announcer: RuleAnnouncer,
    /// The monotonic time of the last report of the ready depots.
    readiness_us: Option<i64>,
    lag_monitor: LagMonitor,
    logged_state: Option<State>,
    /// The number of consecutive reviews in which lost disks seemed to prevent a quorum.
    disk_lack_count: i64,
}

impl Replica {
    /// Returns the state at the boot.
    pub fn new(genesis_catalog: &Catalog) -> Self {
        Self {
            queue: SubmissionQueue::default(),
            item_history: ItemHistory::new(genesis_catalog.clone()),
            calendar: Calendar::default(),
            offline: OfflineState::default(),
            offline_review: OfflineReview::default(),
            decision_loss_height: Some(0),
            is_downtime_overnight: None,
            date_jump: None,
            has_pending_withdrawal: false,
            marked_scan_ids: None,
            announcer: RuleAnnouncer::default(),
            readiness_us: None,
            lag_monitor: LagMonitor::default(),
            logged_state: None,
            disk_lack_count: 0,
        }
    }

    /// Returns the submission with `id`. It is durable once the view's `last_ticket` reaches its ticket.
    pub fn find_submission<S: Store>(
        &mut self,
        view: &View,
        store: &S,
        id: &str,
    ) -> Result<Option<Submission>, S::Error> {
        self.queue.find_submission(view, store, id)
    }

    /// Logs a change of state, follows the date, and submits a due date report, acknowledgement, rule announcement or
    /// readiness report. Call it as soon as the core has booted, as soon as [`Self::create_review_trigger`] fires, and every
    /// [`REVIEW_INTERVAL_US`].
    pub fn review_state<S: Store>(
        &mut self,
        view: &View,
        store: &S,
        status: &Status,
        clock: HostClock,
        submit: impl FnOnce(Submission) -> Result<(), SubmitError>,
    ) -> Result<Review, S::Error> {
        self.queue.drop_outdated_preview(view);
        let is_stalled = !matches!(status.state, State::Ready);
        self.disk_lack_count = if is_stalled && lacks_disks(view, status) { self.disk_lack_count + 1 } else { 0 };
        let state = match view.get_stale_reason() {
            Some(_) => LedgerState::Stale,
            None if is_stalled => LedgerState::Stalled,
            None => LedgerState::Running,
        };
        let pending_submissions = store.get_pending_submissions()?;
        let withdrawals = resolve_withdrawals(view, store, &pending_submissions)?;
        self.has_pending_withdrawal = pending_submissions.iter().any(|pending| pending.entry.is_withdrawal());
        let pending_entries = pending_submissions.into_iter().map(|pending| {
            let Submission { ticket, entry, submitted_unix_ms, .. } = pending;
            PendingEntry { ticket, entry, submitted_unix_ms }
        });
        let pending_entries = Vec::from_iter(pending_entries);
        self.review_offline_counter(view, store, status, &pending_entries)?;
        let (ledger, now_us) = (&*view.ledger, clock.monotonic_us);
        let (mut review, report) = self.calendar.review_ledger(ledger, state, view.depot, &pending_entries, clock);
        self.log_state(view, status);
        // The held entries may wait for a `set-date`, which overtakes them only from rule version 5 on.
        if let Some(hold) = review.hold.as_mut().filter(|it| it.date_report.is_none() && state != LedgerState::Stale) {
            // The ledger would not record that a rejected announcement has shifted the pending entries.
            let is_applied = |entry: &EncodedEntry| ledger.predict_outcome(view.depot, entry) == Outcome::Applied;
            hold.date_report = self.announcer.poll_entry(ledger, view.depot, now_us).filter(is_applied);
        }
        if review.hold.is_none()
            && state != LedgerState::Stale
            && let Some(entry) = report
                .or_else(|| self.poll_acknowledgement(view))
                .or_else(|| self.announcer.poll_entry(ledger, view.depot, now_us))
                .or_else(|| self.poll_readiness_report(view, status, now_us))
            && !self.queue.has_generated_entry(view, store)?
        {
            let submitted_unix_ms = clock.unix_ms;
            let new_submission = NewSubmission {
                id: None,
                request_hash: None,
                source: None,
                context: Default::default(),
                decision: None,
                entry,
                submitted_by: String::new(),
                submitted_unix_ms,
                is_unknown: false,
            };
            match self.queue.create_submission(view, new_submission, submit) {
                Ok(ticket) => tracing::info!(ticket, "generated entry submitted"),
                Err(refusal) => tracing::debug!(%refusal, "generated entry deferred"),
            }
        }
        if !withdrawals.is_empty() {
            review.hold.get_or_insert_default().withdrawals = withdrawals;
        }
        Ok(review)
    }

    /// Returns whether a later view needs a review at once, after the review of `reviewed_view`. The whole queue waits behind
    /// a withdrawal until a review has seen the commit of its scan.
    pub fn create_review_trigger(&self, reviewed_view: &View) -> impl Fn(&View) -> bool + use<> {
        let has_pending_withdrawal = self.has_pending_withdrawal;
        let get_inputs = move |view: &View| {
            let sequence = has_pending_withdrawal.then(|| view.ledger.get_next_sequence(view.depot));
            (view.is_recovered, view.ledger.date(), view.last_withdrawal_ticket, sequence)
        };
        let inputs = get_inputs(reviewed_view);
        move |view| get_inputs(view) != inputs
    }

    /// Returns this depot's report of the ready depots, if they have changed while a wave is joining (rule W2).
    fn poll_readiness_report(&mut self, view: &View, status: &Status, now_us: i64) -> Option<EncodedEntry> {
        let is_due = self.readiness_us.is_none_or(|time_us| now_us - time_us >= READINESS_INTERVAL_US);
        let entry = view.ledger.create_readiness_report(view.depot, status.ready_depots);
        entry.filter(|_| is_due && status.state == State::Ready).inspect(|_| self.readiness_us = Some(now_us))
    }

    /// Returns why the other depots may be far ahead, unless `view` is stale for another reason. Unlike that, it affects only
    /// reads of the state that they change. Call it about once a second, with the core's `status` at `now_us`.
    pub fn find_lag_reason(&mut self, view: &View, status: &Status, now_us: i64) -> Option<StaleReason> {
        view.get_stale_reason().is_none().then(|| self.lag_monitor.find_reason(&view.ledger, status, now_us))?
    }

    /// Returns the state to show to clients, given the core's `status`.
    pub fn get_state(&self, view: &View, status: &Status) -> State {
        match (view.get_stale_reason(), status.state) {
            (Some(StaleReason::UnsupportedRules { .. } | StaleReason::StateRootMismatch(_)), _) => State::Diverged,
            (Some(StaleReason::NotAMember), _) if view.is_recovered => State::NotAMember,
            (_, State::NoQuorum | State::Electing | State::Stalled) if self.is_disk_lack_lasting(view, status) => {
                State::DisksLost
            }
            // The core is ahead of the disk by one sync.
            (Some(_), State::Ready) => State::Recovering,
            (None, State::Ready) if view.is_superseded || !self.calendar.has_started() => State::Recovering,
            (_, state) => state,
        }
    }

    /// The number of heard nodes passes through the range of [`lacks_disks`] whenever a link fails or returns.
    fn is_disk_lack_lasting(&self, view: &View, status: &Status) -> bool {
        self.disk_lack_count * REVIEW_INTERVAL_US >= MIN_DISK_LACK_US && lacks_disks(view, status)
    }

    fn log_state(&mut self, view: &View, status: &Status) {
        let state = self.get_state(view, status);
        // A stall alternates between its causes, and gets one line for all of them.
        let merged_state = if matches!(state, State::NoQuorum | State::Electing) { State::Stalled } else { state };
        if self.logged_state.replace(merged_state) == Some(merged_state) {
            return;
        }
        let (height, quorum, heard_count) =
            (view.ledger.height(), view.ledger.committee().quorum(), status.heard_nodes.len());
        match (merged_state, view.get_stale_reason()) {
            (State::Stalled | State::DisksLost, _) => {
                tracing::warn!(?state, height, heard_count, quorum, "commits have stalled")
            }
            (State::Diverged | State::NotAMember, Some(reason)) => {
                tracing::error!(?state, height, %reason, "the node cannot follow the ledger")
            }
            _ => tracing::info!(?state, height, "state changed"),
        }
    }
}

/// Returns whether lost disks prevent a quorum: of all members, or of those that are heard and would suffice.
fn lacks_disks(view: &View, status: &Status) -> bool {
    let committee = view.ledger.committee();
    let lost_peers = status.peers.iter().filter(|peer| peer.problem == Some(PeerProblem::DiskLost));
    let lost_count =
        lost_peers.filter(|peer| status.heard_nodes.contains(peer.depot)).count() + usize::from(status.is_disk_lost);
    [committee.members().len(), status.heard_nodes.len()]
        .iter()
        .any(|count| (committee.quorum()..committee.quorum() + lost_count).contains(count))
}
