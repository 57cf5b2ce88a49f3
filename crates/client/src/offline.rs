//! The offline counter. A client keeps each entry that it has accepted until that has a result, since the node's disk
//! holds the only other copy.

use std::time::Instant;

use serde::Serialize;
use serde_json::{Map, Value};
use slotledger_http_api::{AtHeight, EntryReply, EntryStatus, OfflineCounter, OfflineCounterUpdate};

use crate::client::Client;
use crate::error::ClientError;

/// Ends the id of a resent entry whose own id is taken.
const RESEND_SUFFIX: &str = "/resent";

/// An id, and the fields of its entry.
type KeptEntry = (String, Map<String, Value>);

impl Client {
    /// Returns the state of the offline counter, in every state of the node.
    pub fn get_offline_counter(&self) -> Result<AtHeight<OfflineCounter>, ClientError> {
        self.parse_reply(self.send_read("/v1/offline-counter", &[], 0)?, 0)
    }

    /// Opens or closes the offline counter, or states that every device has resent.
    pub fn update_offline_counter(&self, update: &OfflineCounterUpdate) -> Result<OfflineCounter, ClientError> {
        let request = self.configure_request(self.agent.put(format!("{}/v1/offline-counter", self.url)), 0);
        let result = request.content_type("application/json").send(serde_json::to_vec(update)?);
        self.parse_reply(self.check_response(result)?, 0)
    }

    /// Returns the id and the fields of each kept offline entry of the node's depot, oldest first.
    pub fn list_offline_entries(&self) -> Result<Vec<KeptEntry>, ClientError> {
        let entries = self.history.list_offline_entries(self.get_depot()?)?.into_iter();
        entries.map(|(id, entry)| Ok((id, serde_json::from_str(&entry)?))).collect()
    }

    /// Sends a kept offline `entry` unless the node has its `id`, and returns its state without waiting for a commit.
    pub fn resend_offline_entry(
        &self,
        id: &str,
        entry: &impl Serialize,
        deadline: Instant,
    ) -> Result<EntryReply, ClientError> {
        let depot = self.retry_until(deadline, Self::get_depot)?;
        let reply = self.retry_until(deadline, |client| match client.get_entry(id, 0)? {
            Some(reply) if !reply.is_provisional => Ok(reply),
            _ => client.post_entry(id, None, entry, 0),
        })?;
        if reply.status != EntryStatus::Unknown || reply.entry.offline_tag.is_some() {
            return self.follow_offline_entry(reply);
        }
        // A repeat without the tag has taken the id. The ledger books a tag once, whichever id it has.
        let reply = self.resend_offline_entry(&format!("{id}{RESEND_SUFFIX}"), entry, deadline)?;
        self.history.set_offline_entry(depot, id, None).map(|()| reply)
    }

    /// Keeps the entry of `reply` while it is an offline one without a result.
    pub(crate) fn follow_offline_entry(&self, reply: EntryReply) -> Result<EntryReply, ClientError> {
        if reply.entry.offline_tag.is_some() {
            let is_kept = reply.status == EntryStatus::Pending || reply.is_provisional;
            let entry = serde_json::to_string(&reply.entry)?;
            self.history.set_offline_entry(self.get_depot()?, &reply.id, is_kept.then_some(&entry))?;
        }
        Ok(reply)
    }
}
