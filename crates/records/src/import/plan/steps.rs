//! Turns the new rows and the corrections of a file into entries with unused ids.

use slotledger_ledger::{Catalog, Date, EntryKind, EntryRequest, LineRequest};

use super::{
    claims::RowLine,
    line::Line,
    sheets::Scope,
    source::RowSource,
    submission::{describe_request, get_request_date},
};
use crate::import::map::identity::ImportedEntry;

/// The most bins of a count that its source has room for.
const MAX_SOURCE_BIN_COUNT: usize = 8;

/// An entry to submit.
#[derive(Clone, Debug)]
pub struct Step {
    /// The line of its row, or `None` if it reverses the entry of a changed or removed row.
    pub line: Option<u64>,
    /// An id that the node does not have.
    pub id: String,
    /// The content, without what relates it to counts.
    pub request: EntryRequest,
    /// What the node records beside it.
    pub source: RowSource,
}

impl Step {
    /// Returns the date of the event, if its row states one.
    pub fn get_date(&self) -> Option<Date> {
        self.source.date
    }

    /// Returns text such as `line 4`.
    pub fn describe(&self) -> String {
        match (self.line, self.request.target_sequence) {
            (Some(line), _) => format!("line {line}"),
            (None, sequence) => format!("the reversal of entry {}", sequence.unwrap_or_default()),
        }
    }

    /// Returns text such as `line 4 (receive, 40 l of diesel)`.
    pub fn describe_entry(&self, catalog: &Catalog) -> String {
        format!("{} ({})", self.describe(), describe_request(&self.request, catalog))
    }

    /// Returns whether `request` may be of the same row, before or after its ration period ended.
    pub fn may_be_request(&self, request: &EntryRequest) -> bool {
        let [lines, other_lines] = [&self.request, request].map(|request| Line::split_request(request, None));
        let other_date = get_request_date(request);
        self.get_date().zip(other_date).is_none_or(|(date, other_date)| date == other_date)
            && lines
                .iter()
                .zip(&other_lines)
                .all(|(line, other)| line.has_same_fields(other) && line.quantity == other.quantity)
    }
}

impl Scope<'_> {
    /// Returns the part of a source that names the file.
    pub fn create_file_source(&self) -> RowSource {
        let (name, label) = (self.name.hash.clone(), Some(self.name.label.clone()));
        let (file, columns) = (self.file.hash.clone(), Some(self.file.column_hash.clone()));
        RowSource { file, name, label, columns, ..RowSource::default() }
    }

    pub fn create_row_source(&self, entry: &ImportedEntry) -> RowSource {
        let stocked_bins = entry.bins.iter().filter(|(_, is_stocked)| *is_stocked).map(|(hash, _)| *hash);
        RowSource {
            row: entry.identity.is_derived().then(|| entry.identity.cell_hash.clone()),
            uuid: entry.identity.uuid_hash.clone(),
            date: entry.date,
            time: entry.time,
            end_time: entry.end_time,
            bins: stocked_bins.take(MAX_SOURCE_BIN_COUNT).collect(),
            has_read_supplier: entry.request.kind == EntryKind::Receive,
            is_derived: entry.identity.is_derived(),
            ..self.create_file_source()
        }
    }

    /// A node keeps the first result of each id, so another attempt needs another id.
    fn find_free_id(&self, id: &str) -> String {
        let mut ids = [id.to_owned()].into_iter().chain((1..).map(|attempt| format!("{id}~{attempt}")));
        ids.find(|id| !self.used_ids.contains(id.as_str())).expect("the number of used ids is finite")
    }

    /// Returns the steps for `rows`, which are the new lines in file order. The cells of a tally row form one basket.
    pub fn create_row_steps(&self, rows: &[&RowLine]) -> Vec<Step> {
        let is_same_entry = |left: &&RowLine, right: &&RowLine| {
            std::ptr::eq(left.entry, right.entry)
                || left.entry.line == right.entry.line && left.line.kind == EntryKind::Issue
        };
        rows.chunk_by(is_same_entry).map(|rows| self.create_row_step(rows)).collect()
    }

    fn create_row_step(&self, rows: &[&RowLine]) -> Step {
        let entry = rows[0].entry;
        let (mut request, mut source) = (entry.request.clone(), self.create_row_source(entry));
        source.has_cells = rows.iter().any(|row| !std::ptr::eq(row.entry, entry));
        if source.has_cells {
            let kind = if request.kind == EntryKind::Issue { EntryKind::Basket } else { request.kind };
            request = EntryRequest { kind, item: None, quantity: None, lot: None, ..request };
        }
        if source.has_cells || request.lines.is_some() {
            request.lines = Some(rows.iter().filter_map(|row| convert_line(&row.line)).collect());
        }
        let row_id = entry.get_submission_id();
        let id = self.find_free_id(&row_id);
        source.id = (id != row_id).then_some(row_id);
        Step { line: Some(entry.line), id, request, source }
    }

    pub fn create_reversal(&self, sequence: u64) -> Step {
        Step {
            line: None,
            id: self.find_free_id(&format!("reverse/{sequence}/{}", self.file.hash)),
            request: EntryRequest { target_sequence: Some(sequence), ..EntryRequest::new(EntryKind::Reverse) },
            source: RowSource { is_correction: true, ..self.create_file_source() },
        }
    }
}

fn convert_line(line: &Line) -> Option<LineRequest> {
    Some(LineRequest { item: line.item.to_owned(), quantity: line.quantity?.clone(), lot: line.lot.cloned() })
}

/// Returns the request of `line` alone.
pub(super) fn extract_line(line: &Line) -> EntryRequest {
    let lines = line.request.lines.as_ref().map(|_| convert_line(line).into_iter().collect());
    EntryRequest { lines, ..line.request.clone() }
}
