//! The depots' requests for stock.

use serde::{Deserialize, Serialize};
use slotledger_crypto::NodeIndex;

use crate::{
    Date, Ledger,
    kinds::{RequestLine, RequestRecord},
};

/// An open or recently filled request for stock.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct StockRequestView {
    /// The depot that asks.
    #[schema(value_type = u16)]
    pub depot: NodeIndex,
    /// That depot's name.
    pub depot_name: String,
    /// The entry's sequence number at `depot`. Reversing it withdraws the request.
    pub sequence: u64,
    /// The ledger's date when it committed.
    pub date: Date,
    /// The depot that is asked; null for any.
    #[schema(value_type = Option<u16>)]
    pub counterparty: Option<NodeIndex>,
    /// That depot's name.
    pub counterparty_name: Option<String>,
    /// Whether any line has a `remaining_quantity`.
    pub is_open: bool,
    /// One for each item.
    pub lines: Vec<StockRequestLineView>,
    /// Who asked, as `depot` states.
    pub submitted_by: Option<String>,
}

/// One item of a request. Quantities are in base units.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct StockRequestLineView {
    /// The item's code.
    pub item: String,
    /// The item's name.
    pub item_name: String,
    /// The requested quantity.
    pub quantity: u64,
    /// What is neither on its way nor delivered.
    pub remaining_quantity: u64,
    /// The waybills that have filled it.
    pub fills: Vec<FillView>,
}

/// What one waybill contributes to a line of a request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct FillView {
    /// The sending depot.
    #[schema(value_type = u16)]
    pub sender: NodeIndex,
    /// The transfer's sequence number at `sender`.
    pub waybill: u64,
    /// The quantity in base units, without the goods that were lost or taken back.
    pub quantity: u64,
}

impl Ledger {
    /// Iterates over the active depots' requests that `depot` has made or may fill, or over all, by depot and age.
    pub fn iter_stock_requests(&self, depot: Option<NodeIndex>) -> impl Iterator<Item = StockRequestView> {
        let records = self.state.scan::<RequestRecord>((0, 0)..=(NodeIndex::MAX, u64::MAX));
        records
            .filter(move |((requester, _), request)| {
                self.committee().members().contains(*requester)
                    && depot
                        .is_none_or(|depot| depot == *requester || request.counterparty.is_none_or(|it| it == depot))
            })
            .map(|((depot, sequence), request)| StockRequestView {
                depot,
                depot_name: self.catalog().get_depot_name(depot),
                sequence,
                date: request.date.min(self.date()),
                counterparty: request.counterparty,
                counterparty_name: request.counterparty.map(|depot| self.catalog().get_depot_name(depot)),
                is_open: request.is_open(),
                lines: request.lines.iter().map(|line| self.describe_request_line(&request, line)).collect(),
                submitted_by: request.submitter,
            })
    }

    fn describe_request_line(&self, request: &RequestRecord, line: &RequestLine) -> StockRequestLineView {
        let fills = request.fills.iter().zip(request.list_contributions());
        let fills = fills.filter(|&(fill, quantity)| fill.item == line.item && quantity > 0);
        StockRequestLineView {
            item: self.get_item_code(line.item),
            item_name: self.get_item_name(line.item),
            quantity: line.quantity,
            remaining_quantity: line.quantity.saturating_sub(line.sent_quantity),
            fills: fills.map(|(it, quantity)| FillView { sender: it.sender, waybill: it.waybill, quantity }).collect(),
        }
    }
}
