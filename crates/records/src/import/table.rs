//! Separates a file's data rows from its titles, comments, totals and cancelled rows.

use super::{
    columns::Column,
    csv_rows,
    header::{Header, Layout, find_labelled_value},
    messages::{ImportError, MAX_FILE_BYTES, Messages},
    number::split_quantity,
    options::ImportOptions,
    row::{Row, is_formula_error},
    totals::remove_totals,
    words::{is_among, normalize_key},
    xlsx_rows,
};

/// The number of leading rows from which the delimiter is chosen.
const SAMPLE_ROW_COUNT: usize = 200;
const COMPLETED_STATUSES: &str = "approved completed complete done ok valid active confirmed verified posted received \
                                  delivered shipped sent dispatched issued collected distributed served counted";
/// The statuses of an event that did not take place, or has not yet.
pub(super) const VOID_STATUSES: &str = "notapproved onhold cancelled canceled void voided rejected deleted draft \
                                        planned duplicate absent noshow notcollected";

/// The header of a file and its data rows.
pub(super) struct Table<'a> {
    pub header: Header<'a>,
    /// The rows above the header, and those between its names and its hashtags.
    pub title_rows: Vec<Row>,
    pub rows: Vec<Row>,
    /// The rows whose status is void.
    pub cancelled_rows: Vec<Row>,
    /// A hash of every cell's letters and digits, so it does not depend on the file's format.
    pub file_hash: blake3::Hash,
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
        let mut hasher = blake3::Hasher::new();
        for (_, value) in title_rows.iter().flat_map(Row::values) {
            hasher.update(b",").update(normalize_key(value).as_bytes());
        }
        let mut rows = title_rows.split_off(header.row_indexes.end);
        let name_row = title_rows.remove(header.row_indexes.start);
        title_rows.pop_if(|row| row.line > name_row.line);
        let mut cancelled_rows = Vec::new();
        for row in std::mem::take(&mut rows) {
            match messages.record_result(row.line, classify_row(&row, &header, &name_row)) {
                Some(RowClass::Data) => rows.push(row),
                Some(RowClass::Text(description)) => messages.add_notice(row.line, format!("ignored: {description}")),
                Some(RowClass::Cancelled(cause)) => {
                    messages.add_notice(row.line, format!("ignored: {cause}"));
                    cancelled_rows.push(row);
                }
                None => {}
            }
        }
        remove_totals(&mut rows, &header, messages);
        Ok(Self { header, title_rows, rows, cancelled_rows, file_hash: hasher.finalize() })
    }
}

/// Adds an error for each of `title_rows` that holds data: of an earlier table, or sorted above its own header.
fn check_titles(title_rows: &[Row], header: &Header, messages: &mut Messages) {
    let earlier_header = Header::find(title_rows, header.options);
    for (row, header) in
        title_rows.iter().flat_map(|row| earlier_header.iter().chain([header]).map(move |header| (row, header)))
    {
        let has_figure = header.list_figure_indexes().into_iter().any(|cell_index| {
            row.get_value(cell_index)
                .is_some_and(|value| split_quantity(value, header.get_decimal_mark(row, Some(cell_index))).is_ok())
        });
        let has_key = match header.get_cell(row, Column::Item) {
            Some(code) => header.options.find_item(code).is_some(),
            None => header
                .parse_card(row, Column::Household)
                .is_ok_and(|card| card.is_some_and(|card| card.to_string().contains(char::is_numeric))),
        };
        let has_date_label = find_labelled_value(std::slice::from_ref(row), Column::Date).is_some();
        if has_figure && has_key && !has_date_label {
            messages.add_error(
                row.line,
                "the row holds data, but is above the header; keep one table, with its header first",
            );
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

enum RowClass {
    Data,
    /// A row without an event, with its description.
    Text(&'static str),
    /// An event that did not take place, with the status that says so.
    Cancelled(String),
}

fn classify_row(row: &Row, header: &Header, name_row: &Row) -> Result<RowClass, String> {
    let mut values = row.values();
    if let (Some((0, value)), None) = (values.next(), values.next())
        && value.starts_with('#')
        && !is_formula_error(value)
    {
        return Ok(RowClass::Text("a comment"));
    }
    if row.values().eq(name_row.values()) || row.is_hashtag_row() {
        return Ok(RowClass::Text("a repeated header"));
    }
    header.check_cells(row)?;
    for column in [Column::KoboValidationStatus, Column::Status] {
        // OpenBoxes' status is a stock level.
        let Some(status) = header.get_cell(row, column).filter(|_| !header.is_openboxes) else { continue };
        let key = normalize_key(status);
        let key = key.strip_prefix("validationstatus").unwrap_or(&key);
        // Ignoring a cancelled household would leave its card valid if it is registered already.
        if is_among(key, VOID_STATUSES) && (header.layout != Layout::Register || column != Column::Status) {
            return Ok(RowClass::Cancelled(format!("its {column} is {status:?}")));
        }
        if !key.is_empty() && !is_among(key, COMPLETED_STATUSES) {
            return Err(format!(
                "{column} {status:?} does not show that the row is valid; remove the row or pass --ignore-column"
            ));
        }
    }
    Ok(RowClass::Data)
}
