//! Retries across catalog changes, restarts, lost disks and migrations in a seeded order.

use std::{env, thread};

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rusqlite::Connection;
use serde_json::{Value, json};

use super::cluster::{Cluster, get_today};
use super::concurrency::post_entry;
use super::fixture::Depot;
use super::migration::{VERSION_4_SCHEMAS, convert_to_version};
use crate::Config;

#[derive(Clone, Copy, Debug)]
enum Step {
    ResizePack,
    MoveName,
    Restart,
    LoseDisk,
    /// Gives the database this format version and the content of its release, so that the next start migrates it.
    Migrate(u32),
}

/// A receipt at node 0, as its client remembers it.
struct Receipt {
    id: String,
    retry: Value,
    first_reply: Value,
    has_request_hash: bool,
    is_lost: bool,
}

fn remove_request_hash(config: &Config, id: &str) {
    let connection = Connection::open(config.data_dir.join("ledger.db")).unwrap();
    let query = "SELECT ticket, data FROM submissions WHERE id = ?1";
    let (ticket, mut data): (u64, Vec<u8>) = connection.query_row(query, [id], |row| row.try_into()).unwrap();
    let (_, later_fields) = postcard::take_from_bytes::<slotledger_replica::Submission>(&data).unwrap();
    data.truncate(data.len() - later_fields.len());
    data.extend(crc32fast::hash(&[&ticket.to_le_bytes(), id.as_bytes(), &data].concat()).to_le_bytes());
    connection.execute("UPDATE submissions SET data = ?2 WHERE id = ?1", (id, data)).unwrap();
}

fn play_seed(seed: u64) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut steps = [
        Step::ResizePack,
        Step::ResizePack,
        Step::MoveName,
        Step::Restart,
        Step::LoseDisk,
        Step::Migrate(1),
        Step::Migrate(4),
    ];
    steps.shuffle(&mut rng);
    let (mut cluster, mut receipts) = (Cluster::start(get_today()), Vec::<Receipt>::new());
    cluster.set_item("rice", |item| item.name = Some("Staple".into()));
    let get_total_stock = |cluster: &Cluster| -> u64 {
        let balances = cluster.nodes[0].send_get("/v1/balances?depot=0").json["balances"].take();
        balances.as_array().unwrap().iter().map(|row| row["stock"].as_u64().unwrap()).sum()
    };
    let (mut expected_stock, mut bag_size) = (get_total_stock(&cluster), 25);
    for (index, step) in steps.into_iter().enumerate() {
        let (count, height) = (rng.random_range(1..=2), cluster.nodes[0].send_get("/v1/status").json["height"].take());
        let spellings = [("rice", "bags", bag_size), ("rice", "bags", bag_size), ("Staple", "", 1), ("rice", "kg", 1)];
        let (item, unit, size) = *spellings.choose(&mut rng).unwrap();
        let quantity = format!("{count} {unit}");
        let retry = json!({"kind": "receive", "item": item, "quantity": quantity.trim(), "first_tried_height": height});
        let id = format!("receipt-{index}");
        let first_reply = post_entry(&cluster.nodes[0], &id, retry.clone(), 180).json;
        assert_eq!(first_reply["outcome"], "applied", "seed {seed}, {steps:?}: {first_reply}");
        expected_stock += count * size;
        receipts.push(Receipt { id, retry, first_reply, has_request_hash: true, is_lost: false });

        match step {
            Step::ResizePack => {
                bag_size *= 2;
                cluster.set_item("rice", |item| item.packs = [("bag".into(), bag_size)].into());
            }
            Step::MoveName => {
                cluster.set_item("rice", |item| (item.name, item.packs) = (Some("Grain".into()), [].into()));
                cluster.set_item("beans", |item| item.name = Some("Staple".into()));
            }
            Step::Restart => cluster.restart_first_node(|_| {}),
            Step::LoseDisk => {
                cluster.replace_first_disk();
                receipts.iter_mut().for_each(|receipt| (receipt.is_lost, receipt.has_request_hash) = (true, false));
            }
            Step::Migrate(version) => cluster.restart_first_node(|config| {
                for receipt in receipts.iter_mut().filter(|receipt| receipt.has_request_hash) {
                    remove_request_hash(config, &receipt.id);
                    receipt.has_request_hash = false;
                }
                let mut depot = Depot::new();
                depot.config = config.clone();
                convert_to_version(&depot, version, &VERSION_4_SCHEMAS[..(version as usize).min(3)]);
            }),
        }
        cluster.nodes[0].wait_until_ready();
        for Receipt { id, retry, first_reply, is_lost, .. } in &receipts {
            let reply = post_entry(&cluster.nodes[0], id, retry.clone(), 180).json;
            let get_result = |reply: &Value| json!([reply["outcome"], reply["sequence"], reply["entry"]]);
            let is_right = get_result(&reply) == get_result(first_reply) || *is_lost && reply["status"] == "unknown";
            assert!(is_right, "seed {seed}, {:?}: {retry} got {reply}", &steps[..=index]);
        }
        assert_eq!(get_total_stock(&cluster), expected_stock, "seed {seed}, {:?}", &steps[..=index]);
    }
}

#[test]
fn retry_gets_its_first_result_or_after_a_lost_disk_unknown_and_applies_once() {
    let seed_count = env::var("SLOTLEDGER_RETRY_SEED_COUNT").map_or(2, |text| text.parse().unwrap());
    for seeds in Vec::from_iter(0..seed_count).chunks(8) {
        thread::scope(|scope| seeds.iter().for_each(|&seed| _ = scope.spawn(move || play_seed(seed))));
    }
}
