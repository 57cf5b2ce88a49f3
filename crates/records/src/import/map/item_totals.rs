//! Recognizes the totals by item that follow a totals row. They have no label of their own and parse as entries, so
//! only their items and quantities, in base units, tell them from the next section of the file.

use std::collections::{HashMap, HashSet};

use slotledger_ledger::{EntryKind, EntryRequest, Quantity};

use super::{
    columns::Column,
    header::{Header, Role},
    identity::ImportedEntry,
    table::Table,
    totals::{TotalsRow, may_be_event},
};
use crate::import::{
    messages::Messages,
    read::words::{is_among, normalize_key, split_words},
};

/// Words in the name of a column with the numbers of delivery notes.
const DOCUMENT_WORDS: &str = "waybill wb grn dn invoice voucher docket ticket consignment receipt delivery";

/// The item's code in lower case, and the fields that a total shares with its rows.
type Goods = (String, String);

#[derive(Clone, Copy, Default)]
struct Sum {
    quantity: f64,
    row_count: usize,
    /// A formula may include the cancelled rows.
    cancelled_quantity: f64,
}

/// The sums of the rows above a totals row.
#[derive(Default)]
struct Sums {
    file: HashMap<Goods, Sum>,
    /// Those of the last section that has rows.
    section: HashMap<Goods, Sum>,
}

/// Adds an error for the first row of each run of `entries` that may be the totals by item.
pub(super) fn check_item_totals(table: &Table, rows: (&[ImportedEntry], &[ImportedEntry]), messages: &mut Messages) {
    // A total has the lot of its rows, or none.
    [true, false].into_iter().for_each(|is_by_lot| check_runs(table, rows, is_by_lot, messages));
}

fn check_runs(
    table: &Table,
    (entries, cancelled_entries): (&[ImportedEntry], &[ImportedEntry]),
    is_by_lot: bool,
    messages: &mut Messages,
) {
    let Table { header, totals_rows, .. } = table;
    let (mut sums, mut is_section_closed) = (Sums::default(), false);
    let mut dates = HashSet::from([None]);
    let document_indexes = Vec::from_iter((0..header.cells.len()).filter(|&cell_index| {
        let cell = &header.cells[cell_index];
        matches!(cell.role, Role::Unknown | Role::Excluded | Role::Field(Column::Waybill, _))
            && split_words(&cell.name).iter().any(|word| is_among(word, DOCUMENT_WORDS))
    }));
    let iter_documents = |entry: &ImportedEntry| {
        let row = table.get_row(entry.line);
        let cells = document_indexes.iter().filter_map(|&cell_index| Some((cell_index, row.get_value(cell_index)?)));
        cells.filter(|(_, value)| value.contains(char::is_numeric))
    };
    let mut earlier_documents = HashSet::new();
    // The indexes in `all_entries` of the last section that has rows.
    let mut section_range = 0..0;
    let last_totals_row = totals_rows.last().filter(|row| entries.last().is_none_or(|entry| entry.line < row.line));
    let (all_entries, mut entries, mut cancelled_entries) = (entries, entries, cancelled_entries);
    for (index, totals_row) in totals_rows.iter().enumerate() {
        for (later_entries, is_cancelled) in [(&mut entries, false), (&mut cancelled_entries, true)] {
            let earlier_entries;
            (earlier_entries, *later_entries) =
                later_entries.split_at(later_entries.partition_point(|entry| entry.line < totals_row.line));
            dates.extend(earlier_entries.iter().map(|entry| entry.date));
            if !is_cancelled && !earlier_entries.is_empty() {
                let end_index = all_entries.len() - later_entries.len();
                section_range = if is_section_closed { section_range.end } else { section_range.start }..end_index;
                earlier_documents
                    .extend(earlier_entries.iter().flat_map(iter_documents).map(|(_, number)| normalize_key(number)));
            }
            for (goods, quantity) in earlier_entries.iter().filter_map(|entry| read_goods(entry, is_by_lot, header)) {
                if std::mem::take(&mut is_section_closed) {
                    sums.section.clear();
                }
                sums.add_row(goods, quantity, is_cancelled);
            }
        }
        is_section_closed |= totals_row.item.is_none();
        let last_reference =
            all_entries[..all_entries.len() - entries.len()].last().and_then(|it| it.request.reference.as_ref());
        let end_line = totals_rows.get(index + 1).map_or(u64::MAX, |next| next.line);
        let section = &entries[..entries.partition_point(|entry| entry.line < end_line)];
        let Some(first_entry) = section.first() else { continue };
        let earlier_section = &all_entries[section_range.clone()];
        // The totals of one document have its number, none, or a text of another form, such as `DN-7/8` or `2 trucks`.
        let is_next_number = |(cell_index, next_number): (usize, &str)| {
            let cells = earlier_section.iter().flat_map(iter_documents).filter(|(index, _)| *index == cell_index);
            let mut numbers = cells.map(|(_, number)| number);
            let list_letters =
                |number| Vec::from_iter(split_words(number).iter().map(|word| word.replace(char::is_numeric, "")));
            numbers.next().is_some_and(|first| {
                list_letters(first) == list_letters(next_number)
                    && numbers.all(|other| normalize_key(other) == normalize_key(first))
            }) && !earlier_documents.contains(&normalize_key(next_number))
        };
        let is_next_document =
            (!totals_row.is_heading || totals_row.may_end_section) && iter_documents(first_entry).any(is_next_number);
        // A total lacks cells that a delivery has, such as its supplier.
        let count_values = |entry: &ImportedEntry| table.get_row(entry.line).values().count();
        let lacks_cells = earlier_section.iter().all(|entry| count_values(entry) > count_values(first_entry));
        // A label that also stands under the last row ends each section.
        let is_separator = totals_row.may_end_section
            && last_totals_row
                .is_some_and(|last| last.may_end_section && last.text.eq_ignore_ascii_case(&totals_row.text));
        let totals_row = &TotalsRow {
            is_heading: totals_row.is_heading && !is_separator,
            is_subtotal: totals_row.is_subtotal || is_separator,
            may_end_section: totals_row.may_end_section && !lacks_cells,
            ..totals_row.clone()
        };
        let is_other_load = |ImportedEntry { request, .. }: &ImportedEntry| {
            let has_new_reference = request.reference.is_some() && request.reference.as_ref() != last_reference;
            is_next_document || has_new_reference && !totals_row.is_heading || !is_by_lot && request.lot.is_some()
        };
        let is_event = |entry: &ImportedEntry| is_other_load(entry) || may_be_event(table.get_row(entry.line), header);
        let mut listed_goods = HashSet::new();
        let run = section.iter().map_while(|entry| read_goods(entry, is_by_lot, header).filter(|_| !is_event(entry)));
        let run = Vec::from_iter(
            run.take_while(|(goods, _)| sums.file.contains_key(goods) && listed_goods.insert(goods.clone())),
        );
        let may_be_group = |entry: &&ImportedEntry| {
            entry.identity.is_derived() && !is_other_load(entry) && dates.contains(&entry.date)
        };
        let groups = Vec::from_iter(
            section.iter().take_while(may_be_group).map_while(|entry| read_goods(entry, is_by_lot, header)),
        );
        let has_totals = |(sums, summed_entries): (&HashMap<Goods, Sum>, &[ImportedEntry])| {
            let may_be_groups = |group_count| {
                totals_row.is_heading
                    || group_count < sums.values().map(|sum| sum.row_count).sum()
                        && (group_count == section.len()
                            || has_group_column(table, &section[..group_count], summed_entries, is_by_lot))
            };
            may_be_totals(&run, section.len(), sums, totals_row)
                || count_group_rows(&groups, sums).is_some_and(may_be_groups)
        };
        let summed_rows = [(&sums.file, &all_entries[..section_range.end]), (&sums.section, earlier_section)];
        if totals_row.names_groups || summed_rows.into_iter().any(has_totals) {
            let message = format!(
                "the row may be an entry, or a total that sums the rows above it; remove the rows that are totals, or \
                 else the label on line {}",
                totals_row.line
            );
            messages.add_error(first_entry.line, message);
        }
    }
}

/// Returns whether `run`, the leading rows of a section that have distinct goods, may list `sums`. The next section may
/// start with an equal delivery, so the sum of one row needs further evidence.
fn may_be_totals(
    run: &[(Goods, f64)],
    section_length: usize,
    sums: &HashMap<Goods, Sum>,
    totals_row: &TotalsRow,
) -> bool {
    let count_summed_rows = |(goods, quantity): &(Goods, f64)| {
        let sum = sums.get(goods)?;
        let totals = [(sum.quantity, sum.row_count), (sum.quantity + sum.cancelled_quantity, sum.row_count + 1)];
        totals.into_iter().find(|(total, _)| are_equal(*quantity, *total)).map(|(_, row_count)| row_count)
    };
    let Some(((first_item, _), _)) = run.first() else { return false };
    let row_counts = Vec::from_iter(run.iter().map_while(count_summed_rows));
    let is_listed = |(goods, sum): (&Goods, &Sum)| sum.row_count == 0 || run.iter().any(|(other, _)| other == goods);
    let has_all_goods = run.len() == section_length && sums.iter().all(is_listed);
    let follows_other_total = totals_row.item.as_ref().is_some_and(|item| item != first_item);
    row_counts.iter().any(|&row_count| row_count > 1)
        || !row_counts.is_empty() && (totals_row.is_heading || follows_other_total)
        // A typed total may be out of date.
        || has_all_goods && totals_row.is_heading && (!totals_row.may_end_section || sums.values().any(|sum| sum.row_count > 1))
        || has_all_goods && row_counts.len() == run.len() && run.len() > 1 && !totals_row.is_subtotal
}

/// Returns how many of the leading `rows` of a section add up to `sums`, as the totals by supplier or by day do.
fn count_group_rows(rows: &[(Goods, f64)], sums: &HashMap<Goods, Sum>) -> Option<usize> {
    let mut quantities = HashMap::<_, f64>::new();
    let mut row_count = 0;
    for (goods, quantity) in rows {
        let total = quantities.get(goods).unwrap_or(&0.0) + quantity;
        if sums.get(goods).is_none_or(|sum| total > sum.quantity && !are_equal(total, sum.quantity)) {
            break;
        }
        quantities.insert(goods, total);
        row_count += 1;
    }
    let is_complete =
        sums.iter().all(|(goods, sum)| are_equal(quantities.get(goods).copied().unwrap_or(0.0), sum.quantity));
    (row_count > 0 && is_complete).then_some(row_count)
}

/// Returns whether each of `totals` is the sum of those `entries` that share its goods and its value in a column of several
/// values, such as the supplier. The next section's rows may add up by chance, but not in these parts.
fn has_group_column(table: &Table, totals: &[ImportedEntry], entries: &[ImportedEntry], is_by_lot: bool) -> bool {
    let figure_indexes = table.header.list_figure_indexes();
    (0..table.header.cells.len()).filter(|cell_index| !figure_indexes.contains(cell_index)).any(|cell_index| {
        let read_group = |entry: &ImportedEntry, value: &str| {
            let (goods, quantity) = read_goods(entry, is_by_lot, &table.header)?;
            Some(((goods, normalize_key(value)), quantity))
        };
        let (mut sums, mut last_value) = (HashMap::<_, f64>::new(), "");
        for entry in entries {
            // People write a supplier or a day once.
            last_value = table.get_row(entry.line).get_value(cell_index).unwrap_or(last_value);
            read_group(entry, last_value)
                .into_iter()
                .for_each(|(group, quantity)| *sums.entry(group).or_default() += quantity);
        }
        let has_groups = sums.keys().any(|(_, value)| *value != normalize_key(last_value));
        has_groups
            && totals.iter().all(|total| {
                last_value = table.get_row(total.line).get_value(cell_index).unwrap_or(last_value);
                read_group(total, last_value)
                    .is_some_and(|(group, quantity)| sums.remove(&group).is_some_and(|sum| are_equal(quantity, sum)))
            })
    })
}

fn are_equal(left: f64, right: f64) -> bool {
    (left - right).abs() <= right * 1e-9
}

/// Returns the quantity in base units, or as written if there is no catalog.
pub(super) fn read_goods(
    ImportedEntry { request, bin, .. }: &ImportedEntry,
    is_by_lot: bool,
    header: &Header,
) -> Option<(Goods, f64)> {
    let (name, quantity) = request.item.as_ref().zip(request.quantity.as_ref())?;
    let item = header.options.find_item(name);
    let quantity = match (item.and_then(|item| quantity.to_base_units(item).ok()), quantity) {
        (Some(base_units), _) | (None, &Quantity::BaseUnits(base_units)) => base_units as f64,
        (None, Quantity::Text(text)) => text.split(' ').next()?.parse().ok()?,
    };
    let EntryRequest { kind, household, recipient, counterparty, lot, .. } = request;
    // The bin of an item that is not tracked by lot has the lot, which a total of receipts omits.
    let bin = bin.as_ref().filter(|_| *kind == EntryKind::Count);
    let lot = lot.as_ref().filter(|_| is_by_lot);
    let fields = format!("{:?}", (kind, household, recipient, counterparty, lot, bin));
    Some(((item.map_or(name, |item| &item.code).to_lowercase(), fields), quantity))
}

impl Sums {
    fn add_row(&mut self, goods: Goods, quantity: f64, is_cancelled: bool) {
        for sums in [&mut self.file, &mut self.section] {
            let sum = sums.entry(goods.clone()).or_default();
            match is_cancelled {
                true => sum.cancelled_quantity += quantity,
                false => (sum.quantity, sum.row_count) = (sum.quantity + quantity, sum.row_count + 1),
            }
        }
    }
}
