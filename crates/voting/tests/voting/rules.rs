//! One example for each voting rule.

use slotledger_voting::{CHAINED_ROUND, ChainRefusal, ChainedVoter, Refusal, Round, Vote, Voter};

fn create_vote(round: Round, value: char) -> Vote<char> {
    Vote { round, value }
}

#[test]
fn notarizes_one_value_per_round_in_ascending_rounds() {
    let mut voter = Voter::default();
    assert_eq!(voter.notarize(create_vote(0, 'a'), None), Err(Refusal::StaleRound(0)));
    assert_eq!(voter.notarize(create_vote(2, 'a'), None), Ok(()));
    assert_eq!(voter.notarize(create_vote(2, 'a'), None), Ok(()));
    assert_eq!(voter.notarize(create_vote(2, 'b'), None), Err(Refusal::StaleRound(2)));
    assert_eq!(voter.notarize(create_vote(1, 'a'), None), Err(Refusal::StaleRound(2)));
    assert_eq!(voter.notarize(create_vote(3, 'b'), None), Ok(()));
}

#[test]
fn only_a_later_notarization_overrides_the_lock() {
    let mut voter = Voter::default();
    voter.finalize(create_vote(2, 'a')).unwrap();
    for notarized_round in [None, Some(1), Some(2)] {
        assert_eq!(voter.notarize(create_vote(4, 'b'), notarized_round), Err(Refusal::Locked(2)));
    }
    assert_eq!(voter.clone().notarize(create_vote(4, 'a'), None), Ok(()));
    assert_eq!(voter.notarize(create_vote(4, 'b'), Some(3)), Ok(()));
}

#[test]
fn does_not_finalize_after_a_vote_in_a_later_round() {
    let mut voter = Voter::default();
    voter.notarize(create_vote(2, 'b'), None).unwrap();
    assert_eq!(voter.finalize(create_vote(1, 'a')), Err(Refusal::StaleRound(2)));
    assert_eq!(voter.finalize(create_vote(2, 'a')), Ok(()));
}

#[test]
fn the_chained_round_takes_a_finalize_vote_that_locks_and_no_notarize_vote() {
    let mut voter = ChainedVoter::default();
    assert_eq!(voter.notarize(create_vote(CHAINED_ROUND, 'a'), None), Err(Refusal::StaleRound(0)));
    assert_eq!(voter.finalize(create_vote(CHAINED_ROUND, 'a')), Ok(()));
    assert_eq!(voter.notarize(create_vote(2, 'b'), Some(CHAINED_ROUND)), Err(Refusal::Locked(CHAINED_ROUND)));
    assert_eq!(voter.notarize(create_vote(2, 'b'), Some(1)), Ok(()));
}

#[test]
fn names_one_child_across_all_rounds_and_none_on_a_committee_change() {
    let mut voter = ChainedVoter::default();
    assert_eq!(voter.finalize_with_child(create_vote(1, 'a'), 'x', true), Err(ChainRefusal::CommitteeChange));
    assert_eq!(voter, ChainedVoter::default());
    assert_eq!(voter.finalize_with_child(create_vote(1, 'a'), 'x', false), Ok(()));
    assert_eq!(voter.finalize(create_vote(2, 'a')), Ok(()));
    assert_eq!(voter.finalize_with_child(create_vote(3, 'a'), 'y', false), Err(ChainRefusal::OtherChild));
    assert_eq!(voter.lock(), Some(create_vote(2, 'a')));
    assert_eq!(voter.finalize_with_child(create_vote(3, 'a'), 'x', false), Ok(()));
}

#[test]
fn a_stored_record_of_version_1_keeps_its_votes() {
    let stored: Voter<u8> = postcard::from_bytes(&[1, 5, 7, 1, 4, 7]).unwrap();
    let mut voter = ChainedVoter::from(stored);
    assert_eq!(voter.notarize(Vote { round: 5, value: 8 }, None), Err(Refusal::StaleRound(5)));
    assert_eq!(voter.notarize(Vote { round: 6, value: 8 }, None), Err(Refusal::Locked(4)));
}
