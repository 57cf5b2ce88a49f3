//! A running cluster: the medium in this process, and one child process per node.

use std::fs::{self, File};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use slotledger_client::Client;
use slotledger_crypto::NodeIndex;
use slotledger_medium::{ChannelConfig, MAX_NODE_COUNT, MediumConfig, MediumServer};
use slotledger_node::{Config, Role};
use slotledger_radio::RadioParameters;
use slotledger_sx1262::{ModelConfig, Sx1262Config};

use crate::hostile::{ASSIGNMENT_FILE, write_assignment};
use crate::ports::{choose_node_addresses, get_loopback_address};
use crate::process::NodeProcess;
use crate::{ClusterDirectory, Manifest, ManifestNode};
use slotledger_ceremony::NODE_CONFIG_FILE;
use slotledger_ceremony::files::{Access, format_json, read_toml, replace_file};

const MANIFEST_FILE: &str = "cluster.json";
pub(crate) const COMMIT_LOG_FILE: &str = "commits.log";
pub(crate) const FRAME_LOG_FILE: &str = "frames.csv";
/// 300 nodes that check their genesis file on two cores take minutes to start.
const STARTUP_TIMEOUT: Duration = Duration::from_secs(600);
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// How a cluster runs. Unlike its keys and genesis, this may differ from one start to the next.
#[derive(Clone, Debug)]
pub struct ClusterOptions {
    /// The `slotledger` executable.
    pub program: PathBuf,
    /// The medium's UDP port; node `i` serves HTTP on `base_port + 1 + i`. 0 selects free ports.
    pub base_port: u16,
    /// The channel's parameters.
    pub channel: ChannelConfig,
    /// The timing of the radios.
    pub radio: RadioParameters,
    /// If present, each honest node drives a model of the SX1262 on a host with this timing.
    pub sx1262_model: Option<ModelConfig>,
    /// The medium's seed.
    pub seed: u64,
    /// Channel time per wall time.
    pub time_scale: f64,
    /// Radios on the medium beyond the genesis nodes, for depots that are added later.
    pub spare_radio_count: usize,
    /// Whether the medium logs every frame and the nodes log every commit.
    pub is_recorded: bool,
}

impl ClusterOptions {
    /// Returns the options of an unrecorded cluster on free ports and the default channel, with a few spare radios.
    pub fn new(program: PathBuf, loss: f64, time_scale: f64) -> Self {
        Self {
            program,
            base_port: 0,
            channel: ChannelConfig { loss, ..ChannelConfig::default() },
            radio: RadioParameters::DEFAULT,
            sx1262_model: None,
            seed: rand::random(),
            time_scale,
            spare_radio_count: 8,
            is_recorded: false,
        }
    }
}

/// A medium and its nodes. Dropping the value kills the nodes and stops the medium.
pub struct Cluster {
    processes: Vec<NodeProcess>,
    medium: MediumServer,
    manifest: Manifest,
    directory: ClusterDirectory,
    time_scale: f64,
    _lock_file: File,
}

impl Cluster {
    /// Starts the medium and writes its address into the nodes' configuration files. Starts no node.
    pub fn start_medium(directory: ClusterDirectory, options: &ClusterOptions) -> anyhow::Result<Self> {
        let lock_file = File::open(directory.path())?;
        lock_file.try_lock().with_context(|| format!("another cluster is using {}", directory.path().display()))?;
        remove_manifest(directory.path());
        // Each node costs this process up to four sockets, and the usual soft limit is 1,024.
        let file_limit = getrlimit(Resource::Nofile);
        setrlimit(Resource::Nofile, Rlimit { current: file_limit.maximum.or(file_limit.current), ..file_limit })?;
        let node_count = directory.node_count();
        let listen_addresses = choose_node_addresses(options.base_port, node_count)?;
        let medium = MediumServer::start(&MediumConfig {
            listen_address: get_loopback_address(options.base_port),
            node_count: (node_count + options.spare_radio_count).min(MAX_NODE_COUNT),
            seed: options.seed,
            time_scale: options.time_scale,
            frame_log: options.is_recorded.then(|| directory.path().join(FRAME_LOG_FILE)),
            channel: options.channel,
            radio: options.radio,
        })?;
        let mut manifest = Manifest {
            genesis: directory.get_genesis_path(),
            medium_address: medium.local_address(),
            officer_keys: directory.get_officer_key_paths(),
            nodes: Vec::new(),
        };
        let mut processes = Vec::new();
        for (index, listen_address) in (0..).zip(listen_addresses) {
            let node_directory = directory.get_node_directory(index);
            let config_path = node_directory.join(NODE_CONFIG_FILE);
            let config = Config {
                listen_address,
                medium_address: Some(manifest.medium_address.to_string()),
                radio: options.radio,
                sx1262: options.sx1262_model.map(|model| Sx1262Config { model: Some(model), ..Default::default() }),
                has_clock_chip: None,
                commit_log_file: options.is_recorded.then(|| COMMIT_LOG_FILE.into()),
                ..read_toml(&config_path)?
            };
            replace_file(&config_path, &toml::to_string(&config)?, Access::Secret)?;
            let node = describe_node(&config, &config_path, &options.program)?;
            processes.push(NodeProcess::new(node.command.clone(), node_directory.join("node.log")));
            manifest.nodes.push(node);
        }
        Ok(Self { processes, medium, manifest, directory, time_scale: options.time_scale, _lock_file: lock_file })
    }

    /// Starts the medium and every node, waits until their ports are open and writes `cluster.json`.
    pub fn start(directory: ClusterDirectory, options: &ClusterOptions) -> anyhow::Result<Self> {
        let mut cluster = Self::start_medium(directory, options)?;
        cluster.get_node_indexes().try_for_each(|index| cluster.start_node(index))?;
        cluster.get_node_indexes().try_for_each(|index| cluster.wait_until_listening(index))?;
        replace_file(&cluster.get_manifest_path(), &format_json(&cluster.manifest)?, Access::Secret)?;
        Ok(cluster)
    }

    /// Returns the addresses, tokens and paths of the nodes.
    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// Returns the path of `cluster.json`.
    pub fn get_manifest_path(&self) -> PathBuf {
        self.directory.path().join(MANIFEST_FILE)
    }

    /// Returns the directory with the keys and the genesis file.
    pub fn directory(&self) -> &ClusterDirectory {
        &self.directory
    }

    /// Returns the medium, which tells channel time and makes partitions.
    pub fn medium(&self) -> &MediumServer {
        &self.medium
    }

    /// Returns channel time per wall time.
    pub fn time_scale(&self) -> f64 {
        self.time_scale
    }

    /// Returns the indexes of all nodes.
    pub fn get_node_indexes(&self) -> std::ops::Range<NodeIndex> {
        0..self.processes.len() as NodeIndex
    }

    /// Returns a new client for the node at `index`, with the supervisor role.
    pub fn create_client(&self, index: NodeIndex) -> anyhow::Result<Client> {
        let node = &self.manifest.nodes[usize::from(index)];
        Ok(Client::new(&node.url, &node.token)?)
    }

    /// Returns whether the node at `index` is started and not paused.
    pub fn is_node_running(&self, index: NodeIndex) -> bool {
        self.processes[usize::from(index)].is_running()
    }

    /// Starts the node at `index` unless it is started.
    pub fn start_node(&mut self, index: NodeIndex) -> anyhow::Result<()> {
        let process = &mut self.processes[usize::from(index)];
        process.start()?;
        self.manifest.nodes[usize::from(index)].pid = process.get_process_id();
        Ok(())
    }

    /// Makes the node at `index` run as a `hostile-node`, with no fault yet, from its next start on.
    pub(crate) fn enable_hostile_faults(&mut self, index: NodeIndex) -> anyhow::Result<()> {
        let node_directory = self.directory.get_node_directory(index);
        write_assignment(&node_directory, None)?;
        let command = &mut self.manifest.nodes[usize::from(index)].command;
        command[1] = "hostile-node".to_owned();
        command.extend(["--fault".to_owned(), node_directory.join(ASSIGNMENT_FILE).display().to_string()]);
        self.processes[usize::from(index)].set_command(command.clone());
        Ok(())
    }

    /// Cuts the power of the node at `index`: SIGKILL, and its radio drops the frames that it had queued.
    pub fn kill_node(&mut self, index: NodeIndex) -> anyhow::Result<()> {
        self.processes[usize::from(index)].kill()?;
        self.medium.power_off(index);
        Ok(())
    }

    /// Freezes or resumes the node at `index`, with SIGSTOP or SIGCONT.
    pub fn set_node_paused(&mut self, index: NodeIndex, is_paused: bool) -> anyhow::Result<()> {
        self.processes[usize::from(index)].set_paused(is_paused)
    }

    /// Copies the ledger state of the node at `index` into `backup_directory`, pausing the node meanwhile.
    pub fn back_up_node(&mut self, index: NodeIndex, backup_directory: &Path) -> anyhow::Result<()> {
        let was_running = self.is_node_running(index);
        self.set_node_paused(index, true)?;
        copy_files(&self.manifest.nodes[usize::from(index)].data_dir, backup_directory)?;
        self.set_node_paused(index, !was_running)
    }

    /// Kills the node at `index` and replaces its ledger state with the backup in `backup_directory`, or with nothing.
    pub fn replace_node_disk(&mut self, index: NodeIndex, backup_directory: Option<&Path>) -> anyhow::Result<()> {
        self.kill_node(index)?;
        let data_directory = &self.manifest.nodes[usize::from(index)].data_dir;
        if data_directory.exists() {
            fs::remove_dir_all(data_directory)
                .with_context(|| format!("cannot remove {}", data_directory.display()))?;
        }
        backup_directory.map_or(Ok(()), |backup_directory| copy_files(backup_directory, data_directory))
    }

    /// Reaps the nodes that exited without [`Cluster::kill_node`], and returns a description of each exit.
    pub fn poll_exits(&mut self) -> anyhow::Result<Vec<String>> {
        let mut descriptions = Vec::new();
        for (index, process) in self.processes.iter_mut().enumerate() {
            if let Some(exit_status) = process.poll_exit()? {
                descriptions.push(format!("node {index} {}", process.describe_exit(exit_status)));
            }
        }
        Ok(descriptions)
    }

    /// Fails if a node exited without [`Cluster::kill_node`].
    pub fn ensure_no_exits(&mut self) -> anyhow::Result<()> {
        match self.poll_exits()?.first() {
            Some(description) => bail!("{description}"),
            None => Ok(()),
        }
    }

    /// Waits until the node at `index` accepts connections.
    pub fn wait_until_listening(&mut self, index: NodeIndex) -> anyhow::Result<()> {
        let deadline = Instant::now() + STARTUP_TIMEOUT;
        let address = self.manifest.nodes[usize::from(index)].url.replace("http://", "");
        while TcpStream::connect(&address).is_err() {
            self.ensure_no_exits()?;
            ensure!(Instant::now() < deadline, "node {index} did not listen on {address} within {STARTUP_TIMEOUT:?}");
            thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }

    /// Stops the nodes with SIGTERM, or SIGKILL after 10 s, and then the medium.
    pub fn stop(mut self) -> anyhow::Result<()> {
        self.processes.iter_mut().try_for_each(NodeProcess::request_exit)?;
        let deadline = Instant::now() + SHUTDOWN_TIMEOUT;
        self.processes.iter_mut().try_for_each(|process| process.wait_for_exit(deadline))?;
        remove_manifest(self.directory.path());
        Ok(self.medium.stop()?)
    }
}

/// The file exists only while its ports are open. A failure here recurs, and is reported, when the file is written.
fn remove_manifest(directory: &Path) {
    let _ = fs::remove_file(directory.join(MANIFEST_FILE));
}

fn describe_node(config: &Config, config_path: &Path, program: &Path) -> anyhow::Result<ManifestNode> {
    let get_token = |role| {
        config.tokens.iter().find(|token| token.role == role).map(|token| token.token.clone()).unwrap_or_default()
    };
    let to_text = |path: &Path| path.to_str().map(str::to_owned).with_context(|| format!("path {path:?} is not UTF-8"));
    Ok(ManifestNode {
        index: config.index,
        url: format!("http://{}", config.listen_address),
        token: get_token(Role::Supervisor),
        clerk_token: get_token(Role::Clerk),
        auditor_token: get_token(Role::Auditor),
        pid: None,
        data_dir: config_path.with_file_name("").join(&config.data_dir),
        command: vec![to_text(program)?, "node".to_owned(), "--config".to_owned(), to_text(config_path)?],
    })
}

/// Copies the files of `source_directory`, which a node that never started has not created yet.
fn copy_files(source_directory: &Path, target_directory: &Path) -> anyhow::Result<()> {
    let copy_all = || -> std::io::Result<()> {
        fs::create_dir_all(source_directory)?;
        fs::create_dir_all(target_directory)?;
        for file in fs::read_dir(source_directory)? {
            let file = file?;
            fs::copy(file.path(), target_directory.join(file.file_name()))?;
        }
        Ok(())
    };
    copy_all().with_context(|| format!("cannot copy {} to {}", source_directory.display(), target_directory.display()))
}
