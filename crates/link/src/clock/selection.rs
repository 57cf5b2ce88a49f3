//! Decides whether a node moves to another grid (rules T6 to T8).

use slotledger_crypto::NodeSet;

use super::grid_table::{Census, GridTable};

use crate::membership::Membership;

/// A replayed frame is at least this late: it must be received, and handed to a radio.
pub const MIN_REPLAY_DELAY_US: i64 = slotledger_radio::MIN_LEAD_US;
/// Owner frames of two grids that are less than this apart overlap.
const MAX_DRIFT_US: i64 = 2_400;
/// A grid with at most this many members, and at most f, is *small*.
const MAX_SMALL_SUPPORT: usize = 8;
/// One member can forge the owner frames of all, so a grid's support is at most this many members per signer.
const MAX_SUPPORT_PER_SIGNER: usize = 24;

/// The node's relation to its own grid.
#[derive(Clone, Copy, Debug, Default)]
pub struct Standing {
    pub is_synchronized: bool,
    pub has_recent_quorum: bool,
    /// Whether the grid ever had a majority of the members, with more than f signers.
    pub had_majority: bool,
    pub is_quorum_overdue: bool,
}

pub fn get_small_support(membership: &Membership) -> usize {
    MAX_SMALL_SUPPORT.min(membership.max_faulty)
}

/// Returns whether two grids differ by so little that neither can be a recording of the other.
pub fn are_near(first: &Census, second: &Census) -> bool {
    (first.grid_us - second.grid_us).abs() < MIN_REPLAY_DELAY_US
}

/// Removes the members from `other` whose frames may be forged or replayed (T7). A forger lacks their signatures. A
/// recording is earlier than `own`, and has signers beyond the node's range, which `neighbors` omits.
pub fn discard_unproven_members(other: &mut Census, own: &Census, neighbors: NodeSet) {
    let members = match own.grid_us - other.grid_us {
        MIN_REPLAY_DELAY_US.. => other.past_signers.intersection(&neighbors),
        lead_us if lead_us <= -MIN_REPLAY_DELAY_US => other.past_signers,
        _ => return,
    };
    let Census { recent, present, signers, repeated_signers, past_signers, .. } = other;
    for nodes in [recent, present, signers, repeated_signers, past_signers] {
        *nodes = nodes.intersection(&members);
    }
}

/// Returns the grid that ranks highest, if that is not `own` (T6).
pub fn find_better_grid<'a>(
    table: &GridTable,
    now_us: i64,
    own: &Census,
    standing: Standing,
    others: &'a [Census],
) -> Option<&'a Census> {
    let membership = &table.membership;
    let get_support = |recent_count: usize, signer_count| recent_count.min(MAX_SUPPORT_PER_SIGNER * signer_count);
    // Among small grids the later one wins, unless liars have exploited that.
    let spent_count = membership.members.len() - table.count_unspent(now_us, membership.members);
    let is_started = standing.is_synchronized && own.recent.len() >= 2;
    let min_support = if is_started { 0 } else { get_small_support(membership).saturating_sub(spent_count) };
    // While the first rotation is counted, liars can lead by chance.
    let margin = if is_started { get_small_support(membership) / 2 } else { 0 };
    let get_rank = |support: usize, census: &Census| (support.max(min_support), census.grid_us);
    let is_near = |other: &Census| are_near(other, own);
    // T7
    let is_established = |other: &Census| {
        let is_proven = standing.has_recent_quorum
            || membership.is_majority(own.signers.len() + 1)
            || (standing.had_majority && !is_near(other));
        is_proven && !standing.is_quorum_overdue && own.recent.len() > membership.max_faulty / 4
    };
    let rank_grid = |other: &'a Census| {
        // T9: a member that is heard on both grids counts for the later one, because the earlier may be a recording.
        let (own_members, other_members) = if is_near(other) {
            (own.recent, other.recent)
        } else if other.grid_us > own.grid_us {
            let may_be_original = other.past_signers.intersection(&own.present).len() > 1;
            (if may_be_original { own.recent.difference(&other.present) } else { own.recent }, other.recent)
        } else {
            (own.recent, other.recent.difference(&own.present))
        };
        let own_support = get_support(own_members.len(), own.signers.len()) + usize::from(standing.is_synchronized);
        let support =
            get_support(table.count_unspent(now_us, other_members), table.count_unspent(now_us, other.past_signers));
        // Without a quorum the nodes merge forward (T8), so a step back needs a clear lead.
        let own_support =
            own_support + if standing.is_quorum_overdue && other.grid_us < own.grid_us { own_support / 2 } else { 0 };
        let rank = get_rank(support, other);
        (support > 0 && rank > get_rank(own_support + margin, own)).then_some((rank, other))
    };
    // Where links are dead, a recording has more members than the node hears directly.
    let candidates = others
        .iter()
        .filter(|other| !standing.has_recent_quorum || own.grid_us - other.grid_us < MIN_REPLAY_DELAY_US)
        .filter(|other| !is_established(other) || count_proven_signers(membership, own, other) > membership.max_faulty);
    let best = candidates.filter_map(rank_grid).max_by_key(|(rank, _)| *rank).map(|(_, other)| other);
    (best.or_else(|| find_drifted_grid(table, now_us, own, others)))
        .or_else(|| find_latest_grid(table, now_us, own, others).filter(|_| standing.is_quorum_overdue))
}

/// Returns a grid that has drifted from `own` in a partition, if it has more than f members and is later or much larger.
/// A quorum can form across such grids, so T7 does not apply. Forging that many frames would jam the own grid.
fn find_drifted_grid<'a>(table: &GridTable, now_us: i64, own: &Census, others: &'a [Census]) -> Option<&'a Census> {
    others.iter().find(|other| {
        (other.grid_us - own.grid_us).abs() < MAX_DRIFT_US
            && table.count_unspent(now_us, other.present) > table.membership.max_faulty
            && other.signers.len() > get_small_support(&table.membership)
            && (other.grid_us > own.grid_us || 2 * other.recent.len() > 3 * own.recent.len())
    })
}

/// Returns the latest grid with more than f / 3 unspent signers (T8). Liars alone can offer one, but at most three times
/// before they are spent. A node that may be nearly alone with liars also adds up the signers of several grids.
fn find_latest_grid<'a>(table: &GridTable, now_us: i64, own: &Census, others: &'a [Census]) -> Option<&'a Census> {
    let count_signers = |other: &Census| table.count_unspent(now_us, other.signers);
    let later_grids = others.iter().filter(|other| other.grid_us > own.grid_us && count_signers(other) > 0);
    let signer_count: usize = later_grids.clone().map(count_signers).sum();
    let is_enough = |count| 3 * count > table.membership.max_faulty;
    let may_be_alone = own.present.len() <= table.membership.max_faulty + get_small_support(&table.membership);
    let large_grid =
        later_grids.clone().filter(|other| is_enough(count_signers(other))).max_by_key(|other| other.grid_us);
    large_grid.or_else(|| {
        later_grids
            .max_by_key(|other| (count_signers(other), other.grid_us))
            .filter(|_| may_be_alone && is_enough(signer_count))
    })
}

/// Counts the signers of `other`, without those that have probably returned to `own`, or whose beacons may be recordings.
fn count_proven_signers(membership: &Membership, own: &Census, other: &Census) -> usize {
    let absent_signers = other.signers.difference(&own.present);
    let may_be_replayed =
        own.grid_us - other.grid_us >= MIN_REPLAY_DELAY_US && own.signers.len() > membership.max_faulty;
    if may_be_replayed { absent_signers.len() } else { absent_signers.union(&other.repeated_signers).len() }
}

/// Returns the grid to merge into, if signatures prove that an honest member is on another grid (T8). The own grid's
/// support does not count, because liars can support every side of a split.
pub fn find_merge_target<'a>(membership: &Membership, own: &Census, others: &'a [Census]) -> Option<&'a Census> {
    let count_signers = |other| count_proven_signers(membership, own, other);
    let mut later_grids: Vec<_> = others.iter().filter(|other| other.grid_us > own.grid_us).collect();
    later_grids.sort_by_key(|other| std::cmp::Reverse(other.grid_us));
    let mut signer_count = 0;
    let later_target = later_grids.into_iter().find(|other| {
        signer_count += count_signers(other);
        signer_count > membership.max_faulty
    });
    later_target.or_else(|| others.iter().find(|other| count_signers(other) > membership.max_faulty))
}

/// Returns whether more than f members seem to be on other grids.
pub fn is_split_suspected(membership: &Membership, own: &Census, others: &[Census]) -> bool {
    let elsewhere = others.iter().fold(NodeSet::new(), |members, other| members.union(&other.present));
    elsewhere.difference(&own.present).len() > membership.max_faulty
}
