//! The ids by which a later import recognizes a row. See `journal/import-ids-and-ambiguity.md`.

use std::collections::{BTreeSet, HashMap, HashSet};

use serde::Serialize;
use slotledger_ledger::{Date, EntryKind, EntryRequest, LotCode};

use super::{
    columns::Column,
    header::{Header, HeaderCell, Layout, Role},
    table::Table,
};
use crate::import::read::{
    date::TimeOfDay,
    row::Row,
    words::{hash_bytes, normalize_key},
};

pub(crate) const KOBO_ID_PREFIX: &str = "kobo/";
pub(crate) const STOCKTAKE_ID_PREFIX: &str = "stocktake-";
const KOBO_UUID_PREFIX: &str = "uuid:";

/// An entry that was read from a file. It serializes as the body of `POST /v1/entries`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ImportedEntry {
    /// The line on which the entry's first row starts.
    #[serde(skip)]
    pub line: u64,
    /// For each of `request.lines` after the first, the line on which its row starts.
    #[serde(skip)]
    pub(crate) later_lines: Vec<u64>,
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
    pub(crate) time: Option<TimeOfDay>,
    /// The time of the entry's last row, if that is later than `time`.
    #[serde(skip)]
    pub(crate) end_time: Option<TimeOfDay>,
    /// The place of counted goods in the depot.
    #[serde(skip)]
    pub(crate) bin: Option<String>,
    /// The hash of each bin that a count names, and whether it found goods there.
    #[serde(skip)]
    pub(crate) bins: Vec<(u16, bool)>,
    /// The error for a row whose waybill the node does not list. It counts only if the row is not booked yet.
    #[serde(skip)]
    pub(crate) waybill_error: Option<String>,
    #[serde(skip)]
    pub(crate) identity: Identity,
}

/// What identifies an entry beside its id.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Identity {
    /// If the id is derived from the content, as `row-HASH/OCCURRENCE`: the hash of the file, which is appended.
    pub file_hash: Option<String>,
    /// Whether the id is the reference of a waybill, because the file has no ids.
    pub is_reference: bool,
    /// The hash of the entry's first row, with the cells that are not read.
    pub cell_hash: String,
    /// The hash of the row's KoboToolbox UUID.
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
    /// The hash of the file's cells and name, followed by the option `date`.
    pub(crate) hash: String,
    /// The hash of the names of the columns.
    pub(crate) column_hash: String,
    /// The codes of the items that have a column of their own.
    pub(crate) tally_items: Vec<String>,
    pub(crate) is_tally: bool,
    /// Without one, a title or the user gives all rows one date, or they have none.
    pub(crate) has_date_column: bool,
    /// The ids of all rows, even of those that book nothing.
    pub(crate) row_ids: HashSet<String>,
    /// The entries that the rows with a void status would be.
    pub(crate) cancelled_entries: Vec<ImportedEntry>,
    /// The item and the lot of each row that counts a lot, even with a blank figure.
    pub(crate) counted_lots: HashSet<(String, LotCode)>,
    /// The lines of the rows that are read as entries, but may be subtotals.
    pub(crate) possible_total_lines: BTreeSet<u64>,
}

impl FileIdentity {
    pub(super) fn new(Table { header, file_hash, .. }: &Table) -> Self {
        let date_suffix = header.options.date.map(|date| format!("@{date}")).unwrap_or_default();
        Self {
            hash: format!("{file_hash}-{}{date_suffix}", &hash_bytes(header.options.source.as_bytes())[..8]),
            column_hash: header.hash_names(),
            is_tally: header.layout == Layout::Tally,
            tally_items: (header.cells.iter())
                .filter_map(|cell| if let Role::Item(code) = &cell.role { Some(code.clone()) } else { None })
                .collect(),
            ..Self::default()
        }
    }

    /// Returns whether the file whose `hash` is `other_hash` had the same cells.
    pub(crate) fn has_cells_of(&self, other_hash: &str) -> bool {
        self.hash.split('-').next() == other_hash.split('-').next()
    }

    /// Returns whether that file had the same name.
    pub(crate) fn has_name_of(&self, other_hash: &str) -> bool {
        self.hash.split(['-', '@']).nth(1) == other_hash.split(['-', '@']).nth(1)
    }
}

impl ImportedEntry {
    pub(crate) fn is_count(&self) -> bool {
        self.request.kind == EntryKind::Count
    }

    /// Widens the entry's time by that of a further row. It is unknown unless every row has one.
    pub(super) fn include_time(&mut self, time: Option<TimeOfDay>) {
        let times =
            self.time.zip(time).map(|(first, time)| (first.min(time), self.end_time.unwrap_or(first).max(time)));
        (self.time, self.end_time) = (times.map(|it| it.0), times.filter(|it| it.0 < it.1).map(|it| it.1));
    }

    /// Returns the id under which the entry is submitted.
    pub fn get_submission_id(&self) -> String {
        self.identity.file_hash.as_ref().map_or_else(|| self.id.clone(), |hash| format!("{}/{hash}", self.id))
    }
}

/// Returns whether the rows of `kind` with one id are entries of their own. Their ids then end with their goods.
pub(crate) fn has_separate_lines(kind: EntryKind) -> bool {
    matches!(kind, EntryKind::Confirm | EntryKind::Receive | EntryKind::WriteOff)
}

/// Returns `id` followed by the item and the lot of `request`.
pub(crate) fn append_goods(id: &str, request: &EntryRequest) -> String {
    let codes = request.item.as_deref().into_iter().chain(request.lot.as_ref().map(LotCode::as_str));
    Vec::from_iter([id].into_iter().chain(codes)).join("/")
}

/// The ids of one row.
#[derive(Default)]
pub(super) struct RowIds {
    pub id: Option<String>,
    /// What all copies of a KoboToolbox upload share.
    pub uuid: Option<String>,
}

/// Gives ids to the entries of one file, in file order.
pub(super) struct IdAssigner<'a> {
    header: &'a Header<'a>,
    file_hash: String,
    occurrence_counts: HashMap<String, u32>,
}

impl<'a> IdAssigner<'a> {
    pub fn new(table: &'a Table, file: &FileIdentity) -> Self {
        Self { header: &table.header, file_hash: file.hash.clone(), occurrence_counts: HashMap::new() }
    }

    /// Sets the ids of the `entries` of `row`, and returns those that the file gives the row.
    pub fn assign_ids(&mut self, row: &Row, entries: &mut [ImportedEntry]) -> Result<RowIds, String> {
        let mut row_ids = self.read_ids(row)?;
        let transfer = entries.first().filter(|entry| entry.request.kind == EntryKind::Transfer);
        let reference = transfer.and_then(|entry| entry.request.reference.as_ref());
        let mut reference_id = reference.filter(|_| row_ids.id.is_none()).map(|text| format!("waybill/{text}"));
        if let Some(prefix) = &self.header.options.id_prefix {
            let ids = row_ids.id.iter_mut().chain(&mut row_ids.uuid).chain(&mut reference_id);
            ids.for_each(|id| *id = format!("{prefix}/{id}"));
        }
        let cell_hash = self.hash_cells(row, entries);
        for entry in entries {
            let item = entry.request.item.as_ref().filter(|_| self.header.layout == Layout::Tally);
            let id = row_ids.id.as_ref().or(reference_id.as_ref());
            let id = id.map(|id| item.map_or_else(|| id.clone(), |item| format!("{id}/{item}")));
            let id = id.or_else(|| format_stocktake_id(&entry.request));
            entry.identity = Identity {
                file_hash: id.is_none().then(|| self.file_hash.clone()),
                is_reference: reference_id.is_some(),
                uuid_hash: row_ids.uuid.as_ref().map(|uuid| hash_bytes(uuid.as_bytes())),
                cell_hash: cell_hash.clone(),
            };
            entry.id = id.unwrap_or_else(|| {
                let stem = format!("row-{}", hash_fields(entry));
                format!("{stem}/{}", self.count_occurrence(&stem))
            });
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
        let text = header.get_cell(row, id_column).ok_or_else(|| format!("{id_column} is blank"))?;
        let uuid = header.get_cell(row, Column::KoboRootUuid).or(header.get_cell(row, Column::KoboUuid));
        let mut kobo_ids = [
            header.parse_integer::<u64>(row, Column::KoboId)?.map(|number| format!("{KOBO_ID_PREFIX}{number}")),
            uuid.map(|uuid| format!("{KOBO_UUID_PREFIX}{}", uuid.trim_start_matches(KOBO_UUID_PREFIX))),
        ];
        if let Some(id) = kobo_ids.iter().flatten().next().filter(|_| header.contains(Column::KoboParentIndex)) {
            let repeat_number = self.count_occurrence(id);
            kobo_ids.iter_mut().flatten().for_each(|id| *id = format!("{id}/{repeat_number}"));
        }
        let [number_id, uuid] = kobo_ids;
        Ok(RowIds { id: (id_column == Column::Id).then(|| text.to_owned()).or(number_id).or(uuid.clone()), uuid })
    }

    /// The hash does not depend on the order of the columns, or on the spelling of a field.
    fn hash_cells(&self, row: &Row, entries: &[ImportedEntry]) -> String {
        use Column::{Bin, Destination, Lot, Origin, Reference, Supplier, Waybill};
        let is_included = |cell: &HeaderCell| {
            !cell.is_read()
                || matches!(
                    cell.role,
                    Role::Field(Bin | Destination | Lot | Origin | Reference | Supplier | Waybill, _)
                )
        };
        let cells = row.values().filter(|(index, _)| self.header.cells.get(*index).is_some_and(is_included));
        let keys =
            BTreeSet::from_iter(cells.map(|(_, value)| normalize_key(value)).chain(entries.iter().map(hash_fields)));
        hash_bytes(Vec::from_iter(keys).join(",").as_bytes())
    }

    fn count_occurrence(&mut self, key: &str) -> u32 {
        *self.occurrence_counts.entry(key.to_owned()).and_modify(|count| *count += 1).or_insert(1)
    }
}

/// The hash omits the kind, because an issue becomes a late one when its ration period ends.
fn hash_fields(ImportedEntry { request: it, date, time, .. }: &ImportedEntry) -> String {
    let fields = (&it.item, &it.quantity, it.household, &it.recipient, it.counterparty, date, time);
    hash_bytes(&serde_json::to_vec(&fields).expect("the fields are representable in JSON"))
}

/// A stocktake has one count of each item and lot.
fn format_stocktake_id(request: &EntryRequest) -> Option<String> {
    let after_sequence = request.after_sequence.filter(|_| request.item.is_some())?;
    Some(append_goods(&format!("{STOCKTAKE_ID_PREFIX}{after_sequence}"), request))
}

/// Gives each of `entries` without an id its number after `prefix`.
pub(super) fn number_entries(entries: &mut [ImportedEntry], prefix: &str, file: &mut FileIdentity) {
    for (entry_number, entry) in (1..).zip(entries).filter(|(_, entry)| entry.identity.file_hash.is_some()) {
        (entry.id, entry.identity.file_hash) = (format!("{prefix}/{entry_number}"), None);
        file.row_ids.insert(entry.id.clone());
    }
}
