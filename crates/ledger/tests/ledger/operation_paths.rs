//! An operation has one result, whether officers approve it by radio, sign a file or schedule it.

use serde_json::{Value, json};
use slotledger_crypto::{LinkKey, NodeIndex};
use slotledger_ledger::{
    Bundle, Card, ChangeReference, DepotWeight, KeptBasket, KeptCollections, Ledger, LinkKeyRotation, NewDepot,
    Operation, OperationResult, Proposal, ProvenKey, RULE_VERSION,
};
use strum::VariantNames;

use crate::{
    fixture::{Fixture, create_issue, create_lot_receive, create_officer_key, create_reverse, seal_link_key},
    workload::create_key,
};

const PUBLISHER: NodeIndex = 4;
const SUSPENDED_DEPOT: NodeIndex = 6;
/// Rice has periods of 30 days.
const DELAYS_DAYS: [u16; 3] = [0, 1, 13];
const PROPOSAL_DAY: u16 = 20;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Path {
    Radio,
    File,
    Schedule,
}

impl Fixture {
    fn get_result(&self, nonce: u64) -> Result<(), String> {
        let results = self.ledger.get_admin_view().results;
        let OperationResult { error, .. } = results.into_iter().find(|result| result.nonce == nonce).unwrap();
        error.map_or(Ok(()), Err)
    }

    /// Proposes `operations` now, and lets them apply after `pass_time`. Returns the result of each.
    fn decide_later(&mut self, path: Path, operations: &[Operation], pass_time: impl Fn(&mut Self)) -> Vec<bool> {
        let mut bundle = self.create_bundle(json!(operations));
        let result = match path {
            Path::Radio => {
                let publication = self.publish_bundle(PUBLISHER, &bundle).unwrap();
                pass_time(self);
                (0..2).try_for_each(|officer| self.submit_message(0, &self.sign_approval(&publication, officer)))
            }
            Path::File => {
                pass_time(self);
                self.submit_message(0, &self.sign_bundle(&bundle))
            }
            Path::Schedule => {
                bundle.effective_height = self.ledger.height() + 40;
                let result = self.submit_message(0, &self.sign_bundle(&bundle));
                pass_time(self);
                while self.ledger.height() < bundle.effective_height {
                    self.commit_entries([]);
                }
                self.confirm_liveness(0..7);
                result
            }
        };
        let is_applied = |nonce| result.is_ok() && self.get_result(nonce).is_ok();
        (bundle.nonce..).take(operations.len()).map(is_applied).collect()
    }
}

fn parse_operation(operation: Value) -> Operation {
    serde_json::from_value(operation).unwrap()
}

/// Returns a ledger in which each operation of [`list_operations`] has something to change.
fn create_used_ledger() -> Fixture {
    let mut fixture = Fixture::new();
    let lines = [1, 2, 3].map(|card| json!({"card": card, "size": 2, "home_depot": 1}));
    fixture.apply_operation(json!({"register_households": lines}));
    fixture.apply_operation(json!({"update": {"set_registration": {"is_enabled": true}}}));
    fixture.apply_operation(json!({"recall_lot": {"item": "amoxicillin", "lot": "A1"}}));
    fixture.schedule_operation(300, json!({"set_register_required": false}));
    fixture.advance_days(PROPOSAL_DAY);
    fixture.assert_applied(1, create_lot_receive("A2", Some("2030-01-01")));
    fixture.assert_applied(1, create_issue(1, 100));
    fixture.assert_applied(1, json!({"kind": "replace_card", "household": 2, "new_card": 22}));
    fixture.assert_applied(1, json!({"kind": "register", "household": 9, "size": 3}));
    fixture.suspend_depots(&[SUSPENDED_DEPOT]).unwrap();
    fixture
}

fn list_operations(ledger: &Ledger) -> Vec<Operation> {
    let (committee, today, key) = (ledger.committee(), ledger.date(), ProvenKey::new(&create_key(50)));
    let officer_keys = [3, 4].map(|index| ProvenKey::new(&create_officer_key(index)));
    let changes = vec![ChangeReference { id: 0, household: Card::Number(9), size: 3, source: None }];
    let resumed_depots = vec![DepotWeight { depot: SUSPENDED_DEPOT, weight: 1 }];
    let Proposal { nonce, effective_height, .. } = ledger.get_admin_view().scheduled[0];
    let operations = [
        json!({"set_item": {"code": "soap", "name": "Soap", "category": "ration", "unit": "bar"}}),
        json!({"set_ration": {"item": "rice", "household_limit": 40, "period_days": 30}}),
        json!({"set_recipient": {"code": "clinic-9", "kind": "clinic"}}),
        json!({"register_households": [{"card": 5, "size": 4}]}),
        json!({"set_register_required": false}),
        json!({"restore_dated_allowance": {"card": 1, "item": "rice", "date": today}}),
        json!({"recall_lot": {"item": "amoxicillin", "lot": "A2"}}),
        json!({"release_lot": {"item": "amoxicillin", "lot": "A1"}}),
        json!({"set_date": today.add_days(2)}),
        json!({"set_officers": {"threshold": 1, "keys": officer_keys}}),
        json!({"set_named_officers": {"threshold": 1, "keys": officer_keys, "names": ["Ada", "Bo"]}}),
        json!({"cancel_scheduled": {"nonce": nonce, "effective_height": effective_height}}),
        json!({"set_weight": {"depot": 2, "weight": 3}}),
        json!({"move_stock": {"from": SUSPENDED_DEPOT, "to": 0}}),
        json!({"move_stated_stock": {"from": SUSPENDED_DEPOT, "to": 0, "is_counted": false, "end_sequence": 99}}),
        json!({"undo_depots": {"depots": [1], "since": today}}),
        json!({"undo_entries": {"depot": 1, "first_sequence": 0}}),
        json!({"restore_card": {"card": 2}}),
        json!({"suspend_card": {"card": 3, "change_count": 0}}),
        json!({"clear_home_depot": {"card": 3}}),
        json!({"set_depot_name": {"depot": 2, "name": "Quarry"}}),
        json!({"set_late_issues": null}),
        json!({"set_depot_limits": {"daily_household_count": 10, "daily_replacement_count": 1}}),
        json!({"update": {"set_ration_basis": {"item": "rice", "is_per_household": true}}}),
        json!({"set_coordinators": {"depots": [1, 2]}}),
        json!({"confirm_households": changes}),
        json!({"revoke_households": changes}),
    ];
    let seal = |committee: Result<_, _>| seal_link_key(&committee.unwrap());
    let changes_of_members = [
        Operation::RotateLinkKey { rotation: seal_link_key(committee) },
        Operation::ReplaceKey { depot: 2, key, rotation: seal(committee.replace_key(2, key.public_key)) },
        Operation::AddDepot { key, rotation: seal(committee.add_depot(key.public_key)) },
        Operation::AddDepots {
            depots: vec![NewDepot { key, name: String::new() }],
            rotation: seal(committee.add_joining_depots(&[key.public_key])),
        },
        Operation::RemoveDepot { depot: 2, rotation: seal(committee.remove_depot(2)) },
        Operation::SuspendDepots { depots: vec![2], rotation: seal(committee.suspend_depots(&[2])) },
        Operation::ResumeDepots { rotation: seal(committee.resume_depots(&resumed_depots)), depots: resumed_depots },
    ];
    operations.into_iter().map(parse_operation).chain(changes_of_members).collect()
}

/// Returns what clients can read of the settings and households.
fn describe_ledger(ledger: &Ledger) -> Value {
    let (view, households) = (ledger.get_admin_view(), [1, 2, 22, 3, 5, 9].map(|card| ledger.get_household(card)));
    let settings = json!([view.officers, view.scheduled, view.depot_limits, view.suspended_depots]);
    json!([ledger.catalog(), ledger.committee(), ledger.date(), ledger.get_balances(None), settings, households])
}

#[test]
fn every_kind_of_operation_has_one_result_on_every_path_after_any_delay() {
    let used_ledger = create_used_ledger();
    let operations = list_operations(&used_ledger.ledger);
    // Only release 0.4.0 and earlier propose `restore_allowance` without a date.
    assert_eq!(operations.len(), Operation::VARIANTS.len() - 1, "add the new operation to list_operations");
    for (operation, delay_days) in operations.iter().flat_map(|it| DELAYS_DAYS.map(|delay_days| (it, delay_days))) {
        let [radio, file, schedule] = [Path::Radio, Path::File, Path::Schedule].map(|path| {
            let mut fixture = used_ledger.clone();
            let results = fixture.decide_later(path, std::slice::from_ref(operation), |it| it.advance_days(delay_days));
            fixture.assert_applied(0, json!({"kind": "receive", "item": "rice", "quantity": 1}));
            (results[0], describe_ledger(&fixture.ledger))
        });
        assert!(radio.0 || delay_days > 0, "{operation:?} is invalid");
        assert_eq!(radio, file, "{operation:?} after {delay_days} days");
        match operation.is_stock_move() || matches!(operation, Operation::UndoEntries { .. }) {
            true => assert!(!schedule.0, "{operation:?} cannot be scheduled"),
            false => assert_eq!(radio, schedule, "{operation:?} after {delay_days} days"),
        }
    }
}

#[test]
fn restored_allowance_grants_no_second_ration_in_a_later_period() {
    for path in [Path::Radio, Path::File, Path::Schedule] {
        let mut fixture = create_used_ledger();
        let operation = json!({"restore_dated_allowance": {"card": 1, "item": "rice", "date": fixture.ledger.date()}});
        let results = fixture.decide_later(path, &[parse_operation(operation)], |fixture| {
            fixture.advance_days(10);
            fixture.assert_applied(1, create_issue(1, 100));
        });
        assert_eq!(results, [false], "{path:?}");
        fixture.assert_rejected(1, create_issue(1, 1), "household_limit");
    }
}

#[test]
fn restored_allowance_clears_no_collection_that_has_followed_the_proposal() {
    for path in [Path::Radio, Path::File, Path::Schedule] {
        let mut fixture = create_used_ledger();
        let (date, sequence) = (fixture.ledger.date(), fixture.assert_applied(2, create_issue(3, 100)));
        let charge = json!([100, {"depot": 2, "date": date}]);
        let operation = json!({"restore_dated_allowance": {"card": 3, "item": "rice", "date": date, "charge": charge}});
        let operations = [parse_operation(operation)];
        assert_eq!(fixture.clone().decide_later(path, &operations, |_| {}), [true], "{path:?}");
        let results = fixture.decide_later(path, &operations, |fixture| {
            fixture.assert_applied(2, create_reverse(sequence));
            fixture.assert_applied(1, create_issue(3, 100));
        });
        assert_eq!(results, [false], "{path:?}");
    }
}

#[test]
fn allowance_that_a_late_issue_has_exceeded_is_restored_as_clients_read_it() {
    for path in [Path::Radio, Path::File, Path::Schedule] {
        let mut fixture = create_used_ledger();
        let date = fixture.ledger.date();
        let late_issue =
            json!({"kind": "late_issue", "item": "rice", "quantity": 130, "household": 3, "issued_on": date});
        fixture.assert_applied(1, late_issue.clone());
        let allowance = fixture.get_rice_allowance(3);
        let charge = json!([allowance.used, allowance.last_collection]);
        let operation = json!({"restore_dated_allowance": {"card": 3, "item": "rice", "date": date, "charge": charge}});
        let operations = [parse_operation(operation)];
        let book_further_excess = |fixture: &mut Fixture| _ = fixture.assert_applied(1, late_issue.clone());
        assert_eq!(fixture.clone().decide_later(path, &operations, book_further_excess), [false], "{path:?}");
        assert_eq!(fixture.decide_later(path, &operations, |_| {}), [true], "{path:?}");
        assert_eq!(fixture.get_rice_allowance(3).remaining, 100);
    }
}

#[test]
fn scheduled_limit_is_dropped_once_its_basis_has_changed() {
    let set_basis = |is_per_household| json!({"update": {"set_ration_basis": {"item": "rice", "is_per_household": is_per_household, "household_limit": 10}}});
    for (is_per_household, expected_limit) in [(true, 60), (false, 10)] {
        let mut fixture = Fixture::new();
        fixture.apply_operation(set_basis(true));
        fixture.schedule_operation(1, json!({"update": {"set_ration": {"item": "rice", "household_limit": 60}}}));
        fixture.apply_operation(set_basis(is_per_household));
        fixture.advance_days(1);
        assert_eq!(fixture.ledger.catalog().items[0].household_limit, Some(expected_limit));
    }
}

#[test]
fn scheduled_officers_do_not_return_a_revoked_key() {
    let set_officers = |indexes: &[u16]| {
        let keys = Vec::from_iter(indexes.iter().map(|&index| ProvenKey::new(&create_officer_key(index))));
        json!({"set_officers": {"threshold": 2, "keys": keys}})
    };
    let mut fixture = Fixture::new();
    fixture.schedule_operation(1, set_officers(&[0, 1, 2, 3]));
    fixture.apply_operation(set_officers(&[0, 1, 4]));
    fixture.advance_days(1);
    assert!(fixture.ledger.get_admin_view().officers.find_index(&create_officer_key(2).public_key()).is_err());
    assert!(fixture.get_result(0).unwrap_err().contains("has since changed the officers"));
}

#[test]
fn pending_undoing_is_outdated_once_its_depot_has_returned() {
    let mut fixture = create_used_ledger();
    let bundle = fixture.create_bundle(json!([{"undo_entries": {"depot": 1, "first_sequence": 0}}]));
    let publication = fixture.publish_bundle(PUBLISHER, &bundle).unwrap();
    fixture.suspend_depots(&[1]).unwrap();
    fixture.submit_message(0, &fixture.sign_approval(&publication, 0)).unwrap();
    fixture.resume_depots(&[DepotWeight { depot: 1, weight: 1 }]).unwrap();
    assert!(
        fixture.submit_message(0, &fixture.sign_approval(&publication, 1)).unwrap_err().contains("has since returned")
    );
}

#[test]
fn late_approval_of_a_dated_restoration_of_release_0_4_0_is_rejected() {
    let mut fixture = create_used_ledger();
    let effective_height = Proposal::encode_effective_date(fixture.get_date(PROPOSAL_DAY + 1));
    let bundle = fixture.create_bundle(json!([{"restore_allowance": {"card": 1, "item": "rice"}}]));
    let publication = fixture.publish_bundle(PUBLISHER, &Bundle { effective_height, ..bundle }).unwrap();
    fixture.advance_days(10);
    fixture.assert_applied(1, create_issue(1, 100));
    let result = (0..2).try_for_each(|index| fixture.submit_message(0, &fixture.sign_approval(&publication, index)));
    assert!(result.unwrap_err().contains("period of rice has since ended"));
}

#[test]
fn suspension_of_a_lost_card_spares_its_replacement() {
    for path in [Path::Radio, Path::File, Path::Schedule] {
        let mut fixture = create_used_ledger();
        let results = fixture.decide_later(
            path,
            &[Operation::SuspendCard { card: Card::Number(3), change_count: 0 }],
            |fixture| {
                fixture.assert_applied(1, json!({"kind": "replace_card", "household": 3, "new_card": 33}));
            },
        );
        assert_eq!(results, [false], "{path:?}");
        fixture.assert_applied(1, create_issue(33, 100));
    }
}

#[test]
fn further_operation_is_dropped_with_the_first() {
    for path in [Path::Radio, Path::File, Path::Schedule] {
        let mut fixture = create_used_ledger();
        let rename = parse_operation(json!({"set_depot_name": {"depot": 2, "name": "Quarry"}}));
        let operations = [Operation::SuspendCard { card: Card::Number(3), change_count: 0 }, rename];
        assert_eq!(fixture.clone().decide_later(path, &operations, |_| {}), [true, true], "{path:?}");
        let results = fixture.decide_later(path, &operations, |fixture| {
            fixture.assert_applied(1, json!({"kind": "replace_card", "household": 3, "new_card": 33}));
        });
        assert_eq!(results, [false, false], "{path:?}");
        assert_ne!(fixture.ledger.catalog().get_depot_name(2), "Quarry");
    }
}

#[test]
fn change_of_a_ration_outdates_every_kind_of_change_of_that_item_and_no_other() {
    let list_changes = |item: &str| {
        [
            json!({"set_ration": {"item": item, "household_limit": 6, "period_days": 30}}),
            json!({"update": {"set_ration": {"item": item, "household_limit": 7}}}),
            json!({"update": {"set_item": {"code": item, "household_limit": 8}}}),
            json!({"update": {"set_ration_basis": {"item": item, "is_per_household": false, "household_limit": 9}}}),
        ]
    };
    for (item, expected) in [("rice", false), ("beans", true)] {
        for pending_change in list_changes("rice").map(parse_operation) {
            for change in list_changes(item) {
                let operations = std::slice::from_ref(&pending_change);
                let mut fixture = Fixture::new();
                let publication = fixture.publish_bundle(PUBLISHER, &fixture.create_bundle(json!(operations))).unwrap();
                fixture.apply_operation(change.clone());
                let result = fixture.submit_message(0, &fixture.sign_approval(&publication, 0));
                assert_eq!(result.is_ok(), expected, "{pending_change:?} after {change}");
            }
        }
    }
}

#[test]
fn depot_cannot_publish_its_own_eviction() {
    let used_ledger = create_used_ledger();
    let evictions = list_operations(&used_ledger.ledger).into_iter().filter(|it| !it.list_evicted_depots().is_empty());
    let evictions = Vec::from_iter(evictions);
    assert_eq!(evictions.len(), 3);
    for eviction in evictions {
        let mut fixture = used_ledger.clone();
        let publication = fixture.publish_bundle(2, &fixture.create_bundle(json!([eviction]))).unwrap();
        let error = fixture.submit_message(0, &fixture.sign_approval(&publication, 0)).unwrap_err();
        assert!(error.contains("would know the link key"), "{error}");
    }
}

#[test]
#[should_panic(expected = "known bug: the author of an eviction knows the next link key")]
fn depot_that_writes_the_proposal_of_its_own_eviction_does_not_know_the_next_link_key() {
    let (mut fixture, chosen_key) = (Fixture::new(), LinkKey([9; 16]));
    let rotation =
        LinkKeyRotation::seal(&chosen_key, &fixture.ledger.committee().remove_depot(2).unwrap(), RULE_VERSION);
    fixture.submit_operation(Operation::RemoveDepot { depot: 2, rotation }).unwrap();
    let link_key = fixture.ledger.open_link_key(&create_key(0)).unwrap().ok().unwrap();
    assert!(link_key != chosen_key, "known bug: the author of an eviction knows the next link key");
}

#[test]
fn key_is_not_replaced_by_itself() {
    let mut fixture = Fixture::new();
    let (key, rotation) = (ProvenKey::new(&create_key(3)), seal_link_key(fixture.ledger.committee()));
    let error = fixture.submit_operation(Operation::ReplaceKey { depot: 3, key, rotation }).unwrap_err();
    assert!(error.contains("present key of depot 3"), "{error}");
}

#[test]
fn all_members_open_one_key_whichever_envelopes_are_false() {
    let rotation = json!(seal_link_key(Fixture::new().ledger.committee()));
    let other_rotation =
        json!(LinkKeyRotation::seal(&LinkKey([9; 16]), Fixture::new().ledger.committee(), RULE_VERSION));
    let [ciphertexts, other_ciphertexts] = [&rotation, &other_rotation].map(|it| it["ciphertexts"].as_str().unwrap());
    for false_depots in 0..1 << 7 {
        let select_envelope = |depot: usize| {
            &(if false_depots >> depot & 1 == 1 { other_ciphertexts } else { ciphertexts })[32 * depot..][..32]
        };
        let mut rotation = rotation.clone();
        rotation["ciphertexts"] = json!(String::from_iter((0..7).map(select_envelope)));
        let mut fixture = Fixture::new();
        let proposal = fixture.create_proposal(parse_operation(json!({"rotate_link_key": {"rotation": rotation}})));
        let check = fixture.ledger.check_envelopes(std::slice::from_ref(&proposal), &create_key(0));
        assert_eq!(check.is_ok(), false_depots == 0);
        fixture.submit_operation(proposal.operation).unwrap();
        let open_key =
            |depot| fixture.ledger.open_link_key(&create_key(depot)).unwrap().map_err(|it| it.substitute_key);
        assert_eq!(open_key(0).is_ok(), false_depots == 0);
        assert!((1..7).all(|depot| open_key(depot) == open_key(0)), "false envelopes {false_depots:b}");
    }
}

#[test]
fn rotation_that_members_cannot_verify_applies_only_if_rule_version_4_has_scheduled_it() {
    let mut fixture = Fixture::with_rule_version(4);
    let rotation = LinkKeyRotation::seal(&LinkKey([9; 16]), fixture.ledger.committee(), 4);
    let operation = Operation::RotateLinkKey { rotation };
    fixture.schedule_operation(1, json!(operation));
    let error =
        fixture.submit_operation(Operation::RotateLinkKey { rotation: seal_link_key(fixture.ledger.committee()) });
    assert!(error.unwrap_err().contains("not sealed to the resulting committee"));
    fixture.announce_latest_rules();
    assert!(fixture.submit_operation(operation).unwrap_err().contains("earlier rule version"));
    fixture.advance_days(1);
    assert_eq!(fixture.ledger.open_link_key(&create_key(3)).unwrap().unwrap(), LinkKey([9; 16]));
}

/// Depot 1 works honestly, and a thief then makes `theft_count` further issues. Returns the thief's first entry.
fn play_theft(fixture: &mut Fixture, theft_count: u64) -> u64 {
    fixture.assert_applied(1, create_issue(3, 30));
    let first_sequence = fixture.assert_applied(1, create_issue(3, 70));
    fixture.assert_applied(1, json!({"kind": "replace_card", "household": 22, "new_card": 222}));
    fixture.assert_applied(1, json!({"kind": "register", "household": 8, "size": 3}));
    let lines = Vec::from_iter((0..theft_count).map(|index| json!({"card": 1000 + index, "size": 1})));
    fixture.apply_operation(json!({"register_households": lines}));
    let issues = (0..theft_count).map(|index| (1, fixture.resolve_request(create_issue(1000 + index, 1)).decode()));
    fixture.commit_entries(Vec::from_iter(issues));
    first_sequence
}

#[test]
fn undoing_by_entry_number_spares_the_honest_entries_of_that_date() {
    let mut fixture = create_used_ledger();
    let first_sequence = play_theft(&mut fixture, 2);
    fixture.submit_operation(Operation::UndoEntries { depot: 1, first_sequence, kept_collections: None }).unwrap();
    assert!(
        fixture.submit_operation(Operation::UndoEntries { depot: 1, first_sequence, kept_collections: None }).is_err()
    );
    // The goods never left, and their reversal must not return the honest 30 kg.
    fixture.assert_applied(1, create_reverse(first_sequence));
    assert_eq!([1, 3, 1000].map(|card| fixture.get_rice_allowance(card).remaining), [0, 70, 50]);
    for (card, is_served) in [(2, false), (22, true), (222, false), (9, true), (8, false)] {
        assert_eq!(fixture.submit_request(0, create_issue(card, 1)).outcomes[0].is_applied(), is_served, "card {card}");
    }
}

/// Returns the undoing of depot 1 from `first_sequence` on, by that number and by today's date.
fn list_undoings(fixture: &Fixture, first_sequence: u64) -> [Operation; 2] {
    [
        Operation::UndoEntries { depot: 1, first_sequence, kept_collections: None },
        Operation::UndoDepots { depots: vec![1], since: fixture.ledger.date() },
    ]
}

#[test]
fn undoing_charges_the_honest_issue_that_the_thief_has_reversed() {
    let mut fixture = create_used_ledger();
    let honest_sequence = fixture.assert_applied(1, create_issue(3, 100));
    let mistaken_sequence = fixture.assert_applied(1, create_issue(9, 150));
    fixture.assert_applied(1, create_reverse(mistaken_sequence));
    fixture.advance_days(1);
    let first_sequence = fixture.assert_applied(1, create_reverse(honest_sequence));
    fixture.assert_applied(1, create_issue(3, 40));
    let false_sequence = fixture.assert_applied(1, create_issue(22, 100));
    fixture.assert_applied(1, create_reverse(false_sequence));
    // The household uses a part of what the thief has freed.
    fixture.assert_applied(2, create_issue(3, 25));
    for operation in list_undoings(&fixture, first_sequence) {
        let mut fixture = fixture.clone();
        fixture.submit_operation(operation.clone()).unwrap();
        assert!(fixture.submit_operation(operation).is_err());
        assert_eq!([3, 9, 22].map(|card| fixture.get_rice_allowance(card).remaining), [0, 150, 100]);
        fixture.advance_days(10);
        assert_eq!(fixture.get_rice_allowance(3).remaining, 75);
    }
}

#[test]
fn undoing_blocks_the_lost_cards_whose_replacements_the_thief_has_reversed() {
    let mut fixture = create_used_ledger();
    let create_replacement = |card, new_card| json!({"kind": "replace_card", "household": card, "new_card": new_card});
    let sequences = [(3, 33), (33, 333)].map(|(card, it)| fixture.assert_applied(1, create_replacement(card, it)));
    fixture.advance_days(1);
    let first_sequence = fixture.assert_applied(1, create_reverse(sequences[1]));
    fixture.assert_applied(1, create_reverse(sequences[0]));
    fixture.assert_applied(1, create_replacement(3, 666));
    for operation in list_undoings(&fixture, first_sequence) {
        let mut fixture = fixture.clone();
        fixture.submit_operation(operation).unwrap();
        let is_served = |card| fixture.submit_request(0, create_issue(card, 1)).outcomes[0].is_applied();
        assert_eq!([3, 33, 666, 333].map(is_served), [false, false, false, true]);
    }
}

#[test]
fn reversals_of_the_thiefs_own_issues_displace_no_honest_one() {
    let mut fixture = create_used_ledger();
    let honest_sequence = fixture.assert_applied(1, create_issue(3, 100));
    let requests = (0..600).flat_map(|index| [create_issue(22, 1), create_reverse(honest_sequence + 1 + 2 * index)]);
    let entries = Vec::from_iter(requests.map(|request| (1, fixture.resolve_request(request).decode())));
    assert_eq!(crate::fixture::count_applied(&fixture.commit_entries(entries)), 1200);
    fixture.assert_applied(1, create_reverse(honest_sequence));
    let [operation, _] = list_undoings(&fixture, honest_sequence + 1);
    fixture.submit_operation(operation).unwrap();
    assert_eq!([3, 22].map(|card| fixture.get_rice_allowance(card).remaining), [0, 100]);
}

#[test]
fn undoing_by_entry_number_reaches_beyond_2000_entries() {
    let mut fixture = create_used_ledger();
    let first_sequence = play_theft(&mut fixture, 3000);
    let [operation, _] = list_undoings(&fixture, first_sequence);
    assert!(fixture.submit_operation(operation).unwrap_err().ends_with("propose it again"));
    let rice = fixture.ledger.catalog().find_item("rice").unwrap();
    let issued_on = fixture.ledger.date();
    let create_basket =
        |(card, quantity)| KeptBasket { issued_on, lines: vec![(rice, quantity)], cards: vec![Card::Number(card)] };
    let baskets = [(1, 100), (3, 30)].map(create_basket).into();
    let kept_collections = Some(KeptCollections { date: fixture.ledger.date(), baskets });
    fixture.submit_operation(Operation::UndoEntries { depot: 1, first_sequence, kept_collections }).unwrap();
    assert_eq!([1, 3, 1000, 3999].map(|card| fixture.get_rice_allowance(card).remaining), [0, 70, 50, 50]);
    for (card, is_served) in [(2, false), (22, true), (222, false), (9, true), (8, false)] {
        assert_eq!(fixture.submit_request(0, create_issue(card, 1)).outcomes[0].is_applied(), is_served, "card {card}");
    }
}

#[test]
fn late_issue_of_a_long_theft_does_not_displace_an_honest_issue_of_another_period() {
    let mut fixture = create_used_ledger();
    let earlier_date = fixture.ledger.date();
    fixture.advance_days(30);
    let date = fixture.ledger.date();
    let honest_sequence = fixture.assert_applied(1, create_issue(9, 30));
    let late_issue =
        json!({"kind": "late_issue", "item": "rice", "quantity": 30, "household": 9, "issued_on": earlier_date});
    let first_sequence = fixture.assert_applied(1, late_issue);
    fixture.assert_applied(1, create_reverse(honest_sequence));
    play_theft(&mut fixture, 3000);
    let lines = vec![(fixture.ledger.catalog().find_item("rice").unwrap(), 30)];
    let baskets = vec![KeptBasket { issued_on: date, lines, cards: vec![Card::Number(9)] }];
    let kept_collections = Some(KeptCollections { date, baskets });
    fixture.submit_operation(Operation::UndoEntries { depot: 1, first_sequence, kept_collections }).unwrap();
    assert_eq!(fixture.get_rice_allowance(9).remaining, 120);
}

#[test]
fn scheduled_suspension_waits_with_its_bundle_for_a_running_quorum() {
    let mut fixture = Fixture::new();
    let rotation = seal_link_key(&fixture.ledger.committee().suspend_depots(&[5, 6]).unwrap());
    let suspension = Operation::SuspendDepots { depots: vec![5, 6], rotation };
    let effective_height = Proposal::encode_effective_date(fixture.get_date(1));
    let operations = json!([suspension, {"set_register_required": true}]);
    let bundle = Bundle { effective_height, ..fixture.create_bundle(operations) };
    fixture.submit_message(0, &fixture.sign_bundle(&bundle)).unwrap();
    fixture.schedule_operation(1, json!({"set_ration": {"item": "rice", "household_limit": 40, "period_days": 30}}));
    fixture.advance_days(1);
    fixture.report_liveness([0, 1, 2, 5, 6]);
    assert_eq!((fixture.ledger.committee().members().len(), fixture.ledger.get_admin_view().scheduled.len()), (7, 2));
    // The first reporters may have stopped during these blocks.
    (0..300).for_each(|_| _ = fixture.assert_applied(0, json!({"kind": "receive", "item": "rice", "quantity": 1})));
    fixture.report_liveness([3]);
    assert_eq!(fixture.ledger.committee().members().len(), 7);
    fixture.report_liveness([0, 1, 2]);
    // Depot 3 has stopped since its report, and the ledger was idle.
    fixture.confirm_liveness([0, 1, 2, 5, 6]);
    assert_eq!(fixture.ledger.committee().members().len(), 7);
    fixture.report_liveness([4]);
    assert_eq!(fixture.ledger.committee().members().len(), 7);
    fixture.report_liveness([0, 1, 2, 4]);
    assert_eq!((fixture.ledger.committee().members().len(), fixture.ledger.get_admin_view().scheduled.len()), (5, 0));
    assert_eq!(fixture.ledger.create_readiness_report(4, Default::default()), None);
}

#[test]
#[should_panic(expected = "known bug: a thief's reversal after 512 honest ones")]
fn undoing_charges_an_issue_that_followed_hundreds_of_honest_reversals() {
    let mut fixture = create_used_ledger();
    let start_sequence = fixture.ledger.get_next_sequence(1);
    let requests = (0..600).flat_map(|index| [create_issue(22, 1), create_reverse(start_sequence + 2 * index)]);
    let entries = Vec::from_iter(requests.map(|request| (1, fixture.resolve_request(request).decode())));
    assert_eq!(crate::fixture::count_applied(&fixture.commit_entries(entries)), 1200);
    let honest_sequence = fixture.assert_applied(1, create_issue(9, 150));
    let first_sequence = fixture.assert_applied(1, create_reverse(honest_sequence));
    fixture.assert_applied(1, create_issue(22, 1));
    let [operation, _] = list_undoings(&fixture, first_sequence);
    fixture.submit_operation(operation).unwrap();
    assert_eq!(fixture.get_rice_allowance(9).remaining, 0, "known bug: a thief's reversal after 512 honest ones");
}

#[test]
#[should_panic(expected = "known bug: the honest issues of a busy date exceed a proposal")]
fn undoing_by_entry_number_spares_any_number_of_honest_issues() {
    let fixture = create_used_ledger();
    let (date, rice) = (fixture.ledger.date(), fixture.ledger.catalog().find_item("rice").unwrap());
    let cards = Vec::from_iter((0..4000).map(|index| format!("SV-0412-{index:05}").parse().unwrap()));
    let baskets = vec![KeptBasket { issued_on: date, lines: vec![(rice, 1)], cards }];
    let kept_collections = Some(KeptCollections { date, baskets });
    let proposal = fixture.create_proposal(Operation::UndoEntries { depot: 1, first_sequence: 4000, kept_collections });
    let result = fixture.sign_proposal(proposal, &[0, 1]).to_requests();
    assert!(result.is_ok(), "known bug: the honest issues of a busy date exceed a proposal");
}

#[test]
#[should_panic(expected = "known bug: a set-back leaves an operation applied")]
fn set_back_schedules_a_change_of_officers_again_that_wrong_clocks_have_applied() {
    let mut fixture = Fixture::new();
    let old_threshold = fixture.ledger.get_admin_view().officers.threshold;
    let keys = [0, 1, 2].map(|index| ProvenKey::new(&create_officer_key(index))).into();
    fixture.schedule_operation(20, json!(Operation::SetOfficers { keys, threshold: 1 }));
    fixture.report_day(30);
    fixture.set_day(0);
    let threshold = fixture.ledger.get_admin_view().officers.threshold;
    assert_eq!(threshold, old_threshold, "known bug: a set-back leaves an operation applied");
}

#[test]
fn second_undoing_refunds_an_issue_whose_reversal_the_first_has_undone() {
    let mut fixture = create_used_ledger();
    let false_sequence = fixture.assert_applied(1, create_issue(9, 100));
    let reversal_sequence = fixture.assert_applied(1, create_reverse(false_sequence));
    fixture.assert_applied(2, create_issue(9, 20));
    for (first_sequence, expected_remainder) in [(reversal_sequence, 30), (false_sequence, 130)] {
        let [operation, _] = list_undoings(&fixture, first_sequence);
        fixture.submit_operation(operation.clone()).unwrap();
        assert!(fixture.submit_operation(operation).is_err());
        assert_eq!(fixture.get_rice_allowance(9).remaining, expected_remainder);
    }
}

#[test]
fn scheduled_change_of_a_depot_returns_no_key_that_officers_have_evicted_since() {
    let create_replacement = |fixture: &Fixture, seed| {
        let key = ProvenKey::new(&create_key(seed));
        let rotation = seal_link_key(&fixture.ledger.committee().replace_key(4, key.public_key).unwrap());
        Operation::ReplaceKey { depot: 4, key, rotation }
    };
    for is_resumption in [false, true] {
        let mut fixture = Fixture::new();
        let mut operation = create_replacement(&fixture, 20);
        if is_resumption {
            let depots = vec![DepotWeight { depot: 4, weight: fixture.ledger.committee().get_weight(4) }];
            fixture.suspend_depots(&[4]).unwrap();
            let rotation = seal_link_key(&fixture.ledger.committee().resume_depots(&depots).unwrap());
            operation = Operation::ResumeDepots { depots, rotation };
        }
        fixture.schedule_operation(1, json!(operation));
        fixture.submit_operation(operation).unwrap();
        match is_resumption {
            true => fixture.suspend_depots(&[4]).unwrap(),
            false => fixture.submit_operation(create_replacement(&fixture, 21)).unwrap(),
        }
        let expected_hash = fixture.ledger.committee().hash();
        fixture.advance_days(1);
        fixture.confirm_liveness(0..7);
        assert_eq!(fixture.ledger.committee().hash(), expected_hash, "{is_resumption}");
    }
}

#[test]
fn scheduled_release_does_not_lift_a_later_recall() {
    let mut fixture = Fixture::new();
    fixture.assert_applied(0, create_lot_receive("L1", Some("2029-01-01")));
    let [recall, release] =
        ["recall_lot", "release_lot"].map(|name| json!({name: {"item": "amoxicillin", "lot": "L1"}}));
    fixture.apply_operation(recall.clone());
    fixture.schedule_operation(1, release.clone());
    fixture.apply_operation(release);
    fixture.apply_operation(recall);
    fixture.advance_days(1);
    let issue = json!({"kind": "issue", "item": "amoxicillin", "quantity": 1, "household": 7, "lot": "L1"});
    fixture.assert_rejected(0, issue, "recalled_lot");
}

#[test]
fn scheduled_restoration_that_officers_have_applied_early_does_not_apply_again() {
    let mut fixture = create_used_ledger();
    let replacement = |new_card| json!({"kind": "replace_card", "household": 3, "new_card": new_card});
    fixture.assert_applied(1, create_issue(9, 150));
    fixture.assert_applied(1, replacement(33));
    for operation in [json!({"restore_allowance": {"card": 9, "item": "rice"}}), json!({"restore_card": {"card": 3}})] {
        fixture.schedule_operation(PROPOSAL_DAY + 1, operation.clone());
        fixture.apply_operation(operation);
    }
    fixture.assert_applied(1, create_issue(9, 150));
    fixture.assert_applied(1, replacement(34));
    fixture.advance_days(1);
    fixture.assert_rejected(1, create_issue(9, 1), "household_limit");
    fixture.assert_rejected(1, create_issue(3, 1), "replaced_card");
}
