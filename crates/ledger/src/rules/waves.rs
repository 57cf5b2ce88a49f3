//! Joining depots, and their admission as one wave.
//!
//! Depots that entered one by one as they started would let hostile ones, which start first, exceed a third of the
//! committee. So the whole wave enters at once, with the depots that have not started.

use std::sync::Arc;

use slotledger_crypto::{NodeIndex, NodeSet};

use super::Executor;
use crate::{
    AdminError, Catalog, Depot, NewDepot, Operation,
    state::{LinkKeyRecord, ReadinessReport},
};

impl Executor<'_> {
    pub(super) fn add_joining_depots(&mut self, operation: &Operation, depots: &[NewDepot]) -> Result<(), AdminError> {
        if depots.is_empty() {
            return Err(AdminError::Invalid("add_depots names no depot".to_owned()));
        }
        let mut catalog = Catalog::clone(&self.catalog);
        catalog.depots.resize(self.committee.node_count(), Depot::default());
        catalog.depots.extend(depots.iter().map(|depot| Depot { name: depot.name.clone() }));
        // Neither change can be rolled back, so the second must not fail.
        catalog.validate()?;
        self.change_committee(operation)?;
        self.replace_catalog(catalog)
    }

    /// A report that no wave or scheduled change needs any more has no effect.
    pub(super) fn record_readiness(&mut self, depots: NodeSet) -> Result<(), AdminError> {
        self.record_liveness();
        // A report in the block of a rotation may be about a key that the rotation has replaced.
        let is_outdated = self.link_key.as_ref().is_some_and(|record| record.height == self.height);
        if !self.committee.joining_depots().is_empty() && !is_outdated {
            self.transaction.put(self.depot, &ReadinessReport(depots));
        }
        Ok(())
    }

    /// After a power cut, outdated reports would add the depots that are still off to those of the new reports.
    pub fn delete_own_readiness_report(&mut self) {
        if self.transaction.get::<ReadinessReport>(self.depot).is_some() {
            self.transaction.delete::<ReadinessReport>(self.depot);
        }
    }

    pub(super) fn delete_readiness_reports(&mut self) {
        let reporters = Vec::from_iter(self.scan_readiness_reports().map(|(depot, _)| depot));
        reporters.into_iter().for_each(|depot| self.transaction.delete::<ReadinessReport>(depot));
    }

    /// Returns the members and joining depots that more than f members, and so an honest one, have reported as ready.
    pub(crate) fn list_ready_depots(&self) -> NodeSet {
        let reports = Vec::from_iter(self.scan_readiness_reports().map(|(_, ReadinessReport(depots))| depots));
        let is_ready = |&depot: &NodeIndex| {
            reports.iter().filter(|report| report.contains(depot)).count() > self.committee.max_faulty()
        };
        self.committee.get_link_depots().iter().filter(is_ready).collect()
    }

    /// A wave whose depots are all ready takes no spare member away, so it may enter a small ledger that has none.
    pub(crate) fn count_required_ready(&self) -> usize {
        let ready_depots = self.list_ready_depots();
        let lacks_joining_depot = self.committee.joining_depots().iter().any(|depot| !ready_depots.contains(depot));
        self.committee.count_required_ready((self.has_version_5_rules() && lacks_joining_depot).into())
    }

    /// Makes the joining depots members from the next height, if this block's reports show that enough are ready.
    pub fn admit_ready_wave(&mut self) {
        let has_report = self.transaction.scan_writes::<ReadinessReport>(0..=NodeIndex::MAX).next().is_some();
        if !has_report || self.list_ready_depots().len() < self.count_required_ready() {
            return;
        }
        self.delete_readiness_reports();
        self.committee = Arc::new(self.committee.admit_joining_depots());
        self.transaction.put((), &*self.committee);
        // The key stays. Beacons state this height, so a node that has missed the change asks for its proof (rule K8).
        if let Some(rotation) = self.link_key.as_ref().map(|record| record.rotation.clone()) {
            let record = LinkKeyRecord { height: self.height, rotation };
            self.transaction.put((), &record);
            self.link_key = Some(Arc::new(record));
        }
    }

    fn scan_readiness_reports(&self) -> impl Iterator<Item = (NodeIndex, ReadinessReport)> {
        self.transaction.scan(0..=NodeIndex::MAX)
    }
}
