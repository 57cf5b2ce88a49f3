//! A count with `book_quantity` changes the stock by its difference from that figure. A movement that precedes the count
//! and is missing from the figure is a part of that difference, so booking both applies it twice.

use slotledger_ledger::{Date, EntryKind, Quantity};

use super::{
    chronology::{Chronology, Event, is_count, sum_change},
    date::TimeOfDay,
    identity::ImportedEntry,
    options::DepotState,
};

impl Chronology<'_> {
    /// Fails if a movement that precedes `count` was booked after it may have been taken, and its `book_quantity` is no
    /// stock that the depot had on its date with that movement.
    pub(super) fn check_book_quantity(&self, count: &ImportedEntry, depot: &DepotState) -> Result<(), String> {
        // A date that is too early hides the movements before the count.
        let other_date = count.unstated_date.may_be_unrelated.then_some(depot.date);
        let mut dates = [count.get_earliest_date().unwrap_or(depot.date)].into_iter().chain(other_date);
        dates.try_for_each(|date| self.check_book_quantity_on(count, date, depot))
    }

    fn check_book_quantity_on(&self, count: &ImportedEntry, date: Date, depot: &DepotState) -> Result<(), String> {
        let (Some(Quantity::BaseUnits(book_quantity)), Some(item), Some((height, stocks))) =
            (&count.request.book_quantity, &count.request.item, &depot.stocks)
        else {
            return Ok(());
        };
        // Returns whether a row of `row_date` precedes the count, if their times of day tell.
        let compare_times = |row_date: Option<Date>, time: Option<TimeOfDay>| {
            let (time, count_time) =
                time.zip(count.time).filter(|(left, right)| row_date == Some(date) && left != right)?;
            Some(time < count_time)
        };
        let is_earlier = |event: &Event| match (event.get_earliest_date(), event.line) {
            (Some(event_date), line) => {
                compare_times(Some(event_date), event.submission.source.as_ref().and_then(|it| it.time))
                    .unwrap_or((event_date, line.unwrap_or(u64::MAX)) < (date, count.line))
            }
            (None, line) => line.map_or(event.submission.date < date, |line| line < count.line),
        };
        let get_change = |event: &Event| match &event.submission.movements {
            Some(movements) => {
                let movements = movements.iter().filter(|(code, lot, _)| code == item && *lot == count.request.lot);
                movements.map(|(.., change)| i128::from(*change)).sum()
            }
            None => sum_change(&event.submission.request, &count.request),
        };
        let is_in_stock = |event: &Event| event.submission.height.is_some_and(|own_height| own_height <= *height);
        // A reversal and its target, which is no event, cancel out in the stock.
        let events = self.events.iter().filter(|event| event.submission.request.kind != EntryKind::Reverse);
        let events = events.filter(|event| event.submission.date >= date && get_change(event) != 0);
        let (earlier_events, later_events): (Vec<_>, Vec<_>) = events.partition(|event| is_earlier(event));
        let is_earlier_row = |entry: &&&ImportedEntry| {
            entry.line < count.line
                && entry.get_earliest_date() <= Some(date)
                && compare_times(entry.date, entry.time) != Some(false)
        };
        let earlier_rows = Vec::from_iter(self.new_entries.iter().filter(is_earlier_row));
        let backdated_row = earlier_rows.iter().find(|entry| sum_change(&entry.request, &count.request) != 0);
        let backdated_event = earlier_events.iter().find(|event| !is_count(&event.submission.request));
        let Some(description) = (backdated_row.map(|entry| format!("the row on line {}", entry.line)))
            .or_else(|| backdated_event.map(|event| self.describe_event(event)))
        else {
            return Ok(());
        };
        let mut stock = i128::from(stocks.get(&(item.clone(), count.request.lot.clone())).copied().unwrap_or(0));
        stock += earlier_events.iter().filter(|event| !is_in_stock(event)).map(|it| get_change(it)).sum::<i128>();
        stock -= later_events.iter().filter(|event| is_in_stock(event)).map(|it| get_change(it)).sum::<i128>();
        stock = earlier_rows.iter().fold(stock, |stock, entry| entry.compute_stock(&count.request, stock));
        // The other entries of the count's date may be on either side of it.
        let is_of_date = |event: &&&Event| event.submission.submitted_on.min(event.get_date()) <= date;
        let mut figures = later_events.iter().filter(is_of_date).scan(stock, |stock, event| {
            *stock += get_change(event);
            Some(*stock)
        });
        if stock == i128::from(*book_quantity) || figures.any(|figure| figure == i128::from(*book_quantity)) {
            return Ok(());
        }
        Err(format!(
            "book_quantity may not include {description}, which precedes the count and would then apply twice; with it, the \
         stock on {date} was {stock} base units, so correct book_quantity, or pass --ignore-later-counts if it is right"
        ))
    }
}
