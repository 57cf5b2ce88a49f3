//! Recognizes the totals by item or by supplier that follow a totals row. They have no label of their own, and parse as entries.

use std::collections::{HashMap, HashSet};

use slotledger_ledger::{EntryKind, EntryRequest, LotCode, Quantity};

use super::{header::Header, identity::ImportedEntry, table::Table, totals::TotalsRow};
use crate::import::{
    messages::Messages,
    read::words::{is_among, normalize_key, split_words},
};

/// Words in the name of a column with the numbers of delivery notes.
const DOCUMENT_WORDS: &str = "waybill wb grn dn invoice voucher docket ticket consignment receipt delivery";

/// The item's code and the other fields that a total shares with its rows, and their lot unless the total has none.
type Goods = (String, Option<LotCode>);

#[derive(Clone, Copy, Default)]
struct Sum {
    quantity: f64,
    row_count: usize,
    /// A formula may include the cancelled rows.
    cancelled_quantity: f64,
}

/// Adds an error for the first of `entries` under each totals row if it may start a list of totals.
pub(super) fn check_item_totals<'a>(
    table @ Table { header, totals_rows, .. }: &Table,
    mut entries: &'a [ImportedEntry],
    mut cancelled_entries: &'a [ImportedEntry],
    messages: &mut Messages,
) {
    let (mut file_sums, mut section_sums) = (HashMap::<Goods, Sum>::new(), HashMap::<Goods, Sum>::new());
    let mut dates = HashSet::from([None]);
    for (index, totals_row) in totals_rows.iter().enumerate() {
        for (later_entries, is_cancelled) in [(&mut entries, false), (&mut cancelled_entries, true)] {
            let earlier_count = later_entries.partition_point(|entry| entry.line < totals_row.row.line);
            let earlier_entries = later_entries.split_off(..earlier_count).unwrap_or_default();
            if !is_cancelled && earlier_count > 0 && totals_rows[..index].last().is_some_and(|it| !it.has_item) {
                section_sums.clear();
            }
            dates.extend(earlier_entries.iter().map(|entry| entry.date));
            for ((fields, lot), quantity) in earlier_entries.iter().filter_map(|entry| read_goods(entry, header)) {
                for goods in HashSet::from([(fields.clone(), None), (fields, lot)]) {
                    for sum in [file_sums.entry(goods.clone()).or_default(), section_sums.entry(goods).or_default()] {
                        match is_cancelled {
                            true => sum.cancelled_quantity += quantity,
                            false => (sum.quantity, sum.row_count) = (sum.quantity + quantity, sum.row_count + 1),
                        }
                    }
                }
            }
        }
        // A total has no id, and no date or goods of its own.
        let end_line = totals_rows.get(index + 1).map_or(u64::MAX, |next| next.row.line);
        let may_be_total =
            |it: &&ImportedEntry| it.line < end_line && it.identity.is_derived() && dates.contains(&it.date);
        let rows = entries.iter().take_while(may_be_total).map_while(|entry| read_goods(entry, header));
        let rows = Vec::from_iter(rows.take_while(|(goods, _)| file_sums.contains_key(goods)));
        // A typed total may be out of date, so no figure rules it out under a heading.
        let is_heading =
            totals_row.is_heading || !totals_row.has_figure && !totals_row.is_subtotal && end_line == u64::MAX;
        if !rows.is_empty()
            && (totals_row.is_heading || !starts_next_document(table, totals_row, entries[0].line))
            && (is_heading || [&file_sums, &section_sums].iter().any(|it| lists_sums(&rows, it, totals_row)))
        {
            let message = format!(
                "the row may be an entry, or a total that sums the rows above it; remove the rows that are totals, or \
                 else the label on line {}",
                totals_row.row.line
            );
            messages.add_error(entries[0].line, message);
        }
    }
}

/// Returns whether the row on `line` has a new number of the form that the last row above `totals_row` has in its column, such as
/// `DN-8` under `DN-7`.
fn starts_next_document(table: &Table, totals_row: &TotalsRow, line: u64) -> bool {
    let earlier_rows = &table.rows[..table.rows.partition_point(|row| row.line < totals_row.row.line)];
    let list_letters = |text| Vec::from_iter(split_words(text).iter().map(|word| word.replace(char::is_numeric, "")));
    table.get_row(line).values().any(|(cell_index, number)| {
        let mut numbers = earlier_rows.iter().rev().filter_map(|row| row.get_value(cell_index)).peekable();
        split_words(&table.header.cells[cell_index].name).iter().any(|word| is_among(word, DOCUMENT_WORDS))
            && numbers.peek().is_some_and(|last| list_letters(last) == list_letters(number))
            && numbers.all(|other| normalize_key(other) != normalize_key(number))
    })
}

/// Returns whether the leading `rows` add up to one of `sums` in fewer rows than it has, or repeat several of `sums`.
fn lists_sums(rows: &[(Goods, f64)], sums: &HashMap<Goods, Sum>, totals_row: &TotalsRow) -> bool {
    let (mut parts, mut repeat_count) = (HashMap::<_, (f64, usize)>::new(), 0);
    for (goods, quantity) in rows {
        let (sum, (total, part_count)) =
            (sums.get(goods).copied().unwrap_or_default(), parts.entry(goods).or_default());
        (*total, *part_count) = (*total + quantity, *part_count + 1);
        let is_total = |quantity: f64| (*total - quantity).abs() <= quantity * 1e-9;
        if is_total(sum.quantity) && (*part_count < sum.row_count || totals_row.has_item)
            || sum.cancelled_quantity > 0.0 && is_total(sum.quantity + sum.cancelled_quantity)
        {
            return true;
        } else if is_total(sum.quantity) {
            repeat_count += usize::from(*part_count == 1);
        } else if *total > sum.quantity {
            break;
        }
    }
    repeat_count > 1 && totals_row.has_figure && !totals_row.is_subtotal
}

/// Returns the quantity in base units, or as written if there is no catalog.
pub(super) fn read_goods(ImportedEntry { request, bin, .. }: &ImportedEntry, header: &Header) -> Option<(Goods, f64)> {
    let EntryRequest { kind, item, quantity, household, recipient, counterparty, lot, .. } = request;
    let (code, quantity) = item.as_ref().zip(quantity.as_ref())?;
    let quantity = match (header.options.find_item(code).and_then(|item| quantity.to_base_units(item).ok()), quantity) {
        (Some(base_units), _) | (None, &Quantity::BaseUnits(base_units)) => base_units as f64,
        (None, Quantity::Text(text)) => text.split(' ').next()?.parse().ok()?,
    };
    // The bin of an item that is not tracked by lot has the lot, which a total of receipts omits.
    let bin = bin.as_ref().filter(|_| *kind == EntryKind::Count);
    Some(((format!("{:?}", (code, kind, household, recipient, counterparty, bin)), lot.clone()), quantity))
}
