//! The dates that a file gives a row outside a readable `date`: in a title, in an ignored column or in an unreadable cell.

use slotledger_ledger::Date;

use super::{
    columns::Column,
    date::{find_dates, find_short_dates},
    header::{Header, Role, find_labelled_value},
    row::Row,
    source::hash_bytes,
    table::Table,
    words::{is_among, split_words},
};

/// An older date in a title or in an ignored column is not that of the event.
pub(super) const MAX_HINT_AGE_DAYS: u16 = 366;
/// Words of a column that may hold the date of the event, and words that make it another date.
const EVENT_DATE_WORDS: &str = "date day when time delivery delivered received receipt arrival arrived handover dispatch \
                                dispatched sent issued counted stocktake";
const OTHER_DATE_WORDS: &str = "previous last prior next expected planned due order ordered invoice manufactured manufacture \
                                manufacturing mfg production birth registered registration modified updated printed";
/// Words of a title whose date is that of the file or of its form, and not that of its events.
const FILE_DATE_WORDS: &str = "export exported printed generated created updated modified downloaded saved as until to \
                               form revised version";

/// What is known about the date of a row that states none.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct UnstatedDate {
    /// The earliest date that a title labelled `Date` or the row's unreadable cell may give the event.
    pub possible_date: Option<Date>,
    /// Without it: the earliest date in another title or in an ignored column. It may be that of the export.
    pub hint_date: Option<Date>,
    /// The earliest date in the row's own cells, which no export changes.
    pub cell_date: Option<Date>,
    /// The latest date in those cells, or else in a title labelled `Date`. Even an export follows its events.
    pub latest_date: Option<Date>,
    /// [`super::RowSource::date_key`].
    pub key: Option<String>,
}

pub(super) struct DateFinder<'a> {
    header: &'a Header<'a>,
    /// The indexes of the unknown columns whose names suggest the date of the event.
    cell_indexes: Vec<usize>,
    labelled_dates: Vec<Date>,
    title_dates: Vec<Date>,
    /// The earliest reading of the only date in the titles that may be that of the events.
    pub sheet_date: Option<Date>,
}

impl<'a> DateFinder<'a> {
    pub fn new(Table { header, title_rows, .. }: &'a Table) -> Self {
        let read_dates = |text: &str| find_any_dates(text, header);
        let cells = header.cells.iter().enumerate().filter(|(_, cell)| {
            cell.role == Role::Unknown
                && has_word(&cell.name, EVENT_DATE_WORDS)
                && !has_word(&cell.name, OTHER_DATE_WORDS)
        });
        let titles = Vec::from_iter(title_rows.iter().map(Row::join_values));
        let event_titles = titles.iter().filter(|title| !has_word(title, FILE_DATE_WORDS));
        let sheet_dates = Vec::from_iter(event_titles.flat_map(|title| read_dates(title)));
        let is_one_date = sheet_dates.iter().all(|date| sheet_dates[..sheet_dates.len().min(2)].contains(date));
        let labelled_dates =
            find_labelled_value(title_rows, Column::Date).map_or(Vec::new(), |(_, text)| read_dates(text));
        Self {
            header,
            cell_indexes: cells.map(|(cell_index, _)| cell_index).collect(),
            title_dates: titles.iter().flat_map(|title| read_dates(title)).collect(),
            sheet_date: labelled_dates.iter().min().or(sheet_dates.iter().min().filter(|_| is_one_date)).copied(),
            labelled_dates,
        }
    }

    pub fn find_date(&self, row: &Row) -> UnstatedDate {
        let today = self.header.options.depot.as_ref().map(|depot| depot.date);
        let is_recent =
            |date: &Date| today.is_some_and(|today| (today.subtract_days(MAX_HINT_AGE_DAYS)..=today).contains(date));
        let own_cell = self.header.get_cell(row, Column::Date);
        let other_cells = self.cell_indexes.iter().filter_map(|&cell_index| row.get_value(cell_index));
        let other_cells = other_cells.filter(|text| !find_any_dates(text, self.header).is_empty());
        let cells = own_cell.map_or_else(|| other_cells.collect(), |text| vec![text]);
        let cell_dates = Vec::from_iter(cells.iter().flat_map(|text| find_any_dates(text, self.header)));
        let cell_date = cell_dates.iter().copied().min();
        let possible_date = own_cell.map(|_| cell_date.unwrap_or(Date::from_epoch_days(0))).or(self
            .labelled_dates
            .iter()
            .copied()
            .min());
        let hint_dates = cell_dates.iter().chain(&self.title_dates).copied().filter(is_recent);
        let key = match cells.is_empty() {
            true => self.sheet_date.map(|date| date.to_string()),
            false => Some(cells.iter().map(|text| normalize_date(text, self.header)).collect()),
        };
        UnstatedDate {
            possible_date,
            hint_date: hint_dates.min().filter(|_| possible_date.is_none()),
            cell_date,
            latest_date: if cells.is_empty() { &self.labelled_dates } else { &cell_dates }.iter().copied().max(),
            key: key.map(|key| hash_bytes(key.as_bytes())),
        }
    }
}

/// Returns every date that a part of `text` can mean, also with a year of two digits if that is recent.
pub(super) fn find_any_dates(text: &str, header: &Header) -> Vec<Date> {
    let mut dates = find_dates(text, header.options.date_order);
    if let Some(today) = header.options.depot.as_ref().map(|depot| depot.date).filter(|_| dates.is_empty()) {
        let recent_dates = today.subtract_days(MAX_HINT_AGE_DAYS)..=today.add_days(1);
        dates.extend(find_short_dates(text, header.options.date_order).filter(|date| recent_dates.contains(date)));
    }
    dates
}

/// Returns the date in `text` in a form that does not depend on how a spreadsheet pads or separates its parts.
fn normalize_date(text: &str, header: &Header) -> String {
    match find_dates(text, header.options.date_order)[..] {
        [first, second] if first == second => first.to_string(),
        _ => (text.split(|character: char| !character.is_alphanumeric()))
            .map(|part| {
                part.parse::<u32>().map_or_else(|_| part.to_lowercase(), |number| format!("{},", number % 2000))
            })
            .collect(),
    }
}

fn has_word(text: &str, keywords: &str) -> bool {
    split_words(text).iter().any(|word| is_among(word, keywords))
}
