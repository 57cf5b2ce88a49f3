//! Real nodes, their leader included, neither panic nor fork when the frames between them are rewritten, and they resume
//! committing afterwards. The tamperer holds the link key and signs rewritten directives with their leader's key.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use arbitrary::Arbitrary;
use slotledger_crypto::Scheme;
use slotledger_protocol::wire::{Abstention, Chunk, Frame, FrameKind};

use super::decoders::iter_frame_kinds;
use crate::harness::cluster::Cluster;
use crate::harness::edit::Edits;
use crate::harness::fixture::{Fixture, create_entry};

const NODE_COUNT: u8 = 4;
const RECOVERY_TIMEOUT_US: i64 = 300_000_000;
/// The most frames that one action waits for a frame of its kind.
const MAX_SKIPPED_FRAMES: usize = 60;
static FIXTURE: LazyLock<Fixture> = LazyLock::new(|| Fixture::new(NODE_COUNT, Scheme::stand_in()));

#[derive(Debug, Arbitrary)]
pub enum Action {
    /// Rewrites the next 1 to 8 frames of one kind.
    Tamper {
        kind_index: u8,
        frame_count: u8,
        rewrite: Rewrite,
        edits: Edits,
        receiver_bits: u8,
    },
    /// Loses the next frames at the nodes in `receiver_bits`.
    Lose {
        frame_count: u8,
        receiver_bits: u8,
    },
    Submit {
        depot: u8,
        entry_count: u8,
    },
    Restart {
        node: u8,
    },
}

#[derive(Clone, Copy, Debug, Arbitrary)]
pub enum Rewrite {
    EditOnly,
    ClaimSender(u16),
    /// Replaces a vote by an abstention, and any other frame by a report of a height.
    Report {
        reason: u8,
        number: u8,
    },
}

pub fn check_tampered_cluster(actions: &[Action]) {
    let mut cluster = Cluster::new(FIXTURE.clone());
    let is_recovered = |cluster: &Cluster| cluster.hosts.iter().all(|host| host.node.is_recovered());
    assert!(cluster.run_until(RECOVERY_TIMEOUT_US, is_recovered));
    let mut last_ticket = 0;
    for action in actions {
        match *action {
            Action::Tamper { kind_index, frame_count, rewrite, edits, receiver_bits } => {
                let kind = iter_frame_kinds().collect::<Vec<_>>().into_iter().cycle().nth(kind_index.into()).unwrap();
                (0..=frame_count % 8)
                    .for_each(|_| tamper_with_frame(&mut cluster, kind, rewrite, &edits, receiver_bits));
            }
            Action::Lose { frame_count, receiver_bits } => {
                for _ in 0..frame_count {
                    let (sender, original) = cluster.take_next_frame();
                    cluster.deliver_frame(sender, &original.frame, &original, !(receiver_bits | 1 << sender));
                }
            }
            Action::Submit { depot, entry_count } => {
                let host = &mut cluster.hosts[usize::from(depot % NODE_COUNT)];
                for _ in 0..entry_count {
                    last_ticket += 1;
                    // A refusal is one of the valid results.
                    let _ = host.node.submit(last_ticket, create_entry(last_ticket));
                }
                host.drain_outputs();
            }
            Action::Restart { node } => {
                cluster.hosts[usize::from(node % NODE_COUNT)].restart(&cluster.fixture, cluster.now_us)
            }
        }
    }
    let has_drained = cluster.run_until(RECOVERY_TIMEOUT_US, |cluster| {
        is_recovered(cluster)
            && cluster.hosts.iter().all(|host| host.node.get_status(cluster.now_us).pending_count == 0)
    });
    cluster.assert_agreement();
    let statuses: Vec<_> = cluster.hosts.iter().map(|host| host.node.get_status(cluster.now_us)).collect();
    assert!(has_drained, "entries are still pending {RECOVERY_TIMEOUT_US} us after the last action: {statuses:?}");
    assert_entries_are_genuine(&cluster, last_ticket);
}

/// Each committed entry was submitted, and is committed once.
fn assert_entries_are_genuine(cluster: &Cluster, last_ticket: u64) {
    let mut submitted: BTreeSet<_> = (1..=last_ticket).map(create_entry).collect();
    for certified in cluster.hosts[0].get_blocks() {
        for (depot, entry) in certified.block.iter_entries().filter(|(_, entry)| !entry.decode().is_system()) {
            assert!(submitted.remove(entry), "depot {depot} committed the forged or repeated {:?}", entry.decode());
        }
    }
}

/// The nodes outside `receiver_bits` get the original.
fn tamper_with_frame(cluster: &mut Cluster, kind: FrameKind, rewrite: Rewrite, edits: &Edits, receiver_bits: u8) {
    for _ in 0..MAX_SKIPPED_FRAMES {
        let (sender, original) = cluster.take_next_frame();
        let receiver_bits = if original.frame.kind() == kind { receiver_bits & !(1 << sender) } else { 0 };
        cluster.deliver_frame(sender, &original.frame, &original, !(receiver_bits | 1 << sender));
        if original.frame.kind() != kind {
            continue;
        }
        let frame = match (rewrite, original.frame.clone()) {
            (Rewrite::Report { reason, number }, frame) => edits.edit_frame(create_report(&frame, reason, number % 16)),
            (_, Frame::Directive(signed)) => {
                let start_us = signed.get_start_us(original.grid_us);
                Frame::Directive(Box::new(cluster.fixture.sign_directive(edits.edit_value(signed.directive), start_us)))
            }
            (_, frame) => edits.edit_frame(frame),
        };
        let sender = if let Rewrite::ClaimSender(sender) = rewrite { (sender % 512) >> (sender >> 13) } else { sender };
        return cluster.deliver_frame(sender, &frame, &original, receiver_bits);
    }
}

fn create_report(original: &Frame, reason: u8, number: u8) -> Frame {
    let abstentions = [
        Abstention::NotReady,
        Abstention::Declined,
        Abstention::Behind(number.into()),
        Abstention::StaleRound(number.into()),
        Abstention::HasNewer(number.into()),
    ];
    match original {
        Frame::Vote(_) | Frame::Abstention(_) => {
            Frame::Abstention(abstentions[usize::from(reason) % abstentions.len()])
        }
        _ if reason < 128 => Frame::Chunk(Chunk::Height(number.into())),
        _ => Frame::Chunk(Chunk::HeightAndPeer(number.into(), u16::MAX >> (reason % 16))),
    }
}
