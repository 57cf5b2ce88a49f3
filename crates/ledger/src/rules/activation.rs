//! The first block of rule version 4 (rule U1).

use slotledger_crypto::NodeIndex;

use super::{Executor, authorization::RETAINED_RESULT_COUNT};
use crate::{
    AdminError, OperationResult,
    state::{
        CalendarRecord, CorrectedReport, DateHistory, DateRecord, LastRestart, LotHistoryStart, ScheduledProposal,
        UpgradeRecord,
    },
};

/// The name in the [`OperationResult`] of the nonce that the activation uses.
const ACTIVATION_NAME: &str = "activate_rule_version_4";

impl Executor<'_> {
    /// Returns whether the block is the first of rule version 3.
    pub fn is_first_version_3_block(&self) -> bool {
        self.has_version_3_rules() && self.parent.get::<LotHistoryStart>(()).is_none()
    }

    /// Converts the state of an earlier rule version, if the block is the first of version 4. It must be the first step.
    pub fn start_version_4_rules(&mut self) {
        if !self.has_version_4_rules() || self.transaction.get_size::<DateRecord>(()) > 0 {
            return;
        }
        self.transaction.put((), &DateRecord::default());
        if self.height > 1 {
            self.delete_legacy_date_records();
            self.end_legacy_operations();
        }
    }

    /// The depots report their dates again, and no set-back can be undone any more.
    fn delete_legacy_date_records(&mut self) {
        self.transaction.put((), &DateHistory { first_epoch: self.get_version_2_epoch(), ..DateHistory::default() });
        self.transaction.delete::<CalendarRecord>(());
        for depot in 0..self.committee.node_count() as NodeIndex {
            self.transaction.delete::<LastRestart>(depot);
            self.transaction.delete::<CorrectedReport>(depot);
        }
    }

    /// Rule versions 1 and 2 left the nonce of a rejected operation unused, and its signatures in a block. Using that
    /// nonce keeps any depot from submitting the operation again.
    fn end_legacy_operations(&mut self) {
        let (height, date, nonce) = (self.height, self.globals.date, self.globals.next_nonce);
        if self.is_first_version_3_block() {
            self.transaction
                .put((), &UpgradeRecord { height, date, next_nonce: nonce, scheduled_operations: Vec::new() });
        }
        self.drop_legacy_operations();
        let result = OperationResult { nonce, operation: ACTIVATION_NAME.to_owned(), height, error: None };
        self.transaction.put(nonce % RETAINED_RESULT_COUNT, &result);
        self.globals.next_nonce += 1;
    }

    /// Drops the scheduled operations of rule versions 1 and 2. Their proposals copied the fields that officers omitted,
    /// so they could undo later changes. A set-back of the date can schedule one again.
    pub(super) fn drop_legacy_operations(&mut self) {
        let Some(UpgradeRecord { next_nonce, .. }) = self.transaction.get(()) else { return };
        let proposals = self.transaction.scan::<ScheduledProposal>((0, 0)..=(u64::MAX, u32::MAX));
        for (id, ScheduledProposal(proposal)) in Vec::from_iter(proposals.filter(|(_, it)| it.0.nonce < next_nonce)) {
            let due = proposal
                .get_effective_date()
                .map_or(format!("height {}", proposal.effective_height), |it| it.to_string());
            let message = format!(
                "it was scheduled for {due} under rule version 1 or 2, whose operations rule version 4 drops; propose it again"
            );
            self.delete_scheduled_proposal(id);
            self.record_result(&proposal, Some(AdminError::Invalid(message)));
        }
    }
}
