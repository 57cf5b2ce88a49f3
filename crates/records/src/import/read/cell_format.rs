//! The text that a worksheet shows for a value in a number format.

use calamine::{Data, DataRef};

/// The serial numbers of the dates that a spreadsheet can show, up to the year 9999.
const DATE_SERIALS: std::ops::Range<f64> = 0.0..2_958_466.0;

/// A number format that gives a value another meaning. Formats that only round or group digits do not.
pub(crate) enum CellFormat {
    /// Such as `mmm-yy`. A spreadsheet stores a typed `07/2027` as the first day of that month.
    Month,
    /// Such as `0.00E+00`. A spreadsheet stores a typed `21E03` as 21000.
    Exponent,
    /// Such as `00000` or `"SV-"0000`: the text before a number, its least number of digits, and the text after it.
    Code(String, usize, String),
    /// Such as `0.0 "kg"`.
    Unit(String),
    /// Such as `"LOT-"@`: the text before and after a text or a number.
    Text(String, String),
    /// It scales or hides a number, has text between its digits, or depends on a condition.
    Unsupported,
}

/// The section of a format code for positive numbers.
#[derive(Default)]
struct Section {
    prefix: String,
    /// The characters with a meaning, such as `0`, `.`, `%` or `y`, in lower case. `General` is `#`.
    symbols: String,
    suffix: String,
    /// Whether it has a condition, or text between its symbols.
    is_irregular: bool,
}

impl CellFormat {
    pub fn parse(format_code: &str) -> Option<Self> {
        let Section { prefix, symbols, suffix, is_irregular } = parse_first_section(format_code);
        let has_symbol = |characters: &str| symbols.contains(|symbol| characters.contains(symbol));
        let zero_count = symbols.matches('0').count();
        let is_scaled = has_symbol("%") || symbols.rsplit(['0', '#', '?']).next().is_some_and(|end| end.contains(','));
        if has_symbol("ydh") {
            (has_symbol("m") && !has_symbol("dh")).then_some(Self::Month)
        } else if has_symbol("@") {
            (!prefix.is_empty() || !suffix.is_empty()).then_some(Self::Text(prefix, suffix))
        } else if !has_symbol("0#?") || is_scaled || is_irregular {
            (!format_code.is_empty()).then_some(Self::Unsupported)
        } else if symbols.chars().all(|symbol| "0#?".contains(symbol)) && (zero_count > 1 || !prefix.trim().is_empty())
        {
            Some(Self::Code(prefix, zero_count, suffix))
        } else if prefix.contains(char::is_alphanumeric) {
            Some(Self::Unsupported)
        } else if suffix.contains(char::is_alphanumeric) {
            Some(Self::Unit(suffix))
        } else {
            has_symbol("e").then_some(Self::Exponent)
        }
    }

    /// Returns whether a spreadsheet may have made `value` and this format from a typed code.
    pub fn may_be_converted_code(&self, value: &DataRef) -> bool {
        matches!((self, value), (Self::Month, DataRef::DateTime(_)) | (Self::Exponent, DataRef::Float(_)))
    }

    /// Returns `None` if the text that the worksheet shows is not known.
    pub fn apply_to(&self, value: &DataRef) -> Option<String> {
        let text = format_value(value);
        Some(match (self, value) {
            (Self::Month, DataRef::DateTime(_)) => text.strip_suffix("-01 00:00:00").unwrap_or(&text).to_owned(),
            (Self::Text(prefix, suffix), _) => format!("{prefix}{text}{suffix}"),
            (Self::Unit(unit), DataRef::Float(_)) => text + unit,
            (Self::Code(prefix, width, suffix), DataRef::Float(_))
                if text.bytes().all(|byte| byte.is_ascii_digit()) =>
            {
                format!("{prefix}{text:0>width$}{suffix}")
            }
            (Self::Code(..) | Self::Unsupported, DataRef::Float(_)) => return None,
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

fn parse_first_section(format_code: &str) -> Section {
    const GENERAL: &str = "general";
    let (mut characters, mut section) = (format_code.chars(), Section::default());
    loop {
        let rest = characters.as_str();
        let is_general = rest.get(..GENERAL.len()).is_some_and(|word| word.eq_ignore_ascii_case(GENERAL));
        let text = if section.symbols.is_empty() { &mut section.prefix } else { &mut section.suffix };
        match if is_general { characters.nth(GENERAL.len() - 1).and(Some('#')) } else { characters.next() } {
            None | Some(';') => return section,
            Some('"') => text.extend(characters.by_ref().take_while(|&character| character != '"')),
            Some('\\') => text.extend(characters.next()),
            Some('[') => {
                section.is_irregular |= characters.as_str().starts_with(['<', '>', '=']);
                // `[$drums]` and `[$kg-409]` show their text.
                let content = String::from_iter(characters.by_ref().take_while(|&character| character != ']'));
                text.extend(content.strip_prefix('$').and_then(|rest| rest.split('-').next()));
            }
            Some('_' | '*') => _ = characters.next(),
            Some(character @ ('-' | ' ' | '1'..='9')) => text.push(character),
            Some(symbol) => {
                section.is_irregular |= !std::mem::take(&mut section.suffix).trim().is_empty();
                section.symbols.push(symbol.to_ascii_lowercase());
            }
        }
    }
}
