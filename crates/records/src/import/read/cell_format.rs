//! The text that a worksheet shows for a value in a number format.

use calamine::{Data, DataRef};

use super::row::CellDisplay;

/// The serial numbers of the dates that a spreadsheet can show, up to the year 9999.
const DATE_SERIALS: std::ops::Range<f64> = 0.0..2_958_466.0;

/// A number format that gives a value another meaning. Formats that only round or group digits do not.
pub(crate) enum CellFormat {
    /// Such as `mmm-yy`. A spreadsheet stores a typed `07/2027` as the first day of that month.
    Month,
    /// Such as `d-mmm`. A spreadsheet stores a typed `12/29` as a day of the present year.
    Yearless,
    /// Such as `0.00E+00`. A spreadsheet stores a typed `21E03` as 21000.
    Exponent,
    /// Such as `00000` or `"SV-"0000`.
    Code(Vec<Token>),
    /// Such as `0.0 "kg"`.
    Unit(String),
    /// Such as `"LOT-"@`: the text before and after a text or a number.
    Text(String, String),
    /// It scales or hides a number, or depends on a condition.
    Unsupported,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Token {
    Literal(char),
    /// `0`, which shows a leading zero.
    Digit,
    /// `#`, `?` or `General`.
    OptionalDigit,
    /// Any other character with a meaning, such as `.`, `%` or `y`.
    Symbol(char),
}

impl CellFormat {
    pub fn parse(format_code: &str) -> Option<Self> {
        let (tokens, has_condition) = split_first_section(format_code);
        let has_symbol = |symbols: &str| symbols.chars().any(|symbol| tokens.contains(&Token::Symbol(symbol)));
        if has_symbol("ydh") {
            return match has_symbol("d") {
                true => (!has_symbol("y")).then_some(Self::Yearless),
                false => (has_symbol("m") && !has_symbol("h")).then_some(Self::Month),
            };
        }
        if let Some(index) = tokens.iter().position(|&token| token == Token::Symbol('@')) {
            return Some(Self::Text(join_literals(&tokens[..index]), join_literals(&tokens[index..])))
                .filter(|_| tokens.len() > 1);
        }
        let is_digit = |token: &Token| matches!(token, Token::Digit | Token::OptionalDigit);
        let (Some(first_index), Some(last_index)) =
            (tokens.iter().position(is_digit), tokens.iter().rposition(is_digit))
        else {
            return (!format_code.is_empty()).then_some(Self::Unsupported);
        };
        let is_scaled = has_symbol("%") || tokens[last_index..].contains(&Token::Symbol(','));
        if is_scaled || has_condition {
            return Some(Self::Unsupported);
        }
        let (inner_text, suffix) = (join_literals(&tokens[..last_index]), join_literals(&tokens[last_index..]));
        let integer_tokens = tokens[first_index..].iter().take_while(|&&token| token != Token::Symbol('.'));
        let has_leading_zeros = integer_tokens.filter(|&&token| token == Token::Digit).count() > 1;
        let has_symbols = tokens.iter().any(|token| matches!(token, Token::Symbol(_)));
        if !has_symbols && (has_leading_zeros || !inner_text.trim().is_empty()) {
            Some(Self::Code(tokens))
        } else if inner_text.contains(char::is_alphanumeric) {
            Some(Self::Unsupported)
        } else if suffix.contains(char::is_alphanumeric) {
            Some(Self::Unit(suffix))
        } else {
            has_symbol("e").then_some(Self::Exponent)
        }
    }

    /// Returns how `value` in this format may differ from what was typed.
    pub fn find_conversion(&self, value: &DataRef) -> Option<CellDisplay> {
        match (self, value) {
            (Self::Month, DataRef::DateTime(_)) | (Self::Exponent, DataRef::Float(_)) => Some(CellDisplay::Converted),
            (Self::Yearless, DataRef::DateTime(_)) => Some(CellDisplay::Yearless),
            _ => None,
        }
    }

    /// Returns `None` if the text that the worksheet shows is not known.
    pub fn apply_to(&self, value: &DataRef) -> Option<String> {
        let text = format_value(value);
        Some(match (self, value) {
            (Self::Month, DataRef::DateTime(_)) => text.strip_suffix("-01 00:00:00").unwrap_or(&text).to_owned(),
            (Self::Text(prefix, suffix), _) => format!("{prefix}{text}{suffix}"),
            (Self::Unit(unit), DataRef::Float(_)) => text + unit,
            (Self::Code(tokens), DataRef::Float(_)) if text.bytes().all(|byte| byte.is_ascii_digit()) => {
                fill_template(tokens, text)
            }
            (Self::Code(_) | Self::Unsupported, DataRef::Float(_)) => return None,
            _ => text,
        })
    }
}

pub(crate) fn format_value(value: &DataRef) -> String {
    match value {
        // A spreadsheet shows 15 significant digits, so the result of 0.1 + 0.2 is 0.3.
        DataRef::Float(number) if number.fract() != 0.0 => {
            format!("{number:.14e}").parse::<f64>().unwrap_or(*number).to_string()
        }
        DataRef::DateTime(time) if !DATE_SERIALS.contains(&time.as_f64()) => "########".to_owned(),
        DataRef::DateTime(time) => time.as_datetime().map_or_else(|| time.to_string(), |time| time.to_string()),
        value => Data::from(value.clone()).to_string(),
    }
}

/// Returns the tokens of the section for positive numbers, and whether that section has a condition.
fn split_first_section(format_code: &str) -> (Vec<Token>, bool) {
    const GENERAL: &str = "general";
    let (mut characters, mut tokens, mut has_condition) = (format_code.chars(), Vec::new(), false);
    loop {
        let rest = characters.as_str();
        if rest.get(..GENERAL.len()).is_some_and(|word| word.eq_ignore_ascii_case(GENERAL)) {
            characters = rest[GENERAL.len()..].chars();
            tokens.push(Token::OptionalDigit);
            continue;
        }
        match characters.next() {
            None | Some(';') => return (tokens, has_condition),
            Some('"') => tokens.extend(characters.by_ref().take_while(|&it| it != '"').map(Token::Literal)),
            Some('\\') => tokens.extend(characters.next().map(Token::Literal)),
            Some('[') => {
                has_condition |= characters.as_str().starts_with(['<', '>', '=']);
                // `[$drums]` and `[$kg-409]` show their text.
                let content = String::from_iter(characters.by_ref().take_while(|&character| character != ']'));
                let text = content.strip_prefix('$').and_then(|rest| rest.split('-').next());
                tokens.extend(text.unwrap_or_default().chars().map(Token::Literal));
            }
            Some('_' | '*') => _ = characters.next(),
            Some('0') => tokens.push(Token::Digit),
            Some('#' | '?') => tokens.push(Token::OptionalDigit),
            Some(character) if "- ".contains(character) || character.is_ascii_digit() => {
                tokens.push(Token::Literal(character));
            }
            Some(character) => tokens.push(Token::Symbol(character.to_ascii_lowercase())),
        }
    }
}

fn join_literals(tokens: &[Token]) -> String {
    tokens
        .iter()
        .filter_map(|token| if let Token::Literal(character) = token { Some(character) } else { None })
        .collect()
}

/// Fills the digits of `tokens` from the right. The first of them takes any further `digits`.
fn fill_template(tokens: &[Token], mut digits: String) -> String {
    let first_index = tokens.iter().position(|token| !matches!(token, Token::Literal(_)));
    let mut characters = Vec::new();
    for (index, token) in tokens.iter().enumerate().rev() {
        characters.extend(match *token {
            Token::Literal(character) => Some(character),
            Token::Digit => digits.pop().or(Some('0')),
            _ => digits.pop(),
        });
        if Some(index) == first_index {
            characters.extend(digits.chars().rev());
        }
    }
    characters.into_iter().rev().collect()
}
