//! Reads the files that the scenario generator writes.

use std::collections::HashMap;
use std::path::Path;

use crate::node_set::NodeSet;
use crate::row_codec::{CardFormat, KINDS, Row};
use crate::wire::NODE_COUNT;

const KIND_NAMES: [&str; 5] = ["issue", "transfer", "confirm", "receive", "write_off"];

#[derive(Clone, Copy, PartialEq)]
pub enum LossModel {
    Independent,
    Burst,
    Common,
}

pub struct Scenario {
    pub seed: u64,
    pub duration_us: i64,
    pub loss: f64,
    pub loss_model: LossModel,
    pub is_valley: bool,
    pub faulty_nodes: NodeSet,
    pub fault_start_us: i64,
    /// Indexed by depot, then by sequence number.
    pub rows: Vec<Vec<Row>>,
    /// Indexed like `rows`.
    pub submit_times_us: Vec<Vec<i64>>,
    /// From the first submission to the last.
    pub load_period_us: std::ops::Range<i64>,
    /// The depots above the guaranteed rate, to which the latency limit under spam does not apply.
    pub excluded_depots: NodeSet,
}

impl Scenario {
    /// The name of `directory` must end in `-SEED`.
    pub fn load(directory: &str, card_format: CardFormat) -> Self {
        let read_file = |name| {
            std::fs::read_to_string(Path::new(directory).join(name))
                .unwrap_or_else(|error| panic!("cannot read {name} in {directory}: {error}"))
        };
        let (text, limits) = (read_file("scenario.toml"), read_file("limits.json"));
        let list_values = |key: &str| -> Vec<&str> {
            text.lines()
                .filter_map(|line| Some(line.strip_prefix(key)?.strip_prefix(" = ")?.trim_matches('"')))
                .collect()
        };
        let list_integers = |key: &str| parse_integers(&list_values(key).join(" "));
        assert_eq!(list_integers("node_count"), [NODE_COUNT], "node_count must be {NODE_COUNT}");
        assert!(
            matches!(list_values("kind")[..], [] | ["byzantine"]),
            "only one fault, of kind byzantine, is supported"
        );
        let mut scenario = Self {
            seed: *parse_integers(directory).last().expect("directory must end in -SEED") as u64,
            duration_us: list_integers("duration_s")[0] as i64 * 1_000_000,
            loss: list_values("loss")[0].parse().expect("loss must be a number"),
            loss_model: match list_values("loss_model")[0] {
                "independent" => LossModel::Independent,
                "burst" => LossModel::Burst,
                "common" => LossModel::Common,
                name => panic!("unknown loss_model {name}"),
            },
            is_valley: list_values("topology") == ["valley"],
            faulty_nodes: list_integers("nodes").into_iter().collect(),
            fault_start_us: list_integers("at_s").first().map_or(0, |&at_s| at_s as i64 * 1_000_000),
            rows: vec![Vec::new(); NODE_COUNT],
            submit_times_us: vec![Vec::new(); NODE_COUNT],
            load_period_us: 0..0,
            excluded_depots: parse_integers(limits.split_once("excluded_depots").map_or("", |parts| parts.1))
                .into_iter()
                .collect(),
        };
        scenario.parse_workload(&read_file("workload.csv"), &list_values("code"), card_format);
        scenario
    }

    fn parse_workload(&mut self, text: &str, item_codes: &[&str], card_format: CardFormat) {
        // Every index costs log2(REGISTER_SIZE) bits, so the register's order does not affect sizes.
        let mut register = HashMap::new();
        for line in text.lines().skip(1) {
            let fields: Vec<&str> = line.split(',').collect();
            let parse_field = |index: usize| -> u32 {
                fields[index].parse().unwrap_or_else(|_| panic!("field {index} of {line:?} is not an integer"))
            };
            let find_field = |index: usize, names: &[&str]| {
                let position = names.iter().position(|&name| name == fields[index]);
                position.unwrap_or_else(|| panic!("field {index} of {line:?} is not one of {names:?}"))
            };
            let next_index = register.len() as u32;
            let party = match (fields[5], fields[6]) {
                ("", "") => 0,
                ("", _) => parse_field(6),
                _ if card_format == CardFormat::Raw => parse_field(5),
                _ => *register.entry(parse_field(5)).or_insert(next_index),
            };
            let (kind, item) = (KINDS[find_field(2, &KIND_NAMES)], find_field(3, item_codes) as u16);
            let depot = parse_field(1) as usize;
            self.rows[depot].push(Row { kind, item, quantity: parse_field(4), party });
            self.submit_times_us[depot].push(i64::from(parse_field(0)) * 1000);
        }
        let times_us = self.submit_times_us.iter().flatten().copied();
        self.load_period_us = times_us.clone().min().unwrap_or(0)..times_us.max().unwrap_or(self.duration_us);
    }
}

fn parse_integers(text: &str) -> Vec<usize> {
    text.split(|character: char| !character.is_ascii_digit()).filter_map(|digits| digits.parse().ok()).collect()
}
