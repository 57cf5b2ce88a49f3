//! Operations signed by officers.

use serde_json::json;
use slotledger_crypto::{LinkKey, Scheme, open_link_key};
use slotledger_ledger::{
    AdminError, AdminView, BlockError, Boot, Committee, Entry, Genesis, GenesisParameters, Ledger, LinkKeyRotation,
    Operation, Proposal, ProvenKey, Registration,
};

use crate::{
    fixture::{Fixture, create_issue, create_officer_key, create_parameters},
    workload::{create_block, create_key},
};

const LINK_KEY: LinkKey = LinkKey([7; 16]);

fn seal_rotation(committee: &Committee) -> LinkKeyRotation {
    LinkKeyRotation::seal(&LINK_KEY, committee, slotledger_ledger::RULE_VERSION)
}

fn create_ration_change(household_limit: u64) -> Operation {
    Operation::SetRation { item: "rice".to_owned(), household_limit: Some(household_limit), period_days: Some(30) }
}

#[test]
fn operation_needs_the_threshold_and_applies_once() {
    let mut fixture = Fixture::new();
    let proposal = fixture.create_proposal(create_ration_change(60));
    let error = fixture.submit_proposal(&fixture.sign_proposal(proposal.clone(), &[1])).unwrap_err();
    assert_eq!(error, "the operation has 1 officers' signatures; the threshold is 2");
    assert!(
        fixture.submit_proposal(&fixture.sign_proposal(proposal.clone(), &[1, 3])).unwrap_err().contains("invalid")
    );
    let signed_proposal = fixture.sign_proposal(proposal, &[1, 2]);
    let mut altered_proposal = signed_proposal.clone();
    altered_proposal.proposal.operation = create_ration_change(600);
    assert!(fixture.submit_proposal(&altered_proposal).unwrap_err().contains("invalid"));
    fixture.submit_proposal(&signed_proposal).unwrap();
    assert_eq!(fixture.submit_proposal(&signed_proposal).unwrap_err(), "the operation has nonce 0; expected 1");
    fixture.assert_applied(0, create_issue(1, 60));

    let other_genesis =
        Genesis::from_parameters(GenesisParameters { name: "other".to_owned(), ..create_parameters() }).unwrap();
    fixture.ledger = Ledger::new(&other_genesis);
    assert!(fixture.submit_proposal(&signed_proposal).unwrap_err().contains("invalid"));
}

#[test]
fn rejected_operation_never_applies_later() {
    let mut fixture = Fixture::new();
    let (item, lot) = ("amoxicillin".to_owned(), "A1".parse().unwrap());
    let recall = fixture.create_proposal(Operation::RecallLot { item: item.clone(), lot: Clone::clone(&lot) });
    fixture.submit_proposal(&fixture.sign_proposal(Proposal { effective_height: 4, ..recall }, &[0, 1])).unwrap();
    let release = fixture.sign_proposal(fixture.create_proposal(Operation::ReleaseLot { item, lot }), &[0, 1]);
    let error = fixture.submit_proposal(&release).unwrap_err();
    fixture.commit_entries([]);
    assert_eq!(fixture.submit_proposal(&release).unwrap_err(), "the operation has nonce 1; expected 2");
    let errors = Vec::from_iter(fixture.ledger.get_admin_view().results.into_iter().map(|result| result.error));
    assert_eq!(errors, [None, Some(error)]);
}

#[test]
fn one_officer_signing_twice_is_below_the_threshold() {
    let fixture = Fixture::new();
    let (proposal, chain_id) = (fixture.create_proposal(create_ration_change(60)), fixture.ledger.chain_id());
    let attach_signatures = |indexes: [u16; 2]| {
        let signatures = indexes
            .map(create_officer_key)
            .map(|key| (key.public_key(), Scheme::bls().sign(&key, &proposal.get_message(&chain_id))));
        proposal.clone().attach_signatures(&chain_id, &fixture.genesis.parameters().officers, &signatures)
    };
    assert_eq!(attach_signatures([1, 1]), Err(AdminError::BelowThreshold { signer_count: 1, threshold: 2 }));
    assert_eq!(attach_signatures([2, 0]), Ok(fixture.sign_proposal(proposal.clone(), &[0, 2])));
}

#[test]
fn scheduled_operation_governs_its_effective_height_unless_cancelled() {
    let mut fixture = Fixture::new();
    for household_limit in [60, 70] {
        let proposal =
            Proposal { effective_height: 5, ..fixture.create_proposal(create_ration_change(household_limit)) };
        fixture.submit_proposal(&fixture.sign_proposal(proposal, &[0, 1])).unwrap();
    }
    fixture.apply_operation(json!({"cancel_scheduled": {"nonce": 1, "effective_height": 5}}));
    fixture.assert_rejected(0, create_issue(1, 60), "household_limit");
    assert_eq!(fixture.ledger.height(), 4);
    fixture.assert_applied(0, create_issue(1, 60));
    fixture.assert_rejected(0, create_issue(1, 1), "household_limit");
    let view = fixture.ledger.get_admin_view();
    assert_eq!(view.results.iter().map(|result| result.error.is_some()).collect::<Vec<_>>(), [false, true, false]);
    assert_eq!(view.scheduled, []);
}

#[test]
fn largest_register_operation_is_reassembled_across_blocks() {
    let mut fixture = Fixture::new();
    let create_requests = |fixture: &Fixture, count: u32| {
        let registrations = (0..count).map(|index| Registration {
            card: u64::from(u32::MAX - index).into(),
            size: 255,
            home_depot: Some(6),
        });
        let proposal = fixture.create_proposal(Operation::RegisterHouseholds(registrations.collect()));
        fixture.sign_proposal(proposal, &[0, 1]).to_requests()
    };
    assert!(matches!(create_requests(&fixture, 5000), Err(AdminError::TooLarge(_))));
    let requests = create_requests(&fixture, 3000).unwrap();
    fixture.commit_requests(3, &requests[..100]);
    assert!(!fixture.commit_requests(3, &requests[101..102]).outcomes[0].is_applied());
    assert!(!fixture.commit_requests(4, &requests[100..101]).outcomes[0].is_applied());
    for chunk in requests.chunks(50) {
        assert!(fixture.commit_requests(3, chunk).outcomes.iter().all(|outcome| outcome.is_applied()));
    }
    assert_eq!(fixture.ledger.get_admin_view().registered_count, 3000);
}

#[test]
fn failed_operation_changes_nothing_but_the_nonce() {
    let mut fixture = Fixture::new();
    for (operation, expected_cause) in [
        (
            json!({"register_households": [{"card": 1, "size": 2}, {"card": 2, "size": 2, "home_depot": 7}]}),
            "home_depot 7",
        ),
        (json!({"set_item": {"code": "rice", "category": "ration", "unit": "g"}}), "cannot change"),
        (json!({"set_item": {"code": "salt", "category": "ration", "unit": "g", "opening_stock": 1}}), "must be 0"),
        (json!({"set_ration": {"item": "rice", "household_limit": 5, "period_days": 0}}), "period_days"),
        (json!({"set_weight": {"depot": 1, "weight": 0}}), "weight of depot 1"),
        (json!({"set_officers": {"threshold": 0, "keys": []}}), "last officer"),
        (json!({"set_date": "2020-01-01"}), "start_date"),
    ] {
        let error = fixture.submit_operation(serde_json::from_value(operation).unwrap()).unwrap_err();
        assert!(error.contains(expected_cause), "{error}");
    }
    let initial_ledger = Ledger::new(&fixture.genesis);
    let view = fixture.ledger.get_admin_view();
    assert_eq!((view.next_nonce, view.results.iter().filter(|result| result.error.is_some()).count()), (7, 7));
    let next_sequences = vec![0; view.next_sequences.len()];
    assert_eq!(
        AdminView { next_nonce: 0, results: Vec::new(), next_sequences, ..view },
        initial_ledger.get_admin_view()
    );
    assert_eq!(fixture.ledger.get_household(1), initial_ledger.get_household(1));
}

#[test]
fn catalog_weights_and_officers_change() {
    let mut fixture = Fixture::new();
    fixture.apply_operation(json!({"set_item": {"code": "salt", "category": "ration", "unit": "g"}}));
    fixture.assert_applied(1, json!({"kind": "receive", "item": "salt", "quantity": "2 kg"}));
    assert_eq!(fixture.get_stock(1, "salt"), 2000);
    fixture.apply_operation(json!({"set_weight": {"depot": 1, "weight": 5}}));
    assert_eq!(fixture.ledger.committee().get_weight(1), 5);
    fixture
        .submit_operation(Operation::SetOfficers { threshold: 1, keys: vec![ProvenKey::new(&create_officer_key(9))] })
        .unwrap();
    assert!(fixture.submit_operation(create_ration_change(1)).unwrap_err().contains("invalid"));
}

#[test]
fn replaced_key_cannot_open_the_new_link_key() {
    let mut fixture = Fixture::new();
    let (new_key, old_committee) = (create_key(100), fixture.ledger.committee().clone());
    let new_committee = old_committee.replace_key(3, new_key.public_key()).unwrap();
    let key = ProvenKey::new(&new_key);
    let create_operation = |key, committee| Operation::ReplaceKey { depot: 3, key, rotation: seal_rotation(committee) };
    assert!(fixture.submit_operation(create_operation(key, &old_committee)).unwrap_err().contains("not sealed"));
    let unproven_key = ProvenKey { proof_of_possession: create_key(101).prove_possession(), ..key };
    assert!(
        fixture.submit_operation(create_operation(unproven_key, &new_committee)).unwrap_err().contains("possession")
    );
    assert_eq!(fixture.ledger.get_link_key_envelope(3), None);
    fixture.submit_operation(create_operation(key, &new_committee)).unwrap();

    let ledger = Ledger::from_snapshot(&fixture.genesis, &fixture.ledger.to_snapshot()).unwrap();
    assert_eq!((ledger.committee(), ledger.header().next_committee_hash), (&new_committee, new_committee.hash()));
    let (height, envelope) = ledger.get_link_key_envelope(3).unwrap();
    assert_eq!((height, open_link_key(&envelope, &new_key)), (ledger.height(), LINK_KEY));
    for depot in 0..7 {
        assert_ne!(open_link_key(&ledger.get_link_key_envelope(depot).unwrap().1, &create_key(3)), LINK_KEY);
    }
}

#[test]
fn depots_are_added_and_removed() {
    let mut fixture = Fixture::new();
    let rotation = seal_rotation(&fixture.ledger.committee().add_depot(create_key(7).public_key()).unwrap());
    fixture.submit_operation(Operation::AddDepot { key: ProvenKey::new(&create_key(7)), rotation }).unwrap();
    fixture.assert_rejected(7, create_issue(1, 1), "insufficient_stock");
    let rotation = seal_rotation(&fixture.ledger.committee().remove_depot(2).unwrap());
    fixture.submit_operation(Operation::RemoveDepot { depot: 2, rotation }).unwrap();

    let ledger = &fixture.ledger;
    assert_eq!(
        (ledger.committee().node_count(), ledger.committee().members().len(), ledger.committee().quorum()),
        (8, 7, 5)
    );
    assert_eq!(ledger.get_link_key_envelope(2), None);
    assert_eq!(open_link_key(&ledger.get_link_key_envelope(7).unwrap().1, &create_key(7)), LINK_KEY);
    let block = create_block(ledger.height() + 1, [(2, Entry::Boot(Boot { boot_id: 1 }))]);
    assert_eq!(ledger.execute(&block).unwrap_err(), BlockError::NotMember(2));
    fixture.assert_rejected(
        0,
        json!({"kind": "transfer", "item": "rice", "quantity": 1, "counterparty": 2}),
        "invalid_counterparty",
    );
}

#[test]
fn pack_that_is_another_spelling_of_a_unit_is_rejected() {
    let mut fixture = Fixture::new();
    let create_update = |packs| json!({"update": {"set_item": {"code": "rice", "packs": packs}}});
    for name in ["bags", "KGs"] {
        let error =
            fixture.submit_operation(serde_json::from_value(create_update(json!({name: 50}))).unwrap()).unwrap_err();
        assert!(error.contains("is another spelling of"), "{error}");
    }
    fixture.apply_operation(create_update(json!({"bag": 0, "bags": 50})));
}

#[test]
fn rule_version_1_drops_a_key_for_a_removed_depot_with_the_error_of_its_release() {
    let mut fixture = Fixture::with_legacy_rules();
    let rotation = fixture.seal_link_key(&fixture.ledger.committee().remove_depot(4).unwrap());
    fixture.submit_operation(Operation::RemoveDepot { depot: 4, rotation: rotation.clone() }).unwrap();
    let error =
        fixture.submit_operation(Operation::ReplaceKey { depot: 4, key: ProvenKey::new(&create_key(0)), rotation });
    assert_eq!(error.unwrap_err(), "depot 4 is not a committee member");
}

#[test]
fn shown_name_and_index_of_each_depot_resolve_to_that_depot() {
    let mut fixture = Fixture::new();
    for (depot, name) in [(0, "Depot 4"), (1, "depot5"), (2, "Unnamed depot 5"), (3, "0 6")] {
        fixture.submit_operation(Operation::SetDepotName { depot, name: name.to_owned() }).unwrap();
    }
    let catalog = fixture.ledger.catalog();
    for depot in 0..7 {
        let texts = [catalog.get_depot_name(depot), format!("{depot:02}")];
        assert_eq!(texts.each_ref().map(|text| catalog.find_depot(text)), [Some(depot); 2], "{texts:?}");
    }
}
