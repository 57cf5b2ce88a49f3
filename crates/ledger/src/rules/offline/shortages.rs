//! Makes the stock independent of the order in which devices resend their offline entries.
//!
//! A handover that overtakes the delivery which supplied it raises the stock by what that lacks. The delivery takes that
//! adjustment back. Its tag shows that order, or its acceptance date if it was pending without a tag.

use std::collections::BTreeMap;

use slotledger_crypto::NodeIndex;

use crate::{
    ItemIndex, Line, LotCode, MovementKind, OfflineTag, Rejection,
    rules::{Executor, stock::Cause},
    state::{Goods, Shortage, Shortages},
};

/// The most lots of one item whose shortages a depot's record keeps.
const MAX_SHORTAGE_COUNT: usize = 32;

impl Executor<'_> {
    /// Follows the applied entry that has made the movements from `first_index` on. It is the offline entry with `tag`, or an
    /// arrival whose node has found that it precedes the shortages of its goods.
    pub fn settle_shortages(&mut self, tag: Option<OfflineTag>, first_index: usize) -> Result<(), Rejection> {
        let base_height = tag.map_or(0, |tag| tag.base_height);
        let movements = self.movements[first_index..].to_vec();
        let has_shortage = movements.iter().any(|movement| movement.kind == MovementKind::Shortage);
        let mut changes = BTreeMap::<Goods, i64>::new();
        for movement in movements.into_iter().filter(|it| it.kind != MovementKind::TransitLoss) {
            if has_shortage && movement.kind == MovementKind::CountAdjustment && movement.is_reversal {
                self.record_shortage(base_height, movement.item, movement.lot, movement.quantity.unsigned_abs());
            } else {
                *changes.entry((movement.item, movement.lot)).or_default() += movement.quantity;
            }
        }
        changes.retain(|_, change| *change > 0);
        if changes.is_empty() || tag.is_some_and(|tag| !self.has_later_tag(tag)) {
            return Ok(());
        }
        for ((item, lot), change) in changes {
            let (mut shortages, shortage) = self.take_shortage(self.depot, base_height, item, lot.as_ref());
            let Some(mut shortage) = shortage else { continue };
            let quantity = shortage.quantity.min(change.unsigned_abs());
            self.remove_stock(&Line { item, quantity, lot }, Cause::create_reversal(MovementKind::CountAdjustment))?;
            shortage.quantity -= quantity;
            shortages.extend(Some(shortage).filter(|it| it.quantity > 0));
            self.transaction.put((self.depot, item), &Shortages(shortages));
        }
        Ok(())
    }

    /// Returns what offline handovers have added to `depot`'s stock of `item` and `lot`, if that is still part of the stock.
    pub fn find_open_shortage(&self, depot: NodeIndex, item: ItemIndex, lot: Option<&LotCode>) -> Option<Shortage> {
        self.take_shortage(depot, 0, item, lot).1
    }

    fn record_shortage(&mut self, base_height: u32, item: ItemIndex, lot: Option<LotCode>, quantity: u64) {
        let (mut shortages, shortage) = self.take_shortage(self.depot, base_height, item, lot.as_ref());
        let base_height = shortage.as_ref().map_or(base_height, |shortage| shortage.base_height.max(base_height));
        let quantity = quantity.saturating_add(shortage.map_or(0, |shortage| shortage.quantity));
        let (height, sequence) = (self.create_notice().height, self.depot_record.next_sequence);
        shortages.push(Shortage { lot, quantity, height, sequence, base_height, booked_on: self.globals.date });
        shortages.drain(..shortages.len().saturating_sub(MAX_SHORTAGE_COUNT));
        self.transaction.put((self.depot, item), &Shortages(shortages));
    }

    /// Returns the shortages of the other lots of `item`, and that of `lot` unless it is final for an entry from `base_height`:
    /// a count has replaced it, or the counter has accepted that entry against the raised stock.
    fn take_shortage(
        &self,
        depot: NodeIndex,
        base_height: u32,
        item: ItemIndex,
        lot: Option<&LotCode>,
    ) -> (Vec<Shortage>, Option<Shortage>) {
        let Shortages(mut shortages) = self.transaction.get((depot, item)).unwrap_or_default();
        let shortage = shortages.extract_if(.., |shortage| shortage.lot.as_ref() == lot).next();
        let count = self.find_last_count(depot, item, lot);
        let is_open = |it: &Shortage| base_height < it.height && count.is_none_or(|count| count.sequence < it.sequence);
        (shortages, shortage.filter(is_open))
    }
}
