//! Keys, configurations, hand-built chains and in-process nodes.

use std::convert::Infallible;
use std::fs::{self, File};
use std::io::Write;
use std::net::{SocketAddr, UdpSocket};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use serde_json::Value;
use slotledger_crypto::{Aggregate, NodeIndex, NodeSet, Scheme, SecretKey};
use slotledger_ledger::{
    Batch, Block, Catalog, Certificate, CertifiedBlock, EncodedEntry, EntryRequest, Genesis, GenesisParameters, Ledger,
    Operation, Proposal, ProvenKey, get_finalize_message,
};
use tempfile::TempDir;
use tokio::sync::oneshot;

use crate::{Config, Limits, NodeError, NullInterceptor, RestoreError, RestoreSummary, Role, Server, Token};

pub const NODE_COUNT: NodeIndex = 4;
pub const SUPERVISOR: &str = "supervisor-token-0";
pub const CLERK: &str = "clerk-token-000000";
pub const AUDITOR: &str = "auditor-token-0000";
const OFFICER_KEY_INDEX: u16 = 1000;
const TIMEOUT: Duration = Duration::from_secs(180);

pub fn create_key(index: u16) -> SecretKey {
    let mut seed = [7; 32];
    seed[..2].copy_from_slice(&index.to_le_bytes());
    SecretKey::from_seed(&seed)
}

pub fn create_parameters(node_count: NodeIndex) -> GenesisParameters {
    let node_keys = Vec::from_iter((0..node_count).map(|index| ProvenKey::new(&create_key(index))));
    GenesisParameters {
        catalog: Catalog::create_sample(),
        ..GenesisParameters::from_proven_keys(&node_keys, &[ProvenKey::new(&create_key(OFFICER_KEY_INDEX))], 1)
    }
}

pub fn write_secret_file(path: &Path, content: &str) {
    let mut file = File::options().write(true).create(true).truncate(true).mode(0o600).open(path).unwrap();
    file.write_all(content.as_bytes()).unwrap();
}

/// Writes the files of node `index` into `directory` and loads its configuration.
pub fn create_config(directory: &Path, genesis: &Genesis, index: NodeIndex, medium_address: SocketAddr) -> Config {
    fs::create_dir_all(directory).unwrap();
    fs::write(directory.join("genesis.json"), serde_json::to_vec(genesis).unwrap()).unwrap();
    write_secret_file(&directory.join("secret.key"), &hex::encode(create_key(index).to_bytes()));
    write_secret_file(&directory.join("link.key"), &hex::encode([9; 16]));
    let holders =
        [("sara", Role::Supervisor, SUPERVISOR), ("carl", Role::Clerk, CLERK), ("ada", Role::Auditor, AUDITOR)];
    let config = Config {
        index,
        genesis_file: "genesis.json".into(),
        secret_key_file: "secret.key".into(),
        link_key_file: "link.key".into(),
        data_dir: "data".into(),
        listen_address: ([127, 0, 0, 1], 0).into(),
        allow_clear_text: false,
        medium_address: Some(medium_address.to_string()),
        sx1262: None,
        radio: Default::default(),
        commit_log_file: None,
        tls: None,
        has_clock_chip: None,
        options: Default::default(),
        limits: Limits::default(),
        source_path: None,
        tokens: holders.map(|(name, role, token)| Token { name: name.into(), role, token: token.into() }).into(),
    };
    write_secret_file(&directory.join("node.toml"), &toml::to_string(&config).unwrap());
    Config::load(&directory.join("node.toml")).unwrap()
}

/// The files of depot 1 of a chain whose blocks the test builds. Its medium never answers.
pub struct Depot {
    pub directory: TempDir,
    pub config: Config,
    pub genesis: Genesis,
    pub ledger: Ledger,
    pub blocks: Vec<CertifiedBlock>,
    _silent_medium: UdpSocket,
}

impl Depot {
    pub fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let genesis = Genesis::from_parameters(create_parameters(NODE_COUNT)).unwrap();
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        let config = create_config(directory.path(), &genesis, 1, socket.local_addr().unwrap());
        Self { directory, config, ledger: Ledger::new(&genesis), genesis, blocks: Vec::new(), _silent_medium: socket }
    }

    pub fn encode_entry(&self, request: Value) -> EncodedEntry {
        serde_json::from_value::<EntryRequest>(request).unwrap().resolve(self.ledger.catalog()).unwrap()
    }

    pub fn encode_operation(&self, operation: Operation) -> Vec<EncodedEntry> {
        let requests = sign_operation(&self.ledger, operation);
        requests.iter().map(|request| request.resolve(self.ledger.catalog()).unwrap()).collect()
    }

    /// Extends the chain, but not the data directory, by a block that every node signs.
    pub fn append_block(&mut self, batches: Vec<(NodeIndex, Vec<EncodedEntry>)>) {
        let batches = batches.into_iter().map(|(depot, entries)| Batch { depot, entries }).collect();
        let block = Block { height: self.ledger.height() + 1, batches };
        let execution = self.ledger.execute(&block).unwrap();
        let (block_hash, state_root) = (execution.block_hash, execution.state_root);
        let message = get_finalize_message(&self.ledger.chain_id(), block.height, 0, &block_hash, &state_root);
        let scheme = Scheme::bls();
        let signatures: Vec<_> = (0..NODE_COUNT).map(|index| scheme.sign(&create_key(index), &message)).collect();
        let aggregate =
            Aggregate { signers: NodeSet::full(NODE_COUNT.into()), signature: scheme.add(&signatures).unwrap() };
        self.blocks.push(CertifiedBlock {
            block,
            block_hash,
            state_root,
            certificate: Certificate { round: 0, child_hash: None, aggregate },
        });
        self.ledger.apply(execution);
    }

    /// Appends three blocks: an issue here and an excessive one at depot 2, nothing, and a change of the committee.
    pub fn append_sample_blocks(&mut self) {
        let entry = self.encode_entry(create_issue(30));
        self.append_block(vec![(1, vec![entry.clone()]), (2, vec![entry])]);
        self.append_block(Vec::new());
        self.append_block(vec![(3, self.encode_operation(Operation::SetWeight { depot: 2, weight: 5 }))]);
    }

    pub fn restore_blocks(&self) -> Result<RestoreSummary, RestoreError<Infallible>> {
        crate::restore(&self.config, self.blocks.iter().cloned().map(Ok))
    }
}

/// Returns the requests of `operation` as the next one after `ledger`, signed by the officer.
pub fn sign_operation(ledger: &Ledger, operation: Operation) -> Vec<EntryRequest> {
    sign_operation_with_nonce(ledger, ledger.get_admin_view().next_nonce, operation)
}

pub fn sign_operation_with_nonce(ledger: &Ledger, nonce: u64, operation: Operation) -> Vec<EntryRequest> {
    sign_proposal(ledger, Proposal { nonce, effective_height: 0, operation })
}

pub fn sign_proposal(ledger: &Ledger, proposal: Proposal) -> Vec<EntryRequest> {
    let (chain_id, admin) = (ledger.chain_id(), ledger.get_admin_view());
    let officer = create_key(OFFICER_KEY_INDEX);
    let signatures = [(officer.public_key(), Scheme::bls().sign(&officer, &proposal.get_message(&chain_id)))];
    proposal.attach_signatures(&chain_id, &admin.officers, &signatures).unwrap().to_requests().unwrap()
}

pub fn create_issue(quantity: u64) -> Value {
    serde_json::json!({"kind": "issue", "item": "rice", "quantity": quantity, "household": 17})
}

/// A node that runs on threads of the test's process.
pub struct RunningNode {
    pub address: SocketAddr,
    /// The value of the header `Slotledger-Depot` in each request.
    pub stated_depot: Option<String>,
    agent: ureq::Agent,
    /// Dropping it stops the node.
    stop_sender: oneshot::Sender<()>,
    thread: JoinHandle<Result<(), NodeError>>,
}

pub struct Reply {
    pub status: u16,
    pub headers: ureq::http::HeaderMap,
    pub bytes: Vec<u8>,
    /// Null if the body is not JSON.
    pub json: Value,
}

impl RunningNode {
    pub fn start(config: &Config) -> Self {
        let server = Server::open(config.clone()).unwrap();
        let address = server.local_address();
        let (stop_sender, stop_receiver) = oneshot::channel();
        let shutdown = async { stop_receiver.await.or(Ok(())) };
        let connector =
            slotledger_medium::UdpConnector::new(config.medium_address.as_ref().unwrap(), config.index, config.radio);
        let thread = thread::spawn(move || server.run_until(&connector, Box::new(NullInterceptor), shutdown));
        let agent = ureq::Agent::config_builder().http_status_as_error(false).proxy(None).build().new_agent();
        Self { address, stated_depot: Some(config.index.to_string()), agent, stop_sender, thread }
    }

    pub fn stop_node(self) {
        drop(self.stop_sender);
        self.thread.join().unwrap().unwrap();
    }

    pub fn wait_for_failure(self) -> NodeError {
        wait_until(|| self.thread.is_finished());
        self.thread.join().unwrap().unwrap_err()
    }

    pub fn wait_until_ready(&self) {
        wait_until(|| self.send_get("/v1/status").json["state"] == "ready");
    }

    pub fn send_get(&self, path: &str) -> Reply {
        self.send_request("GET", path, AUDITOR, "")
    }

    pub fn send_request(&self, method: &str, path: &str, token: &str, body: &str) -> Reply {
        let request = ureq::http::Request::builder()
            .method(method)
            .uri(format!("http://{}{path}", self.address))
            .header("Authorization", format!("Bearer {token}"));
        let request =
            self.stated_depot.iter().fold(request, |request, depot| request.header("Slotledger-Depot", depot));
        let (parts, mut body) = self.agent.run(request.body(body).unwrap()).unwrap().into_parts();
        let bytes = body.read_to_vec().unwrap();
        let json = serde_json::from_slice(&bytes).unwrap_or_default();
        Reply { status: parts.status.as_u16(), headers: parts.headers, bytes, json }
    }
}

impl Reply {
    #[track_caller]
    pub fn assert_problem(&self, status: u16, expected_detail: &str) {
        assert_eq!((self.status, &self.json["status"]), (status, &status.into()), "{}", self.json);
        assert_eq!(self.headers["content-type"], "application/problem+json");
        assert!(self.json["detail"].as_str().unwrap().contains(expected_detail), "{}", self.json);
    }
}

#[track_caller]
pub fn wait_until(condition: impl Fn() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < TIMEOUT, "the condition was false for {TIMEOUT:?}");
        thread::sleep(Duration::from_millis(20));
    }
}

pub fn copy_directory(source: &Path, destination: &Path) {
    fs::create_dir_all(destination).unwrap();
    for file in fs::read_dir(source).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), destination.join(file.file_name())).unwrap();
    }
}

#[track_caller]
pub fn assert_error_contains<T>(result: Result<T, impl ToString>, expected: &str) {
    let message = result.err().expect("expected an error").to_string();
    assert!(message.contains(expected), "{message:?} does not contain {expected:?}");
}
