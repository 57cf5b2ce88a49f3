//! Reads the files that the scenario generator writes.

use std::collections::HashMap;
use std::path::Path;

use certified::block::Offset;
use certified::config::{NEVER_US, NODE_COUNT};
use certified::node_set::NodeSet;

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
    pub snapshot_us: i64,
    pub kind: String,
    pub strategy: String,
    /// Empty until `at_us` if the fault names the proposer.
    pub nodes: Vec<usize>,
}

#[derive(Clone, Copy)]
pub struct Row {
    pub submit_us: i64,
    /// The encoded size of this row and all earlier rows of its depot.
    pub end_offset: Offset,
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
            snapshot_us: table.get("snapshot_at_s").map_or(NEVER_US, |value| parse_us(value)),
            kind: table["kind"].into(),
            strategy: table.get("strategy").unwrap_or(&"silent").to_string(),
            nodes: parse_integers(table["nodes"]),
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
        let row_size = match (has_long_cards, is_same_card) {
            (false, _) => 41,
            (true, true) => 25,
            (true, false) => 60,
        };
        let end_offset = rows[depot].last().map_or(0, |row| row.end_offset) + row_size;
        rows[depot].push(Row { submit_us: parse_number(record[0]) as i64 * 1000, end_offset });
    }
    rows
}
