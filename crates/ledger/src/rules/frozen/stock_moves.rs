//! The move of a departed depot's stock.

use std::collections::BTreeMap;

use slotledger_crypto::NodeIndex;

use crate::{
    AdminError, ItemIndex,
    MovementKind::{TransferIn, TransferOut},
    rules::{Executor, transfers::create_cause},
    state::Stock,
};

impl Executor<'_> {
    pub(in crate::rules) fn move_frozen_stocks(
        &mut self,
        (submitting_depot, from, to): (NodeIndex, NodeIndex, NodeIndex),
        stocks: BTreeMap<(NodeIndex, ItemIndex), Stock>,
    ) -> Result<(), AdminError> {
        let mut result = Err(AdminError::Invalid(format!("depot {from} has no stock")));
        for ((_, item), mut stock) in stocks.into_iter().filter(|(_, stock)| !stock.parcels.is_empty()) {
            let parcels = std::mem::take(&mut stock.parcels);
            self.depot = from;
            self.record_parcels(item, &parcels, -1, create_cause(TransferOut, to, false));
            self.put_stock(item, &stock);
            self.record_stock_move(submitting_depot, from, item, &parcels);
            self.depot = to;
            result = self.check_moved_parcels(item, &parcels).and_then(|()| {
                self.add_stock_within(item, &parcels, create_cause(TransferIn, from, false), usize::MAX)
                    .map_err(|rejection| AdminError::Invalid(rejection.to_string()))
            });
            if result.is_err() {
                break;
            }
            self.record_stock_move(submitting_depot, from, item, &parcels);
        }
        self.depot = submitting_depot;
        result
    }
}
