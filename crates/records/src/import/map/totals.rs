//! Recognizes totals rows. Only its figures show that a row is a total: "Total" also names a supplier of fuel, and a total
//! may have any label or none.

use std::collections::HashMap;

use slotledger_ledger::EntryKind;

use super::{
    columns::Column,
    header::{Header, Layout, Role},
    titles::has_figure,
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
const UNLABELLED_TOTAL_ERROR: &str = "the row sums other rows or numbers the columns, so it may be no entry; remove it, or \
                                      pass --sections if it is one";
/// An entry often equals the sum of fewer rows, so that alone raises no doubt.
const MIN_SUMMED_ROW_COUNT: usize = 5;
/// The columns that name the other party or its document. A total may have a number of persons in the column of cards.
const PARTY_COLUMNS: [Column; 7] = {
    use Column::*;
    [Supplier, Reference, Waybill, Recipient, Counterparty, Origin, Destination]
};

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
    /// The number of the rows that have a figure above 0.
    nonzero_count: usize,
}

/// Sums over all rows (the key `None`) and over the rows of each item.
type SumsByItem = HashMap<Option<String>, Sums>;

/// Removes and returns the totals rows, each with whether it is verified. The user must confirm the others. Removes with an
/// error the rows that may be totals or entries.
pub(super) fn remove_totals(rows: &mut Vec<Row>, header: &Header, messages: &mut Messages) -> Vec<(Row, bool)> {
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
    let read_figures = |row: &Row| -> Vec<f64> {
        let read_figure = |&cell_index: &usize| {
            let decimal_mark = header.get_decimal_mark(row, Some(cell_index));
            split_quantity(row.get_value(cell_index)?, decimal_mark).ok()?.0.parse().ok()
        };
        figure_indexes.iter().map(|cell_index| read_figure(cell_index).unwrap_or_default()).collect()
    };
    let list_keys =
        |row: &Row| [None].into_iter().chain(header.get_cell(row, Column::Item).map(|item| Some(item.to_lowercase())));
    let add_row = |sums: &mut SumsByItem, row: &Row, figures: &[f64]| {
        list_keys(row).for_each(|key| sums.entry(key).or_default().add_figures(figures));
    };
    let row_figures = Vec::from_iter(rows.iter().map(read_figures));
    let [mut file_sums, mut running_sums, mut section_sums]: [SumsByItem; 3] = Default::default();
    for ((row, figures), _) in
        rows.iter().zip(&row_figures).zip(&labels).filter(|it| *it.1 <= Label::Weak && has_key(it.0.0))
    {
        add_row(&mut file_sums, row, figures);
    }
    let first_line = rows.first().map(|row| row.line);
    let last_line = rows.iter().rfind(|row| has_figure(row, header)).map(|row| row.line);
    let has_one_kind = header.get_index(Column::Kind).is_none_or(|index| {
        rows.iter().filter_map(|row| row.get_value(index)).is_sorted_by(|left, right| left.eq_ignore_ascii_case(right))
    });
    let card_lengths =
        Vec::from_iter(rows.iter().filter_map(|row| Some(header.get_cell(row, Column::Household)?.len())));
    let has_short_card = card_lengths.split_last().is_some_and(|(last, others)| others.iter().all(|it| it > last));
    let (mut id_counts, mut id_form_counts) = (HashMap::<_, usize>::new(), HashMap::<_, usize>::new());
    for id in rows.iter().filter_map(|row| header.get_cell(row, Column::Id)) {
        *id_counts.entry(id.to_owned()).or_default() += 1;
        *id_form_counts.entry(remove_digits(id)).or_default() += 1;
    }
    // A total may have the id of the row above it, or a label in its place.
    let has_own_id = |row: &Row| {
        header
            .get_cell(row, Column::Id)
            .is_some_and(|id| id_counts[id] == 1 && id_form_counts[&remove_digits(id)] > MIN_SUMMED_ROW_COUNT)
    };
    let mut row_facts = labels.into_iter().zip(row_figures);
    let mut totals_rows = Vec::new();
    rows.retain(|row| {
        let (label, figures) = row_facts.next().expect("each row has a label and figures");
        let (is_first, is_last) = (Some(row.line) == first_line, Some(row.line) == last_line);
        let count_summed_rows = || {
            if figure_indexes.iter().all(|&cell_index| row.get_value(cell_index).is_none()) {
                return 0;
            }
            // A row with a weak label is itself a part of the file's sums.
            let sums = [&running_sums, &section_sums]
                .into_iter()
                .chain((!matches!(label, Label::Merged | Label::Weak)).then_some(&file_sums));
            let sums = sums.flat_map(|sums| list_keys(row).filter_map(|key| sums.get(&key)));
            sums.filter(|sums| sums.equals(&figures)).map(|sums| sums.row_count).max().unwrap_or(0)
        };
        let may_be_unlabelled_total = || {
            // A total may have a number of households or persons in the place of a card.
            let card_number = header.get_cell(row, Column::Household).and_then(|text| text.parse().ok());
            let is_sum = |sums: &Sums| {
                let has_count =
                    card_number == Some(sums.row_count) || is_last && card_number.is_some() && has_short_card;
                sums.equals(&figures) && sums.nonzero_count >= if has_count { 2 } else { MIN_SUMMED_ROW_COUNT }
            };
            let mut sums =
                [&running_sums, &section_sums].into_iter().flat_map(|it| list_keys(row).filter_map(|key| it.get(&key)));
            let other_sums =
                file_sums.get(&None).filter(|_| is_first && card_number.is_some()).map(|it| it.exclude_row(&figures));
            has_one_kind && sums.any(is_sum)
                || other_sums
                    .is_some_and(|sums| card_number == Some(sums.row_count) && sums.row_count > 2 && is_sum(&sums))
                || is_first && has_column_numbers(row, header)
        };
        let is_total = match (label, has_key(row)) {
            (Label::None, true) => {
                let has_cell = |column| header.get_cell(row, column).is_some();
                let is_exported = has_cell(Column::AfterSequence) || has_cell(Column::KoboId);
                let is_document = has_own_id(row) && has_cell(Column::Date) && PARTY_COLUMNS.into_iter().any(has_cell);
                let is_entry = header.options.has_sections || is_exported || is_document;
                let is_in_log = !is_last && !is_first && has_cell(Column::Id) && has_cell(Column::Date);
                let may_be_total = !is_entry && may_be_unlabelled_total();
                // A log is imported again and again, so only the import that would book the row asks about it.
                messages.possible_total_lines.extend((may_be_total && is_in_log).then_some(row.line));
                (!may_be_total || is_in_log).then_some(false)
            }
            (Label::None, false) => Some(
                header.get_cell(row, Column::Kind).is_none() && !may_be_event(row, header) && count_summed_rows() > 1,
            ),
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
                let may_be_receipt =
                    header.get_cell(row, Column::Kind).is_some() && has_label(row, header, &[Column::Supplier]);
                (count_summed_rows() > 1 && !may_be_event(row, header) && !may_be_receipt).then_some(true)
            }
        };
        match is_total {
            Some(false) => {
                [&mut running_sums, &mut section_sums].into_iter().for_each(|sums| add_row(sums, row, &figures))
            }
            Some(true) => {
                let has_plain_label = row.values().any(|(_, value)| is_label(value, header) && is_only_label(value));
                // Any other row without a card or an item may be an entry that lacks it.
                let is_verified = match label {
                    _ if !has_figure(row, header) => has_plain_label,
                    Label::None => is_last && row.values().all(|(index, _)| figure_indexes.contains(&index)),
                    Label::Weak => has_plain_label && count_summed_rows() > 0,
                    Label::Merged | Label::Leading | Label::InField => count_summed_rows() > 0,
                };
                if is_verified {
                    messages.add_notice(row.line, "ignored: a totals row");
                }
                totals_rows.push((row.clone(), is_verified));
                section_sums.retain(|key, _| has_key(row) && !list_keys(row).any(|own_key| own_key == *key));
            }
            None if label == Label::None => messages.add_error(row.line, UNLABELLED_TOTAL_ERROR),
            None => messages.add_error(row.line, AMBIGUOUS_TOTAL_ERROR),
        }
        is_total == Some(false)
    });
    totals_rows
}

/// Returns whether `row` has the numbers from 1 on, as printed forms have under their header.
fn has_column_numbers(row: &Row, header: &Header) -> bool {
    let is_number = |(index, value): (usize, &str)| value.trim_matches(['(', ')']).parse() == Ok(index + 1);
    header.cells.len() > 2 && row.values().count() == header.cells.len() && row.values().all(is_number)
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
        Role::Field(Column::Lot, _) if is_known_lot(value, row, header) => Label::None,
        Role::Field(Column::Supplier, _) if value_index == 0 => Label::Leading,
        Role::Field(Column::Supplier, _) => Label::Weak,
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

/// Returns whether `value` in the lot column of `row` names a lot: the depot holds it, or a stocktake sheet lists it.
fn is_known_lot(value: &str, row: &Row, header: &Header) -> bool {
    let item = header.get_cell(row, Column::Item).and_then(|code| header.options.find_item(code));
    let mut held_lots = header.options.depot.iter().flat_map(|depot| &depot.lots);
    held_lots.any(|(code, lot)| item.is_some_and(|it| it.code == *code) && value.parse().is_ok_and(|it| *lot == it))
        || header.get_cell(row, Column::AfterSequence).is_some() && header.get_cell(row, Column::ExpiresOn).is_some()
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

fn remove_digits(value: &str) -> String {
    value.replace(|character: char| character.is_ascii_digit(), "")
}

fn has_digit(value: &str) -> bool {
    value.contains(|character: char| character.is_ascii_digit())
}

impl Sums {
    fn add_figures(&mut self, figures: &[f64]) {
        self.figures.resize(figures.len(), 0.0);
        self.figures.iter_mut().zip(figures).for_each(|(sum, figure)| *sum += figure);
        self.row_count += 1;
        self.nonzero_count += usize::from(figures.iter().any(|&figure| figure > 0.0));
    }

    fn exclude_row(&self, figures: &[f64]) -> Self {
        Self {
            figures: self.figures.iter().zip(figures).map(|(sum, figure)| sum - figure).collect(),
            row_count: self.row_count - 1,
            nonzero_count: self.nonzero_count.saturating_sub(1),
        }
    }

    fn equals(&self, figures: &[f64]) -> bool {
        self.figures.iter().zip(figures).all(|(sum, figure)| (sum - figure).abs() <= sum * 1e-9)
    }
}
