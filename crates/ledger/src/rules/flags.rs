//! Submitters' names, and the flags by which clerks call a supervisor.

use super::Executor;
use crate::{
    FlagTarget, Rejection,
    entry::Submitter,
    state::{Flag, SubmitterName, UndoRecord},
};

const MAX_OPEN_FLAGS: usize = 128;

impl Executor<'_> {
    /// Checks an index, or gives a new name the depot's next index while it has fewer than 256 names.
    pub(super) fn record_submitter(&mut self, submitter: Submitter) -> Result<String, Rejection> {
        match submitter {
            Submitter::Index(index) => self
                .transaction
                .get((self.depot, index))
                .map(|SubmitterName(name)| name)
                .ok_or(Rejection::UnknownSubmitter(index)),
            Submitter::Name(name) => {
                let names =
                    Vec::from_iter(self.transaction.scan::<SubmitterName>((self.depot, 0)..=(self.depot, u8::MAX)));
                if let Ok(index) = u8::try_from(names.len())
                    && names.iter().all(|(_, other)| other.0 != name)
                {
                    self.transaction.put((self.depot, index), &SubmitterName(name.to_owned()));
                }
                Ok(name.to_owned())
            }
        }
    }

    pub(super) fn execute_flag(&mut self, target: FlagTarget, submitter: Option<String>) -> Result<(), Rejection> {
        let (target_sequence, card) = match target {
            FlagTarget::Card(number) => (None, Some(self.resolve_card(number)?)),
            FlagTarget::Entry(sequence) => match self.transaction.get((self.depot, sequence)) {
                _ if sequence >= self.depot_record.next_sequence => return Err(Rejection::UnknownEntry(sequence)),
                Some(UndoRecord::Reversed { reversed_by }) => {
                    return Err(Rejection::AlreadyReversed { sequence, reversed_by });
                }
                Some(
                    UndoRecord::Issue(handover)
                    | UndoRecord::LateIssue(handover)
                    | UndoRecord::Basket(handover)
                    | UndoRecord::OfflineIssue(handover),
                ) => (Some(sequence), handover.card.map(|card| self.find_current_card(card))),
                _ => (Some(sequence), None),
            },
        };
        let flags = self.get_open_flags();
        if let Some((sequence, _)) = flags.iter().find(|(_, flag)| {
            flag.target_sequence == target_sequence && (target_sequence.is_some() || flag.card == card)
        }) {
            return Err(Rejection::AlreadyFlagged(*sequence));
        }
        if flags.len() >= MAX_OPEN_FLAGS {
            return Err(Rejection::TooManyFlags(MAX_OPEN_FLAGS));
        }
        let flag = Flag { date: self.globals.date, target_sequence, card, submitter };
        self.transaction.put((self.depot, self.depot_record.next_sequence), &flag);
        Ok(())
    }

    /// Closes the flag `reversed_sequence` and any flag on that entry.
    pub(super) fn close_flags(&mut self, reversed_sequence: u64) {
        for (sequence, flag) in self.get_open_flags() {
            if sequence == reversed_sequence || flag.target_sequence == Some(reversed_sequence) {
                self.transaction.delete::<Flag>((self.depot, sequence));
            }
        }
    }

    fn get_open_flags(&self) -> Vec<(u64, Flag)> {
        self.transaction
            .scan((self.depot, 0)..=(self.depot, u64::MAX))
            .map(|((_, sequence), flag)| (sequence, flag))
            .collect()
    }
}
