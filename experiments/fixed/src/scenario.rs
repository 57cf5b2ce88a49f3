//! Reads the files that the scenario generator writes.

use std::collections::HashMap;
use std::path::Path;

use crate::config::{Config, NODE_COUNT};
use crate::node_set::NodeSet;

#[derive(Clone, Copy, PartialEq)]
pub enum LossModel {
    Independent,
    Burst,
    Common,
}

/// The ways in which a node deviates. The default value is an honest node.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Strategy {
    pub is_hostile: bool,
    /// Sends no valid frame.
    pub is_silent: bool,
    /// Signs two versions of each batch and block, each for half of the nodes.
    pub equivocates: bool,
    /// Omits the victims as proposer and relay, and delivers no frame to them.
    pub censors: bool,
    /// Claims an endless backlog, fills every window and casts 60% of its votes.
    pub spams: bool,
    /// Sends wrong symbols, aggregates, and false requests for itself and others.
    pub pollutes: bool,
    /// Claims the largest lag, and sends wrong history symbols.
    pub fakes_lag: bool,
    /// Never votes in public and relays nothing. As proposer, leaves its block just short of a quorum, and then
    /// the coalition shows the notarization to three honest nodes.
    pub withholds: bool,
    /// Delivers its batches only to the proposer, and its wrong symbols only to laggards.
    pub hides_frames: bool,
    /// Requests the smallest window in every round and leaves it unused.
    pub wastes_windows: bool,
    /// As proposer, skips the latest notarized block.
    pub forks: bool,
    /// As proposer, omits every honest batch from a block that is otherwise valid.
    pub omits_all: bool,
    /// Requests a window and leaves it unused until the request is overdue.
    pub complains: bool,
}

impl Strategy {
    /// Parses strategy names joined by `+`.
    pub fn parse(names: &str) -> Self {
        let mut strategy = Self { is_hostile: true, ..Self::default() };
        for name in names.replace("all", "equivocate+censor+spam+garbage+withhold+hide+fork+omit").split('+') {
            match name {
                "silent" | "replay" => strategy.is_silent = true,
                "equivocate" => strategy.equivocates = true,
                "censor" => strategy.censors = true,
                "spam" => strategy.spams = true,
                "garbage" => (strategy.pollutes, strategy.fakes_lag) = (true, true),
                "false_lag" => strategy.fakes_lag = true,
                "withhold" => strategy.withholds = true,
                "hide" => strategy.hides_frames = true,
                "waste" => strategy.wastes_windows = true,
                "fork" => strategy.forks = true,
                "complain" => strategy.complains = true,
                "omit" => strategy.omits_all = true,
                "time_lie" => {}
                _ => panic!("unknown strategy {name}"),
            }
        }
        strategy
    }
}

const MIXED_STRATEGIES: [&str; 8] =
    ["silent", "equivocate", "censor", "spam", "garbage", "withhold", "time_lie", "replay"];

#[derive(Clone)]
pub struct Fault {
    pub at_us: i64,
    pub until_us: i64,
    pub kind: String,
    pub strategy: String,
    /// Empty until `at_us` if the fault names the proposer.
    pub nodes: Vec<usize>,
    pub airtime_share: f64,
}

impl Fault {
    pub fn get_strategy(&self, index: usize) -> Strategy {
        Strategy::parse(if self.strategy == "mixed" { MIXED_STRATEGIES[index % 8] } else { &self.strategy })
    }
}

#[derive(Clone, Copy)]
pub struct Row {
    pub submit_us: i64,
    /// The encoded size of this row and all earlier rows of its depot, in bytes.
    pub end_offset: f64,
    pub accept_us: Option<i64>,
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

pub const NEVER_US: i64 = 1 << 50;

impl Scenario {
    pub fn load(directory: &Path, config: &Config) -> Self {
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
        });
        let mut faults: Vec<Fault> = faults.collect();
        if let Some(strategy) = config.extra_strategy.clone() {
            let nodes = (0..NODE_COUNT)
                .filter(|node| faults.iter().all(|fault| !fault.nodes.contains(node)))
                .take(22)
                .collect();
            faults.push(Fault {
                at_us: 0,
                until_us: NEVER_US,
                kind: "byzantine".into(),
                strategy,
                nodes,
                airtime_share: 0.0,
            });
        }
        let limits = read_file("limits.json");
        Self {
            duration_us: parse_us(tables[0]["duration_s"]),
            measure_from_us: parse_integers(&limits)[0] as i64 * 1_000_000,
            loss: parse_number(tables[1]["loss"]),
            loss_model: match config.loss_model.as_deref().unwrap_or(tables[1]["loss_model"]) {
                "independent" => LossModel::Independent,
                "burst" => LossModel::Burst,
                "common" => LossModel::Common,
                name => panic!("unknown loss_model {name}"),
            },
            is_valley: tables[1]["topology"] == "valley",
            faults,
            rows: parse_workload(&read_file("workload.csv"), config.load_divisor),
            excluded_depots: limits
                .split_once("excluded_depots")
                .map_or(Vec::new(), |(_, list)| parse_integers(list))
                .into_iter()
                .collect(),
        }
    }

    /// Returns the encoded size of the rows `first_sequence..end_sequence` of `depot`.
    pub fn count_bytes(&self, depot: usize, first_sequence: usize, end_sequence: usize) -> usize {
        let get_offset =
            |sequence: usize| sequence.checked_sub(1).map_or(0.0, |index| self.rows[depot][index].end_offset);
        (get_offset(end_sequence) - get_offset(first_sequence) - 1e-6).ceil().max(0.0) as usize
    }
}

fn parse_number(text: &str) -> f64 {
    text.parse().unwrap_or_else(|_| panic!("{text:?} is not a number"))
}

fn parse_integers(text: &str) -> Vec<usize> {
    text.split(|character: char| !character.is_ascii_digit()).filter_map(|digits| digits.parse().ok()).collect()
}

/// A row costs 4.1 bytes if all cards are below 200,000. Otherwise it costs 6, or 2.5 after a row with the same card.
/// Only rows whose `time_ms` is a multiple of `load_divisor` are kept.
fn parse_workload(text: &str, load_divisor: usize) -> Vec<Vec<Row>> {
    let records: Vec<Vec<&str>> = text.lines().skip(1).map(|line| line.split(',').collect()).collect();
    let has_long_cards = records.iter().any(|record| record[5].parse().is_ok_and(|card: u64| card >= 200_000));
    let mut rows = vec![Vec::<Row>::new(); NODE_COUNT];
    let mut previous_cards = [""; NODE_COUNT];
    for record in records.iter().filter(|record| (parse_number(record[0]) as usize).is_multiple_of(load_divisor)) {
        let (depot, card) = (parse_number(record[1]) as usize, record[5]);
        let is_same_card = !card.is_empty() && previous_cards[depot] == card;
        previous_cards[depot] = card;
        let row_bytes = match (has_long_cards, is_same_card) {
            (false, _) => 4.1,
            (true, true) => 2.5,
            (true, false) => 6.0,
        };
        let end_offset = rows[depot].last().map_or(0.0, |row| row.end_offset) + row_bytes;
        rows[depot].push(Row {
            submit_us: parse_number(record[0]) as i64 * 1000,
            end_offset,
            accept_us: None,
            commit_us: None,
        });
    }
    rows
}
