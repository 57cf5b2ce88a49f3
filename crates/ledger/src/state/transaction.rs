//! The uncommitted writes of one block, and the work of its accesses to records.

use std::{
    any::Any,
    cell::{Cell, OnceCell, RefCell},
    collections::BTreeMap,
    ops::RangeInclusive,
};

use super::{
    Record, Trie, decode_range, decode_value,
    trie::{Key, merge_writes},
};
use crate::binary::encode_value;

/// The work units of one access to a record. Each byte that is decoded or encoded adds one.
const ACCESS_UNITS: u64 = 64;
/// The same for an access to a record that is decoded already, which may search it.
const DECODED_ACCESS_UNITS: u64 = 256;

/// A decoded record of any type.
trait DecodedRecord: Any {
    fn encode_record(&self) -> Vec<u8>;
}

impl<R: Record + 'static> DecodedRecord for R {
    fn encode_record(&self) -> Vec<u8> {
        encode_value(self)
    }
}

/// A written record.
enum Value {
    Deleted,
    Encoded(Vec<u8>),
    /// A record that is encoded on demand. It changes in place until the next savepoint.
    Edited {
        record: Box<dyn DecodedRecord>,
        bytes: OnceCell<Vec<u8>>,
        savepoint_index: u64,
    },
}

impl Value {
    fn get_bytes(&self) -> Option<&[u8]> {
        match self {
            Self::Deleted => None,
            Self::Encoded(bytes) => Some(bytes),
            Self::Edited { record, bytes, .. } => Some(bytes.get_or_init(|| record.encode_record())),
        }
    }
}

/// An overlay of writes on a trie, with rollback to a savepoint.
pub(crate) struct Transaction<'a> {
    base: &'a Trie,
    writes: BTreeMap<Key, Value>,
    /// For each write since the savepoint, what `writes` held before it.
    undo_log: Vec<(Key, Option<Value>)>,
    savepoint_index: u64,
    /// The records that [`Transaction::inspect`] has decoded since the savepoint, unless they were written since.
    decoded_records: RefCell<BTreeMap<Key, Box<dyn Any>>>,
    work_units: Cell<u64>,
}

impl<'a> Transaction<'a> {
    pub fn new(base: &'a Trie) -> Self {
        Self {
            base,
            writes: BTreeMap::new(),
            undo_log: Vec::new(),
            savepoint_index: 0,
            decoded_records: RefCell::default(),
            work_units: Cell::new(0),
        }
    }

    /// Returns the work of all accesses so far, also of those that were rolled back. From rule version 5 the state root
    /// depends on it, so a change of a rule's accesses needs a new rule version.
    pub fn work_units(&self) -> u64 {
        self.work_units.get()
    }

    pub fn get<R: Record>(&self, id: R::Id) -> Option<R> {
        let bytes = self.get_bytes(R::to_key(id));
        self.record_access(bytes.map_or(0, <[u8]>::len));
        bytes.map(decode_value)
    }

    /// Returns what `select` finds in the record, or in the default one. It is decoded only once for each savepoint.
    /// `select` must not inspect another record.
    pub fn inspect<R: Record + Default + 'static, T>(&self, id: R::Id, select: impl FnOnce(&R) -> T) -> T {
        let (key, mut decoded_records) = (R::to_key(id), self.decoded_records.borrow_mut());
        let record: &dyn Any = match self.writes.get(&key) {
            Some(Value::Edited { record, .. }) => &**record,
            _ => &**decoded_records.entry(key).or_insert_with(|| Box::new(self.get::<R>(id).unwrap_or_default())),
        };
        self.work_units.update(|units| units + DECODED_ACCESS_UNITS);
        select(record.downcast_ref().expect("a key has one type of record"))
    }

    /// Stores the record, or the default one, with the caller's changes. It is decoded only once for each savepoint.
    pub fn edit<R: Record + Default + 'static>(&mut self, id: R::Id) -> &mut R {
        let (key, savepoint_index) = (R::to_key(id), self.savepoint_index);
        if !matches!(self.writes.get(&key), Some(&Value::Edited { savepoint_index: index, .. }) if index == savepoint_index)
        {
            // This stands for its encoding.
            self.record_access(self.get_bytes(key).map_or(0, <[u8]>::len));
            let record = Box::new(self.get::<R>(id).unwrap_or_default());
            self.write(key, Value::Edited { record, bytes: OnceCell::new(), savepoint_index });
        }
        self.work_units.update(|units| units + DECODED_ACCESS_UNITS);
        let Some(Value::Edited { record, bytes, .. }) = self.writes.get_mut(&key) else {
            unreachable!("the record was opened above")
        };
        bytes.take();
        (&mut **record as &mut dyn Any).downcast_mut().expect("a key has one type of record")
    }

    /// Returns the length of the record's encoding, or 0 if it is absent.
    pub fn get_size<R: Record>(&self, id: R::Id) -> usize {
        self.record_access(0);
        self.get_bytes(R::to_key(id)).map_or(0, <[u8]>::len)
    }

    /// Iterates in ascending order over the records whose identifier is in `ids`.
    pub fn scan<R: Record>(&self, ids: RangeInclusive<R::Id>) -> impl Iterator<Item = (R::Id, R)> {
        let (first_key, last_key) = (R::to_key(*ids.start()), R::to_key(*ids.end()));
        self.record_access(0);
        let records = self.base.iter_from(first_key).take_while(move |&(key, _)| key <= last_key);
        let writes = self.writes.range(first_key..=last_key).map(|(&key, value)| (key, value.get_bytes()));
        decode_range(merge_writes(records, writes).inspect(|(_, bytes)| self.record_access(bytes.len())), *ids.end())
    }

    /// As [`Transaction::scan`], but only over the records that this transaction has stored. No rule calls it.
    pub fn scan_writes<R: Record>(&self, ids: RangeInclusive<R::Id>) -> impl Iterator<Item = (R::Id, R)> {
        let writes = self.writes.range(R::to_key(*ids.start())..=R::to_key(*ids.end()));
        decode_range(writes.filter_map(|(&key, value)| Some((key, value.get_bytes()?))), *ids.end())
    }

    /// Stores `record` and returns the length of its encoding.
    pub fn put<R: Record>(&mut self, id: R::Id, record: &R) -> usize {
        let bytes = encode_value(record);
        let size = bytes.len();
        self.record_access(size);
        self.write(R::to_key(id), Value::Encoded(bytes));
        size
    }

    pub fn delete<R: Record>(&mut self, id: R::Id) {
        self.record_access(0);
        self.write(R::to_key(id), Value::Deleted);
    }

    pub fn set_savepoint(&mut self) {
        self.undo_log.clear();
        self.savepoint_index += 1;
        self.decoded_records.get_mut().clear();
    }

    /// Discards the writes since the last savepoint.
    pub fn roll_back(&mut self) {
        self.decoded_records.get_mut().clear();
        while let Some((key, previous_value)) = self.undo_log.pop() {
            match previous_value {
                Some(value) => self.writes.insert(key, value),
                None => self.writes.remove(&key),
            };
        }
    }

    /// Returns the base trie with all writes applied.
    pub fn commit(self) -> Trie {
        self.base.update(&self.writes.iter().map(|(&key, value)| (key, value.get_bytes())).collect::<Vec<_>>())
    }

    fn record_access(&self, byte_count: usize) {
        self.work_units.update(|units| units + ACCESS_UNITS + byte_count as u64);
    }

    fn get_bytes(&self, key: Key) -> Option<&[u8]> {
        self.writes.get(&key).map_or_else(|| self.base.get(key), Value::get_bytes)
    }

    fn write(&mut self, key: Key, value: Value) {
        self.decoded_records.get_mut().remove(&key);
        self.undo_log.push((key, self.writes.insert(key, value)));
    }
}
