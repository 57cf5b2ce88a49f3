//! Decides whether this node is fit to lead (rules L4, L6 and L10).

use crate::election::lottery::PERIOD_SLOTS;
use crate::election::vacancy::Vacancy;
use crate::node::state::Node;
use crate::timing::Slot;
use crate::wire::Position;

/// A node takes part only while it hears this share of the owners. A small side of a partition does not.
const MIN_OWNER_PERCENT: usize = 24;
/// The least number of owners from which a node on a new grid infers that most members are on it.
const MIN_SAMPLE_OWNER_COUNT: usize = 16;
/// A node at an end of a valley makes a slow leader, so only this share of the nodes stands: those with the fewest weak links.
const ELIGIBLE_PERCENT: usize = 35;
const MAX_CANDIDATE_LAG_BLOCKS: u64 = 3;

impl Node {
    pub(in crate::node) fn hears_owners(&self, slot: Slot) -> bool {
        let peer_count = self.chain.ledger().committee().members().len() - 1;
        let heard_count = self.grid.peers.channel().count_recent_owners(slot) as usize;
        100 * heard_count * self.timing.node_count() >= MIN_OWNER_PERCENT * u64::BITS as usize * peer_count
            && !self.is_deaf(slot)
    }

    /// Returns whether this node has heard no owner for longer than a silence timeout.
    pub(in crate::node) fn is_deaf(&self, slot: Slot) -> bool {
        // Suspended depots leave their slots empty.
        let member_count = self.chain.ledger().committee().members().len();
        let window_slots =
            self.timing.get_silence_slots() * (self.timing.node_count() / member_count.max(1)).max(1) as Slot;
        window_slots <= u64::BITS && self.grid.peers.channel().count_recent_owners(slot + u64::BITS - window_slots) == 0
    }

    /// Returns whether this node was paused or cut off, and plans show that the others have gone on. Its view of the
    /// leases and of the confirmed height is then too old to decide that an election is due.
    pub(in crate::node) fn is_returning(&self) -> bool {
        let timeout_slots = self.timing.get_contested_term_slots();
        self.candidacy.absence().is_recent(self.get_slot(), timeout_slots)
            && self.is_lagging()
            && !self.is_lag_refuted()
    }

    /// Returns whether an honest owner has reported no later height since this node's absence. A plan's height is one
    /// member's word.
    fn is_lag_refuted(&self) -> bool {
        self.candidacy.absence().get_end().is_some_and(|end_slot| self.has_level_peers_since(end_slot))
    }

    /// Returns whether more than f members' heartbeats from `min_slot` on are at most one block ahead of this node.
    pub(super) fn has_level_peers_since(&self, min_slot: Slot) -> bool {
        let (committee, max_position) = (self.chain.ledger().committee(), Position::Chain(self.chain.height() + 1));
        let level_nodes = self.grid.peers.filter_nodes(committee.members(), |peer| {
            peer.progress.heartbeat_slot() >= min_slot
                && peer.progress.own_position().is_some_and(|position| position <= max_position)
        });
        level_nodes.len() > committee.max_faulty()
    }

    /// Returns whether a leader seems to run at a later height, whose certificates this node cannot verify. One
    /// member can fake that, but not the absence of heartbeats with this node's height.
    pub(in crate::node) fn is_left_behind(&self) -> bool {
        self.is_lagging() && 2 * self.count_peers_at_height() < self.chain.ledger().committee().max_faulty()
    }

    pub(in crate::node) fn count_weak_links(&self, slot: Slot) -> u8 {
        let min_slot = slot.saturating_sub(self.timing.get_offline_slots());
        u8::try_from(self.grid.peers.get_weak_nodes(self.chain.ledger().committee().members(), min_slot).len())
            .unwrap_or(u8::MAX)
    }

    /// Returns whether this node may lead. One that would do so badly waits for a few lotteries.
    pub(in crate::node) fn may_stand(&self, vacancy: &Vacancy, slot: Slot) -> bool {
        let members = self.chain.ledger().committee().members();
        let mut counts: Vec<_> =
            members.iter().filter_map(|node| self.grid.peers[node].link.weak_link_count()).collect();
        counts.sort_unstable();
        let max_count =
            counts.get(counts.len() * ELIGIBLE_PERCENT / 100).map_or(u8::MAX, |count| count.saturating_add(1));
        let matrix = self.grid.peers.matrix();
        let is_well_connected = match matrix.is_clearly_rugged() {
            true => !matrix.is_poorly_connected(members, 1.0),
            false => self.count_weak_links(slot) <= max_count,
        };
        let is_suitable = is_well_connected
            && !self.candidacy.is_resting(self.now)
            && self.candidacy.has_airtime()
            && !self.is_lagging()
            && !self.has_missed_plans();
        // A hostile leader can leave half of the honest nodes a few blocks behind. A candidate fetches those.
        let is_named = vacancy.standby == Some(self.signer.index)
            || self.grid.leadership.is_ordered(slot)
            || self.grid.leadership.find_reserved_delay(self.signer.index).is_some() && self.candidacy.has_airtime();
        let max_lag_blocks = if is_named { MAX_CANDIDATE_LAG_BLOCKS } else { 0 };
        // The coordinators' turns can use up the first lotteries, so a node at its duty cycle waits for more.
        let period_count = if self.candidacy.has_airtime() { 2 } else { 8 };
        (is_suitable || is_named || slot > vacancy.start + period_count * PERIOD_SLOTS)
            && self.is_member()
            && !self.is_returning()
            && !(self.grid.leadership.is_ordered(slot)
                && self.grid.leadership.was_busy_lately(slot)
                && self.is_left_behind())
            && self.network_height.confirmed_height() <= self.chain.height() + max_lag_blocks
            && self.mempool.recovery().may_lead(self.chain.ledger())
            && self.hears_enough_members(slot)
            // Its gateway reaches more members, and two remote candidates would not even hear each other.
            && !self.link.follows_sources()
    }

    /// Returns whether this node has heard a third of the members, or most owners since it has joined its grid.
    fn hears_enough_members(&self, slot: Slot) -> bool {
        let heard_count = self.get_heard_nodes(self.now).len();
        3 * heard_count > self.chain.ledger().committee().members().len()
            || heard_count > MIN_SAMPLE_OWNER_COUNT
                && 2 * heard_count as Slot > slot.saturating_sub(self.grid.start_slot)
    }
}
