//! Dates as spreadsheets format them. An ambiguous order of day and month is an error, never a guess.

use chrono::{Datelike, Month, Months, NaiveDate, NaiveTime, Timelike, Weekday};
use slotledger_ledger::Date;

use super::words::normalize_key;

const MINUTES_PER_DAY: i32 = 24 * 60;
const SHORT_YEAR_ERROR: &str = "expected a date with a four-digit year; if the last two digits are the year, pass --date-order day-first or month-first";

/// The minutes since midnight in the valley. A time without an offset is taken as written, as its date is.
pub(crate) type TimeOfDay = u16;

/// The order of day and month in a date such as `01/02/2027`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum DateOrder {
    /// 31/01/2027
    DayFirst,
    /// 01/31/2027
    MonthFirst,
}

/// Parses `2027-03-01`, `1 March 2027`, `Mar 1, 2027` or `01/03/2027`, and ignores a time of day after it.
pub(crate) fn parse_date(text: &str, date_order: Option<DateOrder>) -> Result<Date, String> {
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
        [first, second, year] if is_short_year(year) => {
            let full_text = format!("{first} {second} 20{year}");
            return match date_order {
                Some(_) => parse_date(&full_text, date_order),
                None => Err(parse_date(&full_text, Some(DateOrder::DayFirst))
                    .or(parse_date(&full_text, None))
                    .map_or_else(|_| invalid_date(), |_| SHORT_YEAR_ERROR.to_owned())),
            };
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

/// As [`parse_date`], but converts a time with an offset, as in `2027-03-01T18:30:00-06:00`, to UTC plus `zone_minutes`.
pub(crate) fn parse_timestamp(text: &str, date_order: Option<DateOrder>, zone_minutes: i32) -> Result<Date, String> {
    let date = parse_date(text, date_order)?;
    let Some((time_text, Some(offset_text))) = split_time(text) else { return Ok(date) };
    let zone_date = parse_minutes(time_text, Some(offset_text), zone_minutes).and_then(|minutes| {
        let epoch_days = i32::from(date.to_epoch_days()) + minutes.div_euclid(MINUTES_PER_DAY);
        Some(Date::from_epoch_days(epoch_days.try_into().ok()?))
    });
    zone_date.ok_or_else(|| "expected a time and its offset from UTC, such as 18:30:00-06:00".to_owned())
}

/// Returns the time in `text`, with or without a date. A spreadsheet gives a bare date the time `00:00:00`.
pub(crate) fn parse_time_of_day(text: &str, zone_minutes: i32) -> Option<TimeOfDay> {
    /// Without a suffix or a leading zero, these are more likely hours of the afternoon.
    const AMBIGUOUS_MINUTES: std::ops::Range<i32> = 60..6 * 60;
    let (time_text, offset_text) = split_time(text)?;
    let is_midnight = time_text.chars().all(|character| "0:.Z".contains(character));
    let minutes = parse_minutes(time_text, offset_text, zone_minutes).filter(|_| !is_midnight)?;
    let has_suffix = offset_text.is_some() || !text.ends_with(char::is_numeric);
    // A workbook gives a time without a date that year, and adds the zero.
    let is_padded = time_text.starts_with('0') && !text.starts_with("1899");
    (has_suffix || is_padded || !AMBIGUOUS_MINUTES.contains(&minutes))
        .then(|| minutes.rem_euclid(MINUTES_PER_DAY) as TimeOfDay)
}

/// As [`parse_time_of_day`] for a cell that holds only a time, which may also be like `7am`, `07h00`, `07.00` or `0700 hrs`.
pub(crate) fn parse_time_cell(text: &str, zone_minutes: i32) -> Option<TimeOfDay> {
    parse_time_of_day(text, zone_minutes).or_else(|| {
        let key = normalize_key(text);
        let (figures, suffix) = key.split_at(key.rfind(|character: char| character.is_ascii_digit())? + 1);
        let digits = figures.replacen('h', "", 1);
        let (hours, minutes) =
            if digits.len() > 2 { digits.split_at_checked(digits.len() - 2)? } else { (digits.as_str(), "00") };
        let suffix = match suffix {
            "am" | "pm" => format!(" {suffix}"),
            "" if digits.len() > 2 => String::new(),
            "h" | "hr" | "hrs" | "hours" => " ".to_owned(),
            _ => return None,
        };
        parse_time_of_day(&format!("{hours}:{minutes}{suffix}"), zone_minutes)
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
    let is_utc = bare_time_text != time_text.trim() || bare_time_text.ends_with('Z');
    (!is_range)
        .then_some((bare_time_text, Some(offset_text).filter(|text| !text.is_empty()).or(is_utc.then_some("+0"))))
}

/// Returns the minutes from the midnight that starts the written date at UTC plus `zone_minutes`.
fn parse_minutes(time_text: &str, offset_text: Option<&str>, zone_minutes: i32) -> Option<i32> {
    let formats = ["%H:%M:%S%.f", "%H:%M", "%I:%M:%S %p", "%I:%M %p"];
    let time =
        formats.iter().find_map(|format| NaiveTime::parse_from_str(time_text.trim_end_matches('Z'), format).ok())?;
    Some(
        (time.num_seconds_from_midnight() / 60) as i32
            - offset_text.map_or(Some(zone_minutes), parse_offset_minutes)?
            + zone_minutes,
    )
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
pub(crate) fn parse_expiry(text: &str, date_order: Option<DateOrder>) -> Result<Date, String> {
    let first_day = match split_parts(text)[..] {
        [year, month] | [month, year] if is_year(year) => build_naive_date(year, month, "1"),
        [month, year] if is_short_year(year) && month.parse::<Month>().is_ok() => {
            date_order.ok_or(SHORT_YEAR_ERROR)?;
            build_naive_date(&format!("20{year}"), month, "1")
        }
        _ => None,
    };
    let last_day = first_day.and_then(|day| convert_date(day.checked_add_months(Months::new(1))?.pred_opt()?));
    last_day.map_or_else(|| parse_date(text, date_order), Ok)
}

/// Returns whether `text` is a date like `25/01/2027`, which a spreadsheet with the other order leaves as text.
pub(crate) fn has_only_one_order(text: &str) -> bool {
    let orders = [DateOrder::DayFirst, DateOrder::MonthFirst];
    orders.into_iter().filter(|&order| parse_date(text, Some(order)).is_ok()).count() == 1
}

/// Returns whether the date in `text` gives another date if its day and month are swapped.
pub(crate) fn may_be_swapped(text: &str) -> bool {
    let date = parse_date(text, None).ok().and_then(|date| NaiveDate::from_epoch_days(date.to_epoch_days().into()));
    date.is_some_and(|date| date.day() <= 12 && date.day() != date.month())
}

/// Returns the order that a header cell such as `Date (dd/mm/yyyy)` states.
pub(crate) fn find_date_order(column_name: &str) -> Option<DateOrder> {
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

fn is_short_year(part: &str) -> bool {
    part.len() == 2 && part.bytes().all(|byte| byte.is_ascii_digit())
}

/// Returns whether `text` is what a spreadsheet saves for a typed code that it took for a date, such as `Nov-26`.
pub(crate) fn is_converted_code(text: &str) -> bool {
    let is_month = |part: &str| part.len() == 3 && part.ends_with(char::is_lowercase) && part.parse::<Month>().is_ok();
    let is_number = |part: &str| part.len() <= 2 && part.parse::<u8>().is_ok();
    matches!(split_parts(text)[..], [left, right] if is_month(left) && is_number(right) || is_number(left) && is_month(right))
}

/// Returns whether `text` has two numbers, or a number and a month's name, or eight digits in a row.
pub(crate) fn may_have_date(text: &str) -> bool {
    let numbers = Vec::from_iter(text.split(|character: char| !character.is_ascii_digit()).filter(|it| !it.is_empty()));
    let has_month = text.split(|character: char| !character.is_alphabetic()).any(|word| word.parse::<Month>().is_ok());
    numbers.len() > 1 || numbers.first().is_some_and(|number| number.len() == 8 || has_month && !is_year(number))
}

/// Returns whether `text` has a time of day, even an ambiguous one. A spreadsheet gives a bare date `00:00:00`.
pub(crate) fn has_time(text: &str) -> bool {
    let is_midnight = |(time_text, _): (&str, _)| time_text.chars().all(|character| "0:.Z".contains(character));
    text.contains(':') && !split_time(text).is_some_and(is_midnight)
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
