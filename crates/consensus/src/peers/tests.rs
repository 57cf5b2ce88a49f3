//! Tests of the estimates, through [`Peers`].

use rand::SeedableRng;
use slotledger_crypto::{NodeIndex, NodeSet, SecretKey, Signature};
use slotledger_ledger::Committee;
use slotledger_link::{GridTime, LinkEstimate};
use slotledger_radio::RadioParameters;

use super::table::Peers;
use crate::schedule::Schedule;
use crate::timing::Timing;
use crate::wire::*;

const START: GridTime = GridTime(1_000_000);

fn create_peers(requests: impl Iterator<Item = (NodeIndex, usize)>) -> Peers {
    let mut peers = Peers::new(GridTime(0));
    for (depot, request_bytes) in requests {
        let report = Report { request: SizeClass::round_up(request_bytes), ..Report::default() };
        peers.record_report(depot, report, 0, START, true);
    }
    peers
}

#[test]
fn summary_supplies_missed_requests_unless_it_contradicts_heard_ones() {
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let summary = create_peers((0..20).map(|depot| (depot, 9))).build_summary(NodeSet::full(20), START, 60, &mut rng);
    for (heard_bytes, is_accepted) in [(9, true), (0, false)] {
        let mut leader = create_peers((0..14).map(|depot| (depot, heard_bytes)));
        assert_eq!(leader.record_summary(1, &summary, 0, START, START), is_accepted);
        assert_eq!(leader.get_current_report(19).map(|report| report.request.to_bytes()), is_accepted.then_some(9));
    }
}

#[test]
fn summary_keeps_an_endless_request_endless_and_starts_none() {
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let relay = create_peers((0..2).map(|depot| (depot, SizeClass::MAX.to_bytes())));
    let summary = relay.build_summary(NodeSet::full(2), START, 60, &mut rng);
    let mut leader = create_peers([(0, SizeClass::MAX.to_bytes()), (1, 9)].into_iter());
    assert!(leader.record_summary(2, &summary, 0, START + 1, START + 1));
    assert_eq!([0, 1].map(|depot| leader[depot].progress.report().request == SizeClass::MAX), [true, false]);
}

#[test]
fn old_heartbeats_of_laggards_do_not_make_an_honest_summary_false() {
    let (mut relay, mut leader) = (create_peers(std::iter::empty()), create_peers((0..10).map(|depot| (depot, 9))));
    for node in 0..10 {
        relay.record_owner(node, 5);
        let report = Report { progress: Progress::Behind(0), ..Report::default() };
        relay.record_report(node, report, 1, GridTime::of_slot(5), false);
    }
    let summary = relay.build_summary(NodeSet::new(), START, 100, &mut rand_chacha::ChaCha8Rng::seed_from_u64(1));
    assert!(!summary.reports.is_empty());
    assert!(leader.record_summary(11, &summary, 1, START, START));
}

#[test]
fn depot_whose_chunk_was_heard_is_not_blamed_for_a_dropped_batch() {
    let mut peers = create_peers((0..3).map(|depot| (depot, 9)));
    let grants = Grants { depots: NodeSet::full(3), sizes: vec![SizeClass::round_up(9); 3], ..Grants::default() };
    peers.record_chunk(1, 11);
    let rows = Rows { depots: [0, 3].into_iter().collect(), batches: vec![vec![0; 9]; 2] };
    peers.record_grant_use(&grants, &rows);
    assert_eq!([0, 1, 2].map(|depot| peers[depot].demand.unused_grant_count()), [0, 0, 1]);
    // This node misses the next chunk.
    peers.record_grant_use(&grants, &rows);
    assert_eq!([0, 1, 2].map(|depot| peers[depot].demand.unused_grant_count()), [0, 0, 2]);
}

#[test]
fn chunks_that_two_leaders_have_left_out_do_not_count_against_the_third() {
    let mut peers = create_peers([(0, 9)].into_iter());
    let grants = Grants { depots: NodeSet::full(1), sizes: vec![SizeClass::round_up(9)], ..Grants::default() };
    let unused_counts = [(); 3].map(|()| {
        peers.start_term();
        peers.record_chunk(0, 11);
        peers.record_grant_use(&grants, &Rows { depots: [1].into_iter().collect(), batches: vec![vec![0; 9]] });
        peers[0].demand.unused_grant_count()
    });
    assert_eq!(unused_counts, [0, 0, 1]);
}

/// Records a block in which depot 0 has used `used_bytes` of `granted_bytes`, and returns that depot's limit.
fn use_grant(peers: &mut Peers, granted_bytes: usize, used_bytes: usize) -> usize {
    let sizes = vec![SizeClass::round_up(granted_bytes); 2];
    let rows = Rows { depots: NodeSet::full(2), batches: vec![vec![0; used_bytes], vec![0; granted_bytes]] };
    peers.record_grant_use(&Grants { depots: NodeSet::full(2), sizes, ..Grants::default() }, &rows);
    peers[0].demand.get_max_grant_bytes()
}

#[test]
fn unused_large_grant_limits_the_next_until_the_depot_fills_some() {
    let mut peers = create_peers((0..2).map(|depot| (depot, 1000)));
    assert_eq!(use_grant(&mut peers, 1000, 5), 80);
    assert!((0..200).all(|_| use_grant(&mut peers, 5, 5) == 80));
    assert_eq!([80, 160, 320].map(|bytes| use_grant(&mut peers, bytes, bytes)), [160, 320, usize::MAX]);
}

#[test]
fn one_short_chunk_does_not_use_a_large_grant() {
    let mut peers = create_peers([(0, 1000)].into_iter());
    let grants = Grants { depots: NodeSet::full(1), sizes: vec![SizeClass::round_up(1000)], ..Grants::default() };
    peers.record_chunk(0, 20);
    peers.record_grant_use(&grants, &Rows { depots: [1].into_iter().collect(), batches: vec![vec![0; 9]] });
    assert_eq!(peers[0].demand.unused_grant_count(), 1);
}

#[test]
fn unscheduled_batch_of_a_voter_without_a_request_shows_no_starvation() {
    let mut peers = create_peers([(1, 9)].into_iter());
    (0..3).for_each(|depot| peers.record_unscheduled_batch(depot, START, true));
    peers.start_round(START + 1, NodeSet::full(3));
    peers.record_block(&Rows::default(), 1, START + 1);
    assert_eq!(peers.count_ignored_batches(1), (3, 3));
    peers.record_poll(NodeSet::full(3), NodeSet::full(2), NodeSet::full(2), START.slot() + 1);
    assert_eq!(peers.count_ignored_batches(1), (2, 1));
}

#[test]
fn two_rounds_without_a_block_do_not_make_an_unscheduled_batch_vain() {
    let mut peers = Peers::new(GridTime(0));
    peers.record_unscheduled_batch(0, START, true);
    let laggard_counts = [1, 2, 3].map(|offset_us| {
        peers.start_round(START + offset_us, NodeSet::full(1));
        peers.count_ignored_batches(1).1
    });
    assert_eq!(laggard_counts, [0, 0, 1]);
}

#[test]
fn request_from_before_a_crash_shows_no_starvation_after_the_restart() {
    let mut peers = create_peers([(0, 9)].into_iter());
    for height in 1..=3 {
        peers.start_round(START + height as i64, NodeSet::full(1));
        peers.record_block(&Rows::default(), height, START + height as i64);
    }
    peers.record_report(0, Report { progress: Progress::Behind(0), ..Report::default() }, 3, START + 20_000_000, false);
    assert_eq!(peers.count_skipped_depots(START + 9, 3), 0);
}

#[test]
fn batch_of_a_failed_block_counts_until_the_next_report() {
    let mut peers = create_peers([(0, 60)].into_iter());
    use_grant(&mut peers, 60, 60);
    peers.record_block(&Rows { depots: NodeSet::full(1), batches: vec![vec![0; 60]] }, 5, START + 1);
    peers.start_round(START + 2, NodeSet::full(1));
    assert_eq!([4, 5].map(|parent_height| peers.get_abandoned_bytes(0, parent_height)), [60, 0]);
    peers.record_report(0, Report::default(), 4, START + 3, true);
    assert_eq!(peers.get_abandoned_bytes(0, 4), 0);
}

#[test]
fn only_a_round_with_a_block_skips_a_depot() {
    for (has_blocks, skipped_count) in [(false, 0), (true, 1)] {
        let mut peers = create_peers([(0, 9)].into_iter());
        for height in 1..=3 {
            let time = START + height as i64;
            peers.start_round(time, NodeSet::full(1));
            peers.record_report(0, peers[0].progress.report(), 0, time, true);
            has_blocks.then(|| peers.record_block(&Rows::default(), height, time));
        }
        assert_eq!(peers.count_waiting_depots(START + 9, 3), 1);
        assert_eq!(peers.count_skipped_depots(START + 9, 3), skipped_count);
    }
}

#[test]
fn node_that_only_claims_to_be_ready_keeps_its_misses() {
    let mut peers = Peers::new(GridTime(0));
    for _ in 0..5 {
        peers.record_poll(NodeSet::full(1), NodeSet::new(), NodeSet::new(), 1);
        peers.record_report(0, Report::default(), 0, START, true);
    }
    assert!(peers[0].reputation.miss_count() > 2);
}

/// Returns the schedule of a plan of node 0 with `sections`, whose relays are nodes 1 and 2.
fn create_schedule(sections: Vec<Section>) -> Schedule {
    let plan = Plan { node_count: 150, relays: vec![1, 2], sections, ..Plan::default() };
    Schedule::new(plan, START, &Timing::new(RadioParameters::DEFAULT, 150), &mut |_| 0).unwrap()
}

#[test]
fn node_that_leaves_its_vote_windows_unused_is_absent_until_its_next_frame() {
    let mut peers = Peers::new(GridTime(0));
    let schedule = create_schedule(vec![Section::Votes { voters: NodeSet::full(3), uses_owner_windows: false }]);
    let list_absences = |peers: &Peers| [1, 2].map(|node| peers[node].link.is_absent());
    peers.record_silence(&schedule, NodeSet::full(2));
    assert_eq!(list_absences(&peers), [false, false]);
    (0..2).for_each(|_| peers.record_silence(&schedule, NodeSet::full(2)));
    assert_eq!(list_absences(&peers), [false, true]);
    peers.record_frame(2, START.slot() + 50);
    assert_eq!(list_absences(&peers), [false, false]);
}

#[test]
fn relay_is_rated_only_by_enough_unused_windows() {
    for (relay_count, is_rated) in [(2, false), (8, true)] {
        let mut peers = Peers::new(GridTime(0));
        let schedule =
            create_schedule(vec![Section::Proposal(Transfer { symbol_bytes: 60, leader_count: 1, relay_count })]);
        peers.record_relay_results(&schedule, GridTime(0), NodeSet::full(2));
        assert_eq!([1, 2].map(|node| peers[node].reputation.relay_failure_rate() > 0.0), [false, is_rated]);
    }
}

#[test]
fn relay_of_a_plan_is_rated_on_steady_terrain_once_its_windows_are_known() {
    let transfer = Transfer { symbol_bytes: 40, leader_count: 5, relay_count: 8 };
    let plan = Plan { relays: vec![1, 2], transfer, ..Plan::default() };
    let schedule = Schedule::new(plan, GridTime(0), &Timing::new(RadioParameters::DEFAULT, 150), &mut |_| 0).unwrap();
    for (is_fading, min_start, is_rated) in
        [(false, schedule.start, true), (true, schedule.start, false), (false, schedule.end, false)]
    {
        let mut peers = Peers::new(GridTime(0));
        peers.channel_mut().record_majority(is_fading, true);
        peers.record_relay_results(&schedule, min_start, NodeSet::from_iter([1]));
        assert_eq!([1, 2].map(|relay| peers[relay].reputation.relay_failure_rate() > 0.0), [false, is_rated]);
    }
}

#[test]
fn gateway_gains_trust_by_a_remote_batch_but_not_by_its_summaries() {
    let mut peers = Peers::new(GridTime(0));
    let [liar, gateway, remote_nodes] = [1, 2, 140].map(|node| NodeSet::from_iter([node]));
    let list = NeighborList { node: 140, good_gateways: liar.union(&gateway), ..NeighborList::default() };
    peers.neighbor_lists_mut().insert_list(SignedNeighborList { list, signature: Signature([0; Signature::BYTES]) });
    peers.record_backbone_result(liar, liar);
    peers.rate_gateways(liar, NodeSet::full(100));
    peers.rate_gateways(gateway, remote_nodes);
    let [liar_trust, untried_trust, gateway_trust] = [1, 3, 2].map(|node| peers[node].reputation.gateway_trust());
    assert!(liar_trust < untried_trust && untried_trust < gateway_trust);
}

#[test]
fn node_is_not_remote_if_it_was_heard_after_the_claim_or_its_beacons_arrive() {
    let public_keys = (0..10).map(|index| SecretKey::from_seed(&[index; 32]).public_key()).collect();
    let committee = Committee::new(public_keys, vec![1; 10]).unwrap();
    for (claim_slot, quality, is_remote) in [(5, 0.0, false), (15, 0.0, true), (15, 0.5, false)] {
        let mut peers = Peers::new(GridTime(0));
        peers.record_own_links(vec![LinkEstimate { node: 2, quality, is_remote: true }], 10, 500);
        peers.record_frame(2, 10);
        let list =
            NeighborList { node: 1, slot: claim_slot, peers: NodeSet::from_iter([2]), ..NeighborList::default() };
        peers
            .neighbor_lists_mut()
            .insert_list(SignedNeighborList { list, signature: Signature([0; Signature::BYTES]) });
        assert_eq!(peers.find_remote_nodes(&committee, 500).contains(2), is_remote);
    }
}

#[test]
fn far_laggard_gets_no_second_grant_for_the_batch_in_the_latest_proposal() {
    for (height, expected_bytes) in [(49, 9), (20, 0)] {
        let mut peers = Peers::new(GridTime(0));
        let report =
            Report { request: SizeClass::round_up(9), progress: Progress::Behind(height), ..Report::default() };
        peers.record_block(&Rows { depots: NodeSet::full(1), batches: vec![vec![0; 9]] }, 52, START);
        peers.record_report(0, report, 50, START, true);
        assert_eq!(peers.estimate_request_bytes(0), expected_bytes);
    }
}

#[test]
fn laggard_may_await_entries_if_its_lag_began_small_or_with_a_rotation() {
    let mut peers = Peers::new(GridTime(0));
    [16, 21].into_iter().for_each(|height| peers.record_rotation(height));
    for (node, (height, is_expected)) in (0..).zip([(28, true), (15, true), (20, true), (16, false), (5, false)]) {
        peers.record_report(node, Report { progress: Progress::Behind(height), ..Report::default() }, 30, START, true);
        assert_eq!(peers.may_await_entries(node, 3), is_expected, "height {height}");
    }
}

#[test]
fn relayed_report_after_a_pause_does_not_revive_a_dead_link() {
    let (mut peers, nodes) = (Peers::new(GridTime(0)), NodeSet::full(2));
    (0..40).for_each(|_| peers.record_receptions(nodes, NodeSet::new(), NodeSet::new()));
    peers.record_report(0, Report::default(), 0, GridTime::of_slot(1000), false);
    peers.record_frame(1, 1000);
    assert_eq!([0, 1].map(|node| peers[node].link.quality() < super::DEAD_LINK_QUALITY), [true, false]);
}

#[test]
fn parity_pauses_after_three_reports_of_wrong_parity_and_never_after_deficits() {
    for (node_count, has_wrong_parity, expected) in [(2, true, false), (3, true, true), (100, false, false)] {
        let (mut peers, progress) = (Peers::new(GridTime(0)), Progress::from_parity_deficit(40, has_wrong_parity));
        assert_eq!(progress.find_parity_deficit(), Some((40, has_wrong_parity)));
        (0..node_count)
            .for_each(|node| peers.record_report(node, Report { progress, ..Report::default() }, 0, START, true));
        (0..5).for_each(|_| peers.record_manifest_result(0, START));
        assert_eq!(
            (peers.channel().has_parity_failed(START), peers.channel().allows_manifest(START)),
            (expected, true)
        );
    }
}

#[test]
fn busy_voters_delay_the_next_votes_only_on_a_large_block_and_keep_their_reputation() {
    for (row_bytes, busy_count, expected_us, expected_miss_count) in
        [(8000, 10, 200_000, 0), (8000, 49, 400_000, 0), (8000, 2, 0, 0), (400, 10, 0, 1)]
    {
        let (mut peers, members) = (Peers::new(GridTime(0)), NodeSet::full(150));
        peers.start_round(START, members);
        peers.record_block(&Rows { depots: NodeSet::full(1), batches: vec![vec![1; row_bytes]] }, 1, START);
        let report = Report { progress: Progress::Busy, ..Report::default() };
        (0..busy_count).for_each(|node| peers.record_report(node, report, 0, START + 1, true));
        peers.record_poll(members, members.difference(&NodeSet::full(busy_count.into())), members, START.slot());
        peers.start_round(START + 2, members);
        let actual = (peers.rounds().estimate_busy_us(8000), peers[0].reputation.miss_count());
        assert_eq!(actual, (expected_us, expected_miss_count), "{busy_count} nodes, {row_bytes} bytes");
    }
}
