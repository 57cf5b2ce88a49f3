//! What a workbook's XML says about its display, and calamine does not report.

use std::{
    collections::HashSet,
    error::Error,
    io::{BufReader, Cursor},
    ops::RangeInclusive,
};

use quick_xml::{
    Reader, XmlVersion,
    events::{BytesStart, Event},
};
use zip::ZipArchive;

type Package<'a> = ZipArchive<Cursor<&'a [u8]>>;
type ReadResult<T> = Result<T, Box<dyn Error>>;

#[derive(Default)]
pub(crate) struct SheetDisplay {
    /// Whether the writer has marked the stored results of formulas as placeholders.
    pub is_uncalculated: bool,
    /// The 1-based numbers of the rows that are hidden or filtered out.
    pub hidden_lines: HashSet<u64>,
    /// The 1-based numbers of the hidden columns.
    pub hidden_columns: Vec<RangeInclusive<usize>>,
    /// Whether a part of a text is in strikethrough.
    pub has_struck_text: bool,
    /// Whether a conditional format strikes out cells. Its condition is not evaluated.
    pub has_strikethrough_rule: bool,
}

impl SheetDisplay {
    pub fn read(package: &mut Package, sheet_name: &str) -> ReadResult<Self> {
        let mut workbook_path = String::new();
        visit_elements(package, "_rels/.rels", |element| {
            if get_attribute(element, "Type")?.ends_with("/officeDocument") {
                workbook_path = resolve_path("", &get_attribute(element, "Target")?);
            }
            Ok(())
        })?;
        let (mut display, mut sheet_id, mut sheet_path) = (Self::default(), String::new(), String::new());
        visit_elements(package, &workbook_path, |element| {
            match element.local_name().into_inner() {
                "calcPr" => display.is_uncalculated = is_set(element, "fullCalcOnLoad")?,
                "sheet" if get_attribute(element, "name")? == sheet_name => sheet_id = get_attribute(element, "id")?,
                _ => {}
            }
            Ok(())
        })?;
        let (directory, file_name) = workbook_path.split_at(workbook_path.rfind('/').map_or(0, |index| index + 1));
        let (mut strings_path, mut styles_path) = (None, None);
        visit_elements(package, &format!("{directory}_rels/{file_name}.rels"), |element| {
            if get_attribute(element, "Id")? == sheet_id {
                sheet_path = resolve_path(directory, &get_attribute(element, "Target")?);
            } else if get_attribute(element, "Type")?.ends_with("/sharedStrings") {
                strings_path = Some(resolve_path(directory, &get_attribute(element, "Target")?));
            } else if get_attribute(element, "Type")?.ends_with("/styles") {
                styles_path = Some(resolve_path(directory, &get_attribute(element, "Target")?));
            }
            Ok(())
        })?;
        let mut list_struck = |path: Option<String>, name| {
            path.map_or(Ok(HashSet::new()), |path| list_struck_elements(package, &path, name))
        };
        display.has_struck_text = !list_struck(strings_path, "si")?.is_empty();
        let (struck_formats, mut line) = (list_struck(styles_path, "dxf")?, 0u64);
        visit_elements(package, &sheet_path, |element| {
            match element.local_name().into_inner() {
                "row" => {
                    line = get_attribute(element, "r")?.parse().unwrap_or(line.saturating_add(1));
                    display.hidden_lines.extend(is_set(element, "hidden")?.then_some(line));
                }
                "strike" => display.has_struck_text |= is_struck(element)?,
                "cfRule" => {
                    let index = get_attribute(element, "dxfId")?.parse();
                    display.has_strikethrough_rule |= index.is_ok_and(|index| struck_formats.contains(&index));
                }
                "col" if is_set(element, "hidden")? => {
                    let (first, last) = (get_attribute(element, "min")?, get_attribute(element, "max")?);
                    display.hidden_columns.push(first.parse()?..=last.parse()?);
                }
                _ => {}
            }
            Ok(())
        })?;
        Ok(display)
    }
}

/// Returns the indexes of those elements `name` of the part at `path`, such as shared strings, that have strikethrough.
fn list_struck_elements(package: &mut Package, path: &str, name: &str) -> ReadResult<HashSet<usize>> {
    let (mut indexes, mut element_count) = (HashSet::new(), 0usize);
    visit_elements(package, path, |element| {
        match element.local_name().into_inner() {
            "strike" if is_struck(element)? => indexes.extend(element_count.checked_sub(1)),
            other_name => element_count += usize::from(other_name == name),
        }
        Ok(())
    })?;
    Ok(indexes)
}

fn is_struck(element: &BytesStart) -> ReadResult<bool> {
    Ok(!matches!(get_attribute(element, "val")?.as_str(), "0" | "false"))
}

fn resolve_path(directory: &str, target: &str) -> String {
    target.strip_prefix('/').map_or_else(|| format!("{directory}{target}"), str::to_owned)
}

/// Calls `visit` for each element of the part at `path`. The names of parts are not case-sensitive.
fn visit_elements(
    package: &mut Package,
    path: &str,
    mut visit: impl FnMut(&BytesStart) -> ReadResult<()>,
) -> ReadResult<()> {
    let has_path = |&index: &usize| {
        package.name_for_index(index).is_some_and(|name| name.is_ok_and(|name| name.eq_ignore_ascii_case(path)))
    };
    let index = (0..package.len()).find(has_path).ok_or_else(|| format!("it lacks the part {path:?}"))?;
    let (mut reader, mut buffer) = (Reader::from_reader(BufReader::new(package.by_index(index)?)), Vec::new());
    loop {
        buffer.clear();
        match reader.read_event_into(&mut buffer)? {
            Event::Eof => return Ok(()),
            Event::Start(element) | Event::Empty(element) => visit(&element)?,
            _ => {}
        }
    }
}

/// Returns the value of the attribute `name` in any namespace, or the empty string.
fn get_attribute(element: &BytesStart, name: &str) -> ReadResult<String> {
    for attribute in element.attributes() {
        let attribute = attribute?;
        if attribute.key.local_name().into_inner() == name {
            return Ok(attribute.normalized_value(XmlVersion::Implicit1_0)?.into_owned());
        }
    }
    Ok(String::new())
}

fn is_set(element: &BytesStart, name: &str) -> ReadResult<bool> {
    Ok(matches!(get_attribute(element, name)?.as_str(), "1" | "true"))
}
