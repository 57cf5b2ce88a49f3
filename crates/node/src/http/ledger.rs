//! Reads of the current state.

use axum::extract::State;
use axum::response::Response;
use serde::Deserialize;
use slotledger_crypto::NodeIndex;
use slotledger_http_api::{
    AtHeight, Balances, Depots, Flags, Households, Lots, Messages, ProvisionalChanges, RecalledLots, Signer, Signers,
    StockRequests, Transfers, Waybills,
};
use slotledger_ledger::{AdminView, Card, Catalog, HouseholdView, ItemIndex};
use utoipa::IntoParams;

use super::extract::{PathParameter, QueryParameters, SharedState};
use super::problem::{Problem, query_snapshot};
use super::reading::{ReadParameters, ReadReply, ReadSnapshot, Readable};
use super::row_stream::{own_rows, stream_rows};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct DepotFilter {
    /// Restricts the reply to the depot with this index or name.
    depot: Option<String>,
}

impl DepotFilter {
    fn resolve_depot(self, reading: &ReadSnapshot) -> Result<Option<NodeIndex>, Problem> {
        let node_count = reading.ledger.committee().node_count();
        let Some(text) = self.depot else { return Ok(None) };
        let depot = reading.ledger.catalog().find_depot(&text).filter(|&depot| usize::from(depot) < node_count);
        let detail = || format!("depot {text} does not exist; expected a depot's name, or 0 to {}", node_count - 1);
        depot.map(Some).ok_or_else(|| Problem::not_found(detail()))
    }
}

/// Get the stock of each item
#[utoipa::path(get, path = "/v1/balances", params(DepotFilter, ReadParameters), responses(
    (status = 200, description = "One row for each depot and item", body = AtHeight<Balances>),
    (status = 404, description = "No such depot"),
))]
pub(super) async fn get_balances(
    State(shared): SharedState,
    QueryParameters(filter): QueryParameters<DepotFilter>,
    readable: Readable,
) -> Result<Response, Problem> {
    let result = query_snapshot(&shared, |view, reader| {
        Ok((view.clone(), shared.replica.lock().get_after_sequence(view, reader)?))
    });
    let (reading, after_sequence) = match (result.await, shared.view.borrow().clone()) {
        (Ok((view, after_sequence)), _) => (readable.read_shared_state(&shared, &view)?, after_sequence),
        // The stock is in memory, and `allow_stale` promises it.
        (Err(_), view) if view.is_disk_blocked => (readable.read_shared_state(&shared, &view)?, None),
        (Err(problem), _) => return Err(problem),
    };
    let head = reading.create_reply(Balances { balances: Vec::new(), after_sequence });
    let depot = filter.resolve_depot(&reading)?;
    stream_rows(head, "balances", own_rows!(reading.ledger.iter_balances(depot))).await
}

/// List the transfers in transit
#[utoipa::path(get, path = "/v1/transfers", params(DepotFilter, ReadParameters), responses(
    (status = 200, description = "The open waybills from or to the depot", body = AtHeight<Transfers>),
    (status = 404, description = "No such depot"),
))]
pub(super) async fn get_transfers(
    QueryParameters(filter): QueryParameters<DepotFilter>,
    reading: ReadSnapshot,
) -> Result<Response, Problem> {
    let (head, depot) = (reading.create_reply(Transfers { transfers: Vec::new() }), filter.resolve_depot(&reading)?);
    stream_rows(head, "transfers", own_rows!(reading.ledger.iter_transfers(depot))).await
}

/// List whole waybills, with what became of each line
#[utoipa::path(get, path = "/v1/waybills", params(DepotFilter, ReadParameters), responses(
    (status = 200, description = "The waybills from or to the depot", body = AtHeight<Waybills>),
    (status = 404, description = "No such depot"),
))]
pub(super) async fn get_waybills(
    QueryParameters(filter): QueryParameters<DepotFilter>,
    reading: ReadSnapshot,
) -> Result<Response, Problem> {
    let (head, depot) = (reading.create_reply(Waybills { waybills: Vec::new() }), filter.resolve_depot(&reading)?);
    stream_rows(head, "waybills", own_rows!(reading.ledger.iter_waybills(depot))).await
}

/// List the clerks' open flags
#[utoipa::path(get, path = "/v1/flags", params(DepotFilter, ReadParameters), responses(
    (status = 200, description = "The flags by depot and number", body = AtHeight<Flags>),
    (status = 404, description = "No such depot"),
))]
pub(super) async fn get_flags(
    QueryParameters(filter): QueryParameters<DepotFilter>,
    reading: ReadSnapshot,
) -> Result<Response, Problem> {
    let (head, depot) = (reading.create_reply(Flags { flags: Vec::new() }), filter.resolve_depot(&reading)?);
    stream_rows(head, "flags", own_rows!(reading.ledger.iter_flags(depot))).await
}

/// List the open and the latest filled requests for stock
#[utoipa::path(get, path = "/v1/requests", params(DepotFilter, ReadParameters), responses(
    (status = 200, description = "The requests that the depot has made or may fill", body = AtHeight<StockRequests>),
    (status = 404, description = "No such depot"),
))]
pub(super) async fn get_stock_requests(
    QueryParameters(filter): QueryParameters<DepotFilter>,
    reading: ReadSnapshot,
) -> Result<Response, Problem> {
    let (head, depot) = (reading.create_reply(StockRequests { requests: Vec::new() }), filter.resolve_depot(&reading)?);
    stream_rows(head, "requests", own_rows!(reading.ledger.iter_stock_requests(depot))).await
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct MessageParameters {
    /// Omits the messages that committed up to this height.
    after_height: Option<u64>,
    /// The largest number of messages; all by default.
    limit: Option<usize>,
}

/// List the last 32 messages of each depot
#[utoipa::path(get, path = "/v1/messages", params(DepotFilter, MessageParameters, ReadParameters), responses(
    (status = 200, description = "The messages from or for the depot, newest first", body = AtHeight<Messages>),
    (status = 404, description = "No such depot"),
))]
pub(super) async fn get_messages(
    QueryParameters(filter): QueryParameters<DepotFilter>,
    QueryParameters(MessageParameters { after_height, limit }): QueryParameters<MessageParameters>,
    reading: ReadSnapshot,
) -> Result<Response, Problem> {
    let (head, depot) = (reading.create_reply(Messages { messages: Vec::new() }), filter.resolve_depot(&reading)?);
    let (after_height, limit) = (after_height.unwrap_or(0), limit.unwrap_or(usize::MAX));
    stream_rows(head, "messages", own_rows!(reading.ledger.iter_messages(depot, after_height).take(limit))).await
}

/// List the depots with their names
#[utoipa::path(get, path = "/v1/depots", params(ReadParameters), responses(
    (status = 200, description = "The depots", body = AtHeight<Depots>),
))]
pub(super) async fn get_depots(reading: ReadSnapshot) -> ReadReply<Depots> {
    reading.create_reply(Depots { depots: reading.ledger.get_depots() })
}

/// List the lots in stock
#[utoipa::path(get, path = "/v1/lots", params(DepotFilter, ReadParameters), responses(
    (status = 200, description = "The lots by depot, item and expiry date", body = AtHeight<Lots>),
    (status = 404, description = "No such depot"),
))]
pub(super) async fn get_lots(
    QueryParameters(filter): QueryParameters<DepotFilter>,
    reading: ReadSnapshot,
) -> Result<Response, Problem> {
    let depot = filter.resolve_depot(&reading)?;
    let empty_lot_holds = depot.map_or(Vec::new(), |depot| reading.ledger.list_empty_lot_holds(depot));
    let head = reading.create_reply(Lots { lots: Vec::new(), empty_lot_holds });
    stream_rows(head, "lots", own_rows!(reading.ledger.iter_lots(depot))).await
}

/// List an item's recalled lots, whether or not a depot holds them
#[utoipa::path(get, path = "/v1/recalls/{item}", params(("item" = String, Path), ReadParameters), responses(
    (status = 200, description = "The lots' codes", body = AtHeight<RecalledLots>),
    (status = 404, description = "No such item"),
))]
pub(super) async fn get_recalled_lots(
    PathParameter(item): PathParameter<String>,
    reading: ReadSnapshot,
) -> Result<ReadReply<RecalledLots>, Problem> {
    Ok(reading.create_reply(RecalledLots { lots: reading.ledger.get_recalled_lots(find_item(&reading, &item)?) }))
}

/// Returns the index of the item with the code or name `item`.
pub(super) fn find_item(reading: &ReadSnapshot, item: &str) -> Result<ItemIndex, Problem> {
    let index = reading.ledger.catalog().find_item(item);
    index.ok_or_else(|| Problem::not_found(format!("item {item:?} is not in the catalog")))
}

/// Get the items and recipients
#[utoipa::path(get, path = "/v1/catalog", params(ReadParameters), responses(
    (status = 200, description = "The catalog", body = AtHeight<Catalog>),
))]
pub(super) async fn get_catalog(reading: ReadSnapshot) -> ReadReply<Catalog> {
    reading.create_reply(reading.ledger.catalog().clone())
}

/// Get a card's status and allowances
#[utoipa::path(get, path = "/v1/households/{card}", params(("card" = String, Path), ReadParameters), responses(
    (status = 200, description = "The household; `status` says if the card is unknown", body = AtHeight<HouseholdView>),
    (status = 422, description = "`card` is not a valid card"),
))]
pub(super) async fn get_household(
    PathParameter(card): PathParameter<String>,
    reading: ReadSnapshot,
) -> Result<ReadReply<HouseholdView>, Problem> {
    let card: Card = card.parse().map_err(Problem::unprocessable)?;
    Ok(reading.create_reply(reading.ledger.get_household(card)))
}

/// List the registered households
#[utoipa::path(get, path = "/v1/register", params(DepotFilter, ReadParameters), responses(
    (status = 200, description = "All households, or those whose home is the depot", body = AtHeight<Households>),
    (status = 404, description = "No such depot"),
))]
pub(super) async fn get_register(
    QueryParameters(filter): QueryParameters<DepotFilter>,
    reading: ReadSnapshot,
) -> Result<Response, Problem> {
    let (head, depot) = (reading.create_reply(Households { households: Vec::new() }), filter.resolve_depot(&reading)?);
    stream_rows(head, "households", own_rows!(reading.ledger.iter_register(depot))).await
}

/// List the registrations, splits and merges that officers have not confirmed
#[utoipa::path(get, path = "/v1/register/provisional", params(DepotFilter, ReadParameters), responses(
    (status = 200, description = "The changes of all depots, or of one", body = AtHeight<ProvisionalChanges>),
    (status = 404, description = "No such depot"),
))]
pub(super) async fn get_provisional_changes(
    QueryParameters(filter): QueryParameters<DepotFilter>,
    reading: ReadSnapshot,
) -> Result<Response, Problem> {
    let (head, depot) =
        (reading.create_reply(ProvisionalChanges { changes: Vec::new() }), filter.resolve_depot(&reading)?);
    stream_rows(head, "changes", own_rows!(reading.ledger.iter_provisional_changes(depot))).await
}

/// Get the officers, the next nonce and the latest administrative operations
#[utoipa::path(get, path = "/v1/admin", params(ReadParameters), responses(
    (status = 200, description = "The state of administration", body = AtHeight<AdminView>),
))]
pub(super) async fn get_administration(reading: ReadSnapshot) -> ReadReply<AdminView> {
    reading.create_reply(reading.ledger.get_admin_view())
}

/// Get the signers of the next height
#[utoipa::path(get, path = "/v1/committee", params(ReadParameters), responses(
    (status = 200, description = "The committee", body = AtHeight<Signers>),
))]
pub(super) async fn get_committee(reading: ReadSnapshot) -> ReadReply<Signers> {
    let committee = reading.ledger.committee();
    let nodes = (0..).zip(committee.public_keys()).map(|(index, &public_key)| Signer {
        index,
        public_key,
        is_member: committee.members().contains(index),
        is_joining: committee.joining_depots().contains(index),
        weight: committee.get_weight(index),
    });
    reading.create_reply(Signers { quorum: committee.quorum(), nodes: nodes.collect() })
}
