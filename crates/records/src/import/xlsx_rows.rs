//! The rows of a workbook's first sheet.

use std::io::Cursor;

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
    let (mut rows, mut cell_count) = (Vec::<Row>::new(), 0);
    while let Some(cell) = reader.next_cell_with_formula().map_err(wrap_error)? {
        let (line, cell_index) = (u64::from(cell.pos.0) + 1, cell.pos.1 as usize);
        let text = match &cell.value {
            // Libraries write formulas without their results. Such a cell is not blank.
            DataRef::Empty if cell.formula.is_some() => "#UNCALCULATED!".to_owned(),
            DataRef::Empty => continue,
            value => format_value(value),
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

fn wrap_error(cause: impl ToString) -> ImportError {
    ImportError::InvalidWorkbook(cause.to_string())
}
