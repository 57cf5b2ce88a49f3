//! Submits entries so that no retry applies twice, at this depot or another.

use std::time::Instant;

use serde::Serialize;
use serde::de::DeserializeOwned;
use slotledger_http_api::{EntryReply, EntryStatus, LOST_DECISION_REASON, create_bound_id, get_bound_depot};
use slotledger_ledger::EntryRequest;

use crate::client::{Client, EarlierTries};
use crate::error::ClientError;

/// The longest `wait_s` that [`Client::commit_entry`] sends.
const MAX_WAIT_S: u64 = 30;

#[derive(Serialize)]
struct Submission<'a, E> {
    id: &'a str,
    #[serde(skip_serializing_if = "Option::is_none")]
    first_tried_height: Option<u64>,
    #[serde(flatten)]
    entry: &'a E,
}

impl Client {
    /// Tries once to submit `entry`, a JSON object without `id`, and waits up to `wait_s` for its commit.
    pub fn submit_entry(&self, id: &str, entry: &impl Serialize, wait_s: u64) -> Result<EntryReply, ClientError> {
        self.check_depot(id, entry)?;
        let post_entry =
            |first_tried_height| self.follow_offline_entry(self.post_entry(id, first_tried_height, entry, wait_s)?);
        if let EarlierTries::ExcludedUpTo(height) = self.earlier_tries {
            return post_entry(Some(height));
        }
        let recorded_height = self.history.record_try(id)?;
        // Another client's try may have preceded the recorded height.
        let is_own_id = self.earlier_tries == EarlierTries::Excluded || self.history.is_generated_id(id)?;
        match post_entry(recorded_height.map(|height| if is_own_id { height } else { 0 })) {
            // The node has also taken height 0 for the time of the entry, so it may have asked about counts and movements
            // that preceded the first try. It asks only if no client's try can have been lost.
            Err(ClientError::Question(_) | ClientError::Refused { status: 422, .. })
                if !is_own_id && recorded_height.is_some() =>
            {
                let result = post_entry(recorded_height);
                // With height 0, the answer would apply to those earlier counts too.
                if matches!(result, Err(ClientError::Question(_))) {
                    self.history.record_generated_id(id)?;
                }
                result
            }
            // Height 0 precedes every lost disk and change of the key. The node has found no equal entry and recorded nothing.
            Ok(reply)
                if !is_own_id
                    && recorded_height.is_some()
                    && reply.verdict.reason.as_deref() == Some(LOST_DECISION_REASON) =>
            {
                post_entry(recorded_height)
            }
            Err(ClientError::PossibleRetry { height }) => {
                // The node recorded nothing, so the next try is the first.
                self.history.forget_try(id)?;
                if !is_own_id {
                    return Err(ClientError::PossibleRetry { height });
                }
                self.history.raise_height(height)?;
                post_entry(self.history.record_try(id)?.or(Some(height)))
            }
            // The node recorded nothing, so the time of the entry is that of the next try.
            Err(error @ ClientError::Question(_)) if recorded_height.is_none() => {
                self.history.forget_try(id).and(Err(error))
            }
            result => result,
        }
    }

    pub(crate) fn post_entry(
        &self,
        id: &str,
        first_tried_height: Option<u64>,
        entry: &impl Serialize,
        wait_s: u64,
    ) -> Result<EntryReply, ClientError> {
        self.post("/v1/entries", &Submission { id, first_tried_height, entry }, wait_s)
    }

    /// Submits `entry` until it is committed or `unknown`. At `deadline`, returns the last try's result instead.
    pub fn commit_entry(&self, id: &str, entry: &impl Serialize, deadline: Instant) -> Result<EntryReply, ClientError> {
        let client = self.with_deadline(deadline);
        loop {
            let get_wait_s = || deadline.saturating_duration_since(Instant::now()).as_secs().clamp(1, MAX_WAIT_S);
            let reply = client.retry_until(deadline, |client| client.submit_entry(id, entry, get_wait_s()))?;
            if reply.status != EntryStatus::Pending || Instant::now() >= deadline {
                return Ok(reply);
            }
        }
    }

    /// Returns an id with `name` that the nodes of other depots refuse, whichever client repeats it.
    pub fn create_id(&self, name: &str) -> Result<String, ClientError> {
        Ok(create_bound_id(self.get_depot()?, name))
    }

    /// Records that the caller has drawn `id` at random, so that no other client's try precedes the history's first.
    pub fn record_generated_id(&self, id: &str) -> Result<(), ClientError> {
        self.history.record_generated_id(id)
    }

    /// Returns whether the history has a try of `id`.
    pub fn has_tried(&self, id: &str) -> Result<bool, ClientError> {
        self.history.has_try(id)
    }

    /// Returns the depot that `name` denoted at the first try of `id`. At the first try, that is `depot`.
    pub fn bind_counterparty(&self, id: &str, name: &str, depot: Option<u16>) -> Result<Option<u16>, ClientError> {
        self.history.bind_counterparty(id, name, depot)
    }

    /// Records that `id` is tried under the catalog with `hash`. Returns whether all its earlier tries were too.
    pub fn bind_catalog(&self, id: &str, hash: &[u8]) -> Result<bool, ClientError> {
        self.history.bind_catalog(id, hash)
    }

    /// Fails if `id` was tried at another depot with an entry that `may_be_equal` to the caller's. Every submission
    /// makes this check for identical JSON.
    pub fn check_other_depots<T: DeserializeOwned>(
        &self,
        id: &str,
        may_be_equal: impl Fn(&T) -> bool,
    ) -> Result<(), ClientError> {
        let depot = self.get_depot()?;
        for (content, first_depot) in self.history.list_bound_entries(id)? {
            if first_depot != depot && serde_json::from_str(&content).is_ok_and(|entry| may_be_equal(&entry)) {
                return Err(ClientError::OtherDepot { id: id.into(), first_depot, depot });
            }
        }
        Ok(())
    }

    /// Records in one transaction that `entries` are sent to this node's depot, as each submission does for itself. Fails if
    /// one was tried with the same id and content at another depot.
    pub fn bind_entries<'a>(
        &self,
        entries: impl IntoIterator<Item = (&'a str, impl Serialize)>,
    ) -> Result<(), ClientError> {
        let contents = entries.into_iter().map(|(id, entry)| Ok((id, format_content(&entry)?)));
        let contents = contents.collect::<Result<Vec<_>, ClientError>>()?;
        let depot = self.get_depot()?;
        let conflict = self.history.bind_entries(&contents, depot)?;
        conflict.map_or(Ok(()), |(id, first_depot)| Err(ClientError::OtherDepot { id: id.into(), first_depot, depot }))
    }

    /// Binds `ids` to this node's depot, because the user says that their tries at other depots were separate entries.
    pub fn rebind_entries(&self, ids: &[&str]) -> Result<(), ClientError> {
        self.history.rebind_entries(ids, self.get_depot()?)
    }

    /// Refuses an entry that was tried with the same `id` and content at another depot.
    fn check_depot(&self, id: &str, entry: &impl Serialize) -> Result<(), ClientError> {
        // An officers' operation has a nonce, so it applies once wherever it is submitted.
        if serde_json::to_value(entry)?["kind"] == "admin" {
            return Ok(());
        }
        // Binding the entry to this depot would prevent its repeat at the right one.
        if let Some(first_depot) = get_bound_depot(id)
            && let depot = self.get_depot()?
            && first_depot != depot
            && self.get_entry(id, 0)?.is_none()
        {
            return Err(ClientError::OtherDepot { id: id.into(), first_depot, depot });
        }
        // Only release 0.1.0 records a try without binding its entry first.
        if !matches!(self.earlier_tries, EarlierTries::ExcludedUpTo(_))
            && self.history.has_try(id)?
            && self.history.list_bound_entries(id)?.is_empty()
            && self.get_entry(id, 0)?.is_none()
        {
            return Err(ClientError::UnknownDepot(id.into()));
        }
        self.bind_entries([(id, entry)])
    }

    pub(crate) fn get_depot(&self) -> Result<u16, ClientError> {
        if let Some(&depot) = self.depot.get() {
            return Ok(depot);
        }
        let session = self.get_session()?;
        Ok(*self.depot.get_or_init(|| session.depot))
    }
}

/// Returns the JSON of `entry` without the answers that are no part of its content, and with sorted fields.
fn format_content(entry: &impl Serialize) -> Result<String, ClientError> {
    let mut content = serde_json::to_value(entry)?;
    content.as_object_mut().map(|fields| fields.remove("current_date"));
    if let Ok(request) = serde_json::from_value::<EntryRequest>(content.clone()) {
        content = serde_json::to_value(request.to_content())?;
    }
    content.sort_all_objects();
    Ok(content.to_string())
}
