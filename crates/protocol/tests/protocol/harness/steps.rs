//! The steps that a scripted leader runs, and the votes with which its peers justify them.

use slotledger_crypto::{Aggregate, NodeIndex, NodeSet};
use slotledger_ledger::{Batch, Execution, get_finalize_message};
use slotledger_protocol::erasure::compute_checksum;
use slotledger_protocol::statement::{Phase, get_batch_message, get_notarize_message, get_statement_tag};
use slotledger_protocol::wire::{
    BatchSignatures, Body, Chunk, Collect, EntryChunk, Frame, Justification, Notarization, Poll, Proposal, Served,
    ServedBlock, ShortHeight, SizeClass, Step, Token, encode,
};
use slotledger_voting::Round;

use super::fixture::{create_body, create_entry};
use super::script::{LEADER, NODE, Script, Upload};

/// Returns a poll in which every member of a committee of up to `node_count` votes twice and both relays send a token.
pub fn create_poll(node_count: usize) -> Poll {
    Poll { voters: NodeSet::full(node_count), repeat_count: 2, token_count: 2, ..Poll::default() }
}

/// Returns whether `frames` have the node's vote in `phase`, alone or in a token.
pub fn has_vote(frames: &[Frame], phase: Phase) -> bool {
    frames.iter().any(|frame| match frame {
        Frame::Vote(vote) => Phase::of_tag(vote.statement_tag) == phase,
        Frame::Token(token) => Phase::of_tag(token.statement_tag) == phase && token.aggregate.signers.contains(NODE),
        _ => false,
    })
}

impl Script {
    /// Returns a body with one entry of [`LEADER`], validly signed as its next batch.
    pub fn create_signed_body(&self, quantity: u64) -> Body {
        self.sign_body(create_body(LEADER, &[create_entry(quantity)]), LEADER)
    }

    /// Signs the first batch of `body` with the key of `signer`.
    pub fn sign_body(&self, body: Body, signer: NodeIndex) -> Body {
        let batch: &Batch = &body.batches.to_block(0, &NodeSet::new()).batches[0];
        let message = get_batch_message(&self.ledger.chain_id(), batch, self.ledger.get_next_sequence(batch.depot));
        let aggregate =
            Aggregate { signers: [batch.depot].into_iter().collect(), signature: self.fixture.sign(signer, &message) };
        Body { signatures: Some(BatchSignatures(aggregate)), ..body }
    }

    pub fn execute_body(&self, body: &Body) -> Execution {
        self.ledger.execute(&body.batches.to_block(self.ledger.height() + 1, &NodeSet::new())).unwrap()
    }

    /// Returns the statement of a vote on the whole of the new `body`.
    pub fn get_message(&self, body: &Body, round: Round, phase: Phase) -> Vec<u8> {
        let (chain_id, height) = (self.ledger.chain_id(), self.ledger.height() + 1);
        let Execution { block_hash, state_root, .. } = self.execute_body(body);
        match phase {
            Phase::Finalize => get_finalize_message(&chain_id, height, round, &block_hash, &state_root),
            _ => get_notarize_message(&chain_id, height, round, &block_hash, true),
        }
    }

    pub fn create_token(&self, body: &Body, round: Round, phase: Phase, signers: NodeSet) -> Token {
        let message = self.get_message(body, round, phase);
        Token {
            statement_tag: get_statement_tag(&message, phase),
            height: ShortHeight::new(self.ledger.height()),
            aggregate: self.fixture.sign_aggregate(signers, &message),
        }
    }

    pub fn create_notarization(&self, body: &Body, round: Round, signers: NodeSet) -> Notarization {
        let aggregate = self.create_token(body, round, Phase::Notarize, signers).aggregate;
        Notarization { round, needs_owners: true, excluded_depots: NodeSet::new(), aggregate }
    }

    pub fn create_served_block(&self, body: &Body, signers: NodeSet) -> ServedBlock {
        let aggregate = self.create_token(body, 1, Phase::Finalize, signers).aggregate;
        ServedBlock { batches: body.batches.clone(), round: 1, aggregate }
    }

    pub fn create_vote_step(&self, body: &Body, round: Round, justification: Justification) -> (Step, Upload) {
        let proposal = Proposal { round, body_checksum: compute_checksum(&encode(body)), justification };
        let (upload, poll) = (Upload::new(encode(body)), create_poll(self.fixture.secret_keys.len()));
        (Step::Vote { proposal, transfer: upload.transfer, poll }, upload)
    }

    /// Proposes `body`. The peers do not vote. Returns the node's frames.
    pub fn propose(&mut self, body: &Body, round: Round, justification: Justification) -> Vec<Frame> {
        let (step, upload) = self.create_vote_step(body, round, justification);
        self.run_step(step, |window| upload.fill_window(window))
    }

    /// Proposes the new `body`, and returns whether the node votes to notarize it.
    pub fn request_notarize_vote(&mut self, body: &Body, round: Round) -> bool {
        has_vote(&self.propose(body, round, Justification::None), Phase::Notarize)
    }

    /// Shows that a quorum of peers notarized `body` in `round`, and returns whether the node votes to finalize it.
    pub fn request_finalize_vote(&mut self, body: &Body, round: Round) -> bool {
        let notarization = self.create_notarization(body, round, self.get_quorum());
        has_vote(&self.propose(body, round, Justification::Notarized(notarization)), Phase::Finalize)
    }

    pub fn serve_object(&mut self, first_height: u64, served: &Served) {
        let upload = Upload::new(encode(served));
        let step = Step::Serve { origin: LEADER, first_height, transfer: upload.transfer };
        self.run_step(step, |window| upload.fill_window(window));
    }

    /// Commits `body` at the peers, and serves it to the node.
    pub fn commit_body(&mut self, body: &Body) -> ServedBlock {
        let block = self.create_served_block(body, self.get_quorum());
        self.ledger.apply(self.execute_body(body));
        self.serve_object(self.ledger.height(), &Served::Blocks(vec![block.clone()]));
        assert_eq!(self.host.node.ledger().block_hash(), self.ledger.block_hash());
        block
    }

    /// Gives the node a chunk window, and returns what it sends there.
    pub fn collect_chunk(&mut self) -> EntryChunk {
        let mut collect = Collect { repeat_count: 1, share: 15, ..Collect::default() };
        collect.set_grants(&[(NODE, SizeClass::covering(100))]);
        let find_chunk = |frame| if let Frame::Chunk(Chunk::Entries(chunk)) = frame { Some(chunk) } else { None };
        self.run_step(Step::Collect(collect), |_| None).into_iter().find_map(find_chunk).expect("no chunk was sent")
    }

    /// Lets `depot` offer two entries and commits only one, which makes a complaint of it plausible in this term.
    pub fn throttle_depot(&mut self, depot: NodeIndex) {
        let mut collect = Collect { repeat_count: 1, ..Collect::default() };
        collect.set_grants(&[(depot, SizeClass::covering(20))]);
        let chunk = Chunk::Entries(EntryChunk { entries: vec![create_entry(1); 2], ..EntryChunk::default() });
        self.run_step(Step::Collect(collect), |_| Some(Frame::Chunk(chunk.clone())));
        self.commit_body(&create_body(depot, &[create_entry(1)]));
    }

    /// Commits the node's boot entry, and returns that block.
    pub fn recover_node(&mut self) -> ServedBlock {
        let boot_entries = self.collect_chunk().entries;
        let block = self.commit_body(&create_body(NODE, &boot_entries));
        assert!(self.host.node.is_recovered());
        block
    }

    /// Lets the ledger stall for longer than the timeout of rule R2.
    pub fn stall_ledger(&mut self) {
        for _ in 0..10 {
            self.run_step(Step::Idle { slot_count: 30 }, |_| None);
        }
    }
}
