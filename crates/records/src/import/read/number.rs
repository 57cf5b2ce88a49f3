//! Numbers as spreadsheets format them. An ambiguous separator is an error, never a guess.

use std::str::FromStr;

use super::words::convert_fullwidth;

/// Separators that only ever group thousands.
const GROUP_SEPARATORS: [char; 5] = [' ', '\u{a0}', '\u{202f}', '\'', '\u{2019}'];

/// The character between a number's integer part and its fraction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum DecimalMark {
    /// 1,234.5
    Point,
    /// 1.234,5
    Comma,
}

/// What a card of digits in groups of three is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum GroupedCards {
    /// A spreadsheet grouped the digits: 412 007 310 is card 412007310
    Number,
    /// The separators are a part of the card, as they are at the counter
    Printed,
}

/// Parses a whole number, such as `0017`, `17.0` or `1 234`.
pub(crate) fn parse_integer<T: FromStr>(text: &str, decimal_mark: Option<DecimalMark>) -> Result<T, String> {
    let number = normalize_number(text, decimal_mark)?;
    if number.contains('.') {
        return Err("expected a whole number".to_owned());
    }
    number.parse().map_err(|_| "the number is too large".to_owned())
}

/// Splits a quantity into its normalized number and its unit, if it has one.
pub(crate) fn split_quantity(text: &str, decimal_mark: Option<DecimalMark>) -> Result<(String, Option<&str>), String> {
    let unit_offset = text.find(char::is_alphabetic).filter(|_| split_exponent(text).is_none());
    let (number, unit) = text.split_at(unit_offset.unwrap_or(text.len()));
    Ok((normalize_number(number.trim_end(), decimal_mark)?, Some(unit).filter(|unit| !unit.is_empty())))
}

/// Returns `text` as digits with an optional `.` and fraction, without grouping or trailing zeros.
fn normalize_number(text: &str, decimal_mark: Option<DecimalMark>) -> Result<String, String> {
    let text = convert_fullwidth(text);
    let text = text.strip_prefix('+').unwrap_or(&text);
    if let Some((mantissa, exponent)) = split_exponent(text) {
        return normalize_number(&expand_exponent(mantissa, exponent)?, Some(DecimalMark::Point));
    }
    let mark = match decimal_mark {
        Some(DecimalMark::Point) => '.',
        Some(DecimalMark::Comma) => ',',
        None => infer_decimal_mark(text)?,
    };
    let (integer_part, fraction) = text.split_once(mark).unwrap_or((text, ""));
    let groups = split_groups(integer_part);
    let is_digits = |part: &str| part.bytes().all(|byte| byte.is_ascii_digit());
    if !(groups.iter().all(|group| is_digits(group)) && is_digits(fraction)) || (integer_part, fraction) == ("", "") {
        return Err("expected a non-negative number in decimal digits".to_owned());
    }
    if groups.len() > 1 && !is_grouped_by_thousands(&groups) {
        return Err(format!("with {mark:?} as the decimal mark, the digits are not in groups of three"));
    }
    let integer_digits = if integer_part.is_empty() { "0".to_owned() } else { groups.concat() };
    Ok(match fraction.trim_end_matches('0') {
        "" => integer_digits,
        fraction => format!("{integer_digits}.{fraction}"),
    })
}

fn split_exponent(text: &str) -> Option<(&str, i8)> {
    let (mantissa, exponent) = text.split_once(['e', 'E'])?;
    Some((mantissa, exponent.parse().ok()?))
        .filter(|_| mantissa.ends_with(|character: char| character.is_ascii_digit()))
}

/// Returns whether a spreadsheet may have rounded the card number `text`. It keeps 15 significant digits, and its
/// General format shortens a number of 12 or more digits to as little as `1E+11`.
pub(crate) fn may_be_rounded(text: &str, is_stored_as_number: bool) -> bool {
    match split_exponent(text) {
        Some((mantissa, exponent)) => {
            let digit_count = mantissa.bytes().filter(u8::is_ascii_digit).count();
            usize::try_from(exponent)
                .is_ok_and(|exponent| digit_count <= exponent && (exponent >= 11 || text.contains('E')))
        }
        None => is_stored_as_number && text.bytes().filter(u8::is_ascii_digit).count() > 15 && text.ends_with('0'),
    }
}

/// Statistics packages write round numbers exactly, as in `1e+05`. Spreadsheets round to a fixed number of digits, as
/// in `1.23E+05`, which would turn one card number into another.
fn expand_exponent(mantissa: &str, exponent: i8) -> Result<String, String> {
    let fraction_length = mantissa.split_once(['.', ',']).map_or(0, |(_, fraction)| fraction.len());
    if (2..usize::try_from(exponent).unwrap_or(0)).contains(&fraction_length)
        || mantissa.len() > f64::DIGITS as usize + 1
    {
        return Err("exponent notation may have lost digits; format the column as a number".to_owned());
    }
    let number = format!("{}e{exponent}", mantissa.replace(',', ".")).parse::<f64>();
    number.map(|number| number.to_string()).map_err(|_| "expected decimal digits".to_owned())
}

fn infer_decimal_mark(text: &str) -> Result<char, String> {
    let Some(last_mark) = text.chars().rfind(|character| ".,".contains(*character)) else { return Ok('.') };
    if text.matches(last_mark).count() > 1 {
        return Ok(if last_mark == '.' { ',' } else { '.' });
    }
    let groups = split_groups(text);
    if groups.len() == 2 && is_grouped_by_thousands(&groups) {
        return Err(format!(
            "{last_mark:?} may be a decimal mark or a thousands separator; pass --decimal-mark point or comma"
        ));
    }
    Ok(last_mark)
}

fn split_groups(text: &str) -> Vec<&str> {
    text.split(|character| ".,".contains(character) || GROUP_SEPARATORS.contains(&character)).collect()
}

fn is_grouped_by_thousands(groups: &[&str]) -> bool {
    (1..=3).contains(&groups[0].len())
        && !groups[0].starts_with('0')
        && groups[1..].iter().all(|group| group.len() == 3)
}
