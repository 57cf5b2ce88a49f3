//! Admits the entries of the offline counter, and their repeats after a lost disk.

use std::ops::ControlFlow;

use slotledger_http_api::Role;
use slotledger_ledger::{EncodedEntry, EntryKind, EntryRequest, OfflineTag, PastEntry};

use super::attempt::{Context, Draft};
use super::counts;
use crate::offline_state::{ClosedReason, MAX_OFFLINE_QUEUE_COUNT};
use crate::queue::check_view;
use crate::refusal::{AdmissionError, Refusal};
use crate::replica::Replica;
use crate::store::Store;
use crate::view::View;

impl Replica {
    /// Returns the entry for `draft`, which has `is_offline` or an `offline_tag`.
    pub(super) fn prepare_offline_entry<S: Store>(
        &mut self,
        context: &Context<S>,
        draft: &Draft,
    ) -> Result<EncodedEntry, AdmissionError<S::Error>> {
        let Context { view, store, depot, ledger, clock, .. } = *context;
        if context.series_entries.is_some() {
            return Err(Refusal::Contradiction("a series takes no offline entry".into()).into());
        }
        if let Some(tag) = draft.request.offline_tag {
            return self.prepare_resent_entry(context, draft, tag);
        }
        let date = self.get_offline_date(view, clock)?;
        let preview = self.queue.get_offline_preview(view, store, date).map_err(AdmissionError::Store)?;
        if preview.count_entries() >= MAX_OFFLINE_QUEUE_COUNT {
            return Err(Refusal::OfflineQueueFull.into());
        }
        // A waiting scan needs a decision, and not the question whether this one repeats it.
        preview.check_no_waiting_scan(draft.request.household)?;
        let draft = self.check_repetition(view, store, draft, clock)?;
        let preview = self.queue.get_offline_preview(view, store, date).map_err(AdmissionError::Store)?;
        let verdict =
            preview.prepare_entry(&draft.request, context).map_err(|error| counts::convert_error(error, ledger))?;
        let entry = verdict.map_err(|refusal| Refusal::from_offline_refusal(refusal, ledger.catalog()))?;
        Ok(ledger.attribute_entry(depot, &entry, &draft.submitted_by))
    }

    /// The ledger books a tag once, so the entry needs no check for a lost try.
    fn prepare_resent_entry<S: Store>(
        &mut self,
        context: &Context<S>,
        draft: &Draft,
        tag: OfflineTag,
    ) -> Result<EncodedEntry, AdmissionError<S::Error>> {
        if draft.has_offline_proof {
            self.record_missing_entry(context.view, tag);
        }
        check_view(context.view)?;
        // A proven entry with such a tag was accepted after blocks that the operators have given up.
        if u64::from(tag.base_height) >= context.ledger.height() && !draft.has_offline_proof {
            return Err(
                Refusal::Contradiction(format!("offline_tag {tag} is not from an earlier disk of this node")).into()
            );
        }
        // A count may have seen the goods since the first try.
        let request = EntryRequest { ignore_later_counts: false, ..draft.request.clone() };
        let tag = self.select_free_tag(context, &request, tag)?;
        // No allowance limits the entry, unless it is a copy, which the ledger rejects. Entries from before a new key or from
        // release 0.4.0 have no proof. While they are awaited, a clerk may book goods with them, but not reverse any.
        let is_copy = context.ledger.is_offline_tag_booked(context.depot, tag);
        let is_awaited = self.offline.awaits_resend && request.kind != EntryKind::Reverse;
        if !draft.has_offline_proof && !is_awaited && !is_copy && draft.role < Role::Supervisor {
            return Err(Refusal::UnprovenResend.into());
        }
        let request = EntryRequest { offline_tag: Some(tag), ..request };
        let entry = counts::prepare_entry(context, &mut self.queue, &Draft { request, ..draft.clone() })?;
        // The entry is not overdue, so no hold keeps it for its date. Only the depot's own date can show that it was ahead.
        let (ledger_date, own_date) =
            (context.ledger.date(), self.calendar.get_own_date(context.ledger, context.clock));
        let may_ledger_lag = own_date.is_none_or(|(date, _)| date != ledger_date);
        match entry.get_occurred_on().filter(|&date| date > ledger_date && may_ledger_lag) {
            Some(date) => Err(ClosedReason::LedgerBehind(date, ledger_date).into()),
            None => Ok(entry),
        }
    }

    /// Returns the `tag` of the resent `request`, or a new one if another entry has it. A node that was started from an
    /// image of its machine gives the tags of the entries that it lacks to others.
    fn select_free_tag<S: Store>(
        &mut self,
        &Context { view, store, depot, ledger, .. }: &Context<S>,
        request: &EntryRequest,
        tag: OfflineTag,
    ) -> Result<OfflineTag, AdmissionError<S::Error>> {
        if request.kind == EntryKind::Reverse {
            return Ok(tag);
        }
        let entry = ledger.resolve_request(request)?;
        let get_position = |entry: &EncodedEntry| entry.get_offline_tag().map(|it| (it.base_height, it.number));
        let preview = self.queue.get_preview(view, store).map_err(AdmissionError::Store)?;
        let find_queued_entry =
            |number| preview.iter_entries().find(|it| get_position(it) == Some((tag.base_height, number)));
        let mut holder = find_queued_entry(tag.number).cloned();
        if holder.is_none()
            && ledger.is_offline_tag_booked(depot, tag)
            && store.get_unmatched_height(&entry).map_err(AdmissionError::Store)? <= Some(tag.base_height.into())
        {
            let mut visit = |past_entry: PastEntry| {
                holder = past_entry.entry.filter(|it| get_position(it) == get_position(&entry));
                if holder.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
            };
            store.visit_entries(ledger.get_next_sequence(depot), &mut visit).map_err(AdmissionError::Store)?;
        }
        if holder.is_none_or(|holder| holder.to_unanswered_content() == entry.to_unanswered_content()) {
            return Ok(tag);
        }
        // The counter numbers its entries from 0, and other devices may still resend those.
        let mut tags = (0..=u16::MAX).rev().map(|number| OfflineTag { number, ..tag });
        let free_tag =
            tags.find(|&it| find_queued_entry(it.number).is_none() && !ledger.is_offline_tag_booked(depot, it));
        Ok(free_tag.ok_or(Refusal::OfflineQueueFull)?)
    }

    /// Refuses an issue to a household while a device may hold an offline handover to the same persons that this disk lacks.
    pub(super) fn check_resend_complete(&self, view: &View, request: &EntryRequest) -> Result<(), ClosedReason> {
        let is_issue = matches!(request.kind, EntryKind::Issue | EntryKind::Basket | EntryKind::LateIssue);
        let is_awaited = |card| self.is_resend_awaited(view) && view.ledger.may_have_served_offline(view.depot, card);
        if is_issue && request.household.is_some_and(is_awaited) { Err(ClosedReason::AwaitsResend) } else { Ok(()) }
    }
}
