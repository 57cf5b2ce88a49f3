//! `export archive` in adverse conditions, and imports at a node that was restored from its result.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};

use serde_json::{Value, json};

use crate::fixture::{TestCluster, expect_failure, expect_success, wait_until};

#[test]
fn an_export_follows_links_removes_its_temporary_files_and_needs_no_quorum() {
    let mut cluster = TestCluster::start(4);
    fs::create_dir(cluster.get_path("usb")).unwrap();
    symlink("usb/ledger.archive", cluster.get_path("link")).unwrap();
    expect_success(cluster.run_command_line(0, "export archive link"));
    let archive = fs::read(cluster.get_path("usb/ledger.archive")).unwrap();
    let hidden_files = [
        ("a1b2c3", &archive[..0]),
        ("qwerty", &archive[..99]),
        ("5a0rnj", &archive),
        ("copy", &archive),
        ("Readme", b"text"),
    ];
    for (suffix, content) in hidden_files {
        fs::write(cluster.get_path(&format!("usb/.ledger.archive.{suffix}")), content).unwrap();
    }

    let height =
        cluster.commit_entry(0, "delivery", &json!({"kind": "receive", "item": "diesel", "quantity": 400})).height;
    cluster.get_node_indexes().for_each(|index| cluster.kill_node(index).unwrap());
    cluster.start_node(0).unwrap();
    wait_until("node 0 answers", || cluster.get_client(0).get_status().ok());
    expect_failure(cluster.run_command_line(0, "export archive link --timeout-s 1"), "--allow-stale");
    let summary = expect_success(cluster.run_command_line(0, "export archive link --allow-stale --json"));
    assert!(serde_json::from_str::<Value>(&summary).unwrap()["height"].as_u64() >= height);

    assert!(cluster.get_path("link").is_symlink());
    assert!(expect_success(cluster.run_offline("export entries usb/ledger.archive")).contains("diesel,400"));
    assert_eq!(fs::metadata(cluster.get_path("link")).unwrap().permissions().mode() & 0o777, 0o600);
    let mut file_names: Vec<_> =
        fs::read_dir(cluster.get_path("usb")).unwrap().map(|entry| entry.unwrap().file_name()).collect();
    file_names.sort();
    assert_eq!(file_names, [".ledger.archive.Readme", ".ledger.archive.copy", "ledger.archive"]);
}

#[test]
fn a_restored_node_does_not_book_a_file_again_from_another_machine() {
    let mut cluster = TestCluster::start(4);
    let file = "id,kind,item,Quantity (kg),Book quantity (kg)\ncount-1,count,rice,99992,100000\ndelivery-1,receive,rice,500,\n";
    cluster.write_file("january.csv", file);
    expect_success(cluster.run_command_line(0, "import january.csv"));
    expect_success(cluster.run_command_line(0, "export archive ledger.archive"));
    cluster.write_file("exported.csv", &expect_success(cluster.run_offline("export entries ledger.archive")));
    expect_failure(cluster.run_command_line(0, "import exported.csv"), "already booked");

    cluster.kill_node(0).unwrap();
    fs::remove_dir_all(&cluster.manifest().nodes[0].data_dir).unwrap();
    let config_path = cluster.directory().get_node_directory(0).join("node.toml");
    expect_success(cluster.run_offline(&format!("restore ledger.archive --config {}", config_path.display())));
    cluster.start_node(0).unwrap();
    cluster.wait_until_ready(0);
    let import_file = |options| cluster.run_command_line(0, &format!("import january.csv --state-dir other {options}"));
    expect_failure(import_file(""), "(receive, 500 kg of rice), whose id the node lost with its disk");
    assert!(expect_success(import_file("--matching-rows skip")).starts_with("0 applied, 2 imported earlier"));

    cluster.write_file("january.csv", &file.replace("500", "550"));
    expect_failure(import_file("--matching-rows skip"), "line 3: the row may be an edited form of entry");
    let lost_entries: Value =
        cluster.get_client(0).read("/v1/entries", &[("without_id", "true".into()), ("item", "rice".into())]).unwrap();
    let delivery = &lost_entries["entries"][0];
    assert_eq!([&delivery["id"], &delivery["submitted_by"]], ["", "supervisor"]);
    assert_eq!(delivery["movements"][0]["quantity"], 500);
    expect_success(cluster.run_command_line(0, &format!("submit reverse --target-sequence {}", delivery["sequence"])));
    assert!(expect_success(import_file("--matching-rows skip")).starts_with("1 applied, 1 imported earlier"));
    assert_eq!(cluster.get_stock(0, 0, "rice", 0), 99_992 + 550);

    cluster.write_file("february.csv", "id,kind,item,quantity\ndelivery-2,receive,rice,500\n");
    expect_failure(cluster.run_command_line(0, "import february.csv"), "line 2: the row equals");
    expect_success(cluster.run_command_line(0, "import february.csv --matching-rows book"));

    // Only the lost entries tell which of these figures the ledger has shown since the count.
    expect_failure(cluster.run_command_line(0, "submit count rice 100300 --book-quantity 100300"), "book_quantity");
    expect_success(cluster.run_command_line(0, "submit count rice 100490 --book-quantity 100492"));
    assert_eq!(cluster.get_stock(0, 0, "rice", 0), 99_992 + 550 + 500 - 2);
}
