//! The depots of a [`Fixture`], with the queue and the history that each one's node keeps.

use std::{convert::Infallible, ops::ControlFlow};

use serde_json::{Value, json};
use slotledger_crypto::NodeIndex;
use slotledger_ledger::{
    Acceptance, AfterSequence, Batch, Block, Boot, DepotHistory, DepotWeight, EncodedEntry, Entry, Execution, Outcome,
    PastEntry, PrepareError, Question, QueuePreview,
};

use crate::fixture::{DEPOT_COUNT, Fixture, create_reverse, create_transfer};

pub fn merge_fields(mut request: Value, fields: impl serde::Serialize) -> Value {
    let Value::Object(fields) = json!(fields) else { panic!("fields must be an object") };
    request.as_object_mut().unwrap().extend(fields);
    request
}

/// Returns a current count of rice, before which every document was booked.
pub fn create_count(quantity: u64) -> Value {
    json!({"kind": "count", "item": "rice", "quantity": quantity, "has_unbooked_documents": false})
}

/// Returns a current count of rice, before which some documents were not booked.
pub fn create_open_count(quantity: u64) -> Value {
    merge_fields(create_count(quantity), json!({"has_unbooked_documents": true}))
}

/// Returns an undated receipt or write-off of rice.
pub fn create_movement(change: i64) -> Value {
    json!({"kind": if change > 0 { "receive" } else { "write_off" }, "item": "rice", "quantity": change.abs()})
}

pub fn create_late_issue(quantity: u64, issued_on: &str) -> Value {
    json!({"kind": "late_issue", "item": "rice", "quantity": quantity, "household": 1, "issued_on": issued_on})
}

pub fn create_lot_count(lot: &str, quantity: u64, has_unbooked_documents: bool) -> Value {
    json!({
        "kind": "count", "item": "amoxicillin", "lot": lot, "quantity": quantity, "expires_on": "2029-01-01",
        "has_unbooked_documents": has_unbooked_documents,
    })
}

#[derive(Clone, Default)]
pub struct Node {
    queue: Vec<(EncodedEntry, Acceptance)>,
    /// It lacks the entries that the [`Fixture`] commits by itself.
    history: Vec<PastEntry>,
    has_gap: bool,
    last_ticket: u64,
}

impl DepotHistory for Node {
    type Error = Infallible;

    fn visit_entries(&self, end: u64, visit: &mut dyn FnMut(PastEntry) -> ControlFlow<()>) -> Result<bool, Infallible> {
        let mut is_stopped = false;
        self.history.visit_entries(end, &mut |entry| {
            let flow = visit(entry);
            is_stopped = flow.is_break();
            flow
        })?;
        Ok(is_stopped || !self.has_gap)
    }
}

pub struct Valley {
    pub fixture: Fixture,
    nodes: Vec<Node>,
}

impl From<Fixture> for Valley {
    fn from(fixture: Fixture) -> Self {
        Self { fixture, nodes: vec![Node::default(); DEPOT_COUNT.into()] }
    }
}

impl Clone for Valley {
    fn clone(&self) -> Self {
        let fixture = Fixture { genesis: self.fixture.genesis.clone(), ledger: self.fixture.ledger.clone() };
        Self { fixture, nodes: self.nodes.clone() }
    }
}

impl Valley {
    pub fn new() -> Self {
        Fixture::new().into()
    }

    /// Returns a valley with `rule_version`, which may be the first.
    pub fn with_rule_version(rule_version: u32) -> Self {
        if rule_version == 1 { Fixture::with_legacy_rules() } else { Fixture::with_rule_version(rule_version) }.into()
    }

    pub fn get_rice(&self, depot: NodeIndex) -> u64 {
        self.fixture.get_stock(depot, "rice")
    }

    pub fn get_last_ticket(&self, depot: NodeIndex) -> u64 {
        self.nodes[usize::from(depot)].last_ticket
    }

    pub fn count_queued_entries(&self, depot: NodeIndex) -> u64 {
        self.nodes[usize::from(depot)].queue.len() as u64
    }

    /// Returns the sequence number that `depot`'s next entry gets, unless another overtakes it.
    pub fn get_next_sequence(&self, depot: NodeIndex) -> u64 {
        self.fixture.ledger.get_next_sequence(depot) + self.count_queued_entries(depot)
    }

    /// Returns the field that a stocktake sheet gives to its counts.
    pub fn open_sheet(&self, depot: NodeIndex) -> Value {
        let checksums = self.nodes[usize::from(depot)].queue.iter().map(|(_, acceptance)| acceptance.checksum);
        json!({"after_sequence": AfterSequence::new(self.fixture.ledger.get_next_sequence(depot), checksums)})
    }

    /// Returns whether one of `depot`'s entries that were accepted after `ticket` has changed its stock of `item` and `lot`.
    pub fn has_changed_stock(&self, depot: NodeIndex, (item, lot): (&str, Option<&str>), ticket: u64) -> bool {
        let goods = (self.fixture.ledger.catalog().find_item(item).unwrap(), lot.map(|lot| lot.parse().unwrap()));
        self.nodes[usize::from(depot)].history.iter().filter(|entry| entry.acceptance.unwrap().ticket > ticket).any(
            |entry| {
                let movements =
                    entry.movements.iter().filter(|movement| (movement.item, movement.lot.clone()) == goods);
                movements.map(|movement| movement.quantity).sum::<i64>() != 0
            },
        )
    }

    /// Returns `depot`'s node to a copy of its disk that lacks the pending entries.
    pub fn lose_queue(&mut self, depot: NodeIndex) {
        self.nodes[usize::from(depot)].queue.clear();
        self.restart_node(depot);
    }

    /// Commits a boot entry, which overtakes the queue.
    pub fn restart_node(&mut self, depot: NodeIndex) {
        self.fixture.commit_entries([(depot, Entry::Boot(Boot { boot_id: 2 }))]);
    }

    pub fn lose_history(&mut self, depot: NodeIndex) {
        self.nodes[usize::from(depot)] = Node { has_gap: true, ..Node::default() };
    }

    /// Leaves of `depot`'s history what release 0.1.0 stored.
    pub fn lose_effects(&mut self, depot: NodeIndex) {
        for entry in &mut self.nodes[usize::from(depot)].history {
            (entry.has_effects, entry.movements) = (false, Vec::new());
        }
    }

    /// Executes the entries one by one, as a node does that admits each of them.
    pub fn create_queue(&self, depot: NodeIndex) -> QueuePreview {
        let mut queue = QueuePreview::new(&self.fixture.ledger, depot);
        for (entry, acceptance) in &self.nodes[usize::from(depot)].queue {
            queue.execute_entries();
            queue.push_entry(entry.clone(), *acceptance);
        }
        queue
    }

    pub fn prepare_entry(&self, depot: NodeIndex, request: &Value) -> Result<EncodedEntry, PrepareError<Infallible>> {
        let request = serde_json::from_value(request.clone()).unwrap();
        self.create_queue(depot).prepare_entry(&request, &self.nodes[usize::from(depot)])
    }

    pub fn queue_entry(&mut self, depot: NodeIndex, entry: EncodedEntry) {
        let (node, ledger) = (&mut self.nodes[usize::from(depot)], &self.fixture.ledger);
        node.last_ticket += 1;
        let acceptance =
            Acceptance { ticket: node.last_ticket, checksum: node.last_ticket as u32, date: Some(ledger.date()) };
        node.queue.push((entry, acceptance));
    }

    /// Queues `request`, which must need no answer.
    #[track_caller]
    pub fn queue_request(&mut self, depot: NodeIndex, request: Value) {
        match self.prepare_entry(depot, &request) {
            Ok(entry) => self.queue_entry(depot, entry),
            Err(error) => panic!("{request}: {error}"),
        }
    }

    pub fn commit_queue(&mut self, depot: NodeIndex) -> Execution {
        let (entries, acceptances): (Vec<_>, Vec<_>) = self.nodes[usize::from(depot)].queue.drain(..).unzip();
        let block = Block { height: self.fixture.ledger.height() + 1, batches: vec![Batch { depot, entries }] };
        let execution = self.fixture.commit_block(&block);
        let entries = PastEntry::list_entries(&block, &execution, depot).into_iter().zip(acceptances);
        let entries = entries.map(|(entry, acceptance)| PastEntry { acceptance: Some(acceptance), ..entry });
        self.nodes[usize::from(depot)].history.extend(entries);
        execution
    }

    /// Commits the queue, and returns the code of its last entry's rejection, or `applied`.
    pub fn commit_last_entry(&mut self, depot: NodeIndex) -> &'static str {
        self.commit_queue(depot).outcomes.last().unwrap().rejection().map_or("applied", |rejection| rejection.code())
    }

    /// Commits `request` behind the queue without a question, and returns its sequence number.
    #[track_caller]
    pub fn apply_request(&mut self, depot: NodeIndex, request: Value) -> u64 {
        self.queue_request(depot, request);
        let execution = self.commit_queue(depot);
        assert_eq!(execution.outcomes.last(), Some(&Outcome::Applied));
        *execution.sequences.last().unwrap()
    }

    /// Commits `request` as a node of an earlier release would, without a look at its history.
    #[track_caller]
    pub fn apply_unprepared(&mut self, depot: NodeIndex, request: Value) -> u64 {
        self.queue_entry(depot, self.fixture.resolve_request(request));
        let execution = self.commit_queue(depot);
        assert_eq!(execution.outcomes, [Outcome::Applied]);
        execution.sequences[0]
    }

    #[track_caller]
    pub fn get_question(&self, depot: NodeIndex, request: &Value, expected_code: &str) -> Question {
        match self.prepare_entry(depot, request) {
            Err(PrepareError::Question(question)) if question.code == expected_code => question,
            result => panic!("{request} gives {result:?}, expected the question {expected_code}"),
        }
    }

    /// Returns `request` with the answer `answer_index` to its question. Yes and no are at indexes 0 and 1.
    #[track_caller]
    pub fn add_answer(&self, depot: NodeIndex, request: Value, expected_code: &str, answer_index: usize) -> Value {
        let fields = self.get_question(depot, &request, expected_code).answers.remove(answer_index).fields;
        merge_fields(request, fields)
    }

    /// Returns `depot`'s rice after each of the first answers to the only question about `request`.
    #[track_caller]
    pub fn list_answered_stocks<const N: usize>(&self, depot: NodeIndex, request: &Value, code: &str) -> [u64; N] {
        let mut stocks = [0; N];
        for (index, stock) in stocks.iter_mut().enumerate() {
            *stock = self.compute_stock(depot, self.add_answer(depot, request.clone(), code, index));
        }
        stocks
    }

    /// Returns `depot`'s rice after `request`, which must need no answer.
    #[track_caller]
    pub fn compute_stock(&self, depot: NodeIndex, request: Value) -> u64 {
        let mut valley = self.clone();
        valley.apply_request(depot, request);
        valley.get_rice(depot)
    }

    /// Returns the code of the rule for which the node refuses `request`.
    #[track_caller]
    pub fn get_refusal(&self, depot: NodeIndex, request: &Value) -> &'static str {
        match self.prepare_entry(depot, request) {
            Err(PrepareError::Refused(rejection)) => rejection.code(),
            result => panic!("{request} gives {result:?}, expected a refusal"),
        }
    }

    /// Moves the stock of the suspended depot `from` to `to`, with the officers' `statement` if that is not null.
    pub fn move_stock(&mut self, from: NodeIndex, to: NodeIndex, statement: Value) -> Result<(), String> {
        let depots = json!({"from": from, "to": to});
        let operation = match statement {
            Value::Null => json!({"move_stock": depots}),
            statement => {
                let end_sequence = json!({"end_sequence": self.fixture.ledger.get_next_sequence(to)});
                json!({"move_stated_stock": merge_fields(merge_fields(depots, end_sequence), statement)})
            }
        };
        self.fixture.submit_operation(serde_json::from_value(operation).unwrap())
    }

    /// Lets `sender` book, take back and reopen `waybill_count` waybills of rice to `receiver`.
    pub fn cancel_waybills(&mut self, sender: NodeIndex, receiver: NodeIndex, waybill_count: usize) {
        for _ in 0..waybill_count {
            let waybill = self.apply_request(sender, create_transfer(1, receiver));
            let sequence = self.apply_request(sender, json!({"kind": "return", "waybill": waybill}));
            self.apply_request(sender, create_reverse(sequence));
        }
    }

    pub fn resume_depot(&mut self, depot: NodeIndex) {
        self.fixture.resume_depots(&[DepotWeight { depot, weight: 1 }]).unwrap();
    }
}
