//! Finds the numbers of delivery notes and similar documents. The ledger does not store them, but a corrected file keeps
//! them under any name, and the next delivery has other ones.

use chrono::Month;
use slotledger_ledger::Date;

use super::{
    columns::Column,
    date::{find_dates, find_short_dates, parse_date},
    header::Role,
    row::Row,
    source::hash_bytes,
    table::Table,
    words::{is_among, split_words},
};

const DOCUMENT_WORDS: &str = "waybill wb grn dn invoice voucher docket ticket consignment receipt";
/// The words that make a following `note` a document.
const NOTE_WORDS: &str = "delivery received receipt dispatch issue consignment";
const NUMBER_WORDS: &str = "no nr n num number";
const REVISION_WORDS: &str = "v ver rev";
const ORDINAL_ENDINGS: &str = "st nd rd th";
/// The most parts of a title that may precede its number.
const MAX_TOKEN_COUNT: usize = 64;
/// A shorter number may be that of a line, or start again on each sheet.
const MIN_NUMBER_LENGTH: usize = 3;
/// The most letters before a number's first digit, as in `INV-41`.
const MAX_PREFIX_LENGTH: usize = 3;

pub(super) struct DocumentNumbers {
    /// The indexes of the columns that may hold one.
    cell_indexes: Vec<usize>,
    /// The words of the number in a title.
    title_number: Option<Vec<String>>,
    /// This year and the last.
    years: Vec<String>,
}

/// The hashes of the numbers of a row's documents.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct DocumentHashes {
    pub number: Option<String>,
    /// That of the numbers without a suffix that may be a date or a remark, if they have one. Two equal stems show
    /// nothing, because the suffix may also be what tells two documents apart.
    pub stem: Option<String>,
}

impl DocumentNumbers {
    pub fn new(Table { header, title_rows, .. }: &Table) -> Self {
        let cells = header.cells.iter().enumerate().filter(|(_, cell)| match cell.role {
            Role::Unknown | Role::Excluded => strip_label(&split_words(&cell.name)).is_some_and(<[_]>::is_empty),
            ref role => matches!(role, Role::Field(Column::Waybill, _)),
        });
        let years = header.options.depot.iter().flat_map(|depot| [depot.date, depot.date.subtract_days(365)]);
        let years = Vec::from_iter(years.map(format_year));
        let title_number = title_rows.iter().find_map(|row| {
            let words = list_number_words(&row.join_values(), true, &years);
            let is_labelled = words.iter().any(|word| is_among(word, NUMBER_WORDS));
            let is_year = |text: &str| years.iter().any(|year| text.trim_start_matches(char::is_alphabetic) == year);
            let words = strip_label(&words)?;
            parse_number(words, &years).filter(|number| is_labelled || !is_year(number)).map(|_| words.to_vec())
        });
        Self { cell_indexes: cells.map(|(cell_index, _)| cell_index).collect(), title_number, years }
    }

    /// Iterates over the cells of `row` that may hold a number, each with its index.
    pub fn iter_cells<'r>(&self, row: &'r Row) -> impl Iterator<Item = (usize, &'r str)> {
        let values = self.cell_indexes.iter().filter_map(|&cell_index| Some((cell_index, row.get_value(cell_index)?)));
        values.filter(|(_, value)| value.contains(char::is_numeric))
    }

    /// Returns the hashes of the numbers in `row`, or else of that in a title.
    pub fn hash_numbers(&self, row: &Row) -> DocumentHashes {
        let mut numbers =
            Vec::from_iter(self.iter_cells(row).map(|(_, value)| list_number_words(value, false, &self.years)));
        numbers.retain(|words| parse_number(words, &self.years).is_some());
        if numbers.is_empty() {
            numbers.extend(self.title_number.clone());
        }
        let hash_parts = |select_part: fn(&[String], &[String]) -> usize| {
            let parts = numbers.iter().map(|words| &words[..select_part(words, &self.years)]);
            let text = String::from_iter(parts.filter_map(|words| parse_number(words, &self.years)));
            (!text.is_empty()).then(|| hash_bytes(text.as_bytes()))
        };
        let number = hash_parts(|words, _| words.len());
        DocumentHashes { stem: hash_parts(count_stem_words).filter(|stem| Some(stem) != number.as_ref()), number }
    }
}

fn format_year(date: Date) -> String {
    date.to_string()[..4].to_owned()
}

/// Returns the index of the last of `words` that has too many digits for a day, and is neither a year nor a date.
fn find_serial_index(words: &[String], years: &[String]) -> Option<usize> {
    let written_years = find_dates(&words.join(" "), None).into_iter().map(format_year);
    let years = Vec::from_iter(written_years.chain(years.iter().cloned()));
    words.iter().rposition(|word| {
        word.matches(char::is_numeric).count() >= MIN_NUMBER_LENGTH
            && !years.contains(word)
            && parse_date(word, None).is_err()
    })
}

/// Returns the number of `words` before a suffix such as `9-Jan-27` or `WFP`. A short one, as in `4512/2`, names a part.
fn count_stem_words(words: &[String], years: &[String]) -> usize {
    let last_index = find_serial_index(words, years).or(words.iter().position(|word| word.contains(char::is_numeric)));
    let stem_length = last_index.map_or(words.len(), |index| index + 1);
    if words[stem_length..].join("-").len() >= MIN_NUMBER_LENGTH { stem_length } else { words.len() }
}

/// Returns the words of `text` without a date or a remark after the number, such as `rev 2` or the supplier, which may change
/// between two versions. A number may have several parts, as in `PO 5512 / 14 B`. With `has_label`, it follows that.
fn list_number_words(text: &str, has_label: bool, years: &[String]) -> Vec<String> {
    let tokens =
        Vec::from_iter(text.split_whitespace().map(|token| token.trim_matches(|it: char| !it.is_alphanumeric())));
    let join_words = |tokens: &[&str]| split_words(&tokens.join(" "));
    let has_digit = |token: &str| token.contains(char::is_numeric);
    let is_month = |token: &&str| token.parse::<Month>().is_ok();
    let is_first = |&index: &usize| {
        has_digit(tokens[index]) && (!has_label || strip_label(&join_words(&tokens[..=index])).is_some())
    };
    let first_index = (0..tokens.len().min(MAX_TOKEN_COUNT)).find(is_first).unwrap_or(tokens.len());
    let starts_remark = |&index: &usize| {
        let token = tokens[index];
        is_month(&token)
            || !has_digit(token) && token.len() > MAX_PREFIX_LENGTH
            || starts_revision(&tokens[index..])
            || !find_dates(token, None).is_empty()
            || find_short_dates(token, false, None).any(|date| years.contains(&format_year(date)))
    };
    let (mut number, remark) =
        tokens.split_at((first_index + 1..tokens.len()).find(starts_remark).unwrap_or(tokens.len()));
    // The days of a month, as in `1-31 Jan`, are no part of it.
    let is_day = |token: &str| remark.first().is_some_and(is_month) && token.split('-').all(|part| part.len() <= 2);
    while let [rest @ .., last] = number
        && (!has_digit(last) && last.len() != 1 || is_day(last))
    {
        number = rest;
    }
    let mut words = join_words(number);
    // A remark may be attached, as in `DN-5100-corrected`.
    let end_index = words.iter().rposition(|word| has_digit(word)).map_or(0, |index| index + 1);
    if words[end_index..].iter().any(|word| word.len() > MAX_PREFIX_LENGTH) {
        words.truncate(end_index);
    }
    words
}

/// Returns whether `tokens` start with `v2`, `rev 2` or `2nd`. A revision has one digit, unlike the series in `V13`.
fn starts_revision(tokens: &[&str]) -> bool {
    let is_digit = |text: &str| text.len() == 1 && text.starts_with(char::is_numeric);
    let [token, next_token] = [0, 1].map(|index| tokens.get(index).copied().unwrap_or_default());
    let (letters, suffix) = token.split_at(token.find(char::is_numeric).unwrap_or(token.len()));
    match letters {
        "" => token.split_at_checked(1).is_some_and(|(_, ending)| is_among(ending, ORDINAL_ENDINGS)),
        _ => is_among(letters, REVISION_WORDS) && is_digit(if suffix.is_empty() { next_token } else { suffix }),
    }
}

/// Returns the `words` after a label such as `Delivery note no.`.
fn strip_label(words: &[String]) -> Option<&[String]> {
    let note_end =
        words.windows(2).position(|pair| is_among(&pair[0], NOTE_WORDS) && pair[1] == "note").map(|index| index + 1);
    let rest = &words[note_end.or(words.iter().position(|word| is_among(word, DOCUMENT_WORDS)))? + 1..];
    Some(&rest[rest.iter().take_while(|word| is_among(word, NUMBER_WORDS)).count()..])
}

/// Returns the number in `words` without the leading zeros that a spreadsheet drops, unless it is a date.
fn parse_number(words: &[String], years: &[String]) -> Option<String> {
    let text = words.concat();
    let is_date = !find_dates(&words.join(" "), None).is_empty() && find_serial_index(words, years).is_none();
    let (prefix, digits) = text.split_at(text.find(char::is_numeric)?);
    (prefix.len() <= MAX_PREFIX_LENGTH && text.len() >= MIN_NUMBER_LENGTH && !is_date)
        .then(|| format!("{prefix}{}", digits.trim_start_matches('0')))
}
