//! Four depots that are deployed with the commands of `docs/deployment.md`.

use std::fs;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::Output;
use std::sync::Mutex;

use serde_json::Value;
use slotledger_client::Client;
use slotledger_cluster::find_free_addresses;
use tempfile::TempDir;

use crate::fixture::{BackgroundProcess, create_command, expect_success, reserve_medium_address, wait_until};

pub const DEPOT_COUNT: usize = 4;
pub const CLERK: &str = "Amina";
pub const SUPERVISOR: &str = "Bao";
/// A command without a terminal prints this after a question.
const QUESTION_MARKER: &str = "Repeat the command with the options";

pub struct Deployment {
    nodes: Vec<Option<BackgroundProcess>>,
    medium: Option<BackgroundProcess>,
    addresses: Vec<SocketAddr>,
    directory: TempDir,
    /// The error output of each command that has met a question.
    pub questions: Mutex<Vec<String>>,
}

impl Deployment {
    /// Starts a ledger on `start_date` with the households in the workbook `register`.
    pub fn start(start_date: &str, register: &[u8]) -> Self {
        Self::start_with_register(start_date, "register.xlsx", register)
    }

    /// As [`Self::start`], with a `register` in the format that `file_name` implies.
    pub fn start_with_register(start_date: &str, file_name: &str, register: &[u8]) -> Self {
        let (directory, addresses) = (tempfile::tempdir().unwrap(), find_free_addresses(DEPOT_COUNT).unwrap());
        let nodes = (0..DEPOT_COUNT).map(|_| None).collect();
        let mut deployment = Self { nodes, medium: None, addresses, directory, questions: Mutex::default() };
        let run = |command_line: &str| expect_success(deployment.run_offline(command_line));
        deployment.write_file("catalog.toml", include_str!("../data/cooperative.toml"));
        deployment.write_file(file_name, register);
        for stem in ["officer", "0/node", "1/node", "2/node", "3/node"] {
            run(&format!("keygen --output {stem}"));
        }
        run(&format!(
            "genesis create --catalog catalog.toml --register {file_name} --ignore-other-columns --officers officer.pub --threshold 1 \
             --start-date {start_date} --output . --depots 0/node.pub 1/node.pub 2/node.pub 3/node.pub"
        ));
        let medium_address = reserve_medium_address();
        deployment
            .write_file("medium.toml", format!("listen_address = '{medium_address}'\nnode_count = {DEPOT_COUNT}\n"));
        let medium = deployment.start_process("medium --config medium.toml");
        for (depot, address) in deployment.addresses.iter().enumerate() {
            run(&format!(
                "genesis join --genesis genesis.json --link-keys link-keys.json --secret-key {depot}/node.key \
                 --medium-address {medium_address} --listen-address {address} --output {depot}"
            ));
            for (user, role) in [(CLERK, "clerk"), (SUPERVISOR, "supervisor")] {
                let token = run(&format!("token add {user} --role {role} --config {depot}/node.toml"));
                deployment.write_file(&format!("{depot}/{user}.token"), token);
            }
        }
        deployment.medium = Some(medium);
        deployment.start_nodes();
        deployment
    }

    /// Starts the nodes that are stopped, and waits until all are ready.
    pub fn start_nodes(&mut self) {
        for depot in 0..DEPOT_COUNT {
            if self.nodes[depot].is_none() {
                self.start_node(depot);
            }
        }
        (0..DEPOT_COUNT).for_each(|depot| self.wait_for_readiness(depot, true));
    }

    pub fn start_node(&mut self, depot: usize) {
        self.nodes[depot] = Some(self.start_process(&format!("node --config {depot}/node.toml")));
    }

    pub fn get_path(&self, file_name: &str) -> PathBuf {
        self.directory.path().join(file_name)
    }

    pub fn get_pid(&self, depot: usize) -> u32 {
        self.nodes[depot].as_ref().unwrap().get_pid()
    }

    pub fn stop_node(&mut self, depot: usize) {
        self.nodes[depot] = None;
    }

    pub fn wait_for_readiness(&self, depot: usize, is_ready: bool) {
        let check_status = || self.run_command(depot, CLERK, "status --check").status.success();
        wait_until(&format!("readiness of depot {depot} is {is_ready}"), || (check_status() == is_ready).then_some(()));
    }

    pub fn write_file(&self, file_name: &str, content: impl AsRef<[u8]>) {
        fs::write(self.directory.path().join(file_name), content).unwrap();
    }

    pub fn run_offline(&self, command_line: &str) -> Output {
        let output = create_command(self.directory.path()).args(command_line.split_whitespace()).output().unwrap();
        let message = String::from_utf8_lossy(&output.stderr).into_owned();
        self.questions.lock().unwrap().extend(message.contains(QUESTION_MARKER).then_some(message));
        output
    }

    pub fn connect(&self, depot: usize, user: &str) -> Client {
        let token = fs::read_to_string(self.directory.path().join(format!("{depot}/{user}.token"))).unwrap();
        Client::new(&format!("http://{}", self.addresses[depot]), token.trim()).unwrap()
    }

    /// States `date` at every depot, in place of their wall clocks, and waits until the ledger has it.
    pub fn set_today(&self, date: &str) {
        for depot in 0..DEPOT_COUNT {
            expect_success(self.run_command(depot, SUPERVISOR, &format!("date set {date} 08:00")));
        }
        for client in (0..DEPOT_COUNT).map(|depot| self.connect(depot, CLERK)) {
            let has_date = || (client.get_status().ok()?.date.to_string() == date).then_some(());
            wait_until(&format!("the ledger's date is {date}"), has_date);
        }
    }

    /// Runs a command with `user`'s token at `depot`.
    pub fn run_command(&self, depot: usize, user: &str, command_line: &str) -> Output {
        let token = fs::read_to_string(self.directory.path().join(format!("{depot}/{user}.token"))).unwrap();
        self.run_offline(&format!("{command_line} --url http://{} --token {token}", self.addresses[depot]))
    }

    /// Submits an entry that must apply, and returns its sequence number.
    #[track_caller]
    pub fn submit_entry(&self, depot: usize, user: &str, arguments: &str) -> u64 {
        let reply = expect_success(self.run_command(depot, user, &format!("submit {arguments} --json")));
        serde_json::from_str::<Value>(&reply).unwrap()["sequence"].as_u64().unwrap()
    }

    pub fn import_file(&self, depot: usize, user: &str, file_name: &str, content: impl AsRef<[u8]>) -> Output {
        self.write_file(file_name, content);
        self.run_command(depot, user, &format!("import {file_name} --source-by name"))
    }

    /// Proposes, signs and submits an operation.
    pub fn apply_operation(&self, operation: &str) {
        let name = operation.replace(' ', "_");
        expect_success(self.run_command(0, SUPERVISOR, &format!("admin propose {operation} --output {name}.json")));
        expect_success(
            self.run_offline(&format!("admin sign {name}.json --secret-key officer.key --output {name}.sig")),
        );
        expect_success(self.run_command(0, SUPERVISOR, &format!("admin submit {name}.json {name}.sig")));
    }

    fn start_process(&self, command_line: &str) -> BackgroundProcess {
        BackgroundProcess::start(create_command(self.directory.path()).args(command_line.split(' ')))
    }
}
