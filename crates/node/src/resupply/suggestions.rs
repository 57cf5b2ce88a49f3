//! Pairs the depots that run short of an item with those that can spare it.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use slotledger_crypto::{NodeIndex, NodeSet};
use slotledger_http_api::SuggestedTransfer;
use slotledger_ledger::{Date, LotCode};

use super::projection::{NEVER, Projection};
use super::sum_quantities;

/// By the depot that is asked, or `None` for any, the quantity of one depot's requests that no waybill has filled.
pub(super) type Requests = BTreeMap<Option<NodeIndex>, u64>;
/// By lot of one item, the depots that have it on hold.
pub(super) type Holds = BTreeMap<LotCode, NodeSet>;

/// Goods of one depot, lot and expiry date.
struct Source {
    depot: NodeIndex,
    lot: Option<LotCode>,
    expires_on: Date,
    /// False for goods in transit, and for those of a depot that has requested the item.
    is_movable: bool,
    /// The depots that could not issue the goods.
    holding_depots: NodeSet,
    spare_quantity: u64,
    is_sending: bool,
}

/// Goods that meet a need.
#[derive(Clone, Copy)]
struct Assignment {
    source_index: usize,
    receiver: NodeIndex,
    date: Date,
    quantity: u64,
    /// Whether the goods fill a request to their sender, which no other depot's goods would.
    is_requested: bool,
}

/// A need that its depot's goods do not meet.
struct Need {
    date: Date,
    receiver: NodeIndex,
    quantity: u64,
    /// False for the part of the requests that the computed needs do not explain.
    is_computed: bool,
}

/// What is left of a depot's shortage, which is the larger of its computed needs and its requests.
struct Shortage {
    computed_quantity: u64,
    requests: Requests,
}

#[derive(Default)]
struct Allocation {
    sources: Vec<Source>,
    assignments: Vec<Assignment>,
}

/// Serves the needs of all depots in order of date. A request that is beyond the computed needs is due on `today`.
pub(super) fn suggest_transfers(
    item: &str,
    today: Date,
    depots: Vec<(NodeIndex, Projection, Requests)>,
    holds: &Holds,
) -> Vec<SuggestedTransfer> {
    let (mut allocation, mut needs, mut shortages) = (Allocation::default(), Vec::new(), BTreeMap::new());
    for (receiver, projection, requests) in depots {
        let (computed_quantity, requested) = (projection.sum_unmet_needs(), sum_quantities(requests.values().copied()));
        let create_need = |&(date, quantity): &(Date, u64)| Need { date, receiver, quantity, is_computed: true };
        needs.push(Need { is_computed: false, ..create_need(&(today, requested.saturating_sub(computed_quantity))) });
        needs.extend(projection.unmet_needs.iter().map(create_need));
        allocation.add_depot(receiver, projection, requested == 0, holds);
        shortages.insert(receiver, Shortage { computed_quantity, requests });
    }
    needs.sort_by_key(|need| (need.date, need.receiver));
    for need in needs {
        let shortage = shortages.get_mut(&need.receiver).expect("each receiver has a Shortage");
        allocation.meet_need(need, shortage);
    }
    allocation.merge_loads();
    allocation.list_transfers(item)
}

impl Allocation {
    fn add_depot(&mut self, depot: NodeIndex, projection: Projection, may_send: bool, holds: &Holds) {
        let first_index = self.sources.len();
        self.sources.extend(projection.parcels.into_iter().map(|parcel| {
            let (lot, expires_on, is_movable) = (parcel.lot, parcel.expires_on, may_send && !parcel.is_in_transit);
            let spare_quantity = if is_movable { parcel.quantity } else { 0 };
            let holding_depots = lot.as_ref().and_then(|lot| holds.get(lot)).copied().unwrap_or_default();
            Source { depot, lot, expires_on, is_movable, holding_depots, spare_quantity, is_sending: false }
        }));
        self.assignments.extend(projection.met_needs.into_iter().map(|(date, index, quantity)| Assignment {
            source_index: first_index + index,
            receiver: depot,
            date,
            quantity,
            is_requested: false,
        }));
    }

    /// Meets `need` from the depots that were asked, and then from any, as far as that reduces `shortage`.
    fn meet_need(&mut self, mut need: Need, shortage: &mut Shortage) {
        for (&asked_depot, requested) in shortage.requests.iter_mut().filter(|(depot, _)| depot.is_some()) {
            let quantity = self.assign_goods(&need, need.quantity.min(*requested), asked_depot);
            (need.quantity, *requested) = (need.quantity - quantity, *requested - quantity);
            shortage.computed_quantity = shortage.computed_quantity.saturating_sub(quantity);
        }
        let requested = shortage.requests.entry(None).or_default();
        let max_quantity = if need.is_computed { shortage.computed_quantity.max(*requested) } else { *requested };
        let quantity = self.assign_goods(&need, need.quantity.min(max_quantity), None);
        *requested = requested.saturating_sub(quantity);
        shortage.computed_quantity = shortage.computed_quantity.saturating_sub(quantity);
    }

    /// Assigns up to `max_quantity` to `need`, only from `asked_depot` if there is one, and returns the quantity.
    fn assign_goods(&mut self, need: &Need, max_quantity: u64, asked_depot: Option<NodeIndex>) -> u64 {
        let mut missing_quantity = max_quantity;
        while missing_quantity > 0
            && let Some((mut source_index, exchanged_indexes)) = self.find_goods(need, asked_depot)
        {
            let source = &mut self.sources[source_index];
            let exchanged_quantities = exchanged_indexes.iter().map(|&index| self.assignments[index].quantity);
            let quantity = exchanged_quantities.fold(missing_quantity.min(source.spare_quantity), u64::min);
            (source.spare_quantity, source.is_sending) = (source.spare_quantity - quantity, true);
            for index in exchanged_indexes {
                let assignment = self.assignments[index];
                self.assignments[index].quantity -= quantity;
                self.assignments.push(Assignment { source_index, quantity, ..assignment });
                source_index = assignment.source_index;
            }
            let (receiver, date, is_requested) = (need.receiver, need.date, asked_depot.is_some());
            self.assignments.push(Assignment { source_index, receiver, date, quantity, is_requested });
            missing_quantity -= quantity;
        }
        max_quantity - missing_quantity
    }

    /// Returns the index of the spare source that expires first among those that last until `need`. For few trucks it prefers
    /// one that is sending already, and then the largest.
    ///
    /// If none lasts, it returns the one that lasts longest, with a chain of assignments: that source replaces the goods of
    /// the first, those replace the goods of the second, and the goods of the last meet `need`.
    fn find_goods(&self, need: &Need, asked_depot: Option<NodeIndex>) -> Option<(usize, Vec<usize>)> {
        let spare_sources = (self.sources.iter().enumerate())
            .filter(|(_, it)| it.spare_quantity > 0 && asked_depot.is_none_or(|depot| depot == it.depot));
        let lasting_sources = spare_sources
            .clone()
            .filter(|(_, it)| it.expires_on >= need.date && !it.holding_depots.contains(need.receiver));
        if let Some((index, _)) =
            lasting_sources.min_by_key(|(_, it)| (it.expires_on, !it.is_sending, Reverse(it.spare_quantity)))
        {
            return Some((index, Vec::new()));
        }
        // A chain may bring its goods to any depot.
        let chain_sources = spare_sources.filter(|(_, it)| asked_depot.is_none() && it.holding_depots.is_empty());
        let (source_index, source) = chain_sources.max_by_key(|it| it.1.expires_on)?;
        let (mut last_date, mut exchanged_indexes) = (source.expires_on, Vec::new());
        while last_date < need.date {
            let candidates = self.assignments.iter().enumerate().filter_map(|(index, assignment)| {
                let source = &self.sources[assignment.source_index];
                let is_own = source.depot == need.receiver && source.expires_on >= need.date;
                let is_exchangeable = assignment.quantity > 0
                    && !assignment.is_requested
                    && (source.is_movable && source.holding_depots.is_empty() || is_own);
                (is_exchangeable && assignment.date <= last_date && source.expires_on > last_date).then_some((
                    is_own,
                    source.expires_on,
                    index,
                ))
            });
            let (_, expires_on, index) = candidates.max()?;
            exchanged_indexes.push(index);
            last_date = expires_on;
        }
        Some((source_index, exchanged_indexes))
    }

    /// Serving day by day spreads each source over many receivers. This deals interchangeable goods again, one receiver
    /// after another, and changes neither what a source gives nor which needs are met.
    fn merge_loads(&mut self) {
        let is_load = |it: &mut Assignment| {
            let source = &self.sources[it.source_index];
            !it.is_requested && source.depot != it.receiver && source.holding_depots.is_empty()
        };
        let mut loads = Vec::from_iter(self.assignments.extract_if(.., is_load));
        let Some(last_date) = loads.iter().map(|load| load.date).max() else { return };
        let get_last_use = |load: &Assignment| self.sources[load.source_index].expires_on.min(last_date);
        loads.sort_by_key(|load| (get_last_use(load), load.receiver, load.date));
        for group in loads.chunk_by(|left, right| get_last_use(left) == get_last_use(right)) {
            let mut supplies = BTreeMap::<_, u64>::new();
            for load in group {
                let key = (self.sources[load.source_index].expires_on, load.source_index);
                *supplies.entry(key).or_default() += load.quantity;
            }
            for load in group {
                let mut missing_quantity = load.quantity;
                while missing_quantity > 0 {
                    let mut supply = supplies.first_entry().expect("the supplies sum to the loads");
                    let ((_, source_index), quantity) = (*supply.key(), missing_quantity.min(*supply.get()));
                    self.assignments.push(Assignment { source_index, quantity, ..*load });
                    missing_quantity -= quantity;
                    *supply.get_mut() -= quantity;
                    if *supply.get() == 0 {
                        supply.remove();
                    }
                }
            }
        }
    }

    /// Returns one transfer for each source and receiver, by date.
    fn list_transfers(self, item: &str) -> Vec<SuggestedTransfer> {
        let mut transfers = BTreeMap::new();
        for Assignment { source_index, receiver, date, quantity, .. } in self.assignments {
            let source = &self.sources[source_index];
            if source.depot == receiver || quantity == 0 {
                continue;
            }
            let transfer = transfers.entry((receiver, source_index)).or_insert_with(|| SuggestedTransfer {
                sender: source.depot,
                receiver,
                item: item.to_owned(),
                quantity: 0,
                lot: source.lot.clone(),
                expires_on: Some(source.expires_on).filter(|&date| date != NEVER),
                needed_on: date,
            });
            (transfer.quantity, transfer.needed_on) = (transfer.quantity + quantity, transfer.needed_on.min(date));
        }
        let mut transfers = Vec::from_iter(transfers.into_values());
        transfers.sort_by_key(|transfer| transfer.needed_on);
        transfers
    }
}
