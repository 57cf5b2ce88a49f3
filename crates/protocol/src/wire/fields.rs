//! Compact encodings of single fields, for `#[serde(with = "...")]`.

use std::fmt;

use serde::de::{self, SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use slotledger_crypto::{Aggregate, MAX_NODE_COUNT, NodeIndex, NodeSet, Signature};
use slotledger_ledger::{DecodeError, EncodedEntry};

/// Writes `bytes` with no length prefix.
fn serialize_raw<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    let mut tuple = serializer.serialize_tuple(bytes.len())?;
    bytes.iter().try_for_each(|byte| tuple.serialize_element(byte))?;
    tuple.end()
}

type ReadByte<'a> = &'a mut dyn FnMut() -> Option<u8>;

/// Lets `parse` read as many bytes as it needs.
fn deserialize_raw<'de, D: Deserializer<'de>, T>(
    deserializer: D,
    parse: fn(ReadByte) -> Option<T>,
) -> Result<T, D::Error> {
    struct RawVisitor<T>(fn(ReadByte) -> Option<T>);

    impl<'de, T> Visitor<'de> for RawVisitor<T> {
        type Value = T;

        fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
            formatter.write_str("a self-delimiting field")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut bytes: A) -> Result<T, A::Error> {
            (self.0)(&mut || bytes.next_element().ok().flatten()).ok_or_else(|| de::Error::custom("invalid field"))
        }
    }

    deserializer.deserialize_tuple(usize::MAX, RawVisitor(parse))
}

fn read_bytes(read_byte: ReadByte, count: usize) -> Option<Vec<u8>> {
    (0..count).map(|_| read_byte()).collect()
}

/// A signature as its 48 bytes.
pub mod signature {
    use super::*;

    pub fn serialize<S: Serializer>(signature: &Signature, serializer: S) -> Result<S::Ok, S::Error> {
        serialize_raw(&signature.0, serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Signature, D::Error> {
        deserialize_raw(deserializer, |read_byte| {
            read_bytes(read_byte, Signature::BYTES)?.try_into().ok().map(Signature)
        })
    }
}

/// A set as the shorter of two forms. The first byte is the number of one-byte gaps between ascending members, or
/// `BITMAP_MARKER` plus the number of bitmap bytes.
pub mod node_set {
    use super::*;

    const BITMAP_MARKER: u8 = 128;

    fn encode_gaps(set: &NodeSet) -> Option<Vec<u8>> {
        let mut next_index = 0;
        set.iter().map(|index| u8::try_from(index - std::mem::replace(&mut next_index, index + 1)).ok()).collect()
    }

    pub fn serialize<S: Serializer>(set: &NodeSet, serializer: S) -> Result<S::Ok, S::Error> {
        let bitmap = set.to_bitmap(set.iter().last().map_or(0, |index| usize::from(index) + 1));
        let (marker, content) = match encode_gaps(set) {
            Some(gaps) if gaps.len() <= bitmap.len() => (0, gaps),
            _ => (BITMAP_MARKER, bitmap),
        };
        serialize_raw(&[&[marker + content.len() as u8], &content[..]].concat(), serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<NodeSet, D::Error> {
        deserialize_raw(deserializer, |read_byte| {
            let first_byte = read_byte()?;
            let content = read_bytes(read_byte, usize::from(first_byte % BITMAP_MARKER))?;
            if first_byte >= BITMAP_MARKER {
                return NodeSet::from_bitmap(&content);
            }
            let mut next_index = 0;
            let indexes = content.iter().map(|&gap| {
                next_index += usize::from(gap) + 1;
                (next_index <= MAX_NODE_COUNT).then(|| (next_index - 1) as NodeIndex)
            });
            indexes.collect()
        })
    }
}

/// An aggregate as its signers and its signature.
#[derive(Serialize, Deserialize)]
#[serde(remote = "Aggregate")]
pub struct CompactAggregate {
    #[serde(with = "node_set")]
    signers: NodeSet,
    #[serde(with = "signature")]
    signature: Signature,
}

/// Returns the concatenated bytes of `entries`.
pub fn join_entries(entries: &[EncodedEntry]) -> Vec<u8> {
    entries.iter().flat_map(|entry| entry.as_bytes()).copied().collect()
}

/// Reverses [`join_entries`].
pub fn split_entries(mut bytes: &[u8]) -> Result<Vec<EncodedEntry>, DecodeError> {
    let mut entries = Vec::new();
    while !bytes.is_empty() {
        let (entry, rest) = EncodedEntry::split_first(bytes)?;
        entries.push(entry);
        bytes = rest;
    }
    Ok(entries)
}

/// Entries as their total length and their concatenated bytes.
pub mod entries {
    use super::*;

    pub fn serialize<S: Serializer>(entries: &[EncodedEntry], serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&join_entries(entries))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<EncodedEntry>, D::Error> {
        split_entries(<&[u8]>::deserialize(deserializer)?).map_err(de::Error::custom)
    }
}
