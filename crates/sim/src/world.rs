//! The state that all simulated nodes share.

use rand_chacha::ChaCha8Rng;
use slotledger_crypto::{LinkKey, NodeIndex, Scheme};
use slotledger_ledger::{EncodedEntry, Ledger};
use slotledger_medium::Channel;
use slotledger_protocol::Options;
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
    pub options: Options,
    /// The entry of each workload row. A row's index is also its ticket.
    pub entries: Vec<EncodedEntry>,
    pub safety: SafetyChecker,
    pub violation: Option<Violation>,
    pub commits: Vec<CommitRow>,
    pub profile: Profile,
}

impl World {
    /// Returns the time on `node`'s clock.
    pub fn get_local_us(&self, node: NodeIndex) -> i64 {
        self.channel.to_local_us(node, self.now_us)
    }

    /// Records that `node` broke an invariant, which ends the run.
    pub fn report_violation(&mut self, node: NodeIndex, cause: String) {
        self.violation.get_or_insert(Violation { time_us: self.now_us, node, cause });
    }
}
