//! The household register as it was at any entry, so that a later change does not alter an earlier month's report.

use rayon::prelude::*;
use rustc_hash::FxHashMap;
use slotledger_crypto::NodeIndex;
use slotledger_ledger::{Card, CardNumber, Genesis, Ledger, Operation, Proposal, Registration, Update};

use super::{
    fields::EntryPosition,
    operations::{Action, Event},
};
use crate::archive::Segment;

/// A height and an index in that block.
type Time = (u64, usize);

#[derive(Clone, Copy)]
pub(super) struct Household {
    /// It stays the same when the card is replaced.
    pub id: u64,
    pub size: u8,
    pub home_depot: Option<NodeIndex>,
}

struct Replacement {
    new_card: Card,
    depot: NodeIndex,
    position: EntryPosition,
}

pub(super) struct RegisterHistory<'a> {
    ledger: &'a Ledger,
    /// By a card's number in entries, its last holder and the time of that state. It answers most queries in one lookup.
    last_states: FxHashMap<CardNumber, (Time, Household)>,
    /// By household id, its successive states.
    households: Vec<Vec<(Time, Household)>>,
    /// By card, the id of each household that held it, or `None` from its withdrawal.
    holders: FxHashMap<Card, Vec<(Time, Option<usize>)>>,
    /// The standing replacement of each replaced card.
    replacements: FxHashMap<Card, Replacement>,
    /// By withdrawn card, the card to which its household returned.
    withdrawals: FxHashMap<Card, Card>,
    /// By the time of a replacement, the nonce of the operation that undid it.
    undoing_nonces: FxHashMap<Time, u64>,
}

impl<'a> RegisterHistory<'a> {
    pub fn new(genesis: &Genesis, ledger: &'a Ledger, segments: &[Segment], events: &[Event]) -> Self {
        let mut history = Self {
            ledger,
            last_states: FxHashMap::default(),
            households: Vec::new(),
            holders: FxHashMap::default(),
            replacements: FxHashMap::default(),
            withdrawals: FxHashMap::default(),
            undoing_nonces: FxHashMap::default(),
        };
        history.holders.reserve(genesis.parameters().households.len());
        genesis
            .parameters()
            .households
            .iter()
            .for_each(|registration| history.register_household((0, 0), &registration));
        let cancelled_nonces = Vec::from_iter(events.iter().filter_map(|event| match get_proposal(event)?.operation {
            Operation::CancelScheduled { nonce, .. } => Some((nonce, get_effective_time(event, segments)?)),
            _ => None,
        }));
        let mut timed_events = Vec::from_iter(events.iter().filter_map(|event| {
            let (time, nonce) =
                (get_effective_time(event, segments)?, get_proposal(event).map(|proposal| proposal.nonce));
            let is_cancelled =
                cancelled_nonces.iter().any(|&(other, cancel_time)| Some(other) == nonce && cancel_time < time);
            (!is_cancelled).then_some((time, event))
        }));
        timed_events.sort_by_key(|(time, _)| *time);
        timed_events.into_iter().for_each(|(time, event)| history.apply_event(time, event));
        let last_states = history.holders.par_iter().filter_map(|(&card, holders)| {
            let &(holder_time, id) = holders.last()?;
            let &(state_time, household) = history.households[id?].last()?;
            Some((ledger.find_card(card)?, (holder_time.max(state_time), household)))
        });
        history.last_states = last_states.collect();
        history
    }

    /// Returns the household that held the card `number` at `position`. An unregistered card is one of one person.
    pub fn get_household(&self, number: CardNumber, position: EntryPosition) -> Household {
        let time = (position.height, position.index);
        if let Some(&(_, household)) = self.last_states.get(&number).filter(|(start_time, _)| *start_time <= time) {
            return household;
        }
        let card = Card::Number(number).to_number().map_or_else(|| self.ledger.get_card(number), Card::Number);
        self.find_household(card, time).unwrap_or(Household { id: u64::MAX - number, size: 1, home_depot: None })
    }

    /// Returns the nonce of the officers' operation that undid the card replacement at `position`.
    pub fn find_undoing_nonce(&self, position: EntryPosition) -> Option<u64> {
        self.undoing_nonces.get(&(position.height, position.index)).copied()
    }

    fn find_household(&self, card: Card, time: Time) -> Option<Household> {
        get_value_at(&self.households[get_value_at(self.holders.get(&card)?, time)??], time)
    }

    fn apply_event(&mut self, time: Time, event: &Event) {
        match &event.action {
            &Action::ReplaceCard { old_card, new_card } => {
                let id = self.find_household(old_card, time).map(|household| household.id as usize);
                self.holders.entry(new_card).or_default().push((time, id));
                self.replacements
                    .insert(old_card, Replacement { new_card, depot: event.depot, position: event.position });
            }
            Action::RestoreCard(card) => self.restore_card(time, *card, None),
            Action::Proposal(proposal) => self.apply_proposal(time, proposal),
        }
    }

    fn apply_proposal(&mut self, time: Time, Proposal { nonce, operation, .. }: &Proposal) {
        match operation {
            Operation::RegisterHouseholds(registrations) => {
                registrations.iter().for_each(|registration| self.register_household(time, registration));
            }
            &Operation::Update(Update::RegisterHouseholds { mut card, size, home_depot, is_existing }) => {
                while is_existing
                    && self.find_household(card, time).is_none()
                    && let Some(&old_card) = self.withdrawals.get(&card)
                {
                    card = old_card;
                }
                // Without a size, the ledger drops the update of an unregistered card.
                if let Some(size) = size.or_else(|| Some(self.find_household(card, time)?.size)) {
                    self.register_household(time, &Registration { card, size, home_depot });
                }
            }
            Operation::ClearHomeDepot { card } => {
                if let Some(household) = self.find_household(*card, time) {
                    self.households[household.id as usize].push((time, Household { home_depot: None, ..household }));
                }
            }
            Operation::RestoreCard { card } => self.restore_card(time, *card, Some(*nonce)),
            Operation::UndoDepots { depots, since } => {
                let is_undone = |card: &Card| {
                    std::iter::successors(self.replacements.get(card), |replacement| {
                        self.replacements.get(&replacement.new_card)
                    })
                    .take(self.replacements.len())
                    .all(|replacement| depots.contains(&replacement.depot) && replacement.position.date >= *since)
                };
                let cards: Vec<_> = self.replacements.keys().copied().filter(is_undone).collect();
                cards.into_iter().for_each(|card| self.restore_card(time, card, Some(*nonce)));
            }
            _ => {}
        }
    }

    fn register_household(&mut self, time: Time, &Registration { card, size, home_depot }: &Registration) {
        let previous = self.find_household(card, time).unwrap_or_else(|| {
            self.holders.entry(card).or_default().push((time, Some(self.households.len())));
            self.households.push(Vec::with_capacity(1));
            Household { id: self.households.len() as u64 - 1, size: 1, home_depot: None }
        });
        // Size 0 suspends a card. A late issue to it still went to its persons.
        let size = if size == 0 { previous.size } else { size };
        let household = Household { size, home_depot: home_depot.or(previous.home_depot), ..previous };
        self.households[household.id as usize].push((time, household));
    }

    fn restore_card(&mut self, time: Time, mut card: Card, nonce: Option<u64>) {
        while let Some(replacement) = self.replacements.remove(&card) {
            let EntryPosition { height, index, .. } = replacement.position;
            self.undoing_nonces.extend(nonce.map(|nonce| ((height, index), nonce)));
            self.withdrawals.insert(replacement.new_card, card);
            card = replacement.new_card;
            self.holders.entry(card).or_default().push((time, None));
        }
    }
}

fn get_value_at<T: Copy>(values: &[(Time, T)], time: Time) -> Option<T> {
    values.iter().rfind(|(start_time, _)| *start_time <= time).map(|(_, value)| *value)
}

fn get_proposal(event: &Event) -> Option<&Proposal> {
    if let Action::Proposal(proposal) = &event.action { Some(proposal) } else { None }
}

/// Returns the time from which `event` holds, or `None` if the ledger has not reached its date.
fn get_effective_time(event: &Event, segments: &[Segment]) -> Option<Time> {
    let commit_time = (event.position.height, event.position.index);
    let Some(proposal) = get_proposal(event) else { return Some(commit_time) };
    let height = match proposal.get_effective_date() {
        Some(date) => {
            let is_due =
                |segment: &&Segment| segment.get_last_height() >= commit_time.0 && segment.summary.date >= date;
            segments.iter().find(is_due)?.first_height
        }
        None => proposal.effective_height,
    };
    Some(commit_time.max((height, 0)))
}
