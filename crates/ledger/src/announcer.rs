//! The announcements that start a new rule version.

use slotledger_crypto::NodeIndex;

use crate::{
    EncodedEntry, Entry, Fragment, Ledger, RULE_VERSION,
    state::{DepotRecord, FragmentRecord},
    version::{ANNOUNCEMENT_PREFIX, parse_announcement},
};

/// An incomplete operation that has not grown for this long is abandoned, and an announcement may discard it.
const INCOMPLETE_OPERATION_TIMEOUT_US: i64 = 120_000_000;

impl EncodedEntry {
    /// Returns the entry by which a depot states that its software executes the rules up to `rule_version`.
    pub fn announce_rule_version(rule_version: u8) -> Self {
        let fragment = Fragment { index: 0, last_index: 1, data: [ANNOUNCEMENT_PREFIX, &[rule_version]].concat() };
        Entry::Admin(fragment).encode().expect("every announcement is valid")
    }
}

impl Ledger {
    /// Returns the version of the rules that govern the next block. It may exceed [`RULE_VERSION`].
    pub fn rule_version(&self) -> u32 {
        self.state.rule_version
    }

    /// Returns the version that `depot` has announced, if it is later than [`Ledger::rule_version`].
    pub fn get_announced_rule_version(&self, depot: NodeIndex) -> Option<u32> {
        let FragmentRecord(data) = self.state.get((depot, 0))?;
        parse_announcement(&data).filter(|&version| version > self.rule_version())
    }
}

/// Decides when a depot announces [`RULE_VERSION`].
#[derive(Clone, Debug, Default)]
pub struct RuleAnnouncer {
    /// The fragment that the depot's incomplete operation expects, and the time at which that was first seen.
    incomplete_operation: Option<((u8, u8), i64)>,
}

impl RuleAnnouncer {
    /// Returns the entry to submit if the ledger runs earlier rules and lacks `depot`'s announcement.
    ///
    /// Call it periodically on a ledger that has caught up, while no earlier result is pending.
    pub fn poll_entry(&mut self, ledger: &Ledger, depot: NodeIndex, monotonic_us: i64) -> Option<EncodedEntry> {
        let announced_version = ledger.get_announced_rule_version(depot).unwrap_or(ledger.rule_version());
        // After a downgrade of the software, the new announcement withdraws the higher one.
        if announced_version == RULE_VERSION || ledger.rule_version() > RULE_VERSION {
            return None;
        }
        if let Some(expected_fragment) = ledger.state.get::<DepotRecord>(depot).and_then(|it| it.expected_fragment) {
            self.incomplete_operation.take_if(|(fragment, _)| *fragment != expected_fragment);
            let (_, first_seen_us) = *self.incomplete_operation.get_or_insert((expected_fragment, monotonic_us));
            if monotonic_us - first_seen_us < INCOMPLETE_OPERATION_TIMEOUT_US {
                return None;
            }
        }
        Some(EncodedEntry::announce_rule_version(RULE_VERSION as u8))
    }
}
