//! The history of officers' operations and card replacements.

use std::{
    collections::HashMap,
    io::{Read, Seek},
};

use slotledger_crypto::NodeIndex;
use slotledger_ledger::{Card, Entry, Movement, Proposal, SignedProposal};

use super::{fields::EntryPosition, scan::Scanner};
use crate::archive::ArchiveError;

pub(super) enum Action {
    /// The ledger accepted the proposal, and applied or scheduled it.
    Proposal(Box<Proposal>),
    ReplaceCard {
        old_card: Card,
        new_card: Card,
    },
    /// A depot reversed the replacement of this card.
    RestoreCard(Card),
}

pub(super) struct Event {
    pub position: EntryPosition,
    pub depot: NodeIndex,
    pub action: Action,
}

/// Returns all events in ledger order.
pub(super) fn list_events(scanner: &Scanner<impl Read + Seek>) -> Result<Vec<Event>, ArchiveError> {
    let entries =
        scanner.collect(0..scanner.archive.segments().len(), Some(&may_have_event), |committed, entries| {
            let entry = &committed.entry;
            let is_event = match entry {
                Entry::Reverse { .. } => committed.movements.is_empty(),
                _ => matches!(entry, Entry::Admin(_) | Entry::ReplaceCard { .. }),
            };
            entries.extend(
                (committed.is_applied && is_event).then(|| (committed.position, committed.depot, entry.clone())),
            );
        })?;
    let targets = scanner.find_requests(entries.iter().filter_map(|(_, depot, entry)| match entry {
        Entry::Reverse { sequence, .. } => Some((*depot, *sequence)),
        _ => None,
    }))?;
    let mut fragments_by_depot = HashMap::<NodeIndex, Vec<Vec<u8>>>::new();
    let events = entries.into_iter().filter_map(|(position, depot, entry)| {
        let action = match entry {
            Entry::ReplaceCard { old_card, new_card } => {
                Action::ReplaceCard { old_card: scanner.ledger.get_card(old_card), new_card }
            }
            Entry::Reverse { sequence, .. } => Action::RestoreCard(
                targets.get(&(depot, sequence)).filter(|target| target.new_card.is_some())?.household?,
            ),
            Entry::Admin(fragment) => {
                let fragments = fragments_by_depot.entry(depot).or_default();
                fragments.truncate(fragment.index.into());
                fragments.push(fragment.data);
                let bytes = (fragment.index == fragment.last_index).then(|| fragments.concat())?;
                Action::Proposal(Box::new(SignedProposal::from_bytes(&bytes).ok()?.proposal))
            }
            _ => return None,
        };
        Some(Event { position, depot, action })
    });
    Ok(events.collect())
}

/// Returns whether an applied entry moved no stock, or that of two depots as only officers can.
pub(super) fn may_have_event(applied_flags: &[bool], movements: &[Movement]) -> bool {
    let entries = movements.chunk_by(|left, right| left.entry_index == right.entry_index);
    let ordinary_count = entries.filter(|entry| entry.iter().all(|movement| movement.depot == entry[0].depot)).count();
    ordinary_count < applied_flags.iter().filter(|&&is_applied| is_applied).count()
}
