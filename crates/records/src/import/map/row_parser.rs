//! Converts one row to entry requests.

use std::collections::HashSet;

use slotledger_crypto::NodeIndex;
use slotledger_ledger::{Date, EntryKind, EntryRequest, Item, LotCode, MAX_REFERENCE_BYTES, Quantity, ReasonCode};
use strum::VariantArray;

use super::{
    columns::Column,
    counts::is_stocked,
    header::{Header, Layout, find_labelled_value, iter_labelled_values},
    identity::{Identity, ImportedEntry},
    options::ImportOptions,
    table::Table,
    units::{build_quantity, has_small_base_unit, is_base_unit, is_dash, is_item_unit, is_same_unit},
};
use crate::import::{
    messages::Messages,
    read::{
        date::{
            DateOrder, TimeOfDay, find_date_order, has_time, is_converted_code, parse_date, parse_expiry,
            parse_time_cell, parse_time_of_day, parse_timestamp,
        },
        number::split_quantity,
        row::Row,
        words::{has_waybill, normalize_key, parse_keyword, parse_kind},
    },
};

pub(super) struct RowParser<'a> {
    header: &'a Header<'a>,
    options: &'a ImportOptions,
    /// The date and the text of the title `Date:`, unless the user gives a date.
    title_date: Option<(Date, &'a str)>,
    /// The codes of the items that the file counts.
    counted_items: HashSet<&'a str>,
    /// The line and the text of each cell of the column of units.
    units: Vec<(u64, &'a str)>,
}

impl<'a> RowParser<'a> {
    pub fn new(table: &'a Table, messages: &mut Messages) -> Self {
        let (header, options) = (&table.header, table.header.options);
        let title = find_labelled_value(&table.title_rows, Column::Date).filter(|_| options.date.is_none());
        let title_date = title.and_then(|(line, text)| match parse_date(text, options.date_order) {
            Ok(date) => Some((date, text)),
            Err(cause) if header.layout == Layout::Tally => {
                messages.add_error(line, format!("date {text:?}: {cause}"));
                None
            }
            Err(_) => None,
        });
        let needs_title =
            header.layout == Layout::Tally || !header.contains(Column::Date) || header.has_arrival_dates();
        if let Some((date, first_text)) = title_date.filter(|_| needs_title) {
            for (_, line, text) in iter_labelled_values(&table.title_rows).filter(|it| it.0 == Column::Date) {
                if parse_date(text, options.date_order) != Ok(date) {
                    let message =
                        format!("the rows' date may be {first_text:?} or {text:?}; remove one, or pass --date");
                    messages.add_error(line, message);
                }
            }
        }
        Self {
            header,
            options,
            title_date,
            counted_items: (table.rows.iter())
                .filter(|row| header.get_kind(row).or(header.get_default_kind()) == Some(EntryKind::Count))
                .filter_map(|row| Some(&*options.find_item(header.get_cell(row, Column::Item)?)?.code))
                .collect(),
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
        self.skip_cell(row, other_column, messages);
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
        let read_receipt_text =
            |column| header.get_cell(row, column).filter(|_| kind == EntryKind::Receive).and_then(parse_receipt_text);
        let mut request = EntryRequest {
            item: goods.item.as_ref().map(|code| item.map_or(code, |item| &item.code).to_ascii_lowercase()),
            household: header.parse_card(row, Column::Household)?,
            counterparty: self.parse_counterparty(row, kind, messages)?,
            recipient: header.get_cell(row, Column::Recipient).map(str::to_ascii_lowercase),
            lot: header.parse_cell(row, Column::Lot, parse_lot)?,
            supplier: read_receipt_text(Column::Supplier),
            reference: read_receipt_text(Column::Reference),
            expires_on: header.parse_cell(row, Column::ExpiresOn, |text| parse_expiry(text, expiry_order))?,
            loss_reason: header.parse_cell(row, Column::LossReason, parse_reason)?,
            reason_code: header.parse_cell(row, Column::ReasonCode, parse_reason)?,
            book_quantity: self.parse_quantity(row, Column::BookQuantity, goods.item.as_deref())?,
            after_sequence: header.parse_after_sequence(row)?.filter(|_| kind == EntryKind::Count),
            target_sequence: header.parse_integer(row, Column::TargetSequence)?,
            new_card: header.parse_card(row, Column::NewCard)?,
            ..goods
        };
        let date_text = header.get_cell(row, Column::Date).filter(|_| self.has_date_column(kind));
        let date = self.parse_event_date(row, &request, messages)?;
        let waybill_error = header.parse_waybill(row, &mut request, date)?;
        for (column, is_read) in [
            (Column::Waybill, has_waybill(kind)),
            (Column::Supplier, request.supplier.is_some()),
            (Column::Reference, kind == EntryKind::Receive && request.reference.is_some()),
            (Column::AfterSequence, kind == EntryKind::Count),
        ] {
            if !is_read {
                self.skip_cell(row, column, messages);
            }
        }
        check_book_unit(&request, item)?;
        let mut bin = header.get_cell(row, Column::Bin).map(str::to_lowercase);
        if item.is_some_and(|item| !item.is_lot_tracked) {
            for column in [Column::Lot, Column::ExpiresOn] {
                self.skip_cell(row, column, messages);
            }
            // The counts of such lots add up, as those of bins do.
            bin = request.lot.take().map(|lot| format!("{lot} {}", bin.as_deref().unwrap_or_default())).or(bin);
            request.expires_on = None;
        }
        self.check_numeric_lot(&request)?;
        self.apply_date(&mut request, date, item)?;
        let bin_name = header.get_cell(row, Column::Bin).filter(|_| kind == EntryKind::Count);
        let bins = Vec::from_iter(bin_name.map(|name| (hash_bin(name), is_stocked(&request))));
        let time = self.read_time(row, kind, date_text);
        let time_text = date_text.filter(|text| has_time(text)).or(header.get_cell(row, Column::Time));
        if let Some(text) = time_text.filter(|_| time.is_none()) {
            // The order of the lines would decide in its place.
            if item.is_some_and(|item| self.counted_items.contains(&*item.code)) {
                return Err(format!("time {text:?}: expected one time of day, such as 02:30, 14:30 or 2:30 pm"));
            }
            self.skip_cell(row, Column::Time, messages);
        }
        let (line, id, identity) = (row.line, String::new(), Identity::default());
        Ok(ImportedEntry {
            line,
            later_lines: Vec::new(),
            id,
            request,
            date,
            time,
            end_time: None,
            bin,
            bins,
            waybill_error,
            identity,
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

    /// Leaves the cell of `row` in `column` to the question about unread parts.
    fn skip_cell(&self, row: &Row, column: Column, messages: &mut Messages) {
        let cell_index = self.header.get_index(column).filter(|&index| row.get_value(index).is_some());
        messages.unread_cells.extend(cell_index.map(|index| (row.line, index)));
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
        if !has_waybill(kind) {
            if let Some(name) =
                header.get_cell(row, other_column).filter(|name| self.options.find_depot(name).is_some())
            {
                return Err(format!(
                    "{other_column} {name:?} is a depot, so the kind must be transfer or confirm, not {kind}"
                ));
            }
            self.skip_cell(row, other_column, messages);
            return Ok(counterparty);
        }
        match (counterparty, header.parse_depot(row, other_column)?) {
            (Some(first), Some(second)) if first != second => {
                Err(format!("counterparty is {first}, but {other_column} is {second}"))
            }
            (first, second) => Ok(first.or(second)),
        }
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
        // Above a column of dates, the title may date the export.
        let title_date = self.title_date.filter(|_| {
            self.header.layout == Layout::Tally
                || !self.header.contains(Column::Date)
                || !self.has_date_column(request.kind)
        });
        let default_date = self.options.date.or(title_date.map(|(date, _)| date));
        if !self.has_date_column(request.kind) {
            self.skip_cell(row, Column::Date, messages);
            // The upload only shows that a row is not of today. The time of an undated count is asked about.
            if let Some(name) = self.header.get_upload_column()
                && default_date.is_none()
                && request.kind != EntryKind::Count
                && let Some(depot) = &self.options.depot
                && self
                    .header
                    .parse_cell(row, Column::Date, |text| parse_date(text, None))?
                    .is_some_and(|it| it < depot.date)
            {
                return Err(format!(
                    "{name} is the time of the upload, and the goods may have moved earlier; pass --date, or --column \
                     {name}=date if each row was uploaded at once"
                ));
            }
            return Ok(default_date);
        }
        let (date_order, zone_minutes) = (self.get_date_order(Column::Date), self.options.get_zone_minutes());
        match self
            .header
            .parse_cell(row, Column::Date, |text| parse_timestamp(text, date_order, zone_minutes))?
            .or(default_date)
        {
            None if self.header.contains(Column::Date)
                && request.quantity.is_some()
                && request.after_sequence.is_none() =>
            {
                Err("date is blank; fill it in or pass --date".to_owned())
            }
            date => Ok(date),
        }
    }

    /// Returns the time of day in `date_text`, or else in the column `time`, or for a count in the title `Date:`.
    fn read_time(&self, row: &Row, kind: EntryKind, date_text: Option<&str>) -> Option<TimeOfDay> {
        let zone_minutes = self.options.get_zone_minutes();
        let title = self.title_date.filter(|_| kind == EntryKind::Count && date_text.is_none());
        (date_text.and_then(|text| parse_time_of_day(text, zone_minutes)))
            .or_else(|| parse_time_cell(self.header.get_cell(row, Column::Time)?, zone_minutes))
            .or_else(|| parse_time_of_day(title?.1, zone_minutes))
    }

    /// Returns false if the dates are those of a column such as `Date received`, which a count sheet has for each lot, or
    /// those of the rows' upload.
    fn has_date_column(&self, kind: EntryKind) -> bool {
        (kind != EntryKind::Count || !self.header.has_arrival_dates()) && self.header.get_upload_column().is_none()
    }

    /// Makes sure that an issue is charged to the ration period of its date.
    fn apply_date(&self, request: &mut EntryRequest, date: Option<Date>, item: Option<&Item>) -> Result<(), String> {
        if !matches!(request.kind, EntryKind::Issue | EntryKind::Basket | EntryKind::LateIssue) {
            return Ok(());
        }
        let is_late = self.options.is_late || request.kind == EntryKind::LateIssue;
        let depot = self.options.depot.as_ref().filter(|_| request.household.is_some());
        let period = depot.zip(item).and_then(|(depot, item)| depot.ration_periods.get(&item.code));
        match (date, period) {
            (Some(date), Some(period)) if date >= period.end => {
                Err(format!("date {date} is in a later ration period than the ledger's"))
            }
            (Some(date), _) => {
                if is_late || self.header.layout == Layout::Tally || period.is_some_and(|period| date < period.start) {
                    (request.kind, request.issued_on) = (EntryKind::LateIssue, Some(date));
                }
                Ok(())
            }
            (None, _) if is_late => Err("a late issue needs its date; add a column date or pass --date".to_owned()),
            (None, _) => Ok(()),
        }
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
        if let Some((unit, row_unit)) = unit.zip(row_unit).filter(|(left, right)| !is_same_unit(left, right)) {
            return Err(format!("its unit is {unit:?}, but the column of units has {row_unit:?}"));
        }
        if let Some(item) = item.filter(|_| unit.or(row_unit).is_none() && number != "0") {
            let expects_unit = header.layout == Layout::Tally || header.contains(Column::Unit);
            // People write a unit once for the rows under it.
            let earlier_unit = self.units[..self.units.partition_point(|(line, _)| *line < row.line)].last();
            let earlier_unit = earlier_unit.filter(|(_, unit)| is_item_unit(unit, item) && !is_base_unit(unit, item));
            let doubt = ((expects_unit && has_small_base_unit(item)).then(|| "the unit is missing".to_owned()))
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

/// Returns `text` on one line, unless an entry has no room for it.
fn parse_receipt_text(text: &str) -> Option<String> {
    let name = Vec::from_iter(text.split_whitespace()).join(" ");
    (name.len() <= MAX_REFERENCE_BYTES && !name.contains(char::is_control)).then_some(name)
}

fn parse_lot(text: &str) -> Result<LotCode, String> {
    if is_converted_code(text) {
        return Err("a spreadsheet may have made this date of the code; format the column as text and type the code \
                    again, in capital letters"
            .to_owned());
    }
    text.parse::<LotCode>().map_err(|error| error.to_string())
}

fn hash_bin(name: &str) -> u16 {
    let [first, second, ..] = *blake3::hash(normalize_key(name).as_bytes()).as_bytes();
    u16::from_le_bytes([first, second])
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
