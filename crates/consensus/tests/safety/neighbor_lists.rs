//! A node believes and repeats a neighbor list only if the node that it describes has signed it lately.

use slotledger_consensus::statement::get_neighbor_list_message;
use slotledger_consensus::timing::SLOT_US;
use slotledger_consensus::wire::{Frame, NeighborList, Plan, SignedNeighborList};
use slotledger_crypto::{NodeIndex, NodeSet};

use crate::harness::{PEERS, Script};

/// Delivers a list of `PEERS[0]` that `signer` has signed `age_slots` ago. Returns whether the target keeps it, and
/// whether it repeats it.
fn deliver_list(signer: NodeIndex, age_slots: i32) -> (bool, bool) {
    let mut script = Script::new();
    // A node that has missed the plans uses its windows to report a lag.
    script.ensure_lease();
    script.run_plan(Plan::default());
    let slot = script.host.get_time().slot().strict_sub_signed(age_slots);
    let list =
        NeighborList { node: PEERS[0], slot, good_gateways: NodeSet::from_iter([PEERS[1]]), ..Default::default() };
    let signature = script.sign_message(signer, &get_neighbor_list_message(&script.get_ledger().chain_id(), &list));
    let frame = Frame::NeighborList(SignedNeighborList { list, signature });
    script.host.deliver_as_owner(PEERS[1], &frame);
    let end_us = script.host.now_us + 100 * SLOT_US;
    script.host.wait_until(|host| host.now_us >= end_us);
    (script.host.node.peers().neighbor_lists().find_list(PEERS[0]) == Some(&list), script.host.frames.contains(&frame))
}

#[test]
fn a_member_cannot_name_the_gateways_of_another() {
    assert_eq!([PEERS[0], PEERS[1]].map(|signer| deliver_list(signer, 0)), [(true, true), (false, false)]);
}

#[test]
fn a_neighbor_list_of_the_future_or_of_the_last_hour_is_ignored() {
    assert_eq!([-600, 30_000].map(|age_slots| deliver_list(PEERS[0], age_slots)), [(false, false); 2]);
}
