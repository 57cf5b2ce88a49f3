//! No person's share is collected twice, and none is lost, whichever way households change.
//!
//! The test follows persons, and has no formula for a carry-over. Goods can go to those who have lived with them, and a
//! matching must exist that gives nobody more than one share.

use std::collections::{BTreeMap, BTreeSet};

use rand::{
    Rng, SeedableRng,
    seq::{IteratorRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use slotledger_ledger::{Date, Operation};

use super::{create_merge, create_registration, create_split};
use crate::fixture::{Fixture, create_reverse, list_seeds};

/// The sample catalog's ration of kerosene.
const SHARE: usize = 10;
const PERIOD_DAYS: u16 = 7;
const PERIOD_COUNT: usize = 12;
const DEPOT_COUNT: u16 = 3;

type Person = usize;
/// A depot and a sequence number.
type EntryId = (u16, u64);

#[derive(Clone)]
struct Change {
    id: u64,
    date: Date,
    entry_id: EntryId,
    source: Option<u64>,
    target: u64,
    persons: Vec<Person>,
    is_new_card: bool,
}

struct Valley {
    fixture: Fixture,
    rng: ChaCha8Rng,
    households: BTreeMap<u64, Vec<Person>>,
    person_count: usize,
    /// The standing issues of this period, with their quantities and the persons who have lived with their goods.
    issues: BTreeMap<EntryId, (usize, BTreeSet<Person>)>,
    /// The provisional changes, oldest first.
    changes: Vec<Change>,
    /// The changes that their depots have reversed, each with the date of that reversal.
    reversals: Vec<(Date, Change)>,
    /// Whether persons have left the register in this period, with a share that nobody else may collect.
    has_lost_persons: bool,
    applied_counts: BTreeMap<&'static str, usize>,
}

impl Valley {
    fn new(seed: u64) -> Self {
        let mut fixture = Fixture::new();
        fixture.apply_operation(json!({"set_register_required": true}));
        fixture.set_registration(json!({"is_enabled": true}));
        Self {
            fixture,
            rng: ChaCha8Rng::seed_from_u64(seed),
            households: BTreeMap::new(),
            person_count: 0,
            issues: BTreeMap::new(),
            changes: Vec::new(),
            reversals: Vec::new(),
            has_lost_persons: false,
            applied_counts: BTreeMap::new(),
        }
    }

    fn submit_request(&mut self, name: &'static str, depot: u16, request: Value) -> Option<EntryId> {
        let execution = self.fixture.submit_request(depot, request);
        execution.outcomes[0].is_applied().then(|| {
            *self.applied_counts.entry(name).or_default() += 1;
            (depot, execution.sequences[0])
        })
    }

    fn issue_goods(&mut self, depot: u16, card: u64, quantity: usize) -> bool {
        let request = json!({"kind": "issue", "item": "kerosene", "quantity": quantity, "household": card});
        let Some(entry_id) = self.submit_request("issue", depot, request) else { return false };
        self.issues.insert(entry_id, (quantity, self.households[&card].iter().copied().collect()));
        true
    }

    fn create_persons(&mut self, count: usize) -> Vec<Person> {
        self.person_count += count;
        Vec::from_iter(self.person_count - count..self.person_count)
    }

    /// Moves `persons` to `target`, whose members then share what any of them has.
    fn move_persons(&mut self, persons: &[Person], target: Option<u64>) {
        self.households.values_mut().for_each(|members| members.retain(|person| !persons.contains(person)));
        self.has_lost_persons |= target.is_none();
        if let Some(members) = target.map(|card| self.households.entry(card).or_default()) {
            members.extend(persons);
            let sharers = self.issues.values_mut().map(|(_, sharers)| sharers);
            sharers.filter(|it| members.iter().any(|person| it.contains(person))).for_each(|it| it.extend(&*members));
        }
        self.households.retain(|_, members| !members.is_empty());
    }

    fn change_household(&mut self, depot: u16, name: &'static str, source: Option<u64>, target: u64) {
        let size = self.rng.random_range(1..=6);
        let moves_all = name == "merge" && self.rng.random();
        let request = match source {
            None => create_registration(target, size),
            Some(source) if name == "split" => create_split(source, target, size),
            Some(source) => create_merge(source, target, (!moves_all).then_some(size)),
        };
        let Some(entry_id) = self.submit_request(name, depot, request) else { return };
        let mut persons = match source {
            Some(card) => self.households[&card].clone(),
            None => self.create_persons(size.into()),
        };
        persons.shuffle(&mut self.rng);
        persons.truncate(if moves_all { usize::MAX } else { size.into() });
        self.move_persons(&persons, Some(target));
        let id = self.fixture.ledger.iter_provisional_changes(None).last().unwrap().change.id;
        self.changes.push(Change {
            id,
            date: self.fixture.ledger.date(),
            entry_id,
            source,
            target,
            persons,
            is_new_card: name != "merge",
        });
    }

    /// Removes the changes that the ledger no longer lists as provisional, and returns them, the latest first.
    fn take_settled_changes(&mut self) -> Vec<Change> {
        let ids = BTreeSet::from_iter(self.fixture.ledger.iter_provisional_changes(None).map(|view| view.change.id));
        let mut changes = Vec::from_iter(self.changes.extract_if(.., |change| !ids.contains(&change.id)));
        changes.reverse();
        changes
    }

    fn return_persons(&mut self) {
        for Change { source, target, persons, is_new_card, .. } in self.take_settled_changes() {
            let mut members = self.households[&target].clone();
            members.sort_by_key(|person| !persons.contains(person));
            members.truncate(if is_new_card { usize::MAX } else { persons.len() });
            self.move_persons(&members, source);
        }
    }

    /// Moves the persons of each change that has become provisional again. It must precede `since`, and `depot` must have
    /// reversed it from then on.
    fn repeat_reversed_changes(&mut self, depot: u16, since: Date) {
        let references = self.fixture.ledger.iter_provisional_changes(None).map(|view| view.change);
        for reference in Vec::from_iter(references.filter(|it| self.changes.iter().all(|change| change.id != it.id))) {
            let index = self.reversals.iter().rposition(|(date, change)| {
                (change.entry_id.0, change.target.into(), change.source.map(Into::into), change.persons.len())
                    == (depot, reference.household, reference.source, reference.size.into())
                    && (change.date < since && since <= *date)
            });
            let (_, change) = self.reversals.remove(index.expect("the thief has reversed such a change"));
            let mut persons = match change.source {
                Some(card) => self.households[&card].clone(),
                None => self.create_persons(change.persons.len()),
            };
            persons.sort_by_key(|person| !change.persons.contains(person));
            persons.truncate(change.persons.len());
            self.move_persons(&persons, Some(change.target));
            self.changes.push(Change { id: reference.id, persons, ..change });
            *self.applied_counts.entry("repeated change").or_default() += 1;
        }
    }

    fn apply_operation(&mut self, name: &'static str, operation: Operation) -> bool {
        let is_applied = self.fixture.submit_operation(operation).is_ok();
        *self.applied_counts.entry(name).or_default() += usize::from(is_applied);
        is_applied
    }

    /// The household collects on paper and splits, and then the paper is booked.
    fn issue_on_paper(&mut self, depot: u16, card: u64, new_card: u64) {
        let quantity = self.fixture.ledger.get_household(card).allowances[3].remaining as usize;
        let (sharers, date) = (self.households[&card].iter().copied().collect(), self.fixture.ledger.date());
        if quantity == 0 {
            return;
        }
        self.change_household(depot, "split", Some(card), new_card);
        let request = json!({"kind": "late_issue", "item": "kerosene", "quantity": quantity, "household": card, "issued_on": date});
        let entry_id = self.submit_request("late issue", depot, request).unwrap();
        self.issues.insert(entry_id, (quantity, sharers));
    }

    fn run_step(&mut self) {
        let (depot, new_card) = (self.rng.random_range(0..DEPOT_COUNT), self.rng.random_range(0..40));
        let [card, other_card] = [(); 2].map(|()| self.households.keys().copied().choose(&mut self.rng).unwrap_or(0));
        let home_depot = self.fixture.ledger.get_household(other_card).home_depot.unwrap_or(depot);
        let views = Vec::from_iter(self.fixture.ledger.iter_provisional_changes(None));
        let references = Vec::from_iter(views.iter().map(|view| view.change));
        match self.rng.random_range(0..40) {
            _ if self.households.len() < 3 => self.change_household(depot, "register", None, new_card),
            0 => self.change_household(depot, "register", None, new_card),
            1..=7 => self.change_household(depot, "split", Some(card), new_card),
            8..=13 => self.change_household(home_depot, "merge", Some(card), other_card),
            14..=17 => {
                let Some(change) = self.changes.iter().rev().take(3).choose(&mut self.rng).cloned() else { return };
                let (depot, sequence) = change.entry_id;
                if self.submit_request("reversal of a change", depot, create_reverse(sequence)).is_some() {
                    self.reversals.push((self.fixture.ledger.date(), change));
                }
                self.return_persons();
            }
            18..=20 => {
                let Some(&(depot, sequence)) = self.issues.keys().choose(&mut self.rng) else { return };
                self.submit_request("reversal of an issue", depot, create_reverse(sequence)).unwrap();
                self.issues.remove(&(depot, sequence));
            }
            21 | 22 => {
                let count = self.rng.random_range(0..=references.len());
                self.apply_operation("confirmation", Operation::ConfirmHouseholds(references[..count].into()));
                self.take_settled_changes();
            }
            23 => {
                let reference = references.into_iter().choose(&mut self.rng);
                self.apply_operation("revocation", Operation::RevokeHouseholds(Vec::from_iter(reference)));
                self.return_persons();
            }
            24 if self.rng.random_bool(0.3) => {
                let since = self.fixture.ledger.date().subtract_days(self.get_day_in_period());
                if self.apply_operation("undo-depots", Operation::UndoDepots { depots: vec![depot], since }) {
                    self.issues.retain(|&(other, _), _| other != depot);
                    self.return_persons();
                    self.repeat_reversed_changes(depot, since);
                }
            }
            25 if !self.households.is_empty() => {
                if self.changes.iter().any(|change| change.source == Some(card)) {
                    return;
                }
                let persons = self.create_persons(1);
                self.move_persons(&persons, Some(card));
                let operation = self.fixture.create_resizing(card, self.households[&card].len(), Some(depot));
                let operation = serde_json::from_value(operation).unwrap();
                assert!(self.apply_operation("birth and move", operation));
            }
            _ => {
                let quantity = self.rng.random_range(1..=SHARE * self.households[&card].len());
                self.issue_goods(depot, card, quantity);
            }
        }
    }

    fn get_day_in_period(&self) -> u16 {
        self.fixture.ledger.date().count_days_since(self.fixture.get_date(0)) % PERIOD_DAYS
    }

    /// Assigns each unit of each issue to a person by augmenting paths.
    fn assert_no_share_collected_twice(&self) {
        let sharers = Vec::from_iter(self.issues.values().map(|(_, sharers)| sharers));
        let mut units_by_person = vec![Vec::new(); self.person_count];
        for (index, (entry_id, (quantity, _))) in self.issues.iter().enumerate() {
            for _ in 0..*quantity {
                let is_assigned = assign_unit(index, &sharers, &mut units_by_person, &mut BTreeSet::new());
                assert!(
                    is_assigned,
                    "issue {entry_id:?} exceeds the shares of {:?}: {:?}",
                    sharers[index], self.issues
                );
            }
        }
        for (&card, members) in &self.households {
            assert_eq!(usize::from(self.fixture.ledger.get_household(card).size), members.len(), "card {card}");
        }
    }

    /// Every household takes all that any depot will give it.
    fn drain_allowances(&mut self) {
        for card in Vec::from_iter(self.households.keys().copied()) {
            for quantity in (0..12).rev().map(|exponent| 1 << exponent) {
                self.issue_goods(card as u16 % DEPOT_COUNT, card, quantity);
            }
        }
        self.assert_no_share_collected_twice();
        if !std::mem::take(&mut self.has_lost_persons) {
            let total: usize = self.issues.values().map(|(quantity, _)| quantity).sum();
            assert_eq!(total, SHARE * self.households.values().flatten().count(), "a share was lost");
            *self.applied_counts.entry("complete period").or_default() += 1;
        }
        self.issues.clear();
    }
}

/// `units_by_person` has the index of an issue for each unit that a person has got.
fn assign_unit(
    issue_index: usize,
    sharers: &[&BTreeSet<Person>],
    units_by_person: &mut [Vec<usize>],
    visited_issues: &mut BTreeSet<usize>,
) -> bool {
    if !visited_issues.insert(issue_index) {
        return false;
    }
    if let Some(&person) = sharers[issue_index].iter().find(|&&person| units_by_person[person].len() < SHARE) {
        units_by_person[person].push(issue_index);
        return true;
    }
    for &person in sharers[issue_index] {
        for unit_index in 0..SHARE {
            if assign_unit(units_by_person[person][unit_index], sharers, units_by_person, visited_issues) {
                units_by_person[person][unit_index] = issue_index;
                return true;
            }
        }
    }
    false
}

#[test]
fn no_registered_share_is_collected_twice_or_lost() {
    let mut applied_counts = BTreeMap::<_, usize>::new();
    for seed in list_seeds(12) {
        println!("seed {seed}");
        let mut valley = Valley::new(seed);
        for _ in 0..PERIOD_COUNT {
            for day_index in 1..=PERIOD_DAYS {
                // A late issue counts as earlier than every change of its date, so the paper is the day's first event.
                if let Some(&card) = valley.households.keys().choose(&mut valley.rng).filter(|_| day_index % 3 == 0) {
                    let new_card = valley.rng.random_range(0..40);
                    valley.issue_on_paper(day_index % DEPOT_COUNT, card, new_card);
                }
                for _ in 0..valley.rng.random_range(0..12) {
                    valley.run_step();
                    valley.assert_no_share_collected_twice();
                }
                if day_index == PERIOD_DAYS {
                    valley.drain_allowances();
                }
                valley.fixture.advance_days(1);
            }
        }
        valley.applied_counts.into_iter().for_each(|(name, count)| *applied_counts.entry(name).or_default() += count);
    }
    println!("{applied_counts:?}");
    assert!(applied_counts.len() == 13 && applied_counts.values().all(|&count| count > 0), "{applied_counts:?}");
}
