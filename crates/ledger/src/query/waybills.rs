//! Whole waybills, with what became of each line.

use serde::{Deserialize, Serialize};
use slotledger_crypto::NodeIndex;

use super::LotView;
use crate::{
    Date, Ledger, ReasonCode,
    state::{RetainedShipments, Shipment, ShipmentLine, Waybill, WaybillRoute, sum_quantities},
};

/// An open or recently closed waybill.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct WaybillView {
    /// The sending depot.
    #[schema(value_type = u16)]
    pub sender: NodeIndex,
    /// The receiving depot.
    #[schema(value_type = u16)]
    pub receiver: NodeIndex,
    /// The transfer's sequence number at the sender.
    pub waybill: u64,
    /// The sender's own name for it.
    pub reference: Option<String>,
    /// The ledger's date when it was sent.
    pub sent_on: Date,
    /// Whether anything is still in transit.
    pub is_open: bool,
    /// The receiver's waybill whose remainder this one brings back.
    pub return_of: Option<u64>,
    /// One for each item.
    pub lines: Vec<WaybillLineView>,
    /// The sending depot's name.
    #[serde(default)]
    pub sender_name: String,
    /// The receiving depot's name.
    #[serde(default)]
    pub receiver_name: String,
}

/// One item on a waybill. The sent quantity is the sum of the four others.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct WaybillLineView {
    /// The item's code.
    pub item: String,
    /// The quantity that was sent.
    pub sent_quantity: u64,
    /// The quantity that the receiver took into stock.
    pub confirmed_quantity: u64,
    /// The quantity that the receiver wrote off.
    pub lost_quantity: u64,
    /// The reason of the latest loss.
    pub loss_reason: Option<ReasonCode>,
    /// The quantity that went back to the sender, or that the sender reversed.
    pub returned_quantity: u64,
    /// The quantity that is still in transit.
    pub remaining_quantity: u64,
    /// The lots that are still in transit.
    pub lots: Vec<LotView>,
    /// The item's name.
    #[serde(default)]
    pub item_name: String,
}

impl Ledger {
    /// Returns the waybills from or to `depot`, or all of them, by sender and number: the open ones, and each sender's
    /// last 64 closed ones.
    pub fn get_waybills(&self, depot: Option<NodeIndex>) -> Vec<WaybillView> {
        self.iter_waybills(depot).collect()
    }

    /// Iterates over the rows of [`Ledger::get_waybills`].
    pub fn iter_waybills(&self, depot: Option<NodeIndex>) -> impl Iterator<Item = WaybillView> {
        let ids = (0, 0)..=(NodeIndex::MAX, u64::MAX);
        let released_ids = self.state.scan::<WaybillRoute>(ids.clone()).map(|(id, _)| id);
        released_ids
            .filter_map(|id| Some((id, self.create_executor().get_shipment(id.0, id.1)?)))
            .chain(self.state.scan::<Shipment>(ids))
            .filter(move |((sender, _), shipment)| {
                depot.is_none_or(|depot| depot == *sender || depot == shipment.receiver)
            })
            .filter(|((sender, number), _)| {
                !self.state.get(*sender).is_some_and(|it: RetainedShipments| it.numbers.contains(number))
            })
            .map(|((sender, number), shipment)| self.describe_shipment(sender, number, shipment))
    }

    fn describe_shipment(&self, sender: NodeIndex, waybill: u64, shipment: Shipment) -> WaybillView {
        let Shipment { receiver, sent_on, reference, return_of, lines } = shipment;
        let describe_line = |ShipmentLine { item, sent_quantity, lost_quantity, loss_reason, returned_quantity }| {
            let record = self.state.get::<Waybill>((((receiver, sender), item), waybill));
            let parcels = record.map_or_else(Vec::new, |record| record.parcels);
            let remaining_quantity = sum_quantities(&parcels);
            WaybillLineView {
                item: self.get_item_code(item),
                item_name: self.get_item_name(item),
                sent_quantity,
                confirmed_quantity: sent_quantity
                    .saturating_sub(lost_quantity + returned_quantity + remaining_quantity),
                lost_quantity,
                loss_reason: loss_reason.filter(|_| lost_quantity > 0),
                returned_quantity,
                remaining_quantity,
                lots: self.describe_lots(receiver, item, parcels),
            }
        };
        let lines: Vec<_> = lines.into_iter().map(describe_line).collect();
        let is_open = lines.iter().any(|line| line.remaining_quantity > 0);
        WaybillView {
            sender,
            receiver,
            sender_name: self.catalog().get_depot_name(sender),
            receiver_name: self.catalog().get_depot_name(receiver),
            waybill,
            reference,
            sent_on: sent_on.min(self.date()),
            is_open,
            return_of,
            lines,
        }
    }
}
