//! A count with `book_quantity` either gives the true stock or is refused at admission.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use slotledger_ledger::CountConflict;

use crate::counts::get_count_sequence;
use crate::depot::Depot;
use crate::fixture::{Fixture, create_issue, create_reverse};

fn create_count(quantity: u64, book_quantity: u64) -> Value {
    json!({"kind": "count", "item": "rice", "quantity": quantity, "book_quantity": book_quantity})
}

fn create_movement(change: i64) -> Value {
    json!({"kind": if change > 0 { "receive" } else { "write_off" }, "item": "rice", "quantity": change.abs()})
}

impl Depot {
    fn get_stock(&self) -> u64 {
        self.fixture.get_stock(0, "rice")
    }

    fn check_count(&self, pending_requests: &[Value], count: &Value, has_history: bool) -> Result<(), CountConflict> {
        self.check_request(pending_requests, count, if has_history { 0 } else { self.history.len() })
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
            has_conflict.then_some(depot.history[1].sequence),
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
    (0..100).for_each(|_| _ = depot.apply_request(create_movement(-7)));
    let result = depot.check_count(&[], &create_count(100_500, 100_000), true);
    assert!(matches!(result, Err(CountConflict::OutdatedBookQuantity { sequence: 1, .. })), "{result:?}");
    assert_eq!(depot.check_count(&[], &create_count(100_500, 100_000), false), Err(CountConflict::UnknownBookQuantity));
    assert_eq!(depot.check_count(&[], &create_count(100_005, 100_005), true), Ok(()));
}

#[test]
fn book_quantity_that_the_ledger_has_never_shown_conflicts() {
    let (mut depot, pending_requests) = (Depot::new(), [create_movement(-7)]);
    depot.apply_request(create_movement(-50));
    for (book_quantity, is_shown) in [(100_000, true), (99_950, true), (99_943, true), (99_990, false), (100, false)] {
        for quantity in [book_quantity, book_quantity - 10] {
            let expected = is_shown.then_some(()).ok_or(CountConflict::ForeignBookQuantity { stock: 99_943 });
            assert_eq!(depot.check_count(&pending_requests, &create_count(quantity, book_quantity), true), expected);
        }
    }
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
fn book_quantity_that_recurs_across_a_count_conflicts_unless_after_sequence_excludes_that_count() {
    // The stock returns to 100,000 after a count of -100, and then stays there or falls.
    for (earlier_change, later_change) in [(0, 0), (-50, 0), (-50, -10)] {
        let mut depot = Depot::new();
        let apply_change =
            |depot: &mut Depot, change| (change != 0).then(|| depot.apply_request(create_movement(change)));
        apply_change(&mut depot, earlier_change);
        let sequence = depot.apply_request(create_count(depot.get_stock() - 100, depot.get_stock()));
        apply_change(&mut depot, 100 - earlier_change);
        apply_change(&mut depot, later_change);
        let mut count = create_count(99_900, 100_000);
        let expected = CountConflict::AmbiguousBookQuantity { sequence, date: depot.fixture.ledger.date() };
        assert_eq!(depot.check_count(&[], &count, true), Err(expected));
        assert!(depot.check_count(&[], &count, false).is_err());
        count["after_sequence"] = sequence.into();
        assert_eq!(depot.check_count(&[], &count, true), Ok(()));
        depot.fixture.advance_days(8);
        assert_eq!(depot.check_count(&[], &create_count(99_990, 100_000), true), Ok(()));
    }
}

#[test]
#[should_panic(expected = "known bug: old book quantity that recurs")]
fn book_quantity_that_is_older_than_7_days_and_recurs_does_not_repeat_a_count() {
    let (mut depot, old_count) = (Depot::new(), create_count(99_900, 100_000));
    depot.apply_request(create_movement(-50));
    depot.apply_request(create_count(99_850, 99_950));
    depot.apply_request(create_movement(150));
    depot.fixture.advance_days(8);
    if depot.check_count(&[], &old_count, true).is_ok() {
        depot.apply_request(old_count);
    }
    assert_eq!(depot.get_stock(), 100_000, "known bug: old book quantity that recurs");
}

#[test]
fn count_conflicts_with_a_late_issue_or_a_reversal_since_its_book_quantity() {
    let late_issue =
        json!({"kind": "late_issue", "item": "rice", "quantity": 20, "household": 1, "issued_on": "2027-03-01"});
    for request in [late_issue, create_reverse(0)] {
        let mut depot = Depot::new();
        depot.apply_request(create_movement(20));
        let count = create_count(100_000, 100_020);
        let expected = Err(CountConflict::BackdatedEntry { sequence: 1, date: depot.fixture.ledger.date() });
        assert_eq!(depot.check_count(std::slice::from_ref(&request), &count, true), expected);
        depot.apply_request(request);
        assert_eq!(depot.check_count(&[], &count, true), expected);
    }
}

#[test]
fn matching_count_conflicts_with_a_late_issue_since_its_book_quantity() {
    let mut depot = Depot::new();
    let sequence = depot.apply_request(
        json!({"kind": "late_issue", "item": "rice", "quantity": 20, "household": 1, "issued_on": "2027-03-01"}),
    );
    let expected = CountConflict::BackdatedEntry { sequence, date: depot.fixture.ledger.date() };
    assert_eq!(depot.check_count(&[], &create_count(100_000, 100_000), true), Err(expected));
}

#[test]
fn matching_count_passes_a_reversal_since_its_book_quantity() {
    let mut depot = Depot::new();
    let receipt = depot.apply_request(create_movement(40));
    for request in [create_movement(-7), create_reverse(receipt), create_movement(40)] {
        depot.apply_request(request);
    }
    assert_eq!(depot.check_count(&[], &create_count(100_040, 100_040), true), Ok(()));
}

#[test]
fn count_conflicts_with_a_reversal_in_a_gap_unless_after_sequence_follows_it() {
    let (mut depot, mut count) = (Depot::new(), create_count(100_000, 100_500));
    let mistake = depot.apply_request(create_movement(500));
    let sequence = depot.apply_request(create_reverse(mistake));
    depot.apply_request(create_movement(500));
    for (after_sequence, expected) in [(None, Err(sequence)), (Some(mistake), Err(sequence)), (Some(sequence), Ok(()))]
    {
        count["after_sequence"] = after_sequence.into();
        assert_eq!(depot.check_count(&[], &count, false).map_err(get_count_sequence), expected);
    }
}

#[test]
fn book_quantity_from_a_gap_conflicts_with_a_later_reversal_and_an_evicted_count() {
    let (mut depot, count) = (Depot::new(), create_count(100_000, 100_500));
    let mistake = depot.apply_request(create_movement(500));
    depot.apply_request(create_movement(7));
    let sequence = depot.apply_request(create_reverse(mistake));
    depot.apply_request(create_movement(493));
    assert_eq!(depot.check_request(&[], &count, 2).map_err(get_count_sequence), Err(sequence));

    let (mut depot, count) = (Depot::new(), create_count(100_200, 100_000));
    (0..10).for_each(|_| _ = depot.apply_request(create_count(100_200, depot.get_stock())));
    depot.apply_request(create_movement(-200));
    assert!(matches!(depot.check_count(&[], &count, false), Err(CountConflict::AmbiguousBookQuantity { .. })));
}

#[test]
fn count_conflicts_with_a_reversal_in_a_gap_that_the_undo_log_has_evicted_too() {
    let (mut depot, mut count) = (Depot::new(), create_count(100_000, 100_500));
    let mistake = depot.apply_request(create_movement(500));
    depot.apply_request(create_reverse(mistake));
    let sequence = depot.apply_request(create_movement(500));
    let receipt = serde_json::from_value(json!({"kind": "receive", "item": "diesel", "quantity": 1})).unwrap();
    let execution = depot.fixture.commit_requests(0, &vec![receipt; 6000]);
    depot.store_entries(&execution);
    for (after_sequence, expected) in [(None, Err(sequence)), (Some(mistake), Err(sequence)), (Some(sequence), Ok(()))]
    {
        count["after_sequence"] = after_sequence.into();
        assert_eq!(depot.check_request(&[], &count, 3).map_err(get_count_sequence), expected);
    }
}

#[test]
fn count_conflicts_with_a_pending_reversal_that_only_a_pending_count_would_reject() {
    let mut depot = Depot::new();
    let mistake = depot.apply_request(create_movement(500));
    let (count, date) = (create_count(100_000, 100_500), depot.fixture.ledger.date());
    let result = depot.check_count(&[count.clone(), create_reverse(mistake)], &count, true);
    assert_eq!(result, Err(CountConflict::BackdatedEntry { sequence: 2, date }));
}

#[test]
fn book_quantity_that_recurs_conflicts_under_a_wrong_date_too() {
    let (mut depot, count) = (Depot::new(), create_count(100_000, 100_500));
    let mistake = depot.apply_request(create_movement(500));
    depot.apply_request(create_reverse(mistake));
    depot.apply_request(create_movement(500));
    depot.fixture.set_day(365);
    assert!(matches!(depot.check_count(&[], &count, true), Err(CountConflict::AmbiguousBookQuantity { .. })));
}

#[test]
fn count_passes_an_entry_that_was_booked_and_reversed_since_its_book_quantity() {
    let (mut depot, count) = (Depot::new(), create_count(99_990, 100_000));
    depot.apply_request(create_issue(1, 5));
    let reversal = create_reverse(depot.apply_request(create_issue(2, 7)));
    assert_eq!(depot.check_count(std::slice::from_ref(&reversal), &count, true), Ok(()));
    depot.apply_request(reversal);
    assert_eq!(depot.check_count(&[], &count, true), Ok(()));
}

#[test]
fn count_conflicts_with_a_count_from_a_later_book_quantity_that_has_another_result() {
    let mut depot = Depot::new();
    depot.apply_request(create_movement(-50));
    let sequence = depot.apply_request(create_count(99_840, 99_950));
    let expected = CountConflict::NewerCount { sequence, date: depot.fixture.ledger.date() };
    assert_eq!(depot.check_count(&[], &create_count(99_990, 100_000), true), Err(expected));
    assert_eq!(depot.check_count(&[], &create_count(99_890, 100_000), true), Ok(()));
    assert_eq!(depot.check_count(&[], &create_count(99_900, 99_950), true), Ok(()));
}

#[test]
fn count_conflicts_with_a_pending_count_that_the_log_will_evict() {
    let counts = Vec::from_iter((0..10).map(|index| create_count(99_500 - index, 100_000)));
    assert_eq!(Depot::new().check_count(&counts[..8], &counts[8], true), Ok(()));
    assert!(Depot::new().check_count(&counts[..9], &counts[9], true).is_err());
}

#[test]
fn admitted_count_that_waits_until_it_cannot_replace_another_is_rejected() {
    for wait_days in [8, 40] {
        let (mut depot, count) = (Depot::new(), create_count(99_900, 100_000));
        depot.apply_request(create_movement(-50));
        depot.apply_request(create_count(99_850, 99_950));
        assert_eq!(depot.check_count(&[], &count, true), Ok(()));
        depot.fixture.advance_days(wait_days);
        depot.fixture.assert_rejected(0, count, "outdated_book_quantity");
    }
}

#[test]
fn count_conflicts_with_a_count_of_the_first_rule_version() {
    let (mut depot, count) = (Depot::from(Fixture::with_released_rules()), create_count(99_990, 100_000));
    depot.apply_request(count.clone());
    for _ in 0..2 {
        for has_history in [true, false] {
            assert!(depot.check_count(&[], &count, has_history).is_err());
            assert_eq!(depot.check_count(&[], &create_count(99_980, 99_990), has_history), Ok(()));
        }
        depot.fixture.announce_latest_rules();
    }
}

#[test]
fn search_passes_stock_that_officers_have_moved_to_the_depot() {
    for submitting_depot in [0, 1] {
        let mut depot = Depot::new();
        depot.fixture.suspend_depots(&[6]).unwrap();
        depot.apply_request(create_count(99_990, 100_000));
        depot.apply_request(create_movement(-5));
        depot.apply_request(create_movement(-5));
        let operation = serde_json::from_value(json!({"move_stock": {"from": 6, "to": 0}})).unwrap();
        let proposal = depot.fixture.sign_proposal(depot.fixture.create_proposal(operation), &[0, 1]);
        let execution = depot.fixture.commit_requests(submitting_depot, &proposal.to_requests().unwrap());
        if submitting_depot == 0 {
            depot.store_entries(&execution);
        }
        depot.apply_request(create_movement(-5));
        for book_quantity in [99_985, 99_980, 199_980] {
            assert_eq!(depot.check_count(&[], &create_count(book_quantity - 3, book_quantity), true), Ok(()));
        }
    }
}

#[test]
fn search_finds_a_recent_book_quantity_behind_any_number_of_entries() {
    let mut depot = Depot::new();
    depot.apply_request(create_count(99_990, 100_000));
    let write_off = serde_json::from_value(create_movement(-1)).unwrap();
    let execution = depot.fixture.commit_requests(0, &vec![write_off; 60_000]);
    depot.store_entries(&execution);
    assert_eq!(depot.check_count(&[], &create_count(99_000, 99_005), true), Ok(()));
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
                    let mut count = create_count(quantity, book_quantity);
                    if depot.check_count(&[], &count, seed % 4 > 0).is_err() {
                        if book_quantity == depot.get_stock() {
                            // Only a figure that the ledger may have shown before can need after_sequence.
                            assert!(seed % 4 == 0 || levels[..level_index].contains(&book_quantity), "seed {seed}");
                            count["after_sequence"] = depot.history.last().map(|entry| entry.sequence).into();
                            assert_eq!(depot.check_count(&[], &count, seed % 4 > 0), Ok(()), "seed {seed}");
                        }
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
