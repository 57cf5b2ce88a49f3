//! Refuses the new rows that the comparison cannot vouch for.

use slotledger_ledger::{Catalog, EntryKind};

use super::{
    claims::{Claims, RowLine},
    history::BookedLine,
};
use crate::import::{
    answers::{Answers, MatchingRows},
    map::options::DepotState,
    messages::Messages,
};

/// Adds an error for each such row among the open ones of `claims`.
pub(super) fn check_new_rows(
    claims: &Claims,
    depot: &DepotState,
    catalog: &Catalog,
    answers: &Answers,
    messages: &mut Messages,
) {
    let lines = &claims.history.lines;
    let counts =
        Vec::from_iter(lines.iter().filter(|booked| booked.is_standing() && booked.line.kind == EntryKind::Count));
    for row in claims.rows.iter().filter(|row| row.is_open()) {
        let is_declared_new = answers.new_lines.contains(&row.entry.line);
        let may_be_booked = !is_declared_new && answers.matching_rows != Some(MatchingRows::Book);
        // Before the catalog had its offset, a row could be booked on the day before its date.
        let gap_end_date = depot.gap_end_date.filter(|end_date| row.line.date <= Some(end_date.add_days(1)));
        let error = if let Some(error) = &row.entry.waybill_error {
            error.clone()
        } else if let Some(end_date) = gap_end_date.filter(|_| may_be_booked) {
            format!(
                "the node lacks some of this depot's entries up to {end_date}, so it cannot compare the row with them; fill \
                 the gap with `slotledger restore`, or pass --matching-rows book if every such row is new"
            )
        } else if let Some(other) = find_other_bins(row, &counts, depot).filter(|_| !is_declared_new) {
            format!(
                "the count sets the whole stock, but lacks a bin of {}; put all bins in one file, with 0 for an empty one, or \
                 pass --new-lines {} if it covers all goods",
                other.submission.describe(catalog),
                row.entry.line
            )
        } else {
            continue;
        };
        messages.add_error(row.entry.line, error);
    }
}

/// Returns the last of `counts` if `row` names bins, and omits one in which that count found goods on the same day. On the
/// next day, it must share one. It would replace that part of the stocktake.
fn find_other_bins<'c, 'a>(
    row: &RowLine,
    counts: &[&'c BookedLine<'a>],
    depot: &DepotState,
) -> Option<&'c BookedLine<'a>> {
    let own_bins = Vec::from_iter(row.entry.bins.iter().map(|(hash, _)| *hash));
    let other = *own_bins.first().and_then(|_| counts.iter().rfind(|booked| booked.line.may_have_goods(&row.line)))?;
    let bins = other.source.map(|source| &source.bins).filter(|bins| !bins.is_empty())?;
    let (date, other_date) = (row.line.date.unwrap_or(depot.date), other.list_dates().last()?);
    let is_partial = match date {
        _ if date == other_date => !bins.iter().all(|bin| own_bins.contains(bin)),
        _ => date == other_date.add_days(1) && !bins.iter().any(|bin| own_bins.contains(bin)),
    };
    is_partial.then_some(other)
}

/// Returns whether a row without an id has claimed a line that equals one of the entry at `entry_index`, and a count lies
/// between the two. The file cannot tell which of them has lost its row, and the stock depends on that.
pub(super) fn has_equal_entry_across_count(claims: &Claims, entry_index: usize) -> bool {
    let lines = &claims.history.lines;
    claims.history.line_ranges[entry_index].clone().any(|index| {
        let rows = claims.rows.iter().filter(|row| !row.has_id() && !row.is_changed && row.is_equal(&lines[index]));
        rows.filter_map(|row| row.booked_index).any(|other_index| {
            let mut between = lines[index.min(other_index)..index.max(other_index)].iter().skip(1);
            between.any(|it| {
                it.is_standing() && it.line.kind == EntryKind::Count && lines[index].line.may_have_goods(&it.line)
            })
        })
    })
}
