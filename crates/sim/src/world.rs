//! The state that all simulated nodes share.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Weak};

use rand_chacha::ChaCha8Rng;
use slotledger_core_api::Options;
use slotledger_crypto::{Digest, LinkKey, NodeIndex, Scheme};
use slotledger_ledger::{EncodedEntry, Ledger};
use slotledger_medium::Channel;
use slotledger_radio::RadioParameters;
use slotledger_scenario::CommitRow;

use crate::profile::Profile;
use crate::queue::EventQueue;
use crate::safety::{SafetyChecker, Violation};

/// What a [`Host`](crate::host::Host) reads and affects outside itself.
pub struct World {
    /// The channel time.
    pub now_us: i64,
    pub channel: Channel,
    pub events: EventQueue,
    pub rng: ChaCha8Rng,
    pub genesis_ledger: Ledger,
    pub link_key: LinkKey,
    pub scheme: Scheme,
    pub radio: RadioParameters,
    /// The duration of a signature check.
    pub verify_us: i64,
    /// The duration of a sync.
    pub sync_us: i64,
    pub options: Options,
    /// The entry of each workload row. A row's index is also its ticket.
    pub entries: Vec<EncodedEntry>,
    pub safety: SafetyChecker,
    pub violation: Option<Violation>,
    pub commits: Vec<CommitRow>,
    pub profile: Profile,
    /// The state streams on some disk, by state root.
    pub state_streams: BTreeMap<Digest, Weak<Vec<u8>>>,
}

impl World {
    /// Returns the time on `node`'s clock.
    pub fn get_local_us(&self, node: NodeIndex) -> i64 {
        self.channel.to_local_us(node, self.now_us)
    }

    /// Returns the state stream of `ledger`, which is encoded once for all nodes.
    pub fn encode_state(&mut self, ledger: &Ledger) -> io::Result<Arc<Vec<u8>>> {
        if let Some(stream) = self.state_streams.get(&ledger.state_root()).and_then(Weak::upgrade) {
            return Ok(stream);
        }
        let mut bytes = Vec::new();
        ledger.write_state_stream(&mut bytes)?;
        let stream = Arc::new(bytes);
        self.state_streams.insert(ledger.state_root(), Arc::downgrade(&stream));
        Ok(stream)
    }

    /// Records that `node` broke an invariant, which ends the run.
    pub fn report_violation(&mut self, node: NodeIndex, cause: String) {
        self.violation.get_or_insert(Violation { time_us: self.now_us, node, cause });
    }
}
