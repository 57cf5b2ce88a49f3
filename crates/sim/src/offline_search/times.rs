//! A retry, a stall or a lost disk moves no goods across a count. People answer every question from what they have done.

use rand::Rng;
use serde_json::{Value, json};
use slotledger_http_api::Role;
use slotledger_ledger::{Answer, Question};
use slotledger_replica::{Attempt, Draft, Refusal, Submission};

use super::{World, create_genesis};

impl World {
    /// Submits `request` at depot 0. `is_before` is whether the goods in doubt moved before the count in doubt.
    fn answer_questions(
        &mut self,
        id: &str,
        mut request: Value,
        mut first_tried_height: Option<u64>,
        is_before: bool,
        mut on_question: impl FnMut(&mut Self, &Question),
    ) -> Submission {
        loop {
            let draft = Draft::new(serde_json::from_value(request.clone()).unwrap(), "amina".into(), Role::Supervisor);
            let (attempt, clock) = (Attempt::new(id.to_owned(), first_tried_height, draft), self.get_clock());
            match self.depots[0].submit_attempt(&attempt, clock) {
                Err(Refusal::Question(question)) => {
                    let is_true = |answer: &&Answer| answer.label.starts_with(if is_before { "Yes" } else { "No" });
                    let fields = question.answers.iter().find(is_true).unwrap().fields.clone();
                    request.as_object_mut().unwrap().extend(fields);
                    on_question(self, &question);
                }
                Err(Refusal::MayBeRetry(_)) => first_tried_height = Some(self.depots[0].view.ledger.height()),
                result => return result.unwrap().unwrap(),
            }
        }
    }

    fn submit_without_question(&mut self, id: &str, request: Value) -> Submission {
        self.answer_questions(id, request, None, false, |_, question| panic!("needless question: {question}"))
    }
}

fn create_count(quantity: u64, has_unbooked_documents: bool) -> Value {
    json!({"kind": "count", "item": "rice", "quantity": quantity, "has_unbooked_documents": has_unbooked_documents})
}

fn create_movement(kind: &str, quantity: u64) -> Value {
    json!({"kind": kind, "item": "rice", "quantity": quantity, "occurred_on": "now"})
}

#[test]
fn stock_is_the_physical_one_after_retries_stalls_and_lost_disks() {
    for seed in 0..20 {
        let (mut world, mut stock) = (World::create_running(seed), 5000);
        world.reduce_stock(stock);
        for step in 0..10 {
            // Each quantity is new, so that no retry is `unknown`.
            let (quantity, has_unbooked_documents) = (10 * step + world.rng.random_range(1..10), world.rng.random());
            let (id, other_id, height) = (format!("{step}a"), format!("{step}b"), Some(world.chain.len() as u64 - 1));
            let (kind, is_lost, case) = (
                ["receive", "write_off"][world.rng.random_range(0..2)],
                world.rng.random(),
                world.rng.random_range(0..4),
            );
            let moved_stock = if kind == "receive" { stock + quantity } else { stock - quantity };
            let lose_first_try = |world: &mut World, request: &Value| {
                if is_lost {
                    world.submit_without_question(&id, request.clone());
                    world.lose_disk();
                    world.drain_queues();
                }
            };
            match case {
                // The goods move, a count sees that, and the movement is retried.
                0 => {
                    lose_first_try(&mut world, &create_movement(kind, quantity));
                    world.submit_without_question(&other_id, create_count(moved_stock, has_unbooked_documents));
                    (0..world.rng.random_range(0..3)).for_each(|_| world.run_round());
                    world.answer_questions(&id, create_movement(kind, quantity), height, true, |_, _| {});
                    stock = moved_stock;
                }
                // The goods move after a count, which is then retried.
                1 => {
                    lose_first_try(&mut world, &create_count(stock, has_unbooked_documents));
                    world.submit_without_question(&other_id, create_movement(kind, quantity));
                    (0..world.rng.random_range(0..3)).for_each(|_| world.run_round());
                    world.answer_questions(&id, create_count(stock, has_unbooked_documents), height, false, |_, _| {});
                    stock = moved_stock;
                }
                // A count sees the goods of a waiting scan, which may commit while the supervisor reads the question.
                2 => {
                    world.submit_without_question(
                        &other_id,
                        json!({"kind": "issue", "item": "rice", "quantity": quantity, "household": 3}),
                    );
                    let commit_scan = |world: &mut World, _: &Question| {
                        if is_lost {
                            world.drain_queues()
                        }
                    };
                    world.answer_questions(&id, create_count(stock, has_unbooked_documents), None, false, commit_scan);
                    stock -= quantity;
                }
                // A count sees a delivery, whose note is booked without a date in an outage.
                _ => {
                    stock += quantity;
                    world.submit_without_question(&other_id, create_count(stock, true));
                    world.drain_queues();
                    if is_lost {
                        world.start_day(world.day + 1);
                        world.drain_queues();
                    }
                    world.start_outage();
                    let receipt = json!({"kind": "receive", "item": "rice", "quantity": quantity, "is_offline": true});
                    world.answer_questions(&id, receipt, None, true, |_, _| {});
                }
            }
            world.drain_queues();
            assert_eq!(world.get_ledger().get_stock(0, 0), stock, "seed {seed}, step {step}, case {case}");
        }
    }
}

#[test]
fn sheet_of_a_stall_follows_the_paper_handovers_of_its_earlier_days() {
    let mut world = World::create_running(0);
    world.reduce_stock(1000);
    let after_sequence = world.get_ledger().get_next_sequence(0) - 1;
    // The depot's report commits under the old date.
    world.day = 3;
    (0..3).for_each(|_| world.run_round());
    world.start_day(3);
    world.drain_queues();
    let mut count = create_count(950, true);
    count["after_sequence"] = after_sequence.into();
    world.submit_without_question("count", count);
    let row = json!({"kind": "late_issue", "item": "rice", "quantity": 50, "household": 0, "issued_on": "2027-03-02"});
    world.answer_questions("row", row, None, true, |_, _| {});
    world.drain_queues();
    assert_eq!(world.get_ledger().get_stock(0, 0), 950);
}

#[test]
fn count_for_another_node_keeps_its_cut_off() {
    let mut world = World::create_running(0);
    world.reduce_stock(1000);
    let mut count = create_count(990, false);
    count["after_sequence"] = (world.get_ledger().get_next_sequence(0) - 1).into();
    world.submit_without_question("write-off", create_movement("write_off", 500));
    world.drain_queues();
    let entry = world.submit_without_question("count", count).entry;
    let mut listed_count = json!(world.get_ledger().describe_entry(&entry));
    listed_count["after_sequence"] = json!(entry.get_cut_off());
    let height = Some(world.chain.len() as u64);
    world.lose_disk();
    world.answer_questions("count", listed_count, height, false, |_, _| {});
    world.drain_queues();
    assert_eq!(world.get_ledger().get_stock(0, 0), 490);
}

#[test]
fn dated_count_after_a_lost_disk_asks_about_an_issue_that_was_booked_later() {
    let mut world = World::create_running(0);
    world.reduce_stock(1000);
    world.start_day(2);
    world.drain_queues();
    world.submit_without_question(
        "issue",
        json!({"kind": "issue", "item": "rice", "quantity": 40, "household": 0, "occurred_on": "2027-03-01"}),
    );
    world.drain_queues();
    world.lose_disk();
    let mut count = create_count(960, true);
    count["counted_on"] = "2027-03-02".into();
    world.answer_questions("count", count, None, true, |_, _| {});
    world.drain_queues();
    assert_eq!(world.get_ledger().get_stock(0, 0), 960);
}

#[test]
fn count_before_the_start_date_does_not_absorb_a_later_delivery() {
    let mut world = World::new(&create_genesis(), 0);
    world.early_day_count = 8;
    world.drain_queues();
    world.submit_without_question("count", create_count(1000, false));
    let receipt = json!({"kind": "receive", "item": "rice", "quantity": 400, "occurred_on": "2027-02-21"});
    world.answer_questions("receipt", receipt, None, false, |_, _| {});
    world.drain_queues();
    assert_eq!(world.get_ledger().get_stock(0, 0), 1400);
}
