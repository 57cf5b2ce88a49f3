//! Checks each safety rule on one real node, through its frames and its disk. Each refusal is followed or preceded by
//! the nearest request that the node must accept.

mod absences;
mod batches;
mod blocks;
mod bounds;
mod catch_up;
mod confirmations;
mod diagnosis;
mod divergence;
mod harness;
mod liveness;
mod neighbor_lists;
mod persistence;
mod proofs;
mod short_rounds;
mod upgrade;
mod vote_record;
mod voting;

use slotledger_consensus::wire::{Objection, Progress};

const INELIGIBLE: Result<(), Progress> = Err(Progress::Refusing(Objection::Ineligible));
const OTHER_CHILD: Result<(), Progress> = Err(Progress::Refusing(Objection::OtherChild));
const STALE_ROUND: Result<(), Progress> = Err(Progress::Refusing(Objection::StaleRound(0)));

/// Asserts that the target refused, and offers a notarized block to the leader.
#[track_caller]
fn assert_locked(reply: Result<(), Progress>) {
    assert!(matches!(reply, Err(Progress::Ahead(_))), "{reply:?}");
}
