//! Refuses the new rows that the comparison cannot vouch for.

use rustc_hash::FxHashSet;
use slotledger_ledger::{EntryKind, LotCode};

use super::{
    claims::{Claims, RowLine},
    history::BookedLine,
    planner::PlanInput,
};
use crate::import::{answers::MatchingRows, map::options::DepotState, messages::Messages};

/// Adds an error for each such row among the open ones of `claims`.
pub(super) fn check_new_rows(
    claims: &Claims,
    PlanInput { file, depot, catalog, answers, .. }: PlanInput,
    messages: &mut Messages,
) {
    let lines = &claims.history.lines;
    let counts =
        Vec::from_iter(lines.iter().filter(|booked| booked.is_standing() && booked.line.kind == EntryKind::Count));
    let is_counted =
        |goods: &&(String, LotCode)| file.counted_lots.contains(&(goods.0.to_ascii_lowercase(), goods.1.clone()));
    let omitted_lots = Vec::from_iter(depot.lots.iter().filter(|goods| !is_counted(goods)));
    let moved_lines = claims.rows.iter().filter(|row| !row.entry.is_count()).map(|row| &row.line);
    let known_lots =
        lines.iter().filter(|it| it.is_standing()).map(|it| &it.line).chain(moved_lines).filter_map(|it| it.lot);
    let known_lots = FxHashSet::from_iter(known_lots.chain(depot.lots.iter().map(|(_, lot)| lot)));
    // A spreadsheet rewrites a code that looks like a date or a number, and the count would add its goods again.
    let find_omitted_lot = |row: &RowLine| {
        row.line.lot.filter(|lot| row.entry.is_count() && !known_lots.contains(lot))?;
        omitted_lots.iter().find(|(item, _)| item.eq_ignore_ascii_case(row.line.item)).map(|(_, lot)| lot)
    };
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
        } else if let Some(lot) = find_omitted_lot(row).filter(|_| !is_declared_new) {
            format!(
                "the depot does not hold this lot, and no row has its lot {lot}, whose code a spreadsheet may have changed; \
                 correct the code, or pass --new-lines {} if it is another lot",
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
