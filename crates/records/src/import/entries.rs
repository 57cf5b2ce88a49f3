//! Converts the rows of a table to entry requests.

use std::collections::HashMap;

use serde::Serialize;
use slotledger_crypto::NodeIndex;
use slotledger_ledger::{
    Catalog, Category, EntryKind, EntryRequest, Item, LineRequest, LotCode, Quantity, ReasonCode, Recipient,
    RecipientKind,
};
use strum::VariantArray;

use super::{
    ImportOptions, LineMessage,
    columns::{Column, split_unit},
    date::parse_date,
    number::{parse_integer, parse_quantity},
    table::{Header, Row, Table},
};

/// The longest `id` that a node accepts.
const MAX_ID_BYTES: usize = 128;
const IMPORTABLE_KINDS: [EntryKind; 9] = {
    use EntryKind::*;
    [Receive, Issue, Transfer, Confirm, WriteOff, Basket, Count, Reverse, ReplaceCard]
};

/// An entry that was read from a file. It serializes as the body of `POST /v1/entries`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ImportedEntry {
    /// The line on which the entry's first row starts.
    #[serde(skip)]
    pub line: u64,
    /// The idempotency key.
    pub id: String,
    /// The entry.
    #[serde(flatten)]
    pub request: EntryRequest,
}

/// Returns the valid entries of `table`, and appends to `errors` and `notices` for the other rows.
pub(super) fn parse_entries(
    table: &Table,
    options: &ImportOptions,
    errors: &mut Vec<LineMessage>,
    notices: &mut Vec<LineMessage>,
) -> Vec<ImportedEntry> {
    let id_column =
        [Column::Id, Column::RootUuid, Column::SubmissionId].into_iter().find(|&column| table.header.contains(column));
    let parser = RowParser { header: &table.header, options, id_column };
    let mut entries = Vec::<ImportedEntry>::new();
    let mut entry_indexes_by_id = HashMap::new();
    for row in &table.rows {
        let result = parser.parse_row(row).and_then(|entry| {
            let Some(entry) = entry else {
                notices.push(LineMessage::new(row.line, "skipped: the quantity is blank, so nothing was counted"));
                return Ok(());
            };
            if id_column.is_some() {
                let entry_index = *entry_indexes_by_id.entry(entry.id.clone()).or_insert(entries.len());
                if let Some(first_entry) = entries.get_mut(entry_index) {
                    return extend_basket(first_entry, entry.request);
                }
            }
            entries.push(entry);
            Ok(())
        });
        errors.extend(result.err().map(|message| LineMessage::new(row.line, message)));
    }
    entries.retain_mut(|entry| {
        let result = validate_request(&mut entry.request, options.catalog.as_ref());
        result.map_err(|message| errors.push(LineMessage::new(entry.line, message))).is_ok()
    });
    assign_ids(&mut entries, id_column.is_some(), options.id_prefix.as_deref());
    for entry in entries.iter().filter(|entry| entry.id.len() > MAX_ID_BYTES) {
        errors.push(LineMessage::new(entry.line, format!("id is longer than {MAX_ID_BYTES} bytes")));
    }
    entries
}

struct RowParser<'a> {
    header: &'a Header,
    options: &'a ImportOptions,
    id_column: Option<Column>,
}

impl RowParser<'_> {
    /// Returns the row's entry, or `None` for a count whose quantity is blank.
    fn parse_row(&self, row: &Row) -> Result<Option<ImportedEntry>, String> {
        let Self { header, options, .. } = self;
        header.check_width(row)?;
        let default_kind = options.kind.or(header.contains(Column::Counted).then_some(EntryKind::Count));
        let kind = header.parse_cell(row, Column::Kind, parse_kind)?.or(default_kind);
        let kind = kind.ok_or("kind is blank; fill in a kind column or pass --kind")?;
        let is_counted = kind == EntryKind::Count && header.contains(Column::Counted);
        let quantity = self.parse_quantity(row, if is_counted { Column::Counted } else { Column::Quantity })?;
        if kind == EntryKind::Count && quantity.is_none() {
            return Ok(None);
        }
        self.check_depot(row)?;
        let parse_reason = |text: &str| parse_keyword(text, ReasonCode::VARIANTS);
        let parse_lot = |text: &str| text.parse::<LotCode>().map_err(|error| error.to_string());
        let mut request = EntryRequest {
            item: header.get_cell(row, Column::Item).map(str::to_ascii_lowercase),
            quantity,
            household: self.parse_integer::<u64>(row, Column::Household)?.map(Into::into),
            counterparty: self.parse_integer(row, Column::Counterparty)?,
            recipient: header.get_cell(row, Column::Recipient).map(str::to_ascii_lowercase),
            lot: header.parse_cell(row, Column::Lot, parse_lot)?,
            expires_on: header.parse_cell(row, Column::ExpiresOn, |text| parse_date(text, options.date_order))?,
            waybill: self.parse_integer(row, Column::Waybill)?,
            loss_reason: header.parse_cell(row, Column::LossReason, parse_reason)?,
            reason_code: header.parse_cell(row, Column::ReasonCode, parse_reason)?,
            book_quantity: self.parse_quantity(row, Column::BookQuantity)?,
            target_sequence: self.parse_integer(row, Column::TargetSequence)?,
            new_card: self.parse_integer(row, Column::NewCard)?,
            ..EntryRequest::new(kind)
        };
        if kind == EntryKind::Basket {
            self.id_column.ok_or("kind basket requires an id column, which groups the rows of one basket")?;
            let line = request.item.take().zip(request.quantity.take());
            let (item, quantity) = line.ok_or("kind basket requires item and quantity")?;
            request.lines = Some(vec![LineRequest { item, quantity, lot: request.lot.take() }]);
        }
        let id = self.id_column.map(|column| header.get_cell(row, column).ok_or_else(|| format!("{column} is blank")));
        Ok(Some(ImportedEntry { line: row.line, id: id.transpose()?.unwrap_or_default().to_owned(), request }))
    }

    fn check_depot(&self, row: &Row) -> Result<(), String> {
        let Some(node_depot) = self.options.depot else { return Ok(()) };
        match self.parse_integer::<NodeIndex>(row, Column::Depot)? {
            Some(depot) if depot != node_depot => Err(format!("depot is {depot}, but the node is depot {node_depot}")),
            _ => Ok(()),
        }
    }

    fn parse_integer<T: std::str::FromStr>(&self, row: &Row, column: Column) -> Result<Option<T>, String> {
        self.header.parse_cell(row, column, |text| parse_integer(text, self.options.decimal_mark))
    }

    fn parse_quantity(&self, row: &Row, column: Column) -> Result<Option<Quantity>, String> {
        self.header.parse_cell(row, column, |text| {
            let get_header_unit = || split_unit(self.header.get_name(column)?).1;
            let unit = self.header.get_cell(row, Column::Unit).or_else(get_header_unit);
            parse_quantity(text, unit, self.options.decimal_mark)
        })
    }
}

/// Parses the name of a kind that a file may contain, such as `issue` or `Write-off`.
pub fn parse_kind(text: &str) -> Result<EntryKind, String> {
    parse_keyword(text, &IMPORTABLE_KINDS)
}

/// Finds `text` among `keywords` without regard to case, spaces or punctuation.
fn parse_keyword<T: Copy + ToString>(text: &str, keywords: &[T]) -> Result<T, String> {
    let normalize = |text: &str| text.replace(|character: char| !character.is_alphanumeric(), "").to_ascii_lowercase();
    let key = normalize(text);
    keywords
        .iter()
        .copied()
        .find(|keyword| normalize(&keyword.to_string()) == key)
        .ok_or_else(|| format!("expected one of {}", keywords.iter().map(T::to_string).collect::<Vec<_>>().join(", ")))
}

/// Adds the line of `request`, whose row repeats the id of `first_entry`, to that basket.
fn extend_basket(first_entry: &mut ImportedEntry, request: EntryRequest) -> Result<(), String> {
    let ImportedEntry { line, id, request: basket } = first_entry;
    let is_same_basket = EntryRequest { lines: basket.lines.clone(), ..request.clone() } == *basket;
    match (&mut basket.lines, request.lines) {
        (Some(lines), Some(new_lines)) if is_same_basket => {
            lines.extend(new_lines);
            Ok(())
        }
        _ => Err(format!("id {id:?} is already used on line {line}")),
    }
}

/// Applies the node's checks to `request`. With a catalog, also converts its quantities to base units.
fn validate_request(request: &mut EntryRequest, catalog: Option<&Catalog>) -> Result<(), String> {
    if let Some(catalog) = catalog {
        *request = EntryRequest::from_entry(&request.resolve(catalog).map_err(|error| error.to_string())?, catalog);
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
    request.resolve(&catalog).map(drop).map_err(|error| error.to_string())
}

/// Numbers the entries of a file without ids. The default prefix is a hash of the entries, so it does not depend on
/// how the file was saved.
fn assign_ids(entries: &mut [ImportedEntry], has_ids: bool, id_prefix: Option<&str>) {
    let prefix = match id_prefix {
        Some(prefix) => prefix.to_owned(),
        None if has_ids => return,
        None => {
            let requests: Vec<_> = entries.iter().map(|entry| &entry.request).collect();
            let hash = blake3::hash(&serde_json::to_vec(&requests).expect("a request is representable in JSON"));
            format!("import-{}", &hash.to_hex()[..16])
        }
    };
    for (entry_number, entry) in (1..).zip(entries) {
        entry.id = if has_ids { format!("{prefix}/{}", entry.id) } else { format!("{prefix}/{entry_number}") };
    }
}
