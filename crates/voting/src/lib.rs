//! The voting rules for one height. They decide what a node may sign, and they alone keep the ledger from forking.
//!
//! The rules see rounds and values. They know nothing of leaders, signatures, time or the radio, so safety cannot
//! depend on any of these. Rule numbers refer to `docs/protocol.md`.

use serde::{Deserialize, Serialize};

/// Numbers the proposals at one height. Round 0 is never voted in.
pub type Round = u64;

/// The most by which one proposal may raise a voter's highest round. Without a limit, a hostile leader could use up
/// all rounds with one proposal (rule V4).
pub const MAX_ROUND_STEP: Round = 1 << 16;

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
    /// The round is more than [`MAX_ROUND_STEP`] above any that the voter has seen.
    #[error("the round is more than {MAX_ROUND_STEP} above the voter's highest round")]
    RoundTooHigh,
}

/// One node's votes at one height. The caller syncs it to disk before it transmits a vote that it allowed (rule V5).
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Voter<Value> {
    notarize_vote: Option<Vote<Value>>,
    lock: Option<Vote<Value>>,
    highest_round: Round,
}

impl<Value> Default for Voter<Value> {
    fn default() -> Self {
        Self { notarize_vote: None, lock: None, highest_round: 0 }
    }
}

impl<Value: Copy + Eq> Voter<Value> {
    /// Records a notarize vote, if rules V1, V2 and V4 allow it. Repeating the latest vote is allowed.
    ///
    /// `notarized_round` is a round in which the caller has verified that a quorum notarized the same value.
    pub fn notarize(&mut self, vote: Vote<Value>, notarized_round: Option<Round>) -> Result<(), Refusal> {
        let is_too_high = vote.round > self.highest_round.saturating_add(MAX_ROUND_STEP);
        self.observe_round(vote.round);
        if is_too_high {
            return Err(Refusal::RoundTooHigh);
        }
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
        self.highest_round = self.highest_round.max(vote.round);
        Ok(())
    }

    /// Raises the highest round toward `round`, which may be a lie, by at most [`MAX_ROUND_STEP`].
    pub fn observe_round(&mut self, round: Round) {
        self.highest_round = round.clamp(self.highest_round, self.highest_round.saturating_add(MAX_ROUND_STEP));
    }

    /// Returns the highest round that the voter has seen. A leader proposes above it.
    pub fn highest_round(&self) -> Round {
        self.highest_round
    }

    fn get_last_voted_round(&self) -> Round {
        [self.notarize_vote, self.lock].iter().flatten().map(|vote| vote.round).max().unwrap_or(0)
    }
}
