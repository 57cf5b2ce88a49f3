//! Visits the entries of an archive on all cores. See `journal/report-access.md`.

use std::{
    cell::RefCell,
    collections::{BTreeSet, HashMap, VecDeque},
    io::{Read, Seek},
    ops::Range,
    sync::mpsc,
};

use rustc_hash::{FxHashMap, FxHashSet};
use slotledger_crypto::NodeIndex;
use slotledger_ledger::{Date, EncodedEntry, Entry, EntryRequest, LateIssue, Ledger, Movement, Reverse};

use super::fields::EntryPosition;
use crate::archive::{Archive, ArchiveError, EncodedBlock, EncodedSegment, Segment};

/// The number of segments that are in memory at once, for each thread.
const TASKS_PER_THREAD: usize = 4;
const MAX_TASK_COUNT: usize = 64;

/// A depot and the sequence number of one of its entries.
pub(super) type EntryKey = (NodeIndex, u64);
/// Selects a block by its applied flags and its movements.
pub(super) type BlockFilter<'a> = &'a (dyn Fn(&[bool], &[Movement]) -> bool + Sync);
type Sequences = FxHashMap<NodeIndex, u64>;

/// A committed entry with its results.
pub(super) struct CommittedEntry<'a> {
    pub position: EntryPosition,
    pub depot: NodeIndex,
    pub entry: Entry,
    bytes: &'a [u8],
    pub is_applied: bool,
    pub movements: &'a [Movement],
    /// Returns the entry's number at its depot. It decodes the blocks that the filter skipped.
    pub get_sequence: &'a dyn Fn() -> u64,
}

/// An archive with the state after its last block, which has the names of every height.
pub(super) struct Scanner<'a, R> {
    pub archive: &'a Archive<R>,
    pub ledger: Ledger,
    /// For each segment, and for the end of the archive, the next sequence number by depot.
    next_sequences: Vec<Sequences>,
}

impl<'a, R: Read + Seek> Scanner<'a, R> {
    pub fn new(archive: &'a Archive<R>) -> Result<Self, ArchiveError> {
        let mut next_sequences = vec![Sequences::default()];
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
        let max_task_count = MAX_TASK_COUNT.min(TASKS_PER_THREAD * rayon::current_num_threads());
        let (mut segment_indexes, map) = (segment_indexes.into_iter(), &map);
        // This thread reads ahead of the workers, into the buffers that they have finished with.
        rayon::in_place_scope(|scope| {
            let (mut receivers, mut free_buffer) = (VecDeque::new(), Vec::new());
            loop {
                while receivers.len() < max_task_count
                    && let Some(index) = segment_indexes.next()
                {
                    let segment = &self.archive.segments()[index];
                    let encoded = self.archive.read_encoded_segment(segment, std::mem::take(&mut free_buffer))?;
                    let ((sender, receiver), sequences) = (mpsc::channel(), &self.next_sequences[index]);
                    scope.spawn(move |_| drop(sender.send(map_segment(encoded, sequences, filter, map))));
                    receivers.push_back(receiver);
                }
                let Some(receiver) = receivers.pop_front() else { return Ok(()) };
                let results;
                (results, free_buffer) = receiver.recv().expect("a worker sends its result")?;
                consume(results)?;
            }
        })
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
        let ledger = &self.ledger;
        self.find_entries(keys, |entry| entry.describe(ledger).0)
    }

    /// Returns the result of `map` for each entry with one of `keys`.
    pub fn find_entries<T: Send>(
        &self,
        keys: impl IntoIterator<Item = EntryKey>,
        map: impl Fn(&CommittedEntry) -> T + Sync,
    ) -> Result<HashMap<EntryKey, T>, ArchiveError> {
        let keys = FxHashSet::from_iter(keys);
        let mut segment_indexes: BTreeSet<_> = keys.iter().map(|&key| self.find_segment(key)).collect();
        segment_indexes.remove(&self.archive.segments().len());
        let results = self.collect(segment_indexes, None, |entry, results| {
            let key = (entry.depot, (entry.get_sequence)());
            results.extend(keys.contains(&key).then(|| (key, map(entry))));
        });
        results.map(HashMap::from_iter)
    }

    /// Returns those of `segment_indexes` whose summaries pass `is_relevant`.
    pub fn select_segments(&self, segment_indexes: Range<usize>, is_relevant: impl Fn(&Segment) -> bool) -> Vec<usize> {
        segment_indexes.filter(|&index| is_relevant(&self.archive.segments()[index])).collect()
    }
}

impl CommittedEntry<'_> {
    /// Returns the entry's `occurred_on`, `issued_on` or `counted_on`, if that is a date.
    pub fn get_stated_date(&self) -> Option<Date> {
        match self.entry {
            Entry::LateIssue(LateIssue { issued_on, .. }) => Some(issued_on),
            _ => EncodedEntry::read_stated_date(self.bytes),
        }
    }

    /// Returns the entry that this one has reversed.
    pub fn get_target_key(&self) -> Option<EntryKey> {
        let Entry::Reverse(Reverse { sequence, .. }) = self.entry else { return None };
        self.is_applied.then_some((self.depot, sequence))
    }

    /// Returns the entry with its submitter and its stated facts.
    pub fn to_encoded(&self) -> EncodedEntry {
        // No block hash covers an entry that is not canonical, so only a forged archive has one.
        EncodedEntry::from_bytes(self.bytes).unwrap_or_else(|_| EncodedEntry::boot(0))
    }

    /// Returns whether the entry is an issue of the offline counter.
    pub fn is_offline_issue(&self) -> bool {
        matches!(self.entry, Entry::Issue(_))
            && self.get_stated_date().is_some()
            && self.to_encoded().get_offline_tag().is_some()
    }

    /// Returns whether a node generated the entry, or has let it overtake those of its clients.
    pub fn is_generated(&self) -> bool {
        self.entry.is_system() && !matches!(&self.entry, Entry::Admin(fragment) if !fragment.is_overtaking())
    }

    /// Returns the entry with its names, and its submitter.
    pub fn describe(&self, ledger: &Ledger) -> (EntryRequest, Option<String>) {
        let entry = self.to_encoded();
        let mut request = ledger.describe_entry(&entry);
        if let Entry::Reverse(Reverse { sequence, .. }) = self.entry {
            request.target_sequence = Some(sequence);
        }
        (request, ledger.get_submitter(self.depot, &entry))
    }
}

/// Numbers the entries of one segment. It decodes a skipped block only if a later number is needed.
struct SequenceCounter<'a> {
    next_sequences: Sequences,
    skipped_blocks: Vec<EncodedBlock<'a>>,
    result: Result<(), ArchiveError>,
}

impl SequenceCounter<'_> {
    fn count_entry(&mut self, depot: NodeIndex) {
        let next_sequence = self.next_sequences.entry(depot).or_default();
        *next_sequence = next_sequence.saturating_add(1);
    }

    fn get_next_sequence(&mut self, depot: NodeIndex) -> u64 {
        while let Some(block) = self.skipped_blocks.pop() {
            if let Err(error) = block.visit_entries(|depot, _, _| self.count_entry(depot)) {
                self.result = Err(error);
            }
        }
        self.next_sequences.get(&depot).copied().unwrap_or(0)
    }
}

/// Returns the results, and the buffer of `encoded`.
fn map_segment<T>(
    encoded: EncodedSegment,
    first_sequences: &Sequences,
    filter: Option<BlockFilter>,
    map: impl Fn(&CommittedEntry, &mut Vec<T>),
) -> Result<(Vec<T>, Vec<u8>), ArchiveError> {
    let (segment, payload, mut results) = (encoded.segment, encoded.into_payload()?, Vec::new());
    let counter = RefCell::new(SequenceCounter {
        next_sequences: first_sequences.clone(),
        skipped_blocks: Vec::new(),
        result: Ok(()),
    });
    let (mut bytes, mut applied_flags, mut movements) = (&payload[..], Vec::new(), Vec::new());
    for height in segment.first_height..=segment.get_last_height() {
        let block = EncodedBlock::take_from(&mut bytes, height, &mut applied_flags, &mut movements)?;
        if filter.is_some_and(|filter| !filter(&applied_flags, &movements)) {
            counter.borrow_mut().skipped_blocks.push(block);
            continue;
        }
        let (mut index, mut later_movements) = (0, &movements[..]);
        block.visit_entries(|depot, entry, bytes| {
            let movement_count = later_movements.iter().take_while(|movement| movement.entry_index == index).count();
            let movements;
            (movements, later_movements) = later_movements.split_at(movement_count);
            let entry = entry.resolve_target(movements);
            let position = EntryPosition { date: segment.summary.date, height: block.height, index };
            let is_applied = applied_flags.get(index) == Some(&true);
            let get_sequence = &|| counter.borrow_mut().get_next_sequence(depot);
            map(&CommittedEntry { position, depot, entry, bytes, is_applied, movements, get_sequence }, &mut results);
            counter.borrow_mut().count_entry(depot);
            index += 1;
        })?;
    }
    counter.into_inner().result?;
    Ok((results, payload))
}

/// Returns whether an applied entry moved no stock, or that of two depots as only officers can.
pub(super) fn may_have_event(applied_flags: &[bool], movements: &[Movement]) -> bool {
    let entries = movements.chunk_by(|left, right| left.entry_index == right.entry_index);
    let ordinary_count = entries.filter(|entry| entry.iter().all(|movement| movement.depot == entry[0].depot)).count();
    ordinary_count < applied_flags.iter().filter(|&&is_applied| is_applied).count()
}
