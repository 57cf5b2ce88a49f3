//! Finds the waybill that a row names by its number or by the sender's reference.

use slotledger_crypto::NodeIndex;
use slotledger_ledger::{Date, EntryKind, EntryRequest, WaybillView};

use super::{columns::Column, header::Header};
use crate::import::read::{number::parse_integer, row::Row, words::normalize_key};

impl Header<'_> {
    /// Returns the error for a reference that no listed waybill has, or several. The row may be booked already.
    pub fn parse_waybill(
        &self,
        row: &Row,
        request: &mut EntryRequest,
        date: Option<Date>,
    ) -> Result<Option<String>, String> {
        if let Some(WaybillView { sender, waybill, .. }) = self.find_received_waybill(row, request) {
            return Err(format!(
                "the goods were sent on waybill {sender}-{waybill}, so the kind must be confirm, not receive; for goods \
                 beyond the waybill, clear that cell"
            ));
        }
        match request.kind {
            EntryKind::Transfer => request.reference = self.get_cell(row, Column::Waybill).map(Into::into),
            EntryKind::Confirm | EntryKind::Return => {
                match self.parse_cell(row, Column::Waybill, |text| self.resolve_waybill(text, request, date))? {
                    Some(Ok((sender, number))) => (request.counterparty, request.waybill) = (sender, Some(number)),
                    Some(Err(cause)) => {
                        let text = self.get_cell(row, Column::Waybill).unwrap_or_default();
                        return Ok(Some(format!("waybill {text:?}: {cause}")));
                    }
                    None => {}
                }
            }
            _ => {}
        }
        Ok(None)
    }

    /// Returns the waybill from another depot that a receipt names, if it has the item. A bare number needs its sender,
    /// because suppliers number their waybills too.
    fn find_received_waybill(&self, row: &Row, request: &EntryRequest) -> Option<&WaybillView> {
        let text = self.get_cell(row, Column::Waybill).filter(|_| request.kind == EntryKind::Receive)?;
        let (depot, item) = (self.options.depot.as_ref()?, request.item.as_ref()?);
        let sender = request.counterparty.or(self.parse_depot(row, Column::Origin).ok().flatten());
        let numbered = self.parse_waybill_number(text).map(|(depot, number)| (depot.or(sender), number));
        depot.waybills.iter().find(|view| {
            is_named_waybill(view, text, numbered.filter(|(sender, _)| sender.is_some()))
                && view.receiver == depot.index
                && view.lines.iter().any(|line| line.item.eq_ignore_ascii_case(item))
        })
    }

    /// Returns the sender and the number in `3-1042` or `1042`.
    fn parse_waybill_number(&self, text: &str) -> Option<WaybillNumber> {
        match text.split_once('-') {
            Some((depot, number)) => Some((Some(depot.parse().ok()?), number.parse().ok()?)),
            None => Some((None, parse_integer(text, self.options.decimal_mark).ok()?)),
        }
    }

    /// Returns the `counterparty` and the `waybill` of the confirmation or return `request`, which `text` names as `1042`,
    /// as `3-1042` or by its reference. A return of the depot's own waybill has no counterparty. The inner error counts only if
    /// the row is not booked yet.
    fn resolve_waybill(
        &self,
        text: &str,
        request: &EntryRequest,
        date: Option<Date>,
    ) -> Result<Result<WaybillNumber, String>, String> {
        let other_depot = request.counterparty;
        let numbered = self.parse_waybill_number(text);
        let is_consistent =
            |(sender, _): &WaybillNumber| sender.zip(other_depot).is_none_or(|(left, right)| left == right);
        let unlisted = numbered.filter(is_consistent).map(|(sender, number)| (sender.or(other_depot), number));
        let Some(depot) = &self.options.depot else {
            return unlisted.map(Ok).ok_or_else(|| "a sender's reference cannot be resolved in a dry run".to_owned());
        };
        let is_return = request.kind == EntryKind::Return;
        let is_candidate = |view: &&WaybillView| match view.receiver == depot.index {
            true => other_depot.is_none_or(|sender| sender == view.sender),
            false => is_return && other_depot.is_none(),
        };
        let matches = depot.waybills.iter().filter(is_candidate).filter(|view| is_named_waybill(view, text, numbered));
        let mut matches = Vec::from_iter(matches);
        // A truck's number serves as the reference of each of its loads. One day allows for time zones.
        if let Some(date) = date.filter(|_| matches.len() > 1 && numbered.is_none()) {
            let is_settled = |view: &WaybillView| {
                !view.is_open
                    && depot
                        .settlement_dates
                        .get(&(view.sender, view.waybill))
                        .is_some_and(|last| last.add_days(1) < date)
            };
            matches.retain(|view| view.sent_on <= date.add_days(1) && !is_settled(view));
        }
        // A sender may book a waybill after its arrival, so a later one is in doubt only beside one that is no longer listed.
        if let (Some(date), [view], None) = (date, &matches[..], numbered)
            && view.sent_on > date.add_days(1)
        {
            let is_listed =
                |number| depot.waybills.iter().any(|other| (other.sender, other.waybill) == (view.sender, number));
            let mut settlements = depot.settlement_dates.iter();
            if settlements.any(|(&(sender, number), last)| {
                sender == view.sender && date <= last.add_days(1) && !is_listed(number)
            }) {
                let WaybillView { sender, waybill, sent_on, .. } = view;
                return Ok(Err(format!(
                    "waybill {sender}-{waybill} has this reference, but was booked on {sent_on}, so the row may be of an \
                     earlier load; remove the row if that is confirmed, or else write {sender}-{waybill}"
                )));
            }
        }
        let (sender, number) = match (&matches[..], unlisted) {
            ([], Some(waybill)) => waybill,
            ([], None) => return Ok(Err("no open waybill to this depot has this reference".to_owned())),
            ([view], _) => (Some(view.sender), view.waybill),
            ([first, second, ..], _) => {
                let cause = format!(
                    "it may be waybill {}-{} or {}-{}; write one of those",
                    first.sender, first.waybill, second.sender, second.waybill
                );
                return if numbered.is_some() { Err(cause) } else { Ok(Err(cause)) };
            }
        };
        Ok(Ok((sender.filter(|&sender| !is_return || sender != depot.index), number)))
    }
}

/// The sender of a waybill, if it is known, and its number.
type WaybillNumber = (Option<NodeIndex>, u64);

/// Returns whether `view` has the reference `text`, or the number `numbered` that `text` gives.
fn is_named_waybill(view: &WaybillView, text: &str, numbered: Option<WaybillNumber>) -> bool {
    view.reference.as_ref().is_some_and(|reference| normalize_key(reference) == normalize_key(text))
        || numbered.is_some_and(|(sender, number)| number == view.waybill && sender.is_none_or(|it| it == view.sender))
}
