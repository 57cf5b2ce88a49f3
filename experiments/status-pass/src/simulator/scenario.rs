//! Reads the files that the scenario generator writes.

use std::collections::HashMap;
use std::path::Path;

use status_pass::config::{NEVER_US, NODE_COUNT};
use status_pass::node_set::NodeSet;
use status_pass::random::Random;

#[derive(Clone, Copy, PartialEq)]
pub enum LossModel {
    Independent,
    Burst,
    Common,
}

#[derive(Clone)]
pub struct Fault {
    pub at_us: i64,
    pub until_us: i64,
    pub kind: String,
    pub strategy: String,
    /// Empty until `at_us` if the fault names the proposer.
    pub nodes: Vec<usize>,
    pub airtime_share: f64,
    pub period_us: Option<i64>,
    pub snapshot_us: i64,
}

#[derive(Clone, Copy)]
pub struct Row {
    pub submit_us: i64,
    pub row_bytes: f64,
    pub commit_us: Option<i64>,
}

pub struct Scenario {
    pub duration_us: i64,
    pub measure_from_us: i64,
    pub loss: f64,
    pub loss_model: LossModel,
    pub is_valley: bool,
    pub faults: Vec<Fault>,
    /// Indexed by depot, then by sequence number.
    pub rows: Vec<Vec<Row>>,
    pub excluded_depots: NodeSet,
}

impl Scenario {
    pub fn load(directory: &Path) -> Self {
        let read_file = |name| {
            std::fs::read_to_string(directory.join(name))
                .unwrap_or_else(|error| panic!("cannot read {name} in {directory:?}: {error}"))
        };
        let text = read_file("scenario.toml");
        let tables: Vec<HashMap<&str, &str>> = text
            .split("\n\n")
            .map(|table| {
                table
                    .lines()
                    .filter_map(|line| line.split_once(" = "))
                    .map(|(key, value)| (key, value.trim_matches('"')))
                    .collect()
            })
            .collect();
        assert_eq!(tables[0]["node_count"], "150", "node_count must be 150");
        let parse_us = |seconds: &str| (parse_number(seconds) * 1e6) as i64;
        let faults = tables.iter().filter(|table| table.contains_key("at_s")).map(|table| Fault {
            at_us: parse_us(table["at_s"]),
            until_us: table.get("until_s").map_or(NEVER_US, |value| parse_us(value)),
            kind: table["kind"].into(),
            strategy: table.get("strategy").unwrap_or(&"silent").to_string(),
            nodes: parse_integers(table["nodes"]),
            airtime_share: table.get("airtime_share").map_or(0.0, |value| parse_number(value)),
            period_us: table.get("period_ms").map(|value| parse_us(value) / 1000),
            snapshot_us: table.get("snapshot_at_s").map_or(NEVER_US, |value| parse_us(value)),
        });
        let faults: Vec<Fault> = faults.collect();
        let limits = read_file("limits.json");
        Self {
            duration_us: parse_us(tables[0]["duration_s"]),
            measure_from_us: parse_integers(&limits)[0] as i64 * 1_000_000,
            loss: parse_number(tables[1]["loss"]),
            loss_model: match tables[1]["loss_model"] {
                "independent" => LossModel::Independent,
                "burst" => LossModel::Burst,
                "common" => LossModel::Common,
                name => panic!("unknown loss_model {name}"),
            },
            is_valley: tables[1]["topology"] == "valley",
            faults,
            rows: parse_workload(&read_file("workload.csv")),
            excluded_depots: limits
                .split_once("excluded_depots")
                .map_or(Vec::new(), |(_, list)| parse_integers(list))
                .into_iter()
                .collect(),
        }
    }

    pub fn add_outage(&mut self, node_count: usize) {
        let faulty_nodes: NodeSet = self.faults.iter().flat_map(|fault| fault.nodes.iter().copied()).collect();
        self.faults.push(Fault {
            at_us: 200_000_000,
            until_us: 260_000_000,
            kind: "crash".into(),
            strategy: String::new(),
            nodes: (NodeSet::all() - faulty_nodes).iter().take(node_count).collect(),
            airtime_share: 0.0,
            period_us: None,
            snapshot_us: NEVER_US,
        });
    }

    /// Replaces the last fault's nodes by the first candidates of the epochs after it, as `chain_id` orders them.
    pub fn corrupt_successors(&mut self, chain_id: u64, epoch_us: i64) {
        let fault = self.faults.last_mut().expect("successors=1 needs a scenario with a fault");
        let mut nodes = NodeSet::default();
        for epoch in fault.at_us / epoch_us.. {
            if nodes.len() == fault.nodes.len() {
                break;
            }
            nodes.insert(Random::new(chain_id, epoch as u64 + 1).shuffle_items(0..NODE_COUNT)[0]);
        }
        fault.nodes = nodes.iter().collect();
    }

    /// Delays every event, so that faults at round times do not always start with an epoch.
    pub fn shift_times(&mut self, offset_us: i64) {
        let fault_times =
            self.faults.iter_mut().flat_map(|fault| [&mut fault.at_us, &mut fault.until_us, &mut fault.snapshot_us]);
        let row_times = self.rows.iter_mut().flatten().map(|row| &mut row.submit_us);
        let times = fault_times.chain(row_times).chain([&mut self.duration_us, &mut self.measure_from_us]);
        times.for_each(|time_us| *time_us += offset_us);
    }
}

fn parse_number(text: &str) -> f64 {
    text.parse().unwrap_or_else(|_| panic!("{text:?} is not a number"))
}

fn parse_integers(text: &str) -> Vec<usize> {
    text.split(|character: char| !character.is_ascii_digit()).filter_map(|digits| digits.parse().ok()).collect()
}

/// A row costs 4.1 bytes if all cards are below 200,000. Otherwise it costs 6, or 2.5 after a row with the same card.
fn parse_workload(text: &str) -> Vec<Vec<Row>> {
    let records: Vec<Vec<&str>> = text.lines().skip(1).map(|line| line.split(',').collect()).collect();
    let has_long_cards = records.iter().any(|record| record[5].parse().is_ok_and(|card: u64| card >= 200_000));
    let mut rows = vec![Vec::<Row>::new(); NODE_COUNT];
    let mut previous_cards = [""; NODE_COUNT];
    for record in &records {
        let (depot, card) = (parse_number(record[1]) as usize, record[5]);
        let is_same_card = !card.is_empty() && previous_cards[depot] == card;
        previous_cards[depot] = card;
        let row_bytes = match (has_long_cards, is_same_card) {
            (false, _) => 4.1,
            (true, true) => 2.5,
            (true, false) => 6.0,
        };
        rows[depot].push(Row { submit_us: parse_number(record[0]) as i64 * 1000, row_bytes, commit_us: None });
    }
    rows
}
