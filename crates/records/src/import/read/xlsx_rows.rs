//! The rows of a workbook's first sheet.

use std::{collections::HashMap, io::Cursor};

use calamine::{DataRef, Dimensions, Reader, SheetVisible, Xlsx};
use zip::ZipArchive;

use super::{
    cell_format::{CellFormat, format_value},
    row::{CellDisplay, Row},
    xlsx_display::SheetDisplay,
};
use crate::import::messages::{ImportError, MAX_FILE_BYTES, Messages};

/// Bounds the memory of a sparse sheet, whose blank cells take no space in the file.
const MAX_CELL_COUNT: usize = MAX_FILE_BYTES / 8;

pub(crate) fn is_workbook(bytes: &[u8]) -> bool {
    bytes.starts_with(b"PK\x03\x04")
}

/// Returns the rows of the first visible sheet that have a non-blank cell, and adds a notice for each other sheet.
pub(crate) fn read_rows(bytes: &[u8], messages: &mut Messages) -> Result<Vec<Row>, ImportError> {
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
    let mut sheet_display = SheetDisplay::read(&mut archive, name).map_err(wrap_error)?;
    let merged_ranges = workbook.merge_cells_by_sheet_name(name).map_err(wrap_error)?;
    let mut reader = workbook.worksheet_cells_reader(name).map_err(wrap_error)?;
    let formats: Vec<_> = reader
        .styles()
        .iter()
        .map(|style| style.number_format.as_ref().and_then(|format| CellFormat::parse(&format.format_code)))
        .collect();
    let mut formats_by_position = HashMap::new();
    let struck_flags =
        Vec::from_iter(reader.styles().iter().map(|style| style.font.as_ref().is_some_and(|font| font.strikethrough)));
    let has_formats = formats.iter().any(Option::is_some) || struck_flags.contains(&true);
    while has_formats && let Some((row, column, style_id)) = reader.next_style_id().map_err(wrap_error)? {
        formats_by_position.extend(formats[style_id].as_ref().map(|format| ((row, column), format)));
        sheet_display.struck_cells.extend(struck_flags[style_id].then_some((u64::from(row) + 1, column as usize)));
    }
    drop(reader);
    let mut reader = workbook.worksheet_cells_reader(name).map_err(wrap_error)?;
    let (mut rows, mut cell_count) = (Vec::<Row>::new(), 0);
    while let Some(cell) = reader.next_cell_with_formula().map_err(wrap_error)? {
        let (line, cell_index) = (u64::from(cell.pos.0) + 1, cell.pos.1 as usize);
        // Libraries write formulas without their results, or with 0 in their place. Such a cell is not blank.
        let is_placeholder = sheet_display.is_uncalculated && cell.value == DataRef::Float(0.0);
        let (text, display) = match (&cell.value, formats_by_position.get(&cell.pos)) {
            (value, _) if cell.formula.is_some() && (is_placeholder || *value == DataRef::Empty) => {
                ("#UNCALCULATED!".to_owned(), Some(CellDisplay::Uncalculated))
            }
            (DataRef::Empty, _) => continue,
            (value, None) => (format_value(value), None),
            (value, Some(format)) => match format.apply_to(value) {
                Some(text) => (text, format.find_conversion(value)),
                None => (format_value(value), Some(CellDisplay::UnsupportedFormat)),
            },
        };
        if rows.last().is_none_or(|row| row.line < line) {
            rows.push(Row {
                line,
                is_hidden: sheet_display.hidden_lines.contains(&line),
                may_be_struck: sheet_display.has_strikethrough_rule,
                ..Row::default()
            });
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
        if matches!(cell.value, DataRef::DateTime(_) | DataRef::DateTimeIso(_)) {
            row.date_indexes.push(cell_index);
        }
        let is_hidden = sheet_display.hidden_columns.iter().any(|numbers| numbers.contains(&(cell_index + 1)));
        let displays = display.into_iter().chain(is_hidden.then_some(CellDisplay::HiddenColumn));
        let displays =
            displays.chain(sheet_display.struck_cells.contains(&(line, cell_index)).then_some(CellDisplay::Struck));
        row.displays.extend(displays.map(|display| (cell_index, display)));
    }
    for range in merged_ranges {
        mark_merged_cells(&mut rows, range, &mut cell_count)?;
    }
    rows.retain(|row| row.values().next().is_some());
    Ok(rows)
}

/// Marks the cells of `range` but its first. It also clears them: LibreOffice keeps their values, and shows none.
fn mark_merged_cells(rows: &mut [Row], range: Dimensions, cell_count: &mut usize) -> Result<(), ImportError> {
    let [first_line, last_line] = [range.start.0, range.end.0].map(|row_index| u64::from(row_index) + 1);
    let (first_index, last_index) = (range.start.1 as usize, range.end.1 as usize);
    let start_index = rows.partition_point(|row| row.line < first_line);
    let has_value =
        rows.get(start_index).is_some_and(|row| row.line == first_line && row.get_value(first_index).is_some());
    for row in rows[start_index..].iter_mut().take_while(|row| row.line <= last_line) {
        *cell_count += row.record.len().max(first_index + 1);
        if *cell_count > MAX_CELL_COUNT {
            return Err(ImportError::TooLarge);
        }
        let hidden_indexes = first_index + usize::from(row.line == first_line)..=last_index;
        let cells = row.record.iter().enumerate();
        row.record = cells.map(|(index, text)| if hidden_indexes.contains(&index) { "" } else { text }).collect();
        row.number_indexes.retain(|index| !hidden_indexes.contains(index));
        row.displays
            .retain(|(index, display)| !hidden_indexes.contains(index) || *display == CellDisplay::HiddenColumn);
        row.displays.extend((row.line > first_line).then_some((first_index, CellDisplay::Merged(first_line))));
        let is_wide = has_value && last_index > first_index;
        row.displays.extend(is_wide.then_some((first_index, CellDisplay::MergedAcross(last_index))));
    }
    Ok(())
}

fn wrap_error(cause: impl ToString) -> ImportError {
    ImportError::InvalidWorkbook(cause.to_string())
}
