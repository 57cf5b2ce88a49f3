//! The mechanisms that shorten a round on a clean channel (rules A4, D9, E7, E9 and G4).

use slotledger_consensus::batch::{Envelope, MAC_BYTES, PAIR_KEY_DOMAIN};
use slotledger_consensus::dissemination::erasure::{Encoder, compute_object_id, get_repair_index};
use slotledger_consensus::schedule::Duty;
use slotledger_consensus::statement::get_plan_message;
use slotledger_consensus::wire::*;
use slotledger_core_api::Core;
use slotledger_crypto::{NodeIndex, NodeSet};
use slotledger_link::GridTime;

use crate::harness::{LEADER, PEERS, Script, TARGET, create_issue, create_key};

/// Polls the target with `inline` under the identifier `id`. Returns whether it votes.
fn poll_inline(script: &mut Script, inline: InlineProposal, id: ObjectId) -> bool {
    run_poll(script, vec![Section::Inline(inline), Section::Continuable], id)
}

fn run_poll(script: &mut Script, mut sections: Vec<Section>, id: ObjectId) -> bool {
    let votes = Section::Votes { voters: [TARGET].into_iter().collect(), uses_owner_windows: false };
    sections.push(votes);
    script.run_plan(Plan { proposal: Some(id), sections, ..Plan::default() });
    script.host.frames.iter().any(|frame| matches!(frame, Frame::Vote(..)))
}

#[test]
fn an_inline_proposal_needs_its_identifier_and_the_certificate_that_it_leaves_out() {
    let mut script = Script::new();
    let block = Script::execute_batch(&script.get_ledger(), LEADER, vec![create_issue(1)]);
    script.introduce_block(&block);
    let (attestation, _) = script.attest_block(&block, Origin::Notarize(1));
    let motion = script.create_finalize_motion(&block, Origin::Notarize(1), None);
    let object = encode(&Proposal { height: block.block.height, lease: script.ensure_lease(), motion });
    let (id, inline) = (compute_object_id(&object), InlineProposal::new(&object, 40, Some(Votes(attestation.votes))));
    assert!(inline.bytes.len() + 48 < object.len());

    let other_votes = Votes(script.sign_aggregate(&PEERS, b"other"));
    for (certificate, id, is_voting) in
        [(other_votes, id, false), (Votes(attestation.votes), [0; 8], false), (Votes(attestation.votes), id, true)]
    {
        script.run_plan(Plan { certificate: Some(certificate), ..Plan::default() });
        assert_eq!(poll_inline(&mut script, inline.clone(), id), is_voting);
    }
}

#[test]
fn an_aggregator_adds_its_own_vote_only_in_the_first_pass() {
    let mut script = Script::new();
    let lease = script.ensure_lease();
    let object = encode(&Proposal { height: 2, lease: Lease { end: lease.end - 1, ..lease }, motion: Motion::Renew });
    let reporters = NodeSet::new();
    let reports =
        Section::Reports { reporters, aggregate_count: 1, spacing_ms: 30, summary_count: 0, summary_bytes: 0 };
    let inline = Section::Inline(InlineProposal::new(&object, 40, None));
    for (sections, expected) in [(vec![inline, reports.clone()], vec![TARGET]), (vec![reports], vec![])] {
        let id = compute_object_id(&object);
        script.run_plan(Plan { proposal: Some(id), relays: vec![TARGET], sections, ..Plan::default() });
        let list_signers = |frame: &Frame| match frame {
            Frame::Aggregate(tag, votes) if *tag == id[0] => votes.signers,
            _ => NodeSet::new(),
        };
        let signers = script.host.frames.iter().map(list_signers).fold(NodeSet::new(), |all, set| all.union(&set));
        assert_eq!(Vec::from_iter(signers.iter()), expected);
    }
}

#[test]
fn votes_on_another_proposal_make_a_suspect_unless_they_name_it_or_a_trial_may_overlap_its_poll() {
    for (tag_mask, is_trial, is_suspect) in [(1, false, false), (0, true, false), (0, false, true)] {
        let mut script = Script::new();
        let lease = script.ensure_lease();
        let object =
            encode(&Proposal { height: 2, lease: Lease { end: lease.end - 1, ..lease }, motion: Motion::Renew });
        let (id, reporters) = (compute_object_id(&object), NodeSet::new());
        let sections = vec![
            Section::Inline(InlineProposal::new(&object, 40, None)),
            Section::Votes { voters: [3].into_iter().collect(), uses_owner_windows: false },
            Section::Pause(800),
            Section::Reports { reporters, aggregate_count: 1, spacing_ms: 30, summary_count: 0, summary_bytes: 0 },
            Section::OwnerAggregates,
        ];
        let claim = is_trial.then_some(Claim { term: lease.term, start: lease.start, pace: lease.pace });
        script.send_plan(Plan { claim, proposal: Some(id), relays: vec![TARGET], sections, ..Plan::default() }, LEADER);
        script.host.deliver_in_window(2, &Frame::Aggregate(id[0] ^ tag_mask, script.sign_aggregate(&PEERS, b"last")));
        script.finish_plan();
        assert_eq!(script.host.node.get_status(script.host.now_us).suspects.contains(2), is_suspect);
    }
}

#[test]
fn fragments_in_the_owners_votes_complete_a_plan() {
    let mut script = Script::new();
    script.ensure_lease();
    let (time, ledger) = (script.host.get_time(), script.get_ledger());
    let (start, height) = (ShortTime::round_up(time), ledger.height());
    let plan = Plan { leader: LEADER, node_count: 4, start, height, ..Plan::default() };
    let signature = script.sign_message(LEADER, &get_plan_message(&ledger.chain_id(), &plan, start.expand_near(time)));
    let object = Encoder::new(ObjectKind::Plan, &encode(&SignedPlan { plan: plan.clone(), signature }), 40).unwrap();
    for index in 1..object.get_source_count() as u16 {
        script.host.deliver_frame(&Frame::Symbol(object.encode_symbol(index)));
    }
    for is_complete in [false, true] {
        let mut slots = script.host.get_time().slot() + 1..;
        let start = GridTime::of_slot(slots.find(|&slot| script.host.node.link().get_owner(slot) == 2).unwrap());
        let fragment = object.encode_fragment(get_repair_index(start), 24).unwrap();
        script.host.deliver_frame_at(start, &Frame::ExtendedVote(Report::default(), signature, fragment));
        script.host.wait_until(|host| host.get_time().slot() > start.slot());
        assert_eq!(script.host.node.schedule().is_some_and(|schedule| schedule.plan == plan), is_complete);
    }
}

/// Delivers the first copy of a continuation with `sections`, `delay_slots` after the target's plan. Returns the plan
/// that the target adopts for it.
fn send_continuation(script: &mut Script, delay_slots: u32, sections: Vec<Section>) -> Option<Plan> {
    let time = GridTime::of_slot(script.host.node.schedule().unwrap().end.slot() + delay_slots) + 50_000;
    let start = ShortTime::round_up(time);
    script.host.deliver_frame_at(time, &Frame::Continuation(Continuation { copy_count: 8, start, sections }));
    script.host.node.schedule().map(|schedule| schedule.plan.clone()).filter(|plan| plan.start == start)
}

#[test]
fn a_continuation_follows_only_a_poll_and_only_collects() {
    let mut script = Script::new();
    let lease = script.ensure_lease();
    let object = encode(&Proposal { height: 2, lease: Lease { end: lease.end - 1, ..lease }, motion: Motion::Renew });
    let (id, inline) = (compute_object_id(&object), InlineProposal::new(&object, 40, None));
    let create_sections = || vec![Section::Contention(2)];
    script.run_plan(Plan::default());
    assert_eq!(send_continuation(&mut script, 1, create_sections()), None, "the last plan was no poll");
    assert!(run_poll(&mut script, vec![Section::Inline(inline.clone())], id));
    assert_eq!(send_continuation(&mut script, 1, create_sections()), None, "the poll has announced no continuation");
    for (delay_slots, section) in [(4, Section::Contention(2)), (1, Section::KeepAlive(1)), (1, Section::Pause(1300))] {
        assert!(poll_inline(&mut script, inline.clone(), id));
        assert_eq!(send_continuation(&mut script, delay_slots, vec![section]), None);
    }
    assert!(poll_inline(&mut script, inline, id));
    let plan = send_continuation(&mut script, 1, create_sections()).unwrap();
    assert_eq!((plan.leader, plan.proposal, plan.sections), (LEADER, Some(id), create_sections()));
    assert_eq!(send_continuation(&mut script, 1, create_sections()), None, "a poll has only one continuation");
    let plan = send_continuation(&mut script, 11, create_sections()).expect("the target has missed a poll");
    assert_eq!((plan.proposal, plan.relays), (None, vec![LEADER]));
    assert_eq!(send_continuation(&mut script, 11, create_sections()), None);
}

/// Starts the leader's signed plan after a poll. With `is_forged`, a member sends a continuation between two of its
/// symbols, where it collides with none. Returns whether the target adopts the signed plan.
fn deliver_signed_plan_after_poll(is_forged: bool) -> bool {
    let mut script = Script::new();
    let lease = script.ensure_lease();
    let object = encode(&Proposal { height: 2, lease: Lease { end: lease.end - 1, ..lease }, motion: Motion::Renew });
    assert!(poll_inline(&mut script, InlineProposal::new(&object, 40, None), compute_object_id(&object)));
    let (time, ledger) = (GridTime::of_slot(script.host.get_time().slot() + 1) + 20_000, script.get_ledger());
    let (start, sections) = (ShortTime::round_up(time), vec![Section::Pause(500)]);
    let plan = Plan { leader: LEADER, node_count: 4, start, height: ledger.height(), sections, ..Plan::default() };
    let signature = script.sign_message(LEADER, &get_plan_message(&ledger.chain_id(), &plan, start.expand_near(time)));
    let object = Encoder::new(ObjectKind::Plan, &encode(&SignedPlan { plan: plan.clone(), signature }), 40).unwrap();
    script.host.deliver_frame_at(time, &Frame::Symbol(object.encode_symbol(0)));
    if is_forged {
        assert!(send_continuation(&mut script, 1, vec![Section::Contention(2)]).is_some());
    }
    for index in 1..object.get_source_count() as u16 {
        script.host.deliver_frame(&Frame::Symbol(object.encode_symbol(index)));
    }
    script.host.node.schedule().is_some_and(|schedule| schedule.plan == plan)
}

#[test]
fn a_signed_plan_may_follow_a_poll() {
    assert!(deliver_signed_plan_after_poll(false));
}

#[test]
fn a_signed_plan_replaces_a_forged_continuation() {
    assert!(deliver_signed_plan_after_poll(true));
}

#[test]
fn a_sum_for_a_forged_continuation_does_not_apply_to_the_signed_plan_with_the_same_start() {
    let mut script = Script::new();
    let lease = script.ensure_lease();
    let object = encode(&Proposal { height: 2, lease: Lease { end: lease.end - 1, ..lease }, motion: Motion::Renew });
    let id = compute_object_id(&object);
    let sections = vec![Section::Inline(InlineProposal::new(&object, 40, None)), Section::Continuable];
    script.run_plan(Plan { proposal: Some(id), relays: vec![2, TARGET], sections, ..Plan::default() });
    let create_sections = |pause_ms| {
        let reporters = NodeSet::new();
        vec![
            Section::Pause(pause_ms),
            Section::Votes { voters: [3].into_iter().collect(), uses_owner_windows: false },
            Section::Pause(200),
            Section::Reports { reporters, aggregate_count: 4, spacing_ms: 100, summary_count: 0, summary_bytes: 0 },
        ]
    };
    let start_sum = |script: &mut Script, sender, frame: Frame| {
        script.host.holds_results = true;
        script.host.deliver_in_window(sender, &frame);
        script.host.holds_results = false;
    };
    let forged = send_continuation(&mut script, 1, create_sections(0)).unwrap();
    let votes = script.sign_aggregate(&PEERS, b"forged");
    start_sum(&mut script, 2, Frame::Aggregate(id[0], votes));
    assert!(!script.host.held_results.is_empty());

    let plan = Plan { is_continuation: false, sections: create_sections(1500), ..forged };
    let start = plan.start.expand_near(script.host.get_time());
    let signature = script.sign_message(LEADER, &get_plan_message(&script.get_ledger().chain_id(), &plan, start));
    script.send_object(ObjectKind::Plan, &encode(&SignedPlan { plan: plan.clone(), signature }));
    assert_eq!(script.host.node.schedule().unwrap().plan, plan);
    let signature = script.sign_message(3, &script.host.node.ballot().unwrap().message.clone());
    start_sum(&mut script, 3, Frame::Vote(Report::default(), signature));
    for result in std::mem::take(&mut script.host.held_results) {
        script.host.node.handle_computed(script.host.now_us, result);
    }
    script.finish_plan();
    assert!(script.host.frames.iter().any(|frame| matches!(frame, Frame::Aggregate(_, it) if it.signers.contains(3))));
}

/// Runs a plan with contention windows and grants for `depots`. Returns the target's chunks.
fn collect_chunks(script: &mut Script, depots: NodeSet) -> Vec<Vec<u8>> {
    let parent = get_hash_prefix(&script.get_ledger().block_hash());
    let sizes = vec![SizeClass::round_up(9); depots.len()];
    let grants = Grants { parent, depots, sizes, copy_count: 1, ..Grants::default() };
    script.run_plan(Plan { sections: vec![Section::Batches(grants), Section::Contention(8)], ..Plan::default() });
    let frames = script.host.frames.iter();
    frames.filter_map(|frame| if let Frame::Chunk(data) = frame { Some(data.clone()) } else { None }).collect()
}

#[test]
fn a_depot_contends_only_with_a_waiting_entry_and_without_a_grant() {
    let mut script = Script::new();
    let other_depots = [2].into_iter().collect();
    script.ensure_lease();
    assert_eq!(collect_chunks(&mut script, other_depots).len(), 0);
    script.submit_issues(&[1]);

    let chunks = collect_chunks(&mut script, other_depots);
    assert!(
        chunks.len() == 3 && chunks.iter().all(|chunk| *chunk == chunks[0]) && chunks[0][0] == TARGET as u8,
        "{chunks:?}"
    );
    let pair_key = create_key(LEADER).derive_shared_secret(&create_key(TARGET).public_key(), PAIR_KEY_DOMAIN);
    assert!(Envelope::open(&chunks[0][1..], false, &pair_key, 1).is_some_and(|envelope| !envelope.rows.is_empty()));
    assert_eq!(collect_chunks(&mut script, [TARGET].into_iter().collect()), [chunks[0][1..].to_vec()]);
}

#[test]
fn an_entry_that_arrives_after_the_plan_still_uses_its_windows() {
    for depot in [TARGET, 2] {
        let mut script = Script::new();
        script.ensure_lease();
        let (parent, sizes) = (get_hash_prefix(&script.get_ledger().block_hash()), vec![SizeClass::round_up(13)]);
        let grants = Grants { parent, depots: NodeSet::from_iter([depot]), sizes, copy_count: 1, ..Grants::default() };
        let sections = vec![Section::Batches(grants), Section::Contention(8)];
        script.send_plan(Plan { sections, ..Plan::default() }, LEADER);
        script.submit_issues(&[1]);
        script.finish_plan();
        let has_rows = |frame: &Frame| matches!(frame, Frame::Chunk(data) if data.len() > 1 + MAC_BYTES);
        assert!(script.host.frames.iter().any(has_rows), "grant for depot {depot}: {:?}", script.host.frames);
    }
}

/// Starts a poll in which the target reports, and which then has one reservation window. `relay` sends its summary.
fn start_reserving_poll(script: &mut Script, relay: NodeIndex) -> ObjectId {
    let lease = script.ensure_lease();
    let object = encode(&Proposal { height: 2, lease: Lease { end: lease.end - 1, ..lease }, motion: Motion::Renew });
    let reporters = NodeSet::new();
    let sections = vec![
        Section::Inline(InlineProposal::new(&object, 40, None)),
        Section::Reservations(1),
        Section::Votes { voters: NodeSet::from_iter([TARGET]), uses_owner_windows: false },
        Section::Pause(500),
        Section::Reports { reporters, aggregate_count: 1, spacing_ms: 50, summary_count: 1, summary_bytes: 30 },
    ];
    let id = compute_object_id(&object);
    script.send_plan(Plan { proposal: Some(id), relays: vec![relay], sections, ..Plan::default() }, LEADER);
    script.host.wait_until(|host| host.frames.iter().any(|frame| matches!(frame, Frame::Vote(..))));
    id
}

fn count_chunks(script: &Script) -> usize {
    script.host.frames.iter().filter(|frame| matches!(frame, Frame::Chunk(_))).count()
}

#[test]
fn an_entry_that_arrives_after_the_report_reserves_a_contention_window() {
    // Without the reservation, the depot sends three copies in shared windows.
    for (reserved_bitmap, expected_count) in [(1, 1), (0, 3), (2, 3)] {
        let mut script = Script::new();
        let id = start_reserving_poll(&mut script, 2);
        script.submit_issues(&[1]);
        script.finish_plan();
        assert_eq!(count_chunks(&script), 1);
        let grants = Grants { parent: get_hash_prefix(&script.get_ledger().block_hash()), ..Grants::default() };
        let sections = vec![Section::Batches(grants), Section::Contention(8), Section::Reserved(reserved_bitmap)];
        script.run_plan(Plan { proposal: Some(id), sections, ..Plan::default() });
        assert_eq!(count_chunks(&script), expected_count, "reserved_bitmap {reserved_bitmap}");
    }
}

#[test]
fn a_depot_with_a_request_reserves_nothing_and_relays_the_reservations_that_it_hears() {
    let mut script = Script::new();
    script.submit_issues(&[1]);
    start_reserving_poll(&mut script, TARGET);
    let windows = &script.host.node.schedule().unwrap().windows;
    let start = windows.iter().find(|window| window.duty == Duty::Reservation(0)).unwrap().start;
    script.host.deliver_frame_at(start, &Frame::Chunk(Vec::new()));
    script.finish_plan();
    assert_eq!(count_chunks(&script), 0);
    assert!(script.host.frames.iter().any(|frame| matches!(frame, Frame::Summary(it) if it.reservations == 1)));
}

/// Polls the target to finalize a block with a batch of `depot`. A relay then sends a sum that makes a quorum with the
/// target's vote. Returns the script, the proposal's identifier and the ballot's message.
fn relay_aggregate(depot: NodeIndex) -> (Script, ObjectId, Vec<u8>) {
    let mut script = Script::new();
    script.submit_issues(&[1]);
    let block = Script::execute_batch(&script.get_ledger(), depot, vec![create_issue(1)]);
    script.introduce_block(&block);
    let (mut attestation, message) = script.attest_block(&block, Origin::Notarize(1));
    attestation.votes = script.sign_aggregate(&[TARGET, LEADER, 2], &message);
    let id = script.send_proposal(2, Motion::Finalize(get_hash_prefix(&block.hash()), attestation, None));
    let sections = vec![
        Section::Votes { voters: NodeSet::from_iter([TARGET]), uses_owner_windows: false },
        Section::Reports {
            reporters: NodeSet::new(),
            aggregate_count: 1,
            spacing_ms: 50,
            summary_count: 0,
            summary_bytes: 0,
        },
    ];
    script.send_plan(Plan { proposal: Some(id), relays: vec![2], sections, ..Plan::default() }, LEADER);
    let message = script.host.node.ballot().unwrap().message.clone();
    let frame = Frame::Aggregate(id[0], script.sign_aggregate(&[1, 2], &message));
    script.host.deliver_in_window(2, &frame);
    (script, id, message)
}

#[test]
fn depots_with_and_without_entries_stay_at_one_height_until_the_leader_publishes_its_certificate() {
    let mut polls = [TARGET, LEADER].map(relay_aggregate);
    polls.iter_mut().for_each(|(script, ..)| script.finish_plan());
    let heights = polls.each_ref().map(|(script, ..)| script.get_ledger().height());
    assert_eq!(heights, [1, 1], "a failure of the leader would split the nodes");
    for (mut script, id, message) in polls {
        let votes = script.sign_aggregate(&PEERS, &message);
        script.run_plan(Plan { proposal: Some(id), certificate: Some(Votes(votes)), ..Plan::default() });
        assert_eq!(script.host.disk.blocks[1].certificate.aggregate, votes);
    }
}
