//! A user who books documents, and answers each question from the physical facts.

use rand::Rng;
use serde_json::{Map, Value, json};
use slotledger_ledger::{EncodedEntry, PrepareError, Question};

use super::{
    DEPOTS, History,
    events::{Document, Task},
    truth::{Count, Event, GOODS},
};
use crate::valley::merge_fields;

/// Numbers from this one on name what other depots did, in the order of the commits.
const FIRST_EXTERNAL_ID: u64 = 1 << 52;
/// Numbers from this one on name pending entries by their tickets.
const FIRST_TICKET_ID: u64 = 1 << 51;
const MAX_QUESTION_COUNT: usize = 100;

/// A pending entry.
pub struct Booking {
    document: Document,
    /// For a count, the one that was the newest before it.
    replaced_count: Option<Count>,
}

/// Returns the number that `answer` adds to the `counted_sequences` of `request`.
fn get_added_id(request: &Value, answer: &Map<String, Value>) -> u64 {
    let known_count = request["counted_sequences"].as_array().map_or(0, Vec::len);
    answer["counted_sequences"][known_count].as_u64().unwrap()
}

impl History {
    pub(super) fn can_book(&self, document: &Document) -> bool {
        let is_prompt = matches!(document.event, Event::Movement(time) | Event::Load(_, time) if time == self.time);
        document.reference.is_none_or(|(_, index)| self.sequences[index].is_some())
            && (is_prompt && document.count.is_none() || self.is_date_current())
    }

    /// Returns whether a committed entry after `ticket` has changed the book.
    pub(super) fn has_moved_since(&self, depot: u16, goods: usize, ticket: u64) -> bool {
        self.valley.has_changed_stock(depot, GOODS[goods], ticket)
    }

    fn complete_request(&mut self, document: &Document) -> Value {
        let mut request = document.request.clone();
        if let Some((field, index)) = document.reference {
            request[field] = self.sequences[index].into();
        }
        if document.load.is_some() {
            request["lines"] = Value::Null;
        }
        let (Event::Movement(time) | Event::Load(_, time)) = document.event;
        let takes_time = !["count", "reverse", "late_issue"].contains(&request["kind"].as_str().unwrap());
        if takes_time && self.rng.random_bool(self.profile.dated_probability) {
            request["occurred_on"] = if time == self.time { "now".into() } else { self.format_day(time) };
        }
        request
    }

    pub(super) fn book_document(&mut self, document: Document) -> Result<(), String> {
        let (depot, mut request) = (document.depot, self.complete_request(&document));
        for _ in 0..MAX_QUESTION_COUNT {
            let result = match self.profile.rule_version {
                4.. => self.valley.prepare_entry(depot, &request),
                _ => Ok(self.valley.fixture.resolve_request(request.clone())),
            };
            let sequence = self.valley.get_next_sequence(depot);
            self.trace.push(format!("time {}, entry {depot}-{sequence}, {:?}: {request}", self.time, document.event));
            match result {
                Ok(entry) => return self.queue_document(document, entry),
                Err(PrepareError::Question(question)) => {
                    self.record_total(&question.code);
                    self.trace.push(format!("  {}", question.text));
                    let fields = self.answer_question(&document, &request, &question);
                    request = merge_fields(request, fields);
                }
                Err(PrepareError::Refused(rejection)) => return self.accept_refusal(document, rejection.code()),
                Err(error) => return Err(error.to_string()),
            }
        }
        Err("the questions do not end".to_owned())
    }

    /// Fails unless the refusal is true.
    fn accept_refusal(&mut self, document: Document, code: &str) -> Result<(), String> {
        self.record_total(code);
        let last_time = self.shelves[&(document.depot, document.goods[0])].last_count.map(|count| count.time);
        match code {
            "superseded_count" if last_time > document.count.map(|count| count.time) => Ok(()),
            "load_counted" if self.is_load_counted(&document) => self.hand_return_to_receiver(document),
            _ => Err(format!("false refusal {code}")),
        }
    }

    fn queue_document(&mut self, document: Document, entry: EncodedEntry) -> Result<(), String> {
        let sequence = self.valley.get_next_sequence(document.depot);
        self.valley.queue_entry(document.depot, entry);
        self.record_total(if document.count.is_some() { "count" } else { "entry" });
        let mut replaced_count = None;
        for &goods in &document.goods {
            let shelf = self.shelves.get_mut(&(document.depot, goods)).unwrap();
            shelf.unbooked_count -= u32::from(document.is_unbooked);
            if let Some(count) = document.count {
                replaced_count = shelf.last_count.replace(Count { sequence, ..count });
            }
        }
        if replaced_count.map(|count| count.time) > document.count.map(|count| count.time) {
            return Err("a count has replaced a newer one".to_owned());
        }
        self.pending_entries.entry(document.depot).or_default().push(Booking { document, replaced_count });
        if self.time >= self.outage_end { self.commit_queues() } else { Ok(()) }
    }

    pub(super) fn commit_queues(&mut self) -> Result<(), String> {
        let depots = if self.rng.random() { DEPOTS } else { [DEPOTS[1], DEPOTS[0]] };
        for depot in depots {
            let bookings = self.pending_entries.remove(&depot).unwrap_or_default();
            if bookings.is_empty() {
                continue;
            }
            let execution = self.valley.commit_queue(depot);
            for ((booking, outcome), sequence) in bookings.into_iter().zip(execution.outcomes).zip(execution.sequences)
            {
                match outcome.rejection().map(|rejection| rejection.code()) {
                    None => self.record_commit(&booking.document, sequence),
                    Some("answer_required") => self.resubmit_document(booking, sequence),
                    Some(code) => return Err(format!("entry {depot}-{sequence} is rejected with {code}")),
                }
            }
        }
        Ok(())
    }

    fn record_commit(&mut self, document: &Document, sequence: u64) {
        self.sequences[document.index] = Some(sequence);
        self.entry_events.insert((document.depot, sequence), document.event);
        for &goods in &document.goods {
            let last_count = &mut self.shelves.get_mut(&(document.depot, goods)).unwrap().last_count;
            if let Some(count) =
                last_count.as_mut().filter(|count| Some(count.time) == document.count.map(|it| it.time))
            {
                count.sequence = sequence;
            }
        }
        if let Some((receiver, load)) = document.load {
            document
                .goods
                .iter()
                .for_each(|&goods| self.external_events.entry((receiver, GOODS[goods].0)).or_default().push(load));
        }
    }

    /// Another depot's entry came between the admission of `document` and its block.
    fn resubmit_document(&mut self, Booking { mut document, replaced_count }: Booking, sequence: u64) {
        self.record_total("answer_required");
        self.trace.push(format!("time {}: entry {}-{sequence} needs an answer", self.time, document.depot));
        for &goods in &document.goods {
            let shelf = self.shelves.get_mut(&(document.depot, goods)).unwrap();
            shelf.unbooked_count += u32::from(document.is_unbooked);
            if let Some(count) = document.count {
                document.request["after_sequence"] = json!(count.after_sequence);
                if shelf.last_count.is_some_and(|last_count| last_count.time == count.time) {
                    shelf.last_count = replaced_count;
                }
            }
        }
        self.tasks.push((0, Task::Book(document)));
    }

    /// Returns whether the receiver's last count includes the load of `document`. The sender is asked only about counts that
    /// have committed.
    fn is_load_counted(&self, document: &Document) -> bool {
        let (receiver, load) = document.load.unwrap();
        document.goods.iter().any(|&goods| {
            let mut bookings = self.pending_entries.get(&receiver).into_iter().flatten();
            let pending_count = bookings.find(|it| it.document.count.is_some() && it.document.goods == [goods]);
            let count = pending_count.map_or(self.shelves[&(receiver, goods)].last_count, |it| it.replaced_count);
            count.is_some_and(|count| load.is_counted(count.time))
        })
    }

    /// Returns what `depot`'s entry or the external change with `id` describes.
    fn find_event(&self, depot: u16, goods: usize, id: u64) -> Event {
        if let Some(index) = id.checked_sub(FIRST_EXTERNAL_ID) {
            return self.external_events[&(depot, GOODS[goods].0)][index as usize];
        }
        let first_ticket = self.valley.get_last_ticket(depot) + 1 - self.valley.count_queued_entries(depot);
        let queue_index = id.checked_sub(FIRST_TICKET_ID + first_ticket);
        queue_index.map_or_else(
            || self.entry_events[&(depot, id)],
            |index| self.pending_entries[&depot][index as usize].document.event,
        )
    }

    fn answer_question(&self, document: &Document, request: &Value, question: &Question) -> Value {
        let (depot, goods, answers) = (document.depot, document.goods[0], &question.answers);
        // With several doubts, the third and fourth answers are about the first alone.
        let yes_index = if answers.len() == 4 { 2 } else { 0 };
        let get_last_count = |goods| self.shelves[&(depot, goods)].last_count.unwrap();
        let is_yes = match (question.code.as_str(), document.count) {
            ("lot", _) => {
                let answer = answers.iter().find(|answer| answer.fields["lot"] == json!(GOODS[goods].1));
                return answer.unwrap().fields.clone().into();
            }
            ("count_cut_off", Some(count)) => return json!({"after_sequence": count.after_sequence}),
            ("newer_count", Some(count)) => count.time > get_last_count(goods).time,
            ("counted_entries" | "counted_load", Some(count)) => {
                self.find_event(depot, goods, get_added_id(request, &answers[yes_index].fields)).is_counted(count.time)
            }
            ("counted_by_receiver", None) => self.is_load_counted(document),
            ("counted_goods" | "counted_reversal" | "counted_load", None) => {
                let text = if yes_index > 0 { &answers[yes_index].label } else { &question.text };
                let is_named = |&&goods: &&usize| match GOODS[goods].1 {
                    Some(lot) => text.contains(&format!("lot {lot}")),
                    None => text.to_lowercase().contains("of rice"),
                };
                document.event.is_counted(get_last_count(*document.goods.iter().find(is_named).unwrap()).time)
            }
            _ => panic!("unexpected {question:?}"),
        };
        answers[yes_index + usize::from(!is_yes)].fields.clone().into()
    }
}
