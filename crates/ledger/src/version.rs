//! Rule versions, and the announcements that start a new one.
//!
//! An announcement is the first fragment of an operation that is never completed. Every version, the first included,
//! stores such a fragment in the state, so nodes agree on the state root until a quorum has announced.

use crate::Fragment;

/// The latest rule version that this software executes. It also executes all earlier ones.
pub const RULE_VERSION: u32 = 5;
/// The rule version of release 0.1.0.
pub const FIRST_RULE_VERSION: u32 = 1;
/// The first rule version whose entries carry stated facts.
pub const FACTS_RULE_VERSION: u32 = 4;
/// The first rule version that charges a late or dated issue at its position among its household's moves.
pub(crate) const HANDOVER_RULE_VERSION: u32 = 5;

pub(crate) const ANNOUNCEMENT_PREFIX: &[u8] = b"rules";

/// Returns the version that the data of a depot's first fragment announces.
pub(crate) fn parse_announcement(data: &[u8]) -> Option<u32> {
    let [version] = data.strip_prefix(ANNOUNCEMENT_PREFIX)? else { return None };
    Some((*version).into())
}

impl Fragment {
    /// Returns the rule version that the fragment announces, or `None` if it is part of an operation.
    pub fn get_announced_rule_version(&self) -> Option<u32> {
        parse_announcement(&self.data).filter(|_| self.index == 0)
    }
}
