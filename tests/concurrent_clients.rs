//! Concurrent clients send every kind of request to one node process while it commits and writes checkpoints.

mod fixture;

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::Mutex;
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use fixture::{PROGRAM, TestCluster};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};
use slotledger_ceremony::NODE_CONFIG_FILE;
use slotledger_client::{Client, ClientError, encode_path_segment};
use slotledger_cluster::ClusterOptions;
use slotledger_http_api::MAX_SERIES_LENGTH;
use slotledger_ledger::Catalog;

const CLIENT_COUNT: u64 = 32;
const CHECKPOINT_INTERVAL_BLOCKS: u64 = 8;
/// The clients run until the node has committed this many blocks, and for `SLOTLEDGER_LOAD_DURATION_S` if that is set.
const MIN_BLOCK_COUNT: u64 = 3 * CHECKPOINT_INTERVAL_BLOCKS;
const MAX_MEMORY_KIB: u64 = 64 << 10;
/// Only issues and their reversals change the stock of this item.
const ISSUED_ITEM: &str = "beans";
const OPENING_STOCK: f64 = 20_000_000.0;
const READ_PATHS: [&str; 15] = [
    "/v1/balances",
    "/v1/transfers",
    "/v1/waybills",
    "/v1/flags",
    "/v1/depots",
    "/v1/lots",
    "/v1/recalls/amoxicillin",
    "/v1/catalog",
    "/v1/admin",
    "/v1/committee",
    "/v1/committee/changes",
    "/v1/households/1",
    "/v1/history",
    "/v1/genesis",
    "/v1/session",
];

/// By path and height, the hash of the first reply.
static REPLY_HASHES: Mutex<BTreeMap<(&str, u64), blake3::Hash>> = Mutex::new(BTreeMap::new());

struct LoadClient {
    client: Client,
    index: u64,
    rng: StdRng,
    entry_count: u64,
    /// The sequence number of a recent entry of any client.
    sequence: u64,
}

impl LoadClient {
    fn create_entry(&mut self, date: &Value) -> Value {
        let (quantity, card) = (self.rng.random_range(1..=9), self.rng.random_range(1..=5000));
        let (sequence, lot) = (self.sequence, format!("L{quantity}"));
        let line = json!({"item": ISSUED_ITEM, "quantity": quantity});
        let entries = [
            json!({"kind": "issue", "item": ISSUED_ITEM, "quantity": quantity, "household": card}),
            json!({"kind": "basket", "lines": [line, {"item": "oil", "quantity": quantity}], "household": card}),
            json!({"kind": "late_issue", "lines": [line], "household": card, "issued_on": date}),
            json!({"kind": "late_issue", "item": "diesel", "quantity": 1, "recipient": "clinic-1", "issued_on": date}),
            json!({"kind": "count", "item": "diesel", "quantity": 19_990 + quantity, "after_sequence": sequence, "has_unbooked_documents": false}),
            json!({"kind": "receive", "item": "rice", "quantity": format!("{quantity} bags")}),
            json!({"kind": "receive", "item": "amoxicillin", "quantity": 5, "lot": lot, "expires_on": "2099-01-31"}),
            json!({"kind": "correct_expiry", "item": "amoxicillin", "lot": lot, "expires_on": "2099-02-28"}),
            json!({"kind": "transfer", "item": "rice", "quantity": quantity, "counterparty": 1}),
            json!({"kind": "confirm", "item": "rice", "quantity": quantity, "counterparty": 1}),
            json!({"kind": "return", "waybill": sequence}),
            json!({"kind": "write_off", "item": "kerosene", "quantity": 1}),
            json!({"kind": "replace_card", "household": card, "new_card": card + 5000}),
            json!({"kind": "flag", "target_sequence": sequence}),
            json!({"kind": "reverse", "target_sequence": sequence}),
        ];
        entries.choose(&mut self.rng).unwrap().clone()
    }

    fn search_entries(&mut self, name: &str, value: impl ToString) -> Result<Vec<Value>, ClientError> {
        let mut reply: Value = self.client.read("/v1/entries", &[(name, value.to_string())])?;
        let entries: Vec<Value> = serde_json::from_value(reply["entries"].take())?;
        for entry in &entries {
            let last_height = entry["height"].as_u64().max(entry["reversed_by"]["height"].as_u64());
            assert!(last_height <= reply["height"].as_u64(), "{entry} is above the height {}", reply["height"]);
        }
        self.sequence = entries.iter().find_map(|entry| entry["sequence"].as_u64()).unwrap_or(self.sequence);
        Ok(entries)
    }

    /// Reads `path`. A reply that mixed two heights would differ from the other replies at its height.
    fn check_read(&self, path: &'static str) -> Result<(), ClientError> {
        let response = self.client.read_raw(path, &[])?;
        let height: u64 = response.headers()["slotledger-height"].to_str().unwrap().parse().unwrap();
        let mut body = response.into_body().read_to_vec().unwrap();
        if ["/v1/genesis", "/v1/session"].contains(&path) {
            return Ok(());
        } else if path != "/v1/history" {
            let mut reply: Value = serde_json::from_slice(&body)?;
            assert_eq!(reply["height"], height, "{path}");
            // It counts the pending entries, so it changes between two blocks.
            reply["after_sequence"].take();
            body = serde_json::to_vec(&reply)?;
        }
        let hash = blake3::hash(&body);
        let first_hash = *REPLY_HASHES.lock().unwrap().entry((path, height)).or_insert(hash);
        assert_eq!(hash, first_hash, "{path} at height {height}");
        Ok(())
    }

    fn send_request(&mut self, date: &Value) -> Result<(), ClientError> {
        let (height, entry) = (self.client.get_highest_height()?, self.create_entry(date));
        match self.rng.random_range(0..10) {
            0..2 => {
                self.entry_count += 1;
                let id = format!("{}/{}", self.index, self.entry_count);
                let ticket = self.client.submit_entry(&id, &entry, 0)?.ticket;
                assert_eq!(self.client.submit_entry(&id, &entry, self.rng.random_range(0..2))?.ticket, ticket);
            }
            2 => _ = self.client.post::<Value>("/v1/predictions", &entry, 0)?,
            3 => {
                // The other client is at about the same count, so it may be submitting this id.
                let id = format!("{}/{}", self.rng.random_range(0..CLIENT_COUNT), self.entry_count + 1);
                let response = self.client.read_raw(&format!("/v1/entries/{}", encode_path_segment(&id)), &[]);
                if response.as_ref().err().and_then(ClientError::get_http_status) != Some(404) {
                    let (parts, mut body) = response?.into_parts();
                    let height = parts.headers["slotledger-height"].to_str().unwrap().parse().ok();
                    let entry: Value = serde_json::from_slice(&body.read_to_vec().unwrap())?;
                    assert!(entry["height"].as_u64().max(entry["reversed_by"]["height"].as_u64()) <= height, "{entry}");
                }
            }
            4 => assert!(self.search_entries("status", "pending")?.iter().all(|entry| entry["status"] == "pending")),
            5 => {
                let entries = self.search_entries("reversed_after", height.saturating_sub(2))?;
                assert!(entries.iter().all(|entry| entry["reversed_by"].is_object()), "{entries:?}");
            }
            6 => {
                let conditions =
                    [("item", "rice"), ("card", "7"), ("id_prefix", "1"), ("limit", "1000"), ("without_id", "true")];
                let (name, value) = *conditions.choose(&mut self.rng).unwrap();
                self.search_entries(name, value)?;
            }
            7 => {
                let overview: Value = self.client.read("/v1/overview", &[])?;
                let covers = overview["depots"][0]["items"].as_array().unwrap();
                let cover = covers.iter().find(|cover| cover["item"] == ISSUED_ITEM).unwrap();
                let [stock, daily_issue, day_count] =
                    [&cover["stock"], &cover["daily_issue"], &overview["observed_days"]].map(|it| it.as_f64().unwrap());
                assert_eq!(
                    stock + (daily_issue * day_count).round(),
                    OPENING_STOCK,
                    "at height {}",
                    overview["height"]
                );
            }
            8 => _ = self.client.get_block::<Value>(self.rng.random_range(1..=height))?,
            _ => {
                let path = READ_PATHS.choose(&mut self.rng).unwrap();
                self.check_read(path)?;
                let status = self.client.get_status()?;
                assert_eq!(self.client.get_block::<Value>(status.height)?["state_root"], status.state_root);
            }
        }
        Ok(())
    }
}

#[test]
fn every_kind_of_request_at_once_stops_no_node_and_stays_within_its_memory() {
    let mut cluster =
        TestCluster::start_with(4, Catalog::create_sample(), &ClusterOptions::new(PROGRAM.into(), 0.1, 1.0));
    let options = format!("\n[options]\ncheckpoint_interval_blocks = {CHECKPOINT_INTERVAL_BLOCKS}\n");
    for index in cluster.get_node_indexes() {
        cluster.kill_node(index).unwrap();
        let config_path = cluster.directory().get_node_directory(index).join(NODE_CONFIG_FILE);
        fs::write(&config_path, fs::read_to_string(&config_path).unwrap() + &options).unwrap();
        cluster.start_node(index).unwrap();
        cluster.wait_until_ready(index);
    }
    let status = cluster.get_client(0).get_status().unwrap();
    let duration_s = env::var("SLOTLEDGER_LOAD_DURATION_S").map_or(0, |text| text.parse().unwrap());
    let (end_time, date) = (Instant::now() + Duration::from_secs(duration_s), json!(status.date));
    let run_client = |index, client: Client| {
        client.raise_height(status.height).unwrap();
        let mut load = LoadClient { client, index, rng: StdRng::seed_from_u64(index), entry_count: 0, sequence: 0 };
        let mut request_count = 0_u64;
        while load.client.get_highest_height().unwrap() < status.height + MIN_BLOCK_COUNT || Instant::now() < end_time {
            assert!(Instant::now() < end_time + 2 * fixture::TIMEOUT, "the ledger has stalled");
            match load.send_request(&date) {
                Ok(()) => request_count += 1,
                Err(error) => assert!(matches!(error.get_http_status(), Some(422 | 429 | 503)), "{error:?}"),
            }
        }
        request_count
    };
    let request_count: u64 = thread::scope(|scope| {
        let clients = (0..CLIENT_COUNT).map(|index| (index, cluster.get_client(0)));
        let threads = Vec::from_iter(clients.map(|(index, client)| scope.spawn(move || run_client(index, client))));
        threads.into_iter().map(|thread| thread.join().unwrap()).sum()
    });

    // Each of these entries gets a question, so the reply has over 10 MB.
    let counts = vec![json!({"kind": "count", "item": "diesel", "quantity": 1}); MAX_SERIES_LENGTH];
    let predictions = cluster.get_client(0).predict_series(&counts).unwrap();
    let questions = predictions.iter().filter_map(|prediction| prediction.refusal.as_ref()?.question.as_ref());
    assert_eq!(questions.count(), MAX_SERIES_LENGTH);

    cluster.ensure_no_exits().unwrap();
    let mut file_names =
        fs::read_dir(&cluster.manifest().nodes[0].data_dir).unwrap().map(|file| file.unwrap().file_name());
    assert!(file_names.any(|name| name.to_string_lossy().starts_with("checkpoint-")));
    let peak_memory_kib = fixture::read_peak_memory_kib(cluster.manifest().nodes[0].pid.unwrap()).unwrap();
    let height = cluster.get_client(0).get_status().unwrap().height;
    println!("{request_count} answered requests, {} blocks, peak {peak_memory_kib} KiB", height - status.height);
    assert!(peak_memory_kib < MAX_MEMORY_KIB, "the node's memory peaked at {peak_memory_kib} KiB");
}

#[test]
fn pages_of_notes_for_every_connection_stay_within_the_memory() {
    let cluster = TestCluster::start_with(4, Catalog::create_sample(), &ClusterOptions::new(PROGRAM.into(), 0.1, 1.0));
    let node = &cluster.manifest().nodes[0];
    let connect = || TcpStream::connect(node.url.trim_start_matches("http://")).unwrap();
    let send_request = |connection: &mut TcpStream, method: &str, body: &str| {
        let headers = format!("Host: node\r\nAuthorization: Bearer {}\r\nContent-Length: {}", node.token, body.len());
        connection.write_all(format!("{method} /v1/notes HTTP/1.1\r\n{headers}\r\n\r\n{body}").as_bytes()).unwrap();
    };
    let is_success = |mut connection: TcpStream| {
        let mut status_line = [0; 12];
        connection.read_exact(&mut status_line).unwrap();
        status_line.ends_with(b"200")
    };
    for _ in 0..32 {
        let mut connection = connect();
        send_request(&mut connection, "POST", &json!({"text": "x".repeat(16_000)}).to_string());
        assert!(is_success(connection));
    }
    let mut connections = Vec::from_iter((0..500).map(|_| connect()));
    connections.iter_mut().for_each(|connection| send_request(connection, "GET", ""));
    assert!(connections.into_iter().map(is_success).filter(|&is_success| is_success).count() > 0);
    let peak_memory_kib = fixture::read_peak_memory_kib(node.pid.unwrap()).unwrap();
    assert!(peak_memory_kib < MAX_MEMORY_KIB, "the node's memory peaked at {peak_memory_kib} KiB");
}
