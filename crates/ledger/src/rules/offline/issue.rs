//! Books what the offline counter has handed over. The goods are gone, so no allowance, suspension, recall or shortage
//! rejects the entry; each leaves a movement that reports list.

use std::{collections::BTreeMap, ops::Range};

use crate::{
    CardNumber, Date, ItemIndex, Line, MovementKind, Rejection,
    rules::{Executor, stock::Cause},
    state::{
        ChangeId, Charge, Handover, Household, IssuedLine, Lot, MemberChange, MovedCharges, Parcel, Reassignment,
        ReassignmentHeight, RecalledLots, UndoRecord,
    },
};

/// Beyond this number of usages, a collection is recorded without its booking date, so that it can be summed with others.
const MAX_DELAYED_USAGE_COUNT: usize = 80;

/// What one offline issue gives of one item.
pub(super) struct Collection {
    pub item: ItemIndex,
    pub date: Date,
    /// The period of `date`, or all time for an item without one.
    pub period: Range<Date>,
    pub base_height: u32,
}

/// Returns the households that have, after `changes`, any person who was in the one with `first_card` before them. A ration
/// per household counts in full for each. A household may be repeated.
fn list_sharing_households(
    first_card: CardNumber,
    changes: &BTreeMap<ChangeId, MemberChange>,
) -> impl Iterator<Item = CardNumber> + use<> {
    // By the change that has brought such persons, their household.
    let mut arrivals = BTreeMap::from([(None, first_card)]);
    for (&id, change) in changes {
        let Some(departure) = change.departure else { continue };
        let undone_id = departure.undone_id.filter(|id| departure.remaining_size > 0 && changes.contains_key(id));
        let has_share = match undone_id {
            Some(_) => arrivals.remove(&undone_id).is_some(),
            None => arrivals.values().any(|&card| card == departure.source),
        };
        arrivals.retain(|_, card| *card != departure.source || departure.remaining_size > 0);
        arrivals.extend(has_share.then_some((Some(id), change.target)));
    }
    arrivals.into_values()
}

impl Executor<'_> {
    pub(super) fn execute_offline_issue(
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
        let (mut handover, mut shares) = (Handover { card: Some(first_card), date, lines: Vec::new() }, Vec::new());
        for line @ &Line { item, .. } in lines {
            let parcels = self.remove_offline_stock(line, date)?;
            handover.lines.push(IssuedLine { item, parcels, charge: Charge::None });
            if is_blocked {
                self.record_movement(item, None, 0, MovementKind::BlockedCard.into());
            }
            let period = self.get_period(item, date).unwrap_or(Date::default()..Date::MAX);
            let collection = Collection { item, date, period, base_height };
            if self.has_limit(item) && !self.is_period_retained(&collection) {
                self.record_movement(item, None, 0, MovementKind::UncheckedAllowance.into());
            }
            for (card, quantity) in self.divide_among_households(first_card, &collection, line.quantity) {
                shares.push(self.charge_share(card, &collection, quantity));
            }
        }
        if shares.iter().all(|share| (share.card, share.date) == (handover.card, date)) {
            for (line, share) in handover.lines.iter_mut().zip(shares.drain(..)) {
                line.charge = share.lines[0].charge;
            }
        }
        self.append_undo_record(&UndoRecord::OfflineIssue { handover, shares });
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
            is_served.then(|| household.and_then(|household| household.first_card).unwrap_or(card))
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

    /// Divides `quantity` by first card among the households in which the persons are now whom the depot saw in the one
    /// with `first_card`. A change after the collection's period moves none of its allowances.
    fn divide_among_households(
        &mut self,
        first_card: CardNumber,
        collection: &Collection,
        quantity: u64,
    ) -> BTreeMap<CardNumber, u64> {
        let (mut shares, mut moved_quantities) =
            (BTreeMap::from([(first_card, quantity)]), BTreeMap::<ChangeId, u64>::new());
        let mut changes = self.list_family_changes(first_card, Date::default(), true);
        changes.retain(|_, change| {
            change.height > collection.base_height.into() && self.get_change_date(change) < collection.period.end
        });
        if self.is_limit_per_household(collection.item) {
            return list_sharing_households(first_card, &changes).map(|card| (card, quantity)).collect();
        }
        for (id, change) in changes {
            let Some(departure) = change.departure else { continue };
            // Persons who have joined since had no part in the handover, so they take none back.
            moved_quantities.insert(id, 0);
            let Some(share) = shares.get_mut(&departure.source) else { continue };
            // The carry-over of earlier collections rounds up, so the sum of both stays within each allowance.
            let old_size = u128::from(change.size) + u128::from(departure.remaining_size);
            let even_quantity = (u128::from(*share) * u128::from(change.size) / old_size) as u64;
            let brought_quantity =
                departure.undone_id.filter(|_| departure.remaining_size > 0).and_then(|id| moved_quantities.get(&id));
            let moved_quantity = brought_quantity.map_or(even_quantity, |&quantity| quantity.min(*share));
            *share -= moved_quantity;
            *shares.entry(change.target).or_default() += moved_quantity;
            moved_quantities.insert(id, moved_quantity);
            let MovedCharges(mut charges) = self.transaction.get(id).unwrap_or_default();
            let charge = charges.entry((collection.item, collection.period.start)).or_default();
            *charge = charge.saturating_add(moved_quantity);
            charges.retain(|&(item, date), _| {
                self.get_period(item, date).is_some_and(|it| it.end > self.get_retention_start(item))
            });
            self.transaction.put(id, &MovedCharges(charges));
        }
        if shares.len() > 1 && self.has_limit(collection.item) {
            self.rebalance_shares(&mut shares, collection);
        }
        shares.retain(|_, quantity| *quantity > 0);
        shares
    }

    /// Moves what exceeds one household's allowance to the others that have some left. Part of the persons may have
    /// collected before, and the goods were then meant for the rest.
    fn rebalance_shares(&mut self, shares: &mut BTreeMap<CardNumber, u64>, collection: &Collection) {
        let remainders = Vec::from_iter(shares.keys().map(|&card| {
            let holder = self.find_former_holder(card).filter(|(_, household)| household.is_registered());
            holder.and_then(|(_, household)| self.find_remaining(card, &household, collection)).unwrap_or(0)
        }));
        let mut pairs = Vec::from_iter(shares.values_mut().zip(remainders));
        for source in 0..pairs.len() {
            for target in 0..pairs.len() {
                let excess = pairs[source].0.saturating_sub(pairs[source].1);
                let quantity = excess.min(pairs[target].1.saturating_sub(*pairs[target].0));
                *pairs[source].0 -= quantity;
                *pairs[target].0 += quantity;
            }
        }
    }

    /// Returns what offline issues have charged of `item` in the period from `period_start` to the persons of change `id`.
    pub(in crate::rules) fn get_moved_charge(&self, id: ChangeId, item: ItemIndex, period_start: Date) -> u64 {
        self.transaction
            .get(id)
            .and_then(|MovedCharges(charges)| charges.get(&(item, period_start)).copied())
            .unwrap_or(0)
    }

    /// Charges `quantity` to the household with `first_card`, and returns what a reversal must refund.
    fn charge_share(&mut self, first_card: CardNumber, collection: &Collection, quantity: u64) -> Handover {
        let Collection { item, date, ref period, .. } = *collection;
        let (card, mut household) = self.find_former_holder(first_card).unwrap_or_else(|| {
            self.charge_card_quota();
            (first_card, Household::create_unregistered(self.depot))
        });
        let excess =
            self.find_remaining(first_card, &household, collection).map_or(0, |it| quantity.saturating_sub(it));
        // The share is that of the present members, so the usage must follow every departure of its period.
        let departure_dates = self.list_departures(&household).into_iter().map(|change| self.get_change_date(&change));
        let last_departure_date = departure_dates.filter(|other| (date..period.end).contains(other)).max();
        let (today, date) = (self.globals.date, last_departure_date.unwrap_or(date));
        if last_departure_date.is_some() || household.usages.len() >= MAX_DELAYED_USAGE_COUNT {
            self.globals.date = date;
        }
        let charge = self.add_usage(&mut household, item, quantity, Some(date).filter(|_| date < self.globals.date));
        self.globals.date = today;
        if excess > 0 {
            self.add_overdraw(card, &mut household, item, excess, period);
            self.record_movement(item, None, 0, MovementKind::OverAllowance.into());
        }
        self.put_household(card, household);
        let line = IssuedLine { item, parcels: vec![Parcel { lot: None, quantity }], charge };
        Handover { card: Some(first_card), date, lines: vec![line] }
    }
}
