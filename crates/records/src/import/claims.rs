//! Pairs the lines of a file's rows with the lines of earlier entries. Lines are compared, and not entries, because a
//! file's ids decide which rows form one entry.

use std::collections::{HashMap, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};

use slotledger_ledger::{Date, EntryKind, EntryRequest, LotCode, Quantity};

use super::{identity::ImportedEntry, source::RowSource, submission::Submission};

pub(super) const QUANTITY_INDEX: usize = 2;
/// The indexes of [`Key`], from the most often edited one.
pub(super) const FIELD_INDEXES: [usize; 4] = [QUANTITY_INDEX, 0, 1, 3];

/// The hashes of the kind, the item, the quantity and the other party of one line.
pub(super) type Key = [u64; FIELD_INDEXES.len()];

/// One line of an entry.
pub(super) struct Line<'a> {
    pub key: Key,
    pub request: &'a EntryRequest,
    pub item: &'a str,
    pub quantity: Option<&'a Quantity>,
    pub lot: Option<&'a LotCode>,
    /// The date of the event, if it is stated.
    pub date: Option<Date>,
}

/// How an earlier entry relates to the file that is being imported, from the closest relation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Relation {
    /// An earlier version of the file booked it, so the file must account for it.
    Version,
    /// Its file had a rejected row that this one submits again. This file may have only such rows.
    Retry,
    /// A version of its file had this name, and may be an earlier version or the previous sheet.
    Name,
    /// Its origin is not recorded, and it was submitted with a row of this file faster than two imports can follow each other.
    Batch,
    /// Its origin is not recorded, and one person submitted it within minutes of a row of this file.
    Neighbour,
    Unrelated,
}

pub(super) struct EarlierLine<'a> {
    pub line: Line<'a>,
    pub submission: &'a Submission,
    pub relation: Relation,
    /// Whether a row stands for this line. One row at most does.
    pub is_claimed: bool,
    /// Whether the user has kept it although the last version had no row for it.
    pub is_kept: bool,
    /// Whether the node lost the entry's id, and the file has none that a link gave it.
    pub may_have_any_id: bool,
    /// Whether a title `Date:` shows that its file was an earlier sheet.
    pub is_of_earlier_sheet: bool,
}

/// A line of a row that is not booked under its own id.
pub(super) struct NewLine<'a> {
    pub line: Line<'a>,
    pub entry: &'a ImportedEntry,
    /// The index of `entry` in the file, or `None` if the row is cancelled.
    pub entry_index: Option<usize>,
    /// The index of the earlier line that it has claimed.
    pub earlier_index: Option<usize>,
    /// Whether it has that line's content.
    pub is_equal: bool,
}

pub(super) struct Claims<'a> {
    /// In the order in which they claim. The lines of one entry are adjacent.
    pub new_lines: Vec<NewLine<'a>>,
    /// In the order in which they are claimed.
    pub earlier_lines: Vec<EarlierLine<'a>>,
}

impl<'a> Claims<'a> {
    /// Lets each new line without a claim take the first unclaimed earlier line that has its key and passes `is_match`.
    pub fn claim_lines<K: Hash + Eq>(
        &mut self,
        get_earlier_key: impl Fn(&EarlierLine<'a>) -> Option<K>,
        get_new_key: impl Fn(&NewLine<'a>) -> Option<K>,
        is_match: impl Fn(&NewLine, &EarlierLine) -> bool,
    ) {
        let new_keys = self.new_lines.iter().filter(|new| new.earlier_index.is_none()).filter_map(&get_new_key);
        let mut indexes_by_key: HashMap<_, _> = new_keys.map(|key| (key, VecDeque::new())).collect();
        if indexes_by_key.is_empty() {
            return;
        }
        for (index, earlier) in self.earlier_lines.iter().enumerate().filter(|(_, earlier)| !earlier.is_claimed) {
            if let Some(indexes) = get_earlier_key(earlier).and_then(|key| indexes_by_key.get_mut(&key)) {
                indexes.push_back(index);
            }
        }
        for new in self.new_lines.iter_mut().filter(|new| new.earlier_index.is_none()) {
            let Some(indexes) = get_new_key(new).and_then(|key| indexes_by_key.get_mut(&key)) else { continue };
            let position = indexes.iter().position(|&index| is_match(new, &self.earlier_lines[index]));
            new.earlier_index = position.and_then(|position| indexes.remove(position));
            new.earlier_index.inspect(|&index| self.earlier_lines[index].is_claimed = true);
        }
    }

    /// Iterates over the new lines that have a claim, each with the earlier line.
    pub fn iter_pairs(&self) -> impl Iterator<Item = (&NewLine<'a>, &EarlierLine<'a>)> {
        self.new_lines.iter().filter_map(|new| Some((new, &self.earlier_lines[new.earlier_index?])))
    }
}

impl<'a> Line<'a> {
    pub fn split_request(request: &'a EntryRequest, date: Option<Date>) -> Vec<Self> {
        let EntryRequest { household, recipient, target_sequence, new_card, .. } = request;
        let kind = match request.kind {
            EntryKind::Basket | EntryKind::LateIssue => EntryKind::Issue,
            kind => kind,
        };
        let recipient = recipient.as_ref().map(|code| code.to_ascii_lowercase());
        // The sender of a waybill that closed long ago may be unknown.
        let counterparty = request.counterparty.filter(|_| kind == EntryKind::Transfer);
        let party = format!("{:?}", (household, recipient, counterparty, target_sequence, new_card));
        let hasher = BuildHasherDefault::<DefaultHasher>::default();
        let create_line = |item: &'a str, quantity, lot| {
            let fields: [&str; 4] = [kind.into(), &item.to_ascii_lowercase(), &format!("{quantity:?}"), party.as_str()];
            Line { key: fields.map(|field| hasher.hash_one(field)), request, item, quantity, lot, date }
        };
        match request.lines.as_deref() {
            Some(lines @ [_, ..]) => {
                lines.iter().map(|line| create_line(&line.item, Some(&line.quantity), line.lot.as_ref())).collect()
            }
            _ => {
                let item = request.item.as_deref().unwrap_or_default();
                vec![create_line(item, request.quantity.as_ref(), request.lot.as_ref())]
            }
        }
    }

    pub fn mask_key(&self, field_index: usize) -> Key {
        let mut key = self.key;
        key[field_index] = 0;
        key
    }

    pub fn is_count(&self) -> bool {
        self.request.kind == EntryKind::Count
    }
}

impl<'a> EarlierLine<'a> {
    pub fn get_source(&self) -> Option<&'a RowSource> {
        self.submission.source.as_ref()
    }

    /// Returns [`RowSource::file`].
    pub fn get_file(&self) -> Option<&'a str> {
        Some(&self.get_source()?.file)
    }

    /// Returns whether the file must account for it.
    pub fn needs_row(&self) -> bool {
        matches!(self.relation, Relation::Version | Relation::Batch)
    }

    /// Returns whether the entry may have been made at the handover, and not from a sheet.
    pub fn is_counter_issue(&self) -> bool {
        self.line.request.issued_on.is_none() && !self.submission.is_derived()
    }
}

/// Returns whether two values are equal, or one is absent.
pub(super) fn are_compatible<T: PartialEq>(left: Option<T>, right: Option<T>) -> bool {
    left.zip(right).is_none_or(|(left, right)| left == right)
}
