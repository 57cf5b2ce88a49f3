//! One example for each voting rule.

use slotledger_voting::{Refusal, Round, Vote, Voter};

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
