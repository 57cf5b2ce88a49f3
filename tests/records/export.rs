//! `export archive` in adverse conditions, and imports at a node that was restored from its result.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown, symlink};
use std::process::Stdio;

use serde_json::{Value, json};
use slotledger_client::Client;
use slotledger_crypto::{Aggregate, NodeSet, Signature};
use slotledger_ledger::{Block, Certificate, CertifiedBlock, Genesis};
use slotledger_records::archive::{Archive, ArchiveWriter};

use crate::fixture::{TestCluster, create_command, expect_failure, expect_success, wait_until};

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

    let history_path = cluster.get_path("client.sqlite");
    let node = &cluster.manifest().nodes[0];
    Client::connect(&node.url, &node.token, &history_path).unwrap().raise_height(1000).unwrap();
    // Without the short wait, the command would outlast any test.
    let export_command = "export archive link --allow-stale --timeout-s 100000";
    expect_failure(cluster.run_command_line(0, export_command), "has not reached height 1000");
    expect_success(cluster.run_command_line(0, &format!("{export_command} --state-dir new")));

    assert!(cluster.get_path("link").is_symlink());
    assert!(expect_success(cluster.run_offline("export entries usb/ledger.archive")).contains("diesel,400"));
    assert_eq!(fs::metadata(cluster.get_path("link")).unwrap().permissions().mode() & 0o777, 0o600);
    let mut file_names: Vec<_> =
        fs::read_dir(cluster.get_path("usb")).unwrap().map(|entry| entry.unwrap().file_name()).collect();
    file_names.sort();
    assert_eq!(file_names, [".ledger.archive.Readme", ".ledger.archive.copy", "ledger.archive"]);
}

/// Returns an archive of `blocks`, whose certificates it does not check.
fn create_archive(genesis: &Genesis, blocks: impl Iterator<Item = (Block, Certificate)>) -> Vec<u8> {
    let mut writer = ArchiveWriter::create(Vec::new(), genesis).unwrap();
    for (block, certificate) in blocks {
        let execution = writer.ledger().execute(&block).unwrap();
        let (block_hash, state_root) = (execution.block_hash, execution.state_root);
        writer.append_block(CertifiedBlock { block, block_hash, state_root, certificate }).unwrap();
    }
    writer.finish().unwrap()
}

#[test]
fn another_history_a_bad_certificate_and_a_suspended_depot_are_refused() {
    let mut cluster = TestCluster::start(5);
    for id in ["first", "second"] {
        cluster.commit_entry(0, id, &json!({"kind": "receive", "item": "diesel", "quantity": 1}));
    }
    expect_success(cluster.run_command_line(0, "export archive ledger.archive"));
    let archive = Archive::open(File::open(cluster.get_path("ledger.archive")).unwrap()).unwrap();
    let aggregate = Aggregate { signers: NodeSet::full(5), signature: Signature([0; Signature::BYTES]) };
    let bad_certificate = Certificate { round: 0, child_hash: None, aggregate };
    for last_height in [1, 1000] {
        let blocks = (1..=last_height).map(|height| (Block { height, batches: Vec::new() }, bad_certificate));
        let rehearsal = create_archive(archive.genesis(), blocks);
        fs::write(cluster.get_path("rehearsal.archive"), &rehearsal).unwrap();
        expect_failure(cluster.run_command_line(0, "export archive rehearsal.archive"), "has another history");
        assert!(fs::read(cluster.get_path("rehearsal.archive")).unwrap() == rehearsal);
    }

    cluster.apply_operation("suspend", "suspend-depots 4");
    let is_suspended = || cluster.get_client(4).get_status().ok().filter(|status| status.state == "not_a_member");
    wait_until("node 4 knows of its suspension", is_suspended);
    let export_command = "export archive suspended.archive --state-dir auditor --timeout-s 1";
    expect_failure(cluster.run_command_line(4, export_command), "--allow-stale");
    assert!(!cluster.get_path("suspended.archive").exists());
    expect_success(cluster.run_command_line(4, &format!("{export_command} --allow-stale")));

    let segment = archive.segments().iter().find(|segment| segment.summary.block_count > 1).unwrap();
    let blocks = archive.segments().iter().flat_map(|segment| archive.read_blocks(segment).unwrap()).map(|block| {
        let certificate =
            if block.height() == segment.first_height { bad_certificate } else { block.certified.certificate };
        (block.certified.block, certificate)
    });
    fs::write(cluster.get_path("altered.archive"), create_archive(archive.genesis(), blocks)).unwrap();
    cluster.kill_node(0).unwrap();
    let verify_command = format!("verify altered.archive --genesis {}", cluster.manifest().genesis.display());
    let config_path = cluster.directory().get_node_directory(0).join("node.toml");
    expect_success(cluster.run_offline(&format!("{verify_command} --checkpoint-certificates")));
    for command in [verify_command, format!("restore altered.archive --config {}", config_path.display())] {
        expect_failure(cluster.run_offline(&command), &format!("first bad height is {}", segment.first_height));
    }
}

#[test]
fn an_export_reads_the_archive_only_after_another_export_has_ended() {
    let cluster = TestCluster::start(4);
    fs::create_dir(cluster.get_path("usb")).unwrap();
    let other_export_lock = File::create(cluster.get_path("usb/.ledger.archive.lock")).unwrap();
    other_export_lock.lock().unwrap();
    let (node, mut command) = (&cluster.manifest().nodes[0], create_command(&cluster.get_path("")));
    command.args(["export", "archive", "usb/ledger.archive", "--url", &node.url, "--token", &node.token]);
    let mut export = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(export.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.any(|line| line.contains("waiting for another export")));
    fs::write(cluster.get_path("usb/ledger.archive"), "the other export's file").unwrap();
    drop(other_export_lock);
    assert!(lines.any(|line| line.contains("invalid archive header")) && !export.wait().unwrap().success());
    assert_eq!(fs::read_to_string(cluster.get_path("usb/ledger.archive")).unwrap(), "the other export's file");
}

#[test]
fn export_replaces_an_empty_file_and_names_the_remedy_for_a_damaged_one() {
    let cluster = TestCluster::start(4);
    let (path, export) =
        (cluster.get_path("ledger.archive"), || cluster.run_command_line(0, "export archive ledger.archive"));
    fs::write(&path, "").unwrap();
    expect_success(export());
    let bytes = fs::read(&path).unwrap();
    let flip_byte = |index: usize| [&bytes[..index], &[!bytes[index]], &bytes[index + 1..]].concat();
    let lengths = (1..8).map(|eighths| bytes.len() * eighths / 8).chain([5, bytes.len() - 1]);
    for damaged_bytes in lengths.flat_map(|length| [bytes[..length].to_vec(), flip_byte(length)]) {
        fs::write(&path, &damaged_bytes).unwrap();
        expect_failure(export(), "rename or delete it");
        assert_eq!(fs::read(&path).unwrap(), damaged_bytes);
    }
}

#[test]
fn restore_creates_every_file_as_the_user_of_the_node() {
    let mut cluster = TestCluster::start(4);
    expect_success(cluster.run_command_line(0, "export archive ledger.archive"));
    cluster.kill_node(0).unwrap();
    let data_directory = cluster.manifest().nodes[0].data_dir.clone();
    let config_path = cluster.directory().get_node_directory(0).join("node.toml");
    fs::set_permissions(cluster.get_path(""), fs::Permissions::from_mode(0o755)).unwrap();
    // The node's user must be able to write beside its key.
    fs::set_permissions(cluster.directory().get_node_directory(0), fs::Permissions::from_mode(0o777)).unwrap();
    // Only root may do this, and only root can restore for another user.
    let _ = chown(&config_path, Some(65534), None);
    fs::remove_dir_all(&data_directory).unwrap();
    let get_owner = |path| fs::metadata(path).unwrap().uid();
    let expected_owner = get_owner(config_path.clone());
    for _ in 0..2 {
        expect_success(cluster.run_offline(&format!("restore ledger.archive --config {}", config_path.display())));
        let paths = fs::read_dir(&data_directory).unwrap().map(|entry| entry.unwrap().path());
        let owners = Vec::from_iter(paths.chain([data_directory.clone()]).map(get_owner));
        assert!(owners.len() >= 3 && owners.iter().all(|&owner| owner == expected_owner), "{owners:?}");
        // Once the directory exists, its owner counts.
        let _ = chown(&config_path, Some(0), None);
    }
}

#[test]
fn a_restored_node_does_not_book_a_file_again_from_another_machine() {
    let mut cluster = TestCluster::start(4);
    let file = "id,kind,item,Quantity (kg),Book quantity (kg)\ncount-1,count,rice,99992,100000\ndelivery-1,receive,rice,500,\n";
    cluster.write_file("january.csv", file);
    expect_success(cluster.run_command_line(0, "import january.csv --has-unbooked-documents false"));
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
    expect_failure(import_file(""), "line 3 (receive, 500 kg of rice) may be entry");
    assert!(expect_success(import_file("--matching-rows skip")).starts_with("0 applied, 2 imported earlier"));

    cluster.write_file("january.csv", &file.replace("500", "550"));
    expect_failure(import_file("--matching-rows skip"), "line 3 (receive, 550 kg of rice) differs from entry");
    let lost_entries: Value =
        cluster.get_client(0).read("/v1/entries", &[("without_id", "true".into()), ("item", "rice".into())]).unwrap();
    let delivery = &lost_entries["entries"][0];
    assert_eq!([&delivery["id"], &delivery["submitted_by"]], ["", "supervisor"]);
    assert_eq!(delivery["movements"][0]["quantity"], 500);
    expect_success(cluster.run_command_line(0, &format!("submit reverse --target-sequence {}", delivery["sequence"])));
    assert!(expect_success(import_file("--matching-rows skip")).starts_with("1 applied, 1 imported earlier"));
    assert_eq!(cluster.get_stock(0, 0, "rice", 0), 99_992 + 550);

    cluster.write_file("february.csv", "id,kind,item,quantity\ndelivery-2,receive,rice,500\n");
    // The equal lost entry is reversed, so this row cannot be booked already.
    assert!(
        expect_success(cluster.run_command_line(0, "import february.csv --source february --unmatched-entries keep"))
            .starts_with("1 applied")
    );

    // Only the lost entries tell which of these figures the ledger has shown since the count.
    let output =
        cluster.run_command_line(0, "submit count rice 100300 --book-quantity 100300 --has-unbooked-documents false");
    expect_failure(output, "no record that the ledger ever showed 100300 kg");
    let submit = "submit count rice 100490 --book-quantity 100492 --has-unbooked-documents false";
    expect_failure(cluster.run_command_line(0, submit), "which takes back a receipt of 500 kg");
    expect_success(cluster.run_command_line(0, &format!("{submit} --is-counted false")));
    assert_eq!(cluster.get_stock(0, 0, "rice", 0), 99_992 + 550 + 500 - 2);
}
