//! Decides whether this node signs a ballot, and keeps the record that must be on disk first (rules V1 to V6).

use slotledger_crypto::Digest;
use slotledger_link::LocalTime;
use slotledger_voting::{ChainRefusal, ChainedVoter, Refusal, Round, Vote};

use crate::ballot::Subject;
use crate::chain::AttestedBlock;
use crate::timing::Slot;
use crate::wire::Objection;

/// The eras that a node accepts above its own grow by one in this time, up to [`FAST_ERA_COUNT`].
const FAST_ERA_US: i64 = 5_000_000;
const FAST_ERA_COUNT: i64 = 12;
/// They also grow by one in this time, without a limit.
const SLOW_ERA_US: i64 = 300_000_000;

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
    /// When the node reached this height or this grid, and the era of its last vote at that time.
    start: (LocalTime, Round),
    /// When it last raised that era.
    raise_time: LocalTime,
}

impl Voter {
    pub fn new(record: ChainedVoter<Digest>, now: LocalTime) -> Self {
        Self { record, start: (now, record.get_last_voted_round() >> Slot::BITS), raise_time: now }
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
    fn admits_round(&self, round: Round, tip: Option<&AttestedBlock>, slot: Slot, now: LocalTime) -> bool {
        round as Slot <= slot + 1 && round >> Slot::BITS <= self.get_max_era(tip, slot, now).into()
    }

    /// Returns the highest era in which this node signs a notarize vote.
    pub fn get_max_era(&self, tip: Option<&AttestedBlock>, slot: Slot, now: LocalTime) -> u16 {
        let (start_time, start_era) = self.start;
        let elapsed_us = (now - start_time).max(0);
        let spare_era_count = (2 + elapsed_us / FAST_ERA_US).min(FAST_ERA_COUNT) + elapsed_us / SLOW_ERA_US;
        u16::try_from(start_era + spare_era_count as Round).unwrap_or(u16::MAX).max(self.get_min_era(tip, slot))
    }

    /// Records a vote on `subject`, whose first block is at this voter's height. Returns whether the record changed.
    pub fn record_vote(
        &mut self,
        subject: &Subject,
        tip: Option<&AttestedBlock>,
        slot: Slot,
        now: LocalTime,
    ) -> Result<bool, Abstention> {
        let previous_record = self.record;
        let result = match subject {
            Subject::Renew if tip.is_some() => return Err(Abstention::HasNewerTip),
            Subject::Renew => Ok(()),
            &Subject::Notarize { round, .. } if !self.admits_round(round, tip, slot, now) => {
                // Other nodes may have voted in that era, and then no lower one has a quorum.
                if round >> Slot::BITS > self.get_max_era(tip, slot, now).into() && now - self.raise_time >= FAST_ERA_US
                {
                    (self.start.1, self.raise_time) = (self.start.1 + 2, now);
                }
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
        result.map(|()| self.record != previous_record).map_err(|refusal| match refusal {
            ChainRefusal::Vote(Refusal::Locked(_)) => Abstention::HasNewerTip,
            ChainRefusal::Vote(Refusal::StaleRound(_)) => {
                Abstention::Objection(Objection::StaleRound(self.get_min_era(tip, slot)))
            }
            ChainRefusal::OtherChild | ChainRefusal::CommitteeChange => Abstention::Objection(Objection::OtherChild),
        })
    }
}
