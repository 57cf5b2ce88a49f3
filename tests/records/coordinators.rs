//! Officers change the coordinators, and the leading one is killed, while entries commit.

use std::sync::Arc;
use std::thread;

use serde_json::json;
use slotledger_crypto::NodeIndex;

use crate::fixture::{TestCluster, commit_entry, get_stock, wait_until};

/// The depot that is never killed.
const OBSERVER: NodeIndex = 5;

/// Names `depots` as the coordinators, and waits until the observer lists them.
fn set_coordinators(cluster: &TestCluster, name: &str, depots: &[NodeIndex]) {
    let arguments = Vec::from_iter(depots.iter().map(NodeIndex::to_string)).join(" ");
    cluster.apply_operation(name, format!("set-coordinators {arguments}").trim_end());
    let observer = cluster.get_client(OBSERVER);
    wait_until("the status lists the new coordinators", || {
        let coordinators = observer.get_status().ok()?.core.coordinators;
        coordinators.iter().map(|health| health.depot).eq(depots.iter().copied()).then_some(())
    });
}

/// Waits until one of `depots` leads, and returns it.
fn wait_for_leader(cluster: &TestCluster, depots: &[NodeIndex]) -> NodeIndex {
    let observer = cluster.get_client(OBSERVER);
    wait_until("a coordinator leads", || observer.get_status().ok()?.core.leader.filter(|it| depots.contains(it)))
}

fn change_and_kill_coordinators(cluster: &mut TestCluster) {
    let receipt = json!({"kind": "receive", "item": "rice", "quantity": 1});
    set_coordinators(cluster, "first", &[1]);
    wait_for_leader(cluster, &[1]);
    set_coordinators(cluster, "second", &[2, 3]);
    let leader = wait_for_leader(cluster, &[2, 3]);
    cluster.kill_node(leader).unwrap();
    assert!(cluster.commit_entry(OBSERVER, "after-kill", &receipt).is_applied());

    set_coordinators(cluster, "stopped", &[leader]);
    assert!(cluster.commit_entry(OBSERVER, "while-stopped", &receipt).is_applied());
    cluster.start_node(leader).unwrap();
    wait_for_leader(cluster, &[leader]);
    set_coordinators(cluster, "none", &[]);
}

#[test]
fn officers_change_the_coordinators_under_load() {
    let mut cluster = TestCluster::start(7);
    let clients = [2, 3, OBSERVER].map(|depot| (depot, cluster.get_client(depot)));
    let initial_stocks = clients.each_ref().map(|(depot, client)| get_stock(client, *depot, "diesel"));
    let receipt_counts = thread::scope(|scope| {
        let officers = Arc::new(scope.spawn(|| change_and_kill_coordinators(&mut cluster)));
        let clerks = clients.map(|(depot, client)| {
            let officers = officers.clone();
            scope.spawn(move || {
                let commit_receipt = |number: u64| {
                    let entry = json!({"kind": "receive", "item": "diesel", "quantity": number});
                    assert!(commit_entry(&client, &format!("receipt-{number}"), &entry).is_applied());
                };
                (depot, (1..).take_while(|_| !officers.is_finished()).map(commit_receipt).count() as u64)
            })
        });
        clerks.map(|clerk| clerk.join().unwrap())
    });
    let last_entry = json!({"kind": "receive", "item": "rice", "quantity": 1});
    let height = cluster.commit_entry(OBSERVER, "last", &last_entry).height.unwrap();
    for ((depot, receipt_count), initial_stock) in receipt_counts.into_iter().zip(initial_stocks) {
        assert!(receipt_count >= 3, "only {receipt_count} entries of depot {depot} have committed during the changes");
        let stocks = [2, 3, OBSERVER].map(|index| cluster.get_stock(index, depot, "diesel", height));
        assert_eq!(stocks, [initial_stock + (1..=receipt_count).sum::<u64>(); 3], "depot {depot}");
    }
}
