//! What a node's history tells about the counts of rule versions 1 to 3, of which the state has only a bound.

use std::ops::ControlFlow;

use super::{DepotHistory, PastEntry, Preparation, PrepareError, history::SearchEnd};
use crate::{Count, EncodedEntry, Entry, Line, MovementKind, rules::UndecidedGoods, state::CountOrigin};

impl<H: DepotHistory + ?Sized> Preparation<'_, H> {
    /// Returns whether an earlier rule version may have a standing count of `undecided` that the entry precedes, or that
    /// was taken after the entry `target_sequence`.
    pub(super) fn may_have_earlier_count(
        &self,
        UndecidedGoods { goods: (item, lot), count, .. }: &UndecidedGoods,
        target_sequence: Option<u64>,
    ) -> Result<bool, PrepareError<H::Error>> {
        if target_sequence.is_none() && count.origin == (CountOrigin::EarlierRules { is_logged: true }) {
            return Ok(true);
        }
        let line = Line { item: *item, quantity: 0, lot: lot.clone() };
        let changes = self.ledger.create_executor().get_external_changes(self.depot, *item);
        let has_stock_moves = changes.iter_changes(lot.as_ref()).any(|(_, change)| change.get_change() != 0);
        // The stock before the visited entries, while that is known.
        let stock = self.ledger.get_lot_stock(self.depot, *item, lot.as_ref());
        let mut level = (target_sequence.is_some() && !has_stock_moves).then_some(i128::from(stock));
        // Such a count was taken when the ledger last showed its book quantity, and kept the entries since.
        let (mut book_quantities, mut has_count) = (Vec::new(), false);
        let mut visit = |entry: &PastEntry| {
            if Some(entry.sequence) <= target_sequence {
                return ControlFlow::Break(());
            }
            let change: i128 = entry.iter_movements(&line).map(|movement| i128::from(movement.quantity)).sum();
            level = level.filter(|_| entry.has_effects).map(|level| level - change);
            if entry.sequence <= count.end_sequence
                && self.ledger.get_reversing_sequence(self.depot, entry.sequence).is_none()
            {
                book_quantities.extend(find_book_quantity(entry, &line));
            }
            has_count = book_quantities
                .iter()
                .any(|&quantity| quantity.zip(level).is_none_or(|(it, level)| i128::from(it) == level));
            if has_count { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        };
        let search_end = match self.queued_entries.iter().rev().try_for_each(&mut visit) {
            ControlFlow::Break(()) => SearchEnd::Complete,
            ControlFlow::Continue(()) => self.visit_stored_entries(u64::MAX, |entry| visit(&entry))?,
        };
        Ok(has_count || search_end != SearchEnd::Complete)
    }
}

/// If `entry` may be an applied count of `line`'s item and lot, returns its book quantity as far as that is known.
fn find_book_quantity(entry: &PastEntry, line: &Line) -> Option<Option<u64>> {
    let mut movements = entry.iter_movements(line);
    if entry.has_effects && !movements.any(|it| it.kind == MovementKind::CountAdjustment && !it.is_reversal) {
        return None;
    }
    match entry.entry.as_ref().map(EncodedEntry::decode) {
        None => Some(None),
        Some(Entry::Count(Count { line: other, book_quantity, .. })) => {
            ((other.item, &other.lot) == (line.item, &line.lot)).then_some(book_quantity)
        }
        Some(_) => None,
    }
}
