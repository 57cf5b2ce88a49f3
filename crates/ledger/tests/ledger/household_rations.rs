//! Rations per household.

use serde_json::{Value, json};
use slotledger_ledger::{
    Batch, Block, Category, DateReport, EntryRequest, Genesis, GenesisParameters, Item, Labels, Ledger, OfflinePreview,
    Operation, Proposal, Registration,
};

use crate::fixture::{Fixture, create_parameters, create_reverse};

fn create_tarpaulin() -> Item {
    Item { is_limit_per_household: true, ..Item::new("tarpaulin", Category::Ration, "piece", 100).with_limit(1, 30) }
}

/// Cards 1 and 2 have nine persons each.
fn create_fixture() -> Fixture {
    let mut parameters = create_parameters();
    parameters.catalog.items.push(create_tarpaulin());
    let households = [1, 2].map(|card| Registration { card: card.into(), size: 9, home_depot: Some(0) });
    let mut fixture =
        Fixture::from_parameters(GenesisParameters { households: households.to_vec().into(), ..parameters });
    fixture.submit_operation(parse_operation(json!({"update": {"set_registration": {"is_enabled": true}}}))).unwrap();
    fixture
}

fn parse_operation(operation: Value) -> Operation {
    serde_json::from_value(operation).unwrap()
}

fn create_issue(card: u64, quantity: u64) -> Value {
    json!({"kind": "issue", "item": "tarpaulin", "quantity": quantity, "household": card})
}

fn create_move(kind: &str, card: u64, new_card: u64, size: Option<u8>) -> Value {
    json!({"kind": kind, "household": card, "new_card": new_card, "size": size})
}

fn get_remaining(fixture: &Fixture, card: u64) -> u64 {
    fixture.ledger.get_household(card).allowances.pop().unwrap().remaining
}

#[test]
fn family_of_nine_gets_one_ration() {
    let mut fixture = create_fixture();
    fixture.assert_rejected(0, create_issue(1, 2), "household_limit");
    fixture.assert_applied(0, create_issue(1, 1));
    fixture.assert_rejected(1, create_issue(1, 1), "household_limit");
    let entitlement = fixture.ledger.sum_entitlements(fixture.ledger.date()).get_entitlement(Some(0), 7);
    assert_eq!((entitlement.limit, entitlement.uncollected, fixture.get_rice_allowance(1).limit), (2, 1, 450));
    let ledger = Ledger::from_snapshot(&fixture.genesis, &fixture.ledger.to_snapshot()).unwrap();
    assert_eq!(ledger.catalog().items[7], create_tarpaulin());
    let parameters = GenesisParameters { rule_version: 3, ..fixture.genesis.parameters().clone() };
    assert!(Genesis::from_parameters(parameters).unwrap_err().to_string().contains("is_limit_per_household"));
}

#[test]
fn no_split_or_merge_yields_a_second_ration() {
    let mut fixture = create_fixture();
    let issue = fixture.assert_applied(0, create_issue(1, 1));
    fixture.assert_applied(0, create_move("split_household", 1, 11, Some(4)));
    fixture.assert_applied(0, create_move("split_household", 11, 12, Some(1)));
    assert_eq!([1, 11, 12].map(|card| get_remaining(&fixture, card)), [0, 0, 0]);
    assert!(fixture.assert_rejected(0, create_issue(12, 1), "household_limit").contains("collected at depot 0"));
    fixture.assert_applied(0, create_move("merge_household", 12, 1, None));
    assert_eq!(fixture.ledger.get_household(1).allowances.pop().unwrap().used, 1);
    fixture.assert_applied(0, create_reverse(issue));
    assert_eq!([1, 11].map(|card| get_remaining(&fixture, card)), [1, 1]);

    // A household that splits before it collects is two, until they merge again.
    fixture.assert_applied(0, create_move("split_household", 2, 21, Some(4)));
    fixture.assert_applied(0, create_issue(21, 1));
    assert_eq!(get_remaining(&fixture, 2), 1);
    fixture.assert_applied(0, create_move("merge_household", 21, 2, None));
    fixture.assert_applied(0, create_move("split_household", 2, 22, Some(4)));
    assert_eq!([2, 22].map(|card| get_remaining(&fixture, card)), [0, 0]);
    fixture.submit_operation(Operation::SetDate(fixture.ledger.date().add_days(30))).unwrap();
    assert_eq!([2, 22].map(|card| get_remaining(&fixture, card)), [1, 1]);
}

#[test]
fn reversed_merge_frees_the_household_that_has_not_collected() {
    for (source, target, day_index) in [(1, 2, 0), (2, 1, 0), (1, 2, 1), (2, 1, 1)] {
        let mut fixture = create_fixture();
        fixture.assert_applied(0, create_issue(1, 1));
        fixture.set_day(day_index);
        let merge = fixture.assert_applied(0, create_move("merge_household", source, target, Some(2)));
        assert_eq!(get_remaining(&fixture, target), 0);
        fixture.assert_applied(0, create_reverse(merge));
        assert_eq!([1, 2].map(|card| get_remaining(&fixture, card)), [0, 1]);
    }
    let mut fixture = create_fixture();
    let split = fixture.assert_applied(0, create_move("split_household", 1, 11, Some(4)));
    fixture.assert_applied(0, create_issue(11, 1));
    fixture.assert_applied(0, create_reverse(split));
    assert_eq!(get_remaining(&fixture, 1), 0, "those who go back have collected meanwhile");
}

#[test]
fn officers_change_the_basis_and_a_set_back_restores_it() {
    let mut fixture = create_fixture();
    let describe = |fixture: &Fixture, operation: &Operation| {
        fixture.create_proposal(operation.clone()).describe(&Labels::collect([operation], fixture.ledger.catalog()))
    };
    let (start_date, update) =
        (fixture.ledger.date(), json!({"item": "rice", "is_per_household": true, "household_limit": 70}));
    let operation = parse_operation(json!({"update": {"set_ration_basis": update}}));
    assert!(describe(&fixture, &operation).contains("each household may collect 70 kg"));
    let effective_height = Proposal::encode_effective_date(start_date.add_days(5));
    let proposal = fixture.sign_proposal(Proposal { effective_height, ..fixture.create_proposal(operation) }, &[0, 1]);
    fixture.submit_proposal(&proposal).unwrap();
    fixture.submit_operation(Operation::SetDate(start_date.add_days(5))).unwrap();
    assert_eq!(fixture.get_rice_allowance(1).limit, 70);

    let operation = Operation::SetRation { item: "tarpaulin".into(), household_limit: Some(2), period_days: None };
    assert!(describe(&fixture, &operation).contains("each household may collect 2"));
    fixture.submit_operation(operation).unwrap();
    let item = Item {
        is_limit_per_household: false,
        name: Some("Sheet".into()),
        household_limit: None,
        period_days: None,
        ..create_tarpaulin()
    };
    fixture.submit_operation(Operation::SetItem(item)).unwrap();
    assert_eq!(get_remaining(&fixture, 1), 2);

    let report = slotledger_ledger::Entry::DateReport(DateReport::Calendar { date: start_date });
    fixture.commit_entries(fixture.ledger.committee().members().iter().map(|depot| (depot, report.clone())));
    fixture.submit_operation(Operation::SetDate(start_date)).unwrap();
    assert_eq!(fixture.get_rice_allowance(1).limit, 450);
}

#[test]
fn offline_handover_counts_for_both_parts_of_a_household_that_has_split_since() {
    for day_count in [0, 1] {
        let mut fixture = create_fixture();
        fixture.apply_operation(json!({"update": {"set_offline_counter": {"is_enabled": true}}}));
        let request = EntryRequest { is_offline: true, ..serde_json::from_value(create_issue(1, 1)).unwrap() };
        let mut preview = OfflinePreview::new(&fixture.ledger, 0, fixture.ledger.date());
        let entry = preview.prepare_entry(&request, &[][..]).unwrap().unwrap();
        fixture.set_day(day_count);
        fixture.assert_applied(2, create_move("split_household", 1, 11, Some(4)));
        let batches = vec![Batch { depot: 0, entries: vec![entry] }];
        let execution = fixture.commit_block(&Block { height: fixture.ledger.height() + 1, batches });
        assert!(execution.outcomes[0].is_applied() && execution.movements.len() == 1, "{:?}", execution.movements);
        assert_eq!([1, 11].map(|card| get_remaining(&fixture, card)), [0, 0]);
    }
}
