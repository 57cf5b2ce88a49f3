//! The leader's policy: which step comes next, and how much airtime it gets.
//!
//! Nothing here is trusted by other nodes. A wrong decision costs time, never safety.

mod channel;
mod collecting;
mod demand;
mod directives;
mod helpers;
mod polling;
mod roster;
mod serving;

use rand_chacha::ChaCha8Rng;
use slotledger_crypto::{Aggregate, NodeIndex, NodeSet, Scheme};
use slotledger_ledger::Ledger;

use crate::appeals::Appeals;
use crate::load::Load;
use crate::pacemaker::get_election_threshold;
use crate::plan::{Plan, Purpose, Window};
use crate::proposal::Candidate;
use crate::ring::SLOT_US;
use crate::rounds::Rounds;
use crate::wire::{Body, ChannelHint, Claim, Collect, Directive, Frame, NotarizedBody, Poll, SizeClass, Step};
use channel::Channel;
use collecting::Collection;
pub use demand::BLOCK_BUDGET_BYTES;
use demand::Demand;
use helpers::Helpers;
use polling::{PollOutcome, Polling};
use roster::Roster;
use serving::{Reach, Serving};

/// A leader with nothing to propose collects again after this pause, until `EMPTY_BLOCK_DELAY_US` has passed. Then it
/// commits an empty block, so that followers need no knowledge of pending entries to judge its progress.
const IDLE_SLOTS: u8 = 5;
const EMPTY_BLOCK_DELAY_US: i64 = 2_500_000;
/// In a small ring, this keeps the leader's duty cycle and the number of blocks down.
const MIN_BLOCK_INTERVAL_US: i64 = 1_500_000;
/// If this many windows of other nodes stay empty from the start of a plan, all copies of its directive were lost.
const SILENT_WINDOW_COUNT: usize = 13;
const MAX_DIRECTIVE_REPEATS: u8 = 3;
/// Serving may use the time by which a block took less than this, per node in the ring.
const TARGET_BLOCK_US_PER_NODE: i64 = 60_000;

const MAX_ELECTION_PASSES: usize = 4;

/// What the leader may read of its node.
pub struct Context<'a> {
    pub ledger: &'a Ledger,
    pub scheme: &'a Scheme,
    pub rng: &'a mut ChaCha8Rng,
    pub now_us: i64,
    /// The time left until the followers give up on the leader.
    pub time_left_us: i64,
    pub is_elected: bool,
    pub heard_nodes: NodeSet,
    pub suspects: NodeSet,
    pub appeals: &'a Appeals,
    pub load: &'a Load,
    pub rounds: Rounds,
    pub notarized: Option<&'a NotarizedBody>,
    /// The block of the latest valid proposal.
    pub candidate: Option<&'a Candidate>,
    /// The valid votes of the latest poll.
    pub aggregate: Option<Aggregate>,
    /// Returns the [`Position`](crate::position::Position) from which to serve a laggard that reports one, if any.
    pub route_request: &'a dyn Fn(u64) -> Option<u64>,
    /// Returns the size and the block count of the object that serves from a height on, within a size limit.
    pub measure_blocks: &'a dyn Fn(u64, usize) -> Option<(usize, u64)>,
}

impl Context<'_> {
    fn get_node_count(&self) -> usize {
        self.ledger.committee().node_count()
    }

    fn get_height(&self) -> u64 {
        self.ledger.height() + 1
    }

    /// Returns whether a plan may use owners' windows (rule G4). Appeals displace what it asks for, and a bad channel needs
    /// all their tokens.
    fn may_use_owner_windows(&self, channel: &Channel) -> bool {
        self.appeals.is_empty() && !channel.has_common_loss() && !channel.is_uneven()
    }

    fn get_signers(&self) -> NodeSet {
        self.aggregate.map_or_else(NodeSet::new, |aggregate| aggregate.signers)
    }
}

enum Stage {
    Electing {
        pass_count: usize,
    },
    /// Between two collections or blocks.
    Starting,
    Collecting(Box<Collection>),
    Polling(Box<Polling>),
    /// The leader has announced its last commit.
    Resigned,
}

/// The state of one candidacy and its term.
pub struct Leader {
    /// The result of [`Leader::plan_next_step`], until the node gives it a start time and signs it.
    pub unsigned_directive: Option<Directive>,
    /// Whether the node may still look for the current poll's result before the poll ends.
    pub may_decide_early: bool,
    claim: Claim,
    stage: Stage,
    height: u64,
    height_started_us: i64,
    collection_started_us: i64,
    /// Whether the next directive also announces the latest aggregate.
    has_news: bool,
    /// Whether a block of this term has committed. From then on, no honest node is ahead of the leader.
    has_committed: bool,
    /// While nobody has been heard in the current plan, the time on the grid by which somebody should be.
    silence_check_us: Option<i64>,
    /// How often the current directive has been issued again because nobody heard it.
    repeat_count: u8,
    collection_number: u8,
    channel: Channel,
    roster: Roster,
    demand: Demand,
    serving: Serving,
    helpers: Helpers,
    /// Whether the last block took so long that help for single nodes must be cut.
    is_short_of_time: bool,
}

impl Leader {
    pub fn new(claim: Claim, last_commit_us: i64, hint: Option<ChannelHint>) -> Self {
        Self {
            unsigned_directive: None,
            may_decide_early: false,
            claim,
            stage: Stage::Electing { pass_count: 0 },
            height: 0,
            collection_started_us: last_commit_us,
            height_started_us: last_commit_us - MIN_BLOCK_INTERVAL_US,
            has_news: false,
            has_committed: false,
            silence_check_us: None,
            repeat_count: 0,
            collection_number: 0,
            channel: Channel::new(hint),
            roster: Roster::new(claim.candidate),
            demand: Demand::new(last_commit_us),
            serving: Serving::default(),
            helpers: Helpers::default(),
            is_short_of_time: false,
        }
    }

    pub fn claim(&self) -> Claim {
        self.claim
    }

    /// Returns the body that the leader is proposing.
    pub fn get_body(&self) -> Option<&Body> {
        let Stage::Polling(polling) = &self.stage else { return None };
        Some(polling.body())
    }

    /// Learns the windows of the directive that [`Leader::plan_next_step`] returned.
    pub fn start_plan(&mut self, plan: &Plan) {
        self.roster.start_plan(plan);
        self.may_decide_early = matches!(plan.step(), Step::Vote { .. });
        if let (Stage::Collecting(collection), Step::Collect(_), 0) = (&mut self.stage, plan.step(), self.repeat_count)
        {
            collection.start_pass(plan);
        }
        let others_windows = plan
            .windows
            .iter()
            .filter(|window| window.sender.is_some_and(|sender| self.roster.is_responsive_peer(sender)));
        let may_repeat = self.repeat_count < MAX_DIRECTIVE_REPEATS && !matches!(plan.step(), Step::Elect { .. });
        self.silence_check_us =
            others_windows.map(|window| window.start_us).nth(SILENT_WINDOW_COUNT).filter(|_| may_repeat);
    }

    pub fn get_silence_check_us(&self) -> Option<i64> {
        self.silence_check_us
    }

    /// Prepares to issue the directive of `plan` again, if nobody seems to have heard it. Returns whether it does.
    pub fn repeat_if_unheard(&mut self, plan: &Plan) -> bool {
        let is_unheard = self.silence_check_us.take().is_some();
        self.repeat_count = if is_unheard { self.repeat_count + 1 } else { 0 };
        self.unsigned_directive = is_unheard.then(|| plan.signed.directive.clone());
        is_unheard
    }

    /// Takes note of a frame that was received in its window.
    pub fn record_frame(&mut self, sender: NodeIndex, frame: &Frame, window: &Window) {
        self.roster.record_frame(sender, frame, window);
        self.silence_check_us.take_if(|_| sender != self.claim.candidate);
        match (&mut self.stage, frame, window.purpose) {
            (Stage::Collecting(collection), Frame::Chunk(chunk), Purpose::Chunk { number }) => {
                collection.record_chunk(sender, number, chunk, window.sender.is_none(), &self.roster);
            }
            (Stage::Collecting(collection), Frame::Forward(chunks), _) => {
                collection.record_forward(sender, chunks, &mut self.roster, self.height)
            }
            (Stage::Polling(polling), Frame::Abstention(abstention), _) if window.sender.is_some() => {
                polling.record_abstention(sender, *abstention);
            }
            (Stage::Polling(polling), Frame::Symbol(symbol), Purpose::CodedSymbol) => {
                polling.record_coded_symbol(symbol, sender == self.claim.candidate)
            }
            (_, Frame::Vote(_), _) if window.sender.is_none() => self.roster.record_open_vote(self.height),
            _ => {}
        }
    }

    /// Returns the chunk windows that relays should forward, if a collection is running.
    pub fn request_forwarding(&mut self) -> Option<NodeSet> {
        let Stage::Collecting(collection) = &mut self.stage else { return None };
        let missed_windows = collection.request_forwarding(&self.roster);
        if missed_windows.is_empty() {
            self.roster.excuse_forwarding();
        }
        Some(missed_windows)
    }

    /// Returns the next directive, or `None` if the candidacy has failed or the leader resigns.
    pub fn plan_next_step(&mut self, context: &mut Context) -> Option<Directive> {
        self.roster.finish_plan();
        let step = if let Stage::Electing { pass_count } = self.stage {
            self.plan_election(context, pass_count)?
        } else if let Stage::Resigned = self.stage {
            return None;
        } else {
            if self.height != context.get_height() {
                self.start_height(context);
            }
            self.plan_work(context)
        };
        Some(self.build_directive(step, context))
    }

    fn plan_election(&mut self, context: &mut Context, pass_count: usize) -> Option<Step> {
        let members = context.ledger.committee().members();
        let endorsers = if pass_count == 0 { self.roster.get_leader_set() } else { context.get_signers() };
        let claim_slot = self.claim.slot;
        self.roster.start_term(if pass_count == 0 { context.heard_nodes } else { endorsers }, context);
        if pass_count == 1 {
            self.channel.record_election(&self.roster.summarize_poll(&context.heard_nodes, &endorsers));
        }
        if context.is_elected {
            if !self.channel.has_high_common_loss() {
                self.roster.score_endorsers(&members, &endorsers);
            }
            self.demand.assume_rates(context.load);
            (self.stage, self.has_news) = (Stage::Starting, true);
            return Some(Step::Elect { claim_slot, poll: Poll::default() });
        }
        // With this few endorsers, most nodes still trust their leader.
        let is_hopeless = pass_count > 0 && 3 * endorsers.len() < get_election_threshold(members.len());
        if is_hopeless || pass_count == MAX_ELECTION_PASSES {
            return None;
        }
        self.stage = Stage::Electing { pass_count: pass_count + 1 };
        let voters = members.difference(&endorsers);
        Some(Step::Elect { claim_slot, poll: self.channel.build_poll(voters, false, false) })
    }

    fn start_height(&mut self, context: &mut Context) {
        let mut has_time_to_serve = true;
        if let Stage::Polling(polling) = &self.stage {
            polling.record_commit(context, &mut self.roster);

            // Waiting for their next report would cost these depots' entries another block. Under attack most of them lie.
            if !self.roster.has_recent_offence(context.get_height()) {
                self.serving.add_requests(polling.get_undecoded_depots(), context.ledger.height().saturating_sub(1));
            }
            self.has_news = true;
            self.has_committed = true;

            let target_us = TARGET_BLOCK_US_PER_NODE * context.ledger.committee().node_count().max(50) as i64;
            let block_us = context.now_us - self.collection_started_us;
            self.serving.add_credit(target_us - block_us);
            self.is_short_of_time = block_us > target_us * 6 / 5;
            has_time_to_serve = context.time_left_us > block_us * 9 / 8;
        }
        self.height = context.get_height();
        self.stage = Stage::Starting;
        self.roster.renew_relays(context);
        self.serving.allow(if has_time_to_serve { Reach::Limited } else { Reach::Minimal });
    }

    fn plan_work(&mut self, context: &mut Context) -> Step {
        loop {
            if let Some(step) = self.serving.plan_step(context, &self.roster, &self.channel, &self.helpers) {
                return step;
            }
            let step = match std::mem::replace(&mut self.stage, Stage::Starting) {
                Stage::Electing { .. } | Stage::Starting | Stage::Resigned => self.start_work(context),
                Stage::Collecting(collection) => self.continue_collection(collection, context),
                Stage::Polling(polling) => self.continue_polling(polling, context),
            };
            if let Some(step) = step {
                return step;
            }
        }
    }

    /// Proposes the notarized block again if there is one, since nodes may be locked on it. Otherwise collects.
    fn start_work(&mut self, context: &mut Context) -> Option<Step> {
        if let Some(notarized) = context.notarized {
            self.stage = Stage::Polling(Box::new(Polling::new(
                notarized.body.clone(),
                Some(notarized.notarization.clone()),
                true,
                context,
            )));
            return None;
        }
        // This must not depend on `has_news`: a remote leader has laggards, and serving them announces the commit.
        if self.has_committed && self.channel.is_resigning() {
            tracing::debug!("resigning");
            self.stage = Stage::Resigned;
            // A collection without windows announces the last commit, and hands on the hint.
            let share = SizeClass::nearest(self.demand.announced_share_bytes()).to_nibble();
            return Some(Step::Collect(Collect { share, hint: self.channel.get_hint(), ..Collect::default() }));
        }
        if self.has_news {
            let wait_slots = (self.height_started_us + MIN_BLOCK_INTERVAL_US - context.now_us) / SLOT_US;
            self.height_started_us = context.now_us + wait_slots.max(0) * SLOT_US;
            if wait_slots > 0 {
                return Some(Step::Idle { slot_count: wait_slots as u8 });
            }
        }
        self.collection_number = self.collection_number.wrapping_add(1);
        self.collection_started_us = context.now_us;

        self.stage =
            Stage::Collecting(Box::new(Collection::new(self.collection_number, context, &self.roster, &self.demand)));
        None
    }

    fn continue_collection(&mut self, mut collection: Box<Collection>, context: &mut Context) -> Option<Step> {
        if let Some(collect) = collection.plan_pass(context, &self.roster, &self.channel) {
            self.stage = Stage::Collecting(collection);
            return Some(Step::Collect(collect));
        }
        self.helpers.record_peers(collection.get_best_peers());
        let heights = collection.get_reported_heights();
        self.helpers.record_laggards(&heights.keys().copied().collect(), self.height, self.channel.has_poor_links());
        if collection.await_laggards(&self.serving.find_recent_voters(&heights, context, &self.roster), context) {
            self.serving.set_requests(heights);
            self.serving.allow(Reach::Minimal);
            self.stage = Stage::Collecting(collection);
            return None;
        }
        let body = collection.finish(context, &mut self.roster, &mut self.demand, &mut self.channel, &mut self.serving);
        let is_quorum_lagging =
            self.serving.has_requests() && self.roster.current_nodes().len() < context.ledger.committee().quorum();
        if is_quorum_lagging {
            self.serving.allow(Reach::Urgent);
            self.has_news = true;
        } else if body.batches.depots.is_empty() && context.now_us - self.height_started_us < EMPTY_BLOCK_DELAY_US {
            self.serving.allow(Reach::Urgent);
            return self
                .serving
                .plan_step(context, &self.roster, &self.channel, &self.helpers)
                .or(Some(Step::Idle { slot_count: IDLE_SLOTS }));
        }

        self.stage = Stage::Polling(Box::new(Polling::new(body, None, !self.has_committed, context)));
        None
    }

    fn continue_polling(&mut self, mut polling: Box<Polling>, context: &mut Context) -> Option<Step> {
        let step = match polling.plan_step(context, &mut self.roster, &mut self.channel) {
            PollOutcome::Step(step) => Some(step),
            PollOutcome::ServeLaggards(heights) => {
                self.serving.set_requests(heights);
                self.serving.allow(Reach::Urgent);
                None
            }
        };
        self.stage = Stage::Polling(polling);
        step
    }
}
