//! A seeded search of the offline counter. Four depots are cut off for days, lose power, disks and devices, and skip
//! blocks, while officers move households and change the policies, and every household collects wherever it can.
//!
//! `FIRST_SEED` and `SEED_COUNT` in the environment select other seeds, and `TRACE_EVENTS` prints each history.

mod admission;
mod decisions;
mod depot;
mod paper_issues;
mod recovery;
mod times;
mod truth;
mod withdrawals;

use std::collections::BTreeMap;

use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use slotledger_crypto::{Aggregate, NodeIndex, NodeSet, Scheme, SecretKey};
use slotledger_http_api::Role;
use slotledger_ledger::{
    Batch, Block, Card, Catalog, Category, Certificate, CertifiedBlock, CollectionPolicy, DateReport, Entry, Genesis,
    GenesisParameters, HouseholdEntry, Issue, Item, Ledger, MovementKind, Operation, Proposal, ProvenKey, Registration,
};
use slotledger_replica::{HostClock, Refusal, Submission, SubmissionState};

use self::depot::{Backup, ChainLink, Depot, QueuedEntry};
use self::truth::{Handover, PERIOD_DAYS, SHARE, Truth};

const DEPOT_COUNT: NodeIndex = 4;
/// With the others, which only report the date and carry the officers' operations, they make a quorum.
const NODE_COUNT: NodeIndex = 13;
const HOUSEHOLD_COUNT: u64 = 24;
const DAY_COUNT: u16 = 45;
const STEPS_PER_DAY: u64 = 12;
const OPENING_STOCK: u64 = 1_000_000_000;

fn create_key(index: u8) -> SecretKey {
    SecretKey::from_seed(&[index; 32])
}

fn create_genesis() -> Genesis {
    create_genesis_with(Vec::new())
}

/// Returns the genesis whose catalog has `other_items` after the rice.
fn create_genesis_with(other_items: Vec<Item>) -> Genesis {
    let keys = Vec::from_iter((0..=NODE_COUNT as u8).map(|index| ProvenKey::new(&create_key(index))));
    let (officer_key, node_keys) = keys.split_last().unwrap();
    let rice = Item::new("rice", Category::Ration, "g", OPENING_STOCK).with_limit(SHARE, PERIOD_DAYS);
    let register =
        |card| Registration { card: Card::Number(card), size: 1 + card as u8 % 4, home_depot: Some((card / 6) as u16) };
    Genesis::from_parameters(GenesisParameters {
        start_date: "2027-03-01".parse().unwrap(),
        catalog: Catalog { items: [vec![rice], other_items].concat(), ..Catalog::default() },
        households: Vec::from_iter((0..HOUSEHOLD_COUNT).map(register)).into(),
        ..GenesisParameters::from_proven_keys(node_keys, std::slice::from_ref(officer_key), 1)
    })
    .unwrap()
}

/// What a depot has beside its node.
#[derive(Default)]
struct Site {
    /// The day on which its radio works again.
    return_day: u16,
    backup: Option<Backup>,
    /// The offline entries that its devices keep, as the node's replies have described them.
    kept_entries: Vec<(String, Value)>,
    /// The id, card and quantity of each scan that may still wait.
    scans: Vec<(String, u64, u64)>,
}

struct World {
    rng: ChaCha8Rng,
    genesis_ledger: Ledger,
    certificate: Certificate,
    chain: Vec<ChainLink>,
    depots: Vec<Depot>,
    sites: Vec<Site>,
    truth: Truth,
    day: u16,
    /// The number of days by which day 0 precedes the start date.
    early_day_count: u16,
    step_count: u64,
    id_count: u64,
    card_count: u64,
    may_lift_policy: bool,
    may_lose_devices: bool,
    may_skip_blocks: bool,
    is_traced: bool,
    /// The depot and the sequence number of each split and merge.
    change_entries: Vec<(usize, u64)>,
    /// By id, each scan that was applied.
    scans: BTreeMap<String, Handover>,
    /// By the id of an offline reversal, that of its scan.
    withdrawn_ids: BTreeMap<String, String>,
    /// The number of applied copies of each offline entry.
    booking_counts: BTreeMap<String, usize>,
    counts: BTreeMap<String, usize>,
}

impl World {
    fn new(genesis: &Genesis, seed: u64) -> Self {
        let (genesis_ledger, signature) = (Ledger::new(genesis), Scheme::bls().sign(&create_key(0), b"unchecked"));
        let boot_depot = |index| Depot::boot(index, Depot::create_empty_disk(&genesis_ledger), None, index.into());
        let mut world = Self {
            rng: ChaCha8Rng::seed_from_u64(seed),
            certificate: Certificate {
                round: 0,
                child_hash: None,
                aggregate: Aggregate { signers: NodeSet::new(), signature },
            },
            chain: Vec::new(),
            depots: (0..DEPOT_COUNT).map(boot_depot).collect(),
            sites: (0..DEPOT_COUNT).map(|_| Site::default()).collect(),
            genesis_ledger,
            truth: Truth::default(),
            day: 0,
            early_day_count: 0,
            step_count: 0,
            id_count: DEPOT_COUNT.into(),
            card_count: HOUSEHOLD_COUNT,
            may_lift_policy: seed % 2 == 1,
            may_lose_devices: seed % 4 >= 2,
            may_skip_blocks: true,
            scans: BTreeMap::new(),
            change_entries: Vec::new(),
            is_traced: std::env::var_os("TRACE_EVENTS").is_some(),
            withdrawn_ids: BTreeMap::new(),
            booking_counts: BTreeMap::new(),
            counts: BTreeMap::new(),
        };
        (0..HOUSEHOLD_COUNT).for_each(|card| world.truth.add_household(card, 1 + card % 4));
        world.apply_operation(json!({"update": {"set_registration": {"is_enabled": true}}}));
        world.apply_operation(json!({"update": {"set_collection": {"policy": "home_depot"}}}));
        world.apply_operation(json!({"update": {"set_offline_counter": {"is_enabled": true}}}));
        world
    }

    fn get_ledger(&self) -> &Ledger {
        self.chain.last().map_or(&self.genesis_ledger, |link| &link.ledger)
    }

    fn get_clock(&self) -> HostClock {
        let midnight_ms = u64::from(
            self.genesis_ledger.date().add_days(self.day).subtract_days(self.early_day_count).to_epoch_days(),
        ) * 86_400_000;
        let unix_ms = midnight_ms + 3_600_000 + self.step_count * 5000;
        HostClock { unix_ms, monotonic_us: unix_ms as i64 * 1000, is_continuous: true }
    }

    fn count_event(&mut self, name: &str) {
        *self.counts.entry(name.to_owned()).or_default() += 1;
    }

    fn trace_event(&self, event: std::fmt::Arguments) {
        if self.is_traced {
            println!("day {}, height {}: {event}", self.day, self.chain.len());
        }
    }

    fn create_id(&mut self) -> u64 {
        self.id_count += 1;
        self.id_count
    }

    fn is_connected(&self, depot: usize) -> bool {
        self.sites[depot].return_day <= self.day
    }

    /// Commits `batches`, and records what their entries have done. Returns whether the last entry was applied.
    fn commit_block(&mut self, batches: Vec<(NodeIndex, Vec<QueuedEntry>)>) -> bool {
        let (mut ledger, mut block) =
            (self.get_ledger().clone(), Block { height: self.chain.len() as u64 + 1, batches: Vec::new() });
        let mut ids = Vec::new();
        for (depot, entries) in batches.into_iter().filter(|(_, entries)| !entries.is_empty()) {
            let (entries, batch_ids): (_, Vec<_>) = entries.into_iter().unzip();
            block.batches.push(Batch { depot, entries });
            ids.extend(batch_ids);
        }
        let execution = ledger.execute(&block).unwrap();
        ledger.apply(execution.clone());
        for (index, ((depot, entry), id)) in block.iter_entries().zip(ids).enumerate() {
            self.trace_event(format_args!(
                "depot {depot}: {id:?} {} {:?}",
                json!(ledger.describe_entry(entry)),
                execution.outcomes[index]
            ));
            if let Some(rejection) = execution.outcomes[index].rejection() {
                self.count_event(&format!("rejected: {}", rejection.code()));
                continue;
            }
            let has_marker = |kind| execution.movements.iter().any(|it| (it.entry_index, it.kind) == (index, kind));
            let is_marked = has_marker(MovementKind::OverAllowance);
            match (entry.decode(), id) {
                (_, Some(id)) if entry.get_offline_tag().is_some() => {
                    *self.booking_counts.entry(id.clone()).or_default() += 1;
                    if let Some(handover) = self.truth.handovers.get_mut(&id) {
                        assert_eq!(entry.get_occurred_on(), Some(self.genesis_ledger.date().add_days(handover.day)));
                        handover.is_marked = is_marked;
                        let period_start = handover.day - handover.day % PERIOD_DAYS;
                        handover.is_too_late = has_marker(MovementKind::UncheckedAllowance);
                        // The ledger keeps an older period only while it awaits the home depot.
                        assert!(!handover.is_too_late || self.day > period_start + 31, "unchecked: {handover:?}");
                    }
                }
                (
                    Entry::Issue(Issue { beneficiary: slotledger_ledger::Beneficiary::Household(card), lines }),
                    Some(id),
                ) => {
                    let (day, quantity) = (self.day, lines[0].quantity);
                    let scan = Handover {
                        depot,
                        card,
                        day,
                        quantity,
                        may_overdraw: false,
                        is_lost: false,
                        is_too_late: false,
                        is_marked,
                    };
                    assert!(self.scans.insert(id, scan).is_none());
                }
                (
                    Entry::Household(
                        change @ (HouseholdEntry::Split { source, .. } | HouseholdEntry::Merge { source, .. }),
                    ),
                    _,
                ) => {
                    self.truth.record_move(source, change.get_target().to_number().unwrap());
                    self.count_event("splits and merges");
                    self.change_entries.push((depot.into(), execution.sequences[index]));
                }
                _ => {}
            }
        }
        let is_applied = execution.outcomes.last().is_some_and(|outcome| outcome.is_applied());
        let (block_hash, state_root) = (execution.block_hash, execution.state_root);
        let block = CertifiedBlock { block, block_hash, state_root, certificate: self.certificate };
        self.chain.push(ChainLink { block, execution, ledger });
        is_applied
    }

    fn sign_operation(&self, operation: Value) -> Vec<slotledger_ledger::EntryRequest> {
        let (ledger, officer_key) = (self.get_ledger(), create_key(NODE_COUNT as u8));
        let (admin, operation): (_, Operation) = (ledger.get_admin_view(), serde_json::from_value(operation).unwrap());
        let proposal = Proposal { nonce: admin.next_nonce, effective_height: 0, operation };
        let signatures =
            [(officer_key.public_key(), Scheme::bls().sign(&officer_key, &proposal.get_message(&ledger.chain_id())))];
        proposal.attach_signatures(&ledger.chain_id(), &admin.officers, &signatures).unwrap().to_requests().unwrap()
    }

    fn apply_operation(&mut self, operation: Value) -> bool {
        self.trace_event(format_args!("officers: {operation}"));
        let (ledger, requests) = (self.get_ledger(), self.sign_operation(operation));
        let entries = requests.iter().map(|request| (ledger.resolve_request(request).unwrap(), None)).collect();
        self.commit_block(vec![(DEPOT_COUNT, entries)])
    }

    fn start_day(&mut self, day: u16) {
        (self.day, self.step_count) = (day, 0);
        let report = Entry::DateReport(DateReport::Calendar { date: self.genesis_ledger.date().add_days(day) })
            .encode()
            .unwrap();
        self.commit_block((DEPOT_COUNT..NODE_COUNT).map(|depot| (depot, vec![(report.clone(), None)])).collect());
    }

    /// Lets the connected depots catch up, and commits a prefix of each queue. A depot that is cut off may be heard or hear
    /// once in a while, but not both.
    fn run_round(&mut self) {
        self.step_count += 1;
        let (height, clock, mut batches) = (self.chain.len() as u64, self.get_clock(), Vec::new());
        for index in 0..self.depots.len() {
            let (is_connected, own_height) = (self.is_connected(index), self.depots[index].view.ledger.height());
            if is_connected && self.may_skip_blocks && height > own_height + 10 && self.rng.random_bool(0.5) {
                self.depots[index].install_checkpoint(&self.chain);
                self.count_event("checkpoints");
                self.trace_event(format_args!("depot {index}: checkpoint"));
            } else if is_connected {
                self.depots[index].receive_blocks(&self.chain, height);
            } else if self.rng.random_bool(0.003) {
                self.depots[index].receive_blocks(&self.chain, self.rng.random_range(own_height..=height));
            }
            self.depots[index].review_state(is_connected, clock);
            let mut entries = self.depots[index].list_sendable_entries(self.get_ledger());
            entries.truncate(if is_connected || self.rng.random_bool(0.05) { self.rng.random_range(0..12) } else { 0 });
            batches.push((index as NodeIndex, entries));
        }
        self.commit_block(batches);
    }

    fn submit_request(&mut self, depot: usize, request: Value) -> Result<(String, Submission), Refusal> {
        let (id, clock) = (self.create_id().to_string(), self.get_clock());
        let submission = self.depots[depot].submit_request(&id, request, Role::Supervisor, clock)?;
        self.trace_event(format_args!(
            "depot {depot} accepts {id} at height {}",
            self.depots[depot].view.ledger.height()
        ));
        self.keep_entry(depot, &submission);
        Ok((id, submission))
    }

    /// A device keeps an offline entry in the form that the node's reply has.
    fn keep_entry(&mut self, depot: usize, submission: &Submission) {
        if submission.entry.get_offline_tag().is_some() {
            let entry = json!(submission.describe_entry(&self.depots[depot].view.ledger, &[]));
            self.sites[depot].kept_entries.push((submission.id.clone().unwrap(), entry));
        }
    }

    /// Asks `depot` for everything that `card` may have left, or for the whole ration.
    fn collect_ration(&mut self, depot: usize, card: u64, is_whole: bool) {
        let household = self.depots[depot].view.ledger.get_household(card);
        let Some(allowance) = household.allowances.first() else { return };
        let quantity = if is_whole || allowance.remaining == 0 { allowance.limit } else { allowance.remaining };
        let request = json!({"kind": "issue", "item": "rice", "quantity": quantity, "household": card});
        let is_counter_used = !self.is_connected(depot) && self.rng.random_bool(0.93);
        if is_counter_used {
            self.hand_over_offline(depot, card, quantity);
        } else if let Ok((id, _)) = self.submit_request(depot, request) {
            self.sites[depot].scans.push((id, card, quantity));
        }
    }

    fn hand_over_offline(&mut self, depot: usize, card: u64, quantity: u64) {
        let (clock, Depot { replica, view, .. }) = (self.get_clock(), &mut self.depots[depot]);
        _ = replica.open_offline_counter(view, clock);
        let may_overdraw = view.ledger.get_offline_policy().collection == CollectionPolicy::AnyDepot;
        self.depots[depot].store_offline_state();
        let request =
            json!({"kind": "issue", "item": "rice", "quantity": quantity, "household": card, "is_offline": true});
        if let Ok((id, _)) = self.submit_request(depot, request) {
            let (depot, day) = (depot as u16, self.day);
            self.truth.handovers.insert(
                id,
                Handover {
                    depot,
                    card,
                    day,
                    quantity,
                    may_overdraw,
                    is_lost: false,
                    is_too_late: false,
                    is_marked: false,
                },
            );
            self.count_event("offline handovers");
        }
    }

    /// Withdraws the last scan, and may give its goods instead.
    fn settle_scan(&mut self, depot: usize) {
        let Some((scan_id, card, quantity)) = self.sites[depot].scans.pop() else { return };
        // Devices keep only the offline counter's withdrawals through a lost disk.
        let Depot { replica, view, .. } = &self.depots[depot];
        let is_waiting = self.depots[depot].find_state(&scan_id) == Some(SubmissionState::Pending);
        if !is_waiting || replica.get_offline_date(view, self.get_clock()).is_err() {
            return;
        }
        let request = json!({"kind": "reverse", "target_id": scan_id, "is_offline": true});
        if let Ok((id, _)) = self.submit_request(depot, request) {
            self.withdrawn_ids.insert(id, scan_id);
            self.count_event("withdrawals");
            if self.rng.random_bool(0.5) {
                self.hand_over_offline(depot, card, quantity);
            }
        }
    }

    /// Devices forget the entries that have a result, and send those that the node lacks. A supervisor then states that.
    fn follow_devices(&mut self, depot: usize) {
        if !self.depots[depot].view.is_recovered {
            return;
        }
        let clock = self.get_clock();
        let mut entries = std::mem::take(&mut self.sites[depot].kept_entries);
        for (id, entry) in &entries {
            if self.depots[depot].find_state(id).is_none() {
                self.depots[depot].submit_request(id, entry.clone(), Role::Clerk, clock).unwrap();
                self.count_event("resent entries");
            }
        }
        entries.retain(|(id, _)| self.depots[depot].find_state(id) == Some(SubmissionState::Pending));
        self.sites[depot].kept_entries = entries;
        let Depot { replica, view, .. } = &mut self.depots[depot];
        replica.confirm_resend(view).unwrap();
        self.depots[depot].store_offline_state();
    }

    fn restart_depot(&mut self, index: usize) {
        let (depot, site) = (&self.depots[index], &mut self.sites[index]);
        let (name, disk, record) = match (self.rng.random_range(0..10), site.backup.take()) {
            (0, _) => ("lost disks", Depot::create_empty_disk(&self.genesis_ledger), Some(depot.get_record())),
            (1, _) => ("lost disks", Depot::create_empty_disk(&self.genesis_ledger), None),
            (2..5, Some(backup)) => ("rollbacks", backup, Some(depot.get_record())),
            _ => {
                site.backup = Some(depot.take_backup());
                ("power cuts", depot.take_backup(), Some(depot.get_record()))
            }
        };
        self.depots[index] = Depot::boot(index as NodeIndex, disk, record, self.create_id());
        self.count_event(name);
        self.trace_event(format_args!("depot {index}: {name}"));
        if name == "lost disks" && self.may_lose_devices {
            self.sites[index].backup = None;
            for (id, _) in std::mem::take(&mut self.sites[index].kept_entries) {
                let is_booked = self.booking_counts.contains_key(&id);
                self.truth.handovers.entry(id.clone()).and_modify(|handover| handover.is_lost = !is_booked);
                // Without its withdrawal, a scan stands as if its goods had been given.
                self.withdrawn_ids.retain(|other, _| *other != id || is_booked);
            }
        }
    }

    fn change_register(&mut self, depot: usize, card: u64) {
        let (other_card, ledger) = (self.rng.random_range(0..self.card_count), self.get_ledger());
        let (household, changes) = (ledger.get_household(card), Vec::from_iter(ledger.iter_provisional_changes(None)));
        let size = self.rng.random_range(1..=household.size.max(1));
        match (self.rng.random_range(0..12), changes.choose(&mut self.rng)) {
            (0..3, _) => {
                self.card_count += 1;
                let request = json!({"kind": "split_household", "household": card, "new_card": self.card_count - 1, "size": size});
                _ = self.submit_request(depot, request);
            }
            (3..5, _) => {
                let depot = self.get_ledger().get_household(other_card).home_depot.map_or(depot, usize::from);
                _ = self.submit_request(
                    depot,
                    json!({"kind": "merge_household", "household": card, "new_card": other_card, "size": size}),
                );
            }
            (5, _) => {
                if let Some((depot, sequence)) = self.change_entries.pop() {
                    _ = self.submit_request(depot, json!({"kind": "reverse", "target_sequence": sequence}));
                }
            }
            (6, Some(view)) => _ = self.apply_operation(json!({"revoke_households": [view.change]})),
            (7, _) if card < HOUSEHOLD_COUNT && household.size > 1 && self.rng.random_bool(0.3) => {
                let size = household.size - 1;
                if self.apply_operation(json!({"update": {"register_households": {"card": card, "size": size}}})) {
                    self.truth.record_reduction(card);
                }
            }
            (8, _) => _ = self.apply_operation(json!({"clear_home_depot": {"card": card}})),
            _ => {
                if self.apply_operation(json!({"update": {"register_households": {"card": card, "home_depot": depot}}}))
                {
                    self.count_event("moves");
                }
            }
        }
    }

    fn run_step(&mut self) {
        let (depot, card) = (self.rng.random_range(0..self.depots.len()), self.rng.random_range(0..self.card_count));
        match self.rng.random_range(0..100) {
            0..3 if self.is_connected(depot) => {
                self.sites[depot].return_day = self.day + [1, 2, 2, 5, 9, 20, 30].choose(&mut self.rng).unwrap();
            }
            3..8 => self.restart_depot(depot),
            8..20 => self.change_register(depot, card),
            20 if self.may_lift_policy => {
                let policy = ["any_depot", "home_depot"].choose(&mut self.rng).unwrap();
                self.apply_operation(json!({"update": {"set_collection": {"policy": policy}}}));
            }
            21 => {
                let is_enabled = self.rng.random_bool(0.7);
                self.apply_operation(json!({"update": {"set_offline_counter": {"is_enabled": is_enabled}}}));
            }
            22..45 => self.settle_scan(depot),
            45..75 => self.follow_devices(depot),
            _ => {}
        }
        // A household tries several depots, and above all the ones that take it for their own.
        for card in [card, self.rng.random_range(0..self.card_count)] {
            for other in 0..self.depots.len() {
                if other == depot || self.depots[other].view.ledger.get_household(card).home_depot == Some(other as u16)
                {
                    let is_whole = self.rng.random_bool(0.5);
                    self.collect_ration(other, card, is_whole);
                }
            }
        }
        self.run_round();
    }

    /// Connects every depot, and runs until no entry and no acknowledgement is left.
    fn drain_queues(&mut self) {
        self.sites.iter_mut().for_each(|site| site.return_day = 0);
        for round_index in 0.. {
            self.run_round();
            (0..self.depots.len()).for_each(|depot| self.follow_devices(depot));
            let is_acknowledged =
                self.get_ledger().list_unacknowledged_depots().iter().all(|&depot| depot >= DEPOT_COUNT);
            if is_acknowledged && self.depots.iter().all(Depot::is_idle) {
                return;
            }
            assert!(round_index < 500, "the queues do not drain");
        }
    }

    fn run_history(mut self) -> BTreeMap<String, usize> {
        for day in 0..DAY_COUNT {
            self.start_day(day);
            (0..STEPS_PER_DAY).for_each(|_| self.run_step());
        }
        self.drain_queues();
        for card in 0..self.card_count {
            let depot = self.get_ledger().get_household(card).home_depot.unwrap_or(0);
            self.collect_ration(depot.into(), card, false);
        }
        self.drain_queues();
        for (id, handover) in &self.truth.handovers {
            assert_eq!(
                self.booking_counts.get(id).copied().unwrap_or(0),
                usize::from(!handover.is_lost),
                "{id}: {handover:?}"
            );
        }
        self.scans.retain(|id, _| self.withdrawn_ids.values().all(|withdrawn_id| withdrawn_id != id));
        self.truth.handovers.append(&mut self.scans);
        // The stock is too high by exactly the lost handovers.
        for depot in 0..DEPOT_COUNT {
            let booked_quantity = self.truth.sum_quantities(|handover| handover.depot == depot && !handover.is_lost);
            assert_eq!(
                self.get_ledger().get_stock(depot, 0),
                OPENING_STOCK - booked_quantity,
                "stock of depot {depot}"
            );
        }
        let excess = self.truth.check_rations(self.day / PERIOD_DAYS);
        self.counts.insert("overdrawn rations".to_owned(), excess.overdrawn_count);
        self.counts.insert("rations repeated after lost devices".to_owned(), excess.lost_count);
        self.counts.insert("lost handovers".to_owned(), self.truth.handovers.values().filter(|it| it.is_lost).count());
        self.counts
    }
}

#[test]
fn no_household_collects_twice_under_home_depot_and_every_overdraw_is_reported() {
    let read_number = |name, default: u64| std::env::var(name).map_or(default, |text| text.parse().unwrap());
    let (genesis, first_seed, mut totals) =
        (create_genesis(), read_number("FIRST_SEED", 0), BTreeMap::<_, usize>::new());
    for seed in first_seed..first_seed + read_number("SEED_COUNT", 24) {
        println!("seed {seed}");
        for (name, count) in World::new(&genesis, seed).run_history() {
            *totals.entry(name).or_default() += count;
        }
    }
    println!("{totals:#?}");
    let expected_names = [
        "offline handovers",
        "overdrawn rations",
        "rations repeated after lost devices",
        "resent entries",
        "withdrawals",
        "rejected: already_booked",
        "rejected: awaits_acknowledgement",
    ];
    assert!(expected_names.iter().all(|&name| totals.get(name) > Some(&0)), "a case was never reached: {totals:#?}");
}

#[test]
fn handover_after_a_chain_of_unseen_merges_is_no_overdraw() {
    let genesis = create_genesis();
    for seed in [95560, 97545, 97660] {
        World::new(&genesis, seed).run_history();
    }
}

#[test]
fn second_lost_disk_does_not_serve_from_a_state_below_the_acknowledged_height() {
    World::new(&create_genesis(), 233200).run_history();
}
