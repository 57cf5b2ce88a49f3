//! The ids by which a later import recognizes a row. See `journal/import-ids-and-ambiguity.md`.

use std::collections::HashMap;

use serde::Serialize;
use slotledger_ledger::{Date, EntryKind, EntryRequest, Item, Quantity};

use super::{
    columns::Column,
    header::{Header, Layout},
    options::ImportOptions,
    row::Row,
    submission::Lookup,
    units::normalize_unit,
    words::is_among,
};

const KOBO_ID_PREFIX: &str = "kobo/";
const KOBO_UUID_PREFIX: &str = "uuid:";
/// Stands for the date in the id of a row that has none.
const NO_DATE: &str = "undated";
/// The words that people and programs add to the name of an edited copy of a file.
const VERSION_WORDS: &str = "copy of corrected correction fixed fix final new edited edit updated update revised rev";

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
    pub(super) date: Option<Date>,
    /// Without `date`: the earliest date that the file's title or an unreadable cell may give the event.
    #[serde(skip)]
    pub(super) possible_date: Option<Date>,
    /// The place of counted goods in the depot.
    #[serde(skip)]
    pub(super) bin: Option<String>,
    /// Whether the file itself says that the goods were handed over on paper, whenever and however it is imported.
    #[serde(skip)]
    pub(super) is_on_paper: bool,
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
}

impl Identity {
    /// Returns whether the file gives the entry no id.
    pub fn is_derived(&self) -> bool {
        self.file_hash.is_some() || self.is_reference
    }
}

/// The parts of an id that an import gave to a row without one.
#[derive(Clone, Copy)]
pub(super) struct DerivedId<'a> {
    /// See [`ImportedEntry::get_content_prefix`]. The ids of version 0.1.0 have none.
    pub content_prefix: Option<&'a str>,
    pub date: Option<Date>,
    /// It ends with the hash of the file's name, except in version 0.1.0.
    pub file_hash: &'a str,
}

impl<'a> DerivedId<'a> {
    pub fn parse(id: &'a str) -> Option<Self> {
        match id.trim_end_matches('~').split('/').collect::<Vec<_>>()[..] {
            [content, date, _, file_hash] if content.starts_with("row-") => {
                Some(Self { content_prefix: Some(&id[..=content.len()]), date: date.parse().ok(), file_hash })
            }
            [file_hash, _] if file_hash.starts_with("import-") => {
                Some(Self { content_prefix: None, date: None, file_hash })
            }
            _ => None,
        }
    }
}

impl ImportedEntry {
    pub(super) fn new(line: u64, request: EntryRequest, date: Option<Date>, bin: Option<String>) -> Self {
        Self {
            line,
            id: String::new(),
            request,
            date,
            possible_date: None,
            bin,
            is_on_paper: false,
            identity: Identity::default(),
        }
    }

    /// Returns the earliest date on which the event may have taken place, if the file gives any.
    pub(super) fn get_earliest_date(&self) -> Option<Date> {
        self.date.or(self.possible_date)
    }

    /// Returns whether the entry is a row of a tally sheet or a late issue, whose goods are gone whatever the allowance.
    pub(super) fn is_paper_issue(&self) -> bool {
        self.is_on_paper || self.request.kind == EntryKind::LateIssue
    }

    /// Returns the queries that find the submissions under this entry's ids.
    pub fn list_id_lookups(&self) -> impl Iterator<Item = Lookup> {
        let own_lookup =
            self.get_content_prefix().map_or(Lookup::Id(self.id.clone()), |prefix| Lookup::Prefix(prefix.to_owned()));
        let other_lookup = self.identity.incomparable_prefix.map(|prefix| Lookup::AnyWithPrefix(prefix.to_owned()));
        self.identity.aliases.iter().cloned().map(Lookup::Id).chain([own_lookup]).chain(other_lookup)
    }

    /// Returns the queries that find this event under another id.
    pub fn list_content_lookups(&self) -> Vec<Lookup> {
        let items = self.request.item.iter().chain(self.request.lines.iter().flatten().map(|line| &line.item));
        // A count of the item may have included a dated issue.
        let items = items.filter(|_| self.request.household.is_none() || self.get_earliest_date().is_some());
        items.cloned().map(Lookup::ItemWithoutCard).chain(self.request.household.map(Lookup::Card)).collect()
    }

    /// Returns the start of the ids of all rows with this content, if the id is derived from the content.
    pub(super) fn get_content_prefix(&self) -> Option<&str> {
        self.identity.file_hash.as_ref().and(self.id.split_inclusive('/').next())
    }

    /// Returns the id under which the entry is submitted.
    pub fn get_submission_id(&self) -> String {
        self.identity.file_hash.as_ref().map_or_else(|| self.id.clone(), |hash| format!("{}/{hash}", self.id))
    }
}

/// Gives ids to the entries of one file, in file order.
pub(super) struct IdAssigner<'a> {
    header: &'a Header<'a>,
    file_hash: String,
    occurrence_counts: HashMap<String, u32>,
}

impl<'a> IdAssigner<'a> {
    pub fn new(header: &'a Header, file_hash: blake3::Hash) -> Self {
        let file_hash = shorten_hash(file_hash) + &hash_name(&header.options.file_stem);
        Self { header, file_hash, occurrence_counts: HashMap::new() }
    }

    /// Sets the ids of the `entries` of `row`.
    pub fn assign_ids(&mut self, row: &Row, entries: &mut [ImportedEntry]) -> Result<(), String> {
        let (mut ids, incomparable_prefix) = self.read_ids(row)?;
        let is_reference = ids.is_empty();
        if is_reference {
            let reference = entries.first().and_then(|entry| entry.request.reference.as_ref());
            ids.extend(reference.map(|reference| format!("waybill/{reference}")));
        }
        if let Some(prefix) = &self.header.options.id_prefix {
            ids.iter_mut().for_each(|id| *id = format!("{prefix}/{id}"));
        }
        for entry in entries {
            let item = entry.request.item.as_ref().filter(|_| self.header.layout == Layout::Tally);
            let mut ids = ids.iter().map(|id| item.map_or_else(|| id.clone(), |item| format!("{id}/{item}")));
            (entry.id, entry.identity) = match ids.next() {
                Some(id) => {
                    (id, Identity { aliases: ids.collect(), incomparable_prefix, file_hash: None, is_reference })
                }
                None => {
                    (self.derive_id(entry), Identity { file_hash: Some(self.file_hash.clone()), ..Identity::default() })
                }
            };
        }
        Ok(())
    }

    /// Returns the row's id, if it has one, followed by its aliases, and the prefix of incomparable ids.
    fn read_ids(&mut self, row: &Row) -> Result<(Vec<String>, Option<&'static str>), String> {
        let header = self.header;
        let id_column =
            [Column::Id, Column::KoboId, Column::KoboRootUuid].into_iter().find(|&column| header.contains(column));
        let Some(id_column) = id_column else {
            if header.contains(Column::KoboUuid) {
                return Err("_uuid changes when a submission is edited; export the column _id too".to_owned());
            }
            return Ok((Vec::new(), None));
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
        Ok((ids, incomparable_prefix))
    }

    /// The hash covers the fields as the file gives them, so it does not depend on pack sizes or on the ledger's date.
    /// It omits the fields that a later version of the file may add.
    fn derive_id(&mut self, entry: &ImportedEntry) -> String {
        let mut request = EntryRequest {
            lot: None,
            expires_on: None,
            loss_reason: None,
            reason_code: None,
            book_quantity: None,
            ..remove_lateness(&entry.request)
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
        let prefix = format_content_prefix(&serde_json::to_vec(&request).expect("a request is representable in JSON"));
        let stem = prefix + &entry.date.map_or(NO_DATE.to_owned(), |date| date.to_string());
        format!("{stem}/{}", self.count_occurrence(&stem))
    }

    fn count_occurrence(&mut self, key: &str) -> u32 {
        *self.occurrence_counts.entry(key.to_owned()).and_modify(|count| *count += 1).or_insert(1)
    }
}

/// Returns the id and the identity of the sum of `parts`. They do not depend on the order of the parts.
pub(super) fn merge_ids(parts: &[ImportedEntry]) -> (String, Identity) {
    let mut parts = Vec::from_iter(parts);
    parts.sort_by_key(|part| &part.id);
    let prefixes: String = parts.iter().filter_map(|part| part.get_content_prefix()).collect();
    let replace_prefix = |prefix| parts[0].id.replacen(prefix, &format_content_prefix(prefixes.as_bytes()), 1);
    (parts[0].get_content_prefix().map_or_else(|| parts[0].id.clone(), replace_prefix), parts[0].identity.clone())
}

fn format_content_prefix(content: &[u8]) -> String {
    format!("row-{}/", shorten_hash(blake3::hash(content)))
}

/// Returns the first UUID of a KoboToolbox submission, or else its current one.
pub(super) fn get_kobo_uuid<'r>(header: &Header, row: &'r Row) -> Option<&'r str> {
    let uuid = header.get_cell(row, Column::KoboRootUuid).or(header.get_cell(row, Column::KoboUuid))?;
    Some(uuid.strip_prefix(KOBO_UUID_PREFIX).unwrap_or(uuid))
}

/// Returns `request` as it would be on the day of its event.
pub(super) fn remove_lateness(request: &EntryRequest) -> EntryRequest {
    let kind = match request.kind {
        EntryKind::LateIssue if request.lines.is_some() => EntryKind::Basket,
        EntryKind::LateIssue => EntryKind::Issue,
        kind => kind,
    };
    EntryRequest { kind, issued_on: None, ..request.clone() }
}

/// Numbers the entries of a file without ids. With a prefix, the numbers are the ids. Without, they follow a hash of
/// all entries as in version 0.1.0, and are aliases.
pub(super) fn number_entries(entries: &mut [ImportedEntry], options: &ImportOptions) {
    if entries.iter().all(|entry| entry.identity.file_hash.is_none()) {
        return;
    }
    let requests: Vec<_> = entries.iter().map(|entry| &entry.request).collect();
    let hash = shorten_hash(blake3::hash(&serde_json::to_vec(&requests).expect("a request is representable in JSON")));
    for (entry_number, entry) in (1..).zip(entries).filter(|(_, entry)| entry.identity.file_hash.is_some()) {
        match &options.id_prefix {
            Some(prefix) => (entry.id, entry.identity) = (format!("{prefix}/{entry_number}"), Identity::default()),
            None => entry.identity.aliases.push(format!("import-{hash}/{entry_number}")),
        }
    }
}

/// Returns the hashes of `file_stem` and of the name of the file that it may be an edited copy of, as `Receipts (2)`,
/// `Receipts_v2` and `Copy of Receipts` are of `Receipts`.
pub(super) fn list_name_hashes(file_stem: &str) -> [String; 2] {
    let is_version = |word: &str| {
        let number = word.strip_prefix(['v', 'V']).or(word.strip_prefix('(').and_then(|rest| rest.strip_suffix(')')));
        word.is_empty() || is_among(word, VERSION_WORDS) || number.is_some_and(|number| number.parse::<u8>().is_ok())
    };
    let (mut name, separators) = (file_stem, [' ', '-', '_', '.']);
    while let Some((rest, _)) = name.rsplit_once(separators).filter(|(_, word)| is_version(word)) {
        name = rest;
    }
    while let Some((_, rest)) = name.split_once(separators).filter(|(word, _)| is_version(word)) {
        name = rest;
    }
    [file_stem, name].map(hash_name)
}

fn hash_name(file_stem: &str) -> String {
    format!("-{}", &shorten_hash(blake3::hash(file_stem.as_bytes()))[..8])
}

fn shorten_hash(hash: blake3::Hash) -> String {
    hash.to_hex()[..16].to_owned()
}
