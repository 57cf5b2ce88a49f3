//! Finds the authorized operations in a chain's blocks, without executing them.

use std::collections::HashMap;

use slotledger_crypto::NodeIndex;

use crate::{
    Fragment, Ledger, Operation, OperationResult,
    admin::{AdminMessage, Bundle, Proposal},
    state::{BundleRecord, DroppedUndoing, ScheduledBundle},
};

/// A height and an index in that block.
pub type EntryTime = (u64, usize);

/// The operations that one entry has applied or scheduled.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Authorization {
    /// The operations, without those of a bundle that were dropped at once or with its first. It is empty while a bundle waits.
    pub proposals: Vec<Proposal>,
    /// Whether the entry is about a [`Bundle`].
    pub is_bundle: bool,
    /// The nonces of the scheduled `undo_depots` among `proposals` that the ledger has dropped.
    pub dropped_nonces: Vec<u64>,
}

impl Authorization {
    fn new(ledger: &Ledger, proposals: Vec<Proposal>, is_bundle: bool) -> Self {
        let is_dropped = |&nonce: &u64| {
            let mut results = ledger.state.scan::<OperationResult>(0..=u64::MAX);
            ledger.state.get::<DroppedUndoing>(nonce).is_some()
                || results.any(|(_, result)| result.nonce == nonce && result.error.is_some())
        };
        let undoings = proposals.iter().filter(|it| matches!(it.operation, Operation::UndoDepots { .. }));
        let dropped_nonces = undoings.map(|proposal| proposal.nonce).filter(is_dropped).collect();
        Self { proposals, is_bundle, dropped_nonces }
    }

    /// Iterates over the proposals without those of `dropped_nonces`.
    pub fn iter_standing_proposals(&self) -> impl Iterator<Item = &Proposal> {
        self.proposals.iter().filter(|proposal| !self.dropped_nonces.contains(&proposal.nonce))
    }
}

/// Reassembles the applied `admin` entries of a chain.
#[derive(Default)]
pub struct OperationLog {
    /// By depot, the fragments of its incomplete message.
    fragments: HashMap<NodeIndex, Vec<Vec<u8>>>,
    /// By publisher and tag, the bodies of the publications that may still wait.
    bodies: HashMap<(NodeIndex, u64), Vec<u8>>,
}

impl OperationLog {
    /// Adds the next applied `fragment`, which `depot` committed at `time`. `ledger` is any state from that height on.
    pub fn add_fragment(
        &mut self,
        ledger: &Ledger,
        time: EntryTime,
        depot: NodeIndex,
        fragment: &Fragment,
    ) -> Option<Authorization> {
        let bytes = self.join_fragments(depot, fragment)?;
        let record = ledger.state.get::<BundleRecord>((time.0, time.1 as u32));
        let body = match AdminMessage::decode(&bytes).ok()? {
            AdminMessage::SignedProposal { body, .. } => {
                return Some(Authorization::new(ledger, vec![Proposal::from_body(body).ok()?], false));
            }
            AdminMessage::Readiness(_) => return None,
            AdminMessage::SignedBundle { body, .. } => Some(body.to_vec()),
            AdminMessage::Publication { tag, body } => self.bodies.insert((depot, tag), body.to_vec()).and(None),
            AdminMessage::Withdrawal { tag } => self.bodies.remove(&(depot, tag)).and(None),
            AdminMessage::Approval(it) => record.as_ref().and_then(|_| self.bodies.remove(&(it.publisher, it.tag))),
        };
        let mut proposals = Vec::new();
        if let Some((body, BundleRecord { first_nonce, dropped_nonces })) = body.zip(record) {
            proposals = Bundle::from_body(&body).ok()?.to_proposals(first_nonce);
            proposals.retain(|proposal| !dropped_nonces.contains(&proposal.nonce));
            if ledger.state.get::<ScheduledBundle>(first_nonce).is_some_and(|bundle| bundle.is_dropped) {
                proposals.truncate(1);
            }
        }
        Some(Authorization::new(ledger, proposals, true))
    }

    /// Returns the message that `fragment` completes.
    fn join_fragments(&mut self, depot: NodeIndex, fragment: &Fragment) -> Option<Vec<u8>> {
        if fragment.last_index == 0 {
            return Some(fragment.data.clone());
        }
        let fragments = self.fragments.entry(depot).or_default();
        fragments.truncate(fragment.index.into());
        fragments.push(fragment.data.clone());
        (fragment.index == fragment.last_index).then(|| fragments.concat())
    }
}
