//! Finds a title such as `Stock count Lakeside`, which gives its rows to another depot. Depots are named after places, so a
//! name counts only among the words of a heading: `Lakeside school` and `From Lakeside` name no depot of the rows.

use chrono::{Month, Weekday};
use slotledger_crypto::NodeIndex;
use slotledger_ledger::EntryKind;

use super::{
    columns::Column,
    header::{Header, Layout},
    messages::Messages,
    row::Row,
    table::Table,
    words::is_among,
};

const HEADING_WORDS: &str = "depot warehouse store site at of in for tally sheet stock stocktake count inventory issues receipts \
                             goods issued received receiving deliveries record records report distribution log journal page date daily weekly monthly morning afternoon";
/// Words after which a title names another party than the depot of its rows.
const PARTY_WORDS: &str = "from to via by cc near supplier source origin sender destination sub";
/// A larger number, as in `Depot 2027`, is no index.
const MAX_DEPOT_INDEX: NodeIndex = 1000;
const SEPARATORS: [char; 6] = ['/', '\\', '-', '_', '–', '—'];
/// The most words of a depot's name, and the most of one title, that are examined.
const MAX_NAME_LENGTH: usize = 4;
const MAX_TITLE_LENGTH: usize = 64;

#[derive(Clone)]
struct DepotMention {
    depot: NodeIndex,
    /// Whether it is like `Depot 2`, and no following word makes the number a count or a day.
    is_plain_index: bool,
}

/// Adds an error for each title above the header or between the rows that names another depot.
pub(super) fn check_titled_depots(table: &Table, messages: &mut Messages) {
    let header = &table.header;
    let Some(own_depot) = header.options.depot.as_ref().map(|depot| depot.index) else { return };
    // A title may name the other end of a waybill.
    let has_counterparty =
        |row| matches!(header.get_kind(row), Some(EntryKind::Transfer | EntryKind::Confirm | EntryKind::Return));
    if header.contains(Column::Depot) || header.layout == Layout::Register || table.rows.iter().any(has_counterparty) {
        return;
    }
    let list_own_mentions = |rows: &[Row]| {
        Vec::from_iter(rows.iter().flat_map(|row| list_depots(row, header)).filter(|it| it.depot == own_depot))
    };
    let title_mentions = list_own_mentions(&table.title_rows);
    let title_rows = table.title_rows.iter().map(|row| (row, title_mentions.clone()));
    let section_rows = table.section_rows.iter().map(|row| (row, list_own_mentions(std::slice::from_ref(row))));
    for (row, own_mentions) in title_rows.chain(section_rows) {
        // Beside the depot's own name, another name may be its address, but an index is not.
        let is_other_depot = |mention: &DepotMention| {
            mention.depot != own_depot && own_mentions.iter().all(|own| mention.is_plain_index && !own.is_plain_index)
        };
        if let Some(DepotMention { depot, .. }) = list_depots(row, header).into_iter().find(is_other_depot)
            && messages.errors.iter().all(|error| error.line != row.line)
        {
            let remedy = "import the rows under it there, add a column depot, or remove the title";
            messages.add_error(
                row.line,
                format!("this title names depot {depot}, but the node is depot {own_depot}; {remedy}"),
            );
        }
    }
}

fn list_depots(row: &Row, header: &Header) -> Vec<DepotMention> {
    let text = Vec::from_iter(row.join_values().split_whitespace()).join(" ");
    let words = text.split(|character: char| character.is_whitespace() || ",;()|#".contains(character));
    let is_time = |word: &str| word.split(':').all(|part| part.starts_with(char::is_numeric));
    let words = words.flat_map(|word| word.split(move |character| character == ':' && !is_time(word)));
    let words = words.flat_map(|word| split_compound(word, header));
    // In `at depot: 2 trucks`, the number is a count.
    let may_be_count =
        text.to_lowercase().split("depot").skip(1).any(|rest| rest.trim_start().starts_with([':', '(', ',']));
    let words = Vec::from_iter(
        words
            .filter(|word| word.contains(char::is_alphanumeric) && !is_among(word, "no no. nr nr."))
            .take(MAX_TITLE_LENGTH),
    );
    let is_heading_word = |word: &&str| {
        is_among(word, HEADING_WORDS)
            || word.starts_with(char::is_numeric)
            || word.parse::<Month>().is_ok()
            || word.parse::<Weekday>().is_ok()
            || header.options.find_item(word).is_some()
    };
    let ranges = (0..words.len())
        .flat_map(|start| (start + 1..=words.len().min(start + MAX_NAME_LENGTH)).map(move |end| (start, end)));
    let find_mention = |(start, end): (usize, usize)| {
        let (previous_word, next_word) = (words[..start].last(), words.get(end));
        let is_numbered = is_among(words[start], "depot") && words[end - 1].starts_with(char::is_numeric);
        // Unlike a name, `Depot 2` is no place.
        let is_index = is_numbered && (start == 0 || !may_be_count);
        let ends_heading = next_word.is_none_or(is_heading_word);
        let is_labelled = is_index && ends_heading || next_word.is_some_and(|word| is_among(word, "depot"));
        // As in `Shell fuel depot 2`.
        let is_supplier = start > 1 && is_among(words[start - 1], "fuel");
        let starts_heading = previous_word.is_none_or(is_heading_word)
            || is_labelled && !is_supplier && !words[..start].iter().any(|word| is_among(word, PARTY_WORDS));
        // In `Lakeside depot 12 March`, the number is a day, unlike in `Depot 12 - March`.
        let is_month =
            |word: &&str| word.parse::<Month>().is_ok() && text.contains(&format!("{} {word}", words[end - 1]));
        let is_day = is_numbered && start > 0 && next_word.is_some_and(is_month);
        if !starts_heading || !(is_index || ends_heading) || is_day {
            return None;
        }
        let depot = header.options.find_depot(&words[start..end].join(" ")).filter(|&depot| depot < MAX_DEPOT_INDEX)?;
        let may_be_day = next_word.is_some_and(|word| word.parse::<u8>().is_ok());
        Some(DepotMention { depot, is_plain_index: is_index && ends_heading && !may_be_day })
    };
    ranges.filter_map(find_mention).collect()
}

/// Splits `word` at its slashes and dashes, unless it is a date, a document's number or a part of a depot's name.
fn split_compound<'a>(word: &'a str, header: &Header) -> impl Iterator<Item = &'a str> + use<'a> {
    let depots = header.options.catalog.iter().flat_map(|catalog| &catalog.depots);
    let is_name = depots.flat_map(|depot| depot.name.split(' ')).any(|part| part.to_lowercase() == word.to_lowercase());
    let is_date = word.starts_with(char::is_numeric)
        && word.split(SEPARATORS).all(|part| part.starts_with(char::is_numeric) || part.parse::<Month>().is_ok());
    let is_serial = |part: &str| part.len() > 2 && part.bytes().all(|byte| byte.is_ascii_digit());
    // `DEPOT-3/2027` is a number, and `Stock_Depot_3_2027` a heading with its year.
    let starts_with_depot = word.split(SEPARATORS).next().is_some_and(|part| is_among(part, "depot"));
    let is_year = |part: &str| !starts_with_depot && part.len() == 4 && part.starts_with("20");
    let is_number = word.split(SEPARATORS).skip(2).any(|part| is_serial(part) && !is_year(part));
    word.split(move |character| SEPARATORS.contains(&character) && !is_name && !is_date && !is_number)
}
