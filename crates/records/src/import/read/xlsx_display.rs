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
    /// The line and the index of each cell whose text has a part in strikethrough.
    pub struck_cells: HashSet<(u64, usize)>,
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
        let (struck_strings, struck_formats) = (list_struck(strings_path, "si")?, list_struck(styles_path, "dxf")?);
        // `cell` has the position of the open cell, and whether its value is the index of a shared string.
        let (mut line, mut next_index, mut cell) = (0u64, 0, None);
        visit_events(package, &sheet_path, |event| {
            let element = match event {
                Event::Start(element) | Event::Empty(element) => element,
                Event::Text(text) => {
                    if let Some((position, true)) = cell
                        && text.trim().parse().is_ok_and(|index| struck_strings.contains(&index))
                    {
                        display.struck_cells.insert(position);
                    }
                    return Ok(());
                }
                Event::End(element) if element.local_name().into_inner() == "sheetData" => {
                    cell = None;
                    return Ok(());
                }
                _ => return Ok(()),
            };
            match element.local_name().into_inner() {
                "row" => {
                    (line, next_index) = (get_attribute(element, "r")?.parse().unwrap_or(line.saturating_add(1)), 0);
                    display.hidden_lines.extend(is_set(element, "hidden")?.then_some(line));
                }
                "c" => {
                    let cell_index = parse_cell_index(&get_attribute(element, "r")?).unwrap_or(next_index);
                    cell =
                        Some(((line, cell_index), !struck_strings.is_empty() && get_attribute(element, "t")? == "s"));
                    next_index = cell_index.saturating_add(1);
                }
                "strike" if is_struck(element)? => match cell {
                    Some((position, _)) => _ = display.struck_cells.insert(position),
                    // An extension after the cells has its conditional formats inline.
                    None => display.has_strikethrough_rule = true,
                },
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

/// Returns the 0-based index of the column in a `reference` such as `AB12`.
fn parse_cell_index(reference: &str) -> Option<usize> {
    let mut letters = reference.bytes().take_while(u8::is_ascii_alphabetic);
    let append_letter = |number: usize, letter: u8| {
        number.checked_mul(26)?.checked_add(usize::from(letter.to_ascii_uppercase() - b'A') + 1)
    };
    letters.try_fold(0, append_letter)?.checked_sub(1)
}

fn resolve_path(directory: &str, target: &str) -> String {
    target.strip_prefix('/').map_or_else(|| format!("{directory}{target}"), str::to_owned)
}

/// Calls `visit` for each element of the part at `path`.
fn visit_elements(
    package: &mut Package,
    path: &str,
    mut visit: impl FnMut(&BytesStart) -> ReadResult<()>,
) -> ReadResult<()> {
    visit_events(package, path, |event| match event {
        Event::Start(element) | Event::Empty(element) => visit(element),
        _ => Ok(()),
    })
}

/// Calls `visit` for each event of the part at `path`. The names of parts are not case-sensitive.
fn visit_events(package: &mut Package, path: &str, mut visit: impl FnMut(&Event) -> ReadResult<()>) -> ReadResult<()> {
    let has_path = |&index: &usize| {
        package.name_for_index(index).is_some_and(|name| name.is_ok_and(|name| name.eq_ignore_ascii_case(path)))
    };
    let index = (0..package.len()).find(has_path).ok_or_else(|| format!("it lacks the part {path:?}"))?;
    let (mut reader, mut buffer) = (Reader::from_reader(BufReader::new(package.by_index(index)?)), Vec::new());
    loop {
        buffer.clear();
        match reader.read_event_into(&mut buffer)? {
            Event::Eof => return Ok(()),
            event => visit(&event)?,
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
