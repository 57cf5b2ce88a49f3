//! The dates of a plan, and the rations of one item on them.

use std::sync::Arc;

use slotledger_crypto::NodeIndex;
use slotledger_ledger::{Catalog, Date, Entitlements, ItemIndex, Ledger};

/// The dates of a projection for one item.
pub(super) struct Horizon {
    pub date: Date,
    pub day_count: u16,
    item: ItemIndex,
    changes: Vec<RationChange>,
}

/// A day after the first on which a period starts or a scheduled operation changes the item.
struct RationChange {
    day: u16,
    catalog: Arc<Catalog>,
    is_period_start: bool,
}

impl Horizon {
    /// `catalogs` is a result of [`Ledger::predict_catalogs`].
    pub fn new(ledger: &Ledger, catalogs: &[Arc<Catalog>], item: ItemIndex) -> Self {
        let changes = (1..).zip(catalogs.windows(2)).filter_map(|(day, pair)| {
            let [previous, current] = [0, 1].map(|index| &pair[index].items[usize::from(item)]);
            let date = ledger.date().add_days(day);
            let is_period_start = current.get_period(ledger.start_date(), date).is_some_and(|it| it.start == date);
            (is_period_start || previous != current).then(|| RationChange {
                day,
                catalog: Arc::clone(&pair[1]),
                is_period_start,
            })
        });
        Self { date: ledger.date(), day_count: (catalogs.len() - 1) as u16, item, changes: changes.collect() }
    }

    /// Returns by day what the households of `depot` become entitled to: a period's allowance, or an increase of it.
    pub fn list_entitlements(&self, entitlements: &Entitlements, depot: Option<NodeIndex>) -> Vec<(u16, u64)> {
        let mut granted_limit = entitlements.get_entitlement(depot, self.item).limit;
        let compute_increase = |change: &RationChange| {
            let limit = entitlements.compute_limit(depot, self.item, &change.catalog.items[usize::from(self.item)]);
            let previous_limit = if change.is_period_start { 0 } else { granted_limit };
            granted_limit = limit.max(previous_limit);
            (change.day, granted_limit - previous_limit)
        };
        self.changes.iter().map(compute_increase).collect()
    }
}
