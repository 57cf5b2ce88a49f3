//! Converts the rows of a table to a household register.

use std::collections::HashMap;

use slotledger_ledger::Registration;

use super::{
    ImportOptions, LineMessage,
    columns::Column,
    number::parse_integer,
    table::{Row, Table},
};

/// Returns the valid households of `table`, and appends to `errors` for the other rows.
pub(super) fn parse_register(
    table: &Table,
    options: &ImportOptions,
    errors: &mut Vec<LineMessage>,
) -> Vec<Registration> {
    let mut lines_by_household = HashMap::new();
    let mut parse_row = |row: &Row| {
        table.header.check_width(row)?;
        let household =
            table.header.parse_cell(row, Column::Household, |text| parse_integer(text, options.decimal_mark))?;
        let household = household.ok_or("household is blank")?;
        let size =
            table.header.parse_cell(row, Column::Size, |text| match parse_integer(text, options.decimal_mark)? {
                0 => Err("a household has at least one person".to_owned()),
                size => Ok(size),
            })?;
        let home_depot =
            table.header.parse_cell(row, Column::HomeDepot, |text| parse_integer(text, options.decimal_mark))?;
        match *lines_by_household.entry(household).or_insert(row.line) {
            line if line == row.line => Ok(Registration {
                card: slotledger_ledger::Card::Number(household),
                size: size.ok_or("size is blank")?,
                home_depot,
            }),
            line => Err(format!("household {household} is already on line {line}")),
        }
    };
    let parse_or_report = |row| parse_row(row).map_err(|message| errors.push(LineMessage::new(row.line, message))).ok();
    table.rows.iter().filter_map(parse_or_report).collect()
}
