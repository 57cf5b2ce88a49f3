//! A node whose peers are all hostile does not panic. Their frames are validly encrypted and validly signed, by a quorum
//! where one is needed, and otherwise arbitrary.

use std::sync::LazyLock;

use arbitrary::Arbitrary;
use slotledger_crypto::{NodeSet, Scheme};
use slotledger_ledger::{Batch, EncodedEntry};
use slotledger_protocol::erasure::compute_checksum;
use slotledger_protocol::plan::{Purpose, Window};
use slotledger_protocol::ring::{MAX_PAYLOAD_BYTES, SLOT_US, get_slot};
use slotledger_protocol::statement::{
    Phase, get_batch_message, get_complaint_message, get_endorse_message, get_statement_tag,
};
use slotledger_protocol::wire::{
    Abstention, Appeal, Body, Chunk, Collect, Complaint, EntryChunk, FRAME_OVERHEAD_BYTES, Forwarding, Frame,
    Justification, MissedWindows, NotarizedBody, Proposal, Served, SizeClass, Step, Term, Transfer, VoteFrame, encode,
};

use crate::harness::edit::Edits;
use crate::harness::fixture::{Fixture, create_body, create_entry};
use crate::harness::script::{LEADER, NODE, Script, Upload};
use crate::harness::steps::create_poll;

const NODE_COUNT: u8 = 6;
static FIXTURE: LazyLock<Fixture> = LazyLock::new(|| Fixture::new(NODE_COUNT, Scheme::stand_in()));

#[derive(Debug, Arbitrary)]
pub enum Action {
    Step { template: StepTemplate, body: BodyTemplate, directive_edits: Edits, frame_edits: Option<Edits> },
    Appeal { body: BodyTemplate, edits: Edits },
    Term { candidate: u16, edits: Edits },
    Complaint { depot: u8, edits: Edits },
    Submit { entry_count: u8 },
    Wait { slot_count: u8 },
    Restart { is_wiped: bool },
}

#[derive(Clone, Copy, Debug, Arbitrary)]
pub enum StepTemplate {
    Elect,
    Collect,
    Notarize { round: u8 },
    Acknowledge { round: u8 },
    Finalize { round: u8 },
    ServeBlock,
    ServeLock { round: u8 },
    ServeFromNode { first_height: u8 },
}

#[derive(Debug, Arbitrary)]
pub struct BodyTemplate {
    depot: u8,
    is_signed: bool,
    /// Becomes an entry if it decodes as one.
    entry_bytes: [u8; 24],
    entry_count: u8,
    /// Applies to the object that carries the body, before its checksum is computed.
    object_edits: Option<Edits>,
}

impl BodyTemplate {
    fn create_batch(&self) -> Batch {
        let entry = EncodedEntry::split_first(&self.entry_bytes).map_or_else(|_| create_entry(1), |(entry, _)| entry);
        Batch { depot: (self.depot % NODE_COUNT).into(), entries: vec![entry; 1 + usize::from(self.entry_count) / 4] }
    }

    fn create_body(&self, script: &Script) -> Body {
        let Batch { depot, entries } = self.create_batch();
        let body = create_body(depot, &entries);
        if self.is_signed { script.sign_body(body, depot) } else { body }
    }

    fn edit_object(&self, object: Vec<u8>) -> Vec<u8> {
        self.object_edits.map_or(object.clone(), |edits| edits.edit_bytes(object))
    }
}

pub fn check_scripted_node(actions: &[Action]) {
    let mut node = ScriptedNode::boot();
    actions.iter().for_each(|action| node.apply_action(action));
}

pub struct ScriptedNode {
    pub script: Script,
    last_ticket: u64,
}

impl ScriptedNode {
    pub fn boot() -> Self {
        let mut script = Script::new(FIXTURE.clone());
        script.recover_node();
        Self { script, last_ticket: 0 }
    }

    pub fn apply_action(&mut self, action: &Action) {
        let script = &mut self.script;
        match action {
            Action::Step { template, body, directive_edits, frame_edits } => {
                run_step(script, *template, body, directive_edits, frame_edits.as_ref())
            }
            Action::Appeal { body, edits } => {
                let mut batch = body.create_batch();
                batch.entries.truncate(2);
                let sequence = script.ledger.get_next_sequence(batch.depot);
                let signature =
                    script.fixture.sign(batch.depot, &get_batch_message(&script.ledger.chain_id(), &batch, sequence));
                let appeal =
                    Appeal { depot: batch.depot, sequence_byte: sequence as u8, entries: batch.entries, signature };
                script.send_owner_frame(&edits.edit_frame(Frame::Appeal(appeal)));
            }
            Action::Term { candidate, edits } => {
                let claim = edits.edit_value(script.create_term(*candidate >> (candidate % 16), NodeSet::new()).claim);
                let message = get_endorse_message(&script.ledger.chain_id(), &claim);
                let aggregate = script.fixture.sign_aggregate(script.get_quorum(), &message);
                script.send_owner_frame(&Frame::Term(Term { claim, aggregate }));
            }
            Action::Complaint { depot, edits } => {
                let claim = script.renew_term();
                let (depot, height) = edits.edit_value((u16::from(depot % NODE_COUNT), script.ledger.height() + 1));
                let message = get_complaint_message(&script.ledger.chain_id(), &claim, height);
                let signature = script.fixture.sign(depot, &message);
                script.send_owner_frame(&Frame::Complaint(Complaint { depot, height, signature }));
            }
            Action::Submit { entry_count } => {
                for _ in 0..*entry_count {
                    self.last_ticket += 1;
                    // A refusal is one of the valid results.
                    let _ = script.host.node.submit(self.last_ticket, create_entry(self.last_ticket));
                }
                script.host.drain_outputs();
            }
            Action::Wait { slot_count } => script.advance_to(script.now_us + i64::from(*slot_count) * SLOT_US),
            Action::Restart { is_wiped: false } => script.restart_node(),
            Action::Restart { is_wiped: true } => script.wipe_node(),
        }
        script.host.node.get_status(script.now_us);
        script.host.transmissions.clear();
        script.ledger = script.host.node.ledger().clone();
    }
}

/// Returns a valid step, and the object that it transfers.
fn create_step(script: &Script, template: StepTemplate, body_template: &BodyTemplate, body: &Body) -> (Step, Upload) {
    let (signers, poll) = (script.get_peers(usize::from(NODE_COUNT) - 1), create_poll(NODE_COUNT.into()));
    let notarize = |round: u8| script.create_notarization(body, round.into(), signers);
    let object = body_template.edit_object(match template {
        StepTemplate::ServeBlock => encode(&Served::Blocks(vec![script.create_served_block(body, signers)])),
        StepTemplate::ServeLock { round } => {
            encode(&Served::Notarized(Box::new(NotarizedBody { body: body.clone(), notarization: notarize(round) })))
        }
        _ => encode(body),
    });
    let (body_checksum, upload) = (compute_checksum(&object), Upload::new(object));
    let transfer = Transfer { origin_count: 1, relay_count: 2, ..upload.transfer };
    let create_vote = |round, justification| Step::Vote {
        proposal: Proposal { round, body_checksum, justification },
        transfer,
        poll: poll.clone(),
    };
    let step = match template {
        StepTemplate::Elect => Step::Elect { claim_slot: get_slot(script.now_us), poll: poll.clone() },
        StepTemplate::Collect => {
            let forwardings = vec![Forwarding { frame_count: 2, payload_bytes: 120 }];
            let mut collect = Collect { repeat_count: 1, open_count: 1, share: 9, forwardings, ..Collect::default() };
            let get_grant =
                |depot: u8| (depot.into(), SizeClass::from_nibble(body_template.depot.wrapping_add(depot) % 14));
            collect.set_grants(&(0..NODE_COUNT).map(get_grant).collect::<Vec<_>>());
            Step::Collect(collect)
        }
        StepTemplate::Notarize { round } => create_vote(round.into(), Justification::None),
        StepTemplate::Acknowledge { round } => create_vote(
            u64::from(round) + 1,
            Justification::Acknowledged { round: round.into(), aggregate: notarize(round).aggregate },
        ),
        StepTemplate::Finalize { round } => create_vote(round.into(), Justification::Notarized(notarize(round))),
        StepTemplate::ServeBlock | StepTemplate::ServeLock { .. } => {
            Step::Serve { origin: LEADER, first_height: script.ledger.height() + 1, transfer }
        }
        StepTemplate::ServeFromNode { first_height } => {
            Step::Serve { origin: NODE, first_height: u64::from(first_height % 8), transfer }
        }
    };
    (step, upload)
}

fn run_step(
    script: &mut Script,
    template: StepTemplate,
    body_template: &BodyTemplate,
    directive_edits: &Edits,
    frame_edits: Option<&Edits>,
) {
    // An election is accepted only from a node that follows no live leader.
    if !matches!(template, StepTemplate::Elect) {
        script.renew_term();
    }
    let body = body_template.create_body(script);
    let (step, upload) = create_step(script, template, body_template, &body);
    let (round, phase) = match &step {
        Step::Vote { proposal, .. } if proposal.is_notarized() => (proposal.round, Phase::Finalize),
        Step::Vote { proposal, .. } => (proposal.round, Phase::Notarize),
        _ => (0, Phase::Notarize),
    };
    let (message, fixture) = (script.get_message(&body, round, phase), script.fixture.clone());
    let token = script.create_token(&body, round, phase, script.get_peers(3));
    let chunk = Chunk::Entries(EntryChunk { entries: vec![create_entry(1)], ..EntryChunk::default() });
    let create_frame = |window: &Window| match (window.purpose, window.sender) {
        (Purpose::Token, _) => Some(Frame::Token(token.clone())),
        (Purpose::Vote, Some(sender @ ..4)) => Some(Frame::Vote(VoteFrame {
            statement_tag: get_statement_tag(&message, phase),
            signature: fixture.sign(sender, &message),
        })),
        (Purpose::Vote, _) => Some(Frame::Abstention(Abstention::Behind(1))),
        (Purpose::Chunk { .. }, _) => Some(Frame::Chunk(chunk.clone())),
        (Purpose::Missed, _) => Some(Frame::Missed(MissedWindows(NodeSet::full(NODE_COUNT.into())))),
        (Purpose::Forward, _) => Some(Frame::Forward(vec![chunk.to_bytes()])),
        _ => upload.fill_window(window),
    };
    let directive = directive_edits.edit_value(script.create_directive(step));
    script.run_plan(script.fixture.sign_directive(directive, script.get_next_start_us()), |window| {
        let frame = create_frame(window)?;
        let is_edited = window.start_us / 1000 % 3 == 0;
        let frame = frame_edits.filter(|_| is_edited).map_or(frame.clone(), |edits| edits.edit_frame(frame));
        (frame.encode_body().len() + FRAME_OVERHEAD_BYTES <= MAX_PAYLOAD_BYTES).then_some(frame)
    });
}
