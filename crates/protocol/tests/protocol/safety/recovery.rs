//! A node that cannot know its earlier votes does not vote (rules R1 to R3).

use slotledger_protocol::ring::SLOT_US;
use slotledger_protocol::wire::{Served, ServedBlock, Step};
use slotledger_protocol::{State, SubmitError};

use super::{boot_node, boot_recovered_node};
use crate::harness::fixture::{create_body, create_entry};
use crate::harness::host::Disk;
use crate::harness::script::{NODE, Script};

#[test]
fn a_wiped_node_does_not_vote_until_its_new_boot_entry_commits() {
    let mut script = boot_node();
    let first_block = script.recover_node();
    let (first, second) = (script.create_signed_body(1), script.create_signed_body(2));
    assert!(script.request_finalize_vote(&first, 1));

    script.wipe_node();
    script.serve_object(1, &Served::Blocks(vec![first_block]));
    assert_eq!(script.host.node.ledger().height(), 1);
    assert!(!script.request_notarize_vote(&second, 2));
    script.stall_ledger();
    assert!(!script.request_notarize_vote(&second, 3));
    assert!(!script.request_finalize_vote(&second, 3));

    // Neither a block without the boot entry nor a second boot ends the recovery.
    script.commit_body(&first);
    script.restart_node();
    script.stall_ledger();
    assert!(!script.request_notarize_vote(&script.create_signed_body(3), 1));
    assert_eq!(script.host.node.submit(1, create_entry(1)), Err(SubmitError::NotRecovered));

    script.recover_node();
    assert!(script.request_notarize_vote(&script.create_signed_body(3), 1));
}

/// Boots the node from `disk` among peers that claim to be at genesis, then serves it `first_block`. Heights in beacons
/// are not signed, and any former leader can sign a directive for height 1.
fn boot_at_false_genesis(script: &mut Script, disk: Disk, first_block: ServedBlock) {
    let true_ledger = std::mem::replace(&mut script.ledger, script.fixture.genesis_ledger.clone());
    script.replace_disk(disk);
    script.run_step(Step::Idle { slot_count: 1 }, |_| None);
    script.serve_object(1, &Served::Blocks(vec![first_block]));
    script.ledger = true_ledger;
    assert_eq!(script.host.node.ledger().height(), 1);
}

#[test]
fn a_false_genesis_does_not_let_a_wiped_node_vote_at_its_last_height() {
    for restarts_again in [false, true] {
        let mut script = boot_node();
        let first_block = script.recover_node();
        let (first, second) = (script.create_signed_body(1), script.create_signed_body(2));
        assert!(script.request_finalize_vote(&first, 1));

        boot_at_false_genesis(&mut script, Disk::default(), first_block);
        if restarts_again {
            script.restart_node();
        }
        assert!(!script.request_notarize_vote(&second, 2));
        script.stall_ledger();
        assert!(!script.request_notarize_vote(&second, 3), "restarts_again: {restarts_again}");

        script.recover_node();
        assert!(script.request_notarize_vote(&script.create_signed_body(3), 1));
    }
}

#[test]
fn a_false_genesis_does_not_let_a_rolled_back_node_vote_at_its_last_height() {
    let mut script = boot_node();
    script.run_step(Step::Idle { slot_count: 1 }, |_| None);
    let genesis_disk = script.host.copy_disk();
    let first_block = script.recover_node();
    let (first, second) = (script.create_signed_body(1), script.create_signed_body(2));
    assert!(script.request_finalize_vote(&first, 1));

    boot_at_false_genesis(&mut script, genesis_disk, first_block);
    assert!(!script.request_notarize_vote(&second, 2));
    script.recover_node();
    assert!(script.request_notarize_vote(&script.create_signed_body(3), 1));
}

#[test]
fn a_restarted_node_votes_before_its_recovery_only_during_a_stall() {
    let mut script = boot_recovered_node();
    let body = script.create_signed_body(1);
    script.restart_node();
    assert!(!script.request_notarize_vote(&body, 1));
    script.stall_ledger();
    assert!(script.request_notarize_vote(&body, 2));
    assert!(!script.host.node.is_recovered());
}

#[test]
fn a_new_node_votes_at_genesis() {
    let mut script = boot_node();
    assert!(script.request_notarize_vote(&script.create_signed_body(1), 1));
}

/// The node's first boot entry commits while it is powered off, as in a blackout just after genesis.
#[test]
fn a_node_that_missed_its_first_commit_votes_during_a_stall() {
    let mut script = boot_node();
    let first_body = create_body(NODE, &script.collect_chunk().entries);
    script.restart_node();
    script.commit_body(&first_body);
    assert!(!script.request_notarize_vote(&script.create_signed_body(1), 1));
    script.restart_node();
    script.stall_ledger();
    assert!(script.request_notarize_vote(&script.create_signed_body(1), 2));
}

#[test]
fn a_node_refuses_entries_while_it_catches_up_but_not_during_a_brief_lag() {
    let mut script = boot_recovered_node();
    let missed_blocks = [1, 2].map(|quantity| {
        let body = script.create_signed_body(quantity);
        let block = script.create_served_block(&body, script.get_quorum());
        script.ledger.apply(script.execute_body(&body));
        block
    });
    script.advance_to(script.now_us + 3_000_000);
    assert_eq!(script.host.node.submit(1, create_entry(1)), Ok(()));

    script.stall_ledger();
    for (height, block) in (2..).zip(missed_blocks) {
        assert_eq!(script.host.node.get_status(script.now_us).state, State::CatchingUp, "before block {height}");
        assert_eq!(script.host.node.submit(2, create_entry(2)), Err(SubmitError::OutOfSync), "before block {height}");
        script.serve_object(height, &Served::Blocks(vec![block]));
        assert_eq!(script.host.node.ledger().height(), height);
    }
    assert_eq!(script.host.node.submit(2, create_entry(2)), Ok(()));
}

#[test]
fn a_stalled_node_refuses_entries_from_the_first_report_of_a_later_height() {
    let mut script = boot_recovered_node();
    script.stall_ledger();
    assert_eq!(script.host.node.submit(1, create_entry(1)), Ok(()));

    script.ledger.apply(script.execute_body(&script.create_signed_body(1)));
    // The node never owns more than two consecutive slots, so a peer sends a beacon in these three.
    script.advance_to(script.now_us + 3 * SLOT_US);
    assert_eq!(script.host.node.submit(2, create_entry(2)), Err(SubmitError::OutOfSync));
}
