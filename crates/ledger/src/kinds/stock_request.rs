//! `request_stock`: a depot's requests for stock, and the waybills that fill them.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use slotledger_crypto::NodeIndex;

use super::{
    Class, Kind, Properties,
    tags::{SUBTAG_STOCK_REQUEST, write_subtag},
};
use crate::{
    Catalog, Date, DecodeError, EncodeError, EntryKind, EntryRequest, ItemIndex, Line, MAX_REQUEST_LINES, Rejection,
    RequestError,
    fields::{FieldReader, FieldWriter, check_lines, read_depot, read_line_list, write_depot, write_line_list},
    rules::Executor,
    state::{Record, Shipment, Table, WaybillFacts},
};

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
    /// The sum of the item's [`Fill::quantity`], including that of evicted fills. Beyond `quantity` it is a surplus.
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

impl Record for RequestRecord {
    type Id = (NodeIndex, u64);
    const TABLE: Table = Table::RequestRecord;
}

impl StockRequest {
    pub(super) fn read_fields(reader: &mut FieldReader) -> Result<Self, DecodeError> {
        Ok(Self { lines: read_line_list(reader)?, counterparty: reader.read_option(read_depot)? })
    }

    pub(super) fn take_fields(request: &mut EntryRequest, catalog: &Catalog) -> Result<Self, RequestError> {
        Ok(Self { lines: request.take_lines(catalog)?, counterparty: request.counterparty.take() })
    }
}

impl Kind for StockRequest {
    fn get_properties(&self) -> Properties<'_> {
        Properties { rule_version: 4, class: Class::Record, lines: &[], card: None }
    }

    fn validate(&self) -> Result<(), EncodeError> {
        let items = BTreeSet::from_iter(self.lines.iter().filter(|line| line.lot.is_none()).map(|line| line.item));
        if items.len() != self.lines.len() || !(1..=MAX_REQUEST_LINES).contains(&items.len()) {
            return Err(EncodeError::InvalidRequestLines);
        }
        check_lines(&self.lines, 1)
    }

    fn write_fields(&self, writer: &mut FieldWriter) {
        write_subtag(writer, SUBTAG_STOCK_REQUEST);
        write_line_list(writer, &self.lines);
        writer.write_option(self.counterparty, write_depot);
    }

    fn into_request(self, catalog: &Catalog) -> EntryRequest {
        EntryRequest {
            counterparty: self.counterparty,
            ..EntryRequest::from_lines(EntryKind::RequestStock, self.lines, catalog)
        }
    }

    fn execute(self, executor: &mut Executor, submitter: Option<String>) -> Result<(), Rejection> {
        executor.execute_stock_request(self, submitter)
    }
}

impl RequestRecord {
    pub fn is_open(&self) -> bool {
        self.lines.iter().any(|line| line.sent_quantity < line.quantity)
    }

    /// Returns the part of each fill that is no surplus.
    pub fn list_contributions(&self) -> Vec<u64> {
        let mut surpluses =
            Vec::from_iter(self.lines.iter().map(|line| line.sent_quantity.saturating_sub(line.quantity)));
        let mut contributions = Vec::from_iter(self.fills.iter().map(|fill| fill.quantity));
        for (fill, contribution) in self.fills.iter().zip(&mut contributions).rev() {
            let Some(index) = self.lines.iter().position(|line| line.item == fill.item) else { continue };
            let quantity = surpluses[index].min(fill.quantity);
            surpluses[index] -= quantity;
            *contribution -= quantity;
        }
        contributions
    }

    /// Returns the line of `item`, if `sender` may fill it.
    fn find_line(&mut self, sender: NodeIndex, item: ItemIndex) -> Option<&mut RequestLine> {
        let is_asked = self.counterparty.is_none_or(|depot| depot == sender);
        self.lines.iter_mut().find(|line| is_asked && line.item == item)
    }

    /// Adds `fill`, for which [`Self::find_line`] has a line.
    fn add_fill(&mut self, fill: Fill) {
        self.find_line(fill.sender, fill.item).expect("the request has the item").sent_quantity += fill.quantity;
        self.fills.push(fill);
        if self.fills.len() <= MAX_FILL_COUNT {
            return;
        }
        let contributions = self.list_contributions();
        let get_shares = |&index: &usize| {
            let line = self.lines.iter().find(|line| line.item == self.fills[index].item);
            [contributions[index], self.fills[index].quantity]
                .map(|quantity| (u128::from(quantity) << u64::BITS) / u128::from(line.map_or(1, |line| line.quantity)))
        };
        let index = (0..self.fills.len()).min_by_key(get_shares).expect("fills is not empty");
        let Fill { sender, item, quantity, .. } = self.fills.remove(index);
        self.find_line(sender, item).expect("the request has the item").sent_quantity -=
            quantity - contributions[index];
    }

    /// Gives this request's surpluses to the open lines of `other`, from the fills that `is_eligible`. Returns whether there
    /// were any.
    fn move_surpluses(&mut self, other: &mut Self, is_eligible: impl Fn(&Fill) -> bool) -> bool {
        let mut is_changed = false;
        for (index, contribution) in self.list_contributions().into_iter().enumerate().rev() {
            let fill = &mut self.fills[index];
            let Some(line) = other.find_line(fill.sender, fill.item).filter(|_| is_eligible(fill)) else { continue };
            let quantity = line.quantity.saturating_sub(line.sent_quantity).min(fill.quantity - contribution);
            if quantity == 0 {
                continue;
            }
            fill.quantity -= quantity;
            let (offset, assigned_quantity) = (fill.offset + fill.quantity, fill.assigned_quantity - fill.quantity);
            fill.assigned_quantity = fill.quantity;
            let part = Fill { offset, assigned_quantity, quantity, ..*fill };
            self.find_line(part.sender, part.item).expect("the request has the item").sent_quantity -= quantity;
            other.add_fill(part);
            is_changed = true;
        }
        self.fills.retain(|fill| fill.assigned_quantity > 0);
        is_changed
    }
}

impl Executor<'_> {
    fn execute_stock_request(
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

    /// Assigns the executing entry's new `shipment` to its receiver's requests to this depot or to any, oldest first. The
    /// last one keeps the rest as a surplus, which replaces goods that are lost or taken back later.
    pub fn fill_requests(&mut self, shipment: &Shipment) {
        let (sender, waybill) = (self.depot, self.depot_record.next_sequence);
        let (mut requests, mut changed_indexes) = (self.list_requests(shipment.receiver), BTreeSet::new());
        for sent_line in &shipment.lines {
            let (item, mut offset) = (sent_line.item, 0);
            let last_index = requests.iter_mut().rposition(|(_, request)| request.find_line(sender, item).is_some());
            for (index, (_, request)) in requests.iter_mut().enumerate() {
                let Some(line) = request.find_line(sender, item) else { continue };
                let max_quantity =
                    if Some(index) == last_index { u64::MAX } else { line.quantity.saturating_sub(line.sent_quantity) };
                let quantity = max_quantity.min(sent_line.sent_quantity - offset);
                if quantity > 0 {
                    request.add_fill(Fill { sender, waybill, item, offset, assigned_quantity: quantity, quantity });
                    changed_indexes.insert(index);
                    offset += quantity;
                }
            }
        }
        changed_indexes.into_iter().for_each(|index| _ = self.transaction.put(requests[index].0, &requests[index].1));
    }

    /// Makes the requests that `shipment` has filled follow its losses and returns, and their reversals.
    pub fn update_fills(&mut self, sender: NodeIndex, waybill: u64, shipment: &Shipment) {
        let (mut requests, mut changed_indexes) = (self.list_requests(shipment.receiver), BTreeSet::new());
        for (index, (_, request)) in requests.iter_mut().enumerate() {
            for fill in request.fills.iter_mut().filter(|fill| (fill.sender, fill.waybill) == (sender, waybill)) {
                let sent_line = shipment.lines.iter().find(|line| line.item == fill.item);
                let line = request.lines.iter_mut().find(|line| line.item == fill.item);
                let (Some(sent_line), Some(line)) = (sent_line, line) else { continue };
                let missing_quantity = sent_line.lost_quantity + sent_line.returned_quantity + fill.offset;
                let quantity = sent_line.sent_quantity.saturating_sub(missing_quantity).min(fill.assigned_quantity);
                line.sent_quantity = line.sent_quantity - fill.quantity + quantity;
                if std::mem::replace(&mut fill.quantity, quantity) != quantity {
                    changed_indexes.insert(index);
                }
            }
        }
        for index in changed_indexes.clone() {
            let (earlier_requests, later_requests) = requests.split_at_mut(index + 1);
            for (later_index, ((_, sequence), later_request)) in (index + 1..).zip(later_requests) {
                let follows_request = |fill: &Fill| {
                    let facts = self.transaction.get::<WaybillFacts>((fill.sender, fill.waybill));
                    facts.is_some_and(|facts| facts.receiver_end_sequence > *sequence)
                };
                let request = &mut earlier_requests[index].1;
                if later_request.move_surpluses(request, |_| true)
                    | (self.has_version_5_rules() && request.move_surpluses(later_request, follows_request))
                {
                    changed_indexes.insert(later_index);
                }
            }
        }
        changed_indexes.into_iter().for_each(|index| _ = self.transaction.put(requests[index].0, &requests[index].1));
    }

    fn list_requests(&self, depot: NodeIndex) -> Vec<((NodeIndex, u64), RequestRecord)> {
        self.transaction.scan((depot, 0)..=(depot, u64::MAX)).collect()
    }
}
