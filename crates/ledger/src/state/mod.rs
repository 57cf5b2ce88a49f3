//! The ledger's state: typed records in one authenticated trie.

mod administration;
mod counts;
mod dates;
mod handovers;
mod history;
mod household;
mod last_counts;
mod offline;
mod records;
mod registration;
mod tables;
mod transaction;
mod trie;
mod undo;

use std::{ops::RangeInclusive, sync::Arc};

use serde::{Serialize, de::DeserializeOwned};

pub use self::offline::MAX_OFFLINE_DAYS;
use self::trie::Key;
pub(crate) use self::{
    administration::*,
    counts::*,
    dates::DateRecord,
    handovers::*,
    history::*,
    household::*,
    last_counts::*,
    offline::*,
    records::*,
    registration::*,
    tables::Table,
    transaction::Transaction,
    trie::{StreamDecoder, Trie, UnitError},
    undo::*,
};
use crate::{Catalog, Committee, FIRST_RULE_VERSION};

/// A type of record, stored in postcard form in its own range of keys.
pub(crate) trait Record: Serialize + DeserializeOwned {
    /// What distinguishes the records of this type.
    type Id: RecordId;
    /// The key's highest bits.
    const TABLE: Table;

    fn to_key(id: Self::Id) -> Key {
        const { assert!(Self::Id::BITS <= ID_BITS) };
        (Self::TABLE as Key) << ID_BITS | id.pack()
    }
}

const ID_BITS: u32 = 112;

/// An identifier that packs into at most [`ID_BITS`] bits, in order.
pub(crate) trait RecordId: Copy {
    const BITS: u32;
    fn pack(self) -> Key;
    fn unpack(key: Key) -> Self;
}

macro_rules! implement_record_id {
    ($($integer:ty),*) => {$(
        impl RecordId for $integer {
            const BITS: u32 = <$integer>::BITS;

            fn pack(self) -> Key {
                self.into()
            }

            fn unpack(key: Key) -> Self {
                key as Self
            }
        }
    )*};
}

implement_record_id!(u8, u16, u32, u64);

impl RecordId for () {
    const BITS: u32 = 0;

    fn pack(self) -> Key {
        0
    }

    fn unpack(_: Key) {}
}

impl<High: RecordId, Low: RecordId> RecordId for (High, Low) {
    const BITS: u32 = High::BITS + Low::BITS;

    fn pack(self) -> Key {
        self.0.pack() << Low::BITS | self.1.pack()
    }

    fn unpack(key: Key) -> Self {
        (High::unpack(key >> Low::BITS), Low::unpack(key))
    }
}

/// The state at one height. The fields beside `trie` are decoded copies of records that every block reads.
#[derive(Clone, Debug)]
pub(crate) struct State {
    pub trie: Trie,
    pub rule_version: u32,
    pub globals: Globals,
    pub settings: Arc<Settings>,
    /// The [`CardHash`] records, which are not part of the state root.
    pub card_hashes: Trie,
    pub catalog: Arc<Catalog>,
    pub committee: Arc<Committee>,
    pub link_key: Option<Arc<LinkKeyRecord>>,
}

impl State {
    /// Returns `None` if a record that every state has is absent or malformed.
    pub fn from_trie(trie: Trie) -> Option<Self> {
        fn read<R: Record<Id = ()>>(trie: &Trie) -> Option<R> {
            postcard::from_bytes(trie.get(R::to_key(()))?).ok()
        }
        Some(Self {
            rule_version: read(&trie).map_or(FIRST_RULE_VERSION, |RuleVersion(version)| version),
            globals: read(&trie)?,
            settings: Arc::new(read(&trie).unwrap_or_default()),
            card_hashes: hash_cards(&trie),
            catalog: Arc::new(read(&trie)?),
            committee: Arc::new(read(&trie)?),
            link_key: read(&trie).map(Arc::new),
            trie,
        })
    }

    pub fn get<R: Record>(&self, id: R::Id) -> Option<R> {
        self.trie.get(R::to_key(id)).map(decode_value)
    }

    /// Iterates in ascending order over the records whose identifier is in `ids`.
    pub fn scan<R: Record>(&self, ids: RangeInclusive<R::Id>) -> impl Iterator<Item = (R::Id, R)> {
        decode_range(self.trie.iter_from(R::to_key(*ids.start())), *ids.end())
    }
}

fn hash_cards(trie: &Trie) -> Trie {
    let cards = decode_range::<IndexedCard>(trie.iter_from(IndexedCard::to_key(0)), u32::MAX);
    let mut ids: Vec<_> = cards.map(|(index, IndexedCard(text))| (CardHash::compute(&text), index)).collect();
    ids.sort_unstable();
    // Chunks bound the temporary memory.
    ids.chunks(4096).fold(Trie::default(), |hashes, ids| {
        hashes.update(&Vec::from_iter(ids.iter().map(|&id| (CardHash::to_key(id), Some(&[][..])))))
    })
}

fn decode_range<'a, R: Record>(
    records: impl Iterator<Item = (Key, &'a [u8])>,
    last_id: R::Id,
) -> impl Iterator<Item = (R::Id, R)> {
    let last_key = R::to_key(last_id);
    records.take_while(move |&(key, _)| key <= last_key).map(|(key, value)| (R::Id::unpack(key), decode_value(value)))
}

fn decode_value<R: Record>(bytes: &[u8]) -> R {
    postcard::from_bytes(bytes).expect("the state holds only records that the ledger encoded")
}
