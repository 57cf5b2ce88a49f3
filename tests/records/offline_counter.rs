//! The offline counter's commands, on real processes. `tests/console/offline.test.js` has the console.

use std::fs;
use std::process::Command;

use crate::deployment::{CLERK, DEPOT_COUNT, Deployment, SUPERVISOR};
use crate::fixture::{expect_failure, expect_success, get_stock, wait_until};

const ITEM: &str = "rice";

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
