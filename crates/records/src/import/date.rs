//! Dates as spreadsheets format them. An ambiguous order of day and month is an error, never a guess.

use chrono::{Month, NaiveDate};
use slotledger_ledger::Date;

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
    let parts: Vec<_> = date_text.split(['-', '/', '.', ',', ' ']).filter(|part| !part.is_empty()).collect();
    let is_name = |part: &str| part.starts_with(char::is_alphabetic);
    let is_year = |part: &str| part.len() == 4 && !is_name(part);
    let (day_first, month_first) = match parts[..] {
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

fn build_date(year: &str, month: &str, day: &str) -> Option<Date> {
    let month = month.parse().ok().or_else(|| Some(month.parse::<Month>().ok()?.number_from_month()))?;
    let date = NaiveDate::from_ymd_opt(year.parse().ok()?, month, day.parse().ok()?)?;
    Some(Date::from_epoch_days(date.to_epoch_days().try_into().ok()?))
}
