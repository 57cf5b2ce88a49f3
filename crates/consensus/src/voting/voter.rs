//! Decides whether this node signs a ballot, and keeps the record that must be on disk first (rules V1 to V6).

use slotledger_crypto::{Digest, NodeIndex, NodeSet};
use slotledger_voting::{ChainRefusal, ChainedVoter, Refusal, Round, Vote};

use super::ballot::Subject;
use crate::chain::AttestedBlock;
use crate::timing::Slot;
use crate::wire::Objection;

/// The highest era that every node accepts at a new height. All honest nodes have the same limit, so a leader cannot take
/// some of them to an era that the others refuse.
const COMMON_MAX_ERA: u16 = 12;
/// A round that is this many slots ahead stems from another grid. On one grid, a node accepts rounds one slot ahead.
const OTHER_GRID_SLOTS: Slot = 10;

/// Returns the round of a proposal in `slot`. On one grid, later proposals thus have higher rounds without any
/// coordination. `era` needs to rise only if the grid's time has gone back.
pub fn compose_round(era: u16, slot: Slot) -> Round {
    Round::from(era) << Slot::BITS | Round::from(slot)
}

/// The reason why a node does not sign.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Abstention {
    /// The node holds a notarization that the proposal ignores.
    HasNewerTip,
    /// Any other reason.
    Objection(Objection),
}

/// One node's votes at the height after its last commit.
pub struct Voter {
    record: ChainedVoter<Digest>,
    /// The highest era that the node accepts, unless its own votes or a notarization need a higher one.
    max_era: u16,
    /// The leaders that have proposed in `max_era` or above.
    limited_leaders: NodeSet,
}

impl Voter {
    pub fn new(record: ChainedVoter<Digest>) -> Self {
        Self { record, max_era: COMMON_MAX_ERA, limited_leaders: NodeSet::new() }
    }

    pub fn record(&self) -> ChainedVoter<Digest> {
        self.record
    }

    /// Returns the least era in which this node can sign a notarize vote in `slot`.
    pub fn get_min_era(&self, tip: Option<&AttestedBlock>, slot: Slot) -> u16 {
        let round = self.record.get_last_voted_round().max(tip.map_or(0, |tip| tip.attestation.get_round()));
        u16::try_from((round >> Slot::BITS) + Round::from(round as Slot > slot)).unwrap_or(u16::MAX - 1)
    }

    /// Returns whether `round` is low enough that a leader cannot use up the rounds (rule V4).
    fn admits_round(&self, round: Round, tip: Option<&AttestedBlock>, slot: Slot) -> bool {
        round as Slot <= slot + 1 && round >> Slot::BITS <= self.get_max_era(tip, slot).into()
    }

    /// Returns the highest era in which this node signs a notarize vote. No vote on the current grid raises it.
    pub fn get_max_era(&self, tip: Option<&AttestedBlock>, slot: Slot) -> u16 {
        self.max_era.max(self.get_min_era(tip, slot + OTHER_GRID_SLOTS))
    }

    /// Records that `leader` has proposed `round`. Once more than `max_faulty` leaders have reached the era limit, an
    /// honest one has failed there, and the limit rises by one.
    pub fn record_proposal(&mut self, leader: NodeIndex, round: Round, max_faulty: usize) {
        if round >> Slot::BITS >= self.max_era.into() {
            self.limited_leaders.insert(leader);
        }
        if self.limited_leaders.len() > max_faulty {
            (self.max_era, self.limited_leaders) = (self.max_era.saturating_add(1), NodeSet::new());
        }
    }

    /// Records a vote on `subject`, whose first block is at this voter's height.
    pub fn record_vote(
        &mut self,
        subject: &Subject,
        tip: Option<&AttestedBlock>,
        slot: Slot,
    ) -> Result<(), Abstention> {
        let result = match subject {
            Subject::Renew if tip.is_some() => return Err(Abstention::HasNewerTip),
            Subject::Renew => Ok(()),
            &Subject::Notarize { round, .. } if !self.admits_round(round, tip, slot) => {
                return Err(Abstention::Objection(Objection::Ineligible));
            }
            Subject::Notarize { round, block, original } => {
                // An amendment that drops a batch is another block, so the attestation is not its notarization.
                let notarizations = original.iter().chain(tip).filter(|known| known.candidate.hash() == block.hash());
                let notarized_round = notarizations.map(|known| known.attestation.get_round()).max();
                self.record
                    .notarize(Vote { round: *round, value: block.hash() }, notarized_round)
                    .map_err(ChainRefusal::Vote)
            }
            Subject::Finalize { block, child } => {
                let vote = Vote { round: block.attestation.get_round(), value: block.candidate.hash() };
                if tip.is_some_and(|tip| tip.attestation.get_round() > vote.round) {
                    return Err(Abstention::HasNewerTip);
                }
                match child {
                    Some(child) => self.record.finalize_with_child(vote, child.hash(), !block.candidate.allows_child()),
                    None => self.record.finalize(vote).map_err(ChainRefusal::Vote),
                }
            }
        };
        result.map_err(|refusal| match refusal {
            ChainRefusal::Vote(Refusal::Locked(_)) => Abstention::HasNewerTip,
            ChainRefusal::Vote(Refusal::StaleRound(_)) => {
                Abstention::Objection(Objection::StaleRound(self.get_min_era(tip, slot)))
            }
            ChainRefusal::OtherChild | ChainRefusal::CommitteeChange => Abstention::Objection(Objection::OtherChild),
        })
    }
}

#[cfg(test)]
mod tests {
    use slotledger_voting::Vote;

    use super::*;

    fn create_voter(era: u16, slot: Slot) -> Voter {
        let mut record = ChainedVoter::default();
        record.notarize(Vote { round: compose_round(era, slot), value: Digest::default() }, None).unwrap();
        Voter::new(record)
    }

    #[test]
    fn only_a_vote_on_a_later_grid_raises_the_own_limit() {
        assert_eq!(create_voter(COMMON_MAX_ERA, 501).get_max_era(None, 500), COMMON_MAX_ERA);
        assert_eq!(create_voter(COMMON_MAX_ERA, 36_500).get_max_era(None, 500), COMMON_MAX_ERA + 1);
    }

    #[test]
    fn limit_rises_only_after_more_than_f_leaders_have_reached_it() {
        let mut voter = create_voter(0, 1);
        for leader in (0..2).cycle().take(100) {
            voter.record_proposal(leader, compose_round(u16::MAX, 1), 2);
        }
        voter.record_proposal(2, compose_round(COMMON_MAX_ERA - 1, 1), 2);
        assert_eq!(voter.get_max_era(None, 500), COMMON_MAX_ERA);
        voter.record_proposal(2, compose_round(COMMON_MAX_ERA, 1), 2);
        assert_eq!(voter.get_max_era(None, 500), COMMON_MAX_ERA + 1);
    }
}
