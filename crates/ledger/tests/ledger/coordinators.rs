//! The list of depots that lead in turn.

use serde_json::json;
use slotledger_ledger::{DepotWeight, Genesis, GenesisParameters, Ledger, Operation};

use crate::fixture::{Fixture, create_parameters};

fn create_genesis(coordinators: &[u16]) -> Result<Genesis, String> {
    let parameters = GenesisParameters { coordinators: coordinators.into(), ..create_parameters() };
    Genesis::from_parameters(parameters).map_err(|error| error.to_string())
}

#[test]
fn genesis_names_distinct_members_in_order() {
    let genesis = create_genesis(&[5, 1]).unwrap();
    assert_ne!(genesis.chain_id(), create_genesis(&[1, 5]).unwrap().chain_id());
    let genesis: Genesis = serde_json::from_value(json!(genesis)).unwrap();
    let ledger = Ledger::from_snapshot(&genesis, &Ledger::new(&genesis).to_snapshot()).unwrap();
    assert_eq!(ledger.list_coordinators(), [5, 1]);
    assert!(create_genesis(&[1, 1]).unwrap_err().contains("distinct"));
    assert_eq!(create_genesis(&[7]).unwrap_err(), "depot 7 is not a committee member");
    assert!(Genesis::from_parameters(GenesisParameters { rule_version: 3, ..genesis.parameters().clone() }).is_err());
}

#[test]
fn suspended_coordinator_is_absent_until_it_is_resumed() {
    let mut fixture = Fixture::new();
    fixture.apply_operation(json!({"set_coordinators": {"depots": [4, 2, 6]}}));
    fixture.suspend_depots(&[2]).unwrap();
    assert_eq!(fixture.ledger.list_coordinators(), [4, 6]);
    assert!(fixture.submit_operation(Operation::SetCoordinators { depots: vec![2] }).is_err());
    fixture.resume_depots(&[DepotWeight { depot: 2, weight: 1 }]).unwrap();
    assert_eq!(fixture.ledger.list_coordinators(), [4, 2, 6]);
    fixture.apply_operation(json!({"set_coordinators": {"depots": []}}));
    assert!(fixture.ledger.list_coordinators().is_empty());
}

#[test]
fn correction_of_the_date_takes_back_a_scheduled_list() {
    let mut fixture = Fixture::new();
    fixture.apply_operation(json!({"set_coordinators": {"depots": [1, 2]}}));
    fixture.schedule_operation(20, json!({"set_coordinators": {"depots": [3]}}));
    fixture.suspend_depots(&[2]).unwrap();
    fixture.set_day(30);
    assert_eq!(fixture.ledger.list_coordinators(), [3]);
    fixture.set_day(0);
    assert_eq!(fixture.ledger.list_coordinators(), [1]);
}
