//! `import`, `export`, `report`, `verify`, `restore` and `admin`, on real processes.

mod approvals;
mod commands;
mod coordinators;
mod deployment;
mod export;
#[path = "../fixture/mod.rs"]
mod fixture;
mod host;
mod imports;
mod month;
mod offline_counter;
mod proposals;
mod registration;
mod story;
mod waves;

use std::fs;
use std::process::Output;

use fixture::{TestCluster, create_command, expect_failure, expect_success};
use serde_json::Value;

impl TestCluster {
    /// Proposes and authorizes `change`, and returns the height of its commit.
    pub fn apply_operation(&self, name: &str, change: &str) -> u64 {
        expect_success(self.run_command_line(0, &format!("admin propose {change} --output {name}.json")));
        self.authorize_proposal(name)
    }

    /// Signs `NAME.json` offline, checks that one officer is not enough, and submits it twice.
    pub fn authorize_proposal(&self, name: &str) -> u64 {
        for officer in [0, 2] {
            let secret_key = self.manifest().officer_keys[officer].display();
            expect_success(
                self.run_offline(&format!(
                    "admin sign {name}.json --secret-key {secret_key} --output {name}.{officer}"
                )),
            );
        }
        expect_failure(
            self.run_command_line(0, &format!("admin submit {name}.json {name}.0 {name}.0")),
            "the threshold is 2",
        );
        let command_line = format!("admin submit {name}.json {name}.0 {name}.2 --json");
        let results = expect_success(self.run_command_line(0, &command_line));
        assert_eq!(expect_success(self.run_command_line(0, &command_line)), results);
        serde_json::from_str::<Value>(&results).unwrap()[0]["height"].as_u64().unwrap()
    }

    pub fn write_file(&self, file_name: &str, text: &str) {
        fs::write(self.get_path(file_name), text).unwrap();
    }

    pub fn run_command_line(&self, node_index: u16, command_line: &str) -> Output {
        self.run_command(node_index, &command_line.split_whitespace().collect::<Vec<_>>())
    }

    pub fn run_offline(&self, command_line: &str) -> Output {
        create_command(&self.get_path("")).args(command_line.split_whitespace()).output().unwrap()
    }
}
