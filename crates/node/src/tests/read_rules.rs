//! Requests each route of the OpenAPI description at nodes that may be behind.

use std::io::{Read, Write};
use std::net::TcpStream;

use serde_json::json;
use slotledger_core_api::{State, Status};
use slotledger_replica::{Replica, StaleReason};

use super::cluster::{Cluster, get_today};
use super::fixture::{AUDITOR, CLERK, Reply, RunningNode, SUPERVISOR, wait_until};
use super::storage::{create_depot_with_history, open_storage};
use crate::storage::Reader;

/// No block of another depot changes their content, so only the header marks a lag.
const OWN_RECORD_PATHS: [&str; 3] = ["/v1/entries", "/v1/entries/{id}", "/v1/blocks/{height}"];

/// Sends each operation that takes a token with `query`. Returns its path, whether it is a read, and the reply.
fn request_each_route(node: &RunningNode, query: &str) -> Vec<(String, bool, Reply)> {
    let description = node.send_get("/openapi.json").json;
    let paths = description["paths"].as_object().unwrap().iter().filter(|(path, _)| path.starts_with("/v1/"));
    let routes = paths.flat_map(|(path, item)| item.as_object().unwrap().iter().map(move |entry| (path, entry)));
    let send_request = |(path, (method, operation)): (&String, (&String, &serde_json::Value))| {
        let values = [("{id}", "first"), ("{card}", "17"), ("{height}", "1"), ("{item}", "rice"), ("{name}", "nobody")];
        let target = values.iter().fold(path.clone(), |target, (name, value)| target.replace(name, value));
        let is_read = method == "get" || operation["parameters"].to_string().contains("allow_stale");
        let body = if method == "get" { "" } else { "{}" };
        (
            path.clone(),
            is_read,
            node.send_request(&method.to_uppercase(), &format!("{target}?{query}"), SUPERVISOR, body),
        )
    };
    let replies: Vec<_> = std::thread::scope(|scope| {
        let threads = Vec::from_iter(routes.map(|route| scope.spawn(move || send_request(route))));
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    });
    assert!(replies.len() > 35, "{} routes", replies.len());
    replies
}

#[track_caller]
fn assert_marked(path: &str, reply: &Reply) {
    assert!(reply.headers.contains_key("slotledger-stale"), "{path} answers {} {}", reply.status, reply.json);
    if reply.json.get("height").is_some() && !OWN_RECORD_PATHS.contains(&path) {
        assert_eq!(reply.json["stale"], true, "{path}");
    }
}

#[test]
fn each_route_is_refused_or_marked_below_min_height_and_at_a_node_that_is_cut_off_or_has_not_caught_up() {
    let mut cluster = Cluster::start(get_today());
    cluster.commit_issue("first", 1, None);
    wait_until(|| {
        let replies = request_each_route(&cluster.nodes[0], "");
        replies.iter().all(|(_, _, reply)| reply.status != 503 && !reply.headers.contains_key("slotledger-stale"))
    });
    for (path, is_read, reply) in request_each_route(&cluster.nodes[0], "min_height=9999&allow_stale=true") {
        match reply.status {
            200 if is_read => assert_marked(&path, &reply),
            _ => reply.assert_problem(503, "below min_height 9999"),
        }
    }
    let check_reads = |node: &RunningNode| {
        for query in ["", "allow_stale=true"] {
            for (path, _, reply) in request_each_route(node, query).iter().filter(|(_, is_read, _)| *is_read) {
                if reply.status != 503 || !query.is_empty() {
                    assert_marked(path, reply);
                }
            }
        }
        for path in ["/v1/date", "/v1/offline-counter", "/v1/survey", "/v1/status"] {
            assert_eq!(node.send_get(path).json["stale"], true, "{path}");
        }
    };
    cluster.medium.set_partitions(&[vec![0]]);
    wait_until(|| cluster.nodes[0].send_get("/v1/status").json["stale"] == true);
    check_reads(&cluster.nodes[0]);
    cluster.restart_first_node(|_| {});
    check_reads(&cluster.nodes[0]);
}

#[test]
fn ready_node_lags_if_it_lacks_many_verified_blocks_or_one_for_long() {
    let depot = create_depot_with_history();
    drop(open_storage(&depot).unwrap());
    let view = depot.load_recovered_view(&Reader::open(&depot.config.data_dir).unwrap());
    let mut replica = Replica::new(depot.genesis.catalog());
    for (time_s, missing_count, is_lagging) in
        [(0, 100, true), (1, 0, false), (10, 1, false), (15, 2, false), (16, 2, true), (17, 0, false), (30, 1, false)]
    {
        let verified_height = view.ledger.height() + missing_count;
        let status = Status { state: State::Ready, verified_height, ..Status::default() };
        let reason = replica.find_lag_reason(&view, &status, time_s * 1_000_000);
        assert_eq!(reason, is_lagging.then_some(StaleReason::Lagging), "at {time_s} s");
    }
}

#[test]
fn series_refuses_an_entry_that_is_larger_than_a_submission_before_parsing_it() {
    let depot = create_depot_with_history();
    let body = json!({"entries": [{"kind": vec![json!({"a": {}}); 2000]}]}).to_string();
    let node = RunningNode::start(&depot.config);
    let reply = node.send_request("POST", "/v1/predictions/series?allow_stale=true", AUDITOR, &body);
    reply.assert_problem(413, "entries[0] exceeds 16384 bytes");
}

#[test]
fn node_reads_one_proposal_of_each_token_at_a_time() {
    let depot = create_depot_with_history();
    let (node, path) = (RunningNode::start(&depot.config), "/v1/admin/predictions?allow_stale=true");
    // The node sends `100 Continue` when it starts to read a body.
    let send_head = || {
        let mut connection = TcpStream::connect(node.address).unwrap();
        let headers =
            format!("Host: node\r\nAuthorization: Bearer {AUDITOR}\r\nExpect: 100-continue\r\nContent-Length: 2");
        write!(connection, "POST {path} HTTP/1.1\r\n{headers}\r\n\r\n").unwrap();
        connection
    };
    let mut first_connection = send_head();
    first_connection.read_exact(&mut [0]).unwrap();
    let connections = Vec::from_iter((0..40).map(|_| send_head()));
    node.send_request("POST", path, CLERK, "{}").assert_problem(422, "missing field");
    let has_reply =
        |connection: &&TcpStream| connection.set_nonblocking(true).and_then(|()| connection.peek(&mut [0])).is_ok();
    // On a slow host, the first body may have timed out.
    assert!(connections.iter().filter(has_reply).count() < 10);
}
