//! The offline counter's commands, on real processes. `tests/console/offline.test.js` has the console.

use std::fs;
use std::process::Command;

use crate::deployment::{CLERK, DEPOT_COUNT, Deployment, SUPERVISOR};
use crate::fixture::{expect_failure, expect_success, get_stock, wait_until};

const ITEM: &str = "rice";
const HANDOVER_ID: &str = "@0-handover";

fn issue_offline(deployment: &Deployment, card: u64) -> std::process::Output {
    deployment.run_command(0, CLERK, &format!("submit issue {ITEM} 5 --household {card} --offline"))
}

#[test]
fn a_disk_that_is_rolled_back_within_an_outage_serves_nobody_until_the_handovers_are_resent() {
    let mut deployment =
        Deployment::start_with_register("2027-03-01", "register.csv", b"card,size,home_depot\n1,1,0\n2,1,0\n3,1,1\n");
    let run_as_supervisor =
        |deployment: &Deployment, command_line: &str| deployment.run_command(0, SUPERVISOR, command_line);
    deployment.set_today("2027-03-01");
    deployment.submit_entry(0, CLERK, &format!("receive {ITEM} 1000 --occurred-on now"));
    expect_failure(run_as_supervisor(&deployment, "offline-counter open"), "officers have not enabled");
    deployment.apply_operation("set-offline-counter true");
    expect_failure(run_as_supervisor(&deployment, "offline-counter open"), "the node commits entries");

    (0..DEPOT_COUNT).for_each(|depot| deployment.stop_node(depot));
    let [data_directory, backup_directory] = ["0/data", "backup"].map(|name| deployment.get_path(name));
    assert!(Command::new("cp").arg("-a").args([&data_directory, &backup_directory]).status().unwrap().success());
    let restart_depot = |deployment: &mut Deployment| {
        deployment.start_node(0);
        wait_until("the date is stated", || {
            run_as_supervisor(deployment, "date set 2027-03-02 09:00").status.success().then_some(())
        });
    };
    restart_depot(&mut deployment);
    expect_failure(issue_offline(&deployment, 1), "the offline counter is closed");
    expect_failure(deployment.run_command(0, CLERK, "offline-counter open"), "supervisor");
    assert!(expect_success(run_as_supervisor(&deployment, "offline-counter open")).contains("open until 2027-03-15"));
    let verdict = expect_success(issue_offline(&deployment, 1));
    assert!(verdict.contains("hand over offline; no other depot has seen it"), "{verdict}");
    expect_failure(issue_offline(&deployment, 3), "home");

    deployment.stop_node(0);
    fs::remove_dir_all(&data_directory).unwrap();
    fs::rename(&backup_directory, &data_directory).unwrap();
    fs::remove_file(deployment.get_path("0/node.unbooked")).unwrap();
    restart_depot(&mut deployment);
    expect_failure(issue_offline(&deployment, 1), "new or restored");
    expect_failure(run_as_supervisor(&deployment, "offline-counter open"), "new or restored");

    // While depot 0 lacks the handover, officers suspend the card.
    deployment.start_nodes();
    deployment.set_today("2027-03-03");
    deployment.apply_operation("set-household 1 0");
    let live_issue = format!("submit issue {ITEM} 5 --household 2");
    expect_failure(deployment.run_command(0, CLERK, &live_issue), "every device has resent");
    expect_success(deployment.run_command(0, CLERK, "offline-counter resend"));
    expect_success(run_as_supervisor(&deployment, "offline-counter confirm-resent"));
    expect_success(deployment.run_command(0, CLERK, &live_issue));
    assert_eq!(
        expect_success(deployment.run_command(0, CLERK, "offline-counter resend")),
        "1 booked, 0 pending at the node\n"
    );
    assert_eq!(get_stock(&deployment.connect(0, CLERK), 0, ITEM), 990);
    expect_success(run_as_supervisor(&deployment, "export archive ledger.archive"));
    let exceptions = expect_success(deployment.run_offline("report exceptions ledger.archive --month 2027-03"));
    let rows = Vec::from_iter(exceptions.lines().filter(|row| row.contains(",offline_issue,")));
    assert!(matches!(rows[..], [row] if row.contains("suspended") && row.contains("2027-03-02")), "{exceptions}");
}

/// Starts a ledger under `home_depot` on 25 March, in which depot 0 has stock and is the home of card 1.
fn start_deployment() -> Deployment {
    // On the start date itself, a host clock that shows any earlier date would be a source.
    let deployment = Deployment::start_with_register("2027-03-24", "register.csv", b"card,size,home_depot\n1,1,0\n");
    deployment.set_today("2027-03-25");
    deployment.submit_entry(0, CLERK, &format!("receive {ITEM} 100000 --occurred-on now"));
    deployment.apply_operation("set-collection home_depot");
    deployment.apply_operation("set-offline-counter true");
    deployment
}

/// Hands card 1 a part of its ration on `date` while only depot 0 runs, and then stops that too.
fn serve_offline(deployment: &mut Deployment, date: &str) {
    (0..DEPOT_COUNT).for_each(|depot| deployment.stop_node(depot));
    deployment.start_node(0);
    for command_line in [&format!("date set {date} 09:00"), "offline-counter open"] {
        wait_until(command_line, || deployment.run_command(0, SUPERVISOR, command_line).status.success().then_some(()));
    }
    let handover = format!("submit issue {ITEM} 5 --household 1 --offline --id {HANDOVER_ID}");
    expect_success(deployment.run_command(0, CLERK, &handover));
    deployment.stop_node(0);
}

fn issue_whole_ration(deployment: &Deployment, card: u64) -> std::process::Output {
    deployment.run_command(0, CLERK, &format!("submit issue {ITEM} 12000 --household {card}"))
}

#[test]
fn a_queued_card_replacement_does_not_bypass_the_wait_for_resent_handovers() {
    let mut deployment = start_deployment();
    serve_offline(&mut deployment, "2027-03-26");
    fs::remove_dir_all(deployment.get_path("0/data")).unwrap();
    deployment.start_nodes();
    deployment.set_today("2027-03-27");
    // Without a quorum, the replacement stays in the queue.
    (1..DEPOT_COUNT).for_each(|depot| deployment.stop_node(depot));
    expect_success(deployment.run_command(0, SUPERVISOR, "submit replace-card --household 1 --new-card 2 --no-wait"));
    let issue = format!("submit issue {ITEM} 12000 --household 2 --no-wait");
    expect_failure(deployment.run_command(0, CLERK, &issue), "every device has resent");
}

#[test]
fn a_backup_of_a_replaced_disk_requires_a_resend_despite_its_higher_ticket() {
    let mut deployment = start_deployment();
    for quantity in 1..=20 {
        let receipt = format!("submit receive oil {quantity} --occurred-on now --no-wait");
        expect_success(deployment.run_command(0, CLERK, &receipt));
    }
    deployment.submit_entry(0, CLERK, "receive oil 100 --occurred-on now");
    deployment.stop_node(0);
    let [data_directory, backup_directory] = ["0/data", "backup"].map(|name| deployment.get_path(name));
    fs::rename(&data_directory, &backup_directory).unwrap();
    deployment.start_nodes();
    deployment.set_today("2027-03-26");
    expect_success(deployment.run_command(0, SUPERVISOR, "offline-counter confirm-resent"));
    serve_offline(&mut deployment, "2027-03-27");

    fs::remove_dir_all(&data_directory).unwrap();
    fs::rename(&backup_directory, &data_directory).unwrap();
    deployment.start_nodes();
    deployment.set_today("2027-03-28");
    expect_failure(issue_whole_ration(&deployment, 1), "every device has resent");
}

#[test]
fn a_handover_is_resent_only_once_the_ledger_has_its_date() {
    let mut deployment = start_deployment();
    serve_offline(&mut deployment, "2027-04-02");
    fs::remove_dir_all(deployment.get_path("0/data")).unwrap();
    fs::remove_file(deployment.get_path("0/node.unbooked")).unwrap();
    deployment.start_nodes();
    expect_failure(deployment.run_command(0, CLERK, "offline-counter resend"), "the entry is dated 2027-04-02");
    deployment.set_today("2027-04-03");
    expect_success(deployment.run_command(0, CLERK, "offline-counter resend"));
    expect_success(deployment.run_command(0, SUPERVISOR, "offline-counter confirm-resent"));
    expect_failure(issue_whole_ration(&deployment, 1), "on 2 April");
}

#[test]
fn a_handover_survives_the_loss_of_the_data_directory_and_of_its_device() {
    let mut deployment = start_deployment();
    serve_offline(&mut deployment, "2027-03-26");
    fs::remove_dir_all(deployment.get_path("0/data")).unwrap();
    deployment.start_nodes();
    deployment.set_today("2027-03-27");
    expect_success(deployment.run_command(0, SUPERVISOR, "offline-counter confirm-resent"));
    expect_failure(issue_whole_ration(&deployment, 1), "on 26 March");
    assert_eq!(get_stock(&deployment.connect(0, CLERK), 0, ITEM), 99_995);
    assert!(!deployment.get_path("0/node.unbooked").exists());
}

#[test]
fn a_handover_from_the_second_copy_is_not_described_before_the_node_has_its_blocks() {
    let mut deployment = start_deployment();
    serve_offline(&mut deployment, "2027-03-26");
    let connect = |deployment: &Deployment| deployment.connect(0, CLERK).with_stale_reads(true);
    deployment.start_node(0);
    let reply = wait_until("the handover is read", || connect(&deployment).get_entry(HANDOVER_ID, 0).ok().flatten());
    deployment.stop_node(0);
    fs::remove_dir_all(deployment.get_path("0/data")).unwrap();
    deployment.start_node(0);
    wait_until("the node answers", || connect(&deployment).get_status().ok());
    let client = connect(&deployment);
    for error in
        [client.get_entry(HANDOVER_ID, 0).unwrap_err(), client.submit_entry(HANDOVER_ID, &reply.entry, 0).unwrap_err()]
    {
        assert!(error.to_string().contains("HTTP 503"), "{error}");
    }
}

#[test]
fn a_resend_takes_the_answer_to_its_question() {
    let mut deployment = start_deployment();
    serve_offline(&mut deployment, "2027-03-26");
    fs::remove_dir_all(deployment.get_path("0/data")).unwrap();
    fs::remove_file(deployment.get_path("0/node.unbooked")).unwrap();
    deployment.start_nodes();
    deployment.set_today("2027-03-26");
    deployment.submit_entry(0, SUPERVISOR, &format!("count {ITEM} 99995 --has-unbooked-documents true"));
    // The entry's proof lets a clerk resend it after the statement too.
    expect_success(deployment.run_command(0, SUPERVISOR, "offline-counter confirm-resent"));
    expect_failure(deployment.run_command(0, CLERK, "offline-counter resend"), "--is-counted true");
    expect_success(deployment.run_command(0, CLERK, "offline-counter resend --is-counted true"));
    expect_failure(issue_whole_ration(&deployment, 1), "on 26 March");
    assert_eq!(get_stock(&deployment.connect(0, CLERK), 0, ITEM), 99_995);
}

#[test]
fn a_waiting_or_withdrawn_scan_is_never_confirmed_and_the_feed_names_it_after_a_restart() {
    let mut deployment = start_deployment();
    let scan = format!("submit issue {ITEM} 5 --household 1 --id @0-scan");
    (1..DEPOT_COUNT).for_each(|depot| deployment.stop_node(depot));
    expect_success(deployment.run_command(0, CLERK, &format!("{scan} --no-wait")));
    wait_until("the counter is open", || {
        deployment.run_command(0, SUPERVISOR, "offline-counter open").status.success().then_some(())
    });
    expect_failure(deployment.run_command(0, CLERK, &format!("{scan} --offline")), "waits for the ledger");
    let withdrawal = deployment.run_command(0, CLERK, "submit reverse --target-id @0-scan --offline");
    assert!(String::from_utf8_lossy(&withdrawal.stderr).contains("submitting with --id @0-"));
    expect_success(withdrawal);
    // The boot entry overtakes the scan.
    deployment.stop_node(0);
    deployment.start_nodes();
    deployment.set_today("2027-03-25");
    let client = deployment.connect(0, CLERK);
    let reply = wait_until("the scan is reversed", || {
        let reply = client.get_entry("@0-scan", 5).ok()??;
        assert!(!reply.handover.is_allowed && (!reply.is_applied() || reply.stale || reply.reversed_by.is_some()));
        reply.reversed_by.is_some().then_some(reply)
    });
    expect_failure(deployment.run_command(0, CLERK, &scan), "the scan was withdrawn");
    let feed = expect_success(deployment.run_command(0, CLERK, "export movements"));
    assert!(feed.contains(&format!("\"target_sequence\":{}", reply.sequence.unwrap())), "{feed}");
}
