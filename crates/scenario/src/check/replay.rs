//! A second implementation of the five stock rules, which replays the committed order.

use std::collections::BTreeMap;

use super::{Checker, require};
use crate::{EntryKind, Item, LedgerRow, NodeIndex, Outcome};

/// The record has no dates, so the run must lie within each item's first ration period.
struct Model<'a> {
    items: &'a [Item],
    stock: BTreeMap<(NodeIndex, &'a str), u64>,
    /// By sender, receiver and item.
    in_transit: BTreeMap<(NodeIndex, NodeIndex, &'a str), u64>,
    /// By household and item.
    issued: BTreeMap<(u64, &'a str), u64>,
}

impl<'a> Model<'a> {
    /// Returns `None`, and changes nothing, if `row` breaks a rule.
    fn apply_entry(&mut self, row: &'a LedgerRow) -> Option<()> {
        let (depot, code, quantity) = (row.depot, row.item.as_str(), row.quantity);
        let stock = *self.stock.get(&(depot, code))?;
        let new_stock = match row.kind {
            EntryKind::Receive | EntryKind::Confirm => stock.checked_add(quantity)?,
            EntryKind::Issue | EntryKind::Transfer | EntryKind::WriteOff => stock.checked_sub(quantity)?,
        };
        match row.kind {
            EntryKind::Issue => {
                let limit = self.items.iter().find(|item| item.code == code)?.household_limit.unwrap_or(u64::MAX);
                let issued = self.issued.entry((row.household?, code)).or_default();
                *issued = issued.checked_add(quantity).filter(|&total| total <= limit)?;
            }
            EntryKind::Transfer => {
                let receiver = row.counterparty.filter(|&other| other != depot)?;
                self.stock.get(&(receiver, code))?;
                let in_transit = self.in_transit.entry((depot, receiver, code)).or_default();
                *in_transit = in_transit.checked_add(quantity)?;
            }
            EntryKind::Confirm => {
                let in_transit = self.in_transit.get_mut(&(row.counterparty?, depot, code))?;
                *in_transit = in_transit.checked_sub(quantity)?;
            }
            EntryKind::Receive | EntryKind::WriteOff => {}
        }
        self.stock.insert((depot, code), new_stock);
        Some(())
    }
}

impl Checker<'_> {
    /// Every outcome and final balance equals the model's.
    pub(super) fn check_state_machine(&mut self) {
        let items = &self.scenario.items;
        let stock = (0..self.scenario.node_count as NodeIndex)
            .flat_map(|depot| items.iter().map(move |item| ((depot, item.code.as_str()), item.opening_stock)))
            .collect();
        let mut model = Model { items, stock, in_transit: BTreeMap::new(), issued: BTreeMap::new() };
        let mut previous_position = None;
        for row in &self.record.ledger {
            let position = (row.height, row.index);
            require!(self, Some(position) > previous_position, "ledger position {position:?} is out of order");
            previous_position = Some(position);
            let expected = model.apply_entry(row).map_or(Outcome::Rejected, |()| Outcome::Applied);
            require!(self, row.outcome == expected, "ledger position {position:?} should be {expected:?}");
        }
        let reported: BTreeMap<_, _> =
            self.record.balances.iter().map(|row| ((row.depot, row.item.as_str()), row.stock)).collect();
        for (key, expected) in model.stock {
            let stock = reported.get(&key).copied().unwrap_or(0);
            require!(self, stock == expected, "the balance of (depot, item) {key:?} is {stock}, expected {expected}");
        }
    }
}
