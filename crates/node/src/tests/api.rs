//! The API of a node without a radio, which can answer only from its disk.

use std::io::Write;
use std::net::TcpStream;

use serde_json::json;
use slotledger_crypto::Scheme;
use slotledger_http_api::BlockReply;
use slotledger_ledger::{Genesis, Item, Ledger};

use super::fixture::{
    AUDITOR, CLERK, Depot, RunningNode, SUPERVISOR, create_config, create_issue, create_parameters, wait_until,
    write_secret_file,
};
use super::storage::create_depot_with_history;
use crate::decode_history;

const LARGE_REPLY_PATH: &str = "/v1/blocks/1?allow_stale=true";
const READ_PATHS: [&str; 20] = [
    "/v1/movements",
    "/v1/requests",
    "/v1/messages",
    "/v1/overview",
    "/v1/waybills",
    "/v1/flags",
    "/v1/depots",
    "/v1/balances",
    "/v1/catalog",
    "/v1/households/17",
    "/v1/transfers",
    "/v1/lots",
    "/v1/committee",
    "/v1/committee/changes",
    "/v1/admin",
    "/v1/admin/proposals",
    "/v1/entries",
    "/v1/blocks/3",
    "/v1/history",
    "/v1/entries/absent",
];

#[test]
fn reads_before_recovery_are_refused_unless_marked_stale() {
    let depot = create_depot_with_history();
    let node = RunningNode::start(&depot.config);
    for path in READ_PATHS {
        let reply = node.send_get(path);
        reply.assert_problem(503, "has not caught up since it started. The radio does not answer.");
        assert_eq!(reply.headers["retry-after"], "1");
    }
    for path in &READ_PATHS[..15] {
        let reply = node.send_get(&format!("{path}?allow_stale=true&min_height=3"));
        assert_eq!((&reply.json["height"], &reply.json["stale"]), (&json!(3), &json!(true)), "{path}");
        assert_eq!(reply.headers["slotledger-height"], "3");
    }
    node.send_get("/v1/balances?allow_stale=true&min_height=4").assert_problem(503, "height 3, below min_height 4");
    assert_eq!(node.send_get("/v1/status").headers["slotledger-height"], "3");
    let status = node.send_get("/v1/status?min_height=4").json;
    assert_eq!([&status["state"], &status["height"], &status["stale"]], [&json!("no_radio"), &json!(3), &json!(true)]);
}

#[test]
fn verdict_on_an_entry_that_the_node_lacks_allows_nothing() {
    let depot = create_depot_with_history();
    let node = RunningNode::start(&depot.config);
    let query = json!({"ids": ["absent"], "sequences": [u64::MAX]}).to_string();
    let reply = node.send_request("POST", "/v1/handovers?allow_stale=true", AUDITOR, &query).json;
    assert_eq!([&reply["by_id"], &reply["by_sequence"][0]["code"]], [&json!([null]), &json!("unchecked")]);
}

#[test]
fn reads_reflect_the_stored_blocks() {
    let depot = create_depot_with_history();
    let node = RunningNode::start(&depot.config);
    let balances = node.send_get("/v1/balances?depot=1&allow_stale=true").json;
    assert_eq!(
        balances["balances"][0],
        json!({"depot": 1, "item": "rice", "stock": 99_970, "depot_name": "depot 1", "item_name": "rice"})
    );
    assert_eq!(node.send_get("/v1/households/17?allow_stale=true").json["allowances"][0]["remaining"], 20);
    let changes = node.send_get("/v1/committee/changes?allow_stale=true").json;
    let certified = node.send_get("/v1/blocks/3?allow_stale=true").json;
    assert_eq!(
        changes["changes"],
        json!([{"height": 3, "header": certified["header"], "certificate": certified["certificate"], "committee": depot.ledger.committee()}])
    );
    let prediction =
        node.send_request("POST", "/v1/predictions?allow_stale=true", AUDITOR, &create_issue(21).to_string());
    assert_eq!(prediction.json["rejection_code"], "household_limit");
    assert_eq!(prediction.json["remainders"][0]["available"], 20);
    let history = node.send_get("/v1/history?from_height=2&limit=1&allow_stale=true").bytes;
    assert_eq!(decode_history(&history).unwrap(), depot.blocks[1..2]);
    assert!(decode_history(&history[..history.len() - 1]).is_err());
    assert!(node.send_get("/v1/history?from_height=4&allow_stale=true").bytes.is_empty());
    node.send_get("/v1/balances?depot=4&allow_stale=true").assert_problem(404, "depot 4 does not exist");
    node.send_get("/v1/blocks/4?allow_stale=true").assert_problem(404, "heights 1 to 3");
}

#[test]
fn block_reply_verifies_against_the_genesis_alone() {
    let depot = create_depot_with_history();
    let node = RunningNode::start(&depot.config);
    let genesis: Genesis = serde_json::from_value(node.send_get("/v1/genesis").json).unwrap();
    let block = node.send_get("/v1/blocks/1?allow_stale=true").json;
    let BlockReply { header, certificate, .. } = serde_json::from_value(block.clone()).unwrap();
    let (chain_id, block_hash) = (genesis.chain_id(), header.compute_block_hash(&genesis.chain_id()));
    certificate.verify(&Scheme::bls(), genesis.committee(), &chain_id, 1, &block_hash, &header.state_root).unwrap();
    let entries = &block["entries"];
    assert_eq!([&entries[0]["outcome"], &entries[1]["outcome"], &entries[1]["kind"]], ["applied", "rejected", "issue"]);
    assert!(entries[1]["reason"].as_str().unwrap().contains("depot 1"), "{entries}");
}

#[test]
fn tokens_limit_what_their_holders_may_do() {
    let depot = Depot::new();
    let node = RunningNode::start(&depot.config);
    for path in READ_PATHS.iter().chain(&["/v1/status", "/v1/genesis", "/v1/session"]) {
        node.send_request("GET", path, "wrong-token-000000", "").assert_problem(401, "Authorization");
    }
    assert_eq!(
        node.send_request("GET", "/v1/session", CLERK, "").json,
        json!({"name": "carl", "role": "clerk", "depot": 1, "depot_name": "depot 1"})
    );
    let issue = r#"{"id": "a", "kind": "issue", "item": "rice", "quantity": 1, "household": 17}"#;
    let reversal = r#"{"id": "b", "kind": "reverse", "target_sequence": 1}"#;
    node.send_request("POST", "/v1/entries", AUDITOR, issue).assert_problem(403, "clerk or supervisor");
    node.send_request("POST", "/v1/entries", CLERK, reversal).assert_problem(403, "requires a supervisor");
    let late_issue = issue.replace(r#""issue""#, r#""late_issue", "issued_on": "2025-01-01""#);
    node.send_request("POST", "/v1/entries", CLERK, &late_issue).assert_problem(403, "requires a supervisor");
    node.send_request("POST", "/v1/entries", CLERK, issue).assert_problem(503, "not caught up");
    node.send_request("POST", "/v1/entries", SUPERVISOR, reversal).assert_problem(503, "not caught up");
}

#[test]
fn malformed_requests_get_problem_documents_that_name_the_cause() {
    let depot = Depot::new();
    let node = RunningNode::start(&depot.config);
    for (body, status, detail) in [
        ("{", 400, "not a JSON object"),
        (&"[".repeat(5000), 400, "not a JSON object"),
        (&" ".repeat(16 * 1024 + 1), 413, "exceeds 16384 bytes"),
        (r#"{"kind": "receive"}"#, 422, "missing field `id`"),
        (r#"{"id": "", "kind": "receive"}"#, 422, "id must have 1 to 256"),
        (r#"{"id": "a", "kind": "issue", "household": -1}"#, 422, "household: invalid value"),
        (r#"{"id": "a", "kind": "issue", "amount": 1}"#, 422, "unknown field `amount`"),
    ] {
        node.send_request("POST", "/v1/entries", CLERK, body).assert_problem(status, detail);
    }
    node.send_request("POST", "/v1/entries?wait_s=NaN", CLERK, "{}").assert_problem(400, "wait_s is NaN");
    node.send_get("/v1/balances?min_height=x").assert_problem(400, "min_height");
    node.send_get("/v1/households/9007199254740992?allow_stale=true").assert_problem(422, "9007199254740992");
    node.send_get("/v1/absent").assert_problem(404, "no route for GET /v1/absent");
    node.send_request("PUT", "/v1/status", CLERK, "").assert_problem(405, "Allow");
}

#[test]
fn request_rate_is_limited_for_each_token() {
    let mut depot = Depot::new();
    depot.config.limits.requests_per_s = 1.try_into().unwrap();
    let node = RunningNode::start(&depot.config);
    let refusal = (0..100).map(|_| node.send_get("/v1/session")).find(|reply| reply.status != 200).unwrap();
    refusal.assert_problem(429, "exceeds 1 requests per second");
    assert_eq!(refusal.headers["retry-after"], "1");
    assert_eq!(node.send_request("GET", "/v1/session", CLERK, "").status, 200);
}

#[test]
fn connection_past_the_limit_is_refused_at_once() {
    let mut depot = Depot::new();
    depot.config.limits.connection_count = 1.try_into().unwrap();
    let node = RunningNode::start(&depot.config);
    let first_connection = TcpStream::connect(node.address).unwrap();
    let refusal = std::io::read_to_string(TcpStream::connect(node.address).unwrap()).unwrap();
    assert!(refusal.starts_with("HTTP/1.1 503") && refusal.contains("all 1 connections are in use"), "{refusal}");
    drop(first_connection);
    wait_for_free_connection(&node);
}

#[test]
fn post_past_the_connection_limit_can_send_its_body_and_read_the_refusal() {
    let mut depot = Depot::new();
    depot.config.limits.connection_count = 1.try_into().unwrap();
    let node = RunningNode::start(&depot.config);
    let _first_connection = TcpStream::connect(node.address).unwrap();
    for _ in 0..100 {
        let mut connection = TcpStream::connect(node.address).unwrap();
        // The node answers before the request arrives.
        connection.peek(&mut [0]).unwrap();
        connection.write_all(b"POST /v1/entries HTTP/1.1\r\nContent-Length: 16000\r\n\r\n").unwrap();
        (0..16).for_each(|_| connection.write_all(&[b' '; 1000]).unwrap());
        assert!(std::io::read_to_string(connection).unwrap().starts_with("HTTP/1.1 503"));
    }
}

#[tokio::test]
async fn host_that_holds_every_connection_loses_one_to_another_host() {
    let mut depot = Depot::new();
    depot.config.limits.connection_count = 4.try_into().unwrap();
    let node = RunningNode::start(&depot.config);
    let mut connections = Vec::new();
    for _ in 0..4 {
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 2], 0).into()).unwrap();
        connections.push(socket.connect(node.address).await.unwrap());
    }
    assert_eq!(node.send_get("/v1/session").status, 200);
}

#[test]
fn description_names_every_state() {
    let depot = Depot::new();
    let node = RunningNode::start(&depot.config);
    let schemas = node.send_get("/openapi.json").json["components"]["schemas"].take();
    let status_schema = schemas["NodeStatus"].to_string();
    let manual = include_str!("../../../../docs/operations.md");
    let stall_section = manual.split("\n## ").find(|section| section.starts_with("During a stall")).unwrap();
    let first_cells = stall_section.lines().filter_map(|line| line.strip_prefix("| `")?.split(" |").next());
    let states = Vec::from_iter(first_cells.flat_map(|cell| cell.split(", ")).map(|state| state.trim_matches('`')));
    assert!(states.contains(&"disks_lost"), "{states:?}");
    for state in states {
        assert!(status_schema.contains(&format!("`{state}`")), "{state}");
    }
}

fn wait_for_free_connection(node: &RunningNode) {
    wait_until(|| ureq::get(format!("http://{}/metrics", node.address)).config().proxy(None).build().call().is_ok());
}

/// Returns a depot that answers [`LARGE_REPLY_PATH`] with over 200 kB.
fn create_depot_with_large_block() -> Depot {
    let mut depot = Depot::new();
    depot.append_block(vec![(2, vec![depot.encode_entry(create_issue(1)); 1000])]);
    depot.restore_blocks().unwrap();
    depot
}

/// Requests more than the socket buffers hold, and reads nothing.
fn start_stalled_reader(node: &RunningNode) -> TcpStream {
    let request = format!("GET {LARGE_REPLY_PATH} HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {AUDITOR}\r\n\r\n");
    let mut connection = TcpStream::connect(node.address).unwrap();
    connection.write_all(request.repeat(60).as_bytes()).unwrap();
    connection
}

#[test]
fn stalled_readers_use_up_only_their_own_token_s_reply_budget() {
    let mut depot = create_depot_with_large_block();
    depot.config.limits.write_timeout_s = 600.try_into().unwrap();
    let node = RunningNode::start(&depot.config);
    let connections = Vec::from_iter((0..16).map(|_| start_stalled_reader(&node)));
    wait_until(|| node.send_get(LARGE_REPLY_PATH).status == 503);
    assert_eq!(node.send_get("/v1/session").status, 200);
    assert_eq!(node.send_request("GET", LARGE_REPLY_PATH, CLERK, "").status, 200);
    drop(connections);
    wait_until(|| node.send_get(LARGE_REPLY_PATH).status == 200);
}

#[test]
fn stored_note_is_not_refused_for_a_used_up_reply_budget() {
    let mut depot = Depot::new();
    depot.append_block(vec![(2, vec![depot.encode_entry(create_issue(1)); 10_000])]);
    depot.restore_blocks().unwrap();
    depot.config.limits.write_timeout_s = 600.try_into().unwrap();
    let node = RunningNode::start(&depot.config);
    let body = json!({"text": "x".repeat(16_000)}).to_string();
    assert_eq!(node.send_request("POST", "/v1/notes", CLERK, &body).status, 200);
    // One unread reply takes the token's whole budget.
    let request = format!("GET {LARGE_REPLY_PATH} HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {CLERK}\r\n\r\n");
    let mut connection = TcpStream::connect(node.address).unwrap();
    connection.write_all(request.repeat(10).as_bytes()).unwrap();
    wait_until(|| node.send_request("GET", "/v1/notes", CLERK, "").status == 503);
    assert_eq!(node.send_request("POST", "/v1/notes", CLERK, &body).status, 200);
}

#[test]
fn stalled_reader_loses_its_connection_after_the_write_timeout() {
    let mut depot = create_depot_with_large_block();
    depot.config.limits.write_timeout_s = 1.try_into().unwrap();
    depot.config.limits.connection_count = 1.try_into().unwrap();
    let node = RunningNode::start(&depot.config);
    let _connection = start_stalled_reader(&node);
    wait_for_free_connection(&node);
}

#[test]
fn console_description_and_metrics_need_no_token() {
    let depot = create_depot_with_history();
    let node = RunningNode::start(&depot.config);
    let send_get = |path| node.send_request("GET", path, "", "");
    for (path, media_type) in [("/", "text/html"), ("/pages/counter.js", "text/javascript")] {
        let reply = send_get(path);
        assert_eq!((reply.status, reply.headers["content-type"].to_str().unwrap()), (200, media_type));
        assert!(reply.headers["content-security-policy"].to_str().unwrap().starts_with("default-src 'self'"));
    }
    let metrics = String::from_utf8(send_get("/metrics").bytes).unwrap();
    assert!(metrics.contains("slotledger_height 3") && metrics.contains("slotledger_state{state=\"no_radio\"} 1"));
    let description = send_get("/openapi.json");
    for reference in String::from_utf8(description.bytes).unwrap().split("\"$ref\":\"#").skip(1) {
        let pointer = reference.split('"').next().unwrap();
        assert!(description.json.pointer(pointer).is_some(), "{pointer} is not defined");
    }
}

#[test]
fn revoked_token_is_refused_whatever_happens_to_the_reload() {
    let depot = Depot::new();
    let node = RunningNode::start(&depot.config);
    let get_session = |token| node.send_request("GET", "/v1/session", token, "");
    assert_eq!(get_session(CLERK).status, 200);
    let path = depot.config.source_path.as_ref().unwrap();
    let text = std::fs::read_to_string(path).unwrap().replace(CLERK, "another-token-000");
    std::fs::remove_file(path).unwrap();
    get_session(CLERK).assert_problem(503, "cannot check the token");
    write_secret_file(path, &format!("misspelled_key = 1\n{text}"));
    assert_eq!([CLERK, SUPERVISOR].map(|token| get_session(token).status), [401, 200]);
    write_secret_file(path, &text);
    assert_eq!([CLERK, "another-token-000"].map(|token| get_session(token).status), [401, 200]);
}

#[test]
fn invalid_configuration_keeps_only_the_tokens_that_it_still_grants() {
    let secret_line = format!("token = \"{CLERK}\"");
    for (prefix, old_text, new_text) in [
        ("", secret_line.as_str(), format!("# {secret_line}")),
        ("syntax error\n", &secret_line, format!("token = \"another-token-000\" # was {CLERK}")),
        ("misspelled_key = 1\n", CLERK, format!("{CLERK}-revoked")),
        ("misspelled_key = 1\n", "role = \"clerk\"", "role = \"auditor\"".into()),
    ] {
        let depot = Depot::new();
        let node = RunningNode::start(&depot.config);
        let path = depot.config.source_path.as_ref().unwrap();
        let text = std::fs::read_to_string(path).unwrap().replace(old_text, &new_text);
        write_secret_file(path, &format!("{prefix}{text}"));
        let statuses = [CLERK, SUPERVISOR].map(|token| node.send_request("GET", "/v1/session", token, "").status);
        assert_eq!(statuses, [401, 200], "{new_text}");
    }
}

#[test]
fn reply_beyond_the_budget_is_serialized_while_it_is_sent() {
    let depot = Depot::new();
    let mut parameters = create_parameters(32);
    let item = parameters.catalog.items[0].clone();
    parameters.catalog.items =
        Vec::from_iter((0..1024).map(|index| Item { code: format!("i{index}"), ..item.clone() }));
    let genesis = Genesis::from_parameters(parameters).unwrap();
    let config = create_config(
        depot.directory.path(),
        &genesis,
        1,
        depot.config.medium_address.as_ref().unwrap().parse().unwrap(),
    );
    let node = RunningNode::start(&config);
    let [balances, overview] = ["balances", "overview"].map(|name| {
        // The previous reply may still hold the budget.
        let mut replies = std::iter::repeat_with(|| node.send_get(&format!("/v1/{name}?allow_stale=true")));
        let reply = replies.find(|reply| reply.status != 503).unwrap();
        assert_eq!(reply.headers["transfer-encoding"], "chunked");
        reply.json
    });
    assert_eq!(balances["balances"], json!(Ledger::new(&genesis).get_balances(None)));
    assert_eq!((&overview["depots"][31]["items"][1023]["item"], &overview["height"]), (&json!("i1023"), &json!(0)));
    assert_eq!(overview["totals"][1023]["stock"], 32 * item.opening_stock);
}

#[test]
fn supervisor_manages_the_tokens_across_a_restart() {
    let depot = Depot::new();
    let node = RunningNode::start(&depot.config);
    let add_token = |token, name: &str| {
        node.send_request("POST", "/v1/tokens", token, &json!({"name": name, "role": "clerk"}).to_string())
    };
    let name = "O'Neil \"[[tokens]]\" é";
    for token in [CLERK, AUDITOR] {
        add_token(token, name).assert_problem(403, "supervisor");
        node.send_request("GET", "/v1/tokens", token, "").assert_problem(403, "supervisor");
        node.send_request("DELETE", "/v1/tokens/nobody", token, "").assert_problem(403, "supervisor");
    }
    let secret = add_token(SUPERVISOR, name).json["token"].as_str().unwrap().to_owned();
    add_token(SUPERVISOR, &name.to_uppercase()).assert_problem(409, "has a token already");
    ["", "..", "a\nb"].into_iter().for_each(|name| add_token(SUPERVISOR, name).assert_problem(422, "is empty or"));
    let revoke_holder = |token| {
        let name = node.send_request("GET", "/v1/session", token, "").json["name"].take();
        node.send_request("DELETE", &format!("/v1/tokens/{}", name.as_str().unwrap()), SUPERVISOR, "")
    };
    revoke_holder(SUPERVISOR).assert_problem(409, "last supervisor");
    let holders = revoke_holder(CLERK).json["tokens"].take();
    assert_eq!((holders.as_array().unwrap().len(), &holders[2]), (3, &json!({"name": name, "role": "clerk"})));
    node.send_request("DELETE", "/v1/tokens/nobody", SUPERVISOR, "").assert_problem(404, "has no token");
    node.stop_node();
    let node = RunningNode::start(&depot.config);
    assert_eq!([CLERK, &secret].map(|token| node.send_request("GET", "/v1/session", token, "").status), [401, 200]);
}
