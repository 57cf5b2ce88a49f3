//! Accounts for the cells that are not read. Their meaning is never guessed: the user is asked.

use std::collections::{BTreeMap, HashSet};

use chrono::{Month, Weekday};
use slotledger_crypto::NodeIndex;
use slotledger_ledger::{Item, LotCode};

use super::{
    columns::Column,
    header::{Header, HeaderCell, Layout, Role, find_labelled_value, iter_labelled_values},
    identity::ImportedEntry,
    table::{Table, is_void_status},
    titles::has_figure,
    units::{is_base_unit, is_foreign_unit, is_item_unit, is_unit},
};
use crate::import::{
    messages::Messages,
    read::{
        date::{has_time, may_have_date, parse_date, parse_time_of_day},
        row::Row,
        words::{has_waybill, hash_bytes, is_among, normalize_key, split_words},
    },
};

const SAMPLE_COUNT: usize = 3;
const MAX_SAMPLE_LENGTH: usize = 60;
/// A column that is filled throughout, with at least this many values and few repetitions, holds names or the like.
const MIN_FREE_VALUE_COUNT: usize = 5;
/// The most values of a column that a question lists, and that a node remembers of one file.
const MAX_VALUE_COUNT: usize = 100;
/// Fewer ASCII letters beside a digit are taken for a part of a code, as in `DN-17`.
const MIN_WORD_LENGTH: usize = 4;
/// A larger number, as in `Depot 2027`, is no index.
const MAX_DEPOT_INDEX: NodeIndex = 1000;
/// The most words of a depot's name.
const MAX_NAME_LENGTH: usize = 4;
/// The fields that the console prints above a tally sheet, beside its date.
const TALLY_SHEET_LABELS: [&str; 2] = ["Sheet number", "Clerk"];

/// A column with values, or a row of text, that is not read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UnreadPart {
    /// Identifies the part among the files with the same column names.
    pub(crate) key: String,
    pub(crate) kind: UnreadKind,
    /// Its name, or its line and text.
    pub(crate) description: String,
    /// The key and a sample of each value of a column. Each key is `key` if an answer holds for any value.
    pub(crate) values: Vec<(String, String)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum UnreadKind {
    Column,
    /// A column that the user has named as one to ignore.
    ExcludedColumn,
    Text,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum TextKind {
    /// A row above the header, or the heading of a further page.
    Title,
    /// The text of a totals row whose figures are sums of other rows.
    TotalLabel,
    Other,
}

/// Returns the parts of `table` that need the user's answer, and adds a notice for each title and ignored column.
pub(super) fn list_unread_parts(table: &Table, entries: &[ImportedEntry], messages: &mut Messages) -> Vec<UnreadPart> {
    let header = &table.header;
    let column_hash = header.hash_names();
    let create_part = |kind, name: &str, description| {
        let key = hash_bytes(format!("{column_hash}/{}/{name}", kind == UnreadKind::Text).as_bytes());
        UnreadPart { key, kind, description, values: Vec::new() }
    };
    let (mut parts, mut ignored_names) = (Vec::new(), Vec::new());
    for (cell_index, cell) in header.cells.iter().enumerate() {
        let name =
            if cell.name.is_empty() { format!("{} (unnamed)", cell_index + 1) } else { format!("{:?}", cell.name) };
        let (values, is_read) = (list_unread_values(table, cell_index, messages), is_read(cell, header));
        if !values.is_empty() {
            let kind = if cell.role == Role::Excluded { UnreadKind::ExcludedColumn } else { UnreadKind::Column };
            let description = format!("{}column {name}", if is_read { "the unused cells of " } else { "" });
            let mut part = create_part(kind, &cell_index.to_string(), description);
            part.values = summarize_values(&part, &values, table.rows.len());
            parts.push(part);
        }
        match is_read {
            true => ignored_names.extend((!values.is_empty()).then(|| format!("{name} in {} rows", values.len()))),
            false => ignored_names.extend((!cell.name.is_empty() || !values.is_empty()).then_some(name)),
        }
    }
    if !ignored_names.is_empty() {
        messages.add_notice(header.line, format!("ignored columns: {}", ignored_names.join(", ")));
    }
    let (reader, mut keys) = (TextReader::new(table, entries), HashSet::new());
    let is_row_number = |row: &Row| {
        row.values()
            .all(|(index, value)| index == 0 && value.parse::<u16>().is_ok() && !is_read(&header.cells[0], header))
    };
    let titles = table.title_rows.iter().map(|row| (row, TextKind::Title));
    let labels = table.label_rows.iter().map(|row| (row, TextKind::TotalLabel));
    let get_kind = |row| if reader.is_page_heading(row) { TextKind::Title } else { TextKind::Other };
    for (row, kind) in titles.chain(labels).chain(table.text_rows.iter().map(|row| (row, get_kind(row)))) {
        let text = row.join_values();
        if row.line < header.line && !reader.is_date_title(row) {
            messages.add_notice(row.line, format!("ignored: the title {text:?}"));
        }
        let (cause, key) = match messages.record_result(row.line, reader.find_meaning(row)).flatten() {
            _ if kind == TextKind::Other && has_figure(row, header) => {
                messages.add_notice(row.line, "ignored: a row that may be a total");
                ("may be a total, or an entry that lacks a cell".to_owned(), row.format_key())
            }
            Some(cause) => (cause, normalize_key(&text)),
            None if kind == TextKind::Title => match reader.find_unread_text(row) {
                Some(unread_text) => ("is a title".to_owned(), mask_numbers(&mask_date_names(&unread_text))),
                None => continue,
            },
            // The question about its column covers the number of a blank row.
            None if kind == TextKind::TotalLabel || is_row_number(row) => continue,
            None => ("is no entry".to_owned(), mask_numbers(&text)),
        };
        let description = format!("the text {} on line {}, which {cause}", format_sample(&text), row.line);
        parts.extend(
            Some(create_part(UnreadKind::Text, &format!("{cause}/{key}"), description))
                .filter(|it| keys.insert(it.key.clone())),
        );
    }
    parts
}

fn is_read(cell: &HeaderCell, header: &Header) -> bool {
    use Column::*;
    match (&cell.role, header.layout) {
        (Role::Field(Status, _), _) => !header.is_openboxes,
        (Role::Field(Depot, _), Layout::Register) => !header.contains(HomeDepot),
        (Role::Field(column, _), Layout::Register) => {
            matches!(column, Household | Size | HomeDepot | KoboValidationStatus)
        }
        (Role::Field(Item | Quantity | Counted, _), Layout::Tally) => false,
        (Role::Field(column, _), _) => !matches!(column, Size | HomeDepot),
        (role, _) => matches!(role, Role::Item(_)),
    }
}

/// Returns the values at `cell_index` that are not read. Of a second column for one field, only those that say something else.
fn list_unread_values<'a>(table: &'a Table, cell_index: usize, messages: &Messages) -> Vec<&'a str> {
    let (header, cell) = (&table.header, &table.header.cells[cell_index]);
    let is_read = is_read(cell, header);
    let repeats_field = |row: &Row, value: &str| {
        let Role::Superseded(column) = cell.role else { return false };
        header.get_cell(row, column).is_some_and(|other| match column {
            _ if other == value => true,
            Column::Item => {
                header.options.find_item(value).is_some_and(|it| Some(it) == header.options.find_item(other))
            }
            Column::Depot => header.resolve_depot(value).is_ok_and(|depot| Ok(depot) == header.resolve_depot(other)),
            _ => false,
        })
    };
    let rows = table.rows.iter().chain(&table.cancelled_rows);
    let rows = rows.filter(|row| !is_read || messages.unread_cells.contains(&(row.line, cell_index)));
    rows.filter_map(|row| row.get_value(cell_index).filter(|value| !repeats_field(row, value))).collect()
}

/// Returns [`UnreadPart::values`] for the column `part`, which has `values` in its `row_count` rows.
fn summarize_values(part: &UnreadPart, values: &[&str], row_count: usize) -> Vec<(String, String)> {
    let mut forms = HashSet::new();
    let samples =
        values.iter().map(|value| (mask_numbers(value), value)).filter(|(form, _)| forms.insert(form.clone()));
    let samples = Vec::from_iter(samples.take(MAX_VALUE_COUNT + 1));
    let is_free_text =
        samples.len() >= MIN_FREE_VALUE_COUNT.max(values.len() / 2) && 10 * values.len() >= 9 * row_count;
    if is_free_text || samples.len() > MAX_VALUE_COUNT || part.kind == UnreadKind::ExcludedColumn {
        return samples.iter().take(SAMPLE_COUNT).map(|(_, value)| (part.key.clone(), format_sample(value))).collect();
    }
    let hash_form = |form| hash_bytes(format!("{}/{form}", part.key).as_bytes());
    samples.iter().map(|(form, value)| (hash_form(form), format_sample(value))).collect()
}

/// Returns what `text` shares with the texts that differ only in letter case, or in codes with a digit. Zero differs from
/// other numbers, because it says that there is no damage or shortage.
fn mask_numbers(text: &str) -> String {
    // A remark may have no space before a number, as in `void(9/1)`.
    let is_word = |letters: &&str| {
        !letters.is_ascii() || letters.len() >= MIN_WORD_LENGTH && !letters.bytes().all(|byte| byte.is_ascii_hexdigit())
    };
    let mask_word = |word: &str| match word.contains(|character: char| character.is_ascii_digit()) {
        true if word.chars().all(|character| "0.,".contains(character)) => "0".to_owned(),
        true => {
            String::from_iter(word.split(|it: char| !it.is_alphabetic()).filter(is_word).chain(["1"])).to_lowercase()
        }
        false => word.to_lowercase(),
    };
    let mut words = Vec::from_iter(text.split_whitespace().map(mask_word));
    words.dedup();
    words.join(" ")
}

/// Replaces each name of a month or a weekday in `text` by a number, so that next month's title has the same key.
fn mask_date_names(text: &str) -> String {
    let is_date_name = |word: &str| word.parse::<Month>().is_ok() || word.parse::<Weekday>().is_ok();
    let words =
        text.split_whitespace().map(|word| if is_date_name(word.trim_matches([',', '.'])) { "1" } else { word });
    Vec::from_iter(words).join(" ")
}

fn format_sample(text: &str) -> String {
    let mut characters = text.chars();
    let sample = String::from_iter(characters.by_ref().take(MAX_SAMPLE_LENGTH));
    format!("{sample:?}{}", if characters.next().is_some() { "..." } else { "" })
}

/// Knows which facts the rows lack, and which text outside the table may therefore supply.
struct TextReader<'a> {
    table: &'a Table<'a>,
    has_undated_row: bool,
    /// Whether the rows have one date from a title or from the user.
    has_common_date: bool,
    lacks_lots: bool,
    /// Whether no column names a depot that a title could repeat.
    lacks_depots: bool,
    /// The items with a quantity that has no unit.
    unitless_items: BTreeMap<&'a str, &'a Item>,
}

impl<'a> TextReader<'a> {
    fn new(table: &'a Table, entries: &[ImportedEntry]) -> Self {
        let header = &table.header;
        let has_text = [&table.title_rows, &table.text_rows, &table.label_rows].iter().any(|rows| !rows.is_empty());
        let figure_indexes = header.list_figure_indexes();
        let cells =
            table.rows.iter().filter(|_| has_text).flat_map(|row| figure_indexes.iter().map(move |&it| (row, it)));
        let goods = Vec::from_iter(cells.filter_map(|(row, index)| {
            let HeaderCell { role, unit, .. } = &header.cells[index];
            let code = if let Role::Item(code) = role { code } else { header.get_cell(row, Column::Item)? };
            let has_unit = row.get_value(index)?.ends_with(char::is_alphabetic);
            let has_unit = has_unit || unit.is_some() || header.get_cell(row, Column::Unit).is_some();
            Some((header.options.find_item(code)?, has_unit, header.get_cell(row, Column::Lot).is_some()))
        }));
        Self {
            table,
            has_undated_row: entries.iter().any(|entry| entry.date.is_none() && entry.request.after_sequence.is_none()),
            has_common_date: !header.contains(Column::Date) && entries.iter().any(|entry| entry.date.is_some()),
            lacks_lots: goods.iter().any(|(item, _, has_lot)| item.is_lot_tracked && !has_lot),
            lacks_depots: !header.contains(Column::Depot)
                && !entries.iter().all(|entry| has_waybill(entry.request.kind)),
            unitless_items: goods
                .iter()
                .filter(|(_, has_unit, _)| !has_unit)
                .map(|(item, ..)| (&*item.code, *item))
                .collect(),
        }
    }

    fn is_date_title(&self, row: &Row) -> bool {
        let title = find_labelled_value(&self.table.title_rows, Column::Date);
        self.has_common_date
            && self.table.header.options.date.is_none()
            && title.is_some_and(|(line, _)| line == row.line)
    }

    /// Returns whether `row` under the header repeats a title, or has only labels that [`Self::find_meaning`] checks.
    fn is_page_heading(&self, row: &Row) -> bool {
        let labels = iter_labelled_values(std::slice::from_ref(row));
        let label_count = labels.filter(|it| matches!(it.0, Column::Date | Column::Depot)).count();
        self.table.title_rows.iter().any(|title| title.join_values() == row.join_values())
            || row.values().count() <= 2 && label_count > 0
    }

    /// Returns the title `row` without its labelled dates, the depot's own name and the fields of the console's tally
    /// sheet, unless nothing else is left.
    fn find_unread_text(&self, row: &Row) -> Option<String> {
        let header = &self.table.header;
        let own_depot = header.options.depot.as_ref().map(|depot| depot.index);
        let is_own_depot = |depot| own_depot.is_none_or(|it| it == depot);
        let is_read = |&(column, _, value): &(Column, u64, &str)| match column {
            // `parse_date` ignores any text after a time.
            Column::Date => {
                parse_date(value, header.options.date_order).is_ok()
                    && (!has_time(value) || parse_time_of_day(value, 0).is_some())
            }
            _ => column == Column::Depot && header.resolve_depot(value).is_ok_and(is_own_depot),
        };
        let read_values = Vec::from_iter(iter_labelled_values(std::slice::from_ref(row)).filter(is_read));
        let is_read_cell = |cell: &str| {
            let (label, value) = cell.split_once(':').unwrap_or((cell, ""));
            let label_column = Column::from_name(label, false, |_| false).map(|(column, _)| column);
            header.options.find_depot(cell).is_some_and(is_own_depot)
                || read_values.iter().any(|&(column, _, read_value)| {
                    cell == read_value || label_column == Some(column) && ["", read_value].contains(&value.trim())
                })
        };
        let (mut cells, mut unread_cells) = (row.values().map(|(_, cell)| cell).peekable(), Vec::new());
        while let Some(cell) = cells.next() {
            let (label, value) = cell.split_once(':').unwrap_or((cell, ""));
            match TALLY_SHEET_LABELS.contains(&label) {
                true if value.is_empty() => _ = cells.next_if(|cell| !TALLY_SHEET_LABELS.contains(cell)),
                true => {}
                false => unread_cells.extend((!is_read_cell(cell)).then_some(cell)),
            }
        }
        (!unread_cells.is_empty()).then(|| unread_cells.join(" "))
    }

    /// Returns what the text in `row` may say about the rows. Fails if its label contradicts them.
    fn find_meaning(&self, row: &Row) -> Result<Option<String>, String> {
        let Table { header, title_rows, rows, .. } = self.table;
        let get_labelled = |rows, column| find_labelled_value(rows, column).map(|(_, value)| value);
        let own_depot =
            header.options.depot.as_ref().map(|depot| depot.index).filter(|_| header.layout != Layout::Register);
        if let Some((name, own_depot)) = get_labelled(std::slice::from_ref(row), Column::Depot).zip(own_depot)
            && header.resolve_depot(name).is_ok_and(|depot| depot != own_depot)
        {
            return Err(format!("depot is {name}, but the node is depot {own_depot}"));
        }
        let text = row.join_values();
        // Such a row may start a second page, with a date of its own.
        let starts_section = self.has_common_date
            && row.line > header.line
            && rows.last().is_some_and(|last| last.line > row.line)
            && title_rows.iter().all(|title| title.join_values() != text);
        let read_date = |rows| parse_date(get_labelled(rows, Column::Date)?, header.options.date_order).ok();
        let date = read_date(std::slice::from_ref(row));
        if starts_section && date.is_some() && date != header.options.date.or(read_date(title_rows)) {
            let remedy = "add a column date, or save each part as a file of its own";
            return Err(format!("this title gives the rows under it another date; {remedy}"));
        }
        let has_date = text.contains(char::is_numeric) && text.parse::<u16>().is_err();
        let may_be_date = own_depot.is_some() && (self.has_undated_row || starts_section && date.is_none());
        // The title that gives the rows their date may be the wrong one.
        let may_be_other_date = self.has_common_date && header.options.date.is_none() && row.line < header.line && {
            let dates = iter_labelled_values(std::slice::from_ref(row)).filter(|it| it.0 == Column::Date);
            may_have_date(&dates.fold(text.clone(), |text, (.., date)| text.replace(date, "")))
        };
        let unread_label = iter_labelled_values(std::slice::from_ref(row)).find(|&(column, _, value)| match column {
            Column::Date | Column::Id | Column::Bin => false,
            Column::Depot => own_depot.is_some() && self.lacks_depots && header.resolve_depot(value).is_err(),
            Column::Lot => self.lacks_lots,
            Column::Unit => !self.unitless_items.is_empty(),
            _ => !header.contains(column) && !text.starts_with('#'),
        });
        let words = split_words(&text);
        let void_word =
            words.iter().cloned().chain(words.windows(2).map(|it| it.concat())).find(|it| is_void_status(it));
        Ok((self.find_unit(&text).map(|unit| format!("names the unit {unit}")))
            .or_else(|| (self.lacks_lots && names_lot(&text, header)).then(|| "may name a lot".to_owned()))
            .or_else(|| {
                let depot = find_other_depot(&text, header, own_depot.filter(|_| self.lacks_depots)?)?;
                Some(format!("names depot {depot}"))
            })
            .or_else(|| {
                (may_be_date && has_date || may_be_other_date).then(|| "may have the date of the rows".to_owned())
            })
            .or_else(|| unread_label.map(|(column, ..)| format!("may give the rows their {column}")))
            .or_else(|| void_word.map(|_| "may cancel the rows".to_owned())))
    }

    /// Returns a unit in `text` that contradicts reading a bare number as base units.
    fn find_unit(&self, text: &str) -> Option<String> {
        let words = split_words(&format!("title {}", text.replace('(', " in ")));
        let is_other_unit = |pair: &&[String]| {
            let (is_labelled, word) = (is_among(&pair[0], "in unit units uom"), &pair[1]);
            let is_any_unit =
                is_foreign_unit(word) || is_labelled && is_unit(word, self.table.header.options.catalog.as_ref());
            // An initial and `Mt Kenya` name no unit.
            let is_symbol = word.len() <= 2 && word != "kg";
            (self.unitless_items.values())
                .any(|item| !is_base_unit(word, item) && (is_any_unit || !is_symbol && is_item_unit(word, item)))
        };
        words.windows(2).find(is_other_unit).map(|pair| pair[1].clone())
    }
}

fn names_lot(text: &str, header: &Header) -> bool {
    let is_held =
        |code: LotCode| header.options.depot.iter().flat_map(|depot| &depot.lots).any(|(_, lot)| *lot == code);
    let mut words = text.split([' ', ':', ',', ';', '(', ')', '#']).map(|word| word.trim_end_matches('.'));
    words.any(|word| is_among(word, "lot lots batch batches") || word.parse().is_ok_and(is_held))
}

fn find_other_depot(text: &str, header: &Header, own_depot: NodeIndex) -> Option<NodeIndex> {
    // A depot's name may have a hyphen, and a hyphen may also join it to other words.
    ["", "-"].into_iter().find_map(|joiners| {
        let words = text.split(|character: char| !character.is_alphanumeric() && !joiners.contains(character));
        let words = Vec::from_iter(words.filter(|word| !word.is_empty() && !is_among(word, "no nr")));
        let names = (1..=MAX_NAME_LENGTH).flat_map(|length| words.windows(length));
        let mut depots = names.filter_map(|name| header.options.find_depot(&name.join(" ")));
        depots.find(|&depot| depot != own_depot && depot < MAX_DEPOT_INDEX)
    })
}
