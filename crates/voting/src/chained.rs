//! Chained voting: a finalize vote may name a child block.
//!
//! A certificate that names a child is that child's notarize quorum in [`CHAINED_ROUND`]. Two certificates at one
//! height share an honest signer, who names one child, so that round notarizes at most one block, as every other does.

use serde::{Deserialize, Serialize};

use crate::{Refusal, Round, Vote, Voter};

/// The round in which the parent's certificate notarizes a block. Nobody signs a notarize vote in it.
pub const CHAINED_ROUND: Round = 0;

/// The reason why a finalize vote that names a child is not allowed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ChainRefusal {
    /// The vote is not allowed without a child either.
    #[error(transparent)]
    Vote(#[from] Refusal),
    /// The voter has named another child at this height, in any round.
    #[error("the voter has already named another child at this height")]
    OtherChild,
    /// Another committee signs the next height, so this one cannot notarize a block for it.
    #[error("a vote on a block that changes the committee cannot name a child")]
    CommitteeChange,
}

/// One node's votes at one height. The caller syncs it to disk before it transmits a vote that it allowed, and
/// replaces it with the default when the height commits. A refused vote leaves it unchanged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ChainedVoter<Value> {
    voter: Voter<Value>,
    child: Option<Value>,
}

impl<Value> Default for ChainedVoter<Value> {
    fn default() -> Self {
        Self { voter: Voter::default(), child: None }
    }
}

/// Converts the record of voting state version 1. Its notarize vote and its lock stay in force.
impl<Value> From<Voter<Value>> for ChainedVoter<Value> {
    fn from(voter: Voter<Value>) -> Self {
        Self { voter, child: None }
    }
}

impl<Value: Copy + Eq> ChainedVoter<Value> {
    /// Records a notarize vote, as [`Voter::notarize`] does. It refuses [`CHAINED_ROUND`].
    pub fn notarize(&mut self, vote: Vote<Value>, notarized_round: Option<Round>) -> Result<(), Refusal> {
        self.voter.notarize(vote, notarized_round)
    }

    /// Records a finalize vote that names no child, and locks its value.
    ///
    /// The caller has verified that a quorum notarized `vote.value` in `vote.round`. In [`CHAINED_ROUND`], that quorum
    /// is a certificate of the parent that names `vote.value`.
    pub fn finalize(&mut self, vote: Vote<Value>) -> Result<(), Refusal> {
        self.voter.finalize(vote)
    }

    /// Records a finalize vote that names `child`, under the conditions of [`ChainedVoter::finalize`].
    ///
    /// The caller has executed `child` on `vote.value`. `changes_committee` is true if executing `vote.value` gives
    /// the next height other signers than this one.
    pub fn finalize_with_child(
        &mut self,
        vote: Vote<Value>,
        child: Value,
        changes_committee: bool,
    ) -> Result<(), ChainRefusal> {
        if changes_committee {
            return Err(ChainRefusal::CommitteeChange);
        }
        if self.child.is_some_and(|named_child| named_child != child) {
            return Err(ChainRefusal::OtherChild);
        }
        self.finalize(vote)?;
        self.child = Some(child);
        Ok(())
    }

    /// Makes the record cover a finalize vote with any child, unless [`ChainedVoter::finalize`] refuses `vote`.
    ///
    /// `unknown_child` must be no block's value. The result then allows only votes that every record allows which
    /// differs from this one by such a finalize vote, so a node can store it before it knows the child.
    pub fn reserve_finalize(&mut self, vote: Vote<Value>, unknown_child: Value) {
        if self.finalize(vote).is_ok() {
            self.child = Some(unknown_child);
        }
    }

    /// Returns the highest round in which the voter has voted, or 0.
    pub fn get_last_voted_round(&self) -> Round {
        self.voter.get_last_voted_round()
    }

    /// Returns the latest notarize vote.
    pub fn notarize_vote(&self) -> Option<Vote<Value>> {
        self.voter.notarize_vote
    }

    /// Returns the latest finalize vote.
    pub fn lock(&self) -> Option<Vote<Value>> {
        self.voter.lock
    }

    /// Returns the child that the voter has named at this height. Its parent need not be the locked value.
    pub fn child(&self) -> Option<Value> {
        self.child
    }
}
