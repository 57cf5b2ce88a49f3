//! Dates as spreadsheets format them. An ambiguous order of day and month is an error, never a guess.

use chrono::{Month, Months, NaiveDate, Weekday};
use slotledger_ledger::Date;

use super::words::normalize_key;

/// The order of day and month in a date such as `01/02/2027`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum DateOrder {
    /// 31/01/2027
    DayFirst,
    /// 01/31/2027
    MonthFirst,
}

/// Parses `2027-03-01`, `1 March 2027`, `Mar 1, 2027` or `01/03/2027`, and ignores a time of day after it.
pub(super) fn parse_date(text: &str, date_order: Option<DateOrder>) -> Result<Date, String> {
    let invalid_date = || "expected a date with a day, a month and a four-digit year, such as 2027-03-01".to_owned();
    let date_text = match text.split_once(':') {
        Some((date_and_hour, _)) => date_and_hour.rsplit_once([' ', 'T']).ok_or_else(invalid_date)?.0,
        None => text,
    };
    let is_name = |part: &str| part.starts_with(char::is_alphabetic);
    let (day_first, month_first) = match split_parts(date_text)[..] {
        [digits] if digits.len() == 8 && digits.is_ascii() => {
            (build_date(&digits[..4], &digits[4..6], &digits[6..]), None)
        }
        [year, month, day] if is_year(year) => (build_date(year, month, day), None),
        [first, second, year] if is_year(year) => {
            let date_order = date_order.filter(|_| !is_name(first) && !is_name(second));
            (
                build_date(year, second, first).filter(|_| date_order != Some(DateOrder::MonthFirst)),
                build_date(year, first, second).filter(|_| date_order != Some(DateOrder::DayFirst)),
            )
        }
        _ => (None, None),
    };
    match (day_first, month_first) {
        (Some(first), Some(second)) if first != second => {
            Err(format!("the date may be {first} or {second}; pass --date-order day-first or month-first"))
        }
        (first, second) => first.or(second).ok_or_else(invalid_date),
    }
}

/// Parses a date, or a month such as `07/2027`. Goods that are labelled with a month are usable through its last day.
pub(super) fn parse_expiry(text: &str, date_order: Option<DateOrder>) -> Result<Date, String> {
    let first_day = match split_parts(text)[..] {
        [year, month] | [month, year] if is_year(year) => build_naive_date(year, month, "1"),
        _ => None,
    };
    let last_day = first_day.and_then(|day| convert_date(day.checked_add_months(Months::new(1))?.pred_opt()?));
    last_day.map_or_else(|| parse_date(text, date_order), Ok)
}

/// Returns every date that a part of `text` can mean.
pub(super) fn find_dates(text: &str, date_order: Option<DateOrder>) -> Vec<Date> {
    let date_orders = date_order.map_or([DateOrder::DayFirst, DateOrder::MonthFirst], |date_order| [date_order; 2]);
    let parts: Vec<_> = text.split([':', '(', ')']).flat_map(split_parts).collect();
    let candidates = parts.windows(3).filter(|parts| is_year(parts[0]) || is_year(parts[2]));
    candidates.flat_map(|parts| date_orders.map(|order| parse_date(&parts.join(" "), Some(order)))).flatten().collect()
}

/// Returns the order that a header cell such as `Date (dd/mm/yyyy)` states.
pub(super) fn find_date_order(column_name: &str) -> Option<DateOrder> {
    let key = normalize_key(column_name);
    let patterns = [("ddmmyy", DateOrder::DayFirst), ("mmddyy", DateOrder::MonthFirst)];
    patterns.into_iter().find_map(|(pattern, date_order)| key.contains(pattern).then_some(date_order))
}

fn split_parts(text: &str) -> Vec<&str> {
    text.split(['-', '/', '.', ',', ' ']).filter(|part| !part.is_empty() && part.parse::<Weekday>().is_err()).collect()
}

fn is_year(part: &str) -> bool {
    part.len() == 4 && part.bytes().all(|byte| byte.is_ascii_digit())
}

fn build_date(year: &str, month: &str, day: &str) -> Option<Date> {
    convert_date(build_naive_date(year, month, day)?)
}

fn build_naive_date(year: &str, month: &str, day: &str) -> Option<NaiveDate> {
    let month = month.parse().ok().or_else(|| Some(month.parse::<Month>().ok()?.number_from_month()))?;
    let day = ["st", "nd", "rd", "th"].iter().find_map(|suffix| day.strip_suffix(suffix)).unwrap_or(day);
    NaiveDate::from_ymd_opt(year.parse().ok()?, month, day.parse().ok()?)
}

fn convert_date(date: NaiveDate) -> Option<Date> {
    Some(Date::from_epoch_days(date.to_epoch_days().try_into().ok()?))
}
