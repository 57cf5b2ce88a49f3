//! Visits the entries of an archive on all cores. See `journal/report-access.md`.

use std::{
    cell::OnceCell,
    collections::{BTreeSet, HashMap},
    io::{Read, Seek},
    ops::Range,
};

use rayon::prelude::*;
use slotledger_crypto::NodeIndex;
use slotledger_ledger::{EncodedEntry, EntryRequest, Ledger, Movement};

use super::fields::EntryPosition;
use crate::archive::{Archive, ArchiveError, ArchivedBlock, BlockFilter, EncodedSegment, Segment};

/// The number of segments that are in memory at once, for each thread.
const SEGMENTS_PER_THREAD: usize = 4;
const MAX_CHUNK_SEGMENTS: usize = 32;

/// A depot and the sequence number of one of its entries.
pub(super) type EntryKey = (NodeIndex, u64);

/// A committed entry with its results.
pub(super) struct CommittedEntry<'a> {
    pub position: EntryPosition,
    pub depot: NodeIndex,
    pub entry: &'a EncodedEntry,
    pub is_applied: bool,
    pub movements: &'a [Movement],
    /// Returns the entry's number at its depot. The first call in a segment decodes all of its blocks.
    pub get_sequence: &'a dyn Fn() -> u64,
}

/// An archive with the state after its last block, which has the names of every height.
pub(super) struct Scanner<'a, R> {
    pub archive: &'a Archive<R>,
    pub ledger: Ledger,
    /// For each segment, and for the end of the archive, the next sequence number by depot.
    next_sequences: Vec<HashMap<NodeIndex, u64>>,
}

impl<'a, R: Read + Seek> Scanner<'a, R> {
    pub fn new(archive: &'a Archive<R>) -> Result<Self, ArchiveError> {
        let mut next_sequences = vec![HashMap::<NodeIndex, u64>::new()];
        for (segment_index, segment) in archive.segments().iter().enumerate() {
            let mut sequences = next_sequences[segment_index].clone();
            for (&depot, &entry_count) in &segment.summary.totals.entry_counts {
                sequences
                    .entry(depot)
                    .and_modify(|next| *next = next.saturating_add(entry_count))
                    .or_insert(entry_count);
            }
            next_sequences.push(sequences);
        }
        Ok(Self { archive, ledger: archive.read_closing_state()?, next_sequences })
    }

    /// Returns the index of the segment that holds an entry, or the number of segments if none does.
    pub fn find_segment(&self, (depot, sequence): EntryKey) -> usize {
        self.next_sequences[1..].partition_point(|sequences| sequences.get(&depot).is_none_or(|&next| next <= sequence))
    }

    /// Calls `map` for each entry of the blocks that `filter` selects, and `consume` with the results in ledger order.
    pub fn for_each_chunk<T: Send, E: From<ArchiveError>>(
        &self,
        segment_indexes: impl IntoIterator<Item = usize>,
        filter: Option<BlockFilter>,
        map: impl Fn(&CommittedEntry, &mut Vec<T>) + Sync,
        mut consume: impl FnMut(Vec<T>) -> Result<(), E>,
    ) -> Result<(), E> {
        let chunk_length = MAX_CHUNK_SEGMENTS.min(SEGMENTS_PER_THREAD * rayon::current_num_threads());
        for indexes in Vec::from_iter(segment_indexes).chunks(chunk_length) {
            let read_segment = |&index: &usize| {
                Ok((self.archive.read_encoded_segment(&self.archive.segments()[index])?, &self.next_sequences[index]))
            };
            let segments = indexes.iter().map(read_segment).collect::<Result<Vec<_>, ArchiveError>>()?;
            let results = segments.par_iter().map(|(encoded, sequences)| map_segment(encoded, sequences, filter, &map));
            results.collect::<Vec<_>>().into_iter().try_for_each(|result| consume(result?))?;
        }
        Ok(())
    }

    /// As [`Scanner::for_each_chunk`], but returns all results.
    pub fn collect<T: Send>(
        &self,
        segment_indexes: impl IntoIterator<Item = usize>,
        filter: Option<BlockFilter>,
        map: impl Fn(&CommittedEntry, &mut Vec<T>) + Sync,
    ) -> Result<Vec<T>, ArchiveError> {
        let mut results = Vec::new();
        self.for_each_chunk(segment_indexes, filter, map, |chunk| {
            results.extend(chunk);
            Ok::<_, ArchiveError>(())
        })?;
        Ok(results)
    }

    /// Returns the entries with `keys`, such as the targets of reversals.
    pub fn find_requests(
        &self,
        keys: impl IntoIterator<Item = EntryKey>,
    ) -> Result<HashMap<EntryKey, EntryRequest>, ArchiveError> {
        let (keys, ledger) = (BTreeSet::from_iter(keys), &self.ledger);
        let mut segment_indexes: BTreeSet<_> = keys.iter().map(|&key| self.find_segment(key)).collect();
        segment_indexes.remove(&self.archive.segments().len());
        let requests = self.collect(segment_indexes, None, |entry, requests| {
            let key = (entry.depot, (entry.get_sequence)());
            requests.extend(keys.contains(&key).then(|| (key, ledger.describe_entry(entry.entry))));
        });
        requests.map(HashMap::from_iter)
    }

    /// Returns those of `segment_indexes` whose summaries pass `is_relevant`.
    pub fn select_segments(&self, segment_indexes: Range<usize>, is_relevant: impl Fn(&Segment) -> bool) -> Vec<usize> {
        segment_indexes.filter(|&index| is_relevant(&self.archive.segments()[index])).collect()
    }
}

fn map_segment<T>(
    encoded: &EncodedSegment,
    first_sequences: &HashMap<NodeIndex, u64>,
    filter: Option<BlockFilter>,
    map: impl Fn(&CommittedEntry, &mut Vec<T>),
) -> Result<Vec<T>, ArchiveError> {
    let blocks = encoded.decode_blocks(filter)?;
    let batch_sequences = OnceCell::new();
    let get_batch_sequence = |height: u64, batch_index: usize| {
        let sequences = batch_sequences.get_or_init(|| match filter {
            Some(_) => encoded.decode_blocks(None).map(|blocks| number_batches(&blocks, first_sequences)),
            None => Ok(number_batches(&blocks, first_sequences)),
        });
        sequences
            .as_ref()
            .map_or(0, |sequences| sequences[(height - encoded.segment.first_height) as usize][batch_index])
    };
    let mut results = Vec::new();
    for block in &blocks {
        let (height, mut later_movements) = (block.height(), &block.movements[..]);
        let batches = block.certified.block.batches.iter().enumerate();
        let entries = batches.flat_map(|(batch_index, batch)| {
            (0..).zip(&batch.entries).map(move |entry| (batch_index, batch.depot, entry))
        });
        for (index, ((batch_index, depot, (offset, entry)), &is_applied)) in
            entries.zip(&block.applied_flags).enumerate()
        {
            let movement_count = later_movements.iter().take_while(|movement| movement.entry_index == index).count();
            let movements;
            (movements, later_movements) = later_movements.split_at(movement_count);
            let position = EntryPosition { date: encoded.segment.summary.date, height, index };
            let get_sequence = &|| get_batch_sequence(height, batch_index).saturating_add(offset);
            map(&CommittedEntry { position, depot, entry, is_applied, movements, get_sequence }, &mut results);
        }
    }
    batch_sequences.into_inner().transpose().map(|_| results)
}

/// Returns the first sequence number of each batch of each of `blocks`.
fn number_batches(blocks: &[ArchivedBlock], first_sequences: &HashMap<NodeIndex, u64>) -> Vec<Vec<u64>> {
    let mut next_sequences = first_sequences.clone();
    let number_block = |block: &ArchivedBlock| {
        let sequences = block.certified.block.batches.iter().map(|batch| {
            let next_sequence = next_sequences.entry(batch.depot).or_default();
            std::mem::replace(next_sequence, next_sequence.saturating_add(batch.entries.len() as u64))
        });
        sequences.collect()
    };
    blocks.iter().map(number_block).collect()
}
