//! What 49 of 150 depots can do to the register.

use std::ops::Range;

use serde_json::json;
use slotledger_ledger::{Card, Entry, HouseholdEntry, Outcome, Rejection};

use super::{create_fixture, create_merge, create_registration, create_split};
use crate::fixture::{Fixture, count_applied, create_issue};

const HOSTILE_DEPOTS: Range<u16> = 101..150;
const HOUSEHOLD_COUNT: u64 = 5000;

fn create_valley(daily_count: u32) -> Fixture {
    let mut fixture = Fixture::with_depot_count(150);
    for first_card in (0..HOUSEHOLD_COUNT).step_by(2500) {
        let lines = Vec::from_iter((first_card..first_card + 2500).map(|card| json!({"card": card, "size": 6})));
        fixture.apply_operation(json!({"register_households": lines}));
    }
    fixture.set_registration(json!({"is_enabled": true, "daily_count": daily_count}));
    fixture
}

/// Returns the entry `index` of `depot`, which cycles through the kinds with the longest cards.
fn create_entry(depot: u16, index: u64) -> (u16, Entry) {
    let create_card = |index: u64| {
        let digits = blake3::hash(&[u64::from(depot), index].map(u64::to_le_bytes).concat()).to_hex();
        format!("X{}", &digits[..27]).parse::<Card>().unwrap()
    };
    let source = (u64::from(depot) * 100 + index / 3) % HOUSEHOLD_COUNT;
    let entry = match index % 3 {
        0 => HouseholdEntry::Register { card: create_card(index), size: 15 },
        1 => HouseholdEntry::Split { source, new_card: create_card(index), size: 1 },
        _ => HouseholdEntry::Merge { source, new_card: create_card(index - 2), size: None },
    };
    (depot, Entry::Household(entry))
}

fn flood_register(fixture: &mut Fixture, indexes: Range<u64>) -> u64 {
    let entries = HOSTILE_DEPOTS.flat_map(|depot| indexes.clone().map(move |index| create_entry(depot, index)));
    count_applied(&fixture.commit_entries(entries))
}

#[test]
fn hostile_third_keeps_its_daily_quota_and_one_operation_undoes_it() {
    let mut fixture = create_valley(30);
    (0..50).for_each(|card| _ = fixture.assert_applied(0, create_issue(card * 100, 151)));
    fixture.assert_applied(0, create_registration("N-1", 3));
    let list_views = |fixture: &Fixture| {
        let households = Vec::from_iter((0..HOUSEHOLD_COUNT).map(|card| fixture.ledger.get_household(card)));
        (households, Vec::from_iter(fixture.ledger.iter_register(None)))
    };
    let expected_views = list_views(&fixture);
    for day_index in 0..3 {
        assert_eq!(flood_register(&mut fixture, day_index * 30..day_index * 30 + 300), 49 * 30);
        fixture.report_day(day_index as u16 + 1);
    }
    assert!(list_views(&fixture) != expected_views);
    fixture.apply_operation(json!({"undo_depots": {"depots": Vec::from_iter(HOSTILE_DEPOTS), "since": "2027-03-01"}}));
    assert!(list_views(&fixture) == expected_views);
    assert_eq!(fixture.ledger.iter_provisional_changes(None).count(), 1);
}

#[test]
fn hostile_third_without_a_daily_limit_stops_at_the_card_quota() {
    let mut fixture = create_valley(u32::MAX);
    let empty_size = fixture.ledger.to_snapshot().len();
    let counts = [0, 1, 2].map(|round| flood_register(&mut fixture, round * 2700..(round + 1) * 2700));
    let added_size = fixture.ledger.to_snapshot().len() - empty_size;
    println!("applied {counts:?}; the state grew by {added_size} bytes");
    // Each of these entries takes at least one of the 250,000 shared and 49 x 2,000 guaranteed records.
    assert!(counts[2] == 0 && counts.iter().sum::<u64>() <= 348_000 && added_size < 16 << 20);
    fixture.assert_rejected(149, create_registration(900_000, 1), "card_quota_exceeded");
    let entries = (0..900).map(|index| HouseholdEntry::Register { card: (900_000 + index).into(), size: 4 });
    assert_eq!(count_applied(&fixture.commit_entries(entries.map(|entry| (0, Entry::Household(entry))))), 900);
    fixture.assert_applied(0, create_issue(900_000, 200));
}

#[test]
fn changes_among_related_households_are_bounded_until_they_expire() {
    let mut fixture = create_fixture();
    for _ in 0..16 {
        fixture.assert_applied(0, create_merge(1, 2, Some(1)));
        fixture.assert_applied(0, create_merge(2, 1, Some(1)));
    }
    let outcomes = fixture.submit_request(1, create_split(1, 3, 1)).outcomes;
    assert_eq!(outcomes, [Outcome::Rejected(Rejection::TooManyHouseholdChanges(32))]);
    fixture.advance_days(140);
    fixture.assert_rejected(1, create_split(1, 3, 1), "too_many_household_changes");
    let full_size = fixture.ledger.to_snapshot().len();
    fixture.apply_operation(json!({"confirm_households": fixture.list_changes(&[1, 2])}));
    fixture.assert_applied(1, create_split(1, 3, 1));
    fixture.advance_days(3);
    assert!(fixture.ledger.to_snapshot().len() < full_size);
}
