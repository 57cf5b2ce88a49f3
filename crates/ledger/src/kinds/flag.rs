//! `flag`: a clerk asks a supervisor to look at an entry or a card. A reversal of either entry closes it.

use serde::{Deserialize, Serialize};

use super::{
    Class, Kind, Properties,
    tags::{SUBTAG_FLAG, write_subtag},
};
use crate::{
    CardNumber, Catalog, DecodeError, EncodeError, EntryKind, EntryRequest, Rejection, RequestError,
    fields::{FieldReader, FieldWriter, SEQUENCE_ORDER, check_card, read_card, write_card},
    request::FindCard,
    rules::Executor,
    state::{Flag, UndoRecord},
};

const MAX_OPEN_FLAGS: usize = 128;

/// What a clerk asks a supervisor to look at.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FlagTarget {
    /// The depot's entry with this sequence number.
    Entry(u64),
    /// A card.
    Card(CardNumber),
}

impl FlagTarget {
    pub(super) fn read_fields(reader: &mut FieldReader) -> Result<Self, DecodeError> {
        Ok(match reader.read_flag()? {
            false => Self::Entry(reader.read_golomb(SEQUENCE_ORDER, "sequence")?),
            true => Self::Card(read_card(reader)?),
        })
    }

    pub(super) fn take_fields(request: &mut EntryRequest, find_card: FindCard) -> Result<Self, RequestError> {
        Ok(match request.target_sequence.take() {
            Some(sequence) => Self::Entry(sequence),
            None => Self::Card(request.take_card(find_card, "target_sequence or household")?),
        })
    }
}

impl Kind for FlagTarget {
    fn get_properties(&self) -> Properties<'_> {
        let card = if let Self::Card(card) = *self { Some(card) } else { None };
        Properties { rule_version: 2, class: Class::Record, lines: &[], card }
    }

    fn validate(&self) -> Result<(), EncodeError> {
        self.get_properties().card.map_or(Ok(()), check_card)
    }

    fn write_fields(&self, writer: &mut FieldWriter) {
        write_subtag(writer, SUBTAG_FLAG);
        writer.write_flag(matches!(self, Self::Card(_)));
        match *self {
            Self::Entry(sequence) => writer.write_golomb(SEQUENCE_ORDER, sequence),
            Self::Card(card) => write_card(writer, card),
        }
    }

    fn into_request(self, _: &Catalog) -> EntryRequest {
        let request = EntryRequest::new(EntryKind::Flag);
        match self {
            Self::Entry(sequence) => EntryRequest { target_sequence: Some(sequence), ..request },
            Self::Card(card) => EntryRequest { household: Some(card.into()), ..request },
        }
    }

    fn execute(self, executor: &mut Executor, submitter: Option<String>) -> Result<(), Rejection> {
        executor.execute_flag(self, submitter)
    }
}

impl Executor<'_> {
    fn execute_flag(&mut self, target: FlagTarget, submitter: Option<String>) -> Result<(), Rejection> {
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
