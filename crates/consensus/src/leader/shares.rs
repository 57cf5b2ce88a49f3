//! The limits on each depot's grant in one round, and the share that the leader states for new entries (rules F1 and F2).

use std::collections::BTreeMap;

use slotledger_crypto::NodeIndex;
use slotledger_ledger::Ledger;

use super::budget::{BlockBudget, Request, Share, compute_fair_share};
use super::context::Context;
use crate::wire::SizeClass;

/// What the depots whose backlog has no end may take together. An amount that grew with the duration of the last poll
/// would lengthen the next.
const SURPLUS_BYTES: usize = 500;
/// The offline backlogs may together take what the other depots leave of a block's target, and at least one part in this many.
const MIN_OFFLINE_DIVISOR: usize = 5;
/// In a block that is shared in proportion to the requests, each request counts for this much more.
const PROPORTIONAL_OFFSET_BYTES: usize = 20;

/// What a depot's request stands for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Backlog {
    /// The entries that it has accepted lately.
    Finite,
    /// The entries of its offline counter.
    Offline,
    /// More than the queue of an honest node holds, or nearly the limit of its work debt. A lost report does not end that.
    Endless,
}

fn classify_backlog(context: &Context, depot: NodeIndex) -> Backlog {
    let peer = &context.peers[depot];
    let is_largest = peer.progress.report().request == SizeClass::MAX
        || context.peers.estimate_request_bytes(depot) >= SizeClass::MAX.to_bytes();
    match context.chain.view().get_tip_ledger().is_near_work_limit(depot) {
        false if peer.demand.has_offline_backlog() => Backlog::Offline,
        false if !is_largest => Backlog::Finite,
        _ => Backlog::Endless,
    }
}

/// Returns a function from a depot to its weight in a child of `parent`. On a full channel, large entries need more than
/// an equal share for the guaranteed rate (rule F5).
pub fn create_weight_function<'a>(context: &Context, parent: &'a Ledger) -> impl Fn(NodeIndex) -> usize + use<'a> {
    let is_full = context.mempool.share().get_confirmed_size().is_some();
    let factor = if is_full { context.peers.compute_large_entry_factor(parent) } else { 1 };
    let depots = context.peers.list_large_entry_depots(parent);
    move |depot| usize::from(parent.committee().get_weight(depot)) * if depots.contains(depot) { factor } else { 1 }
}

/// Returns the bytes of `budget` for the offline backlogs, beside the `finite_bytes` of the other depots (rule F4).
///
/// The tags may be false, so those bytes delay the latest block only while its entries are young. A failed leader or the
/// service to laggards then shrinks the next block, and the other depots' entries keep the time for a further fault.
fn compute_offline_bytes(context: &Context, budget: &BlockBudget, finite_bytes: usize) -> usize {
    let end_slot = context.peers.rounds().get_backlog_time().slot() + context.timing.get_short_term_slots() / 2;
    let slack_bytes = (end_slot.saturating_sub(context.start.slot()) as f32 / budget.byte_slots) as usize;
    budget.target_bytes.min(slack_bytes).saturating_sub(finite_bytes).max(budget.target_bytes / MIN_OFFLINE_DIVISOR)
}

/// The shares of one round, in bytes per unit of weight.
#[derive(Default)]
pub struct Shares {
    /// The limit if a few depots ask for far more than the others.
    tail: Option<Share>,
    /// The limit of the depots whose backlog has no end.
    surplus: Share,
    /// The limit of the depots with an offline backlog.
    offline: Option<Share>,
    /// What the previous block had no room for. These entries are the oldest, so they go first.
    leftover_bytes: BTreeMap<NodeIndex, usize>,
    /// The same for this block.
    next_leftover_bytes: BTreeMap<NodeIndex, usize>,
    /// The limit on the rest, if the requests exceed the block's budget.
    cap: Option<Share>,
    /// Whether the weight for `cap` is a depot's request. Requests that have grown for the same time then lose the same
    /// fraction, which holds their newest entries. Requests can be false, so this holds only in the first full block.
    is_proportional: bool,
    /// The limit on the entries that a depot accepts for the next block.
    admitted: Option<Share>,
    /// Whether the previous block was full, so that this one has entries that are a round older than usual.
    follows_full_block: bool,
}

impl Shares {
    /// Starts a round with the limits on busy depots. `get_demand` gives a depot's mean request.
    pub fn new(
        context: &Context,
        parent: &Ledger,
        previous: &Self,
        tail_ratio: f32,
        get_demand: impl Fn(NodeIndex) -> usize,
    ) -> Self {
        let depots = context.get_followers().intersection(&parent.committee().members());
        let list_depots = |backlog| depots.iter().filter(move |&depot| classify_backlog(context, depot) == backlog);
        let get_weight = |depot| usize::from(parent.committee().get_weight(depot));
        let demands = Vec::from_iter(list_depots(Backlog::Finite).map(|depot| (get_demand(depot), get_weight(depot))));
        let spare_bytes = context.peers.rounds().get_spare_bytes(context.start);
        Self {
            tail: compute_fair_share(&demands, demands.len() * SizeClass::MAX.to_bytes(), tail_ratio, spare_bytes),
            surplus: Share::new(SURPLUS_BYTES, list_depots(Backlog::Endless).map(get_weight).sum::<usize>().max(1)),
            follows_full_block: previous.cap.is_some(),
            leftover_bytes: previous.next_leftover_bytes.clone(),
            ..Self::default()
        }
    }

    /// Fits the `requests`, which [`Self::get_limit`] has limited, into `budget`, and sets the share for new entries.
    pub fn fit_requests(&mut self, context: &Context, requests: &[(NodeIndex, Request)], budget: &BlockBudget) {
        let list_requests = |backlog| {
            let requests = requests.iter().filter(|&&(depot, _)| classify_backlog(context, depot) == backlog);
            Vec::from_iter(requests.map(|&(_, request)| request))
        };
        let finite_requests = list_requests(Backlog::Finite);
        let finite_bytes: usize = finite_requests.iter().map(|(bytes, _)| bytes).sum();
        let offline_bytes = compute_offline_bytes(context, budget, finite_bytes);
        self.offline = compute_fair_share(&list_requests(Backlog::Offline), offline_bytes, f32::MAX, usize::MAX);
        let limit_request = |&(depot, (bytes, weight)): &(NodeIndex, Request)| {
            let share = self.offline.filter(|_| classify_backlog(context, depot) == Backlog::Offline);
            (depot, (share.map_or(bytes, |share| share.get_bytes(weight).min(bytes)), weight))
        };
        let requests = Vec::from_iter(requests.iter().map(limit_request));
        self.is_proportional = !self.follows_full_block && budget.max_bytes >= budget.target_bytes / 2;
        self.set_cap(&requests, budget.max_bytes);
        self.next_leftover_bytes.retain(|&depot, _| classify_backlog(context, depot) == Backlog::Finite);
        // A single short lease is no reason to refuse entries, and neither is another depot's endless backlog.
        let is_lease_short = self.follows_full_block && self.cap.is_some();
        self.admitted =
            budget.forecast_share(&finite_requests, context.mempool.share().get_confirmed_size(), is_lease_short);
    }

    /// Shares `max_bytes` among the `requests`. The leftovers take at most half, because requests can be false.
    fn set_cap(&mut self, requests: &[(NodeIndex, Request)], max_bytes: usize) {
        let get_leftover = |&(depot, (bytes, weight)): &(NodeIndex, Request)| {
            Some((depot, (bytes.min(*self.leftover_bytes.get(&depot)?), weight)))
        };
        let (depots, leftovers): (Vec<_>, Vec<_>) = requests.iter().filter_map(get_leftover).unzip();
        let share = compute_fair_share(&leftovers, max_bytes / 2, f32::MAX, usize::MAX);
        let limit_leftover = |(bytes, weight): Request| share.map_or(bytes, |share| share.get_bytes(weight).min(bytes));
        self.leftover_bytes = depots.into_iter().zip(leftovers.into_iter().map(limit_leftover)).collect();
        let get_remainder = |&(depot, request): &(NodeIndex, Request)| {
            (request.0 - self.get_leftover_bytes(depot), self.get_cap_weight(request))
        };
        let max_bytes = max_bytes.saturating_sub(self.leftover_bytes.values().sum());
        self.cap = compute_fair_share(&Vec::from_iter(requests.iter().map(get_remainder)), max_bytes, f32::MAX, 0);
        let get_excess = |&(depot, request): &(NodeIndex, Request)| {
            Some((depot, request.0.checked_sub(self.get_cap_bytes(depot, request))?))
        };
        self.next_leftover_bytes = requests.iter().filter_map(get_excess).collect();
    }

    fn get_leftover_bytes(&self, depot: NodeIndex) -> usize {
        self.leftover_bytes.get(&depot).copied().unwrap_or(0)
    }

    fn get_cap_weight(&self, (bytes, weight): Request) -> usize {
        if self.is_proportional { bytes + PROPORTIONAL_OFFSET_BYTES } else { weight }
    }

    /// Returns the share that limits `depot` even if the block has room.
    pub fn get_limit(&self, context: &Context, depot: NodeIndex) -> Option<Share> {
        match classify_backlog(context, depot) {
            Backlog::Finite => self.tail,
            Backlog::Offline => self.offline,
            Backlog::Endless => self.tail.into_iter().chain([self.surplus]).min(),
        }
    }

    /// Returns the most bytes for the `request` of `depot` that the block has room for.
    pub fn get_cap_bytes(&self, depot: NodeIndex, request: Request) -> usize {
        let get_bytes = |share: Share| self.get_leftover_bytes(depot) + share.get_bytes(self.get_cap_weight(request));
        self.cap.map_or(usize::MAX, get_bytes)
    }

    /// Returns the most bytes of the leader's own batch, which has `weight`.
    pub fn get_own_bytes(&self, weight: usize) -> usize {
        let share = self.tail.into_iter().chain(self.cap.filter(|_| !self.is_proportional)).min();
        share.map_or(usize::MAX, |share| share.get_bytes(weight))
    }

    /// Returns the share for a plan, if depots should refuse entries.
    pub fn get_stated_share(&self) -> Option<SizeClass> {
        self.tail.into_iter().chain(self.admitted).min().map(Share::to_wire)
    }

    /// Returns whether this round's block has entries that the previous one had no room for.
    pub fn follows_full_block(&self) -> bool {
        self.follows_full_block
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the bytes that each of `request_bytes` gets in a block of 1,000.
    fn allocate_bytes(shares: &mut Shares, request_bytes: [usize; 2]) -> [usize; 2] {
        let requests = [0, 1].map(|depot| (depot, (request_bytes[usize::from(depot)], 1)));
        shares.set_cap(&requests, 1000);
        requests.map(|(depot, request)| shares.get_cap_bytes(depot, request).min(request.0))
    }

    #[test]
    fn first_full_block_leaves_out_the_same_fraction_of_each_request() {
        let mut shares = Shares { is_proportional: true, ..Shares::default() };
        assert_eq!(allocate_bytes(&mut shares, [1480, 480]), [750, 250]);
        assert_eq!(shares.next_leftover_bytes, [(0, 730), (1, 230)].into());
    }

    #[test]
    fn leftovers_go_first_but_take_at_most_half_of_the_block() {
        for (leftover_bytes, expected) in [(300, [650, 350]), (1400, [750, 250])] {
            let mut shares = Shares { leftover_bytes: [(0, leftover_bytes)].into(), ..Shares::default() };
            assert_eq!(allocate_bytes(&mut shares, [1400, 1400]), expected, "{leftover_bytes} bytes left over");
        }
    }
}
