//! The adapter for Malachite's `core-consensus` state machine.
//!
//! Malachite's certificates list one signature per voter, about 5 kB. The adapter transmits their BLS sum and a signer
//! bitmap instead, and gives the receiving engine a certificate in which every voter's signature is that sum.

mod context;
mod signing;

use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

use anyhow::{Result, anyhow, bail, ensure};
use malachite_consensus::r#gen::{CoResult, Gen};
use malachite_consensus::{
    ConsensusMsg, Effect, Input, LocallyProposedValue, Params, PeerId, Resumable, Resume, SignedConsensusMsg, State,
};
use malachite_types::{
    ExtendedCommitCertificate, ExtendedCommitSignature, NilOrVal, PolkaCertificate, PolkaSignature, Round,
    SignedMessage, ThresholdParam, ThresholdParams, ValuePayload, ValueResponse, VoteExtensionPolicy, VoteType,
};
use slotledger_crypto::{Aggregate, Digest, NodeIndex, Signature};

use self::context::{Address, Context, Height, Validator, ValidatorSet, Value};
pub use self::signing::Keyring;
use self::signing::Statement;
use super::{ENGINE_TIMEOUT, Engine, Event, Message, Phase, Stage, get_bitmap_byte_count, get_quorum};

const FIRST_ROUND: Round = Round::new(0);
/// An identity multihash of no bytes. The engine only echoes the peer of a certificate.
const PEER_ID_BYTES: [u8; 2] = [0, 0];
/// The number of later heights whose inputs the engine buffers.
const BUFFERED_HEIGHT_COUNT: usize = 16;

#[derive(Clone)]
enum Payload {
    Signed(SignedConsensusMsg<Context>),
    Certificate(Statement, Aggregate),
}

/// A proposal, a vote or an aggregated certificate.
#[derive(Clone)]
pub struct MalachiteMessage {
    payload: Payload,
    byte_count: usize,
}

impl Message for MalachiteMessage {
    fn get_byte_count(&self) -> usize {
        self.byte_count
    }
}

/// One node's Malachite engine.
pub struct Malachite {
    state: State<Context>,
    host: Host,
}

/// The application side of one node, which handles the engine's effects.
struct Host {
    own_index: NodeIndex,
    keyring: Rc<Keyring>,
    inputs: VecDeque<Input<Context>>,
    events: VecDeque<Event<MalachiteMessage>>,
    /// Verified certificates from peers. The engine accepts one only at its own height.
    received_certificates: BTreeMap<Stage, (Statement, Aggregate)>,
    validators: ValidatorSet,
    now_us: i64,
    /// The earliest time at which any of the engine's timeouts could expire.
    deadline_us: i64,
}

fn get_stage(vote_type: VoteType, height: Height) -> Stage {
    Stage::new(height.0, if vote_type == VoteType::Prevote { Phase::Notarize } else { Phase::Finalize })
}

fn build_input(statement: &Statement, aggregate: &Aggregate) -> Result<Input<Context>> {
    let (height, round, value_id) = (statement.height, FIRST_ROUND, statement.value);
    let (signers, sum) = (aggregate.signers.iter().map(Address), aggregate.signature.0);
    if statement.vote_type == VoteType::Prevote {
        let polka_signatures = signers.map(|signer| PolkaSignature::new(signer, sum)).collect();
        return Ok(Input::PolkaCertificate(PolkaCertificate { height, round, value_id, polka_signatures }));
    }
    let commit_signatures = signers.map(|signer| ExtendedCommitSignature::new(signer, sum, None)).collect();
    let certificate = ExtendedCommitCertificate { height, round, value_id, commit_signatures };
    Ok(Input::SyncValueResponse(ValueResponse::new(
        PeerId::from_bytes(&PEER_ID_BYTES)?,
        Vec::new().into(),
        certificate,
    )))
}

impl Host {
    fn start_height(&mut self, height: Height) -> Result<()> {
        let policy = VoteExtensionPolicy::Disabled;
        self.inputs.push_back(Input::StartHeight(height, self.validators.clone(), false, None, policy));
        self.deadline_us = self.now_us + ENGINE_TIMEOUT.as_micros() as i64;
        self.received_certificates.retain(|stage, _| stage.height >= height.0);
        for (statement, aggregate) in self.received_certificates.values() {
            if statement.height == height {
                self.inputs.push_back(build_input(statement, aggregate)?);
            }
        }
        Ok(())
    }

    /// Publishes a certificate that the engine assembled from individual votes.
    fn publish_certificate(
        &mut self,
        statement: Statement,
        votes: impl Iterator<Item = (Address, [u8; Signature::BYTES])>,
    ) -> Result<()> {
        let stage = get_stage(statement.vote_type, statement.height);
        if !self.received_certificates.contains_key(&stage) {
            let payload = Payload::Certificate(statement, self.keyring.aggregate_votes(votes)?);
            let byte_count = Signature::BYTES + get_bitmap_byte_count(self.keyring.get_node_count());
            self.events.push_back(Event::Certificate(stage, MalachiteMessage { payload, byte_count }));
        }
        Ok(())
    }

    fn publish_message(&mut self, signed: SignedConsensusMsg<Context>) {
        let message = MalachiteMessage { payload: Payload::Signed(signed.clone()), byte_count: Signature::BYTES };
        self.events.push_back(match signed {
            SignedConsensusMsg::Proposal(proposal) => Event::Proposal(proposal.height.0, message),
            SignedConsensusMsg::Vote(vote) => Event::Vote(get_stage(vote.vote_type, vote.height), message),
        });
    }

    fn handle_effect(&mut self, effect: Effect<Context>) -> Result<Resume<Context>> {
        match effect {
            Effect::SignVote(vote, resume) => {
                let signature = self.keyring.sign_message(self.own_index, &ConsensusMsg::Vote(vote.clone()));
                return Ok(resume.resume_with(SignedMessage::new(vote, signature)));
            }
            Effect::SignProposal(proposal, resume) => {
                let signature = self.keyring.sign_message(self.own_index, &ConsensusMsg::Proposal(proposal.clone()));
                return Ok(resume.resume_with(SignedMessage::new(proposal, signature)));
            }
            Effect::VerifySignature(signed, signer, resume) => {
                return Ok(resume.resume_with(self.keyring.verify_message(signer, &signed.message, signed.signature)));
            }
            // A received certificate was verified on arrival; an assembled one holds only verified votes.
            Effect::VerifyPolkaCertificate(.., resume)
            | Effect::VerifyCommitCertificate(.., resume)
            | Effect::VerifyExtendedCommitCertificate(.., resume) => return Ok(resume.resume_with(Ok(()))),
            Effect::PublishConsensusMsg(signed, _) => self.publish_message(signed),
            Effect::GetValue(height, ..) => self.events.push_back(Event::BlockRequested(height.0)),
            Effect::Decide(certificate, ..) => {
                let (height, value) = (certificate.height, certificate.value_id);
                let votes = certificate.commit_signatures.iter().map(|vote| (vote.address, vote.signature));
                self.publish_certificate(Statement { vote_type: VoteType::Precommit, height, value }, votes)?;
                self.events.push_back(Event::Finalized(height.0, value.0));
            }
            Effect::Finalize(certificate, ..) => self.start_height(Height(certificate.height.0 + 1))?,
            // `deadline_us` covers the timeouts. The link layer charges the log's sync time and fetches blocks.
            Effect::ScheduleTimeout(..)
            | Effect::CancelTimeout(..)
            | Effect::CancelAllTimeouts(..)
            | Effect::StartRound(..)
            | Effect::WalAppend(..)
            | Effect::CertVerifiedSyncValue(..) => {}
            other => bail!("Malachite left the fault-free path with the effect {other:?}"),
        }
        Ok(Resume::Continue)
    }
}

impl Malachite {
    /// Starts the engine of node `own_index` at height 1.
    pub fn start(keyring: Rc<Keyring>, own_index: NodeIndex, leader: NodeIndex) -> Result<Self> {
        let node_count = keyring.get_node_count();
        let validators = ValidatorSet((0..node_count as NodeIndex).map(|index| Validator(Address(index))).collect());
        // The default threshold, over 2/3, is 101 of 150. This one equals slotledger's quorum.
        let quorum = ThresholdParam::new(get_quorum(node_count) as u64 - 1, node_count as u64);
        let params = Params {
            address: Address(own_index),
            threshold_params: ThresholdParams { quorum, ..ThresholdParams::default() },
            value_payload: ValuePayload::ProposalOnly,
            enabled: true,
        };
        let context = Context { leader };
        let state = State::new(context, Height(1), validators.clone(), params, BUFFERED_HEIGHT_COUNT, 8 * node_count);
        let (inputs, events, received_certificates) = Default::default();
        let host =
            Host { own_index, keyring, inputs, events, received_certificates, validators, now_us: 0, deadline_us: 0 };
        let mut engine = Self { state, host };
        engine.host.start_height(Height(1))?;
        engine.process_inputs()?;
        Ok(engine)
    }

    fn process_inputs(&mut self) -> Result<()> {
        while let Some(input) = self.host.inputs.pop_front() {
            let event_count = self.host.events.len();
            self.process_input(input)?;
            self.publish_polka(event_count)?;
        }
        Ok(())
    }

    // This is the loop of Malachite's `process!` macro, which would log a failed effect instead of returning it.
    fn process_input(&mut self, input: Input<Context>) -> Result<()> {
        let mut coroutine = Gen::new(|co| malachite_consensus::handle(co, &mut self.state, &(), input));
        let mut resume = Resume::Start;
        loop {
            match coroutine.resume_with(resume) {
                CoResult::Yielded(effect) => resume = self.host.handle_effect(effect)?,
                CoResult::Complete(result) => return result.map_err(|error| anyhow!("Malachite failed: {error}")),
            }
        }
    }

    /// Publishes the prevote certificate behind a precommit among the events from `first_event_index`. The engine
    /// itself does so only in later rounds, because it expects every prevote to reach every node.
    fn publish_polka(&mut self, first_event_index: usize) -> Result<()> {
        let precommit = self.host.events.range(first_event_index..).find_map(|event| match event {
            Event::Vote(stage, MalachiteMessage { payload: Payload::Signed(SignedConsensusMsg::Vote(vote)), .. })
                if stage.phase == Phase::Finalize =>
            {
                Some((vote.height, vote.value))
            }
            _ => None,
        });
        if let Some((height, NilOrVal::Val(value))) = precommit
            && let Some(polka) = self.state.polka_certificate(FIRST_ROUND, &value)
        {
            let votes = polka.polka_signatures.iter().map(|vote| (vote.address, vote.signature));
            self.host.publish_certificate(Statement { vote_type: VoteType::Prevote, height, value }, votes)?;
        }
        Ok(())
    }
}

impl Engine for Malachite {
    type Message = MalachiteMessage;

    fn handle_message(&mut self, sender: NodeIndex, message: &MalachiteMessage) -> Result<()> {
        let input = match message.payload.clone() {
            Payload::Signed(SignedConsensusMsg::Vote(vote)) => Input::Vote(vote),
            Payload::Signed(SignedConsensusMsg::Proposal(proposal)) => Input::Proposal(proposal),
            Payload::Certificate(statement, aggregate) => {
                let stage = get_stage(statement.vote_type, statement.height);
                let is_valid = self.host.keyring.verify_certificate(&statement, &aggregate);
                ensure!(is_valid, "node {sender} sent an invalid certificate for {stage:?}");
                let input = build_input(&statement, &aggregate)?;
                self.host.received_certificates.insert(stage, (statement, aggregate));
                if statement.height != self.state.height() {
                    return Ok(());
                }
                input
            }
        };
        self.host.inputs.push_back(input);
        self.process_inputs()
    }

    // The link layer delivers a proposal only after its block, and `ProposalOnly` takes the value from the proposal.
    fn handle_block(&mut self, _height: u64, _digest: Digest) -> Result<()> {
        Ok(())
    }

    fn propose(&mut self, height: u64, digest: Digest) -> Result<()> {
        let value = LocallyProposedValue::new(Height(height), FIRST_ROUND, Value(digest));
        self.host.inputs.push_back(Input::Propose(value));
        self.process_inputs()
    }

    fn poll_event(&mut self, now_us: i64) -> Result<Option<Event<MalachiteMessage>>> {
        self.host.now_us = now_us;
        Ok(if now_us >= self.host.deadline_us { Some(Event::TimedOut) } else { self.host.events.pop_front() })
    }
}
