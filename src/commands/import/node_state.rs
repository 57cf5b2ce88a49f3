//! What an import reads from the node before it submits anything.

use std::collections::{BTreeSet, HashMap, HashSet};

use anyhow::bail;
use serde::Deserialize;
use slotledger_client::{Client, ClientError};
use slotledger_http_api::{AtHeight, DateSource, Entries, EntryReply, EntryStatus, Lots, Waybills};
use slotledger_ledger::{Card, CardStatus, Catalog, Date, EntryKind, FACTS_RULE_VERSION, Registration};
use slotledger_records::import::{DepotState, ImportedEntry, RowSource, Submission, SubmissionState};

use crate::bulk_submission::TimeoutArguments;
use crate::output::print_diagnostic;
use crate::progress::create_progress_bar;

/// A line of a register that changes nothing, with the reason.
type IgnoredHousehold = (Registration, &'static str);

const PAGE_LENGTH: usize = 1000;
/// The longest time for which an entry is taken to have been pending.
const MAX_STALL_DAYS: u16 = 7;
/// The largest correction of the node's clock after which its earlier times still order entries.
const MAX_CLOCK_STEP_S: i64 = 300;
const DAY_S: i64 = 24 * 60 * 60;

/// The depot's earlier entries.
pub(super) struct History {
    /// Oldest first. Those whose ids the node has lost precede the others.
    pub submissions: Vec<Submission>,
    /// The id of the node's last submission.
    pub last_id: String,
    /// `submissions` has every entry up to this height, except in a gap.
    pub height: u64,
}

#[derive(Deserialize)]
struct GenesisDate {
    start_date: Date,
}

/// A client whose reads are retried.
pub(super) struct NodeReader<'a> {
    pub client: &'a Client,
    pub timeout: &'a TimeoutArguments,
}

impl NodeReader<'_> {
    pub fn retry<T>(&self, request: impl FnMut(&Client) -> Result<T, ClientError>) -> Result<T, ClientError> {
        self.client.retry_until(self.timeout.compute_deadline(), request)
    }

    pub fn read_depot_state(&self, catalog: &Catalog) -> anyhow::Result<DepotState> {
        let index = self.retry(Client::get_session)?.depot;
        let Lots { lots, .. } = self.retry(|client| client.get_lots(Some(index)))?.content;
        let (date, GenesisDate { start_date }) =
            (self.retry(Client::get_status)?.date, self.retry(Client::get_genesis)?);
        let ration_periods =
            catalog.items.iter().filter_map(|item| Some((item.code.clone(), item.get_period(start_date, date)?)));
        let lots = lots.into_iter().map(|view| (view.item, view.lot)).collect();
        let Waybills { waybills } = self.retry(|client| client.get_waybills(Some(index)))?.content;
        let ration_periods = ration_periods.collect();
        Ok(DepotState { index, date, ration_periods, lots, waybills, ..DepotState::default() })
    }

    /// Splits `households` into those that a register must leave as they are and those that it adds or changes.
    /// Omits the unchanged ones. A replaced card stands for its household.
    pub fn partition_register(
        &self,
        households: &[Registration],
    ) -> anyhow::Result<(Vec<IgnoredHousehold>, Vec<Registration>)> {
        let (mut ignored_households, mut other_households) = (Vec::new(), Vec::new());
        let (mut row_cards, mut new_count, mut unchanged_count) = (HashMap::new(), 0, 0);
        let changed_cards = self.list_provisional_cards()?;
        for &registration in create_progress_bar("checking cards", households.len() as u64).wrap_iter(households.iter())
        {
            let mut household = self.retry(|client| client.get_household(registration.card))?;
            while let Some(card) = household.replaced_by {
                household = self.retry(|client| client.get_household(card))?;
            }
            if let Some(other_card) = row_cards.insert(household.card, registration.card) {
                bail!(
                    "the cards {other_card} and {} are of one household, whose card is now {}; keep one of their rows",
                    registration.card,
                    household.card
                );
            }
            if household.card != registration.card {
                print_diagnostic(format!(
                    "note: card {} was replaced, so its row applies to card {}",
                    registration.card, household.card
                ));
            }
            let is_registered = household.status == CardStatus::Registered;
            let is_equal = registration.size == household.size
                && registration.home_depot.is_none_or(|depot| household.home_depot == Some(depot));
            match household.status {
                CardStatus::Suspended => ignored_households.push((registration, "stays suspended")),
                CardStatus::Merged => ignored_households.push((registration, "stays merged into another")),
                _ if registration.size == 0 => {
                    bail!("the size of household {} is 0, but a household has at least one person", registration.card)
                }
                _ if changed_cards.contains(&household.card) => {
                    ignored_households.push((
                        registration,
                        "keeps the size that a provisional change gave it, which officers must review",
                    ));
                }
                // The file may be older than that change, and would then count its persons twice or not at all.
                _ if household.has_moved_members && ![0, household.size].contains(&registration.size) => {
                    ignored_households.push((registration, "keeps its size, since persons have left or joined it"));
                }
                _ if is_registered && is_equal => unchanged_count += 1,
                _ => {
                    new_count += usize::from(!is_registered);
                    other_households.push(registration);
                }
            }
        }
        let changed_count = other_households.len() - new_count;
        print_diagnostic(format!("households: {new_count} new, {changed_count} changed, {unchanged_count} unchanged"));
        Ok((ignored_households, other_households))
    }

    /// Returns the present cards of the households that provisional changes have taken persons from or given persons to.
    fn list_provisional_cards(&self) -> anyhow::Result<HashSet<Card>> {
        // The node of an earlier release has no such list.
        if self.retry(|client| client.get_admin_view())?.content.rule_version < FACTS_RULE_VERSION {
            return Ok(HashSet::new());
        }
        let changes = self.retry(|client| client.get_provisional_changes(None))?.content.changes;
        Ok(changes.into_iter().flat_map(|view| view.present_source.into_iter().chain([view.present_card])).collect())
    }

    /// Gives each scan on a date of `entries` the card under which they have its household, if that card was replaced
    /// before or after the scan.
    pub fn align_cards(&self, entries: &[ImportedEntry], history: &mut History, today: Date) -> anyhow::Result<()> {
        let issues = entries.iter().filter(|entry| entry.request.new_card.is_none());
        let issues = issues.filter_map(|entry| Some((entry.request.household?, entry.date.unwrap_or(today))));
        let (row_cards, dates): (HashSet<_>, BTreeSet<_>) = issues.unzip();
        let scans =
            history.submissions.iter_mut().filter_map(|Submission { request, source, submitted_on, date, .. }| {
                let scan_dates = request.issued_on.map_or(*submitted_on..=*date, |date| date..=date);
                let is_scan =
                    source.is_none() && request.new_card.is_none() && dates.range(scan_dates).next().is_some();
                request.household.as_mut().filter(|card| is_scan && !row_cards.contains(card))
            });
        let scans = Vec::from_iter(scans);
        let scanned_cards = HashSet::<Card>::from_iter(scans.iter().map(|card| **card));
        let mut row_cards_by_card = HashMap::new();
        // A pair of cards is found from either side.
        for &card in if scanned_cards.len() < row_cards.len() { &scanned_cards } else { &row_cards } {
            let cards = self.list_cards(card)?;
            let row_card = cards.iter().copied().find(|card| row_cards.contains(card));
            row_cards_by_card.extend(cards.into_iter().filter_map(|card| Some((card, row_card?))));
        }
        scans.into_iter().for_each(|card| *card = row_cards_by_card.get(card).copied().unwrap_or(*card));
        Ok(())
    }

    /// Returns all cards that the household of `card` has had. The depot's scans rest on its node's state, even if that is stale.
    fn list_cards(&self, card: Card) -> anyhow::Result<Vec<Card>> {
        let query = [("allow_stale", "true".to_owned()), ("card", card.to_string()), ("limit", "1".to_owned())];
        let Entries { former_cards: mut cards, .. } = self.retry(|client| client.search_entries(&query))?.content;
        let mut next_card = Some(card);
        while let Some(card) = next_card {
            cards.push(card);
            next_card = self.retry(|client| client.with_stale_reads(true).get_household(card))?.replaced_by;
        }
        Ok(cards)
    }

    /// Reads all of the depot's entries, and sets the dates of `depot` that follow from them.
    pub fn read_history(&self, depot: &mut DepotState, catalog: &Catalog) -> anyhow::Result<History> {
        let AtHeight { height, .. } = self.retry(|client| client.get_balances(Some(depot.index)))?;
        let mut submissions = Vec::new();
        for is_without_id in [false, true] {
            let mut query = vec![("limit", PAGE_LENGTH.to_string())];
            // A gap of the history makes this list stale.
            query.extend(
                ["without_id", "allow_stale"]
                    .map(|name| (name, is_without_id.to_string()))
                    .into_iter()
                    .filter(|_| is_without_id),
            );
            let mut end_ticket = None;
            loop {
                let page_query = [
                    &query[..],
                    Vec::from_iter(end_ticket.map(|ticket: u64| ("before", ticket.to_string()))).as_slice(),
                ]
                .concat();
                let Entries { entries, gap_end_date, .. } =
                    self.retry(|client| client.search_entries(&page_query))?.content;
                depot.gap_end_date = depot.gap_end_date.max(gap_end_date);
                let is_last_page = entries.len() < PAGE_LENGTH;
                end_ticket = entries.last().map(|reply| reply.ticket);
                submissions.extend(entries.into_iter().map(|reply| convert_reply(reply, depot.date, catalog)));
                if is_last_page {
                    break;
                }
            }
        }
        submissions.reverse();
        // A supervisor states the time when the host's clock cannot be trusted.
        if !matches!(self.retry(Client::get_date)?.source, Some(DateSource::HostClock | DateSource::Device)) {
            submissions.iter_mut().for_each(|submission| submission.event_minutes = None);
        }
        for Submission { request, date, .. } in submissions.iter().filter(|it| it.state != SubmissionState::Rejected) {
            depot.settlement_dates.extend(request.counterparty.zip(request.waybill).map(|waybill| (waybill, *date)));
        }
        let last_id = submissions.last().map(|submission| submission.id.clone()).unwrap_or_default();
        Ok(History { submissions, last_id, height })
    }
}

/// `today` is the ledger's date.
fn convert_reply(reply: EntryReply, today: Date, catalog: &Catalog) -> Submission {
    let state = match reply.status {
        // An entry without id is in the ledger, even if its outcome is unknown.
        EntryStatus::Unknown if !reply.id.is_empty() => SubmissionState::Unknown,
        EntryStatus::Committed if !reply.is_applied() => SubmissionState::Rejected,
        _ if reply.reversed_by.is_some() => SubmissionState::Reversed,
        _ => SubmissionState::Accepted,
    };
    let may_predate_sources = reply.accepted_sequence.is_none();
    // The clock was wrong before or after it was set, unless that was by whole days.
    let has_clock_step = reply
        .clock_step_s
        .is_some_and(|step_s| (MAX_CLOCK_STEP_S..DAY_S - MAX_CLOCK_STEP_S).contains(&step_s.rem_euclid(DAY_S)));
    let [first_unix_ms, last_unix_ms] = compute_event_interval(&reply);
    let EntryReply { id, entry: request, sequence, submitted_unix_ms, .. } = reply;
    // The node's clock may be wrong, so it only widens the range of dates, by at most the duration of a stall.
    let clock_date = catalog.utc_offset.get_date(submitted_unix_ms);
    let (first_date, date) = match (reply.date, reply.status) {
        (Some(date), _) => (date, date),
        (None, EntryStatus::Pending) => (today, clock_date.clamp(today, today.add_days(MAX_STALL_DAYS))),
        // Release 0.1.0 stored no date.
        (None, _) => (clock_date.min(today), clock_date.min(today)),
    };
    let is_plausible = (first_date.subtract_days(MAX_STALL_DAYS)..first_date).contains(&clock_date);
    let submitted_on = if is_plausible { clock_date } else { first_date };
    let submitted_on = reply.accepted_date.map_or(submitted_on, |date| date.min(submitted_on));
    // A device keeps an entry for some hours while its node is down.
    let created_on = catalog.utc_offset.get_date(first_unix_ms);
    let submitted_on = if created_on.add_days(1) == submitted_on { created_on } else { submitted_on };
    let source = reply.source.as_deref().and_then(RowSource::parse);
    let midnight_unix_ms = catalog.utc_offset.get_midnight_unix_ms(date);
    let get_minutes = |unix_ms: u64| (unix_ms.saturating_sub(midnight_unix_ms) / 60_000).min(24 * 60 - 1) as u16;
    let event_minutes = (clock_date == date && !has_clock_step).then(|| [first_unix_ms, last_unix_ms].map(get_minutes));
    Submission { id, request, source, state, date, submitted_on, sequence, event_minutes, may_predate_sources }
}

/// Returns the earliest and the latest Unix time in milliseconds at which the goods of a live entry may have moved. Either
/// the node's or the client's clock may be the wrong one, and the goods of a scan wait for its outcome.
fn compute_event_interval(reply: &EntryReply) -> [u64; 2] {
    let EntryReply { entry, submitted_unix_ms, .. } = reply;
    let awaits_outcome = matches!(entry.kind, EntryKind::Issue | EntryKind::Basket) && entry.offline_tag.is_none();
    let wait_ms = match reply.status {
        _ if !awaits_outcome => 0,
        EntryStatus::Pending => u64::MAX,
        _ => reply.committed_unix_ms.map_or(0, |unix_ms| unix_ms.saturating_sub(*submitted_unix_ms)),
    };
    let created_unix_ms = reply.created_unix_ms.unwrap_or(*submitted_unix_ms);
    [created_unix_ms.min(*submitted_unix_ms), created_unix_ms.max(*submitted_unix_ms).saturating_add(wait_ms)]
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    /// Returns the minutes of an entry of `kind` that was submitted at 10:00 UTC, with other `times` in minutes.
    fn get_event_minutes(kind: &str, times: &[(&str, i64)]) -> Option<[u16; 2]> {
        create_submission(kind, times).event_minutes
    }

    fn create_submission(kind: &str, times: &[(&str, i64)]) -> Submission {
        let (catalog, date) = (Catalog::create_sample(), "2027-02-10".parse().unwrap());
        let mut reply = json!({
            "id": "a", "status": "committed", "outcome": "applied", "date": date, "ticket": 1, "submitted_by": "clerk",
            "stale": false, "entry": {"kind": kind, "item": "rice", "quantity": 5},
        });
        for &(name, minutes) in [("submitted_unix_ms", 600)].iter().chain(times) {
            reply[name] = Value::from(catalog.utc_offset.get_midnight_unix_ms(date) as i64 + minutes * 60_000);
        }
        convert_reply(serde_json::from_value(reply).unwrap(), date, &catalog)
    }

    #[test]
    fn entry_that_waited_on_its_device_overnight_may_be_of_the_previous_date() {
        let submission = create_submission("issue", &[("created_unix_ms", -120)]);
        assert_eq!(submission.submitted_on.add_days(1), submission.date);
    }

    #[test]
    fn event_time_spans_the_wait_of_a_scan_and_the_disagreement_of_two_clocks() {
        assert_eq!(get_event_minutes("issue", &[]), Some([600, 600]));
        assert_eq!(get_event_minutes("issue", &[("committed_unix_ms", 840)]), Some([600, 840]));
        assert_eq!(get_event_minutes("receive", &[("committed_unix_ms", 840)]), Some([600, 600]));
        assert_eq!(get_event_minutes("receive", &[("created_unix_ms", 480)]), Some([480, 600]));
        assert_eq!(
            get_event_minutes("issue", &[("created_unix_ms", 900), ("committed_unix_ms", 605)]),
            Some([600, 905])
        );
    }
}
