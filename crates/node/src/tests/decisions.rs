//! Decisions about waiting scans across the loss of the disk that had them.

use std::fs;

use serde_json::{Value, json};
use slotledger_ledger::Operation;

use super::cluster::{Cluster, get_today};
use super::concurrency::post_entry;
use super::fixture::{CLERK, SUPERVISOR, copy_directory, create_issue, wait_until};
use crate::Config;

impl Cluster {
    fn start_with_offline_counter() -> Self {
        let cluster = Self::start(get_today());
        for update in [
            json!({"register_households": {"card": 17, "size": 1, "home_depot": 0}}),
            json!({"set_offline_counter": {"is_enabled": true}}),
        ] {
            cluster.commit_operation(Operation::Update(serde_json::from_value(update).unwrap()));
        }
        cluster
    }

    /// Returns the verdict on a scan that has waited in an outage which ends with `change_disk`.
    fn judge_waiting_scan(&mut self, change_disk: impl FnOnce(&Config)) -> Value {
        let height = self.start_outage();
        assert_eq!(self.submit_issue("scan", 1, 0, None).status, 202);
        self.end_outage(change_disk);
        self.submit_scan("scan", height)
    }

    /// Cuts node 0 off, and returns its height.
    fn start_outage(&self) -> u64 {
        self.medium.set_partitions(&[vec![0]]);
        wait_until(|| self.nodes[0].send_get("/v1/status").json["state"] == "no_quorum");
        self.nodes[0].send_get("/v1/status").json["height"].as_u64().unwrap()
    }

    /// Restarts node 0 after `change_disk`, and waits until it commits again.
    fn end_outage(&mut self, change_disk: impl FnOnce(&Config)) {
        self.restart_first_node(change_disk);
        self.medium.set_partitions(&[]);
        self.nodes[0].wait_until_ready();
    }

    fn mark_as_given(&self, id: &str) {
        assert_eq!(self.nodes[0].send_request("PUT", &format!("/v1/entries/{id}/given"), CLERK, "").status, 200);
    }

    /// Returns the verdict on a scan of 1 kg, once that is final.
    fn submit_scan(&self, id: &str, first_tried_height: u64) -> Value {
        self.submit_issue(id, 1, 180, Some(first_tried_height)).json["handover"]["code"].take()
    }
}

fn delete_data_directory(config: &Config) {
    fs::remove_dir_all(&config.data_dir).unwrap();
}

/// Replaces the vote record by a copy, as every restored backup of the key's directory does.
fn copy_vote_record(config: &Config) {
    let [path, copy_path] = ["votes", "copy"].map(|extension| config.secret_key_file.with_extension(extension));
    fs::copy(&path, &copy_path).unwrap();
    fs::rename(copy_path, path).unwrap();
}

#[test]
fn waiting_scan_survives_the_deletion_of_the_offline_record() {
    let delete_record = |config: &Config| fs::remove_file(config.secret_key_file.with_extension("offline")).unwrap();
    assert_eq!(Cluster::start_with_offline_counter().judge_waiting_scan(delete_record), "hand_over");
}

#[test]
#[should_panic(expected = "known bug: a copied key directory costs the waiting scans")]
fn waiting_scan_survives_a_copy_of_the_key_directory() {
    let code = Cluster::start_with_offline_counter().judge_waiting_scan(copy_vote_record);
    assert_eq!(code, "hand_over", "known bug: a copied key directory costs the waiting scans");
}

#[test]
#[should_panic(expected = "known bug: a backup of both directories forgets a paper mark")]
fn backup_of_both_directories_does_not_hand_over_a_scan_that_was_marked_since() {
    let mut cluster = Cluster::start(get_today());
    let (height, backup, mut record) = (cluster.start_outage(), tempfile::tempdir().unwrap(), Vec::new());
    assert_eq!(cluster.submit_issue("scan", 1, 0, None).status, 202);
    cluster.restart_first_node(|config| {
        copy_directory(&config.data_dir, backup.path());
        record = fs::read(config.secret_key_file.with_extension("offline")).unwrap();
    });
    cluster.mark_as_given("scan");
    cluster.end_outage(|config| {
        delete_data_directory(config);
        copy_directory(backup.path(), &config.data_dir);
        fs::write(config.secret_key_file.with_extension("offline"), record).unwrap();
        copy_vote_record(config);
    });
    let code = cluster.submit_scan("scan", height);
    assert_ne!(code, "hand_over", "known bug: a backup of both directories forgets a paper mark");
}

#[test]
fn listed_scan_takes_its_decision_to_a_node_that_never_had_it() {
    let mut cluster = Cluster::start(get_today());
    cluster.start_outage();
    for id in ["given", "withdrawn", "undecided"] {
        assert_eq!(cluster.submit_issue(id, 1, 0, None).status, 202);
    }
    cluster.mark_as_given("given");
    let withdrawal = json!({"kind": "reverse", "target_id": "withdrawn"});
    assert_eq!(post_entry(&cluster.nodes[0], "withdrawal", withdrawal, 0).status, 202);
    let replies = cluster.nodes[0].send_get("/v1/entries?allow_stale=true").json["entries"].take();
    cluster.end_outage(delete_data_directory);
    let stock = cluster.get_stock("rice");
    // Each entry commits before the next is sent, so no withdrawal hides the verdict on its scan.
    let move_entry = |reply: &Value| {
        let mut entry = reply["entry"].clone();
        entry["first_tried_height"] = cluster.nodes[0].send_get("/v1/status").json["height"].take();
        post_entry(&cluster.nodes[0], reply["id"].as_str().unwrap(), entry, 180).json["handover"]["code"].take()
    };
    let codes = Vec::from_iter(replies.as_array().unwrap().iter().rev().map(move_entry));
    assert_eq!(codes, ["already_given", "withdrawn", "hand_over", "recorded"]);
    assert_eq!(cluster.get_stock("rice"), stock - 2);
}

#[test]
fn scan_that_was_given_on_paper_is_not_handed_over_after_a_lost_disk() {
    let mut cluster = Cluster::start(get_today());
    let height = cluster.start_outage();
    assert_eq!(cluster.submit_issue("scan", 1, 0, None).status, 202);
    cluster.mark_as_given("scan");
    cluster.end_outage(delete_data_directory);
    assert_eq!(cluster.submit_scan("scan", height), "unknown");

    let later_height = cluster.nodes[0].send_get("/v1/status").json["height"].as_u64().unwrap();
    cluster.end_outage(|_| {});
    assert_eq!(cluster.submit_scan("scan", height), "unknown");
    assert_eq!(cluster.submit_scan("later-scan", later_height), "hand_over");
}

#[test]
fn withdrawn_scan_is_not_handed_over_after_the_files_beside_the_key_are_lost_too() {
    let mut cluster = Cluster::start(get_today());
    let height = cluster.start_outage();
    assert_eq!(cluster.submit_issue("scan", 1, 0, None).status, 202);
    let withdrawal = json!({"kind": "reverse", "target_id": "scan"});
    assert_eq!(post_entry(&cluster.nodes[0], "withdrawal", withdrawal, 0).status, 202);
    cluster.end_outage(|config| {
        delete_data_directory(config);
        for extension in ["offline", "offline-link"] {
            fs::remove_file(config.secret_key_file.with_extension(extension)).unwrap();
        }
    });
    assert_eq!(cluster.submit_scan("scan", height), "unknown");
}

#[test]
fn backup_from_before_a_decision_does_not_hand_its_scan_over() {
    let mut cluster = Cluster::start(get_today());
    let (height, backup) = (cluster.start_outage(), tempfile::tempdir().unwrap());
    for id in ["marked-before", "marked-after"] {
        assert_eq!(cluster.submit_issue(id, 1, 0, None).status, 202);
    }
    cluster.mark_as_given("marked-before");
    cluster.restart_first_node(|config| copy_directory(&config.data_dir, backup.path()));
    cluster.mark_as_given("marked-after");
    cluster.end_outage(|config| {
        delete_data_directory(config);
        copy_directory(backup.path(), &config.data_dir);
    });
    assert_eq!(cluster.submit_scan("marked-before", height), "already_given");
    assert_eq!(cluster.submit_scan("marked-after", height), "unknown");
}

#[test]
fn scan_is_retried_after_a_lost_disk_if_the_node_never_had_a_decision() {
    let mut cluster = Cluster::start(get_today());
    let height = cluster.start_outage();
    assert_eq!(cluster.submit_issue("scan", 1, 0, None).status, 202);
    cluster.end_outage(delete_data_directory);
    assert_eq!(cluster.submit_scan("scan", height), "hand_over");
}

#[test]
fn offline_handover_keeps_its_paper_mark_after_two_lost_disks() {
    let mut cluster = Cluster::start_with_offline_counter();
    cluster.start_outage();
    let open_counter =
        || cluster.nodes[0].send_request("PUT", "/v1/offline-counter", SUPERVISOR, r#"{"is_open": true}"#);
    wait_until(|| open_counter().status == 200);
    let mut issue = create_issue(1);
    issue["is_offline"] = true.into();
    let reply = post_entry(&cluster.nodes[0], "scan", issue, 0).json;
    assert_eq!(reply["handover"]["code"], "hand_over_offline", "{reply}");
    cluster.mark_as_given("scan");
    cluster.restart_first_node(delete_data_directory);
    cluster.end_outage(delete_data_directory);
    let reply = cluster.nodes[0].send_get("/v1/entries/scan?wait_s=180").json;
    assert_eq!([&reply["outcome"], &reply["handover"]["code"]], ["applied", "already_given"]);
}

#[test]
fn status_without_pending_entries_has_the_height_of_the_last_one() {
    let cluster = Cluster::start(get_today());
    for id in (0..10).map(|number| format!("scan-{number}")) {
        cluster.submit_issue(&id, 1, 0, None);
        // The core leads the disk by one sync, so any sleep would miss the difference.
        let mut statuses = std::iter::repeat_with(|| cluster.nodes[0].send_get("/v1/status").json);
        let status = statuses.find(|status| status["pending_count"] == 0).unwrap();
        let height = cluster.commit_issue(&id, 1, None)["height"].as_u64();
        assert!(status["height"].as_u64() >= height, "{id} has committed at {height:?}, after {}", status["height"]);
    }
}
