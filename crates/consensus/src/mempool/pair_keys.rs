//! The keys with which a depot and a leader authenticate chunks (rule E1).

use std::collections::BTreeMap;

use slotledger_crypto::NodeIndex;

use crate::batch::PairKey;

/// The keys that this node shares with others. `None` inside stands for a running job.
#[derive(Default)]
pub struct PairKeys(BTreeMap<NodeIndex, Option<PairKey>>);

impl PairKeys {
    pub fn find_key(&self, peer: NodeIndex) -> Option<&PairKey> {
        self.0.get(&peer)?.as_ref()
    }

    /// Returns whether the key for `peer` must be derived: it is unknown, and either `is_urgent` or not on its way.
    pub fn start_derivation(&mut self, peer: NodeIndex, is_urgent: bool) -> bool {
        let is_needed = self.0.get(&peer).is_none_or(|key| key.is_none() && is_urgent);
        if is_needed {
            self.0.insert(peer, None);
        }
        is_needed
    }

    /// Keeps `key`, unless the committee has changed since its derivation started.
    pub fn finish_derivation(&mut self, peer: NodeIndex, key: PairKey) {
        self.0.entry(peer).and_modify(|known| *known = Some(key));
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }
}
