//! A count with `book_quantity` either gives the true stock or is refused at admission.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use slotledger_ledger::{CountConflict, Date, Movement};

use crate::counts::get_count_sequence;
use crate::fixture::Fixture;

/// Depot 0, with the movements that its node stores.
struct Depot {
    fixture: Fixture,
    history: Vec<(u64, Date, Vec<Movement>)>,
}

fn create_count(quantity: u64, book_quantity: u64) -> Value {
    json!({"kind": "count", "item": "rice", "quantity": quantity, "book_quantity": book_quantity})
}

fn create_movement(change: i64) -> Value {
    json!({"kind": if change > 0 { "receive" } else { "write_off" }, "item": "rice", "quantity": change.abs()})
}

impl Depot {
    fn new() -> Self {
        Self { fixture: Fixture::new(), history: Vec::new() }
    }

    fn get_stock(&self) -> u64 {
        self.fixture.get_stock(0, "rice")
    }

    fn apply_request(&mut self, request: Value) {
        let execution = self.fixture.submit_request(0, request);
        assert!(execution.outcomes[0].is_applied());
        self.history.push((execution.sequences[0], self.fixture.ledger.date(), execution.movements));
    }

    fn check_count(&self, pending_requests: &[Value], count: &Value, has_history: bool) -> Result<(), CountConflict> {
        let (ledger, entry) = (&self.fixture.ledger, self.fixture.resolve_request(count.clone()));
        let mut search = ledger.start_book_search(0, &entry).unwrap();
        for (sequence, date, movements) in self.history.iter().rev().filter(|_| has_history) {
            if !search.is_found() {
                search.add_entry(*sequence, *date, movements);
            }
        }
        let pending_entries = pending_requests.iter().map(|request| self.fixture.resolve_request(request.clone()));
        ledger.check_later_counts(0, &Vec::from_iter(pending_entries), &entry, Some(&search))
    }
}

#[test]
fn book_quantity_from_before_a_count_either_replaces_it_or_conflicts() {
    // The ledger shows 100,000, 99,950, 99,940 after the count, then 99,930 and 99,920.
    for (age_days, book_quantity, has_conflict) in [
        (7, 100_000, false),
        (8, 100_000, true),
        (35, 100_000, true),
        (36, 100_000, true),
        (400, 100_000, true),
        (35, 99_950, false),
        (36, 99_950, true),
        (8, 99_940, false),
        (36, 99_940, false),
        (36, 99_930, false),
        (400, 99_930, false),
        (400, 99_920, false),
    ] {
        let mut depot = Depot::new();
        depot.apply_request(create_movement(-50));
        depot.apply_request(create_count(99_940, 99_950));
        depot.fixture.advance_days(age_days);
        depot.apply_request(create_movement(-10));
        depot.apply_request(create_movement(-10));
        let shortage = if book_quantity > 99_940 { 10 } else { 0 };
        let count = create_count(book_quantity - shortage, book_quantity);
        assert_eq!(
            depot.check_count(&[], &count, true).err().map(get_count_sequence),
            has_conflict.then_some(depot.history[1].0),
            "{book_quantity} after {age_days} days"
        );
        if !has_conflict {
            depot.apply_request(count);
            assert_eq!(depot.get_stock(), 99_920, "{book_quantity} after {age_days} days");
        }
    }
}

#[test]
fn book_quantity_within_a_joined_range_conflicts_unless_the_ledger_has_shown_it() {
    let mut depot = Depot::new();
    depot.apply_request(create_movement(-5));
    depot.apply_request(create_count(100_495, 99_995));
    // The stock falls from 100,495 to 99,795 and skips 100,000.
    (0..100).for_each(|_| depot.apply_request(create_movement(-7)));
    for has_history in [true, false] {
        let result = depot.check_count(&[], &create_count(100_500, 100_000), has_history);
        assert!(matches!(result, Err(CountConflict::OutdatedBookQuantity { sequence: 1, .. })), "{result:?}");
    }
    assert_eq!(depot.check_count(&[], &create_count(100_005, 100_005), true), Ok(()));
}

#[test]
fn book_quantity_that_was_shown_before_and_after_a_surplus_conflicts() {
    let (mut depot, count) = (Depot::new(), create_count(100_010, 100_000));
    depot.apply_request(count.clone());
    assert!(depot.check_count(&[create_movement(-10), create_movement(-5)], &count, true).is_err());
    for change in [-10, -5] {
        depot.apply_request(create_movement(change));
        let result = depot.check_count(&[], &count, true);
        assert!(matches!(result, Err(CountConflict::AmbiguousBookQuantity { sequence: 0, .. })), "{result:?}");
    }
    assert_eq!(depot.check_count(&[], &create_count(99_990, 99_995), true), Ok(()));
}

#[test]
fn book_quantity_may_include_pending_entries() {
    let mut depot = Depot::new();
    depot.apply_request(create_count(99_990, 100_000));
    depot.fixture.advance_days(36);
    assert_eq!(depot.check_count(&[create_movement(50)], &create_count(100_030, 100_040), true), Ok(()));
}

#[test]
fn every_admitted_count_gives_the_physical_stock() {
    let (mut admitted_count, mut refused_count) = (0, 0);
    for seed in 0..200 {
        let (mut rng, mut depot) = (ChaCha8Rng::seed_from_u64(seed), Depot::new());
        // Goods vanish only here, so every count from any reading must give the same result.
        let mut shelf_quantity = depot.get_stock().strict_add_signed(rng.random_range(-300..300));
        let (mut readings, mut levels) = (Vec::new(), vec![depot.get_stock()]);
        for _ in 0..150 {
            readings.push((depot.get_stock(), shelf_quantity, levels.len() - 1));
            match rng.random_range(0..40) {
                0 => depot.fixture.advance_days(rng.random_range(1..45)),
                1..=3 => {
                    let first_index = if rng.random() { 0 } else { readings.len().saturating_sub(3) };
                    let (book_quantity, quantity, level_index) =
                        readings[rng.random_range(first_index..readings.len())];
                    // A figure that the ledger has shown again means the later time.
                    if levels[level_index + 1..].contains(&book_quantity) {
                        continue;
                    }
                    let count = create_count(quantity, book_quantity);
                    if depot.check_count(&[], &count, seed % 4 > 0).is_err() {
                        assert_ne!(book_quantity, depot.get_stock(), "seed {seed}");
                        refused_count += 1;
                        continue;
                    }
                    admitted_count += 1;
                    depot.apply_request(count);
                    assert_eq!(depot.get_stock(), shelf_quantity, "seed {seed}");
                }
                _ => {
                    let change = rng.random_range(1..60) * if rng.random() { 1 } else { -1 };
                    shelf_quantity = shelf_quantity.strict_add_signed(change);
                    depot.apply_request(create_movement(change));
                }
            }
            if levels.last() != Some(&depot.get_stock()) {
                levels.push(depot.get_stock());
            }
        }
    }
    assert!(
        admitted_count > 2 * refused_count && refused_count > 50,
        "{admitted_count} admitted, {refused_count} refused"
    );
}
