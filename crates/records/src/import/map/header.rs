//! Finds the header among the leading rows, and the meaning of each of its cells.

use std::{cmp::Reverse, ops::Range, str::FromStr};

use slotledger_crypto::NodeIndex;
use slotledger_ledger::{AfterSequence, AfterSequenceError, Card, EntryKind};
use strum::EnumCount;

use super::{
    columns::{Column, OVERRIDE_RANK, Rank, UPLOAD_DATE_RANK},
    options::ImportOptions,
    units::{is_dash, is_same_unit, is_unit, may_be_unit, split_unit},
};
use crate::import::{
    messages::{ImportError, MAX_HEADER_ROW},
    read::{
        number::{DecimalMark, GroupedCards, may_be_rounded, parse_integer},
        row::{CellDisplay, Row, is_formula_error, is_hashtag},
        words::{hash_bytes, normalize_key, parse_kind, split_words},
    },
};

/// The most cells of one row that are examined as names.
const MAX_COLUMN_COUNT: usize = 4096;

/// What the rows under a header are.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Layout {
    /// One entry or count in each row.
    Entries,
    /// One beneficiary in each row, and one column for each item.
    Tally,
    Register,
}

pub(super) struct HeaderCell {
    /// The text in the file.
    pub name: String,
    /// The name without its unit.
    stem: String,
    /// `stem` without the names of a form's groups.
    question: String,
    pub unit: Option<String>,
    pub role: Role,
}

#[derive(Clone, PartialEq, Eq)]
pub(super) enum Role {
    Field(Column, Rank),
    /// The quantities of the item with this code.
    Item(String),
    /// Another cell names the same field more surely.
    Superseded(Column),
    /// The user asked to ignore the column.
    Excluded,
    Unknown,
}

pub(super) struct Header<'a> {
    pub line: u64,
    pub layout: Layout,
    /// Whether the file is an inventory sheet of OpenBoxes.
    pub is_openboxes: bool,
    pub cells: Vec<HeaderCell>,
    /// The indexes of the row of names, a row of units, the HXL row and any rows between them.
    pub row_indexes: Range<usize>,
    pub options: &'a ImportOptions,
    cell_indexes: [Option<usize>; Column::COUNT],
}

impl<'a> Header<'a> {
    /// Returns the header among the leading `rows` that names the most columns.
    pub fn find(rows: &[Row], options: &'a ImportOptions) -> Option<Self> {
        let candidates = (0..rows.len().min(MAX_HEADER_ROW)).filter_map(|index| Self::read_at(rows, index, options));
        candidates.min_by_key(Self::get_sort_key)
    }

    /// Orders candidates from the best to the worst.
    pub fn get_sort_key(&self) -> impl Ord + use<> {
        (Reverse(self.cell_indexes.iter().flatten().count()), self.row_indexes.start)
    }

    fn read_at(rows: &[Row], row_index: usize, options: &'a ImportOptions) -> Option<Self> {
        let name_row = &rows[row_index];
        let has_number = |row: &Row| row.values().any(|(_, value)| is_numeric(value));
        let following_rows = rows[row_index + 1..].iter().take(MAX_HEADER_ROW).take_while(|row| !has_number(row));
        let tag_index =
            following_rows.zip(row_index + 1..).find(|(row, _)| row.is_hashtag_row()).map(|(_, index)| index);
        let mut row_indexes = row_index..tag_index.unwrap_or(row_index) + 1;
        let mut cells = read_cells(name_row, options);
        if let Some(tag_index) = tag_index {
            // A title is not the row of names, although the hashtags follow it.
            if tag_index > row_index + 1 && cells.iter().all(|cell| cell.role == Role::Unknown)
                || name_row.values().count() == 1
            {
                return None;
            }
            merge_hashtags(&mut cells, read_cells(&rows[tag_index], options));
        }
        let strip_brackets = |value: &'_ str| value.trim_matches(['(', ')', '[', ']']).to_owned();
        let is_unit_row = |row: &&Row| {
            row.values().filter(|(_, value)| !is_dash(value)).all(|(cell_index, value)| {
                let holds_quantities = |cell: &HeaderCell| {
                    use Column::{BookQuantity, Counted, Quantity};
                    cell.unit.as_ref().is_none_or(|unit| is_same_unit(unit, &strip_brackets(value)))
                        && matches!(cell.role, Role::Unknown | Role::Field(Quantity | Counted | BookQuantity, _))
                };
                cells.get(cell_index).is_some_and(holds_quantities)
                    && is_unit(&strip_brackets(value), options.catalog.as_ref())
            })
        };
        if let Some(unit_row) = rows.get(row_index + 1).filter(is_unit_row) {
            unit_row
                .values()
                .filter(|(_, value)| !is_dash(value))
                .for_each(|(cell_index, value)| cells[cell_index].unit = Some(strip_brackets(value)));
            row_indexes.end = row_indexes.end.max(row_index + 2);
        }
        let mut best_cells = [None::<(Rank, usize)>; Column::COUNT];
        for (cell_index, cell) in cells.iter().enumerate() {
            if let Role::Field(column, rank) = cell.role {
                let best_cell = best_cells[column as usize].get_or_insert((rank, cell_index));
                *best_cell = (rank, cell_index).min(*best_cell);
            }
        }
        for cell in &mut cells {
            if let Role::Field(column, rank) = cell.role
                && best_cells[column as usize] < Some((rank, 0))
            {
                cell.role = Role::Superseded(column);
            }
        }
        let cell_indexes = best_cells.map(|cell| cell.map(|(_, cell_index)| cell_index));
        let mut header = Self {
            line: name_row.line,
            layout: Layout::Entries,
            is_openboxes: false,
            cells,
            row_indexes,
            options,
            cell_indexes,
        };
        header.layout = header.detect_layout(rows)?;
        header.is_openboxes = header.has_name("physicalqoh");
        Some(header)
    }

    fn detect_layout(&mut self, rows: &[Row]) -> Option<Layout> {
        use Column::*;
        let entry_pairs = [[Item, Quantity], [Item, Counted], [Kind, TargetSequence], [Kind, NewCard], [Kind, Waybill]];
        if entry_pairs.iter().any(|pair| pair.iter().all(|&column| self.contains(column))) {
            return Some(Layout::Entries);
        }
        if self.contains(Item) || !(self.contains(Household) || self.contains(Recipient)) {
            return None;
        }
        let is_register = self.contains(Household) && self.contains(Size);
        // A register may list each household's entitlements. Only a date or a kind shows that goods were handed over.
        let has_events = self.contains(Date)
            || self.contains(Kind)
            || self.options.date.is_some()
            || self.options.kind.is_some()
            || find_labelled_value(&rows[..self.row_indexes.start], Date).is_some();
        if !is_register || (has_events && !self.options.is_register) {
            for cell_index in 0..self.cells.len() {
                let cell = &self.cells[cell_index];
                let question = cell.question.as_str();
                let code = match self.options.catalog {
                    Some(_) => ([&cell.name, &cell.stem, question].into_iter())
                        .find_map(|text| Some(self.options.find_item(text)?.code.clone())),
                    None if is_register && cell.unit.is_none() => None,
                    None => self
                        .holds_quantities(cell_index, &rows[self.row_indexes.end..])
                        .then(|| question.to_lowercase()),
                };
                if let Some(code) = code.filter(|_| cell.role == Role::Unknown) {
                    self.cells[cell_index].role = Role::Item(code);
                }
            }
        }
        if self.item_columns().next().is_some() { Some(Layout::Tally) } else { is_register.then_some(Layout::Register) }
    }

    /// Returns whether the column at `cell_index` has a name and numbers in `rows`. Only a catalog can tell if it is an item.
    fn holds_quantities(&self, cell_index: usize, rows: &[Row]) -> bool {
        let name = &self.cells[cell_index].name;
        let is_quantity = |value: &str| is_numeric(value) && !value.contains(['-', '/', ':']);
        let values = || rows.iter().filter_map(|row| row.get_value(cell_index));
        let has_row_numbers = cell_index == 0 && values().zip(1..).all(|(value, number)| value.parse() == Ok(number));
        name.starts_with(char::is_alphabetic) && !has_row_numbers && values().any(is_quantity)
    }

    /// Fails if two cells have the same meaning, or if an override names no cell.
    pub fn check_names(&self) -> Result<(), ImportError> {
        let named_cells: Vec<_> = self.cells.iter().filter(|cell| cell.is_read()).collect();
        for (index, cell) in named_cells.iter().enumerate() {
            if let Some(first_cell) = named_cells[..index].iter().find(|other| other.role == cell.role) {
                let (first_name, name) = (&first_cell.name, &cell.name);
                let message = format!(
                    "columns {first_name:?} and {name:?} have the same meaning; rename one or pass --ignore-column"
                );
                return Err(ImportError::at_header(self.line, message));
            }
        }
        let is_present = |name: &str| self.cells.iter().any(|cell| normalize_key(&cell.name) == normalize_key(name));
        match self.options.column_overrides.iter().find(|(name, _)| !is_present(name)) {
            Some((name, _)) => Err(ImportError::at_header(self.line, format!("the header has no column {name:?}"))),
            None => Ok(()),
        }
    }

    pub fn contains(&self, column: Column) -> bool {
        self.get_index(column).is_some()
    }

    pub fn get_index(&self, column: Column) -> Option<usize> {
        self.cell_indexes[column as usize]
    }

    /// Returns the hash of the letters and digits of all names.
    pub fn hash_names(&self) -> String {
        hash_bytes(String::from_iter(self.cells.iter().map(|cell| normalize_key(&cell.name))).as_bytes())
    }

    /// Returns whether a cell's letters and digits are `key`.
    pub fn has_name(&self, key: &str) -> bool {
        self.cells.iter().any(|cell| normalize_key(&cell.stem) == key)
    }

    /// Iterates over the cell index and the item code of a tally sheet's columns of quantities.
    pub fn item_columns(&self) -> impl Iterator<Item = (usize, &str)> {
        self.cells.iter().enumerate().filter_map(|(cell_index, cell)| match &cell.role {
            Role::Item(code) => Some((cell_index, code.as_str())),
            _ => None,
        })
    }

    /// Returns the indexes of the cells that hold quantities, or in a register sizes.
    pub fn list_figure_indexes(&self) -> Vec<usize> {
        match self.layout {
            Layout::Entries => {
                [Column::Quantity, Column::Counted].iter().filter_map(|&column| self.get_index(column)).collect()
            }
            Layout::Tally => self.item_columns().map(|(cell_index, _)| cell_index).collect(),
            Layout::Register => self.get_index(Column::Size).into_iter().collect(),
        }
    }

    /// Returns whether the column of dates has a name such as `Date received`.
    pub fn has_arrival_dates(&self) -> bool {
        self.get_index(Column::Date).map(|index| &self.cells[index]).is_some_and(|cell| {
            normalize_key(&cell.name).contains("received") && cell.role != Role::Field(Column::Date, OVERRIDE_RANK)
        })
    }

    /// Returns the name of the column of dates if it has the times at which a server received the rows.
    pub fn get_upload_column(&self) -> Option<&str> {
        let cell = &self.cells[self.get_index(Column::Date)?];
        matches!(cell.role, Role::Field(_, UPLOAD_DATE_RANK..)).then_some(&cell.name)
    }

    /// Returns the kind that `row` or the options state, if it is valid.
    pub fn get_kind(&self, row: &Row) -> Option<EntryKind> {
        self.get_cell(row, Column::Kind).map_or(self.options.kind, |text| parse_kind(text).ok())
    }

    /// Returns the kind that the layout implies for rows that state none.
    pub fn get_default_kind(&self) -> Option<EntryKind> {
        match self.layout {
            Layout::Tally => Some(EntryKind::Issue),
            _ => self.contains(Column::Counted).then_some(EntryKind::Count),
        }
    }

    /// Returns the trimmed cell of `row` in `column`, or `None` if the column is absent or the cell is blank.
    pub fn get_cell<'r>(&self, row: &'r Row, column: Column) -> Option<&'r str> {
        row.get_value(self.get_index(column)?)
    }

    /// Parses the cell of `row` in `column`. An error names the column and the value.
    pub fn parse_cell<T>(
        &self,
        row: &Row,
        column: Column,
        parse: impl FnOnce(&str) -> Result<T, String>,
    ) -> Result<Option<T>, String> {
        let parse_value = |cell| parse(cell).map_err(|cause| format!("{column} {cell:?}: {cause}"));
        self.get_cell(row, column).map(parse_value).transpose()
    }

    pub fn get_decimal_mark(&self, row: &Row, cell_index: Option<usize>) -> Option<DecimalMark> {
        let is_number = cell_index.is_some_and(|cell_index| row.number_indexes.contains(&cell_index));
        if is_number { Some(DecimalMark::Point) } else { self.options.decimal_mark }
    }

    pub fn parse_integer<T: FromStr>(&self, row: &Row, column: Column) -> Result<Option<T>, String> {
        self.parse_cell(row, column, |text| parse_integer(text, self.get_decimal_mark(row, self.get_index(column))))
    }

    /// A spreadsheet may have formatted the cell as a number.
    pub fn parse_after_sequence(&self, row: &Row) -> Result<Option<AfterSequence>, String> {
        let column = Column::AfterSequence;
        self.parse_integer::<u64>(row, column).map(|sequence| sequence.map(Into::into)).or_else(|_| {
            self.parse_cell(row, column, |text| text.parse().map_err(|error: AfterSequenceError| error.to_string()))
        })
    }

    pub fn parse_card(&self, row: &Row, column: Column) -> Result<Option<Card>, String> {
        // A spreadsheet may have grouped a number's digits, or given it a fraction or an exponent.
        let is_number = |text: &str| {
            let mantissa = text.split_once("E+").or(text.split_once("e+")).map_or(text, |(mantissa, _)| mantissa);
            !mantissa.contains(|character: char| character.is_alphabetic() || "-/_".contains(character))
        };
        let cell_index = self.get_index(column);
        let is_stored_as_number = cell_index.is_some_and(|cell_index| row.number_indexes.contains(&cell_index));
        self.parse_cell(row, column, |text| {
            let as_printed = text.parse::<Card>().map_err(|error| error.to_string());
            let number = match parse_integer::<u64>(text, self.get_decimal_mark(row, cell_index)) {
                _ if !is_number(text) => return as_printed,
                Err(_) if text.contains(' ') => return as_printed,
                number => number?,
            };
            if text.contains(|character| ('０'..='９').contains(&character)) {
                return Err("fullwidth digits may name another card at the counter; type them in ASCII".to_owned());
            }
            if may_be_rounded(text, is_stored_as_number) {
                return Err("the spreadsheet may have rounded the number; format the column as text".to_owned());
            }
            // Nobody types the other separators of thousands into a card.
            let may_be_printed =
                !is_stored_as_number && text.contains([' ', '.']) && matches!(as_printed, Ok(Card::Printed(_)));
            match self.options.grouped_cards {
                None if may_be_printed => Err(format!(
                    "it may be the number {number}, or a card that is printed with these separators; pass \
                     --grouped-cards number or printed"
                )),
                Some(GroupedCards::Printed) if may_be_printed => as_printed,
                _ => number.to_string().parse::<Card>().map_err(|error| error.to_string()),
            }
        })
    }

    /// Parses a depot's index or name.
    pub fn parse_depot(&self, row: &Row, column: Column) -> Result<Option<NodeIndex>, String> {
        self.parse_cell(row, column, |text| self.resolve_depot(text))
    }

    pub fn resolve_depot(&self, text: &str) -> Result<NodeIndex, String> {
        let lowercase_text = text.to_lowercase();
        let index_text = lowercase_text.strip_prefix("depot").map_or(text, str::trim_start);
        match self.options.find_depot(text) {
            Some(depot) => Ok(depot),
            None if index_text != text && self.options.catalog.is_some() => Err("no depot has this name".to_owned()),
            None if !index_text.contains(char::is_alphabetic) || is_numeric(index_text) => {
                parse_integer(index_text, None)
            }
            None if self.options.catalog.is_some() => Err("no depot has this name".to_owned()),
            None => Err("a depot's name cannot be resolved without the catalog; pass --genesis".to_owned()),
        }
    }

    /// Fails if an unquoted delimiter has shifted the cells. `has_uniform_width` tells whether all rows are as long.
    pub fn check_width(&self, row: &Row, has_uniform_width: bool) -> Result<(), String> {
        let (cell_count, header_count) = (row.record.len(), self.cells.len());
        // Further blank cells are harmless, unless the number in a column of figures may continue in the next cell.
        let may_be_split = |cell_index: usize| {
            let is_next_read = self.cells.get(cell_index + 1).is_some_and(HeaderCell::is_read);
            [cell_index, cell_index + 1].iter().all(|&index| row.get_value(index).is_some_and(is_numeric))
                && !(has_uniform_width && is_next_read)
        };
        let has_further_value = row.values().any(|(cell_index, _)| cell_index >= header_count);
        if has_further_value || (cell_count > header_count && self.list_figure_indexes().into_iter().any(may_be_split))
        {
            return Err(format!(
                "the row has {cell_count} cells and the header {header_count}; quote cells that contain the delimiter"
            ));
        }
        Ok(())
    }

    /// Fails if a cell that is read holds a formula's error, or is not what the worksheet shows.
    pub fn check_cells(&self, row: &Row) -> Result<(), String> {
        if row.is_hidden {
            return Err("the row is hidden or filtered out; show it to import it, or delete it".to_owned());
        }
        let get_read_cell = |cell_index: usize| self.cells.get(cell_index).filter(|cell| cell.is_read());
        // People also cancel a row by striking out its name or its number.
        let is_significant = |cell_index: usize| {
            let is_excluded = self.cells.get(cell_index).is_some_and(|cell| cell.role == Role::Excluded);
            get_read_cell(cell_index).is_some()
                || !is_excluded && row.values().next().is_some_and(|(first, _)| first == cell_index)
        };
        if let Some((_, value)) = row.iter_struck_values().find(|&(cell_index, _)| is_significant(cell_index)) {
            return Err(format!("{}, or mark the row cancelled in a column status", describe_strikethrough(value)));
        }
        for &(cell_index, display) in row.displays.iter().filter(|(index, _)| row.get_value(*index).is_some()) {
            // A row of one value is a title.
            if let CellDisplay::MergedAcross(last_index) = display
                && row.values().nth(1).is_some()
                && let Some(cell) = self.cells.iter().take(last_index + 1).skip(cell_index + 1).find(|it| it.is_read())
            {
                let (name, value) = (&cell.name, row.get_value(cell_index).unwrap_or_default());
                return Err(format!(
                    "column {name:?} is merged with the cell {value:?} beside it, which may hold for both; unmerge it"
                ));
            }
            let Some(HeaderCell { name, role, .. }) = get_read_cell(cell_index) else { continue };
            let cause = match display {
                CellDisplay::Uncalculated => {
                    "holds a formula without a stored result (#UNCALCULATED!); recalculate the file in a spreadsheet"
                }
                CellDisplay::UnsupportedFormat => {
                    "has a number format that scales or changes its value; use the format General or Text"
                }
                CellDisplay::Yearless if matches!(role, Role::Field(Column::ExpiresOn, _)) => {
                    "shows no year, so the spreadsheet may have taken a typed month and year for a day of this year; \
                     type the expiry with a year of four digits, and use a format that shows it"
                }
                CellDisplay::Converted | CellDisplay::Yearless if matches!(role, Role::Field(Column::Lot, _)) => {
                    "holds a month or an exponent, which the spreadsheet may have made of the code; format the column as \
                     text and type the code again"
                }
                CellDisplay::HiddenColumn if matches!(role, Role::Item(_)) => {
                    "is hidden; show it to import it, or pass --ignore-column"
                }
                CellDisplay::Merged(_) if self.list_figure_indexes().contains(&cell_index) => {
                    "is merged with the row above, so its figure may be for each row or for all; unmerge it"
                }
                CellDisplay::Converted
                | CellDisplay::Yearless
                | CellDisplay::Struck
                | CellDisplay::HiddenColumn
                | CellDisplay::Merged(_)
                | CellDisplay::MergedAcross(_) => continue,
            };
            return Err(format!("column {name:?} {cause}"));
        }
        row.values().try_for_each(|(cell_index, value)| match get_read_cell(cell_index) {
            Some(HeaderCell { name, .. }) if is_formula_error(value) => {
                Err(format!("column {name:?} holds the spreadsheet error {value}"))
            }
            _ => Ok(()),
        })
    }
}

pub(super) fn describe_strikethrough(value: &str) -> String {
    format!("{value:?} has text in strikethrough; delete that text, or remove the format")
}

impl HeaderCell {
    pub fn is_read(&self) -> bool {
        matches!(self.role, Role::Field(..) | Role::Item(_))
    }
}

/// Returns the line and the value of the first label of `column` in `title_rows`.
pub(super) fn find_labelled_value(title_rows: &[Row], column: Column) -> Option<(u64, &str)> {
    iter_labelled_values(title_rows).find(|(other, ..)| *other == column).map(|(_, line, value)| (line, value))
}

/// Iterates over the labels in `title_rows` that name a field, such as `Date:`. Each has its line and its value, which is
/// in the label's cell or the next that has one.
pub(super) fn iter_labelled_values(title_rows: &[Row]) -> impl Iterator<Item = (Column, u64, &str)> {
    title_rows.iter().flat_map(|row| {
        row.values().filter_map(|(cell_index, cell)| {
            let (label, value) = cell.split_once(':').unwrap_or((cell, ""));
            let (column, _) = Column::from_name(label, false, |_| false)?;
            // A merged label is followed by blank cells, and a label without a value by the next label.
            let next_value = row.values().find(|&(index, _)| index > cell_index).filter(|&(index, value)| {
                let is_label =
                    Column::from_name(value, false, |_| false).is_some() || value.contains(':') && !is_numeric(value);
                index == cell_index + 1 || !is_label
            });
            let value = Some(value.trim()).filter(|value| !value.is_empty()).or(next_value.map(|(_, value)| value))?;
            Some((column, row.line, value))
        })
    })
}

fn is_numeric(value: &str) -> bool {
    value.starts_with(|character: char| character.is_ascii_digit())
}

fn read_cells(row: &Row, options: &ImportOptions) -> Vec<HeaderCell> {
    let names: Vec<_> = row.cells().take(MAX_COLUMN_COUNT).collect();
    let is_kobo = names.iter().any(|name| name.starts_with('_') || name.eq_ignore_ascii_case("meta/rootUuid"));
    let is_group = |prefix: &str| {
        let has_prefix = |name: &&&str| name.strip_prefix(prefix).is_some_and(|rest| rest.starts_with('/'));
        let is_xml_name = prefix.chars().all(|character| matches!(character, 'a'..='z' | '0'..='9' | '_' | '/'));
        is_kobo || is_xml_name || names.iter().filter(has_prefix).nth(1).is_some()
    };
    let read_cell = |&name: &&str| {
        let text = if is_hashtag(name) { name.strip_prefix("#x_").unwrap_or(&name[1..]) } else { name };
        let text = text.strip_prefix("meta+").unwrap_or(text);
        // The console's tally sheet has the ration under each name, as in `10 kg per household`.
        let is_ration =
            |note: &str| is_numeric(note) && ["per household", "per person"].iter().any(|end| note.ends_with(end));
        let text = text.split_once('\n').filter(|(_, note)| is_ration(note)).map_or(text, |(text, _)| text.trim_end());
        let is_any_unit = |word: &&str| may_be_unit(word.trim(), options.catalog.as_ref());
        let (stem, mut unit) = match text.split('+').skip(1).find(is_any_unit).filter(|_| is_hashtag(name)) {
            // A hashtag's attributes have no order.
            Some(unit) => (text.replacen(&format!("+{unit}"), "", 1), Some(unit.trim().to_owned())),
            None => {
                let (stem, unit) = split_unit(text, options.catalog.as_ref());
                (stem.to_owned(), unit.map(str::to_owned))
            }
        };
        let key = normalize_key(name);
        let role = match options.column_overrides.iter().find(|(other_name, _)| normalize_key(other_name) == key) {
            Some((_, column)) => column.map_or(Role::Excluded, |column| Role::Field(column, OVERRIDE_RANK)),
            None => ([text, &stem].into_iter())
                .find_map(|text| Column::from_name(text, is_kobo, is_group))
                .map_or(Role::Unknown, |(column, rank)| Role::Field(column, rank)),
        };
        // A name that the user maps may have its unit anywhere, as in `Kg` or `Bags received`.
        if unit.is_none() && matches!(role, Role::Field(_, OVERRIDE_RANK)) {
            let words = split_words(text);
            let units = Vec::from_iter(words.iter().map(String::as_str).filter(is_any_unit));
            unit = (!units.is_empty()).then(|| units.join(" "));
        }
        // `Maize/Rice` names two goods, and `ration/rice` a question in a group.
        let is_grouped = |(prefix, _): &(&str, &str)| {
            is_group(prefix) && prefix.split('/').all(|group| options.find_item(group.trim()).is_none())
        };
        let question = stem.rsplit_once('/').filter(is_grouped).map_or(&*stem, |(_, question)| question).to_owned();
        HeaderCell { name: name.to_owned(), stem, question, unit, role }
    };
    names.iter().map(read_cell).collect()
}

/// Lets each hashtag name its column, unless the text above it does or another column's text names that field.
fn merge_hashtags(cells: &mut Vec<HeaderCell>, tag_cells: Vec<HeaderCell>) {
    let get_column = |cell: &HeaderCell| if let Role::Field(column, _) = cell.role { Some(column) } else { None };
    let named_columns: Vec<_> = cells.iter().filter_map(get_column).collect();
    for (cell_index, tag_cell) in tag_cells.into_iter().enumerate() {
        let is_new_field = get_column(&tag_cell).is_some_and(|column| !named_columns.contains(&column));
        match cells.get_mut(cell_index) {
            None => cells.push(tag_cell),
            Some(cell) if cell.name.is_empty() => *cell = tag_cell,
            Some(cell) => {
                cell.unit = cell.unit.take().or(tag_cell.unit);
                if cell.role == Role::Unknown && is_new_field {
                    cell.role = tag_cell.role;
                }
            }
        }
    }
}
