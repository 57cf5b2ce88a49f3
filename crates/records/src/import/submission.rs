//! What a node knows of the entries that it received earlier.

use slotledger_ledger::{Catalog, Date, EntryRequest, LotCode};

use super::source::RowSource;

/// The item, the lot and the size of each change of stock.
pub(super) type Movements = Vec<(String, Option<LotCode>, i64)>;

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
    /// Its id at the node, if a link has given it that of a row.
    pub node_id: Option<String>,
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
    /// What it changed, unless it is pending or older than release 0.2.0.
    pub movements: Option<Movements>,
    /// Its number at the depot, once it is committed.
    pub sequence: Option<u64>,
    /// The height of its block, once it is committed.
    pub height: Option<u64>,
    /// The name of the token that submitted it.
    pub submitted_by: String,
    /// The time of submission on the node's clock.
    pub submitted_unix_ms: u64,
}

impl Submission {
    /// The id of a submission that only holds a source.
    pub(super) const PLACEHOLDER_ID: &str = "\0";

    /// Returns its id at the node, which is empty if the node lost it.
    pub fn get_node_id(&self) -> &str {
        self.node_id.as_deref().unwrap_or(&self.id)
    }

    /// Returns whether the node lost the id, even if a link has given it a row's.
    pub(super) fn has_lost_id(&self) -> bool {
        self.get_node_id().is_empty()
    }

    pub(super) fn is_placeholder(&self) -> bool {
        self.id == Self::PLACEHOLDER_ID
    }

    /// Returns whether the node lost the id, and with it the origin of the entry.
    pub fn is_orphan(&self) -> bool {
        self.id.is_empty()
    }

    /// Returns whether it is pending or was applied, even if it has been reversed since.
    pub(super) fn was_accepted(&self) -> bool {
        matches!(self.state, SubmissionState::Accepted | SubmissionState::Reversed)
    }

    /// Returns whether the console or `submit` drew the id at random, so that no file can have it.
    pub(super) fn has_random_id(&self) -> bool {
        let is_hexadecimal =
            |text: &str, length| text.len() == length && text.bytes().all(|byte| byte.is_ascii_hexdigit());
        // An id may start with its depot, as in `@3-`.
        let name =
            self.id.strip_prefix('@').and_then(|id| id.split_once('-')).map_or(self.id.as_str(), |(_, name)| name);
        let is_random =
            name.strip_prefix("console-").is_some_and(|digits| is_hexadecimal(digits, 32)) || is_hexadecimal(name, 16);
        is_random && self.source.is_none()
    }

    /// Returns whether it was imported from a row without an id.
    pub(super) fn is_derived(&self) -> bool {
        self.source.as_ref().is_some_and(|source| source.is_derived)
    }

    /// Returns the date of the event, if the entry or its row stated one.
    pub(super) fn get_stated_date(&self) -> Option<Date> {
        self.request.issued_on.or_else(|| self.source.as_ref()?.date)
    }

    /// Returns whether the event may have taken place on `date`. Without a stated date, it did when it was submitted.
    pub(super) fn may_have_date(&self, date: Date) -> bool {
        self.get_stated_date().map_or((self.submitted_on..=self.date).contains(&date), |stated| stated == date)
    }

    /// Returns the id of the next attempt, if this one is not in effect. A node keeps each id's first result.
    pub(super) fn get_retry_id(&self) -> Option<String> {
        (self.state != SubmissionState::Accepted).then(|| format!("{}~", self.id))
    }

    /// Returns text such as `entry 12 of 2027-02-10 (issue, 5 kg of rice, card 17)`.
    pub(super) fn describe(&self, catalog: Option<&Catalog>) -> String {
        let Self { request, date, .. } = self;
        let lines = request.lines.iter().flatten().map(|line| (&line.item, &line.quantity));
        let goods = lines.chain(request.item.iter().zip(&request.quantity)).filter_map(|(code, quantity)| {
            let item = catalog?.get_item(catalog?.find_item(code)?)?;
            Some(format!("{} of {code}", item.format_quantity(quantity.to_base_units(item).ok()?)))
        });
        let parties = [
            request.lot.as_ref().map(|lot| format!("lot {lot}")),
            request.household.map(|card| format!("card {card}")),
            request.recipient.clone(),
            catalog.zip(request.counterparty).map(|(catalog, depot)| catalog.get_depot_name(depot)),
        ];
        let fields: Vec<_> =
            [request.kind.to_string()].into_iter().chain(goods).chain(parties.into_iter().flatten()).collect();
        let name = self.sequence.map_or("a pending entry".to_owned(), |sequence| format!("entry {sequence}"));
        let name = if self.state == SubmissionState::Reversed { format!("the reversed {name}") } else { name };
        format!("{name} of {date} ({})", fields.join(", "))
    }
}
