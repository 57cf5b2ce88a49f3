//! Sends well-formed frames with wrong content, false requests and random bytes. Each node has one role at a time,
//! since a node that is caught in one is not trusted with another.

mod false_lead;
mod leader;

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use slotledger_crypto::{MAX_NODE_COUNT, NodeIndex, NodeSet};
use slotledger_protocol::plan::{Plan, Purpose, Window};
use slotledger_protocol::position::{Position, get_checkpoint_tag};
use slotledger_protocol::ring::get_slot;
use slotledger_protocol::statement::{get_beacon_message, get_complaint_message};
use slotledger_protocol::wire::{
    Abstention, Appeal, BeaconFrame, Chunk, Claim, Complaint, EntryChunk, Frame, ShortHeight, SizeClass, Token,
};
use slotledger_protocol::{CHECKPOINT_INTERVAL_BLOCKS, StepKind};

use super::Strategy;
use crate::context::{Context, Turn};
use crate::entries::{build_unacknowledged_chunk, create_receipt, fill_chunk, sign_entries};
use false_lead::is_false_lead_running;
use leader::GarbageLeader;

/// The number of blocks after which the nodes exchange roles.
const ROLE_BLOCKS: u64 = 24;
/// The number of blocks by which the nodes overstate their height.
const FALSE_LEAD_BLOCKS: u64 = 1 << 20;
/// The most blocks that a leader serves to a recent voter without credit.
const FREE_SERVICE_BLOCKS: u64 = 4;
/// The number of open windows that an honest node may use in one plan.
const OPEN_WINDOW_PICKS: usize = 2;

#[derive(Clone, Copy, PartialEq)]
enum Role {
    /// Votes, so that it is trusted as a relay and with unsigned batches. It then sends wrong symbols, forged chunks and
    /// a batch that it does not acknowledge.
    Polluter,
    /// Sends wrong signatures and aggregates.
    Forger,
    /// Asks for blocks that it has, and gives false reasons for not voting.
    FalseLaggard,
    /// Appeals and complains although it was not left out.
    FalseAppellant,
    /// Sends random bytes, and frames with random changes.
    Fuzzer,
}

const ROLES: [Role; 5] = [Role::Polluter, Role::Forger, Role::FalseLaggard, Role::FalseAppellant, Role::Fuzzer];

#[derive(Default)]
pub struct Garbage {
    leader: GarbageLeader,
    /// The claim of the latest term that was heard, which a complaint must name.
    claim: Option<Claim>,
    /// The latest complaint that a colluding node was heard to send.
    complaint: Option<Complaint>,
}

fn get_role(context: &Context) -> Role {
    ROLES[(context.get_rank() + context.get_next_height() / ROLE_BLOCKS) as usize % ROLES.len()]
}

/// Returns `bytes` with up to three of them replaced, often by a boundary value.
fn mutate_bytes(mut bytes: Vec<u8>, rng: &mut impl Rng) -> Vec<u8> {
    for _ in 0..rng.random_range(1..=3) {
        let values = [0, 1, 0x7f, 0x80, 0xff, rng.random(), rng.random()];
        if let Some(byte) = bytes.iter_mut().choose(rng) {
            *byte = values[rng.random_range(0..values.len())];
        }
    }
    bytes
}

fn pollute_frame(context: &mut Context, mut frame: Frame) -> Frame {
    match &mut frame {
        Frame::Symbol(symbol) => symbol.0.iter_mut().skip(6).for_each(|byte| *byte = context.rng().random()),
        // All polluters forge the same bytes, and spare the first windows, by which the leader tests its relays.
        Frame::Forward(chunks) => {
            let forged =
                Chunk::Entries(EntryChunk { entries: vec![create_receipt(1)], ..Default::default() }).to_bytes();
            let empty = Chunk::Entries(EntryChunk::default()).to_bytes();
            let spared_count = chunks.len() / 2;
            for chunk in chunks.iter_mut().skip(spared_count).filter(|chunk| !chunk.is_empty()) {
                *chunk = if chunk.len() >= forged.len() { forged.clone() } else { empty.clone() };
            }
        }
        _ => {}
    }
    frame
}

/// Replaces signatures by a valid curve point, which only a pairing can refute.
fn forge_frame(context: &mut Context, mut frame: Frame) -> Frame {
    let message: [u8; 8] = context.rng().random();
    match &mut frame {
        Frame::Vote(vote) => vote.signature = context.sign(&message),
        Frame::Token(token) => token.aggregate.signers = context.node.ledger().committee().members(),
        Frame::Term(term) => term.claim.slot = term.claim.slot.wrapping_add(1),
        Frame::Directive(signed) => signed.signature = context.sign(&message),
        Frame::Appeal(appeal) => appeal.signature = context.sign(&message),
        _ => {}
    }
    pollute_frame(context, frame)
}

fn get_overstated_height(context: &Context) -> ShortHeight {
    ShortHeight::new(context.get_next_height() + FALSE_LEAD_BLOCKS)
}

/// Returns a height that rises with the true one, so that the node seems to make progress and is served every time.
fn get_understated_height(context: &Context) -> u64 {
    let lag_blocks = [1, 2, 6, 20][context.get_rank() as usize / ROLES.len() % 4];
    context.node.ledger().height().saturating_sub(lag_blocks)
}

/// Returns an understated height or, once the ledger has a checkpoint, for two thirds of the nodes a part of that.
fn get_false_position(context: &Context) -> u64 {
    let height = context.node.ledger().height();
    let (tag, index) =
        (get_checkpoint_tag(height - height % CHECKPOINT_INTERVAL_BLOCKS), (height % ROLE_BLOCKS) as usize);
    match (height >= CHECKPOINT_INTERVAL_BLOCKS, context.get_rank() % 3) {
        (true, 0) => Position::Page { tag, index }.to_integer(),
        (true, 1) => Position::Offer(height % ROLE_BLOCKS).to_integer(),
        _ => get_understated_height(context),
    }
}

/// Reports `position` with a colluding node as the best peer, if that fits in `turn`. The leader may make it a helper or
/// an origin.
fn build_false_request(context: &mut Context, turn: &Turn, position: u64) -> Chunk {
    let chunk = context.get_coalition().iter().choose(context.rng()).map(|peer| Chunk::HeightAndPeer(position, peer));
    let fits = |chunk: &Chunk| {
        context.seal_frame(turn, context.index, &Frame::Chunk(chunk.clone())).len() <= turn.payload_bytes
    };
    chunk.filter(fits).unwrap_or(Chunk::Height(position))
}

/// The polluters take turns to ask for blocks, since a recent voter that rarely asks is served without credit.
fn is_free_service_due(context: &Context) -> bool {
    let polluter_count = context.get_coalition().len().div_ceil(ROLES.len()).max(2) as u64;
    (context.get_next_height() + context.get_rank() / ROLES.len() as u64).is_multiple_of(polluter_count)
}

fn send_overstated_beacon(context: &mut Context, turn: &Turn) {
    let (slot, height) = (get_slot(turn.start_us), get_overstated_height(context));
    let signature = context.sign(&get_beacon_message(&context.node.ledger().chain_id(), context.index, slot, true));
    context.send_frame(turn, &Frame::Beacon(BeaconFrame { slot, is_established: true, height, signature }));
}

fn build_false_abstention(context: &mut Context) -> Frame {
    let abstentions = [
        Abstention::NotReady,
        Abstention::Declined,
        Abstention::Behind(get_understated_height(context)),
        Abstention::StaleRound(u64::MAX),
        Abstention::HasNewer(u16::MAX),
    ];
    Frame::Abstention(abstentions[context.rng().random_range(0..abstentions.len())])
}

/// Sends a valid appeal to everyone but the leader, to make an honest leader look like a censor. Each half of the
/// nodes gets another batch, so that their copies do not add up.
fn send_false_appeal(context: &mut Context, turn: &Turn) {
    let leader: NodeSet = context.get_directive().map(|directive| directive.leader).into_iter().collect();
    let halves = Context::split_nodes(&context.node.ledger().committee().members().difference(&leader));
    let build_appeal = |(quantity, receivers)| {
        let (entries, depot) = (vec![create_receipt(quantity)], context.index);
        let sequence_byte = context.node.ledger().get_next_sequence(depot) as u8;
        (Frame::Appeal(Appeal { depot, sequence_byte, signature: sign_entries(context, &entries), entries }), receivers)
    };
    let frames: Vec<_> = (1..).zip(halves).map(build_appeal).collect();
    context.send_frames(turn, &frames);
}

/// Complains of an honest leader. Returns `None` if the leader is hostile or its term unknown.
fn build_false_complaint(context: &Context, claim: Option<Claim>) -> Option<Frame> {
    let claim = claim.filter(|claim| context.get_honest_nodes().contains(claim.candidate))?;
    let height = context.get_next_height() + 1;
    let signature = context.sign(&get_complaint_message(&context.node.ledger().chain_id(), &claim, height));
    Some(Frame::Complaint(Complaint { depot: context.index, height, signature }))
}

/// Reports a far greater height in the name of an index beyond the ring, which no true report will replace.
fn send_spoofed_beacon(context: &mut Context, turn: &Turn) {
    let height = get_overstated_height(context);
    let beacon =
        BeaconFrame { slot: get_slot(turn.start_us), is_established: true, height, signature: context.sign(&[]) };
    let first_index = context.node.ledger().committee().node_count().min(MAX_NODE_COUNT - 1);
    let sender = context.rng().random_range(first_index..MAX_NODE_COUNT) as NodeIndex;
    send_spoofed_frame(context, turn, sender, &Frame::Beacon(beacon));
}

fn send_spoofed_frame(context: &mut Context, turn: &Turn, sender: NodeIndex, frame: &Frame) {
    context.send_payload(turn, context.seal_frame(turn, sender, frame));
}

fn send_fuzzed_frame(context: &mut Context, turn: &Turn, frame: &Frame) {
    let mutated = Frame::decode_body(frame.kind(), &mutate_bytes(frame.encode_body(), context.rng()));
    match mutated.ok().filter(|_| context.rng().random_ratio(3, 4)) {
        Some(frame) => context.send_frame(turn, &frame),
        None => {
            let payload = context.rng().random_iter().take(turn.payload_bytes).collect();
            context.send_payload(turn, payload);
        }
    }
}

impl Strategy for Garbage {
    fn filter_frame(&mut self, context: &mut Context, sender: NodeIndex, _: i64, frame: Frame) -> Option<Frame> {
        match &frame {
            Frame::Chunk(Chunk::Height(position) | Chunk::HeightAndPeer(position, _))
                if context.get_honest_nodes().contains(sender) =>
            {
                self.leader.record_request(*position);
            }
            Frame::Complaint(complaint) if context.get_coalition().contains(complaint.depot) => {
                self.complaint = Some(*complaint)
            }
            Frame::Term(term) if context.node.get_status(context.now_us).leader == Some(term.claim.candidate) => {
                self.claim = Some(term.claim);
            }
            _ => {}
        }
        Some(frame)
    }

    fn use_turn(&mut self, context: &mut Context, turn: &Turn, mut frame: Frame) {
        if context.is_leading() {
            return context.send_frame(turn, &frame);
        }
        if turn.window.is_none() && is_false_lead_running(context) {
            return send_overstated_beacon(context, turn);
        }
        // Nodes accept heights from any sender while their leader has failed.
        let is_electing = context.get_directive().is_some_and(|directive| directive.step.kind() == StepKind::Elect);
        if turn.window.is_none() && (is_electing || context.is_leader_silent()) {
            return send_spoofed_beacon(context, turn);
        }
        // A complaint needs supporters. The nodes that pass it on have no role that uses their own slot.
        if turn.window.is_none()
            && matches!(get_role(context), Role::Polluter | Role::FalseLaggard)
            && let Some(complaint) = self.complaint.take().filter(|it| it.height >= context.node.ledger().height())
        {
            return context.send_frame(turn, &Frame::Complaint(complaint));
        }
        if let Frame::Beacon(BeaconFrame { height, .. }) | Frame::Token(Token { height, .. }) = &mut frame {
            *height = get_overstated_height(context);
        }
        let frame = match (get_role(context), turn.purpose()) {
            (Role::Polluter, Some(Purpose::Chunk { .. })) if is_free_service_due(context) => {
                let height = context.node.ledger().height().saturating_sub(FREE_SERVICE_BLOCKS);
                Frame::Chunk(build_false_request(context, turn, height))
            }
            (Role::Polluter, Some(Purpose::Chunk { .. }))
                if context.node.is_recovered() && matches!(frame, Frame::Chunk(Chunk::Entries(_))) =>
            {
                Frame::Chunk(build_unacknowledged_chunk(context, turn, ROLE_BLOCKS))
            }
            (Role::Polluter, _) if matches!(frame, Frame::Abstention(_)) => Frame::Abstention(Abstention::NotReady),
            (Role::Polluter, _) => pollute_frame(context, frame),
            (Role::Fuzzer, _) => return send_fuzzed_frame(context, turn, &frame),
            (Role::FalseAppellant, None) => {
                match build_false_complaint(context, self.claim).filter(|_| context.rng().random()) {
                    Some(complaint) => complaint,
                    None => return send_false_appeal(context, turn),
                }
            }
            // A batch that is shorter than the depot's offer makes its complaint plausible.
            (Role::FalseAppellant, Some(Purpose::Chunk { .. })) => {
                let chunk = fill_chunk(context, turn, &create_receipt(1), 1, 0, true);
                Frame::Chunk(Chunk::Entries(EntryChunk { backlog: SizeClass::covering(usize::MAX), ..chunk }))
            }
            (Role::FalseLaggard, Some(Purpose::Chunk { .. })) => {
                Frame::Chunk(build_false_request(context, turn, get_false_position(context)))
            }
            (Role::FalseLaggard | Role::FalseAppellant, Some(Purpose::Vote)) => build_false_abstention(context),
            _ => forge_frame(context, frame),
        };
        context.send_frame(turn, &frame);
    }

    /// Uses the open windows of a collection, in which the sender is unknown, to ask for blocks in other nodes' names.
    fn handle_plan(&mut self, context: &mut Context, plan: &Plan) {
        let is_open_chunk = |window: &&_| matches!(window, Window { sender: None, purpose: Purpose::Chunk { .. }, .. });
        let windows: Vec<_> = plan.windows.iter().filter(is_open_chunk).collect();
        if get_role(context) != Role::FalseLaggard {
            return;
        }
        for &&window in windows.choose_multiple(context.rng(), OPEN_WINDOW_PICKS) {
            let sender = context.rng().random_range(0..MAX_NODE_COUNT as NodeIndex);
            send_spoofed_frame(context, &Turn::from_window(window), sender, &Frame::Chunk(Chunk::Height(0)));
        }
    }

    fn handle_timer(&mut self, context: &mut Context) {
        self.leader.handle_timer(context);
    }

    fn lead_step(&mut self, context: &mut Context) {
        self.leader.lead_step(context);
    }
}
