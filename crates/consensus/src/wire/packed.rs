//! Rice-coded lists for the fields of every round's plans and summaries, for `#[serde(with = "...")]`.
//!
//! A list is a byte string. Its first three bits are the parameter `k`. Each number follows as `number >> k` ones, a
//! zero and its low `k` bits. Ones pad the last byte.

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

const PARAMETER_BITS: u32 = 3;

fn list_bits(value: usize, bit_count: u32) -> impl Iterator<Item = bool> {
    (0..bit_count).rev().map(move |index| value >> index & 1 == 1)
}

fn read_bits(bits: &mut impl Iterator<Item = bool>, bit_count: u32) -> Option<usize> {
    (0..bit_count).try_fold(0, |value, _| Some(value << 1 | usize::from(bits.next()?)))
}

pub fn pack_numbers(numbers: &[usize]) -> Vec<u8> {
    let count_bits =
        |&parameter: &u32| numbers.iter().map(|number| (number >> parameter) + parameter as usize).sum::<usize>();
    let Some(parameter) = (0..1 << PARAMETER_BITS).min_by_key(count_bits).filter(|_| !numbers.is_empty()) else {
        return Vec::new();
    };
    let mut bits = Vec::from_iter(list_bits(parameter as usize, PARAMETER_BITS));
    for &number in numbers {
        bits.extend(std::iter::repeat_n(true, number >> parameter).chain([false]).chain(list_bits(number, parameter)));
    }
    bits.resize(bits.len().next_multiple_of(8), true);
    bits.chunks(8).map(|bits| bits.iter().fold(0, |byte, &bit| byte << 1 | u8::from(bit))).collect()
}

pub fn unpack_numbers(bytes: &[u8]) -> impl Iterator<Item = usize> {
    let mut bits = bytes.iter().flat_map(|&byte| list_bits(byte.into(), 8));
    let parameter = read_bits(&mut bits, PARAMETER_BITS).unwrap_or(0) as u32;
    std::iter::from_fn(move || Some(bits.position(|bit| !bit)? << parameter | read_bits(&mut bits, parameter)?))
}

/// A set as the gaps between its ascending members.
pub mod packed_set {
    use slotledger_crypto::{MAX_NODE_COUNT, NodeIndex, NodeSet};

    use super::*;

    pub fn serialize<S: Serializer>(set: &NodeSet, serializer: S) -> Result<S::Ok, S::Error> {
        let mut next_index = 0;
        let gaps = set.iter().map(|index| usize::from(index - std::mem::replace(&mut next_index, index + 1)));
        pack_numbers(&Vec::from_iter(gaps)).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<NodeSet, D::Error> {
        let mut next_index = 0;
        let decode_gap = |gap: usize| {
            next_index += gap + 1;
            (next_index <= MAX_NODE_COUNT).then(|| (next_index - 1) as NodeIndex)
        };
        let set: Option<_> = unpack_numbers(&Vec::deserialize(deserializer)?).map(decode_gap).collect();
        set.ok_or_else(|| D::Error::custom("a node index is out of range"))
    }
}

/// At most one size per node, as the least size and the excess of each over it.
pub mod packed_sizes {
    use slotledger_crypto::MAX_NODE_COUNT;

    use super::*;
    use crate::wire::SizeClass;

    pub fn serialize<S: Serializer>(sizes: &[SizeClass], serializer: S) -> Result<S::Ok, S::Error> {
        let min_size = sizes.iter().min().copied().unwrap_or_default();
        let excesses = Vec::from_iter(sizes.iter().map(|size| usize::from(size.0 - min_size.0)));
        (min_size, pack_numbers(&excesses)).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<SizeClass>, D::Error> {
        let (SizeClass(min_size), bytes) = <(_, Vec<u8>)>::deserialize(deserializer)?;
        let decode_size = |(index, excess): (usize, usize)| {
            u8::try_from(excess + usize::from(min_size)).ok().filter(|_| index < MAX_NODE_COUNT).map(SizeClass)
        };
        let sizes: Option<_> = unpack_numbers(&bytes).enumerate().map(decode_size).collect();
        sizes.ok_or_else(|| D::Error::custom("a size is out of range, or the sizes outnumber the nodes"))
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn every_seventh_of_150_nodes_takes_11_bytes() {
        assert_eq!(pack_numbers(&[6; 21]).len(), 11);
    }

    proptest! {
        #[test]
        fn numbers_survive_packing(numbers in vec(0..320_usize, 0..50), shift in 0..9_u32) {
            let numbers = Vec::from_iter(numbers.into_iter().map(|number| number >> shift));
            prop_assert_eq!(Vec::from_iter(unpack_numbers(&pack_numbers(&numbers))), numbers);
        }
    }
}
