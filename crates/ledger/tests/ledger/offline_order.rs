//! An offline issue that commits after splits, merges and their undoing has the effect that it would have had before them.

use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use slotledger_ledger::{
    Batch, Block, EncodedEntry, EntryRequest, Execution, GenesisParameters, MovementKind, OfflinePreview, Registration,
};

use crate::fixture::{Fixture, create_issue, create_parameters, create_reverse, list_seeds};

const HOUSEHOLD_COUNT: u64 = 4;
const CARD_COUNT: u64 = 8;
const OFFLINE_DEPOT: u16 = 0;
/// It registers the changes, and is the home of every household but the served one.
const CONNECTED_DEPOT: u16 = 1;
const SERVED_CARD: u64 = 0;
const PERIOD_DAYS: u16 = 30;

fn create_fixture(is_limit_per_household: bool) -> Fixture {
    let mut parameters = create_parameters();
    parameters.catalog.items[0].is_limit_per_household = is_limit_per_household;
    let create_registration =
        |card: u64| Registration { card: card.into(), size: 4, home_depot: Some(CONNECTED_DEPOT) };
    parameters = GenesisParameters {
        households: Vec::from_iter((0..HOUSEHOLD_COUNT).map(create_registration)).into(),
        ..parameters
    };
    let mut fixture = Fixture::from_parameters(parameters);
    fixture.apply_operation(json!({"update": {"set_registration": {"is_enabled": true}}}));
    fixture.apply_operation(json!({"update": {"set_offline_counter": {"is_enabled": true}}}));
    fixture
}

fn get_remaining(fixture: &Fixture, card: u64) -> u64 {
    fixture.ledger.get_household(card).allowances.first().map_or(0, |allowance| allowance.remaining)
}

fn set_home_depot(fixture: &mut Fixture, depot: u16) {
    fixture.apply_operation(json!({"update": {"register_households": {"card": SERVED_CARD, "home_depot": depot}}}));
}

/// Returns the offline issue on day `day_index` of all that `SERVED_CARD` has left, unless the counter refuses it.
fn prepare_handover(fixture: &Fixture, day_index: u16) -> Option<EncodedEntry> {
    let request = create_issue(SERVED_CARD, get_remaining(fixture, SERVED_CARD).max(1));
    let request = EntryRequest { is_offline: true, ..serde_json::from_value(request).unwrap() };
    let mut preview = OfflinePreview::new(&fixture.ledger, OFFLINE_DEPOT, fixture.get_date(day_index));
    preview.prepare_entry(&request, &[][..]).unwrap().ok()
}

fn commit_handover(fixture: &mut Fixture, entry: &EncodedEntry) -> Execution {
    let batches = vec![Batch { depot: OFFLINE_DEPOT, entries: vec![entry.clone()] }];
    let execution = fixture.commit_block(&Block { height: fixture.ledger.height() + 1, batches });
    assert!(execution.outcomes[0].is_applied(), "{:?}", execution.outcomes);
    execution
}

fn is_marked(execution: &Execution) -> bool {
    execution.movements.iter().any(|movement| movement.kind == MovementKind::OverAllowance)
}

/// Returns the part of each card's allowance that is not left on day `day_index`.
fn list_used(fixture: &Fixture, day_index: u16) -> Vec<u64> {
    let mut fixture = fixture.clone();
    if fixture.ledger.date() < fixture.get_date(day_index) {
        fixture.set_day(day_index);
    }
    (0..CARD_COUNT)
        .map(|card| fixture.ledger.get_household(card).allowances.first().map_or(0, |it| it.limit - it.remaining))
        .collect()
}

/// Returns each card's `used`, which unlike [`list_used`] may exceed its limit.
fn list_shown_used(fixture: &Fixture) -> Vec<Option<u64>> {
    (0..CARD_COUNT).map(|card| fixture.ledger.get_household(card).allowances.first().map(|it| it.used)).collect()
}

/// Applies one random event to each of `fixtures`, and returns whether it had the same outcome in all.
fn apply_event(rng: &mut ChaCha8Rng, fixtures: &mut [Fixture], day_index: &mut u16, sequences: &mut Vec<u64>) -> bool {
    let (card, new_card) = (rng.random_range(0..CARD_COUNT).saturating_sub(2), rng.random_range(0..CARD_COUNT));
    let size = rng.random_range(1..=fixtures[0].ledger.get_household(card).size.max(1));
    let create_move = |kind: &str| json!({"kind": kind, "household": card, "new_card": new_card, "size": size});
    let request: Value = match rng.random_range(0..10) {
        0..2 => create_move("split_household"),
        2..6 => create_move("merge_household"),
        6 => create_reverse(sequences.pop().unwrap_or(u32::MAX.into())),
        7 => {
            let changes = Vec::from_iter(fixtures[0].ledger.iter_provisional_changes(None));
            if let Some(view) = changes.choose(rng) {
                fixtures.iter_mut().for_each(|it| it.apply_operation(json!({"revoke_households": [view.change]})));
            }
            return true;
        }
        8 if *day_index < PERIOD_DAYS - 1 => {
            *day_index += 1;
            fixtures.iter_mut().for_each(|fixture| fixture.set_day(*day_index));
            return true;
        }
        _ => create_issue(card, rng.random_range(1..=get_remaining(&fixtures[0], card).max(1))),
    };
    let executions = Vec::from_iter(fixtures.iter_mut().map(|it| it.submit_request(CONNECTED_DEPOT, request.clone())));
    let is_applied = executions[0].outcomes[0].is_applied();
    sequences.extend((is_applied && request["size"].is_u64()).then_some(executions[0].sequences[0]));
    executions.iter().all(|execution| execution.outcomes[0].is_applied() == is_applied)
}

#[test]
fn a_delayed_handover_is_an_overdraw_exactly_if_a_prompt_one_would_have_caused_a_rejection() {
    let (initial_fixtures, mut counts) = ([false, true].map(create_fixture), [0; 2]);
    for seed in list_seeds(300) {
        let (mut rng, is_per_household) = (ChaCha8Rng::seed_from_u64(seed), seed % 2 == 1);
        let (mut day_index, mut sequences) = (0, Vec::new());
        let mut fixtures = vec![initial_fixtures[usize::from(is_per_household)].clone()];
        (0..6).for_each(|_| _ = apply_event(&mut rng, &mut fixtures, &mut day_index, &mut sequences));
        set_home_depot(&mut fixtures[0], OFFLINE_DEPOT);
        let Some(entry) = prepare_handover(&fixtures[0], day_index) else { continue };
        fixtures.push(fixtures[0].clone());
        commit_handover(&mut fixtures[1], &entry);
        fixtures.iter_mut().for_each(|fixture| set_home_depot(fixture, CONNECTED_DEPOT));
        let mut is_equal = true;
        (0..16).for_each(|_| is_equal &= apply_event(&mut rng, &mut fixtures, &mut day_index, &mut sequences));

        let [delayed, prompt] = &mut fixtures[..] else { unreachable!() };
        let (old_used, old_shown_used) = (list_used(delayed, 0), list_shown_used(delayed));
        let execution = commit_handover(delayed, &entry);
        let (used, deductions) = (list_used(delayed, 0), list_used(delayed, PERIOD_DAYS));
        assert_eq!(is_marked(&execution), !is_equal, "seed {seed}");
        assert_eq!(deductions.iter().any(|&quantity| quantity > 0), !is_equal, "seed {seed}");
        counts[usize::from(is_equal)] += 1;
        if is_equal {
            assert_eq!(used, list_used(prompt, 0), "seed {seed}");
            assert_eq!(list_shown_used(delayed), list_shown_used(prompt), "seed {seed}");
        } else if !is_per_household {
            let expected_sum = old_used.iter().sum::<u64>() + execution.movements[0].quantity.unsigned_abs();
            assert_eq!(used.iter().chain(&deductions).sum::<u64>(), expected_sum, "seed {seed}");
        }
        delayed.assert_applied(OFFLINE_DEPOT, create_reverse(execution.sequences[0]));
        assert_eq!((list_used(delayed, 0), list_shown_used(delayed)), (old_used, old_shown_used), "seed {seed}");
        assert_eq!(list_used(delayed, PERIOD_DAYS), [0; CARD_COUNT as usize], "seed {seed}");
    }
    assert!(counts.iter().all(|&count| count >= 10), "too few histories with and without an overdraw: {counts:?}");
}

#[test]
fn a_handover_follows_persons_who_have_left_in_the_previous_period() {
    for (is_per_household, expected_used) in [(false, [150, 50]), (true, [50, 50])] {
        let mut fixture = create_fixture(is_per_household);
        set_home_depot(&mut fixture, OFFLINE_DEPOT);
        fixture.set_day(PERIOD_DAYS - 2);
        let entry = prepare_handover(&fixture, PERIOD_DAYS).unwrap();
        let merge = json!({"kind": "merge_household", "household": SERVED_CARD, "new_card": 1, "size": 1});
        fixture.assert_applied(CONNECTED_DEPOT, merge);
        fixture.set_day(PERIOD_DAYS + 1);
        assert!(!is_marked(&commit_handover(&mut fixture, &entry)));
        assert_eq!(list_used(&fixture, 0)[..2], expected_used);
    }
}
