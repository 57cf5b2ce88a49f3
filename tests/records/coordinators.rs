//! Officers change the coordinators while entries commit.

use std::thread;

use serde_json::json;

use crate::fixture::{TestCluster, commit_entry, wait_until};

#[test]
fn officers_change_the_coordinators_under_load() {
    let cluster = TestCluster::start(7);
    let (client, observer) = (cluster.get_client(5), cluster.get_client(6));
    let receipt_count = thread::scope(|scope| {
        let officers = scope.spawn(|| {
            for (name, depots) in [("first", vec![1]), ("second", vec![2, 3])] {
                let arguments = Vec::from_iter(depots.iter().map(u16::to_string)).join(" ");
                cluster.apply_operation(name, &format!("set-coordinators {arguments}"));
                wait_until("a new coordinator leads", || {
                    let status = observer.get_status().ok()?.core;
                    let is_listed = status.coordinators.iter().map(|health| health.depot).eq(depots.iter().copied());
                    status.leader.filter(|leader| is_listed && depots.contains(leader))
                });
            }
        });
        let commit_receipt = |number: u64| {
            let entry = json!({"kind": "receive", "item": "diesel", "quantity": number});
            assert!(commit_entry(&client, &format!("receipt-{number}"), &entry).is_applied());
        };
        (1..).take_while(|_| !officers.is_finished()).map(commit_receipt).count()
    });
    assert!(receipt_count >= 3, "only {receipt_count} entries have committed during the changes");
}
