//! Chooses the nodes that send a segment (rule S1).

use rand::Rng;
use rand::seq::IteratorRandom;
use slotledger_crypto::{NodeIndex, NodeSet};

use super::context::Context;
use super::coverage::select_segment_senders;
use super::laggards::MAX_STRIKE_COUNT;
use super::redundancy::DESIGN_LOSS;
use crate::peers::WEAK_LINK_QUALITY;

/// Returns the senders for `receivers`, and the factor by which they send more than the design loss needs.
/// `strike_count` is the least among the receivers.
pub(super) fn select_senders(
    context: &Context,
    receivers: NodeSet,
    strike_count: u32,
    helpers: NodeSet,
    relay_ratio: f32,
    rng: &mut impl Rng,
) -> (Vec<NodeIndex>, f32) {
    let min_quality = match context.peers.channel().has_terrain() {
        true => 0.85,
        // A node that has just returned has left some windows unused, which says nothing about its link.
        false if strike_count == 0 && !receivers.iter().any(|node| context.is_near(node)) => WEAK_LINK_QUALITY,
        false => 1.5 * WEAK_LINK_QUALITY,
    };
    let weak_nodes = context.peers.filter_nodes(receivers, |peer| peer.link.quality() < min_quality);
    let surplus = 1.0 + 0.25 * (strike_count % MAX_STRIKE_COUNT) as f32;
    // After two failures, the link matrix is probably wrong.
    if strike_count % MAX_STRIKE_COUNT < 2
        && let Some((senders, delivery_rate)) = select_segment_senders(context, receivers, helpers, rng)
    {
        return (senders, surplus * ((1.0 - DESIGN_LOSS) / delivery_rate.max(0.35)).max(0.9) * 1.1);
    }
    // Helpers may be hostile, so the leader also tries alone.
    if weak_nodes.is_empty()
        && (relay_ratio < 0.3 && strike_count.is_multiple_of(2) || strike_count % MAX_STRIKE_COUNT == 2)
    {
        return (vec![context.index], surplus);
    }
    let named_senders = weak_nodes
        .iter()
        .filter_map(|node| context.peers[node].link.relay())
        .collect::<NodeSet>()
        .intersection(&helpers);
    let report_relays =
        receivers.iter().flat_map(|node| context.peers[node].link.report_relays().iter()).collect::<NodeSet>();
    let report_relays = report_relays.intersection(&helpers).difference(&named_senders);
    let mut senders = named_senders.iter().choose_multiple(rng, 3);
    let are_all_named =
        weak_nodes.iter().all(|node| context.peers[node].link.relay().is_some_and(|relay| helpers.contains(relay)));
    if !weak_nodes.is_empty() && are_all_named && strike_count % 3 < 2 {
        senders.extend((weak_nodes != receivers).then_some(context.index));
        // The named relay may be hostile, and a laggard whose owner window carries unscheduled batches names no other.
        if senders.len() == 1 {
            senders.push(report_relays.iter().choose(rng).unwrap_or(context.index));
        }
        let surplus = surplus + 0.3 * senders.len().saturating_sub(1) as f32;
        return (senders, surplus);
    }
    senders.extend(report_relays.iter().choose_multiple(rng, 4 - senders.len()));
    let others = helpers.difference(&senders.iter().copied().collect());
    senders.extend(others.iter().choose_multiple(rng, 4_usize.saturating_sub(senders.len())));
    senders.extend((weak_nodes != receivers || senders.is_empty()).then_some(context.index));
    (senders, surplus + if weak_nodes.is_empty() { 0.15 } else { 0.45 })
}
