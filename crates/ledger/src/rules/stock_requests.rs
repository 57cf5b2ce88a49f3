//! A depot's requests for stock, and the waybills that fill them.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use slotledger_crypto::NodeIndex;

use super::Executor;
use crate::{
    Date, DecodeError, EncodeError, ItemIndex, Line, Rejection,
    entry::{FieldReader, FieldWriter, check_lines, read_lines_and_depot, write_lines_and_depot},
    state::Shipment,
};

/// The largest number of lines in a request.
pub const MAX_REQUEST_LINES: usize = 16;
/// The number of each depot's requests in the state. A new one replaces the oldest that is filled.
const MAX_REQUEST_COUNT: usize = 16;
/// The number of [`Fill`]s that a request keeps. The smallest gives way, so token waybills displace no real one.
const MAX_FILL_COUNT: usize = 24;

/// A depot asks for goods. It needs rule version 4.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StockRequest {
    /// 1 to [`MAX_REQUEST_LINES`] lines of distinct items, without lots.
    pub lines: Vec<Line>,
    /// The depot that is asked, or `None` for any.
    pub counterparty: Option<NodeIndex>,
}

/// A request, identified by its depot and its sequence number.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct RequestRecord {
    pub counterparty: Option<NodeIndex>,
    pub date: Date,
    pub submitter: Option<String>,
    pub lines: Vec<RequestLine>,
    pub fills: Vec<Fill>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct RequestLine {
    pub item: ItemIndex,
    pub quantity: u64,
    /// The sum of the item's [`Fill::quantity`], including that of evicted fills.
    pub sent_quantity: u64,
}

/// The part of a waybill's line that a request has taken.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Fill {
    pub sender: NodeIndex,
    pub waybill: u64,
    pub item: ItemIndex,
    /// What earlier requests took of that line. A loss or a return reduces the later ones first.
    offset: u64,
    assigned_quantity: u64,
    /// `assigned_quantity` without the goods that were lost, returned or reversed.
    pub quantity: u64,
}

impl StockRequest {
    pub(crate) fn validate(&self) -> Result<(), EncodeError> {
        let items = BTreeSet::from_iter(self.lines.iter().filter(|line| line.lot.is_none()).map(|line| line.item));
        if items.len() != self.lines.len() || !(1..=MAX_REQUEST_LINES).contains(&items.len()) {
            return Err(EncodeError::InvalidRequestLines);
        }
        check_lines(&self.lines, 1)
    }

    pub(crate) fn write_fields(&self, writer: &mut FieldWriter) {
        write_lines_and_depot(writer, &self.lines, self.counterparty);
    }

    pub(crate) fn read_fields(reader: &mut FieldReader) -> Result<Self, DecodeError> {
        read_lines_and_depot(reader).map(|(lines, counterparty)| Self { lines, counterparty })
    }
}

impl RequestRecord {
    pub fn is_open(&self) -> bool {
        self.lines.iter().any(|line| line.sent_quantity < line.quantity)
    }
}

impl Executor<'_> {
    pub(super) fn execute_stock_request(
        &mut self,
        StockRequest { lines, counterparty }: StockRequest,
        submitter: Option<String>,
    ) -> Result<(), Rejection> {
        counterparty.map_or(Ok(()), |depot| self.check_counterparty(depot))?;
        lines.iter().try_for_each(|line| self.get_item(line.item).map(drop))?;
        let requests = self.list_requests(self.depot);
        if requests.len() >= MAX_REQUEST_COUNT {
            let filled_request = requests.iter().find(|(_, request)| !request.is_open());
            self.transaction
                .delete::<RequestRecord>(filled_request.ok_or(Rejection::TooManyRequests(MAX_REQUEST_COUNT))?.0);
        }
        let lines = lines.iter().map(|line| RequestLine { item: line.item, quantity: line.quantity, sent_quantity: 0 });
        let record = RequestRecord {
            counterparty,
            date: self.globals.date,
            submitter,
            lines: lines.collect(),
            fills: Vec::new(),
        };
        self.transaction.put((self.depot, self.depot_record.next_sequence), &record);
        Ok(())
    }

    /// Deletes the depot's request `sequence`, and returns whether there was one.
    pub(super) fn withdraw_request(&mut self, sequence: u64) -> bool {
        let is_request = self.transaction.get_size::<RequestRecord>((self.depot, sequence)) > 0;
        if is_request {
            self.transaction.delete::<RequestRecord>((self.depot, sequence));
        }
        is_request
    }

    /// Assigns the executing entry's new `shipment` to its receiver's requests to this depot or to any, oldest first.
    pub(super) fn fill_requests(&mut self, shipment: &Shipment) {
        let (sender, waybill) = (self.depot, self.depot_record.next_sequence);
        let mut offsets = vec![0; shipment.lines.len()];
        for (id, mut request) in self.list_requests(shipment.receiver) {
            if !request.is_open() || request.counterparty.is_some_and(|depot| depot != sender) {
                continue;
            }
            for (sent_line, offset) in shipment.lines.iter().zip(&mut offsets) {
                let Some(line) = request.lines.iter_mut().find(|line| line.item == sent_line.item) else { continue };
                let quantity = line.quantity.saturating_sub(line.sent_quantity).min(sent_line.sent_quantity - *offset);
                if quantity > 0 {
                    let item = line.item;
                    request.fills.push(Fill {
                        sender,
                        waybill,
                        item,
                        offset: *offset,
                        assigned_quantity: quantity,
                        quantity,
                    });
                    line.sent_quantity += quantity;
                    *offset += quantity;
                }
            }
            while request.fills.len() > MAX_FILL_COUNT {
                let get_share = |fill: &Fill| {
                    let line = request.lines.iter().find(|line| line.item == fill.item);
                    (u128::from(fill.quantity) << u64::BITS) / u128::from(line.map_or(1, |line| line.quantity))
                };
                let smallest_index = (0..request.fills.len()).min_by_key(|&index| get_share(&request.fills[index]));
                request.fills.remove(smallest_index.expect("fills is not empty"));
            }
            self.transaction.put(id, &request);
        }
    }

    /// Makes the requests that `shipment` has filled follow its losses and returns, and their reversals.
    pub(super) fn update_fills(&mut self, sender: NodeIndex, waybill: u64, shipment: &Shipment) {
        for (id, mut request) in self.list_requests(shipment.receiver) {
            let mut is_changed = false;
            for fill in request.fills.iter_mut().filter(|fill| (fill.sender, fill.waybill) == (sender, waybill)) {
                let sent_line = shipment.lines.iter().find(|line| line.item == fill.item);
                let line = request.lines.iter_mut().find(|line| line.item == fill.item);
                let (Some(sent_line), Some(line)) = (sent_line, line) else { continue };
                let missing_quantity = sent_line.lost_quantity + sent_line.returned_quantity + fill.offset;
                let quantity = sent_line.sent_quantity.saturating_sub(missing_quantity).min(fill.assigned_quantity);
                line.sent_quantity = line.sent_quantity - fill.quantity + quantity;
                is_changed |= std::mem::replace(&mut fill.quantity, quantity) != quantity;
            }
            if is_changed {
                self.transaction.put(id, &request);
            }
        }
    }

    fn list_requests(&self, depot: NodeIndex) -> Vec<((NodeIndex, u64), RequestRecord)> {
        self.transaction.scan((depot, 0)..=(depot, u64::MAX)).collect()
    }
}
