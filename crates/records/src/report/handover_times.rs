//! Orders a late, dated or offline issue against the moves of its household, as the ledger's rules do.

use std::{
    collections::HashMap,
    io::{Read, Seek},
};

use slotledger_crypto::NodeIndex;
use slotledger_ledger::{Date, EncodedEntry, Entry, EntryTime, MemberMove};

use super::scan::{CommittedEntry, Scanner, may_have_event};
use crate::archive::ArchiveError;

/// A move with the depot of its entry, if it has one, and the dates on which that was accepted and committed.
#[derive(Clone, Copy)]
struct DatedMove {
    member_move: MemberMove,
    depot: Option<NodeIndex>,
    dates: (Date, Date),
}

/// By household id, its moves, oldest first.
#[derive(Default)]
pub(super) struct HouseholdMoves(HashMap<u64, Vec<DatedMove>>);

impl HouseholdMoves {
    /// `dates` has the first height and the corrected date of each segment.
    pub fn read(
        scanner: &Scanner<impl Read + Seek>,
        moves: &[MemberMove],
        dates: &[(u64, Date)],
    ) -> Result<Self, ArchiveError> {
        let find_segment = |it: &MemberMove| {
            dates.partition_point(|&(height, _)| height <= get_previous_time(it.time).0).saturating_sub(1)
        };
        let segment_indexes =
            moves.first().zip(moves.last()).map_or(0..0, |(first, last)| find_segment(first)..find_segment(last) + 1);
        let acceptances = scanner.collect(segment_indexes, Some(&may_have_event), |entry, acceptances| {
            if matches!(entry.entry, Entry::Household(_) | Entry::Reverse(_)) {
                let time = (entry.position.height, entry.position.index + 1);
                acceptances.extend(entry.to_encoded().get_accepted_on().map(|date| (time, (entry.depot, date))));
            }
        })?;
        let (acceptances, mut moves_by_id) = (HashMap::<_, _>::from_iter(acceptances), Self::default());
        for &member_move in moves {
            let (commit_date, (depot, accepted_on)) =
                (dates[find_segment(&member_move)].1, acceptances.get(&member_move.time).copied().unzip());
            let dates = (accepted_on.map_or(commit_date, |date| date.min(commit_date)), commit_date);
            for id in [member_move.source, member_move.target] {
                moves_by_id.0.entry(id).or_default().push(DatedMove { member_move, depot, dates });
            }
        }
        Ok(moves_by_id)
    }

    /// Returns the time nearest to `day_end`, the last moment of its date, at which the household `id` had the persons who
    /// got the goods of `entry`. `has_persons` tells whether it had any at a time.
    pub fn find_handover_time(
        &self,
        id: u64,
        entry: &CommittedEntry,
        day_end: EntryTime,
        has_persons: impl Fn(EntryTime) -> bool,
    ) -> EntryTime {
        let (Some(moves), Some(date)) = (self.0.get(&id), entry.get_stated_date()) else { return day_end };
        let (encoded_entry, booking_time) = (entry.to_encoded(), (entry.position.height, entry.position.index));
        let moves = &moves[..moves.partition_point(|it| it.member_move.time <= booking_time)];
        let is_earlier = |it: &DatedMove| date > if it.depot == Some(entry.depot) { it.dates.0 } else { it.dates.1 };
        let bounds = match encoded_entry.get_offline_tag() {
            // A move's time follows its entry, or is the start of the next block.
            Some(tag) => [moves.partition_point(|it| it.member_move.time <= (u64::from(tag.base_height) + 1, 0)); 2],
            None => [
                moves.iter().rposition(is_earlier).map_or(0, |index| index + 1),
                moves.iter().position(|it| it.dates.0 > date).unwrap_or(moves.len()),
            ],
        };
        let times = (bounds[0].min(bounds[1])..=bounds[0].max(bounds[1])).filter_map(|count| {
            let previous_move = moves[..count].last().map(|it| it.member_move);
            let last_time = moves.get(count).map_or(booking_time, |it| get_previous_time(it.member_move.time));
            let time = day_end.min(last_time).max(previous_move.map_or((0, 0), |it| it.time));
            let is_emptied =
                previous_move.is_some_and(|it| (it.source, it.remaining_size) == (id, 0) && it.time == time);
            (!is_emptied && has_persons(time)).then_some(time)
        });
        times.take(get_position_index(&entry.entry, &encoded_entry).saturating_add(1)).last().unwrap_or(day_end)
    }
}

/// Returns which of the positions that its date permits the handover `entry` has.
fn get_position_index(entry: &Entry, encoded_entry: &EncodedEntry) -> usize {
    let is_first = matches!(entry, Entry::LateIssue(_)) || encoded_entry.get_accepted_on().is_some();
    encoded_entry.get_earlier_move_count().map_or(if is_first { 0 } else { usize::MAX }, usize::from)
}

fn get_previous_time((height, index): EntryTime) -> EntryTime {
    index.checked_sub(1).map_or((height.saturating_sub(1), usize::MAX), |index| (height, index))
}
