//! Publishing, approving and withdrawing bundles.

use slotledger_crypto::NodeIndex;

use super::Executor;
use crate::{
    AdminError, MAX_OPERATION_BYTES, MAX_PUBLICATIONS_PER_DEPOT, Officers, Publication,
    admin::{Approval, get_body_tag},
    state::{PublicationRecord, PublishedBody},
};

/// The most bytes of one depot's publications and its incomplete message together.
const MAX_DEPOT_BYTES: usize = MAX_OPERATION_BYTES + 8 * 1024;

impl Executor<'_> {
    /// Stores `body` without decoding it, so that a depot can cause no more work than a hash.
    pub(super) fn publish_body(&mut self, tag: u64, body: &[u8]) -> Result<(), AdminError> {
        let (body_hash, id) = (blake3::hash(body).into(), (self.depot, tag));
        if get_body_tag(&body_hash) != tag {
            return Err(AdminError::MixedFragments);
        }
        if self.get_officers().public_keys.is_empty() {
            return Err(AdminError::NoOfficers);
        }
        if self.transaction.get_size::<PublicationRecord>(id) > 0 {
            return Err(AdminError::Invalid("this depot has already published the proposal".to_owned()));
        }
        if self.list_own_publications().len() >= MAX_PUBLICATIONS_PER_DEPOT {
            return Err(AdminError::Invalid(format!(
                "{MAX_PUBLICATIONS_PER_DEPOT} proposals of this depot are pending; withdraw one, or use another depot"
            )));
        }
        self.check_depot_bytes(body.len())?;
        let publication = Publication {
            publisher: self.depot,
            publisher_name: self.catalog.get_depot_name(self.depot),
            published_height: self.height,
            published_on: self.globals.date,
            body_hash,
        };
        self.transaction.put(id, &PublicationRecord { publication, approvers: Vec::new() });
        self.transaction.put(id, &PublishedBody(body.to_vec()));
        Ok(())
    }

    /// Fails if the depot's publications leave no room for a message of `byte_count` bytes.
    pub fn check_depot_bytes(&self, byte_count: usize) -> Result<(), AdminError> {
        let sizes = self.list_own_publications().into_iter().map(|id| self.transaction.get_size::<PublishedBody>(id));
        (sizes.sum::<usize>() + byte_count <= MAX_DEPOT_BYTES).then_some(()).ok_or_else(|| {
            AdminError::Invalid(format!(
                "this depot's pending proposals would exceed {MAX_DEPOT_BYTES} bytes; withdraw one, or use another depot"
            ))
        })
    }

    pub(super) fn withdraw_publication(&mut self, tag: u64) -> Result<(), AdminError> {
        self.transaction.get::<PublicationRecord>((self.depot, tag)).ok_or(AdminError::NotPending)?;
        self.delete_publication((self.depot, tag));
        Ok(())
    }

    /// Records `approval`, and executes its bundle if the approvals reach the threshold.
    pub(super) fn approve_publication(&mut self, approval: &Approval) -> Result<(), AdminError> {
        let (id, officers) = ((approval.publisher, approval.tag), self.get_officers());
        let mut record: PublicationRecord = self.transaction.get(id).ok_or(AdminError::NotPending)?;
        if record.approvers.contains(&approval.officer) {
            return Err(AdminError::Invalid("this officer has already approved the proposal".to_owned()));
        }
        let message = record.publication.get_message(&self.chain_id);
        let public_key = officers.public_keys.get(usize::from(approval.officer));
        if !public_key.is_some_and(|public_key| self.scheme.verify(public_key, &message, &approval.signature)) {
            return Err(AdminError::InvalidSignature);
        }
        let PublishedBody(body) = self.transaction.get(id).ok_or(AdminError::NotPending)?;
        let bundle = record.publication.decode_bundle(&body)?;
        self.check_assumptions(&bundle, &record.publication)?;
        record.approvers.push(approval.officer);
        if record.approvers.len() >= officers.threshold {
            let publication_id = record.publication.compute_id(&self.chain_id);
            return self.execute_bundle(&bundle, record.publication.body_hash, Some(publication_id));
        }
        self.transaction.put(id, &record);
        Ok(())
    }

    /// Ends the publications that have expired, that a wrong date would keep for too long, or whose node was evicted.
    pub fn delete_outdated_publications(&mut self) {
        let (date, committee, parent) = (self.globals.date, self.committee.clone(), self.parent);
        if date == parent.globals.date && committee.hash() == parent.committee.hash() {
            return;
        }
        self.delete_publications(|publication| {
            let index = usize::from(publication.publisher);
            !(publication.published_on..=publication.get_expiry_date()).contains(&date)
                || !committee.members().contains(publication.publisher)
                || committee.public_keys().get(index) != parent.committee.public_keys().get(index)
        });
    }

    pub(super) fn delete_publications(&mut self, is_deleted: impl Fn(&Publication) -> bool) {
        let records = self.transaction.scan::<PublicationRecord>((0, 0)..=(NodeIndex::MAX, u64::MAX));
        let ids = Vec::from_iter(records.filter(|(_, record)| is_deleted(&record.publication)).map(|(id, _)| id));
        ids.into_iter().for_each(|id| self.delete_publication(id));
    }

    pub(super) fn get_officers(&self) -> Officers {
        self.transaction.get(()).unwrap_or_default()
    }

    fn delete_publication(&mut self, id: (NodeIndex, u64)) {
        self.transaction.delete::<PublicationRecord>(id);
        self.transaction.delete::<PublishedBody>(id);
    }

    fn list_own_publications(&self) -> Vec<(NodeIndex, u64)> {
        self.transaction.scan::<PublicationRecord>((self.depot, 0)..=(self.depot, u64::MAX)).map(|(id, _)| id).collect()
    }
}
