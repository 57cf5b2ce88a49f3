//! Seeded random sequences of every entry kind and operation, compared with a plain reference model after each step.

mod approvals;
mod generator;
mod model;
mod operations;
mod overdraws;
mod registration;
mod stock;

use std::collections::{BTreeMap, BTreeSet};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use slotledger_ledger::{
    Batch, Block, Boot, Card, CardStatus, DateReport, Entry, EntryKind, Execution, GenesisParameters, LotView,
    MovementKind, Operation, Proposal, QueuePreview, Registration, RegistrationPolicy, Reverse,
};
use strum::{VariantArray, VariantNames};

use self::{approvals::ApprovalModel, generator::Generator, model::Model, stock::Location};
use crate::fixture::{DEPOT_COUNT, Fixture, create_parameters, list_seeds};

const STEP_COUNT: usize = 400;
const EXCESS_NAME: &str = "late_issue beyond an allowance";
const IMPLIED_LOT_NAME: &str = "late_issue from the only lot";

struct Comparison {
    fixture: Fixture,
    model: Model,
    approvals: ApprovalModel,
    generator: Generator,
    /// By depot and item, the opening stock plus all movements.
    movement_sums: BTreeMap<(u16, u16), i64>,
    /// The kinds and operations that were applied.
    applied_names: BTreeSet<&'static str>,
}

impl Comparison {
    fn new(seed: u64) -> Self {
        let cards: Vec<Card> = ["1", "2", "SV-3", "9876543210", "5", "6"].map(|text| text.parse().unwrap()).into();
        let households = Vec::from_iter(cards[..4].iter().map(|&card| Registration {
            card,
            size: 2,
            home_depot: (card == cards[0]).then_some(0),
        }));
        let parameters = GenesisParameters { households: households.clone().into(), ..create_parameters() };
        let (catalog, date) = (parameters.catalog.clone(), parameters.start_date);
        let mut model = Model {
            catalog,
            start_date: date,
            date,
            members: (0..DEPOT_COUNT).collect(),
            is_register_required: true,
            registration: RegistrationPolicy { is_enabled: true, ..RegistrationPolicy::default() },
            ..Model::default()
        };
        model.apply_operation(Operation::RegisterHouseholds(households), 0, DEPOT_COUNT).unwrap();
        let mut movement_sums = BTreeMap::new();
        for depot in 0..DEPOT_COUNT {
            for (index, item) in (0..).zip(&parameters.catalog.items) {
                model
                    .stock
                    .move_goods(Location::Outside, Location::Depot(depot), &(index, None), item.opening_stock)
                    .unwrap();
                movement_sums.insert((depot, index), item.opening_stock as i64);
            }
        }
        let generator = Generator { rng: ChaCha8Rng::seed_from_u64(seed), cards };
        let mut comparison = Self {
            fixture: Fixture::from_parameters(parameters),
            model,
            approvals: ApprovalModel::default(),
            generator,
            movement_sums,
            applied_names: BTreeSet::new(),
        };
        comparison.commit_operation(
            serde_json::from_value(json!({"update": {"set_registration": {"is_enabled": true}}})).unwrap(),
            0,
        );
        comparison
    }

    fn run_step(&mut self) {
        let ledger = self.fixture.ledger.clone();
        let (depot, day_count) = (self.generator.choose_depot(&ledger), self.generator.rng.random_range(0..8));
        match self.generator.rng.random_range(0..50) {
            0 | 1 => {
                for depot in ledger.committee().members().iter().skip(day_count.into()) {
                    self.submit_entry(
                        depot,
                        &Entry::DateReport(DateReport::Calendar { date: ledger.date().add_days(8 - day_count) }),
                    );
                }
                // Without open reports, a change of the committee leaves the date alone.
                ledger
                    .committee()
                    .members()
                    .iter()
                    .for_each(|depot| _ = self.submit_entry(depot, &Entry::Boot(Boot { boot_id: 1 })));
            }
            2 => {
                let (expected_views, date) = (self.get_views(), ledger.date());
                let wrong_date =
                    if day_count < 4 { self.model.start_date } else { date.add_days(day_count * day_count * 8) };
                let members = ledger.committee().members();
                self.commit_operation(Operation::SetDate(wrong_date), 0);
                self.fixture.commit_entries(
                    members.iter().map(|depot| (depot, Entry::DateReport(DateReport::Calendar { date }))),
                );
                self.commit_operation(Operation::SetDate(date), 0);
                self.fixture.commit_entries(members.iter().map(|depot| (depot, Entry::Boot(Boot { boot_id: 1 }))));
                assert_eq!(self.get_views(), expected_views, "after {wrong_date} was corrected to {date}");
            }
            9 if !self.model.joining_depots.is_empty() => self.report_readiness(),
            3..=8 => self
                .generator
                .generate_operation(&ledger)
                .into_iter()
                .for_each(|operation| self.submit_operation(operation)),
            _ => {
                let request = serde_json::from_value(self.generator.generate_request(&ledger, depot)).unwrap();
                match ledger.resolve_request(&request) {
                    Ok(entry) => self.submit_and_reverse(depot, &entry.decode()),
                    Err(error) => assert_eq!(self.model.find_household(request.household.unwrap()), None, "{error}"),
                }
            }
        }
    }

    /// Each member reports the same first depots as ready.
    fn report_readiness(&mut self) {
        let (members, joining_depots) = (&mut self.model.members, &mut self.model.joining_depots);
        let ready_end = self.fixture.ledger.committee().node_count() - self.generator.rng.random_range(0..5);
        let member_count = self.fixture.report_readiness(members.clone(), ready_end);
        let (ready_count, count) = (
            members.union(joining_depots).filter(|&&it| usize::from(it) < ready_end).count(),
            members.len() + joining_depots.len(),
        );
        let max_faulty = (count - 1) / 3;
        let min_margin = joining_depots.iter().any(|&it| usize::from(it) >= ready_end).into();
        if 2 * ready_count.saturating_sub((max_faulty / 4).max(min_margin)) > count + max_faulty {
            members.append(joining_depots);
        }
        assert_eq!(member_count, members.len());
    }

    /// Submits `entry`, and sometimes checks that an immediate reversal restores everything.
    fn submit_and_reverse(&mut self, depot: u16, entry: &Entry) {
        let is_reversed = matches!(entry, Entry::CorrectExpiry(_)) || self.generator.rng.random_bool(0.2);
        let (expected_views, sequence) =
            (is_reversed.then(|| self.get_views()), self.fixture.ledger.get_next_sequence(depot));
        if self.submit_entry(depot, entry) && is_reversed && !matches!(entry, Entry::Reverse(_) | Entry::Message(_)) {
            let is_applied = self
                .submit_entry(depot, &Entry::Reverse(Reverse { sequence, reason: None, ignores_later_counts: false }));
            if !matches!(entry, Entry::Household(_)) {
                assert!(is_applied, "{entry:?}");
                assert_eq!(Some(self.get_views()), expected_views, "{entry:?}");
            }
        }
    }

    fn get_views(&self) -> Value {
        let ledger = &self.fixture.ledger;
        let households = Vec::from_iter(self.generator.cards.iter().map(|&card| ledger.get_household(card)));
        json!([
            households,
            ledger.get_lots(None),
            ledger.get_transfers(None),
            ledger.get_flags(None),
            Vec::from_iter(ledger.iter_stock_requests(None)),
            ledger.get_balances(None)
        ])
    }

    fn submit_entry(&mut self, depot: u16, entry: &Entry) -> bool {
        // No count reflects any entry here. `count_model` has the entries that are reclassified.
        let mut request = self.fixture.ledger.describe_entry(&entry.encode().unwrap());
        request.ignore_later_counts =
            !entry.get_lines().is_empty() || matches!(entry, Entry::Reverse(_) | Entry::Return(_));
        request.has_unbooked_documents = (request.kind == EntryKind::Count).then_some(false);
        let encoded_entry = match QueuePreview::new(&self.fixture.ledger, depot).prepare_entry(&request, &[][..]) {
            Ok(entry) => entry,
            Err(_) if entry.is_system() => entry.encode().unwrap(),
            Err(_) => self.fixture.ledger.resolve_request(&request).unwrap(),
        };
        let batches = vec![Batch { depot, entries: vec![encoded_entry] }];
        let execution = self.fixture.commit_block(&Block { height: self.fixture.ledger.height() + 1, batches });
        let mut model = self.model.clone();
        let has_marker = |kind| execution.movements.iter().any(|movement| movement.kind == kind);
        (model.is_unchecked, model.has_excess) = (has_marker(MovementKind::UncheckedAllowance), false);
        let result = model.apply_entry(depot, execution.sequences[0], entry, request.household);
        if result.is_some() && !model.is_unchecked {
            assert_eq!(has_marker(MovementKind::OverAllowance), model.has_excess, "depot {depot}: {entry:?}");
            self.applied_names.extend(model.has_excess.then_some(EXCESS_NAME));
        }
        let has_implied_lot = request.lot.is_none() && execution.movements.iter().any(|it| it.lot.is_some());
        if request.kind == EntryKind::LateIssue && has_implied_lot {
            self.applied_names.insert(IMPLIED_LOT_NAME);
        }
        self.compare_step(request.kind.into(), &format!("depot {depot}: {entry:?}"), &execution, result.map(|()| model))
    }

    fn commit_operation(&mut self, operation: Operation, effective_height: u64) -> Execution {
        let proposal = Proposal { effective_height, ..self.fixture.create_proposal(operation) };
        println!(
            "on {}, effective {:?}: {}",
            self.fixture.ledger.date(),
            proposal.get_effective_date().map(|date| date.to_string()),
            json!(proposal)
        );
        let proposal = self.fixture.sign_proposal(proposal, &[0, 1]);
        self.record_decision(&proposal.proposal.operation, |this| {
            let execution =
                this.fixture.commit_requests(*this.model.members.last().unwrap(), &proposal.to_requests().unwrap());
            let is_accepted = execution.outcomes.last().unwrap().is_applied();
            (execution, is_accepted)
        })
    }

    fn submit_operation(&mut self, operation: Operation) {
        let mut model = self.model.clone();
        let date = self.generator.generate_effective_date(&self.fixture.ledger, &operation);
        let effective_height = date.map_or(0, Proposal::encode_effective_date);
        let (nonce, node_count) =
            (self.fixture.ledger.get_admin_view().next_nonce, self.fixture.ledger.committee().node_count());
        let result = match date {
            Some(date) => model.schedule_operation(nonce, date, &operation),
            None => (model.apply_operation(operation.clone(), nonce, node_count as u16))
                .map(|()| model.drop_anticipated_operations(&operation)),
        };
        let execution = self.commit_operation(operation.clone(), effective_height);
        self.compare_step((&operation).into(), &format!("{operation:?}"), &execution, result.map(|()| model));
    }

    fn compare_step(
        &mut self,
        name: &'static str,
        step: &str,
        execution: &Execution,
        new_model: Option<Model>,
    ) -> bool {
        let outcome = execution.outcomes.last().unwrap();
        assert_eq!(outcome.is_applied(), new_model.is_some(), "{step}: {outcome:?}");
        if let Some(mut model) = new_model {
            model.apply_due_operations();
            model.release_limit_overdraws(&self.model.catalog);
            model.record_emptied_goods();
            self.model = model;
            self.applied_names.insert(name);
        }
        for movement in execution.movements.iter().filter(|movement| movement.kind != MovementKind::TransitLoss) {
            *self.movement_sums.entry((movement.depot, movement.item)).or_default() += movement.quantity;
        }
        let ledger = &self.fixture.ledger;
        assert!(
            self.movement_sums.iter().all(|(&(depot, item), &sum)| ledger.get_stock(depot, item) as i64 == sum),
            "{step}"
        );
        assert_eq!((ledger.date(), &ledger.catalog().items), (self.model.date, &self.model.catalog.items), "{step}");
        let scheduled_nonces = ledger.get_admin_view().scheduled.into_iter().map(|proposal| proposal.nonce);
        let expected_nonces = self.model.scheduled_operations.keys().map(|&(_, nonce)| nonce);
        assert_eq!(Vec::from_iter(scheduled_nonces), Vec::from_iter(expected_nonces), "{step}");
        let coordinators = self.model.coordinators.iter().copied().filter(|depot| self.model.members.contains(depot));
        assert_eq!(ledger.list_coordinators(), Vec::from_iter(coordinators), "{step}");
        self.compare_stock(step);
        self.generator.cards.iter().for_each(|&card| self.compare_household(card, step));
        outcome.is_applied()
    }

    /// Compares every lot at every depot and on every waybill.
    fn compare_stock(&self, step: &str) {
        let (ledger, mut quantities) = (&self.fixture.ledger, BTreeMap::new());
        let mut insert_line = |location, code: &str, quantity: u64, lots: &[LotView]| {
            let item = ledger.catalog().find_item(code).unwrap();
            let lots = Vec::from_iter(lots.iter().filter(|lot| lot.item == code));
            quantities.extend(lots.iter().map(|lot| ((location, (item, Some(lot.lot.clone()))), lot.quantity)));
            quantities.extend((lots.is_empty() && quantity > 0).then_some(((location, (item, None)), quantity)));
        };
        for balance in ledger.get_balances(None) {
            let lots = if balance.item == "amoxicillin" { ledger.get_lots(Some(balance.depot)) } else { Vec::new() };
            insert_line(Location::Depot(balance.depot), &balance.item, balance.stock, &lots);
        }
        for view in ledger.get_waybills(None) {
            let location = Location::Transit { receiver: view.receiver, sender: view.sender, waybill: view.waybill };
            for line in view.lines {
                insert_line(location, &line.item, line.remaining_quantity, &line.lots);
                let item = ledger.catalog().find_item(&line.item).unwrap();
                let expected_quantities = [Location::Depot(view.receiver), Location::Outside].map(|destination| {
                    let moves =
                        self.model.entries.values().flat_map(|(_, moves)| moves).chain(&self.model.operation_moves);
                    moves
                        .filter(|(from, to, goods, _)| (*from, *to, goods.0) == (location, destination, item))
                        .map(|it| it.3)
                        .sum::<u64>()
                });
                assert_eq!([line.confirmed_quantity, line.lost_quantity], expected_quantities, "{step}");
            }
        }
        assert_eq!(quantities, self.model.stock.quantities, "{step}");
    }

    fn compare_household(&self, card: Card, step: &str) {
        let (view, model) = (self.fixture.ledger.get_household(card), &self.model);
        let index = model.find_household(card);
        let household = index.map(|index| model.households[index].clone()).unwrap_or_default();
        let expected_status = match household.size {
            _ if household.cards.last().is_some_and(|(last_card, _)| *last_card != card) => CardStatus::Replaced,
            None if model.is_register_required || card.to_number().is_none() => CardStatus::Unknown,
            None => CardStatus::Unregistered,
            Some(0) if household.is_merged => CardStatus::Merged,
            Some(0) => CardStatus::Suspended,
            Some(_) => CardStatus::Registered,
        };
        assert_eq!(view.status, expected_status, "card {card} after {step}");
        for allowance in view.allowances {
            let item = model.catalog.find_item(&allowance.item).unwrap();
            let used = index.map_or(0, |index| model.compute_used(item)[index]);
            let deferred_quantity = index.map_or(0, |index| model.sum_deferred_quantity(index, item));
            // A household that has only brought collections along names one of another.
            let last_collection = model.get_usage(&household, item).1.or(allowance.last_collection);
            let last_collection = last_collection.filter(|_| used > 0);
            // Only an overdraw of an earlier period is a charge without a collection.
            assert!(used == 0 || last_collection.is_some() || model.has_due_overdraw(item), "card {card} after {step}");
            let expected_usage = (used + deferred_quantity, allowance.limit.saturating_sub(used), last_collection);
            assert_eq!(view.is_provisional, index.is_some_and(|index| model.has_provisional_persons(index)), "{step}");
            let usage = (allowance.used, allowance.remaining, allowance.last_collection);
            assert_eq!(usage, expected_usage, "card {card} after {step}");
            assert_eq!((view.size, view.home_depot), (household.size.unwrap_or(1), household.home_depot), "{step}");
        }
    }
}

#[test]
fn every_kind_and_operation_matches_the_reference_model() {
    let mut applied_names = BTreeSet::new();
    for seed in list_seeds(16) {
        println!("seed {seed}");
        let mut comparison = Comparison::new(seed);
        (0..STEP_COUNT).for_each(|_| comparison.run_step());
        applied_names.append(&mut comparison.applied_names);
    }
    let names = EntryKind::VARIANTS.iter().map(Into::into).chain(Operation::VARIANTS.iter().copied());
    let names = names.chain([IMPLIED_LOT_NAME, EXCESS_NAME]);
    // The offline counter has a model of its own: `offline_search` in `slotledger-sim`.
    let names = names.filter(|&name| name != "acknowledgement");
    assert_eq!(Vec::from_iter(names.filter(|name| !applied_names.contains(name))), ["admin"]);
}
