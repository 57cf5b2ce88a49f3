//! The status blames a peer only for what the peer's reports show.

use slotledger_consensus::wire::*;
use slotledger_core_api::{Core, PeerProblem};

use crate::harness::{LEADER, Script};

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
