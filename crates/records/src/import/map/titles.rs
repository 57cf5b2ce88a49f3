//! Tells the rows of data from titles and other text.

use super::{
    columns::Column,
    header::{Header, find_labelled_value},
};
use crate::import::{
    messages::Messages,
    read::{date::parse_date, number::split_quantity, row::Row, words::parse_kind},
};

const DATE_SEPARATORS: [char; 3] = ['/', '-', '.'];

/// Adds an error for each of `title_rows` that holds data: of an earlier table, or sorted above its own header.
pub(super) fn check_titles(title_rows: &[Row], header: &Header, messages: &mut Messages) {
    let earlier_header = Header::find(title_rows, header.options);
    for (row, header) in
        title_rows.iter().flat_map(|row| earlier_header.iter().chain([header]).map(move |header| (row, header)))
    {
        let has_key = match header.get_cell(row, Column::Item) {
            Some(code) => header.options.find_item(code).is_some(),
            None => header
                .parse_card(row, Column::Household)
                .is_ok_and(|card| card.is_some_and(|card| card.to_string().contains(char::is_numeric))),
        };
        let has_date_label = find_labelled_value(std::slice::from_ref(row), Column::Date).is_some();
        if has_figure(row, header) && has_key && !has_date_label {
            messages.add_error(
                row.line,
                "the row holds data, but is above the header; keep one table, with its header first",
            );
        }
    }
}

/// Returns whether `row` has neither a figure nor goods.
pub(super) fn is_text(row: &Row, header: &Header) -> bool {
    !has_figure(row, header) && !is_entry(row, header)
}

pub(super) fn has_figure(row: &Row, header: &Header) -> bool {
    header.list_figure_indexes().into_iter().any(|cell_index| {
        row.get_value(cell_index)
            .is_some_and(|value| split_quantity(value, header.get_decimal_mark(row, Some(cell_index))).is_ok())
    })
}

/// Returns whether `row` names an item, a card or a kind, as a blank count or a reversal does.
fn is_entry(row: &Row, header: &Header) -> bool {
    header.get_cell(row, Column::Item).is_some_and(|code| header.options.find_item(code).is_some())
        || header.get_cell(row, Column::Kind).is_some_and(|text| parse_kind(text).is_ok())
        || header.parse_card(row, Column::Household).is_ok_and(|card| {
            // A title such as `Depot 2` or `09/02/27` is a valid card too.
            let is_title = |text: &str| {
                text.contains(' ') && text.contains(char::is_alphabetic)
                    || parse_date(text, None).is_ok()
                    || text.contains(DATE_SEPARATORS) && text.split(DATE_SEPARATORS).all(|part| part.len() <= 3)
            };
            card.map(|card| card.to_string()).is_some_and(|text| text.contains(char::is_numeric) && !is_title(&text))
        })
}
