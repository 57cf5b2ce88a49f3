//! The start of a new rule version.

use super::Executor;
use crate::{
    state::{FragmentRecord, RuleVersion},
    version::parse_announcement,
};

impl Executor<'_> {
    /// From the next block, selects the latest rule version that a quorum of the members has announced.
    pub(super) fn activate_announced_rules(&mut self) {
        let get_version = |depot| parse_announcement(&self.transaction.get::<FragmentRecord>((depot, 0))?.0);
        let mut versions: Vec<u32> = self.committee.members().iter().filter_map(get_version).collect();
        let Some(rank) = versions.len().checked_sub(self.committee.quorum()) else { return };
        let version = *versions.select_nth_unstable(rank).1;
        if version > self.rule_version {
            self.rule_version = version;
            self.transaction.put((), &RuleVersion(version));
        }
    }
}
