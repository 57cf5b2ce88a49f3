//! The position of a handover among the moves of its household.

use std::cmp::Ordering;

use slotledger_crypto::NodeIndex;

use crate::{
    CardNumber, Date,
    rules::Executor,
    state::{ChangeAcceptance, ChangeId, Household, MemberChange, MergedHousehold, ReopenedCard, Usage},
};

/// The most households through which a handover follows its persons.
const MAX_FOLLOWED_HOUSEHOLDS: usize = 32;

/// The interval between two moves of one household, in which a handover has taken place.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Position {
    pub first_card: CardNumber,
    /// The household's stored move before the handover.
    pub previous_move: Option<(ChangeId, MemberChange)>,
    /// Its stored move after the handover.
    pub next_move: Option<(ChangeId, MemberChange)>,
}

impl Position {
    fn new(first_card: CardNumber, moves: &[(ChangeId, MemberChange)], earlier_move_count: usize) -> Self {
        let (previous_move, next_move) = (moves[..earlier_move_count].last(), moves.get(earlier_move_count));
        Self { first_card, previous_move: previous_move.copied(), next_move: next_move.copied() }
    }

    /// Returns the lowest number of a move that follows the handover.
    fn get_first_change_id(&self) -> ChangeId {
        self.previous_move.map_or(0, |(id, _)| id + 1)
    }

    /// Returns the [`Usage::position`]. It is equal for all handovers between two moves, so their usages can be summed.
    pub(in crate::rules) fn encode(&self) -> Option<u32> {
        self.previous_move.or(self.next_move).map(|_| Usage::encode_position(self.get_first_change_id()))
    }
}

impl Executor<'_> {
    /// Returns the position of the executing late or dated issue to the household that held `card` on `date`.
    /// `default_index` selects among [`Self::list_positions`] if the entry does not.
    pub fn find_position(&self, card: CardNumber, date: Date, default_index: usize) -> Position {
        let positions = self.list_positions(card, date, self.depot);
        let index = self.document.facts.earlier_move_count.map_or(default_index, usize::from);
        positions[index.min(positions.len() - 1)]
    }

    /// Returns the position of an offline issue to the household with `first_card` in the state at `base_height`.
    pub(in crate::rules) fn find_offline_position(&self, first_card: CardNumber, base_height: u32) -> Position {
        let moves = self.list_numbered_moves(first_card);
        Position::new(first_card, &moves, moves.partition_point(|(_, change)| change.height <= base_height.into()))
    }

    /// Returns, oldest first, every position that the date permits for a handover at `depot` to the household that held
    /// `card` on `date`. There is at least one. Goods on a card whose persons had all left went to those persons.
    pub fn list_positions(&self, card: CardNumber, date: Date, depot: NodeIndex) -> Vec<Position> {
        let card = self.find_holder_on(card, date);
        let mut first_card = self.get_household(card).and_then(|household| household.first_card).unwrap_or(card);
        let (mut first_change_id, mut followed_count) = (0, 0);
        loop {
            let moves = self.list_numbered_moves(first_card);
            let orders = Vec::from_iter(moves.iter().map(|&(id, ref change)| match id < first_change_id {
                true => Ordering::Less,
                false => self.compare_move_date(id, change, date, depot),
            }));
            // A move that has waited for its commit may have a higher number than a later one.
            let after_earlier = orders.iter().rposition(|order| order.is_lt()).map_or(0, |index| index + 1);
            let before_later = orders.iter().position(|order| order.is_gt()).unwrap_or(moves.len());
            let counts = after_earlier.min(before_later)..=after_earlier.max(before_later);
            let first_position = Position::new(first_card, &moves, *counts.start());
            let last_count = *counts.end();
            let positions = counts.map(|count| Position::new(first_card, &moves, count));
            let positions = Vec::from_iter(positions.filter(|position| !self.is_vacant(position)));
            if !positions.is_empty() {
                return positions;
            }
            let Some((target, next_id)) = self.find_destination(&first_position) else {
                // The card was written out before its split was entered.
                return vec![Position::new(first_card, &moves, moves.len().min(last_count + 1))];
            };
            if followed_count == MAX_FOLLOWED_HOUSEHOLDS {
                return vec![first_position];
            }
            (first_card, first_change_id, followed_count) = (target, next_id, followed_count + 1);
        }
    }

    /// Returns how the move `id` is ordered against a handover at `depot` on `date`, or `Equal` if that is open.
    fn compare_move_date(&self, id: ChangeId, change: &MemberChange, date: Date, depot: NodeIndex) -> Ordering {
        let commit_date = self.get_change_date(change);
        let acceptance = self.transaction.get(id).map(|ChangeAcceptance(accepted_on)| accepted_on);
        let first_date = acceptance.map_or(commit_date, |it| self.settings.correct_recorded_date(it, change.epoch));
        // Another depot may not have known of the move until its commit.
        let last_date = if change.depot == depot { first_date } else { commit_date };
        match date {
            _ if last_date < date => Ordering::Less,
            _ if first_date > date => Ordering::Greater,
            _ => Ordering::Equal,
        }
    }

    /// Returns whether the household had no persons at `position`, because they had all left or not yet come.
    fn is_vacant(&self, &Position { first_card, previous_move, next_move }: &Position) -> bool {
        let is_emptied = previous_move.is_some_and(|(_, change)| change.empties_household(first_card));
        let is_reopened = || {
            let ids = previous_move.map_or(0, |(id, _)| id + 1)..=next_move.map_or(ChangeId::MAX, |(id, _)| id);
            self.transaction.get(first_card).is_some_and(|ReopenedCard(first_id)| ids.contains(&first_id))
        };
        let household = self.find_former_holder(first_card).map(|(_, household)| household);
        match next_move {
            Some((_, change)) if change.target != first_card => false,
            Some((_, change)) => change.is_new_card || is_emptied && change.is_undoing(),
            None if household.as_ref().is_some_and(|it| self.find_merge_target(it).is_some()) => true,
            None => {
                let has_persons = |household: &Household| household.is_registered() && household.get_size() > 0;
                is_emptied && !household.as_ref().is_some_and(has_persons) && !is_reopened()
            }
        }
    }

    /// Returns the household that the persons had joined at the vacant `position`, and the number after their move.
    fn find_destination(&self, position: &Position) -> Option<(CardNumber, ChangeId)> {
        match position.previous_move {
            Some((id, change)) if change.empties_household(position.first_card) => Some((change.target, id + 1)),
            _ if position.next_move.is_some() => None,
            // The merge has expired.
            _ => self.transaction.get(position.first_card).map(|MergedHousehold { target }| (target, 0)),
        }
    }

    /// Returns the stored moves of the household with `first_card`, oldest first.
    pub(in crate::rules) fn list_numbered_moves(&self, first_card: CardNumber) -> Vec<(ChangeId, MemberChange)> {
        let changes = self.iter_changes(first_card).map(|(id, change, _)| (id, change));
        changes.filter(|(_, change)| change.departure.is_some()).collect()
    }
}
