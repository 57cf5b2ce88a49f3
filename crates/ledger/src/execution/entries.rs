//! What happens to every entry before and after the rules of its kind.

use slotledger_crypto::NodeIndex;

use crate::{
    AdminError, Beneficiary, EncodedEntry, Entry, Issue, LateIssue, OccurredOn, OfflineTag, Outcome, Rejection, Return,
    Reverse,
    fields::{Answers, Facts},
    rules::{Document, Executor, Timing},
    state::CalendarRecord,
};

impl Executor<'_> {
    pub fn predict_outcome(mut self, depot: NodeIndex, entry: &EncodedEntry) -> Outcome {
        self.start_version_4_rules();
        self.start_batch(depot);
        self.execute_entry(entry)
    }

    pub fn start_batch(&mut self, depot: NodeIndex) {
        self.depot = depot;
        self.depot_record = self.transaction.get(depot).unwrap_or_default();
        self.has_failed_authorization = false;
        if self.has_version_5_rules() {
            self.record_presence();
        }
        if !self.has_legacy_rules() {
            let CalendarRecord { reports } = self.transaction.get(()).unwrap_or_default();
            self.reported_date = reports.get(&depot).copied().unwrap_or_default();
        }
    }

    pub fn execute_entry(&mut self, entry: &EncodedEntry) -> Outcome {
        let date = self.globals.date;
        let result = self.run_atomically(|executor| executor.dispatch_entry(entry));
        // The operations that become due next have waited in no queue.
        self.document.facts.accepted_on = None;
        self.consume_rejected_nonce();
        if result == Err(Rejection::NothingToWithdraw) {
            self.consume_withdrawal_tag(entry);
        }
        // A rejected message has shifted the pending entries too.
        if result.is_err() && self.has_version_5_rules() && entry.is_overtaking() {
            self.record_system_entry(false);
        }
        if self.has_version_3_rules() && self.globals.date > date {
            self.apply_dated_operations();
        }
        self.entry_index += 1;
        self.depot_record.next_sequence += 1;
        result.map_or_else(Outcome::Rejected, |()| Outcome::Applied)
    }

    fn dispatch_entry(&mut self, encoded_entry: &EncodedEntry) -> Result<(), Rejection> {
        let (entry, submitter) = (encoded_entry.decode(), encoded_entry.get_submitter());
        if self.has_legacy_rules() && submitter.is_some()
            || self.has_frozen_rules() && encoded_entry.has_facts()
            || entry.get_rule_version() > self.parent.rule_version
        {
            return Err(Rejection::NewerRulesRequired);
        }
        self.check_not_evicted(&entry)?;
        let submitter_name = submitter.map(|submitter| self.record_submitter(submitter)).transpose()?;
        if self.has_frozen_rules() {
            self.ignores_later_counts = entry.ignores_later_counts();
            return entry.execute(self, submitter_name);
        }
        if entry.is_system() {
            self.record_system_entry(matches!(entry, Entry::Boot(_)));
        }
        let mut facts = encoded_entry.get_facts();
        if facts.has_extension() && !self.has_version_5_rules() {
            return Err(Rejection::NewerRulesRequired);
        }
        let execute_kind = |executor: &mut Self, entry: Entry| entry.execute(executor, submitter_name);
        let first_index = self.movements.len();
        let precedes_shortages = entry.is_arrival() && facts.accepted_on.is_some();
        let Some(tag) = facts.offline_tag else {
            self.execute_document(Document::new(&entry, facts), |executor| execute_kind(executor, entry))?;
            return if precedes_shortages { self.settle_shortages(None, first_index) } else { Ok(()) };
        };
        // The goods have moved even if the depot's clock was ahead.
        facts.occurred_on = facts.occurred_on.and_then(OccurredOn::to_date).map(|it| it.min(self.globals.date).into());
        self.execute_document(Document::new(&entry, facts), |it| it.execute_offline_entry(entry, tag, execute_kind))?;
        let tag = Some(tag).filter(|_| !precedes_shortages);
        if self.has_version_5_rules() { self.settle_shortages(tag, first_index) } else { Ok(()) }
    }

    /// Rejects what an evicted node does in the rest of the block, after its entries were undone or its stock moved.
    fn check_not_evicted(&self, entry: &Entry) -> Result<(), AdminError> {
        let is_generated = entry.is_system() && !matches!(entry, Entry::Admin(fragment) if fragment.is_overtaking());
        if self.evicted_depots.contains(self.depot) && !is_generated {
            return Err(AdminError::Invalid(format!("officers have evicted the node of depot {}", self.depot)));
        }
        Ok(())
    }

    /// Executes the entry of the offline counter with `tag`. `execute_live` executes it as any other entry.
    fn execute_offline_entry(
        &mut self,
        entry: Entry,
        tag: OfflineTag,
        execute_live: impl FnOnce(&mut Self, Entry) -> Result<(), Rejection>,
    ) -> Result<(), Rejection> {
        self.record_tag(tag)?;
        match (entry, tag.withdrawal) {
            (Entry::Issue(Issue { beneficiary: Beneficiary::Household(card), lines }), _) => {
                self.execute_offline_issue(card, &lines, tag.base_height)
            }
            (Entry::Reverse(Reverse { sequence, .. }), Some(withdrawal)) => {
                self.execute_withdrawal(sequence, withdrawal)
            }
            (entry, _) => execute_live(self, entry),
        }
    }

    /// Books the tag of a withdrawal that has found no scan. A copy could otherwise find a later issue at that position.
    fn consume_withdrawal_tag(&mut self, entry: &EncodedEntry) {
        let tag = entry.get_offline_tag().expect("only a withdrawal finds nothing to withdraw");
        self.record_tag(tag).expect("the tag was accepted before the rollback");
    }
}

impl Timing {
    pub fn from_entry(entry: &Entry, facts: &Facts) -> Self {
        let stated_time = facts.occurred_on.unwrap_or(OccurredOn::Unknown);
        let (occurred_on, target_sequence) = match *entry {
            Entry::Issue(_) => (facts.occurred_on.unwrap_or(OccurredOn::Now), None),
            Entry::LateIssue(LateIssue { issued_on, .. }) => (issued_on.into(), None),
            Entry::Reverse(Reverse { sequence, .. }) => (OccurredOn::Unknown, Some(sequence)),
            Entry::Return(Return { counterparty, waybill, .. }) => {
                (stated_time, counterparty.is_none().then_some(waybill))
            }
            _ if entry.moves_stock() => (stated_time, None),
            _ => return Self::default(),
        };
        Self { occurred_on, target_sequence }
    }
}

impl Document {
    pub(super) fn new(entry: &Entry, mut facts: Facts) -> Self {
        if entry.ignores_later_counts() {
            (facts.answers, facts.receiver_end_sequence) = (Answers::IgnoreCounts, Some(u64::MAX));
        }
        Self { timing: Timing::from_entry(entry, &facts), facts, ..Self::default() }
    }
}
