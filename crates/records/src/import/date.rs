//! Dates as spreadsheets format them. An ambiguous order of day and month is an error, never a guess.

use chrono::{Month, Months, NaiveDate, NaiveTime, Timelike, Weekday};
use slotledger_ledger::Date;

use super::words::normalize_key;

const MINUTES_PER_DAY: i32 = 24 * 60;

/// The minutes since midnight in UTC. A time without an offset is taken as written, as its date is.
pub(super) type TimeOfDay = u16;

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

/// As [`parse_date`], but returns the date in UTC if the time has an offset, as in `2027-03-01T18:30:00-06:00`.
pub(super) fn parse_timestamp(text: &str, date_order: Option<DateOrder>) -> Result<Date, String> {
    let date = parse_date(text, date_order)?;
    let Some((time_text, Some(offset_text))) = split_time(text) else { return Ok(date) };
    let utc_date = parse_utc_minutes(time_text, Some(offset_text)).and_then(|utc_minutes| {
        let epoch_days = i32::from(date.to_epoch_days()) + utc_minutes.div_euclid(MINUTES_PER_DAY);
        Some(Date::from_epoch_days(epoch_days.try_into().ok()?))
    });
    utc_date.ok_or_else(|| "expected a time and its offset from UTC, such as 18:30:00-06:00".to_owned())
}

/// Returns the time in `text`, with or without a date. A spreadsheet gives a bare date the time `00:00:00`.
pub(super) fn parse_time_of_day(text: &str) -> Option<TimeOfDay> {
    /// Without a suffix or a leading zero, these are more likely hours of the afternoon.
    const AMBIGUOUS_MINUTES: std::ops::Range<i32> = 60..6 * 60;
    let (time_text, offset_text) = split_time(text)?;
    let is_midnight = time_text.chars().all(|character| "0:.Z".contains(character));
    let utc_minutes = parse_utc_minutes(time_text, offset_text).filter(|_| !is_midnight)?;
    let has_suffix = offset_text.is_some() || !text.ends_with(char::is_numeric);
    // A workbook gives a time without a date that year, and adds the zero.
    let is_padded = time_text.starts_with('0') && !text.starts_with("1899");
    (has_suffix || is_padded || !AMBIGUOUS_MINUTES.contains(&utc_minutes))
        .then(|| utc_minutes.rem_euclid(MINUTES_PER_DAY) as TimeOfDay)
}

/// As [`parse_time_of_day`] for a cell that holds only a time, which may also be like `7am`, `07h00`, `07.00` or `0700 hrs`.
pub(super) fn parse_time_cell(text: &str) -> Option<TimeOfDay> {
    parse_time_of_day(text).or_else(|| {
        let key = normalize_key(text);
        let (figures, suffix) = key.split_at(key.rfind(|character: char| character.is_ascii_digit())? + 1);
        let digits = figures.replacen('h', "", 1);
        let (hours, minutes) =
            if digits.len() > 2 { digits.split_at_checked(digits.len() - 2)? } else { (digits.as_str(), "00") };
        let suffix = match suffix {
            "am" | "pm" => format!(" {suffix}"),
            "" if digits.len() > 2 => String::new(),
            "h" | "hr" | "hrs" | "hours" => "Z".to_owned(),
            _ => return None,
        };
        parse_time_of_day(&format!("{hours}:{minutes}{suffix}"))
    })
}

/// Returns the time of day in `text`, and its offset from UTC if it has one.
fn split_time(text: &str) -> Option<(&str, Option<&str>)> {
    let (date_text, text) = text.split_at(text.split_once(':')?.0.rfind([' ', 'T']).map_or(0, |index| index + 1));
    let (time_text, offset_text) = text.split_at(text.find(['+', '-']).unwrap_or(text.len()));
    let bare_time_text = time_text.trim().trim_end_matches("GMT").trim_end_matches("UTC").trim_end();
    // `08:00-12:00` is a range of hours.
    let has_seconds = time_text.matches(':').count() > 1;
    let is_range =
        offset_text.starts_with('-') && !has_seconds && bare_time_text == time_text.trim() && !date_text.ends_with('T');
    (!is_range).then_some((bare_time_text, Some(offset_text).filter(|text| !text.is_empty())))
}

/// Returns the minutes from the midnight in UTC that starts the written date.
fn parse_utc_minutes(time_text: &str, offset_text: Option<&str>) -> Option<i32> {
    let formats = ["%H:%M:%S%.f", "%H:%M", "%I:%M:%S %p", "%I:%M %p"];
    let time =
        formats.iter().find_map(|format| NaiveTime::parse_from_str(time_text.trim_end_matches('Z'), format).ok())?;
    Some((time.num_seconds_from_midnight() / 60) as i32 - offset_text.map_or(Some(0), parse_offset_minutes)?)
}

/// Parses `+05:30`, `-0600` or `+2`.
fn parse_offset_minutes(text: &str) -> Option<i32> {
    let (sign, digits) = (if text.starts_with('-') { -1 } else { 1 }, text[1..].split(' ').next()?);
    let (hours, minutes) = match digits.split_once(':') {
        None if digits.len() == 4 => digits.split_at_checked(2)?,
        parts => parts.unwrap_or((digits, "0")),
    };
    let (hours, minutes) = (hours.parse::<u8>().ok()?, minutes.parse::<u8>().ok()?);
    (hours <= 14 && minutes < 60).then(|| sign * (60 * i32::from(hours) + i32::from(minutes)))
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
    let parts = split_text(text);
    let candidates = parts.windows(3).filter(|parts| is_year(parts[0]) || is_year(parts[2]));
    candidates.flat_map(|parts| date_orders.map(|order| parse_date(&parts.join(" "), Some(order)))).flatten().collect()
}

/// Iterates over the dates that a part of `text` can mean if a year has two digits, as in `16/01/27`.
pub(super) fn find_short_dates(
    text: &str,
    is_year_first: bool,
    date_order: Option<DateOrder>,
) -> impl Iterator<Item = Date> {
    let parts = split_text(text);
    let texts = parts.windows(3).map(|parts| match is_year_first {
        true => format!("20{}", parts.join(" ")),
        false => format!("{} {} 20{}", parts[0], parts[1], parts[2]),
    });
    Vec::from_iter(texts).into_iter().flat_map(move |text| find_dates(&text, date_order))
}

/// Returns each day and month's name in `text` that has no year, in the year that is nearest to `today`.
pub(super) fn find_yearless_dates(text: &str, today: Date) -> Vec<Date> {
    const HALF_YEAR_DAYS: u16 = 182;
    let nearby_dates = today.subtract_days(HALF_YEAR_DAYS)..=today.add_days(HALF_YEAR_DAYS);
    let years = [nearby_dates.start(), nearby_dates.end()].map(|date| date.to_string()[..4].to_owned());
    let parts = [vec![""], split_text(text), vec![""; 2]].concat();
    let is_number = |part: &str| part.starts_with(char::is_numeric);
    let pairs = parts.windows(4).filter_map(|parts| match *parts {
        // A number after the month may also be a time or a count.
        [_, _, year, _] if is_year(year) && (year.starts_with("19") || year.starts_with("20")) => None,
        [day, month, year, ""] if is_number(day) && !is_number(month) && is_number(year) && year.len() == 2 => None,
        [day, month, ..] if is_number(day) && !is_number(month) => Some((month, day)),
        [other, month, day, _] if is_number(day) && !is_number(month) && !is_number(other) => Some((month, day)),
        _ => None,
    });
    let dates = pairs.flat_map(|(month, day)| years.iter().filter_map(move |year| build_date(year, month, day)));
    dates.filter(|date| nearby_dates.contains(date)).collect()
}

/// Iterates over the last days of the months that `text` has by name and year, as in `January 2027`.
pub(super) fn find_month_ends(text: &str) -> impl Iterator<Item = Date> {
    let parts = split_text(text);
    let months = parts.windows(2).filter(|parts| parts[0].starts_with(char::is_alphabetic) && is_year(parts[1]));
    Vec::from_iter(months.filter_map(|parts| parse_expiry(&parts.join(" "), None).ok())).into_iter()
}

/// Returns whether `text` has a day and a month's name, as in `Sunday 17 January`.
pub(super) fn has_day_and_month(text: &str) -> bool {
    let is_date = |month: &str, day| month.starts_with(char::is_alphabetic) && build_date("2028", month, day).is_some();
    split_text(text).windows(2).any(|parts| is_date(parts[0], parts[1]) || is_date(parts[1], parts[0]))
}

/// Returns the order that a header cell such as `Date (dd/mm/yyyy)` states.
pub(super) fn find_date_order(column_name: &str) -> Option<DateOrder> {
    let key = normalize_key(column_name);
    let patterns = [("ddmmyy", DateOrder::DayFirst), ("mmddyy", DateOrder::MonthFirst)];
    patterns.into_iter().find_map(|(pattern, date_order)| key.contains(pattern).then_some(date_order))
}

pub(super) const CLAUSE_SEPARATORS: [char; 3] = [';', '[', ']'];

/// Splits a text that has other words beside its dates. An empty part separates clauses, so that no date spans two.
fn split_text(text: &str) -> Vec<&str> {
    let split_clause = |clause| Vec::from_iter(str::split(clause, [':', '(', ')']).flat_map(split_parts));
    Vec::from_iter(text.split(CLAUSE_SEPARATORS).map(split_clause)).join(&"")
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
