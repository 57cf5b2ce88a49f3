//! The records of supervisors' changes of the register. A household is named by its first card.

use serde::{Deserialize, Serialize};
use slotledger_crypto::NodeIndex;

use crate::{CardNumber, Date};

/// Numbers the changes of all depots in order of execution.
pub(crate) type ChangeId = u64;

/// Persons have entered the household `target`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct MemberChange {
    /// The depot whose quota this record counts against.
    pub depot: NodeIndex,
    /// The sequence number of its entry at that depot.
    pub sequence: u64,
    /// The block that made the change.
    pub height: u64,
    pub date: Date,
    /// The number of date corrections before the change.
    pub epoch: u32,
    pub target: CardNumber,
    pub size: u8,
    /// Whether the change registered `target`.
    pub is_new_card: bool,
    /// Absent for persons who were in no household.
    pub departure: Option<Departure>,
}

/// The household that the persons of a [`MemberChange`] have left.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Departure {
    pub source: CardNumber,
    /// The number of persons who stayed.
    pub remaining_size: u8,
    /// Of the source's usages with the change's date, those from this ordinal on follow the change.
    pub source_ordinal: u8,
    /// The same for the usages of the target.
    pub target_ordinal: u8,
    /// The change that this one undoes.
    pub undone_id: Option<ChangeId>,
}

impl MemberChange {
    pub fn get_source(&self) -> Option<CardNumber> {
        self.departure.map(|departure| departure.source)
    }

    pub fn is_undoing(&self) -> bool {
        self.departure.is_some_and(|departure| departure.undone_id.is_some())
    }

    /// Returns whether the last persons of the household with `first_card` leave it.
    pub fn empties_household(&self, first_card: CardNumber) -> bool {
        self.departure.is_some_and(|it| (it.source, it.remaining_size) == (first_card, 0))
    }

    /// Returns the lowest ordinal of a usage with the change's date that follows it in the household with `first_card`.
    pub fn get_next_ordinal(&self, first_card: CardNumber) -> u16 {
        let select_ordinal =
            |it: Departure| if it.source == first_card { it.source_ordinal } else { it.target_ordinal };
        self.departure.map_or(0, select_ordinal).into()
    }

    pub fn iter_households(&self) -> impl Iterator<Item = CardNumber> + use<> {
        [self.target].into_iter().chain(self.get_source())
    }
}

/// A change that officers have neither confirmed nor revoked.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ProvisionalChange(pub MemberChange);

/// The provisional change with this identifier repeats one of this date and epoch, whose reversal officers have undone.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct RestoredChange(pub Date, pub u32);

/// A confirmed, undone or undoing change with a departure. It is kept as long as the collections that precede it.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct SettledChange(pub MemberChange);

/// Identified by a household and one of its stored changes.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ChangeLink;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct NextChangeId(pub ChangeId);

/// While the household has size 0, states that its members have all joined the household `target`.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct MergedHousehold {
    pub target: CardNumber,
}

/// A supervisor has registered the card with this identifier again. The changes below this number moved other persons.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ReopenedCard(pub ChangeId);

/// The last change that has taken persons from a household, or brought it persons from another.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct LastMove {
    pub id: ChangeId,
    /// The highest nonce of an operation that has confirmed such a change.
    pub confirming_nonce: Option<u64>,
}

/// The number of changes that a depot has made on `date`.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct DailyChangeCount {
    pub date: Date,
    pub count: u32,
}
