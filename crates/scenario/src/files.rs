//! Reading and writing CSV and text files, with the path in every error.

use std::fs;
use std::path::Path;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::FileError;

/// A row of a CSV file.
pub(crate) trait CsvRow: Serialize + DeserializeOwned {
    /// The header, in the order of the serialized fields.
    const COLUMNS: &[&str];
}

/// Reads every row and passes it to `validate`. Errors name the line.
pub(crate) fn read_csv<Row: CsvRow>(
    path: &Path,
    mut validate: impl FnMut(&Row) -> Result<(), String>,
) -> Result<Vec<Row>, FileError> {
    let to_error = |error: csv::Error| FileError::new(path, error);
    let mut reader = csv::ReaderBuilder::new().trim(csv::Trim::All).from_path(path).map_err(to_error)?;
    let header = reader.headers().map_err(to_error)?.clone();
    if let Some(column) = Row::COLUMNS.iter().find(|&&column| !header.iter().any(|name| name == column)) {
        return Err(FileError::new(path, format!("column {column} is missing; expected {}", Row::COLUMNS.join(","))));
    }
    let mut rows = Vec::new();
    for record in reader.records() {
        let record = record.map_err(to_error)?;
        let row = record.deserialize(Some(&header)).map_err(to_error)?;
        let line = record.position().map_or(0, csv::Position::line);
        validate(&row).map_err(|cause| FileError::new(path, format!("line {line}: {cause}")))?;
        rows.push(row);
    }
    Ok(rows)
}

/// Writes the header, even without rows, and then the rows.
pub(crate) fn write_csv<Row: CsvRow>(path: &Path, rows: &[Row]) -> Result<(), FileError> {
    let write_rows = || -> csv::Result<()> {
        let mut writer = csv::WriterBuilder::new().has_headers(false).from_path(path)?;
        writer.write_record(Row::COLUMNS)?;
        rows.iter().try_for_each(|row| writer.serialize(row))?;
        Ok(writer.flush()?)
    };
    write_rows().map_err(|error| FileError::new(path, error))
}

pub(crate) fn read_text(path: &Path) -> Result<String, FileError> {
    fs::read_to_string(path).map_err(|error| FileError::new(path, error))
}

pub(crate) fn write_text(path: &Path, text: &str) -> Result<(), FileError> {
    fs::write(path, text).map_err(|error| FileError::new(path, error))
}

pub(crate) fn read_json<Value: DeserializeOwned>(path: &Path) -> Result<Value, FileError> {
    serde_json::from_str(&read_text(path)?).map_err(|error| FileError::new(path, error))
}

pub(crate) fn write_json(path: &Path, value: &impl Serialize) -> Result<(), FileError> {
    let text = serde_json::to_string_pretty(value).map_err(|error| FileError::new(path, error))?;
    write_text(path, &(text + "\n"))
}

pub(crate) fn create_directory(path: &Path) -> Result<(), FileError> {
    fs::create_dir_all(path).map_err(|error| FileError::new(path, error))
}
