//! The chunks that a node has overheard, as known bytes of the proposal that repeats their rows (rule D11).
//!
//! Nothing here is trusted: a wrong byte only makes the proposal fail its checksum until more symbols arrive.

use std::collections::BTreeMap;

use slotledger_crypto::{NodeIndex, NodeSet};

use super::erasure::{KnownBytes, MAX_SOURCE_COUNT, OBJECT_HEADER_BYTES};
use crate::batch::{ChunkSpec, count_sealed_bytes};
use crate::wire::{Grants, HashPrefix, Manifest, ObjectId, Rows, encode};

/// The most chunks that a node keeps. The largest block has fewer than 600.
const MAX_CHUNK_COUNT: usize = 1024;

/// How a chunk was on air, which determines how many nodes have it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exposure {
    /// Once, from its depot.
    Direct,
    /// From a relay too.
    Forwarded,
    /// In a plan with parity.
    Coded,
}

struct Chunk {
    /// The part of the batch's rows.
    bytes: Vec<u8>,
    exposure: Exposure,
}

/// The chunks since the last proposal.
#[derive(Default)]
pub struct OverheardChunks {
    /// The leader and the parent of their grants.
    round: Option<(NodeIndex, HashPrefix)>,
    signers: NodeSet,
    /// Whether the latest grants have parity.
    has_parity: bool,
    /// By depot and offset in its rows.
    chunks: BTreeMap<(NodeIndex, usize), Chunk>,
}

impl OverheardChunks {
    /// Follows the `grants` of a plan of `leader`. A depot that has caught up since the last pass answers
    /// its repeated grant with other bytes, so its earlier chunks are dropped.
    pub fn record_grants(&mut self, leader: NodeIndex, grants: &Grants, has_parity: bool) {
        if !grants.depots.is_empty() && self.round != Some((leader, grants.parent)) {
            *self = Self { round: Some((leader, grants.parent)), ..Self::default() };
        }
        self.chunks.retain(|(depot, _), _| !grants.depots.contains(*depot));
        (self.signers, self.has_parity) = (self.signers.union(&grants.signers), has_parity);
    }

    /// Adds the `data` of `chunk`. A relay's copy replaces no other.
    pub fn add_chunk(&mut self, chunk: &ChunkSpec, data: &[u8], is_direct: bool) {
        let header_bytes = count_sealed_bytes(0, self.signers.contains(chunk.depot));
        let key = (chunk.depot, chunk.range.start.saturating_sub(header_bytes));
        let is_needed = !chunk.is_confirmation && (is_direct || !self.chunks.contains_key(&key));
        if let Some(bytes) = data.get(header_bytes.saturating_sub(chunk.range.start)..)
            && is_needed
            && data.len() <= chunk.range.len()
            && self.chunks.len() < MAX_CHUNK_COUNT
        {
            let exposure = match is_direct {
                _ if self.has_parity => Exposure::Coded,
                true => Exposure::Direct,
                false => Exposure::Forwarded,
            };
            self.chunks.insert(key, Chunk { bytes: bytes.to_vec(), exposure });
        }
    }

    /// Iterates over the chunks of `depot` within its first `row_bytes`: the offset, the bytes, and the exposure.
    fn iter_chunks(&self, depot: NodeIndex, row_bytes: usize) -> impl Iterator<Item = (usize, &[u8], Exposure)> {
        self.chunks.range((depot, 0)..(depot, row_bytes)).map(move |(&(_, offset), chunk)| {
            (offset, &chunk.bytes[..chunk.bytes.len().min(row_bytes - offset)], chunk.exposure)
        })
    }

    /// Returns the manifest of the encoded proposal `object`, whose new block has `rows`.
    pub fn create_manifest(&self, object: &[u8], rows: &Rows, symbol_bytes: u8) -> Option<Manifest> {
        let batches: Vec<_> = rows.batches.iter().flat_map(encode).collect();
        let offset = object.windows(batches.len().max(1)).position(|window| window == batches)?;
        // The leader's own batch and a laggard's were not on air in this encoding.
        let is_unheard = |(depot, rows): &(NodeIndex, &Vec<u8>)| {
            !self.iter_chunks(*depot, rows.len()).flat_map(|(_, bytes, _)| bytes).eq(rows.iter())
        };
        Some(Manifest {
            symbol_bytes,
            offset: offset.try_into().ok()?,
            depots: rows.depots,
            lengths: rows.batches.iter().map(|rows| rows.len().try_into().ok()).collect::<Option<_>>()?,
            unheard_depots: rows.depots.iter().zip(&rows.batches).filter(is_unheard).map(|(depot, _)| depot).collect(),
        })
    }

    /// Returns the bytes of the proposal with `id` that `manifest` and the chunks determine. A chunk counts if
    /// `is_heard` holds for its exposure. Returns `None` if no object is as large as `manifest` states.
    pub fn find_known_bytes(
        &self,
        manifest: &Manifest,
        id: ObjectId,
        mut is_heard: impl FnMut(Exposure) -> bool,
    ) -> Option<KnownBytes> {
        let max_bytes = MAX_SOURCE_COUNT * usize::from(manifest.symbol_bytes);
        let mut sources = vec![None; OBJECT_HEADER_BYTES + usize::from(manifest.offset)];
        for (depot, &length) in manifest.depots.iter().zip(&manifest.lengths) {
            sources.extend(encode(&length).into_iter().map(Some));
            let start = sources.len();
            sources.resize(Some(start + usize::from(length)).filter(|&end| end <= max_bytes)?, None);
            for (offset, bytes, exposure) in self.iter_chunks(depot, length.into()) {
                if !manifest.unheard_depots.contains(depot) && is_heard(exposure) {
                    sources[start + offset..].iter_mut().zip(bytes).for_each(|(source, &byte)| *source = Some(byte));
                }
            }
        }
        (sources.len() <= max_bytes).then(|| KnownBytes { id, symbol_bytes: manifest.symbol_bytes.into(), sources })
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use slotledger_crypto::Signature;

    use super::*;
    use crate::batch::{Envelope, list_chunks};
    use crate::dissemination::erasure::{Encoder, FIRST_CODED_INDEX};
    use crate::dissemination::objects::Dissemination;
    use crate::wire::{ObjectKind, SizeClass};

    /// Returns the symbols after which a node decodes a block of 60 batches, as a share of its source symbols. The node
    /// gets what `edit_chunk` leaves of each chunk.
    fn measure_needed_share(mut edit_chunk: impl FnMut(usize, Vec<u8>) -> Option<Vec<u8>>) -> f32 {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let batches = Vec::from_iter((1..=60).map(|rank| Vec::from_iter((0..20 + 600 / rank).map(|_| rng.random()))));
        let rows = Rows { depots: NodeSet::full(60), batches };
        // Depot 59 is the leader, and depot 3 signs.
        let sizes = rows.batches[..59].iter().map(|rows| SizeClass::round_up(rows.len())).collect();
        let grants = Grants { depots: NodeSet::full(59), sizes, signers: NodeSet::from_iter([3]), ..Grants::default() };
        let [mut leader, mut node] = [(); 2].map(|()| OverheardChunks::default());
        [&mut leader, &mut node].into_iter().for_each(|overheard| overheard.record_grants(59, &grants, false));
        for (index, chunk) in list_chunks(&grants).unwrap().iter().enumerate() {
            let signature = (chunk.depot == 3).then_some(Signature([7; Signature::BYTES]));
            let rows = rows.batches[usize::from(chunk.depot)].clone();
            let sealed = Envelope { signature, follows_parent: true, rows }.seal(&[1; 32], 0);
            let data = sealed.get(chunk.range.start..chunk.range.end.min(sealed.len())).unwrap_or_default();
            leader.add_chunk(chunk, data, true);
            edit_chunk(index, data.to_vec()).into_iter().for_each(|data| node.add_chunk(chunk, &data, true));
        }
        let object = encode(&([9_u8; 30], &rows, [8_u8; 20]));
        let (encoder, manifest) = (
            Encoder::new(ObjectKind::Proposal, &object, 80).unwrap(),
            leader.create_manifest(&object, &rows, 80).unwrap(),
        );
        assert_eq!(manifest.unheard_depots, NodeSet::from_iter([59]));
        let mut dissemination = Dissemination::default();
        dissemination.set_known_bytes(node.find_known_bytes(&manifest, encoder.id(), |_| true));
        for (symbol_count, index) in (1..).zip(FIRST_CODED_INDEX..FIRST_CODED_INDEX + 200) {
            let missing_count = dissemination.count_missing_symbols(&encoder.id());
            let delivery = dissemination.handle_symbol(None, encoder.encode_symbol(index), &NodeSet::new(), &mut rng);
            if let Some(decoded) = delivery.object {
                assert_eq!((decoded.object(), missing_count), (&object[..], Some(1)));
                return symbol_count as f32 / encoder.get_source_count() as f32;
            }
        }
        panic!("the proposal did not decode");
    }

    #[test]
    fn node_needs_symbols_only_for_the_chunks_that_it_has_missed() {
        assert!(measure_needed_share(|_, data| Some(data)) < 0.08);
        assert!(measure_needed_share(|index, data| (index % 4 > 0).then_some(data)) < 0.45);
        assert!(measure_needed_share(|_, _| None) > 0.95);
    }

    #[test]
    fn wrong_chunk_costs_no_more_than_all_symbols() {
        let share = measure_needed_share(|index, data| Some(if index == 20 { vec![0; data.len()] } else { data }));
        assert!((0.95..1.05).contains(&share), "{share}");
    }

    #[test]
    fn repeated_grant_drops_the_earlier_chunks_of_its_depot_only() {
        let create_grants = |count| Grants {
            depots: NodeSet::full(count),
            sizes: vec![SizeClass::round_up(5); count],
            ..Grants::default()
        };
        let mut overheard = OverheardChunks::default();
        overheard.record_grants(9, &create_grants(2), false);
        list_chunks(&create_grants(2)).unwrap().iter().for_each(|chunk| overheard.add_chunk(chunk, &[1; 7], true));
        overheard.record_grants(9, &create_grants(1), false);
        assert_eq!([0, 1].map(|depot| overheard.iter_chunks(depot, 5).count()), [0, 1]);
    }

    #[test]
    fn manifest_of_an_impossible_object_is_refused() {
        let (depots, lengths) = (NodeSet::full(150), vec![u16::MAX; 150]);
        let manifest = Manifest { symbol_bytes: 250, offset: 0, depots, lengths, unheard_depots: NodeSet::new() };
        for manifest in [manifest.clone(), Manifest { symbol_bytes: 0, lengths: Vec::new(), ..manifest }] {
            assert!(OverheardChunks::default().find_known_bytes(&manifest, [0; 8], |_| true).is_none());
        }
    }
}
