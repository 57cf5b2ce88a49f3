//! Signatures that cover units and names, and several operations under one signature.

use serde_json::{Value, json};
use slotledger_ledger::{AdminError, Batch, Block, Bundle, Catalog, Depot, Labels, Operation, Outcome};

use crate::fixture::{Fixture, create_issue, seal_link_key};

fn create_ration_change(household_limit: u64) -> Value {
    json!({"set_ration": {"item": "rice", "household_limit": household_limit, "period_days": 30}})
}

/// Returns operations that suspend depot 3, undo its issues and move its stock to depot 1.
fn create_eviction(fixture: &Fixture) -> Value {
    let rotation = seal_link_key(&fixture.ledger.committee().suspend_depots(&[3]).unwrap());
    json!([
        Operation::SuspendDepots { depots: vec![3], rotation },
        {"undo_depots": {"depots": [3], "since": fixture.ledger.date()}},
        {"move_stock": {"from": 3, "to": 1}},
    ])
}

#[test]
fn bundle_that_officers_read_with_other_units_or_names_is_rejected() {
    let operations = json!([create_ration_change(9000), {"set_weight": {"depot": 0, "weight": 9}}]);
    let alterations: [fn(&mut Catalog); 3] = [
        |catalog| catalog.items[0].unit = "g".into(),
        |catalog| catalog.items[0].name = Some("Salt".into()),
        |catalog| catalog.depots = vec![Depot { name: "Ford".into() }],
    ];
    for alter_catalog in alterations {
        let mut fixture = Fixture::new();
        let (true_bundle, mut catalog) = (fixture.create_bundle(operations.clone()), fixture.ledger.catalog().clone());
        alter_catalog(&mut catalog);
        let bundle = Bundle::new(0, 0, true_bundle.operations.clone(), &catalog);
        let describe_bundle = |catalog| {
            let labels = Labels::collect(&bundle.operations, catalog);
            Vec::from_iter(bundle.to_proposals(0).iter().map(|proposal| proposal.describe(&labels)))
        };
        assert_ne!(describe_bundle(&catalog), describe_bundle(fixture.ledger.catalog()));

        let message = bundle.get_message(&fixture.ledger.chain_id());
        let aggregate = fixture.sign_message(&message, &[0, 1]);
        let moved_signatures = true_bundle.to_signed_requests(aggregate).unwrap();
        assert_eq!(fixture.submit_message(0, &moved_signatures), Err(AdminError::InvalidSignature.to_string()));
        assert_eq!(fixture.submit_message(0, &fixture.sign_bundle(&bundle)), Err(AdminError::OtherLabels.to_string()));
        fixture.assert_rejected(0, create_issue(1, 51), "household_limit");

        fixture.submit_message(0, &fixture.sign_bundle(&fixture.create_bundle(operations.clone()))).unwrap();
        fixture.assert_applied(0, create_issue(1, 9000));
    }
}

#[test]
fn bundle_applies_once_and_not_before_rule_version_4() {
    let mut fixture = Fixture::with_rule_version(3);
    let requests = fixture.sign_bundle(&fixture.create_bundle(json!([create_ration_change(60)])));
    assert_eq!(fixture.submit_message(0, &requests), Err(AdminError::Malformed.to_string()));

    let mut fixture = Fixture::new();
    let bundle = fixture.create_bundle(json!([create_ration_change(60), create_ration_change(70)]));
    let requests = fixture.sign_bundle(&bundle);
    fixture.submit_message(0, &requests).unwrap();
    assert_eq!(fixture.submit_message(1, &requests).unwrap_err(), "the operation has nonce 0; expected 2");
    assert_eq!(fixture.ledger.catalog().items[0].household_limit, Some(70));
}

#[test]
fn one_bundle_evicts_a_stolen_node_and_rejects_the_rest_of_its_block() {
    let mut fixture = Fixture::new();
    fixture.assert_applied(3, create_issue(1, 50));
    let requests = fixture.sign_bundle(&fixture.create_bundle(create_eviction(&fixture)));
    let entries = requests.iter().map(|request| fixture.ledger.resolve_request(request).unwrap()).collect();
    let theft = [json!({"kind": "receive", "item": "rice", "quantity": 50}), create_issue(2, 50)];
    let batches = vec![
        Batch { depot: 0, entries },
        Batch { depot: 3, entries: theft.map(|request| fixture.resolve_request(request)).into() },
    ];
    let execution = fixture.commit_block(&Block { height: fixture.ledger.height() + 1, batches });
    let applied_flags = Vec::from_iter(execution.outcomes.iter().map(Outcome::is_applied));
    assert_eq!(applied_flags[requests.len() - 1..], [true, false, false]);
    assert_eq!([1, 2].map(|card| fixture.get_rice_allowance(card).used), [0, 0]);
    assert_eq!([1, 3].map(|depot| fixture.get_stock(depot, "rice")), [199_950, 0]);
}

#[test]
fn later_operation_that_fails_is_dropped_and_a_first_one_rejects_all() {
    let mut fixture = Fixture::new();
    let eviction = fixture.create_bundle(create_eviction(&fixture));
    assert!(
        fixture
            .ledger
            .predict_proposals(0, &eviction.to_proposals(0))
            .unwrap_err()
            .to_string()
            .starts_with("undo_depots:")
    );
    fixture.submit_message(0, &fixture.sign_bundle(&eviction)).unwrap();
    let errors = Vec::from_iter(fixture.ledger.get_admin_view().results.into_iter().map(|it| it.error.is_some()));
    assert_eq!((errors, fixture.get_stock(1, "rice")), (vec![false, true, false], 200_000));

    let bundle = fixture.create_bundle(json!([{"clear_home_depot": {"card": 17}}, create_ration_change(60)]));
    fixture.submit_message(0, &fixture.sign_bundle(&bundle)).unwrap_err();
    assert_eq!(
        (fixture.ledger.get_admin_view().next_nonce, fixture.ledger.catalog().items[0].household_limit),
        (4, Some(50))
    );
}
