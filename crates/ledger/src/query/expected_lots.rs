//! The goods that an entry would move.
//!
//! An entry names a lot by its code, and takes that code's earliest expiry date first. A request may state the dates that
//! its author means. From rule version 5 its entry then names them, and it is refused if it would still move others.

use std::collections::BTreeMap;

use slotledger_crypto::NodeIndex;

use crate::{
    Date, EncodeError, EncodedEntry, ExpectedLot, ItemIndex, Ledger, Line, LotCode, Movement, Outcome, rules::Executor,
};

/// An entry would move another expiry date of a lot than its request expects.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the ledger would take stock of lot {lot} that expires on {actual_date}, not {expected_date}; check how much of \
     each date is in stock"
)]
pub struct UnexpectedExpiry {
    lot: LotCode,
    actual_date: Date,
    expected_date: Date,
}

impl Ledger {
    /// Returns the outcome and the movements that `entry` would have as `depot`'s next one.
    pub fn predict_movements(&self, depot: NodeIndex, entry: &EncodedEntry) -> (Outcome, Vec<Movement>) {
        let mut executor = self.create_executor();
        executor.start_batch(depot);
        (executor.execute_entry(entry), executor.movements)
    }

    /// Returns `entry` with the dates of those `expected_lots` that it would not move otherwise, if the rules allow that.
    pub(crate) fn choose_expiry_dates(
        &self,
        depot: NodeIndex,
        mut entry: EncodedEntry,
        expected_lots: &[ExpectedLot],
    ) -> Result<EncodedEntry, EncodeError> {
        let mut facts = entry.get_facts();
        while self.rule_version() >= 5
            && let Err(UnexpectedExpiry { lot: code, .. }) = self.check_expected_lots(depot, &entry, expected_lots)
            && facts.chosen_parcels.iter().all(|(line, _)| line.lot.as_ref() != Some(&code))
        {
            let (content, parcel_count) = (entry.decode(), facts.chosen_parcels.len());
            facts.chosen_parcels.extend(expected_lots.iter().filter(|it| it.lot == code).filter_map(|expected| {
                let (item, lot) = (self.catalog().find_item(&expected.item)?, Some(code.clone()));
                let is_named = content.get_lines().iter().any(|line| (line.item, &line.lot) == (item, &lot));
                (is_named && expected.quantity > 0)
                    .then_some((Line { item, quantity: expected.quantity, lot }, expected.expires_on))
            }));
            if facts.chosen_parcels.len() == parcel_count {
                break;
            }
            entry = content.encode_with_facts(&facts)?;
        }
        Ok(entry)
    }

    /// Checks that `entry`, as `depot`'s next one, moves `expected_lots` instead of other dates of those lots.
    /// A node calls this before it admits an entry; the result of a block does not depend on it.
    pub fn check_expected_lots(
        &self,
        depot: NodeIndex,
        entry: &EncodedEntry,
        expected_lots: &[ExpectedLot],
    ) -> Result<(), UnexpectedExpiry> {
        let mut expected_quantities = BTreeMap::<_, BTreeMap<Date, u64>>::new();
        for ExpectedLot { item, lot, expires_on, quantity } in expected_lots {
            let Some(item) = self.catalog().find_item(item) else { continue };
            let sum = expected_quantities.entry((item, lot)).or_default().entry(*expires_on).or_default();
            *sum = sum.saturating_add(*quantity);
        }
        if expected_quantities.is_empty() {
            return Ok(());
        }
        let mut executor = self.create_executor();
        executor.start_batch(depot);
        let old_stocks = Vec::from_iter(expected_quantities.keys().map(|(item, lot)| executor.sum_by_date(*item, lot)));
        executor.execute_entry(entry);
        for (((item, lot), expected), old_stock) in expected_quantities.into_iter().zip(old_stocks) {
            let new_stock = executor.sum_by_date(item, lot);
            let get_quantity = |quantities: &BTreeMap<Date, u64>, date| quantities.get(date).copied().unwrap_or(0);
            let get_change = |date| get_quantity(&old_stock, date).abs_diff(get_quantity(&new_stock, date));
            let expected_date = expected.keys().find(|date| get_change(date) < get_quantity(&expected, date));
            let mut dates = old_stock.keys().chain(new_stock.keys());
            let actual_date = dates.find(|date| get_change(date) > get_quantity(&expected, date));
            if let (Some(&expected_date), Some(&actual_date)) = (expected_date, actual_date) {
                return Err(UnexpectedExpiry { lot: lot.clone(), actual_date, expected_date });
            }
        }
        Ok(())
    }
}

impl Executor<'_> {
    /// Returns the depot's stock of `item`'s lot `code`, by expiry date.
    fn sum_by_date(&self, item: ItemIndex, code: &LotCode) -> BTreeMap<Date, u64> {
        let parcels = self.get_stock(item).parcels.into_iter();
        let lots = parcels.filter_map(|parcel| Some((parcel.lot.filter(|lot| lot.code == *code)?, parcel.quantity)));
        lots.map(|(lot, quantity)| (lot.expires_on, quantity)).collect()
    }
}
