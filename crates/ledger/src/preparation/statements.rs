//! The answers in a request, and the questions that ask for them.

use serde_json::{Value, json};

use crate::{Answer, EntryRequest, Question};

/// What has no sequence number is named in `counted_sequences` by a number from this one on.
pub(super) const FIRST_OTHER_ID: u64 = 1 << 52;
/// This number plus a ticket answers for all entries in doubt up to that ticket.
pub(super) const FIRST_BOUND_ID: u64 = 3 << 50;
/// A question names at most this many doubts.
const MAX_LISTED_DOUBTS: usize = 8;

/// An entry or a count whose order only the submitter knows.
pub(super) struct Doubt {
    /// Its number in `counted_sequences` and `uncounted_sequences`.
    pub id: u64,
    pub description: String,
}

/// The words of a question about one or more [`Doubt`]s.
pub(super) struct Wording<'a> {
    pub code: &'a str,
    pub text: &'a str,
    /// The labels for `is_counted` true and false.
    pub labels: [&'a str; 2],
}

impl EntryRequest {
    /// Returns what the request's lists say about `id`.
    pub(super) fn find_listed_answer(&self, id: u64) -> Option<bool> {
        let contains_id = |ids: &Option<Vec<u64>>| ids.as_ref().is_some_and(|ids| ids.contains(&id));
        [(&self.counted_sequences, true), (&self.uncounted_sequences, false)]
            .into_iter()
            .find_map(|(ids, is_counted)| contains_id(ids).then_some(is_counted))
    }

    /// Returns the first answer that the request's lists give for all entries in doubt up to `ticket` or a later one.
    pub(super) fn find_bounded_answer(&self, ticket: u64) -> Option<bool> {
        let bound_ids = convert_to_bound_id(ticket)..=convert_to_bound_id(u64::MAX);
        let ids = self.counted_sequences.iter().chain(&self.uncounted_sequences).flatten();
        self.find_listed_answer(*ids.filter(|id| bound_ids.contains(id)).min()?)
    }

    /// Returns the answer for everything that the lists do not name.
    pub(super) fn get_general_answer(&self) -> Option<bool> {
        self.is_counted.or(self.denies_other_doubts().then_some(false))
    }

    /// Returns whether the request states that nothing is counted beyond `counted_sequences`.
    pub(super) fn denies_other_doubts(&self) -> bool {
        self.ignore_later_counts || self.counted_sequences.is_some() && self.uncounted_sequences.is_none()
    }

    /// Returns the fields that add the answer `is_counted` for `id` to the request's lists.
    pub(super) fn create_listed_answer(&self, id: u64, is_counted: bool) -> Value {
        self.create_listed_answers(&[id], is_counted)
    }

    /// Returns the fields that add the answer `is_counted` for all of `new_ids` to the request's lists.
    pub(super) fn create_listed_answers(&self, new_ids: &[u64], is_counted: bool) -> Value {
        let [counted_ids, uncounted_ids] =
            [(&self.counted_sequences, true), (&self.uncounted_sequences, false)].map(|(ids, answer)| {
                Vec::from_iter(ids.iter().flatten().chain(new_ids.iter().filter(|_| answer == is_counted)))
            });
        json!({"counted_sequences": counted_ids, "uncounted_sequences": uncounted_ids})
    }

    /// Returns the question about `doubts`, which can be answered for all of them or for the first.
    /// `create_fields` gives the fields of an answer for all.
    pub(super) fn create_question(
        &self,
        Wording { code, text, labels }: Wording,
        doubts: &[Doubt],
        create_fields: impl Fn(bool) -> Value,
    ) -> Question {
        let descriptions = doubts.iter().take(MAX_LISTED_DOUBTS).map(|doubt| doubt.description.as_str());
        let mut list = Vec::from_iter(descriptions).join("; ");
        if doubts.len() > MAX_LISTED_DOUBTS {
            list += &format!("; and {} more", doubts.len() - MAX_LISTED_DOUBTS);
        }
        let choices = || labels.into_iter().zip([true, false]);
        let mut answers = Vec::from_iter(choices().map(|(label, is_counted)| {
            let label = if doubts.len() > 1 { format!("{label} (all {})", doubts.len()) } else { label.to_owned() };
            Answer::new(label, create_fields(is_counted))
        }));
        if let [first, _, ..] = doubts {
            answers.extend(choices().map(|(label, is_counted)| {
                let label = format!("{label}: {}. Ask about the others", first.description);
                Answer::new(label, self.create_listed_answer(first.id, is_counted))
            }));
        }
        Question::new(code, format!("{text} {}.", capitalize(&list)), answers)
    }
}

pub(super) fn convert_to_bound_id(ticket: u64) -> u64 {
    FIRST_BOUND_ID + ticket.min(1 << 48)
}

fn capitalize(text: &str) -> String {
    let mut characters = text.chars();
    characters.next().map(|first| first.to_uppercase().chain(characters).collect()).unwrap_or_default()
}
