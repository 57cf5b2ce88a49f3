//! The questions about a count, and the sum of the movements that follow it.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use serde_json::json;

use super::{
    DepotHistory, PastEntry, Preparation, PrepareError,
    cut_off::Window,
    statements::{Doubt, FIRST_OTHER_ID, Wording, convert_to_bound_id},
    wording::{describe_count, describe_entry, describe_goods, name_goods},
};
use crate::{
    Answer, Date, Entry, Line, Movement, MovementKind, OccurredOn, Question, Rejection,
    fields::{Answers, CountFacts, CutOff, Facts, MAX_COUNTED_RANGES},
    rules::Timing,
    state::{CountOrigin, ExternalChange, ExternalChangeKind, LastCount, RecordedDate},
    version::FACTS_RULE_VERSION,
};

/// A question names at most this many open waybills.
const MAX_LISTED_WAYBILLS: usize = 8;
/// An answer for all entries in doubt names at most this many of them, and otherwise the last one's ticket.
const MAX_LISTED_IDS: usize = 64;
/// A count that is submitted before the start date may have been taken this many days earlier.
const MAX_EARLY_SHEET_DAYS: u16 = 14;
/// The number in `counted_sequences` of a last count that is no entry.
const STOCK_MOVE_ID: u64 = FIRST_OTHER_ID - 1;

/// What is known about the order of a count and the events since its cut-off.
#[derive(Default)]
struct Ordering {
    /// By sequence number, whether the entry precedes the count. It is `None` while that is in doubt.
    entries: BTreeMap<u64, Option<bool>>,
    /// The results of [`find_retracted_sequence`]. Those entries precede an earlier count, whatever their time.
    retracted_sequences: BTreeSet<u64>,
    /// The entries after its own cut-off that precede the last count.
    last_counted_ranges: Vec<Range<u64>>,
    later_change: i128,
    has_preceding_pending_entry: bool,
    has_following_pending_entry: bool,
    doubts: Vec<Doubt>,
    /// The greatest ticket of an entry in doubt.
    last_doubt_ticket: u64,
}

impl<H: DepotHistory + ?Sized> Preparation<'_, H> {
    /// Adds to the stated `facts` the position of the count of `line`.
    pub(super) fn prepare_count(
        &self,
        line: &Line,
        book_quantity: Option<u64>,
        mut facts: Facts,
    ) -> Result<Facts, PrepareError<H::Error>> {
        facts.answers = Answers::None;
        let preview = self.preview_entry(&facts)?;
        if let Some(Rejection::LotRequired(_) | Rejection::LotNotTracked(_)) = preview.outcome.rejection() {
            return Ok(facts);
        }
        let has_unbooked_documents = match self.request.has_unbooked_documents {
            Some(has_unbooked_documents) => has_unbooked_documents,
            // Earlier rules cannot record the statement.
            None if self.committed_ledger.rule_version() < FACTS_RULE_VERSION => true,
            None => return Err(self.create_documents_question().into()),
        };
        let (mut window, executor) = (self.find_window(line, book_quantity)?, self.ledger.create_executor());
        // Before the start date, the ledger and its sheets show that date on every day.
        let has_true_date = self.request.counted_on.is_some_and(|date| date < self.ledger.start_date());
        let early_date = self.find_date_before_start().filter(|_| !has_true_date);
        let early_dates = early_date.map(|date| (date.subtract_days(MAX_EARLY_SHEET_DAYS), self.ledger.date()));
        if let (Some(window), Some(dates)) = (&mut window, early_dates) {
            (window.dates, facts.occurred_on) = (dates, None);
        }
        let last_count = executor.find_last_count(self.depot, line.item, line.lot.as_ref());
        let changes = executor.get_external_changes(self.depot, line.item);
        let mut ordering = Ordering::default();
        if let (Some(window), Some(count)) = (&mut window, &last_count) {
            self.check_not_superseded(line, window, count)?;
            // This count is the newer one, so it follows whatever precedes the last count's cut-off.
            if count.origin == CountOrigin::Count {
                window.end_sequence = window.end_sequence.max(count.end_sequence);
                window.uncertain_end_sequence = window.uncertain_end_sequence.max(count.end_sequence);
                window.entries.retain(|entry| entry.sequence >= count.end_sequence);
                ordering.last_counted_ranges = count.counted_ranges.clone();
            }
        }
        if let Some(window) = &window {
            let awaited_entries = self.list_awaited_entries(line, window)?;
            let entries = awaited_entries.iter().chain(&window.entries).chain(self.queued_entries);
            ordering.retracted_sequences = entries.clone().filter_map(|it| find_retracted_sequence(it, line)).collect();
            for entry in entries {
                self.order_entry(line, entry, window, has_unbooked_documents, &mut ordering)?;
            }
        }
        let first_new_index = last_count.map_or(0, |count| count.external_change_count);
        let is_in_window = |RecordedDate { date, epoch, .. }| {
            window.as_ref().is_some_and(|window| self.ledger.correct_date(date, epoch) >= window.dates.0)
        };
        for (index, change) in changes.iter_changes(line.lot.as_ref()) {
            match (change.kind, &window) {
                (ExternalChangeKind::CancelledLoad { waybill }, _)
                    if has_unbooked_documents && (is_in_window(change.date) || index >= first_new_index) =>
                {
                    let load = (change.other_depot, waybill, change.quantity);
                    ordering.later_change -= self.get_included_load(line, FIRST_OTHER_ID + index, load)?;
                }
                (ExternalChangeKind::Arrival, Some(window)) => {
                    self.order_stock_move(line, (index, change), window, has_unbooked_documents, &mut ordering);
                }
                _ => {}
            }
        }
        if let Some((index, date)) = changes.evicted_load
            && has_unbooked_documents
            && (index >= first_new_index || is_in_window(date))
        {
            self.check_evicted_loads(line, FIRST_OTHER_ID + index)?;
        }
        if !ordering.doubts.is_empty() {
            return Err(self.create_entries_question(&ordering).into());
        }
        let dates = window.as_ref().map_or((self.ledger.date(), self.ledger.date()), |window| window.dates);
        facts.count = Some(CountFacts {
            has_unbooked_documents,
            dates: early_dates.or(self.request.counted_on.is_none().then_some(dates)),
            external_change_count: Some(changes.change_count),
            cut_off: self.create_cut_off(line, book_quantity, window, &ordering)?,
        });
        Ok(facts)
    }

    fn create_cut_off(
        &self,
        line: &Line,
        book_quantity: Option<u64>,
        window: Option<Window>,
        ordering: &Ordering,
    ) -> Result<Option<CutOff>, Rejection> {
        if window.is_none() && book_quantity.is_none() && ordering.later_change == 0 {
            return Ok(None);
        }
        let stock = self.ledger.get_lot_stock(self.depot, line.item, line.lot.as_ref());
        let difference = i128::from(line.quantity) + ordering.later_change - i128::from(stock);
        let convert_change = |change: i128| i64::try_from(change).map_err(|_| Rejection::StockOverflow);
        let depends_on_preceding = window.is_none() || ordering.has_preceding_pending_entry;
        let (next_sequence, first_pending_sequence) =
            (self.ledger.get_next_sequence(self.depot), self.committed_ledger.get_next_sequence(self.depot));
        let system_entries = Vec::from_iter(self.queued_entries.iter().filter(|entry| entry.is_system()));
        let convert_bound = |bound: u64| bound - system_entries.iter().filter(|it| it.sequence < bound).count() as u64;
        let bounds = window.map_or([next_sequence; 2], |window| [window.end_sequence, window.uncertain_end_sequence]);
        // An issue that awaited its verdict may follow the count, although the sheet covers it.
        let first_following_entry = ordering.entries.range(..bounds[0]).find(|(_, order)| **order == Some(false));
        let first_sequence = first_following_entry.map_or(bounds[0], |(&sequence, _)| sequence);
        let mut orders = BTreeMap::from_iter((first_sequence..bounds[0]).map(|sequence| (sequence, Some(true))));
        orders.extend(ordering.entries.range(first_sequence..));
        let [end_sequence, uncertain_end_sequence] = [first_sequence, bounds[1]].map(convert_bound);
        let ranges = list_counted_ranges(&orders).into_iter();
        let counted_ranges = Vec::from_iter(ranges.map(|range| convert_bound(range.start)..convert_bound(range.end)));
        let last_bound = counted_ranges.last().map_or(0, |range| range.end).max(uncertain_end_sequence);
        Ok(Some(CutOff {
            end_sequence,
            uncertain_entry_count: uncertain_end_sequence - end_sequence,
            counted_ranges,
            first_pending_sequence: Some(first_pending_sequence).filter(|&sequence| sequence < last_bound),
            difference: (!depends_on_preceding || ordering.has_following_pending_entry)
                .then(|| convert_change(difference))
                .transpose()?,
            later_change: depends_on_preceding.then(|| convert_change(ordering.later_change)).transpose()?,
        }))
    }

    /// Refuses a count that was taken before `last_count`.
    fn check_not_superseded(
        &self,
        line: &Line,
        window: &Window,
        last_count: &LastCount,
    ) -> Result<(), PrepareError<H::Error>> {
        let bounds = (window.end_sequence, window.uncertain_end_sequence);
        let last_bounds = (last_count.end_sequence, last_count.end_sequence + last_count.uncertain_entry_count);
        let is_count = last_count.origin == CountOrigin::Count;
        let id = if is_count { last_count.sequence } else { STOCK_MOVE_ID };
        let is_newer = match last_count.origin {
            // The cut-off of such a count is not known, so it may be newer if it was booked after this one's.
            CountOrigin::EarlierRules { .. } | CountOrigin::Evicted => {
                let is_booked_since = |entry: &PastEntry| {
                    entry.sequence <= last_count.end_sequence
                        && self.ledger.get_reversing_sequence(self.depot, entry.sequence).is_none()
                        && entry
                            .iter_movements(line)
                            .all(|it| it.kind == MovementKind::CountAdjustment && !it.is_reversal)
                        && entry.iter_movements(line).next().is_some()
                };
                (!window.entries.iter().chain(self.queued_entries).any(is_booked_since)).then_some(true)
            }
            // A stock move may have overtaken the pending entries that a sheet counts.
            _ if bounds.0 > last_bounds.1 && is_count => Some(true),
            _ if bounds.1 < last_bounds.0 => Some(false),
            _ if window.dates.0 > last_count.dates.1 => Some(true),
            _ if window.dates.1 < last_count.dates.0 => Some(false),
            _ if is_count && bounds.0 == last_bounds.1 => Some(true),
            _ => None,
        };
        let answer = self.request.find_listed_answer(id).or(self.request.ignore_later_counts.then_some(true));
        let item = self.ledger.catalog().items[usize::from(line.item)].code.clone();
        match is_newer.or(answer) {
            Some(true) => Ok(()),
            Some(false) => Err(Rejection::SupersededCount { item, sequence: is_count.then_some(id) }.into()),
            None => {
                let text = format!("Was this count taken after {}?", describe_count(last_count));
                let answers = [("Yes, it is newer", true), ("No, it is older and must not replace that", false)]
                    .map(|(label, is_newer)| Answer::new(label, self.request.create_listed_answer(id, is_newer)));
                Err(Question::new("newer_count", text, answers).into())
            }
        }
    }

    /// Adds `entry`, which may have been booked after the cut-off, to `ordering`.
    fn order_entry(
        &self,
        line: &Line,
        entry: &PastEntry,
        window: &Window,
        has_unbooked_documents: bool,
        ordering: &mut Ordering,
    ) -> Result<(), PrepareError<H::Error>> {
        let is_pending = entry.sequence >= self.committed_ledger.get_next_sequence(self.depot);
        let (adjustments, movements) = partition_movements(entry, line);
        // A pending entry that would be rejected now may still be applied in its block.
        let named_quantity = entry.entry.as_ref().and_then(|it| sum_named_quantity(&it.decode(), line));
        if movements.is_empty() && adjustments.is_empty() && !(entry.movements.is_empty() && named_quantity.is_some())
            || entry.is_operation()
        {
            return Ok(());
        }
        let change: i128 = movements.iter().map(|movement| i128::from(movement.quantity)).sum();
        let timing = get_timing(entry, &movements);
        if let Some(load) = self.find_returned_load(entry, &movements).filter(|_| entry.sequence >= window.end_sequence)
        {
            if timing.precedes_count(window.dates) != Some(true) {
                ordering.later_change -= self.get_included_load(line, entry.sequence, load)?;
            }
            ordering.has_preceding_pending_entry |= is_pending;
            return Ok(());
        }
        let is_count = entry.entry.as_ref().is_some_and(|it| matches!(it.decode(), Entry::Count(_)));
        // An earlier count has seen whatever has an adjustment.
        if is_count || !adjustments.is_empty() || change == 0 && !movements.is_empty() {
            ordering.has_preceding_pending_entry |= is_pending;
            return Ok(());
        }
        let is_live_issue = timing.occurred_on == OccurredOn::Now
            && entry.entry.as_ref().is_some_and(|it| matches!(it.decode(), Entry::Issue(_)));
        let is_booked_before = entry.sequence < window.end_sequence;
        // Without a sheet, a pending entry may have been submitted before the count.
        let is_uncertain = entry.sequence < window.uncertain_end_sequence
            || is_pending && !is_live_issue && self.request.after_sequence.is_none();
        let target_order = timing.target_sequence.map(|sequence| match ordering.entries.get(&sequence) {
            Some(&order) => order,
            None => Some(true),
        });
        let order = match (timing.occurred_on, target_order) {
            (_, Some(Some(false))) => Some(false),
            _ if is_booked_before => (!is_live_issue).then_some(true),
            (OccurredOn::Now, _) => (!is_uncertain).then_some(false),
            (OccurredOn::Date(_), _) => timing.precedes_count(window.dates),
            (OccurredOn::Unknown, Some(_)) => None,
            (OccurredOn::Unknown, None) => (!is_uncertain && !has_unbooked_documents).then_some(false),
        };
        // Someone has stated that it precedes the last count, unless that count has joined its ranges.
        let ranges = &ordering.last_counted_ranges;
        let order = match order == Some(false) && ranges.iter().any(|range| range.contains(&entry.sequence)) {
            true if target_order != Some(Some(false)) => (ranges.len() < MAX_COUNTED_RANGES).then_some(true),
            _ => order,
        };
        let listed_answer =
            self.request.find_listed_answer(entry.sequence).filter(|_| target_order != Some(Some(false)));
        let ticket = entry.acceptance.map_or(0, |acceptance| acceptance.ticket);
        let order =
            listed_answer.or(order).or(self.request.find_bounded_answer(ticket)).or(self.request.get_general_answer());
        let order = ordering.retracted_sequences.contains(&entry.sequence).then_some(true).or(order);
        ordering.entries.insert(entry.sequence, order);
        match order {
            Some(true) => ordering.has_preceding_pending_entry |= is_pending,
            Some(false) => {
                ordering.has_following_pending_entry |= is_pending;
                ordering.later_change += change;
            }
            None => {
                let quantity =
                    if movements.is_empty() { named_quantity.unwrap_or(0) } else { change.unsigned_abs() as u64 };
                let goods = describe_goods(self.ledger.catalog(), line.item, line.lot.as_ref(), quantity);
                let description = describe_entry(entry, movements.first().copied(), &goods, is_pending);
                ordering.doubts.push(Doubt { id: entry.sequence, description });
                ordering.last_doubt_ticket = ordering.last_doubt_ticket.max(ticket);
            }
        }
        Ok(())
    }

    /// Returns the sender, waybill and quantity of the load if `entry` is a standing return at its receiver.
    fn find_returned_load(&self, entry: &PastEntry, movements: &[&Movement]) -> Option<(u16, u64, u64)> {
        let has_departure = movements.iter().any(|it| it.kind == MovementKind::TransferOut && !it.is_reversal);
        let arrivals = Vec::from_iter(movements.iter().filter(|it| it.kind == MovementKind::TransferIn));
        let sender = arrivals.first()?.counterparty.filter(|_| has_departure)?;
        let waybill =
            self.ledger.create_executor().get_shipment(self.depot, entry.sequence).and_then(|it| it.return_of);
        let is_standing = self.ledger.get_reversing_sequence(self.depot, entry.sequence).is_none();
        let quantity = arrivals.iter().map(|movement| movement.quantity.unsigned_abs()).sum();
        is_standing.then_some((sender, waybill.unwrap_or(entry.sequence), quantity))
    }

    /// Returns how much the count of `line` includes of a `load` that has gone back to its sender without being confirmed.
    fn get_included_load(
        &self,
        line: &Line,
        id: u64,
        (sender, waybill, quantity): (u16, u64, u64),
    ) -> Result<i128, Question> {
        let (request, catalog) = (self.request, self.ledger.catalog());
        let Some(is_included) = request.find_listed_answer(id).or(request.denies_other_doubts().then_some(false))
        else {
            let text = format!(
                "Waybill {waybill} from {}, with {}, has gone back. Did this count include that load?",
                catalog.get_depot_name(sender),
                describe_goods(catalog, line.item, line.lot.as_ref(), quantity)
            );
            let answers = [("Yes, the load was counted", true), ("No, it was not counted", false)]
                .map(|(label, is_included)| Answer::new(label, request.create_listed_answer(id, is_included)));
            return Err(Question::new("counted_load", text, answers));
        };
        Ok(if is_included { quantity.into() } else { 0 })
    }

    /// Refuses a count of `line` that may include a cancelled load whose record is evicted.
    fn check_evicted_loads(&self, line: &Line, id: u64) -> Result<(), PrepareError<H::Error>> {
        let request = self.request;
        match request.find_listed_answer(id).or(request.denies_other_doubts().then_some(false)) {
            Some(false) => Ok(()),
            Some(true) => Err(Rejection::CutOffUnknown.into()),
            None => {
                let text = format!(
                    "More loads of {} have gone back than the ledger lists. Did this count include another load that has \
                     gone back?",
                    name_goods(self.ledger.catalog(), line.item, None)
                );
                let answers = [("Yes; the goods must be counted again", true), ("No", false)]
                    .map(|(label, is_included)| Answer::new(label, request.create_listed_answer(id, is_included)));
                Err(Question::new("counted_load", text, answers).into())
            }
        }
    }

    /// Adds stock that officers moved here, which is an undated arrival, to `ordering`.
    fn order_stock_move(
        &self,
        line: &Line,
        (index, change): (u64, &ExternalChange),
        window: &Window,
        has_unbooked_documents: bool,
        ordering: &mut Ordering,
    ) {
        let (id, catalog) = (FIRST_OTHER_ID + index, self.ledger.catalog());
        let date: Date = self.ledger.correct_date(change.date.date, change.date.epoch);
        let (has_sheet, has_date) = (self.request.after_sequence.is_some(), self.request.counted_on.is_some());
        // A sheet also counts the entries that were pending, and the move may have overtaken those.
        let is_booked_before = date < window.dates.0 || !has_sheet && change.end_sequence < window.end_sequence;
        let is_booked_after =
            date > window.dates.1 || (has_sheet || !has_date) && change.end_sequence > window.uncertain_end_sequence;
        let order = is_booked_before.then_some(true).or((is_booked_after && !has_unbooked_documents).then_some(false));
        match self.request.find_listed_answer(id).or(order).or(self.request.get_general_answer()) {
            Some(true) => {}
            Some(false) => ordering.later_change += change.get_change(),
            None => {
                let goods = describe_goods(catalog, line.item, line.lot.as_ref(), change.quantity);
                let source = catalog.get_depot_name(change.other_depot);
                ordering.doubts.push(Doubt { id, description: format!("the officers' move of {goods} from {source}") });
            }
        }
    }

    fn create_entries_question(&self, Ordering { doubts, last_doubt_ticket, .. }: &Ordering) -> Question {
        let wording = Wording {
            code: "counted_entries",
            text: "Did these goods move before the count was taken?",
            labels: ["Yes, before the count", "No, after the count"],
        };
        // `is_counted` would also answer for the entries that are booked while the user reads the question.
        let mut ids = Vec::from_iter(doubts.iter().map(|doubt| doubt.id));
        if ids.len() > MAX_LISTED_IDS {
            ids.retain(|&id| id >= FIRST_OTHER_ID);
            ids.push(convert_to_bound_id(*last_doubt_ticket));
        }
        self.request.create_question(wording, doubts, |is_counted| self.request.create_listed_answers(&ids, is_counted))
    }

    fn create_documents_question(&self) -> Question {
        let waybills = self.ledger.iter_waybills(Some(self.depot)).filter(|it| it.is_open && it.receiver == self.depot);
        let mut names = Vec::from_iter(waybills.map(|it| {
            let reference = it.reference.map_or(String::new(), |reference| format!(" ({reference})"));
            format!("waybill {}{reference} from {}", it.waybill, it.sender_name)
        }));
        if names.len() > MAX_LISTED_WAYBILLS {
            let remaining_count = names.drain(MAX_LISTED_WAYBILLS..).count();
            names.push(format!("{remaining_count} more"));
        }
        let list = if names.is_empty() { String::new() } else { format!(" Not confirmed yet: {}.", names.join(", ")) };
        let text = format!(
            "When this was counted, had any goods arrived or left that were not booked yet, such as a delivery, a \
             write-off or a tally sheet?{list}"
        );
        let answers = [("No, everything was booked", false), ("Yes, some documents were not booked yet", true)]
            .map(|(label, answer)| Answer::new(label, json!({"has_unbooked_documents": answer})));
        Question::new("unbooked_documents", text, answers)
    }
}

/// Returns the adjustments of counts that `entry` has made for `line`, and its other movements.
fn partition_movements<'a>(entry: &'a PastEntry, line: &'a Line) -> (Vec<&'a Movement>, Vec<&'a Movement>) {
    let (mut adjustments, movements): (Vec<_>, Vec<_>) =
        entry.iter_movements(line).partition(|movement| movement.kind == MovementKind::CountAdjustment);
    // No count has made the adjustment for a shortage.
    adjustments.retain(|adjustment| !adjustment.is_reversal || movements.iter().all(|it| it.is_reversal));
    (adjustments, movements)
}

/// Returns the entry that `entry` takes back, if an earlier count of `line` has already reflected that.
fn find_retracted_sequence(entry: &PastEntry, line: &Line) -> Option<u64> {
    let (adjustments, movements) = partition_movements(entry, line);
    get_timing(entry, &movements).target_sequence.filter(|_| !adjustments.is_empty() && !movements.is_empty())
}

/// Returns the time of `entry`. If the node has lost the entry, only its `movements` tell.
fn get_timing(entry: &PastEntry, movements: &[&Movement]) -> Timing {
    if let Some(entry) = &entry.entry {
        return Timing::from_entry(&entry.decode(), &entry.get_facts());
    }
    let is_issue = movements.iter().all(|movement| movement.kind == MovementKind::Issue && !movement.is_reversal);
    let is_correction_or_late =
        movements.iter().any(|movement| movement.is_reversal || movement.kind == MovementKind::LateIssue);
    let occurred_on = if is_issue { OccurredOn::Now } else { OccurredOn::Unknown };
    // The entry itself stands for its unknown target, so that it is in doubt.
    Timing { occurred_on, target_sequence: is_correction_or_late.then_some(entry.sequence) }
}

/// Returns the quantity of `entry`'s lines that may be of `line`'s item and lot, if it has any.
fn sum_named_quantity(entry: &Entry, line: &Line) -> Option<u64> {
    let is_match = |other: &&Line| other.item == line.item && (other.lot.is_none() || other.lot == line.lot);
    entry.get_lines().iter().filter(is_match).map(|other| other.quantity).reduce(u64::saturating_add)
}

/// Returns ranges that contain the entries that precede a count and none that follows it. If that takes too many, the
/// closest ones are joined, which makes a reversal ask where it need not.
fn list_counted_ranges(entries: &BTreeMap<u64, Option<bool>>) -> Vec<Range<u64>> {
    let entries = Vec::from_iter(entries);
    let runs = entries.chunk_by(|left, right| left.1 == right.1).filter(|run| *run[0].1 == Some(true));
    let mut ranges = Vec::from_iter(runs.map(|run| *run[0].0..*run[run.len() - 1].0 + 1));
    let mut indexes = Vec::from_iter(1..ranges.len());
    indexes.sort_by_key(|&index| std::cmp::Reverse(ranges[index].start - ranges[index - 1].end));
    let mut joined_indexes = indexes.split_off(indexes.len().min(MAX_COUNTED_RANGES - 1));
    joined_indexes.sort_unstable();
    for index in joined_indexes.into_iter().rev() {
        ranges[index - 1].end = ranges.remove(index).end;
    }
    ranges
}
