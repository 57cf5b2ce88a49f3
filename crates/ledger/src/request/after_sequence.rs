//! The position among a depot's entries at which a stocktake sheet was opened.

use std::{fmt, num::NonZeroU32, str::FromStr};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use utoipa::openapi::{ObjectBuilder, OneOfBuilder, RefOr, Schema, Type};

/// A checksum has six hexadecimal digits.
const CHECKSUM_MASK: u32 = 0xff_ffff;

/// The last entry before a count or a movement: its sequence number, or text such as `814-P3-7F2A1C` if it is pending.
///
/// A number cannot name a pending entry. Generated entries may overtake it, and a restored disk gives its number to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct AfterSequence {
    /// The entry's sequence number, or the one that it gets if only the clients' pending entries commit.
    pub sequence: u64,
    pending_entries: Option<PendingEntries>,
}

/// The clients' entries that were pending.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct PendingEntries {
    pub entry_count: NonZeroU32,
    last_checksum: u32,
}

/// The text is not an [`AfterSequence`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("after_sequence must be an entry's number, or a sheet's text such as 814-P3-7F2A1C")]
pub struct AfterSequenceError;

impl AfterSequence {
    /// Returns the position after the committed entries below `end_sequence` and the clients' pending entries with
    /// `checksums`, oldest first. Returns `None` if there is no entry.
    pub fn new(end_sequence: u64, checksums: impl IntoIterator<Item = u32>) -> Option<Self> {
        let Some((entry_count, checksum)) = (1..).zip(checksums).last() else {
            return end_sequence.checked_sub(1).map(Self::from);
        };
        let pending_entries =
            PendingEntries { entry_count: NonZeroU32::new(entry_count)?, last_checksum: checksum & CHECKSUM_MASK };
        Some(Self { sequence: end_sequence + u64::from(entry_count) - 1, pending_entries: Some(pending_entries) })
    }

    /// Returns the first sequence number that had not committed, and the entries that were pending, if there were any.
    pub(crate) fn get_pending_entries(self) -> Option<(u64, PendingEntries)> {
        self.pending_entries.map(|it| (self.sequence - u64::from(it.entry_count.get() - 1), it))
    }
}

impl PendingEntries {
    /// Returns whether the last of the entries has `checksum`.
    pub fn has_last_checksum(self, checksum: u32) -> bool {
        checksum & CHECKSUM_MASK == self.last_checksum
    }
}

impl From<u64> for AfterSequence {
    fn from(sequence: u64) -> Self {
        Self { sequence, pending_entries: None }
    }
}

impl fmt::Display for AfterSequence {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}", self.sequence)?;
        self.pending_entries.map_or(Ok(()), |it| write!(formatter, "-P{}-{:06X}", it.entry_count, it.last_checksum))
    }
}

impl FromStr for AfterSequence {
    type Err = AfterSequenceError;

    fn from_str(text: &str) -> Result<Self, AfterSequenceError> {
        let parse_parts = || match Vec::from_iter(text.trim().split('-'))[..] {
            [sequence] => sequence.parse::<u64>().ok().map(Self::from),
            [sequence, entry_count, checksum] if checksum.len() == 6 => {
                let sequence: u64 = sequence.parse().ok()?;
                let entry_count: NonZeroU32 = entry_count.strip_prefix(['P', 'p'])?.parse().ok()?;
                let pending_entries =
                    Some(PendingEntries { entry_count, last_checksum: u32::from_str_radix(checksum, 16).ok()? });
                (u64::from(entry_count.get() - 1) <= sequence).then_some(Self { sequence, pending_entries })
            }
            _ => None,
        };
        parse_parts().ok_or(AfterSequenceError)
    }
}

impl Serialize for AfterSequence {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.pending_entries {
            None => serializer.serialize_u64(self.sequence),
            Some(_) => serializer.collect_str(self),
        }
    }
}

impl<'de> Deserialize<'de> for AfterSequence {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        #[serde(untagged, expecting = "expected an entry's number or a sheet's text as after_sequence")]
        enum Form {
            Number(u64),
            Text(String),
        }
        match Form::deserialize(deserializer)? {
            Form::Number(sequence) => Ok(sequence.into()),
            Form::Text(text) => text.parse().map_err(de::Error::custom),
        }
    }
}

impl utoipa::PartialSchema for AfterSequence {
    fn schema() -> RefOr<Schema> {
        let text = ObjectBuilder::new().schema_type(Type::String).pattern(Some(r"^\d+(-[Pp]\d+-[0-9A-Fa-f]{6})?$"));
        let description = "The number of a committed entry, or text such as `814-P3-7F2A1C` that names a pending one.";
        OneOfBuilder::new().item(u64::schema()).item(text).description(Some(description)).into()
    }
}

impl utoipa::ToSchema for AfterSequence {}
