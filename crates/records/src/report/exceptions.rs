//! The entries of one month that an auditor should look at.

use std::{
    collections::{BTreeMap, HashMap},
    io::{Read, Seek},
};

use rustc_hash::FxHashSet;
use serde::Serialize;
use slotledger_crypto::NodeIndex;
use slotledger_ledger::{
    Beneficiary, Card, Catalog, Date, Entry, EntryKind, EntryRequest, HouseholdEntry, Issue, ItemIndex, Labels, Ledger,
    LotCode, Movement, MovementKind, Operation, Proposal, ReasonCode, Reverse, Update,
};

use super::{
    fields::{EntryPosition, Goods, Parties},
    movement_dates::{MovementDates, is_reclassification, may_be_reversal},
    offline_rejections::list_rejected_offline_entries,
    operations::History,
    period::{Month, MonthReport, Period},
    scan::{CommittedEntry, EntryKey, Scanner, may_have_event},
};
use crate::archive::{Archive, ArchiveError};

/// Why an entry is listed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "docs/records.md defines the kinds")]
pub enum ExceptionKind {
    WriteOff,
    TransitLoss,
    CountDifference,
    Reversal,
    LateIssue,
    AwayFromHome,
    Return,
    CardReplacement,
    Flag,
    ExpiryCorrection,
    Operation,
    Reclassification,
    Registration,
    HouseholdSplit,
    HouseholdMerge,
    LotHold,
    OfflineIssue,
    UndoneIssue,
    RejectedOfflineEntry,
}

/// One exception, or one item and lot of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[allow(missing_docs, reason = "docs/records.md defines the columns")]
pub struct ExceptionRow {
    pub exception: ExceptionKind,
    #[serde(flatten)]
    pub position: EntryPosition,
    pub sequence: u64,
    #[serde(flatten)]
    pub parties: Parties,
    #[serde(flatten)]
    pub goods: Option<Goods>,
    pub lot: Option<LotCode>,
    pub reason: Option<ReasonCode>,
    pub issued_on: Option<Date>,
    pub detail: Option<String>,
    pub submitted_by: Option<String>,
    pub target_sequence: Option<u64>,
    pub reversed_by: Option<u64>,
    pub reversed_by_operation: Option<u64>,
    pub occurred_on: Date,
    /// The item and the quantity in base units.
    #[serde(skip)]
    amount: Option<(ItemIndex, i128)>,
}

/// The exceptions of one kind, reason and item.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[allow(missing_docs, reason = "docs/records.md defines the columns")]
pub struct ExceptionTotal {
    pub exception: ExceptionKind,
    pub reason: Option<String>,
    #[serde(flatten)]
    pub goods: Option<Goods>,
    pub row_count: u64,
}

impl ExceptionRow {
    /// The CSV header.
    pub const COLUMNS: &str = "date,exception,depot,depot_name,household,recipient,item,item_name,lot,quantity,unit,reason,\
                               issued_on,counterparty,counterparty_name,detail,submitted_by,sequence,target_sequence,\
                               reversed_by,height,index,reversed_by_operation,occurred_on";
}

impl ExceptionTotal {
    /// The CSV header.
    pub const COLUMNS: &str = "exception,reason,item,item_name,quantity,unit,row_count";
}

/// Returns the exceptions that `depot`, or any depot, booked in `month`, in ledger order. Those of a depot include the stock
/// that officers moved from or to it.
pub fn build_exception_report(
    archive: &Archive<impl Read + Seek>,
    month: Month,
    depot: Option<NodeIndex>,
    describe_proposal: fn(&Proposal, &Labels) -> String,
) -> Result<MonthReport<ExceptionRow>, ArchiveError> {
    let (scanner, period) = (Scanner::new(archive)?, Period::select(archive, Some(month))?);
    period.check_depot(depot)?;
    let dates = MovementDates::read(&scanner, period.get_segment_indexes(), |_| true)?;
    let classifier =
        Classifier { ledger: &scanner.ledger, history: History::read(&scanner)?, dates, describe_proposal };
    let rejected_times = list_rejected_offline_entries(&scanner, period.get_segment_indexes())?;
    let mut rows = scanner.collect(period.get_segment_indexes(), None, |entry, rows| {
        let has_depot = |depot| depot == entry.depot || entry.movements.iter().any(|it| it.depot == depot);
        if entry.is_applied && depot.is_none_or(has_depot) {
            classifier.add_rows(entry, rows);
            classifier.add_reclassification_rows(entry, rows);
        } else if depot.is_none_or(has_depot) && rejected_times.contains(&(entry.position.height, entry.position.index))
        {
            classifier.add_rejection_rows(entry, rows);
        }
    })?;
    let get_target_key = |row: &ExceptionRow| Some((row.parties.depot, row.target_sequence?));
    let targets = scanner.find_requests(rows.iter().filter_map(get_target_key))?;
    let reversals = rows.iter().filter(|row| row.exception == ExceptionKind::Reversal);
    let mut reversals: HashMap<_, _> = reversals.filter_map(|row| Some((get_target_key(row)?, row.sequence))).collect();
    reversals.extend(find_later_reversals(&scanner, period.get_segment_indexes().end, &rows)?);
    for row in &mut rows {
        // The sequence number of an operation may be another depot's. A reversal has its own reclassification.
        let is_reversible = !matches!(row.exception, ExceptionKind::Operation | ExceptionKind::Reclassification);
        row.reversed_by = reversals.get(&(row.parties.depot, row.sequence)).copied().filter(|_| is_reversible);
        if let Some(target) = get_target_key(row).and_then(|key| targets.get(&key)) {
            row.parties.set_beneficiary(target);
            row.detail = Some(format!("the target is of kind {}", target.kind));
        }
    }
    Ok(MonthReport { is_complete: period.is_complete, rows })
}

/// Returns each of `rows` that a segment from `first_segment_index` on reverses, with the sequence of its reversal.
fn find_later_reversals(
    scanner: &Scanner<impl Read + Seek>,
    first_segment_index: usize,
    rows: &[ExceptionRow],
) -> Result<Vec<(EntryKey, u64)>, ArchiveError> {
    let keys = FxHashSet::from_iter(rows.iter().map(|row| (row.parties.depot, row.sequence)));
    let may_have_reversal = |applied_flags: &[bool], movements: &[Movement]| {
        movements.iter().any(may_be_reversal) || may_have_event(applied_flags, movements)
    };
    scanner.collect(
        first_segment_index..scanner.archive.segments().len(),
        Some(&may_have_reversal),
        |entry, reversals| {
            if let Entry::Reverse(Reverse { sequence, .. }) = entry.entry
                && entry.is_applied
                && keys.contains(&(entry.depot, sequence))
            {
                reversals.push(((entry.depot, sequence), (entry.get_sequence)()));
            }
        },
    )
}

/// Sums those of `rows` that were not reversed.
pub fn sum_exceptions(rows: &[ExceptionRow], catalog: &Catalog) -> Vec<ExceptionTotal> {
    let mut sums = BTreeMap::<_, (i128, u64)>::new();
    for row in rows.iter().filter(|row| row.reversed_by.or(row.reversed_by_operation).is_none()) {
        let (item, quantity) = row.amount.unzip();
        let sum = sums.entry((row.exception, row.reason.map(|reason| reason.to_string()), item)).or_default();
        *sum = (sum.0 + quantity.unwrap_or(0), sum.1 + 1);
    }
    let totals = sums.into_iter().map(|((exception, reason, item), (quantity, row_count))| ExceptionTotal {
        exception,
        reason,
        goods: item.map(|item| Goods::new(catalog, item, quantity)),
        row_count,
    });
    totals.collect()
}

struct Classifier<'a> {
    ledger: &'a Ledger,
    history: History,
    dates: MovementDates,
    describe_proposal: fn(&Proposal, &Labels) -> String,
}

impl Classifier<'_> {
    fn add_rows(&self, entry: &CommittedEntry, rows: &mut Vec<ExceptionRow>) {
        use ExceptionKind::*;
        let has_loss = entry.movements.iter().any(|movement| movement.kind == MovementKind::TransitLoss);
        let time = (entry.position.height, entry.position.index);
        let (mut detail, mut operation_card) = (None, None);
        let undoing_nonce = self.history.find_undoing_nonce(entry);
        let exception = match entry.entry {
            Entry::Issue(_) if undoing_nonce.is_some() => UndoneIssue,
            Entry::Issue(_) if entry.is_offline_issue() && entry.movements.iter().any(|it| it.kind.is_marker()) => {
                OfflineIssue
            }
            Entry::Issue(_) if entry.movements.iter().any(|movement| movement.kind.is_marker()) => LateIssue,
            Entry::Issue(Issue { beneficiary, .. }) => {
                let Some(text) = self.describe_other_home(entry, beneficiary) else { return };
                detail = Some(text);
                AwayFromHome
            }
            Entry::LateIssue(ref issue) => {
                detail = self.describe_other_home(entry, issue.beneficiary);
                LateIssue
            }
            Entry::Admin(_) => {
                let Some(proposals) = self.history.proposals.get(&time) else { return };
                let labels = Labels::collect(proposals.iter().map(|it| &it.operation), self.ledger.catalog());
                detail =
                    Some(Vec::from_iter(proposals.iter().map(|it| (self.describe_proposal)(it, &labels))).join(". "));
                operation_card = proposals.iter().find_map(|proposal| get_card(&proposal.operation));
                ExceptionKind::Operation
            }
            Entry::WriteOff(_) => WriteOff,
            Entry::Count(_) if entry.movements.iter().any(|movement| movement.quantity != 0) => CountDifference,
            Entry::Reverse(_) => Reversal,
            Entry::Return(_) => Return,
            Entry::ReplaceCard(_) => CardReplacement,
            Entry::Household(HouseholdEntry::Register { .. }) => Registration,
            Entry::Household(HouseholdEntry::Split { .. }) => HouseholdSplit,
            Entry::Household(HouseholdEntry::Merge { .. }) => HouseholdMerge,
            Entry::Flag(_) => Flag,
            Entry::LotHold(_) => LotHold,
            Entry::CorrectExpiry(_) => ExpiryCorrection,
            Entry::Confirm(_) | Entry::ConfirmLines(_) if has_loss => TransitLoss,
            Entry::Confirm(_)
            | Entry::ConfirmLines(_)
            | Entry::Count(_)
            | Entry::Receive(_)
            | Entry::Transfer(_)
            | Entry::Convoy(_)
            | Entry::StockRequest(_)
            | Entry::Message(_)
            | Entry::DateReport(_)
            | Entry::Acknowledgement(_)
            | Entry::Boot(_) => return,
        };
        let (catalog, (mut request, submitter)) = (self.ledger.catalog(), entry.describe(self.ledger));
        request.household = request.household.or(operation_card);
        let mut movements = Vec::from_iter(
            entry.movements.iter().filter(|it| is_shown(exception, it) && !is_reclassification(entry, it)).map(Some),
        );
        movements.resize(movements.len().max(1), None);
        for movement in movements {
            // Any depot may submit a `move-stock`.
            let depot = movement.filter(|_| exception == ExceptionKind::Operation).map_or(entry.depot, |it| it.depot);
            let mut parties = Parties::new(catalog, depot, movement.and_then(|movement| movement.counterparty));
            parties.set_beneficiary(&request);
            let is_signed = matches!(exception, CountDifference | Reversal);
            let amount = movement.map(|movement| (movement.item, i128::from(movement.quantity)));
            let amount = amount.map(|(item, change)| (item, if is_signed { change } else { change.abs() }));
            let is_undone_loss =
                exception == Reversal && movement.is_some_and(|it| it.kind == MovementKind::TransitLoss);
            let markers = movement.into_iter().flat_map(|movement| describe_markers(entry, movement));
            let details = Vec::from_iter(markers.chain(detail.as_deref()));
            rows.push(ExceptionRow {
                exception,
                position: entry.position,
                sequence: (entry.get_sequence)(),
                parties,
                goods: amount.map(|(item, quantity)| Goods::new(catalog, item, quantity)),
                lot: movement.map_or(&request.lot, |movement| &movement.lot).clone(),
                reason: request.reason_code.or(request.loss_reason),
                issued_on: request.issued_on,
                detail: if details.is_empty() { describe_request(&request) } else { Some(details.join("; ")) },
                submitted_by: submitter.clone(),
                target_sequence: request.target_sequence,
                reversed_by: None,
                reversed_by_operation: undoing_nonce,
                occurred_on: self.get_occurred_on(entry, movement),
                // The total of reversals is one of stock, which an undone loss in transit does not change.
                amount: amount.map(|(item, quantity)| (item, if is_undone_loss { 0 } else { quantity })),
            });
        }
    }

    /// Adds a row for each line of the rejected offline `entry`, whose goods have moved although the stock omits that.
    fn add_rejection_rows(&self, entry: &CommittedEntry, rows: &mut Vec<ExceptionRow>) {
        let (catalog, (request, submitted_by)) = (self.ledger.catalog(), entry.describe(self.ledger));
        let mut parties = Parties::new(catalog, entry.depot, request.counterparty);
        parties.set_beneficiary(&request);
        let mut lines = Vec::from_iter(entry.entry.get_lines().iter().map(Some));
        lines.resize(lines.len().max(1), None);
        rows.extend(lines.into_iter().map(|line| ExceptionRow {
            exception: ExceptionKind::RejectedOfflineEntry,
            position: entry.position,
            sequence: (entry.get_sequence)(),
            parties: parties.clone(),
            goods: line.map(|line| Goods::new(catalog, line.item, line.quantity)),
            lot: line.and_then(|line| line.lot.clone()),
            reason: request.reason_code,
            issued_on: request.issued_on,
            detail: Some(format!("the ledger has not booked this {}", request.kind)),
            submitted_by: submitted_by.clone(),
            target_sequence: None,
            reversed_by: None,
            reversed_by_operation: None,
            occurred_on: self.get_occurred_on(entry, None),
            amount: line.map(|line| (line.item, line.quantity.into())),
        }));
    }

    /// Adds a row for each change that `entry` makes to the difference of an earlier count.
    fn add_reclassification_rows(&self, entry: &CommittedEntry, rows: &mut Vec<ExceptionRow>) {
        for movement in entry.movements.iter().filter(|movement| is_reclassification(entry, movement)) {
            let (catalog, (request, submitted_by)) = (self.ledger.catalog(), entry.describe(self.ledger));
            let mut parties = Parties::new(catalog, movement.depot, request.counterparty);
            parties.set_beneficiary(&request);
            let count = self.dates.find_corrected_count(entry, movement);
            let count_name = count.map_or("a count".to_owned(), |count| format!("count {}", count.sequence));
            rows.push(ExceptionRow {
                exception: ExceptionKind::Reclassification,
                position: entry.position,
                sequence: (entry.get_sequence)(),
                parties,
                goods: Some(Goods::new(catalog, movement.item, movement.quantity)),
                lot: movement.lot.clone(),
                reason: None,
                issued_on: request.issued_on,
                detail: Some(format!("{count_name} had already reflected this {}", request.kind)),
                submitted_by,
                target_sequence: None,
                reversed_by: None,
                reversed_by_operation: None,
                occurred_on: self.get_occurred_on(entry, Some(movement)),
                amount: Some((movement.item, movement.quantity.into())),
            });
        }
    }

    fn get_occurred_on(&self, entry: &CommittedEntry, movement: Option<&Movement>) -> Date {
        let time = movement.map_or_else(|| self.dates.get_stated_time(entry), |it| self.dates.get_time(entry, it));
        self.dates.get_shown_date(entry, time)
    }

    /// Names the household's home depot at the time of `entry`, if it has one and that is another depot.
    fn describe_other_home(&self, entry: &CommittedEntry, beneficiary: Beneficiary) -> Option<String> {
        let Beneficiary::Household(number) = beneficiary else { return None };
        let home_depot = self.history.get_household(number, entry).home_depot?;
        (home_depot != entry.depot)
            .then(|| format!("the home depot is {}", self.ledger.catalog().get_depot_name(home_depot)))
    }
}

fn is_shown(exception: ExceptionKind, movement: &Movement) -> bool {
    match exception {
        ExceptionKind::TransitLoss => movement.kind == MovementKind::TransitLoss,
        ExceptionKind::Return | ExceptionKind::Operation => movement.kind == MovementKind::TransferOut,
        ExceptionKind::OfflineIssue => movement.kind == MovementKind::Issue,
        _ => !movement.kind.is_marker(),
    }
}

/// Returns what the markers of `entry` say about the goods of `movement`.
fn describe_markers<'a>(entry: &CommittedEntry, movement: &Movement) -> Vec<&'a str> {
    let texts = [
        (MovementKind::OverAllowance, "over the household's allowance"),
        (MovementKind::UncheckedAllowance, "booked too late to check the allowance"),
        (MovementKind::BlockedCard, "the card was suspended or unregistered"),
        (MovementKind::RecalledLot, "the lot was recalled"),
        (MovementKind::Shortage, "the stock lacked these goods, and was raised"),
    ];
    let is_about_goods =
        |marker: &&Movement| marker.item == movement.item && (marker.lot.is_none() || marker.lot == movement.lot);
    let has_marker = |kind| entry.movements.iter().filter(is_about_goods).any(|marker| marker.kind == kind);
    texts.into_iter().filter_map(|(kind, text)| has_marker(kind).then_some(text)).collect()
}

fn describe_request(request: &EntryRequest) -> Option<String> {
    Some(match request.kind {
        EntryKind::ReplaceCard => format!("the new card is {}", request.new_card?),
        EntryKind::Register => format!("size {}", request.size?),
        EntryKind::SplitHousehold | EntryKind::MergeHousehold => {
            let size = request.size.map_or_else(|| "all".to_owned(), |size| size.to_string());
            format!("{size} of its persons moved to card {}", request.new_card?)
        }
        EntryKind::HoldLot => format!("this lot of {} is on hold", request.item.as_ref()?),
        EntryKind::CorrectExpiry => format!("{} expires on {}", request.item.as_ref()?, request.expires_on?),
        _ => format!("waybill {}", request.waybill?),
    })
}

fn get_card(operation: &Operation) -> Option<Card> {
    match operation {
        Operation::RegisterHouseholds(households) if households.len() == 1 => Some(households[0].card),
        Operation::ConfirmHouseholds(changes) | Operation::RevokeHouseholds(changes) if changes.len() == 1 => {
            Some(changes[0].household)
        }
        Operation::RestoreAllowance { card, .. }
        | Operation::RestoreDatedAllowance { card, .. }
        | Operation::SuspendCard { card, .. }
        | Operation::RestoreCard { card }
        | Operation::Update(Update::RegisterHouseholds { card, .. } | Update::ResizeHousehold { card, .. })
        | Operation::ClearHomeDepot { card } => Some(*card),
        _ => None,
    }
}
