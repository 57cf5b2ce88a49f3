//! The records of the state that have no file of their own. State roots cover their layouts, so a new rule version only
//! appends variants.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use slotledger_crypto::NodeIndex;

use super::SettingValue;
use crate::{
    CardNumber, Date, DepotLimits, ItemIndex, LateIssuePolicy, LinkKeyRotation, LotCode, Operation, OperationResult,
    Proposal, ReasonCode,
};

/// The receiving depot, the sending depot and the item of a transfer.
pub(crate) type Route = ((NodeIndex, NodeIndex), ItemIndex);

/// The secret from which [`crate::BlockSalt`]s are derived. It is absent until the first salted block.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct SaltSeed(pub [u8; 32]);

/// The rules of the next block. It is absent under the first version.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct RuleVersion(pub u32);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Globals {
    pub start_date: Date,
    pub date: Date,
    pub is_register_required: bool,
    pub registered_count: u64,
    /// The sum of all depots' [`QuotaUsage::card_count`].
    pub quota_card_count: u32,
    /// The next card that garbage collection examines.
    pub collection_cursor: CardNumber,
    pub next_nonce: u64,
}

/// The ledger-wide values that the first rule version lacks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Settings {
    /// The date from which every collection is recorded with its own date.
    pub history_start: Date,
    /// Follows the ledger's date in bounded steps. Collections expire by this date.
    pub retention_date: Date,
    /// The last date that the depots' reports, not officers, have set.
    pub last_reported_date: Date,
    pub date_corrections: Vec<DateCorrection>,
    /// Whether a registration leaves [`Globals::is_register_required`] alone.
    pub is_register_choice_made: bool,
    pub depot_limits: DepotLimits,
}

/// A change of the date that shows earlier collections to have the wrong date.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum DateCorrection {
    /// No earlier collection can have been made after `to`.
    SetBack { from: Date, to: Date, was_reported: bool, is_undone: bool },
    /// The date was set back to `from` by mistake before `first_epoch`, so the collections since were made on `to`.
    Undo { first_epoch: u32, from: Date, to: Date },
}

/// What a depot has done on `date`, or in its month.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct DepotActivity {
    pub date: Date,
    pub household_count: u32,
    pub replacement_count: u32,
    pub monthly_late_issue_count: u32,
}

/// A depot's counters from before the date last skipped a day, in case that was a mistake.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct FormerActivity(pub DepotActivity);

/// An open flag, identified by its depot and its own sequence number.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Flag {
    pub date: Date,
    pub target_sequence: Option<u64>,
    pub card: Option<CardNumber>,
    pub submitter: Option<String>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct SubmitterName(pub String);

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct SuspendedDepot {
    /// The weight before the suspension.
    pub weight: u16,
}

/// The number of blocks under rule version 3 that have changed the committee.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct CommitteeChangeCount {
    /// The height of the first of them.
    pub first_height: u64,
    pub count: u64,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct NextRegisterIndex(pub u32);

/// The text of the card with this register index. It never changes.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct IndexedCard(pub String);

/// Identified by the hash and the index of an [`IndexedCard`]. These records are derived, in a trie of their own,
/// because hashes would be the largest part of a compressed checkpoint.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct CardHash;

impl CardHash {
    pub fn compute(text: &str) -> u32 {
        u32::from_le_bytes(*blake3::hash(text.as_bytes()).as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }
}

/// The state that only the depot's own entries change.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct DepotRecord {
    pub next_sequence: u64,
    /// The memory that the depot's [`super::UndoRecord`]s are charged.
    pub undo_log_bytes: usize,
    /// No [`super::UndoRecord`] has a lower sequence number. Eviction starts here, past the records that the block deleted.
    pub undo_log_start: u64,
    /// The index and last index of the fragment that continues the depot's incomplete operation.
    pub expected_fragment: Option<(u8, u8)>,
}

/// The records that a depot has caused to exist.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct QuotaUsage {
    /// Unregistered households and replaced cards.
    pub card_count: u32,
    /// Parcels on the depot's open waybills.
    pub transit_parcel_count: u32,
}

/// At least the number of lots beyond the guaranteed ones that the depot with this identifier has gained under rule
/// version 5 and still holds. Only reaching the limit recounts them, so that an issue need not write it.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct ExtraLotCount(pub usize);

/// The derived order is by expiry date first.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Lot {
    pub expires_on: Date,
    pub code: LotCode,
}

/// A quantity of one lot, or of an item that is not tracked by lot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Parcel {
    pub lot: Option<Lot>,
    pub quantity: u64,
}

impl Parcel {
    pub fn lot_code(&self) -> Option<&LotCode> {
        self.lot.as_ref().map(|lot| &lot.code)
    }
}

pub(crate) fn sum_quantities(parcels: &[Parcel]) -> u64 {
    parcels.iter().map(|parcel| parcel.quantity).sum()
}

/// Adds `added_parcels` to `parcels`, which stay in order of expiry. A lot code with two expiry dates is two lots.
pub(crate) fn merge_parcels(parcels: &mut Vec<Parcel>, added_parcels: &[Parcel]) {
    for parcel in added_parcels {
        match parcels.binary_search_by(|other| other.lot.cmp(&parcel.lot)) {
            Ok(index) => parcels[index].quantity += parcel.quantity,
            Err(index) => parcels.insert(index, parcel.clone()),
        }
    }
}

/// One depot's stock of one item.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Stock {
    /// Non-empty parcels of distinct lots, in order of expiry.
    pub parcels: Vec<Parcel>,
    /// The sequence number of the last count that raised the stock under the first rule version.
    pub surplus_sequence: Option<u64>,
    /// The sequence number of the last count that lowered the stock under the first rule version.
    pub shortage_sequence: Option<u64>,
}

impl Stock {
    pub fn get_lot_quantity(&self, code: Option<&LotCode>) -> u64 {
        self.parcels.iter().filter(|parcel| parcel.lot_code() == code).map(|parcel| parcel.quantity).sum()
    }
}

/// A depot's latest changes of expiry dates, oldest first.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct ExpiryLog {
    pub changes: Vec<ExpiryChange>,
    /// By item, the sequence number of the last change that was evicted.
    pub evicted_sequences: BTreeMap<ItemIndex, u64>,
}

/// The entry `sequence` gave the goods with `lot`'s code its date: those with `old_date`, or else all.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ExpiryChange {
    pub sequence: u64,
    pub item: ItemIndex,
    pub lot: Lot,
    pub old_date: Option<Date>,
    /// Whether the depot already held goods of `lot`, whose date thus does not rest on this change alone.
    pub was_date_held: bool,
}

/// The latest counts that changed a depot's stock of an item under rule version 2, oldest first.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct CountLog(pub Vec<CountRecord>);

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct CountRecord {
    pub lot: Option<LotCode>,
    pub sequence: u64,
    pub date: Date,
    pub book_quantity: u64,
    pub difference: i64,
    /// Whether this is a reversed count or the reversal of one.
    pub is_reversed: bool,
    /// Ascending inclusive ranges that cover every quantity that the lot has had until its next count.
    pub levels: Vec<(u64, u64)>,
}

/// One item of an open transfer, identified by its route and its sequence number at the sending depot.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Waybill {
    pub sent_on: Date,
    pub sent_quantity: u64,
    /// What is still in transit.
    pub parcels: Vec<Parcel>,
}

/// The route of the open waybill with this sender and number. It keeps a transfer reversible however old it is.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct WaybillRoute(pub Route);

/// The whole waybill with this sender and number. It replaces [`WaybillRoute`] after the first rule version.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Shipment {
    pub receiver: NodeIndex,
    pub sent_on: Date,
    pub reference: Option<String>,
    pub return_of: Option<u64>,
    pub lines: Vec<ShipmentLine>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct ShipmentLine {
    pub item: ItemIndex,
    pub sent_quantity: u64,
    pub lost_quantity: u64,
    pub loss_reason: Option<ReasonCode>,
    pub returned_quantity: u64,
}

impl Shipment {
    /// Returns the line of `item`, and adds it if it is absent.
    pub fn ensure_line(&mut self, item: ItemIndex) -> &mut ShipmentLine {
        let index = self.lines.iter().position(|line| line.item == item).unwrap_or(self.lines.len());
        if index == self.lines.len() {
            self.lines.push(ShipmentLine { item, ..ShipmentLine::default() });
        }
        &mut self.lines[index]
    }
}

/// The numbers of a sender's closed [`Shipment`]s, in order of closing.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct ClosedShipments(pub Vec<u64>);

/// The closed [`Shipment`]s with a loss or a return that have left a sender's [`ClosedShipments`], oldest first.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct RetainedShipments {
    pub numbers: Vec<u64>,
    /// A deleted shipment with this number or a higher one had neither a loss nor a return.
    pub horizon: u64,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct RecalledLots(pub BTreeSet<LotCode>);

/// Under rule versions 1 to 3, the depots' reports of dates that are later than the agreed date.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct CalendarRecord {
    pub reports: BTreeMap<NodeIndex, Date>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct LinkKeyRecord {
    pub height: u64,
    pub rotation: LinkKeyRotation,
}

/// The data of one fragment of a depot's incomplete operation.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct FragmentRecord(pub Vec<u8>);

/// An authorized proposal, identified by its effective height and the low half of its nonce.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ScheduledProposal(pub Proposal);

/// The highest nonces of the operations behind the last suspension of the household with this first card.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct SuspensionNonces(pub BTreeSet<u64>);

/// The caps that late issues had when they were last disabled.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct DisabledLateIssues(pub LateIssuePolicy);

/// The number of date corrections before this sender's waybills from each number on. Earlier ones precede rule version 3.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct WaybillEpochs(pub Vec<(u64, u32)>);

/// A [`ScheduledProposal`] with a lower nonce was signed for the first rule version. It exists if version 3 followed that.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct LegacyProposalCount(pub u64);

/// A proposal whose effective date was reached, with the identifier of its [`ScheduledProposal`].
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct AppliedProposal {
    pub proposal: Proposal,
    /// The settings that it named and no later operation has, with their former values.
    pub old_values: Vec<SettingValue>,
    /// The scheduled proposal that it has cancelled.
    pub cancelled_proposal: Option<Proposal>,
}

/// Supplements the [`ScheduledProposal`] with this identifier, which a set-back of the date has taken back.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct RescheduledProposal {
    /// The number of date corrections up to that set-back.
    pub epoch: u32,
    pub record: AppliedProposal,
    /// The values that replaced `record.old_values`.
    pub new_values: Vec<Option<Operation>>,
    pub result: Option<OperationResult>,
}
