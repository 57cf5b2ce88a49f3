//! Converts the rows of a table to a household register.

use std::collections::HashMap;

use slotledger_ledger::Registration;

use super::{columns::Column, table::Table};
use crate::import::{
    messages::Messages,
    read::{
        row::Row,
        words::{is_among, normalize_key},
    },
};

/// What people and programs write into a cell without a value.
const PLACEHOLDER_WORDS: &str = "na nan inf null none nil unknown missing pending tbd tbc";

/// Returns the valid households of `table`, and adds an error to `messages` for each other row.
pub(super) fn parse_register(table: &Table, messages: &mut Messages) -> Vec<Registration> {
    let header = &table.header;
    let depot_column = if header.contains(Column::HomeDepot) { Column::HomeDepot } else { Column::Depot };
    let (mut lines_by_card, mut first_unresolved_line) = (HashMap::new(), None);
    let mut parse_row = |row: &Row| {
        let card = header.parse_card(row, Column::Household)?.ok_or("household is blank")?;
        if is_among(&normalize_key(&card.to_string()), PLACEHOLDER_WORDS) {
            return Err(format!("household {card} stands for a missing value; fill in the card"));
        }
        let size = header.parse_integer(row, Column::Size)?.ok_or("size is blank")?;
        if size == 0 && !header.options.allows_size_0 {
            return Err("size is 0, but a household has at least one person".to_owned());
        }
        let is_name = header.get_cell(row, depot_column).is_some_and(|text| text.starts_with(char::is_alphabetic));
        let home_depot = match header.parse_depot(row, depot_column) {
            Err(_) if is_name && header.options.catalog.is_none() => {
                first_unresolved_line.get_or_insert(row.line);
                None
            }
            result => result?,
        };
        match *lines_by_card.entry(card).or_insert(row.line) {
            line if line == row.line => Ok(Registration { card, size, home_depot }),
            line => Err(format!("household {card} is already on line {line}")),
        }
    };
    let households = table.rows.iter().filter_map(|row| messages.record_result(row.line, parse_row(row))).collect();
    if let Some(line) = first_unresolved_line {
        messages.add_notice(line, "the names of depots are neither checked nor shown in a dry run without --genesis");
    }
    households
}
