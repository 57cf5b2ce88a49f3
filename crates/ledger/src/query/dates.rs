//! Whether the result of an entry depends on a date that differs from the ledger's.

use std::{collections::BTreeSet, ops::Range};

use slotledger_crypto::NodeIndex;

use crate::{
    Batch, Beneficiary, Block, Convoy, CorrectExpiry, Date, EncodedEntry, Entry, Issue, ItemIndex, Ledger, Line,
    LotCode, Proposal, Receive, Transfer,
    state::{AppliedProposal, ExpiryLog, Parcel, ScheduledProposal, Stock, UndoRecord, Waybill},
};

impl Ledger {
    /// Returns whether `depot`'s `entry` may have another result on `date` than on the ledger's earlier or later date.
    pub fn is_date_dependent(&self, depot: NodeIndex, entry: &EncodedEntry, date: Date) -> bool {
        let passed_dates = self.date().min(date)..self.date().max(date);
        if passed_dates.is_empty() {
            return false;
        }
        // On the earlier date, the entry's own would lie in the future.
        if entry.get_occurred_on() > Some(passed_dates.start) {
            return true;
        }
        let [first_height, last_height] = [passed_dates.start, passed_dates.end].map(Proposal::encode_effective_date);
        let is_operation_due = || {
            let ids = (first_height + 1, 0)..=(last_height, u32::MAX);
            self.state.scan::<ScheduledProposal>(ids.clone()).next().is_some()
                || self.state.scan::<AppliedProposal>(ids).next().is_some()
        };
        let has_expiring_lot = |line: &Line| {
            self.iter_parcels(depot, line.item)
                .filter_map(|parcel| parcel.lot)
                .any(|lot| passed_dates.contains(&lot.expires_on))
        };
        let is_period_ending = |line: &Line| {
            let item = self.catalog().get_item(line.item);
            let period = item.and_then(|item| item.get_period(self.state.globals.start_date, passed_dates.start));
            period.is_some_and(|period| period.end <= passed_dates.end)
        };
        match entry.decode() {
            Entry::Issue(Issue { beneficiary, lines }) => {
                let is_household = matches!(beneficiary, Beneficiary::Household(_));
                lines.iter().any(|line| is_household && is_period_ending(line) || has_expiring_lot(line))
                    || is_operation_due()
            }
            Entry::Transfer(Transfer { line, .. }) => has_expiring_lot(&line) || is_operation_due(),
            Entry::Convoy(Convoy { lines, .. }) => lines.iter().any(has_expiring_lot) || is_operation_due(),
            // An issue that is queued behind these would not find their lot in the state.
            Entry::Receive(Receive { expires_on: Some(expires_on), .. })
            | Entry::CorrectExpiry(CorrectExpiry { expires_on, .. }) => passed_dates.contains(&expires_on),
            Entry::Reverse(_) | Entry::Return(_) => self.restores_expiring_lot(depot, entry, &passed_dates),
            // The date of a count decides which dated entries it includes.
            Entry::Count(_) => true,
            Entry::LateIssue(_) | Entry::ReplaceCard(_) | Entry::Household(_) => is_operation_due(),
            Entry::Receive(Receive { expires_on: None, .. })
            | Entry::Confirm(_)
            | Entry::ConfirmLines(_)
            | Entry::WriteOff(_)
            | Entry::Flag(_)
            | Entry::StockRequest(_)
            | Entry::Message(_)
            | Entry::LotHold(_)
            | Entry::Admin(_)
            | Entry::DateReport(_)
            | Entry::Acknowledgement(_)
            | Entry::Boot(_) => false,
        }
    }

    /// Returns a lot that `depot`'s issue `sequence` took and that has expired by `date`, while that entry can be reversed.
    pub fn find_expired_lot(&self, depot: NodeIndex, sequence: u64, date: Date) -> Option<LotCode> {
        let record = self.state.get((depot, sequence)).filter(|record| !matches!(record, UndoRecord::LateIssue(_)))?;
        let mut lines = record.into_handover()?.lines;
        lines.retain(|line| line.parcels.iter().any(|parcel| parcel.lot.is_some()));
        if !lines.is_empty()
            && let Some(log) = self.state.get::<ExpiryLog>(depot)
        {
            lines.iter_mut().for_each(|line| log.apply_changes(sequence, line.item, &mut line.parcels));
        }
        let mut lots = lines.into_iter().flat_map(|line| line.parcels).filter_map(|parcel| parcel.lot);
        lots.find(|lot| lot.expires_on < date).map(|lot| lot.code)
    }

    /// Returns the number of corrections of the date so far.
    pub fn get_date_epoch(&self) -> u32 {
        self.state.settings.date_corrections.len() as u32
    }

    /// Returns `date`, which was the ledger's after `epoch` corrections, with the later ones applied.
    pub fn correct_date(&self, date: Date, epoch: u32) -> Date {
        self.state.settings.correct_recorded_date(date, epoch.min(self.get_date_epoch()))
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
