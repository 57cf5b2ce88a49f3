//! Issues, household allowances and cards.

use slotledger_crypto::NodeIndex;

use super::Executor;
use crate::{
    Amount, Beneficiary, CardNumber, Catalog, Collection, Date, ItemIndex, Line, MovementKind, Registration, Rejection,
    state::{Card, Charge, Globals, Household, HouseholdStatus, IssuedLine, UndoRecord, Usage, sum_quantities},
};

/// Any depot may create card records while all depots together have created fewer than this.
const SHARED_CARD_QUOTA: u32 = 250_000;
/// Beyond the shared quota, each depot is still guaranteed an even share of this many.
const GUARANTEED_CARD_QUOTA: u32 = 300_000;
/// The number of cards that garbage collection examines for each entry. An entry creates at most one record.
const COLLECTED_CARDS_PER_ENTRY: usize = 2;
const MAX_REPLACEMENT_COUNT: u8 = 5;

/// A household's entitlement to one limited item in the current period.
pub(crate) struct Allowance {
    pub limit: u64,
    pub used: u64,
    pub period_start: Date,
    pub renews_on: Date,
    pub last_collection: Option<Collection>,
}

impl Allowance {
    /// Returns `None` if the item at `index` has no household limit.
    pub fn compute(household: &Household, index: ItemIndex, catalog: &Catalog, globals: &Globals) -> Option<Self> {
        let item = catalog.get_item(index)?;
        let (limit_per_person, period_days) = item.household_limit.zip(item.period_days)?;
        let period_start = globals.get_period_start(globals.date, period_days);
        let renews_on = period_start.add_days(period_days);
        // A collection in the next period exists only after officers set the date back. It still counts, so that a
        // small correction grants no second ration; a later one does not, so that a large one denies none.
        let counted_dates = period_start..=renews_on.add_days(period_days - 1);
        let usage = household
            .usages
            .iter()
            .find(|usage| usage.item == index && counted_dates.contains(&usage.last_collection.date));
        Some(Self {
            limit: limit_per_person * u64::from(household.get_size()),
            used: usage.map_or(0, |usage| usage.quantity),
            period_start,
            renews_on,
            last_collection: usage.map(|usage| usage.last_collection),
        })
    }

    pub fn get_remaining(&self) -> u64 {
        self.limit.saturating_sub(self.used)
    }
}

impl Globals {
    fn get_period_start(&self, date: Date, period_days: u16) -> Date {
        let elapsed_days = date.to_epoch_days().saturating_sub(self.start_date.to_epoch_days());
        self.start_date.add_days(elapsed_days - elapsed_days % period_days)
    }
}

impl Household {
    pub(crate) fn get_size(&self) -> u8 {
        match self.status {
            HouseholdStatus::Unregistered { .. } => 1,
            HouseholdStatus::Registered { size, .. } => size,
        }
    }
}

impl Executor<'_> {
    pub(super) fn execute_issue(&mut self, beneficiary: Beneficiary, lines: &[Line]) -> Result<(), Rejection> {
        let (card, charges) = match beneficiary {
            Beneficiary::Household(card) => (Some(card), self.charge_household(card, lines)?),
            Beneficiary::Recipient(index) => {
                let recipient =
                    self.catalog.recipients.get(usize::from(index)).ok_or(Rejection::UnknownRecipient(index))?;
                if recipient.is_suspended {
                    return Err(Rejection::SuspendedRecipient(recipient.code.clone()));
                }
                (None, vec![Charge::Unlimited; lines.len()])
            }
        };
        let mut issued_lines = Vec::with_capacity(lines.len());
        for (line, charge) in lines.iter().zip(charges) {
            let parcels = self.remove_stock(line, MovementKind::Issue.into())?;
            parcels.iter().try_for_each(|parcel| self.check_usable(line.item, parcel))?;
            issued_lines.push(IssuedLine { item: line.item, parcels, charge });
        }
        self.append_undo_record(&UndoRecord::Issue { card, date: self.globals.date, lines: issued_lines });
        Ok(())
    }

    pub(super) fn execute_replace_card(&mut self, old_card: CardNumber, new_card: CardNumber) -> Result<(), Rejection> {
        let mut household = self.get_active_household(old_card)?.ok_or(Rejection::UnregisteredCard(old_card))?;
        let HouseholdStatus::Registered { home_depot, replacement_count, .. } = &mut household.status else {
            return Err(Rejection::UnregisteredCard(old_card));
        };
        if let Some(home_depot) =
            home_depot.filter(|&depot| depot != self.depot && self.committee.members().contains(depot))
        {
            return Err(Rejection::NotHomeDepot(home_depot));
        }
        if *replacement_count >= MAX_REPLACEMENT_COUNT {
            return Err(Rejection::TooManyReplacements(*replacement_count));
        }
        if self.transaction.get::<Card>(new_card).is_some() {
            return Err(Rejection::CardInUse(new_card));
        }
        *replacement_count += 1;
        self.acquire_card_quota()?;
        self.transaction.put(old_card, &Card::Replaced { new_card, depot: self.depot, date: self.globals.date });
        self.transaction.put(new_card, &Card::Active(household));
        Ok(())
    }

    /// Adds or updates a household and keeps what it has collected. A replaced card stays blocked.
    pub(super) fn register_household(&mut self, registration: &Registration) {
        let Registration { card, size, home_depot } = *registration;
        let (previous_status, usages) = match self.transaction.get(card) {
            Some(Card::Replaced { .. }) => return,
            Some(Card::Active(household)) => (Some(household.status), household.usages),
            None => (None, Vec::new()),
        };
        if let Some(HouseholdStatus::Unregistered { sponsor }) = previous_status {
            self.release_card_quota(sponsor);
        }
        if !matches!(previous_status, Some(HouseholdStatus::Registered { .. })) {
            self.globals.is_register_required |= self.globals.registered_count == 0;
            self.globals.registered_count += 1;
        }
        let status = HouseholdStatus::Registered { size, home_depot, replacement_count: 0 };
        self.transaction.put(card, &Card::Active(Household { status, usages }));
    }

    /// Returns the allowance that `lines`, issued to `card` on `date`, used in their own period.
    pub(super) fn refund_household(&mut self, mut card: CardNumber, date: Date, lines: &[IssuedLine]) {
        let mut household = loop {
            match self.transaction.get(card) {
                Some(Card::Active(household)) => break household,
                Some(Card::Replaced { new_card, .. }) => card = new_card,
                None => return,
            }
        };
        for line in lines.iter().rev().filter(|line| !matches!(line.charge, Charge::Unlimited)) {
            let period_days = self.catalog.get_item(line.item).and_then(|item| item.period_days);
            let usage = household.usages.iter_mut().find(|usage| usage.item == line.item);
            let Some((usage, period_days)) = usage.zip(period_days) else { continue };
            let get_period_start = |date| self.globals.get_period_start(date, period_days);
            if get_period_start(usage.last_collection.date) != get_period_start(date) {
                continue;
            }
            usage.quantity = usage.quantity.saturating_sub(sum_quantities(&line.parcels));
            if let Charge::After(previous_collection) = line.charge
                && usage.last_collection == (Collection { depot: self.depot, date })
            {
                usage.last_collection = previous_collection;
            }
        }
        household.usages.retain(|usage| usage.quantity > 0);
        self.transaction.put(card, &Card::Active(household));
    }

    /// Deletes unregistered households that have no usage in a current period, examining a few cards per entry.
    pub(super) fn collect_expired_households(&mut self, entry_count: usize) {
        if entry_count == 0 || self.globals.quota_card_count == 0 {
            return;
        }
        let (parent, cursor) = (self.parent, self.globals.collection_cursor);
        let wrapped_cards = parent.scan::<Card>(0..=cursor).take_while(|(card, _)| *card < cursor);
        let mut cards = parent.scan::<Card>(cursor..=CardNumber::MAX).chain(wrapped_cards);
        for (card, record) in cards.by_ref().take(entry_count * COLLECTED_CARDS_PER_ENTRY) {
            if let Card::Active(household) = record
                && let HouseholdStatus::Unregistered { sponsor } = household.status
                && household
                    .usages
                    .iter()
                    .all(|usage| self.get_allowance(&household, usage.item).is_none_or(|allowance| allowance.used == 0))
            {
                self.transaction.delete::<Card>(card);
                self.release_card_quota(sponsor);
            }
        }
        self.globals.collection_cursor = cards.next().map_or(0, |(card, _)| card);
    }

    fn get_allowance(&self, household: &Household, item: ItemIndex) -> Option<Allowance> {
        Allowance::compute(household, item, &self.catalog, &self.globals)
    }

    /// Returns the household of `card`, or `None` if it has no record. Rejects a replaced or suspended card.
    fn get_active_household(&self, card: CardNumber) -> Result<Option<Household>, Rejection> {
        match self.transaction.get(card) {
            Some(Card::Replaced { depot, date, .. }) => Err(Rejection::ReplacedCard { card, depot, date }),
            Some(Card::Active(household)) if household.get_size() == 0 => Err(Rejection::SuspendedCard(card)),
            Some(Card::Active(household)) => Ok(Some(household)),
            None => Ok(None),
        }
    }

    fn charge_household(&mut self, card: CardNumber, lines: &[Line]) -> Result<Vec<Charge>, Rejection> {
        let record = self.get_active_household(card)?;
        let is_new_record = record.is_none();
        let mut household = record
            .unwrap_or(Household { status: HouseholdStatus::Unregistered { sponsor: self.depot }, usages: Vec::new() });
        if self.globals.is_register_required && matches!(household.status, HouseholdStatus::Unregistered { .. }) {
            return Err(Rejection::UnregisteredCard(card));
        }
        let charges: Vec<_> =
            lines.iter().map(|line| self.charge_line(&mut household, line)).collect::<Result<_, _>>()?;
        if charges.iter().any(|charge| !matches!(charge, Charge::Unlimited)) {
            if is_new_record {
                self.acquire_card_quota()?;
            }
            self.transaction.put(card, &Card::Active(household));
        }
        Ok(charges)
    }

    fn charge_line(&self, household: &mut Household, line: &Line) -> Result<Charge, Rejection> {
        let Some(allowance) = self.get_allowance(household, line.item) else { return Ok(Charge::Unlimited) };
        let Allowance { used, last_collection, renews_on, .. } = allowance;
        if line.quantity > allowance.get_remaining() {
            let remaining = Amount::new(allowance.get_remaining(), self.get_item(line.item)?);
            return Err(Rejection::HouseholdLimit { last_collection, remaining, renews_on });
        }
        household.usages.retain(|usage| usage.item != line.item);
        household.usages.push(Usage {
            item: line.item,
            quantity: used + line.quantity,
            last_collection: Collection { depot: self.depot, date: self.globals.date },
        });
        Ok(last_collection.map_or(Charge::FirstInPeriod, Charge::After))
    }

    fn acquire_card_quota(&mut self) -> Result<(), Rejection> {
        self.globals.quota_card_count += 1;
        let own_count = self.update_quota_usage(self.depot, |usage| usage.card_count += 1).card_count;
        let guaranteed_count = GUARANTEED_CARD_QUOTA / self.committee.node_count() as u32;
        let is_within_quota = self.globals.quota_card_count <= SHARED_CARD_QUOTA || own_count <= guaranteed_count;
        is_within_quota.then_some(()).ok_or(Rejection::CardQuotaExceeded)
    }

    fn release_card_quota(&mut self, sponsor: NodeIndex) {
        self.globals.quota_card_count -= 1;
        self.update_quota_usage(sponsor, |usage| usage.card_count -= 1);
    }
}
