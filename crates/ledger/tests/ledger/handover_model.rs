//! The effect of a handover on allowances depends neither on when it is booked nor on its kind of entry.
//!
//! The truth is what each person has physically got, and households share their goods evenly. Each seeded history is booked
//! twice: once promptly, and once with late, dated and offline issues that commit days later, after splits, merges and
//! officers' changes, and with true answers to the node's questions.

use std::collections::BTreeMap;

use rand::{
    Rng, SeedableRng,
    seq::{IndexedRandom, IteratorRandom},
};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use slotledger_ledger::{
    EncodedEntry, GenesisParameters, MovementKind, OfflinePreview, PrepareError, RULE_VERSION, Registration,
};

use crate::{
    fixture::{Fixture, create_issue, create_parameters, create_reverse, list_seeds},
    valley::{Valley, merge_fields},
};

/// Every share of it that a history can produce is an integer.
const SHARE: u64 = 60_u64.pow(5);
const PERIOD_DAYS: u16 = 7;
const MAX_SIZE: usize = 6;
const STEP_COUNT: usize = 60;
/// Paper and offline handovers take place there, and it is every household's home at first.
const HOME_DEPOT: u16 = 0;
const OTHER_DEPOT: u16 = 1;

/// What a person has got in the present period.
type Person = u64;

/// A handover that the delayed ledger has not booked yet.
enum Document {
    Offline(EncodedEntry),
    /// `move_count` is the number of moves in the history before it.
    Paper {
        request: Value,
        move_count: usize,
    },
}

struct History {
    rng: ChaCha8Rng,
    day_index: u16,
    households: BTreeMap<u64, Vec<Person>>,
    next_card: u64,
    /// The words by which a question names each move.
    moves: Vec<String>,
    prompt: Valley,
    delayed: Valley,
    documents: Vec<Document>,
    /// By kind, the handovers that were booked after a move, and the questions.
    event_counts: BTreeMap<String, usize>,
}

impl History {
    fn new(seed: u64, rule_version: u32) -> Self {
        let households = BTreeMap::from_iter([(1, 6), (2, 4), (3, 2)].map(|(card, size)| (card, vec![0; size])));
        let create_registration = |(&card, persons): (&u64, &Vec<Person>)| Registration {
            card: card.into(),
            size: persons.len() as u8,
            home_depot: Some(HOME_DEPOT),
        };
        let registrations = Vec::from_iter(households.iter().map(create_registration));
        let mut parameters =
            GenesisParameters { rule_version, households: registrations.into(), ..create_parameters() };
        let rice = &mut parameters.catalog.items[0];
        (rice.household_limit, rice.period_days, rice.opening_stock) = (Some(SHARE), Some(PERIOD_DAYS), 1000 * SHARE);
        let mut fixture = Fixture::from_parameters(parameters);
        fixture.apply_operation(json!({"update": {"set_registration": {"is_enabled": true}}}));
        fixture.apply_operation(json!({"update": {"set_offline_counter": {"is_enabled": true}}}));
        fixture.apply_operation(json!({"update": {"set_late_issues": {"is_home_depot_only": true}}}));
        Self {
            rng: ChaCha8Rng::seed_from_u64(seed),
            day_index: 0,
            households,
            next_card: 4,
            moves: Vec::new(),
            prompt: fixture.clone().into(),
            delayed: fixture.into(),
            documents: Vec::new(),
            event_counts: BTreeMap::new(),
        }
    }

    fn get_home_depot(&self, card: u64) -> u16 {
        self.prompt.fixture.ledger.get_household(card).home_depot.unwrap()
    }

    /// Returns what `persons` may still get together.
    fn sum_remaining(persons: &[Person]) -> u64 {
        (SHARE * persons.len() as u64).saturating_sub(persons.iter().sum())
    }

    /// The members of `card` pool their goods and `quantity`. Returns `false` if the shares would be no integers.
    fn share_goods(&mut self, card: u64, quantity: u64) -> bool {
        let persons = self.households.get_mut(&card).unwrap();
        let (sum, size) = (persons.iter().sum::<u64>() + quantity, persons.len() as u64);
        sum.is_multiple_of(size).then(|| persons.fill(sum / size)).is_some()
    }

    /// Commits `request` in both ledgers, and returns its sequence numbers.
    fn commit_in_both(&mut self, depot: u16, request: &Value) -> [u64; 2] {
        [&mut self.prompt, &mut self.delayed].map(|valley| valley.apply_request(depot, request.clone()))
    }

    fn hand_over(&mut self, card: u64) {
        let remaining = Self::sum_remaining(&self.households[&card]);
        let quantity = remaining / *[1, 2, 3].choose(&mut self.rng).unwrap();
        if quantity == 0 || !self.share_goods(card, quantity) {
            return;
        }
        let (request, date) = (create_issue(card, quantity), self.prompt.fixture.get_date(self.day_index));
        if self.get_home_depot(card) != HOME_DEPOT || self.rng.random_bool(0.25) {
            self.commit_in_both(OTHER_DEPOT, &request);
            return;
        }
        let fields = match self.rng.random_range(0..3) {
            0 => json!({"kind": "late_issue", "issued_on": date}),
            1 => json!({"occurred_on": date}),
            _ => json!({"is_offline": true}),
        };
        self.prompt.apply_request(HOME_DEPOT, request.clone());
        let request = merge_fields(request, fields);
        self.documents.push(match request["is_offline"].is_boolean() {
            false => Document::Paper { request, move_count: self.moves.len() },
            true => {
                let mut preview = OfflinePreview::new(&self.delayed.fixture.ledger, HOME_DEPOT, date);
                let entry = preview.prepare_entry(&serde_json::from_value(request).unwrap(), &[][..]);
                // The next offline entry gets another tag.
                self.delayed.fixture.commit_entries([]);
                Document::Offline(entry.unwrap().unwrap())
            }
        });
    }

    /// Moves persons from `card` to `target`, which may be a new card. Returns the sequence numbers.
    fn move_persons(&mut self, card: u64, target: u64) -> Option<[u64; 2]> {
        let (source_size, target_size) =
            (self.households[&card].len(), self.households.get(&target).map_or(0, Vec::len));
        let size = self.rng.random_range(1..=source_size);
        let sum =
            self.households[&card][0] * size as u64 + self.households.get(&target).into_iter().flatten().sum::<u64>();
        let text = format!("{size} person{} moved from card {card} to card {target}", if size == 1 { "" } else { "s" });
        let is_possible = if target_size == 0 { size < source_size } else { target_size + size <= MAX_SIZE };
        if card == target
            || !is_possible
            || self.moves.contains(&text)
            || self.moves.len() >= 24
            || !sum.is_multiple_of((target_size + size) as u64)
        {
            return None;
        }
        let (kind, depot) = match target_size {
            0 => ("split_household", HOME_DEPOT),
            _ => ("merge_household", self.get_home_depot(target)),
        };
        let persons = self.households.get_mut(&card).unwrap().split_off(source_size - size);
        self.households.entry(target).or_default().extend(persons);
        self.households.retain(|_, persons| !persons.is_empty());
        self.share_goods(target, 0);
        self.moves.push(text);
        Some(self.commit_in_both(depot, &json!({"kind": kind, "household": card, "new_card": target, "size": size})))
    }

    /// A household splits, its new card collects, and the supervisor reverses the split.
    fn split_and_return(&mut self, card: u64) {
        let new_card = self.next_card;
        let Some(sequences) = self.move_persons(card, new_card) else { return };
        self.next_card += 1;
        if self.rng.random() {
            return;
        }
        self.hand_over(new_card);
        let persons = [card, new_card].map(|card| self.households[&card].clone()).concat();
        if !persons.iter().sum::<u64>().is_multiple_of(persons.len() as u64) {
            return;
        }
        let size = self.households.remove(&new_card).unwrap().len();
        self.households.insert(card, persons);
        self.share_goods(card, 0);
        let noun = if size == 1 { "person" } else { "persons" };
        self.moves.push(format!("{size} {noun} went back from card {new_card} to card {card}"));
        for (valley, sequence) in [&mut self.prompt, &mut self.delayed].into_iter().zip(sequences) {
            valley.apply_request(HOME_DEPOT, create_reverse(sequence));
        }
    }

    /// Books one of the documents. Fails if the ledger rejects it or finds an excess, because every handover was within the shares.
    fn book_document(&mut self) -> Result<(), String> {
        let entry = match self.documents.swap_remove(self.rng.random_range(0..self.documents.len())) {
            Document::Offline(entry) => {
                *self.event_counts.entry("offline".to_owned()).or_default() += 1;
                entry
            }
            Document::Paper { request, move_count } => self.prepare_paper(request, move_count),
        };
        self.delayed.queue_entry(HOME_DEPOT, entry.clone());
        let execution = self.delayed.commit_queue(HOME_DEPOT);
        match execution.outcomes[0].is_applied()
            && execution.movements.iter().all(|it| it.kind != MovementKind::OverAllowance)
        {
            true => Ok(()),
            false => Err(format!("{entry:?} gives {:?} and {:?}", execution.outcomes, execution.movements)),
        }
    }

    /// Returns the entry for the paper of a handover after `move_count` moves, with a true answer to any question.
    fn prepare_paper(&mut self, mut request: Value, move_count: usize) -> EncodedEntry {
        // The manual tells a clerk to book an earlier period's goods as a late issue.
        let period_start = self.prompt.fixture.get_date(self.day_index - self.day_index % PERIOD_DAYS).to_string();
        if request["occurred_on"].as_str().is_some_and(|date| *date < *period_start) {
            let date = request["occurred_on"].take();
            request = merge_fields(request, json!({"kind": "late_issue", "issued_on": date}));
        }
        if move_count < self.moves.len() {
            *self.event_counts.entry(request["kind"].as_str().unwrap().to_owned()).or_default() += 1;
        }
        let question = match self.delayed.prepare_entry(HOME_DEPOT, &request) {
            Err(PrepareError::Question(question)) => question,
            result => return result.unwrap(),
        };
        *self.event_counts.entry(question.code).or_default() += 1;
        let names_card = |text: &&String| {
            text.split(" card ").skip(1).any(|it| it.split(' ').next() == Some(&request["household"].to_string()))
        };
        let previous_move = self.moves[..move_count].iter().rfind(names_card);
        let next_move = self.moves[move_count..].iter().find(names_card);
        let is_true = |label: &str| {
            let (previous_text, next_text) = match label.strip_prefix("After ") {
                Some(text) => text.split_once(", and before ").map_or((Some(text), None), |(a, b)| (Some(a), Some(b))),
                None => (None, label.strip_prefix("Before ")),
            };
            [(previous_text, previous_move), (next_text, next_move)]
                .into_iter()
                .all(|(text, true_move)| text.is_none() || text == true_move.map(String::as_str))
        };
        let answers = Vec::from_iter(question.answers.into_iter().filter(|answer| is_true(&answer.label)));
        assert_eq!(answers.len(), 1, "{request} after {previous_move:?}: {answers:?}");
        self.delayed.prepare_entry(HOME_DEPOT, &merge_fields(request, &answers[0].fields)).unwrap()
    }

    fn apply_operation(&mut self, operation: &Value) {
        self.prompt.fixture.apply_operation(operation.clone());
        self.delayed.fixture.apply_operation(operation.clone());
    }

    fn run_step(&mut self) -> Result<(), String> {
        let [card, other_card] = [(); 2].map(|()| *self.households.keys().choose(&mut self.rng).unwrap());
        match self.rng.random_range(0..20) {
            0..7 => self.hand_over(card),
            7..10 => self.split_and_return(card),
            10..13 => _ = self.move_persons(card, other_card),
            13 => {
                let home_depot = self.rng.random_range(HOME_DEPOT..=OTHER_DEPOT);
                self.apply_operation(
                    &json!({"update": {"register_households": {"card": card, "home_depot": home_depot}}}),
                );
            }
            14..16 if !self.documents.is_empty() => self.book_document()?,
            _ => {
                self.day_index += 1;
                self.prompt.fixture.advance_days(1);
                self.delayed.fixture.advance_days(1);
                if self.day_index.is_multiple_of(PERIOD_DAYS) {
                    self.households.values_mut().for_each(|persons| persons.fill(0));
                }
            }
        }
        Ok(())
    }

    /// Compares each card of `valley` with what its persons have got.
    fn compare_cards(&self, name: &str, valley: &Valley) -> Result<(), String> {
        self.households.iter().try_for_each(|(&card, persons)| {
            let (actual, expected) = (valley.fixture.get_rice_allowance(card).remaining, Self::sum_remaining(persons));
            let describe = || format!("card {card} has {actual} left when booked {name}, expected {expected}");
            (actual == expected).then_some(()).ok_or_else(describe)
        })
    }

    fn run_steps(&mut self) -> Result<(), String> {
        for step_index in 1..=STEP_COUNT {
            self.run_step()?;
            self.compare_cards("promptly", &self.prompt)?;
            while step_index.is_multiple_of(15) && !self.documents.is_empty() {
                self.book_document()?;
            }
            if self.documents.is_empty() {
                self.compare_cards("late", &self.delayed)?;
            }
        }
        Ok(())
    }
}

#[test]
fn allowances_do_not_depend_on_when_or_how_a_handover_is_booked() {
    let mut event_counts = BTreeMap::<_, usize>::new();
    for seed in list_seeds(60) {
        let mut history = History::new(seed, RULE_VERSION);
        assert_eq!(history.run_steps(), Ok(()), "seed {seed}");
        history.event_counts.into_iter().for_each(|(name, count)| *event_counts.entry(name).or_default() += count);
    }
    println!("{event_counts:?}");
    assert!(event_counts.len() == 4 && event_counts.values().all(|&count| count >= 20), "{event_counts:?}");
}

#[test]
fn model_finds_the_wrong_allowances_of_rule_version_4() {
    let errors = Vec::from_iter((0..20).filter_map(|seed| History::new(seed, 4).run_steps().err()));
    println!("{} of 20 histories fail", errors.len());
    assert!(errors.iter().any(|error| error.contains("booked late")), "{errors:?}");
    assert!(!errors.iter().any(|error| error.contains("booked promptly")), "{errors:?}");
}
