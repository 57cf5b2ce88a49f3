//! With `repetition_check`, the node asks before it records an event a second time.

use serde_json::{Value, json};
use slotledger_http_api::{DateJump, DistinctFrom, Downtime, RepetitionCheck};
use slotledger_ledger::{Date, EntryRequest, OccurredOn, Operation, Registration};
use slotledger_replica::{
    AcceptedAt, Finding, HostClock, RepetitionDraft, Replica, RunningTime, Store, Submission, SubmissionContext,
    WriteBatch,
};

use super::activity::search_ids;
use super::cluster::{Cluster, get_today};
use super::fixture::{CLERK, Depot, Reply, RunningNode, create_issue};
use super::restore::create_pending_submission;
use super::storage::open_storage;
use crate::storage::Reader;
use crate::unix_time::get_unix_time;

const HOUR_MS: u64 = 3_600_000;

/// The clocks at a request. The defaults are those of the commits: one process, and noon of the first day.
#[derive(Clone, Copy, Default)]
struct Clocks {
    running_hours: f64,
    device_hours: f64,
    age_hours: f64,
    has_restarted: bool,
    downtime: Option<Downtime>,
    date_jump: Option<DateJump>,
    includes_unlisted: bool,
    displayed_height: Option<u64>,
    displayed_date: Option<Date>,
    host_hours: f64,
}

impl Depot {
    fn get_day(&self, day: u16) -> Date {
        self.genesis.parameters().start_date.add_days(day)
    }

    fn get_device_time_ms(&self, hours: f64) -> u64 {
        u64::from(self.get_day(0).to_epoch_days()) * 24 * HOUR_MS + ((12.0 + hours) * HOUR_MS as f64) as u64
    }

    /// Stores `request` as pending. With `device_hours`, a console has made it at that time.
    fn queue_request(&self, request: &Value, device_hours: Option<f64>) -> Submission {
        self.store_blocks();
        let request: EntryRequest = serde_json::from_value(request.clone()).unwrap();
        let ticket = Reader::open(&self.config.data_dir).unwrap().get_last_ticket().unwrap() + 1;
        let entry = self.ledger.resolve_request(&request).unwrap();
        let context =
            SubmissionContext::new(&self.ledger, &request, device_hours.map(|it| self.get_device_time_ms(it)));
        let accepted_at = Some(AcceptedAt { sequence: self.ledger.get_next_sequence(1), date: self.ledger.date() });
        let context = SubmissionContext { accepted_at, ..context };
        let submission = create_pending_submission(ticket, &ticket.to_string(), &entry);
        let submission = Submission { request_hash: Some([0; 16]), context, submitted_by: "carl".into(), ..submission };
        let batch = WriteBatch { submissions: vec![submission.clone()], ..WriteBatch::default() };
        open_storage(self).unwrap().writer.write_batch(&batch).unwrap();
        submission
    }

    /// Returns the entry's sequence number.
    fn commit_request(&mut self, request: &Value, device_hours: Option<f64>) -> u64 {
        let (entry, sequence) = (self.queue_request(request, device_hours).entry, self.ledger.get_next_sequence(1));
        self.append_block(vec![(1, vec![entry])]);
        self.store_blocks();
        sequence
    }

    fn commit_elsewhere(&mut self, request: Value) {
        let entry = self.ledger.resolve_request(&serde_json::from_value(request).unwrap()).unwrap();
        assert!(self.ledger.predict_outcome(2, &entry).is_applied());
        self.append_block(vec![(2, vec![entry])]);
    }

    fn commit_operation(&mut self, operation: Operation) {
        self.append_block(vec![(3, self.encode_operation(operation))]);
    }

    fn compare_request(&self, request: &Value, clocks: Clocks) -> Finding {
        self.store_blocks();
        let reader = Reader::open(&self.config.data_dir).unwrap();
        let view = self.load_recovered_view(&reader);
        // The commits are a few seconds after 0.
        let now_ms = 60_000 + (clocks.running_hours * HOUR_MS as f64) as u64;
        let check = RepetitionCheck {
            created_unix_ms: self.get_device_time_ms(clocks.device_hours),
            age_s: (clocks.age_hours * 3600.0) as u32,
            displayed_height: clocks.displayed_height,
            displayed_date: clocks.displayed_date,
        };
        let running_time = RunningTime { start_ms: if clocks.has_restarted { now_ms } else { 0 }, now_ms };
        let Clocks { downtime, date_jump, includes_unlisted, .. } = clocks;
        let distinct_from = DistinctFrom { downtime, date_jump, includes_unlisted, ..DistinctFrom::default() };
        let draft = RepetitionDraft { check, distinct_from, running_time };
        let request = serde_json::from_value(request.clone()).unwrap();
        let clock =
            HostClock { unix_ms: self.get_device_time_ms(clocks.host_hours), monotonic_us: 0, is_continuous: true };
        Replica::new(self.genesis.catalog()).compare_request(&view, &reader, &request, &draft, clock).unwrap()
    }

    /// Returns the text of the question, or the empty string.
    fn get_question(&self, request: &Value, clocks: Clocks) -> String {
        match self.compare_request(request, clocks) {
            Finding::Repetition(question, _) => question.text,
            _ => String::new(),
        }
    }

    fn create_date_jump(&self, has_jumped: bool) -> Option<DateJump> {
        Some(DateJump { date: self.ledger.date(), has_jumped })
    }

    fn is_questioned(&self, request: &Value, clocks: Clocks) -> bool {
        !self.get_question(request, clocks).is_empty()
    }
}

fn create_scan(card: impl Into<Value>, item: &str) -> Value {
    json!({"kind": "issue", "item": item, "quantity": 5, "household": card.into()})
}

fn create_row(card: u64, quantity: u64, date: Date) -> Value {
    json!({"kind": "late_issue", "item": "rice", "quantity": quantity, "household": card, "issued_on": date})
}

fn create_receipt(item: &str, quantity: impl Into<Value>) -> Value {
    json!({"kind": "receive", "item": item, "quantity": quantity.into(), "occurred_on": "now"})
}

fn create_registration(card: u64) -> Operation {
    Operation::RegisterHouseholds(vec![Registration { card: card.into(), size: 1, home_depot: None }])
}

#[test]
fn scan_is_recent_for_a_shift_of_running_time_unless_every_clock_and_a_person_say_that_the_node_was_off_overnight() {
    let (mut depot, clocks) = (Depot::new(), Clocks::default());
    let (scan, program_issue) = (create_scan(17, "rice"), create_scan(18, "rice"));
    depot.commit_request(&scan, Some(0.0));
    depot.commit_request(&program_issue, None);
    assert!(depot.is_questioned(&scan, Clocks { running_hours: 7.9, ..clocks }));
    assert!(!depot.is_questioned(&scan, Clocks { running_hours: 8.1, ..clocks }));
    assert!(depot.is_questioned(&scan, Clocks { running_hours: 9.0, age_hours: 2.0, ..clocks }));
    assert!(
        !depot.is_questioned(&create_scan(17, "oil"), clocks) && !depot.is_questioned(&create_scan(19, "rice"), clocks)
    );
    let create_answer = |start_ms, is_overnight| Some(Downtime { start_ms, is_overnight });
    let morning = Clocks { has_restarted: true, device_hours: 20.0, downtime: create_answer(60_000, true), ..clocks };
    assert!(depot.is_questioned(&scan, morning), "only the device's clock has jumped");

    for day in [1, 3, 40] {
        depot.commit_operation(Operation::SetDate(depot.get_day(day)));
        assert!(
            depot.is_questioned(&scan, Clocks { device_hours: 1.0, ..morning }),
            "only the ledger's date has jumped"
        );
        assert!(depot.is_questioned(&scan, Clocks { has_restarted: false, ..morning }), "the node's clock stood still");
        assert!(depot.is_questioned(&program_issue, morning), "no device has timed the issue");
        assert!(!depot.is_questioned(&scan, morning));
        for (downtime, expected_text) in [
            (None, "Was it off for 8 hours"),
            (create_answer(1, true), "Was it off for 8 hours"),
            (create_answer(60_000, false), "Already entered"),
        ] {
            let clocks = Clocks { downtime, ..morning };
            assert!(depot.get_question(&scan, clocks).contains(expected_text), "{downtime:?}");
            assert!(!depot.is_questioned(&create_scan(19, "rice"), clocks));
        }
    }
}

#[test]
fn scan_is_compared_with_every_card_that_its_household_has_had() {
    let (mut depot, clocks) = (Depot::new(), Clocks::default());
    depot.commit_operation(create_registration(17));
    depot.commit_request(&create_scan(17, "oil"), Some(0.0));
    let sequence = depot.ledger.get_next_sequence(2);
    depot.commit_elsewhere(json!({"kind": "replace_card", "household": 17, "new_card": "SV-9"}));
    assert!(depot.get_question(&create_scan("SV-9", "oil"), clocks).contains("card 17, 0.005 l oil"));
    depot.commit_request(&create_scan("SV-9", "paracetamol"), Some(0.0));
    assert!(depot.get_question(&create_scan(17, "paracetamol"), clocks).contains("card SV-9"));
    depot.commit_elsewhere(json!({"kind": "reverse", "target_sequence": sequence}));
    assert!(depot.get_question(&create_scan(17, "paracetamol"), clocks).contains("by carl: card SV-9"));

    // The withdrawn card passes to another household.
    depot.commit_operation(create_registration(18));
    depot.commit_elsewhere(json!({"kind": "replace_card", "household": 18, "new_card": "SV-9"}));
    assert!(!depot.is_questioned(&create_scan("SV-9", "paracetamol"), clocks));
    assert!(depot.is_questioned(&create_scan(17, "paracetamol"), clocks));

    depot.queue_request(&json!({"kind": "replace_card", "household": 17, "new_card": 20}), None);
    assert!(depot.is_questioned(&create_scan(20, "oil"), clocks));
}

#[test]
fn only_an_issue_that_stands_or_is_pending_is_repeated() {
    let (mut depot, clocks) = (Depot::new(), Clocks::default());
    depot.commit_request(&create_issue(51), Some(0.0));
    let sequence = depot.commit_request(&create_issue(5), Some(0.0));
    depot.commit_request(&json!({"kind": "reverse", "target_sequence": sequence}), None);
    assert!(!depot.is_questioned(&create_issue(5), clocks));
    depot.queue_request(&create_issue(6), Some(0.0));
    assert!(
        depot.get_question(&create_issue(5), Clocks { running_hours: 100.0, ..clocks }).contains("not confirmed yet")
    );
}

#[test]
fn tally_row_is_compared_by_its_date() {
    let (mut depot, clocks) = (Depot::new(), Clocks { running_hours: 200.0, ..Clocks::default() });
    depot.commit_operation(Operation::SetDate(depot.get_day(2)));
    // The first scan waited from day 1 for its commit.
    depot.commit_request(&create_scan(17, "rice"), Some(24.0));
    depot.commit_request(&create_scan(18, "rice"), Some(48.0));
    depot.commit_request(&create_scan(19, "rice"), None);
    depot.commit_request(&create_row(20, 5, depot.get_day(1)), Some(48.0));
    depot.commit_operation(Operation::SetDate(depot.get_day(3)));
    for (card, quantity, expected_days) in
        [(17, 7, &[1, 2][..]), (18, 5, &[2]), (19, 5, &[0, 1, 2]), (19, 7, &[2]), (20, 7, &[1])]
    {
        let days = (0..=3).filter(|&day| depot.is_questioned(&create_row(card, quantity, depot.get_day(day)), clocks));
        assert_eq!(Vec::from_iter(days), expected_days, "card {card}, {quantity} kg");
    }
    let scan = create_scan(20, "rice");
    assert!(depot.is_questioned(&scan, Clocks { device_hours: 24.0, age_hours: 48.0, ..clocks }));
    assert!(!depot.is_questioned(&scan, Clocks { device_hours: 72.0, ..clocks }));
}

#[test]
fn tally_row_is_compared_with_the_dates_on_which_a_scan_waited_whatever_the_date_of_its_device() {
    let (mut depot, clocks) = (Depot::new(), Clocks { running_hours: 200.0, ..Clocks::default() });
    depot.commit_operation(Operation::SetDate(depot.get_day(3)));
    let entry = depot.queue_request(&create_scan(17, "rice"), Some(0.0)).entry;
    depot.commit_operation(Operation::SetDate(depot.get_day(5)));
    depot.append_block(vec![(1, vec![entry])]);
    depot.store_blocks();
    let days = (1..=5).filter(|&day| depot.is_questioned(&create_row(17, 7, depot.get_day(day)), clocks));
    assert_eq!(Vec::from_iter(days), [3, 4, 5]);
}

#[test]
fn tally_row_may_replace_a_scan_that_has_booked_another_lot() {
    let mut depot = Depot::new();
    for (lot, expires_on) in [("L1", "2098-01-01"), ("L2", "2099-01-01")] {
        let receipt =
            json!({"kind": "receive", "item": "amoxicillin", "quantity": 9, "lot": lot, "expires_on": expires_on});
        depot.commit_request(&receipt, None);
    }
    depot.commit_request(&create_scan(17, "amoxicillin"), Some(0.0));
    for (lot, is_offered) in [("L1", false), ("L2", true)] {
        let mut row = create_row(17, 5, depot.get_day(0));
        (row["item"], row["lot"]) = (json!("amoxicillin"), json!(lot));
        let Finding::Repetition(question, _) = depot.compare_request(&row, Clocks::default()) else {
            panic!("expected a question about lot {lot}");
        };
        assert_eq!(question.answers[0].fields.contains_key("replaces_id"), is_offered, "{}", question.text);
        assert_eq!(question.text.contains("has booked lot L1"), is_offered, "{}", question.text);
    }
}

#[test]
fn tally_row_of_its_own_booking_date_is_recent_after_the_date_changes() {
    let mut depot = Depot::new();
    depot.commit_operation(Operation::SetDate(depot.get_day(1)));
    depot.commit_request(&create_row(17, 5, depot.get_day(1)), Some(24.0));
    depot.commit_request(&create_row(18, 5, depot.get_day(0)), Some(24.0));
    depot.commit_operation(Operation::SetDate(depot.get_day(2)));
    for (card, running_hours, is_repeated) in [(17, 0.1, true), (17, 8.1, false), (18, 0.1, false)] {
        let clocks = Clocks { running_hours, device_hours: 48.0, ..Clocks::default() };
        assert_eq!(depot.is_questioned(&create_scan(card, "rice"), clocks), is_repeated, "{card}, {running_hours} h");
    }
}

#[test]
fn receipt_is_compared_with_equal_recent_ones_and_with_those_that_its_page_did_not_show() {
    let (mut depot, clocks) = (Depot::new(), Clocks::default());
    depot.commit_request(&create_receipt("rice", 500), Some(0.0));
    (0..30).for_each(|_| _ = depot.commit_request(&create_receipt("rice", 7), Some(0.0)));
    let equal = create_receipt("RICE", "20 bags");
    assert!(depot.is_questioned(&equal, Clocks { running_hours: 0.4, ..clocks }));
    assert!(!depot.is_questioned(&equal, Clocks { running_hours: 0.6, ..clocks }));
    assert!(depot.is_questioned(&equal, Clocks { running_hours: 1.4, age_hours: 1.0, ..clocks }));
    assert!(!depot.is_questioned(&create_receipt("rice", 300), clocks));
    assert!(!depot.is_questioned(&create_receipt("diesel", 500), clocks));
    let text = depot.get_question(&equal, Clocks { displayed_height: Some(0), ..clocks });
    assert!(
        text.starts_with("Already entered by carl: receive, 500 kg rice") && text.contains("27 more entries"),
        "{text}"
    );
    let confirmation = json!({"kind": "confirm", "item": "rice", "quantity": 500, "counterparty": 2});
    assert!(depot.is_questioned(&confirmation, clocks));

    depot.commit_operation(Operation::SetDate(depot.get_day(5)));
    for (day, is_repeated) in [(0, true), (1, false)] {
        let receipt = json!({"kind": "receive", "item": "rice", "quantity": 500, "occurred_on": depot.get_day(day)});
        assert_eq!(depot.is_questioned(&receipt, Clocks { running_hours: 120.0, ..clocks }), is_repeated);
    }
}

#[test]
fn movement_that_waited_behind_a_count_is_no_longer_now() {
    let mut depot = Depot::new();
    depot.commit_operation(Operation::SetDate(depot.get_day(1)));
    let displayed_height = Some(depot.ledger.height());
    depot.commit_request(
        &json!({"kind": "count", "item": "diesel", "quantity": 7, "has_unbooked_documents": false}),
        None,
    );
    let find_date = |item, clocks| match depot.compare_request(&create_receipt(item, 5), clocks) {
        Finding::Dated(OccurredOn::Date(date)) => Some(date),
        _ => None,
    };
    let clocks = Clocks { displayed_height, age_hours: 20.0, host_hours: 20.0, ..Clocks::default() };
    assert_eq!(find_date("diesel", clocks), Some(depot.get_day(0)));
    assert_eq!(
        find_date("diesel", Clocks { age_hours: 0.0, ..clocks }),
        Some(depot.get_day(1)),
        "the device's clock is wrong"
    );
    assert_eq!(find_date("rice", clocks), Some(depot.get_day(0)), "a count may be in progress");
    assert_eq!(find_date("rice", Clocks { age_hours: 0.0, ..clocks }), None);
    assert_eq!(
        find_date("rice", Clocks { age_hours: 0.1, ..clocks }),
        Some(depot.get_day(1)),
        "the device's clock is a day behind"
    );
    assert_eq!(
        find_date("diesel", Clocks { displayed_height: Some(depot.ledger.height()), ..Clocks::default() }),
        None
    );
}

#[test]
fn waiting_movement_is_not_dated_by_the_midnight_of_a_wrong_clock() {
    let mut depot = Depot::new();
    depot.commit_operation(Operation::SetDate(depot.get_day(1)));
    let [yesterday, today] = [0, 1].map(|day| depot.get_day(day));
    let list_dates = |clocks| match depot.compare_request(&create_receipt("rice", 5), clocks) {
        Finding::Dated(date) => vec![json!(date)],
        Finding::Repetition(question, _) => {
            question.answers.iter().map(|it| it.fields["occurred_on"].clone()).collect()
        }
        Finding::New => Vec::new(),
    };
    // Hour 12 is the midnight before `today`. The entry has waited for 12 minutes.
    for (device_hours, host_hours, displayed_date, expected_dates) in [
        (11.9, 12.1, Some(yesterday), &[yesterday][..]),
        (11.9, 22.0, Some(today), &[today]),
        (11.9, 22.0, None, &[yesterday, today]),
        (11.9, 22.0, Some(yesterday), &[yesterday, today]),
        (11.9 - 48.0, 22.0, None, &[today]),
        (11.9 - 48.0, 12.1, None, &[yesterday]),
        (11.9 - 48.0, -48.0, None, &[yesterday, today]),
        (22.0, 12.1, Some(yesterday), &[yesterday, today]),
        (22.0, 22.2, Some(today.add_days(300)), &[today]),
    ] {
        let clocks = Clocks { device_hours, host_hours, displayed_date, age_hours: 0.2, ..Clocks::default() };
        assert_eq!(json!(list_dates(clocks)), json!(expected_dates), "{device_hours} {host_hours} {displayed_date:?}");
    }
}

#[test]
fn entry_whose_id_is_lost_is_recent_on_its_date() {
    let (mut depot, clocks) = (Depot::new(), Clocks::default());
    depot.append_block(vec![(1, vec![depot.encode_entry(create_issue(5))])]);
    assert!(depot.get_question(&create_issue(5), clocks).starts_with("Already entered: card 17, 5 kg rice"));
    depot.commit_operation(Operation::SetDate(depot.get_day(1)));
    let clocks = Clocks { date_jump: depot.create_date_jump(false), ..clocks };
    assert!(depot.is_questioned(&create_issue(5), Clocks { device_hours: 13.0, ..clocks }));
    assert!(!depot.is_questioned(&create_issue(5), Clocks { device_hours: 21.0, ..clocks }));
}

#[test]
fn entry_whose_id_is_lost_is_recent_after_the_date_and_the_device_jump() {
    for (is_in_gap, device_hours) in [(false, 72.0), (true, 72.0), (false, 0.0)] {
        let (mut depot, receipt) = (Depot::new(), create_receipt("rice", 7));
        depot.append_block(vec![(1, vec![depot.encode_entry(create_issue(5)), depot.encode_entry(receipt.clone())])]);
        if is_in_gap {
            depot.install_checkpoint();
        }
        let outdated_answer = depot.create_date_jump(false);
        depot.commit_operation(Operation::SetDate(depot.get_day(3)));
        let clocks = Clocks { has_restarted: true, device_hours, ..Clocks::default() };
        for (request, window_hours) in [(create_issue(5), 8.0), (receipt, 0.5)] {
            let get_question = |date_jump| depot.get_question(&request, Clocks { date_jump, ..clocks });
            for date_jump in [None, outdated_answer] {
                assert!(get_question(date_jump).ends_with("other than at midnight?"), "{is_in_gap}, {request}");
            }
            assert!(
                get_question(depot.create_date_jump(true)).ends_with("recorded as well."),
                "{is_in_gap}, {request}"
            );
            assert_eq!(get_question(depot.create_date_jump(false)), "");
            assert!(!depot.is_questioned(&request, Clocks { running_hours: window_hours + 0.1, ..clocks }));
        }
        assert!(!depot.is_questioned(&create_scan(18, "rice"), clocks));
    }
}

#[test]
fn entry_that_an_old_disk_lacks_may_be_as_recent_as_its_return() {
    let mut depot = Depot::new();
    let mut submission = create_pending_submission(1, "old", &depot.encode_entry(create_scan(18, "oil")));
    submission.context.commit_running_time_ms = Some(100 * HOUR_MS);
    let batch = WriteBatch { submissions: vec![submission], ..WriteBatch::default() };
    open_storage(&depot).unwrap().writer.write_batch(&batch).unwrap();
    depot.append_block(vec![(1, vec![depot.encode_entry(create_issue(5))])]);
    depot.commit_operation(Operation::SetDate(depot.get_day(3)));
    let clocks = [107.9, 108.1].map(|running_hours| Clocks { running_hours, device_hours: 72.0, ..Clocks::default() });
    assert_eq!(clocks.map(|clocks| depot.is_questioned(&create_issue(5), clocks)), [true, false]);
}

#[test]
fn gap_questions_the_households_that_collected_in_it_and_the_other_entries_of_its_dates() {
    let (mut depot, clocks) = (Depot::new(), Clocks::default());
    let entries = [create_scan(17, "rice"), create_scan(18, "paracetamol")].map(|scan| depot.encode_entry(scan));
    depot.append_block(vec![(1, entries.into()), (2, vec![depot.encode_entry(create_scan(19, "rice"))])]);
    depot.install_checkpoint();
    for (card, item, is_hidden) in
        [(17, "rice", true), (18, "paracetamol", true), (17, "oil", false), (19, "rice", false)]
    {
        let text = depot.get_question(&create_scan(card, item), clocks);
        assert_eq!(text.contains("in an entry that the depot's computer lacks"), is_hidden, "{card}, {item}: {text}");
    }
    let receipt = create_receipt("beans", 1);
    assert!(depot.get_question(&receipt, clocks).contains("lacks entries up to"));
    for request in [&receipt, &create_scan(17, "rice")] {
        assert!(!depot.is_questioned(request, Clocks { includes_unlisted: true, ..clocks }));
    }

    depot.commit_operation(Operation::SetDate(depot.get_day(1)));
    let clocks = Clocks { device_hours: 24.0, date_jump: depot.create_date_jump(false), ..clocks };
    assert!(!depot.is_questioned(&receipt, clocks) && !depot.is_questioned(&create_scan(17, "rice"), clocks));
    assert!(depot.is_questioned(&receipt, Clocks { displayed_height: Some(0), ..clocks }));
    assert_eq!([0, 1].map(|day| depot.is_questioned(&create_row(20, 5, depot.get_day(day)), clocks)), [true, false]);
}

fn post_scan(node: &RunningNode, path: &str, fields: Value) -> Reply {
    let mut body = create_issue(5);
    body["repetition_check"] = json!({"created_unix_ms": get_unix_time().as_millis() as u64, "age_s": 0});
    body.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
    node.send_request("POST", path, CLERK, &body.to_string())
}

#[test]
fn one_of_several_concurrent_scans_is_accepted_and_the_others_need_an_answer_also_after_a_restart() {
    const PATH: &str = "/v1/entries?wait_s=180";
    let mut cluster = Cluster::start(get_today());
    let replies = std::thread::scope(|scope| {
        let node = &cluster.nodes[0];
        let post = |index: u32| scope.spawn(move || post_scan(node, PATH, json!({"id": index.to_string()})));
        Vec::from_iter(Vec::from_iter((0..8).map(post)).into_iter().map(|thread| thread.join().unwrap()))
    });
    let (accepted, asked): (Vec<_>, Vec<_>) = replies.iter().partition(|reply| reply.status == 200);
    let [Reply { json: first, .. }] = accepted[..] else { panic!("{} scans were accepted", accepted.len()) };
    for reply in asked {
        assert_eq!(
            (&reply.json["question"]["code"], &reply.json["repeated_entry"]["id"]),
            (&json!("repetition"), &first["id"])
        );
    }
    assert_eq!(post_scan(&cluster.nodes[0], PATH, json!({"id": first["id"]})).json, *first, "a retry is no repetition");

    cluster.restart_first_node(|_| {});
    let node = &cluster.nodes[0];
    node.wait_until_ready();
    let problem = post_scan(node, "/v1/predictions", json!({}));
    problem.assert_problem(422, "Already entered by carl: card 17, 5 kg rice");
    assert_eq!(problem.json["repeated_entry"]["sequence"], first["sequence"]);
    let mut answer = problem.json["question"]["answers"][0]["fields"].clone();
    answer["id"] = "again".into();
    assert_eq!(post_scan(node, PATH, answer.clone()).json["outcome"], "applied");
    answer["id"] = "third".into();
    assert_eq!(post_scan(node, PATH, answer).json["repeated_entry"]["id"], "again");
    assert_eq!(cluster.commit_issue("program", 5, None)["outcome"], "applied");
    assert_eq!(search_ids(node, "household=17"), ["program", "again", first["id"].as_str().unwrap()]);
    post_scan(node, PATH, json!({"id": "x", "repetition_check": {"age_s": -1}})).assert_problem(422, "age_s");
}

#[test]
fn running_time_continues_after_a_restart() {
    let mut depot = Depot::new();
    let read_start_ms = |depot: &Depot| open_storage(depot).unwrap().writer.running_clock.read_time().start_ms;
    depot.commit_request(&create_issue(5), None);
    let submission = Reader::open(&depot.config.data_dir).unwrap().find_submission("1").unwrap().unwrap();
    assert!(submission.context.commit_running_time_ms.unwrap() < read_start_ms(&depot));

    // `restore` inserts the submissions of the old database.
    let context = SubmissionContext { commit_running_time_ms: Some(HOUR_MS), ..submission.context };
    let restored = Submission { ticket: 2, id: Some("2".into()), source: Some("é".into()), context, ..submission };
    let batch = WriteBatch { submissions: vec![restored.clone()], ..WriteBatch::default() };
    open_storage(&depot).unwrap().writer.write_batch(&batch).unwrap();
    assert_eq!(read_start_ms(&depot), HOUR_MS + 1);
    assert_eq!(Reader::open(&depot.config.data_dir).unwrap().find_submission("2").unwrap(), Some(restored));
}

#[test]
fn scan_is_questioned_if_persons_of_its_card_have_just_collected_on_another() {
    let (mut depot, clocks) = (Depot::new(), Clocks::default());
    let households = [17, 18].map(|card| json!({"card": card, "size": 6}));
    for operation in
        [json!({"register_households": households}), json!({"update": {"set_registration": {"is_enabled": true}}})]
    {
        depot.commit_operation(serde_json::from_value(operation).unwrap());
    }
    depot.commit_request(&create_scan(17, "rice"), Some(0.0));
    depot.commit_elsewhere(json!({"kind": "split_household", "household": 17, "new_card": 19, "size": 2}));
    depot.commit_elsewhere(json!({"kind": "merge_household", "household": 17, "new_card": 18, "size": 2}));
    for card in [18, 19] {
        assert!(depot.get_question(&create_scan(card, "rice"), clocks).contains("on card 17"));
        assert!(!depot.is_questioned(&create_scan(card, "oil"), clocks));
    }
}
