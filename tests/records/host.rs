//! What the commands and the node ask of a Linux host: descriptors, syncs and memory.
#![cfg(all(target_os = "linux", target_env = "gnu"))]

use std::fs;
use std::net::TcpStream;
use std::process::Command;

use crate::deployment::{CLERK, Deployment};
use crate::fixture::{
    BackgroundProcess, TIMEOUT, TestCluster, compile_library, create_command, expect_success, wait_until,
};

const HOUSEHOLD_COUNT: usize = 200_000;
const MAX_RESIDENT_KIB: u64 = 64 << 10;
/// glibc reserves 64 MiB for each further heap, and mimalloc reserves 1 GiB.
const MAX_MAPPING_BYTES: u64 = 32 << 20;

#[test]
fn connections_leave_descriptors_for_the_data_directory() {
    let mut cluster = TestCluster::start(4);
    let node = cluster.manifest().nodes[0].clone();
    cluster.kill_node(0).unwrap();
    let script = r#"ulimit -S -n 64; ulimit -H -n 200; exec "$@""#;
    let process = BackgroundProcess::start(Command::new("sh").args(["-c", script, "sh"]).args(&node.command));
    let connect = || TcpStream::connect(node.url.trim_start_matches("http://")).ok();
    let connections = Vec::from_iter((0..100).map(|_| wait_until("the node listens", connect)));
    let last_connection = connections.last().unwrap();
    last_connection.set_read_timeout(Some(TIMEOUT)).unwrap();
    let reply = std::io::read_to_string(last_connection).unwrap();
    assert!(reply.contains("all 52 connections are in use"), "{reply}");
    assert!(process.terminate().success());
}

#[test]
fn commands_sync_each_file_before_its_rename_and_the_directory_after_it() {
    let cluster = TestCluster::start(4);
    let (directory, node) = (cluster.get_path("").canonicalize().unwrap(), &cluster.manifest().nodes[0]);
    let library = compile_library(&cluster.get_path(""), "log_syncs", &[]);
    for (command_line, file_names) in [
        ("keygen --output files/officer", &["officer.key", "officer.pub"][..]),
        ("admin propose set-weight 1 2 --output files/proposal.json", &["proposal.json"]),
        ("export archive files/ledger.archive", &["ledger.archive"]),
    ] {
        let mut command = create_command(&directory);
        command.env("LD_PRELOAD", &library).env("SLOTLEDGER_URL", &node.url).env("SLOTLEDGER_TOKEN", &node.token);
        let output = command.args(command_line.split(' ')).output().unwrap();
        let log = String::from_utf8(output.stderr.clone()).unwrap();
        expect_success(output);
        let directory_sync = format!("fsync {}/files/", directory.display());
        let calls = Vec::from_iter(log.lines().filter(|line| line.contains("/files/")));
        for file_name in file_names {
            let rename = format!("rename {}/files/{file_name}", directory.display());
            let index = calls.iter().position(|call| *call == rename).unwrap_or_else(|| panic!("{rename} in {log}"));
            assert!(calls[index - 1].starts_with(&directory_sync) && calls[index - 1] != directory_sync, "{log}");
            assert_eq!(calls.get(index + 1), Some(&directory_sync.as_str()), "{log}");
        }
    }
}

#[test]
fn a_node_with_a_full_register_has_one_heap_and_stays_under_64_mib() {
    let rows: String = (0..HOUSEHOLD_COUNT).map(|index| format!("SV-{index:08},4\n")).collect();
    let deployment = Deployment::start("2099-03-01", format!("household,size\n{rows}").as_bytes());
    deployment.submit_entry(0, CLERK, "receive rice 10 bags");
    let rows: String = (0..HOUSEHOLD_COUNT).step_by(1000).map(|index| format!("SV-{index:08},1\n")).collect();
    expect_success(deployment.import_file(0, CLERK, "tally.csv", format!("household,rice (kg)\n{rows}")));

    let read_process_file = |name| fs::read_to_string(format!("/proc/{}/{name}", deployment.get_pid(0))).unwrap();
    let status = read_process_file("status");
    let peak_kib = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.trim().strip_suffix(" kB")).unwrap();
    assert!(peak_kib.parse::<u64>().unwrap() <= MAX_RESIDENT_KIB, "{peak_kib} KiB");
    // A mapping without a name has five fields.
    for mapping in read_process_file("maps").lines().filter(|line| line.split_whitespace().count() == 5) {
        let mut addresses = mapping.split(['-', ' ']).map(|address| u64::from_str_radix(address, 16).unwrap());
        let (start, end) = (addresses.next().unwrap(), addresses.next().unwrap());
        assert!(end - start <= MAX_MAPPING_BYTES, "an allocator has reserved {mapping}");
    }
}
