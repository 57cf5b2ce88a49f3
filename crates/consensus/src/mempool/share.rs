//! The share of a block that leaders state, as far as this depot obeys it (rule F2).

use slotledger_crypto::NodeIndex;

use crate::wire::{Grants, SizeClass};

/// A block with this many granted bytes confirms the share that its leader states.
const MIN_LIMITING_BLOCK_BYTES: usize = 6000;
/// The least share that a depot carries into a new leader's term, since the previous leader may have lied.
const MIN_CARRIED_SHARE_BYTES: usize = 64;
const MIN_GROWTH_BYTES: usize = 16;

#[derive(Default)]
pub struct StatedShare {
    /// The row bytes per unit of weight.
    size: Option<SizeClass>,
    /// The leader that has stated it.
    leader: Option<NodeIndex>,
    /// Whether a grant has been smaller than this depot's request since the share was first stated.
    is_limited: bool,
    /// Whether a block has been large since then. The share then outlives its leader.
    is_saturated: bool,
    /// The leader of the latest grants, until its next proposal or another leader's plan.
    granting_leader: Option<NodeIndex>,
}

impl StatedShare {
    /// Follows the `share` in a plan of `leader`. Under large blocks the leader has sized it for the refused entries.
    /// Otherwise it at most doubles per round, so that those do not all return at once.
    pub fn record_plan(&mut self, leader: NodeIndex, share: Option<SizeClass>, has_proposal: bool) {
        // The last leader may have lied. The new one's first grants come with its own share.
        if share.is_some() && self.leader.replace(leader) != Some(leader) || has_proposal && self.leader != Some(leader)
        {
            let min_size = SizeClass::round_up(MIN_CARRIED_SHARE_BYTES);
            self.size = self.get_confirmed_size().map(|size| size.max(min_size));
        }
        // A round without a new block drains no queue.
        let has_block = self.granting_leader.take_if(|known| has_proposal || *known != leader) == Some(leader);
        let is_growing = has_proposal && (has_block || !self.is_saturated);
        let grown_size =
            self.size.map(|size| SizeClass::round_up(size.to_bytes().max(MIN_GROWTH_BYTES) << u8::from(is_growing)));
        let max_size = grown_size.filter(|&size| size < SizeClass::MAX && !(self.is_saturated && share.is_some()));
        self.size = max_size.into_iter().chain(share).min();
        self.is_limited &= self.size.is_some();
        self.is_saturated &= self.size.is_some();
    }

    /// Records the `grants` of `leader`, and whether this depot's `is_short` of its request.
    pub fn record_grants(&mut self, leader: NodeIndex, grants: &Grants, is_short: bool) {
        self.is_limited |= self.size.is_some() && is_short;
        self.is_saturated |= self.size.is_some() && grants.count_bytes() >= MIN_LIMITING_BLOCK_BYTES;
        self.granting_leader = (!grants.depots.is_empty()).then_some(leader).or(self.granting_leader);
    }

    /// Returns the share, if a large block has confirmed it.
    pub fn get_confirmed_size(&self) -> Option<SizeClass> {
        self.size.filter(|_| self.is_saturated)
    }

    /// Returns the share, if no large block has confirmed it.
    pub fn get_unconfirmed_size(&self) -> Option<SizeClass> {
        self.size.filter(|_| !self.is_saturated)
    }

    /// Returns whether a grant has confirmed the share for this depot.
    pub fn is_limited(&self) -> bool {
        self.is_limited
    }

    /// Returns whether the latest grants may still become a block.
    pub fn has_open_grants(&self) -> bool {
        self.granting_leader.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the state after leader 1 has stated `share_bytes` and granted `grant_count` batches of the largest size.
    fn create_share(share_bytes: usize, grant_count: usize) -> StatedShare {
        let mut share = StatedShare::default();
        let (depots, sizes) = ((0..grant_count as NodeIndex).collect(), vec![SizeClass::MAX; grant_count]);
        share.record_plan(1, Some(SizeClass::round_up(share_bytes)), false);
        share.record_grants(1, &Grants { depots, sizes, ..Grants::default() }, false);
        share
    }

    #[test]
    fn only_a_share_that_a_large_block_has_confirmed_outlives_its_leader() {
        for (share_bytes, grant_count, expected) in [(101, 4, Some(101)), (6, 4, Some(67)), (101, 1, None)] {
            let mut share = create_share(share_bytes, grant_count);
            share.record_plan(2, None, true);
            assert_eq!(share.size.map(SizeClass::to_bytes), expected, "{share_bytes} bytes, {grant_count} grants");
            assert!(!share.has_open_grants());
        }
    }

    #[test]
    fn confirmed_share_that_no_plan_states_doubles_only_with_a_new_block() {
        let mut share = create_share(101, 4);
        let sizes = [(); 2].map(|()| {
            share.record_plan(1, None, true);
            share.get_confirmed_size().map(SizeClass::to_bytes)
        });
        assert_eq!(sizes, [Some(206); 2]);
        share.record_plan(1, Some(SizeClass::MAX_FINITE), false);
        assert_eq!(share.get_confirmed_size(), Some(SizeClass::MAX_FINITE), "a stated share holds at once");
    }
}
