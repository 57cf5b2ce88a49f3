//! A leader cannot take the owners' windows from their owners (rules G2 and G4).

use slotledger_crypto::Scheme;
use slotledger_protocol::ring::{Ring, SLOT_US, get_slot};
use slotledger_protocol::wire::{Collect, Directive, Frame, SizeClass, Step};

use crate::harness::fixture::Fixture;
use crate::harness::script::{LEADER, NODE, Script};

const NODE_COUNT: u8 = 7;

/// Runs plans that claim `node_count` and the height `lead_blocks` ahead, and ask for the node's chunk in its own window.
/// Returns each frame of the node with the true owner of its slot.
fn run_plans(node_count: u16, lead_blocks: u64) -> Vec<(Frame, u16)> {
    let mut script = Script::new(Fixture::new(NODE_COUNT, Scheme::bls()));
    let mut collect = Collect { owner_slot_count: 14, ..Collect::default() };
    collect.set_grants(&[(NODE, SizeClass::covering(9))]);
    let template = script.create_directive(Step::Collect(collect));
    let directive = Directive { node_count, height: template.height + lead_blocks, ..template };
    script.host.transmissions.clear();
    for _ in 0..8 {
        script.renew_term();
        let start_us = script.get_next_start_us();
        let signed = script.fixture.sign_directive(directive.clone(), start_us);
        script.send_frame(LEADER, start_us, &Frame::Directive(Box::new(signed)));
        script.advance_to(start_us + 14 * SLOT_US);
    }
    let mut ring = Ring::new(script.ledger.chain_id());
    let transmissions = script.host.transmissions.drain(..);
    transmissions.map(|sent| (sent.frame, ring.get_owner(get_slot(sent.grid_us), NODE_COUNT.into()))).collect()
}

#[test]
fn node_transmits_only_in_its_own_slots_whatever_ring_a_directive_claims() {
    assert!(run_plans(7, 0).iter().any(|(frame, _)| matches!(frame, Frame::Chunk(_))));
    for (node_count, lead_blocks) in [(7, 0), (6, 0), (6, 1), (9, 0), (9, 1)] {
        let frames = run_plans(node_count, lead_blocks);
        let misplaced = frames.iter().find(|(_, owner)| *owner != NODE);
        assert_eq!(misplaced, None, "node_count {node_count}, lead_blocks {lead_blocks}");
    }
}
