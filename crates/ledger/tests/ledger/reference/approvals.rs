//! The model of pending proposals, and the steps that publish, approve and withdraw them.

use std::collections::BTreeSet;

use rand::{Rng, seq::IndexedRandom};
use serde_json::json;
use slotledger_ledger::{Bundle, Card, Committee, Date, Labels, Operation, Publication};

use super::{Comparison, STEP_COUNT};
use crate::fixture::list_seeds;

#[derive(Clone)]
struct PublishedOperation {
    publication: Publication,
    operation: Operation,
    labels: Labels,
    committee: Committee,
    /// The number of decisions before it was proposed.
    decision_count: usize,
    approvers: BTreeSet<u16>,
}

#[derive(Default)]
pub struct ApprovalModel {
    /// Every publication so far, and whether it is pending.
    publications: Vec<(PublishedOperation, bool)>,
    /// For each authorized operation, what it has changed.
    decisions: Vec<Option<String>>,
}

impl Comparison {
    /// Returns a name for what `operation` changes.
    fn name_subject(&self, operation: &Operation) -> String {
        let name_household = |card: Card| {
            // A withdrawn card stands for its former household.
            let index =
                self.model.find_household(card).or_else(|| self.model.find_former_holder(card, self.model.date));
            index.map_or(card, |index| self.model.households[index].cards[0].0).to_string()
        };
        let fields = json!(operation).as_object().unwrap().values().next().unwrap().clone();
        match operation {
            Operation::SetItem(_) => "item \"rice\"".to_owned(),
            Operation::SetRation { .. } => format!("item {}", fields["item"]),
            Operation::RecallLot { .. } | Operation::ReleaseLot { .. } => format!("lot {}", fields["lot"]),
            Operation::RegisterHouseholds(lines) => name_household(lines[0].card),
            Operation::ClearHomeDepot { card }
            | Operation::RestoreCard { card }
            | Operation::Update(slotledger_ledger::Update::RegisterHouseholds { card, .. }) => name_household(*card),
            Operation::RestoreAllowance { card, item } => format!("{item} of {}", name_household(*card)),
            Operation::ReplaceKey { depot, .. }
            | Operation::RemoveDepot { depot, .. }
            | Operation::MoveStock { from: depot, .. }
            | Operation::MoveStatedStock { from: depot, .. } => format!("member {depot}"),
            Operation::SuspendDepots { depots, .. } => format!("member {}", depots[0]),
            Operation::ResumeDepots { depots, .. } => format!("member {}", depots[0].depot),
            // Such an operation outdates no other, and has a name that none shares.
            Operation::ConfirmHouseholds(_) | Operation::RevokeHouseholds(_) => {
                format!("review {}", self.fixture.ledger.height())
            }
            Operation::UndoDepots { depots, .. } => format!("undo {}", depots[0]),
            _ => format!("{} {} {}", operation.name(), fields["depot"], fields["nonce"]),
        }
    }

    /// Runs `commit`, which authorizes `operation` and returns whether it was accepted.
    pub(super) fn record_decision<T>(
        &mut self,
        operation: &Operation,
        commit: impl FnOnce(&mut Self) -> (T, bool),
    ) -> T {
        let subject = self.name_subject(operation);
        let (result, is_accepted) = commit(self);
        self.approvals.decisions.push(is_accepted.then_some(subject));
        if is_accepted && operation.name() == "set_officers" {
            self.approvals.publications.iter_mut().for_each(|(_, is_pending)| *is_pending = false);
        }
        self.end_outdated_publications();
        result
    }

    fn end_outdated_publications(&mut self) {
        let (date, committee): (Date, _) = (self.fixture.ledger.date(), self.fixture.ledger.committee());
        for (published, is_pending) in &mut self.approvals.publications {
            let Publication { publisher, published_on, .. } = published.publication;
            let get_key = |committee: &Committee| committee.public_keys()[usize::from(publisher)];
            *is_pending &= (published_on..=published_on.add_days(14)).contains(&date)
                && committee.members().contains(publisher)
                && get_key(committee) == get_key(&published.committee);
        }
    }

    fn publish_random_operation(&mut self) {
        let ledger = self.fixture.ledger.clone();
        // The generator's dates are valid only at once.
        let Some(operation) = self.generator.generate_operation(&ledger).filter(|it| it.name() != "set_date") else {
            return;
        };
        let depot = self.generator.choose_depot(&ledger);
        let bundle = Bundle::new(ledger.get_admin_view().next_nonce, 0, vec![operation.clone()], ledger.catalog());
        let pending = self
            .approvals
            .publications
            .iter()
            .filter(|(it, is_pending)| *is_pending && it.publication.publisher == depot);
        let hashes = Vec::from_iter(pending.map(|(it, _)| it.publication.body_hash));
        let result = self.fixture.publish_bundle(depot, &bundle);
        assert_eq!(result.is_ok(), hashes.len() < 8 && !hashes.contains(&bundle.compute_body_hash()), "{result:?}");
        let (labels, committee) = (Labels::collect([&operation], ledger.catalog()), ledger.committee().clone());
        let (decision_count, approvers) = (self.approvals.decisions.len(), BTreeSet::new());
        let create_record =
            |publication| PublishedOperation { publication, operation, labels, committee, decision_count, approvers };
        self.approvals.publications.extend(result.ok().map(|publication| (create_record(publication), true)));
    }

    fn is_outdated(&self, published: &PublishedOperation) -> bool {
        let (catalog, operation) = (self.fixture.ledger.catalog(), &published.operation);
        let has_period_ended = matches!(operation, Operation::RestoreAllowance { item, .. } if {
            let item = catalog.get_item(catalog.find_item(item).unwrap()).unwrap();
            let get_period = |date| item.get_period(self.model.start_date, date);
            get_period(published.publication.published_on) != get_period(self.model.date)
        });
        self.approvals.decisions[published.decision_count..].contains(&Some(self.name_subject(operation)))
            || published.labels != Labels::collect([operation], catalog)
            || has_period_ended
            || matches!(operation, Operation::UndoDepots { depots, .. } if self.model.members.contains(&depots[0])
                && self.approvals.decisions[published.decision_count..].contains(&Some(format!("member {}", depots[0]))))
            || operation.list_evicted_depots().contains(&published.publication.publisher)
            || !self.model.is_size_current(operation, published.decision_count as u64, false)
    }

    fn approve_publication(&mut self, index: usize, depot: u16) {
        let ((published, is_pending), officer) =
            (self.approvals.publications[index].clone(), self.generator.rng.random_range(0..3));
        let (operation, ledger) = (&published.operation, self.fixture.ledger.clone());
        let has_depots = operation.rotation().is_some() || matches!(operation, Operation::SetWeight { .. });
        // The model knows neither keys nor weights.
        if has_depots && published.committee != *ledger.committee() {
            return;
        }
        let requests = self.fixture.sign_approval(&published.publication, officer);
        let is_valid = is_pending && !published.approvers.contains(&officer) && !self.is_outdated(&published);
        if !is_valid || published.approvers.is_empty() {
            let result = self.fixture.submit_message(depot, &requests);
            assert_eq!(result.is_ok(), is_valid, "{operation:?}: {result:?}");
            self.approvals.publications[index].0.approvers.extend(is_valid.then_some(officer));
            return;
        }
        let (mut model, nonce) = (self.model.clone(), ledger.get_admin_view().next_nonce);
        let result = model.apply_operation(operation.clone(), nonce, ledger.committee().node_count() as u16);
        let execution =
            self.record_decision(operation, |this| (this.fixture.commit_requests(depot, &requests), result.is_some()));
        for (other, is_pending) in &mut self.approvals.publications {
            *is_pending &= other.publication.body_hash != published.publication.body_hash;
        }
        self.compare_step("approval", &format!("approval of {operation:?}"), &execution, result.map(|()| model));
    }

    fn run_approval_step(&mut self) {
        self.end_outdated_publications();
        let count = self.approvals.publications.len();
        let index = Vec::from_iter(count.saturating_sub(6)..count).choose(&mut self.generator.rng).copied();
        let depot = self.generator.choose_depot(&self.fixture.ledger);
        match (self.generator.rng.random_range(0..10), index) {
            (0..3, _) | (_, None) => self.publish_random_operation(),
            (3, Some(index)) => {
                let publication = self.approvals.publications[index].0.publication.clone();
                let is_withdrawn = |it: &Publication| (it.publisher, it.body_hash) == (depot, publication.body_hash);
                let own = self
                    .approvals
                    .publications
                    .iter_mut()
                    .find(|(it, is_pending)| *is_pending && is_withdrawn(&it.publication));
                let result = self.fixture.submit_message(depot, &publication.to_withdrawal_requests());
                assert_eq!(result.is_ok(), own.map(|(_, is_pending)| *is_pending = false).is_some());
            }
            (_, Some(index)) => self.approve_publication(index, depot),
        }
        let ledger = &self.fixture.ledger;
        let pending =
            (0..ledger.committee().node_count() as u16).flat_map(|depot| ledger.list_pending_proposals(depot, ""));
        let actual =
            pending.map(|it| (it.publication.published_height, BTreeSet::from_iter(it.approvers), it.error.is_some()));
        let expected = self.approvals.publications.iter().filter(|(_, is_pending)| *is_pending);
        let expected =
            expected.map(|(it, _)| (it.publication.published_height, it.approvers.clone(), self.is_outdated(it)));
        assert_eq!(BTreeSet::from_iter(actual), BTreeSet::from_iter(expected));
    }
}

#[test]
fn pending_proposals_match_the_reference_model() {
    for seed in list_seeds(8) {
        println!("seed {seed}");
        let mut comparison = Comparison::new(seed);
        for _ in 0..STEP_COUNT {
            comparison.run_step();
            comparison.run_approval_step();
        }
        assert!(comparison.applied_names.contains("approval"));
    }
}
