//! Joining depots, and their admission as one wave.

use std::ops::Range;

use serde_json::json;
use slotledger_crypto::{LinkKey, NodeSet, open_link_key};
use slotledger_ledger::{
    BlockError, Boot, DepotStatus, DepotWeight, Entry, Genesis, JOINING_WEIGHT, Ledger, NewDepot, Operation, ProvenKey,
};

use crate::{
    fixture::{Fixture, create_issue, create_parameters, create_transfer, seal_link_key},
    workload::{create_block, create_key},
};

impl Fixture {
    fn add_named_depots(&mut self, depots: Range<u16>, get_name: impl Fn(u16) -> String) -> Result<(), String> {
        let create_depot = |depot| NewDepot { key: ProvenKey::new(&create_key(depot)), name: get_name(depot) };
        let depots = Vec::from_iter(depots.map(create_depot));
        let public_keys = Vec::from_iter(depots.iter().map(|depot| depot.key.public_key));
        let rotation = seal_link_key(&self.ledger.committee().add_joining_depots(&public_keys).unwrap());
        self.submit_operation(Operation::AddDepots { depots, rotation })
    }

    fn add_depots(&mut self, depots: Range<u16>) {
        self.add_named_depots(depots, |depot| format!("Site {depot}")).unwrap();
    }

    /// `reporters` report the first `ready_count` depots. Returns the number of members after that.
    pub fn report_readiness(&mut self, reporters: impl IntoIterator<Item = u16>, ready_count: usize) -> usize {
        let create_report =
            |depot| Some((depot, self.ledger.create_readiness_report(depot, NodeSet::full(ready_count))?.decode()));
        self.commit_entries(Vec::from_iter(reporters.into_iter().filter_map(create_report)));
        self.ledger.committee().members().len()
    }
}

#[test]
fn joining_depot_gets_every_link_key_and_counts_toward_nothing() {
    let mut fixture = Fixture::new();
    fixture.add_depots(7..25);
    fixture.suspend_depots(&[2]).unwrap();
    let ledger = Ledger::from_snapshot(&fixture.genesis, &fixture.ledger.to_snapshot()).unwrap();
    let open_envelope = |depot| Some(open_link_key(&ledger.get_link_key_envelope(depot)?.1, &create_key(depot)));
    assert!(
        [1, 3, 7, 24].into_iter().all(|depot| open_envelope(depot) == Some(LinkKey([7; 16])))
            && open_envelope(2).is_none()
    );
    let view = &ledger.get_depots()[24];
    assert_eq!(
        (ledger.committee().quorum(), &*view.name, view.status, view.weight),
        (4, "Site 24", DepotStatus::Joining, 0)
    );
    let block = create_block(ledger.height() + 1, [(7, Entry::Boot(Boot { boot_id: 1 }))]);
    assert_eq!(ledger.execute(&block).unwrap_err(), BlockError::NotMember(7));
    assert!(!fixture.submit_request(0, create_transfer(1, 7)).outcomes[0].is_applied());
}

#[test]
fn wave_enters_at_once_when_more_than_f_members_find_enough_depots_ready() {
    let mut fixture = Fixture::new();
    fixture.add_depots(7..25);
    // The quorum of 25 is 17, and they tolerate 8 faults.
    assert_eq!(fixture.ledger.get_wave().unwrap().required_count, 19);
    assert_eq!(fixture.report_readiness([5, 6], 320), 7);
    assert_eq!(fixture.report_readiness(0..5, 18), 7);
    assert_eq!(fixture.report_readiness([5, 6], 0), 7);
    assert_eq!(fixture.report_readiness([0, 1], 19), 7);
    assert_eq!(fixture.ledger.get_wave().unwrap().ready_depots, NodeSet::full(18));
    assert_eq!(fixture.report_readiness([2], 19), 25);

    assert_eq!(fixture.ledger.get_link_key_envelope(24).unwrap().0, fixture.ledger.height());
    assert_eq!((fixture.ledger.get_wave(), fixture.ledger.create_readiness_report(0, NodeSet::full(3))), (None, None));
    fixture.assert_applied(24, json!({"kind": "receive", "item": "rice", "quantity": 5}));
    fixture.assert_applied(24, create_issue(1, 5));
}

/// Depot 7 runs only before a power cut, and depot 8 only after it, so the required 8 depots never run together.
#[test]
fn report_from_before_a_restart_admits_no_wave() {
    let mut fixture = Fixture::new();
    fixture.add_depots(7..10);
    let commit_reports = |fixture: &mut Fixture, reporters: Range<u16>, joining_depot: u16| {
        let ready_depots = NodeSet::from_iter((0..6).chain([joining_depot]));
        let create_report =
            |depot| (depot, fixture.ledger.create_readiness_report(depot, ready_depots).unwrap().decode());
        fixture.commit_entries(Vec::from_iter(reporters.map(create_report)));
    };
    commit_reports(&mut fixture, 0..7, 7);
    fixture.commit_entries(Vec::from_iter((0..6).map(|depot| (depot, Entry::Boot(Boot { boot_id: 1 })))));
    commit_reports(&mut fixture, 0..3, 8);
    let wave = fixture.ledger.get_wave().expect("the wave has entered");
    assert_eq!((wave.ready_depots, wave.required_count), (NodeSet::from_iter((0..6).chain([8])), 8));
}

#[test]
fn officers_change_a_wave_and_the_members_report_again() {
    let mut fixture = Fixture::new();
    fixture.add_depots(7..12);
    assert_eq!(fixture.report_readiness(0..7, 7), 7);
    let key = ProvenKey::new(&create_key(99));
    let rotation = seal_link_key(&fixture.ledger.committee().replace_key(7, key.public_key).unwrap());
    fixture.submit_operation(Operation::ReplaceKey { depot: 7, key, rotation }).unwrap();
    assert!(fixture.ledger.get_wave().unwrap().ready_depots.is_empty());
    for depot in [10, 11] {
        let rotation = seal_link_key(&fixture.ledger.committee().remove_depot(depot).unwrap());
        fixture.submit_operation(Operation::RemoveDepot { depot, rotation }).unwrap();
    }
    assert!(fixture.resume_depots(&[DepotWeight { depot: 8, weight: 1 }]).unwrap_err().contains("not suspended"));
    assert_eq!(fixture.report_readiness(0..7, 7), 7);
    assert_eq!(fixture.report_readiness(0..7, 8), 10);
    assert_eq!(fixture.ledger.get_depots()[11].status, DepotStatus::Removed);
}

#[test]
fn nothing_else_makes_a_depot_joining() {
    let mut fixture = Fixture::new();
    assert!(fixture.add_named_depots(7..9, |_| "Ford".into()).unwrap_err().contains("also identifies"));
    assert!(fixture.submit_operation(Operation::SetWeight { depot: 1, weight: JOINING_WEIGHT }).is_err());
    assert_eq!(fixture.ledger.committee(), fixture.genesis.committee());
    assert!(Fixture::with_rule_version(3).add_named_depots(7..9, |_| String::new()).is_err());
    let mut parameters = create_parameters();
    parameters.nodes[1].weight = JOINING_WEIGHT;
    assert!(Genesis::from_parameters(parameters).is_err());

    let report = {
        fixture.add_depots(7..9);
        fixture.ledger.create_readiness_report(0, NodeSet::full(9)).unwrap()
    };
    assert!(fixture.ledger.resolve_request(&fixture.ledger.describe_entry(&report)).is_err());
}

#[test]
fn wave_leaves_a_ledger_that_had_a_spare_member_with_one() {
    for (founder_count, depot_count) in (4..=12).flat_map(|founders| (founders + 1..=16).map(move |it| (founders, it)))
    {
        let mut fixture = Fixture::with_depot_count(founder_count);
        fixture.add_depots(founder_count..depot_count);
        let mut ready_counts = usize::from(founder_count)..=usize::from(depot_count);
        let has_entered = |&count: &usize| fixture.report_readiness(0..founder_count, count) > founder_count.into();
        let ready_count = ready_counts.find(has_entered).unwrap();
        assert!(ready_count > fixture.ledger.committee().quorum(), "{founder_count} founders of {depot_count}");
    }
}

#[test]
fn wave_that_is_wholly_ready_enters_a_ledger_without_a_spare_member() {
    let mut fixture = Fixture::with_depot_count(4);
    fixture.add_depots(4..5);
    let create_report =
        |depot| (depot, fixture.ledger.create_readiness_report(depot, (1..5).collect()).unwrap().decode());
    fixture.commit_entries(Vec::from_iter((1..4).map(create_report)));
    assert_eq!(fixture.ledger.committee().members().len(), 5);
}
