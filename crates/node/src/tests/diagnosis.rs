//! The status names the depots at fault, and the true cause.

use serde_json::json;
use slotledger_core_api::{PeerProblem, PeerStatus, State, Status};
use slotledger_http_api::{DepotCondition, NodeStatus};
use slotledger_ledger::{Genesis, Ledger, LinkKeyRotation, Operation};

use super::cluster::{Cluster, get_today};
use super::fixture::{Depot, RunningNode, create_parameters, wait_until};
use crate::diagnosis::{diagnose_depots, explain_state};

#[test]
fn outage_names_the_missing_depots_and_never_claims_that_entries_commit() {
    let mut cluster = Cluster::start(get_today());
    cluster.nodes.drain(2..).for_each(RunningNode::stop_node);
    wait_until(|| {
        let status = cluster.nodes[0].send_get("/v1/status").json;
        let is_noticed = status["depots_to_call"] == json!([2, 3]);
        let explanation = status["explanation"].as_str().unwrap();
        let is_truthful = explanation.starts_with("Entries wait: only 2 of 4")
            && explanation.contains("Not heard: depot 2, depot 3.");
        assert!(!is_noticed || is_truthful, "{explanation}");
        is_noticed && status["depots"][3]["last_heard_age_s"].as_u64() > Some(0)
    });
    cluster.nodes.remove(1).stop_node();
    wait_until(|| {
        let status = cluster.nodes[0].send_get("/v1/status").json;
        status["depots_to_call"] == json!([])
            && status["explanation"].as_str().unwrap().contains("hears no other depot")
    });
}

#[test]
fn no_depot_is_proposed_as_absent_while_the_signature_of_a_running_one_is_missing() {
    let reply = RunningNode::start(&Depot::new().config).send_get("/v1/status").json;
    let mut status: NodeStatus = serde_json::from_value(reply).unwrap();
    for (heard_nodes, awaited_depots, expected) in
        [(vec![1], vec![0, 2, 3], false), (vec![0, 1, 2], vec![2, 3], false), (vec![0, 1, 2], vec![3], true)]
    {
        (status.core.heard_nodes, status.core.awaited_depots) = (heard_nodes, awaited_depots);
        let explanation = explain_state(Some(State::NoQuorum), &status, None);
        assert_eq!(explanation.contains("--absent"), expected, "{explanation}");
    }
}

#[test]
fn deaf_evicted_and_incompatible_depots_are_named_instead_of_jamming() {
    let mut depot = Depot::new();
    let reply = RunningNode::start(&depot.config).send_get("/v1/status").json;
    depot.ledger = Ledger::new(&Genesis::from_parameters(create_parameters(9)).unwrap());
    for index in [7, 8] {
        let committee = depot.ledger.committee().remove_depot(index).unwrap();
        let rotation =
            LinkKeyRotation::seal(&depot.config.load_link_key().unwrap(), &committee, slotledger_ledger::RULE_VERSION);
        depot.append_block(vec![(0, depot.encode_operation(Operation::RemoveDepot { depot: index, rotation }))]);
    }
    let create_peer =
        |depot, problem| PeerStatus { depot, problem: Some(problem), height: Some(0), ..PeerStatus::default() };
    let core_status = Status {
        state: State::Ready,
        heard_nodes: [0, 1, 2, 4, 5, 6].into_iter().collect(),
        peers: vec![
            create_peer(2, PeerProblem::Deaf),
            create_peer(3, PeerProblem::RadioFormat(1)),
            create_peer(8, PeerProblem::OldLinkKey),
        ],
        ..Status::default()
    };
    let lagging_status = Status { state: State::CatchingUp, ..core_status.clone() };
    assert_eq!(diagnose_depots(&depot.ledger, 1, Some(&lagging_status))[8].condition, DepotCondition::Inactive);
    let depots = diagnose_depots(&depot.ledger, 1, Some(&core_status));
    assert_eq!((depots[2].lag_blocks, depots[7].condition), (Some(2), DepotCondition::Inactive));
    let mut status = NodeStatus { depots, member_count: 7, quorum: 5, ..serde_json::from_value(reply).unwrap() };
    status.core.is_jamming_suspected = true;
    assert_eq!(
        explain_state(Some(State::Ready), &status, None),
        "Entries commit: 5 of 7 depots take part, and a commit needs 5. \
         No member but still transmitting: depot 8. Have the node switched off. \
         Transmitting but not receiving: depot 2. Have the receiver and the antenna checked. \
         Using another radio format: depot 3. Install the same release everywhere."
    );
}
