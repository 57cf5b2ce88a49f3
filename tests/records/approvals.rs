//! Officers at different depots approve proposals, and no file travels.

use std::process::Output;
use std::thread;

use serde_json::{Value, json};

use crate::fixture::{TestCluster, expect_failure, expect_success, wait_until};

impl TestCluster {
    /// Proposes and publishes `change` at `depot`, deletes the file and returns the proposal's id.
    pub fn publish_change(&self, depot: u16, name: &str, change: &[&str]) -> String {
        let file = format!("{name}.json");
        expect_success(self.run_command(depot, &[&["admin", "propose", "--output", &file], change].concat()));
        let publish_file = || expect_success(self.run_command(depot, &["admin", "publish", &file, "--json"]));
        let proposal: Value = publish_file().parse().unwrap();
        assert_eq!(publish_file().parse::<Value>().unwrap(), proposal);
        std::fs::remove_file(self.get_path(&file)).unwrap();
        proposal["id"].as_str().unwrap().to_owned()
    }

    /// Each officer works at the depot with their own index.
    pub fn approve_proposal(&self, officer: u16, id: &str) -> Output {
        let secret_key = self.manifest().officer_keys[usize::from(officer)].display();
        self.run_command_line(officer, &format!("admin approve {id} --secret-key {secret_key} --yes"))
    }

    fn list_pending(&self, depot: u16) -> Vec<Value> {
        let mut reply: Value = expect_success(self.run_command_line(depot, "admin pending --json")).parse().unwrap();
        serde_json::from_value(reply["proposals"].take()).unwrap()
    }
}

#[test]
fn officers_at_different_depots_approve_concurrent_proposals() {
    let cluster = &TestCluster::start(5);
    let register = String::from_iter((1..=200).map(|card| format!("SV-{card},3\n")));
    cluster.write_file("register.csv", &format!("household,size\n{register}"));
    expect_success(cluster.run_command_line(3, "import register.csv --proposal register.json"));
    let [beans, rival, oil, _] = thread::scope(|scope| {
        let publish_change = |depot, name: &'static str, change: &'static str| {
            scope.spawn(move || cluster.publish_change(depot, name, &Vec::from_iter(change.split(' '))))
        };
        let threads = [
            publish_change(3, "beans", "set-ration beans --limit 10kg"),
            publish_change(4, "rival", "set-ration beans --limit 11kg"),
            publish_change(3, "oil", "set-ration oil --limit 2l"),
            scope.spawn(|| expect_success(cluster.run_command_line(3, "admin publish register.json"))),
        ];
        threads.map(|thread| thread.join().unwrap())
    });
    let pending = cluster.list_pending(1);
    let find_id = |text: &str| {
        pending.iter().find(|it| it["descriptions"][0].as_str().unwrap().contains(text)).unwrap()["id"]
            .as_str()
            .unwrap()
    };
    assert_eq!((pending.len(), find_id("each person may collect 10 kg (10000 g)")), (4, &*beans));
    let register = find_id("200 households with 600 persons");

    expect_failure(cluster.approve_proposal(0, &beans[..9]), "--yes needs the whole id");
    let secret_key = cluster.manifest().officer_keys[0].display();
    expect_failure(cluster.run_command_line(0, &format!("admin approve {beans} --secret-key {secret_key}")), "--yes");
    expect_success(cluster.run_offline("keygen --output stranger"));
    let command_line = format!("admin approve {beans} --secret-key stranger.key --yes");
    expect_failure(cluster.run_command_line(0, &command_line), "is not an officer's key");
    for _ in 0..2 {
        assert!(expect_success(cluster.approve_proposal(0, &rival)).contains("has 1 of 2 approvals"));
    }
    thread::scope(|scope| {
        for (officer, id) in
            [(0, &*beans), (1, &beans), (2, &beans), (1, &oil), (2, &oil), (2, register), (0, register)]
        {
            scope.spawn(move || expect_success(cluster.approve_proposal(officer, id)));
        }
    });
    assert!(expect_success(cluster.approve_proposal(1, &oil)).contains("set_ration applied at height"));
    expect_failure(cluster.approve_proposal(1, &rival), "has since changed the same setting");
    expect_failure(cluster.run_command_line(3, &format!("admin withdraw {rival}")), "only depot 4");
    expect_success(cluster.run_command_line(4, &format!("admin withdraw {}", &rival[..9])));
    expect_failure(cluster.approve_proposal(1, &rival), "no such proposal is pending");
    assert_eq!(cluster.list_pending(2), [Value::Null; 0]);

    let (catalog, view) =
        (cluster.get_client(2).get_catalog().unwrap(), cluster.get_client(2).get_admin_view().unwrap().content);
    assert_eq!([1, 2].map(|item| catalog.items[item].household_limit), [Some(10_000), Some(2000)]);
    assert_eq!((view.registered_count, view.next_nonce), (200, 3));
    expect_failure(cluster.run_command_line(4, "admin publish register.json"), "already decided");
    assert_eq!(cluster.list_pending(4), [Value::Null; 0]);
}

#[test]
fn one_round_of_approvals_deals_with_a_stolen_node() {
    let cluster = TestCluster::start(6);
    let create_issue = |card: u64| json!({"kind": "issue", "item": "rice", "quantity": 50, "household": card});
    assert!(cluster.commit_entry(5, "theft-1", &create_issue(1)).is_applied());
    let own_proposal = cluster.publish_change(5, "own", &["set-weight", "5", "1000"]);

    let undo = format!("undo-depots 5 --since {}", cluster.get_client(0).get_status().unwrap().date);
    let id = cluster.publish_change(
        3,
        "theft",
        &["suspend-depots", "5", "--then", &undo, "--then", "move-stock 'depot 5' 4"],
    );
    let output = cluster.approve_proposal(0, &id);
    let text = String::from_utf8_lossy(&output.stderr).into_owned();
    assert!(
        ["suspend depot 5", "that depot 5 booked", "move all stock of depot 5 to depot 4"]
            .iter()
            .all(|it| text.contains(it)),
        "{text}"
    );
    expect_success(output);
    assert!(cluster.commit_entry(5, "theft-2", &create_issue(2)).is_applied());
    assert_eq!(expect_success(cluster.approve_proposal(2, &id)).matches("applied at height").count(), 3);

    expect_failure(cluster.approve_proposal(1, &own_proposal), "no such proposal is pending");
    let replies = [1, 2].map(|card| cluster.commit_entry(1, &format!("issue-{card}"), &create_issue(card)));
    assert!(replies.iter().all(|reply| reply.is_applied()));
    assert_eq!([4, 5].map(|depot| cluster.get_stock(0, depot, "rice", replies[1].height.unwrap())), [199_900, 0]);
    let stolen_node = cluster.get_client(5);
    wait_until("the stolen node is not ready", || stolen_node.get_status().ok().filter(|status| !status.is_ready()));

    expect_success(cluster.run_command_line(0, "export archive ledger.archive"));
    let month = &cluster.get_client(0).get_status().unwrap().date.to_string()[..7];
    let report = expect_success(cluster.run_offline(&format!("report exceptions ledger.archive --month {month}")));
    assert!(report.contains("nonce 1, effective on commit: undo_depots") && !report.contains("set_weight"), "{report}");
}

#[test]
fn stolen_node_cannot_avert_its_suspension_by_making_a_later_operation_fail() {
    let cluster = TestCluster::start(5);
    let id = cluster.publish_change(3, "theft", &["suspend-depots", "4", "--then", "move-stock 4 3"]);
    expect_success(cluster.approve_proposal(0, &id));
    let items = cluster.get_client(4).get_catalog().unwrap().items;
    thread::scope(|scope| {
        for item in items.iter().filter(|item| item.opening_stock > 0) {
            let write_off = json!({"kind": "write_off", "item": item.code, "quantity": item.opening_stock});
            let cluster = &cluster;
            scope.spawn(move || assert!(cluster.commit_entry(4, &item.code, &write_off).is_applied()));
        }
    });
    // The officer's node has the write-offs once it has a later entry.
    assert!(cluster.commit_entry(1, "later", &json!({"kind": "receive", "item": "rice", "quantity": 1})).is_applied());
    expect_failure(cluster.approve_proposal(1, &id), "warning: the ledger would now drop move_stock");
    assert_eq!(cluster.get_client(1).get_admin_view().unwrap().content.suspended_depots.len(), 1);
}
