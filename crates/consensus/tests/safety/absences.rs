//! What a node refuses, complains about and passes on when it or a peer has been absent.

use slotledger_consensus::statement::get_renew_message;
use slotledger_consensus::timing::SLOT_US;
use slotledger_consensus::wire::*;
use slotledger_core_api::{Core, SubmitError};

use crate::harness::{LEADER, PEERS, Script, create_issue};

const LAGGARD: u16 = 3;

/// Keeps the target under plans that grant nothing, for `duration_us`.
fn run_plans(script: &mut Script, duration_us: i64) {
    let end_us = script.host.now_us + duration_us;
    while script.host.now_us < end_us {
        script.ensure_lease();
        script.run_plan(Plan::default());
    }
}

#[test]
fn wait_for_a_complaint_starts_when_a_paused_depot_is_current_again() {
    let mut script = Script::new();
    script.submit_issues(&[1]);
    let (lease, ledger) = (script.ensure_lease(), script.get_ledger());
    script.host.skip_time(40_000_000);
    let resume_us = script.host.now_us;
    while !script.host.node.leadership().is_contested() {
        assert!(script.host.now_us < resume_us + 30_000_000, "the depot never complains");
        let lease = Lease { end: script.host.get_time().slot() + 50, ..lease };
        let votes = script.sign_aggregate(&PEERS, &get_renew_message(&ledger.chain_id(), &ledger.block_hash(), &lease));
        let proposal = Proposal { height: ledger.height() + 1, lease, motion: Motion::Renew };
        let id = script.send_object(ObjectKind::Proposal, &encode(&proposal));
        script.run_plan(Plan { proposal: Some(id), certificate: Some(Votes(votes)), ..Plan::default() });
    }
    let wait_us = script.host.now_us - resume_us;
    assert!(wait_us > 10_000_000, "the depot complains {wait_us} us after its pause");
}

/// After a missed key rotation, the node can read nothing that would show its lag.
#[test]
fn paused_depot_refuses_entries_until_it_has_verified_a_certificate() {
    let mut script = Script::new();
    script.ensure_lease();
    script.host.skip_time(18_000_000);
    let end_us = script.host.now_us + 10_000_000;
    script.host.wait_until(|host| host.now_us > end_us);
    assert_eq!(script.host.node.submit(script.host.now_us, 1, create_issue(1)), Err(SubmitError::OutOfSync));
    run_plans(&mut script, 10 * SLOT_US);
    assert_eq!(script.host.node.submit(script.host.now_us, 1, create_issue(1)), Ok(()));
}

fn create_lag_report() -> Report {
    Report { progress: Progress::Behind(0), ..Report::default() }
}

#[test]
fn owner_passes_on_the_lag_of_a_depot_with_few_links() {
    for (weak_link_count, expected) in [(0, false), (2, true)] {
        let mut script = Script::new();
        let is_passed_on = (0..8).any(|_| {
            script.ensure_lease();
            script.send_plan(Plan::default(), LEADER);
            let heartbeat = Heartbeat { weak_link_count, ..Heartbeat::new(Position::Chain(0)) };
            script.host.deliver_as_owner(LAGGARD, &Frame::Heartbeat(create_lag_report(), heartbeat));
            let end_us = script.host.now_us + 4 * SLOT_US;
            script.host.wait_until(|host| host.now_us > end_us);
            script.host.frames.iter().any(
                |frame| matches!(frame, Frame::Summary(summary) if summary.reports == [(LAGGARD, create_lag_report())]),
            )
        });
        assert_eq!(is_passed_on, expected, "{weak_link_count} weak links");
    }
}

#[test]
fn lag_from_an_owner_counts_only_for_a_depot_that_has_not_answered() {
    for has_answered in [false, true] {
        let mut script = Script::new();
        run_plans(&mut script, 20_000_000);
        if has_answered {
            let heartbeat = Heartbeat::new(Position::Chain(1));
            script.host.deliver_as_owner(LAGGARD, &Frame::Heartbeat(Report::default(), heartbeat));
        }
        let summary = Summary { reports: vec![(LAGGARD, create_lag_report())], ..Summary::default() };
        script.host.deliver_as_owner(2, &Frame::Summary(summary));
        assert_eq!(script.host.node.peers()[LAGGARD].progress.is_lagging(), !has_answered);
    }
}
