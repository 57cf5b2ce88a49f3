//! Lists the columns and titles that an import does not read, and refuses those that seem to change a row's meaning.

use slotledger_ledger::{Date, Item, LotCode};

use super::{
    columns::Column,
    date::{CLAUSE_SEPARATORS, find_month_ends},
    header::{Header, HeaderCell, Layout, Role, find_labelled_value},
    messages::Messages,
    options::ImportOptions,
    remarks::{COMPLETION_WORDS, may_deny_row},
    row::Row,
    row_dates::{find_cell_dates, find_written_dates},
    table::{Table, VOID_STATUSES},
    title_depots::check_titled_depots,
    units::{is_base_unit, is_item_unit, is_unit, normalize_unit},
    words::{is_among, normalize_key, parse_kind, split_words},
};

const LOT_WORDS: &str = "lot lots batch batches";
/// The most digits of a number such as that of `Batch 3`.
const MAX_ORDINAL_LENGTH: usize = 3;
/// Words that suggest a field. They matter only if no other column holds that field.
const FIELD_WORDS: [(Column, &str); 6] = [
    (Column::Lot, LOT_WORDS),
    (Column::ExpiresOn, "expiry expiration expires exp"),
    (Column::Unit, "unit units uom"),
    (Column::Waybill, "waybill"),
    (Column::Depot, "depot warehouse"),
    (Column::BookQuantity, "book"),
];
/// Words of columns that scale or reduce a quantity.
const QUANTITY_WORDS: &str = "pack packs packsize packaging multiplier factor conversion sign returned returns damaged lost short shortage \
                              missing spoiled spoilt broken wasted accepted";
/// Words that name a quantity, and words that make it another one than the row's, as in `Qty ordered`.
const AMOUNT_WORDS: &str = "qty quantity";
const REFERENCE_WORDS: &str = "ordered order requested planned entitled entitlement expected balance stock hand opening \
                               closing remaining left available min max reorder";
/// Words of columns that cancel a row.
const VOID_WORDS: &str =
    "void voided cancelled canceled deleted reversed rejected duplicate suspended inactive test training";
/// Words that make a column descriptive, as in `Unit price`.
const DESCRIPTIVE_WORDS: &str = "price cost value by manager officer clerk phone note notes comment comments";
/// Words in a title by which a bare number is not one of base units, whatever the item.
const SCALING_WORDS: &str = "tons dozens hundreds thousand thousands 000s million millions bags sacks cartons boxes \
                             cases crates tins cans jerrycans drums barrels bales pallets packs packets gallons lbs";
/// Words of a title whose month is that of the handovers.
const HANDOVER_WORDS: &str = "distribution distributions issues issued tally handover handovers";
const NEGATIVE_VALUES: &str = "no n false 0";
/// The longest value that can be a unit, a kind or a status.
const MAX_KEYWORD_BYTES: usize = 32;

/// Adds a notice for each title and for the columns that are not read, and an error for each suspicious column.
pub(super) fn report_ignored_parts(table: &Table, messages: &mut Messages) {
    let header = &table.header;
    for row in &table.title_rows {
        messages.add_notice(row.line, format!("ignored: the title {:?}", row.join_values()));
    }
    let find_numbered_depot = || {
        let mut values = table.title_rows.iter().flat_map(|row| row.values().map(|(_, value)| (row.line, value)));
        values.find(|(_, value)| {
            normalize_key(value).strip_prefix("depot").is_some_and(|index| index.parse::<u16>().is_ok())
        })
    };
    if let Some((line, name)) = find_labelled_value(&table.title_rows, Column::Depot).or_else(find_numbered_depot)
        && let Some(depot) = header.options.depot.as_ref().filter(|_| header.layout != Layout::Register)
        && header.resolve_depot(name).is_ok_and(|index| index != depot.index)
    {
        messages.add_error(line, format!("depot is {name}, but the node is depot {}", depot.index));
    }
    check_titled_depots(table, messages);
    for column in [Column::Lot, Column::ExpiresOn].into_iter().filter(|&column| !header.contains(column)) {
        let find_lot = || find_titled_lot(table).filter(|_| column == Column::Lot);
        if has_lots(table)
            && let Some((line, value)) = find_labelled_value(&table.title_rows, column).or_else(find_lot)
        {
            messages
                .add_error(line, format!("the title's {column} {value:?} is not read; put it in a column {column}"));
        }
    }
    let mut names = Vec::new();
    for (cell_index, cell) in header.cells.iter().enumerate().filter(|(_, cell)| !is_read(cell, header)) {
        if cell.name.is_empty() && table.rows.iter().all(|row| row.get_value(cell_index).is_none()) {
            continue;
        }
        let name =
            if cell.name.is_empty() { format!("{} (unnamed)", cell_index + 1) } else { format!("{:?}", cell.name) };
        let suspicion = match cell.role {
            Role::Unknown => find_suspicious_value(table, cell_index),
            Role::Superseded(column) => find_contradiction(table, cell_index, column),
            _ => None,
        };
        if let Some((line, cause)) = suspicion {
            let remedy = "rename it, pass --column NAME=FIELD, or pass --ignore-column NAME if it does not matter";
            messages.add_error(line, format!("column {name} is not read, but {cause}; {remedy}"));
        }
        names.push(name);
    }
    if !names.is_empty() {
        messages.add_notice(header.line, format!("ignored columns: {}", names.join(", ")));
    }
}

/// Returns a word of a title that may be a lot's code: one that the depot holds, or one after a label as in `Batch no. AX-7`.
/// A short number alone may be that of a page, a round or an address.
fn find_titled_lot<'a>(table: &'a Table) -> Option<(u64, &'a str)> {
    let lone_cells = table.rows.iter().filter(|row| row.values().count() == 1);
    table.title_rows.iter().chain(&table.later_title_rows).chain(lone_cells).find_map(|row| {
        let words = row.values().flat_map(|(_, value)| value.split([' ', ':', ',', ';', '(', ')', '#']));
        let words = words.map(|word| word.trim_end_matches('.'));
        let words = words.filter(|word| word.contains(char::is_alphanumeric) && !is_among(word, "no nr number code"));
        let mut follows_label = false;
        for word in words {
            let (has_digit, has_letter) = (word.contains(char::is_numeric), word.contains(char::is_alphabetic));
            let is_held = is_held_lot(word, &table.header);
            if follows_label && (is_held || has_digit && (has_letter || word.len() > MAX_ORDINAL_LENGTH))
                || is_held && has_digit && has_letter
            {
                return Some((row.line, word));
            }
            follows_label = is_among(word, LOT_WORDS);
        }
        None
    })
}

fn is_held_lot(value: &str, header: &Header) -> bool {
    let mut lots = header.options.depot.iter().flat_map(|depot| &depot.lots);
    value.parse::<LotCode>().is_ok_and(|code| lots.any(|(_, lot)| *lot == code))
}

/// Returns whether `table` has an item that is tracked by lot.
fn has_lots(table: &Table) -> bool {
    let header = &table.header;
    let codes = table.rows.iter().filter_map(|row| header.get_cell(row, Column::Item));
    let mut codes = codes.chain(header.item_columns().map(|(_, code)| code));
    codes.any(|code| header.options.find_item(code).is_some_and(|item| item.is_lot_tracked))
}

fn is_read(cell: &HeaderCell, header: &Header) -> bool {
    use Column::*;
    match (&cell.role, header.layout) {
        (Role::Field(Depot, _), Layout::Register) => !header.contains(HomeDepot),
        (Role::Field(column, _), Layout::Register) => {
            matches!(column, Household | Size | HomeDepot | Status | KoboValidationStatus)
        }
        (Role::Field(column, _), _) => !matches!(column, Size | HomeDepot),
        (role, _) => matches!(role, Role::Item(_)),
    }
}

/// Returns the first line at which a second cell for `column`, such as `Qty received` beside `Qty`, tells more or otherwise.
fn find_contradiction(table: &Table, cell_index: usize, column: Column) -> Option<(u64, String)> {
    table.rows.iter().find_map(|row| {
        let value = row.get_value(cell_index)?;
        let is_contradiction = match table.header.get_cell(row, column) {
            Some(read_value) => column == Column::Quantity && read_value != value,
            None => !matches!(column, Column::Date | Column::ReasonCode),
        };
        is_contradiction.then(|| (row.line, format!("its value {value:?} may be the row's {column}")))
    })
}

/// Returns the first line at which the unknown column at `cell_index` seems to matter, with the reason.
fn find_suspicious_value(table: &Table, cell_index: usize) -> Option<(u64, String)> {
    let (header, options) = (&table.header, table.header.options);
    let name = &header.cells[cell_index].name;
    let words = split_words(&format!("{name} {}", header.cells[cell_index].hashtag));
    let has_word = |keywords| words.iter().any(|word| is_among(word, keywords));
    if name.starts_with('_') {
        return None;
    }
    if header.layout == Layout::Tally && header.holds_quantities(cell_index, &table.rows) {
        return Some((header.line, "it seems to hold quantities, and no item has that name".to_owned()));
    }
    let has_goods = header.layout != Layout::Register;
    let lacks = |column| match column {
        Column::Depot => !header.contains(column) && (has_goods || !header.contains(Column::HomeDepot)),
        _ => has_goods && !header.contains(column),
    };
    let is_descriptive = has_word(DESCRIPTIVE_WORDS);
    let suggested_field =
        FIELD_WORDS.iter().find(|(column, keywords)| !is_descriptive && lacks(*column) && has_word(keywords));
    let is_ratio = has_word("per") || name.contains('/');
    let changes_quantity = has_goods
        && !is_descriptive
        && (has_word(QUANTITY_WORDS)
            || (has_word("bag sack box carton tin drum unit") && (is_ratio || has_word("size weight"))));
    let is_other_quantity =
        has_goods && !is_descriptive && !is_ratio && has_word(AMOUNT_WORDS) && !has_word(REFERENCE_WORDS);
    let (is_void_flag, is_completion_flag) = (has_word(VOID_WORDS), has_word(COMPLETION_WORDS));
    // One cell can resemble a unit or a kind by chance, as the initial "G" does.
    let holds_only = |column, is_match: &dyn Fn(&str) -> bool| {
        lacks(column) && table.rows.iter().filter_map(|row| row.get_value(cell_index)).all(is_match)
    };
    let suggested_field = (suggested_field.map(|(column, _)| *column))
        .or(holds_only(Column::Unit, &|value| is_unit(value, options.catalog.as_ref())).then_some(Column::Unit))
        .or(holds_only(Column::Kind, &is_direction).then_some(Column::Kind))
        .or((has_word("location facility place")
            && holds_only(Column::Depot, &|value| options.find_depot(value).is_some()))
        .then_some(Column::Depot));
    table.rows.iter().find_map(|row| {
        let value = row.get_value(cell_index)?;
        let key = if value.len() <= MAX_KEYWORD_BYTES { normalize_key(value) } else { value.to_owned() };
        let item = header.get_cell(row, Column::Item).unwrap_or_default();
        let is_negative = is_among(&key, NEGATIVE_VALUES);
        let is_figure = |column| header.get_cell(row, column) == Some(value);
        let is_read_figure = is_figure(Column::Quantity) || is_figure(Column::Counted);
        let effect = match suggested_field {
            _ if key.is_empty() => return None,
            Some(column) => format!("be the row's {column}"),
            None if changes_quantity && !is_negative && !(is_read_figure && has_word("accepted")) => {
                "change the row's quantity".to_owned()
            }
            None if is_other_quantity
                && !is_void_flag
                && !is_negative
                && !is_read_figure
                && find_pack_total(header, row, &words, value).is_none() =>
            {
                "be the row's quantity".to_owned()
            }
            None if contradicts_pack_count(header, row, &words, value) => "change the row's quantity".to_owned(),
            None if is_among(&key, VOID_STATUSES)
                || may_deny_row(name, value, header.get_kind(row).or(header.get_default_kind()), item)
                || if is_negative { is_completion_flag } else { is_void_flag } =>
            {
                "cancel the row".to_owned()
            }
            None if lacks(Column::Lot) && is_held_lot(value, header) => "be the row's lot".to_owned(),
            None => return None,
        };
        Some((row.line, format!("its value {value:?} may {effect}")))
    })
}

/// Returns the base units in `value` packs, if the column's `words` name a pack of the row's item, as `No. of bags` does.
fn find_pack_total(header: &Header, row: &Row, words: &[String], value: &str) -> Option<u64> {
    let item = header.options.find_item(header.get_cell(row, Column::Item)?)?;
    let pack_size = words.iter().find_map(|word| item.packs.get(&normalize_unit(word)))?;
    value.parse::<u64>().ok()?.checked_mul(*pack_size)
}

/// Returns whether the row's quantity has no unit, and its packs do not add up to it. It may then be that of one pack.
fn contradicts_pack_count(header: &Header, row: &Row, words: &[String], value: &str) -> bool {
    let cell_index = header.get_index(Column::Quantity).filter(|&index| header.cells[index].unit.is_none());
    let quantity = cell_index.and_then(|index| row.get_value(index)?.parse::<u64>().ok());
    let quantity = quantity.filter(|_| header.get_cell(row, Column::Unit).is_none());
    quantity
        .zip(find_pack_total(header, row, words, value))
        .is_some_and(|(quantity, total)| total > 0 && quantity != total)
}

fn is_direction(value: &str) -> bool {
    is_among(&normalize_key(value), "in out receipt received issued dispatch loss return") || parse_kind(value).is_ok()
}

/// The units and dates that the titles mention.
pub(super) struct TitleHints {
    /// The words that are named as a unit, or that scale every quantity.
    units: Vec<String>,
    /// The other words, which matter only if they are a unit of the row's item.
    words: Vec<String>,
    dates: Vec<Date>,
}

impl TitleHints {
    pub fn new(table: &Table) -> Self {
        let options = table.header.options;
        let titles = || table.title_rows.iter().chain(&table.later_title_rows);
        let values = titles().flat_map(Row::values);
        let candidates = values.flat_map(|(_, value)| {
            let words = split_words(&format!("in {}", value.replace('(', " in ")));
            let pairs = words.windows(2).filter(|pair| is_among(&pair[0], "in unit units uom"));
            pairs.map(|pair| pair[1].clone()).collect::<Vec<_>>()
        });
        let mut words = Vec::new();
        for row in titles() {
            let row_words = split_words(&row.join_values());
            // An initial, `Mt Kenya` and `PO Box 12` name no unit.
            let is_name = |index: usize| {
                (row_words[index].len() <= 2 && row_words[index] != "kg")
                    || row_words
                        .get(index + 1)
                        .is_some_and(|next| next.starts_with(char::is_numeric) && !row_words[index].ends_with('s'))
            };
            words.extend((0..row_words.len()).filter(|&index| !is_name(index)).map(|index| row_words[index].clone()));
        }
        let scaling_words = words.iter().filter(|word| is_among(word, SCALING_WORDS)).cloned();
        Self {
            units: candidates.filter(|word| is_unit(word, options.catalog.as_ref())).chain(scaling_words).collect(),
            words,
            dates: (table
                .title_rows
                .iter()
                .map(Row::join_values)
                .chain(table.footers.iter().map(|footer| footer.text.clone())))
            .flat_map(|text| find_title_dates(&text, options))
            .collect(),
        }
    }

    /// Returns a unit in a title that contradicts reading a bare number as base units of `item`.
    pub fn find_other_unit(&self, item: &Item) -> Option<&str> {
        let units = self.units.iter().chain(self.words.iter().filter(|word| is_item_unit(word, item)));
        units.map(String::as_str).find(|unit| !is_base_unit(unit, item))
    }

    /// Returns the dates in the titles and in the unknown columns of `row`.
    pub fn list_dates(&self, header: &Header, row: &Row) -> Vec<Date> {
        let values = row.values().filter(|(cell_index, _)| header.cells[*cell_index].role == Role::Unknown);
        values.flat_map(|(_, value)| find_cell_dates(value, header.options)).chain(self.dates.clone()).collect()
    }
}

fn find_title_dates(title: &str, options: &ImportOptions) -> Vec<Date> {
    let find_month_end = |text: &str| {
        let names_handovers = split_words(text).iter().any(|word| is_among(word, HANDOVER_WORDS));
        find_month_ends(text).max().filter(|_| names_handovers && find_written_dates(text, options).is_empty())
    };
    let month_end = find_month_end(title).or_else(|| title.split(CLAUSE_SEPARATORS).find_map(find_month_end));
    find_written_dates(title, options).into_iter().chain(month_end).collect()
}
