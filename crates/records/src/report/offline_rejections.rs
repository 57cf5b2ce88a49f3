//! Finds the offline entries that the ledger has never booked.

use std::{
    io::{Read, Seek},
    ops::Range,
};

use rustc_hash::{FxHashMap, FxHashSet};
use slotledger_crypto::NodeIndex;
use slotledger_ledger::{Entry, EntryTime, Movement};

use super::scan::{CommittedEntry, Scanner};
use crate::archive::ArchiveError;

/// A depot, and the height and number of a tag.
type TagKey = (NodeIndex, u32, u16);

/// Returns `None` for a withdrawal, which moves no goods and is rejected whenever its scan is.
fn get_tag_key(entry: &CommittedEntry) -> Option<TagKey> {
    let tag = entry.to_encoded().get_offline_tag().filter(|tag| tag.withdrawal.is_none())?;
    Some((entry.depot, tag.base_height, tag.number))
}

/// Returns the positions of the rejected offline entries in `segment_indexes`. Devices resend their entries, so it omits one
/// that has an applied copy or an earlier one.
pub(super) fn list_rejected_offline_entries(
    scanner: &Scanner<impl Read + Seek>,
    segment_indexes: Range<usize>,
) -> Result<FxHashSet<EntryTime>, ArchiveError> {
    let has_rejection = |applied_flags: &[bool], _: &[Movement]| applied_flags.contains(&false);
    let keys = FxHashSet::from_iter(scanner.collect(segment_indexes, Some(&has_rejection), |entry, keys| {
        keys.extend((!entry.is_applied).then(|| get_tag_key(entry)).flatten());
    })?);
    let Some(first_height) = keys.iter().map(|&(_, height, _)| u64::from(height)).min() else {
        return Ok(FxHashSet::default());
    };
    let segment_indexes = 0..scanner.archive.segments().len();
    let segment_indexes = scanner.select_segments(segment_indexes, |segment| segment.get_last_height() >= first_height);
    let copies = scanner.collect(segment_indexes, None, |entry, copies| {
        let time = (entry.position.height, entry.position.index);
        let key = get_tag_key(entry).filter(|key| keys.contains(key));
        copies.extend(key.map(|key| (key, entry.entry.clone(), (!entry.is_applied).then_some(time))));
    })?;
    // By tag, each content with the position of its first copy, or with `None` if a copy is applied.
    let mut contents = FxHashMap::<TagKey, Vec<(Entry, Option<EntryTime>)>>::default();
    for (key, entry, time) in copies {
        let contents = contents.entry(key).or_default();
        match contents.iter_mut().find(|(other, _)| *other == entry) {
            Some((_, first_time)) => *first_time = time.min(*first_time),
            None => contents.push((entry, time)),
        }
    }
    Ok(contents.into_values().flatten().filter_map(|(_, time)| time).collect())
}
