//! Refuses the titles that hold data, or that give the rows under them another meaning.

use super::{
    columns::Column,
    date::{find_dates, find_short_dates, has_day_and_month},
    header::{Header, find_labelled_value},
    messages::Messages,
    number::split_quantity,
    row::Row,
    row_dates::find_any_dates,
    words::{is_among, parse_kind, split_words},
};

/// The fields that a title may state for all rows under it.
const LABELLED_COLUMNS: [Column; 6] =
    [Column::Date, Column::Depot, Column::Lot, Column::ExpiresOn, Column::Kind, Column::Unit];
/// Words of a footer that dates the rows, from the surest.
const SIGNATURE_WORDS: &str = "signed signature";
const COMPLETION_WORDS: &str =
    "completed filled counted issued distributed received checked verified approved prepared";
/// Words of a footer that dates another event, and of one that dates the blank form or has no date.
const OTHER_EVENT_WORDS: &str = "previous last prior next";
const FORM_WORDS: &str = "form template edition version revised rev printed print exported generated tel phone hotline";

/// The text of a row under the header that books nothing. A date in it may be that of the rows.
pub(super) struct Footer {
    pub text: String,
    /// Whether a label or a word such as `Signed` says so.
    pub dates_rows: bool,
}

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

/// Returns those of `rows` that may be the title of the next ones. A line for the date and a signature may follow the last.
pub(super) fn list_section_rows(rows: &[Row], header: &Header) -> Vec<Row> {
    let end_index = rows.iter().rposition(|row| has_figure(row, header)).unwrap_or(0);
    rows[..end_index].iter().filter(|row| !has_figure(row, header) && !is_entry(row, header)).cloned().collect()
}

/// Adds an error for each title among `section_rows`, such as that of a second page, that `title_rows` do not have too.
pub(super) fn check_later_titles(title_rows: &[Row], section_rows: &[Row], header: &Header, messages: &mut Messages) {
    let list_dates = |row: &Row| {
        let values = row.values().filter(|&(cell_index, _)| Some(cell_index) != header.get_index(Column::ExpiresOn));
        find_any_dates(&Vec::from_iter(values.map(|(_, value)| value)).join(" "), header)
    };
    let title_dates = Vec::from_iter(title_rows.iter().flat_map(list_dates));
    for row in section_rows {
        let states_other_value = |&column: &Column| {
            let value = find_labelled_value(std::slice::from_ref(row), column).map(|(_, value)| value);
            let has_colon = row.values().any(|(_, cell)| cell.contains(':'));
            has_colon && value.is_some() && value != find_labelled_value(title_rows, column).map(|(_, value)| value)
        };
        let dates = list_dates(row);
        let has_other_date = !header.contains(Column::Date)
            && (dates.iter().any(|date| !title_dates.contains(date))
                || dates.is_empty() && has_day_and_month(&row.join_values()));
        let names_depot = |(_, value): (usize, &str)| {
            let is_repeated = title_rows.iter().flat_map(Row::values).any(|(_, title)| title == value);
            !is_repeated && value.contains(char::is_alphabetic) && header.resolve_depot(value).is_ok()
        };
        let has_other_depot = !header.contains(Column::Depot) && is_title(row, header) && row.values().any(names_depot);
        let column = (LABELLED_COLUMNS.into_iter().find(states_other_value))
            .or(has_other_date.then_some(Column::Date))
            .or(has_other_depot.then_some(Column::Depot));
        if let Some(column) = column {
            let remedy = format!("add a column {column}, or save each part as a file of its own");
            messages.add_error(row.line, format!("this title gives the rows under it another {column}; {remedy}"));
        }
    }
}

/// Returns whether `row`, which is under the header, is one cell of text such as a section's title or a footer.
pub(super) fn is_title(row: &Row, header: &Header) -> bool {
    row.values().count() == 1 && !has_figure(row, header) && !is_entry(row, header)
}

/// Returns the footers among those of `rows` that have neither a figure nor goods.
pub(super) fn list_footers(rows: &[Row], header: &Header) -> Vec<Footer> {
    let text_rows = rows.iter().filter(|row| !has_figure(row, header) && !is_entry(row, header));
    text_rows.flat_map(|row| read_footer(row.join_values())).collect()
}

/// Returns the parts of `text` that may date the rows. In `Counted on 6 May, next count 6 June`, the second does not.
pub(super) fn read_footer(text: String) -> Vec<Footer> {
    let has_date = |part: &str| {
        !find_dates(part, None).is_empty()
            || find_short_dates(part, false, None).next().is_some()
            || has_day_and_month(part)
    };
    let mut parts = vec![String::new()];
    for token in text.split_whitespace() {
        let starts_part = split_words(token)
            .first()
            .is_some_and(|word| is_among(word, OTHER_EVENT_WORDS) || is_among(word, FORM_WORDS));
        match parts.last_mut().filter(|part| !starts_part || !has_date(part)) {
            Some(part) => part.extend([" ", token]),
            None => parts.push(token.to_owned()),
        }
    }
    parts.into_iter().filter_map(read_footer_part).collect()
}

/// Returns `None` if `text` dates the form or another event.
fn read_footer_part(text: String) -> Option<Footer> {
    let words = split_words(&text);
    let has_word = |keywords| words.iter().any(|word| is_among(word, keywords));
    let dates_rows = has_word(SIGNATURE_WORDS)
        || text.to_lowercase().contains("date:")
        || words.first().is_some_and(|word| word == "date") && !has_word(OTHER_EVENT_WORDS) && !has_word(FORM_WORDS)
        || has_word(COMPLETION_WORDS) && !has_word(OTHER_EVENT_WORDS);
    (dates_rows || !has_word(OTHER_EVENT_WORDS) && !has_word(FORM_WORDS)).then_some(Footer { text, dates_rows })
}

fn has_figure(row: &Row, header: &Header) -> bool {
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
            card.map(|card| card.to_string()).is_some_and(|text| {
                let is_date = !find_any_dates(&text, header).is_empty() || has_day_and_month(&text);
                text.contains(char::is_numeric) && !is_date && !text.starts_with("DEPOT ")
            })
        })
}
