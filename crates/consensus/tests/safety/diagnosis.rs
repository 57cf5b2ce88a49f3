//! The status blames a peer only for what the peer's reports show.

use slotledger_consensus::wire::*;
use slotledger_core_api::{Core, LocalFault, PeerProblem, State, SubmitError};

use crate::harness::{LEADER, PEERS, Script, create_issue};

/// In a stall, such as that of an upgrade, nodes that miss the plans report a lag at the latest height.
#[test]
fn a_peer_lags_only_below_the_known_height() {
    let mut script = Script::new();
    script.wait_for_stall();
    let height = script.get_ledger().height();
    for (peer_height, expected) in [(height, None), (height - 1, Some(PeerProblem::Lagging))] {
        let report = Report { progress: Progress::Behind(truncate_detail(peer_height)), ..Report::default() };
        let bulletin =
            Bulletin { position: Position::Chain(peer_height), relay: None, weak_link_count: 0, profile: None };
        script.host.deliver_as_owner(LEADER, &Frame::Bulletin(report, bulletin));
        let peers = script.host.node.get_status(script.host.now_us).peers;
        let peer = peers.iter().find(|peer| peer.depot == LEADER).unwrap();
        assert_eq!((peer.height, peer.problem), (Some(peer_height), expected));
    }
}

#[test]
fn a_node_with_a_blocked_disk_is_silent_and_refuses_entries_until_the_write_completes() {
    let mut script = Script::new();
    script.host.is_disk_paused = true;
    script.submit_issues(&[1]);
    script.wait_for_stall();
    script.host.frames.clear();
    script.wait_for_stall();
    let (node, now_us) = (&mut script.host.node, script.host.now_us);
    let status = node.get_status(now_us);
    assert_eq!((status.state, status.local_fault), (State::Stalled, Some(LocalFault::DiskBlocked)));
    assert_eq!(node.submit(now_us, 2, create_issue(2)), Err(SubmitError::DiskBlocked));
    assert_eq!(script.host.frames, []);
    script.host.is_disk_paused = false;
    assert_eq!(script.wait_for_appeal(), [create_issue(1)]);
    assert_ne!(script.host.node.get_status(script.host.now_us).local_fault, Some(LocalFault::DiskBlocked));
}

#[test]
fn a_node_with_a_blocked_disk_queues_no_further_block() {
    let mut script = Script::new();
    script.host.is_disk_paused = true;
    script.commit_block(&Script::create_siblings(&script.get_ledger())[0]);
    (0..2).for_each(|_| script.wait_for_stall());
    let (ledger, [block, _]) = (script.get_ledger(), Script::create_siblings(&script.get_ledger()));
    script.serve_block(&block, script.sign_aggregate(&PEERS, &Script::get_commit_message(&block)));
    assert_eq!(script.get_ledger().height(), ledger.height());
    script.host.is_disk_paused = false;
    script.wait_for_stall();
    script.commit_block(&block);
}
