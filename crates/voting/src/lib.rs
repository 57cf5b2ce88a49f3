//! The voting rules for one height. They decide what a node may sign, and they alone keep the ledger from forking.
//!
//! The rules see rounds and values. They know nothing of leaders, signatures, time or the radio, so safety cannot
//! depend on any of these. Rule numbers refer to `docs/protocol.md`.

mod chained;

use serde::{Deserialize, Serialize};

pub use self::chained::{CHAINED_ROUND, ChainRefusal, ChainedVoter};

/// Numbers the proposals at one height. Round 0 is [`CHAINED_ROUND`].
pub type Round = u64;

/// A vote in one round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Vote<Value> {
    /// The round.
    pub round: Round,
    /// The value voted for.
    pub value: Value,
}

/// The reason why a vote is not allowed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// The voter has voted in a later round, or for another value in this one.
    #[error("the voter has already voted in round {0}")]
    StaleRound(Round),
    /// The voter finalized another value, and the proposal shows no later notarization.
    #[error("the voter is locked on another value since round {0}")]
    Locked(Round),
}

/// One node's votes at one height. The caller syncs it to disk before it transmits a vote that it allowed (rule V6).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Voter<Value> {
    notarize_vote: Option<Vote<Value>>,
    lock: Option<Vote<Value>>,
}

impl<Value> Default for Voter<Value> {
    fn default() -> Self {
        Self { notarize_vote: None, lock: None }
    }
}

impl<Value: Copy + Eq> Voter<Value> {
    /// Records a notarize vote, if rules V1 and V2 allow it. Repeating the latest vote is allowed.
    ///
    /// `notarized_round` is a round in which the caller has verified that a quorum notarized the same value.
    pub fn notarize(&mut self, vote: Vote<Value>, notarized_round: Option<Round>) -> Result<(), Refusal> {
        let last_round = self.get_last_voted_round();
        let is_repeat = vote.round == last_round && self.notarize_vote == Some(vote);
        if is_repeat {
            return Ok(());
        }
        if vote.round <= last_round {
            return Err(Refusal::StaleRound(last_round));
        }
        if let Some(lock) = self.lock
            && lock.value != vote.value
            && notarized_round.is_none_or(|round| round <= lock.round)
        {
            return Err(Refusal::Locked(lock.round));
        }
        self.notarize_vote = Some(vote);
        Ok(())
    }

    /// Records a finalize vote and locks its value, if rule V3 allows it.
    ///
    /// The caller has verified that a quorum notarized `vote.value` in `vote.round`.
    pub fn finalize(&mut self, vote: Vote<Value>) -> Result<(), Refusal> {
        let last_round = self.get_last_voted_round();
        if vote.round < last_round {
            return Err(Refusal::StaleRound(last_round));
        }
        self.lock = Some(vote);

        Ok(())
    }

    /// Returns the highest round in which the voter has voted, or 0.
    pub fn get_last_voted_round(&self) -> Round {
        [self.notarize_vote, self.lock].iter().flatten().map(|vote| vote.round).max().unwrap_or(0)
    }
}
