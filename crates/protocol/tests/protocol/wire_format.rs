//! Pins the bytes of one example of every frame, object and signed statement in `wire_format.txt`.
//!
//! A difference means that nodes of two releases no longer understand each other, and shows any change in airtime.
//! After raising `WIRE_VERSION`, rewrite the file with `UPDATE_WIRE_FORMAT=1 cargo test -p slotledger-protocol wire_format`.

use std::collections::BTreeSet;

use arbitrary::{Arbitrary, Unstructured};
use proptest::collection::vec;
use proptest::prelude::*;
use slotledger_crypto::{Aggregate, MAX_NODE_COUNT, NodeSet, Signature};
use slotledger_ledger::{Batch, Certificate, CommitProof, Header};
use slotledger_protocol::erasure::Assembler;
use slotledger_protocol::plan::Plan;
use slotledger_protocol::position::Position;
use slotledger_protocol::statement::*;
use slotledger_protocol::wire::*;

use crate::harness::edit::Edits;
use crate::harness::fixture::{LINK_KEY, create_body, create_entry};
use crate::properties::decoders::{check_decoders, iter_frame_kinds};

const SENDER: u16 = 149;
const SLOT: u32 = 123_456;
const CHAIN_ID: [u8; 32] = [0xc1; 32];
const SIGNATURE: Signature = Signature([0x5a; Signature::BYTES]);
const CLAIM: Claim = Claim { candidate: 131, slot: SLOT };

fn create_set(indexes: &[u16]) -> NodeSet {
    indexes.iter().copied().collect()
}

fn create_aggregate() -> Aggregate {
    Aggregate { signers: (0..150).filter(|index| index % 3 != 0).collect(), signature: SIGNATURE }
}

fn create_notarization() -> Notarization {
    Notarization { round: 3, needs_owners: true, excluded_depots: create_set(&[9]), aggregate: create_aggregate() }
}

fn create_directive(step: Step) -> Directive {
    let relays = vec![4, 140];
    Directive {
        leader: 131,
        node_count: 150,
        height: 70_000,
        relays,
        helpers: create_set(&[77]),
        copy_count: 2,
        echo_count: 3,
        announce_count: 1,
        step,
    }
}

fn create_directive_frames() -> Vec<(&'static str, Frame)> {
    let poll =
        Poll { voters: create_set(&[1, 20, 149]), repeat_count: 1, open_count: 3, token_count: 4, owner_slot_count: 2 };
    let transfer = Transfer { has_sources: true, origin_count: 2, relay_count: 5, ..Transfer::sized_for(300, 150) };
    let create_vote = |justification| {
        let proposal = Proposal { round: 4, body_checksum: *b"checksum", justification };
        Step::Vote { proposal, transfer, poll: poll.clone() }
    };
    let mut collect = Collect {
        collection_number: 7,
        first_window_number: 150,
        share: 9,
        signing_depots: create_set(&[2]),
        resending_depots: create_set(&[30]),
        repeat_count: 1,
        open_count: 2,
        forwardings: vec![Forwarding { frame_count: 3, payload_bytes: 120 }],
        ..Collect::default()
    };
    collect.set_grants(&[(2, 9), (30, 1), (31, 12)].map(|(depot, class)| (depot, SizeClass::from_nibble(class))));
    let steps = [
        ("directive_elect", Step::Elect { claim_slot: SLOT, poll: poll.clone() }),
        ("directive_collect", Step::Collect(collect)),
        ("directive_vote_new", create_vote(Justification::None)),
        (
            "directive_vote_acknowledged",
            create_vote(Justification::Acknowledged { round: 3, aggregate: create_aggregate() }),
        ),
        ("directive_vote_notarized", create_vote(Justification::Notarized(create_notarization()))),
        ("directive_serve", Step::Serve { origin: 4, first_height: 69_990, transfer }),
        ("directive_idle", Step::Idle { slot_count: 5 }),
    ];
    let sign = |step| SignedDirective { start_tick: 0x1234, directive: create_directive(step), signature: SIGNATURE };
    steps.into_iter().map(|(name, step)| (name, Frame::Directive(Box::new(sign(step))))).collect()
}

fn create_frames() -> Vec<(&'static str, Frame)> {
    let (height, aggregate, signature) = (ShortHeight::new(70_000), create_aggregate(), SIGNATURE);
    let entries = vec![create_entry(5), create_entry(1200)];
    let chunk = EntryChunk {
        offset: 3,
        entries: entries.clone(),
        signature: None,
        backlog: SizeClass::from_nibble(4),
        best_peer: Some(7),
    };
    let signed_chunk = EntryChunk { offset: 0, signature: Some(signature), ..chunk.clone() };
    let mut assembler = Assembler::new(0, &Transfer { symbol_count: 3, symbol_bytes: 8, ..Transfer::default() }, None);
    assembler.set_object(b"an object".to_vec());
    let mut frames = vec![
        ("beacon", Frame::Beacon(BeaconFrame { slot: SLOT, is_established: true, height, signature })),
        ("token", Frame::Token(Token { statement_tag: 0x81, height, aggregate })),
        ("term", Frame::Term(Term { claim: CLAIM, aggregate })),
        ("appeal", Frame::Appeal(Appeal { depot: 17, sequence_byte: 200, entries, signature })),
        ("complaint", Frame::Complaint(Complaint { depot: 17, height: 70_000, signature })),
        ("chunk_unsigned", Frame::Chunk(Chunk::Entries(chunk.clone()))),
        ("chunk_signed", Frame::Chunk(Chunk::Entries(signed_chunk))),
        ("chunk_height", Frame::Chunk(Chunk::Height(69_990))),
        ("chunk_height_and_peer", Frame::Chunk(Chunk::HeightAndPeer(69_990, 140))),
        ("missed", Frame::Missed(MissedWindows(create_set(&[3, 40, 41])))),
        ("missed_most", Frame::Missed(MissedWindows(NodeSet::full(150).difference(&create_set(&[3, 40]))))),
        ("forward", Frame::Forward(vec![Vec::new(), Chunk::Entries(chunk).to_bytes()])),
        ("symbol_source", Frame::Symbol(assembler.encode_symbol(20_000, Some(1)).unwrap())),
        ("symbol_coded", Frame::Symbol(assembler.encode_symbol(20_000, None).unwrap())),
        ("vote", Frame::Vote(VoteFrame { statement_tag: 0x81, signature })),
        ("abstention_not_ready", Frame::Abstention(Abstention::NotReady)),
        ("abstention_declined", Frame::Abstention(Abstention::Declined)),
        ("abstention_behind", Frame::Abstention(Abstention::Behind(69_990))),
        ("abstention_stale_round", Frame::Abstention(Abstention::StaleRound(5))),
        ("abstention_has_newer", Frame::Abstention(Abstention::HasNewer(300))),
    ];
    frames.extend(create_directive_frames());
    frames
}

fn create_objects() -> Vec<(&'static str, Vec<u8>)> {
    let signatures = Some(BatchSignatures(Aggregate { signers: create_set(&[17]), signature: SIGNATURE }));
    let body = Body { signatures, ..create_body(17, &[create_entry(5), create_entry(1200)]) };
    let block = ServedBlock { batches: body.batches.clone(), round: 3, aggregate: create_aggregate() };
    let notarized = NotarizedBody { body: body.clone(), notarization: create_notarization() };
    let header = Header { height: 4096, state_root: [0xb3; 32], ..Header::default() };
    let certificate = Certificate { round: 3, child_hash: None, aggregate: create_aggregate() };
    let proof = CommitProof { parent: Header { height: 4095, ..header }, header, certificate };
    let offer = CheckpointOffer {
        blocks: vec![block.clone()],
        committee_changes: Vec::new(),
        proof,
        stream_sizes: vec![(4096, 70_000)],
    };
    let positions = [Position::Blocks(70_000), Position::Offer(70_000), Position::Page { tag: 126, index: 500 }];
    vec![
        ("positions", encode(&positions.map(Position::to_integer))),
        ("served_offer", encode(&Served::CheckpointOffer(Box::new(offer)))),
        ("served_pages", encode(&Served::Pages(vec![1, 2, 3]))),
        ("body", encode(&body)),
        ("served_blocks", encode(&Served::Blocks(vec![block]))),
        ("served_notarized", encode(&Served::Notarized(Box::new(notarized)))),
    ]
}

fn create_statements() -> Vec<(&'static str, Vec<u8>)> {
    vec![
        ("notarize", get_notarize_message(&CHAIN_ID, 70_000, 3, &[0xb2; 32], true)),
        ("endorse", get_endorse_message(&CHAIN_ID, &CLAIM)),
        ("batch", get_batch_message(&CHAIN_ID, &Batch { depot: 17, entries: vec![create_entry(5)] }, 200)),
        ("directive", get_directive_message(&CHAIN_ID, &create_directive(Step::Idle { slot_count: 5 }), 20_000)),
        ("beacon", get_beacon_message(&CHAIN_ID, SENDER, SLOT, true)),
        ("complaint", get_complaint_message(&CHAIN_ID, &CLAIM, 70_000)),
    ]
}

/// Each line has a category, a name, a byte count and the bytes. A plan's line has its windows' starts instead.
fn describe_examples() -> Vec<String> {
    let describe_bytes = |category: &str, (name, bytes): (&str, Vec<u8>)| {
        format!("{category} {name} {} {}", bytes.len(), hex::encode(&bytes))
    };
    let mut lines = Vec::new();
    for (name, frame) in create_frames() {
        lines.push(describe_bytes("plaintext", (name, frame.encode_body())));
        lines.push(describe_bytes("payload", (name, frame.seal(&LINK_KEY, SENDER, SLOT))));
        if let Frame::Directive(signed) = frame {
            let plan = Plan::new(&[7; 32], *signed, 0).unwrap();
            let starts_us: Vec<_> = plan.windows.iter().map(|window| window.start_us).collect();
            lines.push(format!("plan {name} {starts_us:?} ends at {}", plan.end_us));
        }
    }
    lines.extend(create_objects().into_iter().map(|object| describe_bytes("object", object)));
    lines.extend(create_statements().into_iter().map(|statement| describe_bytes("statement", statement)));
    lines
}

#[test]
fn examples_have_their_pinned_bytes() {
    let (path, lines) = (concat!(env!("CARGO_MANIFEST_DIR"), "/tests/protocol/wire_format.txt"), describe_examples());
    if std::env::var_os("UPDATE_WIRE_FORMAT").is_some() {
        std::fs::write(path, lines.join("\n") + "\n").unwrap();
    }
    let pinned = std::fs::read_to_string(path).unwrap();
    pinned.lines().zip(&lines).for_each(|(expected, line)| assert_eq!(line, expected));
    assert_eq!(lines.len(), pinned.lines().count());
}

#[test]
fn every_frame_kind_has_an_example() {
    let kinds: BTreeSet<_> = create_frames().iter().map(|(_, frame)| frame.kind()).collect();
    assert_eq!(kinds, iter_frame_kinds().collect());
}

#[test]
fn a_payload_opens_only_unaltered_and_in_its_slot() {
    for (name, frame) in create_frames() {
        let payload = frame.seal(&LINK_KEY, SENDER, SLOT);
        assert_eq!(Frame::open(&LINK_KEY, SLOT, &payload).unwrap(), (SENDER, frame.clone()));
        assert_eq!(Frame::open(&LINK_KEY, SLOT + 1, &payload).is_ok(), frame.kind() == FrameKind::Beacon, "{name}");
        for index in 0..payload.len() {
            let mut altered = payload.clone();
            altered[index] ^= 1;
            assert!(Frame::open(&LINK_KEY, SLOT, &altered).is_err(), "{name} opens with byte {index} altered");
            assert!(Frame::open(&LINK_KEY, SLOT, &payload[..index]).is_err(), "{name} opens with {index} bytes");
        }
    }
}

proptest! {
    /// The density selects among the set's forms.
    #[test]
    fn every_node_set_survives_a_round_trip(weights in vec(any::<u8>(), 0..=MAX_NODE_COUNT), density in 0..=256u16) {
        let members = (0..).zip(weights).filter(|&(_, weight)| u16::from(weight) < density).map(|(index, _)| index);
        let set: NodeSet = members.collect();
        for missed in [set, NodeSet::full(MAX_NODE_COUNT).difference(&set)].map(MissedWindows) {
            prop_assert_eq!(decode::<MissedWindows>(&encode(&missed)).unwrap(), missed);
        }
    }

    #[test]
    fn decoders_accept_edited_examples(edit_bytes: [u8; 32]) {
        let edits = Edits::arbitrary(&mut Unstructured::new(&edit_bytes)).unwrap();
        let bodies = create_frames().into_iter().map(|(_, frame)| frame.encode_body());
        for bytes in bodies.chain(create_objects().into_iter().map(|(_, bytes)| bytes)) {
            check_decoders(&edits.edit_bytes(bytes));
        }
    }
}
