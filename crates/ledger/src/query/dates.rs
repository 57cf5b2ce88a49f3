//! Whether the result of an entry depends on a date that differs from the ledger's.

use std::{collections::BTreeSet, ops::Range};

use slotledger_crypto::NodeIndex;

use crate::{
    Batch, Beneficiary, Block, CardNumber, Collection, Date, EncodedEntry, Entry, ItemIndex, Ledger, Line, LotCode,
    Operation, OperationResult, Proposal,
    rules::Allowance,
    state::{
        CalendarRecord, Charge, DateHistory, ExpiryLog, Handover, Household, Parcel, ScheduledProposal, Stock,
        UndoRecord, Usage, Waybill, sum_quantities,
    },
};

impl Ledger {
    /// Returns whether `depot`'s `entry` may have another result on `date` than on the ledger's earlier date.
    pub fn is_date_dependent(&self, depot: NodeIndex, entry: &EncodedEntry, date: Date) -> bool {
        let passed_dates = self.date()..date;
        if passed_dates.is_empty() {
            return false;
        }
        let [first_height, last_height] = [self.date(), date].map(Proposal::encode_effective_date);
        let is_operation_due =
            || self.state.scan::<ScheduledProposal>((first_height, 0)..=(last_height, u32::MAX)).next().is_some();
        let has_expiring_lot = |line: &Line| {
            self.iter_parcels(depot, line.item)
                .filter_map(|parcel| parcel.lot)
                .any(|lot| passed_dates.contains(&lot.expires_on))
        };
        let is_period_ending = |line: &Line| {
            let item = self.catalog().get_item(line.item);
            let period = item.and_then(|item| item.get_period(self.state.globals.start_date, self.date()));
            period.is_some_and(|period| period.end <= date)
        };
        match entry.decode() {
            Entry::Issue { beneficiary, lines } => {
                let is_household = matches!(beneficiary, Beneficiary::Household(_));
                lines.iter().any(|line| is_household && is_period_ending(line) || has_expiring_lot(line))
                    || is_operation_due()
            }
            Entry::LateIssue { issued_on, .. } => {
                // If a set-back is overruled, the collections of its date move to the later one.
                let DateHistory { open_set_backs, .. } = self.state.get(()).unwrap_or_default();
                issued_on > self.date()
                    || issued_on == self.date() && open_set_backs.last().is_some_and(|it| it.to == issued_on)
                    || is_operation_due()
            }
            Entry::Transfer { line, .. } => has_expiring_lot(&line) || is_operation_due(),
            Entry::Convoy { lines, .. } => lines.iter().any(has_expiring_lot) || is_operation_due(),
            // An issue that is queued behind these would not find their lot in the state.
            Entry::Receive { expires_on: Some(expires_on), .. } | Entry::CorrectExpiry { expires_on, .. } => {
                passed_dates.contains(&expires_on)
            }
            Entry::Reverse { .. } | Entry::Return { .. } => self.restores_expiring_lot(depot, entry, &passed_dates),
            // The date of a count decides which late issues it includes.
            Entry::Count { .. } => true,
            Entry::ReplaceCard { .. } => is_operation_due(),
            _ => false,
        }
    }

    /// Returns whether `entry`, after `queued_entries`, gives a household more than its limit if the true date is `date`, whose
    /// period has ended in the ledger.
    pub fn exceeds_limit_on(&self, queued_entries: &[EncodedEntry], entry: &EncodedEntry, date: Date) -> bool {
        let Entry::Issue { beneficiary: beneficiary @ Beneficiary::Household(number), lines } = entry.decode() else {
            return false;
        };
        let Some(household) = self.find_household(number) else { return false };
        let open_lines = Vec::from_iter(queued_entries.iter().chain([entry]).flat_map(|entry| match entry.decode() {
            Entry::Issue { beneficiary: other, lines } if other == beneficiary => lines,
            _ => Vec::new(),
        }));
        lines.iter().any(|line| {
            let quantities = open_lines.iter().filter(|other| other.item == line.item).map(|other| other.quantity);
            self.get_ended_allowance(&household, line.item, date)
                .is_some_and(|allowance| quantities.fold(0, u64::saturating_add) > allowance.get_remaining())
        })
    }

    /// Like [`Self::exceeds_limit_on`], for `depot`'s issue `sequence` while it can be reversed. Later issues do not count.
    pub fn has_exceeded_limit_on(&self, depot: NodeIndex, sequence: u64, date: Date) -> bool {
        let Some(handover) = self.get_issue(depot, sequence) else { return false };
        let Some(household) = handover.card.and_then(|number| self.find_household(number)) else { return false };
        let is_excess = |household: &Household, item, later_quantity| {
            let allowance = self.get_ended_allowance(household, item, date);
            allowance.is_some_and(|allowance| allowance.used.saturating_sub(later_quantity) > allowance.limit)
        };
        handover.lines.iter().filter(|line| is_excess(&household, line.item, 0)).any(|line| {
            let (mut household, collection) = (household.clone(), Collection { depot, date: handover.date });
            let is_charged = |usage: &Usage| {
                (usage.item, usage.collection) == (line.item, collection)
                    && usage.ordinal.map(|ordinal| Charge::Usage { epoch: usage.epoch, ordinal }) == Some(line.charge)
            };
            household.usages.truncate(household.usages.iter().position(is_charged).map_or(usize::MAX, |it| it + 1));
            // Consecutive issues of one depot share a usage.
            let later_handovers = (self.state.scan::<UndoRecord>((depot, sequence + 1)..=(depot, u64::MAX)))
                .filter_map(|(_, record)| record.into_handover())
                .filter(|later| (later.card, later.date) == (handover.card, handover.date));
            let later_lines = later_handovers.flat_map(|later| later.lines);
            let later_lines = later_lines.filter(|later| (later.item, later.charge) == (line.item, line.charge));
            is_excess(&household, line.item, later_lines.map(|later| sum_quantities(&later.parcels)).sum())
        })
    }

    fn find_household(&self, number: CardNumber) -> Option<Household> {
        let executor = self.create_executor();
        executor.get_household(executor.find_card_id(executor.get_card(number))?)
    }

    /// Returns the allowance of `item` on `date`, if that period has ended in the ledger.
    fn get_ended_allowance(&self, household: &Household, item: ItemIndex, date: Date) -> Option<Allowance> {
        let allowance = self.create_executor().get_allowance_on(household, item, date);
        allowance.filter(|allowance| allowance.period.end <= self.date())
    }

    fn get_issue(&self, depot: NodeIndex, sequence: u64) -> Option<Handover> {
        self.state.get((depot, sequence)).filter(|record| !matches!(record, UndoRecord::LateIssue(_)))?.into_handover()
    }

    /// Returns a lot that `depot`'s issue `sequence` took and that has expired by `date`, while that entry can be reversed.
    pub fn find_expired_lot(&self, depot: NodeIndex, sequence: u64, date: Date) -> Option<LotCode> {
        let mut lines = self.get_issue(depot, sequence)?.lines;
        lines.retain(|line| line.parcels.iter().any(|parcel| parcel.lot.is_some()));
        if !lines.is_empty()
            && let Some(log) = self.state.get::<ExpiryLog>(depot)
        {
            lines.iter_mut().for_each(|line| log.apply_changes(sequence, line.item, &mut line.parcels));
        }
        let mut lots = lines.into_iter().flat_map(|line| line.parcels).filter_map(|parcel| parcel.lot);
        lots.find(|lot| lot.expires_on < date).map(|lot| lot.code)
    }

    /// Returns whether one of the officers' latest operations has set the date above `height`.
    pub fn is_date_set_after(&self, height: u64) -> bool {
        let name = Operation::SetDate(self.date()).name();
        (self.state.scan::<OperationResult>(0..=u64::MAX))
            .any(|(_, result)| result.height > height && result.error.is_none() && result.operation == name)
    }

    /// Returns the number of corrections of the date so far.
    pub fn get_date_epoch(&self) -> u32 {
        self.state.settings.date_corrections.len() as u32
    }

    /// Returns `date`, which was the ledger's after `epoch` corrections, with the later ones applied.
    pub fn correct_date(&self, date: Date, epoch: u32) -> Date {
        self.state.settings.correct_recorded_date(date, epoch.min(self.get_date_epoch()))
    }

    /// Returns the number of members that have reported a date after the ledger's.
    pub fn count_date_reports(&self) -> usize {
        self.state.get::<CalendarRecord>(()).map_or(0, |record| record.reports.len())
    }

    /// Returns whether `entry` gives `depot` a lot that expires within `dates`, and that it does not hold.
    fn restores_expiring_lot(&self, depot: NodeIndex, entry: &EncodedEntry, dates: &Range<Date>) -> bool {
        let block = Block { height: self.height() + 1, batches: vec![Batch { depot, entries: vec![entry.clone()] }] };
        let Ok(execution) = self.execute(&block) else { return false };
        let mut next_ledger = self.clone();
        next_ledger.apply(execution);
        let list_lots = |ledger: &Self| {
            let lots = ledger.iter_lots(Some(depot)).filter(|lot| dates.contains(&lot.expires_on));
            BTreeSet::from_iter(lots.map(|lot| (lot.item, lot.lot)))
        };
        !list_lots(&next_ledger).is_subset(&list_lots(self))
    }

    /// Iterates over the parcels of `item` at `depot` and in transit to it.
    fn iter_parcels(&self, depot: NodeIndex, item: ItemIndex) -> impl Iterator<Item = Parcel> {
        let waybills =
            self.state.scan::<Waybill>((((depot, 0), 0), 0)..=(((depot, NodeIndex::MAX), ItemIndex::MAX), u64::MAX));
        let transit_parcels =
            waybills.filter(move |(((_, other), _), _)| *other == item).flat_map(|(_, waybill)| waybill.parcels);
        self.state.get::<Stock>((depot, item)).unwrap_or_default().parcels.into_iter().chain(transit_parcels)
    }
}
