//! Changes of the committee, and the stock of departed depots.

use std::{collections::BTreeMap, sync::Arc};

use slotledger_crypto::NodeIndex;

use super::{Executor, loads::MoveStatement, transfers::create_cause};
use crate::{
    AdminError, CommitteeError, DepotWeight, ItemIndex,
    MovementKind::TransferIn,
    Operation,
    admin::check_no_negation,
    state::{Cargo, CommitteeChangeCount, LinkKeyRecord, Shipment, Stock, SuspendedDepot, merge_parcels},
};

impl Executor<'_> {
    /// Moves the stock of the departed depot `from` to the member `to`, with what removed depots have sent to it.
    pub(super) fn move_stock(
        &mut self,
        from: NodeIndex,
        to: NodeIndex,
        statement: Option<MoveStatement>,
    ) -> Result<(), AdminError> {
        let members = self.committee.members();
        if usize::from(from) >= self.committee.node_count() || members.contains(from) || !members.contains(to) {
            return Err(AdminError::Invalid(format!(
                "depot {from} must be suspended or removed, and depot {to} active"
            )));
        }
        let mut stocks = BTreeMap::from_iter(self.transaction.scan::<Stock>((from, 0)..=(from, ItemIndex::MAX)));
        let shipments = self.transaction.scan::<Shipment>((0, 0)..=(NodeIndex::MAX, u64::MAX));
        // A suspended sender can take its goods back after it resumes.
        let may_return = |sender| {
            members.contains(sender)
                || self.has_version_3_rules() && self.transaction.get::<SuspendedDepot>(sender).is_some()
        };
        let shipments =
            Vec::from_iter(shipments.filter(|((sender, _), it)| it.receiver == from && !may_return(*sender)));
        let submitting_depot = std::mem::replace(&mut self.depot, from);
        for ((sender, number), shipment) in shipments {
            for Cargo { item, parcels, .. } in self.take_remainder(sender, number, &shipment, |_, _| true) {
                self.record_parcels(item, &parcels, 1, create_cause(TransferIn, sender, false));
                merge_parcels(&mut stocks.entry((from, item)).or_default().parcels, &parcels);
                self.put_shipment(sender, number, &shipment);
            }
        }
        if self.has_frozen_rules() {
            return self.move_frozen_stocks((submitting_depot, from, to), stocks);
        }
        let mut moved_stocks = Vec::new();
        for ((_, item), mut stock) in stocks.into_iter().filter(|(_, stock)| !stock.parcels.is_empty()) {
            moved_stocks.push((item, std::mem::take(&mut stock.parcels)));
            self.put_stock(item, &stock);
        }
        self.depot = submitting_depot;
        if moved_stocks.is_empty() {
            return Err(AdminError::Invalid(format!("depot {from} has no stock")));
        }
        self.move_parcels((from, to), &moved_stocks, statement)
    }

    /// Records which depots are suspended. The committee alone cannot tell them from removed ones.
    fn update_suspensions(&mut self, operation: &Operation) -> Result<(), AdminError> {
        let is_suspended = |executor: &Self, depot| executor.transaction.get::<SuspendedDepot>(depot).is_some();
        match *operation {
            Operation::ReplaceKey { depot, .. } | Operation::RemoveDepot { depot, .. }
                if !self.committee.get_link_depots().contains(depot) && !is_suspended(self, depot) =>
            {
                return Err(CommitteeError::NotMember(depot).into());
            }
            Operation::RemoveDepot { depot, .. } => self.transaction.delete::<SuspendedDepot>(depot),
            Operation::SuspendDepots { ref depots, .. } => {
                for &depot in depots {
                    self.transaction.put(depot, &SuspendedDepot { weight: self.committee.get_weight(depot) });
                }
            }
            Operation::ResumeDepots { ref depots, .. } => {
                for &DepotWeight { depot, .. } in depots {
                    if !is_suspended(self, depot) {
                        return Err(AdminError::Invalid(format!("depot {depot} is not suspended")));
                    }
                    self.transaction.delete::<SuspendedDepot>(depot);
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Counts this block if it ends with another committee. A committee can return to an earlier value, so the proofs
    /// alone do not show a laggard that it has been told every change.
    pub fn count_committee_change(&mut self) {
        if self.has_version_3_rules() && self.committee.hash() != self.parent.committee.hash() {
            let first_count = CommitteeChangeCount { first_height: self.height, count: 0 };
            let previous = self.transaction.get(()).unwrap_or(first_count);
            self.transaction.put((), &CommitteeChangeCount { count: previous.count + 1, ..previous });
        }
    }

    pub(super) fn change_committee(&mut self, operation: &Operation) -> Result<(), AdminError> {
        // The state has the error of a dropped operation, so the first rule version keeps its order of checks.
        if let Operation::ReplaceKey { depot, key, .. } = operation
            && self.has_legacy_rules()
            && !self.committee.members().contains(*depot)
        {
            key.verify()?;
            return Err(CommitteeError::NotMember(*depot).into());
        }
        let committee = operation.derive_committee(&self.committee)?;
        if let Operation::ReplaceKey { depot, .. } = operation
            && self.has_version_5_rules()
            && committee.public_keys() == self.committee.public_keys()
        {
            return Err(AdminError::Invalid(format!(
                "that is the present key of depot {depot}; name the new node's key"
            )));
        }
        if !self.has_legacy_rules() && committee.public_keys() != self.committee.public_keys() {
            check_no_negation(committee.public_keys(), "depot")?;
        }
        self.update_suspensions(operation)?;
        if let Some(rotation) = operation.rotation() {
            rotation.validate(&committee, self.parent.rule_version)?;
            let record = LinkKeyRecord { height: self.height, rotation: rotation.clone() };
            self.transaction.put((), &record);
            self.link_key = Some(Arc::new(record));
            self.delete_readiness_reports();
        }
        self.transaction.put((), &committee);
        self.committee = Arc::new(committee);
        Ok(())
    }
}
