//! Lists the columns and the text outside the table that are not read. Their meaning is never guessed: the user is asked.

use std::collections::BTreeMap;

use slotledger_crypto::NodeIndex;
use slotledger_ledger::{Item, LotCode};

use super::{
    columns::{Column, is_harmless},
    header::{Header, HeaderCell, Layout, Role, find_labelled_value},
    identity::ImportedEntry,
    table::Table,
    units::{is_base_unit, is_item_unit, is_unit},
};
use crate::import::{
    messages::Messages,
    read::{
        date::parse_date,
        row::Row,
        words::{has_waybill, hash_bytes, is_among, normalize_key, split_words},
    },
};

const SAMPLE_COUNT: usize = 3;
const MAX_SAMPLE_LENGTH: usize = 60;
/// Units and multiples that a catalog may lack.
const OTHER_UNITS: &str = "tons dozens hundreds thousand thousands 000s million millions bags sacks cartons boxes cases \
                           crates tins cans jerrycans drums barrels bales pallets packs packets gallons lbs";
/// A larger number, as in `Depot 2027`, is no index.
const MAX_DEPOT_INDEX: NodeIndex = 1000;
/// The most words of a depot's name.
const MAX_NAME_LENGTH: usize = 4;

/// A column with values, or a row of text, that is not read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UnreadPart {
    /// Identifies the part among the files with the same column names.
    pub(crate) key: String,
    pub(crate) kind: UnreadKind,
    /// Its name and sample values, or its line and text.
    pub(crate) description: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum UnreadKind {
    Column,
    /// A column that the user has named as one to ignore.
    ExcludedColumn,
    Text,
}

/// Returns the parts of `table` that need the user's answer, and adds a notice for each title and ignored column.
pub(super) fn list_unread_parts(table: &Table, entries: &[ImportedEntry], messages: &mut Messages) -> Vec<UnreadPart> {
    let header = &table.header;
    let column_hash = header.hash_names();
    let create_part = |kind, name: &str, description| {
        let key = hash_bytes(format!("{column_hash}/{}/{name}", kind == UnreadKind::Text).as_bytes());
        UnreadPart { key, kind, description }
    };
    let (mut parts, mut ignored_names) = (Vec::new(), Vec::new());
    for (cell_index, cell) in header.cells.iter().enumerate().filter(|(_, cell)| !is_read(cell, header)) {
        let name =
            if cell.name.is_empty() { format!("{} (unnamed)", cell_index + 1) } else { format!("{:?}", cell.name) };
        let samples = list_samples(table, cell_index);
        if !samples.is_empty() && !is_harmless_cell(cell, header) {
            let kind = if cell.role == Role::Excluded { UnreadKind::ExcludedColumn } else { UnreadKind::Column };
            parts.push(create_part(
                kind,
                &cell_index.to_string(),
                format!("column {name}, with {}", samples.join(", ")),
            ));
        }
        ignored_names.extend((!cell.name.is_empty() || !samples.is_empty()).then_some(name));
    }
    if !ignored_names.is_empty() {
        messages.add_notice(header.line, format!("ignored columns: {}", ignored_names.join(", ")));
    }
    let reader = TextReader::new(table, entries);
    for row in table.title_rows.iter().chain(&table.text_rows) {
        let text = row.join_values();
        if row.line < header.line && !reader.is_date_title(row) {
            messages.add_notice(row.line, format!("ignored: the title {text:?}"));
        }
        if let Some(cause) = messages.record_result(row.line, reader.find_meaning(row)).flatten() {
            let description = format!("the text {} on line {}, which {cause}", format_sample(&text), row.line);
            parts.push(create_part(UnreadKind::Text, &format!("{cause}/{}", normalize_key(&text)), description));
        }
    }
    parts
}

fn is_read(cell: &HeaderCell, header: &Header) -> bool {
    use Column::*;
    match (&cell.role, header.layout) {
        (Role::Field(Depot, _), Layout::Register) => !header.contains(HomeDepot),
        (Role::Field(column, _), Layout::Register) => {
            matches!(column, Household | Size | HomeDepot | Status | KoboValidationStatus)
        }
        (Role::Field(Item | Quantity | Counted, _), Layout::Tally) => false,
        (Role::Field(column, _), _) => !matches!(column, Size | HomeDepot),
        (role, _) => matches!(role, Role::Item(_)),
    }
}

fn is_harmless_cell(cell: &HeaderCell, header: &Header) -> bool {
    let is_kobo =
        [Column::KoboId, Column::KoboRootUuid, Column::KoboUuid].iter().any(|&column| header.contains(column));
    matches!(cell.role, Role::Field(Column::Size | Column::HomeDepot | Column::Id | Column::KoboRootUuid, _))
        || is_harmless(&cell.name, is_kobo)
        || header.is_openboxes && normalize_key(&cell.name) == "obqoh"
}

/// Returns the first distinct values of a column. Of a second column for one field, only those that say something else.
fn list_samples(table: &Table, cell_index: usize) -> Vec<String> {
    let repeats_field = |row: &Row, value: &str| match table.header.cells[cell_index].role {
        // A name beside a code.
        Role::Superseded(column @ (Column::Item | Column::Depot)) => table.header.get_cell(row, column).is_some(),
        Role::Superseded(column) => table.header.get_cell(row, column) == Some(value),
        _ => false,
    };
    let mut samples = Vec::new();
    for value in table
        .rows
        .iter()
        .chain(&table.cancelled_rows)
        .filter_map(|row| row.get_value(cell_index).filter(|value| !repeats_field(row, value)))
    {
        if samples.len() < SAMPLE_COUNT && !samples.contains(&value) {
            samples.push(value);
        }
    }
    samples.into_iter().map(format_sample).collect()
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
        let has_text = !table.title_rows.is_empty() || !table.text_rows.is_empty();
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
        Ok((self.find_unit(&text).map(|unit| format!("names the unit {unit}")))
            .or_else(|| (self.lacks_lots && names_lot(&text, header)).then(|| "may name a lot".to_owned()))
            .or_else(|| {
                let depot = find_other_depot(&text, header, own_depot.filter(|_| self.lacks_depots)?)?;
                Some(format!("names depot {depot}"))
            })
            .or_else(|| (may_be_date && has_date).then(|| "may have the date of the rows".to_owned())))
    }

    /// Returns a unit in `text` that contradicts reading a bare number as base units.
    fn find_unit(&self, text: &str) -> Option<String> {
        let words = split_words(&format!("title {}", text.replace('(', " in ")));
        let is_other_unit = |pair: &&[String]| {
            let (is_labelled, word) = (is_among(&pair[0], "in unit units uom"), &pair[1]);
            let is_any_unit =
                is_among(word, OTHER_UNITS) || is_labelled && is_unit(word, self.table.header.options.catalog.as_ref());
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
