//! The uncommitted writes of one block.

use std::{collections::BTreeMap, ops::RangeInclusive};

use super::{
    Record, Trie, decode_range, decode_value,
    trie::{Key, merge_writes},
};
use crate::binary::encode_value;

/// A value, or `None` for a deleted record.
type Value = Option<Vec<u8>>;

/// An overlay of writes on a trie, with rollback to a savepoint.
pub(crate) struct Transaction<'a> {
    base: &'a Trie,
    writes: BTreeMap<Key, Value>,
    /// For each write since the savepoint, what `writes` held before it.
    undo_log: Vec<(Key, Option<Value>)>,
}

impl<'a> Transaction<'a> {
    pub fn new(base: &'a Trie) -> Self {
        Self { base, writes: BTreeMap::new(), undo_log: Vec::new() }
    }

    pub fn get<R: Record>(&self, id: R::Id) -> Option<R> {
        self.get_bytes(R::to_key(id)).map(decode_value)
    }

    /// Returns the length of the record's encoding, or 0 if it is absent.
    pub fn get_size<R: Record>(&self, id: R::Id) -> usize {
        self.get_bytes(R::to_key(id)).map_or(0, <[u8]>::len)
    }

    /// Iterates in ascending order over the records whose identifier is in `ids`.
    pub fn scan<R: Record>(&self, ids: RangeInclusive<R::Id>) -> impl Iterator<Item = (R::Id, R)> {
        let (first_key, last_key) = (R::to_key(*ids.start()), R::to_key(*ids.end()));
        let records = self.base.iter_from(first_key).take_while(move |&(key, _)| key <= last_key);
        let writes = self.writes.range(first_key..=last_key).map(|(&key, value)| (key, value.as_deref()));
        decode_range(merge_writes(records, writes), *ids.end())
    }

    /// As [`Transaction::scan`], but only over the records that this transaction has stored.
    pub fn scan_writes<R: Record>(&self, ids: RangeInclusive<R::Id>) -> impl Iterator<Item = (R::Id, R)> {
        let writes = self.writes.range(R::to_key(*ids.start())..=R::to_key(*ids.end()));
        decode_range(writes.filter_map(|(&key, value)| Some((key, value.as_deref()?))), *ids.end())
    }

    /// Stores `record` and returns the length of its encoding.
    pub fn put<R: Record>(&mut self, id: R::Id, record: &R) -> usize {
        let bytes = encode_value(record);
        let size = bytes.len();
        self.write(R::to_key(id), Some(bytes));
        size
    }

    pub fn delete<R: Record>(&mut self, id: R::Id) {
        self.write(R::to_key(id), None);
    }

    pub fn set_savepoint(&mut self) {
        self.undo_log.clear();
    }

    /// Discards the writes since the last savepoint.
    pub fn roll_back(&mut self) {
        while let Some((key, previous_value)) = self.undo_log.pop() {
            match previous_value {
                Some(value) => self.writes.insert(key, value),
                None => self.writes.remove(&key),
            };
        }
    }

    /// Returns the base trie with all writes applied.
    pub fn commit(self) -> Trie {
        self.base.update(&self.writes.iter().map(|(&key, value)| (key, value.as_deref())).collect::<Vec<_>>())
    }

    fn get_bytes(&self, key: Key) -> Option<&[u8]> {
        self.writes.get(&key).map_or_else(|| self.base.get(key), Option::as_deref)
    }

    fn write(&mut self, key: Key, value: Value) {
        self.undo_log.push((key, self.writes.insert(key, value)));
    }
}
