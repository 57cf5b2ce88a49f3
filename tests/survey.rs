//! `slotledger survey` on real processes that have no quorum, and its links in `sim`.

mod fixture;

use std::fs;
use std::path::Path;
use std::process::Output;

use fixture::{PROGRAM, create_command, expect_failure, expect_success, wait_until};
use slotledger_cluster::{Cluster, ClusterDirectory, ClusterOptions};
use slotledger_http_api::{Reach, Survey};
use slotledger_ledger::Catalog;

const TEMPLATE: &str = "node_count = 7\nduration_s = 90\nload = [{ from_s = 20, until_s = 40, rate_per_s = 2 }]\n";

/// Plays seven depots on `links`, and returns the command's result.
fn play_links(directory: &Path, links: &str) -> Output {
    fs::write(directory.join("template.toml"), TEMPLATE).unwrap();
    fs::write(directory.join("played.csv"), links).unwrap();
    let run_command = |line: &str| create_command(directory).args(line.split(' ')).output().unwrap();
    expect_success(run_command("scenario generate template.toml --output scenario"));
    run_command("sim scenario/scenario.toml --links played.csv --output record --stand-in-signatures")
}

fn count_commits(directory: &Path, links: &str) -> usize {
    expect_success(play_links(directory, links));
    fs::read_to_string(directory.join("record/ledger.csv")).unwrap().lines().skip(1).count()
}

#[test]
fn survey_without_a_quorum_names_the_absent_depots_and_its_links_play_in_the_simulator() {
    let temporary_directory = tempfile::tempdir().unwrap();
    let path = temporary_directory.path();
    let directory = ClusterDirectory::create(&path.join("cluster"), 7, Catalog::create_sample(), &[]).unwrap();
    let mut cluster = Cluster::start_medium(directory, &ClusterOptions::new(PROGRAM.into(), 0.1, 1.0)).unwrap();
    let node = cluster.manifest().nodes[0].clone();
    let run_survey = |arguments: &[&str]| {
        create_command(path)
            .args(["survey", "--url", &node.url, "--token", &node.token])
            .args(arguments)
            .output()
            .unwrap()
    };
    (0..4).for_each(|index| cluster.start_node(index).unwrap());
    cluster.wait_until_listening(0).unwrap();
    let client = cluster.create_client(0).unwrap();
    let expected_reaches = [[Reach::Connected; 4].as_slice(), &[Reach::NoLinks; 3]].concat();
    wait_until("the survey is complete", || {
        let survey: Survey = serde_json::from_str(&expect_success(run_survey(&["--json"]))).unwrap();
        survey.depots.iter().map(|depot| depot.reach).eq(expected_reaches.iter().copied()).then_some(())
    });
    assert_eq!(client.get_status().unwrap().height, 0);
    let text = expect_success(run_survey(&["--output", "links.csv"]));
    assert!(text.contains("join 4 members; 5 are needed") && text.contains("Suggested coordinators: "), "{text}");
    assert_eq!(text.matches("no_links").count(), 3, "{text}");
    let text = expect_success(run_survey(&["--links-of", "1"]));
    assert_eq!((text.lines().count(), text.matches(" 0%").count()), (7, 3), "{text}");
    expect_failure(run_survey(&["--links-of", "7"]), "depot 7 is no member");
    expect_failure(run_survey(&["--output", "absent/links.csv"]), "cannot write absent/links.csv");

    let links = fs::read_to_string(path.join("links.csv")).unwrap();
    assert_eq!(count_commits(path, &links), 0);
    assert!(count_commits(path, &links.replace(",0.0\n", ",90\n")) > 0, "a plan with three more masts commits");
}

#[test]
fn simulator_names_the_defect_of_a_link_file() {
    let directory = tempfile::tempdir().unwrap();
    for (rows, expected_message) in [
        ("", "those of 0 depots, but node_count is 7"),
        ("0,9,50\n", "those of 10 depots, but node_count is 7"),
        ("0,6,101\n", "delivery_percent 101, expected 0 to 100"),
        ("0,6,NaN\n", "delivery_percent NaN"),
        ("0,6,50\n6,0,50\n", "the link 6,0 is repeated"),
        ("0,6,high\n", "line: 2"),
    ] {
        let links = format!("first_depot,second_depot,delivery_percent\n{rows}");
        expect_failure(play_links(directory.path(), &links), expected_message);
    }
}
