//! The officers' correction of the date, which must not wait behind entries that wait for the right date (rule D4).

use crate::{
    Bundle, EncodedEntry, Entry, Fragment, Ledger, Operation, Proposal, Update,
    admin::{AdminMessage, KIND_OVERTAKING},
    state::PublishedBody,
};

/// The first rule version under which a message may overtake its depot's pending entries.
const OVERTAKING_RULE_VERSION: u32 = 5;

impl Ledger {
    /// Returns the form of `entry` that overtakes its depot's pending entries, if it is a whole message that publishes,
    /// approves or authorizes nothing but a change of the date.
    pub fn create_overtaking_entry(&self, entry: &EncodedEntry) -> Option<EncodedEntry> {
        let Entry::Admin(Fragment { last_index: 0, data, .. }) = entry.decode() else { return None };
        let operations = match AdminMessage::decode(&data).ok()? {
            AdminMessage::SignedProposal { body, .. } => vec![Proposal::from_body(body).ok()?.operation],
            AdminMessage::SignedBundle { body, .. } | AdminMessage::Publication { body, .. } => {
                Bundle::from_body(body).ok()?.operations
            }
            AdminMessage::Approval(approval) => {
                let PublishedBody(body) = self.state.get((approval.publisher, approval.tag))?;
                // Decoding a large bundle is slow, and none is a change of the date alone.
                (body.len() <= crate::MAX_FRAGMENT_BYTES).then(|| Bundle::from_body(&body).ok())??.operations
            }
            AdminMessage::Withdrawal { .. } | AdminMessage::Readiness(_) => return None,
        };
        let is_date_change = matches!(
            operations[..],
            [Operation::SetDate(_)
                | Operation::Update(Update::SetDate { .. } | Update::SetDateApplyingScheduled { .. })]
        );
        let fragment = Fragment { index: 0, last_index: 0, data: [&[KIND_OVERTAKING], &data[..]].concat() };
        Entry::Admin(fragment)
            .encode()
            .ok()
            .filter(|_| is_date_change && self.rule_version() >= OVERTAKING_RULE_VERSION)
    }
}

impl EncodedEntry {
    /// Returns whether the entry has the form that [`Ledger::create_overtaking_entry`] returns.
    pub fn is_overtaking(&self) -> bool {
        matches!(self.decode(), Entry::Admin(fragment) if fragment.is_overtaking())
    }
}
