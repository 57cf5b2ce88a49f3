//! The peak memory of real processes whose ledger has 200,000 printed cards.

mod fixture;

use std::convert::Infallible;
use std::fs::{self, File};
use std::io::BufWriter;
use std::ops::Range;
use std::process::Stdio;

use fixture::{PROGRAM, create_command, wait_until};
use rand::rngs::StdRng;
use rand::seq::index::sample;
use rand::{Rng, SeedableRng};
use slotledger_ceremony::NODE_CONFIG_FILE;
use slotledger_cluster::{Cluster, ClusterDirectory, ClusterOptions};
use slotledger_core_api::{BlockStore, Checkpoint, Options, Write};
use slotledger_crypto::{Aggregate, NodeIndex, NodeSet, Scheme, SecretKey};
use slotledger_ledger::{DateReport, Issue, *};
use slotledger_node::{Config, restore};
use slotledger_records::archive::ArchiveWriter;
use slotledger_state_sync::{Downloader, SegmentId, get_segment};
use tempfile::TempDir;

const MAX_MEMORY_KIB: u64 = 64 * 1024;
const DEPOT_COUNT: NodeIndex = 150;
const HOUSEHOLD_COUNT: u64 = 200_000;
const ISSUES_PER_BLOCK: usize = 5_000;
const CHECKPOINT_INTERVAL_BLOCKS: u64 = 256;

/// A cluster's directory, and a chain that the test signs with its keys.
struct History {
    directory: ClusterDirectory,
    keys: Vec<SecretKey>,
    ledger: Ledger,
    blocks: Vec<CertifiedBlock>,
    /// The proof of the last block.
    proof: Option<CommitProof>,
    _temporary_directory: TempDir,
}

fn load_config(directory: &ClusterDirectory, node: NodeIndex) -> Config {
    Config::load(&directory.get_node_directory(node).join(NODE_CONFIG_FILE)).unwrap()
}

impl History {
    fn new() -> Self {
        let (temporary_directory, mut catalog) = (tempfile::tempdir().unwrap(), Catalog::create_sample());
        for item in &mut catalog.items[..4] {
            (item.opening_stock, item.household_limit) = (1_000_000_000, Some(1000));
        }
        let directory =
            ClusterDirectory::create(temporary_directory.path(), DEPOT_COUNT.into(), catalog.clone(), &[]).unwrap();
        let keys =
            Vec::from_iter((0..DEPOT_COUNT).map(|node| load_config(&directory, node).load_secret_key().unwrap()));
        let mut rng = StdRng::seed_from_u64(1);
        let create_registration = |card| Registration {
            card: format!("SV-{:04}-{card:06}", card % 1000).parse().unwrap(),
            size: rng.random_range(1..=9),
            home_depot: Some(rng.random_range(0..DEPOT_COUNT)),
        };
        let parameters = GenesisParameters {
            catalog,
            households: (0..HOUSEHOLD_COUNT).map(create_registration).collect(),
            ..GenesisParameters::from_proven_keys(&Vec::from_iter(keys.iter().map(ProvenKey::new)), &[], 0)
        };
        let genesis = Genesis::from_parameters(parameters).unwrap();
        fs::write(directory.get_genesis_path(), serde_json::to_vec_pretty(&genesis).unwrap()).unwrap();
        let directory = ClusterDirectory::open(directory.path()).unwrap().unwrap();
        let ledger = Ledger::new(&genesis);
        Self { directory, keys, ledger, blocks: Vec::new(), proof: None, _temporary_directory: temporary_directory }
    }

    fn append_block(&mut self, batches: Vec<Batch>) {
        let (block, parent) = (Block { height: self.ledger.height() + 1, batches }, *self.ledger.header());
        let execution = self.ledger.execute(&block).unwrap();
        assert!(execution.outcomes.iter().all(|outcome| outcome.is_applied()), "{:?}", execution.outcomes[0]);
        self.ledger.apply(execution);
        let (block_hash, state_root, scheme) = (self.ledger.block_hash(), self.ledger.state_root(), Scheme::bls());
        let message = get_finalize_message(&self.ledger.chain_id(), block.height, 0, &block_hash, &state_root);
        let keys = &self.keys[..self.ledger.committee().quorum()];
        let signature = scheme.add(&Vec::from_iter(keys.iter().map(|key| scheme.sign(key, &message)))).unwrap();
        let aggregate = Aggregate { signers: NodeSet::full(keys.len()), signature };
        let certificate = Certificate { round: 0, child_hash: None, aggregate };
        self.proof = Some(CommitProof { parent, header: *self.ledger.header(), certificate });
        self.blocks.push(CertifiedBlock { block, block_hash, state_root, certificate });
    }

    /// Issues random quantities of four rationed items to every household, in random order, and ends the day.
    fn issue_rations(&mut self) {
        let mut rng = StdRng::seed_from_u64(self.ledger.height());
        let indexes = sample(&mut rng, HOUSEHOLD_COUNT as usize, HOUSEHOLD_COUNT as usize);
        let create_basket = |index| {
            let create_line =
                |(item, unit): (_, u64)| Line { item, quantity: unit * rng.random_range(1..=5), lot: None };
            let lines = (0..).zip([1, 30, 10, 1]).map(create_line).collect();
            let beneficiary = Beneficiary::Household(REGISTER_INDEX_BASE + index as u64);
            Entry::Issue(Issue { beneficiary, lines }).encode().unwrap()
        };
        let entries = Vec::from_iter(indexes.into_iter().map(create_basket));
        for block_entries in entries.chunks(ISSUES_PER_BLOCK) {
            let chunks = block_entries.chunks(ISSUES_PER_BLOCK.div_ceil(DEPOT_COUNT.into()));
            self.append_block((0..).zip(chunks).map(|(depot, chunk)| Batch { depot, entries: chunk.into() }).collect());
        }
        let entry = Entry::DateReport(DateReport::Calendar { date: self.ledger.date().add_days(1) }).encode().unwrap();
        self.append_block((0..DEPOT_COUNT).map(|depot| Batch { depot, entries: vec![entry.clone()] }).collect());
    }
}

/// The latest checkpoint of a serving node.
struct CheckpointStore(Checkpoint, Vec<u8>);

impl BlockStore for CheckpointStore {
    fn get_block(&self, _height: u64) -> Option<CertifiedBlock> {
        None
    }

    fn get_checkpoints(&self) -> Vec<Checkpoint> {
        vec![self.0]
    }

    fn read_state_stream(&self, _height: u64, range: Range<usize>) -> Option<Vec<u8>> {
        self.1.get(range).map(Vec::from)
    }

    fn get_committee_change(&self, _height: u64) -> Option<CommitteeChange> {
        None
    }
}

/// Returns what a node with `old_ledger` stores of the last state of `history`, before the last segment arrives.
fn download_state(history: &History, old_ledger: &Ledger, options: Options) -> Vec<u8> {
    let mut stream = Vec::new();
    history.ledger.write_state_stream(&mut stream).unwrap();
    let store = CheckpointStore(Checkpoint::new(history.proof.unwrap(), stream.len(), |_| None), stream);
    let mut downloader = Downloader::resume(&[], old_ledger, Scheme::bls(), options, 0);
    let download_segment = || {
        let id = downloader.get_request(0).unwrap_or(SegmentId { height: old_ledger.height(), index: 0 });
        let outcome = downloader.handle_segment(id, &get_segment(&store, id).unwrap(), old_ledger, 0);
        assert_eq!(outcome.error, None);
        outcome.finished.is_none().then_some(outcome.write)
    };
    let get_bytes = |write| match write {
        Some(Write::StartDownload(bytes) | Write::ExtendDownload(bytes)) => Some(bytes),
        _ => None,
    };
    std::iter::from_fn(download_segment).filter_map(get_bytes).flatten().collect()
}

/// Changes the configuration file of node 0, and returns its content.
fn set_checkpoint_interval(history: &History, block_count: u64) -> Config {
    let mut config = load_config(&history.directory, 0);
    config.options.checkpoint_interval_blocks = block_count.try_into().ok();
    fs::write(history.directory.get_node_directory(0).join(NODE_CONFIG_FILE), toml::to_string(&config).unwrap())
        .unwrap();
    config
}

/// The node restarts just before the end of its download, which would take 20 minutes by radio.
#[test]
#[should_panic(expected = "known bug: a download exceeds 64 MiB")]
fn node_that_downloads_a_checkpoint_stays_within_64_mib() {
    let mut history = History::new();
    // The snapshot then has 18.7 MB, like that of a year.
    (0..3).for_each(|_| history.issue_rations());
    // A node keeps its last blocks in memory, and real ones are small.
    (0..64).for_each(|_| history.append_block(Vec::new()));
    let config = set_checkpoint_interval(&history, CHECKPOINT_INTERVAL_BLOCKS);
    restore(&config, history.blocks.iter().cloned().map(Ok::<_, Infallible>)).unwrap();
    let old_ledger = history.ledger.clone();
    history.issue_rations();
    while !config.options.is_checkpoint_height(history.ledger.height()) {
        history.append_block(Vec::new());
    }
    let database = rusqlite::Connection::open(config.data_dir.join("ledger.db")).unwrap();
    let download = download_state(&history, &old_ledger, config.options);
    database.execute("INSERT INTO download (data) VALUES (?1)", [download]).unwrap();
    drop(database);

    let options = ClusterOptions::new(PROGRAM.into(), 0.3, 1.0);
    let mut cluster = Cluster::start_medium(history.directory.clone(), &options).unwrap();
    cluster.start_node(0).unwrap();
    let client = cluster.create_client(0).unwrap();
    let status = wait_until("the core has booted", || client.get_status().ok().filter(|it| it.state != "no_radio"));
    let peak_kib = fixture::read_peak_memory_kib(cluster.manifest().nodes[0].pid.unwrap()).unwrap();
    assert_eq!(status.core.download.map(|download| download.height), Some(history.ledger.height()));
    assert!(peak_kib < 96 * 1024, "the peak is {peak_kib} KiB");
    assert!(peak_kib < MAX_MEMORY_KIB, "known bug: a download exceeds 64 MiB ({peak_kib} KiB)");
}

/// Returns the sum of `utime` and `stime` of the process `pid`, which Linux counts in hundredths of a second.
fn read_cpu_time_s(pid: u32) -> u64 {
    let statistics = fs::read_to_string(format!("/proc/{pid}/stat")).unwrap();
    let fields = statistics.rsplit_once(')').unwrap().1.split_whitespace();
    fields.skip(11).take(2).map(|field| field.parse::<u64>().unwrap()).sum::<u64>() / 100
}

#[test]
#[should_panic(expected = "known bug: restore exceeds 64 MiB")]
fn restore_stays_within_64_mib() {
    let mut history = History::new();
    // The state then has the size of a year's.
    (0..3).for_each(|_| history.issue_rations());
    let (path, genesis) = (history.directory.path().join("ledger.archive"), history.directory.genesis());
    let mut writer = ArchiveWriter::create(BufWriter::new(File::create(&path).unwrap()), genesis).unwrap();
    history.blocks.iter().for_each(|block| writer.append_block(block.clone()).unwrap());
    writer.finish().unwrap().into_inner().unwrap();

    // The state of the last checkpoint shares no household with the last state.
    set_checkpoint_interval(&history, 64);
    let mut command = create_command(&history.directory.get_node_directory(0));
    let mut child =
        command.arg("restore").arg(path).args(["--config", NODE_CONFIG_FILE]).stdout(Stdio::null()).spawn().unwrap();
    // It computes throughout, so a loaded host stretches its wall time. The timeout limits its CPU time and each pause.
    let (mut peak_kib, mut cpu_time_s) = (0, 0);
    let status = loop {
        let previous_cpu_time_s = cpu_time_s;
        let status = wait_until("restore ends or uses another second of CPU time", || {
            peak_kib = peak_kib.max(fixture::read_peak_memory_kib(child.id()).unwrap_or(0));
            cpu_time_s = read_cpu_time_s(child.id());
            Some(child.try_wait().unwrap()).filter(|status| status.is_some() || cpu_time_s > previous_cpu_time_s)
        });
        assert!(cpu_time_s < fixture::TIMEOUT.as_secs(), "restore has used {cpu_time_s} s of CPU time");
        if let Some(status) = status {
            break status;
        }
    };
    assert!(status.success() && peak_kib > 0, "{status}");
    assert!(peak_kib < 96 * 1024, "the peak is {peak_kib} KiB");
    assert!(peak_kib < MAX_MEMORY_KIB, "known bug: restore exceeds 64 MiB ({peak_kib} KiB)");
}
