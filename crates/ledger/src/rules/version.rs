//! The start of a new rule version.

use std::sync::Arc;

use slotledger_crypto::NodeIndex;

use super::Executor;
use crate::{
    state::{FragmentRecord, Globals, LegacyProposalCount, RuleVersion, Settings, WaybillRoute},
    version::parse_announcement,
};

impl Settings {
    pub(super) fn new(globals: &Globals) -> Self {
        Self {
            history_start: globals.date,
            last_reported_date: globals.date,
            retention_date: globals.date,
            is_register_choice_made: globals.registered_count > 0,
            ..Self::default()
        }
    }
}

impl Executor<'_> {
    /// From the next block, selects the latest rule version that a quorum of the members has announced.
    pub fn activate_announced_rules(&mut self) {
        let get_version = |depot| parse_announcement(&self.transaction.get::<FragmentRecord>((depot, 0))?.0);
        let mut versions: Vec<u32> = self.committee.members().iter().filter_map(get_version).collect();
        let Some(rank) = versions.len().checked_sub(self.committee.quorum()) else { return };
        let version = *versions.select_nth_unstable(rank).1;
        if version > self.rule_version {
            self.rule_version = version;
            self.transaction.put((), &RuleVersion(version));
            if self.has_legacy_rules() {
                self.migrate_legacy_state();
            }
        }
    }

    /// Households are converted when they are next written, so that this block is no slower than others.
    pub fn migrate_legacy_state(&mut self) {
        self.settings = Arc::new(Settings::new(&self.globals));
        if self.rule_version >= 3 {
            self.transaction.put((), &LegacyProposalCount(self.globals.next_nonce));
        }
        let routes = Vec::from_iter(self.transaction.scan::<WaybillRoute>((0, 0)..=(NodeIndex::MAX, u64::MAX)));
        for (id @ (sender, number), _) in routes {
            let shipment = self.get_shipment(sender, number).expect("a WaybillRoute has its Waybill");
            self.transaction.put(id, &shipment);
            self.transaction.delete::<WaybillRoute>(id);
        }
    }
}
