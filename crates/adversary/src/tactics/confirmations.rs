//! Attacks on the authentication of unsigned batches (rules B2 to B4).

use rand::Rng;
use slotledger_consensus::batch::OfferedBatch;
use slotledger_consensus::schedule::Duty;
use slotledger_consensus::wire::{Frame, Motion, Proposal, Votes};
use slotledger_crypto::{Aggregate, Signature};
use slotledger_ledger::{Batch, Ledger};

use super::entries::create_receipt;
use super::{Coalition, Context, LeaderContext, Tactic, Turn};

/// Up to this many depots without a vote count as the cause of an amendment.
const VICTIM_COUNT: usize = 4;

/// As leader, proposes unsigned batches in the names of the busiest depots that are not blamed yet. They cannot vote for
/// that block.
pub struct ForgeBatches;

impl Tactic for ForgeBatches {
    fn edit_batches(
        &mut self,
        context: &LeaderContext,
        coalition: &mut Coalition,
        parent: &Ledger,
        batches: &mut Vec<OfferedBatch>,
    ) {
        let is_unblamed = |&&depot: &&_| context.peers[depot].reputation.signing_end() <= context.start.slot();
        for &depot in coalition.busiest_depots().iter().filter(is_unblamed).take(VICTIM_COUNT) {
            let batch = Batch { depot, entries: vec![create_receipt(1)] };
            batches.retain(|offer| offer.batch.depot != depot);
            batches.push(OfferedBatch { batch, first_sequence: parent.get_next_sequence(depot), signature: None });
        }
    }
}

/// As leader, alters the attestation in each amendment so that it seems to authenticate every batch.
#[derive(Default)]
pub struct ForgeConfirmations {
    /// The last confirmation of an honest depot, which covers another batch.
    recorded_signature: Option<Signature>,
}

impl Tactic for ForgeConfirmations {
    fn observe_frame(&mut self, context: &mut Context, decode: &dyn Fn() -> Option<Turn>) {
        let Some(schedule) = context.node.schedule().filter(|_| context.is_leading()) else { return };
        if let Some(turn) = decode()
            && let (Some(Duty::Chunk(index)), Some(Frame::Chunk(data))) = (turn.duty, turn.get_frame())
            && schedule.chunks[usize::from(index)].is_confirmation
            && let Some(signature) = data.get(1..).and_then(<[u8]>::first_chunk)
        {
            self.recorded_signature = Some(Signature(*signature));
        }
    }

    fn edit_proposal(&mut self, _: &LeaderContext, coalition: &mut Coalition, proposal: &mut Proposal) {
        let Motion::Amend(_, _, attestation) = &mut proposal.motion else { return };
        let (missing_depots, signers) =
            (attestation.get_missing_depots(), attestation.required.difference(&attestation.votes.signers));
        match coalition.rng.random_range(0..4) {
            _ if missing_depots.is_empty() => {}
            0 => attestation.required = attestation.required.difference(&missing_depots),
            1 => attestation.votes.signers = attestation.votes.signers.union(&missing_depots),
            _ => {
                let signature = self.recorded_signature.unwrap_or_else(|| coalition.sign(&[]));
                attestation.confirmations = Some(Votes(Aggregate { signers, signature }));
            }
        }
    }
}
