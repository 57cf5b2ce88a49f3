//! Wraps a step in a directive: who repeats it, who relays, and what it announces.

use slotledger_crypto::{NodeIndex, NodeSet};

use super::{Context, Leader, Stage};
use crate::wire::{Directive, MAX_DIRECTIVE_BYTES, Step, encode};

/// A directive for at most this many nodes gets fewer echoes, since all of them will probably hear it anyway.
const FEW_NODES: usize = 10;

impl Leader {
    /// Adds to `step` the copies, announcements and relays that it needs.
    pub(super) fn build_directive(&mut self, step: Step, context: &mut Context) -> Directive {
        let has_news = std::mem::take(&mut self.has_news);
        let announce_count = match &step {
            Step::Vote { .. } => u8::from(matches!(&self.stage, Stage::Polling(polling) if polling.is_retry())),
            // Depots that lack only the last block have probably missed its certificate.
            Step::Collect(_) if matches!(&self.stage, Stage::Collecting(collection) if collection.has_late_commits()) => {
                self.channel.get_announce_count(&step)
            }
            _ if has_news => self.channel.get_announce_count(&step),
            _ => 0,
        };
        let has_spare_voters = self.roster.current_nodes().len() >= context.ledger.committee().quorum() * 11 / 10;
        let is_for_all = match &step {
            Step::Collect(collect) => collect.depots.len() > FEW_NODES,
            Step::Vote { poll, .. } => poll.voters.len() > FEW_NODES && !has_spare_voters,
            Step::Serve { .. } => true,
            _ => false,
        };
        let eligible_helpers = self.roster.current_nodes().difference(&context.suspects);
        let mut directive = Directive {
            leader: self.claim.candidate,
            node_count: context.ledger.committee().node_count() as u16,
            height: context.get_height(),
            relays: self.choose_relays(&step, &eligible_helpers, context),
            helpers: self.choose_helpers(&step, &eligible_helpers),
            copy_count: self.channel.get_copy_count(),
            echo_count: self.channel.get_echo_count(&step, is_for_all),
            announce_count,
            step,
        };
        // Relays take the helping windows in turn, so a step with few of them need not name all.
        if let Step::Vote { transfer, poll, .. } = &directive.step {
            let counts =
                [directive.echo_count, announce_count.saturating_sub(1), transfer.relay_count, poll.token_count];
            directive.relays.truncate(counts.into_iter().map(usize::from).sum());
        }
        shrink_to_fit(directive)
    }

    fn choose_helpers(&self, step: &Step, eligible_nodes: &NodeSet) -> NodeSet {
        match (step, self.channel.has_poor_links()) {
            // The laggard's best peer is the origin then.
            (Step::Serve { .. }, true) => NodeSet::new(),
            // In a large ring poor links would show, so a node that asks for a helper lies or has only been away.
            (_, false) if self.channel.has_many_links() => NodeSet::new(),
            (_, false) if self.is_short_of_time => self.helpers.get_helpers(eligible_nodes, 1),
            _ => self.helpers.get_helpers(eligible_nodes, usize::MAX),
        }
    }

    /// Returns the relays in the order of their turns. In uneven terrain, every other turn of a step for a few nodes goes
    /// to a peer that one of them hears well.
    fn choose_relays(&mut self, step: &Step, eligible_nodes: &NodeSet, context: &mut Context) -> Vec<NodeIndex> {
        let relays = self.roster.shuffle_relays(context);
        let targets = match (step, &self.stage) {
            (Step::Collect(collect), _) if collect.first_window_number > 0 => collect.resending_depots,
            (Step::Collect(collect), Stage::Collecting(collection)) if collection.is_roll_call() => {
                collect.depots.difference(&self.roster.responsive_nodes())
            }
            (Step::Vote { .. }, Stage::Polling(polling)) => polling.get_retried_voters(),
            (Step::Serve { .. }, _) => self.serving.get_served_nodes(),
            _ => NodeSet::new(),
        };
        let peers = self.helpers.pick_peers(&targets, eligible_nodes, context.rng);
        if peers.is_empty() || !self.channel.has_poor_links() {
            return relays;
        }
        relays.iter().step_by(2).zip(peers.iter().cycle()).flat_map(|(&relay, &peer)| [relay, peer]).collect()
    }
}

/// In a ring of about 300, a directive with several dense sets can exceed a frame. It then does with fewer relays and
/// voters, and a later pass invites the rest.
fn shrink_to_fit(mut directive: Directive) -> Directive {
    while encode(&directive).len() > MAX_DIRECTIVE_BYTES {
        match &mut directive.step {
            Step::Vote { poll, .. } if directive.relays.len() <= 3 && !poll.voters.is_empty() => {
                poll.voters = poll.voters.iter().take(poll.voters.len() - 1).collect();
            }
            _ if directive.relays.pop().is_none() => break,
            _ => {}
        }
    }
    directive
}
