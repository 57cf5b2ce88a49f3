//! Whether the other depots may be far ahead of a node that has caught up since it started.

use slotledger_core_api::{PeerProblem, PeerStatus, State, Status};
use slotledger_ledger::Ledger;

use crate::view::StaleReason;

/// When a link returns, a peer is heard before its height is. So a lag lasts this much longer, unless blocks commit.
const LAG_EXTENSION_US: i64 = 6_000_000;
/// A peer that is further behind may have lost the blocks that it signed.
const MAX_PEER_LAG_BLOCKS: u64 = 2;
/// A node that lacks no more verified blocks than this may be only a round or two late.
const MAX_OWN_LAG_BLOCKS: u64 = 4;
/// The time within which it must then get them.
const OWN_LAG_TIMEOUT_US: i64 = 6_000_000;

#[derive(Default)]
pub(crate) struct LagMonitor {
    /// The last lag that a status showed, and its monotonic time.
    last_lag: Option<(StaleReason, i64)>,
    /// The first verified height that the node still lacks, and the monotonic time at which it learned of it.
    awaited_height: Option<(u64, i64)>,
    /// The monotonic time since which every status has shown a lag.
    lag_start_us: Option<i64>,
    /// The node's height at the last status, if that showed a stall.
    stalled_height: Option<u64>,
}

impl LagMonitor {
    pub fn find_reason(&mut self, ledger: &Ledger, status: &Status, now_us: i64) -> Option<StaleReason> {
        let is_behind = self.update_awaited_height(ledger.height(), status.verified_height, now_us);
        let is_stalled =
            matches!(status.state, State::NoQuorum | State::Electing | State::Stalled) && status.local_fault.is_none();
        let earlier_height = std::mem::replace(&mut self.stalled_height, is_stalled.then_some(ledger.height()));
        let lag_duration_us = self.lag_start_us.map(|time_us| now_us - time_us);
        let reason = match status.state {
            _ if status.is_resuming || is_behind => StaleReason::Lagging,
            State::CatchingUp => StaleReason::Lagging,
            State::Synchronizing => StaleReason::CutOff,
            _ if is_stalled && is_cut_off(ledger, status, lag_duration_us) => StaleReason::CutOff,
            // A block that arrives during a stall has committed earlier, and more may follow it.
            _ if is_stalled && earlier_height.is_some_and(|height| height < ledger.height()) => StaleReason::Lagging,
            _ => {
                let lag = self.last_lag.filter(|(_, time_us)| is_stalled && now_us - time_us < LAG_EXTENSION_US);
                self.lag_start_us = self.lag_start_us.filter(|_| lag.is_some());
                return lag.map(|(reason, _)| reason);
            }
        };
        self.last_lag = Some((reason, now_us));
        self.lag_start_us.get_or_insert(now_us);
        Some(reason)
    }

    /// Returns whether a node at `height` lacks many blocks up to `verified_height`, or has lacked one for long.
    fn update_awaited_height(&mut self, height: u64, verified_height: u64, now_us: i64) -> bool {
        let earlier_height = self.awaited_height.filter(|&(awaited_height, _)| awaited_height > height);
        self.awaited_height = (verified_height > height).then(|| earlier_height.unwrap_or((verified_height, now_us)));
        verified_height > height + MAX_OWN_LAG_BLOCKS
            || self.awaited_height.is_some_and(|(_, time_us)| now_us - time_us >= OWN_LAG_TIMEOUT_US)
    }
}

/// Returns whether the members that are not known to lack later blocks could form a quorum.
///
/// A peer's reply to a plan shows only its least height. So during a lag of `lag_duration_us`, a peer also needs a
/// heartbeat from that time.
fn is_cut_off(ledger: &Ledger, status: &Status, lag_duration_us: Option<i64>) -> bool {
    let (committee, heights) =
        (ledger.committee(), ledger.height().saturating_sub(MAX_PEER_LAG_BLOCKS)..=ledger.height());
    let is_level = |peer: &&PeerStatus| {
        status.heard_nodes.contains(peer.depot)
            && peer.problem != Some(PeerProblem::DiskLost)
            && peer.height.is_some_and(|height| heights.contains(&height))
            && lag_duration_us.is_none_or(|duration_us| {
                peer.heartbeat.is_some_and(|(height, age_us)| heights.contains(&height) && age_us <= duration_us)
            })
    };
    let level_count = status.peers.iter().filter(is_level).count() + 1;
    committee.members().len() >= committee.quorum() + level_count
}
