//! Finds the authorized operations in a chain's blocks, without executing them.

use std::collections::HashMap;

use slotledger_crypto::NodeIndex;

use super::{Bundle, Proposal, message::AdminMessage};
use crate::{EntryTime, Fragment, Ledger, state::BundleRecord};

/// The operations that one entry has applied or scheduled.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Authorization {
    /// The operations, without those of a bundle that were dropped at once.
    pub proposals: Vec<Proposal>,
    /// Whether they come from a [`Bundle`].
    pub is_bundle: bool,
}

/// Reassembles the applied `admin` entries of a chain.
#[derive(Default)]
pub struct OperationLog {
    /// By depot, the fragments of its incomplete message.
    fragments: HashMap<NodeIndex, Vec<Vec<u8>>>,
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
        let fragments = self.fragments.entry(depot).or_default();
        fragments.truncate(fragment.index.into());
        fragments.push(fragment.data.clone());
        let bytes = (fragment.index == fragment.last_index).then(|| fragments.concat())?;
        let body = match AdminMessage::decode(&bytes).ok()? {
            AdminMessage::SignedProposal { body, .. } => {
                return Some(Authorization { proposals: vec![Proposal::from_body(body).ok()?], is_bundle: false });
            }
            AdminMessage::SignedBundle { body, .. } => body,
        };
        let BundleRecord { first_nonce, dropped_nonces } = ledger.state.get((time.0, time.1 as u32))?;
        let mut proposals = Bundle::from_body(body).ok()?.to_proposals(first_nonce);
        proposals.retain(|proposal| !dropped_nonces.contains(&proposal.nonce));
        Some(Authorization { proposals, is_bundle: true })
    }
}
