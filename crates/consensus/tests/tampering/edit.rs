//! Edits that turn a valid encoding into a nearby one. They know no frame format, so they cover new fields as well.

use arbitrary::Arbitrary;
use serde::Serialize;
use serde::de::DeserializeOwned;
use slotledger_consensus::wire::encode;

/// One change at `offset`, which wraps around.
#[derive(Clone, Copy, Debug, Arbitrary)]
pub struct Edit {
    offset: u8,
    change: Change,
}

#[derive(Clone, Copy, Debug, Arbitrary)]
enum Change {
    SetByte(u8),
    /// Sets one of 0, 1, 2 and 255.
    SetBoundaryByte(u8),
    AddToByte {
        is_negative: bool,
    },
    /// Replaces a byte by the varint of 2^`bit_count` - 1 - `distance`, with `distance` below 4.
    SetVarint {
        bit_count: u8,
        distance: u8,
    },
    Insert(u8),
    Remove,
    /// Repeats the bytes from the offset on.
    RepeatTail,
    Truncate,
}

/// Up to three edits. More would leave few encodings valid.
#[derive(Clone, Copy, Debug, Arbitrary)]
pub struct Edits([Option<Edit>; 3]);

impl Edits {
    pub fn edit_bytes(&self, mut bytes: Vec<u8>) -> Vec<u8> {
        for Edit { offset, change } in self.0.into_iter().flatten() {
            let Some(index) = usize::from(offset).checked_rem(bytes.len()) else { break };
            match change {
                Change::SetByte(byte) => bytes[index] = byte,
                Change::SetBoundaryByte(choice) => bytes[index] = (choice % 4).wrapping_sub(1),
                Change::AddToByte { is_negative } => {
                    bytes[index] = bytes[index].wrapping_add_signed(if is_negative { -1 } else { 1 })
                }
                Change::SetVarint { bit_count, distance } => {
                    let bit_count = [8, 9, 15, 16, 24, 32, 63, 64][usize::from(bit_count % 8)];
                    bytes.splice(index..=index, encode(&((u64::MAX >> (64 - bit_count)) - u64::from(distance % 4))));
                }
                Change::Insert(byte) => bytes.insert(index, byte),
                Change::Remove => drop(bytes.remove(index)),
                Change::RepeatTail => bytes.extend_from_within(index..),
                Change::Truncate => bytes.truncate(index),
            }
        }
        bytes
    }

    /// Returns the edited `value`, or `value` itself if the result does not decode.
    pub fn edit_value<T: Serialize + DeserializeOwned>(&self, value: T) -> T {
        postcard::from_bytes(&self.edit_bytes(encode(&value))).unwrap_or(value)
    }
}
