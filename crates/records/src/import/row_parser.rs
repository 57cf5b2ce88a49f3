//! Converts one row to entry requests.

use std::cell::OnceCell;

use slotledger_crypto::NodeIndex;
use slotledger_ledger::{Date, EntryKind, EntryRequest, Item, LotCode, Quantity, ReasonCode, WaybillView};
use strum::VariantArray;

use super::{
    columns::{Column, split_annotation},
    date::{
        DateOrder, TimeOfDay, find_date_order, parse_date, parse_expiry, parse_time_cell, parse_time_of_day,
        parse_timestamp,
    },
    header::{Header, Layout, Role, find_labelled_value},
    identity::ImportedEntry,
    ignored::TitleHints,
    messages::Messages,
    number::{parse_integer, split_quantity},
    options::ImportOptions,
    row::Row,
    row_dates::{DateFinder, MAX_HINT_AGE_DAYS, UnstatedDate, find_cell_dates, find_written_dates},
    table::Table,
    units::{build_quantity, has_small_base_unit, is_base_unit, is_dash, is_item_unit, normalize_unit},
    words::{is_among, normalize_key, parse_keyword, parse_kind},
};

/// The columns that forms fill in by themselves.
const UPLOAD_DATE_NAMES: &str = "today start submissiontime submissionsubmissiontime timestamp";

const TIME_NAMES: &str = "time timecounted counttime timeofcount timeissued timeofissue timereceived";

/// A date in a row's cells, which also holds for the rows under it that have none.
struct WrittenDate {
    line: u64,
    date: Date,
    /// An ignored column such as `Delivery date` is blank in a count, unless it also dates counts.
    applies_to_counts: bool,
}

pub(super) struct RowParser<'a> {
    table: &'a Table<'a>,
    header: &'a Header<'a>,
    options: &'a ImportOptions,
    hints: TitleHints,
    /// The date of rows that name none.
    default_date: Option<Date>,
    dates: DateFinder<'a>,
    /// The index of a column `Time`.
    time_index: Option<usize>,
    /// In line order, with those of the cancelled rows.
    written_dates: OnceCell<Vec<WrittenDate>>,
    /// The line and the text of each cell of the column of units.
    units: Vec<(u64, &'a str)>,
}

impl<'a> RowParser<'a> {
    pub fn new(table: &'a Table, messages: &mut Messages) -> Self {
        let (header, options) = (&table.header, table.header.options);
        // Above other tables, a date may be that of the export.
        let uses_title = header.layout == Layout::Tally && options.date.is_none();
        let title = find_labelled_value(&table.title_rows, Column::Date);
        let title_date = title.filter(|_| uses_title).and_then(|(line, text)| {
            messages.record_result(
                line,
                parse_date(text, options.date_order).map_err(|cause| format!("date {text:?}: {cause}")),
            )
        });
        Self {
            table,
            header,
            options,
            hints: TitleHints::new(table),
            default_date: options.date.or(title_date),
            dates: DateFinder::new(table),
            time_index: header.cells.iter().position(|cell| {
                cell.role == Role::Unknown && is_among(&normalize_key(split_annotation(&cell.name).0), TIME_NAMES)
            }),
            written_dates: OnceCell::new(),
            units: table.rows.iter().filter_map(|row| Some((row.line, header.get_cell(row, Column::Unit)?))).collect(),
        }
    }

    /// Returns the row's entries, without ids. A count has no quantity if its cell is blank.
    pub fn parse_row(&self, row: &Row, messages: &mut Messages) -> Result<Vec<ImportedEntry>, String> {
        let header = self.header;
        let kind =
            header.parse_cell(row, Column::Kind, parse_kind)?.or(self.options.kind).or(header.get_default_kind());
        let kind = kind.ok_or("kind is blank; fill in a kind column or pass --kind")?;
        if header.layout == Layout::Tally {
            return self.parse_tally_row(row, kind, messages);
        }
        let is_counted = kind == EntryKind::Count && header.contains(Column::Counted);
        let [column, other_column] =
            if is_counted { [Column::Counted, Column::Quantity] } else { [Column::Quantity, Column::Counted] };
        self.ignore_cell(row, other_column, &format!("kind {kind} takes its quantity from {column}"), messages);
        let code = header.get_cell(row, Column::Item);
        let quantity = self.parse_quantity(row, column, code)?;
        Ok(vec![self.build_entry(
            row,
            EntryRequest { item: code.map(Into::into), quantity, ..EntryRequest::new(kind) },
            messages,
        )?])
    }

    fn parse_tally_row(
        &self,
        row: &Row,
        kind: EntryKind,
        messages: &mut Messages,
    ) -> Result<Vec<ImportedEntry>, String> {
        let mut entries = Vec::new();
        for (cell_index, code) in self.header.item_columns() {
            let is_nothing =
                |text: &str| is_dash(text) || split_quantity(text, None).is_ok_and(|(number, _)| number == "0");
            let Some(text) = row.get_value(cell_index).filter(|text| !is_nothing(text)) else { continue };
            let quantity = self.parse_quantity_cell(row, cell_index, text, self.options.find_item(code));
            let quantity = quantity.map_err(|cause| format!("{code} {text:?}: {cause}"))?;
            entries.push(self.build_entry(row, EntryRequest::with_item(kind, code, quantity), messages)?);
        }
        if entries.is_empty() {
            messages.add_notice(row.line, "ignored: every quantity is blank or 0");
        }
        Ok(entries)
    }

    /// Completes `goods`, which has the kind, the item and the quantity.
    fn build_entry(&self, row: &Row, goods: EntryRequest, messages: &mut Messages) -> Result<ImportedEntry, String> {
        let (header, kind) = (self.header, goods.kind);
        let item = goods.item.as_deref().and_then(|code| self.options.find_item(code));
        let parse_reason = |text: &str| parse_keyword(text, ReasonCode::VARIANTS);
        let expiry_order = self.get_date_order(Column::ExpiresOn);
        let mut request = EntryRequest {
            item: goods.item.as_ref().map(|code| item.map_or(code, |item| &item.code).to_ascii_lowercase()),
            household: header.parse_card(row, Column::Household)?,
            counterparty: self.parse_counterparty(row, kind, messages)?,
            recipient: header.get_cell(row, Column::Recipient).map(str::to_ascii_lowercase),
            lot: header
                .parse_cell(row, Column::Lot, |text| text.parse::<LotCode>().map_err(|error| error.to_string()))?,
            expires_on: header.parse_cell(row, Column::ExpiresOn, |text| parse_expiry(text, expiry_order))?,
            loss_reason: header.parse_cell(row, Column::LossReason, parse_reason)?,
            reason_code: header.parse_cell(row, Column::ReasonCode, parse_reason)?,
            book_quantity: self.parse_quantity(row, Column::BookQuantity, goods.item.as_deref())?,
            target_sequence: header.parse_integer(row, Column::TargetSequence)?,
            new_card: header.parse_card(row, Column::NewCard)?,
            ..goods
        };
        let date = self.parse_event_date(row, &request, messages)?;
        let waybill_error = self.parse_waybill(row, &mut request, date, messages)?;
        check_book_unit(&request, item)?;
        let mut bin = header.get_cell(row, Column::Bin).map(str::to_lowercase);
        if let Some(item) = item.filter(|item| !item.is_lot_tracked) {
            for column in [Column::Lot, Column::ExpiresOn] {
                self.ignore_cell(row, column, &format!("{} is not tracked by lot", item.code), messages);
            }
            // The counts of such lots add up, as those of bins do.
            bin = request.lot.take().map(|lot| format!("{lot} {}", bin.as_deref().unwrap_or_default())).or(bin);
            request.expires_on = None;
        }
        self.check_numeric_lot(&request)?;
        self.apply_date(row, &mut request, date, item)?;
        let is_on_paper = kind == EntryKind::LateIssue || header.layout == Layout::Tally;
        let blank_row = Row::default();
        let date_row = if self.has_date_column(kind) { row } else { &blank_row };
        let find_unstated_date = || self.dates.find_date(date_row, || self.find_date_above(row, kind));
        let unstated_date = date.map_or_else(find_unstated_date, |_| UnstatedDate::default());
        let local_date = (header.get_cell(date_row, Column::Date))
            .and_then(|text| parse_date(text, self.get_date_order(Column::Date)).ok())
            .filter(|local_date| Some(*local_date) != date);
        Ok(ImportedEntry {
            time: date.or(unstated_date.possible_date).and_then(|_| self.read_time(date_row, kind)),
            local_date,
            bin_hashes: Vec::from_iter(
                header.get_cell(row, Column::Bin).filter(|_| kind == EntryKind::Count).map(hash_bin),
            ),
            is_on_paper,
            unstated_date,
            waybill_error,
            ..ImportedEntry::new(row.line, request, date, bin)
        })
    }

    /// Fails if the lot of `request` is new, and equals a held one as a number. A spreadsheet stores `0241107` as 241107.
    fn check_numeric_lot(&self, EntryRequest { item, lot, .. }: &EntryRequest) -> Result<(), String> {
        let Some(((item, lot), depot)) = item.as_ref().zip(lot.as_ref()).zip(self.options.depot.as_ref()) else {
            return Ok(());
        };
        let normalize_lot = |lot: &LotCode| {
            let text = lot.to_string();
            let (integer, fraction) = text.split_once('.').unwrap_or((&text, ""));
            let is_number = integer.bytes().chain(fraction.bytes()).all(|byte| byte.is_ascii_digit());
            is_number.then(|| format!("{}.{}", integer.trim_start_matches('0'), fraction.trim_end_matches('0')))
        };
        let mut held_lots = depot.lots.iter().filter(|(code, _)| code.eq_ignore_ascii_case(item)).map(|(_, lot)| lot);
        let number = normalize_lot(lot).filter(|_| held_lots.clone().all(|held_lot| held_lot != lot));
        match held_lots.find(|held_lot| number.is_some() && normalize_lot(held_lot) == number) {
            Some(held_lot) => Err(format!(
                "lot {lot} may be lot {held_lot}, which the depot holds, since a spreadsheet drops zeros; format the column \
                 as text and type that code, or book another lot with `slotledger submit`"
            )),
            None => Ok(()),
        }
    }

    fn ignore_cell(&self, row: &Row, column: Column, cause: &str, messages: &mut Messages) {
        if self.header.get_cell(row, column).is_some() {
            messages.add_notice(row.line, format!("ignored {column}: {cause}"));
        }
    }

    /// Returns the other depot of a transfer, and checks the columns that must name the submitting depot.
    fn parse_counterparty(
        &self,
        row: &Row,
        kind: EntryKind,
        messages: &mut Messages,
    ) -> Result<Option<NodeIndex>, String> {
        let header = self.header;
        let [own_column, other_column] = match kind {
            EntryKind::Receive | EntryKind::Confirm | EntryKind::Return => [Column::Destination, Column::Origin],
            _ => [Column::Origin, Column::Destination],
        };
        if let Some(node_depot) = &self.options.depot {
            for column in [Column::Depot, own_column] {
                if let Some(depot) = header.parse_depot(row, column)?.filter(|&depot| depot != node_depot.index) {
                    return Err(format!("{column} is {depot}, but the node is depot {}", node_depot.index));
                }
            }
        }
        let counterparty = header.parse_depot(row, Column::Counterparty)?;
        if !matches!(kind, EntryKind::Transfer | EntryKind::Confirm | EntryKind::Return) {
            if let Some(name) =
                header.get_cell(row, other_column).filter(|name| self.options.find_depot(name).is_some())
            {
                return Err(format!(
                    "{other_column} {name:?} is a depot, so the kind must be transfer or confirm, not {kind}"
                ));
            }
            self.ignore_cell(row, other_column, &format!("kind {kind} has none"), messages);
            return Ok(counterparty);
        }
        match (counterparty, header.parse_depot(row, other_column)?) {
            (Some(first), Some(second)) if first != second => {
                Err(format!("counterparty is {first}, but {other_column} is {second}"))
            }
            (first, second) => Ok(first.or(second)),
        }
    }

    /// Returns the error for a reference that no listed waybill has, or several. The row may be booked already.
    fn parse_waybill(
        &self,
        row: &Row,
        request: &mut EntryRequest,
        date: Option<Date>,
        messages: &mut Messages,
    ) -> Result<Option<String>, String> {
        if let Some(WaybillView { sender, waybill, .. }) = self.find_received_waybill(row, request) {
            return Err(format!(
                "the goods were sent on waybill {sender}-{waybill}, so the kind must be confirm, not receive; for goods \
                 beyond the waybill, clear that cell"
            ));
        }
        match request.kind {
            EntryKind::Transfer => request.reference = self.header.get_cell(row, Column::Waybill).map(Into::into),
            EntryKind::Confirm | EntryKind::Return => {
                match self.header.parse_cell(row, Column::Waybill, |text| self.resolve_waybill(text, request, date))? {
                    Some(Ok((sender, number))) => (request.counterparty, request.waybill) = (sender, Some(number)),
                    Some(Err(cause)) => {
                        let text = self.header.get_cell(row, Column::Waybill).unwrap_or_default();
                        return Ok(Some(format!("waybill {text:?}: {cause}")));
                    }
                    None => {}
                }
            }
            kind => self.ignore_cell(row, Column::Waybill, &format!("kind {kind} has none"), messages),
        }
        Ok(None)
    }

    /// Returns the waybill from another depot that a receipt names, if it has the item. A bare number needs its sender,
    /// because suppliers number their waybills too.
    fn find_received_waybill(&self, row: &Row, request: &EntryRequest) -> Option<&WaybillView> {
        let text = self.header.get_cell(row, Column::Waybill).filter(|_| request.kind == EntryKind::Receive)?;
        let (depot, item) = (self.options.depot.as_ref()?, request.item.as_ref()?);
        let sender = request.counterparty.or(self.header.parse_depot(row, Column::Origin).ok().flatten());
        let numbered = self.parse_waybill_number(text).map(|(depot, number)| (depot.or(sender), number));
        depot.waybills.iter().find(|view| {
            is_named_waybill(view, text, numbered.filter(|(sender, _)| sender.is_some()))
                && view.receiver == depot.index
                && view.lines.iter().any(|line| line.item.eq_ignore_ascii_case(item))
        })
    }

    /// Returns the sender and the number in `3-1042` or `1042`.
    fn parse_waybill_number(&self, text: &str) -> Option<WaybillNumber> {
        match text.split_once('-') {
            Some((depot, number)) => Some((Some(depot.parse().ok()?), number.parse().ok()?)),
            None => Some((None, parse_integer(text, self.options.decimal_mark).ok()?)),
        }
    }

    /// Returns the `counterparty` and the `waybill` of the confirmation or return `request`, which `text` names as `1042`,
    /// as `3-1042` or by its reference. A return of the depot's own waybill has no counterparty. The inner error counts only if
    /// the row is not booked yet.
    fn resolve_waybill(
        &self,
        text: &str,
        request: &EntryRequest,
        date: Option<Date>,
    ) -> Result<Result<WaybillNumber, String>, String> {
        let other_depot = request.counterparty;
        let numbered = self.parse_waybill_number(text);
        let is_consistent =
            |(sender, _): &WaybillNumber| sender.zip(other_depot).is_none_or(|(left, right)| left == right);
        let unlisted = numbered.filter(is_consistent).map(|(sender, number)| (sender.or(other_depot), number));
        let Some(depot) = &self.options.depot else {
            return unlisted.map(Ok).ok_or_else(|| "a sender's reference cannot be resolved in a dry run".to_owned());
        };
        let is_return = request.kind == EntryKind::Return;
        let is_candidate = |view: &&WaybillView| match view.receiver == depot.index {
            true => other_depot.is_none_or(|sender| sender == view.sender),
            false => is_return && other_depot.is_none(),
        };
        let matches = depot.waybills.iter().filter(is_candidate).filter(|view| is_named_waybill(view, text, numbered));
        let mut matches = Vec::from_iter(matches);
        // A truck's number serves as the reference of each of its loads. One day allows for time zones.
        if let Some(date) = date.filter(|_| matches.len() > 1 && numbered.is_none()) {
            let is_settled = |view: &WaybillView| {
                !view.is_open
                    && depot
                        .settlement_dates
                        .get(&(view.sender, view.waybill))
                        .is_some_and(|last| last.add_days(1) < date)
            };
            matches.retain(|view| view.sent_on <= date.add_days(1) && !is_settled(view));
        }
        // A sender may book a waybill after its arrival, so a later one is in doubt only beside one that is no longer listed.
        if let (Some(date), [view], None) = (date, &matches[..], numbered)
            && view.sent_on > date.add_days(1)
        {
            let is_listed =
                |number| depot.waybills.iter().any(|other| (other.sender, other.waybill) == (view.sender, number));
            let mut settlements = depot.settlement_dates.iter();
            if settlements.any(|(&(sender, number), last)| {
                sender == view.sender && date <= last.add_days(1) && !is_listed(number)
            }) {
                let WaybillView { sender, waybill, sent_on, .. } = view;
                return Ok(Err(format!(
                    "waybill {sender}-{waybill} has this reference, but was booked on {sent_on}, so the row may be of an \
                     earlier load; remove the row if that is confirmed, or else write {sender}-{waybill}"
                )));
            }
        }
        let (sender, number) = match (&matches[..], unlisted) {
            ([], Some(waybill)) => waybill,
            ([], None) => return Ok(Err("no open waybill to this depot has this reference".to_owned())),
            ([view], _) => (Some(view.sender), view.waybill),
            ([first, second, ..], _) => {
                let cause = format!(
                    "it may be waybill {}-{} or {}-{}; write one of those",
                    first.sender, first.waybill, second.sender, second.waybill
                );
                return if numbered.is_some() { Err(cause) } else { Ok(Err(cause)) };
            }
        };
        Ok(Ok((sender.filter(|&sender| !is_return || sender != depot.index), number)))
    }

    fn get_date_order(&self, column: Column) -> Option<DateOrder> {
        let stated_order = find_date_order(&self.header.cells[self.header.get_index(column)?].name);
        stated_order.or(self.options.date_order).or(self.header.is_openboxes.then_some(DateOrder::MonthFirst))
    }

    fn parse_event_date(
        &self,
        row: &Row,
        request: &EntryRequest,
        messages: &mut Messages,
    ) -> Result<Option<Date>, String> {
        if !self.has_date_column(request.kind) {
            self.ignore_cell(row, Column::Date, "it is that of the goods' arrival", messages);
            return Ok(self.default_date);
        }
        let result =
            self.header.parse_cell(row, Column::Date, |text| parse_timestamp(text, self.get_date_order(Column::Date)));
        match result.map(|date| date.or(self.default_date)) {
            Err(_) if !is_issue(request) && request.kind != EntryKind::Count => {
                messages.add_notice(
                    row.line,
                    format!("ignored date: it is not readable, and kind {} needs none", request.kind),
                );
                Ok(None)
            }
            Ok(None) if is_issue(request) && self.header.contains(Column::Date) => {
                Err("date is blank; fill it in or pass --date".to_owned())
            }
            result => result,
        }
    }

    /// Returns the time of day in the cell `date` of `row`, or else in a column such as `Time`, or for a count in a title `Date:`.
    fn read_time(&self, row: &Row, kind: EntryKind) -> Option<TimeOfDay> {
        let date_text = self.header.get_cell(row, Column::Date);
        let read_title = || find_labelled_value(&self.table.title_rows, Column::Date).map(|(_, text)| text);
        (date_text.and_then(parse_time_of_day))
            .or_else(|| parse_time_cell(row.get_value(self.time_index?)?))
            .or_else(|| parse_time_of_day((kind == EntryKind::Count && date_text.is_none()).then(read_title)??))
    }

    /// Returns the last date that is written on or above `row`, which is of `kind`.
    fn find_date_above(&self, row: &Row, kind: EntryKind) -> Option<Date> {
        let written_dates = self.written_dates.get_or_init(|| {
            let rows = self.table.rows.iter().chain(&self.table.cancelled_rows);
            let mut written_dates = Vec::from_iter(rows.filter_map(|row| self.read_written_date(row)));
            written_dates.sort_by_key(|written| written.line);
            written_dates
        });
        let written = written_dates[..written_dates.partition_point(|written| written.line <= row.line)].last()?;
        (kind != EntryKind::Count || written.applies_to_counts && self.has_date_column(kind)).then_some(written.date)
    }

    fn read_written_date(&self, row: &Row) -> Option<WrittenDate> {
        // A cell without a digit, such as a ditto mark, leaves the date above it in effect.
        let text = self.header.get_cell(row, Column::Date).filter(|text| text.contains(char::is_numeric));
        let stated_date = text.map(|text| {
            parse_timestamp(text, self.get_date_order(Column::Date)).unwrap_or_else(|_| {
                find_written_dates(text, self.options).into_iter().min().unwrap_or(Date::from_epoch_days(0))
            })
        });
        let is_count = self.header.get_kind(row).or(self.header.get_default_kind()) == Some(EntryKind::Count);
        let date = stated_date.or_else(|| self.dates.find_ignored_date(row))?;
        Some(WrittenDate { line: row.line, date, applies_to_counts: stated_date.is_some() || is_count })
    }

    /// Returns false if the dates are those of a column such as `Date received`, which a count sheet has for each lot.
    fn has_date_column(&self, kind: EntryKind) -> bool {
        kind != EntryKind::Count || self.header.contains(Column::Kind) || !self.header.has_arrival_dates()
    }

    fn is_late(&self, request: &EntryRequest) -> bool {
        self.options.is_late || request.kind == EntryKind::LateIssue
    }

    /// Makes sure that an issue is charged to the ration period of its date.
    fn apply_date(
        &self,
        row: &Row,
        request: &mut EntryRequest,
        date: Option<Date>,
        item: Option<&Item>,
    ) -> Result<(), String> {
        if !is_issue(request) {
            return Ok(());
        }
        let depot = self.options.depot.as_ref().filter(|_| request.household.is_some());
        let period = depot.zip(item).and_then(|(depot, item)| depot.ration_periods.get(&item.code));
        match (date, period) {
            (Some(date), Some(period)) if date >= period.end => {
                Err(format!("date {date} is in a later ration period than the ledger's"))
            }
            (Some(date), _) => {
                if let Some(period) = period.filter(|period| date >= period.start && self.has_upload_date()) {
                    self.check_ignored_dates(row, period.start)?;
                }
                if self.is_late(request)
                    || self.header.layout == Layout::Tally
                    || period.is_some_and(|period| date < period.start)
                {
                    (request.kind, request.issued_on) = (EntryKind::LateIssue, Some(date));
                }
                Ok(())
            }
            (None, _) if self.is_late(request) => {
                Err("a late issue needs its date; add a column date or pass --date".to_owned())
            }
            (None, period) => {
                period.map_or(Ok(()), |period| self.check_ignored_dates(row, period.start))?;
                self.check_sheet_date()
            }
        }
    }

    /// Fails if a tally sheet's title has a past date without the label `Date`. Its rows may be late issues of that date.
    fn check_sheet_date(&self) -> Result<(), String> {
        let today = self.options.depot.as_ref().filter(|_| self.header.layout == Layout::Tally).map(|depot| depot.date);
        match self.dates.sheet_date.zip(today) {
            Some((date, today)) if (today.subtract_days(MAX_HINT_AGE_DAYS)..today).contains(&date) => {
                Err(format!("a title has the date {date}, which may be that of the handovers; pass --date"))
            }
            _ => Ok(()),
        }
    }

    /// Returns whether the rows' dates are those of filling in or uploading a form, which may follow the handover.
    fn has_upload_date(&self) -> bool {
        let name = self.header.get_index(Column::Date).map(|index| normalize_key(&self.header.cells[index].name));
        name.is_some_and(|name| is_among(&name, UPLOAD_DATE_NAMES))
    }

    /// Fails if a date that is not read puts `row` before `period_start`.
    fn check_ignored_dates(&self, row: &Row, period_start: Date) -> Result<(), String> {
        let superseded_values = row
            .values()
            .filter(|(cell_index, _)| self.header.cells[*cell_index].role == Role::Superseded(Column::Date));
        let mut dates = (superseded_values.flat_map(|(_, value)| find_cell_dates(value, self.options)))
            .chain(self.hints.list_dates(self.header, row))
            .chain(self.find_date_above(row, EntryKind::Issue));
        let is_earlier = |date: &Date| *date < period_start && date.add_days(MAX_HINT_AGE_DAYS) > period_start;
        dates.find(is_earlier).map_or(Ok(()), |date| {
            Err(format!(
                "a title, a footer or an ignored column has the date {date}, which is in an earlier ration period; pass --date, \
                 --column NAME=date or --ignore-column NAME"
            ))
        })
    }

    fn parse_quantity(&self, row: &Row, column: Column, code: Option<&str>) -> Result<Option<Quantity>, String> {
        let Some(cell_index) = self.header.get_index(column) else { return Ok(None) };
        let item = code.and_then(|code| self.options.find_item(code));
        self.header.parse_cell(row, column, |text| self.parse_quantity_cell(row, cell_index, text, item))
    }

    fn parse_quantity_cell(
        &self,
        row: &Row,
        cell_index: usize,
        text: &str,
        item: Option<&Item>,
    ) -> Result<Quantity, String> {
        let header = self.header;
        let (number, cell_unit) = split_quantity(text, header.get_decimal_mark(row, Some(cell_index)))?;
        let (unit, row_unit) =
            (cell_unit.or(header.cells[cell_index].unit.as_deref()), header.get_cell(row, Column::Unit));
        if let Some((unit, row_unit)) =
            unit.zip(row_unit).filter(|(left, right)| normalize_unit(left) != normalize_unit(right))
        {
            return Err(format!("its unit is {unit:?}, but the column of units has {row_unit:?}"));
        }
        if let Some(item) = item.filter(|_| unit.or(row_unit).is_none() && number != "0") {
            let expects_unit = header.layout == Layout::Tally || header.contains(Column::Unit);
            // People write a unit once for the rows under it.
            let earlier_unit = self.units[..self.units.partition_point(|(line, _)| *line < row.line)].last();
            let earlier_unit = earlier_unit.filter(|(_, unit)| is_item_unit(unit, item) && !is_base_unit(unit, item));
            let doubt = (self.hints.find_other_unit(item).map(|unit| format!("a title names the unit {unit}")))
                .or((expects_unit && has_small_base_unit(item)).then(|| "the unit is missing".to_owned()))
                .or(earlier_unit.map(|(line, unit)| format!("the unit is blank under the {unit} of line {line}")));
            if let Some(doubt) = doubt {
                let Item { code, unit, .. } = item;
                return Err(format!(
                    "{doubt}, and {code} is held in {unit}; name the unit in the cell or in the header"
                ));
            }
        }
        build_quantity(&number, unit.or(row_unit), item)
    }
}

fn hash_bin(name: &str) -> u16 {
    let [first, second, ..] = *blake3::hash(normalize_key(name).as_bytes()).as_bytes();
    u16::from_le_bytes([first, second])
}

/// The sender of a waybill, if it is known, and its number.
type WaybillNumber = (Option<NodeIndex>, u64);

/// Returns whether `view` has the reference `text`, or the number `numbered` that `text` gives.
fn is_named_waybill(view: &WaybillView, text: &str, numbered: Option<WaybillNumber>) -> bool {
    view.reference.as_ref().is_some_and(|reference| normalize_key(reference) == normalize_key(text))
        || numbered.is_some_and(|(sender, number)| number == view.waybill && sender.is_none_or(|it| it == view.sender))
}

fn is_issue(request: &EntryRequest) -> bool {
    matches!(request.kind, EntryKind::Issue | EntryKind::Basket | EntryKind::LateIssue)
}

/// Fails if only one of a count's two figures has a unit, and that is not the base unit.
fn check_book_unit(request: &EntryRequest, item: Option<&Item>) -> Result<(), String> {
    let ((Some(Quantity::Text(text)), Some(Quantity::BaseUnits(number @ 1..)))
    | (Some(Quantity::BaseUnits(number @ 1..)), Some(Quantity::Text(text)))) =
        (&request.quantity, &request.book_quantity)
    else {
        return Ok(());
    };
    match item.zip(text.split_once(' ')).filter(|(item, (_, unit))| !is_base_unit(unit, item)) {
        Some((item, (_, unit))) => Err(format!(
            "{number} may be in {unit} or in {}; name the unit of both the count and book_quantity",
            item.unit
        )),
        None => Ok(()),
    }
}
