//! Resolves the implicit time of a request, which a retry or a stall may have separated from its admission.

use serde_json::json;

use super::handover::get_acceptance_date;
use super::{DepotHistory, PrepareError, QueuePreview, sum_changes, wording::describe_goods};
use crate::{
    AfterSequence, Answer, Catalog, Date, EncodedEntry, Entry, EntryKind, EntryRequest, ItemIndex, MAX_OFFLINE_DAYS,
    OccurredOn, Question, fields::Facts, state::Shortage, version::FACTS_RULE_VERSION,
};

/// What a node knows about the time of a request, beyond the ledger's date.
#[derive(Clone, Copy, Debug, Default)]
pub struct RequestTime {
    /// For a retry, the depot's first sequence number that had not committed before the first try.
    pub first_try_sequence: Option<u64>,
    /// The height that the client had seen before that try.
    pub first_tried_height: Option<u64>,
    /// The depot's date, if it may not be the ledger's: a later one in a stall, or an earlier one before the start date.
    pub local_date: Option<Date>,
}

impl QueuePreview {
    /// Returns the entry that the depot must append to this queue for `request`.
    ///
    /// An entry that will be rejected for a reason that has nothing to do with counts is returned too.
    pub fn prepare_entry<H: DepotHistory + ?Sized>(
        &mut self,
        request: &EntryRequest,
        history: &H,
    ) -> Result<EncodedEntry, PrepareError<H::Error>> {
        self.check_waybill_choice(request)?;
        let (depot, entry) = (self.depot, self.prepare_timed_entry(request, history)?);
        // The offline counter marks an arrival once it has dated it.
        let is_dated_later = request.is_offline && request.offline_tag.is_none();
        let entry = if is_dated_later { entry } else { self.mark_overtaken_arrival(entry, request, history)? };
        match &request.expected_lots {
            Some(expected_lots) => Ok(self.execute_entries().choose_expiry_dates(depot, entry, expected_lots)?),
            None => Ok(entry),
        }
    }

    fn prepare_timed_entry<H: DepotHistory + ?Sized>(
        &mut self,
        request: &EntryRequest,
        history: &H,
    ) -> Result<EncodedEntry, PrepareError<H::Error>> {
        let has_facts = self.committed_ledger.rule_version() >= FACTS_RULE_VERSION;
        // The goods of a live issue leave after its commit, and a return is always compared with the counts.
        let has_moved = request.occurred_on == Some(OccurredOn::Now)
            && !matches!(request.kind, EntryKind::Issue | EntryKind::Basket | EntryKind::Return);
        match history.get_request_time().first_try_sequence {
            // The goods moved before the first try, so a count since then may have seen them.
            Some(sequence) if has_facts && has_moved => {
                let after_sequence = request.after_sequence.or(sequence.checked_sub(1).map(AfterSequence::from));
                let open_request =
                    EntryRequest { occurred_on: Some(OccurredOn::Unknown), after_sequence, ..request.clone() };
                let entry = self.prepare_stated_entry(&open_request, history)?;
                if entry.get_facts().answers.has_counted_goods() {
                    return Ok(entry);
                }
            }
            None if has_facts && self.is_count_behind_live_issue(request) => {
                return self.prepare_count_with_present_sheet(request, history);
            }
            _ => {}
        }
        self.prepare_stated_entry(request, history)
    }

    /// Returns `entry` with its acceptance date if it is an arrival that has supplied offline handovers which ran short of
    /// its goods. A retry has if its lost first try precedes them. Otherwise only the submitter knows.
    pub(super) fn mark_overtaken_arrival<H: DepotHistory + ?Sized>(
        &mut self,
        entry: EncodedEntry,
        request: &EntryRequest,
        history: &H,
    ) -> Result<EncodedEntry, PrepareError<H::Error>> {
        let (depot, fields) = (self.depot, entry.decode());
        // The tag of a resent entry orders it against the handovers, unless it has had an answer.
        let is_resent = request.offline_tag.is_some();
        if !fields.is_arrival() || is_resent && request.precedes_shortage != Some(true) {
            return Ok(entry);
        }
        let ledger = self.execute_entries();
        let executor = ledger.create_executor();
        if !executor.get_offline_settings().has_ever_been_enabled() {
            return Ok(entry);
        }
        let changes = sum_changes(&ledger.predict_movements(depot, &entry).1).into_iter().filter(|&(_, it)| it > 0);
        let mut shortages = Vec::from_iter(
            changes
                .filter_map(|((item, lot), _)| Some((item, executor.find_open_shortage(depot, item, lot.as_ref())?))),
        );
        // A client that does not know the time of the first try states height 0.
        let height = history.get_request_time().first_tried_height.filter(|&height| height > 0);
        let is_retry = shortages.iter().any(|(_, it)| height.is_some_and(|height| height <= it.base_height.into()));
        // A form may default to the present time, so that rules out only an old shortage.
        let first_date = match request.occurred_on {
            Some(OccurredOn::Now) => Some(ledger.date().subtract_days(MAX_OFFLINE_DAYS)),
            occurred_on => occurred_on.and_then(OccurredOn::to_date),
        };
        shortages.retain(|(_, shortage)| first_date <= Some(shortage.booked_on));
        // The height of a cut-off node also passes for a first try after the handovers, so an answer overrides it.
        let precedes_shortage = is_resent
            || is_retry && request.precedes_shortage != Some(false)
            || !shortages.is_empty()
                && request.precedes_shortage.ok_or_else(|| create_shortage_question(ledger.catalog(), &shortages))?;
        let accepted_on = precedes_shortage.then(|| get_acceptance_date(ledger, history));
        Ok(if precedes_shortage {
            fields.encode_with_facts(&Facts { accepted_on, ..entry.get_facts() })?
        } else {
            entry
        })
    }

    /// Returns whether `request` is a count of this moment, and a queued issue of its item still waits for its verdict.
    fn is_count_behind_live_issue(&self, request: &EntryRequest) -> bool {
        let is_current =
            (request.after_sequence, request.counted_on) == (None, None) && request.book_quantity.is_none();
        if request.kind != EntryKind::Count || !is_current {
            return false;
        }
        let item = request.item.as_ref().and_then(|name| self.committed_ledger.catalog().find_item(name));
        let mut live_entries = self.iter_entries().filter(|it| it.get_facts().occurred_on.is_none());
        live_entries.any(
            |entry| matches!(entry.decode(), Entry::Issue(it) if it.lines.iter().any(|line| Some(line.item) == item)),
        )
    }

    /// Every answer names the sheet, because the issue may commit before the answer arrives.
    fn prepare_count_with_present_sheet<H: DepotHistory + ?Sized>(
        &mut self,
        request: &EntryRequest,
        history: &H,
    ) -> Result<EncodedEntry, PrepareError<H::Error>> {
        let after_sequence = self.get_position_before(u64::MAX);
        let mut result = self.prepare_stated_entry(&EntryRequest { after_sequence, ..request.clone() }, history);
        if let Err(PrepareError::Question(question)) = &mut result {
            for answer in &mut question.answers {
                answer.fields.insert("after_sequence".into(), json!(after_sequence));
            }
        }
        result
    }
}

fn create_shortage_question(catalog: &Catalog, shortages: &[(ItemIndex, Shortage)]) -> Question {
    let goods = shortages.iter().map(|(item, it)| describe_goods(catalog, *item, it.lot.as_ref(), it.quantity));
    let text = format!(
        "During an outage, the counter handed over more than the booked stock: {}. Had this delivery arrived by then?",
        Vec::from_iter(goods).join("; ")
    );
    let labels = [("Yes, it was here during the outage", true), ("No, it arrived afterwards", false)];
    Question::new("shortage", text, labels.map(|(label, it)| Answer::new(label, json!({"precedes_shortage": it}))))
}

impl EncodedEntry {
    /// Returns the `after_sequence` with which another node can take this pending count. That node asks about the entries
    /// that were pending before the count, since it cannot identify them.
    pub fn get_cut_off(&self) -> Option<AfterSequence> {
        let cut_off = self.get_facts().count?.cut_off?;
        let first_pending_sequence = cut_off.first_pending_sequence.unwrap_or(u64::MAX).min(cut_off.end_sequence);
        let last_bound = cut_off.counted_ranges.last().map_or(0, |range| range.end);
        let end_sequence = last_bound.max(cut_off.end_sequence + cut_off.uncertain_entry_count);
        AfterSequence::new(first_pending_sequence, (first_pending_sequence..end_sequence).map(|_| 0))
    }
}
