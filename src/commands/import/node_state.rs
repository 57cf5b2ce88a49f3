//! What an import reads from the node before it submits anything.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use serde::de::DeserializeOwned;
use slotledger_client::{Client, encode_path_segment};
use slotledger_http_api::{Entries, EntryReply, EntryStatus, Lots, Session, Waybills};
use slotledger_ledger::{Card, CardStatus, Catalog, Date, HouseholdView, RequestError};
use slotledger_records::import::{
    DepotState, ImportedEntry, LineMessage, Lookup, Messages, Submission, SubmissionState,
};

use crate::bulk_submission::TimeoutArguments;
use crate::progress::create_progress_bar;

const PAGE_LENGTH: usize = 1000;
/// The number of newest submissions that are always read. Older ones are looked up by id.
const RECENT_SUBMISSION_COUNT: usize = 20_000;

/// A client whose reads are retried.
pub(super) struct NodeReader<'a> {
    pub client: &'a Client,
    pub timeout: &'a TimeoutArguments,
}

impl NodeReader<'_> {
    pub fn read<T: DeserializeOwned>(&self, path: &str, query: &[(&str, String)]) -> anyhow::Result<T> {
        Ok(self.client.retry_until(self.timeout.compute_deadline(), |client| client.read(path, query))?)
    }

    pub fn read_depot_state(&self, catalog: &Catalog) -> anyhow::Result<DepotState> {
        let index = self.read::<Session>("/v1/session", &[])?.depot;
        let Lots { lots } = self.read("/v1/lots", &[("depot", index.to_string())])?;
        let date = self.client.get_status()?.date;
        // Until a household's allowances tell more, only today is known to be in the current period.
        let limited_items = catalog.items.iter().filter(|item| item.household_limit.is_some());
        let ration_periods = limited_items.map(|item| (item.code.clone(), date..date.add_days(1))).collect();
        let lots = lots.into_iter().map(|view| (view.item, view.lot)).collect();
        let Waybills { waybills } = self.read("/v1/waybills", &[("depot", index.to_string())])?;
        Ok(DepotState { index, date, ration_periods, lots, waybills })
    }

    /// Sets the ration periods of `depot`, and returns an error for each of `entries` whose printed card is unknown.
    pub fn read_households(&self, entries: &[ImportedEntry], depot: &mut DepotState) -> anyhow::Result<Messages> {
        let (mut known_cards, mut has_periods, mut messages) = (HashSet::new(), false, Messages::default());
        let bar = create_progress_bar("checking cards", entries.len() as u64);
        for ImportedEntry { line, request, .. } in bar.wrap_iter(entries.iter()) {
            known_cards.extend(request.new_card);
            let is_needed = |card: &Card| !known_cards.contains(card) && (!has_periods || card.to_number().is_none());
            let Some(card) = request.household.filter(is_needed) else { continue };
            let household: HouseholdView =
                self.read(&format!("/v1/households/{}", encode_path_segment(&card.to_string())), &[])?;
            if household.status == CardStatus::Unknown && card.to_number().is_none() {
                messages
                    .errors
                    .push(LineMessage { line: *line, message: RequestError::UnregisteredCard(card).to_string() });
                continue;
            }
            known_cards.insert(card);
            has_periods |= !household.allowances.is_empty();
            depot
                .ration_periods
                .extend(household.allowances.into_iter().map(|view| (view.item, view.period_start..view.renews_on)));
        }
        Ok(messages)
    }

    /// Returns the newest submissions, and each older one that may be among `entries`.
    pub fn find_submissions(&self, entries: &[ImportedEntry]) -> anyhow::Result<Vec<Submission>> {
        let recent_submissions = self.list_submissions(None, RECENT_SUBMISSION_COUNT)?;
        if recent_submissions.len() < RECENT_SUBMISSION_COUNT {
            return Ok(recent_submissions);
        }
        let mut submissions: BTreeMap<_, _> =
            recent_submissions.into_iter().map(|submission| (submission.id.clone(), submission)).collect();
        let mut lookups: BTreeSet<_> = entries.iter().flat_map(ImportedEntry::list_lookups).collect();
        let bar = create_progress_bar("comparing", lookups.len() as u64);
        while let Some(lookup) = lookups.pop_first() {
            let found_submissions = match &lookup {
                Lookup::Id(id) => {
                    let reply =
                        self.client.retry_until(self.timeout.compute_deadline(), |client| client.get_entry(id, 0))?;
                    let submission = reply.map(convert_reply);
                    lookups.extend(submission.as_ref().and_then(Submission::get_retry_prefix).map(Lookup::Prefix));
                    Vec::from_iter(submission)
                }
                Lookup::Prefix(prefix) => self.list_submissions(Some(prefix), usize::MAX)?,
                Lookup::AnyWithPrefix(prefix) => self.list_submissions(Some(prefix), 1)?,
            };
            submissions.extend(found_submissions.into_iter().map(|submission| (submission.id.clone(), submission)));
            bar.inc(1);
        }
        Ok(submissions.into_values().collect())
    }

    fn list_submissions(&self, id_prefix: Option<&str>, max_count: usize) -> anyhow::Result<Vec<Submission>> {
        let (mut submissions, mut last_ticket) = (Vec::new(), None::<u64>);
        while submissions.len() < max_count {
            let mut query = vec![("limit", PAGE_LENGTH.min(max_count).to_string())];
            query.extend(id_prefix.map(|prefix| ("id_prefix", prefix.to_owned())));
            query.extend(last_ticket.map(|ticket| ("before", ticket.to_string())));
            let Entries { entries } = self.read("/v1/entries", &query)?;
            let Some(last_entry) = entries.last() else { break };
            last_ticket = Some(last_entry.ticket);
            submissions.extend(entries.into_iter().map(convert_reply));
        }
        Ok(submissions)
    }
}

fn convert_reply(reply: EntryReply) -> Submission {
    let state = match reply.status {
        EntryStatus::Unknown => SubmissionState::Unknown,
        EntryStatus::Committed if !reply.is_applied() => SubmissionState::Rejected,
        _ => SubmissionState::Accepted,
    };
    let date = reply.date.unwrap_or(Date::from_unix_seconds((reply.submitted_unix_ms / 1000) as i64));
    Submission { id: reply.id, request: reply.entry, state, date }
}
