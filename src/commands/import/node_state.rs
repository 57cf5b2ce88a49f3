//! What an import reads from the node before it submits anything.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use serde::de::DeserializeOwned;
use slotledger_client::{Client, encode_path_segment};
use slotledger_http_api::{Entries, EntryReply, EntryStatus, Lots, Session, Waybills};
use slotledger_ledger::{Card, CardStatus, Catalog, Date, EntryKind, HouseholdView, Registration, RequestError};
use slotledger_records::import::{
    DepotState, ImportedEntry, LineMessage, Lookup, Messages, Submission, SubmissionState,
};

use crate::bulk_submission::TimeoutArguments;
use crate::progress::create_progress_bar;

const PAGE_LENGTH: usize = 1000;
/// The number of newest submissions that are always read. Older ones are looked up by id, card and item.
const RECENT_SUBMISSION_COUNT: usize = 20_000;
/// The least number of submissions that are read on each side of an older one.
const NEIGHBOUR_COUNT: u64 = 100;
/// The longest time for which an entry is taken to have been pending.
const MAX_STALL_DAYS: u16 = 7;

/// Submissions by ticket.
type Submissions = BTreeMap<u64, Submission>;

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

    fn read_household(&self, card: Card) -> anyhow::Result<HouseholdView> {
        self.read(&format!("/v1/households/{}", encode_path_segment(&card.to_string())), &[])
    }

    /// Splits `households` into the suspended ones, also under a card that replaced theirs, and the others.
    pub fn partition_suspended(&self, households: &[Registration]) -> anyhow::Result<[Vec<Registration>; 2]> {
        let mut groups = [Vec::new(), Vec::new()];
        for &registration in create_progress_bar("checking cards", households.len() as u64).wrap_iter(households.iter())
        {
            let mut household = self.read_household(registration.card)?;
            while let Some(card) = household.replaced_by {
                household = self.read_household(card)?;
            }
            groups[usize::from(household.status != CardStatus::Suspended)].push(registration);
        }
        Ok(groups)
    }

    /// Sets the ration periods of `depot`, and returns an error for each of `entries` whose printed card is unknown.
    pub fn read_households(&self, entries: &[ImportedEntry], depot: &mut DepotState) -> anyhow::Result<Messages> {
        let (mut known_cards, mut has_periods, mut messages) = (HashSet::new(), false, Messages::default());
        let bar = create_progress_bar("checking cards", entries.len() as u64);
        for ImportedEntry { line, request, .. } in bar.wrap_iter(entries.iter()) {
            known_cards.extend(request.new_card);
            let is_needed = |card: &Card| !known_cards.contains(card) && (!has_periods || card.to_number().is_none());
            let Some(card) = request.household.filter(is_needed) else { continue };
            let household = self.read_household(card)?;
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

    /// Returns the newest submissions, and each older one that may be among `entries` or in another version of their file.
    pub fn find_submissions(&self, entries: &[ImportedEntry]) -> anyhow::Result<Vec<Submission>> {
        let mut submissions = Submissions::new();
        if self.read_pages(&[], None, RECENT_SUBMISSION_COUNT, &mut submissions)? == RECENT_SUBMISSION_COUNT {
            let first_recent_ticket = submissions.keys().next().copied();
            let id_lookups = entries.iter().flat_map(ImportedEntry::list_id_lookups);
            self.run_lookups(id_lookups.collect(), &[], first_recent_ticket, &mut submissions)?;
            let known_ids: HashSet<_> = submissions.values().map(|submission| submission.id.clone()).collect();
            let new_entries: Vec<_> =
                entries.iter().filter(|it| !known_ids.contains(&it.get_submission_id())).collect();
            // The other rows of a file were submitted just before and after those that this version still has.
            let tickets =
                submissions.keys().filter(|&&ticket| Some(ticket) < first_recent_ticket && !new_entries.is_empty());
            let page_indexes: BTreeSet<_> = tickets
                .flat_map(|ticket| [ticket.saturating_sub(NEIGHBOUR_COUNT), ticket + NEIGHBOUR_COUNT])
                .map(|ticket| ticket / PAGE_LENGTH as u64)
                .collect();
            for page_index in page_indexes {
                self.read_pages(&[], Some((page_index + 1) * PAGE_LENGTH as u64), PAGE_LENGTH, &mut submissions)?;
            }
            let content_lookups = new_entries.into_iter().flat_map(ImportedEntry::list_content_lookups);
            self.run_lookups(content_lookups.collect(), &[], first_recent_ticket, &mut submissions)?;
        }
        Ok(self.find_orphans(entries)?.into_values().chain(submissions.into_values()).collect())
    }

    /// Returns the newest entries whose ids the node has lost, and each older one that names the goods of `entries`.
    fn find_orphans(&self, entries: &[ImportedEntry]) -> anyhow::Result<Submissions> {
        // A gap in the history makes this search stale.
        let (mut orphans, scope) =
            (Submissions::new(), ["without_id", "allow_stale"].map(|name| (name, true.to_string())));
        if self.read_pages(&scope, None, RECENT_SUBMISSION_COUNT, &mut orphans)? == RECENT_SUBMISSION_COUNT {
            let lookups = entries.iter().flat_map(ImportedEntry::list_content_lookups).collect();
            self.run_lookups(lookups, &scope, orphans.keys().next().copied(), &mut orphans)?;
        }
        // A node of release 0.1.0 ignores the parameter.
        orphans.retain(|_, submission| submission.is_orphan());
        Ok(orphans)
    }

    /// Adds the results of `lookups` that meet the conditions `scope` and are below `end_ticket` to `submissions`.
    fn run_lookups(
        &self,
        mut lookups: BTreeSet<Lookup>,
        scope: &[(&str, String)],
        end_ticket: Option<u64>,
        submissions: &mut Submissions,
    ) -> anyhow::Result<()> {
        let bar = create_progress_bar("comparing", lookups.len() as u64);
        while let Some(lookup) = lookups.pop_first() {
            bar.inc(1);
            let (conditions, max_count) = match lookup {
                Lookup::Id(id) => {
                    let deadline = self.timeout.compute_deadline();
                    if let Some(reply) = self.client.retry_until(deadline, |client| client.get_entry(&id, 0))? {
                        let (ticket, submission) = convert_reply(reply);
                        lookups.extend(submission.get_retry_prefix().map(Lookup::Prefix));
                        submissions.insert(ticket, submission);
                    }
                    continue;
                }
                Lookup::Prefix(prefix) => (vec![("id_prefix", prefix)], usize::MAX),
                Lookup::AnyWithPrefix(prefix) => (vec![("id_prefix", prefix)], 1),
                Lookup::Card(card) => (vec![("card", card.to_string())], usize::MAX),
                Lookup::ItemWithoutCard(item) => (vec![("item", item), ("without_card", true.to_string())], usize::MAX),
            };
            self.read_pages(&[scope, &conditions].concat(), end_ticket, max_count, submissions)?;
        }
        Ok(())
    }

    /// Adds the newest `max_count` submissions below `end_ticket` that meet `conditions`, and returns their number.
    fn read_pages(
        &self,
        conditions: &[(&str, String)],
        mut end_ticket: Option<u64>,
        max_count: usize,
        submissions: &mut Submissions,
    ) -> anyhow::Result<usize> {
        let mut count = 0;
        while count < max_count && count % PAGE_LENGTH == 0 {
            let mut query = [conditions, &[("limit", PAGE_LENGTH.min(max_count).to_string())]].concat();
            query.extend(end_ticket.map(|ticket| ("before", ticket.to_string())));
            let Entries { entries } = self.read("/v1/entries", &query)?;
            let Some(last_entry) = entries.last() else { break };
            (count, end_ticket) = (count + entries.len(), Some(last_entry.ticket));
            submissions.extend(entries.into_iter().map(convert_reply));
        }
        Ok(count)
    }
}

/// Returns the ticket and the submission.
fn convert_reply(reply: EntryReply) -> (u64, Submission) {
    let state = match reply.status {
        // An entry without id is in the ledger, even if its outcome is unknown.
        EntryStatus::Unknown if !reply.id.is_empty() => SubmissionState::Unknown,
        EntryStatus::Committed if !reply.is_applied() => SubmissionState::Rejected,
        _ if reply.reversed_by.is_some() => SubmissionState::Reversed,
        _ => SubmissionState::Accepted,
    };
    let movements = reply.movements.as_ref().filter(|_| reply.entry.kind == EntryKind::Count);
    let count_difference = movements.map(|movements| movements.iter().map(|movement| movement.quantity).sum());
    let EntryReply { id, entry: request, date, sequence, submitted_by, submitted_unix_ms, ticket, .. } = reply;
    let clock_date = Date::from_unix_seconds((submitted_unix_ms / 1000) as i64);
    let date = date.unwrap_or(clock_date);
    // The node's clock may be wrong, so it counts only within the duration of a stall.
    let is_plausible = (date.subtract_days(MAX_STALL_DAYS)..date).contains(&clock_date);
    let submitted_on = if is_plausible { clock_date } else { date };
    (
        ticket,
        Submission {
            id,
            request,
            state,
            date,
            submitted_on,
            count_difference,
            sequence,
            submitted_by,
            submitted_unix_ms,
        },
    )
}
