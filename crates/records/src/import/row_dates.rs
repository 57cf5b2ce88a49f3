//! The dates that a file gives a row outside a readable `date`: in a title, in an ignored column or in an unreadable cell.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use slotledger_ledger::Date;

use super::{
    columns::Column,
    date::{CLAUSE_SEPARATORS, find_dates, find_short_dates, find_yearless_dates},
    header::{Header, Role, find_labelled_value},
    options::ImportOptions,
    row::Row,
    source::hash_bytes,
    table::Table,
    words::{is_among, normalize_key, split_words},
};

/// An older date in a title or in an ignored column is not that of the event.
pub(super) const MAX_HINT_AGE_DAYS: u16 = 366;
/// The most columns, and the most readings of each, that a source has room for.
const MAX_COLUMN_COUNT: usize = 4;
const MAX_READING_COUNT: usize = 3;
/// Words of a column that may hold the date of the event, and words that make it another date.
const EVENT_DATE_WORDS: &str = "date day when time delivery delivered received receipt arrival arrived handover dispatch \
                                dispatched sent issued counted stocktake";
const OTHER_DATE_WORDS: &str = "previous last prior next expected planned due order ordered invoice manufactured manufacture \
                                manufacturing mfg production birth registered registration \
                                payment paid";
/// Words of a title whose date is that of the file or of its form, and not that of its events.
const FILE_DATE_WORDS: &str = "export exported printed generated created updated modified downloaded saved as until to \
                               form revised version report print extract extracted run sync synced status";

/// What is known about the date of a row that states none.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct UnstatedDate {
    /// The earliest date that a title labelled `Date` or the row's unreadable cell may give the event.
    pub possible_date: Option<Date>,
    /// Without it: the earliest date in another title or in an ignored column. It may be that of the export.
    pub hint_date: Option<Date>,
    /// The earliest date in the row's own cells, which no export changes.
    pub cell_date: Option<Date>,
    /// The latest reading of the row's cell `date`, or else of a title labelled `Date`. Even an export follows its events.
    pub latest_date: Option<Date>,
    pub keys: DateKeys,
    /// Whether the row has no date in its own cells, and `hint_date` is that of a row above.
    pub is_inherited: bool,
    /// Whether `hint_date` is from a footer that does not say what it dates.
    pub may_be_unrelated: bool,
}

/// By the hash of a column's name, or the empty string for a title: the readings of its date, or the hash of its text.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct DateKeys(BTreeMap<String, DateKey>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(untagged)]
enum DateKey {
    Readings(Vec<Date>),
    TextHash(String),
}

impl DateKeys {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns whether a column that both have holds two dates. A spreadsheet may have made one of them ambiguous.
    pub fn contradict(&self, other: &Self) -> bool {
        self.0.iter().any(|(name, key)| match (key, other.0.get(name)) {
            (DateKey::Readings(left), Some(DateKey::Readings(right))) => match (&left[..], &right[..]) {
                ([date], dates) | (dates, [date]) => !dates.contains(date),
                _ => left != right,
            },
            (DateKey::TextHash(left), Some(DateKey::TextHash(right))) => left != right,
            _ => false,
        })
    }
}

pub(super) struct DateFinder<'a> {
    header: &'a Header<'a>,
    /// The indexes of the unknown columns whose names suggest the date of the event.
    cell_indexes: Vec<usize>,
    labelled_dates: Vec<Date>,
    title_dates: Vec<Date>,
    footer_dates: Vec<Date>,
    /// Whether no footer says that one of `footer_dates` is that of the rows.
    may_be_unrelated: bool,
    /// The earliest reading of the only date in the titles that may be that of the events.
    pub sheet_date: Option<Date>,
}

impl<'a> DateFinder<'a> {
    pub fn new(table @ Table { header, title_rows, .. }: &'a Table) -> Self {
        let read_dates = |text: &str| find_any_dates(text, header);
        let cells = header.cells.iter().enumerate().filter(|(_, cell)| {
            cell.role == Role::Unknown
                && has_word(&cell.name, EVENT_DATE_WORDS)
                && ![OTHER_DATE_WORDS, FILE_DATE_WORDS].iter().any(|words| has_word(&cell.name, words))
        });
        let titles = Vec::from_iter(title_rows.iter().map(Row::join_values));
        let event_titles = titles.iter().filter(|title| !has_word(title, FILE_DATE_WORDS));
        let sheet_dates = Vec::from_iter(event_titles.flat_map(|title| read_dates(title)));
        let is_one_date = sheet_dates.iter().all(|date| sheet_dates[..sheet_dates.len().min(2)].contains(date));
        let labelled_dates =
            find_labelled_value(title_rows, Column::Date).map_or(Vec::new(), |(_, text)| read_dates(text));
        let read_hints = |text: &String| [read_dates(text), find_written_dates(text, header.options)].concat();
        let list_footer_dates = |dates_rows: bool| {
            let footers = table.footers.iter().filter(|footer| footer.dates_rows == dates_rows);
            Vec::from_iter(footers.flat_map(|footer| read_hints(&footer.text)))
        };
        let signature_dates = list_footer_dates(true);
        let may_be_unrelated = signature_dates.is_empty();
        let has_title_date =
            titles.iter().any(|title| !has_word(title, FILE_DATE_WORDS) && !read_hints(title).is_empty());
        Self {
            header,
            may_be_unrelated,
            cell_indexes: cells.map(|(cell_index, _)| cell_index).take(MAX_COLUMN_COUNT).collect(),
            title_dates: titles.iter().flat_map(read_hints).collect(),
            footer_dates: if may_be_unrelated && !has_title_date { list_footer_dates(false) } else { signature_dates },
            sheet_date: labelled_dates.iter().min().or(sheet_dates.iter().min().filter(|_| is_one_date)).copied(),
            labelled_dates,
        }
    }

    /// Returns the earliest recent date in the ignored cells of `row` that may date its event.
    pub fn find_ignored_date(&self, row: &Row) -> Option<Date> {
        let texts = self.cell_indexes.iter().filter_map(|&cell_index| row.get_value(cell_index));
        let read_hints =
            |text| [find_any_dates(text, self.header), find_cell_dates(text, self.header.options)].concat();
        self.find_earliest_recent_date(&Vec::from_iter(texts.flat_map(read_hints)))
    }

    fn find_earliest_recent_date(&self, dates: &[Date]) -> Option<Date> {
        let today = self.header.options.depot.as_ref()?.date;
        dates.iter().copied().filter(|date| (today.subtract_days(MAX_HINT_AGE_DAYS)..=today).contains(date)).min()
    }

    /// `find_date_above` is called if `row` has no date of its own. People write a day's date once.
    pub fn find_date(&self, row: &Row, find_date_above: impl FnOnce() -> Option<Date>) -> UnstatedDate {
        let own_cell = self.header.get_cell(row, Column::Date);
        let cell_indexes = own_cell.and(self.header.get_index(Column::Date));
        let cell_indexes = if cell_indexes.is_some() { cell_indexes.as_slice() } else { &self.cell_indexes };
        let (mut keys, mut cell_dates) = (BTreeMap::new(), Vec::new());
        for (cell_index, text) in cell_indexes.iter().filter_map(|&index| Some((index, row.get_value(index)?))) {
            let mut dates = find_any_dates(text, self.header);
            dates.dedup();
            cell_dates.extend(&dates);
            let key = match dates.len() {
                0 if own_cell.is_none() => continue,
                1..=MAX_READING_COUNT => DateKey::Readings(dates),
                _ => DateKey::TextHash(hash_bytes(normalize_key(text).as_bytes())),
            };
            keys.insert(hash_bytes(normalize_key(&self.header.cells[cell_index].name).as_bytes())[..4].to_owned(), key);
        }
        let title_date = self.sheet_date.filter(|_| keys.is_empty());
        keys.extend(title_date.map(|date| (String::new(), DateKey::Readings(vec![date]))));
        let cell_date = cell_dates.iter().copied().min();
        let possible_date = own_cell.map(|_| cell_date.unwrap_or(Date::from_epoch_days(0))).or(self
            .labelled_dates
            .iter()
            .copied()
            .min());
        let ignored_date = self.find_ignored_date(row);
        let date_above = possible_date.or(cell_date).or(ignored_date).is_none().then(find_date_above).flatten();
        let other_date = ignored_date.or_else(|| self.find_earliest_recent_date(&self.footer_dates));
        let hint_date = other_date.into_iter().chain(self.find_earliest_recent_date(&self.title_dates)).min();
        UnstatedDate {
            possible_date,
            hint_date: date_above.or(hint_date).filter(|_| possible_date.is_none()),
            cell_date,
            latest_date: if own_cell.is_none() { &self.labelled_dates } else { &cell_dates }.iter().copied().max(),
            keys: DateKeys(keys),
            is_inherited: date_above.is_some(),
            may_be_unrelated: self.may_be_unrelated
                && other_date.is_some()
                && possible_date.or(date_above).or(ignored_date).is_none(),
        }
    }
}

/// Returns every date that a part of `text` can mean, also with a year of two digits if that is recent.
pub(super) fn find_any_dates(text: &str, header: &Header) -> Vec<Date> {
    let mut dates = find_dates(text, header.options.date_order);
    if let Some(today) = header.options.depot.as_ref().map(|depot| depot.date).filter(|_| dates.is_empty()) {
        let recent_dates = today.subtract_days(MAX_HINT_AGE_DAYS)..=today.add_days(1);
        let find_readings = |is_year_first| find_short_dates(text, is_year_first, header.options.date_order);
        dates.extend([true, false].into_iter().flat_map(find_readings).filter(|date| recent_dates.contains(date)));
    }
    dates
}

/// Returns the readings of the most exact form of a date that each clause of `text` has.
pub(super) fn find_written_dates(text: &str, options: &ImportOptions) -> Vec<Date> {
    text.split(CLAUSE_SEPARATORS).flat_map(|clause| find_clause_dates(clause, options)).collect()
}

/// A future date hides no earlier one.
fn find_clause_dates(text: &str, options: &ImportOptions) -> Vec<Date> {
    let dates = find_dates(text, options.date_order);
    let has_only_future_dates = |today: &Date| dates.iter().all(|&date| date > today.add_days(1));
    let Some(today) = options.depot.as_ref().map(|depot| depot.date).filter(has_only_future_dates) else {
        return dates;
    };
    let recent_dates = today.subtract_days(MAX_HINT_AGE_DAYS)..=today.add_days(1);
    // `26/02/27` is not in 2026 if it can be in 2027.
    let short_dates = [false, true].map(|is_year_first| {
        Vec::from_iter(
            find_short_dates(text, is_year_first, options.date_order).filter(|date| recent_dates.contains(date)),
        )
    });
    let other_dates =
        short_dates.into_iter().find(|dates| !dates.is_empty()).unwrap_or_else(|| find_yearless_dates(text, today));
    [dates, other_dates].concat()
}

/// A short form must be the whole cell and start with a number, unlike a part of a telephone number or an expiry `Nov-28`.
pub(super) fn find_cell_dates(value: &str, options: &ImportOptions) -> Vec<Date> {
    let date_parts = value.split([' ', '-', '/', '.']).filter(|part| !part.is_empty());
    let part_count = date_parts.take_while(|part| !part.contains(':')).count();
    match part_count <= 3 && value.starts_with(char::is_numeric) {
        true => find_written_dates(value, options),
        false => find_dates(value, options.date_order),
    }
}

fn has_word(text: &str, keywords: &str) -> bool {
    split_words(text).iter().any(|word| is_among(word, keywords))
}
