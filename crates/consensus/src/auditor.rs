//! Limits a leader's term by the service that it gives (rules C2 and C3). A node enforces only what it heard itself.

use std::collections::BTreeMap;

use slotledger_crypto::NodeIndex;
use slotledger_ledger::Ledger;

use crate::batch::OfferedBatch;
use crate::timing::{Slot, Timing};
use crate::wire::{Appeal, Lease};

/// A complaint takes effect after this long, in which the voters' reports warn the leader.
const WARNING_SLOTS: Slot = 30;

/// A verified appeal.
#[derive(Clone, Debug)]
pub struct HeardAppeal {
    /// The batch.
    pub offer: OfferedBatch,
    /// The appeal as it was received.
    pub appeal: Appeal,
    /// When it was first heard.
    pub slot: Slot,
}

/// The appeals and complaints that a node has heard.
#[derive(Clone, Debug, Default)]
pub struct Auditor {
    appeals: BTreeMap<NodeIndex, HeardAppeal>,
    /// The start of a term, and the slot of the first complaint in it.
    complaint: Option<(Slot, Slot)>,
}

impl Auditor {
    /// Returns whether an uncommitted appeal of `depot` is known.
    pub fn has_appeal(&self, depot: NodeIndex) -> bool {
        self.appeals.contains_key(&depot)
    }

    /// Keeps `appeal`, unless its depot has an earlier one.
    pub fn add_appeal(&mut self, appeal: HeardAppeal) {
        self.appeals.entry(appeal.offer.batch.depot).or_insert(appeal);
    }

    /// Drops the appeals that `committed` has overtaken. After a change of the committee their keys may be void.
    pub fn remove_committed(&mut self, committed: &Ledger, is_committee_changed: bool) {
        self.appeals.retain(|&depot, appeal| {
            !is_committee_changed && committed.get_next_sequence(depot) == appeal.offer.first_sequence
        });
    }

    /// Returns the appeals that a child of `ledger`'s last block could hold.
    pub fn list_omitted<'a>(&'a self, ledger: &'a Ledger) -> impl Iterator<Item = &'a HeardAppeal> {
        self.appeals.values().filter(|appeal| appeal.offer.continues(ledger))
    }

    /// Records a complaint in `slot` of `tenure`.
    pub fn record_complaint(&mut self, tenure: &Lease, slot: Slot) {
        if !self.has_complaint(tenure) {
            self.complaint = Some((tenure.start, slot));
        }
    }

    /// Returns whether a complaint was heard during `tenure`.
    pub fn has_complaint(&self, tenure: &Lease) -> bool {
        self.complaint.is_some_and(|(start, _)| start == tenure.start)
    }

    /// Returns until when `tenure` may last, judged in `slot` by a proposal that leads to `ledger`.
    pub fn get_term_end(&self, timing: &Timing, tenure: &Lease, ledger: &Ledger, slot: Slot) -> Slot {
        self.get_term_end_with(timing, tenure, self.list_omitted(ledger), slot)
    }

    /// Returns until when `tenure` may last, judged in `slot` by a proposal that omits `omitted`.
    pub fn get_term_end_with<'a>(
        &self,
        timing: &Timing,
        tenure: &Lease,
        mut omitted: impl Iterator<Item = &'a HeardAppeal>,
        slot: Slot,
    ) -> Slot {
        let is_complaint_due =
            |(start, complaint_slot)| start == tenure.start && slot >= complaint_slot + WARNING_SLOTS;
        let term_slots = if omitted.any(|appeal| slot >= appeal.slot + timing.get_service_slots()) {
            timing.get_max_lease_slots()
        } else if self.complaint.is_some_and(is_complaint_due) {
            timing.get_short_term_slots()
        } else {
            timing.get_max_term_slots()
        };
        tenure.start + term_slots
    }
}
