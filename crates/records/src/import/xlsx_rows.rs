//! The rows of a workbook's first sheet.

use std::{collections::HashMap, io::Cursor};

use calamine::{Data, DataRef, Reader, SheetVisible, Xlsx};
use zip::ZipArchive;

use super::{
    messages::{ImportError, MAX_FILE_BYTES, Messages},
    row::Row,
};

/// Bounds the memory of a sparse sheet, whose blank cells take no space in the file.
const MAX_CELL_COUNT: usize = MAX_FILE_BYTES / 8;

pub(super) fn is_workbook(bytes: &[u8]) -> bool {
    bytes.starts_with(b"PK\x03\x04")
}

/// Returns the rows of the first visible sheet that have a non-blank cell, and adds a notice for each other sheet.
pub(super) fn read_rows(bytes: &[u8], messages: &mut Messages) -> Result<Vec<Row>, ImportError> {
    let mut archive = ZipArchive::new(Cursor::new(bytes)).map_err(wrap_error)?;
    let sizes = (0..archive.len()).filter_map(|index| Some(u128::from(archive.by_index_raw(index).ok()?.size())));
    if sizes.sum::<u128>() > MAX_FILE_BYTES as u128 {
        return Err(ImportError::TooLarge);
    }
    let mut workbook = Xlsx::new(Cursor::new(bytes)).map_err(wrap_error)?;
    let sheets = workbook.sheets_metadata().to_vec();
    let first_sheet = sheets.iter().find(|sheet| sheet.visible == SheetVisible::Visible);
    let name = &first_sheet.ok_or_else(|| wrap_error("it has no visible sheet"))?.name;
    for sheet in sheets.iter().filter(|sheet| sheet.name != *name) {
        messages.add_notice(1, format!("ignored sheet {:?}: only the first sheet, {name:?}, is read", sheet.name));
    }
    let mut reader = workbook.worksheet_cells_reader(name).map_err(wrap_error)?;
    let formats: Vec<_> = reader
        .styles()
        .iter()
        .map(|style| style.number_format.as_ref().and_then(|format| CellFormat::parse(&format.format_code)))
        .collect();
    let mut formats_by_position = HashMap::new();
    let has_formats = formats.iter().any(Option::is_some);
    while has_formats && let Some((row, column, style_id)) = reader.next_style_id().map_err(wrap_error)? {
        formats_by_position.extend(formats[style_id].as_ref().map(|format| ((row, column), format)));
    }
    drop(reader);
    let mut reader = workbook.worksheet_cells_reader(name).map_err(wrap_error)?;
    let (mut rows, mut cell_count) = (Vec::<Row>::new(), 0);
    while let Some(cell) = reader.next_cell_with_formula().map_err(wrap_error)? {
        let (line, cell_index) = (u64::from(cell.pos.0) + 1, cell.pos.1 as usize);
        let text = match &cell.value {
            // Libraries write formulas without their results. Such a cell is not blank.
            DataRef::Empty if cell.formula.is_some() => "#UNCALCULATED!".to_owned(),
            DataRef::Empty => continue,
            value => {
                formats_by_position.get(&cell.pos).map_or_else(|| format_value(value), |format| format.apply_to(value))
            }
        };
        if rows.last().is_none_or(|row| row.line < line) {
            rows.push(Row { line, ..Row::default() });
        }
        let row = rows.last_mut().filter(|row| row.line == line && row.record.len() <= cell_index);
        let row = row.ok_or_else(|| wrap_error(format!("the cells of row {line} are out of order")))?;
        cell_count += cell_index + 1 - row.record.len();
        if cell_count > MAX_CELL_COUNT {
            return Err(ImportError::TooLarge);
        }
        row.record.extend(std::iter::repeat_n("", cell_index - row.record.len()).chain([text.as_str()]));
        if matches!(cell.value, DataRef::Float(_)) {
            row.number_indexes.push(cell_index);
        }
    }
    rows.retain(|row| row.values().next().is_some());
    Ok(rows)
}

fn format_value(value: &DataRef) -> String {
    match value {
        // A spreadsheet shows 15 significant digits, so the result of 0.1 + 0.2 is 0.3.
        DataRef::Float(number) if number.fract() != 0.0 => {
            format!("{number:.14e}").parse::<f64>().unwrap_or(*number).to_string()
        }
        DataRef::DateTime(time) => time.as_datetime().map_or_else(|| time.to_string(), |time| time.to_string()),
        value => Data::from(value.clone()).to_string(),
    }
}

/// A number format that gives a value another meaning. Formats that only round or group digits do not.
enum CellFormat {
    /// Such as `mmm-yy`. A spreadsheet stores a typed `07/2027` as the first day of that month.
    Month,
    /// Such as `00000` or `"SV-"0000`. `None` stands for a digit.
    Code(Vec<Option<char>>),
    /// Such as `0.0 "kg"`.
    Unit(String),
}

impl CellFormat {
    fn parse(format_code: &str) -> Option<Self> {
        let (mut characters, mut symbols, mut template) = (format_code.chars(), String::new(), Vec::new());
        while let Some(character) = characters.next().filter(|&character| character != ';') {
            match character {
                '"' => template.extend(characters.by_ref().take_while(|&character| character != '"').map(Some)),
                '\\' => template.push(characters.next()),
                '-' | ' ' => template.push(Some(character)),
                '[' => _ = characters.find(|&character| character == ']'),
                '_' | '*' => _ = characters.next(),
                '0' => template.push(None),
                _ => symbols.push(character.to_ascii_lowercase()),
            }
        }
        if symbols.contains(['y', 'd', 'h']) {
            return (symbols.contains('m') && !symbols.contains(['d', 'h'])).then_some(Self::Month);
        }
        let suffix: String = template.rsplit(Option::is_none).next()?.iter().flatten().collect();
        if suffix.contains(char::is_alphabetic) {
            return Some(Self::Unit(suffix));
        }
        (symbols.is_empty() && template.len() > 1).then_some(Self::Code(template))
    }

    fn apply_to(&self, value: &DataRef) -> String {
        let mut text = format_value(value);
        match (self, value) {
            (Self::Month, DataRef::DateTime(_)) => text.strip_suffix("-01 00:00:00").unwrap_or(&text).to_owned(),
            (Self::Unit(unit), DataRef::Float(_)) => text + unit,
            (Self::Code(template), DataRef::Float(_)) if text.bytes().all(|byte| byte.is_ascii_digit()) => {
                let first_digit_index = template.iter().position(Option::is_none).unwrap_or_default();
                let mut characters: Vec<_> =
                    template.iter().rev().map(|literal| literal.or_else(|| text.pop()).unwrap_or('0')).collect();
                characters.reverse();
                characters.splice(first_digit_index..first_digit_index, text.chars());
                characters.into_iter().collect()
            }
            _ => text,
        }
    }
}

fn wrap_error(cause: impl ToString) -> ImportError {
    ImportError::InvalidWorkbook(cause.to_string())
}
