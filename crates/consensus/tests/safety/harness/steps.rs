//! The scripted leader's blocks, proofs and polls.

use std::sync::Arc;

use slotledger_consensus::chain::Candidate;
use slotledger_consensus::dissemination::erasure::Encoder;
use slotledger_consensus::election::lottery::LOTTERY_SLOTS;
use slotledger_consensus::schedule::Duty;
use slotledger_consensus::statement::{
    BatchScope, compute_commitment, get_batch_message, get_notarize_message, get_plan_message, get_renew_message,
    get_ticket_message,
};
use slotledger_consensus::wire::*;
use slotledger_core_api::Core;
use slotledger_crypto::{Aggregate, NodeIndex, NodeSet, Scheme, Signature};
use slotledger_ledger::{Batch, Block, EncodedEntry, Ledger, get_chained_finalize_message, get_finalize_message};
use slotledger_row_codec::RowModel;
use slotledger_voting::Round;

use super::{Disk, Host, LEADER, PEERS, TARGET, create_genesis, create_issue, create_key};

const SYMBOL_BYTES: usize = 200;
/// At one symbol per slot, the largest proposal arrives within a lease only with longer ones.
const LONG_SYMBOL_BYTES: usize = 245;

pub struct Script {
    pub host: Host,
    /// Whether [`LEADER`] gets the channel by a certificate. Otherwise it claims a trial, which does not end a stall.
    pub certifies_leases: bool,
}

impl Script {
    /// Returns a target with an empty disk, at the genesis.
    pub fn at_genesis(rule_version: u32) -> Self {
        let secret_keys = (0..4).map(create_key).collect();
        let host = Host::new(create_genesis(rule_version), secret_keys, Scheme::stand_in(), Disk::create_founding());
        Self { host, certifies_leases: true }
    }

    /// Returns a target whose boot entry has committed at height 1.
    pub fn new() -> Self {
        let mut script = Self::at_genesis(2);
        script.commit_boot_entry();
        script
    }

    pub fn get_ledger(&self) -> Ledger {
        self.host.node.ledger().clone()
    }

    /// Returns the pace that the target expects in a new lease or claim.
    pub fn get_pace(&self) -> u16 {
        self.host.node.leadership().get_pace(self.host.get_time().slot()).to_wire()
    }

    pub fn sign_message(&self, signer: NodeIndex, message: &[u8]) -> Signature {
        self.host.scheme.sign(&self.host.secret_keys[usize::from(signer)], message)
    }

    pub fn sign_aggregate(&self, signers: &[NodeIndex], message: &[u8]) -> Aggregate {
        let signatures: Vec<_> = signers.iter().map(|&signer| self.sign_message(signer, message)).collect();
        Aggregate { signers: signers.iter().copied().collect(), signature: self.host.scheme.add(&signatures).unwrap() }
    }

    /// Returns votes on `message` that are no quorum's: too few, with a false signer, and on another message.
    pub fn list_invalid_votes(&self, message: &[u8]) -> [Aggregate; 3] {
        let minority = self.sign_aggregate(&PEERS[..2], message);
        [
            minority,
            Aggregate { signers: PEERS.into_iter().collect(), ..minority },
            self.sign_aggregate(&PEERS, b"other"),
        ]
    }

    /// Returns the child of `parent` with one batch of `depot`.
    pub fn execute_batch(parent: &Ledger, depot: NodeIndex, entries: Vec<EncodedEntry>) -> Arc<Candidate> {
        let block = Block { height: parent.height() + 1, batches: vec![Batch { depot, entries }] };
        Candidate::execute(parent, block).unwrap()
    }

    /// Returns two different children of `parent`, with batches of [`LEADER`].
    pub fn create_siblings(parent: &Ledger) -> [Arc<Candidate>; 2] {
        [1, 2].map(|card| Self::execute_batch(parent, LEADER, vec![create_issue(card)]))
    }

    /// Returns the body of `candidate`, with unsigned batches.
    pub fn create_body(&self, candidate: &Candidate) -> Body {
        let model = self.host.node.chain().view().get_model(candidate.block.height).unwrap();
        Body { rows: Rows::new(&candidate.block.batches, model), ..Body::default() }
    }

    /// Returns the attestation by [`PEERS`] of `candidate` with unsigned batches, and the message that it signs.
    pub fn attest_block(&self, candidate: &Candidate, origin: Origin) -> (Attestation, Vec<u8>) {
        let (parent, lease) = (&candidate.parent, Lease::default());
        let required: NodeSet = candidate.block.batches.iter().map(|batch| batch.depot).collect();
        let (chain_id, commitment) = (parent.chain_id(), compute_commitment(Some(candidate.hash()), &required, &lease));
        let message = match origin {
            Origin::Notarize(round) => get_notarize_message(&chain_id, candidate.block.height, round, &commitment),
            Origin::Chained(round) => {
                let (block_hash, state_root) = (parent.block_hash(), parent.state_root());
                get_chained_finalize_message(&chain_id, parent.height(), round, &block_hash, &state_root, &commitment)
            }
            Origin::Legacy { .. } => panic!("origin {origin:?} signs no commitment"),
        };
        (
            Attestation { origin, required, lease, votes: self.sign_aggregate(&PEERS, &message), confirmations: None },
            message,
        )
    }

    pub fn get_commit_message(candidate: &Candidate) -> Vec<u8> {
        let ledger = &candidate.ledger;
        get_finalize_message(&ledger.chain_id(), ledger.height(), 1, &ledger.block_hash(), &ledger.state_root())
    }

    pub fn send_object(&mut self, kind: ObjectKind, object: &[u8]) -> ObjectId {
        let symbol_bytes = if object.len() > 120 * SYMBOL_BYTES { LONG_SYMBOL_BYTES } else { SYMBOL_BYTES };
        let encoder = Encoder::new(kind, object, symbol_bytes).unwrap();
        for index in 0..encoder.get_source_count() as u16 {
            self.host.deliver_frame(&Frame::Symbol(encoder.encode_symbol(index)));
        }
        encoder.id()
    }

    pub fn send_segment(&mut self, segment: &Segment) {
        // A node ignores segments while it has the ballot of the current plan.
        if self.host.node.ballot().is_some() {
            self.send_plan(Plan::default(), LEADER);
        }
        self.send_object(ObjectKind::Segment, &encode(segment));
    }

    /// Serves `candidate` as a committed block whose certificate has `votes`.
    pub fn serve_block(&mut self, candidate: &Candidate, votes: Aggregate) {
        let rows = self.create_body(candidate).rows;
        let blocks = vec![Box::new(ServedBlock { rows, round: 1, child_hash: None, votes: Votes(votes) })];
        let segment = Segment::Chain { base_height: candidate.parent.height(), blocks, tip: None };
        self.send_segment(&segment);
    }

    pub fn serve_tip(&mut self, candidate: &Candidate, attestation: Attestation) {
        let tip = Some(Box::new((self.create_body(candidate).rows, attestation)));
        let segment = Segment::Chain { base_height: candidate.parent.height(), blocks: Vec::new(), tip };
        self.send_segment(&segment);
    }

    pub fn commit_block(&mut self, candidate: &Candidate) {
        self.serve_block(candidate, self.sign_aggregate(&PEERS, &Self::get_commit_message(candidate)));
        assert_eq!(self.get_ledger().block_hash(), candidate.hash());
    }

    /// Waits for the target's next unscheduled batch, checks its signature and returns its entries.
    pub fn wait_for_unscheduled_batch(&mut self) -> Vec<EncodedEntry> {
        self.host.frames.clear();
        self.host.wait_until(|host| matches!(host.frames.last(), Some(Frame::UnscheduledBatch(..))));
        let Some(Frame::UnscheduledBatch(_, unscheduled_batch)) = self.host.frames.pop() else { unreachable!() };
        let (ledger, entries) = (self.get_ledger(), RowModel::new().decode(&unscheduled_batch.rows).unwrap());
        let batch = Batch { depot: TARGET, entries };
        let message = get_batch_message(
            &ledger.chain_id(),
            &batch,
            ledger.get_next_sequence(TARGET),
            BatchScope::new(&ledger, false),
        );
        assert_eq!(unscheduled_batch.signature, self.sign_message(TARGET, &message));
        batch.entries
    }

    pub fn commit_boot_entry(&mut self) {
        let entries = self.wait_for_unscheduled_batch();
        self.commit_block(&Self::execute_batch(&self.get_ledger(), TARGET, entries));
    }

    /// Submits an issue to each of `cards` at the target. The card is also the entry's ticket.
    pub fn submit_issues(&mut self, cards: &[u64]) {
        self.ensure_lease();
        for &card in cards {
            self.host.node.submit(self.host.now_us, card, create_issue(card)).unwrap();
        }
    }

    /// Sends `plan` in the name of [`LEADER`] with the signature of `signer`. Its windows follow a pause.
    pub fn send_plan(&mut self, mut plan: Plan, signer: NodeIndex) {
        let (time, ledger) = (self.host.get_time(), self.get_ledger());
        (plan.leader, plan.node_count, plan.start) = (LEADER, 4, ShortTime::round_up(time));
        plan.height = plan.height.max(ledger.height());
        plan.sections.insert(0, Section::Pause(500));
        let message = get_plan_message(&ledger.chain_id(), &plan, plan.start.expand_near(time));
        let signature = self.sign_message(signer, &message);
        self.host.frames.clear();
        self.send_object(ObjectKind::Plan, &encode(&SignedPlan { plan, signature }));
    }

    /// Sends `plan`, and waits for its end.
    pub fn run_plan(&mut self, plan: Plan) {
        self.send_plan(plan, LEADER);
        self.finish_plan();
    }

    pub fn finish_plan(&mut self) {
        let end = self.host.node.schedule().map(|schedule| schedule.end);
        self.host.wait_until(|host| Some(host.get_time()) >= end);
    }

    /// Returns the lease under which the target obeys [`LEADER`].
    pub fn find_lease(&self) -> Option<Lease> {
        self.host.node.leadership().get_tenure_at(self.host.get_time()).filter(|lease| lease.leader == LEADER)
    }

    /// Publishes a new term of [`LEADER`], with the votes that `create_votes` makes of its message.
    pub fn publish_lease(&mut self, create_votes: impl Fn(&Self, &[u8]) -> Aggregate) {
        let (start, ledger) = (self.host.get_time().slot(), self.get_ledger());
        let lease = Lease {
            standby: None,
            term: start,
            leader: LEADER,
            start,
            end: start + self.host.node.timing().get_max_lease_slots(),
            pace: self.get_pace(),
        };
        let votes = create_votes(self, &get_renew_message(&ledger.chain_id(), &ledger.block_hash(), &lease));
        let proposal = Proposal { height: ledger.height() + 1, lease, motion: Motion::Renew };
        let id = self.send_object(ObjectKind::Proposal, &encode(&proposal));
        self.send_plan(Plan { proposal: Some(id), certificate: Some(Votes(votes)), ..Plan::default() }, LEADER);
    }

    fn claim_trial(&mut self) {
        self.claim_trial_with(LEADER);
    }

    /// Enters [`LEADER`] in the next lottery with a ticket that `signer` made, and claims the channel after it.
    pub fn claim_trial_with(&mut self, signer: NodeIndex) {
        let lottery = loop {
            let slot = self.host.get_time().slot() + 1;
            self.host.wait_until(|host| host.get_time().slot() >= slot);
            let lottery = self.host.node.leadership().get_vacancy(slot).and_then(|vacancy| vacancy.get_lottery(slot));
            if let Some(lottery) = lottery.filter(|lottery| {
                lottery.start == slot && !matches!(lottery.draw, Draw::Period(period) if period % 2 == 0)
            }) {
                break lottery;
            }
        };
        let draw @ (Draw::Term(term) | Draw::Period(term)) = lottery.draw;
        let ticket = self.sign_message(signer, &get_ticket_message(&self.get_ledger().chain_id(), draw));
        self.host.deliver_frame(&Frame::Bid(Bid { candidate: LEADER, draw, ticket }));
        let start = lottery.start + LOTTERY_SLOTS;
        self.host.wait_until(|host| host.get_time().slot() >= start);
        self.send_plan(Plan { claim: Some(Claim { term, start, pace: self.get_pace() }), ..Plan::default() }, LEADER);
    }

    /// Returns a lease of [`LEADER`] that the target obeys, and that outlasts a poll.
    pub fn ensure_lease(&mut self) -> Lease {
        for _ in 0..1000 {
            let min_end = self.host.get_time().slot() + if self.certifies_leases { 30 } else { 20 };
            match self.find_lease().filter(|lease| lease.end > min_end) {
                Some(lease) => return lease,
                None if self.certifies_leases => {
                    self.publish_lease(|script, message| script.sign_aggregate(&PEERS, message))
                }
                None => self.claim_trial(),
            }
        }
        panic!("the target does not obey the leader");
    }

    /// Waits until the target has seen no quorum for long enough to vote before its recovery.
    pub fn wait_for_stall(&mut self) {
        let end_slot = self.host.get_time().slot() + 3 * self.host.node.timing().get_service_slots();
        self.host.wait_until(|host| host.get_time().slot() > end_slot);
        self.certifies_leases = false;
    }

    /// Lets the target lead until `condition` holds. The peers report, and vote on whatever it proposes.
    pub fn follow_target_until(&mut self, condition: impl Fn(&Host) -> bool) {
        self.follow_target_with_reports(|_| Report::default(), condition);
    }

    /// Like [`Self::follow_target_until`], with the reports of `get_report`. Only a ready peer votes, and one
    /// without a report is silent.
    pub fn follow_target_with_reports<R: Into<Option<Report>>>(
        &mut self,
        get_report: impl Fn(NodeIndex) -> R,
        condition: impl Fn(&Host) -> bool,
    ) {
        let find_peer_window = |host: &Host| {
            let mut windows = host.node.schedule()?.windows.iter().filter(|window| window.start > host.get_time());
            windows
                .find(|window| {
                    window.sender != TARGET
                        && get_report(window.sender).into().is_some()
                        && matches!(window.duty, Duty::Vote | Duty::Probe | Duty::Status { .. })
                })
                .copied()
        };
        for _ in 0..1000 {
            self.host.wait_until(|host| condition(host) || find_peer_window(host).is_some());
            let Some(window) = find_peer_window(&self.host).filter(|_| !condition(&self.host)) else { return };
            let report = get_report(window.sender).into().unwrap();
            let frame = match self
                .host
                .node
                .ballot()
                .filter(|_| window.duty == Duty::Vote && matches!(report.progress, Progress::Ready(_)))
            {
                Some(ballot) => Frame::Vote(report, self.sign_message(window.sender, &ballot.message)),
                None => Frame::Status(report),
            };
            self.host.deliver_frame_at(window.start, &frame);
        }
        panic!("the condition is false after 1000 windows");
    }

    pub fn restart_into_stall(&mut self) {
        self.host.restart_node();
        self.wait_for_stall();
    }

    pub fn send_proposal(&mut self, height: u64, motion: Motion) -> ObjectId {
        let lease = self.ensure_lease();
        self.send_object(ObjectKind::Proposal, &encode(&Proposal { height, lease, motion }))
    }

    /// Sends the proposal of `motion` after a plan that announces it.
    pub fn send_planned_proposal(&mut self, motion: Motion) {
        let proposal = encode(&Proposal { height: self.get_ledger().height() + 1, lease: self.ensure_lease(), motion });
        let id = Encoder::new(ObjectKind::Proposal, &proposal, SYMBOL_BYTES).unwrap().id();
        self.send_plan(Plan { proposal: Some(id), ..Plan::default() }, LEADER);
        self.send_object(ObjectKind::Proposal, &proposal);
        self.finish_plan();
    }

    /// Gives the target a vote window for the proposal with `id`. Returns its report, if it does not vote.
    pub fn poll_proposal(&mut self, id: ObjectId) -> Result<(), Progress> {
        let votes = Section::Votes { voters: [TARGET].into_iter().collect(), uses_owner_windows: false };
        self.run_plan(Plan { proposal: Some(id), sections: vec![votes], ..Plan::default() });
        match self.host.frames.iter().rfind(|frame| matches!(frame, Frame::Vote(..) | Frame::Status(_))) {
            Some(Frame::Vote(_, signature)) => {
                assert_eq!(*signature, self.sign_message(TARGET, &self.host.node.ballot().unwrap().message));
                Ok(())
            }
            Some(Frame::Status(report)) => Err(report.progress),
            _ => panic!("the target left its vote window unused"),
        }
    }

    pub fn poll_motion(&mut self, motion: Motion) -> Result<(), Progress> {
        let id = self.send_proposal(self.get_ledger().height() + 1, motion);
        self.poll_proposal(id)
    }

    pub fn poll_notarize(&mut self, candidate: &Candidate, round: Round) -> Result<(), Progress> {
        self.poll_motion(Motion::Notarize(round, self.create_body(candidate)))
    }

    /// Proposes `candidate` again in `round`, with its attestation from `origin`.
    pub fn poll_amend(&mut self, candidate: &Candidate, round: Round, origin: Origin) -> Result<(), Progress> {
        self.introduce_block(candidate);
        self.poll_motion(Motion::Amend(
            round,
            get_hash_prefix(&candidate.hash()),
            self.attest_block(candidate, origin).0,
        ))
    }

    pub fn create_finalize_motion(&self, candidate: &Candidate, origin: Origin, child: Option<&Candidate>) -> Motion {
        let body = child.map(|child| self.create_body(child));
        Motion::Finalize(get_hash_prefix(&candidate.hash()), self.attest_block(candidate, origin).0, body)
    }

    /// Makes the target execute `candidate` without a vote, by proposing it in round 0.
    pub fn introduce_block(&mut self, candidate: &Candidate) {
        assert!(self.poll_notarize(candidate, 0).is_err(), "the target notarized a block in round 0");
    }

    /// Asks for a finalize vote on `candidate`, which [`PEERS`] have notarized in `round`.
    pub fn poll_finalize(
        &mut self,
        candidate: &Candidate,
        round: Round,
        child: Option<&Candidate>,
    ) -> Result<(), Progress> {
        self.introduce_block(candidate);
        self.poll_motion(self.create_finalize_motion(candidate, Origin::Notarize(round), child))
    }
}
