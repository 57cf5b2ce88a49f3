//! Pairs the depots that run short of an item with those that can spare it.

use std::cmp::Reverse;

use slotledger_crypto::NodeIndex;
use slotledger_http_api::SuggestedTransfer;

use super::projection::{NEVER, Projection};

/// Serves the earliest shortage first. It gets the spare lots that expire first and are still usable when it needs them,
/// and among those the largest, so that few trucks are needed.
pub(super) fn suggest_transfers(item: &str, projections: Vec<(NodeIndex, Projection)>) -> Vec<SuggestedTransfer> {
    let (mut shortages, mut surpluses) = (Vec::new(), Vec::new());
    for (depot, Projection { unmet_needs, spare_parcels }) in projections {
        surpluses.extend(spare_parcels.into_iter().map(|parcel| (depot, parcel)));
        shortages.extend(unmet_needs.first().map(|&(date, _)| date).map(|date| (date, depot, unmet_needs)));
    }
    shortages.sort_by_key(|&(date, depot, _)| (date, depot));
    let mut transfers = Vec::new();
    for (_, receiver, mut needs) in shortages {
        surpluses.retain(|(_, parcel)| parcel.quantity > 0);
        surpluses.sort_by_key(|(_, parcel)| (parcel.expires_on, Reverse(parcel.quantity)));
        for (sender, parcel) in surpluses.iter_mut().filter(|(sender, _)| *sender != receiver) {
            needs.retain(|&(_, need)| need > 0);
            let Some(&(needed_on, _)) = needs.first() else { break };
            let spare_quantity = parcel.quantity;
            for (_, need) in needs.iter_mut().take_while(|(date, _)| *date <= parcel.expires_on) {
                let quantity = parcel.quantity.min(*need);
                (parcel.quantity, *need) = (parcel.quantity - quantity, *need - quantity);
            }
            if parcel.quantity < spare_quantity {
                transfers.push(SuggestedTransfer {
                    sender: *sender,
                    receiver,
                    item: item.to_owned(),
                    quantity: spare_quantity - parcel.quantity,
                    lot: parcel.lot.clone(),
                    expires_on: Some(parcel.expires_on).filter(|&date| date != NEVER),
                    needed_on,
                });
            }
        }
    }
    transfers
}
