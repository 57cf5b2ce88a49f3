//! Books what the offline counter has handed over. The goods are gone, so no allowance, suspension, recall or shortage
//! rejects the entry; each leaves a movement that reports list.

use crate::{
    CardNumber, Date, Line, MovementKind, Rejection,
    rules::{Executor, LaterChanges, stock::Cause},
    state::{Handover, IssuedLine, Lot, Parcel, Reassignment, ReassignmentHeight, RecalledLots, UndoRecord},
};

impl Executor<'_> {
    pub fn execute_offline_issue(
        &mut self,
        number: CardNumber,
        lines: &[Line],
        base_height: u32,
    ) -> Result<(), Rejection> {
        let date = self.document.timing.occurred_on.to_date().expect("an offline issue has a date");
        let first_card = self.find_served_household(self.resolve_card(number)?, date, base_height)?;
        let is_blocked = self.find_former_holder(first_card).is_none_or(|(_, household)| {
            !household.is_registered() || household.get_size() == 0 && self.find_merge_target(&household).is_none()
        });
        let position = self.encode_offline_position(first_card, base_height);
        let mut handover = Handover { card: Some(first_card), date, lines: Vec::new() };
        for line @ &Line { item, .. } in lines {
            let parcels = self.remove_offline_stock(line, date)?;
            if is_blocked {
                self.record_movement(item, None, 0, MovementKind::BlockedCard.into());
            }
            let collection = self.create_collection(item, date, LaterChanges::AboveHeight(base_height));
            if self.has_limit(item) && !self.is_period_retained(first_card, &collection) {
                self.record_movement(item, None, 0, MovementKind::UncheckedAllowance.into());
            }
            let (charge, excess) = self.charge_served_household(first_card, position, &collection, line.quantity);
            if excess > 0 {
                self.record_movement(item, None, 0, MovementKind::OverAllowance.into());
            }
            handover.lines.push(IssuedLine { item, parcels, charge });
        }
        self.append_undo_record(&UndoRecord::OfflineIssue(handover));
        Ok(())
    }

    /// Returns the first card of the household that the depot knew by `card` on `date`, in its state at `base_height`.
    fn find_served_household(&self, card: CardNumber, date: Date, base_height: u32) -> Result<CardNumber, Rejection> {
        // Officers may have given the card to another household without the depot's knowledge.
        let former_card = self.transaction.get(card).map(|Reassignment { old_card, .. }| old_card);
        let is_unseen = self.transaction.get(card).is_some_and(|ReassignmentHeight(height)| height > base_height);
        let cards = [former_card.filter(|_| is_unseen), Some(self.find_holder_on(card, date)), former_card];
        let mut first_cards = cards.into_iter().flatten().filter_map(|card| {
            let (card, household) = self.find_former_holder(card).map_or((card, None), |(card, it)| (card, Some(it)));
            let is_served = self.is_served_offline_by(card, household.as_ref(), self.depot);
            let first_card = household.and_then(|household| household.first_card).unwrap_or(card);
            (is_served || self.was_offline_home(first_card, base_height, date)).then_some(first_card)
        });
        first_cards.next().ok_or_else(|| Rejection::NotHomeHousehold(self.get_card(card)))
    }

    /// Records that `card` passes to another household in the executing block.
    pub(in crate::rules) fn record_reassignment_height(&mut self, card: CardNumber) {
        if self.get_offline_settings().has_ever_been_enabled() {
            self.transaction.put(card, &ReassignmentHeight(self.create_notice().height));
        }
    }

    /// Removes `line` from the stock, after raising that by what it lacks.
    fn remove_offline_stock(&mut self, line: &Line, date: Date) -> Result<Vec<Parcel>, Rejection> {
        let remove_line = |executor: &mut Self| executor.remove_given_stock(line, MovementKind::Issue, date);
        let parcels = match remove_line(self) {
            Err(Rejection::InsufficientStock(available)) => {
                // A basket names no lots if it drew too many for one entry.
                let last_lot = self.find_last_lot(line.item).filter(|_| self.has_version_5_rules());
                let line = &Line { lot: line.lot.clone().or(last_lot.map(|lot| lot.code)), ..line.clone() };
                self.require_lot_if_tracked(line)?;
                let create_lot = |code: &_| Lot { code: Clone::clone(code), expires_on: date };
                let lot =
                    line.lot.as_ref().map(|code| self.find_lot(line.item, code).unwrap_or_else(|| create_lot(code)));
                let parcel = Parcel { lot, quantity: line.quantity - available.quantity };
                // As a reversal, the adjustment is not taken for the reclassification of this entry.
                self.add_stock(line.item, &[parcel], Cause::create_reversal(MovementKind::CountAdjustment))?;
                self.record_movement(line.item, None, 0, MovementKind::Shortage.into());
                remove_line(self)?
            }
            result => result?,
        };
        let RecalledLots(recalled_lots) = self.transaction.get(line.item).unwrap_or_default();
        for code in parcels.iter().filter_map(Parcel::lot_code).filter(|code| recalled_lots.contains(code)) {
            self.record_movement(line.item, Some(code), 0, MovementKind::RecalledLot.into());
        }
        Ok(parcels)
    }

    /// Returns the [`crate::state::Usage::position`] of a handover from the state at `base_height`.
    fn encode_offline_position(&self, first_card: CardNumber, base_height: u32) -> Option<u32> {
        let position = self.find_offline_position(first_card, base_height);
        let height = position.previous_move.map_or(0, |(_, change)| change.height as u32);
        position.encode().map(|code| if self.has_version_5_rules() { code } else { height })
    }
}
