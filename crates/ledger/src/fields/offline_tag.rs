//! The fact that marks an entry of the offline counter, and by which the ledger books it at most once.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use super::{CARD_ORDER, DecodeError, FieldReader, FieldWriter};
use crate::CardNumber;

// Orders of the exponential-Golomb codes.
const HEIGHT_ORDER: u32 = 20;
const NUMBER_ORDER: u32 = 6;
const INDEX_ORDER: u32 = 2;

/// Identifies an offline entry among those of its depot. Clients treat its text as opaque.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct OfflineTag {
    /// The height of the committed state against which the node accepted the entry.
    pub base_height: u32,
    /// Distinguishes the entries with one `base_height`.
    pub number: u16,
    /// Present exactly in a reversal.
    pub withdrawal: Option<Withdrawal>,
}

/// The pending issue that an offline reversal takes back. The reversal's `sequence` is the one that the issue gets unless
/// entries that its node generates overtake it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Withdrawal {
    /// The number of clients' entries that were pending before the issue.
    pub queue_index: u16,
    /// The card. An entry with another card at that position is not reversed.
    pub card: CardNumber,
}

/// The text is no [`OfflineTag`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid offline_tag {0:?}: copy it from the entry in the node's first reply")]
pub struct OfflineTagError(String);

impl OfflineTag {
    pub(crate) fn write_fields(&self, writer: &mut FieldWriter) {
        writer.write_golomb(HEIGHT_ORDER, self.base_height.into());
        writer.write_golomb(NUMBER_ORDER, self.number.into());
        writer.write_option(self.withdrawal, |writer, Withdrawal { queue_index, card }| {
            writer.write_golomb(INDEX_ORDER, queue_index.into());
            writer.write_golomb(CARD_ORDER, card);
        });
    }

    pub(crate) fn read_fields(reader: &mut FieldReader) -> Result<Self, DecodeError> {
        Ok(Self {
            base_height: reader.read_golomb(HEIGHT_ORDER, "offline_tag")?,
            number: reader.read_golomb(NUMBER_ORDER, "offline_tag")?,
            withdrawal: reader.read_option(|reader| {
                let queue_index = reader.read_golomb(INDEX_ORDER, "offline_tag")?;
                Ok(Withdrawal { queue_index, card: reader.read_golomb(CARD_ORDER, "offline_tag")? })
            })?,
        })
    }

    fn parse_fields(text: &str) -> Option<Self> {
        let fields = Vec::from_iter(text.splitn(4, '-'));
        let withdrawal = match *fields.get(2..)? {
            [] => None,
            [index, card] => Some(Withdrawal { queue_index: index.parse().ok()?, card: card.parse().ok()? }),
            _ => return None,
        };
        Some(Self { base_height: fields[0].parse().ok()?, number: fields[1].parse().ok()?, withdrawal })
    }
}

impl FromStr for OfflineTag {
    type Err = OfflineTagError;

    fn from_str(text: &str) -> Result<Self, OfflineTagError> {
        Self::parse_fields(text).ok_or_else(|| OfflineTagError(text.to_owned()))
    }
}

impl TryFrom<String> for OfflineTag {
    type Error = OfflineTagError;

    fn try_from(text: String) -> Result<Self, OfflineTagError> {
        text.parse()
    }
}

impl fmt::Display for OfflineTag {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.base_height, self.number)?;
        self.withdrawal.map_or(Ok(()), |it| write!(formatter, "-{}-{}", it.queue_index, it.card))
    }
}

impl From<OfflineTag> for String {
    fn from(tag: OfflineTag) -> Self {
        tag.to_string()
    }
}
