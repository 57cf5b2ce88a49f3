//! One method for each endpoint, except the submission of an entry.

use std::collections::BTreeMap;

use serde::Serialize;
use serde::de::DeserializeOwned;
use slotledger_http_api::{
    AtHeight, Balances, CommitteeChanges, DateReply, DateStatement, Entries, EntryReply, Households, Lots, Messages,
    MovementPage, NewNote, NodeStatus, Note, Notes, Overview, PendingProposals, Prediction, Predictions,
    ProposalPrediction, ProvisionalChanges, Session, Signers, StockRequests, Stocktake, Survey, Transfers, Waybills,
};
use slotledger_ledger::{AdminView, Card, Catalog, HouseholdView, Proposal};

use crate::client::Client;
use crate::error::ClientError;
use crate::transport::encode_path_segment;

/// Where a page of movements starts.
#[derive(Clone, Debug)]
pub enum FeedPosition {
    /// After the block at this height.
    Height(u64),
    /// After the page with this cursor.
    Cursor(String),
}

impl Client {
    /// Returns the node's status. A node always answers this, and sets `stale` below the highest height seen.
    pub fn get_status(&self) -> Result<NodeStatus, ClientError> {
        let status: NodeStatus = self.parse_reply(self.send_read("/v1/status", &[], 0)?, 0)?;
        self.depot.get_or_init(|| status.depot);
        Ok(status)
    }

    /// Returns the measured radio links, in every state of the node.
    pub fn get_survey(&self) -> Result<AtHeight<Survey>, ClientError> {
        self.parse_reply(self.send_read("/v1/survey", &[], 0)?, 0)
    }

    /// Returns the ledger's date and the depot's, in every state of the node. It sets `stale` as the status does.
    pub fn get_date(&self) -> Result<DateReply, ClientError> {
        self.parse_reply(self.send_read("/v1/date", &[], 0)?, 0)
    }

    /// States today's date at the depot.
    pub fn state_date(&self, statement: &DateStatement) -> Result<DateReply, ClientError> {
        let request = self.configure_request(self.agent.put(format!("{}/v1/date", self.url)), 0);
        let result = request.content_type("application/json").send(serde_json::to_vec(statement)?);
        self.parse_reply(self.check_response(result)?, 0)
    }

    /// Returns the name and the role of the token, and the node's depot.
    pub fn get_session(&self) -> Result<Session, ClientError> {
        self.parse_reply(self.send_get("/v1/session", &[], 0)?, 0)
    }

    /// Returns the genesis, or the fields of it that `T` has. Parsing a `Genesis` validates every key.
    pub fn get_genesis<T: DeserializeOwned>(&self) -> Result<T, ClientError> {
        self.read("/v1/genesis", &[])
    }

    /// Returns the items, the recipients and the depots' names. It accepts the stale catalog of a node that is cut off,
    /// since that still queues entries; [`Client::read`] refuses one.
    pub fn get_catalog(&self) -> Result<Catalog, ClientError> {
        let min_height = self.history.get_height()?;
        self.parse_reply(self.send_read("/v1/catalog", &[], 0)?, min_height)
    }

    /// Returns the stock at `depot`, or at all depots.
    pub fn get_balances(&self, depot: Option<u16>) -> Result<AtHeight<Balances>, ClientError> {
        self.read("/v1/balances", &create_depot_query(depot))
    }

    /// Returns the stock at the depot with the index or name `depot`.
    pub fn get_named_balances(&self, depot: &str) -> Result<AtHeight<Balances>, ClientError> {
        self.read("/v1/balances", &[("depot", depot.to_owned())])
    }

    /// Returns the supply of all depots for the next `horizon_days`.
    pub fn get_overview(&self, horizon_days: u16) -> Result<AtHeight<Overview>, ClientError> {
        self.read("/v1/overview", &[("horizon_days", horizon_days.to_string())])
    }

    /// Returns the requests for stock that the depot with the index or name `depot` has made or may fill, or all.
    pub fn get_stock_requests(&self, depot: Option<&str>) -> Result<AtHeight<StockRequests>, ClientError> {
        self.read("/v1/requests", &create_depot_query(depot))
    }

    /// Returns the messages from or for the depot with the index or name `depot`, or all.
    pub fn get_messages(&self, depot: Option<&str>) -> Result<AtHeight<Messages>, ClientError> {
        self.read("/v1/messages", &create_depot_query(depot))
    }

    /// Returns the next movements of all depots. If there is none, the node waits up to `wait_s` for one.
    pub fn get_movements(&self, position: &FeedPosition, wait_s: u64) -> Result<MovementPage, ClientError> {
        let parameter = match position {
            FeedPosition::Height(height) => ("after_height", height.to_string()),
            FeedPosition::Cursor(cursor) => ("after", cursor.clone()),
        };
        self.read_after_wait("/v1/movements", &[parameter], wait_s)
    }

    /// Returns the sheet for a count at the node's depot that starts now.
    pub fn get_stocktake(&self) -> Result<AtHeight<Stocktake>, ClientError> {
        self.read("/v1/stocktake", &[])
    }

    /// Returns the lots in stock at `depot`, or at all depots.
    pub fn get_lots(&self, depot: Option<u16>) -> Result<AtHeight<Lots>, ClientError> {
        self.read("/v1/lots", &create_depot_query(depot))
    }

    /// Returns the items in transit from or to `depot`, or between all depots.
    pub fn get_transfers(&self, depot: Option<u16>) -> Result<AtHeight<Transfers>, ClientError> {
        self.read("/v1/transfers", &create_depot_query(depot))
    }

    /// Returns the waybills from or to `depot`, or between all depots.
    pub fn get_waybills(&self, depot: Option<u16>) -> Result<AtHeight<Waybills>, ClientError> {
        self.read("/v1/waybills", &create_depot_query(depot))
    }

    /// Returns the status and the allowances of `card`.
    pub fn get_household(&self, card: Card) -> Result<HouseholdView, ClientError> {
        self.read(&format!("/v1/households/{}", encode_path_segment(&card.to_string())), &[])
    }

    /// Returns the registered households, or those whose home has the index or name `depot`.
    pub fn get_register(&self, depot: Option<&str>) -> Result<AtHeight<Households>, ClientError> {
        self.read("/v1/register", &Vec::from_iter(depot.map(|depot| ("depot", depot.to_owned()))))
    }

    /// Returns the provisional changes of the register by all depots, or by the one with the index or name `depot`.
    pub fn get_provisional_changes(&self, depot: Option<&str>) -> Result<AtHeight<ProvisionalChanges>, ClientError> {
        self.read("/v1/register/provisional", &Vec::from_iter(depot.map(|depot| ("depot", depot.to_owned()))))
    }

    /// Returns the officers, the next nonce and the latest operations.
    pub fn get_admin_view(&self) -> Result<AtHeight<AdminView>, ClientError> {
        self.read("/v1/admin", &[])
    }

    /// Returns all pages of the pending and decided proposals whose id starts with `id_prefix`.
    pub fn list_proposals(&self, id_prefix: &str) -> Result<PendingProposals, ClientError> {
        let read_page = |publisher: u16| {
            let query = [("id", id_prefix.to_owned()), ("from_publisher", publisher.to_string())];
            self.read::<PendingProposals>("/v1/admin/proposals", &query)
        };
        let mut list = read_page(0)?;
        while let Some(publisher) = list.next_publisher {
            let page = read_page(publisher)?;
            list.proposals.extend(page.proposals);
            list.next_publisher = page.next_publisher.filter(|&next_publisher| next_publisher > publisher);
        }
        Ok(list)
    }

    /// Returns the signers of the next height.
    pub fn get_committee(&self) -> Result<Signers, ClientError> {
        self.read("/v1/committee", &[])
    }

    /// Returns the blocks that changed the committee.
    pub fn get_committee_changes(&self) -> Result<CommitteeChanges, ClientError> {
        self.read("/v1/committee/changes", &[])
    }

    /// Returns the depot's submissions that meet all conditions of `query`, newest first.
    pub fn search_entries(&self, query: &[(&str, String)]) -> Result<AtHeight<Entries>, ClientError> {
        self.read("/v1/entries", query)
    }

    /// Returns one page of the notes after the one with `number`.
    pub fn list_notes(&self, number: u32) -> Result<Notes, ClientError> {
        self.read("/v1/notes", &[("after", number.to_string())])
    }

    /// Stores `note` on the node.
    pub fn append_note(&self, note: &NewNote) -> Result<Note, ClientError> {
        self.post("/v1/notes", note, 0)
    }

    /// Returns why the ledger would reject one of `proposals`, if it would.
    pub fn predict_proposals(&self, proposals: &[Proposal]) -> Result<ProposalPrediction, ClientError> {
        self.post("/v1/admin/predictions", &BTreeMap::from([("proposals", proposals)]), 0)
    }

    /// Returns one page of blocks from `from_height`, for [`decode_history`](slotledger_http_api::decode_history).
    pub fn get_history(&self, from_height: u64) -> Result<Vec<u8>, ClientError> {
        let response = self.read_raw("/v1/history", &[("from_height", from_height.to_string())])?;
        response.into_body().read_to_vec().map_err(|source| self.wrap_transport_error(source))
    }

    /// Returns the block at `height`.
    pub fn get_block<T: DeserializeOwned>(&self, height: u64) -> Result<T, ClientError> {
        self.parse_reply(self.send_read(&format!("/v1/blocks/{height}"), &[], 0)?, 0)
    }

    /// Returns the entry named `id` after waiting up to `wait_s` for its commit, or `None` if the node has no such id.
    pub fn get_entry(&self, id: &str, wait_s: u64) -> Result<Option<EntryReply>, ClientError> {
        match self.send_read(&format!("/v1/entries/{}", encode_path_segment(id)), &[], wait_s) {
            Err(error) if error.get_http_status() == Some(404) => Ok(None),
            result => self.parse_reply(result?, 0),
        }
    }

    /// Predicts each of `entries` after the node's pending entries and the earlier ones of the series.
    pub fn predict_series(&self, entries: &[impl Serialize]) -> Result<Vec<Prediction>, ClientError> {
        let parameters = vec![("min_height", self.history.get_height()?.to_string())];
        let body = BTreeMap::from([("entries", entries)]);
        let reply: Predictions = Self { parameters, ..self.clone() }.post("/v1/predictions/series", &body, 0)?;
        Ok(reply.predictions)
    }
}

fn create_depot_query(depot: Option<impl ToString>) -> Vec<(&'static str, String)> {
    Vec::from_iter(depot.map(|depot| ("depot", depot.to_string())))
}
