//! The client's requests, as a scripted HTTP server on loopback receives them.

use std::io::Write;
use std::net::TcpListener;
use std::sync::Barrier;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use slotledger_client::{Client, ClientError, EntryStatus};
use tiny_http::{Header, Response, Server};

const TOKEN: &str = "0123456789abcdef";

struct ReceivedRequest {
    url: String,
    body: Value,
}

/// Serves `replies` in order. Returns the base URL and a thread that yields the requests.
fn start_server(replies: Vec<(u16, Value)>) -> (String, JoinHandle<Vec<ReceivedRequest>>) {
    let server = Server::http("127.0.0.1:0").unwrap();
    let url = format!("http://{}", server.server_addr());
    let serve_reply = move |(status, reply): (u16, Value)| {
        let mut request = server.recv_timeout(Duration::from_secs(60)).unwrap().expect("another request");
        let authorization = request.headers().iter().find(|header| header.field.equiv("Authorization")).unwrap();
        assert_eq!(authorization.value.as_str(), format!("Bearer {TOKEN}"));
        let body = serde_json::from_reader(request.as_reader()).unwrap_or_default();
        let url = request.url().to_owned();
        let response = Response::from_string(reply.to_string()).with_status_code(status);
        let response = response.with_header("Slotledger-Height: 40".parse::<Header>().unwrap());
        request.respond(response.with_header("Retry-After: 2".parse::<Header>().unwrap())).unwrap();
        ReceivedRequest { url, body }
    };
    (url, thread::spawn(move || replies.into_iter().map(serve_reply).collect()))
}

fn create_status_reply(chain_id: &str, height: u64) -> (u16, Value) {
    let status = json!({
        "chain_id": chain_id, "height": height, "state_root": "00", "state": "ready", "explanation": "",
        "stale": false, "is_recovered": true, "history_gaps": [], "slot_us": 100_000, "depot": 0,
        "date": "2027-01-01", "node_count": 4, "quorum": 3, "is_clock_synchronized": true, "voters": [],
        "heard_nodes": [], "commit_age_us": 0, "pending_count": 0, "is_jamming_suspected": false, "is_link_key_missing": false,
        "member_count": 4, "depot_name": "", "software_version": "0.3.0", "rule_version": 3, "max_rule_version": 3,
        "depots_to_call": [], "depots": [],
        "suspects": [], "counters": {}, "radio": {"is_connected": true, "late_frame_count": 0, "clock_error_us": 0},
    });
    (200, status)
}

fn create_session_reply(depot: u16) -> (u16, Value) {
    (200, json!({"name": "carl", "role": "clerk", "depot": depot, "depot_name": ""}))
}

fn create_balances_reply(height: u64) -> (u16, Value) {
    (200, json!({"height": height, "stale": false, "balances": []}))
}

fn create_entry_reply(status: &str, outcome: Option<&str>, height: Option<u64>) -> Value {
    json!({
        "id": "a", "status": status, "outcome": outcome, "height": height, "index": height.map(|_| 0), "ticket": 1,
        "submitted_by": "carl", "submitted_unix_ms": 0, "stale": false, "entry": {"kind": "receive"},
    })
}

fn create_commit_reply(height: u64) -> (u16, Value) {
    (200, create_entry_reply("committed", Some("applied"), Some(height)))
}

fn create_problem_reply(status: u16, detail: &str) -> (u16, Value) {
    (status, json!({"type": "about:blank", "title": "", "status": status, "detail": detail}))
}

#[test]
fn reads_send_the_highest_height_to_every_node_and_refuse_older_replies() {
    let (first_url, first_server) = start_server(vec![create_balances_reply(9)]);
    let (second_url, second_server) = start_server(vec![create_balances_reply(8)]);
    let client = Client::new(&first_url, TOKEN).unwrap();
    assert_eq!(client.get_balances(Some(3)).unwrap().height, 9);
    let error = client.switch_node(&second_url, TOKEN).unwrap().get_balances(None).unwrap_err();
    assert!(matches!(error, ClientError::StaleReply { height: 8, min_height: 9 }), "{error}");
    assert_eq!(first_server.join().unwrap()[0].url, "/v1/balances?depot=3&min_height=0");
    assert_eq!(second_server.join().unwrap()[0].url, "/v1/balances?min_height=9");
}

#[test]
fn retry_honours_retry_after_and_sends_first_tried_height() {
    let pending_reply = (202, create_entry_reply("pending", None, None));
    let (url, server) = start_server(vec![
        create_session_reply(0),
        create_problem_reply(429, "full"),
        pending_reply,
        create_commit_reply(12),
    ]);
    let client = Client::new(&url, TOKEN).unwrap();
    client.raise_height(5).unwrap();
    let start = Instant::now();
    let reply = client.commit_entry("a", &json!({"kind": "receive"}), start + Duration::from_secs(600)).unwrap();
    assert!(start.elapsed() >= Duration::from_secs(2));
    assert_eq!((reply.status, client.get_highest_height().unwrap()), (EntryStatus::Committed, 12));
    let bodies: Vec<Value> = server.join().unwrap().into_iter().skip(1).map(|request| request.body).collect();
    let retry_body = json!({"id": "a", "kind": "receive", "first_tried_height": 5});
    assert_eq!(bodies, [json!({"id": "a", "kind": "receive"}), retry_body.clone(), retry_body]);
}

#[test]
fn retry_of_a_given_id_states_its_own_first_try_before_it_reports_a_question() {
    let (status, mut problem) = create_problem_reply(422, "counted?");
    problem["question"] = json!({"code": "counted_goods", "text": "counted?", "answers": []});
    let (url, server) = start_server(vec![
        create_session_reply(0),
        create_problem_reply(503, "stopping"),
        (status, problem.clone()),
        (status, problem),
        create_commit_reply(12),
    ]);
    let client = Client::new(&url, TOKEN).unwrap().allow_for_earlier_tries();
    client.raise_height(5).unwrap();
    client.submit_entry("a", &json!({"kind": "receive"}), 0).unwrap_err();
    assert!(matches!(client.submit_entry("a", &json!({"kind": "receive"}), 0), Err(ClientError::Question(_))));
    client.submit_entry("a", &json!({"kind": "receive", "is_counted": true}), 0).unwrap();
    let requests = server.join().unwrap().into_iter().skip(1);
    let heights = Vec::from_iter(requests.map(|request| request.body["first_tried_height"].as_u64()));
    assert_eq!(heights, [None, Some(0), Some(5), Some(5)]);
}

#[test]
fn retry_of_a_given_id_states_its_own_first_try_before_it_reports_a_lost_decision() {
    for (reason, expected_heights) in [
        (slotledger_http_api::LOST_DECISION_REASON, &[None, Some(0), Some(5)][..]),
        ("an equal entry has committed", &[None, Some(0)]),
    ] {
        let mut unknown_reply = create_entry_reply("unknown", None, None);
        unknown_reply["reason"] = reason.into();
        let mut replies = vec![create_session_reply(0), create_problem_reply(429, "full"), (200, unknown_reply)];
        replies.extend((expected_heights.len() == 3).then(|| create_commit_reply(12)));
        let (url, server) = start_server(replies);
        let client = Client::new(&url, TOKEN).unwrap().allow_for_earlier_tries();
        client.raise_height(5).unwrap();
        client.submit_entry("a", &json!({"kind": "issue"}), 0).unwrap_err();
        let status = client.submit_entry("a", &json!({"kind": "issue"}), 0).unwrap().status;
        assert_eq!(status == EntryStatus::Committed, expected_heights.len() == 3, "{reason}");
        let requests = server.join().unwrap().into_iter().skip(1);
        assert_eq!(Vec::from_iter(requests.map(|it| it.body["first_tried_height"].as_u64())), expected_heights);
    }
}

#[test]
fn permanent_refusal_is_not_retried_and_keeps_its_detail() {
    let (url, server) =
        start_server(vec![create_session_reply(0), create_problem_reply(409, "id a has other content")]);
    let deadline = Instant::now() + Duration::from_secs(600);
    let error = Client::new(&url, TOKEN).unwrap().commit_entry("a", &json!({}), deadline).unwrap_err();
    assert_eq!(error.to_string(), "the node answered HTTP 409: id a has other content");
    assert_eq!(server.join().unwrap().len(), 2);
}

#[test]
fn history_file_outlives_the_client_and_separates_chains() {
    let directory = tempfile::tempdir().unwrap();
    let (url, server) = start_server(vec![
        create_status_reply("aa", 4),
        create_commit_reply(7),
        create_status_reply("aa", 2),
        create_commit_reply(7),
        create_status_reply("bb", 1),
    ]);
    let connect_client = || Client::connect(&url, TOKEN, &directory.path().join("history")).unwrap();
    connect_client().submit_entry("a", &json!({}), 0).unwrap();
    let client = connect_client();
    assert_eq!(client.get_highest_height().unwrap(), 7);
    client.submit_entry("a", &json!({}), 0).unwrap();
    assert_eq!(connect_client().get_highest_height().unwrap(), 1);
    assert_eq!(server.join().unwrap()[3].body["first_tried_height"], 4);
}

#[test]
fn entry_is_not_repeated_at_another_depot() {
    let (first_url, _) = start_server(vec![create_session_reply(0), create_problem_reply(503, "stopping")]);
    let (second_url, second_server) = start_server(vec![create_session_reply(1), create_commit_reply(7)]);
    let (client, entry) = (Client::new(&first_url, TOKEN).unwrap(), json!({"kind": "receive", "quantity": 1}));
    client.submit_entry("a", &entry, 0).unwrap_err();
    let client = client.switch_node(&second_url, TOKEN).unwrap();
    let error = client.submit_entry("a", &entry, 0).unwrap_err();
    assert!(matches!(error, ClientError::OtherDepot { first_depot: 0, depot: 1, .. }), "{error}");
    assert_eq!(error.get_retry_delay(), None);
    let overriding_entry = json!({"kind": "receive", "quantity": 1, "ignore_later_counts": true});
    assert!(matches!(client.submit_entry("a", &overriding_entry, 0), Err(ClientError::OtherDepot { .. })));
    // Ids are unique only within a depot, so another entry may have the same one.
    assert!(client.submit_entry("a", &json!({"kind": "receive", "quantity": 2}), 0).unwrap().is_applied());
    assert_eq!(second_server.join().unwrap()[1].body["quantity"], 2);
}

#[test]
fn first_try_is_vouched_for_only_if_no_other_client_can_have_tried_the_id() {
    let create_question = || create_problem_reply(428, "the disk was lost");
    let (url, server) = start_server(vec![
        create_session_reply(0),
        create_question(),
        create_question(),
        create_problem_reply(503, "stopping"),
        create_commit_reply(41),
    ]);
    let client = Client::new(&url, TOKEN).unwrap();
    let error = client.allow_for_earlier_tries().submit_entry("a", &json!({}), 0).unwrap_err();
    assert!(matches!(error, ClientError::PossibleRetry { height: 40 }), "{error}");
    assert_eq!(client.submit_entry("a", &json!({}), 0).unwrap_err().get_http_status(), Some(503));
    client.submit_entry("a", &json!({}), 0).unwrap();
    let heights = server.join().unwrap().into_iter().skip(1).map(|request| request.body["first_tried_height"].as_u64());
    assert_eq!(Vec::from_iter(heights), [None, None, Some(40), Some(40)]);
}

#[test]
fn stale_reply_is_refused_unless_the_query_allows_it() {
    let reply = (200, json!({"height": 3, "stale": true, "stale_reason": "removed", "balances": []}));
    let client = Client::new(&start_server(vec![reply.clone(), reply]).0, TOKEN).unwrap();
    assert!(matches!(client.get_balances(None), Err(ClientError::StaleNode(reason)) if reason == "removed"));
    assert_eq!(client.read::<Value>("/v1/balances", &[("allow_stale", "true".into())]).unwrap()["height"], 3);
}

#[test]
fn id_is_escaped_in_the_path_and_404_is_none() {
    let (url, server) = start_server(vec![(404, json!({}))]);
    assert_eq!(Client::new(&url, TOKEN).unwrap().get_entry("till 2/41?", 3).unwrap(), None);
    assert_eq!(server.join().unwrap()[0].url, "/v1/entries/till%202%2F41%3F?wait_s=3&min_height=0");
}

#[test]
fn malformed_url_and_token_are_named() {
    assert!(matches!(Client::new("127.0.0.1:7001", TOKEN), Err(ClientError::InvalidUrl(_))));
    assert!(matches!(Client::new("http://127.0.0.1:7001", "two\nlines"), Err(ClientError::InvalidToken)));
}

#[test]
fn status_is_requested_with_the_highest_height() {
    let (url, server) = start_server(vec![create_status_reply("aa", 1)]);
    let client = Client::new(&url, TOKEN).unwrap();
    client.raise_height(30).unwrap();
    assert_eq!(client.get_status().unwrap().height, 1);
    assert_eq!(server.join().unwrap()[0].url, "/v1/status?min_height=30");
}

#[test]
fn first_refusal_is_retried_until_the_deadline() {
    let directory = tempfile::tempdir().unwrap();
    let (url, _) = start_server(vec![create_problem_reply(503, "busy"), create_status_reply("aa", 4)]);
    let deadline = Instant::now() + Duration::from_secs(600);
    let client =
        Client::new(&url, TOKEN).unwrap().attach_history_until(&directory.path().join("history"), deadline).unwrap();
    assert_eq!(client.get_highest_height().unwrap(), 4);
}

#[test]
fn deadline_ends_a_reply_that_stops_midway() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let client = Client::new(&format!("http://{}", listener.local_addr().unwrap()), TOKEN).unwrap();
    let server = thread::spawn(move || {
        let (mut connection, _) = listener.accept().unwrap();
        connection.write_all(b"HTTP/1.1 200 OK\r\nContent-Length: 100\r\n\r\n{").map(|()| connection)
    });
    let error = client.commit_entry("a", &json!({}), Instant::now()).unwrap_err();
    assert!(
        matches!(error, ClientError::Transport { source: ureq::Error::Timeout(ureq::Timeout::Global), .. }),
        "{error:?}"
    );
    assert!(!error.is_final_refusal());
    server.join().unwrap().unwrap();
}

#[test]
fn concurrent_clients_create_one_history_file() {
    const ROUND_COUNT: usize = 100;
    let servers = [(); 2].map(|()| start_server(vec![create_status_reply("aa", 1); ROUND_COUNT]));
    let (directory, barrier) = (tempfile::tempdir().unwrap(), Barrier::new(2));
    let connect_clients = |url: &str| {
        let results = (0..ROUND_COUNT).map(|round| {
            barrier.wait();
            Client::connect(url, TOKEN, &directory.path().join(round.to_string())).err()
        });
        Vec::from_iter(results.flatten())
    };
    thread::scope(|scope| {
        for thread in servers.each_ref().map(|(url, _)| scope.spawn(|| connect_clients(url))) {
            let errors = thread.join().unwrap();
            assert!(errors.is_empty(), "{errors:?}");
        }
    });
}

#[test]
fn id_that_release_0_1_0_tried_is_sent_only_to_a_node_that_knows_it() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("history");
    let released_history = "CREATE TABLE first_tries_v1 (chain_id, id, height, PRIMARY KEY (chain_id, id));
                            INSERT INTO first_tries_v1 VALUES ('aa', 'a', 3)";
    rusqlite::Connection::open(&path).unwrap().execute_batch(released_history).unwrap();
    let (url, server) = start_server(vec![
        create_status_reply("aa", 9),
        create_problem_reply(404, "no such id"),
        create_commit_reply(7),
        create_commit_reply(7),
    ]);
    let client = Client::connect(&url, TOKEN, &path).unwrap();
    assert!(matches!(client.submit_entry("a", &json!({}), 0), Err(ClientError::UnknownDepot(_))));
    assert!(client.submit_entry("a", &json!({}), 0).unwrap().is_applied());
    assert_eq!(server.join().unwrap()[3].body["first_tried_height"], 3);
}

#[test]
fn a_bound_entry_of_a_series_is_submitted_without_the_write_lock() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("client.sqlite");
    let (url, server) =
        start_server(vec![create_status_reply("aa", 40), (202, create_entry_reply("pending", None, None))]);
    let (client, entry) = (Client::connect(&url, TOKEN, &path).unwrap(), json!({"kind": "flag"}));
    client.bind_entries([("a", &entry)]).unwrap();
    let other_process = rusqlite::Connection::open(&path).unwrap();
    other_process.execute_batch("BEGIN IMMEDIATE").unwrap();
    assert_eq!(client.continue_series("{}", "", 40).submit_entry("a", &entry, 0).unwrap().status, EntryStatus::Pending);
    server.join().unwrap();
}

#[test]
fn question_is_a_final_refusal_with_its_answers() {
    let (status, mut problem) = create_problem_reply(422, "Which lot?");
    problem["question"] =
        json!({"code": "lot", "text": "Which lot?", "answers": [{"label": "A1", "fields": {"lot": "A1"}}]});
    let (url, server) = start_server(vec![create_session_reply(0), (status, problem.clone())]);
    let error = Client::new(&url, TOKEN).unwrap().submit_entry("a", &json!({"kind": "late_issue"}), 0).unwrap_err();
    assert_eq!(json!(error.get_question()), problem["question"]);
    assert!(error.is_final_refusal() && error.get_retry_delay().is_none());
    server.join().unwrap();
}
