//! The physical events, and the documents that they leave.

use rand::{Rng, seq::IndexedRandom};
use serde_json::{Value, json};

use super::{
    DEPOTS, History,
    truth::{Count, Event, GOODS, OPENING_STOCK, create_line},
};
use crate::valley::merge_fields;

/// Something that a user has to book.
#[derive(Clone, Debug)]
pub struct Document {
    /// Its index in `History::sequences`.
    pub index: usize,
    pub depot: u16,
    pub request: Value,
    pub goods: Vec<usize>,
    pub event: Event,
    /// The field that takes the sequence number of another document, once that has committed.
    pub reference: Option<(&'static str, usize)>,
    /// For the sender's return or reversal, the receiver and the stay of the load there.
    pub load: Option<(u16, Event)>,
    /// Whether the shelves count it as unbooked.
    pub is_unbooked: bool,
    pub count: Option<Count>,
}

/// The lines of a truck, and the document of its waybill.
#[derive(Clone, Debug)]
pub struct Truck {
    sender: u16,
    lines: Vec<(usize, i64)>,
    waybill: usize,
}

#[derive(Clone, Debug)]
pub enum Task {
    Book(Document),
    Deliver(Truck),
    /// The truck has stood at its receiver since this time, and goes back.
    TurnBack(Truck, u64),
    /// The goods of this movement come back, or it is found never to have happened.
    Reverse {
        target: Document,
        change: i64,
        is_void: bool,
    },
    /// Officers sign the move of the stock of `source`, whose rice has arrived at `time`.
    MoveStock {
        source: u16,
        depot: u16,
        time: u64,
    },
}

fn get_other_depot(depot: u16) -> u16 {
    DEPOTS[0] + DEPOTS[1] - depot
}

fn create_lines(lines: &[(usize, i64)]) -> Value {
    lines.iter().map(|&(goods, quantity)| create_line(goods, quantity)).collect()
}

impl History {
    fn schedule_task(&mut self, max_delay: u64, task: Task) {
        let time = self.time + self.rng.random_range(1..=max_delay);
        self.tasks.push((time, task));
    }

    /// Runs the oldest task that is due and possible, and returns whether there was one.
    pub(super) fn run_due_task(&mut self) -> Result<bool, String> {
        self.tasks.sort_by_key(|(time, _)| *time);
        let is_possible = |task: &Task| match task {
            Task::Book(document) => self.can_book(document),
            Task::MoveStock { .. } => self.time >= self.outage_end,
            _ => true,
        };
        let Some(index) = self.tasks.iter().position(|(time, task)| *time <= self.time && is_possible(task)) else {
            return Ok(false);
        };
        match self.tasks.remove(index).1 {
            Task::Book(document) => self.book_document(document)?,
            Task::Deliver(truck) => self.deliver_goods(truck)?,
            Task::TurnBack(truck, arrival_time) => self.turn_truck_back(truck, arrival_time)?,
            Task::Reverse { target, change, is_void } => self.reverse_movement(target, change, is_void)?,
            Task::MoveStock { source, depot, time } => self.sign_stock_move(source, depot, time)?,
        }
        Ok(true)
    }

    pub(super) fn start_event(&mut self) -> Result<(), String> {
        let (depot, goods) = (*DEPOTS.choose(&mut self.rng).unwrap(), *[0, 0, 1, 2].choose(&mut self.rng).unwrap());
        // Few distinct quantities make figures recur, and errors cancel.
        let quantity = *[5, 50, 100, 100].choose(&mut self.rng).unwrap();
        let line = create_line(goods, quantity);
        let issue = merge_fields(json!({"kind": "issue", "recipient": "clinic-1"}), line.clone());
        let receipt = merge_fields(json!({"kind": "receive"}), line.clone());
        match self.rng.random_range(0..if self.profile.has_exceptions { 22 } else { 16 }) {
            0..3 => _ = self.move_goods(depot, issue, &[(goods, -quantity)], false)?,
            3..5 => _ = self.move_goods(depot, receipt, &[(goods, quantity)], true)?,
            5..7 => {
                _ = self.move_goods(
                    depot,
                    merge_fields(json!({"kind": "write_off"}), line),
                    &[(goods, -quantity)],
                    true,
                )?
            }
            7..10 if self.profile.has_trucks_and_sheets => self.send_truck(depot, (goods, quantity))?,
            7..11 => {
                let shelf = self.shelves.get_mut(&(depot, goods)).unwrap();
                (shelf.quantity, shelf.loss_total) = (shelf.quantity - quantity, shelf.loss_total + quantity);
            }
            11..16 => self.take_count(depot, goods)?,
            16 | 17 => {
                let fields = json!({"kind": "late_issue", "issued_on": self.format_day(self.time), "lot": null});
                let document = self.create_document(depot, merge_fields(issue, fields), &[(goods, -quantity)]);
                self.schedule_task(40, Task::Book(document));
            }
            18 | 19 => {
                let (request, change) = if self.rng.random() { (issue, -quantity) } else { (receipt, quantity) };
                let is_void = self.rng.random();
                let target = self.move_goods(
                    depot,
                    request,
                    &[(goods, if is_void { 0 } else { change })],
                    !is_void && change > 0,
                )?;
                self.schedule_task(30, Task::Reverse { target, change, is_void });
            }
            20 => self.outage_end = self.outage_end.max(self.time + self.rng.random_range(2..20)),
            _ if self.rng.random_bool(0.3) && self.time >= self.outage_end => self.start_stock_move(depot),
            _ => {}
        }
        Ok(())
    }

    /// Changes the shelves now, and returns the document of that.
    fn create_document(&mut self, depot: u16, request: Value, changes: &[(usize, i64)]) -> Document {
        for &(goods, change) in changes {
            let shelf = self.shelves.get_mut(&(depot, goods)).unwrap();
            (shelf.quantity, shelf.unbooked_count) = (shelf.quantity + change, shelf.unbooked_count + 1);
        }
        self.sequences.push(None);
        let (index, goods) = (self.sequences.len() - 1, changes.iter().map(|&(goods, _)| goods).collect());
        let event = Event::Movement(self.time);
        Document { index, depot, request, goods, event, reference: None, load: None, is_unbooked: true, count: None }
    }

    fn move_goods(
        &mut self,
        depot: u16,
        request: Value,
        changes: &[(usize, i64)],
        may_be_late: bool,
    ) -> Result<Document, String> {
        let document = self.create_document(depot, request, changes);
        self.submit_document(document.clone(), may_be_late)?;
        Ok(document)
    }

    fn submit_document(&mut self, document: Document, may_be_late: bool) -> Result<(), String> {
        if may_be_late && self.rng.random_bool(self.profile.late_probability) {
            self.schedule_task(40, Task::Book(document));
        } else if self.can_book(&document) {
            self.book_document(document)?;
        } else {
            self.schedule_task(1, Task::Book(document));
        }
        Ok(())
    }

    fn send_truck(&mut self, sender: u16, first_line: (usize, i64)) -> Result<(), String> {
        let mut lines = vec![first_line];
        lines.extend(self.rng.random_bool(0.4).then_some(((first_line.0 + 1) % GOODS.len(), 50)));
        let request =
            json!({"kind": "transfer", "counterparty": get_other_depot(sender), "lines": create_lines(&lines)});
        let changes = Vec::from_iter(lines.iter().map(|&(goods, quantity)| (goods, -quantity)));
        let waybill = self.move_goods(sender, request, &changes, true)?.index;
        // A waybill that is booked at once commits before its truck arrives.
        self.tasks.push((self.time + self.rng.random_range(3..16), Task::Deliver(Truck { sender, lines, waybill })));
        Ok(())
    }

    fn deliver_goods(&mut self, truck: Truck) -> Result<(), String> {
        let receiver = get_other_depot(truck.sender);
        let request = json!({"kind": "confirm", "counterparty": truck.sender, "lines": create_lines(&truck.lines)});
        let document = self.create_document(receiver, request, &truck.lines);
        if self.profile.has_exceptions && self.rng.random_bool(0.4) {
            self.schedule_task(12, Task::TurnBack(truck, self.time));
            return Ok(());
        }
        self.submit_document(Document { reference: Some(("waybill", truck.waybill)), ..document }, true)
    }

    fn turn_truck_back(&mut self, Truck { sender, lines, waybill }: Truck, arrival_time: u64) -> Result<(), String> {
        let (receiver, load) = (get_other_depot(sender), Event::Load(arrival_time, self.time));
        for &(goods, quantity) in &lines {
            let shelf = self.shelves.get_mut(&(receiver, goods)).unwrap();
            (shelf.quantity, shelf.unbooked_count) = (shelf.quantity - quantity, shelf.unbooked_count - 1);
        }
        let (request, field) = match self.rng.random() {
            true => (json!({"kind": "return"}), "waybill"),
            false => (json!({"kind": "reverse"}), "target_sequence"),
        };
        let document = self.create_document(sender, request, &lines);
        let document = Document { reference: Some((field, waybill)), load: Some((receiver, load)), ..document };
        // The confirmation of a return waybill needs the lines.
        let document =
            Document { request: merge_fields(document.request, json!({"lines": create_lines(&lines)})), ..document };
        if self.rng.random() { self.submit_document(document, true) } else { self.hand_return_to_receiver(document) }
    }

    /// Replaces the sender's `document` by the receiver's return and the sender's confirmation of that.
    pub(super) fn hand_return_to_receiver(&mut self, document: Document) -> Result<(), String> {
        let ((receiver, load), (_, waybill)) = (document.load.unwrap(), document.reference.unwrap());
        let request = json!({"kind": "return", "counterparty": document.depot});
        let receivers_return = Document {
            goods: document.goods.clone(),
            event: load,
            reference: Some(("waybill", waybill)),
            is_unbooked: false,
            ..self.create_document(receiver, request, &[])
        };
        let request = json!({"kind": "confirm", "counterparty": receiver, "lines": document.request["lines"]});
        let reference = Some(("waybill", receivers_return.index));
        self.schedule_task(20, Task::Book(Document { request, reference, load: None, ..document }));
        self.submit_document(receivers_return, true)
    }

    fn reverse_movement(&mut self, target: Document, change: i64, is_void: bool) -> Result<(), String> {
        let changes = [(target.goods[0], if is_void { 0 } else { -change })];
        let document = self.create_document(target.depot, json!({"kind": "reverse"}), &changes);
        let event = if is_void { target.event } else { document.event };
        self.submit_document(Document { event, reference: Some(("target_sequence", target.index)), ..document }, true)
    }

    fn take_count(&mut self, depot: u16, goods: usize) -> Result<(), String> {
        let (shelf, ticket) = (self.shelves[&(depot, goods)], self.valley.get_last_ticket(depot));
        let after_sequence = serde_json::from_value(self.valley.open_sheet(depot)["after_sequence"].take()).unwrap();
        let is_same_moment = |(_, task): &(u64, Task)| matches!(task, Task::Book(it) if it.count.is_some() && (it.depot, &it.goods[..]) == (depot, &[goods]));
        // Two counts with one cut-off describe one moment by definition, so the second waits for a movement.
        let has_open_sheet = self.tasks.iter().filter(|task| is_same_moment(task)).any(|(_, task)| {
            let Task::Book(Document { count: Some(count), .. }) = task else { return false };
            !self.profile.has_exceptions || !self.has_moved_since(depot, goods, count.ticket)
        });
        if has_open_sheet || !self.is_date_current() {
            return Ok(());
        }
        let form_count =
            if self.profile.has_exceptions { 5 } else { 1 + 2 * u32::from(self.profile.has_trucks_and_sheets) };
        let cut_off = match self.rng.random_range(0..form_count) {
            0 => json!({}),
            1 => json!({"after_sequence": after_sequence}),
            2 => json!({"after_sequence": after_sequence, "counted_on": self.format_day(self.time)}),
            3 => json!({"book_quantity": self.get_book_quantity(depot, goods)}),
            _ => json!({"counted_on": self.format_day(self.time)}),
        };
        let is_current = cut_off == json!({});
        let request = json!({"kind": "count", "has_unbooked_documents": shelf.unbooked_count > 0});
        let request = merge_fields(merge_fields(request, cut_off), create_line(goods, shelf.quantity));
        let count = Some(Count { time: self.time, loss_total: shelf.loss_total, after_sequence, ticket, sequence: 0 });
        let document =
            Document { goods: vec![goods], is_unbooked: false, count, ..self.create_document(depot, request, &[]) };
        if is_current {
            return self.book_document(document);
        }
        self.schedule_task(20, Task::Book(document));
        Ok(())
    }

    fn start_stock_move(&mut self, depot: u16) {
        let Some(source) = self.spare_depots.pop() else { return };
        self.valley.fixture.suspend_depots(&[source]).unwrap();
        self.create_document(depot, Value::Null, &[(0, OPENING_STOCK)]);
        self.schedule_task(20, Task::MoveStock { source, depot, time: self.time });
    }

    fn sign_stock_move(&mut self, source: u16, depot: u16, time: u64) -> Result<(), String> {
        // Officers know only the counts that have committed.
        self.commit_queues()?;
        self.record_total("stock move");
        let shelf = self.shelves.get_mut(&(depot, 0)).unwrap();
        shelf.unbooked_count -= 1;
        let is_counted = shelf.last_count.is_some_and(|count| time < count.time);
        self.trace.push(format!("time {}: officers move what arrived at depot {depot} at time {time}", self.time));
        self.external_events.entry((depot, GOODS[0].0)).or_default().push(Event::Movement(time));
        if self.valley.move_stock(source, depot, Value::Null).is_ok() {
            return Ok(());
        }
        self.record_total("stock move with a statement");
        self.valley.move_stock(source, depot, json!({"is_counted": is_counted}))
    }
}
