//! The history of officers' operations and of the household register.

use std::{
    collections::HashMap,
    io::{Read, Seek},
};

use slotledger_ledger::{
    Authorization, Beneficiary, CardNumber, Date, Entry, EntryTime, HouseholdState, Operation, OperationLog, Proposal,
    RegisterEntry, RegisterHistory, Reverse,
};

use super::{
    handover_times::HouseholdMoves,
    period::list_corrected_dates,
    scan::{CommittedEntry, Scanner, may_have_event},
};
use crate::archive::ArchiveError;

pub(super) struct History {
    pub register: RegisterHistory,
    /// The proposals that the ledger applied or scheduled, by the position of their last fragment.
    pub proposals: HashMap<EntryTime, Vec<Proposal>>,
    /// Those of `proposals` that have undone a depot's issues, in ledger order.
    undoings: Vec<(EntryTime, Proposal)>,
    /// For each segment, its first height and its corrected date.
    dates: Vec<(u64, Date)>,
    moves: HouseholdMoves,
}

impl History {
    pub fn read(scanner: &Scanner<impl Read + Seek>) -> Result<Self, ArchiveError> {
        let segments = scanner.archive.segments();
        let mut entries = scanner.collect(0..segments.len(), Some(&may_have_event), |committed, entries| {
            let &CommittedEntry { position, depot, get_sequence, ref entry, is_applied, movements, .. } = committed;
            let is_event = entry.may_affect_register() || matches!(entry, Entry::Reverse(_)) && movements.is_empty();
            if is_applied && is_event {
                let time = (position.height, position.index);
                entries.push(RegisterEntry {
                    time,
                    depot,
                    sequence: get_sequence(),
                    entry: entry.clone(),
                    authorization: None,
                    target_time: None,
                });
            } else if entry.is_dated()
                && !entries.last().is_some_and(|last| last.time.0 == position.height && last.entry.is_dated())
            {
                entries.push(RegisterEntry::create_placeholder((position.height, position.index), depot));
            }
        })?;
        let get_target_key = |entry: &RegisterEntry| match entry.entry {
            Entry::Reverse(Reverse { sequence, .. }) => Some((entry.depot, sequence)),
            _ => None,
        };
        let target_times = scanner.find_entries(entries.iter().filter_map(get_target_key), |target| {
            (target.position.height, target.position.index)
        })?;
        let (mut log, mut proposals) = (OperationLog::default(), HashMap::new());
        for entry in &mut entries {
            entry.target_time = get_target_key(entry).and_then(|key| target_times.get(&key).copied());
            let Entry::Admin(fragment) = &entry.entry else { continue };
            entry.authorization = log.add_fragment(&scanner.ledger, entry.time, entry.depot, fragment);
            let authorization = entry.authorization.clone().filter(|it| !it.proposals.is_empty());
            proposals.extend(authorization.map(|authorization| (entry.time, authorization.proposals)));
        }
        let first_heights = segments.iter().map(|segment| segment.first_height);
        let dates = Vec::from_iter(first_heights.zip(list_corrected_dates(scanner.archive)?));
        let register = RegisterHistory::new(scanner.archive.genesis(), &entries, scanner.ledger.height());
        let (scheduled_proposals, mut undoings) = (scanner.ledger.get_admin_view().scheduled, Vec::new());
        let is_undoing = |proposal: &&Proposal| {
            matches!(proposal.operation, Operation::UndoDepots { .. } | Operation::UndoEntries { .. })
                && scheduled_proposals.iter().all(|it| it.nonce != proposal.nonce)
        };
        for RegisterEntry { time, authorization, .. } in &entries {
            let proposals = authorization.iter().flat_map(Authorization::iter_standing_proposals);
            let get_time = |proposal: &Proposal| register.find_undoing_time(proposal.nonce).unwrap_or(*time);
            undoings.extend(proposals.filter(is_undoing).map(|proposal| (get_time(proposal), proposal.clone())));
        }
        undoings.sort_by_key(|(time, _)| *time);
        let moves = HouseholdMoves::read(scanner, &register.list_moves(), &dates)?;
        Ok(Self { register, moves, proposals, undoings, dates })
    }

    /// Returns the nonce of the officers' operation that undid `entry`, if that changed a household or issued to one.
    pub fn find_undoing_nonce(&self, entry: &CommittedEntry) -> Option<u64> {
        match entry.entry.get_beneficiary() {
            Some(Beneficiary::Household(_)) => self.find_covering_nonce(entry),
            _ => self.register.find_undoing_nonce((entry.position.height, entry.position.index)),
        }
    }

    /// Returns the nonce of the first `undo_depots` whose depots and cut-off cover `entry`.
    pub fn find_covering_nonce(&self, entry: &CommittedEntry) -> Option<u64> {
        let time = (entry.position.height, entry.position.index);
        let get_date = || self.dates[self.dates.partition_point(|&(height, _)| height <= time.0) - 1].1;
        let mut undoings = self.undoings.iter().filter(|(undoing_time, _)| time < *undoing_time);
        let undoing = undoings.find(|(_, proposal)| match &proposal.operation {
            Operation::UndoDepots { depots, since } => depots.contains(&entry.depot) && get_date() >= *since,
            Operation::UndoEntries { depot, first_sequence, .. } => {
                *depot == entry.depot && (entry.get_sequence)() >= *first_sequence
            }
            _ => false,
        });
        undoing.map(|(_, proposal)| proposal.nonce)
    }

    /// Returns the last moment at which the goods of the issue `entry` may have been handed over.
    pub fn get_handover_time(&self, entry: &CommittedEntry) -> EntryTime {
        let time = (entry.position.height, entry.position.index);
        let Some(issued_on) = entry.get_stated_date() else { return time };
        let next_day = self.dates.get(self.dates.partition_point(|&(_, date)| date <= issued_on));
        let day_end = next_day.map_or(time, |&(height, _)| time.min((height.saturating_sub(1), usize::MAX)));
        let Some(Beneficiary::Household(number)) = entry.entry.get_beneficiary() else { return day_end };
        let find_id = |time| self.register.find_household(number, time).map(|household| household.id);
        let Some(id) = find_id(day_end).or_else(|| find_id(time)) else { return day_end };
        self.moves.find_handover_time(id, entry, day_end, |time| find_id(time) == Some(id))
    }

    /// Returns the household of the card `number` in the issue `entry`, as it was at the handover.
    pub fn get_household(&self, number: CardNumber, entry: &CommittedEntry) -> HouseholdState {
        let time = (entry.position.height, entry.position.index);
        if entry.get_stated_date().is_none() {
            return self.register.get_holder(number, time);
        }
        // A household that was registered after the handover had that size all along.
        let times = [self.get_handover_time(entry), time];
        let household = times.into_iter().find_map(|time| self.register.find_household(number, time));
        household.unwrap_or_else(|| self.register.get_holder(number, time))
    }
}
