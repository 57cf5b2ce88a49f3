//! The fixture. Its blocks are five seconds apart, and the hosts review their state before each.

use serde_json::{Value, json};
use slotledger_crypto::{NodeIndex, Scheme, SecretKey};
use slotledger_ledger::{
    Batch, Block, Catalog, Category, Date, EncodedEntry, Entry, Genesis, GenesisParameters, Item, Ledger, Operation,
    Outcome, Proposal, ProvenKey, RULE_VERSION,
};

use crate::calendar::{Calendar, DateRefusal, HostClock, LedgerState, PendingEntry, Review};

pub const HOUR_MS: i64 = 3_600_000;
pub const DAY_MS: i64 = 24 * HOUR_MS;
pub const TICK_MS: i64 = 5_000;
/// Every valley is on the time of Manila, so that a date in UTC would fail the tests.
const UTC_OFFSET_MS: i64 = 8 * HOUR_MS;
const START_DAY: u16 = 21_000;

#[derive(Default)]
pub struct Host {
    pub calendar: Calendar,
    pub has_chip: bool,
    /// What the host's clock shows, minus the true time.
    pub error_ms: i64,
    /// Whether an earlier process has recorded that the clock is confirmed.
    is_recorded: bool,
    is_booting: bool,
    pub pending_entries: Vec<PendingEntry>,
    /// The true time of each pending entry's submission.
    submission_times_ms: Vec<i64>,
    last_ticket: u64,
    pub review: Option<Review>,
}

/// A client's entry in a block.
pub struct Commit {
    pub depot: usize,
    pub entry: EncodedEntry,
    pub submitted_ms: i64,
    pub outcome: Outcome,
}

pub struct Valley {
    pub ledger: Ledger,
    /// The true time since the local midnight of the first day.
    pub now_ms: i64,
    /// The honest hosts. The members after them are liars.
    pub hosts: Vec<Host>,
    /// What each liar submits in every block.
    pub lies: Vec<Entry>,
    /// The number of the honest hosts' committed date reports.
    pub report_count: usize,
}

fn create_key(index: usize) -> SecretKey {
    SecretKey::from_seed(&[index as u8; 32])
}

pub fn get_date(day: i64) -> Date {
    Date::from_epoch_days((i64::from(START_DAY) + day) as u16)
}

pub fn create_ration(item: &str, card: u64) -> Value {
    json!({"kind": "issue", "item": item, "quantity": 1, "household": card})
}

impl Valley {
    /// Starts at 08:00 with correct clock chips.
    pub fn new(member_count: usize, liar_count: usize) -> Self {
        Self::with_rule_version(member_count, liar_count, RULE_VERSION)
    }

    /// Rule versions before 4 have no time zone, so their hosts' clocks show the local time.
    pub fn with_rule_version(member_count: usize, liar_count: usize, rule_version: u32) -> Self {
        let items = vec![
            Item::new("bread", Category::Ration, "loaf", 1_000_000).with_limit(1, 1),
            Item::new("rice", Category::Ration, "bag", 1_000_000).with_limit(1, 7),
            Item { is_lot_tracked: true, ..Item::new("vaccine", Category::Medicine, "dose", 0) },
        ];
        let utc_offset = if rule_version >= 4 { "+08:00" } else { "0" }.parse().unwrap();
        let mut parameters = GenesisParameters {
            rule_version,
            start_date: get_date(0),
            catalog: Catalog { items, utc_offset, ..Catalog::default() },
            ..GenesisParameters::new(Vec::new(), (0..member_count).map(|index| create_key(index).public_key()))
        };
        parameters.officers = GenesisParameters::from_proven_keys(&[], &[ProvenKey::new(&create_key(255))], 1).officers;
        let create_host = |_| Host { has_chip: true, is_booting: true, ..Host::default() };
        Self {
            ledger: Ledger::new(&Genesis::from_parameters(parameters).unwrap()),
            now_ms: 8 * HOUR_MS,
            hosts: (liar_count..member_count).map(create_host).collect(),
            lies: Vec::new(),
            report_count: 0,
        }
    }

    pub fn get_ledger_day(&self) -> i64 {
        self.ledger.date().count_days_since(get_date(0)).into()
    }

    fn get_unix_ms(&self, error_ms: i64) -> u64 {
        let offset_ms = if self.ledger.rule_version() >= 4 { UTC_OFFSET_MS } else { 0 };
        (i64::from(START_DAY) * DAY_MS - offset_ms + self.now_ms + error_ms).max(0) as u64
    }

    pub fn read_clock(&self, depot: usize) -> HostClock {
        let Host { has_chip, is_recorded, error_ms, .. } = self.hosts[depot];
        HostClock {
            unix_ms: self.get_unix_ms(error_ms),
            monotonic_us: self.now_ms * 1000,
            is_continuous: has_chip || is_recorded,
        }
    }

    pub fn sign_in_device(&mut self, depot: usize, error_ms: i64) {
        let unix_ms = self.get_unix_ms(error_ms);
        self.hosts[depot].calendar.record_device_time("amina", unix_ms, self.now_ms * 1000);
    }

    /// The supervisor states the true date, with the true time if `has_time`.
    pub fn state_date(&mut self, depot: usize, has_time: bool) {
        let (clock, time_of_day_ms) = (self.read_clock(depot), has_time.then_some((self.now_ms % DAY_MS) as u64));
        self.hosts[depot]
            .calendar
            .state_date(&self.ledger, get_date(self.now_ms / DAY_MS), time_of_day_ms, clock)
            .unwrap();
    }

    pub fn restart_process(&mut self, depot: usize) {
        let host = &mut self.hosts[depot];
        host.is_recorded |= std::mem::take(&mut host.calendar).is_host_clock_confirmed();
        host.is_booting = true;
    }

    /// Reboots the host, whose clock loses `off_ms` unless it has a chip.
    pub fn reboot_host(&mut self, depot: usize, off_ms: i64) {
        self.restart_process(depot);
        let host = &mut self.hosts[depot];
        host.is_recorded = false;
        host.error_ms -= if host.has_chip { 0 } else { off_ms };
    }

    pub fn cut_power(&mut self, off_ms: i64) {
        self.now_ms += off_ms;
        (0..self.hosts.len()).for_each(|depot| self.reboot_host(depot, off_ms));
    }

    pub fn encode_entry(&self, request: Value) -> EncodedEntry {
        self.ledger.resolve_request(&serde_json::from_value(request).unwrap()).unwrap()
    }

    /// Queues `request` at `depot` if the gate lets it pass. `answer` is its `current_date`.
    pub fn submit_request(&mut self, depot: usize, request: Value, answer: Option<&str>) -> Result<(), DateRefusal> {
        let (entry, clock, host) = (self.encode_entry(request), self.read_clock(depot), &mut self.hosts[depot]);
        let answer = answer.map(|text| text.parse().unwrap());
        host.calendar.check_entry(&self.ledger, depot as NodeIndex, &entry, answer, clock)?;
        host.last_ticket += 1;
        host.pending_entries.push(PendingEntry { ticket: host.last_ticket, entry, submitted_unix_ms: clock.unix_ms });
        host.submission_times_ms.push(self.now_ms);
        Ok(())
    }

    /// Returns the report that is due at `depot` and that no hold carries.
    pub fn review_host(&mut self, depot: usize, state: LedgerState) -> Option<EncodedEntry> {
        let (clock, host) = (self.read_clock(depot), &mut self.hosts[depot]);
        let state = if host.is_booting { LedgerState::Stale } else { state };
        let (review, report) =
            host.calendar.review_ledger(&self.ledger, state, depot as NodeIndex, &host.pending_entries, clock);
        host.review = Some(review);
        report
    }

    /// Lets one tick pass in which nothing commits.
    pub fn stall_tick(&mut self) {
        self.now_ms += TICK_MS;
        (0..self.hosts.len()).for_each(|depot| _ = self.review_host(depot, LedgerState::Stalled));
    }

    /// Commits a block with the lies, and with what the hosts for which `is_heard` holds have to send.
    pub fn run_tick(&mut self, mut is_heard: impl FnMut(usize) -> bool) -> Vec<Commit> {
        self.now_ms += TICK_MS;
        let mut batches = Vec::new();
        for depot in 0..self.hosts.len() {
            let report = self.review_host(depot, LedgerState::Running);
            let entries = if is_heard(depot) { self.take_sendable_entries(depot, report) } else { Vec::new() };
            batches.extend((!entries.is_empty()).then_some(Batch { depot: depot as NodeIndex, entries }));
        }
        let lies = Vec::from_iter(self.lies.iter().map(|entry| entry.encode().unwrap()));
        let liars = (self.hosts.len()..self.ledger.committee().node_count()).filter(|_| !lies.is_empty());
        batches.extend(liars.map(|depot| Batch { depot: depot as NodeIndex, entries: lies.clone() }));
        let (block, outcomes) = self.commit_batches(batches);
        let mut commits = Vec::new();
        for ((depot, entry), outcome) in block.iter_entries().zip(outcomes) {
            let (depot, entry) = (usize::from(depot), entry.clone());
            self.report_count += usize::from(depot < self.hosts.len() && entry.decode().is_date_report());
            if !entry.decode().is_system() {
                commits.push(Commit {
                    depot,
                    entry,
                    submitted_ms: self.hosts[depot].submission_times_ms.remove(0),
                    outcome,
                });
            }
        }
        commits
    }

    /// Runs for `duration_s` with every host heard, and returns the outcomes of the clients' entries.
    pub fn run_for(&mut self, duration_s: i64) -> Vec<Outcome> {
        let commits = (0..duration_s * 1000 / TICK_MS).flat_map(|_| self.run_tick(|_| true));
        commits.map(|commit| commit.outcome).collect()
    }

    fn take_sendable_entries(&mut self, depot: usize, report: Option<EncodedEntry>) -> Vec<EncodedEntry> {
        let host = &mut self.hosts[depot];
        if std::mem::take(&mut host.is_booting) {
            return vec![EncodedEntry::boot(self.now_ms as u64)];
        }
        let hold = host.review.as_ref().and_then(|review| review.hold.clone());
        if let Some(report) = hold.as_ref().and_then(|hold| hold.date_report.clone()) {
            return vec![report];
        }
        let unheld_count = host
            .pending_entries
            .partition_point(|it| hold.as_ref().is_none_or(|hold| Some(it.ticket) < hold.first_ticket));
        host.pending_entries.drain(..unheld_count).map(|pending| pending.entry).chain(report).collect()
    }

    pub fn commit_batches(&mut self, batches: Vec<Batch>) -> (Block, Vec<Outcome>) {
        let block = Block { height: self.ledger.height() + 1, batches };
        let execution = self.ledger.execute(&block).unwrap();
        let outcomes = execution.outcomes.clone();
        self.ledger.apply(execution);
        (block, outcomes)
    }

    /// Returns whether the ledger accepts the officer's `set-date` to `day`.
    pub fn set_day(&mut self, day: i64) -> bool {
        self.commit_operation(Operation::SetDate(get_date(day)))
    }

    /// Returns whether the ledger accepts the officer's `operation`.
    pub fn commit_operation(&mut self, operation: Operation) -> bool {
        let (view, chain_id, key) = (self.ledger.get_admin_view(), self.ledger.chain_id(), create_key(255));
        let proposal = Proposal { nonce: view.next_nonce, effective_height: 0, operation };
        let signatures = [(key.public_key(), Scheme::bls().sign(&key, &proposal.get_message(&chain_id)))];
        let requests =
            proposal.attach_signatures(&chain_id, &view.officers, &signatures).unwrap().to_requests().unwrap();
        let entries = requests.iter().map(|request| self.ledger.resolve_request(request).unwrap()).collect();
        self.commit_batches(vec![Batch { depot: 0, entries }]).1.iter().all(Outcome::is_applied)
    }
}
