//! The ids by which a later import recognizes a row. See `journal/import-ids-and-ambiguity.md`.

use std::collections::HashMap;

use serde::Serialize;
use slotledger_ledger::{Date, EntryKind, EntryRequest, Item, Quantity};

use super::{
    columns::Column,
    date::TimeOfDay,
    documents::{DocumentHashes, DocumentNumbers},
    entries::take_lines,
    header::{Header, Layout},
    options::{DepotState, ImportOptions},
    row::Row,
    row_dates::UnstatedDate,
    source::{FileName, RowSource, hash_bytes, shorten_hash},
    submission::Submission,
    table::Table,
    units::normalize_unit,
    words::normalize_key,
};

/// The most bins of a count that its source has room for.
const MAX_SOURCE_BIN_COUNT: usize = 8;
const KOBO_ID_PREFIX: &str = "kobo/";
const KOBO_UUID_PREFIX: &str = "uuid:";
/// Stands for the date in the id of a row that has none.
const NO_DATE: &str = "undated";

/// An entry that was read from a file. It serializes as the body of `POST /v1/entries`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ImportedEntry {
    /// The line on which the entry's first row starts.
    #[serde(skip)]
    pub line: u64,
    /// The idempotency key.
    pub id: String,
    /// The entry.
    #[serde(flatten)]
    pub request: EntryRequest,
    /// The date of the event.
    #[serde(skip)]
    pub date: Option<Date>,
    /// The time of day of the event.
    #[serde(skip)]
    pub(super) time: Option<TimeOfDay>,
    /// Empty if there is a `date`.
    #[serde(skip)]
    pub(super) unstated_date: UnstatedDate,
    /// The date as written, if an offset from UTC makes `date` another one. Release 0.2.0 took it for the event's.
    #[serde(skip)]
    pub(super) local_date: Option<Date>,
    /// The place of counted goods in the depot.
    #[serde(skip)]
    pub(super) bin: Option<String>,
    /// [`RowSource::bins`].
    #[serde(skip)]
    pub(super) bin_hashes: Vec<u16>,
    /// The hashes of the bins that a count found empty.
    #[serde(skip)]
    pub(super) empty_bin_hashes: Vec<u16>,
    /// Whether the file itself says that the goods were handed over on paper, whenever and however it is imported.
    #[serde(skip)]
    pub(super) is_on_paper: bool,
    /// The error for a row whose waybill the node does not list. It counts only if the row is not booked yet.
    #[serde(skip)]
    pub(super) waybill_error: Option<String>,
    #[serde(skip)]
    pub(super) identity: Identity,
}

/// What identifies an entry beside its id.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Identity {
    /// The ids that the same event has in another export, or had in version 0.1.0.
    pub aliases: Vec<String>,
    /// The prefix of ids that may belong to the same event, although the file cannot tell.
    pub incomparable_prefix: Option<&'static str>,
    /// If the id is derived from the content, as `row-HASH/DATE/OCCURRENCE`: the hash of the file, which is appended.
    pub file_hash: Option<String>,
    /// Whether the id is the reference of a waybill, because the file has no ids.
    pub is_reference: bool,
    /// [`RowSource::content`].
    pub content_hash: String,
    /// The hash of all cells of the entry's first row.
    pub cell_hash: String,
    /// The quantity's number, if it is in another unit than the item's own.
    pub unit_count: Option<u64>,
    /// For each row of a count, its base units and its `unit_count`. Release 0.1.0 booked each row as a count of its own.
    pub count_figures: Vec<[Option<u64>; 2]>,
    /// [`RowSource::document`] and [`RowSource::document_stem`].
    pub document: DocumentHashes,
    /// [`RowSource::uuid`].
    pub uuid_hash: Option<String>,
}

impl Identity {
    /// Returns whether the file gives the entry no id.
    pub fn is_derived(&self) -> bool {
        self.file_hash.is_some() || self.is_reference
    }
}

/// What a file tells about earlier entries beside its rows' content.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FileIdentity {
    /// [`RowSource::file`].
    pub(super) hash: String,
    pub(super) name: FileName,
    /// [`RowSource::columns`].
    pub(super) column_hash: String,
    /// The hash of the titles above and under the rows, and of the columns' names.
    pub(super) title_hash: String,
    pub(super) header_line: u64,
    /// The items of a tally sheet's columns, in lower case.
    tally_items: Vec<String>,
    pub(super) has_confirmation: bool,
    /// By each id and alias of a row, even of one that books nothing: its line, and whether it is cancelled.
    pub(super) rows_by_id: HashMap<String, (u64, bool)>,
    /// The prefix of the ids, if they are the entries' numbers.
    pub(super) number_prefix: Option<String>,
    /// The entries that the rows with a void status would be.
    pub(super) cancelled_entries: Vec<ImportedEntry>,
}

impl FileIdentity {
    pub(super) fn new(Table { header, title_rows, later_title_rows, rows, file_hash, .. }: &Table) -> Self {
        let footers = later_title_rows.iter().filter(|title| rows.last().is_none_or(|row| row.line <= title.line));
        let titles = String::from_iter(title_rows.iter().chain(footers).map(Row::format_key));
        let name = FileName::new(&header.options.file_stem);
        let column_names = Vec::from_iter(header.cells.iter().map(|cell| normalize_key(&cell.name)));
        Self {
            hash: shorten_hash(*file_hash) + &name.suffix,
            name,
            column_hash: hash_bytes(column_names.concat().as_bytes()),
            title_hash: hash_bytes((column_names.concat() + &titles).as_bytes()),
            header_line: header.line,
            tally_items: header.item_columns().map(|(_, code)| code.to_ascii_lowercase()).collect(),
            ..Self::default()
        }
    }

    /// Returns the part of a source that names the file.
    pub(super) fn create_source(&self) -> RowSource {
        RowSource { file: self.hash.clone(), name: Some(self.name.base_hash.clone()), ..RowSource::default() }
    }

    /// Returns the line of the row whose id `submission` has, and whether that row is cancelled. The line is the
    /// header's for a number that the file no longer reaches.
    pub(super) fn find_row(&self, submission: &Submission) -> Option<(u64, bool)> {
        let id = submission.id.trim_end_matches('~');
        // The cells of a tally row and the lines of a confirmation have the row's id, followed by their item.
        let is_confirmation = self.has_confirmation && submission.request.kind == EntryKind::Confirm;
        let item_index = (submission.request.item.as_ref().map(|item| item.to_ascii_lowercase()))
            .filter(|item| is_confirmation || self.tally_items.contains(item))
            .and_then(|item| id.to_ascii_lowercase().rfind(&format!("/{item}")));
        let number = self.number_prefix.as_ref().and_then(|prefix| id.strip_prefix(prefix)?.parse::<u32>().ok());
        let row = self.rows_by_id.get(id).or_else(|| self.rows_by_id.get(&id[..item_index?]));
        row.copied().or(number.map(|_| (self.header_line, false)))
    }
}

impl ImportedEntry {
    pub(super) fn new(line: u64, request: EntryRequest, date: Option<Date>, bin: Option<String>) -> Self {
        Self {
            line,
            id: String::new(),
            request,
            date,
            time: None,
            unstated_date: UnstatedDate::default(),
            local_date: None,
            bin,
            bin_hashes: Vec::new(),
            empty_bin_hashes: Vec::new(),
            is_on_paper: false,
            waybill_error: None,
            identity: Identity::default(),
        }
    }

    /// Returns the earliest date on which the event may have taken place, if the file gives any.
    pub(super) fn get_earliest_date(&self) -> Option<Date> {
        self.date.or(self.unstated_date.possible_date).or(self.unstated_date.hint_date)
    }

    /// Returns whether the entry's date differs from one that `earlier` states.
    pub(super) fn has_other_date(&self, earlier: &Submission) -> bool {
        let is_released = earlier.source.as_ref().is_none_or(|source| source.name.is_none());
        let dates = self.date.zip(earlier.get_stated_date());
        dates.is_some_and(|(date, stated)| date != stated && !(is_released && self.local_date == Some(stated)))
    }

    /// Returns whether the entry and the row of `earlier` differ in a date that neither states. That shows another sheet,
    /// but no correction.
    pub(super) fn has_other_date_key(&self, earlier: &Submission) -> bool {
        earlier.source.as_ref().is_some_and(|source| self.unstated_date.keys.contradict(&source.date_keys))
    }

    /// Returns whether the entry is an issue of an earlier ration period, and `earlier` an imported one of the present one.
    pub(super) fn is_charged_later(&self, earlier: &Submission, depot: Option<&DepotState>) -> bool {
        let items = self.request.item.iter().chain(self.request.lines.iter().flatten().map(|line| &line.item));
        let period_start = items.filter_map(|item| Some(depot?.ration_periods.get(item)?.start)).max();
        let date = self.date.max(self.local_date.filter(|_| earlier.get_stated_date() == self.local_date));
        earlier.source.as_ref().is_some_and(|source| !source.is_first_release())
            && self.request.household.is_some()
            && earlier.request.issued_on.is_none()
            && date.zip(period_start).is_some_and(|(date, start)| date < start && start <= earlier.submitted_on)
    }

    /// Returns whether the entry is a row of a tally sheet or a late issue, whose goods are gone whatever the allowance.
    pub(super) fn is_paper_issue(&self) -> bool {
        self.is_on_paper || self.request.kind == EntryKind::LateIssue
    }

    /// Returns whether `request` may be this entry, before or after its ration period ended.
    pub fn may_be_request(&self, request: &EntryRequest) -> bool {
        let is_same_date = self.date.zip(request.issued_on).is_none_or(|(date, issued_on)| date == issued_on);
        is_same_date && normalize_request(&self.request) == normalize_request(request)
    }

    /// Returns the source of this row of `file`, without its relation to other files.
    pub(super) fn create_source(&self, file: &FileIdentity) -> RowSource {
        RowSource {
            content: Some(self.identity.content_hash.clone()),
            columns: self.identity.file_hash.as_ref().map(|_| file.column_hash.clone()),
            uuid: self.identity.uuid_hash.clone(),
            document: self.identity.document.number.clone(),
            document_stem: self.identity.document.stem.clone(),
            date: self.date,
            time: self.time,
            bins: self.bin_hashes.iter().copied().take(MAX_SOURCE_BIN_COUNT).collect(),
            possible_date: self.unstated_date.possible_date,
            hint_date: self.unstated_date.hint_date,
            date_keys: self.unstated_date.keys.clone(),
            latest_date: self.unstated_date.latest_date,
            is_derived: self.identity.is_derived(),
            ..file.create_source()
        }
    }

    /// Returns the id under which the entry is submitted.
    pub fn get_submission_id(&self) -> String {
        self.identity.file_hash.as_ref().map_or_else(|| self.id.clone(), |hash| format!("{}/{hash}", self.id))
    }
}

/// The ids of one row.
#[derive(Default)]
pub(super) struct RowIds {
    /// The row's id, if it has one, followed by its aliases.
    pub ids: Vec<String>,
    /// The alias that all copies of a KoboToolbox upload share.
    pub uuid: Option<String>,
    incomparable_prefix: Option<&'static str>,
}

/// Gives ids to the entries of one file, in file order.
pub(super) struct IdAssigner<'a> {
    header: &'a Header<'a>,
    documents: DocumentNumbers,
    file_hash: String,
    occurrence_counts: HashMap<String, u32>,
}

impl<'a> IdAssigner<'a> {
    pub fn new(table: &'a Table, file: &FileIdentity) -> Self {
        Self {
            header: &table.header,
            documents: DocumentNumbers::new(table),
            file_hash: file.hash.clone(),
            occurrence_counts: HashMap::new(),
        }
    }

    /// Sets the ids of the `entries` of `row`, and returns those that the file gives the row.
    pub fn assign_ids(&mut self, row: &Row, entries: &mut [ImportedEntry]) -> Result<RowIds, String> {
        let mut row_ids = self.read_ids(row)?;
        let reference = entries.first().and_then(|entry| entry.request.reference.as_ref());
        let mut reference_id = reference.filter(|_| row_ids.ids.is_empty()).map(|text| format!("waybill/{text}"));
        if let Some(prefix) = &self.header.options.id_prefix {
            let ids = row_ids.ids.iter_mut().chain(&mut row_ids.uuid).chain(&mut reference_id);
            ids.for_each(|id| *id = format!("{prefix}/{id}"));
        }
        let document = self.documents.hash_numbers(row);
        for entry in entries {
            let item = entry.request.item.as_ref().filter(|_| self.header.layout == Layout::Tally);
            let append_item = |id: &String| item.map_or_else(|| id.clone(), |item| format!("{id}/{item}"));
            let mut ids = row_ids.ids.iter().chain(&reference_id).map(append_item);
            let (id, content_hash) = (ids.next(), self.hash_content(&entry.request));
            let (base_units, unit_count) = self.parse_figures(&entry.request);
            let identity = Identity {
                aliases: ids.collect(),
                incomparable_prefix: row_ids.incomparable_prefix,
                file_hash: id.is_none().then(|| self.file_hash.clone()),
                is_reference: reference_id.is_some(),
                uuid_hash: row_ids.uuid.as_ref().map(|uuid| hash_bytes(append_item(uuid).as_bytes())),
                unit_count,
                count_figures: Vec::from_iter(
                    (entry.request.kind == EntryKind::Count).then_some([base_units, unit_count]),
                ),
                document: document.clone(),
                cell_hash: hash_bytes(row.format_key().as_bytes()),
                content_hash,
            };
            entry.id = id.unwrap_or_else(|| {
                let date = entry.local_date.or(entry.date).map_or(NO_DATE.to_owned(), |date| date.to_string());
                let stem = format_content_prefix(&identity.content_hash) + &date;
                format!("{stem}/{}", self.count_occurrence(&stem))
            });
            entry.identity = identity;
        }
        Ok(row_ids)
    }

    fn read_ids(&mut self, row: &Row) -> Result<RowIds, String> {
        let header = self.header;
        let id_column =
            [Column::Id, Column::KoboId, Column::KoboRootUuid].into_iter().find(|&column| header.contains(column));
        let Some(id_column) = id_column else {
            if header.contains(Column::KoboUuid) {
                return Err("_uuid changes when a submission is edited; export the column _id too".to_owned());
            }
            return Ok(RowIds::default());
        };
        header.get_cell(row, id_column).ok_or_else(|| format!("{id_column} is blank"))?;
        let mut ids = Vec::from_iter(header.get_cell(row, Column::Id).map(str::to_owned));
        let own_id_count = ids.len();
        let number = header.parse_integer::<u64>(row, Column::KoboId)?;
        ids.extend(number.into_iter().flat_map(|number| [format!("{KOBO_ID_PREFIX}{number}"), number.to_string()]));
        let uuid = get_kobo_uuid(header, row);
        ids.extend(uuid.into_iter().flat_map(|uuid| [format!("{KOBO_UUID_PREFIX}{uuid}"), uuid.to_owned()]));
        if let Some(submission_id) = ids.get(own_id_count).filter(|_| header.contains(Column::KoboParentIndex)) {
            let repeat_number = self.count_occurrence(submission_id);
            ids[own_id_count..].iter_mut().for_each(|id| *id = format!("{id}/{repeat_number}"));
        }
        let incomparable_prefix = match id_column {
            Column::KoboRootUuid => Some(KOBO_ID_PREFIX),
            Column::KoboId if !header.contains(Column::KoboRootUuid) => Some(KOBO_UUID_PREFIX),
            _ => None,
        };
        let uuid = ids[own_id_count..].iter().find(|id| id.starts_with(KOBO_UUID_PREFIX)).cloned();
        Ok(RowIds { ids, uuid, incomparable_prefix })
    }

    /// The hash covers the fields as the file gives them, so it does not depend on pack sizes or on the ledger's date.
    /// It omits the fields that a later version of the file may add.
    fn hash_content(&self, request: &EntryRequest) -> String {
        let mut request = EntryRequest {
            lot: None,
            expires_on: None,
            loss_reason: None,
            reason_code: None,
            book_quantity: None,
            ..remove_lateness(request)
        };
        let item = request.item.as_deref().and_then(|code| self.header.options.find_item(code));
        if let Some(quantity) = &mut request.quantity
            && let Quantity::Text(text) = &*quantity
        {
            let (number, unit) = text.split_once(' ').unwrap_or((text, ""));
            let item_without_packs = item.map(|item| Item { packs: Default::default(), ..item.clone() });
            let base_units = item_without_packs.and_then(|item| quantity.to_base_units(&item).ok());
            *quantity =
                base_units.map_or_else(|| Quantity::Text(format!("{number} {}", normalize_unit(unit))), Into::into);
        }
        hash_bytes(&serde_json::to_vec(&request).expect("a request is representable in JSON"))
    }

    /// Returns the base units of `request`, and [`Identity::unit_count`].
    fn parse_figures(&self, request: &EntryRequest) -> (Option<u64>, Option<u64>) {
        let item = request.item.as_ref().and_then(|code| self.header.options.find_item(code));
        let base_units = item.and_then(|item| request.quantity.as_ref()?.to_base_units(item).ok());
        let number = match &request.quantity {
            Some(Quantity::Text(text)) => text.split_once(' ').and_then(|(number, _)| number.parse().ok()),
            _ => None,
        };
        (base_units, number.filter(|&number| base_units.is_some_and(|units| units != number)))
    }

    fn count_occurrence(&mut self, key: &str) -> u32 {
        *self.occurrence_counts.entry(key.to_owned()).and_modify(|count| *count += 1).or_insert(1)
    }
}

/// Returns the id and the identity of the sum of `parts`. They do not depend on the order of the parts.
pub(super) fn merge_ids(parts: &[ImportedEntry]) -> (String, Identity) {
    let mut parts = Vec::from_iter(parts);
    parts.sort_by_key(|part| &part.id);
    let prefixes: String = parts.iter().map(|part| format_content_prefix(&part.identity.content_hash)).collect();
    let count_figures = parts.iter().flat_map(|part| part.identity.count_figures.clone()).collect();
    let identity =
        Identity { content_hash: hash_bytes(prefixes.as_bytes()), count_figures, ..parts[0].identity.clone() };
    (parts[0].id.replacen(&parts[0].identity.content_hash, &identity.content_hash, 1), identity)
}

fn format_content_prefix(content_hash: &str) -> String {
    format!("row-{content_hash}/")
}

/// Returns the first UUID of a KoboToolbox submission, or else its current one.
fn get_kobo_uuid<'r>(header: &Header, row: &'r Row) -> Option<&'r str> {
    let uuid = header.get_cell(row, Column::KoboRootUuid).or(header.get_cell(row, Column::KoboUuid))?;
    Some(uuid.strip_prefix(KOBO_UUID_PREFIX).unwrap_or(uuid))
}

/// Returns `request` as it would be on the day of its event.
fn remove_lateness(request: &EntryRequest) -> EntryRequest {
    let kind = match request.kind {
        EntryKind::LateIssue if request.lines.is_some() => EntryKind::Basket,
        EntryKind::LateIssue => EntryKind::Issue,
        kind => kind,
    };
    EntryRequest { kind, issued_on: None, ..request.clone() }
}

/// Returns the form of `request` that depends neither on its lateness nor on its number of lines.
pub(super) fn normalize_request(request: &EntryRequest) -> EntryRequest {
    let mut request = remove_lateness(request);
    request.lines = take_lines(&mut request);
    request.lines.iter_mut().flatten().for_each(|line| line.item.make_ascii_lowercase());
    let kind = if request.kind == EntryKind::Basket { EntryKind::Issue } else { request.kind };
    // The ledger records `ignore_later_counts` with a return or a count.
    EntryRequest { kind, ignore_later_counts: false, ..request }
}

/// Numbers the entries of a file without ids. With a prefix, the numbers are the ids. Without, they follow a hash of
/// all entries as in version 0.1.0, and are aliases.
pub(super) fn number_entries(entries: &mut [ImportedEntry], options: &ImportOptions) {
    if entries.iter().all(|entry| entry.identity.file_hash.is_none()) {
        return;
    }
    let requests: Vec<_> = entries.iter().map(|entry| remove_lateness(&entry.request)).collect();
    let hash = hash_bytes(&serde_json::to_vec(&requests).expect("a request is representable in JSON"));
    for (entry_number, entry) in (1..).zip(entries).filter(|(_, entry)| entry.identity.file_hash.is_some()) {
        match &options.id_prefix {
            Some(prefix) => (entry.id, entry.identity.file_hash) = (format!("{prefix}/{entry_number}"), None),
            None => entry.identity.aliases.push(format!("import-{hash}/{entry_number}")),
        }
    }
}
