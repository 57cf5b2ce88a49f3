//! A leader that makes every node believe that it lags, since a laggard obeys a deposed leader and does not stand.
//!
//! Its directives claim the next height, and its coalition overstates heights in the owners' windows. It keeps the honest
//! reports out of those windows with short plans that ask their owners for chunks, laid out for a false ring size.

use slotledger_crypto::{MAX_NODE_COUNT, NodeIndex, NodeSet};
use slotledger_protocol::ring::{Ring, get_slot};
use slotledger_protocol::wire::{Collect, SizeClass, Step};

use crate::context::Context;
use crate::leading::{PlanVersion, issue_plan};

/// The slots of one plan.
const SLOT_COUNT: u8 = 10;

/// Returns whether the node follows a plan of its coalition that claims a later height.
pub fn is_false_lead_running(context: &Context) -> bool {
    context.get_directive().is_some_and(|directive| {
        directive.height > context.get_next_height() && context.get_coalition().contains(directive.leader)
    })
}

/// Returns the owners of the next plan's slots in a ring of `node_count`.
fn list_owners(context: &Context, first_slot: u32, node_count: usize) -> Vec<NodeIndex> {
    let mut ring = Ring::new(context.node.ledger().chain_id());
    (first_slot..).take(usize::from(SLOT_COUNT) + 2).map(|slot| ring.get_owner(slot, node_count)).collect()
}

pub fn issue_false_lead_plan(context: &mut Context) -> Option<()> {
    let committee = context.node.ledger().committee();
    let (first_slot, true_count) = (get_slot(context.get_grid_us()?) + 1, committee.node_count());
    let (coalition, honest_nodes) = (context.get_coalition(), context.get_honest_nodes());
    let score_owner =
        |&owner: &NodeIndex| i32::from(coalition.contains(owner)) - i32::from(honest_nodes.contains(owner));
    // Laggards may adopt a larger ring, so the leader chooses the one in which its coalition owns the most slots. In a
    // smaller one, which they do not adopt, its plan would make them collide with the true owners.
    let score_ring =
        |&node_count: &usize| list_owners(context, first_slot, node_count).iter().map(score_owner).sum::<i32>();
    let node_count = match context.get_rank() % 4 {
        0 => (true_count..=MAX_NODE_COUNT).max_by_key(score_ring)?,
        _ => true_count - 1,
    };
    let owners = list_owners(context, first_slot, node_count);
    let actual_owners = list_owners(context, first_slot, node_count.max(true_count));
    let displaced = owners.into_iter().zip(actual_owners).filter(|(_, actual)| honest_nodes.contains(*actual));
    let depots: NodeSet = displaced.map(|(owner, _)| owner).collect();
    let mut collect = Collect { owner_slot_count: SLOT_COUNT, ..Collect::default() };
    collect.set_grants(&Vec::from_iter(depots.iter().map(|depot| (depot, SizeClass::covering(9)))));
    let mut version = PlanVersion::new(context, Step::Collect(collect), committee.members())?;
    (version.directive.height, version.directive.node_count) = (context.get_next_height() + 1, node_count as u16);
    issue_plan(context, &[version])
}
