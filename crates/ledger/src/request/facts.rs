//! The fields of a request that state when its goods moved, and what a count has seen.

use super::{EntryKind, EntryRequest};
use crate::{
    OccurredOn,
    fields::{Answers, CountFacts, Facts},
};

impl EntryRequest {
    /// Returns the facts that the entry can carry without a look at the ledger.
    pub(crate) fn get_stated_facts(&self) -> Facts {
        let answers = match self.kind {
            // These kinds have a form of their own for the older field.
            EntryKind::Reverse | EntryKind::Return if self.ignore_later_counts => Answers::None,
            EntryKind::Count => Answers::None,
            _ if self.ignore_later_counts => Answers::IgnoreCounts,
            _ => self.is_counted.map_or(Answers::None, Answers::All),
        };
        let is_issue = matches!(self.kind, EntryKind::Issue | EntryKind::Basket);
        let has_counted_goods =
            self.is_counted == Some(true) || self.counted_sequences.iter().flatten().next().is_some();
        let default_time = if is_issue { OccurredOn::Now } else { OccurredOn::Unknown };
        let stated_time = self.occurred_on.or(self.counted_on.map(OccurredOn::Date));
        let occurred_on = stated_time.unwrap_or(if has_counted_goods { OccurredOn::Unknown } else { default_time });
        let trim_text =
            |text: &Option<String>| text.as_deref().map(str::trim).filter(|it| !it.is_empty()).map(str::to_owned);
        let is_return = self.kind == EntryKind::Return;
        Facts {
            occurred_on: Some(occurred_on).filter(|&time| time != default_time),
            answers: if occurred_on == OccurredOn::Now && !is_return { Answers::None } else { answers },
            receiver_end_sequence: (!self.ignore_later_counts && self.is_counted_by_receiver == Some(false))
                .then_some(u64::MAX),
            counted_loads: Vec::new(),
            offline_tag: self.offline_tag,
            accepted_on: None,
            earlier_move_count: self.earlier_move_count,
            chosen_parcels: Vec::new(),
            post_count_flags: Vec::new(),
            supplier: trim_text(&self.supplier),
            reference: trim_text(&self.reference).filter(|_| self.kind == EntryKind::Receive),
            count: self
                .has_unbooked_documents
                .map(|has_unbooked_documents| CountFacts { has_unbooked_documents, ..CountFacts::default() }),
        }
    }

    /// Adds the `facts` that people read.
    pub(crate) fn add_facts(self, facts: Facts) -> Self {
        let is_counted = if let Answers::All(is_counted) = facts.answers { Some(is_counted) } else { None };
        match self.kind {
            EntryKind::Count => Self {
                counted_on: facts.occurred_on.and_then(OccurredOn::to_date),
                has_unbooked_documents: facts.count.as_ref().map(|count| count.has_unbooked_documents),
                ..self
            },
            _ => Self {
                occurred_on: facts.occurred_on,
                is_offline: facts.offline_tag.is_some(),
                offline_tag: facts.offline_tag,
                // A device resends the answer with the entry.
                precedes_shortage: (matches!(self.kind, EntryKind::Receive | EntryKind::Confirm)
                    && facts.offline_tag.and(facts.accepted_on).is_some())
                .then_some(true),
                is_counted,
                earlier_move_count: facts.earlier_move_count,
                ignore_later_counts: self.ignore_later_counts || facts.answers == Answers::IgnoreCounts,
                supplier: facts.supplier,
                reference: self.reference.or(facts.reference),
                ..self
            },
        }
    }

    /// Removes the fields about times and counts that the request's kind takes.
    pub(crate) fn remove_facts(&mut self) {
        match self.kind {
            EntryKind::Receive => (self.occurred_on, self.supplier, self.reference) = (None, None, None),
            EntryKind::Issue | EntryKind::Basket => (self.occurred_on, self.earlier_move_count) = (None, None),
            EntryKind::Transfer | EntryKind::Confirm | EntryKind::WriteOff => self.occurred_on = None,
            EntryKind::Return => (self.occurred_on, self.is_counted_by_receiver) = (None, None),
            EntryKind::Reverse => self.is_counted_by_receiver = None,
            EntryKind::Count => (self.has_unbooked_documents, self.counted_on) = (None, None),
            EntryKind::LateIssue => self.earlier_move_count = None,
            EntryKind::ReplaceCard
            | EntryKind::Register
            | EntryKind::SplitHousehold
            | EntryKind::MergeHousehold
            | EntryKind::Admin
            | EntryKind::Calendar
            | EntryKind::Boot
            | EntryKind::Acknowledgement
            | EntryKind::Flag
            | EntryKind::RequestStock
            | EntryKind::Message
            | EntryKind::HoldLot
            | EntryKind::CorrectExpiry => return,
        }
        self.remove_general_answers();
    }

    /// Removes the answers that every kind takes if it moves stock.
    pub(crate) fn remove_general_answers(&mut self) {
        (self.is_counted, self.counted_sequences, self.uncounted_sequences) = (None, None, None);
        (self.ignore_later_counts, self.after_sequence, self.precedes_shortage) = (false, None, None);
    }
}
