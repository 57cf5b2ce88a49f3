//! Plans one pass of a poll: whom it invites, and how much of the body it repeats.

use slotledger_crypto::NodeSet;

use super::Polling;
use crate::leader::Context;
use crate::leader::channel::Channel;
use crate::leader::roster::Roster;
use crate::wire::{Abstention, Justification, Step};

/// The probability that a node cannot decode a body from its first transfer.
const BODY_FAILURE_PROBABILITY: f64 = 0.0002;
/// The voters that a pass invites beyond those that it needs.
const SPARE_VOTERS: usize = 3;
/// The votes that fit in a slot.
const VOTES_PER_SLOT: usize = 8;
/// The slots at the end of a poll whose owners send tokens. A poll that needs every vote has twice as many.
const TOKEN_SLOT_COUNT: usize = 2;

impl Polling {
    pub(super) fn plan_pass(&mut self, context: &mut Context, roster: &Roster, channel: &Channel) -> Step {
        let is_retry = self.pass_count > 0;
        let counted = if is_retry { context.get_signers() } else { roster.get_leader_set() };
        let voters = self.pick_voters(&counted, context, roster, channel);
        let needs_all = self.proposal.justification == Justification::None
            || counted.len() + voters.len() < context.ledger.committee().quorum() + SPARE_VOTERS;
        let mut poll = channel.build_poll(voters, is_retry, needs_all);
        if !is_retry && context.may_use_owner_windows(channel) {
            let token_slot_count = if needs_all { 2 * TOKEN_SLOT_COUNT } else { TOKEN_SLOT_COUNT };
            poll.owner_slot_count = (voters.len() / VOTES_PER_SLOT).saturating_sub(token_slot_count) as u8;
        }
        let lacks_quorum = counted.len() < context.ledger.committee().quorum();
        if lacks_quorum && (self.pass_count >= 3 || is_retry && roster.needs_open_windows(context.get_height())) {
            poll.open_count = 12;
        }
        let symbol_count = usize::from(self.shape.symbol_count);
        let transfer = if !std::mem::replace(&mut self.is_body_sent, true) {
            // Symbols of a large body cost more, and a retry for the nodes that fail costs the same.
            channel.add_all_symbols(
                self.shape,
                BODY_FAILURE_PROBABILITY * (self.shape.get_capacity_bytes() as f64 / 1_200.0).max(1.0),
            )
        } else if !is_retry || voters.intersection(&roster.responsive_nodes()).is_subset(&self.holders) {
            self.shape
        } else if self.holders.len() > 1
            && (self.pass_count == 1 || channel.has_common_loss() && !self.has_undecoded_voter())
        {
            channel.add_coded_symbols(self.shape, 2 + symbol_count / if channel.has_poor_links() { 1 } else { 6 })
        } else if self.pass_count == 1 {
            channel.add_coded_symbols(self.shape, 2 + symbol_count)
        } else {
            channel.add_all_symbols(self.shape, 0.01)
        };
        self.invited = voters;
        self.pass_count += 1;
        Step::Vote { proposal: self.proposal.clone(), transfer, poll }
    }

    pub(super) fn has_undecoded_voter(&self) -> bool {
        self.abstentions.values().any(|&abstention| abstention == Abstention::NotReady)
    }

    /// Invites the depots whose votes are required, and enough likely voters. Later passes invite more nodes.
    fn pick_voters(&self, counted: &NodeSet, context: &mut Context, roster: &Roster, channel: &Channel) -> NodeSet {
        let committee = context.ledger.committee();
        let uncounted = committee.members().difference(counted);
        let needs_owners = self.proposal.justification == Justification::None;
        let owners = if needs_owners { self.body.get_unsigned_depots().difference(counted) } else { NodeSet::new() };
        let needed_count = committee.quorum().saturating_sub(counted.len());
        if needed_count == 0 {
            return owners;
        }
        let target_count =
            (needed_count as f64 / (1.0 - channel.get_common_loss())) as usize + SPARE_VOTERS * (1 + self.pass_count);
        // A relay that does not vote is probably hostile, and only an invitation shows that.
        let fixed_voters = if needs_owners && self.pass_count == 0 {
            owners.union(&roster.get_relays_to_test(context.get_height()))
        } else {
            owners
        };
        let others = roster.pick_voters(
            &uncounted.difference(&fixed_voters),
            &self.holders,
            target_count.saturating_sub(fixed_voters.len()),
            context,
        );
        let probes = if needs_owners && self.pass_count == 0 { roster.pick_probes(context) } else { NodeSet::new() };
        let likely_voters = fixed_voters.union(&others);
        match self.pass_count {
            0..=2 if likely_voters.len() >= needed_count => likely_voters.union(&probes),
            pass_count if pass_count > 2 && pass_count % 2 == 1 => uncounted,
            _ => likely_voters.union(&uncounted.intersection(&roster.responsive_nodes().union(&context.heard_nodes))),
        }
    }
}
