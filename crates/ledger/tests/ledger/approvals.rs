//! Proposals that wait in the ledger for officers' approvals.

use serde_json::{Value, json};
use slotledger_ledger::{
    AdminError, Bundle, Entry, Fragment, Ledger, MAX_FRAGMENT_BYTES, MAX_OPERATION_BYTES, MAX_PUBLICATIONS_PER_DEPOT,
    Operation, PUBLICATION_LIFETIME_DAYS, ProvenKey, Publication,
};

use crate::{
    fixture::{Fixture, create_issue, create_officer_key, seal_link_key},
    workload::create_key,
};

fn create_ration_change(item: &str, household_limit: u64) -> Value {
    json!({"set_ration": {"item": item, "household_limit": household_limit, "period_days": 30}})
}

impl Fixture {
    fn publish_operation(&mut self, depot: u16, operation: Value) -> Publication {
        self.publish_bundle(depot, &self.create_bundle(json!([operation]))).unwrap()
    }

    /// Each officer works at the depot with their own index.
    fn approve_publication(&mut self, publication: &Publication, officers: &[u16]) -> Result<(), String> {
        officers.iter().try_for_each(|&officer| self.submit_message(officer, &self.sign_approval(publication, officer)))
    }

    fn count_pending(&self) -> usize {
        (0..7).map(|depot| self.ledger.list_pending_proposals(depot, "").len()).sum()
    }

    fn get_limit(&self, item_index: usize) -> u64 {
        self.ledger.catalog().items[item_index].household_limit.unwrap()
    }
}

#[test]
fn concurrent_proposals_apply_in_the_order_of_their_last_approvals() {
    let mut fixture = Fixture::new();
    let [rice, beans] = [(4, "rice"), (5, "beans")]
        .map(|(depot, item)| fixture.publish_operation(depot, create_ration_change(item, 60)));
    fixture.approve_publication(&rice, &[0]).unwrap();
    assert!(fixture.approve_publication(&rice, &[0]).unwrap_err().contains("already approved"));
    fixture.ledger = Ledger::from_snapshot(&fixture.genesis, &fixture.ledger.to_snapshot()).unwrap();
    fixture.approve_publication(&beans, &[2, 1]).unwrap();
    assert_eq!([0, 1].map(|item| fixture.get_limit(item)), [50, 60]);
    fixture.approve_publication(&rice, &[2]).unwrap();
    assert_eq!((fixture.get_limit(0), fixture.count_pending()), (60, 0));
    let decided = Vec::from_iter(fixture.ledger.list_decided_proposals("").into_iter().map(|it| (it.id, it.nonces)));
    let get_id = |publication: &Publication| publication.compute_id(&fixture.ledger.chain_id()).to_string();
    assert_eq!(decided, [(get_id(&beans), vec![0]), (get_id(&rice), vec![1])]);
}

#[test]
fn approval_is_valid_for_no_other_proposal_publisher_officer_or_time() {
    let mut fixture = Fixture::new();
    let bundle = fixture.create_bundle(json!([create_ration_change("rice", 60)]));
    let (publication, copy) =
        (fixture.publish_bundle(4, &bundle).unwrap(), fixture.publish_bundle(5, &bundle).unwrap());
    let other = fixture.publish_operation(4, create_ration_change("rice", 600));
    let signature = fixture.sign_message(&publication.get_message(&fixture.ledger.chain_id()), &[0]).signature;
    let file_signature = fixture.sign_message(&bundle.get_message(&fixture.ledger.chain_id()), &[0]).signature;
    let invalid_signature = Err(AdminError::InvalidSignature.to_string());
    for (target, officer, signature) in [
        (&other, 0, signature),
        (&copy, 0, signature),
        (&publication, 1, signature),
        (&publication, 3, signature),
        (&publication, 0, file_signature),
    ] {
        assert_eq!(fixture.submit_message(6, &target.to_approval_requests(officer, signature)), invalid_signature);
    }
    let approval = publication.to_approval_requests(0, signature);
    fixture.submit_message(6, &approval).unwrap();

    assert_eq!(
        fixture.submit_message(6, &publication.to_withdrawal_requests()),
        Err(AdminError::NotPending.to_string())
    );
    fixture.submit_message(4, &publication.to_withdrawal_requests()).unwrap();
    assert_eq!(fixture.approve_publication(&publication, &[1]), Err(AdminError::NotPending.to_string()));
    let second_publication = fixture.publish_bundle(4, &bundle).unwrap();
    assert_eq!(fixture.submit_message(6, &approval), invalid_signature);
    fixture.approve_publication(&second_publication, &[1]).unwrap();
    assert_eq!(fixture.get_limit(0), 50);
}

#[test]
fn proposal_is_decided_once_by_radio_or_by_file() {
    for (is_file_first, is_rejected) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut fixture = Fixture::new();
        if !is_rejected {
            fixture.assert_applied(0, create_issue(1, 50));
        }
        let bundle = fixture.create_bundle(json!([{"restore_allowance": {"card": 1, "item": "rice"}}]));
        let (publication, file) = (fixture.publish_bundle(4, &bundle).unwrap(), fixture.sign_bundle(&bundle));
        fixture.publish_bundle(5, &bundle).unwrap();
        let result = if is_file_first {
            fixture.submit_message(0, &file)
        } else {
            fixture.approve_publication(&publication, &[0, 1])
        };
        assert_eq!((result.is_err(), fixture.count_pending()), (is_rejected, 0));

        fixture.assert_applied(0, create_issue(1, 50));
        assert!(fixture.submit_message(0, &file).unwrap_err().contains("expected 1"));
        let publication = fixture.publish_bundle(4, &bundle).unwrap();
        assert!(fixture.approve_publication(&publication, &[0]).unwrap_err().contains("already decided"));
        // The decision's record ends together with the bundle's validity.
        for index in 0..257 {
            assert!(fixture.ledger.list_pending_proposals(4, "")[0].error.is_some(), "{index}");
            fixture.apply_operation(json!({"set_register_required": false}));
        }
        assert!(fixture.approve_publication(&publication, &[0]).unwrap_err().contains("over 256 operations"));
    }
}

#[test]
fn proposal_is_rejected_once_what_it_assumed_has_changed() {
    let register = json!({"register_households": [{"card": 1, "size": 2}, {"card": 2, "size": 2}]});
    let resize = |card: u64| json!({"update": {"register_households": {"card": card, "size": 3, "is_existing": true}}});
    for (pending, applied, expected) in [
        (create_ration_change("rice", 60), create_ration_change("RICE", 70), "same setting"),
        (resize(1), resize(7), "same setting"),
        (resize(1), register.clone(), "same setting"),
        (register.clone(), resize(2), "same setting"),
        (
            json!({"set_weight": {"depot": 3, "weight": 2}}),
            json!({"set_depot_name": {"depot": 3, "name": "Ford"}}),
            "other units or names",
        ),
        (
            json!({"restore_allowance": {"card": 2, "item": "rice"}}),
            json!({"set_date": "2027-03-31"}),
            "period of rice",
        ),
    ] {
        let mut fixture = Fixture::new();
        fixture.apply_operation(register.clone());
        fixture.set_day(20);
        fixture.assert_applied(0, json!({"kind": "replace_card", "household": 1, "new_card": 7}));
        let publication = fixture.publish_operation(4, pending);
        fixture.approve_publication(&publication, &[0]).unwrap();
        fixture.apply_operation(applied);
        let error = fixture.approve_publication(&publication, &[1]).unwrap_err();
        assert!(error.contains(expected), "{error}");
        assert_eq!(fixture.ledger.list_pending_proposals(4, "")[0].error, Some(error));
    }
}

#[test]
fn publication_ends_with_its_lifetime_its_node_or_the_officers() {
    let endings: [fn(&mut Fixture); 5] = [
        |fixture| fixture.advance_days(1),
        |fixture| fixture.set_day(0),
        |fixture| fixture.suspend_depots(&[4]).unwrap(),
        |fixture| {
            let key = ProvenKey::new(&create_key(77));
            let rotation = seal_link_key(&fixture.ledger.committee().replace_key(4, key.public_key).unwrap());
            fixture.submit_operation(Operation::ReplaceKey { depot: 4, key, rotation }).unwrap();
        },
        |fixture| {
            let keys = [3, 1].map(|index| ProvenKey::new(&create_officer_key(index)));
            fixture.apply_operation(json!({"set_officers": {"threshold": 2, "keys": keys}}));
        },
    ];
    for end_publication in endings {
        let mut fixture = Fixture::new();
        fixture.set_day(5);
        let publication = fixture.publish_operation(4, create_ration_change("rice", 60));
        fixture.advance_days(PUBLICATION_LIFETIME_DAYS);
        fixture.approve_publication(&publication, &[0]).unwrap();
        end_publication(&mut fixture);
        assert_eq!(fixture.approve_publication(&publication, &[1]), Err(AdminError::NotPending.to_string()));
    }
}

#[test]
fn approval_passes_between_fragments_and_mixed_fragments_are_rejected() {
    let mut fixture = Fixture::new();
    let publication = fixture.publish_operation(4, create_ration_change("rice", 60));
    let [first, second] = [2, 3].map(|size| {
        let lines = Vec::from_iter((0..40).map(|card| json!({"card": card, "size": size})));
        fixture.create_bundle(json!([{"register_households": lines}])).to_publication_requests().unwrap()
    });
    assert_eq!(first.len(), 2);
    fixture.submit_message(0, &first[..1]).unwrap();
    fixture.approve_publication(&publication, &[0]).unwrap();
    assert_eq!(fixture.submit_message(0, &second[1..]), Err(AdminError::MixedFragments.to_string()));
    fixture.submit_message(0, &first[1..]).unwrap();
    assert_eq!(fixture.count_pending(), 2);
}

#[test]
fn hostile_depots_stay_within_their_own_quota() {
    let mut fixture = Fixture::new();
    let initial_bytes = fixture.ledger.to_snapshot().len();
    let create_bundle = |nonce, byte_count| {
        Bundle::new(
            nonce,
            0,
            vec![Operation::SetDepotName { depot: 0, name: "x".repeat(byte_count) }],
            &Default::default(),
        )
    };
    for nonce in 0..40 {
        _ = fixture.publish_bundle(5, &create_bundle(nonce, 10));
        _ = fixture.publish_bundle(6, &create_bundle(nonce, 30_000 >> (nonce / 4)));
    }
    for depot in [5, 6] {
        let create_fragment = |index| Fragment { index, last_index: 255, data: vec![7; MAX_FRAGMENT_BYTES] };
        fixture.commit_entries((0..255).map(|index| (depot, Entry::Admin(create_fragment(index)))));
    }
    assert_eq!(fixture.ledger.list_pending_proposals(5, "").len(), MAX_PUBLICATIONS_PER_DEPOT);
    let added_bytes = fixture.ledger.to_snapshot().len() - initial_bytes;
    assert!((2 * MAX_OPERATION_BYTES..2 * 42_000).contains(&added_bytes), "{added_bytes}");

    let publication = fixture.publish_operation(4, create_ration_change("rice", 60));
    fixture.approve_publication(&publication, &[0, 1]).unwrap();
    assert_eq!(fixture.get_limit(0), 60);
}

#[test]
fn officers_keep_their_names_with_their_keys() {
    let mut fixture = Fixture::new();
    let create_keys = |indexes: [u16; 3]| indexes.map(|index| ProvenKey::new(&create_officer_key(index)));
    let create_naming = |names: [&str; 3]| Operation::SetNamedOfficers {
        threshold: 2,
        keys: create_keys([0, 1, 2]).into(),
        names: names.map(String::from).into(),
    };
    assert!(fixture.submit_operation(create_naming(["Amina", "amina", ""])).unwrap_err().contains("distinct"));
    fixture.submit_operation(create_naming(["Amina", "Bao", ""])).unwrap();
    let publication = fixture.publish_operation(4, create_ration_change("rice", 60));
    fixture.approve_publication(&publication, &[1]).unwrap();
    assert_eq!(fixture.ledger.list_pending_proposals(4, "")[0].approver_names, ["Bao"]);
    fixture.apply_operation(json!({"set_officers": {"threshold": 2, "keys": create_keys([1, 3, 0])}}));
    assert_eq!(fixture.ledger.list_officer_names(), ["Bao", "officer 1", "Amina"]);
}
