//! Decides when this node needs or serves the cleartext proofs of later blocks (rules K8 and K9).

use slotledger_link::Demand;

use crate::catch_up::change_proofs::ProofFrame;
use crate::node::state::Node;
use crate::timing::Slot;
use crate::wire::encode;

/// While a ledger seems to run, proofs use the lent time of only one slot in this many.
const OPEN_SLOT_INTERVAL: Slot = 16;
/// A node that has received no frame for this long may be deaf, and must not disturb a running ledger.
const MAX_SILENCE_SLOTS: Slot = 30;

impl Node {
    /// Returns the height after which this node knows the committee.
    pub(in crate::node) fn get_proven_height(&self) -> u64 {
        self.chain.height().max(self.proof_receiver.get_proven_height())
    }

    /// Returns whether a cleartext proof shows a committed block that this node lacks.
    pub(in crate::node) fn has_proof_of_lag(&self) -> bool {
        self.proof_receiver.get_committed_height() > self.chain.height()
    }

    /// Returns the greatest height at which an unverified frame claims a rotation. Beyond beacons, only those count that
    /// can withhold an early vote.
    pub(in crate::node) fn get_claimed_rotation(&self) -> u64 {
        let height = if self.mempool.is_recovered() { 0 } else { self.proof_receiver.claimed_height() };
        self.link.get_claimed_epoch(self.now).max(height)
    }

    /// Returns whether a beacon has recently claimed a rotation that this node can neither prove nor fetch.
    fn needs_proofs(&self) -> bool {
        let progress_time = self.health.quorum_time().max(self.health.commit_time());
        // A node that has verified the beacons of a later key first needs its windows to ask for that key (rule K3).
        let timeout_slots = match self.link.is_key_missing() {
            true => 2 * self.timing.get_offline_slots(),
            false => self.timing.get_entry_timeout_slots() / 2,
        };
        // An installed committee verifies the plans without a proof, until the members switch to a later link key.
        let reads_plans =
            self.schedule().is_some() && !self.has_missed_plans() && !self.link.is_other_setting_claimed(self.now);
        self.get_claimed_rotation() > self.get_proven_height()
            && self.count_slots_since(progress_time) > timeout_slots
            && self.state_sync.get_request(self.now).is_none()
            && !(self.committee_trust.is_installed && reads_plans)
    }

    /// Returns whether the wait for a proof has ended, and the node hears enough members that a quorum may form.
    fn may_elect_early(&self) -> bool {
        let ledger = self.chain.ledger();
        !self.mempool.is_recovered()
            && self.mempool.recovery().may_vote(ledger)
            && self.get_heard_nodes(self.now).len() > ledger.committee().max_faulty() / 2 + 1
    }

    /// Returns the cleartext body for this node's owner window in `slot`, in place of a frame with `demand`. Beacons and
    /// key grants keep the first two of every four slots.
    pub(in crate::node) fn build_proof_body(&self, slot: Slot, demand: Demand) -> Option<Vec<u8>> {
        let may_serve = if demand == Demand::Urgent { slot % 8 == 3 } else { slot % 4 >= 2 };
        let request = ProofFrame::Request(self.signer.index, self.get_proven_height());
        let symbol = may_serve.then(|| self.proof_server.build_frame(&self.chain, slot)).flatten();
        // A candidate stands only if it hears enough owners, and a request does not count as an owner's frame.
        let interval_slots = if self.may_elect_early() { 32 } else { 4 };
        symbol.or((slot % interval_slots == 3 && self.needs_proofs()).then_some(request)).map(|frame| encode(&frame))
    }

    /// Returns whether a proof in the lent time of `slot` would probably destroy a frame of a running leader's plan. That
    /// time is in use under this node's key, or a beacon claims a later rotation. Both can be faked, so a few slots stay open.
    pub(in crate::node) fn must_yield_lent_time(&self, slot: Slot) -> bool {
        let is_running = self.grid.leadership.is_busy(self.get_grid_time())
            || self.link.get_claimed_epoch(self.now) > self.chain.height();
        is_running && !slot.is_multiple_of(OPEN_SLOT_INTERVAL)
    }

    pub(in crate::node) fn may_be_deaf(&self) -> bool {
        self.count_slots_since(self.health.reception_time()) > self.scale_owner_slots(MAX_SILENCE_SLOTS)
    }
}
