//! Entries that describe the stock of an earlier time, and whose change a later count may have made.
//!
//! A count has no date of its own, and its difference may have another cause. Only the submitter can tell, so a node
//! refuses such an entry at admission unless the request has `ignore_later_counts` or a late enough `after_sequence`.

use std::collections::BTreeMap;

use slotledger_crypto::NodeIndex;

use super::{
    BookSearch, Executor,
    book_search::{LaterEntries, may_include_arrival},
    counts::get_max_age_days,
};
use crate::{
    Date, EncodedEntry, Entry, ItemIndex, Line, Movement, Rejection,
    state::{
        CountHistory, Destination, LoggedCount, Settlement, Shipment, ShipmentLine, UndoRecord, Waybill, sum_quantities,
    },
};

/// An entry may repeat or undo the change of the depot's entry with this `sequence` number and `date`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant is documented by its message")]
pub enum CountConflict {
    #[error(
        "the count of {date}, entry {sequence}, may already have taken these goods from the stock; reverse it, submit \
         this entry and count again, or set ignore_later_counts if the goods left after that count"
    )]
    CountedGoods { sequence: u64, date: Date },
    #[error(
        "the ledger has not shown book_quantity since the count of {date}, entry {sequence}, whose difference would \
         apply twice; count again from the ledger's present stock, or omit book_quantity if the count is current"
    )]
    OutdatedBookQuantity { sequence: u64, date: Date },
    #[error(
        "book_quantity may have been read before or after entry {sequence} of {date}, whose change could apply twice; \
         count again, omit book_quantity if the count is current, or set ignore_later_counts if it was read after"
    )]
    AmbiguousBookQuantity { sequence: u64, date: Date },
    #[error(
        "entry {sequence} of {date}, a confirmation, late issue, reversal or return, or a stock move before it, was \
         booked after the ledger showed book_quantity, \
         and this count may include its goods; count again, omit book_quantity if the count is \
         current, or set ignore_later_counts if those goods moved after the count"
    )]
    BackdatedEntry { sequence: u64, date: Date },
    #[error(
        "the count of {date}, entry {sequence}, has another result and may be newer than this one; count again, or \
         set ignore_later_counts to replace it"
    )]
    NewerCount { sequence: u64, date: Date },
    #[error(
        "this node's records of the depot's entries do not reach back to a time at which the ledger showed \
         book_quantity; count again, omit book_quantity if the count is current, or set ignore_later_counts if no \
         count, late issue or reversal of these goods has been booked since"
    )]
    UnknownBookQuantity,
    #[error(
        "the count of {date}, entry {sequence}, found a surplus that may be these goods; reverse it, submit this entry \
         and count again, or set ignore_later_counts if the goods arrived after that count"
    )]
    CountedArrival { sequence: u64, date: Date },
    #[error(
        "the opening count in entry {sequence} of depot {receiver} may include these goods; that depot must reverse it \
         first and count again afterwards, or set ignore_later_counts if no count there or here includes them"
    )]
    CountedByReceiver { receiver: NodeIndex, sequence: u64 },
    #[error(
        "officers have since moved this stock to depot {depot}, whose count in entry {sequence} may already have taken \
         these goods from it; that depot must reverse it first, or set ignore_later_counts if the goods left after the move"
    )]
    CountedAtDestination { depot: NodeIndex, sequence: u64 },
    #[error(
        "the ledger has never shown book_quantity as this depot's stock, which is {stock} base units now; give the \
         ledger's figure at the time of the count with its unit, omit book_quantity if the count is current, or set \
         ignore_later_counts to apply the difference"
    )]
    ForeignBookQuantity { stock: u64 },
}

/// A pending entry with the movements that it would cause now.
struct PendingEntry {
    sequence: u64,
    reversed_sequence: Option<u64>,
    movements: Vec<Movement>,
    /// The items of a late issue, reversal or return that would be rejected now, but may be applied in its block.
    uncertain_items: Vec<ItemIndex>,
    /// The lines of a confirmation that would be rejected now, but whose waybill may be pending at its sender.
    uncertain_arrivals: Vec<Line>,
}

impl Executor<'_> {
    pub fn check_later_counts<E: From<CountConflict>>(
        mut self,
        depot: NodeIndex,
        pending_entries: &[EncodedEntry],
        entry: &EncodedEntry,
        after_sequence: Option<u64>,
        mut read_history: impl FnMut(&mut BookSearch) -> Result<(), E>,
    ) -> Result<(), E> {
        self.start_batch(depot);
        let first_pending_sequence = self.depot_record.next_sequence;
        let conflict = match entry.decode() {
            Entry::LateIssue { lines, issued_on, .. } => {
                let pending_entries = self.execute_pending_counts(pending_entries);
                let counts =
                    lines.iter().flat_map(|line| self.list_including_counts(line, issued_on, first_pending_sequence));
                let mut count = counts.max();
                let destination_count = lines.iter().find_map(|line| {
                    self.find_destination_count(line.item, line.lot.as_ref(), |stock_move| {
                        self.resolve_date(stock_move.date) >= issued_on && Some(stock_move.sequence) > after_sequence
                    })
                });
                // Earlier rule versions logged no count that matched.
                for line in lines.into_iter().filter(|_| self.may_precede_upgrade(issued_on)) {
                    let mut search = self.start_book_search(line, 0, after_sequence, &pending_entries);
                    (search.handover_date, search.added_entries, search.is_finished) =
                        (Some(issued_on), LaterEntries::default(), false);
                    read_history(&mut search)?;
                    count =
                        count.max(search.added_entries.last_count).max(self.find_unsearched_match(&search, issued_on));
                }
                let count = count.filter(|&(sequence, _)| Some(sequence) > after_sequence);
                count
                    .map(|(sequence, date)| CountConflict::CountedGoods { sequence, date })
                    .or(destination_count
                        .map(|(depot, sequence)| CountConflict::CountedAtDestination { depot, sequence }))
            }
            Entry::Count { line, book_quantity: Some(book_quantity), .. } => {
                let pending_entries = self.execute_pending_entries(pending_entries);
                let mut search = self.start_book_search(line, book_quantity, after_sequence, &pending_entries);
                read_history(&mut search)?;
                search.subtract_stock_moves(0);
                let may_be_surplus = |line: &Line| {
                    line.item == search.line.item
                        && (line.lot.is_none() || line.lot == search.line.lot)
                        && may_include_arrival(search.line.quantity.saturating_sub(book_quantity), line.quantity)
                };
                let is_uncertain = |entry: &&PendingEntry| {
                    entry.uncertain_items.contains(&search.line.item)
                        || entry.uncertain_arrivals.iter().any(may_be_surplus)
                };
                let uncertain_entry =
                    pending_entries.iter().rfind(is_uncertain).filter(|_| search.line.quantity != book_quantity);
                let date = self.globals.date;
                self.find_book_conflict(&search)
                    .or(uncertain_entry.map(|entry| CountConflict::BackdatedEntry { sequence: entry.sequence, date }))
            }
            Entry::Confirm { line, counterparty, waybill, .. } => {
                self.check_confirmation(pending_entries, &[line], counterparty, waybill, after_sequence)
            }
            Entry::ConfirmLines { lines, counterparty, waybill, .. } => {
                self.check_confirmation(pending_entries, &lines, counterparty, Some(waybill), after_sequence)
            }
            Entry::Return { counterparty, waybill, .. } => {
                self.check_return(pending_entries, counterparty.unwrap_or(depot), waybill)
            }
            _ => None,
        };
        conflict.map_or(Ok(()), |conflict| Err(conflict.into()))
    }

    fn check_confirmation(
        &mut self,
        pending_entries: &[EncodedEntry],
        lines: &[Line],
        sender: NodeIndex,
        waybill: Option<u64>,
        after_sequence: Option<u64>,
    ) -> Option<CountConflict> {
        let arrivals = self.list_arrivals(lines, sender, waybill);
        self.execute_pending_counts(pending_entries);
        let (sequence, date) =
            self.find_counted_arrival(&arrivals, false).max(self.find_opening_count(&arrivals, false))?;
        (Some(sequence) > after_sequence).then_some(CountConflict::CountedArrival { sequence, date })
    }

    /// Execution checks a return against every count of the receiver but an opening one.
    fn check_return(
        &mut self,
        pending_entries: &[EncodedEntry],
        sender: NodeIndex,
        number: u64,
    ) -> Option<CountConflict> {
        let Shipment { receiver, lines, .. } = self.get_shipment(sender, number)?;
        let get_remainder = |&ShipmentLine { item, .. }: &ShipmentLine| {
            let Waybill { parcels, .. } = self.transaction.get((((receiver, sender), item), number))?;
            Some(Line { item, quantity: sum_quantities(&parcels), lot: None })
        };
        let lines = Vec::from_iter(lines.iter().filter_map(get_remainder));
        let depot = std::mem::replace(&mut self.depot, receiver);
        let arrivals = self.list_arrivals(&lines, sender, Some(number));
        if depot == receiver {
            self.execute_pending_counts(pending_entries);
        }
        let (sequence, date) = self.find_opening_count(&arrivals, depot != receiver)?;
        Some(match depot == receiver {
            true => CountConflict::CountedArrival { sequence, date },
            false => CountConflict::CountedByReceiver { receiver, sequence },
        })
    }

    /// Executes `entries` if one of them changes the history of counts. An import may have a full queue of others.
    fn execute_pending_counts(&mut self, entries: &[EncodedEntry]) -> Vec<PendingEntry> {
        let is_logged = |entry: &EncodedEntry| matches!(entry.decode(), Entry::Count { .. } | Entry::Reverse { .. });
        if entries.iter().any(is_logged) { self.execute_pending_entries(entries) } else { Vec::new() }
    }

    fn execute_pending_entries(&mut self, entries: &[EncodedEntry]) -> Vec<PendingEntry> {
        let mut counted_items = BTreeMap::new();
        let execute = |entry: &EncodedEntry| {
            let (sequence, mut reversed_sequence, mut uncertain_items) =
                (self.depot_record.next_sequence, None, Vec::new());
            let mut uncertain_arrivals = Vec::new();
            match (self.execute_entry(entry).rejection(), entry.decode()) {
                (None, Entry::Reverse { sequence, .. }) => reversed_sequence = Some(sequence),
                (None, Entry::Count { line, .. }) => _ = counted_items.insert(sequence, line.item),
                (Some(_), Entry::LateIssue { lines, .. }) => uncertain_items.extend(lines.iter().map(|line| line.item)),
                (Some(_), Entry::Confirm { line, .. }) => uncertain_arrivals.push(line),
                (Some(_), Entry::ConfirmLines { lines, .. }) => uncertain_arrivals = lines,
                // That count may be rejected in its turn, if it waits for too long.
                (Some(Rejection::CorrectedByCount(count)), _) => uncertain_items.extend(counted_items.get(count)),
                _ => {}
            }
            PendingEntry {
                sequence,
                reversed_sequence,
                movements: std::mem::take(&mut self.movements),
                uncertain_items,
                uncertain_arrivals,
            }
        };
        entries.iter().map(execute).collect()
    }

    /// Returns the sequence number and date of each count that may have seen the stock without the goods of `line`: one
    /// of a later date than `issued_on`, whatever it found, or one of that date that found a difference.
    fn list_including_counts(&self, line: &Line, issued_on: Date, first_pending_sequence: u64) -> Vec<(u64, Date)> {
        let history = self.get_count_history(line.item);
        let is_relevant = |count: &LoggedCount| {
            count.is_correction() || !count.is_reversed && self.resolve_date(count.date) > issued_on
        };
        let counts = history
            .iter_bounds(line.lot.as_ref(), true, is_relevant)
            .map(|(sequence, date)| (sequence, self.resolve_date(date)));
        // The ledger's date may lag at this node, so a pending count follows every handover.
        counts.filter(|&(sequence, date)| sequence >= first_pending_sequence || date >= issued_on).collect()
    }

    fn start_book_search(
        &self,
        line: Line,
        book_quantity: u64,
        after_sequence: Option<u64>,
        pending_entries: &[PendingEntry],
    ) -> BookSearch {
        let (history, lot, today) = (self.get_count_history(line.item), line.lot.as_ref(), self.globals.date);
        let is_repeat = history.iter_counts(lot).any(|count| {
            count.is_correction() && (count.quantity, count.book_quantity) == (line.quantity, book_quantity)
        });
        let reversals = pending_entries.iter().filter_map(|entry| Some((entry.reversed_sequence?, entry.sequence)));
        let mut search = BookSearch {
            depot: self.depot,
            book_quantity,
            level: self.get_stock(line.item).get_lot_quantity(lot) as i64,
            today,
            first_date: self.find_first_recorded_date(today.subtract_days(get_max_age_days(is_repeat))),
            after_sequence,
            logged_book_quantities: BTreeMap::from_iter(
                history.counts.iter().map(|it| (it.sequence, it.book_quantity)),
            ),
            pending_reversals: reversals.collect(),
            stock_moves: history.stock_moves.iter().filter(|it| it.lot.as_ref() == lot).cloned().collect(),
            end_sequence: self.depot_record.next_sequence,
            first_sequence: self.depot_record.next_sequence,
            added_entries: LaterEntries::default(),
            latest_reading: None,
            ambiguous_entry: None,
            is_finished: false,
            has_gap: false,
            handover_date: None,
            line,
        };
        search.check_level();
        pending_entries.iter().rev().for_each(|it| search.add_entry(it.sequence, today, &it.movements, None));
        search
    }

    /// Returns a conflict unless all possible readings give the count one result, and execution would give it too.
    fn find_book_conflict(&self, search: &BookSearch) -> Option<CountConflict> {
        let BookSearch { line, book_quantity, .. } = search;
        let (history, lot) = (self.get_count_history(line.item), line.lot.as_ref());
        let found_difference = line.quantity as i64 - *book_quantity as i64;
        let find_backdated_entry = |entries: &LaterEntries| {
            let last_entry = entries.backdated_entries.last_key_value().map(|(&sequence, &date)| (sequence, date));
            let last_entry = if search.is_correction(entries) { last_entry } else { entries.late_issue };
            let (sequence, date) = last_entry.or(search.find_surplus_arrival(entries))?;
            Some(CountConflict::BackdatedEntry { sequence, date })
        };
        let last_change =
            history.iter_bounds(lot, false, |count| count.difference != 0).max_by_key(|(sequence, _)| *sequence);
        let last_change = last_change.map(|(sequence, date)| (sequence, self.resolve_date(date)));
        let replaced_difference = self.sum_replaced_differences(line.item, lot, *book_quantity).ok();
        let Some(entries) = &search.latest_reading else {
            // The figure is from other books, or from before the entries that the node has.
            return match last_change {
                Some((sequence, date)) if !search.is_finished || replaced_difference != Some(0) => {
                    Some(CountConflict::OutdatedBookQuantity { sequence, date })
                }
                _ if search.is_finished => Some(CountConflict::UnknownBookQuantity),
                _ => {
                    Some(CountConflict::ForeignBookQuantity { stock: self.get_stock(line.item).get_lot_quantity(lot) })
                }
            };
        };
        if replaced_difference != Some(entries.count_difference) {
            let (sequence, date) = entries.last_count.or(last_change)?;
            return Some(CountConflict::OutdatedBookQuantity { sequence, date });
        }
        let ambiguous_entry = search.ambiguous_entry.or_else(|| self.find_unsearched_count(&history, search));
        let has_gap = search.has_gap && search.is_correction(entries);
        if let Some((sequence, date)) =
            ambiguous_entry.or_else(|| has_gap.then(|| self.find_unsearched_entry(search))?)
        {
            return Some(CountConflict::AmbiguousBookQuantity { sequence, date });
        }
        let other_count = entries.other_count.filter(|_| found_difference != entries.count_difference);
        find_backdated_entry(entries)
            .or(other_count.map(|(sequence, date)| CountConflict::NewerCount { sequence, date }))
    }

    /// Returns a reversal, return, late issue or arrival that the search may have missed at a gap, and that the reading may precede.
    fn find_unsearched_entry(&self, search: &BookSearch) -> Option<(u64, Date)> {
        // The log's start stands for what it has evicted. Only an issue records its date, which bounds the earlier ones.
        let log_start = Some(self.depot_record.undo_log_start).filter(|&start| start > 0);
        let mut sequences = Vec::from_iter(log_start.map(|start| start.min(search.first_sequence.saturating_sub(1))));
        let mut issue_dates = BTreeMap::new();
        for (sequence, record) in self.scan_undo_log(self.depot) {
            match record {
                // The record has no item.
                UndoRecord::Reversed { reversed_by } => sequences.push(reversed_by),
                UndoRecord::Issue(handover) | UndoRecord::Basket(handover) => {
                    _ = issue_dates.insert(sequence, handover.date)
                }
                UndoRecord::LateIssue(_)
                | UndoRecord::Settlement {
                    settlement: Settlement { destination: Destination::SenderStock, .. }, ..
                } => sequences.extend((!record.into_parcels(search.line.item).is_empty()).then_some(sequence)),
                UndoRecord::Settlement { .. } => {
                    let parcels = record.into_parcels(search.line.item);
                    let surplus = search.line.quantity.saturating_sub(search.book_quantity);
                    let mut parcels = parcels.iter().filter(|parcel| search.line.allows_parcel(parcel));
                    sequences.extend(parcels.any(|it| may_include_arrival(surplus, it.quantity)).then_some(sequence));
                }
                _ => {}
            }
        }
        let sequence = sequences.into_iter().filter(|&sequence| sequence < search.first_sequence).max()?;
        let date = issue_dates.range(sequence..).next().map_or(search.today, |(_, &date)| date);
        search.may_follow_reading(sequence, date).then_some((sequence, date))
    }

    /// Returns a matching count of rule version 2 that the search has missed at a gap, and that may follow `issued_on`.
    /// Only the undo log has it, without its lot and with the date of the next issue as a bound.
    fn find_unsearched_match(&self, search: &BookSearch, issued_on: Date) -> Option<(u64, Date)> {
        let (mut date, mut count_sequence) = (None, None);
        for (sequence, record) in self.scan_undo_log(self.depot).filter(|_| search.has_gap) {
            match record {
                UndoRecord::Count { item, parcels, is_surplus: false }
                    if item == search.line.item && parcels.is_empty() && sequence < search.first_sequence =>
                {
                    (date, count_sequence) = (None, Some(sequence))
                }
                UndoRecord::Issue(handover) | UndoRecord::Basket(handover) => _ = date.get_or_insert(handover.date),
                _ => {}
            }
        }
        let date = date.unwrap_or(search.today);
        count_sequence.filter(|_| date > issued_on).map(|sequence| (sequence, date))
    }

    /// Returns a count that the search has missed at a gap, and that the reading may precede.
    fn find_unsearched_count(&self, history: &CountHistory, search: &BookSearch) -> Option<(u64, Date)> {
        let lot = search.line.lot.as_ref();
        let counts = history.iter_counts(lot).filter(|count| count.difference != 0).map(|it| (it.sequence, it.date));
        let has_evicted_counts = search.has_gap && !history.counts.is_empty();
        let counts = counts.chain(history.iter_bounds(lot, false, |_| false).filter(|_| has_evicted_counts));
        let counts = counts.map(|(sequence, date)| (sequence, self.resolve_date(date)));
        counts
            .filter(|&(sequence, date)| sequence < search.first_sequence && search.may_follow_reading(sequence, date))
            .max()
    }
}
