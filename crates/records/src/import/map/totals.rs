//! Recognizes totals rows. A label alone does not decide, because "Total" also names a supplier of fuel: a row that
//! could be an entry is ignored only if its figures are sums of other rows.

use std::collections::HashMap;

use slotledger_ledger::EntryKind;

use super::{
    columns::Column,
    header::{Header, Layout, Role},
};
use crate::import::{
    messages::Messages,
    read::{
        number::split_quantity,
        row::{CellDisplay, Row},
        words::{is_among, split_words},
    },
};

const LABEL_WORDS: &str = "total totals subtotal subtotals sum totaux totale totales summe gesamt forward";
const QUALIFIER_WORDS: &str = "grand sub sous page running carried brought balance";
const AMBIGUOUS_TOTAL_ERROR: &str = "the row is labelled as a total or sums the rows above it, but may be an \
                                                entry; remove the row or the label, or unmerge its cells";

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Label {
    None,
    /// The row has only figures beside merged cells.
    Merged,
    /// A label in an ignored column after the row's first value, or one with digits, such as the id `Total-17`.
    Weak,
    /// The row's first value is a label, in an ignored column.
    Leading,
    /// A column that is read holds a label.
    InField,
}

/// The sum of each numeric column over some rows.
#[derive(Clone, Default)]
struct Sums {
    figures: Vec<f64>,
    row_count: usize,
}

/// Sums over all rows (the key `None`) and over the rows of each item.
type SumsByItem = HashMap<Option<String>, Sums>;

/// Removes and returns the totals rows, with a notice. Removes with an error the rows that may or may not be totals.
pub(super) fn remove_totals(rows: &mut Vec<Row>, header: &Header, messages: &mut Messages) -> Vec<Row> {
    let figure_indexes = header.list_figure_indexes();
    let has_key = |row: &Row| {
        let key_columns: &[Column] = match (header.layout, header.get_kind(row)) {
            (Layout::Entries, Some(EntryKind::Return)) => &[Column::Item, Column::Waybill],
            (Layout::Entries, _) => &[Column::Item, Column::TargetSequence, Column::NewCard],
            _ => &[Column::Household, Column::Recipient],
        };
        key_columns
            .iter()
            .filter_map(|&column| header.get_cell(row, column))
            .any(|value| !is_label(value, header) || has_digit(value))
    };
    let labels: Vec<_> = rows.iter().map(|row| find_label(row, header)).collect();
    let is_candidate = |row: &Row, label| label != Label::None || !has_key(row);
    if !rows.iter().zip(&labels).any(|(row, &label)| is_candidate(row, label)) {
        return Vec::new();
    }
    let read_figures = |row: &Row| -> Vec<f64> {
        let read_figure = |&cell_index: &usize| {
            let decimal_mark = header.get_decimal_mark(row, Some(cell_index));
            split_quantity(row.get_value(cell_index)?, decimal_mark).ok()?.0.parse().ok()
        };
        figure_indexes.iter().map(|cell_index| read_figure(cell_index).unwrap_or_default()).collect()
    };
    let list_keys =
        |row: &Row| [None].into_iter().chain(header.get_cell(row, Column::Item).map(|item| Some(item.to_lowercase())));
    let add_row = |sums: &mut SumsByItem, row: &Row| {
        list_keys(row).for_each(|key| sums.entry(key).or_default().add_figures(&read_figures(row)));
    };
    let [mut file_sums, mut running_sums, mut section_sums]: [SumsByItem; 3] = Default::default();
    for (row, _) in rows.iter().zip(&labels).filter(|(row, label)| **label <= Label::Weak && has_key(row)) {
        add_row(&mut file_sums, row);
    }
    let mut labels = labels.into_iter();
    let mut totals_rows = Vec::new();
    rows.retain(|row| {
        let label = labels.next().unwrap_or(Label::None);
        let count_summed_rows = || {
            if figure_indexes.iter().all(|&cell_index| row.get_value(cell_index).is_none()) {
                return 0;
            }
            // A row with a weak label is itself a part of the file's sums.
            let sums = [&running_sums, &section_sums]
                .into_iter()
                .chain((!matches!(label, Label::Merged | Label::Weak)).then_some(&file_sums));
            let sums = sums.flat_map(|sums| list_keys(row).filter_map(|key| sums.get(&key)));
            sums.filter(|sums| sums.equals(&read_figures(row))).map(|sums| sums.row_count).max().unwrap_or(0)
        };
        let is_total = match (label, has_key(row)) {
            (Label::None, true) => Some(false),
            (Label::None, false) => Some(header.get_cell(row, Column::Kind).is_none() && count_summed_rows() > 1),
            (Label::Merged, false) => Some(count_summed_rows() > 1),
            (Label::Weak, false) => Some(header.get_cell(row, Column::Kind).is_none() || count_summed_rows() > 0),
            (_, false) => Some(true),
            (Label::Weak, true) if header.layout == Layout::Entries && !may_be_event(row, header) => {
                (count_summed_rows() == 0).then_some(false)
            }
            (Label::Merged | Label::Weak, true) => (count_summed_rows() <= 1).then_some(false),
            // No entry has a label as its date or kind.
            (Label::InField, true) if has_label(row, header, &[Column::Date, Column::Kind]) => {
                (count_summed_rows() > 0).then_some(true)
            }
            (Label::Leading | Label::InField, true) => {
                (count_summed_rows() > 1 && !may_be_event(row, header)).then_some(true)
            }
        };
        match is_total {
            Some(false) => [&mut running_sums, &mut section_sums].into_iter().for_each(|sums| add_row(sums, row)),
            Some(true) => {
                messages.add_notice(row.line, "ignored: a totals row");
                totals_rows.push(row.clone());
                section_sums.retain(|key, _| has_key(row) && !list_keys(row).any(|own_key| own_key == *key));
            }
            None => messages.add_error(row.line, AMBIGUOUS_TOTAL_ERROR),
        }
        is_total == Some(false)
    });
    totals_rows
}

fn has_label(row: &Row, header: &Header, columns: &[Column]) -> bool {
    columns.iter().filter_map(|&column| header.get_cell(row, column)).any(|value| is_label(value, header))
}

/// Returns whether `row` has an id or a date, which a total lacks, or a supplier that is named like one.
fn may_be_event(row: &Row, header: &Header) -> bool {
    let is_stated = |column| header.get_cell(row, column).is_some() && !has_label(row, header, &[column]);
    [Column::Id, Column::KoboId, Column::Date].into_iter().any(is_stated) || has_label(row, header, &[Column::Origin])
}

fn find_label(row: &Row, header: &Header) -> Label {
    let labelled_cells = row.values().enumerate().filter(|(_, (_, value))| is_label(value, header));
    let labels = labelled_cells.map(|(value_index, (cell_index, value))| match header.cells[cell_index].role {
        Role::Excluded => Label::None,
        Role::Field(..) | Role::Item(_) if !has_digit(value) || value.contains(' ') => Label::InField,
        // In a list of households, the first column holds names, such as "Sum Wai".
        Role::Unknown | Role::Superseded(_)
            if value_index == 0 && (header.layout == Layout::Entries || is_only_label(value)) =>
        {
            Label::Leading
        }
        _ => Label::Weak,
    });
    let is_merged = |cell_index| {
        row.displays.iter().any(|it| matches!(*it, (index, CellDisplay::Merged(_)) if index == cell_index))
    };
    let has_only_figures = !row.displays.is_empty()
        && row.values().any(|(cell_index, _)| is_merged(cell_index))
        && row
            .values()
            .all(|(cell_index, _)| is_merged(cell_index) || header.list_figure_indexes().contains(&cell_index));
    labels.chain(has_only_figures.then_some(Label::Merged)).max().unwrap_or(Label::None)
}

/// Returns whether `value` is like `Total`, `Sub-total`, `Total diesel` or `January total`, and names nothing else.
fn is_label(value: &str, header: &Header) -> bool {
    let mut words = value.split(|character: char| !character.is_alphanumeric());
    // A balance is carried forward, but a forward store holds goods.
    let is_label_word =
        |word: &str| is_among(word, LABEL_WORDS) && (!is_among(word, "forward") || is_only_label(value));
    words.any(|word| word.len() > 2 && !has_digit(word) && is_label_word(word))
        && header.options.find_item(value).is_none()
        && header.options.find_depot(value).is_none()
        && header.options.catalog.as_ref().is_none_or(|catalog| catalog.find_recipient(value).is_none())
}

fn is_only_label(value: &str) -> bool {
    split_words(value).iter().all(|word| is_among(word, LABEL_WORDS) || is_among(word, QUALIFIER_WORDS))
}

fn has_digit(value: &str) -> bool {
    value.contains(|character: char| character.is_ascii_digit())
}

impl Sums {
    fn add_figures(&mut self, figures: &[f64]) {
        self.figures.resize(figures.len(), 0.0);
        self.figures.iter_mut().zip(figures).for_each(|(sum, figure)| *sum += figure);
        self.row_count += 1;
    }

    fn equals(&self, figures: &[f64]) -> bool {
        self.figures.iter().zip(figures).all(|(sum, figure)| (sum - figure).abs() <= sum * 1e-9)
    }
}
