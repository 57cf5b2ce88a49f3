//! A relay's copies of one plan's chunks (rule E1).

use std::collections::BTreeMap;

use rand::Rng;
use rand::seq::SliceRandom;

use crate::wire::{KIND_BYTES, encode};

#[derive(Default)]
pub struct Forwarder {
    /// Each chunk that was heard, with the number of times that it was forwarded since the last list of missing ones.
    chunks: BTreeMap<u16, (Vec<u8>, usize)>,
    missing_bitmap: Option<Vec<u8>>,
}

impl Forwarder {
    pub fn add_chunk(&mut self, index: u16, data: &[u8]) {
        self.chunks.insert(index, (data.to_vec(), 0));
    }

    /// Keeps the backbone's copy of a chunk that this node has missed, so that it can pass it on (rule D7).
    pub fn add_relayed_chunk(&mut self, index: u16, data: &[u8]) {
        self.chunks.entry(index).or_insert_with(|| (data.to_vec(), 0));
    }

    pub fn record_nack(&mut self, missing_bitmap: Vec<u8>) {
        self.missing_bitmap = Some(missing_bitmap);
        self.chunks.values_mut().for_each(|(_, forward_count)| *forward_count = 0);
    }

    /// Records another relay's copy. A forged one does not count.
    pub fn record_forward(&mut self, index: u16, data: &[u8]) {
        if let Some((_, forward_count)) = self.chunks.get_mut(&index).filter(|(own_data, _)| own_data == data) {
            *forward_count += 1;
        }
    }

    /// Returns the missing chunks that fit in a frame of `body_bytes`, those with the fewest copies first.
    pub fn select_chunks(
        &self,
        body_bytes: usize,
        is_eligible: impl Fn(u16) -> bool,
        rng: &mut impl Rng,
    ) -> Vec<(u16, Vec<u8>)> {
        let is_missing = |index: u16| {
            // A contention window may follow the list.
            let get_bit =
                |bitmap: &Vec<u8>| bitmap.get(usize::from(index) / 8).is_none_or(|byte| byte >> (index % 8) & 1 == 1);
            self.missing_bitmap.as_ref().is_none_or(get_bit)
        };
        let mut chunks: Vec<_> =
            self.chunks.iter().filter(|(index, _)| is_missing(**index) && is_eligible(**index)).collect();
        chunks.shuffle(rng);
        chunks.sort_by_key(|(_, (_, forward_count))| *forward_count);
        let mut free_bytes = body_bytes.saturating_sub(KIND_BYTES);
        let fits = |chunk: &(u16, Vec<u8>)| {
            free_bytes.checked_sub(encode(chunk).len()).map(|rest| free_bytes = rest).is_some()
        };
        chunks.into_iter().map(|(index, (data, _))| (*index, data.clone())).filter(fits).collect()
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn copy_from_the_backbone_does_not_replace_the_chunk_from_its_depot() {
        let mut forwarder = Forwarder::default();
        forwarder.add_chunk(0, &[1]);
        (0..3).for_each(|index| forwarder.add_relayed_chunk(index, &[2]));
        let mut chunks = forwarder.select_chunks(90, |index| index < 2, &mut rand_chacha::ChaCha8Rng::seed_from_u64(1));
        chunks.sort();
        assert_eq!(chunks, [(0, vec![1]), (1, vec![2])]);
    }

    #[test]
    fn missing_chunk_without_a_true_copy_goes_first() {
        let mut forwarder = Forwarder::default();
        (0..3).for_each(|index| forwarder.add_chunk(index, &[index as u8; 10]));
        forwarder.record_nack(vec![0b110]);
        forwarder.record_forward(1, &[1; 10]);
        forwarder.record_forward(2, &[9; 10]);
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        assert_eq!(forwarder.select_chunks(20, |_| true, &mut rng), [(2, vec![2; 10])]);
        assert_eq!(forwarder.select_chunks(90, |_| true, &mut rng).len(), 2);
    }
}
