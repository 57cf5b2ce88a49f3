//! One row of a CSV file or a worksheet.

use csv::StringRecord;

use super::words::normalize_key;

/// A row with at least one non-blank cell.
#[derive(Clone, Default)]
pub(crate) struct Row {
    /// The 1-based number of the line on which the row starts.
    pub line: u64,
    pub record: StringRecord,
    /// The cells that a worksheet stores as numbers. Their decimal mark is a point in every locale.
    pub number_indexes: Vec<usize>,
    /// The cells that a worksheet stores as dates.
    pub date_indexes: Vec<usize>,
    /// Whether the worksheet hides the row, or a filter does.
    pub is_hidden: bool,
    /// Whether its worksheet has a conditional format that strikes out cells.
    pub may_be_struck: bool,
    /// By cell index, why the worksheet does not show what `record` has.
    pub displays: Vec<(usize, CellDisplay)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CellDisplay {
    HiddenColumn,
    UnsupportedFormat,
    /// The cell is a month or has an exponent, which a spreadsheet also makes of a typed code.
    Converted,
    /// The cell is a date whose year is not shown, and so may not have been typed.
    Yearless,
    Uncalculated,
    /// The cell, or a part of its text, is in strikethrough.
    Struck,
    /// The cell is merged with the one above it on this line.
    Merged(u64),
    /// The cell is merged with those beside it, up to this index.
    MergedAcross(usize),
}

impl Row {
    pub fn cells(&self) -> impl Iterator<Item = &str> {
        self.record.iter().map(trim_cell)
    }

    /// Iterates over the non-blank cells, each with its index.
    pub fn values(&self) -> impl Iterator<Item = (usize, &str)> {
        self.cells().enumerate().filter(|(_, cell)| !cell.is_empty())
    }

    /// Returns the trimmed cell at `cell_index`, unless it is blank.
    pub fn get_value(&self, cell_index: usize) -> Option<&str> {
        self.record.get(cell_index).map(trim_cell).filter(|cell| !cell.is_empty())
    }

    /// Gives the cell at `cell_index` the value that it has in `source`.
    pub fn copy_cell(&mut self, source: &Self, cell_index: usize) {
        let get_text = |index| if index == cell_index { source } else { &*self }.record.get(index).unwrap_or_default();
        self.record = (0..self.record.len().max(cell_index + 1)).map(get_text).collect();
        self.number_indexes.extend(source.number_indexes.iter().filter(|&&index| index == cell_index));
    }

    /// Iterates over the non-blank cells in strikethrough, each with its index.
    pub fn iter_struck_values(&self) -> impl Iterator<Item = (usize, &str)> {
        let displays = self.displays.iter().filter(|(_, display)| *display == CellDisplay::Struck);
        displays.filter_map(|&(cell_index, _)| Some((cell_index, self.get_value(cell_index)?)))
    }

    pub fn join_values(&self) -> String {
        self.values().map(|(_, value)| value).collect::<Vec<_>>().join(" ")
    }

    /// Returns the letters and digits of each value, so that the result does not depend on the file's format.
    pub fn format_key(&self) -> String {
        self.values().flat_map(|(_, value)| [",".to_owned(), normalize_key(value)]).collect()
    }

    /// Returns whether at least half of the values are hashtags, which is how libhxl recognizes an HXL row.
    pub fn is_hashtag_row(&self) -> bool {
        2 * self.values().filter(|(_, value)| is_hashtag(value)).count() >= self.values().count()
    }
}

/// Returns whether `cell` is an HXL hashtag with optional attributes, such as `#item +code`.
pub(crate) fn is_hashtag(cell: &str) -> bool {
    let is_token = |token: &str| {
        token.starts_with(|character: char| character.is_ascii_alphabetic())
            && token.trim_end().chars().all(|character| character.is_ascii_alphanumeric() || character == '_')
    };
    cell.strip_prefix('#').is_some_and(|tokens| tokens.split('+').all(is_token)) && !is_formula_error(cell)
}

/// Returns whether `cell` is the result of a failed formula, such as `#N/A`, `#REF!` or LibreOffice's `Err:502`.
pub(crate) fn is_formula_error(cell: &str) -> bool {
    match cell.strip_prefix('#') {
        Some(code) => {
            (code.ends_with(['!', '?']) && !code.contains(' '))
                || ["N/A", "N/D", "N/B", "NV", "GETTING_DATA"].iter().any(|name| code.eq_ignore_ascii_case(name))
                || (code.len() > 1 && code.bytes().all(|byte| byte == b'#'))
        }
        None => cell.strip_prefix("Err:").is_some_and(|code| code.parse::<u16>().is_ok()),
    }
}

/// Removes padding, the quotes that the parser keeps when padding precedes them, and the apostrophe that marks text.
fn trim_cell(cell: &str) -> &str {
    let trimmed =
        cell.trim_matches(|character: char| character.is_whitespace() || "\u{feff}\u{200b}".contains(character));
    let unquoted = trimmed.strip_prefix('"').and_then(|rest| rest.strip_suffix('"'));
    let text = unquoted.filter(|_| cell.starts_with(char::is_whitespace)).map_or(trimmed, str::trim);
    text.strip_prefix('\'').filter(|rest| !rest.is_empty() && !rest.ends_with('\'')).unwrap_or(text)
}
