//! False evidence that absent depots run: in the exchange of signed heights, and before a wave (rules R6, W2 and W3).

use rand::Rng;
use rand::seq::IteratorRandom;
use slotledger_consensus::batch::OfferedBatch;
use slotledger_consensus::schedule::Duty;
use slotledger_consensus::statement::get_last_block_message;
use slotledger_consensus::timing::{LEAD_US, Slot};
use slotledger_consensus::wire::{
    Challenge, ChallengeId, ChallengeReport, Frame, Heartbeat, HeightProof, Plan, Position, Profile, Report, Section,
    SizeClass,
};
use slotledger_crypto::{Aggregate, NodeIndex};
use slotledger_ledger::{EncodedEntry, Ledger};
use slotledger_link::GridTime;

use super::entries::BatchSource;
use super::reports::fill_status_window;
use super::{Coalition, Context, LeaderContext, Tactic, Turn};

fn is_exchange_window(turn: &Turn) -> bool {
    turn.is_owner_window()
        && matches!(turn.get_frame(), Some(Frame::Heartbeat(..) | Frame::HeightProof(_) | Frame::ChallengeReport(_)))
}

/// Fills its owner windows with sums of signed heights. Half name every member as a signer. The others are valid, and add
/// the coalition's signatures to an overheard sum, so that such sums overlap and cannot be added.
#[derive(Default)]
pub struct ForgeHeightProofs {
    overheard_sum: Option<(ChallengeId, Aggregate)>,
}

impl Tactic for ForgeHeightProofs {
    fn observe_frame(&mut self, context: &mut Context, decode: &dyn Fn() -> Option<Turn>) {
        if let Some(Frame::HeightProof(proof)) = decode().as_ref().and_then(Turn::get_frame)
            && proof.aggregate.signers != context.node.chain().ledger().committee().members()
        {
            self.overheard_sum = context.node.get_challenge_id().map(|id| (id, proof.aggregate));
        }
    }

    fn rewrite_turn(&mut self, context: &mut Context, turn: &mut Turn) {
        if !is_exchange_window(turn) {
            return;
        }
        let (ledger, challenge_id) =
            (context.node.chain().ledger(), context.node.get_challenge_id().unwrap_or_default());
        let message = get_last_block_message(&ledger.chain_id(), ledger.height(), &challenge_id);
        let overheard_sum = self.overheard_sum.filter(|(id, _)| *id == challenge_id).map(|(_, sum)| sum);
        let Some(mut aggregate) = context.coalition.add_votes(&message, overheard_sum) else { return };
        if context.coalition.rng.random() {
            aggregate.signers = ledger.committee().members();
        }
        let requested_member = context.coalition.members.iter().choose(&mut context.coalition.rng);
        turn.set_frame(Frame::HeightProof(HeightProof { requested_member: requested_member.unwrap_or(0), aggregate }));
    }
}

/// Fills a third of its owner windows with reports of a random challenge, and of random nonces of itself and of honest
/// nodes. As leader, repeats the first challenge that it has seen, for which recorded sums are valid, or replaces some nonces.
#[derive(Default)]
pub struct FalseChallenges {
    first_challenge: Option<Challenge>,
}

impl Tactic for FalseChallenges {
    fn handle_timer(&mut self, context: &mut Context) {
        if self.first_challenge.is_none() {
            self.first_challenge = context.node.schedule().and_then(|schedule| schedule.plan.find_challenge()).cloned();
        }
    }

    fn rewrite_turn(&mut self, context: &mut Context, turn: &mut Turn) {
        if is_exchange_window(turn) && context.coalition.rng.random_ratio(1, 3) {
            let nodes = context.get_honest_followers().iter().choose_multiple(&mut context.coalition.rng, 8);
            let rng = &mut context.coalition.rng;
            let nonces = nodes.into_iter().chain([context.index]).map(|node| (node, rng.random())).collect();
            turn.set_frame(Frame::ChallengeReport(ChallengeReport { id: Some(rng.random()), nonces }));
        }
    }

    fn edit_plan(&mut self, _: &LeaderContext, coalition: &mut Coalition, plan: &mut Plan) {
        for section in &mut plan.sections {
            match (section, &self.first_challenge) {
                (Section::Challenge(challenge), Some(first)) if coalition.rng.random() => *challenge = first.clone(),
                (Section::Challenge(challenge), _) => {
                    let count = coalition.rng.random_range(0..=challenge.nonces.len());
                    challenge.nonces[..count].fill_with(|| coalition.rng.random())
                }
                _ => {}
            }
        }
    }
}

/// Reports every joining depot as ready. The coalition's first member also sends healthy heartbeats in their slots, so
/// that honest members would report them too.
#[derive(Default)]
pub struct FalseReadiness {
    source: BatchSource,
    last_slot: Slot,
}

impl FalseReadiness {
    /// A request in which the report of the largest ring fits.
    const REQUEST_BYTES: usize = 80;
}

fn create_false_report(ledger: &Ledger, depot: NodeIndex) -> Option<EncodedEntry> {
    ledger.create_readiness_report(depot, ledger.committee().get_link_depots())
}

impl Tactic for FalseReadiness {
    fn rewrite_turn(&mut self, context: &mut Context, turn: &mut Turn) {
        let ledger = context.node.chain().view().get_tip_ledger();
        if ledger.committee().joining_depots().is_empty() {
            return;
        }
        // The core's own report is true, and must not replace the false one.
        let entry = create_false_report(ledger, context.index);
        let request = SizeClass::round_up(if entry.is_some() { Self::REQUEST_BYTES } else { 0 });
        if matches!(turn.duty, Some(Duty::Contention(_)))
            || matches!(turn.get_frame(), Some(Frame::UnscheduledBatch(..)))
        {
            turn.variants.clear();
        }
        fill_status_window(turn);
        turn.iter_reports().for_each(|report| report.request = request);
        if matches!(turn.duty, Some(Duty::Chunk(_))) {
            turn.variants.clear();
            let chunk = self.source.build_chunk(context, turn, |_, _| Vec::from_iter(entry));
            chunk.into_iter().for_each(|chunk| turn.set_frame(chunk));
        }
    }

    fn edit_batches(
        &mut self,
        context: &LeaderContext,
        _: &mut Coalition,
        parent: &Ledger,
        batches: &mut Vec<OfferedBatch>,
    ) {
        if !parent.committee().joining_depots().is_empty() {
            batches.retain(|offer| offer.batch.depot != context.index);
        }
    }

    fn handle_timer(&mut self, context: &mut Context) {
        let (slot, chain) = ((context.time + LEAD_US).slot() + 1, context.node.chain());
        let is_joining = chain.ledger().committee().joining_depots().contains(context.node.link().get_owner(slot));
        // A depot that starts keeps half of its slots until it is heard, since collisions would only jam it.
        let is_absent = !context.node.link().has_current_beacon(context.node.link().get_owner(slot));
        if std::mem::replace(&mut self.last_slot, slot) != slot
            && is_joining
            && is_absent
            && context.coalition.get_rank() == 0
            && context.coalition.rng.random()
        {
            let mut turn = Turn::new(GridTime::of_slot(slot), None, context.node.timing().get_owner_body_bytes());
            let profile = Some(Profile::default());
            let heartbeat = Heartbeat { profile, ..Heartbeat::new(Position::Chain(chain.height())) };
            turn.set_frame(Frame::Heartbeat(Report::default(), heartbeat));
            context.send_turn(turn);
        }
    }
}
