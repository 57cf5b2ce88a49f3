//! Separates a file's data rows from its titles, comments, totals and cancelled rows.

use slotledger_ledger::EntryKind;

use super::{
    columns::Column,
    header::{Header, Layout, describe_strikethrough},
    options::ImportOptions,
    titles::{check_titles, has_figure, is_text},
    totals::remove_totals,
};
use crate::import::{
    messages::{ImportError, MAX_FILE_BYTES, Messages},
    read::{
        csv_rows,
        date::{has_only_one_order, may_be_swapped},
        number::{DecimalMark, split_quantity},
        row::{CellDisplay, Row, is_formula_error},
        words::{hash_bytes, is_among, normalize_keyword},
        xlsx_rows,
    },
};

/// The number of leading rows from which the delimiter is chosen.
const SAMPLE_ROW_COUNT: usize = 200;
const COMPLETED_STATUSES: &str = "approved completed complete done ok valid active confirmed verified posted received \
                                  delivered issued collected distributed served counted";
/// The statuses of goods that have left their sender, and may not have arrived.
const DEPARTED_STATUSES: &str = "shipped sent dispatched";
/// The statuses of an event that did not take place, or has not yet.
const VOID_STATUSES: &str = "notapproved onhold cancelled canceled void voided rejected deleted draft \
                                        planned duplicate absent noshow notcollected";

/// The header of a file and its data rows.
pub(super) struct Table<'a> {
    pub header: Header<'a>,
    /// The rows above the header, and those between its names and its hashtags.
    pub title_rows: Vec<Row>,
    /// The rows under the header that have neither a figure nor goods, such as footers, and those that may be totals.
    pub text_rows: Vec<Row>,
    /// The text of the totals rows whose figures are sums of other rows.
    pub label_rows: Vec<Row>,
    pub rows: Vec<Row>,
    /// The rows whose status is void.
    pub cancelled_rows: Vec<Row>,
    pub totals_rows: Vec<Row>,
    /// A hash of every cell's letters and digits, so it does not depend on the file's format.
    pub file_hash: String,
}

impl<'a> Table<'a> {
    /// Adds a notice or an error to `messages` for each row under the header that is not in the result.
    pub fn read(bytes: &[u8], options: &'a ImportOptions, messages: &mut Messages) -> Result<Self, ImportError> {
        let mut title_rows = read_rows(bytes, options, messages)?;
        let header = Header::find(&title_rows, options).ok_or(ImportError::MissingHeader)?;
        if header.has_name("outcome") || (header.has_name("height") && header.has_name("sequence")) {
            let message = "the columns outcome or height and sequence show that the file was exported from a ledger, \
                           in which its rows are already booked";
            return Err(ImportError::at_header(header.line, message.to_owned()));
        }
        header.check_names()?;
        check_titles(&title_rows[..header.row_indexes.start], &header, messages);
        let file_hash = hash_bytes(String::from_iter(title_rows.iter().map(Row::format_key)).as_bytes());
        let mut rows = title_rows.split_off(header.row_indexes.end);
        let name_row = title_rows.remove(header.row_indexes.start);
        title_rows.pop_if(|row| row.line > name_row.line);
        let is_read = |index: usize| header.cells.get(index).is_some_and(|cell| cell.is_read());
        let struck_names = name_row.iter_struck_values().filter(|(index, _)| is_read(*index));
        struck_names.for_each(|(_, name)| messages.add_error(name_row.line, describe_strikethrough(name)));
        // Beside a column of statuses, such a rule shows what that column says.
        if name_row.may_be_struck && !header.contains(Column::Status) {
            let message = "a conditional format may strike out rows; delete those rows and that rule, or mark them \
                           cancelled in a column status";
            messages.add_error(name_row.line, message);
        }
        // Such a title may give the rows their date.
        for row in &title_rows {
            let struck_values = row.iter_struck_values().filter(|(_, value)| value.contains(char::is_numeric));
            struck_values.for_each(|(_, value)| messages.add_error(row.line, describe_strikethrough(value)));
        }
        fill_merged_cells(&mut rows);
        let is_header = |row: &Row| row.values().eq(name_row.values()) || row.is_hashtag_row();
        let mut text_rows = Vec::from_iter(rows.iter().filter(|row| is_text(row, &header) && !is_header(row)).cloned());
        let has_uniform_width = rows.iter().all(|row| row.record.len() == rows[0].record.len());
        let mut cancelled_rows = Vec::new();
        for row in std::mem::take(&mut rows) {
            let class = match is_header(&row) {
                true => Ok(RowClass::Text("a repeated header")),
                false => classify_row(&row, &header, has_uniform_width),
            };
            match messages.record_result(row.line, class) {
                Some(RowClass::Data) => rows.push(row),
                Some(RowClass::Text(description)) => messages.add_notice(row.line, format!("ignored: {description}")),
                Some(RowClass::Cancelled(cause)) => {
                    messages.add_notice(row.line, format!("ignored: {cause}"));
                    cancelled_rows.push(row);
                }
                None => {}
            }
        }
        let (mut totals_rows, mut label_rows) = (Vec::new(), Vec::new());
        for (row, is_verified) in remove_totals(&mut rows, &header, messages) {
            text_rows.retain(|other| other.line != row.line);
            let is_number = |cell| {
                [DecimalMark::Point, DecimalMark::Comma].iter().any(|&it| split_quantity(cell, Some(it)).is_ok())
            };
            let record = row.cells().filter(|cell| !is_number(cell) && options.find_item(cell).is_none()).collect();
            match is_verified {
                true => label_rows.push(Row { line: row.line, record, ..Row::default() }),
                false => text_rows.push(row.clone()),
            }
            totals_rows.push(row);
        }
        check_blank_statuses(&rows, &header, messages);
        check_date_cells(&rows, &header, messages);
        rows.retain(|row| messages.record_result(row.line, header.check_cells(row)).is_some());
        Ok(Self { header, title_rows, text_rows, label_rows, rows, cancelled_rows, totals_rows, file_hash })
    }

    /// Returns the one of `rows` that starts on `line`.
    pub fn get_row(&self, line: u64) -> &Row {
        &self.rows[self.rows.partition_point(|row| row.line < line)]
    }
}

/// Gives each cell that is merged with one in an earlier of `rows` that cell's value.
fn fill_merged_cells(rows: &mut [Row]) {
    for index in 0..rows.len() {
        let (earlier_rows, later_rows) = rows.split_at_mut(index);
        for (cell_index, display) in later_rows[0].displays.clone() {
            if let CellDisplay::Merged(line) = display
                && let Ok(source_index) = earlier_rows.binary_search_by_key(&line, |row| row.line)
            {
                later_rows[0].copy_cell(&earlier_rows[source_index], cell_index);
            }
        }
    }
}

fn read_rows(bytes: &[u8], options: &ImportOptions, messages: &mut Messages) -> Result<Vec<Row>, ImportError> {
    if bytes.len() > MAX_FILE_BYTES {
        return Err(ImportError::TooLarge);
    }
    if xlsx_rows::is_workbook(bytes) {
        return xlsx_rows::read_rows(bytes, messages);
    }
    let (text, encoding, has_errors) = options.encoding.unwrap_or(encoding_rs::UTF_8).decode(bytes);
    if has_errors {
        return Err(ImportError::InvalidEncoding(encoding.name()));
    }
    let candidates = csv_rows::DELIMITERS.into_iter().filter_map(|delimiter| {
        let rows: Vec<_> = csv_rows::iter_rows(&text, delimiter).take(SAMPLE_ROW_COUNT).collect();
        Some((Header::find(&rows, options)?.get_sort_key(), delimiter))
    });
    csv_rows::read_rows(&text, candidates.min().ok_or(ImportError::MissingHeader)?.1)
}

pub(super) fn is_void_status(key: &str) -> bool {
    is_among(key, VOID_STATUSES)
}

/// Adds an error for each of `rows` of data without a status, if another states that it was completed.
fn check_blank_statuses(rows: &[Row], header: &Header, messages: &mut Messages) {
    let get_status = |row| header.get_cell(row, Column::Status).filter(|_| !header.is_openboxes);
    let Some((line, status)) = rows.iter().find_map(|row| Some((row.line, get_status(row)?))) else { return };
    for row in rows.iter().filter(|row| get_status(row).is_none() && has_figure(row, header)) {
        let message = format!("status is blank, but line {line} has {status:?}; fill it in or pass --ignore-column");
        messages.add_error(row.line, message);
    }
}

/// Adds an error for each date cell of `rows` whose day and month a spreadsheet may have swapped. If dates are typed in the
/// other order than its own, it swaps those up to the 12th, and leaves the later ones as text.
fn check_date_cells(rows: &[Row], header: &Header, messages: &mut Messages) {
    for column in [Column::Date, Column::ExpiresOn] {
        let Some(cell_index) = header.get_index(column) else { continue };
        let cells = rows.iter().filter_map(|row| Some((row, row.get_value(cell_index)?)));
        let is_date_cell = |(row, _): &(&Row, &str)| row.date_indexes.contains(&cell_index);
        let mut date_cells = cells.clone().filter(is_date_cell).filter(|(_, text)| may_be_swapped(text)).peekable();
        let find_text_cell = |_| cells.clone().find(|cell| !is_date_cell(cell) && has_only_one_order(cell.1));
        let Some((text_row, text)) = date_cells.peek().and_then(find_text_cell) else { continue };
        for (row, date) in date_cells {
            let message = format!(
                "{column} is stored as {date}, but line {} has the text {text:?}, so the spreadsheet may have swapped day \
                 and month; type the dates of both kinds again in the form 2027-03-01",
                text_row.line
            );
            messages.add_error(row.line, message);
        }
    }
}

enum RowClass {
    Data,
    /// A row without an event, with its description.
    Text(&'static str),
    /// An event that did not take place, with the status that says so.
    Cancelled(String),
}

fn classify_row(row: &Row, header: &Header, has_uniform_width: bool) -> Result<RowClass, String> {
    let mut values = row.values();
    if let (Some((0, value)), None) = (values.next(), values.next())
        && value.starts_with('#')
        && !is_formula_error(value)
    {
        return Ok(RowClass::Text("a comment"));
    }
    header.check_width(row, has_uniform_width)?;
    for column in [Column::KoboValidationStatus, Column::Status] {
        // OpenBoxes' status is a stock level.
        let Some(status) = header.get_cell(row, column).filter(|_| !header.is_openboxes) else { continue };
        let key = normalize_keyword(status).unwrap_or_default();
        let key = key.strip_prefix("validationstatus").unwrap_or(&key);
        // Ignoring a cancelled household would leave its card valid if it is registered already.
        if is_void_status(key) && (header.layout != Layout::Register || column != Column::Status) {
            return Ok(RowClass::Cancelled(format!("its {column} is {status:?}")));
        }
        let is_arrival = matches!(header.get_kind(row), Some(EntryKind::Receive | EntryKind::Confirm));
        let is_completed = is_among(key, COMPLETED_STATUSES) || (!is_arrival && is_among(key, DEPARTED_STATUSES));
        if !is_completed {
            return Err(format!(
                "{column} {status:?} does not show that the row is valid; remove the row or pass --ignore-column"
            ));
        }
    }
    Ok(RowClass::Data)
}
