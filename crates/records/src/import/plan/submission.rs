//! What a node knows of the entries that it received earlier.

use slotledger_ledger::{Catalog, Date, EntryKind, EntryRequest, OccurredOn};

use super::source::RowSource;
use crate::import::map::identity::{STOCKTAKE_ID_PREFIX, append_goods};

/// The progress of a [`Submission`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SubmissionState {
    /// The entry is pending or applied.
    Accepted,
    /// The entry was applied, and a later one undid it.
    Reversed,
    /// The entry changed nothing.
    Rejected,
    /// The node refused the entry, because it cannot tell whether an equal one in the ledger is the same.
    Unknown,
}

/// An entry that the node received earlier.
#[derive(Clone, Debug)]
pub struct Submission {
    /// Its id; empty if the node lost it with a disk.
    pub id: String,
    /// Its content, in base units.
    pub request: EntryRequest,
    /// Its row, if it is known to be imported.
    pub source: Option<RowSource>,
    /// Its progress.
    pub state: SubmissionState,
    /// The date on which it was booked.
    pub date: Date,
    /// The earliest date on which it may have been submitted. It precedes `date` if the entry waited through a stall.
    pub submitted_on: Date,
    /// Its number at the depot, once it is committed.
    pub sequence: Option<u64>,
    /// The first and the last minute since the valley's midnight at which its goods may have moved, if it was entered live
    /// and the node's clock showed `date`.
    pub event_minutes: Option<[u16; 2]>,
    /// Whether a release before 0.4.0 accepted it. Of those, 0.1.0 and 0.2.0 recorded no source for an imported row.
    pub may_predate_sources: bool,
}

impl Submission {
    /// Returns whether the node lost the id, and with it the source.
    pub fn has_lost_id(&self) -> bool {
        self.id.is_empty()
    }

    /// Returns whether the entry may be a row although it has no source. Releases 0.1.0 and 0.2.0 recorded none, and derived ids
    /// with these prefixes.
    pub(crate) fn has_lost_source(&self) -> bool {
        self.has_lost_id() || self.source.is_none() && ["import-", "row-"].iter().any(|it| self.id.starts_with(it))
    }

    /// Returns whether the console or `submit` drew the id at random, so that no file can have it.
    pub(crate) fn has_random_id(&self) -> bool {
        let is_hexadecimal =
            |text: &str, length| text.len() == length && text.bytes().all(|byte| byte.is_ascii_hexdigit());
        // An id may start with its depot, as in `@3-`.
        let name =
            self.id.strip_prefix('@').and_then(|id| id.split_once('-')).map_or(self.id.as_str(), |(_, name)| name);
        let is_random =
            name.strip_prefix("console-").is_some_and(|digits| is_hexadecimal(digits, 32)) || is_hexadecimal(name, 16);
        is_random && self.source.is_none()
    }

    /// Returns the date of the event, if the entry or its row stated one.
    pub fn get_stated_date(&self) -> Option<Date> {
        get_request_date(&self.request).or(self.source.as_ref().and_then(|it| it.date))
    }

    /// Returns [`get_stocktake_key`] for the row that booked the entry.
    pub(crate) fn get_stocktake_key(&self) -> Option<&str> {
        get_stocktake_key(self.source.as_ref()?.id.as_ref().unwrap_or(&self.id), &self.request)
    }

    /// Returns whether the event took place when the entry was submitted.
    pub(crate) fn is_live(&self) -> bool {
        let is_scan = matches!(self.request.kind, EntryKind::Issue | EntryKind::Basket) && self.source.is_none();
        self.request.occurred_on.map_or(is_scan, |occurred_on| occurred_on == OccurredOn::Now)
    }

    /// Returns text such as `entry 12 of 2027-02-10 (issue, 5 kg of rice, card 17)`.
    pub fn describe(&self, catalog: &Catalog) -> String {
        let name = self.sequence.map_or("a pending entry".to_owned(), |sequence| format!("entry {sequence}"));
        let name = if self.state == SubmissionState::Reversed { format!("the reversed {name}") } else { name };
        format!(
            "{name} of {} ({})",
            self.get_stated_date().unwrap_or(self.date),
            describe_request(&self.request, catalog)
        )
    }
}

/// Returns the row's `id` if it is that of a count on a stocktake sheet, and so names its cut-off and its goods.
pub(super) fn get_stocktake_key<'a>(id: &'a str, request: &EntryRequest) -> Option<&'a str> {
    let is_count = request.kind == EntryKind::Count;
    (is_count && id.starts_with(STOCKTAKE_ID_PREFIX) && id.ends_with(&append_goods("", request))).then_some(id)
}

pub(super) fn get_request_date(request: &EntryRequest) -> Option<Date> {
    request.issued_on.or(request.occurred_on.and_then(OccurredOn::to_date)).or(request.counted_on)
}

/// Returns text such as `issue, 5 kg of rice, card 17`.
pub(crate) fn describe_request(request: &EntryRequest, catalog: &Catalog) -> String {
    let lines = request.lines.iter().flatten().map(|line| (&line.item, &line.quantity));
    let goods = lines.chain(request.item.iter().zip(&request.quantity)).filter_map(|(code, quantity)| {
        let item = catalog.get_item(catalog.find_item(code)?)?;
        Some(format!("{} of {code}", item.format_quantity(quantity.to_base_units(item).ok()?)))
    });
    let parties = [
        request.lot.as_ref().map(|lot| format!("lot {lot}")),
        request.household.map(|card| format!("card {card}")),
        request.recipient.clone(),
        request.supplier.clone(),
        request.counterparty.map(|depot| catalog.get_depot_name(depot)),
        request.reference.clone(),
    ];
    Vec::from_iter([request.kind.to_string()].into_iter().chain(goods).chain(parties.into_iter().flatten())).join(", ")
}
