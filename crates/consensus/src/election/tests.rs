//! Tests of the succession, through [`Leadership`].

use slotledger_crypto::{NodeIndex, NodeSet, Signature};
use slotledger_link::GridTime;
use slotledger_radio::RadioParameters;

use super::leadership::{IDLE_LEDGER_SLOTS, Leadership, Support};
use super::lottery::LOTTERY_SLOTS;
use super::vacancy::VacancyCause;
use crate::timing::{Slot, Timing};
use crate::wire::{Bid, Claim, Draw, Lease, Standby};

const LEASE: Lease = Lease { term: 7, leader: 1, start: 100, end: 500, pace: 24, standby: None };

fn create_follower() -> Leadership {
    let mut leadership = Leadership::new(Timing::new(RadioParameters::DEFAULT, 4), GridTime::of_slot(400));
    assert!(leadership.adopt_lease(LEASE, GridTime::of_slot(400)));
    leadership
}

fn create_support(tenure: Lease) -> Support {
    Support { tenure, endorsed_lease: None }
}

fn add_bid(leadership: &mut Leadership, candidate: NodeIndex, term: u32) {
    leadership.add_bid(Bid { candidate, draw: Draw::Term(term), ticket: Signature([1; Signature::BYTES]) });
}

fn offer_claim(leadership: &mut Leadership, candidate: NodeIndex, term: u32, slot: Slot) -> bool {
    leadership.update(slot);
    leadership.accept_plan(
        candidate,
        Some(&Claim { term, start: slot, pace: LEASE.pace }),
        GridTime::of_slot(slot),
        GridTime::of_slot(slot),
    )
}

#[test]
fn only_the_lottery_winner_succeeds_and_only_after_the_lease() {
    let mut leadership = create_follower();
    add_bid(&mut leadership, 2, 8);
    for slot in 400..LEASE.end + LOTTERY_SLOTS {
        leadership.record_frame(GridTime::of_slot(slot), 0);
        assert!(!offer_claim(&mut leadership, 2, 8, slot));
    }
    assert!(!offer_claim(&mut leadership, 3, 8, LEASE.end + LOTTERY_SLOTS));
    assert!(offer_claim(&mut leadership, 2, 8, LEASE.end + LOTTERY_SLOTS));
}

#[test]
fn slow_poll_leaves_time_for_a_round_unless_the_lease_before_it_has_ended() {
    for (slot, expected_end) in [(430, 520), (490, 560), (510, 520)] {
        let mut leadership = create_follower();
        assert!(leadership.adopt_lease(Lease { end: 520, ..LEASE }, GridTime::of_slot(slot)));
        assert_eq!(leadership.tenure().unwrap().end, expected_end, "certificate in slot {slot}");
    }
}

#[test]
fn young_term_is_recovering_unless_a_certified_one_was_released_without_a_complaint() {
    for (release, is_recovering) in [(None, true), (Some(true), true), (Some(false), false)] {
        let mut leadership = create_follower();
        release.into_iter().for_each(|is_contested| leadership.record_release(405, is_contested, false));
        let trial = Lease { term: 8, leader: 2, start: 510, end: 600, ..LEASE };
        leadership.start_term(trial, GridTime::of_slot(510));
        assert_eq!([520, 800].map(|slot| leadership.is_recovering(slot)), [is_recovering, false], "{release:?}");
        leadership.record_release(515, false, false);
        leadership.start_term(Lease { term: 9, leader: 3, start: 520, ..trial }, GridTime::of_slot(520));
        assert!(leadership.is_recovering(530), "{release:?}");
    }
}

#[test]
fn last_plan_that_outlasts_the_lease_is_still_a_handover() {
    for (release_slot, expected_cause) in [(None, VacancyCause::Expiry), (Some(503), VacancyCause::Release)] {
        let mut leadership = create_follower();
        leadership.record_frame(GridTime::of_slot(499), 0);
        release_slot.into_iter().for_each(|slot| leadership.record_release(slot, true, false));
        assert_eq!(leadership.get_vacancy(501).map(|vacancy| vacancy.start), Some(LEASE.end));
        leadership.start_term(Lease { term: 8, leader: 2, start: 510, end: 600, ..LEASE }, GridTime::of_slot(510));
        assert_eq!(leadership.get_vacancy_cause(), Some(expected_cause));
    }
}

#[test]
fn silence_opens_a_vacancy_before_the_lease_ends() {
    assert_eq!(create_follower().get_vacancy(420).map(|vacancy| vacancy.cause), Some(VacancyCause::Silence));
}

#[test]
fn silence_counts_from_the_end_of_an_idle_plan() {
    let mut leadership = create_follower();
    leadership.record_idle_time(420);
    assert!(leadership.get_vacancy(431).is_none());
    assert_eq!(leadership.get_vacancy(432).map(|vacancy| vacancy.cause), Some(VacancyCause::Silence));
}

#[test]
fn uncontested_leader_is_recalled_after_its_successor_but_never_succeeds_itself() {
    let mut leadership = create_follower();
    leadership.record_release(402, false, false);
    assert!(!offer_claim(&mut leadership, 1, 8, 402));
    add_bid(&mut leadership, 2, 8);
    assert!(offer_claim(&mut leadership, 2, 8, 402 + LOTTERY_SLOTS));
    leadership.record_release(412, false, false);
    assert!(offer_claim(&mut leadership, 1, 8, 412));
    assert_eq!(leadership.get_vacancy(Slot::MAX).unwrap().standby, None);
}

#[test]
fn complaint_ends_the_term_after_a_notice_whatever_its_lease() {
    for (is_censorship_observer, expected_end) in [(false, 540), (true, 444)] {
        let mut leadership = create_follower();
        leadership.record_complaint(410, is_censorship_observer);
        assert!(leadership.adopt_lease(Lease { end: 600, ..LEASE }, GridTime::of_slot(420)));
        assert_eq!(leadership.get_tenure_at(GridTime::of_slot(420)).map(|tenure| tenure.end), Some(expected_end));
    }
}

#[test]
fn new_leader_gets_short_leases_and_cannot_raise_the_pace_at_once() {
    let mut leadership = create_follower();
    leadership.record_release(402, true, false);
    add_bid(&mut leadership, 2, 8);
    assert!(offer_claim(&mut leadership, 2, 8, 408));
    let trial = leadership.tenure().unwrap();
    assert!(leadership.allows_lease(&Lease { end: 507, ..trial }, 420, 0));
    assert!(!leadership.allows_lease(&Lease { end: 520, ..trial }, 420, 0));
    assert!(!leadership.allows_lease(&Lease { pace: 27, ..trial }, 420, 0));
}

#[test]
fn standby_asks_for_a_lease_that_a_node_with_a_shorter_trial_allows() {
    let (mut standby, mut voter) = (create_follower(), create_follower());
    let trial = Lease { term: 8, leader: 2, start: 500, end: 640, ..LEASE };
    standby.start_term(Lease { end: 700, ..trial }, GridTime::of_slot(500));
    voter.start_term(trial, GridTime::of_slot(500));
    let pace = standby.get_pace(500);
    assert!(!voter.allows_lease(&Lease { end: standby.get_max_lease_end(500, pace, 0), ..trial }, 510, 0));
    assert!(voter.allows_lease(&Lease { end: standby.get_common_lease_end(500, pace, 0), ..trial }, 510, 0));
}

#[test]
fn censorship_observer_returns_whenever_a_lease_was_granted_after_its_notice() {
    let mut leadership = create_follower();
    for slot in [400, 500] {
        leadership.record_complaint(slot, true);
        let (end, time) = (leadership.get_term_end(), GridTime::of_slot(leadership.get_term_end() + 1));
        leadership.adopt_lease(Lease { end: end + 132, ..LEASE }, time);
        assert_eq!(leadership.get_tenure_at(time), None);
        leadership.adopt_lease(Lease { end: end + 133, ..LEASE }, time);
        assert!(leadership.get_tenure_at(time).is_some(), "slot {slot}");
    }
}

#[test]
fn only_an_idle_ledger_allows_the_longer_lease() {
    let mut leadership = create_follower();
    assert!(!leadership.allows_lease(&Lease { end: 600, ..LEASE }, 400, 0));
    leadership.set_commit_age(IDLE_LEDGER_SLOTS + 1);
    assert!(leadership.allows_lease(&Lease { end: 600, ..LEASE }, 400, 0));
    assert!(leadership.adopt_lease(Lease { end: 600, ..LEASE }, GridTime::of_slot(400)));
    assert!(!leadership.allows_lease(&Lease { end: 660, ..LEASE }, 400, 0));
}

#[test]
fn votes_without_a_certificate_neither_extend_a_lease_nor_revive_an_older_term() {
    let mut leadership = create_follower();
    leadership.join_term(create_support(Lease { end: 600, ..LEASE }), GridTime::of_slot(499));
    leadership.join_term(create_support(Lease { leader: 2, start: 50, end: 600, ..LEASE }), GridTime::of_slot(499));
    assert_eq!(leadership.get_tenure_at(GridTime::of_slot(500)), None);
}

/// Returns whether `leadership` grants its established leader a lease with `pace`, after one with `previous_pace`.
fn allows_pace(mut leadership: Leadership, previous_pace: u16, pace: u16) -> bool {
    assert!(leadership.adopt_lease(Lease { end: 520, pace: previous_pace, ..LEASE }, GridTime::of_slot(400)));
    leadership.allows_lease(&Lease { end: 530, pace, ..LEASE }, 410, 0)
}

#[test]
fn pace_rises_above_the_ordinary_limit_only_in_rugged_terrain() {
    for is_rugged in [false, true] {
        let mut leadership = create_follower();
        leadership.set_rugged(is_rugged);
        assert!(allows_pace(leadership.clone(), 46, 48));
        assert_eq!(allows_pace(leadership.clone(), 48, 49), is_rugged);
        assert_eq!(allows_pace(leadership.clone(), 60, 64), is_rugged);
        // A node that has just booted knows no rows, and must still vote at the pace that a quorum has granted.
        assert!(allows_pace(leadership.clone(), 60, 60));
        assert!(!allows_pace(leadership, 72, 73));
    }
}

#[test]
fn claim_cannot_raise_the_pace_above_the_ordinary_limit() {
    let leadership = Leadership::new(Timing::new(RadioParameters::DEFAULT, 150), GridTime::of_slot(400));
    assert_eq!(leadership.get_trial(2, &Claim { term: 1, start: 400, pace: 72 }).pace, 48);
}

#[test]
fn node_that_has_missed_a_release_stays_in_the_next_term_when_it_learns_the_last_lease() {
    let (mut leadership, trial) = (create_follower(), Lease { term: 8, leader: 2, start: 410, end: 490, ..LEASE });
    leadership.record_frame(GridTime::of_slot(419), 0);
    leadership.join_term(create_support(trial), GridTime::of_slot(420));
    leadership.record_plan_end(GridTime::of_slot(430));
    assert!(leadership.adopt_lease(Lease { end: 520, ..LEASE }, GridTime::of_slot(425)));
    assert_eq!(leadership.tenure(), Some(trial));
    // Without further plans of the candidate, a newer lease shows that the join was an error.
    assert!(leadership.adopt_lease(Lease { end: 550, ..LEASE }, GridTime::of_slot(450)));
    assert_eq!(leadership.tenure().unwrap().leader, LEASE.leader);
}

#[test]
fn node_grants_a_lease_that_nearly_a_quorum_has_granted() {
    let (mut leadership, now) = (create_follower(), GridTime::of_slot(410));
    let lease = Lease { end: 520, standby: Some(Standby { node: 3, recall_count: 0 }), ..LEASE };
    leadership.join_term(create_support(lease), now);
    assert!(!leadership.allows_lease(&lease, 410, 0));
    leadership.join_term(Support { tenure: lease, endorsed_lease: Some(lease) }, now);
    assert!(leadership.allows_lease(&lease, 410, 0));
    assert!(!leadership.allows_lease(&Lease { end: 521, ..lease }, 410, 0));
}

/// Returns a follower of coordinators 0 to 4, of which 0 has just released the channel to `successor` in slot 402.
fn create_coordinated_follower(successor: NodeIndex) -> Leadership {
    let mut leadership = Leadership::new(Timing::new(RadioParameters::DEFAULT, 7), GridTime::of_slot(400));
    leadership.update_roster(vec![0, 1, 2, 3, 4], NodeSet::full(5), false);
    let standby = Some(Standby { node: successor, recall_count: 0 });
    for (leader, start) in [(3, 50), (0, 100)] {
        assert!(leadership.adopt_lease(Lease { leader, start, standby, ..LEASE }, GridTime::of_slot(400)));
    }
    leadership.record_release(402, true, false);
    leadership
}

#[test]
fn coordinator_may_name_neither_a_recent_leader_nor_an_ordinary_node() {
    for (successor, expected_leader) in [(2, 2), (4, 4), (0, 1), (3, 1), (6, 1)] {
        let is_accepted =
            |&candidate: &NodeIndex| offer_claim(&mut create_coordinated_follower(successor), candidate, 8, 402);
        assert_eq!(Vec::from_iter((0..7).filter(is_accepted)), [expected_leader], "successor {successor}");
    }
}

#[test]
fn election_starts_only_after_the_turns_of_the_coordinators() {
    let mut leadership = create_coordinated_follower(2);
    assert!(!offer_claim(&mut leadership.clone(), 1, 8, 431) && offer_claim(&mut leadership.clone(), 1, 8, 432));
    leadership.update(402);
    let vacancy = leadership.get_vacancy(402).unwrap();
    assert!(vacancy.get_lottery(473).is_none() && vacancy.get_lottery(480).is_some());
    assert!(!offer_claim(&mut leadership, 0, 8, 480), "the last leader has no turn");
}

#[test]
fn node_that_has_missed_the_silence_follows_the_standby_once_its_own_lease_ends() {
    let mut leadership = create_follower();
    let lease = Lease { end: 520, standby: Some(Standby { node: 3, recall_count: 0 }), ..LEASE };
    assert!(leadership.adopt_lease(lease, GridTime::of_slot(400)));
    let claim = Claim { term: 8, start: 470, pace: LEASE.pace };
    for (slot, is_accepted) in [(519, false), (520, true)] {
        let time = GridTime::of_slot(slot);
        leadership.record_frame(time, 0);
        leadership.update(slot);
        assert_eq!(leadership.accept_plan(3, Some(&claim), time, time), is_accepted, "slot {slot}");
    }
}

#[test]
fn followers_of_a_failed_trial_draw_the_same_lottery_as_the_other_nodes() {
    let mut bystander = create_follower();
    bystander.record_release(402, true, false);
    bystander.update(402);
    let mut follower = bystander.clone();
    add_bid(&mut follower, 2, 8);
    assert!(offer_claim(&mut follower, 2, 8, 408));
    follower.update(420);
    let [lottery, expected] = [follower, bystander].map(|node| node.get_vacancy(420).unwrap().get_lottery(420));
    assert!(lottery.is_some() && lottery == expected, "{lottery:?} differs from {expected:?}");
}

#[test]
fn public_order_applies_until_a_lease_ends_the_vacancy_that_the_lottery_has_not_filled() {
    let mut leadership = create_follower();
    leadership.record_release(408, true, false);
    leadership.update(408);
    assert_eq!([503, 504].map(|slot| leadership.is_ordered(slot)), [false, true]);
    assert!(leadership.adopt_lease(Lease { leader: 2, start: 510, end: 600, ..LEASE }, GridTime::of_slot(520)));
    assert!(!leadership.is_ordered(520));
}

#[test]
fn election_follows_a_contested_coordinator_only_at_the_end_of_an_hour() {
    for (start, is_contested, expected_leader) in
        [(35_900, true, None), (35_900, false, Some(1)), (36_000, true, Some(1))]
    {
        let now = GridTime::of_slot(start + 100);
        let mut leadership = Leadership::new(Timing::new(RadioParameters::DEFAULT, 7), now);
        leadership.update_roster(vec![0, 1], NodeSet::full(2), false);
        assert!(leadership.adopt_lease(Lease { leader: 0, start, end: start + 200, ..LEASE }, now));
        leadership.record_release(start + 102, is_contested, false);
        assert_eq!(leadership.find_next_leader(), expected_leader, "start {start}, is_contested {is_contested}");
    }
}

#[test]
fn successor_that_was_named_before_an_election_delays_no_returning_coordinator() {
    let mut leadership = create_coordinated_follower(2);
    leadership.update_roster(vec![0, 1, 2, 3, 4], NodeSet::from_iter([4]), false);
    assert!(leadership.adopt_lease(Lease { leader: 6, start: 480, end: 560, ..LEASE }, GridTime::of_slot(490)));
    assert_eq!(leadership.find_reserved_delay(4), Some(0));
}

#[test]
fn nodes_agree_on_the_turns_after_a_lease_although_only_some_have_heard_the_trial_before_it() {
    let list_delays = |has_heard_trial: bool| {
        let mut leadership = create_coordinated_follower(1);
        assert!(!has_heard_trial || offer_claim(&mut leadership, 1, 8, 402));
        let standby = Some(Standby { node: 1, recall_count: 0 });
        let lease = Lease { term: 8, leader: 2, start: 440, end: 600, standby, ..LEASE };
        assert!(leadership.adopt_lease(lease, GridTime::of_slot(470)));
        [1, 3, 4, 0, 2].map(|node| leadership.find_reserved_delay(node))
    };
    assert_eq!([true, false].map(list_delays), [[Some(0), Some(36), Some(48), Some(60), None]; 2]);
}

#[test]
fn nodes_agree_on_the_turns_after_an_elected_term_although_only_some_have_heard_a_trial_before_it() {
    let list_delays = |has_heard_trial: bool| {
        let mut leadership = create_coordinated_follower(1);
        assert!(!has_heard_trial || offer_claim(&mut leadership, 1, 8, 402));
        let lease = Lease { term: 8, leader: 6, start: 440, end: 600, ..LEASE };
        assert!(leadership.adopt_lease(lease, GridTime::of_slot(470)));
        [1, 2, 4, 3, 0].map(|node| leadership.find_reserved_delay(node))
    };
    assert_eq!([true, false].map(list_delays), [[0, 36, 48, 60, 72].map(Some); 2]);
}

#[test]
fn coordinator_does_not_regain_the_channel_through_the_trial_of_its_accomplice() {
    let mut leadership = create_coordinated_follower(4);
    assert!(offer_claim(&mut leadership, 4, 8, 402));
    assert_eq!(leadership.find_next_leader(), Some(1));
}

#[test]
fn node_from_which_a_coordinator_hides_its_turn_stays_out_of_the_next_turns() {
    let mut leadership = create_coordinated_follower(2);
    leadership.update(402);
    (410..=560).for_each(|slot| leadership.record_frame(GridTime::of_slot(slot), 30_000));
    assert_eq!([660, 680].map(|slot| leadership.is_traffic_dense(GridTime::of_slot(slot))), [true, false]);
    assert_eq!([700, 720].map(|slot| leadership.is_ordered(slot)), [false, true]);
}

#[test]
fn lease_without_a_block_holds_a_full_one_for_a_while_after_honest_depots_have_filled_a_large_one() {
    let (mut leadership, timing) = (create_follower(), Timing::new(RadioParameters::DEFAULT, 4));
    let pace = leadership.get_pace(400);
    let count_lease_slots = |leadership: &Leadership, slot| {
        [leadership.get_common_lease_end(slot, pace, 100), leadership.get_max_lease_end(slot, pace, 100)]
            .map(|end| end - slot)
    };
    let [short_slots, _] = count_lease_slots(&leadership, 450);
    leadership.record_proposal(8000, 24, 400);
    leadership.record_commit(vec![4000, 80, 80, 80], 1, 400);
    assert_eq!(count_lease_slots(&leadership, 450), [short_slots; 2], "one hostile depot may have filled the block");
    leadership.record_commit(vec![1000; 4], 1, 400);
    let long_slots = pace.get_long_lease_slots(&timing) + timing.get_full_block_slots();
    assert!(long_slots > short_slots + 90, "{long_slots} and {short_slots} slots");
    assert_eq!(count_lease_slots(&leadership, 450), [long_slots; 2]);
    assert_eq!(count_lease_slots(&leadership, 750), [short_slots, long_slots], "a voter allows twice the time");
    assert_eq!(count_lease_slots(&leadership, 1050), [short_slots; 2]);
}
