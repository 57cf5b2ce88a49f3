//! Converts the rows of a table to validated entries.

use std::collections::HashMap;

use slotledger_ledger::{
    Catalog, Category, EntryKind, EntryRequest, Item, LineRequest, Quantity, Recipient, RecipientKind,
};

use super::{
    columns::Column,
    counts::merge_counts,
    header::Header,
    identity::{FileIdentity, IdAssigner, ImportedEntry, append_goods, has_separate_lines, number_entries},
    row_parser::RowParser,
    table::Table,
};
use crate::import::{messages::Messages, read::row::Row};

const MAX_ID_BYTES: usize = 128;

/// Returns the valid entries of `table`, and adds an error or a notice to `messages` for each other row.
pub(super) fn parse_entries(table: &Table, messages: &mut Messages) -> (Vec<ImportedEntry>, FileIdentity) {
    let header = &table.header;
    let mut file = FileIdentity::new(table);
    read_cancelled_rows(table, &mut file);
    let parser = RowParser::new(table, messages);
    let mut id_assigner = IdAssigner::new(table, &file);
    let mut entries = Vec::<ImportedEntry>::with_capacity(table.rows.len());
    let mut first_uploads = HashMap::new();
    for row in &table.rows {
        let result = parser.parse_row(row, messages).and_then(|mut row_entries| {
            let row_ids = id_assigner.assign_ids(row, &mut row_entries)?;
            file.row_ids.extend(row_ids.id);
            // KoboToolbox can store one upload twice, under two values of `_id`.
            let number = header.get_cell(row, Column::KoboId);
            let upload = (row.line, number, entries.len()..entries.len() + row_entries.len());
            match row_ids.uuid.map(|uuid| first_uploads.entry(uuid).or_insert(upload).clone()) {
                Some((line, first_number, indexes))
                    if line != row.line && (number != first_number || !header.contains(Column::Id)) =>
                {
                    if !entries[indexes].iter().map(|it| &it.request).eq(row_entries.iter().map(|it| &it.request)) {
                        return Err(format!("line {line} is the same submission with other content"));
                    }
                    messages.add_notice(row.line, format!("ignored: line {line} is the same submission"));
                }
                _ => entries.extend(row_entries),
            }
            Ok(())
        });
        messages.record_result(row.line, result);
    }
    let counts = entries.iter().filter(|entry| entry.is_count());
    file.counted_lots = counts.filter_map(|it| it.request.item.clone().zip(it.request.lot.clone())).collect();
    check_rows_under_totals(table, &entries, messages);
    remove_repeated_goods(table, &mut entries, messages);
    let mut entries = merge_lines(merge_counts(entries, &file.cancelled_entries, header, messages), messages);
    entries.retain_mut(|entry| {
        // A confirmation or a return whose waybill is unknown is validated with a placeholder.
        let counterparty = entry.request.counterparty;
        if entry.waybill_error.is_some() {
            (entry.request.counterparty, entry.request.waybill) = (Some(0), Some(0));
        }
        let result = validate_request(&mut entry.request, header.options.catalog.as_ref());
        if entry.waybill_error.is_some() {
            (entry.request.counterparty, entry.request.waybill) = (counterparty, None);
        }
        messages.record_result(entry.line, result).is_some() && check_lot(entry, header, messages)
    });
    header.options.id_prefix.iter().for_each(|prefix| number_entries(&mut entries, prefix, &mut file));
    file.has_date_column = header.contains(Column::Date);
    for entry in entries.iter().filter(|entry| entry.id.len() > MAX_ID_BYTES) {
        messages.add_error(entry.line, format!("id is longer than {MAX_ID_BYTES} bytes"));
    }
    (entries, file)
}

/// Adds an error for the first of `entries` under each totals row if it may start a list of totals by item or by supplier.
/// Such a row has no label. It has no id either, and no date or goods of its own.
fn check_rows_under_totals(table: &Table, entries: &[ImportedEntry], messages: &mut Messages) {
    let get_goods = |ImportedEntry { request: it, .. }: &ImportedEntry| {
        (it.kind, it.item.clone(), it.household, it.recipient.clone(), it.counterparty)
    };
    for totals_row in table.totals_rows.iter().filter(|_| !table.header.options.has_sections) {
        let (earlier_entries, later_entries) =
            entries.split_at(entries.partition_point(|it| it.line < totals_row.line));
        if let Some(entry) = later_entries.first().filter(|entry| entry.identity.is_derived())
            && earlier_entries.iter().rev().any(|other| entry.date.is_none() || other.date == entry.date)
            && earlier_entries.iter().rev().any(|other| get_goods(other) == get_goods(entry))
        {
            let message = format!(
                "the row may be an entry, or a total that sums the rows above it; remove the rows that are totals, or pass \
                 --sections if the label on line {} only ends a section",
                totals_row.line
            );
            messages.add_error(entry.line, message);
        }
    }
}

/// Removes with an error each row that repeats the id and the goods of another, and would become a second line of its entry. A
/// basket or a convoy may have an item twice, but not in equal rows.
fn remove_repeated_goods(table: &Table, entries: &mut Vec<ImportedEntry>, messages: &mut Messages) {
    let mut first_lines = HashMap::new();
    entries.retain(|ImportedEntry { line, id, request, identity, .. }| {
        if identity.is_derived() || request.kind == EntryKind::Count {
            return true;
        }
        let kind = table.header.get_kind(table.get_row(*line));
        let cell_hash =
            matches!(kind, Some(EntryKind::Basket | EntryKind::Transfer)).then(|| identity.cell_hash.clone());
        let key = (id.clone(), request.item.clone(), request.lot.clone(), cell_hash);
        let first_line = *first_lines.entry(key).or_insert(*line);
        if first_line != *line {
            let remedy = "remove the row if it is a copy, or else give it another id or add up the two";
            messages.add_error(*line, format!("id {id:?} is already used on line {first_line}; {remedy}"));
        }
        first_line == *line
    });
}

/// Returns whether `entry` has the lot without which the ledger would reject it, and otherwise adds a message.
fn check_lot(ImportedEntry { line, request, .. }: &ImportedEntry, header: &Header, messages: &mut Messages) -> bool {
    let needs_lot =
        request.lot.is_none() && matches!(request.kind, EntryKind::Receive | EntryKind::Count | EntryKind::WriteOff);
    let item = request.item.as_ref().and_then(|code| header.options.find_item(code));
    let Some(Item { code, .. }) = item.filter(|item| needs_lot && item.is_lot_tracked) else { return true };
    // OpenBoxes lists a product without stock that way. Each lot in stock needs a row of its own there.
    match header.is_openboxes && request.quantity == Some(0.into()) {
        true => messages.add_notice(*line, format!("ignored: the row counts no lot of {code}")),
        false => messages.add_error(*line, format!("{code} is tracked by lot; fill in a column lot")),
    }
    false
}

/// Adds the ids of the cancelled rows to `file`, and the entries that they would be.
fn read_cancelled_rows(table: &Table, file: &mut FileIdentity) {
    let (header, messages) = (&table.header, &mut Messages::default());
    let (parser, mut id_assigner) = (RowParser::new(table, messages), IdAssigner::new(table, file));
    let quantity_indexes = [Column::Quantity, Column::Counted].map(|column| header.get_index(column));
    for row in &table.cancelled_rows {
        // The quantity of a cancelled row is often struck out.
        let cells = row.record.iter().enumerate();
        let record = cells.map(|(index, cell)| if quantity_indexes.contains(&Some(index)) { "0" } else { cell });
        let zeroed_row = Row { record: record.collect(), ..row.clone() };
        let mut entries =
            [row, &zeroed_row].into_iter().find_map(|row| parser.parse_row(row, messages).ok()).unwrap_or_default();
        file.row_ids.extend(id_assigner.assign_ids(row, &mut entries).unwrap_or_default().id);
        file.cancelled_entries.extend(entries);
    }
}

/// Makes the rows with one id the lines of one entry.
fn merge_lines(rows: Vec<ImportedEntry>, messages: &mut Messages) -> Vec<ImportedEntry> {
    let mut entries = Vec::<ImportedEntry>::with_capacity(rows.len());
    let mut indexes_by_id = HashMap::with_capacity(rows.len());
    let mut last_count_lines = HashMap::new();
    for mut entry in rows {
        let item = entry.request.item.clone();
        if entry.request.kind == EntryKind::Count {
            last_count_lines.insert(item.clone(), entry.line);
        }
        if entry.request.kind == EntryKind::Basket {
            if entry.identity.file_hash.is_some() {
                messages
                    .add_error(entry.line, "kind basket requires an id column, which groups the rows of one basket");
                continue;
            }
            entry.request.lines = take_lines(&mut entry.request);
        }
        // The lines of a confirmation stay apart, so that a loss_reason closes only its own line.
        if has_separate_lines(entry.request.kind)
            && let Some(first_entry) = indexes_by_id.get(&entry.id).map(|&index: &usize| &entries[index])
            && (first_entry.request.kind, first_entry.date) == (entry.request.kind, entry.date)
            && (&first_entry.request.item, &first_entry.request.lot) != (&entry.request.item, &entry.request.lot)
        {
            entry.id = append_goods(&entry.id, &entry.request);
        }
        let entry_index = *indexes_by_id.entry(entry.id.clone()).or_insert(entries.len());
        match entries.get_mut(entry_index) {
            Some(first_entry) => {
                let count_line = last_count_lines.get(&item);
                if let Some(count_line) = count_line.filter(|&&line| first_entry.line < line && line < entry.line) {
                    let message = format!(
                        "the row is booked with line {}, before the count on line {count_line}; put both rows on one \
                         side of that count",
                        first_entry.line
                    );
                    messages.add_error(entry.line, message);
                }
                messages.record_result(entry.line, append_line(first_entry, entry)).unwrap_or_default()
            }
            None => entries.push(entry),
        }
    }
    entries
}

fn append_line(first_entry: &mut ImportedEntry, mut entry: ImportedEntry) -> Result<(), String> {
    let mut request = first_entry.request.clone();
    for request in [&mut request, &mut entry.request].into_iter().filter(|it| it.kind == EntryKind::Issue) {
        request.kind = EntryKind::Basket;
    }
    // A basket is late if any of its items is in a later ration period.
    let kinds = [request.kind, entry.request.kind];
    if kinds.contains(&EntryKind::Basket) && kinds.contains(&EntryKind::LateIssue) {
        for request in [&mut request, &mut entry.request] {
            (request.kind, request.issued_on) = (EntryKind::LateIssue, entry.date);
        }
    }
    let has_same_date = first_entry.date == entry.date;
    let has_lines = matches!(request.kind, EntryKind::Basket | EntryKind::LateIssue | EntryKind::Transfer);
    match take_lines(&mut request).zip(take_lines(&mut entry.request)) {
        Some((lines, new_lines)) if has_lines && request == entry.request && has_same_date => {
            first_entry.request = EntryRequest { lines: Some([lines, new_lines].concat()), ..request };
            first_entry.later_lines.push(entry.line);
            first_entry.include_time(entry.time.or(first_entry.time));
            Ok(())
        }
        _ => Err(format!(
            "id {:?} is already used on line {}, with another date, kind or party; give the row an id of its own",
            entry.id, first_entry.line
        )),
    }
}

fn take_lines(request: &mut EntryRequest) -> Option<Vec<LineRequest>> {
    request.lines.take().or_else(|| {
        Some(vec![LineRequest {
            item: request.item.take()?,
            quantity: request.quantity.take()?,
            lot: request.lot.take(),
        }])
    })
}

/// Applies the node's checks to `request`. With a catalog, also converts its quantities to base units.
fn validate_request(request: &mut EntryRequest, catalog: Option<&Catalog>) -> Result<(), String> {
    if let Some(catalog) = catalog {
        // Only the node can resolve a cut-off.
        let after_sequence = request.after_sequence.take();
        *request = EntryRequest { after_sequence, ..request.normalize(catalog).map_err(|error| error.to_string())? };
        return Ok(());
    }
    // Codes and units cannot be checked, so the request is resolved against a catalog made of its own codes.
    let mut request = EntryRequest { after_sequence: None, ..request.clone() };
    let lines = request.lines.iter().flatten();
    let item_codes = request.item.iter().chain(lines.map(|line| &line.item));
    let items = item_codes.map(|code| Item::new(code, Category::Ration, "unit", 0)).collect();
    let recipient =
        request.recipient.clone().map(|code| Recipient { code, kind: RecipientKind::Other, is_suspended: false });
    let line_quantities = request.lines.iter_mut().flatten().map(|line| &mut line.quantity);
    for quantity in request.quantity.iter_mut().chain(&mut request.book_quantity).chain(line_quantities) {
        if let Quantity::Text(text) = quantity {
            let is_positive = text.contains(['1', '2', '3', '4', '5', '6', '7', '8', '9']);
            *quantity = Quantity::BaseUnits(is_positive.into());
        }
    }
    let catalog = Catalog { items, recipients: recipient.into_iter().collect(), ..Catalog::default() };
    request.normalize(&catalog).map(drop).map_err(|error| error.to_string())
}
