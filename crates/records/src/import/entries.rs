//! Converts the rows of a table to validated entries.

use std::collections::HashMap;

use slotledger_ledger::{
    Catalog, Category, EntryKind, EntryRequest, Item, LineRequest, Quantity, Recipient, RecipientKind,
};

use super::{
    chronology::check_row_order,
    columns::Column,
    counts::merge_counts,
    identity::{IdAssigner, ImportedEntry, get_kobo_uuid, number_entries},
    messages::Messages,
    row_parser::RowParser,
    table::Table,
};

const MAX_ID_BYTES: usize = 128;

/// Returns the valid entries of `table`, and adds an error or a notice to `messages` for each other row.
pub(super) fn parse_entries(table: &Table, messages: &mut Messages) -> Vec<ImportedEntry> {
    let header = &table.header;
    let parser = RowParser::new(table, messages);
    let mut id_assigner = IdAssigner::new(header, table.file_hash);
    let mut entries = Vec::<ImportedEntry>::with_capacity(table.rows.len());
    // KoboToolbox can store one upload twice, under two values of `_id`.
    let may_repeat_uploads = !header.contains(Column::KoboParentIndex) && !header.contains(Column::Id);
    let mut first_uploads = HashMap::new();
    for row in &table.rows {
        let result = parser.parse_row(row, messages).and_then(|mut row_entries| {
            id_assigner.assign_ids(row, &mut row_entries)?;
            let uuid = get_kobo_uuid(header, row).filter(|_| may_repeat_uploads);
            let upload = (row.line, entries.len()..entries.len() + row_entries.len());
            match uuid.map(|uuid| first_uploads.entry(uuid).or_insert(upload).clone()) {
                Some((line, indexes)) if line != row.line => {
                    if !entries[indexes]
                        .iter()
                        .map(|entry| &entry.request)
                        .eq(row_entries.iter().map(|entry| &entry.request))
                    {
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
    let mut entries = merge_lines(merge_counts(entries, header, messages), messages);
    entries.retain_mut(|entry| {
        let result = validate_request(&mut entry.request, header.options.catalog.as_ref());
        messages.record_result(entry.line, result).is_some()
    });
    check_row_order(&entries, messages);
    number_entries(&mut entries, header.options);
    for entry in entries.iter().filter(|entry| entry.id.len() > MAX_ID_BYTES) {
        messages.add_error(entry.line, format!("id is longer than {MAX_ID_BYTES} bytes"));
    }
    entries
}

/// Returns the entries that the readable ones of the cancelled rows would be.
pub(super) fn parse_cancelled_entries(table: &Table) -> Vec<ImportedEntry> {
    let messages = &mut Messages::default();
    let (parser, mut id_assigner) = (RowParser::new(table, messages), IdAssigner::new(&table.header, table.file_hash));
    let parse_row = |row| {
        let mut entries = parser.parse_row(row, messages).ok()?;
        id_assigner.assign_ids(row, &mut entries).ok().map(|()| entries)
    };
    table.cancelled_rows.iter().filter_map(parse_row).flatten().collect()
}

/// Makes the rows with one id the lines of one entry.
fn merge_lines(rows: Vec<ImportedEntry>, messages: &mut Messages) -> Vec<ImportedEntry> {
    let mut entries = Vec::<ImportedEntry>::with_capacity(rows.len());
    let mut indexes_by_id = HashMap::with_capacity(rows.len());
    for mut entry in rows {
        if entry.request.kind == EntryKind::Basket {
            if entry.identity.file_hash.is_some() {
                messages
                    .add_error(entry.line, "kind basket requires an id column, which groups the rows of one basket");
                continue;
            }
            entry.request.lines = take_lines(&mut entry.request);
        }
        // The lines of a confirmation stay apart, so that a loss_reason closes only its own line.
        if entry.request.kind == EntryKind::Confirm
            && let Some(first_entry) = indexes_by_id.get(&entry.id).map(|&index: &usize| &entries[index].request)
            && first_entry.kind == EntryKind::Confirm
            && (&first_entry.item, &first_entry.lot) != (&entry.request.item, &entry.request.lot)
        {
            let goods = entry.request.item.iter().cloned().chain(entry.request.lot.as_ref().map(ToString::to_string));
            entry.id.extend(goods.map(|code| format!("/{code}")));
        }
        let entry_index = *indexes_by_id.entry(entry.id.clone()).or_insert(entries.len());
        match entries.get_mut(entry_index) {
            Some(first_entry) => {
                messages.record_result(entry.line, append_line(first_entry, entry)).unwrap_or_default()
            }
            None => entries.push(entry),
        }
    }
    entries
}

fn append_line(first_entry: &mut ImportedEntry, mut entry: ImportedEntry) -> Result<(), String> {
    let mut request = first_entry.request.clone();
    let has_lines = matches!(request.kind, EntryKind::Basket | EntryKind::LateIssue | EntryKind::Transfer);
    match take_lines(&mut request).zip(take_lines(&mut entry.request)) {
        Some((lines, new_lines)) if has_lines && request == entry.request && first_entry.date == entry.date => {
            first_entry.request = EntryRequest { lines: Some([lines, new_lines].concat()), ..request };
            Ok(())
        }
        _ => Err(format!("id {:?} is already used on line {}", entry.id, first_entry.line)),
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
        *request = request.normalize(catalog).map_err(|error| error.to_string())?;
        return Ok(());
    }
    // Codes and units cannot be checked, so the request is resolved against a catalog made of its own codes.
    let mut request = request.clone();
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
