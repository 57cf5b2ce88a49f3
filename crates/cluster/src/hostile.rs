//! Hostile strategies in real node processes.
//!
//! A node turns hostile without a restart, so that a leader keeps its term. The runner writes the node's assignment to
//! a file beside its configuration, and the node's [`HostileInterceptor`] follows that file.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::Context;
use serde::{Deserialize, Serialize};
use slotledger_adversary::{Adversary, Identity, Transmission};
use slotledger_consensus::Node;
use slotledger_core_api::{Core, JobResult};
use slotledger_crypto::Scheme;
use slotledger_medium::UdpConnector;
use slotledger_node::{Config, FrameInterceptor, NullInterceptor};
use slotledger_radio::{Radio, RadioError};
use slotledger_scenario::FaultKind;

use slotledger_ceremony::files::{Access, format_json, read_json, replace_file};

/// The file, in a node's directory, that holds its `Option<Assignment>`.
pub(crate) const ASSIGNMENT_FILE: &str = "fault.json";
/// The channel time between two reads of the assignment.
const RELOAD_INTERVAL_US: i64 = 100_000;

/// A node's part in a hostile fault.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Assignment {
    pub kind: FaultKind,
    /// The node's position in the fault's node list.
    pub position: usize,
    /// The configuration files of the other colluding nodes.
    pub coalition_configs: Vec<PathBuf>,
}

pub(crate) fn write_assignment(node_directory: &Path, assignment: Option<&Assignment>) -> anyhow::Result<()> {
    replace_file(&node_directory.join(ASSIGNMENT_FILE), &format_json(&assignment)?, Access::Secret)
}

/// The interceptor of a node that follows the protocol except while its assignment file names a fault.
pub struct HostileInterceptor {
    config: Config,
    connector: UdpConnector,
    assignment_path: PathBuf,
    assignment: Option<Assignment>,
    adversary: Option<Adversary>,
    next_reload_us: i64,
}

impl HostileInterceptor {
    /// Reads the assignment at `assignment_path` for the node of `config`.
    pub fn new(config: Config, connector: UdpConnector, assignment_path: PathBuf) -> anyhow::Result<Self> {
        let mut interceptor =
            Self { config, connector, assignment_path, assignment: None, adversary: None, next_reload_us: i64::MIN };
        interceptor.reload_assignment()?;
        Ok(interceptor)
    }

    fn reload_assignment(&mut self) -> anyhow::Result<()> {
        let assignment: Option<Assignment> = read_json(&self.assignment_path)?;
        if assignment != self.assignment {
            self.adversary = assignment.as_ref().map(|assignment| self.create_adversary(assignment)).transpose()?;
            self.assignment = assignment;
        }
        Ok(())
    }

    fn create_adversary(&self, assignment: &Assignment) -> anyhow::Result<Adversary> {
        let mut secret_keys = BTreeMap::from([(self.config.index, self.config.load_secret_key()?)]);
        for path in &assignment.coalition_configs {
            let config = Config::load(path)?;
            secret_keys.insert(config.index, config.load_secret_key()?);
        }
        let (index, link_key) = (self.config.index, self.config.load_link_key()?);
        let identity = Identity { index, secret_keys, link_key, scheme: Scheme::bls(), radio: self.config.radio };
        Adversary::new(&assignment.kind, assignment.position, identity, rand::random())
            .with_context(|| format!("fault kind {:?} is not hostile", assignment.kind))
    }
}

impl FrameInterceptor for HostileInterceptor {
    fn deliver_frame(&mut self, core: &mut Node, now_us: i64, frame_start_us: i64, payload: &[u8]) {
        match &mut self.adversary {
            Some(adversary) => adversary.handle_frame(core, now_us, frame_start_us, payload),
            None => NullInterceptor.deliver_frame(core, now_us, frame_start_us, payload),
        }
    }

    fn fire_timer(&mut self, core: &mut Node, now_us: i64) {
        if now_us >= self.next_reload_us {
            self.next_reload_us = now_us + RELOAD_INTERVAL_US;
            // A node that ignored its fault would falsify the run, so the runner must see it exit.
            if let Err(error) = self.reload_assignment() {
                eprintln!("error: {error:#}");
                std::process::exit(1);
            }
        }
        match &mut self.adversary {
            Some(adversary) => adversary.handle_timer(core, now_us),
            None => NullInterceptor.fire_timer(core, now_us),
        }
    }

    fn deliver_result(&mut self, core: &mut Node, now_us: i64, result: JobResult) {
        match &mut self.adversary {
            Some(adversary) => adversary.handle_computed(core, now_us, result),
            None => NullInterceptor.deliver_result(core, now_us, result),
        }
    }

    fn next_timer_us(&self, core: &Node) -> i64 {
        self.adversary.as_ref().map_or_else(|| core.next_timer_us(), |adversary| adversary.next_timer_us(core))
    }

    fn send_frame(&mut self, core: &Node, radio: &dyn Radio, start_us: i64, payload: &[u8]) -> Result<(), RadioError> {
        let Some(adversary) = &mut self.adversary else {
            return NullInterceptor.send_frame(core, radio, start_us, payload);
        };
        adversary.handle_transmit(core, radio.read_clock_us(), start_us, payload);
        Ok(())
    }

    fn flush_frames(&mut self, _radio: &dyn Radio) -> Result<(), RadioError> {
        let radio = self.connector.get_radio().ok_or(RadioError::Detached)?;
        while let Some(Transmission { start_us, variants }) =
            self.adversary.as_mut().and_then(Adversary::poll_transmission)
        {
            radio.transmit_variants(start_us, variants)?;
        }
        Ok(())
    }
}
