//! Compact encodings of single fields, for `#[serde(with = "...")]`.

use std::fmt;

use serde::de::{self, SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use slotledger_crypto::{Aggregate, MAX_NODE_COUNT, NodeIndex, NodeSet, Signature};

/// Writes `bytes` with no length prefix.
fn serialize_raw<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    let mut tuple = serializer.serialize_tuple(bytes.len())?;
    bytes.iter().try_for_each(|byte| tuple.serialize_element(byte))?;
    tuple.end()
}

pub(crate) type ReadByte<'a> = &'a mut dyn FnMut() -> Option<u8>;

/// Lets `parse` read as many bytes as it needs.
pub(crate) fn deserialize_raw<'de, D: Deserializer<'de>, T>(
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

/// A signature as its bytes, with no length prefix.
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

/// A set in the shortest of three forms. The two high bits of the first byte name the form, and the others count the
/// bytes that follow: one-byte gaps between ascending members, a bitmap, or gaps between the non-members up to and
/// including the first index above all members.
pub mod node_set {
    use super::*;

    const GAPS_FORM: u8 = 0;
    const COMPLEMENT_FORM: u8 = 1;
    const BITMAP_FORM: u8 = 2;
    const FORM_SHIFT: u8 = 6;

    fn encode_gaps(indexes: impl Iterator<Item = NodeIndex>) -> Option<Vec<u8>> {
        let mut next_index = 0;
        indexes.map(|index| u8::try_from(index - std::mem::replace(&mut next_index, index + 1)).ok()).collect()
    }

    fn decode_gaps(gaps: &[u8]) -> Vec<NodeIndex> {
        let mut next_index = 0;
        let decode_gap = |&gap: &u8| {
            next_index += NodeIndex::from(gap) + 1;
            next_index - 1
        };
        gaps.iter().map(decode_gap).collect()
    }

    pub fn serialize<S: Serializer>(set: &NodeSet, serializer: S) -> Result<S::Ok, S::Error> {
        let end_index = set.iter().last().map_or(0, |index| index + 1);
        let forms = [
            (GAPS_FORM, encode_gaps(set.iter())),
            (COMPLEMENT_FORM, encode_gaps((0..=end_index).filter(|&index| !set.contains(index)))),
            (BITMAP_FORM, Some(set.to_bitmap(end_index.into()))),
        ];
        let possible_forms = forms.into_iter().filter_map(|(form, content)| Some((form, content?)));
        let (form, content) = possible_forms.min_by_key(|(_, content)| content.len()).expect("every set has a bitmap");
        serialize_raw(&[&[form << FORM_SHIFT | content.len() as u8], &content[..]].concat(), serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<NodeSet, D::Error> {
        deserialize_raw(deserializer, |read_byte| {
            let first_byte = read_byte()?;
            let content = read_bytes(read_byte, usize::from(first_byte % (1 << FORM_SHIFT)))?;
            let indexes = || {
                let indexes = decode_gaps(&content);
                indexes.iter().all(|&index| usize::from(index) <= MAX_NODE_COUNT).then_some(indexes)
            };
            let to_member = |index: NodeIndex| (usize::from(index) < MAX_NODE_COUNT).then_some(index);
            match first_byte >> FORM_SHIFT {
                GAPS_FORM => indexes()?.into_iter().map(to_member).collect(),
                COMPLEMENT_FORM => {
                    let others = indexes()?;
                    Some((0..*others.last()?).filter(|index| others.binary_search(index).is_err()).collect())
                }
                BITMAP_FORM => NodeSet::from_bitmap(&content),
                _ => None,
            }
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

/// An aggregate in its compact encoding, for use inside an `Option`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Votes(#[serde(with = "CompactAggregate")] pub Aggregate);
