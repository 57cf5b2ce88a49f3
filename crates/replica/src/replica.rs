//! A node's dealings with its clients, and the entries that it submits by itself.

use slotledger_core_api::{Hold, PeerProblem, State, Status, SubmitError, Ticket};
use slotledger_ledger::{Catalog, Date, EncodedEntry, ItemHistory, RuleAnnouncer};

use crate::calendar::{Calendar, DateAlarm, HostClock};
use crate::date_gate::{DateGate, get_report_timeout_us};
use crate::lag::LagMonitor;
use crate::queue::{NewSubmission, SubmissionQueue};
use crate::records::Submission;
use crate::refusal::Refusal;
use crate::store::Store;
use crate::view::{StaleReason, View};

/// The time between two calls of [`Replica::review_state`].
pub const REVIEW_INTERVAL_US: i64 = 5_000_000;
/// Lost disks are reported once they have prevented a quorum for this long, which is twice the memory of heard nodes.
const MIN_DISK_LACK_US: i64 = 60_000_000;
/// After its recovery point, a node waits this long for the ledger to reach its own date. Its clock may be wrong.
const DATE_TIMEOUT_US: i64 = 30_000_000;
/// An entry that has waited this long is overdue, even without a stall or a restart.
const MIN_HOLD_AGE_MS: u64 = 60_000;

/// What [`Replica::review_state`] has for the core. Pass it to [`BatchingCore::apply_review`](crate::BatchingCore::apply_review).
pub struct Review {
    /// The date to tell the peers.
    pub witnessed_date: Option<Date>,
    /// The entries that must not go on air.
    pub hold: Option<Hold>,
    /// The depot's date, unless the running ledger has shown that it is wrong. It is for [`View::local_date`].
    pub local_date: Option<Date>,
}

/// The fields of the core's [`Setup`](slotledger_core_api::Setup) that come from the store.
pub struct BootState {
    /// The core's votes.
    pub voting_state: Option<Vec<u8>>,
    /// The clients' pending entries.
    pub pending_entries: Vec<(Ticket, EncodedEntry)>,
    /// Whether the depot's last boot entry is from this disk.
    pub is_last_sender: bool,
    /// The downloaded part of a checkpoint.
    pub download: Vec<u8>,
    /// The pending entries that an earlier boot generated. Its clock or software may have been replaced since.
    pub abandoned_tickets: Vec<Ticket>,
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
}

#[derive(Clone, Copy, Default)]
enum DateWait {
    /// The node has not compared its date with that of a recovered ledger yet.
    #[default]
    Unchecked,
    Waiting {
        date: Date,
        deadline_us: i64,
    },
    Ended,
}

/// The state of one boot that is neither in the core nor on disk.
///
/// The `view` of each call must be at least as recent as that of the call before. `submit` must pass its argument to
/// [`BatchingCore::submit`](crate::BatchingCore::submit).
pub struct Replica {
    pub(crate) queue: SubmissionQueue,
    /// It is read from the blocks when the retry of a submission without a request hash needs it.
    pub(crate) item_history: ItemHistory,
    calendar: Calendar,
    announcer: RuleAnnouncer,
    date_wait: DateWait,
    date_gate: DateGate,
    lag_monitor: LagMonitor,
    /// The last ticket of an earlier process, or from the last stall.
    overdue_ticket: Ticket,
    /// Whether a new entry would wait behind a hold while the ledger runs, and so might be late.
    is_queue_held: bool,
    /// The monotonic time since which no review has seen a stall.
    running_time_us: Option<i64>,
    logged_state: Option<State>,
    /// The number of consecutive reviews in which lost disks seemed to prevent a quorum.
    disk_lack_count: i64,
}

impl Replica {
    /// Starts from the `view` at the boot.
    pub fn new(view: &View, genesis_catalog: &Catalog) -> Self {
        Self {
            queue: SubmissionQueue::default(),
            item_history: ItemHistory::new(genesis_catalog.clone()),
            calendar: Calendar::new(&view.ledger),
            announcer: RuleAnnouncer::default(),
            date_wait: DateWait::default(),
            date_gate: DateGate::default(),
            lag_monitor: LagMonitor::default(),
            overdue_ticket: view.last_ticket,
            is_queue_held: false,
            running_time_us: None,
            logged_state: None,
            disk_lack_count: 0,
        }
    }

    /// Refuses `entry` if it could execute under an earlier date than the depot's own.
    pub(crate) fn check_date(&self, view: &View, entry: &EncodedEntry, clock: HostClock) -> Result<(), Refusal> {
        let is_blocked = || {
            self.date_gate.blocks_entry(&view.ledger, view.depot, entry, clock.unix_ms)
                || self
                    .calendar
                    .claimed_date()
                    .is_some_and(|date| view.ledger.is_date_dependent(view.depot, entry, date))
        };
        if view.get_stale_reason().is_none() && (!self.is_date_settled(view) || self.is_queue_held || is_blocked()) {
            return Err(Refusal::DateUnsettled);
        }
        Ok(())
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

    /// Returns the admitted entries, synced or not, that will execute after the blocks in `store`, in their order.
    /// `store` must not change during the call.
    pub fn list_queued_entries<S: Store>(&self, store: &S) -> Result<Vec<EncodedEntry>, S::Error> {
        self.queue.list_queued_entries(store)
    }

    /// Logs a change of state, follows the date, and submits a due date report or rule announcement. Call it as soon as
    /// the core has booted, as soon as the view is recovered, and every [`REVIEW_INTERVAL_US`].
    pub fn review_state<S: Store>(
        &mut self,
        view: &View,
        store: &S,
        status: &Status,
        clock: HostClock,
        submit: impl FnOnce(Submission) -> Result<(), SubmitError>,
    ) -> Result<Review, S::Error> {
        let is_stalled = !matches!(status.state, State::Ready);
        self.disk_lack_count = if is_stalled && lacks_disks(view, status) { self.disk_lack_count + 1 } else { 0 };
        if is_stalled {
            (self.overdue_ticket, self.running_time_us) = (view.last_ticket, None);
        }
        if view.get_stale_reason().is_some() {
            self.log_state(view, status);
            // The stored entries go on air as soon as the boot entry commits, which may be before the next review.
            let date = self.calendar.estimate_local_date(&view.ledger, clock);
            let hold = self.create_hold(view, store, |_| date, None, clock)?;
            return Ok(Review { witnessed_date: None, hold, local_date: date });
        }
        let (ledger, now_us) = (&*view.ledger, clock.monotonic_us);
        let dates = self.calendar.estimate_dates(ledger, &status.peers, clock);
        self.date_gate.update_state(ledger, view.depot, dates.own, !is_stalled, clock);
        self.date_wait = match self.date_wait {
            _ if dates.own <= ledger.date() => DateWait::Ended,
            DateWait::Unchecked => DateWait::Waiting { date: dates.own, deadline_us: now_us + DATE_TIMEOUT_US },
            DateWait::Waiting { deadline_us, .. } if now_us < deadline_us => self.date_wait,
            _ => DateWait::Ended,
        };
        self.log_state(view, status);
        let report = self.calendar.create_report(ledger, view.depot, dates.own);
        // A hold stops every entry of the depot, so a claim that may come from one wrong device must not prolong it.
        let running_us = if is_stalled { 0 } else { now_us - *self.running_time_us.get_or_insert(now_us) };
        let claimed_date = self.calendar.claimed_date().filter(|_| running_us < get_report_timeout_us(ledger));
        let get_date = |pending: &Submission| {
            self.date_gate.get_hold_date(ledger, pending.submitted_unix_ms, clock.unix_ms).max(claimed_date)
        };
        let hold = self.create_hold(view, store, get_date, report.clone(), clock)?;
        self.is_queue_held = hold.is_some() && !is_stalled;
        if hold.is_none()
            && let Some(entry) = report.or_else(|| self.announcer.poll_entry(ledger, view.depot, now_us))
            && !self.queue.has_generated_entry(view, store)?
        {
            let submitted_unix_ms = clock.unix_ms;
            let new_submission = NewSubmission {
                id: None,
                request_hash: None,
                source: None,
                entry,
                submitted_by: String::new(),
                submitted_unix_ms,
                is_unknown: false,
            };
            match self.queue.create_submission(view, new_submission, submit) {
                Ok(ticket) => tracing::info!(ticket, date = %dates.own, "date report or rule announcement submitted"),
                Err(refusal) => tracing::debug!(%refusal, "generated entry deferred"),
            }
        }
        let local_date = self.date_gate.get_awaited_date(ledger, clock.unix_ms).max(self.calendar.claimed_date());
        let local_date = local_date.max(self.calendar.distant_date());
        Ok(Review { witnessed_date: dates.witnessed, hold, local_date })
    }

    /// Returns the hold from the first overdue entry whose result depends on the ledger reaching the date from `get_date`.
    fn create_hold<S: Store>(
        &self,
        view: &View,
        store: &S,
        get_date: impl Fn(&Submission) -> Option<Date>,
        date_report: Option<EncodedEntry>,
        clock: HostClock,
    ) -> Result<Option<Hold>, S::Error> {
        let must_wait = |pending: &Submission| {
            (pending.ticket <= self.overdue_ticket
                || clock.unix_ms.abs_diff(pending.submitted_unix_ms) >= MIN_HOLD_AGE_MS)
                && get_date(pending).is_some_and(|date| view.ledger.is_date_dependent(view.depot, &pending.entry, date))
        };
        let first_submission = store.get_pending_submissions()?.into_iter().find(must_wait);
        Ok(first_submission.map(|pending| Hold { first_ticket: pending.ticket, date_report }))
    }

    /// Records that the clock of a device, signed in as `holder`, showed `unix_ms` at `monotonic_us`.
    pub fn record_device_time(&mut self, holder: &str, unix_ms: u64, monotonic_us: i64) {
        self.calendar.record_device_time(holder, unix_ms, monotonic_us);
    }

    /// Returns this depot's date at `clock`, if other depots' clocks have made the ledger's date jump past it.
    pub fn find_overtaken_date(&mut self, view: &View, clock: HostClock) -> Option<Date> {
        self.calendar.find_overtaken_date(&view.ledger, clock)
    }

    /// Returns this depot's date, if it and half of the members are too far ahead of the ledger's to move that.
    pub fn distant_date(&self) -> Option<Date> {
        self.calendar.distant_date()
    }

    /// Returns the clocks that contradict the ledger's date, if any do.
    pub fn date_alarm(&self) -> Option<&DateAlarm> {
        self.calendar.alarm()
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
            (None, State::Ready) if view.is_superseded || !self.is_date_settled(view) => State::Recovering,
            (_, state) => state,
        }
    }

    /// The number of heard nodes passes through the range of [`lacks_disks`] whenever a link fails or returns.
    fn is_disk_lack_lasting(&self, view: &View, status: &Status) -> bool {
        self.disk_lack_count * REVIEW_INTERVAL_US >= MIN_DISK_LACK_US && lacks_disks(view, status)
    }

    fn is_date_settled(&self, view: &View) -> bool {
        match self.date_wait {
            DateWait::Unchecked => false,
            DateWait::Waiting { date, .. } => view.ledger.date() >= date,
            DateWait::Ended => true,
        }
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
